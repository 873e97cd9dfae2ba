//! When each replica of one log node learned of its commits.
//!
//! A node collects the commits of all its replicas in a [`TimeWindow`], so the cost follows the active
//! timelines and one object serves them all. A sample is stamped after its commit. Every LSN that
//! [`find_lsn`] returns was therefore committed by the requested time, whatever samples are lost.
//!
//! A replica learns of a commit after the writer does, and a pause or a cut link delays that without
//! limit. An answer is therefore exact only if the replica held no byte above it a second earlier.

use std::ops::Range;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use walbroker_core::progress::{CommitBounds, CommitSample};
use walbroker_core::{Lsn, TimelineId};

/// A timeline has one sample per slot. With a tick's delay, an answer lags by under a second.
const SLOT_MILLIS: u64 = 500;
/// An exact answer covers every byte that the replica held this much earlier.
const MAX_LAG_MILLIS: u64 = 1000;

/// The age of the bytes that a replica holds above its commit LSN.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Tail {
    /// From this time on, the oldest of them may be older than [`MAX_LAG_MILLIS`].
    deadline_millis: u64,
    /// The bytes above `marker_lsn` have `marker_deadline_millis`, or a later one.
    marker_lsn: Lsn,
    marker_deadline_millis: u64,
}

/// One replica's commits in one window.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitSeries {
    /// Those before the first sample.
    previous_bounds: CommitBounds,
    /// Pairs of varints: the increase of the slot and of the LSN, from zero.
    deltas: Vec<u8>,
    /// The sum of `deltas`.
    encoded: (u64, Lsn),
    /// The LSN is committed when the slot begins.
    last_sample: (u64, Lsn),
    /// The periods in which an earlier tail was past its deadline.
    late_periods: Vec<Range<u64>>,
    /// The one after the last sample.
    tail: Option<Tail>,
}

impl CommitSeries {
    fn new(slot: u64, sample: &CommitSample, deadline_millis: u64) -> Self {
        let previous_bounds = sample.previous_bounds;
        Self {
            previous_bounds,
            deltas: Vec::new(),
            encoded: (0, Lsn(0)),
            last_sample: (slot, sample.bounds.commit_lsn),
            late_periods: Vec::new(),
            // The age of a tail from before the window is unknown.
            tail: previous_bounds.has_tail().then_some(Tail {
                deadline_millis: slot * SLOT_MILLIS,
                marker_lsn: previous_bounds.end_lsn,
                marker_deadline_millis: deadline_millis,
            }),
        }
    }

    /// `deadline_millis` is that of the bytes that `bounds` add to the log.
    fn update_tail(&mut self, slot: u64, bounds: CommitBounds, deadline_millis: u64) {
        let mut tail = self.tail.unwrap_or(Tail {
            deadline_millis,
            marker_lsn: bounds.end_lsn,
            marker_deadline_millis: deadline_millis,
        });
        let late_period = tail.deadline_millis..slot * SLOT_MILLIS;
        match self.late_periods.last_mut() {
            _ if late_period.is_empty() => {}
            Some(last) if last.end >= late_period.start => {
                *last = last.start.min(late_period.start)..late_period.end;
            }
            _ => self.late_periods.push(late_period),
        }
        tail.marker_lsn = tail.marker_lsn.min(bounds.end_lsn);
        if bounds.commit_lsn >= tail.marker_lsn {
            tail = Tail {
                deadline_millis: tail.marker_deadline_millis,
                marker_lsn: bounds.end_lsn,
                marker_deadline_millis: deadline_millis,
            };
        }
        self.tail = bounds.has_tail().then_some(tail);
    }

    /// Returns whether the replica may have held bytes above its answer for `unix_millis` too long.
    fn is_late(&self, unix_millis: u64) -> bool {
        (self.previous_bounds.has_tail() && self.find_sample(unix_millis).is_none())
            || (self.late_periods.iter()).any(|period| period.contains(&unix_millis))
            || (self.tail).is_some_and(|tail| tail.deadline_millis <= unix_millis)
    }

    /// Returns whether the replica has been late by `unix_millis`, as after its removal from the node.
    pub(crate) fn has_been_late(&self, unix_millis: u64) -> bool {
        !self.late_periods.is_empty() || self.is_late(unix_millis)
    }

