//! Replay of a shard whose checkpoints another server writes.
//!
//! A patch overwrites bytes, so applying it twice is harmless. A page's delta may therefore begin
//! anywhere at or below the checkpoint's position, provided that it ends at or above it. This lets a
//! follower use its owner's checkpoints without knowing in advance where they end.

use std::sync::Arc;

use super::{Replay, SHARD_INVARIANT};
use crate::page::{PageChanges, ReplayPosition};
use crate::{ShardId, TimelineId};

impl Replay {
    /// Changes who checkpoints `shard`. A pending checkpoint is abandoned, whatever its outcome.
    pub(in crate::page) fn set_followed(&mut self, id: ShardId, is_followed: bool) {
        self.abandon_checkpoint(id);
        let shard = self.shards.get_mut(&id).expect(SHARD_INVARIANT);
        self.followed_bytes -= usize::from(shard.is_followed) * shard.active_bytes;
        self.followed_bytes += usize::from(is_followed) * shard.active_bytes;
        shard.is_followed = is_followed;
    }

    /// Makes `position`, from a committed checkpoint, the base of a followed timeline. Returns whether
    /// the deltas did not cover it, so that the stream must restart there.
    pub(in crate::page) fn adopt_position(&mut self, position: ReplayPosition) -> bool {
        let id = position.timeline;
        let timeline = self.timelines.get_mut(&id).expect("the timeline was added");
        let previous_lsn = std::mem::replace(&mut timeline.durable_lsn, position.lsn);
        if position.lsn == previous_lsn {
            return false;
        }
        // A position decreases if the checkpoint has dropped a timeline whose deletion is unknown here.
        let is_covered = (previous_lsn..=timeline.position.lsn).contains(&position.lsn);
        if is_covered {
            timeline.pages.discard_changes(position.lsn);
        } else {
            (timeline.position, timeline.pages) = (position, PageChanges::default());
        }
        self.recount_memory(id);
        !is_covered
    }

    /// Returns whether the deltas of a followed shard are so large that a newer checkpoint is likely.
    pub(in crate::page) fn is_full(&self, shard: ShardId) -> bool {
        let shard = &self.shards[&shard];
        !shard.paused_timelines.is_empty()
            || shard.active_bytes >= self.settings.checkpoint_bytes
            || (self.followed_bytes >= self.settings.memory_limit_bytes / 8
                && shard.active_bytes >= self.followed_bytes / self.shards.len())
    }

    /// Puts the deltas of the pending checkpoint back in front of the newer ones.
    fn abandon_checkpoint(&mut self, id: ShardId) {
        let shard = self.shards.get_mut(&id).expect(SHARD_INVARIANT);
        let Some(checkpoint) = shard.pending.take() else {
            return;
        };
        shard.schedule.abandon_checkpoint();
        self.memory_bytes -= std::mem::take(&mut shard.pending_bytes);
        for entry in Arc::unwrap_or_clone(checkpoint).timelines {
            let Some(timeline) = self.timelines.get_mut(&entry.position.timeline) else {
                continue;
            };
            timeline.pending_bytes = 0;
            let newer = std::mem::replace(&mut timeline.pages, entry.pages);
            timeline.pages.append_changes(newer);
            self.recount_memory(entry.position.timeline);
        }
    }

    fn recount_memory(&mut self, id: TimelineId) {
        let timeline = self.timelines.get_mut(&id).expect("the timeline was added");
        let byte_count = timeline.pages.get_memory_bytes();
        let previous = std::mem::replace(&mut timeline.active_bytes, byte_count);
        let shard = self.shards.get_mut(&timeline.shard).expect(SHARD_INVARIANT);
        shard.active_bytes = shard.active_bytes + byte_count - previous;
        self.memory_bytes = self.memory_bytes + byte_count - previous;
        if shard.is_followed {
            self.followed_bytes = self.followed_bytes + byte_count - previous;
        }
    }
}
