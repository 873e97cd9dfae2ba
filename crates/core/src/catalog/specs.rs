//! The entries of the catalog.

use serde::{Deserialize, Serialize};

use crate::progress::NodeRole;
use crate::{Generation, Lsn, Membership, NodeId, SegmentSize, ShardId, TenantId, TimelineId};

/// A registered node.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeSpec {
    pub id: NodeId,
    pub role: NodeRole,
    pub rack: String,
    /// The `host:port` at which other processes reach the node.
    pub address: String,
    pub generation: Generation,
}

/// Who streams a timeline and reports its `page_durable_lsn`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConsumerSpec {
    /// The page server that owns this shard.
    Shard(ShardId),
    /// A program outside the fleet, such as a PostgreSQL standby, that reports under this id.
    External(NodeId),
}

/// A timeline. Only `membership` changes after creation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TimelineSpec {
    pub id: TimelineId,
    pub tenant: TenantId,
    pub segment_size: SegmentSize,
    /// The first LSN of the log: a segment boundary.
    pub start_lsn: Lsn,
    pub membership: Membership,
    /// The holder of upload lease epoch 1.
    pub first_uploader: NodeId,
    pub consumer: ConsumerSpec,
}
