//! How a replica checks the outcome of an election, which a faulty client can misstate.

use crate::protocol::{Elected, ReplicaState, TermPromise};
use crate::{Lsn, Membership, NodeId, TermHistory};

/// Returns the history that a replica adopts for `elected`, or `None` if
/// `states` do not confirm it. They are from verified members that have promised at least its term.
///
/// Such a member acknowledges nothing more in a lower term, so the best log of a quorum of them
/// contains every earlier commit, exactly as among votes. That quorum must have promised the term
/// to this writer, so no other can win it. The result is built from the members' own histories, so
/// no entry of the client's is ever stored.
pub fn confirm_election(
    membership: &Membership,
    elected: &Elected,
    states: &[(NodeId, &ReplicaState)],
) -> Option<TermHistory> {
    let term = elected.history.get_term();
    if let Some(history) = find_followed_history(elected, states) {
        return Some(history.clone());
    }
    let voters = (states.iter()).filter(|(_, state)| state.history.get_term() < term);
    voters.clone().find_map(|(_, source)| {
        let position = source.get_position();
        let history = source.history.start_term(term, position.end_lsn);
        let is_best_of_quorum = membership.has_quorum(|node| {
            (voters.clone()).any(|(voter, state)| {
                *voter == node
                    && is_promised(state.promise, elected)
                    && state.get_position() <= position
            })
        });
        // A member outside that quorum may have been told of a commit that never happened, and
        // may have served its bytes since.
        let covers_commits = voters.clone().all(|(_, state)| {
            let commit_lsn = state.progress.commit_lsn;
            let last_byte = (state.history).get_position(Lsn(commit_lsn.0.saturating_sub(1)));
            commit_lsn <= state.history.get_base_lsn().min(position.end_lsn)
                || (commit_lsn <= position.end_lsn
                    && last_byte.last_log_term <= position.last_log_term)
        });
        // The last two entries identify the adopted log. Earlier ones may have been pruned.
        let get_suffix = |history: &TermHistory| -> Vec<_> {
            history.as_slice().iter().rev().take(2).copied().collect()
        };
        (is_best_of_quorum
            && covers_commits
            && get_suffix(&history) == get_suffix(&elected.history))
        .then_some(history)
    })
}

/// Returns the history of a member that has already confirmed `elected`.
pub fn find_followed_history<'a>(
    elected: &Elected,
    states: &[(NodeId, &'a ReplicaState)],
) -> Option<&'a TermHistory> {
    (states
        .iter()
        .filter(|(_, state)| is_promised(state.promise, elected)))
    .map(|(_, state)| &state.history)
    .find(|history| history.as_slice().last() == elected.history.as_slice().last())
}

/// Returns whether `promise` is for the term and the writer of `elected`.
pub fn is_promised(promise: TermPromise, elected: &Elected) -> bool {
    promise.term == elected.history.get_term() && promise.writer == Some(elected.writer)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::Candidacy;
    use crate::{MembershipVersion, Term, TermStart, WriterId};

    fn build_history(entries: &[(u64, u64)]) -> TermHistory {
        TermHistory::from_entries(entries.iter().map(|&(term, lsn)| TermStart {
            term: Term(term),
            lsn: Lsn(lsn),
        }))
        .unwrap()
    }

    /// Each of `logs` is the `(commit_lsn, flush_lsn)` of one member in term 1. All have promised
    /// term 3 to the writer.
    fn is_confirmed(claimed: &[(u64, u64)], logs: &[(u64, u64)]) -> bool {
        let build_state = |&(commit_lsn, flush_lsn)| {
            let mut state = ReplicaState {
                history: build_history(&[(1, 0)]),
                promise: TermPromise {
                    term: Term(3),
                    writer: Some(WriterId(7)),
                },
                ..ReplicaState::default()
            };
            (state.progress.commit_lsn, state.progress.flush_lsn) =
                (Lsn(commit_lsn), Lsn(flush_lsn));
            state
        };
        let states: Vec<_> = logs.iter().map(build_state).collect();
        let states: Vec<_> = (1..).map(NodeId).zip(&states).collect();
        let membership = Membership::new([1, 2, 3].map(NodeId));
        let elected = Elected {
            membership_version: MembershipVersion(1),
            writer: WriterId(7),
            candidacy: Candidacy::Open,
            history: build_history(claimed),
            signed_votes: Vec::new(),
        };
        confirm_election(&membership, &elected, &states).is_some()
    }

    #[test]
    fn only_the_best_log_of_a_quorum_is_confirmed() {
        let logs = [(10, 40), (10, 70), (10, 90)];
        for (lsn, expected) in [
            (40, false),
            (50, false),
            (70, true),
            (90, true),
            (91, false),
        ] {
            assert_eq!(is_confirmed(&[(1, 0), (3, lsn)], &logs), expected, "{lsn}");
        }
        assert!(!is_confirmed(&[(1, 0), (3, 40)], &logs[..1]));
        assert!(!is_confirmed(&[(2, 0), (3, 90)], &logs));
        assert!(!is_confirmed(&[(3, 90)], &logs));
        assert!(!is_confirmed(&[(1, 0), (2, 90)], &logs));
    }

    #[test]
    fn log_below_any_members_commit_is_not_confirmed() {
        assert!(!is_confirmed(
            &[(1, 0), (3, 40)],
            &[(40, 40), (40, 40), (90, 90)]
        ));
    }
}
