//! The errors that a log node returns.

use serde::{Deserialize, Serialize};
use thiserror::Error;

use super::{MAX_CHUNK_BYTES, TermPromise};
use crate::{ClusterId, Generation, Lsn, Membership, NodeId, StreamEpoch, TenantId, Term};

/// Why a log node refused a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
pub enum SessionError {
    #[error("the session is for cluster {expected}, but this node belongs to cluster {actual}")]
    WrongCluster {
        expected: ClusterId,
        actual: ClusterId,
    },
    #[error("the session is for node {expected}, but this is node {actual}")]
    WrongNode { expected: NodeId, actual: NodeId },
    #[error("generation {generation} of node {node} is superseded by generation {current}")]
    StaleGeneration {
        node: NodeId,
        generation: Generation,
        current: Generation,
    },
    #[error("the node has reached its limit of {limit} sessions, or the tenant its share of them")]
    TooManySessions { limit: usize },
}

/// What prevents a replica from trimming more of its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Error, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TrimBlocker {
    #[error("a complete segment is not uploaded to the object store")]
    Upload,
    #[error("the page server has not checkpointed the log")]
    Checkpoint,
    #[error("the last segment is incomplete and is not offloaded to the object store")]
    IncompleteSegment,
}

/// A condition that stops part of a timeline's work until an operator resolves it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Error, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Alarm {
    #[error("a stored segment differs from the committed log, so trimming is stopped")]
    SegmentMismatch,
    #[error(
        "every replica ends below an LSN that was committed or has lost its disk, so the timeline is stopped"
    )]
    LogLost,
}

/// Why a replica refused a request.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Error)]
pub enum Refusal {
    #[error("the log node has no replica of the timeline")]
    UnknownTimeline,
    #[error("the session's role does not permit this request on the timeline")]
    PermissionDenied,
    #[error(
        "tenant {0} may not write directly to log nodes: append through a gateway, or add the tenant to trusted_tenants on every log node"
    )]
    UntrustedTenant(TenantId),
    #[error("the replica is unverified until it has reconciled with its peers")]
    Unverified,
    #[error("the membership version is stale: the current version is {}", .0.version)]
    StaleMembership(Membership),
    #[error("the term is stale: the replica has promised term {promised_term}")]
    StaleTerm {
        promised_term: Term,
        writer_promise: TermPromise,
    },
    #[error("the election of the term was not announced on this session")]
    NotElected,
    #[error("LSN gap: the append starts at {lsn}, but the log ends at {end_lsn}")]
    LsnGap { lsn: Lsn, end_lsn: Lsn },
    #[error("the append has {byte_count} bytes, above the limit of {MAX_CHUNK_BYTES}")]
    TooLarge { byte_count: u64 },
    #[error("malformed request: {0}")]
    Malformed(String),
    #[error(
        "the timeline retains {retained_bytes} bytes, and the log node's free disk space and limits allow it {limit_bytes}: {blocker}{}",
        cause.as_deref().map(|cause| format!("; {cause}")).unwrap_or_default()
    )]
    RetentionExceeded {
        retained_bytes: u64,
        limit_bytes: u64,
        blocker: TrimBlocker,
        /// A fault of the node that is behind `blocker`, such as a full disk or a failing store.
        cause: Option<Box<str>>,
    },
    #[error("the stream epoch is stale: the current epoch is ({}, {})", .0.claim, .0.counter)]
    StaleEpoch(StreamEpoch),
    #[error("the replica is behind the consumer: it has term {term} and commit_lsn {commit_lsn}")]
    Behind { term: Term, commit_lsn: Lsn },
    #[error("the replica hibernates until the timeline's next request")]
    Hibernating,
    #[error("the LSN has expired or precedes the timeline: the first readable LSN is {start_lsn}")]
    BeforeStart { start_lsn: Lsn },
    #[error("the log node cannot serve the request now: {0}")]
    Unavailable(String),
    #[error("the log node delays appends until earlier ones are committed, uploaded or offloaded")]
    Backpressure,
    #[error(
        "tenant {tenant} exceeds its tenant_rate_limit of {bytes_per_second} bytes per second on this log node"
    )]
    RateLimited {
        tenant: TenantId,
        bytes_per_second: u64,
    },
}

impl Refusal {
    /// Returns whether the replica only slows the writer, which resends and fails no append.
    pub fn is_backpressure(&self) -> bool {
        matches!(self, Self::Backpressure | Self::RateLimited { .. })
    }
}
