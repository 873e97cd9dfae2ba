//! Follows the chain in the background, and commits changes to it.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use walbroker_core::CatalogVersion;
use walbroker_core::catalog::{Batch, Catalog, CatalogError, CatalogScope, Change};

use super::cache::CatalogCache;
use super::chain::{SNAPSHOT_INTERVAL, encode_batch};
use super::sweep_queue::SweepQueue;
use crate::blocking::run_blocking;
use crate::{RemoteStore, StoreError};

/// The limit on the changes of one commit. Every node holds a whole batch in memory to apply it.
pub const MAX_CHANGES_PER_COMMIT: usize = 1_000_000;

/// The mean interval of one GET for the next batch.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the store requests that clients cause by asking a node for unknown timelines.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(25);
/// How long a commit competes with other processes.
const CONTENTION_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a start from the cache waits for the store to reveal a wrong setting.
const STARTUP_CHECK_TIMEOUT: Duration = Duration::from_millis(300);

/// A process's view of the catalog. Its version never decreases, also across restarts with the
/// same cache directory. The background task ends when all clones and subscribers are dropped.
#[derive(Clone)]
pub struct CatalogClient {
    shared: Arc<Shared>,
    receiver: watch::Receiver<Arc<Catalog>>,
}

struct Shared {
    store: RemoteStore,
    sender: watch::Sender<Arc<Catalog>>,
    /// Its lock also orders publications. Only blocking threads take it.
    cache: Mutex<Option<CatalogCache>>,
    refresh_request: Notify,
    /// Present with a cache directory. Only blocking threads lock it.
    sweeps: Option<Arc<Mutex<SweepQueue>>>,
    /// Keeps the commits of one process from competing with each other.
    commit_lock: tokio::sync::Mutex<()>,
}

impl std::fmt::Debug for CatalogClient {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_tuple("CatalogClient")
            .field(&self.shared.store)
            .finish()
    }
}

impl CatalogClient {
    /// Loads the catalog from `cache_directory` if possible, which works while the store is down,
    /// and otherwise from the store. Fails with [`StoreError::NotInitialized`] if neither has one.
    pub async fn open(
        store: RemoteStore,
        scope: CatalogScope,
        cache_directory: Option<PathBuf>,
    ) -> Result<Self, StoreError> {
        let (cached, cache, sweeps) = run_blocking(move || {
            let sweeps = cache_directory.as_deref().map(SweepQueue::open);
            let cache = cache_directory.map(|directory| CatalogCache::new(directory, scope));
            (
                cache.as_ref().and_then(CatalogCache::load_catalog),
                cache,
                sweeps,
            )
        })
        .await;
        let (sender, receiver) = watch::channel(Arc::new(cached.clone().unwrap_or_default()));
        let shared = Arc::new(Shared {
            store,
            sender,
            cache: Mutex::new(cache),
            refresh_request: Notify::new(),
            sweeps: sweeps.map(|queue| Arc::new(Mutex::new(queue))),
            commit_lock: tokio::sync::Mutex::new(()),
        });
        match cached {
            Some(catalog) => {
                shared
                    .store
                    .expect_catalog(catalog.get_cluster_id(), catalog.get_version());
                if let Ok(Err(error)) =
                    timeout(STARTUP_CHECK_TIMEOUT, shared.store.validate_store()).await
                    && matches!(
                        error,
                        StoreError::WrongStore { .. } | StoreError::NoConditionalWrites { .. }
                    )
                {
                    return Err(error);
                }
                shared.refresh_request.notify_one();
            }
            None => {
                let catalog = shared.store.load_catalog(scope).await?;
                shared.publish_catalog(Arc::new(catalog)).await?;
            }
        }
        tokio::spawn(follow_chain(shared.clone()));
        Ok(Self { shared, receiver })
    }

    /// Returns the store that holds the catalog.
    pub fn get_store(&self) -> &RemoteStore {
        &self.shared.store
    }

    /// Returns the latest version that this process has read.
    pub fn get_catalog(&self) -> Arc<Catalog> {
        self.receiver.borrow().clone()
    }

    /// Returns a receiver that has seen the current version. It may skip later versions.
    pub fn subscribe(&self) -> watch::Receiver<Arc<Catalog>> {
        self.shared.sender.subscribe()
    }

    /// Accesses the timelines that were deleted while in scope, unlike those that only left it.
    pub(crate) async fn access_sweeps<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut SweepQueue) -> T + Send + 'static,
    ) -> Option<T> {
        self.shared.access_sweeps(operation).await
    }

    /// Asks the background task to read the chain now instead of at its next poll, about once a
    /// second. It does not block, and any number of calls cause at most 40 refreshes a second.
    pub fn request_refresh(&self) {
        self.shared.refresh_request.notify_one();
    }

    /// Returns a catalog that includes every change committed before the call.
    pub async fn refresh_catalog(&self) -> Result<Arc<Catalog>, StoreError> {
        self.shared.refresh_catalog().await?;
        Ok(self.get_catalog())
    }

    /// Atomically commits the changes that `plan_changes` returns for the current catalog, and
    /// returns a catalog that includes them. `plan_changes` runs again whenever another process
    /// commits first. Changes without effect commit nothing.
    ///
    /// After a transient error, the changes of the last run may or may not be committed.
    pub async fn commit_changes(
        &self,
        mut plan_changes: impl FnMut(&Catalog) -> Result<Vec<Change>, CatalogError>,
    ) -> Result<Arc<Catalog>, StoreError> {
        let _commit_guard = self.shared.commit_lock.lock().await;
        let deadline = Instant::now() + CONTENTION_TIMEOUT;
        let mut catalog = self.get_catalog();
        let mut attempt_count = 0;
        loop {
            catalog = self.shared.read_latest_catalog(catalog).await?;
            let changes = plan_changes(&catalog)?;
            let attempt_start = Instant::now();
            if let Some(committed) = self.shared.try_commit(catalog.clone(), changes).await? {
                return Ok(committed);
            }
            attempt_count += 1;
            if Instant::now() > deadline {
                return Err(StoreError::Contention { attempt_count });
            }
            // The backoff scales with the store's latency, and grows until about one of the
            // competing processes attempts a commit at a time.
            let window = attempt_start.elapsed() * (1 << attempt_count.min(6));
            sleep(window.min(Duration::from_secs(1)).mul_f64(rand::random())).await;
        }
    }
}

