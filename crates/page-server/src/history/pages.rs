//! Builds the delta of a page at a past LSN.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, try_join_all};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, timeout_at};
use walbroker_core::Lsn;
use walbroker_page_core::{Layer, ReadPlan, compact_delta, has_page_image};
use walbroker_remote_store::checkpoints::{PageKey, StoredLayer};

use super::{History, HistoryError, Source};
use crate::server::{Command, PageRead};

/// A read asks the current pages of this many generations, and then the layers, whose cost has no depth.
const MAX_ANCESTOR_COUNT: usize = 8;

/// A parent has usually applied its fork. After this long, the log is the faster source.
const CURRENT_PAGE_TIMEOUT: Duration = Duration::from_millis(500);

/// Above it, a scan for one page would outlast the read and only delay the layers.
const MAX_SCAN_BYTES: u64 = 4 << 30;

/// Each holds the indexes of its layers, which the cache may have evicted.
const MAX_TENANT_LAYER_READS: usize = 64;

/// One page of one read.
#[derive(Clone, Copy)]
struct Request {
    page_number: u32,
    is_cache_only: bool,
    ancestor_count: usize,
}

impl Request {
    fn new(page_number: u32, is_cache_only: bool) -> Self {
        Self {
            page_number,
            is_cache_only,
            ancestor_count: 0,
        }
    }
}

impl History {
    /// Returns the encoded changes to zeros that give a page at the committed `lsn`.
    pub(crate) async fn read_past_delta(
        self: &Arc<Self>,
        source: &Source,
        lsn: Lsn,
        page_number: u32,
        is_cache_only: bool,
    ) -> Result<Arc<[u8]>, HistoryError> {
        source.get_history().require_retained(lsn)?;
        (self.get_delta(source, lsn, Request::new(page_number, is_cache_only))).await
    }

    /// Returns the encoded changes that lie below those of a timeline's own replay up to `lsn`.
    pub(crate) async fn read_inherited_delta(
        self: &Arc<Self>,
        source: &Source,
        lsn: Lsn,
        page_number: u32,
        is_cache_only: bool,
    ) -> Result<Arc<[u8]>, HistoryError> {
        (self.get_inherited_delta(source, lsn, Request::new(page_number, is_cache_only))).await
    }

    async fn get_inherited_delta(
        self: &Arc<Self>,
        source: &Source,
        lsn: Lsn,
        request: Request,
    ) -> Result<Arc<[u8]>, HistoryError> {
        let Some(inherited) = source.get_history().find_inherited_pages(lsn) else {
            return Ok(Arc::default());
        };
        let base = match self.get_delta(source, inherited.lsn, request).await {
            // The own changes up to `lsn` repeat the later records that this snapshot has.
            Err(HistoryError::LostPastPages(timeline, exact_lsn))
                if timeline == source.spec.id && exact_lsn <= lsn =>
            {
                let layers = Vec::from_iter(source.get_history().find_snapshot());
                (self
                    .read_layer_delta(source, layers, request.page_number)
                    .await?)
                    .into()
            }
            result => result?,
        };
        let range = inherited.split_record_range;
        let get_tail = |range| self.get_tail(source, range, request.is_cache_only);
        if range.is_empty()
            || (get_tail(range.start..range.start).await?.decoder)
                .get_partial_record()
                .is_empty()
        {
            return Ok(base);
        }
        let delta = get_tail(range).await?.build_delta(request.page_number);
        Ok([&base[..], &delta].concat().into())
    }

