//! How a replica with an old, empty or new log becomes verified.

use serde::{Deserialize, Serialize};

use super::{Acceptor, Exclusion};
use crate::coverage::mark_branch;
use crate::protocol::{ReplicaState, TermPromise};
use crate::{Generation, LogPosition, Lsn, Membership, NodeId, Term};

/// Why a replica may not vote, acknowledge or serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum UnverifiedCause {
    /// The disk may have lost promises or acknowledged bytes.
    DiskUnverified,
    /// The replica is joining, and has promised nothing at this membership version.
    Joining,
    /// Like `DiskUnverified`, but the disk shows no damage: it is intact unless it is an old copy.
    Rebooted,
    /// Like `Rebooted`, but the disk lacks its last write, which may have been acknowledged. It then
    /// equals an old copy.
    Torn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Answer {
    position: LogPosition,
    witnessed_lsn: Lsn,
    /// The term that the peer followed when it reported `witnessed_lsn`.
    observed_commit_term: Term,
    writer_promise: TermPromise,
    is_verified: bool,
}

/// The peers' answers to one unverified replica at one membership version.
///
/// A peer answers only after it has stored this node's generation and the membership version.
/// Every quorum that it joined before is covered by its first answer, and every later one excludes
/// the lost disk or the old membership. The first answer is therefore a fixed target, which a
/// replica reaches even while the log grows.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Reconciliation {
    pub cause: UnverifiedCause,
    node: NodeId,
    membership: Membership,
    answers: [Option<Answer>; Membership::MAX_NODE_COUNT],
    /// The one peer whose answer is not needed.
    skipped_member: Option<NodeId>,
    /// The disk has every vote of this replica that an absent member has also given.
    has_unanimous_votes: bool,
}

impl Reconciliation {
    /// Starts the reconciliation of the replica on `node`.
    pub fn new(cause: UnverifiedCause, node: NodeId, membership: Membership) -> Self {
        Self {
            cause,
            node,
            membership,
            answers: Default::default(),
            skipped_member: None,
            has_unanimous_votes: false,
        }
    }

    /// Returns the cause after a start without the marker. `stored` is the reconciliation that the
    /// disk holds, whose doubt a reboot does not remove.
    pub fn select_boot_cause(stored: Option<&Self>, cause: UnverifiedCause) -> UnverifiedCause {
        use UnverifiedCause::{DiskUnverified, Rebooted, Torn};
        match (stored.map_or(Rebooted, |stored| stored.cause), cause) {
            (Rebooted, Rebooted) => Rebooted,
            (Rebooted | Torn, Rebooted | Torn) => Torn,
            _ => DiskUnverified,
        }
    }

    /// Does without the excluded member if `state` shows that the partner has taken over from this
    /// replica. `exclusion` comes from generations that include the catalog at this node's start,
    /// so every later generation of the excluded node knows that this disk was replaced.
    ///
    /// The partner need not be verified. At most one disk is lost: if it is the partner's, this
    /// replica lacks nothing.
    pub fn record_state_transfer(
        &mut self,
        exclusion: Exclusion,
        peer: NodeId,
        state: &ReplicaState,
    ) {
        if peer == exclusion.partner && state.takeover == Some(exclusion.to_partner_view(self.node))
        {
            self.skip_member(exclusion.node, peer, state);
        }
    }

    /// Does without the excluded member if this undamaged disk has completed its `own_state_transfer`.
    /// `exclusion` comes from generations that include those of `peer` at its answer `state`.
    ///
    /// Even an old copy then postdates the replica's last quorum with that member, so it lacks only
    /// what the partner has. If the partner's disk is lost instead, this one lacks nothing.
    pub fn record_own_state_transfer(
        &mut self,
        exclusion: Exclusion,
        own_state_transfer: Option<Exclusion>,
        peer: NodeId,
        state: &ReplicaState,
    ) {
        if matches!(
            self.cause,
            UnverifiedCause::Rebooted | UnverifiedCause::Torn
        ) && peer == exclusion.partner
            && own_state_transfer == Some(exclusion)
        {
            self.has_unanimous_votes = true;
            self.skip_member(exclusion.node, peer, state);
        }
    }

    /// Does without the partner of `peer` if this replica was the excluded one, and the state transfer in
    /// `state` extends to its `disk_generation`. No earlier disk has then returned, so `peer` has
    /// everything that they did with that partner.
    pub fn record_own_exclusion(
        &mut self,
        disk_generation: Generation,
        peer: NodeId,
        state: &ReplicaState,
    ) {
        if let Some(state_transfer) = state.takeover
            && state_transfer.node == self.node
            && state_transfer.generation.get_disk_generation() == disk_generation
            && self.skipped_member.is_none()
            && [self.node, peer]
                .iter()
                .all(|node| self.membership.members.contains(node))
        {
            self.skip_member(state_transfer.partner, peer, state);
        }
    }

