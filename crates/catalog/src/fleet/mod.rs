//! Fleet changes: draining nodes, rebalancing replicas and replacing those of dead nodes.
//!
//! The catalog holds all state of a change, and the nodes do the work: a joining log node copies
//! its replicas, and page servers take the shards of a draining peer. A [`Coordinator`] only begins,
//! finishes and aborts moves, so any number of them may run, crash or pause at any time.

mod coordinator;
mod joining_nodes;
mod lost_disks;
mod move_window;
mod replacement;
#[cfg(test)]
mod tests;
mod upload_barrier;

use std::num::{NonZeroU64, NonZeroUsize};
use std::time::Duration;

pub use coordinator::{Coordinator, Probe, ProbeAnswer, ROUND_INTERVAL};
pub use lost_disks::{LostDiskDetector, is_waiting_for_node};
pub use replacement::{
    Outage, ReplacementBlocker, ReplacementSettings, ReplacementStatus, Replacer, find_outage,
};
use serde::{Deserialize, Serialize};
pub use upload_barrier::UploadBarrier;
use walbroker_core::NodeId;
use walbroker_core::progress::NodeRole;

use crate::{Catalog, CatalogError, Change, NodeSpec, NodeState};

/// What a [`Coordinator`] works toward.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FleetGoal {
    /// These nodes, marked by [`plan_drain_start`], hold no replica and no shard.
    Drain(Vec<NodeId>),
    /// The active log nodes have even replica counts.
    Rebalance,
    /// These log nodes, which are dead and keep their state, hold no replica.
    Replace(Vec<NodeId>),
}

/// The limits of one [`Coordinator`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MoveLimits {
    /// A coordinator starts with at most 256, and raises that while its moves finish promptly.
    pub max_concurrent_moves: NonZeroUsize,
    /// Paces the start of moves by the retained bytes of their timelines.
    pub max_bytes_per_second: NonZeroU64,
    /// The coordinator fails after this long without progress.
    pub stall_timeout: Duration,
}

impl Default for MoveLimits {
    fn default() -> Self {
        Self {
            max_concurrent_moves: const { NonZeroUsize::new(32_768).unwrap() },
            max_bytes_per_second: const { NonZeroU64::new(128 << 20).unwrap() },
            stall_timeout: Duration::from_secs(120),
        }
    }
}

/// Whether a fleet change goes on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FleetStatus {
    #[default]
    Running,
    Complete,
    /// Nothing has advanced for [`MoveLimits::stall_timeout`], and no move is in progress.
    Stalled,
}

/// The progress of a fleet change. The totals cover this coordinator only.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetProgress {
    pub status: FleetStatus,
    pub finished_move_count: usize,
    pub aborted_move_count: usize,
    pub active_move_count: usize,
    /// The moves that have not begun. A rebalance may find more later.
    pub waiting_move_count: usize,
    /// The shards that draining page servers still own.
    pub waiting_shard_count: usize,
    /// The bytes that the joining nodes of finished moves retained.
    pub moved_bytes: u64,
    pub unreachable_nodes: Vec<NodeId>,
}

/// A fleet change that is running or was interrupted. The catalog does not show which.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnfinishedChange {
    /// A [`Coordinator`] with this goal completes the change.
    pub goal: FleetGoal,
    /// The timelines with joint quorums.
    pub active_move_count: usize,
}

/// Returns the change that `catalog`, which holds every timeline, is in the middle of.
pub fn find_unfinished_change(catalog: &Catalog) -> Option<UnfinishedChange> {
    let active_move_count = catalog.iter_moving_timelines().len();
    let nodes: Vec<_> = (catalog.iter_nodes())
        .filter(|node| node.state == NodeState::Draining)
        .map(|node| node.id)
        .filter(|&node| {
            catalog.get_replica_count(node) + catalog.iter_owned_shards(node).count() > 0
        })
        .collect();
    let goal = match (nodes.is_empty(), active_move_count) {
        (true, 0) => return None,
        (true, _) => FleetGoal::Rebalance,
        (false, _) => FleetGoal::Drain(nodes),
    };
    Some(UnfinishedChange {
        goal,
        active_move_count,
    })
}

/// Returns the changes that mark `nodes` as draining. It skips removed nodes, and fails if the
/// remaining active nodes could not take over their replicas or shards, or hold a new timeline.
pub fn plan_drain_start(catalog: &Catalog, nodes: &[NodeId]) -> Result<Vec<Change>, CatalogError> {
    let changes: Vec<_> = nodes
        .iter()
        .filter(|&&node| {
            catalog
                .get_node(node)
                .is_none_or(|spec| spec.state != NodeState::Removed)
        })
        .map(|&node| Change::SetNodeState {
            node,
            state: NodeState::Draining,
        })
        .collect();
    let mut drained = catalog.clone();
    drained.apply_changes(changes.clone())?;
    drained.plan_drain(nodes, |_| true, |_, _| true)?;
    let has_role = |role| {
        let mut specs = nodes
            .iter()
            .filter_map(|&node| drained.require_node(node).ok());
        specs.any(|spec| spec.role == role)
    };
    if has_role(NodeRole::LogNode) {
        drained.require_enough_racks()?;
    }
    if has_role(NodeRole::PageServer)
        && drained
            .iter_active_nodes(NodeRole::PageServer)
            .next()
            .is_none()
    {
        return Err(CatalogError::NoPageServer);
    }
    Ok(changes)
}

fn iter_log_nodes(catalog: &Catalog) -> impl Iterator<Item = &NodeSpec> {
    (catalog.iter_nodes())
        .filter(|node| node.role == NodeRole::LogNode && node.state != NodeState::Removed)
}
