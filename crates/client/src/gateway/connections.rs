//! Chooses a gateway, notices when it has stopped, and repeats calls at the next one.
//!
//! Any byte proves that a gateway is alive, but only a result proves that it can serve a timeline.

use std::convert::Infallible;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::{BoxFuture, Shared, WeakShared};
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt, future};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use tonic::transport::Channel;
use tonic::{Response, Status, Streaming};
use walbroker_core::{Backoff, TimelineId};
use walbroker_proto::gateway::{Failure, HEARTBEAT_INTERVAL, Reason};
use walbroker_proto::v1::gateway_client::GatewayClient as GrpcClient;
use walbroker_proto::v1::{DescribeTimelineRequest, PingRequest};
use walbroker_proto::{MAX_UNREAD_STREAM_COUNT, Transport, TransportError};

use crate::ClientError;
use crate::clock::compute_deadline;

/// A gateway is pinged once a call has waited for this long without any byte from it.
const PING_DELAY: Duration = HEARTBEAT_INTERVAL.saturating_add(Duration::from_millis(20));
/// The subscribers of idle timelines must not keep a gateway busy.
const IDLE_PING_INTERVAL: Duration = Duration::from_secs(2);
/// After this long without the answer, the client moves to a gateway that answers. Each move costs
/// an election for every timeline, so the timeout doubles with moves that follow each other.
const MIN_PING_TIMEOUT: Duration = Duration::from_millis(100);
const PING_TIMEOUT_RESET_DELAY: Duration = Duration::from_secs(30);
/// After this long, the client reconnects although no other gateway answers.
const MAX_PING_TIMEOUT: Duration = Duration::from_secs(5);
/// Each step of [`Connections::compare_gateways`] gives the current gateway this long to answer.
const COMPARISON_STEP: Duration = Duration::from_secs(1);
/// Limits the handshakes of a client whose calls keep failing.
const MIN_CONNECTION_AGE: Duration = Duration::from_secs(1);

pub(super) const RETRY_BACKOFF: Backoff =
    Backoff::new(Duration::from_millis(2), Duration::from_millis(200));

pub(super) type Stub = GrpcClient<Channel>;

/// One connection to a gateway. A failed one is replaced, not repaired.
pub(super) struct Connection {
    index: usize,
    address: String,
    pub(super) stub: Stub,
    creation_time: Instant,
    /// When the last byte arrived, or a ping ended.
    response_time: Arc<Mutex<Instant>>,
    /// All waiting calls share one ping. Any of them drives it, because the others may not be polled.
    ping: Mutex<Option<WeakShared<BoxFuture<'static, ()>>>>,
    /// Why the client has given it up, which ends its calls.
    end_cause: OnceLock<&'static str>,
    /// For reads and subscriptions, which could take all streams or the whole window of this connection.
    /// Each call holds one reference.
    stream_connections: Mutex<Vec<Arc<Connection>>>,
}

impl Connection {
    fn new(
        transport: &Transport,
        index: usize,
        address: String,
    ) -> Result<Arc<Self>, TransportError> {
        let response_time = Arc::new(Mutex::new(Instant::now()));
        let input_time = response_time.clone();
        let record_input = move || *input_time.lock() = Instant::now();
        Ok(Arc::new(Self {
            index,
            stub: Stub::new(transport.create_observed_gateway_channel(&address, record_input)?),
            address,
            creation_time: Instant::now(),
            response_time,
            ping: Mutex::default(),
            end_cause: OnceLock::new(),
            stream_connections: Mutex::default(),
        }))
    }

    fn record_response(&self) {
        *self.response_time.lock() = Instant::now();
    }

    fn get_ping_time(&self) -> Instant {
        *self.response_time.lock() + PING_DELAY
    }

    /// Returns whether the gateway is reachable. It may have refused the call.
    async fn send_ping(&self) -> bool {
        let result = self.stub.clone().ping(PingRequest {}).await;
        !result.is_err_and(|status| is_connection_failure(&status))
    }

    /// Succeeds only if the gateway reaches a quorum of the replicas of `timeline`.
    async fn probe_timeline(&self, timeline: TimelineId) -> Result<(), Failure> {
        let (mut stub, timeline) = (self.stub.clone(), timeline.to_string());
        stub.describe_timeline(DescribeTimelineRequest { timeline })
            .await?;
        Ok(())
    }

    pub(super) fn find_end_cause(&self) -> Option<Failure> {
        let cause = self.end_cause.get()?;
        Some(self.describe_failure(Failure::new(Reason::Unavailable, cause)))
    }

    /// Names this gateway in a failure that another one might not have.
    pub(super) fn describe_failure(&self, failure: impl Into<Failure>) -> Failure {
        let mut failure = failure.into();
        if failure.reason.is_transient() {
            failure.message = format!("gateway {}: {}", self.address, failure.message);
        }
        failure
    }
}

