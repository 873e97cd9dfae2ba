//! The node's hibernating replicas, by group.

use std::collections::{BTreeMap, VecDeque};

use walbroker_catalog::TimelineSpec;
use walbroker_core::flow::TokenBucket;
use walbroker_core::protocol::{KeyRange, RangeCompared};
use walbroker_core::rules::{Exclusion, ReplicaGroup, UnverifiedCause};
use walbroker_core::{Membership, NodeId, TimelineId};
use walbroker_health::GroupSummary;

use super::comparison::PeerComparison;
use super::digest_tree::{DigestTree, Entry, RecordSource};
use super::record::{IdleReplica, Record};
use super::record_map::RecordMap;
use crate::context::Context;
use crate::lifecycle::metadata::GroupMetadata;

/// The members of a group, in ascending order.
pub(super) type GroupKey = [NodeId; 3];

fn to_group_key(membership: &Membership) -> GroupKey {
    let mut key = membership.members;
    key.sort_unstable();
    key
}

#[derive(Debug)]
pub(super) struct Group {
    pub(super) status: ReplicaGroup,
    pub(super) tree: DigestTree,
    pub(super) comparisons: [PeerComparison; 2],
}

impl Group {
    fn new(context: &mut Context, key: GroupKey, state_transfer: Option<Exclusion>) -> Self {
        let status = ReplicaGroup::new(context.node, key, state_transfer);
        let membership = status.get_membership();
        context.exclusion.count_shared_timeline(membership, 1);
        context.connect_members(membership);
        Self {
            comparisons: PeerComparison::for_peers(context, key),
            status,
            tree: DigestTree::default(),
        }
    }

    /// Returns `None` for the status that a group without stored metadata has.
    pub(super) fn to_metadata(&self) -> Option<GroupMetadata> {
        let (unverified_cause, state_transfer) = (
            self.status.get_unverified_cause(),
            self.status.get_state_transfer(),
        );
        (unverified_cause.is_some() || state_transfer.is_some()).then_some(GroupMetadata {
            members: self.status.get_membership().members,
            unverified_cause,
            state_transfer,
        })
    }

    /// Applies `update`, and stores the status in the open batch if that has changed it.
    pub(super) fn update_status(
        &mut self,
        context: &mut Context,
        update: impl FnOnce(&mut ReplicaGroup, &Context),
    ) {
        let previous = self.to_metadata();
        update(&mut self.status, context);
        if self.to_metadata() != previous {
            context.save_metadata();
        }
    }
}

/// A group exists while it has a record.
#[derive(Debug, Default)]
pub(crate) struct HibernationTable {
    pub(super) records: RecordMap,
    pub(super) groups: BTreeMap<GroupKey, Group>,
    /// The peers' answers that wake replicas, and wait for the node's budget.
    pub(super) waiting_answers: VecDeque<(NodeId, RangeCompared)>,
    pub(super) wake_up_budget: TokenBucket,
}

impl HibernationTable {
    pub(crate) fn get_count(&self) -> usize {
        self.records.get_count()
    }

    /// Returns the log bytes of all records on the disk.
    pub(crate) fn get_retained_bytes(&self) -> u64 {
        self.records.get_retained_bytes()
    }

    pub(crate) fn has_waiting_answers(&self) -> bool {
        !self.waiting_answers.is_empty()
    }

    /// Counts the replicas of unverified groups, although some may have been verified by themselves.
    pub(crate) fn count_unverified(&self) -> usize {
        self.groups
            .values()
            .filter(|group| group.status.get_unverified_cause().is_some())
            .map(|group| group.tree.get_count())
            .sum()
    }

    pub(crate) fn get_record(&self, timeline: TimelineId) -> Option<&Record> {
        Some(self.records.get_record(self.records.find_slot(timeline)?))
    }

    pub(crate) fn iter_records(&self) -> impl Iterator<Item = &Record> {
        self.records.iter_records()
    }

    /// Iterates over the records that rely on the store, and visits no other.
    pub(crate) fn iter_trimmed_records(&self) -> impl Iterator<Item = &Record> {
        self.records.iter_trimmed_records()
    }

    /// See [`RecordMap::list_differences`].
    pub(crate) fn list_differences(
        &self,
        specs: impl Iterator<Item = TimelineSpec>,
    ) -> Vec<TimelineId> {
        self.records.list_differences(specs)
    }

    /// Returns the replica of `timeline` with the status of its group, with which it would wake.
    pub(crate) fn find_replica(
        &self,
        context: &Context,
        timeline: TimelineId,
    ) -> Option<IdleReplica> {
        let mut replica = self.get_record(timeline)?.unpack();
        let metadata = &mut replica.metadata;
        let status = &self.groups[&to_group_key(&metadata.spec.membership)].status;
        metadata.unverified_cause = status.find_replica_cause(
            metadata.hibernation_generation.unwrap_or_default(),
            context.incarnation.generation,
        );
        metadata.state_transfer = status.get_state_transfer().or(metadata.state_transfer);
        Some(replica)
    }

    /// Returns the state transfer of the group that a replica with `membership` would join.
    pub(super) fn find_state_transfer(&self, membership: &Membership) -> Option<Exclusion> {
        let group = self.groups.get(&to_group_key(membership))?;
        group.status.get_state_transfer()
    }

