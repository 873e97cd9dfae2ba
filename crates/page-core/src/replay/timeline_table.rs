//! The awake timelines, in partitions that share nothing, so that each can have a thread of its own.

use std::hash::BuildHasher;
use std::ops::Index;

use rustc_hash::{FxBuildHasher, FxHashMap};
use walbroker_core::TimelineId;
use walbroker_core::prefetch::prefetch_object;

use super::{BufferPool, TIMELINE_INVARIANT, Timeline};

/// About twice the threads, so that the others finish the rest while one has the busiest timeline.
pub(super) const PARTITION_COUNT: usize = 8;

/// The timelines whose cache misses overlap. Their state and buffers fit the first-level cache.
pub(crate) const PREFETCH_COUNT: usize = 32;

#[derive(Debug)]
pub(super) struct Partition {
    /// Boxed, because moving them all when the table grows would stop the event loop for tens of milliseconds.
    pub(super) timelines: FxHashMap<TimelineId, Box<Timeline>>,
    pub(super) pool: BufferPool,
}

impl Partition {
    pub(super) fn find_timeline(&self, id: TimelineId) -> Option<&Timeline> {
        Some(self.timelines.get(&id)?)
    }
}

#[derive(Debug)]
pub(super) struct TimelineTable {
    pub(super) partitions: [Partition; PARTITION_COUNT],
    timeline_count: usize,
}

/// It depends on the id alone. By shard, it would cost a cache miss, and a busy shard could not use two threads.
pub(super) fn compute_partition_index(timeline: TimelineId) -> usize {
    // A hash table uses the lowest and the highest bits.
    (FxBuildHasher.hash_one(timeline) >> 32) as usize % PARTITION_COUNT
}

impl TimelineTable {
    /// `pool_bytes` limits the empty buffers of all partitions together.
    pub(super) fn new(pool_bytes: usize) -> Self {
        Self {
            partitions: std::array::from_fn(|_| Partition {
                timelines: FxHashMap::default(),
                pool: BufferPool::new(pool_bytes / PARTITION_COUNT),
            }),
            timeline_count: 0,
        }
    }

    pub(super) fn len(&self) -> usize {
        self.timeline_count
    }

    pub(super) fn get(&self, id: &TimelineId) -> Option<&Timeline> {
        self.partitions[compute_partition_index(*id)].find_timeline(*id)
    }

    pub(super) fn get_mut(&mut self, id: &TimelineId) -> Option<&mut Timeline> {
        Some(self.get_partition_mut(*id).timelines.get_mut(id)?)
    }

    pub(super) fn get_partition_mut(&mut self, id: TimelineId) -> &mut Partition {
        &mut self.partitions[compute_partition_index(id)]
    }

    /// Adds a timeline that is not present.
    pub(super) fn insert(&mut self, id: TimelineId, timeline: Timeline) {
        let previous = self
            .get_partition_mut(id)
            .timelines
            .insert(id, timeline.into());
        assert!(previous.is_none(), "timeline {id} was added twice");
        self.timeline_count += 1;
    }

    pub(super) fn remove(&mut self, id: &TimelineId) -> Option<Timeline> {
        let timeline = self.get_partition_mut(*id).timelines.remove(id)?;
        self.timeline_count -= 1;
        Some(*timeline)
    }

    /// Starts loading up to [`PREFETCH_COUNT`] timelines into the processor's cache, and then what
    /// `prefetch_more` reaches from each.
    pub(super) fn prefetch_timelines(
        &self,
        ids: impl Iterator<Item = TimelineId> + Clone,
        prefetch_more: impl Fn(&Timeline),
    ) {
        prefetch_entries(ids.filter_map(|id| self.get(&id)), prefetch_more);
    }
}

pub(super) fn prefetch_entries<'a>(
    timelines: impl Iterator<Item = &'a Timeline> + Clone,
    prefetch_more: impl Fn(&Timeline),
) {
    timelines.clone().for_each(prefetch_object);
    timelines.for_each(prefetch_more);
}

impl Index<&TimelineId> for TimelineTable {
    type Output = Timeline;

    fn index(&self, id: &TimelineId) -> &Timeline {
        self.get(id).expect(TIMELINE_INVARIANT)
    }
}
