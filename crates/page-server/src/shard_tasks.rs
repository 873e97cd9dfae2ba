//! The background task of one shard: loads it, or claims it and writes and compacts its checkpoints.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use walbroker_core::catalog::ConsumerSpec;
use walbroker_core::page::{Checkpoint, StoreTask, TaskEvent, TaskId};
use walbroker_core::timeouts::HANDOVER_CHECKPOINT_TIMEOUT;
use walbroker_core::{CatalogVersion, NodeId};
use walbroker_proto::Identity;
use walbroker_proto::v1::CheckpointShardRequest;
use walbroker_proto::v1::pages_client::PagesClient;
use walbroker_remote_store::StoreError;
use walbroker_remote_store::checkpoints::{
    Block, BlockAddress, CheckpointError, Claimant, ShardView, ShardWriter, WriteObserver,
};

use crate::server::Command;
use crate::shared::Shared;

const COMPACTION_RETRY_DELAY: Duration = Duration::from_secs(5);

/// How often an idle shard looks for objects that a predecessor wrote late.
const CLEANUP_INTERVAL: Duration = Duration::from_mins(10);

/// How often a shard that holds pages of deleted timelines is rewritten, whatever its size.
const PURGE_INTERVAL: Duration = Duration::from_hours(1);

/// How long a follower keeps its deltas while it fetches the blocks that replace them.
const PREFETCH_TIMEOUT: Duration = Duration::from_millis(500);

type CheckpointJob = (Arc<Checkpoint>, CatalogVersion);

/// The event loop's handle of a running [`StoreTask`]. Dropping it cancels the task.
pub(crate) struct ShardTask {
    _handle: AbortOnDropHandle<()>,
    jobs: mpsc::Sender<CheckpointJob>,
}

impl ShardTask {
    pub(crate) fn start(
        shared: Arc<Shared>,
        id: TaskId,
        task: StoreTask<ShardView>,
        commands: mpsc::Sender<Command>,
    ) -> Self {
        // A shard has at most one pending checkpoint.
        let (jobs, job_receiver) = mpsc::channel(1);
        let worker = Worker {
            shared: shared.clone(),
            id,
            commands,
        };
        Self {
            _handle: shared.spawn_task(worker.run_task(task, job_receiver)),
            jobs,
        }
    }

    pub(crate) fn write_checkpoint(
        &self,
        checkpoint: Arc<Checkpoint>,
        catalog_version: CatalogVersion,
    ) {
        // It fails only if the shard is fenced, and then the task's last event follows.
        let _ = self.jobs.try_send((checkpoint, catalog_version));
    }
}

#[derive(Clone)]
struct Worker {
    shared: Arc<Shared>,
    id: TaskId,
    commands: mpsc::Sender<Command>,
}

impl Worker {
    async fn run_task(self, task: StoreTask<ShardView>, jobs: mpsc::Receiver<CheckpointJob>) {
        let result = match task {
            StoreTask::RequestCheckpoint(peer) => {
                let _ = timeout(HANDOVER_CHECKPOINT_TIMEOUT, self.request_checkpoint(peer)).await;
                Ok(TaskEvent::Ended)
            }
            StoreTask::Load {
                known,
                manifest_hint,
            } => (self.load_view(known, manifest_hint).await).map(TaskEvent::Loaded),
            StoreTask::Claim {
                view,
                catalog_version,
            } => match self.hold_claim(view, catalog_version, jobs).await {
                Err(CheckpointError::Store(error)) => Err(error),
                Ok(()) | Err(CheckpointError::Fenced) => Ok(TaskEvent::Ended),
            },
        };
        let result = result.inspect_err(|error| self.report_retry(error));
        self.send_event(result.unwrap_or(TaskEvent::Ended)).await;
    }

    async fn send_event(&self, event: TaskEvent<ShardView>) {
        // The event loop aborts its tasks when it ends.
        let _ = self
            .commands
            .send(Command::ReportTask(self.id, event))
            .await;
    }

    async fn request_checkpoint(&self, peer: NodeId) -> Option<()> {
        let catalog = self.shared.catalog.get_catalog();
        let channel = (self.shared.context.transport)
            .create_lazy_channel(&catalog.get_node(peer)?.address, Identity::PageServer(peer))
            .ok()?;
        let request = CheckpointShardRequest {
            shard: self.id.shard.0,
        };
        let response = PagesClient::new(channel).checkpoint_shard(request).await;
        response.ok().map(drop)
    }

    async fn load_view(
        &self,
        known: Option<ShardView>,
        manifest_hint: u64,
    ) -> Result<ShardView, StoreError> {
        let is_served = known.is_some();
        let known = known.unwrap_or(ShardView::new(self.id.shard));
        let store = self.shared.catalog.get_store();
        let consumer = ConsumerSpec::Shard(self.id.shard);
        let owner = self
            .shared
            .catalog
            .get_catalog()
            .get_consumer_node(consumer);
        let view = if is_served && owner != Some(self.shared.node) {
            store.poll_view(&known, manifest_hint).await?
        } else {
            store.load_view(&known, manifest_hint).await?
        };
        let prefetch = prefetch_blocks(self.shared.clone(), view.clone(), known);
        if is_served {
            let _ = timeout(PREFETCH_TIMEOUT, prefetch).await;
        } else {
            // Replay must not wait for it.
            self.shared.spawn_task(prefetch).detach();
        }
        Ok(view)
    }

