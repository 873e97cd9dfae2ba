//! Writes and loads the catalog's snapshots. A small catalog is one batch. A large one is a
//! [`SnapshotIndex`], so that a snapshot costs in proportion to the changes since the last.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::PutOptions;
use tokio::sync::mpsc;
use walbroker_catalog::chain::Epoch;
use walbroker_catalog::{
    Batch, Catalog, CatalogScope, MAX_PART_TIMELINE_COUNT, SnapshotIndex, SnapshotObject,
    SnapshotPart,
};
use walbroker_core::{CatalogVersion, FormatLevel};

use super::chain::{MAX_PARALLEL_READS, apply_batches, apply_in_turn, ignore_transient_error};
use super::format::{append_record, decode_batch, encode_batch, read_record};
use crate::blocking::run_blocking;
use crate::envelope::Envelope;
use crate::keys::{SNAPSHOTS_PREFIX, format_snapshot_key, parse_version};
use crate::retry::retry_corrupt_read;
use crate::{RemoteStore, StoreError, StoredObject};

/// Holds the version of a recent snapshot. Superseded snapshots are deleted, so on a versioned
/// bucket their listing becomes slower without bound.
const HINT_KEY: &str = "catalog/latest-snapshot";
const HINT_ENVELOPE: Envelope = Envelope {
    magic: *b"WBCS",
    version: 1,
};
/// The older snapshot serves readers that listed before the newer one was stored.
const RETAINED_SNAPSHOT_COUNT: usize = 2;
const PARTS_PREFIX: &str = "catalog/snapshot-parts/";
/// A part in flight takes up to 8 MiB.
const MAX_PARALLEL_PARTS: usize = 8;
const HEADER_NAME: &str = "header";
const PACK_NAME: &str = "pack";

/// The keys sort by version.
fn format_part_key(object: SnapshotObject, name: impl std::fmt::Display) -> String {
    let SnapshotObject { version, nonce } = object;
    format!("{PARTS_PREFIX}{version:020}-{nonce:016x}-{name}")
}

fn iter_part_keys(index: &SnapshotIndex) -> impl Iterator<Item = String> {
    let parts = (0..index.first_ids.len()).map(|number| format_part_key(index.base, number));
    let packs = index.packs.iter();
    parts
        .chain([format_part_key(index.base, HEADER_NAME)])
        .chain(packs.map(|&pack| format_part_key(pack, PACK_NAME)))
}

fn create_object_name(catalog: &Catalog) -> SnapshotObject {
    SnapshotObject {
        version: catalog.get_version(),
        nonce: rand::random(),
    }
}

impl RemoteStore {
    pub(super) async fn read_snapshot_hint(&self) -> Result<Option<CatalogVersion>, StoreError> {
        let hint = self.read_object(HINT_KEY).await?;
        Ok(hint.and_then(|hint| HINT_ENVELOPE.decode_value(HINT_KEY, &hint).ok()))
    }

    /// Returns the latest snapshot that is intact.
    pub(super) async fn load_latest_snapshot(
        &self,
        scope: CatalogScope,
    ) -> Result<Option<Catalog>, StoreError> {
        // The final owners of the shards decide which timelines a node has.
        if let CatalogScope::Node(_) = scope {
            let catalog = Box::pin(self.load_latest_snapshot(CatalogScope::All)).await?;
            return Ok(run_blocking(move || Some(catalog?.restrict_scope(scope))).await);
        }
        if let Some(version) = self.read_snapshot_hint().await? {
            let key = format_snapshot_key(version);
            // An author that was paused may have overwritten the hint.
            let load = async {
                tokio::try_join!(
                    self.load_snapshot(&key, scope),
                    self.require_open_epoch(version, None)
                )
            };
            if let Some((catalog, ())) = skip_damage(load.await)? {
                return Ok(Some(catalog));
            }
        }
        let objects = ignore_transient_error(self.list_objects(SNAPSHOTS_PREFIX).await)?;
        self.load_last_snapshot(objects.unwrap_or_default(), scope)
            .await
    }

