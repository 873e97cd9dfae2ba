//! The state of all timelines after some batch, and the location of their bytes. It does no I/O.

use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use walbroker_core::prefetch::prefetch_object;
use walbroker_core::storage::{StoredState, StoredTimeline, WriteOperation};
use walbroker_core::{Lsn, TimelineId};

use crate::StoreError;
use crate::append_buffer::{AppendBuffer, MAX_RECORD_SIZE};
use crate::block::{BLOCK_SIZE, FileId, FileKey, PAYLOAD_SIZE};
use crate::frame::{FrameHeader, get_appended_data, iter_appended_data};
use crate::timeline::{Copier, Extent, FileState, FileTable, Location, Timeline};

/// From this length, a timeline's appends in one batch are *large*, and may be read from the log
/// instead of a buffer.
const MIN_IN_PLACE_LENGTH: u64 = 4096;
/// Large appends are buffered too while they are less than this fraction of the recent log. A few
/// would keep a whole file from being recycled, until each was read back and copied.
const IN_PLACE_DIVISOR: u64 = 4;

/// The end of the log, which is one stream of payload bytes over files of equal size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct LogCursor {
    pub(crate) salt: u64,
    pub(crate) file_size: u64,
    /// The offset of the next frame in the stream.
    pub(crate) position: u64,
    /// The sequence number of the last frame.
    pub(crate) sequence: u64,
}

impl Default for LogCursor {
    fn default() -> Self {
        Self {
            salt: 0,
            file_size: BLOCK_SIZE as u64,
            position: 0,
            sequence: 0,
        }
    }
}

impl LogCursor {
    pub(crate) fn get_file_payload_size(&self) -> u64 {
        self.file_size / BLOCK_SIZE as u64 * PAYLOAD_SIZE as u64
    }

    /// Returns the number of the file in which the next frame starts.
    pub(crate) fn get_file_number(&self) -> u64 {
        self.position / self.get_file_payload_size()
    }

    /// Returns whether no later frame is written to the file.
    pub(crate) fn is_sealed(&self, id: FileId) -> bool {
        !matches!(id, FileId::Log(number) if number >= self.get_file_number())
    }

    /// Splits a range of the stream into ranges of payload offsets in files.
    pub(crate) fn split_range(
        self,
        mut range: Range<u64>,
    ) -> impl Iterator<Item = (FileId, Range<usize>)> {
        let payload_size = self.get_file_payload_size();
        std::iter::from_fn(move || {
            let (number, offset) = (range.start / payload_size, range.start % payload_size);
            let length = (range.end - range.start).min(payload_size - offset);
            range.start += length;
            (length > 0).then_some((
                FileId::Log(number),
                offset as usize..(offset + length) as usize,
            ))
        })
    }

    pub(crate) fn skip_frame(&mut self, header: FrameHeader) {
        self.position += header.length.next_multiple_of(PAYLOAD_SIZE as u64);
        self.sequence = header.sequence;
    }
}

/// The extents of one timeline that the compactor copies.
pub(crate) struct Selection {
    pub(crate) timeline: TimelineId,
    pub(crate) extents: Vec<Extent>,
}

/// Collects the first `remaining_bytes` of the selected locations.
pub(crate) struct Selector<Predicate> {
    is_selected: Predicate,
    remaining_bytes: u64,
    pub(crate) selections: Vec<Selection>,
}

impl<Predicate: Fn(Location) -> bool> Selector<Predicate> {
    pub(crate) fn new(is_selected: Predicate, max_bytes: u64) -> Self {
        Self {
            is_selected,
            remaining_bytes: max_bytes,
            selections: Vec::new(),
        }
    }

    /// Ignores the timeline's tail. Breaks once the limit is reached.
    pub(crate) fn select_extents(
        &mut self,
        id: TimelineId,
        timeline: &Timeline,
    ) -> ControlFlow<()> {
        let extents: Vec<_> = (timeline.extents.iter())
            .filter(|extent| (self.is_selected)(extent.location))
            .map_while(|extent| {
                let extent =
                    extent.intersect_range(extent.lsn..extent.lsn + self.remaining_bytes)?;
                self.remaining_bytes -= u64::from(extent.length);
                Some(extent)
            })
            .collect();
        if !extents.is_empty() {
            self.selections.push(Selection {
                timeline: id,
                extents,
            });
        }
        match self.remaining_bytes {
            0 => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        }
    }
}

/// The timelines of the snapshot in progress. Each is captured before its next change.
#[derive(Debug, Default)]
pub(crate) struct Capture {
    snapshot_number: u32,
    timelines: Vec<(TimelineId, Timeline)>,
}

