//! Accounts for the memory of changes, and decides which timelines pause or lose their changes.

use std::time::Duration;

use walbroker_core::{Instant, Lsn, ShardId, TimelineId};

use super::{BufferPool, Replay, SHARD_INVARIANT, STALL_TIMEOUT, Shard, Timeline};
use crate::{Checkpoint, ReplayPosition, TimelineCheckpoint};

/// This fraction of a limit is reserved for timelines with few changes.
const RESERVE_DIVISOR: usize = 6;

/// Once only the reserve is free, a timeline may hold this fraction of the free memory, or an equal
/// share of the reserve. Timelines therefore pause in descending order of size.
const RESERVE_SHARE_DIVISOR: usize = 64;

/// A timeline resumes once it would run with this fraction of the limit more in use.
const HYSTERESIS_DIVISOR: usize = 16;

/// The last discard that cancelled a checkpoint of a shard. The store may only have been slow, and would
/// never finish a checkpoint if each were cancelled after the same time.
#[derive(Clone, Copy, Debug)]
pub(super) struct Cancellation {
    timeline: TimelineId,
    /// The end of the discarded changes.
    lsn: Lsn,
    /// Replaces [`STALL_TIMEOUT`] for the shard's checkpoints until one covers `lsn`.
    next_timeout: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct MemoryUsage {
    pub(super) limit_bytes: usize,
    pub(super) total_bytes: usize,
    /// The part of `total_bytes` in followed shards.
    pub(super) followed_bytes: usize,
    /// The sum of all growth in owned shards.
    pub(super) added_bytes: u64,
}

impl MemoryUsage {
    /// Records that `timeline` of `shard` has changed its size from `previous` to `current`.
    pub(super) fn record_change(
        &mut self,
        shard: &mut Shard,
        timeline: TimelineId,
        previous: usize,
        current: usize,
    ) {
        if let Some(memory_bytes) = shard.paused_timelines.get_mut(&timeline) {
            debug_assert_eq!(
                *memory_bytes, previous,
                "size of paused timeline {timeline}"
            );
            *memory_bytes = current;
        }
        shard.memory_bytes = shard.memory_bytes + current - previous;
        self.total_bytes = self.total_bytes + current - previous;
        if shard.is_followed {
            self.followed_bytes = self.followed_bytes + current - previous;
        } else {
            self.added_bytes += current.saturating_sub(previous) as u64;
        }
    }

    /// Returns the usage with the margin of [`HYSTERESIS_DIVISOR`] added.
    fn add_margin(self) -> Self {
        let margin_bytes = self.limit_bytes / HYSTERESIS_DIVISOR;
        Self {
            total_bytes: self.total_bytes + margin_bytes,
            followed_bytes: self.followed_bytes + margin_bytes,
            ..self
        }
    }

    /// Returns the size above which a timeline of `shard` pauses. Followed shards leave half of the
    /// limit to those that only this server can keep current.
    pub(super) fn compute_timeline_limit(&self, shard: &Shard, timeline_count: usize) -> usize {
        let compute_limit = |limit_bytes: usize, used_bytes| {
            let reserve_bytes = limit_bytes / RESERVE_DIVISOR;
            match limit_bytes.saturating_sub(used_bytes) {
                0 => 0,
                free_bytes if free_bytes > reserve_bytes => usize::MAX,
                // The largest timeline needs no share.
                free_bytes => (free_bytes / RESERVE_SHARE_DIVISOR)
                    .max(reserve_bytes / (timeline_count.max(2) - 1)),
            }
        };
        let limit = compute_limit(self.limit_bytes, self.total_bytes);
        match shard.is_followed && !shard.is_owner_silent {
            true => limit.min(compute_limit(self.limit_bytes / 2, self.followed_bytes)),
            false => limit,
        }
    }
}

impl Replay {
    /// Returns the memory that remains until timelines pause, if the owned shards use a third of what the
    /// followed ones leave. All their larger ones are being checkpointed by then.
    pub(crate) fn find_scarce_memory(&self) -> Option<usize> {
        let MemoryUsage {
            limit_bytes,
            total_bytes,
            followed_bytes,
            ..
        } = self.memory;
        (total_bytes - followed_bytes > limit_bytes.saturating_sub(followed_bytes) / 3)
            .then(|| (limit_bytes - limit_bytes / RESERVE_DIVISOR).saturating_sub(total_bytes))
    }

