//! The processes, their links and the queue of events.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use walbroker_catalog::Catalog;
use walbroker_catalog::chain::{
    CatalogChain, ChainAction, LinkId, LinkMessage, LinkPeer, StoredBatch,
};
use walbroker_core::{Instant, NodeId};

use crate::checker::Checker;
use crate::pruning::Pruning;

pub(crate) const ORIGINAL_STORE: usize = 0;
pub(crate) const COPIED_STORE: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ProcessId {
    pub(crate) index: usize,
    nonce: u64,
}

type Event = Box<dyn FnOnce(&mut World)>;
type Input = Box<dyn FnOnce(&mut CatalogChain, Instant)>;

pub(crate) struct Process {
    pub(crate) id: ProcessId,
    /// `None` for a client with the store.
    pub(crate) node: Option<NodeId>,
    pub(crate) chain: CatalogChain,
    pub(crate) store: usize,
    /// Whether it belongs to a second fleet, which has its own name for the copied store.
    pub(crate) is_foreign: bool,
    pub(crate) resume_time: Instant,
    inputs: Vec<Input>,
    deadline: Instant,
}

struct Link {
    ends: [ProcessId; 2],
    /// Keeps the messages in order.
    arrival_time: Instant,
}

pub(crate) struct World {
    pub(crate) now: Instant,
    pub(crate) rng: SmallRng,
    pub(crate) processes: Vec<Process>,
    pub(crate) stores: [BTreeMap<u64, StoredBatch>; 2],
    /// Those whose last 404 was false.
    pub(crate) misinformed_processes: BTreeSet<ProcessId>,
    pub(crate) fault_probability: f64,
    /// The latency in each direction. `None` draws one per request.
    pub(crate) store_latency: Option<Duration>,
    /// Whether the store acknowledges the next batch without storing it.
    pub(crate) drops_next_put: bool,
    pub(crate) pruning: Pruning,
    pub(crate) checker: Checker,
    pub(crate) paths: BTreeSet<&'static str>,
    links: BTreeMap<LinkId, Link>,
    events: BTreeMap<(Instant, u64), Event>,
    number_count: u64,
}

