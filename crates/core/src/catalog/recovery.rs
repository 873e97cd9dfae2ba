//! Gives a chain that was restored from a backup what a node's catalog still knows.

use std::cmp::Ordering;

use super::{Batch, Catalog, NodeSpec, NodeState, TimelineSpec};
use crate::CatalogVersion;
use crate::progress::NodeRole;

impl Catalog {
    /// Returns the version, less what the batches of a recovery at the chain's end have added to it.
    pub fn get_content_version(&self) -> CatalogVersion {
        self.find_recovered_version().unwrap_or(self.version)
    }

    /// Returns the last version at which a recovery has added a lost history, or 0. A timeline that
    /// appears between a lower version and this one may already have commits.
    pub fn get_recovery_version(&self) -> CatalogVersion {
        self.recovery_version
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
        next.recovery_version = next.version;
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
        next.extension.consumer_versions = (self.extension.consumer_versions.clone())
            .union_with(known.extension.consumer_versions.clone(), Ord::max);
        for spec in known.iter_timelines() {
            if self.is_deleted(spec.id) {
                next.extension.consumer_versions.remove(&spec.id);
            } else {
                next.put_timeline(self.merge_timeline(known, spec, is_later));
            }
        }
        for (&timeline, &tenant) in &known.tombstones {
            next.put_tombstone(timeline, tenant);
        }
        // After a commit on the restored chain, each history has timelines that the other lacks.
        let links = (self.extension.links.iter()).chain(&known.extension.links);
        for (&timeline, &link) in links {
            if next.get_timeline(timeline).is_some() {
                next.extension.links.entry(timeline).or_insert(link);
            }
        }
        next.resume_incomplete_removals();
        next.compute_batch(self)
    }

    /// Merges `spec`, a timeline of `known`, with this catalog's entry.
    fn merge_timeline(&self, known: &Self, spec: &TimelineSpec, is_later: bool) -> TimelineSpec {
        let restored = self.get_timeline(spec.id).unwrap_or(spec);
        let is_newer = (restored.membership.version, false) < (spec.membership.version, is_later);
        let base = if is_newer { spec } else { restored };
        // Unrelated commits can make either chain the longer one. Version 0.4.0 records no consumer
        // version, so only its changes depend on `is_later`.
        let restored_version = self.get_consumer_version(spec.id);
        let consumer = match known.get_consumer_version(spec.id).cmp(&restored_version) {
            Ordering::Greater => spec.consumer,
            Ordering::Less => restored.consumer,
            Ordering::Equal => base.consumer,
        };
        TimelineSpec { consumer, ..*base }
    }

