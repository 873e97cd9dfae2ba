//! How far the run's own processes were behind.

use serde::Serialize;

/// The delays that the harness added to a run, after the warmup.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct SaturationReport {
    /// From when the oldest record of a batch was due until the batch was given to its writer.
    pub generator_lag_p99_ms: Option<f64>,
    /// How much longer than its configured latency a request waited in the store service.
    pub store_lag_p99_ms: Option<f64>,
    pub is_generator_saturated: bool,
    pub is_store_saturated: bool,
}

impl SaturationReport {
    /// Returns a line for each saturated process.
    pub fn format_warnings(&self) -> String {
        let processes = [
            (
                self.is_generator_saturated,
                "load generator",
                self.generator_lag_p99_ms,
            ),
            (
                self.is_store_saturated,
                "store service",
                self.store_lag_p99_ms,
            ),
        ];
        (processes.into_iter())
            .filter_map(|(is_saturated, name, lag_ms)| {
                let lag_ms = lag_ms.filter(|_| is_saturated)?;
                Some(format!(
                    "the {name} was saturated: it ran {lag_ms} ms late at p99, so the delays of this run are not the fleet's alone\n"
                ))
            })
            .collect()
    }
}
