//! The health of every node, and of the fleet as a whole.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use walbroker_core::progress::{NodeLoad, NodeRole, NodeView, TimelineView};
use walbroker_core::{Instant, Membership, NodeId, RackKey, TimelineId};

use super::correlation::{collect_probes, diagnose_links, find_confirmed_timelines};
use super::groups::{IdleGroup, merge_groups};
use super::ingestion::{confirm_absences, diagnose_absences};
use super::process::diagnose_verification;
use super::report::is_replica_excluded;
use super::timeline::{MIN_UNSTREAMED_COUNT, count_unknown_replicas, find_quorum_cause};
use super::{
    AbsenceKind, AbsentIngestion, Cause, Diagnosis, Finding, HealthBoard, Probe, Roster,
    RosterEntry,
};

const REPLICA_COUNT: usize = 3;
/// These keep a node from starting, so they stand until it reports again.
const LASTING_CAUSES: [Cause; 2] = [Cause::WrongStore, Cause::CertificateExpired];
const MAX_LISTED_TIMELINE_COUNT: usize = 10;

/// What a broker knows about a cluster.
#[derive(Clone, Copy, Debug)]
pub struct FleetObservation<'a> {
    pub now: Instant,
    pub roster: Option<&'a Roster>,
    pub board: &'a HealthBoard,
    pub sessions: &'a [NodeView],
    /// False while a running node may be missing from `sessions`, as after the broker's start.
    pub is_complete: bool,
}

/// The diagnosis of one node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeHealth {
    pub id: NodeId,
    pub role: NodeRole,
    pub rack: String,
    /// `None` without a live session.
    pub load: Option<NodeLoad>,
    #[serde(flatten)]
    pub diagnosis: Diagnosis,
}

impl NodeHealth {
    /// Returns whether the node is known to take no part in quorums.
    pub fn is_unavailable(&self) -> bool {
        is_node_stopped(&self.diagnosis.findings, false)
    }

    fn retract_down_finding(&mut self) {
        let findings = std::mem::take(&mut self.diagnosis.findings).into_iter();
        self.diagnosis = findings
            .filter(|finding| !finding.has_cause(Cause::NodeDown))
            .chain([Finding::new(Cause::NotReporting, "").with_node(self.id)])
            .collect();
    }
}

/// `has_answered` at its catalog address disproves [`Cause::Unreachable`] for writers.
pub(super) fn is_node_stopped(findings: &[Finding], has_answered: bool) -> bool {
    [Cause::NodeDown, Cause::DiskStalled, Cause::EventLoopStalled]
        .into_iter()
        .chain((!has_answered).then_some(Cause::Unreachable))
        .any(|cause| findings.iter().any(|finding| finding.has_cause(cause)))
}

/// The diagnosis of a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetHealth {
    /// Includes the findings of every node.
    #[serde(flatten)]
    pub diagnosis: Diagnosis,
    /// `None` without a roster.
    pub timeline_count: Option<u64>,
    /// The number of timelines that are known to lack a quorum.
    pub no_quorum_count: u64,
    /// A sample of the timelines that have a problem of their own.
    pub problem_timelines: Vec<TimelineId>,
    /// Ordered by id.
    pub nodes: Vec<NodeHealth>,
    /// The [`NodeReport::store_name_hash`](super::NodeReport::store_name_hash) of each running node.
    #[serde(default)]
    pub store_name_hashes: BTreeSet<u64>,
    /// A sample of the PostgreSQL timelines that nothing ingests, for the broker's metrics.
    #[serde(skip)]
    pub absent_ingestions: BTreeMap<TimelineId, AbsentIngestion>,
    /// From the nodes' reports, for the broker's census.
    #[serde(skip)]
    moves: BTreeMap<TimelineId, Membership>,
    /// Each with its unconfirmed peers.
    #[serde(skip)]
    excluded_nodes: BTreeMap<NodeId, Vec<NodeId>>,
    /// The nodes that have answered the broker's own probes.
    #[serde(skip)]
    answering_nodes: BTreeSet<NodeId>,
}

