//! When the waiting segments of a timeline became complete and committed.

use smallvec::SmallVec;
use walbroker_core::{Instant, Lsn};

/// Beyond this, the two entries closest in time are merged, which overstates an age by about 1/16
/// of the whole wait.
const MAX_ENTRY_COUNT: usize = 32;

/// Ascending LSNs, each with the time since which the segments below it and above the previous
/// entry have waited.
#[derive(Debug, Default)]
pub(super) struct CommitTimes(SmallVec<[(Lsn, Instant); 2]>);

impl CommitTimes {
    /// Records that every segment below `end_lsn` is committed.
    pub(super) fn record_commit(&mut self, now: Instant, end_lsn: Lsn) {
        let entries = &mut self.0;
        if entries.last().is_some_and(|&(lsn, _)| lsn >= end_lsn) {
            return;
        }
        entries.push((end_lsn, now));
        if entries.len() > MAX_ENTRY_COUNT {
            let get_span = |&index: &usize| entries[index + 1].1 - entries[index - 1].1;
            let index = (1..MAX_ENTRY_COUNT).min_by_key(get_span).unwrap_or(1);
            entries[index - 1].0 = entries.remove(index).0;
        }
    }

    pub(super) fn remove_stored(&mut self, uploaded_lsn: Lsn) {
        self.0.retain(|(lsn, _)| *lsn > uploaded_lsn);
    }

    /// Returns since when the segment that starts at `start_lsn` has waited.
    pub(super) fn find_time(&self, start_lsn: Lsn) -> Option<Instant> {
        let entry = self.0.iter().find(|(lsn, _)| *lsn > start_lsn);
        entry.map(|&(_, time)| time)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn merged_entries_never_understate_an_age() {
        let get_time = |seconds| Instant::ZERO + Duration::from_secs(seconds);
        let mut times = CommitTimes::default();
        for index in 0..1600 {
            times.record_commit(get_time(index), Lsn(index + 1));
        }
        assert_eq!(times.0.len(), MAX_ENTRY_COUNT);
        for index in 0..1600 {
            times.remove_stored(Lsn(index));
            let time = times.find_time(Lsn(index)).unwrap();
            assert!(time <= get_time(index) && get_time(index) - time <= Duration::from_secs(100));
        }
    }
}
