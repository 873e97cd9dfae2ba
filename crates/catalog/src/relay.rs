//! Which nodes a process asks for new batches, and which it asks to commit.
//!
//! Safety depends on neither choice: the store's conditional create orders all commits.

use rustc_hash::FxHashSet;
use walbroker_core::progress::NodeRole;
use walbroker_core::{BatchId, NodeId, TimelineId};
use xxhash_rust::xxh3::xxh3_64;

use super::{Catalog, NodeSpec, NodeState};

/// The rings of the relay graph. A node opens one link in each, and accepts about as many.
pub const RELAY_RING_COUNT: usize = 3;
/// How many successors in a ring may replace a dead peer.
const CANDIDATES_PER_RING: usize = 8;

const COMMITTING_LOG_NODE_COUNT: usize = 3;
/// They commit while the log nodes cannot reach the store.
const COMMITTING_PAGE_SERVER_COUNT: usize = 2;
/// At one in this many versions, a page server offers the commits back to the log nodes.
const RETURN_VERSION_COUNT: u64 = 64;

/// Returns what identifies `node` in the ids of its batches.
pub(crate) fn hash_node(node: NodeId) -> u64 {
    xxh3_64(&node.0.to_le_bytes())
}

pub(crate) fn get_author(id: BatchId) -> u64 {
    (u128::from(id) >> 64) as u64
}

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
    /// because every process chooses the same one: the author of the last batch. Whichever node wins a
    /// race thus gets the callers of the losers, and a slow or silent one is not tried again.
    pub fn list_committers(&self) -> Vec<&NodeSpec> {
        let mut committers = Vec::from_iter(self.iter_committers());
        let is_return_due = self.get_version().0.is_multiple_of(RETURN_VERSION_COUNT);
        if let Some(author) = self.get_batch_id().and_then(|id| self.find_committer(id))
            && (author.role == NodeRole::LogNode || !is_return_due)
        {
            committers.sort_by_key(|spec| spec.id != author.id);
        }
        committers
    }

    /// Returns the committer that has written the batch `id`, unless another process has.
    pub fn find_committer(&self, id: BatchId) -> Option<&NodeSpec> {
        (self.iter_committers()).find(|spec| hash_node(spec.id) == get_author(id))
    }

    fn iter_committers(&self) -> impl Iterator<Item = &NodeSpec> {
        let select_nodes = move |role, count| {
            let mut racks = FxHashSet::default();
            self.iter_active_nodes(role)
                .filter(move |spec| racks.insert(&spec.rack))
                .take(count)
        };
        select_nodes(NodeRole::LogNode, COMMITTING_LOG_NODE_COUNT).chain(select_nodes(
            NodeRole::PageServer,
            COMMITTING_PAGE_SERVER_COUNT,
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{PAGE_SERVER, build_catalog};

    /// Returns the first committer after each of `count` batches of `author`.
    fn list_first_committers(author: NodeId, count: u64) -> Vec<NodeId> {
        let mut catalog = build_catalog(6, 3, 1, 0);
        catalog.batch_id = Some(0.into());
        let append_batch = |index| {
            let mut batch = catalog.plan_batch([]).unwrap();
            batch.id = Some((u128::from(hash_node(author)) << 64 | u128::from(index)).into());
            catalog.apply_batches(&[batch]).unwrap();
            assert_eq!(catalog.list_committers().len(), 4);
            catalog.list_committers()[0].id
        };
        (0..count).map(append_batch).collect()
    }

    #[test]
    fn callers_prefer_the_committer_that_has_written_the_last_batch() {
        let count = RETURN_VERSION_COUNT;
        for (author, expected) in [(2, 2), (5, 0)] {
            let nodes = list_first_committers(NodeId(author), count);
            assert!(nodes.iter().all(|&node| node == NodeId(expected)));
        }
        let mut nodes = list_first_committers(PAGE_SERVER, count);
        nodes.retain(|&node| node != PAGE_SERVER);
        assert_eq!(nodes, [NodeId(0)]);
    }
}
