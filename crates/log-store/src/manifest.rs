//! The identity file, and the manifest, which is the index as of the last checkpoint.

use std::path::Path;
use std::{fmt, io};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use walbroker_core::progress::Incarnation;
use walbroker_core::{ClusterId, Lsn, NodeId, TimelineId};

use crate::block::{BLOCK_SIZE, FileId};
use crate::index::{Index, LogCursor};
use crate::timeline::{FileState, Location, Timeline};
use crate::{FileSystem, OsFileSystem, StoreError};

pub(crate) const IDENTITY_NAME: &str = "identity";
pub(crate) const MANIFEST_NAME: &str = "manifest";
const MAGIC: &[u8; 8] = b"WALBSTOR";
/// Covers every file of the data directory.
const FORMAT_VERSION: u32 = 1;

/// The owner of a data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub cluster: ClusterId,
    pub node: NodeId,
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "node {} of cluster {}", self.node, self.cluster)
    }
}

/// Returns the owner of `data_directory`, or `None` if no intact file names one.
pub fn read_identity(data_directory: &Path) -> Result<Option<Identity>, StoreError> {
    for name in [IDENTITY_NAME, MANIFEST_NAME] {
        match read_envelope(&OsFileSystem, &data_directory.join(name)) {
            Ok(Some((identity, _))) => return Ok(Some(identity)),
            Ok(None) | Err(StoreError::Corrupt(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(None)
}

pub(crate) fn append_value(content: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, content).expect("manifest values are serializable")
}

/// Surrounds the bytes that `append_body` adds with a version, `identity` and a checksum.
pub(crate) fn encode_envelope(
    identity: Identity,
    append_body: impl FnOnce(Vec<u8>) -> Vec<u8>,
) -> Vec<u8> {
    let prefix = [&MAGIC[..], &FORMAT_VERSION.to_le_bytes()].concat();
    let mut content = append_body(append_value(prefix, &identity));
    content.extend(crc_fast::crc32_iscsi(&content).to_le_bytes());
    content
}

/// Returns the identity and the body of a file, or `None` if it does not exist.
pub(crate) fn read_envelope(
    file_system: &dyn FileSystem,
    path: &Path,
) -> Result<Option<(Identity, Bytes)>, StoreError> {
    let content = match file_system.read_file(path) {
        Ok(content) => Bytes::from(content),
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        Err(error) => return Err(StoreError::from_read(path, error)),
    };
    let (version, remainder) = content
        .split_last_chunk()
        .filter(|(covered, checksum)| crc_fast::crc32_iscsi(covered).to_le_bytes() == **checksum)
        .and_then(|(covered, _)| covered.strip_prefix(MAGIC)?.split_first_chunk())
        .ok_or_else(|| StoreError::from_corruption(path, "checksum mismatch"))?;
    let version = u32::from_le_bytes(*version);
    if version != FORMAT_VERSION {
        return Err(StoreError::UnsupportedVersion {
            path: path.into(),
            version,
        });
    }
    let (identity, body) = postcard::take_from_bytes(remainder)
        .map_err(|error| StoreError::from_corruption(path, error))?;
    Ok(Some((identity, content.slice_ref(body))))
}

/// One period in which a process writes to the store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Boot {
    pub(crate) incarnation: Incarnation,
    /// The sequence number that precedes the first frame of this boot.
    pub(crate) sequence: u64,
}

#[derive(Serialize, Deserialize)]
struct ManifestHeader {
    boot: Boot,
    cursor: LogCursor,
    node_metadata: Option<Bytes>,
    files: Vec<(FileId, FileState)>,
}

#[derive(Serialize, Deserialize)]
struct TimelineEntry<'a> {
    id: TimelineId,
    start_lsn: Lsn,
    metadata: &'a [u8],
    /// The file, payload offset and length of each extent.
    extents: Vec<(FileId, u32, u32)>,
}

/// Appends the body of a manifest to `content`. Every extent of `index` is in a file.
pub(crate) fn append_manifest(content: Vec<u8>, boot: Boot, index: &Index) -> Vec<u8> {
    let header = ManifestHeader {
        boot,
        cursor: index.cursor,
        node_metadata: index.node_metadata.clone(),
        files: index.files.iter().map(|(id, file)| (*id, *file)).collect(),
    };
    let mut content = append_value(content, &header);
    for (id, timeline) in index.sort_timelines() {
        let extents = timeline.extents.iter().map(|extent| match extent.location {
            Location::File(file) => (file, extent.offset, extent.length),
            location => unreachable!("checkpoint left an extent of timeline {id} in {location:?}"),
        });
        let entry = TimelineEntry {
            id,
            start_lsn: timeline.start_lsn,
            metadata: &timeline.metadata,
            extents: extents.collect(),
        };
        content = append_value(content, &entry);
    }
    content
}

/// Returns `None` if `body` is malformed.
pub(crate) fn decode_manifest(body: &[u8]) -> Option<(Boot, Index)> {
    let (header, mut body) = postcard::take_from_bytes::<ManifestHeader>(body).ok()?;
    let mut index = Index {
        cursor: header.cursor,
        node_metadata: header.node_metadata,
        files: header.files.into_iter().collect(),
        ..Index::default()
    };
    while !body.is_empty() {
        let entry: TimelineEntry;
        (entry, body) = postcard::take_from_bytes(body).ok()?;
        let mut timeline = Timeline {
            start_lsn: entry.start_lsn,
            end_lsn: entry.start_lsn,
            metadata: entry.metadata.to_vec(),
            extents: Vec::with_capacity(entry.extents.len()),
            ..Timeline::default()
        };
        for (file, offset, length) in entry.extents {
            if length == 0 || u64::from(offset.checked_add(length)?) > index.files.get(&file)?.size
            {
                return None;
            }
            timeline.append_extent(Location::File(file), offset, length, &mut index.files);
        }
        index.live_bytes += timeline.end_lsn - timeline.start_lsn;
        index.timelines.insert(entry.id, timeline);
    }
    (index.cursor.file_size >= BLOCK_SIZE as u64).then_some((header.boot, index))
}
