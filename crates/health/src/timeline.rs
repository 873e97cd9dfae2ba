//! The health of one timeline.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use walbroker_catalog::TimelineSpec;
use walbroker_core::progress::{LeasePromise, NodeRole, Progress, ReportView, TimelineView};
use walbroker_core::{
    Instant, Lsn, Membership, NodeId, Replacement, StreamEpoch, Term, TimelineId,
};

use super::activities::Activities;
use super::fleet::is_node_stopped;
use super::ingestion::{confirm_absences, diagnose_absences};
use super::report::is_replica_excluded;
use super::{
    Blockers, Cause, Diagnosis, Finding, FleetHealth, HealthBoard, HealthState, NodeReport,
};

pub(super) const REPLICA_COUNT: usize = 3;
/// A page server streams from two replicas, so the third one's word alone shows nothing.
pub(super) const MIN_UNSTREAMED_COUNT: usize = 2;

/// The causes that a node's report sums over its timelines. Each timeline has its own finding.
const REPLICA_CAUSES: [Cause; 8] = [
    Cause::SegmentMissing,
    Cause::ReadsFailing,
    Cause::StreamStalled,
    Cause::SegmentMismatch,
    Cause::LogLost,
    Cause::AppendsRefused,
    Cause::Unverified,
    Cause::RateLimited,
];

fn is_summed(finding: &Finding) -> bool {
    REPLICA_CAUSES.iter().any(|&cause| finding.has_cause(cause))
}

/// What is known about one replica.
#[derive(Clone, Debug, Default)]
pub struct ReplicaObservation {
    /// `None` if the replica has not answered.
    pub progress: Option<Progress>,
    /// The highest streaming lease, and whether the replica streams under it.
    pub stream: Option<(StreamEpoch, bool)>,
    /// Only a broker knows it.
    pub is_hibernating: bool,
    /// Whether the replica has refused to answer, because it is not admitted to quorums.
    pub is_excluded: bool,
    /// Whether it has answered a client or the broker at its catalog address, as a writer needs it to.
    pub has_answered: bool,
    pub node_findings: Vec<Finding>,
    /// The node's findings on this timeline.
    pub own_findings: Vec<Finding>,
    /// Whether the replica waits for an absent external consumer. `None` without its node's report.
    pub is_unconsumed: Option<bool>,
    /// The same for a page server that lacks committed bytes.
    pub is_unstreamed: Option<bool>,
    pub absent_ingestion: Option<(TimelineId, super::AbsentIngestion)>,
}

/// What is known about one timeline, from its nodes or from a broker.
#[derive(Clone, Debug, Default)]
pub struct TimelineObservation {
    /// A broker lacks it until a replica has described the timeline.
    pub spec: Option<TimelineSpec>,
    pub replicas: BTreeMap<NodeId, ReplicaObservation>,
    /// `None` if the consumer has not answered.
    pub applied_lsn: Option<Lsn>,
    /// The LSN of the lowest hold. A broker does not know it.
    pub held_lsn: Option<Lsn>,
    /// Whether a broker knows, even without `spec`, that no consumer will answer.
    pub has_no_consumer: bool,
    /// The findings on the timeline's page server.
    pub consumer_findings: Vec<Finding>,
    /// The page server's findings on this timeline.
    pub stream_findings: Vec<Finding>,
    /// The racks with an unavailable log node. Without `spec`, they explain missing replicas.
    pub unavailable_rack_count: usize,
}

/// The state of one replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaHealth {
    pub node: NodeId,
    pub state: HealthState,
    /// Of the worst finding.
    pub cause: Option<String>,
}

/// The diagnosis of a timeline. `None` means unknown.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineHealth {
    #[serde(flatten)]
    pub diagnosis: Diagnosis,
    pub replicas: Vec<ReplicaHealth>,
    pub term: Option<Term>,
    pub is_sealed: bool,
    /// Whether two replicas hibernate, so that a page server needs no stream.
    pub is_idle: bool,
    /// Replicas may discard the log below it.
    pub trim_lsn: Option<Lsn>,
    pub upload_lease: Option<LeasePromise>,
    pub stream_epoch: Option<StreamEpoch>,
    pub stream_source: Option<NodeId>,
    pub blockers: Blockers,
}

/// Returns why a timeline cannot commit, given which sets of its replicas form a quorum.
pub(super) fn find_quorum_cause(are_available: bool, are_verified: bool) -> Option<Cause> {
    match (are_available, are_verified) {
        (_, true) => None,
        (true, false) => Some(Cause::AwaitingVerification),
        (false, false) => Some(Cause::NoQuorum),
    }
}

/// Counts the replicas without a report that may still vote, because the timeline is new or their
/// node cannot send one. Each unavailable rack accounts for one missing report.
pub(super) fn count_unknown_replicas(report_count: usize, unavailable_rack_count: usize) -> usize {
    REPLICA_COUNT.saturating_sub(report_count + unavailable_rack_count)
}

