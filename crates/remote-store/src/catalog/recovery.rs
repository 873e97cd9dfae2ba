//! Extends a chain that was restored from a backup.

use std::collections::BTreeSet;
use std::path::PathBuf;

use futures::{StreamExt, TryStreamExt, stream};
use walbroker_catalog::{Batch, Catalog, CatalogPosition, CatalogScope, LaterCommits};
use walbroker_core::CatalogVersion;

use super::archive_copy::read_archived_timelines;
use super::cache::CatalogCache;
use super::chain::{MAX_LISTED_COUNT, MAX_PARALLEL_READS, apply_batches};
use super::deletion_log::read_deletions;
use super::format::encode_batch;
use crate::blocking::run_blocking;
use crate::keys::{BATCHES_PREFIX, SNAPSHOTS_PREFIX, format_batch_key, parse_version};
use crate::{RemoteStore, StoreError};

/// A recovery needs several store requests for a batch, so a busy fleet can win every version.
const MAX_LOST_RACE_COUNT: usize = 64;

/// Reads a node's catalog cache without a store, with a tombstone for each archived deletion
/// that it has recorded. Returns `None` if it is absent or damaged. A log node of version 0.2.0 caches only
/// `scope`.
pub async fn read_cached_catalog(directory: PathBuf, scope: CatalogScope) -> Option<Catalog> {
    run_blocking(move || {
        let catalog = open_cache(directory.clone(), scope).load_catalog()?;
        let mut deletions = read_deletions(&directory)
            .inspect_err(|error| tracing::error!(%error, "ignoring the catalog cache"))
            .ok()?;
        match read_archived_timelines(&directory) {
            Ok(timelines) => deletions.extend(timelines),
            // Every other log node has the same copy.
            Err(error) => tracing::error!(%error, "ignoring the copy of the tombstone archive"),
        }
        Some(catalog.with_archived_tombstones(deletions))
    })
    .await
}

/// Replaces a node's catalog cache of every timeline, or of `scope`, by `catalog`.
pub async fn write_cached_catalog(
    directory: PathBuf,
    scope: CatalogScope,
    catalog: Catalog,
) -> Result<(), StoreError> {
    run_blocking(move || open_cache(directory, scope).store_catalog(&catalog, &Catalog::default()))
        .await
}

fn open_cache(directory: PathBuf, scope: CatalogScope) -> CatalogCache {
    let log_node = match scope {
        CatalogScope::Node(node) => Some(node),
        _ => None,
    };
    CatalogCache::new(directory, CatalogScope::All, log_node)
}

impl RemoteStore {
    /// Appends an empty batch of a recovery to `catalog`, the end of the chain, unless it already
    /// [is recovering](Catalog::is_recovering). Offline clients then change nothing before the nodes have.
    pub async fn mark_recovering(&self, catalog: &Catalog) -> Result<Catalog, StoreError> {
        match catalog.is_recovering() {
            true => Ok(catalog.clone()),
            false => self.recover_catalog(catalog).await,
        }
    }

    /// Adds to the chain what `known` has beyond it, and returns the result. Empty batches then
    /// raise the chain's version above that of `known`, because nodes and manifests ignore a
    /// catalog below the version that they have recorded. The call may be repeated, and may run on
    /// many nodes at once.
    pub async fn recover_catalog(&self, known: &Catalog) -> Result<Catalog, StoreError> {
        self.recover_catalog_with_ancestors(known, &[]).await
    }

