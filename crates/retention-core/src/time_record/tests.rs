//! One node's answers under clock steps, moves, repairs and crashes, against the true history.

use std::collections::BTreeMap;

use proptest::prelude::*;
use walbroker_core::Lsn;
use walbroker_core::progress::CommitBounds;

use super::*;
use crate::{LsnAtTime, find_later_window, find_lsn};

const TIMELINE: TimelineId = TimelineId { high: 0, low: 1 };
const DAY_MILLIS: i64 = 86_400_000;
const START_MILLIS: u64 = 100 * DAY_MILLIS as u64;

#[derive(Clone, Copy, Debug)]
enum Step {
    Commit,
    /// The node is idle until its window closes.
    Wait,
    /// The wall clock gets this error.
    SetClock(i64),
    /// The replica leaves or returns.
    Move,
    /// The log loses its second half.
    Repair,
    /// With the right clock. The flag selects a crash.
    Restart(bool),
}

struct Node {
    record: TimeRecord,
    store: BTreeMap<(u64, u64), Arc<TimeWindow>>,
    true_millis: u64,
    error_millis: i64,
    /// When each byte of the present log was committed.
    commit_times: Vec<u64>,
    is_member: bool,
}

impl Node {
    fn new() -> Self {
        Self {
            record: TimeRecord::new(START_MILLIS, START_MILLIS),
            store: BTreeMap::new(),
            true_millis: START_MILLIS,
            error_millis: 0,
            commit_times: Vec::new(),
            is_member: true,
        }
    }

    fn get_bounds(&self) -> CommitBounds {
        let lsn = Lsn(self.commit_times.len() as u64);
        CommitBounds {
            commit_lsn: lsn,
            end_lsn: lsn,
        }
    }

    fn run_tick(&mut self, delay_millis: u64, samples: &[CommitSample]) {
        self.true_millis += delay_millis;
        let unix_millis = self.true_millis.saturating_add_signed(self.error_millis);
        (self.record).add_samples(unix_millis, self.true_millis, samples);
        self.run_tasks();
    }

    fn run_tasks(&mut self) {
        while let Some(task) = { self.record.iter_tasks().next() } {
            match &task {
                StoreTask::DeleteAllWindows => self.store.clear(),
                StoreTask::WriteWindow(window) => {
                    let key = (window.period.start, window.period.end);
                    self.store.insert(key, window.clone());
                }
            }
            self.record.finish_task(&task);
        }
    }

    fn run_step(&mut self, step: Step) {
        let mut previous_bounds = self.get_bounds();
        let (was_member, mut delay_millis) = (self.is_member, 2000);
        match step {
            Step::Commit => self.commit_times.push(self.true_millis),
            Step::Wait => delay_millis = WINDOW_MILLIS,
            Step::SetClock(error_millis) => self.error_millis = error_millis,
            Step::Move => self.is_member = !self.is_member,
            Step::Repair if self.is_member => {
                self.commit_times.truncate(self.commit_times.len() / 2);
                previous_bounds = self.get_bounds();
                self.record.discard_windows();
            }
            Step::Restart(is_crash) if self.error_millis == 0 && self.record.step_millis == 0 => {
                if !is_crash {
                    self.record.finish_record();
                    self.run_tasks();
                }
                self.true_millis += 1000;
                self.record = TimeRecord::new(self.true_millis, self.true_millis);
            }
            Step::Repair | Step::Restart(_) => {}
        }
        let mut bounds = self.get_bounds();
        if !was_member {
            previous_bounds = CommitBounds {
                commit_lsn: Lsn(0),
                end_lsn: CommitBounds::UNKNOWN_END,
            };
        } else if !self.is_member {
            bounds.end_lsn = CommitBounds::UNKNOWN_END;
        }
        let sample = CommitSample {
            timeline: TIMELINE,
            previous_bounds,
            bounds,
        };
        let has_sample = (was_member || self.is_member) && bounds != previous_bounds;
        self.run_tick(50, Option::as_slice(&has_sample.then_some(sample)));
        self.run_tick(delay_millis, &[]);
    }

