//! The manifest's entries, each of which describes a change of one timeline, and their merging.
//!
//! A *sequence* of entries is sorted by timeline. Each entry is preceded by its length.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use walbroker_core::{Lsn, TimelineId};

use crate::StoreError;
use crate::block::FileId;
use crate::changes::CapturedTimeline;
use crate::timeline::Location;

/// A file is encoded like its [`FileId`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum StoredLocation {
    Log(u64),
    Run(u64),
    Gap,
}

impl StoredLocation {
    fn from_location(location: Location) -> Self {
        assert!(
            !location.is_buffered(),
            "a checkpoint has copied every buffered extent"
        );
        match location.to_file() {
            Some(FileId::Log(number)) => Self::Log(number),
            Some(FileId::Run(number) | FileId::Manifest(number) | FileId::ManifestCopy(number)) => {
                Self::Run(number)
            }
            None => Self::Gap,
        }
    }

    pub(crate) fn to_file(self) -> Option<FileId> {
        match self {
            Self::Log(number) => Some(FileId::Log(number)),
            Self::Run(number) => Some(FileId::Run(number)),
            Self::Gap => None,
        }
    }
}

/// The location, the payload offset and the length.
pub(crate) type StoredExtent = (StoredLocation, u32, u32);
/// A checkpoint gives most timelines one extent, and merging their entries would mostly allocate.
pub(crate) type StoredExtents = SmallVec<[StoredExtent; 4]>;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Entry<'a> {
    pub(crate) id: TimelineId,
    /// `None` for a deletion.
    #[serde(borrow)]
    pub(crate) update: Option<Update<'a>>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Update<'a> {
    pub(crate) start_lsn: Lsn,
    /// This many bytes from `start_lsn` are where earlier entries have put them.
    pub(crate) unchanged_length: u64,
    /// `None` if it is that of an earlier entry.
    #[serde(borrow, with = "serde_bytes")]
    pub(crate) metadata: Option<&'a [u8]>,
    /// The rest of the timeline.
    pub(crate) extents: StoredExtents,
}

impl<'a> Update<'a> {
    /// Returns the LSN of the first extent.
    fn get_changed_lsn(&self) -> Option<u64> {
        self.start_lsn.0.checked_add(self.unchanged_length)
    }

    /// Returns the update that has the effect of both, or `None` if `later` cannot follow this one.
    fn combine_with(mut self, mut later: Self) -> Option<Self> {
        later.metadata = later.metadata.or(self.metadata);
        let mut lsn = self.get_changed_lsn()?;
        let kept_range = lsn.max(later.start_lsn.0)..later.get_changed_lsn()?;
        if kept_range.is_empty() {
            return Some(later);
        }
        let mut missing_length = kept_range.end - kept_range.start;
        self.extents.retain_mut(|(_, offset, length)| {
            let start = lsn.max(kept_range.start);
            *offset = offset.wrapping_add((start - lsn) as u32);
            lsn = lsn.saturating_add((*length).into());
            *length = lsn.min(kept_range.end).saturating_sub(start) as u32;
            missing_length -= u64::from(*length);
            *length > 0
        });
        self.extents.append(&mut later.extents);
        (missing_length == 0).then_some(Self {
            unchanged_length: kept_range.start - later.start_lsn.0,
            extents: self.extents,
            ..later
        })
    }
}

impl<'a> Entry<'a> {
    /// No extent of `timeline` is in the append buffer.
    pub(crate) fn from_captured(timeline: &'a CapturedTimeline) -> Self {
        let update = timeline.content.as_ref().map(|(start_lsn, suffix)| Update {
            start_lsn: *start_lsn,
            unchanged_length: suffix.start_lsn - *start_lsn,
            metadata: timeline.change.metadata.as_deref(),
            extents: SmallVec::from_iter(suffix.extents.iter().map(|extent| {
                let location = StoredLocation::from_location(extent.location);
                (location, extent.offset, extent.length)
            })),
        });
        Self {
            id: timeline.id,
            update,
        }
    }

