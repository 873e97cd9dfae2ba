//! The part of the catalog that version 0.2.0 neither reads nor writes.
//!
//! It is kept apart from [`NodeSpec`](super::NodeSpec) and [`TimelineSpec`](super::TimelineSpec),
//! which a process of that version replaces whole. Every scope holds all of it, because the batch
//! that brings a timeline into a node's scope does not repeat the timeline's entries.
//!
//! A new map needs a field in both structs and a line in each method of [`ExtensionState`].

use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use serde::{Deserialize, Serialize};
use walbroker_core::{CatalogVersion, Generation, NodeId, ShardId, TimelineId};

use super::{Admission, Catalog, TimelineLink};

/// The new value of each changed key, or `None` for a removed key.
pub type MapChanges<K, V> = Vec<(K, Option<V>)>;

/// The maps at one version.
#[derive(Clone, Debug, Default)]
pub(super) struct ExtensionState {
    pub(super) links: OrdMap<TimelineId, TimelineLink>,
    /// The deleted timelines of each lineage that has a live one.
    pub(super) lineage_gaps: OrdMap<TimelineId, ()>,
    pub(super) admissions: OrdMap<NodeId, Admission>,
    pub(super) lost_disks: OrdMap<NodeId, Generation>,
    /// The version of the last change of a timeline's consumer, if it has had one.
    pub(super) consumer_versions: OrdMap<TimelineId, CatalogVersion>,
    /// Likewise for a node's state, and the declaration of its disk's loss.
    pub(super) node_versions: OrdMap<NodeId, CatalogVersion>,
    /// Likewise for a shard's owner.
    pub(super) shard_versions: OrdMap<ShardId, CatalogVersion>,
}

/// The difference between two versions of the maps.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExtensionChanges {
    pub links: MapChanges<TimelineId, TimelineLink>,
    pub lineage_gaps: MapChanges<TimelineId, ()>,
    pub admissions: MapChanges<NodeId, Admission>,
    pub lost_disks: MapChanges<NodeId, Generation>,
    /// The change versions are stored in later sections, which version 0.4.0 ignores.
    #[serde(skip)]
    pub consumer_versions: MapChanges<TimelineId, CatalogVersion>,
    #[serde(skip)]
    pub node_versions: MapChanges<NodeId, CatalogVersion>,
    #[serde(skip)]
    pub shard_versions: MapChanges<ShardId, CatalogVersion>,
}

impl Catalog {
    /// Returns the timelines whose consumer has changed after `version`, even if it has changed back.
    /// It omits the changes that `previous` has.
    pub fn list_consumer_changes(
        &self,
        previous: &Self,
        version: CatalogVersion,
    ) -> Vec<TimelineId> {
        compute_map_changes(
            &previous.extension.consumer_versions,
            &self.extension.consumer_versions,
        )
        .into_iter()
        .filter_map(|(timeline, change_version)| {
            (change_version > Some(version)).then_some(timeline)
        })
        .collect()
    }

    /// Returns the version of the last consumer change of `timeline`.
    pub fn get_consumer_version(&self, timeline: TimelineId) -> Option<CatalogVersion> {
        self.extension.consumer_versions.get(&timeline).copied()
    }
}

impl ExtensionState {
    pub(super) fn compute_changes(&self, previous: &Self) -> ExtensionChanges {
        ExtensionChanges {
            links: compute_map_changes(&previous.links, &self.links),
            lineage_gaps: compute_map_changes(&previous.lineage_gaps, &self.lineage_gaps),
            admissions: compute_map_changes(&previous.admissions, &self.admissions),
            lost_disks: compute_map_changes(&previous.lost_disks, &self.lost_disks),
            consumer_versions: compute_map_changes(
                &previous.consumer_versions,
                &self.consumer_versions,
            ),
            node_versions: compute_map_changes(&previous.node_versions, &self.node_versions),
            shard_versions: compute_map_changes(&previous.shard_versions, &self.shard_versions),
        }
    }

    pub(super) fn apply_changes(&mut self, changes: &ExtensionChanges) {
        apply_map_changes(&mut self.links, &changes.links);
        apply_map_changes(&mut self.lineage_gaps, &changes.lineage_gaps);
        apply_map_changes(&mut self.admissions, &changes.admissions);
        apply_map_changes(&mut self.lost_disks, &changes.lost_disks);
        apply_map_changes(&mut self.consumer_versions, &changes.consumer_versions);
        apply_map_changes(&mut self.node_versions, &changes.node_versions);
        apply_map_changes(&mut self.shard_versions, &changes.shard_versions);
    }

    /// Removes the entries of a deleted timeline.
    pub(super) fn remove_timeline(&mut self, timeline: TimelineId) {
        self.links.remove(&timeline);
        self.consumer_versions.remove(&timeline);
    }

    /// Copies the maps that any tenant may see.
    pub(super) fn copy_fleet(&mut self, source: &Self) {
        *self = Self {
            links: std::mem::take(&mut self.links),
            // A view shows them as tombstones.
            lineage_gaps: OrdMap::new(),
            admissions: source.admissions.clone(),
            lost_disks: source.lost_disks.clone(),
            consumer_versions: OrdMap::new(),
            node_versions: OrdMap::new(),
            shard_versions: OrdMap::new(),
        };
    }

    /// Copies the entries of one timeline.
    pub(super) fn copy_timeline(&mut self, source: &Self, timeline: TimelineId) {
        let link = source.links.get(&timeline).copied();
        apply_map_changes(&mut self.links, &vec![(timeline, link)]);
    }

    /// Returns the timelines whose entries differ from `previous`.
    pub(super) fn list_changed_timelines(&self, previous: &Self) -> Vec<TimelineId> {
        let changes = compute_map_changes(&previous.links, &self.links);
        changes.into_iter().map(|(timeline, _)| timeline).collect()
    }
}

fn compute_map_changes<K: Ord + Clone, V: Clone + PartialEq>(
    previous: &OrdMap<K, V>,
    current: &OrdMap<K, V>,
) -> MapChanges<K, V> {
    previous
        .diff(current)
        .map(|item| match item {
            DiffItem::Add(key, value)
            | DiffItem::Update {
                new: (key, value), ..
            } => (key.clone(), Some(value.clone())),
            DiffItem::Remove(key, _) => (key.clone(), None),
        })
        .collect()
}

fn apply_map_changes<K: Ord + Clone, V: Clone>(map: &mut OrdMap<K, V>, changes: &MapChanges<K, V>) {
    for (key, value) in changes {
        match value {
            Some(value) => map.insert(key.clone(), value.clone()),
            None => map.remove(key),
        };
    }
}
