//! The objects of [`TombstoneArchive`]s: blocks of big-endian ids, each followed by its checksum.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use walbroker_catalog::{ARCHIVE_BLOCK_ID_COUNT, Archival, Catalog, TombstoneArchive};
use walbroker_core::TimelineId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::blocking::run_blocking;
use crate::retry::retry_corrupt_read;
use crate::{RemoteStore, StoreError};

const ARCHIVES_PREFIX: &str = "catalog/tombstones/";
pub(super) const BLOCK_BYTES: usize = ARCHIVE_BLOCK_ID_COUNT * size_of::<u128>() + size_of::<u64>();
const MAX_PARALLEL_READS: usize = 64;

/// The key ends in the format version, because a ranged read would not see a header.
pub(super) fn format_key(archive: &TombstoneArchive) -> String {
    format!(
        "{ARCHIVES_PREFIX}{:020}-{:016x}.v1",
        archive.sequence, archive.nonce
    )
}

fn compute_checksum(archive: &TombstoneArchive, index: usize, payload: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(payload, archive.nonce ^ index as u64).to_le_bytes()
}

pub(super) fn decode_block(
    archive: &TombstoneArchive,
    index: usize,
    block: &[u8],
) -> Result<Vec<TimelineId>, StoreError> {
    let (payload, _) = (block.split_last_chunk())
        .filter(|(payload, checksum)| compute_checksum(archive, index, payload) == **checksum)
        .ok_or_else(|| {
            StoreError::from_corruption(
                &format_key(archive),
                format!("checksum mismatch in block {index}"),
            )
        })?;
    Ok((payload.as_chunks().0.iter())
        .map(|bytes| u128::from_be_bytes(*bytes).into())
        .collect())
}

/// Returns those of `timelines` that only `archive` can know, by the block that would have them.
pub(super) fn group_by_block(
    catalog: &Catalog,
    archive: &TombstoneArchive,
    timelines: Vec<TimelineId>,
) -> BTreeMap<usize, Vec<TimelineId>> {
    let mut blocks = BTreeMap::<_, Vec<_>>::new();
    for timeline in timelines {
        if catalog.get_timeline(timeline).is_none()
            && !catalog.is_deleted(timeline)
            && let Some(index) = archive.find_block(timeline)
        {
            blocks.entry(index).or_default().push(timeline);
        }
    }
    blocks
}

/// Returns the ids in `content`, which is the whole object of `archive`.
pub(super) fn decode_archive(
    archive: &TombstoneArchive,
    content: &[u8],
) -> Result<Vec<TimelineId>, StoreError> {
    let (mut blocks, mut ids) = (content.chunks(BLOCK_BYTES), Vec::new());
    for index in 0..archive.first_ids.len() {
        ids.extend(decode_block(
            archive,
            index,
            blocks.next().unwrap_or_default(),
        )?);
    }
    Ok(ids)
}

impl RemoteStore {
    /// Returns `catalog` with a tombstone for each of `timelines` that its archive holds. It reads
    /// one block per unknown id, and nothing if there is no archive.
    pub async fn load_tombstones(
        &self,
        catalog: &Catalog,
        timelines: Vec<TimelineId>,
    ) -> Result<Catalog, StoreError> {
        let archived = self.find_archived_timelines(catalog, timelines).await?;
        Ok(catalog.with_archived_tombstones(archived))
    }

    /// Reads and verifies the archive of `catalog`, if it has one.
    pub async fn check_archive(&self, catalog: &Catalog) -> Result<(), StoreError> {
        let Some(archive) = catalog.get_archive() else {
            return Ok(());
        };
        let part = self.read_part(&format_key(archive), None).await?;
        decode_archive(archive, &part.data).map(drop)
    }

    pub(super) async fn find_archived_timelines(
        &self,
        catalog: &Catalog,
        timelines: Vec<TimelineId>,
    ) -> Result<Vec<TimelineId>, StoreError> {
        let Some(archive) = catalog.get_archive() else {
            return Ok(Vec::new());
        };
        let blocks = group_by_block(catalog, archive, timelines);
        let key = &format_key(archive);
        let lookups = stream::iter(blocks).map(|(index, mut timelines)| async move {
            let offset = (index * BLOCK_BYTES) as u64;
            let ids = retry_corrupt_read(|| async {
                let part = self
                    .read_part(key, Some(offset..offset + BLOCK_BYTES as u64))
                    .await?;
                decode_block(archive, index, &part.data)
            })
            .await?;
            timelines.retain(|timeline| ids.binary_search(timeline).is_ok());
            Ok::<_, StoreError>(timelines)
        });
        match lookups
            .buffer_unordered(MAX_PARALLEL_READS)
            .try_concat()
            .await
        {
            // The catalog names the archive, so it is superseded or the answer is wrong.
            Err(error @ StoreError::NotFound { .. }) => {
                Err(StoreError::CatalogUnavailable(error.to_string()))
            }
            result => result,
        }
    }

    /// Stores the successor of the catalog's archive, with its tombstones added. It has no effect
    /// until a batch includes the result.
    pub(super) async fn write_archive(&self, catalog: &Catalog) -> Result<Archival, StoreError> {
        let mut previous = None;
        if let Some(archive) = catalog.get_archive() {
            previous = Some((
                archive.clone(),
                self.read_part(&format_key(archive), None).await?.data,
            ));
        }
        let catalog = catalog.clone();
        let (archival, encoded) = run_blocking(move || {
            let timelines = Vec::from_iter(catalog.iter_tombstones());
            let mut ids = timelines.clone();
            if let Some((archive, content)) = previous {
                ids.extend(decode_archive(&archive, &content)?);
            }
            ids.sort();
            ids.dedup();
            let archive = TombstoneArchive {
                sequence: catalog.get_next_archive_sequence(),
                nonce: rand::random(),
                first_ids: ids
                    .iter()
                    .copied()
                    .step_by(ARCHIVE_BLOCK_ID_COUNT)
                    .collect(),
            };
            let mut encoded = Vec::with_capacity(archive.first_ids.len() * BLOCK_BYTES);
            for (index, block) in ids.chunks(ARCHIVE_BLOCK_ID_COUNT).enumerate() {
                let start = encoded.len();
                encoded.extend(block.iter().flat_map(|id| u128::from(*id).to_be_bytes()));
                encoded.extend(compute_checksum(&archive, index, &encoded[start..]));
            }
            Ok::<_, StoreError>((Archival { archive, timelines }, encoded))
        })
        .await?;
        self.create_object(&format_key(&archival.archive), encoded.into())
            .await?;
        Ok(archival)
    }

    /// Deletes the archives before the predecessor of the catalog's, which serves older readers.
    pub(super) async fn delete_old_archives(&self, catalog: &Catalog) -> Result<(), StoreError> {
        let first_sequence = catalog.get_next_archive_sequence().saturating_sub(2);
        let first_key = format!("{ARCHIVES_PREFIX}{first_sequence:020}");
        let objects = self.list_objects(ARCHIVES_PREFIX).await?;
        let keys = objects.into_iter().map(|object| object.key);
        self.delete_objects(keys.filter(|key| *key < first_key).collect())
            .await
    }
}
