//! The timelines of a run, derived from its scenario alone.

use std::ops::Range;
use std::time::Duration;

use walbroker_core::{Lsn, SegmentSize, TimelineId};
use xxhash_rust::xxh3::xxh3_64;

use crate::scenario::{Scenario, TimelineClass};

/// Churn happens in steps of this length, so that one catalog batch carries many changes.
pub(crate) const CHURN_STEP: Duration = Duration::from_millis(500);

/// The index of a timeline in its [`Plan`].
pub type TimelineIndex = u32;

/// What the load generator does with one timeline.
#[derive(Clone, Debug)]
pub struct TimelinePlan {
    pub index: TimelineIndex,
    pub id: TimelineId,
    pub class_index: usize,
    /// Appends per second outside surges.
    pub rate: f64,
    pub segment_size: SegmentSize,
    /// The log is filled up to about this LSN before the load starts.
    pub prefill_lsn: Lsn,
    /// When the timeline is created and deleted, if that happens during the load.
    pub lifetime: Option<Range<Duration>>,
}

/// A scenario with its timelines. Every process of a run derives the same plan.
#[derive(Clone, Debug)]
pub struct Plan {
    pub scenario: Scenario,
    pub timelines: Vec<TimelinePlan>,
    pub(super) classes: Vec<TimelineClass>,
}

impl Plan {
    /// Derives the plan of a validated `scenario`. Each `run_id` yields different timeline ids.
    pub fn new(scenario: Scenario, run_id: u64) -> Self {
        let mut timelines = Vec::new();
        for (class_index, class) in scenario.classes.values().enumerate() {
            let get_weight = |rank: u32| f64::from(rank + 1).powf(-class.zipf);
            let mean_weight =
                (0..class.count).map(get_weight).sum::<f64>() / f64::from(class.count);
            let segment_bytes = class.segment_size.unwrap_or(scenario.fleet.segment_size).0;
            for rank in 0..class.count {
                let index = timelines.len() as u64;
                let prefill_bytes = mix_seed(scenario.seed, index) % segment_bytes;
                timelines.push(TimelinePlan {
                    index: index as TimelineIndex,
                    id: TimelineId {
                        high: mix_seed(run_id, index),
                        low: index,
                    },
                    class_index,
                    rate: class.rate * get_weight(rank) / mean_weight,
                    segment_size: segment_bytes.try_into().expect("the scenario is valid"),
                    prefill_lsn: Lsn(if class.prefill { prefill_bytes } else { 0 }),
                    lifetime: plan_lifetime(&scenario, class, rank),
                });
            }
        }
        let classes = scenario.classes.values().cloned().collect();
        Self {
            scenario,
            timelines,
            classes,
        }
    }

    /// Returns the class of `timeline`.
    pub fn get_class(&self, timeline: &TimelinePlan) -> &TimelineClass {
        &self.classes[timeline.class_index]
    }

    /// Returns the timeline with `id`, or `None` if it belongs to another run.
    pub fn find_timeline(&self, id: TimelineId) -> Option<&TimelinePlan> {
        self.timelines
            .get(id.low as usize)
            .filter(|timeline| timeline.id == id)
    }
}

fn plan_lifetime(scenario: &Scenario, class: &TimelineClass, rank: u32) -> Option<Range<Duration>> {
    let Some(period) = class.creation else {
        let step_count = scenario.duration.div_duration_f64(CHURN_STEP);
        let step = step_count * f64::from(rank) / f64::from(class.count);
        let start = CHURN_STEP * step as u32;
        return Some(start..start + class.lifetime?);
    };
    let start = period.at + period.duration * rank / class.count;
    let end = start + class.lifetime.unwrap_or(scenario.duration);
    Some(start..CHURN_STEP * end.div_duration_f64(CHURN_STEP).ceil() as u32)
}

/// Returns the index of a planned timeline.
pub(super) fn get_timeline_index(id: TimelineId) -> TimelineIndex {
    id.low as TimelineIndex
}

/// Returns a uniform hash of `seed` and `value`.
pub(crate) fn mix_seed(seed: u64, value: u64) -> u64 {
    let input = u128::from(seed) << 64 | u128::from(value);
    xxh3_64(&input.to_le_bytes())
}
