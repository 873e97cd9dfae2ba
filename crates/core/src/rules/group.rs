//! How all hibernating replicas with the same members reconcile and take over at once.
//!
//! The group acts as one replica with an empty log, under the rules of [`Reconciliation`] and
//! [`PeerStateTransfer`]. A comparison with a peer wakes each replica that the peer does not hold hibernating
//! in the same state. For every replica that is left, the peer's answer would have changed nothing
//! but its status, so one answer for the group replaces them all.
//!
//! Invariant: the group's status holds for each of its replicas. The caller stores that a replica has
//! joined or left no later than the group's next status.

use super::{Acceptor, Exclusion, PeerStateTransfer, Reconciliation, UnverifiedCause};
use crate::protocol::ReplicaState;
use crate::{Generation, Lsn, Membership, NodeId, TimelineId};

/// The hash of one replica's state, or the sum of such hashes over a range of timelines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Digest(pub u128);

impl Digest {
    /// Hashes everything that a reconciliation or a state transfer copies from `state` or waits for.
    ///
    /// It omits to whom a term is promised: a copied promise names nobody, so replicas would differ
    /// forever. Nodes exchange digests, so a change of the input is a change of the protocol.
    pub fn compute(timeline: TimelineId, state: &ReplicaState) -> Self {
        let position = state.get_position();
        let consumer = state.external_consumer;
        let fields = [
            timeline.high,
            timeline.low,
            state.membership_version.0.into(),
            state.promise.term.0,
            state.writer_promise.term.0,
            state.opened_term.0,
            state.history.get_term().0,
            position.last_log_term.0,
            position.end_lsn.0,
            state.witnessed_lsn.max(position.end_lsn).0,
            state.progress.lease.epoch.0,
            consumer.map_or(0, |node| u64::from(node.0) + 1),
            consumer.map_or(0, |_| state.stream_epoch.claim),
        ];
        Self(xxhash_rust::xxh3::xxh3_128(
            fields.map(u64::to_le_bytes).as_flattened(),
        ))
    }
}

impl std::iter::Sum for Digest {
    fn sum<I: Iterator<Item = Self>>(digests: I) -> Self {
        Self(digests.fold(0, |sum, digest| sum.wrapping_add(digest.0)))
    }
}

impl std::ops::AddAssign for Digest {
    fn add_assign(&mut self, other: Self) {
        self.0 = self.0.wrapping_add(other.0);
    }
}

impl std::ops::SubAssign for Digest {
    fn sub_assign(&mut self, other: Self) {
        self.0 = self.0.wrapping_sub(other.0);
    }
}

/// What a node states for all replicas of one group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct GroupStatus {
    pub is_verified: bool,
    /// See [`ReplicaState::exclusion`].
    pub exclusion: Option<Exclusion>,
    /// See [`ReplicaState::takeover`].
    pub state_transfer: Option<Exclusion>,
}

impl GroupStatus {
    /// What a node states for a group in which it has no replica.
    pub const EMPTY: Self = Self {
        is_verified: true,
        exclusion: None,
        state_transfer: None,
    };

    /// Returns what both statuses state.
    fn intersect(self, other: Self) -> Self {
        Self {
            is_verified: self.is_verified && other.is_verified,
            exclusion: self.exclusion.filter(|_| self.exclusion == other.exclusion),
            state_transfer: self
                .state_transfer
                .filter(|_| self.state_transfer == other.state_transfer),
        }
    }

    fn to_replica_state(self, membership: &Membership) -> ReplicaState {
        let mut state = ReplicaState {
            membership_version: membership.version,
            exclusion: self.exclusion,
            takeover: self.state_transfer,
            ..ReplicaState::default()
        };
        state.progress.is_verified = self.is_verified;
        state
    }
}

/// A comparison with one peer, which can take several answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Comparison {
    /// The exclusion that this node saw at the start, unless a replica has since joined without that
    /// state transfer. Such a replica may be in a range that has already been compared.
    exclusion: Option<Exclusion>,
    /// What all of the peer's answers have stated.
    peer_status: Option<GroupStatus>,
}

/// The status that the hibernating replicas of one set of members share on one node.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ReplicaGroup {
    node: NodeId,
    membership: Membership,
    reconciliation: Option<Box<Reconciliation>>,
    state_transfer: Option<Exclusion>,
    comparisons: [Option<Comparison>; 3],
}

impl ReplicaGroup {
    /// Creates a verified group with the `state_transfer` of its first replica, or the stored one.
    pub fn new(node: NodeId, members: [NodeId; 3], state_transfer: Option<Exclusion>) -> Self {
        Self {
            node,
            membership: Membership::new(members),
            reconciliation: None,
            state_transfer,
            comparisons: [None; 3],
        }
    }

