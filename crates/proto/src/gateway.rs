//! The limits and failures of `gateway.proto`.

use std::fmt;
use std::time::Duration;

use tonic::{Code, Status};
use walbroker_catalog::Hold;
use walbroker_core::{CatalogVersion, Lsn, Term};

use crate::v1::AppendFailure;

/// gRPC's default limit on a received message.
pub const MAX_MESSAGE_BYTES: usize = 4 << 20;

/// The longest silence of an `AppendSession` whose results are pending.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);

/// A message may quote the request, and clients limit the size of metadata.
const MAX_FAILURE_MESSAGE_BYTES: usize = 1024;

const REASON_KEY: &str = "walbroker-reason";
const TERM_KEY: &str = "walbroker-term";
const LSN_KEY: &str = "walbroker-lsn";
const VERSION_KEY: &str = "walbroker-version";

macro_rules! define_reasons {
    ($($variant:ident = $name:literal, $code:ident;)*) => {
        /// The machine-readable cause of a [`Failure`]. `gateway.proto` describes each.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
        #[non_exhaustive]
        pub enum Reason {
            $($variant,)*
        }

        impl Reason {
            const ALL: &[Self] = &[$(Self::$variant,)*];

            /// Returns the value of `walbroker-reason`.
            pub fn get_name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }

            /// Returns the gRPC status code.
            pub fn get_code(self) -> Code {
                match self {
                    $(Self::$variant => Code::$code,)*
                }
            }
        }
    };
}

define_reasons! {
    Unavailable = "unavailable", Unavailable;
    Overloaded = "overloaded", ResourceExhausted;
    Fenced = "fenced", Aborted;
    Conflict = "conflict", Aborted;
    Refused = "refused", FailedPrecondition;
    Sealed = "sealed", FailedPrecondition;
    PostgresTimeline = "postgres_timeline", FailedPrecondition;
    ContentMismatch = "content_mismatch", AlreadyExists;
    TimelineExists = "timeline_exists", AlreadyExists;
    AfterEnd = "after_end", OutOfRange;
    BeforeStart = "before_start", OutOfRange;
    UnknownTimeline = "unknown_timeline", NotFound;
    InvalidArgument = "invalid_argument", InvalidArgument;
    PermissionDenied = "permission_denied", PermissionDenied;
    LogLost = "log_lost", DataLoss;
}

impl Reason {
    /// Returns whether the same request may succeed later, or through another gateway.
    pub fn is_transient(self) -> bool {
        matches!(self, Self::Unavailable | Self::Overloaded)
    }

    /// Returns the reason `name`, or else the closest one to `code`. `name` is empty for a status from gRPC
    /// itself, and unknown for one from a later release.
    pub fn parse_name(name: &str, code: Code) -> Self {
        let known = Self::ALL.iter().find(|reason| reason.get_name() == name);
        known.copied().unwrap_or(match code {
            Code::ResourceExhausted => Self::Overloaded,
            Code::PermissionDenied | Code::Unauthenticated => Self::PermissionDenied,
            Code::InvalidArgument => Self::InvalidArgument,
            Code::Unavailable
            | Code::Cancelled
            | Code::Unknown
            | Code::Internal
            | Code::DeadlineExceeded => Self::Unavailable,
            _ => Self::Refused,
        })
    }
}

impl From<Hold> for crate::v1::Hold {
    fn from(Hold { name, id, lsn }: Hold) -> Self {
        let lsn = lsn.0;
        Self { name, id, lsn }
    }
}

impl From<crate::v1::Hold> for Hold {
    fn from(crate::v1::Hold { name, id, lsn }: crate::v1::Hold) -> Self {
        let lsn = Lsn(lsn);
        Self { name, id, lsn }
    }
}

/// Why a call to a gateway has failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Failure {
    pub reason: Reason,
    pub message: String,
    /// With [`Reason::Fenced`].
    pub term: Option<Term>,
    /// With [`Reason::ContentMismatch`], [`Reason::AfterEnd`] and [`Reason::BeforeStart`].
    pub lsn: Option<Lsn>,
    /// With [`Reason::Conflict`].
    pub version: Option<CatalogVersion>,
}

