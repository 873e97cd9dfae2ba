//! The rate of work that nobody waits for. See `journal/slack.md`.
//!
//! The capacity of a disk, of the processors or of the store is unknown and shared, so the limiter
//! measures what the work costs the foreground. The rate settles where the foreground's delay is 1.5
//! times the one without that work. Both are geometric means, so that noise raises them alike.

use std::time::Duration;

use super::TokenBucket;
use crate::Instant;

/// The rate changes once in each period of this length.
const PERIOD: Duration = Duration::from_millis(50);
/// The foreground's delay may be this multiple of its baseline, plus the margin.
const TOLERATED_FACTOR: f64 = 1.5;
const TOLERATED_MARGIN: Duration = Duration::from_millis(2);
/// The baseline is the mean of about this many periods.
const BASELINE_PERIOD_COUNT: u32 = 100;
/// In each period, the rate is multiplied by this power of the tolerated delay over the measured one.
const RATE_EXPONENT: f64 = 0.3;
const MIN_RATE_FACTOR: f64 = 0.5;
const MAX_RATE_FACTOR: f64 = 1.5;
/// Applies to a period without foreground work.
const IDLE_RATE_FACTOR: f64 = 2.0;
/// There is no limit once the foreground has been idle for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// The rate is at most this multiple of the recent use, because no delay has shown that more is harmless.
const MAX_UNUSED_FACTOR: f64 = 2.0;
/// The weight of the last period in the recent use.
const USAGE_WEIGHT: f64 = 0.25;
const BURST_DURATION: Duration = Duration::from_millis(10);
/// Work that has not waited for its pause delays later work by at most this time.
const MAX_PAUSE: Duration = Duration::from_secs(1);

/// What the current period has shown.
#[derive(Clone, Copy, Debug, Default)]
struct Period {
    start_time: Instant,
    cost: f64,
    delay_sum: f64,
    squared_delay_sum: f64,
    is_overloaded: bool,
}

/// Paces background work. Its cost may have any unit, such as bytes or seconds of work.
#[derive(Clone, Copy, Debug, Default)]
pub struct SlackLimiter {
    /// The cost per second that the measurements allow.
    rate: f64,
    /// From the last call of [`Self::charge_work`].
    min_rate: f64,
    used_rate: f64,
    /// The mean logarithm of the foreground's delay in seconds, over the periods with a rate near `min_rate`.
    log_baseline: f64,
    baseline_count: u32,
    idle_time: Instant,
    period: Period,
    tokens: TokenBucket,
}

impl SlackLimiter {
    /// Records a foreground operation that has taken `delay`, or is still running after it.
    pub fn record_delay(&mut self, now: Instant, delay: Duration) {
        self.finish_period(now);
        self.idle_time = now + IDLE_TIMEOUT;
        self.period.delay_sum += delay.as_secs_f64();
        self.period.squared_delay_sum += delay.as_secs_f64().powi(2);
    }

    /// Records that foreground work was left waiting for capacity. A long overload would otherwise
    /// become the baseline.
    pub fn record_overload(&mut self, now: Instant) {
        self.finish_period(now);
        self.idle_time = now + IDLE_TIMEOUT;
        self.period.is_overloaded = true;
    }

    /// Records background work of `cost`, and returns the time until more may start.
    ///
    /// The work gets the positive `min_rate` per second even without slack. The caller selects the
    /// rate at which it still finishes in time.
    pub fn charge_work(&mut self, now: Instant, cost: f64, min_rate: f64) -> Duration {
        self.min_rate = min_rate;
        self.finish_period(now);
        self.period.cost += cost;
        if now >= self.idle_time {
            return Duration::ZERO;
        }
        let rate = self.rate.max(min_rate);
        let balance = self.tokens.refill_tokens(now, rate, BURST_DURATION) - cost;
        self.tokens.take_tokens(cost);
        self.tokens.limit_deficit(rate * MAX_PAUSE.as_secs_f64());
        Duration::from_secs_f64((-balance / rate).max(0.0).min(MAX_PAUSE.as_secs_f64()))
    }

    fn finish_period(&mut self, now: Instant) {
        let duration = now - self.period.start_time;
        if duration < PERIOD {
            return;
        }
        let next_period = Period {
            start_time: now,
            ..Period::default()
        };
        let period = std::mem::replace(&mut self.period, next_period);
        let weight = 1.0 - (1.0 - USAGE_WEIGHT).powf(duration.div_duration_f64(PERIOD));
        self.used_rate += (period.cost / duration.as_secs_f64() - self.used_rate) * weight;
        let factor = if period.is_overloaded {
            MIN_RATE_FACTOR
        } else if period.delay_sum > 0.0 {
            // A request meets a long operation more often, so each counts by its own duration.
            self.compare_delay(period.squared_delay_sum / period.delay_sum)
        } else {
            IDLE_RATE_FACTOR
        };
        self.rate = (self.rate.max(self.min_rate) * factor).min(self.used_rate * MAX_UNUSED_FACTOR);
    }

