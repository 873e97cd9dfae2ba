//! The checkpoints of claimed shards.

use std::collections::BTreeMap;
use std::time::Duration;

use walbroker_core::{Instant, ShardId};

use super::{CheckpointView, Role, ShardCommand, ShardTable, Slot, WriteOutcome, WriteStatus};
use crate::replay::CheckpointTicket;
use crate::{Checkpoint, PageServerEvent};

/// Claims whose retries succeed sooner say nothing about this server's access to the store.
const MIN_CLAIM_FAILURE_DURATION: Duration = Duration::from_secs(2);

/// A caller's wait for a checkpoint: the claim under which it was requested, and its ticket.
#[derive(Clone, Copy, Debug, Default)]
pub struct CheckpointRequest(Option<(u64, CheckpointTicket)>);

/// The state of a [`CheckpointRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CheckpointStatus {
    Pending,
    Committed,
    /// This server neither holds the claim, nor has replayed the shard and is about to claim it.
    NotOwner,
}

impl<V: CheckpointView> ShardTable<V> {
    /// Requests a checkpoint of all that has been applied to `shard` by the first call. That includes
    /// discarded changes, so it waits until they are replayed.
    pub fn poll_checkpoint_request(
        &mut self,
        shard: ShardId,
        request: &mut CheckpointRequest,
    ) -> CheckpointStatus {
        // A discard ends the claim, so none has followed a ticket of the current one.
        if let Some(claim) = self.slots.get(&shard).and_then(Slot::get_claim)
            && request.0.is_none_or(|(requested, _)| requested != claim)
            && self.replay.has_unreplayed_changes(shard)
        {
            return CheckpointStatus::Pending;
        }
        self.poll_applied_checkpoint(shard, request)
    }

    /// Requests a checkpoint of all that is applied to `shard` at the first call under a claim.
    fn poll_applied_checkpoint(
        &mut self,
        shard: ShardId,
        request: &mut CheckpointRequest,
    ) -> CheckpointStatus {
        let Some(claim) = self.slots.get(&shard).and_then(Slot::get_claim) else {
            return match self.get_role(shard) {
                Some(Role::Owner) if self.get_view(shard).is_some() => CheckpointStatus::Pending,
                _ => CheckpointStatus::NotOwner,
            };
        };
        request
            .0
            .take_if(|(requested_claim, _)| *requested_claim != claim);
        let (_, ticket) =
            *(request.0).get_or_insert_with(|| (claim, self.replay.request_checkpoint(shard)));
        self.start_due_checkpoint(shard);
        match self.replay.is_committed(shard, ticket) {
            true => CheckpointStatus::Committed,
            false => CheckpointStatus::Pending,
        }
    }

    /// Requests one last checkpoint of each claimed shard that is still assigned here, and returns
    /// whether all are committed. A successor requests its own, which an earlier one would only delay.
    pub fn advance_final_checkpoints(&mut self) -> bool {
        let mut are_committed = true;
        for (shard, _) in Vec::from_iter(self.iter_served_shards(true)) {
            if self.get_role(shard) == Some(Role::Owner) {
                let mut request = self.slots[&shard].final_checkpoint;
                are_committed &= self.poll_applied_checkpoint(shard, &mut request)
                    == CheckpointStatus::Committed;
                self.get_slot_mut(shard).final_checkpoint = request;
            }
        }
        are_committed
    }

    /// Returns the view of `shard` and every change since, which a follower keeps in its cache when a
    /// later view frees them.
    pub fn freeze_changes(&mut self, shard: ShardId) -> Option<(V, Checkpoint)> {
        Some((
            self.get_view(shard)?.clone(),
            self.replay.freeze_changes(shard),
        ))
    }

    pub(super) fn start_due_checkpoint(&mut self, shard: ShardId) {
        // Each shard may keep an equal part of what a log node tolerates. Releasing less is not worth a run.
        let (mut retained_bytes, mut shard_count) = (BTreeMap::new(), None);
        let needs_checkpoint = |timeline, byte_count: u64| {
            let mut exceeds_limit = |node| {
                self.checkpoint_requesters
                    .get(&node)
                    .is_some_and(|&max_bytes| {
                        let count =
                            shard_count.get_or_insert_with(|| self.catalog.iter_shards().count());
                        let total_bytes = retained_bytes.entry(node).or_insert(0);
                        *total_bytes += byte_count;
                        *total_bytes > max_bytes / (*count).max(1) as u64
                    })
            };
            !self.checkpoint_requesters.is_empty()
                && (self.catalog.get_timeline(timeline))
                    .is_some_and(|spec| spec.membership.iter_nodes().any(&mut exceeds_limit))
        };
        if let Some(checkpoint) = (self.replay).poll_checkpoint(self.now, shard, needs_checkpoint) {
            self.commands.push(ShardCommand::WriteCheckpoint {
                shard,
                checkpoint,
                catalog_version: self.catalog.get_version(),
            });
        }
    }

