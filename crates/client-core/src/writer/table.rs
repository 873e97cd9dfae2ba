//! A writer's timelines, stored contiguously.

use rustc_hash::FxHashMap;
use slab::Slab;
use walbroker_core::TimelineId;
use walbroker_core::prefetch::prefetch_object;

use super::timeline::TimelineWriter;

/// The position of a timeline in its table. A later timeline may reuse it, so a queued index serves
/// only for work that is harmless on any timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct TimelineIndex(u32);

#[derive(Clone, Debug, Default)]
pub(super) struct TimelineTable {
    indexes: FxHashMap<TimelineId, TimelineIndex>,
    timelines: Slab<TimelineWriter>,
}

impl TimelineTable {
    pub(super) fn get_count(&self) -> usize {
        self.timelines.len()
    }

    pub(super) fn find_index(&self, id: TimelineId) -> Option<TimelineIndex> {
        self.indexes.get(&id).copied()
    }

    pub(super) fn get_timeline(&self, id: TimelineId) -> Option<&TimelineWriter> {
        self.timelines.get(self.find_index(id)?.0 as usize)
    }

    pub(super) fn get_timeline_mut(&mut self, id: TimelineId) -> Option<&mut TimelineWriter> {
        self.get_at_mut(self.find_index(id)?)
    }

    pub(super) fn get_at_mut(&mut self, index: TimelineIndex) -> Option<&mut TimelineWriter> {
        self.timelines.get_mut(index.0 as usize)
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = &mut TimelineWriter> {
        self.timelines.iter_mut().map(|(_, timeline)| timeline)
    }

    /// Adds a timeline that the table does not have.
    pub(super) fn insert_timeline(
        &mut self,
        id: TimelineId,
        create: impl FnOnce(TimelineIndex) -> TimelineWriter,
    ) -> &mut TimelineWriter {
        let entry = self.timelines.vacant_entry();
        let index = TimelineIndex(entry.key() as u32);
        self.indexes.insert(id, index);
        entry.insert(create(index))
    }

    pub(super) fn remove_timeline(&mut self, id: TimelineId) -> Option<TimelineWriter> {
        let index = self.indexes.remove(&id)?;
        Some(self.timelines.remove(index.0 as usize))
    }

    /// Returns the index of each of `ids`, and starts to load those timelines. The cache misses of
    /// a batch then overlap.
    pub(super) fn load_timelines(
        &self,
        ids: impl Iterator<Item = Option<TimelineId>>,
    ) -> Vec<Option<TimelineIndex>> {
        let indexes: Vec<_> = ids.map(|id| self.find_index(id?)).collect();
        for index in indexes.iter().flatten() {
            prefetch_object(&self.timelines[index.0 as usize]);
        }
        indexes
    }
}
