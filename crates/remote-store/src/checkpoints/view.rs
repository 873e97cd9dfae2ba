//! The committed state of a shard.

use std::sync::Arc;

use futures::future::try_join_all;
use itertools::Itertools;
use walbroker_core::store_verification::ObjectDigest;
use walbroker_core::{CatalogVersion, Lsn, ShardId, TimelineId};
use walbroker_page_core::RunSize;

use super::block::PageKey;
use super::manifest::{FALLBACK_NONCE_PREFIX, StoredManifest, format_manifest_key};
use super::page_list::PackedLists;
use super::run::{Run, RunId};
use crate::{ObjectReference, RemoteStore, StoreError};

/// An iterator that a task can hold across an `await`.
pub type PageIterator<'a> = Box<dyn Iterator<Item = PageKey> + Send + 'a>;

/// The runs of one committed manifest, with their indexes.
#[derive(Clone, Debug)]
pub struct ShardView {
    pub(super) shard: ShardId,
    pub(super) manifest_number: u64,
    pub(super) manifest_digest: ObjectDigest,
    /// The nonce of the manifest, or of an earlier one with the same runs.
    pub(super) claim_nonce: Option<[u8; 8]>,
    pub(super) catalog_version: CatalogVersion,
    /// Oldest first.
    pub(super) runs: Vec<Arc<Run>>,
    /// See [`walbroker_page_core::CheckpointView::is_fallback`].
    pub(super) is_fallback: bool,
}

impl RemoteStore {
    /// Returns the latest view of a shard, and reads only the indexes that `known` lacks.
    /// `manifest_hint` is a guess of its number, or 0.
    pub async fn load_view(
        &self,
        known: &ShardView,
        manifest_hint: u64,
    ) -> Result<ShardView, StoreError> {
        let latest =
            self.find_confirmed_manifest(known.shard, known.manifest_number, manifest_hint);
        self.load_indexes(known, latest.await?).await
    }

    /// Like [`Self::load_view`] without its listing, so after a wrong 404 the view may not be the
    /// latest. That suits a follower, which has replayed the log beyond `known`.
    pub async fn poll_view(
        &self,
        known: &ShardView,
        manifest_hint: u64,
    ) -> Result<ShardView, StoreError> {
        let latest = self.find_latest_manifest(known.shard, known.manifest_number, manifest_hint);
        self.load_indexes(known, latest.await?).await
    }

    pub(super) async fn load_indexes(
        &self,
        known: &ShardView,
        latest: Option<StoredManifest>,
    ) -> Result<ShardView, StoreError> {
        let shard = known.shard;
        let Some(latest) = latest else {
            return Ok(known.clone());
        };
        let runs = latest
            .manifest
            .runs
            .clone()
            .into_iter()
            .map(async |reference| {
                match known.runs.iter().find(|run| run.reference == reference) {
                    Some(run) => Ok(run.clone()),
                    None => self.load_run(shard, reference).await.map(Arc::new),
                }
            });
        let runs = try_join_all(runs).await?;
        Ok(ShardView::from_manifest(shard, &latest, runs))
    }

    /// Does [`Self::verify_runs`] for `view`, or for a later one if merges delete its runs meanwhile, and returns
    /// that view. It reads no run twice, and the newest first, because those are merged soonest.
    pub async fn verify_latest_runs(&self, mut view: ShardView) -> Result<ShardView, StoreError> {
        let mut verified = ShardView::new(view.shard);
        while let Some(run) = view.iter_runs_outside(&verified).last().cloned() {
            let single_run = ShardView {
                runs: vec![run.clone()],
                ..ShardView::new(view.shard)
            };
            match self.verify_runs(&single_run).await {
                Ok(()) => verified.runs.push(run),
                Err(error @ StoreError::NotFound { .. }) => {
                    view = self.load_view(&view, 0).await?;
                    if single_run.iter_runs_outside(&view).next().is_none() {
                        return Err(error);
                    }
                }
                Err(error) => return Err(error),
            }
        }
        Ok(view)
    }

