//! The life cycle of one shard: loaded, followed, claimed, fenced and released.

use std::time::Duration;

use walbroker_catalog::TimelineSpec;
use walbroker_core::{Backoff, Instant, Lsn, NodeId, ShardId, TimelineId};

use super::lag::LagTracker;
use super::pacing::RoleChange;
use super::rebuild::Rebuild;
use super::suspension::Suspension;
use super::{
    CheckpointRequest, CheckpointView, Role, ShardCommand, ShardTable, StoreTask, TaskEvent,
    TaskId, WriteProgress,
};
use crate::PageServerEvent;
use crate::handover::may_claim_shard;

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(5), Duration::from_secs(1));

/// How often a follower whose deltas are large reads the manifest chain.
const FAST_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// How often a follower reads the chain while its owner's probe replies name no manifest.
const SLOW_POLL_INTERVAL: Duration = Duration::from_secs(3);

/// What the shard's task does.
#[derive(Clone, Copy, Debug)]
pub(super) enum Phase {
    Idle,
    RequestingCheckpoint,
    Loading,
    Claiming,
    Claimed(u64),
}

#[derive(Debug)]
pub(super) struct Slot<V> {
    pub(super) phase: Phase,
    pub(super) task_sequence: u64,
    /// The replay state has the shard exactly when this is set. It may include the pending
    /// checkpoint, whose deltas a read then applies twice, harmlessly.
    pub(super) view: Option<V>,
    /// A verified manifest of the current claim that has overtaken the event of its checkpoint.
    pub(super) verified_view: Option<V>,
    /// The last manifest of the current claim whose positions were reported as durable.
    pub(super) durable_view: Option<V>,
    /// The timelines that must wake without a notice. In each of these queues, the last is next.
    pub(super) waking_timelines: Vec<TimelineId>,
    /// The deletions that the replay lacks.
    pub(super) deleted_timelines: Vec<TimelineId>,
    /// The timelines of the claimed view, which may have been deleted before the claim.
    pub(super) unchecked_timelines: Vec<TimelineId>,
    /// When the shard was loaded and watched.
    pub(super) watch_time: Option<Instant>,
    pub(super) lag: LagTracker,
    pub(super) is_prefetched: bool,
    pub(super) suspension: Option<Suspension>,
    pub(super) rebuild: Rebuild,
    pub(super) final_checkpoint: CheckpointRequest,
    /// Of this shard's writes alone.
    pub(super) write_progress: WriteProgress,
    /// When a load or a claim first failed since the last claim, or the last load as a follower.
    pub(super) failure_time: Option<Instant>,
    /// The last [`TaskEvent::Damaged`] since a load or a verification has succeeded.
    pub(super) damage: Option<String>,
    poll_time: Instant,
    retry_time: Instant,
    backoff: Backoff,
}

impl<V: CheckpointView> Slot<V> {
    fn new() -> Self {
        Self {
            phase: Phase::Idle,
            task_sequence: 0,
            view: None,
            verified_view: None,
            durable_view: None,
            waking_timelines: Vec::new(),
            deleted_timelines: Vec::new(),
            unchecked_timelines: Vec::new(),
            watch_time: None,
            lag: LagTracker::default(),
            is_prefetched: false,
            suspension: None,
            rebuild: Rebuild::None,
            final_checkpoint: CheckpointRequest::default(),
            write_progress: WriteProgress::default(),
            failure_time: None,
            damage: None,
            poll_time: Instant::ZERO,
            retry_time: Instant::ZERO,
            backoff: RETRY_BACKOFF,
        }
    }

    pub(super) fn get_claim(&self) -> Option<u64> {
        match self.phase {
            Phase::Claimed(claim) => Some(claim),
            _ => None,
        }
    }

    /// Returns the highest LSN of `spec` that the current claim may report as durable.
    pub(super) fn find_durable_lsn(&self, spec: &TimelineSpec) -> Lsn {
        let position = (self.durable_view.as_ref()).and_then(|view| view.find_position(spec.id));
        position.map_or(spec.start_lsn, |position| position.lsn)
    }

    pub(super) fn free_empty_queues(&mut self) {
        for queue in [
            &mut self.waking_timelines,
            &mut self.deleted_timelines,
            &mut self.unchecked_timelines,
        ] {
            if queue.is_empty() {
                queue.shrink_to_fit();
            }
        }
    }

    fn schedule_retry(&mut self, now: Instant) {
        self.phase = Phase::Idle;
        self.retry_time = now + self.backoff.next_delay();
    }
}