    /// Like [`Self::recover_catalog`], and keeps each change that the chain has committed since it left
    /// `ancestors`, which are consecutive positions up to that of `known`.
    pub async fn recover_catalog_with_ancestors(
        &self,
        known: &Catalog,
        ancestors: &[CatalogPosition],
    ) -> Result<Catalog, StoreError> {
        // Checks the cluster id before anything is written.
        let version = CatalogVersion(1);
        self.expect_position(CatalogPosition {
            version,
            batch_id: None,
            ..known.get_position()
        });
        let mut catalog = self.load_catalog(CatalogScope::All).await?;
        let mut is_history_lost = known.get_version() > catalog.get_version()
            || self.find_catalog_position(known.get_position()).await? != Some(true);
        let is_ancestor = !is_history_lost;
        let known = &match is_history_lost {
            true => known.clone(),
            false => known.to_ancestor(&catalog),
        };
        let last_stored_version = self.find_last_stored_version(&catalog).await?;
        let mut commits = self.read_later_commits(&catalog, known).await?;
        (self.read_forked_commits(&catalog, ancestors, &mut commits)).await?;
        let mut content_version = catalog.get_content_version();
        let (mut is_merged, mut reported_entries) = (false, BTreeSet::new());
        let mut lost_race_count = 0;
        loop {
            let is_late = commits.is_disk_late(known);
            // An earlier recovery marks the versions of this disk as lost, so only content needs a batch.
            let is_marked = is_late && catalog.get_recovery_version() > known.get_version();
            let mut batch = if is_merged {
                let mut padding = catalog.plan_batch([])?;
                padding.content_version = (!is_late).then(|| catalog.get_content_version());
                padding
            } else {
                // A concurrent run may have added the other candidate since the last attempt.
                let mut entries = catalog.list_unordered_entries(known);
                if !is_ancestor {
                    entries.extend(catalog.list_differing_settings(known));
                }
                for entry in entries {
                    if reported_entries.insert(entry) {
                        // The command's log filter hides warnings, and their rate is limited.
                        tracing::error!(
                            "the store and this disk differ in {entry}. Check it after the recovery: the order is unknown if version 0.4.0 has changed it, or if it has changed on the restored bucket"
                        );
                    }
                }
                let timelines = known.iter_timelines().map(|spec| spec.id);
                let timelines = timelines.chain(known.iter_tombstones()).collect();
                self.load_tombstones(&catalog, timelines)
                    .await?
                    .plan_recovery_after(known, &commits)
            };
            let is_complete = batch.is_empty()
                && catalog.get_version() > known.get_version()
                && catalog.get_version() >= last_stored_version
                && (is_merged || is_marked || !is_history_lost)
                && (is_late || catalog.get_content_version() >= known.get_content_version());
            if !is_complete {
                is_history_lost |= !batch.is_empty();
                batch.recovery_version = is_history_lost.then_some(batch.version);
            } else if is_late && is_merged && !catalog.is_recovering() {
                // After a second restore, later disks must outrank the backup, and not these batches.
                (batch.content_version, batch.recovery_version) = (Some(content_version), None);
            } else {
                self.write_snapshot(&catalog).await?;
                return Ok(catalog);
            }
            // A process that was running during the restore may have stored a batch beyond the end.
            // It is part of the lost history, and cannot be deleted, so the chain is joined to it.
            let successor = self
                .read_batch(format_batch_key(batch.version.next()))
                .await?;
            let id = successor.and_then(|successor| successor.predecessor);
            if id.is_some() {
                let joined = self.read_batches_after(batch.version).await?;
                batch.recovery_version = joined.last().map(|last| last.version);
            }
            batch.id = Some(id.unwrap_or_else(|| rand::random::<u128>().into()));
            let batches = if self
                .append_batch(batch.version, encode_batch(&batch))
                .await?
            {
                is_merged = true;
                vec![batch]
            } else {
                is_merged = false;
                self.read_batches_after(catalog.get_version()).await?
            };
            let is_ordinary = |it: &Batch| it.recovery_version.or(it.content_version).is_none();
            lost_race_count += usize::from(!is_merged && batches.iter().any(is_ordinary));
            if lost_race_count == MAX_LOST_RACE_COUNT {
                return Err(StoreError::ContendedRecovery(lost_race_count));
            }
            batches.iter().for_each(|batch| commits.add_batch(batch));
            catalog = apply_batches(catalog, batches).await?;
            if !is_merged {
                content_version = catalog.get_content_version();
            }
        }
    }

    /// Returns whether a recovery has joined the chain to a run of late batches that includes `position`,
    /// with the id of the lost batch before them. The chain then lacks the history of `position`.
    pub async fn is_position_joined(&self, position: CatalogPosition) -> Result<bool, StoreError> {
        // The nodes' checks find a gap within that many versions.
        let versions = (1..=position.version.0).rev().take(MAX_LISTED_COUNT);
        let mut batches = stream::iter(versions)
            .map(|version| self.read_batch(format_batch_key(CatalogVersion(version))))
            .buffered(MAX_PARALLEL_READS as usize / 8);
        while let Some(batch) = batches.try_next().await?.flatten() {
            if let Some(version) = batch.recovery_version {
                return Ok(version > batch.version && version >= position.version);
            }
        }
        Ok(false)
    }

    /// Returns the version that a recovery of `catalog` must reach, so that the chain includes every
    /// stored batch, and has another batch at each snapshot of the lost history.
    async fn find_last_stored_version(
        &self,
        catalog: &Catalog,
    ) -> Result<CatalogVersion, StoreError> {
        let find_last_version = async |prefix| {
            let objects = self.list_objects(prefix).await?;
            let versions = objects
                .iter()
                .filter_map(|object| parse_version(&object.key));
            Ok::<_, StoreError>(versions.max().unwrap_or_default())
        };
        let (batch_version, snapshot_version) = tokio::try_join!(
            find_last_version(BATCHES_PREFIX),
            find_last_version(SNAPSHOTS_PREFIX)
        )?;
        Ok(match snapshot_version > catalog.get_version() {
            true => batch_version.max(snapshot_version.next()),
            false => batch_version,
        })
    }

