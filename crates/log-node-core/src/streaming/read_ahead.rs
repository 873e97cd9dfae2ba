//! Decides which trimmed bytes a log node requests before a sequential reader asks for them.
//!
//! Stored segments never change, so a block needs no invalidation, and losing one costs only time.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use walbroker_core::flow::{Account, MemoryBudget, Reservation};
use walbroker_core::protocol::MAX_CHUNK_BYTES;
use walbroker_core::{Instant, Lsn, TimelineId};

use crate::ReadPlan;

/// Bytes leave in order, so the slowest request of a window delays all of it, and fewer are faster.
/// But one connection to a store has a limited rate. See `journal/read-ahead.md`.
const BLOCKS_PER_WINDOW: u64 = 8;

/// The window is at most this multiple of what was read, which bounds the waste when a reader stops.
const WINDOW_GROWTH_FACTOR: u64 = 8;

/// Bounds the requests for a timeline with small segments.
const MAX_BLOCK_COUNT: usize = 64;

/// Further readers get no read-ahead until one of these has ended.
const MAX_CURSOR_COUNT: usize = 64;

/// The blocks of a reader that pauses for this long are released.
const CURSOR_TIMEOUT: Duration = Duration::from_secs(3);

/// A range within one stored segment. It holds its memory until it is dropped.
#[derive(Debug)]
pub struct Block<Request> {
    pub range: Range<Lsn>,
    pub request: Request,
    _reservation: Reservation,
}

/// A sequence of adjacent reads.
#[derive(Debug)]
struct Cursor<Request> {
    timeline: TimelineId,
    range: Range<Lsn>,
    read_time: Instant,
    /// Adjacent, and the first contains `range.end`.
    blocks: VecDeque<Arc<Block<Request>>>,
}

/// The sequential readers of one log node, which have equal shares of [`Account::ReadAhead`].
/// A `Request` is the driver's handle to a store request.
#[derive(Debug)]
pub struct ReadAhead<Request> {
    memory: MemoryBudget,
    /// The most recently used is last.
    cursors: Vec<Cursor<Request>>,
}

impl<Request> ReadAhead<Request> {
    /// Creates a read-ahead without readers.
    pub fn new(memory: MemoryBudget) -> Self {
        let cursors = Vec::new();
        Self { memory, cursors }
    }

    /// Returns the adjacent blocks that overlap `plan`, from its start on. The caller reads the
    /// rest itself.
    pub fn handle_read(
        &mut self,
        now: Instant,
        plan: &ReadPlan,
        start_request: impl FnMut(Range<Lsn>) -> Request,
    ) -> Vec<Arc<Block<Request>>> {
        let Range { start, end } = plan.range;
        let is_continued =
            |cursor: &Cursor<_>| (cursor.timeline, cursor.range.end) == (plan.timeline, start);
        let mut cursor = match self.cursors.iter().position(is_continued) {
            Some(index) => self.cursors.remove(index),
            None => Cursor {
                timeline: plan.timeline,
                range: start..start,
                read_time: now,
                blocks: VecDeque::new(),
            },
        };
        (cursor.range.end, cursor.read_time) = (end, now);
        if cursor.is_sequential() {
            self.fill_window(&mut cursor, plan, start_request);
        }
        let overlapping = cursor.blocks.iter().filter(|block| block.range.start < end);
        let blocks = overlapping.cloned().collect();
        cursor.blocks.retain(|block| block.range.end > end);
        if end < plan.segments_end_lsn {
            self.insert_cursor(cursor);
        }
        blocks
    }

    /// Releases the blocks of readers that have paused.
    pub fn handle_tick(&mut self, now: Instant) {
        self.cursors
            .retain(|cursor| now - cursor.read_time < CURSOR_TIMEOUT);
    }

    /// Random reads displace only each other.
    fn insert_cursor(&mut self, cursor: Cursor<Request>) {
        self.cursors.push(cursor);
        if self.cursors.len() > MAX_CURSOR_COUNT {
            let mut cursors = self.cursors.iter();
            let index = cursors.position(|cursor| cursor.blocks.is_empty());
            self.cursors.remove(index.unwrap_or(MAX_CURSOR_COUNT));
        }
    }

    fn fill_window(
        &self,
        cursor: &mut Cursor<Request>,
        plan: &ReadPlan,
        mut start_request: impl FnMut(Range<Lsn>) -> Request,
    ) {
        let others = self.cursors.iter().filter(|other| other.is_sequential());
        let share_bytes = self.memory.get_limit(Account::ReadAhead) / (others.count() as u64 + 1);
        let window_bytes =
            share_bytes.min(WINDOW_GROWTH_FACTOR * (cursor.range.end - cursor.range.start));
        let block_bytes = (window_bytes / BLOCKS_PER_WINDOW)
            .max(MAX_CHUNK_BYTES as u64)
            .next_power_of_two()
            .min(plan.segment_size.to_bytes());
        let window_end_lsn = plan.segments_end_lsn.min(plan.range.start + window_bytes);
        let last_block = cursor.blocks.back();
        let mut lsn = last_block.map_or(plan.range.start, |block| block.range.end);
        while lsn < window_end_lsn && cursor.blocks.len() < MAX_BLOCK_COUNT {
            let end_lsn = Lsn((lsn.0 + 1).next_multiple_of(block_bytes)).min(plan.segments_end_lsn);
            let Some(reservation) = self.memory.try_reserve(Account::ReadAhead, end_lsn - lsn)
            else {
                return;
            };
            cursor.blocks.push_back(Arc::new(Block {
                range: lsn..end_lsn,
                request: start_request(lsn..end_lsn),
                _reservation: reservation,
            }));
            lsn = end_lsn;
        }
    }
}

