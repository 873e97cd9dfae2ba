//! The catalog's content at one version.

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use walbroker_core::progress::NodeRole;
use walbroker_core::{
    BatchId, CatalogVersion, ClusterId, FormatLevel, NodeId, ShardId, TenantId, TimelineId,
};

use super::tables::Tables;
use super::timeline_table::{TimelineCounts, TimelineTable};
use super::{
    ConsumerSpec, FollowerTable, NodeSpec, NodeState, ShardSpec, TimelineSpec, TombstoneArchive,
};

/// Which timelines a [`Catalog`] holds. Every scope holds all nodes and shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CatalogScope {
    /// Every timeline and tombstone.
    #[default]
    All,
    /// The timelines of which this node is a member, the joining node or the consumer.
    Node(NodeId),
    /// No timeline.
    Fleet,
    /// One timeline and the rest of its PostgreSQL lineage, or their tombstones.
    Timeline(TimelineId),
}

impl CatalogScope {
    /// Returns whether the scope holds `timeline` or its tombstone, whatever its spec.
    pub(super) fn includes_id(self, timeline: TimelineId) -> bool {
        self == Self::All || matches!(self, Self::Timeline(own) if own.has_lineage_of(timeline))
    }
}

/// One version of one history. A chain that has it holds every earlier version of that history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogPosition {
    pub cluster: ClusterId,
    pub version: CatalogVersion,
    /// `None` if version 0.2.0 recorded the position.
    pub batch_id: Option<BatchId>,
}

impl CatalogPosition {
    /// Returns whether `batch` is the chain's batch at this position.
    pub fn matches_batch(&self, batch: &super::Batch) -> bool {
        (batch.cluster, batch.version) == (self.cluster, self.version)
            && self.batch_id.is_none_or(|id| batch.id == Some(id))
    }
}

/// The catalog's content at one version. A clone shares the timelines with its original.
#[derive(Clone, Debug, Default)]
pub struct Catalog {
    pub(super) cluster: ClusterId,
    pub(super) version: CatalogVersion,
    pub(super) batch_id: Option<BatchId>,
    pub(super) scope: CatalogScope,
    pub(super) format_level: FormatLevel,
    pub(super) tables: Tables,
    pub(super) nodes: OrdMap<NodeId, NodeSpec>,
    pub(super) shards: OrdMap<ShardId, ShardSpec>,
    pub(super) followers: Arc<FollowerTable>,
    /// Each with its tenant, which a snapshot of version 0.4.0 lacks.
    pub(super) tombstones: OrdMap<TimelineId, Option<TenantId>>,
    /// A version, and its [`super::Batch::content_version`].
    pub(super) last_recovery: Option<(CatalogVersion, CatalogVersion)>,
    pub(super) recovery_version: CatalogVersion,
    /// Changes up to this version may be missing from the change versions in `tables`.
    pub(super) unrecorded_version: CatalogVersion,
    pub(super) archive: Option<Arc<TombstoneArchive>>,
    pub(super) timelines: TimelineTable,
    /// See [`Self::import_counts`].
    pub(super) imported_counts: Option<Arc<TimelineCounts>>,
}

impl Catalog {
    /// Creates an empty catalog at version 0 with [`CatalogScope::All`].
    pub fn new(cluster: ClusterId) -> Self {
        Self::with_scope(cluster, CatalogScope::All)
    }

    /// Creates an empty catalog at version 0.
    pub fn with_scope(cluster: ClusterId, scope: CatalogScope) -> Self {
        Self {
            cluster,
            scope,
            ..Self::default()
        }
    }

    /// Returns the cluster that the catalog describes.
    pub fn get_cluster_id(&self) -> ClusterId {
        self.cluster
    }

    /// Returns the number of batches applied.
    pub fn get_version(&self) -> CatalogVersion {
        self.version
    }

    /// Returns the id of the last batch applied. `None` means that the catalog was built in memory,
    /// or derives from a cache of version 0.2.0 and may lack the entries of [`TableChanges`].
    ///
    /// [`TableChanges`]: super::TableChanges
    pub fn get_batch_id(&self) -> Option<BatchId> {
        self.batch_id
    }

    /// Returns the catalog's version and history.
    pub fn get_position(&self) -> CatalogPosition {
        CatalogPosition {
            cluster: self.cluster,
            version: self.version,
            batch_id: self.batch_id,
        }
    }