    /// Adds to `commits` the batches from the first of `ancestors` at which the chain has another one.
    async fn read_forked_commits(
        &self,
        catalog: &Catalog,
        ancestors: &[CatalogPosition],
        commits: &mut LaterCommits,
    ) -> Result<(), StoreError> {
        let mut first_version = catalog.get_version().next();
        let mut candidates =
            &ancestors[..ancestors.partition_point(|it| it.version < first_version)];
        while let (earlier, [position, later @ ..]) = candidates.split_at(candidates.len() / 2) {
            // A backup can lack batches below its snapshot, which precede the fork.
            match self.find_catalog_position(*position).await? {
                Some(false) => (candidates, first_version) = (earlier, position.version),
                Some(true) | None => candidates = later,
            }
        }
        let mut batches = stream::iter(first_version.0..=catalog.get_version().0)
            .map(|version| self.read_batch(format_batch_key(CatalogVersion(version))))
            .buffered(MAX_PARALLEL_READS as usize);
        // A batch that is deleted follows a recovery that the disk has missed.
        while let Some(batch) = batches.try_next().await?.flatten()
            && commits.add_forked_batch(&batch)
        {}
        Ok(())
    }

    /// Reads the chain backwards from `catalog`, for as long as its batches can be later than `known`.
    async fn read_later_commits(
        &self,
        catalog: &Catalog,
        known: &Catalog,
    ) -> Result<LaterCommits, StoreError> {
        let (mut commits, mut version) = (LaterCommits::default(), catalog.get_version());
        let mut batches = stream::iter((1..=version.0).rev())
            .map(|version| self.read_batch(format_batch_key(CatalogVersion(version))))
            .buffered(MAX_PARALLEL_READS as usize);
        while commits.needs_batch(version, catalog, known) {
            let Some(batch) = batches.try_next().await?.flatten() else {
                // A backup can lack batches below its snapshot, and those are in no recovery.
                if catalog.get_recovery_version() > known.get_recovery_version() {
                    tracing::error!(
                        "the store no longer has batch {version} of the catalog, so it keeps every policy and limit, whatever this disk has. Check them after the recovery"
                    );
                    commits.add_missing_batch(catalog);
                }
                break;
            };
            commits.add_batch(&batch);
            version = batch.base_version;
        }
        Ok(commits)
    }
}

#[cfg(test)]
mod tests {
    use object_store::PutOptions;
    use walbroker_catalog::{Change, NodeRegistration, NodeState};
    use walbroker_core::NodeId;
    use walbroker_core::progress::NodeRole;

    use super::*;
    use crate::keys::format_snapshot_key;
    use crate::{CatalogClient, StoreSettings, initialize_cluster};

    #[tokio::test]
    async fn snapshot_of_the_previous_release_neither_fails_a_recovery_nor_counts_as_a_loss() {
        let directory = tempfile::tempdir().unwrap();
        let store = RemoteStore::open(&StoreSettings::from_directory(&directory)).unwrap();
        initialize_cluster(&store).await.unwrap();
        let client = CatalogClient::open(store.clone(), CatalogScope::All, None).await;
        let (client, node, state) = (client.unwrap(), NodeId(1), NodeState::Draining);
        let registration = Change::RegisterNode(NodeRegistration {
            id: node,
            role: NodeRole::LogNode,
            rack: "rack".to_owned(),
            address: "node:1".to_owned(),
        });
        let changes = vec![registration, Change::SetNodeState { node, state }];
        client.commit_unconditionally(changes).await.unwrap();
        let known = client.get_catalog();
        client
            .commit_unconditionally(vec![Change::AdvanceGeneration(node)])
            .await
            .unwrap();
        let mut snapshot = client.get_catalog().to_snapshot();
        snapshot.tables.node_versions.clear();
        snapshot.unrecorded_version = None;
        let (key, data) = (
            format_snapshot_key(snapshot.version),
            encode_batch(&snapshot),
        );
        (store.send_put(&key, data, PutOptions::default()).await).unwrap();
        let recovered = store.recover_catalog(&known).await.unwrap();
        assert_eq!(recovered.get_version(), snapshot.version);
        assert_eq!(recovered.get_recovery_version(), CatalogVersion(0));
    }
}
