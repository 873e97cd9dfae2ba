//! Opens the byte stream to a primary: a Unix socket, TCP or TLS.

use std::path::{Path, PathBuf};
use std::pin::Pin;

use bytes::BytesMut;
use openssl::error::ErrorStack;
use openssl::ssl::{Ssl, SslConnector, SslMethod, SslVersion};
use openssl::x509::store::X509StoreBuilder;
use openssl::x509::verify::X509VerifyFlags;
use openssl::x509::{X509, X509VerifyResult};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};
use tokio_openssl::SslStream;

use crate::PostgresError;

pub(crate) trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

/// How to reach a primary. No field holds the password, so that `ps` and logs cannot show it.
#[derive(Clone, Debug, clap::Args)]
pub struct PrimarySettings {
    /// Host name or IP address of the server, or the absolute path of its socket directory
    #[arg(long, value_name = "HOST", default_value = "127.0.0.1")]
    pub pg_host: String,
    /// Port of the server
    #[arg(long, value_name = "PORT", default_value_t = 5432)]
    pub pg_port: u16,
    /// Role with the REPLICATION attribute
    #[arg(long, value_name = "ROLE", default_value = "postgres")]
    pub pg_user: String,
    /// File whose first line is the role's password [default: the PGPASSWORD variable]
    #[arg(long, value_name = "FILE")]
    pub pg_password_file: Option<PathBuf>,
    /// Requires TLS, and a certificate for the host from an authority in this PEM file
    #[arg(long, value_name = "FILE")]
    pub pg_root_certificate: Option<PathBuf>,
    /// Allows an unencrypted connection to a server beyond loopback
    #[arg(long)]
    pub pg_allow_plaintext: bool,
    /// The name that synchronous_standby_names refers to
    #[arg(long, value_name = "NAME", default_value = "walbroker")]
    pub pg_application_name: String,
}

impl PrimarySettings {
    pub(crate) fn read_password(&self) -> Result<String, PostgresError> {
        match &self.pg_password_file {
            Some(path) => Ok(read_text(path)?
                .lines()
                .next()
                .unwrap_or_default()
                .to_owned()),
            None => std::env::var("PGPASSWORD").map_err(|_| {
                PostgresError::Authentication(
                    "it requires a password: set --pg-password-file or PGPASSWORD".into(),
                )
            }),
        }
    }

    pub(crate) async fn open_socket(&self) -> Result<Box<dyn Socket>, PostgresError> {
        if self.pg_host.starts_with('/') {
            let path = Path::new(&self.pg_host).join(format!(".s.PGSQL.{}", self.pg_port));
            return Ok(Box::new(UnixStream::connect(path).await?));
        }
        let stream = TcpStream::connect((self.pg_host.as_str(), self.pg_port)).await?;
        stream.set_nodelay(true)?;
        match &self.pg_root_certificate {
            Some(path) => start_tls(stream, &self.pg_host, &read_text(path)?).await,
            None if self.pg_allow_plaintext || stream.peer_addr()?.ip().is_loopback() => {
                Ok(Box::new(stream))
            }
            None => Err(PostgresError::InsecureConnection(self.pg_host.clone())),
        }
    }
}

fn read_text(path: &Path) -> Result<String, PostgresError> {
    std::fs::read_to_string(path).map_err(|cause| PostgresError::ReadFile {
        path: path.to_owned(),
        cause,
    })
}

async fn start_tls(
    mut stream: TcpStream,
    host: &str,
    authorities: &str,
) -> Result<Box<dyn Socket>, PostgresError> {
    let session = configure_tls(host, authorities).map_err(build_tls_error)?;
    let mut request = BytesMut::new();
    frontend::ssl_request(&mut request);
    stream.write_all(&request).await?;
    match stream.read_u8().await? {
        b'S' => {}
        // The text that follows is not authenticated.
        b'E' => {
            return Err(std::io::Error::other("the server cannot start a process for it").into());
        }
        _ => return Err(build_tls_error("the server does not accept TLS")),
    }
    let mut stream = SslStream::new(session, stream).map_err(build_tls_error)?;
    let Err(error) = Pin::new(&mut stream).connect().await else {
        return Ok(Box::new(stream));
    };
    Err(match (stream.ssl().verify_result(), error.ssl_error()) {
        (X509VerifyResult::OK, None) => std::io::Error::other(error).into(),
        (X509VerifyResult::OK, Some(cause)) => build_tls_error(cause),
        (cause, _) => build_tls_error(format!("invalid peer certificate: {cause}")),
    })
}

/// Uses OpenSSL, as libpq does. PostgreSQL's manual creates certificates that rustls rejects: they
/// name the host only in the common name, and are of version 1 or are their own authority.
fn configure_tls(host: &str, authorities: &str) -> Result<Ssl, ErrorStack> {
    let mut roots = X509StoreBuilder::new()?;
    roots.set_flags(X509VerifyFlags::PARTIAL_CHAIN)?;
    for certificate in X509::stack_from_pem(authorities.as_bytes())? {
        roots.add_cert(certificate)?;
    }
    let mut connector = SslConnector::builder(SslMethod::tls_client())?;
    connector.set_min_proto_version(Some(SslVersion::TLS1_2))?;
    // This replaces the system's authorities.
    connector.set_cert_store(roots.build());
    connector.build().configure()?.into_ssl(host)
}

fn build_tls_error(cause: impl ToString) -> PostgresError {
    PostgresError::Tls(cause.to_string())
}
