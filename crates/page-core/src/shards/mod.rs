//! The shards of one page server: which it follows, claims, checkpoints and releases.
//!
//! Every shard is first loaded and followed. That needs no claim, because a committed checkpoint and
//! the committed log after it give an exact page on any server. A claim adds the rights to write
//! checkpoints and to report them as durable. Gaining or losing it keeps the replayed state, so
//! neither interrupts reads.

mod checkpoints;
#[cfg(test)]
mod fixture;
#[cfg(test)]
mod hibernation_tests;
mod lag;
mod lifecycle;
mod memory_forecast;
mod messages;
mod pacing;
mod rebuild;
mod streams;
mod suspension;
#[cfg(test)]
mod tests;
mod timelines;
mod write_progress;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use walbroker_catalog::{Catalog, ConsumerSpec, TimelineSpec};
use walbroker_client_core::consumer::Chunk;
use walbroker_core::{Generation, Instant, Lsn, NodeId, ShardId, TimelineId};

pub use self::checkpoints::{CheckpointRequest, CheckpointStatus};
pub(super) use self::lag::MAX_TIMELINE_LAG;
pub use self::lag::{PAUSED_LAG, ShardLags};
use self::lifecycle::{Phase, Slot};
use self::memory_forecast::MemoryForecast;
pub use self::messages::{CheckpointView, PageLookup, ShardCommand, StoreTask, TaskEvent, TaskId};
use self::pacing::ChangeBudgets;
use self::streams::find_start_position;
pub(super) use self::write_progress::WriteProgress;
pub use self::write_progress::{WriteOutcome, WriteStatus};
use super::{ApplyOutcome, PROBE_INTERVAL, RecentPage, Replay, ReplayJob, ReplaySettings};

/// How long a standby follows after its owner's last missed probe. It outlasts a takeover, and keeps
/// an owner that misses a probe now and then from causing one replay after another.
const STANDBY_DURATION: Duration = Duration::from_secs(10);

/// After this long without a probe reply that shows a claim, only the follower keeps a shard current.
const OWNER_SILENCE_TIMEOUT: Duration = PROBE_INTERVAL.saturating_add(Duration::from_millis(250));

/// The identity and limits of a [`ShardTable`].
#[derive(Clone, Copy, Debug)]
pub struct ShardSettings {
    pub node: NodeId,
    pub generation: Generation,
    /// Without it the server is a standby: it follows a shard only while the owner is silent.
    pub follows_always: bool,
    pub replay: ReplaySettings,
}

/// What the catalog asks of this server for one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Role {
    Owner,
    Follower { owner: NodeId },
}

#[derive(Clone, Copy, Debug)]
struct Assignment {
    role: Role,
    /// Set for a standby, which serves the shard only until then.
    standby_end_time: Option<Instant>,
    /// The latest manifest according to the owner, and when it said so.
    manifest_hint: u64,
    hint_time: Instant,
}

/// The shards of one page server, and their replayed state. After any input the driver executes
/// [`Self::take_commands`].
#[derive(Debug)]
pub struct ShardTable<V> {
    settings: ShardSettings,
    now: Instant,
    /// It has every timeline, so an absent one is deleted or not created yet.
    catalog: Arc<Catalog>,
    assignments: BTreeMap<ShardId, Assignment>,
    slots: BTreeMap<ShardId, Slot<V>>,
    replay: Replay,
    /// The timelines that have woken before their creation is in `catalog`.
    unknown_timelines: BTreeSet<TimelineId>,
    /// The shards whose next view may lack a checkpoint that this server has reported.
    diverged_shards: BTreeSet<ShardId>,
    /// The log nodes that are short of disk space.
    checkpoint_requesters: BTreeMap<NodeId, u64>,
    tick_time: Option<Instant>,
    change_budgets: ChangeBudgets,
    write_progress: WriteProgress,
    memory_forecast: MemoryForecast,
    task_count: u64,
    commands: Vec<ShardCommand<V>>,
}

