//! Reads the directory `detached`, to which version 0.5.0 has copied segments that it had not yet
//! compared with the store. No such file is written any more.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::Deserialize;
use walbroker_core::storage::TailId;
use walbroker_core::{
    CatalogVersion, Lsn, NodeId, SegmentIndex, SegmentSize, TermHistory, TimelineId,
};

use crate::blocking::run_blocking;
use crate::envelope::Envelope;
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

/// Describes consecutive complete segments of one replica.
#[derive(Debug, Deserialize)]
pub struct DetachedSegments {
    pub timeline: TimelineId,
    pub segment_size: SegmentSize,
    pub range: Range<Lsn>,
    /// The parts of tail objects that hold `range` below `disk_lsn`.
    tail_parts: Vec<(TailId, Range<u64>)>,
    disk_lsn: Lsn,
    /// The bytes below it are known to be committed.
    pub commit_lsn: Lsn,
    /// The bytes from here on may differ from those of the other replicas.
    pub compared_lsn: Lsn,
    pub history: TermHistory,
    /// From this version on, a catalog lacks the timeline only through its deletion.
    pub catalog_version: CatalogVersion,
}

impl DetachedSegments {
    /// Iterates over the segments in order.
    pub fn iter_segments(&self) -> impl Iterator<Item = SegmentIndex> + use<> {
        let get_index = |lsn| self.segment_size.get_index(lsn).0;
        (get_index(self.range.start)..get_index(self.range.end)).map(SegmentIndex)
    }

    /// Returns the end of the bytes that this file alone proves to be the committed ones.
    pub fn get_proven_lsn(&self) -> Lsn {
        self.commit_lsn.min(self.compared_lsn)
    }
}

/// The start of one index file. The digests that follow are not read.
#[derive(Debug, Deserialize)]
pub struct DetachedFile {
    number: u64,
    pub segments: DetachedSegments,
}

/// The detached segments of one data directory. Only `open` and `remove_file` block.
#[derive(Debug)]
pub struct DetachedFiles {
    directory: PathBuf,
    files: Mutex<BTreeMap<u64, Arc<DetachedFile>>>,
}

fn read_file(path: &Path) -> Result<Vec<u8>, StoreError> {
    fs::read(path).map_err(|cause| StoreError::Io {
        path: path.to_owned(),
        cause,
    })
}

impl DetachedFiles {
    /// Removes data files without an index, which are incomplete. An unreadable index is logged, and stays.
    pub fn open(data_directory: &Path) -> Result<Self, StoreError> {
        let (directory, mut files) = (data_directory.join(DIRECTORY_NAME), BTreeMap::new());
        let paths: Vec<_> = match fs::read_dir(&directory) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            entries => entries
                .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect())
                .map_err(|cause| StoreError::Io {
                    path: directory.clone(),
                    cause,
                })?,
        };
        for path in paths {
            let index_path = path.with_extension("index");
            if path == index_path {
                let decode = |content: Vec<u8>| {
                    INDEX_ENVELOPE.decode_value::<DetachedFile>(&path.to_string_lossy(), &content)
                };
                match read_file(&path).and_then(decode) {
                    Ok(file) => _ = files.insert(file.number, Arc::new(file)),
                    Err(error) => tracing::error!(%error, "ignoring detached segments"),
                }
            } else if matches!(index_path.try_exists(), Ok(false)) {
                fs::remove_file(&path).map_err(|cause| StoreError::Io { path, cause })?;
            }
        }
        let files = Mutex::new(files);
        Ok(Self { directory, files })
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
        self.files.lock().remove(&file.number);
        Ok(())
    }

    /// Returns the remaining files.
    pub fn list_files(&self) -> Vec<Arc<DetachedFile>> {
        self.files.lock().values().cloned().collect()
    }

    /// Returns the size of the log bytes in all files.
    pub fn get_byte_count(&self) -> u64 {
        let files = self.files.lock();
        (files
            .values()
            .map(|file| file.segments.range.end - file.segments.disk_lsn))
        .sum()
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
        let range = segments.segment_size.get_range(segment);
        let offsets =
            (range.start - segments.disk_lsn) as usize..(range.end - segments.disk_lsn) as usize;
        let suffix = run_blocking(move || {
            let content = Bytes::from(read_file(&path)?);
            let data: &[u8] = DATA_ENVELOPE.decode_value(&path.to_string_lossy(), &content)?;
            Ok::<_, StoreError>(content.slice_ref(&data[offsets]))
        })
        .await?;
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

    fn get_paths(&self, file: &DetachedFile) -> [PathBuf; 2] {
        ["index", "data"].map(|extension| {
            self.directory
                .join(format!("{:016x}.{extension}", file.number))
        })
    }
}
