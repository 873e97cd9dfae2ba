//! The difference between two catalog versions.

use std::sync::Arc;

use imbl::ordmap;
use thiserror::Error;
use walbroker_core::{
    BatchId, CatalogVersion, ClusterId, FormatLevel, ShardId, TenantId, TimelineId,
};

use super::{
    Archival, Catalog, CatalogPosition, CatalogScope, FollowerTable, MAX_TOMBSTONE_COUNT, NodeSpec,
    ShardSpec, SnapshotIndex, TableChanges, TimelineSpec,
};

/// The entries that changed from `base_version` to `version`. A snapshot is a batch whose
/// `base_version` is 0.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    /// The level of the catalog at `version`, at which the batch is stored.
    pub format_level: FormatLevel,
    /// Whether the catalog has a lower level at `base_version`.
    pub raises_format_level: bool,
    pub cluster: ClusterId,
    pub base_version: CatalogVersion,
    pub version: CatalogVersion,
    /// The id of the chain's batch at `version`. The author sets it in a planned batch.
    pub id: Option<BatchId>,
    /// The id of the chain's batch at `base_version`.
    pub predecessor: Option<BatchId>,
    /// The commit requests that the batch completes, so that a repeated request is recognized.
    pub request_ids: Vec<u128>,
    /// The commit requests that were answered without an effect, so that no late copy has one.
    pub rejected_request_ids: Vec<u128>,

    pub nodes: Vec<NodeSpec>,
    pub shards: Vec<ShardSpec>,
    /// The whole table, if it has changed.
    pub followers: Option<FollowerTable>,
    pub timelines: Vec<TimelineSpec>,
    pub tables: TableChanges,
    /// The timelines that left the scope. Under [`CatalogScope::All`] these are tombstones.
    pub removed_timelines: Vec<TimelineId>,
    /// Whether `removed_timelines` may name timelines that still exist outside the scope.
    pub is_scoped: bool,
    /// The tenant of each of `removed_timelines`. It is empty if `base_version` has all those timelines.
    pub tombstone_tenants: Vec<Option<TenantId>>,
    pub archival: Option<Archival>,
    /// Set in a snapshot whose content is in other objects. Such a batch cannot be applied.
    pub snapshot_index: Option<SnapshotIndex>,

    /// Set by the recovery of a restored store: the version of the lost history that it has reached.
    pub content_version: Option<CatalogVersion>,
    /// [`Catalog::get_recovery_version`], if it has changed. Above `version`, it is the last of the
    /// lost history's batches to which this one joins the chain.
    pub recovery_version: Option<CatalogVersion>,
    /// The version up to which the author's catalog may lack change versions. `None` if the author
    /// records none, as release 0.4.0.
    pub unrecorded_version: Option<CatalogVersion>,
}

impl Batch {
    /// Returns whether the batch records the outcome of a commit request. It may still be empty.
    pub fn has_outcomes(&self) -> bool {
        !(self.request_ids.is_empty() && self.rejected_request_ids.is_empty())
    }

    /// Returns the position of the catalog after the batch.
    pub fn get_position(&self) -> CatalogPosition {
        CatalogPosition {
            cluster: self.cluster,
            version: self.version,
            batch_id: self.id,
        }
    }

    /// Returns about how many timelines an application of the batch visits.
    pub fn estimate_work(&self) -> usize {
        let archived_count = usize::from(self.archival.is_some()) * MAX_TOMBSTONE_COUNT;
        self.timelines.len() + self.removed_timelines.len() + archived_count
    }

