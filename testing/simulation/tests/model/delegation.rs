//! Openings on behalf of gateways' clients: a deposed writer that resumes is fenced, and fences nobody.
//!
//! The first writer has opened at term 1. Each attempt is an election of some gateway, which may be
//! paused for any time between two steps. The network is implicit, as in [`super::replication`], which
//! also shows that a term cannot extend the log once a quorum follows a higher one.

use stateright::{Checker, Model, Property};
use walbroker_client_core::writer::Delegation;
use walbroker_core::progress::Progress;
use walbroker_core::protocol::{Candidacy, Elected, ReplicaState, Vote};
use walbroker_core::rules::Acceptor;
use walbroker_core::{Lsn, MembershipVersion, Term, TermHistory, WriterId};

use crate::check_model;

const FIRST_TERM: Term = Term(1);
const NODE_COUNT: usize = 3;
const QUORUMS: [u8; 3] = [0b011, 0b101, 0b110];
const ALL_NODES: u8 = 0b111;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    /// A reconnecting client simply opens again.
    ResumeWithoutCondition,
    /// A resumption makes its own term the writer term, as a conditional opening does.
    ResumeWithNewWriterTerm,
    IgnorePreviousTerm,
    TrustUnknownTerm,
    OpenAfterVotesAlone,
}

#[derive(Clone, Copy, Debug)]
struct Delegations {
    attempts: &'static [Delegation],
    has_disk_loss: bool,
    /// Whether one attempt may stand again, above all terms.
    has_reelection: bool,
    defect: Option<Defect>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Electing,
    Leading,
    Open,
    Failed,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Attempt {
    term: Term,
    candidacy: Candidacy,
    phase: Phase,
    /// The `writer_promise` in each node's vote.
    votes: [Option<Term>; NODE_COUNT],
    follower_mask: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    acceptors: [Acceptor; NODE_COUNT],
    attempts: Vec<Attempt>,
    /// The terms at which an attempt other than a resumption has stood.
    opening_terms: u16,
    has_lost_disk: bool,
    has_reelected: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Vote {
        attempt: usize,
        node: usize,
    },
    Win {
        attempt: usize,
        mask: u8,
    },
    Announce {
        attempt: usize,
        node: usize,
    },
    ReportOpen {
        attempt: usize,
    },
    StandAgain {
        attempt: usize,
    },
    WithdrawPromise {
        node: usize,
        peer: usize,
    },
    CopyPromises {
        node: usize,
        peer: usize,
    },
    /// Node 0 returns with an empty disk, and reconciles with both peers.
    LoseDisk,
}

fn build_announcement(index: usize, term: Term, candidacy: Candidacy) -> Elected {
    Elected {
        membership_version: MembershipVersion(1),
        writer: WriterId(index as u64),
        candidacy,
        history: TermHistory::default().start_term(term, Lsn(0)),
    }
}

fn build_replica_state(acceptor: &Acceptor) -> ReplicaState {
    ReplicaState {
        progress: Progress {
            is_verified: true,
            ..Progress::default()
        },
        promise: acceptor.promise,
        writer_promise: acceptor.writer_promise,
        opened_term: acceptor.opened_term,
        ..ReplicaState::default()
    }
}

impl Delegations {
    /// Each attempt starts at any term from 2 to this one, which covers every order and every tie.
    fn get_max_initial_term(&self) -> u64 {
        FIRST_TERM.0 + self.attempts.len() as u64
    }

    /// Returns what the gateway does for the attempt at `index`.
    fn get_delegation(&self, index: usize) -> Delegation {
        match (self.attempts[index], self.defect) {
            (Delegation::Resume(_), Some(Defect::ResumeWithoutCondition))
            | (Delegation::OpenAfter(_), Some(Defect::IgnorePreviousTerm)) => Delegation::Open,
            (Delegation::Resume(term), Some(Defect::ResumeWithNewWriterTerm)) => {
                Delegation::OpenAfter(term)
            }
            (delegation, _) => delegation,
        }
    }

