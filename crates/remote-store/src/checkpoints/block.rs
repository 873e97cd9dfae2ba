//! The unit in which runs are read and verified.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use walbroker_core::{ShardId, TimelineId};
use walbroker_page_core::is_valid_delta;

use super::run::{BlockEntry, RunId};
use crate::envelope::Envelope;
use crate::retry::retry_corrupt_read;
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

/// The encoded deltas of consecutive pages of a run.
#[derive(Debug)]
pub(super) struct Block {
    pub(super) entries: Vec<(PageKey, Bytes)>,
}

impl Block {
    /// Returns the encoded delta of `page`.
    pub(super) fn find_delta(&self, page: PageKey) -> Option<&[u8]> {
        let index = self
            .entries
            .binary_search_by_key(&page, |(key, _)| *key)
            .ok()?;
        Some(&self.entries[index].1)
    }

    pub(super) fn from_encoded(key: &str, encoded: &Bytes) -> Result<Self, StoreError> {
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
    ) -> Result<Vec<Block>, StoreError> {
        self.get_suspension().require_inactive()?;
        let key = run.format_part_key(shard, blocks[0].part);
        let range = blocks[0].range.start..blocks[blocks.len() - 1].range.end;
        retry_corrupt_read(|| async {
            let mut data = self.read_part(&key, Some(range.clone())).await?.data;
            let decode_block = |block: &BlockEntry| {
                // A truncated object fails the block's checksum.
                let encoded = data.split_to(
                    data.len()
                        .min((block.range.end - block.range.start) as usize),
                );
                Block::from_encoded(&key, &encoded)
            };
            blocks.iter().map(decode_block).collect()
        })
        .await
    }
}
