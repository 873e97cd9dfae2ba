//! Which nodes a process asks for new batches, and which it asks to commit.
//!
//! Safety depends on neither choice: the store's conditional create orders all commits.

use rustc_hash::FxHashSet;
use walbroker_core::progress::NodeRole;
use walbroker_core::{NodeId, TimelineId};

use super::{Catalog, NodeSpec, NodeState};

/// The rings of the relay graph. A node opens one link in each, and accepts about as many.
pub const RELAY_RING_COUNT: usize = 3;
/// How many successors in a ring may replace a dead peer.
const CANDIDATES_PER_RING: usize = 8;

const COMMITTING_LOG_NODE_COUNT: usize = 3;
/// They commit while the log nodes cannot reach the store.
const COMMITTING_PAGE_SERVER_COUNT: usize = 2;

impl Catalog {
    /// Returns the successors of `node` in `ring`, of which it links to the first that answers.
    ///
    /// Each ring is another pseudo-random order, so the graph's diameter is logarithmic. Ring 0
    /// prefers the node's own rack: a failure of other racks then leaves no node without a peer,
    /// even before it is detected.
    pub fn list_relay_peers(&self, node: NodeId, ring: usize) -> Vec<&NodeSpec> {
        let get_position = |node| TimelineId::from(ring as u128).hash_with_node(node);
        let rack = self.get_node(node).map(|spec| &spec.rack);
        let mut peers: Vec<_> = (self.iter_nodes())
            .filter(|spec| spec.id != node && spec.state != NodeState::Removed)
            .collect();
        peers.sort_by_cached_key(|spec| {
            let distance = get_position(spec.id).wrapping_sub(get_position(node));
            (ring == 0 && Some(&spec.rack) != rack, distance)
        });
        peers.truncate(CANDIDATES_PER_RING);
        peers
    }

    /// Returns the nodes that commit for the fleet, in order of preference. Changes share a commit
    /// because every process chooses the same one.
    pub fn list_committers(&self) -> Vec<&NodeSpec> {
        let select_nodes = |role, count| {
            let mut racks = FxHashSet::default();
            self.iter_active_nodes(role)
                .filter(move |spec| racks.insert(&spec.rack))
                .take(count)
        };
        select_nodes(NodeRole::LogNode, COMMITTING_LOG_NODE_COUNT)
            .chain(select_nodes(
                NodeRole::PageServer,
                COMMITTING_PAGE_SERVER_COUNT,
            ))
            .collect()
    }
}
