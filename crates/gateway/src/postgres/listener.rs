//! The socket of `pg_listen`.

use std::net::SocketAddr;

use tokio::net::{TcpListener, TcpStream};
use walbroker_proto::{Transport, accept_connection};

/// Refuses connections while the gateway's certificate is expired. libpq tries its next host after a
/// refusal, but not after a failed handshake.
pub(crate) struct ReplicationListener {
    transport: Transport,
    address: SocketAddr,
    socket: Option<TcpListener>,
}

impl ReplicationListener {
    pub(crate) async fn bind(transport: Transport, address: SocketAddr) -> anyhow::Result<Self> {
        let socket = transport.bind_listener(address).await?;
        Ok(Self {
            transport,
            address: socket.local_addr()?,
            socket: Some(socket),
        })
    }

    /// Cancel-safe.
    pub(super) async fn accept_stream(&self) -> (TcpStream, SocketAddr) {
        match &self.socket {
            Some(socket) => accept_connection(socket).await,
            None => std::future::pending().await,
        }
    }

    /// Closes or reopens the socket, according to the current certificate.
    pub(super) async fn update_socket(&mut self) {
        let address = self.address;
        if (self.transport.get_certificate_seconds()).is_some_and(|seconds| seconds < 0) {
            if self.socket.take().is_some() {
                tracing::warn!(%address, "pg_listen is closed until the expired certificate is renewed");
            }
        } else if self.socket.is_none() {
            match self.transport.bind_listener(address).await {
                Ok(socket) => self.socket = Some(socket),
                Err(error) => tracing::warn!(%error, "cannot reopen pg_listen"),
            }
        }
    }
}
