//! The state of all timelines after some batch, and the location of their bytes. It does no I/O.

use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use walbroker_core::storage::{StoredState, StoredTimeline, WriteOperation};
use walbroker_core::{Lsn, TimelineId};

use crate::StoreError;
use crate::append_buffer::{AppendBuffer, MAX_RECORD_SIZE};
use crate::block::{BLOCK_SIZE, FileId, FileKey, PAYLOAD_SIZE};
use crate::changes::Changes;
use crate::frame::{FrameHeader, get_appended_data, iter_appended_data};
use crate::manifest_parts::Part;
use crate::manifest_repair::ManifestRepair;
use crate::timeline::{Copier, Extent, Extents, FileState, FileTable, Location, Timeline};
use crate::timeline_table::{Slot, SlotHints, TimelineTable};

/// From this length, a timeline's appends in one batch are *large*, and may be read from the log
/// instead of a buffer.
const MIN_IN_PLACE_LENGTH: u64 = 8192;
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
    pub(crate) extents: Extents,
    pub(crate) is_fast: bool,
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
    pub(crate) fn select_extents(&mut self, timeline: &Timeline, is_fast: bool) -> ControlFlow<()> {
        let extents: Extents = timeline
            .extents
            .iter()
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
                timeline: timeline.id,
                extents,
                is_fast,
            });
        }
        match self.remaining_bytes {
            0 => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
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
    pub(crate) timelines: TimelineTable,
    pub(crate) files: FileTable,
    /// The total length of all timelines, without their gaps.
    pub(crate) live_bytes: u64,
    pub(crate) buffer: AppendBuffer,
    pub(crate) changes: Changes,
    /// The parts that the next manifest lists, oldest first.
    pub(crate) manifest_parts: Vec<Part>,
    pub(crate) manifest_repair: Option<ManifestRepair>,
    /// For each [`Copier`], the timelines whose end has fallen since it began, and their lowest end.
    /// Only below that is its copy current.
    pub(crate) truncations: [FxHashMap<TimelineId, Lsn>; 2],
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
    /// Checks the preconditions of `operations`, which are grouped by timeline. Returns a hint for each.
    pub(crate) fn check_batch(
        &self,
        operations: &[&WriteOperation],
    ) -> Result<SlotHints, StoreError> {
        let ids = operations
            .iter()
            .map(|operation| operation.get_timeline_id().unwrap_or_default());
        let (hints, mut position) = (self.timelines.predict_slots(ids), 0);
        for group in
            operations.chunk_by(|left, right| left.get_timeline_id() == right.get_timeline_id())
        {
            let hint = hints[position];
            position += group.len();
            let Some(id) = group[0].get_timeline_id() else {
                continue;
            };
            let slot = self.timelines.resolve_slot(id, hint);
            let timeline = slot.and_then(|slot| self.timelines.get_timeline(slot));
            let range = timeline.map(|timeline| timeline.start_lsn..timeline.end_lsn);
            group
                .iter()
                .try_fold(range, |range, operation| operation.apply_to_range(range))
                .map_err(|cause| StoreError::InvalidBatch(format!("timeline {id}: {cause}")))?;
        }
        Ok(hints)
    }

    /// Applies the frame at the cursor, for whose `operations` [`Self::check_batch`] has returned `hints`.
    pub(crate) fn apply_batch(
        &mut self,
        header: FrameHeader,
        operations: &[&WriteOperation],
        mut hints: &[Slot],
    ) {
        // The thread has slept during the write, and may now have another core's cache.
        self.timelines.prefetch_slots(hints);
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
            self.apply_group(
                group,
                hints[0],
                data_position..data_position + length as u64,
            );
            hints = &hints[group.len()..];
            data_position += length as u64;
        }
        self.buffer_allowance = (self.buffer_allowance + frame_allowance as i64)
            .clamp(-max_allowance, max_allowance.max(self.buffer_allowance));
        self.cursor.skip_frame(header);
    }

    /// Allows as many more bytes to be buffered as were written to fill new log files. Buffering lets
    /// files be recycled instead, and so never costs more than the filling that has prompted it.
    pub(crate) fn add_buffer_allowance(&mut self, filled_bytes: usize) {
        self.buffer_allowance =
            (self.buffer_allowance + filled_bytes as i64).min(self.cursor.file_size as i64);
    }

    /// Applies one operation, or consecutive appends whose bytes are at `log_range`.
    pub(crate) fn apply_group(
        &mut self,
        group: &[&WriteOperation],
        hint: Slot,
        log_range: Range<u64>,
    ) {
        // Metadata is copied so that it does not keep a larger allocation alive.
        if let WriteOperation::SetNodeMetadata { metadata } = group[0] {
            self.node_metadata = Some(Bytes::copy_from_slice(metadata));
        }
        let Some(id) = group[0].get_timeline_id() else {
            return;
        };
        let slot = self.timelines.resolve_slot(id, hint).unwrap_or_else(|| {
            self.record_change(id, Lsn(0)).metadata = Some(Box::default());
            self.timelines.insert_timeline(Timeline::new(id, Lsn(0), 0))
        });
        let timeline = self.timelines.get_timeline_mut(slot);
        let end_lsn = timeline.end_lsn;
        self.live_bytes -= match *group[0] {
            WriteOperation::Reset { .. } | WriteOperation::Delete { .. } => {
                timeline.count_bytes(timeline.start_lsn..end_lsn)
            }
            WriteOperation::Truncate { lsn, .. } => timeline.count_bytes(lsn..end_lsn),
            WriteOperation::Trim { lsn, .. } => timeline.count_bytes(timeline.start_lsn..lsn),
            _ => 0,
        };
        match *group[0] {
            WriteOperation::Append { .. } if self.changes.has_append(timeline) => {}
            WriteOperation::Reset { .. } | WriteOperation::Delete { .. } => {
                self.record_truncation(id, Lsn(0)..end_lsn)
            }
            WriteOperation::Truncate { lsn, .. } => self.record_truncation(id, lsn..end_lsn),
            WriteOperation::SetMetadata { ref metadata, .. } => {
                let lsn = match self.complete_timeline(id) {
                    true => Lsn(0),
                    false => end_lsn,
                };
                self.record_change(id, lsn).metadata = Some(metadata[..].into())
            }
            _ => _ = self.record_change(id, end_lsn),
        }

        let (timeline, files) = (self.timelines.get_timeline_mut(slot), &mut self.files);
        let length = log_range.end - log_range.start;
        let is_large = length >= MIN_IN_PLACE_LENGTH;
        self.buffer_allowance -= if is_large { length as i64 } else { 0 };
        let is_in_place = is_large && self.buffer_allowance < 0;
        match *group[0] {
            WriteOperation::Append { .. } if is_in_place => {
                for (file, range) in self.cursor.split_range(log_range.clone()) {
                    timeline.append_extent(file, range.start as u32, range.len() as u32, files);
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
            WriteOperation::Skip { lsn, .. } => timeline.append_gap(lsn - end_lsn),
            WriteOperation::Truncate { lsn, .. } => timeline.truncate_suffix(lsn, files),
            WriteOperation::Trim { lsn, .. } => timeline.trim_prefix(lsn, files),
            WriteOperation::Delete { .. } => {
                timeline.reset_range(Lsn(0), files);
                self.has_deletion = true;
                self.complete_timeline(id);
                return self.timelines.remove_timeline(slot);
            }
            WriteOperation::SetMetadata { .. } | WriteOperation::SetNodeMetadata { .. } => {}
        }
        self.live_bytes += length;
        if is_in_place {
            for (file, _) in self.cursor.split_range(log_range) {
                self.timelines.record_extent(slot, file);
            }
        }
    }

    /// Precedes the removal of `range`, which reaches the timeline's end.
    fn record_truncation(&mut self, id: TimelineId, range: Range<Lsn>) {
        self.record_change(id, range.start);
        if !range.is_empty() {
            for truncations in &mut self.truncations {
                let lsn = truncations.entry(id).or_insert(range.start);
                *lsn = range.start.min(*lsn);
            }
        }
    }

    pub(crate) fn get_file_key(&self, id: FileId) -> FileKey {
        FileKey {
            id,
            salt: self.files[&id].salt,
        }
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

    pub(crate) fn remove_file(&mut self, id: FileId) {
        self.files.remove(&id);
        self.timelines.remove_file(id);
    }

    /// Starts to track which bytes change before the next [`Self::relocate_extent`] of `copier`.
    pub(crate) fn begin_relocation(&mut self, copier: Copier) {
        self.truncations[copier as usize] = FxHashMap::default();
    }

    /// Restarts that tracking for one timeline, whose extents `copier` is about to select.
    pub(crate) fn begin_selection(&mut self, copier: Copier, id: TimelineId) {
        self.truncations[copier as usize].remove(&id);
    }

    /// Points the index at the part of `copy` that is still current.
    pub(crate) fn relocate_extent(&mut self, copier: Copier, id: TimelineId, copy: Extent) {
        let Some(slot) = self.timelines.find_slot(id) else {
            return;
        };
        let timeline = self.timelines.get_timeline_mut(slot);
        let truncation = self.truncations[copier as usize].get(&id);
        let end_lsn = truncation.map_or(timeline.end_lsn, |&lsn| lsn.min(timeline.end_lsn));
        let Some(copy) = copy.intersect_range(timeline.start_lsn..end_lsn) else {
            return;
        };
        // A checkpoint records its own copies in the manifest.
        if let Copier::Merge = copier {
            self.record_change(id, copy.lsn);
        }
        let timeline = self.timelines.get_timeline_mut(slot);
        timeline.relocate_extent(copy, &mut self.files);
        if let Some(file) = copy.location.to_file() {
            self.timelines.record_extent(slot, file);
        }
    }

    /// `metadata` has, for each slot, that of the manifest from which the index was loaded.
    pub(crate) fn build_stored_state(&self, mut metadata: Vec<Bytes>) -> StoredState {
        let timelines = self.timelines.iter_timelines();
        let mut timelines = Vec::from_iter(timelines.map(|(slot, timeline)| StoredTimeline {
            timeline: timeline.id,
            start_lsn: timeline.start_lsn,
            end_lsn: timeline.end_lsn,
            metadata: match self.changes.find_metadata(timeline.id) {
                Some(metadata) => Bytes::copy_from_slice(metadata),
                None => std::mem::take(&mut metadata[slot as usize]),
            },
        }));
        // Only the timelines that the log has created are out of order, which this sort exploits.
        timelines.sort_by_key(|stored| stored.timeline);
        StoredState {
            node_metadata: self.node_metadata.clone(),
            timelines,
        }
    }
}
