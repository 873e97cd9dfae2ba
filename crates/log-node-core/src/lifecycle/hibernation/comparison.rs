//! Comparing a group's digests with its two peers.
//!
//! A comparison reconciles or takes over the group, as [`walbroker_core::rules::ReplicaGroup`]
//! describes. It also repeats periodically: a hibernating replica receives no broker report, so nothing
//! else shows that a writer has reached only its peers.

use std::time::Duration;

use walbroker_core::coverage::mark_branch;
use walbroker_core::protocol::{
    CompareRange, GroupRange, KeyRange, RangeCompared, RangeDifference, ReplyBody, RequestBody,
};
use walbroker_core::rules::GroupStatus;
use walbroker_core::{Instant, NodeId, TimelineId};

use super::table::{Group, GroupKey};
use crate::context::Context;
use crate::disk_queue::Output;
use crate::replication::state_transfer::skip_absent_member;
use crate::{LogNode, SessionId};

/// Far above the time for which a comparison keeps replicas awake, or those would wake each other
/// without end.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(10);
/// Applies while the group is unverified or its state transfer is due.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// A peer discards the requests of a superseded session without an answer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// Each answer wakes a bounded number of replicas, so this bounds the wake-ups per round trip.
const MAX_REQUEST_COUNT: usize = 16;

#[derive(Debug)]
struct ActiveComparison {
    id: u64,
    pending_ranges: Vec<KeyRange>,
    request_count: usize,
}

#[derive(Debug)]
pub(super) struct PeerComparison {
    peer: NodeId,
    /// When the last comparison started or received an answer. `None` makes the next one due.
    last_time: Option<Instant>,
    active: Option<ActiveComparison>,
}

impl PeerComparison {
    pub(super) fn for_peers(context: &Context, members: GroupKey) -> [Self; 2] {
        let index = members.iter().position(|&node| node == context.node);
        [1, 2].map(|offset| Self {
            peer: members[(index.unwrap_or_default() + offset) % 3],
            last_time: Some(context.now),
            active: None,
        })
    }
}

/// Returns the number of the period that contains `time`. All groups compare with one peer together,
/// and share messages. A timer of its own would restart whenever a small group is empty for a moment,
/// so the comparisons of its peers could postpone it forever.
fn compute_period(node: NodeId, peer: NodeId, time: Instant) -> u128 {
    let hash = xxhash_rust::xxh3::xxh3_64_with_seed(&peer.0.to_le_bytes(), node.0.into());
    ((time - Instant::ZERO).as_nanos() + u128::from(hash)) / COMPARISON_INTERVAL.as_nanos()
}

impl Group {
    fn build_status(&self, context: &Context) -> GroupStatus {
        GroupStatus {
            is_verified: self.status.get_unverified_cause().is_none(),
            exclusion: context.find_exclusion(self.status.get_membership()),
            state_transfer: self
                .status
                .get_state_transfer()
                .map(|state_transfer| context.exclusion.extend_state_transfer(state_transfer)),
        }
    }

    fn start_due_comparisons(&mut self, context: &mut Context) {
        let status = self.build_status(context);
        let due_state_transfer = status
            .exclusion
            .filter(|_| status.exclusion != status.state_transfer);
        for index in 0..self.comparisons.len() {
            let comparison = &mut self.comparisons[index];
            let peer = comparison.peer;
            let is_due = comparison.last_time.is_none_or(|time| {
                if comparison.active.is_some() {
                    context.now - time >= ANSWER_TIMEOUT
                } else if !status.is_verified
                    || due_state_transfer.is_some_and(|due| due.partner == peer)
                {
                    context.now - time >= RETRY_INTERVAL
                } else {
                    compute_period(context.node, peer, time)
                        != compute_period(context.node, peer, context.now)
                }
            });
            if is_due && context.is_peer_alive(peer) {
                comparison.last_time = Some(context.now);
                comparison.active = Some(ActiveComparison {
                    id: context.allocate_id(),
                    pending_ranges: vec![KeyRange::default()],
                    request_count: 0,
                });
                self.status.start_comparison(peer, status.exclusion);
                self.send_requests(context, index);
            }
        }
    }

    fn send_requests(&mut self, context: &mut Context, index: usize) {
        let PeerComparison { peer, active, .. } = &mut self.comparisons[index];
        while let Some(active) = active
            && active.request_count < MAX_REQUEST_COUNT
            && let Some(range) = active.pending_ranges.pop()
        {
            active.request_count += 1;
            let request = RequestBody::CompareRange(Box::new(CompareRange {
                target: GroupRange {
                    members: self.status.get_membership().members,
                    comparison_id: active.id,
                    range,
                },
                digest: self.records.compute_digest(range),
            }));
            let links = context.writer.links_mut();
            links.send_request(*peer, TimelineId::default(), request);
        }
    }

