//! One timeline's stream: which data it accepts. `failover` decides where the data comes from.

use super::context::{Context, Lease};
use super::lag::LagProbe;
use super::{ChangeReason, Chunk, ConsumerEvent};
use crate::catalog::{ConsumerSpec, TimelineSpec};
use crate::progress::Progress;
use crate::protocol::{Refusal, StreamData};
use crate::{Instant, Lsn, Membership, MembershipVersion, NodeId, StreamEpoch, Term, TimelineId};

/// A higher counter is false, and would exhaust the counter that all timelines share. It expires.
const MAX_ADOPTED_COUNTER: u64 = 1 << 63;

/// What the consumer knows of one member.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Replica {
    pub(super) node: NodeId,
    /// From the last report or poll. `None` if there was none, or if the replica is unverified.
    pub(super) commit_lsn: Option<Lsn>,
    /// Whether the replica has had its attempt in the current round of subscriptions.
    pub(super) is_attempted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum StreamState {
    Active,
    Paused,
    Fenced,
}

#[derive(Clone, Debug)]
pub(super) struct Stream {
    pub(super) timeline: TimelineId,
    pub(super) claim: u64,
    pub(super) is_follower: bool,
    pub(super) start_time: Instant,
    pub(super) membership_version: MembershipVersion,
    pub(super) replicas: [Replica; 3],
    /// The end of the delivered bytes.
    pub(super) lsn: Lsn,
    /// The highest elected term seen in any message.
    pub(super) term: Term,
    pub(super) durable_lsn: Lsn,
    /// The only lease whose data is delivered.
    pub(super) source: Option<Lease>,
    /// A lease with a higher epoch, which replaces `source` once its stream has reached `lsn`.
    pub(super) candidate: Option<Lease>,
    pub(super) last_source_node: Option<NodeId>,
    /// The node towards whose load this stream counts, also between two subscriptions.
    pub(super) counted_node: Option<NodeId>,
    pub(super) change_reason: ChangeReason,
    pub(super) lag_probe: Option<LagProbe>,
    /// The consecutive rounds of subscriptions in which no replica became the source.
    pub(super) failed_round_count: u32,
    pub(super) next_round_time: Instant,
    pub(super) last_refusal: Option<Box<Refusal>>,
    /// The highest `commit_lsn` known at the start of the current poll interval.
    pub(super) poll_baseline_lsn: Lsn,
    pub(super) state: StreamState,
}

impl Stream {
    pub(super) fn new(now: Instant, spec: &TimelineSpec, claim: u64, lsn: Lsn, term: Term) -> Self {
        Self {
            timeline: spec.id,
            claim,
            is_follower: claim == StreamEpoch::FOLLOWER_CLAIM
                && matches!(spec.consumer, ConsumerSpec::Shard(_)),
            start_time: now,
            membership_version: spec.membership.version,
            replicas: spec.membership.members.map(|node| Replica {
                node,
                ..Replica::default()
            }),
            lsn,
            term,
            durable_lsn: Lsn(0),
            source: None,
            candidate: None,
            last_source_node: None,
            counted_node: None,
            change_reason: ChangeReason::Initial,
            lag_probe: None,
            failed_round_count: 0,
            next_round_time: now,
            last_refusal: None,
            poll_baseline_lsn: lsn,
            state: StreamState::Active,
        }
    }

    pub(super) fn get_progress(&self) -> Progress {
        Progress {
            flush_lsn: self.lsn,
            commit_lsn: self.lsn,
            page_durable_lsn: self.durable_lsn,
            term: self.term,
            ..Progress::default()
        }
    }

    pub(super) fn get_highest_commit_lsn(&self) -> Lsn {
        let reported = self
            .replicas
            .iter()
            .filter_map(|replica| replica.commit_lsn);
        reported
            .chain(self.source.map(|source| source.commit_lsn))
            .fold(self.lsn, Lsn::max)
    }

    pub(super) fn find_replica(&mut self, node: NodeId) -> Option<&mut Replica> {
        self.replicas
            .iter_mut()
            .find(|replica| replica.node == node)
    }

    pub(super) fn revoke_leases(&mut self, context: &mut Context) {
        context.revoke_lease(self.timeline, self.source.take());
        context.revoke_lease(self.timeline, self.candidate.take());
    }

    pub(super) fn set_paused(&mut self, context: &mut Context, is_paused: bool) {
        match (self.state, is_paused) {
            (StreamState::Active, true) => {
                self.state = StreamState::Paused;
                self.revoke_leases(context);
            }
            (StreamState::Paused, false) => {
                self.state = StreamState::Active;
                self.change_reason = ChangeReason::Resumed;
                self.review_source(context);
            }
            _ => {}
        }
    }

