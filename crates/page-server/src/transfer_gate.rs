//! Makes merges and prefetches yield the link to checkpoints. See `journal/bug-rack-return-collapses-page-servers.md`.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use walbroker_page_core::{MAX_DEFERRED_INTERVAL, compute_deferred_pause, compute_transfer_limit};

/// Only the first waiting transfer polls.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Limits the concurrent transfers of one kind, for all shards of a server.
#[derive(Default)]
pub(crate) struct TransferGate {
    /// The last call of [`Self::record_slow_checkpoint`].
    slow_time: Mutex<Option<Instant>>,
    /// When each admitted transfer stops counting. The lock orders the waiting ones.
    expiries: tokio::sync::Mutex<Vec<Arc<Mutex<Instant>>>>,
}

/// Held for the duration of a transfer.
pub(crate) struct TransferPermit {
    start_time: Instant,
    expiry: Arc<Mutex<Instant>>,
}

impl Drop for TransferPermit {
    fn drop(&mut self) {
        let (now, mut expiry) = (Instant::now(), self.expiry.lock());
        *expiry = (*expiry).min(now + compute_deferred_pause(now - self.start_time));
    }
}

impl TransferGate {
    /// The caller repeats it while the checkpoint is pending.
    pub(crate) fn record_slow_checkpoint(&self) {
        *self.slow_time.lock() = Some(Instant::now());
    }

    /// Waits until the next transfer may start. A checkpoint or a transfer that never ends only slows the others.
    pub(crate) async fn acquire_permit(&self) -> TransferPermit {
        let mut expiries = self.expiries.lock().await;
        loop {
            let start_time = Instant::now();
            expiries.retain(|expiry| *expiry.lock() > start_time);
            let idle_duration =
                (self.slow_time.lock()).map_or(Duration::MAX, |time| time.elapsed());
            if expiries.len() < compute_transfer_limit(idle_duration) {
                let expiry = Arc::new(Mutex::new(start_time + MAX_DEFERRED_INTERVAL));
                expiries.push(expiry.clone());
                return TransferPermit { start_time, expiry };
            }
            sleep(POLL_INTERVAL).await;
        }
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
            let _permit = gate.acquire_permit().await;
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
    async fn deferred_transfers_resume_gradually() {
        let start_seconds = run_transfers(1, &[100; 8]).await;
        assert_eq!(start_seconds, [0, 5, 10, 10, 15, 15, 15, 15]);
    }
}
