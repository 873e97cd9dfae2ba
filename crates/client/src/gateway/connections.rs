//! Chooses a gateway, notices when it has stopped, and repeats calls at the next one.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{BoxFuture, Shared, WeakShared};
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt, future};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use tonic::transport::Channel;
use tonic::{Response, Status, Streaming};
use walbroker_core::Backoff;
use walbroker_proto::gateway::{Failure, HEARTBEAT_INTERVAL, Reason};
use walbroker_proto::v1::PingRequest;
use walbroker_proto::v1::gateway_client::GatewayClient as GrpcClient;
use walbroker_proto::{Identity, MAX_UNREAD_STREAM_COUNT, Transport, TransportError};

use crate::ClientError;
use crate::clock::compute_deadline;

/// A gateway is pinged once a call has waited for this long without any response from it.
const PING_DELAY: Duration = HEARTBEAT_INTERVAL.saturating_add(Duration::from_millis(20));
/// The subscribers of idle timelines must not keep a gateway busy.
const IDLE_PING_INTERVAL: Duration = Duration::from_secs(2);
/// After this long without the answer, the client moves to a gateway that answers. Each move costs
/// an election for every timeline, so the timeout doubles with moves that follow each other.
const MIN_PING_TIMEOUT: Duration = Duration::from_millis(100);
const PING_TIMEOUT_RESET_DELAY: Duration = Duration::from_secs(30);
/// After this long, the client reconnects although no other gateway answers.
const MAX_PING_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) const RETRY_BACKOFF: Backoff =
    Backoff::new(Duration::from_millis(2), Duration::from_millis(200));

pub(super) type Stub = GrpcClient<Channel>;

