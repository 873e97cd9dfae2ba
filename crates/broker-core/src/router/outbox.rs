//! What each subscriber has yet to be sent.
//!
//! A report is appended to the subscriber's buffer as the publisher encoded it. When the buffer is
//! full, the report sets a dirty bit instead. Later deltas then have no base, so they are conflated
//! until a full row with the latest value clears the bit.

use std::collections::VecDeque;

use crate::Rows;
use crate::flow::{BATCH_BYTES, Backlog};
use crate::rows::RowWriter;

/// With the open batch, these hold a second of a reference page server's reports, so that
/// simultaneous bursts of all publishers are not conflated.
const MAX_SEALED_BATCH_COUNT: usize = 5;
/// The typical size of the full rows of one dirty handle.
const DIRTY_HANDLE_BYTES: usize = 128;

/// A delivery to a current subscriber reads and writes only the first cache line.
#[derive(Clone, Debug, Default)]
#[repr(C, align(64))]
pub(super) struct Outbox {
    has_dirty_handles: bool,
    pub(super) writer: RowWriter,
    /// Full batches that precede the rows of `writer`. Each is a message of its own, because a
    /// connection's buffers keep the size of its largest message.
    sealed_batches: VecDeque<Rows>,
    /// The handles with a nonzero mask, each once. FIFO order starves no timeline.
    dirty_handles: VecDeque<u32>,
    /// For each handle, one dirty bit per publisher slot.
    dirty_masks: Vec<u16>,
}

impl Outbox {
    pub(super) fn grow_handles(&mut self, handle_count: usize) {
        self.dirty_masks.resize(handle_count, 0);
    }

    /// Returns whether `writer` may take another row, after sealing its batch if that is full.
    #[inline]
    pub(super) fn reserve_row(&mut self) -> bool {
        self.writer.get_byte_count() < BATCH_BYTES || self.seal_batch()
    }

    #[cold]
    fn seal_batch(&mut self) -> bool {
        let has_capacity = self.sealed_batches.len() < MAX_SEALED_BATCH_COUNT;
        if has_capacity {
            self.sealed_batches.push_back(self.writer.take_rows());
        }
        has_capacity
    }

    pub(super) fn has_full_batch(&self) -> bool {
        !self.sealed_batches.is_empty() || self.writer.get_byte_count() >= BATCH_BYTES
    }

    /// Removes the oldest batch.
    pub(super) fn take_batch(&mut self) -> Rows {
        let Some(batch) = self.sealed_batches.pop_front() else {
            return self.writer.take_rows();
        };
        // Dirty reports are written without a reservation, so the open batch may be full.
        self.reserve_row();
        batch
    }

    pub(super) fn mark_dirty(&mut self, handle: u32, slot_mask: u16) {
        let mask = &mut self.dirty_masks[handle as usize];
        if *mask == 0 && slot_mask != 0 {
            self.dirty_handles.push_back(handle);
            self.has_dirty_handles = true;
        }
        *mask |= slot_mask;
    }

    /// Returns the handle that has been dirty for longest, and clears its mask.
    pub(super) fn pop_dirty(&mut self) -> Option<(u32, u16)> {
        let handle = self.dirty_handles.pop_front()?;
        self.has_dirty_handles = !self.dirty_handles.is_empty();
        let mask = std::mem::take(&mut self.dirty_masks[handle as usize]);
        Some((handle, mask))
    }

    pub(super) fn count_dirty_handles(&self) -> usize {
        self.dirty_handles.len()
    }

    pub(super) fn get_backlog(&self) -> Backlog {
        match self.writer.get_byte_count() + self.dirty_handles.len() * DIRTY_HANDLE_BYTES {
            _ if !self.sealed_batches.is_empty() => Backlog::FullBatch,
            0 => Backlog::Empty,
            1..BATCH_BYTES => Backlog::PartialBatch,
            _ => Backlog::FullBatch,
        }
    }
}

/// The outboxes of all sessions.
#[derive(Clone, Debug, Default)]
pub(super) struct Outboxes {
    /// Indexed by session.
    outboxes: Vec<Outbox>,
    pub(super) conflated_count: u64,
}

impl Outboxes {
    pub(super) fn get(&self, session: u16) -> &Outbox {
        &self.outboxes[usize::from(session)]
    }

    pub(super) fn get_mut(&mut self, session: u16) -> &mut Outbox {
        &mut self.outboxes[usize::from(session)]
    }

    pub(super) fn reset_session(&mut self, session: u16) {
        let session_count = self.outboxes.len().max(usize::from(session) + 1);
        self.outboxes.resize_with(session_count, Outbox::default);
        *self.get_mut(session) = Outbox::default();
    }

    /// Appends a row by calling `write_row` with `handle` and `slot`, or conflates it.
    #[inline(always)]
    pub(super) fn deliver_row(
        &mut self,
        session: u16,
        handle: u32,
        slot: u8,
        write_row: &impl Fn(&mut RowWriter, u32, u8),
    ) {
        let outbox = &mut self.outboxes[usize::from(session)];
        // The first condition spares a current subscriber the cache miss on its masks.
        if outbox.has_dirty_handles && outbox.dirty_masks[handle as usize] & 1 << slot != 0 {
            self.conflated_count += 1;
        } else if outbox.reserve_row() {
            write_row(&mut outbox.writer, handle, slot);
        } else {
            outbox.mark_dirty(handle, 1 << slot);
        }
    }
}
