//! Reserves each large request message by its length prefix, before its decoder sees it.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::task::AtomicWaker;
use futures::{FutureExt, StreamExt, stream};
use http_body::Frame;
use http_body_util::{BodyDataStream, StreamBody};
use parking_lot::Mutex;
use tokio::time::timeout;
use tonic::Status;
use tonic::body::Body;
use walbroker_core::flow::{Account, Reservation};

use super::connection::{Activity, ActivityGuard, ConnectionMemory};
use super::{Call, STALL_CHECK_COUNT, STALL_CHECK_INTERVAL};
use crate::catalog::MAX_REQUEST_BYTES;
use crate::log::{STALL_TIMEOUT, UNCHARGED_BYTES};
use crate::transport::message_stream::PREFIX_BYTES;

/// Waiting messages can fill their connection's flow control window, which stops its reserved ones.
/// They stop waiting once those have received nothing for this long.
const BLOCKED_CONNECTION_TIMEOUT: Duration = Duration::from_millis(250);

/// `call_bytes` is what the call costs while it waits for its request.
pub(super) fn charge_body(body: Body, call: Arc<Call>, call_bytes: usize) -> Body {
    let reader = RequestReader {
        input: Input::new(body, &call.connection),
        call,
        call_bytes,
        chunk: Bytes::new(),
        message_bytes: 0,
        missing_bytes: 0,
        message_memory: None,
        incomplete_message: None,
    };
    let frames = stream::try_unfold(reader, |mut reader| async {
        let part = reader.read_part().await?;
        Ok::<_, Status>(part.map(|part| (Frame::data(part), reader)))
    });
    Body::new(StreamBody::new(frames))
}

struct RequestReader {
    input: Input,
    call: Arc<Call>,
    call_bytes: usize,
    /// Input that the decoder has not received.
    chunk: Bytes,
    /// The size of the current message with its prefix, and how much of that the decoder lacks.
    message_bytes: usize,
    missing_bytes: usize,
    message_memory: Option<Reservation>,
    incomplete_message: Option<ActivityGuard>,
}

impl RequestReader {
    /// Returns the next bytes of one message. The decoder reports a truncated one.
    async fn read_part(&mut self) -> Result<Option<Bytes>, Status> {
        let is_message_start = self.missing_bytes == 0;
        while self.chunk.len() < if is_message_start { PREFIX_BYTES } else { 1 } {
            let next_chunk = self.read_chunk().await?;
            let chunk = std::mem::take(&mut self.chunk);
            self.chunk = match next_chunk {
                None => return Ok((!chunk.is_empty()).then_some(chunk)),
                Some(next_chunk) if chunk.is_empty() => next_chunk,
                Some(next_chunk) => [chunk, next_chunk].concat().into(),
            };
        }
        if is_message_start {
            self.message_memory = None;
            self.message_bytes = PREFIX_BYTES + (&self.chunk[1..]).get_u32() as usize;
            self.missing_bytes = self.message_bytes;
            if self.message_bytes > UNCHARGED_BYTES {
                self.message_memory = Some(Box::pin(self.reserve_message()).await?);
                let connection = &self.call.connection;
                self.incomplete_message =
                    Some(connection.start_activity(Activity::IncompleteMessage));
            }
        }
        if self.incomplete_message.is_some() {
            self.call.connection.record_message_progress();
        }
        let part = (self.chunk).split_to(self.missing_bytes.min(self.chunk.len()));
        self.missing_bytes -= part.len();
        self.call.connection.release_input(part.len());
        (self.incomplete_message).take_if(|_| self.missing_bytes == 0);
        Ok(Some(part))
    }

    /// Returns the memory of a call that has to wait before its service counts it.
    fn reserve_call(&self) -> Result<Option<Reservation>, Status> {
        if self.call.is_accepted.load(Ordering::Relaxed) {
            return Ok(None);
        }
        let byte_count = self.call_bytes + self.message_bytes.min(UNCHARGED_BYTES);
        let account = Account::Connections(self.call.owner);
        self.call.reserve_burst(account, byte_count).map(Some)
    }

