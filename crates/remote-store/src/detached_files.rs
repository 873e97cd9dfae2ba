//! The files in which a log node keeps [`DetachedSegments`].
//!
//! `NUMBER.index` is written after `NUMBER.data` and removed before it. It has the digests, so
//! neither a start nor a successful comparison reads the data.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use walbroker_core::detached_segments::DetachedSegments;
use walbroker_core::storage::TailId;
use walbroker_core::store_verification::ObjectDigest;
use walbroker_core::{Lsn, NodeId, SegmentIndex};

use crate::blocking::run_blocking;
use crate::catalog::replace_file;
use crate::envelope::Envelope;
use crate::segments::compute_suffix_digest;
use crate::{RemoteStore, StoreError};

const DIRECTORY_NAME: &str = "detached";
const INDEX_ENVELOPE: Envelope = Envelope {
    magic: *b"WBDI",
    version: 1,
};
const DATA_ENVELOPE: Envelope = Envelope {
    magic: *b"WBDD",
    version: 1,
};

/// The content of one index file.
#[derive(Debug, Serialize, Deserialize)]
pub struct DetachedFile {
    pub number: u64,
    pub segments: DetachedSegments,
    /// Omits a segment that begins in a tail object.
    pub digests: BTreeMap<SegmentIndex, ObjectDigest>,
    /// For each other segment, the first checksum block that is wholly in the data file, and the digest
    /// of the blocks from there on.
    pub suffix_digests: BTreeMap<SegmentIndex, (u32, ObjectDigest)>,
}

impl DetachedFile {
    /// Returns the size of the log bytes in the data file.
    pub fn get_byte_count(&self) -> u64 {
        self.segments.range.end - self.segments.disk_lsn
    }
}

/// The detached segments of one data directory. Only `async` methods and getters do not block.
#[derive(Debug)]
pub struct DetachedFiles {
    directory: PathBuf,
    files: Mutex<BTreeMap<u64, Arc<DetachedFile>>>,
    byte_count: AtomicU64,
}

fn read_file(path: &Path) -> Result<Vec<u8>, StoreError> {
    fs::read(path).map_err(|cause| StoreError::Io {
        path: path.to_owned(),
        cause,
    })
}

impl DetachedFiles {
    /// Removes the remains of interrupted writes. An unreadable index is logged, and left in place.
    pub fn open(data_directory: &Path) -> Result<Self, StoreError> {
        let files = Self {
            directory: data_directory.join(DIRECTORY_NAME),
            files: Mutex::default(),
            byte_count: AtomicU64::default(),
        };
        let paths: Vec<_> = match fs::read_dir(&files.directory) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(files),
            entries => entries
                .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect())
                .map_err(|cause| files.to_error(cause))?,
        };
        for path in paths {
            let index_path = path.with_extension("index");
            if path == index_path {
                let decode = |content: Vec<u8>| {
                    INDEX_ENVELOPE.decode_value(&path.to_string_lossy(), &content)
                };
                match read_file(&path).and_then(decode) {
                    Ok(file) => files.insert_file(file),
                    Err(error) => tracing::error!(%error, "ignoring detached segments"),
                }
            } else if matches!(index_path.try_exists(), Ok(false)) {
                fs::remove_file(&path).map_err(|cause| StoreError::Io { path, cause })?;
            }
        }
        Ok(files)
    }

    /// Durably stores `segments`, whose bytes from `disk_lsn` on are `data`.
    pub fn add_segments(&self, segments: DetachedSegments, data: Bytes) -> Result<(), StoreError> {
        let size = segments.segment_size;
        let (mut digests, mut suffix_digests) = (BTreeMap::new(), BTreeMap::new());
        for segment in segments.iter_segments() {
            match compute_suffix_digest(size, &data[segments.get_disk_offsets(segment)]) {
                (0, digest) => _ = digests.insert(segment, digest),
                suffix_digest => _ = suffix_digests.insert(segment, suffix_digest),
            }
        }
        let file = DetachedFile {
            number: rand::random(),
            digests,
            suffix_digests,
            segments,
        };
        let [index_path, data_path] = self.get_paths(&file);
        let write_files = || {
            replace_file(&data_path, &DATA_ENVELOPE.encode_value(&data))?;
            replace_file(&index_path, &INDEX_ENVELOPE.encode_value(&file))?;
            (self.directory.ancestors().take(2)).try_for_each(|path| File::open(path)?.sync_all())
        };
        if let Err(cause) = write_files() {
            for path in [&index_path, &data_path, &data_path.with_extension("tmp")] {
                _ = fs::remove_file(path);
            }
            return Err(self.to_error(cause));
        }
        self.insert_file(file);
        Ok(())
    }

    /// A file that reappears after a power loss is only compared again, so this needs no sync.
    pub fn remove_file(&self, file: &DetachedFile) -> Result<(), StoreError> {
        for path in self.get_paths(file) {
            match fs::remove_file(&path) {
                Err(cause) if cause.kind() != ErrorKind::NotFound => {
                    return Err(StoreError::Io { path, cause });
                }
                _ => {}
            }
        }
        if self.files.lock().remove(&file.number).is_some() {
            self.byte_count.fetch_sub(file.get_byte_count(), Relaxed);
        }
        Ok(())
    }

    /// Returns the durable files.
    pub fn list_files(&self) -> Vec<Arc<DetachedFile>> {
        self.files.lock().values().cloned().collect()
    }

    /// Returns the size of the log bytes in all files.
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count.load(Relaxed)
    }

    /// Returns whether a detached segment begins in `tail`.
    pub fn has_tail(&self, tail: TailId) -> bool {
        (self.files.lock().values())
            .any(|file| file.segments.tail_parts.iter().any(|part| part.0 == tail))
    }

    /// Returns the bytes of `segment`, whose offloaded part it reads from the tail objects of `node`.
    pub async fn read_segment(
        &self,
        store: &RemoteStore,
        node: NodeId,
        file: &DetachedFile,
        segment: SegmentIndex,
    ) -> Result<Bytes, StoreError> {
        let (segments, [_, path]) = (&file.segments, self.get_paths(file));
        let offsets = segments.get_disk_offsets(segment);
        let suffix = run_blocking(move || {
            let content = Bytes::from(read_file(&path)?);
            let data: &[u8] = DATA_ENVELOPE.decode_value(&path.to_string_lossy(), &content)?;
            Ok::<_, StoreError>(content.slice_ref(&data[offsets]))
        })
        .await?;
        let range = segments.segment_size.get_range(segment);
        let range = range.start..range.end.min(segments.disk_lsn);
        if range.is_empty() {
            return Ok(suffix);
        }
        let reads = (segments.tail_parts.iter())
            .map(|(tail, offsets)| store.read_tail_range(node, *tail, offsets.clone()));
        let prefix = match futures::future::try_join_all(reads).await {
            // The remaining bytes can still be compared with the stored segment.
            Err(StoreError::NotFound { .. } | StoreError::Corrupt { .. }) => {
                store
                    .read_segment_range(segments.timeline, segments.segment_size, range)
                    .await?
            }
            parts => {
                let get_offset = |lsn: Lsn| (lsn - segments.range.start) as usize;
                Bytes::from(parts?.concat()).slice(get_offset(range.start)..get_offset(range.end))
            }
        };
        Ok([prefix, suffix].concat().into())
    }

    fn insert_file(&self, file: DetachedFile) {
        self.byte_count.fetch_add(file.get_byte_count(), Relaxed);
        self.files.lock().insert(file.number, Arc::new(file));
    }

    fn get_paths(&self, file: &DetachedFile) -> [PathBuf; 2] {
        ["index", "data"].map(|extension| {
            self.directory
                .join(format!("{:016x}.{extension}", file.number))
        })
    }

    fn to_error(&self, cause: std::io::Error) -> StoreError {
        let path = self.directory.clone();
        StoreError::Io { path, cause }
    }
}

