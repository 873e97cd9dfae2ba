//! Connections between processes: plaintext or mutual TLS, with one set of HTTP/2 parameters.

mod accept;
#[cfg(feature = "server")]
mod authority;
pub(crate) mod body_progress;
#[cfg(feature = "server")]
mod call_memory;
mod connector;
mod credentials;
mod handshake;
#[cfg(feature = "server")]
mod handshake_queue;
mod identity;
mod memory_queue;
#[cfg(feature = "server")]
pub(crate) mod message_stream;
mod page_server_ids;
mod peer_check;
mod resolver;
#[cfg(feature = "server")]
mod revocation_exchange;
mod revocation_list;
#[cfg(feature = "server")]
mod routes;
#[cfg(feature = "server")]
mod server;
mod socket;
mod socket_configs;
mod tenant_connections;
mod verifier;

use std::error::Error;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io, iter};

use hyper_util::rt::TokioIo;
use serde::{Deserialize, Serialize};
use tokio_util::io::InspectReader;
use tonic::transport::{Channel, Endpoint, Uri};
use tower::ServiceExt;
use walbroker_core::RackKey;
use walbroker_core::flow::{MemoryBudget, MemoryOwner};

#[cfg(feature = "server")]
pub use accept::accept_connection;
#[cfg(feature = "server")]
pub use authority::{AuthorityError, CertificateAuthority};
use credentials::Credentials;
pub use credentials::remove_byte_order_marks;
pub(crate) use handshake::finish_handshake;
pub use handshake::{FramedAcceptor, Handshake, PROXY_DETECTION_DELAY};
pub use identity::{GATEWAY_DNS_NAME, Identity, ParseIdentityError};
pub use memory_queue::MemoryQueue;
#[cfg(feature = "server")]
pub use message_stream::{SessionRequests, create_stream_response};
pub use peer_check::{CheckedStream, PeerCheck};
pub use resolver::resolve_name;
pub use revocation_list::{KeyHash, REVOCATION_FILE};
#[cfg(feature = "server")]
pub use routes::{DeferredRoutes, GrpcService, Routes};
pub use socket::Socket;

/// The limit on one connection's concurrent requests. A client queues further ones itself.
pub const MAX_STREAM_COUNT: u32 = 4096;

/// The limit on a TCP handshake, and separately on a TLS handshake.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// HTTP/2 pings release the connections of vanished peers. Failover does not wait for them.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(60);

/// Bounds the unread bytes of one stream, and allows 2 GB/s at a round-trip time of 2 ms.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 2 * STREAM_WINDOW_BYTES;

/// A channel to a gateway has the largest window of HTTP/2, of which this many unread streams leave a part
/// to the others.
pub const MAX_UNREAD_STREAM_COUNT: usize =
    (GATEWAY_WINDOW_BYTES / STREAM_WINDOW_BYTES) as usize / 2;
const GATEWAY_WINDOW_BYTES: u32 = i32::MAX as u32;

/// `h2` makes one system call per data frame, so the default of 16 KiB would limit bulk transfers.
const MAX_FRAME_BYTES: u32 = 256 << 10;

/// How a process secures its connections.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "clap", derive(clap::Args))]
#[serde(default)]
pub struct TransportSettings {
    /// Enables mutual TLS with this directory's ca.pem, cert.pem and key.pem (see `certs create`)
    #[cfg_attr(
        feature = "clap",
        arg(long, env = "WALBROKER_TLS_DIRECTORY", value_name = "DIRECTORY")
    )]
    pub tls_directory: Option<PathBuf>,

    /// Allows listening beyond loopback without TLS: anyone who reaches the port gets full access
    #[cfg_attr(feature = "clap", arg(long, env = "WALBROKER_ALLOW_INSECURE"))]
    pub allow_insecure: bool,

    /// Compresses the appends to log nodes outside this rack, which should be the writer's own
    // It about halves PostgreSQL's WAL for 2.5 µs per KB and copy, so it pays where traffic between zones
    // is billed. It is off because a gateway's frames mix tenants, whose sizes then depend on each
    // other's bytes. See journal/zones.md.
    #[cfg_attr(
        feature = "clap",
        arg(long, env = "WALBROKER_COMPRESS_OUTSIDE_RACK", value_name = "RACK")
    )]
    pub compress_outside_rack: Option<String>,
}