    /// Returns the entry that has the effect of `encoded`, which are of one timeline and oldest first.
    pub(crate) fn combine_encoded(encoded: &'a [Bytes]) -> Option<Self> {
        let mut entries = encoded.iter().map(|bytes| postcard::from_bytes(bytes).ok());
        let first: Self = entries.next()??;
        entries.try_fold(first, |earlier, later: Option<Self>| {
            let update = match (earlier.update, later?.update) {
                (Some(earlier), Some(later)) => Some(earlier.combine_with(later)?),
                (_, later) => later,
            };
            Some(Self { update, ..earlier })
        })
    }

    pub(crate) fn append_to_sequence(&self, sequence: &mut Vec<u8>) {
        // The length precedes the entry, and usually takes one byte.
        let start = sequence.len();
        sequence.push(0);
        postcard::to_io(self, &mut *sequence).expect(SERIALIZABLE);
        let mut buffer = [0; MAX_LENGTH_BYTES];
        let length = postcard::to_slice(&(sequence.len() - start - 1), &mut buffer);
        match length.expect(SERIALIZABLE) {
            [byte] => sequence[start] = *byte,
            bytes => drop(sequence.splice(start..=start, bytes.iter().copied())),
        }
    }
}

const MAX_LENGTH_BYTES: usize = 10;
const SERIALIZABLE: &str = "an entry is serializable";

/// Yields a sequence in pieces, whose ends need not be those of entries.
pub(crate) type Pieces<'a> = Box<dyn Iterator<Item = Result<Bytes, StoreError>> + 'a>;

pub(crate) fn to_pieces(sequence: Bytes) -> Pieces<'static> {
    Box::new(std::iter::once(Ok(sequence)))
}

struct SequenceReader<'a> {
    pieces: Pieces<'a>,
    unread: Bytes,
    /// The next entry, encoded. `None` at the end.
    head: Option<(TimelineId, Bytes)>,
}

impl SequenceReader<'_> {
    /// Returns the previous head.
    fn advance_head(&mut self) -> Result<Option<(TimelineId, Bytes)>, StoreError> {
        let previous = self.head.take();
        let (entry, remainder) = loop {
            if let Ok(parts) = postcard::take_from_bytes::<&[u8]>(&self.unread) {
                break parts;
            }
            self.unread = match self.pieces.next().transpose()? {
                Some(piece) if self.unread.is_empty() => piece,
                Some(piece) => [&self.unread[..], &piece].concat().into(),
                None if self.unread.is_empty() => return Ok(previous),
                None => return Err(StoreError::MalformedManifest),
            };
        };
        let id = postcard::from_bytes(entry).ok();
        let id = id.filter(|id| previous.as_ref().is_none_or(|(previous, _)| previous < id));
        let id = id.ok_or(StoreError::MalformedManifest)?;
        let consumed_length = self.unread.len() - remainder.len();
        self.head = Some((id, self.unread.slice_ref(entry)));
        bytes::Buf::advance(&mut self.unread, consumed_length);
        Ok(previous)
    }
}

/// Calls `visit` in id order with the combined entry of each timeline in `sequences`, which are
/// oldest first, and with its encoded inputs.
pub(crate) fn merge_sequences<'a>(
    sequences: impl IntoIterator<Item = Pieces<'a>>,
    mut visit: impl FnMut(Entry, &[Bytes]) -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    let mut readers = Vec::from_iter(sequences.into_iter().map(|pieces| SequenceReader {
        pieces,
        unread: Bytes::new(),
        head: None,
    }));
    for reader in &mut readers {
        reader.advance_head()?;
    }
    let get_id = |reader: &SequenceReader| Some(reader.head.as_ref()?.0);
    let mut encoded = Vec::new();
    while let Some(id) = readers.iter().filter_map(get_id).min() {
        encoded.clear();
        for reader in &mut readers {
            if get_id(reader) == Some(id) {
                encoded.extend(reader.advance_head()?.map(|(_, entry)| entry));
            }
        }
        let entry = Entry::combine_encoded(&encoded).ok_or(StoreError::MalformedManifest)?;
        visit(entry, &encoded)?;
    }
    Ok(())
}
