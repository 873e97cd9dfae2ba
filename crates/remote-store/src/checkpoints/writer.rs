//! The owner's side of a shard: claim, checkpoints, compaction and deletion of unused objects.

mod verification;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::sync::{Mutex, MutexGuard, OnceCell, watch};
use tokio::time::Instant;
use walbroker_core::{CatalogVersion, FormatLevel};
use walbroker_page_core::{Checkpoint, WriteOutcome, plan_compaction};

use self::verification::VerifiedManifest;
use super::manifest::{
    Claimant, FALLBACK_NONCE_PREFIX, MANIFEST_ENVELOPE, Manifest, format_manifest_key,
};
use super::manifest_retention::is_deletable;
use super::run::{Run, RunId, RunReference};
use super::run_writer::{RunWriter, ShardStore, TransferBudget, WriteContext};
use super::view::ShardView;
use crate::{ObjectReference, RemoteStore, StoreError};

/// Why a shard's manifest was not committed.
#[derive(Debug, thiserror::Error)]
pub enum CheckpointError {
    #[error("another process has created the shard's next manifest")]
    Fenced,
    /// The manifest was written to, or read from, another copy of the store. Its view is invalid.
    #[error("the object store lacks manifest {key}, on which this process has built")]
    Diverged { key: String },
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// A committed merge.
pub struct Compaction {
    pub view: ShardView,
    /// The view that [`Self::view`] has replaced.
    pub previous_view: ShardView,
    inputs: Vec<RunReference>,
}

struct ChainEnd {
    view: ShardView,
    claimant: Claimant,
    next_run: RunId,
    /// False once the next manifest may exist: after a lost race or a cancelled commit.
    is_current: bool,
}

/// Marks the output and the inputs of a checkpoint or merge as active until it is dropped.
struct RunGuard<'a> {
    active_runs: &'a parking_lot::Mutex<BTreeSet<RunId>>,
    output: RunId,
    inputs: Vec<RunReference>,
}

impl RunGuard<'_> {
    fn iter_ids(&self) -> impl Iterator<Item = RunId> {
        self.inputs
            .iter()
            .map(|input| input.id)
            .chain([self.output])
    }
}

impl Drop for RunGuard<'_> {
    fn drop(&mut self) {
        let mut active_runs = self.active_runs.lock();
        self.iter_ids().for_each(|id| _ = active_runs.remove(&id));
    }
}

/// Extends the manifest chain of one shard under one claim. One checkpoint and any number of
/// compactions may run at once. Writes are retried until they succeed or the shard is fenced.
pub struct ShardWriter {
    objects: Arc<ShardStore>,
    /// Held for a commit, and to add to `active_runs`.
    chain_end: Mutex<ChainEnd>,
    active_runs: parking_lot::Mutex<BTreeSet<RunId>>,
    min_run_count: AtomicUsize,
    /// Held by the merge that waits for its first turn.
    planning_lock: Mutex<()>,
    last_commit: watch::Sender<ShardView>,
    /// Held for a cross-check. It is locked before `chain_end`.
    verified_manifest: Mutex<VerifiedManifest>,
    /// Set once a listing has shown that the claim is not in a gap of the chain.
    chain_end_confirmation: OnceCell<()>,
}

impl ShardWriter {
    /// Creates the manifest after `latest` with the same runs, which fences the previous owner.
    /// The number of the returned view is the claim. Having a view shows that the process can read
    /// the shard: one that cannot must not fence an owner that can.
    pub async fn claim_shard(
        store: RemoteStore,
        latest: ShardView,
        claimant: Claimant,
        budget: &TransferBudget,
        context: Box<dyn WriteContext>,
    ) -> Result<(Self, ShardView), CheckpointError> {
        let (shard, claim) = (latest.shard, latest.manifest_number + 1);
        let budget = budget.create_share();
        let objects = Arc::new(ShardStore {
            store,
            shard,
            budget,
            context,
        });
        let store = &objects.store;
        // A claim in a gap of the chain would succeed. One that passes this check all the same, after a pause
        // or without a listing, is stopped by `require_no_later_anchor` and `confirm_chain_end`.
        let require_last = async {
            let successor = store.find_listed_manifest(shard, latest.manifest_number);
            let next_key = format_manifest_key(shard, claim);
            match successor.await {
                Ok(None) => Ok(()),
                Err(_) if !store.has_object(&next_key).await? => Ok(()),
                _ => Err(CheckpointError::Fenced),
            }
        };
        tokio::try_join!(require_last, objects.wait_for_manifest(&latest))?;
        let mut nonce: [u8; 8] = rand::random();
        if latest.is_fallback {
            nonce[..FALLBACK_NONCE_PREFIX.len()].copy_from_slice(FALLBACK_NONCE_PREFIX);
        }
        let manifest = Manifest {
            nonce,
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
            manifest_digest: object.digest,
            claim_nonce: Some(manifest.nonce),
            catalog_version: claimant.catalog_version,
            ..latest
        };
        let chain_end = ChainEnd {
            view: view.clone(),
            claimant,
            next_run: RunId {
                claim,
                sequence: rand::random::<u32>().into(),
                layer: None,
            },
            is_current: true,
        };
        let writer = Self {
            objects,
            chain_end: Mutex::new(chain_end),
            active_runs: parking_lot::Mutex::default(),
            min_run_count: AtomicUsize::new(0),
            planning_lock: Mutex::default(),
            last_commit: watch::Sender::new(view.clone()),
            verified_manifest: Mutex::default(),
            chain_end_confirmation: OnceCell::new(),
        };
        Ok((writer, view))
    }

