//! The committed state of a shard.

use std::sync::Arc;

use futures::future::try_join_all;
use walbroker_core::page::{CheckpointView, ReplayPosition, RunSize};
use walbroker_core::{CatalogVersion, ShardId, TimelineId};

use super::block::{Block, BlockAddress, PageKey};
use super::manifest::Manifest;
use super::run::Run;
use crate::{RemoteStore, StoreError};

/// The runs of one committed manifest, with their indexes.
#[derive(Clone, Debug)]
pub struct ShardView {
    pub(super) shard: ShardId,
    pub(super) manifest_number: u64,
    pub(super) catalog_version: CatalogVersion,
    /// Oldest first. The newest holds the shard's timelines and their positions.
    pub(super) runs: Vec<Arc<Run>>,
}

impl CheckpointView for ShardView {
    fn get_manifest_number(&self) -> u64 {
        self.manifest_number
    }

    fn get_catalog_version(&self) -> CatalogVersion {
        self.catalog_version
    }

    fn iter_positions(&self) -> impl Iterator<Item = &ReplayPosition> {
        self.runs
            .last()
            .into_iter()
            .flat_map(|run| &run.index.timelines)
            .map(|entry| &entry.position)
    }

    fn find_position(&self, timeline: TimelineId) -> Option<&ReplayPosition> {
        let index = &self.runs.last()?.index;
        Some(&index.timelines[index.find_timeline_index(timeline)?].position)
    }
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

    async fn load_indexes(
        &self,
        known: &ShardView,
        latest: Option<(u64, Manifest)>,
    ) -> Result<ShardView, StoreError> {
        let shard = known.shard;
        let Some((manifest_number, manifest)) = latest else {
            return Ok(known.clone());
        };
        let runs = manifest.runs.into_iter().map(async |reference| {
            match known.runs.iter().find(|run| run.reference == reference) {
                Some(run) => Ok(run.clone()),
                None => self.load_run(shard, reference).await.map(Arc::new),
            }
        });
        Ok(ShardView {
            shard,
            manifest_number,
            catalog_version: manifest.claimant.catalog_version,
            runs: try_join_all(runs).await?,
        })
    }

    /// Reads about `max_bytes` of the blocks that `view` has and `known` lacks, newest run first.
    pub async fn read_new_blocks(
        &self,
        view: &ShardView,
        known: &ShardView,
        mut max_bytes: u64,
    ) -> Result<Vec<(BlockAddress, Block)>, StoreError> {
        let mut reads = Vec::new();
        for run in view.iter_runs_outside(known).rev() {
            for part_blocks in (run.index.blocks).chunk_by(|left, right| left.part == right.part) {
                let blocks = &part_blocks
                    [..part_blocks.partition_point(|block| block.range.end <= max_bytes)];
                if let Some(last) = blocks.last() {
                    max_bytes -= last.range.end;
                    reads.push(self.read_blocks(view.shard, run.reference.id, blocks));
                }
            }
        }
        Ok(try_join_all(reads).await?.into_iter().flatten().collect())
    }
}

impl ShardView {
    /// Returns the view of a shard without a manifest.
    pub fn new(shard: ShardId) -> Self {
        Self {
            shard,
            manifest_number: 0,
            catalog_version: CatalogVersion::default(),
            runs: Vec::new(),
        }
    }

    /// Returns the shard.
    pub fn get_shard(&self) -> ShardId {
        self.shard
    }

    /// Iterates over the blocks of this view that `other` lacks.
    pub fn iter_blocks_outside(&self, other: &Self) -> impl Iterator<Item = BlockAddress> {
        self.iter_runs_outside(other).flat_map(|run| {
            (run.index.blocks.iter()).map(|block| block.to_address(self.shard, run.reference.id))
        })
    }

    /// Iterates over the last block of each object of this view.
    pub fn iter_last_blocks(&self) -> impl Iterator<Item = BlockAddress> {
        self.runs.iter().flat_map(|run| {
            let parts = run
                .index
                .blocks
                .chunk_by(|left, right| left.part == right.part);
            parts.filter_map(|blocks| Some(blocks.last()?.to_address(self.shard, run.reference.id)))
        })
    }

    fn iter_runs_outside(&self, other: &Self) -> impl DoubleEndedIterator<Item = &Arc<Run>> {
        (self.runs.iter()).filter(|run| {
            other
                .runs
                .iter()
                .all(|other| other.reference != run.reference)
        })
    }

    /// Returns the blocks that may hold a delta of `page`, oldest first.
    pub fn find_blocks(&self, page: PageKey) -> Vec<BlockAddress> {
        let find_address = |run: &Arc<Run>| {
            Some(
                run.index
                    .find_block(page)?
                    .to_address(self.shard, run.reference.id),
            )
        };
        self.runs.iter().filter_map(find_address).collect()
    }

    pub(super) fn compute_run_sizes(&self) -> Vec<RunSize> {
        let compute_size = |run: &Arc<Run>| {
            let entries = run.index.timelines.iter();
            let deleted = entries
                .clone()
                .filter(|entry| self.find_position(entry.position.timeline).is_none());
            RunSize {
                total_bytes: entries.map(|entry| entry.byte_count).sum(),
                deleted_bytes: deleted.map(|entry| entry.byte_count).sum(),
            }
        };
        self.runs.iter().map(compute_size).collect()
    }
}
