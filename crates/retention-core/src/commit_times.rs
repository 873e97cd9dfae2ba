//! When each replica of one log node learned of its commits.
//!
//! A node collects the commits of all its replicas in a [`TimeWindow`], so the cost follows the active
//! timelines and one object serves them all. A sample is stamped after its commit. Every LSN that
//! [`find_lsn`] returns was therefore committed by the requested time, whatever samples are lost.

use std::ops::Range;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use walbroker_core::progress::CommitSample;
use walbroker_core::{Lsn, TimelineId};

/// A timeline has one sample per slot. With a tick's delay, an answer lags by under a second.
const SLOT_MILLIS: u64 = 500;

/// One replica's commits in one window.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitSeries {
    /// The commit LSN before the first sample, unless the replica was unverified or had forgotten it.
    previous_lsn: Option<Lsn>,
    /// Pairs of varints: the increase of the slot and of the LSN, from zero.
    deltas: Vec<u8>,
    /// The sum of `deltas`.
    encoded: (u64, Lsn),
    /// The LSN is committed when the slot begins.
    last_sample: (u64, Lsn),
}

impl CommitSeries {
    fn add_sample(&mut self, slot: u64, lsn: Lsn) {
        let (last_slot, last_lsn) = self.last_sample;
        if slot > last_slot {
            let delta = (last_slot - self.encoded.0, last_lsn - self.encoded.1);
            let deltas = postcard::to_extend(&delta, std::mem::take(&mut self.deltas));
            (self.deltas, self.encoded) =
                (deltas.expect("integers are serializable"), self.last_sample);
        }
        self.last_sample = (slot.max(last_slot), lsn.max(last_lsn));
    }

    /// Returns the last LSN that was sampled by `unix_millis`.
    fn find_sample(&self, unix_millis: u64) -> Option<Lsn> {
        let (mut deltas, mut sample) = (self.deltas.as_slice(), (0, Lsn(0)));
        let samples = std::iter::from_fn(|| {
            let (slot_count, byte_count): (u64, u64);
            ((slot_count, byte_count), deltas) = postcard::take_from_bytes(deltas).ok()?;
            sample = (sample.0 + slot_count, sample.1 + byte_count);
            Some(sample)
        });
        let samples = samples.chain([self.last_sample]);
        let earlier_samples = samples.take_while(|(slot, _)| *slot <= unix_millis / SLOT_MILLIS);
        earlier_samples.last().map(|(_, lsn)| lsn)
    }
}

/// Every commit of one node's replicas in a period.
#[derive(Clone, Debug)]
pub struct TimeWindow {
    /// In Unix milliseconds. The next window of the same process starts at its end.
    pub period: Range<u64>,
    pub series: FxHashMap<TimelineId, CommitSeries>,
}

impl TimeWindow {
    /// Creates a window whose period is empty.
    pub fn new(unix_millis: u64) -> Self {
        Self {
            period: unix_millis..unix_millis,
            series: FxHashMap::default(),
        }
    }

    /// Extends the period to `unix_millis`, and adds the commits since the last call.
    pub fn add_samples(&mut self, unix_millis: u64, samples: &[CommitSample]) {
        // A clock that is set back must not date a commit before an earlier one.
        self.period.end = self.period.end.max(unix_millis);
        let slot = self.period.end / SLOT_MILLIS + 1;
        for sample in samples {
            let series = self.series.entry(sample.timeline).or_insert(CommitSeries {
                previous_lsn: sample.previous_lsn,
                deltas: Vec::new(),
                encoded: (0, Lsn(0)),
                last_sample: (slot, sample.lsn),
            });
            series.add_sample(slot, sample.lsn);
        }
    }
}

/// One replica's commit LSN at some time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LsnAtTime {
    /// Every byte below it was committed by then.
    pub lsn: Lsn,
    /// Whether the replica had learned of no later commit a second earlier.
    pub is_exact: bool,
}

/// Returns the index of the first of the sorted `periods` that may have a sample after `unix_millis`.
pub fn find_later_window(periods: &[Range<u64>], unix_millis: u64) -> usize {
    periods.partition_point(|period| period.end + SLOT_MILLIS <= unix_millis)
}

