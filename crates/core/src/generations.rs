//! Disk generations, which decide whose votes and acknowledgements still count.

use rustc_hash::FxHashMap;

use crate::{Generation, NodeId};

/// The position of the exclusion epoch in a generation.
const EPOCH_SHIFT: u32 = 32;

/// On a session, the upper half of a generation is the node's *exclusion epoch*. It increases when
/// the node is excluded, which makes it odd, and again when the node returns. Every client thus
/// discards the replies of an excluded node like those of a lost disk.
impl Generation {
    /// Returns the generation without its exclusion epoch.
    #[must_use]
    pub fn get_disk_generation(self) -> Self {
        Self(self.0 & ((1 << EPOCH_SHIFT) - 1))
    }

    /// Returns the number of the node's exclusions and returns.
    pub fn get_exclusion_epoch(self) -> u32 {
        (self.0 >> EPOCH_SHIFT) as u32
    }

    /// Returns whether this is an exclusion, under which the node neither votes nor acknowledges.
    pub fn is_excluded(self) -> bool {
        self.get_exclusion_epoch() % 2 == 1
    }

    /// Returns the exclusion that supersedes this generation, or itself if it is one.
    #[must_use]
    pub fn to_excluded(self) -> Self {
        Self(self.0 | 1 << EPOCH_SHIFT)
    }

    /// Returns the generation that ends this exclusion, or itself if it is none.
    #[must_use]
    pub fn to_admitted(self) -> Self {
        Self((self.0).saturating_add(u64::from(self.is_excluded()) << EPOCH_SHIFT))
    }

    /// Returns the higher exclusion epoch with the higher disk generation. They rise independently:
    /// a node can return without the catalog, and then take a disk generation from it.
    #[must_use]
    pub fn merge(self, other: Self) -> Self {
        let epoch = self.max(other).get_exclusion_epoch();
        let disk_generation = self.get_disk_generation().max(other.get_disk_generation());
        Self(u64::from(epoch) << EPOCH_SHIFT | disk_generation.0)
    }
}

/// The highest known generation of each log node, and the generation behind each open link.
#[derive(Clone, Debug, Default)]
pub struct GenerationTable {
    known: FxHashMap<NodeId, Generation>,
    links: FxHashMap<NodeId, Generation>,
}

impl GenerationTable {
    pub fn get_generation(&self, node: NodeId) -> Generation {
        self.known.get(&node).copied().unwrap_or_default()
    }

    pub fn to_entries(&self) -> Vec<(NodeId, Generation)> {
        let mut entries = Vec::from_iter(self.known.clone());
        entries.sort_unstable();
        entries
    }

    /// Merges `generation` into the known one, and returns the result if it has changed.
    pub fn raise_generation(&mut self, node: NodeId, generation: Generation) -> Option<Generation> {
        let known = self.get_generation(node);
        let merged = Some(known.merge(generation)).filter(|&merged| merged > known)?;
        self.known.insert(node, merged);
        Some(merged)
    }

    /// Records the generation that `node` states for itself in the first table of a session.
    pub fn identify_link(&mut self, node: NodeId, entries: &[(NodeId, Generation)]) {
        if let Some(&(_, generation)) = entries.iter().find(|entry| entry.0 == node) {
            self.links.entry(node).or_insert(generation);
        }
    }

    pub fn forget_link(&mut self, node: NodeId) {
        self.links.remove(&node);
    }

    /// Returns false if the session with `node` speaks for a disk that has been replaced.
    pub fn is_link_current(&self, node: NodeId) -> bool {
        self.links.get(&node) == Some(&self.get_generation(node))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn return_of_a_replaced_disk_is_superseded_in_either_order() {
        let (node, excluded) = (NodeId(1), Generation(1).to_excluded());
        let (returned, replaced) = (excluded.to_admitted(), excluded.next());
        for generations in [[returned, replaced], [replaced, returned]] {
            let mut table = GenerationTable::default();
            table.identify_link(node, &[(node, returned)]);
            let [_, merged] =
                generations.map(|generation| table.raise_generation(node, generation));
            assert_eq!(merged, Some(replaced.to_admitted()));
            assert!(!table.is_link_current(node));
        }
    }
}