    /// Returns whether the batch changes no entry.
    pub fn is_empty(&self) -> bool {
        !self.raises_format_level
            && self.nodes.is_empty()
            && self.shards.is_empty()
            && self.followers.is_none()
            && self.timelines.is_empty()
            && self.removed_timelines.is_empty()
            && self.archival.is_none()
            && self.tables == TableChanges::default()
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
    #[error("the catalog batch follows another batch {0} than the one that this process applied")]
    Fork(CatalogVersion),
    /// The caller applies a snapshot and the later batches to an empty catalog instead.
    #[error("the node gained shard {0}, whose timelines are outside its catalog scope")]
    ShardGained(ShardId),
    #[error("the catalog batch is the index of a snapshot, and has no timeline")]
    SnapshotIndex,
    #[error("the timeline ids of a catalog snapshot do not ascend")]
    UnorderedPart,
}

impl CatalogPosition {
    /// Fails unless `batch` is the successor of this position.
    pub(super) fn check_continuity(&self, batch: &Batch) -> Result<(), BatchError> {
        if batch.snapshot_index.is_some() {
            return Err(BatchError::SnapshotIndex);
        }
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
        match (batch.predecessor, self.batch_id) {
            (Some(expected), Some(actual)) if expected != actual => {
                Err(BatchError::Fork(self.version))
            }
            _ => Ok(()),
        }
    }
}

impl Catalog {
    /// Returns the batch that turns `previous`, an earlier version in the same scope, into `self`.
    pub fn compute_batch(&self, previous: &Self) -> Batch {
        let mut batch = Batch {
            format_level: self.format_level,
            raises_format_level: self.format_level > previous.format_level,
            cluster: self.cluster,
            base_version: previous.version,
            version: self.version,
            nodes: collect_new_values(&previous.nodes, &self.nodes),
            shards: collect_new_values(&previous.shards, &self.shards),
            id: self.batch_id,
            predecessor: previous.batch_id,
            is_scoped: matches!(self.scope, CatalogScope::Node(_)),
            content_version: self.find_recovered_version(),
            archival: self.compute_archival(previous),
            tables: self.tables.compute_changes(&previous.tables),
            recovery_version: Some(self.recovery_version)
                .filter(|&version| version != previous.recovery_version),
            unrecorded_version: Some(self.unrecorded_version),
            ..Batch::default()
        };
        if self.followers != previous.followers {
            batch.followers = Some(FollowerTable::clone(&self.followers));
        }
        for (timeline, spec) in self.iter_timeline_changes(previous) {
            match spec {
                Some(spec) => batch.timelines.push(spec),
                None if self.is_deleted(timeline) => {}
                None => batch.removed_timelines.push(timeline),
            }
        }
        let mut needs_tenants = false;
        for item in previous.tombstones.diff(&self.tombstones) {
            if let ordmap::DiffItem::Add(&timeline, tenant) = item {
                batch.removed_timelines.push(timeline);
                needs_tenants |= tenant.is_some() && previous.get_timeline(timeline).is_none();
            }
        }
        if needs_tenants {
            let get_tenant = |timeline| *self.tombstones.get(timeline)?;
            batch.tombstone_tenants = batch.removed_timelines.iter().map(get_tenant).collect();
        }
        batch
    }

    /// Returns the batch that turns an empty catalog into this one.
    pub fn to_snapshot(&self) -> Batch {
        self.compute_batch(&Self::default())
    }

    /// Applies consecutive batches. After an error the catalog is unchanged.
    pub fn apply_batches(&mut self, batches: &[Batch]) -> Result<(), BatchError> {
        *self = self.clone().into_applied(batches)?;
        Ok(())
    }

    /// Like [`Self::apply_batches`]. It copies no node of a tree that this catalog alone holds.
    pub fn into_applied(self, batches: &[Batch]) -> Result<Self, BatchError> {
        let previous = matches!(self.scope, CatalogScope::Node(_)).then(|| self.clone());
        let mut next = self;
        // The final shard owners decide the scope, so they precede the timelines of every batch.
        for batch in batches {
            next.get_position().check_continuity(batch)?;
            // A batch cannot supply the tables that a cache of version 0.2.0 lacks.
            let is_complete = next.batch_id.is_some() || next.version == CatalogVersion(0);
            next.batch_id = batch.id.filter(|_| is_complete);
            next.version = batch.version;
            // A recovery can join the chain to a later batch of a lower level.
            next.format_level = next.format_level.max(batch.format_level);
            // A joined batch is part of the recovery, and lacks the lost changes before it.
            let is_joined = batch.version <= next.recovery_version;
            let content_version = match next.last_recovery {
                Some((_, content_version)) if is_joined => Some(content_version),
                _ => batch.content_version,
            };
            next.last_recovery = content_version.map(|content| (batch.version, content));
            next.recovery_version =
                (next.recovery_version).max(batch.recovery_version.unwrap_or_default());
            next.note_unrecorded_fleet_changes(batch);
            next.nodes
                .extend(batch.nodes.iter().map(|node| (node.id, node.clone())));
            next.shards
                .extend(batch.shards.iter().map(|shard| (shard.id, *shard)));
            if let Some(followers) = &batch.followers {
                next.followers = Arc::new(followers.clone());
            }
        }
        if let Some(previous) = &previous {
            next.follow_shard_moves(previous)?;
        }
        for batch in batches {
            next.note_unrecorded_consumers(batch);
            match next.scope {
                CatalogScope::All => next.timelines.set_timelines(&batch.timelines),
                _ => (batch.timelines.iter()).for_each(|spec| next.put_timeline(*spec)),
            }
            next.tables.apply_changes(&batch.tables);
            for (index, &timeline) in batch.removed_timelines.iter().enumerate() {
                if batch.is_scoped {
                    next.remove_timeline(timeline);
                } else {
                    let tenant = batch.tombstone_tenants.get(index).copied().flatten();
                    next.put_tombstone(timeline, tenant);
                }
            }
            if let Some(archival) = &batch.archival {
                next.apply_archival(archival);
            }
        }
        Ok(next)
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
                if !self.is_in_scope(&spec) {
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
