//! Hibernation, and the comparisons by which a group of replicas reconciles and takes over.
//!
//! The model has one timeline. The group's other timelines are implicit: they keep the group in
//! existence, and let a comparison run and finish while this timeline is awake. Sums of digests are
//! assumed not to collide. A replica may hibernate at any time that the safety rules
//! permit, even with an uncommitted tail and a live writer.

use stateright::Checker;
use walbroker_core::rules::{
    Digest, Exclusion, GroupStatus, PeerStateTransfer, ReplicaGroup, UnverifiedCause,
};
use walbroker_core::{Generation, Lsn, TermHistory, TimelineId};

use super::exclusion::{
    ABSENT, ELECTION_AND_EXCLUSION, ExclusionSettings, ExclusionStep, REBOOTING, RESTARTING,
    RETURNING, add_undetected_restore, build_model, is_repeated_reply, to_id,
};
use super::{BASE, Defect, Replica, Replication, State, Step, get_membership};
use crate::{check_model, has_violation};

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct HibernationSettings {
    /// The node whose group has other timelines. It outlives the replica's stay, and its comparisons
    /// overlap other steps. On any other node the group begins and ends with that stay, which gives
    /// it the highest possible status, and a comparison is one step.
    shared_node: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum HibernationDefect {
    OmitLog,
    OmitPromises,
    MatchAwakeReplica,
    TrustGroupAfterStart,
    JoinUnverified,
    KeepStateTransferAtJoin,
    UseLaterExclusion,
    WakeWithoutWrite,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum HibernationStep {
    Hibernate { node: usize },
    Wake { node: usize },
    StartComparison { node: usize, peer: usize },
    Answer,
    FinishComparison,
}

/// The part of a disk that concerns hibernation.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct StoredGroup {
    group: ReplicaGroup,
    /// The disk generation under which the replica has joined the group, while it hibernates.
    joined_generation: Option<Generation>,
    /// What `WakeWithoutWrite` leaves on the disk.
    stale_generation: Option<Generation>,
}

impl StoredGroup {
    pub(super) fn new(node: usize, state_transfer: Option<Exclusion>) -> Self {
        Self {
            group: ReplicaGroup::new(to_id(node), get_membership(1).members, state_transfer),
            joined_generation: None,
            stale_generation: None,
        }
    }
}

/// The one comparison in progress.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Comparison {
    node: usize,
    peer: usize,
    /// Whether the replica has hibernated since the start, and has not matched an answer.
    is_unmatched: bool,
    is_answered: bool,
}

impl Replica {
    pub(super) fn is_hibernating(&self) -> bool {
        self.disk.stored_group.joined_generation.is_some()
    }

    /// Returns why the replica is unverified, or would be if it woke.
    pub(super) fn find_unverified_cause(&self, node: usize) -> Option<UnverifiedCause> {
        let StoredGroup {
            group,
            joined_generation,
            ..
        } = &self.disk.stored_group;
        match joined_generation {
            Some(joined) => {
                group.find_replica_cause(*joined, self.generations[node].get_disk_generation())
            }
            None => Some(self.reconciliation.as_ref()?.cause),
        }
    }
}

impl Replication {
    fn has_defect(&self, defect: HibernationDefect) -> bool {
        self.defect == Some(Defect::Hibernation(defect))
    }

    fn is_shared(&self, node: usize) -> bool {
        self.hibernation
            .is_some_and(|settings| settings.shared_node == Some(node))
    }

    fn compute_digest(&self, replica: &Replica) -> Digest {
        let mut state = replica.build_state();
        if self.has_defect(HibernationDefect::OmitLog) {
            (state.history, state.progress.flush_lsn) = (TermHistory::default(), Lsn(0));
        }
        if self.has_defect(HibernationDefect::OmitPromises) {
            state.promise = Default::default();
        }
        Digest::compute(TimelineId::default(), &state)
    }

