//! Replay of a shard whose checkpoints another server writes.
//!
//! A patch overwrites bytes, so applying it twice is harmless. A page's delta may therefore begin
//! anywhere at or below the checkpoint's position, provided that it ends at or above it. This lets a
//! follower use its owner's checkpoints without knowing in advance where they end.

use std::collections::BTreeSet;

use walbroker_core::ShardId;

use super::{Replay, SHARD_INVARIANT};
use crate::{PageChanges, ReplayPosition};

impl Replay {
    /// Changes who checkpoints `shard`. A pending checkpoint is abandoned, whatever its outcome.
    pub(crate) fn set_followed(&mut self, id: ShardId, is_followed: bool) {
        if !is_followed {
            self.record_manifest(id);
        }
        let shard = self.shards.get_mut(&id).expect(SHARD_INVARIANT);
        if shard.pending.take().is_some() {
            shard.schedule.abandon_checkpoint();
        }
        self.memory.followed_bytes -= usize::from(shard.is_followed) * shard.memory_bytes;
        self.memory.followed_bytes += usize::from(is_followed) * shard.memory_bytes;
        shard.is_followed = is_followed;
        shard.deleted_timelines.clear();
    }

    /// Gives a followed shard the memory limit of an owned one while `is_silent` holds. It ignores a
    /// shard that was not added.
    pub(crate) fn set_owner_silent(&mut self, shard: ShardId, is_silent: bool) {
        if let Some(shard) = self.shards.get_mut(&shard) {
            shard.is_owner_silent = is_silent;
        }
    }

    /// Makes `position`, from a committed checkpoint, the base of a followed timeline. Returns whether
    /// the deltas did not cover it, so that the stream must restart there.
    pub(crate) fn adopt_position(&mut self, position: ReplayPosition) -> bool {
        let id = position.timeline;
        let timeline = self.timelines.get_mut(&id).expect("the timeline was added");
        let previous_lsn = std::mem::replace(&mut timeline.durable_lsn, position.lsn);
        if position.lsn == previous_lsn {
            return false;
        }
        // A position decreases if the checkpoint has dropped a timeline whose deletion is unknown here.
        let is_covered = (previous_lsn..=timeline.position.lsn).contains(&position.lsn);
        self.update_timeline(id, |timeline, pool| {
            if !is_covered {
                if position.lsn < timeline.position.lsn {
                    timeline.discarded_lsn = timeline.discarded_lsn.max(timeline.position.lsn);
                }
                (timeline.position, timeline.pages) = (position, PageChanges::default());
            }
            timeline.pages.freeze_layer(pool, timeline.position.lsn);
            timeline.pages.discard_changes(pool, timeline.durable_lsn);
        });
        !is_covered
    }

    /// Returns whether a timeline of `shard` waits for memory.
    pub(crate) fn has_paused_timeline(&self, shard: ShardId) -> bool {
        !self.shards[&shard].paused_timelines.is_empty()
    }

    /// Returns the followed shards that may fill the memory within seconds, unless they get a checkpoint.
    pub fn list_urgent_shards(&self) -> BTreeSet<ShardId> {
        let is_memory_short = self.memory.followed_bytes >= self.memory.limit_bytes / 4;
        (self.shards.iter())
            .filter(|&(&id, shard)| is_memory_short && shard.is_followed && self.is_full(id))
            .map(|(&id, _)| id)
            .collect()
    }

    /// Returns whether the deltas of a followed shard are so large that a newer checkpoint is likely.
    pub(crate) fn is_full(&self, shard: ShardId) -> bool {
        let shard = &self.shards[&shard];
        !shard.paused_timelines.is_empty()
            || shard.memory_bytes >= self.settings.checkpoint_bytes
            || (self.memory.followed_bytes >= self.memory.limit_bytes / 8
                && shard.memory_bytes >= self.memory.followed_bytes / self.shards.len())
    }
}
