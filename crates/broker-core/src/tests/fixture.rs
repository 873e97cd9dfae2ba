use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use walbroker_core::progress::{Incarnation, NodeLoad, NodeRole, Progress};
use walbroker_core::{ClusterId, Instant, Lsn, NodeId, TenantId, TimelineId};

use crate::*;

pub(super) const CLUSTER: ClusterId = ClusterId { high: 0, low: 1 };
pub(super) const TIMELINE: TimelineId = TimelineId { high: 0, low: 0 };
const STEP: Duration = Duration::from_millis(20);

pub(super) fn create_progress(lsn: u64) -> Progress {
    Progress {
        flush_lsn: Lsn(lsn),
        commit_lsn: Lsn(lsn),
        ..Progress::default()
    }
}

/// Nodes from 100 are page servers.
pub(super) fn create_reporter(node: u32, boot_count: u64) -> Reporter {
    Reporter {
        node: NodeId(node),
        role: if node < 100 {
            NodeRole::LogNode
        } else {
            NodeRole::PageServer
        },
        rack: "rack".to_owned(),
        incarnation: Incarnation {
            boot_count,
            ..Incarnation::default()
        },
    }
}

pub(super) fn create_participant(node: u32, boot_count: u64) -> Participant {
    Participant {
        cluster: CLUSTER,
        reporter: Some(create_reporter(node, boot_count)),
    }
}

pub(super) struct Stream {
    pub(super) session: SessionId,
    requests: VecDeque<ClientMessage>,
    pub(super) responses: VecDeque<BrokerMessage>,
    pub(super) blocks_requests: bool,
    pub(super) blocks_responses: bool,
}

pub(super) struct Client {
    pub(super) state: ClientState,
    pub(super) participant: Participant,
    tenant: Option<TenantId>,
    pub(super) streams: BTreeMap<usize, Stream>,
    pub(super) view: BTreeMap<(TimelineId, NodeId), Progress>,
    pub(super) loads: BTreeMap<NodeId, NodeLoad>,
    pub(super) report_count: usize,
    pub(super) refusal: Option<String>,
}

pub(super) struct Network {
    pub(super) now: Instant,
    pub(super) routers: Vec<Router>,
    pub(super) clients: Vec<Client>,
}

impl Network {
    pub(super) fn new(broker_count: usize, settings: RouterSettings) -> Self {
        Self {
            now: Instant::ZERO,
            routers: vec![Router::new(settings); broker_count],
            clients: Vec::new(),
        }
    }

    /// Creates a network with default settings and one client per element of `nodes`.
    pub(super) fn with_nodes(broker_count: usize, nodes: &[u32]) -> Self {
        let mut network = Self::new(broker_count, RouterSettings::default());
        for &node in nodes {
            network.add_client(create_participant(node, 0), None);
        }
        network
    }

    pub(super) fn add_client(
        &mut self,
        participant: Participant,
        tenant: Option<TenantId>,
    ) -> usize {
        self.clients.push(Client {
            state: ClientState::new(self.routers.len(), 0),
            participant,
            tenant,
            streams: BTreeMap::new(),
            view: BTreeMap::new(),
            loads: BTreeMap::new(),
            report_count: 0,
            refusal: None,
        });
        for broker in 0..self.routers.len() {
            self.reconnect_client(self.clients.len() - 1, broker);
        }
        self.clients.len() - 1
    }

    pub(super) fn reconnect_client(&mut self, client: usize, broker: usize) {
        let client = &mut self.clients[client];
        let session =
            self.routers[broker].open_session(self.now, client.participant.clone(), client.tenant);
        let stream = Stream {
            session: session.unwrap(),
            requests: VecDeque::new(),
            responses: VecDeque::new(),
            blocks_requests: false,
            blocks_responses: false,
        };
        client.streams.insert(broker, stream);
        client.state.open_session(broker);
    }

    pub(super) fn restart_broker(&mut self, broker: usize) {
        self.routers[broker] = Router::default();
        for client in 0..self.clients.len() {
            self.reconnect_client(client, broker);
        }
    }

    pub(super) fn get_stream(&mut self, client: usize, broker: usize) -> &mut Stream {
        self.clients[client].streams.get_mut(&broker).unwrap()
    }

    pub(super) fn publish_lsn(&mut self, client: usize, timeline: TimelineId, lsn: u64) {
        let state = &mut self.clients[client].state;
        state.register_timeline(timeline, None);
        state.publish_progress(timeline, create_progress(lsn));
    }

    /// Returns the `flush_lsn` of `node` in the view of `client`.
    pub(super) fn get_lsn(&self, client: usize, timeline: TimelineId, node: u32) -> Option<u64> {
        let progress = self.clients[client].view.get(&(timeline, NodeId(node)))?;
        Some(progress.flush_lsn.0)
    }

    pub(super) fn run_millis(&mut self, millis: u64) {
        let end = self.now + Duration::from_millis(millis);
        while self.now < end {
            self.now = self.now + STEP;
            for client in &mut self.clients {
                client.exchange_messages(self.now, &mut self.routers);
                client.take_updates();
            }
        }
    }
}

impl Client {
    fn exchange_messages(&mut self, now: Instant, routers: &mut [Router]) {
        for (&broker, stream) in &mut self.streams {
            while let Some(message) = self.state.poll_message(now, broker) {
                stream.requests.push_back(message);
            }
            while let Some(message) = stream.requests.pop_front_if(|_| !stream.blocks_requests) {
                routers[broker]
                    .handle_message(now, stream.session, &message)
                    .unwrap();
            }
            while let Some(message) = routers[broker].poll_message(now, stream.session).unwrap() {
                stream.responses.push_back(message);
            }
            while let Some(message) = stream.responses.pop_front_if(|_| !stream.blocks_responses) {
                self.state.handle_message(now, broker, &message).unwrap();
                self.refusal = message.refusal.or(self.refusal.take());
            }
        }
    }

    fn take_updates(&mut self) {
        let updates = self.state.poll_updates().unwrap_or_default();
        self.report_count += updates.reports.len();
        self.loads.extend(updates.loads);
        for report in updates.reports {
            self.view
                .insert((report.timeline, report.node), report.progress);
        }
    }
}
