//! The files of a TLS directory.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use rustls_pki_types::CertificateDer;
use rustls_pki_types::pem::PemObject;
use tonic::transport::{Certificate, ClientTlsConfig, Endpoint, Server, ServerTlsConfig};

use super::socket_configs::SocketConfigs;
use super::verifier::NodeVerifier;
use super::{CONNECT_TIMEOUT, Identity, TransportError};

pub(super) const AUTHORITY_FILE: &str = "ca.pem";
pub(super) const CERTIFICATE_FILE: &str = "cert.pem";
pub(super) const KEY_FILE: &str = "key.pem";

/// Has no `Debug` implementation, because it holds a private key.
pub(super) struct Credentials {
    pub(super) identity: Identity,
    /// When the certificate's chain or the last of the authorities expires.
    pub(super) expiry_unix_seconds: Option<i64>,
    pub(super) socket_configs: SocketConfigs,
    chain: Vec<CertificateDer<'static>>,
    authority: Certificate,
    certified_key: tonic::transport::Identity,
}

impl Credentials {
    pub(super) fn load(directory: &Path) -> Result<Self, TransportError> {
        let read_file = |name| {
            let path = directory.join(name);
            fs::read(&path).map_err(|source| TransportError::ReadFile { path, source })
        };
        let certificate = read_file(CERTIFICATE_FILE)?;
        let identity = CertificateDer::from_pem_slice(&certificate)
            .ok()
            .and_then(|certificate| Identity::from_certificate(&certificate))
            .ok_or_else(|| TransportError::NoIdentity(directory.join(CERTIFICATE_FILE)))?;
        let authority = read_file(AUTHORITY_FILE)?;
        let key = read_file(KEY_FILE)?;
        let chain = Vec::from_iter(CertificateDer::pem_slice_iter(&certificate).flatten());
        let build_error = |source| TransportError::InvalidCredentials {
            directory: directory.to_owned(),
            source,
        };
        let credentials = Self {
            socket_configs: SocketConfigs::new(&authority, &chain, &key).map_err(build_error)?,
            identity,
            expiry_unix_seconds: (iter_expiries(&certificate))
                .chain(iter_expiries(&authority).max())
                .min(),
            chain,
            authority: Certificate::from_pem(authority),
            certified_key: tonic::transport::Identity::from_pem(certificate, key),
        };
        // Reports an unusable key or authority at startup instead of at the first connection.
        Server::builder()
            .tls_config(credentials.build_server_config())
            .map_err(|source| build_error(source.into()))?;
        Ok(credentials)
    }

    pub(super) fn build_server_config(&self) -> ServerTlsConfig {
        ServerTlsConfig::new()
            .identity(self.certified_key.clone())
            .client_ca_root(self.authority.clone())
            .timeout(CONNECT_TIMEOUT)
    }

    /// Verifies this process's certificate as a client would, which covers its validity period.
    pub(super) fn verify_certificate(&self) -> Result<(), rustls::Error> {
        let verifier = NodeVerifier::new(self.authority.get_ref())
            .expect("`load` has validated the authority");
        verifier.verify_chain(&self.chain, self.identity)
    }

    /// Makes `endpoint` accept any log node or page server.
    pub(super) fn configure_node_tls(
        &self,
        endpoint: Endpoint,
    ) -> Result<Endpoint, tonic::transport::Error> {
        let verifier = NodeVerifier::new(self.authority.get_ref())
            .expect("`load` has validated the authority");
        let config = ClientTlsConfig::new()
            .identity(self.certified_key.clone())
            .domain_name("node.walbroker.internal")
            .timeout(CONNECT_TIMEOUT);
        endpoint.tls_config_with_verifier(config, Arc::new(verifier))
    }

    pub(super) fn build_client_config(&self, server: Identity) -> ClientTlsConfig {
        ClientTlsConfig::new()
            .identity(self.certified_key.clone())
            .ca_certificate(self.authority.clone())
            .domain_name(server.to_dns_name())
            .timeout(CONNECT_TIMEOUT)
    }
}

fn iter_expiries(pem: &[u8]) -> impl Iterator<Item = i64> {
    CertificateDer::pem_slice_iter(pem).filter_map(|certificate| {
        let certificate = certificate.ok()?;
        let (_, parsed) = x509_parser::parse_x509_certificate(&certificate).ok()?;
        Some(parsed.validity().not_after.timestamp())
    })
}
