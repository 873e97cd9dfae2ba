//! The entries of the catalog.

use std::fmt;

use serde::{Deserialize, Serialize};
use walbroker_core::progress::NodeRole;
use walbroker_core::{
    ConsumerSpec, Generation, Lsn, Membership, NodeId, SegmentSize, ShardId, TenantId, TimelineId,
};

/// A registered node.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSpec {
    pub id: NodeId,
    pub role: NodeRole,
    pub rack: String,
    /// The `host:port` at which other processes reach the node.
    pub address: String,
    pub generation: Generation,
    pub state: NodeState,
}

/// A node's administrative state. It says nothing about whether the process runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// Receives new replicas or shards.
    #[default]
    Active,
    /// Serves its replicas or shards, and receives no new ones.
    Draining,
    /// Holds nothing. The state is final, so that the id is never reused.
    Removed,
}

impl fmt::Display for NodeState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Active => "active",
            Self::Draining => "draining",
            Self::Removed => "removed",
        })
    }
}

/// What a node declares about itself at each start.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeRegistration {
    pub id: NodeId,
    pub role: NodeRole,
    pub rack: String,
    /// The `host:port` at which other processes reach the node.
    pub address: String,
}

/// A page shard. Shards are never deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardSpec {
    pub id: ShardId,
    pub owner: NodeId,
    /// The page server for which the shard was created. Rebalancing prefers to return the shard
    /// there, because its replicas lie in that page server's neighbourhood of log nodes.
    pub first_owner: NodeId,
}

/// A timeline. Only `membership` and an external `consumer` change after creation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TimelineSpec {
    pub id: TimelineId,
    pub tenant: TenantId,
    pub segment_size: SegmentSize,
    /// The first LSN that the timeline's own writers append: a segment boundary, or the fork of a branch.
    pub start_lsn: Lsn,
    pub membership: Membership,
    /// The holder of upload lease epoch 1.
    pub first_uploader: NodeId,
    pub consumer: ConsumerSpec,
}

impl TimelineSpec {
    /// Returns the LSN below which no consumer holds back trimming.
    pub fn get_released_lsn(&self, page_durable_lsn: Lsn, commit_lsn: Lsn) -> Lsn {
        if self.consumer == ConsumerSpec::NONE {
            commit_lsn
        } else {
            page_durable_lsn
        }
    }
}
