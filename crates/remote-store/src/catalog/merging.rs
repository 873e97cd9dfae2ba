//! Merges a client's concurrent creations, or its deletions, into one proposal.
//!
//! A call costs the committer far more than a timeline does. The interval between two proposals grows
//! with the number that wait, so the clients of a busy committer call it less often.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};
use walbroker_catalog::{Batch, Proposal};

use super::client::{CatalogClient, Source};
use crate::StoreError;

/// What each unanswered proposal adds to the time until the next. A latency of 130 ms gives 20 ms.
const INTERVAL_PER_PROPOSAL: Duration = Duration::from_millis(3);
/// A larger request is worth its own call.
const MAX_MERGED_CHANGE_COUNT: usize = 16;

type CommitResult = Result<Option<Arc<Batch>>, StoreError>;

/// The requests of one kind that wait for the next proposal.
#[derive(Default)]
pub(super) struct RequestGroup {
    next_send_time: Option<Instant>,
    /// Each unanswered proposal holds a clone.
    proposal_token: Arc<()>,
    proposal: Proposal,
    /// A dropped sender tells its request to commit alone.
    replies: Vec<oneshot::Sender<CommitResult>>,
}

impl RequestGroup {
    /// Returns the token of a proposal that is sent now.
    fn record_proposal(&mut self) -> Arc<()> {
        let count = Arc::strong_count(&self.proposal_token) as u32;
        self.next_send_time = Some(Instant::now() + INTERVAL_PER_PROPOSAL * count);
        self.proposal_token.clone()
    }
}

impl CatalogClient {
    /// Like [`Self::commit_proposal`]. The batch may apply other requests of `group` too.
    pub(super) async fn commit_in_group(
        &self,
        group: &Arc<Mutex<RequestGroup>>,
        proposal: &Proposal,
    ) -> CommitResult {
        let _token = match self.join_group(group, proposal) {
            Ok(receiver) => match receiver.await {
                Ok(result) => return result,
                Err(_) => None,
            },
            Err(token) => token,
        };
        self.commit_proposal(proposal).await
    }

    /// Fails, with its token if it counts, if `proposal` is to be sent alone.
    fn join_group(
        &self,
        shared: &Arc<Mutex<RequestGroup>>,
        proposal: &Proposal,
    ) -> Result<oneshot::Receiver<CommitResult>, Option<Arc<()>>> {
        if !matches!(self.source, Source::Nodes(_))
            || proposal.get_change_count() > MAX_MERGED_CHANGE_COUNT
        {
            return Err(None);
        }
        let (mut group, now) = (shared.lock().expect("no holder panics"), Instant::now());
        if group.replies.is_empty() {
            let Some(send_time) = group.next_send_time.filter(|&time| time > now) else {
                return Err(Some(group.record_proposal()));
            };
            tokio::spawn(self.clone().commit_group(shared.clone(), send_time));
        }
        let (reply, receiver) = oneshot::channel();
        group.proposal.creations.extend(&proposal.creations);
        group.proposal.changes.extend_from_slice(&proposal.changes);
        group.replies.push(reply);
        Ok(receiver)
    }

    async fn commit_group(self, shared: Arc<Mutex<RequestGroup>>, send_time: Instant) {
        sleep_until(send_time).await;
        let (proposal, replies, _token) = {
            let mut group = shared.lock().expect("no holder panics");
            let proposal = std::mem::take(&mut group.proposal);
            (
                proposal,
                std::mem::take(&mut group.replies),
                group.record_proposal(),
            )
        };
        let result = match self.commit_proposal(&proposal).await {
            Ok(batch) => Ok(batch),
            // The proposal may be applied, so no request may repeat it under another id.
            Err(StoreError::CatalogUnavailable(cause)) => Err(cause),
            // One invalid request must not fail the others.
            Err(_) => return,
        };
        for reply in replies {
            _ = reply.send(result.clone().map_err(StoreError::CatalogUnavailable));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{BoxFuture, join_all};
    use tokio::sync::watch;
    use walbroker_catalog::chain::CommitOutcome;
    use walbroker_catalog::testing::build_catalog;
    use walbroker_catalog::{Catalog, Decision, TimelineRequest};
    use walbroker_core::TimelineId;

    use super::*;
    use crate::{CatalogNodes, CatalogQuery};

    /// Decides each proposal on the same catalog, and records its size.
    struct MockNodes(Catalog, Mutex<Vec<usize>>);

    impl CatalogNodes for MockNodes {
        fn send_query(&self, _: CatalogQuery) -> BoxFuture<'static, Result<(), StoreError>> {
            Box::pin(async { Ok(()) })
        }

        fn is_listing_confirmed(&self) -> bool {
            true
        }

        fn has_all_timelines(&self) -> bool {
            false
        }

        fn get_next_page_id(&self) -> Option<TimelineId> {
            None
        }

        #[cfg(feature = "store")]
        fn find_store(&self) -> Option<&crate::RemoteStore> {
            None
        }

        fn submit_proposal<'a>(
            &'a self,
            proposal: &'a Proposal,
        ) -> BoxFuture<'a, Result<CommitOutcome, StoreError>> {
            self.1.lock().unwrap().push(proposal.get_change_count());
            let (batch, decisions) = self.0.plan_group(&[proposal], &[]);
            Box::pin(async move {
                match &decisions[0] {
                    Decision::Refused(error) => Err(StoreError::CatalogRefusal(error.to_string())),
                    _ => Ok(CommitOutcome::Applied(batch.into())),
                }
            })
        }
    }

    #[tokio::test(start_paused = true)]
    async fn concurrent_creations_share_a_proposal_unless_one_is_refused() {
        let catalog = build_catalog(3, 3, 1, 1);
        let existing_id = catalog.iter_timelines().next().unwrap().id;
        for (last_id, expected_sizes) in
            [(14.into(), vec![1, 3]), (existing_id, vec![1, 3, 1, 1, 1])]
        {
            let nodes = Arc::new(MockNodes(catalog.clone(), Mutex::default()));
            let client =
                CatalogClient::from_nodes(nodes.clone(), watch::channel(catalog.clone().into()).1);
            let ids = [13.into(), 12.into(), 11.into(), last_id];
            let create = async |id| client.create_timelines(&[TimelineRequest::new(id)]).await;
            for (id, result) in ids.into_iter().zip(join_all(ids.map(create)).await) {
                let created_ids = result
                    .ok()
                    .map(|specs| Vec::from_iter(specs.iter().map(|spec| spec.id)));
                assert_eq!(created_ids, (id != existing_id).then(|| vec![id]));
            }
            assert_eq!(*nodes.1.lock().unwrap(), expected_sizes);
        }
    }
}
