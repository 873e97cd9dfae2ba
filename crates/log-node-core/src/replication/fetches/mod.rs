//! Admission of fetches, in two self-clocking windows: a reply admits the next fetch.

#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use rustc_hash::{FxHashMap, FxHashSet};
use walbroker_core::{NodeId, TimelineId};

use crate::archive::transfers::TransferQueue;

/// Requested beyond the known lag, because the donor has advanced since.
pub(super) const FETCH_SLACK_BYTES: u64 = 16 << 10;
const MAX_URGENT_COUNT: usize = 1024;
/// With a round trip of 20 ms between busy nodes, 6,667 replicas catch up in about 1.5 s. A larger
/// window takes the processors from commits, and a smaller one leaves a second failure unprotected.
const MAX_DEFERRED_COUNT: usize = 96;
/// With their replies, these take about 1 ms of an iteration, for which every commit waits. A window that
/// started at once would also return at once.
const MAX_ITERATION_COUNT: usize = 96;

/// Urgent fetches start in order of arrival, and first those that a client waits for. Deferred ones are small, and nothing waits for them.
///
/// A message and its wake-ups cost far more than a small fetch, so deferred fetches start in cyclic
/// order of (donor, timeline). Their window travels as one message, which is read in disk order.
#[derive(Debug)]
pub(crate) struct FetchQueue {
    urgent: TransferQueue<TimelineId, TimelineId, (NodeId, u64)>,
    requested: VecDeque<TimelineId>,
    /// The bytes of the urgent fetches that each donor has not answered.
    pending_bytes: FxHashMap<NodeId, u64>,
    /// The part of all `pending_bytes` that the replicas are known to lack.
    lag_bytes: u64,
    waiting_deferred: BTreeSet<(NodeId, TimelineId)>,
    active_deferred: FxHashSet<TimelineId>,
    last_deferred: (NodeId, TimelineId),
    /// The fetches that have left a queue in this iteration of the driver.
    iteration_count: usize,
}

impl FetchQueue {
    /// The cycle starts at `node`, so that the nodes of a returning rack begin with different donors.
    pub(crate) fn new(node: NodeId, max_urgent_bytes: u64) -> Self {
        Self {
            urgent: TransferQueue::new(MAX_URGENT_COUNT, max_urgent_bytes),
            requested: VecDeque::new(),
            pending_bytes: FxHashMap::default(),
            lag_bytes: 0,
            waiting_deferred: BTreeSet::new(),
            active_deferred: FxHashSet::default(),
            last_deferred: (node, TimelineId::from(0)),
            iteration_count: 0,
        }
    }

    pub(crate) fn renew_budget(&mut self) {
        self.iteration_count = 0;
    }

    /// Returns whether further fetches wait for [`Self::renew_budget`].
    pub(crate) fn is_budget_spent(&self) -> bool {
        self.iteration_count >= MAX_ITERATION_COUNT
    }

    pub(super) fn push_urgent(&mut self, timeline: TimelineId, is_requested: bool) {
        if is_requested {
            self.requested.push_back(timeline);
        } else {
            self.urgent.waiting.push_back(timeline);
        }
    }

    /// Returns whether bulk work may add urgent fetches. Those of clients do not count, or they could
    /// keep a group unverified, which causes more of them.
    pub(crate) fn has_short_queue(&self) -> bool {
        self.urgent.waiting.len() < MAX_URGENT_COUNT / 4
    }

    /// Starts none while the fetches in flight will bring `max_lag_bytes`.
    pub(crate) fn pop_urgent(&mut self, max_lag_bytes: u64) -> Option<TimelineId> {
        if self.is_budget_spent() || self.lag_bytes >= max_lag_bytes {
            return None;
        }
        let requested = self.requested.pop_front_if(|_| self.urgent.has_capacity());
        let timeline = requested.or_else(|| self.urgent.pop_admissible())?;
        self.iteration_count += 1;
        Some(timeline)
    }

    pub(super) fn start_urgent(&mut self, donor: NodeId, timeline: TimelineId, byte_count: u64) {
        self.urgent
            .start_transfer(timeline, byte_count, (donor, byte_count));
        *self.pending_bytes.entry(donor).or_default() += byte_count;
        self.lag_bytes += byte_count.saturating_sub(FETCH_SLACK_BYTES);
    }

    pub(super) fn get_pending_bytes(&self, donor: NodeId) -> u64 {
        self.pending_bytes.get(&donor).copied().unwrap_or(0)
    }

    pub(super) fn push_deferred(&mut self, donor: NodeId, timeline: TimelineId) {
        self.waiting_deferred.insert((donor, timeline));
    }

    pub(crate) fn pop_deferred(&mut self) -> Option<TimelineId> {
        if self.active_deferred.len() >= MAX_DEFERRED_COUNT || self.is_budget_spent() {
            return None;
        }
        let mut later = self
            .waiting_deferred
            .range((Excluded(self.last_deferred), Unbounded));
        self.last_deferred = *later.next().or(self.waiting_deferred.first())?;
        self.waiting_deferred.remove(&self.last_deferred);
        self.iteration_count += 1;
        Some(self.last_deferred.1)
    }

    pub(super) fn start_deferred(&mut self, timeline: TimelineId) {
        self.active_deferred.insert(timeline);
    }

    /// Frees the window of the fetch of `timeline`, if one is in flight.
    pub(super) fn finish_fetch(&mut self, timeline: TimelineId) {
        self.active_deferred.remove(&timeline);
        if let Some((donor, byte_count)) = self.urgent.finish_transfer(&timeline) {
            *self.pending_bytes.entry(donor).or_default() -= byte_count;
            self.lag_bytes -= byte_count.saturating_sub(FETCH_SLACK_BYTES);
        }
    }
}
