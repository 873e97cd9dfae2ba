//! A log node's copy of the tombstone archive.
//!
//! A bucket that is restored from an earlier backup lacks the archive, and the disks that have
//! recorded its deletions may have been replaced since.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use walbroker_catalog::TombstoneArchive;
use walbroker_core::{Backoff, TimelineId};

use super::archive::{decode_archive, format_key};
use super::{CatalogClient, replace_file};
use crate::StoreError;
use crate::blocking::run_blocking;
use crate::envelope::Envelope;

/// The body is the [`TombstoneArchive`] and the content of its object.
const ENVELOPE: Envelope = Envelope {
    magic: *b"WBTA",
    version: 1,
};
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