    /// Returns which timelines the catalog holds.
    pub fn get_scope(&self) -> CatalogScope {
        self.scope
    }

    /// Returns a node in any state, [`NodeState::Removed`] included.
    pub fn get_node(&self, node: NodeId) -> Option<&NodeSpec> {
        self.nodes.get(&node)
    }

    /// Iterates in id order over the nodes in any state, [`NodeState::Removed`] included.
    pub fn iter_nodes(&self) -> impl Iterator<Item = &NodeSpec> {
        self.nodes.values()
    }

    /// Iterates in id order over the nodes with `role` in [`NodeState::Active`].
    pub fn iter_active_nodes(&self, role: NodeRole) -> impl Iterator<Item = &NodeSpec> {
        self.iter_nodes()
            .filter(move |node| node.role == role && node.state == NodeState::Active)
    }

    /// Returns a shard.
    pub fn get_shard(&self, shard: ShardId) -> Option<&ShardSpec> {
        self.shards.get(&shard)
    }

    /// Iterates over all shards in id order.
    pub fn iter_shards(&self) -> impl Iterator<Item = &ShardSpec> {
        self.shards.values()
    }

    /// Iterates over the shards of `owner` in id order.
    pub fn iter_owned_shards(&self, owner: NodeId) -> impl Iterator<Item = ShardId> {
        self.iter_shards()
            .filter(move |shard| shard.owner == owner)
            .map(|shard| shard.id)
    }

    /// Returns a timeline, if it exists and is in scope.
    pub fn get_timeline(&self, timeline: TimelineId) -> Option<TimelineSpec> {
        self.timelines.get_timeline(timeline)
    }

    /// Iterates over the timelines in scope, in id order.
    pub fn iter_timelines(&self) -> impl Iterator<Item = TimelineSpec> {
        self.iter_timelines_from(TimelineId::default())
    }

    /// Iterates in id order over the timelines in scope whose id is at least `first`.
    pub fn iter_timelines_from(&self, first: TimelineId) -> impl Iterator<Item = TimelineSpec> {
        self.timelines.iter_selected(first, |_| true)
    }

    /// Iterates in id order over the timelines of which `node` is a member or the joining node.
    pub fn iter_node_timelines(&self, node: NodeId) -> impl Iterator<Item = TimelineSpec> {
        (self.timelines).iter_selected(TimelineId::default(), move |row| row.has_replica(node))
    }

    /// Iterates in id order over the timelines of `shard`.
    pub fn iter_shard_timelines(&self, shard: ShardId) -> impl Iterator<Item = TimelineSpec> {
        self.iter_consumer_timelines(ConsumerSpec::Shard(shard))
    }

    /// Iterates in id order over the timelines of `consumer`.
    pub fn iter_consumer_timelines(
        &self,
        consumer: ConsumerSpec,
    ) -> impl Iterator<Item = TimelineSpec> {
        self.timelines
            .iter_selected(TimelineId::default(), move |row| {
                row.get_consumer() == consumer
            })
    }

    /// Iterates in id order over the live timelines of the PostgreSQL lineage of `timeline`.
    pub fn iter_lineage(&self, timeline: TimelineId) -> impl Iterator<Item = TimelineSpec> {
        let (first, last) = timeline.get_lineage_range().into_inner();
        self.iter_timelines_from(first)
            .take_while(move |spec| spec.id <= last)
            .filter(move |spec| spec.id.has_lineage_of(timeline))
    }

    /// Iterates in id order over the timelines with a replica move in progress, and visits no other.
    pub fn iter_moving_timelines(&self) -> impl ExactSizeIterator<Item = TimelineSpec> {
        self.timelines.iter_moves()
    }