    /// Returns the timelines that `peer` has not matched, unless the answer is obsolete.
    fn record_answer(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        answer: &RangeCompared,
    ) -> Option<Vec<TimelineId>> {
        let index = self.find_comparison_index(peer)?;
        let comparison = &mut self.comparisons[index];
        let active = comparison
            .active
            .as_mut()
            .filter(|active| active.id == answer.target.comparison_id)?;
        active.request_count = active.request_count.checked_sub(1)?;
        comparison.last_time = Some(context.now);
        self.status.record_status(peer, answer.status);
        let unmatched_timelines = self.records.resolve_difference(
            answer.target.range,
            &answer.difference,
            &mut active.pending_ranges,
        );
        self.send_requests(context, index);
        Some(unmatched_timelines)
    }

    /// Ends the comparison with `peer` if every range has its answer.
    fn finish_comparison(&mut self, context: &mut Context, peer: NodeId) {
        let is_complete = |active: &mut ActiveComparison| active.request_count == 0;
        let finished = self
            .find_comparison_index(peer)
            .and_then(|index| self.comparisons[index].active.take_if(is_complete));
        if finished.is_none() {
            return;
        }
        let before = self.build_status(context);
        self.update_status(context, |group, context| {
            let membership = *group.get_membership();
            group.finish_comparison(peer, |reconciliation, state| {
                let state_transfer = before.state_transfer;
                skip_absent_member(
                    reconciliation,
                    context,
                    membership,
                    state_transfer,
                    peer,
                    state,
                )
            })
        });
        let after = self.build_status(context);
        mark_branch("group_verified", after.is_verified && !before.is_verified);
        mark_branch(
            "group_taken_over",
            after.state_transfer != before.state_transfer,
        );
        mark_branch(
            "group_verified_beside_exclusion",
            after.is_verified && !before.is_verified && after.exclusion.is_some(),
        );
    }

    fn find_comparison_index(&self, peer: NodeId) -> Option<usize> {
        self.comparisons
            .iter()
            .position(|comparison| comparison.peer == peer)
    }
}

impl LogNode {
    /// An excluded node compares only once it has returned, for the same reason as it fetches only then.
    pub(crate) fn start_group_comparisons(&mut self) {
        if !self.context.is_excluded() {
            for group in self.hibernating.groups.values_mut() {
                group.start_due_comparisons(&mut self.context);
            }
        }
    }

    /// Requests are lost with their session, and the peer may have changed while there was none.
    pub(crate) fn restart_group_comparisons(&mut self, peer: NodeId) {
        for group in self.hibernating.groups.values_mut() {
            if let Some(index) = group.find_comparison_index(peer) {
                let comparison = &mut group.comparisons[index];
                (comparison.last_time, comparison.active) = (None, None);
                group.status.cancel_comparison(peer);
            }
        }
    }

    pub(crate) fn handle_compare_range(&mut self, session: SessionId, request: &CompareRange) {
        let (context, target) = (&mut self.context, request.target);
        let (status, difference) = match self.hibernating.groups.get(&target.members) {
            Some(group) => (
                group.build_status(context),
                group.records.find_difference(target.range, request.digest),
            ),
            None => (GroupStatus::default(), RangeDifference::Digests(Vec::new())),
        };
        let reply = ReplyBody::RangeCompared(Box::new(RangeCompared {
            target,
            status,
            difference,
        }));
        // A record's state was durable before the replica hibernated, and the group's status is part
        // of the node's metadata.
        let output = Output::Reply(session, TimelineId::default(), reply);
        context.emit_after(context.metadata_batch, output);
    }

    pub(crate) fn handle_range_compared(&mut self, peer: NodeId, answer: &RangeCompared) {
        let key = answer.target.members;
        let group = self.hibernating.groups.get_mut(&key);
        let Some(unmatched_timelines) = group
            .filter(|_| !self.context.is_excluded())
            .and_then(|group| group.record_answer(&mut self.context, peer, answer))
        else {
            return;
        };
        for timeline in unmatched_timelines {
            mark_branch("comparison_woke_replica", true);
            self.wake_replica(timeline);
            self.update_replica(timeline, |replica, context| {
                replica.request_peer_promises(context)
            });
        }
        if let Some(group) = self.hibernating.groups.get_mut(&key) {
            group.finish_comparison(&mut self.context, peer);
        }
    }
}
