//! The state that the parts of a page server share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinError;
use tokio_util::task::AbortOnDropHandle;
use walbroker_core::{Generation, NodeId, ShardId};
use walbroker_page_core::{EXIT_PERMIT_TIMEOUT, WriteOutcome, WriteStatus};
use walbroker_remote_store::CatalogClient;
use walbroker_remote_store::checkpoints::{ShardView, TransferBudget};
use walbroker_service::{ObjectVerifier, ServiceContext};

use crate::history::LostSnapshots;
use crate::merge_gate::MergeGate;
use crate::metrics::Metrics;
use crate::page_cache::PageCache;
use crate::settings::MemorySizes;
use crate::transfer_gate::TransferGate;

/// A peer's exit waits for the prefetch, which one batch at a time limits to the store's tail latency.
/// This leaves three quarters of the default transfer budget to checkpoints.
const MAX_CONCURRENT_PREFETCHES: usize = 4;

/// What the event loop, the gRPC service and the background tasks have in common.
pub(crate) struct Shared {
    pub(crate) node: NodeId,
    pub(crate) generation: Generation,
    pub(crate) context: ServiceContext,
    /// It has every timeline, so that gaining a shard needs no reload, and so that an absent
    /// timeline is a deleted one and never one that moved.
    pub(crate) catalog: CatalogClient,
    pub(crate) verifier: Arc<ObjectVerifier>,
    pub(crate) metrics: Metrics,
    pub(crate) page_cache: PageCache,
    pub(crate) lost_snapshots: LostSnapshots,
    /// Whether a checkpoint has been pending for too long.
    pub(crate) is_stalled: AtomicBool,
    /// See [`walbroker_page_core::ProbeRound::lacks_sources`].
    pub(crate) lacks_sources: AtomicBool,
    /// See [`walbroker_page_core::PeerMonitor::is_isolated`].
    pub(crate) is_isolated: AtomicBool,
    /// See [`walbroker_page_core::ProbeRound::has_store_error`].
    pub(crate) has_store_error: AtomicBool,
    /// See [`walbroker_page_core::PeerMonitor::has_store_failure`].
    pub(crate) has_store_failure: AtomicBool,
    /// See [`walbroker_page_core::PeerMonitor::has_stalled_probe`].
    pub(crate) has_stalled_probe: AtomicBool,
    /// See [`walbroker_page_core::ProbeReply::has_slow_checkpoint`].
    pub(crate) has_slow_checkpoint: AtomicBool,
    /// See [`walbroker_page_core::PeerMonitor::has_slow_peer`].
    pub(crate) has_slow_peer: AtomicBool,
    /// The attempts that have ended since the event loop's last tick.
    pub(crate) write_outcomes: Mutex<Vec<(Option<ShardId>, WriteOutcome)>>,
    /// See [`walbroker_page_core::ProbeRound::writes`].
    pub(crate) write_status: Mutex<WriteStatus>,
    /// The peers that answered the last probes.
    pub(crate) reachable_peers: watch::Sender<BTreeSet<NodeId>>,
    /// For each shard, the nonce of the last claim that each peer has reported.
    pub(crate) peer_claim_nonces: Mutex<BTreeMap<ShardId, BTreeMap<NodeId, u64>>>,
    pub(crate) prefetch_permits: Semaphore,
    pub(crate) transfer_budget: TransferBudget,
    pub(crate) merge_gate: MergeGate,
    /// Merges and prefetches have a gate each for the link, so that neither starves the other.
    pub(crate) merge_link_gate: TransferGate,
    pub(crate) prefetch_gate: TransferGate,
    shutdown_time: OnceLock<Instant>,
    background: Handle,
}

impl Shared {
    pub(crate) fn new(
        node: NodeId,
        generation: Generation,
        context: ServiceContext,
        catalog: CatalogClient,
        verifier: Arc<ObjectVerifier>,
        memory: MemorySizes,
        background: Handle,
    ) -> Self {
        let metrics = Metrics::new(&mut context.metrics.lock());
        let gauge = metrics.single_source_timelines.clone();
        context.readiness.set_backlog_check(move || {
            (gauge.get() > 0).then(|| format!("single_source_timelines is {}", gauge.get()))
        });
        let page_cache = PageCache::new(memory.cache_bytes);
        page_cache.limit_indexes(catalog.get_store());
        Self {
            node,
            generation,
            context,
            catalog,
            verifier,
            metrics,
            page_cache,
            lost_snapshots: LostSnapshots::default(),
            is_stalled: AtomicBool::new(false),
            lacks_sources: AtomicBool::new(false),
            is_isolated: AtomicBool::new(false),
            has_store_error: AtomicBool::new(false),
            has_store_failure: AtomicBool::new(false),
            has_stalled_probe: AtomicBool::new(false),
            has_slow_checkpoint: AtomicBool::new(false),
            has_slow_peer: AtomicBool::new(false),
            write_outcomes: Mutex::default(),
            write_status: Mutex::default(),
            reachable_peers: watch::Sender::default(),
            peer_claim_nonces: Mutex::default(),
            prefetch_permits: Semaphore::new(MAX_CONCURRENT_PREFETCHES),
            transfer_budget: TransferBudget::new(memory.transfer_bytes),
            merge_gate: MergeGate::default(),
            merge_link_gate: TransferGate::default(),
            prefetch_gate: TransferGate::default(),
            shutdown_time: OnceLock::new(),
            background,
        }
    }

    /// Returns whether a page server of this fleet has reported the claim that has written `view`.
    pub(crate) fn is_written_by_peer(&self, view: &ShardView) -> bool {
        (self.peer_claim_nonces.lock().get(&view.get_shard())).is_some_and(|nonces| {
            nonces
                .values()
                .any(|&nonce| view.get_claim_nonce() == Some(nonce))
        })
    }

    pub(crate) fn accepts_shards(&self) -> bool {
        !self.is_stalled.load(Ordering::Relaxed)
            && !self.is_isolated.load(Ordering::Relaxed)
            && !self.has_store_failure.load(Ordering::Relaxed)
            && !self.context.shutdown.is_cancelled()
    }

    /// See [`walbroker_page_core::ProbeReply::exit_timeout`].
    pub(crate) fn get_exit_timeout(&self) -> Option<Duration> {
        self.context.shutdown.is_cancelled().then(|| {
            let shutdown_time = self.shutdown_time.get_or_init(Instant::now);
            EXIT_PERMIT_TIMEOUT.saturating_sub(shutdown_time.elapsed())
        })
    }

    pub(crate) fn spawn_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> AbortOnDropHandle<T> {
        AbortOnDropHandle::new(self.background.spawn(task))
    }

    pub(crate) async fn run_in_background<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> T {
        run_on_runtime(&self.background, task).await
    }
}

/// Aborts `task` when the caller is dropped.
pub(crate) async fn run_on_runtime<T: Send + 'static>(
    runtime: &Handle,
    task: impl Future<Output = T> + Send + 'static,
) -> T {
    join_task(AbortOnDropHandle::new(runtime.spawn(task))).await
}

pub(crate) async fn join_task<T>(task: impl Future<Output = Result<T, JoinError>>) -> T {
    match task.await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The server has stopped, and closing its connections drops the caller.
        Err(_) => std::future::pending().await,
    }
}
