//! Follows the chain, from the store and from other nodes.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use walbroker_core::catalog::{Batch, Catalog, CatalogScope};
use walbroker_core::{CatalogVersion, NodeId, TimelineId};

use super::cache::CatalogCache;
use super::committer::CommitQueue;
use super::format::{decode_batch, encode_batch};
use super::recent::RecentBatches;
use super::remote::CatalogCommitters;
use super::sweep_queue::SweepQueue;
use crate::blocking::run_blocking;
use crate::{RemoteStore, StoreError};

/// The mean interval of one GET for the next batch, unless a node relays batches.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the store requests that clients cause by asking a node for unknown timelines.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(25);
/// How long a start from the cache waits for the store to reveal a wrong setting.
const STARTUP_CHECK_TIMEOUT: Duration = Duration::from_millis(300);
const CACHE_RETRY_DELAY: Duration = Duration::from_millis(500);

/// The state of a [`super::CatalogClient`] that has the store.
///
/// A new version first becomes the **head**, which serves commits, followers and clients. It is
/// **published** to the node's own logic once the cache holds it, so a slow disk delays nobody else.
pub struct CatalogFollower {
    pub(super) store: RemoteStore,
    scope: CatalogScope,
    /// Restricts the sweeps to the timelines of this log node.
    log_node: Option<NodeId>,
    head: watch::Sender<Arc<Catalog>>,
    /// Orders the changes of `head`.
    head_lock: tokio::sync::Mutex<()>,
    pub(super) published: watch::Sender<Arc<Catalog>>,
    /// Its lock also orders publications. Only blocking threads take it.
    cache: Mutex<Option<CatalogCache>>,
    recent_batches: Mutex<RecentBatches>,
    /// Present with a cache directory. Only blocking threads lock it.
    pub(super) sweeps: Option<Arc<Mutex<SweepQueue>>>,
    /// The deletions of the head that `sweeps` lacks.
    new_deletions: Mutex<Vec<TimelineId>>,
    refresh_request: Notify,
    /// `None` while nothing relays batches to this process.
    fallback_interval: Mutex<Option<Duration>>,
    started_poll_count: AtomicU64,
    /// The number of the last finished poll, and its error.
    last_poll: watch::Sender<(u64, Option<String>)>,
    /// Whether the process outlives its commits.
    is_node: AtomicBool,
    pub(super) commit_queue: CommitQueue,
    pub(super) committers: OnceLock<Box<dyn CatalogCommitters>>,
}

impl CatalogFollower {
    pub(super) async fn open(
        store: RemoteStore,
        scope: CatalogScope,
        log_node: Option<NodeId>,
        cache_directory: Option<PathBuf>,
    ) -> Result<(Arc<Self>, watch::Receiver<Arc<Catalog>>), StoreError> {
        let (cached, cache, sweeps) = run_blocking(move || {
            let sweeps = cache_directory.as_deref().map(SweepQueue::open);
            let open_cache = |scope| Some(CatalogCache::new(cache_directory.clone()?, scope));
            // A log node of version 0.2.0 caches only its own timelines.
            let cached = (open_cache(scope).and_then(|cache| cache.load_catalog()))
                .or_else(|| open_cache(CatalogScope::Node(log_node?))?.load_catalog());
            (cached, open_cache(scope), sweeps)
        })
        .await;
        let catalog = Arc::new(cached.clone().unwrap_or_default());
        let (published, receiver) = watch::channel(catalog.clone());
        let follower = Arc::new(Self {
            store,
            scope,
            log_node,
            head: watch::Sender::new(catalog),
            head_lock: tokio::sync::Mutex::new(()),
            published,
            cache: Mutex::new(cache),
            recent_batches: Mutex::default(),
            sweeps: sweeps.map(|queue| Arc::new(Mutex::new(queue))),
            new_deletions: Mutex::default(),
            refresh_request: Notify::new(),
            fallback_interval: Mutex::default(),
            started_poll_count: AtomicU64::new(0),
            last_poll: watch::Sender::default(),
            is_node: AtomicBool::new(false),
            commit_queue: CommitQueue::default(),
            committers: OnceLock::new(),
        });
        let store = &follower.store;
        match cached {
            Some(catalog) => {
                store.expect_catalog(catalog.get_cluster_id(), catalog.get_version());
                let position = catalog.get_position();
                let (presence, validation) = tokio::join!(
                    timeout(STARTUP_CHECK_TIMEOUT, store.find_catalog_position(position)),
                    timeout(STARTUP_CHECK_TIMEOUT, store.validate_store()),
                );
                // The store answers, and confirming the batch's absence takes longer.
                let validation = match presence {
                    Ok(Ok(None)) => Ok(store.validate_store().await),
                    _ => validation,
                };
                if let Ok(Err(error)) = validation
                    && matches!(
                        error,
                        StoreError::WrongStore { .. } | StoreError::NoConditionalWrites { .. }
                    )
                {
                    return Err(error);
                }
                follower.request_refresh();
            }
            None => {
                let catalog = store.load_catalog(scope).await?;
                follower.head.send_replace(Arc::new(catalog));
                follower.publish_head().await?;
            }
        }
        let background = follower.clone();
        tokio::spawn(async move {
            tokio::select! {
                () = background.wait_until_unused() => {}
                () = background.poll_store() => {}
                () = background.publish_heads() => {}
            }
        });
        Ok((follower, receiver))
    }