/// Why a [`Transport`] could not be created, connect or serve.
#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    #[error("cannot read the TLS file {}", path.display())]
    ReadFile { path: PathBuf, source: io::Error },
    #[error("{} is not a PEM certificate that names exactly one walbroker identity", .0.display())]
    NoIdentity(PathBuf),
    #[error("invalid TLS files in {}", directory.display())]
    InvalidCredentials {
        directory: PathBuf,
        source: Box<dyn Error + Send + Sync>,
    },
    #[error(
        "clients would reject cert.pem in tls_directory: it must be valid now and be issued by ca.pem"
    )]
    InvalidCertificate(#[source] rustls::Error),
    #[error("line {line_number} of {} is invalid: expected one key's hash of 64 hexadecimal digits, and no hash that is joined to a comment", path.display())]
    InvalidRevocation { path: PathBuf, line_number: usize },
    #[error("at most {} keys can be revoked", revocation_list::MAX_KEY_COUNT)]
    TooManyRevocations,
    #[error("invalid address {0:?}: expected HOST:PORT")]
    InvalidAddress(String),
    #[error("cannot connect to {server} at {address}")]
    Connect {
        server: Identity,
        address: String,
        source: tonic::transport::Error,
    },
    #[error(
        "refusing to listen on the non-loopback address {0} without TLS: set --tls-directory or --allow-insecure"
    )]
    InsecureListener(SocketAddr),
    #[error("cannot listen on {address}")]
    Bind {
        address: SocketAddr,
        source: io::Error,
    },
    #[error("permission denied: only admin changes the catalog, but the certificate names {}{}", .0,
        if *.0 == Identity::Provisioner { ". It creates timelines and branches only through a gateway's CreateTimeline and CreateBranch" } else { "" })]
    NotAdministrator(Identity),
    #[error("this node is {expected}, but the certificate in tls_directory names {actual}")]
    WrongIdentity {
        expected: Identity,
        actual: Identity,
    },
    #[error("the gRPC server failed")]
    Serve(#[source] tonic::transport::Error),
}

/// Opens and accepts the gRPC connections of one process. The default is plaintext on loopback.
#[derive(Clone, Default)]
pub struct Transport {
    credentials: Option<Arc<Credentials>>,
    revocations: Arc<revocation_list::RevocationList>,
    #[cfg(feature = "server")]
    saved_revocations: Arc<parking_lot::Mutex<revocation_exchange::SavedRevocations>>,
    page_server_ids: Arc<page_server_ids::PageServerIds>,
    allow_insecure: bool,
    uncompressed_rack: Option<Arc<RackKey>>,
    memory: MemoryQueue,
    pub(crate) tenant_connections: Arc<tenant_connections::TenantConnections>,
}

impl From<Identity> for MemoryOwner {
    fn from(identity: Identity) -> Self {
        match identity {
            Identity::Unrestricted
            | Identity::Admin
            | Identity::Provisioner
            | Identity::GlobalConsumer(_)
            | Identity::Broker
            | Identity::Gateway(_) => Self::Operator,
            Identity::LogNode(_) => Self::LogNodes,
            Identity::PageServer(_) => Self::PageServers,
            Identity::Writer(tenant) | Identity::Reader(tenant) | Identity::Consumer(_, tenant) => {
                Self::Tenant(tenant)
            }
        }
    }
}

impl Transport {
    /// Reads and validates the files of `settings.tls_directory`, if it is set.
    pub fn new(settings: &TransportSettings) -> Result<Self, TransportError> {
        let credentials = settings
            .tls_directory
            .as_deref()
            .map(Credentials::load)
            .transpose()?;
        let revocations = revocation_list::RevocationList::default();
        if let Some(credentials) = &credentials {
            revocations.load_file(&credentials.get_revocation_path())?;
        }
        Ok(Self {
            revocations: revocations.into(),
            credentials: credentials.map(Arc::new),
            allow_insecure: settings.allow_insecure,
            uncompressed_rack: settings
                .compress_outside_rack
                .as_deref()
                .map(RackKey::new)
                .map(Arc::new),
            ..Self::default()
        })
    }

    /// Returns whether requests to a log node in `rack` are compressed.
    pub fn is_compressed(&self, rack: &str) -> bool {
        self.uncompressed_rack
            .as_ref()
            .is_some_and(|own_rack| **own_rack != RackKey::new(rack))
    }

    /// Returns the budget on which all services of this process draw for their clients.
    pub fn get_memory_budget(&self) -> &MemoryBudget {
        self.memory.get_budget()
    }

    /// Returns the identity that this process presents.
    pub fn get_own_identity(&self) -> Identity {
        self.credentials
            .as_ref()
            .map_or(Identity::Unrestricted, |credentials| credentials.identity)
    }

    /// Returns for how many more seconds this process's certificate is valid, or `None` without TLS.
    #[cfg(feature = "server")]
    pub fn get_certificate_seconds(&self) -> Option<i64> {
        let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
        Some(
            self.credentials
                .as_ref()?
                .reload_files()
                .expiry_unix_seconds?
                - now.as_secs() as i64,
        )
    }

