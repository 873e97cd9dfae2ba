//! Authenticates a server of which the client knows only the address.

use std::sync::Arc;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::{DigitallySignedStruct, Error, SignatureScheme};
use rustls_pki_types::{CertificateDer, ServerName, UnixTime};

use super::Identity;
use super::socket_configs::parse_roots;

/// Accepts any log node or page server that the authority has certified.
#[derive(Debug)]
pub(super) struct NodeVerifier(Arc<WebPkiServerVerifier>);

impl NodeVerifier {
    /// Returns `None` if `authority_pem` holds no usable certificate.
    pub(super) fn new(authority_pem: &[u8]) -> Option<Self> {
        let roots = parse_roots(authority_pem);
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        WebPkiServerVerifier::builder_with_provider(roots.into(), provider.into())
            .build()
            .ok()
            .map(Self)
    }

    /// Verifies that `chain`, which is not empty, certifies a server of any role as `identity`.
    pub(super) fn verify_chain(
        &self,
        chain: &[CertificateDer<'_>],
        identity: Identity,
    ) -> Result<(), Error> {
        let name = ServerName::try_from(identity.to_dns_name()).expect("an identity is a DNS name");
        (self
            .0
            .verify_server_cert(&chain[0], &chain[1..], &name, &[], UnixTime::now()))
        .map(drop)
    }
}

impl ServerCertVerifier for NodeVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let name = Identity::from_certificate(certificate)
            .filter(|identity| matches!(identity, Identity::LogNode(_) | Identity::PageServer(_)))
            .and_then(|identity| ServerName::try_from(identity.to_dns_name()).ok())
            .ok_or_else(|| {
                Error::General("the server is neither a log node nor a page server".to_owned())
            })?;
        self.0
            .verify_server_cert(certificate, intermediates, &name, ocsp_response, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0
            .verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0
            .verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}
