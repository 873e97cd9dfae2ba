//! Pages at past LSNs, which branches inherit too. It executes the plans of [`PageHistory`] on threads of its
//! own, and shares neither permits nor buffers with replay and checkpoints.

mod layers;
mod log;
mod lost_snapshots;
mod pages;
mod snapshots;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};
use tonic::Status;
use walbroker_catalog::{Catalog, TimelineSpec};
use walbroker_client::{ClientError, ClientSettings, LogReader};
use walbroker_core::{Lsn, ShardId, TenantId, TimelineId};
use walbroker_page_core::{ExpiredLsn, Layer, PageHistory, RangeReplay};
use walbroker_remote_store::StoreError;
use walbroker_remote_store::checkpoints::{StoredLayer, TransferBudget};

use self::layers::LayerBuild;
pub(crate) use self::lost_snapshots::LostSnapshots;
use self::lost_snapshots::{check_lost_snapshots, scrub_snapshots};
use self::snapshots::SnapshotState;
use crate::fetch_queue::FetchQueue;
use crate::page_loader::PageLoader;
use crate::server::Command;
use crate::settings::MemorySizes;
use crate::shared::Shared;

/// Each holds up to [`PageHistory::LAYER_BYTES`] of changes, and a quarter of that in log.
const MAX_CONCURRENT_REPLAYS: usize = 4;
/// Each holds only log, so more of them can hide the store's latency.
const MAX_CONCURRENT_SCANS: usize = 32;
const TRANSFER_BYTES: usize = 48 << 20;
/// With less memory for the transfers of checkpoints, those three limits shrink in proportion.
const FULL_TRANSFER_BYTES: usize = 128 << 20;

/// Each of the three caches takes up to this fraction of `cache_size`.
const CACHE_DIVISOR: u64 = 5;
/// An estimate of an entry's key, its slot and its allocations' headers.
const ENTRY_OVERHEAD_BYTES: usize = 256;
const ACCOUNTING_INTERVAL: Duration = Duration::from_millis(250);

/// A timeline with a page server, in the catalog that one read or build uses throughout.
#[derive(Clone)]
pub(crate) struct Source {
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) spec: TimelineSpec,
    pub(crate) shard: ShardId,
}

impl Source {
    pub(crate) fn get_history(&self) -> PageHistory<'_> {
        PageHistory::new(&self.catalog, &self.spec)
    }
}

/// Why a past page was not read.
#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum HistoryError {
    #[error("the page is not in memory")]
    Uncached,
    #[error(transparent)]
    Expired(#[from] ExpiredLsn),
    #[error("the page snapshot of timeline {} at LSN {} is missing or corrupt", .0.timeline, .0.end_lsn)]
    LostSnapshot(Layer),
    #[error("the restored backup lacked the pages of timeline {0} below LSN {1}")]
    LostPastPages(TimelineId, Lsn),
    #[error(transparent)]
    Store(Arc<StoreError>),
    #[error(transparent)]
    Log(Arc<ClientError>),
}

impl From<StoreError> for HistoryError {
    fn from(error: StoreError) -> Self {
        Self::Store(Arc::new(error))
    }
}

#[derive(Clone)]
struct MemoryWeighter;

impl Weighter<(Layer, u32), Arc<[u8]>> for MemoryWeighter {
    fn weight(&self, _: &(Layer, u32), delta: &Arc<[u8]>) -> u64 {
        (ENTRY_OVERHEAD_BYTES + delta.len()) as u64
    }
}

impl Weighter<Layer, StoredLayer> for MemoryWeighter {
    fn weight(&self, _: &Layer, layer: &StoredLayer) -> u64 {
        (ENTRY_OVERHEAD_BYTES + layer.compute_memory_bytes()) as u64
    }
}

impl Weighter<Layer, Arc<RangeReplay>> for MemoryWeighter {
    fn weight(&self, _: &Layer, replay: &Arc<RangeReplay>) -> u64 {
        let partial_bytes = replay.decoder.get_partial_record().len();
        (2 * ENTRY_OVERHEAD_BYTES + partial_bytes + replay.pages.get_memory_bytes()) as u64
    }
}

/// A cache admits no entry above the capacity of one of its shards, so it has only one.
fn create_cache<K: Eq + std::hash::Hash, V: Clone>(byte_count: u64) -> Cache<K, V, MemoryWeighter>
where
    MemoryWeighter: Weighter<K, V>,
{
    let options = OptionsBuilder::new()
        .shards(1)
        .weight_capacity(byte_count)
        .estimated_items_capacity(1024)
        .build();
    let options = options.expect("the options are complete");
    let (hasher, lifecycle) = (DefaultHashBuilder::default(), DefaultLifecycle::default());
    Cache::with_options(options, MemoryWeighter, hasher, lifecycle)
}