    /// Refuses to start a node with an invalid or foreign certificate. No client would accept it, yet
    /// its registration would displace the node that has its id.
    pub fn require_identity(&self, expected: Identity) -> Result<(), TransportError> {
        match self.get_own_identity() {
            actual if actual == expected || actual == Identity::Unrestricted => {
                (self.credentials.as_deref())
                    .map_or(Ok(()), Credentials::verify_certificate)
                    .map_err(TransportError::InvalidCertificate)
            }
            actual => Err(TransportError::WrongIdentity { expected, actual }),
        }
    }

    /// Refuses an administrative command that runs with another role's certificate. This prevents
    /// mistakes only: the nodes and the object store's permissions protect the catalog.
    pub fn require_administrator(&self) -> Result<(), TransportError> {
        match self.get_own_identity() {
            Identity::Admin | Identity::Unrestricted => Ok(()),
            identity => Err(TransportError::NotAdministrator(identity)),
        }
    }

    /// Returns what to append to the message of a call that may have failed with `status` for lack of TLS.
    /// A TLS listener ends a plaintext connection, and the resulting error depends on timing.
    pub fn find_tls_hint(&self, status: &tonic::Status) -> Option<&'static str> {
        let mut causes = iter::successors(status.source(), |&cause| cause.source());
        let was_connected =
            status.source().is_some() && !causes.any(|cause| cause.is::<tonic::ConnectError>());
        (self.credentials.is_none() && was_connected)
            .then_some(". If it requires TLS, set --tls-directory")
    }

    /// Connects to `address` (`host:port`). With TLS, its certificate must name `server`.
    pub async fn connect_channel(
        &self,
        address: &str,
        server: Identity,
    ) -> Result<Channel, TransportError> {
        self.build_endpoint(address)?
            .connect_with_connector(self.create_connector(Some(server.to_dns_name())))
            .await
            .map_err(|source| TransportError::Connect {
                server,
                address: address.to_owned(),
                source,
            })
    }

    /// Like [`Self::connect_channel`], but connects at the first request.
    pub fn create_lazy_channel(
        &self,
        address: &str,
        server: Identity,
    ) -> Result<Channel, TransportError> {
        let endpoint = self.build_endpoint(address)?;
        Ok(endpoint.connect_with_connector_lazy(self.create_connector(Some(server.to_dns_name()))))
    }

    /// Like [`Self::create_lazy_channel`], but accepts any log node or page server at `address`.
    pub fn create_node_channel(&self, address: &str) -> Result<Channel, TransportError> {
        let endpoint = self.build_endpoint(address)?;
        Ok(endpoint.connect_with_connector_lazy(self.create_connector(None)))
    }

    /// Like [`Self::create_lazy_channel`], but accepts any gateway at `address`.
    pub fn create_gateway_channel(&self, address: &str) -> Result<Channel, TransportError> {
        self.create_observed_gateway_channel(address, || {})
    }

    /// Like [`Self::create_gateway_channel`], and calls `record_input` whenever bytes arrive.
    pub fn create_observed_gateway_channel(
        &self,
        address: &str,
        record_input: impl Fn() + Clone + Send + Unpin + 'static,
    ) -> Result<Channel, TransportError> {
        let connector = self.create_connector(Some(GATEWAY_DNS_NAME.to_owned()));
        let connector = connector.map_response(move |stream: TokioIo<Handshake>| {
            TokioIo::new(InspectReader::new(
                stream.into_inner(),
                move |_: &[u8]| record_input(),
            ))
        });
        Ok(self
            .build_endpoint(address)?
            .initial_connection_window_size(GATEWAY_WINDOW_BYTES)
            .connect_with_connector_lazy(connector))
    }

    fn build_endpoint(&self, address: &str) -> Result<Endpoint, TransportError> {
        let scheme = if self.credentials.is_some() {
            "https"
        } else {
            "http"
        };
        let parse_uri = |scheme| {
            Uri::try_from(format!("{scheme}://{address}"))
                .ok()
                .filter(|uri| uri.port().is_some() && !address.contains('/'))
                .ok_or_else(|| TransportError::InvalidAddress(address.to_owned()))
        };
        // The connector adds TLS, so only the requests name the scheme.
        let endpoint = Endpoint::from(parse_uri("http")?)
            .origin(parse_uri(scheme)?)
            .http2_keep_alive_interval(KEEPALIVE_INTERVAL)
            .keep_alive_timeout(KEEPALIVE_TIMEOUT)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(MAX_FRAME_BYTES);
        Ok(endpoint)
    }
}

impl fmt::Debug for Transport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Transport({})", self.get_own_identity())
    }
}

/// Formats `error` and its sources on one line, omitting a source that the text already contains.
pub fn format_error_chain(error: &(dyn Error + 'static)) -> String {
    let sources = iter::successors(error.source(), |&source| source.source());
    sources
        .map(ToString::to_string)
        .fold(error.to_string(), |text, source| {
            if text.contains(&source) {
                text
            } else {
                format!("{text}: {source}")
            }
        })
}
