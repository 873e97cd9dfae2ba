//! What writers, log nodes and consumers use to keep their queues short. See `journal/overload.md`.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::Instant;
use crate::protocol::BACKLOG_SIGNAL_INTERVAL;

/// A message takes as much processor time as this many log bytes.
const MESSAGE_COST: u64 = 1 << 10;

/// Appends below this size are taken to wait for their commit, and larger ones to be bulk data.
pub(crate) const SMALL_APPEND_BYTES: usize = 16 << 10;
/// Queues stay short for this long after a small append.
const SMALL_APPEND_VALIDITY: Duration = Duration::from_secs(10);
/// The queueing delay that a window may add, with and without recent small appends.
const LATENCY_MARGIN: Duration = Duration::from_millis(3);
const THROUGHPUT_MARGIN: Duration = Duration::from_millis(60);
/// The limit on the factor by which one sample raises a window's target.
const MAX_GAIN: f64 = 3.0;

/// A consumer that has not emptied its sockets for this long is behind.
const MAX_BACKLOG_DURATION: Duration = Duration::from_millis(80);

/// Returns the work that `message_count` messages with `byte_count` log bytes cause, in bytes.
pub(crate) fn compute_cost(message_count: usize, byte_count: usize) -> u64 {
    message_count as u64 * MESSAGE_COST + byte_count as u64
}

/// Chooses between latency and throughput from the sizes of recent appends.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct DelayMargin {
    latency_expiry: Instant,
}

impl DelayMargin {
    pub(crate) fn record_append(&mut self, now: Instant, byte_count: usize) {
        if (1..SMALL_APPEND_BYTES).contains(&byte_count) {
            self.latency_expiry = now + SMALL_APPEND_VALIDITY;
        }
    }

    pub(crate) fn get_margin(&self, now: Instant) -> Duration {
        if now < self.latency_expiry {
            LATENCY_MARGIN
        } else {
            THROUGHPUT_MARGIN
        }
    }
}

/// One completed piece of work.
#[derive(Clone, Copy, Debug)]
pub(crate) struct DelaySample {
    pub(crate) cost: u64,
    /// The cost in progress when it started, its own included.
    pub(crate) flight_cost: u64,
    pub(crate) delay: Duration,
}

/// The work that a resource completes in twice its base delay plus a margin.
#[derive(Clone, Debug)]
pub(crate) struct DelayWindow {
    size: u64,
    limits: RangeInclusive<u64>,
    /// The delay with at most the smallest window in progress. It includes the queues of the
    /// resource's other users, so this one does not yield its share to them.
    base_delay: Option<Duration>,
}

impl DelayWindow {
    pub(crate) fn new(size: u64, limits: RangeInclusive<u64>) -> Self {
        Self {
            size,
            limits,
            base_delay: None,
        }
    }

    pub(crate) fn get_size(&self) -> u64 {
        self.size
    }

    pub(crate) fn record_sample(&mut self, sample: DelaySample, margin: Duration) {
        let (min_size, max_size) = (*self.limits.start(), *self.limits.end());
        let mut base_delay = self.base_delay.unwrap_or(sample.delay).min(sample.delay);
        // One message may exceed the smallest window.
        if sample.flight_cost <= min_size || self.size == min_size {
            base_delay = (base_delay * 7 + sample.delay) / 8;
        }
        self.base_delay = Some(base_delay);
        // A window that is not in use is no evidence of what the resource can take.
        if sample.flight_cost < self.size / 2 {
            return;
        }
        // By Little's law. The samples of one full window move it a third of the way.
        let gain = (2 * base_delay + margin).div_duration_f64(sample.delay);
        let target = sample.flight_cost as f64 * gain.min(MAX_GAIN);
        let weight = sample.cost as f64 / (3 * sample.flight_cost) as f64;
        let size = self.size as f64 * (1.0 - weight) + target * weight;
        self.size = (size as u64).clamp(min_size, max_size);
    }
}

/// Decides when a consumer tells the log nodes that it is behind its input.
#[derive(Debug, Default)]
pub struct BacklogDetector {
    /// The start of the oldest read whose input is not handled, or which left input in a socket.
    read_time: Option<Instant>,
    has_unread_input: bool,
    next_signal_time: Instant,
}

impl BacklogDetector {
    /// Records that the consumer has read its sessions, starting at `time`.
    pub fn record_read(&mut self, time: Instant, has_unread_input: bool) {
        self.read_time.get_or_insert(time);
        self.has_unread_input = has_unread_input;
    }

    /// Records that the consumer has handled all that it read. Returns whether a signal is due.
    pub fn finish_batch(&mut self, now: Instant) -> bool {
        let is_behind = self
            .read_time
            .is_some_and(|time| now - time >= MAX_BACKLOG_DURATION);
        self.read_time.take_if(|_| !self.has_unread_input);
        let is_due = is_behind && now >= self.next_signal_time;
        if is_due {
            self.next_signal_time = now + BACKLOG_SIGNAL_INTERVAL;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MARGIN: Duration = Duration::from_millis(4);

    /// Keeps `window` full on a resource with a fixed latency and rate, and returns the last delay.
    fn fill_window(window: &mut DelayWindow, latency_ms: u64, bytes_per_ms: u64) -> Duration {
        let mut delay = Duration::ZERO;
        for _ in 0..200 {
            let cost = window.get_size();
            delay = Duration::from_micros(1000 * latency_ms + 1000 * cost / bytes_per_ms);
            let sample = DelaySample {
                cost,
                flight_cost: cost,
                delay,
            };
            window.record_sample(sample, MARGIN);
        }
        delay
    }

    #[test]
    fn consumer_signals_only_while_its_sockets_stay_unread() {
        let mut detector = BacklogDetector::default();
        let mut count_signals = |steps: std::ops::Range<u32>, has_unread_input| {
            let times = steps.map(|step| Instant::ZERO + Duration::from_millis(10) * step);
            let run_batch = |&time: &Instant| {
                detector.record_read(time, has_unread_input);
                detector.finish_batch(time + Duration::from_millis(10))
            };
            times.filter(run_batch).count()
        };
        assert_eq!(count_signals(0..100, false), 0);
        assert_eq!(count_signals(100..200, true), 19);
        assert_eq!(count_signals(200..300, false), 0);
    }

    #[test]
    fn window_follows_the_rate_and_a_rising_latency() {
        let mut window = DelayWindow::new(64 << 10, 64 << 10..=64 << 20);
        for (latency_ms, bytes_per_ms) in [(1, 1 << 20), (1, 100 << 10), (50, 100 << 10)] {
            let delay = fill_window(&mut window, latency_ms, bytes_per_ms);
            let latency = Duration::from_millis(latency_ms);
            assert!(delay <= 2 * latency + 2 * MARGIN, "{latency:?}: {delay:?}");
            assert!(delay >= latency + MARGIN, "{latency:?}: {delay:?}");
        }
    }
}