    /// Completes when every client and subscriber is dropped.
    pub async fn wait_until_unused(&self) {
        self.published.closed().await
    }

    /// Returns the latest version, which the cache may lack.
    pub fn get_head(&self) -> Arc<Catalog> {
        self.head.borrow().clone()
    }

    /// Returns a receiver of [`Self::get_head`].
    pub fn subscribe_to_head(&self) -> watch::Receiver<Arc<Catalog>> {
        self.head.subscribe()
    }

    /// Returns false while the head derives from a cache of version 0.2.0, which lacks entries.
    pub fn is_complete(&self) -> bool {
        self.rank_catalog(&self.head.borrow()).1
    }

    fn rank_catalog(&self, catalog: &Catalog) -> (CatalogVersion, bool) {
        let is_complete = catalog.get_batch_id().is_some() && catalog.get_scope() == self.scope;
        (catalog.get_version(), is_complete)
    }

    /// Returns the stored form of a batch, unless it is too old or too large to be in memory.
    pub fn find_recent_batch(&self, version: CatalogVersion) -> Option<Bytes> {
        self.recent_batches.lock().find_batch(version)
    }

    /// Makes later commits go through `committers`. A node also writes its snapshots in the
    /// background.
    pub fn set_committers(&self, committers: Box<dyn CatalogCommitters>, is_node: bool) {
        self.is_node.store(is_node, Relaxed);
        self.committers.get_or_init(|| committers);
    }

    /// Slows the polls to `interval` while other nodes relay batches. `None` ends that.
    pub fn set_fallback_interval(&self, interval: Option<Duration>) {
        *self.fallback_interval.lock() = interval;
    }

    /// Returns whether the process learns of new batches neither from nodes nor from the store.
    pub fn is_isolated(&self) -> bool {
        self.fallback_interval.lock().is_none() && self.has_poll_failed()
    }

    /// Returns whether the head has recently been compared with the store's or another node's.
    pub(super) fn is_current(&self) -> bool {
        self.fallback_interval.lock().is_some() || matches!(*self.last_poll.borrow(), (1.., None))
    }

    pub(super) fn is_node(&self) -> bool {
        self.is_node.load(Relaxed)
    }

    pub(super) fn has_poll_failed(&self) -> bool {
        self.last_poll.borrow().1.is_some()
    }

    /// Starts a poll of the store. Any number of calls cause at most 40 a second.
    pub fn request_refresh(&self) {
        self.refresh_request.notify_one();
    }

    /// Completes once the head includes every change committed before the call. Concurrent callers
    /// share a poll, so any client may cause it.
    pub fn confirm_head(&self) -> impl Future<Output = Result<(), String>> + Send + use<> {
        let (started_count, mut polls) = (
            self.started_poll_count.load(Relaxed),
            self.last_poll.subscribe(),
        );
        self.request_refresh();
        async move {
            let poll = polls.wait_for(|(number, _)| *number > started_count).await;
            let error = poll.map_err(|error| error.to_string())?.1.clone();
            error.map_or(Ok(()), Err)
        }
    }

    /// Applies a stored batch that another node has sent, with the checks of one from the store.
    /// It ignores a batch that does not have the next version.
    pub async fn accept_batch(
        &self,
        version: CatalogVersion,
        encoded: Bytes,
    ) -> Result<(), StoreError> {
        let _head_guard = self.head_lock.lock().await;
        if version != self.get_head().get_version().next() || !self.is_complete() {
            return Ok(());
        }
        let batch = run_blocking(move || decode_batch("from another node", &encoded)).await?;
        self.apply_batches(vec![batch]).await
    }

    /// Applies those of the consecutive `batches` that follow the head.
    pub(super) async fn extend_head(&self, mut batches: Vec<Batch>) -> Result<(), StoreError> {
        let _head_guard = self.head_lock.lock().await;
        let version = self.get_head().get_version();
        batches.retain(|batch| batch.version > version);
        if batches.is_empty() {
            return Ok(());
        }
        self.apply_batches(batches).await
    }

