//! Measures whether a server has caught up with a shard's log.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use walbroker_core::{Instant, Lsn, ShardId, TimelineId};

use super::{CheckpointView, ShardTable, Slot};

/// A timeline lags if it has not reached the commit LSN that was measured this long ago.
const LAG_TIMEOUT: Duration = Duration::from_millis(500);

/// The longest time for which an unfinished prefetch counts as lag. A large cache takes longer to fill
/// than a peer can delay its exit.
const PREFETCH_TIMEOUT: Duration = Duration::from_secs(10);

/// The time in which the log nodes announce the awake timelines of a shard that has just been loaded.
const ANNOUNCEMENT_DURATION: Duration = Duration::from_millis(200);

/// The most MiB that one timeline adds to a lag, and what one without a source adds.
pub(crate) const MAX_TIMELINE_LAG: u32 = 4096;

/// The lag of a shard with a timeline that waits for memory. Its backlog is unknown, and the wait ends
/// with a checkpoint, which a move would abandon.
pub const PAUSED_LAG: u32 = u32::MAX - 1;

/// The backlog of the lagging timelines in each loaded shard, each rounded up to MiB, plus one during the
/// first prefetch. A server has caught up if its lag is at most that of the server that it replaces, so
/// a timeline that no server can stream blocks nothing.
pub type ShardLags = BTreeMap<ShardId, u32>;

#[derive(Clone, Copy, Debug)]
struct Target {
    /// `None` stands for the first commit LSN that a source sends.
    lsn: Option<Lsn>,
    deadline: Instant,
    /// What the timeline adds to its shard's lag after `deadline`.
    backlog_mib: u32,
}

#[derive(Debug, Default)]
pub(super) struct LagTracker {
    /// When the shard was first measured. The targets of that measurement are overdue at once.
    start_time: Option<Instant>,
    targets: FxHashMap<TimelineId, Target>,
}

impl<V: CheckpointView> ShardTable<V> {
    /// `backlog` is [`walbroker_client_core::consumer::Consumer::iter_backlog`]. `unwatched_node_count`
    /// is the number of log nodes that cannot announce waking timelines. `is_overloaded` is
    /// [`walbroker_client_core::consumer::Consumer::has_backlog`].
    pub fn measure_lags(
        &mut self,
        now: Instant,
        backlog: impl Iterator<Item = (TimelineId, Option<Lsn>)>,
        unwatched_node_count: usize,
        is_overloaded: bool,
    ) -> ShardLags {
        // A probe can precede the first tick after a pause, when the streams still appear to be current.
        self.now = now;
        self.detect_pause();
        let mut targets = BTreeMap::<_, FxHashMap<_, _>>::new();
        for (timeline, commit_lsn) in backlog {
            let Some((shard, applied_lsn)) = self.replay.find_progress(timeline) else {
                continue;
            };
            let slot = self.slots.get(&shard);
            let Some(Slot { lag: tracker, .. }) = slot.filter(|slot| slot.suspension.is_none())
            else {
                continue;
            };
            let (lsn, deadline) = match tracker.targets.get(&timeline) {
                Some(target) if target.lsn.is_none_or(|lsn| applied_lsn < lsn) => {
                    (target.lsn.or(commit_lsn), target.deadline)
                }
                _ => (
                    commit_lsn,
                    tracker.start_time.map_or(now, |_| now + LAG_TIMEOUT),
                ),
            };
            let backlog_bytes =
                commit_lsn.map_or(u64::MAX, |lsn| lsn.0.saturating_sub(applied_lsn.0));
            let backlog_mib = backlog_bytes
                .div_ceil(1 << 20)
                .clamp(1, MAX_TIMELINE_LAG.into()) as u32;
            targets.entry(shard).or_default().insert(
                timeline,
                Target {
                    lsn,
                    deadline,
                    backlog_mib,
                },
            );
        }
        let mut lags = ShardLags::new();
        for (&shard, slot) in &mut self.slots {
            let is_announced =
                (slot.watch_time).is_none_or(|time| now - time >= ANNOUNCEMENT_DURATION);
            if slot.view.is_some() && slot.suspension.is_none() && is_announced {
                // Every commit reaches two nodes, so one silent node hides no timeline.
                let unwatched_count = unwatched_node_count.saturating_sub(1) as u32;
                // The answers to an overloaded owner's subscriptions are in its own sockets. A higher lag
                // would move the shard, and with it the overload, as if it had no source. Silent nodes have sent none.
                let may_have_answers = is_overloaded && unwatched_count == 0;
                let max_lag = match may_have_answers && slot.get_claim().is_some() {
                    true => MAX_TIMELINE_LAG - 1,
                    false => u32::MAX,
                };
                let tracker = &mut slot.lag;
                tracker.targets = targets.remove(&shard).unwrap_or_default();
                if slot.waking_timelines.is_empty() {
                    slot.rebuild.record_backlog(tracker.targets.keys().copied());
                }
                let age = now - *tracker.start_time.get_or_insert(now);
                let is_prefetching = !slot.is_prefetched && age < PREFETCH_TIMEOUT;
                let overdue = tracker
                    .targets
                    .values()
                    .filter(|target| target.deadline <= now);
                let backlogs = (overdue.map(|target| target.backlog_mib))
                    .chain([unwatched_count.saturating_mul(MAX_TIMELINE_LAG)]);
                let lag = match self.replay.has_paused_timeline(shard) {
                    true => PAUSED_LAG,
                    false => max_lag.min(backlogs.fold(is_prefetching.into(), u32::saturating_add)),
                };
                lags.insert(shard, lag);
            }
        }
        lags
    }

    /// Records that the cache has the pages of `shard`, as far as they fit.
    pub fn handle_prefetch(&mut self, shard: ShardId) {
        if let Some(slot) = self.slots.get_mut(&shard) {
            slot.is_prefetched = true;
        }
    }
}
