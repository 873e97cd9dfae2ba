//! The life cycle of one shard: loaded, followed, claimed, fenced and released.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{
    CheckpointRequest, CheckpointView, Role, ShardCommand, ShardTable, StoreTask, TaskEvent, TaskId,
};
use crate::page::PageServerEvent;
use crate::page::handover::{HANDOVER_OVERLAP_DURATION, may_claim_shard};
use crate::timeouts::HANDOVER_TIMEOUT;
use crate::{Instant, ShardId, TimelineId};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(5);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// How often the manifest chain is read while a change is expected: by an owner that waits for its
/// successor, and by a follower whose deltas are large.
const FAST_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// How often a follower reads the chain while its owner's probe replies name no manifest.
const SLOW_POLL_INTERVAL: Duration = Duration::from_secs(3);

/// Each role change costs a checkpoint, its transfer and a subscription for each timeline. The loss of
/// a rack causes about 16 on each neighbour, which would delay live records if they came at once.
const CHANGE_INTERVAL: Duration = Duration::from_millis(90);

/// What the shard's task does.
#[derive(Clone, Copy, Debug)]
pub(super) enum Phase {
    Idle,
    RequestingCheckpoint,
    Loading,
    Claiming,
    Claimed(Claim),
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Claim {
    pub(super) number: u64,
    /// Since when the catalog assigns the shard elsewhere.
    handover_time: Option<Instant>,
}

#[derive(Debug)]
pub(super) struct Slot<V> {
    pub(super) phase: Phase,
    pub(super) task_sequence: u64,
    /// The replay state has the shard exactly when this is set. It may include the pending
    /// checkpoint, whose deltas a read then applies twice, harmlessly.
    pub(super) view: Option<V>,
    /// The timelines that stream under a lost claim, and until when. Each continues until a log node
    /// fences it, because the successor may still be connecting and 0.2.0 serves no followers.
    pub(super) stale_streams: Option<(BTreeSet<TimelineId>, Instant)>,
    pub(super) final_checkpoint: CheckpointRequest,
    poll_time: Instant,
    retry_time: Instant,
    retry_delay: Duration,
    release_time: Option<Instant>,
}

impl<V> Slot<V> {
    fn new() -> Self {
        Self {
            phase: Phase::Idle,
            task_sequence: 0,
            view: None,
            stale_streams: None,
            final_checkpoint: CheckpointRequest::default(),
            poll_time: Instant::ZERO,
            retry_time: Instant::ZERO,
            retry_delay: Duration::ZERO,
            release_time: None,
        }
    }

    pub(super) fn get_claim(&self) -> Option<u64> {
        match self.phase {
            Phase::Claimed(claim) => Some(claim.number),
            _ => None,
        }
    }

