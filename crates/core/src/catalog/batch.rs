//! The difference between two catalog versions.

use imbl::{ordmap, ordset};
use serde::{Deserialize, Serialize};
use thiserror::Error;

use super::{Catalog, CatalogScope, NodeSpec, ShardSpec, TimelineSpec};
use crate::{CatalogVersion, ClusterId, ShardId, TimelineId};

/// The entries that changed from `base_version` to `version`. A snapshot is a batch whose
/// `base_version` is 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub cluster: ClusterId,
    pub base_version: CatalogVersion,
    pub version: CatalogVersion,
    pub nodes: Vec<NodeSpec>,
    pub shards: Vec<ShardSpec>,
    pub timelines: Vec<TimelineSpec>,
    /// The timelines that left the scope. Under [`CatalogScope::All`] these are tombstones.
    pub removed_timelines: Vec<TimelineId>,
}

impl Batch {
    /// Returns whether the batch changes no entry.
    pub fn is_empty(&self) -> bool {
        self.nodes.is_empty()
            && self.shards.is_empty()
            && self.timelines.is_empty()
            && self.removed_timelines.is_empty()
    }
}

/// Why batches do not apply to a catalog.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
pub enum BatchError {
    #[error("the catalog batch belongs to cluster {actual}, but cluster {expected} is expected")]
    WrongCluster {
        expected: ClusterId,
        actual: ClusterId,
    },
    #[error(
        "the catalog batch follows version {base_version}, but the catalog has version {version}"
    )]
    VersionGap {
        base_version: CatalogVersion,
        version: CatalogVersion,
    },
    /// The caller applies a snapshot and the later batches to an empty catalog instead.
    #[error("the node gained shard {0}, whose timelines are outside its catalog scope")]
    ShardGained(ShardId),
}

impl Catalog {
    /// Returns the batch that turns `previous`, an earlier version in the same scope, into `self`.
    pub fn compute_batch(&self, previous: &Self) -> Batch {
        let mut batch = Batch {
            cluster: self.cluster,
            base_version: previous.version,
            version: self.version,
            nodes: collect_new_values(&previous.nodes, &self.nodes),
            shards: collect_new_values(&previous.shards, &self.shards),
            ..Batch::default()
        };
        for (timeline, spec) in self.iter_timeline_changes(previous) {
            match spec {
                Some(spec) => batch.timelines.push(*spec),
                None if self.is_deleted(timeline) => {}
                None => batch.removed_timelines.push(timeline),
            }
        }
        for item in previous.tombstones.diff(&self.tombstones) {
            if let ordset::DiffItem::Add(timeline) = item {
                batch.removed_timelines.push(*timeline);
            }
        }
        batch
    }

    /// Returns the batch that turns an empty catalog into this one.
    pub fn to_snapshot(&self) -> Batch {
        self.compute_batch(&Self::default())
    }

    /// Applies consecutive batches. After an error the catalog is unchanged.
    pub fn apply_batches(&mut self, batches: &[Batch]) -> Result<(), BatchError> {
        let mut next = self.clone();
        // The final shard owners decide the scope, so they precede the timelines of every batch.
        for batch in batches {
            next.check_continuity(batch)?;
            next.version = batch.version;
            next.nodes
                .extend(batch.nodes.iter().map(|node| (node.id, node.clone())));
            next.shards
                .extend(batch.shards.iter().map(|shard| (shard.id, *shard)));
        }
        next.follow_shard_moves(self)?;
        for batch in batches {
            for spec in &batch.timelines {
                next.put_timeline(*spec);
            }
            for timeline in &batch.removed_timelines {
                next.put_tombstone(*timeline);
            }
        }
        *self = next;
        Ok(())
    }

    fn check_continuity(&self, batch: &Batch) -> Result<(), BatchError> {
        if batch.cluster != self.cluster {
            return Err(BatchError::WrongCluster {
                expected: self.cluster,
                actual: batch.cluster,
            });
        }
        if batch.base_version != self.version {
            return Err(BatchError::VersionGap {
                base_version: batch.base_version,
                version: self.version,
            });
        }
        Ok(())
    }

    /// Removes the timelines of the shards that the scope's node has lost since `previous`.
    fn follow_shard_moves(&mut self, previous: &Self) -> Result<(), BatchError> {
        let CatalogScope::Node(node) = self.scope else {
            return Ok(());
        };
        let mut has_lost_shard = false;
        for item in previous.shards.diff(&self.shards) {
            if let ordmap::DiffItem::Update {
                old: (_, old),
                new: (_, new),
            } = item
            {
                if new.owner == node {
                    return Err(BatchError::ShardGained(new.id));
                }
                has_lost_shard |= old.owner == node;
            }
        }
        if has_lost_shard {
            for spec in previous.iter_timelines() {
                if !self.is_in_scope(spec) {
                    self.remove_timeline(spec.id);
                }
            }
        }
        Ok(())
    }
}

fn collect_new_values<K: Ord, V: Clone + PartialEq>(
    previous: &imbl::OrdMap<K, V>,
    current: &imbl::OrdMap<K, V>,
) -> Vec<V> {
    previous
        .diff(current)
        .filter_map(|item| match item {
            ordmap::DiffItem::Add(_, value)
            | ordmap::DiffItem::Update {
                new: (_, value), ..
            } => Some(value.clone()),
            ordmap::DiffItem::Remove(..) => None,
        })
        .collect()
}
