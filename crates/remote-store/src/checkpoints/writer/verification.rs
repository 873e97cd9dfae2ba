//! A manifest counts only once it and every object that it names are cross-checked. Until then it
//! releases no log, and no run of an earlier manifest is deleted.

use std::collections::BTreeSet;

use backon::Retryable;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use walbroker_page_core::WriteOutcome;

use super::{CheckpointError, ShardWriter};
use crate::checkpoints::completeness::MAX_CONCURRENT_CHECKS;
use crate::checkpoints::manifest::format_manifest_key;
use crate::checkpoints::manifest_retention::list_next_anchors;
use crate::checkpoints::run::RunId;
use crate::checkpoints::run_writer::{BACKOFF, ShardStore};
use crate::checkpoints::view::ShardView;
use crate::{ObjectReference, StoreError};

/// The last manifest of a writer that counts.
#[derive(Default)]
pub(super) struct VerifiedManifest {
    number: u64,
    runs: BTreeSet<RunId>,
    /// The keys of the parts of other runs that failed attempts have cross-checked since.
    part_keys: Mutex<BTreeSet<String>>,
}

impl ShardWriter {
    /// Has the last manifest cross-checked with its runs, and returns its view. That includes the runs
    /// of predecessors, which may have stopped before their own check.
    ///
    /// If a run is missing, it commits the runs of the newest complete manifest again, and ends the
    /// claim with [`CheckpointError::Fenced`].
    pub async fn verify_last_commit(&self) -> Result<ShardView, CheckpointError> {
        let mut verified = self.verified_manifest.lock().await;
        let view = self.last_commit.borrow().clone();
        let manifest = view.get_manifest_reference();
        let Some(manifest) = manifest.filter(|_| view.manifest_number > verified.number) else {
            return Ok(view);
        };
        let ShardStore { store, context, .. } = &*self.objects;
        let (fencing, verification) = tokio::join!(
            self.require_no_later_anchor(view.manifest_number),
            context.verify_object(&manifest)
        );
        fencing?;
        if let Err(error) = verification {
            self.objects.wait_for_manifest(&view).await?;
            return Err(error.into());
        }
        let mut parts = view.list_parts(|id| !verified.runs.contains(&id));
        parts.retain(|(key, _)| !verified.part_keys.lock().contains(key));
        let parts = stream::iter(parts).map(Ok);
        let verify_part = |part| async {
            let object = store
                .read_part_reference(part, |error| context.report_retry(error))
                .await?;
            context.verify_object(&object).await?;
            verified.part_keys.lock().insert(object.key);
            Ok(())
        };
        match (parts.try_for_each_concurrent(MAX_CONCURRENT_CHECKS, verify_part)).await {
            Err(StoreError::NotFound { key }) if store.confirm_absence(&key).await? => {
                self.commit_complete_runs(&key).await?;
                return Err(CheckpointError::Fenced);
            }
            result => result?,
        }
        *verified = VerifiedManifest {
            number: view.manifest_number,
            runs: view.runs.iter().map(|run| run.reference.id).collect(),
            part_keys: Mutex::default(),
        };
        Ok(view)
    }

    /// Handles one answer that the store lacks `key`. If the last manifest names its run, the next
    /// [`Self::verify_last_commit`] checks that run again, and the subscribers to commits are notified.
    pub async fn handle_missing_part(&self, key: &str) {
        let mut verified = self.verified_manifest.lock().await;
        let id = RunId::parse_part_key(key);
        self.last_commit.send_if_modified(|view| {
            let run = (view.runs.iter()).find(|run| Some(run.reference.id) == id);
            if let Some(run) = run {
                verified.number = 0;
                verified.runs.remove(&run.reference.id);
                verified.part_keys.get_mut().remove(key);
            }
            run.is_some()
        });
    }