    /// Returns whether `step` can run without waking a replica.
    pub(super) fn is_step_enabled(&self, state: &State, step: Step) -> bool {
        let nodes = match step {
            Step::Vote { node, .. }
            | Step::Announce { node, .. }
            | Step::Append { node, .. }
            | Step::ReportState { node, .. }
            | Step::UpdateReplica { node } => [node; 2],
            Step::Fetch { node, donor } => [node, donor],
            _ => return true,
        };
        nodes
            .iter()
            .all(|&node| !state.replicas[node].is_hibernating())
    }

    pub(super) fn list_hibernation_steps(&self, state: &State) -> Vec<HibernationStep> {
        let Some(settings) = self.hibernation else {
            return Vec::new();
        };
        let mut steps = Vec::new();
        for (node, replica) in state.replicas.iter().enumerate().take(3) {
            let is_quiescent = replica.version == 1
                && !self.needs_state_transfer(replica, node)
                && (replica.reconciliation.is_none()
                    || self.has_defect(HibernationDefect::JoinUnverified));
            if replica.is_hibernating() {
                steps.push(HibernationStep::Wake { node });
            } else if is_quiescent {
                steps.push(HibernationStep::Hibernate { node });
            }
            let group = &replica.disk.stored_group.group;
            let exclusion = replica.find_exclusion(node);
            // Any other comparison can only wake the replica.
            let can_change_status = group.get_unverified_cause().is_some()
                || (exclusion.is_some() && exclusion != group.get_state_transfer())
                || self.has_defect(HibernationDefect::UseLaterExclusion);
            let is_possible = if settings.shared_node == Some(node) {
                state.comparison.is_none()
            } else {
                replica.is_hibernating()
            };
            if can_change_status && is_possible {
                let peers = (0..3).filter(|&peer| peer != node);
                steps.extend(peers.map(|peer| HibernationStep::StartComparison { node, peer }));
            }
        }
        steps.extend(state.comparison.as_ref().map(|comparison| {
            if comparison.is_answered {
                HibernationStep::FinishComparison
            } else {
                HibernationStep::Answer
            }
        }));
        steps
    }

    pub(super) fn apply_hibernation_step(
        &self,
        state: &mut State,
        step: HibernationStep,
    ) -> Option<()> {
        match step {
            HibernationStep::Hibernate { node } => {
                let replica = &mut state.replicas[node];
                let disk = &mut replica.disk;
                if !self.is_shared(node) {
                    disk.stored_group = StoredGroup::new(node, disk.state_transfer.completed);
                } else if !self.has_defect(HibernationDefect::KeepStateTransferAtJoin) {
                    disk.stored_group
                        .group
                        .add_replica(disk.state_transfer.completed);
                }
                disk.state_transfer = PeerStateTransfer::new(disk.state_transfer.completed);
                disk.stored_group.joined_generation =
                    Some(replica.generations[node].get_disk_generation());
                replica.reconciliation = None;
            }
            HibernationStep::Wake { node } => self.wake_replica(state, node),
            HibernationStep::StartComparison { node, peer } => {
                let replica = &mut state.replicas[node];
                let exclusion = replica.find_exclusion(node);
                let group = &mut replica.disk.stored_group.group;
                group.start_comparison(to_id(peer), exclusion);
                let comparison = Comparison {
                    node,
                    peer,
                    is_unmatched: replica.is_hibernating(),
                    is_answered: false,
                };
                let other = state.comparison.replace(comparison);
                if !self.is_shared(node) {
                    self.answer_comparison(state)?;
                    self.finish_comparison(state)?;
                    state.comparison = other;
                }
            }
            HibernationStep::Answer => self.answer_comparison(state)?,
            HibernationStep::FinishComparison => self.finish_comparison(state)?,
        }
        Some(())
    }

    fn wake_replica(&self, state: &mut State, node: usize) {
        let replica = &mut state.replicas[node];
        if let Some(cause) = replica.find_unverified_cause(node) {
            replica.start_reconciliation(node, cause);
        }
        let (state_transfer, stored) = (
            &mut replica.disk.state_transfer,
            &mut replica.disk.stored_group,
        );
        state_transfer.completed = stored
            .group
            .get_state_transfer()
            .or(state_transfer.completed);
        stored.stale_generation = stored
            .joined_generation
            .take()
            .filter(|_| self.has_defect(HibernationDefect::WakeWithoutWrite));
        if !self.is_shared(node) {
            *stored = StoredGroup::new(node, None);
        }
        if let Some(comparison) = &mut state.comparison {
            comparison.is_unmatched &= comparison.node != node;
        }
    }

