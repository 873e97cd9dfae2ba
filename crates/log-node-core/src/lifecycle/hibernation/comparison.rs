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

use super::record_map::RecordMap;
use super::table::{Group, GroupKey};
use crate::context::Context;
use crate::disk_queue::Output;
use crate::replica::Replica;
use crate::replication::state_transfer::skip_absent_member;
use crate::{LogNode, SessionId};

/// Far above the time for which a comparison keeps replicas awake, or those would wake each other
/// without end.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(10);
/// Applies while the group is unverified or its state transfer is due.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// A peer discards the requests of a superseded session without an answer.
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// A restart loses the ranges that are done, so a slow peer must not cause one.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// A thousand differences among 667,000 replicas take about 20,000 requests, and so 160 round trips. The
/// answers to a whole window delay commits by about 1 ms.
const MAX_REQUEST_COUNT: usize = 128;
/// A wiped disk differs in every replica. This rate takes about a fifth of the event loop.
const MAX_WAKE_UPS_PER_SECOND: f64 = 20_000.0;
/// Limits the time for which they delay a commit.
const WAKE_UP_BURST_DURATION: Duration = Duration::from_millis(10);

#[derive(Debug)]
struct ActiveComparison {
    id: u64,
    pending_ranges: Vec<KeyRange>,
    request_count: usize,
    /// The part of `request_count` whose answers wait for the node's budget.
    waiting_count: usize,
    timeout: Duration,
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

    fn start_due_comparisons(&mut self, context: &mut Context, records: &RecordMap) {
        let status = self.build_status(context);
        let due_state_transfer = status
            .exclusion
            .filter(|_| status.exclusion != status.state_transfer);
        for index in 0..self.comparisons.len() {
            let comparison = &mut self.comparisons[index];
            let peer = comparison.peer;
            let is_due = comparison.last_time.is_none_or(|time| {
                if let Some(active) = &comparison.active {
                    active.waiting_count == 0 && context.now - time >= active.timeout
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
                    waiting_count: 0,
                    timeout: FIRST_ANSWER_TIMEOUT,
                });
                self.status.start_comparison(peer, status.exclusion);
                self.send_requests(context, records, index);
            }
        }
    }