    /// Follows the view of the last manifest that this writer has created.
    pub fn subscribe_to_commits(&self) -> watch::Receiver<ShardView> {
        self.last_commit.subscribe()
    }

    /// Stores `checkpoint` as a run and commits it. Its timelines are those of `catalog_version`.
    pub async fn write_checkpoint(
        &self,
        checkpoint: &Checkpoint,
        catalog_version: CatalogVersion,
    ) -> Result<ShardView, CheckpointError> {
        let (guard, base) = {
            let mut chain_end = self.chain_end.lock().await;
            (
                self.allocate_run(&mut chain_end, &[]),
                chain_end.view.clone(),
            )
        };
        let writer = RunWriter::new(self.objects.clone(), guard.output, false);
        let run = writer.write_checkpoint(&base, checkpoint).await?;
        let mut chain_end = self.chain_end.lock().await;
        let mut runs = chain_end.view.runs.clone();
        runs.push(Arc::new(run));
        chain_end.claimant.catalog_version =
            catalog_version.max(chain_end.claimant.catalog_version);
        self.commit_runs(&mut chain_end, runs).await
    }

    /// Sets the `min_run_count` of [`plan_compaction`], which is 0 at first.
    pub fn set_min_run_count(&self, min_run_count: usize) {
        self.min_run_count.store(min_run_count, Relaxed);
    }

    /// Merges the runs that [`plan_compaction`] selects, and returns `None` if there are none. The
    /// inputs stay in the store until [`Self::delete_inputs`] or [`Self::delete_unused_objects`].
    pub async fn compact_runs(
        &self,
        is_purge_due: bool,
    ) -> Result<Option<Compaction>, CheckpointError> {
        let planning_guard = self.planning_lock.lock().await;
        let latest = self.lock_chain_end().await?.view.clone();
        if self.plan_merge(&latest, is_purge_due).is_none() {
            return Ok(None);
        }
        // The inputs are chosen after the wait, so that they include the runs that arrive meanwhile.
        let (run_count, queue_time) = (latest.runs.len(), Instant::now());
        drop(latest);
        let permit = (self.objects.context)
            .wait_for_merge_turn(run_count, queue_time)
            .await;
        let (inputs, is_base, guard) = {
            let mut chain_end = self.lock_chain_end().await?;
            let latest = chain_end.view.clone();
            let Some(range) = self.plan_merge(&latest, is_purge_due) else {
                return Ok(None);
            };
            let inputs = ShardView {
                runs: latest.runs[range.clone()].to_vec(),
                ..latest
            };
            let guard = self.allocate_run(&mut chain_end, &inputs.runs);
            (inputs, range.start == 0, guard)
        };
        drop(planning_guard);
        let get_latest = || self.last_commit.borrow().clone();
        let mut writer = RunWriter::new(self.objects.clone(), guard.output, is_base);
        writer.first_turn = Some((permit, queue_time));
        let merged = writer.merge_runs(&inputs, get_latest).await;
        if let Err(CheckpointError::Store(StoreError::NotFound { key })) = &merged {
            self.handle_missing_part(key).await;
            self.verify_last_commit().await?;
        }
        let merged = merged?;

        let mut chain_end = self.lock_chain_end().await?;
        let (mut runs, inputs) = (chain_end.view.runs.clone(), guard.inputs.clone());
        let start = runs.iter().position(|run| run.reference == inputs[0]);
        let start = start.expect("no other merge takes an active run");
        runs.splice(start..start + inputs.len(), [Arc::new(merged)]);
        let previous_view = chain_end.view.clone();
        let view = self.commit_runs(&mut chain_end, runs).await?;
        Ok(Some(Compaction {
            view,
            previous_view,
            inputs,
        }))
    }

    fn plan_merge(&self, view: &ShardView, is_purge_due: bool) -> Option<Range<usize>> {
        let active_runs = self.active_runs.lock().clone();
        let sizes = view.compute_run_sizes(|id| active_runs.contains(&id));
        plan_compaction(&sizes, is_purge_due, self.min_run_count.load(Relaxed))
    }