    /// The caller holds `head_lock`.
    async fn apply_batches(&self, batches: Vec<Batch>) -> Result<(), StoreError> {
        let previous = self.get_head();
        let is_own = |timeline: &TimelineId| {
            (previous.get_timeline(*timeline)).is_some_and(|spec| {
                (self.log_node).is_none_or(|node| spec.membership.contains(node))
            })
        };
        let deletions: Vec<_> = (batches.iter())
            .flat_map(|batch| batch.removed_timelines.iter().copied())
            .filter(|timeline| self.sweeps.is_some() && is_own(timeline))
            .collect();
        let encoded: Vec<_> = (batches.iter())
            .map(|batch| (batch.version, encode_batch(batch)))
            .collect();
        let head = self.store.advance_catalog(&previous, batches).await?;
        self.new_deletions.lock().extend(deletions);
        for (version, batch) in encoded {
            self.recent_batches.lock().add_batch(version, batch);
        }
        self.head.send_replace(Arc::new(head));
        Ok(())
    }

    /// Returns a head that includes every change committed before the call.
    pub(super) async fn refresh_head(&self) -> Result<Arc<Catalog>, StoreError> {
        let head = self.get_head();
        let batches = self.store.read_batches_after(head.get_version()).await?;
        if self.rank_catalog(&head).1 {
            self.extend_head(batches).await?;
            return Ok(self.get_head());
        }
        (self.store)
            .check_catalog_version(head.get_cluster_id(), head.get_version())
            .await?;
        // This also queues the sweeps of the timelines that were deleted meanwhile.
        self.extend_head(batches).await?;
        let loaded = self.store.load_catalog(self.scope).await?;
        let _head_guard = self.head_lock.lock().await;
        if self.rank_catalog(&loaded) > self.rank_catalog(&self.get_head()) {
            self.head.send_replace(Arc::new(loaded));
        }
        Ok(self.get_head())
    }

    /// Caches and then publishes the head.
    pub(super) async fn publish_head(self: &Arc<Self>) -> Result<(), StoreError> {
        let follower = self.clone();
        run_blocking(move || {
            let mut cache = follower.cache.lock();
            let (head, published) = (follower.get_head(), follower.published.borrow().clone());
            if Arc::ptr_eq(&head, &published) {
                return Ok(());
            }
            let deletions = std::mem::take(&mut *follower.new_deletions.lock());
            if let Some(sweeps) = follower.sweeps.as_ref().filter(|_| !deletions.is_empty()) {
                if let Some(cache) = cache.as_ref() {
                    cache.record_deletions(&deletions);
                }
                sweeps.lock().add_timelines(deletions);
            }
            if let Some(cache) = cache.as_mut() {
                // A partial catalog must not enter the cache of the whole one.
                if head.get_scope() != follower.scope {
                    return Ok(());
                }
                cache.store_catalog(&head, &published)?;
                if published.get_scope() != follower.scope && published.get_version().0 > 0 {
                    cache.remove_other_scope(published.get_scope());
                }
            }
            follower.published.send_replace(head);
            Ok(())
        })
        .await
    }

    async fn publish_heads(self: &Arc<Self>) {
        let mut heads = self.subscribe_to_head();
        loop {
            match self.publish_head().await {
                Ok(()) => _ = heads.changed().await,
                Err(error) => {
                    tracing::warn!(%error, "cannot apply the catalog");
                    sleep(CACHE_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn poll_store(&self) {
        loop {
            tokio::select! {
                () = self.refresh_request.notified() => {}
                () = self.wait_for_next_poll() => {}
            }
            let number = self.started_poll_count.fetch_add(1, Relaxed) + 1;
            let error = (self.refresh_head().await.err()).map(|error| error.to_string());
            match (&error, self.has_poll_failed()) {
                (Some(error), false) => tracing::warn!(error, "cannot follow the catalog"),
                (None, true) => tracing::info!("following the catalog again"),
                _ => {}
            }
            self.last_poll.send_replace((number, error));
            sleep(MIN_REFRESH_INTERVAL).await;
        }
    }

    async fn wait_for_next_poll(&self) {
        // A fleet that starts together must not poll in phase.
        let (start_time, factor) = (Instant::now(), rand::random_range(0.5..1.5));
        loop {
            sleep(POLL_INTERVAL.mul_f64(rand::random_range(0.8..1.2))).await;
            let is_healthy = self.is_complete() && !self.has_poll_failed();
            let interval = self.fallback_interval.lock().filter(|_| is_healthy);
            if interval.is_none_or(|interval| start_time.elapsed().div_f64(factor) >= interval) {
                return;
            }
        }
    }
}