impl Capture {
    fn add_timeline(&mut self, id: TimelineId, timeline: &mut Timeline) {
        if timeline.snapshot_number != self.snapshot_number {
            timeline.snapshot_number = self.snapshot_number;
            // Later appends must not extend an extent in the snapshot's part of the buffer.
            timeline.seal_tail();
            timeline.begin_relocation(Copier::Checkpoint);
            self.timelines.push((id, timeline.clone()));
        }
    }
}

/// Durable run files, and the copies that they contain.
#[derive(Default)]
pub(crate) struct Relocation {
    pub(crate) copier: Copier,
    pub(crate) files: Vec<(FileId, FileState)>,
    pub(crate) extents: Vec<(TimelineId, Extent)>,
}

#[derive(Debug, Default)]
pub(crate) struct Index {
    pub(crate) cursor: LogCursor,
    pub(crate) node_metadata: Option<Bytes>,
    pub(crate) timelines: FxHashMap<TimelineId, Timeline>,
    pub(crate) files: FileTable,
    /// The total length of all timelines.
    pub(crate) live_bytes: u64,
    pub(crate) buffer: AppendBuffer,
    pub(crate) capture: Capture,
    /// How many bytes of large appends may be buffered. Negative while they dominate the log.
    pub(crate) buffer_allowance: i64,
    /// Whether a timeline was deleted since the last pass of [`crate::erasure`] began.
    pub(crate) has_deletion: bool,
}

fn are_appends_to_one_timeline(left: &&WriteOperation, right: &&WriteOperation) -> bool {
    use WriteOperation::Append;
    matches!((left, right), (Append { timeline: left, .. }, Append { timeline: right, .. }) if left == right)
}

impl Index {
    /// Checks the preconditions of `operations`, which are grouped by timeline.
    pub(crate) fn check_batch(&self, operations: &[&WriteOperation]) -> Result<(), StoreError> {
        for group in
            operations.chunk_by(|left, right| left.get_timeline_id() == right.get_timeline_id())
        {
            let Some(id) = group[0].get_timeline_id() else {
                continue;
            };
            let range = self.timelines.get(&id).map(|timeline| {
                // For `apply_batch`.
                prefetch_object(timeline);
                timeline.start_lsn..timeline.end_lsn
            });
            group
                .iter()
                .try_fold(range, |range, operation| operation.apply_to_range(range))
                .map_err(|cause| StoreError::InvalidBatch(format!("timeline {id}: {cause}")))?;
        }
        Ok(())
    }

    /// Applies the frame at the cursor, whose `operations` have passed [`Self::check_batch`].
    pub(crate) fn apply_batch(&mut self, header: FrameHeader, operations: &[&WriteOperation]) {
        let LogCursor {
            salt,
            file_size: size,
            position,
            ..
        } = self.cursor;
        for (id, _) in self.cursor.split_range(position..position + header.length) {
            self.files.entry(id).or_insert(FileState {
                salt,
                size,
                ..FileState::default()
            });
        }
        let max_allowance = (size / IN_PLACE_DIVISOR) as i64;
        let frame_allowance = header.length.max(BLOCK_SIZE as u64) / IN_PLACE_DIVISOR;
        let mut data_position = position + header.data_offset;
        let mut lengths = iter_appended_data(operations).map(<[u8]>::len);
        for group in operations.chunk_by(are_appends_to_one_timeline) {
            let length: usize = lengths.by_ref().take(group.len()).sum();
            self.apply_group(group, data_position..data_position + length as u64);
            data_position += length as u64;
        }
        self.buffer_allowance = (self.buffer_allowance + frame_allowance as i64)
            .clamp(-max_allowance, max_allowance.max(self.buffer_allowance));
        self.cursor.skip_frame(header);
        if self.timelines.capacity() > 4 * self.timelines.len() + 64 {
            self.timelines.shrink_to_fit();
        }
    }

    /// Allows as many more bytes to be buffered as were written to fill new log files. Buffering lets
    /// files be recycled instead, and so never costs more than the filling that has prompted it.
    pub(crate) fn add_buffer_allowance(&mut self, filled_bytes: usize) {
        self.buffer_allowance =
            (self.buffer_allowance + filled_bytes as i64).min(self.cursor.file_size as i64);
    }

