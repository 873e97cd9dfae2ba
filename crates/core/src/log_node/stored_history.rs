//! What a disk says about the object store that it was used with.

use std::collections::BTreeSet;
use std::ops::Range;

use super::metadata::{NodeMetadata, ReplicaMetadata, decode_metadata, encode_metadata};
use super::replica::Replica;
use super::{LogNode, LogNodeSettings, MetadataError, Startup};
use crate::catalog::{Catalog, CatalogPosition, TimelineSpec};
use crate::storage::{StoredState, TailId};
use crate::{CatalogVersion, ClusterId, Instant, Lsn};

/// Returns the catalog version that the replicas on a disk reflect, or `None` for an empty disk.
pub fn read_catalog_position(
    cluster: ClusterId,
    stored: &StoredState,
) -> Result<Option<CatalogPosition>, MetadataError> {
    let metadata = NodeMetadata::from_state(stored)?;
    let position = CatalogPosition {
        cluster,
        version: metadata.catalog_version,
        batch_id: metadata.catalog_batch_id,
    };
    Ok((position.version > CatalogVersion(0)).then_some(position))
}

/// What one replica can give back to a restored store, and what it needs from the store.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredReplica {
    pub spec: TimelineSpec,
    /// The committed bytes on the disk.
    pub committed_range: Range<Lsn>,
    /// The LSNs of each offloaded extent, its object, and its offset there. The extents are
    /// contiguous and end at the start of `committed_range`.
    pub extents: Vec<(Range<Lsn>, TailId, u64)>,
}

impl StoredReplica {
    /// Returns the parts of `range` that the replica has discarded, other than its extents in `tails`.
    pub fn find_gaps(&self, range: Range<Lsn>, tails: &BTreeSet<TailId>) -> Vec<Range<Lsn>> {
        let first_lsn =
            (self.extents.first()).map_or(self.committed_range.start, |(extent, ..)| extent.start);
        let lost_extents = (self.extents.iter()).filter(|(_, tail, _)| !tails.contains(tail));
        std::iter::once(self.spec.start_lsn..first_lsn)
            .chain(lost_extents.map(|(extent, ..)| extent.clone()))
            .map(|gap| gap.start.max(range.start)..gap.end.min(range.end))
            .filter(|gap| !gap.is_empty())
            .collect()
    }
}

/// Describes the replicas on a disk.
pub fn list_stored_replicas(stored: &StoredState) -> Result<Vec<StoredReplica>, MetadataError> {
    let replicas = stored.timelines.iter().map(|timeline| {
        let metadata: ReplicaMetadata = decode_metadata(&timeline.metadata)?;
        let commit_lsn = metadata
            .acceptor
            .commit_lsn
            .clamp(timeline.start_lsn, timeline.end_lsn);
        Ok(StoredReplica {
            spec: metadata.spec,
            committed_range: timeline.start_lsn..commit_lsn,
            extents: (metadata.extents.into_iter())
                .map(|extent| (extent.range, extent.tail, extent.offset))
                .collect(),
        })
    });
    replicas.collect()
}

impl LogNode {
    /// Like [`Self::recover`], for the first start since the store was recovered from a backup. It
    /// forgets the claims of page servers, whose manifest chains are now shorter.
    pub fn recover_after_restore(
        now: Instant,
        settings: LogNodeSettings,
        mut startup: Startup,
        catalog: &Catalog,
    ) -> Result<Self, MetadataError> {
        for timeline in &mut startup.stored.timelines {
            let metadata = decode_metadata(&timeline.metadata)?;
            timeline.metadata = encode_metadata(&ReplicaMetadata {
                stream_claim: 0,
                ..metadata
            });
        }
        let mut node = Self::recover(now, settings, startup, catalog)?;
        node.context.save_metadata();
        node.update_all_replicas(Replica::save_positions);
        Ok(node)
    }
}
