//! What a single replica may promise. Quorums mask most violations of these rules from the checks
//! of the outcome.

use std::collections::BTreeMap;

use walbroker_core::protocol::{ReplyBody, Request, RequestBody, Response};
use walbroker_core::{NodeId, TimelineId};

use crate::world::World;

impl World {
    pub(crate) fn record_lease_requests(&mut self, candidate: NodeId, requests: &[Request]) {
        for request in requests {
            if let RequestBody::Lease(lease) = request.body
                && !lease.is_probe
            {
                let (_, owner) = *self
                    .history
                    .lease_requests
                    .entry(lease.request_id)
                    .or_insert((lease.epoch, candidate));
                // Tail recovery takes its writer ids from the same sequence.
                assert_eq!(
                    owner, candidate,
                    "P1: two nodes allocate the id {}",
                    lease.request_id
                );
            }
        }
    }

    /// Checks responses that leave `node` together, in no particular order.
    pub(crate) fn check_promises<'a>(
        &mut self,
        node: NodeId,
        responses: impl Iterator<Item = &'a Response>,
    ) {
        let mut grants = Vec::new();
        for response in responses {
            let Response::Reply { timeline, body } = response else {
                continue;
            };
            match body {
                ReplyBody::Voted(_) | ReplyBody::Flushed(_) => {
                    assert!(
                        !self.history.lost_replicas.contains(&(*timeline, node)),
                        "P1: node {node} votes or acknowledges on {timeline} from a lost disk without reconciliation"
                    );
                }
                ReplyBody::Lease(reply) if reply.is_granted => {
                    grants.extend(
                        self.history
                            .lease_requests
                            .get(&reply.request_id)
                            .map(|&grant| (*timeline, grant)),
                    );
                }
                _ => {}
            }
        }
        grants.sort_unstable();
        for (timeline, grant) in grants {
            let previous = self.history.last_grants.insert((timeline, node), grant);
            assert!(
                previous.is_none_or(|previous| previous == grant || previous.0 < grant.0),
                "lease: node {node} grants {grant:?} of {timeline} after {previous:?}"
            );
        }
    }
}

/// The lost replicas of one process that have served bytes, each with the number of syncs since.
///
/// A replica may serve once it has reconciled, which the checker learns only when that is durable:
/// after the batch in flight and the next one.
#[derive(Default)]
pub(crate) struct UnconfirmedReads(BTreeMap<TimelineId, u8>);

impl UnconfirmedReads {
    pub(crate) fn record_sync(&mut self) {
        self.0.values_mut().for_each(|sync_count| *sync_count += 1);
    }

    pub(crate) fn check_responses<'a>(
        &mut self,
        world: &World,
        node: NodeId,
        responses: impl Iterator<Item = &'a Response>,
    ) {
        for response in responses {
            if let Response::Reply {
                timeline,
                body: ReplyBody::Read(_) | ReplyBody::Data(_),
            } = response
            {
                self.0.entry(*timeline).or_default();
            }
        }
        self.0
            .retain(|&timeline, _| world.history.lost_replicas.contains(&(timeline, node)));
        for (timeline, &sync_count) in &self.0 {
            assert!(
                sync_count < 2 && !world.disks[&node].unsynced_batch.is_empty(),
                "P1: node {node} serves {timeline} from a lost disk without reconciliation"
            );
        }
    }
}
