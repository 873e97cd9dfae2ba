//! Finds a gap in the chain. PUTs that are in flight during a restore store their batches beyond the
//! end of the restored chain, so the last batches do not prove that the earlier ones exist.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use walbroker_catalog::{CatalogPosition, CatalogScope};
use walbroker_core::CatalogVersion;

use super::chain::{MAX_LISTED_COUNT, MAX_PARALLEL_READS, ignore_transient_error};
use crate::keys::{SNAPSHOTS_PREFIX, format_batch_key};
use crate::{RemoteStore, StoreError};

impl RemoteStore {
    /// Fails with [`StoreError::WrongStore`] if a batch between the latest snapshot and `position` is
    /// confirmed to be absent. A backup of a running cluster can lack batches below its snapshot.
    pub async fn check_chain_continuity(
        &self,
        position: CatalogPosition,
    ) -> Result<(), StoreError> {
        // Several snapshots are due within one page of a listing.
        let min_version = position.version.0.saturating_sub(MAX_LISTED_COUNT as u64);
        let hint = ignore_transient_error(self.read_snapshot_hint().await)?;
        let base_version = hint
            .flatten()
            .unwrap_or_default()
            .max(CatalogVersion(min_version));
        match self.check_batches_after(base_version, position).await {
            // An author that was paused may have overwritten the hint, or failed to write it.
            Err(error @ StoreError::WrongStore { version, .. }) => {
                let objects = self.list_objects(SNAPSHOTS_PREFIX).await?;
                let snapshot = self
                    .load_last_snapshot(objects, CatalogScope::Fleet)
                    .await?;
                match snapshot.map(|snapshot| snapshot.get_version()) {
                    Some(base_version) if base_version >= version => {
                        self.check_batches_after(base_version, position).await
                    }
                    _ => Err(error),
                }
            }
            result => result,
        }
    }

    /// Requires each batch after `base_version` and before `position`. It reads only unlisted ones.
    async fn check_batches_after(
        &self,
        base_version: CatalogVersion,
        position: CatalogPosition,
    ) -> Result<(), StoreError> {
        let versions = base_version.next().0..position.version.0;
        if versions.is_empty() {
            return Ok(());
        }
        let listing = self.list_batches_after(base_version).await?;
        let listed_keys = BTreeSet::from_iter(listing.into_iter().flatten());
        let check_batch = |version| {
            self.check_catalog_position(CatalogPosition {
                version,
                batch_id: None,
                ..position
            })
        };
        let unlisted_versions = (versions.map(CatalogVersion))
            .filter(|&version| !listed_keys.contains(&format_batch_key(version)));
        stream::iter(Vec::from_iter(unlisted_versions))
            .map(check_batch)
            .buffered(MAX_PARALLEL_READS as usize / 8)
            .try_collect()
            .await
    }
}