    fn skip_member(&mut self, skipped: NodeId, peer: NodeId, state: &ReplicaState) {
        if self.skipped_member != Some(skipped)
            && state.membership_version >= self.membership.version
            && let Some(index) = self.membership.find_index(peer)
        {
            self.skipped_member = Some(skipped);
            // An earlier answer may predate the state transfer.
            if let Some(answer) = &mut self.answers[index] {
                answer.position = state.get_position();
            }
        }
    }

    /// Does without `peer`, whose disk the operator has declared lost, unless this replica's own
    /// disk is known to be damaged. That is safe whatever `peer` does, provided that this disk is
    /// no old copy.
    pub fn skip_lost_member(&mut self, peer: NodeId) {
        if self.cause == UnverifiedCause::Rebooted {
            self.skipped_member.get_or_insert(peer);
            self.has_unanimous_votes = true;
        }
    }

    /// Records the answer of `peer`. The caller also takes over the peer's term and lease promises.
    ///
    /// A lower position replaces the peer's earlier answer, whose log may no longer exist anywhere.
    /// That is as safe as a restart, after which this answer would be the first.
    pub fn record_answer(&mut self, peer: NodeId, state: &ReplicaState) {
        let Some(index) = self
            .membership
            .find_index(peer)
            .filter(|_| state.membership_version >= self.membership.version)
        else {
            return;
        };
        let (is_verified, position) = (state.progress.is_verified, state.get_position());
        let is_first = self.answers[index].is_none();
        let answer = self.answers[index].get_or_insert(Answer {
            position,
            witnessed_lsn: Lsn(0),
            observed_commit_term: Term(0),
            writer_promise: state.writer_promise,
            is_verified,
        });
        let is_replaced = (is_verified && !answer.is_verified) || position < answer.position;
        mark_branch("reconciliation_target_lowered", position < answer.position);
        if is_replaced {
            (answer.position, answer.is_verified) = (position, is_verified);
            answer.writer_promise = state.writer_promise;
        }
        // A later election has refuted what the peer only had a writer's word for.
        let is_refuted = is_verified
            && position.last_log_term > answer.observed_commit_term
            && state.witnessed_lsn < answer.witnessed_lsn;
        if is_refuted || ((is_first || is_replaced) && state.witnessed_lsn > answer.witnessed_lsn) {
            answer.witnessed_lsn = state.witnessed_lsn;
            answer.observed_commit_term = state.history.get_term();
        }
    }

    /// Returns whether `peer` has answered.
    pub fn has_answer(&self, peer: NodeId) -> bool {
        self.get_answer(peer).is_some()
    }

    /// Returns whether a verified peer has answered.
    pub fn has_verified_answer(&self) -> bool {
        self.answers
            .iter()
            .flatten()
            .any(|answer| answer.is_verified)
    }

    /// Returns whether a peer has answered only while it was unverified itself.
    pub fn has_unverified_answer(&self) -> bool {
        self.answers
            .iter()
            .flatten()
            .any(|answer| !answer.is_verified)
    }

    /// Returns whether the replica may switch to the log of `donor`. It moves to a lower elected
    /// term only for the best log of all, which contains everything committed.
    pub fn accepts_donor(&self, acceptor: &Acceptor, donor: &ReplicaState) -> bool {
        let position = donor.get_position();
        let is_best = self.has_enough_answers() && position >= self.get_target();
        position > acceptor.get_position()
            && (donor.history.get_term() >= acceptor.history.get_term() || is_best)
    }

    /// Returns whether the log of `acceptor` ranks at least as high as every necessary answer.
    pub fn has_reached_target(&self, acceptor: &Acceptor) -> bool {
        self.has_enough_answers() && acceptor.get_position() >= self.get_target()
    }

    /// Returns whether the replica is verified: it has reached the target, and its log covers
    /// everything that the peers had seen committed.
    pub fn is_complete(&self, acceptor: &Acceptor) -> bool {
        self.has_reached_target(acceptor) && self.get_observed_commit_lsn() <= acceptor.end_lsn
    }

    /// Returns the highest LSN that the answers so far call committed.
    pub fn get_observed_commit_lsn(&self) -> Lsn {
        let answers = self.answers.iter().flatten();
        answers
            .map(|answer| answer.witnessed_lsn)
            .max()
            .unwrap_or_default()
    }

    /// Returns the promise to the last opening that may have had the votes of all members, and that
    /// the disk may lack. The caller takes it over before the replica is verified.
    ///
    /// If this disk is lost, no peer's is, so each has that promise. During a move, an unverified
    /// peer can lack it all the same.
    pub fn find_unanimous_promise(&self) -> Option<TermPromise> {
        let answers = self
            .answers
            .iter()
            .flatten()
            .filter(|_| !self.has_unanimous_votes);
        let get_term = |answer: &&Answer| answer.writer_promise.term;
        answers
            .clone()
            .filter(|answer| answer.is_verified || self.membership.replacement.is_none())
            .min_by_key(get_term)
            .or(answers.max_by_key(get_term))
            .map(|answer| answer.writer_promise)
    }