    fn record_term(&self, state: &mut State, index: usize) {
        if !matches!(self.attempts[index], Delegation::Resume(_)) {
            state.opening_terms |= 1 << state.attempts[index].term.0;
        }
    }

    fn win_election(&self, attempt: &mut Attempt, index: usize, mask: u8) -> Option<()> {
        let voters = (0..NODE_COUNT).filter(|node| mask >> node & 1 == 1);
        let writer_terms: Vec<_> = voters
            .map(|node| attempt.votes[node])
            .collect::<Option<_>>()?;
        let mut writer_term = writer_terms.into_iter().max()?;
        if self.defect == Some(Defect::TrustUnknownTerm) {
            writer_term = attempt.term;
        }
        attempt.phase = Phase::Failed;
        if let Ok(candidacy) = self
            .get_delegation(index)
            .get_elected_candidacy(attempt.term, writer_term)
        {
            (attempt.candidacy, attempt.phase) = (candidacy, Phase::Leading);
        }
        Some(())
    }

    fn can_report_open(&self, attempt: &Attempt, index: usize) -> bool {
        let has_fast_path = self.get_delegation(index).permits_fast_path()
            || self.defect == Some(Defect::OpenAfterVotesAlone);
        attempt.follower_mask.count_ones() >= 2
            || has_fast_path && attempt.votes.iter().all(Option::is_some)
    }

    /// Iterates over the open attempts, each with its client's request and its term.
    fn iter_open<'a>(
        &self,
        state: &'a State,
    ) -> impl Iterator<Item = (Delegation, Term)> + Clone + 'a {
        let attempts = self.attempts.iter().zip(&state.attempts);
        attempts
            .filter(|(_, attempt)| attempt.phase == Phase::Open)
            .map(|(&delegation, attempt)| (delegation, attempt.term))
    }

    /// Iterates over the terms that clients have received from an opening.
    fn iter_writer_terms<'a>(&self, state: &'a State) -> impl Iterator<Item = Term> + 'a {
        let openings = self
            .iter_open(state)
            .filter(|(delegation, _)| !matches!(delegation, Delegation::Resume(_)));
        openings.map(|(_, term)| term).chain([FIRST_TERM])
    }
}

