//! Merges a client's concurrent creations, or its deletions, into one proposal.
//!
//! A call costs a node far more than a timeline does. With thousands a second, its answers become late,
//! the clients then call the other nodes too, and nearly all calls time out.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};
use walbroker_catalog::{Batch, Proposal};

use super::client::{CatalogClient, Source};
use crate::StoreError;

/// The least time between two proposals, and the most that merging delays a request.
const MERGE_INTERVAL: Duration = Duration::from_millis(5);
/// A larger request is worth its own call.
const MAX_MERGED_CHANGE_COUNT: usize = 16;

type CommitResult = Result<Option<Arc<Batch>>, StoreError>;

/// The requests of one kind that wait for the next proposal.
#[derive(Default)]
pub(super) struct RequestGroup {
    next_send_time: Option<Instant>,
    proposal: Proposal,
    /// A dropped sender tells its request to commit alone.
    replies: Vec<oneshot::Sender<CommitResult>>,
}

impl CatalogClient {
    /// Like [`Self::commit_proposal`]. The batch may apply other requests of `group` too.
    pub(super) async fn commit_in_group(
        &self,
        group: &Arc<Mutex<RequestGroup>>,
        proposal: &Proposal,
    ) -> CommitResult {
        if let Some(receiver) = self.join_group(group, proposal)
            && let Ok(result) = receiver.await
        {
            return result;
        }
        self.commit_proposal(proposal).await
    }

    fn join_group(
        &self,
        shared: &Arc<Mutex<RequestGroup>>,
        proposal: &Proposal,
    ) -> Option<oneshot::Receiver<CommitResult>> {
        if !matches!(self.source, Source::Nodes(_))
            || proposal.get_change_count() > MAX_MERGED_CHANGE_COUNT
        {
            return None;
        }
        let (mut group, now) = (shared.lock().expect("no holder panics"), Instant::now());
        if group.replies.is_empty() {
            let Some(send_time) = group.next_send_time.filter(|&time| time > now) else {
                group.next_send_time = Some(now + MERGE_INTERVAL);
                return None;
            };
            tokio::spawn(self.clone().commit_group(shared.clone(), send_time));
        }
        let (reply, receiver) = oneshot::channel();
        group.proposal.creations.extend(&proposal.creations);
        group.proposal.changes.extend_from_slice(&proposal.changes);
        group.replies.push(reply);
        Some(receiver)
    }

    async fn commit_group(self, shared: Arc<Mutex<RequestGroup>>, send_time: Instant) {
        sleep_until(send_time).await;
        let next_group = RequestGroup {
            next_send_time: Some(Instant::now() + MERGE_INTERVAL),
            ..RequestGroup::default()
        };
        let group = std::mem::replace(&mut *shared.lock().expect("no holder panics"), next_group);
        let result = match self.commit_proposal(&group.proposal).await {
            Ok(batch) => Ok(batch),
            // The proposal may be applied, so no request may repeat it under another id.
            Err(StoreError::CatalogUnavailable(cause)) => Err(cause),
            // One invalid request must not fail the others.
            Err(_) => return,
        };
        for reply in group.replies {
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