    fn get_answer(&self, peer: NodeId) -> Option<Answer> {
        self.answers[self.membership.find_index(peer)?]
    }

    /// Returns the position of the best log among the answers so far.
    pub fn get_target(&self) -> LogPosition {
        self.answers
            .iter()
            .flatten()
            .map(|answer| answer.position)
            .max()
            .unwrap_or_default()
    }

    /// Returns whether the answers cover every promise that the replica may have made. From then
    /// on it may grant upload leases, even while its log is incomplete.
    pub fn has_enough_answers(&self) -> bool {
        // A lost quorum may have had any one peer as its other member.
        if self.membership.iter_nodes().all(|peer| {
            peer == self.node || Some(peer) == self.skipped_member || self.has_answer(peer)
        }) {
            return true;
        }
        // A joining node can do without one member, which may be dead. Two verified members
        // intersect every quorum of the old set. If the node has lost a disk, it may already have
        // formed quorums of the new set, so it needs both members that stay.
        let Some(replacement) = self
            .membership
            .replacement
            .filter(|replacement| replacement.joining == self.node)
        else {
            return false;
        };
        let is_counted = |peer: &NodeId| {
            (self.cause == UnverifiedCause::Joining || *peer != replacement.leaving)
                && self
                    .get_answer(*peer)
                    .is_some_and(|answer| answer.is_verified)
        };
        self.membership
            .members
            .into_iter()
            .filter(is_counted)
            .count()
            >= 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn torn_disk_waits_for_a_lost_member_even_after_another_reboot() {
        use UnverifiedCause::{DiskUnverified, Rebooted, Torn};
        let [node, peer, lost] = [1, 2, 3].map(NodeId);
        let membership = Membership::new([node, peer, lost]);
        let state = ReplicaState {
            membership_version: membership.version,
            ..ReplicaState::default()
        };
        for (stored, found, expected) in [
            (Rebooted, Rebooted, Rebooted),
            (Rebooted, Torn, Torn),
            (Torn, Rebooted, Torn),
            (DiskUnverified, Torn, DiskUnverified),
        ] {
            let stored = Reconciliation::new(stored, node, membership);
            let cause = Reconciliation::select_boot_cause(Some(&stored), found);
            assert_eq!(cause, expected);
            let mut reconciliation = Reconciliation::new(cause, node, membership);
            reconciliation.record_answer(peer, &state);
            reconciliation.skip_lost_member(lost);
            assert_eq!(reconciliation.has_enough_answers(), cause == Rebooted);
        }
    }

    #[test]
    fn target_falls_when_its_only_holder_loses_an_uncommitted_tail() {
        let [node, holder, other] = [1, 2, 3].map(NodeId);
        for (witnessed_lsn, is_complete) in [(100, true), (150, false)] {
            let mut reconciliation = Reconciliation::new(
                UnverifiedCause::DiskUnverified,
                node,
                Membership::new([node, holder, other]),
            );
            for (peer, flush_lsn, witnessed_lsn) in [
                (holder, 200, witnessed_lsn),
                (other, 100, 100),
                (holder, 100, 100),
            ] {
                assert!(!reconciliation.is_complete(&Acceptor::new(Lsn(100))));
                let mut state = ReplicaState {
                    membership_version: reconciliation.membership.version,
                    witnessed_lsn: Lsn(witnessed_lsn),
                    ..ReplicaState::default()
                };
                state.progress.flush_lsn = Lsn(flush_lsn);
                reconciliation.record_answer(peer, &state);
            }
            assert_eq!(
                reconciliation.is_complete(&Acceptor::new(Lsn(100))),
                is_complete
            );
        }
    }

    #[test]
    fn false_claim_ends_when_its_peer_follows_a_term_that_the_other_already_had() {
        let [node, misled, other] = [1, 2, 3].map(NodeId);
        let membership = Membership::new([node, misled, other]);
        let mut reconciliation = Reconciliation::new(UnverifiedCause::Rebooted, node, membership);
        for (peer, term, is_verified, witnessed_lsn, expected_lsn) in [
            (misled, 1, true, 900, 900),
            (other, 2, true, 100, 900),
            (misled, 1, true, 100, 900),
            (misled, 2, false, 100, 900),
            (misled, 2, true, 100, 100),
        ] {
            let mut state = ReplicaState {
                membership_version: membership.version,
                witnessed_lsn: Lsn(witnessed_lsn),
                ..ReplicaState::default()
            };
            state.history = state.history.start_term(Term(term), Lsn(100));
            (state.progress.flush_lsn, state.progress.is_verified) = (Lsn(100), is_verified);
            reconciliation.record_answer(peer, &state);
            assert_eq!(reconciliation.get_observed_commit_lsn(), Lsn(expected_lsn));
        }
    }
}
