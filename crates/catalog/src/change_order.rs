//! Tells a recovery which of two catalogs has the later change of a consumer, a node's state or a
//! shard's owner. Their lengths do not, because unrelated commits can make either fork the longer one.
//!
//! Version 0.4.0 records no change versions, and drops them from its snapshots and caches. A missing
//! or lower version thus proves the absence of a change only beyond a catalog's `unrecorded_version`.

use std::cmp::Ordering;
use std::fmt;

use imbl::OrdMap;
use walbroker_core::{CatalogVersion, NodeId, ShardId, TimelineId};

use super::tables::{Tables, list_changed_keys};
use super::{
    Batch, Catalog, LimitScope, NodeSpec, NodeState, RetentionScope, ShardSpec, TimelineSpec,
};

/// A value that a recovery takes from one of two catalogs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CatalogEntry {
    Consumer(TimelineId),
    NodeState(NodeId),
    ShardOwner(ShardId),
    Policy(RetentionScope),
    Limit(LimitScope),
}

impl fmt::Display for CatalogEntry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Consumer(timeline) => write!(formatter, "the consumer of timeline {timeline}"),
            Self::NodeState(node) => write!(formatter, "the state of node {node}"),
            Self::ShardOwner(shard) => write!(formatter, "the owner of shard {shard}"),
            Self::Policy(scope) => write!(formatter, "the retention policy of {scope}"),
            Self::Limit(scope) => write!(formatter, "the limit `{scope}`"),
        }
    }
}

type VersionAccessor<K> = fn(&Tables) -> &OrdMap<K, CatalogVersion>;

impl Catalog {
    /// Compares this catalog's last change of `key` with that of `other`. Returns `None` if the one
    /// with the lower version may have a later change that it has not recorded.
    pub(super) fn compare_changes<K: Ord>(
        &self,
        other: &Self,
        get_versions: VersionAccessor<K>,
        key: K,
    ) -> Option<Ordering> {
        let [version, other_version] =
            [self, other].map(|catalog| get_versions(&catalog.tables).get(&key).copied());
        let order = version.cmp(&other_version);
        let lower = if order.is_lt() { self } else { other };
        (order.is_eq() || version.max(other_version) > Some(lower.unrecorded_version))
            .then_some(order)
    }

    /// Returns the version of the last change of `key` in `known`, if this restored catalog has one
    /// that is not higher. That change preceded the backup or followed the restore, so it can be
    /// the earlier or the later one.
    fn find_conflicting_version<K: Ord>(
        &self,
        known: &Self,
        get_versions: VersionAccessor<K>,
        key: K,
    ) -> Option<CatalogVersion> {
        let version = *get_versions(&self.tables).get(&key)?;
        let known_version = *get_versions(&known.tables).get(&key)?;
        // With equal versions, a later change of version 0.4.0 explains different values too.
        let is_recorded = version > self.unrecorded_version.max(known.unrecorded_version);
        (version < known_version || (version == known_version && is_recorded))
            .then_some(known_version)
    }

    /// Returns whether different values of `key` are in an unknown order although `known` does not have
    /// the lower change version. A chain that has reached that version without the change has had commits since the restore.
    pub(super) fn has_forked_change<K: Ord>(
        &self,
        known: &Self,
        get_versions: VersionAccessor<K>,
        key: K,
    ) -> bool {
        self.find_conflicting_version(known, get_versions, key)
            .is_some_and(|version| version <= self.get_content_version())
    }

    /// Returns the entries of which [`Self::plan_recovery`] may not take the later of two values.
    pub fn list_unordered_entries(&self, known: &Self) -> Vec<CatalogEntry> {
        fn is_unordered<K: Ord + Copy>(
            [restored, known]: [&Catalog; 2],
            get_versions: VersionAccessor<K>,
            key: K,
        ) -> bool {
            known.compare_changes(restored, get_versions, key).is_none()
                || (restored.find_conflicting_version(known, get_versions, key)).is_some()
        }
        let catalogs = [self, known];
        let consumers = known.iter_timelines().filter(|spec| {
            (self.get_timeline(spec.id)).is_some_and(|it| it.consumer != spec.consumer)
                && is_unordered(catalogs, |it| &it.consumer_versions, spec.id)
        });
        let nodes = known.iter_nodes().filter(|spec| {
            self.has_conflicting_state(spec)
                && is_unordered(catalogs, |it| &it.node_versions, spec.id)
        });
        let shards = known.iter_shards().filter(|spec| {
            (self.get_shard(spec.id)).is_some_and(|it| it.owner != spec.owner)
                && is_unordered(catalogs, |it| &it.shard_versions, spec.id)
        });
        (consumers.map(|spec| CatalogEntry::Consumer(spec.id)))
            .chain(nodes.map(|spec| CatalogEntry::NodeState(spec.id)))
            .chain(shards.map(|spec| CatalogEntry::ShardOwner(spec.id)))
            .collect()
    }

