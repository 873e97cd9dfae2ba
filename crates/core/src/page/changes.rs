//! The changes to the pages of one timeline since a checkpoint.
//!
//! Changes go to the active layer. Freezing makes it immutable, so that other threads can write it to
//! a checkpoint, add it to the cache and free it, without a copy on the event loop.
//!
//! Most timelines receive a few small records between two checkpoints, and are rarely read. Their
//! patches therefore go to one buffer in log order, which costs one cache miss and no allocation. Only
//! a full buffer is sorted into a delta for each page, which bounds the time of a read.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::PageDelta;
use super::delta::write_patch;
use crate::Lsn;
use crate::prefetch::prefetch_address;

const MAX_BUFFER_BYTES: usize = 8 << 10;
const MIN_BUFFER_BYTES: usize = 512;

/// An estimate of a page's share of a map node and of the allocator's header.
const PAGE_OVERHEAD_BYTES: usize = 64;

/// A buffered patch follows `end_lsn (8) | page_number (4)`, and has a header of 4 bytes.
const ENTRY_HEADER_BYTES: usize = 16;

struct Entry<'a> {
    /// The start of the entry in its buffer.
    offset: usize,
    end_lsn: Lsn,
    page_number: u32,
    /// One encoded patch.
    delta: &'a [u8],
}

/// The changes to the pages of one timeline.
#[derive(Clone, Debug, Default)]
pub struct PageChanges {
    /// Oldest first, each with an LSN at or above the end of its last record.
    frozen: Vec<(Lsn, Arc<Layer>)>,
    frozen_bytes: usize,
    active: Layer,
}

impl PageChanges {
    /// Overwrites the bytes from `offset` of a page. The record ends at or below `end_lsn`, which
    /// never decreases.
    pub fn push_patch(&mut self, page_number: u32, offset: u16, data: &[u8], end_lsn: Lsn) {
        self.active.push_patch(page_number, offset, data, end_lsn);
    }

    /// Returns each changed page with its encoded deltas, oldest first, in the order of page numbers.
    pub fn list_deltas(&self) -> Vec<(u32, &[u8])> {
        let mut deltas = Vec::new();
        for layer in self.iter_layers() {
            let (sorted, buffered) = (layer.pages.iter(), iter_entries(&layer.buffer));
            deltas.extend(sorted.map(|(&number, (delta, _))| (number, delta.as_bytes())));
            deltas.extend(buffered.map(|entry| (entry.page_number, entry.delta)));
        }
        deltas.sort_by_key(|(page_number, _)| *page_number);
        deltas
    }

    /// Appends the encoded delta of one page to `output`.
    pub(super) fn copy_delta(&self, page_number: u32, output: &mut Vec<u8>) {
        for layer in self.iter_layers() {
            if let Some((delta, _)) = layer.pages.get(&page_number) {
                output.extend_from_slice(delta.as_bytes());
            }
            for entry in iter_entries(&layer.buffer) {
                if entry.page_number == page_number {
                    output.extend_from_slice(entry.delta);
                }
            }
        }
    }

    fn iter_layers(&self) -> impl Iterator<Item = &Layer> {
        let frozen = self.frozen.iter().map(|(_, layer)| &**layer);
        frozen.chain([&self.active])
    }

    /// Estimates the memory that the changes hold.
    pub fn get_memory_bytes(&self) -> usize {
        self.frozen_bytes + self.active.get_memory_bytes()
    }

    pub(super) fn prefetch_buffer(&self) {
        prefetch_address(self.active.buffer.as_ptr_range().end);
    }

    /// Freezes the active layer, whose records end at or below `lsn`.
    pub(super) fn freeze_layer(&mut self, lsn: Lsn) {
        if self.active.get_memory_bytes() > 0 {
            let layer = std::mem::take(&mut self.active);
            self.active.capacity_hint = layer.buffer.len() + layer.page_bytes;
            self.frozen_bytes += layer.get_memory_bytes();
            self.frozen.push((lsn, Arc::new(layer)));
        }
    }

    /// Returns the frozen layers, without copying them.
    pub(super) fn share_frozen_layers(&self) -> Self {
        Self {
            frozen: self.frozen.clone(),
            frozen_bytes: self.frozen_bytes,
            active: Layer::default(),
        }
    }