/// Diagnoses each node. The caller completes the result with [`FleetHealth::start_census`].
pub fn diagnose_fleet(observation: FleetObservation) -> FleetHealth {
    let FleetObservation { now, board, .. } = observation;
    let roster = observation.roster.cloned().unwrap_or_default();
    let mut probes = collect_probes(now, board, &roster);
    let mut sessions: BTreeMap<_, _> = (observation.sessions.iter())
        .filter(|view| !view.is_stale && !roster.removed_nodes.contains(&view.reporter.node))
        .map(|view| (view.reporter.node, view))
        .collect();
    let mut nodes = Vec::new();
    for entry in &roster.nodes {
        let (id, session) = (entry.spec.id, sessions.remove(&entry.spec.id));
        let mut probes = probes.remove(&id).unwrap_or_default();
        probes.retain(|probe| probe.address == entry.spec.address);
        let findings = diagnose_member(observation, entry, session, &probes);
        nodes.push(NodeHealth {
            id,
            role: entry.spec.role,
            rack: entry.spec.rack.clone(),
            load: session.and_then(|view| view.load),
            diagnosis: findings.into_iter().map(|it| it.with_node(id)).collect(),
        });
    }
    // A broker that is cut off receives the same as one whose nodes are all down.
    let is_silent = |node: &NodeHealth| node.diagnosis.find_cause(Cause::NodeDown).is_some();
    let has_no_contact = !nodes.is_empty() && nodes.iter().all(is_silent);
    if has_no_contact {
        nodes.iter_mut().for_each(NodeHealth::retract_down_finding);
    }
    // External consumers, and nodes that are newer than the roster.
    nodes.extend(sessions.into_iter().map(|(id, view)| {
        let is_external = view.reporter.role == NodeRole::PageServer;
        let findings = match board.get_current_report(now, id) {
            Some(report) => report.findings.clone(),
            None if is_external => Vec::new(),
            None => diagnose_load(view.load),
        };
        NodeHealth {
            id,
            role: view.reporter.role,
            rack: view.reporter.rack.clone(),
            load: view.load,
            diagnosis: findings.into_iter().map(|it| it.with_node(id)).collect(),
        }
    }));
    nodes.sort_by_key(|node| node.id);

    let mut findings = Vec::new();
    if observation.roster.is_none() {
        let detail = "no node has sent the list of nodes since the broker started";
        findings.push(Finding::new(Cause::IncompleteView, detail));
    }
    if has_no_contact {
        findings.push(Finding::new(Cause::NoContact, ""));
    } else if !nodes.is_empty() && nodes.iter().all(|node| node.load.is_none()) {
        let detail = "no node reaches this broker, which may itself be cut off";
        findings.push(Finding::new(Cause::IncompleteView, detail));
    }
    let unconsumed_timelines =
        find_confirmed_timelines(now, board, 1, |it| &it.unconsumed_timelines);
    let unstreamed_timelines = find_confirmed_timelines(now, board, MIN_UNSTREAMED_COUNT, |it| {
        &it.unstreamed_timelines
    });
    for (cause, timelines) in [
        (Cause::ConsumerAbsent, &unconsumed_timelines),
        (Cause::StreamStalled, &unstreamed_timelines),
    ] {
        if let Some(first) = timelines.first() {
            findings.push(Finding::new(cause, format!("such as timeline {first}")));
        }
    }
    let entries = board
        .iter_current_reports(now)
        .flat_map(|report| &report.absent_ingestions);
    let absent_ingestions = confirm_absences(entries.map(|(&id, absence)| (id, absence)));
    findings.extend(diagnose_absences(&absent_ingestions));
    let is_down = |id| (nodes.iter()).any(|node| node.id == id && node.is_unavailable());
    let page_servers = (roster.nodes.iter()).filter(|it| it.spec.role == NodeRole::PageServer);
    if page_servers.clone().next().is_some()
        && page_servers.clone().all(|entry| is_down(entry.spec.id))
    {
        // It explains every stalled stream.
        findings.retain(|finding| !finding.has_cause(Cause::StreamStalled));
        findings.push(Finding::new(Cause::NoPageServer, ""));
    }
    findings.extend(nodes.iter().flat_map(|it| it.diagnosis.findings.clone()));
    let stuck_timelines = (absent_ingestions.iter())
        .filter(|(_, absence)| absence.kind != AbsenceKind::Stopped)
        .map(|(&timeline, _)| timeline);
    let problem_timelines: BTreeSet<_> = (board.iter_current_reports(now))
        .flat_map(|report| report.timeline_findings.iter().map(|it| it.timeline))
        .chain(stuck_timelines)
        .chain(unstreamed_timelines)
        .collect();
    let unconsumed_timelines = &BTreeSet::from_iter(unconsumed_timelines) - &problem_timelines;
    let mut moves = Vec::from_iter(
        board
            .iter_current_reports(now)
            .flat_map(|it| it.moves.clone()),
    );
    // The last entry of a timeline wins.
    moves.sort_by_key(|(_, membership)| membership.version);
    let mut health = FleetHealth {
        diagnosis: findings.into_iter().collect(),
        timeline_count: observation.roster.map(|it| board.count_timelines(it)),
        no_quorum_count: 0,
        problem_timelines: (problem_timelines.into_iter().chain(unconsumed_timelines))
            .take(MAX_LISTED_TIMELINE_COUNT)
            .collect(),
        nodes,
        store_name_hashes: (board.iter_current_reports(now))
            .filter_map(|report| report.store_name_hash)
            .collect(),
        absent_ingestions,
        moves: moves.into_iter().collect(),
        excluded_nodes: (board.iter_current_reports(now))
            .filter(|report| report.is_excluded)
            .map(|report| (report.node, report.unconfirmed_peers.clone()))
            .collect(),
        answering_nodes: (roster.nodes.iter().map(|entry| entry.spec.id))
            .filter(|&node| board.has_probe_answer(node))
            .collect(),
    };
    health.add_node_findings(diagnose_links(now, board, &health.nodes));
    health
}

