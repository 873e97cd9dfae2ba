//! Reads and extends the chain. Batch N is created only by a process that has read batch N - 1,
//! so the first missing key of an open epoch is the end of the chain.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use backon::{ConstantBuilder, Retryable};
use bytes::Bytes;
use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use walbroker_catalog::chain::{BatchRead, CommitInputs, ReadEnd, StoredBatch};
use walbroker_catalog::{Batch, BatchError, Catalog, CatalogPosition, CatalogScope, NodeSpec};
use walbroker_core::{CatalogVersion, ClusterId, FormatLevel, Generation, Lsn, NodeId, TimelineId};

use super::format::{HEADER_BYTES, decode_batch, decode_position, encode_batch};
use super::hedging::RequestHedger;
use crate::absence::ABSENCE_DELAYS;
use crate::blocking::{ENCODED_TIMELINE_BYTES, run_blocking, run_work};
use crate::keys::format_batch_key;
use crate::retry::retry_corrupt_read;
use crate::{RemoteStore, StoreError};

pub(super) const MAX_PARALLEL_READS: u64 = 64;
/// A larger batch is slow for its size. It is neither hedged nor read beside many others.
const MAX_SMALL_BATCH_BYTES: u64 = 256 << 10;
/// One page of a listing, which covers the batches of several snapshots.
pub(super) const MAX_LISTED_COUNT: usize = 1000;
/// The pauses between attempts to learn the outcome of a create whose request failed.
pub(super) const CREATE_RETRY_DELAYS_MS: [u64; 4] = [50, 200, 800, 2000];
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
            format_level: FormatLevel::LATEST,
            raises_format_level: true,
            cluster: rand::random::<u128>().into(),
            version,
            id: Some(rand::random::<u128>().into()),
            ..Batch::default()
        };
        store.append_batch(version, encode_batch(&batch)).await?;
    }
}

impl RemoteStore {
    /// Fails with [`StoreError::WrongStore`] if the chain has another batch at `position`, or is
    /// confirmed to have none.
    pub async fn check_catalog_position(
        &self,
        position: CatalogPosition,
    ) -> Result<(), StoreError> {
        loop {
            match self.find_catalog_position(position).await? {
                Some(true) => return Ok(()),
                Some(false) => {}
                None => match self
                    .confirm_absence(&format_batch_key(position.version))
                    .await
                {
                    Ok(false) => continue,
                    Ok(true) => {}
                    Err(StoreError::UnconfirmedAbsence { .. }) => {
                        self.confirm_missing_cluster().await?
                    }
                    Err(error) => return Err(error),
                },
            }
            return Err(StoreError::WrongStore {
                store: self.get_location().to_owned(),
                cluster: position.cluster,
                version: position.version,
            });
        }
    }

    /// Like [`Self::check_catalog_position`], but also requires the batch before `position`. A PUT that
    /// is in flight during a restore stores its batch beyond the end of the restored chain.
    pub async fn check_chain_end(&self, position: CatalogPosition) -> Result<(), StoreError> {
        let predecessor = (position.version.0 > 1).then(|| {
            self.check_catalog_position(CatalogPosition {
                version: CatalogVersion(position.version.0 - 1),
                batch_id: None,
                ..position
            })
        });
        let (result, predecessor_result) = tokio::join!(
            self.check_catalog_position(position),
            OptionFuture::from(predecessor)
        );
        result.and(predecessor_result.unwrap_or(Ok(())))
    }

