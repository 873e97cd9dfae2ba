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
            // The node deletes a tail object once the store has its bytes elsewhere.
            Err(StoreError::NotFound { .. } | StoreError::Corrupt { .. }) => {
                let partials = store.get_partials(segments.timeline, segments.segment_size);
                partials.read_range(range).await?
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

#[cfg(test)]
mod tests {
    use walbroker_core::Generation;

    use super::*;
    use crate::blocks::encode_blocks;
    use crate::keys::format_tail_key;
    use crate::{StoreSettings, initialize_cluster};

    #[tokio::test]
    async fn segment_that_begins_in_a_tail_object_is_complete_before_and_after_its_deletion() {
        let [store_directory, directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let store = RemoteStore::open(&StoreSettings::from_directory(&store_directory)).unwrap();
        initialize_cluster(&store).await.unwrap();
        let data = Bytes::from_iter((0..2048).map(|_| rand::random::<u8>()));
        let (node, timeline, size) = (
            NodeId(1),
            TimelineId::from(1),
            SegmentSize::try_from(1024).unwrap(),
        );
        let tail = TailId {
            generation: Generation(1),
            boot_count: 1,
            sequence: 1,
        };
        let key = format_tail_key(node, tail);
        let object = encode_blocks(&key, &[&[0; 50], &data[..100]].concat());
        store.create_object(&key, object.into()).await.unwrap();
        // The fields of `DetachedFile`, as version 0.5.0 has written them.
        let index = (
            (0u64, timeline, size, Lsn(1024)..Lsn(3072)),
            (vec![(tail, 50u64..150)], Lsn(1124), Lsn(3072), Lsn(3072)),
            (TermHistory::default(), CatalogVersion(0)),
        );
        let path = directory.path().join("detached/0000000000000000");
        fs::create_dir(path.parent().unwrap()).unwrap();
        fs::write(
            path.with_extension("index"),
            INDEX_ENVELOPE.encode_value(&index),
        )
        .unwrap();
        fs::write(
            path.with_extension("data"),
            DATA_ENVELOPE.encode_value(&&data[100..]),
        )
        .unwrap();
        fs::write(directory.path().join("detached/1.data"), "interrupted").unwrap();
        let files = DetachedFiles::open(directory.path()).unwrap();
        assert_eq!(files.get_byte_count(), 1948);
        let file = &files.list_files()[0];
        let read_segment = |index| files.read_segment(&store, node, file, SegmentIndex(index));
        assert_eq!(read_segment(1).await.unwrap(), data[..1024]);
        assert_eq!(read_segment(2).await.unwrap(), data[1024..]);

        store.send_delete(&key).await.unwrap();
        assert!(read_segment(1).await.is_err());
        let partials = store.get_partials(timeline, size);
        partials
            .store_range(Lsn(1024), data.slice(..200))
            .await
            .unwrap();
        assert_eq!(read_segment(1).await.unwrap(), data[..1024]);
        store
            .upload_segment(timeline, SegmentIndex(1), data.slice(..1024))
            .await
            .unwrap();
        walbroker_core::partial_segments::sweep_partials(&partials, Lsn(0))
            .await
            .unwrap();
        assert_eq!(read_segment(1).await.unwrap(), data[..1024]);
        files.remove_file(file).unwrap();
        assert_eq!(fs::read_dir(&files.directory).unwrap().count(), 0);
    }
}
