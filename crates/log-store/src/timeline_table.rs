//! The timelines of the index, densely stored, and the timelines that each file may hold.

use std::hash::BuildHasher;

use hashbrown::HashTable;
use rustc_hash::{FxBuildHasher, FxHashMap};
use slab::Slab;
use smallvec::SmallVec;
use walbroker_core::TimelineId;
use walbroker_core::prefetch::prefetch_object;

use crate::block::FileId;
use crate::timeline::Timeline;
use crate::traversal::STEP_SIZE;

/// The position of a timeline in a [`TimelineTable`]. A deletion frees it for another timeline.
pub(crate) type Slot = u32;
/// Slots that may be vacant, or hold another timeline than the expected one.
pub(crate) type SlotHints = SmallVec<[Slot; STEP_SIZE]>;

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

    /// Returns the probable slot of each of `ids`, and starts to load those timelines. The cache
    /// misses of each stage overlap, which those of consecutive lookups do not.
    pub(crate) fn predict_slots(&self, ids: impl Iterator<Item = TimelineId>) -> SlotHints {
        let find_candidate = |id| self.slots.iter_hash(FxBuildHasher.hash_one(id)).next();
        let candidates: SmallVec<[_; STEP_SIZE]> = ids.map(find_candidate).collect();
        let hints = (candidates.iter()).map(|slot| slot.map_or(Slot::MAX, |&slot| slot));
        let hints: SlotHints = hints.collect();
        self.prefetch_slots(&hints);
        hints
    }

    pub(crate) fn prefetch_slots(&self, hints: &[Slot]) {
        let timelines = hints.iter().filter_map(|&slot| self.get_timeline(slot));
        timelines.for_each(prefetch_object);
    }

    /// Like [`Self::find_slot`], without a lookup if `hint` is right.
    #[inline]
    pub(crate) fn resolve_slot(&self, id: TimelineId, hint: Slot) -> Option<Slot> {
        match self.get_timeline(hint) {
            Some(timeline) if timeline.id == id => Some(hint),
            _ => self.find_slot(id),
        }
    }

    /// Starts to load the timelines of `ids`, with the last extent of each.
    pub(crate) fn prefetch_last_extents(&self, ids: impl Iterator<Item = TimelineId>) {
        (self.predict_slots(ids).iter())
            .filter_map(|&slot| self.get_timeline(slot)?.extents.last())
            .for_each(prefetch_object);
    }

    /// The table has no timeline with that id.
    pub(crate) fn insert_timeline(&mut self, timeline: Timeline) -> Slot {
        let slot = self.load_timeline(timeline);
        self.add_slot(slot);
        slot
    }

    /// Like [`Self::insert_timeline`], but no id is found before [`Self::finish_loading`].
    pub(crate) fn load_timeline(&mut self, timeline: Timeline) -> Slot {
        self.timelines.insert(timeline) as Slot
    }

    pub(crate) fn finish_loading(&mut self) {
        self.slots = HashTable::with_capacity(self.timelines.len());
        (0..self.timelines.len() as Slot).for_each(|slot| self.add_slot(slot));
        self.file_slots.values_mut().for_each(Vec::shrink_to_fit);
    }

    fn add_slot(&mut self, slot: Slot) {
        let hash_slot = |&slot: &Slot| FxBuildHasher.hash_one(self.timelines[slot as usize].id);
        self.slots.insert_unique(hash_slot(&slot), slot, hash_slot);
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