    /// Deletes the runs that `compaction` has replaced, which no later manifest names. It needs no
    /// listing, which on a versioned bucket slows down with each deletion.
    pub async fn delete_inputs(&self, compaction: Compaction) -> Result<(), CheckpointError> {
        let ShardStore { store, shard, .. } = &*self.objects;
        // It holds the indexes of the inputs.
        drop(compaction.previous_view);
        let mut keys = Vec::new();
        for input in compaction.inputs {
            keys.extend((0..=input.last_part).map(|part| input.id.format_part_key(*shard, part)));
        }
        self.wait_for_deletion(&compaction.view).await?;
        Ok(store.delete_objects(keys).await?)
    }

    /// Deletes superseded runs, the abandoned runs of this and earlier claims, and old manifests.
    ///
    /// It is safe however late the deletions take effect, and after fencing: every later manifest
    /// holds only runs of this writer's last one, active runs and runs with ids from `next_run` on.
    pub async fn delete_unused_objects(&self) -> Result<(), CheckpointError> {
        self.confirm_chain_end().await?;
        let (view, next_run, mut used_runs) = {
            let chain_end = self.lock_chain_end().await?;
            (
                chain_end.view.clone(),
                chain_end.next_run,
                self.active_runs.lock().clone(),
            )
        };
        used_runs.extend(view.runs.iter().map(|run| run.reference.id));
        let is_unused = |id| id < next_run && !used_runs.contains(&id);
        let ShardStore {
            store,
            shard,
            context,
            ..
        } = &*self.objects;
        let objects = store.list_objects(&RunId::format_prefix(*shard)).await?;
        let mut keys: Vec<_> = objects.into_iter().map(|object| object.key).collect();
        keys.sort_unstable();
        for (key, _) in view.list_parts(|_| true) {
            if keys.binary_search(&key).is_err() {
                self.handle_missing_part(&key).await;
            }
        }
        keys.retain(|key| RunId::parse_part_key(key).is_some_and(is_unused));
        if !keys.is_empty() {
            self.wait_for_deletion(&view).await?;
        }
        store.delete_objects(keys).await?;
        // Releases up to 0.5.0 take a deleted number for the end of the chain.
        if context.get_catalog().get_format_level() >= FormatLevel::TAGGED
            && is_deletable(1, view.manifest_number)
        {
            self.wait_for_deletion(&view).await?;
            store
                .delete_old_manifests(*shard, view.manifest_number)
                .await?;
        }
        Ok(())
    }

    async fn lock_chain_end(&self) -> Result<MutexGuard<'_, ChainEnd>, CheckpointError> {
        let chain_end = self.chain_end.lock().await;
        (chain_end.is_current.then_some(chain_end)).ok_or(CheckpointError::Fenced)
    }

    fn allocate_run(&self, chain_end: &mut ChainEnd, inputs: &[Arc<Run>]) -> RunGuard<'_> {
        let guard = RunGuard {
            active_runs: &self.active_runs,
            output: chain_end.next_run,
            inputs: inputs.iter().map(|run| run.reference.clone()).collect(),
        };
        chain_end.next_run.sequence += 1;
        self.active_runs.lock().extend(guard.iter_ids());
        guard
    }

    async fn commit_runs(
        &self,
        chain_end: &mut ChainEnd,
        runs: Vec<Arc<Run>>,
    ) -> Result<ShardView, CheckpointError> {
        self.create_manifest(chain_end, runs).await?;
        chain_end.is_current = true;
        self.last_commit.send_replace(chain_end.view.clone());
        Ok(chain_end.view.clone())
    }

    /// Clears [`ChainEnd::is_current`].
    async fn create_manifest(
        &self,
        chain_end: &mut ChainEnd,
        runs: Vec<Arc<Run>>,
    ) -> Result<(), CheckpointError> {
        if !std::mem::take(&mut chain_end.is_current) {
            return Err(CheckpointError::Fenced);
        }
        let manifest = Manifest {
            nonce: (chain_end.view.claim_nonce).expect("a claim has a manifest"),
            claimant: chain_end.claimant,
            runs: runs.iter().map(|run| run.reference.clone()).collect(),
        };
        let manifest_number = chain_end.view.manifest_number + 1;
        let (key, data) = (
            format_manifest_key(self.objects.shard, manifest_number),
            MANIFEST_ENVELOPE.encode_value(&manifest),
        );
        let object = ObjectReference::from_trailer(key, &data);
        self.objects.wait_for_manifest(&chain_end.view).await?;
        let start_time = Instant::now();
        self.objects
            .create_with_retries(&object.key, data, WriteOutcome::ManifestFailure)
            .await?;
        self.objects.context.report_latency(start_time.elapsed());
        chain_end.view = ShardView {
            shard: self.objects.shard,
            manifest_number,
            manifest_digest: object.digest,
            claim_nonce: Some(manifest.nonce),
            catalog_version: chain_end.claimant.catalog_version,
            runs,
            is_fallback: chain_end.view.is_fallback,
        };
        Ok(())
    }
}
