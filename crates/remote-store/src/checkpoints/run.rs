//! A run: blocks in one or more *part* objects, with the index at the end of the last part.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use walbroker_core::page::{DeltaMerger, ReplayPosition};
use walbroker_core::{ShardId, TimelineId};

use super::block::{BLOCK_ENVELOPE, Block, BlockAddress, PageKey};
use super::filter::PageFilter;
use crate::envelope::Envelope;
use crate::keys::CHECKPOINTS_PREFIX;
use crate::{RemoteStore, StoreError};

pub(super) const INDEX_ENVELOPE: Envelope = Envelope {
    magic: *b"WBPI",
    version: 1,
};

/// An uncached read transfers this much per run, and the index in memory is under 1% of it.
const BLOCK_BYTES: usize = 32 << 10;

/// Bounds the memory of writing a run of any size.
const PART_BYTES: usize = 8 << 20;

/// Unique in a shard, because only one process wins each claim. Later runs have higher ids.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(super) struct RunId {
    pub(super) claim: u64,
    pub(super) sequence: u64,
}

impl RunId {
    pub(super) fn format_prefix(shard: ShardId) -> String {
        format!("{CHECKPOINTS_PREFIX}{shard}/runs/")
    }

    pub(super) fn format_part_key(self, shard: ShardId, part: u32) -> String {
        format!(
            "{}{}-{}-{part}",
            Self::format_prefix(shard),
            self.claim,
            self.sequence
        )
    }

    pub(super) fn parse_part_key(key: &str) -> Option<Self> {
        let mut numbers = key.rsplit('/').next()?.split('-');
        Some(Self {
            claim: numbers.next()?.parse().ok()?,
            sequence: numbers.next()?.parse().ok()?,
        })
    }
}

/// A manifest's entry for a run: the location of its index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RunReference {
    pub(super) id: RunId,
    last_part: u32,
    index_range: Range<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct BlockEntry {
    first_page: PageKey,
    last_page: PageKey,
    filter: PageFilter,
    pub(super) part: u32,
    pub(super) range: Range<u64>,
}

