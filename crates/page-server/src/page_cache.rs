//! The pages in memory: those that were recently written or read.
//!
//! An entry is a page at an LSN of the committed log, which stays true forever. A view's index tells
//! whether the page has changed since. No entry therefore needs invalidation, a compaction affects
//! none, and a lost or reordered update costs only a store request.

use bytes::Bytes;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::task::coop::consume_budget;
use walbroker_core::Lsn;
use walbroker_core::page::{Checkpoint, DeltaMerger, PAGE_SIZE, has_page_image};
use walbroker_remote_store::StoreError;
use walbroker_remote_store::checkpoints::{PageContent, PageKey, ShardView};

/// An estimate of an entry's slot, its share of the hash table and its allocations' headers.
const ENTRY_OVERHEAD_BYTES: usize = 192;

#[derive(Clone)]
struct PageWeighter;

impl Weighter<PageKey, PageContent> for PageWeighter {
    fn weight(&self, _: &PageKey, content: &PageContent) -> u64 {
        (ENTRY_OVERHEAD_BYTES + content.delta.len()) as u64
    }
}

/// Merges all deltas of a page into a [`PageContent`].
#[derive(Default)]
pub(crate) struct ContentBuilder {
    merger: Box<DeltaMerger>,
    buffer: Vec<u8>,
}

impl ContentBuilder {
    pub(crate) fn build_content(&mut self, lsn: Lsn, deltas: &[&[u8]]) -> PageContent {
        self.buffer.clear();
        self.merger.merge_deltas(deltas, true, &mut self.buffer);
        let delta = Bytes::copy_from_slice(&self.buffer);
        PageContent { lsn, delta }
    }
}

pub(crate) struct PageCache(Cache<PageKey, PageContent, PageWeighter>);

impl PageCache {
    pub(crate) fn new(byte_count: u64) -> Self {
        let estimated_page_count = (byte_count / PAGE_SIZE as u64).clamp(1, 1 << 24) as usize;
        Self(Cache::with_weighter(
            estimated_page_count,
            byte_count,
            PageWeighter,
        ))
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        self.0.weight() as usize
    }

    /// Returns whether new entries are unlikely to evict others.
    pub(crate) fn has_free_space(&self) -> bool {
        self.0.weight() < self.0.capacity() / 4 * 3
    }

    /// Returns the entry of `page`, and protects it from eviction.
    pub(crate) fn get_page(&self, page: PageKey) -> Option<PageContent> {
        self.0.get(&page)
    }

    pub(crate) fn peek_page(&self, page: PageKey) -> Option<PageContent> {
        self.0.peek(&page)
    }

    /// Adds an entry, unless a newer one exists.
    pub(crate) fn insert_page(&self, page: PageKey, content: PageContent) {
        if self
            .peek_page(page)
            .is_none_or(|cached| cached.lsn < content.lsn)
        {
            self.0.insert(page, content);
        }
    }

    pub(crate) fn remove_page(&self, page: PageKey) {
        self.0.remove(&page);
    }

    /// Returns `page` at `min_lsn` or later. Concurrent misses of one page share one `fetch`.
    pub(crate) async fn get_or_fetch(
        &self,
        page: PageKey,
        min_lsn: Lsn,
        fetch: impl Future<Output = Result<PageContent, StoreError>>,
    ) -> Result<PageContent, StoreError> {
        loop {
            match self.0.get_value_or_guard_async(&page).await {
                Ok(content) if content.lsn >= min_lsn => return Ok(content),
                Ok(_) => _ = self.0.remove_if(&page, |content| content.lsn < min_lsn),
                Err(guard) => {
                    return fetch
                        .await
                        .inspect(|content| _ = guard.insert(content.clone()));
                }
            }
        }
    }

    /// Updates the entries of the pages in `changes`, which has all changes since `base`. A page whose
    /// earlier content is only in the store is skipped.
    pub(crate) async fn apply_changes(&self, base: &ShardView, changes: &Checkpoint) {
        let mut builder = ContentBuilder::default();
        for timeline in &changes.timelines {
            let entries = timeline.pages.list_deltas();
            for page_entries in entries.chunk_by(|left, right| left.0 == right.0) {
                let page = PageKey {
                    timeline: timeline.position.timeline,
                    page_number: page_entries[0].0,
                };
                let cached = self.get_page(page).unwrap_or_default();
                let mut deltas = vec![&cached.delta[..]];
                deltas.extend(page_entries.iter().map(|(_, delta)| delta));
                if deltas[1..].iter().any(|delta| has_page_image(delta))
                    || cached.lsn >= base.find_page_lsn(page)
                {
                    // Older changes on top of a newer page would give a page that never existed.
                    if cached.lsn < timeline.position.lsn {
                        self.insert_page(
                            page,
                            builder.build_content(timeline.position.lsn, &deltas),
                        );
                    }
                }
                consume_budget().await;
            }
        }
    }
}