impl<Request> Cursor<Request> {
    /// One message starts no sequence.
    fn is_sequential(&self) -> bool {
        self.range.end - self.range.start > MAX_CHUNK_BYTES as u64
    }
}

#[cfg(test)]
mod tests {
    use walbroker_core::SegmentSize;

    use super::*;

    const MIB: u64 = 1 << 20;
    const BUDGET_BYTES: u64 = 32 * MIB;
    const SEGMENTS_END_LSN: Lsn = Lsn(160 * MIB);

    struct Fixture {
        memory: MemoryBudget,
        read_ahead: ReadAhead<()>,
        requests: Vec<Range<Lsn>>,
    }

    impl Fixture {
        fn new() -> Self {
            let memory = MemoryBudget::new(BUDGET_BYTES);
            Self {
                read_ahead: ReadAhead::new(memory.clone()),
                memory,
                requests: Vec::new(),
            }
        }

        /// Reads 1 MiB at `start`, and returns whether blocks supply its first byte.
        fn read_chunk(&mut self, timeline: u128, start: u64) -> bool {
            let plan = ReadPlan {
                timeline: TimelineId::from(timeline),
                segment_size: SegmentSize::try_from(16 * MIB).unwrap(),
                range: Lsn(start)..Lsn(start + MIB),
                parts: Vec::new(),
                segments_end_lsn: SEGMENTS_END_LSN,
            };
            let start_request = |range| self.requests.push(range);
            let blocks = self
                .read_ahead
                .handle_read(Instant::ZERO, &plan, start_request);
            blocks
                .first()
                .is_some_and(|block| block.range.contains(&Lsn(start)))
        }

        fn get_buffered_bytes(&self, timeline: u128) -> u64 {
            let cursors = self.read_ahead.cursors.iter();
            cursors
                .filter(|cursor| cursor.timeline == TimelineId::from(timeline))
                .flat_map(|cursor| &cursor.blocks)
                .map(|block| block.range.end - block.range.start)
                .sum()
        }
    }

    #[test]
    fn unaligned_reader_requests_each_stored_byte_once() {
        let mut fixture = Fixture::new();
        for index in 0..160 {
            assert_eq!(fixture.read_chunk(1, 7 + index * MIB), index > 0);
            if (16..120).contains(&index) {
                let expected = BUDGET_BYTES - 4 * MIB..=BUDGET_BYTES + 4 * MIB;
                assert!(expected.contains(&fixture.get_buffered_bytes(1)));
            }
        }
        let mut lsn = Lsn(7 + MIB);
        for range in fixture.requests {
            assert_eq!(range.start, lsn);
            assert_eq!(range.start.0 / (16 * MIB), (range.end.0 - 1) / (16 * MIB));
            lsn = range.end;
        }
        assert_eq!(lsn, SEGMENTS_END_LSN);
        assert!(fixture.read_ahead.cursors.is_empty());
    }

    #[test]
    fn later_reader_gets_an_equal_share() {
        let mut fixture = Fixture::new();
        for index in 0..100 {
            fixture.read_chunk(1, index * MIB);
            if index >= 40 {
                fixture.read_chunk(2, index * MIB);
            }
        }
        for timeline in [1, 2] {
            assert!(
                fixture
                    .get_buffered_bytes(timeline)
                    .abs_diff(BUDGET_BYTES / 2)
                    <= 2 * MIB
            );
        }
    }

    #[test]
    fn random_reads_request_nothing_and_displace_no_sequential_reader() {
        let mut fixture = Fixture::new();
        fixture.read_chunk(1, 0);
        fixture.read_chunk(1, MIB);
        let request_count = fixture.requests.len();
        for index in 0..1000 {
            assert!(!fixture.read_chunk(2, index * 1000));
        }
        assert_eq!(fixture.requests.len(), request_count);
        assert_eq!(fixture.read_ahead.cursors.len(), MAX_CURSOR_COUNT);
        assert!(fixture.read_chunk(1, 2 * MIB));
    }

    #[test]
    fn paused_reader_returns_its_memory() {
        let mut fixture = Fixture::new();
        for index in 0..41 {
            fixture.read_chunk(1, index * MIB);
        }
        assert!(!fixture.memory.has_capacity(Account::ReadAhead));
        fixture
            .read_ahead
            .handle_tick(Instant::ZERO + CURSOR_TIMEOUT);
        assert!(fixture.memory.has_capacity(Account::ReadAhead));
    }
}
