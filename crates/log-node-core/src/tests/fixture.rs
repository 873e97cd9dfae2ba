//! Three log nodes. Messages and syncs take no time unless a test holds them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use walbroker_catalog::testing::build_catalog;
use walbroker_catalog::{Catalog, Change};
use walbroker_core::links::{LinkCommand, LinkEvent};
use walbroker_core::progress::Incarnation;
use walbroker_core::protocol::*;
use walbroker_core::{Generation, Lsn, MembershipVersion, Term, TermHistory, WriterId};

use crate::*;

pub(super) const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
pub(super) const TIMELINE: TimelineId = TimelineId { high: 0, low: 1 };
pub(super) const DISK_USAGE: DiskUsage = DiskUsage {
    used_bytes: 0,
    live_bytes: 0,
    budget_bytes: 1 << 30,
    compaction_debt: 0.0,
};

pub(super) struct Cluster {
    pub(super) now: Instant,
    /// Nodes read it only in [`Self::deliver_catalog`], and their own commits never complete.
    pub(super) catalog: Catalog,
    pub(super) nodes: [LogNode; 3],
    /// The nodes whose writes do not complete.
    pub(super) held_syncs: BTreeSet<NodeId>,
    /// The reads of these nodes, which only a test completes.
    pub(super) held_reads: BTreeMap<NodeId, Vec<(TaskId, ReadPlan)>>,
    pub(super) events: Vec<(NodeId, Event)>,
    /// The actions that need the store, which only a test completes.
    pub(super) store_actions: Vec<(NodeId, Action)>,
    /// The author and the nodes of each proposed exclusion.
    pub(super) exclusions: Vec<(NodeId, Vec<(NodeId, Generation)>)>,
    isolated_nodes: BTreeSet<NodeId>,
    /// The session of each (client, server) pair of nodes.
    links: BTreeMap<(NodeId, NodeId), SessionId>,
    /// The server and the undelivered responses of each session, by id.
    sessions: Vec<(NodeId, Vec<Response>)>,
}

/// Returns settings for a test that changes a replica without a request, which would wake it.
pub(crate) fn build_awake_settings() -> LogNodeSettings {
    LogNodeSettings {
        hibernation_delay: None,
        ..LogNodeSettings::default()
    }
}

pub(super) fn start_node(now: Instant, catalog: &mut Catalog, node: NodeId) -> LogNode {
    catalog
        .apply_changes([Change::AdvanceGeneration(node)])
        .unwrap();
    let startup = Startup {
        identity: NodeIdentity {
            cluster: catalog.get_cluster_id(),
            node,
            incarnation: Incarnation {
                generation: catalog.get_node(node).unwrap().generation,
                boot_count: 1,
            },
        },
        stored: Default::default(),
        verification: DiskVerification::Damaged,
        disk_usage: DISK_USAGE,
    };
    LogNode::recover(now, LogNodeSettings::default(), startup, catalog).unwrap()
}

impl Cluster {
    pub(super) fn start() -> Self {
        Self::start_with_timelines(1)
    }

    /// Their ids count from that of [`TIMELINE`].
    pub(super) fn start_with_timelines(timeline_count: u128) -> Self {
        Self::start_with_catalog(build_catalog(3, 3, 1, timeline_count))
    }

    pub(super) fn start_with_catalog(mut catalog: Catalog) -> Self {
        let mut cluster = Self {
            now: Instant::ZERO,
            nodes: NODES.map(|node| start_node(Instant::ZERO, &mut catalog, node)),
            catalog,
            held_syncs: BTreeSet::new(),
            held_reads: BTreeMap::new(),
            events: Vec::new(),
            store_actions: Vec::new(),
            exclusions: Vec::new(),
            isolated_nodes: BTreeSet::new(),
            links: BTreeMap::new(),
            sessions: Vec::new(),
        };
        cluster.deliver_catalog(&NODES);
        cluster.run_millis(100);
        cluster
    }

    pub(super) fn deliver_catalog(&mut self, nodes: &[NodeId]) {
        for node in nodes {
            self.nodes[node.0 as usize].handle_catalog(self.now, &self.catalog);
        }
        self.deliver_messages();
    }

    /// Restarts `node` with an empty disk and the current catalog.
    pub(super) fn replace_disk(&mut self, node: NodeId) {
        self.close_links(node);
        self.nodes[node.0 as usize] = start_node(self.now, &mut self.catalog, node);
        self.deliver_messages();
    }

