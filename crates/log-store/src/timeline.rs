//! The map from one timeline's LSNs to files and the append buffer.

use std::num::NonZeroU64;
use std::ops::Range;
use std::time::Instant;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use walbroker_core::{Lsn, TimelineId};

use crate::append_buffer::AppendBuffer;
use crate::block::FileId;

/// What the index records about a file.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FileState {
    pub(crate) salt: u64,
    pub(crate) size: u64,
    /// The run of which the file is a part. A log file counts as a run of its own.
    pub(crate) run: Option<u64>,
    /// The number of merges that produced the run.
    pub(crate) tier: u8,
    /// `None` for a log file, and after a restart.
    #[serde(skip)]
    pub(crate) creation_time: Option<Instant>,
    #[serde(skip)]
    pub(crate) extent_count: u64,
    #[serde(skip)]
    pub(crate) live_bytes: u64,
}

/// Set in the number of a run of [fast](crate::policy::is_timeline_fast) timelines.
pub(crate) const FAST_RUN_FLAG: u64 = 1 << 63;

impl FileState {
    pub(crate) fn is_fast(&self) -> bool {
        self.run.is_some_and(|run| run & FAST_RUN_FLAG != 0)
    }
}

pub(crate) type FileTable = FxHashMap<FileId, FileState>;

/// A log file, a run file, a gap, or the position of the last record in the append buffer, which is
/// addressed by LSN. Two bits tell which, so that an [`Extent`] takes 24 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Location(NonZeroU64);

impl Location {
    const BUFFER_TAG: u64 = 1;
    const LOG_TAG: u64 = 2;
    const RUN_TAG: u64 = 3;
    /// That of skipped bytes. It has the tag 0.
    pub(crate) const GAP: Self = Self(NonZeroU64::new(1 << 2).unwrap());

    fn new(tag: u64, value: u64) -> Self {
        Self(NonZeroU64::new(value << 2 | tag).expect("no tag is zero"))
    }

    pub(crate) fn from_file(id: FileId) -> Self {
        match id {
            FileId::Log(number) => Self::new(Self::LOG_TAG, number),
            FileId::Run(number) | FileId::Manifest(number) | FileId::ManifestCopy(number) => {
                Self::new(Self::RUN_TAG, number)
            }
        }
    }

    fn split_bits(self) -> (u64, u64) {
        (self.0.get() & 3, self.0.get() >> 2)
    }

    pub(crate) fn is_buffered(self) -> bool {
        self.split_bits().0 == Self::BUFFER_TAG
    }

    /// Returns the file, or else the position in the append buffer, which a gap does not have.
    pub(crate) fn resolve_file(self) -> Result<FileId, u64> {
        match self.split_bits() {
            (Self::LOG_TAG, number) => Ok(FileId::Log(number)),
            (Self::RUN_TAG, number) => Ok(FileId::Run(number)),
            (_, position) => Err(position),
        }
    }

    pub(crate) fn to_file(self) -> Option<FileId> {
        self.resolve_file().ok()
    }
}

/// The two activities that copy extents, which run concurrently.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum Copier {
    #[default]
    Checkpoint,
    Merge,
}

/// A non-empty range of a timeline that is contiguous in one location.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Extent {
    pub(crate) lsn: Lsn,
    pub(crate) location: Location,
    pub(crate) offset: u32,
    pub(crate) length: u32,
}

impl Extent {
    pub(crate) fn get_end_lsn(&self) -> Lsn {
        self.lsn + self.length.into()
    }

    pub(crate) fn get_offsets(&self) -> Range<usize> {
        self.offset as usize..self.offset as usize + self.length as usize
    }

    pub(crate) fn intersect_range(&self, range: Range<Lsn>) -> Option<Self> {
        let lsn = self.lsn.max(range.start);
        let length = (self.get_end_lsn().min(range.end) - lsn) as u32;
        (length > 0).then(|| Self {
            lsn,
            length,
            offset: self.offset + (lsn - self.lsn) as u32,
            ..*self
        })
    }

