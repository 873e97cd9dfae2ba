//! Ends a connection whose certificate stops being valid after the handshake.
//!
//! Each read and write makes the check, so no byte passes afterwards, and no timer is needed.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::SystemTime;

use rustls_pki_types::CertificateDer;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::credentials::Credentials;
use super::revocation_list::RevocationList;
use super::{Identity, KeyHash, Transport};
use tonic::Status;

/// What one connection must keep checking.
#[derive(Debug)]
pub struct PeerCheck {
    revocations: Arc<RevocationList>,
    key: KeyHash,
    /// The size of the list when it last lacked `key`.
    checked_key_count: usize,
    /// Only the accepting end checks it, for both certificates.
    expiry_time: Option<SystemTime>,
}

impl PeerCheck {
    /// Fails once the peer's key is revoked or a certificate has expired.
    pub fn require_valid(&mut self) -> io::Result<()> {
        let key_count = self.revocations.get_key_count();
        if key_count != self.checked_key_count && self.revocations.contains(&self.key) {
            let message = format!("the certificate's key {} is revoked", self.key);
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
        }
        self.checked_key_count = key_count;
        if (self.expiry_time).is_some_and(|time| time < SystemTime::now()) {
            let message = "a certificate of the connection has expired";
            return Err(io::Error::new(io::ErrorKind::ConnectionAborted, message));
        }
        Ok(())
    }
}

impl Transport {
    /// Returns the check of a peer that has presented `chain`, or fails if its key is revoked already.
    pub(super) fn check_peer(&self, chain: Option<&[CertificateDer<'_>]>) -> io::Result<PeerCheck> {
        let key = chain.and_then(|chain| KeyHash::from_certificate(chain.first()?));
        let mut check = PeerCheck {
            revocations: self.revocations.clone(),
            key: key.ok_or_else(|| io::Error::other("the peer has no certificate"))?,
            checked_key_count: 0,
            expiry_time: None,
        };
        check.require_valid().map(|()| check)
    }

    /// Returns `None` for a revoked key, so that [`Self::identify_client`] can tell the client why it is refused.
    pub(super) fn check_client(
        &self,
        credentials: &Credentials,
        chain: Option<&[CertificateDer<'_>]>,
    ) -> Option<PeerCheck> {
        let mut check = self.check_peer(chain).ok()?;
        check.expiry_time = credentials.find_expiry_time(chain?);
        Some(check)
    }

    pub(super) fn identify_client(
        &self,
        chain: Option<&[CertificateDer<'_>]>,
    ) -> Result<Identity, Status> {
        if self.revocations.get_key_count() > 0 {
            self.check_peer(chain)
                .map_err(|error| Status::permission_denied(error.to_string()))?;
        }
        Identity::from_peer_chain(chain)
    }
}

/// A stream that fails once its check does.
#[derive(Debug)]
pub struct CheckedStream<S> {
    pub(super) stream: S,
    /// `None` without TLS.
    pub(super) check: Option<PeerCheck>,
}

impl<S: Unpin> CheckedStream<S> {
    fn get_valid_stream(self: Pin<&mut Self>) -> io::Result<Pin<&mut S>> {
        let Self { stream, check } = self.get_mut();
        check.as_mut().map_or(Ok(()), PeerCheck::require_valid)?;
        Ok(Pin::new(stream))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for CheckedStream<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.get_valid_stream()?.poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for CheckedStream<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_valid_stream()?.poll_write(context, data)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        (self.get_valid_stream()?).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_valid_stream()?.poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_valid_stream()?.poll_shutdown(context)
    }
}

#[cfg(feature = "server")]
impl<S: tonic::transport::server::Connected> tonic::transport::server::Connected
    for CheckedStream<S>
{
    type ConnectInfo = S::ConnectInfo;

    fn connect_info(&self) -> Self::ConnectInfo {
        self.stream.connect_info()
    }
}
