//! The checkpoint blocks in memory and on a local disk: those that were recently written, followed or read.

use std::path::PathBuf;
use std::sync::Arc;

use foyer::{
    BlockEngineConfig, DeviceBuilder, FsDeviceBuilder, HybridCache, HybridCacheBuilder,
    HybridCachePolicy, RecoverMode,
};
use walbroker_remote_store::StoreError;
use walbroker_remote_store::checkpoints::{Block, BlockAddress, ShardView};

/// One checkpoint or compaction adds at most this fraction of the cache, so that a large shard does
/// not displace the blocks of all others.
const RUN_SHARE_DIVISOR: u64 = 16;

const DISK_BYTES: usize = 2 << 30;

/// Blocks are immutable, so no entry needs invalidation. The second field is the capacity.
pub(crate) struct BlockCache(HybridCache<BlockAddress, Arc<Block>>, u64);

impl BlockCache {
    pub(crate) async fn open(byte_count: u64, directory: Option<PathBuf>) -> anyhow::Result<Self> {
        let mut builder = HybridCacheBuilder::new()
            .with_policy(HybridCachePolicy::WriteOnEviction)
            .memory(byte_count as usize)
            .with_weighter(|_, block: &Arc<Block>| block.get_memory_bytes())
            .storage()
            .with_recover_mode(RecoverMode::None);
        let mut capacity = byte_count;
        if let Some(directory) = directory {
            std::fs::create_dir_all(&directory)?;
            let device = FsDeviceBuilder::new(directory).with_capacity(DISK_BYTES);
            builder = builder.with_engine_config(BlockEngineConfig::new(device.build()?));
            capacity += DISK_BYTES as u64;
        }
        Ok(Self(builder.build().await?, capacity))
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        self.0.memory().usage()
    }

    /// Returns how much of a new run is cached before any read needs it.
    pub(crate) fn get_max_run_bytes(&self) -> u64 {
        self.1 / RUN_SHARE_DIVISOR
    }

    pub(crate) fn has_blocks(&self, addresses: &[BlockAddress]) -> bool {
        addresses.iter().all(|address| self.0.contains(address))
    }

    pub(crate) async fn get_or_fetch(
        &self,
        address: &BlockAddress,
        fetch: impl Future<Output = Result<Arc<Block>, StoreError>>,
    ) -> Result<Arc<Block>, StoreError> {
        if let Ok(Some(entry)) = self.0.get(address).await {
            return Ok(entry.value().clone());
        }
        let block = fetch.await?;
        self.0.insert(address.clone(), block.clone());
        Ok(block)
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
