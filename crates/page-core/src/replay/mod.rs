//! The in-memory state of a page server: what it applied since each shard's last checkpoint.

mod batch;
mod deferral;
mod following;
mod hibernation;
mod memory;
mod schedule;
#[cfg(test)]
mod tests;
mod timeline_table;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use walbroker_core::{Instant, Lsn, ShardId, TimelineId};

pub use self::batch::{ApplyOutcome, ReplayJob, run_jobs_in_order};
use self::deferral::Deferral;
use self::memory::{Cancellation, MemoryUsage};
pub(super) use self::schedule::CheckpointTicket;
use self::schedule::Schedule;
pub(super) use self::timeline_table::PREFETCH_COUNT;
use self::timeline_table::{Partition, TimelineTable};
use super::changes::BufferPool;
use super::{Checkpoint, PageChanges, ReplayPosition, TimelineCheckpoint};

/// A shard is stalled once it has waited this long for a checkpoint.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// The pool keeps up to this fraction of the memory limit, which covers several checkpoints.
const POOL_DIVISOR: usize = 24;

/// The limits of a [`Replay`].
#[derive(Clone, Copy, Debug)]
pub struct ReplaySettings {
    /// The longest time between the starts of two checkpoints of a shard that changes.
    pub checkpoint_interval: Duration,
    /// The size of a shard's deltas that starts a checkpoint.
    pub checkpoint_bytes: usize,
    /// The limit on all deltas that are not in a committed checkpoint. Chunks that were delivered
    /// before a timeline was paused can exceed it.
    pub memory_limit_bytes: usize,
    pub jitter_seed: u64,
}

/// The part of a page that is not in a committed checkpoint.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecentPage {
    /// The encoded changes up to `lsn`, from `durable_lsn` or earlier.
    pub delta: Vec<u8>,
    pub lsn: Lsn,
    pub durable_lsn: Lsn,
    /// The highest position whose changes were discarded for memory or with a lost run. Readers may have seen them.
    pub discarded_lsn: Lsn,
}

impl RecentPage {
    /// Returns that of any page of a timeline whose checkpoint ends at `lsn`, with no later change.
    pub(crate) fn from_checkpoint(lsn: Lsn) -> Self {
        Self {
            delta: Vec::new(),
            lsn,
            durable_lsn: lsn,
            discarded_lsn: Lsn(0),
        }
    }
}

#[derive(Debug, Default)]
struct Timeline {
    shard: ShardId,
    position: ReplayPosition,
    durable_lsn: Lsn,
    discarded_lsn: Lsn,
    pages: PageChanges,
}

impl Timeline {
    fn has_changes(&self) -> bool {
        self.position.lsn > self.durable_lsn
    }
}

#[derive(Debug)]
struct Shard {
    /// The timelines that are awake.
    timelines: BTreeSet<TimelineId>,
    /// Those without a stream, which are dropped once a checkpoint covers them.
    hibernated_timelines: BTreeSet<TimelineId>,
    /// The deletions that no checkpoint of this server has committed.
    deleted_timelines: BTreeSet<TimelineId>,
    /// With the memory of each one's changes. Every tick and manifest compares all of these with the limit,
    /// and a lookup in [`TimelineTable`] would cost cache misses for each.
    paused_timelines: BTreeMap<TimelineId, usize>,
    /// Their changes were freed without a checkpoint, and they stay paused until the next manifest.
    discarded_timelines: BTreeSet<TimelineId>,
    /// Since when the shard has needed a checkpoint without getting a manifest.
    wait_start_time: Option<Instant>,
    cancellation: Option<Cancellation>,
    memory_bytes: usize,
    /// The checkpoint that is being written.
    pending: Option<Arc<Checkpoint>>,
    schedule: Schedule,
    /// Whether another server's checkpoints free the deltas. Then `pending` is `None`.
    is_followed: bool,
    is_owner_silent: bool,
}

/// Applies log chunks to page deltas, and decides when to checkpoint and which streams to pause. It
/// holds only the timelines that are awake.
///
/// Methods that take a shard panic unless it was added.
#[derive(Debug)]
pub struct Replay {
    settings: ReplaySettings,
    timelines: TimelineTable,
    shards: FxHashMap<ShardId, Shard>,
    memory: MemoryUsage,
    /// Each of these timelines is paused.
    deferrals: FxHashMap<TimelineId, Deferral>,
    deferral_count: u64,
}