impl BlockEntry {
    pub(super) fn to_address(&self, shard: ShardId, run: RunId) -> BlockAddress {
        BlockAddress {
            shard,
            run,
            part: self.part,
            range: self.range.clone(),
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct TimelineEntry {
    pub(super) position: ReplayPosition,
    /// The size of the timeline's pages in this run.
    pub(super) byte_count: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct RunIndex {
    /// Every timeline that the shard had, in id order, with or without pages in this run.
    pub(super) timelines: Vec<TimelineEntry>,
    pub(super) blocks: Vec<BlockEntry>,
}

impl RunIndex {
    pub(super) fn find_timeline_index(&self, timeline: TimelineId) -> Option<usize> {
        self.timelines
            .binary_search_by_key(&timeline, |entry| entry.position.timeline)
            .ok()
    }

    pub(super) fn find_block(&self, page: PageKey) -> Option<&BlockEntry> {
        let index = self.blocks.partition_point(|block| block.last_page < page);
        self.blocks
            .get(index)
            .filter(|block| block.first_page <= page && block.filter.may_contain(page))
    }
}

#[derive(Debug)]
pub(super) struct Run {
    pub(super) reference: RunReference,
    pub(super) index: RunIndex,
}

impl RemoteStore {
    pub(super) async fn load_run(
        &self,
        shard: ShardId,
        reference: RunReference,
    ) -> Result<Run, StoreError> {
        let key = reference.id.format_part_key(shard, reference.last_part);
        let part = self
            .read_part(&key, Some(reference.index_range.clone()))
            .await?;
        let index = INDEX_ENVELOPE.decode_value(&key, &part.data)?;
        Ok(Run { reference, index })
    }
}

/// An object that the caller of [`RunBuilder`] stores.
pub(super) struct Part {
    pub(super) key: String,
    pub(super) data: Bytes,
}

/// Encodes pages in ascending order into parts.
pub(super) struct RunBuilder {
    shard: ShardId,
    id: RunId,
    index: RunIndex,
    /// Whether the shard has no older run.
    is_base: bool,
    merger: Box<DeltaMerger>,
    /// The pages of the unfinished block, each with its range in `block_deltas`.
    block_pages: Vec<(PageKey, Range<usize>)>,
    block_deltas: Vec<u8>,
    part_number: u32,
    part_data: Vec<u8>,
    /// The blocks that the caller has not taken yet.
    pub(super) finished_blocks: Vec<(BlockAddress, Block)>,
}

impl RunBuilder {
    pub(super) fn new<'a>(
        shard: ShardId,
        id: RunId,
        is_base: bool,
        positions: impl Iterator<Item = &'a ReplayPosition>,
    ) -> Self {
        let timelines = positions.cloned().map(|position| TimelineEntry {
            position,
            byte_count: 0,
        });
        Self {
            shard,
            id,
            index: RunIndex {
                timelines: timelines.collect(),
                blocks: Vec::new(),
            },
            is_base,
            merger: Box::default(),
            block_pages: Vec::new(),
            block_deltas: Vec::new(),
            part_number: 0,
            part_data: Vec::new(),
            finished_blocks: Vec::new(),
        }
    }

    /// Adds a page from its `deltas`, oldest first, unless its timeline has no position. Returns
    /// the part that it completes.
    pub(super) fn add_page(&mut self, page: PageKey, deltas: &[impl AsRef<[u8]>]) -> Option<Part> {
        let timeline_index = self.index.find_timeline_index(page.timeline)?;
        for delta in deltas {
            self.merger.add_delta(delta.as_ref());
        }
        let start = self.block_deltas.len();
        self.merger
            .finish_delta(self.is_base, &mut self.block_deltas);
        let range = start..self.block_deltas.len();
        let entry_bytes = size_of::<PageKey>() + range.len();
        self.index.timelines[timeline_index].byte_count += entry_bytes as u64;
        self.block_pages.push((page, range));
        if self.block_deltas.len() + self.block_pages.len() * size_of::<PageKey>() >= BLOCK_BYTES {
            self.finish_block();
        }
        (self.part_data.len() >= PART_BYTES).then(|| self.take_part())
    }

    /// Returns about the size of the finished blocks.
    pub(super) fn get_encoded_bytes(&self) -> u64 {
        u64::from(self.part_number) * PART_BYTES as u64 + self.part_data.len() as u64
    }

    /// Returns the run and its last part.
    pub(super) fn finish_run(mut self) -> (Run, Part) {
        self.finish_block();
        let index_range = self.append_bytes(&INDEX_ENVELOPE.encode_value(&self.index));
        let reference = RunReference {
            id: self.id,
            last_part: self.part_number,
            index_range,
        };
        let part = self.take_part();
        (
            Run {
                reference,
                index: self.index,
            },
            part,
        )
    }

    pub(super) fn finish_block(&mut self) {
        let (Some(&(first_page, _)), Some(&(last_page, _))) =
            (self.block_pages.first(), self.block_pages.last())
        else {
            return;
        };
        let deltas = Bytes::copy_from_slice(&self.block_deltas);
        self.block_deltas.clear();
        let entries: Vec<_> = self
            .block_pages
            .drain(..)
            .map(|(page, range)| (page, deltas.slice(range)))
            .collect();
        let range = self.append_bytes(&BLOCK_ENVELOPE.encode_value(&entries));
        let filter = PageFilter::new(entries.iter().map(|(page, _)| *page));
        let entry = BlockEntry {
            first_page,
            last_page,
            filter,
            part: self.part_number,
            range,
        };
        (self.finished_blocks).push((entry.to_address(self.shard, self.id), Block { entries }));
        self.index.blocks.push(entry);
    }

    fn append_bytes(&mut self, data: &[u8]) -> Range<u64> {
        let start = self.part_data.len() as u64;
        self.part_data.extend_from_slice(data);
        start..self.part_data.len() as u64
    }

    fn take_part(&mut self) -> Part {
        let key = self.id.format_part_key(self.shard, self.part_number);
        self.part_number += 1;
        Part {
            key,
            data: std::mem::take(&mut self.part_data).into(),
        }
    }
}
