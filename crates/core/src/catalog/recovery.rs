//! Gives a chain that was restored from a backup what a node's catalog still knows.

use super::{Batch, Catalog, NodeSpec, NodeState};

impl Catalog {
    /// Returns the next batch of this restored catalog, which adds everything that `known`, a
    /// catalog of the lost history, has beyond it. The result does not depend on the order in which
    /// several are added: generations and membership versions only rise, and deletions stay.
    pub fn plan_recovery(&self, known: &Self) -> Batch {
        let is_later = known.version >= self.version;
        let mut next = self.clone();
        next.version = self.version.next();
        for node in known.iter_nodes() {
            let restored = self.get_node(node.id).unwrap_or(node);
            let is_newer = is_later
                || node.generation > restored.generation
                || node.state == NodeState::Removed;
            let base = if is_newer && restored.state != NodeState::Removed {
                node
            } else {
                restored
            };
            let generation = node.generation.max(restored.generation);
            next.nodes.insert(
                node.id,
                NodeSpec {
                    generation,
                    ..base.clone()
                },
            );
        }
        for shard in known.iter_shards() {
            if is_later || self.get_shard(shard.id).is_none() {
                next.shards.insert(shard.id, *shard);
            }
        }
        if is_later {
            next.extension = known.extension.clone();
        }
        next.extension.admissions = (self.extension.admissions.clone())
            .union_with(known.extension.admissions.clone(), Ord::max);
        for spec in known.iter_timelines() {
            let restored = self.get_timeline(spec.id);
            if !self.is_deleted(spec.id)
                && restored
                    .is_none_or(|restored| restored.membership.version < spec.membership.version)
            {
                next.put_timeline(*spec);
            }
        }
        for &timeline in &known.tombstones {
            next.put_tombstone(timeline);
        }
        next.compute_batch(self)
    }
}