impl<V: CheckpointView> ShardTable<V> {
    /// Handles the progress of a task.
    pub fn handle_task_event(&mut self, now: Instant, task: TaskId, event: TaskEvent<V>) {
        self.now = now;
        let shard = task.shard;
        let Some(slot) = self
            .slots
            .get_mut(&shard)
            .filter(|slot| slot.task_sequence == task.sequence)
        else {
            return;
        };
        // If the load has failed, the streams continue at their old positions.
        let ends_suspension =
            matches!(slot.phase, Phase::Loading) && slot.suspension == Some(Suspension::Checkpoint);
        match (slot.phase, event) {
            (_, TaskEvent::Damaged(error)) => slot.damage = Some(error),
            (Phase::Loading, TaskEvent::Loaded(view, reverted_timelines)) => {
                slot.damage = None;
                self.handle_load(shard, view, &reverted_timelines);
            }
            (Phase::Claiming, TaskEvent::Claimed(view)) => self.handle_claim(shard, view),
            (Phase::Claimed(claim), TaskEvent::Checkpointed(view)) => {
                slot.backoff = RETRY_BACKOFF;
                self.handle_commit(shard, claim, view);
            }
            (Phase::Claimed(_), TaskEvent::Compacted(view)) => self.update_view(shard, view),
            (Phase::Claimed(_), TaskEvent::Verified(view)) => {
                (slot.verified_view, slot.damage) = (Some(view), None);
                self.report_durable(shard);
            }
            // The changes that the view covers are freed, so the shard is loaded and replayed again.
            (Phase::Claiming | Phase::Claimed(_), TaskEvent::Diverged) => {
                self.diverged_shards.insert(shard);
                self.release_shard(shard);
            }
            (Phase::Claimed(_), TaskEvent::Ended) => self.lose_claim(shard),
            (Phase::RequestingCheckpoint, TaskEvent::Ended) => slot.phase = Phase::Idle,
            (Phase::Loading | Phase::Claiming, TaskEvent::Ended) => {
                slot.failure_time.get_or_insert(now);
                slot.schedule_retry(now);
            }
            // The task was cancelled after it had sent the event.
            _ => {}
        }
        if ends_suspension {
            self.set_suspension(shard, None);
        }
        self.advance_shard(shard);
    }

    /// Takes the steps that are due for `shard`.
    pub(super) fn advance_shard(&mut self, shard: ShardId) {
        let Some(role) = self.get_role(shard) else {
            if self.slots.contains_key(&shard) && self.try_start_change(shard, RoleChange::Streams)
            {
                self.release_shard(shard);
            }
            return;
        };
        match (role, self.slots.get(&shard).map(|slot| slot.phase)) {
            // No other server may be left, so nothing delays the load.
            (Role::Owner, None | Some(Phase::RequestingCheckpoint)) => {
                self.slots.entry(shard).or_insert_with(Slot::new).phase = Phase::Idle;
            }
            (Role::Follower { owner }, None) => {
                if self.try_start_change(shard, RoleChange::Streams) {
                    self.start_following(shard, owner);
                }
                return;
            }
            (Role::Follower { .. }, Some(Phase::Claimed(_)))
                if self.try_start_change(shard, RoleChange::Streams) =>
            {
                self.lose_claim(shard);
            }
            (_, Some(Phase::Claimed(_))) => {
                self.start_due_checkpoint(shard);
                self.advance_rebuild(shard);
            }
            _ => {}
        }
        self.advance_suspension(shard, role);
        if self.needs_load(shard, role) {
            let is_promotion = role == Role::Owner && self.slots[&shard].view.is_some();
            if is_promotion
                && !self.replay.is_full(shard)
                && !self.try_start_change(shard, RoleChange::Claim)
            {
                return;
            }
            let (now, slot) = (self.now, self.get_slot_mut(shard));
            slot.poll_time = now;
            let task = StoreTask::Load {
                known: slot.view.clone(),
                manifest_hint: self.assignments[&shard].manifest_hint,
            };
            self.start_task(shard, Phase::Loading, task);
        }
    }

    /// A fresh checkpoint leaves almost no log to replay, which the log nodes would read from disk. A
    /// standby's owner would not answer the request.
    fn start_following(&mut self, shard: ShardId, owner: NodeId) {
        self.slots.insert(shard, Slot::new());
        match self.assignments[&shard].standby_end_time {
            Some(_) => self.advance_shard(shard),
            None => self.start_task(
                shard,
                Phase::RequestingCheckpoint,
                StoreTask::RequestCheckpoint(owner),
            ),
        }
    }

