//! Reads and extends the chain. Batch N is created only by a process that has read batch N - 1,
//! and no batch is ever deleted, so the first missing key is the end of the chain.

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use walbroker_core::catalog::{Batch, BatchError, Catalog, CatalogPosition, CatalogScope};
use walbroker_core::{CatalogVersion, ClusterId};

use super::format::{HEADER_BYTES, decode_batch, decode_position, encode_batch};
use crate::blocking::run_blocking;
use crate::keys::{SNAPSHOTS_PREFIX, format_batch_key, format_snapshot_key};
use crate::{RemoteStore, StoreError};

/// A reader that starts from a snapshot reads at most about this many batches.
pub(super) const SNAPSHOT_INTERVAL: u64 = 256;
/// The older snapshot serves readers that listed before the newer one was stored.
const RETAINED_SNAPSHOT_COUNT: usize = 2;
const MAX_PARALLEL_READS: u64 = 64;
/// The pauses between attempts to learn the outcome of a create whose request failed.
const CREATE_RETRY_DELAYS_MS: [u64; 4] = [50, 200, 800, 2000];
/// The pauses between the reads of a batch that should exist.
const ABSENCE_RETRY_DELAYS_MS: [u64; 3] = [50, 200, 750];
/// The pause between the two reads that establish the end of the chain.
const END_CONFIRMATION_DELAY: Duration = Duration::from_millis(5);

/// Creates an empty catalog unless the store has one, and returns the id of its cluster.
pub async fn initialize_cluster(store: &RemoteStore) -> Result<ClusterId, StoreError> {
    store.sync_store_directory().await?;
    let version = CatalogVersion(1);
    loop {
        if let Some(batch) = store.read_batch(format_batch_key(version)).await? {
            return Ok(batch.cluster);
        }
        let batch = Batch {
            cluster: rand::random::<u128>().into(),
            version,
            id: Some(rand::random::<u128>().into()),
            ..Batch::default()
        };
        store.append_batch(version, encode_batch(&batch)).await?;
    }
}

impl RemoteStore {
    /// Fails unless the chain has `version` and belongs to `cluster`.
    pub(crate) async fn check_catalog_version(
        &self,
        cluster: ClusterId,
        version: CatalogVersion,
    ) -> Result<(), StoreError> {
        self.check_catalog_position(CatalogPosition {
            cluster,
            version,
            batch_id: None,
        })
        .await
    }

    /// Fails with [`StoreError::WrongStore`] if the chain has another batch at `position`, or if
    /// repeated reads find none.
    pub async fn check_catalog_position(
        &self,
        position: CatalogPosition,
    ) -> Result<(), StoreError> {
        match repeat_while_absent(|| self.find_catalog_position(position)).await? {
            Some(true) => Ok(()),
            Some(false) | None => Err(StoreError::WrongStore {
                store: self.get_location().to_owned(),
                cluster: position.cluster,
                version: position.version,
            }),
        }
    }

    /// Returns whether the stored batch matches `position`. `None` rests on one 404.
    pub async fn find_catalog_position(
        &self,
        position: CatalogPosition,
    ) -> Result<Option<bool>, StoreError> {
        let key = format_batch_key(position.version);
        let stored = match self.read_part(&key, Some(0..HEADER_BYTES)).await {
            Err(StoreError::NotFound { .. }) => return Ok(None),
            result => decode_position(&result?.data),
        };
        let comparable = stored.map(|stored| CatalogPosition {
            batch_id: position.batch_id.and(stored.batch_id),
            ..stored
        });
        if comparable == Some(position) {
            return Ok(Some(true));
        }
        // Only the checksum tells another batch from a damaged reply.
        let batch = self.read_batch(key).await?;
        Ok(batch.map(|batch| position.matches_batch(&batch)))
    }

