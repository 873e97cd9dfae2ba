//! Commits the changes that other processes send.

use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use tonic::Status;
use walbroker_catalog::Proposal;
use walbroker_catalog::chain::CatalogChain;
use walbroker_core::FormatLevel;
use walbroker_proto::v1::{ChangeCatalogRequest, ChangeCatalogResponse};
use walbroker_remote_store::{CatalogFollower, CommitOutcome, StoreError, encode_batch_for_reader};

use super::parts::split_change_response;
use super::relay::Committers;
use super::{CatalogService, ResponseStream};

/// The limit on the changes that wait at one node.
pub(super) const MAX_PROPOSAL_COUNT: usize = 16_384;
const MIN_PENDING_INTERVAL: Duration = Duration::from_millis(500);
/// A committer that loses every race must not hold its callers for good.
const MAX_PENDING_DURATION: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum ChangeRoute {
    /// To the fleet's committer, with the created timelines in the response.
    Public,
    /// To the fleet's committer, with the batch in the response, at no higher level than this.
    Forwarded(FormatLevel),
    /// Like `Forwarded`, but to the store or the winner of a race for it, for a caller that follows the chain itself.
    Local(FormatLevel),
}

impl CatalogService {
    pub(super) fn start_change(
        &self,
        request: ChangeCatalogRequest,
        route: ChangeRoute,
        accepts_pending: bool,
    ) -> Result<ResponseStream<ChangeCatalogResponse>, Status> {
        self.check_origin(&request.cluster, "")?;
        if let ChangeRoute::Local(max_level) = route {
            let level = self.follower.get_head().get_format_level();
            if level > max_level {
                return Err(Status::failed_precondition(format!(
                    "the catalog has format level {level}, but the caller reads at most level {max_level}: upgrade the caller"
                )));
            }
            if !self.follower.get_health().accepts_proposals {
                return Err(Status::unavailable(
                    "its requests to the object store fail or stall",
                ));
            }
        }
        let permit = (self.proposal_permits.clone().try_acquire_owned()).map_err(|_| {
            Status::resource_exhausted(format!("{MAX_PROPOSAL_COUNT} changes are waiting"))
        })?;
        let (proposal, follower) = (Arc::new(request.try_into()?), self.follower.clone());
        let committers = self.committers.clone();
        let result = async move {
            let _permit = permit;
            let outcome = commit_proposal(&follower, &committers, &proposal, route).await;
            Ok::<_, Status>(create_response(
                &outcome.map_err(convert_error)?,
                &proposal,
                route,
            ))
        };
        let end_time = accepts_pending.then(|| Instant::now() + MAX_PENDING_DURATION);
        let state = Some((result.boxed(), self.follower.clone()));
        let responses = stream::unfold(state, move |state| async move {
            let (mut result, follower) = state?;
            tokio::select! {
                response = &mut result => Some((response, None)),
                () = wait_for_progress(&follower), if end_time > Some(Instant::now()) => {
                    let response = ChangeCatalogResponse {
                        is_pending: true,
                        ..ChangeCatalogResponse::default()
                    };
                    Some((Ok(response), Some((result, follower))))
                }
            }
        });
        let parts =
            responses.map_ok(|response| stream::iter(split_change_response(response).map(Ok)));
        Ok(parts.try_flatten().boxed())
    }
}

/// Completes once the catalog has advanced, while this node's own commits work. Another committer
/// would then be no faster, and the two would plan the same batches and discard half of them.
async fn wait_for_progress(follower: &CatalogFollower) {
    let mut heads = follower.subscribe_to_head();
    sleep(MIN_PENDING_INTERVAL).await;
    while heads.changed().await.is_ok() && !follower.get_health().accepts_proposals {}
}

async fn commit_proposal(
    follower: &Arc<CatalogFollower>,
    committers: &Committers,
    proposal: &Arc<Proposal>,
    route: ChangeRoute,
) -> Result<CommitOutcome, StoreError> {
    if !matches!(route, ChangeRoute::Local(_)) {
        return follower.submit_proposal(proposal.clone()).await;
    }
    loop {
        if let Some(outcome) = follower.attempt_commit(proposal.clone()).await? {
            return Ok(outcome);
        }
        // The winner starts its next commit first, so another race would most likely be lost too.
        let last_id = (follower.query_chain(CatalogChain::get_last_batch_id)).await?;
        let head = follower.get_head();
        if let Some(winner) = last_id.and_then(|id| head.find_committer(id))
            && Some(winner.id) != follower.get_node()
            && let Some(outcome) = (committers.send_proposal(&head, vec![winner], proposal)).await
        {
            return Ok(outcome);
        }
    }
}

fn create_response(
    outcome: &CommitOutcome,
    proposal: &Proposal,
    route: ChangeRoute,
) -> ChangeCatalogResponse {
    let mut response = ChangeCatalogResponse {
        version: outcome.get_version().0,
        has_conflict: matches!(outcome, CommitOutcome::Conflict(_)),
        ..ChangeCatalogResponse::default()
    };
    if let CommitOutcome::Applied(batch) = outcome {
        match route {
            ChangeRoute::Public => {
                let specs = proposal.find_created_timelines(batch);
                response.timelines = specs.iter().map(Into::into).collect();
            }
            ChangeRoute::Forwarded(max_level) | ChangeRoute::Local(max_level) => {
                response.batch =
                    encode_batch_for_reader(&proposal.extract_result(batch), max_level);
            }
        }
    }
    response
}

fn convert_error(error: StoreError) -> Status {
    match error {
        StoreError::Catalog(error) => Status::failed_precondition(error.to_string()),
        StoreError::InvalidRequest(reason) => Status::out_of_range(reason),
        error => Status::unavailable(error.to_string()),
    }
}
