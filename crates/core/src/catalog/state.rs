//! The catalog's content at one version.

use std::collections::BTreeMap;

use super::{ConsumerSpec, NodeSpec, TimelineSpec};
use crate::{CatalogVersion, ClusterId, NodeId, ShardId, TimelineId};

/// The catalog's content at one version.
#[derive(Clone, Debug, Default)]
pub struct Catalog {
    cluster: ClusterId,
    version: CatalogVersion,
    nodes: BTreeMap<NodeId, NodeSpec>,
    shard_owners: BTreeMap<ShardId, NodeId>,
    timelines: BTreeMap<TimelineId, TimelineSpec>,
}

impl Catalog {
    pub fn get_cluster_id(&self) -> ClusterId {
        self.cluster
    }

    pub fn get_version(&self) -> CatalogVersion {
        self.version
    }

    pub fn get_node(&self, node: NodeId) -> Option<&NodeSpec> {
        self.nodes.get(&node)
    }

    pub fn iter_nodes(&self) -> impl Iterator<Item = &NodeSpec> {
        self.nodes.values()
    }

    pub fn get_timeline(&self, timeline: TimelineId) -> Option<&TimelineSpec> {
        self.timelines.get(&timeline)
    }

    pub fn iter_timelines(&self) -> impl Iterator<Item = &TimelineSpec> {
        self.timelines.values()
    }

    /// Returns the node that currently acts as `consumer`.
    pub fn get_consumer_node(&self, consumer: ConsumerSpec) -> Option<NodeId> {
        match consumer {
            ConsumerSpec::Shard(shard) => self.shard_owners.get(&shard).copied(),
            ConsumerSpec::External(node) => Some(node),
        }
    }
}
