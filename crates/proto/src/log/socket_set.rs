//! The framed sessions of one event loop, which reads and writes their sockets on its own thread.

use std::borrow::BorrowMut;
use std::collections::vec_deque::Drain;
use std::io::{self, ErrorKind};
use std::marker::PhantomData;
use std::mem;
use std::os::fd::{AsRawFd, RawFd};
use std::time::{Duration, Instant};

use bytes::BytesMut;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustc_hash::FxHashMap;
use tokio::io::unix::AsyncFd;
use tonic::Status;
use walbroker_core::flow::Reservation;
use walbroker_core::prefetch::prefetch_object;

use super::BatchItem;
use super::frame::{
    FrameEncoding, FrameItem, FrameWriter, InputSummary, LENGTH_BYTES, decode_input,
    read_frame_size,
};
use super::queue::ItemQueue;
use super::session_memory::{BufferUsage, SessionUsage, UNCHARGED_BYTES};
use crate::Socket;
use crate::transport::body_progress::SLOW_FRAME_INTERVAL;

/// The size of one read. Small items pin the buffer of their read for as long as they live.
const READ_BYTES: usize = 128 << 10;
/// Together they fit the second-level cache. The processor's own prefetcher follows a longer copy.
const MAX_PREFETCH_COUNT: usize = 2048;
const MAX_PREFETCH_BYTES: usize = 192;
const MAX_EVENT_COUNT: usize = 1024;

struct Session<Output> {
    socket: Socket,
    /// An incomplete frame.
    input: Vec<u8>,
    /// When the incomplete frame started, or was last reported as slow.
    input_time: Option<Instant>,
    frame_count: u64,
    queue: ItemQueue<Output>,
    writer: FrameWriter,
    /// Set while the session is in `ready_ids`, or the caller has taken it from there.
    is_ready: bool,
    /// The peer has closed its end, so a short read does not mean that nothing more is to be read.
    is_closing: bool,
    is_write_blocked: bool,
    /// Reported after the items that precede it.
    failure: Option<Status>,
}

impl<Output: BatchItem + FrameItem> Session<Output> {
    /// Encodes into `buffer`, because an idle session keeps none.
    fn write_output(&mut self, buffer: &mut BytesMut) {
        while !self.is_closing {
            match self.socket.write_chunks(&mut self.writer.chunks) {
                Ok(is_complete) => {
                    self.is_write_blocked = !is_complete;
                    let encode = |items: Drain<'_, _>, size| {
                        self.writer.swap_buffer(buffer);
                        (self.writer).write_items(items, size, get_encoding(&self.socket));
                        self.writer.swap_buffer(buffer);
                    };
                    if !is_complete || self.queue.take_batch(encode).is_none() {
                        return;
                    }
                }
                // The next reads yield the peer's status frame, if any, and then the failure.
                Err(_) => self.is_closing = true,
            }
        }
    }
}

/// The result of [`SocketSet::read_items`].
#[derive(Debug)]
pub struct Received<Input> {
    pub items: Vec<Input>,
    /// After decompression.
    pub byte_count: usize,
    /// The caller must read the session again, now or after [`SocketSet::defer_session`].
    pub has_more: bool,
    /// The bytes continue a frame that is slow to arrive. It is set at most every 50 ms.
    pub has_slow_frame: bool,
}

/// Sessions that receive `Input` and send `Output`, under ids that the caller chooses.
///
/// The sockets are in a poller of their own. The runtime watches it only between
/// [`Self::wait_for_input`] and [`Self::suspend_wakeups`], so a loop that polls at intervals is not
/// woken by each packet.
pub struct SocketSet<Input, Output> {
    /// Declared before `poller`, whose descriptor it must not outlive.
    registration: Option<AsyncFd<RawFd>>,
    /// Created with the first session.
    poller: Option<Poll>,
    events: Events,
    sessions: FxHashMap<u64, Session<Output>>,
    ready_ids: Vec<u64>,
    scratch: Box<[u8]>,
    /// Encodes the small batches of all sessions, so its buffer stays in the processor's cache.
    small_writer: FrameWriter,
    /// The same for larger batches. Its allocation is reused unless a blocked session refers to it.
    large_buffer: BytesMut,
    input: PhantomData<fn() -> Input>,
}

