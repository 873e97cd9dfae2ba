//! The accepting side of a [`Transport`].

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::{StreamExt, future, stream};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{Sleep, sleep};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::sync::{CancellationToken, DropGuard, WaitForCancellationFutureOwned};
use tokio_util::task::AbortOnDropHandle;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::Server;
use tonic::transport::server::{Connected, TlsConnectInfo};
use tonic::{Extensions, Request, Status};
use walbroker_core::Backoff;

use super::call_memory::{ConnectionMemory, serve_call};
use super::handshake::PREFACE_START;
use super::handshake_queue::{HandshakePool, HandshakeQueue};
use super::memory_queue::MEMORY_POLL_INTERVAL;
use super::{
    CONNECT_TIMEOUT, CONNECTION_WINDOW_BYTES, CheckedStream, Identity, KEEPALIVE_INTERVAL,
    KEEPALIVE_TIMEOUT, MAX_FRAME_BYTES, MAX_STREAM_COUNT, Routes, STREAM_WINDOW_BYTES, Transport,
    TransportError, accept_connection,
};
use crate::v1::revocations_server::RevocationsServer;

/// A whole fleet reconnects at once after a restart, and a dropped SYN costs a second.
const LISTEN_BACKLOG: u32 = 4096;

/// How long requests in flight may continue after the shutdown signal.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_millis(200);

/// How long a connection without a call may hold a scarce descriptor.
const FIRST_CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// The delays of a connection that waits for memory.
const READ_BACKOFF: Backoff = Backoff::new(MEMORY_POLL_INTERVAL, Duration::from_millis(20));

impl Transport {
    /// Listens on `address`. Refuses a non-loopback address without TLS or `allow_insecure`.
    pub async fn bind_listener(&self, address: SocketAddr) -> Result<TcpListener, TransportError> {
        let is_loopback = address.ip().to_canonical().is_loopback();
        if !is_loopback && self.credentials.is_none() && !self.allow_insecure {
            return Err(TransportError::InsecureListener(address));
        }
        bind_socket(address).map_err(|source| TransportError::Bind { address, source })
    }

    /// Serves `routes` until `shutdown` completes. Every connection is closed at most 200 ms later,
    /// or as soon as this future is dropped.
    pub async fn serve_routes(
        &self,
        listener: TcpListener,
        routes: Routes,
        shutdown: impl Future<Output = ()>,
    ) -> Result<(), TransportError> {
        let server = Server::builder()
            .http2_keepalive_interval(Some(KEEPALIVE_INTERVAL))
            .http2_keepalive_timeout(Some(KEEPALIVE_TIMEOUT))
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_concurrent_streams(MAX_STREAM_COUNT)
            // By default, `h2` closes the connection if 20 requests are cancelled before it has
            // dispatched them. A client cancels all of its requests to a shard that moves.
            .http2_max_pending_accept_reset_streams(Some(MAX_STREAM_COUNT as usize))
            .max_frame_size(MAX_FRAME_BYTES);
        let (draining, closed) = (CancellationToken::new(), CancellationToken::new());
        let _close_on_drop = closed.clone().drop_guard();
        let streams = stream::unfold(listener, |listener| async move {
            Some((accept_connection(&listener).await.0, listener))
        });
        let framed = routes.framed.clone().map(HandshakePool::new);
        let queue = HandshakeQueue::default();
        let connections = streams
            .map(|stream| route_connection(stream, framed.as_ref(), &queue))
            .buffer_unordered(usize::MAX)
            .filter_map(future::ready)
            .map(|stream| Connection::new(stream, self, closed.child_token()));
        let authorizer = self.clone();
        let revocations =
            InterceptedService::new(RevocationsServer::new(self.clone()), move |request| {
                authorizer.authorize_revocation(request)
            });
        let (transport, services) = (
            self.clone(),
            routes.into_services().add_service(revocations).prepare(),
        );
        let service = tower::service_fn(move |request| {
            serve_call(transport.clone(), services.clone(), request)
        });
        let serving = async {
            if self.credentials.is_none() {
                let connections = connections.map(io::Result::Ok);
                return server
                    .serve_with_incoming_shutdown(service, connections, draining.cancelled())
                    .await;
            }
            let connections = connections
                .map(|connection| {
                    AbortOnDropHandle::new(tokio::spawn(self.clone().accept_tls(connection)))
                })
                .buffer_unordered(usize::MAX)
                .filter_map(|result| future::ready(result.ok().flatten().map(io::Result::Ok)));
            server
                .serve_with_incoming_shutdown(service, connections, draining.cancelled())
                .await
        };
        let timeout = async {
            shutdown.await;
            draining.cancel();
            tokio::time::sleep(SHUTDOWN_TIMEOUT).await;
        };
        tokio::select! {
            result = serving => result.map_err(TransportError::Serve),
            () = timeout => Ok(()),
            () = self.reload_revocations() => Ok(()),
        }
    }

