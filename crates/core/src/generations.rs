//! Disk generations, which decide whose votes and acknowledgements still count.

use std::collections::BTreeMap;

use crate::{Generation, NodeId};

/// The highest known generation of each log node, and the generation behind each open link.
#[derive(Clone, Debug, Default)]
pub(crate) struct GenerationTable {
    known: BTreeMap<NodeId, Generation>,
    links: BTreeMap<NodeId, Generation>,
}

impl GenerationTable {
    pub(crate) fn get_generation(&self, node: NodeId) -> Generation {
        self.known.get(&node).copied().unwrap_or_default()
    }

    pub(crate) fn to_entries(&self) -> Vec<(NodeId, Generation)> {
        self.known
            .iter()
            .map(|(&node, &generation)| (node, generation))
            .collect()
    }

    /// Returns whether `generation` is higher than the known one.
    pub(crate) fn raise_generation(&mut self, node: NodeId, generation: Generation) -> bool {
        let is_higher = generation > self.get_generation(node);
        if is_higher {
            self.known.insert(node, generation);
        }
        is_higher
    }

    /// Records the generation that `node` states for itself in the first table of a session.
    pub(crate) fn identify_link(&mut self, node: NodeId, entries: &[(NodeId, Generation)]) {
        if let Some(&(_, generation)) = entries.iter().find(|entry| entry.0 == node) {
            self.links.entry(node).or_insert(generation);
        }
    }

    pub(crate) fn forget_link(&mut self, node: NodeId) {
        self.links.remove(&node);
    }

    /// Returns false if the session with `node` speaks for a disk that has been replaced.
    pub(crate) fn is_link_current(&self, node: NodeId) -> bool {
        self.links.get(&node) == Some(&self.get_generation(node))
    }
}
