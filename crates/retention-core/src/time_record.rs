//! Which [`TimeWindow`]s of one log node may answer a lookup, and which it stores.
//!
//! **All of them are dated by one clock, and describe the present logs.** A step of the wall clock does
//! not show which side of it was right, so the earlier windows count only if the clock returns to them.
//! A repair gives lost LSNs to new bytes, so it discards them all.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use walbroker_core::TimelineId;
use walbroker_core::progress::CommitSample;

use crate::{CommitSeries, TimeWindow};

/// A crash loses this much of one node's samples, and a search reads one object per window.
const WINDOW_MILLIS: u64 = 300_000;
/// A longer outage of the store loses the oldest.
const MAX_UNSTORED_COUNT: usize = 3;
/// With a slot and a tick, a smaller step still lets an answer lag by under a second.
const MAX_STEP_MILLIS: u64 = 250;

/// The next request of a [`TimeRecord`] to the store. Its driver runs one at a time.
#[derive(Clone, Debug)]
pub enum StoreTask {
    DeleteAllWindows,
    WriteWindow(Arc<TimeWindow>),
}

/// One timeline's part of the windows in memory.
#[derive(Clone, Debug)]
pub struct RecentSeries {
    /// In order. The last one is open.
    pub windows: Vec<(Range<u64>, Option<CommitSeries>)>,
    /// Whether the stored windows belong to the same record.
    pub is_store_valid: bool,
}

impl RecentSeries {
    /// Returns whether the node may have been without the replica during these windows.
    pub fn may_have_absence(&self) -> bool {
        let end_millis = self.windows.last().map_or(0, |(period, _)| period.end);
        let mut series = self
            .windows
            .iter()
            .filter_map(|(_, series)| series.as_ref());
        series.any(|series| series.has_been_late(end_millis))
    }

    /// Drops the windows that start before `unix_millis`. An empty one replaces the open window.
    pub fn discard_windows_before(&mut self, unix_millis: u64) {
        let end_millis = self.windows.last().map_or(0, |(period, _)| period.end);
        (self.windows).retain(|(period, _)| period.start >= unix_millis);
        if self.windows.is_empty() {
            self.windows.push((end_millis..end_millis, None));
        }
    }

    /// Returns those of the sorted `stored_periods` that precede the windows in memory. Periods that
    /// overlap are from processes with different clocks, so none of them counts.
    pub fn select_stored_periods(&self, stored_periods: &[Range<u64>]) -> Vec<Range<u64>> {
        let (first_millis, mut previous_end) = (self.windows[0].0.start, 0);
        let mut periods = Vec::new();
        for (index, period) in stored_periods.iter().enumerate() {
            let next_start = stored_periods.get(index + 1).map(|next| next.start);
            let max_end = first_millis.min(next_start.unwrap_or(u64::MAX));
            if previous_end <= period.start && period.end <= max_end {
                periods.push(period.clone());
            }
            previous_end = previous_end.max(period.end);
        }
        periods
    }
}

/// The commit times of one process.
#[derive(Debug)]
pub struct TimeRecord {
    open_window: TimeWindow,
    unstored_windows: VecDeque<Arc<TimeWindow>>,
    /// The monotonic clock at the end of `open_window`.
    monotonic_millis: u64,
    /// How far the clock of `open_window` is ahead of that of the other windows.
    step_millis: i64,
    /// Whether the store may have discarded windows.
    needs_deletion: bool,
}

impl TimeRecord {
    /// Takes a simultaneous reading of the wall clock and the monotonic one.
    pub fn new(unix_millis: u64, monotonic_millis: u64) -> Self {
        Self {
            open_window: TimeWindow::new(unix_millis),
            unstored_windows: VecDeque::new(),
            monotonic_millis,
            step_millis: 0,
            needs_deletion: false,
        }
    }

