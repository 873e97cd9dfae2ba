//! The changes of one timeline in one span of its log.
//!
//! Most timelines receive a few small records between two checkpoints, and are rarely read. Their
//! patches therefore go to buffers in log order, which costs one cache miss and no allocation. Only
//! many buffers are sorted into a delta for each page, which bounds the time of a read.

use std::collections::BTreeMap;

use walbroker_core::Lsn;
use walbroker_core::prefetch::{prefetch_address, prefetch_object};

use super::pool::BufferPool;
use crate::delta::write_patch;
use crate::{PAGE_SIZE, PageDelta};

/// An estimate of a page's share of a map node and of the allocator's header.
const PAGE_OVERHEAD_BYTES: usize = 80;

/// A buffered patch follows its page number, and has a header of 4 bytes.
const ENTRY_HEADER_BYTES: usize = 8;

/// An empty layer keeps space for this many buffers, which is the least that a vector allocates.
const MAX_SPARE_BUFFER_COUNT: usize = 4;

/// The most memory that an empty layer takes.
pub(super) const EMPTY_LAYER_BYTES: usize =
    size_of::<Layer>() + MAX_SPARE_BUFFER_COUNT * size_of::<Buffer>();

/// Patches in log order.
#[derive(Clone, Debug, Default)]
struct Buffer {
    entries: Vec<u8>,
    lsn: Lsn,
    /// One bit for the low byte of each page number, so that a read skips most buffers.
    page_bits: [u64; 4],
}

/// Returns the index and the mask of a page in [`Buffer::page_bits`].
fn locate_page_bit(page_number: u32) -> (usize, u64) {
    (page_number as usize / 64 % 4, 1 << (page_number % 64))
}

/// Each delta and buffer has an LSN at or above the end of its last record. Fields are oldest first.
#[derive(Clone, Debug, Default)]
pub(super) struct Layer {
    pages: BTreeMap<u32, (PageDelta, Lsn)>,
    full_buffers: Vec<Buffer>,
    last_buffer: Buffer,
    page_bytes: usize,
    buffer_bytes: usize,
}

impl Layer {
    pub(super) fn push_patch(
        &mut self,
        pool: &mut BufferPool,
        page_number: u32,
        offset: u16,
        data: &[u8],
        end_lsn: Lsn,
    ) {
        let entry_bytes = ENTRY_HEADER_BYTES + data.len();
        let entries = &self.last_buffer.entries;
        if entries.len() + entry_bytes > entries.capacity() {
            if self.buffer_bytes >= pool.get_max_unsorted_bytes() {
                self.sort_buffers(pool);
            }
            // A bulk load of whole pages is copied only once.
            if data.len() > PAGE_SIZE / 2 && self.buffer_bytes == 0 {
                return self.update_page(page_number, end_lsn, |delta| {
                    delta.push_pooled_patch(pool, offset, data)
                });
            }
            self.close_buffer();
            self.last_buffer.entries = pool.take_next_buffer(entry_bytes, self.buffer_bytes);
            self.buffer_bytes += self.last_buffer.entries.capacity();
        }
        let (buffer, (index, mask)) = (&mut self.last_buffer, locate_page_bit(page_number));
        buffer.entries.extend_from_slice(&page_number.to_le_bytes());
        write_patch(&mut buffer.entries, offset.into(), data);
        buffer.lsn = end_lsn;
        buffer.page_bits[index] |= mask;
    }

    /// Appends page numbers and encoded deltas to `output`. Those of one page are oldest first.
    pub(super) fn list_deltas<'a>(&'a self, output: &mut Vec<(u32, &'a [u8])>) {
        let sorted = self.pages.iter();
        output.extend(sorted.map(|(&number, (delta, _))| (number, delta.as_bytes())));
        for buffer in self.iter_buffers() {
            output.extend(iter_patches(&buffer.entries));
        }
    }

    pub(super) fn copy_delta(&self, page_number: u32, output: &mut Vec<u8>) {
        if let Some((delta, _)) = self.pages.get(&page_number) {
            output.extend_from_slice(delta.as_bytes());
        }
        let (index, mask) = locate_page_bit(page_number);
        let buffers = (self.iter_buffers()).filter(|buffer| buffer.page_bits[index] & mask != 0);
        let patches = buffers.flat_map(|buffer| iter_patches(&buffer.entries));
        (patches.filter(|(number, _)| *number == page_number))
            .for_each(|(_, patch)| output.extend_from_slice(patch));
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        self.buffer_bytes + self.page_bytes
    }

