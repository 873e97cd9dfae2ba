//! Builds a page from the cache or the store, and the recent changes.

use std::sync::Arc;

use bytes::Bytes;
use tokio::time::Instant;
use walbroker_catalog::{Catalog, TimelineSpec};
use walbroker_core::{Lsn, TenantId};
use walbroker_page_core::{PAGE_SIZE, RecentPage, apply_delta, has_page_image};
use walbroker_remote_store::StoreError;
use walbroker_remote_store::checkpoints::{PageBatch, PageContent, PageKey, ShardView};

use crate::fetch_queue::FetchQueue;
use crate::page_cache::{ContentBuilder, PageCache};
use crate::shared::Shared;

/// Everything that determines a page at `recent.lsn`, captured in one step of the event loop.
pub(crate) struct PageSnapshot {
    pub(crate) view: ShardView,
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) spec: TimelineSpec,
    pub(crate) page: PageKey,
    pub(crate) recent: RecentPage,
}

impl PageSnapshot {
    /// Returns a base for [`Self::list_deltas`], unless that needs the store.
    pub(crate) fn find_base(&self, cache: &PageCache) -> Option<PageContent> {
        let cached = cache.get_page(self.page).unwrap_or_default();
        let is_current = cached.lsn >= self.view.find_page_lsn(self.page);
        (is_current || has_page_image(&self.recent.delta)).then_some(cached)
    }

    /// Returns the timeline's own changes up to [`Self::get_lsn`], oldest first. `base` has the view's
    /// changes, or later ones.
    pub(crate) fn list_deltas<'a>(&'a self, base: &'a PageContent) -> [&'a [u8]; 2] {
        match base.lsn < self.recent.lsn {
            true => [base.get_delta(), &self.recent.delta],
            false => [base.get_delta(), &[]],
        }
    }

    /// Returns the LSN at which [`Self::list_deltas`] is exact.
    pub(crate) fn get_lsn(&self, base: &PageContent) -> Lsn {
        base.lsn.max(self.recent.lsn)
    }

    /// Returns whether no record of the page ends between the applied `lsn` and `recent.lsn`.
    pub(crate) fn is_unchanged_since(&self, lsn: Lsn) -> bool {
        self.recent.lsn == lsn
            || self.recent.delta.is_empty() && self.view.find_page_lsn(self.page) <= lsn
    }
}

/// Overwrites zeros with `deltas`, oldest first.
pub(crate) fn build_page(deltas: &[&[u8]]) -> Bytes {
    let mut page = Box::new([0; PAGE_SIZE]);
    deltas
        .iter()
        .for_each(|delta| apply_delta(delta, &mut page));
    (page as Box<[u8]>).into()
}

pub(crate) struct PageLoader {
    shared: Arc<Shared>,
    fetch_queue: FetchQueue,
}

impl PageLoader {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self {
            shared,
            fetch_queue: FetchQueue::new(),
        }
    }

    /// Returns a base for [`PageSnapshot::list_deltas`]. The caller aborts it at `deadline`.
    pub(crate) async fn load_base(
        &self,
        snapshot: &PageSnapshot,
        deadline: Instant,
    ) -> Result<PageContent, StoreError> {
        let (cache, page) = (&self.shared.page_cache, snapshot.page);
        let (cached, min_lsn) = (
            cache.peek_page(page).unwrap_or_default(),
            snapshot.view.find_page_lsn(page),
        );
        if cached.lsn >= min_lsn {
            return Ok(cached);
        }
        let mut batch = PageBatch::new(snapshot.view.clone());
        batch.add_page(page, cached);
        let fetch = self.fetch_page(batch, snapshot.spec.tenant, deadline);
        cache.get_or_fetch(page, min_lsn, fetch).await
    }

    /// Returns the only page of `batch`, and caches its neighbours, which a scan reads next.
    async fn fetch_page(
        &self,
        mut batch: PageBatch,
        tenant: TenantId,
        deadline: Instant,
    ) -> Result<PageContent, StoreError> {
        let shared = self.shared.clone();
        shared
            .metrics
            .cache_misses
            .inc_by(batch.get_request_count() as u64);
        let _permit = self.fetch_queue.acquire_permit(tenant, deadline).await;
        let fetch = async move {
            batch.fetch_blocks(shared.catalog.get_store()).await?;
            batch.add_fetched_pages();
            let mut builder = ContentBuilder::default();
            let mut pages = batch
                .iter_pages()
                .map(|(page, lsn, deltas)| (page, builder.build_content(lsn, deltas.into_iter())));
            let (_, requested) = pages.next().expect("the batch has a page");
            pages.for_each(|(page, content)| shared.page_cache.insert_page(page, content));
            Ok(requested)
        };
        self.shared.run_in_background(fetch).await
    }
}
