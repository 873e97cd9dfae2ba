//! Translates the client library's errors for the gateway's callers.

use walbroker_catalog::CatalogError;
use walbroker_client::{ClientError, Refusal, StoreError};
use walbroker_core::TimelineId;
use walbroker_proto::format_error_chain;
use walbroker_proto::gateway::{Failure, Reason};

/// One message for every cause, so that a tenant learns nothing of another tenant's timelines.
pub(crate) fn build_unknown_timeline(timeline: TimelineId) -> Failure {
    Failure::new(
        Reason::UnknownTimeline,
        format_args!("timeline {timeline} does not exist"),
    )
}

pub(crate) fn convert_error(error: ClientError) -> Failure {
    let build_failure = |reason| Failure::new(reason, format_error_chain(&error));
    match &error {
        ClientError::Catalog(
            CatalogError::UnknownTimeline(timeline) | CatalogError::DeletedTimeline(timeline),
        ) => build_unknown_timeline(*timeline),
        ClientError::Fenced { term, .. } => build_failure(Reason::Fenced).with_term(*term),
        ClientError::Store(cause) if let StoreError::EntryChanged(version) = **cause => {
            build_failure(Reason::Conflict).with_version(version)
        }
        ClientError::FutureTime | ClientError::Catalog(CatalogError::ZeroMaxAge) => {
            build_failure(Reason::InvalidArgument)
        }
        ClientError::InexactTime { lsn, .. } => build_failure(Reason::Refused).with_lsn(*lsn),
        ClientError::Sealed(_) => build_failure(Reason::Sealed),
        ClientError::LogLost { .. } => build_failure(Reason::LogLost),
        ClientError::AfterEnd { commit_lsn, .. } => {
            build_failure(Reason::AfterEnd).with_lsn(*commit_lsn)
        }
        ClientError::Refused {
            refusal: Refusal::BeforeStart { start_lsn },
            ..
        } => build_failure(Reason::BeforeStart).with_lsn(*start_lsn),
        ClientError::Refused {
            refusal: Refusal::RetentionExceeded { .. },
            ..
        }
        | ClientError::BufferFull(_) => build_failure(Reason::Overloaded),
        ClientError::Closed => build_failure(Reason::Unavailable),
        _ if error.is_transient() => build_failure(Reason::Unavailable),
        _ => build_failure(Reason::Refused),
    }
}
