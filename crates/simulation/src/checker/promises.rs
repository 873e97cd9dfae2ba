//! What a single replica may promise. Quorums mask most violations of these rules from the checks
//! of the outcome.

use walbroker_core::NodeId;
use walbroker_core::protocol::{ReplyBody, Request, RequestBody, Response};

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