    /// Iterates over the owned shards that have a paused timeline.
    pub(crate) fn iter_paused_shards(&self) -> impl Iterator<Item = ShardId> {
        (self.shards.iter())
            .filter(|(_, shard)| !shard.is_followed && !shard.paused_timelines.is_empty())
            .map(|(&id, _)| id)
    }

    /// Returns by how much the changes of owned shards have ever grown.
    pub(crate) fn get_added_bytes(&self) -> u64 {
        self.memory.added_bytes
    }

    /// Returns when the pending checkpoint of `shard` has started.
    pub(crate) fn find_checkpoint_start(&self, shard: ShardId) -> Option<Instant> {
        self.shards[&shard].schedule.get_pending_start_time()
    }

    /// Returns the paused timelines for which enough memory is free again, unless their changes were discarded.
    pub fn take_resumable_timelines(&mut self) -> Vec<TimelineId> {
        let (memory, mut timelines, mut deferrals) =
            (self.memory.add_margin(), Vec::new(), Vec::new());
        for shard in self.shards.values() {
            let limit = memory.compute_timeline_limit(shard, self.timelines.len());
            let headroom_bytes = self.get_headroom_bytes(shard);
            for (&id, &memory_bytes) in &shard.paused_timelines {
                if memory_bytes <= limit && !shard.discarded_timelines.contains(&id) {
                    timelines.push(id);
                    if headroom_bytes > 0
                        && let Some(&deferral) = self.deferrals.get(&id)
                    {
                        deferrals.push((deferral, id, headroom_bytes));
                    }
                }
            }
        }
        self.end_deferrals(deferrals);
        timelines.retain(|timeline| !self.deferrals.contains_key(timeline));
        for &timeline in &timelines {
            self.clear_pause(timeline);
        }
        timelines
    }

    /// Returns the timeline whose changes must be freed for smaller ones. Of the timelines that are paused or
    /// about to pause, it is the largest, if its shard is stalled and another has less than half its size.
    /// The caller polls this regularly, and discards each result.
    pub(crate) fn poll_discard(&mut self, now: Instant) -> Option<(ShardId, TimelineId)> {
        for id in Vec::from_iter(self.shards.keys().copied()) {
            let is_waiting = self.shards[&id].pending.is_some() || self.is_full(id);
            let start_time = &mut self
                .shards
                .get_mut(&id)
                .expect(SHARD_INVARIANT)
                .wait_start_time;
            *start_time = is_waiting.then(|| start_time.unwrap_or(now));
        }
        let is_overdue =
            |shard: &Shard| (shard.wait_start_time).is_some_and(|time| now - time >= STALL_TIMEOUT);
        if !self.shards.values().any(is_overdue) {
            return None;
        }
        let (memory, mut candidates) = (self.memory.add_margin(), Vec::new());
        for (&id, shard) in &self.shards {
            let limit = memory.compute_timeline_limit(shard, self.timelines.len());
            if shard.memory_bytes > limit {
                // Both collections are in the order of their ids.
                let mut paused_timelines = shard.paused_timelines.iter().peekable();
                let sizes = (shard.timelines.iter()).map(|&timeline| {
                    let memory_bytes = match paused_timelines.next_if(|&(&id, _)| id == timeline) {
                        Some((_, &memory_bytes)) => memory_bytes,
                        None => self.timelines[&timeline].pages.get_memory_bytes(),
                    };
                    (memory_bytes, id, timeline)
                });
                candidates.extend(sizes.filter(|(byte_count, ..)| *byte_count > limit));
            }
        }
        let (&(min_bytes, ..), &(max_bytes, id, timeline)) =
            (candidates.iter().min()?, candidates.iter().max()?);
        let min_bytes = (self.shards.values())
            .flat_map(|shard| &shard.paused_timelines)
            .filter_map(|(id, memory_bytes)| {
                Some(memory_bytes + self.deferrals.get(id)?.chunk_bytes)
            })
            .fold(min_bytes, usize::min);
        let timeout = self.get_stall_timeout(id);
        let shard = self.shards.get_mut(&id).expect(SHARD_INVARIANT);
        if max_bytes <= 2 * min_bytes || now - shard.wait_start_time? < timeout {
            return None;
        }
        if shard.pending.is_some() {
            shard.cancellation = Some(Cancellation {
                timeline,
                lsn: self.timelines[&timeline].position.lsn,
                next_timeout: 2 * timeout,
            });
        }
        Some((id, timeline))
    }