impl<V: CheckpointView> ShardTable<V> {
    /// Creates a table that knows no catalog yet.
    pub fn new(settings: ShardSettings) -> Self {
        Self {
            settings,
            now: Instant::ZERO,
            catalog: Arc::default(),
            assignments: BTreeMap::new(),
            slots: BTreeMap::new(),
            replay: Replay::new(settings.replay),
            unknown_timelines: BTreeSet::new(),
            diverged_shards: BTreeSet::new(),
            checkpoint_requesters: BTreeMap::new(),
            tick_time: None,
            change_budgets: ChangeBudgets::default(),
            write_progress: WriteProgress::default(),
            memory_forecast: MemoryForecast::default(),
            task_count: 0,
            commands: Vec::new(),
        }
    }

    /// Follows a later catalog: created and deleted timelines, and changed owners and followers.
    pub fn handle_catalog(&mut self, now: Instant, catalog: Arc<Catalog>) {
        self.now = now;
        let previous = std::mem::replace(&mut self.catalog, catalog.clone());
        self.handle_timeline_changes(&previous);
        self.advance_timelines();
        if !catalog.has_same_fleet(&previous) {
            self.update_assignments();
            self.advance_shards();
        }
    }

    /// Applies the timeouts, and starts due checkpoints. `checkpoint_requesters` are the log nodes
    /// that are short of disk space, each with the bytes that it may retain for the checkpoints of all shards.
    pub fn handle_tick(&mut self, now: Instant, checkpoint_requesters: &BTreeMap<NodeId, u64>) {
        self.now = now;
        self.checkpoint_requesters.clone_from(checkpoint_requesters);
        self.advance_timelines();
        self.detect_pause();
        self.advance_shards();
        for (&shard, assignment) in &self.assignments {
            let is_silent = now - assignment.hint_time >= OWNER_SILENCE_TIMEOUT;
            self.replay.set_owner_silent(shard, is_silent);
        }
        self.discard_largest_timeline();
        self.resume_streams();
        self.apply_backpressure();
    }

    /// Records that `peer` has missed a probe or is about to exit. A false alarm costs a standby some replay, and moves
    /// nothing.
    pub fn handle_silent_peer(&mut self, now: Instant, peer: NodeId) {
        self.now = now;
        for assignment in self.assignments.values_mut() {
            if assignment.role == (Role::Follower { owner: peer })
                && let Some(end_time) = &mut assignment.standby_end_time
            {
                *end_time = now + STANDBY_DURATION;
            }
        }
        self.advance_shards();
    }

    /// Records the latest manifest of a shard according to the peer that holds its claim.
    pub fn handle_manifest_hint(&mut self, now: Instant, shard: ShardId, manifest_number: u64) {
        self.now = now;
        if let Some(assignment) = self.assignments.get_mut(&shard) {
            assignment.manifest_hint = assignment.manifest_hint.max(manifest_number);
            assignment.hint_time = now;
            self.advance_shard(shard);
        }
    }

    /// Records that a read has missed an object of `shard`, which a compaction has replaced.
    pub fn handle_missing_object(&mut self, now: Instant, shard: ShardId) {
        if let Some(view) = self.get_view(shard) {
            self.handle_manifest_hint(now, shard, view.get_manifest_number() + 1);
        }
    }

