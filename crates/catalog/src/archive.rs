//! Old tombstones leave the catalog for an **archive** in the object store, so that the catalog's
//! size follows the live timelines.
//!
//! One batch names a new archive and removes the tombstones that it adds, so every version has each
//! tombstone in one of the two. Whoever plans a creation first asks the archive for the id.

use serde::{Deserialize, Serialize};
use walbroker_core::TimelineId;

use super::Catalog;

/// The tombstones that a catalog collects before they are archived: about 1 MB in a snapshot.
pub const MAX_TOMBSTONE_COUNT: usize = 1 << 16;
/// The ids that one lookup reads. The catalog holds one id per block.
pub const ARCHIVE_BLOCK_ID_COUNT: usize = 1024;

/// An immutable object with every archived id, in ascending order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TombstoneArchive {
    /// One above that of the archive which it includes.
    pub sequence: u64,
    /// Distinguishes the objects of concurrent authors.
    pub nonce: u64,
    /// The first id of each block.
    pub first_ids: Vec<TimelineId>,
}

impl TombstoneArchive {
    /// Returns the index of the only block that can hold `timeline`.
    pub fn find_block(&self, timeline: TimelineId) -> Option<usize> {
        (self.first_ids.partition_point(|id| *id <= timeline)).checked_sub(1)
    }
}

/// The part of a batch that moves tombstones to an archive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archival {
    pub archive: TombstoneArchive,
    /// The tombstones that leave the catalog.
    pub timelines: Vec<TimelineId>,
}

impl Catalog {
    /// Returns the archive that holds the tombstones which the catalog no longer has.
    pub fn get_archive(&self) -> Option<&TombstoneArchive> {
        self.archive.as_deref()
    }

    /// Returns the sequence number that the next archive must have.
    pub fn get_next_archive_sequence(&self) -> u64 {
        self.get_archive().map_or(1, |archive| archive.sequence + 1)
    }

    /// Iterates in id order over the tombstones that are not archived.
    pub fn iter_tombstones(&self) -> impl ExactSizeIterator<Item = TimelineId> {
        self.tombstones.keys().copied()
    }

    /// Returns a copy for planning changes, in which the archived `timelines` have tombstones.
    #[must_use]
    pub fn with_archived_tombstones(&self, timelines: Vec<TimelineId>) -> Self {
        let mut catalog = self.clone();
        for timeline in timelines {
            catalog.tombstones.entry(timeline).or_default();
        }
        catalog
    }

    pub(super) fn compute_archival(&self, previous: &Self) -> Option<Archival> {
        let archive = (self.get_archive())
            .filter(|_| self.get_next_archive_sequence() != previous.get_next_archive_sequence())?;
        let removed = self
            .iter_timeline_changes(previous)
            .filter(|(_, spec)| spec.is_none());
        let timelines = (previous.iter_tombstones().chain(removed.map(|(id, _)| id)))
            .filter(|id| !self.is_deleted(*id));
        Some(Archival {
            archive: archive.clone(),
            timelines: timelines.collect(),
        })
    }

    pub(super) fn apply_archival(&mut self, archival: &Archival) {
        self.archive = Some(archival.archive.clone().into());
        for timeline in &archival.timelines {
            self.tombstones.remove(timeline);
        }
    }
}