    fn add_commit(&mut self, slot: u64, lsn: Lsn) {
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

    /// Extends the period to `unix_millis`, and adds the samples since the last call.
    pub fn add_samples(&mut self, unix_millis: u64, samples: &[CommitSample]) {
        // The bytes arrived after the last call, however long the process was paused since.
        let deadline_millis = self.period.end + MAX_LAG_MILLIS;
        // A clock that is set back must not date a commit before an earlier one.
        self.period.end = self.period.end.max(unix_millis);
        let slot = self.period.end / SLOT_MILLIS + 1;
        for sample in samples {
            let series = (self.series.entry(sample.timeline))
                .or_insert_with(|| CommitSeries::new(slot, sample, deadline_millis));
            series.update_tail(slot, sample.bounds, deadline_millis);
            if sample.bounds.commit_lsn > series.last_sample.1 {
                series.add_commit(slot, sample.bounds.commit_lsn);
            }
        }
    }
}

/// One replica's commit LSN at some time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LsnAtTime {
    /// Every byte below it was committed by then.
    pub lsn: Lsn,
    /// Whether the replica held no byte above it a second earlier.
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
/// `current_bounds` precede the end of the last period, and are `None` for an unverified replica.
pub fn find_lsn(
    periods: &[Range<u64>],
    unix_millis: u64,
    later: Option<(usize, &CommitSeries)>,
    earlier: Option<(usize, &CommitSeries)>,
    current_bounds: Option<CommitBounds>,
) -> LsnAtTime {
    let index = find_later_window(periods, unix_millis).min(periods.len() - 1);
    let has_no_gap = |other_index: usize| {
        let periods = &periods[index.min(other_index)..=index.max(other_index)];
        periods[0].start <= unix_millis
            && periods.windows(2).all(|pair| pair[0].end == pair[1].start)
    };
    let (later_index, next_bounds, is_late) = match later {
        Some((index, series)) => (
            index,
            Some(series.previous_bounds),
            series.is_late(unix_millis),
        ),
        None => (
            periods.len() - 1,
            current_bounds,
            current_bounds.is_none_or(CommitBounds::has_tail),
        ),
    };
    let next_lsn = next_bounds.map(|bounds| bounds.commit_lsn);
    // A replica that is still empty later, as a branch's is before its creation, needs no unbroken record.
    let empty_answer = LsnAtTime {
        lsn: Lsn(0),
        is_exact: next_lsn == Some(Lsn(0)) && !is_late,
    };
    let earlier_answer = earlier.map_or(empty_answer, |(earlier_index, series)| {
        let (_, lsn) = series.last_sample;
        let is_complete = has_no_gap(earlier_index) || (next_lsn == Some(lsn) && !is_late);
        let is_exact = is_complete && !series.is_late(unix_millis);
        LsnAtTime { lsn, is_exact }
    });
    let sample = later.and_then(|(_, series)| series.find_sample(unix_millis));
    if sample.is_none() && !has_no_gap(later_index) {
        return earlier_answer;
    }
    // An unverified replica's commit LSN may be that of any earlier time.
    let verified_bounds = next_bounds.filter(|bounds| bounds.end_lsn != CommitBounds::UNKNOWN_END);
    let lsn = sample.or(verified_bounds.map(|bounds| bounds.commit_lsn));
    LsnAtTime {
        lsn: lsn.unwrap_or_default().max(earlier_answer.lsn),
        is_exact: !is_late && (unix_millis <= periods[later_index].end || has_no_gap(later_index)),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const TIMELINE: TimelineId = TimelineId { high: 0, low: 1 };

    #[derive(Clone, Copy, Debug)]
    enum Step {
        Idle,
        /// The replica receives a byte, and learns at once that its log is committed.
        Commit,
        /// It receives a byte, which the writer may acknowledge.
        Append,
        /// It learns that one more byte is committed.
        Announce,
        /// The same as `Commit`, but a pause delays the sample until the next step.
        Pause,
        Flush,
        /// The open window is lost.
        Crash,
    }

    fn draw_step() -> impl Strategy<Value = (u64, Step)> {
        use Step::*;
        let steps = vec![
            Idle, Idle, Commit, Commit, Append, Announce, Pause, Flush, Flush, Crash,
        ];
        (1..1500_u64, prop::sample::select(steps))
    }

    fn search_windows(windows: &[TimeWindow], unix_millis: u64, bounds: CommitBounds) -> LsnAtTime {
        let periods = Vec::from_iter(windows.iter().map(|window| window.period.clone()));
        let get_series = |index: usize| Some((index, windows[index].series.get(&TIMELINE)?));
        let first_index = find_later_window(&periods, unix_millis);
        let later = (first_index..windows.len()).find_map(get_series);
        let earlier = (0..first_index).rev().find_map(get_series);
        find_lsn(&periods, unix_millis, later, earlier, Some(bounds))
    }

    fn to_bounds(commit_count: usize, byte_count: usize) -> CommitBounds {
        let (commit_lsn, end_lsn) = (Lsn(commit_count as u64), Lsn(byte_count as u64));
        CommitBounds {
            commit_lsn,
            end_lsn,
        }
    }

    #[test]
    fn answer_is_exact_while_a_busy_timeline_always_has_a_tail() {
        let mut windows = [TimeWindow::new(10_000)];
        for tick in 0..100 {
            let sample = CommitSample {
                timeline: TIMELINE,
                previous_bounds: to_bounds(0, 0),
                bounds: to_bounds(tick, tick + 2),
            };
            windows[0].add_samples(10_050 + 50 * tick as u64, &[sample]);
        }
        for millis in 10_000..15_000 {
            assert!(
                search_windows(&windows, millis, to_bounds(99, 101)).is_exact,
                "at {millis}"
            );
        }
    }

    #[test]
    fn answer_before_a_gap_is_exact_only_if_the_replica_was_empty_afterwards() {
        for (previous_bounds, is_exact) in [
            (to_bounds(0, 0), true),
            (to_bounds(0, 1), false),
            (to_bounds(1, 1), false),
        ] {
            let (mut windows, bounds) = ([TimeWindow::new(10_000)], to_bounds(2, 2));
            let sample = CommitSample {
                timeline: TIMELINE,
                previous_bounds,
                bounds,
            };
            windows[0].add_samples(11_000, &[sample]);
            let lsn = Lsn(0);
            assert_eq!(
                search_windows(&windows, 5000, bounds),
                LsnAtTime { lsn, is_exact }
            );
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(4000))]

        #[test]
        fn answer_was_committed_and_lags_by_under_a_second_unless_samples_are_lost(
            steps in prop::collection::vec(draw_step(), 1..40),
        ) {
            let (mut now, mut append_times, mut commit_times) = (10_000, Vec::new(), Vec::new());
            let (mut windows, mut window) = (Vec::new(), TimeWindow::new(now));
            let (mut samples, mut first_fault_millis) = (Vec::new(), u64::MAX);
            for (delay_millis, step) in steps {
                now += delay_millis;
                let previous_bounds = to_bounds(commit_times.len(), append_times.len());
                window.add_samples(now, &std::mem::take(&mut samples));
                if matches!(step, Step::Commit | Step::Append | Step::Pause) {
                    append_times.push(now);
                }
                match step {
                    Step::Idle => {}
                    Step::Commit => commit_times.resize(append_times.len(), now),
                    Step::Append => first_fault_millis = first_fault_millis.min(now),
                    Step::Announce => commit_times.resize(append_times.len().min(commit_times.len() + 1), now),
                    Step::Pause => {
                        commit_times.resize(append_times.len(), now);
                        first_fault_millis = first_fault_millis.min(now);
                    }
                    Step::Flush => windows.push(std::mem::replace(&mut window, TimeWindow::new(now))),
                    Step::Crash => (window, first_fault_millis) = (TimeWindow::new(now), 0),
                }
                let bounds = to_bounds(commit_times.len(), append_times.len());
                if bounds != previous_bounds {
                    samples.push(CommitSample { timeline: TIMELINE, previous_bounds, bounds });
                }
                if !matches!(step, Step::Pause) {
                    window.add_samples(now, &std::mem::take(&mut samples));
                }
            }
            window.add_samples(now, &samples);
            windows.push(window);
            let bounds = to_bounds(commit_times.len(), append_times.len());
            let count_until = |times: &[u64], millis| Lsn(times.partition_point(|&time| time <= millis) as u64);
            for millis in (9_000..=now).step_by(97) {
                let answer = search_windows(&windows, millis, bounds);
                prop_assert!(answer.lsn <= count_until(&commit_times, millis), "{answer:?} at {millis}");
                prop_assert!(!answer.is_exact || answer.lsn >= count_until(&append_times, millis - 1000), "{answer:?} at {millis}");
                prop_assert!(answer.is_exact || !(10_000..first_fault_millis).contains(&millis), "{answer:?} at {millis}");
            }
        }
    }
}
