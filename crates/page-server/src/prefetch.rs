//! Fetches the pages of a served shard before a read needs them.
//!
//! Replay keeps cached pages current. It cannot supply those that a newly loaded shard already has,
//! those that are read only from another server, or the changes that a lagging follower has skipped.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, timeout};
use walbroker_page_core::CheckpointView;
use walbroker_proto::v1::HotPage;
use walbroker_remote_store::checkpoints::{
    PageBatch, PageContent, PageIterator, PageKey, ShardView, TimeSlice, TransferBudget,
};
use walbroker_remote_store::{RemoteStore, StoreError};

use crate::page_cache::{ContentBuilder, PageCache};
use crate::server::Command;
use crate::shared::Shared;

const RETRY_DELAY: Duration = Duration::from_secs(5);

/// A view waits this long for each batch of [`refresh_skipped_pages`], which only saves later requests.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(5);

/// With a full cache, a checkpoint causes as many fetched bytes as it covers of the log, or this many.
const MIN_REFRESH_BYTES: u64 = 256 << 10;

/// Follows `views` until its sender is dropped, and then removes the shard's pages from the cache.
pub(crate) async fn maintain_cache(
    shared: Arc<Shared>,
    mut views: watch::Receiver<ShardView>,
    commands: mpsc::Sender<Command>,
) {
    let empty = ShardView::new(views.borrow().get_shard());
    let (mut previous, mut prefetched) = (empty.clone(), empty.clone());
    let mut index_memory = shared.page_cache.create_index_reservation();
    while views.has_changed().is_ok() {
        let view = views.borrow_and_update().clone();
        if view.get_manifest_number() != previous.get_manifest_number() {
            index_memory.set_size(view.compute_excess_index_bytes());
        }
        remove_deleted_pages(&shared, &previous, &view);
        previous = view.clone();
        let mut release = views.clone();
        tokio::select! {
            result = prefetch_pages(&shared, &prefetched, &view) => match result {
                Ok(()) => {
                    let _ = commands.send(Command::ReportPrefetch(view.get_shard())).await;
                    prefetched = view;
                }
                Err(StoreError::NotFound { key }) => {
                    let _ = commands.send(Command::ReportMissingObject(view.get_shard(), key)).await;
                }
                Err(error) => tracing::debug!(%error, "a prefetch failed and will be retried"),
            },
            () = async { _ = release.wait_for(|_| false).await } => {}
        }
        let _ = timeout(RETRY_DELAY, views.changed()).await;
    }
    remove_deleted_pages(&shared, &previous, &empty);
}

/// Caches those of `hot_pages` that belong to one of `views`, and protects them from eviction.
pub(crate) async fn prefetch_hot_pages(
    shared: Arc<Shared>,
    views: Vec<ShardView>,
    hot_pages: Vec<HotPage>,
) {
    for view in views {
        let mut pages = Vec::new();
        for hot_page in hot_pages
            .iter()
            .filter(|page| page.shard == view.get_shard().0)
        {
            if let Ok(timeline) = hot_page.timeline.parse() {
                let page = PageKey {
                    timeline,
                    page_number: hot_page.page_number,
                };
                shared.page_cache.get_page(page);
                pages.push(page);
            }
        }
        let mut pages: PageIterator = Box::new(pages.into_iter());
        while let Ok(1..) = fetch_batch(&shared, &view, &mut pages, usize::MAX).await {}
    }
}

/// Brings the entries that are current in `base` up to `view`, before that is visible. If a follower has
/// not replayed a run without page lists, only its blocks tell which pages it has changed.
pub(crate) async fn refresh_skipped_pages(
    cache: &PageCache,
    store: &RemoteStore,
    budget: &TransferBudget,
    base: &ShardView,
    view: &ShardView,
) {
    if !view.has_new_unlisted_run(base) {
        return;
    }
    let mut pages: PageIterator = Box::new(cache.list_outdated_pages(base, view).await.into_iter());
    while let Some(batch) = build_batch(cache, view, &mut pages, usize::MAX).await {
        let result = timeout(REFRESH_TIMEOUT, load_batch(cache, store, budget, batch)).await;
        if !matches!(result, Ok(Ok(()))) {
            tracing::debug!(shard = %view.get_shard(), ?result, "cached pages were not refreshed");
            return;
        }
    }
}