    fn send_requests(&mut self, context: &mut Context, records: &RecordMap, index: usize) {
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
                digest: self.tree.compute_digest(records, range),
            }));
            let links = context.writer.links_mut();
            links.send_request(*peer, TimelineId::default(), request);
        }
    }

    /// Returns the comparison that `answer` of `peer` continues, unless that has ended.
    fn find_comparison(
        &mut self,
        peer: NodeId,
        answer: &RangeCompared,
    ) -> Option<&mut ActiveComparison> {
        let index = self.find_comparison_index(peer)?;
        let active = self.comparisons[index].active.as_mut();
        active.filter(|active| active.id == answer.target.comparison_id)
    }

    /// Returns the ranges that `answer` leaves to compare, and the timelines that it does not match.
    fn resolve_answer(
        &self,
        records: &RecordMap,
        answer: &RangeCompared,
    ) -> (Vec<KeyRange>, Vec<TimelineId>) {
        let no_match = RangeDifference::Digests(Vec::new());
        let difference = if self.status.accepts_matches(answer.status) {
            &answer.difference
        } else {
            &no_match
        };
        self.tree
            .resolve_difference(records, answer.target.range, difference)
    }

    /// Counts the answer of `peer`, which has `status`, and requests the next ranges.
    fn record_answer(
        &mut self,
        context: &mut Context,
        records: &RecordMap,
        peer: NodeId,
        status: GroupStatus,
        parts: Vec<KeyRange>,
    ) {
        if let Some(index) = self.find_comparison_index(peer)
            && let PeerComparison {
                active: Some(active),
                last_time,
                ..
            } = &mut self.comparisons[index]
        {
            active.request_count = active.request_count.saturating_sub(1);
            active.pending_ranges.extend(parts);
            active.timeout = ANSWER_TIMEOUT;
            *last_time = Some(context.now);
            self.status.record_status(peer, status);
            self.send_requests(context, records, index);
        }
    }

    /// Abandons the comparison with `peer`. The next one is due at once, unless it has a `last_time`.
    fn cancel_comparison(&mut self, peer: NodeId, last_time: Option<Instant>) {
        if let Some(index) = self.find_comparison_index(peer) {
            let comparison = &mut self.comparisons[index];
            (comparison.last_time, comparison.active) = (last_time, None);
            self.status.cancel_comparison(peer);
        }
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
                group.start_due_comparisons(&mut self.context, &self.hibernating.records);
            }
        }
    }

    /// Requests are lost with their session, and the peer may have changed while there was none.
    pub(crate) fn restart_group_comparisons(&mut self, peer: NodeId) {
        for group in self.hibernating.groups.values_mut() {
            group.cancel_comparison(peer, None);
        }
    }

    pub(crate) fn handle_compare_range(&mut self, session: SessionId, request: &CompareRange) {
        let (context, target) = (&mut self.context, request.target);
        let (status, difference) = match self.hibernating.groups.get(&target.members) {
            Some(group) => (
                group.build_status(context),
                group
                    .tree
                    .find_difference(&self.hibernating.records, target.range, request.digest),
            ),
            None => (GroupStatus::EMPTY, RangeDifference::Digests(Vec::new())),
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

    pub(crate) fn handle_range_compared(&mut self, peer: NodeId, answer: RangeCompared) {
        self.apply_answer(peer, answer, false);
    }

    /// Applies the answers that wake replicas, as far as the rate and the fetches in flight permit. The
    /// delay is as safe as one of the network.
    pub(crate) fn apply_waiting_answers(&mut self) {
        while !self.hibernating.waiting_answers.is_empty()
            && self.context.fetches.has_short_queue()
            && self.hibernating.wake_up_budget.refill_tokens(
                self.context.now,
                MAX_WAKE_UPS_PER_SECOND,
                WAKE_UP_BURST_DURATION,
            ) > 0.0
            && let Some((peer, answer)) = self.hibernating.waiting_answers.pop_front()
        {
            self.apply_answer(peer, answer, true);
        }
    }

    fn apply_answer(&mut self, peer: NodeId, answer: RangeCompared, has_waited: bool) {
        let (context, table, key) = (
            &mut self.context,
            &mut self.hibernating,
            answer.target.members,
        );
        let Some(group) = table.groups.get_mut(&key) else {
            return;
        };
        if group.find_comparison(peer, &answer).is_none() {
            return;
        }
        // An unverified peer can supply nothing to a verified group, and finds the differences itself.
        let is_verified = group.status.get_unverified_cause().is_none();
        if context.is_excluded() || (is_verified && !answer.status.is_verified) {
            return group.cancel_comparison(peer, Some(context.now));
        }
        let (parts, unmatched_timelines) = group.resolve_answer(&table.records, &answer);
        if let Some(active) = group.find_comparison(peer, &answer) {
            if has_waited {
                active.waiting_count -= 1;
            } else if !unmatched_timelines.is_empty() {
                active.waiting_count += 1;
                return table.waiting_answers.push_back((peer, answer));
            }
        }
        group.record_answer(context, &table.records, peer, answer.status, parts);
        let wake_up_count = unmatched_timelines.len() as f64;
        table.wake_up_budget.take_tokens(wake_up_count);
        for timeline in unmatched_timelines {
            mark_branch("comparison_woke_replica", true);
            self.wake_replica(timeline);
            self.update_replica(timeline, Replica::request_peer_promises);
        }
        if let Some(group) = self.hibernating.groups.get_mut(&key) {
            group.finish_comparison(&mut self.context, peer);
        }
    }
}
