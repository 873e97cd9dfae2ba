//! The accepting side of a [`Transport`].

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::{StreamExt, future, stream};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};
use tonic::transport::Server;
use tonic::transport::server::{Connected, TcpConnectInfo};
use tonic::{Request, Status};

use super::handshake::PREFACE_START;
use super::handshake_queue::{HandshakePool, HandshakeQueue};
use super::{
    CONNECTION_WINDOW_BYTES, Identity, KEEPALIVE_INTERVAL, KEEPALIVE_TIMEOUT, MAX_FRAME_BYTES,
    Routes, STREAM_WINDOW_BYTES, Transport, TransportError, accept_connection,
};

/// The limit on one connection's concurrent requests. A client queues further ones itself.
const MAX_STREAM_COUNT: u32 = 4096;

/// A whole fleet reconnects at once after a restart, and a dropped SYN costs a second.
const LISTEN_BACKLOG: u32 = 4096;

/// How long requests in flight may continue after the shutdown signal.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_millis(200);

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
        let mut server = Server::builder()
            .http2_keepalive_interval(Some(KEEPALIVE_INTERVAL))
            .http2_keepalive_timeout(Some(KEEPALIVE_TIMEOUT))
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_concurrent_streams(MAX_STREAM_COUNT)
            // By default, `h2` closes the connection if 20 requests are cancelled before it has
            // dispatched them. A client cancels all of its requests to a shard that moves.
            .http2_max_pending_accept_reset_streams(Some(MAX_STREAM_COUNT as usize))
            .max_frame_size(MAX_FRAME_BYTES);
        if let Some(credentials) = &self.credentials {
            server = server
                .tls_config(credentials.build_server_config())
                .map_err(TransportError::Serve)?;
        }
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
            .map(|stream| {
                let closed = Box::pin(closed.child_token().cancelled_owned());
                io::Result::Ok(Connection { stream, closed })
            });
        let serving = server
            .add_routes(routes.into_services())
            .serve_with_incoming_shutdown(connections, draining.cancelled());
        let timeout = async {
            shutdown.await;
            draining.cancel();
            tokio::time::sleep(SHUTDOWN_TIMEOUT).await;
        };
        tokio::select! {
            result = serving => result.map_err(TransportError::Serve),
            () = timeout => Ok(()),
        }
    }

    /// Returns the authenticated sender of a request that [`Self::serve_routes`] received.
    pub fn get_identity<T>(&self, request: &Request<T>) -> Result<Identity, Status> {
        if self.credentials.is_none() {
            return Ok(Identity::Unrestricted);
        }
        Identity::from_peer_chain(request.peer_certs().as_deref().map(Vec::as_slice))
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
}

impl Connected for Connection {
    type ConnectInfo = TcpConnectInfo;

    fn connect_info(&self) -> TcpConnectInfo {
        self.stream.connect_info()
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.closed.as_mut().poll(context).is_ready() {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, data)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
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
