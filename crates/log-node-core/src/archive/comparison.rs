//! A replica discards a segment only after it has found its own bytes in its own store.
//!
//! `uploaded_lsn` is only a peer's report. That peer may have other bytes or an exact copy of the
//! store, and the store may since have been restored. The results are not stored, so a restart repeats
//! them. A replica whose store fails lets other nodes look for its digest, but only while its disk fills
//! or its whole log must go: for catch-up from beyond its end, or after a move.

use std::collections::BTreeSet;
use std::time::Duration;

use walbroker_core::protocol::Alarm;
use walbroker_core::{Instant, Lsn, SegmentIndex, SegmentSize};

use crate::context::Context;
use crate::log::Log;
use crate::replica::Replica;
use crate::{Action, UploadOutcome};

/// The comparisons that a node has in flight, and that a replica runs ahead of an unfinished one.
pub(crate) const MAX_COMPARISON_COUNT: usize = 256;
const FAILURE_RETRY_DELAY: Duration = Duration::from_millis(500);
/// A mismatch lasts until an operator acts, and each attempt transfers the whole segment.
const MISMATCH_RETRY_DELAY: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(crate) struct SegmentComparisons {
    /// Every segment below it has matched, or was never held.
    pub(crate) store_compared_lsn: Lsn,
    pending: Option<Box<PendingComparisons>>,
}

#[derive(Debug, Default)]
struct PendingComparisons {
    /// Segments that have matched, but follow one that has not.
    matched_segments: BTreeSet<SegmentIndex>,
    /// Every earlier segment has matched or is in flight.
    cursor: SegmentIndex,
    /// The last outcome of the segment at `store_compared_lsn`, and when that segment alone is retried.
    failure: Option<(UploadOutcome, Instant)>,
    is_queued: bool,
    /// The whole log is discarded once its committed segments have matched, whatever `uploaded_lsn` is.
    precedes_discard: bool,
}

impl SegmentComparisons {
    pub(crate) fn new(segment_size: SegmentSize, log: &Log) -> Self {
        // A segment loses its extents only once it has matched.
        let kept = log.get_kept_prefix();
        let lsn = kept
            .map_or(log.get_retained_lsn(), |kept| kept.retained_lsn)
            .0;
        Self {
            store_compared_lsn: Lsn(lsn
                .checked_next_multiple_of(segment_size.to_bytes())
                .unwrap_or(lsn)),
            pending: None,
        }
    }

    /// `cursor` may have skipped `segment` while a comparison of it was in flight.
    fn rewind_cursor(&mut self, segment: SegmentIndex) {
        if let Some(pending) = &mut self.pending {
            pending.cursor = pending.cursor.min(segment);
        }
    }

    fn get_failure(&self) -> Option<UploadOutcome> {
        Some(self.pending.as_ref()?.failure?.0)
    }
}

impl Replica {
    /// Returns the end of the segments that are uploaded, and have matched on this replica.
    pub(crate) fn get_store_compared_lsn(&self) -> Lsn {
        self.comparisons
            .store_compared_lsn
            .min(self.uploader.get_uploaded_lsn())
    }

    /// Returns whether the log holds a committed segment that has not matched, or a kept prefix.
    pub(crate) fn has_uncompared_segment(&self) -> bool {
        self.comparisons.store_compared_lsn
            < self.spec.segment_size.round_down(self.acceptor.commit_lsn)
            || self.log.get_kept_prefix().is_some()
    }

    /// Returns whether the store has not confirmed the first uncompared segment, and shown no mismatch.
    pub(super) fn has_comparison_failed(&self) -> bool {
        self.comparisons.get_failure() == Some(UploadOutcome::Failed)
    }

    /// Continues after the gap of a kept prefix that was just freed.
    pub(super) fn skip_gap_comparisons(&mut self) {
        let comparisons = SegmentComparisons::new(self.spec.segment_size, &self.log);
        if comparisons.store_compared_lsn > self.comparisons.store_compared_lsn {
            self.comparisons = comparisons;
        }
    }

    pub(super) fn precedes_discard(&self) -> bool {
        self.comparisons
            .pending
            .as_ref()
            .is_some_and(|pending| pending.precedes_discard)
    }

    /// Returns the end of the segments that are due for a comparison.
    fn get_comparison_end_lsn(&self) -> Lsn {
        let size = self.spec.segment_size;
        let mut complete_lsn = size.round_down(self.acceptor.commit_lsn);
        if let Some(kept) = self.log.get_kept_prefix() {
            complete_lsn = complete_lsn.min(
                size.get_range(size.get_index(Lsn(kept.range.end.0 - 1)))
                    .end,
            );
        }
        if self.precedes_discard() {
            return complete_lsn;
        }
        complete_lsn.min(self.uploader.get_uploaded_lsn())
    }

    pub(crate) fn has_due_comparison(&self) -> bool {
        self.comparisons.store_compared_lsn < self.get_comparison_end_lsn()
    }

    /// Returns whether the whole log may be discarded. Otherwise it compares the remaining segments,
    /// and the caller asks again.
    pub(crate) fn prepare_discard(&mut self, context: &mut Context) -> bool {
        if !self.has_uncompared_segment() {
            return true;
        }
        self.comparisons
            .pending
            .get_or_insert_default()
            .precedes_discard = true;
        self.queue_comparison(context);
        false
    }

    /// Like [`Self::prepare_discard`], for a replica that has moved to another node. Its peers may now
    /// look for each segment, so an earlier failure of its own store no longer delays the later ones.
    pub(crate) fn prepare_removal(&mut self, context: &mut Context) -> bool {
        if let Some(pending) = &mut self.comparisons.pending
            && !pending.precedes_discard
        {
            (pending.failure).take_if(|(outcome, _)| *outcome == UploadOutcome::Failed);
        }
        self.prepare_discard(context)
    }

