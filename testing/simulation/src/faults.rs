//! Faults of processes, links and disks.

use std::time::Duration;

use rand::RngExt;
use walbroker_core::{NodeId, TimelineId};
use walbroker_log_node_core::DiskVerification;

use crate::disk::Disk;
use crate::host::Host;
use crate::process::{Input, LogNodeProcess};
use crate::world::ProcessId;
use crate::{Simulation, StoreFault, WrongAnswer};

/// A fault that lasts until it is removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The process handles nothing, while its clock advances.
    Pause(NodeId),
    /// Packets in one direction are delayed until the fault ends.
    Cut {
        from: NodeId,
        to: NodeId,
    },
    /// Like [`Self::Cut`], for both directions of the connections that `client` opens to `server`.
    Firewall {
        client: NodeId,
        server: NodeId,
    },
    /// Like [`Self::Cut`], for all packets between the node and others.
    Isolation(NodeId),
    /// The node's packets arrive this much later. On a broker, this makes every view stale.
    Delay(NodeId, Duration),
    DiskStall(NodeId),
    /// Writers get no credit from the log node, as if it were far too slow for their load.
    NoCredit(NodeId),
    /// Every sync of every log node takes this much longer.
    SlowSyncs(Duration),
    /// Every read of the node's disk takes this much longer.
    SlowReads(NodeId, Duration),
    Store(NodeId, StoreFault),
    WrongAnswer(WrongAnswer),
    /// Every request of a log node takes `latency`, after its body has crossed that node's link.
    /// The store still works, so the promises hold.
    SlowStore {
        latency: Duration,
        bytes_per_second: u64,
    },
    /// The bodies of all nodes' requests, page servers' included, cross one link in the order of their arrival.
    SharedStoreLink {
        bytes_per_second: u64,
    },
    /// Writes of the timeline's segments and checkpoints time out on every node, and have no effect.
    SlowKeys(TimelineId),
    /// One in 50 packets, disk writes and store requests takes seconds.
    LatencySpikes,
}

impl Fault {
    pub(crate) fn blocks_packet(self, from: NodeId, to: NodeId) -> bool {
        match self {
            Self::Pause(node) => node == to,
            Self::Isolation(node) => (node == from) != (node == to),
            fault => fault == Self::Cut { from, to },
        }
    }
}

/// How a process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shutdown {
    /// Connections are reset, and the next start is verified.
    Crash,
    /// Connections go silent, and the next start is unverified.
    PowerLoss,
}

/// How a disk loses synced data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskLoss {
    Wipe,
    /// The disk returns to its last [`Simulation::snapshot_disk`].
    Restore,
    /// Each log loses a random suffix and keeps its metadata.
    Corruption,
}

impl Simulation {
    /// Activates `fault`.
    pub fn add_fault(&mut self, fault: Fault) {
        self.world
            .trace_line(format_args!("fault starts: {fault:?}"));
        self.world.coverage.count_variant("fault", &fault);
        self.world.faults.push(fault);
    }

    /// Ends `fault`. The events that it delayed happen next, in their original order.
    pub fn remove_fault(&mut self, fault: Fault) {
        self.world.trace_line(format_args!("fault ends: {fault:?}"));
        self.world.faults.retain(|active| *active != fault);
        self.world.events.append(&mut self.blocked_events);
    }

    /// Ends all faults and starts all stopped processes.
    pub fn heal_fleet(&mut self) {
        for fault in self.world.faults.clone() {
            self.remove_fault(fault);
        }
        for node in Vec::from_iter(self.hosts.keys().copied()) {
            self.start_node(node);
        }
    }

    /// Starts the node's process unless it is running.
    pub fn start_node(&mut self, node: NodeId) {
        let host = self.hosts.get(&node);
        if host.is_none_or(|host| host.process.is_none()) {
            self.world
                .trace_line(format_args!("fault ends: node {node} starts"));
            let boot_count = host.map_or(1, |host| host.id.boot_count + 1);
            self.hosts.insert(
                node,
                Host::start(&mut self.world, ProcessId { node, boot_count }),
            );
        }
    }

