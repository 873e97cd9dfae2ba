//! Committed bytes that a disk of version 0.5.0 marks as possibly differing from its peers'.
//!
//! A peer has trimmed them, and so serves them from the store. This replica serves and offloads them
//! only once their segments have matched the store. No such range is created any more.

use std::ops::Range;

use walbroker_core::Lsn;

use crate::replica::Replica;

impl Replica {
    pub(crate) fn get_withheld_range(&self) -> Option<Range<Lsn>> {
        let range = self.withheld_range.as_ref()?;
        let range = range.start.max(self.comparisons.store_compared_lsn)..range.end;
        (!range.is_empty()).then_some(range)
    }

    pub(crate) fn has_withheld_bytes(&self, range: &Range<Lsn>) -> bool {
        self.get_withheld_range()
            .is_some_and(|withheld| range.start.max(withheld.start) < range.end.min(withheld.end))
    }
}
