//! Adds and deletes replayed timelines as the catalog changes. A large change takes many ticks, so
//! that it delays no record of another timeline.

use walbroker_catalog::{Catalog, ConsumerSpec};
use walbroker_core::{ShardId, TimelineId};

use super::{CheckpointView, ShardCommand, ShardTable};

/// With the subscriptions that they cause, these take about 10 ms.
pub(super) const MAX_CHANGES_PER_TICK: usize = 1024;

impl<V: CheckpointView> ShardTable<V> {
    /// Makes the replay of `timeline` match the catalog now, as a read of it requires.
    pub fn apply_timeline(&mut self, timeline: TimelineId) {
        match self.catalog.get_timeline(timeline) {
            Some(spec) => self.add_timeline(&spec),
            None if self.replay.delete_timeline(timeline) => {
                self.commands.push(ShardCommand::StopStream(timeline));
            }
            None => {}
        }
    }

    pub(super) fn mark_outdated_timelines(&mut self, previous: &Catalog) {
        if self.slots.is_empty() {
            return;
        }
        for spec in self.catalog.iter_changed_specs(previous) {
            if let ConsumerSpec::Shard(shard) = spec.consumer
                && let Some(slot) = self.slots.get_mut(&shard)
            {
                slot.outdated_timelines.push(spec.id);
            }
        }
    }

    /// Applies one tick's part of the changes.
    pub(super) fn apply_outdated_timelines(&mut self) {
        let timelines = self
            .slots
            .values_mut()
            .flat_map(|slot| std::iter::from_fn(|| slot.outdated_timelines.pop()));
        for timeline in Vec::from_iter(timelines.take(MAX_CHANGES_PER_TICK)) {
            self.apply_timeline(timeline);
        }
    }

    /// Must precede the adoption of a view. That may hold a timeline which the replay still lacks,
    /// and this server's next checkpoint would then drop it as deleted.
    pub(super) fn apply_shard_timelines(&mut self, shard: ShardId) {
        for timeline in std::mem::take(&mut self.get_slot_mut(shard).outdated_timelines) {
            self.apply_timeline(timeline);
        }
    }
}