fn is_connection_failure(status: &Status) -> bool {
    std::error::Error::source(status).is_some()
}

pub(super) struct Connections {
    transport: Transport,
    connections: Mutex<Vec<Arc<Connection>>>,
    /// All calls start there, because a timeline that changes its gateway needs an election.
    current_index: AtomicUsize,
    /// With the time of the last move.
    ping_timeout: Mutex<(Duration, Instant)>,
    /// When the last comparison of the gateways started.
    comparison_time: Mutex<Instant>,
}

impl Connections {
    pub(super) fn new(
        transport: Transport,
        addresses: impl Iterator<Item = String>,
    ) -> Result<Self, ClientError> {
        let connect = |(index, address): (_, String)| {
            Connection::new(&transport, index, address.trim().to_owned())
        };
        let connections = Result::<Vec<_>, _>::from_iter(addresses.enumerate().map(connect))?;
        if connections.is_empty() {
            let message = "the list of gateway addresses is empty";
            return Err(ClientError::Gateway(Failure::new(
                Reason::InvalidArgument,
                message,
            )));
        }
        Ok(Self {
            transport,
            connections: Mutex::new(connections),
            current_index: AtomicUsize::new(0),
            ping_timeout: Mutex::new((MIN_PING_TIMEOUT, Instant::now())),
            comparison_time: Mutex::new(Instant::now()),
        })
    }

    /// Returns the gateway that follows the current one by `offset`.
    pub(super) fn get_connection(&self, offset: usize) -> Arc<Connection> {
        let connections = self.connections.lock();
        connections[(self.current_index.load(Relaxed) + offset) % connections.len()].clone()
    }

    /// Like [`Self::get_connection`], for a call whose responses may stay unread.
    fn get_stream_connection(&self, offset: usize) -> Arc<Connection> {
        let primary = self.get_connection(offset);
        let mut connections = primary.stream_connections.lock();
        let has_capacity = |it: &&Arc<_>| Arc::strong_count(it) < MAX_UNREAD_STREAM_COUNT;
        connections
            .iter()
            .find(has_capacity)
            .cloned()
            .unwrap_or_else(|| {
                let connection = self.create_connection(&primary);
                connections.push(connection.clone());
                connection
            })
    }

    /// Returns a new connection to the gateway of `other`.
    fn create_connection(&self, other: &Connection) -> Arc<Connection> {
        Connection::new(&self.transport, other.index, other.address.clone())
            .expect("the address was valid before")
    }

    /// Gives later calls a new connection to the address of `failed`, for which a load balancer or a
    /// name can select another gateway. Calls in progress keep theirs.
    fn renew_connection(&self, failed: &Connection) {
        let primary = &mut self.connections.lock()[failed.index];
        if primary.creation_time <= failed.creation_time
            && primary.creation_time.elapsed() >= MIN_CONNECTION_AGE
        {
            *primary = self.create_connection(failed);
        }
    }

    /// Makes the next gateway the current one, unless another call has already left `connection`.
    pub(super) fn leave_gateway(&self, connection: &Connection) {
        self.renew_connection(connection);
        let next_index = (connection.index + 1) % self.connections.lock().len();
        _ = self
            .current_index
            .compare_exchange(connection.index, next_index, Relaxed, Relaxed);
    }

    /// Completes once the client has given `connection` up, as it does when no byte arrives. The checks
    /// become rarer as the wait goes on, up to `max_interval`. Cancel-safe.
    pub(super) async fn wait_for_silence(
        self: &Arc<Self>,
        connection: &Arc<Connection>,
        max_interval: Duration,
    ) -> Failure {
        let start_time = Instant::now();
        sleep(PING_DELAY).await;
        loop {
            sleep(max_interval.min(start_time.elapsed() / 4)).await;
            sleep_until(connection.get_ping_time()).await;
            if connection.end_cause.get().is_none() && Instant::now() >= connection.get_ping_time()
            {
                self.share_ping(connection).await;
            }
            if let Some(failure) = connection.find_end_cause() {
                return failure;
            }
        }
    }

