//! Batches the acknowledgements for peers.
//!
//! A large group commit has a few for nearly every peer, and a socket write costs far more than its
//! messages. Each sync therefore serves only the peers that have waited longest.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use walbroker_core::protocol::{PeerFlushed, RequestBody};
use walbroker_core::{Instant, NodeId, TimelineId};

use super::context::Context;

pub(super) const MAX_PEERS_PER_SYNC: usize = 16;
/// A peer that has waited this long is served by the next sync or tick in any case.
const MAX_DELAY: Duration = Duration::from_millis(50);

type Batch = Vec<(TimelineId, PeerFlushed)>;

#[derive(Debug, Default)]
pub(super) struct AcknowledgementQueue {
    batches: FxHashMap<NodeId, Batch>,
    /// The peer and the start time of each batch, oldest first.
    order: VecDeque<(NodeId, Instant)>,
}

impl AcknowledgementQueue {
    pub(super) fn push_message(
        &mut self,
        now: Instant,
        peer: NodeId,
        message: (TimelineId, PeerFlushed),
    ) {
        let batch = self.batches.entry(peer).or_default();
        if batch.is_empty() {
            self.order.push_back((peer, now));
        }
        batch.push(message);
    }

    fn pop_batch(&mut self, now: Instant, min_age: Duration) -> Option<(NodeId, Batch)> {
        let (peer, _) = self.order.pop_front_if(|entry| now - entry.1 >= min_age)?;
        self.batches.remove_entry(&peer)
    }
}

impl Context {
    /// Sends the `min_count` oldest batches, and all that have waited for [`MAX_DELAY`].
    pub(super) fn send_acknowledgements(&mut self, min_count: usize) {
        for count in 0.. {
            let min_age = if count < min_count {
                Duration::ZERO
            } else {
                MAX_DELAY
            };
            let Some((peer, batch)) = self.acknowledgements.pop_batch(self.now, min_age) else {
                return;
            };
            // The link may lead to another process by now.
            if self.peers.get_details(peer).accepts_flushed {
                for (timeline, flushed) in batch {
                    (self.writer.links_mut()).send_request(
                        peer,
                        timeline,
                        RequestBody::Flushed(flushed),
                    );
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_leaves_by_the_age_of_its_first_message() {
        let (mut queue, now) = (AcknowledgementQueue::default(), Instant::ZERO + MAX_DELAY);
        let flushed = PeerFlushed {
            membership_version: Default::default(),
            term: Default::default(),
            checksum: Default::default(),
        };
        for (time, peer) in [(Instant::ZERO, 2), (now, 1), (now, 2)] {
            queue.push_message(time, NodeId(peer), (TimelineId::default(), flushed));
        }
        let batches = [MAX_DELAY, MAX_DELAY, Duration::ZERO].map(|age| {
            queue
                .pop_batch(now, age)
                .map(|(peer, batch)| (peer.0, batch.len()))
        });
        assert_eq!(batches, [Some((2, 2)), None, Some((1, 1))]);
    }
}
