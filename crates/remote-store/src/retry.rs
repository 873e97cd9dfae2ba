//! Repeats requests after an outage of the object store, or after a damaged response.

use std::time::Duration;

use backon::{ConstantBuilder, Retryable};

use crate::StoreError;

const RETRY_DELAY: Duration = Duration::from_millis(500);
const CORRUPTION_RETRY_DELAY: Duration = Duration::from_millis(20);
const CORRUPTION_RETRY_COUNT: usize = 2;

/// Repeats `send_request` until it succeeds or fails permanently, for a node that cannot start
/// without the result.
pub async fn retry_transient<T, F: Future<Output = Result<T, StoreError>>>(
    send_request: impl FnMut() -> F,
) -> Result<T, StoreError> {
    send_request
        .retry(
            ConstantBuilder::new()
                .with_delay(RETRY_DELAY)
                .without_max_times(),
        )
        .when(StoreError::is_transient)
        .notify(|error, _| tracing::warn!(%error, "waiting for the object store"))
        .await
}

/// Repeats `read_and_decode` after [`StoreError::Corrupt`], which is final for a caller. One checksum
/// mismatch does not distinguish a damaged object from a damaged response.
pub(crate) async fn retry_corrupt_read<T, F: Future<Output = Result<T, StoreError>>>(
    read_and_decode: impl FnMut() -> F,
) -> Result<T, StoreError> {
    read_and_decode
        .retry(
            ConstantBuilder::new()
                .with_delay(CORRUPTION_RETRY_DELAY)
                .with_max_times(CORRUPTION_RETRY_COUNT),
        )
        .when(|error| matches!(error, StoreError::Corrupt { .. }))
        .notify(|error, _| tracing::warn!(%error, "repeating a read of the object store"))
        .await
}
