//! The owner's side of a shard: claim, checkpoints, compaction and deletion of unused objects.

use std::sync::Arc;
use std::time::Duration;

use backon::{ExponentialBuilder, Retryable};
use bytes::Bytes;
use tokio::sync::{Mutex, watch};
use tokio::task::coop::consume_budget;
use walbroker_core::page::{Checkpoint, CheckpointView, plan_compaction};
use walbroker_core::{CatalogVersion, ShardId};

use super::block::{Block, BlockAddress, PageKey};
use super::manifest::{Claimant, MANIFEST_ENVELOPE, Manifest, format_manifest_key};
use super::merge::RunMerger;
use super::run::{Run, RunBuilder, RunId};
use super::view::ShardView;
use crate::{ObjectReference, RemoteStore, StoreError};

/// The jitter adds up to the delay itself, so a retry waits at most a second.
const BACKOFF: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(Duration::from_micros(12_500))
    .with_max_delay(Duration::from_millis(500))
    .with_jitter()
    .without_max_times();

/// Why a shard's manifest was not committed.
#[derive(Debug, thiserror::Error)]
pub enum CheckpointError {
    #[error("another process has created the shard's next manifest")]
    Fenced,
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Sees the work of a [`ShardWriter`].
pub trait WriteObserver: Send + Sync {
    /// Receives the error of each failed write, which is retried.
    fn report_retry(&self, error: &StoreError);

    /// Receives each block before it is stored. `run_bytes` is the size of its run so far.
    fn handle_block(&self, address: BlockAddress, block: Block, run_bytes: u64);
}

struct ChainEnd {
    view: ShardView,
    claimant: Claimant,
    next_run: RunId,
    /// False once the next manifest may exist: after a lost race or a cancelled commit.
    is_current: bool,
}

impl ChainEnd {
    fn allocate_run(&mut self) -> RunId {
        let id = self.next_run;
        self.next_run.sequence += 1;
        id
    }
}

/// Extends the manifest chain of one shard under one claim. Checkpoints commit while a compaction
/// runs. Writes are retried until they succeed or the shard is fenced.
pub struct ShardWriter {
    store: RemoteStore,
    shard: ShardId,
    /// Held for a whole checkpoint, and for the commit of a compaction.
    chain_end: Mutex<ChainEnd>,
    /// Held for a whole compaction, and taken before `chain_end`.
    compaction_lock: Mutex<()>,
    observer: Box<dyn WriteObserver>,
    last_commit: watch::Sender<(ObjectReference, ShardView)>,
}

impl ShardWriter {
    /// Creates the manifest after `latest` with the same runs, which fences the previous owner.
    /// The number of the returned view is the claim. Having a view shows that the process can read
    /// the shard: one that cannot must not fence an owner that can.
    pub async fn claim_shard(
        store: RemoteStore,
        latest: ShardView,
        claimant: Claimant,
        observer: Box<dyn WriteObserver>,
    ) -> Result<(Self, ShardView), CheckpointError> {
        let (shard, claim) = (latest.shard, latest.manifest_number + 1);
        // A claim in a gap of the chain would succeed, and then delete the runs of later manifests.
        if store
            .find_listed_manifest(shard, latest.manifest_number)
            .await?
            .is_some()
        {
            return Err(CheckpointError::Fenced);
        }
        let manifest = Manifest {
            nonce: rand::random(),
            claimant,
            runs: latest
                .runs
                .iter()
                .map(|run| run.reference.clone())
                .collect(),
        };
        let data = MANIFEST_ENVELOPE.encode_value(&manifest);
        let object = ObjectReference::from_trailer(format_manifest_key(shard, claim), &data);
        match store.create_object(&object.key, data).await {
            Err(StoreError::Mismatch { .. }) => return Err(CheckpointError::Fenced),
            result => result?,
        };
        let view = ShardView {
            manifest_number: claim,
            catalog_version: claimant.catalog_version,
            ..latest
        };
        let chain_end = ChainEnd {
            view: view.clone(),
            claimant,
            next_run: RunId { claim, sequence: 0 },
            is_current: true,
        };
        let writer = Self {
            store,
            shard,
            chain_end: Mutex::new(chain_end),
            compaction_lock: Mutex::default(),
            observer,
            last_commit: watch::Sender::new((object, view.clone())),
        };
        Ok((writer, view))
    }

