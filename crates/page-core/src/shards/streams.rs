//! Keeps the replayed timelines and their streams consistent with each shard's view and claim.

use std::sync::Arc;

use walbroker_catalog::{ConsumerSpec, TimelineSpec};
use walbroker_core::{Instant, ShardId, StreamEpoch, TimelineId};

use super::{CheckpointView, ShardCommand, ShardTable};
use crate::replay::PREFETCH_COUNT;
use crate::{PageServerEvent, ReplayPosition};

impl<V: CheckpointView> ShardTable<V> {
    /// Handles a log node's report of a higher claim, which shows that the next manifest exists.
    pub fn handle_fenced_stream(&mut self, now: Instant, timeline: TimelineId) {
        self.now = now;
        let Some((shard, _)) = self.find_served_spec(timeline) else {
            return;
        };
        match self.slots[&shard].get_claim() {
            Some(_) => self.lose_claim(shard),
            None => self.change_claim(timeline, None),
        }
    }

    /// Makes `view` the base of a shard without a claim, which frees the deltas that it covers.
    pub(super) fn adopt_view(
        &mut self,
        shard: ShardId,
        view: V,
        reverted_timelines: &[TimelineId],
    ) {
        let Some(previous) = self.get_view(shard).cloned() else {
            self.get_slot_mut(shard).view = Some(view.clone());
            self.replay.add_shard(self.now, shard);
            self.replay.set_followed(shard, true);
            return self.start_timelines(shard, &view);
        };
        assert!(view.get_manifest_number() >= previous.get_manifest_number());
        self.apply_deletions(shard);
        // Log nodes do not announce bytes that a lost checkpoint has covered.
        for &timeline in reverted_timelines {
            self.wake_timeline(timeline);
        }
        if view.get_manifest_number() > previous.get_manifest_number() {
            self.replay.record_manifest(shard);
        }
        self.get_slot_mut(shard).view = Some(view.clone());
        let catalog = self.catalog.clone();
        for window in self.replay.list_timelines(shard).chunks(PREFETCH_COUNT) {
            self.replay.prefetch_frozen_changes(window.iter().copied());
            for &timeline in window {
                // The lookup costs more than the rest, and few timelines need it.
                let get_spec = || catalog.get_timeline(timeline).expect(TIMELINE_INVARIANT);
                let position = (view.find_position(timeline))
                    .unwrap_or_else(|| find_start_position(&view, &get_spec()));
                if self.replay.adopt_position(position) {
                    self.replay.clear_pause(timeline);
                    self.start_stream(&get_spec(), None);
                }
            }
        }
        self.drop_hibernated_timelines(shard);
        self.resume_streams();
    }

    /// Streams a timeline from its applied LSN.
    pub(super) fn start_stream(&mut self, spec: &TimelineSpec, claim: Option<u64>) {
        self.replay.set_hibernated(spec.id, false);
        let position = self.replay.get_position(spec.id);
        if let (None, ConsumerSpec::Shard(shard)) = (claim, spec.consumer)
            && let Some(view) = self.get_view(shard)
            && view
                .find_position(spec.id)
                .is_some_and(|stored| stored.lsn == position.lsn)
        {
            self.commands.push(ShardCommand::RecordEvent(
                PageServerEvent::PositionAdopted {
                    shard,
                    manifest: view.get_manifest_number(),
                    timeline: spec.id,
                    lsn: position.lsn,
                },
            ));
        }
        self.commands.push(ShardCommand::StartStream {
            spec: *spec,
            claim: claim.unwrap_or(StreamEpoch::FOLLOWER_CLAIM),
            lsn: position.lsn,
            term: position.term,
        });
        self.publish_claim(spec, claim);
    }

    /// Returns the stream of `timeline` to its applied LSN.
    pub(super) fn restart_stream(&mut self, timeline: TimelineId) {
        match (
            self.catalog.get_timeline(timeline),
            self.replay.find_progress(timeline),
        ) {
            (Some(spec), Some((shard, _))) => {
                self.start_stream(&spec, self.slots[&shard].get_claim())
            }
            // Its deletion is not applied yet, and a resumed stream would leave a gap.
            _ => self.commands.push(ShardCommand::StopStream(timeline)),
        }
    }

    /// Continues the stream of `timeline` with `claim`, or as a follower, unless it is deleted.
    pub(super) fn change_claim(&mut self, timeline: TimelineId, claim: Option<u64>) {
        let Some(spec) = self.catalog.get_timeline(timeline) else {
            return;
        };
        let number = claim.unwrap_or(StreamEpoch::FOLLOWER_CLAIM);
        self.commands.push(ShardCommand::ChangeClaim(spec, number));
        // Owned timelines have a higher limit, which the next chunk applies.
        if claim.is_some() && self.replay.clear_pause(timeline) {
            self.commands.push(ShardCommand::SetPaused(timeline, false));
        }
        self.publish_claim(&spec, claim);
    }

    /// The holder of a claim reports even a timeline that no verified manifest covers yet. A replica that
    /// has missed the last report hibernates only after this one.
    fn publish_claim(&mut self, spec: &TimelineSpec, claim: Option<u64>) {
        if let (Some(_), ConsumerSpec::Shard(shard)) = (claim, spec.consumer) {
            let lsn = self.slots[&shard].find_durable_lsn(spec);
            self.commands
                .push(ShardCommand::ReportDurable(spec.id, lsn));
        }
    }

    /// Frees the changes of the largest timeline if stalled checkpoints leave no memory for the others. A
    /// pending checkpoint holds them too, so the claim ends. The shard is followed until a new one succeeds.
    pub(super) fn discard_largest_timeline(&mut self) {
        let Some((shard, timeline)) = self.replay.poll_discard(self.now) else {
            return;
        };
        let Some(spec) = self.catalog.get_timeline(timeline) else {
            return self.delete_timeline(shard, timeline);
        };
        if self.slots[&shard].get_claim().is_some() {
            self.lose_claim(shard);
        }
        let view = self.get_view(shard).expect("a replayed shard has a view");
        let changes = (self.replay).discard_timeline(find_start_position(view, &spec));
        self.start_stream(&spec, None);
        self.commands.extend([
            ShardCommand::SetPaused(timeline, true),
            ShardCommand::FreeCheckpoint(Arc::new(changes)),
        ]);
    }

    pub(super) fn resume_streams(&mut self) {
        let timelines = self.replay.take_resumable_timelines().into_iter();
        (self.commands).extend(timelines.map(|timeline| ShardCommand::SetPaused(timeline, false)));
    }
}

const TIMELINE_INVARIANT: &str = "every replayed timeline is in the catalog";

pub(super) fn find_start_position(
    view: &impl CheckpointView,
    spec: &TimelineSpec,
) -> ReplayPosition {
    view.find_position(spec.id).unwrap_or(ReplayPosition {
        timeline: spec.id,
        lsn: spec.start_lsn,
        ..ReplayPosition::default()
    })
}