    /// Returns the last of the snapshots `objects` that is intact.
    pub(super) async fn load_last_snapshot(
        &self,
        objects: Vec<StoredObject>,
        scope: CatalogScope,
    ) -> Result<Option<Catalog>, StoreError> {
        for object in objects.into_iter().rev() {
            // A backup can have a snapshot beyond its batches, whose versions a recovery has used again.
            if let Some(catalog) = skip_damage(self.load_snapshot(&object.key, scope).await)?
                && self.find_catalog_position(catalog.get_position()).await? != Some(false)
            {
                return Ok(Some(catalog));
            }
        }
        Ok(None)
    }

    async fn load_snapshot(&self, key: &str, scope: CatalogScope) -> Result<Catalog, StoreError> {
        let mut snapshot = self.read_and_decode(key, decode_batch).await?;
        let empty = Catalog::with_scope(snapshot.cluster, scope);
        let index = snapshot.snapshot_index.take();
        let Some(index) = index.filter(|_| scope != CatalogScope::Fleet) else {
            return Ok(apply_batches(empty, vec![snapshot]).await?);
        };
        let header_key = format_part_key(index.base, HEADER_NAME);
        let header = self.read_and_decode(&header_key, decode_batch).await?;
        let catalog = apply_batches(empty, vec![header]).await?;

        let fleet = Arc::new(catalog.clone());
        let read_part = |number| {
            let (store, fleet) = (self.clone(), fleet.clone());
            let key = format_part_key(index.base, number);
            let decode =
                move |key: &str, data: &[u8]| Ok(fleet.prepare_part(decode_batch(key, data)?)?);
            async move { store.read_and_decode(&key, decode).await }
        };
        let numbers = stream::iter(index.find_parts(scope));
        let parts = numbers.map(read_part).buffered(MAX_PARALLEL_PARTS);

        let read_pack = |pack| async move {
            let key = format_part_key(pack, PACK_NAME);
            self.read_and_decode(&key, decode_pack).await
        };
        let packs = stream::iter(index.packs.clone());
        let packs = packs.map(read_pack).buffered(MAX_PARALLEL_PARTS);
        let contents = parts
            .map_ok(Content::Part)
            .chain(packs.map_ok(Content::Pack));
        let catalog = assemble_catalog(catalog, contents.boxed()).await?;
        if !catalog.get_position().matches_batch(&snapshot) {
            let cause = "its packs end at another version";
            return Err(StoreError::from_corruption(key, cause));
        }
        Ok(catalog)
    }

