//! A log node's copy of the tombstone archive.
//!
//! A bucket that is restored from an earlier backup lacks the archive, and the disks that have
//! recorded its deletions may have been replaced since. The copy also saves a committer one store
//! request for each new timeline.

use std::fs::File;
use std::io::{ErrorKind, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use walbroker_catalog::{Catalog, TombstoneArchive};
use walbroker_core::{Backoff, TimelineId};

use super::archive::{BLOCK_BYTES, decode_archive, decode_block, format_key, group_by_block};
use super::{CatalogClient, CatalogFollower, replace_file};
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
        let read = run_blocking(move || read_copy(&directory, |archive, _| Ok(archive)));
        let mut copied = read.await.ok().flatten();
        loop {
            let archive = catalogs.borrow_and_update().get_archive().cloned();
            let Some(archive) = archive.filter(|archive| copied.as_ref() != Some(archive)) else {
                match catalogs.changed().await {
                    Ok(()) => continue,
                    Err(_) => return,
                }
            };
            match self.copy_archive(archive.clone(), path.clone()).await {
                Ok(()) => (copied, backoff) = (Some(archive), RETRY_BACKOFF),
                Err(error) => {
                    tracing::warn!(%error, "cannot copy the tombstone archive");
                    tokio::time::sleep(backoff.next_delay()).await;
                }
            }
        }
    }

    async fn copy_archive(
        &self,
        archive: TombstoneArchive,
        path: PathBuf,
    ) -> Result<(), StoreError> {
        let content = self
            .get_store()
            .read_part(&format_key(&archive), None)
            .await?
            .data;
        run_blocking(move || {
            decode_archive(&archive, &content)?;
            let result = replace_file(&path, &ENVELOPE.encode_value(&(archive, &content[..])));
            result.map(drop).map_err(|cause| {
                // A full disk needs the space for its log.
                _ = std::fs::remove_file(path.with_extension("tmp"));
                StoreError::Io { path, cause }
            })
        })
        .await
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
        let offset = (index * BLOCK_BYTES) as u64;
        let mut block =
            vec![0; content_bytes.checked_sub(offset)?.min(BLOCK_BYTES as u64) as usize];
        file.seek(SeekFrom::Start(content_offset + offset)).ok()?;
        file.read_exact(&mut block).ok()?;
        let ids = decode_block(archive, index, &block).ok()?;
        archived.extend(
            timelines
                .into_iter()
                .filter(|id| ids.binary_search(id).is_ok()),
        );
    }
    Some(archived)
}

/// Returns the ids of the copy in `directory`, if there is one.
pub(super) fn read_archived_timelines(directory: &Path) -> Result<Vec<TimelineId>, StoreError> {
    let timelines = read_copy(directory, |archive, content| {
        decode_archive(&archive, content)
    })?;
    Ok(timelines.unwrap_or_default())
}

fn read_copy<T>(
    directory: &Path,
    decode: impl FnOnce(TombstoneArchive, &[u8]) -> Result<T, StoreError>,
) -> Result<Option<T>, StoreError> {
    let path = directory.join(FILE_NAME);
    let encoded = match std::fs::read(&path) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(None),
        result => result.map_err(|cause| StoreError::Io { path, cause })?,
    };
    let (archive, content) = ENVELOPE.decode_value(FILE_NAME, &encoded)?;
    decode(archive, content).map(Some)
}