    /// Like [`Self::find_state_transfer`], while its exclusion lasts and its partner is excluded too.
    /// No state transfer is due then, and the group could not repeat this one.
    pub(super) fn find_irreplaceable_state_transfer(
        &self,
        context: &Context,
        membership: &Membership,
    ) -> Option<Exclusion> {
        let state_transfer = self.find_state_transfer(membership)?;
        let generation = context.get_generation(state_transfer.node);
        // One from before a move can name a former member.
        let is_excluded_member =
            |node| membership.contains(node) && context.get_generation(node).is_excluded();
        Some(state_transfer.extend_to(generation)).filter(|extended| {
            extended.generation == generation
                && [extended.node, extended.partner]
                    .into_iter()
                    .all(is_excluded_member)
        })
    }

    pub(crate) fn list_group_summaries(&self) -> Vec<GroupSummary> {
        let summarize_group = |(&members, group): (&GroupKey, &Group)| {
            Some(GroupSummary {
                members,
                count: group.tree.get_count() as u64,
                is_verified: group.status.get_unverified_cause().is_none(),
                sample: self.records.get_timeline(group.tree.find_sample()?),
            })
        };
        self.groups.iter().filter_map(summarize_group).collect()
    }

    pub(crate) fn list_group_metadata(&self) -> Vec<GroupMetadata> {
        self.groups
            .values()
            .filter_map(Group::to_metadata)
            .collect()
    }

    /// Adds a `replica` whose metadata the open batch stores.
    pub(super) fn add_replica(&mut self, context: &mut Context, replica: &IdleReplica) {
        let key = to_group_key(&replica.metadata.spec.membership);
        let state_transfer = replica.metadata.state_transfer;
        let group = self.groups.entry(key).or_insert_with(|| {
            if state_transfer.is_some() {
                context.save_metadata();
            }
            Group::new(context, key, state_transfer)
        });
        let slot = self.records.insert_record(replica);
        group
            .tree
            .insert_slot(&self.records, slot, replica.compute_digest());
        group.update_status(context, |status, _| status.add_replica(state_transfer));
    }

    pub(crate) fn mark_unverified(&mut self, context: &mut Context, cause: UnverifiedCause) {
        for group in self.groups.values_mut() {
            group.update_status(context, |status, _| status.mark_unverified(cause));
        }
    }

    /// Returns the result of [`Self::find_replica`].
    pub(super) fn remove_replica(
        &mut self,
        context: &mut Context,
        timeline: TimelineId,
    ) -> Option<IdleReplica> {
        let slot = self.records.find_slot(timeline)?;
        let replica = self.find_replica(context, timeline)?;
        let key = to_group_key(&replica.metadata.spec.membership);
        let group = self.groups.get_mut(&key)?;
        group
            .tree
            .remove_slot(&self.records, slot, replica.compute_digest());
        self.records.remove_record(slot, &replica);
        if group.tree.get_count() == 0 {
            if group.to_metadata().is_some() {
                context.save_metadata();
            }
            let membership = group.status.get_membership();
            context.exclusion.count_shared_timeline(membership, -1);
            self.groups.remove(&key);
        }
        Some(replica)
    }
}

/// Collects the replicas that a starting node's disk holds as hibernating.
pub(crate) struct TableBuilder {
    records: RecordMap,
    entries: BTreeMap<GroupKey, Vec<Entry>>,
}

impl TableBuilder {
    pub(crate) fn with_capacity(count: usize) -> Self {
        Self {
            records: RecordMap::with_capacity(count),
            entries: BTreeMap::new(),
        }
    }

    pub(crate) fn add_replica(&mut self, replica: &IdleReplica) {
        let (spec, slot) = (&replica.metadata.spec, self.records.insert_record(replica));
        let entries = self.entries.entry(to_group_key(&spec.membership));
        let key = KeyRange::compute_key(spec.id);
        entries
            .or_default()
            .push((key, slot, replica.compute_digest()));
    }

    pub(crate) fn build_trees(self) -> StoredTable {
        let entries = self.entries.into_iter();
        let trees = entries.map(|(key, entries)| (key, DigestTree::from_entries(entries)));
        StoredTable {
            records: self.records,
            trees: trees.collect(),
        }
    }
}

/// The part of a [`HibernationTable`] that depends only on the replicas' stored metadata.
pub(crate) struct StoredTable {
    records: RecordMap,
    trees: Vec<(GroupKey, DigestTree)>,
}

impl StoredTable {
    pub(crate) fn build_table(
        self,
        context: &mut Context,
        stored_groups: &[GroupMetadata],
    ) -> HibernationTable {
        let stored_groups =
            BTreeMap::from_iter(stored_groups.iter().map(|stored| (stored.members, stored)));
        let groups = self.trees.into_iter().map(|(key, tree)| {
            let stored = stored_groups.get(&key);
            let mut group = Group::new(
                context,
                key,
                stored.and_then(|stored| stored.state_transfer),
            );
            if let Some(cause) = stored.and_then(|stored| stored.unverified_cause) {
                group.status.mark_unverified(cause);
            }
            group.tree = tree;
            (key, group)
        });
        HibernationTable {
            records: self.records,
            groups: groups.collect(),
            ..HibernationTable::default()
        }
    }
}
