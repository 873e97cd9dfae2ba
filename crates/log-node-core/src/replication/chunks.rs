//! Contiguous log bytes in memory.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use walbroker_core::Lsn;

/// Chunks in LSN order, without holes.
#[derive(Debug, Default)]
pub(crate) struct ChunkQueue(VecDeque<(Lsn, Bytes)>);

impl ChunkQueue {
    fn get_range(&self) -> Option<Range<Lsn>> {
        let ((start_lsn, _), (last_lsn, last)) = (self.0.front()?, self.0.back()?);
        Some(*start_lsn..*last_lsn + last.len() as u64)
    }

    pub(crate) fn get_byte_count(&self) -> u64 {
        self.get_range().map_or(0, |range| range.end - range.start)
    }

    /// Adds a chunk, after discarding the others if it does not follow them.
    pub(crate) fn push_chunk(&mut self, lsn: Lsn, data: Bytes) {
        if self.get_range().is_some_and(|range| range.end != lsn) {
            self.0.clear();
        }
        self.0.push_back((lsn, data));
    }

    /// Removes the first chunk if it starts at or below `lsn`.
    pub(super) fn pop_chunk(&mut self, lsn: Lsn) -> Option<(Lsn, Bytes)> {
        self.0.pop_front_if(|chunk| chunk.0 <= lsn)
    }
}
