//! How far compaction is behind the appends, and what a batch does about that by itself.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crate::pacer::Worker;
use crate::policy::count_overdue_extents;
use crate::shared::{Shared, State};

/// Without slack, a checkpoint writes its run in step with the appends, and ends at this backlog. A burst
/// would exceed the bandwidth of a disk that the mean traffic nearly fills. Admission tolerates this debt.
pub(crate) const PACED_BACKLOG_PERCENT: u64 = 160;
/// From the start of this range a checkpoint has debt, and from its end a batch waits for it.
pub(crate) const BACKLOG_PERCENT_RANGE: Range<u64> = 140..200;
/// From half the start of this range merging has no pauses, and from its end batches are delayed. An
/// extent uses 28 bytes of memory.
const OVERDUE_EXTENT_RANGE: Range<u64> = 250_000..500_000;
/// Bounds the index if the caller ignores the debt: far more than merging an append takes.
const DELAY_PER_OPERATION: Duration = Duration::from_micros(5);

pub(crate) fn compute_fraction(value: u64, range: Range<u64>) -> f32 {
    (value.clamp(range.start, range.end) - range.start) as f32 / (range.end - range.start) as f32
}

impl Shared {
    /// See [`crate::Usage::compaction_debt`].
    pub(crate) fn get_debt(&self) -> f32 {
        let checkpoint_debt =
            compute_fraction(self.backlog_percent.load(Relaxed), BACKLOG_PERCENT_RANGE);
        let extent_count = self.overdue_extent_count.load(Relaxed);
        checkpoint_debt.max(compute_fraction(extent_count, OVERDUE_EXTENT_RANGE))
    }

    pub(crate) fn get_batch_delay(&self, operation_count: usize) -> Option<Duration> {
        (self.overdue_extent_count.load(Relaxed) >= OVERDUE_EXTENT_RANGE.end)
            .then(|| DELAY_PER_OPERATION * operation_count as u32)
    }

    /// Returns the share of its time that all compaction works even if that delays commits. It rises
    /// slowly at first, because each reclaimed byte costs less as the garbage grows.
    fn compute_common_urgency(&self) -> f32 {
        let limits = self.get_current_limits();
        let file_bytes = self.directory.file_bytes.load(Relaxed);
        // Closing and a repair wait for the end of the step.
        match self.is_closing.load(Relaxed) || self.state.lock().is_awaiting_repair() {
            true => 1.0,
            false => {
                compute_fraction(file_bytes, limits.pressure_bytes..limits.urgent_bytes).powi(2)
            }
        }
    }

    /// The same for the merge thread.
    pub(crate) fn compute_merge_urgency(&self) -> f32 {
        let extent_count = self.overdue_extent_count.load(Relaxed);
        compute_fraction(extent_count, 0..OVERDUE_EXTENT_RANGE.start / 2)
            .powi(2)
            .max(self.compute_common_urgency())
    }

    /// Leaves the disk to commits after work of the merge thread that began at `start_time`.
    pub(crate) fn pace_merge(&self, start_time: Instant) {
        (self.log_files.pacer)
            .yield_disk(Worker::Merge, start_time, || self.compute_merge_urgency());
    }

    /// The same for a checkpoint, whose next write is due at a backlog of `due_percent`.
    pub(crate) fn pace_checkpoint(&self, start_time: Instant, due_percent: u64) {
        let get_urgency = || match self.backlog_percent.load(Relaxed) >= due_percent {
            true => 1.0,
            false => self.compute_common_urgency(),
        };
        (self.log_files.pacer).yield_disk(Worker::Checkpoint, start_time, get_urgency);
    }

    /// Records a frame whose write began at `start_time`.
    pub(crate) fn record_frame(&self, start_time: Instant) {
        let is_behind = self.backlog_percent.load(Relaxed) > PACED_BACKLOG_PERCENT;
        self.log_files.pacer.record_frame(start_time, is_behind);
    }

    /// Publishes and returns [`State::get_backlog_percent`].
    pub(crate) fn update_checkpoint_backlog(&self, state: &State) -> u64 {
        let percent = state.get_backlog_percent(&self.limits);
        self.backlog_percent.store(percent, Relaxed);
        percent
    }

    pub(crate) fn update_merge_backlog(&self) {
        let index = self.state.lock().index.clone_files();
        self.overdue_extent_count
            .store(count_overdue_extents(&index, &self.limits), Relaxed);
    }
}
