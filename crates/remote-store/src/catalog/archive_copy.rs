//! A log node's copy of the tombstone archive.
//!
//! A bucket that is restored from an earlier backup lacks the archive, and the disks that have
//! recorded its deletions may have been replaced since. The copy also saves a committer one store
//! request for each new timeline.

use std::fs::File;
use std::io::{self, BufReader, ErrorKind, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use walbroker_catalog::{Catalog, TombstoneArchive};
use walbroker_core::{Backoff, TimelineId};
use xxhash_rust::xxh3::Xxh3Default;

use super::archive::{BLOCK_BYTES, decode_block, group_by_block};
use super::{CatalogClient, CatalogFollower};
use crate::StoreError;
use crate::blocking::run_blocking;
use crate::envelope::Envelope;

/// The body is the [`TombstoneArchive`] and the content of its object.
const ENVELOPE: Envelope = Envelope {
    magic: *b"WBTA",
    version: 1,
};
const ENVELOPE_PREFIX_BYTES: u64 = 8;
/// A stalled disk must not stop the commits of the fleet.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(250);
const FILE_NAME: &str = "tombstones";
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(60));

impl CatalogClient {
    /// Keeps a copy of the catalog's archive in the cache `directory`, until it is cancelled.
    pub async fn maintain_archive_copy(self, directory: PathBuf) {
        let (mut catalogs, mut backoff) = (self.subscribe(), RETRY_BACKOFF);
        let path = directory.join(FILE_NAME);
        let read = run_blocking(move || read_copy(&directory, drop));
        let mut copied = read.await.ok().flatten();
        loop {
            let archive = catalogs.borrow_and_update().get_archive().cloned();
            let Some(archive) = archive.filter(|archive| copied.as_ref() != Some(archive)) else {
                match catalogs.changed().await {
                    Ok(()) => continue,
                    Err(_) => return,
                }
            };
            match self.copy_archive(&archive, &path).await {
                Ok(()) => (copied, backoff) = (Some(archive), RETRY_BACKOFF),
                Err(error) => {
                    tracing::warn!(%error, "cannot copy the tombstone archive");
                    // A full disk needs the space for its log.
                    let temporary_path = path.with_extension("tmp");
                    _ = run_blocking(move || std::fs::remove_file(temporary_path)).await;
                    tokio::time::sleep(backoff.next_delay()).await;
                }
            }
        }
    }

    async fn copy_archive(
        &self,
        archive: &TombstoneArchive,
        path: &Path,
    ) -> Result<(), StoreError> {
        let to_error = |cause| StoreError::Io {
            path: path.to_owned(),
            cause,
        };
        let mut chunks = pin!(self.get_store().read_archive_chunks(archive));
        let mut next_chunk = chunks.try_next().await?;
        let content_bytes = next_chunk.as_ref().map_or(0, |chunk| chunk.object_bytes);
        let header = postcard::to_extend(&(archive, content_bytes), ENVELOPE.encode_prefix());
        let (header, copy_path) = (header.expect("the header is serializable"), path.to_owned());
        let creation = run_blocking(move || CopyWriter::create(copy_path)?.append_data(&header));
        let mut writer = creation.await.map_err(to_error)?;
        while let Some(chunk) = next_chunk {
            let write = run_blocking(move || writer.append_data(&chunk.data));
            writer = write.await.map_err(to_error)?;
            next_chunk = chunks.try_next().await?;
        }
        (run_blocking(move || writer.replace_copy()).await).map_err(to_error)
    }
}

/// Writes an [`ENVELOPE`] in pieces, to a temporary file beside `path`.
struct CopyWriter {
    path: PathBuf,
    file: File,
    hasher: Xxh3Default,
}

impl CopyWriter {
    fn create(path: PathBuf) -> io::Result<Self> {
        path.parent().map_or(Ok(()), std::fs::create_dir_all)?;
        let (file, hasher) = (
            File::create(path.with_extension("tmp"))?,
            Xxh3Default::new(),
        );
        Ok(Self { path, file, hasher })
    }

    /// It syncs each piece, so that the log's syncs on the same disk wait for no more than one.
    fn append_data(mut self, data: &[u8]) -> io::Result<Self> {
        self.hasher.update(data);
        self.file.write_all(data)?;
        self.file.sync_data()?;
        Ok(self)
    }

    fn replace_copy(self) -> io::Result<()> {
        let checksum = self.hasher.digest().to_le_bytes();
        let path = self.append_data(&checksum)?.path;
        std::fs::rename(path.with_extension("tmp"), path)
    }
}

impl CatalogFollower {
    /// Returns those of `timelines` that the archive of `catalog` holds, or `None` unless this process
    /// has an intact copy of it.
    pub(super) async fn find_copied_tombstones(
        &self,
        catalog: &Arc<Catalog>,
        timelines: &[TimelineId],
    ) -> Option<Vec<TimelineId>> {
        let directory = self
            .cache_directory
            .as_ref()
            .filter(|_| !timelines.is_empty())?;
        // It is held until the read ends, so a stalled disk blocks one thread.
        let guard = self.archive_copy_lock.clone().try_lock_owned().ok()?;
        let (path, catalog, timelines) = (
            directory.join(FILE_NAME),
            catalog.clone(),
            timelines.to_vec(),
        );
        let lookup = run_blocking(move || {
            let _guard = guard;
            search_copy(&path, &catalog, timelines)
        });
        tokio::time::timeout(LOOKUP_TIMEOUT, lookup).await.ok()?
    }
}