    /// Returns the pending ping of `connection`, or starts one. It ends with an answer or a replacement.
    fn share_ping(
        self: &Arc<Self>,
        connection: &Arc<Connection>,
    ) -> Shared<BoxFuture<'static, ()>> {
        let mut slot = connection.ping.lock();
        let last_ping = slot.as_ref().and_then(WeakShared::upgrade);
        if let Some(ping) = last_ping.filter(|ping| ping.peek().is_none()) {
            return ping;
        }
        let (connections, connection) = (self.clone(), connection.clone());
        let ping = async move {
            tokio::select! {
                biased;
                // If the connection is broken, its calls fail by themselves.
                _ = connection.send_ping() => connection.record_response(),
                index = connections.find_replacement(&connection) => {
                    connections.replace_connection(&connection, index, "no answer to a ping")
                }
            }
        };
        let ping = ping.boxed().shared();
        *slot = ping.downgrade();
        ping
    }

    /// Waits until `connection` has received no byte for the ping timeout, nor before another gateway's
    /// answer. A client that is itself paused or cut off thus stays where it is.
    async fn find_replacement(&self, connection: &Connection) -> usize {
        let (mut ping_timeout, move_time) = *self.ping_timeout.lock();
        if move_time.elapsed() >= PING_TIMEOUT_RESET_DELAY {
            ping_timeout = MIN_PING_TIMEOUT;
        }
        let answers_ping = |other: Arc<Connection>| async move {
            other.index != connection.index && other.send_ping().await
        };
        loop {
            let ping_time = connection.get_ping_time();
            let is_silent = || connection.get_ping_time() == ping_time;
            sleep_until(ping_time.max(Instant::now()) + ping_timeout).await;
            if !is_silent() {
                continue;
            }
            let index = self.find_gateway(answers_ping).await;
            if is_silent() {
                *self.ping_timeout.lock() =
                    (MAX_PING_TIMEOUT.min(2 * ping_timeout), Instant::now());
                return index.unwrap_or(connection.index);
            }
        }
    }

    /// Returns the index of the first gateway that passes `check` within [`MAX_PING_TIMEOUT`].
    async fn find_gateway<F: Future<Output = bool>>(
        &self,
        check: impl Fn(Arc<Connection>) -> F,
    ) -> Option<usize> {
        let connections = self.connections.lock().clone();
        let checks = FuturesUnordered::new();
        for (index, connection) in connections.into_iter().enumerate() {
            checks.push(check(connection).map(move |is_ok| is_ok.then_some(index)));
        }
        let mut indexes = checks.filter_map(future::ready).chain(stream::pending());
        let index = tokio::time::timeout(MAX_PING_TIMEOUT, indexes.next()).await;
        index.ok().flatten()
    }

    /// Ends the calls of `failed`, and continues at the gateway `next_index`.
    fn replace_connection(&self, failed: &Connection, next_index: usize, cause: &'static str) {
        let primary = &mut self.connections.lock()[failed.index];
        if primary.creation_time <= failed.creation_time {
            *primary = self.create_connection(failed);
        }
        _ = self
            .current_index
            .compare_exchange(failed.index, next_index, Relaxed, Relaxed);
        _ = failed.end_cause.set(cause);
    }

    /// Gives `connection` up if another gateway reaches a quorum of `timeline`, and its own does not. A
    /// timeline whose replicas are down thus moves no other.
    pub(super) async fn compare_gateways(&self, connection: &Connection, timeline: TimelineId) {
        let own_answer = async {
            let is_unavailable = |failure: Failure| failure.reason == Reason::Unavailable;
            while (connection.probe_timeline(timeline).await).is_err_and(is_unavailable) {
                sleep(COMPARISON_STEP / 4).await;
            }
        };
        let replacement = async {
            // On a slow link, the ping and the probe wait behind the same bytes.
            connection.send_ping().await;
            sleep(COMPARISON_STEP).await;
            self.renew_connection(connection);
            let has_quorum = |other: Arc<Connection>| async move {
                other.probe_timeline(timeline).await.is_ok()
            };
            let index = self.find_gateway(has_quorum).await;
            // At the end of an outage, any gateway may answer first.
            sleep(COMPARISON_STEP).await;
            index
        };
        tokio::select! {
            biased;
            () = own_answer => {}
            index = replacement => if let Some(index) = index {
                let cause = "it reaches no quorum of a timeline that another gateway serves";
                self.replace_connection(connection, index, cause);
            }
        }
    }

    /// Compares the gateways for a call that has no result yet, and never completes. All calls together
    /// start one comparison per step.
    async fn watch_call(
        &self,
        connection: &Connection,
        timeline: Option<TimelineId>,
    ) -> Infallible {
        let Some(timeline) = timeline else {
            return future::pending().await;
        };
        loop {
            sleep(COMPARISON_STEP).await;
            if self.comparison_time.lock().elapsed() >= COMPARISON_STEP {
                *self.comparison_time.lock() = Instant::now();
                self.compare_gateways(connection, timeline).await;
            }
        }
    }

    fn add_tls_hint(&self, status: Status) -> Failure {
        let hint = self.transport.find_tls_hint(&status);
        let mut failure = Failure::from(status);
        failure.message.extend(hint);
        failure
    }

    /// Waits for `response` while its gateway is alive. After a transient failure, `offset` selects the
    /// next gateway.
    async fn wait_for_response<T>(
        self: &Arc<Self>,
        connection: &Arc<Connection>,
        offset: &mut usize,
        response: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Failure> {
        let (failure, has_answered) = tokio::select! {
            biased;
            result = response => match result {
                Ok(response) => return Ok(response),
                Err(status) => {
                    let has_answered = !is_connection_failure(&status);
                    if !has_answered {
                        self.leave_gateway(connection);
                    }
                    (connection.describe_failure(self.add_tls_hint(status)), has_answered)
                }
            },
            failure = self.wait_for_silence(connection, IDLE_PING_INTERVAL) => (failure, false),
        };
        if failure.reason == Reason::Unavailable {
            self.renew_connection(connection);
        }
        // The gateway may be cut off from the replicas, or they may be down. Only this call moves.
        *offset += usize::from(has_answered || *offset > 0);
        Err(failure)
    }

    /// Repeats a call until it succeeds, fails permanently, or has failed for `timeout`. Returns the
    /// response and its connection. `timeline` is the one whose replicas the call needs.
    pub(super) async fn repeat_call<T, F: Future<Output = Result<Response<T>, Status>>>(
        self: &Arc<Self>,
        timeline: Option<TimelineId>,
        timeout: Duration,
        start_call: impl Fn(Stub) -> F,
    ) -> Result<(Arc<Connection>, T), Failure> {
        self.repeat_call_on(Self::get_connection, &mut 0, timeline, timeout, start_call)
            .await
    }

    async fn repeat_call_on<T, F: Future<Output = Result<Response<T>, Status>>>(
        self: &Arc<Self>,
        get_connection: fn(&Self, usize) -> Arc<Connection>,
        offset: &mut usize,
        timeline: Option<TimelineId>,
        timeout: Duration,
        start_call: impl Fn(Stub) -> F,
    ) -> Result<(Arc<Connection>, T), Failure> {
        let (deadline, mut backoff) = (compute_deadline(timeout), RETRY_BACKOFF);
        loop {
            let connection = get_connection(self, *offset);
            let call = start_call(connection.stub.clone());
            let result = tokio::select! {
                biased;
                result = self.wait_for_response(&connection, offset, call) => result,
                never = self.watch_call(&connection, timeline) => match never {},
            };
            match result {
                Ok(response) => return Ok((connection, response.into_inner())),
                Err(failure) if !failure.reason.is_transient() => return Err(failure),
                Err(failure) if Instant::now() >= deadline => {
                    // No comparison has moved the client, so the next call would fail here too.
                    if timeline.is_none() && failure.reason == Reason::Unavailable {
                        self.leave_gateway(&connection);
                    }
                    return Err(failure);
                }
                Err(_) => sleep(backoff.next_delay()).await,
            }
        }
    }

    /// Yields the responses of a streaming call, and continues it at another gateway after a
    /// failure. `advance_request` makes `request` ask for what follows a response.
    pub(super) fn resume_stream<R, T, F>(
        self: &Arc<Self>,
        timeline: TimelineId,
        timeout: Duration,
        request: R,
        start_call: fn(Stub, R) -> F,
        advance_request: fn(&mut R, &T),
    ) -> BoxStream<'static, Result<T, Failure>>
    where
        R: Clone + Send + Sync + 'static,
        T: Send + 'static,
        F: Future<Output = Result<Response<Streaming<T>>, Status>> + Send + 'static,
    {
        let state = (self.clone(), request, 0, None);
        let responses = stream::try_unfold(
            state,
            move |(connections, mut request, mut offset, mut call)| async move {
                let (mut deadline, mut backoff) = (None, RETRY_BACKOFF);
                loop {
                    let (connection, mut responses): (_, Streaming<T>) = match call.take() {
                        Some(call) => call,
                        None => {
                            connections
                                .repeat_call_on(
                                    Self::get_stream_connection,
                                    &mut offset,
                                    Some(timeline),
                                    timeout,
                                    |stub| start_call(stub, request.clone()),
                                )
                                .await?
                        }
                    };
                    match connections
                        .wait_for_response(&connection, &mut offset, responses.message())
                        .await
                    {
                        Ok(None) => return Ok(None),
                        Ok(Some(response)) => {
                            advance_request(&mut request, &response);
                            return Ok(Some((
                                response,
                                (connections, request, offset, Some((connection, responses))),
                            )));
                        }
                        Err(failure) => {
                            let deadline =
                                *deadline.get_or_insert_with(|| compute_deadline(timeout));
                            if !failure.reason.is_transient() || Instant::now() >= deadline {
                                return Err(failure);
                            }
                        }
                    }
                    sleep(backoff.next_delay()).await;
                }
            },
        );
        responses.boxed()
    }
}
