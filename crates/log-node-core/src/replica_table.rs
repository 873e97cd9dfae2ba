//! The node's replicas, and which of them need periodic work.
//!
//! Every change passes through [`ReplicaTable::update_at`], which keeps the sets and the total
//! exact. So the periodic work never visits an idle replica.

use std::hash::BuildHasher;
use std::ops::Range;

use fixedbitset::{Block, FixedBitSet};
use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;
use walbroker_core::TimelineId;
use walbroker_core::prefetch::{prefetch_address, prefetch_object, prefetch_values};

use super::replica::Replica;
use crate::streaming::record_cache::RecordCache;

/// How many replicas are loading while one is handled. The processor drops a larger burst.
const PREFETCH_DISTANCE: usize = 6;
/// How many replicas are first touched together. A TLB miss blocks the instructions that follow it,
/// so only those in one short loop overlap their page walks.
const GROUP_SIZE: usize = 16;

/// The position of a replica in its table. A new replica may reuse the index of a deleted one, so
/// queued indexes serve only for work that is harmless on any replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ReplicaIndex(u32);

impl ReplicaIndex {
    /// Names no replica.
    pub(super) const NONE: Self = Self(u32::MAX);
}

/// One of `count` equal parts of the table.
#[derive(Clone, Copy, Debug)]
pub(super) struct Slice {
    pub(super) number: usize,
    pub(super) count: usize,
}

