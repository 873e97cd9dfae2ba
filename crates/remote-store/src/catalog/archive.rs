//! The objects of [`TombstoneArchive`]s: blocks of big-endian ids, each followed by its checksum.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use walbroker_catalog::{ARCHIVE_BLOCK_ID_COUNT, Archival, Catalog, TombstoneArchive};
use walbroker_core::TimelineId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::blocking::run_blocking;
use crate::retry::retry_corrupt_read;
use crate::{RemoteStore, StoreError};

const ARCHIVES_PREFIX: &str = "catalog/tombstones/";
pub(super) const BLOCK_BYTES: usize = ARCHIVE_BLOCK_ID_COUNT * size_of::<u128>() + size_of::<u64>();
const MAX_PARALLEL_READS: usize = 64;
/// A pass over an archive holds this many blocks in memory: 4 MiB.
const CHUNK_BLOCK_COUNT: usize = 256;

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

/// Consecutive blocks of an archive.
pub(super) struct ArchiveChunk {
    ids: Vec<TimelineId>,
    pub(super) data: Bytes,
    pub(super) object_bytes: u64,
}

/// Merges a catalog's tombstones into the ids of its archive.
struct ArchiveEncoder {
    /// Has the first ids of the blocks that are encoded.
    archival: Archival,
    /// How many of `archival.timelines` are merged.
    merged_count: usize,
    /// Merged ids that fill no block yet.
    pending_ids: Vec<TimelineId>,
}

impl ArchiveEncoder {
    /// Takes the next ids of the old archive, or `None` at its end. Returns the blocks that they complete.
    fn encode_blocks(&mut self, old_ids: Option<Vec<TimelineId>>) -> Bytes {
        let Archival { archive, timelines } = &mut self.archival;
        let (is_last, old_ids) = (old_ids.is_none(), old_ids.unwrap_or_default());
        let new_ids = &timelines[self.merged_count..];
        let new_ids =
            &new_ids[..new_ids.partition_point(|id| is_last || Some(id) <= old_ids.last())];
        self.merged_count += new_ids.len();
        let ids = &mut self.pending_ids;
        ids.extend(old_ids.iter().merge(new_ids).dedup());
        let id_count = match is_last {
            true => ids.len(),
            false => ids.len() - ids.len() % ARCHIVE_BLOCK_ID_COUNT,
        };
        let mut encoded = Vec::with_capacity(get_max_archive_bytes(id_count) as usize);
        for block in ids[..id_count].chunks(ARCHIVE_BLOCK_ID_COUNT) {
            let (start, index) = (encoded.len(), archive.first_ids.len());
            archive.first_ids.push(block[0]);
            encoded.extend(block.iter().flat_map(|id| u128::from(*id).to_be_bytes()));
            encoded.extend(compute_checksum(archive, index, &encoded[start..]));
        }
        ids.drain(..id_count);
        encoded.into()
    }
}

fn get_max_archive_bytes(id_count: usize) -> u64 {
    (id_count.div_ceil(ARCHIVE_BLOCK_ID_COUNT) * BLOCK_BYTES) as u64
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
        let chunks = self.read_archive_chunks(archive);
        chunks.try_for_each(|_| std::future::ready(Ok(()))).await
    }

    /// Reads and verifies the object of `archive`, from its start to its end.
    pub(super) fn read_archive_chunks(
        &self,
        archive: &TombstoneArchive,
    ) -> impl Stream<Item = Result<ArchiveChunk, StoreError>> {
        let (archive, block_count) = (Arc::new(archive.clone()), archive.first_ids.len());
        stream::iter((0..block_count).step_by(CHUNK_BLOCK_COUNT)).then(move |first_index| {
            let archive = archive.clone();
            let indexes = first_index..block_count.min(first_index + CHUNK_BLOCK_COUNT);
            retry_corrupt_read(move || self.read_archive_chunk(archive.clone(), indexes.clone()))
        })
    }

    async fn read_archive_chunk(
        &self,
        archive: Arc<TombstoneArchive>,
        indexes: Range<usize>,
    ) -> Result<ArchiveChunk, StoreError> {
        let range = (indexes.start * BLOCK_BYTES) as u64..(indexes.end * BLOCK_BYTES) as u64;
        let part = self.read_part(&format_key(&archive), Some(range)).await?;
        run_blocking(move || {
            let (mut blocks, mut ids) = (part.data.chunks(BLOCK_BYTES), Vec::new());
            for index in indexes {
                let block = blocks.next().unwrap_or_default();
                ids.extend(decode_block(&archive, index, block)?);
            }
            Ok(ArchiveChunk {
                ids,
                data: part.data,
                object_bytes: part.object_bytes,
            })
        })
        .await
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
        let archive = TombstoneArchive {
            sequence: catalog.get_next_archive_sequence(),
            nonce: rand::random(),
            first_ids: Vec::new(),
        };
        let (key, head) = (format_key(&archive), catalog.clone());
        let timelines = run_blocking(move || Vec::from_iter(head.iter_tombstones())).await;
        let old_block_count = catalog.get_archive().map_or(0, |old| old.first_ids.len());
        let max_id_count = old_block_count * ARCHIVE_BLOCK_ID_COUNT + timelines.len();
        let encoder = Arc::new(Mutex::new(ArchiveEncoder {
            archival: Archival { archive, timelines },
            merged_count: 0,
            pending_ids: Vec::new(),
        }));
        let old_chunks = match catalog.get_archive() {
            Some(old) => self.read_archive_chunks(old).boxed(),
            None => stream::empty().boxed(),
        };
        let chunks = (old_chunks.map_ok(|chunk| Some(chunk.ids)))
            .chain(stream::iter([Ok(None)]))
            .and_then(|old_ids| {
                let encoder = encoder.clone();
                run_blocking(move || Ok(encoder.lock().encode_blocks(old_ids)))
            });
        let max_bytes = get_max_archive_bytes(max_id_count);
        self.upload_stream(&key, max_bytes, chunks.boxed()).await?;
        Ok(encoder.lock().archival.clone())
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
