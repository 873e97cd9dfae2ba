//! The background task of one shard: loads it, or claims it and writes and compacts its checkpoints.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{BoxFuture, select_all};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use walbroker_catalog::{Catalog, ConsumerSpec};
use walbroker_core::timeouts::HANDOVER_CHECKPOINT_TIMEOUT;
use walbroker_core::{CatalogVersion, NodeId};
use walbroker_page_core::{
    Checkpoint, CheckpointView, STEADY_CHECKPOINT_INTERVALS, StoreTask, TaskEvent, TaskId,
    WriteOutcome, compute_min_run_count, compute_part_limit, may_defer_merge, must_merge_yield,
};
use walbroker_proto::Identity;
use walbroker_proto::v1::CheckpointShardRequest;
use walbroker_proto::v1::pages_client::PagesClient;
use walbroker_remote_store::checkpoints::{
    CheckpointError, Claimant, MergePermit, PageContent, PageKey, ShardView, ShardWriter,
    WriteContext,
};
use walbroker_remote_store::{ObjectReference, StoreError};

use crate::prefetch::refresh_skipped_pages;
use crate::server::Command;
use crate::shared::Shared;

const VERIFICATION_RETRY_DELAY: Duration = Duration::from_millis(500);
const COMPACTION_RETRY_DELAY: Duration = Duration::from_secs(5);

/// How often a shard looks for objects that a predecessor wrote late.
const CLEANUP_INTERVAL: Duration = Duration::from_mins(10);

/// How often a shard that holds pages of deleted timelines is rewritten, whatever its size.
const PURGE_INTERVAL: Duration = Duration::from_hours(1);

/// One merge of the whole shard, one of the runs that arrive meanwhile, and one during that.
const MAX_CONCURRENT_MERGES: usize = 3;

type CheckpointJob = (Arc<Checkpoint>, CatalogVersion);

/// The event loop's handle of a running [`StoreTask`]. Dropping it cancels the task.
pub(crate) struct ShardTask {
    _handle: AbortOnDropHandle<()>,
    jobs: mpsc::Sender<CheckpointJob>,
    missing_keys: mpsc::Sender<String>,
}

/// The receivers of a [`ShardTask`]. Only a claim reads them.
struct TaskInputs {
    jobs: mpsc::Receiver<CheckpointJob>,
    missing_keys: mpsc::Receiver<String>,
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
        let (missing_keys, key_receiver) = mpsc::channel(1);
        let inputs = TaskInputs {
            jobs: job_receiver,
            missing_keys: key_receiver,
        };
        let worker = Worker {
            shared: shared.clone(),
            id,
            commands,
            checkpoint_interval: Arc::new(Mutex::new(Duration::MAX)),
        };
        Self {
            _handle: shared.spawn_task(worker.run_task(task, inputs)),
            jobs,
            missing_keys,
        }
    }

    /// Drops `key` while another one waits. The next read that misses it reports it again.
    pub(crate) fn report_missing_object(&self, key: String) {
        let _ = self.missing_keys.try_send(key);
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
    /// The time between the starts of the last two checkpoints.
    checkpoint_interval: Arc<Mutex<Duration>>,
}

impl Worker {
    async fn run_task(self, task: StoreTask<ShardView>, inputs: TaskInputs) {
        let result = match task {
            StoreTask::RequestCheckpoint(peer) => {
                let _ = timeout(HANDOVER_CHECKPOINT_TIMEOUT, self.request_checkpoint(peer)).await;
                Ok(TaskEvent::Ended)
            }
            StoreTask::Load {
                known,
                manifest_hint,
            } => (self.load_view(known.clone(), manifest_hint).await)
                .map(|view| TaskEvent::from_loaded_view(view, known.as_ref())),
            StoreTask::Claim {
                view,
                catalog_version,
            } => match self.hold_claim(view, catalog_version, inputs).await {
                Err(CheckpointError::Store(error)) => Err(error),
                Err(CheckpointError::Fenced) => Ok(TaskEvent::Ended),
                Err(error @ CheckpointError::Diverged { .. }) => {
                    tracing::error!(shard = %self.id.shard, %error, "the shard is loaded again");
                    Ok(TaskEvent::Diverged)
                }
            },
        };
        if let Err(error) = &result {
            self.report_retry(error);
            self.report_damage(error).await;
        }
        self.send_event(result.unwrap_or(TaskEvent::Ended)).await;
    }