    fn find_file<'a>(&self, files: &'a mut FileTable) -> Option<&'a mut FileState> {
        let id = self.location.to_file()?;
        Some(
            files
                .get_mut(&id)
                .expect("the file of an extent is in the table"),
        )
    }

    fn add_reference(&self, files: &mut FileTable) {
        if let Some(file) = self.find_file(files) {
            file.extent_count += 1;
            file.live_bytes += u64::from(self.length);
        }
    }

    fn remove_reference(&self, files: &mut FileTable) {
        if let Some(file) = self.find_file(files) {
            file.extent_count -= 1;
            file.live_bytes -= u64::from(self.length);
        }
    }
}

/// Otherwise each of the first checkpoints after a merge would move a timeline's extents.
const MIN_EXTENT_GROWTH: usize = 3;

/// An idle timeline usually has at most one extent, and so needs no allocation.
pub(crate) type Extents = SmallVec<[Extent; 1]>;

#[derive(Debug)]
pub(crate) struct Timeline {
    pub(crate) id: TimelineId,
    pub(crate) start_lsn: Lsn,
    pub(crate) end_lsn: Lsn,
    /// The location of the *tail*: the last extent while it grows in the append buffer. It is stored
    /// here, so that an append does not load `extents`.
    tail: Option<Location>,
    /// Covers the range from `start_lsn` to the tail in order.
    pub(crate) extents: Extents,
}

impl Timeline {
    pub(crate) fn new(id: TimelineId, lsn: Lsn, extent_capacity: usize) -> Self {
        Self {
            id,
            start_lsn: lsn,
            end_lsn: lsn,
            tail: None,
            extents: Extents::with_capacity(extent_capacity),
        }
    }

    /// Returns a copy that starts at `lsn`, or at the nearest LSN that the timeline has.
    pub(crate) fn clone_suffix(&self, lsn: Lsn) -> Self {
        let start_lsn = lsn.clamp(self.start_lsn, self.end_lsn);
        Self {
            start_lsn,
            tail: None,
            extents: self.iter_extents(start_lsn..self.end_lsn).collect(),
            ..*self
        }
    }

    /// Iterates over the parts of the extents and the tail that lie in `range`.
    pub(crate) fn iter_extents(&self, range: Range<Lsn>) -> impl Iterator<Item = Extent> {
        let extents = self.extents[self.find_overlap(&range)].iter().copied();
        extents
            .chain(self.get_tail())
            .filter_map(move |extent| extent.intersect_range(range.clone()))
    }

    pub(crate) fn get_tail_position(&self) -> Option<u64> {
        self.tail.map(|location| location.split_bits().1)
    }

    fn get_tail(&self) -> Option<Extent> {
        let location = self.tail?;
        let last_extent = self.extents.last();
        let lsn = last_extent.map_or(self.start_lsn, Extent::get_end_lsn);
        Some(Extent {
            lsn,
            location,
            offset: 0,
            length: (self.end_lsn - lsn) as u32,
        })
    }

    /// Moves the tail to `extents`.
    pub(crate) fn seal_tail(&mut self) {
        if let Some(tail) = self.get_tail() {
            self.insert_extent(self.extents.len(), tail);
            self.tail = None;
        }
    }

    /// Grows by about a quarter, because most timelines have few extents, and many grow in step.
    fn insert_extent(&mut self, index: usize, extent: Extent) {
        if self.extents.len() == self.extents.capacity() {
            (self.extents).reserve_exact(MIN_EXTENT_GROWTH + self.extents.len() / 4);
        }
        self.extents.insert(index, extent);
    }

    pub(crate) fn append_extent(
        &mut self,
        file: FileId,
        offset: u32,
        length: u32,
        files: &mut FileTable,
    ) {
        self.seal_tail();
        let extent = Extent {
            lsn: self.end_lsn,
            location: Location::from_file(file),
            offset,
            length,
        };
        extent.add_reference(files);
        self.insert_extent(self.extents.len(), extent);
        self.end_lsn = extent.get_end_lsn();
    }

