//! The TLS configurations of framed sessions and of gRPC.

use std::error::Error;
use std::sync::Arc;

use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use rustls_pki_types::pem::PemObject;
use rustls_pki_types::{CertificateDer, PrivateKeyDer};

pub(super) struct SocketConfigs {
    pub(super) client: Arc<ClientConfig>,
    pub(super) server: Arc<ServerConfig>,
    /// Also accepts TLS 1.2, for clients in other languages.
    pub(super) grpc_server: Arc<ServerConfig>,
}

impl SocketConfigs {
    pub(super) fn new(
        authority_pem: &[u8],
        chain: &[CertificateDer<'static>],
        key_pem: &[u8],
    ) -> Result<Self, Box<dyn Error + Send + Sync>> {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let roots = Arc::new(parse_roots(authority_pem));
        let key = PrivateKeyDer::from_pem_slice(key_pem)?;
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let verifier = verifier.build()?;
        let build_server = |versions: &[&'static _], protocols: &[&[u8]]| {
            let mut server = ServerConfig::builder_with_provider(provider.clone())
                .with_protocol_versions(versions)?
                .with_client_cert_verifier(verifier.clone())
                .with_single_cert(chain.to_vec(), key.clone_key())?;
            // A resumed connection would not verify that the certificates are still valid.
            server.send_tls13_tickets = 0;
            server.session_storage = Arc::new(NoServerSessionStorage {});
            server.alpn_protocols = protocols.iter().map(|name| name.to_vec()).collect();
            Ok::<_, rustls::Error>(Arc::new(server))
        };
        // libpq requires this protocol with `sslnegotiation=direct`. A framed session offers none.
        let server = build_server(&[&rustls::version::TLS13], &[b"postgresql"])?;
        let grpc_server = build_server(rustls::DEFAULT_VERSIONS, &[b"h2"])?;
        let client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain.to_vec(), key)?;
        Ok(Self {
            client: client.into(),
            server,
            grpc_server,
        })
    }
}

pub(super) fn parse_roots(authority_pem: &[u8]) -> RootCertStore {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(CertificateDer::pem_slice_iter(authority_pem).flatten());
    roots
}
