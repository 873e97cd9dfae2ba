//! Retries of the runner's own store requests, whose transient errors say nothing about the fleet.

use std::sync::OnceLock;
use std::time::Duration;

use backon::{ConstantBuilder, Retryable};
use walbroker_remote_store::StoreError;

const MAX_ATTEMPT_COUNT: u32 = 10;
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Repeats a request after a transient error. A request that exhausts its attempts sets `outage`,
/// which ends the retries of all that share it, so that a broken store cannot prolong the run.
pub(super) async fn retry_store_request<T, F: Future<Output = Result<T, StoreError>>>(
    outage: &OnceLock<()>,
    send_request: impl FnMut() -> F,
) -> Result<T, StoreError> {
    let backoff = ConstantBuilder::new()
        .with_delay(RETRY_DELAY)
        .with_max_times(MAX_ATTEMPT_COUNT as usize - 1);
    let result = send_request
        .retry(backoff)
        .when(|error| error.is_transient() && outage.get().is_none())
        .notify(|error, _| tracing::warn!(%error, "repeating a store request"))
        .await;
    if result.as_ref().is_err_and(StoreError::is_transient) {
        _ = outage.set(());
    }
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_transient_errors_are_retried_and_only_until_an_outage() {
        let build_timeout: fn() -> StoreError = || StoreError::Timeout {
            key: "key".into(),
            timeout: Duration::ZERO,
        };
        let build_corruption: fn() -> StoreError = || StoreError::Corrupt {
            key: "key".into(),
            reason: "checksum mismatch".into(),
        };
        let outage = OnceLock::new();
        for (build_error, failure_count, expected) in [
            (build_timeout, 2, (true, 3)),
            (build_corruption, 1, (false, 1)),
            (build_timeout, u32::MAX, (false, MAX_ATTEMPT_COUNT)),
            (build_timeout, 1, (false, 1)),
        ] {
            let mut attempt_count = 0;
            let send_request = || {
                attempt_count += 1;
                std::future::ready(
                    (attempt_count > failure_count)
                        .then_some(())
                        .ok_or_else(build_error),
                )
            };
            let result = retry_store_request(&outage, send_request).await;
            assert_eq!((result.is_ok(), attempt_count), expected);
        }
    }
}
