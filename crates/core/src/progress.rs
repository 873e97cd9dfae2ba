//! The values that travel through the broker.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Generation, LeaseEpoch, Lsn, NodeId, Term, TimelineId};

/// The role in which a node reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    LogNode,
    /// A page server, or an external consumer that stands in for one.
    PageServer,
}

/// One run of a node's process. A report of a higher incarnation supersedes any of a lower one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Incarnation {
    pub generation: Generation,
    pub boot_count: u64,
}

/// The one node to which a replica may grant an upload lease at `epoch`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LeasePromise {
    pub epoch: LeaseEpoch,
    /// `None` if `epoch` is contested, so that the replica grants only higher epochs.
    pub holder: Option<NodeId>,
}

/// One node's progress on one timeline.
///
/// A page server sets `flush_lsn` and `commit_lsn` to its applied position, sets
/// `page_durable_lsn` and `term`, and leaves the other fields at their defaults.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Progress {
    pub flush_lsn: Lsn,
    /// At most `flush_lsn`. It was committed in `term` or earlier, so a transport must never
    /// combine it with the `term` of an older report.
    pub commit_lsn: Lsn,
    /// Every segment below it is in the object store.
    pub uploaded_lsn: Lsn,
    /// Every record below it is in a committed checkpoint.
    pub page_durable_lsn: Lsn,
    /// The replica has trimmed every byte below it.
    pub start_lsn: Lsn,
    /// The elected term whose log the node follows.
    pub term: Term,
    pub lease: LeasePromise,
    /// False while the replica reconciles with its peers and serves nothing.
    pub is_verified: bool,
}

/// A [`Progress`] value as a subscriber receives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    pub timeline: TimelineId,
    pub node: NodeId,
    pub role: NodeRole,
    pub progress: Progress,
}

/// A node's load, for source selection and for operators.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeLoad {
    pub timeline_count: u32,
    pub stream_count: u32,
    pub unverified_count: u32,
    /// The number of timelines with an active alarm.
    pub alarm_count: u32,
    pub disk_used_bytes: u64,
    pub disk_budget_bytes: u64,
}

impl NodeLoad {
    /// Returns whether the log node asks its page servers to checkpoint. It does from half of its
    /// disk budget, which leaves time to offload tails before it must refuse a writer.
    pub fn needs_checkpoint(&self) -> bool {
        self.disk_used_bytes > self.disk_budget_bytes / 2
    }
}

/// The node as which a client publishes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Reporter {
    pub node: NodeId,
    pub role: NodeRole,
    /// Shown to operators. At most 255 bytes.
    pub rack: String,
    /// Must not decrease when the node restarts: subscribers discard lower incarnations.
    pub incarnation: Incarnation,
}

const REPLICA_COUNT: usize = 3;

/// A node with a session.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeView {
    pub reporter: Reporter,
    pub load: Option<NodeLoad>,
    /// The time since the node's last message.
    pub age: Duration,
    pub is_stale: bool,
    pub registration_count: u32,
    /// The number of timelines on which the node has a stored report.
    pub report_count: u32,
    /// The number of timelines whose snapshot or conflated reports the node has yet to be sent.
    pub dirty_count: u32,
}

/// A stored report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReportView {
    pub report: Report,
    /// The time since the report arrived. An idle timeline's report is old and still current.
    pub age: Duration,
    /// Whether the publisher is silent.
    pub is_stale: bool,
    /// Whether the publisher is a replica that has registered the timeline without a consumer.
    pub has_no_consumer: bool,
    /// Where the timeline's own bytes begin, if a replica has registered that. Otherwise zero.
    pub fork_lsn: Lsn,
}

/// A byte count by which timelines are ranked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LagMetric {
    /// The untrimmed bytes of the replica that has the most.
    Retained,
    /// The committed bytes that are not uploaded, including the incomplete segment.
    Upload,
    /// The committed bytes that no page server is known to have applied.
    Delivery,
}

impl LagMetric {
    /// In the order of the discriminants.
    pub const ALL: [Self; 3] = [Self::Retained, Self::Upload, Self::Delivery];
}

/// The stored reports of one timeline.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TimelineView {
    pub timeline: TimelineId,
    pub reports: Vec<ReportView>,
}

impl TimelineView {
    /// Returns whether the report of a replica or of the page server is missing.
    pub fn is_incomplete(&self) -> bool {
        self.iter_progress(NodeRole::LogNode).count() < REPLICA_COUNT
            || (self.needs_delivery() && self.iter_progress(NodeRole::PageServer).next().is_none())
    }

    /// Returns whether the timeline may have a consumer. One replica's denial suffices, because those
    /// of version 0.4.0 send none.
    pub fn needs_delivery(&self) -> bool {
        !self.reports.iter().any(|view| view.has_no_consumer)
    }

    /// Returns whether a publisher is silent.
    pub fn is_stale(&self) -> bool {
        self.reports.iter().any(|view| view.is_stale)
    }

    /// Returns the value of `metric` according to the reports.
    pub fn get_lag_bytes(&self, metric: LagMetric) -> u64 {
        let get_maximum = |role, get_lsn: fn(&Progress) -> Lsn| {
            let positions = self.iter_progress(role).map(get_lsn);
            positions.max().unwrap_or_default()
        };
        // The other positions of a branch start at the segment of its fork.
        let fork_lsn = self
            .reports
            .iter()
            .map(|view| view.fork_lsn)
            .max()
            .unwrap_or_default();
        let reached_lsn = match metric {
            LagMetric::Retained => {
                let replicas = self.iter_progress(NodeRole::LogNode);
                let sizes =
                    replicas.map(|progress| progress.flush_lsn - progress.start_lsn.max(fork_lsn));
                return sizes.max().unwrap_or_default();
            }
            LagMetric::Upload => get_maximum(NodeRole::LogNode, |progress| progress.uploaded_lsn),
            LagMetric::Delivery if !self.needs_delivery() => return 0,
            LagMetric::Delivery => Lsn::max(
                get_maximum(NodeRole::PageServer, |progress| progress.commit_lsn),
                get_maximum(NodeRole::LogNode, |progress| progress.page_durable_lsn),
            ),
        };
        get_maximum(NodeRole::LogNode, |progress| progress.commit_lsn) - reached_lsn.max(fork_lsn)
    }

    fn iter_progress(&self, role: NodeRole) -> impl Iterator<Item = &Progress> {
        (self.reports.iter())
            .filter(move |view| view.report.role == role)
            .map(|view| &view.report.progress)
    }
}

/// One replica's bounds on the log that has been acknowledged with its help.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitBounds {
    pub commit_lsn: Lsn,
    /// The end of the replica's log, or [`Self::UNKNOWN_END`] if it is unverified.
    pub end_lsn: Lsn,
}

impl CommitBounds {
    pub const UNKNOWN_END: Lsn = Lsn(u64::MAX);

    /// Returns whether bytes above `commit_lsn` may have been acknowledged.
    pub fn has_tail(self) -> bool {
        self.end_lsn > self.commit_lsn
    }
}

/// A change of one replica's [`CommitBounds`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommitSample {
    pub timeline: TimelineId,
    pub previous_bounds: CommitBounds,
    pub bounds: CommitBounds,
}
