//! Tells a recovery which of two catalogs has the later change of a consumer, a node's state or a
//! shard's owner. Their lengths do not, because unrelated commits can make either fork the longer one.
//!
//! Version 0.4.0 records no change versions, and drops them from its snapshots and caches. A missing
//! or lower version thus proves the absence of a change only beyond a catalog's `unrecorded_version`.

use std::cmp::Ordering;

use imbl::OrdMap;

use super::extension::ExtensionState;
use super::{Batch, Catalog, NodeSpec, ShardSpec, TimelineSpec};
use crate::CatalogVersion;

impl Catalog {
    /// Compares this catalog's last change of `key` with that of `other`. Returns `None` if the one
    /// with the lower version may have a later change that it has not recorded.
    pub(super) fn compare_changes<K: Ord>(
        &self,
        other: &Self,
        get_versions: fn(&ExtensionState) -> &OrdMap<K, CatalogVersion>,
        key: K,
    ) -> Option<Ordering> {
        let [version, other_version] =
            [self, other].map(|catalog| get_versions(&catalog.extension).get(&key).copied());
        let order = version.cmp(&other_version);
        let lower = if order.is_lt() { self } else { other };
        (order.is_eq() || version.max(other_version) > Some(lower.unrecorded_version))
            .then_some(order)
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
                || !batch.extension.changes.lost_disks.is_empty()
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
        retain_later(&mut ancestor.extension.consumer_versions, version);
        retain_later(&mut ancestor.extension.node_versions, version);
        retain_later(&mut ancestor.extension.shard_versions, version);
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
        let (next, first, second) = (&mut self.extension, &first.extension, &second.extension);
        next.consumer_versions = merge_maps(&first.consumer_versions, &second.consumer_versions);
        next.node_versions = merge_maps(&first.node_versions, &second.node_versions);
        next.shard_versions = merge_maps(&first.shard_versions, &second.shard_versions);
    }
}
