//! Lets an event loop's input accumulate while its thread is short of processor time.

use std::cell::RefCell;
use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use tokio::time::Instant;
use walbroker_core::TimelineId;

const WINDOW: Duration = Duration::from_millis(250);

/// The tolerated ratio of a thread's time in the run queue to its time on a processor. Waking an
/// idle virtual core accounts for up to 0.55: see `journal/contention-pacing.md`.
const TARGET_WAIT_RATIO: f64 = 0.75;

/// The limit on the change of the contention in one window, so that one stall has little effect.
const MAX_STEP: f64 = 0.25;

/// A loop pauses only while one interval has messages of this many timelines. With fewer, a pause
/// saves little processor time, and delays the writers that wait for each commit.
const MIN_TIMELINE_COUNT: u32 = 16;

/// After an iteration of this size, wake-ups are negligible and a pause would fill the sockets.
const BULK_BYTES: usize = 512 << 10;

/// The resolution of the runtime's timers.
const MIN_INTERVAL: Duration = Duration::from_millis(1);

/// Spaces the iterations of an event loop.
///
/// A loop batches by itself, because input accumulates during the previous iteration. Loops that
/// share processors do not: each takes its share in wake-ups that cost as much as dozens of
/// messages. While [`Self::get_deadline`] returns a time, the loop therefore ignores its sockets
/// until then.
#[derive(Debug)]
pub struct Pacer {
    max_interval: Duration,
    /// Applies also while the thread has all the processor time that it needs.
    pub(crate) min_interval: Duration,
    interval: Duration,
    iteration_time: Instant,
    iteration_bytes: usize,
    /// A bit for the hash of each timeline since `count_time`, which is at most an interval ago.
    timeline_bits: u64,
    count_time: Instant,
}

impl Pacer {
    /// Creates a pacer that delays no input by more than `max_interval`.
    pub fn new(max_interval: Duration) -> Self {
        Self {
            max_interval,
            min_interval: Duration::ZERO,
            interval: Duration::ZERO,
            iteration_time: Instant::now(),
            iteration_bytes: 0,
            timeline_bits: 0,
            count_time: Instant::now(),
        }
    }

    /// Starts an iteration, on the loop's thread.
    pub fn start_iteration(&mut self, now: Instant) {
        thread_local!(static METER: RefCell<ContentionMeter> = RefCell::default());
        let contention = METER.with_borrow_mut(|meter| meter.measure_contention(now));
        self.start_iteration_with(now, contention);
    }

    fn start_iteration_with(&mut self, now: Instant, contention: f64) {
        // Without pauses, the messages of an interval are spread over many iterations.
        if self.timeline_bits.count_ones() >= MIN_TIMELINE_COUNT
            || now >= self.count_time + self.interval
        {
            (self.timeline_bits, self.count_time) = (0, now);
        }
        // A late timer does not postpone the following iterations.
        let deadline = self.iteration_time + self.interval;
        let is_on_time = (deadline..deadline + self.interval / 2).contains(&now);
        self.iteration_time = if is_on_time { deadline } else { now };
        self.interval = self.max_interval.mul_f64(contention).max(self.min_interval);
        self.iteration_bytes = 0;
    }

    /// Counts received messages, by their timelines, and their total size.
    pub fn record_messages(
        &mut self,
        mut timelines: impl Iterator<Item = TimelineId>,
        byte_count: usize,
    ) {
        self.iteration_bytes += byte_count;
        while self.interval >= MIN_INTERVAL
            && self.timeline_bits.count_ones() < MIN_TIMELINE_COUNT
            && let Some(timeline) = timelines.next()
        {
            self.timeline_bits |= 1 << (FxBuildHasher.hash_one(timeline) % 64);
        }
    }

    /// Returns when the next iteration is due, or `None` if it is due whenever input arrives.
    pub fn get_deadline(&self) -> Option<Instant> {
        let is_useful = self.timeline_bits.count_ones() >= MIN_TIMELINE_COUNT
            && self.iteration_bytes < BULK_BYTES;
        is_useful.then(|| self.iteration_time + self.interval)
    }

    /// Returns the current time between two iterations.
    pub fn get_interval(&self) -> Duration {
        self.get_deadline()
            .map_or(Duration::ZERO, |_| self.interval)
    }
}

/// An integral controller that holds one thread's wait ratio at [`TARGET_WAIT_RATIO`].
#[derive(Default)]
struct ContentionMeter {
    sample_time: Option<Instant>,
    run_nanos: u64,
    wait_nanos: u64,
    /// The share of its longest interval that a loop on this thread uses.
    contention: f64,
}

