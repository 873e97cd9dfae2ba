//! When a stream replaces one of its two sources, and with which replica.
//!
//! While one source works, delivery waits for nothing, so the other is replaced within a rate limit.
//! A stream without a working source subscribes at once, in rounds. Each round gives every responsive
//! member one attempt, so no past failure excludes a replica.

use std::time::Duration;

use walbroker_core::peer_table::PeerState;
use walbroker_core::protocol::{Refusal, RequestBody};
use walbroker_core::{Backoff, Instant, Lsn, NodeId};

use super::context::Context;
use super::lease::{Lease, Role};
use super::stream::{Member, Request, Stream, StreamState};
use super::{ChangeReason, ConsumerEvent, MissingSources};

/// The delay after a first failure.
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// Between the rounds of a stream that has no source.
const ROUND_BACKOFF: Backoff = Backoff::new(RETRY_DELAY, Duration::from_millis(800));
/// Between the attempts to get a second source.
const REPAIR_BACKOFF: Backoff = Backoff::new(RETRY_DELAY, Duration::from_millis(1600));
/// Before a member replaces a source that works.
const REPLACEMENT_BACKOFF: Backoff = Backoff::new(RETRY_DELAY, Duration::from_millis(51_200));
/// A member that was replaced for lateness gets the longest delay of each backoff.
const LATE_FAILURE_COUNT: u8 = 11;

/// The rounds of subscriptions of a stream that has no working source.
#[derive(Clone, Debug, Default)]
pub(super) struct Outage {
    round_start_time: Instant,
    failed_round_count: u8,
    pub(super) last_refusal: Option<Refusal>,
}

impl Member {
    fn may_retry(&self, now: Instant, backoff: Backoff) -> bool {
        self.has_delay_passed(now, backoff, self.failure_count)
    }

    fn may_retry_read(&self, now: Instant, lsn: Lsn) -> bool {
        // The first failure, as by an election, costs only the delay of a round.
        let repetition_count = self.read_failure_count.saturating_sub(1);
        lsn != self.read_failure_lsn || self.has_delay_passed(now, ROUND_BACKOFF, repetition_count)
    }

    fn has_delay_passed(&self, now: Instant, backoff: Backoff, failure_count: u8) -> bool {
        failure_count
            .checked_sub(1)
            .is_none_or(|doublings| now - self.failure_time >= backoff.get_delay(doublings.into()))
    }
}

impl Stream {
    /// Takes the next step towards two working sources. It is idempotent.
    pub(super) fn review_sources(&mut self, context: &mut Context) {
        if self.state != StreamState::Active || self.is_hibernating() {
            return;
        }
        let is_starved = self.check_starvation(context);
        self.review_requests(context, is_starved);
        self.renew_claims(context);
        self.start_hedge_timer(context);
        if is_starved {
            self.fetch_from_standby(context);
        }
        let has_working_source = self.has_working_source(context);
        if has_working_source {
            self.outage = None;
        }
        let is_subscribing = self.iter_requests().any(|request| {
            let node = request.lease.node;
            self.find_slot(node).is_none() && context.is_responsive(node)
        });
        if is_subscribing {
            context.needs_sweep = true;
        } else if !has_working_source {
            self.continue_round(context);
        } else if self.count_hibernating_members() > 0 && !is_starved {
            // The other source is about to hibernate too.
        } else if let Some((slot, reason)) = self.find_faulty_slot(context) {
            self.repair_slot(context, slot, reason);
        } else if is_starved && !self.is_waiting_for_backlog(context) {
            let slot = self.find_worse_slot(context);
            let may_retry = |member: &Member| member.may_retry(context.now, ROUND_BACKOFF);
            if let Some(node) = self.select_member(context, may_retry) {
                self.send_request(context, node, slot, Role::Primary, ChangeReason::Lagging);
            }
        }
        context.needs_sweep |= self.wait.is_some() || self.iter_leases().any(Lease::is_behind);
    }

    /// Does the part of [`Self::review_sources`] that cannot wait for the next sweep.
    pub(super) fn review_outage(&mut self, context: &mut Context) {
        if self.outage.is_some() || !self.has_working_source(context) {
            self.review_sources(context);
        }
        self.start_hedge_timer(context);
    }

    pub(super) fn count_missing_sources(&self, context: &Context, counts: &mut MissingSources) {
        let sources = self
            .iter_leases()
            .filter(|it| context.is_responsive(it.node));
        match (
            self.state,
            sources.count() + self.count_hibernating_members(),
        ) {
            (StreamState::Active, 0) if !self.is_follower() => counts.unsourced_count += 1,
            (StreamState::Active, 0 | 1) => counts.single_source_count += 1,
            _ => {}
        }
    }

