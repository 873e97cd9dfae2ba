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

use super::{Admission, TimelineLink};
use crate::{Generation, NodeId, TimelineId};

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
}

/// The difference between two versions of the maps.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExtensionChanges {
    pub links: MapChanges<TimelineId, TimelineLink>,
    pub lineage_gaps: MapChanges<TimelineId, ()>,
    pub admissions: MapChanges<NodeId, Admission>,
    pub lost_disks: MapChanges<NodeId, Generation>,
}

impl ExtensionState {
    pub(super) fn compute_changes(&self, previous: &Self) -> ExtensionChanges {
        ExtensionChanges {
            links: compute_map_changes(&previous.links, &self.links),
            lineage_gaps: compute_map_changes(&previous.lineage_gaps, &self.lineage_gaps),
            admissions: compute_map_changes(&previous.admissions, &self.admissions),
            lost_disks: compute_map_changes(&previous.lost_disks, &self.lost_disks),
        }
    }

    pub(super) fn apply_changes(&mut self, changes: &ExtensionChanges) {
        apply_map_changes(&mut self.links, &changes.links);
        apply_map_changes(&mut self.lineage_gaps, &changes.lineage_gaps);
        apply_map_changes(&mut self.admissions, &changes.admissions);
        apply_map_changes(&mut self.lost_disks, &changes.lost_disks);
    }

    /// Removes the entries of a deleted timeline.
    pub(super) fn remove_timeline(&mut self, timeline: TimelineId) {
        self.links.remove(&timeline);
    }

    /// Copies the maps that any tenant may see.
    pub(super) fn copy_fleet(&mut self, source: &Self) {
        *self = Self {
            links: std::mem::take(&mut self.links),
            // A view shows them as tombstones.
            lineage_gaps: OrdMap::new(),
            admissions: source.admissions.clone(),
            lost_disks: source.lost_disks.clone(),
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