const SHARD_INVARIANT: &str = "the shard was added";
const TIMELINE_INVARIANT: &str = "a shard lists only added timelines";

impl Replay {
    /// Creates a state without shards.
    pub fn new(settings: ReplaySettings) -> Self {
        Self {
            settings,
            timelines: TimelineTable::new(settings.memory_limit_bytes / POOL_DIVISOR),
            shards: FxHashMap::default(),
            deferrals: FxHashMap::default(),
            deferral_count: 0,
            memory: MemoryUsage {
                limit_bytes: settings.memory_limit_bytes,
                ..MemoryUsage::default()
            },
        }
    }

    /// Adds an owned shard that is not present, without timelines.
    pub fn add_shard(&mut self, now: Instant, shard: ShardId) {
        let jitter_seed = self.settings.jitter_seed ^ u64::from(shard.0);
        let state = Shard {
            timelines: BTreeSet::new(),
            hibernated_timelines: BTreeSet::new(),
            deleted_timelines: BTreeSet::new(),
            paused_timelines: BTreeMap::new(),
            discarded_timelines: BTreeSet::new(),
            wait_start_time: None,
            cancellation: None,
            memory_bytes: 0,
            pending: None,
            schedule: Schedule::new(now, self.settings.checkpoint_interval, jitter_seed),
            is_followed: false,
            is_owner_silent: false,
        };
        assert!(self.shards.insert(shard, state).is_none());
    }

    /// Discards a shard and returns its timelines.
    pub fn remove_shard(&mut self, shard: ShardId) -> BTreeSet<TimelineId> {
        self.set_followed(shard, false);
        let shard = self.shards.remove(&shard).expect(SHARD_INVARIANT);
        self.memory.total_bytes -= shard.memory_bytes;
        for timeline in &shard.timelines {
            self.timelines.remove(timeline);
            self.deferrals.remove(timeline);
        }
        shard.timelines
    }

    /// Adds a timeline that is not present. The log below `position` is durable.
    pub fn add_timeline(&mut self, shard: ShardId, position: ReplayPosition) {
        let (timeline, durable_lsn) = (position.timeline, position.lsn);
        self.shards
            .get_mut(&shard)
            .expect(SHARD_INVARIANT)
            .timelines
            .insert(timeline);
        let state = Timeline {
            shard,
            position,
            durable_lsn,
            ..Timeline::default()
        };
        self.timelines.insert(timeline, state);
    }

    /// Drops a timeline of `shard`, from the next checkpoint too. Returns whether it was awake.
    pub fn delete_timeline(&mut self, shard: ShardId, timeline: TimelineId) -> bool {
        let shard = self.shards.get_mut(&shard).expect(SHARD_INVARIANT);
        // A follower finds its deletions when it claims the shard.
        if !shard.is_followed {
            shard.deleted_timelines.insert(timeline);
            shard.schedule.record_change();
        }
        self.remove_timeline(timeline)
    }

    fn remove_timeline(&mut self, timeline: TimelineId) -> bool {
        let Some(state) = self.timelines.remove(&timeline) else {
            return false;
        };
        let shard = self.shards.get_mut(&state.shard).expect(SHARD_INVARIANT);
        shard.timelines.remove(&timeline);
        shard.hibernated_timelines.remove(&timeline);
        shard.paused_timelines.remove(&timeline);
        self.deferrals.remove(&timeline);
        self.memory
            .record_change(shard, timeline, state.pages.get_memory_bytes(), 0);
        true
    }

    /// Returns, without copying them, the changes of `shard` since its committed checkpoint.
    pub(super) fn freeze_changes(&mut self, shard: ShardId) -> Checkpoint {
        let ids = self.list_timelines(shard);
        let mut timelines = Vec::with_capacity(ids.len());
        for window in ids.chunks(PREFETCH_COUNT) {
            (self.timelines).prefetch_timelines(window.iter().copied(), |_| {});
            for id in window {
                let Partition {
                    timelines: states,
                    pool,
                } = self.timelines.get_partition_mut(*id);
                let timeline = states.get_mut(id).expect(TIMELINE_INVARIANT);
                if timeline.has_changes() {
                    timeline.pages.freeze_layer(pool, timeline.position.lsn);
                    timelines.push(TimelineCheckpoint {
                        position: timeline.position.clone(),
                        pages: timeline.pages.share_frozen_layers(),
                    });
                }
            }
        }
        Checkpoint {
            timelines,
            deleted_timelines: Vec::from_iter(
                self.shards[&shard].deleted_timelines.iter().copied(),
            ),
        }
    }

