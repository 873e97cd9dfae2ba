//! How much of each tail object the replicas still refer to, and which objects may be gone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use walbroker_core::storage::TailId;
use walbroker_core::{Instant, TimelineId};

use crate::lifecycle::metadata::TailExtent;

/// After this long, a suspect object that could not be replaced counts as missing.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(30);
/// A replica with more extents merges them.
pub(super) const MAX_SETTLED_EXTENT_COUNT: usize = 16;

/// Whether the replicas can rely on an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TailState {
    Stored,
    /// It may be gone, or about to be deleted. Its replicas do not complete a reconciliation.
    Suspect,
    /// The node raises an alarm and keeps trying to replace it. Its replicas commit without it.
    Missing,
}

#[derive(Clone, Copy, Debug)]
struct Suspicion {
    start_time: Instant,
    /// A listing that began after `start_time` agrees.
    is_confirmed: bool,
}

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
pub(crate) struct TailTable {
    objects: BTreeMap<TailId, TailUsage>,
    suspects: BTreeMap<TailId, Suspicion>,
    total: TailUsage,
    /// Includes every timeline with more than [`MAX_SETTLED_EXTENT_COUNT`] extents.
    pub(crate) fragmented_timelines: BTreeSet<TimelineId>,
}

impl TailTable {
    pub(crate) fn contains(&self, tail: TailId) -> bool {
        self.objects.contains_key(&tail)
    }

    pub(super) fn get_stored_bytes(&self, tail: TailId) -> Option<u64> {
        Some(self.objects.get(&tail)?.stored_bytes)
    }

    pub(crate) fn add_extent(&mut self, extent: &TailExtent) {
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

    pub(crate) fn record_extent_count(&mut self, timeline: TimelineId, extent_count: usize) {
        if extent_count > MAX_SETTLED_EXTENT_COUNT {
            self.fragmented_timelines.insert(timeline);
        }
    }

    pub(crate) fn remove_extent(&mut self, extent: &TailExtent) {
        let object = self
            .objects
            .get_mut(&extent.tail)
            .expect("every extent is counted");
        object.live_bytes -= extent.get_byte_count();
        self.total.live_bytes -= extent.get_byte_count();
        if object.live_bytes == 0 {
            self.total.stored_bytes -= object.stored_bytes;
            self.objects.remove(&extent.tail);
            self.suspects.remove(&extent.tail);
        }
    }

    pub(crate) fn list_objects(&self) -> BTreeSet<TailId> {
        self.objects.keys().copied().collect()
    }

    /// Replaces the suspect objects, and confirms those that were suspect before.
    pub(crate) fn set_suspects(&mut self, now: Instant, tails: BTreeSet<TailId>) {
        let previous = std::mem::take(&mut self.suspects);
        for tail in tails
            .into_iter()
            .filter(|tail| self.objects.contains_key(tail))
        {
            let start_time = previous.get(&tail).map(|suspicion| suspicion.start_time);
            let suspicion = Suspicion {
                start_time: start_time.unwrap_or(now),
                is_confirmed: start_time.is_some(),
            };
            self.suspects.insert(tail, suspicion);
        }
    }

    pub(crate) fn get_state(&self, now: Instant, tail: TailId) -> TailState {
        match self.suspects.get(&tail) {
            None => TailState::Stored,
            Some(suspicion) if now - suspicion.start_time < REPAIR_TIMEOUT => TailState::Suspect,
            Some(_) => TailState::Missing,
        }
    }

    /// Returns whether an object has `state`, which is not [`TailState::Stored`].
    pub(super) fn has_suspect(&self, now: Instant, state: TailState) -> bool {
        self.suspects
            .keys()
            .any(|&tail| self.get_state(now, tail) == state)
    }

    pub(super) fn needs_repair(&self) -> bool {
        self.suspects
            .values()
            .any(|suspicion| suspicion.is_confirmed)
    }

    /// Returns by how much the objects exceed twice their live bytes.
    pub(super) fn get_excess_bytes(&self) -> u64 {
        self.total.get_excess_bytes()
    }

    /// Iterates over the confirmed suspects or, without one, over the objects that are less than
    /// half live, with their live bytes. The order is cyclic, and starts after `cursor`.
    pub(super) fn iter_rewrite_inputs(
        &self,
        cursor: Option<TailId>,
    ) -> impl Iterator<Item = (TailId, u64)> {
        let start = cursor.map_or(Bound::Unbounded, Bound::Excluded);
        let wrapped = self
            .objects
            .iter()
            .take_while(move |(tail, _)| Some(**tail) <= cursor);
        let needs_repair = self.needs_repair();
        self.objects
            .range((start, Bound::Unbounded))
            .chain(wrapped)
            .filter(move |(tail, usage)| {
                if needs_repair {
                    self.suspects
                        .get(tail)
                        .is_some_and(|suspicion| suspicion.is_confirmed)
                } else {
                    usage.get_excess_bytes() > 0
                }
            })
            .map(|(tail, usage)| (*tail, usage.live_bytes))
    }
}
