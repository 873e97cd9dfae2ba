//! The timelines of the index, densely stored, and the timelines that each file may hold.

use std::hash::BuildHasher;

use hashbrown::HashTable;
use rustc_hash::{FxBuildHasher, FxHashMap};
use slab::Slab;
use walbroker_core::TimelineId;

use crate::block::FileId;
use crate::timeline::Timeline;

/// The position of a timeline in a [`TimelineTable`]. A deletion frees it for another timeline.
pub(crate) type Slot = u32;

/// A hash map would reserve a whole [`Timeline`] for each empty bucket, and here that takes 5 bytes.
#[derive(Debug, Default)]
pub(crate) struct TimelineTable {
    timelines: Slab<Timeline>,
    slots: HashTable<Slot>,
    /// For each file, the slots that have had an extent in it. Trimming removes none.
    file_slots: FxHashMap<FileId, Vec<Slot>>,
}

impl TimelineTable {
    pub(crate) fn find_slot(&self, id: TimelineId) -> Option<Slot> {
        let is_match = |&slot: &Slot| self.timelines[slot as usize].id == id;
        let slot = self.slots.find(FxBuildHasher.hash_one(id), is_match);
        slot.copied()
    }

    pub(crate) fn find_timeline(&self, id: TimelineId) -> Option<&Timeline> {
        self.get_timeline(self.find_slot(id)?)
    }

    pub(crate) fn get_timeline(&self, slot: Slot) -> Option<&Timeline> {
        self.timelines.get(slot as usize)
    }

    /// `slot` is in use.
    pub(crate) fn get_timeline_mut(&mut self, slot: Slot) -> &mut Timeline {
        &mut self.timelines[slot as usize]
    }

    pub(crate) fn iter_timelines(&self) -> impl Iterator<Item = (Slot, &Timeline)> {
        let entries = self.timelines.iter();
        entries.map(|(slot, timeline)| (slot as Slot, timeline))
    }

    /// The table has no timeline with that id.
    pub(crate) fn insert_timeline(&mut self, timeline: Timeline) -> Slot {
        let hash = FxBuildHasher.hash_one(timeline.id);
        let slot = self.timelines.insert(timeline) as Slot;
        let hash_slot = |&slot: &Slot| FxBuildHasher.hash_one(self.timelines[slot as usize].id);
        self.slots.insert_unique(hash, slot, hash_slot);
        slot
    }

    pub(crate) fn remove_timeline(&mut self, slot: Slot) {
        let hash = FxBuildHasher.hash_one(self.timelines.remove(slot as usize).id);
        if let Ok(entry) = self.slots.find_entry(hash, |&other| other == slot) {
            entry.remove();
        }
    }

    /// Notes that the timeline in `slot` has an extent in `file`.
    pub(crate) fn record_extent(&mut self, slot: Slot, file: FileId) {
        let slots = self.file_slots.entry(file).or_default();
        if slots.last() != Some(&slot) {
            slots.push(slot);
        }
    }

    /// Includes every timeline that has an extent in `file`.
    pub(crate) fn get_file_slots(&self, file: FileId) -> &[Slot] {
        self.file_slots.get(&file).map_or(&[], Vec::as_slice)
    }

    /// Releases the spare capacity for `file`, which gains no more extents.
    pub(crate) fn finish_file(&mut self, file: FileId) {
        if let Some(slots) = self.file_slots.get_mut(&file) {
            slots.shrink_to_fit();
        }
    }

    pub(crate) fn remove_file(&mut self, file: FileId) {
        self.file_slots.remove(&file);
    }
}
