//! Makes merges and prefetches yield to replay and checkpoints. See `journal/staggered-merges.md`.

use std::time::Duration;

use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep_until};
use walbroker_page_core::{MAX_DEFERRED_INTERVAL, compute_deferred_pause};

/// Shared by all shards of a server. While it defers, it admits one transfer at a time.
pub(crate) struct TransferGate {
    is_deferring: watch::Sender<bool>,
    /// The least time between the starts of two deferred transfers.
    min_interval: Duration,
    /// The start and the end of the last admitted transfer. The lock orders the waiting ones.
    last_transfer: Mutex<Option<(Instant, watch::Receiver<Option<Instant>>)>>,
}

/// Held for the duration of a transfer.
pub(crate) struct TransferPermit(watch::Sender<Option<Instant>>);

impl Drop for TransferPermit {
    fn drop(&mut self) {
        self.0.send_replace(Some(Instant::now()));
    }
}

impl TransferGate {
    pub(crate) fn new(min_interval: Duration) -> Self {
        Self {
            is_deferring: watch::Sender::default(),
            min_interval,
            last_transfer: Mutex::default(),
        }
    }

    pub(crate) fn set_deferring(&self, is_deferring: bool) {
        (self.is_deferring)
            .send_if_modified(|it| std::mem::replace(it, is_deferring) != is_deferring);
    }

    /// Waits until the next transfer may start. A checkpoint or a transfer that never ends only slows the others.
    pub(crate) async fn wait_for_turn(&self) -> TransferPermit {
        let mut last_transfer = self.last_transfer.lock().await;
        if let Some((start_time, end_times)) = &mut *last_transfer {
            let start_time = *start_time;
            let pause = async {
                let end_time = (end_times.wait_for(Option::is_some).await).map(|time| *time);
                let end_time = (end_time.ok().flatten()).expect("a permit sends its end time");
                let pause_end_time = end_time + compute_deferred_pause(end_time - start_time);
                sleep_until(pause_end_time.max(start_time + self.min_interval)).await;
            };
            let mut updates = self.is_deferring.subscribe();
            tokio::select! {
                biased;
                _ = updates.wait_for(|is_deferring| !is_deferring) => {}
                () = pause => {}
                () = sleep_until(start_time + MAX_DEFERRED_INTERVAL) => {}
            }
        }
        let (sender, receiver) = watch::channel(None);
        *last_transfer = Some((Instant::now(), receiver));
        TransferPermit(sender)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;
    use walbroker_page_core::DEFERRED_PART_INTERVAL;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn deferred_parts_start_one_at_a_time_until_the_deferral_ends() {
        let (gate, start_time) = (TransferGate::new(DEFERRED_PART_INTERVAL), Instant::now());
        let start_part = async || {
            gate.wait_for_turn().await;
            start_time.elapsed().as_millis()
        };
        assert_eq!(start_part().await, 0);
        gate.set_deferring(true);
        let (start_millis, ()) = tokio::join!(join_all([(); 4].map(|()| start_part())), async {
            sleep(DEFERRED_PART_INTERVAL.mul_f64(2.5)).await;
            gate.set_deferring(false);
        });
        assert_eq!(start_millis, [500, 1000, 1250, 1250]);
    }

    #[tokio::test(start_paused = true)]
    async fn slow_transfer_leaves_the_link_idle_and_a_hanging_one_blocks_no_other() {
        let (gate, start_time) = (TransferGate::new(Duration::ZERO), Instant::now());
        gate.set_deferring(true);
        let run_transfer = async |seconds| {
            let _permit = gate.wait_for_turn().await;
            let start_seconds = start_time.elapsed().as_secs();
            sleep(Duration::from_secs(seconds)).await;
            start_seconds
        };
        let start_seconds = join_all([1, 3, 1000, 0].map(run_transfer)).await;
        assert_eq!(start_seconds, [0, 1, 10, 30]);
    }
}
