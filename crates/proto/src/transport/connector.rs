//! The TCP and TLS handshakes of outgoing connections.

use std::error::Error;
use std::future::ready;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, select_all};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioIo;
use rustls_pki_types::ServerName;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tonic::transport::Uri;
use tower::{Service, service_fn};

use super::resolver::resolve_name;
use super::{CONNECT_TIMEOUT, Handshake, Transport};

type BoxError = Box<dyn Error + Send + Sync>;
type Connecting = BoxFuture<'static, Result<TokioIo<Handshake>, BoxError>>;

/// After this long without a complete handshake, another attempt starts at a name's next address.
const HEDGE_DELAY: Duration = Duration::from_millis(500);

/// Tries every address of the host name.
pub(super) async fn connect_tcp(uri: Uri) -> Result<TcpStream, BoxError> {
    connect_addresses(resolve_host(&uri).await?, uri).await
}

async fn resolve_host(uri: &Uri) -> Result<Vec<SocketAddr>, BoxError> {
    let host = uri.host().unwrap_or_default();
    let result = resolve_name(host).await;
    result.map_err(|error| format!("cannot resolve {host}: {error}").into())
}

/// Returns a connection to the first of `addresses` that accepts one on the port of `uri`.
async fn connect_addresses(addresses: Vec<SocketAddr>, uri: Uri) -> Result<TcpStream, BoxError> {
    let resolver = service_fn(move |_| ready(io::Result::Ok(addresses.clone().into_iter())));
    let mut connector = HttpConnector::new_with_resolver(resolver);
    connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
    connector.set_nodelay(true);
    Ok(connector.call(uri).await?.into_inner())
}

/// Returns the first result of `connect`, which gets each rotation of `addresses` in turn. The kernel of
/// a frozen server accepts connections, so one attempt would never get beyond its address.
async fn hedge_attempts<F: Future>(
    addresses: &[SocketAddr],
    connect: impl Fn(Vec<SocketAddr>) -> F,
) -> F::Output {
    let connect = &connect;
    let attempts = (0..addresses.len().max(1)).map(|index| {
        Box::pin(async move {
            if index > 0 {
                tokio::time::sleep(HEDGE_DELAY * index as u32).await;
            }
            connect([&addresses[index..], &addresses[..index]].concat()).await
        })
    });
    select_all(attempts).await.0
}

impl Transport {
    /// Returns the connector of a gRPC channel to the server with the DNS name `server`, or to any log
    /// node or page server. Unlike that of `tonic`, it uses the current TLS files for each reconnection.
    pub(super) fn create_connector(
        &self,
        server: Option<String>,
    ) -> impl Service<Uri, Response = TokioIo<Handshake>, Error = BoxError, Future = Connecting> + use<>
    {
        let transport = self.clone();
        service_fn(move |uri: Uri| -> Connecting {
            let (transport, server) = (transport.clone(), server.clone());
            Box::pin(async move {
                let connect = |addresses| async {
                    let stream = connect_addresses(addresses, uri.clone()).await?;
                    transport.secure_stream(stream, server.clone()).await
                };
                let stream = hedge_attempts(&resolve_host(&uri).await?, connect).await?;
                Ok(TokioIo::new(stream))
            })
        })
    }

    async fn secure_stream(
        &self,
        stream: TcpStream,
        server: Option<String>,
    ) -> Result<Handshake, BoxError> {
        let Some(credentials) = &self.credentials else {
            return Ok(Handshake::from_plaintext(stream));
        };
        let config = credentials
            .reload_files()
            .build_grpc_config(server.is_none());
        let name = server.unwrap_or_else(|| "node.walbroker.internal".into());
        let handshake =
            TlsConnector::from(Arc::new(config)).connect(ServerName::try_from(name)?, stream);
        let stream = tokio::time::timeout(CONNECT_TIMEOUT, handshake)
            .await
            .map_err(|_| "the TLS handshake timed out")??;
        let check = self.check_peer(stream.get_ref().1.peer_certificates())?;
        Ok(Handshake::from_tls(stream, Some(check)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first attempt succeeds, so none starts at a name's other addresses.
    #[tokio::test]
    async fn known_issue_plaintext_connection_stays_at_a_frozen_address() {
        let frozen_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let uri = format!("http://{}", frozen_listener.local_addr().unwrap());
        let mut connector = Transport::default().create_connector(None);
        assert!(connector.call(uri.parse().unwrap()).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn frozen_address_delays_a_connection_only_until_the_next_attempt() {
        let addresses = [1, 2, 3].map(|byte| SocketAddr::from(([127, 0, 0, byte], 0)));
        for frozen_count in 0..3 {
            let start_time = tokio::time::Instant::now();
            let connect = async |rotation: Vec<SocketAddr>| {
                if addresses[..frozen_count].contains(&rotation[0]) {
                    tokio::time::sleep(CONNECT_TIMEOUT).await;
                }
                rotation[0]
            };
            let address = hedge_attempts(&addresses, connect).await;
            assert_eq!(address, addresses[frozen_count]);
            assert_eq!(start_time.elapsed(), HEDGE_DELAY * frozen_count as u32);
        }
    }
}
