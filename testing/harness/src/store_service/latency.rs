//! The latency of a store that has no fault.

use std::f64::consts::TAU;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::{Rng, RngExt};
use serde::Deserialize;

/// The 99th percentile of the standard normal distribution.
const NORMAL_P99: f64 = 2.326_348;

/// The limit on `p99`, and on a single sample.
const MAX_LATENCY: Duration = Duration::from_secs(60);

/// A log-normal distribution of the time that each request waits. The default adds no wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct StoreLatency {
    /// The median of each request's added latency, which is log-normal
    #[arg(long = "latency-p50", value_name = "DURATION", default_value = "0s", value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    pub p50: Duration,
    /// The 99th percentile of each request's added latency
    #[arg(long = "latency-p99", value_name = "DURATION", default_value = "0s", value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    pub p99: Duration,
}

impl StoreLatency {
    /// Fails unless a log-normal distribution has these percentiles, or both are zero.
    pub fn validate_percentiles(self) -> Result<()> {
        let Self { p50, p99 } = self;
        ensure!(
            p99.is_zero() == p50.is_zero() && (p50..=MAX_LATENCY).contains(&p99),
            "the store latency has p50 {p50:?} and p99 {p99:?}: expected 0 < p50 <= p99 <= {MAX_LATENCY:?}, or both zero"
        );
        Ok(())
    }

    /// Returns one request's latency, or `None` if there is none.
    pub(super) fn draw_sample(self, random: &mut impl Rng) -> Option<Duration> {
        if self.p50.is_zero() {
            return None;
        }
        // The Box-Muller transform.
        let [radius, angle]: [f64; 2] = random.random();
        let normal = (-2.0 * (1.0 - radius).ln()).sqrt() * (TAU * angle).cos();
        let factor = self
            .p99
            .div_duration_f64(self.p50)
            .powf(normal / NORMAL_P99);
        let seconds = (self.p50.as_secs_f64() * factor).min(MAX_LATENCY.as_secs_f64());
        Some(Duration::from_secs_f64(seconds))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    #[test]
    fn samples_have_the_configured_percentiles() {
        let latency: StoreLatency = toml::from_str("p50 = '25ms'\np99 = '200ms'").unwrap();
        let mut random = SmallRng::seed_from_u64(1);
        let mut samples: Vec<_> = (0..100_000)
            .map(|_| latency.draw_sample(&mut random).unwrap().as_millis())
            .collect();
        samples.sort_unstable();
        // A log-normal distribution with these percentiles has its 90th at 78.6 ms.
        for (index, expected) in [(50_000, 24..26), (90_000, 76..81), (99_000, 190..210)] {
            assert!(expected.contains(&samples[index]), "{}", samples[index]);
        }
    }
}
