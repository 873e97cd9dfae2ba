//! Rebuilds the index from the manifest and the log, and decides whether the disk is current.

use bytes::Bytes;
use rustc_hash::FxHashMap;
use walbroker_core::Generation;
use walbroker_core::storage::DiskVerification;
use walbroker_core::storage::{StoredState, WriteOperation};

use crate::block::{BLOCK_SIZE, FileId, FileKey, PAYLOAD_SIZE, get_block_range};
use crate::directory::{Directory, ReadRequest, ReadWindow};
use crate::frame::{FrameHeader, decode_operations};
use crate::index::{Index, LogCursor};
use crate::manifest::{
    Boot, Envelope, IDENTITY_NAME, MANIFEST_COPY_NAME, MANIFEST_NAME, Manifest, read_envelope,
};
use crate::marker::Marker;
use crate::{Corruption, Identity, OpenMode, StoreError};

const READAHEAD_BLOCK_COUNT: usize = 512;

/// What [`LogStore::open`](crate::LogStore::open) found.
#[derive(Clone, Debug)]
pub struct Recovery {
    pub state: StoredState,
    pub verification: Verification,
}

/// Whether the disk is known to hold every batch that the store has confirmed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verification {
    /// The state is exactly that after the last confirmed batch.
    Verified,
    /// The state is that after some batch, or empty, except that a timeline may end before a
    /// corrupt byte. If the disk is intact and not an old copy, it includes every confirmed batch.
    Unverified(UnverifiedReason),
}

impl Verification {
    /// Returns whether this open has found damage that no power loss or empty disk explains.
    pub fn has_new_corruption(&self) -> bool {
        match self {
            Self::Unverified(UnverifiedReason::Corrupt(_)) => true,
            Self::Unverified(UnverifiedReason::SequenceMismatch { disk, marker }) => disk < marker,
            _ => false,
        }
    }
}

impl From<&Verification> for DiskVerification {
    fn from(verification: &Verification) -> Self {
        match verification {
            Verification::Verified => Self::Verified,
            Verification::Unverified(UnverifiedReason::MissingMarker) => Self::Rebooted,
            Verification::Unverified(
                UnverifiedReason::IncompleteFrame { .. } | UnverifiedReason::RecordedTornFrame,
            ) => Self::Torn,
            Verification::Unverified(_) => Self::Damaged,
        }
    }
}

/// Why a disk is not known to be current.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnverifiedReason {
    #[error("the data directory has no manifest")]
    EmptyDirectory,
    /// The only reason that leaves the disk intact, unless it is an old copy.
    #[error("the runtime directory has no valid marker")]
    MissingMarker,
    #[error("the disk has generation {disk}, but the marker has generation {marker}")]
    GenerationMismatch {
        disk: Generation,
        marker: Generation,
    },
    #[error("the log ends at sequence {disk}, but the marker has sequence {marker}")]
    SequenceMismatch { disk: u64, marker: u64 },
    #[error(transparent)]
    Corrupt(Corruption),
    /// A torn write, or corruption of a confirmed batch. Without the marker they look the same.
    #[error(
        "the runtime directory has no valid marker, and the last frame {sequence} is torn or corrupt"
    )]
    IncompleteFrame { sequence: u64 },
    #[error(
        "the runtime directory has no valid marker, and the file {name} is a copy, which may be old"
    )]
    CopiedFile { name: String },
    #[error("an interrupted start found the disk empty, damaged or old")]
    InterruptedRecovery,
    #[error("an interrupted start found the last frame torn or corrupt")]
    RecordedTornFrame,
    /// By a read, or by an earlier open.
    #[error("damage was found since the disk's last generation began")]
    RecordedDamage,
}

