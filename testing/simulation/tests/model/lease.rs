//! Upload leases and trimming under arbitrarily stale views.
//!
//! Any replica may stand for the next epoch at any time, which covers every wrong judgement of the
//! holder. A replica may learn any value that was ever reported, at any later time.

use std::collections::BTreeSet;
use std::time::Duration;

use stateright::{Checker, Model, Property};
use walbroker_core::progress::LeasePromise;
use walbroker_core::rules::{LeaseGrantor, compute_trim_lsn};
use walbroker_core::{Instant, LeaseEpoch, NodeId, SegmentIndex, SegmentSize};

use crate::{check_model, has_violation};

const TIME_STEP: Duration = Duration::from_secs(2);
/// A grant outlasts one time step and not two.
const LEASE_DURATION: Duration = Duration::from_secs(3);
const EXCLUDED: usize = 2;
const FIRST_PROMISE: LeasePromise = LeasePromise {
    epoch: LeaseEpoch(1),
    holder: Some(NodeId(0)),
};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    GrantWithoutQuorum,
    TrustLostDisk,
    GrantAfterOneAnswer,
    TakeOverWithoutPromise,
    TakeOverOnlyHigherEpoch,
    TrustFailedUpload,
    IgnoreCheckpoint,
}

#[derive(Clone, Copy, Debug)]
struct Leases {
    max_epoch: u64,
    max_time_steps: u32,
    segment_count: u64,
    has_wipe: bool,
    has_exclusion: bool,
    defect: Option<Defect>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Round {
    epoch: LeaseEpoch,
    start_time: Instant,
    grantors: [bool; 3],
}

/// Positions are segment counts. Every segment is committed on every replica.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Replica {
    grantor: LeaseGrantor,
    /// The peers that an unverified replica has yet to hear.
    pending_peers: [bool; 3],
    /// False from a wipe until the log is fetched. Grants need only the peers' answers.
    is_verified: bool,
    /// It forms no more quorums with `EXCLUDED`.
    has_stored_exclusion: bool,
    has_taken_over: bool,
    round: Option<Round>,
    /// A PUT in flight, which can land after the lease has moved.
    upload: Option<u64>,
    uploaded: u64,
    page_durable: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    now: Instant,
    replicas: [Replica; 3],
    holders: BTreeSet<(LeaseEpoch, usize)>,
    stored_segments: BTreeSet<u64>,
    max_reported_upload: u64,
    checkpointed: u64,
    has_wiped: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    AdvanceTime,
    Checkpoint,
    StartRound { node: usize, is_renewal: bool },
    Grant { node: usize, grantor: usize },
    LearnPromise { node: usize, peer: usize },
    StoreExclusion { node: usize },
    TakeOver { node: usize },
    Wipe { node: usize },
    Verify { node: usize },
    StartUpload { node: usize },
    FinishUpload { node: usize, is_stored: bool },
    LearnUploaded { node: usize },
    LearnDurable { node: usize },
}

impl Replica {
    fn new(now: Instant) -> Self {
        Self {
            grantor: LeaseGrantor::new(FIRST_PROMISE, now, LEASE_DURATION),
            pending_peers: [false; 3],
            is_verified: true,
            has_stored_exclusion: false,
            has_taken_over: false,
            round: None,
            upload: None,
            uploaded: 0,
            page_durable: 0,
        }
    }

    fn has_all_answers(&self) -> bool {
        !self.pending_peers.contains(&true)
    }
}

impl Leases {
    fn has_quorum(&self, round: &Round) -> bool {
        round
            .grantors
            .iter()
            .filter(|&&is_granted| is_granted)
            .count()
            >= 2
            || self.defect == Some(Defect::GrantWithoutQuorum)
    }

    fn may_grant(&self, replica: &Replica) -> bool {
        let pending_count = replica.pending_peers.into_iter().map(u8::from).sum::<u8>();
        pending_count <= u8::from(self.defect == Some(Defect::GrantAfterOneAnswer))
    }

    fn is_holder(&self, state: &State, node: usize) -> bool {
        let replica = &state.replicas[node];
        replica.round.is_some_and(|round| {
            self.has_quorum(&round)
                && state.now < round.start_time + LEASE_DURATION
                && round.epoch == replica.grantor.promise.epoch
        })
    }

    fn get_trimmed_count(&self, replica: &Replica) -> u64 {
        let size = SegmentSize::default();
        let to_lsn = |count| size.get_range(SegmentIndex(count)).start;
        let page_durable = if self.defect == Some(Defect::IgnoreCheckpoint) {
            self.segment_count
        } else {
            replica.page_durable
        };
        size.get_index(compute_trim_lsn(
            size,
            to_lsn(page_durable),
            to_lsn(replica.uploaded),
            to_lsn(self.segment_count),
        ))
        .0
    }