    /// One history can give a replica or a shard to a node that the other has removed. Only a
    /// draining node is excluded, replaced and reported. The removal has declared its disk lost.
    fn resume_incomplete_removals(&mut self) {
        for (id, node) in self.nodes.clone() {
            if node.state == NodeState::Removed
                && self.get_replica_count(id) + self.iter_owned_shards(id).count() > 0
            {
                self.nodes[&id].state = NodeState::Draining;
                if node.role == NodeRole::LogNode {
                    self.extension.lost_disks.insert(id, node.generation);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::catalog::tests::{PAGE_SERVER, build_catalog, create_timelines};
    use crate::catalog::{
        AdmissionChange, Catalog, Change, ConsumerSpec, NodeState, TimelineRequest,
    };
    use crate::{NodeId, ShardId};

    fn recover_from(recovered: &mut Catalog, known: &Catalog) {
        recovered
            .apply_batches(&[recovered.plan_recovery(known)])
            .unwrap();
    }

    #[test]
    fn removed_node_drains_again_if_the_restored_chain_has_given_it_a_replica() {
        let mut recovered = build_catalog(3, 3, 1, 0);
        let (mut lost, node, state) = (recovered.clone(), NodeId(0), NodeState::Removed);
        lost.apply_changes([Change::SetNodeState { node, state }])
            .unwrap();
        let mut unchanged = recovered.clone();
        recover_from(&mut unchanged, &lost);
        assert_eq!(unchanged.get_node(node).unwrap().state, NodeState::Removed);

        create_timelines(&mut recovered, &[TimelineRequest::new(1.into())]).unwrap();
        recover_from(&mut recovered, &lost);
        assert_eq!(recovered.get_node(node).unwrap().state, NodeState::Draining);
        assert!(recovered.plan_recovery(&lost).is_empty());
    }

    #[test]
    fn change_of_a_consumer_survives_in_either_order() {
        let (mut backup, timeline) = (build_catalog(3, 3, 1, 0), 1.into());
        let request = TimelineRequest {
            consumer: Some(ConsumerSpec::NONE),
            ..TimelineRequest::new(timeline)
        };
        create_timelines(&mut backup, &[request]).unwrap();
        let (mut lost, node) = (backup.clone(), Some(NodeId(5000)));
        lost.apply_changes([Change::SetConsumer { timeline, node }])
            .unwrap();
        for catalogs in [[&backup, &lost], [&lost, &backup]] {
            let mut recovered = backup.clone();
            for known in catalogs {
                recover_from(&mut recovered, known);
            }
            assert_eq!(
                recovered.get_timeline(timeline),
                lost.get_timeline(timeline)
            );
        }
    }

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

    #[test]
    fn consumer_changes_of_both_chains_survive_whichever_is_longer() {
        let mut backup = build_catalog(3, 3, 1, 0);
        let create_timeline = |catalog: &mut Catalog, id: u128| {
            let request = TimelineRequest {
                consumer: Some(ConsumerSpec::NONE),
                ..TimelineRequest::new(id.into())
            };
            create_timelines(catalog, &[request]).unwrap();
        };
        create_timeline(&mut backup, 1);
        create_timeline(&mut backup, 2);
        let (timelines, node) = ([1.into(), 2.into()], Some(NodeId(5000)));
        for longer_index in [0, 1] {
            let mut chains = [backup.clone(), backup.clone()];
            for (chain, timeline) in chains.iter_mut().zip(timelines) {
                chain
                    .apply_changes([Change::SetConsumer { timeline, node }])
                    .unwrap();
            }
            for id in 3..6 {
                create_timeline(&mut chains[longer_index], id);
            }
            let [mut recovered, lost] = chains;
            for known in [&backup, &lost, &backup] {
                recover_from(&mut recovered, known);
            }
            for timeline in timelines {
                let consumer = recovered.get_timeline(timeline).unwrap().consumer;
                assert_eq!(consumer, ConsumerSpec::External(NodeId(5000)));
                assert!(recovered.get_consumer_version(timeline).is_some());
            }
            assert!(recovered.plan_recovery(&lost).is_empty());
        }
    }

    #[test]
    fn known_issue_recovery_reverts_a_consumer_change_of_the_previous_release() {
        let (mut backup, timeline) = (build_catalog(3, 3, 1, 0), 1.into());
        let request = TimelineRequest {
            consumer: Some(ConsumerSpec::External(NodeId(5000))),
            ..TimelineRequest::new(timeline)
        };
        create_timelines(&mut backup, &[request]).unwrap();
        let build_change = |node| [Change::SetConsumer { timeline, node }];
        let mut outdated = backup.clone();
        outdated.apply_changes(build_change(None)).unwrap();
        let mut latest = outdated.clone();
        latest
            .apply_changes(build_change(Some(NodeId(5002))))
            .unwrap();
        // A cache that version 0.4.0 has written has no consumer versions.
        latest.extension.consumer_versions.clear();
        for catalogs in [[&outdated, &latest], [&latest, &outdated]] {
            let mut recovered = backup.clone();
            for known in catalogs {
                recover_from(&mut recovered, known);
            }
            let consumer = recovered.get_timeline(timeline).unwrap().consumer;
            assert!(
                consumer == ConsumerSpec::NONE,
                "known issue no longer shows: the recovered consumer is {consumer:?}; remove it from the README and invert this test"
            );
        }
    }

    #[test]
    fn known_issue_recovery_reverts_node_and_shard_changes_of_the_shorter_chain() {
        let mut backup = build_catalog(6, 3, 2, 1);
        let (drained_node, lost_node) = (NodeId(0), NodeId(1));
        let build_drain = |node| Change::SetNodeState {
            node,
            state: NodeState::Draining,
        };
        backup.apply_changes([build_drain(lost_node)]).unwrap();
        let generation = backup.get_quorum_generation(lost_node);
        let (shard, owner) = (ShardId(0), NodeId(PAGE_SERVER.0 + 1));
        let changes = [
            build_drain(drained_node),
            Change::AssignShard { shard, owner },
            Change::ChangeAdmission {
                node: lost_node,
                change: AdmissionChange::DeclareDiskLost { generation },
            },
        ];
        let find_surviving_changes = |changed_index: usize, longer_index: usize| {
            let mut chains = [backup.clone(), backup.clone()];
            chains[changed_index]
                .apply_changes(changes.clone())
                .unwrap();
            for id in 2..4 {
                let request = TimelineRequest::new(id.into());
                create_timelines(&mut chains[longer_index], &[request]).unwrap();
            }
            let [mut recovered, lost] = chains;
            recover_from(&mut recovered, &lost);
            [
                recovered.get_node(drained_node).unwrap().state == NodeState::Draining,
                recovered.get_shard(shard).unwrap().owner == owner,
                recovered.is_disk_declared_lost(lost_node),
            ]
        };
        for index in [0, 1] {
            assert_eq!(find_surviving_changes(index, index), [true; 3]);
            let survivors = find_surviving_changes(index, 1 - index);
            assert!(
                survivors == [false; 3],
                "known issue no longer shows: a change of the shorter chain {index} survives ({survivors:?}); remove it from the README and invert this test"
            );
        }
    }
}