    /// Returns the uploaded segment whose object differs from this replica's bytes.
    pub(crate) fn find_mismatched_segment(&self) -> Option<SegmentIndex> {
        (self.comparisons.get_failure() == Some(UploadOutcome::Mismatch)).then(|| {
            self.spec
                .segment_size
                .get_index(self.comparisons.store_compared_lsn)
        })
    }

    /// Forgets all results, which may describe another store.
    pub(crate) fn restart_comparisons(&mut self, context: &mut Context) {
        self.comparisons = SegmentComparisons::new(self.spec.segment_size, &self.log);
        self.clear_resolved_mismatch();
        self.trim_log(context);
    }

    pub(super) fn clear_resolved_mismatch(&mut self) {
        if !self.uploader.has_mismatch(self.spec.segment_size)
            && self.find_mismatched_segment().is_none()
        {
            self.clear_alarm(Alarm::SegmentMismatch);
        }
    }

    pub(super) fn queue_comparison(&mut self, context: &mut Context) {
        if self.find_due_comparison(context).is_some()
            && let Some(pending) = &mut self.comparisons.pending
            && !std::mem::replace(&mut pending.is_queued, true)
        {
            context.comparisons.waiting.push_back(self.spec.id);
        }
    }

    /// Starts one comparison, for which the node has capacity, and queues the next.
    pub(crate) fn admit_comparison(&mut self, context: &mut Context) {
        if let Some(pending) = &mut self.comparisons.pending {
            pending.is_queued = false;
        }
        if let Some(segment) = self.find_due_comparison(context)
            && !self.skip_expired_comparison(context, segment)
        {
            let resumption_count = context.store.resumption_count;
            context
                .comparisons
                .start_transfer((self.spec.id, segment), 0, resumption_count);
            let action = Action::CompareSegment {
                plan: self.plan_read(self.spec.segment_size.get_range(segment)),
                segment,
                may_delegate: self.precedes_discard()
                    || self.log.get_kept_prefix().is_some()
                    || self.is_under_disk_pressure(context),
            };
            context.actions.push_back(action);
            self.queue_comparison(context);
        }
    }

    /// Handles the result of a comparison, or this replica's own successful upload.
    pub(crate) fn finish_comparison(
        &mut self,
        context: &mut Context,
        segment: SegmentIndex,
        outcome: UploadOutcome,
    ) {
        let segment_size = self.spec.segment_size;
        let mut next_segment = segment_size.get_index(self.comparisons.store_compared_lsn);
        // The result may precede a truncation, or be that of an earlier replica of the timeline.
        if segment < next_segment || segment >= segment_size.get_index(self.acceptor.commit_lsn) {
            return self.comparisons.rewind_cursor(segment);
        }
        let pending = self.comparisons.pending.get_or_insert_default();
        if outcome != UploadOutcome::Stored {
            pending.cursor = pending.cursor.min(segment);
            if segment == next_segment {
                self.record_comparison_failure(context, outcome);
            }
            return;
        }
        pending.matched_segments.insert(segment);
        while pending.matched_segments.remove(&next_segment) {
            (next_segment, pending.failure) = (next_segment.next(), None);
        }
        self.comparisons.store_compared_lsn = segment_size.get_range(next_segment).start;
        if !self.has_due_comparison() {
            self.comparisons
                .pending
                .take_if(|pending| pending.matched_segments.is_empty());
            if self.catch_up.is_some() && self.acceptor.end_lsn < self.uploader.get_uploaded_lsn() {
                self.request_catch_up(context);
            }
        }
        self.log
            .release_offloaded_range(context, self.get_store_compared_lsn());
        self.clear_resolved_mismatch();
        self.trim_log(context);
    }

    fn record_comparison_failure(&mut self, context: &mut Context, outcome: UploadOutcome) {
        // A failed retry does not disprove a mismatch.
        let failure =
            if outcome == UploadOutcome::Mismatch || self.find_mismatched_segment().is_some() {
                if self.alarm.is_none() {
                    self.raise_alarm(context, Alarm::SegmentMismatch);
                }
                (UploadOutcome::Mismatch, context.now + MISMATCH_RETRY_DELAY)
            } else {
                (outcome, context.now + FAILURE_RETRY_DELAY)
            };
        self.comparisons.pending.get_or_insert_default().failure = Some(failure);
    }

    fn find_due_comparison(&mut self, context: &Context) -> Option<SegmentIndex> {
        let segment_size = self.spec.segment_size;
        let end_lsn = self.get_readable_lsn().min(self.get_comparison_end_lsn());
        let [first_segment, end_segment] =
            [self.comparisons.store_compared_lsn, end_lsn].map(|lsn| segment_size.get_index(lsn));
        if first_segment >= end_segment || !may_compare(context) {
            return None;
        }
        let pending = self.comparisons.pending.get_or_insert_default();
        let max_count = match pending.failure {
            Some((_, retry_time)) => u64::from(context.now >= retry_time),
            None => MAX_COMPARISON_COUNT as u64,
        };
        pending.cursor = pending.cursor.max(first_segment);
        while pending.matched_segments.contains(&pending.cursor)
            || context
                .comparisons
                .is_active(&(self.spec.id, pending.cursor))
        {
            pending.cursor = pending.cursor.next();
        }
        Some(pending.cursor)
            .filter(|segment| segment.0 < end_segment.0.min(first_segment.0 + max_count))
    }
}

pub(super) fn may_compare(context: &Context) -> bool {
    !context.store.is_suspended && !context.is_draining
}