impl Model for Delegations {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let term_count = self.get_max_initial_term() - FIRST_TERM.0;
        let combinations = 0..term_count.pow(self.attempts.len() as u32);
        // Node 0 or node 2 may have missed the first writer. Only node 0 differs from the others.
        let cases =
            combinations.flat_map(|number| [ALL_NODES, 0b011, 0b110].map(|mask| (number, mask)));
        let build_state = |(number, mask): (u64, u8)| {
            let build_attempt = |index: usize| Attempt {
                term: Term(2 + number / term_count.pow(index as u32) % term_count),
                candidacy: self.get_delegation(index).get_vote_candidacy(),
                phase: Phase::Electing,
                votes: [None; NODE_COUNT],
                follower_mask: 0,
            };
            let mut state = State {
                acceptors: std::array::from_fn(|_| Acceptor::new(Lsn(0))),
                attempts: (0..self.attempts.len()).map(build_attempt).collect(),
                opening_terms: 1 | 1 << FIRST_TERM.0,
                has_lost_disk: false,
                has_reelected: false,
            };
            let announcement = build_announcement(self.attempts.len(), FIRST_TERM, Candidacy::Open);
            for node in (0..NODE_COUNT).filter(|node| mask >> node & 1 == 1) {
                state.acceptors[node]
                    .accept_election(&announcement)
                    .unwrap();
            }
            (0..self.attempts.len()).for_each(|index| self.record_term(&mut state, index));
            state
        };
        cases.map(build_state).collect()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for (attempt, Attempt { phase, .. }) in state.attempts.iter().enumerate() {
            let nodes = 0..NODE_COUNT;
            match phase {
                Phase::Electing => steps.extend(QUORUMS.map(|mask| Step::Win { attempt, mask })),
                Phase::Leading => steps.push(Step::ReportOpen { attempt }),
                Phase::Open | Phase::Failed => {}
            }
            if matches!(phase, Phase::Electing) {
                steps.extend(nodes.map(|node| Step::Vote { attempt, node }));
            } else if matches!(phase, Phase::Leading | Phase::Open) {
                steps.extend(nodes.map(|node| Step::Announce { attempt, node }));
            }
            if self.has_reelection && !state.has_reelected && matches!(phase, Phase::Leading) {
                steps.push(Step::StandAgain { attempt });
            }
        }
        for node in 0..NODE_COUNT {
            for peer in (0..NODE_COUNT).filter(|&peer| peer != node) {
                steps.extend([
                    Step::WithdrawPromise { node, peer },
                    Step::CopyPromises { node, peer },
                ]);
            }
        }
        steps.extend((self.has_disk_loss && !state.has_lost_disk).then_some(Step::LoseDisk));
    }

    fn next_state(&self, previous: &State, step: Step) -> Option<State> {
        let mut state = previous.clone();
        match step {
            Step::Vote {
                attempt: index,
                node,
            } => {
                let (attempt, acceptor) = (&mut state.attempts[index], &mut state.acceptors[node]);
                let vote = Vote {
                    membership_version: MembershipVersion(1),
                    term: attempt.term,
                    writer: WriterId(index as u64),
                    candidacy: attempt.candidacy,
                };
                acceptor.grant_vote(&vote).ok()?;
                attempt.votes[node] = Some(acceptor.writer_promise.term);
            }
            Step::Win {
                attempt: index,
                mask,
            } => self.win_election(&mut state.attempts[index], index, mask)?,
            Step::Announce {
                attempt: index,
                node,
            } => {
                let attempt = &mut state.attempts[index];
                let announcement = build_announcement(index, attempt.term, attempt.candidacy);
                state.acceptors[node].accept_election(&announcement).ok()?;
                attempt.follower_mask |= u8::from(attempt.phase == Phase::Leading) << node;
            }
            Step::ReportOpen { attempt: index } => {
                let attempt = &mut state.attempts[index];
                self.can_report_open(attempt, index).then_some(())?;
                (attempt.phase, attempt.votes, attempt.follower_mask) =
                    (Phase::Open, [None; NODE_COUNT], 0);
            }
            Step::StandAgain { attempt: index } => {
                let attempt = &mut state.attempts[index];
                (attempt.term, attempt.phase) =
                    (Term(self.get_max_initial_term() + 1), Phase::Electing);
                (attempt.votes, attempt.follower_mask) = ([None; NODE_COUNT], 0);
                state.has_reelected = true;
                self.record_term(&mut state, index);
            }
            Step::WithdrawPromise { node, peer } => {
                state.acceptors[node]
                    .withdraw_writer_promise(&build_replica_state(&previous.acceptors[peer]));
            }
            Step::CopyPromises { node, peer } => {
                state.acceptors[node]
                    .copy_promises(&build_replica_state(&previous.acceptors[peer]));
            }
            Step::LoseDisk => {
                (state.acceptors[0], state.has_lost_disk) = (Acceptor::new(Lsn(0)), true);
                for peer in &previous.acceptors[1..] {
                    state.acceptors[0].copy_promises(&build_replica_state(peer));
                }
                // The new generation voids the replies of the old disk.
                for attempt in &mut state.attempts {
                    (attempt.votes[0], attempt.follower_mask) = (None, attempt.follower_mask & !1);
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(DEPOSED_WRITER, |model, state| {
                model
                    .iter_open(state)
                    .all(|(delegation, term)| match delegation {
                        Delegation::Open => true,
                        Delegation::OpenAfter(previous_term)
                        | Delegation::Resume(previous_term) => !model
                            .iter_writer_terms(state)
                            .any(|other| previous_term < other && other < term),
                    })
            }),
            Property::<Self>::always(ONLY_OPENINGS_FENCE, |_, state| {
                let is_opening_term = |acceptor: &Acceptor| {
                    state.opening_terms >> acceptor.writer_promise.term.0 & 1 == 1
                };
                state.acceptors.iter().all(is_opening_term)
            }),
            // So no later resumption of a deposed writer wins, and none of a real one is called unknown.
            Property::<Self>::always(QUORUM_KNOWS_WRITER, |model, state| {
                let writer_term = model.iter_writer_terms(state).max().unwrap();
                let acceptors = state.acceptors.iter();
                acceptors
                    .filter(|acceptor| acceptor.writer_promise.term < writer_term)
                    .count()
                    < 2
            }),
            Property::<Self>::sometimes("every attempt that can open does", |model, state| {
                let candidates = model
                    .attempts
                    .iter()
                    .filter(|attempt| matches!(attempt, Delegation::OpenAfter(_)));
                let unknown = model
                    .attempts
                    .iter()
                    .filter(|&&attempt| attempt == UNKNOWN_RESUMPTION);
                let loser_count = candidates.count().saturating_sub(1) + unknown.count();
                model.iter_open(state).count() + loser_count == model.attempts.len()
                    && (state.has_lost_disk, state.has_reelected)
                        == (model.has_disk_loss, model.has_reelection)
            }),
        ]
    }
}

const DEPOSED_WRITER: &str = "no conditional attempt opens above a later writer";
const ONLY_OPENINGS_FENCE: &str = "a resumption raises no writer term";
const QUORUM_KNOWS_WRITER: &str = "every quorum has the last writer's promise";

const RESUMPTION: Delegation = Delegation::Resume(FIRST_TERM);
const CANDIDATE: Delegation = Delegation::OpenAfter(FIRST_TERM);
const UNKNOWN_RESUMPTION: Delegation = Delegation::Resume(Term(2));

/// The deposed writer resumes at two gateways, beside its successor.
const SUCCESSOR: Delegations = Delegations {
    attempts: &[RESUMPTION, RESUMPTION, Delegation::Open],
    has_disk_loss: false,
    has_reelection: false,
    defect: None,
};
const DISK_LOSS: Delegations = Delegations {
    attempts: &[RESUMPTION, Delegation::Open],
    has_disk_loss: true,
    has_reelection: true,
    ..SUCCESSOR
};
const CANDIDATES: Delegations = Delegations {
    attempts: &[CANDIDATE, CANDIDATE],
    ..DISK_LOSS
};
const UNKNOWN_TERM: Delegations = Delegations {
    attempts: &[RESUMPTION, UNKNOWN_RESUMPTION],
    ..DISK_LOSS
};

#[test]
fn resumptions_and_conditional_openings_are_safe() {
    let conditional_successor = Delegations {
        attempts: &[RESUMPTION, CANDIDATE],
        ..DISK_LOSS
    };
    for model in [
        SUCCESSOR,
        DISK_LOSS,
        CANDIDATES,
        UNKNOWN_TERM,
        conditional_successor,
    ] {
        check_model(model).assert_properties();
    }
}

#[test]
fn each_removed_condition_causes_its_violation() {
    for (model, defect, property) in [
        (DISK_LOSS, Defect::ResumeWithoutCondition, DEPOSED_WRITER),
        (
            DISK_LOSS,
            Defect::ResumeWithoutCondition,
            ONLY_OPENINGS_FENCE,
        ),
        (
            DISK_LOSS,
            Defect::ResumeWithNewWriterTerm,
            ONLY_OPENINGS_FENCE,
        ),
        (CANDIDATES, Defect::IgnorePreviousTerm, DEPOSED_WRITER),
        (UNKNOWN_TERM, Defect::TrustUnknownTerm, ONLY_OPENINGS_FENCE),
        (DISK_LOSS, Defect::OpenAfterVotesAlone, QUORUM_KNOWS_WRITER),
    ] {
        let model = Delegations {
            defect: Some(defect),
            ..model
        };
        let finish = stateright::HasDiscoveries::AnyOf([property].into());
        let checker = model.checker().finish_when(finish).spawn_bfs().join();
        assert!(
            checker.discovery(property).is_some(),
            "{defect:?} does not violate: {property}"
        );
    }
}
