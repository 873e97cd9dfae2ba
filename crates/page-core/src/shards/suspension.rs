//! What a server does when its process continues after a long pause.
//!
//! Other servers have probably taken its shards. Resuming all streams at their old positions would make
//! the log nodes send the whole gap at once. Each followed shard continues at a fresh checkpoint instead.

use std::time::Duration;

use walbroker_core::{Instant, ShardId};

use super::lag::LagTracker;
use super::pacing::RoleChange;
use super::{CheckpointView, Phase, Role, ShardCommand, ShardTable, StoreTask};

/// After a shorter pause the shards have not moved, and the gap is small.
const MIN_PAUSE_DURATION: Duration = Duration::from_secs(4);

/// Enough to fetch the catalog. If that fails, the streams resume all the same.
const CATALOG_TIMEOUT: Duration = Duration::from_millis(500);

/// What the paused streams of a shard wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Suspension {
    Catalog { deadline: Instant },
    Checkpoint,
}

impl<V: CheckpointView> ShardTable<V> {
    pub(super) fn detect_pause(&mut self) {
        let now = self.now;
        if now - self.tick_time.replace(now).unwrap_or(now) >= MIN_PAUSE_DURATION {
            self.commands.push(ShardCommand::RefreshCatalog);
            let deadline = now + CATALOG_TIMEOUT;
            for shard in Vec::from_iter(self.slots.keys().copied()) {
                self.set_suspension(shard, Some(Suspension::Catalog { deadline }));
            }
        }
    }

    pub(super) fn advance_suspension(&mut self, shard: ShardId, role: Role) {
        let slot = &self.slots[&shard];
        match (slot.suspension, role, slot.phase) {
            (Some(Suspension::Catalog { deadline }), ..) if self.now < deadline => {}
            (Some(_), Role::Owner, _) => self.set_suspension(shard, None),
            (Some(Suspension::Catalog { .. }), Role::Follower { owner }, Phase::Idle)
                if self.try_start_change(shard, RoleChange::Resumption) =>
            {
                self.get_slot_mut(shard).suspension = Some(Suspension::Checkpoint);
                let task = StoreTask::RequestCheckpoint(owner);
                self.start_task(shard, Phase::RequestingCheckpoint, task);
            }
            _ => {}
        }
    }

    /// A timeline that was paused for memory is paused again by its next chunk.
    pub(super) fn set_suspension(&mut self, shard: ShardId, suspension: Option<Suspension>) {
        let slot = self.get_slot_mut(shard);
        if slot.view.is_none() {
            return;
        }
        (slot.suspension, slot.lag) = (suspension, LagTracker::default());
        for timeline in self.replay.list_timelines(shard) {
            self.replay.clear_pause(timeline);
            self.commands
                .push(ShardCommand::SetPaused(timeline, suspension.is_some()));
        }
    }
}
