//! Tells a recovery which entries of a restored chain are later than a disk's.
//!
//! Policies, limits and databases have no change version, and the versions of two forks order nothing.
//! But a commit on the restored chain is later than a disk if it follows a recovery that the disk has missed,
//! or if it has a higher version, as a batch of the lost history to which the chain was joined. So is a commit
//! between the version at which the chain has left the disk's history and the next recovery.

use walbroker_core::CatalogVersion;

use super::tables::EntryVersions;
use super::{Batch, Catalog, NodeState, TableChanges, TimelineSpec};

/// What the last batches of a restored chain have changed, apart from its recoveries.
#[derive(Clone, Debug, Default)]
pub struct LaterCommits {
    entries: EntryVersions,
    last_commit_version: CatalogVersion,
    /// The recovery version and the content version of the last recovery that has added a lost history.
    last_merge: Option<(CatalogVersion, CatalogVersion)>,
    /// The version before the chain's first commit beyond the disk's history, if no merge precedes that.
    fork_version: Option<CatalogVersion>,
}

impl LaterCommits {
    /// Returns whether the recovery of `known` needs batch `version` of `restored`, after all later ones.
    pub fn needs_batch(
        &self,
        version: CatalogVersion,
        restored: &Catalog,
        known: &Catalog,
    ) -> bool {
        let may_be_joined = version > known.version
            && known.get_content_version() >= restored.get_content_version();
        let may_follow_merge = self.last_merge.is_none()
            && version.min(restored.recovery_version) > known.recovery_version;
        may_be_joined || may_follow_merge
    }

    /// Adds a batch of the chain, in any order.
    pub fn add_batch(&mut self, batch: &Batch) {
        if let Some(content_version) = batch.content_version {
            let merge = batch.recovery_version.zip(Some(content_version));
            self.last_merge = self.last_merge.max(merge);
        } else {
            self.entries.add_changes(&batch.tables, batch.version);
            self.last_commit_version = self.last_commit_version.max(batch.version);
        }
    }

    /// Adds the next of the batches beyond the disk's history. Returns false at the first merge, which
    /// may have joined the chain to batches of that history.
    pub fn add_forked_batch(&mut self, batch: &Batch) -> bool {
        self.add_batch(batch);
        if batch.content_version.is_none() {
            self.fork_version.get_or_insert(batch.base_version);
        }
        batch.recovery_version.is_none()
    }

    /// Returns whether the chain has commits beyond the disk's history, and no lost history after them.
    /// Its length then does not show how much of that history it has.
    pub(super) fn has_unmerged_fork(&self) -> bool {
        let merge_version = self.last_merge.map(|(version, _)| version);
        self.fork_version.is_some() && merge_version <= self.fork_version
    }

    /// Stands in for a batch that the store no longer has, which may have set any entry.
    pub fn add_missing_batch(&mut self, restored: &Catalog) {
        let version = restored.version.next();
        let tables = restored.tables.compute_changes(&Default::default());
        self.entries.add_changes(&tables, version);
        self.last_commit_version = version;
        self.last_merge = Some((restored.version, CatalogVersion(u64::MAX)));
    }

    /// Returns whether the fleet has committed after a recovery that `known` has missed. The batches
    /// that add such a disk are ordinary commits, so that the next disk is late too.
    pub fn is_disk_late(&self, known: &Catalog) -> bool {
        self.find_missed_merge(known).is_some()
    }

    pub(super) fn find_missed_merge(
        &self,
        known: &Catalog,
    ) -> Option<(CatalogVersion, CatalogVersion)> {
        self.last_merge.filter(|&(version, _)| {
            known.recovery_version < version && version < self.last_commit_version
        })
    }

    /// Returns `known` with the value that `restored` has for each entry of a later commit.
    pub(super) fn update_entries(&self, known: &Catalog, restored: &Catalog) -> Catalog {
        let merge_version = self.find_missed_merge(known).map(|(version, _)| version);
        let versions = merge_version.into_iter().chain(self.fork_version);
        let base_version = versions.fold(known.version, Ord::min);
        let (mut updated, mut changes) = (known.clone(), TableChanges::default());
        (restored.tables).list_entries(&self.entries, base_version, &mut changes);
        // A recovery keeps what either history has of these.
        changes.holds.clear();
        changes.admissions.clear();
        updated.tables.apply_changes(&changes);
        for &(timeline, _) in &changes.consumer_versions {
            if let Some((spec, later)) = known
                .get_timeline(timeline)
                .zip(restored.get_timeline(timeline))
            {
                let consumer = later.consumer;
                updated.put_timeline(TimelineSpec { consumer, ..spec });
            }
        }
        for (node, _) in &changes.node_versions {
            if let Some((spec, later)) = updated.nodes.get_mut(node).zip(restored.nodes.get(node))
                && spec.state != NodeState::Removed
            {
                spec.state = later.state;
            }
        }
        let shards = changes.shard_versions.iter();
        (updated.shards).extend(shards.filter_map(|&(id, _)| Some((id, *restored.get_shard(id)?))));
        updated
    }
}
