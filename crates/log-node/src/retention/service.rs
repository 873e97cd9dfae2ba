//! The server side of the `Retention` service.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tonic::{Request, Response, Status};
use walbroker_catalog::{Catalog, Change, RetentionScope, TimelineSpec};
use walbroker_core::{Lsn, NodeId, TimelineId};
use walbroker_proto::v1::{
    BranchExpiry, FindLsnRequest, FindReplicaLsnResponse, PreviewPolicyRequest,
    PreviewPolicyResponse, retention_server,
};
use walbroker_proto::{Identity, retention::parse_scope};
use walbroker_retention_core::SegmentSearch;

use super::Retention;
use super::commit_times::get_unix_millis;
use super::expirer::{MAX_PARALLEL_SEARCHES, MAX_TIMELINES_PER_ROUND};

/// Each can read a day of windows.
const MAX_PARALLEL_LOOKUPS: usize = 8;
/// Covers the difference between the caller's clock and this node's.
const MAX_FUTURE_DURATION: Duration = Duration::from_secs(1);

pub(crate) struct RetentionService {
    retention: Retention,
    lookup_permits: Semaphore,
}

impl RetentionService {
    pub(super) fn new(retention: Retention) -> Self {
        Self {
            retention,
            lookup_permits: Semaphore::new(MAX_PARALLEL_LOOKUPS),
        }
    }

    /// Tenants ask a gateway, which limits each one's rate.
    fn authorize_caller<T>(&self, request: &Request<T>) -> Result<(), Status> {
        match self.retention.transport.get_identity(request)? {
            Identity::Unrestricted | Identity::Admin | Identity::Gateway(_) => Ok(()),
            identity => Err(Status::permission_denied(format!(
                "{identity} is neither a gateway nor an administrator"
            ))),
        }
    }
}

/// Returns the timelines in `scope` whose first member outside `absent_nodes` is `node`, with their ages.
fn list_own_timelines(
    catalog: &Catalog,
    scope: RetentionScope,
    node: NodeId,
    absent_nodes: &[u32],
) -> Vec<(TimelineSpec, Duration)> {
    let is_own = |spec: &TimelineSpec| {
        let mut members = spec.membership.members.into_iter();
        scope.contains(spec)
            && members.find(|member| !absent_nodes.contains(&member.0)) == Some(node)
    };
    let specs = catalog.iter_node_timelines(node).filter(is_own);
    specs
        .filter_map(|spec| Some((spec, catalog.find_max_age(spec.id)?)))
        .collect()
}

impl Retention {
    /// Returns the `timelines` whose replica has missed the upload of a segment that has reached its age,
    /// or may have.
    async fn list_lagging_timelines(
        &self,
        catalog: &Catalog,
        timelines: Vec<(TimelineSpec, Duration)>,
    ) -> Vec<TimelineId> {
        let entries = self.queries.query_node(move |node| {
            let add_lsn = |(spec, age): (TimelineSpec, _)| {
                Some((spec, age, node.find_progress(spec.id)?.uploaded_lsn))
            };
            Vec::from_iter(timelines.into_iter().filter_map(add_lsn))
        });
        let (store, present) = (self.catalog.get_store(), get_unix_millis() / 1000);
        let check_timeline = |(spec, age, lsn): (TimelineSpec, Duration, Lsn)| async move {
            let index = spec.segment_size.get_index(lsn);
            let mut search =
                SegmentSearch::new(index..index.next(), present.saturating_sub(age.as_secs()));
            let result = (store.search_segments(catalog, &spec, Some(0), &mut search)).await;
            (result.is_err() || search.get_old_end() > index).then_some(spec.id)
        };
        let checks = stream::iter(entries.await.unwrap_or_default()).map(check_timeline);
        let results = checks.buffer_unordered(MAX_PARALLEL_SEARCHES);
        results.filter_map(std::future::ready).collect().await
    }

