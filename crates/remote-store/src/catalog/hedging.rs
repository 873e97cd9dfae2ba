//! Repeats the slow store requests of a commit. Commits are serial, so one slow request delays every
//! change that arrives meanwhile.

use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use walbroker_core::links::{HedgePolicy, HedgeSettings};

const SETTINGS: HedgeSettings = HedgeSettings {
    min_delay: Duration::from_millis(50),
    max_delay: Duration::from_secs(2),
    silence_duration: Duration::ZERO,
};

/// Learns the latency of one kind of request.
#[derive(Clone)]
pub(super) struct RequestHedger(Arc<Mutex<HedgePolicy<()>>>);

impl Default for RequestHedger {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(HedgePolicy::new(SETTINGS))))
    }
}

impl RequestHedger {
    /// Calls `send_request` again once the first call is slower than nine in ten. It then fails only
    /// if both do, because a store may refuse one of two concurrent conditional writes.
    pub(super) async fn run_request<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        is_eligible: bool,
        send_request: impl Fn() -> F,
    ) -> Result<T, E> {
        if !is_eligible {
            return send_request().await;
        }
        let (start_time, delay) = (Instant::now(), self.0.lock().get_hedge_delay());
        let mut first = Box::pin(send_request());
        let result = match timeout(delay, &mut first).await {
            Ok(result) => result,
            Err(_) => select_ok([first, Box::pin(send_request())])
                .await
                .map(|(value, _)| value),
        };
        self.0.lock().record_latency(start_time.elapsed());
        result
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Each request has a latency in milliseconds, and a result. Also returns the number of requests.
    async fn run_requests(requests: [(u64, Result<u8, u8>); 2]) -> (Result<u8, u8>, usize) {
        let count = Cell::new(0);
        let send_request = async || {
            let (millis, result) = requests[count.replace(count.get() + 1)];
            tokio::time::sleep(Duration::from_millis(millis)).await;
            result
        };
        let hedger = RequestHedger::default();
        (hedger.run_request(true, send_request).await, count.get())
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_slow_request_is_repeated_and_either_success_counts() {
        assert_eq!(run_requests([(10, Err(1)), (10, Ok(2))]).await, (Err(1), 1));
        assert_eq!(run_requests([(500, Ok(1)), (10, Ok(2))]).await, (Ok(2), 2));
        assert_eq!(run_requests([(500, Ok(1)), (10, Err(2))]).await, (Ok(1), 2));
        assert_eq!(run_requests([(60, Err(1)), (500, Ok(2))]).await, (Ok(2), 2));
    }
}