impl World {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            now: Instant::ZERO,
            rng: SmallRng::seed_from_u64(seed),
            processes: Vec::new(),
            stores: Default::default(),
            misinformed_processes: BTreeSet::new(),
            fault_probability: 0.0,
            store_latency: None,
            drops_next_put: false,
            pruning: Pruning::default(),
            checker: Checker::default(),
            paths: BTreeSet::new(),
            links: BTreeMap::new(),
            events: BTreeMap::new(),
            number_count: 0,
        }
    }

    pub(crate) fn generate_number(&mut self) -> u64 {
        self.number_count += 1;
        self.number_count
    }

    pub(crate) fn draw_fault(&mut self) -> bool {
        self.rng.random_bool(self.fault_probability)
    }

    pub(crate) fn draw_duration(&mut self, max_millis: u64) -> Duration {
        Duration::from_micros(self.rng.random_range(1..max_millis * 1000))
    }

    pub(crate) fn schedule_event(
        &mut self,
        delay: Duration,
        event: impl FnOnce(&mut Self) + 'static,
    ) {
        let key = (self.now + delay, self.generate_number());
        self.events.insert(key, Box::new(event));
    }

    /// The input is lost if `id` has ended.
    pub(crate) fn schedule_input(
        &mut self,
        delay: Duration,
        id: ProcessId,
        input: impl FnOnce(&mut CatalogChain, Instant) + 'static,
    ) {
        self.schedule_event(delay, move |world| {
            let process = &mut world.processes[id.index];
            if process.id == id {
                process.inputs.push(Box::new(input));
                process.deadline = world.now;
            }
        });
    }

    pub(crate) fn advance_time(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        self.schedule_event(duration, |_| ());
        while self.now < end_time {
            let steps = self
                .processes
                .iter()
                .map(|process| (process.deadline.max(process.resume_time), process.id));
            let ((step_time, process), event) =
                (steps.min().unwrap(), self.events.first_entry().unwrap());
            self.now = step_time.min(event.key().0);
            if step_time < event.key().0 {
                self.run_step(process);
            } else {
                event.remove()(self);
            }
        }
    }

    /// Adds a process, or replaces the one at `index` and keeps its store.
    pub(crate) fn start_process(&mut self, index: usize, node: Option<NodeId>, head: Arc<Catalog>) {
        let id = ProcessId {
            index,
            nonce: self.rng.random(),
        };
        let mut chain = CatalogChain::new(self.now, head, id.nonce, node);
        if let Some(node) = node {
            chain.set_node(node);
        }
        let previous = (index < self.processes.len()).then(|| self.processes.remove(index));
        let (store, is_foreign) = previous.map_or((ORIGINAL_STORE, false), |process| {
            (process.store, process.is_foreign)
        });
        let (resume_time, deadline, inputs) = (self.now, self.now, Vec::new());
        self.processes.insert(
            index,
            Process {
                id,
                node,
                chain,
                store,
                is_foreign,
                resume_time,
                inputs,
                deadline,
            },
        );
        self.close_links(|ends| ends.contains(&index));
    }

    /// Links two processes, or one to itself, unless they are linked.
    pub(crate) fn open_link(&mut self, indexes: [usize; 2]) {
        let ends = indexes.map(|index| self.processes[index].id);
        if self.links.values().any(|link| link.ends == ends) {
            return;
        }
        let (link, arrival_time) = (self.generate_number(), self.now);
        self.links.insert(link, Link { ends, arrival_time });
        for side in 0..2 {
            let (own, other) = (
                &self.processes[indexes[side]],
                &self.processes[indexes[1 - side]],
            );
            let peer = LinkPeer {
                is_node: other.node.is_some(),
                node: other.node,
                has_same_store_name: own.is_foreign == other.is_foreign,
            };
            self.schedule_input(Duration::ZERO, ends[side], move |chain, _| {
                chain.add_link(link, peer)
            });
        }
    }

    pub(crate) fn close_links(&mut self, is_closed: impl Fn([usize; 2]) -> bool) {
        let links = self
            .links
            .iter()
            .filter(|(_, link)| is_closed(link.ends.map(|end| end.index)));
        for link in Vec::from_iter(links.map(|(&id, _)| id)) {
            self.close_link(link);
        }
    }

    /// Each end notices it at another time.
    fn close_link(&mut self, id: LinkId) {
        for end in self
            .links
            .remove(&id)
            .into_iter()
            .flat_map(|link| link.ends)
        {
            let delay = self.draw_duration(5000);
            self.schedule_input(delay, end, move |chain, _| chain.remove_link(id));
        }
    }

    fn run_step(&mut self, id: ProcessId) {
        let process = &mut self.processes[id.index];
        for input in process.inputs.drain(..) {
            input(&mut process.chain, self.now);
        }
        let actions = process.chain.poll_actions(self.now);
        process.deadline = process.chain.get_deadline(self.now);
        assert!(process.deadline > self.now, "process {id:?} never sleeps");
        for action in actions {
            match action {
                ChainAction::Send(link, message) => self.send_message(id, link, message),
                ChainAction::CloseLink(link, _) => {
                    self.check_refusal(id);
                    self.close_link(link);
                }
                ChainAction::Applied { batch, .. } => self.check_application(id, &batch),
                ChainAction::Confirmed(request, result) => {
                    self.check_confirmation(id, request, result.is_ok())
                }
                ChainAction::Decided(request, result) => self.check_decision(id, request, result),
                request => self.start_store_request(id, request),
            }
        }
    }

    fn send_message(&mut self, sender: ProcessId, id: LinkId, message: LinkMessage) {
        let max_millis = if self.draw_fault() && self.draw_fault() {
            2000
        } else {
            2
        };
        let arrival_time = self.now + self.draw_duration(max_millis);
        let Some(link) = self.links.get_mut(&id) else {
            return;
        };
        link.arrival_time = link.arrival_time.max(arrival_time);
        let (delay, receiver) = (
            link.arrival_time - self.now,
            link.ends[usize::from(link.ends[0] == sender)],
        );
        if let LinkMessage::Batch(stored) = &message {
            self.check_relay(receiver, &stored.batch);
        }
        self.schedule_input(delay, receiver, move |chain, now| {
            chain.handle_message(now, id, message)
        });
    }
}