    /// Records an attempt to write a part or a manifest of `shard`, or a probe.
    pub fn handle_write_outcome(
        &mut self,
        now: Instant,
        shard: Option<ShardId>,
        outcome: WriteOutcome,
    ) {
        self.write_progress.record_outcome(now, outcome);
        if let Some(slot) = shard.and_then(|shard| self.slots.get_mut(&shard)) {
            slot.write_progress.record_outcome(now, outcome);
        }
    }

    /// Returns what the claims and the recorded writes show about this server's access to the store.
    pub fn get_write_status(&self, now: Instant) -> WriteStatus {
        let pending_duration = self.replay.get_pending_duration(now);
        let mut status = self.write_progress.get_status(now, pending_duration);
        status.is_failing |= self.get_claim_failure_duration(now) >= MIN_CLAIM_FAILURE_DURATION;
        status
    }

    /// Slows the writers while they are faster than the store, if possible before a pause delays their reads.
    /// Slower writers would end neither an outage nor the pause of a shard whose own writes keep failing.
    pub(super) fn apply_backpressure(&mut self) {
        let (now, replay) = (self.now, &self.replay);
        let find_working_duration = |shard| {
            let slot = self.slots.get(&shard).filter(|slot| slot.view.is_some())?;
            let duration = now - replay.find_checkpoint_start(shard).unwrap_or(now);
            (!slot.write_progress.get_status(now, duration).is_failing).then_some(duration)
        };
        let durations = self.slots.keys().copied().filter_map(find_working_duration);
        let forecast = &mut self.memory_forecast;
        forecast.record_growth(now, replay.get_added_bytes());
        forecast.record_pauses(
            (replay.iter_paused_shards()).filter(|&shard| find_working_duration(shard).is_some()),
        );
        let is_behind = forecast.poll_signal(
            replay.find_scarce_memory(),
            durations.max().unwrap_or_default(),
        );
        if is_behind
            && self
                .write_progress
                .is_advancing(now, replay.get_pending_duration(now))
        {
            self.commands.push(ShardCommand::SignalBacklog);
        }
    }

    pub(super) fn handle_commit(&mut self, shard: ShardId, claim: u64, view: V) {
        self.handle_write_outcome(self.now, Some(shard), WriteOutcome::Success);
        if let Some(start_time) = self.replay.find_checkpoint_start(shard) {
            self.memory_forecast.record_commit(self.now, start_time);
        }
        let checkpoint = self.replay.handle_commit(shard);
        let positions: Vec<_> = (checkpoint.timelines.iter())
            .map(|entry| (entry.position.timeline, entry.position.lsn))
            .collect();
        let event = PageServerEvent::CheckpointCommitted {
            shard,
            claim,
            manifest: view.get_manifest_number(),
            positions,
        };
        (self.commands).extend([
            ShardCommand::RecordEvent(event),
            ShardCommand::FreeCheckpoint(checkpoint),
        ]);
        self.update_view(shard, view);
        self.report_durable(shard);
        self.drop_hibernated_timelines(shard);
        self.resume_streams();
    }

    /// Reports the positions of the verified manifest. The event log must record their checkpoint before
    /// they permit a trim, and a lost claim discards that event, so the report waits for it.
    pub(super) fn report_durable(&mut self, shard: ShardId) {
        let Some(view) = &self.slots[&shard].verified_view else {
            return;
        };
        let timelines = self.replay.list_timelines(shard).into_iter();
        let positions = Vec::from_iter(
            timelines.filter_map(|timeline| Some((timeline, view.find_position(timeline)?.lsn))),
        );
        if (positions.iter()).all(|&(timeline, lsn)| lsn <= self.replay.get_durable_lsn(timeline)) {
            let reports = positions.into_iter();
            (self.commands)
                .extend(reports.map(|(timeline, lsn)| ShardCommand::ReportDurable(timeline, lsn)));
            let slot = self.get_slot_mut(shard);
            slot.durable_view = slot.verified_view.take();
        }
    }

    /// The events of a checkpoint and of a compaction can overtake each other.
    pub(super) fn update_view(&mut self, shard: ShardId, view: V) {
        let current = &mut self.get_slot_mut(shard).view;
        if Some(view.get_manifest_number()) > current.as_ref().map(V::get_manifest_number) {
            *current = Some(view);
        }
    }
}