    /// Unlike `tonic`, it uses the current TLS files for each connection.
    async fn accept_tls(
        self,
        connection: Connection,
    ) -> Option<CheckedStream<TlsStream<Connection>>> {
        let credentials = self.credentials.as_ref()?.reload_files();
        let acceptor = TlsAcceptor::from(credentials.socket_configs.grpc_server.clone());
        let handshake = tokio::time::timeout(CONNECT_TIMEOUT, acceptor.accept(connection));
        let stream = handshake.await.ok()?.ok()?;
        let check = self.check_client(&credentials, stream.get_ref().1.peer_certificates());
        Some(CheckedStream { stream, check })
    }

    /// Returns the authenticated sender of a request that [`Self::serve_routes`] received.
    pub fn get_identity<T>(&self, request: &Request<T>) -> Result<Identity, Status> {
        self.identify_sender(request.extensions())
    }

    pub(super) fn identify_sender(&self, extensions: &Extensions) -> Result<Identity, Status> {
        if self.credentials.is_none() {
            return Ok(Identity::Unrestricted);
        }
        let connection = extensions.get::<TlsConnectInfo<Arc<ConnectionMemory>>>();
        let chain = connection.and_then(TlsConnectInfo::peer_certs);
        self.identify_client(chain.as_deref().map(Vec::as_slice))
    }
}

/// Returns `stream` if it is for the gRPC server.
async fn route_connection(
    stream: TcpStream,
    framed: Option<&HandshakePool>,
    queue: &HandshakeQueue,
) -> Option<TcpStream> {
    stream.set_nodelay(true).ok()?;
    if let Some(pool) = framed {
        let mut first_byte = [0];
        let peeking = tokio::time::timeout(KEEPALIVE_INTERVAL, stream.peek(&mut first_byte));
        peeking.await.ok()?.ok()?;
        if first_byte == [PREFACE_START] {
            pool.start_handshake(stream.into_std().ok()?);
            return None;
        }
    }
    queue.wait_for_turn().await.then_some(stream)
}

fn bind_socket(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// A socket whose reads end when the server stops. `tonic` detaches its connection tasks, so a
/// long-lived stream would otherwise outlive the server.
struct Connection {
    stream: TcpStream,
    closed: Pin<Box<WaitForCancellationFutureOwned>>,
    _close_on_drop: DropGuard,
    memory: Arc<ConnectionMemory>,
    /// Present while reads wait for memory.
    read_delay: Option<Pin<Box<Sleep>>>,
    read_backoff: Backoff,
}

impl Connection {
    fn new(stream: TcpStream, transport: &Transport, closed: CancellationToken) -> Self {
        let mut memory =
            ConnectionMemory::new(transport.get_memory_budget().clone(), closed.clone());
        memory.descriptor = stream.as_raw_fd();
        let memory = Arc::new(memory);
        memory.start_first_call_timeout(FIRST_CALL_TIMEOUT);
        Self {
            stream,
            memory,
            _close_on_drop: closed.clone().drop_guard(),
            closed: Box::pin(closed.cancelled_owned()),
            read_delay: None,
            read_backoff: READ_BACKOFF,
        }
    }

    fn check_open(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        match self.closed.as_mut().poll(context) {
            Poll::Ready(()) => Err(io::ErrorKind::ConnectionAborted.into()),
            Poll::Pending => Ok(()),
        }
    }

    fn poll_read_admission(&mut self, context: &mut Context<'_>) -> Poll<()> {
        loop {
            if let Some(delay) = &mut self.read_delay {
                ready!(delay.as_mut().poll(context));
            }
            if self.memory.admit_read(self.read_delay.take().is_some()) {
                self.read_backoff = READ_BACKOFF;
                return Poll::Ready(());
            }
            self.read_delay = Some(Box::pin(sleep(self.read_backoff.next_delay())));
        }
    }

    /// A blocked write also ends with the connection, because `h2` may not read meanwhile.
    fn finish_write(
        &mut self,
        context: &mut Context<'_>,
        result: Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        match result {
            Poll::Ready(Ok(byte_count)) => self.memory.record_write(byte_count),
            Poll::Ready(Err(_)) => {}
            Poll::Pending => self.check_open(context)?,
        }
        result
    }
}

impl Connected for Connection {
    type ConnectInfo = Arc<ConnectionMemory>;

    fn connect_info(&self) -> Self::ConnectInfo {
        self.memory.clone()
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.check_open(context)?;
        ready!(self.poll_read_admission(context));
        let initial_bytes = buffer.filled().len();
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        result.map_ok(|()| {
            self.memory
                .record_read(buffer.filled().len() - initial_bytes)
        })
    }
}

impl AsyncWrite for Connection {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.stream).poll_write(context, data);
        self.finish_write(context, result)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        self.finish_write(context, result)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
