//! Whether a process streams a PostgreSQL primary's WAL into its timeline.
//!
//! These messages wake no hibernating replica, and no safety rule depends on them. A client sends them
//! only from [`crate::FormatLevel::TAGGED`] on, because older log nodes end the session.

use crate::{Lsn, NodeId};

/// A log node truncates a longer error.
pub const MAX_INGESTION_ERROR_BYTES: usize = 400;

/// What an ingesting process repeats every [`crate::timeouts::INGESTION_REPORT_INTERVAL`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct IngestionReport {
    /// `None` for `postgres ingest`.
    pub gateway: Option<NodeId>,
    pub condition: IngestionCondition,
}

/// The result of a process's last connection to the primary.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum IngestionCondition {
    /// It holds the slot, and this many bytes of the primary's WAL are not yet committed.
    Streaming(u64),
    /// The server's address has just refused a connection, so no commit waits there.
    Down(String),
    /// The server's address does not answer, so it may be stopped or cut off.
    Unreachable(String),
    /// The server runs, but its WAL cannot be ingested.
    Failed(String),
}

impl IngestionCondition {
    /// Returns the error of a failed connection.
    pub fn get_error(&self) -> Option<&str> {
        match self {
            Self::Streaming(_) => None,
            Self::Down(error) | Self::Unreachable(error) | Self::Failed(error) => Some(error),
        }
    }
}

/// Of two replicas' answers, the greater one counts: either may have missed a report or an election.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum IngestionState {
    /// The primary's commits wait, if it runs.
    Absent,
    /// Nothing reports a stream, and nothing confirms that the primary is down.
    Unknown,
    /// The log ends with a clean shutdown, and any process that watches the server finds it down.
    Stopped,
    Streaming,
    /// The replica has promised a sealed term.
    Sealed,
}

/// The answer to [`super::RequestBody::GetIngestion`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct IngestionStatus {
    pub state: IngestionState,
    /// The replica's own, which may be outdated.
    pub commit_lsn: Lsn,
    /// The last report, while it is current.
    pub report: Option<IngestionReport>,
}
