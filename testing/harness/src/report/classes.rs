//! The report keys of each class of timelines.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;
use serde_json::Value;

use crate::scenario::Scenario;

/// The time after the last surge in which latency may still be raised.
const SURGE_RECOVERY_TIME: Duration = Duration::from_secs(2);

/// What one class got in one phase of the load, faults included.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct ClassReport {
    /// By the time of the acknowledgement.
    pub goodput_per_second: Option<f64>,
    pub goodput_mib_per_second: Option<f64>,
    /// Refused or failed.
    pub records_rejected: u64,
    /// By the time at which a record was due.
    pub commit_p50_ms: Option<f64>,
    pub commit_p99_ms: Option<f64>,
    pub delivery_p99_ms: Option<f64>,
}

/// Returns the part of the report keys that names each phase of the load, and its period.
pub(crate) fn list_phases(scenario: &Scenario) -> Vec<(&'static str, Range<Duration>)> {
    let (start, end, surges) = (scenario.warmup, scenario.duration, scenario.surges.iter());
    let surge_start = surges.clone().map(|surge| surge.at).min();
    let surge_end = surges.map(|surge| surge.at + surge.duration).max();
    let (Some(surge_start), Some(surge_end)) = (surge_start, surge_end) else {
        return vec![("", start..end)];
    };
    let clamp = |time: Duration| time.clamp(start, end);
    vec![
        ("", start..clamp(surge_start)),
        ("in_surges_", clamp(surge_start)..clamp(surge_end)),
        ("after_surges_", clamp(surge_end + SURGE_RECOVERY_TIME)..end),
    ]
}

/// Returns the keys of every class and phase. `build_report` takes the indexes of both.
pub(crate) fn build_class_values(
    scenario: &Scenario,
    build_report: impl Fn(usize, usize) -> ClassReport,
) -> BTreeMap<String, Value> {
    let mut values = BTreeMap::new();
    for (class_index, name) in scenario.classes.keys().enumerate() {
        for (phase_index, (phase, _)) in list_phases(scenario).into_iter().enumerate() {
            let fields = super::convert_to_values(&build_report(class_index, phase_index));
            values.extend(
                fields
                    .into_iter()
                    .map(|(key, value)| (format!("class_{name}_{phase}{key}"), value)),
            );
        }
    }
    values
}
