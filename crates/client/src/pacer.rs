//! Decides from the measured load how long an event loop lets its input accumulate.

use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use tokio::time::Instant;
use walbroker_core::TimelineId;

use crate::cpu_usage::CpuMeter;

const WINDOW: Duration = Duration::from_millis(250);

/// The interval grows from zero to its maximum over this range of processor utilization. Below it,
/// a wake-up takes a core that nothing else needs.
const MIN_UTILIZATION: f64 = 0.08;
const FULL_UTILIZATION: f64 = 0.2;

/// The limit on the interval, as a share of the mean time between two messages of one timeline. A
/// writer that waits for each commit shortens that time whenever the interval shrinks, so the
/// interval of such writers falls to zero.
const MAX_GAP_SHARE: f64 = 0.25;

/// With fewer messages per interval, polling saves no wake-up.
const MIN_MESSAGE_COUNT: f64 = 3.0;

/// The resolution of the runtime's timers.
const MIN_INTERVAL: Duration = Duration::from_millis(1);

/// After an iteration of this size, wake-ups are negligible and a pause would fill the sockets.
const BULK_BYTES: usize = 512 << 10;

/// From this rate too, the bytes cost far more than the wake-ups. Bulk writers then keep the machine
/// busy, and a pause would only delay the small appends beside them.
const BULK_BYTES_PER_SECOND: f64 = (64 << 20) as f64;

/// An iteration costs a system call or two per session, so few sessions afford short intervals.
const MAX_INTERVAL_PER_SESSION: Duration = Duration::from_micros(500);

/// The size of the bitmap that counts distinct timelines. It is accurate up to about 50,000.
const BIT_COUNT: usize = 8192;

/// Spaces the iterations of an event loop.
///
/// A wake-up or a system call costs as much as dozens of small messages. While
/// [`Self::get_deadline`] returns a time, the loop therefore ignores its sockets until then, and
/// handles everything that has arrived in one iteration. Otherwise it answers each packet at once.
/// That is the case on a machine with idle cores, at a low message rate, and for writers that wait
/// for each commit.
#[derive(Debug)]
pub struct Pacer {
    max_interval: Duration,
    interval: Duration,
    iteration_time: Instant,
    iteration_bytes: usize,
    window_time: Instant,
    message_count: u64,
    window_bytes: u64,
    session_count: u32,
    /// A bit for the hash of each timeline of the window.
    timelines: Box<[u64; BIT_COUNT / 64]>,
    /// Exists while the traffic would permit an interval.
    cpu: Option<CpuMeter>,
}

impl Pacer {
    /// Creates a pacer that delays no input by more than `max_interval`.
    pub fn new(max_interval: Duration) -> Self {
        let now = Instant::now();
        Self {
            max_interval,
            interval: Duration::ZERO,
            iteration_time: now,
            iteration_bytes: 0,
            window_time: now,
            message_count: 0,
            window_bytes: 0,
            session_count: u32::MAX,
            timelines: Box::new([0; _]),
            cpu: None,
        }
    }

    /// Limits the interval to what is worthwhile for `session_count` sessions.
    pub fn set_session_count(&mut self, session_count: usize) {
        self.session_count = session_count.try_into().unwrap_or(u32::MAX);
    }

    /// Starts an iteration.
    pub fn start_iteration(&mut self, now: Instant) {
        // A late timer does not postpone the following iterations.
        let deadline = self.iteration_time + self.interval;
        let is_on_time = (deadline..deadline + self.interval / 2).contains(&now);
        self.iteration_time = if is_on_time { deadline } else { now };
        self.iteration_bytes = 0;
        if now - self.window_time >= WINDOW {
            let limit = self.finish_window(now);
            let utilization = self.cpu.as_mut().map_or(0.0, CpuMeter::measure_utilization);
            self.cpu = (!limit.is_zero()).then(|| self.cpu.take().unwrap_or_else(CpuMeter::new));
            self.update_interval(limit, utilization);
        }
    }

    /// Counts received messages, by their timelines, and their total size.
    pub fn record_messages(
        &mut self,
        timelines: impl Iterator<Item = TimelineId>,
        byte_count: usize,
    ) {
        self.iteration_bytes += byte_count;
        self.window_bytes += byte_count as u64;
        for timeline in timelines {
            let bit = FxBuildHasher.hash_one(timeline) as usize % BIT_COUNT;
            self.timelines[bit / 64] |= 1 << (bit % 64);
            self.message_count += 1;
        }
    }

    /// Returns when the next iteration is due, or `None` if it is due whenever input arrives.
    pub fn get_deadline(&self) -> Option<Instant> {
        let is_bulk = self.iteration_bytes >= BULK_BYTES;
        (self.interval >= MIN_INTERVAL).then(|| {
            self.iteration_time
                + if is_bulk {
                    Duration::ZERO
                } else {
                    self.interval
                }
        })
    }