impl<Input, Output> Default for SocketSet<Input, Output> {
    fn default() -> Self {
        Self {
            registration: None,
            poller: None,
            events: Events::with_capacity(MAX_EVENT_COUNT),
            sessions: FxHashMap::default(),
            ready_ids: Vec::new(),
            scratch: vec![0; READ_BYTES].into(),
            small_writer: FrameWriter::default(),
            large_buffer: BytesMut::new(),
            input: PhantomData,
        }
    }
}

impl<Input: FrameItem, Output: BatchItem + FrameItem> SocketSet<Input, Output> {
    /// Adds a session under an `id` that no other session of the set has.
    pub fn insert_session(&mut self, id: u64, socket: Socket) {
        let result = self.register_socket(id, &socket);
        let session = Session {
            socket,
            input: Vec::new(),
            input_time: None,
            frame_count: 0,
            queue: ItemQueue::default(),
            writer: FrameWriter::default(),
            // The handshake may have left plaintext in the TLS layer.
            is_ready: true,
            is_closing: false,
            is_write_blocked: false,
            failure: result.err().map(Status::from),
        };
        self.sessions.insert(id, session);
        self.ready_ids.push(id);
    }

    /// Closes the session and discards its unsent items. The peer learns `status` unless the socket
    /// is full.
    pub fn close_session(&mut self, id: u64, status: Option<&Status>) {
        let Some(mut session) = self.sessions.remove(&id) else {
            return;
        };
        if let Some(status) = status {
            session.writer.write_status(status);
            _ = session.socket.write_chunks(&mut session.writer.chunks);
        }
        if let Some(poller) = &self.poller {
            _ = (poller.registry()).deregister(&mut SourceFd(&session.socket.as_raw_fd()));
        }
        self.ready_ids.retain(|&ready_id| ready_id != id);
    }

    /// Writes `items` to the socket now, and queues what it does not accept. An error means that the
    /// queue would exceed [`BatchItem::MAX_QUEUED_BYTES`], and the caller must close the session.
    ///
    /// A batch that the socket accepts leaves its vector's allocation to the caller.
    pub fn send_items(
        &mut self,
        id: u64,
        mut items: impl BorrowMut<Vec<Output>>,
    ) -> Result<(), Status> {
        let Some(session) = self.sessions.get_mut(&id) else {
            return Ok(());
        };
        let items = items.borrow_mut();
        // The log bytes of a stream have arrived milliseconds ago, and have left the cache.
        for data in items.iter().take(MAX_PREFETCH_COUNT).map(Output::get_data) {
            prefetch_object(&data[..data.len().min(MAX_PREFETCH_BYTES)]);
        }
        let mut sizes = items.iter().map(Output::get_size_bound);
        let is_small = (sizes.try_fold(UNCHARGED_BYTES, usize::checked_sub)).is_some();
        if session.is_write_blocked || session.is_closing {
            session.queue.push_items(mem::take(items))?;
        } else if is_small {
            // A session that is not blocked has nothing queued.
            (self.small_writer).write_items(
                items.drain(..),
                UNCHARGED_BYTES,
                get_encoding(&session.socket),
            );
            match session.socket.write_chunks(&mut self.small_writer.chunks) {
                Ok(true) => return Ok(()),
                Ok(false) => session.is_write_blocked = true,
                Err(_) => session.is_closing = true,
            }
            (session.writer.chunks).extend(self.small_writer.chunks.drain(..));
        } else {
            session.queue.push_items(mem::take(items))?;
            session.write_output(&mut self.large_buffer);
            *items = session.queue.take_allocation();
        }
        if session.is_closing && !mem::replace(&mut session.is_ready, true) {
            self.ready_ids.push(id);
        }
        Ok(())
    }