    /// Applies one operation, or consecutive appends whose bytes are at `log_range`.
    pub(crate) fn apply_group(&mut self, group: &[&WriteOperation], log_range: Range<u64>) {
        // Metadata is copied so that it does not keep a larger allocation alive.
        if let WriteOperation::SetNodeMetadata { metadata } = group[0] {
            self.node_metadata = Some(Bytes::copy_from_slice(metadata));
        }
        let Some(id) = group[0].get_timeline_id() else {
            return;
        };
        let files = &mut self.files;
        let timeline = self.timelines.entry(id).or_insert_with(|| Timeline {
            snapshot_number: self.capture.snapshot_number,
            ..Timeline::default()
        });
        self.capture.add_timeline(id, timeline);
        self.live_bytes -= timeline.end_lsn - timeline.start_lsn;
        let length = log_range.end - log_range.start;
        let is_large = length >= MIN_IN_PLACE_LENGTH;
        self.buffer_allowance -= if is_large { length as i64 } else { 0 };
        match *group[0] {
            WriteOperation::Append { .. } if is_large && self.buffer_allowance < 0 => {
                for (file, range) in self.cursor.split_range(log_range) {
                    timeline.append_extent(
                        Location::File(file),
                        range.start as u32,
                        range.len() as u32,
                        files,
                    );
                }
            }
            WriteOperation::Append { .. } => {
                for operation in group {
                    for data in get_appended_data(operation).chunks(MAX_RECORD_SIZE) {
                        timeline.append_to_buffer(data, &mut self.buffer);
                    }
                }
            }
            WriteOperation::Reset { lsn, .. } => timeline.reset_range(lsn, files),
            WriteOperation::Truncate { lsn, .. } => timeline.truncate_suffix(lsn, files),
            WriteOperation::Trim { lsn, .. } => timeline.trim_prefix(lsn, files),
            WriteOperation::SetMetadata { ref metadata, .. } => {
                metadata[..].clone_into(&mut timeline.metadata)
            }
            WriteOperation::Delete { .. } => {
                timeline.reset_range(Lsn(0), files);
                self.timelines.remove(&id);
                self.has_deletion = true;
                return;
            }
            WriteOperation::SetNodeMetadata { .. } => {}
        }
        self.live_bytes += timeline.end_lsn - timeline.start_lsn;
    }

    pub(crate) fn get_file_key(&self, id: FileId) -> FileKey {
        FileKey {
            id,
            salt: self.files[&id].salt,
        }
    }

    pub(crate) fn list_timelines(&self) -> Vec<TimelineId> {
        self.timelines.keys().copied().collect()
    }

    /// Returns what [`crate::policy`] needs: a copy without timelines, metadata and the buffer.
    pub(crate) fn clone_files(&self) -> Self {
        Self {
            cursor: self.cursor,
            files: self.files.clone(),
            live_bytes: self.live_bytes,
            ..Self::default()
        }
    }

    /// Returns a copy without timelines. Once [`Self::capture_timeline`] was called for each
    /// timeline that exists now, [`Self::finish_snapshot`] returns them in their present state.
    pub(crate) fn begin_snapshot(&mut self) -> Self {
        self.buffer.seal_chunk();
        self.capture.snapshot_number = self.capture.snapshot_number.wrapping_add(1);
        self.capture.timelines.reserve_exact(self.timelines.len());
        Self {
            node_metadata: self.node_metadata.clone(),
            buffer: self.buffer.clone(),
            ..self.clone_files()
        }
    }

    pub(crate) fn capture_timeline(&mut self, id: TimelineId) {
        if let Some(timeline) = self.timelines.get_mut(&id) {
            self.capture.add_timeline(id, timeline);
        }
    }

    pub(crate) fn finish_snapshot(&mut self) -> Vec<(TimelineId, Timeline)> {
        std::mem::take(&mut self.capture.timelines)
    }

    pub(crate) fn apply_relocation(&mut self, relocation: &Relocation) {
        self.files.extend(relocation.files.iter().copied());
        for &(id, extent) in &relocation.extents {
            self.relocate_extent(relocation.copier, id, extent);
        }
    }

    pub(crate) fn relocate_extent(&mut self, copier: Copier, id: TimelineId, copy: Extent) {
        if let Some(timeline) = self.timelines.get_mut(&id) {
            timeline.relocate_extent(copier, copy, &mut self.files);
        }
    }

    pub(crate) fn to_stored_state(&self) -> StoredState {
        let timelines = self
            .sort_timelines()
            .into_iter()
            .map(|(id, timeline)| StoredTimeline {
                timeline: id,
                start_lsn: timeline.start_lsn,
                end_lsn: timeline.end_lsn,
                metadata: timeline.metadata.clone().into(),
            });
        StoredState {
            node_metadata: self.node_metadata.clone(),
            timelines: timelines.collect(),
        }
    }

    pub(crate) fn sort_timelines(&self) -> Vec<(TimelineId, &Timeline)> {
        let mut timelines: Vec<_> = self
            .timelines
            .iter()
            .map(|(id, timeline)| (*id, timeline))
            .collect();
        timelines.sort_unstable_by_key(|(id, _)| *id);
        timelines
    }
}