    /// Follows the last manifest that this writer has created, and its view.
    pub fn subscribe_to_commits(&self) -> watch::Receiver<(ObjectReference, ShardView)> {
        self.last_commit.subscribe()
    }

    /// Stores `checkpoint` as a run and commits it. Its timelines are those of `catalog_version`.
    pub async fn write_checkpoint(
        &self,
        checkpoint: &Checkpoint,
        catalog_version: CatalogVersion,
    ) -> Result<ShardView, CheckpointError> {
        let mut chain_end = self.chain_end.lock().await;
        let positions = checkpoint
            .timelines
            .iter()
            .map(|timeline| &timeline.position);
        let mut builder = RunBuilder::new(self.shard, chain_end.allocate_run(), false, positions);

        for timeline in &checkpoint.timelines {
            let entries = timeline.pages.list_deltas();
            for page_entries in entries.chunk_by(|left, right| left.0 == right.0) {
                let page = PageKey {
                    timeline: timeline.position.timeline,
                    page_number: page_entries[0].0,
                };
                let deltas: Vec<_> = page_entries.iter().map(|(_, delta)| delta).collect();
                self.write_page(&mut builder, page, &deltas).await?;
            }
        }
        let mut runs = chain_end.view.runs.clone();
        runs.push(self.finish_run(builder).await?);
        chain_end.claimant.catalog_version =
            catalog_version.max(chain_end.claimant.catalog_version);
        self.commit_runs(&mut chain_end, runs).await
    }

    /// Merges the runs that [`plan_compaction`] selects, and returns `None` if there are none. The
    /// inputs stay in the store until [`Self::delete_unused_objects`].
    pub async fn compact_runs(
        &self,
        is_purge_due: bool,
    ) -> Result<Option<ShardView>, CheckpointError> {
        let _compaction_guard = self.compaction_lock.lock().await;
        let (view, id) = {
            let mut chain_end = self.chain_end.lock().await;
            (chain_end.view.clone(), chain_end.allocate_run())
        };
        let Some(start) = plan_compaction(&view.compute_run_sizes(), is_purge_due) else {
            return Ok(None);
        };
        let mut builder = RunBuilder::new(self.shard, id, start == 0, view.iter_positions());
        let mut merger = RunMerger::new(&self.store, self.shard, &view.runs[start..]);
        while let Some((page, deltas)) = merger.read_page().await? {
            self.write_page(&mut builder, page, deltas).await?;
        }
        let merged = self.finish_run(builder).await?;

        // Checkpoints only append, so the inputs are still at the same indexes.
        let mut chain_end = self.chain_end.lock().await;
        let mut runs = chain_end.view.runs.clone();
        runs.splice(start..view.runs.len(), [merged]);
        self.commit_runs(&mut chain_end, runs).await.map(Some)
    }

    /// Deletes superseded runs, and the uncommitted runs of this and earlier claims.
    ///
    /// It is safe however late the deletions take effect, and after fencing: every later manifest
    /// holds only runs of this writer's last one and runs with ids from `next_run` on.
    pub async fn delete_unused_objects(&self) -> Result<(), CheckpointError> {
        let (view, next_run) = {
            // With both locks held, no run below `next_run` is still being written.
            let _compaction_guard = self.compaction_lock.lock().await;
            let chain_end = self.chain_end.lock().await;
            if !chain_end.is_current {
                return Err(CheckpointError::Fenced);
            }
            (chain_end.view.clone(), chain_end.next_run)
        };
        let is_unused = |id| id < next_run && view.runs.iter().all(|run| run.reference.id != id);
        let objects = self
            .store
            .list_objects(&RunId::format_prefix(self.shard))
            .await?;
        let mut keys: Vec<_> = objects.into_iter().map(|object| object.key).collect();
        keys.retain(|key| RunId::parse_part_key(key).is_some_and(is_unused));
        if !keys.is_empty() {
            self.wait_for_manifest(view.manifest_number).await;
        }
        Ok(self.store.delete_objects(keys).await?)
    }

