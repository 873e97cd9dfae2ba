//! Excluding a replica, its return with and without the catalog, and reboots beside it.
//!
//! Any node may be excluded while it works, and may learn of it arbitrarily late. The writers know
//! only that a higher generation supersedes a lower one.

use stateright::Checker;
use walbroker_core::protocol::ReplicaState;
use walbroker_core::rules::{Exclusion, PeerStateTransfer, Reconciliation, UnverifiedCause};
use walbroker_core::{Lsn, NodeId};

use super::{
    BASE, Defect, Generations, LEAVING, Replica, Replication, State, Step, get_membership,
};
use crate::{check_model, has_violation};

#[derive(Clone, Copy, Debug)]
pub(super) struct ExclusionSettings {
    /// The node that is excluded.
    pub(super) node: usize,
    /// The highest exclusion epoch: 1 for no return, 2 for one, 3 for a second exclusion.
    pub(super) max_epoch: u32,
    /// Reboots with an intact disk, which may overlap each other and a disk loss.
    pub(super) max_reboot_count: u8,
    /// A lost disk keeps its metadata and loses its log.
    pub(super) has_corruption: bool,
    /// A restored disk passes for a rebooted one. It requires a `max_loss_count` of 1.
    pub(super) has_undetected_restore: bool,
    /// The operator may declare the disk of `node` lost, although it works.
    pub(super) has_declaration: bool,
    /// `node` reboots too, and stays excluded when it starts.  Its absence keeps a model small.
    pub(super) has_restarts: bool,
    /// A peer may exclude `node` by itself. The catalog learns of that at any later time, or never.
    pub(super) has_local_exclusions: bool,
    /// The only node that loses its disk during a move.
    pub(super) lost_node: usize,
    /// They lead to the initial state.
    pub(super) first_steps: &'static [Step],
    /// Removes later steps, to bound the number of states.
    pub(super) is_omitted: fn(Step) -> bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum ExclusionStep {
    Exclude,
    /// `peer` supersedes the generation that it knows, without the catalog.
    ExcludeLocally {
        peer: usize,
    },
    /// The catalog takes the exclusion that `peer` has stored.
    CommitExclusion {
        peer: usize,
    },
    Admit,
    ReadCatalog {
        node: usize,
    },
    /// `peer` stores the returning node's generation, and confirms that.
    Confirm {
        peer: usize,
    },
    Reboot {
        node: usize,
    },
}

pub(super) fn to_id(index: usize) -> NodeId {
    NodeId(index as u32)
}

impl Replica {
    pub(super) fn find_exclusion(&self, node: usize) -> Option<Exclusion> {
        Exclusion::find(&get_membership(self.version), to_id(node), |peer| {
            self.generations[peer.0 as usize]
        })
    }
}

impl Replication {
    fn has_restarts(&self) -> bool {
        self.exclusion.is_some_and(|settings| settings.has_restarts)
    }

    /// Merges `generations`. A node that learns of its own exclusion returns at once, which covers
    /// every delay: the others may learn of that arbitrarily late.
    pub(super) fn raise_generations(
        &self,
        replica: &mut Replica,
        node: usize,
        generations: Generations,
    ) {
        for (known, generation) in replica.generations.iter_mut().zip(generations) {
            *known = known.merge(generation);
        }
        replica.generations[node] = replica.generations[node].to_admitted();
        let mut known = replica.generations.into_iter();
        if let Some(generation) = known.find(|known| known.is_excluded() && self.has_restarts()) {
            replica.last_exclusion = generation;
        }
    }

    pub(super) fn advance_generation(&self, state: &mut State, node: usize) {
        let generation = state.generations[node].next();
        state.generations[node] = match self.has_restarts() {
            true => generation,
            false => generation.to_admitted(),
        };
    }

    pub(super) fn read_catalog(&self, state: &mut State, node: usize) {
        let (replica, generations) = (&mut state.replicas[node], state.generations);
        self.raise_generations(replica, node, generations);
        replica.readmission.catalog_epoch = generations[node].get_exclusion_epoch();
    }

    fn get_extended_state_transfer(&self, replica: &Replica) -> Option<Exclusion> {
        let (state_transfer, generation) = (
            replica.disk.state_transfer.completed?,
            replica.last_exclusion,
        );
        Some(match self.defect {
            Some(Defect::ExtendStateTransferAcrossEpochs) => Exclusion {
                generation,
                ..state_transfer
            },
            _ => state_transfer.extend_to(generation),
        })
    }

