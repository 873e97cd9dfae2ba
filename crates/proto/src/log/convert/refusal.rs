//! Conversions of refusals.

use walbroker_core::protocol::{Refusal, Refused, RequestTag, TrimBlocker};
use walbroker_core::{Lsn, Membership, NodeId, Replacement, TenantId, Term};

use super::{Convert, MalformedMessage};
use crate::v1::log_refusal::{self, Reason};
use crate::v1::{self, LogEmpty};

convert_structs! {
    Refused => v1::log_response::Refused { tag, refusal }
    Replacement => v1::log_membership::Replacement { leaving, joining }
}

convert_variants! {
    RequestTag => v1::log_request_tag::Kind {
        unit: GetState, Fetch, Other;
        tuple: Write, Stream, Read
    }
}
convert_with! {
    RequestTag => v1::LogRequestTag,
    |tag| v1::LogRequestTag { kind: tag.into_wire() },
    |wire| Self::from_wire(wire.kind)?
}
convert_required!(RequestTag => v1::LogRequestTag);

convert_with! {
    Refusal => v1::LogRefusal,
    |refusal| v1::LogRefusal {
        message: refusal.to_string(),
        is_backpressure: refusal.is_backpressure(),
        tenant_limit: match refusal {
            Self::RateLimited { tenant, bytes_per_second } => {
                Some(log_refusal::TenantLimit { tenant: tenant.0, bytes_per_second })
            }
            _ => None,
        },
        untrusted_tenant: match refusal {
            Self::UntrustedTenant(tenant) => Some(tenant.0),
            _ => None,
        },
        reason: refusal.into_wire(),
    },
    |wire| match Self::from_wire(wire.reason)? {
        Self::Unavailable(_) if wire.is_backpressure => match wire.tenant_limit {
            Some(limit) => Self::RateLimited {
                tenant: TenantId(limit.tenant),
                bytes_per_second: limit.bytes_per_second,
            },
            None => Self::Backpressure,
        },
        Self::Malformed(cause) => match wire.untrusted_tenant {
            Some(tenant) => Self::UntrustedTenant(TenantId(tenant)),
            None => Self::Malformed(cause),
        },
        refusal => refusal,
    }
}
convert_required!(Refusal => v1::LogRefusal);
convert_required!(Refusal => Reason);

impl Convert<Reason> for Refusal {
    fn into_wire(self) -> Reason {
        match self {
            Self::UnknownTimeline => Reason::UnknownTimeline(LogEmpty {}),
            Self::PermissionDenied => Reason::PermissionDenied(LogEmpty {}),
            Self::Hibernating => Reason::Hibernating(LogEmpty {}),
            Self::Unverified => Reason::Unverified(LogEmpty {}),
            Self::StaleMembership(membership) => Reason::StaleMembership(membership.into_wire()),
            Self::StaleTerm {
                promised_term,
                writer_promise,
            } => Reason::StaleTerm(log_refusal::StaleTerm {
                promised_term: promised_term.0,
                writer_promise: writer_promise.into_wire(),
            }),
            Self::Backpressure | Self::RateLimited { .. } => Reason::Unavailable(self.to_string()),
            Self::UntrustedTenant(_) => Reason::Malformed(self.to_string()),
            Self::NotElected => Reason::NotElected(LogEmpty {}),
            Self::LsnGap { lsn, end_lsn } => Reason::LsnGap(log_refusal::LsnGap {
                lsn: lsn.0,
                end_lsn: end_lsn.0,
            }),
            Self::TooLarge { byte_count } => Reason::TooLarge(byte_count),
            Self::Malformed(cause) => Reason::Malformed(cause),
            Self::RetentionExceeded {
                retained_bytes,
                limit_bytes,
                blocker,
                cause,
            } => Reason::RetentionExceeded(log_refusal::RetentionExceeded {
                retained_bytes,
                limit_bytes,
                blocker: blocker.into_wire(),
                cause: cause.map(Into::into),
            }),
            Self::StaleEpoch(epoch) => Reason::StaleEpoch(epoch.into_wire()),
            Self::Behind { term, commit_lsn } => Reason::Behind(log_refusal::Behind {
                term: term.0,
                commit_lsn: commit_lsn.0,
            }),
            Self::BeforeStart { start_lsn } => Reason::BeforeStart(start_lsn.0),
            Self::Unavailable(cause) => Reason::Unavailable(cause),
        }
    }

