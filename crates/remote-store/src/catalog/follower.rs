//! Follows the chain, from the store and from other nodes.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};
use walbroker_catalog::chain::{
    CatalogChain, ChainHealth, LinkId, LinkMessage, LinkPeer, RequestNumber,
};
use walbroker_catalog::{Batch, Catalog, CatalogScope};
use walbroker_core::{CatalogVersion, NodeId};
use walbroker_retention_core::{Garbage, list_new_garbage};

use super::archiver::Archiver;
use super::batch_ids::BatchRecord;
use super::cache::CatalogCache;
use super::driver::{ChainDriver, Input, Reply, estimate_work};
use super::remote::{CatalogCommitters, CatalogVersionSource};
use super::sweep_queue::SweepQueue;
use crate::blocking::{run_blocking, run_work};
use crate::{RemoteStore, StoreError};

/// How long a start from the cache waits for the store to reveal a wrong setting.
const STARTUP_CHECK_TIMEOUT: Duration = Duration::from_millis(300);
const CACHE_RETRY_DELAY: Duration = Duration::from_millis(500);
/// A version that another process has seen usually arrives from a peer within this time.
const RELAY_DELAY: Duration = Duration::from_millis(20);
const MAX_MESSAGES_PER_DELIVERY: usize = 256;

/// The state of a [`super::CatalogClient`] that has the store.
///
/// A new version first becomes the **head**, which serves commits, followers and clients. It is
/// **published** to the node's own logic once the cache holds it, so a slow disk delays nobody else.
pub struct CatalogFollower {
    /// Whether the first catalog came from the cache, and not from the store.
    pub is_cached: bool,
    pub(super) store: RemoteStore,
    /// Restricts the sweeps to the timelines of this log node.
    pub(super) log_node: Option<NodeId>,
    /// The sender of each input waits for its result, or sends one at a time.
    inputs: mpsc::UnboundedSender<Input>,
    request_count: AtomicU64,
    is_refresh_queued: Arc<AtomicBool>,
    head: watch::Sender<Arc<Catalog>>,
    health: watch::Sender<ChainHealth>,
    published: watch::Sender<Arc<Catalog>>,
    /// Its lock also orders publications. With a cache, only blocking threads take it.
    cache: Mutex<Option<CatalogCache>>,
    /// Present with a cache directory. Only blocking threads lock it.
    pub(super) sweeps: Option<Arc<Mutex<SweepQueue>>>,
    /// The garbage of the head that `sweeps` lacks.
    new_garbage: Mutex<Vec<(Garbage, usize)>>,
    /// The batches of the head that a log node's cache directory does not record yet.
    new_batches: Mutex<Vec<BatchRecord>>,
    pub(super) cache_directory: Option<PathBuf>,
    pub(super) archive_copy_lock: Arc<tokio::sync::Mutex<()>>,
    /// Unset for a client.
    node: OnceLock<NodeId>,
    pub(super) archiver: Archiver,
    pub(super) committers: OnceLock<Box<dyn CatalogCommitters>>,
    pub(super) version_source: OnceLock<Box<dyn CatalogVersionSource>>,
}