/// Reads the directory without changing it.
pub(crate) fn recover_index(
    directory: &Directory,
    identity: Identity,
    marker: &Marker,
) -> Result<(Manifest, Verification), StoreError> {
    let mut reason = None;
    extract_corruption(
        read_own_envelope(directory, IDENTITY_NAME, identity),
        &mut reason,
    )?;
    let envelope = read_manifest_envelope(directory, identity, &mut reason)?;
    let manifest = envelope.map(|envelope| Manifest::load(directory, &envelope));
    let Some(mut manifest) = extract_corruption(manifest.transpose(), &mut reason)? else {
        let reason = reason.unwrap_or(UnverifiedReason::EmptyDirectory);
        return Ok((Manifest::default(), Verification::Unverified(reason)));
    };
    let (boot, index) = (manifest.boot, &mut manifest.index);

    let disk = boot.incarnation.generation;
    let damage_flag = directory.read_damage_flag()?;
    let marker_sequence = match (
        reason.or_else(|| find_truncated_file(directory, index)),
        marker.get_position(),
    ) {
        (Some(reason), _) => Err(reason),
        (None, None) if marker.has_damage() => Err(UnverifiedReason::RecordedDamage),
        (None, Some(_)) if damage_flag.is_some() => Err(UnverifiedReason::InterruptedRecovery),
        (None, None) if damage_flag == Some(DiskVerification::Damaged) => {
            Err(UnverifiedReason::InterruptedRecovery)
        }
        (None, None) => Err(match directory.find_copied_file(boot)? {
            Some(name) => UnverifiedReason::CopiedFile { name },
            None => UnverifiedReason::MissingMarker,
        }),
        (None, Some((marker, _))) if marker != disk => {
            Err(UnverifiedReason::GenerationMismatch { disk, marker })
        }
        (None, Some((_, sequence))) => Ok(sequence),
    };
    let mut scanner = Scanner {
        directory,
        window: ReadWindow::default(),
    };
    let reason = match marker_sequence {
        Ok(marker) if scanner.replay_to_marker(index, boot, marker)? => {
            return Ok((manifest, Verification::Verified));
        }
        Ok(marker) => {
            scanner.replay_frames(index, u64::MAX)?;
            UnverifiedReason::SequenceMismatch {
                disk: index.cursor.sequence,
                marker,
            }
        }
        Err(reason) => {
            scanner.replay_frames(index, u64::MAX)?;
            match reason {
                UnverifiedReason::MissingMarker => scanner.classify_log_end(index.cursor)?,
                reason => reason,
            }
        }
    };
    let reason = match reason {
        UnverifiedReason::MissingMarker if damage_flag.is_some() => {
            UnverifiedReason::RecordedTornFrame
        }
        reason => reason,
    };
    let verification = Verification::Unverified(reason);
    // A power loss can tear only the frames that were just replayed. Every older block was synced
    // before a manifest referred to it, and is as trustworthy as on a node that keeps running.
    if DiskVerification::from(&verification) == DiskVerification::Damaged {
        scanner.truncate_corrupt_timelines(index)?;
    }
    Ok((manifest, verification))
}

/// Returns the manifest's own file, or else its copy. That may be older, so it sets `reason`.
fn read_manifest_envelope(
    directory: &Directory,
    identity: Identity,
    reason: &mut Option<UnverifiedReason>,
) -> Result<Option<Envelope>, StoreError> {
    let mut read_file =
        |name| extract_corruption(read_own_envelope(directory, name, identity), reason);
    if let Some(envelope) = read_file(MANIFEST_NAME)? {
        return Ok(Some(envelope));
    }
    let copy = read_file(MANIFEST_COPY_NAME)?;
    if copy.is_some() {
        reason.get_or_insert(UnverifiedReason::Corrupt(Corruption {
            path: directory.path.join(MANIFEST_NAME),
            cause: "the file is missing".into(),
        }));
    }
    Ok(copy)
}

/// Returns `None` if the file `name` does not exist.
fn read_own_envelope(
    directory: &Directory,
    name: &str,
    expected: Identity,
) -> Result<Option<Envelope>, StoreError> {
    match read_envelope(&*directory.file_system, &directory.path.join(name))? {
        Some(envelope) if envelope.identity != expected => Err(StoreError::WrongIdentity {
            path: directory.path.clone(),
            found: envelope.identity,
            expected,
        }),
        envelope => Ok(envelope),
    }
}

/// Treats a corrupt file as absent, and sets `reason`.
fn extract_corruption<T>(
    result: Result<Option<T>, StoreError>,
    reason: &mut Option<UnverifiedReason>,
) -> Result<Option<T>, StoreError> {
    match result {
        Err(StoreError::Corrupt(corruption)) => {
            *reason = Some(UnverifiedReason::Corrupt(corruption));
            Ok(None)
        }
        result => result,
    }
}

/// Returns, for each referenced file, the number of blocks up to the end of its last extent.
fn count_referenced_blocks(index: &Index) -> FxHashMap<FileId, usize> {
    let mut block_counts = FxHashMap::default();
    for extent in index
        .timelines
        .iter_timelines()
        .flat_map(|(_, timeline)| &timeline.extents)
    {
        if let Some(id) = extent.location.to_file() {
            let block_count = block_counts.entry(id).or_default();
            *block_count = get_block_range(&extent.get_offsets()).end.max(*block_count);
        }
    }
    block_counts
}

fn find_truncated_file(directory: &Directory, index: &Index) -> Option<UnverifiedReason> {
    let (id, _) = count_referenced_blocks(index)
        .into_iter()
        .find(|(id, block_count)| {
            directory.get_file_size(*id) < (block_count * BLOCK_SIZE) as u64
        })?;
    let cause = "the file is missing or truncated".into();
    Some(UnverifiedReason::Corrupt(Corruption {
        path: directory.get_path(id),
        cause,
    }))
}