    fn get_delta<'a>(
        self: &'a Arc<Self>,
        source: &'a Source,
        lsn: Lsn,
        request: Request,
    ) -> BoxFuture<'a, Result<Arc<[u8]>, HistoryError>> {
        let snapshot = source.get_history().locate_layer(None, lsn);
        let key = (snapshot, request.page_number);
        let cached = self.pages.get(&key);
        if cached.is_some() || request.is_cache_only {
            return Box::pin(std::future::ready(cached.ok_or(HistoryError::Uncached)));
        }
        let build = async move {
            let delta = match self.find_unchanged_delta(source, snapshot, request).await {
                Some(delta) => delta,
                None => {
                    let (history, source) = (self.clone(), source.clone());
                    let read =
                        async move { history.read_layers(&source, lsn, request.page_number).await };
                    self.run_task(Box::pin(read)).await?
                }
            };
            let merged = Arc::<[u8]>::from(compact_delta(&delta));
            self.pages.insert(key, merged.clone());
            Ok(merged)
        };
        Box::pin(build)
    }

    /// Takes the current page of the timeline of `snapshot`, if it has not changed since. Most pages of a
    /// recent fork therefore need no layer.
    async fn find_unchanged_delta(
        self: &Arc<Self>,
        source: &Source,
        snapshot: Layer,
        mut request: Request,
    ) -> Option<Vec<u8>> {
        request.ancestor_count += 1;
        let spec = source.catalog.get_timeline(snapshot.timeline);
        // A branch's own snapshot is what its current pages rest on.
        let is_own_base = snapshot.end_lsn == source.get_history().get_first_lsn();
        let spec = spec.filter(|_| request.ancestor_count <= MAX_ANCESTOR_COUNT && !is_own_base)?;
        let (lsn, deadline) = (snapshot.end_lsn, Instant::now() + CURRENT_PAGE_TIMEOUT);
        let read_current_page = async {
            let (reply, receiver) = oneshot::channel();
            let read = PageRead {
                tenant: Some(source.spec.tenant),
                page: PageKey {
                    timeline: spec.id,
                    page_number: request.page_number,
                },
                min_lsn: lsn,
                deadline,
                reply,
            };
            self.commands.send(Command::ReadPage(read)).await.ok()?;
            let page = receiver.await.ok()?.ok()?;
            let page = page.is_unchanged_since(lsn).then_some(page)?;
            let base = self.loader.load_base(&page, deadline).await.ok()?;
            (base.lsn <= page.recent.lsn).then(|| page.list_deltas(&base).concat())
        };
        let delta = timeout_at(deadline, read_current_page).await.ok()??;
        if has_page_image(&delta) {
            return Some(delta);
        }
        let author = Source {
            spec,
            ..source.clone()
        };
        // Only this shortcut depends on the author's replicas.
        let inherited = self.get_inherited_delta(&author, lsn, request).await;
        Some([&inherited.ok()?[..], &delta].concat())
    }

    async fn read_layers(
        self: &Arc<Self>,
        source: &Source,
        lsn: Lsn,
        page_number: u32,
    ) -> Result<Vec<u8>, HistoryError> {
        let permits = (self.tenant_permits.lock().entry(source.spec.tenant))
            .or_insert_with(|| Semaphore::new(MAX_TENANT_LAYER_READS).into())
            .clone();
        let _permit = permits.acquire().await;
        let ReadPlan { layers, tail } = source.get_history().plan_read(lsn);
        let tail_delta = match tail.is_empty() {
            true => Vec::new(),
            false => (self.get_tail(source, tail, false).await?).build_delta(page_number),
        };
        if has_page_image(&tail_delta) {
            return Ok(tail_delta);
        }
        self.require_exact_snapshot(source, lsn).await?;
        let delta = self.read_layer_delta(source, layers, page_number).await?;
        Ok([delta, tail_delta].concat())
    }

    /// Missing layers take several passes over their log, so one read at a time scans it for its page first.
    async fn read_layer_delta(
        self: &Arc<Self>,
        source: &Source,
        layers: Vec<Layer>,
        page_number: u32,
    ) -> Result<Vec<u8>, HistoryError> {
        let lookups = Vec::from_iter(layers.iter().map(|&layer| self.find_layer(source, layer)));
        let stored = try_join_all(lookups).await?.into_iter();
        let stored = Vec::from_iter(stored.map_while(|layer| layer));
        let missing = &layers[stored.len()..];
        let (Some(first), Some(last)) = (missing.first(), missing.last()) else {
            return self.fetch_delta(source, &stored, page_number).await;
        };
        let range = first.start_lsn.ok_or(HistoryError::LostSnapshot(*first))?..last.end_lsn;
        let permit = self.scan_permit.try_acquire().ok();
        let Some(_permit) = permit.filter(|_| range.end - range.start <= MAX_SCAN_BYTES) else {
            let stored = self.build_layers(source, layers).await?;
            return self.fetch_delta(source, &stored, page_number).await;
        };
        // A scan that times out must not be repeated forever, so the builds start in any case.
        let _builds = BuildStarter(self, source, missing);
        let (older, newer) = tokio::try_join!(
            self.fetch_delta(source, &stored, page_number),
            self.scan_range(source, range, page_number)
        )?;
        Ok([older, newer].concat())
    }

    async fn fetch_delta(
        &self,
        source: &Source,
        layers: &[StoredLayer],
        page_number: u32,
    ) -> Result<Vec<u8>, HistoryError> {
        let store = self.shared.catalog.get_store();
        let _permit = self.fetch_queue.wait_for_turn(source.spec.tenant).await;
        match (store.read_layer_delta(source.shard, layers, page_number)).await {
            Ok(delta) => Ok(delta),
            Err(error) => Err(self.handle_store_error(source, error).await),
        }
    }
}

/// Starts to build layers when it is dropped.
struct BuildStarter<'a>(&'a Arc<History>, &'a Source, &'a [Layer]);

impl Drop for BuildStarter<'_> {
    fn drop(&mut self) {
        let Self(history, source, layers) = *self;
        for &layer in layers {
            drop(history.start_build(source, layer));
        }
    }
}
