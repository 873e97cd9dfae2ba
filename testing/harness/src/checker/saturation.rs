//! Whether the load generator or the store service, and not only the fleet, limited a run.

use std::time::Duration;

use super::evidence::{Evidence, Lag};
use super::tally::Distribution;
use super::windows::Windows;
use crate::report::SaturationReport;

/// A process that is this late for 1% of its work distorts every p99 of the run.
const MAX_LAG: Duration = Duration::from_millis(25);

pub(super) fn build_saturation_report(evidence: &Evidence, windows: &Windows) -> SaturationReport {
    let compute_p99_ms = |lags: &[Lag]| {
        let mut distribution = Distribution::default();
        for lag in lags
            .iter()
            .filter(|lag| windows.measured.contains(&lag.time))
        {
            distribution.add_samples(lag.duration, lag.sample_count);
        }
        distribution.get_quantile_ms(0.99)
    };
    let exceeds = |lag_ms: Option<f64>, limit: Duration| lag_ms > Some(limit.as_secs_f64() * 1e3);
    let generator_lag_p99_ms = compute_p99_ms(&evidence.offer_lags);
    let store_lag_p99_ms = (evidence.store.as_ref()).and_then(|store| compute_p99_ms(&store.lags));
    SaturationReport {
        generator_lag_p99_ms,
        store_lag_p99_ms,
        is_generator_saturated: exceeds(
            generator_lag_p99_ms,
            evidence.plan.scenario.load.tick + MAX_LAG,
        ),
        is_store_saturated: exceeds(store_lag_p99_ms, MAX_LAG),
    }
}
