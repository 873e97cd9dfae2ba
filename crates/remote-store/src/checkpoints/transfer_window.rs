//! Reduces the concurrency of large transfers after timeouts.
//!
//! A request's timeout assumes that it has the link alone. On a slow link, concurrent ones would all
//! time out, and be repeated together without end. A slow key times out on an idle link too, and must delay no other.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use tokio::sync::{Mutex, Semaphore};
use tokio::time::Instant;

use crate::{RemoteStore, StoreError};

/// A smaller transfer, such as a manifest, never waits for a large one.
const MIN_TRANSFER_BYTES: usize = 64 << 10;

/// A full link explains one timeout. The retry has twice the time, and a smaller window.
const SLOW_KEY_TIMEOUT_COUNT: u32 = 2;

pub(super) struct TransferWindow {
    permits: Semaphore,
    capacity: usize,
    /// The window is `capacity >> shift`.
    shift: AtomicU32,
    /// The transfers that have succeeded with time to spare. The link was not full meanwhile.
    fast_count: AtomicU32,
    /// Held for an attempt that may have a slow key, so that all of those take the space of one.
    retry_lock: Mutex<()>,
}

/// What the attempts of one transfer share.
pub(super) struct Transfer {
    byte_count: usize,
    timeout_count: AtomicU32,
}

impl Transfer {
    pub(super) fn new(byte_count: usize) -> Self {
        Self {
            byte_count,
            timeout_count: AtomicU32::new(0),
        }
    }
}

impl TransferWindow {
    /// `capacity` is at most `u32::MAX`.
    pub(super) fn new(capacity: usize) -> Self {
        Self {
            permits: Semaphore::new(capacity),
            capacity,
            shift: AtomicU32::new(0),
            fast_count: AtomicU32::new(0),
            retry_lock: Mutex::default(),
        }
    }

    /// Runs `attempt` once `transfer` fits into the window, or alone. A timeout for which concurrency may be
    /// the cause halves the window's used part, and a transfer that would also succeed at half its rate
    /// doubles the window.
    pub(super) async fn run_transfer<T>(
        &self,
        store: &RemoteStore,
        transfer: &Transfer,
        attempt: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        let byte_count = transfer.byte_count;
        if byte_count < MIN_TRANSFER_BYTES {
            return attempt.await;
        }
        let retry_guard = match transfer.timeout_count.load(Relaxed) >= SLOW_KEY_TIMEOUT_COUNT {
            true => Some(self.retry_lock.lock().await),
            false => None,
        };
        let start_shift = self.shift.load(Relaxed);
        let permit_count = (byte_count << start_shift).min(self.capacity);
        let _permits = self.permits.acquire_many(permit_count as u32).await;
        let (start_time, start_fast_count) = (Instant::now(), self.fast_count.load(Relaxed));
        let result = attempt.await;
        let is_timeout = matches!(result, Err(StoreError::Timeout { .. }));
        transfer.timeout_count.fetch_add(is_timeout.into(), Relaxed);
        let used_permit_count = self.capacity - self.permits.available_permits();
        let timeout = store.get_request_timeout(byte_count as u64);
        if result.is_ok() && start_time.elapsed() < timeout / 3 {
            self.fast_count.fetch_add(1, Relaxed);
            _ = (self.shift).fetch_update(Relaxed, Relaxed, |shift| shift.checked_sub(1));
        } else if is_timeout
            && retry_guard.is_none()
            && used_permit_count > permit_count
            && self.fast_count.load(Relaxed) == start_fast_count
        {
            // Halving a window that is mostly unused would admit the same transfers again.
            let used_shift = start_shift + (self.capacity / used_permit_count).ilog2();
            // A smaller window would run such transfers alone too, and only take longer to open.
            let max_shift = (self.capacity / byte_count).max(1).ilog2();
            let halve_window = |shift: u32| {
                (shift < max_shift).then(|| (shift.max(used_shift) + 1).min(max_shift))
            };
            _ = self.shift.fetch_update(Relaxed, Relaxed, halve_window);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::Duration;

    use futures::future::join_all;

    use super::*;
    use crate::StoreSettings;

    const PART_BYTES: usize = 8 << 20;
    const PART_COUNT: usize = 8;

    /// Starts [`PART_COUNT`] transfers, of which the first `timeout_count` time out. Returns how many overlap.
    async fn run_parts(window: &TransferWindow, timeout_count: usize) -> usize {
        let directory = tempfile::tempdir().unwrap();
        let store = RemoteStore::open(&StoreSettings::from_directory(directory.path())).unwrap();
        let timeout = store.get_request_timeout(PART_BYTES as u64);
        let (active_count, max_count) = (Cell::new(0), Cell::new(0));
        let transfer_part = async |index| {
            active_count.set(active_count.get() + 1);
            max_count.set(max_count.get().max(active_count.get()));
            let is_timeout = index < timeout_count;
            let delay = Duration::from_millis(u64::from(!is_timeout));
            tokio::time::sleep(timeout + delay).await;
            active_count.set(active_count.get() - 1);
            let key = String::new();
            (!is_timeout)
                .then_some(())
                .ok_or(StoreError::Timeout { key, timeout })
        };
        let run_part = async |index| {
            let transfer = Transfer::new(PART_BYTES);
            (window.run_transfer(&store, &transfer, transfer_part(index))).await
        };
        join_all((0..PART_COUNT).map(run_part)).await;
        max_count.get()
    }

    #[tokio::test(start_paused = true)]
    async fn each_timeout_halves_the_transfers_in_flight_whatever_the_capacity() {
        for capacity in [PART_COUNT * PART_BYTES, 2 << 30] {
            for (timeout_count, expected_count) in [(1, 4), (2, 2), (PART_COUNT, 1)] {
                let window = TransferWindow::new(capacity);
                assert_eq!(run_parts(&window, timeout_count).await, PART_COUNT);
                assert_eq!(run_parts(&window, 0).await, expected_count, "{capacity}");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn keys_that_always_hang_delay_no_other_transfer() {
        let directory = tempfile::tempdir().unwrap();
        let store = RemoteStore::open(&StoreSettings::from_directory(directory.path())).unwrap();
        let timeout = store.get_request_timeout(PART_BYTES as u64);
        for hanging_count in [1, 4] {
            let window = TransferWindow::new(PART_COUNT * PART_BYTES);
            let retry_hanging_key = async |_| {
                let transfer = Transfer::new(PART_BYTES);
                loop {
                    let attempt = async {
                        tokio::time::sleep(timeout).await;
                        let key = String::new();
                        Err::<(), _>(StoreError::Timeout { key, timeout })
                    };
                    _ = window.run_transfer(&store, &transfer, attempt).await;
                }
            };
            let write_other_keys = async {
                for _ in 0..100 {
                    tokio::time::sleep(Duration::from_secs(2)).await;
                    let (transfer, start_time) = (Transfer::new(PART_BYTES), Instant::now());
                    (window
                        .run_transfer(&store, &transfer, async { Ok(()) })
                        .await)
                        .unwrap();
                    assert_eq!(start_time.elapsed(), Duration::ZERO, "{hanging_count}");
                }
            };
            tokio::select! {
                _ = join_all((0..hanging_count).map(retry_hanging_key)) => unreachable!(),
                () = write_other_keys => {}
            }
        }
    }
}
