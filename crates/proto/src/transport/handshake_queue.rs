//! Starts the handshakes of a burst of connections a few at a time. See `journal/overload.md`.

use std::time::Duration;

use tokio::sync::Mutex;

/// A connection that has waited this long is refused, well before its client would time out.
pub(super) const MAX_QUEUE_DURATION: Duration = Duration::from_secs(1);
/// The handshakes that start between two polls of the runtime's other tasks.
const BATCH_SIZE: u64 = 16;

/// Handshakes that shared the processor would all finish after their clients' timeouts. The queue
/// instead lets the runtime do all pending work between two batches. It holds nothing while a
/// handshake waits for its client, so slow clients cannot block it.
#[derive(Default)]
pub(super) struct HandshakeQueue {
    /// The lock is granted in order of arrival.
    started_count: Mutex<u64>,
}

impl HandshakeQueue {
    /// Returns false if the caller must refuse its connection.
    pub(super) async fn wait_for_turn(&self) -> bool {
        let locking = tokio::time::timeout(MAX_QUEUE_DURATION, self.started_count.lock());
        let Ok(mut started_count) = locking.await else {
            return false;
        };
        *started_count += 1;
        if started_count.is_multiple_of(BATCH_SIZE) {
            tokio::task::yield_now().await;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn burst_starts_in_batches_and_its_excess_is_refused() {
        let (queue, start_time) = (HandshakeQueue::default(), std::time::Instant::now());
        let run_handshake = async |_| {
            let is_started = queue.wait_for_turn().await;
            if is_started {
                std::thread::sleep(MAX_QUEUE_DURATION / 100);
            }
            is_started
        };
        let outcomes = futures::future::join_all((0..1000).map(run_handshake)).await;
        let started_count = outcomes.iter().filter(|&&is_started| is_started).count();
        assert!((1..200).contains(&started_count), "{started_count}");
        assert!(outcomes[0] && start_time.elapsed() >= MAX_QUEUE_DURATION);
    }
}
