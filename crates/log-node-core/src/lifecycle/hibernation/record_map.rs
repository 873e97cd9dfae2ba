//! The records of all groups, by timeline.

use std::hash::BuildHasher;

use fixedbitset::FixedBitSet;
use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;
use slab::Slab;
use walbroker_catalog::TimelineSpec;
use walbroker_core::TimelineId;
use walbroker_core::rules::Digest;

use super::digest_tree::{RecordSource, Slot};
use super::record::{IdleReplica, Record};

const INDEX_PART_COUNT: usize = 32;

/// Returns the part of the index for `timeline`, from bits that no table uses, and its hash.
fn hash_timeline(timeline: TimelineId) -> (usize, u64) {
    let hash = FxBuildHasher.hash_one(timeline);
    ((hash >> 32) as usize % INDEX_PART_COUNT, hash)
}

/// The index holds only slots, because a map with the ids as keys would take 39 bytes per record.
#[derive(Debug, Default)]
pub(super) struct RecordMap {
    records: Slab<Record>,
    /// Each part grows by itself, which keeps that pause near a millisecond.
    index: [HashTable<Slot>; INDEX_PART_COUNT],
    /// The records that rely on an uploaded or a partial segment.
    trimmed_slots: FixedBitSet,
    retained_bytes: u64,
}

impl RecordSource for RecordMap {
    fn get_timeline(&self, slot: Slot) -> TimelineId {
        self.get_record(slot).timeline
    }

    fn compute_digest(&self, slot: Slot) -> Digest {
        self.get_record(slot).unpack().compute_digest()
    }
}

impl RecordMap {
    pub(super) fn with_capacity(count: usize) -> Self {
        Self {
            records: Slab::with_capacity(count),
            index: std::array::from_fn(|_| {
                HashTable::with_capacity(count / INDEX_PART_COUNT * 9 / 8)
            }),
            ..Self::default()
        }
    }

    pub(super) fn get_count(&self) -> usize {
        self.records.len()
    }

    pub(super) fn get_retained_bytes(&self) -> u64 {
        self.retained_bytes
    }

    pub(super) fn find_slot(&self, timeline: TimelineId) -> Option<Slot> {
        let is_match = |&slot: &Slot| self.get_timeline(slot) == timeline;
        let (part, hash) = hash_timeline(timeline);
        self.index[part].find(hash, is_match).copied()
    }

    pub(super) fn get_record(&self, slot: Slot) -> &Record {
        &self.records[slot as usize]
    }

    pub(super) fn iter_records(&self) -> impl Iterator<Item = &Record> {
        self.records.iter().map(|(_, record)| record)
    }

    pub(super) fn iter_trimmed_records(&self) -> impl Iterator<Item = &Record> {
        self.trimmed_slots.ones().map(|index| &self.records[index])
    }

    /// Returns the timelines of `specs` that have no record with that spec, and those of the other records.
    pub(super) fn list_differences(
        &self,
        specs: impl Iterator<Item = TimelineSpec>,
    ) -> Vec<TimelineId> {
        let mut listed_slots = FixedBitSet::with_capacity(self.records.capacity());
        let mut next_slot = 0;
        let changed_specs = specs.filter(|spec| {
            // After a start, both are in id order, so this spares nearly every lookup.
            let next_record = self.records.get(next_slot as usize);
            let slot = next_record
                .filter(|record| record.timeline == spec.id)
                .map(|_| next_slot);
            slot.or_else(|| self.find_slot(spec.id)).is_none_or(|slot| {
                next_slot = slot + 1;
                listed_slots.insert(slot as usize);
                self.get_record(slot).unpack_spec() != *spec
            })
        });
        let mut timelines = Vec::from_iter(changed_specs.map(|spec| spec.id));
        let unlisted = self
            .records
            .iter()
            .filter(|&(index, _)| !listed_slots[index]);
        timelines.extend(unlisted.map(|(_, record)| record.timeline));
        timelines
    }

    /// Adds a `replica` that has no record.
    pub(super) fn insert_record(&mut self, replica: &IdleReplica) -> Slot {
        let spec = &replica.metadata.spec;
        debug_assert!(self.find_slot(spec.id).is_none());
        let index = self.records.insert(Record::pack(replica));
        let (slot, (part, hash)) = (index as Slot, hash_timeline(spec.id));
        let compute_hash = |&slot: &Slot| hash_timeline(self.records[slot as usize].timeline).1;
        self.index[part].insert_unique(hash, slot, compute_hash);
        if replica.stored_range.start > spec.start_lsn {
            self.trimmed_slots.grow_and_insert(index);
        }
        self.retained_bytes += replica.get_retained_bytes();
        slot
    }

    /// Applies `update`, which must keep the record's digest and `get_trimmed_lsn`.
    pub(super) fn update_record(&mut self, slot: Slot, update: impl FnOnce(&mut IdleReplica)) {
        let mut replica = self.get_record(slot).unpack();
        self.retained_bytes -= replica.get_retained_bytes();
        update(&mut replica);
        if replica.stored_range.start > replica.metadata.spec.start_lsn {
            self.trimmed_slots.grow_and_insert(slot as usize);
        }
        self.retained_bytes += replica.get_retained_bytes();
        self.records[slot as usize] = Record::pack(&replica);
    }

    /// Iterates over the records of the next `count` slots. `cursor` returns to 0 after the last.
    pub(super) fn scan_records(
        &self,
        cursor: &mut usize,
        count: usize,
    ) -> impl Iterator<Item = &Record> + use<'_> {
        let indexes = *cursor..*cursor + count;
        *cursor = if indexes.end < self.records.capacity() {
            indexes.end
        } else {
            0
        };
        indexes.filter_map(|index| self.records.get(index))
    }

    /// Removes the record in `slot`, which holds `replica`.
    pub(super) fn remove_record(&mut self, slot: Slot, replica: &IdleReplica) {
        let (part, hash) = hash_timeline(self.records.remove(slot as usize).timeline);
        if let Ok(entry) = self.index[part].find_entry(hash, |&other| other == slot) {
            entry.remove();
        }
        if self.trimmed_slots.contains(slot as usize) {
            self.trimmed_slots.remove(slot as usize);
        }
        self.retained_bytes -= replica.get_retained_bytes();
    }
}