    fn find_group_state_transfer(&self, replica: &Replica) -> Option<Exclusion> {
        let state_transfer = replica.disk.stored_group.group.get_state_transfer()?;
        Some(state_transfer.extend_to(replica.last_exclusion))
    }

    fn answer_comparison(&self, state: &mut State) -> Option<()> {
        let comparison = state.comparison.as_mut()?;
        let (node, peer) = (comparison.node, comparison.peer);
        let [replica, source] = state.replicas.get_disjoint_mut([node, peer]).ok()?;
        let is_current = !replica.generations[node].is_excluded()
            && self.exchange_generations(replica, source, [node, peer]);
        if !is_current {
            self.cancel_comparison(state, node);
            return Some(());
        }
        let is_listed =
            source.is_hibernating() || self.has_defect(HibernationDefect::MatchAwakeReplica);
        comparison.is_unmatched &=
            !is_listed || self.compute_digest(replica) != self.compute_digest(source);
        comparison.is_answered = true;
        let status = GroupStatus {
            is_verified: source
                .disk
                .stored_group
                .group
                .get_unverified_cause()
                .is_none(),
            exclusion: source.find_exclusion(peer),
            state_transfer: self.find_group_state_transfer(source),
        };
        let exclusion = replica.find_exclusion(node);
        let group = &mut replica.disk.stored_group.group;
        if self.has_defect(HibernationDefect::UseLaterExclusion) {
            group.start_comparison(to_id(peer), exclusion);
        }
        group.record_status(to_id(peer), status);
        Some(())
    }

    fn finish_comparison(&self, state: &mut State) -> Option<()> {
        let Comparison {
            node,
            peer,
            is_unmatched,
            ..
        } = state.comparison.take()?;
        if is_unmatched {
            self.wake_replica(state, node);
        }
        let replica = &mut state.replicas[node];
        let (view, own_state_transfer) = (replica.clone(), self.find_group_state_transfer(replica));
        let group = &mut replica.disk.stored_group.group;
        group.finish_comparison(to_id(peer), |reconciliation, answer| {
            self.skip_member(
                &view,
                reconciliation,
                own_state_transfer,
                [node, peer],
                answer,
            )
        });
        Some(())
    }

    fn cancel_comparison(&self, state: &mut State, node: usize) {
        if let Some(comparison) = state.comparison.take_if(|active| active.node == node) {
            let group = &mut state.replicas[node].disk.stored_group.group;
            group.cancel_comparison(to_id(comparison.peer));
        }
    }

    /// Completes an unverified start of `node`, whose replica has been treated as awake.
    pub(super) fn restart_group(&self, state: &mut State, node: usize) {
        if self.hibernation.is_none() {
            return;
        }
        state.comparison.take_if(|active| active.node == node);
        let replica = &mut state.replicas[node];
        let stored = &mut replica.disk.stored_group;
        stored.joined_generation = stored.joined_generation.or(stored.stale_generation.take());
        if let Some(reconciliation) = &replica.reconciliation
            && (self.is_shared(node) || stored.joined_generation.is_some())
            && !self.has_defect(HibernationDefect::TrustGroupAfterStart)
        {
            stored.group.mark_unverified(reconciliation.cause);
        }
        if replica.is_hibernating() {
            replica.reconciliation = None;
            // A starting node applies the catalog before it sends a request.
            if replica.version != 1 {
                self.wake_replica(state, node);
            }
        }
    }
}

const fn add_hibernation(model: Replication, shared_node: Option<usize>) -> Replication {
    Replication {
        hibernation: Some(HibernationSettings { shared_node }),
        ..model
    }
}

/// Returns a model that begins with a leading writer and an exclusion that no node has read.
const fn build_late_model(settings: ExclusionSettings) -> Replication {
    let settings = ExclusionSettings {
        first_steps: ELECTION_AND_EXCLUSION,
        is_omitted: is_repeated_reply,
        ..settings
    };
    build_model(&[1], false, settings)
}