    fn from_wire(wire: Reason) -> Result<Self, MalformedMessage> {
        Ok(match wire {
            Reason::UnknownTimeline(_) => Self::UnknownTimeline,
            Reason::PermissionDenied(_) => Self::PermissionDenied,
            Reason::Hibernating(_) => Self::Hibernating,
            Reason::Unverified(_) => Self::Unverified,
            Reason::StaleMembership(inner) => Self::StaleMembership(Convert::from_wire(inner)?),
            Reason::StaleTerm(inner) => Self::StaleTerm {
                promised_term: Term(inner.promised_term),
                writer_promise: Convert::from_wire(inner.writer_promise)?,
            },
            Reason::NotElected(_) => Self::NotElected,
            Reason::LsnGap(inner) => Self::LsnGap {
                lsn: Lsn(inner.lsn),
                end_lsn: Lsn(inner.end_lsn),
            },
            Reason::TooLarge(byte_count) => Self::TooLarge { byte_count },
            Reason::Malformed(cause) => Self::Malformed(cause),
            Reason::RetentionExceeded(inner) => Self::RetentionExceeded {
                retained_bytes: inner.retained_bytes,
                limit_bytes: inner.limit_bytes,
                blocker: Convert::from_wire(inner.blocker)?,
                cause: inner.cause.map(Into::into),
            },
            Reason::StaleEpoch(epoch) => Self::StaleEpoch(Convert::from_wire(epoch)?),
            Reason::Behind(inner) => Self::Behind {
                term: Term(inner.term),
                commit_lsn: Lsn(inner.commit_lsn),
            },
            Reason::BeforeStart(lsn) => Self::BeforeStart {
                start_lsn: Lsn(lsn),
            },
            Reason::Unavailable(cause) => Self::Unavailable(cause),
        })
    }
}

impl Convert<i32> for TrimBlocker {
    fn into_wire(self) -> i32 {
        i32::from(match self {
            Self::Upload => log_refusal::TrimBlocker::Upload,
            Self::Checkpoint => log_refusal::TrimBlocker::Checkpoint,
            Self::IncompleteSegment => log_refusal::TrimBlocker::IncompleteSegment,
        })
    }

    fn from_wire(value: i32) -> Result<Self, MalformedMessage> {
        match value.try_into() {
            Ok(log_refusal::TrimBlocker::Upload) => Ok(Self::Upload),
            Ok(log_refusal::TrimBlocker::Checkpoint) => Ok(Self::Checkpoint),
            Ok(log_refusal::TrimBlocker::IncompleteSegment) => Ok(Self::IncompleteSegment),
            _ => Err(MalformedMessage::UnknownEnum {
                name: "TrimBlocker",
                value,
            }),
        }
    }
}

impl Convert<v1::LogMembership> for Membership {
    fn into_wire(self) -> v1::LogMembership {
        v1::LogMembership {
            version: self.version.0,
            members: self.members.to_vec().into_wire(),
            replacement: self.replacement.into_wire(),
        }
    }

    /// Refuses a repeated node, which would count twice toward a quorum.
    fn from_wire(wire: v1::LogMembership) -> Result<Self, MalformedMessage> {
        let members = match wire.members[..] {
            [first, second, third] if first != second && first != third && second != third => {
                [first, second, third].map(NodeId)
            }
            _ => return Err(MalformedMessage::InvalidMembership),
        };
        let replacement: Option<Replacement> = Convert::from_wire(wire.replacement)?;
        if let Some(Replacement { leaving, joining }) = replacement
            && (!members.contains(&leaving) || members.contains(&joining))
        {
            return Err(MalformedMessage::InvalidMembership);
        }
        Ok(Self {
            version: Convert::from_wire(wire.version)?,
            members,
            replacement,
        })
    }
}
