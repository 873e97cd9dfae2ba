//! Limits the concurrent store fetches of page reads, and shares them among tenants.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};
use walbroker_core::TenantId;

/// Bounds the connections to the store. Further reads wait for a permit within their timeout.
const MAX_CONCURRENT_FETCHES: usize = 128;

/// The inverse of each fetch's weight in the mean duration.
const MEAN_WEIGHT_DIVISOR: u32 = MAX_CONCURRENT_FETCHES as u32;

pub(crate) struct FetchQueue {
    permits: Semaphore,
    /// Only the holder of a tenant's lock waits for `permits`. Both are FIFO, so tenants are served round-robin.
    tenant_locks: Mutex<BTreeMap<TenantId, Arc<tokio::sync::Mutex<()>>>>,
    /// The moving average of the fetches. Aborted ones count, or a slower store would never raise it under overload.
    mean_duration: Mutex<Duration>,
}

/// Permits one fetch, and records its duration when dropped.
pub(crate) struct FetchPermit<'a> {
    _permit: SemaphorePermit<'a>,
    queue: &'a FetchQueue,
    start_time: Instant,
}

impl FetchQueue {
    pub(crate) fn new() -> Self {
        Self::with_permit_count(MAX_CONCURRENT_FETCHES)
    }

    pub(crate) fn with_permit_count(permit_count: usize) -> Self {
        Self {
            permits: Semaphore::new(permit_count),
            tenant_locks: Mutex::default(),
            mean_duration: Mutex::default(),
        }
    }

    /// Waits for a permit without a deadline.
    pub(crate) async fn wait_for_turn(&self, tenant: TenantId) -> SemaphorePermit<'_> {
        let tenant_lock = self.tenant_locks.lock().entry(tenant).or_default().clone();
        let _guard = tenant_lock.lock().await;
        self.permits.acquire().await.expect("it is never closed")
    }

    /// Waits for a permit. The caller aborts the wait and the fetch at `deadline`.
    ///
    /// Under overload, the oldest read is always about to expire, so FIFO order would start only fetches
    /// that are aborted. A read with too little time for its fetch therefore moves to the end of the queue.
    pub(crate) async fn acquire_permit(
        &self,
        tenant: TenantId,
        deadline: Instant,
    ) -> FetchPermit<'_> {
        let wait_for_permit = || self.wait_for_turn(tenant);
        let margin = (*self.mean_duration.lock() * 2).min((deadline - Instant::now()) / 2);
        let permit = match timeout_at(deadline - margin, wait_for_permit()).await {
            Ok(permit) => permit,
            Err(_) => wait_for_permit().await,
        };
        FetchPermit {
            _permit: permit,
            queue: self,
            start_time: Instant::now(),
        }
    }
}

impl Drop for FetchPermit<'_> {
    fn drop(&mut self) {
        let mut mean = self.queue.mean_duration.lock();
        *mean =
            *mean - *mean / MEAN_WEIGHT_DIVISOR + self.start_time.elapsed() / MEAN_WEIGHT_DIVISOR;
    }
}

/// The clock is simulated.
#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const FETCH_DURATION: Duration = Duration::from_millis(200);
    const READ_TIMEOUT: Duration = Duration::from_secs(10);
    const MAX_FETCHES_PER_SECOND: u32 = MAX_CONCURRENT_FETCHES as u32 * 5;

    /// Returns whether the read has succeeded.
    async fn read_page(queue: &FetchQueue, tenant: u32) -> bool {
        let deadline = Instant::now() + READ_TIMEOUT;
        let fetch = async {
            let _permit = queue.acquire_permit(TenantId(tenant), deadline).await;
            sleep(FETCH_DURATION).await;
        };
        timeout_at(deadline, fetch).await.is_ok()
    }

    /// Starts readers that read continuously, and returns their counts of failures and of successes.
    async fn start_readers(
        queue: &Arc<FetchQueue>,
        tenant_count: u32,
        reader_count: u32,
    ) -> Arc<[AtomicU32; 2]> {
        let counts = Arc::<[AtomicU32; 2]>::default();
        for index in 0..reader_count {
            let (queue, counts) = (queue.clone(), counts.clone());
            tokio::spawn(async move {
                sleep(READ_TIMEOUT * index / reader_count).await;
                loop {
                    let is_success = read_page(&queue, 1 + index % tenant_count).await;
                    counts[usize::from(is_success)].fetch_add(1, Relaxed);
                }
            });
        }
        sleep(READ_TIMEOUT * 3).await;
        counts
    }

    #[tokio::test(start_paused = true)]
    async fn read_does_not_wait_for_the_queues_of_other_tenants() {
        for tenant_count in [1, 20] {
            let queue = Arc::new(FetchQueue::new());
            start_readers(&queue, tenant_count, 8000).await;
            let start_time = Instant::now();
            assert!(read_page(&queue, 0).await);
            assert!(start_time.elapsed() <= FETCH_DURATION * 2);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn overload_keeps_the_rate_of_successful_reads() {
        let counts = start_readers(&Arc::new(FetchQueue::new()), 1, 14_000).await;
        counts[1].store(0, Relaxed);
        sleep(Duration::from_secs(20)).await;
        let rate = counts[1].load(Relaxed) / 20;
        assert!(rate >= MAX_FETCHES_PER_SECOND * 9 / 10, "{rate} reads/s");
    }

    #[tokio::test(start_paused = true)]
    async fn rare_slow_fetches_fail_no_read_in_a_short_queue() {
        let (queue, fetch_count) = (&FetchQueue::new(), &AtomicU32::new(0));
        let read_pages = async |_| {
            for _ in 0..5 {
                let deadline = Instant::now() + READ_TIMEOUT;
                let fetch = async {
                    let _permit = queue.acquire_permit(TenantId(1), deadline).await;
                    let is_slow = fetch_count.fetch_add(1, Relaxed) % 100 == 0;
                    sleep(Duration::from_millis(if is_slow { 2500 } else { 400 })).await;
                };
                timeout_at(deadline, fetch).await.unwrap();
            }
        };
        join_all((0..1900).map(read_pages)).await;
    }

    #[tokio::test(start_paused = true)]
    async fn no_read_fails_while_the_queue_is_shorter_than_the_timeout() {
        let queue = Arc::new(FetchQueue::new());
        let read_count = MAX_FETCHES_PER_SECOND * 9;
        let burst = (0..read_count).map(|_| read_page(&queue, 1));
        assert!(!join_all(burst).await.contains(&false));
        let counts = start_readers(&queue, 1, read_count).await;
        assert_eq!(counts[0].load(Relaxed), 0);
    }
}