    /// Like [`Self::replace_disk`] for every node, of which none hears from an earlier disk.
    pub(super) fn replace_all_disks(&mut self) {
        self.isolate_nodes(&NODES);
        NODES.into_iter().for_each(|node| self.replace_disk(node));
        self.isolate_nodes(&[]);
    }

    pub(super) fn get_replica_count(&self, node: NodeId) -> usize {
        self.nodes[node.0 as usize]
            .get_statistics()
            .load
            .timeline_count as usize
    }

    /// Commits the exclusion of `node`, and returns its generation.
    pub(super) fn exclude_node(&mut self, node: NodeId) -> Generation {
        let generation = self.catalog.get_quorum_generation(node);
        let changes = Change::build_exclusions(vec![(node, generation)], 0);
        self.catalog.apply_changes(changes).unwrap();
        generation.to_excluded()
    }

    /// Disconnects `nodes` from all other nodes but not from the test, and reconnects the rest.
    pub(super) fn isolate_nodes(&mut self, nodes: &[NodeId]) {
        self.isolated_nodes = nodes.iter().copied().collect();
        nodes.iter().for_each(|&node| self.close_links(node));
        self.deliver_messages();
    }

    pub(super) fn open_session(&mut self, target: NodeId, role: SessionRole) -> SessionId {
        let session = SessionId(self.sessions.len() as u64);
        self.sessions.push((target, Vec::new()));
        let hello = Hello {
            cluster: self.catalog.get_cluster_id(),
            target,
            role,
            heartbeat_interval: Duration::from_secs(1),
            permits_idling: false,
        };
        self.nodes[target.0 as usize]
            .open_session(self.now, session, &hello)
            .unwrap();
        session
    }

    pub(super) fn open_client(&mut self, target: NodeId) -> SessionId {
        self.open_session(target, SessionRole::Client { tenant: None })
    }

    pub(super) fn send_request(&mut self, session: SessionId, body: RequestBody) {
        self.send_timeline_request(session, TIMELINE, body);
    }

    pub(super) fn take_responses(&mut self, session: SessionId) -> Vec<Response> {
        std::mem::take(&mut self.sessions[session.0 as usize].1)
    }

    pub(super) fn take_replies(&mut self, session: SessionId) -> Vec<ReplyBody> {
        let get_body = |response| match response {
            Response::Reply { body, .. } => Some(body),
            _ => None,
        };
        self.take_responses(session)
            .into_iter()
            .filter_map(get_body)
            .collect()
    }

    pub(super) fn fetch_state(&mut self, node: NodeId, timeline: TimelineId) -> ReplicaState {
        let role = self.nodes[node.0 as usize].get_session_options().role;
        let session = self.open_session(node, role);
        self.send_timeline_request(session, timeline, RequestBody::GetState);
        match self.take_replies(session).pop() {
            Some(ReplyBody::State(state)) => *state,
            reply => panic!("expected the state of node {node}, but received {reply:?}"),
        }
    }

    /// Makes every node follow term 1, and returns the writer's sessions.
    pub(super) fn open_writer(&mut self) -> [SessionId; 3] {
        let sessions = NODES.map(|node| self.open_client(node));
        for body in [build_vote(1), build_announcement(1, 0)] {
            for session in sessions {
                self.send_request(session, body.clone());
            }
        }
        sessions
            .iter()
            .for_each(|&session| drop(self.take_responses(session)));
        sessions
    }

    pub(super) fn run_millis(&mut self, millis: u64) {
        for _ in 0..millis / TICK_INTERVAL.as_millis() as u64 {
            self.now = self.now + TICK_INTERVAL;
            for node in &mut self.nodes {
                node.handle_tick(self.now, DISK_USAGE);
            }
            self.deliver_messages();
        }
    }

    pub(super) fn send_timeline_request(
        &mut self,
        session: SessionId,
        timeline: TimelineId,
        body: RequestBody,
    ) {
        let node = &mut self.nodes[self.sessions[session.0 as usize].0.0 as usize];
        node.handle_requests(self.now, session, vec![Request { timeline, body }]);
        self.deliver_messages();
    }