impl CatalogFollower {
    pub(super) async fn open(
        store: RemoteStore,
        scope: CatalogScope,
        log_node: Option<NodeId>,
        cache_directory: Option<PathBuf>,
    ) -> Result<(Arc<Self>, watch::Receiver<Arc<Catalog>>), StoreError> {
        let directory = cache_directory.clone();
        let (cached, cache, sweeps) = run_blocking(move || {
            let sweeps = cache_directory.as_deref().map(SweepQueue::open);
            let mut cache =
                cache_directory.map(|directory| CatalogCache::new(directory, scope, log_node));
            (
                cache.as_mut().and_then(CatalogCache::load_catalog),
                cache,
                sweeps,
            )
        })
        .await;
        if let Some(catalog) = &cached {
            check_store(&store, catalog).await?;
        }
        // A cache of version 0.2.0 has no batch id, and only some entries.
        let cached = cached
            .filter(|catalog| catalog.get_batch_id().is_some())
            .map(Arc::new);
        let head = match &cached {
            Some(catalog) => catalog.clone(),
            None => Arc::new(store.load_catalog(scope).await?),
        };
        let is_cached = cached.is_some();
        let (published, receiver) = watch::channel(cached.unwrap_or_default());
        let (inputs, input_receiver) = mpsc::unbounded_channel();
        let health = ChainHealth {
            accepts_proposals: true,
            ..ChainHealth::default()
        };
        let follower = Arc::new(Self {
            store,
            log_node,
            is_cached,
            inputs,
            request_count: AtomicU64::new(0),
            is_refresh_queued: Arc::default(),
            head: watch::Sender::new(head),
            health: watch::Sender::new(health),
            published,
            cache: Mutex::new(cache),
            sweeps: sweeps.map(|queue| Arc::new(Mutex::new(queue))),
            new_garbage: Mutex::default(),
            new_batches: Mutex::default(),
            cache_directory: directory,
            archive_copy_lock: Arc::default(),
            node: OnceLock::new(),
            archiver: Archiver::default(),
            committers: OnceLock::new(),
            version_source: OnceLock::new(),
        });
        follower.publish_head().await?;
        if is_cached {
            follower.request_refresh();
        }
        let (background, driver) = (follower.clone(), ChainDriver::new(follower.clone()));
        tokio::spawn(async move {
            tokio::select! {
                () = background.wait_until_unused() => {}
                () = driver.run_chain(input_receiver) => {}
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

    /// Returns how well the process follows the chain.
    pub fn get_health(&self) -> ChainHealth {
        *self.health.borrow()
    }

    /// Returns a receiver of [`Self::get_health`].
    pub fn subscribe_to_health(&self) -> watch::Receiver<ChainHealth> {
        self.health.subscribe()
    }

    /// Makes later commits of `node` go through `committers`.
    pub fn set_committers(&self, committers: Box<dyn CatalogCommitters>, node: NodeId) {
        self.committers.get_or_init(|| committers);
        self.node.get_or_init(|| node);
        self.send_input(move |driver| driver.chain.set_node(node));
    }

    /// Makes an offline client compare the end of its store's chain with `source`.
    pub fn set_version_source(&self, source: Box<dyn CatalogVersionSource>) {
        self.version_source.get_or_init(|| source);
    }

    /// See [`CatalogChain::set_store_confirmed`].
    pub fn set_store_confirmed(&self, is_confirmed: bool) {
        self.send_input(move |driver| driver.chain.set_store_confirmed(is_confirmed));
    }

    /// See [`CatalogChain::build_unverified_catalog`].
    pub async fn build_unverified_catalog(&self) -> Result<Arc<Catalog>, StoreError> {
        self.send_request(usize::MAX, |driver, _, reply| {
            drop(reply.send(Ok(driver.chain.build_unverified_catalog())))
        })
        .await
    }

    /// Returns `None` for a client.
    pub fn get_node(&self) -> Option<NodeId> {
        self.node.get().copied()
    }

    pub(super) fn send_input(&self, input: impl FnOnce(&mut ChainDriver) + Send + 'static) {
        _ = self.inputs.send(Input::new(0, input));
    }

    /// Sends `input`, which visits about `work_size` timelines, at once, and completes with its reply.
    pub(super) fn send_request<T: Send + 'static, F>(
        &self,
        work_size: usize,
        input: F,
    ) -> impl Future<Output = Result<T, StoreError>> + Send + use<T, F>
    where
        F: FnOnce(&mut ChainDriver, RequestNumber, Reply<T>) + Send + 'static,
    {
        let (request, (reply, receiver)) =
            (self.request_count.fetch_add(1, Relaxed), oneshot::channel());
        let input = Input::new(work_size, move |driver| input(driver, request, reply));
        _ = self.inputs.send(input);
        async move { receiver.await.map_err(|_| StoreError::from_shutdown())? }
    }

    /// Runs `query` after the inputs that the chain has already received.
    pub async fn query_chain<T: Send + 'static>(
        &self,
        query: impl FnOnce(&CatalogChain) -> T + Send + 'static,
    ) -> Result<T, StoreError> {
        self.send_request(0, |driver, _, reply| {
            drop(reply.send(Ok(query(&driver.chain))))
        })
        .await
    }

    /// Starts a poll of the store. Any number of calls cause at most 40 a second.
    pub fn request_refresh(&self) {
        if !self.is_refresh_queued.swap(true, Relaxed) {
            let is_queued = self.is_refresh_queued.clone();
            self.send_input(move |driver| {
                is_queued.store(false, Relaxed);
                driver.chain.request_refresh();
            });
        }
    }

    /// Completes once the head includes every change committed before the call. Concurrent callers
    /// share the reads of the store, so any client may cause it.
    pub fn confirm_head(&self) -> impl Future<Output = Result<(), StoreError>> + Send + use<> {
        self.start_confirmation(false)
    }

    pub(super) fn start_confirmation(
        &self,
        is_registering: bool,
    ) -> impl Future<Output = Result<(), StoreError>> + Send + use<> {
        self.send_request(0, move |driver, request, reply| {
            driver.confirmations.insert(request, reply);
            driver.chain.confirm_head(request, is_registering);
        })
    }

    /// Completes once the head has `version`, which another process has seen.
    pub async fn wait_for_version(&self, version: CatalogVersion) -> Result<(), StoreError> {
        let mut heads = self.subscribe_to_head();
        let confirmation = async {
            if self.get_health().has_source {
                sleep(RELAY_DELAY).await;
            }
            self.confirm_head().await
        };
        tokio::select! {
            biased;
            _ = async { heads.wait_for(|head| head.get_version() >= version).await.map(drop) } => {}
            result = confirmation => result?,
        }
        match self.get_head().get_version() {
            latest if latest >= version => Ok(()),
            latest => Err(StoreError::CatalogUnavailable(format!(
                "version {version} is required, but the latest catalog version is {latest}"
            ))),
        }
    }

    /// Exchanges messages with `peer` until `input` fails. It drops `output` to end the link.
    pub async fn run_link<E>(
        &self,
        peer: LinkPeer,
        input: impl Stream<Item = Result<LinkMessage, E>>,
        output: mpsc::Sender<LinkMessage>,
    ) -> Result<Infallible, E> {
        let link = self.request_count.fetch_add(1, Relaxed);
        self.send_input(move |driver| {
            driver.links.insert(link, output);
            driver.chain.add_link(link, peer);
        });
        let _guard = LinkGuard(self, link);
        // With one message per step, a process that is short of CPU falls ever further behind.
        let mut input = std::pin::pin!(input.ready_chunks(MAX_MESSAGES_PER_DELIVERY));
        while let Some(results) = input.next().await {
            let messages: Vec<_> = results.into_iter().collect::<Result<_, _>>()?;
            let work_sizes = messages.iter().map(|message| match message {
                LinkMessage::Batch(stored) => estimate_work(stored),
                LinkMessage::Status(_) | LinkMessage::Request(_) => 0,
            });
            let delivery = self.send_request(work_sizes.sum(), move |driver, _, reply| {
                for message in messages {
                    driver.chain.handle_message(driver.now(), link, message);
                }
                _ = reply.send(Ok(()));
            });
            _ = delivery.await;
        }
        std::future::pending().await
    }

    pub(super) fn set_state(&self, head: &Arc<Catalog>, health: ChainHealth) {
        if !Arc::ptr_eq(head, &self.get_head()) {
            self.head.send_replace(head.clone());
        }
        self.health
            .send_if_modified(|current| std::mem::replace(current, health) != health);
    }

    /// Schedules the work that `batch`, the successor of `previous`, causes in this process.
    pub(super) fn record_batch(&self, previous: &Catalog, batch: &Batch, is_own: bool) {
        self.archiver.record_batch(batch, is_own);
        if self.sweeps.is_some() {
            let has_uploaded = |timeline| self.store.get_pending_uploads().contains(timeline);
            let garbage = list_new_garbage(self.log_node, previous, batch, has_uploaded);
            self.new_garbage.lock().extend(garbage);
            (self.new_batches.lock()).extend(self.log_node.map(|_| BatchRecord::from_batch(batch)));
        }
    }

    /// Caches and then publishes the head.
    pub(super) async fn publish_head(self: &Arc<Self>) -> Result<(), StoreError> {
        let follower = self.clone();
        // Only a process with a cache directory waits for its disk.
        let work_size = self.sweeps.as_ref().map_or(0, |_| usize::MAX);
        run_work(work_size, move || {
            let mut cache = follower.cache.lock();
            let (head, published) = (follower.get_head(), follower.published.borrow().clone());
            if Arc::ptr_eq(&head, &published) {
                return Ok(());
            }
            if let (Some(cache), Some(sweeps)) = (cache.as_mut(), &follower.sweeps) {
                let garbage = std::mem::take(&mut *follower.new_garbage.lock());
                let deletions = Vec::from_iter(garbage.iter().filter_map(|entry| match entry.0 {
                    Garbage::DeletedTimeline(timeline) => Some(timeline),
                    Garbage::ExpiredLog(_) => None,
                }));
                if !deletions.is_empty() {
                    cache.record_deletions(&deletions);
                }
                if !garbage.is_empty() {
                    sweeps.lock().add_garbage(garbage);
                }
                let batches = std::mem::take(&mut *follower.new_batches.lock());
                if !batches.is_empty() {
                    cache.record_batches(&batches);
                }
                cache.store_catalog(&head, &published)?;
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
}

struct LinkGuard<'a>(&'a CatalogFollower, LinkId);

impl Drop for LinkGuard<'_> {
    fn drop(&mut self) {
        let link = self.1;
        self.0.send_input(move |driver| driver.close_link(link));
    }
}

/// Ties `store` to the `cached` catalog. It fails only if the store answers promptly and is wrong.
async fn check_store(store: &RemoteStore, cached: &Catalog) -> Result<(), StoreError> {
    store.expect_catalog(cached.get_cluster_id(), cached.get_version());
    let (presence, validation) = tokio::join!(
        timeout(
            STARTUP_CHECK_TIMEOUT,
            store.find_catalog_position(cached.get_position())
        ),
        timeout(STARTUP_CHECK_TIMEOUT, store.validate_store()),
    );
    // Confirming an absence takes longer than the timeout.
    let validation = match presence {
        Ok(Ok(None)) => Ok(store.validate_store().await),
        _ => validation,
    };
    match validation {
        Ok(Err(
            error @ (StoreError::WrongStore { .. }
            | StoreError::WrongIdentity { .. }
            | StoreError::UnsafeStore { .. }),
        )) => Err(error),
        _ => Ok(()),
    }
}
