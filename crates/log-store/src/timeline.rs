//! The map from one timeline's LSNs to files and the append buffer.

use std::ops::Range;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use walbroker_core::Lsn;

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
    #[serde(skip)]
    pub(crate) extent_count: u64,
    #[serde(skip)]
    pub(crate) live_bytes: u64,
}

pub(crate) type FileTable = FxHashMap<FileId, FileState>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Location {
    /// The position of the last record in the append buffer, which is addressed by LSN.
    Buffer(u64),
    File(FileId),
}

impl Location {
    pub(crate) fn to_file(self) -> Option<FileId> {
        match self {
            Self::File(id) => Some(id),
            Self::Buffer(_) => None,
        }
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
        let Location::File(id) = self.location else {
            return None;
        };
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

#[derive(Clone, Debug, Default)]
pub(crate) struct Timeline {
    pub(crate) start_lsn: Lsn,
    pub(crate) end_lsn: Lsn,
    /// For each [`Copier`], the bytes below it have not changed since that selected its input, so
    /// its copy of them is current.
    pub(crate) stable_lsns: [Lsn; 2],
    /// The last snapshot of the index that contains this timeline or precedes its creation.
    pub(crate) snapshot_number: u32,
    /// The length of the *tail*: the last extent while it grows in the append buffer. It is stored
    /// here, so that an append does not load `extents`.
    pub(crate) tail_length: u32,
    pub(crate) tail_position: u64,
    pub(crate) metadata: Vec<u8>,
    /// Covers the range from `start_lsn` to the tail in order.
    pub(crate) extents: Vec<Extent>,
}

impl Timeline {
    /// Iterates over the parts of the extents and the tail that lie in `range`.
    pub(crate) fn iter_extents(&self, range: Range<Lsn>) -> impl Iterator<Item = Extent> {
        (self.extents[self.find_overlap(&range)].iter().copied())
            .chain([self.get_tail()])
            .filter_map(move |extent| extent.intersect_range(range.clone()))
    }

    /// The result is empty if there is no tail.
    fn get_tail(&self) -> Extent {
        Extent {
            lsn: Lsn(self.end_lsn.0 - u64::from(self.tail_length)),
            location: Location::Buffer(self.tail_position),
            offset: 0,
            length: self.tail_length,
        }
    }

    /// Moves the tail to `extents`.
    pub(crate) fn seal_tail(&mut self) {
        if self.tail_length > 0 {
            reserve_capacity(&mut self.extents, 1);
            self.extents.push(self.get_tail());
            self.tail_length = 0;
        }
    }

    /// Starts to track which bytes change before the next [`Self::relocate_extent`].
    pub(crate) fn begin_relocation(&mut self, copier: Copier) {
        self.stable_lsns[copier as usize] = self.end_lsn;
    }

    pub(crate) fn append_extent(
        &mut self,
        location: Location,
        offset: u32,
        length: u32,
        files: &mut FileTable,
    ) {
        self.seal_tail();
        let extent = Extent {
            lsn: self.end_lsn,
            location,
            offset,
            length,
        };
        extent.add_reference(files);
        reserve_capacity(&mut self.extents, 1);
        self.extents.push(extent);
        self.end_lsn = extent.get_end_lsn();
    }

    pub(crate) fn append_to_buffer(&mut self, data: &[u8], buffer: &mut AppendBuffer) {
        let previous_position = (self.tail_length > 0).then_some(self.tail_position);
        self.tail_position = buffer.push_record(previous_position, self.end_lsn, data);
        self.tail_length += data.len() as u32;
        self.end_lsn = self.end_lsn + data.len() as u64;
    }

    pub(crate) fn truncate_suffix(&mut self, lsn: Lsn, files: &mut FileTable) {
        self.replace_range(lsn..self.end_lsn, None, files);
        self.end_lsn = lsn;
        self.stable_lsns = self.stable_lsns.map(|stable_lsn| stable_lsn.min(lsn));
    }

    pub(crate) fn trim_prefix(&mut self, lsn: Lsn, files: &mut FileTable) {
        self.replace_range(self.start_lsn..lsn, None, files);
        self.start_lsn = lsn;
    }

    pub(crate) fn reset_range(&mut self, lsn: Lsn, files: &mut FileTable) {
        self.trim_prefix(self.end_lsn, files);
        (self.start_lsn, self.end_lsn, self.stable_lsns) = (lsn, lsn, [Lsn(0); 2]);
    }

    /// Points the index at the part of `copy` that is still current.
    pub(crate) fn relocate_extent(&mut self, copier: Copier, copy: Extent, files: &mut FileTable) {
        if let Some(copy) = copy.intersect_range(self.start_lsn..self.stable_lsns[copier as usize])
        {
            self.replace_range(copy.lsn..copy.get_end_lsn(), Some(copy), files);
        }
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
        if range.end > self.get_tail().lsn {
            self.seal_tail();
        }
        let overlap = self.find_overlap(&range);
        let prefix = self.extents[overlap.start].intersect_range(Lsn(0)..range.start);
        let suffix = self.extents[overlap.end - 1].intersect_range(range.end..Lsn(u64::MAX));
        let inserted = [prefix, replacement, suffix].into_iter().flatten();
        for extent in self.extents.splice(overlap, inserted.clone()) {
            extent.remove_reference(files);
        }
        inserted.for_each(|extent| extent.add_reference(files));
        if self.extents.capacity() > 4 * self.extents.len() + 32 {
            self.extents.shrink_to_fit();
        }
    }
}

/// Grows by a quarter, because doubling thousands of vectors in step would double the peak memory.
fn reserve_capacity<T>(vector: &mut Vec<T>, additional_count: usize) {
    if vector.capacity() - vector.len() < additional_count {
        vector.reserve_exact(2 * additional_count + vector.len() / 4);
    }
}