/// Each block's checksum covers the archive's nonce and the block's index, so the rest of the file
/// needs no check.
fn search_copy(
    path: &Path,
    catalog: &Catalog,
    timelines: Vec<TimelineId>,
) -> Option<Vec<TimelineId>> {
    let (archive, mut file) = (catalog.get_archive()?, File::open(path).ok()?);
    let header_bytes = postcard::to_extend(archive, Vec::new()).ok()?.len() as u64;
    file.seek(SeekFrom::Start(ENVELOPE_PREFIX_BYTES + header_bytes))
        .ok()?;
    let (content_bytes, _): (u64, _) = postcard::from_io((&mut file, &mut [][..])).ok()?;
    let content_offset = file.stream_position().ok()?;
    let mut archived = Vec::new();
    for (index, timelines) in group_by_block(catalog, archive, timelines) {
        let offset = content_offset + (index * BLOCK_BYTES) as u64;
        file.seek(SeekFrom::Start(offset)).ok()?;
        let block = read_block(&mut file, content_bytes, index).ok()?;
        let ids = decode_block(archive, index, &block).ok()?;
        archived.extend(
            timelines
                .into_iter()
                .filter(|id| ids.binary_search(id).is_ok()),
        );
    }
    Some(archived)
}

/// Reads block `index` of an object of `content_bytes`, at which `reader` is positioned.
fn read_block(reader: &mut impl Read, content_bytes: u64, index: usize) -> io::Result<Vec<u8>> {
    let remaining_bytes = content_bytes.saturating_sub((index * BLOCK_BYTES) as u64);
    let mut block = vec![0; remaining_bytes.min(BLOCK_BYTES as u64) as usize];
    reader.read_exact(&mut block)?;
    Ok(block)
}

/// Returns the ids of the copy in `directory`, if there is one.
pub(super) fn read_archived_timelines(directory: &Path) -> Result<Vec<TimelineId>, StoreError> {
    let mut timelines = Vec::new();
    read_copy(directory, |ids| timelines.extend(ids))?;
    Ok(timelines)
}

/// Verifies each block of the copy in `directory`, and passes its ids to `visit_block`.
fn read_copy(
    directory: &Path,
    mut visit_block: impl FnMut(Vec<TimelineId>),
) -> Result<Option<TombstoneArchive>, StoreError> {
    let path = directory.join(FILE_NAME);
    let to_error = |cause| StoreError::Io {
        path: path.clone(),
        cause,
    };
    let mut reader = match File::open(&path) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(None),
        result => BufReader::new(result.map_err(to_error)?),
    };
    let mut prefix = [0; ENVELOPE_PREFIX_BYTES as usize];
    reader.read_exact(&mut prefix).map_err(to_error)?;
    if prefix[..] != ENVELOPE.encode_prefix() {
        let reason = "wrong magic number or format version";
        return Err(StoreError::from_corruption(FILE_NAME, reason));
    }
    let ((archive, content_bytes), _): ((TombstoneArchive, u64), _) =
        postcard::from_io((&mut reader, &mut [][..]))
            .map_err(|error| StoreError::from_corruption(FILE_NAME, error))?;
    for index in 0..archive.first_ids.len() {
        let block = read_block(&mut reader, content_bytes, index).map_err(to_error)?;
        visit_block(decode_block(&archive, index, &block)?);
    }
    Ok(Some(archive))
}

#[cfg(test)]
mod tests {
    use super::super::archive::format_key;
    use super::*;
    use crate::{CatalogScope, RemoteStore, StoreSettings, initialize_cluster};

    #[tokio::test]
    async fn streamed_copy_has_the_format_of_the_previous_release() {
        let directory = tempfile::tempdir().unwrap();
        let settings = StoreSettings::from_directory(directory.path().join("store"));
        let store = RemoteStore::open(&settings).unwrap();
        initialize_cluster(&store).await.unwrap();
        let client = CatalogClient::open(store.clone(), CatalogScope::All, None);
        let client = client.await.unwrap();
        let ids = Vec::from_iter((0..400_000).map(|id| TimelineId::from(id << 100)));
        let catalog = client.get_catalog().with_archived_tombstones(ids.clone());
        let archive = store.write_archive(&catalog).await.unwrap().archive;
        let path = directory.path().join(FILE_NAME);
        client.copy_archive(&archive, &path).await.unwrap();

        let content = store.read_object(&format_key(&archive)).await.unwrap();
        let expected = ENVELOPE.encode_value(&(&archive, &content.unwrap()[..]));
        assert!(std::fs::read(&path).unwrap() == expected);
        assert!(read_archived_timelines(directory.path()).unwrap() == ids);
        std::fs::write(&path, &expected[..expected.len() - BLOCK_BYTES]).unwrap();
        assert!(read_archived_timelines(directory.path()).is_err());
    }
}