    async fn preview_timelines(
        self,
        catalog: Arc<Catalog>,
        timelines: Vec<(TimelineSpec, Duration)>,
    ) -> Result<PreviewPolicyResponse, Status> {
        // First, so that a replica which catches up in between is not counted with its old progress.
        let lagging_timelines = (self.list_lagging_timelines(&catalog, timelines.clone())).await;
        let round = self.check_timelines(&catalog, timelines).await;
        let round = round.map_err(convert_error)?;
        let unchecked_timelines = round
            .failed_timelines
            .keys()
            .chain(&round.unverified_timelines)
            .chain(&lagging_timelines);
        let mut response = PreviewPolicyResponse {
            unchecked_timeline_count: BTreeSet::from_iter(unchecked_timelines).len() as u64,
            ..PreviewPolicyResponse::default()
        };
        for expiry in round.expiries {
            if let Some(spec) = catalog.get_timeline(expiry.timeline) {
                response.timeline_count += 1;
                response.byte_count += expiry.lsn - catalog.get_archive_start_lsn(&spec);
                let branch = catalog.get_branch(spec.id);
                let branch = branch.filter(|it| catalog.get_archive_start_lsn(&spec) < it.fork_lsn);
                response
                    .branch_expiries
                    .extend(branch.map(|branch| BranchExpiry {
                        timeline: spec.id.to_string(),
                        lsn: expiry.lsn.min(branch.fork_lsn).0,
                    }));
            }
        }
        Ok(response)
    }
}

fn convert_error(error: impl Into<anyhow::Error>) -> Status {
    Status::unavailable(format!("{:#}", error.into()))
}

#[tonic::async_trait]
impl retention_server::Retention for RetentionService {
    type PreviewPolicyStream = BoxStream<'static, Result<PreviewPolicyResponse, Status>>;

    async fn preview_policy(
        &self,
        request: Request<PreviewPolicyRequest>,
    ) -> Result<Response<Self::PreviewPolicyStream>, Status> {
        self.authorize_caller(&request)?;
        let (request, retention) = (request.into_inner(), self.retention.clone());
        let scope = parse_scope(request.scope).map_err(Status::invalid_argument)?;
        let policy = request.policy.map(Into::into);
        let catalog = retention.catalog.refresh_catalog().await;
        let mut catalog = Catalog::clone(&*catalog.map_err(convert_error)?);
        catalog
            .apply_changes([Change::SetRetentionPolicy { scope, policy }])
            .map_err(|error| Status::failed_precondition(error.to_string()))?;
        let parse_expiry =
            |expiry: &BranchExpiry| Some((expiry.timeline.parse().ok()?, expiry.lsn));
        let expiries: Vec<_> = (request.branch_expiries.iter().map(parse_expiry))
            .collect::<Option<_>>()
            .ok_or_else(|| {
                Status::invalid_argument("branch_expiries has an invalid timeline id")
            })?;
        let listing = spawn_blocking(move || {
            for (timeline, lsn) in expiries {
                catalog.assume_branch_expiry(timeline, Lsn(lsn));
            }
            let timelines =
                list_own_timelines(&catalog, scope, retention.node, &request.absent_nodes);
            let rounds = timelines.chunks(MAX_TIMELINES_PER_ROUND).map(<[_]>::to_vec);
            (Vec::from_iter(rounds), Arc::new(catalog))
        });
        let (rounds, catalog) = listing.await.map_err(convert_error)?;
        let preview = move |timelines| {
            retention
                .clone()
                .preview_timelines(catalog.clone(), timelines)
        };
        Ok(Response::new(stream::iter(rounds).then(preview).boxed()))
    }

    async fn find_replica_lsn(
        &self,
        request: Request<FindLsnRequest>,
    ) -> Result<Response<FindReplicaLsnResponse>, Status> {
        self.authorize_caller(&request)?;
        let FindLsnRequest {
            timeline,
            unix_millis,
        } = request.into_inner();
        let timeline = timeline.parse();
        let timeline =
            timeline.map_err(|_| Status::invalid_argument("timeline is not a timeline id"))?;
        let future_duration = Duration::from_millis(unix_millis.saturating_sub(get_unix_millis()));
        if future_duration > MAX_FUTURE_DURATION {
            return Err(Status::out_of_range(format!(
                "the time is {future_duration:?} in the future"
            )));
        }
        let catalog = self.retention.catalog.get_catalog();
        let spec = catalog.require_timeline(timeline).map_err(convert_error)?;
        let _permit = self.lookup_permits.acquire().await;
        // The commits until then have yet to happen.
        tokio::time::sleep(future_duration).await;
        let answer = self.retention.find_replica_lsn(spec, unix_millis).await;
        let answer = answer.map_err(convert_error)?;
        Ok(Response::new(FindReplicaLsnResponse {
            lsn: answer.lsn.max(spec.start_lsn).0,
            is_exact: answer.is_exact,
            has_started: answer.lsn >= spec.start_lsn,
        }))
    }
}
