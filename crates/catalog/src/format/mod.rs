//! The stored form of a [`Batch`]: a header with its position, and a body in the format of its
//! `format_level`. The caller stores that level and a checksum around both.

mod legacy;
mod timeline_chunks;

use walbroker_core::tagged::{DecodeError, Value};
use walbroker_core::{BatchId, CatalogVersion, ClusterId, FormatLevel};
use walbroker_core::{define_enumeration, define_message};

pub use self::legacy::LegacyTimeline;
use self::timeline_chunks::Columns;
use crate::{
    Archival, Batch, CatalogPosition, NodeSpec, NodeState, ShardSpec, TimelineLink, TimelineSpec,
    TombstoneArchive,
};

// The timelines come last, so that a reader can apply each chunk as it arrives.
define_message!(
    Batch {
        predecessor = 1,
        is_scoped = 2,
        raises_format_level = 3,
        request_ids = 4,
        rejected_request_ids = 5,
        content_version = 6,
        recovery_version = 7,
        unrecorded_version = 8,
        nodes = 9,
        shards = 10,
        followers = 11,
        tables = 12,
        archival = 13,
        removed_timelines = 14,
        tombstone_tenants = 15 as Columns,
        snapshot_index = 16,
        timelines = 100 as Columns,
    }
    unstored { format_level, id, cluster, base_version, version }
);
define_message!(NodeSpec { id = 1, role = 2, rack = 3, address = 4, generation = 5, state = 6 });
define_enumeration!(NodeState { Active = 0, Draining = 1, Removed = 2 });
define_message!(ShardSpec { id = 1, owner = 2, first_owner = 3 });
define_message!(TimelineSpec {
    id = 1,
    tenant = 2,
    segment_size = 3,
    start_lsn = 4,
    membership = 5,
    first_uploader = 6,
    consumer = 7,
});
define_message!(TimelineLink { predecessor = 1, switch_lsn = 2 });
define_message!(Archival { archive = 1, timelines = 2 });
define_message!(TombstoneArchive { sequence = 1, nonce = 2, first_ids = 3 });

/// The id or zero, `cluster`, `base_version` and `version`, in `postcard` at every level.
type Header = (BatchId, ClusterId, CatalogVersion, CatalogVersion);

/// Why bytes are not a batch.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error(transparent)]
    Positional(#[from] postcard::Error),
    #[error("a section has the unknown version {0}")]
    UnknownSection(u8),
    #[error(transparent)]
    Tagged(#[from] DecodeError),
}

impl Batch {
    /// Appends the batch at `level`. A level below `format_level` omits the fields that it lacks, so
    /// it suits only a reader that stores nothing.
    pub fn encode_content(&self, level: FormatLevel, output: &mut Vec<u8>) {
        let id = self.id.unwrap_or_default();
        let header: Header = (id, self.cluster, self.base_version, self.version);
        postcard::to_io(&header, &mut *output).expect("a vector accepts every write");
        match level {
            FormatLevel::POSITIONAL => legacy::encode_body(self, output),
            _ => self.encode_value(output),
        }
    }

    /// Inverts [`Self::encode_content`] for a supported level.
    pub fn decode_content(level: FormatLevel, content: &[u8]) -> Result<Self, FormatError> {
        let ((id, cluster, base_version, version), body): (Header, _) =
            postcard::take_from_bytes(content)?;
        let batch = match level {
            FormatLevel::POSITIONAL => legacy::decode_body(body)?,
            _ => Self::decode_message(body)?,
        };
        Ok(Self {
            format_level: level,
            id: decode_id(id),
            cluster,
            base_version,
            version,
            ..batch
        })
    }
}

impl CatalogPosition {
    /// Reads the position of a batch from the first 52 bytes of its content.
    pub fn decode_header(content: &[u8]) -> Option<Self> {
        let (id, cluster, _, version): Header = postcard::from_bytes(content).ok()?;
        Some(Self {
            cluster,
            version,
            batch_id: decode_id(id),
        })
    }
}

fn decode_id(id: BatchId) -> Option<BatchId> {
    (id != BatchId::default()).then_some(id)
}

#[cfg(test)]
mod tests;