impl Failure {
    /// Creates a failure without a term or an LSN. A long `message` is truncated.
    pub fn new(reason: Reason, message: impl fmt::Display) -> Self {
        let mut message = message.to_string();
        if message.len() > MAX_FAILURE_MESSAGE_BYTES {
            let length = message.floor_char_boundary(MAX_FAILURE_MESSAGE_BYTES);
            message = format!("{}...", &message[..length]);
        }
        Self {
            reason,
            message,
            term: None,
            lsn: None,
            version: None,
        }
    }

    /// Sets `term`.
    #[must_use]
    pub fn with_term(mut self, term: Term) -> Self {
        self.term = Some(term);
        self
    }

    /// Sets `lsn`.
    #[must_use]
    pub fn with_lsn(mut self, lsn: Lsn) -> Self {
        self.lsn = Some(lsn);
        self
    }

    /// Sets `version`.
    #[must_use]
    pub fn with_version(mut self, version: CatalogVersion) -> Self {
        self.version = Some(version);
        self
    }

    /// Returns the result of the append `id` in an `AppendSession`.
    pub fn into_append_failure(self, id: u64) -> AppendFailure {
        AppendFailure {
            id,
            code: self.reason.get_code() as u32,
            reason: self.reason.get_name().to_owned(),
            message: self.message,
            term: self.term.map(|term| term.0),
            lsn: self.lsn.map(|lsn| lsn.0),
        }
    }
}

impl From<AppendFailure> for Failure {
    fn from(failure: AppendFailure) -> Self {
        Self {
            reason: Reason::parse_name(&failure.reason, Code::from(failure.code as i32)),
            message: failure.message,
            term: failure.term.map(Term),
            lsn: failure.lsn.map(Lsn),
            version: None,
        }
    }
}

impl From<Failure> for Status {
    fn from(failure: Failure) -> Self {
        let mut status = Self::new(failure.reason.get_code(), failure.message);
        let metadata = status.metadata_mut();
        let name = tonic::metadata::AsciiMetadataValue::from_static(failure.reason.get_name());
        metadata.insert(REASON_KEY, name);
        if let Some(term) = failure.term {
            metadata.insert(TERM_KEY, term.0.into());
        }
        if let Some(lsn) = failure.lsn {
            metadata.insert(LSN_KEY, lsn.0.into());
        }
        if let Some(version) = failure.version {
            metadata.insert(VERSION_KEY, version.0.into());
        }
        status
    }
}

impl From<Status> for Failure {
    fn from(status: Status) -> Self {
        if let Some(source) = std::error::Error::source(&status) {
            return Self::new(Reason::Unavailable, crate::format_error_chain(source));
        }
        let find_value = |key| status.metadata().get(key)?.to_str().ok();
        Self {
            reason: Reason::parse_name(find_value(REASON_KEY).unwrap_or_default(), status.code()),
            message: status.message().to_owned(),
            term: find_value(TERM_KEY).and_then(|text| text.parse().ok()),
            lsn: find_value(LSN_KEY).and_then(|text| text.parse().ok()),
            version: find_value(VERSION_KEY).and_then(|text| text.parse().ok()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_reason_is_documented_and_survives_both_encodings() {
        let documentation = include_str!("../proto/walbroker/v1/gateway.proto");
        for &reason in Reason::ALL {
            assert!(documentation.contains(&format!("  {}  ", reason.get_name())));
            let failure = Failure::new(reason, "a cause").with_term(Term(7));
            let failure = failure.with_lsn(Lsn(u64::MAX));
            assert_eq!(Failure::from(Status::from(failure.clone())), failure);
            let encoded = failure.clone().into_append_failure(1);
            assert_eq!(Failure::from(encoded), failure);
        }
    }

    #[test]
    fn long_message_is_truncated_at_a_character() {
        let failure = Failure::new(Reason::InvalidArgument, "€".repeat(1 << 20));
        assert_eq!(failure.message, format!("{}...", "€".repeat(341)));
    }
}