    /// Returns whether `encoded` became batch `version`. False means that another batch did.
    pub(super) async fn append_batch(
        &self,
        version: CatalogVersion,
        encoded: Bytes,
    ) -> Result<bool, StoreError> {
        let key = format_batch_key(version);
        let mut delays = CREATE_RETRY_DELAYS_MS
            .into_iter()
            .map(Duration::from_millis);
        loop {
            match self.create_object(&key, encoded.clone()).await {
                Ok(_) => return Ok(true),
                Err(StoreError::Mismatch { .. }) => return Ok(false),
                Err(error) if error.is_transient() => {
                    tokio::time::sleep(delays.next().ok_or(error)?).await
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Reads the current catalog from the latest snapshot and the batches after it.
    pub(crate) async fn load_catalog(&self, scope: CatalogScope) -> Result<Catalog, StoreError> {
        let mut batches = Vec::from_iter(self.read_latest_snapshot().await?);
        let version = batches
            .first()
            .map(|snapshot| snapshot.version)
            .unwrap_or_default();
        batches.extend(self.read_batches_after(version).await?);
        let Some(first) = batches.first() else {
            return Err(StoreError::NotInitialized {
                store: self.get_location().to_owned(),
            });
        };
        Ok(apply_batches(Catalog::with_scope(first.cluster, scope), batches).await?)
    }

    /// Returns a catalog that includes `batches`, which follow `catalog`.
    pub(super) async fn advance_catalog(
        &self,
        catalog: &Catalog,
        batches: Vec<Batch>,
    ) -> Result<Catalog, StoreError> {
        match apply_batches(catalog.clone(), batches).await {
            Err(BatchError::ShardGained(_)) => self.load_catalog(catalog.get_scope()).await,
            result => Ok(result?),
        }
    }

    /// Returns every batch after `version` that existed when the call began.
    pub(super) async fn read_batches_after(
        &self,
        version: CatalogVersion,
    ) -> Result<Vec<Batch>, StoreError> {
        self.confirm_cluster().await?;
        let (mut batches, mut absent_version) = (Vec::new(), None);
        loop {
            let first = version.0 + 1 + batches.len() as u64;
            let window = match absent_version == Some(first) {
                true => 1,
                false => (batches.len() as u64).pow(2).clamp(1, MAX_PARALLEL_READS),
            };
            let reads = (first..first + window)
                .map(|version| self.read_batch(format_batch_key(CatalogVersion(version))));
            batches.extend(
                try_join_all(reads)
                    .await?
                    .into_iter()
                    .map_while(|batch| batch),
            );
            let next = version.0 + 1 + batches.len() as u64;
            if next < first + window {
                if absent_version.replace(next) == Some(next) {
                    return Ok(batches);
                }
                tokio::time::sleep(END_CONFIRMATION_DELAY).await;
            }
        }
    }

    pub(super) async fn read_batch(&self, key: String) -> Result<Option<Batch>, StoreError> {
        match self.read_object(&key).await? {
            Some(encoded) if encoded.len() > 16 << 10 => {
                run_blocking(move || decode_batch(&key, &encoded))
                    .await
                    .map(Some)
            }
            Some(encoded) => decode_batch(&key, &encoded).map(Some),
            None => Ok(None),
        }
    }

    async fn read_latest_snapshot(&self) -> Result<Option<Batch>, StoreError> {
        for object in self.list_objects(SNAPSHOTS_PREFIX).await?.into_iter().rev() {
            match self.read_batch(object.key).await {
                Ok(None) => {}
                // The chain holds everything that a snapshot does.
                Err(error @ StoreError::Corrupt { .. }) => {
                    tracing::warn!(%error, "skipping a catalog snapshot")
                }
                result => return result,
            }
        }
        Ok(None)
    }

    /// Stores `catalog`, or a later version, as a snapshot, and deletes superseded snapshots.
    pub(super) async fn write_snapshot(&self, catalog: &Catalog) -> Result<(), StoreError> {
        let catalog = match catalog.get_scope() {
            CatalogScope::All => catalog.clone(),
            _ => self.load_catalog(CatalogScope::All).await?,
        };
        let key = format_snapshot_key(catalog.get_version());
        let encoded = run_blocking(move || encode_batch(&catalog.to_snapshot())).await;
        self.create_object(&key, encoded).await?;
        let snapshots = self.list_objects(SNAPSHOTS_PREFIX).await?;
        let superseded = snapshots.into_iter().rev().skip(RETAINED_SNAPSHOT_COUNT);
        let keys = superseded.map(|object| object.key).collect();
        self.delete_objects(keys).await
    }
}

/// Returns `None` only if every read does, because one 404 may be a transient fault.
async fn repeat_while_absent<T, F: Future<Output = Result<Option<T>, StoreError>>>(
    start_read: impl Fn() -> F,
) -> Result<Option<T>, StoreError> {
    for delay in ABSENCE_RETRY_DELAYS_MS {
        if let Some(value) = start_read().await? {
            return Ok(Some(value));
        }
        tokio::time::sleep(Duration::from_millis(delay)).await;
    }
    start_read().await
}

async fn apply_batches(mut catalog: Catalog, batches: Vec<Batch>) -> Result<Catalog, BatchError> {
    run_blocking(move || catalog.apply_batches(&batches).map(|()| catalog)).await
}