/// Returns a replica's commit LSN at `unix_millis`, or zero if nothing is known.
///
/// `periods` are those of the node's windows, in order, and the last one is open. `later` is the
/// timeline's first series from [`find_later_window`] on, and `earlier` its last one before that, each
/// with its window's index. `earlier` is needed only if the result is inexact without it.
/// `current_lsn` precedes the end of the last period, and is `None` for an unverified replica.
pub fn find_lsn(
    periods: &[Range<u64>],
    unix_millis: u64,
    later: Option<(usize, &CommitSeries)>,
    earlier: Option<(usize, &CommitSeries)>,
    current_lsn: Option<Lsn>,
) -> LsnAtTime {
    let index = find_later_window(periods, unix_millis).min(periods.len() - 1);
    let has_no_gap = |other_index: usize| {
        let periods = &periods[index.min(other_index)..=index.max(other_index)];
        periods[0].start <= unix_millis
            && periods.windows(2).all(|pair| pair[0].end == pair[1].start)
    };
    let (later_index, next_lsn) = later
        .map_or((periods.len() - 1, current_lsn), |(index, series)| {
            (index, series.previous_lsn)
        });
    let sample = later.and_then(|(_, series)| series.find_sample(unix_millis));
    if let Some(lsn) = sample.or(next_lsn.filter(|_| has_no_gap(later_index))) {
        let is_exact = unix_millis <= periods[later_index].end || has_no_gap(later_index);
        return LsnAtTime { lsn, is_exact };
    }
    earlier.map_or_else(LsnAtTime::default, |(earlier_index, series)| {
        let (_, lsn) = series.last_sample;
        let is_exact = has_no_gap(earlier_index) || next_lsn == Some(lsn);
        LsnAtTime { lsn, is_exact }
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const TIMELINE: TimelineId = TimelineId { high: 0, low: 1 };

    #[derive(Clone, Copy, Debug)]
    enum Step {
        Idle,
        Commit,
        Flush,
        /// The open window is lost.
        Crash,
    }

    fn draw_step() -> impl Strategy<Value = (u64, Step)> {
        use Step::*;
        let steps = vec![Idle, Idle, Commit, Commit, Commit, Flush, Flush, Crash];
        (1..1500_u64, prop::sample::select(steps))
    }

    fn search_windows(windows: &[TimeWindow], unix_millis: u64, current_lsn: Lsn) -> LsnAtTime {
        let periods = Vec::from_iter(windows.iter().map(|window| window.period.clone()));
        let get_series = |index: usize| Some((index, windows[index].series.get(&TIMELINE)?));
        let first_index = find_later_window(&periods, unix_millis);
        let later = (first_index..windows.len()).find_map(get_series);
        let earlier = (0..first_index).rev().find_map(get_series);
        find_lsn(&periods, unix_millis, later, earlier, Some(current_lsn))
    }

    proptest! {
        #[test]
        fn answer_was_committed_and_lags_by_under_a_second_unless_samples_are_lost(
            steps in prop::collection::vec(draw_step(), 1..40),
        ) {
            let (mut now, mut commit_times, mut has_crashed) = (10_000, Vec::new(), false);
            let (mut windows, mut window) = (Vec::new(), TimeWindow::new(now));
            for (delay_millis, step) in steps {
                now += delay_millis;
                let lsn = Lsn(commit_times.len() as u64);
                window.add_samples(now, &[]);
                match step {
                    Step::Idle => {}
                    Step::Commit => {
                        commit_times.push(now);
                        let (timeline, previous_lsn, lsn) = (TIMELINE, Some(lsn), lsn + 1);
                        window.add_samples(now, &[CommitSample { timeline, previous_lsn, lsn }]);
                    }
                    Step::Flush => windows.push(std::mem::replace(&mut window, TimeWindow::new(now))),
                    Step::Crash => (window, has_crashed) = (TimeWindow::new(now), true),
                }
            }
            windows.push(window);
            let find_commit = |millis| Lsn(commit_times.partition_point(|&time| time <= millis) as u64);
            for millis in (9_000..=now).step_by(97) {
                let answer = search_windows(&windows, millis, find_commit(now));
                prop_assert!(answer.lsn <= find_commit(millis), "{answer:?} at {millis}");
                prop_assert!(!answer.is_exact || answer.lsn >= find_commit(millis - 1000), "{answer:?} at {millis}");
                prop_assert!(answer.is_exact || has_crashed || millis < 10_000, "{answer:?} at {millis}");
            }
        }
    }
}
