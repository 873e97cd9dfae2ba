//! A log node's registration, which a power loss can interrupt after each durable step.

use walbroker_core::admission::{DiskState, ProbeResult, ProbeResults, RegistrationRequest};
use walbroker_core::catalog::NodeRegistration;
use walbroker_core::log_node::DiskVerification;
use walbroker_core::{Generation, NodeId};

use crate::disk::Disk;
use crate::world::World;
use crate::{Shutdown, Simulation};

/// The last durable step of an interrupted start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StartupStep {
    SaveRequest,
    /// The catalog has the new generation, but the process has not seen the reply.
    CommitGeneration,
    SaveRegistration,
    /// The disk has the new generation and no trace of a loss, but lacks the first batch.
    WriteManifest,
}

impl StartupStep {
    /// Every step, in order.
    pub const ALL: [Self; 4] = [
        Self::SaveRequest,
        Self::CommitGeneration,
        Self::SaveRegistration,
        Self::WriteManifest,
    ];
}

impl Disk {
    fn save_state(&mut self, state: &DiskState) {
        self.history = state.history.clone();
        self.has_damage_flag |= state.verification == DiskVerification::Damaged;
    }
}

impl World {
    pub(crate) fn build_registration(&self, node: NodeId, disk: &Disk) -> RegistrationRequest {
        let spec = self.catalog.get_node(node).expect("the node is registered");
        let verification = match disk.marker {
            _ if disk.is_damaged || disk.has_damage_flag || disk.generation == Generation(0) => {
                DiskVerification::Damaged
            }
            Some(_) => DiskVerification::Verified,
            None => DiskVerification::Rebooted,
        };
        RegistrationRequest {
            registration: NodeRegistration {
                id: node,
                role: spec.role,
                rack: spec.rack.clone(),
                address: disk.address.as_ref().unwrap_or(&spec.address).clone(),
            },
            disk: DiskState {
                generation: disk.generation,
                verification,
                history: disk.history.clone(),
            },
            replaced_generation: None,
            checks_reachability: true,
        }
    }

    /// Runs the start of the only process of `node` up to `last_step`.
    pub(crate) fn register_log_node(
        &mut self,
        node: NodeId,
        last_step: StartupStep,
    ) -> DiskVerification {
        let mut request = self.build_registration(node, &self.disks[&node]);
        if request.is_registered(&self.disks[&node].cached_catalog) {
            return DiskVerification::Verified;
        }
        let registered = match self.catalog.get_node(node) {
            Some(spec) if spec.address == request.registration.address => ProbeResult::ThisProcess,
            _ => ProbeResult::Silent,
        };
        let probes = ProbeResults {
            advertised: ProbeResult::ThisProcess,
            registered,
        };
        let (changes, new_generation) = request
            .plan_commit(&self.catalog, probes)
            .unwrap_or_else(|error| panic!("identity: node {node} cannot start: {error}"));
        self.get_disk_mut(node).save_state(&request.disk);
        if last_step >= StartupStep::CommitGeneration {
            assert!(changes.into_iter().all(|change| self.commit_change(change)));
        }
        let disk = self.get_disk_mut(node);
        if last_step >= StartupStep::SaveRegistration {
            request.complete_registration(new_generation);
            disk.save_state(&request.disk);
        }
        if last_step >= StartupStep::WriteManifest {
            disk.generation = new_generation.unwrap_or(disk.generation);
            disk.is_damaged = false;
        }
        request.disk.verification
    }

    /// Checks the result of an unverified start, whose first batch is durable.
    pub(crate) fn complete_recovery(&mut self, node: NodeId, verification: DiskVerification) {
        self.coverage.count_variant("start", &verification);
        let disk = self.get_disk_mut(node);
        let expected = disk
            .expected_verification
            .replace(DiskVerification::Rebooted);
        assert!(
            expected.is_none_or(|expected| expected == verification),
            "start: node {node} takes its disk for {verification:?}, expected {expected:?}"
        );
        (disk.marker, disk.has_damage_flag) = (Some(disk.generation), false);
        disk.served_generation = disk.generation;
    }
}

impl Simulation {
    /// Reboots a log node, and cuts its power again after `last_step` of its start.
    pub fn interrupt_start(&mut self, node: NodeId, last_step: StartupStep) {
        self.stop_node(node, Shutdown::PowerLoss);
        self.world
            .coverage
            .count_variant("interrupted_start", &last_step);
        self.world.register_log_node(node, last_step);
    }
}
