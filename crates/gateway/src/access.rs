//! What each certificate may do through a gateway.

use std::sync::OnceLock;

use walbroker_catalog::{ConsumerSpec, TimelineSpec};
use walbroker_client::internal::TimelinePin;
use walbroker_core::TimelineId;
use walbroker_core::flow::{MemoryOwner, Reservation};
use walbroker_proto::Identity;
use walbroker_proto::gateway::{Failure, Reason};

use crate::failures::build_unknown_timeline;

/// The kind of a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    Read,
    Write,
    Create,
    Expire,
    RecordBackup,
}

impl Access {
    /// A tenant has the rights that the log nodes' protocol would give it.
    pub(crate) fn authorize_identity(self, identity: Identity) -> Result<(), Failure> {
        let action = match (identity, self) {
            (Identity::Unrestricted | Identity::Admin, _)
            | (Identity::Writer(_), Self::Read | Self::Write)
            | (
                Identity::Reader(_) | Identity::Consumer(..) | Identity::GlobalConsumer(_),
                Self::Read,
            )
            | (Identity::Provisioner, Self::Create) => return Ok(()),
            (_, Self::Read) => "read",
            (_, Self::Write) => "write",
            (_, Self::Create) => "create",
            (_, Self::Expire) => "manage the retention of",
            (_, Self::RecordBackup) => "change the recorded backups of",
        };
        Err(Failure::new(
            Reason::PermissionDenied,
            format_args!("the certificate of {identity} may not {action} timelines"),
        ))
    }
}

/// The sender of an admitted call, which counts toward its share until this value is dropped.
#[derive(Debug)]
pub(crate) struct Caller {
    pub(crate) identity: Identity,
    /// Of the timeline that the call has looked up.
    pub(crate) pin: OnceLock<TimelinePin>,
    pub(crate) _call_memory: Reservation,
}

impl Caller {
    pub(crate) fn get_owner(&self) -> MemoryOwner {
        self.identity.into()
    }

    /// Fails for another tenant's timeline exactly as for an unknown one.
    pub(crate) fn authorize_timeline(&self, spec: &TimelineSpec) -> Result<(), Failure> {
        match self.identity {
            identity if !identity.can_see_tenant(spec.tenant) => {
                Err(build_unknown_timeline(spec.id))
            }
            Identity::Consumer(node, _) | Identity::GlobalConsumer(node)
                if spec.consumer != ConsumerSpec::External(node) =>
            {
                Err(Failure::new(
                    Reason::PermissionDenied,
                    format_args!(
                        "{} is not the consumer of timeline {}",
                        self.identity, spec.id
                    ),
                ))
            }
            _ => Ok(()),
        }
    }

    /// Also refuses a timeline that belongs to PostgreSQL's ingestion, which another writer would fence.
    pub(crate) fn authorize_writing(&self, spec: &TimelineSpec) -> Result<(), Failure> {
        self.authorize_timeline(spec)?;
        if spec.is_postgres() {
            return Err(Failure::new(
                Reason::PostgresTimeline,
                format_args!(
                    "timeline {} holds PostgreSQL's WAL, which only its ingestion may write",
                    spec.id
                ),
            ));
        }
        Ok(())
    }
}

pub(crate) fn parse_timeline(text: &str) -> Result<TimelineId, Failure> {
    text.parse().map_err(|_| {
        Failure::new(
            Reason::InvalidArgument,
            format_args!("timeline must be 32 hexadecimal digits, but is \"{text:.64}\""),
        )
    })
}