fn build_request(key: FileKey, range: std::ops::Range<usize>) -> ReadRequest {
    ReadRequest {
        key,
        range,
        mode: OpenMode::ReadDirect,
        readahead_block_count: READAHEAD_BLOCK_COUNT,
    }
}

/// Reads files sequentially, and treats invalid blocks as absent.
struct Scanner<'a> {
    directory: &'a Directory,
    window: ReadWindow,
}

impl Scanner<'_> {
    /// Returns whether the log ends where a crash of the marker's process can have left it.
    fn replay_to_marker(
        &mut self,
        index: &mut Index,
        boot: Boot,
        marker: u64,
    ) -> Result<bool, StoreError> {
        self.replay_frames(index, marker)?;
        let mut cursor = index.cursor;
        if cursor.sequence == marker {
            // One batch may have been in flight. It was not confirmed, and is discarded.
            if let Some((header, _)) = self.read_frame(cursor)? {
                cursor.skip_frame(header);
            }
        } else if cursor.sequence < marker || cursor.sequence != boot.sequence {
            // Only the first manifest of a boot is written ahead of the marker.
            return Ok(false);
        }
        Ok(self.read_frame(cursor)?.is_none())
    }

    fn replay_frames(&mut self, index: &mut Index, last_sequence: u64) -> Result<(), StoreError> {
        let mut last_frame_range = 0..0;
        while index.cursor.sequence < last_sequence
            && let Some((header, operations)) = self.read_frame(index.cursor)?
        {
            let operations: Vec<_> = operations.iter().collect();
            let hints = index.check_batch(&operations)?;
            last_frame_range = index.cursor.position..index.cursor.position + header.length;
            index.apply_batch(header, &operations, &hints);
        }
        // The process may have ended between the write and the sync of the last frame.
        for (id, _) in index.cursor.split_range(last_frame_range) {
            self.directory
                .get_read_handle(id, OpenMode::ReadDirect)?
                .sync_data()
                .map_err(|error| {
                    StoreError::from_fatal("sync", &self.directory.get_path(id), error)
                })?;
        }
        Ok(())
    }

    /// Returns [`UnverifiedReason::MissingMarker`] only if no frame was begun at `cursor`.
    fn classify_log_end(&mut self, cursor: LogCursor) -> Result<UnverifiedReason, StoreError> {
        if let Some(corruption) = self.find_log_damage(cursor)? {
            return Ok(UnverifiedReason::Corrupt(corruption));
        }
        let sequence = cursor.sequence + 1;
        if self.directory.read_log_end(cursor)? >= Some(sequence) {
            return Ok(UnverifiedReason::Corrupt(Corruption {
                path: self
                    .directory
                    .get_path(FileId::Log(cursor.get_file_number())),
                cause: format!("frame {sequence} was confirmed, but is not valid"),
            }));
        }
        match self.has_frame_fragment(cursor) {
            Ok(false) => Ok(UnverifiedReason::MissingMarker),
            Ok(true) => Ok(UnverifiedReason::IncompleteFrame { sequence }),
            Err(StoreError::Corrupt(corruption)) => Ok(UnverifiedReason::Corrupt(corruption)),
            Err(error) => Err(error),
        }
    }

    /// Returns whether the block at `cursor` has the next sequence number, would be valid with that
    /// number, or precedes a valid block. Fails with [`StoreError::Corrupt`] if it is unreadable.
    fn has_frame_fragment(&mut self, cursor: LogCursor) -> Result<bool, StoreError> {
        let (id, range) = (cursor.split_range(cursor.position..cursor.position + 1))
            .next()
            .expect("the range is not empty");
        let (key, block_index) = (
            FileKey {
                id,
                salt: cursor.salt,
            },
            range.start / PAYLOAD_SIZE,
        );
        let request = build_request(key, range);
        let block = self.window.read_blocks(self.directory, &request)?;
        let sequence = (cursor.sequence + 1).to_le_bytes();
        let position = cursor.position + PAYLOAD_SIZE as u64;
        Ok(block.starts_with(&sequence)
            || key.is_block_valid(block_index, &[&sequence, &block[sequence.len()..]].concat())
            || (self.read_log(LogCursor { position, ..cursor }, 1)?).is_some())
    }

    /// Returns the evidence that frames after `cursor`, where the valid ones end, were lost.
    ///
    /// A power loss tears only the last frame, because a frame is synced before the next is begun.
    /// It never removes a file: those of a frame and of its successor's start are created first.
    fn find_log_damage(&mut self, cursor: LogCursor) -> Result<Option<Corruption>, StoreError> {
        let directory = self.directory;
        let describe_damage = |id, cause| {
            let path = directory.get_path(id);
            Ok(Some(Corruption { path, cause }))
        };
        let mut next = cursor;
        if let Some(header) = self.read_header(cursor)?
            && header.sequence == cursor.sequence + 1
        {
            next.skip_frame(header);
        }
        for id in (cursor.get_file_number()..=next.get_file_number()).map(FileId::Log) {
            if directory.get_file_size(id) < cursor.file_size {
                return describe_damage(id, "the file is missing or truncated".into());
            }
        }
        let payload_size = cursor.get_file_payload_size();
        for id in directory.list_files() {
            let FileId::Log(number) = id else { continue };
            let positions = next.position.max(number * payload_size)..(number + 1) * payload_size;
            for position in positions.step_by(PAYLOAD_SIZE) {
                // Each frame fills a block. The bound keeps log bytes from passing for a header.
                let max_frame_count = 1 + (position - cursor.position) / PAYLOAD_SIZE as u64;
                if let Some(header) = self.read_header(LogCursor { position, ..cursor })?
                    && (cursor.sequence + 2..=cursor.sequence + max_frame_count)
                        .contains(&header.sequence)
                {
                    let (invalid, valid) = (cursor.sequence + 1, header.sequence);
                    let cause = format!("frame {valid} is valid, but frame {invalid} is not");
                    return describe_damage(id, cause);
                }
            }
        }
        Ok(None)
    }

    fn read_header(&mut self, cursor: LogCursor) -> Result<Option<FrameHeader>, StoreError> {
        let prefix = self.read_log(cursor, FrameHeader::SIZE as u64)?;
        Ok(prefix.and_then(|prefix| FrameHeader::decode(&prefix)))
    }

    /// Returns the frame at `cursor`, or `None` at the end of the log.
    fn read_frame(
        &mut self,
        cursor: LogCursor,
    ) -> Result<Option<(FrameHeader, Vec<WriteOperation>)>, StoreError> {
        let header = self
            .read_header(cursor)?
            .filter(|header| header.sequence == cursor.sequence + 1);
        let Some(header) = header else {
            return Ok(None);
        };
        let frame = self.read_log(cursor, header.length)?;
        Ok(frame.and_then(|frame| Some((header, decode_operations(&frame)?))))
    }

    fn read_log(&mut self, cursor: LogCursor, length: u64) -> Result<Option<Bytes>, StoreError> {
        let mut output = Vec::with_capacity(length as usize);
        for (id, range) in cursor.split_range(cursor.position..cursor.position + length) {
            if !self.try_read_payload(
                FileKey {
                    id,
                    salt: cursor.salt,
                },
                range,
                &mut output,
            )? {
                return Ok(None);
            }
        }
        Ok(Some(output.into()))
    }

    /// Returns false if a block in `range` is missing or invalid.
    fn try_read_payload(
        &mut self,
        key: FileKey,
        range: std::ops::Range<usize>,
        output: &mut Vec<u8>,
    ) -> Result<bool, StoreError> {
        let request = build_request(key, range);
        match self.window.read_payload(self.directory, &request, output) {
            Err(StoreError::Corrupt(_)) => Ok(false),
            result => result.map(|()| true),
        }
    }

    /// Verifies every referenced block, and ends each timeline before its first corrupt byte.
    fn truncate_corrupt_timelines(&mut self, index: &mut Index) -> Result<(), StoreError> {
        let mut invalid_blocks = std::collections::BTreeSet::new();
        let mut output = Vec::new();
        for (id, block_count) in count_referenced_blocks(index) {
            for block_index in 0..block_count {
                let offset = block_index * PAYLOAD_SIZE;
                output.clear();
                if !self.try_read_payload(
                    index.get_file_key(id),
                    offset..offset + 1,
                    &mut output,
                )? {
                    invalid_blocks.insert((id, block_index));
                }
            }
        }
        let mut truncations = Vec::new();
        for (_, state) in index.timelines.iter_timelines() {
            let timeline = state.id;
            truncations.extend(state.extents.iter().find_map(|extent| {
                let id = extent.location.to_file()?;
                let blocks = get_block_range(&extent.get_offsets());
                let (_, block_index) = invalid_blocks.range((id, blocks.start)..(id, blocks.end)).next()?;
                let lsn = extent.lsn + ((block_index * PAYLOAD_SIZE) as u64).saturating_sub(extent.offset.into());
                tracing::warn!(%timeline, %lsn, file = %id, block_index, "truncating at a corrupt block");
                Some(WriteOperation::Truncate { timeline, lsn })
            }));
        }
        for truncation in truncations {
            index.apply_group(&[&truncation], 0, 0..0);
        }
        // A missing file has no extents now, and there is nothing to remove.
        index
            .files
            .retain(|id, _| self.directory.get_file_size(*id) > 0);
        Ok(())
    }
}
