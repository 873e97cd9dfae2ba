//! Partial segments hold committed bytes, an idle timeline's are stored in time, no deletion removes the
//! last copy of a byte, and no superseded object remains.

use std::ops::Range;

use walbroker_catalog::TimelineSpec;
use walbroker_core::partial_segments::MAX_UNMERGED_COUNT;
use walbroker_core::{FormatLevel, Lsn, SegmentIndex, TimelineId};

use crate::world::World;
use crate::{SEGMENT_BYTES, Simulation};

impl World {
    pub(crate) fn check_partial(&mut self, timeline: TimelineId, range: &Range<Lsn>, data: &[u8]) {
        assert!(
            !data.is_empty()
                && range.end - range.start == data.len() as u64
                && range.start.0 / SEGMENT_BYTES == (range.end.0 - 1) / SEGMENT_BYTES,
            "partial segments: {range:?} of {timeline} has {} bytes",
            data.len()
        );
        self.check_committed("a partial segment", timeline, range.start, data);
    }

    /// Returns the end of the bytes from `lsn` on that segments and partial segments hold.
    pub(crate) fn find_archived_lsn(&self, timeline: TimelineId, mut lsn: Lsn) -> Lsn {
        let objects = self.store.list_partials(timeline);
        // Another checker covers inherited bytes.
        lsn = lsn.max(self.get_fork_lsn(timeline));
        loop {
            let index = lsn.0 / SEGMENT_BYTES;
            if self
                .store
                .segments
                .contains_key(&(timeline, SegmentIndex(index)))
            {
                lsn = Lsn((index + 1) * SEGMENT_BYTES);
            } else if let Some(object) = objects.iter().find(|object| object.contains(&lsn)) {
                lsn = object.end;
            } else {
                return lsn;
            }
        }
    }

    pub(crate) fn check_partial_deletion(&self, timeline: TimelineId, object: Range<Lsn>) {
        self.check_inherited_bytes("the deletion of a partial segment");
        let lsn = self.find_archived_lsn(timeline, object.start);
        assert!(
            lsn >= object.end
                || self
                    .find_archive_start_lsn(timeline)
                    .is_none_or(|lsn| object.end <= lsn)
                || self
                    .history
                    .timelines_with_lost_partials
                    .contains(&timeline),
            "partial segments: the deletion of {object:?} of {timeline} removes the last copy of the byte at {lsn}"
        );
    }
}

impl Simulation {
    /// Returns whether the replicas archive idle timelines within `timeout`.
    pub(crate) fn has_archival_within(&self, timeout: std::time::Duration) -> bool {
        self.world.settings.log_node.archive_after <= timeout
            && self.world.catalog.get_format_level() >= FormatLevel::TAGGED
    }

    pub(crate) fn find_unarchived_timeline(&self) -> Option<String> {
        self.world.catalog.iter_timelines().find_map(|spec| {
            let (lsn, end_lsn) = (
                self.get_archived_lsn(spec.id),
                self.get_committed_lsn(spec.id),
            );
            (lsn != end_lsn)
                .then(|| format!("the store ends at {lsn} of {end_lsn}, timeline {}", spec.id))
        })
    }

    pub(crate) fn find_superseded_partial(&self, spec: &TimelineSpec) -> Option<String> {
        let (objects, stored_lsn) = (self.list_partials(spec.id), self.get_stored_lsn(spec.id));
        // The lease holder stores a small range without a listing.
        let is_cover = |outer: &Range<Lsn>, inner: &Range<Lsn>| {
            outer != inner
                && (outer.start <= inner.start && inner.end <= outer.end)
                && outer.end - outer.start > SEGMENT_BYTES / 64
        };
        let superseded = objects.iter().find(|object| {
            object.end <= stored_lsn || objects.iter().any(|outer| is_cover(outer, object))
        });
        match superseded {
            Some(object) => Some(format!("the superseded partial segment {object:?} remains")),
            None if objects.len() > 4 * MAX_UNMERGED_COUNT => {
                Some(format!("{} partial segments remain", objects.len()))
            }
            None => None,
        }
        .map(|problem| format!("{problem}, timeline {}", spec.id))
    }
}
