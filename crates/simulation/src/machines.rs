//! Replaced machines, whose supervisors keep restarting a log node that has lost its id.

use walbroker_core::admission::{Applicant, DiskState, Occupant, Occupants, RegistrationHistory};
use walbroker_core::catalog::{Change, NodeRegistration, NodeSpec};
use walbroker_core::{Generation, NodeId};

use crate::{DiskLoss, Fault, Simulation};

/// A machine whose log node has been replaced by one at another address.
#[derive(Clone, Debug)]
pub struct ReplacedMachine(Applicant);

fn build_applicant(spec: &NodeSpec, address: String, disk: DiskState) -> Applicant {
    Applicant {
        registration: NodeRegistration {
            id: spec.id,
            role: spec.role,
            rack: spec.rack.clone(),
            address,
        },
        disk,
        replaced_generation: None,
        checks_reachability: true,
    }
}

impl Simulation {
    /// Cuts a log node's power, and starts its id on an empty disk at another address. Returns
    /// `None`, and does nothing, where [`Self::lose_disk`] does.
    pub fn replace_machine(&mut self, node: NodeId) -> Option<ReplacedMachine> {
        let spec = self.world.catalog.get_node(node)?.clone();
        if spec.generation == Generation(0) || !self.lose_disk(node, DiskLoss::Wipe) {
            return None;
        }
        let address = format!("node-{node}:{}", spec.generation.next());
        let replacement = build_applicant(&spec, address, DiskState::default());
        assert!(
            self.is_admitted(&replacement),
            "identity: the replacement of the dead node {node} is refused"
        );
        assert!(self.commit_change(Change::RegisterNode(replacement.registration)));
        self.start_node(node);
        let disk = DiskState {
            generation: spec.generation,
            is_verified: true,
            history: RegistrationHistory {
                requests: vec![(spec.address.clone(), spec.generation)],
                is_duplicate: false,
            },
        };
        Some(ReplacedMachine(build_applicant(
            &spec,
            spec.address.clone(),
            disk,
        )))
    }

    /// Starts the log node of `machine`, and panics if it would take the id from its successor.
    pub fn restart_replaced_machine(&mut self, machine: &ReplacedMachine, has_rebooted: bool) {
        let mut applicant = machine.0.clone();
        applicant.disk.is_verified = !has_rebooted;
        let node = applicant.registration.id;
        assert!(
            !applicant.is_registered(&self.world.catalog) && !self.is_admitted(&applicant),
            "identity: a replaced machine takes the id of node {node} back"
        );
        let occupant = self.probe_node(node);
        (self.world.coverage).count_variant("superseded_start", &occupant);
    }

    fn is_admitted(&self, applicant: &Applicant) -> bool {
        let occupants = Occupants {
            advertised: Occupant::ThisProcess,
            registered: self.probe_node(applicant.registration.id),
        };
        (applicant.check_admission(&self.world.catalog, occupants)).is_ok()
    }

    fn probe_node(&self, node: NodeId) -> Occupant {
        let is_silent = [Fault::Pause(node), Fault::Isolation(node)]
            .iter()
            .any(|fault| self.world.faults.contains(fault));
        match self.hosts[&node].process {
            Some(_) if !is_silent => Occupant::Node(node),
            _ => Occupant::Silent,
        }
    }
}