    /// Returns the bytes that wait for the session's socket.
    pub fn get_queued_bytes(&self, id: u64) -> usize {
        (self.sessions.get(&id)).map_or(0, |session| session.queue.get_byte_count())
    }

    /// Charges the session's unsent items to `reservation`.
    pub(super) fn set_reservation(&mut self, id: u64, reservation: Reservation) {
        if let Some(session) = self.sessions.get_mut(&id) {
            session.queue.reservation = Some(reservation);
        }
    }

    /// Writes what a blocked socket accepts, which it reports only once a third of its buffer is free.
    /// Returns all bytes that it has accepted, unless the set lacks the session.
    pub(super) fn continue_write(&mut self, id: u64) -> Option<u64> {
        let session = self.sessions.get_mut(&id)?;
        if session.is_write_blocked {
            session.write_output(&mut self.large_buffer);
            if session.is_closing && !mem::replace(&mut session.is_ready, true) {
                self.ready_ids.push(id);
            }
        }
        Some(session.socket.written_bytes)
    }

    /// Returns the session's buffers, and the bytes that its incomplete frame lacks.
    pub(super) fn get_usage(&self, id: u64) -> (SessionUsage, usize) {
        let Some(session) = self.sessions.get(&id) else {
            return Default::default();
        };
        let frame_bytes = read_frame_size(&session.input).ok().flatten().unwrap_or(0);
        let input = BufferUsage {
            byte_count: frame_bytes.saturating_sub(UNCHARGED_BYTES),
            progress_count: session.frame_count,
        };
        let output = session.queue.get_usage();
        let missing_bytes = frame_bytes.saturating_sub(session.input.len());
        (SessionUsage { input, output }, missing_bytes)
    }

    /// Continues blocked writes, and appends the sessions that have input to `ids`. The caller must
    /// pass each of them to [`Self::read_items`] or [`Self::defer_session`].
    pub fn poll_sockets(&mut self, ids: &mut impl Extend<u64>) {
        self.collect_events();
        ids.extend(self.ready_ids.drain(..));
    }

    /// Makes the next [`Self::poll_sockets`] return a session that still has input. TCP stops the
    /// peer meanwhile.
    pub fn defer_session(&mut self, id: u64) {
        if self.sessions.contains_key(&id) {
            self.ready_ids.push(id);
        }
    }

    /// Reads the session's socket once. After an error, the caller must close the session.
    pub fn read_items(&mut self, id: u64) -> Result<Received<Input>, Status> {
        self.read_limited(id, READ_BYTES)
    }

    /// Like [`Self::read_items`], for at most `max_bytes` or the rest of the incomplete frame.
    pub(super) fn read_limited(
        &mut self,
        id: u64,
        max_bytes: usize,
    ) -> Result<Received<Input>, Status> {
        let session = (self.sessions.get_mut(&id))
            .ok_or_else(|| Status::unavailable("the session was closed"))?;
        if let Some(status) = session.failure.take() {
            return Err(status);
        }
        let (input, mut items) = (&mut session.input, Vec::new());
        let initial_bytes = input.len();
        // With the length of the next frame, consecutive large frames need no copy.
        let missing_bytes =
            read_frame_size(input)?.map_or(0, |size| size + LENGTH_BYTES - initial_bytes);
        let scratch = &mut self.scratch[..max_bytes.min(READ_BYTES)];
        let read = session.socket.read_bytes(scratch, input, missing_bytes);
        let byte_count = input.len() - initial_bytes;
        let mut summary = InputSummary::default();
        let result = decode_input(input, &mut items, &mut summary);
        session.socket.accepts_packed_frames |= summary.has_packed_frame;
        match result.and(read.map_err(convert_read_error)) {
            // A write has failed, and the peer has sent no cause.
            Ok(false) if session.is_closing && byte_count == 0 => {
                session.failure = Some(Status::unavailable("the connection failed"))
            }
            Ok(has_more) => session.is_ready = has_more || session.is_closing,
            Err(status) => session.failure = Some(status),
        }
        session.frame_count += items.len() as u64;
        if !items.is_empty() {
            session.input_time = None;
        }
        let mut has_slow_frame = false;
        if byte_count > 0 && !session.input.is_empty() {
            let now = Instant::now();
            let input_time = session.input_time.get_or_insert(now);
            if now - *input_time >= SLOW_FRAME_INTERVAL {
                (*input_time, has_slow_frame) = (now, true);
            }
        }
        Ok(Received {
            items,
            has_slow_frame,
            byte_count: byte_count + summary.expansion_bytes,
            has_more: session.is_ready,
        })
    }

