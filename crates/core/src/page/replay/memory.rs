//! Accounts for the memory of changes, and decides which timelines pause.

use super::{BufferPool, Replay, SHARD_INVARIANT, Shard, Timeline};
use crate::TimelineId;

/// This fraction of a limit is reserved for timelines with few changes.
const RESERVE_DIVISOR: usize = 6;

/// Once only the reserve is free, a timeline may hold this fraction of the free memory, or an equal
/// share of the reserve. Timelines therefore pause in descending order of size.
const RESERVE_SHARE_DIVISOR: usize = 64;

/// A timeline resumes once it would run with this fraction of the limit more in use.
const HYSTERESIS_DIVISOR: usize = 16;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct MemoryUsage {
    pub(super) limit_bytes: usize,
    pub(super) total_bytes: usize,
    /// The part of `total_bytes` in followed shards.
    pub(super) followed_bytes: usize,
}

impl MemoryUsage {
    /// Records that a timeline of `shard` has changed its size from `previous` to `current`.
    pub(super) fn record_change(&mut self, shard: &mut Shard, previous: usize, current: usize) {
        shard.memory_bytes = shard.memory_bytes + current - previous;
        self.total_bytes = self.total_bytes + current - previous;
        if shard.is_followed {
            self.followed_bytes = self.followed_bytes + current - previous;
        }
    }

    /// Returns the size above which a timeline of `shard` pauses. Followed shards leave half of the
    /// limit to those that only this server can keep current.
    pub(super) fn compute_timeline_limit(&self, shard: &Shard, timeline_count: usize) -> usize {
        let compute_limit = |limit_bytes: usize, used_bytes| {
            let reserve_bytes = limit_bytes / RESERVE_DIVISOR;
            match limit_bytes.saturating_sub(used_bytes) {
                0 => 0,
                free_bytes if free_bytes > reserve_bytes => usize::MAX,
                // The largest timeline needs no share.
                free_bytes => (free_bytes / RESERVE_SHARE_DIVISOR)
                    .max(reserve_bytes / (timeline_count.max(2) - 1)),
            }
        };
        let limit = compute_limit(self.limit_bytes, self.total_bytes);
        match shard.is_followed && !shard.is_owner_silent {
            true => limit.min(compute_limit(self.limit_bytes / 2, self.followed_bytes)),
            false => limit,
        }
    }
}

impl Replay {
    /// Returns the paused timelines for which enough memory is free again.
    pub fn take_resumable_timelines(&mut self) -> Vec<TimelineId> {
        let margin_bytes = self.memory.limit_bytes / HYSTERESIS_DIVISOR;
        let memory = MemoryUsage {
            total_bytes: self.memory.total_bytes + margin_bytes,
            followed_bytes: self.memory.followed_bytes + margin_bytes,
            ..self.memory
        };
        let mut timelines = Vec::new();
        for shard in self.shards.values_mut() {
            let limit = memory.compute_timeline_limit(shard, self.timelines.len());
            timelines.extend(shard.paused_timelines.extract_if(.., |timeline| {
                self.timelines[timeline].pages.get_memory_bytes() <= limit
            }));
        }
        timelines
    }

    /// Runs `update`, and accounts for the memory that it frees.
    pub(super) fn update_timeline(
        &mut self,
        id: TimelineId,
        update: impl FnOnce(&mut Timeline, &mut BufferPool),
    ) {
        if let Some(timeline) = self.timelines.get_mut(&id) {
            let previous_bytes = timeline.pages.get_memory_bytes();
            update(timeline, &mut self.pool);
            let shard = self.shards.get_mut(&timeline.shard).expect(SHARD_INVARIANT);
            self.memory
                .record_change(shard, previous_bytes, timeline.pages.get_memory_bytes());
        }
    }
}