impl Slice {
    /// Returns the part whose turn it is at `step` of an endless rotation.
    pub(super) fn new(step: usize, count: usize) -> Self {
        Self {
            number: step % count,
            count,
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct ReplicaTable {
    indexes: HashTable<(TimelineId, ReplicaIndex)>,
    /// It gives a replica's address without reading its memory, and a deletion frees that memory.
    replicas: Vec<Option<Box<Replica>>>,
    vacant_positions: Vec<usize>,
    /// The replicas that have a timeout or a retry to run.
    nonquiescent: FixedBitSet,
    /// The replicas whose progress has changed since their last report.
    unreported: FixedBitSet,
    retained_bytes: u64,
}

impl ReplicaTable {
    pub(super) fn get_count(&self) -> usize {
        self.indexes.len()
    }

    /// Returns the log bytes of all replicas on the disk.
    pub(super) fn get_retained_bytes(&self) -> u64 {
        self.retained_bytes
    }

    /// Looks up a whole batch at once, so that the cache misses of the lookups overlap.
    pub(super) fn find_indexes(
        &self,
        timelines: impl Iterator<Item = TimelineId> + Clone,
    ) -> Vec<ReplicaIndex> {
        let find_candidate = |timeline| self.indexes.iter_hash(hash_id(timeline)).next();
        (timelines.clone().filter_map(find_candidate)).for_each(prefetch_object);
        timelines
            .map(|timeline| self.find_index(timeline))
            .collect()
    }

    pub(super) fn find_index(&self, timeline: TimelineId) -> ReplicaIndex {
        (self
            .indexes
            .find(hash_id(timeline), |entry| entry.0 == timeline))
        .map_or(ReplicaIndex::NONE, |entry| entry.1)
    }

    pub(super) fn get_replica(&self, timeline: TimelineId) -> Option<&Replica> {
        self.replicas
            .get(self.find_index(timeline).0 as usize)?
            .as_deref()
    }

    /// Returns `None` also for a replica that has periodic work.
    #[inline]
    pub(super) fn get_quiescent(&self, index: ReplicaIndex) -> Option<&Replica> {
        let position = index.0 as usize;
        (self.replicas.get(position)?.as_deref()).filter(|_| !self.nonquiescent.contains(position))
    }

    pub(super) fn iter_replicas(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.iter().filter_map(Option::as_deref)
    }

    /// Iterates over one of `stride` interleaved parts. Adjacent replicas have woken together, and are alike.
    pub(super) fn iter_sample(&self, step: usize, stride: usize) -> impl Iterator<Item = &Replica> {
        (self.replicas.iter().skip(step % stride).step_by(stride)).filter_map(Option::as_deref)
    }

    pub(super) fn iter_nonquiescent(&self) -> impl Iterator<Item = &Replica> {
        self.iter_nonquiescent_in(Slice::new(0, 1))
    }

    pub(super) fn count_nonquiescent(&self) -> usize {
        self.nonquiescent.count_ones(..)
    }

    pub(super) fn iter_nonquiescent_in(&self, slice: Slice) -> impl Iterator<Item = &Replica> {
        let indexes = self.list_nonquiescent(slice);
        (0..indexes.len()).filter_map(move |position| {
            self.prefetch_ahead(&indexes, position);
            self.replicas[indexes[position].0 as usize].as_deref()
        })
    }

    pub(super) fn iter_quiescent(&self, slice: Slice) -> impl Iterator<Item = &Replica> {
        self.get_positions(slice)
            .filter(|&position| !self.nonquiescent.contains(position))
            .filter_map(|position| self.replicas[position].as_deref())
    }

    /// Returns whether every replica that is marked as quiescent satisfies `predicate`.
    pub(super) fn check_quiescent(&self, predicate: impl Fn(&Replica) -> bool) -> bool {
        self.nonquiescent
            .zeroes()
            .all(|position| self.replicas[position].as_deref().is_none_or(&predicate))
    }

    pub(super) fn insert_replica(&mut self, create: impl FnOnce(ReplicaIndex) -> Replica) {
        let position = self.vacant_positions.pop().unwrap_or_else(|| {
            self.replicas.push(None);
            self.replicas.len() - 1
        });
        let index = ReplicaIndex(position as u32);
        let replica = create(index);
        self.retained_bytes += replica.get_retained_bytes();
        let timeline = replica.spec.id;
        (self.indexes.entry(
            hash_id(timeline),
            |entry| entry.0 == timeline,
            |entry| hash_id(entry.0),
        ))
        .insert((timeline, index));
        self.replicas[position] = Some(Box::new(replica));
        self.nonquiescent.grow_and_insert(position);
        self.unreported.grow_and_insert(position);
    }

    pub(super) fn remove_replica(&mut self, timeline: TimelineId) -> Option<Replica> {
        let entry = self
            .indexes
            .find_entry(hash_id(timeline), |entry| entry.0 == timeline);
        let ((_, index), _) = entry.ok()?.remove();
        let position = index.0 as usize;
        let replica = self.replicas[position].take()?;
        if self.indexes.capacity() > 8 * self.indexes.len() {
            self.indexes.shrink_to_fit(|entry| hash_id(entry.0));
        }
        self.vacant_positions.push(position);
        self.retained_bytes -= replica.get_retained_bytes();
        self.nonquiescent.remove(position);
        self.unreported.remove(position);
        Some(*replica)
    }

    /// Returns `None` if `index` names no replica.
    #[inline]
    pub(super) fn update_at<T>(
        &mut self,
        index: ReplicaIndex,
        update: impl FnOnce(&mut Replica) -> T,
    ) -> Option<T> {
        let position = index.0 as usize;
        let replica = self.replicas.get_mut(position)?.as_mut()?;
        let reported = (!self.unreported.contains(position)).then(|| replica.build_progress());
        self.retained_bytes -= replica.get_retained_bytes();
        let result = update(replica);
        self.retained_bytes += replica.get_retained_bytes();
        self.nonquiescent.set(position, !replica.is_quiescent());
        if reported.is_some_and(|progress| progress != replica.build_progress()) {
            self.unreported.insert(position);
        }
        Some(result)
    }

    pub(super) fn update_replica<T>(
        &mut self,
        timeline: TimelineId,
        update: impl FnOnce(&mut Replica) -> T,
    ) -> Option<T> {
        self.update_at(self.find_index(timeline), update)
    }

    pub(super) fn update_each(
        &mut self,
        indexes: &[ReplicaIndex],
        mut update: impl FnMut(&mut Replica),
    ) {
        for (position, &index) in indexes.iter().enumerate() {
            self.prefetch_ahead(indexes, position);
            self.update_at(index, &mut update);
        }
    }

    pub(super) fn update_all(&mut self, mut update: impl FnMut(&mut Replica)) {
        for position in 0..self.replicas.len() {
            self.update_at(ReplicaIndex(position as u32), &mut update);
        }
    }

    /// Updates the replicas that satisfy `predicate`. The others cost far less than an update.
    pub(super) fn update_matching(
        &mut self,
        predicate: impl Fn(&Replica) -> bool,
        update: impl FnMut(&mut Replica),
    ) {
        let entries = (0..).map(ReplicaIndex).zip(&self.replicas);
        let matches = entries.filter(|(_, replica)| replica.as_deref().is_some_and(&predicate));
        self.update_each(&Vec::from_iter(matches.map(|(index, _)| index)), update);
    }

    /// Starts to load the replicas that follow `indexes[position]`. A node's replicas do not fit
    /// the processor's caches, and a batch touches most only once.
    #[inline]
    pub(super) fn prefetch_ahead(&self, indexes: &[ReplicaIndex], position: usize) {
        let get_window = |range: Range<usize>| {
            let start = if position == 0 { 0 } else { range.start };
            &indexes[indexes.len().min(position + start)..indexes.len().min(position + range.end)]
        };
        if position.is_multiple_of(GROUP_SIZE) {
            let next_group = self.iter_group(get_window(GROUP_SIZE..2 * GROUP_SIZE));
            prefetch_values(next_group.map(|replica| replica.acceptor.end_lsn.0));
            (get_window(2 * GROUP_SIZE..3 * GROUP_SIZE).iter())
                .filter_map(|index| self.replicas.get(index.0 as usize))
                .for_each(|pointer| prefetch_address(pointer));
        }
        (self.iter_group(get_window(PREFETCH_DISTANCE..PREFETCH_DISTANCE + 1)))
            .for_each(prefetch_object);
    }

    /// Like [`Self::prefetch_ahead`] for requests, whose commits send the replica's last cached append.
    #[inline]
    pub(super) fn prefetch_with_appends(
        &self,
        indexes: &[ReplicaIndex],
        position: usize,
        cache: &RecordCache,
    ) {
        self.prefetch_ahead(indexes, position);
        if position.is_multiple_of(GROUP_SIZE) {
            let group = indexes[position..].chunks(GROUP_SIZE).next();
            (self.iter_group(group.unwrap_or_default()))
                .filter(|replica| replica.acceptor.has_uncommitted_tail())
                .for_each(|replica| replica.log.prefetch_cached(cache));
        }
    }

    fn iter_group(&self, indexes: &[ReplicaIndex]) -> impl Iterator<Item = &Replica> {
        (indexes.iter()).filter_map(|index| self.replicas.get(index.0 as usize)?.as_deref())
    }

    pub(super) fn list_nonquiescent(&self, slice: Slice) -> Vec<ReplicaIndex> {
        list_indexes(&self.nonquiescent, self.get_positions(slice))
    }

    /// Returns the changed replicas of `slice`, which the caller must report.
    pub(super) fn take_unreported(&mut self, slice: Slice) -> Vec<ReplicaIndex> {
        let positions = self.get_positions(slice);
        let indexes = list_indexes(&self.unreported, positions.clone());
        self.unreported.remove_range(positions);
        indexes
    }

    fn get_positions(&self, Slice { number, count }: Slice) -> Range<usize> {
        let length = self.replicas.len();
        length * number / count..length * (number + 1) / count
    }
}

fn hash_id(timeline: TimelineId) -> u64 {
    FxBuildHasher.hash_one(timeline)
}

fn list_indexes(set: &FixedBitSet, positions: Range<usize>) -> Vec<ReplicaIndex> {
    let (block_bits, mut indexes) = (Block::BITS as usize, Vec::new());
    for number in positions.start / block_bits..positions.end.div_ceil(block_bits) {
        let mut block = set.as_slice()[number];
        while block != 0 {
            let position = number * block_bits + block.trailing_zeros() as usize;
            indexes
                .extend((positions.contains(&position)).then_some(ReplicaIndex(position as u32)));
            block &= block - 1;
        }
    }
    indexes
}
