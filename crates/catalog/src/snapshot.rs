//! A large catalog as many small batches, so that no process holds it in its stored form.
//!
//! The **header** is a snapshot without timelines. Each **part** has the timelines of one range of
//! ids, and version 0: parts alone are never taken for a catalog.

use itertools::Itertools;
use walbroker_core::{CatalogVersion, TimelineId, define_message};

use crate::tables::Tables;
use crate::timeline_table::TimelineTable;
use crate::{Batch, BatchError, Catalog, CatalogScope};

/// A part then takes about 2 MiB.
pub const MAX_PART_TIMELINE_COUNT: usize = 1 << 16;
/// A reader replays at most this fraction of the base, and a change is stored about as many times.
const BASE_BYTES_PER_PACK_BYTE: u64 = 16;
/// What a pack counts as at least. It bounds the number of packs.
const MIN_PACK_BYTES: u64 = 128 << 10;

/// The timelines of a part, in the form that a catalog holds.
#[derive(Debug)]
pub struct SnapshotPart(TimelineTable);

/// Names the objects of a large snapshot: a **base** of a header and parts, and **packs** with the
/// batches from there to the snapshot's version. Consecutive snapshots share all but one pack.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SnapshotIndex {
    pub base: SnapshotObject,
    pub base_bytes: u64,
    /// The first id of each part.
    pub first_ids: Vec<TimelineId>,
    pub packs: Vec<SnapshotObject>,
    pub pack_bytes: u64,
    /// The version of the base that `base` has replaced, or 0.
    pub previous_base_version: CatalogVersion,
}

/// Identifies a base or a pack.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SnapshotObject {
    /// The last version that it includes.
    pub version: CatalogVersion,
    /// Distinguishes the objects of concurrent authors, and of a restored store's two histories.
    pub nonce: u64,
}

define_message!(SnapshotIndex {
    base = 1,
    base_bytes = 2,
    first_ids = 3,
    packs = 4,
    pack_bytes = 5,
    previous_base_version = 6,
});
define_message!(SnapshotObject { version = 1, nonce = 2 });

impl SnapshotIndex {
    /// Returns whether a further pack of `byte_count` costs less than a new base.
    pub fn can_add_pack(&self, byte_count: u64) -> bool {
        self.pack_bytes + byte_count <= self.base_bytes / BASE_BYTES_PER_PACK_BYTE
    }

    /// Adds a pack with the batches after the last one.
    pub fn add_pack(&mut self, pack: SnapshotObject, byte_count: u64) {
        self.packs.push(pack);
        self.pack_bytes += byte_count.max(MIN_PACK_BYTES);
    }

    /// Returns the indexes of the parts that can hold a timeline of `scope`.
    pub fn find_parts(&self, scope: CatalogScope) -> std::ops::Range<usize> {
        let count_parts = |id: &TimelineId| self.first_ids.partition_point(|first| first <= id);
        match scope {
            CatalogScope::All | CatalogScope::Node(_) => 0..self.first_ids.len(),
            CatalogScope::Fleet => 0..0,
            CatalogScope::Timeline(timeline) => {
                let range = timeline.get_lineage_range();
                count_parts(range.start()).saturating_sub(1)..count_parts(range.end())
            }
        }
    }
}

impl Catalog {
    /// Returns [`Self::to_snapshot`] without its timelines.
    pub fn to_snapshot_header(&self) -> Batch {
        let mut catalog = self.clone();
        catalog.timelines = TimelineTable::default();
        catalog.to_snapshot()
    }

    /// Returns the batch that stores `index`. It also has the nodes and shards, so that
    /// [`CatalogScope::Fleet`] needs no other object.
    pub fn to_snapshot_index(&self, index: SnapshotIndex) -> Batch {
        let mut fleet = self.clone();
        (fleet.tombstones, fleet.tables) = (Default::default(), Tables::default());
        fleet.tables.copy_fleet(&self.tables, None);
        Batch {
            snapshot_index: Some(index),
            ..fleet.to_snapshot_header()
        }
    }

    /// Iterates in id order over the parts, none of which is empty.
    pub fn iter_snapshot_parts(&self) -> impl Iterator<Item = Batch> + Send + Sync + use<> {
        let (catalog, mut first_id) = (self.clone(), Some(TimelineId::default()));
        std::iter::from_fn(move || {
            let mut specs = catalog.iter_timelines_from(first_id?);
            let timelines = Vec::from_iter(specs.by_ref().take(MAX_PART_TIMELINE_COUNT));
            first_id = specs.next().map(|spec| spec.id);
            (!timelines.is_empty()).then(|| Batch {
                format_level: catalog.format_level,
                cluster: catalog.cluster,
                timelines,
                ..Batch::default()
            })
        })
    }

    /// Converts the timelines of `part` that are in scope. Threads can do that concurrently.
    pub fn prepare_part(&self, part: Batch) -> Result<SnapshotPart, BatchError> {
        let mut specs = part.timelines;
        if !(specs.iter().tuple_windows()).all(|(first, second)| first.id < second.id) {
            return Err(BatchError::UnorderedPart);
        }
        specs.retain(|spec| self.is_in_scope(spec));
        Ok(SnapshotPart(TimelineTable::from_specs(&specs)))
    }

    /// Applies the header that follows the parts which this catalog has.
    pub fn apply_header(&mut self, header: Batch) -> Result<(), BatchError> {
        self.cluster = header.cluster;
        self.apply_batches(&[header])
    }

    /// Adds the next part of the snapshot from which this catalog is being built.
    pub fn add_part(&mut self, part: SnapshotPart) -> Result<(), BatchError> {
        let is_ordered = self.timelines.append_table(part.0);
        is_ordered.then_some(()).ok_or(BatchError::UnorderedPart)
    }
}
