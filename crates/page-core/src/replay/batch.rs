//! Applies chunks. The work on their bytes is done in jobs that may run in parallel, and every decision
//! is made before or after those.

use walbroker_client_core::consumer::Chunk;
use walbroker_core::{ShardId, TimelineId};

use super::timeline_table::{
    PARTITION_COUNT, PREFETCH_COUNT, Partition, compute_partition_index, prefetch_entries,
};
use super::{MemoryUsage, Replay, SHARD_INVARIANT};
use crate::Record;

/// Each timeline may keep this fraction of the memory limit unsorted, while half of it is in use at most.
/// Owned and followed shards together take up to two fifths while checkpoints keep up.
const UNSORTED_DIVISOR: usize = 256;

/// The effect of a batch of chunks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ApplyOutcome {
    pub record_count: usize,
    /// The bytes that belong to no record.
    pub skipped_bytes: usize,
    /// The caller pauses these streams until [`Replay::take_resumable_timelines`] returns them.
    pub(crate) paused_timelines: Vec<TimelineId>,
    /// A chunk of these was not applied. The caller restarts each stream at the applied LSN, and pauses it.
    pub(crate) deferred_timelines: Vec<TimelineId>,
}

/// The memory of a timeline's changes before and after a chunk.
#[derive(Clone, Copy, Debug)]
struct SizeChange {
    timeline: TimelineId,
    shard: ShardId,
    previous_bytes: usize,
    memory_bytes: usize,
}

/// The chunks of some timelines, with exclusive access to their state.
#[derive(Debug)]
#[repr(align(128))]
pub struct ReplayJob<'a> {
    partition: &'a mut Partition,
    chunks: Vec<&'a Chunk>,
    changes: Vec<SizeChange>,
    record_count: usize,
    skipped_bytes: usize,
}

impl ReplayJob<'_> {
    /// Returns the chunks that are not applied yet.
    pub fn get_chunks(&self) -> &[&Chunk] {
        &self.chunks
    }

    /// Verifies the records of the chunks, and adds them to their timelines' changes.
    pub fn apply_records(&mut self) {
        let chunks = std::mem::take(&mut self.chunks);
        self.changes.reserve_exact(chunks.len());
        for window in chunks.chunks(PREFETCH_COUNT) {
            prefetch_entries(
                (window.iter()).filter_map(|chunk| self.partition.find_timeline(chunk.timeline)),
                |timeline| timeline.pages.prefetch_buffer(),
            );
            window.iter().for_each(|chunk| self.apply_chunk(chunk));
        }
    }

    fn apply_chunk(&mut self, chunk: &Chunk) {
        let Partition { timelines, pool } = &mut *self.partition;
        let timeline = (timelines.get_mut(&chunk.timeline)).expect("the timeline was added");
        let (position, pages) = (&mut timeline.position, &mut timeline.pages);
        assert_eq!(
            chunk.lsn, position.lsn,
            "gap in timeline {}",
            chunk.timeline
        );
        let end_lsn = chunk.lsn + chunk.data.len() as u64;
        let previous_bytes = pages.get_memory_bytes();
        self.skipped_bytes += position.decoder.decode_chunk(&chunk.data, |record, _| {
            self.record_count += 1;
            if let Record::Update {
                page_number,
                offset,
                data,
            } = record
            {
                pages.push_pooled_patch(pool, page_number, offset, data, end_lsn);
            }
        });
        (position.lsn, position.term) = (end_lsn, chunk.term);
        self.changes.push(SizeChange {
            timeline: chunk.timeline,
            shard: timeline.shard,
            previous_bytes,
            memory_bytes: pages.get_memory_bytes(),
        });
    }
}

impl Replay {
    /// Applies the records that end in `chunks`, and removes the chunks that the memory limit refuses.
    /// `run_jobs` calls [`ReplayJob::apply_records`] of each job, in any order and on any threads.
    ///
    /// # Panics
    /// Unless each chunk starts at the applied LSN of an added timeline.
    pub fn apply_chunks(
        &mut self,
        chunks: &mut Vec<Chunk>,
        mut run_jobs: impl FnMut(&mut [ReplayJob<'_>]),
    ) -> ApplyOutcome {
        let (mut outcome, mut index, mut applied_count) = (ApplyOutcome::default(), 0, 0);
        while index < chunks.len() {
            // Near the limit, each chunk decides whether the next is admitted.
            let count = match self.count_admitted_chunks(&chunks[index..]) {
                0 if self.defer_chunk(&chunks[index], &mut outcome) => {
                    index += 1;
                    continue;
                }
                count => count.max(1),
            };
            self.apply_admitted_chunks(&chunks[index..][..count], &mut run_jobs, &mut outcome);
            if applied_count < index {
                (0..count).for_each(|offset| chunks.swap(applied_count + offset, index + offset));
            }
            (index, applied_count) = (index + count, applied_count + count);
        }
        chunks.truncate(applied_count);
        outcome
    }

    fn apply_admitted_chunks(
        &mut self,
        chunks: &[Chunk],
        run_jobs: &mut impl FnMut(&mut [ReplayJob<'_>]),
        outcome: &mut ApplyOutcome,
    ) {
        let MemoryUsage {
            limit_bytes,
            total_bytes,
            ..
        } = self.memory;
        let unsorted_bytes =
            usize::from(total_bytes <= limit_bytes / 2) * (limit_bytes / UNSORTED_DIVISOR);
        let timeline_count = self.timelines.len();
        let mut jobs = self.timelines.partitions.each_mut().map(|partition| {
            partition.pool.unsorted_bytes = unsorted_bytes;
            ReplayJob {
                partition,
                chunks: Vec::with_capacity(2 * chunks.len() / PARTITION_COUNT),
                changes: Vec::new(),
                record_count: 0,
                skipped_bytes: 0,
            }
        });
        for chunk in chunks {
            (jobs[compute_partition_index(chunk.timeline)].chunks).push(chunk);
        }
        run_jobs(&mut jobs);
        for job in jobs {
            assert!(job.chunks.is_empty(), "run_jobs has skipped a job");
            outcome.record_count += job.record_count;
            outcome.skipped_bytes += job.skipped_bytes;
            for change in job.changes {
                let shard = self.shards.get_mut(&change.shard).expect(SHARD_INVARIANT);
                shard.schedule.record_change();
                (self.memory).record_change(
                    shard,
                    change.timeline,
                    change.previous_bytes,
                    change.memory_bytes,
                );
                if change.memory_bytes > self.memory.compute_timeline_limit(shard, timeline_count)
                    && (shard.paused_timelines)
                        .insert(change.timeline, change.memory_bytes)
                        .is_none()
                {
                    outcome.paused_timelines.push(change.timeline);
                }
            }
        }
    }
}

/// The `run_jobs` of [`Replay::apply_chunks`] that uses only the caller's thread.
pub fn run_jobs_in_order(jobs: &mut [ReplayJob<'_>]) {
    jobs.iter_mut().for_each(ReplayJob::apply_records);
}
