//! A sealed timeline has one end, and nothing commits beyond it.

use walbroker_core::{Lsn, TimelineId};

use crate::world::World;

impl World {
    pub(crate) fn is_sealed(&self, timeline: TimelineId) -> bool {
        self.history.sealed_lsns.contains_key(&timeline)
    }

    /// Records that a client has sealed `timeline` at `end_lsn`.
    pub(crate) fn record_seal(&mut self, timeline: TimelineId, end_lsn: Lsn) {
        self.check_committed("a seal", timeline, end_lsn, &[]);
        let commit_lsn = self.get_committed_lsn(timeline);
        assert_eq!(
            end_lsn, commit_lsn,
            "P1: the seal of {timeline} is not at the end of its commits"
        );
        self.history.sealed_lsns.insert(timeline, end_lsn);
    }

    pub(super) fn check_seal(&self, observer: &str, timeline: TimelineId, commit_lsn: Lsn) {
        if let Some(&end_lsn) = self.history.sealed_lsns.get(&timeline) {
            assert!(
                commit_lsn <= end_lsn,
                "seal: {observer} commits {timeline} up to {commit_lsn}, beyond its seal at {end_lsn}"
            );
        }
    }
}
