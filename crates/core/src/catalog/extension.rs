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

use crate::TimelineId;

/// The new value of each changed key, or `None` for a removed key.
pub type MapChanges<K, V> = Vec<(K, Option<V>)>;

/// The maps at one version.
#[derive(Clone, Debug, Default)]
pub(super) struct ExtensionState {}

/// The difference between two versions of the maps.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExtensionChanges {}

#[allow(unused_variables, clippy::unused_self)]
impl ExtensionState {
    pub(super) fn compute_changes(&self, previous: &Self) -> ExtensionChanges {
        ExtensionChanges {}
    }

    pub(super) fn apply_changes(&mut self, changes: &ExtensionChanges) {}

    /// Removes the entries of a deleted timeline.
    pub(super) fn remove_timeline(&mut self, timeline: TimelineId) {}
}

#[allow(dead_code)]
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

#[allow(dead_code)]
fn apply_map_changes<K: Ord + Clone, V: Clone>(map: &mut OrdMap<K, V>, changes: &MapChanges<K, V>) {
    for (key, value) in changes {
        match value {
            Some(value) => map.insert(key.clone(), value.clone()),
            None => map.remove(key),
        };
    }
}