    /// Returns the current time between two iterations.
    pub fn get_interval(&self) -> Duration {
        self.get_deadline()
            .map_or(Duration::ZERO, |_| self.interval)
    }

    /// Returns the longest interval that suits the traffic of the window.
    fn finish_window(&mut self, now: Instant) -> Duration {
        let duration = now - std::mem::replace(&mut self.window_time, now);
        let message_count = std::mem::take(&mut self.message_count) as f64;
        let zero_count: u32 = self.timelines.iter().map(|word| word.count_zeros()).sum();
        self.timelines.fill(0);
        // Linear counting: the expected share of zero bits is exp(-timeline_count / BIT_COUNT).
        let bit_count = BIT_COUNT as f64;
        let timeline_count = bit_count * (bit_count / f64::from(zero_count.max(1))).ln();
        let gap = duration.mul_f64(timeline_count / message_count.max(1.0));
        let limit = gap
            .mul_f64(MAX_GAP_SHARE)
            .min(self.max_interval)
            .min(MAX_INTERVAL_PER_SESSION * self.session_count);
        let byte_rate = std::mem::take(&mut self.window_bytes) as f64 / duration.as_secs_f64();
        let is_useful = message_count * limit.div_duration_f64(duration) >= MIN_MESSAGE_COUNT;
        if is_useful && limit >= MIN_INTERVAL && byte_rate < BULK_BYTES_PER_SECOND {
            limit
        } else {
            Duration::ZERO
        }
    }

    fn update_interval(&mut self, limit: Duration, utilization: f64) {
        let scarcity = (utilization - MIN_UTILIZATION) / (FULL_UTILIZATION - MIN_UTILIZATION);
        let target = self.max_interval.mul_f64(scarcity.clamp(0.0, 1.0));
        // The interval changes the utilization, so a full step in each window would oscillate.
        let weight = if target > self.interval { 0.5 } else { 0.125 };
        self.interval = (self.interval.mul_f64(1.0 - weight) + target.mul_f64(weight)).min(limit);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_INTERVAL: Duration = Duration::from_millis(8);

    /// Runs 40 windows. `get_rate` maps the current interval to messages a second.
    fn settle_pacer(
        pacer: &mut Pacer,
        timeline_count: u64,
        utilization: f64,
        get_rate: impl Fn(Duration) -> f64,
    ) -> Duration {
        for _ in 0..40 {
            let message_count = get_rate(pacer.get_interval()) * WINDOW.as_secs_f64();
            let timelines = (0..message_count as u64)
                .map(|index| TimelineId::from(u128::from(index % timeline_count)));
            pacer.record_messages(timelines, 0);
            let limit = pacer.finish_window(pacer.window_time + WINDOW);
            pacer.update_interval(limit, utilization);
        }
        pacer.get_interval()
    }

    #[test]
    fn only_many_timelines_on_a_busy_machine_are_delayed() {
        let mut pacer = Pacer::new(MAX_INTERVAL);
        for (timeline_count, utilization, rate, expected_millis) in [
            (6000, 0.6, 20_000.0, 8),
            (6000, 0.05, 20_000.0, 0),
            (6000, 0.14, 20_000.0, 4),
            (6000, 0.6, 800.0, 8),
            (6000, 0.6, 100.0, 0),
            (4, 1.0, 20_000.0, 0),
        ] {
            let interval = settle_pacer(&mut pacer, timeline_count, utilization, |_| rate);
            let millis = (interval.as_secs_f64() * 1e3).round();
            assert_eq!(millis, f64::from(expected_millis), "{utilization} {rate}");
        }
    }

    #[test]
    fn writers_that_wait_for_each_commit_end_the_delay() {
        let mut pacer = Pacer::new(MAX_INTERVAL);
        assert!(!settle_pacer(&mut pacer, 6000, 1.0, |_| 20_000.0).is_zero());
        let get_rate = |interval: Duration| 100.0 / (0.001 + interval.as_secs_f64());
        assert!(settle_pacer(&mut pacer, 100, 1.0, get_rate).is_zero());
    }

    #[test]
    fn deadlines_keep_their_period_unless_an_iteration_was_large() {
        let mut pacer = Pacer::new(MAX_INTERVAL);
        pacer.interval = MAX_INTERVAL;
        let deadline = pacer.get_deadline().unwrap();
        pacer.start_iteration(deadline + Duration::from_millis(1));
        assert_eq!(pacer.get_deadline(), Some(deadline + MAX_INTERVAL));
        pacer.record_messages(std::iter::empty(), BULK_BYTES);
        assert_eq!(pacer.get_deadline(), Some(deadline));
    }
}