#[cfg(test)]
mod tests {
    use walbroker_core::Generation;

    use super::*;
    use crate::keys::format_tail_key;
    use crate::{StoreSettings, initialize_cluster};

    #[tokio::test]
    async fn segment_that_begins_in_a_tail_object_is_complete_after_a_restart() {
        let [store_directory, directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let store = RemoteStore::open(&StoreSettings::from_directory(&store_directory)).unwrap();
        initialize_cluster(&store).await.unwrap();
        let data = Bytes::from_iter((0..2048).map(|_| rand::random::<u8>()));
        let (node, timeline) = (NodeId(1), 1.into());
        let tail = TailId {
            generation: Generation(1),
            boot_count: 1,
            sequence: 1,
        };
        let payload = [&[0; 50], &data[..100]].concat().into();
        store
            .put_tail(node, tail, payload, Vec::new())
            .await
            .unwrap();
        let segments = DetachedSegments {
            timeline,
            segment_size: 1024.try_into().unwrap(),
            range: Lsn(1024)..Lsn(3072),
            tail_parts: vec![(tail, 50..150)],
            disk_lsn: Lsn(1124),
            uploaded_lsn: Lsn(3072),
            compared_lsn: Lsn(3072),
            history: Default::default(),
            catalog_version: Default::default(),
        };
        let open_files = || DetachedFiles::open(directory.path()).unwrap();
        open_files()
            .add_segments(segments, data.slice(100..))
            .unwrap();
        fs::write(directory.path().join("detached/1.data"), "interrupted").unwrap();
        let files = open_files();
        assert_eq!((files.get_byte_count(), files.has_tail(tail)), (1948, true));
        let file = &files.list_files()[0];
        let read_segment = |index| files.read_segment(&store, node, file, SegmentIndex(index));
        assert_eq!(read_segment(1).await.unwrap(), data[..1024]);
        assert_eq!(read_segment(2).await.unwrap(), data[1024..]);

        store
            .send_delete(&format_tail_key(node, tail))
            .await
            .unwrap();
        assert!(read_segment(1).await.is_err());
        store
            .upload_segment(timeline, SegmentIndex(1), data.slice(..1024))
            .await
            .unwrap();
        assert_eq!(read_segment(1).await.unwrap(), data[..1024]);
        files.remove_file(file).unwrap();
        assert_eq!((files.get_byte_count(), files.has_tail(tail)), (0, false));
        assert_eq!(fs::read_dir(&files.directory).unwrap().count(), 0);
    }
}