    pub(super) fn update_membership(&mut self, context: &mut Context, membership: &Membership) {
        if membership.version <= self.membership_version {
            return;
        }
        context.connect_nodes(membership.iter_nodes());
        self.membership_version = membership.version;
        self.replicas = membership.members.map(|node| {
            let known = self.find_replica(node).copied();
            Replica {
                node,
                ..known.unwrap_or_default()
            }
        });
        self.review_source(context);
    }

    /// Handles a replica's progress, from the broker or from a poll.
    pub(super) fn handle_progress(
        &mut self,
        context: &mut Context,
        node: NodeId,
        progress: &Progress,
    ) {
        let Some(replica) = self.find_replica(node) else {
            return;
        };
        replica.commit_lsn = progress.is_verified.then_some(progress.commit_lsn);
        if progress.is_verified {
            self.term = self.term.max(progress.term);
            if progress.commit_lsn > self.lsn && self.lag_probe.is_none() {
                self.restart_lag_probe(context);
            }
        }
    }

    /// Data of a revoked epoch matches neither lease and is discarded.
    pub(super) fn handle_data(&mut self, context: &mut Context, node: NodeId, message: StreamData) {
        let highest_term = self.term;
        let Some(lease) = self.find_lease(node, message.epoch) else {
            return;
        };
        let end_lsn = message.lsn + message.data.len() as u64;
        let is_committed = message.data.is_empty() || end_lsn <= message.commit_lsn;
        if message.lsn != lease.next_lsn || !is_committed {
            self.end_lease(context, message.epoch, ChangeReason::InvalidData);
            self.mark_attempted(node);
        } else if message.term < highest_term {
            self.end_lease(context, message.epoch, ChangeReason::StaleTerm);
        } else {
            lease.next_lsn = end_lsn;
            lease.commit_lsn = message.commit_lsn;
            lease.term = Some(message.term);
            self.term = message.term;
            if end_lsn > self.lsn {
                self.deliver_data(context, node, message);
            }
        }
        if self.source.is_none() || self.candidate.is_some() {
            self.review_source(context);
        }
    }

    pub(super) fn handle_refusal(
        &mut self,
        context: &mut Context,
        node: NodeId,
        epoch: StreamEpoch,
        refusal: Refusal,
    ) {
        if self.find_lease(node, epoch).is_none() {
            return;
        }
        self.end_lease(context, epoch, ChangeReason::Refused);
        self.mark_attempted(node);
        match refusal {
            Refusal::StaleEpoch(epoch) if epoch.claim > self.claim && !self.is_follower => {
                self.state = StreamState::Fenced;
                self.revoke_leases(context);
                context.events.push(ConsumerEvent::Fenced {
                    timeline: self.timeline,
                    epoch,
                });
            }
            // An earlier process used the same claim.
            Refusal::StaleEpoch(epoch) if epoch.counter < MAX_ADOPTED_COUNTER => {
                context.epoch_counter = context.epoch_counter.max(epoch.counter);
            }
            Refusal::UnknownTimeline | Refusal::Unverified => {
                self.wait_for_new_replica(context, node)
            }
            _ => {}
        }
        self.last_refusal = Some(Box::new(refusal));
        self.review_source(context);
    }

    pub(super) fn mark_attempted(&mut self, node: NodeId) {
        if let Some(replica) = self.find_replica(node) {
            replica.is_attempted = true;
        }
    }

    fn deliver_data(&mut self, context: &mut Context, source: NodeId, message: StreamData) {
        let StreamData {
            epoch,
            term,
            mut data,
            ..
        } = message;
        if self
            .candidate
            .is_some_and(|candidate| candidate.epoch == epoch)
        {
            self.promote_candidate(context);
        }
        // A lease starts at or below `self.lsn`, and repeats what its predecessor delivered since.
        bytes::Buf::advance(&mut data, (self.lsn - message.lsn) as usize);
        let lsn = self.lsn;
        self.lsn = lsn + data.len() as u64;
        context.chunks.push(Chunk {
            timeline: self.timeline,
            lsn,
            term,
            source,
            epoch,
            data,
        });
    }

    fn find_lease(&mut self, node: NodeId, epoch: StreamEpoch) -> Option<&mut Lease> {
        let mut leases = self.source.iter_mut().chain(&mut self.candidate);
        leases.find(|lease| lease.node == node && lease.epoch == epoch)
    }

    fn end_lease(&mut self, context: &mut Context, epoch: StreamEpoch, reason: ChangeReason) {
        let source = self.source.take_if(|source| source.epoch == epoch);
        if source.is_some() {
            self.change_reason = reason;
        }
        context.revoke_lease(self.timeline, source.or_else(|| self.candidate.take()));
    }
}
