//! The TCP and TLS handshakes of outgoing connections.

use std::error::Error;
use std::sync::Arc;

use futures::future::BoxFuture;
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

/// Tries every address of the host name.
pub(super) async fn connect_tcp(uri: Uri) -> Result<TcpStream, BoxError> {
    let mut connector = HttpConnector::new_with_resolver(service_fn(resolve_name));
    connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
    connector.set_nodelay(true);
    Ok(connector.call(uri).await?.into_inner())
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
        service_fn(move |uri| -> Connecting {
            let (transport, server) = (transport.clone(), server.clone());
            Box::pin(async move {
                let stream = connect_tcp(uri).await?;
                let Some(credentials) = &transport.credentials else {
                    return Ok(TokioIo::new(Handshake::from_plaintext(stream)));
                };
                let config = credentials
                    .reload_files()
                    .build_grpc_config(server.is_none());
                let name = server.unwrap_or_else(|| "node.walbroker.internal".into());
                let handshake = TlsConnector::from(Arc::new(config))
                    .connect(ServerName::try_from(name)?, stream);
                let stream = tokio::time::timeout(CONNECT_TIMEOUT, handshake)
                    .await
                    .map_err(|_| "the TLS handshake timed out")??;
                let check = transport.check_peer(stream.get_ref().1.peer_certificates())?;
                Ok(TokioIo::new(Handshake::from_tls(stream, Some(check))))
            })
        })
    }
}