    async fn read_and_decode<T: Send + 'static>(
        &self,
        key: &str,
        decode: impl Fn(&str, &[u8]) -> Result<T, StoreError> + Clone + Send + Sync + 'static,
    ) -> Result<T, StoreError> {
        retry_corrupt_read(|| {
            let (key, decode) = (key.to_owned(), decode.clone());
            async move {
                match self.read_object(&key).await? {
                    Some(data) => run_blocking(move || decode(&key, &data)).await,
                    None => Err(StoreError::NotFound { key }),
                }
            }
        })
        .await
    }

    /// Stores `catalog`, or a later version, as a snapshot, and deletes superseded snapshots.
    pub async fn write_snapshot(&self, catalog: &Catalog) -> Result<(), StoreError> {
        let catalog = match catalog.get_scope() {
            CatalogScope::All => catalog.clone(),
            _ => self.load_catalog(CatalogScope::All).await?,
        };
        let position = catalog.get_position();
        let key = format_snapshot_key(position.version);
        let is_large = catalog.get_timeline_count() > MAX_PART_TIMELINE_COUNT
            && catalog.get_format_level() > FormatLevel::POSITIONAL;
        let index = if is_large {
            Some(self.write_snapshot_parts(&catalog).await?)
        } else {
            None
        };
        let encoded = run_blocking(move || match index {
            Some(index) => encode_batch(&catalog.to_snapshot_index(index)),
            None => encode_batch(&catalog.to_snapshot()),
        });
        match self.create_object(&key, encoded.await).await {
            // Snapshots of one position differ in their nonces, and in what version 0.4.0 drops.
            Err(StoreError::Mismatch { .. })
                if (self.read_batch(key).await?)
                    .is_some_and(|stored| position.matches_batch(&stored)) => {}
            result => drop(result?),
        }
        let hint = HINT_ENVELOPE.encode_value(&position.version);
        self.send_put(HINT_KEY, hint, PutOptions::default()).await?;
        self.delete_old_snapshots().await
    }

    /// Keeps the latest snapshots, and the first of each open epoch. A reader needs those if the
    /// later ones are damaged, or were deleted while a backup was copying the store.
    async fn delete_old_snapshots(&self) -> Result<(), StoreError> {
        let snapshots = self.list_objects(SNAPSHOTS_PREFIX).await?;
        let mut versions = Vec::from_iter(
            snapshots
                .iter()
                .filter_map(|object| parse_version(&object.key)),
        );
        let latest = versions.split_off(versions.len().saturating_sub(RETAINED_SNAPSHOT_COUNT));
        let first_epoch =
            Epoch::from_version(latest.last().copied().unwrap_or_default()).get_first_retained();
        let (mut anchors, mut keys) = (Vec::<CatalogVersion>::new(), Vec::new());
        for version in versions {
            let epoch = Epoch::from_version(version);
            // The chain replaces an anchor of epoch 0 for as long as that could be retained.
            if epoch >= first_epoch.max(Epoch(1))
                && anchors.last().copied().map(Epoch::from_version) != Some(epoch)
            {
                anchors.push(version);
            } else {
                keys.push(format_snapshot_key(version));
            }
        }
        self.delete_objects(keys).await?;

        let parts = self.list_objects(PARTS_PREFIX).await?;
        let Some(&oldest_version) = anchors
            .first()
            .or(latest.first())
            .filter(|_| !parts.is_empty())
        else {
            return Ok(());
        };
        let oldest = self
            .read_and_decode(&format_snapshot_key(oldest_version), decode_batch)
            .await?;
        let min_version = CatalogVersion(first_epoch.get_versions().start).min(oldest_version);
        // A concurrent author may have added to the previous base, in a later snapshot.
        let version = oldest
            .snapshot_index
            .map_or(min_version, |index| index.previous_base_version);
        let first_key = format_part_key(SnapshotObject { version, nonce: 0 }, "");
        let keys = parts.into_iter().map(|object| object.key);
        self.delete_objects(keys.filter(|key| *key < first_key).collect())
            .await
    }

    /// Stores a pack with the batches since the previous snapshot, or else a new base.
    async fn write_snapshot_parts(&self, catalog: &Catalog) -> Result<SnapshotIndex, StoreError> {
        let previous = self.read_previous_index(catalog.get_version()).await?;
        if let Some((snapshot, index)) = &previous
            && let Some(pack) = self.build_pack(snapshot, index, catalog).await?
        {
            let (object, mut index) = (create_object_name(catalog), index.clone());
            index.add_pack(object, pack.len() as u64);
            let key = format_part_key(object, PACK_NAME);
            self.create_object(&key, pack).await?;
            return Ok(index);
        }
        let index = self.write_base(catalog).await?;
        Ok(SnapshotIndex {
            previous_base_version: previous.unwrap_or_default().1.base.version,
            ..index
        })
    }

    /// Returns the last snapshot below `version`, if it has an index whose objects all exist. A
    /// backup may have copied only some.
    async fn read_previous_index(
        &self,
        version: CatalogVersion,
    ) -> Result<Option<(Batch, SnapshotIndex)>, StoreError> {
        let (snapshots, parts) = tokio::try_join!(
            self.list_objects(SNAPSHOTS_PREFIX),
            self.list_objects(PARTS_PREFIX)
        )?;
        let end_key = format_snapshot_key(version);
        let Some(object) = snapshots.iter().rfind(|object| object.key < end_key) else {
            return Ok(None);
        };
        let part_keys = BTreeSet::from_iter(parts.into_iter().map(|object| object.key));
        let snapshot = skip_damage(self.read_and_decode(&object.key, decode_batch).await)?;
        Ok(snapshot.and_then(|mut snapshot| {
            let index = snapshot.snapshot_index.take()?;
            let is_complete = iter_part_keys(&index).all(|key| part_keys.contains(&key));
            is_complete.then_some((snapshot, index))
        }))
    }

    /// Returns `None` if a new base is due, or if the chain does not lead from `snapshot` to `catalog`.
    async fn build_pack(
        &self,
        snapshot: &Batch,
        index: &SnapshotIndex,
        catalog: &Catalog,
    ) -> Result<Option<Bytes>, StoreError> {
        let versions = snapshot.version.0 + 1..=catalog.get_version().0;
        let mut batches = stream::iter(versions)
            .map(|version| self.read_existing_batch(CatalogVersion(version)))
            .buffered(MAX_PARALLEL_READS as usize / 4);
        let (mut pack, mut last_id) = (Vec::new(), snapshot.id);
        while let Some(stored) = batches.try_next().await? {
            append_record(&stored.encoded, &mut pack);
            if stored.batch.predecessor != last_id || !index.can_add_pack(pack.len() as u64) {
                return Ok(None);
            }
            last_id = stored.batch.id;
        }
        Ok((last_id == catalog.get_batch_id()).then(|| pack.into()))
    }

    async fn write_base(&self, catalog: &Catalog) -> Result<SnapshotIndex, StoreError> {
        let mut index = SnapshotIndex {
            base: create_object_name(catalog),
            ..SnapshotIndex::default()
        };
        let (base, source) = (index.base, catalog.clone());
        let header = run_blocking(move || encode_batch(&source.to_snapshot_header())).await;
        index.base_bytes = header.len() as u64;
        let header_key = format_part_key(base, HEADER_NAME);
        self.create_object(&header_key, header).await?;
        let encode_next = |mut parts: Box<dyn Iterator<Item = Batch> + Send>| {
            run_blocking(move || {
                let part = parts.next()?;
                Some(((part.timelines[0].id, encode_batch(&part)), parts))
            })
        };
        let uploads = stream::unfold(Box::new(catalog.iter_snapshot_parts()) as _, encode_next)
            .enumerate()
            .map(|(number, (first_id, encoded))| async move {
                let (key, byte_count) = (format_part_key(base, number), encoded.len() as u64);
                self.create_object(&key, encoded).await?;
                Ok::<_, StoreError>((first_id, byte_count))
            });
        let mut uploads = uploads.buffered(MAX_PARALLEL_PARTS / 2).boxed();
        while let Some((first_id, byte_count)) = uploads.try_next().await? {
            index.first_ids.push(first_id);
            index.base_bytes += byte_count;
        }
        Ok(index)
    }
}

