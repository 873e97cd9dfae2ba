//! Decides which timelines are awake: replayed, with a stream.
//!
//! Every other timeline is only a position in its shard's view, or the start of its log. Log nodes announce
//! each timeline of a watched shard that has a byte beyond the reported checkpoint, so it wakes before
//! that byte can be read. Before the format gate no shard is watched, and all timelines are awake.

use walbroker_catalog::{Catalog, ConsumerSpec, TimelineSpec};
use walbroker_client_core::consumer::Activity;
use walbroker_core::{FormatLevel, ShardId, TimelineId};

use super::streams::find_start_position;
use super::{CheckpointView, ShardCommand, ShardTable};

/// With the subscriptions that they cause, these take about 10 ms. A large change takes many ticks, so
/// that it delays no record of another timeline.
pub(super) const MAX_CHANGES_PER_TICK: usize = 1024;

/// Each is one lookup in the catalog.
const MAX_DELETION_CHECKS_PER_TICK: usize = 2048;

impl<V: CheckpointView> ShardTable<V> {
    /// Handles an activity that follows the chunks applied so far.
    pub fn handle_activity(&mut self, activity: Activity) {
        match activity {
            Activity::Woken(timeline) if self.catalog.get_timeline(timeline).is_none() => {
                if !self.catalog.is_deleted(timeline) && self.unknown_timelines.insert(timeline) {
                    self.commands.push(ShardCommand::RefreshCatalog);
                }
            }
            Activity::Woken(timeline) => self.wake_timeline(timeline),
            Activity::Hibernated(timeline) => self.handle_hibernation(timeline),
            Activity::Queried(timeline) => self.publish_idle_progress(timeline),
        }
    }

    /// Streams `timeline`, unless it has a stream or is not served. A read that waits for its `min_lsn`
    /// needs this, because no log node announces bytes that are in another server's checkpoint.
    pub fn wake_timeline(&mut self, timeline: TimelineId) {
        if !self.replay.has_stream(timeline)
            && let Some((shard, spec)) = self.find_served_spec(timeline)
        {
            self.add_timeline(shard, &spec);
            self.start_stream(&spec, self.slots[&shard].get_claim());
            if self.slots[&shard].suspension.is_some() || self.replay.is_paused(timeline) {
                self.commands.push(ShardCommand::SetPaused(timeline, true));
            }
        }
    }

    /// Returns the shard and the spec of `timeline` if that shard is loaded.
    pub(super) fn find_served_spec(&self, timeline: TimelineId) -> Option<(ShardId, TimelineSpec)> {
        let spec = self.catalog.get_timeline(timeline)?;
        let ConsumerSpec::Shard(shard) = spec.consumer else {
            return None;
        };
        self.get_view(shard).map(|_| (shard, spec))
    }

    fn add_timeline(&mut self, shard: ShardId, spec: &TimelineSpec) {
        if self.replay.get_applied_lsn(spec.id).is_none() {
            let view = self.get_view(shard).expect("the shard is loaded");
            (self.replay).add_timeline(shard, find_start_position(view, spec));
        }
    }

    fn handle_hibernation(&mut self, timeline: TimelineId) {
        if self.replay.get_applied_lsn(timeline).is_none() {
            return;
        }
        // Its last chunks may have been refused.
        if self.replay.is_paused(timeline) {
            self.restart_stream(timeline);
            return self.commands.push(ShardCommand::SetPaused(timeline, true));
        }
        self.replay.set_hibernated(timeline, true);
        self.try_drop_timeline(timeline);
    }

    /// Drops the hibernated timelines that the view of `shard` has come to cover.
    pub(super) fn drop_hibernated_timelines(&mut self, shard: ShardId) {
        for timeline in self.replay.list_hibernated_timelines(shard) {
            self.try_drop_timeline(timeline);
        }
    }

    fn try_drop_timeline(&mut self, timeline: TimelineId) {
        if self.replay.try_drop_timeline(timeline) {
            self.commands.push(ShardCommand::StopStream(timeline));
        }
    }

    fn publish_idle_progress(&mut self, timeline: TimelineId) {
        if let Some((shard, spec)) = self.find_served_spec(timeline)
            && let slot = &self.slots[&shard]
            && let (Some(_), Some(view)) = (slot.get_claim(), &slot.view)
        {
            let (position, durable_lsn) = (
                find_start_position(view, &spec),
                slot.find_durable_lsn(&spec),
            );
            (self.commands).push(ShardCommand::PublishIdleProgress(
                spec,
                position,
                durable_lsn,
            ));
        }
    }

