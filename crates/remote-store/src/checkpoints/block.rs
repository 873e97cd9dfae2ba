//! The unit in which runs are read, verified and cached.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use walbroker_core::page::is_valid_delta;
use walbroker_core::{ShardId, TimelineId};

use super::run::{BlockEntry, RunId};
use crate::envelope::Envelope;
use crate::{RemoteStore, StoreError};

pub(super) const BLOCK_ENVELOPE: Envelope = Envelope {
    magic: *b"WBPB",
    version: 1,
};

/// A page. Runs are sorted by it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PageKey {
    pub timeline: TimelineId,
    pub page_number: u32,
}

/// Where a block is stored. The content at an address never changes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct BlockAddress {
    pub(super) shard: ShardId,
    pub(super) run: RunId,
    pub(super) part: u32,
    pub(super) range: Range<u64>,
}

/// The encoded deltas of consecutive pages of a run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Block {
    pub(super) entries: Vec<(PageKey, Bytes)>,
}

impl Block {
    /// Returns the encoded delta of `page`.
    pub fn find_delta(&self, page: PageKey) -> Option<&[u8]> {
        let index = self
            .entries
            .binary_search_by_key(&page, |(key, _)| *key)
            .ok()?;
        Some(&self.entries[index].1)
    }

    /// Estimates the memory that the block holds.
    pub fn get_memory_bytes(&self) -> usize {
        const ENTRY_BYTES: usize = size_of::<(PageKey, Bytes)>() + size_of::<PageKey>();
        self.entries
            .iter()
            .map(|(_, delta)| ENTRY_BYTES + delta.len())
            .sum()
    }

    /// Copies `encoded`, so that a cached block does not retain a larger receive buffer.
    pub(super) fn from_encoded(key: &str, encoded: &[u8]) -> Result<Self, StoreError> {
        let encoded = &Bytes::copy_from_slice(encoded);
        let entries: Vec<(PageKey, &[u8])> = BLOCK_ENVELOPE.decode_value(key, encoded)?;
        if !entries.is_sorted_by(|first, second| first.0 < second.0)
            || !entries.iter().all(|(_, delta)| is_valid_delta(delta))
        {
            return Err(StoreError::from_corruption(
                key,
                "a block has unsorted pages or an invalid delta",
            ));
        }
        let entries = entries
            .into_iter()
            .map(|(page, delta)| (page, encoded.slice_ref(delta)));
        Ok(Self {
            entries: entries.collect(),
        })
    }
}

impl RemoteStore {
    /// Reads, in one request, one or more consecutive `blocks` of one part.
    pub(super) async fn read_blocks(
        &self,
        shard: ShardId,
        run: RunId,
        blocks: &[BlockEntry],
    ) -> Result<Vec<(BlockAddress, Block)>, StoreError> {
        let key = run.format_part_key(shard, blocks[0].part);
        let range = blocks[0].range.start..blocks[blocks.len() - 1].range.end;
        let mut data = self.read_part(&key, Some(range)).await?.data;
        let decode_block = |block: &BlockEntry| {
            // A truncated object fails the block's checksum.
            let encoded = data.split_to(
                data.len()
                    .min((block.range.end - block.range.start) as usize),
            );
            Ok((
                block.to_address(shard, run),
                Block::from_encoded(&key, &encoded)?,
            ))
        };
        blocks.iter().map(decode_block).collect()
    }

    /// Reads and verifies a block. [`StoreError::NotFound`] means that a compaction replaced its run.
    pub async fn read_block(&self, address: &BlockAddress) -> Result<Block, StoreError> {
        let key = address.run.format_part_key(address.shard, address.part);
        let part = self.read_part(&key, Some(address.range.clone())).await?;
        Block::from_encoded(&key, &part.data)
    }
}