fn diagnose_member(
    observation: FleetObservation,
    entry: &RosterEntry,
    session: Option<&NodeView>,
    probes: &[&Probe],
) -> Vec<Finding> {
    let (board, id) = (observation.board, entry.spec.id);
    let errors: Vec<_> = probes.iter().filter_map(|it| it.error.as_ref()).collect();
    // A minority of failures is more likely the probers' own fault.
    let probe_error =
        (2 * errors.len() > probes.len()).then(|| format!("{}: {}", entry.spec.address, errors[0]));
    let is_probed_successfully = match probes {
        [] => {
            board.has_probe_answer(id)
                || (observation.roster).is_some_and(|roster| roster.answering_nodes.contains(&id))
        }
        _ => probe_error.is_none(),
    };
    let mut findings = match (session, board.get_current_report(observation.now, id)) {
        (Some(_), Some(report)) => report.findings.clone(),
        (Some(view), None) => diagnose_load(view.load),
        (None, report) if is_probed_successfully || !observation.is_complete => {
            let detail = "it has no session with the broker";
            (report.into_iter().flat_map(|it| it.findings.clone()))
                .chain([Finding::new(Cause::NotReporting, detail)])
                .collect()
        }
        (None, _) => {
            let last_findings = (board.get_last_report(id).into_iter()).flat_map(|it| &it.findings);
            let lasting_findings = last_findings
                .filter(|finding| LASTING_CAUSES.iter().any(|&cause| finding.has_cause(cause)));
            (lasting_findings.cloned())
                .chain([Finding::new(Cause::NodeDown, "")])
                .collect()
        }
    };
    if let (Some(_), Some(error)) = (session, probe_error) {
        findings.push(match board.has_outlasted_probes(observation.now, id) {
            true => Finding::new(Cause::Unreachable, error),
            false => Finding::new(Cause::IncompleteView, format!("not yet reached at {error}")),
        });
    }
    if entry.is_excluded {
        findings.push(Finding::new(Cause::Excluded, ""));
    }
    findings
}

/// Judges a node that sends no report, such as a host's own log node.
fn diagnose_load(load: Option<NodeLoad>) -> Vec<Finding> {
    let load = load.unwrap_or_default();
    let detail = match load.alarm_count {
        0 => String::new(),
        count => format!("it has {count} timelines in alarm"),
    };
    let findings = [Finding::new(Cause::NotReporting, detail)].into_iter();
    findings.chain(diagnose_verification(&load)).collect()
}

/// Counts the timelines without a quorum, from the broker's progress reports and the nodes' groups.
#[derive(Clone, Debug, Default)]
pub struct QuorumCensus {
    unavailable_nodes: BTreeSet<NodeId>,
    excluded_nodes: BTreeMap<NodeId, Vec<NodeId>>,
    unavailable_rack_count: usize,
    moves: BTreeMap<TimelineId, Membership>,
    /// For each node, how many timelines are awake on it alone, and have a quorum with hibernating replicas.
    /// Their reports do not name those members.
    lone_awake_counts: BTreeMap<NodeId, u64>,
    reported_count: u64,
    counts: BTreeMap<Cause, u64>,
    sample: Vec<TimelineId>,
}

