//! How much of each tail object the replicas still refer to.

use std::collections::BTreeMap;
use std::ops::Bound;

use super::metadata::TailExtent;
use crate::storage::TailId;

#[derive(Clone, Copy, Debug, Default)]
struct TailUsage {
    stored_bytes: u64,
    live_bytes: u64,
}

impl TailUsage {
    fn get_excess_bytes(self) -> u64 {
        self.stored_bytes.saturating_sub(2 * self.live_bytes)
    }
}

/// The tail objects that hold at least one extent. Recovery rebuilds it from the extents.
#[derive(Debug, Default)]
pub(super) struct TailTable {
    objects: BTreeMap<TailId, TailUsage>,
    total: TailUsage,
}

impl TailTable {
    pub(super) fn contains(&self, tail: TailId) -> bool {
        self.objects.contains_key(&tail)
    }

    pub(super) fn add_extent(&mut self, extent: &TailExtent) {
        let object = self.objects.entry(extent.tail).or_insert_with(|| {
            self.total.stored_bytes += extent.object_bytes;
            TailUsage {
                stored_bytes: extent.object_bytes,
                live_bytes: 0,
            }
        });
        object.live_bytes += extent.get_byte_count();
        self.total.live_bytes += extent.get_byte_count();
    }

    pub(super) fn remove_extent(&mut self, extent: &TailExtent) {
        let object = (self.objects.get_mut(&extent.tail)).expect("every extent is counted");
        object.live_bytes -= extent.get_byte_count();
        self.total.live_bytes -= extent.get_byte_count();
        if object.live_bytes == 0 {
            self.total.stored_bytes -= object.stored_bytes;
            self.objects.remove(&extent.tail);
        }
    }

    /// Returns by how much the objects exceed twice their live bytes.
    pub(super) fn get_excess_bytes(&self) -> u64 {
        self.total.get_excess_bytes()
    }

    /// Iterates over the objects that are less than half live, with their live bytes. The order is
    /// cyclic, and starts after `cursor`.
    pub(super) fn iter_sparse_objects(
        &self,
        cursor: Option<TailId>,
    ) -> impl Iterator<Item = (TailId, u64)> {
        let start = cursor.map_or(Bound::Unbounded, Bound::Excluded);
        let wrapped = (self.objects.iter()).take_while(move |(tail, _)| Some(**tail) <= cursor);
        (self.objects.range((start, Bound::Unbounded)).chain(wrapped))
            .filter(|(_, usage)| usage.get_excess_bytes() > 0)
            .map(|(tail, usage)| (*tail, usage.live_bytes))
    }
}
