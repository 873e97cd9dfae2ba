//! Admission of fetches, in two self-clocking windows: a reply admits the next fetch.

mod deferred;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use walbroker_core::{Instant, NodeId, TimelineId};

use self::deferred::DeferredFetches;
pub(super) use self::deferred::FetchRank;
use crate::archive::transfers::TransferQueue;

/// Requested beyond the known lag, because the donor has advanced since.
pub(super) const FETCH_SLACK_BYTES: u64 = 16 << 10;
const MAX_URGENT_COUNT: usize = 1024;
/// Bounds the memory of the replicas that a comparison has woken, and that wait for slack.
const MAX_BULK_COUNT: usize = 16_384;
/// With their replies, these take about 1 ms of an iteration, for which every commit waits. A window that
/// started at once would also return at once.
const MAX_ITERATION_COUNT: usize = 96;

/// Urgent fetches start in order of arrival, and first those that a client waits for.
#[derive(Debug)]
pub(crate) struct FetchQueue {
    urgent: TransferQueue<TimelineId, TimelineId, (NodeId, u64)>,
    requested: VecDeque<TimelineId>,
    continuing: VecDeque<TimelineId>,
    /// The bytes of the urgent fetches that each donor has not answered.
    pending_bytes: FxHashMap<NodeId, u64>,
    /// The part of all `pending_bytes` that the replicas are known to lack.
    lag_bytes: u64,
    pub(crate) deferred: DeferredFetches,
    /// The fetches that have left a queue in this iteration of the driver.
    iteration_count: usize,
}

impl FetchQueue {
    /// `max_bytes` limits the requests in flight of each priority.
    pub(crate) fn new(max_bytes: u64) -> Self {
        Self {
            urgent: TransferQueue::new(MAX_URGENT_COUNT, max_bytes),
            requested: VecDeque::new(),
            continuing: VecDeque::new(),
            pending_bytes: FxHashMap::default(),
            lag_bytes: 0,
            deferred: DeferredFetches::new(max_bytes),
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
        self.deferred.bulk_timelines.remove(&timeline);
        if is_requested {
            self.requested.push_back(timeline);
        } else {
            self.urgent.waiting.push_back(timeline);
        }
    }

    /// Queues the next fetch of a replica that has just advanced, before all that have not.
    pub(super) fn push_continuing(&mut self, timeline: TimelineId) {
        self.continuing.push_back(timeline);
    }

    /// Returns whether bulk work may add fetches. Those of clients do not count, or they could
    /// keep a group unverified, which causes more of them.
    pub(crate) fn has_short_queue(&self) -> bool {
        self.urgent.waiting.len() < MAX_URGENT_COUNT / 4
            && self.deferred.bulk_timelines.len() < MAX_BULK_COUNT
    }

    /// Starts none while the fetches in flight will bring `max_lag_bytes`.
    pub(crate) fn pop_urgent(&mut self, max_lag_bytes: u64) -> Option<TimelineId> {
        if self.is_budget_spent() || self.lag_bytes >= max_lag_bytes {
            return None;
        }
        let timeline = [&mut self.continuing, &mut self.requested]
            .into_iter()
            .find_map(|queue| queue.pop_front_if(|_| self.urgent.has_capacity()))
            .or_else(|| self.urgent.pop_admissible())?;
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

    pub(crate) fn pop_deferred(&mut self, now: Instant) -> Option<TimelineId> {
        if self.is_budget_spent() {
            return None;
        }
        let timeline = self.deferred.pop_fetch(now)?;
        self.iteration_count += 1;
        Some(timeline)
    }

    /// Frees the window of the fetch of `timeline`, if one is in flight.
    pub(super) fn finish_fetch(&mut self, timeline: TimelineId) {
        self.deferred.finish_fetch(timeline);
        if let Some((donor, byte_count)) = self.urgent.finish_transfer(&timeline) {
            *self.pending_bytes.entry(donor).or_default() -= byte_count;
            self.lag_bytes -= byte_count.saturating_sub(FETCH_SLACK_BYTES);
        }
    }
}