    fn get_stall_timeout(&self, shard: ShardId) -> Duration {
        let shard = &self.shards[&shard];
        let is_uncovered = |cancellation: &Cancellation| {
            (self.timelines.get(&cancellation.timeline))
                .is_some_and(|timeline| timeline.durable_lsn < cancellation.lsn)
        };
        (shard.cancellation)
            .filter(|cancellation| shard.pending.is_some() && is_uncovered(cancellation))
            .map_or(STALL_TIMEOUT, |cancellation| cancellation.next_timeout)
    }

    /// Returns a timeline of a followed shard to `position`, from a committed checkpoint, and pauses it.
    /// The log nodes retain the log from there. The result holds the changes, which take long to free.
    pub(crate) fn discard_timeline(&mut self, position: ReplayPosition) -> Checkpoint {
        let (id, mut timelines) = (position.timeline, Vec::new());
        let timeline = &self.timelines[&id];
        let shard = self.shards.get_mut(&timeline.shard).expect(SHARD_INVARIANT);
        assert!(shard.is_followed, "a claim applies each byte once");
        shard
            .paused_timelines
            .insert(id, timeline.pages.get_memory_bytes());
        shard.discarded_timelines.insert(id);
        self.update_timeline(id, |timeline, _| {
            timeline.discarded_lsn = timeline.discarded_lsn.max(timeline.position.lsn);
            timeline.durable_lsn = position.lsn;
            timelines.push(TimelineCheckpoint {
                position: std::mem::replace(&mut timeline.position, position),
                pages: std::mem::take(&mut timeline.pages),
            });
        });
        Checkpoint {
            timelines,
            ..Checkpoint::default()
        }
    }

    /// Returns whether a timeline of `shard` is below a position that it had reached before a discard.
    pub(crate) fn has_unreplayed_changes(&self, shard: ShardId) -> bool {
        (self.shards[&shard].timelines.iter())
            .map(|id| &self.timelines[id])
            .any(|timeline| timeline.position.lsn < timeline.discarded_lsn)
    }

    /// Records that some server has created a manifest of `shard`, which ends a stall.
    pub(crate) fn record_manifest(&mut self, shard: ShardId) {
        let shard = self.shards.get_mut(&shard).expect(SHARD_INVARIANT);
        shard.wait_start_time = None;
        shard.discarded_timelines.clear();
    }

    /// Runs `update`, and accounts for the memory that it frees.
    pub(super) fn update_timeline(
        &mut self,
        id: TimelineId,
        update: impl FnOnce(&mut Timeline, &mut BufferPool),
    ) {
        let partition = self.timelines.get_partition_mut(id);
        if let Some(timeline) = partition.timelines.get_mut(&id) {
            let previous_bytes = timeline.pages.get_memory_bytes();
            update(timeline, &mut partition.pool);
            let shard = self.shards.get_mut(&timeline.shard).expect(SHARD_INVARIANT);
            self.memory
                .record_change(shard, id, previous_bytes, timeline.pages.get_memory_bytes());
        }
    }
}
