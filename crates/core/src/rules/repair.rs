//! How a term shows a repair.
//!
//! A repair can give the LSNs of committed bytes to new ones. It raises the upper half of the term,
//! the **repair epoch**, so whoever has read the log in an earlier epoch may hold bytes that it lacks.

use crate::Term;

const EPOCH_SHIFT: u32 = 32;

impl Term {
    /// Returns the first term of `repair_epoch`.
    pub fn from_repair_epoch(repair_epoch: u64) -> Self {
        Self(repair_epoch << EPOCH_SHIFT)
    }

    /// Returns `None` for a sealed term, which hides the epoch.
    pub fn find_repair_epoch(self) -> Option<u64> {
        (!self.is_sealed()).then_some(self.0 >> EPOCH_SHIFT)
    }
}