    pub(super) fn is_admitted(&self, replica: &Replica, node: usize) -> bool {
        let mut membership = get_membership(replica.version);
        match self.defect {
            Some(Defect::ReturnAtOnce) => return true,
            Some(Defect::ReturnAfterOnePeer) => membership.members[1] = membership.members[0],
            _ => {}
        }
        (replica.readmission).is_admitted(to_id(node), &membership, |peer| {
            replica.generations[peer.0 as usize]
        })
    }

    /// Adds what `source` on `donor` says about an exclusion to its `answer`.
    pub(super) fn describe_exclusion(
        &self,
        source: &Replica,
        donor: usize,
        answer: &mut ReplicaState,
    ) {
        answer.exclusion = source.find_exclusion(donor);
        answer.takeover = self.get_extended_state_transfer(source);
    }

    /// Lets the unverified `replica` do without the excluded member, if `answer` permits that.
    pub(super) fn skip_absent_member(
        &self,
        replica: &mut Replica,
        [node, donor]: [usize; 2],
        answer: &ReplicaState,
    ) {
        if let Some(mut reconciliation) = replica.reconciliation.take() {
            let own_state_transfer = self.get_extended_state_transfer(replica);
            self.skip_member(
                replica,
                &mut reconciliation,
                own_state_transfer,
                [node, donor],
                answer,
            );
            replica.reconciliation = Some(reconciliation);
        }
    }

    /// Applies the rules for doing without a member to `reconciliation`, of `replica` or of its group.
    pub(super) fn skip_member(
        &self,
        replica: &Replica,
        reconciliation: &mut Reconciliation,
        mut own_state_transfer: Option<Exclusion>,
        [node, donor]: [usize; 2],
        answer: &ReplicaState,
    ) {
        let Some(settings) = self.exclusion else {
            return;
        };
        let mut exclusion = replica.find_exclusion(node);
        let mut answer = answer.clone();
        let mut generation = replica.generations[node];
        match self.defect {
            Some(Defect::SkipOwnStateTransfer) => own_state_transfer = exclusion,
            Some(Defect::TrustOwnStateTransferAfterReturn) => {
                (exclusion, answer.takeover) = (own_state_transfer, None)
            }
            Some(Defect::TrustStateTransferOfEarlierDisk) => {
                generation = answer.takeover.map_or(generation, |known| known.generation)
            }
            Some(Defect::SkipStateTransfer) => answer.takeover = answer.exclusion,
            Some(Defect::TrustEndedExclusion) => {
                let state_transfer = answer.takeover.filter(|known| known.partner == to_id(node));
                exclusion = state_transfer.map(|known| known.to_partner_view(to_id(donor)));
            }
            _ => {}
        }
        if let Some(exclusion) = exclusion {
            reconciliation.record_state_transfer(exclusion, to_id(donor), &answer);
            if self.defect == Some(Defect::TrustOwnStateTransferOnDamagedDisk) {
                reconciliation.cause = UnverifiedCause::Rebooted;
            }
            reconciliation.record_own_state_transfer(
                exclusion,
                own_state_transfer,
                to_id(donor),
                &answer,
            );
        }
        reconciliation.record_own_exclusion(
            generation.get_disk_generation(),
            to_id(donor),
            &answer,
        );
        if settings.has_declaration && node != settings.node {
            if self.defect == Some(Defect::TrustDamagedDisk) {
                reconciliation.cause = UnverifiedCause::Rebooted;
            }
            reconciliation.skip_lost_member(to_id(settings.node));
        }
    }

    /// Returns whether the verified `replica` on `node` fetches from its partner.
    pub(super) fn needs_state_transfer(&self, replica: &Replica, node: usize) -> bool {
        let exclusion = replica.find_exclusion(node);
        exclusion.is_some() && exclusion != self.get_extended_state_transfer(replica)
    }

