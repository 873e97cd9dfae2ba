//! Opens the connections of framed sessions, on the port of the gRPC server and with its
//! certificates.

use std::io;
use std::sync::Arc;

use futures::future::BoxFuture;
use rustls_pki_types::ServerName;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tokio_util::either::Either;
use tonic::Status;

use super::{Identity, Socket, Transport};

/// The first byte of both prefaces. Neither HTTP/2 nor TLS starts with it.
pub(super) const PREFACE_START: u8 = b'W';
const PLAINTEXT_PREFACE: &[u8; 8] = b"WALBRK1P";
const TLS_PREFACE: &[u8; 8] = b"WALBRK1T";
/// The answer of a server whose [`super::handshake_queue`] is too long.
const BUSY_PREFACE: &[u8; 8] = b"WALBRK1B";

/// A connection during its handshake.
pub(crate) type Handshake = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// Takes the connections that ask for a framed session: see [`super::Routes::accept_framed`].
#[derive(Clone)]
pub struct FramedAcceptor(
    pub(crate) Arc<dyn Fn(TcpStream) -> BoxFuture<'static, ()> + Send + Sync>,
);

impl std::fmt::Debug for FramedAcceptor {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("FramedAcceptor")
    }
}

impl Transport {
    /// Returns `None` if the process at `address` does not repeat the preface: it speaks only gRPC,
    /// or disagrees about TLS.
    pub(crate) async fn connect_framed(
        &self,
        address: &str,
        server: Identity,
    ) -> io::Result<Option<Handshake>> {
        let mut stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        stream.write_all(self.get_preface()).await?;
        match &read_preface(&mut stream).await {
            BUSY_PREFACE => return Err(io::Error::other("it is busy with other new connections")),
            preface if preface != self.get_preface() => return Ok(None),
            _ => {}
        }
        let Some(credentials) = &self.credentials else {
            return Ok(Some(Either::Left(stream)));
        };
        let name = ServerName::try_from(server.to_dns_name()).expect("an identity is a DNS name");
        let connector = TlsConnector::from(credentials.socket_configs.client.clone());
        let stream = connector.connect(name, stream).await?;
        Ok(Some(Either::Right(Box::new(stream.into()))))
    }

    /// Completes [`Self::connect_framed`], and returns the connection with its authenticated peer.
    pub(crate) async fn accept_framed(
        &self,
        mut stream: TcpStream,
    ) -> io::Result<(Handshake, Result<Identity, Status>)> {
        if read_preface(&mut stream).await != *self.get_preface() {
            return Err(io::Error::other("unexpected preface"));
        }
        stream.write_all(self.get_preface()).await?;
        let Some(credentials) = &self.credentials else {
            return Ok((Either::Left(stream), Ok(Identity::Unrestricted)));
        };
        let acceptor = TlsAcceptor::from(credentials.socket_configs.server.clone());
        let stream = acceptor.accept(stream).await?;
        let identity = Identity::from_peer_chain(stream.get_ref().1.peer_certificates());
        Ok((Either::Right(Box::new(stream.into())), identity))
    }

    fn get_preface(&self) -> &'static [u8; 8] {
        match self.credentials {
            None => PLAINTEXT_PREFACE,
            Some(_) => TLS_PREFACE,
        }
    }
}

/// Returns no valid preface if the connection fails.
async fn read_preface(stream: &mut TcpStream) -> [u8; 8] {
    let mut preface = [0; 8];
    _ = stream.read_exact(&mut preface).await;
    preface
}

/// Tells the client to retry. Merely closing the connection would make it fall back to gRPC.
pub(super) fn refuse_framed(mut stream: std::net::TcpStream) {
    // Unread input would turn the close into a reset, which can discard the answer.
    _ = io::Read::read(&mut stream, &mut [0; 8]);
    _ = io::Write::write(&mut stream, BUSY_PREFACE);
}

/// Detaches the connection from the runtime.
pub(crate) fn finish_handshake(handshake: Handshake) -> io::Result<Socket> {
    match handshake {
        Either::Left(stream) => Socket::new(stream, None),
        Either::Right(stream) => match *stream {
            TlsStream::Client(stream) => {
                let (stream, connection) = stream.into_inner();
                Socket::new(stream, Some(connection.into()))
            }
            TlsStream::Server(stream) => {
                let (stream, connection) = stream.into_inner();
                Socket::new(stream, Some(connection.into()))
            }
        },
    }
}
