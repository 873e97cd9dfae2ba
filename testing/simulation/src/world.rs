//! Everything outside the processes: time, randomness, network, disks and the object store.

use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use walbroker_catalog::Catalog;
use walbroker_core::NodeId;

use crate::checker::{History, SegmentTimes};
use crate::disk::Disk;
use crate::network::{Endpoint, Packet, Socket};
use crate::process::Input;
use crate::store::{ObjectStore, StoreRequest};
use crate::{Coverage, Fault, SimulationSettings};

/// One run of the program on a host. Inputs for an earlier run are discarded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ProcessId {
    pub(crate) node: NodeId,
    pub(crate) boot_count: u64,
}

#[derive(Debug)]
pub(crate) enum Event {
    Input(ProcessId, Input),
    /// A packet arrives at this socket.
    Packet(Socket, Packet),
    /// A request takes effect. Its reply goes to the process, if there is one.
    Store(StoreRequest, Option<ProcessId>),
}

/// An event's time, and a sequence number that orders simultaneous events.
pub(crate) type EventKey = (Duration, u64);

pub(crate) struct World {
    pub(crate) settings: SimulationSettings,
    pub(crate) now: Duration,
    pub(crate) rng: Xoshiro256PlusPlus,
    pub(crate) events: BTreeMap<EventKey, Box<Event>>,
    pub(crate) event_count: u64,
    /// The active faults.
    pub(crate) faults: Vec<Fault>,
    /// Indexed by [`Socket`].
    pub(crate) endpoints: Vec<Endpoint>,
    pub(crate) disks: BTreeMap<NodeId, Disk>,
    pub(crate) store: ObjectStore,
    /// The processes that use a copy of `store`, each with whether its settings are unchanged.
    pub(crate) relocated_processes: HashMap<ProcessId, bool>,
    pub(crate) catalog: Rc<Catalog>,
    /// The earlier versions since the last restore, which false 404s can pass off as the latest.
    pub(crate) earlier_catalogs: Vec<Rc<Catalog>>,
    /// The catalog of each log node's last process, with which its reads find their objects.
    pub(crate) node_catalogs: BTreeMap<NodeId, Rc<Catalog>>,
    pub(crate) segment_times: SegmentTimes,
    pub(crate) history: History,
    pub(crate) coverage: Coverage,
}

impl World {
    pub(crate) fn new(settings: SimulationSettings) -> Self {
        Self {
            settings,
            now: Duration::ZERO,
            rng: Xoshiro256PlusPlus::seed_from_u64(settings.seed),
            events: BTreeMap::new(),
            event_count: 0,
            faults: Vec::new(),
            endpoints: Vec::new(),
            disks: BTreeMap::new(),
            store: ObjectStore::default(),
            relocated_processes: HashMap::new(),
            catalog: Rc::new(Catalog::new(1.into())),
            earlier_catalogs: Vec::new(),
            node_catalogs: BTreeMap::new(),
            segment_times: SegmentTimes::new(),
            history: History::default(),
            coverage: Coverage::default(),
        }
    }

    pub(crate) fn schedule_event(&mut self, delay: Duration, event: Event) {
        self.event_count += 1;
        self.events
            .insert((self.now + delay, self.event_count), Box::new(event));
    }

    pub(crate) fn schedule_input(&mut self, delay: Duration, process: ProcessId, input: Input) {
        self.schedule_event(delay, Event::Input(process, input));
    }

    pub(crate) fn draw_duration(&mut self, max_duration: Duration) -> Duration {
        Duration::from_micros(self.rng.random_range(1..=max_duration.as_micros() as u64))
    }

    /// Returns the duration of one packet, disk write or store request.
    pub(crate) fn draw_latency(&mut self) -> Duration {
        let is_spike = self.has_fault(Fault::LatencySpikes) && self.rng.random_ratio(1, 50);
        self.draw_duration(if is_spike {
            Duration::from_secs(3)
        } else {
            self.settings.max_latency
        })
    }

    pub(crate) fn draw_sync_latency(&mut self) -> Duration {
        let delay = self.faults.iter().find_map(|fault| match *fault {
            Fault::SlowSyncs(delay) => Some(delay),
            _ => None,
        });
        self.draw_latency() + delay.unwrap_or_default()
    }

    pub(crate) fn draw_read_latency(&mut self, node: NodeId) -> Duration {
        let delay = self.faults.iter().find_map(|fault| match *fault {
            Fault::SlowReads(slow_node, delay) if slow_node == node => Some(delay),
            _ => None,
        });
        self.draw_latency() + delay.unwrap_or_default()
    }

    pub(crate) fn has_fault(&self, fault: Fault) -> bool {
        self.faults.contains(&fault)
    }

    pub(crate) fn get_disk_mut(&mut self, node: NodeId) -> &mut Disk {
        self.disks.entry(node).or_default()
    }

    pub(crate) fn trace_line(&self, line: std::fmt::Arguments<'_>) {
        if self.settings.is_traced {
            println!("{:10.6} {line}", self.now.as_secs_f64());
        }
    }
}