    fn find_answer(&self, unix_millis: u64) -> LsnAtTime {
        let recent = self.record.get_recent_series(TIMELINE);
        let stored_periods = self.store.values().map(|window| window.period.clone());
        let stored_periods = Vec::from_iter(stored_periods.filter(|_| recent.is_store_valid));
        let read_series = |period: Range<u64>| {
            let series = self.store[&(period.start, period.end)]
                .series
                .get(&TIMELINE);
            (period, series.cloned())
        };
        let stored_windows = recent.select_stored_periods(&stored_periods).into_iter();
        let (periods, series): (Vec<_>, Vec<_>) = stored_windows
            .map(read_series)
            .chain(recent.windows)
            .unzip();
        let get_series = |index: usize| Some((index, series[index].as_ref()?));
        let first_index = find_later_window(&periods, unix_millis);
        let later = (first_index..periods.len()).find_map(get_series);
        let earlier = (0..first_index).rev().find_map(get_series);
        find_lsn(
            &periods,
            unix_millis,
            later,
            earlier,
            Some(self.get_bounds()),
        )
    }

    fn count_commits(&self, unix_millis: u64) -> Lsn {
        Lsn(self
            .commit_times
            .partition_point(|&time| time <= unix_millis) as u64)
    }
}

#[test]
fn clock_that_returns_from_a_jump_keeps_the_earlier_times() {
    for error_millis in [2 * DAY_MILLIS, -2 * DAY_MILLIS] {
        let mut node = Node::new();
        node.run_step(Step::Commit);
        let early_millis = node.true_millis;
        for step in [
            Step::SetClock(error_millis),
            Step::Commit,
            Step::SetClock(0),
            Step::Commit,
        ] {
            node.run_step(step);
        }
        for (millis, lsn) in [(early_millis, Lsn(1)), (node.true_millis, Lsn(3))] {
            let is_exact = true;
            assert_eq!(node.find_answer(millis), LsnAtTime { lsn, is_exact });
        }
    }
}

#[test]
fn overlapping_windows_of_earlier_processes_are_ignored() {
    let recent = TimeRecord::new(100, 0).get_recent_series(TIMELINE);
    let stored_periods = [0..10, 10..50, 20..30, 35..40, 50..60, 90..110, 200..210];
    assert_eq!(
        recent.select_stored_periods(&stored_periods),
        [0..10, 50..60]
    );
}

fn draw_step() -> impl Strategy<Value = Step> {
    let errors = vec![
        0,
        0,
        0,
        0,
        3000,
        -3000,
        400_000,
        -400_000,
        2 * DAY_MILLIS,
        -2 * DAY_MILLIS,
    ];
    prop_oneof![
        8 => Just(Step::Commit),
        3 => Just(Step::Wait),
        3 => prop::sample::select(errors).prop_map(Step::SetClock),
        2 => Just(Step::Move),
        1 => Just(Step::Repair),
        1 => any::<bool>().prop_map(Step::Restart),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4000))]

    #[test]
    fn answer_is_right_after_clock_steps_moves_and_repairs(
        steps in prop::collection::vec(draw_step(), 1..30),
    ) {
        let (mut node, mut times) = (Node::new(), Vec::new());
        for step in steps {
            node.run_step(step);
            times.extend([1990, 1200, 0].map(|age_millis| node.true_millis - age_millis));
        }
        node.run_step(Step::SetClock(0));
        if !node.is_member {
            node.run_step(Step::Move);
        }
        node.run_step(Step::Commit);
        prop_assert!(node.find_answer(node.true_millis).is_exact);
        for millis in times {
            let answer = node.find_answer(millis);
            prop_assert!(answer.lsn <= node.count_commits(millis), "{answer:?} at {millis}");
            prop_assert!(!answer.is_exact || answer.lsn >= node.count_commits(millis - 1000), "{answer:?} at {millis}");
        }
    }
}
