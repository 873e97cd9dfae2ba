//! The identity file, and the manifest, which is the index as of the last checkpoint.
//!
//! The manifest's own file has the recent [entries](crate::manifest_entry), and lists the
//! [parts](crate::manifest_parts) that have the others. At format level 1 it has no parts.

use std::cell::OnceCell;
use std::path::Path;
use std::{fmt, io};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use walbroker_core::progress::Incarnation;
use walbroker_core::{ClusterId, FormatLevel, Lsn, NodeId, TimelineId};

use crate::block::{BLOCK_SIZE, FileId};
use crate::directory::Directory;
use crate::index::{Index, LogCursor};
use crate::manifest_entry::{Entry, StoredExtents, Update, merge_sequences, to_pieces};
use crate::manifest_parts::Part;
use crate::timeline::{FileState, Location, Timeline};
use crate::{Corruption, FileSystem, OsFileSystem, StoreError};

pub(crate) const IDENTITY_NAME: &str = "identity";
pub(crate) const MANIFEST_NAME: &str = "manifest";
/// Written after each manifest. It is older after a crash in between, or after version 0.6.0 has run.
pub(crate) const MANIFEST_COPY_NAME: &str = "manifest.copy";
const MAGIC: &[u8; 8] = b"WALBSTOR";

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
            Ok(Some(envelope)) => return Ok(Some(envelope.identity)),
            Ok(None) | Err(StoreError::Corrupt(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(None)
}

pub(crate) fn append_value(content: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, content).expect("manifest values are serializable")
}

/// The content of a file that is replaced as a whole.
pub(crate) struct Envelope {
    /// That of the manifest covers the whole directory.
    pub(crate) level: FormatLevel,
    pub(crate) identity: Identity,
    pub(crate) body: Bytes,
}

/// Surrounds the bytes that `append_body` adds with `level`, `identity` and a checksum.
pub(crate) fn encode_envelope(
    level: FormatLevel,
    identity: Identity,
    append_body: impl FnOnce(Vec<u8>) -> Vec<u8>,
) -> Vec<u8> {
    let prefix = [&MAGIC[..], &level.0.to_le_bytes()].concat();
    let mut content = append_body(append_value(prefix, &identity));
    content.extend(crc_fast::crc32_iscsi(&content).to_le_bytes());
    content
}

/// Returns `None` if the file does not exist.
pub(crate) fn read_envelope(
    file_system: &dyn FileSystem,
    path: &Path,
) -> Result<Option<Envelope>, StoreError> {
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
    let level = FormatLevel(version);
    if !level.is_supported() {
        return Err(StoreError::UnsupportedVersion {
            path: path.into(),
            version,
        });
    }
    let (identity, body) = postcard::take_from_bytes(remainder)
        .map_err(|error| StoreError::from_corruption(path, error))?;
    let body = content.slice_ref(body);
    Ok(Some(Envelope {
        level,
        identity,
        body,
    }))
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

/// A whole timeline at format level 1.
#[derive(Serialize, Deserialize)]
struct PositionalEntry<'a> {
    id: TimelineId,
    start_lsn: Lsn,
    #[serde(with = "serde_bytes")]
    metadata: &'a [u8],
    extents: StoredExtents,
}

/// Returns the manifest's own file. `index` needs no timelines. At level 1, it has no parts.
pub(crate) fn encode_manifest(
    level: FormatLevel,
    identity: Identity,
    boot: Boot,
    index: &Index,
    recent_entries: &Bytes,
) -> Result<Vec<u8>, StoreError> {
    let header = ManifestHeader {
        boot,
        cursor: index.cursor,
        node_metadata: index.node_metadata.clone(),
        files: index.files.iter().map(|(id, file)| (*id, *file)).collect(),
    };
    let mut body = append_value(Vec::new(), &header);
    if level > FormatLevel::POSITIONAL {
        body = append_value(body, &index.manifest_parts);
        body.extend_from_slice(recent_entries);
    } else {
        merge_sequences([to_pieces(recent_entries.clone())], |entry, _| {
            let entry = to_positional(entry).ok_or(StoreError::MalformedManifest)?;
            body = append_value(std::mem::take(&mut body), &entry);
            Ok(())
        })?;
    }
    Ok(encode_envelope(level, identity, |prefix| {
        [prefix, body].concat()
    }))
}

/// Returns `None` unless `entry` describes a whole timeline.
fn to_positional(entry: Entry) -> Option<PositionalEntry> {
    let update = entry.update.filter(|update| update.unchanged_length == 0)?;
    Some(PositionalEntry {
        id: entry.id,
        start_lsn: update.start_lsn,
        metadata: update.metadata?,
        extents: update.extents,
    })
}