    async fn report_damage(&self, error: &StoreError) {
        if let StoreError::Corrupt { .. } = error {
            self.send_event(TaskEvent::Damaged(error.to_string())).await;
        }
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
        let catalog = self.shared.catalog.get_catalog();
        let owner = catalog.get_consumer_node(consumer);
        let mut view = if is_served && owner != Some(self.shared.node) {
            store.poll_view(&known, manifest_hint).await?
        } else {
            store
                .load_usable_view(&known, manifest_hint, &catalog)
                .await?
        };
        // A staging clone's checkpoints hold pages that this fleet's log lacks.
        if view.get_manifest_number() > known.get_manifest_number()
            && let Some(manifest) = view.get_manifest_reference()
            && !self.shared.verifier.require_no_denial(&manifest).await?
            && !self.shared.is_written_by_peer(&view)
        {
            let key = manifest.key;
            view = (view.inherit_trust(&known)).ok_or(StoreError::Unverified { key })?;
        }
        let cache = &self.shared.page_cache;
        if view.has_same_positions(&known) {
            cache.prepare_merge(&known, &view).await;
        } else if is_served {
            // The event loop frees the changes that `view` covers, so they must be in the cache first.
            let (reply, receiver) = oneshot::channel();
            let _ = self
                .commands
                .send(Command::FreezeChanges(self.id.shard, reply))
                .await;
            if let Ok(Some((base, changes))) = receiver.await {
                cache.prepare_view(&base, &changes, &view).await;
                if !view.is_covered_by(&base, &changes) {
                    self.refresh_cache(&base, &view).await;
                }
            }
        }
        Ok(view)
    }

    /// It ends when this server owns the shard, because trimming then waits for the load.
    async fn refresh_cache(&self, base: &ShardView, view: &ShardView) {
        let (shared, store) = (&self.shared, self.shared.catalog.get_store());
        tokio::select! {
            () = self.wait_for_ownership() => {}
            () = refresh_skipped_pages(&shared.page_cache, store, &shared.transfer_budget, base, view) => {}
        }
    }

    async fn wait_for_ownership(&self) {
        let (consumer, node) = (ConsumerSpec::Shard(self.id.shard), self.shared.node);
        let mut catalog = self.shared.catalog.subscribe();
        _ = (catalog.wait_for(|catalog| catalog.get_consumer_node(consumer) == Some(node))).await;
    }

