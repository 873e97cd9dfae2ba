//! The times at which records are due, independent of how the fleet responds.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::{Plan, TimelineIndex, mix_seed};
use crate::history::{Micros, to_micros};
use crate::scenario::{Arrival, Scenario};

/// Only the records of this much time are ordered at once. A heap of all timelines does not stay in
/// the processor's cache.
const BUCKET_DURATION: Micros = 20_000;

type DueRecord = Reverse<(Micros, Schedule)>;

/// What scheduling needs of a timeline. The plan's entry would cost each record a cache miss.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Schedule {
    index: TimelineIndex,
    class_index: u32,
    /// The bits of [`super::TimelinePlan::rate`].
    rate_bits: u64,
    /// The records of the current session that follow the scheduled one.
    remaining_record_count: u32,
}

/// A period with a constant rate factor. It starts at the end of the previous period.
struct RatePeriod {
    end: Micros,
    factor: f64,
}

/// The next due time of each timeline of a writer process, relative to the start of the load.
pub(super) struct Arrivals<'a> {
    plan: &'a Plan,
    periods_by_class: Vec<Vec<RatePeriod>>,
    /// The records of the buckets up to `bucket_index`.
    queue: BinaryHeap<DueRecord>,
    bucket_index: u64,
    later_buckets: BTreeMap<u64, Vec<DueRecord>>,
    /// The next record of the timeline that was returned last.
    following_record: Option<(Micros, Schedule)>,
    seed: u64,
}

impl<'a> Arrivals<'a> {
    /// Schedules `timelines` from the time `start` on.
    pub(super) fn new(
        plan: &'a Plan,
        timelines: &[TimelineIndex],
        start: Micros,
        seed: u64,
    ) -> Self {
        let class_names = plan.scenario.classes.keys();
        let mut arrivals = Self {
            plan,
            periods_by_class: class_names
                .map(|name| build_periods(&plan.scenario, name))
                .collect(),
            queue: BinaryHeap::new(),
            bucket_index: 0,
            later_buckets: BTreeMap::new(),
            following_record: None,
            seed,
        };
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        for &index in timelines {
            let timeline = &plan.timelines[index as usize];
            let creation = timeline
                .lifetime
                .as_ref()
                .map_or(0, |lifetime| to_micros(lifetime.start));
            let phase = random.random();
            let class = plan.get_class(timeline);
            let schedule = Schedule {
                remaining_record_count: class.get_session_record_count() - 1,
                index,
                class_index: timeline.class_index as u32,
                rate_bits: timeline.rate.to_bits(),
            };
            let due_time = if class.creation.is_some() && start <= creation {
                Some(creation)
            } else {
                arrivals.find_due_time(schedule, start.max(creation), phase)
            };
            if let Some(due_time) = due_time {
                arrivals.push_record(due_time, schedule);
            }
        }
        arrivals
    }

    /// Removes and returns a record that is due at `now`. Timelines come in the order of their oldest
    /// records, and each with all that are due, as a database would pass on its pending log.
    pub(super) fn pop_due_record(&mut self, now: Micros) -> Option<(Micros, TimelineIndex)> {
        let (due_time, mut schedule) = self
            .following_record
            .take()
            .or_else(|| self.pop_oldest(now))?;
        let class = &self.plan.classes[schedule.class_index as usize];
        let next_time = match class.session {
            Some(session) if schedule.remaining_record_count > 0 => {
                schedule.remaining_record_count -= 1;
                Some(due_time + to_micros(session.interval))
                    .filter(|&time| self.is_offered(schedule, time))
            }
            _ => {
                schedule.remaining_record_count = class.get_session_record_count() - 1;
                self.find_due_time(schedule, due_time, 1.0)
            }
        };
        match next_time {
            Some(time) if time <= now => self.following_record = Some((time, schedule)),
            Some(time) => self.push_record(time, schedule),
            None => {}
        }
        Some((due_time, schedule.index))
    }

    fn pop_oldest(&mut self, now: Micros) -> Option<(Micros, Schedule)> {
        if self.queue.is_empty() {
            let (bucket_index, records) = self.later_buckets.pop_first()?;
            (self.bucket_index, self.queue) = (bucket_index, records.into());
        }
        Some(PeekMut::pop(self.queue.peek_mut().filter(|next| next.0.0 <= now)?).0)
    }

    fn push_record(&mut self, due_time: Micros, schedule: Schedule) {
        let (record, bucket_index) = (Reverse((due_time, schedule)), due_time / BUCKET_DURATION);
        if bucket_index <= self.bucket_index {
            self.queue.push(record);
        } else {
            self.later_buckets
                .entry(bucket_index)
                .or_default()
                .push(record);
        }
    }

    /// Returns whether the load lasts and the timeline exists at `time`.
    fn is_offered(&self, schedule: Schedule, time: Micros) -> bool {
        let class = &self.plan.classes[schedule.class_index as usize];
        let timeline = &self.plan.timelines[schedule.index as usize];
        let lifetime = class.lifetime.and(timeline.lifetime.as_ref());
        time <= to_micros(self.plan.scenario.duration)
            && lifetime.is_none_or(|lifetime| time < to_micros(lifetime.end))
    }