    /// Returns the policies and limits that differ in `known`. They have no change version.
    pub fn list_differing_settings(&self, known: &Self) -> Vec<CatalogEntry> {
        let (tables, other) = (&self.tables, &known.tables);
        let cluster =
            (tables.cluster_policy != other.cluster_policy).then_some(RetentionScope::Cluster);
        let tenants = list_changed_keys(&tables.tenant_policies, &other.tenant_policies);
        let mut timelines = list_changed_keys(&tables.timeline_policies, &other.timeline_policies);
        timelines.retain(|&id| self.get_timeline(id).and(known.get_timeline(id)).is_some());
        let policies = (cluster.into_iter())
            .chain(tenants.into_iter().map(RetentionScope::Tenant))
            .chain(timelines.into_iter().map(RetentionScope::Timeline));
        let limits = self.list_limit_changes(known).into_iter();
        (policies.map(CatalogEntry::Policy))
            .chain(limits.map(|(scope, _)| CatalogEntry::Limit(scope)))
            .collect()
    }

    /// Returns whether one of `spec` and this catalog's entry is active, and the other draining.
    pub(super) fn has_conflicting_state(&self, spec: &NodeSpec) -> bool {
        self.get_node(spec.id).is_some_and(|it| {
            it.state != spec.state && ![it.state, spec.state].contains(&NodeState::Removed)
        })
    }

    /// Raises `unrecorded_version` for `batch`, whose nodes and shards are not applied yet.
    pub(super) fn note_unrecorded_fleet_changes(&mut self, batch: &Batch) {
        let has_new_state =
            |new: &NodeSpec| (self.get_node(new.id)).is_some_and(|it| it.state != new.state);
        let has_new_owner =
            |new: &ShardSpec| (self.get_shard(new.id)).is_some_and(|it| it.owner != new.owner);
        let version = batch.unrecorded_version.or_else(|| {
            // The difference of several versions hides a change and its reversal.
            let may_have_change = batch.version != batch.base_version.next()
                || !batch.tables.lost_disks.is_empty()
                || batch.nodes.iter().any(has_new_state)
                || batch.shards.iter().any(has_new_owner);
            may_have_change.then_some(batch.version)
        });
        self.unrecorded_version = self.unrecorded_version.max(version.unwrap_or_default());
    }

    /// Raises `unrecorded_version` for `batch`, whose timelines are not applied yet.
    pub(super) fn note_unrecorded_consumers(&mut self, batch: &Batch) {
        let has_new_consumer = |new: &TimelineSpec| {
            (self.get_timeline(new.id)).is_some_and(|it| it.consumer != new.consumer)
        };
        if batch.unrecorded_version.is_none() && batch.timelines.iter().any(has_new_consumer) {
            self.unrecorded_version = self.unrecorded_version.max(batch.version);
        }
    }

    /// Prepares this catalog for a recovery of `chain`, which includes its position. It then seems
    /// to have no later change than `chain`, even if version 0.4.0 has written either.
    #[must_use]
    pub fn to_ancestor(&self, chain: &Self) -> Self {
        fn retain_later<K: Ord + Clone>(map: &mut OrdMap<K, CatalogVersion>, min: CatalogVersion) {
            *map = (map.clone().into_iter())
                .filter(|&(_, version)| version > min)
                .collect();
        }
        let (mut ancestor, version) = (self.clone(), chain.unrecorded_version);
        ancestor.unrecorded_version = CatalogVersion(0);
        retain_later(&mut ancestor.tables.consumer_versions, version);
        retain_later(&mut ancestor.tables.node_versions, version);
        retain_later(&mut ancestor.tables.shard_versions, version);
        ancestor
    }

    /// Takes the higher of each change version in `first` and `second`.
    pub(super) fn merge_change_versions(&mut self, first: &Self, second: &Self) {
        fn merge_maps<K: Ord + Clone>(
            first: &OrdMap<K, CatalogVersion>,
            second: &OrdMap<K, CatalogVersion>,
        ) -> OrdMap<K, CatalogVersion> {
            first.clone().union_with(second.clone(), Ord::max)
        }
        self.unrecorded_version = first.unrecorded_version.max(second.unrecorded_version);
        let (next, first, second) = (&mut self.tables, &first.tables, &second.tables);
        next.consumer_versions = merge_maps(&first.consumer_versions, &second.consumer_versions);
        next.node_versions = merge_maps(&first.node_versions, &second.node_versions);
        next.shard_versions = merge_maps(&first.shard_versions, &second.shard_versions);
    }
}
