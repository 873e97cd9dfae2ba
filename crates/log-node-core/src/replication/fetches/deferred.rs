//! The fetches of replicas whose two peers serve. Each donor has a window, which follows its slack and the receiver's.
//!
//! A replica waits in the queue of every donor that can serve it, and the first one to reach it does.
//! A message and its wake-ups cost far more than a small fetch, so one donor gets fetches until its
//! window is full. Those of one rank are in cyclic order of timelines, which is the order of its disk.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use walbroker_core::{Instant, NodeId, TimelineId};

use crate::load::admission::slack::FETCH_OVERHEAD_BYTES;

/// A donor without slack reads this much at once, or one larger fetch. Commits may wait behind it.
pub(super) const MIN_WINDOW_BYTES: u64 = 128 << 10;
/// A slower answer has waited in a queue, which a larger window would only lengthen.
const MAX_ANSWER_DELAY: Duration = Duration::from_secs(1);
/// Bounds the effect of an invalid pause. An older window says nothing about the donor.
const MAX_PAUSE: Duration = Duration::from_secs(2);

/// The order in which replicas fetch. An awaited one may be needed for a commit or an upload. A busy one
/// has a large lag, and costs its peers the most until it has caught up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FetchRank {
    /// It has just reduced its lag. Behind the others it would find a new gap, and none would finish.
    Continuing,
    AwaitedBusy,
    Awaited,
    Busy,
    Quiet,
}

const RANK_COUNT: usize = FetchRank::Quiet as usize + 1;

#[derive(Debug)]
struct DonorQueue {
    waiting: [BTreeSet<TimelineId>; RANK_COUNT],
    last_timelines: [TimelineId; RANK_COUNT],
    /// What `pending_bytes` was when the last fetch had started.
    peak_bytes: u64,
    pending_bytes: u64,
    window_bytes: u64,
    resume_time: Instant,
}

impl DonorQueue {
    fn is_ready(&self, now: Instant) -> bool {
        self.waiting.iter().any(|timelines| !timelines.is_empty())
            && self.pending_bytes < self.window_bytes
            && now >= self.resume_time
    }

    fn pop_timeline(&mut self) -> Option<TimelineId> {
        let mut ranks = self.waiting.iter_mut().zip(&mut self.last_timelines);
        ranks.find_map(|(timelines, last_timeline)| {
            let mut later = timelines.range((Excluded(*last_timeline), Unbounded));
            *last_timeline = *later.next().or(timelines.first())?;
            timelines.take(last_timeline)
        })
    }
}

#[derive(Clone, Copy, Debug)]
struct ActiveFetch {
    donor: NodeId,
    byte_count: u64,
    start_time: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct DeferredFetches {
    donors: BTreeMap<NodeId, DonorQueue>,
    /// The donor of the last [`Self::pop_fetch`].
    pub(crate) current_donor: Option<NodeId>,
    max_bytes: u64,
    active: FxHashMap<TimelineId, ActiveFetch>,
    pending_bytes: u64,
    /// The waiting replicas that are unverified, and have refused no client.
    pub(crate) bulk_timelines: FxHashSet<TimelineId>,
}

impl DeferredFetches {
    pub(super) fn new(max_bytes: u64) -> Self {
        Self {
            max_bytes,
            ..Self::default()
        }
    }

    pub(crate) fn push_fetch(&mut self, donor: NodeId, timeline: TimelineId, rank: FetchRank) {
        let queue = self.donors.entry(donor).or_insert_with(|| {
            // Donors that share timelines start far apart, and so read different parts of their disks.
            let fraction = u128::from(donor.0).wrapping_mul(0x9e37_79b9) as u32;
            DonorQueue {
                waiting: Default::default(),
                last_timelines: [(u128::from(fraction) << 96).into(); RANK_COUNT],
                peak_bytes: 0,
                pending_bytes: 0,
                window_bytes: MIN_WINDOW_BYTES,
                resume_time: Instant::ZERO,
            }
        });
        queue.waiting[rank as usize].insert(timeline);
    }

    /// Returns none while the fetches in flight will bring `max_bytes`.
    pub(super) fn pop_fetch(&mut self, now: Instant) -> Option<TimelineId> {
        if self.pending_bytes >= self.max_bytes {
            return None;
        }
        let current_donor = self
            .current_donor
            .filter(|donor| self.donors[donor].is_ready(now));
        let donor = current_donor.or_else(|| {
            let ready_donors = self.donors.iter().filter(|(_, queue)| queue.is_ready(now));
            Some(*ready_donors.min_by_key(|(_, queue)| queue.pending_bytes)?.0)
        });
        self.current_donor = donor;
        let queue = self.donors.get_mut(&donor?)?;
        if now - queue.resume_time > MAX_PAUSE {
            queue.window_bytes = MIN_WINDOW_BYTES;
        }
        queue.pop_timeline()
    }

    pub(crate) fn lacks_slack(&self, now: Instant, donor: NodeId) -> bool {
        (self.donors.get(&donor)).is_some_and(|queue| now < queue.resume_time)
    }

    /// `lag_bytes` is the part of the request that the replica is known to lack.
    pub(crate) fn start_fetch(
        &mut self,
        now: Instant,
        donor: NodeId,
        timeline: TimelineId,
        lag_bytes: u64,
    ) {
        self.finish_fetch(timeline);
        if let Some(queue) = self.donors.get_mut(&donor) {
            let byte_count = lag_bytes + FETCH_OVERHEAD_BYTES;
            queue.pending_bytes += byte_count;
            queue.peak_bytes = queue.pending_bytes;
            self.pending_bytes += byte_count;
            let fetch = ActiveFetch {
                donor,
                byte_count,
                start_time: now,
            };
            self.active.insert(timeline, fetch);
        }
    }

    /// Handles any answer of `donor`. In each round trip, its window doubles without a `pause`, and otherwise halves.
    pub(crate) fn record_answer(
        &mut self,
        now: Instant,
        donor: NodeId,
        timeline: TimelineId,
        pause: Duration,
    ) {
        let Some(queue) = self.donors.get_mut(&donor) else {
            return;
        };
        let fetch = (self.active.get(&timeline)).filter(|fetch| fetch.donor == donor);
        let answer_delay = fetch.map_or(Duration::ZERO, |fetch| now - fetch.start_time);
        // The next fetch costs the donor nothing until it is answered. Without this, every window of a
        // distant donor would end in a pause, and so stay at its minimum.
        let pause = pause.min(MAX_PAUSE).saturating_sub(answer_delay);
        queue.resume_time = now + pause;
        let Some(fetch) = fetch else {
            return;
        };
        if !pause.is_zero() || answer_delay > MAX_ANSWER_DELAY {
            let window_bytes = queue.window_bytes.saturating_sub(fetch.byte_count / 2);
            queue.window_bytes = window_bytes.max(MIN_WINDOW_BYTES);
        } else {
            // An unused window says nothing about the donor.
            let window_bytes = (queue.window_bytes + fetch.byte_count).min(2 * queue.peak_bytes);
            queue.window_bytes = window_bytes.max(queue.window_bytes);
        }
    }

    pub(super) fn finish_fetch(&mut self, timeline: TimelineId) {
        self.bulk_timelines.remove(&timeline);
        if let Some(fetch) = self.active.remove(&timeline)
            && let Some(queue) = self.donors.get_mut(&fetch.donor)
        {
            queue.pending_bytes -= fetch.byte_count;
            self.pending_bytes -= fetch.byte_count;
        }
    }
}
