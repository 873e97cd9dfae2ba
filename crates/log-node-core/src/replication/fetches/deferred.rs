//! The fetches that nothing waits for. Each donor has a window, which follows its slack and the receiver's.
//!
//! A replica waits in the queue of every donor that can serve it, and the first one to reach it does.
//! A message and its wake-ups cost far more than a small fetch, so one donor gets fetches until its
//! window is full. They are in cyclic order of timelines, which is the order of its disk.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use walbroker_core::{Instant, NodeId, TimelineId};

use crate::load::admission::slack::FETCH_OVERHEAD_BYTES;

/// A donor without slack reads this much at once, and commits may wait behind it.
pub(super) const MIN_WINDOW_BYTES: u64 = 128 << 10;
/// A slower answer has waited in a queue, which a larger window would only lengthen.
const MAX_ANSWER_DELAY: Duration = Duration::from_millis(250);
/// Bounds the effect of an invalid pause. An older window says nothing about the donor.
const MAX_PAUSE: Duration = Duration::from_secs(2);

#[derive(Debug)]
struct DonorQueue {
    /// Replicas that have just advanced. They go first, because one that has caught up needs no more fetches.
    continuing: VecDeque<TimelineId>,
    waiting: BTreeSet<TimelineId>,
    last_timeline: TimelineId,
    pending_bytes: u64,
    window_bytes: u64,
    resume_time: Instant,
}

impl DonorQueue {
    fn is_ready(&self, now: Instant) -> bool {
        !(self.continuing.is_empty() && self.waiting.is_empty())
            && self.pending_bytes < self.window_bytes
            && now >= self.resume_time
    }

    fn pop_timeline(&mut self) -> Option<TimelineId> {
        self.continuing.pop_front().or_else(|| {
            let mut later = self
                .waiting
                .range((Excluded(self.last_timeline), Unbounded));
            self.last_timeline = *later.next().or(self.waiting.first())?;
            self.waiting.take(&self.last_timeline)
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

    pub(crate) fn push_fetch(&mut self, donor: NodeId, timeline: TimelineId, is_continuing: bool) {
        let queue = self.donors.entry(donor).or_insert_with(|| {
            // Donors that share timelines start far apart, and so read different parts of their disks.
            let fraction = u128::from(donor.0).wrapping_mul(0x9e37_79b9) as u32;
            DonorQueue {
                continuing: VecDeque::new(),
                waiting: BTreeSet::new(),
                last_timeline: (u128::from(fraction) << 96).into(),
                pending_bytes: 0,
                window_bytes: MIN_WINDOW_BYTES,
                resume_time: Instant::ZERO,
            }
        });
        if is_continuing {
            queue.continuing.push_back(timeline);
        } else {
            queue.waiting.insert(timeline);
        }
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

    /// Returns the most bytes that one fetch may request from `donor`.
    pub(crate) fn get_window_bytes(&self, donor: NodeId) -> u64 {
        (self.donors.get(&donor)).map_or(MIN_WINDOW_BYTES, |queue| queue.window_bytes)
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
            self.pending_bytes += byte_count;
            let fetch = ActiveFetch {
                donor,
                byte_count,
                start_time: now,
            };
            self.active.insert(timeline, fetch);
        }
    }

    /// Handles any answer of `donor`. Its window grows while it needs no `pause`, and otherwise halves in each round trip.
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
        queue.resume_time = now + pause.min(MAX_PAUSE);
        let Some(fetch) = self
            .active
            .get(&timeline)
            .filter(|fetch| fetch.donor == donor)
        else {
            return;
        };
        if !pause.is_zero() || now - fetch.start_time > MAX_ANSWER_DELAY {
            let window_bytes = queue.window_bytes.saturating_sub(fetch.byte_count / 2);
            queue.window_bytes = window_bytes.max(MIN_WINDOW_BYTES);
        } else {
            // An unused window says nothing about the donor.
            let window_bytes = (queue.window_bytes + fetch.byte_count).min(2 * queue.pending_bytes);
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