    fn request_grant(&self, state: &mut State, node: usize, grantor: usize) -> Option<()> {
        let is_fenced = |[first, second]: [usize; 2]| {
            first == EXCLUDED && state.replicas[second].has_stored_exclusion
        };
        if is_fenced([node, grantor]) || is_fenced([grantor, node]) {
            return None;
        }
        let mut round = state.replicas[node]
            .round
            .filter(|round| !round.grantors[grantor] && self.may_grant(&state.replicas[grantor]))?;
        round.grantors[grantor] = state.replicas[grantor].grantor.grant_lease(
            state.now,
            LEASE_DURATION,
            NodeId(node as u32),
            round.epoch,
            state.holders.contains(&(round.epoch, node)),
        );
        state
            .holders
            .extend(self.has_quorum(&round).then_some((round.epoch, node)));
        state.replicas[node].round = Some(round);
        Some(())
    }
}

impl Model for Leases {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let now = Instant::ZERO;
        let replicas = [now; 3].map(Replica::new);
        vec![State {
            now,
            replicas,
            holders: BTreeSet::new(),
            stored_segments: BTreeSet::new(),
            max_reported_upload: 0,
            checkpointed: 0,
            has_wiped: false,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let mut add_step = |is_enabled: bool, step| steps.extend(is_enabled.then_some(step));
        add_step(
            state.now < Instant::ZERO + TIME_STEP * self.max_time_steps,
            Step::AdvanceTime,
        );
        add_step(state.checkpointed < self.segment_count, Step::Checkpoint);
        for (node, replica) in state.replicas.iter().enumerate() {
            let promise = replica.grantor.promise;
            add_step(
                replica.is_verified && promise.holder == Some(NodeId(node as u32)),
                Step::StartRound {
                    node,
                    is_renewal: true,
                },
            );
            add_step(
                replica.is_verified && promise.epoch.0 < self.max_epoch,
                Step::StartRound {
                    node,
                    is_renewal: false,
                },
            );
            for peer in (0..3).filter(|&peer| peer != node) {
                add_step(
                    true,
                    Step::Grant {
                        node,
                        grantor: peer,
                    },
                );
                add_step(true, Step::LearnPromise { node, peer });
            }
            if self.has_exclusion && node != EXCLUDED {
                let is_ready =
                    |replica: &Replica| replica.is_verified && replica.has_stored_exclusion;
                add_step(true, Step::StoreExclusion { node });
                add_step(
                    !replica.has_taken_over && state.replicas[..EXCLUDED].iter().all(is_ready),
                    Step::TakeOver { node },
                );
            }
            add_step(self.has_wipe && !state.has_wiped, Step::Wipe { node });
            add_step(
                !replica.is_verified && replica.has_all_answers(),
                Step::Verify { node },
            );
            add_step(
                self.is_holder(state, node)
                    && replica.upload.is_none()
                    && replica.uploaded < self.segment_count,
                Step::StartUpload { node },
            );
            for is_stored in [false, true] {
                add_step(
                    replica.upload.is_some(),
                    Step::FinishUpload { node, is_stored },
                );
            }
            add_step(
                replica.uploaded < state.max_reported_upload,
                Step::LearnUploaded { node },
            );
            add_step(
                replica.page_durable < state.checkpointed,
                Step::LearnDurable { node },
            );
        }
    }

    fn next_state(&self, previous: &State, step: Step) -> Option<State> {
        let mut state = previous.clone();
        match step {
            Step::AdvanceTime => state.now = state.now + TIME_STEP,
            Step::Checkpoint => state.checkpointed += 1,
            Step::StartRound { node, is_renewal } => {
                let epoch = LeaseEpoch(
                    state.replicas[node].grantor.promise.epoch.0 + u64::from(!is_renewal),
                );
                state.replicas[node].round = Some(Round {
                    epoch,
                    start_time: state.now,
                    grantors: [false; 3],
                });
                self.request_grant(&mut state, node, node)?;
            }
            Step::Grant { node, grantor } => self.request_grant(&mut state, node, grantor)?,
            Step::LearnPromise { node, peer } => {
                let (promise, replica) = (
                    previous.replicas[peer].grantor.promise,
                    &mut state.replicas[node],
                );
                if replica.is_verified {
                    replica.grantor.learn_promise(promise);
                } else if replica.has_all_answers() {
                    replica.grantor.merge_promise(promise);
                } else {
                    replica.grantor.merge_promise(promise);
                    replica.grantor =
                        LeaseGrantor::new(replica.grantor.promise, state.now, LEASE_DURATION);
                    replica.pending_peers[peer] = false;
                    replica.pending_peers[EXCLUDED] &= !previous.replicas[peer].has_taken_over;
                }
            }
            Step::StoreExclusion { node } => state.replicas[node].has_stored_exclusion = true,
            Step::TakeOver { node } => {
                let (promise, replica) = (
                    previous.replicas[1 - node].grantor.promise,
                    &mut state.replicas[node],
                );
                replica.has_taken_over = true;
                match self.defect {
                    Some(Defect::TakeOverWithoutPromise) => {}
                    Some(Defect::TakeOverOnlyHigherEpoch) => replica.grantor.learn_promise(promise),
                    _ => replica.grantor.merge_promise(promise),
                }
            }
            Step::Wipe { node } => {
                state.has_wiped = true;
                state.replicas[node] = Replica::new(state.now);
                state.replicas[node].is_verified = false;
                state.replicas[node].has_stored_exclusion = node != EXCLUDED
                    && previous
                        .replicas
                        .iter()
                        .any(|replica| replica.has_stored_exclusion);
                state.replicas[node].pending_peers = [0, 1, 2]
                    .map(|peer| peer != node && self.defect != Some(Defect::TrustLostDisk));
            }
            Step::Verify { node } => state.replicas[node].is_verified = true,
            Step::StartUpload { node } => {
                state.replicas[node].upload = Some(state.replicas[node].uploaded)
            }
            Step::FinishUpload { node, is_stored } => {
                let replica = &mut state.replicas[node];
                let segment = replica.upload.take()?;
                state.stored_segments.extend(is_stored.then_some(segment));
                if is_stored || self.defect == Some(Defect::TrustFailedUpload) {
                    replica.uploaded = replica.uploaded.max(segment + 1);
                    state.max_reported_upload = state.max_reported_upload.max(replica.uploaded);
                }
            }
            Step::LearnUploaded { node } => state.replicas[node].uploaded += 1,
            Step::LearnDurable { node } => state.replicas[node].page_durable += 1,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("an epoch has one holder", |_, state| {
                state
                    .holders
                    .iter()
                    .is_sorted_by(|left, right| left.0 < right.0)
            }),
            Property::<Self>::always("leases do not overlap", |model, state| {
                (0..3).filter(|&node| model.is_holder(state, node)).count() <= 1
            }),
            Property::<Self>::always(
                "trimmed segments are stored and checkpointed",
                |model, state| {
                    let mut segments = state
                        .replicas
                        .iter()
                        .flat_map(|replica| 0..model.get_trimmed_count(replica));
                    segments.all(|segment| {
                        segment < state.checkpointed && state.stored_segments.contains(&segment)
                    })
                },
            ),
            Property::<Self>::sometimes(
                "the lease moves and everything is trimmed",
                |model, state| {
                    state.holders.contains(&(LeaseEpoch(model.max_epoch), 1))
                        && state
                            .replicas
                            .iter()
                            .all(|replica| model.get_trimmed_count(replica) == model.segment_count)
                },
            ),
        ]
    }
}

const WIPE: Leases = Leases {
    max_epoch: 3,
    max_time_steps: 2,
    segment_count: 0,
    has_wipe: true,
    has_exclusion: false,
    defect: None,
};
const EXCLUSION: Leases = Leases {
    max_epoch: 2,
    has_exclusion: true,
    ..WIPE
};
const TRIMMING: Leases = Leases {
    max_epoch: 2,
    max_time_steps: 2,
    segment_count: 2,
    has_wipe: false,
    has_exclusion: false,
    defect: None,
};

#[test]
fn leases_are_exclusive_across_a_wipe() {
    check_model(WIPE).assert_properties();
}

#[test]
fn leases_are_exclusive_across_an_exclusion() {
    check_model(EXCLUSION).assert_properties();
}

#[test]
fn stale_views_never_trim_early() {
    check_model(TRIMMING).assert_properties();
}

#[test]
fn each_removed_rule_causes_a_violation() {
    for (model, defect) in [
        (WIPE, Defect::GrantWithoutQuorum),
        (WIPE, Defect::TrustLostDisk),
        (WIPE, Defect::GrantAfterOneAnswer),
        (EXCLUSION, Defect::TakeOverWithoutPromise),
        (EXCLUSION, Defect::TakeOverOnlyHigherEpoch),
        (TRIMMING, Defect::TrustFailedUpload),
        (TRIMMING, Defect::IgnoreCheckpoint),
    ] {
        assert!(
            has_violation(&check_model(Leases {
                defect: Some(defect),
                ..model
            })),
            "{defect:?} caused no violation"
        );
    }
}
