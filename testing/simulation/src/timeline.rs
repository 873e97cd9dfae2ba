//! Log bytes at an LSN.

use std::ops::Range;

use walbroker_core::Lsn;

/// The segment size of every simulated timeline.
pub const SEGMENT_BYTES: u64 = 1024;

pub(crate) fn round_to_segment(lsn: Lsn) -> Lsn {
    Lsn(lsn.0 / SEGMENT_BYTES * SEGMENT_BYTES)
}

/// A contiguous part of a log.
#[derive(Clone, Debug, Default)]
pub(crate) struct LogExtent {
    pub(crate) start_lsn: Lsn,
    pub(crate) data: Vec<u8>,
}

impl LogExtent {
    pub(crate) fn get_end_lsn(&self) -> Lsn {
        self.start_lsn + self.data.len() as u64
    }

    pub(crate) fn read_range(&self, range: Range<Lsn>) -> Option<&[u8]> {
        self.data
            .get(self.find_offset(range.start)?..self.find_offset(range.end)?)
    }

    /// Returns `None` unless `lsn` lies from the start to the end.
    pub(crate) fn find_offset(&self, lsn: Lsn) -> Option<usize> {
        (self.start_lsn..=self.get_end_lsn())
            .contains(&lsn)
            .then(|| (lsn - self.start_lsn) as usize)
    }
}