/// Diagnoses a timeline. It inherits the findings of its nodes, which explain its own.
pub fn diagnose_timeline(observation: &TimelineObservation) -> TimelineHealth {
    let quorum_finding = diagnose_quorum(observation);
    let mut findings = Vec::from_iter(quorum_finding.clone());
    let mut replicas = Vec::new();
    for (&node, replica) in &observation.replicas {
        let diagnosis: Diagnosis = replica.list_findings(node).collect();
        replicas.push(ReplicaHealth {
            node,
            state: diagnosis.state,
            cause: diagnosis.findings.first().map(|it| it.cause.clone()),
        });
        findings.extend(diagnosis.findings);
    }
    let inherited = (observation.consumer_findings.iter()).filter(|it| !is_summed(it));
    findings.extend(inherited.chain(&observation.stream_findings).cloned());
    let answers = (observation.replicas.values()).filter_map(|it| it.is_unconsumed);
    if answers.reduce(|first, second| first && second) == Some(true) {
        findings.push(Finding::new(Cause::ConsumerAbsent, ""));
    }
    let answers = Vec::from_iter((observation.replicas.values()).filter_map(|it| it.is_unstreamed));
    let explains_stall =
        |it: &Finding| it.has_cause(Cause::StreamStalled) || it.has_cause(Cause::NoPageServer);
    if answers.len() >= MIN_UNSTREAMED_COUNT
        && !answers.contains(&false)
        && !findings.iter().any(explains_stall)
    {
        let detail = "the page server has subscribed to no replica";
        findings.push(Finding::new(Cause::StreamStalled, detail));
    }
    let replica_observations = observation.replicas.values();
    let entries = replica_observations.filter_map(|replica| replica.absent_ingestion.as_ref());
    let absences = confirm_absences(entries.map(|(id, absence)| (*id, absence)));
    findings.extend(diagnose_absences(&absences));
    if replicas.len() < REPLICA_COUNT {
        let detail = format!("{} of {REPLICA_COUNT} replicas report", replicas.len());
        findings.push(Finding::new(Cause::IncompleteView, detail));
    } else if observation.spec.is_none()
        && observation.applied_lsn.is_none()
        && !observation.has_no_consumer
    {
        let detail = "no consumer reports, and no node has described the timeline yet";
        findings.push(Finding::new(Cause::IncompleteView, detail));
    }
    let hibernating_replicas = observation.replicas.values().filter(|it| it.is_hibernating);
    let activities = Activities::new(observation);
    let term = activities.iter_progress().map(|it| it.term).max();
    let (diagnosis, is_sealed) = (
        findings.into_iter().collect(),
        term.is_some_and(Term::is_sealed),
    );
    TimelineHealth {
        blockers: activities.find_blockers(&diagnosis, is_sealed),
        diagnosis,
        replicas,
        term,
        is_sealed,
        is_idle: hibernating_replicas.count() > REPLICA_COUNT / 2,
        trim_lsn: activities.get_trim_lsn(),
        upload_lease: activities.get_upload_lease(),
        stream_epoch: activities.get_stream_epoch(),
        stream_source: activities.find_stream_source(),
    }
}

fn diagnose_quorum(observation: &TimelineObservation) -> Option<Finding> {
    let replicas = &observation.replicas;
    let count_replicas = |is_included: fn(&ReplicaObservation) -> bool| {
        replicas.values().filter(|it| is_included(it)).count()
    };
    let has_quorum = |is_included: fn(&ReplicaObservation) -> bool| match observation.spec {
        Some(spec) => (spec.membership).has_quorum(|it| replicas.get(&it).is_none_or(is_included)),
        None => {
            let unknown_count =
                count_unknown_replicas(replicas.len(), observation.unavailable_rack_count);
            count_replicas(is_included) + unknown_count > REPLICA_COUNT / 2
        }
    };
    let is_available = |replica: &ReplicaObservation| !replica.is_unavailable();
    let may_vote = ReplicaObservation::may_vote;
    let cause = find_quorum_cause(has_quorum(is_available), has_quorum(may_vote))?;
    let (count, total) = (count_replicas(may_vote), replicas.len().max(REPLICA_COUNT));
    let mut detail = format!("{count} of {total} replicas can vote");
    if let Some(spec) = observation.spec
        && let Some(Replacement { leaving, joining }) = spec.membership.replacement
        && Membership::new(spec.membership.members)
            .has_quorum(|it| replicas.get(&it).is_some_and(may_vote))
    {
        detail += &format!(
            ", which suffices once the catalog aborts the move from node {leaving} to node {joining}"
        );
    }
    Some(Finding::new(cause, detail))
}

