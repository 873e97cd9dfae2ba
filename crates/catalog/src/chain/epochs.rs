//! Old batches are deleted in **epochs** of consecutive versions, oldest first.
//!
//! A deleted key looks like the end of the chain, and a process that was paused can create it again.
//! So an epoch is first **closed**, by an object that is never deleted. A process believes what it
//! has read or written at a version only if it finds the epoch open *after* that object existed: no
//! key of the epoch had then been deleted. A process whose head is in a closed epoch continues from a snapshot.

use std::ops::Range;

use walbroker_core::CatalogVersion;

use super::{BatchRead, ReadEnd, StoredBatch};

/// About half an hour of continuous changes.
pub const EPOCH_VERSION_COUNT: u64 = 1 << 14;
/// A backup must copy the catalog while fewer than this many epochs pass.
const RETAINED_EPOCH_COUNT: u64 = 8;

/// Numbers the epochs from 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Epoch(pub u64);

impl Epoch {
    /// Returns the epoch that includes `version`.
    pub fn from_version(version: CatalogVersion) -> Self {
        Self(version.0 / EPOCH_VERSION_COUNT)
    }

    /// Returns its versions.
    pub fn get_versions(self) -> Range<u64> {
        self.0 * EPOCH_VERSION_COUNT..(self.0 + 1) * EPOCH_VERSION_COUNT
    }

    /// Returns the first epoch that stays open while this one is the latest.
    pub fn get_first_retained(self) -> Self {
        Self(self.0.saturating_sub(RETAINED_EPOCH_COUNT))
    }
}

impl BatchRead {
    /// Returns the version whose epoch must be open: the reader's last one.
    pub fn get_base_version(&self) -> CatalogVersion {
        CatalogVersion(self.versions.start - 1)
    }

    /// Returns whether the epoch must be checked after the read, which has returned `batches` and `end`.
    /// An announced batch has existed before the read, so a concurrent check covers it and its
    /// predecessors. That keeps a second round trip out of every commit.
    pub fn needs_final_epoch_check(&self, batches: &[StoredBatch], end: ReadEnd) -> bool {
        let is_linked = |pair: &[StoredBatch]| pair[1].batch.predecessor == pair[0].batch.id;
        let is_covered = batches.last().is_none_or(|last| {
            self.checks_epoch
                && self.announced_id.is_some()
                && last.batch.id == self.announced_id
                && batches.windows(2).all(is_linked)
        });
        !is_covered || self.counts_absence && end == ReadEnd::Absent
    }
}
