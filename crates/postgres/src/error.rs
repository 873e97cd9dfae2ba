//! The errors of this crate.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use walbroker_client::ClientError;
use walbroker_core::{Lsn, SegmentSizeError, TimelineId};

use crate::{WalSource, format_lsn};

/// Why an exchange with PostgreSQL or with the cluster failed.
#[derive(Debug, thiserror::Error)]
pub enum PostgresError {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error("the connection to PostgreSQL failed: {0}")]
    Connection(io::Error),
    #[error("PostgreSQL reports: {message} (SQLSTATE {code})")]
    Server { code: String, message: String },
    #[error("unexpected response from PostgreSQL: {0}")]
    Protocol(String),
    #[error("cannot authenticate to PostgreSQL: {0}")]
    Authentication(String),
    #[error("cannot set up TLS with PostgreSQL: {0}")]
    Tls(String),
    #[error(
        "refusing a plaintext connection to the non-loopback host {0}: set --pg-root-certificate or --pg-allow-plaintext"
    )]
    InsecureConnection(String),
    #[error("cannot read {}: {cause}", path.display())]
    ReadFile { path: PathBuf, cause: io::Error },
    #[error("unsupported wal_segment_size: {0}")]
    SegmentSize(SegmentSizeError),
    #[error("timeline {timeline} holds the WAL of {}, not of {actual}; `walbroker postgres init` creates a timeline for a primary", WalSource::from(*timeline))]
    WrongSource {
        timeline: TimelineId,
        actual: WalSource,
    },
    #[error("the primary's WAL has diverged from the timeline at or before LSN {}", format_lsn(*.0))]
    Diverged(Lsn),
    #[error("invalid WAL file name {0:?}")]
    InvalidFileName(String),
    #[error("WAL file {name} precedes the timeline's start at LSN {}: take the base backup after `walbroker postgres init`", format_lsn(*start_lsn))]
    BeforeStart { name: String, start_lsn: Lsn },
    #[error("timeline {0} belongs to a page server, not to an external consumer")]
    NotExternal(TimelineId),
    #[error("no quorum of replicas confirmed the restart point within {timeout:?}: {brokers}")]
    Unconfirmed { timeout: Duration, brokers: String },
}

impl PostgresError {
    /// Returns whether a later attempt may succeed without an operator's action.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Connection(_) => true,
            // Connection exception, insufficient resources, operator intervention, slot in use.
            Self::Server { code, .. } => ["08", "53", "57", "55006"]
                .iter()
                .any(|prefix| code.starts_with(prefix)),
            Self::Client(error) => error.is_transient(),
            _ => false,
        }
    }
}

impl From<io::Error> for PostgresError {
    fn from(error: io::Error) -> Self {
        Self::Connection(error)
    }
}