impl ReplicaObservation {
    /// Adds what the `report` of the replica's node says about `timeline`, which has `members`.
    pub fn add_report(&mut self, report: &NodeReport, timeline: TimelineId, members: &[NodeId]) {
        self.own_findings = report.list_timeline_findings(timeline);
        self.is_unconsumed = Some(report.unconsumed_timelines.contains_key(&timeline));
        self.is_unstreamed = Some(report.unstreamed_timelines.contains_key(&timeline));
        let absence = report.absent_ingestions.get(&timeline);
        self.absent_ingestion = absence.map(|absence| (timeline, absence.clone()));
        self.is_excluded |=
            report.is_excluded && is_replica_excluded(&report.unconfirmed_peers, members);
    }

    pub(super) fn is_unavailable(&self) -> bool {
        self.is_excluded || is_node_stopped(&self.node_findings, self.has_answered)
    }

    fn may_vote(&self) -> bool {
        !self.is_unavailable() && !self.is_unverified()
    }

    fn is_unverified(&self) -> bool {
        self.progress.is_some_and(|progress| !progress.is_verified)
    }

    fn list_findings(&self, node: NodeId) -> impl Iterator<Item = Finding> {
        let mut findings: Vec<_> = (self.node_findings.iter().filter(|it| !is_summed(it)))
            .chain(&self.own_findings)
            .cloned()
            .collect();
        if self.is_unverified() {
            findings.push(Finding::new(Cause::Unverified, ""));
        }
        if self.is_excluded
            && !findings
                .iter()
                .any(|finding| finding.has_cause(Cause::Excluded))
        {
            findings.push(Finding::new(Cause::Excluded, ""));
        }
        if self.progress.is_none() && findings.is_empty() {
            let detail = "a replica has not reported its positions";
            findings.push(Finding::new(Cause::IncompleteView, detail));
        }
        findings.into_iter().map(move |it| it.with_node(node))
    }
}

impl TimelineObservation {
    /// Collects what a broker knows about the timeline of `view`.
    pub fn from_broker(
        now: Instant,
        board: &HealthBoard,
        fleet: &FleetHealth,
        view: &TimelineView,
    ) -> Self {
        let mut observation = Self {
            unavailable_rack_count: fleet.count_unavailable_racks(),
            has_no_consumer: !view.needs_delivery(),
            ..Self::default()
        };
        let mut consumer = None;
        for &ReportView {
            report, is_stale, ..
        } in &view.reports
        {
            if report.role == NodeRole::LogNode {
                let replica = observation.replicas.entry(report.node).or_default();
                replica.progress = Some(report.progress);
                replica.has_answered = board.has_probe_answer(report.node);
            } else {
                consumer = consumer.max(Some((!is_stale, report.progress.commit_lsn, report.node)));
            }
        }
        observation.applied_lsn =
            consumer.and_then(|(is_current, lsn, _)| is_current.then_some(lsn));
        let mut consumer_node = consumer.map(|(.., node)| node);
        let reporting_nodes = Vec::from_iter(observation.replicas.keys().copied());
        // A page server describes the timeline too, so its members are known while all are down.
        for report in board.iter_current_reports(now) {
            let detail = report
                .replicas
                .iter()
                .find(|it| it.spec.id == view.timeline);
            if let Some(replica) = observation.replicas.get_mut(&report.node) {
                let members = detail.map(|it| Vec::from_iter(it.spec.membership.iter_nodes()));
                replica.add_report(
                    report,
                    view.timeline,
                    members.as_ref().unwrap_or(&reporting_nodes),
                );
                replica.stream = detail.map(|it| (it.stream_epoch, it.is_streaming));
                replica.is_hibernating = detail.is_some_and(|it| it.is_hibernating);
            }
            let known_version = observation.spec.map(|spec| spec.membership.version);
            if let Some(detail) = detail
                && known_version < Some(detail.spec.membership.version)
            {
                (observation.spec, consumer_node) = (Some(detail.spec), detail.consumer_node);
            }
        }
        if let Some(spec) = observation.spec {
            (observation.replicas).retain(|&node, _| spec.membership.contains(node));
            for node in spec.membership.iter_nodes() {
                observation.replicas.entry(node).or_default();
            }
        }
        for (&node, replica) in &mut observation.replicas {
            replica.node_findings = fleet.list_node_findings(node);
        }
        if let Some(node) = consumer_node {
            observation.consumer_findings = fleet.list_node_findings(node);
            if let Some(report) = board.get_current_report(now, node) {
                observation.add_consumer_report(report, view.timeline);
            }
        }
        observation
    }

    /// Adds what the `report` of the timeline's page server says about `timeline`.
    pub fn add_consumer_report(&mut self, report: &NodeReport, timeline: TimelineId) {
        let findings = report.list_timeline_findings(timeline).into_iter();
        self.stream_findings = findings.map(|it| it.with_node(report.node)).collect();
    }
}