    /// Frees the frozen changes that end at or below `lsn`. A sorted page with a later change stays whole.
    pub(super) fn discard_changes(&mut self, lsn: Lsn) {
        self.frozen.retain(|(end_lsn, _)| *end_lsn > lsn);
        self.frozen_bytes = 0;
        for (_, layer) in &mut self.frozen {
            Arc::make_mut(layer).discard_changes(lsn);
            self.frozen_bytes += layer.get_memory_bytes();
        }
        self.frozen
            .retain(|(_, layer)| layer.get_memory_bytes() > 0);
    }
}

#[derive(Clone, Debug, Default)]
struct Layer {
    /// Newer than `pages`.
    buffer: Vec<u8>,
    /// The size of the previous layer, with which `buffer` is allocated.
    capacity_hint: usize,
    /// Each delta with an LSN at or above the end of its last record.
    pages: BTreeMap<u32, (PageDelta, Lsn)>,
    page_bytes: usize,
}

impl Layer {
    fn push_patch(&mut self, page_number: u32, offset: u16, data: &[u8], end_lsn: Lsn) {
        let required_bytes = self.buffer.len() + ENTRY_HEADER_BYTES + data.len();
        if required_bytes > MAX_BUFFER_BYTES || data.len() > MAX_BUFFER_BYTES / 2 {
            self.sort_buffer();
            return self.update_page(page_number, end_lsn, |delta| delta.push_patch(offset, data));
        }
        if required_bytes > self.buffer.capacity() {
            let capacity = required_bytes.max(self.capacity_hint).next_power_of_two();
            let capacity = capacity.clamp(MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
            self.buffer.reserve_exact(capacity - self.buffer.len());
        }
        self.buffer.extend_from_slice(&end_lsn.0.to_le_bytes());
        self.buffer.extend_from_slice(&page_number.to_le_bytes());
        write_patch(&mut self.buffer, offset.into(), data);
    }

    fn get_memory_bytes(&self) -> usize {
        self.buffer.capacity() + self.page_bytes
    }

    fn discard_changes(&mut self, lsn: Lsn) {
        for (_, (delta, _)) in self.pages.extract_if(.., |_, (_, end_lsn)| *end_lsn <= lsn) {
            self.page_bytes -= PAGE_OVERHEAD_BYTES + delta.get_allocated_bytes();
        }
        let retained = iter_entries(&self.buffer).find(|entry| entry.end_lsn > lsn);
        self.buffer = retained.map_or(Vec::new(), |entry| self.buffer[entry.offset..].to_vec());
    }

    fn sort_buffer(&mut self) {
        let mut buffer = std::mem::take(&mut self.buffer);
        let mut entries = Vec::from_iter(iter_entries(&buffer));
        entries.sort_unstable_by_key(|entry| (entry.page_number, entry.offset));
        for page_entries in entries.chunk_by(|left, right| left.page_number == right.page_number) {
            let deltas = page_entries.iter().map(|entry| entry.delta);
            let last = &page_entries[page_entries.len() - 1];
            self.update_page(last.page_number, last.end_lsn, |delta| {
                delta.append_deltas(deltas)
            });
        }
        buffer.clear();
        self.buffer = buffer;
    }

    fn update_page(&mut self, page_number: u32, end_lsn: Lsn, update: impl FnOnce(&mut PageDelta)) {
        let (delta, page_lsn) = self.pages.entry(page_number).or_insert_with(|| {
            self.page_bytes += PAGE_OVERHEAD_BYTES;
            Default::default()
        });
        let previous_bytes = delta.get_allocated_bytes();
        update(delta);
        *page_lsn = end_lsn;
        self.page_bytes += delta.get_allocated_bytes() - previous_bytes;
    }
}

fn iter_entries(buffer: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    let mut remainder = buffer;
    std::iter::from_fn(move || {
        let offset = buffer.len() - remainder.len();
        let (end_lsn, rest) = remainder.split_first_chunk()?;
        let (page_number, rest) = rest.split_first_chunk()?;
        let delta;
        (delta, remainder) = rest.split_at(4 + usize::from(u16::from_le_bytes([rest[2], rest[3]])));
        Some(Entry {
            offset,
            end_lsn: Lsn(u64::from_le_bytes(*end_lsn)),
            page_number: u32::from_le_bytes(*page_number),
            delta,
        })
    })
}
