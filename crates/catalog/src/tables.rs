//! The catalog's sparse maps, for values that few nodes, shards or timelines have.
//!
//! Every scope holds all of them, because the batch that brings a timeline into a node's scope does
//! not repeat the timeline's entries.

use std::collections::BTreeMap;

use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use walbroker_core::{
    CatalogVersion, Generation, Lsn, NodeId, ShardId, TenantId, TimelineId, define_message,
};

use super::branches::PinKey;
use super::{
    Admission, Branch, Catalog, DatabaseSpec, HoldSet, RetainedLog, RetentionPolicy, TenantLimit,
    TimelineLink, UnsettledDeletion,
};

/// The new value of each changed key, or `None` for a removed key.
pub type MapChanges<K, V> = Vec<(K, Option<V>)>;

/// With what a change of a map's entry conflicts.
#[derive(Clone, Copy, PartialEq)]
enum TableKind {
    /// With a proposal from an earlier version that changes the entry, and with every conditional proposal.
    Fleet,
    /// With a proposal from an earlier version that changes the entry.
    Setting,
    /// With nothing: the commit computes the value from the current one, so a late change is harmless.
    Derived,
}

macro_rules! define_tables {
    ($($(#[$attribute:meta])* $name:ident: $key:ty => $value:ty = $tag:literal as $kind:ident,)*) => {
        /// The maps at one version.
        #[derive(Clone, Debug, Default)]
        pub(super) struct Tables {
            $(pub(super) $name: OrdMap<$key, $value>,)*
        }

        /// The difference between two versions of the catalog's sparse maps.
        #[derive(Clone, Debug, Default, PartialEq, Eq)]
        pub struct TableChanges {
            $($(#[$attribute])* pub $name: MapChanges<$key, $value>,)*
        }

        define_message!(TableChanges { $($name = $tag),* });

        /// The last version at which some batches list each entry that is not [`TableKind::Derived`].
        #[derive(Clone, Debug, Default)]
        pub(super) struct EntryVersions {
            $(pub(super) $name: BTreeMap<$key, CatalogVersion>,)*
        }

        impl EntryVersions {
            pub(super) fn add_changes(&mut self, changes: &TableChanges, version: CatalogVersion) {
                $(if TableKind::$kind != TableKind::Derived {
                    add_versions(&mut self.$name, &changes.$name, version);
                })*
            }

            /// Returns whether an entry of `changes` is listed after `base_version`.
            pub(super) fn overlaps_changes(&self, changes: &TableChanges, base_version: CatalogVersion) -> bool {
                $(changes.$name.iter().any(|(key, _)| self.$name.get(key) > Some(&base_version)))||*
            }
        }

        impl TableChanges {
            /// Returns whether a plan for the fleet may rest on a changed entry.
            pub(super) fn has_fleet_change(&self) -> bool {
                $(TableKind::$kind == TableKind::Fleet && !self.$name.is_empty())||*
            }
        }

        impl Tables {
            /// Adds to `changes` the current value of each entry that `versions` has after `base_version`.
            pub(super) fn list_entries(&self, versions: &EntryVersions, base_version: CatalogVersion, changes: &mut TableChanges) {
                $(list_map_entries(&self.$name, &versions.$name, base_version, &mut changes.$name);)*
            }

            /// Replaces the maps of [`TableKind::Setting`] by those of `source`.
            pub(super) fn copy_settings(&mut self, source: &Self) {
                $(if TableKind::$kind == TableKind::Setting {
                    self.$name = source.$name.clone();
                })*
            }

            pub(super) fn compute_changes(&self, previous: &Self) -> TableChanges {
                TableChanges {
                    $($name: compute_map_changes(&previous.$name, &self.$name),)*
                }
            }

            pub(super) fn apply_changes(&mut self, changes: &TableChanges) {
                $(apply_map_changes(&mut self.$name, &changes.$name);)*
            }
        }
    };
}

// Each line has a map's name, key, value, tag and kind. docs/storage-formats.md says how to add one.
define_tables! {
    links: TimelineId => TimelineLink = 1 as Fleet,
    /// The deleted timelines of each lineage that has a live one.
    lineage_gaps: TimelineId => () = 2 as Fleet,
    admissions: NodeId => Admission = 3 as Fleet,
    lost_disks: NodeId => Generation = 4 as Fleet,
    /// The version of the last change of a timeline's consumer, if it has had one.
    consumer_versions: TimelineId => CatalogVersion = 5 as Fleet,
    /// Likewise for a node's state, and the declaration of its disk's loss.
    node_versions: NodeId => CatalogVersion = 6 as Fleet,
    /// Likewise for a shard's owner.
    shard_versions: ShardId => CatalogVersion = 7 as Fleet,
    /// Each hold conflicts by itself: see `holds::HoldHistory`.
    holds: TimelineId => HoldSet = 8 as Derived,
    /// The first LSN that has not expired, if any has.
    archive_starts: TimelineId => Lsn = 9 as Derived,
    cluster_policy: () => RetentionPolicy = 10 as Setting,
    tenant_policies: TenantId => RetentionPolicy = 11 as Setting,
    timeline_policies: TimelineId => RetentionPolicy = 12 as Setting,
    databases: TimelineId => DatabaseSpec = 15 as Setting,
    /// The index of `databases`.
    database_names: String => TimelineId = 16 as Setting,
    /// The live branches, and the deleted ones that are in `retained_logs`.
    branches: TimelineId => Branch = 17 as Derived,
    pins: PinKey => Lsn = 18 as Derived,
    retained_logs: TimelineId => RetainedLog = 19 as Derived,
    default_limit: () => TenantLimit = 20 as Setting,
    tenant_limits: TenantId => TenantLimit = 21 as Setting,
    unsettled_deletions: TimelineId => UnsettledDeletion = 22 as Derived,
    /// The bytes that were appended to a tenant's deleted timelines, once those are settled.
    deleted_bytes: TenantId => u64 = 23 as Derived,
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
            &previous.tables.consumer_versions,
            &self.tables.consumer_versions,
        )
        .into_iter()
        .filter_map(|(timeline, change_version)| {
            (change_version > Some(version)).then_some(timeline)
        })
        .collect()
    }

    /// Returns the version of the last consumer change of `timeline`.
    pub fn get_consumer_version(&self, timeline: TimelineId) -> Option<CatalogVersion> {
        self.tables.consumer_versions.get(&timeline).copied()
    }
}

impl Tables {
    /// Removes the entries of a deleted timeline.
    pub(super) fn remove_timeline(&mut self, timeline: TimelineId) {
        self.links.remove(&timeline);
        self.consumer_versions.remove(&timeline);
        self.holds.remove(&timeline);
        self.set_database(timeline, None);
        self.archive_starts.remove(&timeline);
        self.timeline_policies.remove(&timeline);
    }

    /// Copies what `tenant` may see of the maps that are not by timeline. `None` sees all tenants.
    pub(super) fn copy_fleet(&mut self, source: &Self, tenant: Option<TenantId>) {
        *self = Self {
            links: std::mem::take(&mut self.links),
            // A view shows them as tombstones.
            lineage_gaps: OrdMap::new(),
            admissions: source.admissions.clone(),
            lost_disks: source.lost_disks.clone(),
            consumer_versions: std::mem::take(&mut self.consumer_versions),
            holds: std::mem::take(&mut self.holds),
            databases: std::mem::take(&mut self.databases),
            database_names: std::mem::take(&mut self.database_names),
            archive_starts: std::mem::take(&mut self.archive_starts),
            cluster_policy: source.cluster_policy.clone(),
            tenant_policies: select_tenant(&source.tenant_policies, tenant),
            timeline_policies: std::mem::take(&mut self.timeline_policies),
            branches: std::mem::take(&mut self.branches),
            pins: std::mem::take(&mut self.pins),
            retained_logs: OrdMap::new(),
            node_versions: OrdMap::new(),
            shard_versions: OrdMap::new(),
            default_limit: source.default_limit.clone(),
            tenant_limits: select_tenant(&source.tenant_limits, tenant),
            // Log nodes compute the usage.
            unsettled_deletions: OrdMap::new(),
            deleted_bytes: OrdMap::new(),
        };
    }

    /// Copies the entries of one timeline.
    pub(super) fn copy_timeline(&mut self, source: &Self, timeline: TimelineId) {
        copy_entry(&mut self.links, &source.links, timeline);
        let consumer_versions = &source.consumer_versions;
        copy_entry(&mut self.consumer_versions, consumer_versions, timeline);
        copy_entry(&mut self.holds, &source.holds, timeline);
        self.set_database(timeline, source.databases.get(&timeline).cloned());
        copy_entry(&mut self.archive_starts, &source.archive_starts, timeline);
        let timeline_policies = &source.timeline_policies;
        copy_entry(&mut self.timeline_policies, timeline_policies, timeline);
        self.copy_branch(source, timeline);
    }

    /// Returns the timelines whose entries differ from `previous`.
    pub(super) fn list_changed_timelines(&self, previous: &Self) -> Vec<TimelineId> {
        let pins = list_changed_keys(&previous.pins, &self.pins);
        let mut sources = Vec::from_iter(pins.into_iter().map(|(source, _)| source));
        sources.dedup();
        [
            sources,
            list_changed_keys(&previous.links, &self.links),
            list_changed_keys(&previous.consumer_versions, &self.consumer_versions),
            list_changed_keys(&previous.holds, &self.holds),
            list_changed_keys(&previous.databases, &self.databases),
            list_changed_keys(&previous.archive_starts, &self.archive_starts),
            list_changed_keys(&previous.timeline_policies, &self.timeline_policies),
        ]
        .concat()
    }
}

fn add_versions<K: Ord + Clone, V>(
    versions: &mut BTreeMap<K, CatalogVersion>,
    changes: &MapChanges<K, V>,
    version: CatalogVersion,
) {
    for (key, _) in changes {
        let last_version = versions.entry(key.clone()).or_default();
        *last_version = version.max(*last_version);
    }
}

fn list_map_entries<K: Ord + Clone, V: Clone>(
    map: &OrdMap<K, V>,
    versions: &BTreeMap<K, CatalogVersion>,
    base_version: CatalogVersion,
    changes: &mut MapChanges<K, V>,
) {
    let entries = (versions.iter()).filter(|&(_, &version)| version > base_version);
    changes.extend(entries.map(|(key, _)| (key.clone(), map.get(key).cloned())));
    changes.sort_by(|first, second| first.0.cmp(&second.0));
    changes.dedup_by(|first, second| first.0 == second.0);
}

fn select_tenant<V: Clone>(
    map: &OrdMap<TenantId, V>,
    tenant: Option<TenantId>,
) -> OrdMap<TenantId, V> {
    match tenant {
        Some(tenant) => (map.range(tenant..=tenant))
            .map(|(&key, value)| (key, value.clone()))
            .collect(),
        None => map.clone(),
    }
}

fn copy_entry<K: Ord + Clone, V: Clone>(map: &mut OrdMap<K, V>, source: &OrdMap<K, V>, key: K) {
    let value = source.get(&key).cloned();
    apply_map_changes(map, &vec![(key, value)]);
}

pub(super) fn list_changed_keys<K: Ord + Clone, V: Clone + PartialEq>(
    previous: &OrdMap<K, V>,
    current: &OrdMap<K, V>,
) -> Vec<K> {
    let changes = compute_map_changes(previous, current);
    changes.into_iter().map(|(key, _)| key).collect()
}

pub(super) fn compute_map_changes<K: Ord + Clone, V: Clone + PartialEq>(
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
