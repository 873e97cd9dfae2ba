//! Finds the manifests whose runs are all in the store.
//!
//! A manifest can name a missing run after a PUT to a copy of the store, or in a backup of a running
//! cluster. Any older complete manifest is a valid base instead, and so is none, once snapshots replace
//! the log after it that has expired. A prefix of a manifest's runs is not: a merge relies on the runs after it.

use std::collections::BTreeSet;
use std::sync::Arc;

use backon::Retryable;
use futures::{StreamExt, TryStreamExt, stream};
use walbroker_catalog::{Catalog, ConsumerSpec, TimelineSpec};
use walbroker_core::{ShardId, TimelineId};
use walbroker_page_core::{PageHistory, ReplayPosition};

use super::copy::TimelineCopy;
use super::layers::build_view;
use super::manifest::{StoredManifest, format_manifest_key, format_manifest_prefix};
use super::manifest_retention::RECENT_MANIFEST_COUNT;
use super::run::RunId;
use super::run_writer::{BACKOFF, RunWriter, ShardStore};
use super::view::ShardView;
use super::writer::CheckpointError;
use crate::{ObjectReference, RemoteStore, StoreError};

pub(super) const MAX_CONCURRENT_CHECKS: usize = 16;
/// A large shard has too many parts to be checked without a failed request.
const MAX_PART_RETRY_COUNT: usize = 8;

impl RemoteStore {
    /// Like [`Self::load_view`], but if the last manifest names a missing run, the view has that
    /// manifest's number and the runs of `Self::find_complete_view`. While listings fail, the view
    /// may be the last before a gap in the chain, which is a valid base too.
    pub async fn load_usable_view(
        &self,
        known: &ShardView,
        manifest_hint: u64,
        catalog: &Catalog,
    ) -> Result<ShardView, StoreError> {
        let shard = known.shard;
        let latest = self.find_chain_end(shard, known.manifest_number, manifest_hint);
        let (latest, listing) = latest.await?;
        let Some(latest) = latest else {
            // A claim of the empty view would delete the runs of a chain that the store has lost.
            if known.manifest_number == 0 && listing.is_ok() {
                require_replayable_view(catalog, known, &format_manifest_prefix(shard))?;
            }
            return Ok(known.clone());
        };
        let key = match self.load_indexes(known, Some(latest.clone())).await {
            Err(StoreError::NotFound { key }) => key,
            // A backup can have an older checkpoint than its expiries.
            Ok(view) if known.manifest_number == 0 && listing.is_ok() => {
                return self.add_snapshots(view, latest.number, catalog).await;
            }
            result => return result,
        };
        // A compaction deletes its inputs only after it has created the next manifest.
        let successor = self.find_confirmed_manifest(shard, latest.number, 0);
        if successor.await?.is_some() || !self.confirm_absence(&key).await? {
            return Err(StoreError::NotFound { key });
        }
        let complete = self
            .find_complete_view(known, latest.number, &key, catalog)
            .await?;
        Ok(ShardView {
            is_fallback: true,
            ..ShardView::from_manifest(shard, &latest, complete.runs)
        })
    }

    /// Returns [`Self::find_older_view`] with the snapshots of the log that has expired since.
    ///
    /// It fails if one of those is lost too. The surviving runs are then the only copy of those pages, and a
    /// fallback would delete them.
    pub(super) async fn find_complete_view(
        &self,
        known: &ShardView,
        number: u64,
        missing_key: &str,
        catalog: &Catalog,
    ) -> Result<ShardView, StoreError> {
        let older = self.find_older_view(known, number, missing_key).await?;
        // This precedes the copy, because a failed load is repeated.
        for spec in list_unreplayable_timelines(catalog, &older) {
            if self
                .plan_snapshot_copy(catalog, known.shard, &spec)
                .await?
                .is_none()
            {
                return Err(build_loss_error(missing_key, spec.id));
            }
        }
        let complete = self.add_snapshots(older, number, catalog).await?;
        require_replayable_view(catalog, &complete, missing_key)?;
        tracing::error!(
            shard = %known.shard,
            manifest = number,
            missing_key,
            fallback_manifest = complete.manifest_number,
            "a checkpoint is incomplete, so the shard replays its log from fallback_manifest, or from the start if that is 0"
        );
        Ok(complete)
    }

    /// Returns the last view of `shard` whose objects are all in the store. It writes nothing.
    pub(super) async fn load_last_complete_view(
        &self,
        shard: ShardId,
    ) -> Result<ShardView, StoreError> {
        let empty = ShardView::new(shard);
        let Some(latest) = self.find_confirmed_manifest(shard, 0, 0).await? else {
            return Ok(empty);
        };
        match self.load_complete_view(&empty, latest.clone()).await {
            Err(StoreError::NotFound { key }) => match self.confirm_absence(&key).await? {
                true => self.find_older_view(&empty, latest.number, &key).await,
                false => Err(StoreError::UnconfirmedAbsence { key }),
            },
            result => result,
        }
    }