/// Each key fixes the content of its entry, so no entry needs invalidation.
pub(crate) struct History {
    shared: Arc<Shared>,
    runtime: Handle,
    commands: mpsc::Sender<Command>,
    loader: Arc<PageLoader>,
    reader: LogReader,
    /// The delta of each page, by the snapshot that would hold it.
    pages: Cache<(Layer, u32), Arc<[u8]>, MemoryWeighter>,
    layers: Cache<Layer, StoredLayer, MemoryWeighter>,
    tails: Cache<Layer, Arc<RangeReplay>, MemoryWeighter>,
    builds: Mutex<HashMap<Layer, LayerBuild>>,
    snapshots: Mutex<HashMap<TimelineId, SnapshotState>>,
    tenant_permits: Mutex<HashMap<TenantId, Arc<Semaphore>>>,
    fetch_queue: FetchQueue,
    replay_queue: FetchQueue,
    scan_queue: FetchQueue,
    /// Held by the one read that scans the log instead of waiting for layers.
    scan_permit: Semaphore,
    transfer_budget: TransferBudget,
}

impl History {
    pub(crate) fn start(
        shared: Arc<Shared>,
        runtime: Handle,
        commands: mpsc::Sender<Command>,
        loader: Arc<PageLoader>,
        memory: MemorySizes,
    ) -> Arc<Self> {
        let cache_bytes = memory.cache_bytes;
        let scale_limit = |limit: usize| {
            (limit * memory.transfer_bytes.min(FULL_TRANSFER_BYTES)).div_ceil(FULL_TRANSFER_BYTES)
        };
        let _runtime_guard = runtime.enter();
        let (transport, catalog) = (shared.context.transport.clone(), shared.catalog.clone());
        let history = Arc::new(Self {
            reader: LogReader::start(transport, catalog, ClientSettings::DEFAULT_TIMEOUT),
            shared,
            runtime: runtime.clone(),
            commands,
            loader,
            pages: create_cache(cache_bytes / CACHE_DIVISOR),
            layers: create_cache(cache_bytes / CACHE_DIVISOR),
            tails: create_cache(cache_bytes / CACHE_DIVISOR),
            builds: Mutex::default(),
            snapshots: Mutex::default(),
            tenant_permits: Mutex::default(),
            fetch_queue: FetchQueue::new(),
            replay_queue: FetchQueue::with_permit_count(scale_limit(MAX_CONCURRENT_REPLAYS)),
            scan_queue: FetchQueue::with_permit_count(scale_limit(MAX_CONCURRENT_SCANS)),
            scan_permit: Semaphore::new(1),
            transfer_budget: TransferBudget::new(scale_limit(TRANSFER_BYTES)),
        });
        runtime.spawn(history.clone().account_memory());
        runtime.spawn(check_lost_snapshots(history.shared.clone()));
        runtime.spawn(scrub_snapshots(history.shared.clone()));
        history
    }

    /// Takes the caches' memory from the current pages, so that all fit in `cache_size`.
    async fn account_memory(self: Arc<Self>) {
        let mut reservation = self.shared.page_cache.create_index_reservation();
        loop {
            tokio::time::sleep(ACCOUNTING_INTERVAL).await;
            let byte_count = self.pages.weight() + self.layers.weight() + self.tails.weight();
            reservation.set_size(byte_count);
            (self.shared.metrics.history_cache_bytes).set(byte_count as i64);
            self.forget_passed_snapshots();
        }
    }

    /// Aborts `task` when the caller is dropped.
    async fn run_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> T {
        crate::shared::run_on_runtime(&self.runtime, task).await
    }

    /// An expiry or a deletion since the catalog of `source` can explain any missing object.
    pub(crate) async fn convert_error(&self, source: &Source, error: &HistoryError) -> Status {
        let message = format!("timeline {}: {error}", source.spec.id);
        let has_same_start = |catalog: Arc<Catalog>| {
            let spec = catalog.get_timeline(source.spec.id);
            spec.map(|spec| catalog.get_archive_start_lsn(&spec))
                == Some(source.get_history().get_first_lsn())
        };
        match error {
            HistoryError::Expired(_) | HistoryError::LostPastPages(..) => {
                Status::out_of_range(message)
            }
            HistoryError::LostSnapshot(snapshot)
                if (self.shared.catalog.refresh_catalog().await).is_ok_and(has_same_start) =>
            {
                (self.shared.lost_snapshots).insert_snapshot(*snapshot, source.shard);
                Status::data_loss(message)
            }
            _ => {
                self.shared.catalog.request_refresh();
                Status::unavailable(message)
            }
        }
    }
}
