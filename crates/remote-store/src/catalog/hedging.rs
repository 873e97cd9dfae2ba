//! Repeats the slow store requests of a commit and its verification. Commits are serial, so one slow
//! request delays every change that arrives meanwhile. See `journal/creation-latency.md`.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use walbroker_core::links::{HedgePolicy, HedgeSettings};

use crate::{RemoteStore, StoreError};

const SETTINGS: HedgeSettings = HedgeSettings {
    min_delay: Duration::from_millis(20),
    max_delay: Duration::from_secs(2),
    silence_duration: Duration::ZERO,
};
const HEDGED_FRACTION: f64 = 0.5;
const MAX_ATTEMPT_COUNT: usize = 3;

/// Learns the latency of one kind of request.
#[derive(Clone)]
pub(super) struct RequestHedger(Arc<Mutex<HedgePolicy<()>>>);

impl Default for RequestHedger {
    fn default() -> Self {
        let policy = HedgePolicy::new(SETTINGS).with_hedged_fraction(HEDGED_FRACTION);
        Self(Arc::new(Mutex::new(policy)))
    }
}

impl RequestHedger {
    /// Starts another attempt after each median latency. A transient error waits for the others,
    /// because a store may refuse one of two concurrent conditional writes.
    async fn run_attempts<T: Send + 'static, F>(
        &self,
        start_attempt: impl Fn() -> F,
    ) -> Result<T, StoreError>
    where
        F: Future<Output = Result<T, StoreError>> + Send + 'static,
    {
        let (mut attempts, delay) = (FuturesUnordered::new(), self.0.lock().get_hedge_delay());
        let mut attempt_count = 0;
        loop {
            if attempt_count < MAX_ATTEMPT_COUNT {
                attempt_count += 1;
                let (attempt, policy) = (start_attempt(), self.0.clone());
                // A cancelled request would close its connection, so every attempt runs to its end.
                attempts.push(tokio::spawn(async move {
                    let (start_time, result) = (Instant::now(), attempt.await);
                    policy.lock().record_latency(start_time.elapsed());
                    result
                }));
            }
            tokio::select! {
                Some(result) = attempts.next() => {
                    let result = result.unwrap_or_else(|_| Err(StoreError::from_shutdown()));
                    if attempts.is_empty() || !result.as_ref().is_err_and(StoreError::is_transient) {
                        return result;
                    }
                    attempt_count = MAX_ATTEMPT_COUNT;
                }
                () = sleep(delay), if attempt_count < MAX_ATTEMPT_COUNT => {}
            }
        }
    }
}

impl RemoteStore {
    /// Sends a small request, which `hedger` may repeat. A second request to a directory would wait
    /// for the same disk.
    pub(super) async fn send_hedged<T: Send + 'static, F>(
        &self,
        hedger: Option<&RequestHedger>,
        send_request: impl Fn(Self) -> F,
    ) -> Result<T, StoreError>
    where
        F: Future<Output = Result<T, StoreError>> + Send + 'static,
    {
        match hedger.filter(|_| self.get_directory().is_none()) {
            Some(hedger) => hedger.run_attempts(|| send_request(self.clone())).await,
            None => send_request(self.clone()).await,
        }
    }

    pub(super) async fn confirm_identity_hedged(
        &self,
        hedger: Option<&RequestHedger>,
    ) -> Result<(), StoreError> {
        let confirm = |store: Self| async move { store.confirm_identity().await };
        self.send_hedged(hedger, confirm).await
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const TRANSIENT: Result<u8, bool> = Err(true);
    const PERMANENT: Result<u8, bool> = Err(false);

    /// Each attempt has a latency in milliseconds, and a result. Also returns the number of attempts.
    async fn run_requests(attempts: &[(u64, Result<u8, bool>)]) -> (Result<u8, bool>, usize) {
        let count = Cell::new(0);
        let start_attempt = || {
            let (millis, result) = attempts[count.replace(count.get() + 1)];
            async move {
                sleep(Duration::from_millis(millis)).await;
                result.map_err(|is_transient| match is_transient {
                    true => StoreError::CatalogUnavailable(String::new()),
                    false => StoreError::InvalidRequest(String::new()),
                })
            }
        };
        let result = RequestHedger::default().run_attempts(start_attempt).await;
        (result.map_err(|error| error.is_transient()), count.get())
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_slow_request_is_repeated_and_any_success_counts() {
        let slow = (500, Ok(1));
        assert_eq!(run_requests(&[(10, TRANSIENT)]).await, (TRANSIENT, 1));
        assert_eq!(run_requests(&[slow, (10, Ok(2))]).await, (Ok(2), 2));
        assert_eq!(run_requests(&[slow, slow, (10, Ok(3))]).await, (Ok(3), 3));
        assert_eq!(run_requests(&[slow, slow, slow]).await, (Ok(1), 3));
        assert_eq!(run_requests(&[slow, (10, TRANSIENT)]).await, (Ok(1), 2));
        assert_eq!(run_requests(&[(30, TRANSIENT), slow]).await, (Ok(1), 2));
        assert_eq!(run_requests(&[slow, (10, PERMANENT)]).await, (PERMANENT, 2));
    }
}
