//! Makes sends immediate when idle and batched under load.

use std::pin::Pin;
use std::time::Duration;

use tokio::time::{Instant, Sleep};

/// Limits the rate at which an event loop sends batches, each of which costs a system call here
/// and a wake-up in the receiver. A flush is deferred by at most one interval.
///
/// ```no_run
/// # use std::time::Duration;
/// # use walbroker_client::{Pacer, SessionPool};
/// # async fn run_loop(mut pool: SessionPool, mut links: walbroker_core::links::Links) {
/// let mut pacer = Pacer::new(Duration::from_millis(4));
/// loop {
///     pacer.run_flush(|| pool.execute_commands(&mut links));
///     tokio::select! {
///         (node, event) = pool.next_event() => { /* may queue requests in `links` */ }
///         () = pacer.wait_for_deferred_flush() => {}
///     }
/// }
/// # }
/// ```
#[derive(Debug)]
pub struct Pacer {
    interval: Duration,
    /// How far each batch advances `ready_time`.
    batch_cost: Duration,
    ready_time: Instant,
    is_deferred: bool,
    timer: Pin<Box<Sleep>>,
}

impl Pacer {
    /// Allows one flush per `interval` under sustained load. Needs a tokio runtime.
    pub fn new(interval: Duration) -> Self {
        Self::with_batch_budget(interval, 1)
    }

    /// Allows `batch_budget` batches per `interval`, or one flush if that sends more. An exchange
    /// with a few peers then stays immediate at a rate at which one with many peers is batched.
    pub fn with_batch_budget(interval: Duration, batch_budget: u32) -> Self {
        let now = Instant::now();
        Self {
            interval,
            batch_cost: interval / batch_budget.max(1),
            ready_time: now,
            is_deferred: false,
            timer: Box::pin(tokio::time::sleep_until(now)),
        }
    }

    /// Calls `flush`, which returns the number of batches that it sent, unless the budget is spent.
    /// In that case it returns false, and the caller retries after [`Self::wait_for_deferred_flush`].
    pub fn run_flush(&mut self, flush: impl FnOnce() -> usize) -> bool {
        let now = Instant::now();
        self.is_deferred = now < self.ready_time;
        if self.is_deferred {
            return false;
        }
        let batch_count = u32::try_from(flush()).unwrap_or(u32::MAX);
        let cost = self
            .batch_cost
            .saturating_mul(batch_count)
            .min(self.interval);
        // Idle time earns at most one interval of credit.
        let credit = (now - self.ready_time).min(self.interval);
        self.ready_time = now + cost - credit;
        true
    }

    /// Completes when a deferred flush may run, and never if none is deferred. Cancel-safe.
    pub async fn wait_for_deferred_flush(&mut self) {
        if !self.is_deferred {
            return std::future::pending().await;
        }
        if self.timer.deadline() != self.ready_time {
            self.timer.as_mut().reset(self.ready_time);
        }
        self.timer.as_mut().await;
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const INTERVAL: Duration = Duration::from_millis(10);

    /// Attempts a flush of `batch_count` batches every millisecond for a second.
    async fn count_flushes(mut pacer: Pacer, batch_count: usize) -> usize {
        let mut flush_count = 0;
        for _ in 0..1000 {
            flush_count += usize::from(pacer.run_flush(|| batch_count));
            tokio::time::advance(Duration::from_millis(1)).await;
        }
        flush_count
    }

    #[tokio::test(start_paused = true)]
    async fn flush_rate_follows_the_batch_budget() {
        assert_eq!(count_flushes(Pacer::new(INTERVAL), 1).await, 100);
        assert_eq!(count_flushes(Pacer::new(INTERVAL), 0).await, 1000);
        for (batch_count, expected) in [(3, 1000), (15, 200), (90, 100)] {
            let pacer = Pacer::with_batch_budget(INTERVAL, 30);
            assert_eq!(count_flushes(pacer, batch_count).await, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_deferred_flush_wakes_the_caller() {
        let (mut pacer, start_time) = (Pacer::new(INTERVAL), Instant::now());
        assert!(pacer.run_flush(|| 1));
        assert!(pacer.wait_for_deferred_flush().now_or_never().is_none());
        assert!(!pacer.run_flush(|| 1));
        pacer.wait_for_deferred_flush().await;
        assert_eq!(start_time.elapsed(), INTERVAL);
        assert!(pacer.run_flush(|| 1));
    }
}
