//! Tracks which nodes can take which replicas: their free space, and the copies that have stalled.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use walbroker_core::progress::{NodeLoad, Progress};
use walbroker_core::{Instant, NodeId, TimelineId};

use super::replacement::compute_free_bytes;
use crate::{Catalog, TimelineSpec};

/// After this long, the load of a joining node includes the bytes of a move.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(5);
/// How long all timelines prefer other nodes to one that has failed to store a copy.
const AVOIDANCE_TIMEOUT: Duration = Duration::from_mins(5);

/// Which joining nodes a plan omits. Each level includes the previous ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum JoinFilter {
    FullNodes,
    /// Nodes that are too small for the timeline, or on which its copy has stalled.
    FailedMoves,
    /// Nodes that have recently failed to store any copy.
    StalledNodes,
}

/// The size of a replica for its joining node.
#[derive(Clone, Copy, Debug)]
pub(super) struct CopySize {
    pub(super) copied_bytes: u64,
    /// The bytes that the node can neither trim nor offload.
    required_bytes: u64,
}

impl CopySize {
    /// Returns the larger size that the two `staying` members report.
    pub(super) fn new(spec: &TimelineSpec, staying: [&Progress; 2]) -> Self {
        let [first, second] = staying.map(|progress| {
            let released_lsn =
                spec.get_released_lsn(progress.page_durable_lsn, progress.commit_lsn);
            // Only the first segment that is not uploaded can be offloaded.
            let backlog_bytes = (progress.flush_lsn - progress.uploaded_lsn)
                .saturating_sub(spec.segment_size.to_bytes());
            let copied_bytes = progress.flush_lsn - progress.start_lsn;
            Self {
                copied_bytes,
                required_bytes: (progress.flush_lsn - released_lsn)
                    .max(backlog_bytes)
                    .min(copied_bytes),
            }
        });
        Self {
            copied_bytes: first.copied_bytes.max(second.copied_bytes),
            required_bytes: first.required_bytes.max(second.required_bytes),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct JoiningNodes {
    /// What each node can take. `None` if the operator judges that.
    free_bytes: Option<FxHashMap<NodeId, u64>>,
    /// The bytes of recent moves to each node, oldest first.
    reservations: VecDeque<(Instant, NodeId, u64)>,
    /// The required bytes of each timeline whose last planned move did not fit.
    refused_sizes: FxHashMap<TimelineId, u64>,
    /// The nodes on which each timeline's copy has stalled, oldest first.
    stalled_copies: BTreeMap<TimelineId, Vec<NodeId>>,
    /// When each node last failed to store a copy.
    stall_times: FxHashMap<NodeId, Instant>,
}

impl JoiningNodes {
    pub(super) fn set_loads(&mut self, loads: &BTreeMap<NodeId, NodeLoad>) {
        let entries = loads
            .iter()
            .map(|(node, load)| (*node, compute_free_bytes(load)));
        let free_bytes = self.free_bytes.insert(entries.collect());
        for (_, node, byte_count) in &self.reservations {
            free_bytes
                .entry(*node)
                .and_modify(|free| *free = free.saturating_sub(*byte_count));
        }
    }

    /// Drops old records and those of deleted timelines. Returns whether a node is no longer avoided.
    pub(super) fn expire_records(&mut self, now: Instant, catalog: &Catalog) -> bool {
        (self.reservations).retain(|(time, ..)| now - *time < RESERVATION_TIMEOUT);
        (self.refused_sizes).retain(|timeline, _| catalog.get_timeline(*timeline).is_some());
        (self.stalled_copies).retain(|timeline, _| catalog.get_timeline(*timeline).is_some());
        let avoided_count = self.stall_times.len();
        (self.stall_times).retain(|_, time| now - *time < AVOIDANCE_TIMEOUT);
        self.stall_times.len() < avoided_count
    }

    /// Returns whether the move fits. If not, it reserves nothing, and later plans know its size.
    pub(super) fn reserve_space(
        &mut self,
        now: Instant,
        timeline: TimelineId,
        node: NodeId,
        size: CopySize,
    ) -> bool {
        let Some(free_bytes) = &mut self.free_bytes else {
            return true;
        };
        let free = free_bytes.entry(node).or_default();
        if size.required_bytes >= *free {
            self.refused_sizes.insert(timeline, size.required_bytes);
            return false;
        }
        self.refused_sizes.remove(&timeline);
        let reserved_bytes = size.copied_bytes.min(*free);
        *free -= reserved_bytes;
        self.reservations.push_back((now, node, reserved_bytes));
        true
    }

    pub(super) fn record_stalled_copy(&mut self, timeline: TimelineId, node: NodeId) {
        let nodes = self.stalled_copies.entry(timeline).or_default();
        // A node repeats once every candidate has failed, so the others get another attempt too.
        if nodes.contains(&node) {
            nodes.clear();
        }
        nodes.push(node);
    }

    pub(super) fn avoid_node(&mut self, now: Instant, node: NodeId) {
        self.stall_times.insert(node, now);
    }

    pub(super) fn is_avoided(&self, node: NodeId) -> bool {
        self.stall_times.contains_key(&node)
    }

    pub(super) fn record_finished_move(&mut self, timeline: TimelineId) {
        self.stalled_copies.remove(&timeline);
    }

    pub(super) fn find_stalled_copy(&self) -> Option<(TimelineId, NodeId)> {
        let (timeline, nodes) = self.stalled_copies.first_key_value()?;
        Some((*timeline, *nodes.last()?))
    }

    /// Returns the filters that can give different plans, strictest first.
    pub(super) fn list_filters(&self) -> impl Iterator<Item = JoinFilter> {
        let has_failed_move = !self.refused_sizes.is_empty() || !self.stalled_copies.is_empty();
        let filters = [
            (!self.stall_times.is_empty()).then_some(JoinFilter::StalledNodes),
            has_failed_move.then_some(JoinFilter::FailedMoves),
            Some(JoinFilter::FullNodes),
        ];
        filters.into_iter().flatten()
    }

    pub(super) fn may_join(&self, filter: JoinFilter, timeline: TimelineId, node: NodeId) -> bool {
        let has_failed = || {
            self.is_too_large(timeline, node)
                || (self.stalled_copies.get(&timeline)).is_some_and(|nodes| nodes.contains(&node))
        };
        self.has_space(node, 0)
            && (filter < JoinFilter::FailedMoves || !has_failed())
            && (filter < JoinFilter::StalledNodes || !self.is_avoided(node))
    }

    /// Returns whether a rebalance has evened out `node` under a stricter filter. Further moves to it
    /// would rely on those to a stalled node, and the next plan would reverse them without end.
    pub(super) fn is_balanced_earlier(&self, filter: JoinFilter, node: NodeId) -> bool {
        filter < JoinFilter::StalledNodes && !self.stall_times.is_empty() && !self.is_avoided(node)
    }

    /// Returns whether `timeline` does not fit on `node`, and no expiring reservation can change that.
    pub(super) fn is_blocked_by_size(&self, timeline: TimelineId, node: NodeId) -> bool {
        self.reservations.is_empty() && self.is_too_large(timeline, node)
    }

    fn is_too_large(&self, timeline: TimelineId, node: NodeId) -> bool {
        (self.refused_sizes.get(&timeline)).is_some_and(|&bytes| !self.has_space(node, bytes))
    }

    fn has_space(&self, node: NodeId, byte_count: u64) -> bool {
        (self.free_bytes.as_ref()).is_none_or(|free| free.get(&node) > Some(&byte_count))
    }
}
