//! Opens the connections of framed sessions, on the port of the gRPC server and with its
//! certificates.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use rustls_pki_types::ServerName;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{TlsConnector, TlsStream};
use tokio_util::either::Either;
use walbroker_core::NodeId;

use super::connector::connect_tcp;
use super::{CheckedStream, Identity, PeerCheck, Socket, Transport, format_error_chain};
use crate::v1::IdentifyProcessRequest;
use crate::v1::node_client::NodeClient;

/// A connection that has waited this long is refused, well before its client would time out.
pub(super) const MAX_QUEUE_DURATION: Duration = Duration::from_secs(1);
/// The first byte of all prefaces. Neither HTTP/2 nor TLS starts with it.
pub(super) const PREFACE_START: u8 = b'W';
/// For a session, and for a probe that ends before the hello.
const PLAINTEXT_PREFACES: [&[u8; 8]; 2] = [b"WALBRK1P", b"WALBRK1p"];
const TLS_PREFACES: [&[u8; 8]; 2] = [b"WALBRK1T", b"WALBRK1t"];
/// The answer of a server whose [`super::handshake_queue`] is too long.
const BUSY_PREFACE: &[u8; 8] = b"WALBRK1B";

/// How much later than expected a log node may answer the preface.
const PREFACE_MARGIN: Duration = Duration::from_millis(250);
/// The time that a client waits before it uses gRPC through a silent proxy, without round trips.
pub const PROXY_DETECTION_DELAY: Duration =
    MAX_QUEUE_DURATION.saturating_add(PREFACE_MARGIN.saturating_mul(2));

/// A connection during its handshake.
pub type Handshake = CheckedStream<Either<TcpStream, Box<TlsStream<TcpStream>>>>;

impl Handshake {
    /// Wraps a connection that is neither encrypted nor checked.
    pub fn from_plaintext(stream: TcpStream) -> Self {
        Self {
            stream: Either::Left(stream),
            check: None,
        }
    }

    pub(super) fn from_tls(
        stream: impl Into<TlsStream<TcpStream>>,
        check: Option<PeerCheck>,
    ) -> Self {
        Self {
            stream: Either::Right(Box::new(stream.into())),
            check,
        }
    }
}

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
    /// Returns `None` if the process at `address` does not repeat the preface: it forwards only
    /// gRPC, or disagrees about TLS.
    pub(crate) async fn connect_framed(
        &self,
        address: &str,
        server: Identity,
    ) -> io::Result<Option<Handshake>> {
        let [preface, _] = self.get_prefaces();
        self.start_handshake(address, server, preface).await
    }

    /// Takes the steps that precede the hello of a session with the log node `node`. The preface
    /// says that no hello follows.
    pub async fn probe_session_port(&self, address: &str, node: NodeId) -> io::Result<()> {
        let [_, preface] = self.get_prefaces();
        let connecting = self.start_handshake(address, Identity::LogNode(node), preface);
        connecting.await.map(drop)
    }

    async fn start_handshake(
        &self,
        address: &str,
        server: Identity,
        preface: &[u8; 8],
    ) -> io::Result<Option<Handshake>> {
        let uri = format!("http://{address}").parse();
        let mut stream = connect_tcp(uri.map_err(io::Error::other)?)
            .await
            .map_err(|error| io::Error::other(format_error_chain(&*error)))?;
        stream.write_all(preface).await?;
        let answer = tokio::select! {
            biased;
            answer = read_preface(&mut stream) => answer,
            Some(()) = self.detect_proxy(address, server) => return Ok(None),
        };
        match &answer {
            BUSY_PREFACE => return Err(io::Error::other("it is busy with other new connections")),
            answer if answer != preface => return Ok(None),
            _ => {}
        }
        let Some(credentials) = &self.credentials else {
            return Ok(Some(Handshake::from_plaintext(stream)));
        };
        let name = ServerName::try_from(server.to_dns_name()).expect("an identity is a DNS name");
        let connector =
            TlsConnector::from(credentials.reload_files().socket_configs.client.clone());
        let stream = connector.connect(name, stream).await?;
        let check = self.check_peer(stream.get_ref().1.peer_certificates())?;
        Ok(Some(Handshake::from_tls(stream, Some(check))))
    }

    /// A proxy that awaits the rest of an HTTP request is as silent as a paused node. It differs
    /// only in that a call on a later connection is answered well before the preface.
    async fn detect_proxy(&self, address: &str, server: Identity) -> Option<()> {
        tokio::time::sleep(MAX_QUEUE_DURATION + PREFACE_MARGIN).await;
        let mut client = NodeClient::new(self.connect_channel(address, server).await.ok()?);
        let answer = client.identify_process(IdentifyProcessRequest {}).await;
        tokio::time::sleep(PREFACE_MARGIN).await;
        // A status with a source is a failure of the connection, and any other is an answer.
        let has_failed = answer.is_err_and(|status| std::error::Error::source(&status).is_some());
        (!has_failed).then_some(())
    }

    /// Completes [`Self::connect_framed`], and returns the connection with its authenticated peer.
    pub(crate) async fn accept_framed(
        &self,
        mut stream: TcpStream,
    ) -> io::Result<(Handshake, Result<Identity, tonic::Status>)> {
        let (preface, prefaces) = (read_preface(&mut stream).await, self.get_prefaces());
        if !prefaces.contains(&&preface) {
            return Err(io::Error::other("unexpected preface"));
        }
        stream.write_all(&preface).await?;
        let accepted = self.accept_stream(stream).await?;
        let is_session = &preface == prefaces[0];
        (is_session.then_some(accepted))
            .ok_or_else(|| io::Error::other("the connection is a probe"))
    }

    /// Completes the TLS handshake of an accepted `stream`, if this transport has credentials, and
    /// returns the connection with its authenticated peer.
    pub async fn accept_stream(
        &self,
        stream: TcpStream,
    ) -> io::Result<(Handshake, Result<Identity, tonic::Status>)> {
        Ok(match &self.credentials {
            None => (
                Handshake::from_plaintext(stream),
                Ok(Identity::Unrestricted),
            ),
            Some(credentials) => {
                let credentials = credentials.reload_files();
                let acceptor =
                    tokio_rustls::TlsAcceptor::from(credentials.socket_configs.server.clone());
                let stream = acceptor.accept(stream).await?;
                let chain = stream.get_ref().1.peer_certificates();
                let (identity, check) = (
                    self.identify_client(chain),
                    self.check_client(&credentials, chain),
                );
                (Handshake::from_tls(stream, check), identity)
            }
        })
    }

    fn get_prefaces(&self) -> [&'static [u8; 8]; 2] {
        match self.credentials {
            None => PLAINTEXT_PREFACES,
            Some(_) => TLS_PREFACES,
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
pub(crate) fn finish_handshake(Handshake { stream, check }: Handshake) -> io::Result<Socket> {
    match stream {
        Either::Left(stream) => Socket::new(stream, None, check),
        Either::Right(stream) => match *stream {
            TlsStream::Client(stream) => {
                let (stream, connection) = stream.into_inner();
                Socket::new(stream, Some(connection.into()), check)
            }
            TlsStream::Server(stream) => {
                let (stream, connection) = stream.into_inner();
                Socket::new(stream, Some(connection.into()), check)
            }
        },
    }
}