    pub(super) fn prefetch_buffer(&self) {
        // A typical patch fills three cache lines.
        for offset in [0, 64, 128] {
            prefetch_address(
                self.last_buffer
                    .entries
                    .as_ptr_range()
                    .end
                    .wrapping_add(offset),
            );
        }
    }

    /// Starts loading the patches of a layer with few changes.
    pub(super) fn prefetch_entries(&self) {
        prefetch_object(&self.last_buffer.entries[..]);
        prefetch_address(self.full_buffers.as_ptr());
    }

    /// Empties the layer for another timeline.
    pub(super) fn clear_changes(&mut self, pool: &mut BufferPool) {
        self.discard_changes(pool, Lsn(u64::MAX));
        if self.full_buffers.capacity() > MAX_SPARE_BUFFER_COUNT {
            self.full_buffers = Vec::new();
        }
    }

    /// Returns to `pool` the sorted pages and the buffers that end at or below `lsn`.
    pub(super) fn discard_changes(&mut self, pool: &mut BufferPool, lsn: Lsn) {
        // Building the rest anew is cheaper than removing most entries.
        let pages = std::mem::take(&mut self.pages).into_iter();
        self.pages = BTreeMap::from_iter(pages.filter_map(|(number, (delta, end_lsn))| {
            if end_lsn > lsn {
                return Some((number, (delta, end_lsn)));
            }
            self.page_bytes -= PAGE_OVERHEAD_BYTES + delta.get_allocated_bytes();
            pool.return_buffer(delta.into_buffer());
            None
        }));
        self.discard_buffers(pool, lsn);
    }

    fn discard_buffers(&mut self, pool: &mut BufferPool, lsn: Lsn) {
        for buffer in self.full_buffers.extract_if(.., |buffer| buffer.lsn <= lsn) {
            pool.return_buffer(buffer.entries);
        }
        if self.last_buffer.lsn <= lsn {
            pool.return_buffer(std::mem::take(&mut self.last_buffer).entries);
        }
        let buffers = self.iter_buffers();
        self.buffer_bytes = buffers.map(|buffer| buffer.entries.capacity()).sum();
    }

    fn iter_buffers(&self) -> impl Iterator<Item = &Buffer> {
        self.full_buffers.iter().chain([&self.last_buffer])
    }

    fn close_buffer(&mut self) {
        if !self.last_buffer.entries.is_empty() {
            self.full_buffers
                .push(std::mem::take(&mut self.last_buffer));
        }
    }

    fn sort_buffers(&mut self, pool: &mut BufferPool) {
        self.close_buffer();
        let buffers = std::mem::take(&mut self.full_buffers);
        let mut patches = Vec::new();
        for Buffer { entries, lsn, .. } in &buffers {
            patches.extend(iter_patches(entries).map(|(number, patch)| (number, patch, *lsn)));
        }
        patches.sort_by_key(|(page_number, ..)| *page_number);
        for page_patches in patches.chunk_by(|left, right| left.0 == right.0) {
            let deltas = page_patches.iter().map(|(_, patch, _)| *patch);
            let (page_number, _, end_lsn) = page_patches[page_patches.len() - 1];
            self.update_page(page_number, end_lsn, |delta| {
                delta.append_deltas(pool, deltas)
            });
        }
        self.full_buffers = buffers;
        self.discard_buffers(pool, Lsn(u64::MAX));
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

/// Iterates over the page numbers and encoded patches in `buffer`.
fn iter_patches(mut buffer: &[u8]) -> impl Iterator<Item = (u32, &[u8])> {
    // Each header locates the next, so their cache misses would not overlap.
    prefetch_object(buffer);
    std::iter::from_fn(move || {
        let (page_number, rest) = buffer.split_first_chunk()?;
        let patch;
        (patch, buffer) = rest.split_at(4 + usize::from(u16::from_le_bytes([rest[2], rest[3]])));
        Some((u32::from_le_bytes(*page_number), patch))
    })
}
