//! The changes of one timeline in one span of its log.
//!
//! Most timelines receive a few small records between two checkpoints, and are rarely read. Their
//! patches therefore go to buffers in log order, which costs one cache miss and no allocation. Only
//! many buffers are sorted into a delta for each page, which bounds the time of a read.

use std::collections::BTreeMap;

use walbroker_core::Lsn;
use walbroker_core::prefetch::{prefetch_address, prefetch_object};

use crate::delta::write_patch;
use crate::{PAGE_SIZE, PageDelta};

const BUFFER_BYTES: usize = 1 << 10;
const MAX_UNSORTED_BYTES: usize = 64 << 10;

/// An estimate of a page's share of a map node and of the allocator's header.
const PAGE_OVERHEAD_BYTES: usize = 80;

/// A buffered patch follows its page number, and has a header of 4 bytes.
const ENTRY_HEADER_BYTES: usize = 8;

/// Empty buffers. Freeing thousands at each checkpoint would fragment the event loop's heap, which
/// slows all of its allocations: see `journal/page-server-cost.md`.
#[derive(Debug, Default)]
pub(crate) struct BufferPool {
    buffers: Vec<Vec<u8>>,
    max_count: usize,
}

impl BufferPool {
    pub(crate) fn new(max_bytes: usize) -> Self {
        Self {
            buffers: Vec::new(),
            max_count: max_bytes / BUFFER_BYTES,
        }
    }

    fn take_buffer(&mut self, min_bytes: usize) -> Vec<u8> {
        let pooled = self.buffers.pop_if(|_| min_bytes <= BUFFER_BYTES);
        pooled.unwrap_or_else(|| Vec::with_capacity(min_bytes.max(BUFFER_BYTES)))
    }

    fn return_buffer(&mut self, mut buffer: Vec<u8>) {
        if buffer.capacity() == BUFFER_BYTES && self.buffers.len() < self.max_count {
            buffer.clear();
            self.buffers.push(buffer);
        }
    }
}

/// Each delta and buffer has an LSN at or above the end of its last record. Fields are oldest first.
#[derive(Clone, Debug, Default)]
pub(super) struct Layer {
    pages: BTreeMap<u32, (PageDelta, Lsn)>,
    full_buffers: Vec<(Vec<u8>, Lsn)>,
    last_buffer: (Vec<u8>, Lsn),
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
        if data.len() > PAGE_SIZE / 2 {
            self.sort_buffers(pool);
            return self.update_page(page_number, end_lsn, |delta| delta.push_patch(offset, data));
        }
        let (buffer, entry_bytes) = (&self.last_buffer.0, ENTRY_HEADER_BYTES + data.len());
        if buffer.len() + entry_bytes > buffer.capacity() {
            if self.buffer_bytes >= MAX_UNSORTED_BYTES {
                self.sort_buffers(pool);
            }
            self.close_buffer();
            self.last_buffer.0 = pool.take_buffer(entry_bytes);
            self.buffer_bytes += self.last_buffer.0.capacity();
        }
        let (buffer, lsn) = &mut self.last_buffer;
        buffer.extend_from_slice(&page_number.to_le_bytes());
        write_patch(buffer, offset.into(), data);
        *lsn = end_lsn;
    }

    /// Iterates over page numbers and encoded deltas. Those of one page are oldest first.
    pub(super) fn iter_deltas(&self) -> impl Iterator<Item = (u32, &[u8])> {
        let sorted = self
            .pages
            .iter()
            .map(|(&number, (delta, _))| (number, delta.as_bytes()));
        sorted.chain(self.iter_buffered_patches())
    }

    pub(super) fn copy_delta(&self, page_number: u32, output: &mut Vec<u8>) {
        if let Some((delta, _)) = self.pages.get(&page_number) {
            output.extend_from_slice(delta.as_bytes());
        }
        let patches = self
            .iter_buffered_patches()
            .filter(|(number, _)| *number == page_number);
        patches.for_each(|(_, patch)| output.extend_from_slice(patch));
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        self.buffer_bytes + self.page_bytes
    }

    pub(super) fn prefetch_buffer(&self) {
        prefetch_address(self.last_buffer.0.as_ptr_range().end);
    }

    /// Frees the sorted pages that end at or below `lsn`.
    pub(super) fn discard_pages(&mut self, lsn: Lsn) {
        for (_, (delta, _)) in self.pages.extract_if(.., |_, (_, end_lsn)| *end_lsn <= lsn) {
            self.page_bytes -= PAGE_OVERHEAD_BYTES + delta.get_allocated_bytes();
        }
    }

    /// Returns to `pool` the buffers that end at or below `lsn`.
    pub(super) fn discard_buffers(&mut self, pool: &mut BufferPool, lsn: Lsn) {
        for (buffer, _) in self
            .full_buffers
            .extract_if(.., |(_, end_lsn)| *end_lsn <= lsn)
        {
            pool.return_buffer(buffer);
        }
        if self.last_buffer.1 <= lsn {
            pool.return_buffer(std::mem::take(&mut self.last_buffer.0));
        }
        self.buffer_bytes = self.iter_buffers().map(Vec::capacity).sum();
    }

    fn iter_buffers(&self) -> impl Iterator<Item = &Vec<u8>> {
        self.full_buffers
            .iter()
            .chain([&self.last_buffer])
            .map(|(buffer, _)| buffer)
    }

    fn iter_buffered_patches(&self) -> impl Iterator<Item = (u32, &[u8])> {
        self.iter_buffers().flat_map(|buffer| iter_patches(buffer))
    }

    fn close_buffer(&mut self) {
        if !self.last_buffer.0.is_empty() {
            self.full_buffers
                .push(std::mem::take(&mut self.last_buffer));
        }
    }

    fn sort_buffers(&mut self, pool: &mut BufferPool) {
        self.close_buffer();
        let buffers = std::mem::take(&mut self.full_buffers);
        let mut patches = Vec::new();
        for (buffer, lsn) in &buffers {
            patches.extend(iter_patches(buffer).map(|(number, patch)| (number, patch, *lsn)));
        }
        patches.sort_by_key(|(page_number, ..)| *page_number);
        for page_patches in patches.chunk_by(|left, right| left.0 == right.0) {
            let deltas = page_patches.iter().map(|(_, patch, _)| *patch);
            let (page_number, _, end_lsn) = page_patches[page_patches.len() - 1];
            self.update_page(page_number, end_lsn, |delta| delta.append_deltas(deltas));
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