    /// Returns the factor for the rate after a period with `delay`, and updates the baseline.
    fn compare_delay(&mut self, delay: f64) -> f64 {
        // The range above `min_rate` lets the baseline rise until the rate can leave it.
        if self.rate <= 2.0 * self.min_rate || self.baseline_count == 0 {
            self.baseline_count = BASELINE_PERIOD_COUNT.min(self.baseline_count + 1);
            self.log_baseline += (delay.ln() - self.log_baseline) / f64::from(self.baseline_count);
        }
        let tolerated_delay =
            self.log_baseline.exp() * TOLERATED_FACTOR + TOLERATED_MARGIN.as_secs_f64();
        ((tolerated_delay / delay).powf(RATE_EXPONENT)).clamp(MIN_RATE_FACTOR, MAX_RATE_FACTOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(1);
    const MIN_RATE: f64 = 0.02;

    /// A device that serves in order of arrival. Costs are seconds of its time.
    #[derive(Default)]
    struct Device {
        limiter: SlackLimiter,
        now: Instant,
        resume_time: Instant,
        queued_seconds: f64,
        /// Adds 40 ms to the delays in a third of the periods.
        has_pauses: bool,
    }

    impl Device {
        /// Returns the background's share of the device, and the foreground's longest delay in seconds.
        fn run_load(&mut self, seconds: u32, load: f64, has_background: bool) -> (f64, f64) {
            let (step, mut work_seconds, mut max_delay) = (STEP.as_secs_f64(), 0.0, 0f64);
            for index in 0..seconds * 1000 {
                self.now = self.now + STEP;
                self.queued_seconds = (self.queued_seconds - step).max(0.0) + load * step;
                while has_background && self.now >= self.resume_time && self.queued_seconds < 1.0 {
                    self.resume_time =
                        self.now + self.limiter.charge_work(self.now, step, MIN_RATE);
                    self.queued_seconds += step;
                    work_seconds += step;
                }
                if load > 0.0 {
                    let is_paused = self.has_pauses && index / 50 % 3 == 0;
                    let delay = self.queued_seconds + if is_paused { 44.0 } else { 4.0 } * step;
                    max_delay = max_delay.max(delay);
                    (self.limiter).record_delay(self.now, Duration::from_secs_f64(delay));
                }
            }
            (work_seconds / f64::from(seconds), max_delay)
        }
    }

    #[test]
    fn background_takes_most_of_the_slack_and_keeps_the_queue_short() {
        for load in [0.1, 0.5, 0.9] {
            let mut device = Device::default();
            device.run_load(10, load, false);
            let (share, max_delay) = device.run_load(60, load, true);
            assert!(share > 0.7 * (1.0 - load), "{share} at load {load}");
            assert!(max_delay < 0.04, "{max_delay} s at load {load}");
        }
    }

    #[test]
    fn background_takes_an_idle_device() {
        assert!(Device::default().run_load(10, 0.0, true).0 > 0.9);
    }

    #[test]
    fn overload_leaves_the_minimum_rate() {
        let (mut limiter, mut resume_time, mut total_cost) =
            (SlackLimiter::default(), Instant::ZERO, 0.0);
        for now in (0..60_000).map(|step| Instant::ZERO + STEP * step) {
            limiter.record_delay(now, STEP);
            limiter.record_overload(now);
            if now >= resume_time {
                resume_time = now + limiter.charge_work(now, 1.0, 100.0);
                total_cost += 1.0;
            }
        }
        assert!((5900.0..6100.0).contains(&total_cost), "{total_cost}");
    }

    #[test]
    fn pauses_of_the_host_do_not_stop_the_background() {
        let mut device = Device {
            has_pauses: true,
            ..Device::default()
        };
        device.run_load(10, 0.3, false);
        let (share, _) = device.run_load(30, 0.3, true);
        assert!(share > 0.4, "{share}");
    }

    #[test]
    fn delay_that_the_work_has_not_caused_becomes_the_baseline() {
        let mut device = Device::default();
        for _ in 0..10_000 {
            device.now = device.now + STEP;
            device.limiter.record_delay(device.now, STEP / 10);
        }
        device.run_load(10, 0.5, true);
        assert!(device.run_load(10, 0.5, true).0 > 0.3);
    }
}
