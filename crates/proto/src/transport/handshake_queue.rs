//! Starts the handshakes of a burst of connections a few at a time. See `journal/overload.md`.

use std::rc::Rc;

use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio_util::task::LocalPoolHandle;

use super::FramedAcceptor;
use super::handshake::{MAX_QUEUE_DURATION, refuse_framed};

/// The handshakes that start between two polls of the runtime's other tasks.
const BATCH_SIZE: u64 = 16;
/// Handshakes may take half of the cores, and at most this many.
const MAX_THREAD_COUNT: usize = 4;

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

/// The threads that open framed sessions, each with a queue of its own. One thread completes only
/// about a thousand TLS handshakes a second, and the server's own has uploads to drive.
pub(super) struct HandshakePool {
    threads: LocalPoolHandle,
    acceptor: FramedAcceptor,
}

impl HandshakePool {
    pub(super) fn new(acceptor: FramedAcceptor) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = LocalPoolHandle::new((core_count / 2).clamp(1, MAX_THREAD_COUNT));
        Self { threads, acceptor }
    }

    /// `stream` must be non-blocking.
    pub(super) fn start_handshake(&self, stream: std::net::TcpStream) {
        thread_local!(static QUEUE: Rc<HandshakeQueue> = Rc::default());
        let FramedAcceptor(accept_framed) = self.acceptor.clone();
        self.threads.spawn_pinned(move || async move {
            if !QUEUE.with(Rc::clone).wait_for_turn().await {
                refuse_framed(stream);
            } else if let Ok(stream) = TcpStream::from_std(stream) {
                accept_framed(stream).await;
            }
        });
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