    async fn reserve_message(&mut self) -> Result<Reservation, Status> {
        let _call_memory = self.reserve_call()?;
        let (call, account) = (&self.call, Account::Requests(self.call.owner));
        // The decoder refuses a larger message as soon as it has the prefix.
        let byte_count = self.message_bytes.min(MAX_REQUEST_BYTES);
        let mut waiting = pin!(call.transport.reserve_memory(account, byte_count as u64));
        loop {
            if let Ok(reservation) = timeout(BLOCKED_CONNECTION_TIMEOUT / 4, &mut waiting).await {
                return Ok(reservation);
            }
            if call.connection.get_message_idle_time() >= Some(BLOCKED_CONNECTION_TIMEOUT) {
                return call.reserve_burst(account, byte_count);
            }
        }
    }

    async fn read_chunk(&mut self) -> Result<Option<Bytes>, Status> {
        match self.input.read_chunk().now_or_never() {
            Some(result) => result,
            None => Box::pin(self.wait_for_chunk()).await,
        }
    }

    /// Fails if the call holds memory of a full account and receives no byte for [`STALL_TIMEOUT`].
    async fn wait_for_chunk(&mut self) -> Result<Option<Bytes>, Status> {
        let mut call_memory = self.reserve_call()?;
        let mut check_count = 0;
        loop {
            // Until then, a unary call keeps its complete message while it waits for the body's end.
            if self.call.is_accepted.load(Ordering::Relaxed) {
                call_memory = None;
                self.message_memory.take_if(|_| self.missing_bytes == 0);
            }
            if call_memory.is_none() && self.message_memory.is_none() {
                return self.input.read_chunk().await;
            }
            let mut reservations = call_memory.iter().chain(&self.message_memory);
            if check_count >= STALL_CHECK_COUNT && !reservations.all(Reservation::has_capacity) {
                return Err(Status::resource_exhausted(format!(
                    "the client has not continued its request for {STALL_TIMEOUT:?}, and its share of the node's memory is full"
                )));
            }
            match timeout(STALL_CHECK_INTERVAL, self.input.read_chunk()).await {
                Ok(result) => return result,
                Err(_) if self.call.connection.is_paused() => check_count = 0,
                Err(_) => check_count += 1,
            }
        }
    }
}

/// A request body that has an [`Activity::UnreadInput`], except from a pending poll to its wake-up.
/// Its handler may never poll it again, so the wake-up itself has to report the input.
struct Input {
    chunks: BodyDataStream<Body>,
    activity: Arc<Mutex<Option<ActivityGuard>>>,
    waker: Arc<InputWaker>,
}

struct InputWaker {
    connection: Arc<ConnectionMemory>,
    activity: Weak<Mutex<Option<ActivityGuard>>>,
    task: AtomicWaker,
}

impl InputWaker {
    fn report_input(&self) {
        if let Some(activity) = self.activity.upgrade() {
            let start_activity = || self.connection.start_activity(Activity::UnreadInput);
            activity.lock().get_or_insert_with(start_activity);
        }
    }
}

impl Wake for InputWaker {
    fn wake(self: Arc<Self>) {
        self.report_input();
        self.task.wake();
    }
}

impl Input {
    fn new(body: Body, connection: &Arc<ConnectionMemory>) -> Self {
        let activity = Arc::default();
        let waker = Arc::new(InputWaker {
            connection: connection.clone(),
            activity: Arc::downgrade(&activity),
            task: AtomicWaker::new(),
        });
        waker.report_input();
        Self {
            chunks: BodyDataStream::new(body),
            activity,
            waker,
        }
    }

    /// Cancel-safe.
    async fn read_chunk(&mut self) -> Result<Option<Bytes>, Status> {
        let chunk = poll_fn(|context| self.poll_chunk(context)).await;
        chunk.transpose()
    }

    fn poll_chunk(&mut self, context: &Context<'_>) -> Poll<Option<Result<Bytes, Status>>> {
        self.waker.task.register(context.waker());
        let _activity = self.activity.lock().take();
        let waker = Waker::from(self.waker.clone());
        let result = (self.chunks).poll_next_unpin(&mut Context::from_waker(&waker));
        if result.is_ready() {
            self.waker.report_input();
        }
        result
    }
}
