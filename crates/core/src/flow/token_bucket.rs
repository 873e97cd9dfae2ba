//! A rate limit.

use std::time::Duration;

use crate::Instant;

/// Starts full. The caller supplies the rate, which may change between calls.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket {
    /// The tokens that were missing from a full bucket at `refill_time`.
    deficit: f64,
    refill_time: Instant,
}

impl TokenBucket {
    /// Adds `rate` tokens per elapsed second, up to those of `burst`, and returns the balance.
    pub fn refill_tokens(&mut self, now: Instant, rate: f64, burst: Duration) -> f64 {
        let elapsed = now - std::mem::replace(&mut self.refill_time, now);
        self.add_tokens(rate * elapsed.as_secs_f64());
        rate * burst.as_secs_f64() - self.deficit
    }

    /// Adds tokens that do not come from time, until the bucket is full.
    pub fn add_tokens(&mut self, token_count: f64) {
        self.deficit = (self.deficit - token_count).max(0.0);
    }

    /// Returns the tokens that are missing from a full bucket, without a refill.
    pub fn get_deficit(&self) -> f64 {
        self.deficit
    }

    /// The balance may become negative, so that work of any size can pass.
    pub fn take_tokens(&mut self, token_count: f64) {
        self.deficit += token_count;
    }

    /// Raises the balance until at most `token_count` tokens are missing from a full bucket.
    pub fn limit_deficit(&mut self, token_count: f64) {
        self.deficit = self.deficit.min(token_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn balance_repays_a_deficit_and_stops_at_the_burst() {
        let (mut bucket, second) = (TokenBucket::default(), Duration::from_secs(1));
        bucket.take_tokens(50.0);
        let balances = [0, 1, 4, 100].map(|seconds| {
            bucket.refill_tokens(Instant::ZERO + second * seconds, 10.0, 2 * second)
        });
        assert_eq!(balances, [-30.0, -20.0, 10.0, 20.0]);
    }
}
