//! The event loop.

use std::any::Any;
use std::collections::BTreeMap;
use std::time::Duration;

use walbroker_catalog::fleet::ReplacementSettings;
use walbroker_client_core::consumer::ConsumerSettings;
use walbroker_core::NodeId;
use walbroker_log_node_core::LogNodeSettings;

use crate::disk::Disk;
use crate::host::Host;
use crate::network::SYN_INTERVAL;
use crate::process::{Input, Process};
use crate::world::{Event, EventKey, World};
use crate::{BROKERS, Coverage, Fault, LOG_NODES, OPERATOR, PAGE_SERVERS, WRITERS};

/// How often conditions are evaluated and all disks are audited.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// The parameters of a run.
#[derive(Clone, Copy, Debug)]
pub struct SimulationSettings {
    pub seed: u64,
    /// Whether every step is printed.
    pub is_traced: bool,
    /// One or two.
    pub broker_count: usize,
    /// The longest duration of a packet, a disk write or a store request without a fault.
    pub max_latency: Duration,
    pub disk_budget_bytes: u64,
    pub checkpoint_interval: Duration,
    /// With a limit on a page server's changes, logs hold page records instead of random bytes.
    pub page_memory_bytes: Option<usize>,
    /// Whether each page server shares its rack with a log node.
    pub has_zones: bool,
    pub log_node: LogNodeSettings,
    /// Whether the tenant of [`crate::FAULTY_WRITER`] is in `trusted_tenants`.
    pub trusts_tenants: bool,
    /// Whether log nodes expire log by age, and delete the segments of expired log and deleted timelines.
    pub has_retention: bool,
    pub consumer: ConsumerSettings,
    pub replacement: ReplacementSettings,
    /// When the operator raises the format level from the lowest to the latest. `None` starts with the latest.
    pub format_upgrade_time: Option<Duration>,
}

impl Default for SimulationSettings {
    fn default() -> Self {
        Self {
            seed: 0,
            is_traced: false,
            broker_count: 1,
            max_latency: Duration::from_millis(2),
            disk_budget_bytes: 1 << 30,
            checkpoint_interval: Duration::from_secs(1),
            page_memory_bytes: None,
            has_zones: false,
            log_node: LogNodeSettings::default(),
            trusts_tenants: false,
            has_retention: false,
            // Low enough that a standby sends both copies and notices.
            consumer: ConsumerSettings {
                max_copy_rate: 2000,
                ..ConsumerSettings::default()
            },
            replacement: ReplacementSettings::default(),
            format_upgrade_time: None,
        }
    }
}

impl SimulationSettings {
    pub(crate) fn has_hibernation(&self) -> bool {
        self.log_node.hibernation_delay.is_some()
    }
}

/// A simulated fleet. Every method that advances time panics if a promise is violated.
pub struct Simulation {
    pub(crate) world: World,
    pub(crate) hosts: BTreeMap<NodeId, Host>,
    pub(crate) disk_snapshots: BTreeMap<NodeId, Disk>,
    /// The events that an active fault delays.
    pub(crate) blocked_events: BTreeMap<EventKey, Box<Event>>,
    next_audit_time: Duration,
}

impl Simulation {
    /// Starts all processes, with no timelines.
    pub fn new(settings: SimulationSettings) -> Self {
        let mut simulation = Self {
            world: World::new(settings),
            hosts: BTreeMap::new(),
            disk_snapshots: BTreeMap::new(),
            blocked_events: BTreeMap::new(),
            next_audit_time: Duration::ZERO,
        };
        if settings.format_upgrade_time.is_none() {
            simulation.world.upgrade_formats();
        }
        simulation.register_nodes();
        for node in [
            &LOG_NODES[..],
            &PAGE_SERVERS,
            &WRITERS,
            &BROKERS[..settings.broker_count],
            &[OPERATOR],
        ]
        .concat()
        {
            simulation.start_node(node);
        }
        simulation
    }

    /// Returns the paths reached so far.
    pub fn get_coverage(&self) -> &Coverage {
        &self.world.coverage
    }

