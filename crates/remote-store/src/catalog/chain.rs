//! Reads and extends the chain. Batch N is created only by a process that has read batch N - 1,
//! and no batch is ever deleted, so the first missing key is the end of the chain.

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use walbroker_core::catalog::{Batch, BatchError, Catalog, CatalogPosition, CatalogScope};
use walbroker_core::{CatalogVersion, ClusterId};

use crate::blocking::run_blocking;
use crate::envelope::Envelope;
use crate::keys::{SNAPSHOTS_PREFIX, format_batch_key, format_snapshot_key};
use crate::{RemoteStore, StoreError};

const BATCH_ENVELOPE: Envelope = Envelope {
    magic: *b"WBCB",
    version: 1,
};

/// A reader that starts from a snapshot reads at most about this many batches.
pub(super) const SNAPSHOT_INTERVAL: u64 = 256;
/// The older snapshot serves readers that listed before the newer one was stored.
const RETAINED_SNAPSHOT_COUNT: usize = 2;
const MAX_PARALLEL_READS: u64 = 64;
/// The pauses between attempts to learn the outcome of a create whose request failed.
const CREATE_RETRY_DELAYS_MS: [u64; 4] = [50, 200, 800, 2000];

/// The format version of the section after a batch's body.
const EXTENSION_VERSION: u8 = 1;

/// Returns the stored form of a batch or a snapshot. The random id keeps two processes that commit
/// equal changes from both winning.
pub fn encode_batch(batch: &Batch) -> Bytes {
    let id = batch.id.map_or(0, u128::from).to_be_bytes();
    BATCH_ENVELOPE.encode_value(&(id, batch, EXTENSION_VERSION, &batch.extension))
}

/// Inverts [`encode_batch`]. Errors name `key`.
pub fn decode_batch(key: &str, encoded: &[u8]) -> Result<Batch, StoreError> {
    let ((id, mut batch), rest): (([u8; 16], Batch), _) =
        BATCH_ENVELOPE.decode_prefix(key, encoded)?;
    batch.id = (id != [0; 16]).then(|| u128::from_be_bytes(id).into());
    match rest {
        [] => {}
        [EXTENSION_VERSION, extension @ ..] => {
            batch.extension = postcard::from_bytes(extension)
                .map_err(|error| StoreError::from_corruption(key, error))?;
        }
        [version, ..] => {
            return Err(StoreError::UnsupportedVersion {
                key: key.to_owned(),
                version: (*version).into(),
                supported: EXTENSION_VERSION.into(),
            });
        }
    }
    Ok(batch)
}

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

    /// Fails with [`StoreError::WrongStore`] unless the chain has `position`.
    pub async fn check_catalog_position(
        &self,
        position: CatalogPosition,
    ) -> Result<(), StoreError> {
        let CatalogPosition {
            cluster, version, ..
        } = position;
        match self.read_batch(format_batch_key(version)).await? {
            Some(batch) if position.matches_batch(&batch) => Ok(()),
            _ => Err(StoreError::WrongStore {
                store: self.get_location().to_owned(),
                cluster,
                version,
            }),
        }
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
        let mut batches = Vec::new();
        loop {
            let first = version.0 + 1 + batches.len() as u64;
            let window = (batches.len() as u64).pow(2).clamp(1, MAX_PARALLEL_READS);
            let reads = (first..first + window)
                .map(|version| self.read_batch(format_batch_key(CatalogVersion(version))));
            for batch in try_join_all(reads).await? {
                match batch {
                    Some(batch) => batches.push(batch),
                    None => return Ok(batches),
                }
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

async fn apply_batches(mut catalog: Catalog, batches: Vec<Batch>) -> Result<Catalog, BatchError> {
    run_blocking(move || catalog.apply_batches(&batches).map(|()| catalog)).await
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::Index;
    use proptest::test_runner::RngSeed;
    use walbroker_core::NodeId;
    use walbroker_core::catalog::{Change, NodeRegistration, TimelineRequest};
    use walbroker_core::progress::NodeRole;
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    fn build_snapshot(ids: &[u128]) -> Batch {
        let mut catalog = Catalog::new(1.into());
        let registrations = (0..4).map(|id| NodeRegistration {
            id: NodeId(id),
            role: if id < 3 {
                NodeRole::LogNode
            } else {
                NodeRole::PageServer
            },
            rack: id.to_string(),
            address: format!("node-{id}:1"),
        });
        catalog
            .apply_changes(registrations.map(Change::RegisterNode))
            .unwrap();
        let requests: Vec<_> = ids
            .iter()
            .map(|&id| TimelineRequest::new(id.into()))
            .collect();
        let creations = catalog
            .place_timelines(&requests)
            .unwrap()
            .into_iter()
            .map(Change::CreateTimeline);
        catalog
            .apply_changes(creations.chain([Change::DeleteTimeline(ids[0].into())]))
            .unwrap();
        catalog.to_snapshot()
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn batch_decodes_and_damage_is_detected_without_a_panic(
            ids in prop::collection::btree_set(any::<u128>(), 1..6),
            index in any::<Index>(),
            mask in 1..=u8::MAX,
        ) {
            let mut batch = build_snapshot(&Vec::from_iter(ids));
            batch.id = Some(7.into());
            batch.extension.predecessor = Some(6.into());
            let mut encoded = encode_batch(&batch).to_vec();
            prop_assert_eq!(&decode_batch("key", &encoded)?, &batch);
            let extension_offset = BATCH_ENVELOPE.encode_value(&([0u8; 16], &batch)).len() - 8;
            let offset = index.index(encoded.len());
            prop_assert!(decode_batch("key", &encoded[..offset]).is_err());
            encoded[offset] ^= mask;
            prop_assert!(decode_batch("key", &encoded).is_err());

            // With a matching checksum, the damage reaches the header checks and the body decoder.
            let (content, checksum) = encoded.split_last_chunk_mut().unwrap();
            *checksum = xxh3_64(content).to_le_bytes();
            match decode_batch("key", &encoded) {
                Ok(damaged) => {
                    prop_assert!(offset >= 8);
                    Catalog::new(batch.cluster).apply_batches(&[damaged]).ok();
                }
                Err(error) => {
                    let is_version_error = matches!(error, StoreError::UnsupportedVersion { .. });
                    let is_version_field = (4..8).contains(&offset) || offset == extension_offset;
                    prop_assert!(is_version_error || !is_version_field);
                    // A damaged length in the body moves the start of the extension.
                    prop_assert!(!is_version_error || (4..=extension_offset).contains(&offset));
                }
            }
        }
    }
}