    /// Returns whether the stored batch matches `position`. `None` rests on one 404.
    pub async fn find_catalog_position(
        &self,
        position: CatalogPosition,
    ) -> Result<Option<bool>, StoreError> {
        let key = format_batch_key(position.version);
        let stored = match self.read_part(&key, Some(0..HEADER_BYTES)).await {
            Err(StoreError::NotFound { .. }) => return self.find_closed_position(position).await,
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
        // In a closed epoch, a process that was paused may have created the key again.
        let closed = self.find_closed_position(position).await?;
        Ok(closed.or(batch.map(|batch| position.matches_batch(&batch))))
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
    pub async fn load_catalog(&self, scope: CatalogScope) -> Result<Catalog, StoreError> {
        // The final owners of the shards decide which timelines a node has.
        if let CatalogScope::Node(_) = scope {
            let catalog = Box::pin(self.load_catalog(CatalogScope::All)).await?;
            return Ok(run_blocking(move || catalog.restrict_scope(scope)).await);
        }
        let snapshot = self.load_latest_snapshot(scope).await?;
        let version = snapshot.as_ref().map(Catalog::get_version);
        let batches = self.read_batches_after(version.unwrap_or_default()).await?;
        let create_empty = || Some(Catalog::with_scope(batches.first()?.cluster, scope));
        let Some(catalog) = snapshot.or_else(create_empty) else {
            for delay in ABSENCE_DELAYS {
                tokio::time::sleep(delay).await;
                self.confirm_missing_cluster().await?;
            }
            return Err(StoreError::NotInitialized {
                store: self.get_location().to_owned(),
            });
        };
        Ok(apply_batches(catalog, batches).await?)
    }

    /// Creates `batch` unless its version exists, and returns the batch that has that version.
    pub(super) async fn create_batch(
        &self,
        batch: Arc<Batch>,
        needs_read_back: bool,
    ) -> Result<StoredBatch, StoreError> {
        let key = format_batch_key(batch.version);
        let (encoded, batch) =
            run_work(batch.estimate_work(), move || (encode_batch(&batch), batch)).await;
        match self.create_object(&key, encoded.clone()).await {
            Ok(_) if !needs_read_back => return Ok(StoredBatch { batch, encoded }),
            Ok(_) | Err(StoreError::Mismatch { .. }) => {}
            Err(error) => return Err(error),
        }
        let (winner, ()) = tokio::try_join!(
            self.read_existing_batch(batch.version),
            self.confirm_open_epoch(batch.base_version)
        )?;
        // Another batch may have been created after that check.
        if winner.batch.id != batch.id {
            self.confirm_open_epoch(batch.base_version).await?;
        }
        Ok(winner)
    }

    /// Fails unless this is still the process's store, and has the batch that a commit is to follow.
    pub(super) async fn check_predecessor(
        &self,
        position: CatalogPosition,
        hedger: &RequestHedger,
    ) -> Result<(), StoreError> {
        let check = |store: Self| async move { store.check_chain_end(position).await };
        tokio::try_join!(
            self.send_hedged(Some(hedger), check),
            self.confirm_identity_hedged(Some(hedger))
        )
        .map(drop)
    }

    pub(super) async fn read_commit_inputs(
        &self,
        catalog: &Catalog,
        versions: Range<u64>,
        request_ids: &BTreeSet<u128>,
        timelines: Vec<TimelineId>,
    ) -> Result<CommitInputs, StoreError> {
        let read_history = async {
            let mut inputs = CommitInputs::default();
            let read_small_batch = |version| async move {
                let version = CatalogVersion(version);
                let read = self.read_limited_batch(version, Some(MAX_SMALL_BATCH_BYTES), None);
                Ok::<_, StoreError>((version, read.await?.ok()))
            };
            let reads = stream::iter(versions).map(read_small_batch);
            let mut results = reads.buffered(MAX_PARALLEL_READS as usize);
            while let Some((version, stored)) = results.try_next().await? {
                let stored = match stored {
                    Some(stored) => stored,
                    None => self.read_existing_batch(version).await?,
                };
                inputs.add_batch(Arc::unwrap_or_clone(stored.batch), request_ids);
            }
            Ok(inputs)
        };
        let (mut inputs, archived_timelines) = tokio::try_join!(
            read_history,
            self.find_archived_timelines(catalog, timelines)
        )?;
        inputs.archived_timelines = archived_timelines;
        Ok(inputs)
    }

    pub(super) async fn read_existing_batch(
        &self,
        version: CatalogVersion,
    ) -> Result<StoredBatch, StoreError> {
        let key = format_batch_key(version);
        match self.read_stored_batch(&key).await? {
            Some(stored) => Ok(stored),
            None => Err(StoreError::CatalogUnavailable(format!(
                "the object store does not return {key}, although that batch is committed"
            ))),
        }
    }

    /// Returns the first batches of `read` that exist and are within its size limit.
    pub(super) async fn read_batches(
        &self,
        read: BatchRead,
        hedger: Option<&RequestHedger>,
    ) -> Result<(Vec<StoredBatch>, ReadEnd), StoreError> {
        let version = read.get_base_version();
        let check = (read.checks_epoch).then(|| self.require_open_epoch(version, hedger));
        // The chain of a retired store has ended, while the fleet continues it in the successor.
        let check_identity = |store: Self| async move { store.check_identity().await };
        let retirement_check = (read.needs_confirmed_end && self.find_store_id().is_some())
            .then(|| self.send_hedged(hedger, check_identity));
        let (result, confirmation, retirement_check, check) = tokio::join!(
            self.read_chain(read.clone(), hedger),
            // A copy that another fleet has adopted continues the chain with that fleet's changes.
            self.confirm_identity_hedged(hedger),
            OptionFuture::from(retirement_check),
            OptionFuture::from(check)
        );
        let result = confirmation.and(retirement_check.transpose()).and(result);
        if result.as_ref().is_err_and(StoreError::is_wrong_store) {
            return result;
        }
        check.transpose()?;
        let (batches, end) = result?;
        if read.needs_final_epoch_check(&batches, end) {
            self.confirm_open_epoch(version).await?;
        }
        Ok((batches, end))
    }

    async fn read_chain(
        &self,
        read: BatchRead,
        hedger: Option<&RequestHedger>,
    ) -> Result<(Vec<StoredBatch>, ReadEnd), StoreError> {
        let base_version = read.get_base_version();
        let check = (read.predecessor).map(|position| self.check_catalog_position(position));
        // The listing precedes the GETs, so that a new commit cannot make it contradict their 404.
        let listing = (read.needs_confirmed_end).then(|| self.list_batches_after(base_version));
        let (check, listing) = tokio::join!(OptionFuture::from(check), OptionFuture::from(listing));
        match check.transpose() {
            Err(StoreError::WrongStore { .. }) => return Ok((Vec::new(), ReadEnd::Diverged)),
            result => result?,
        };
        let (mut batches, end) = self
            .read_batch_range(read.versions.clone(), read.max_bytes, hedger)
            .await?;
        if let Some(listing) = listing
            && end == ReadEnd::Absent
        {
            let version = CatalogVersion(base_version.0 + batches.len() as u64);
            let listed_keys = listing?;
            if let Some(batch) = self
                .find_denied_batch(version.next(), listed_keys.as_deref())
                .await?
            {
                batches.push(batch);
                return Ok((batches, ReadEnd::Complete));
            }
        }
        Ok((batches, end))
    }

    /// Returns the batch of `version`, or why a read ends before it.
    async fn read_limited_batch(
        &self,
        version: CatalogVersion,
        max_bytes: Option<u64>,
        hedger: Option<&RequestHedger>,
    ) -> Result<Result<StoredBatch, ReadEnd>, StoreError> {
        let key = &format_batch_key(version);
        let send_request = |store: Self| {
            let (key, range) = (key.clone(), max_bytes.map(|max_bytes| 0..max_bytes));
            async move { store.read_part(&key, range).await }
        };
        retry_corrupt_read(|| async {
            let part = match self.send_hedged(hedger, send_request).await {
                Err(StoreError::NotFound { .. }) => return Ok(Err(ReadEnd::Absent)),
                result => result?,
            };
            if part.object_bytes > part.data.len() as u64 {
                return Ok(Err(ReadEnd::Oversized(part.object_bytes)));
            }
            self.sync_directory_entries(key).await?;
            decode_stored_batch(key.clone(), part.data).await.map(Ok)
        })
        .await
    }

    async fn read_batch_range(
        &self,
        versions: Range<u64>,
        max_bytes: Option<u64>,
        hedger: Option<&RequestHedger>,
    ) -> Result<(Vec<StoredBatch>, ReadEnd), StoreError> {
        self.confirm_cluster().await?;
        let read_batch = |version| async move {
            let version = CatalogVersion(version);
            if hedger.is_some() && max_bytes.is_none() {
                let read = self.read_limited_batch(version, Some(MAX_SMALL_BATCH_BYTES), hedger);
                match read.await? {
                    Err(ReadEnd::Oversized(_)) => {}
                    result => return Ok(result),
                }
            }
            self.read_limited_batch(version, max_bytes, None).await
        };
        let mut results = stream::iter(versions)
            .map(read_batch)
            .buffered(MAX_PARALLEL_READS as usize);
        let (mut batches, mut end) = (Vec::new(), ReadEnd::Complete);
        // A cancelled GET would close its connection.
        while let Some(result) = results.try_next().await? {
            match result {
                _ if end != ReadEnd::Complete => {}
                Ok(batch) => batches.push(batch),
                Err(cause) => end = cause,
            }
        }
        Ok((batches, end))
    }

    /// Returns whether a stored batch after `version`, verified or not, deletes `timeline` or expires
    /// its byte at `lsn`.
    pub async fn has_deletion_after(
        &self,
        version: CatalogVersion,
        timeline: TimelineId,
        lsn: Lsn,
    ) -> Result<bool, StoreError> {
        let batches = self.read_batches_after(version).await?;
        Ok(batches.iter().any(|batch| {
            let mut expiries = batch.tables.archive_starts.iter();
            batch.removed_timelines.contains(&timeline)
                || expiries.any(|&(id, start_lsn)| id == timeline && start_lsn > Some(lsn))
        }))
    }

    /// Returns the entries that `node` has had up to `version`, back to one below `min_generation`. It
    /// reads every batch since then, and returns none if one of those is deleted.
    pub async fn read_node_history(
        &self,
        node: NodeId,
        version: CatalogVersion,
        min_generation: Generation,
    ) -> Result<Vec<NodeSpec>, StoreError> {
        let mut batches = stream::iter((1..=version.0).rev())
            .map(|version| self.read_existing_batch(CatalogVersion(version)))
            .buffered(MAX_PARALLEL_READS as usize);
        let mut entries = Vec::<NodeSpec>::new();
        let (mut first_version, mut result) = (version.next(), Ok(()));
        while result.is_ok()
            && (entries.last()).is_none_or(|spec| spec.generation >= min_generation)
            && let Some(stored) = batches.next().await
        {
            first_version.0 -= 1;
            result = stored.map(|stored| {
                entries.extend(
                    stored
                        .batch
                        .nodes
                        .iter()
                        .find(|spec| spec.id == node)
                        .cloned(),
                )
            });
        }
        match self.confirm_open_epoch(first_version).await {
            Err(StoreError::ClosedEpoch(_)) => Ok(Vec::new()),
            check => check.and(result).map(|()| entries),
        }
    }

    /// Returns every batch after `version` that existed when the call began.
    pub(super) async fn read_batches_after(
        &self,
        version: CatalogVersion,
    ) -> Result<Vec<Batch>, StoreError> {
        let (mut batches, mut has_found_end) = (Vec::new(), false);
        let listed_keys = self.list_batches_after(version).await?;
        let mut count = MAX_PARALLEL_READS.min(listed_keys.as_ref().map_or(0, Vec::len) as u64 + 1);
        loop {
            let first = version.0 + 1 + batches.len() as u64;
            let (found, end) = self
                .read_batch_range(first..first + count, None, None)
                .await?;
            batches.extend(
                found
                    .into_iter()
                    .map(|stored| Arc::unwrap_or_clone(stored.batch)),
            );
            count = MAX_PARALLEL_READS.min(4 * count);
            if end == ReadEnd::Absent {
                let next_version = CatalogVersion(version.0 + 1 + batches.len() as u64);
                let key = format_batch_key(next_version);
                // Without a listing, `find_denied_batch` itself repeats the read.
                has_found_end |= listed_keys.is_none();
                if let Some(stored) = self
                    .find_denied_batch(next_version, listed_keys.as_deref())
                    .await?
                {
                    batches.push(Arc::unwrap_or_clone(stored.batch));
                    continue;
                } else if has_found_end && next_version <= self.get_expected_version() {
                    return Err(StoreError::UnconfirmedAbsence { key });
                } else if has_found_end {
                    return self.confirm_open_epoch(version).await.map(|()| batches);
                }
                (has_found_end, count) = (true, 1);
                tokio::time::sleep(END_CONFIRMATION_DELAY).await;
            }
        }
    }

    /// Returns the batch of `version`, which one GET has denied, or `None` if `listed_keys` confirm
    /// its absence. Without a listing, the GETs of a whole second must confirm it.
    async fn find_denied_batch(
        &self,
        version: CatalogVersion,
        listed_keys: Option<&[String]>,
    ) -> Result<Option<StoredBatch>, StoreError> {
        let key = format_batch_key(version);
        let is_absent = match listed_keys {
            Some(keys) => !keys.contains(&key),
            None => self.confirm_absence(&key).await?,
        };
        if is_absent {
            return Ok(None);
        }
        let backoff = ConstantBuilder::new().with_delay(END_CONFIRMATION_DELAY);
        let read = || self.read_existing_batch(version);
        read.retry(backoff).await.map(Some)
    }

    /// Returns keys that override a 404, or `None` if the listing has failed. It starts after every
    /// deleted batch, so it stays cheap on a versioned bucket. A directory is not listed, because that
    /// would visit every batch.
    pub(super) async fn list_batches_after(
        &self,
        version: CatalogVersion,
    ) -> Result<Option<Vec<String>>, StoreError> {
        let key = format_batch_key(version);
        let (prefix, _) = key.rsplit_once('/').expect("the key has a prefix");
        match self.get_directory() {
            Some(_) => Ok(Some(Vec::new())),
            None => {
                ignore_transient_error(self.list_keys_after(prefix, &key, MAX_LISTED_COUNT).await)
            }
        }
    }

    pub(super) async fn read_batch(&self, key: String) -> Result<Option<Batch>, StoreError> {
        let stored = self.read_stored_batch(&key).await?;
        Ok(stored.map(|stored| Arc::unwrap_or_clone(stored.batch)))
    }

    async fn read_stored_batch(&self, key: &str) -> Result<Option<StoredBatch>, StoreError> {
        retry_corrupt_read(|| async {
            match self.read_object(key).await? {
                Some(encoded) => decode_stored_batch(key.to_owned(), encoded).await.map(Some),
                None => Ok(None),
            }
        })
        .await
    }
}

pub(super) fn ignore_transient_error<T>(
    result: Result<T, StoreError>,
) -> Result<Option<T>, StoreError> {
    match result {
        Err(error) if error.is_transient() => {
            tracing::warn!(%error, "reading the catalog without a listing");
            Ok(None)
        }
        result => result.map(Some),
    }
}

pub(super) async fn apply_batches(
    catalog: Catalog,
    batches: Vec<Batch>,
) -> Result<Catalog, BatchError> {
    run_blocking(move || apply_in_turn(catalog, &batches)).await
}

pub(super) fn apply_in_turn(catalog: Catalog, batches: &[Batch]) -> Result<Catalog, BatchError> {
    batches.chunks(1).try_fold(catalog, Catalog::into_applied)
}

async fn decode_stored_batch(key: String, encoded: Bytes) -> Result<StoredBatch, StoreError> {
    run_work(encoded.len() / ENCODED_TIMELINE_BYTES, move || {
        let batch = Arc::new(decode_batch(&key, &encoded)?);
        Ok(StoredBatch { batch, encoded })
    })
    .await
}