    /// Starts loading what a checkpoint frees of up to [`PREFETCH_COUNT`] timelines into the processor's cache.
    pub(super) fn prefetch_frozen_changes(&self, ids: impl Iterator<Item = TimelineId> + Clone) {
        (self.timelines).prefetch_timelines(ids, |timeline| timeline.pages.prefetch_layers());
    }

    /// Returns whether `timeline` was paused.
    pub(super) fn clear_pause(&mut self, timeline: TimelineId) -> bool {
        self.deferrals.remove(&timeline);
        let shard = self.shards.get_mut(&self.timelines[&timeline].shard);
        (shard.expect(SHARD_INVARIANT).paused_timelines)
            .remove(&timeline)
            .is_some()
    }

    pub(super) fn get_position(&self, timeline: TimelineId) -> &ReplayPosition {
        &self.timelines[&timeline].position
    }

    pub(super) fn list_timelines(&self, shard: ShardId) -> Vec<TimelineId> {
        self.shards[&shard].timelines.iter().copied().collect()
    }

    /// Asks for a checkpoint of all that is applied to `shard` now.
    pub(super) fn request_checkpoint(&mut self, shard: ShardId) -> CheckpointTicket {
        self.shards
            .get_mut(&shard)
            .expect(SHARD_INVARIANT)
            .schedule
            .request_checkpoint()
    }

    /// Returns whether the checkpoint that `ticket` requested is committed.
    pub(super) fn is_committed(&self, shard: ShardId, ticket: CheckpointTicket) -> bool {
        self.shards[&shard].schedule.is_committed(ticket)
    }

    /// Starts a checkpoint of shard `id` if one is due.
    /// `needs_checkpoint` receives each changed timeline with its log bytes since the last checkpoint, and tells
    /// whether a log node that is short of disk space needs those and the previous ones released.
    pub fn poll_checkpoint(
        &mut self,
        now: Instant,
        id: ShardId,
        mut needs_checkpoint: impl FnMut(TimelineId, u64) -> bool,
    ) -> Option<Arc<Checkpoint>> {
        let size_threshold = self.get_size_threshold();
        let shard = self.shards.get_mut(&id).expect(SHARD_INVARIANT);
        let is_full = shard.memory_bytes >= size_threshold || !shard.paused_timelines.is_empty();
        let is_needed_by_log_node = || {
            shard.timelines.iter().any(|id| {
                let timeline = &self.timelines[id];
                timeline.has_changes()
                    && needs_checkpoint(*id, timeline.position.lsn - timeline.durable_lsn)
            })
        };
        if !shard
            .schedule
            .try_start(now, is_full, is_needed_by_log_node)
        {
            return None;
        }
        let checkpoint = Arc::new(self.freeze_changes(id));
        self.shards.get_mut(&id).expect(SHARD_INVARIANT).pending = Some(checkpoint.clone());
        Some(checkpoint)
    }

    /// From a quarter of the memory that followed shards leave, the largest shard is checkpointed whatever its
    /// size, so that no stream is paused while the object store keeps up. One at a time gives the largest
    /// checkpoints, which omit the most overwritten bytes. If that is too slow, all above the mean start.
    fn get_size_threshold(&self) -> usize {
        let ReplaySettings {
            checkpoint_bytes,
            memory_limit_bytes,
            ..
        } = self.settings;
        let owned_bytes = self.memory.total_bytes - self.memory.followed_bytes;
        let quarter_bytes = memory_limit_bytes.saturating_sub(self.memory.followed_bytes) / 4;
        let mut owned_shards = self.shards.values().filter(|shard| !shard.is_followed);
        let threshold = if owned_bytes < quarter_bytes.max(1) {
            None
        } else if owned_bytes >= quarter_bytes + quarter_bytes / 4 {
            Some(owned_bytes / owned_shards.count())
        } else {
            owned_shards.try_fold(0, |max_bytes, shard| {
                (shard.pending.is_none()).then_some(shard.memory_bytes.max(max_bytes))
            })
        };
        checkpoint_bytes.min(threshold.unwrap_or(usize::MAX))
    }

