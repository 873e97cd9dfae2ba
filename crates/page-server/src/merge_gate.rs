//! Makes merges yield to replay and checkpoints. See `journal/staggered-merges.md`.

use tokio::sync::{Mutex, watch};
use tokio::time::timeout;
use walbroker_page_core::DEFERRED_PART_INTERVAL;

/// Shared by all shards of a server.
#[derive(Default)]
pub(crate) struct MergeGate {
    is_deferring: watch::Sender<bool>,
    /// Orders the waiting parts.
    queue: Mutex<()>,
}

impl MergeGate {
    /// A server defers while it is behind its input, or has a slow checkpoint.
    pub(crate) fn set_deferring(&self, is_deferring: bool) {
        (self.is_deferring)
            .send_if_modified(|it| std::mem::replace(it, is_deferring) != is_deferring);
    }

    /// Waits until the next part may start. A checkpoint that never ends thus only slows the merges.
    pub(crate) async fn wait_for_turn(&self) {
        let (_guard, mut updates) = (self.queue.lock().await, self.is_deferring.subscribe());
        _ = timeout(
            DEFERRED_PART_INTERVAL,
            updates.wait_for(|is_deferring| !is_deferring),
        )
        .await;
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn deferred_parts_start_one_at_a_time_until_the_deferral_ends() {
        let (gate, start_time) = (MergeGate::default(), Instant::now());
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
}
