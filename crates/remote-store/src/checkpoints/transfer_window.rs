//! Reduces the concurrency of large transfers after timeouts.
//!
//! A request's timeout assumes that it has the link alone. On a slow link, concurrent ones would all
//! time out, and be repeated together without end.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::{RemoteStore, StoreError};

/// A smaller transfer, such as a manifest, never waits for a large one.
const MIN_TRANSFER_BYTES: usize = 64 << 10;

pub(super) struct TransferWindow {
    permits: Semaphore,
    capacity: usize,
    /// The window is `capacity >> shift`.
    shift: AtomicU32,
}

impl TransferWindow {
    /// `capacity` is at most `u32::MAX`.
    pub(super) fn new(capacity: usize) -> Self {
        Self {
            permits: Semaphore::new(capacity),
            capacity,
            shift: AtomicU32::new(0),
        }
    }

    /// Runs `transfer` once `byte_count` fits into the window, or alone. A timeout halves the window, and
    /// a transfer that would also succeed at half its rate doubles it.
    pub(super) async fn run_transfer<T>(
        &self,
        store: &RemoteStore,
        byte_count: usize,
        transfer: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        if byte_count < MIN_TRANSFER_BYTES {
            return transfer.await;
        }
        let permit_count = (byte_count << self.shift.load(Relaxed)).min(self.capacity);
        let _permits = self.permits.acquire_many(permit_count as u32).await;
        let start_time = Instant::now();
        let result = transfer.await;
        let is_fast = start_time.elapsed() < store.get_request_timeout(byte_count as u64) / 3;
        let change = match result {
            Err(StoreError::Timeout { .. }) => 1,
            Ok(_) if is_fast => -1,
            _ => 0,
        };
        let max_shift = (self.capacity / MIN_TRANSFER_BYTES).max(1).ilog2();
        let update = |shift: u32| Some(shift.saturating_add_signed(change).min(max_shift));
        _ = self.shift.fetch_update(Relaxed, Relaxed, update);
        result
    }
}
