//! The errors of writers and readers.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use thiserror::Error;
use walbroker_catalog::{CatalogError, TimelineSpec};
use walbroker_client_core::writer::WriterError;
use walbroker_core::protocol::{Alarm, Refusal};
use walbroker_core::{Lsn, NodeId, Term, TimelineId};
use walbroker_proto::gateway::{Failure, Reason};
use walbroker_proto::{Identity, TransportError};
use walbroker_remote_store::StoreError;

use crate::{LinkError, MAX_APPEND_BYTES};

/// Why an operation on a timeline failed.
#[derive(Clone, Debug, Error)]
#[non_exhaustive]
pub enum ClientError {
    #[error(transparent)]
    Transport(Arc<TransportError>),
    #[error(transparent)]
    Store(Arc<StoreError>),
    /// The timeline is unknown or deleted.
    #[error(transparent)]
    Catalog(#[from] CatalogError),
    #[error(
        "permission denied: the certificate of {identity} does not permit this operation on timeline {timeline}{}",
        if matches!(identity, Identity::Reader(_)) { ". A reader gets the log only through a gateway: pass --gateway" } else { "" }
    )]
    PermissionDenied {
        timeline: TimelineId,
        identity: Identity,
    },
    /// Appends above the last commit may or may not be in the log. Opening the timeline tells.
    #[error("fenced: another writer has opened timeline {timeline} at term {term} or later")]
    Fenced { timeline: TimelineId, term: Term },
    /// Appends above the last commit may or may not be in the log. Reading the timeline tells.
    #[error("fenced: timeline {0} is sealed, and accepts no writer")]
    Sealed(TimelineId),
    /// For example [`Refusal::RetentionExceeded`].
    #[error("timeline {timeline} refused the request: {refusal}")]
    Refused {
        timeline: TimelineId,
        refusal: Refusal,
    },
    #[error(
        "the replicas of timeline {timeline} end at LSN {end_lsn}, below the committed LSN {witnessed_lsn}"
    )]
    LogLost {
        timeline: TimelineId,
        end_lsn: Lsn,
        witnessed_lsn: Lsn,
    },
    #[error(
        "timeline {timeline} was repaired after this subscription had received its log up to LSN {lsn}, so some of those bytes may be replaced: subscribe again from the LSN at which the repair has resumed"
    )]
    Repaired { timeline: TimelineId, lsn: Lsn },
    #[error("timeline {0} is not open for writing")]
    NotOpen(TimelineId),
    /// Nothing was appended. A later commit frees space.
    #[error("the writer's buffer has no space for another append to timeline {0}")]
    BufferFull(TimelineId),
    #[error("the append has {0} bytes, above the limit of {MAX_APPEND_BYTES}")]
    AppendTooLarge(usize),
    #[error("no quorum for timeline {timeline} within {timeout:?}: {causes}")]
    NoQuorum {
        timeline: TimelineId,
        timeout: Duration,
        causes: ReplicaErrors,
    },
    /// The writer still retries the append, so repeating it would duplicate its bytes. Call
    /// [`crate::TimelineWriter::wait_for_commit`] with `end_lsn` instead.
    #[error(
        "the append that ends at LSN {end_lsn} is not committed, and may still commit: {cause}"
    )]
    CommitPending {
        end_lsn: Lsn,
        cause: Box<ClientError>,
    },
    #[error("no replica served timeline {timeline} at LSN {lsn} within {timeout:?}: {causes}")]
    Unreadable {
        timeline: TimelineId,
        lsn: Lsn,
        timeout: Duration,
        causes: ReplicaErrors,
    },
    #[error(
        "no replica has put timeline {timeline} up to LSN {lsn} into the object store within {timeout:?}: {causes}"
    )]
    NotStored {
        timeline: TimelineId,
        lsn: Lsn,
        timeout: Duration,
        causes: ReplicaErrors,
    },
    #[error("LSN {lsn} is above the end of the committed log of timeline {timeline}, {commit_lsn}")]
    AfterEnd {
        timeline: TimelineId,
        lsn: Lsn,
        commit_lsn: Lsn,
    },
    #[error("the page server of timeline {0} does not report its checkpoint, so no log can expire")]
    NoCheckpoint(TimelineId),
    #[error(
        "the pages of timeline {timeline} at LSN {lsn} are not stored, so no log can expire: {cause}"
    )]
    NoSnapshot {
        timeline: TimelineId,
        lsn: Lsn,
        cause: String,
    },
    #[error("too few log nodes answer: {0}")]
    NoAnswer(String),
    #[error("the time is in the future, by the log nodes' clocks")]
    FutureTime,
    #[error(
        "timeline {timeline} has no exact LSN for that time: LSN {lsn} was committed by then, but later ones may have been too. To accept that, branch at the LSN instead (--lsn {lsn})"
    )]
    InexactTime { timeline: TimelineId, lsn: Lsn },
    /// A failure of a [`crate::GatewayClient`] that has no variant of its own.
    #[error(transparent)]
    Gateway(Failure),
    #[error("the client is closed")]
    Closed,
}

