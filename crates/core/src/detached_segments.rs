//! Complete segments that a node keeps outside its log until it has compared them with its store.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::protocol::ReplicaState;
use crate::storage::TailId;
use crate::{CatalogVersion, Lsn, SegmentIndex, SegmentSize, TermHistory, TimelineId};

/// Describes consecutive complete segments of one replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DetachedSegments {
    pub timeline: TimelineId,
    pub segment_size: SegmentSize,
    pub range: Range<Lsn>,
    /// The parts of tail objects that hold `range` below `disk_lsn`.
    pub tail_parts: Vec<(TailId, Range<u64>)>,
    pub disk_lsn: Lsn,
    /// The bytes below it are known to be committed and uploaded.
    pub uploaded_lsn: Lsn,
    /// A segment that ends above it is uploaded only if a member has verified its digest.
    pub compared_lsn: Lsn,
    pub history: TermHistory,
    /// From this version on, a catalog lacks the timeline only through its deletion.
    pub catalog_version: CatalogVersion,
}

/// What the current members' states prove about a detached segment above `uploaded_lsn`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DetachedSegmentState {
    /// Its bytes are committed, and a member has trimmed them, so the store must hold them.
    Trimmed,
    /// Its bytes were replaced, or the members will compare the segment themselves.
    Redundant,
    /// A member has trimmed the segment, but its history no longer reaches these bytes.
    Unprovable,
    Unanswered,
}

impl DetachedSegments {
    /// Iterates over the segments in order.
    pub fn iter_segments(&self) -> impl Iterator<Item = SegmentIndex> + use<> {
        let get_index = |lsn| self.segment_size.get_index(lsn).0;
        (get_index(self.range.start)..get_index(self.range.end)).map(SegmentIndex)
    }

    /// Returns where the bytes from `disk_lsn` on hold their part of `segment`.
    pub fn get_disk_offsets(&self, segment: SegmentIndex) -> Range<usize> {
        let range = self.segment_size.get_range(segment);
        (range.start - self.disk_lsn) as usize..(range.end - self.disk_lsn) as usize
    }

    /// `states` has one entry for each current member, which is `None` without an answer.
    pub fn classify_segment(
        &self,
        segment: SegmentIndex,
        states: &[Option<ReplicaState>],
    ) -> DetachedSegmentState {
        let end_lsn = self.segment_size.get_range(segment).end;
        let mut verified = (states.iter().flatten()).filter(|state| state.progress.is_verified);
        let has_trimmed = |state: &&ReplicaState| state.progress.start_lsn >= end_lsn;
        if let Some(ReplicaState { history, .. }) = verified.clone().find(has_trimmed) {
            if (self.history).find_match_lsn(self.uploaded_lsn, end_lsn, history) == end_lsn {
                DetachedSegmentState::Trimmed
            } else if self.history.is_contradicted(end_lsn, history) {
                DetachedSegmentState::Redundant
            } else {
                DetachedSegmentState::Unprovable
            }
        } else if verified.clone().count() == states.len()
            || verified.any(|state| state.progress.commit_lsn >= end_lsn)
        {
            DetachedSegmentState::Redundant
        } else {
            DetachedSegmentState::Unanswered
        }
    }
}

#[cfg(test)]
mod tests {
    use super::DetachedSegmentState::*;
    use super::*;
    use crate::Term;

    #[test]
    fn only_bytes_that_a_trimming_member_shares_must_be_stored() {
        let detached = DetachedSegments {
            timeline: 1.into(),
            segment_size: 1024.try_into().unwrap(),
            range: Lsn(0)..Lsn(1024),
            tail_parts: Vec::new(),
            disk_lsn: Lsn(0),
            uploaded_lsn: Lsn(0),
            compared_lsn: Lsn(1024),
            history: TermHistory::default().start_term(Term(1), Lsn(0)),
            catalog_version: CatalogVersion(1),
        };
        let build_state = |term_lsn, start_lsn, commit_lsn| {
            let mut state = ReplicaState {
                history: detached.history.start_term(Term(2), Lsn(term_lsn)),
                ..ReplicaState::default()
            };
            let progress = &mut state.progress;
            (progress.start_lsn, progress.commit_lsn) = (Lsn(start_lsn), Lsn(commit_lsn));
            progress.is_verified = true;
            Some(state)
        };
        let lagging = || build_state(1024, 0, 1000);
        for (states, expected) in [
            ([build_state(1024, 1024, 1024), None, None], Trimmed),
            ([build_state(1023, 1024, 1024), None, None], Redundant),
            ([build_state(1024, 0, 1024), None, None], Redundant),
            ([lagging(), lagging(), None], Unanswered),
            ([lagging(), lagging(), lagging()], Redundant),
        ] {
            let state = detached.classify_segment(SegmentIndex(0), &states);
            assert_eq!(state, expected, "{states:?}");
        }
    }
}
