//! Gives a chain that was restored from a backup what a node's catalog still knows.

use super::{Batch, Catalog, NodeSpec, NodeState};
use crate::CatalogVersion;

impl Catalog {
    /// Returns the version, less what the batches of a recovery at the chain's end have added to it.
    pub fn get_content_version(&self) -> CatalogVersion {
        self.find_recovered_version().unwrap_or(self.version)
    }

    pub(super) fn find_recovered_version(&self) -> Option<CatalogVersion> {
        let (version, content_version) = self.last_recovery?;
        (version == self.version).then_some(content_version)
    }

    /// Returns the next batch of this restored catalog, which adds everything that `known`, a
    /// catalog of the lost history, has beyond it. The result does not depend on the order in which
    /// several are added: generations and membership versions only rise, and deletions stay.
    pub fn plan_recovery(&self, known: &Self) -> Batch {
        let is_later = known.get_content_version() >= self.get_content_version();
        let mut next = self.clone();
        next.version = self.version.next();
        let content_version = self.get_content_version().max(known.get_content_version());
        next.last_recovery = Some((next.version, content_version));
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
            next.followers = known.followers.clone();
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

#[cfg(test)]
mod tests {
    use crate::catalog::Change;
    use crate::catalog::tests::{PAGE_SERVER, build_catalog};
    use crate::{NodeId, ShardId};

    #[test]
    fn latest_catalog_wins_after_repeated_recoveries_from_an_older_one() {
        let mut recovered = build_catalog(3, 3, 2, 1);
        let (older, mut latest) = (recovered.clone(), recovered.clone());
        let (shard, owner) = (ShardId(0), NodeId(PAGE_SERVER.0 + 1));
        latest
            .apply_changes([Change::AssignShard { shard, owner }])
            .unwrap();
        for known in [&older, &older, &older, &latest, &older] {
            recovered
                .apply_batches(&[recovered.plan_recovery(known)])
                .unwrap();
        }
        assert_eq!(recovered.get_shard(shard).unwrap().owner, owner);
    }
}
