//! The state of a session and of a cluster, apart from their timelines.

use std::collections::BTreeMap;
use std::time::Duration;

use walbroker_core::progress::{Incarnation, NodeLoad, NodeRole};
use walbroker_core::{Instant, NodeId, TenantId, TimelineId};

use super::MAX_RACK_BYTES;
use super::queries::Queries;
use super::quotas::SessionClass;
use crate::flow::{BROKER_WINDOW, Backlog, Flow};
use crate::{MAX_PUBLISHER_COUNT, Participant, ProtocolError, Reporter};

/// The least time between two batches of loads to one session. Each batch scans every node.
const LOAD_INTERVAL: Duration = Duration::from_millis(400);
/// This many sessions flush together. If a large fleet did, the last message and all inputs would
/// wait for the I/O threads for tens of milliseconds.
const FLUSH_GROUP_SIZE: u16 = 160;
/// The time between the flushes of two groups: what one thread needs to send a group's messages.
const FLUSH_GROUP_OFFSET: Duration = Duration::from_millis(5);

/// A session of a [`Router`](super::Router). Ids are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId {
    pub(super) index: u16,
    pub(super) serial: u64,
}

/// Why a router refused or closed a session, or refused a registration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SessionError {
    #[error("the session was silent for too long, or a newer session of its node replaced it")]
    Closed,
    #[error(
        "node {node} has a session with a higher incarnation (generation {}, boot_count {})",
        current.generation,
        current.boot_count
    )]
    StaleIncarnation { node: NodeId, current: Incarnation },
    #[error("id {0} has a session of a node or of another tenant")]
    IdInUse(NodeId),
    #[error("rack has {0} bytes: the limit is {MAX_RACK_BYTES}")]
    RackTooLong(usize),
    #[error("the broker's quota {quota} = {limit} is exhausted")]
    QuotaExceeded { quota: &'static str, limit: usize },
    #[error("the tenants' share ({limit}) of the broker's quota {quota} is exhausted")]
    TenantQuotaExceeded { quota: &'static str, limit: usize },
    #[error("timeline {0} has reached the limit of {MAX_PUBLISHER_COUNT} publishers")]
    TooManyPublishers(TimelineId),
    #[error(transparent)]
    Protocol(ProtocolError),
}

#[derive(Clone, Debug)]
pub(super) struct Session {
    pub(super) id: SessionId,
    pub(super) participant: Participant,
    pub(super) tenant: Option<TenantId>,
    pub(super) flow: Flow<BROKER_WINDOW>,
    pub(super) last_message_time: Instant,
    /// Whether the client has sent all that it had when the session opened.
    pub(super) is_republished: bool,
    /// The latest refusal of a registration that the client has not been sent.
    pub(super) refusal: Option<SessionError>,
    /// The vacant handles of a session without a stream, whose handles the router assigns.
    pub(super) free_handles: Option<Vec<u32>>,
    /// How many units of `max_registrations` each handle takes.
    pub(super) handle_weight: usize,
    /// The number of the first query that the session has not been sent. Only the fleet's nodes get any.
    pub(super) query_cursor: Option<u64>,
    /// The [`Cluster::load_version`] that the client has been sent.
    load_version: u64,
    next_loads_time: Instant,
}

impl Session {
    pub(super) fn new(
        now: Instant,
        id: SessionId,
        participant: Participant,
        tenant: Option<TenantId>,
    ) -> Self {
        Self {
            id,
            query_cursor: (participant.reporter.is_some() && tenant.is_none()).then_some(0),
            participant,
            tenant,
            flow: Flow::with_flush_offset(
                FLUSH_GROUP_OFFSET * (id.index / FLUSH_GROUP_SIZE).into(),
            ),
            last_message_time: now,
            is_republished: false,
            refusal: None,
            free_handles: None,
            handle_weight: 1,
            load_version: 0,
            next_loads_time: now,
        }
    }

    pub(super) fn get_class(&self) -> SessionClass {
        SessionClass::new(&self.participant, self.tenant)
    }

    pub(super) fn get_deadline(&self, backlog: Backlog, flush_interval: Duration) -> Instant {
        let backlog = match self.refusal {
            Some(_) => Backlog::FullBatch,
            None => backlog,
        };
        self.flow.get_deadline(backlog, flush_interval)
    }

    /// Returns the log nodes' loads that changed. They travel with reports or heartbeats.
    pub(super) fn collect_loads(
        &mut self,
        now: Instant,
        cluster: &Cluster,
    ) -> Vec<(NodeId, NodeLoad)> {
        let role = (self.participant.reporter.as_ref()).map(|reporter| reporter.role);
        let is_recipient = role != Some(NodeRole::LogNode) && self.tenant.is_none();
        if !is_recipient || now < self.next_loads_time || self.load_version == cluster.load_version
        {
            return Vec::new();
        }
        self.next_loads_time = now + LOAD_INTERVAL;
        let sent_version = std::mem::replace(&mut self.load_version, cluster.load_version);
        (cluster.nodes.iter())
            .filter(|(_, node)| node.load_version > sent_version)
            .filter_map(|(id, node)| Some((*id, node.load?)))
            .collect()
    }
}

#[derive(Clone, Debug)]
pub(super) struct Node {
    pub(super) session: SessionId,
    pub(super) reporter: Reporter,
    pub(super) load: Option<NodeLoad>,
    load_version: u64,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Cluster {
    pub(super) nodes: BTreeMap<NodeId, Node>,
    pub(super) queries: Queries,
    session_count: usize,
    /// The number of loads that log nodes have published.
    load_version: u64,
}

impl Cluster {
    pub(super) fn add_session(&mut self, session: SessionId, reporter: Option<&Reporter>) {
        self.session_count += 1;
        if let Some(reporter) = reporter {
            let node = Node {
                session,
                reporter: reporter.clone(),
                load: None,
                load_version: 0,
            };
            self.nodes.insert(reporter.node, node);
        }
    }

    /// Returns the number of remaining sessions.
    pub(super) fn remove_session(
        &mut self,
        session: SessionId,
        reporter: Option<&Reporter>,
    ) -> usize {
        self.queries.remove_session(session);
        if let Some(reporter) = reporter {
            self.nodes.remove(&reporter.node);
        }
        self.session_count -= 1;
        self.session_count
    }

    pub(super) fn set_load(&mut self, node: NodeId, load: NodeLoad) {
        if let Some(node) = self.nodes.get_mut(&node) {
            node.load = Some(load);
            if node.reporter.role == NodeRole::LogNode {
                self.load_version += 1;
                node.load_version = self.load_version;
            }
        }
    }
}
