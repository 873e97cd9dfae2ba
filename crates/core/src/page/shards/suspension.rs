//! What a server does when its process continues after a long pause.
//!
//! Its shards have probably moved. Resuming all streams at their old positions would make the log
//! nodes send the whole gap at once. It loads their latest checkpoints instead, like a restarted server.

use std::time::Duration;

use super::lag::LagTracker;
use super::{CheckpointView, Role, ShardCommand, ShardTable};
use crate::Instant;

/// After a shorter pause the shards have not moved, and the gap is small.
const MIN_PAUSE_DURATION: Duration = Duration::from_secs(4);

/// Enough to fetch the catalog. If that fails, the streams resume all the same.
const SUSPENSION_DURATION: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Suspension {
    tick_time: Option<Instant>,
    end_time: Option<Instant>,
}

impl<V: CheckpointView> ShardTable<V> {
    pub(super) fn advance_suspension(&mut self) {
        let now = self.now;
        let tick_time = self.suspension.tick_time.replace(now).unwrap_or(now);
        if now - tick_time >= MIN_PAUSE_DURATION {
            self.suspension.end_time = Some(now + SUSPENSION_DURATION);
            self.commands.push(ShardCommand::RefreshCatalog);
            self.set_all_paused(true);
            for slot in self.slots.values_mut() {
                slot.lag = LagTracker::default();
            }
        } else if self
            .suspension
            .end_time
            .take_if(|time| now >= *time)
            .is_some()
        {
            for shard in Vec::from_iter(self.slots.keys().copied()) {
                if self.get_role(shard) != Some(Role::Owner) {
                    self.release_shard(shard);
                }
            }
            self.set_all_paused(false);
        }
    }

    /// A timeline that was paused for memory is paused again by its next chunk.
    fn set_all_paused(&mut self, is_paused: bool) {
        for (&shard, _) in self.slots.iter().filter(|(_, slot)| slot.view.is_some()) {
            for timeline in self.replay.list_timelines(shard) {
                self.replay.clear_pause(timeline);
                (self.commands).push(ShardCommand::SetPaused(timeline, is_paused));
            }
        }
    }
}