impl QuorumCensus {
    /// Counts one timeline.
    pub fn add_timeline(&mut self, view: &TimelineView) {
        let replicas = (view.reports.iter().map(|view| &view.report))
            .filter(|report| report.role == NodeRole::LogNode);
        let report_count = replicas.clone().count();
        if report_count == 0 {
            return;
        }
        self.reported_count += 1;
        let unknown_count = count_unknown_replicas(report_count, self.unavailable_rack_count);
        let list_members = || match self.moves.get(&view.timeline) {
            Some(membership) => Vec::from_iter(membership.iter_nodes()),
            None => Vec::from_iter(replicas.clone().map(|report| report.node)),
        };
        let is_available = |node| self.is_available(node, list_members);
        let available = replicas.clone().filter(|report| is_available(report.node));
        let has_quorum = |count: usize| count + unknown_count > REPLICA_COUNT / 2;
        let verified = available.clone().filter(|it| it.progress.is_verified);
        let lone_voter = (report_count < REPLICA_COUNT && available.clone().count() == 1)
            .then(|| Some(verified.clone().next()?.node));
        let cause = match self.moves.get(&view.timeline) {
            None => find_quorum_cause(has_quorum(available.count()), has_quorum(verified.count())),
            Some(membership) => {
                let is_unverified = |node| {
                    (available.clone()).any(|it| it.node == node && !it.progress.is_verified)
                };
                find_quorum_cause(
                    membership.has_quorum(is_available),
                    membership.has_quorum(|node| is_available(node) && !is_unverified(node)),
                )
            }
        };
        if let (Some(Cause::NoQuorum), Some(Some(node))) = (cause, lone_voter)
            && let Some(count @ 1..) = self.lone_awake_counts.get_mut(&node)
        {
            *count -= 1;
            return;
        }
        self.add_result(cause, 1, view.timeline);
    }

    fn add_group(&mut self, members: [NodeId; 3], group: &IdleGroup) {
        self.reported_count = self.reported_count.saturating_add(group.count);
        let is_available = |node| self.is_available(node, || members.to_vec());
        let may_vote = |node| is_available(node) && !group.unverified_members.contains(&node);
        let membership = Membership::new(members);
        let cause = find_quorum_cause(
            membership.has_quorum(is_available),
            membership.has_quorum(may_vote),
        );
        if let (None, Some((node, count))) = (cause, group.lone_awake_member) {
            let total = self.lone_awake_counts.entry(node).or_default();
            *total = total.saturating_add(count);
        }
        self.add_result(cause, group.count, group.sample);
    }

    fn is_available(&self, node: NodeId, list_members: impl Fn() -> Vec<NodeId>) -> bool {
        let unconfirmed_peers = self.excluded_nodes.get(&node);
        !self.unavailable_nodes.contains(&node)
            && !unconfirmed_peers.is_some_and(|peers| is_replica_excluded(peers, &list_members()))
    }

    fn add_result(&mut self, cause: Option<Cause>, timeline_count: u64, sample: TimelineId) {
        if let Some(cause) = cause.filter(|_| timeline_count > 0) {
            let count = self.counts.entry(cause).or_default();
            *count = count.saturating_add(timeline_count);
            if self.sample.len() < MAX_LISTED_TIMELINE_COUNT && !self.sample.contains(&sample) {
                self.sample.push(sample);
            }
        }
    }
}

impl FleetHealth {
    /// Creates the diagnosis of a client that has no broker's answer.
    pub fn from_broker_error(error: impl ToString) -> Self {
        Self {
            diagnosis: [Finding::new(Cause::NoBroker, error)].into_iter().collect(),
            timeline_count: None,
            no_quorum_count: 0,
            problem_timelines: Vec::new(),
            nodes: Vec::new(),
            store_name_hashes: BTreeSet::new(),
            absent_ingestions: BTreeMap::new(),
            moves: BTreeMap::new(),
            excluded_nodes: BTreeMap::new(),
            answering_nodes: BTreeSet::new(),
        }
    }

    /// Returns the diagnosis of `node`.
    pub fn get_node(&self, node: NodeId) -> Option<&NodeHealth> {
        let index = self.nodes.binary_search_by_key(&node, |it| it.id).ok()?;
        Some(&self.nodes[index])
    }

    /// Returns the findings on `node`, which may be an external consumer without a session. For a
    /// page server they include that no other one can take over.
    pub fn list_node_findings(&self, node: NodeId) -> Vec<Finding> {
        let is_failed_page_server = (self.get_node(node))
            .is_some_and(|it| it.role == NodeRole::PageServer && it.is_unavailable());
        let is_relevant = |it: &&Finding| {
            it.node == Some(node) || (is_failed_page_server && it.has_cause(Cause::NoPageServer))
        };
        Vec::from_iter(self.diagnosis.findings.iter().filter(is_relevant).cloned())
    }

