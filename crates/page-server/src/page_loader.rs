//! Builds a page from checkpoint blocks and recent changes, through the block cache.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use tokio::sync::Semaphore;
use walbroker_core::ShardId;
use walbroker_core::page::{PAGE_SIZE, RecentPage, apply_delta};
use walbroker_remote_store::StoreError;
use walbroker_remote_store::checkpoints::{Block, BlockAddress, PageKey};

use crate::shared::Shared;

/// Bounds the connections to the store. Further reads wait for a permit within their timeout.
const MAX_BLOCK_REQUESTS: usize = 128;

/// Everything that determines a page at `recent.lsn`, captured in one step of the event loop.
pub(crate) struct PageSnapshot {
    pub(crate) shard: ShardId,
    pub(crate) page: PageKey,
    /// Oldest first.
    pub(crate) blocks: Vec<BlockAddress>,
    pub(crate) recent: RecentPage,
}

pub(crate) struct PageLoader {
    shared: Arc<Shared>,
    request_permits: Semaphore,
}

impl PageLoader {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self {
            shared,
            request_permits: Semaphore::new(MAX_BLOCK_REQUESTS),
        }
    }

    pub(crate) async fn load_page(&self, snapshot: &PageSnapshot) -> Result<Bytes, StoreError> {
        let metrics = &self.shared.metrics;
        metrics.cache_lookups.inc_by(snapshot.blocks.len() as u64);
        let get_block =
            |address| (self.shared.block_cache).get_or_fetch(address, self.fetch_block(address));
        let blocks = try_join_all(snapshot.blocks.iter().map(get_block)).await?;
        let mut page = Box::new([0; PAGE_SIZE]);
        for delta in blocks
            .iter()
            .filter_map(|block| block.find_delta(snapshot.page))
        {
            apply_delta(delta, &mut page);
        }
        apply_delta(&snapshot.recent.delta, &mut page);
        Ok((page as Box<[u8]>).into())
    }

    async fn fetch_block(&self, address: &BlockAddress) -> Result<Arc<Block>, StoreError> {
        self.shared.metrics.cache_misses.inc();
        let _permit = self.request_permits.acquire().await;
        let (store, address) = (self.shared.catalog.get_store().clone(), address.clone());
        self.shared
            .run_in_background(async move { store.read_block(&address).await.map(Arc::new) })
            .await
    }
}
