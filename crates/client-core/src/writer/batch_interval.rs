//! Batches a writer's requests while they queue in the network.
//!
//! With sessions to many log nodes, each append and announcement is a packet of its own, and a path
//! that is limited by its packet rate saturates. See `journal/contention-pacing.md`.

use std::time::Duration;

use walbroker_core::{Instant, Lsn, TimelineId};

/// The tolerated excess over the minimum commit latency, for four commits in five.
const TARGET_DELAY: Duration = Duration::from_millis(4);
/// The growth of the interval with each sample above the target.
const STEP: Duration = Duration::from_micros(100);
/// A later commit waits for a fault or a limit of its timeline, and is no sample.
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(250);
/// The minimum grows by this share of the elapsed time, to follow a path that has become slower.
const MINIMUM_GROWTH: f64 = 1e-5;

/// Steers the interval by the commit latency of one sampled append at a time.
#[derive(Debug)]
pub struct BatchIntervalController {
    max_interval: Duration,
    interval: Duration,
    last_append: Option<(TimelineId, Lsn)>,
    sample: Option<(TimelineId, Lsn)>,
    send_time: Instant,
    min_latency: Duration,
}

impl BatchIntervalController {
    /// Starts with an interval of zero.
    pub fn new(max_interval: Duration) -> Self {
        Self {
            max_interval,
            interval: Duration::ZERO,
            last_append: None,
            sample: None,
            send_time: Instant::ZERO,
            min_latency: SAMPLE_TIMEOUT,
        }
    }

    /// Notes an append that the next flush sends.
    #[inline]
    pub fn record_append(&mut self, timeline: TimelineId, end_lsn: Lsn) {
        self.last_append = Some((timeline, end_lsn));
    }

    /// Starts a sample, unless one is pending.
    pub fn record_flush(&mut self, now: Instant) {
        let (append, elapsed) = (self.last_append.take(), now - self.send_time);
        if self.sample.is_none() || elapsed > SAMPLE_TIMEOUT {
            (self.sample, self.send_time) = (append, now);
            self.min_latency += elapsed.mul_f64(MINIMUM_GROWTH);
        }
    }

    /// Completes the sample, if `commit_lsn` covers it.
    #[inline]
    pub fn record_commit(&mut self, now: Instant, timeline: TimelineId, commit_lsn: Lsn) {
        let sample = self
            .sample
            .take_if(|&mut (id, lsn)| id == timeline && lsn <= commit_lsn);
        if sample.is_none() || now - self.send_time > SAMPLE_TIMEOUT {
            return;
        }
        let latency = now - self.send_time;
        self.min_latency = self.min_latency.min(latency);
        // The acknowledgement may have waited for a whole interval, which must not sustain itself.
        self.interval = match latency > self.min_latency + self.interval + TARGET_DELAY {
            true => self.max_interval.min(self.interval + STEP),
            false => self.interval.saturating_sub(STEP / 4),
        };
    }

    /// Returns the shortest time between two batches.
    pub fn get_interval(&self) -> Duration {
        self.interval
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_follows_queues_but_not_outliers_its_own_pause_or_a_slower_path() {
        let mut controller = BatchIntervalController::new(Duration::from_millis(8));
        let mut now = Instant::ZERO;
        for (latencies, repeat_count, expected_millis) in [
            (&[4, 7][..], 100, 0),
            (&[4, 4, 4, 4, 4, 200], 100, 0),
            (&[1000], 100, 0),
            (&[20], 100, 8),
            (&[7], 400, 0),
            (&[20], 100_000, 0),
        ] {
            for millis in latencies.repeat(repeat_count) {
                controller.record_append(1.into(), Lsn(2));
                controller.record_flush(now);
                controller.record_commit(now, 1.into(), Lsn(1));
                controller.record_commit(now, 2.into(), Lsn(2));
                now = now + Duration::from_millis(millis) + controller.get_interval();
                controller.record_commit(now, 1.into(), Lsn(2));
            }
            assert_eq!(
                controller.get_interval().as_millis(),
                expected_millis,
                "{latencies:?}"
            );
        }
    }
}
