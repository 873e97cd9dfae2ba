//! Writes any number of timelines over one `AppendSession`.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{AbortHandle, Abortable, BoxFuture, OptionFuture};
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, Sleep, sleep};
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;
use walbroker_client_core::writer::{WriterError, WriterEvent};
use walbroker_core::{Backoff, Lsn, Term, TimelineId};
use walbroker_proto::gateway::{Failure, Reason};
use walbroker_proto::v1::{AppendBatch, AppendResults, OpenTimelineRequest, OpenTimelineResponse};

use super::buffer::AppendBuffer;
use super::connections::{Connection, Connections, RETRY_BACKOFF};
use crate::{ClientError, MAX_APPEND_BYTES};

/// Leaves most of a connection's streams to pings and reads.
const MAX_CONCURRENT_OPENINGS: usize = 1024;
/// An opening that fails for this long reports its cause, and lets others take their turn.
const OPENING_TURN: Duration = Duration::from_secs(1);
/// A gateway that has committed nothing for this long may be cut off from the log nodes.
const NO_COMMIT_TIMEOUT: Duration = Duration::from_secs(2);
/// On a slow link, a batch with this much data can take longer than a ping may.
const LARGE_BATCH_BYTES: usize = 16 << 10;
const MAX_QUEUED_BATCHES: usize = 2;

type OpeningResult = (TimelineId, Result<OpenTimelineResponse, Failure>);

struct Session {
    connection: Arc<Connection>,
    requests: mpsc::Sender<AppendBatch>,
    responses: BoxStream<'static, Result<AppendResults, Status>>,
    /// Present while results are pending.
    silence: Option<BoxFuture<'static, Failure>>,
    /// Of the last commit, or else of the start.
    commit_time: Instant,
    /// Of the last search for a stalled timeline.
    search_time: Instant,
    /// Present while the gateways are compared for such a timeline.
    comparison: Option<BoxFuture<'static, ()>>,
}

/// Precedes each large batch with an empty one, for which the gateway sends heartbeats meanwhile.
fn announce_large_batches(batches: mpsc::Receiver<AppendBatch>) -> impl Stream<Item = AppendBatch> {
    ReceiverStream::new(batches).flat_map(|batch| {
        let byte_count: usize = batch.appends.iter().map(|append| append.data.len()).sum();
        let is_large = byte_count >= LARGE_BATCH_BYTES;
        stream::iter(is_large.then(AppendBatch::default)).chain(stream::once(async move {
            if is_large {
                // Otherwise both would share an HTTP/2 frame, which the gateway sees only as a whole.
                tokio::task::yield_now().await;
            }
            batch
        }))
    })
}

/// [`crate::BatchWriter`] through a gateway. It makes progress only inside [`Self::next_events`], and
/// repeats what has failed for a transient cause.
pub struct GatewayWriter {
    connections: Arc<Connections>,
    buffer: AppendBuffer,
    session: Option<Session>,
    openings: FuturesUnordered<Abortable<BoxFuture<'static, OpeningResult>>>,
    opening_handles: FxHashMap<TimelineId, AbortHandle>,
    opening_permits: Arc<Semaphore>,
    /// Ends the wait of the next session, or of the delayed timelines.
    retry_timer: Option<Pin<Box<Sleep>>>,
    backoff: Backoff,
    /// The last transient failure of a session or an opening.
    last_failure: Arc<Mutex<Option<Failure>>>,
    events: Vec<(TimelineId, WriterEvent)>,
}

