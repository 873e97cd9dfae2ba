//! Completes the replay after a lost checkpoint.
//!
//! Log nodes do not announce bytes that the lost checkpoint has covered. The manifests therefore stay marked
//! as a fallback until a checkpoint has all of those bytes again, and each claim of one wakes every timeline.

use std::collections::BTreeSet;

use walbroker_core::{ShardId, TimelineId};

use super::timelines::list_shard_timelines;
use super::{CheckpointRequest, CheckpointStatus, CheckpointView, ShardTable};

/// How far the current claim has replaced a lost checkpoint.
#[derive(Debug, Default)]
pub(super) enum Rebuild {
    #[default]
    None,
    Waking,
    /// These timelines have been behind their log at every measurement of the lag.
    Replaying(BTreeSet<TimelineId>),
    Checkpointing(CheckpointRequest),
    /// The manifest with this number is complete, so the next claim removes its mark.
    Complete(u64),
}

impl Rebuild {
    /// `lagging` are the timelines that are behind their log or have no source, after all have woken.
    pub(super) fn record_backlog(&mut self, lagging: impl Iterator<Item = TimelineId>) {
        let remaining = match self {
            Self::Waking => BTreeSet::from_iter(lagging),
            Self::Replaying(previous) => lagging.filter(|id| previous.contains(id)).collect(),
            _ => return,
        };
        *self = match remaining.is_empty() {
            true => Self::Checkpointing(CheckpointRequest::default()),
            false => Self::Replaying(remaining),
        };
    }
}

impl<V: CheckpointView> ShardTable<V> {
    /// Decides whether a claim of the loaded `view` is marked as a fallback.
    pub(super) fn mark_fallback(
        &mut self,
        shard: ShardId,
        view: &mut V,
        reverted_timelines: &[TimelineId],
    ) {
        let is_reverted = self.diverged_shards.contains(&shard)
            || (reverted_timelines.iter()).any(|&id| self.catalog.get_timeline(id).is_some());
        let rebuild = std::mem::take(&mut self.get_slot_mut(shard).rebuild);
        let is_complete =
            matches!(rebuild, Rebuild::Complete(number) if number == view.get_manifest_number());
        view.set_fallback(is_reverted || view.is_fallback() && !is_complete);
    }

    /// Follows a claim of `view`.
    pub(super) fn start_rebuild(&mut self, shard: ShardId, view: &V) {
        if view.is_fallback() {
            let timelines = list_shard_timelines(&self.catalog, shard, view);
            let slot = self.get_slot_mut(shard);
            (slot.waking_timelines, slot.rebuild) = (timelines, Rebuild::Waking);
        }
    }

    /// A claim's manifests all have one mark, so a claimed shard is claimed again once it is rebuilt.
    pub(super) fn advance_rebuild(&mut self, shard: ShardId) {
        let Rebuild::Checkpointing(mut request) = self.slots[&shard].rebuild else {
            return;
        };
        let status = self.poll_checkpoint_request(shard, &mut request);
        self.get_slot_mut(shard).rebuild = Rebuild::Checkpointing(request);
        if status == CheckpointStatus::Committed {
            let view = self.get_view(shard).expect("a claimed shard has a view");
            self.get_slot_mut(shard).rebuild = Rebuild::Complete(view.get_manifest_number());
            self.lose_claim(shard);
        }
    }
}