impl Shared {
    async fn access_sweeps<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut SweepQueue) -> T + Send + 'static,
    ) -> Option<T> {
        let queue = self.sweeps.clone()?;
        Some(run_blocking(move || operation(&mut queue.lock())).await)
    }

    /// Returns `None` if another process has committed the version after `catalog`.
    async fn try_commit(
        self: &Arc<Self>,
        catalog: Arc<Catalog>,
        changes: Vec<Change>,
    ) -> Result<Option<Arc<Catalog>>, StoreError> {
        if changes.len() > MAX_CHANGES_PER_COMMIT {
            return Err(StoreError::InvalidRequest(format!(
                "the commit has {} changes, above the limit of {MAX_CHANGES_PER_COMMIT}",
                changes.len()
            )));
        }
        let base = catalog.clone();
        let (encoded, batch) = run_blocking(move || {
            base.plan_batch(changes).map(|mut batch| {
                batch.id = Some(rand::random::<u128>().into());
                (encode_batch(&batch), batch)
            })
        })
        .await?;
        if batch.is_empty() {
            self.publish_catalog(catalog.clone()).await?;
            return Ok(Some(catalog));
        }
        if !self.store.append_batch(batch.version, encoded).await? {
            return Ok(None);
        }
        let needs_snapshot = batch.version.0.is_multiple_of(SNAPSHOT_INTERVAL);
        let committed = self.advance_catalog(&catalog, vec![batch]).await?;
        self.publish_catalog(committed.clone()).await?;
        if needs_snapshot && let Err(error) = self.store.write_snapshot().await {
            tracing::warn!(%error, "cannot write a catalog snapshot");
        }
        Ok(Some(committed))
    }

    async fn read_latest_catalog(&self, catalog: Arc<Catalog>) -> Result<Arc<Catalog>, StoreError> {
        let published = self.sender.borrow().clone();
        let catalog = std::cmp::max_by_key(catalog, published, |catalog| get_recency(catalog));
        if catalog.get_batch_id().is_none() {
            let (cluster, version) = (catalog.get_cluster_id(), catalog.get_version());
            self.store.check_catalog_version(cluster, version).await?;
            return Ok(Arc::new(
                self.store.load_catalog(catalog.get_scope()).await?,
            ));
        }
        let batches = self.store.read_batches_after(catalog.get_version()).await?;
        if batches.is_empty() {
            return Ok(catalog);
        }
        self.advance_catalog(&catalog, batches).await
    }

    async fn advance_catalog(
        &self,
        catalog: &Catalog,
        batches: Vec<Batch>,
    ) -> Result<Arc<Catalog>, StoreError> {
        let tombstones = batches
            .iter()
            .flat_map(|batch| &batch.removed_timelines)
            .copied();
        let deletions: Vec<_> = tombstones
            .filter(|id| catalog.get_timeline(*id).is_some())
            .collect();
        let advanced = self.store.advance_catalog(catalog, batches).await?;
        if !deletions.is_empty() {
            self.access_sweeps(|queue| queue.add_timelines(deletions))
                .await;
        }
        Ok(Arc::new(advanced))
    }

    async fn refresh_catalog(self: &Arc<Self>) -> Result<(), StoreError> {
        let published = self.sender.borrow().clone();
        let latest = self.read_latest_catalog(published.clone()).await?;
        if get_recency(&latest) > get_recency(&published) {
            self.publish_catalog(latest).await?;
        }
        Ok(())
    }

    /// Caches and then publishes `catalog`, unless a later version is published already.
    async fn publish_catalog(self: &Arc<Self>, catalog: Arc<Catalog>) -> Result<(), StoreError> {
        let shared = self.clone();
        run_blocking(move || {
            let mut cache = shared.cache.lock();
            let published = shared.sender.borrow().clone();
            if get_recency(&catalog) > get_recency(&published) {
                if let Some(cache) = cache.as_mut() {
                    cache.store_catalog(&catalog, &published)?;
                }
                shared.sender.send_replace(catalog);
            }
            Ok(())
        })
        .await
    }
}

/// Orders catalogs. One that was read from the store replaces a cache of version 0.2.0.
fn get_recency(catalog: &Catalog) -> (CatalogVersion, bool) {
    (catalog.get_version(), catalog.get_batch_id().is_some())
}

async fn follow_chain(shared: Arc<Shared>) {
    let mut is_failing = false;
    loop {
        tokio::select! {
            () = shared.sender.closed() => return,
            () = shared.refresh_request.notified() => {}
            () = sleep(POLL_INTERVAL.mul_f64(rand::random_range(0.8..1.2))) => {}
        }
        let result = shared.refresh_catalog().await;
        match &result {
            Err(error) if !is_failing => tracing::warn!(%error, "cannot follow the catalog"),
            Ok(()) if is_failing => tracing::info!("following the catalog again"),
            _ => {}
        }
        is_failing = result.is_err();
        sleep(MIN_REFRESH_INTERVAL).await;
    }
}
