//! The committed state of a shard.

use std::sync::Arc;

use walbroker_core::page::{ReplayPosition, RunSize};
use walbroker_core::{ShardId, TimelineId};

use super::block::{BlockAddress, PageKey};
use super::run::Run;

/// The runs of one committed manifest, with their indexes.
#[derive(Clone, Debug)]
pub struct ShardView {
    pub(super) shard: ShardId,
    pub(super) manifest_number: u64,
    /// Oldest first. The newest holds the shard's timelines and their positions.
    pub(super) runs: Vec<Arc<Run>>,
}

impl ShardView {
    /// Returns the number of the manifest.
    pub fn get_manifest_number(&self) -> u64 {
        self.manifest_number
    }

    /// Iterates in id order over the positions of the checkpointed timelines.
    pub fn iter_positions(&self) -> impl Iterator<Item = &ReplayPosition> {
        self.runs
            .last()
            .into_iter()
            .flat_map(|run| &run.index.timelines)
            .map(|entry| &entry.position)
    }

    /// Returns the position of `timeline`, or `None` if it is not checkpointed.
    pub fn find_position(&self, timeline: TimelineId) -> Option<&ReplayPosition> {
        let index = &self.runs.last()?.index;
        Some(&index.timelines[index.find_timeline_index(timeline)?].position)
    }

    /// Returns the blocks that may hold a delta of `page`, oldest first.
    pub fn find_blocks(&self, page: PageKey) -> Vec<BlockAddress> {
        let find_address = |run: &Arc<Run>| {
            let block = run.index.find_block(page)?;
            Some(BlockAddress {
                shard: self.shard,
                run: run.reference.id,
                part: block.part,
                range: block.range.clone(),
            })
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
