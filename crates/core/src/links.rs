//! The client side of sessions with log nodes, shared by writers, consumers and peers.

mod hedging;

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;

pub use self::hedging::{HedgePolicy, HedgeSettings};
use crate::prefetch::prefetch_spare_capacity;
use crate::protocol::{Request, RequestBody, Response, SessionRole};
use crate::timeouts::{CLIENT_HEARTBEAT_INTERVAL, CLIENT_SESSION_TIMEOUT};
use crate::{NodeId, TimelineId};

/// How a driver opens and supervises its sessions.
#[derive(Clone, Copy, Debug)]
pub struct SessionOptions {
    pub role: SessionRole,
    /// How often an idle log node sends a heartbeat.
    pub heartbeat_interval: Duration,
    /// See [`crate::protocol::Hello::permits_idling`].
    pub permits_idling: bool,
    /// A session that receives no bytes for this long is closed. At least twice `heartbeat_interval`.
    pub silence_timeout: Duration,
}

impl SessionOptions {
    /// Writers need only a quorum and readers try other replicas, so neither needs fast detection.
    pub fn for_client(role: SessionRole) -> Self {
        Self {
            role,
            permits_idling: false,
            heartbeat_interval: CLIENT_HEARTBEAT_INTERVAL,
            silence_timeout: CLIENT_SESSION_TIMEOUT,
        }
    }
}

/// What happened on the link to one log node. Each session yields `Opened`, any number of
/// `Responses`, and `Closed`, before the next session to that node opens.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum LinkEvent {
    Opened,
    /// Empty if more of a slow, incomplete frame has arrived.
    Responses(Vec<Response>),
    Closed,
}

/// What a state machine asks of the transport.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum LinkCommand {
    /// Keep a session with the node open from now on, reconnecting when it fails or is silent.
    Connect,
    /// Close the session, which yields `Closed` if it was open, and open none until `Connect`.
    Disconnect,
    /// Send on the session whose `Opened` event was handled last, and never on a later one.
    Send(Vec<Request>),
}

#[derive(Clone, Debug, Default)]
struct Link {
    is_requested: bool,
    is_open: bool,
    requests: Vec<Request>,
    /// Sizes the next batch, which would otherwise be copied several times as it grows.
    last_batch_length: usize,
}

/// Collects requests into one batch per log node.
#[derive(Clone, Debug, Default)]
pub struct Links {
    links: FxHashMap<NodeId, Link>,
    /// The nodes whose `is_requested` has changed.
    changed_nodes: Vec<NodeId>,
    ready_nodes: VecDeque<NodeId>,
}

impl Links {
    /// Requests a session with `node` unless one is requested already.
    pub fn connect_node(&mut self, node: NodeId) {
        let link = self.links.entry(node).or_default();
        if !std::mem::replace(&mut link.is_requested, true) {
            self.changed_nodes.push(node);
        }
    }

    /// Closes the requested sessions whose node fails `is_needed`.
    pub fn retain_nodes(&mut self, is_needed: impl Fn(NodeId) -> bool) {
        for (&node, link) in &mut self.links {
            if link.is_requested && !is_needed(node) {
                link.is_requested = false;
                self.changed_nodes.push(node);
            }
        }
    }

    /// Repeats every request for a session, for a new transport, and returns their nodes.
    pub fn repeat_connects(&mut self) -> Vec<NodeId> {
        let requested = self.links.iter().filter(|(_, link)| link.is_requested);
        self.changed_nodes = requested.map(|(&node, _)| node).collect();
        self.changed_nodes.clone()
    }

    /// Returns whether a session with `node` is requested.
    pub fn is_requested(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.is_requested)
    }

    /// Records that the session with `node` opened or closed, and discards its unsent requests.
    pub fn set_open(&mut self, node: NodeId, is_open: bool) {
        let link = self.links.entry(node).or_default();
        link.is_open = is_open;
        link.requests = Vec::new();
    }

    /// Returns whether a session with `node` is open.
    pub fn is_open(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.is_open)
    }

    /// Iterates over the nodes with an open session.
    pub fn iter_open_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.links
            .iter()
            .filter(|(_, link)| link.is_open)
            .map(|(&node, _)| node)
    }

    /// Queues a request. Returns false, and discards it, if no session with `node` is open.
    pub fn send_request(&mut self, node: NodeId, timeline: TimelineId, body: RequestBody) -> bool {
        let Some(link) = self.links.get_mut(&node).filter(|link| link.is_open) else {
            return false;
        };
        if link.requests.is_empty() {
            self.ready_nodes.push_back(node);
            link.requests.reserve(link.last_batch_length * 3 / 2);
        }
        link.requests.push(Request { timeline, body });
        prefetch_spare_capacity(&link.requests);
        true
    }

    /// Returns the next command for the transport.
    pub fn poll_command(&mut self) -> Option<(NodeId, LinkCommand)> {
        if let Some(node) = self.changed_nodes.pop() {
            return Some(match self.is_requested(node) {
                true => (node, LinkCommand::Connect),
                false => (node, LinkCommand::Disconnect),
            });
        }
        while let Some(node) = self.ready_nodes.pop_front() {
            if let Some(link) = self
                .links
                .get_mut(&node)
                .filter(|link| !link.requests.is_empty())
            {
                let requests = std::mem::take(&mut link.requests);
                link.last_batch_length = requests.len();
                return Some((node, LinkCommand::Send(requests)));
            }
        }
        None
    }
}