    /// Records that the manifest of the started checkpoint is committed, and returns that
    /// checkpoint, whose pages are no longer valid. Only its positions may be reported as durable.
    pub fn handle_commit(&mut self, shard: ShardId) -> Arc<Checkpoint> {
        self.record_manifest(shard);
        let shard = self.shards.get_mut(&shard).expect(SHARD_INVARIANT);
        let mut checkpoint = shard.pending.take().expect("a checkpoint was started");
        shard.schedule.record_commit();
        for timeline in &checkpoint.deleted_timelines {
            shard.deleted_timelines.remove(timeline);
        }
        for window in checkpoint.timelines.chunks(PREFETCH_COUNT) {
            self.prefetch_frozen_changes(window.iter().map(|entry| entry.position.timeline));
            for TimelineCheckpoint { position, .. } in window {
                self.update_timeline(position.timeline, |timeline, pool| {
                    timeline.durable_lsn = position.lsn;
                    timeline.pages.discard_changes(pool, position.lsn);
                });
            }
        }
        for TimelineCheckpoint { position, pages } in Arc::get_mut(&mut checkpoint)
            .into_iter()
            .flat_map(|unshared| &mut unshared.timelines)
        {
            let pool = &mut self.timelines.get_partition_mut(position.timeline).pool;
            pages.discard_changes(pool, position.lsn);
        }
        checkpoint
    }

    /// Returns the changes to a page since the last committed checkpoint.
    pub fn get_recent_page(&self, timeline: TimelineId, page_number: u32) -> Option<RecentPage> {
        let state = self.timelines.get(&timeline)?;
        let mut delta = Vec::new();
        state.pages.copy_delta(page_number, &mut delta);
        Some(RecentPage {
            delta,
            lsn: state.position.lsn,
            durable_lsn: state.durable_lsn,
            discarded_lsn: state.discarded_lsn,
        })
    }

    /// Returns the end of the applied bytes, or `None` if the timeline is not present.
    pub fn get_applied_lsn(&self, timeline: TimelineId) -> Option<Lsn> {
        Some(self.timelines.get(&timeline)?.position.lsn)
    }

    /// Returns the shard and the applied LSN of `timeline`, several times faster than the catalog would.
    pub(super) fn find_progress(&self, timeline: TimelineId) -> Option<(ShardId, Lsn)> {
        let state = self.timelines.get(&timeline)?;
        Some((state.shard, state.position.lsn))
    }

    pub(super) fn get_durable_lsn(&self, timeline: TimelineId) -> Lsn {
        self.timelines[&timeline].durable_lsn
    }

    /// Returns the memory of the deltas that are not in a committed checkpoint.
    pub fn get_memory_bytes(&self) -> usize {
        self.memory.total_bytes
    }

    /// Returns the number of awake timelines in followed shards, or in the others.
    pub fn get_timeline_count(&self, is_followed: bool) -> usize {
        (self
            .shards
            .values()
            .filter(|shard| shard.is_followed == is_followed))
        .map(|shard| shard.timelines.len())
        .sum()
    }

    /// Returns the number of paused timelines in followed shards, or in the others.
    pub fn get_paused_count(&self, is_followed: bool) -> usize {
        (self
            .shards
            .values()
            .filter(|shard| shard.is_followed == is_followed))
        .map(|shard| shard.paused_timelines.len())
        .sum()
    }

    /// Returns the age of the oldest checkpoint that has started and is not committed.
    pub fn get_pending_duration(&self, now: Instant) -> Duration {
        let start_times = self
            .shards
            .values()
            .filter_map(|shard| shard.schedule.get_pending_start_time());
        now - start_times.min().unwrap_or(now)
    }

    /// Returns whether checkpoints are so slow that the server must receive no more shards.
    pub fn is_stalled(&self, now: Instant) -> bool {
        self.get_pending_duration(now) >= STALL_TIMEOUT
            || (self.shards.values()).any(|shard| !shard.discarded_timelines.is_empty())
    }
}
