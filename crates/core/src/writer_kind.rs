//! The tag in a [`WriterId`] that says what its writer appends.
//!
//! Replicas store the id with each promise, and copy it to rebuilt and new members. The tag therefore
//! lasts as long as the opening does, at every format level.

use crate::WriterId;

/// The bits of an id below its tag. They need to differ only between the candidates of one term.
const RANDOM_BIT_COUNT: u32 = 40;
const RANDOM_MASK: u64 = (1 << RANDOM_BIT_COUNT) - 1;

const POSTGRES_TAG: u64 = 0x50_47_01;
const POSTGRES_WITHOUT_MODULE_TAG: u64 = 0x50_47_00;
const STOPPED_POSTGRES_TAG: u64 = 0x50_47_02;

/// What a writer appends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriterKind {
    /// Any bytes. Log nodes refuse it on a PostgreSQL timeline.
    Generic,
    /// The WAL of a PostgreSQL primary. Unless that `has_module`, it can confirm commits that the log lacks.
    Postgres { has_module: bool },
    /// Nothing. Its opening records that the log ends with the primary's clean shutdown.
    StoppedPostgres,
}

impl WriterId {
    /// Returns an id of `kind`, with the low bits of `random`.
    pub fn with_kind(kind: WriterKind, random: u64) -> Self {
        let tag = match kind {
            // No tag has the highest bit.
            WriterKind::Generic => return Self(random | 1 << 63),
            WriterKind::Postgres { has_module: true } => POSTGRES_TAG,
            WriterKind::Postgres { has_module: false } => POSTGRES_WITHOUT_MODULE_TAG,
            WriterKind::StoppedPostgres => STOPPED_POSTGRES_TAG,
        };
        Self(tag << RANDOM_BIT_COUNT | random & RANDOM_MASK)
    }

    /// Returns what a client may see of another writer's id: its tag, or zero.
    #[must_use]
    pub fn hide_random_bits(self) -> Self {
        match self.get_kind() {
            WriterKind::Generic => Self(0),
            kind => Self::with_kind(kind, 0),
        }
    }

    pub fn get_kind(self) -> WriterKind {
        match self.0 >> RANDOM_BIT_COUNT {
            POSTGRES_TAG => WriterKind::Postgres { has_module: true },
            POSTGRES_WITHOUT_MODULE_TAG => WriterKind::Postgres { has_module: false },
            STOPPED_POSTGRES_TAG => WriterKind::StoppedPostgres,
            _ => WriterKind::Generic,
        }
    }
}