    pub(crate) fn append_gap(&mut self, mut byte_count: u64) {
        self.seal_tail();
        while byte_count > 0 {
            let extent = Extent {
                lsn: self.end_lsn,
                location: Location::GAP,
                offset: 0,
                length: byte_count.try_into().unwrap_or(u32::MAX),
            };
            self.insert_extent(self.extents.len(), extent);
            self.end_lsn = extent.get_end_lsn();
            byte_count -= u64::from(extent.length);
        }
    }

    /// Returns the length of `range` without its gaps.
    pub(crate) fn count_bytes(&self, range: Range<Lsn>) -> u64 {
        self.iter_extents(range)
            .filter(|extent| extent.location != Location::GAP)
            .map(|extent| u64::from(extent.length))
            .sum()
    }

    pub(crate) fn append_to_buffer(&mut self, data: &[u8], buffer: &mut AppendBuffer) {
        let position = buffer.push_record(self.get_tail_position(), self.end_lsn, data);
        self.tail = Some(Location::new(Location::BUFFER_TAG, position));
        self.end_lsn = self.end_lsn + data.len() as u64;
    }

    pub(crate) fn truncate_suffix(&mut self, lsn: Lsn, files: &mut FileTable) {
        self.replace_range(lsn..self.end_lsn, None, files);
        self.end_lsn = lsn;
    }

    pub(crate) fn trim_prefix(&mut self, lsn: Lsn, files: &mut FileTable) {
        self.replace_range(self.start_lsn..lsn, None, files);
        self.start_lsn = lsn;
    }

    pub(crate) fn reset_range(&mut self, lsn: Lsn, files: &mut FileTable) {
        self.trim_prefix(self.end_lsn, files);
        (self.start_lsn, self.end_lsn) = (lsn, lsn);
    }

    /// Points the timeline at `copy`, which has its current bytes.
    pub(crate) fn relocate_extent(&mut self, copy: Extent, files: &mut FileTable) {
        self.replace_range(copy.lsn..copy.get_end_lsn(), Some(copy), files);
    }

    fn find_overlap(&self, range: &Range<Lsn>) -> Range<usize> {
        // A checkpoint replaces the last extent, and a search would load several more cache lines.
        if let Some(last) = self.extents.last()
            && (last.lsn..last.get_end_lsn()).contains(&range.start)
        {
            return self.extents.len() - 1..self.extents.len();
        }
        let start = self
            .extents
            .partition_point(|extent| extent.get_end_lsn() <= range.start);
        start..start + self.extents[start..].partition_point(|extent| extent.lsn < range.end)
    }

    fn replace_range(
        &mut self,
        range: Range<Lsn>,
        replacement: Option<Extent>,
        files: &mut FileTable,
    ) {
        if range.is_empty() {
            return;
        }
        if self.get_tail().is_some_and(|tail| range.end > tail.lsn) {
            self.seal_tail();
        }
        let overlap = self.find_overlap(&range);
        if let ([extent], Some(copy)) = (&mut self.extents[overlap.clone()], replacement)
            && (extent.lsn, extent.length) == (copy.lsn, copy.length)
        {
            std::mem::replace(extent, copy).remove_reference(files);
            return copy.add_reference(files);
        }
        let prefix = self.extents[overlap.start].intersect_range(Lsn(0)..range.start);
        let suffix = self.extents[overlap.end - 1].intersect_range(range.end..Lsn(u64::MAX));
        let inserted = [prefix, replacement, suffix].into_iter().flatten();
        for extent in self.extents.drain(overlap.clone()) {
            extent.remove_reference(files);
        }
        for (index, extent) in (overlap.start..).zip(inserted) {
            extent.add_reference(files);
            self.insert_extent(index, extent);
        }
        let length = self.extents.len();
        if length <= 1 || self.extents.capacity() > length * 3 / 2 + MIN_EXTENT_GROWTH {
            self.extents.shrink_to_fit();
        }
    }
}
