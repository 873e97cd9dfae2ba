//! Contiguous log bytes in memory.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::{Bytes, BytesMut};

use crate::Lsn;

/// A chunk of at least this size is worth a message of its own, which avoids a copy.
const MIN_UNCOPIED_BYTES: usize = 16 << 10;

/// Chunks in LSN order, without holes.
#[derive(Debug, Default)]
pub(super) struct ChunkQueue(VecDeque<(Lsn, Bytes)>);

impl ChunkQueue {
    pub(super) fn get_range(&self) -> Option<Range<Lsn>> {
        let ((start_lsn, _), (last_lsn, last)) = (self.0.front()?, self.0.back()?);
        Some(*start_lsn..*last_lsn + last.len() as u64)
    }

    pub(super) fn get_byte_count(&self) -> u64 {
        self.get_range().map_or(0, |range| range.end - range.start)
    }

    /// Adds a chunk, after discarding the others if it does not follow them.
    pub(super) fn push_chunk(&mut self, lsn: Lsn, data: Bytes) {
        if self.get_range().is_some_and(|range| range.end != lsn) {
            self.0.clear();
        }
        self.0.push_back((lsn, data));
    }

    /// Removes the first chunk if it starts at or below `lsn`.
    pub(super) fn pop_chunk(&mut self, lsn: Lsn) -> Option<(Lsn, Bytes)> {
        let chunk = self.0.pop_front_if(|chunk| chunk.0 <= lsn);
        if self.0.is_empty() {
            self.0.shrink_to(4);
        }
        chunk
    }

    /// Returns a non-empty prefix of the non-empty `range`, if its first byte is in the queue.
    pub(super) fn read_prefix(&self, range: Range<Lsn>) -> Option<Bytes> {
        let held = self
            .get_range()
            .filter(|held| held.contains(&range.start))?;
        let byte_count = (range.end.min(held.end) - range.start) as usize;
        let first_index = self.0.partition_point(|chunk| chunk.0 <= range.start) - 1;
        let (first_lsn, first) = &self.0[first_index];
        let mut first = first.slice((range.start - *first_lsn) as usize..);
        if first.len() >= byte_count.min(MIN_UNCOPIED_BYTES) {
            first.truncate(byte_count);
            return Some(first);
        }
        let mut joined = BytesMut::with_capacity(byte_count);
        joined.extend_from_slice(&first);
        for (_, data) in self
            .0
            .range(first_index + 1..)
            .take_while(|chunk| chunk.0 < range.end)
        {
            joined.extend_from_slice(&data[..data.len().min(byte_count - joined.len())]);
        }
        Some(joined.freeze())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_span_chunks_and_stop_at_either_end() {
        let mut queue = ChunkQueue::default();
        for (lsn, data) in [(10, "abc"), (13, "de"), (15, "fgh")] {
            queue.push_chunk(Lsn(lsn), data.into());
        }
        assert_eq!(queue.read_prefix(Lsn(11)..Lsn(16)).unwrap(), "bcdef");
        assert_eq!(queue.read_prefix(Lsn(13)..Lsn(14)).unwrap(), "d");
        assert_eq!(queue.read_prefix(Lsn(14)..Lsn(99)).unwrap(), "efgh");
        assert_eq!(queue.read_prefix(Lsn(9)..Lsn(12)), None);
        assert_eq!(queue.read_prefix(Lsn(18)..Lsn(19)), None);
    }
}