    /// Moves the source on the busier node to the third member, if that node has fewer streams. A
    /// local source stays.
    pub(super) fn balance_sources(&mut self, context: &mut Context) {
        // The nodes' loads omit read-only streams.
        let ([Some(first), Some(second)], false) = (self.leases, context.is_read_only) else {
            return;
        };
        if self.restore_local_source(context) {
            return;
        }
        let loads = [first, second].map(|lease| {
            let is_remote = !context.nodes.get_node(lease.node).is_local;
            (is_remote, context.nodes.estimate_load(lease.node))
        });
        let slot = usize::from(loads[0] < loads[1]);
        let Lease { node, role, .. } = [first, second][slot];
        let Some(target) = self.members.iter().find(|member| {
            self.is_available(context, member) && context.nodes.is_unbalanced(node, member.node)
        }) else {
            return;
        };
        context.needs_sweep = true;
        if self.may_move_source(context, target.node) {
            self.send_request(context, target.node, slot, role, ChangeReason::Balance);
        }
    }

    /// Returns whether a stream that works may subscribe to `target` now, and charges the budget if so.
    pub(super) fn may_move_source(&self, context: &mut Context, target: NodeId) -> bool {
        let may_retry = |member: &Member| {
            member.node == target && member.may_retry(context.now, REPLACEMENT_BACKOFF)
        };
        // With late heartbeats, all consumers would overcorrect and move the streams back and forth.
        context.nodes.get_jitter() < context.settings.suspicion_timeout
            && context.nodes.get_node(target).is_stable(context.now)
            && self.members.iter().any(may_retry)
            && self.iter_requests().next().is_none()
            && self.wait.is_none()
            && self.iter_leases().all(|it| context.is_responsive(it.node))
            && context.subscription_budget.take_for_balance(context.now)
    }

    /// Subscribes again to the source `node`, whose lease delivers until the new one is confirmed.
    pub(super) fn renew_lease(
        &mut self,
        context: &mut Context,
        node: NodeId,
        role: Role,
        reason: ChangeReason,
    ) {
        if let Some(slot) = self.find_slot(node)
            && self.may_renew(context, node)
        {
            self.send_request(context, node, slot, role, reason);
        }
    }

    /// Ends the lease of `node`, whose slot another member takes for `reason`.
    pub(super) fn replace_node(
        &mut self,
        context: &mut Context,
        node: NodeId,
        reason: ChangeReason,
    ) {
        self.leave_node(context, node, reason);
        if let Some(member) = self.find_member(node)
            && matches!(reason, ChangeReason::Slow | ChangeReason::Lagging)
            && context.is_responsive(node)
        {
            (member.failure_count, member.failure_time) = (LATE_FAILURE_COUNT, context.now);
        }
    }

    pub(super) fn record_failure(&mut self, context: &Context, node: NodeId) {
        if let Some(member) = self.find_member(node) {
            member.failure_count = member.failure_count.saturating_add(1);
            member.failure_time = context.now;
        }
    }

    /// Counts the refusal of the lease of `node`, if that has announced bytes beyond `lsn`.
    pub(super) fn record_read_failure(&mut self, node: NodeId) {
        let lsn = self.lsn;
        if (self.iter_leases()).any(|lease| lease.node == node && lease.commit_lsn > lsn)
            && let Some(member) = self.find_member(node)
        {
            if std::mem::replace(&mut member.read_failure_lsn, lsn) != lsn {
                member.read_failure_count = 0;
            }
            member.read_failure_count = member.read_failure_count.saturating_add(1);
        }
    }

    pub(super) fn iter_requests(&self) -> impl Iterator<Item = &Request> {
        (self.members.iter()).filter_map(|member| member.request.as_deref())
    }

    /// Returns whether a source has the missing bytes, and a third would be read no sooner.
    fn is_waiting_for_backlog(&self, context: &Context) -> bool {
        context.nodes.has_backlog() && self.find_advanced_standby().is_some()
    }

    fn may_renew(&self, context: &Context, node: NodeId) -> bool {
        self.members.iter().any(|member| {
            member.node == node
                && member.request.is_none()
                && member.may_retry(context.now, ROUND_BACKOFF)
        })
    }

    fn has_working_source(&self, context: &Context) -> bool {
        self.iter_leases().any(|lease| {
            let node = context.nodes.get_node(lease.node);
            node.is_responsive() && !node.is_draining
        })
    }

