//! Gives a chain that was restored from a backup what a node's catalog still knows.

use std::cmp::Ordering;

use walbroker_core::progress::NodeRole;
use walbroker_core::{CatalogVersion, NodeId};

use super::{Batch, Catalog, ConsumerSpec, LaterCommits, NodeSpec, NodeState, TimelineSpec};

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

    /// Returns whether the chain ends with a batch of a recovery, so that a disk may still add lost changes.
    /// Versions cannot order those against a change on this chain, so only running nodes may commit one.
    pub fn is_recovering(&self) -> bool {
        self.find_recovered_version().is_some()
    }

    pub(super) fn find_recovered_version(&self) -> Option<CatalogVersion> {
        let (version, content_version) = self.last_recovery?;
        (version == self.version).then_some(content_version)
    }

    /// Returns the next batch of this restored catalog, which adds everything that `known`, a
    /// catalog of the lost history, has beyond it. The result does not depend on the order in which
    /// several are added: generations and membership versions only rise, and deletions stay.
    pub fn plan_recovery(&self, known: &Self) -> Batch {
        self.plan_recovery_after(known, &LaterCommits::default())
    }

    /// Like [`Self::plan_recovery`], but it keeps each entry that one of `commits` has set.
    pub fn plan_recovery_after(&self, known: &Self, commits: &LaterCommits) -> Batch {
        let merge = commits.find_missed_merge(known);
        let merged_version = merge.map_or(self.get_content_version(), |(_, version)| version);
        let is_longer = known.get_content_version() >= merged_version;
        let has_later_settings = is_longer || commits.has_unmerged_fork();
        let is_later = is_longer && merge.is_none();
        let known = &commits.update_entries(known, self);
        let mut next = self.clone();
        next.version = self.version.next();
        let content_version = match commits.has_unmerged_fork() {
            true => known.get_content_version(),
            false => self.get_content_version().max(known.get_content_version()),
        };
        next.last_recovery = merge.is_none().then_some((next.version, content_version));
        next.recovery_version = next.version;
        next.format_level = self.format_level.max(known.format_level);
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
            let order = known.compare_changes(self, |it| &it.shard_versions, shard.id);
            let is_newer = (order.filter(|it| it.is_ne())).map_or(is_later, Ordering::is_gt);
            if is_newer || self.get_shard(shard.id).is_none() {
                next.shards.insert(shard.id, *shard);
            }
        }
        if is_later {
            next.tables = known.tables.clone();
            next.followers = known.followers.clone();
        } else if has_later_settings {
            next.tables.copy_settings(&known.tables);
        }
        next.tables.admissions =
            (self.tables.admissions.clone()).union_with(known.tables.admissions.clone(), Ord::max);
        next.merge_change_versions(self, known);
        for node in known.iter_nodes() {
            match known.compare_changes(self, |it| &it.node_versions, node.id) {
                Some(Ordering::Greater) => next.copy_node_state(known, node.id, is_later),
                Some(Ordering::Less) => next.copy_node_state(self, node.id, !is_later),
                Some(Ordering::Equal) | None => {}
            }
            // A draining node keeps serving, whereas a declared loss can shorten a log.
            if self.has_conflicting_state(node)
                && self.has_forked_change(known, |it| &it.node_versions, node.id)
            {
                next.nodes[&node.id].state = NodeState::Draining;
                next.tables.lost_disks.remove(&node.id);
            }
        }
        for spec in known.iter_timelines() {
            if self.is_deleted(spec.id) {
                next.tables.consumer_versions.remove(&spec.id);
            } else {
                next.put_timeline(self.merge_timeline(known, &spec, is_later));
            }
        }
        for (&timeline, &tenant) in &known.tombstones {
            next.put_tombstone(timeline, tenant);
        }
        // After a commit on the restored chain, each history has timelines that the other lacks.
        let links = (self.tables.links.iter()).chain(&known.tables.links);
        for (&timeline, &link) in links {
            if next.get_timeline(timeline).is_some() {
                next.tables.links.entry(timeline).or_insert(link);
            }
        }
        let gaps = (self.tables.lineage_gaps.keys()).chain(known.tables.lineage_gaps.keys());
        gaps.for_each(|&timeline| next.update_lineage_gaps(timeline));
        next.merge_timeline_policies([self, known]);
        next.merge_branches([self, known]);
        next.merge_retention(self, known);
        next.rebuild_pins();
        next.merge_deleted_bytes([self, known]);
        next.merge_holds([self, known]);
        next.merge_databases(if has_later_settings {
            [known, self]
        } else {
            [self, known]
        });
        next.resume_incomplete_removals();
        next.compute_batch(self)
    }

    /// Merges `spec`, a timeline of `known`, with this catalog's entry.
    fn merge_timeline(&self, known: &Self, spec: &TimelineSpec, is_later: bool) -> TimelineSpec {
        let restored = self.get_timeline(spec.id).unwrap_or(*spec);
        let is_newer = (restored.membership.version, false) < (spec.membership.version, is_later);
        let base = if is_newer { *spec } else { restored };
        let is_forked = [spec.consumer, restored.consumer].contains(&ConsumerSpec::NONE)
            && self.has_forked_change(known, |it| &it.consumer_versions, spec.id);
        let order = known.compare_changes(self, |it| &it.consumer_versions, spec.id);
        let consumer = match order.filter(|_| !is_forked) {
            Some(Ordering::Greater) => spec.consumer,
            Some(Ordering::Less) => restored.consumer,
            // Without a consumer, replicas trim at once.
            None if spec.consumer == ConsumerSpec::NONE => restored.consumer,
            None if restored.consumer == ConsumerSpec::NONE => spec.consumer,
            Some(Ordering::Equal) | None => base.consumer,
        };
        TimelineSpec { consumer, ..base }
    }

    /// Takes the state of `node` and the declaration of its loss from `source`, unless it is removed.
    fn copy_node_state(&mut self, source: &Self, node: NodeId, is_source_longer: bool) {
        let Some(spec) = source.get_node(node) else {
            return;
        };
        if [spec.state, self.nodes[&node].state].contains(&NodeState::Removed) {
            return;
        }
        self.nodes[&node].state = spec.state;
        // An admission ends a declaration, so one on the other chain may have followed it.
        let may_declare = is_source_longer
            || source.tables.admissions.get(&node) == self.tables.admissions.get(&node);
        match source.tables.lost_disks.get(&node) {
            Some(&generation) if may_declare => self.tables.lost_disks.insert(node, generation),
            _ => self.tables.lost_disks.remove(&node),
        };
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
                    self.tables.lost_disks.insert(id, node.generation);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use walbroker_core::{NodeId, ShardId};

    use crate::testing::{PAGE_SERVER, build_catalog, create_timelines};
    use crate::{
        AdmissionChange, Batch, Catalog, CatalogEntry, Change, ConsumerSpec, NodeState,
        TimelineRequest,
    };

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

    /// Returns `batch` as version 0.4.0 writes it.
    fn remove_change_versions(mut batch: Batch) -> Batch {
        let changes = &mut batch.tables;
        changes.consumer_versions.clear();
        changes.node_versions.clear();
        changes.shard_versions.clear();
        batch.unrecorded_version = None;
        batch
    }

    fn commit_with_previous_release(catalog: &mut Catalog, changes: Vec<Change>) {
        let batch = remove_change_versions(catalog.plan_batch(changes).unwrap());
        catalog.apply_batches(&[batch]).unwrap();
    }

    fn load_snapshot_of_previous_release(catalog: &Catalog) -> Catalog {
        let mut loaded = Catalog::new(catalog.get_cluster_id());
        let snapshot = remove_change_versions(catalog.to_snapshot());
        loaded.apply_batches(&[snapshot]).unwrap();
        loaded
    }

    fn build_consumer_change(node: Option<u32>) -> Vec<Change> {
        let (timeline, node) = (1.into(), node.map(NodeId));
        vec![Change::SetConsumer { timeline, node }]
    }

    fn find_consumer(catalog: &Catalog) -> Option<u32> {
        let consumer = catalog.get_timeline(1.into()).unwrap().consumer;
        catalog.get_consumer_node(consumer).map(|node| node.0)
    }

    fn build_backup_with_consumer() -> Catalog {
        let mut backup = build_catalog(3, 3, 1, 0);
        let request = TimelineRequest {
            consumer: Some(ConsumerSpec::External(NodeId(5000))),
            ..TimelineRequest::new(1.into())
        };
        create_timelines(&mut backup, &[request]).unwrap();
        backup
    }

    #[test]
    fn later_consumer_of_the_previous_release_survives_unless_it_is_none() {
        let backup = build_backup_with_consumer();
        for (first, second, expected) in [
            (None, Some(5002), 5002),
            (None, Some(5000), 5000),
            (Some(5001), Some(5002), 5002),
            (Some(5001), None, 5001),
        ] {
            let mut outdated = backup.clone();
            (outdated.apply_changes(build_consumer_change(first))).unwrap();
            let mut latest = outdated.clone();
            commit_with_previous_release(&mut latest, build_consumer_change(second));
            // A cache of version 0.4.0 is a snapshot, followed by differences.
            let mut appended = load_snapshot_of_previous_release(&backup);
            for node in [first, second] {
                commit_with_previous_release(&mut appended, build_consumer_change(node));
            }
            for latest in [load_snapshot_of_previous_release(&latest), appended] {
                let expected_entries = [CatalogEntry::Consumer(1.into())];
                assert_eq!(outdated.list_unordered_entries(&latest), expected_entries);
                for catalogs in [[&outdated, &latest], [&latest, &outdated]] {
                    let mut recovered = backup.clone();
                    for known in catalogs.iter().chain(&catalogs) {
                        recover_from(&mut recovered, known);
                    }
                    assert_eq!(find_consumer(&recovered), Some(expected));
                }
            }
        }
    }

    #[test]
    fn consumer_change_after_the_upgrade_survives_unrelated_commits_of_the_previous_release() {
        let backup = load_snapshot_of_previous_release(&build_backup_with_consumer());
        let (mut recovered, mut lost) = (backup.clone(), backup);
        lost.apply_changes(build_consumer_change(None)).unwrap();
        for _ in 0..3 {
            let changes = vec![Change::AdvanceGeneration(NodeId(0))];
            commit_with_previous_release(&mut recovered, changes);
        }
        recover_from(&mut recovered, &lost);
        assert_eq!(find_consumer(&recovered), None);
    }

    #[test]
    fn ancestor_adds_nothing_to_a_snapshot_of_the_previous_release() {
        let mut known = build_backup_with_consumer();
        (known.apply_changes(build_consumer_change(Some(5001)))).unwrap();
        let mut chain = known.clone();
        commit_with_previous_release(&mut chain, build_consumer_change(None));
        let catalogs = |catalog: Catalog| [load_snapshot_of_previous_release(&catalog), catalog];
        for known in catalogs(known) {
            for chain in catalogs(chain.clone()) {
                assert!(chain.plan_recovery(&known.to_ancestor(&chain)).is_empty());
            }
        }
    }

    #[test]
    fn admission_on_the_longer_chain_ends_a_declaration_of_the_shorter_one() {
        let (mut backup, node) = (build_catalog(6, 3, 0, 0), NodeId(1));
        let build_change = |change| [Change::ChangeAdmission { node, change }];
        let (state, generation) = (NodeState::Draining, backup.get_quorum_generation(node));
        let mut changes = Change::build_exclusions(vec![(node, generation)], 7);
        changes.push(Change::SetNodeState { node, state });
        backup.apply_changes(changes).unwrap();
        let generation = backup.get_quorum_generation(node);
        let (mut recovered, mut lost) = (backup.clone(), backup);
        let declaration = AdmissionChange::DeclareDiskLost { generation };
        lost.apply_changes(build_change(declaration)).unwrap();
        let generation = generation.to_admitted();
        (recovered.apply_changes(build_change(AdmissionChange::Admit { generation }))).unwrap();
        recovered.apply_changes([]).unwrap();
        for _ in 0..2 {
            recover_from(&mut recovered, &lost);
            assert!(!recovered.is_disk_declared_lost(node));
        }
    }

    const DRAINED_NODE: NodeId = NodeId(0);
    const LOST_NODE: NodeId = NodeId(1);
    const NEW_OWNER: NodeId = NodeId(PAGE_SERVER.0 + 1);

    /// The changes are a drain, a shard assignment and a declared loss.
    fn build_backup_and_changes() -> (Catalog, Vec<Change>) {
        let mut backup = build_catalog(6, 3, 2, 1);
        let build_drain = |node| Change::SetNodeState {
            node,
            state: NodeState::Draining,
        };
        backup.apply_changes([build_drain(LOST_NODE)]).unwrap();
        let generation = backup.get_quorum_generation(LOST_NODE);
        let (shard, owner) = (ShardId(0), NEW_OWNER);
        let changes = vec![
            build_drain(DRAINED_NODE),
            Change::AssignShard { shard, owner },
            Change::ChangeAdmission {
                node: LOST_NODE,
                change: AdmissionChange::DeclareDiskLost { generation },
            },
        ];
        (backup, changes)
    }

    /// Returns whether `catalog` has each change of [`build_backup_and_changes`].
    fn find_applied_changes(catalog: &Catalog) -> [bool; 3] {
        [
            catalog.get_node(DRAINED_NODE).unwrap().state == NodeState::Draining,
            catalog.get_shard(ShardId(0)).unwrap().owner == NEW_OWNER,
            catalog.is_disk_declared_lost(LOST_NODE),
        ]
    }

    /// Returns which changes survive that `commit_changes` makes on chain `changed_index`. Chain 0 is
    /// the restored one.
    fn find_surviving_changes(
        changed_index: usize,
        longer_index: usize,
        commit_changes: fn(&mut Catalog, Vec<Change>),
    ) -> [bool; 3] {
        let (backup, changes) = build_backup_and_changes();
        let mut chains = [backup.clone(), backup.clone()];
        commit_changes(&mut chains[changed_index], changes);
        for id in 2..4 {
            let request = TimelineRequest::new(id.into());
            create_timelines(&mut chains[longer_index], &[request]).unwrap();
        }
        let [mut recovered, lost] = chains;
        for known in [&backup, &lost, &backup] {
            recover_from(&mut recovered, known);
        }
        assert!(recovered.plan_recovery(&lost).is_empty());
        find_applied_changes(&recovered)
    }

    #[test]
    fn node_and_shard_changes_of_either_chain_survive_whichever_is_longer() {
        for (changed_index, longer_index) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            let survivors = find_surviving_changes(changed_index, longer_index, |it, changes| {
                it.apply_changes(changes).unwrap()
            });
            assert_eq!(survivors, [true; 3], "{changed_index} {longer_index}");
        }
    }

    /// Lets the restored chain set a consumer, drain node 0 and assign shard 0, and then commit
    /// `unrelated_count` batches. The lost one has other values at a higher version, or an equal one.
    /// Returns whether each change of the restored chain survives.
    fn find_surviving_conflicts(is_lost_higher: bool, unrelated_count: usize) -> [bool; 3] {
        let mut backup = build_catalog(3, 3, 3, 0);
        let request = TimelineRequest {
            consumer: Some(ConsumerSpec::External(NodeId(5000))),
            ..TimelineRequest::new(1.into())
        };
        create_timelines(&mut backup, &[request]).unwrap();
        let (node, shard) = (NodeId(0), ShardId(0));
        let owners = [1, 2].map(|offset| NodeId(PAGE_SERVER.0 + offset));
        let build_changes = |consumer, owner, states: &[NodeState]| {
            let mut changes = build_consumer_change(consumer);
            changes.push(Change::AssignShard { shard, owner });
            changes.extend(
                states
                    .iter()
                    .map(|&state| Change::SetNodeState { node, state }),
            );
            changes
        };
        let (mut recovered, mut lost) = (backup.clone(), backup.clone());
        if is_lost_higher {
            lost.apply_changes([]).unwrap();
        }
        let states = [NodeState::Draining, NodeState::Active];
        (lost.apply_changes(build_changes(None, owners[0], &states))).unwrap();
        (recovered.apply_changes(build_changes(Some(5002), owners[1], &states[..1]))).unwrap();
        for _ in 0..unrelated_count {
            recovered.apply_changes([]).unwrap();
        }
        let expected_entries = [
            CatalogEntry::Consumer(1.into()),
            CatalogEntry::NodeState(node),
            CatalogEntry::ShardOwner(shard),
        ];
        assert_eq!(recovered.list_unordered_entries(&lost), expected_entries);
        assert_eq!(backup.list_unordered_entries(&lost), []);
        for known in [&backup, &lost, &backup, &lost] {
            recover_from(&mut recovered, known);
        }
        assert!(recovered.plan_recovery(&lost).is_empty());
        [
            find_consumer(&recovered) == Some(5002),
            recovered.get_node(node).unwrap().state == NodeState::Draining,
            recovered.get_shard(shard).unwrap().owner == owners[1],
        ]
    }

    #[test]
    fn consumer_and_drain_survive_a_conflict_on_a_chain_that_is_known_to_have_forked() {
        for (is_lost_higher, unrelated_count) in [(false, 0), (false, 3), (true, 1), (true, 3)] {
            let survivors = find_surviving_conflicts(is_lost_higher, unrelated_count);
            assert_eq!(
                survivors[..2],
                [true; 2],
                "{is_lost_higher} {unrelated_count}"
            );
        }
    }

    #[test]
    fn removal_of_a_consumer_survives_if_the_restored_chain_is_unchanged() {
        let mut recovered = build_backup_with_consumer();
        (recovered.apply_changes(build_consumer_change(Some(5001)))).unwrap();
        let mut lost = recovered.clone();
        lost.apply_changes(build_consumer_change(None)).unwrap();
        for known in [&recovered.clone(), &lost, &lost] {
            recover_from(&mut recovered, known);
        }
        assert_eq!(find_consumer(&recovered), None);
    }

    /// Returns `backup` with the batch that its adoption appends.
    fn adopt_backup(backup: &Catalog) -> Catalog {
        let mut restored = backup.clone();
        recover_from(&mut restored, backup);
        restored
    }

    #[test]
    fn adopted_backup_is_recovering_until_the_next_ordinary_commit() {
        let backup = build_backup_with_consumer();
        let (mut restored, mut lost) = (adopt_backup(&backup), backup.clone());
        lost.apply_changes(build_consumer_change(None)).unwrap();
        assert!(!backup.is_recovering() && restored.is_recovering());
        for known in [&backup, &lost, &backup] {
            recover_from(&mut restored, known);
            assert!(restored.is_recovering());
            assert!(load_snapshot_of_previous_release(&restored).is_recovering());
        }
        assert_eq!(find_consumer(&restored), None);
        (restored.apply_changes(build_consumer_change(Some(5002)))).unwrap();
        assert!(!restored.is_recovering());
    }

    #[test]
    fn changes_of_the_previous_release_survive_on_an_adopted_backup() {
        let (backup, changes) = build_backup_and_changes();
        let (mut restored, mut lost) = (adopt_backup(&backup), backup.clone());
        commit_with_previous_release(&mut lost, changes);
        // The batches of the recovery make the restored chain the longer one.
        for known in [&backup, &backup, &lost, &backup] {
            assert!(restored.is_recovering());
            recover_from(&mut restored, known);
        }
        assert_eq!(find_applied_changes(&restored), [true; 3]);
    }

    #[test]
    fn known_issue_recovery_reverts_the_later_of_two_changes_of_one_entry() {
        let survivors = [0, 3].map(|count| find_surviving_conflicts(true, count));
        assert!(
            survivors == [[false; 3], [true, true, false]],
            "known issue no longer shows: the survivors are {survivors:?}; remove it from docs/known-issues.md and invert this test"
        );
    }

    #[test]
    fn known_issue_recovery_reverts_changes_of_the_previous_release_on_the_shorter_chain() {
        for index in [0, 1] {
            let find_survivors =
                |longer| find_surviving_changes(index, longer, commit_with_previous_release);
            assert_eq!(find_survivors(index), [true; 3]);
            let survivors = find_survivors(1 - index);
            assert!(
                survivors == [false; 3],
                "known issue no longer shows: a change of the shorter chain {index} survives ({survivors:?}); remove it from docs/known-issues.md and invert this test"
            );
        }
    }
}