    async fn write_page(
        &self,
        builder: &mut RunBuilder,
        page: PageKey,
        deltas: &[impl AsRef<[u8]>],
    ) -> Result<(), CheckpointError> {
        // Page reads and probes share the runtime.
        consume_budget().await;
        let part = builder.add_page(page, deltas);
        self.publish_blocks(builder);
        match part {
            Some(part) => self.create_with_retries(&part.key, part.data).await,
            None => Ok(()),
        }
    }

    fn publish_blocks(&self, builder: &mut RunBuilder) {
        let run_bytes = builder.get_encoded_bytes();
        for (address, block) in builder.finished_blocks.drain(..) {
            self.observer.handle_block(address, block, run_bytes);
        }
    }

    async fn finish_run(&self, mut builder: RunBuilder) -> Result<Arc<Run>, CheckpointError> {
        builder.finish_block();
        self.publish_blocks(&mut builder);
        let (run, part) = builder.finish_run();
        self.create_with_retries(&part.key, part.data).await?;
        Ok(Arc::new(run))
    }

    async fn commit_runs(
        &self,
        chain_end: &mut ChainEnd,
        runs: Vec<Arc<Run>>,
    ) -> Result<ShardView, CheckpointError> {
        if !std::mem::take(&mut chain_end.is_current) {
            return Err(CheckpointError::Fenced);
        }
        let manifest = Manifest {
            nonce: rand::random(),
            claimant: chain_end.claimant,
            runs: runs.iter().map(|run| run.reference.clone()).collect(),
        };
        let manifest_number = chain_end.view.manifest_number + 1;
        let (key, data) = (
            format_manifest_key(self.shard, manifest_number),
            MANIFEST_ENVELOPE.encode_value(&manifest),
        );
        let object = ObjectReference::from_trailer(key, &data);
        self.wait_for_manifest(chain_end.view.manifest_number).await;
        self.create_with_retries(&object.key, data).await?;
        chain_end.view = ShardView {
            shard: self.shard,
            manifest_number,
            catalog_version: chain_end.claimant.catalog_version,
            runs,
        };
        chain_end.is_current = true;
        self.last_commit
            .send_replace((object, chain_end.view.clone()));
        Ok(chain_end.view.clone())
    }

    /// Waits while the store lacks a manifest of this writer. In a restored store, the next one would
    /// leave a gap, and a deletion would remove runs that the restored chain needs.
    async fn wait_for_manifest(&self, number: u64) {
        let key = format_manifest_key(self.shard, number);
        let find_manifest = || async {
            if self.store.has_object(&key).await? {
                return Ok(());
            }
            self.store.get_suspension().request_check();
            Err(StoreError::NotFound { key: key.clone() })
        };
        let retries = find_manifest.retry(BACKOFF);
        _ = retries
            .notify(|error, _| self.observer.report_retry(error))
            .await;
    }

    /// A failed create may still take effect, so only repeating it with the same data settles it.
    async fn create_with_retries(&self, key: &str, data: Bytes) -> Result<(), CheckpointError> {
        (|| Box::pin(self.store.create_object(key, data.clone())))
            .retry(BACKOFF)
            .when(|error| !matches!(error, StoreError::Mismatch { .. }))
            .notify(|error, _| self.observer.report_retry(error))
            .await
            .map(drop)
            .map_err(|_| CheckpointError::Fenced)
    }
}