impl ClientError {
    /// Returns whether the condition may end without an operator's action.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Store(error) => error.is_transient(),
            Self::Gateway(failure) => failure.reason.is_transient(),
            Self::Refused { refusal, .. } => matches!(refusal, Refusal::RetentionExceeded { .. }),
            Self::BufferFull(_)
            | Self::NoCheckpoint(_)
            | Self::NoSnapshot { .. }
            | Self::NoAnswer(_)
            | Self::NoQuorum { .. }
            | Self::NotStored { .. }
            | Self::CommitPending { .. }
            | Self::Unreadable { .. } => true,
            _ => false,
        }
    }

    /// Returns `spec`, unless the log nodes would treat it as unknown to `identity`.
    pub(crate) fn check_tenant(
        identity: Identity,
        spec: TimelineSpec,
    ) -> Result<TimelineSpec, Self> {
        match identity.can_see_tenant(spec.tenant) {
            true => Ok(spec),
            false => Err(Self::PermissionDenied {
                timeline: spec.id,
                identity,
            }),
        }
    }

    pub(crate) fn from_failure(timeline: TimelineId, failure: Failure) -> Self {
        match failure.reason {
            Reason::UnknownTimeline => CatalogError::UnknownTimeline(timeline).into(),
            _ => Self::Gateway(failure),
        }
    }

    pub(crate) fn from_refusal(timeline: TimelineId, identity: Identity, refusal: Refusal) -> Self {
        match refusal {
            Refusal::PermissionDenied => Self::PermissionDenied { timeline, identity },
            refusal => Self::Refused { timeline, refusal },
        }
    }

    pub(crate) fn from_writer_error(
        timeline: TimelineId,
        identity: Identity,
        error: WriterError,
    ) -> Self {
        match error {
            WriterError::NotOpen
            | WriterError::Interrupted { .. }
            | WriterError::UnknownTerm { .. } => Self::NotOpen(timeline),
            WriterError::Fenced { term } => Self::Fenced { timeline, term },
            WriterError::Sealed => Self::Sealed(timeline),
            WriterError::LogLost {
                end_lsn,
                witnessed_lsn,
            } => Self::LogLost {
                timeline,
                end_lsn,
                witnessed_lsn,
            },
            WriterError::Gateway { reason, message } => {
                let reason = Reason::parse_name(reason, tonic::Code::FailedPrecondition);
                Self::from_failure(timeline, Failure::new(reason, message))
            }
            // A writer retries this refusal unless the catalog confirms it.
            WriterError::Refused(Refusal::UnknownTimeline) => {
                CatalogError::DeletedTimeline(timeline).into()
            }
            WriterError::Refused(refusal) => Self::from_refusal(timeline, identity, refusal),
        }
    }
}

impl From<TransportError> for ClientError {
    fn from(error: TransportError) -> Self {
        Self::Transport(Arc::new(error))
    }
}

impl From<StoreError> for ClientError {
    fn from(error: StoreError) -> Self {
        Self::Store(Arc::new(error))
    }
}

/// Why one replica did not complete a request.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum ReplicaError {
    #[error(transparent)]
    Link(#[from] LinkError),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Alarm(#[from] Alarm),
    #[error("reachable, with commit_lsn {commit_lsn}")]
    Uncommitted { commit_lsn: Lsn },
    #[error("reachable")]
    Pending,
}

/// The condition of each replica when an operation timed out.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReplicaErrors(pub BTreeMap<NodeId, ReplicaError>);

impl fmt::Display for ReplicaErrors {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (index, (node, error)) in self.0.iter().enumerate() {
            let separator = if index == 0 { "" } else { "; " };
            write!(formatter, "{separator}log node {node}: {error}")?;
        }
        Ok(())
    }
}
