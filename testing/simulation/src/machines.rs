//! Replaced machines, whose supervisors keep restarting a log node that has lost its id.

use std::time::Duration;

use walbroker_catalog::registration::{ProbeResult, ProbeResults};
use walbroker_core::{Generation, NodeId};
use walbroker_log_node_core::DiskVerification;

use crate::disk::Disk;
use crate::world::World;
use crate::{DiskLoss, Fault, SEGMENT_BYTES, Shutdown, Simulation, WRITERS};

/// A machine whose log node has been replaced by one at another address.
#[derive(Clone, Debug)]
pub struct ReplacedMachine {
    node: NodeId,
    disk: Box<Disk>,
    /// Its disk is empty, and the catalog has granted none of its requests.
    is_unregistered: bool,
}

impl World {
    /// Returns whether a replaced machine answers for `node` at present.
    pub(crate) fn is_superseded(&self, node: NodeId) -> bool {
        let registered = self.catalog.get_node(node).map(|spec| spec.generation);
        self.disks[&node]
            .marker
            .is_some_and(|generation| Some(generation) < registered)
    }
}

impl Simulation {
    /// Cuts a log node off, and starts its id on an empty disk at another address. Returns `None`,
    /// and does nothing, where [`Self::lose_disk`] does.
    pub fn replace_machine(&mut self, node: NodeId) -> Option<ReplacedMachine> {
        let spec = self.world.catalog.get_node(node)?.clone();
        let mut disk = Box::new(self.world.disks[&node].clone());
        if !self.lose_disk(node, DiskLoss::Wipe) {
            return None;
        }
        // The marker would be ahead of this copy if the batch has been synced since.
        if !std::mem::take(&mut disk.unsynced_batch).is_empty() {
            disk.marker = None;
        }
        disk.address = Some(spec.address);
        self.world.get_disk_mut(node).address =
            Some(format!("node-{node}:{}", spec.generation.next()));
        self.start_node(node);
        let is_unregistered = disk.generation == Generation(0)
            && (disk.history.requests.iter()).all(|request| request.1 > spec.generation);
        Some(ReplacedMachine {
            node,
            disk,
            is_unregistered,
        })
    }

    /// Starts the log node of `machine` with the current catalog, and panics if it would take the
    /// id from its successor.
    pub fn restart_replaced_machine(&mut self, machine: &ReplacedMachine, has_rebooted: bool) {
        let ReplacedMachine {
            node,
            mut disk,
            is_unregistered,
        } = machine.clone();
        // An empty disk is a replacement in its turn.
        if disk.history.requests.is_empty() {
            return;
        }
        disk.marker.take_if(|_| has_rebooted);
        let mut request = self.world.build_registration(node, &disk);
        let probes = ProbeResults {
            advertised: ProbeResult::ThisProcess,
            registered: self.probe_node(node),
        };
        let catalog = &self.world.catalog;
        let is_admitted =
            request.is_registered(catalog) || request.plan_commit(catalog, probes).is_ok();
        // A disk that has never had the id equals a replacement whose first request was refused.
        let is_replacement = is_unregistered
            && probes.registered == ProbeResult::Silent
            && request.disk.verification == DiskVerification::Damaged;
        assert!(
            !is_admitted || is_replacement,
            "identity: a replaced machine takes the id of node {node} back"
        );
        self.world
            .coverage
            .count_variant("superseded_start", &probes.registered);
    }

    /// Lets `machine` receive the traffic of its id for `duration`, while its successor is down and
    /// the writers append. With its marker and its cached catalog, it serves until it learns of the
    /// successor's generation.
    pub fn run_replaced_machine(&mut self, machine: ReplacedMachine, duration: Duration) {
        let ReplacedMachine { node, disk, .. } = machine;
        if !self
            .world
            .build_registration(node, &disk)
            .is_registered(&disk.cached_catalog)
        {
            return;
        }
        self.stop_node(node, Shutdown::Crash);
        let successor = std::mem::replace(self.world.get_disk_mut(node), *disk);
        // These describe the successor.
        let history = &mut self.world.history;
        let lost_replicas: Vec<_> = history
            .lost_replicas
            .extract_if(.., |key| key.1 == node)
            .collect();
        history.last_grants.retain(|key, _| key.1 != node);
        self.start_node(node);
        for spec in self.world.catalog.clone().iter_timelines() {
            for writer in WRITERS {
                self.append_bytes(writer, spec.id, SEGMENT_BYTES / 8);
            }
        }
        self.run_for(duration);
        self.stop_node(node, Shutdown::Crash);
        let world = &mut self.world;
        *world.get_disk_mut(node) = successor;
        world.history.last_grants.retain(|key, _| key.1 != node);
        world
            .history
            .lost_replicas
            .extend(lost_replicas.into_iter().filter(|key| {
                world
                    .catalog
                    .get_timeline(key.0)
                    .is_some_and(|spec| spec.membership.contains(node))
            }));
        self.start_node(node);
    }

    fn probe_node(&self, node: NodeId) -> ProbeResult {
        let is_silent = [Fault::Pause(node), Fault::Isolation(node)]
            .iter()
            .any(|fault| self.world.faults.contains(fault));
        match self.hosts[&node].process {
            Some(_) if !is_silent => ProbeResult::Node(node),
            _ => ProbeResult::Silent,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LOG_NODES, StartupStep};

    #[test]
    fn machine_is_replaced_after_each_step_of_its_first_start() {
        for step in StartupStep::ALL {
            let (mut simulation, node) = (Simulation::new(Default::default()), LOG_NODES[0]);
            assert!(simulation.lose_disk(node, DiskLoss::Wipe));
            simulation.interrupt_start(node, step);
            let machine = simulation.replace_machine(node).unwrap();
            assert_eq!(machine.is_unregistered, step == StartupStep::SaveRequest);
            simulation.restart_replaced_machine(&machine, true);
            simulation.stop_node(node, Shutdown::Crash);
            simulation.restart_replaced_machine(&machine, true);
        }
    }
}