    /// Counts the nodes without a live session. Of two brokers, the one with fewer has the better view.
    pub fn count_disconnected_nodes(&self) -> usize {
        self.nodes.iter().filter(|node| node.load.is_none()).count()
    }

    fn iter_log_nodes(&self) -> impl Iterator<Item = &NodeHealth> {
        (self.nodes.iter()).filter(|node| node.role == NodeRole::LogNode)
    }

    fn count_racks(&self, is_included: impl Fn(&&NodeHealth) -> bool) -> usize {
        let nodes = self.iter_log_nodes().filter(is_included);
        BTreeSet::from_iter(nodes.map(|node| RackKey::new(&node.rack))).len()
    }

    fn is_stopped(&self, node: &NodeHealth) -> bool {
        let has_answered = self.answering_nodes.contains(&node.id);
        is_node_stopped(&node.diagnosis.findings, has_answered)
    }

    pub(super) fn count_unavailable_racks(&self) -> usize {
        self.count_racks(|node| self.is_stopped(node))
    }

    /// Returns a census for the caller to feed and pass to [`Self::finish_census`]. A timeline has
    /// one replica per rack in each of its sets, so none is needed while at most one rack is impaired.
    pub fn start_census(&self, board: &HealthBoard) -> Option<QuorumCensus> {
        let impaired_rack_count = self.count_racks(|node| {
            self.is_stopped(node)
                || self.excluded_nodes.contains_key(&node.id)
                || node.diagnosis.find_cause(Cause::Unverified).is_some()
        });
        let mut census = (impaired_rack_count > 1).then(|| QuorumCensus {
            unavailable_nodes: (self.iter_log_nodes().filter(|node| self.is_stopped(node)))
                .map(|node| node.id)
                .collect(),
            unavailable_rack_count: self.count_unavailable_racks(),
            excluded_nodes: self.excluded_nodes.clone(),
            moves: self.moves.clone(),
            ..QuorumCensus::default()
        })?;
        let lists = self
            .iter_log_nodes()
            .filter_map(|node| Some((node.id, board.get_groups(node.id)?)));
        let is_running = |id| self.get_node(id).is_some_and(|node| node.load.is_some());
        for (members, mut group) in merge_groups(&lists.collect(), is_running) {
            // A node's findings are more recent than its list.
            group.unverified_members.retain(|&id| {
                self.get_node(id)
                    .is_some_and(|node| node.diagnosis.find_cause(Cause::Unverified).is_some())
            });
            census.add_group(members, &group);
        }
        Some(census)
    }

    /// Returns whether the reports of every log node reach the broker, so that a timeline without
    /// any is idle.
    pub fn has_all_log_nodes(&self) -> bool {
        self.timeline_count.is_some()
            && self.diagnosis.find_cause(Cause::BrokerRefused).is_none()
            && self.iter_log_nodes().all(|node| node.load.is_some())
    }

    /// Adds the findings of `census`, which has seen every timeline that the broker knows.
    pub fn finish_census(&mut self, mut census: QuorumCensus) {
        if census.unavailable_rack_count >= REPLICA_COUNT {
            let timeline_count = self.timeline_count.unwrap_or_default();
            *census.counts.entry(Cause::NoQuorum).or_default() +=
                timeline_count.saturating_sub(census.reported_count);
        }
        census.counts.retain(|_, count| *count > 0);
        self.no_quorum_count = census.counts.values().sum();
        census
            .sample
            .retain(|it| !self.problem_timelines.contains(it));
        self.problem_timelines.extend(census.sample);
        self.add_findings(census.counts.into_iter().map(|(cause, count)| {
            let suffix = if count == 1 { "" } else { "s" };
            Finding::new(cause, format!("{count} timeline{suffix}"))
        }));
    }

    /// Adds each finding to the fleet and, if the fleet lists it, to the finding's node.
    pub fn add_node_findings(&mut self, findings: Vec<Finding>) {
        for node in &mut self.nodes {
            let own_findings = findings.iter().filter(|it| it.node == Some(node.id));
            let earlier_findings = std::mem::take(&mut node.diagnosis.findings).into_iter();
            node.diagnosis = earlier_findings.chain(own_findings.cloned()).collect();
        }
        self.add_findings(findings);
    }

    /// Adds findings on the whole fleet, which precede the nodes' findings of the same state.
    pub fn add_findings(&mut self, findings: impl IntoIterator<Item = Finding>) {
        let earlier_findings = std::mem::take(&mut self.diagnosis.findings);
        self.diagnosis = findings.into_iter().chain(earlier_findings).collect();
    }
}