/// Returns the nanoseconds for which this thread has run, and has waited for a processor.
fn read_scheduler_times() -> Option<(u64, u64)> {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    let mut numbers = text.split(' ').map_while(|word| word.parse().ok());
    numbers.next().zip(numbers.next())
}

impl ContentionMeter {
    fn measure_contention(&mut self, now: Instant) -> f64 {
        if self.sample_time.is_none_or(|time| now >= time + WINDOW) {
            self.sample_time = Some(now);
            if let Some((run_nanos, wait_nanos)) = read_scheduler_times() {
                self.record_times(run_nanos, wait_nanos);
            }
        }
        self.contention
    }

    fn record_times(&mut self, run_nanos: u64, wait_nanos: u64) {
        let run_delta = run_nanos.saturating_sub(self.run_nanos).max(1);
        let ratio = wait_nanos.saturating_sub(self.wait_nanos) as f64 / run_delta as f64;
        (self.run_nanos, self.wait_nanos) = (run_nanos, wait_nanos);
        let step = (ratio / TARGET_WAIT_RATIO - 1.0).min(1.0) * MAX_STEP;
        self.contention = (self.contention + step).clamp(0.0, 1.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_INTERVAL: Duration = Duration::from_millis(8);

    fn iter_timelines(count: u128) -> impl Iterator<Item = TimelineId> {
        (0..1000).map(move |index| TimelineId::from(index % count))
    }

    #[test]
    fn contention_follows_the_wait_in_the_run_queue() {
        let mut meter = ContentionMeter::default();
        for (wait_nanos, window_count, expected) in [
            (500, 20, 0.0),
            (90_000, 1, 0.25),
            (0, 1, 0.0),
            (1500, 4, 1.0),
            (150, 6, 0.0),
        ] {
            for _ in 0..window_count {
                meter.record_times(meter.run_nanos + 1000, meter.wait_nanos + wait_nanos);
            }
            assert_eq!(meter.contention, expected, "{wait_nanos}");
        }
    }

    #[test]
    fn only_small_iterations_of_many_timelines_under_contention_are_delayed() {
        let mut pacer = Pacer::new(MAX_INTERVAL);
        for (contention, timeline_count, byte_count, expected_millis) in [
            (1.0, 100, 1000, 8),
            (0.5, 100, 1000, 4),
            (0.1, 100, 1000, 0),
            (1.0, 3, 1000, 0),
            (1.0, 100, BULK_BYTES, 0),
        ] {
            pacer.start_iteration_with(Instant::now(), contention);
            pacer.record_messages(iter_timelines(timeline_count), byte_count);
            assert_eq!(pacer.get_interval().as_millis(), expected_millis);
        }
    }

    #[test]
    fn pauses_follow_the_timelines_in_an_interval_and_not_those_in_an_iteration() {
        // Each timeline has one message. The loop starts in a pause, which must not sustain itself.
        for (message_rate, expected) in [(600, false), (10_000, true)] {
            let (mut pacer, start_time) = (Pacer::new(MAX_INTERVAL), Instant::now());
            let get_arrival_time =
                |index| start_time + Duration::from_secs(1) * index / message_rate;
            pacer.start_iteration_with(start_time, 1.0);
            pacer.record_messages(iter_timelines(if expected { 1 } else { 100 }), 0);
            let (mut next_index, mut pauses) = (0, Vec::new());
            for _ in 0..200 {
                let now = (pacer.get_deadline()).unwrap_or(get_arrival_time(next_index));
                pacer.start_iteration_with(now, 1.0);
                while get_arrival_time(next_index) <= now {
                    let timeline = TimelineId::from(u128::from(next_index));
                    pacer.record_messages(std::iter::once(timeline), 0);
                    next_index += 1;
                }
                pauses.push(pacer.get_deadline().is_some());
            }
            assert_eq!(pauses[100..], [expected; 100], "{message_rate}");
        }
    }

    #[test]
    fn late_timer_keeps_the_period() {
        let (mut pacer, start_time) = (Pacer::new(MAX_INTERVAL), Instant::now());
        for delay in [Duration::ZERO, MAX_INTERVAL + MIN_INTERVAL] {
            pacer.start_iteration_with(start_time + delay, 1.0);
            pacer.record_messages(iter_timelines(100), 0);
        }
        assert_eq!(pacer.get_deadline(), Some(start_time + MAX_INTERVAL * 2));
    }
}