    fn needs_load(&self, shard: ShardId, role: Role) -> bool {
        let (slot, assignment) = (&self.slots[&shard], &self.assignments[&shard]);
        if !matches!(slot.phase, Phase::Idle) || self.now < slot.retry_time {
            return false;
        }
        if let Some(suspension) = slot.suspension {
            return suspension == Suspension::Checkpoint;
        }
        let (Some(view), Role::Follower { .. }) = (&slot.view, role) else {
            return true;
        };
        assignment.manifest_hint > view.get_manifest_number()
            || self.now - slot.poll_time.max(assignment.hint_time) >= SLOW_POLL_INTERVAL
            || (self.now - slot.poll_time >= FAST_POLL_INTERVAL && self.replay.is_full(shard))
    }

    fn handle_load(&mut self, shard: ShardId, mut view: V, reverted_timelines: &[TimelineId]) {
        let (now, node, generation) = (self.now, self.settings.node, self.settings.generation);
        // A checkpoint drops the position of a deleted timeline before its pages. With an older catalog,
        // that timeline would pass for a new one, and replay from its start on top of later pages.
        if view.get_catalog_version() > self.catalog.get_version() {
            self.commands.push(ShardCommand::RefreshCatalog);
            return self.get_slot_mut(shard).schedule_retry(now);
        }
        if let Some(assignment) = self.assignments.get_mut(&shard) {
            assignment.manifest_hint = view.get_manifest_number();
        }
        self.mark_fallback(shard, &mut view, reverted_timelines);
        self.adopt_view(shard, view.clone(), reverted_timelines);
        if may_claim_shard(
            &self.catalog,
            shard,
            node,
            generation,
            view.get_catalog_version(),
        ) {
            let catalog_version = self.catalog.get_version();
            self.start_task(
                shard,
                Phase::Claiming,
                StoreTask::Claim {
                    view,
                    catalog_version,
                },
            );
        } else if self.get_role(shard) == Some(Role::Owner) {
            self.commands.push(ShardCommand::RefreshCatalog);
            self.get_slot_mut(shard).schedule_retry(now);
        } else {
            let slot = self.get_slot_mut(shard);
            (slot.phase, slot.backoff) = (Phase::Idle, RETRY_BACKOFF);
            slot.failure_time = None;
        }
    }

    /// `view` has the content of the last loaded one, so the replayed state remains valid.
    fn handle_claim(&mut self, shard: ShardId, view: V) {
        let claim = view.get_manifest_number();
        self.replay.set_followed(shard, false);
        let timelines = self.replay.list_timelines(shard);
        let unstored =
            (timelines.iter()).filter(|&&timeline| view.find_position(timeline).is_none());
        // The history checker attributes what a follower has applied to the claims that name the timeline.
        let positions = (view
            .iter_positions()
            .map(|position| (position.timeline, position.lsn)))
        .chain(unstored.map(|&timeline| (timeline, self.replay.get_durable_lsn(timeline))));
        let positions = Vec::from_iter(positions);
        self.start_rebuild(shard, &view);
        let slot = self.get_slot_mut(shard);
        (slot.phase, slot.view) = (Phase::Claimed(claim), Some(view));
        slot.failure_time = None;
        slot.unchecked_timelines = positions.iter().map(|&(timeline, _)| timeline).collect();
        let event = PageServerEvent::ShardClaimed {
            shard,
            claim,
            positions,
        };
        self.commands.push(ShardCommand::RecordEvent(event));
        for timeline in timelines {
            self.change_claim(timeline, Some(claim));
        }
        self.advance_timelines();
    }

    /// Continues as a follower. If the catalog still assigns the shard here, it is claimed again.
    pub(super) fn lose_claim(&mut self, shard: ShardId) {
        let (now, slot) = (self.now, self.get_slot_mut(shard));
        let claim = slot.get_claim().expect("the shard is claimed");
        (slot.verified_view, slot.durable_view) = (None, None);
        slot.schedule_retry(now);
        self.replay.set_followed(shard, true);
        self.commands.extend([
            ShardCommand::CancelTask(shard),
            ShardCommand::RecordEvent(PageServerEvent::ShardReleased { shard, claim }),
        ]);
        for timeline in self.replay.list_timelines(shard) {
            self.change_claim(timeline, None);
        }
    }

    pub(super) fn release_shard(&mut self, shard: ShardId) {
        if self.slots[&shard].get_claim().is_some() {
            self.lose_claim(shard);
        }
        self.commands.push(ShardCommand::CancelTask(shard));
        if self
            .slots
            .remove(&shard)
            .is_some_and(|slot| slot.view.is_some())
        {
            let timelines = self.replay.remove_shard(shard);
            (self.commands).extend(timelines.into_iter().map(ShardCommand::StopStream));
            self.commands.push(ShardCommand::UnwatchShard(shard));
        }
    }
}