    /// Returns when the shard is fenced.
    async fn hold_claim(
        &self,
        latest: ShardView,
        catalog_version: CatalogVersion,
        jobs: mpsc::Receiver<CheckpointJob>,
    ) -> Result<(), CheckpointError> {
        let claimant = Claimant {
            node: self.shared.node,
            generation: self.shared.generation,
            catalog_version,
        };
        let store = self.shared.catalog.get_store().clone();
        let (writer, view) =
            ShardWriter::claim_shard(store, latest, claimant, Box::new(self.clone())).await?;
        self.send_event(TaskEvent::Claimed(view)).await;
        let run_added = Notify::new();
        tokio::select! {
            Err(error) = self.write_checkpoints(&writer, jobs, &run_added) => {
                tracing::info!(shard = %self.id.shard, %error, "checkpoint abandoned");
            }
            () = self.maintain_runs(&writer, &run_added) => {}
            () = self.verify_manifests(&writer) => {}
        }
        Ok(())
    }

    async fn write_checkpoints(
        &self,
        writer: &ShardWriter,
        mut jobs: mpsc::Receiver<CheckpointJob>,
        run_added: &Notify,
    ) -> Result<Infallible, CheckpointError> {
        while let Some((checkpoint, catalog_version)) = jobs.recv().await {
            let view = writer
                .write_checkpoint(&checkpoint, catalog_version)
                .await?;
            self.shared.metrics.checkpoints.inc();
            self.send_event(TaskEvent::Checkpointed(view)).await;
            run_added.notify_one();
        }
        std::future::pending().await
    }

    /// Returns when the shard is fenced.
    async fn maintain_runs(&self, writer: &ShardWriter, run_added: &Notify) {
        let mut purge_time = Instant::now() + PURGE_INTERVAL.mul_f64(rand::random());
        let mut catalog = self.shared.catalog.subscribe();
        let (consumer, node) = (ConsumerSpec::Shard(self.id.shard), self.shared.node);
        // The claims of other shards may be waiting for the store.
        let _ = timeout(COMPACTION_RETRY_DELAY, run_added.notified()).await;
        loop {
            // A compaction would replace the manifest and the runs that a successor is claiming.
            let _ = (catalog.wait_for(|catalog| catalog.get_consumer_node(consumer) == Some(node)))
                .await;
            let is_purge_due = Instant::now() >= purge_time;
            match self.compact_runs(writer, is_purge_due).await {
                Ok(()) if is_purge_due => purge_time = Instant::now() + PURGE_INTERVAL,
                Ok(()) => _ = timeout(CLEANUP_INTERVAL, run_added.notified()).await,
                Err(CheckpointError::Fenced) => return,
                Err(CheckpointError::Store(error)) => {
                    self.report_retry(&error);
                    sleep(COMPACTION_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn compact_runs(
        &self,
        writer: &ShardWriter,
        mut is_purge_due: bool,
    ) -> Result<(), CheckpointError> {
        loop {
            let permit = self.shared.compaction_permits.acquire().await;
            let result = writer.compact_runs(std::mem::take(&mut is_purge_due)).await;
            drop(permit);
            if let Ok(Some(view)) = &result {
                self.shared.metrics.compactions.inc();
                self.send_event(TaskEvent::Compacted(view.clone())).await;
            }
            // A failed compaction leaves unused parts too.
            writer.delete_unused_objects().await?;
            if result?.is_none() {
                return Ok(());
            }
        }
    }

    /// Only trimming waits for this, so a shard stays available while no log node reaches the store.
    async fn verify_manifests(&self, writer: &ShardWriter) {
        let mut commits = writer.subscribe_to_commits();
        loop {
            let (manifest, view) = commits.borrow_and_update().clone();
            match self.shared.verifier.wait_for_verification(&manifest).await {
                Ok(()) => {
                    self.send_event(TaskEvent::Verified(view)).await;
                    _ = commits.changed().await;
                }
                Err(error) => tracing::warn!(%error, "a checkpoint is not reported yet"),
            }
        }
    }
}

impl WriteObserver for Worker {
    fn report_retry(&self, error: &StoreError) {
        let shard = self.id.shard;
        self.shared.metrics.store_errors.inc();
        self.shared.has_store_error.store(true, Ordering::Relaxed);
        tracing::warn!(%shard, %error, "a checkpoint request failed and will be retried");
    }

    fn handle_block(&self, address: BlockAddress, block: Block, run_bytes: u64) {
        if run_bytes <= self.shared.block_cache.get_max_run_bytes() {
            self.shared.block_cache.insert_block(address, block);
        }
    }
}

/// Caches the blocks that `view` adds to `known`. After a failure, reads fetch what they need.
async fn prefetch_blocks(shared: Arc<Shared>, view: ShardView, known: ShardView) {
    let (store, cache) = (shared.catalog.get_store(), &shared.block_cache);
    let blocks = store.read_new_blocks(&view, &known, cache.get_max_run_bytes());
    for (address, block) in blocks.await.unwrap_or_default() {
        cache.insert_block(address, block);
    }
}
