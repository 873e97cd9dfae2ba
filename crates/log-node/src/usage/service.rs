//! The server side of the `Usage` service.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use tonic::{Request, Response, Status};
use walbroker_core::{FormatLevel, NodeId, TenantId, TimelineId};
use walbroker_log_node_core::LogNode;
use walbroker_log_node_core::usage::UsageReport;
use walbroker_proto::Identity;
use walbroker_proto::v1::{
    GetReplicaPositionsRequest, GetReplicaPositionsResponse, GetUsageRequest, GetUsageResponse,
    TenantUsage, UnknownUsage, usage_server,
};

use super::UsageNode;
use super::census::encode_positions;

const DEFAULT_RETRY_DURATION: Duration = Duration::from_secs(10);
const MAX_RETRY_DURATION: Duration = Duration::from_secs(600);
/// A tenant holds a permit for no longer than this, plus its scan.
const MAX_TENANT_RETRY_DURATION: Duration = DEFAULT_RETRY_DURATION;
const MAX_PARALLEL_CENSUSES: usize = 2;
const MAX_REQUEST_TIMELINE_COUNT: usize = 65_536;
const MAX_RESPONSE_TENANT_COUNT: usize = 4096;

pub(crate) struct UsageService {
    usage: Arc<UsageNode>,
    fleet_permits: Arc<Semaphore>,
    /// Separate, so that no tenant delays the billing.
    tenant_permits: Arc<Semaphore>,
}

impl UsageService {
    pub(super) fn new(usage: Arc<UsageNode>) -> Self {
        Self {
            usage,
            fleet_permits: Arc::new(Semaphore::new(MAX_PARALLEL_CENSUSES)),
            tenant_permits: Arc::new(Semaphore::new(MAX_PARALLEL_CENSUSES)),
        }
    }
}

/// Returns the only tenant that the answer may cover, if there is one.
fn select_tenant(
    identity: Identity,
    requested: Option<TenantId>,
) -> Result<Option<TenantId>, Status> {
    match identity {
        Identity::Unrestricted | Identity::Admin | Identity::Provisioner => Ok(requested),
        Identity::Writer(own) | Identity::Reader(own) if requested.is_none_or(|it| it == own) => {
            Ok(Some(own))
        }
        _ => Err(Status::permission_denied(format!(
            "the certificate of {identity} may not read the usage of {}",
            requested.map_or("all tenants".to_owned(), |tenant| format!(
                "tenant {tenant}"
            ))
        ))),
    }
}

fn convert_error(error: impl Into<anyhow::Error>) -> Status {
    Status::unavailable(format!("{:#}", error.into()))
}

fn iter_responses(
    report: UsageReport,
    failures: BTreeMap<NodeId, String>,
) -> impl Iterator<Item = GetUsageResponse> {
    let mut tenants = report
        .tenants
        .into_iter()
        .map(|(tenant, usage)| TenantUsage {
            tenant: tenant.0,
            timeline_count: usage.timeline_count,
            appended_bytes: usage.appended_bytes,
            retained_bytes: usage.retained_bytes,
            stored_bytes: usage.stored_bytes,
        });
    let mut unknown_tenants = report.unknown_tenants.into_iter().map(move |(tenant, (timeline, nodes))| {
        let describe_failure = |node| Some(format!("; log node {node}: {:.100}", failures.get(node)?));
        let causes = String::from_iter(nodes.iter().filter_map(describe_failure));
        UnknownUsage {
            tenant: tenant.0,
            cause: format!("two verified replicas have not confirmed the end of timeline {timeline}{causes}"),
        }
    });
    std::iter::from_fn(move || {
        let response = GetUsageResponse {
            tenants: tenants.by_ref().take(MAX_RESPONSE_TENANT_COUNT).collect(),
            unknown_tenants: unknown_tenants
                .by_ref()
                .take(MAX_RESPONSE_TENANT_COUNT)
                .collect(),
        };
        (response != GetUsageResponse::default()).then_some(response)
    })
}

#[tonic::async_trait]
impl usage_server::Usage for UsageService {
    type GetUsageStream = BoxStream<'static, Result<GetUsageResponse, Status>>;

    async fn get_usage(
        &self,
        request: Request<GetUsageRequest>,
    ) -> Result<Response<Self::GetUsageStream>, Status> {
        let (usage, identity) = (
            self.usage.clone(),
            self.usage.transport.get_identity(&request)?,
        );
        let GetUsageRequest { tenant, timeout_ms } = request.into_inner();
        let tenant = select_tenant(identity, tenant.map(TenantId))?;
        let (permits, max_duration) = match identity.get_tenant_restriction() {
            Some(_) => (self.tenant_permits.clone(), MAX_TENANT_RETRY_DURATION),
            None => (self.fleet_permits.clone(), MAX_RETRY_DURATION),
        };
        let retry_duration = match timeout_ms {
            0 => DEFAULT_RETRY_DURATION,
            millis => Duration::from_millis(millis.into()).min(max_duration),
        };
        // An older catalog could lack a timeline that an earlier answer has counted.
        let catalog = usage
            .catalog
            .refresh_catalog()
            .await
            .map_err(convert_error)?;
        (catalog.require_format_level(FormatLevel::TAGGED))
            .map_err(|error| Status::failed_precondition(error.to_string()))?;
        let census = async move {
            let _permit = permits.acquire().await;
            let result = usage.run_census(catalog, tenant, retry_duration).await;
            let (report, failures) = result.map_err(convert_error)?;
            Ok::<_, Status>(stream::iter(iter_responses(report, failures).map(Ok)))
        };
        Ok(Response::new(stream::once(census).try_flatten().boxed()))
    }

    async fn get_replica_positions(
        &self,
        request: Request<GetReplicaPositionsRequest>,
    ) -> Result<Response<GetReplicaPositionsResponse>, Status> {
        let identity = self.usage.transport.get_identity(&request)?;
        if !matches!(identity, Identity::Unrestricted | Identity::LogNode(_)) {
            return Err(Status::permission_denied(format!(
                "{identity} is not a log node"
            )));
        }
        let (ids, rest) = request.get_ref().timelines.as_chunks();
        if !rest.is_empty() || ids.len() > MAX_REQUEST_TIMELINE_COUNT {
            return Err(Status::invalid_argument(format!(
                "timelines must have up to {MAX_REQUEST_TIMELINE_COUNT} ids of 16 bytes"
            )));
        }
        let timelines = Vec::from_iter(
            ids.iter()
                .map(|&id| TimelineId::from(u128::from_be_bytes(id))),
        );
        let answers = self
            .usage
            .query_timelines(&timelines, LogNode::find_positions)
            .await;
        Ok(Response::new(encode_positions(
            &answers.map_err(convert_error)?,
        )))
    }
}