    /// Returns whether bytes that are known to be committed have not started to arrive in time.
    fn check_starvation(&mut self, context: &Context) -> bool {
        let reported_lsns = self.members.iter().map(|member| member.reported_lsn);
        let announced_lsns = self.iter_leases().map(|lease| lease.commit_lsn);
        let is_waiting = announced_lsns.chain(reported_lsns).any(|it| it > self.lsn);
        let wait = self.wait.filter(|&(lsn, _)| lsn == self.lsn);
        self.wait = is_waiting.then(|| wait.unwrap_or((self.lsn, context.now)));
        let is_queued = self.iter_leases().any(|lease| {
            lease.role == Role::Primary
                && lease.commit_lsn > self.lsn
                && context.is_responsive(lease.node)
        });
        let timeout = match is_queued {
            true => context.settings.stall_timeout,
            false => context.get_lag_timeout(),
        };
        (self.wait).is_some_and(|(_, start_time)| context.now - start_time >= timeout)
    }

    /// A confirmed request replaces a lease that is only suspected by delivering new bytes first, so a
    /// false suspicion moves only the timelines whose delivery was delayed.
    fn review_requests(&mut self, context: &mut Context, is_starved: bool) {
        for index in 0..self.members.len() {
            let Some(request) = self.members[index].request.as_deref().copied() else {
                continue;
            };
            let node = request.lease.node;
            let replaced = self.leases[request.slot].as_ref();
            if !request.is_confirmed {
                // Heartbeats do not show that the node receives this session's requests.
                if context.now - request.send_time >= context.settings.stall_timeout {
                    self.cancel_request(context, node);
                    self.record_failure(context, node);
                }
            } else if replaced.is_none_or(|lease| find_fault(context, lease).is_some())
                || request.reason == ChangeReason::Balance
            {
                self.promote_request(context, node);
            } else if !is_starved && self.has_working_source(context) {
                self.cancel_request(context, node);
            }
        }
    }

    /// A former owner's leases are about to be fenced. A former follower's keep working, so it can wait.
    fn renew_claims(&mut self, context: &mut Context) {
        for slot in 0..self.leases.len() {
            let Some(lease) = self.leases[slot].filter(|it| it.epoch.claim != self.claim) else {
                continue;
            };
            context.needs_sweep = true;
            if self.may_renew(context, lease.node)
                && context.is_responsive(lease.node)
                && (self.is_follower() || context.subscription_budget.take_for_repair(context.now))
            {
                self.send_request(context, lease.node, slot, lease.role, ChangeReason::Claim);
            }
        }
    }

    /// Returns an empty slot, or else one whose lease needs a replacement.
    fn find_faulty_slot(&self, context: &Context) -> Option<(usize, ChangeReason)> {
        let empty_slot = self.leases.iter().position(Option::is_none);
        let mut slots = self.leases.iter().flatten().enumerate();
        (empty_slot.map(|slot| (slot, self.vacancy_reasons[slot])))
            .or_else(|| slots.find_map(|(slot, lease)| Some((slot, find_fault(context, lease)?))))
    }

    fn find_worse_slot(&self, context: &Context) -> usize {
        let ranks = self.leases.each_ref().map(|lease| {
            let lease = lease.as_ref()?;
            let is_responsive = context.is_responsive(lease.node);
            let is_healthy = find_fault(context, lease).is_none();
            Some((is_responsive, is_healthy, lease.commit_lsn))
        });
        usize::from(ranks[1] < ranks[0])
    }

    /// Returns the empty slot in which `node` was the last source, or else `slot`.
    fn select_slot(&self, node: NodeId, slot: usize) -> usize {
        let is_former_slot =
            self.leases[1 - slot].is_none() && self.sources[1 - slot] == Some(node);
        if is_former_slot { 1 - slot } else { slot }
    }

    fn repair_slot(&mut self, context: &mut Context, slot: usize, reason: ChangeReason) {
        context.needs_sweep = true;
        // A slow source is better than none, so only a member without a record of lateness replaces it.
        let is_acceptable = |member: &Member| match reason {
            ChangeReason::Slow
                if self.leases[slot].is_some_and(|it| context.is_responsive(it.node)) =>
            {
                member.may_retry(context.now, REPLACEMENT_BACKOFF)
                    && !context.nodes.get_node(member.node).is_slow
            }
            _ => member.may_retry(context.now, REPAIR_BACKOFF),
        };
        // The caller paces the streams that it starts, and a second limit would leave them on one source.
        let is_starting = matches!(reason, ChangeReason::Initial | ChangeReason::Resumed);
        if let Some(node) = self.select_member(context, is_acceptable)
            && (is_starting
                || self
                    .wait
                    .is_some_and(|(_, time)| context.now - time >= context.get_lag_timeout())
                || context.subscription_budget.take_for_repair(context.now))
        {
            let has_primary = self.leases[1 - slot].is_some_and(|it| it.role == Role::Primary);
            let role = match has_primary {
                true => Role::Standby,
                false => Role::Primary,
            };
            self.send_request(context, node, slot, role, reason);
        }
    }