    pub(super) fn send_link_event(&mut self, (client, server): (NodeId, NodeId), event: LinkEvent) {
        self.nodes[client.0 as usize].handle_link_event(self.now, server, event);
    }

    fn close_links(&mut self, node: NodeId) {
        for (pair, session) in self.links.clone() {
            if pair.0 == node || pair.1 == node {
                self.links.remove(&pair);
                self.nodes[pair.1.0 as usize].close_session(session);
                self.send_link_event(pair, LinkEvent::Closed);
            }
        }
    }

    pub(super) fn deliver_messages(&mut self) {
        while NODES.map(|node| self.execute_outputs(node) | self.receive_responses(node))
            != [false; 3]
        {}
    }

    /// Opens the missing links of `client` and reads all. Returns whether there was any input.
    fn receive_responses(&mut self, client: NodeId) -> bool {
        let mut has_input = false;
        for server in NODES {
            let is_cut = [client, server]
                .iter()
                .any(|node| self.isolated_nodes.contains(node));
            let event = match self.links.get(&(client, server)) {
                Some(&session) => LinkEvent::Responses(self.take_responses(session)),
                None if is_cut => continue,
                None => {
                    let role = self.nodes[client.0 as usize].get_session_options().role;
                    let session = self.open_session(server, role);
                    self.links.insert((client, server), session);
                    LinkEvent::Opened
                }
            };
            if event != LinkEvent::Responses(Vec::new()) {
                has_input = true;
                self.send_link_event((client, server), event);
            }
        }
        has_input
    }

    /// Returns whether `node` had any output.
    fn execute_outputs(&mut self, node: NodeId) -> bool {
        let (now, index, mut output_count) = (self.now, node.0 as usize, 0);
        loop {
            let process = &mut self.nodes[index];
            process.poll_write_batch();
            if let Some(action) = process.poll_action() {
                match action {
                    Action::Read { task, plan } if self.held_reads.contains_key(&node) => {
                        self.held_reads.entry(node).or_default().push((task, plan))
                    }
                    Action::Read { task, plan } => {
                        let result = Ok(vec![0; plan.get_byte_count() as usize].into());
                        process.handle_completion(now, Completion::Read { task, result });
                    }
                    Action::ReopenSessions(_) => self.close_links(node),
                    Action::ExcludeNodes(nodes) => self.exclusions.push((node, nodes)),
                    Action::RecordEvent(event) => self.events.push((node, event)),
                    Action::Upload { .. } | Action::Archive { .. } => {
                        self.store_actions.push((node, action))
                    }
                    _ => {}
                }
            } else if process.is_writing() && !self.held_syncs.contains(&node) {
                process.handle_write_synced(now, DISK_USAGE);
            } else if let Some((session, responses)) = process.poll_responses() {
                self.sessions[session.0 as usize].1.extend(responses);
            } else if let Some((server, command)) = process.links_mut().poll_command() {
                if let LinkCommand::Send(requests) = command {
                    let session = self.links[&(node, server)];
                    self.nodes[server.0 as usize].handle_requests(now, session, requests);
                }
            } else if process.get_resume_delay() == Some(Duration::ZERO) {
                process.start_iteration(now);
            } else {
                return output_count > 0;
            }
            output_count += 1;
        }
    }
}

pub(super) fn build_vote(term: u64) -> RequestBody {
    RequestBody::Vote(Vote {
        membership_version: MembershipVersion(1),
        term: Term(term),
        writer: WriterId(term),
        candidacy: Candidacy::Open,
    })
}

/// Announces `term`, which has adopted `adopted_lsn` bytes of term 1.
pub(super) fn build_announcement(term: u64, adopted_lsn: u64) -> RequestBody {
    let mut history = TermHistory::default();
    if adopted_lsn > 0 {
        history = history.start_term(Term(1), Lsn(0));
    }
    RequestBody::Elected(Box::new(Elected {
        membership_version: MembershipVersion(1),
        writer: WriterId(term),
        candidacy: Candidacy::Open,
        history: history.start_term(Term(term), Lsn(adopted_lsn)),
    }))
}

/// Appends the first 100 bytes of term 1.
pub(super) fn build_append() -> RequestBody {
    RequestBody::Append(Append {
        membership_version: MembershipVersion(1),
        term: Term(1),
        lsn: Lsn(0),
        commit_lsn: Lsn(0),
        data: vec![0; 100].into(),
    })
}