    /// Returns when the record after `time` is due. A periodic timeline waits `period_count` periods.
    fn find_due_time(
        &self,
        schedule: Schedule,
        mut time: Micros,
        period_count: f64,
    ) -> Option<Micros> {
        let class = &self.plan.classes[schedule.class_index as usize];
        let interval_count = match class.arrival {
            Arrival::Periodic => period_count,
            // The order of the calls depends on the generator's lag, which must not change the load.
            Arrival::Poisson => {
                let seed = mix_seed(mix_seed(self.seed, schedule.index.into()), time);
                -(1.0 - Xoshiro256PlusPlus::seed_from_u64(seed).random::<f64>()).ln()
            }
        };
        // The wait is measured at factor 1. A surge consumes it `factor` times as fast.
        let mut wait = interval_count * 1e6 / f64::from_bits(schedule.rate_bits);
        for period in &self.periods_by_class[schedule.class_index as usize] {
            let capacity = period.end.saturating_sub(time) as f64 * period.factor;
            if wait < capacity {
                let due_time = time + ((wait / period.factor).round() as Micros).max(1);
                return self.is_offered(schedule, due_time).then_some(due_time);
            }
            wait -= capacity;
            time = time.max(period.end);
        }
        None
    }
}

fn build_periods(scenario: &Scenario, class_name: &str) -> Vec<RatePeriod> {
    let surges = scenario
        .surges
        .iter()
        .filter(|surge| surge.class.as_ref().is_none_or(|name| name == class_name));
    let mut ends: Vec<Duration> = surges
        .clone()
        .flat_map(|surge| [surge.at, surge.at + surge.duration])
        .collect();
    ends.retain(|&end| end < scenario.duration);
    ends.push(scenario.duration);
    ends.sort();
    ends.into_iter()
        .map(|end| {
            let active = surges
                .clone()
                .filter(|surge| surge.at < end && end <= surge.at + surge.duration);
            RatePeriod {
                end: to_micros(end),
                factor: active.map(|surge| surge.factor).product(),
            }
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn collect_arrivals(text: &str) -> Vec<(Micros, TimelineIndex)> {
        collect_arrivals_every(text, 1000)
    }

    fn collect_arrivals_every(text: &str, step: usize) -> Vec<(Micros, TimelineIndex)> {
        let plan = Plan::new(Scenario::parse_text(text).unwrap(), 0);
        let timelines: Vec<_> = plan
            .timelines
            .iter()
            .map(|timeline| timeline.index)
            .collect();
        let mut arrivals = Arrivals::new(&plan, &timelines, 0, 7);
        let mut records = Vec::new();
        for now in (0..=10_000_000).step_by(step) {
            records.extend(std::iter::from_fn(|| arrivals.pop_due_record(now)));
            assert!(records.last().is_none_or(|record| record.0 <= now));
        }
        records
    }

    #[test]
    fn lag_groups_the_records_by_timeline_and_changes_no_due_time() {
        let text = "classes.a = { count = 10, rate = 100 }";
        let [mut timely, mut late] =
            [1000, 10_000_000].map(|step| collect_arrivals_every(text, step));
        assert_eq!(late.chunk_by(|left, right| left.1 == right.1).count(), 10);
        timely.sort_by_key(|record| record.1);
        late.sort_by_key(|record| record.1);
        assert_eq!(timely, late);
    }

    #[test]
    fn surge_multiplies_the_rate_during_its_period_only() {
        let arrivals = collect_arrivals(
            r#"duration = "3s"
            classes.a = { count = 10, rate = 100, arrival = "periodic" }
            surges = [{ at = "1s", duration = "1s", factor = 3 }]"#,
        );
        let counts = [0, 1, 2].map(|second| {
            arrivals
                .iter()
                .filter(|(due_time, _)| due_time / 1_000_000 == second)
                .count()
        });
        assert_eq!(counts, [1000, 3000, 1000]);
    }

    #[test]
    fn created_timeline_starts_with_a_session_at_its_creation() {
        let arrivals = collect_arrivals(
            r#"[classes.a]
            count = 2
            rate = 1e-9
            idle = true
            session = { records = 3, interval = "10ms" }
            creation = { at = "1s", duration = "4s" }"#,
        );
        let expected = [
            (1000, 0),
            (1010, 0),
            (1020, 0),
            (3000, 1),
            (3010, 1),
            (3020, 1),
        ];
        assert_eq!(
            arrivals,
            expected.map(|(millis, index)| (millis * 1000, index))
        );
    }

    #[test]
    fn zipf_skew_keeps_the_total_rate() {
        let arrivals = collect_arrivals("classes.a = { count = 100, rate = 100, zipf = 1 }");
        let count_records =
            |index| arrivals.iter().filter(|arrival| arrival.1 == index).count() as f64;
        assert!(arrivals.len().abs_diff(100_000) < 2000);
        assert!((count_records(0) / count_records(9) - 10.0).abs() < 1.0);
    }
}