    /// Returns whether [`Self::poll_sockets`] is known to have a session.
    pub fn has_ready_sessions(&self) -> bool {
        !self.ready_ids.is_empty()
    }

    /// Waits for input on a session that has none yet, and continues blocked writes meanwhile.
    /// Cancel-safe.
    pub async fn wait_for_input(&mut self) {
        let ready_count = self.ready_ids.len();
        while self.ready_ids.len() == ready_count {
            let Some(poller) = &self.poller else {
                return std::future::pending().await;
            };
            let registration = self.registration.get_or_insert_with(|| {
                let interest = tokio::io::Interest::READABLE;
                // SAFETY: `poller` is never replaced, and is dropped after `registration`.
                unsafe { AsyncFd::register_with_interest(poller.as_raw_fd(), interest) }
                    .expect("the runtime accepts one more descriptor")
            });
            match registration.readable().await {
                Ok(mut guard) => guard.clear_ready(),
                // The runtime is shutting down.
                Err(_) => std::future::pending().await,
            }
            self.collect_events();
        }
    }

    /// Keeps packets from waking the runtime until the next [`Self::wait_for_input`].
    pub fn suspend_wakeups(&mut self) {
        self.registration = None;
    }

    fn register_socket(&mut self, id: u64, socket: &Socket) -> io::Result<()> {
        let poller = match &self.poller {
            Some(poller) => poller,
            None => self.poller.insert(Poll::new()?),
        };
        let (source, interests) = (socket.as_raw_fd(), Interest::READABLE | Interest::WRITABLE);
        (poller.registry()).register(&mut SourceFd(&source), Token(id as usize), interests)
    }

    fn collect_events(&mut self) {
        while let Some(poller) = &mut self.poller {
            let result = poller.poll(&mut self.events, Some(Duration::ZERO));
            let mut event_count = 0;
            for event in &self.events {
                event_count += 1;
                let id = event.token().0 as u64;
                let Some(session) = self.sessions.get_mut(&id) else {
                    continue;
                };
                if event.is_writable() && session.is_write_blocked {
                    session.write_output(&mut self.large_buffer);
                }
                session.is_closing |= event.is_read_closed() || event.is_error();
                if (event.is_readable() || session.is_closing)
                    && !mem::replace(&mut session.is_ready, true)
                {
                    self.ready_ids.push(id);
                }
            }
            let is_interrupted = result.is_err_and(|error| error.kind() == ErrorKind::Interrupted);
            if event_count < MAX_EVENT_COUNT && !is_interrupted {
                return;
            }
        }
    }
}

fn convert_read_error(error: io::Error) -> Status {
    match error.kind() {
        ErrorKind::UnexpectedEof => Status::unavailable("the peer ended the session"),
        _ => Status::unavailable(format!("the connection failed: {error}")),
    }
}

fn get_encoding(socket: &Socket) -> FrameEncoding {
    match (socket.accepts_packed_frames, socket.compresses_frames) {
        (false, _) => FrameEncoding::Fixed,
        (true, false) => FrameEncoding::Packed,
        (true, true) => FrameEncoding::Compressed,
    }
}