    /// Ends the node's process. A write in flight is either durable or lost.
    pub fn stop_node(&mut self, node: NodeId, shutdown: Shutdown) {
        let (world, is_power_loss) = (&mut self.world, shutdown == Shutdown::PowerLoss);
        world.trace_line(format_args!("fault starts: {shutdown:?} of node {node}"));
        world.coverage.count_variant("fault", &shutdown);
        let host = self.hosts.get_mut(&node).expect("every node has a host");
        // The process sees the sync, so that the checkers get its events. Its replies may still be lost.
        if world
            .disks
            .get(&node)
            .is_some_and(|disk| !disk.unsynced_batch.is_empty())
            && world.rng.random()
        {
            host.handle_input(world, Input::Synced);
        }
        host.process = None;
        host.has_power &= !is_power_loss;
        world.close_node_sockets(node, is_power_loss);
        if let Some(disk) = world.disks.get_mut(&node) {
            disk.marker.take_if(|_| is_power_loss);
            disk.unsynced_batch.clear();
        }
    }

    /// Tells a log node to hand over its streams and leases. The caller stops it afterwards.
    pub fn drain_node(&mut self, node: NodeId) {
        self.send_input(node, Input::Drain);
    }

    /// Tells a log node that its store is a copy, or the original again.
    pub fn set_store_suspended(&mut self, node: NodeId, is_suspended: bool) {
        self.send_input(node, Input::StoreSuspension(is_suspended));
    }

    /// Returns whether a draining log node has nothing left to hand over.
    pub fn is_drained(&self, node: NodeId) -> bool {
        self.find_process::<LogNodeProcess>(node)
            .is_some_and(|process| process.node.is_drained())
    }

    /// Copies the synced content of a log node's disk, for [`DiskLoss::Restore`].
    pub fn snapshot_disk(&mut self, node: NodeId) {
        let mut snapshot = self.world.disks[&node].clone();
        snapshot.unsynced_batch.clear();
        (snapshot.marker, snapshot.address) = (None, None);
        self.disk_snapshots.insert(node, snapshot);
    }

    /// Cuts a log node's power and damages its disk. Returns false, and does nothing, if a timeline
    /// would then have two lost replicas, which is outside the fault model.
    pub fn lose_disk(&mut self, node: NodeId, loss: DiskLoss) -> bool {
        let catalog = self.world.catalog.clone();
        let specs = Vec::from_iter(
            catalog
                .iter_timelines()
                .filter(|spec| spec.membership.contains(node)),
        );
        let lost_replicas = &self.world.history.lost_replicas;
        if specs.iter().any(|spec| {
            spec.membership
                .iter_nodes()
                .any(|peer| peer != node && lost_replicas.contains(&(spec.id, peer)))
        }) {
            return false;
        }
        self.stop_node(node, Shutdown::PowerLoss);
        let replicas = specs.iter().map(|spec| (spec.id, node));
        self.world.history.lost_replicas.extend(replicas);
        let world = &mut self.world;
        world.trace_line(format_args!("fault starts: {loss:?} of node {node}"));
        world.coverage.count_variant("fault", &loss);
        let disk = world.disks.entry(node).or_default();
        let served_generation = disk.served_generation;
        match loss {
            DiskLoss::Wipe => *disk = Disk::default(),
            DiskLoss::Restore => {
                *disk = self.disk_snapshots.get(&node).cloned().unwrap_or_default()
            }
            DiskLoss::Corruption => {
                for timeline in Vec::from_iter(disk.kept_prefixes.keys().copied()) {
                    if world.rng.random_bool(0.5) {
                        disk.truncate_at_gap(timeline);
                    }
                }
                for log in disk.logs.values_mut() {
                    log.data
                        .truncate(world.rng.random_range(0..=log.data.len()));
                }
            }
        }
        disk.is_damaged |= loss != DiskLoss::Restore || !self.disk_snapshots.contains_key(&node);
        // A copy that was taken during a start knows the generation that this start requested.
        let mut requests = disk.history.requests.iter();
        let is_evident = disk.is_damaged || requests.all(|request| request.1 < served_generation);
        disk.expected_verification = is_evident.then_some(DiskVerification::Damaged);
        true
    }
}