    /// Iterates over the timelines that differ from `previous`, with `None` for one that is no
    /// longer present. It skips the memory that both versions share.
    pub fn iter_timeline_changes<'a>(
        &'a self,
        previous: &'a Self,
    ) -> impl Iterator<Item = (TimelineId, Option<TimelineSpec>)> {
        self.timelines
            .iter_changes(&previous.timelines)
            .map(|specs| (specs.as_ref().into_left().id, specs.right()))
    }

    /// Like [`Self::iter_timeline_changes`], but yields each timeline's old and new specs.
    pub fn iter_changed_specs<'a>(
        &'a self,
        previous: &'a Self,
    ) -> impl Iterator<Item = TimelineSpec> {
        self.timelines
            .iter_changes(&previous.timelines)
            .flat_map(|specs| {
                let (old, new) = specs.left_and_right();
                old.into_iter().chain(new)
            })
    }

    /// Returns whether `timeline` has a tombstone that is not archived. Node and fleet scopes hold
    /// no tombstones.
    pub fn is_deleted(&self, timeline: TimelineId) -> bool {
        self.tombstones.contains_key(&timeline)
    }

    fn get_counts(&self) -> &TimelineCounts {
        (self.imported_counts.as_deref()).unwrap_or(self.timelines.get_counts())
    }

    /// Returns the number of timelines in scope.
    pub fn get_timeline_count(&self) -> usize {
        self.get_counts().total
    }

    /// Returns the number of timelines in scope of which `node` is a member or the joining node.
    pub fn get_replica_count(&self, node: NodeId) -> usize {
        *self.get_counts().by_replica.get(&node).unwrap_or(&0)
    }

    /// Returns the number of timelines in scope whose `first_uploader` is `node`.
    pub fn get_first_uploader_count(&self, node: NodeId) -> usize {
        *self.get_counts().by_first_uploader.get(&node).unwrap_or(&0)
    }

    /// Returns the number of timelines in scope that belong to `shard`.
    pub fn get_shard_timeline_count(&self, shard: ShardId) -> usize {
        *self.get_counts().by_shard.get(&shard).unwrap_or(&0)
    }

    /// Returns the number of timelines in scope that a log node holds or a page server consumes.
    pub fn get_node_timeline_count(&self, node: NodeId) -> usize {
        self.get_replica_count(node) + self.get_owned_timeline_count(node)
    }

    /// Returns the number of timelines in scope that belong to the shards of `owner`.
    pub fn get_owned_timeline_count(&self, owner: NodeId) -> usize {
        self.iter_owned_shards(owner)
            .map(|shard| self.get_shard_timeline_count(shard))
            .sum()
    }

    /// Returns the node that currently acts as `consumer`.
    pub fn get_consumer_node(&self, consumer: ConsumerSpec) -> Option<NodeId> {
        match consumer {
            ConsumerSpec::Shard(shard) => self.get_shard(shard).map(|shard| shard.owner),
            ConsumerSpec::NONE => None,
            ConsumerSpec::External(node) => Some(node),
        }
    }

    /// Returns the part of this catalog that lies in `scope`.
    ///
    /// # Panics
    /// If this catalog does not have [`CatalogScope::All`].
    #[must_use]
    pub fn restrict_scope(&self, scope: CatalogScope) -> Self {
        assert_eq!(self.scope, CatalogScope::All);
        let mut catalog = Self::with_scope(self.cluster, scope);
        catalog
            .apply_batches(&[self.to_snapshot()])
            .expect("a snapshot applies to an empty catalog");
        catalog
    }

    pub(super) fn is_in_scope(&self, spec: &TimelineSpec) -> bool {
        match self.scope {
            CatalogScope::All => true,
            CatalogScope::Node(node) => {
                spec.membership.contains(node)
                    || self.get_consumer_node(spec.consumer) == Some(node)
            }
            CatalogScope::Fleet => false,
            CatalogScope::Timeline(timeline) => spec.id.has_lineage_of(timeline),
        }
    }

    /// Inserts or replaces a timeline, or removes it if `spec` is outside the scope.
    pub(super) fn put_timeline(&mut self, spec: TimelineSpec) {
        let value = self.is_in_scope(&spec).then_some(&spec);
        self.timelines.set_timeline(spec.id, value);
    }

    pub(super) fn remove_timeline(&mut self, timeline: TimelineId) {
        self.timelines.set_timeline(timeline, None);
    }

    /// `tenant` is needed only if the catalog has never held the timeline.
    pub(super) fn put_tombstone(&mut self, timeline: TimelineId, tenant: Option<TenantId>) {
        if self.scope.includes_id(timeline) {
            let tenant = self
                .get_timeline(timeline)
                .map(|spec| spec.tenant)
                .or(tenant);
            let entry = self.tombstones.entry(timeline).or_default();
            *entry = entry.or(tenant);
        }
        self.remove_timeline(timeline);
        self.tables.remove_timeline(timeline);
    }
}
