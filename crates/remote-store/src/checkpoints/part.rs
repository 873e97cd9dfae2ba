//! Encodes pages into the blocks of one object of a run.

use std::ops::Range;

use serde::{Serialize, Serializer};
use walbroker_core::{Lsn, TimelineId};
use walbroker_page_core::{DeltaMerger, Deltas, has_page_image};

use super::block::{BLOCK_ENVELOPE, PageKey};
use super::page_list::{MAX_CHUNK_PAGE_COUNT, PageChunk};
use super::run::{BlockEntry, PageVersion};

/// An uncached read transfers this much per run.
const BLOCK_BYTES: usize = 32 << 10;

/// The input of one part. It bounds the memory of writing a run of any size.
pub(super) const PART_BYTES: usize = 8 << 20;

/// What a part adds to the index of its run.
#[derive(Default)]
pub(super) struct PartIndex {
    pub(super) number: u32,
    pub(super) blocks: Vec<BlockEntry>,
    /// Each chunk with the size of its pages.
    pub(super) pages: Vec<(TimelineId, PageChunk, u64)>,
}

/// Unlike a slice, it is serialized with one copy.
struct ByteString<'a>(&'a [u8]);

impl Serialize for ByteString<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

pub(super) struct PartBuilder {
    index: PartIndex,
    data: Vec<u8>,
    merger: Box<DeltaMerger>,
    /// The pages of the unfinished block, each with its range in `block_deltas`.
    block_pages: Vec<(PageKey, Range<usize>)>,
    block_deltas: Vec<u8>,
    /// The pages of the unfinished chunk, their timeline and their size.
    chunk_pages: Vec<PageVersion>,
    chunk_timeline: TimelineId,
    chunk_bytes: u64,
}

impl PartBuilder {
    pub(super) fn new(number: u32, buffer: Vec<u8>) -> Self {
        Self {
            index: PartIndex {
                number,
                ..PartIndex::default()
            },
            data: buffer,
            merger: Box::default(),
            block_pages: Vec::new(),
            block_deltas: Vec::new(),
            chunk_pages: Vec::new(),
            chunk_timeline: TimelineId::default(),
            chunk_bytes: 0,
        }
    }

    /// Adds a page above all added ones, from its `deltas`, oldest first. See [`PageVersion::lsn`].
    pub(super) fn add_page<'a>(&mut self, page: PageKey, lsn: Lsn, deltas: impl Deltas<'a>) {
        let start = self.block_deltas.len();
        self.merger.merge_deltas(deltas, &mut self.block_deltas);
        let range = start..self.block_deltas.len();
        let version = PageVersion {
            page_number: page.page_number,
            lsn,
            is_image: has_page_image(&self.block_deltas[start..]),
        };
        if page.timeline != self.chunk_timeline || self.chunk_pages.len() == MAX_CHUNK_PAGE_COUNT {
            self.finish_chunk();
        }
        self.chunk_pages.push(version);
        self.chunk_timeline = page.timeline;
        self.chunk_bytes += (size_of::<PageKey>() + range.len()) as u64;
        self.block_pages.push((page, range));
        if self.block_deltas.len() + self.block_pages.len() * size_of::<PageKey>() >= BLOCK_BYTES {
            self.finish_block();
        }
    }

    pub(super) fn finish_part(mut self) -> (PartIndex, Vec<u8>) {
        self.finish_block();
        self.finish_chunk();
        (self.index, self.data)
    }

    fn finish_chunk(&mut self) {
        if !self.chunk_pages.is_empty() {
            let (chunk, byte_count) = (PageChunk::new(&self.chunk_pages), self.chunk_bytes);
            (self.index.pages).push((self.chunk_timeline, chunk, byte_count));
            self.chunk_pages.clear();
            self.chunk_bytes = 0;
        }
    }

    fn finish_block(&mut self) {
        let (Some(&(first_page, _)), Some(&(last_page, _))) =
            (self.block_pages.first(), self.block_pages.last())
        else {
            return;
        };
        let entries = (self.block_pages.drain(..))
            .map(|(page, range)| (page, ByteString(&self.block_deltas[range])));
        let start = self.data.len() as u64;
        BLOCK_ENVELOPE.append_value(&Vec::from_iter(entries), &mut self.data);
        self.index.blocks.push(BlockEntry {
            first_page,
            last_page,
            bloom_filter: Box::default(),
            part: self.index.number,
            range: start..self.data.len() as u64,
        });
        self.block_deltas.clear();
    }
}
