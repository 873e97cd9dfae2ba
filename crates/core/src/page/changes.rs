//! The changes to the pages of one timeline since a checkpoint.
//!
//! Most timelines receive a few small records between two checkpoints, and are rarely read. Their
//! patches therefore go to one buffer in log order, which costs one cache miss and no allocation. Only
//! a full buffer is sorted into a delta for each page, which bounds the time of a read.

use std::collections::BTreeMap;

use super::PageDelta;
use super::delta::write_patch;
use crate::Lsn;
use crate::prefetch::prefetch_address;

const MAX_BUFFER_BYTES: usize = 16 << 10;
const MIN_BUFFER_BYTES: usize = 512;

/// An estimate of a page's share of a map node and of the allocator's header.
const PAGE_OVERHEAD_BYTES: usize = 80;

/// A buffered patch follows `end_lsn (8) | page_number (4)`, and has a header of 4 bytes.
const ENTRY_HEADER_BYTES: usize = 16;

struct Entry<'a> {
    end_lsn: Lsn,
    page_number: u32,
    /// One encoded patch.
    delta: &'a [u8],
}

/// The changes to the pages of one timeline.
#[derive(Clone, Debug, Default)]
pub struct PageChanges {
    /// Newer than `pages`.
    buffer: Vec<u8>,
    /// The last size of `buffer`, with which it is allocated again.
    capacity_hint: usize,
    /// Each delta with an LSN at or above the end of its last record.
    pages: BTreeMap<u32, (PageDelta, Lsn)>,
    page_bytes: usize,
}

impl PageChanges {
    /// Overwrites the bytes from `offset` of a page. The record ends at or below `end_lsn`, which
    /// never decreases.
    pub fn push_patch(&mut self, page_number: u32, offset: u16, data: &[u8], end_lsn: Lsn) {
        let required_bytes = self.buffer.len() + ENTRY_HEADER_BYTES + data.len();
        if required_bytes > MAX_BUFFER_BYTES {
            self.sort_buffer();
        } else if required_bytes > self.buffer.capacity() {
            let capacity = required_bytes.max(self.capacity_hint).max(MIN_BUFFER_BYTES);
            (self.buffer).reserve_exact(capacity.next_power_of_two() - self.buffer.len());
        }
        self.buffer.extend_from_slice(&end_lsn.0.to_le_bytes());
        self.buffer.extend_from_slice(&page_number.to_le_bytes());
        write_patch(&mut self.buffer, offset.into(), data);
    }

    /// Returns each changed page with its encoded deltas, oldest first, in the order of page numbers.
    pub fn list_deltas(&self) -> Vec<(u32, &[u8])> {
        let sorted = (self.pages.iter()).map(|(&number, (delta, _))| (number, delta.as_bytes()));
        let buffered = iter_entries(&self.buffer).map(|entry| (entry.page_number, entry.delta));
        let mut deltas: Vec<_> = sorted.chain(buffered).collect();
        deltas.sort_by_key(|(page_number, _)| *page_number);
        deltas
    }

    /// Appends the encoded delta of one page to `output`.
    pub(super) fn copy_delta(&self, page_number: u32, output: &mut Vec<u8>) {
        if let Some((delta, _)) = self.pages.get(&page_number) {
            output.extend_from_slice(delta.as_bytes());
        }
        for entry in iter_entries(&self.buffer).filter(|entry| entry.page_number == page_number) {
            output.extend_from_slice(entry.delta);
        }
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        self.buffer.capacity() + self.page_bytes
    }

    pub(super) fn prefetch_buffer(&self) {
        prefetch_address(self.buffer.as_ptr_range().end);
    }

    /// Removes and returns all changes.
    pub(super) fn take_changes(&mut self) -> Self {
        let changes = std::mem::take(self);
        self.capacity_hint = changes.buffer.len();
        changes
    }

    /// Frees changes that end at or below `lsn`. A sorted page with a later change stays whole.
    pub(super) fn discard_changes(&mut self, lsn: Lsn) {
        for (_, (delta, _)) in self.pages.extract_if(.., |_, (_, end_lsn)| *end_lsn <= lsn) {
            self.page_bytes -= PAGE_OVERHEAD_BYTES + delta.get_allocated_bytes();
        }
        let discarded = iter_entries(&self.buffer).take_while(|entry| entry.end_lsn <= lsn);
        let byte_count = discarded
            .map(|entry| ENTRY_HEADER_BYTES + entry.get_data().len())
            .sum();
        self.capacity_hint = byte_count;
        self.buffer.drain(..byte_count);
        if self.buffer.is_empty() {
            self.buffer = Vec::new();
        }
    }

    /// Adds `newer`, whose changes all follow these.
    pub(super) fn append_changes(&mut self, newer: Self) {
        // A clone has less spare capacity than its original.
        let deltas = self.pages.values();
        self.page_bytes =
            (deltas.map(|(delta, _)| PAGE_OVERHEAD_BYTES + delta.get_allocated_bytes())).sum();
        self.sort_buffer();
        for (page_number, (delta, end_lsn)) in newer.pages {
            self.update_page(page_number, end_lsn, |older| older.append_delta(&delta));
        }
        self.buffer = newer.buffer;
    }

    fn sort_buffer(&mut self) {
        let mut buffer = std::mem::take(&mut self.buffer);
        for entry in iter_entries(&buffer) {
            let offset = u16::from_le_bytes([entry.delta[0], entry.delta[1]]);
            self.update_page(entry.page_number, entry.end_lsn, |delta| {
                delta.push_patch(offset, entry.get_data())
            });
        }
        buffer.clear();
        self.buffer = buffer;
    }

    fn update_page(&mut self, page_number: u32, end_lsn: Lsn, update: impl FnOnce(&mut PageDelta)) {
        let (delta, lsn) = self.pages.entry(page_number).or_insert_with(|| {
            self.page_bytes += PAGE_OVERHEAD_BYTES;
            Default::default()
        });
        let previous_bytes = delta.get_allocated_bytes();
        update(delta);
        self.page_bytes += delta.get_allocated_bytes() - previous_bytes;
        *lsn = end_lsn;
    }
}

impl Entry<'_> {
    fn get_data(&self) -> &[u8] {
        &self.delta[4..]
    }
}

fn iter_entries(mut buffer: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    std::iter::from_fn(move || {
        let (end_lsn, rest) = buffer.split_first_chunk()?;
        let (page_number, rest) = rest.split_first_chunk()?;
        let delta;
        (delta, buffer) = rest.split_at(4 + usize::from(u16::from_le_bytes([rest[2], rest[3]])));
        Some(Entry {
            end_lsn: Lsn(u64::from_le_bytes(*end_lsn)),
            page_number: u32::from_le_bytes(*page_number),
            delta,
        })
    })
}
