//! Page servers: an answer is as recent as requested, and only an owner reports a checkpoint.

use walbroker_core::page::{PageLookup, ShardTable};
use walbroker_core::{Lsn, NodeId, TimelineId};

use crate::store::Manifest;
use crate::world::World;

impl World {
    pub(crate) fn get_owner(&self, timeline: TimelineId) -> Option<NodeId> {
        (self.catalog).get_consumer_node(self.catalog.get_timeline(timeline)?.consumer)
    }

    /// Reads each timeline at the end of its committed log.
    pub(crate) fn check_reads(&self, shards: &ShardTable<Manifest>) {
        for spec in shards.get_catalog().iter_timelines() {
            let min_lsn = self.get_committed_lsn(spec.id);
            if let PageLookup::Ready(view, recent) = shards.find_page(spec, 0, min_lsn) {
                let base_lsn = view
                    .position
                    .as_ref()
                    .map_or(spec.start_lsn, |position| position.lsn);
                assert!(
                    recent.lsn == min_lsn && (recent.durable_lsn..=recent.lsn).contains(&base_lsn),
                    "page: {} is read at {} for min_lsn {min_lsn}, with changes from {} on a checkpoint at {base_lsn}",
                    spec.id,
                    recent.lsn,
                    recent.durable_lsn
                );
            }
        }
    }

    pub(crate) fn check_durable_lsn(&self, timeline: TimelineId, lsn: Lsn, is_follower: bool) {
        assert!(
            !is_follower,
            "P1: a follower reports {timeline} as durable up to {lsn}"
        );
        assert!(
            lsn <= self.store.manifests[&timeline].lsn,
            "P1: a page server reports {timeline} as durable up to {lsn} without a checkpoint"
        );
    }
}