/// One connection to a gateway. A failed one is replaced, not repaired.
pub(super) struct Connection {
    index: usize,
    address: String,
    pub(super) stub: Stub,
    response_time: Mutex<Instant>,
    /// All waiting calls share one ping. Any of them drives it, because the others may not be polled.
    ping: Mutex<Option<WeakShared<BoxFuture<'static, ()>>>>,
    is_silent: AtomicBool,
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
        Ok(Arc::new(Self {
            index,
            stub: Stub::new(transport.create_gateway_channel(&address)?),
            address,
            response_time: Mutex::new(Instant::now()),
            ping: Mutex::default(),
            is_silent: AtomicBool::new(false),
            stream_connections: Mutex::default(),
        }))
    }

    pub(super) fn record_response(&self) {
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

    /// Makes the next gateway the current one, unless another call has already left `connection`.
    pub(super) fn leave_gateway(&self, connection: &Connection) {
        let next_index = (connection.index + 1) % self.connections.lock().len();
        _ = self
            .current_index
            .compare_exchange(connection.index, next_index, Relaxed, Relaxed);
    }

    /// Completes once the gateway of `connection` has stopped answering. The checks become rarer as
    /// the wait goes on, up to `max_interval`. Cancel-safe.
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
            if !connection.is_silent.load(Relaxed) && Instant::now() >= connection.get_ping_time() {
                self.share_ping(connection).await;
            }
            if connection.is_silent.load(Relaxed) {
                return connection
                    .describe_failure(Failure::new(Reason::Unavailable, "no answer to a ping"));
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
                index = connections.find_replacement(connection.index) => connections.replace_connection(&connection, index),
            }
        };
        let ping = ping.boxed().shared();
        *slot = ping.downgrade();
        ping
    }

    /// Waits for the ping timeout, and then for another gateway's answer. A client that is itself
    /// paused or cut off thus stays where it is.
    async fn find_replacement(&self, silent_index: usize) -> usize {
        let (mut ping_timeout, move_time) = *self.ping_timeout.lock();
        if move_time.elapsed() >= PING_TIMEOUT_RESET_DELAY {
            ping_timeout = MIN_PING_TIMEOUT;
        }
        sleep(ping_timeout).await;
        let others = self.connections.lock().clone();
        let others = others.iter().filter(|other| other.index != silent_index);
        let pings: FuturesUnordered<_> = others
            .map(async |other| other.send_ping().await.then_some(other.index))
            .collect();
        let mut answers = pings.filter_map(future::ready).chain(stream::pending());
        let answer = tokio::time::timeout(MAX_PING_TIMEOUT, answers.next()).await;
        *self.ping_timeout.lock() = (MAX_PING_TIMEOUT.min(2 * ping_timeout), Instant::now());
        answer.ok().flatten().unwrap_or(silent_index)
    }

    fn replace_connection(&self, silent: &Connection, next_index: usize) {
        let connection = self.create_connection(silent);
        self.connections.lock()[silent.index] = connection;
        _ = self
            .current_index
            .compare_exchange(silent.index, next_index, Relaxed, Relaxed);
        silent.is_silent.store(true, Relaxed);
    }

    /// A TLS listener ends a plaintext connection, and the resulting error depends on timing.
    fn add_tls_hint(&self, status: Status) -> Failure {
        let mut causes =
            std::iter::successors(std::error::Error::source(&status), |cause| cause.source());
        let may_need_tls = self.transport.get_own_identity() == Identity::Unrestricted
            && is_connection_failure(&status)
            && !causes.any(|cause| cause.is::<tonic::ConnectError>());
        let mut failure = Failure::from(status);
        if may_need_tls {
            failure.message += ". If it requires TLS, set --tls-directory";
        }
        failure
    }

    /// Waits for `response` while its gateway is alive. The flag says that the gateway has answered.
    async fn wait_for_response<T>(
        self: &Arc<Self>,
        connection: &Arc<Connection>,
        response: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, (Failure, bool)> {
        tokio::select! {
            biased;
            result = response => {
                let has_answered = !result.as_ref().is_err_and(is_connection_failure);
                if has_answered {
                    connection.record_response();
                } else {
                    self.leave_gateway(connection);
                }
                result.map_err(|status| (connection.describe_failure(self.add_tls_hint(status)), has_answered))
            }
            failure = self.wait_for_silence(connection, IDLE_PING_INTERVAL) => Err((failure, false)),
        }
    }

    /// Repeats a call until it succeeds, fails permanently, or has failed for `timeout`. Returns the
    /// response and its connection.
    pub(super) async fn repeat_call<T, F: Future<Output = Result<Response<T>, Status>>>(
        self: &Arc<Self>,
        timeout: Duration,
        start_call: impl Fn(Stub) -> F,
    ) -> Result<(Arc<Connection>, T), Failure> {
        self.repeat_call_on(Self::get_connection, timeout, start_call)
            .await
    }

    async fn repeat_call_on<T, F: Future<Output = Result<Response<T>, Status>>>(
        self: &Arc<Self>,
        get_connection: fn(&Self, usize) -> Arc<Connection>,
        timeout: Duration,
        start_call: impl Fn(Stub) -> F,
    ) -> Result<(Arc<Connection>, T), Failure> {
        let (deadline, mut backoff, mut offset) = (compute_deadline(timeout), RETRY_BACKOFF, 0);
        loop {
            let connection = get_connection(self, offset);
            let call = start_call(connection.stub.clone());
            match self.wait_for_response(&connection, call).await {
                Ok(response) => return Ok((connection, response.into_inner())),
                Err((failure, _))
                    if !failure.reason.is_transient() || Instant::now() >= deadline =>
                {
                    return Err(failure);
                }
                // The gateway may be cut off from the replicas, or they may be down. Only this call moves.
                Err((_, has_answered)) => offset += usize::from(has_answered || offset > 0),
            }
            sleep(backoff.next_delay()).await;
        }
    }

    /// Yields the responses of a streaming call, and continues it at another gateway after a
    /// failure. `advance_request` makes `request` ask for what follows a response.
    pub(super) fn resume_stream<R, T, F>(
        self: &Arc<Self>,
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
        let state = (self.clone(), request, None);
        let responses = stream::try_unfold(
            state,
            move |(connections, mut request, mut call)| async move {
                let (mut deadline, mut backoff) = (None, RETRY_BACKOFF);
                loop {
                    let (connection, mut responses): (_, Streaming<T>) = match call.take() {
                        Some(call) => call,
                        None => {
                            connections
                                .repeat_call_on(Self::get_stream_connection, timeout, |stub| {
                                    start_call(stub, request.clone())
                                })
                                .await?
                        }
                    };
                    match connections
                        .wait_for_response(&connection, responses.message())
                        .await
                    {
                        Ok(None) => return Ok(None),
                        Ok(Some(response)) => {
                            advance_request(&mut request, &response);
                            return Ok(Some((
                                response,
                                (connections, request, Some((connection, responses))),
                            )));
                        }
                        Err((failure, _)) => {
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