    /// Returns the members, as a membership whose version has no meaning.
    pub fn get_membership(&self) -> &Membership {
        &self.membership
    }

    /// Returns why the group is unverified. The caller stores it.
    pub fn get_unverified_cause(&self) -> Option<UnverifiedCause> {
        Some(self.reconciliation.as_ref()?.cause)
    }

    /// Returns the state transfer that every replica has completed. The caller stores it.
    pub fn get_state_transfer(&self) -> Option<Exclusion> {
        self.state_transfer
    }

    /// Marks the group unverified at a start, because the disk may be old.
    pub fn mark_unverified(&mut self, cause: UnverifiedCause) {
        let cause = Reconciliation::select_boot_cause(self.reconciliation.as_deref(), cause);
        let reconciliation = Reconciliation::new(cause, self.node, self.membership);
        self.reconciliation = Some(Box::new(reconciliation));
        self.comparisons = [None; 3];
    }

    /// Adds a verified replica that has completed `state_transfer`. The group forgets any other state transfer,
    /// so the caller adds no replica whose state transfer is due.
    pub fn add_replica(&mut self, state_transfer: Option<Exclusion>) {
        let is_missing =
            |own: &mut Exclusion| state_transfer.is_none_or(|other| !own.has_same_epoch(other));
        self.state_transfer.take_if(is_missing);
        for comparison in self.comparisons.iter_mut().flatten() {
            comparison.exclusion.take_if(is_missing);
        }
    }

    /// Returns why a replica that joined under `joined_generation` is unverified when it wakes under
    /// `disk_generation`. One that has joined since the last unverified start was verified by itself.
    pub fn find_replica_cause(
        &self,
        joined_generation: Generation,
        disk_generation: Generation,
    ) -> Option<UnverifiedCause> {
        self.get_unverified_cause()
            .filter(|_| joined_generation != disk_generation)
    }

    /// Starts a comparison with `peer`, before its first request. This node sees `exclusion`.
    pub fn start_comparison(&mut self, peer: NodeId, exclusion: Option<Exclusion>) {
        if let Some(index) = self.membership.find_index(peer) {
            self.comparisons[index] = Some(Comparison {
                exclusion,
                peer_status: None,
            });
        }
    }

    /// Abandons the comparison with `peer`, as when one of its requests may be lost.
    pub fn cancel_comparison(&mut self, peer: NodeId) {
        if let Some(index) = self.membership.find_index(peer) {
            self.comparisons[index] = None;
        }
    }

    /// Returns whether an answer with `peer_status` can match a replica. If every member's disk may be
    /// damaged, equal logs prove nothing, and each replica must find out by itself whether it has lost bytes.
    pub fn accepts_matches(&self, peer_status: GroupStatus) -> bool {
        // A group that has enough answers is unverified only for lack of a verified one.
        let reconciliation = self.reconciliation.as_ref();
        peer_status.is_verified || reconciliation.is_none_or(|state| !state.has_enough_answers())
    }

    /// Records the `status` that came with one answer of `peer`. Like an answer for one replica, it
    /// follows the peer's durable record of this node's generation.
    pub fn record_status(&mut self, peer: NodeId, status: GroupStatus) {
        if let Some(index) = self.membership.find_index(peer)
            && let Some(Comparison { peer_status, .. }) = &mut self.comparisons[index]
        {
            *peer_status = Some(peer_status.unwrap_or(status).intersect(status));
        }
    }

    /// Ends the comparison with `peer`. Each replica that has been in the group since its start has
    /// matched one of that peer's answers.
    ///
    /// `skip_member` applies the rules by which an unverified replica does without a member.
    pub fn finish_comparison(
        &mut self,
        peer: NodeId,
        skip_member: impl FnOnce(&mut Reconciliation, &ReplicaState),
    ) {
        let index = self.membership.find_index(peer);
        let Some(Comparison {
            exclusion,
            peer_status: Some(status),
        }) = index.and_then(|index| self.comparisons[index].take())
        else {
            return;
        };
        let state = status.to_replica_state(&self.membership);
        if let Some(reconciliation) = &mut self.reconciliation {
            reconciliation.record_answer(peer, &state);
            skip_member(reconciliation, &state);
        }
        // Like one replica with an empty log, a damaged disk needs a verified peer.
        self.reconciliation.take_if(|reconciliation| {
            reconciliation.has_enough_answers()
                && (reconciliation.cause != UnverifiedCause::DiskUnverified
                    || reconciliation.has_verified_answer())
        });
        if let Some(exclusion) = exclusion.filter(|_| self.reconciliation.is_none()) {
            let mut state_transfer = PeerStateTransfer::new(self.state_transfer);
            state_transfer.record_answer(self.node, exclusion, peer, &state);
            state_transfer.try_complete(&Acceptor::new(Lsn(0)));
            self.state_transfer = state_transfer.completed;
        }
    }
}
