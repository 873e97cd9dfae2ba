//! Checks [`confirm_election`] in every state of a replication model.
//!
//! The model's replicas follow an announcement at once, which covers every run in which they wait
//! for a confirmation. What remains to show is that a confirmation means what replicas assume.

use walbroker_core::rules::confirm_election;

use super::*;

#[derive(Debug)]
struct Confirmation {
    replication: Replication,
    /// A defect: every answer is replaced by the state of the claimed log's source.
    trusts_source: bool,
}

impl Confirmation {
    /// Returns whether `is_valid` accepts each election that a replica could confirm, from the states
    /// of any peers. A faulty writer may claim any prefix of any replica's log. The arguments are the
    /// term and the bytes that it adopts.
    fn check_claims(&self, state: &State, is_valid: impl Fn(u64, &[u8]) -> bool) -> bool {
        let membership = get_membership(state.version);
        let states = Vec::from_iter(state.replicas.iter().map(Replica::build_state));
        let sources = (state.replicas.iter().zip(&states))
            .flat_map(|source| (0..=source.0.disk.log.len()).map(move |length| (source, length)));
        (self.replication.terms.iter().enumerate()).all(|(writer, &term)| {
            let mut sources =
                (sources.clone()).filter(|((_, source), _)| source.history.get_term().0 < term);
            sources.all(|((replica, source), length)| {
                let elected = Elected {
                    membership_version: membership.version,
                    writer: WriterId(writer as u64),
                    candidacy: Candidacy::Open,
                    history: source.history.start_term(Term(term), Lsn(length as u64)),
                    signed_votes: Vec::new(),
                };
                let is_confirmed = (0..1u8 << states.len()).any(|mask| {
                    let answers = Vec::from_iter(
                        (0..)
                            .map(NodeId)
                            .zip(&states)
                            .filter(|(node, answer)| {
                                mask >> node.0 & 1 == 1
                                    && membership.contains(*node)
                                    && answer.progress.is_verified
                                    && answer.promise.term >= Term(term)
                            })
                            .map(|(node, answer)| {
                                (node, if self.trusts_source { source } else { answer })
                            }),
                    );
                    confirm_election(&membership, &elected, &answers).is_some()
                });
                !is_confirmed || is_valid(term, &replica.disk.log[..length])
            })
        })
    }
}

impl Model for Confirmation {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        self.replication.init_states()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        self.replication.actions(state, steps)
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        self.replication.next_state(state, step)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(
                "a confirmed log holds every earlier commit",
                |model, state| {
                    model.check_claims(state, |term, adopted| {
                        (model.replication.iter_leaders(state)).all(|(earlier, _, log, commit)| {
                            earlier >= term || adopted.starts_with(&log[..commit])
                        })
                    })
                },
            ),
            Property::<Self>::sometimes("a log with bytes is confirmed", |model, state| {
                !model.check_claims(state, |_, adopted| adopted.is_empty())
            }),
        ]
    }
}

fn check_confirmations(
    replication: Replication,
    trusts_source: bool,
) -> impl Checker<Confirmation> {
    check_model(Confirmation {
        replication,
        trusts_source,
    })
}

#[test]
fn confirmed_log_holds_every_earlier_commit_whatever_the_writer_claims() {
    check_confirmations(CATCH_UP, false).assert_properties();
    assert!(crate::has_violation(&check_confirmations(BASE, true)));
}

#[test]
#[ignore = "takes several minutes"]
fn confirmation_is_safe_in_larger_models() {
    let two_bytes = Replication {
        max_log_bytes: 2,
        ..CATCH_UP
    };
    let wipe = Replication {
        max_loss_count: 1,
        ..BASE
    };
    for replication in [two_bytes, wipe, MOVE] {
        check_confirmations(replication, false).assert_properties();
    }
}
