//! The ring of log nodes, from which each consumer's neighbourhood is cut.
//!
//! Racks alternate along the ring, and a neighbourhood is a window of consecutive nodes. A log
//! node therefore shares timelines only with the nodes within one window length of it, whatever
//! the size of the fleet, and each session carries enough timelines to batch.

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;
use walbroker_core::progress::NodeRole;
use walbroker_core::{NodeId, RackKey, TimelineId};

use super::{Catalog, CatalogError, ConsumerSpec};

/// The window length. With 6 racks it holds 3 nodes of each, and gives a log node 30 peers.
const NEIGHBOURHOOD_SIZE: usize = 18;
/// Timelines without a consumer are hashed to this many windows, which cover any ring.
const CONSUMERLESS_NEIGHBOURHOOD_COUNT: u64 = 1024;

/// An active log node.
#[derive(Clone, Copy, Debug)]
pub(super) struct RingNode {
    pub(super) id: NodeId,
    pub(super) rack_index: usize,
    /// The node's index in the ring.
    pub(super) index: usize,
}

impl Catalog {
    /// Returns the id in whose neighbourhood a timeline's replicas belong, unless its shard is unknown.
    pub(super) fn get_neighbourhood_id(
        &self,
        timeline: TimelineId,
        consumer: ConsumerSpec,
    ) -> Option<NodeId> {
        if consumer != ConsumerSpec::NONE {
            return self.get_consumer_node(consumer);
        }
        let index = timeline.hash_with_node(NodeId(0)) % CONSUMERLESS_NEIGHBOURHOOD_COUNT;
        Some(NodeId(u32::MAX - index as u32))
    }
}

#[derive(Debug)]
pub(super) struct Ring {
    nodes: Vec<RingNode>,
    page_servers: Vec<NodeId>,
}

impl Ring {
    /// Orders the active log nodes, which must span 3 racks.
    pub(super) fn new(catalog: &Catalog) -> Result<Self, CatalogError> {
        let mut racks: BTreeMap<RackKey, Vec<NodeId>> = BTreeMap::new();
        for node in catalog.iter_active_nodes(NodeRole::LogNode) {
            racks
                .entry(RackKey::new(&node.rack))
                .or_default()
                .push(node.id);
        }
        if racks.len() < 3 {
            return Err(CatalogError::TooFewRacks {
                rack_count: racks.len(),
            });
        }
        // Each rack is spread over the whole ring, so a fleet change shifts positions only slightly.
        let mut positions = Vec::new();
        for (rack_index, members) in racks.values().enumerate() {
            let offset = (rack_index as f64 + 0.5) / racks.len() as f64;
            for (index, &id) in members.iter().enumerate() {
                positions.push((
                    (index as f64 + offset) / members.len() as f64,
                    id,
                    rack_index,
                ));
            }
        }
        positions.sort_by(|left, right| left.0.total_cmp(&right.0));
        let nodes = positions
            .into_iter()
            .enumerate()
            .map(|(index, (_, id, rack_index))| RingNode {
                id,
                rack_index,
                index,
            })
            .collect();
        let page_servers = catalog
            .iter_active_nodes(NodeRole::PageServer)
            .map(|node| node.id)
            .collect();
        Ok(Self {
            nodes,
            page_servers,
        })
    }

    pub(super) fn get_nodes(&self) -> &[RingNode] {
        &self.nodes
    }

    /// Returns the log nodes for the timelines of `consumer`. They span at least 3 racks.
    pub(super) fn get_neighbourhood(&self, consumer: NodeId) -> Vec<RingNode> {
        let node_count = self.nodes.len();
        let (start, size) = match self.page_servers.binary_search(&consumer) {
            // With few page servers, windows widen until every log node lies in two of them.
            Ok(index) => (
                index * node_count / self.page_servers.len(),
                NEIGHBOURHOOD_SIZE.max(2 * node_count.div_ceil(self.page_servers.len())),
            ),
            Err(_) => (
                (TimelineId::default().hash_with_node(consumer) % node_count as u64) as usize,
                NEIGHBOURHOOD_SIZE,
            ),
        };
        let mut window = Vec::new();
        let mut racks = FxHashSet::default();
        for node in self.nodes.iter().cycle().skip(start).take(node_count) {
            if window.len() >= size && racks.len() >= 3 {
                break;
            }
            racks.insert(node.rack_index);
            window.push(*node);
        }
        window
    }
}