    /// Reads and verifies every block of `view`, one object at a time.
    pub async fn verify_runs(&self, view: &ShardView) -> Result<(), StoreError> {
        for run in &view.runs {
            for blocks in (run.blocks).chunk_by(|left, right| left.part == right.part) {
                self.read_blocks(view.shard, run.reference.id, blocks)
                    .await?;
            }
        }
        Ok(())
    }
}

impl ShardView {
    /// Returns the view of a shard without a manifest.
    pub fn new(shard: ShardId) -> Self {
        Self {
            shard,
            manifest_number: 0,
            manifest_digest: ObjectDigest::default(),
            claim_nonce: None,
            catalog_version: CatalogVersion::default(),
            runs: Vec::new(),
            is_fallback: false,
        }
    }

    pub(super) fn from_manifest(
        shard: ShardId,
        stored: &StoredManifest,
        runs: Vec<Arc<Run>>,
    ) -> Self {
        Self {
            shard,
            manifest_number: stored.number,
            manifest_digest: stored.digest,
            claim_nonce: Some(stored.manifest.nonce),
            catalog_version: stored.manifest.claimant.catalog_version,
            runs,
            is_fallback: stored.manifest.nonce.starts_with(FALLBACK_NONCE_PREFIX),
        }
    }

    /// Returns the nonce of the claim that has written the view, or `None` without a manifest.
    pub fn get_claim_nonce(&self) -> Option<u64> {
        self.claim_nonce.map(u64::from_le_bytes)
    }

    /// Returns this view if its pages provably come from the same log as those of `trusted`: one claim
    /// has written both, or they have the same runs. A clone's server needs a claim of its own.
    pub fn inherit_trust(self, trusted: &Self) -> Option<Self> {
        let [runs, trusted_runs] =
            [&self, trusted].map(|view| view.runs.iter().map(|run| &run.reference));
        let claim_nonce = trusted.claim_nonce;
        // A clone's claim has the same runs too, so its nonce must not become trusted.
        (self.claim_nonce == claim_nonce || runs.eq(trusted_runs)).then_some(Self {
            claim_nonce,
            ..self
        })
    }

    /// Returns the view's manifest, or `None` for a shard without one.
    pub fn get_manifest_reference(&self) -> Option<ObjectReference> {
        (self.manifest_number > 0).then(|| ObjectReference {
            key: format_manifest_key(self.shard, self.manifest_number),
            digest: self.manifest_digest,
        })
    }

    /// Returns the key and the size of each object of the selected runs.
    pub(super) fn list_parts(&self, is_selected: impl Fn(RunId) -> bool) -> Vec<(String, u64)> {
        let mut parts = Vec::new();
        for run in self.runs.iter().filter(|run| is_selected(run.reference.id)) {
            let (blocks, reference) = (run.blocks.iter(), &run.reference);
            let ends = blocks.map(|block| (block.part, block.range.end));
            let ends = ends.chain([(reference.last_part, reference.index_range.end)]);
            let sizes = ends.rev().dedup_by(|left, right| left.0 == right.0);
            parts.extend(
                sizes.map(|(part, size)| (reference.id.format_part_key(self.shard, part), size)),
            );
        }
        parts
    }

    /// Returns the shard.
    pub fn get_shard(&self) -> ShardId {
        self.shard
    }

    /// Returns the number of runs.
    pub fn get_run_count(&self) -> usize {
        self.runs.len()
    }

    /// Returns the memory that the page lists take beyond the 0.5% of the stored size that a server
    /// allows for indexes. They count twice, because a merge holds those of its inputs and its output.
    pub fn compute_excess_index_bytes(&self) -> u64 {
        let lists = self.runs.iter().filter_map(|run| run.page_lists.as_ref());
        let list_bytes: usize = lists.map(PackedLists::compute_memory_bytes).sum();
        let stored_bytes: u64 = self.runs.iter().map(|run| run.byte_count).sum();
        (2 * list_bytes as u64).saturating_sub(stored_bytes / 200)
    }

    /// Returns an LSN from which `page` is unchanged up to this view's position, or 0 if no run has it.
    pub fn find_page_lsn(&self, page: PageKey) -> Lsn {
        let version = self
            .runs
            .iter()
            .rev()
            .find_map(|run| run.find_version(page));
        version.map_or(Lsn(0), |version| version.lsn)
    }