fn remove_deleted_pages(shared: &Shared, previous: &ShardView, view: &ShardView) {
    for page in previous.iter_deleted_pages(view) {
        shared.page_cache.remove_page(page);
    }
}

/// Fetches every changed page while the cache has space, and then only repeatedly changed ones.
async fn prefetch_pages(
    shared: &Shared,
    previous: &ShardView,
    view: &ShardView,
) -> Result<(), StoreError> {
    let cache = &shared.page_cache;
    // A claim or a compaction changes no page, but the latter lists them all.
    if cache.take_complete_update(previous, view) || view.has_same_positions(previous) {
        return Ok(());
    }
    let mut pages = view.iter_changed_pages(previous);
    while cache.has_free_space() {
        if fetch_batch(shared, view, &mut pages, usize::MAX).await? == 0 {
            return Ok(());
        }
    }
    if previous.get_manifest_number() == 0 {
        return Ok(());
    }
    let mut repeated = Vec::new();
    let mut slice = TimeSlice::default();
    for page in pages {
        match cache.peek_page(page) {
            // The entry marks the page, so that its next change fetches it.
            None => cache.insert_page(page, PageContent::default()),
            Some(_) => repeated.push(page),
        }
        slice.yield_if_due().await;
    }
    // Otherwise the lowest pages would always use up `remaining_bytes`.
    let start = (0..repeated.len()).choose(&mut rand::rng()).unwrap_or(0);
    repeated.rotate_left(start);
    let mut pages: PageIterator = Box::new(repeated.into_iter());
    let mut remaining_bytes = view.count_log_bytes_since(previous).max(MIN_REFRESH_BYTES) as usize;
    while let byte_count @ 1.. = fetch_batch(shared, view, &mut pages, remaining_bytes).await? {
        remaining_bytes = remaining_bytes.saturating_sub(byte_count);
    }
    Ok(())
}

/// Caches the next of `pages` whose entries are absent or outdated, and returns the fetched bytes.
async fn fetch_batch(
    shared: &Shared,
    view: &ShardView,
    pages: &mut PageIterator<'_>,
    max_bytes: usize,
) -> Result<usize, StoreError> {
    let (cache, store) = (&shared.page_cache, shared.catalog.get_store());
    let Some(batch) = build_batch(cache, view, pages, max_bytes).await else {
        return Ok(0);
    };
    let byte_count = batch.get_request_bytes();
    let _permit = shared.prefetch_permits.acquire().await;
    let _gate_permit = shared
        .prefetch_gate
        .acquire_permit(Instant::now(), usize::MAX)
        .await;
    load_batch(cache, store, &shared.transfer_budget, batch).await?;
    shared.metrics.prefetched_bytes.inc_by(byte_count as u64);
    Ok(byte_count)
}

/// Returns `None` if the entries of all remaining `pages` are current.
async fn build_batch(
    cache: &PageCache,
    view: &ShardView,
    pages: &mut PageIterator<'_>,
    max_bytes: usize,
) -> Option<PageBatch> {
    let mut batch = PageBatch::new(view.clone());
    let mut slice = TimeSlice::default();
    while !batch.is_full()
        && batch.get_request_bytes() < max_bytes
        && let Some(page) = pages.next()
    {
        let cached = cache.peek_page(page).unwrap_or_default();
        if cached.lsn < view.find_page_lsn(page) {
            batch.add_page(page, cached);
        }
        slice.yield_if_due().await;
    }
    (!batch.is_empty()).then_some(batch)
}

async fn load_batch(
    cache: &PageCache,
    store: &RemoteStore,
    budget: &TransferBudget,
    mut batch: PageBatch,
) -> Result<(), StoreError> {
    let _reservation = budget.reserve_bytes(batch.get_request_bytes()).await;
    budget.fetch_blocks(store, &mut batch).await?;
    let (mut builder, mut slice) = (ContentBuilder::default(), TimeSlice::default());
    for (page, lsn, deltas) in batch.iter_pages() {
        cache.insert_page(page, builder.build_content(lsn, deltas.into_iter()));
        slice.yield_if_due().await;
    }
    Ok(())
}
