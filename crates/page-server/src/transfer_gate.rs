//! Makes merges and prefetches yield the link to checkpoints. See `journal/bug-rack-return-collapses-page-servers.md`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use walbroker_page_core::{
    MAX_DEFERRED_INTERVAL, StoreLatency, compute_deferred_pause, compute_transfer_limit,
};

/// Only the first waiting transfer polls.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Limits the concurrent transfers of one kind, for all shards of a server.
#[derive(Default)]
pub(crate) struct TransferGate {
    /// The last call of [`Self::record_slow_checkpoint`].
    slow_time: Mutex<Option<Instant>>,
    latency: Mutex<StoreLatency>,
    /// When each admitted transfer stops counting.
    expiries: Mutex<Vec<Arc<Mutex<Instant>>>>,
    /// The waiting transfers, each with its `queue_time` and a unique number.
    queue: watch::Sender<BTreeSet<(Instant, u64)>>,
    entry_count: AtomicU64,
}

/// Leaves [`TransferGate::queue`] when it is dropped.
struct QueueEntry<'a> {
    gate: &'a TransferGate,
    key: (Instant, u64),
}

impl Drop for QueueEntry<'_> {
    fn drop(&mut self) {
        self.gate
            .queue
            .send_modify(|queue| _ = queue.remove(&self.key));
    }
}

/// Held for the duration of a transfer.
pub(crate) struct TransferPermit {
    start_time: Instant,
    latency: StoreLatency,
    expiry: Arc<Mutex<Instant>>,
}

impl Drop for TransferPermit {
    fn drop(&mut self) {
        let (now, mut expiry) = (Instant::now(), self.expiry.lock());
        let delay = self.latency.compute_transfer_delay(now - self.start_time);
        *expiry = (*expiry).min(now + compute_deferred_pause(delay));
    }
}

impl TransferGate {
    /// The caller repeats it while the checkpoint is pending.
    pub(crate) fn record_slow_checkpoint(&self) {
        *self.slow_time.lock() = Some(Instant::now());
    }

    /// Records a small write that has taken `duration`.
    pub(crate) fn record_latency(&self, duration: Duration) {
        let is_deferring = self.compute_limit() == 1;
        self.latency.lock().record_request(duration, is_deferring);
    }

    pub(crate) fn get_latency(&self) -> StoreLatency {
        *self.latency.lock()
    }

    fn compute_limit(&self) -> usize {
        compute_transfer_limit((self.slow_time.lock()).map_or(Duration::MAX, |time| time.elapsed()))
    }

    /// Waits until the next transfer may start, in the order of `queue_time`. A checkpoint or a transfer that
    /// never ends only slows the others. It also waits while `max_count` transfers count, whatever the checkpoints do.
    pub(crate) async fn acquire_permit(
        &self,
        queue_time: Instant,
        max_count: usize,
    ) -> TransferPermit {
        let key = (queue_time, self.entry_count.fetch_add(1, Relaxed));
        self.queue.send_modify(|queue| _ = queue.insert(key));
        let (_entry, mut queue) = (QueueEntry { gate: self, key }, self.queue.subscribe());
        loop {
            drop(queue.wait_for(|queue| queue.first() == Some(&key)).await);
            if let Some(permit) = self.try_acquire_permit(max_count) {
                return permit;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    fn try_acquire_permit(&self, max_count: usize) -> Option<TransferPermit> {
        let (start_time, mut expiries) = (Instant::now(), self.expiries.lock());
        expiries.retain(|expiry| *expiry.lock() > start_time);
        (expiries.len() < self.compute_limit().min(max_count)).then(|| {
            let expiry = Arc::new(Mutex::new(start_time + MAX_DEFERRED_INTERVAL));
            expiries.push(expiry.clone());
            TransferPermit {
                start_time,
                latency: self.get_latency(),
                expiry,
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    /// Returns the second at which each transfer starts. A checkpoint is slow in the first `slow_seconds`.
    async fn run_transfers(slow_seconds: u64, transfer_seconds: &[u64]) -> Vec<u64> {
        let (gate, start_time) = (TransferGate::default(), Instant::now());
        let report_checkpoint = async {
            for _ in 0..slow_seconds {
                gate.record_slow_checkpoint();
                sleep(Duration::from_secs(1)).await;
            }
        };
        let run_transfer = async |&seconds| {
            let _permit = gate.acquire_permit(Instant::now(), usize::MAX).await;
            let start_seconds = start_time.elapsed().as_secs();
            sleep(Duration::from_secs(seconds)).await;
            start_seconds
        };
        let transfers = join_all(transfer_seconds.iter().map(run_transfer));
        tokio::join!(biased; report_checkpoint, transfers).1
    }

    #[tokio::test(start_paused = true)]
    async fn slow_transfer_leaves_the_link_idle_and_a_hanging_one_blocks_no_other() {
        assert_eq!(run_transfers(0, &[1, 3, 1000, 0]).await, [0; 4]);
        assert_eq!(run_transfers(60, &[1, 3, 1000, 0]).await, [0, 1, 10, 30]);
    }

    #[tokio::test(start_paused = true)]
    async fn merge_that_has_started_ends_before_the_next_starts() {
        let (gate, start_time) = (TransferGate::default(), Instant::now());
        let run_merge = async |delay_millis| {
            sleep(Duration::from_millis(delay_millis)).await;
            let (queue_time, mut upload) = (Instant::now(), None);
            for _ in 0..3 {
                gate.record_slow_checkpoint();
                let permit = gate.acquire_permit(queue_time, usize::MAX).await;
                upload = Some(tokio::spawn(async move {
                    sleep(Duration::from_secs(1)).await;
                    drop(permit);
                }));
            }
            upload.unwrap().await.unwrap();
            start_time.elapsed().as_secs()
        };
        assert_eq!(join_all([0, 1, 2].map(run_merge)).await, [3, 6, 9]);
    }

    #[tokio::test(start_paused = true)]
    async fn transfer_that_only_waits_for_the_stores_latency_causes_no_pause() {
        let (gate, duration) = (TransferGate::default(), Duration::from_secs(2));
        gate.record_slow_checkpoint();
        (0..100).for_each(|_| gate.record_latency(Duration::from_millis(600)));
        let permit = gate.acquire_permit(Instant::now(), usize::MAX).await;
        sleep(duration).await;
        drop(permit);
        let next_permit = gate.try_acquire_permit(usize::MAX);
        assert!(next_permit.is_some() && gate.try_acquire_permit(usize::MAX).is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn max_count_applies_without_a_slow_checkpoint() {
        let gate = TransferGate::default();
        let _permit = gate.acquire_permit(Instant::now(), 1).await;
        assert!(gate.try_acquire_permit(1).is_none());
        assert!(gate.try_acquire_permit(2).is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn deferred_transfers_resume_gradually() {
        let start_seconds = run_transfers(1, &[100; 8]).await;
        assert_eq!(start_seconds, [0, 5, 10, 10, 15, 15, 15, 15]);
    }
}
