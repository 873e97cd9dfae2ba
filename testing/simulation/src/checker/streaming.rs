//! P3: streams are ordered, committed and fenced at both ends.

use std::collections::BTreeMap;
use std::ops::Range;

use walbroker_client_core::consumer::Chunk;
use walbroker_core::protocol::{ReplyBody, Response};
use walbroker_core::{Lsn, NodeId, StreamEpoch, Term, TimelineId};

use crate::world::World;

/// What a page server has received of one timeline under one claim.
pub(crate) struct AppliedLog {
    pub(crate) lsn: Lsn,
    /// The highest term of any chunk or member's report.
    pub(crate) term: Term,
    pub(crate) epoch: StreamEpoch,
    /// The epoch of each source's last chunk, and the LSNs from its first chunk to its last.
    leases: BTreeMap<NodeId, (StreamEpoch, Range<Lsn>)>,
}

impl AppliedLog {
    pub(crate) fn new(claim: u64, lsn: Lsn, term: Term) -> Self {
        Self {
            lsn,
            term,
            epoch: StreamEpoch { claim, counter: 0 },
            leases: BTreeMap::new(),
        }
    }

    pub(crate) fn check_chunk(&mut self, world: &mut World, chunk: &Chunk) {
        let Chunk {
            timeline,
            lsn,
            term,
            epoch,
            ..
        } = *chunk;
        assert_eq!(lsn, self.lsn, "P3: a chunk of {timeline} is out of order");
        assert!(
            term >= self.term,
            "P3: a chunk of {timeline} has term {term} after term {}",
            self.term
        );
        let end_lsn = lsn + chunk.data.len() as u64;
        let previous = self.leases.remove(&chunk.source);
        let start_lsn = match &previous {
            Some((previous_epoch, range)) if *previous_epoch == epoch => range.start,
            _ => lsn,
        };
        let previous = previous.map(|(epoch, _)| epoch);
        assert!(
            previous <= Some(epoch) && epoch.claim == self.epoch.claim,
            "P3: a chunk of {timeline} has {epoch:?} after {previous:?}, under claim {}",
            self.epoch.claim
        );
        assert!(
            self.leases.values().all(|(other, _)| *other != epoch),
            "lease: {epoch:?} of {timeline} has two sources"
        );
        self.leases
            .insert(chunk.source, (epoch, start_lsn..end_lsn));
        // A consumer holds two leases, so one of three that overlap was revoked.
        for (_, range) in self.leases.values() {
            let overlapping = (self.leases.values()).filter(|(_, it)| it.contains(&range.start));
            assert!(
                overlapping.count() <= 2,
                "P3: a revoked lease of {timeline} delivers, among {:?}",
                self.leases
            );
        }
        world.check_committed("a delivery", timeline, lsn, &chunk.data);
        (self.lsn, self.term) = (end_lsn, term);
    }
}

/// The highest epoch under which one log node process has streamed each timeline.
#[derive(Default)]
pub(crate) struct StreamEpochs(BTreeMap<TimelineId, StreamEpoch>);

impl StreamEpochs {
    pub(crate) fn remove_timeline(&mut self, timeline: TimelineId) {
        self.0.remove(&timeline);
    }

    /// Checks responses that leave together. They are grouped by session, so their order says
    /// nothing about the order in which they were produced.
    pub(crate) fn check_responses<'a>(
        &mut self,
        world: &mut World,
        node: NodeId,
        responses: impl Iterator<Item = &'a Response>,
    ) {
        let mut epochs = Vec::new();
        for response in responses {
            match response {
                Response::Reply {
                    timeline,
                    body: ReplyBody::Data(message),
                } => {
                    if !message.data.is_empty() {
                        world.check_committed("a stream", *timeline, message.lsn, &message.data);
                    }
                    if message.epoch.claim == StreamEpoch::FOLLOWER_CLAIM {
                        continue;
                    }
                    assert!(
                        self.0.get(timeline) <= Some(&message.epoch)
                            || world.history.faulty_consumer_timelines.contains(timeline),
                        "P3: node {node} streams {timeline} under the stale {:?}",
                        message.epoch
                    );
                    epochs.push((*timeline, message.epoch));
                }
                Response::Reply {
                    body: ReplyBody::Refused(refused),
                    ..
                } => world.coverage.count_variant("refusal", &refused.refusal),
                _ => {}
            }
        }
        epochs.sort_unstable();
        self.0.extend(epochs);
    }
}