enum Content {
    Part(SnapshotPart),
    Pack(Vec<Batch>),
}

/// Uses one thread, whose arena then reuses the memory of the leaves that the packs replace.
async fn assemble_catalog(
    mut catalog: Catalog,
    mut contents: BoxStream<'_, Result<Content, StoreError>>,
) -> Result<Catalog, StoreError> {
    let (sender, mut receiver) = mpsc::channel(1);
    let assembly = run_blocking(move || {
        while let Some(content) = receiver.blocking_recv() {
            match content {
                Content::Part(part) => catalog.add_part(part)?,
                Content::Pack(batches) => catalog = apply_in_turn(catalog, &batches)?,
            }
        }
        Ok(catalog)
    });
    let download = async move {
        while let Some(content) = contents.try_next().await?
            && sender.send(content).await.is_ok()
        {}
        Ok::<_, StoreError>(())
    };
    Ok(tokio::try_join!(assembly, download)?.0)
}

fn decode_pack(key: &str, mut content: &[u8]) -> Result<Vec<Batch>, StoreError> {
    let mut batches = Vec::new();
    let to_error = |cause| StoreError::from_corruption(key, cause);
    while let Some(record) = read_record(&mut content).map_err(to_error)? {
        batches.push(decode_batch(key, &record)?);
    }
    Ok(batches)
}

/// An older snapshot and the chain hold everything that a damaged or deleted one does.
fn skip_damage<T>(result: Result<T, StoreError>) -> Result<Option<T>, StoreError> {
    match result {
        Err(
            error @ (StoreError::Corrupt { .. }
            | StoreError::NotFound { .. }
            | StoreError::ClosedEpoch(_)),
        ) => {
            tracing::warn!(%error, "skipping a catalog snapshot");
            Ok(None)
        }
        result => result.map(Some),
    }
}
