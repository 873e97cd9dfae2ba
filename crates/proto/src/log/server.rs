//! The log node's end of a session: authenticates it and turns it into events.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::StreamExt;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tonic::{Code, Status, Streaming};
use walbroker_core::protocol::{Hello, Request, Response, SessionError, SessionRole};

use super::opening::{HELLO_TIMEOUT, create_hello_timeout_status};
use super::queue::create_queue;
use super::session_memory::UNCHARGED_BYTES;
use super::{BatchItem, BatchSender, Convert, MAX_MESSAGE_BYTES};
use crate::v1::log_server::{Log, LogServer};
use crate::v1::{LogRequestBatch, LogResponseBatch};
use crate::{Routes, SessionRequests, Transport, create_stream_response};

/// The limit on the bytes in one [`SessionEvents`]. At the limit, each session queues one more batch
/// and stops reading, and HTTP/2 flow control stops its sender.
const MAX_EVENT_BYTES: usize = 8 << 20;

/// What an event counts toward [`MAX_EVENT_BYTES`] besides its requests.
const EVENT_OVERHEAD_BYTES: usize = 128;

/// The sessions that have received more of a slow message since the event loop last took them.
pub(super) type SlowSessions = Arc<Mutex<FxHashSet<u64>>>;

/// Sends the responses of one session.
pub type ResponseSender = BatchSender<Response>;

impl ResponseSender {
    /// Ends the session with the status code that `log.proto` assigns to `error`.
    pub fn refuse_session(self, error: SessionError) {
        self.close_session(convert_session_error(error));
    }
}

pub(super) fn convert_session_error(error: SessionError) -> Status {
    let code = match error {
        SessionError::WrongCluster { .. } => Code::FailedPrecondition,
        SessionError::WrongNode { .. } => Code::NotFound,
        SessionError::StaleGeneration { .. } => Code::Aborted,
        SessionError::TooManySessions { .. } => Code::ResourceExhausted,
    };
    Status::new(code, error.to_string())
}

/// Each session yields `Opened`, any number of `Requests`, and `Closed`, even if the log node
/// refused or closed it. Session numbers are never reused by one [`LogService`].
#[derive(Debug)]
pub enum SessionEvent {
    /// `hello.role` is authenticated, and narrowed to the tenant that the certificate names.
    Opened {
        session: u64,
        hello: Hello,
        responses: ResponseSender,
    },
    /// The log bytes share the batch's receive buffer: copy small ones that are kept for long.
    Requests {
        session: u64,
        requests: Vec<Request>,
    },
    Closed {
        session: u64,
    },
}

/// An event that holds its session's capacity until it is taken.
#[derive(Debug)]
pub(super) struct QueuedEvent {
    pub(super) event: SessionEvent,
    _permit: Option<OwnedSemaphorePermit>,
    /// Dropping it resumes a session that had no permit.
    _release: Option<oneshot::Sender<()>>,
}

/// The events of one class of sessions.
#[derive(Debug)]
pub struct SessionEvents {
    pub(super) receiver: mpsc::UnboundedReceiver<QueuedEvent>,
}

impl SessionEvents {
    /// Returns the next event, or `None` once the service and its sessions have ended. Cancel-safe.
    pub async fn next_event(&mut self) -> Option<SessionEvent> {
        Some(self.receiver.recv().await?.event)
    }

    /// Returns the next event if one is ready.
    pub fn try_next_event(&mut self) -> Option<SessionEvent> {
        Some(self.receiver.try_recv().ok()?.event)
    }
}

#[derive(Clone)]
struct EventSender {
    /// Bounded by the permits, and one more event of each session.
    events: mpsc::UnboundedSender<QueuedEvent>,
    capacity: Arc<Semaphore>,
}

impl EventSender {
    /// Without a `permit`, waits until `event` is taken.
    async fn send_event(
        &self,
        event: SessionEvent,
        permit: Option<OwnedSemaphorePermit>,
    ) -> Result<(), Status> {
        let (release, released) = permit.is_none().then(oneshot::channel).unzip();
        let entry = QueuedEvent {
            event,
            _permit: permit,
            _release: release,
        };
        (self.events.send(entry))
            .map_err(|_| Status::unavailable("the log node is shutting down"))?;
        if let Some(released) = released {
            _ = released.await;
        }
        Ok(())
    }
}

fn create_event_channel() -> (EventSender, SessionEvents) {
    let (events, receiver) = mpsc::unbounded_channel();
    let capacity = Arc::new(Semaphore::new(MAX_EVENT_BYTES));
    (EventSender { events, capacity }, SessionEvents { receiver })
}

/// The gRPC service of a log node and the events that it produces.
#[derive(Debug)]
pub struct LogService {
    /// For [`Transport::serve_routes`].
    pub routes: Routes,
    /// Writers and readers. A log node stops reading these while its disk is behind.
    pub client_events: SessionEvents,
    /// Consumers and peers.
    pub node_events: SessionEvents,
    pub(super) next_session: Arc<AtomicU64>,
    pub(super) slow_sessions: SlowSessions,
}

