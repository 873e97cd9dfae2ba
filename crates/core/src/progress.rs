//! The values that travel through the broker.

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