    /// Applies chunks of started streams: see [`Replay::apply_chunks`].
    pub fn apply_chunks(
        &mut self,
        chunks: &mut Vec<Chunk>,
        run_jobs: impl FnMut(&mut [ReplayJob<'_>]),
    ) -> ApplyOutcome {
        let outcome = self.replay.apply_chunks(chunks, run_jobs);
        for &timeline in &outcome.deferred_timelines {
            self.restart_stream(timeline);
        }
        let timelines = (outcome.paused_timelines.iter()).chain(&outcome.deferred_timelines);
        (self.commands).extend(timelines.map(|&timeline| ShardCommand::SetPaused(timeline, true)));
        outcome
    }

    /// Returns a page of `spec` at an LSN of at least `min_lsn`, or why it is not available.
    pub fn find_page(
        &self,
        spec: &TimelineSpec,
        page_number: u32,
        min_lsn: Lsn,
    ) -> PageLookup<'_, V> {
        let ConsumerSpec::Shard(shard) = spec.consumer else {
            return PageLookup::NotServed;
        };
        if let Some(view) = self.get_view(shard) {
            let archive_start_lsn = self.catalog.get_archive_start_lsn(spec);
            let recent = match self.replay.get_applied_lsn(spec.id) {
                Some(lsn) if lsn < min_lsn => None,
                Some(_) => self.replay.get_recent_page(spec.id, page_number),
                None => Some(RecentPage::from_checkpoint(
                    find_start_position(view, spec).lsn,
                )),
            };
            if let Some(recent) =
                recent.filter(|recent| recent.lsn >= min_lsn.max(archive_start_lsn))
            {
                return PageLookup::Ready(view, recent);
            }
            // A follower only lacks a later manifest.
            if self.get_role(shard) == Some(Role::Owner)
                && archive_start_lsn > spec.start_lsn
                && let Some(lsn) = self
                    .find_checkpoint_lsn(spec.id)
                    .filter(|&lsn| lsn < archive_start_lsn)
            {
                return PageLookup::Lost {
                    lsn,
                    archive_start_lsn,
                };
            }
        } else if let Some(error) = self.find_damage(shard) {
            return PageLookup::Damaged(error);
        }
        // A standby holds the read too, because it may be about to follow.
        match self.slots.contains_key(&shard) || self.assignments.contains_key(&shard) {
            true => PageLookup::Waiting,
            false => PageLookup::NotServed,
        }
    }

    /// Returns the LSN at which `timeline` is served, whether it is awake or not.
    pub fn find_served_lsn(&self, timeline: TimelineId) -> Option<Lsn> {
        self.replay.get_applied_lsn(timeline).or_else(|| {
            let (shard, spec) = self.find_served_spec(timeline)?;
            Some(find_start_position(self.get_view(shard)?, &spec).lsn)
        })
    }

    /// Returns the position of `timeline` in the last manifest, if this server holds its shard's claim.
    pub fn find_checkpoint_lsn(&self, timeline: TimelineId) -> Option<Lsn> {
        let (shard, spec) = self.find_served_spec(timeline)?;
        self.slots[&shard].get_claim()?;
        Some(find_start_position(self.get_view(shard)?, &spec).lsn)
    }

    /// Returns the number of timelines in the shards that are served with a claim, or without one.
    pub fn count_timelines(&self, is_claimed: bool) -> usize {
        let shards = self.iter_served_shards(is_claimed);
        (shards.map(|(shard, _)| self.catalog.get_shard_timeline_count(shard))).sum()
    }

    /// Removes and returns the commands, oldest first.
    pub fn take_commands(&mut self) -> Vec<ShardCommand<V>> {
        std::mem::take(&mut self.commands)
    }

    /// Returns the catalog of the last [`Self::handle_catalog`].
    pub fn get_catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    /// Returns the replayed state.
    pub fn get_replay(&self) -> &Replay {
        &self.replay
    }

    /// Returns the checkpoint on which the reads of `shard` build, if the shard is served.
    pub fn get_view(&self, shard: ShardId) -> Option<&V> {
        self.slots.get(&shard)?.view.as_ref()
    }

    /// Iterates over the shards that are served with a claim, or without one, and their manifests.
    pub fn iter_served_shards(&self, is_claimed: bool) -> impl Iterator<Item = (ShardId, u64)> {
        (self.slots.iter())
            .filter(move |(_, slot)| slot.get_claim().is_some() == is_claimed)
            .filter_map(|(&shard, slot)| Some((shard, slot.view.as_ref()?.get_manifest_number())))
    }

    /// Iterates over the shards whose checkpoint an operator must repair, each with its error.
    pub fn iter_damaged_shards(&self) -> impl Iterator<Item = (ShardId, &str)> {
        (self.slots.keys()).filter_map(|&shard| Some((shard, self.find_damage(shard)?)))
    }

    fn find_damage(&self, shard: ShardId) -> Option<&str> {
        self.slots.get(&shard)?.damage.as_deref()
    }

    /// Returns the number of shards that are assigned to this server and not claimed yet. Damaged ones do
    /// not count, because no server could claim them.
    pub fn count_unclaimed_shards(&self) -> usize {
        let is_claimed =
            |shard| (self.slots.get(shard)).is_some_and(|slot| slot.get_claim().is_some());
        (self.assignments.iter())
            .filter(|(shard, assignment)| assignment.role == Role::Owner && !is_claimed(*shard))
            .filter(|(shard, _)| self.find_damage(**shard).is_none())
            .count()
    }

    /// Returns for how long this server has failed to claim every shard that it owns. One failing shard
    /// does not count, because it would probably fail on any server.
    pub fn get_claim_failure_duration(&self, now: Instant) -> Duration {
        (self.assignments.iter())
            .filter(|(_, assignment)| assignment.role == Role::Owner)
            .filter(|(shard, _)| self.find_damage(**shard).is_none())
            .map(|(shard, _)| self.slots.get(shard).and_then(|slot| slot.failure_time))
            .map(|failure_time| now - failure_time.unwrap_or(now))
            .min()
            .unwrap_or_default()
    }

    /// Returns the owners of the shards for which the catalog names this server as follower.
    pub fn list_followed_owners(&self) -> BTreeSet<NodeId> {
        (self.assignments.values())
            .filter_map(|assignment| match assignment.role {
                Role::Follower { owner } => Some(owner),
                Role::Owner => None,
            })
            .collect()
    }

    /// Returns whether every shard that this server must serve is loaded or damaged.
    pub fn has_loaded_all_shards(&self) -> bool {
        self.assignments
            .keys()
            .filter(|&&shard| self.find_damage(shard).is_none())
            .all(|&shard| self.get_role(shard).is_none() || self.get_view(shard).is_some())
    }

    /// Returns `None` if the shard need not be served now.
    fn get_role(&self, shard: ShardId) -> Option<Role> {
        let assignment = self.assignments.get(&shard)?;
        assignment
            .standby_end_time
            .is_none_or(|end_time| self.now < end_time)
            .then_some(assignment.role)
    }

    fn update_assignments(&mut self) {
        let node = self.settings.node;
        let mut shards = self.catalog.compute_shard_servers();
        shards.retain(|_, servers| servers.contains(node));
        let assignments = shards.into_iter().map(|(shard, servers)| {
            let role = match servers.owner {
                owner if owner == node => Role::Owner,
                owner => Role::Follower { owner },
            };
            let current = self.assignments.get(&shard);
            let is_standby = !self.settings.follows_always
                && role != Role::Owner
                && servers.successor != Some(node);
            // A previous owner serves on, because the new one may have to load the shard.
            let end_time = current.map_or(self.now, |current| {
                current
                    .standby_end_time
                    .unwrap_or(self.now + STANDBY_DURATION)
            });
            let assignment = Assignment {
                role,
                standby_end_time: is_standby.then_some(end_time),
                manifest_hint: current.map_or(0, |current| current.manifest_hint),
                hint_time: current.map_or(self.now, |current| current.hint_time),
            };
            (shard, assignment)
        });
        self.assignments = assignments.collect();
    }

    fn advance_shards(&mut self) {
        let shards: BTreeSet<_> = self
            .assignments
            .keys()
            .chain(self.slots.keys())
            .copied()
            .collect();
        for shard in shards {
            self.advance_shard(shard);
        }
    }

    fn get_slot_mut(&mut self, shard: ShardId) -> &mut Slot<V> {
        self.slots.get_mut(&shard).expect("the shard has a slot")
    }

    fn start_task(&mut self, shard: ShardId, phase: Phase, task: StoreTask<V>) {
        self.task_count += 1;
        let sequence = self.task_count;
        let slot = self.get_slot_mut(shard);
        (slot.phase, slot.task_sequence) = (phase, sequence);
        (self.commands).push(ShardCommand::StartTask(TaskId { shard, sequence }, task));
    }
}
