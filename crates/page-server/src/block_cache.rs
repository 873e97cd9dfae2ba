//! The checkpoint blocks in memory: those that were recently written, followed or read.

use std::sync::Arc;

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use walbroker_remote_store::StoreError;
use walbroker_remote_store::checkpoints::{Block, BlockAddress, ShardView};

/// One checkpoint or compaction adds at most this fraction of the cache, so that a large shard does
/// not displace the blocks of all others.
const RUN_SHARE_DIVISOR: u64 = 16;

#[derive(Clone)]
struct BlockWeighter;

impl Weighter<BlockAddress, Arc<Block>> for BlockWeighter {
    fn weight(&self, _: &BlockAddress, block: &Arc<Block>) -> u64 {
        (size_of::<(BlockAddress, Block)>() + block.get_memory_bytes()) as u64
    }
}

/// Blocks are immutable, so no entry needs invalidation.
pub(crate) struct BlockCache(Cache<BlockAddress, Arc<Block>, BlockWeighter>);

impl BlockCache {
    pub(crate) fn new(byte_count: u64) -> Self {
        let estimated_block_count = (byte_count >> 15).clamp(1, 1 << 16) as usize;
        Self(Cache::with_weighter(
            estimated_block_count,
            byte_count,
            BlockWeighter,
        ))
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        self.0.weight() as usize
    }

    /// Returns how much of a new run is cached before any read needs it.
    pub(crate) fn get_max_run_bytes(&self) -> u64 {
        self.0.capacity() / RUN_SHARE_DIVISOR
    }

    pub(crate) fn has_blocks(&self, addresses: &[BlockAddress]) -> bool {
        addresses.iter().all(|address| self.0.contains_key(address))
    }

    /// Concurrent misses of one block share one `fetch`.
    pub(crate) async fn get_or_fetch(
        &self,
        address: &BlockAddress,
        fetch: impl Future<Output = Result<Arc<Block>, StoreError>>,
    ) -> Result<Arc<Block>, StoreError> {
        self.0.get_or_insert_async(address, fetch).await
    }

    pub(crate) fn insert_block(&self, address: BlockAddress, block: Block) {
        self.0.insert(address, Arc::new(block));
    }

    /// Frees the blocks of the runs that a compaction between `previous` and `current` has merged.
    pub(crate) fn remove_replaced_blocks(&self, previous: &ShardView, current: &ShardView) {
        for address in previous.iter_blocks_outside(current) {
            self.0.remove(&address);
        }
    }
}