    pub(super) fn start_state_transfer(
        &self,
        replica: &mut Replica,
        [node, donor]: [usize; 2],
        answer: &ReplicaState,
    ) {
        let Some(exclusion) = replica
            .find_exclusion(node)
            .filter(|_| self.needs_state_transfer(replica, node))
        else {
            return;
        };
        let (mut answer, disk) = (answer.clone(), &mut replica.disk);
        match self.defect {
            Some(Defect::TakeOverBeforeFence) => {
                answer.exclusion = Some(exclusion.to_partner_view(to_id(node)))
            }
            Some(Defect::TakeOverFromUnverified) => answer.progress.is_verified = true,
            Some(Defect::TakeOverWithoutLog) => {
                (answer.history, answer.progress.flush_lsn) = (Default::default(), Lsn(0))
            }
            _ => {}
        }
        if (disk.state_transfer).record_answer(to_id(node), exclusion, to_id(donor), &answer)
            && self.defect != Some(Defect::TakeOverWithoutPromises)
        {
            (disk.acceptor).copy_promises(&answer);
        }
    }

    pub(super) fn list_exclusion_steps(&self, state: &State) -> Vec<ExclusionStep> {
        let Some(settings) = self.exclusion else {
            return Vec::new();
        };
        let excluded = &state.replicas[settings.node];
        let (own, catalog) = (
            excluded.generations[settings.node],
            state.generations[settings.node],
        );
        let is_returning = own > catalog;
        let may_exclude = !settings.has_local_exclusions
            && (!catalog.is_excluded() || is_returning)
            && catalog.to_admitted().get_exclusion_epoch() < settings.max_epoch;
        let mut steps = Vec::from_iter(may_exclude.then_some(ExclusionStep::Exclude));
        steps.extend(is_returning.then_some(ExclusionStep::Admit));
        for node in 0..state.replicas.len() {
            let is_member = get_membership(state.version).contains(to_id(node));
            // During a move the others read it with each membership, or hear of it from node 0.
            let may_read = (node != settings.node || settings.max_epoch > 1)
                && (node == 0 || !self.has_move || settings.has_restarts);
            steps.extend(may_read.then_some(ExclusionStep::ReadCatalog { node }));
            let is_peer = node != settings.node && is_member;
            steps
                .extend((is_peer && is_returning).then_some(ExclusionStep::Confirm { peer: node }));
            if is_peer && settings.has_local_exclusions {
                let known = state.replicas[node].generations[settings.node];
                let epoch = known.get_exclusion_epoch();
                if !known.is_excluded() && epoch < settings.max_epoch {
                    steps.push(ExclusionStep::ExcludeLocally { peer: node });
                } else if known.is_excluded() && epoch > catalog.get_exclusion_epoch() {
                    steps.push(ExclusionStep::CommitExclusion { peer: node });
                }
            }
            let may_reboot = state.reboot_count < settings.max_reboot_count
                && (is_peer || (is_member && settings.has_restarts));
            steps.extend(may_reboot.then_some(ExclusionStep::Reboot { node }));
        }
        steps
    }