impl GatewayWriter {
    pub(super) fn new(connections: Arc<Connections>) -> Self {
        Self {
            connections,
            buffer: AppendBuffer::default(),
            session: None,
            openings: FuturesUnordered::new(),
            opening_handles: FxHashMap::default(),
            opening_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_OPENINGS)),
            retry_timer: None,
            backoff: RETRY_BACKOFF,
            last_failure: Arc::default(),
            events: Vec::new(),
        }
    }

    /// Starts an opening that fences every earlier writer, and ends in `Opened` or `Failed`. It has
    /// no timeout: see [`Self::explain_delay`].
    pub fn open_timeline(&mut self, timeline: TimelineId) {
        self.close_timeline(timeline);
        let (connections, permits) = (self.connections.clone(), self.opening_permits.clone());
        let last_failure = self.last_failure.clone();
        let opening = async move {
            // Each attempt is conditional, so one that a paused gateway executes later fences nobody.
            let mut previous_term = 0;
            loop {
                let _permit = permits.acquire().await;
                let call = connections.repeat_call(
                    Some(timeline),
                    OPENING_TURN,
                    move |mut stub| async move {
                        let (timeline, previous_term) = (timeline.to_string(), Some(previous_term));
                        stub.open_timeline(OpenTimelineRequest {
                            timeline,
                            previous_term,
                        })
                        .await
                    },
                );
                match call.await {
                    Err(Failure {
                        reason: Reason::Fenced,
                        term: Some(term),
                        ..
                    }) => previous_term = previous_term.max(term.0),
                    Err(failure) if failure.reason.is_transient() => {
                        *last_failure.lock() = Some(failure)
                    }
                    result => return (timeline, result.map(|(_, response)| response)),
                }
            }
        };
        let (handle, registration) = AbortHandle::new_pair();
        self.opening_handles.insert(timeline, handle);
        self.openings
            .push(Abortable::new(opening.boxed(), registration));
    }

    /// Forgets `timeline`, and its events that were not yet returned. Its uncommitted appends may or
    /// may not end up in the log.
    pub fn close_timeline(&mut self, timeline: TimelineId) {
        if let Some(handle) = self.opening_handles.remove(&timeline) {
            handle.abort();
        }
        self.buffer.remove_timeline(timeline);
        self.events.retain(|event| event.0 != timeline);
    }

    /// Returns whether the buffer accepts `byte_count` more bytes for `timeline`. It holds 8 MiB of
    /// uncommitted bytes per timeline and 96 MiB in all, which one append may exceed.
    pub fn has_capacity(&self, timeline: TimelineId, byte_count: usize) -> bool {
        self.buffer.has_capacity(timeline, byte_count)
    }

    /// Queues `data` and returns the LSN at which it ends. It is durable once a `Committed` event
    /// reaches that LSN. After an error, no byte of `data` is in the log.
    pub fn append_data(&mut self, timeline: TimelineId, data: Bytes) -> Result<Lsn, ClientError> {
        if data.len() > MAX_APPEND_BYTES {
            return Err(ClientError::AppendTooLarge(data.len()));
        }
        if !self.has_capacity(timeline, data.len()) {
            return Err(ClientError::BufferFull(timeline));
        }
        self.buffer
            .append_data(timeline, data)
            .ok_or(ClientError::NotOpen(timeline))
    }

    /// Returns the uncommitted bytes of all timelines.
    pub fn get_buffered_bytes(&self) -> u64 {
        self.buffer.get_buffered_bytes()
    }

    pub(crate) fn has_buffered_bytes(&self, timeline: TimelineId) -> bool {
        self.buffer.get_timeline_bytes(timeline) > 0
    }

    /// Returns why `timeline` does not open or commit.
    pub fn explain_delay(&self, timeline: TimelineId) -> Failure {
        let failure = self.buffer.find_failure(timeline).cloned();
        failure
            .or(self.last_failure.lock().clone())
            .unwrap_or_else(|| {
                Failure::new(
                    Reason::Unavailable,
                    format_args!("the gateway has no result for timeline {timeline} yet"),
                )
            })
    }

    /// Sends, receives and reconnects until there is at least one event. Cancel-safe.
    pub async fn next_events(&mut self) -> Vec<(TimelineId, WriterEvent)> {
        while self.events.is_empty() {
            self.wait_for_input().await;
        }
        self.take_events()
    }

    /// Returns the events so far, of which there may be none.
    pub fn take_events(&mut self) -> Vec<(TimelineId, WriterEvent)> {
        std::mem::take(&mut self.events)
    }

    /// Sends what is due, and waits for one input. Cancel-safe.
    pub async fn wait_for_input(&mut self) {
        self.send_appends();
        let (responses, silence, comparison, requests) = match &mut self.session {
            Some(session) => (
                Some(session.responses.next()),
                session.silence.as_mut(),
                session.comparison.as_mut(),
                Some(&session.requests),
            ),
            None => (None, None, None, None),
        };
        let requests = requests.filter(|_| self.buffer.has_unsent_timelines());
        // A permit is not used here, but shows that the next step can send.
        let capacity = requests.map(|requests| requests.reserve().map(|permit| permit.is_ok()));
        tokio::select! {
            Some(response) = OptionFuture::from(responses) => self.handle_response(response),
            Some(failure) = OptionFuture::from(silence) => self.end_session(failure),
            Some(()) = OptionFuture::from(comparison) => self.finish_comparison(),
            Some(true) = OptionFuture::from(capacity) => {}
            Some(result) = self.openings.next() => self.finish_openings(result.ok()),
            Some(()) = OptionFuture::from(self.retry_timer.as_mut()) => {
                self.retry_timer = None;
                self.buffer.release_delayed_timelines();
            }
            else => std::future::pending().await,
        }
    }

    fn send_appends(&mut self) {
        if self.session.is_none()
            && self.retry_timer.is_none()
            && self.buffer.has_unsent_timelines()
        {
            self.session = Some(self.start_session());
        }
        let Some(session) = &mut self.session else {
            return;
        };
        while self.buffer.has_unsent_timelines()
            && let Ok(permit) = session.requests.try_reserve()
        {
            permit.send(self.buffer.take_batch());
        }
        if !self.buffer.is_awaiting_results() {
            session.silence = None;
        } else if session.silence.is_none() {
            let (connections, connection) = (self.connections.clone(), session.connection.clone());
            let silence = async move {
                connections
                    .wait_for_silence(&connection, Duration::ZERO)
                    .await
            };
            session.silence = Some(silence.boxed());
        }
    }

    fn start_session(&self) -> Session {
        let connection = self.connections.get_connection(0);
        let (requests, receiver) = mpsc::channel(MAX_QUEUED_BATCHES);
        let mut stub = connection.stub.clone();
        let call = async move {
            let response = stub
                .append_session(announce_large_batches(receiver))
                .await?;
            Ok::<_, Status>(response.into_inner())
        };
        Session {
            connection,
            requests,
            responses: stream::once(call).try_flatten().boxed(),
            silence: None,
            commit_time: Instant::now(),
            search_time: Instant::now(),
            comparison: None,
        }
    }

    fn handle_response(&mut self, response: Option<Result<AppendResults, Status>>) {
        let session = self
            .session
            .as_mut()
            .expect("the response is the session's");
        let results =
            match response.unwrap_or_else(|| Err(Status::unavailable("the session has ended"))) {
                Ok(results) => results,
                Err(status) => {
                    let failure = session.connection.describe_failure(status);
                    return self.end_session(failure);
                }
            };
        let mut outcomes = self.buffer.handle_results(results);
        if !outcomes.events.is_empty() {
            (session.commit_time, self.backoff) = (Instant::now(), RETRY_BACKOFF);
            *self.last_failure.lock() = None;
        }
        if session.comparison.is_none() && session.search_time.elapsed() >= NO_COMMIT_TIMEOUT {
            session.search_time = Instant::now();
            session.comparison = self.buffer.select_stalled_timeline().map(|timeline| {
                let (connections, connection) =
                    (self.connections.clone(), session.connection.clone());
                async move { connections.compare_gateways(&connection, timeline).await }.boxed()
            });
        }
        let is_cut_off =
            outcomes.has_unavailable_timeline && session.commit_time.elapsed() >= NO_COMMIT_TIMEOUT;
        self.events.append(&mut outcomes.events);
        for (timeline, failure) in outcomes.failures {
            self.report_failure(timeline, failure);
        }
        if is_cut_off {
            let failure = Failure::new(Reason::Unavailable, "it commits nothing");
            let connection = &self.session.as_ref().expect("it has not ended").connection;
            self.end_session(connection.describe_failure(failure));
        } else if self.buffer.has_delayed_timelines() && self.retry_timer.is_none() {
            self.retry_timer = Some(Box::pin(sleep(self.backoff.next_delay())));
        }
    }

    fn finish_comparison(&mut self) {
        let session = self.session.as_mut().expect("it has the comparison");
        session.comparison = None;
        if let Some(failure) = session.connection.find_end_cause() {
            self.end_session(failure);
        }
    }

    fn end_session(&mut self, failure: Failure) {
        let session = self.session.take().expect("a session has failed");
        tracing::debug!(%failure, "the session with a gateway has ended");
        self.connections.leave_gateway(&session.connection);
        self.buffer.restart_session();
        *self.last_failure.lock() = Some(failure);
        self.retry_timer = Some(Box::pin(sleep(self.backoff.next_delay())));
    }

    /// Handles `first`, and every other opening that has ended.
    fn finish_openings(&mut self, first: Option<OpeningResult>) {
        let mut results = Vec::from_iter(first);
        while let Some(Some(result)) = self.openings.next().now_or_never() {
            results.extend(result.ok());
        }
        for (timeline, result) in results {
            self.opening_handles.remove(&timeline);
            match result {
                Ok(OpenTimelineResponse { term, end_lsn }) => {
                    let (term, end_lsn) = (Term(term), Lsn(end_lsn));
                    self.buffer.add_timeline(timeline, term, end_lsn);
                    self.events
                        .push((timeline, WriterEvent::Opened { term, end_lsn }));
                }
                Err(failure) => self.report_failure(timeline, failure),
            }
        }
    }

    fn report_failure(&mut self, timeline: TimelineId, failure: Failure) {
        let error = match (failure.reason, failure.term) {
            (Reason::Fenced, Some(term)) => WriterError::Fenced { term },
            (Reason::Sealed, _) => WriterError::Sealed,
            (reason, _) => WriterError::Gateway {
                reason: reason.get_name(),
                message: failure.message,
            },
        };
        self.events.push((timeline, WriterEvent::Failed(error)));
    }
}
