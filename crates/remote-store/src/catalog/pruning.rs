//! Closes and deletes old epochs of the chain: see [`Epoch`].
//!
//! The record that closes an epoch lists the ids of its batches, so a disk's catalog position can be
//! compared with the store at any age.

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Either::{self, Left, Right};
use walbroker_catalog::chain::{BatchRead, Epoch, ReadEnd, StoredBatch};
use walbroker_catalog::{Catalog, CatalogPosition, CatalogScope};
use walbroker_core::{BatchId, CatalogVersion, ClusterId};

use super::chain::MAX_PARALLEL_READS;
use super::hedging::RequestHedger;
use crate::envelope::Envelope;
use crate::keys::{BATCHES_PREFIX, format_batch_key, parse_version};
use crate::retry::retry_corrupt_read;
use crate::{RemoteStore, StoreError};

const ENVELOPE: Envelope = Envelope {
    magic: *b"WBCE",
    version: 1,
};

/// The cluster, and an entry for each version: `None` if the store lacked the batch, or else its id.
type EpochRecord = (ClusterId, Vec<Option<Option<BatchId>>>);

fn format_record_key(epoch: Epoch) -> String {
    format!("catalog/epochs/{:020}", epoch.0)
}

impl RemoteStore {
    /// Fails with [`StoreError::ClosedEpoch`] if the batches around `version` may have been deleted.
    pub(super) async fn require_open_epoch(
        &self,
        version: CatalogVersion,
        hedger: Option<&RequestHedger>,
    ) -> Result<(), StoreError> {
        let epoch = Epoch::from_version(version);
        let find_record =
            |store: Self| async move { store.has_object(&format_record_key(epoch)).await };
        if self.send_hedged(hedger, find_record).await? {
            return Err(StoreError::ClosedEpoch(version));
        }
        Ok(())
    }

    /// Like [`Self::require_open_epoch`], for an answer that no other node verifies. It does not rest on one 404.
    pub(super) async fn confirm_open_epoch(
        &self,
        version: CatalogVersion,
    ) -> Result<(), StoreError> {
        tokio::try_join!(
            self.require_open_epoch(version, None),
            self.require_open_epoch(version, None)
        )
        .map(drop)
    }

    /// Returns whether the record of a closed epoch has `position`, or `None` without an entry.
    pub(super) async fn find_closed_position(
        &self,
        position: CatalogPosition,
    ) -> Result<Option<bool>, StoreError> {
        let epoch = Epoch::from_version(position.version);
        let key = &format_record_key(epoch);
        let read_record = || async {
            let encoded = self.read_object(key).await?;
            (encoded.map(|encoded| ENVELOPE.decode_value::<EpochRecord>(key, &encoded))).transpose()
        };
        Ok(retry_corrupt_read(read_record)
            .await?
            .and_then(|(cluster, ids)| {
                let id = (*ids.get((position.version.0 - epoch.get_versions().start) as usize)?)?;
                Some(
                    cluster == position.cluster
                        && (position.batch_id.is_none() || position.batch_id == id),
                )
            }))
    }

    /// Returns the batches of `read`, or else a snapshot that continues `head`: if its epoch is closed,
    /// or if that spares the process many batches.
    pub(super) async fn read_successors(
        &self,
        head: &Catalog,
        read: BatchRead,
    ) -> Result<Either<(Vec<StoredBatch>, ReadEnd), Catalog>, StoreError> {
        if let Some(min_version) = read.min_snapshot_version
            && self.read_snapshot_hint().await? >= Some(min_version)
            && let Ok(snapshot) = self.load_successor(head).await
            && snapshot.get_version() >= min_version
        {
            return Ok(Right(snapshot));
        }
        match self.read_batches(read, None).await {
            Err(StoreError::ClosedEpoch(_)) => self.load_successor(head).await.map(Right),
            result => result.map(Left),
        }
    }

    async fn load_successor(&self, head: &Catalog) -> Result<Catalog, StoreError> {
        self.check_catalog_position(head.get_position()).await?;
        let snapshot = (self.run_confirmed(self.load_latest_snapshot(head.get_scope()))).await?;
        let snapshot = snapshot.filter(|snapshot| snapshot.get_version() > head.get_version());
        snapshot.ok_or(StoreError::ClosedEpoch(head.get_version()))
    }

    /// Deletes the batches below `first_epoch`, except the first, which shows that the store has a
    /// cluster. Several calls may run at once, and a later one completes an interrupted one.
    pub async fn prune_chain(&self, first_epoch: Epoch) -> Result<(), StoreError> {
        let first_version = CatalogVersion(first_epoch.get_versions().start);
        let objects = self.list_objects(BATCHES_PREFIX).await?;
        let mut keys = Vec::from_iter(objects.into_iter().map(|object| object.key));
        keys.retain(|key| {
            parse_version(key).is_some_and(|version| version.0 > 1 && version < first_version)
        });
        let Some(oldest_version) = keys.first().and_then(|key| parse_version(key)) else {
            return Ok(());
        };
        let snapshot = self.load_latest_snapshot(CatalogScope::Fleet).await?;
        let snapshot = (snapshot.filter(|snapshot| snapshot.get_version() >= first_version))
            .ok_or_else(|| {
                StoreError::CatalogUnavailable(format!(
                    "no snapshot replaces the batches below version {first_version}"
                ))
            })?;
        // An earlier epoch without batches needs its record too: a check names only one epoch.
        let mut epoch = Epoch::from_version(oldest_version);
        while epoch.0 > 0
            && !self
                .has_object(&format_record_key(Epoch(epoch.0 - 1)))
                .await?
        {
            epoch.0 -= 1;
        }
        for epoch in (epoch.0..first_epoch.0).map(Epoch) {
            self.close_epoch(snapshot.get_cluster_id(), epoch).await?;
        }
        self.delete_objects(keys).await
    }

    /// No batch is deleted before a record exists, so only a complete record can be created.
    async fn close_epoch(&self, cluster: ClusterId, epoch: Epoch) -> Result<(), StoreError> {
        let key = format_record_key(epoch);
        if self.has_object(&key).await? {
            return Ok(());
        }
        let read_id = |version| async move {
            let key = format_batch_key(CatalogVersion(version));
            loop {
                if let Some(batch) = self.read_batch(key.clone()).await? {
                    return Ok::<_, StoreError>(Some(batch.id));
                }
                // A backup can lack batches that its snapshot includes.
                if version == 0 || self.confirm_absence(&key).await? {
                    return Ok(None);
                }
            }
        };
        let ids = stream::iter(epoch.get_versions()).map(read_id);
        let ids = ids
            .buffered(MAX_PARALLEL_READS as usize / 4)
            .try_collect()
            .await?;
        let record: EpochRecord = (cluster, ids);
        match self
            .create_object(&key, ENVELOPE.encode_value(&record))
            .await
        {
            Err(StoreError::Mismatch { .. }) => Ok(()),
            result => result.map(drop),
        }
    }
}