    /// Adds the samples since the last call.
    pub fn add_samples(
        &mut self,
        unix_millis: u64,
        monotonic_millis: u64,
        samples: &[CommitSample],
    ) {
        let elapsed_millis = monotonic_millis - self.monotonic_millis;
        self.monotonic_millis = monotonic_millis;
        let step_millis =
            unix_millis as i64 - (self.open_window.period.end + elapsed_millis) as i64;
        if step_millis.unsigned_abs() > MAX_STEP_MILLIS {
            // The samples fall into the gap, and the next ones repeat their bounds.
            return self.handle_step(unix_millis, step_millis);
        }
        self.open_window.add_samples(unix_millis, samples);
        let Range { start, end } = self.open_window.period;
        if end - start >= WINDOW_MILLIS {
            if self.step_millis != 0 {
                self.discard_closed_windows();
            }
            if !self.open_window.series.is_empty() {
                self.close_window(end);
            }
        }
    }

    /// Forgets every sample so far, because a timeline was repaired.
    pub fn discard_windows(&mut self) {
        self.discard_closed_windows();
        self.open_window = TimeWindow::new(self.open_window.period.end);
    }

    /// Prepares the last tasks of the process. Its successor would not know of a step.
    pub fn finish_record(&mut self) {
        if self.step_millis != 0 {
            self.discard_windows();
        } else if !self.open_window.series.is_empty() {
            self.close_window(self.open_window.period.end);
        }
    }

    /// Iterates over the outstanding tasks. A write must not start before the deletion has finished.
    pub fn iter_tasks(&self) -> impl Iterator<Item = StoreTask> {
        let deletion = self.needs_deletion.then_some(StoreTask::DeleteAllWindows);
        let writes = self
            .unstored_windows
            .iter()
            .filter(|_| !self.needs_deletion);
        (deletion.into_iter()).chain(writes.cloned().map(StoreTask::WriteWindow))
    }

    /// Learns that `task` has succeeded.
    pub fn finish_task(&mut self, task: &StoreTask) {
        match task {
            StoreTask::DeleteAllWindows => self.needs_deletion = false,
            StoreTask::WriteWindow(window) => {
                (self.unstored_windows).retain(|other| !Arc::ptr_eq(other, window));
            }
        }
    }

    /// Returns the commits of `timeline` that a lookup finds without the store.
    pub fn get_recent_series(&self, timeline: TimelineId) -> RecentSeries {
        let has_one_clock = self.step_millis == 0;
        let closed_windows = self.unstored_windows.iter().filter(|_| has_one_clock);
        let windows = closed_windows.map(Arc::as_ref).chain([&self.open_window]);
        let get_series =
            |window: &TimeWindow| (window.period.clone(), window.series.get(&timeline).cloned());
        RecentSeries {
            windows: windows.map(get_series).collect(),
            is_store_valid: has_one_clock && !self.needs_deletion,
        }
    }

    fn handle_step(&mut self, unix_millis: u64, step_millis: i64) {
        if self.step_millis == 0 && !self.open_window.period.is_empty() {
            self.close_window(unix_millis);
        }
        self.open_window = TimeWindow::new(unix_millis);
        self.step_millis += step_millis;
        let last_end = self.unstored_windows.back().map(|window| window.period.end);
        if self.step_millis.unsigned_abs() <= MAX_STEP_MILLIS && last_end < Some(unix_millis) {
            self.step_millis = 0;
        }
    }

    fn close_window(&mut self, next_start_millis: u64) {
        let window = std::mem::replace(&mut self.open_window, TimeWindow::new(next_start_millis));
        self.unstored_windows.push_back(Arc::new(window));
        if self.unstored_windows.len() > MAX_UNSTORED_COUNT {
            self.unstored_windows.pop_front();
        }
    }

    fn discard_closed_windows(&mut self) {
        self.unstored_windows.clear();
        (self.step_millis, self.needs_deletion) = (0, true);
    }
}

#[cfg(test)]
mod tests;