const RESTORE: Replication = Replication {
    terms: &[1],
    max_loss_count: 1,
    has_restore: true,
    ..BASE
};
const RIVALS: Replication = Replication {
    terms: &[1, 1],
    ..RESTORE
};
const TWO_TERMS: Replication = Replication {
    terms: &[1, 2],
    ..RESTORE
};
const TWO_LOSSES: Replication = Replication {
    max_loss_count: 2,
    ..RESTORE
};
const MOVE: Replication = Replication {
    has_move: true,
    has_restore: false,
    ..RESTORE
};
const EXCLUSION: Replication = build_late_model(ABSENT);
const REBOOT: Replication = build_late_model(REBOOTING);
const CORRUPTION: Replication = build_late_model(ExclusionSettings {
    has_corruption: true,
    ..REBOOTING
});
const DECLARATION: Replication = build_late_model(ExclusionSettings {
    has_declaration: true,
    ..REBOOTING
});
const RETURN: Replication = build_late_model(RETURNING);
const RESTART: Replication = build_late_model(RESTARTING);

/// Returns `model` with a shared group on node 0, which alone hibernates and receives no append.
fn restrict_to_shared_group(model: Replication) -> Replication {
    let is_omitted = |step| {
        is_repeated_reply(step)
            || matches!(
                step,
                Step::Hibernation(HibernationStep::Hibernate { node: 1.. })
                    | Step::Append { node: 0, .. }
                    | Step::LoseDisk { node: 0 }
                    | Step::Exclusion(ExclusionStep::Reboot { node: 1.. })
            )
    };
    let exclusion = model.exclusion.map(|settings| ExclusionSettings {
        is_omitted,
        ..settings
    });
    add_hibernation(Replication { exclusion, ..model }, Some(0))
}

#[test]
fn groups_reconcile_safely_on_empty_and_old_disks() {
    for model in [RESTORE, RIVALS, TWO_LOSSES] {
        check_model(add_hibernation(model, None)).assert_properties();
    }
    check_model(add_hibernation(RESTORE, Some(0))).assert_properties();
}

#[test]
fn groups_take_over_safely() {
    for model in [
        add_undetected_restore(EXCLUSION),
        REBOOT,
        CORRUPTION,
        DECLARATION,
        RETURN,
    ] {
        check_model(add_hibernation(model, None)).assert_properties();
    }
}

#[test]
fn replicas_join_and_leave_safely_during_a_comparison() {
    check_model(add_hibernation(EXCLUSION, Some(0))).assert_properties();
    for model in [REBOOT, RESTART] {
        check_model(restrict_to_shared_group(model)).assert_properties();
    }
}

#[test]
#[ignore = "takes several minutes"]
fn larger_hibernation_models_are_safe() {
    let rivals_beside_exclusion = build_model(&[1, 1], false, ABSENT);
    for model in [TWO_TERMS, RESTART, rivals_beside_exclusion, MOVE] {
        check_model(add_hibernation(model, None)).assert_properties();
    }
    for model in [add_undetected_restore(EXCLUSION), REBOOT] {
        check_model(add_hibernation(model, Some(0))).assert_properties();
    }
}

#[test]
fn each_removed_rule_causes_a_violation() {
    use HibernationDefect::*;
    for (model, defect) in [
        (add_hibernation(RESTORE, None), OmitLog),
        (add_hibernation(RIVALS, None), OmitPromises),
        (add_hibernation(EXCLUSION, None), MatchAwakeReplica),
        (add_hibernation(RESTORE, None), TrustGroupAfterStart),
        (add_hibernation(RESTORE, None), JoinUnverified),
        (add_hibernation(EXCLUSION, Some(0)), UseLaterExclusion),
        (restrict_to_shared_group(REBOOT), WakeWithoutWrite),
        (restrict_to_shared_group(RESTART), KeepStateTransferAtJoin),
    ] {
        let checker = check_model(Replication {
            defect: Some(Defect::Hibernation(defect)),
            ..model
        });
        assert!(has_violation(&checker), "{defect:?} caused no violation");
    }
}