    fn continue_round(&mut self, context: &mut Context) {
        let now = context.now;
        context.needs_sweep = true;
        // The first selection waits for all sessions, or the first one to open would get every stream.
        let is_connecting = self.sources == [None; 2]
            && (self.members.iter())
                .any(|member| context.nodes.get_node(member.node).is_connecting);
        let outage = self.outage.get_or_insert_with(|| {
            Box::new(Outage {
                round_start_time: now,
                ..Outage::default()
            })
        });
        let start_time = outage.round_start_time;
        if is_connecting || now < start_time {
            return;
        }
        let is_untried = |member: &Member| {
            member.failure_count == 0 || member.failure_time + RETRY_DELAY <= start_time
        };
        let Some(node) = self.select_member(context, is_untried) else {
            return self.end_round(context);
        };
        let slot = self.select_slot(node, self.find_worse_slot(context));
        let reason = self.leases[slot].map_or(self.vacancy_reasons[slot], |lease| {
            find_fault(context, &lease).unwrap_or(ChangeReason::Silent)
        });
        self.send_request(context, node, slot, Role::Primary, reason);
    }

    fn end_round(&mut self, context: &mut Context) {
        let has_source = self.iter_leases().any(|it| context.is_responsive(it.node));
        let Some(outage) = &mut self.outage else {
            return;
        };
        for member in self.members.iter().filter(|_| !has_source) {
            if context.is_responsive(member.node) {
                let request = RequestBody::Recover(self.term);
                (context.links).send_request(member.node, self.timeline, request);
            }
        }
        // One failed round is normal during an election.
        if !has_source && outage.failed_round_count == 1 {
            let cause = match &outage.last_refusal {
                Some(refusal) => refusal.to_string(),
                None => "no replica responds".to_owned(),
            };
            let timeline = self.timeline;
            (context.events).push(ConsumerEvent::SourceUnavailable { timeline, cause });
        }
        let delay = ROUND_BACKOFF.get_delay(outage.failed_round_count.into());
        outage.round_start_time = context.now + delay;
        outage.failed_round_count = outage.failed_round_count.saturating_add(1);
        context.schedule_review(self.timeline, delay);
    }

    pub(super) fn is_available(&self, context: &Context, member: &Member) -> bool {
        let node = context.nodes.get_node(member.node);
        node.is_responsive()
            && !node.is_draining
            && member.request.is_none()
            && member.may_retry_read(context.now, self.lsn)
            && self.find_slot(member.node).is_none()
    }

    /// Reports may be stale, so they only rank the members. The replica itself checks its term and
    /// position on subscription.
    fn select_member(
        &self,
        context: &Context,
        is_acceptable: impl Fn(&Member) -> bool,
    ) -> Option<NodeId> {
        let compute_rank = |member: &Member| {
            let node = context.nodes.get_node(member.node);
            let nodes = &context.nodes;
            let cost = if context.is_read_only || self.sources.contains(&None) {
                nodes.compute_first_cost(self.timeline, member.node)
            } else {
                nodes.compute_failover_cost(self.timeline, member.node)
            };
            // A pause or an election ends a lease without a fault of its source.
            let is_new = !self.sources.contains(&Some(member.node));
            let defects = (
                member.is_hibernating,
                node.is_slow,
                node.is_recovering,
                member.failure_count,
            );
            ((defects, !node.is_local, is_new), cost, member.node)
        };
        (self.members.iter())
            .filter(|member| self.is_available(context, member) && is_acceptable(member))
            .map(compute_rank)
            .min_by(|left, right| left.0.cmp(&right.0).then(left.1.total_cmp(&right.1)))
            .map(|(_, _, node)| node)
    }
}

fn find_fault(context: &Context, lease: &Lease) -> Option<ChangeReason> {
    let node = context.nodes.get_node(lease.node);
    let timely_delay = context.nodes.get_timely_delay();
    if node.state == PeerState::Dead {
        Some(ChangeReason::Silent)
    } else if node.is_draining {
        Some(ChangeReason::Draining)
    } else if node.is_slow || lease.is_slow(context.now, timely_delay, context.get_lag_timeout()) {
        Some(ChangeReason::Slow)
    } else {
        None
    }
}
