//! The byte-bounded send queue of one direction of a session.

use std::collections::VecDeque;
use std::collections::vec_deque::Drain;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use futures::Stream;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tonic::Status;
use walbroker_core::flow::Reservation;

use super::BatchItem;
use super::batch::measure_batch;
use super::session_memory::{BufferUsage, UNCHARGED_BYTES};

/// The session is closed, and the items were discarded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the session is closed")]
pub struct SessionClosed;

/// Items that wait for their connection.
#[derive(Debug)]
pub(super) struct ItemQueue<T> {
    items: VecDeque<T>,
    byte_count: usize,
    /// The largest single send since the queue was last empty. It is exempt from the limit, or a
    /// writer that resends its whole buffer on each new session could overflow every one of them.
    exempt_bytes: usize,
    /// The last batch taken, which the connection holds until it takes the next.
    taken_bytes: usize,
    taken_count: u64,
    /// Present in a server. It covers `byte_count` and `taken_bytes`.
    pub(super) reservation: Option<Reservation>,
}

impl<T> Default for ItemQueue<T> {
    fn default() -> Self {
        Self {
            items: VecDeque::new(),
            byte_count: 0,
            exempt_bytes: 0,
            taken_bytes: 0,
            taken_count: 0,
            reservation: None,
        }
    }
}

impl<T: BatchItem> ItemQueue<T> {
    /// Fails if `items` would exceed [`BatchItem::MAX_QUEUED_BYTES`], or the peer's share of memory.
    pub(super) fn push_items(&mut self, items: Vec<T>) -> Result<(), Status> {
        let byte_count: usize = items.iter().map(T::get_size_bound).sum();
        if self.items.is_empty() || byte_count > self.exempt_bytes {
            self.exempt_bytes = byte_count;
        }
        if self.byte_count + byte_count > T::MAX_QUEUED_BYTES + self.exempt_bytes {
            return Err(Status::resource_exhausted(format!(
                "the session's send queue exceeded its limit of {} bytes",
                T::MAX_QUEUED_BYTES
            )));
        }
        if let Some(reservation) = &self.reservation
            && reservation.get_size() > 0
            && reservation.is_above_hard_limit()
        {
            return Err(Status::resource_exhausted(
                "the client's unread responses exceed its share of the node's memory",
            ));
        }
        self.byte_count += byte_count;
        self.update_reservation();
        if self.items.is_empty() {
            self.items = items.into();
        } else {
            self.items.extend(items);
        }
        Ok(())
    }

    /// Passes the next batch to `encode`, unless the queue is empty.
    pub(super) fn take_batch<Batch>(
        &mut self,
        encode: impl FnOnce(Drain<'_, T>, usize) -> Batch,
    ) -> Option<Batch> {
        let (item_count, byte_count) = measure_batch(&self.items);
        self.byte_count -= byte_count;
        self.taken_bytes = byte_count;
        self.taken_count += 1;
        self.update_reservation();
        (item_count > 0).then(|| encode(self.items.drain(..item_count), byte_count))
    }

    /// Returns the allocation of an empty queue, and otherwise a new vector.
    pub(super) fn take_allocation(&mut self) -> Vec<T> {
        match self.items.is_empty() {
            true => std::mem::take(&mut self.items).into(),
            false => Vec::new(),
        }
    }

    pub(super) fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub(super) fn get_usage(&self) -> BufferUsage {
        BufferUsage {
            byte_count: (self.byte_count + self.taken_bytes).saturating_sub(UNCHARGED_BYTES),
            progress_count: self.taken_count,
        }
    }

    fn update_reservation(&mut self) {
        let byte_count = self.get_usage().byte_count;
        if let Some(reservation) = &mut self.reservation {
            reservation.set_size(byte_count as u64);
        }
    }
}

#[derive(Debug)]
struct Queue<T> {
    items: ItemQueue<T>,
    waker: Option<Waker>,
    /// `None` once the queue is closed. The stream is not polled while the peer reads nothing, so
    /// the closure needs a signal of its own.
    close_signal: Option<oneshot::Sender<Status>>,
    /// The stream's last item.
    close_status: Option<Status>,
}

impl<T> Queue<T> {
    fn close(&mut self, status: Status) {
        if let Some(signal) = self.close_signal.take() {
            self.items = ItemQueue::default();
            self.close_status = Some(status.clone());
            _ = signal.send(status);
            self.wake_stream();
        }
    }

    fn wake_stream(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}

impl<T: BatchItem> Queue<T> {
    fn poll_batch(&mut self, context: &Context<'_>) -> Poll<Option<Result<T::Batch, Status>>> {
        if self.close_signal.is_none() {
            return Poll::Ready(self.close_status.take().map(Err));
        }
        let Some(batch) = self.items.take_batch(|items, _| T::encode_batch(items)) else {
            self.waker = Some(context.waker().clone());
            return Poll::Pending;
        };
        // A gRPC listener charges the encoded batch to the same account.
        self.items.taken_bytes = 0;
        self.items.update_reservation();
        Poll::Ready(Some(Ok(batch)))
    }
}

/// Sends items on a session without waiting. Dropping it closes the session and discards the items
/// that are still queued.
#[derive(Debug)]
pub struct BatchSender<T>(Arc<Mutex<Queue<T>>>);

impl<T: BatchItem> BatchSender<T> {
    /// Queues `items`, or closes the session if that would exceed [`BatchItem::MAX_QUEUED_BYTES`].
    pub fn send_batch(&self, items: Vec<T>) -> Result<(), SessionClosed> {
        let mut queue = self.0.lock();
        if queue.close_signal.is_none() {
            return Err(SessionClosed);
        }
        if let Err(status) = queue.items.push_items(items) {
            queue.close(status);
            return Err(SessionClosed);
        }
        queue.wake_stream();
        Ok(())
    }

    /// Returns the bytes that wait for the connection, so that the caller can defer bulk data.
    pub fn get_queued_bytes(&self) -> usize {
        self.0.lock().items.get_byte_count()
    }

    pub(super) fn get_usage(&self) -> BufferUsage {
        self.0.lock().items.get_usage()
    }

    pub(super) fn set_reservation(&self, reservation: Reservation) {
        self.0.lock().items.reservation = Some(reservation);
    }
}

impl<T> BatchSender<T> {
    /// Not `Clone`, because dropping any handle closes the session.
    pub(super) fn clone_handle(&self) -> Self {
        Self(self.0.clone())
    }

    pub(super) fn close_session(&self, status: Status) {
        self.0.lock().close(status);
    }
}

impl<T> Drop for BatchSender<T> {
    fn drop(&mut self) {
        self.close_session(Status::unavailable("the session was closed"));
    }
}

/// The ends of a new send queue. Dropping `sender` or `batches` closes it.
pub(super) struct QueueEnds<T, S> {
    pub(super) sender: BatchSender<T>,
    pub(super) batches: S,
    pub(super) closed: oneshot::Receiver<Status>,
}

pub(super) fn create_queue<T: BatchItem>()
-> QueueEnds<T, impl Stream<Item = Result<T::Batch, Status>>> {
    let (close_signal, closed) = oneshot::channel();
    let queue = Arc::new(Mutex::new(Queue {
        items: ItemQueue::default(),
        waker: None,
        close_signal: Some(close_signal),
        close_status: None,
    }));
    let stream_handle = BatchSender::<T>(queue.clone());
    QueueEnds {
        sender: BatchSender(queue),
        batches: futures::stream::poll_fn(move |context| {
            stream_handle.0.lock().poll_batch(context)
        }),
        closed,
    }
}
