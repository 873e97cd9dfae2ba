//! The measurements of the shares of a load, in a form that adds up.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::history::Micros;

/// A delay that a share measures. `docs/testing.md` defines each.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize, strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Measure {
    Commit,
    FirstCommit,
    Delivery,
    DeliveryStall,
    PageRead,
    ReadStall,
    LogRead,
    GeneratorLag,
    FailedAppend,
    FailedRead,
}

/// Sample counts by delay, which is rounded up by at most 3%.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<Micros, u64>);

impl Histogram {
    pub(crate) fn add_samples(&mut self, delay: Micros, sample_count: u64) {
        let step = 1 << delay.max(1).ilog2().saturating_sub(5);
        *self.0.entry(delay.next_multiple_of(step)).or_default() += sample_count;
    }

    pub(crate) fn merge_from(&mut self, other: &Self) {
        for (&delay, &sample_count) in &other.0 {
            self.add_samples(delay, sample_count);
        }
    }

    /// Returns the sample count, the median, the 99th percentile and the maximum.
    pub(crate) fn compute_summary(&self) -> [u64; 4] {
        let sample_count: u64 = self.0.values().sum();
        let [p50, p99, max] = [50, 99, 100].map(|percent| {
            let mut rank = 0;
            let entry = self.0.iter().find(|(_, count)| {
                rank += **count;
                rank * 100 >= sample_count * percent
            });
            entry.map_or(0, |entry| *entry.0)
        });
        [sample_count, p50, p99, max]
    }
}

/// What one share, or several together, measured.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ShareReport {
    pub violation_count: u64,
    /// By the name of the window.
    pub windows: BTreeMap<String, BTreeMap<Measure, Histogram>>,
    /// The sample count, p50, p99 and maximum in microseconds, for each second of one share.
    pub series: BTreeMap<Measure, BTreeMap<u64, [u64; 4]>>,
}

impl ShareReport {
    pub(crate) fn get_histogram(&mut self, window: &str, measure: Measure) -> &mut Histogram {
        let histograms = self.windows.entry(window.to_owned()).or_default();
        histograms.entry(measure).or_default()
    }

    /// Adds the violations and the windows of another share.
    pub fn merge_from(&mut self, other: &Self) {
        self.violation_count += other.violation_count;
        for (window, histograms) in &other.windows {
            for (&measure, histogram) in histograms {
                self.get_histogram(window, measure).merge_from(histogram);
            }
        }
    }
}

impl fmt::Display for ShareReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "window           measure                count    p50 ms    p99 ms    max ms"
        )?;
        for (window, histograms) in &self.windows {
            for (measure, histogram) in histograms {
                let [count, delays @ ..] = histogram.compute_summary();
                let [p50, p99, max] = delays.map(|delay| delay as f64 / 1000.0);
                writeln!(
                    formatter,
                    "{window:16} {measure:15} {count:12} {p50:9.1} {p99:9.1} {max:9.1}"
                )?;
            }
        }
        write!(formatter, "{} violations", self.violation_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_percentiles_weigh_each_share_by_its_samples() {
        let mut total = ShareReport::default();
        for (delay, sample_count) in [(1000, 980), (9000, 15), (70_000, 5)] {
            let mut share = ShareReport::default();
            let histogram = share.get_histogram("calm", Measure::Commit);
            histogram.add_samples(delay, sample_count);
            total.merge_from(&share);
        }
        let histogram = total.get_histogram("calm", Measure::Commit);
        assert_eq!(histogram.compute_summary(), [1000, 1008, 9216, 71_680]);
    }
}
