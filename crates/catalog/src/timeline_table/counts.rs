//! Counts over a catalog's timelines, so that placement and validation need no scan.

use std::hash::Hash;

use rustc_hash::FxHashMap;
use walbroker_core::{ConsumerSpec, NodeId, ShardId};

use crate::TimelineSpec;

#[derive(Clone, Debug, Default)]
pub(crate) struct TimelineCounts {
    pub(crate) total: usize,
    pub(crate) by_replica: FxHashMap<NodeId, usize>,
    pub(crate) by_first_uploader: FxHashMap<NodeId, usize>,
    pub(crate) by_shard: FxHashMap<ShardId, usize>,
}

impl TimelineCounts {
    pub(super) fn add_timeline(&mut self, spec: &TimelineSpec, delta: isize) {
        self.total = self.total.strict_add_signed(delta);
        for node in spec.membership.iter_nodes() {
            add_delta(&mut self.by_replica, node, delta);
        }
        add_delta(&mut self.by_first_uploader, spec.first_uploader, delta);
        if let ConsumerSpec::Shard(shard) = spec.consumer {
            add_delta(&mut self.by_shard, shard, delta);
        }
    }

    pub(super) fn add_counts(&mut self, other: &Self) {
        self.total += other.total;
        add_map(&mut self.by_replica, &other.by_replica);
        add_map(&mut self.by_first_uploader, &other.by_first_uploader);
        add_map(&mut self.by_shard, &other.by_shard);
    }
}

fn add_delta<K: Eq + Hash>(counts: &mut FxHashMap<K, usize>, key: K, delta: isize) {
    let count = counts.entry(key).or_default();
    *count = count.strict_add_signed(delta);
}

fn add_map<K: Copy + Eq + Hash>(counts: &mut FxHashMap<K, usize>, other: &FxHashMap<K, usize>) {
    for (&key, &count) in other {
        add_delta(counts, key, count.cast_signed());
    }
}