    fn schedule_retry(&mut self, now: Instant) {
        self.phase = Phase::Idle;
        self.retry_time = now + self.retry_delay;
        self.retry_delay = (self.retry_delay * 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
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
        match (slot.phase, event) {
            (Phase::Loading, TaskEvent::Loaded(view)) => self.handle_load(shard, view),
            (Phase::Claiming, TaskEvent::Claimed(view)) => self.handle_claim(shard, view),
            (Phase::Claimed(claim), TaskEvent::Checkpointed(view)) => {
                slot.retry_delay = Duration::ZERO;
                self.handle_commit(shard, claim.number, view);
            }
            (Phase::Claimed(_), TaskEvent::Compacted(view)) => self.update_view(shard, view),
            (Phase::Claimed(_), TaskEvent::Ended) => self.lose_claim(shard),
            (Phase::RequestingCheckpoint, TaskEvent::Ended) => slot.phase = Phase::Idle,
            (Phase::Loading | Phase::Claiming, TaskEvent::Ended) => slot.schedule_retry(now),
            // The task was cancelled after it had sent the event.
            _ => {}
        }
        self.advance_shard(shard);
    }

    /// Takes the steps that are due for `shard`.
    pub(super) fn advance_shard(&mut self, shard: ShardId) {
        let role = self.get_role(shard);
        if !self.slots.contains_key(&shard) {
            if role.is_none() || self.is_draining || !self.try_start_change(shard) {
                return;
            }
            self.create_slot(shard);
        }
        self.advance_handover(shard, role);
        let now = self.now;
        let slot = self.get_slot_mut(shard);
        if slot.get_claim().is_some() {
            return self.start_due_checkpoint(shard);
        }
        let Some(role) = role else {
            let release_time = *slot
                .release_time
                .get_or_insert(now + HANDOVER_OVERLAP_DURATION);
            if slot.view.is_none() || now >= release_time {
                self.release_shard(shard);
            }
            return;
        };
        slot.release_time = None;
        if let Some((timelines, _)) = slot.stale_streams.take_if(|(_, end_time)| now >= *end_time) {
            for timeline in timelines {
                self.change_claim(timeline, None);
            }
        }
        if self.needs_load(shard, role) {
            let is_promotion = role == Role::Owner && self.slots[&shard].view.is_some();
            if is_promotion && !self.try_start_change(shard) {
                return;
            }
            let slot = self.get_slot_mut(shard);
            slot.poll_time = now;
            let task = StoreTask::Load {
                known: slot.view.clone(),
                manifest_hint: self.assignments[&shard].manifest_hint,
            };
            self.start_task(shard, Phase::Loading, task);
        }
    }

    /// Paces the shards that start to be followed or claimed, unless nobody serves them meanwhile.
    fn try_start_change(&mut self, shard: ShardId) -> bool {
        let is_served = self.get_view(shard).is_some()
            || (self.assignments[&shard].predecessor)
                .is_some_and(|peer| !self.silence_times.contains_key(&peer));
        if is_served {
            if self.now < self.next_change_time {
                return false;
            }
            self.next_change_time = self.now + CHANGE_INTERVAL;
        }
        true
    }

    /// A fresh checkpoint leaves almost no log to replay, which the log nodes would read from disk.
    fn create_slot(&mut self, shard: ShardId) {
        self.slots.insert(shard, Slot::new());
        if let Some(peer) = self.assignments[&shard].predecessor
            && !self.silence_times.contains_key(&peer)
        {
            self.start_task(
                shard,
                Phase::RequestingCheckpoint,
                StoreTask::RequestCheckpoint(peer),
            );
        }
    }

    fn needs_load(&self, shard: ShardId, role: Role) -> bool {
        let (slot, assignment) = (&self.slots[&shard], &self.assignments[&shard]);
        if !matches!(slot.phase, Phase::Idle) || self.now < slot.retry_time {
            return false;
        }
        let (Some(view), Role::Follower { .. }) = (&slot.view, role) else {
            return true;
        };
        assignment.manifest_hint > view.get_manifest_number()
            || self.now - slot.poll_time.max(assignment.hint_time) >= SLOW_POLL_INTERVAL
            || (self.now - slot.poll_time >= FAST_POLL_INTERVAL && self.replay.is_full(shard))
    }

    /// A replaced owner keeps its claim, and writes checkpoints, until its successor has the next one.
    fn advance_handover(&mut self, shard: ShardId, role: Option<Role>) {
        let now = self.now;
        let slot = self.get_slot_mut(shard);
        let Phase::Claimed(claim) = &mut slot.phase else {
            return;
        };
        if role == Some(Role::Owner) {
            // A successor may have claimed the shard since the last check.
            if claim.handover_time.take().is_some() {
                self.commands.push(ShardCommand::CheckFence(shard));
            }
        } else if now - *claim.handover_time.get_or_insert(now) >= HANDOVER_TIMEOUT {
            self.lose_claim(shard);
        } else if now - slot.poll_time >= FAST_POLL_INTERVAL {
            slot.poll_time = now;
            self.commands.push(ShardCommand::CheckFence(shard));
        }
    }

    fn handle_load(&mut self, shard: ShardId, view: V) {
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
        self.adopt_view(shard, view.clone());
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
            (slot.phase, slot.retry_delay) = (Phase::Idle, Duration::ZERO);
        }
    }

    /// `view` has the content of the last loaded one, so the replayed state remains valid.
    fn handle_claim(&mut self, shard: ShardId, view: V) {
        let claim = view.get_manifest_number();
        self.replay.set_followed(shard, false);
        if (view.iter_positions())
            .any(|position| self.catalog.get_timeline(position.timeline).is_none())
        {
            self.replay.record_deletion(shard);
        }
        let slot = self.get_slot_mut(shard);
        slot.phase = Phase::Claimed(Claim {
            number: claim,
            handover_time: None,
        });
        (slot.view, slot.stale_streams, slot.release_time) = (Some(view), None, None);

        let timelines = self.replay.list_timelines(shard);
        let positions = timelines
            .iter()
            .map(|&timeline| (timeline, self.replay.get_durable_lsn(timeline)));
        let event = PageServerEvent::ShardClaimed {
            shard,
            claim,
            positions: positions.collect(),
        };
        self.commands.push(ShardCommand::RecordEvent(event));
        for timeline in timelines {
            self.change_claim(timeline, Some(claim));
        }
    }

    /// Continues as a follower. If the catalog still assigns the shard here, it is claimed again.
    pub(super) fn lose_claim(&mut self, shard: ShardId) {
        let (now, timelines) = (self.now, self.replay.list_timelines(shard));
        let slot = self.get_slot_mut(shard);
        let claim = slot.get_claim().expect("the shard is claimed");
        slot.schedule_retry(now);
        slot.stale_streams = Some((
            BTreeSet::from_iter(timelines),
            now + HANDOVER_OVERLAP_DURATION,
        ));
        self.replay.set_followed(shard, true);
        self.commands.extend([
            ShardCommand::CancelTask(shard),
            ShardCommand::RecordEvent(PageServerEvent::ShardReleased { shard, claim }),
        ]);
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
        }
    }
}