/// Creates the service of a log node that listens on `transport`.
pub fn create_log_service(transport: Transport) -> LogService {
    let (clients, client_events) = create_event_channel();
    let (nodes, node_events) = create_event_channel();
    let next_session = Arc::new(AtomicU64::new(1));
    let slow_sessions = SlowSessions::default();
    let acceptor = SessionAcceptor {
        transport,
        clients,
        nodes,
        next_session: next_session.clone(),
        slow_sessions: slow_sessions.clone(),
    };
    LogService {
        routes: Routes::new(LogServer::new(acceptor)),
        client_events,
        node_events,
        next_session,
        slow_sessions,
    }
}

struct SessionAcceptor {
    transport: Transport,
    clients: EventSender,
    nodes: EventSender,
    next_session: Arc<AtomicU64>,
    slow_sessions: SlowSessions,
}

#[tonic::async_trait]
impl Log for SessionAcceptor {
    type SessionStream = BoxStream<'static, Result<LogResponseBatch, Status>>;

    async fn session(
        &self,
        request: tonic::Request<Streaming<LogRequestBatch>>,
    ) -> Result<tonic::Response<Self::SessionStream>, Status> {
        let identity = self.transport.get_identity(&request)?;
        let mut batches = SessionRequests::new(request, MAX_MESSAGE_BYTES);
        let mut first_batch = tokio::time::timeout(HELLO_TIMEOUT, batches.message())
            .await
            .map_err(|_| create_hello_timeout_status())??
            .unwrap_or_default();
        let mut hello = Hello::from_wire(first_batch.hello.take())?;
        hello.role = self.transport.authorize_session(identity, hello.role)?;
        let events = match hello.role {
            SessionRole::Client { .. } => self.clients.clone(),
            SessionRole::Consumer { .. } | SessionRole::Peer { .. } => self.nodes.clone(),
        };
        let session = self.next_session.fetch_add(1, Ordering::Relaxed);
        let queue = create_queue::<Response>();
        let reader = SessionReader {
            session,
            batches,
            events,
            own_capacity: Arc::new(Semaphore::new(UNCHARGED_BYTES)),
            slow_sessions: self.slow_sessions.clone(),
        };
        tokio::spawn(reader.run_session(hello, first_batch, queue.sender, queue.closed));
        Ok(create_stream_response(queue.batches.boxed()))
    }
}

struct SessionReader {
    session: u64,
    batches: SessionRequests<LogRequestBatch>,
    events: EventSender,
    /// What the session may queue while others hold all of [`MAX_EVENT_BYTES`].
    own_capacity: Arc<Semaphore>,
    slow_sessions: SlowSessions,
}

impl SessionReader {
    /// Queues `event` at once. Without capacity for it, waits until the log node has taken it.
    async fn send_event(&mut self, event: SessionEvent) -> Result<(), Status> {
        let request_bytes = match &event {
            SessionEvent::Requests { requests, .. } => {
                requests.iter().map(Request::get_size_bound).sum()
            }
            SessionEvent::Opened { .. } | SessionEvent::Closed { .. } => 0,
        };
        let byte_count = MAX_EVENT_BYTES.min(EVENT_OVERHEAD_BYTES + request_bytes) as u32;
        let permit = [&self.own_capacity, &self.events.capacity]
            .into_iter()
            .find_map(|capacity| capacity.clone().try_acquire_many_owned(byte_count).ok());
        self.events.send_event(event, permit).await
    }

    async fn run_session(
        mut self,
        hello: Hello,
        first_batch: LogRequestBatch,
        responses: ResponseSender,
        closed: oneshot::Receiver<Status>,
    ) {
        let session = self.session;
        let own_handle = responses.clone_handle();
        if self
            .send_event(SessionEvent::Opened {
                session,
                hello,
                responses,
            })
            .await
            .is_err()
        {
            return;
        }
        let status = tokio::select! {
            biased;
            Ok(status) = closed => status,
            Err(status) = self.forward_requests(first_batch) => status,
        };
        tracing::debug!(session, role = ?hello.role, cause = status.message(), "session closed");
        own_handle.close_session(status);
        // The call and its memory reservation must outlive its queued requests.
        _ = self
            .events
            .send_event(SessionEvent::Closed { session }, None)
            .await;
    }

    async fn forward_requests(
        &mut self,
        mut batch: LogRequestBatch,
    ) -> Result<std::convert::Infallible, Status> {
        let session = self.session;
        loop {
            let requests = Request::decode_batch(batch)?;
            if !requests.is_empty() {
                self.send_event(SessionEvent::Requests { session, requests })
                    .await?;
            }
            batch = (self.receive_batch().await?)
                .ok_or_else(|| Status::unavailable("the client ended the session"))?;
        }
    }

    async fn receive_batch(&mut self) -> Result<Option<LogRequestBatch>, Status> {
        let progress = self.batches.progress.clone();
        loop {
            if let Some(result) = progress.await_message(self.batches.message()).await {
                return result;
            }
            self.slow_sessions.lock().insert(self.session);
        }
    }
}
