//! Reads several runs as one sorted sequence of pages, in bounded memory.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use walbroker_core::ShardId;

use super::block::PageKey;
use super::run::{BlockEntry, Run, RunId};
use crate::{RemoteStore, StoreError};

/// The input that one merge buffers, divided among its runs.
const READ_BUFFER_BYTES: u64 = 16 << 20;

struct RunCursor<'a> {
    id: RunId,
    unread_blocks: &'a [BlockEntry],
    entries: VecDeque<(PageKey, Bytes)>,
}

impl RunCursor<'_> {
    /// Reads, in one request, at least one unread block and about `max_bytes`.
    async fn read_blocks(
        &mut self,
        store: &RemoteStore,
        shard: ShardId,
        max_bytes: u64,
    ) -> Result<(), StoreError> {
        let (part, start) = (
            self.unread_blocks[0].part,
            self.unread_blocks[0].range.start,
        );
        let block_count = self
            .unread_blocks
            .partition_point(|block| block.part == part && block.range.start <= start + max_bytes);
        let (blocks, unread_blocks) = self.unread_blocks.split_at(block_count);
        for (_, block) in store.read_blocks(shard, self.id, blocks).await? {
            self.entries.extend(block.entries);
        }
        self.unread_blocks = unread_blocks;
        Ok(())
    }
}

pub(super) struct RunMerger<'a> {
    store: &'a RemoteStore,
    shard: ShardId,
    /// Oldest first.
    cursors: Vec<RunCursor<'a>>,
    page_deltas: Vec<Bytes>,
}

impl<'a> RunMerger<'a> {
    pub(super) fn new(store: &'a RemoteStore, shard: ShardId, runs: &'a [Arc<Run>]) -> Self {
        let cursors = runs.iter().map(|run| RunCursor {
            id: run.reference.id,
            unread_blocks: &run.index.blocks,
            entries: VecDeque::new(),
        });
        Self {
            store,
            shard,
            cursors: cursors.collect(),
            page_deltas: Vec::new(),
        }
    }

    /// Returns the next page with its deltas, oldest first.
    pub(super) async fn read_page(&mut self) -> Result<Option<(PageKey, &[Bytes])>, StoreError> {
        let max_bytes = READ_BUFFER_BYTES / self.cursors.len() as u64;
        for cursor in &mut self.cursors {
            while cursor.entries.is_empty() && !cursor.unread_blocks.is_empty() {
                cursor
                    .read_blocks(self.store, self.shard, max_bytes)
                    .await?;
            }
        }
        let Some(page) = self
            .cursors
            .iter()
            .filter_map(|cursor| Some(cursor.entries.front()?.0))
            .min()
        else {
            return Ok(None);
        };
        self.page_deltas.clear();
        for cursor in &mut self.cursors {
            if let Some((_, delta)) = cursor.entries.pop_front_if(|(key, _)| *key == page) {
                self.page_deltas.push(delta);
            }
        }
        Ok(Some((page, &self.page_deltas)))
    }
}
