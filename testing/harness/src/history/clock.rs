//! Converts another machine's times to the load generator's clock.

use serde::{Deserialize, Serialize};

use super::Micros;

/// The name of the file with a machine's [`ClockSample`]s, one per line.
pub const CLOCK_FILE: &str = "clock.samples";

/// Two clock readings at the same instant, give or take half of `round_trip`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockSample {
    pub remote_time: Micros,
    pub local_time: Micros,
    pub round_trip: Micros,
}

/// The relation of a remote clock to the local one. The default is the identity.
#[derive(Clone, Debug, Default)]
pub struct ClockMap {
    samples: Vec<ClockSample>,
}

impl ClockMap {
    /// Queueing makes a round trip asymmetric, so only the fastest of each period is trusted.
    const FILTER_PERIOD: Micros = 5_000_000;

    /// Builds the map from samples in order of time.
    pub fn new(samples: &[ClockSample]) -> Self {
        let min_round_trip = samples
            .iter()
            .map(|sample| sample.round_trip)
            .min()
            .unwrap_or(0);
        let samples = samples
            .chunk_by(|left, right| {
                left.remote_time / Self::FILTER_PERIOD == right.remote_time / Self::FILTER_PERIOD
            })
            .filter_map(|period| {
                period
                    .iter()
                    .min_by_key(|sample| sample.round_trip)
                    .copied()
            })
            .filter(|sample| sample.round_trip <= 2 * min_round_trip + 500)
            .collect();
        Self { samples }
    }

    /// Returns the local time of `remote_time`, interpolating the offset between two samples.
    pub fn convert_time(&self, remote_time: Micros) -> Micros {
        let index = self
            .samples
            .partition_point(|sample| sample.remote_time <= remote_time);
        let Some(before) = self.samples.get(index.saturating_sub(1)) else {
            return remote_time;
        };
        let after = self.samples.get(index).unwrap_or(before);
        let slope = match after.remote_time - before.remote_time {
            0 => 1.0,
            span => (after.local_time as f64 - before.local_time as f64) / span as f64,
        };
        (before.local_time as f64 + (remote_time as f64 - before.remote_time as f64) * slope)
            .round() as Micros
    }

    /// Returns the bound on the error of a converted time.
    pub fn get_max_error(&self) -> Micros {
        self.samples
            .iter()
            .map(|sample| sample.round_trip / 2)
            .max()
            .unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn conversion_follows_drift_and_ignores_slow_round_trips() {
        let samples = [
            (0, 1000, 100),
            (1_000_000, 1_400_000, 800_000),
            (6_000_000, 6_400_000, 800_000),
            (10_000_000, 10_001_200, 120),
        ];
        let map =
            ClockMap::new(
                &samples.map(|(remote_time, local_time, round_trip)| ClockSample {
                    remote_time,
                    local_time,
                    round_trip,
                }),
            );
        assert_eq!(map.convert_time(5_000_000), 5_001_100);
        assert_eq!(map.convert_time(20_000_000), 20_001_200);
        assert_eq!(map.get_max_error(), 60);
    }
}