    /// Appends a run that advances each timeline of `view` to its snapshot, if its log has expired up to there
    /// and the store has that snapshot. The run is meant for the successor of manifest `number`.
    async fn add_snapshots(
        &self,
        mut view: ShardView,
        number: u64,
        catalog: &Catalog,
    ) -> Result<ShardView, StoreError> {
        let (shard, mut copies) = (view.shard, Vec::new());
        for spec in list_unreplayable_timelines(catalog, &view) {
            copies.extend(self.plan_snapshot_copy(catalog, shard, &spec).await?);
        }
        if copies.is_empty() {
            return Ok(view);
        }
        // Only a claim after manifest `number` deletes this run, and that claim fences its use.
        let id = RunId {
            claim: number + 1,
            sequence: rand::random::<u32>().into(),
            layer: None,
        };
        let writer = RunWriter::new(ShardStore::without_claim(self, shard, catalog), id, false);
        let run = writer
            .copy_timelines(copies)
            .await
            .map_err(|error| match error {
                CheckpointError::Store(error) => error,
                _ => StoreError::Mismatch {
                    key: id.format_part_key(shard, 0),
                },
            })?;
        view.runs.push(Arc::new(run));
        view.is_fallback = true;
        Ok(view)
    }

    async fn plan_snapshot_copy(
        &self,
        catalog: &Catalog,
        shard: ShardId,
        spec: &TimelineSpec,
    ) -> Result<Option<TimelineCopy>, StoreError> {
        let layer =
            PageHistory::new(catalog, spec).locate_layer(None, catalog.get_archive_start_lsn(spec));
        let stored = self.load_complete_snapshot(shard, layer).await?;
        // An inexact one would give later pages for the LSNs that the replay passes.
        let stored = stored.filter(|stored| stored.get_exact_lsn().is_none());
        Ok(stored.map(|stored| TimelineCopy {
            position: ReplayPosition {
                timeline: spec.id,
                lsn: layer.end_lsn,
                decoder: stored.get_decoder(),
                ..ReplayPosition::default()
            },
            view: build_view(shard, &[stored]),
            timeline: TimelineId::default(),
        }))
    }

    /// Returns the newest complete view below manifest `number`, which names `missing_key`, or the
    /// empty view. It reads only the indexes that `known` lacks.
    async fn find_older_view(
        &self,
        known: &ShardView,
        number: u64,
        missing_key: &str,
    ) -> Result<ShardView, StoreError> {
        let (shard, mut complete) = (known.shard, ShardView::new(known.shard));
        let mut missing_runs = BTreeSet::from_iter(RunId::parse_part_key(missing_key));
        for number in (1..number).rev().take(RECENT_MANIFEST_COUNT as usize) {
            let key = format_manifest_key(shard, number);
            let Some(content) = self.read_object(&key).await? else {
                continue;
            };
            let stored = StoredManifest::decode(shard, number, &content)?;
            if (stored.manifest.runs.iter()).any(|run| missing_runs.contains(&run.id)) {
                continue;
            }
            match self.load_complete_view(known, stored).await {
                Err(StoreError::NotFound { key }) if self.confirm_absence(&key).await? => {
                    missing_runs.extend(RunId::parse_part_key(&key));
                }
                result => {
                    complete = result?;
                    break;
                }
            }
        }
        Ok(complete)
    }

    async fn load_complete_view(
        &self,
        known: &ShardView,
        manifest: StoredManifest,
    ) -> Result<ShardView, StoreError> {
        let view = self.load_indexes(known, Some(manifest)).await?;
        self.require_parts(&view).await.map(|()| view)
    }

    /// Fails unless the store has every object of `view`.
    pub(super) async fn require_parts(&self, view: &ShardView) -> Result<(), StoreError> {
        let parts = stream::iter(view.list_parts(|_| true)).map(Ok);
        let find_part = |part| async { self.read_part_reference(part, |_| {}).await.map(drop) };
        (parts.try_for_each_concurrent(MAX_CONCURRENT_CHECKS, find_part)).await
    }

    /// Reads the digest of an entry of [`ShardView::list_parts`].
    pub(super) async fn read_part_reference(
        &self,
        (key, expected_bytes): (String, u64),
        report_retry: impl Fn(&StoreError),
    ) -> Result<ObjectReference, StoreError> {
        let digest = (|| self.read_digest(&key, expected_bytes))
            .retry(BACKOFF.with_max_times(MAX_PART_RETRY_COUNT))
            .when(StoreError::is_transient)
            .notify(|error, _| report_retry(error))
            .await?;
        if digest.byte_count != expected_bytes {
            let reason = format!("it has {} of {expected_bytes} bytes", digest.byte_count);
            return Err(StoreError::from_corruption(&key, reason));
        }
        Ok(ObjectReference { key, digest })
    }
}

/// Returns, in id order, the shard's timelines whose log has expired beyond their position in `view`.
fn list_unreplayable_timelines(catalog: &Catalog, view: &ShardView) -> Vec<TimelineSpec> {
    let specs = catalog.iter_expired_timelines().filter(|spec| {
        spec.consumer == ConsumerSpec::Shard(view.shard)
            && view.find_lsn(spec.id).unwrap_or(spec.start_lsn)
                < catalog.get_archive_start_lsn(spec)
    });
    specs.collect()
}

/// Fails if the log of one of the shard's timelines has expired beyond its position in `view`.
fn require_replayable_view(
    catalog: &Catalog,
    view: &ShardView,
    missing_key: &str,
) -> Result<(), StoreError> {
    let spec = list_unreplayable_timelines(catalog, view).pop();
    spec.map_or(Ok(()), |spec| Err(build_loss_error(missing_key, spec.id)))
}

fn build_loss_error(missing_key: &str, timeline: TimelineId) -> StoreError {
    let reason = format!(
        "it is missing, and the expired log of timeline {timeline} cannot rebuild it. Restore the object, or delete that timeline"
    );
    StoreError::from_corruption(missing_key, reason)
}
