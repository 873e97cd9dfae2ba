//! One timeline's stream: which data it accepts. `failover` decides where the data comes from.
//!
//! A stream has two slots, each with at most one lease. A [`Request`] becomes the lease of its slot
//! only after its replica has confirmed it, so a refused subscription never interrupts delivery.

use walbroker_catalog::{ConsumerSpec, TimelineSpec};
use walbroker_core::prefetch::prefetch_address;
use walbroker_core::progress::Progress;
use walbroker_core::protocol::{Refusal, StreamData};
use walbroker_core::{
    Instant, Lsn, Membership, MembershipVersion, NodeId, StreamEpoch, Term, TimelineId,
};

use super::context::Context;
use super::failover::Outage;
use super::lease::{Lease, Role};
use super::{ChangeReason, Chunk, ConsumerEvent, build_consumer_progress};

/// A higher counter is false, and would exhaust the counter that all timelines share. It expires.
const MAX_ADOPTED_COUNTER: u64 = 1 << 63;

/// A subscription that is not yet the lease of its slot. It needs no timeout: the replica answers
/// it, or the session ends.
#[derive(Clone, Copy, Debug)]
pub(super) struct Request {
    pub(super) lease: Lease,
    pub(super) slot: usize,
    pub(super) reason: ChangeReason,
    pub(super) is_confirmed: bool,
    pub(super) send_time: Instant,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Member {
    pub(super) node: NodeId,
    /// The retry delay doubles with each failure since the member last confirmed a subscription.
    pub(super) failure_count: u8,
    pub(super) failure_time: Instant,
    /// How many of its leases in a row a refusal has ended before the announced byte at
    /// `read_failure_lsn`. A replica confirms a subscription before it reads, so that resets nothing.
    pub(super) read_failure_count: u8,
    pub(super) read_failure_lsn: Lsn,
    /// The `commit_lsn` of the last report, or zero if the replica was unverified.
    pub(super) reported_lsn: Lsn,
    pub(super) request: Option<Box<Request>>,
    /// The replica has ended its lease by hibernating, and nothing has shown activity since.
    pub(super) is_hibernating: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum StreamState {
    Active,
    Paused,
    Fenced,
}

/// The fields that every record needs come first, and fill three cache lines.
#[derive(Clone, Debug)]
#[repr(C, align(64))]
pub(super) struct Stream {
    pub(super) timeline: TimelineId,
    /// The end of the delivered bytes.
    pub(super) lsn: Lsn,
    /// The highest elected term seen in any message.
    pub(super) term: Term,
    /// Only their data is delivered. They are on different nodes.
    pub(super) leases: [Option<Lease>; 2],
    /// What the running hedge timer waits for.
    pub(super) hedge_lsn: Option<Lsn>,
    /// The end of the bytes that the standby was last asked to resend.
    pub(super) resend_lsn: Lsn,
    pub(super) claim: u64,
    /// That of the running timer in [`Context::recent_timers`].
    pub(super) hedge_timer_number: u32,
    pub(super) has_unpublished_progress: bool,
    pub(super) state: StreamState,
    /// Whether the claim [`StreamEpoch::FOLLOWER_CLAIM`] takes no lease.
    pub(super) may_follow: bool,
    /// Why each slot has no lease.
    pub(super) vacancy_reasons: [ChangeReason; 2],
    pub(super) membership_version: MembershipVersion,
    pub(super) members: [Member; 3],
    /// The node of each slot's last lease.
    pub(super) sources: [Option<NodeId>; 2],
    /// The state that the caller has asked for, to which a fenced stream returns under a new claim.
    pub(super) requested_state: StreamState,
    pub(super) durable_lsn: Lsn,
    /// A position at which committed bytes were missing, and since when.
    pub(super) wait: Option<(Lsn, Instant)>,
    pub(super) outage: Option<Box<Outage>>,
}

const RECORD_LINE_COUNT: usize = 3;
const _: () =
    assert!(std::mem::offset_of!(Stream, state) < RECORD_LINE_COUNT * align_of::<Stream>());

impl Stream {
    /// Starts loading the fields that every record needs.
    pub(super) fn prefetch_record_fields(&self) {
        for line_index in 0..RECORD_LINE_COUNT {
            let offset = line_index * align_of::<Self>();
            prefetch_address(std::ptr::from_ref(self).wrapping_byte_add(offset));
        }
    }

    pub(super) fn new(spec: &TimelineSpec, claim: u64, lsn: Lsn, term: Term) -> Self {
        Self {
            timeline: spec.id,
            lsn,
            term,
            leases: [None; 2],
            hedge_lsn: None,
            hedge_timer_number: 0,
            has_unpublished_progress: false,
            state: StreamState::Active,
            may_follow: matches!(spec.consumer, ConsumerSpec::Shard(_)),
            vacancy_reasons: [ChangeReason::Initial; 2],
            membership_version: spec.membership.version,
            members: spec.membership.members.map(|node| Member {
                node,
                ..Member::default()
            }),
            sources: [None; 2],
            claim,
            requested_state: StreamState::Active,
            durable_lsn: Lsn(0),
            resend_lsn: Lsn(0),
            wait: None,
            outage: None,
        }
    }

    pub(super) fn is_follower(&self) -> bool {
        self.may_follow && self.claim == StreamEpoch::FOLLOWER_CLAIM
    }

    /// Returns whether `durable_lsn` permits the replicas to trim.
    pub(super) fn may_release(&self) -> bool {
        !self.is_follower() && self.state != StreamState::Fenced
    }

    pub(super) fn get_progress(&self) -> Progress {
        build_consumer_progress(self.lsn, self.term, self.durable_lsn)
    }

    pub(super) fn iter_leases(&self) -> impl Iterator<Item = &Lease> {
        self.leases.iter().flatten()
    }

    pub(super) fn find_slot(&self, node: NodeId) -> Option<usize> {
        (self.leases.iter()).position(|lease| lease.as_ref().is_some_and(|it| it.node == node))
    }

    pub(super) fn find_member(&mut self, node: NodeId) -> Option<&mut Member> {
        self.members.iter_mut().find(|member| member.node == node)
    }

    pub(super) fn set_state(&mut self, context: &mut Context, state: StreamState) {
        if self.state == state || self.state == StreamState::Fenced {
            return;
        }
        (self.state, self.wait, self.outage) = (state, None, None);
        for node in self.members.each_ref().map(|member| member.node) {
            self.leave_node(context, node, ChangeReason::Resumed);
        }
        self.review_sources(context);
    }

    pub(super) fn fence_stream(&mut self, context: &mut Context, epoch: StreamEpoch) {
        if self.state != StreamState::Fenced {
            self.set_state(context, StreamState::Fenced);
            let timeline = self.timeline;
            (context.events).push(ConsumerEvent::Fenced { timeline, epoch });
        }
    }

    pub(super) fn update_membership(&mut self, context: &mut Context, membership: &Membership) {
        if membership.version <= self.membership_version {
            return;
        }
        self.membership_version = membership.version;
        for node in self.members.each_ref().map(|member| member.node) {
            if !membership.members.contains(&node) {
                self.leave_node(context, node, ChangeReason::Membership);
            }
            context.remove_member(node);
        }
        self.members = membership.members.map(|node| {
            context.add_member(node);
            let known = self.find_member(node).cloned();
            Member {
                node,
                is_hibernating: false,
                ..known.unwrap_or_default()
            }
        });
        self.review_sources(context);
    }

    /// Handles a replica's report from the broker.
    pub(super) fn handle_progress(
        &mut self,
        context: &mut Context,
        node: NodeId,
        progress: &Progress,
    ) {
        let Some(member) = self.find_member(node) else {
            return;
        };
        if !progress.is_verified {
            member.reported_lsn = Lsn(0);
            return;
        }
        member.reported_lsn = progress.commit_lsn;
        self.term = self.term.max(progress.term);
        if progress.commit_lsn > self.lsn && self.wait.is_none_or(|(lsn, _)| lsn < self.lsn) {
            self.wait = Some((self.lsn, context.now));
            context.schedule_review(self.timeline, context.get_lag_timeout());
            self.end_hibernation(context);
        }
    }

    /// Data of a revoked epoch matches no lease and no request, and is discarded.
    pub(super) fn handle_data(&mut self, context: &mut Context, node: NodeId, message: StreamData) {
        let is_addressed = |lease: &Lease| lease.node == node && lease.epoch == message.epoch;
        let slot = (self.leases.iter()).position(|it| it.as_ref().is_some_and(is_addressed));
        let (lsn, term) = (self.lsn, self.term);
        let known_lsn = (self.iter_leases()).fold(lsn, |known, lease| known.max(lease.commit_lsn));
        let lease = match slot {
            Some(slot) => self.leases[slot].as_mut(),
            None => self.find_request(node).map(|request| &mut request.lease),
        };
        let Some(lease) = lease.filter(|lease| is_addressed(lease)) else {
            return;
        };
        if !lease.is_valid_message(&message, context.is_read_only) {
            self.leave_node(context, node, ChangeReason::InvalidData);
            self.record_failure(context, node);
            return self.review_sources(context);
        }
        // After an election the slower copy still brings duplicates of the old term.
        if message.term < term && (message.commit_lsn > lsn || slot.is_none()) {
            self.leave_node(context, node, ChangeReason::StaleTerm);
            return self.review_sources(context);
        }
        let meter = &mut context.catch_up_meter;
        let byte_count = match slot {
            Some(_) => &mut meter.committed_bytes,
            None => &mut meter.consumed_bytes,
        };
        *byte_count = byte_count.saturating_add(message.commit_lsn - known_lsn);
        lease.record_message(context.now, &message, &mut context.arrivals);
        // Only a read-only primary passes `lsn` without its bytes. The subscriber reads them.
        let is_skip = lease.role == Role::Primary && message.lsn > lsn;
        if lease.role == Role::Primary && !message.data.is_empty() {
            self.charge_duplicate(context, node, &message);
        }
        self.term = term.max(message.term);
        // A standby's bytes after a notice can start above `lsn`. They only announce a commit.
        let has_new_bytes =
            is_skip || (message.lsn..message.lsn + message.data.len() as u64).contains(&lsn);
        let is_request = slot.is_none();
        let slot = slot.or_else(|| self.confirm_request(context, node, has_new_bytes));
        if let Some(slot) = slot.filter(|_| has_new_bytes) {
            self.deliver_data(context, slot, node, message);
            if self.leases[1 - slot].is_none() {
                self.end_hibernation(context);
            }
        }
        if is_request {
            self.review_sources(context);
        }
        if self.iter_leases().any(|lease| lease.commit_lsn > self.lsn) {
            self.continue_resending(context);
            self.start_hedge_timer(context);
        }
    }

    pub(super) fn handle_refusal(
        &mut self,
        context: &mut Context,
        node: NodeId,
        epoch: StreamEpoch,
        refusal: Refusal,
    ) {
        let is_refused = |lease: &Lease| lease.node == node && lease.epoch == epoch;
        if refusal == Refusal::Hibernating {
            let lease = self.iter_leases().find(|lease| is_refused(lease)).copied();
            let request = self.find_request(node).map(|request| request.lease);
            if let Some(lease) = lease.or(request.filter(is_refused)) {
                self.handle_hibernation(context, node, lease.commit_lsn <= self.lsn);
            }
            return;
        }
        let mut is_replaced = false;
        if (self.find_request(node)).is_some_and(|request| is_refused(&request.lease)) {
            self.cancel_request(context, node);
        } else if self.iter_leases().any(is_refused) {
            self.record_read_failure(node);
            // Only a later subscription, and so another process, ends a lease with `StaleEpoch`.
            is_replaced = !self.may_follow;
            self.end_lease(context, node, ChangeReason::Refused);
        } else {
            return;
        }
        self.record_failure(context, node);
        match refusal {
            Refusal::StaleEpoch(_) if self.is_follower() => {}
            Refusal::StaleEpoch(epoch) if epoch.claim > self.claim || is_replaced => {
                return self.fence_stream(context, epoch);
            }
            // An earlier process used the same claim.
            Refusal::StaleEpoch(epoch) if epoch.counter < MAX_ADOPTED_COUNTER => {
                context.epoch_counter = context.epoch_counter.max(epoch.counter);
            }
            _ => {}
        }
        if let Some(outage) = &mut self.outage {
            outage.last_refusal = Some(refusal);
        }
        self.review_sources(context);
    }

    /// Subscribes to `node`, which has no request, for `slot`. A local node becomes a primary.
    pub(super) fn send_request(
        &mut self,
        context: &mut Context,
        node: NodeId,
        slot: usize,
        role: Role,
        reason: ChangeReason,
    ) {
        let role = if context.nodes.get_node(node).is_local {
            Role::Primary
        } else {
            role
        };
        let max_copy_rate = if self.has_local_source(context) {
            0
        } else {
            context.settings.max_copy_rate
        };
        // A replica that becomes a standby is behind, and would refuse the consumer's position.
        let lsn = self.leases[slot]
            .filter(|lease| lease.node == node && role == Role::Standby)
            .map_or(self.lsn, |lease| lease.next_lsn.min(self.lsn));
        let (timeline, position) = (self.timeline, (self.claim, lsn, self.term));
        if let Some(member) = self.find_member(node) {
            member.is_hibernating = false;
            member.request = Some(Box::new(Request {
                lease: context.send_subscription(timeline, node, role, max_copy_rate, position),
                slot,
                reason,
                is_confirmed: false,
                send_time: context.now,
            }));
        }
    }

    /// Makes the confirmed request of `node` the lease of its slot.
    pub(super) fn promote_request(&mut self, context: &mut Context, node: NodeId) -> Option<usize> {
        let member = self.find_member(node)?;
        member.failure_count = 0;
        let Request {
            lease,
            slot,
            reason,
            ..
        } = *member.request.take()?;
        // A primary that becomes the standby continues at its own position.
        let lsn = match (self.find_slot(node), lease.role) {
            (Some(_), Role::Standby) => lease.next_lsn.min(self.lsn),
            _ => self.lsn,
        };
        match self.leases[slot] {
            // The replica has already replaced this session's stream.
            Some(old) if old.node == node => context.nodes.get_node_mut(node).add_streams(-1),
            Some(old) => self.replace_node(context, old.node, reason),
            None => {}
        }
        (self.leases[slot], self.outage) = (Some(lease), None);
        // The running hedge timer may wait in the queue of the previous primary.
        (self.resend_lsn, self.hedge_lsn) = (Lsn(0), None);
        context.needs_sweep = true;
        context.events.push(ConsumerEvent::SourceChanged {
            timeline: self.timeline,
            previous: self.sources[slot].replace(node),
            source: node,
            epoch: lease.epoch,
            term: self.term,
            lsn,
            source_commit_lsn: lease.commit_lsn,
            reason,
        });
        Some(slot)
    }

    /// Ends the lease and the request of `node`.
    pub(super) fn leave_node(&mut self, context: &mut Context, node: NodeId, reason: ChangeReason) {
        self.end_lease(context, node, reason);
        self.cancel_request(context, node);
    }

    pub(super) fn cancel_request(&mut self, context: &mut Context, node: NodeId) {
        if let Some(request) = self.find_member(node).and_then(|it| it.request.take()) {
            context.revoke_lease(self.timeline, &request.lease);
        }
    }

    fn end_lease(&mut self, context: &mut Context, node: NodeId, reason: ChangeReason) {
        if let Some(slot) = self.find_slot(node)
            && let Some(lease) = self.leases[slot].take()
        {
            context.revoke_lease(self.timeline, &lease);
            self.vacancy_reasons[slot] = reason;
        }
    }

    fn find_request(&mut self, node: NodeId) -> Option<&mut Request> {
        self.find_member(node)?.request.as_deref_mut()
    }

    /// Returns the request's slot if it became that slot's lease. Otherwise the review decides.
    fn confirm_request(
        &mut self,
        context: &mut Context,
        node: NodeId,
        has_new_bytes: bool,
    ) -> Option<usize> {
        self.find_request(node)?.is_confirmed = true;
        let is_renewal = self.find_slot(node).is_some();
        (is_renewal || has_new_bytes).then(|| self.promote_request(context, node))?
    }

    /// A primary's bytes are the cost of a hedge unless the standby sent them first by itself.
    fn charge_duplicate(&self, context: &mut Context, node: NodeId, message: &StreamData) {
        if (self.iter_leases()).any(|other| other.node != node && other.role == Role::Primary) {
            let byte_count = (self.lsn - message.lsn).min(message.data.len() as u64);
            context.hedge_budget.record_duplicate(byte_count);
        }
    }

    fn deliver_data(
        &mut self,
        context: &mut Context,
        slot: usize,
        source: NodeId,
        message: StreamData,
    ) {
        let (lsn, mut data) = (self.lsn.max(message.lsn), message.data);
        bytes::Buf::advance(&mut data, (lsn - message.lsn) as usize);
        self.lsn = lsn + data.len() as u64;
        self.cancel_hedge_timer(context);
        self.has_unpublished_progress = true;
        context.needs_sweep = true;
        context.hedge_budget.record_delivery(data.len() as u64);
        let meter = &mut context.catch_up_meter;
        meter.consumed_bytes = meter.consumed_bytes.saturating_add(data.len() as u64);
        context.chunks.push(Chunk {
            timeline: self.timeline,
            lsn,
            term: message.term,
            source,
            epoch: StreamEpoch {
                claim: self.claim,
                ..message.epoch
            },
            data,
        });
        if let Ok([Some(first), Some(second)]) = self.leases.get_disjoint_mut([slot, 1 - slot]) {
            first.record_delay(Default::default(), &mut context.arrivals);
            second.set_target(context.now, self.lsn);
            if (first.role, second.role) == (Role::Primary, Role::Primary)
                && !context.nodes.get_node(second.node).is_local
            {
                let node = second.node;
                self.renew_lease(context, node, Role::Standby, ChangeReason::Role);
            }
        }
    }
}