    pub(super) fn apply_exclusion_step(
        &self,
        state: &mut State,
        step: ExclusionStep,
    ) -> Option<()> {
        let excluded = self.exclusion?.node;
        let generation = &mut state.generations[excluded];
        match step {
            ExclusionStep::Exclude => *generation = generation.to_admitted().to_excluded(),
            ExclusionStep::ExcludeLocally { peer } => {
                let replica = &mut state.replicas[peer];
                let mut generations = replica.generations;
                generations[excluded] = generations[excluded].to_excluded();
                self.raise_generations(replica, peer, generations);
            }
            ExclusionStep::CommitExclusion { peer } => {
                *generation = generation.merge(state.replicas[peer].generations[excluded])
            }
            ExclusionStep::Admit => {
                *generation = generation.merge(state.replicas[excluded].generations[excluded])
            }
            ExclusionStep::ReadCatalog { node } => self.read_catalog(state, node),
            ExclusionStep::Confirm { peer } => {
                let [replica, source] = state.replicas.get_disjoint_mut([excluded, peer]).ok()?;
                source.generations[excluded] =
                    source.generations[excluded].merge(replica.generations[excluded]);
                let mut generations = source.generations;
                if self.defect == Some(Defect::KeepLostConfirmation) {
                    generations[..2].copy_from_slice(&replica.generations[..2]);
                }
                self.raise_generations(replica, excluded, generations);
                let (own, stored) = (generations[peer], generations[excluded]);
                replica
                    .readmission
                    .record_confirmation(to_id(peer), own, stored);
            }
            ExclusionStep::Reboot { node } => {
                state.reboot_count += 1;
                self.advance_generation(state, node);
                let replica = &mut state.replicas[node];
                (replica.readmission, replica.last_exclusion) = Default::default();
                let previous = replica.reconciliation.as_deref();
                let cause = Reconciliation::select_boot_cause(previous, UnverifiedCause::Rebooted);
                replica.version = state.version;
                replica.disk.state_transfer =
                    PeerStateTransfer::new(replica.disk.state_transfer.completed);
                replica.start_reconciliation(node, cause);
                self.read_catalog(state, node);
                self.restart_group(state, node);
            }
        }
        Some(())
    }
}

pub(super) const ABSENT: ExclusionSettings = ExclusionSettings {
    node: LEAVING,
    max_epoch: 1,
    max_reboot_count: 0,
    has_corruption: false,
    has_undetected_restore: false,
    has_declaration: false,
    has_restarts: false,
    has_local_exclusions: false,
    lost_node: 0,
    first_steps: &[],
    is_omitted: |_| false,
};

pub(super) const fn build_model(
    terms: &'static [u64],
    has_restore: bool,
    settings: ExclusionSettings,
) -> Replication {
    Replication {
        terms,
        max_loss_count: 1,
        has_restore,
        exclusion: Some(settings),
        ..BASE
    }
}

pub(super) const REBOOTING: ExclusionSettings = ExclusionSettings {
    max_reboot_count: 1,
    ..ABSENT
};
pub(super) const RETURNING: ExclusionSettings = ExclusionSettings {
    max_epoch: 2,
    ..ABSENT
};

const WIPE: Replication = build_model(&[1, 2], false, ABSENT);
const LONGER_LOG: Replication = Replication {
    max_log_bytes: 2,
    ..build_model(&[1], false, ABSENT)
};
const RIVALS: Replication = build_model(&[1, 1], false, ABSENT);
const RESTORE: Replication = build_model(&[1], true, ABSENT);
const RESTORE_AND_REBOOT: Replication = build_model(&[1], true, REBOOTING);
const CORRUPTION: Replication = build_model(
    &[1],
    false,
    ExclusionSettings {
        has_corruption: true,
        ..REBOOTING
    },
);
const RETURN: Replication = build_model(&[1], false, RETURNING);
const RETURN_AND_REBOOT: Replication = build_model(
    &[1],
    true,
    ExclusionSettings {
        max_reboot_count: 1,
        ..RETURNING
    },
);
const SECOND_EXCLUSION: Replication = build_model(
    &[1],
    false,
    ExclusionSettings {
        max_epoch: 3,
        ..ABSENT
    },
);
const DECLARATION: Replication = build_model(
    &[1],
    false,
    ExclusionSettings {
        has_declaration: true,
        ..REBOOTING
    },
);
const TWO_WIPES: Replication = Replication {
    max_loss_count: 2,
    ..RETURN
};

pub(super) const RESTARTING: ExclusionSettings = ExclusionSettings {
    has_restarts: true,
    ..RETURNING
};
const RESTART: Replication = build_model(&[1], false, RESTARTING);

/// The writer leads, and the catalog has an exclusion that no node has read.
pub(super) const ELECTION_AND_EXCLUSION: &[Step] = &[
    Step::Vote { writer: 0, node: 0 },
    Step::Vote { writer: 0, node: 2 },
    Step::CountQuorum {
        writer: 0,
        mask: 0b101,
    },
    Step::Announce { writer: 0, node: 0 },
    Step::Announce { writer: 0, node: 1 },
    Step::Announce { writer: 0, node: 2 },
    Step::Exclusion(ExclusionStep::Exclude),
];

const RESTART_AND_REBOOT: Replication = build_model(
    &[1],
    false,
    ExclusionSettings {
        max_reboot_count: 1,
        first_steps: ELECTION_AND_EXCLUSION,
        ..RESTARTING
    },
);
const RESTART_AND_SECOND_EXCLUSION: Replication = build_model(
    &[1],
    false,
    ExclusionSettings {
        max_epoch: 3,
        first_steps: ELECTION_AND_EXCLUSION,
        ..RESTARTING
    },
);

fn add_move(model: Replication, node: usize) -> Replication {
    Replication {
        has_move: true,
        exclusion: model
            .exclusion
            .map(|settings| ExclusionSettings { node, ..settings }),
        ..model
    }
}

#[test]
fn exclusion_is_safe_with_empty_old_and_corrupt_disks() {
    for model in [LONGER_LOG, RIVALS, RESTORE, CORRUPTION] {
        check_model(model).assert_properties();
    }
}

pub(super) fn add_undetected_restore(model: Replication) -> Replication {
    Replication {
        has_restore: true,
        exclusion: model.exclusion.map(|settings| ExclusionSettings {
            has_undetected_restore: true,
            ..settings
        }),
        ..model
    }
}

/// A return that begins after the election, which leaves time for the snapshots of a restore.
const LATE_RETURN: Replication = build_model(
    &[1],
    false,
    ExclusionSettings {
        first_steps: ELECTION_AND_EXCLUSION,
        ..RETURNING
    },
);

#[test]
fn own_state_transfer_is_safe_on_an_undetected_old_copy() {
    for model in [RESTORE, LATE_RETURN] {
        check_model(add_undetected_restore(model)).assert_properties();
    }
}

#[test]
#[ignore = "takes several minutes"]
fn own_state_transfer_is_safe_in_larger_models() {
    for model in [LONGER_LOG, RIVALS, RESTORE_AND_REBOOT, RETURN] {
        check_model(add_undetected_restore(model)).assert_properties();
    }
}

#[test]
#[ignore = "takes several minutes"]
fn own_state_transfer_is_safe_during_a_move() {
    let settings = ExclusionSettings {
        is_omitted: is_repeated_reply,
        ..ABSENT
    };
    for node in [1, LEAVING] {
        let model = add_move(build_model(&[1], false, settings), node);
        check_model(add_undetected_restore(model)).assert_properties();
    }
}

#[test]
fn return_is_safe_with_and_without_the_catalog() {
    check_model(RETURN).assert_properties();
}

#[test]
fn excluded_node_may_start_on_any_disk() {
    check_model(RESTART).assert_properties();
}

#[test]
#[ignore = "takes several minutes"]
fn start_of_an_excluded_node_is_safe_across_a_reboot_and_a_second_exclusion() {
    for model in [RESTART_AND_SECOND_EXCLUSION, RESTART_AND_REBOOT] {
        check_model(model).assert_properties();
    }
}

/// Returns a move in which `node` and `peer` have the writer's byte, and the other nodes then store the
/// exclusion of `node`. That node loses its disk at any time.
fn build_restart_during_move(
    node: usize,
    peer: usize,
    is_omitted: fn(Step) -> bool,
) -> Replication {
    let appends = [node, peer].map(|node| Step::Append { writer: 0, node });
    let readers = (0..4).filter(|&reader| reader != node);
    let reads = readers.map(|node| ExclusionStep::ReadCatalog { node });
    let exclusion = [ExclusionStep::Exclude].into_iter().chain(reads);
    let steps = appends.into_iter().chain(exclusion.map(Step::Exclusion));
    let settings = ExclusionSettings {
        lost_node: node,
        first_steps: Vec::from_iter(steps).leak(),
        is_omitted,
        ..RESTARTING
    };
    add_move(build_model(&[1], false, settings), node)
}

/// These steps give the writer further copies of the replies that an append gives it.
pub(super) fn is_repeated_reply(step: Step) -> bool {
    matches!(
        step,
        Step::ReportState { .. }
            | Step::Announce {
                node: 0..=LEAVING,
                ..
            }
    )
}

#[test]
#[ignore = "takes several minutes"]
fn start_and_admission_of_an_excluded_node_are_safe_during_a_move() {
    for (node, peer) in [(LEAVING, 0), (1, 0)] {
        let model = build_restart_during_move(node, peer, |step| {
            is_repeated_reply(step)
                || matches!(step, Step::Exclusion(ExclusionStep::Confirm { .. }))
        });
        check_model(model).assert_properties();
    }
}

#[test]
#[ignore = "takes several minutes"]
fn start_and_return_without_the_catalog_are_safe_during_a_move() {
    for (node, peer) in [(1, LEAVING), (LEAVING, 0)] {
        let model = build_restart_during_move(node, peer, |step| {
            is_repeated_reply(step)
                || matches!(
                    step,
                    Step::AdvanceCatalog | Step::Exclusion(ExclusionStep::Admit)
                )
        });
        // Without the catalog the move cannot finish, so only the safety properties apply.
        assert!(!has_violation(&check_model(model)));
    }
}

/// Returns `model` with exclusions that peers decide by themselves.
fn add_local_exclusions(model: Replication) -> Replication {
    let exclusion = model.exclusion.map(|settings| {
        let is_election = |step: &Step| !matches!(step, Step::Exclusion(_));
        let steps = settings.first_steps.iter().copied().filter(is_election);
        ExclusionSettings {
            has_local_exclusions: true,
            first_steps: Vec::from_iter(steps).leak(),
            ..settings
        }
    });
    Replication { exclusion, ..model }
}

#[test]
fn exclusion_without_the_catalog_is_safe() {
    for model in [add_undetected_restore(RESTORE), LATE_RETURN] {
        check_model(add_local_exclusions(model)).assert_properties();
    }
}

#[test]
#[ignore = "takes several minutes"]
fn exclusion_without_the_catalog_is_safe_in_larger_models() {
    let build_late_model = |settings| {
        let settings = ExclusionSettings {
            first_steps: ELECTION_AND_EXCLUSION,
            is_omitted: is_repeated_reply,
            ..settings
        };
        build_model(&[1], false, settings)
    };
    for model in [
        build_late_model(RESTARTING),
        add_undetected_restore(build_late_model(RETURNING)),
        build_late_model(ExclusionSettings {
            max_epoch: 3,
            ..ABSENT
        }),
        build_late_model(ExclusionSettings {
            max_reboot_count: 1,
            ..RETURNING
        }),
        Replication {
            max_loss_count: 2,
            ..build_late_model(RETURNING)
        },
        LONGER_LOG,
        RIVALS,
        CORRUPTION,
    ] {
        check_model(add_local_exclusions(model)).assert_properties();
    }
}

#[test]
fn declaring_a_working_disk_lost_is_safe() {
    check_model(DECLARATION).assert_properties();
}

#[test]
#[ignore = "takes several minutes"]
fn exclusion_is_safe_during_a_move() {
    for node in [1, LEAVING] {
        check_model(add_move(build_model(&[1], false, ABSENT), node)).assert_properties();
    }
}

#[test]
#[ignore = "takes several minutes"]
fn larger_exclusion_models_are_safe() {
    for model in [WIPE, RESTORE_AND_REBOOT, SECOND_EXCLUSION, TWO_WIPES] {
        check_model(model).assert_properties();
    }
}

#[test]
#[ignore = "takes several minutes"]
fn return_is_safe_across_a_reboot_and_a_wipe() {
    check_model(Replication {
        has_restore: false,
        ..RETURN_AND_REBOOT
    })
    .assert_properties();
}

#[test]
fn each_removed_rule_causes_a_violation() {
    for (model, defect) in [
        (LONGER_LOG, Defect::IgnoreGenerations),
        (LONGER_LOG, Defect::SkipStateTransfer),
        (LONGER_LOG, Defect::TakeOverBeforeFence),
        (LONGER_LOG, Defect::TakeOverWithoutLog),
        (RIVALS, Defect::TakeOverWithoutPromises),
        (LONGER_LOG, Defect::TakeOverFromUnverified),
        (RETURN, Defect::TrustEndedExclusion),
        (RETURN, Defect::ReturnAtOnce),
        (RETURN_AND_REBOOT, Defect::ReturnAfterOnePeer),
        (TWO_WIPES, Defect::KeepLostConfirmation),
        (
            add_undetected_restore(RESTORE),
            Defect::SkipOwnStateTransfer,
        ),
        (CORRUPTION, Defect::TrustOwnStateTransferOnDamagedDisk),
        (
            add_undetected_restore(LATE_RETURN),
            Defect::TrustOwnStateTransferAfterReturn,
        ),
        (DECLARATION, Defect::TrustDamagedDisk),
        (RESTART, Defect::TrustStateTransferOfEarlierDisk),
        (
            RESTART_AND_SECOND_EXCLUSION,
            Defect::ExtendStateTransferAcrossEpochs,
        ),
    ] {
        let checker = check_model(Replication {
            defect: Some(defect),
            ..model
        });
        assert!(has_violation(&checker), "{defect:?} caused no violation");
    }
}
