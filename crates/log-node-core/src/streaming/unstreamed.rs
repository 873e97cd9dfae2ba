//! Committed bytes that a timeline's page server neither streams from this node nor has applied.
//!
//! The page server may not know of them. So while that lasts, the node repeats its notice and tells
//! its health monitor.

use rustc_hash::FxHashMap;
use walbroker_catalog::ConsumerSpec;
use walbroker_core::timeouts::STREAMING_PROMISE;
use walbroker_core::{Instant, Lsn, TimelineId};

use crate::context::Context;
use crate::replica::Replica;
use crate::replica_table::ReplicaTable;

/// A round visits every awake replica. It outlasts the interval of a page server's reports.
const TICKS_PER_ROUND: usize = 40;

/// For each timeline, the position of its page server, and since when every round has found it there.
type Positions = FxHashMap<TimelineId, (Lsn, Instant)>;

#[derive(Debug, Default)]
pub(crate) struct UnstreamedTimelines {
    previous_round: Positions,
    current_round: Positions,
}

impl UnstreamedTimelines {
    /// Visits the replicas whose turn it is at `tick_count`.
    pub(crate) fn review_replicas(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        tick_count: usize,
    ) {
        if tick_count.is_multiple_of(TICKS_PER_ROUND) {
            self.previous_round = std::mem::take(&mut self.current_round);
        }
        for replica in replicas.iter_sample(tick_count, TICKS_PER_ROUND) {
            let Some(lsn) = replica.find_unstreamed_lsn() else {
                continue;
            };
            let position = match self.previous_round.get(&replica.spec.id) {
                Some(&position) if position.0 == lsn => {
                    (context.watches).send_notices(&mut context.sessions, &replica.spec);
                    position
                }
                _ => (lsn, context.now),
            };
            self.current_round.insert(replica.spec.id, position);
        }
    }

    /// Iterates over the replicas that have waited at one position for [`STREAMING_PROMISE`].
    pub(crate) fn iter_stalled_replicas<'a>(
        &self,
        now: Instant,
        replicas: &'a ReplicaTable,
    ) -> impl Iterator<Item = &'a Replica> {
        (self.previous_round.iter())
            .filter(move |(_, (_, time))| now - *time >= STREAMING_PROMISE)
            .filter_map(|(&timeline, &(lsn, _))| {
                let replica = replicas.get_replica(timeline)?;
                (replica.find_unstreamed_lsn() == Some(lsn)).then_some(replica)
            })
    }
}

impl Replica {
    /// Returns the page server's position, if it lacks committed bytes and has no stream here.
    fn find_unstreamed_lsn(&self) -> Option<Lsn> {
        let lsn = self.consumer_applied_lsn.max(self.page_durable_lsn);
        (matches!(self.spec.consumer, ConsumerSpec::Shard(_))
            && lsn < self.acceptor.commit_lsn
            && !self.streams.is_leased())
        .then_some(lsn)
    }
}
