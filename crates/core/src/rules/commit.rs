//! How a replica learns of a commit whose writer has died, without an election.

use crate::protocol::ReplicaState;
use crate::{Lsn, Membership, NodeId, Term};

/// Returns the LSN that `states` prove committed in `term`. They are durable states of admitted
/// members, and none is from a disk generation that another knows to be replaced.
///
/// A verified member that follows `term` and has promised no later one has acknowledged its whole
/// log, or would do so now. These states are therefore the evidence on which the writer itself commits.
pub fn find_proven_commit(
    membership: &Membership,
    term: Term,
    states: &[(NodeId, &ReplicaState)],
) -> Option<Lsn> {
    membership.get_quorum_value(|node| {
        let (_, state) = states.iter().find(|entry| entry.0 == node)?;
        find_acknowledged_lsn(state, term)
            .filter(|_| state.membership_version == membership.version)
    })
}

/// Returns the LSN up to which `state` counts toward a commit in `term`.
pub fn find_acknowledged_lsn(state: &ReplicaState, term: Term) -> Option<Lsn> {
    let flush_lsn = state.progress.flush_lsn;
    let is_acknowledged = state.progress.is_verified
        && state.history.get_term() == term
        && state.promise.term == term
        && flush_lsn >= state.history.get_adopted_lsn();
    is_acknowledged.then_some(flush_lsn)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MembershipVersion, Replacement, TermHistory};

    fn build_state(flush_lsn: u64) -> ReplicaState {
        let mut state = ReplicaState {
            history: TermHistory::default().start_term(Term(2), Lsn(10)),
            membership_version: MembershipVersion(1),
            ..ReplicaState::default()
        };
        state.promise.term = Term(2);
        (state.progress.flush_lsn, state.progress.is_verified) = (Lsn(flush_lsn), true);
        state
    }

    #[test]
    fn only_what_a_quorum_would_acknowledge_is_committed() {
        let mut membership = Membership::new([1, 2, 3].map(NodeId));
        let find_commit = |membership: &Membership, peer: &ReplicaState| {
            let states = [(NodeId(1), &build_state(90)), (NodeId(2), peer)];
            find_proven_commit(membership, Term(2), &states)
        };
        assert_eq!(find_commit(&membership, &build_state(40)), Some(Lsn(40)));
        let defects: [fn(&mut ReplicaState); 5] = [
            |state| state.progress.is_verified = false,
            |state| state.progress.flush_lsn = Lsn(9),
            |state| state.promise.term = Term(3),
            |state| state.history = TermHistory::default().start_term(Term(1), Lsn(0)),
            |state| state.membership_version = MembershipVersion(2),
        ];
        for apply_defect in defects {
            let mut state = build_state(40);
            apply_defect(&mut state);
            assert_eq!(find_commit(&membership, &state), None);
        }
        membership.replacement = Some(Replacement {
            leaving: NodeId(2),
            joining: NodeId(4),
        });
        assert_eq!(find_commit(&membership, &build_state(40)), None);
    }
}
