//! Exponential backoff, without a clock.

use std::time::Duration;

/// A delay that doubles with each consecutive failure, up to a limit.
///
/// A retry loop owns one and calls [`Self::next_delay`]. State that is kept per timeline stores
/// only its failure count, and passes that to [`Self::get_delay`] of a constant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Backoff {
    min_delay: Duration,
    max_delay: Duration,
    failure_count: u32,
}

impl Backoff {
    /// Creates a backoff that starts at `min_delay`. No delay exceeds `max_delay`.
    pub const fn new(min_delay: Duration, max_delay: Duration) -> Self {
        Self {
            min_delay,
            max_delay,
            failure_count: 0,
        }
    }

    /// Returns `min_delay`, doubled `doubling_count` times.
    pub fn get_delay(&self, doubling_count: u32) -> Duration {
        let factor = 2u32.saturating_pow(doubling_count);
        self.min_delay.saturating_mul(factor).min(self.max_delay)
    }

    /// Counts a failure, and returns the delay before the next attempt.
    pub fn next_delay(&mut self) -> Duration {
        let delay = self.get_delay(self.failure_count);
        self.failure_count = self.failure_count.saturating_add(1);
        delay
    }

    /// Returns to `min_delay`, as after a success.
    pub fn reset_delay(&mut self) {
        self.failure_count = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_doubles_up_to_the_limit_until_it_is_reset() {
        let mut backoff = Backoff::new(Duration::from_millis(10), Duration::from_millis(50));
        let delays = [(); 5].map(|()| backoff.next_delay().as_millis());
        assert_eq!(delays, [10, 20, 40, 50, 50]);
        assert_eq!(backoff.get_delay(u32::MAX), Duration::from_millis(50));
        backoff.reset_delay();
        assert_eq!(backoff.next_delay(), Duration::from_millis(10));
    }
}