/// Returns the sequence of entries for the timelines of a level 1 manifest.
fn convert_positional(mut body: &[u8]) -> Option<Bytes> {
    let mut sequence = Vec::with_capacity(body.len());
    while !body.is_empty() {
        let entry: PositionalEntry;
        (entry, body) = postcard::take_from_bytes(body).ok()?;
        let update = Some(Update {
            start_lsn: entry.start_lsn,
            unchanged_length: 0,
            metadata: Some(entry.metadata),
            extents: entry.extents,
        });
        let id = entry.id;
        Entry { id, update }.append_to_sequence(&mut sequence);
    }
    Some(sequence.into())
}

/// A manifest as a start has loaded it.
#[derive(Default)]
pub(crate) struct Manifest {
    pub(crate) level: FormatLevel,
    pub(crate) boot: Boot,
    pub(crate) index: Index,
    /// The metadata of the timeline in each slot of `index`.
    pub(crate) metadata: Vec<Bytes>,
    pub(crate) recent_entries: Bytes,
    /// The damage of a part that its copy has restored.
    pub(crate) corruption: Option<Corruption>,
}

impl Manifest {
    /// Reads the parts that `envelope` lists, and builds the index from all entries.
    pub(crate) fn load(directory: &Directory, envelope: &Envelope) -> Result<Self, StoreError> {
        let mut manifest = Self::decode(envelope).ok_or(StoreError::MalformedManifest)?;
        let parts = manifest.index.manifest_parts.clone();
        let corruption = OnceCell::new();
        let sequences = parts
            .iter()
            .map(|part| part.restore_pieces(directory, &corruption));
        let recent_entries = to_pieces(manifest.recent_entries.clone());
        merge_sequences(sequences.chain([recent_entries]), |entry, encoded| {
            let is_added =
                entry.update.is_none() || manifest.add_timeline(entry, encoded).is_some();
            is_added.then_some(()).ok_or(StoreError::MalformedManifest)
        })?;
        manifest.index.timelines.finish_loading();
        manifest.corruption = corruption.into_inner();
        Ok(manifest)
    }

    fn decode(envelope: &Envelope) -> Option<Self> {
        let (header, body) = postcard::take_from_bytes::<ManifestHeader>(&envelope.body).ok()?;
        let (manifest_parts, recent_entries) = if envelope.level > FormatLevel::POSITIONAL {
            let (parts, entries) = postcard::take_from_bytes::<Vec<Part>>(body).ok()?;
            (parts, envelope.body.slice_ref(entries))
        } else {
            (Vec::new(), convert_positional(body)?)
        };
        let is_addressable = |&(id, _): &(FileId, _)| Location::from_file(id).to_file() == Some(id);
        let is_valid =
            header.cursor.file_size >= BLOCK_SIZE as u64 && header.files.iter().all(is_addressable);
        is_valid.then(|| Self {
            level: envelope.level,
            boot: header.boot,
            index: Index {
                cursor: header.cursor,
                node_metadata: header.node_metadata,
                files: header.files.into_iter().collect(),
                manifest_parts,
                ..Index::default()
            },
            metadata: Vec::new(),
            recent_entries,
            corruption: None,
        })
    }

    /// `entry` borrows from one of `encoded`. Returns `None` if it is malformed.
    fn add_timeline(&mut self, entry: Entry, encoded: &[Bytes]) -> Option<()> {
        let (entry, index) = (to_positional(entry)?, &mut self.index);
        let timeline = Timeline::new(entry.id, entry.start_lsn, entry.extents.len());
        let slot = index.timelines.load_timeline(timeline);
        for (location, offset, length) in entry.extents {
            let Some(file) = location.to_file() else {
                let timeline = index.timelines.get_timeline_mut(slot);
                timeline.end_lsn.0.checked_add(length.into())?;
                timeline.append_gap(length.into());
                continue;
            };
            if length == 0 || u64::from(offset.checked_add(length)?) > index.files.get(&file)?.size
            {
                return None;
            }
            let timeline = index.timelines.get_timeline_mut(slot);
            timeline.append_extent(file, offset, length, &mut index.files);
            index.timelines.record_extent(slot, file);
            index.live_bytes += u64::from(length);
        }
        let address = entry.metadata.as_ptr();
        let source = encoded
            .iter()
            .find(|bytes| bytes.as_ptr_range().contains(&address));
        let metadata = source.map(|bytes| bytes.slice_ref(entry.metadata));
        self.metadata.push(metadata.unwrap_or_default());
        Some(())
    }
}