    /// Returns whether [`Self::find_page_lsn`] may be higher than in `previous` for unchanged pages,
    /// because an input or the output of a merge lacks page lists.
    pub fn has_imprecise_merge(&self, previous: &Self) -> bool {
        let mut inputs = previous.iter_runs_outside(self).peekable();
        inputs.peek().is_some()
            && (inputs.chain(self.iter_runs_outside(previous))).any(|run| !run.has_page_lists())
    }

    /// Returns whether a run that `previous` lacks has no page lists. For [`Self::find_page_lsn`], it
    /// changes every page of its timelines.
    pub fn has_new_unlisted_run(&self, previous: &Self) -> bool {
        (self.iter_runs_outside(previous)).any(|run| !run.has_page_lists())
    }

    /// Iterates in ascending order over the pages that have changed since `previous`. It omits those
    /// of deleted timelines, and of runs without page lists.
    pub fn iter_changed_pages<'a>(&'a self, previous: &'a Self) -> PageIterator<'a> {
        let lists = self
            .iter_runs_outside(previous)
            .map(|run| run.iter_listed_pages());
        let mut last_timeline: Option<(TimelineId, _, _)> = None;
        Box::new(lists.kmerge().dedup().filter(move |&page| {
            last_timeline.take_if(|(timeline, ..)| *timeline != page.timeline);
            let (_, old_lsn, new_lsn) = *last_timeline.get_or_insert_with(|| {
                let timeline = page.timeline;
                (
                    timeline,
                    previous.find_lsn(timeline),
                    self.find_lsn(timeline),
                )
            });
            new_lsn.is_some() && old_lsn.is_none_or(|lsn| self.find_page_lsn(page) > lsn)
        }))
    }

    /// Iterates over the pages of the timelines that `next` lacks, with repetitions.
    pub fn iter_deleted_pages<'a>(&'a self, next: &'a Self) -> impl Iterator<Item = PageKey> {
        let deletions =
            (next.iter_position_changes(self)).filter(|change| change.new_lsn.is_none());
        deletions.flat_map(|change| {
            self.runs.iter().flat_map(move |run| {
                let index = run.timelines.find_index(change.timeline);
                index
                    .into_iter()
                    .flat_map(|index| run.iter_timeline_pages(index))
            })
        })
    }

    pub(super) fn iter_runs_outside(&self, other: &Self) -> impl Iterator<Item = &Arc<Run>> {
        self.runs.iter().filter(|run| {
            other
                .runs
                .iter()
                .all(|other| other.reference != run.reference)
        })
    }

    /// Returns the indexes of the runs and blocks that bring `page` from `base_lsn` to this view's
    /// position, newest first.
    pub(super) fn find_blocks(&self, page: PageKey, base_lsn: Lsn) -> Vec<(usize, usize)> {
        let mut blocks = Vec::new();
        for (run_index, run) in self.runs.iter().enumerate().rev() {
            let Some(version) = run.find_version(page) else {
                continue;
            };
            if version.lsn <= base_lsn {
                break;
            }
            blocks.extend(run.find_block(page).map(|index| (run_index, index)));
            if version.is_image {
                break;
            }
        }
        blocks
    }

    pub(super) fn compute_run_sizes(&self, is_merging: impl Fn(RunId) -> bool) -> Vec<RunSize> {
        let deleted_timelines = self.list_deleted_timelines();
        let compute_size = |run: &Arc<Run>| {
            let indexes = (deleted_timelines.iter()).filter_map(|&id| run.timelines.find_index(id));
            RunSize {
                // Only a merge with the oldest run drops the ids of deleted timelines.
                total_bytes: run.byte_count + size_of_val(run.get_deleted_timelines()) as u64,
                deleted_bytes: indexes
                    .map(|index| run.timelines.rows[index].byte_count)
                    .sum(),
                is_merging: is_merging(run.reference.id),
            }
        };
        self.runs.iter().map(compute_size).collect()
    }
}