    pub(super) fn is_hibernation_permitted(&self) -> bool {
        self.catalog.get_format_level() >= FormatLevel::TAGGED
    }

    /// Starts the timelines of a shard that has just been loaded.
    pub(super) fn start_timelines(&mut self, shard: ShardId, view: &V) {
        let may_be_reverted = self.diverged_shards.remove(&shard) || view.is_fallback();
        if !self.is_hibernation_permitted() {
            for timeline in list_shard_timelines(&self.catalog, shard, view) {
                self.wake_timeline(timeline);
            }
            return;
        }
        self.commands.push(ShardCommand::WatchShard(shard));
        self.get_slot_mut(shard).watch_time = Some(self.now);
        // Log nodes do not announce bytes that a lost checkpoint has covered.
        if may_be_reverted {
            self.get_slot_mut(shard).waking_timelines =
                list_shard_timelines(&self.catalog, shard, view);
        }
    }

    pub(super) fn handle_timeline_changes(&mut self, previous: &Catalog) {
        if self.slots.is_empty() {
            return self.unknown_timelines.clear();
        }
        let is_permitted = self.is_hibernation_permitted();
        if is_permitted && previous.get_format_level() < FormatLevel::TAGGED {
            let loaded = self.slots.iter().filter(|(_, slot)| slot.view.is_some());
            (self.commands).extend(loaded.map(|(&shard, _)| ShardCommand::WatchShard(shard)));
        }
        for spec in self.catalog.iter_changed_specs(previous) {
            if let ConsumerSpec::Shard(shard) = spec.consumer
                && let Some(slot) = self.slots.get_mut(&shard)
                && slot.view.is_some()
            {
                if self.catalog.get_timeline(spec.id).is_none() {
                    slot.deleted_timelines.push(spec.id);
                } else if !is_permitted {
                    slot.waking_timelines.push(spec.id);
                }
            }
        }
        for timeline in std::mem::take(&mut self.unknown_timelines) {
            if self.catalog.get_timeline(timeline).is_some() {
                self.wake_timeline(timeline);
            } else if !self.catalog.is_deleted(timeline) {
                self.unknown_timelines.insert(timeline);
            }
        }
    }

    /// Applies one tick's part of the queued changes.
    pub(super) fn advance_timelines(&mut self) {
        let (mut change_count, mut check_count) = (0, 0);
        for shard in Vec::from_iter(self.slots.keys().copied()) {
            let slot = self.slots.get_mut(&shard).expect("the key was listed");
            while check_count < MAX_DELETION_CHECKS_PER_TICK
                && let Some(timeline) = slot.unchecked_timelines.pop()
            {
                check_count += 1;
                if self.catalog.get_timeline(timeline).is_none() {
                    slot.deleted_timelines.push(timeline);
                }
            }
            while change_count < MAX_CHANGES_PER_TICK {
                let slot = self.get_slot_mut(shard);
                if let Some(timeline) = slot.deleted_timelines.pop() {
                    self.delete_timeline(shard, timeline);
                } else if let Some(timeline) = slot.waking_timelines.pop() {
                    self.wake_timeline(timeline);
                } else {
                    break;
                }
                change_count += 1;
            }
            self.get_slot_mut(shard).free_empty_queues();
        }
    }

    /// Applies all queued deletions of `shard`, after which every awake timeline is in the catalog.
    pub(super) fn apply_deletions(&mut self, shard: ShardId) {
        for timeline in std::mem::take(&mut self.get_slot_mut(shard).deleted_timelines) {
            self.delete_timeline(shard, timeline);
        }
    }

    pub(super) fn delete_timeline(&mut self, shard: ShardId, timeline: TimelineId) {
        if self.replay.delete_timeline(shard, timeline) {
            self.commands.push(ShardCommand::StopStream(timeline));
        }
    }
}

/// A scan of the catalog blocks the event loop, so it happens only if `view` lacks a timeline.
pub(super) fn list_shard_timelines(
    catalog: &Catalog,
    shard: ShardId,
    view: &impl CheckpointView,
) -> Vec<TimelineId> {
    let timelines = view.iter_positions().map(|position| position.timeline);
    let timelines = Vec::from_iter(timelines.filter(|&id| catalog.get_timeline(id).is_some()));
    if timelines.len() == catalog.get_shard_timeline_count(shard) {
        return timelines;
    }
    catalog
        .iter_shard_timelines(shard)
        .map(|spec| spec.id)
        .collect()
}