    /// Fails if this writer's manifest `number` may have replaced a deleted one. An anchor is deleted only
    /// after the next has been created, so the reads are in ascending order.
    async fn require_no_later_anchor(&self, number: u64) -> Result<(), CheckpointError> {
        let ShardStore { store, shard, .. } = &*self.objects;
        for anchor in list_next_anchors(number) {
            if store
                .has_object(&format_manifest_key(*shard, anchor))
                .await?
                && anchor > self.lock_chain_end().await?.view.manifest_number
            {
                return Err(CheckpointError::Fenced);
            }
        }
        Ok(())
    }

    /// Waits until the runs that `view` has replaced may be deleted. In a restored store, the deletion
    /// would remove runs that the restored chain needs.
    pub(super) async fn wait_for_deletion(&self, view: &ShardView) -> Result<(), CheckpointError> {
        self.confirm_chain_end().await?;
        if self.verified_manifest.lock().await.number < view.manifest_number {
            self.verify_last_commit().await?;
        }
        self.objects.wait_for_manifest(view).await
    }

    /// Fails unless a listing has shown no manifest beyond this writer's. A claim that was made while
    /// listings failed may be in a gap of the chain, and the manifests after it may name any run.
    pub(super) async fn confirm_chain_end(&self) -> Result<(), CheckpointError> {
        let ShardStore { store, shard, .. } = &*self.objects;
        let list_successors = || async {
            loop {
                let number = self.last_commit.borrow().manifest_number;
                let Some(listed) = store.find_listed_manifest(*shard, number).await? else {
                    return Ok(());
                };
                if listed > self.lock_chain_end().await?.view.manifest_number {
                    return Err(CheckpointError::Fenced);
                }
            }
        };
        let confirmation = self.chain_end_confirmation.get_or_try_init(list_successors);
        confirmation.await.copied()
    }

    async fn commit_complete_runs(&self, missing_key: &str) -> Result<(), CheckpointError> {
        let (mut chain_end, store) = (self.chain_end.lock().await, &self.objects.store);
        let (view, number) = (&chain_end.view, chain_end.view.manifest_number);
        // A successor's compaction may have deleted the run.
        if (store.find_confirmed_manifest(view.shard, number, 0).await?).is_none() {
            let catalog = self.objects.context.get_catalog();
            let complete = store
                .find_complete_view(view, number, missing_key, &catalog)
                .await?;
            self.create_manifest(&mut chain_end, complete.runs).await?;
        }
        // Pending checkpoints and merges build on the abandoned runs.
        chain_end.is_current = false;
        Ok(())
    }
}

impl ShardStore {
    /// Waits while the store lacks the manifest of `view`, because the next one would leave a gap. A
    /// wrong store may be corrected, but one that passes its check will never have the manifest.
    pub(super) async fn wait_for_manifest(&self, view: &ShardView) -> Result<(), CheckpointError> {
        let Some(expected) = view.get_manifest_reference() else {
            return Ok(());
        };
        let key = &expected.key;
        let read_manifest = || {
            let read = || async {
                let content = self.store.read_object(key).await;
                // A commit waits for this read.
                let content = content
                    .inspect_err(|_| self.context.report_write(WriteOutcome::ManifestFailure))?;
                Ok(content.map(|content| ObjectReference::from_trailer(key.clone(), &content)))
            };
            read.retry(BACKOFF)
                .notify(|error, _| self.context.report_retry(error))
        };
        let find_manifest = || async {
            match read_manifest().await? {
                Some(stored) if stored == expected => Ok(()),
                Some(_) => Err(StoreError::Mismatch { key: key.clone() }),
                None => Err(StoreError::NotFound { key: key.clone() }),
            }
        };
        while find_manifest().await.is_err() {
            let retries = find_manifest.retry(BACKOFF);
            tokio::select! {
                _ = retries.notify(|error, _| self.context.report_retry(error)) => break,
                () = self.store.get_suspension().wait_for_passed_check() => {}
            }
            let is_lost = match find_manifest().await {
                Ok(()) => break,
                Err(StoreError::Mismatch { .. }) => true,
                Err(_) => matches!(self.store.confirm_absence(key).await, Ok(true)),
            };
            if is_lost {
                return Err(CheckpointError::Diverged { key: key.clone() });
            }
        }
        Ok(())
    }
}