    /// Advances time by `duration`.
    pub fn run_for(&mut self, duration: Duration) {
        let end_time = self.world.now + duration;
        while let Some(entry) = self
            .world
            .events
            .first_entry()
            .filter(|entry| entry.key().0 <= end_time)
        {
            let (key, event) = entry.remove_entry();
            self.world.now = self.world.now.max(key.0);
            if self.is_blocked(&event) {
                self.blocked_events.insert(key, event);
            } else {
                self.dispatch_event(*event);
            }
            if self.world.now >= self.next_audit_time {
                self.audit_disks();
                self.repair_empty_timelines();
            }
        }
        self.world.now = end_time;
    }

    /// Advances time until `condition` holds, and returns false if it does not within `timeout`.
    pub fn run_until(&mut self, timeout: Duration, condition: impl Fn(&Self) -> bool) -> bool {
        let deadline = self.world.now + timeout;
        while !condition(self) {
            if self.world.now >= deadline {
                return false;
            }
            self.run_for(CHECK_INTERVAL);
        }
        true
    }

    pub(crate) fn find_process<P: Process>(&self, node: NodeId) -> Option<&P> {
        let process: &dyn Any = self.hosts.get(&node)?.process.as_deref()?;
        process.downcast_ref()
    }

    pub(crate) fn send_input(&mut self, node: NodeId, input: Input) {
        self.world
            .schedule_input(Duration::ZERO, self.hosts[&node].id, input);
    }

    fn is_blocked(&self, event: &Event) -> bool {
        let world = &self.world;
        match event {
            Event::Input(id, input) => {
                world.has_fault(Fault::Pause(id.node))
                    || (matches!(input, Input::Synced)
                        && world.has_fault(Fault::DiskStall(id.node)))
            }
            Event::Packet(socket, _) => {
                let (from, to) = (
                    world.get_socket_node(socket.get_peer()),
                    world.get_socket_node(*socket),
                );
                let (client, server) = if socket.is_server() {
                    (from, to)
                } else {
                    (to, from)
                };
                world.has_fault(Fault::Firewall { client, server })
                    || (world.faults.iter()).any(|fault| fault.blocks_packet(from, to))
            }
            Event::Store(..) => false,
        }
    }

    fn dispatch_event(&mut self, event: Event) {
        let world = &mut self.world;
        match event {
            Event::Input(id, input) => {
                if let Some(host) = self.hosts.get_mut(&id.node).filter(|host| host.id == id) {
                    host.handle_input(world, input);
                }
            }
            Event::Packet(socket, packet) => {
                let host = self
                    .hosts
                    .get_mut(&world.get_socket_node(socket))
                    .expect("every node has a host");
                if !host.has_power && world.is_connecting(socket, &packet) {
                    return world.schedule_event(SYN_INTERVAL, Event::Packet(socket, packet));
                }
                if host.process.is_none() {
                    world.abandon_socket(socket);
                }
                if host.has_power && world.accept_packet(socket, &packet) {
                    host.handle_input(world, Input::Packet(socket, packet));
                }
            }
            Event::Store(request, Some(process)) => self.answer_store_request(process, request),
            Event::Store(request, None) => {
                world.coverage.count_path("store.write_after_failure");
                world.apply_store_request(request);
            }
        }
    }

    /// Acts as the operator who runs `timeline repair --all-empty`.
    fn repair_empty_timelines(&mut self) {
        for timeline in self.world.history.stopped_empty_timelines.clone() {
            if let Some(spec) = self
                .world
                .catalog
                .get_timeline(timeline)
                .filter(|_| self.world.faults.is_empty())
            {
                self.repair_timeline(timeline, spec.start_lsn);
            }
        }
    }

    fn audit_disks(&mut self) {
        let world = &self.world;
        self.next_audit_time = world.now + CHECK_INTERVAL;
        for spec in world.catalog.iter_timelines() {
            world.check_copies("an audit", spec.id);
            for node in spec.membership.members {
                if let Some(log) = world.disks[&node].logs.get(&spec.id)
                    && !log.start_lsn.0.is_multiple_of(crate::SEGMENT_BYTES)
                    && !world.history.lost_replicas.contains(&(spec.id, node))
                {
                    world.check_remote_prefix(node, spec.id, log.start_lsn);
                }
            }
        }
    }
}
