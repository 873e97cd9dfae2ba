//! Waits for conditions that have no notification.

use std::time::Duration;

/// Only a failing test waits this long.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Polls `condition` until it holds, with no timeout.
pub(crate) async fn poll_until(mut condition: impl AsyncFnMut() -> bool) {
    while !condition().await {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Polls a test's `condition` until it holds. Panics with `description` after [`TEST_TIMEOUT`].
pub async fn wait_until(description: &str, condition: impl AsyncFnMut() -> bool) {
    wait_with_timeout(TEST_TIMEOUT, description, condition).await
}

/// Like [`wait_until`], with another `timeout`.
pub async fn wait_with_timeout(
    timeout: Duration,
    description: &str,
    condition: impl AsyncFnMut() -> bool,
) {
    let result = tokio::time::timeout(timeout, poll_until(condition)).await;
    assert!(result.is_ok(), "timed out waiting until {description}");
}