    async fn hold_claim(
        &self,
        latest: ShardView,
        catalog_version: CatalogVersion,
        TaskInputs {
            jobs,
            mut missing_keys,
        }: TaskInputs,
    ) -> Result<Infallible, CheckpointError> {
        let claimant = Claimant {
            node: self.shared.node,
            generation: self.shared.generation,
            catalog_version,
        };
        let store = self.shared.catalog.get_store().clone();
        let (writer, view) = ShardWriter::claim_shard(
            store,
            latest.clone(),
            claimant,
            &self.shared.transfer_budget,
            Box::new(self.clone()),
        )
        .await?;
        self.shared.page_cache.prepare_merge(&latest, &view).await;
        drop(latest);
        self.send_event(TaskEvent::Claimed(view.clone())).await;
        let (run_added, merge_failed) = (Notify::new(), Notify::new());
        let merges = [(); MAX_CONCURRENT_MERGES]
            .map(|()| Box::pin(self.merge_runs(&writer, &run_added, &merge_failed)));
        let forward_keys = async {
            while let Some(key) = missing_keys.recv().await {
                writer.handle_missing_part(&key).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            error = forward_keys => Err(error),
            Err(error) = self.write_checkpoints(&writer, view, jobs, &run_added) => {
                tracing::info!(shard = %self.id.shard, %error, "checkpoint abandoned");
                Err(error)
            }
            (error, ..) = select_all(merges) => Err(error),
            error = self.clean_shard(&writer, &merge_failed) => Err(error),
            error = self.verify_manifests(&writer) => Err(error),
        }
    }

    async fn write_checkpoints(
        &self,
        writer: &ShardWriter,
        mut base: ShardView,
        mut jobs: mpsc::Receiver<CheckpointJob>,
        run_added: &Notify,
    ) -> Result<Infallible, CheckpointError> {
        let mut start_time = Instant::now();
        loop {
            let job = timeout(STEADY_CHECKPOINT_INTERVALS.end, jobs.recv()).await;
            let interval = start_time.elapsed();
            *self.checkpoint_interval.lock() = interval;
            writer.set_min_run_count(compute_min_run_count(self.id.shard, interval));
            let Ok(job) = job else {
                // The shard is idle, so a delayed merge starts.
                run_added.notify_one();
                continue;
            };
            let Some((checkpoint, catalog_version)) = job else {
                break;
            };
            start_time = Instant::now();
            let view = writer
                .write_checkpoint(&checkpoint, catalog_version)
                .await?;
            self.shared.metrics.checkpoints.inc();
            // Before the commit, a concurrent merge could not use the updated pages.
            self.shared
                .page_cache
                .prepare_view(&base, &checkpoint, &view)
                .await;
            base = view.clone();
            // The event loop reuses the buffers of an unshared checkpoint.
            drop(checkpoint);
            self.send_event(TaskEvent::Checkpointed(view)).await;
            run_added.notify_one();
        }
        std::future::pending().await
    }

    /// Returns the error that ends the claim.
    async fn merge_runs(
        &self,
        writer: &ShardWriter,
        run_added: &Notify,
        merge_failed: &Notify,
    ) -> CheckpointError {
        loop {
            run_added.notified().await;
            match self.compact_runs(writer, false).await {
                Ok(()) => {}
                Err(CheckpointError::Store(error)) => {
                    self.report_retry(&error);
                    merge_failed.notify_one();
                    sleep(COMPACTION_RETRY_DELAY).await;
                }
                Err(error) => return error,
            }
        }
    }

    /// Deletes what predecessors and failed merges have left, and repeats their merges. Returns the
    /// error that ends the claim.
    async fn clean_shard(&self, writer: &ShardWriter, merge_failed: &Notify) -> CheckpointError {
        let mut purge_time = Instant::now() + PURGE_INTERVAL.mul_f64(rand::random());
        loop {
            // At first, the claims of other shards may be waiting for the store.
            sleep(COMPACTION_RETRY_DELAY).await;
            let is_purge_due = Instant::now() >= purge_time;
            let cleanup = async {
                writer.delete_unused_objects().await?;
                self.compact_runs(writer, is_purge_due).await?;
                let (client, shard) = (&self.shared.catalog, self.id.shard);
                let (store, catalog) = (client.get_store(), client.get_catalog());
                Ok(store.delete_unused_layers(&catalog, shard, None).await?)
            };
            match cleanup.await {
                Ok(()) if is_purge_due => purge_time = Instant::now() + PURGE_INTERVAL,
                Ok(()) => _ = timeout(CLEANUP_INTERVAL, merge_failed.notified()).await,
                Err(CheckpointError::Store(error)) => self.report_retry(&error),
                Err(error) => return error,
            }
        }
    }

    async fn compact_runs(
        &self,
        writer: &ShardWriter,
        mut is_purge_due: bool,
    ) -> Result<(), CheckpointError> {
        loop {
            // A compaction would replace the manifest and the runs that a successor is claiming.
            self.wait_for_ownership().await;
            let Some(compaction) = writer
                .compact_runs(std::mem::take(&mut is_purge_due))
                .await?
            else {
                return Ok(());
            };
            self.shared.metrics.compactions.inc();
            (self.shared.page_cache)
                .prepare_merge(&compaction.previous_view, &compaction.view)
                .await;
            self.send_event(TaskEvent::Compacted(compaction.view.clone()))
                .await;
            writer.delete_inputs(compaction).await?;
        }
    }

    /// Only trimming waits for this, so a shard stays available while no log node reaches the store.
    async fn verify_manifests(&self, writer: &ShardWriter) -> CheckpointError {
        let mut commits = writer.subscribe_to_commits();
        loop {
            commits.mark_unchanged();
            match writer.verify_last_commit().await {
                Ok(view) => {
                    self.send_event(TaskEvent::Verified(view)).await;
                    _ = commits.changed().await;
                }
                Err(CheckpointError::Store(error)) => {
                    tracing::warn!(%error, "a checkpoint is not reported yet");
                    self.report_damage(&error).await;
                    sleep(VERIFICATION_RETRY_DELAY).await;
                }
                Err(error) => return error,
            }
        }
    }
}

impl WriteContext for Worker {
    fn report_retry(&self, error: &StoreError) {
        let shard = self.id.shard;
        self.shared.metrics.store_errors.inc();
        self.shared.has_store_error.store(true, Ordering::Relaxed);
        tracing::warn!(%shard, %error, "a checkpoint request failed and will be retried");
    }

    fn report_write(&self, outcome: WriteOutcome) {
        (self.shared.write_outcomes.lock()).push((Some(self.id.shard), outcome));
    }

    fn report_latency(&self, duration: Duration) {
        self.shared.merge_link_gate.record_latency(duration);
        self.shared.prefetch_gate.record_latency(duration);
    }

    fn wait_for_merge_turn(
        &self,
        run_count: usize,
        queue_time: Instant,
    ) -> BoxFuture<'_, MergePermit> {
        let interval = *self.checkpoint_interval.lock();
        let (may_defer, limit) = (
            may_defer_merge(run_count, interval),
            compute_part_limit(run_count, interval),
        );
        Box::pin(async move {
            if may_defer {
                self.shared.merge_gate.wait_for_turn().await;
            }
            match must_merge_yield(run_count) {
                true => Box::new(
                    self.shared
                        .merge_link_gate
                        .acquire_permit(queue_time, limit)
                        .await,
                ) as MergePermit,
                false => Box::new(()),
            }
        })
    }

    fn verify_object<'a>(
        &'a self,
        object: &'a ObjectReference,
    ) -> BoxFuture<'a, Result<(), StoreError>> {
        Box::pin(self.shared.verifier.wait_for_verification(object))
    }

    fn get_catalog(&self) -> Arc<Catalog> {
        self.shared.catalog.get_catalog()
    }

    fn find_cached_page(&self, page: PageKey) -> Option<PageContent> {
        self.shared.page_cache.peek_page(page)
    }
}
