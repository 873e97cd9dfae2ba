//! A replica that must give up its log first has the driver copy its uncompared segments.
//!
//! Catch-up and moves therefore need no store, and never discard the last copy of a segment.

use std::ops::Range;
use std::time::Duration;

use walbroker_core::progress::Progress;
use walbroker_core::rules::compute_reconciliation_allowance;
use walbroker_core::{Instant, Lsn, SegmentIndex, TermHistory};

use super::Replica;
use crate::context::Context;
use crate::{Action, DetachedSegments, ReadPart, UploadOutcome};

pub(crate) const MAX_DETACHMENT_COUNT: usize = 16;
/// Limits one copy, unless a segment is larger, and all copies in flight.
pub(crate) const MAX_DETACHMENT_BYTES: u64 = 16 << 20;
const FAILURE_RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(super) struct Detachment {
    remaining_range: Range<Lsn>,
    /// A peer has trimmed the log below it.
    trimmable_lsn: Lsn,
    has_moved: bool,
    /// The log frees its space only after the last copy. If a copy fails or the remainder does not
    /// fit, the next segment is compared within the log instead.
    precedes_truncation: bool,
    has_copy_failed: bool,
    /// A donor holds the committed log from this LSN, and compares those segments itself.
    redundant_lsn: Lsn,
    is_queued: bool,
    retry_time: Instant,
}

/// A copy in flight.
#[derive(Debug)]
pub(crate) struct ActiveDetachment {
    range: Range<Lsn>,
    log_version: u64,
}

impl Replica {
    /// Continues to detach the complete segments of a log that catch-up replaces by one at
    /// `trimmed_lsn`. Returns whether none is left.
    pub(super) fn detach_for_catch_up(&mut self, context: &mut Context, trimmed_lsn: Lsn) -> bool {
        if !self.has_unmatched_segment() {
            return true;
        }
        let end_lsn = self.spec.segment_size.round_down(self.acceptor.commit_lsn);
        let detachment = self.start_detachment(context, end_lsn);
        (detachment.remaining_range.end, detachment.trimmable_lsn) =
            (end_lsn, end_lsn.min(trimmed_lsn));
        self.queue_detachment(context)
    }

    /// Like [`Self::detach_for_catch_up`] for the segments that the adoption of `history` truncates
    /// only because it no longer reaches them. A crash may have lost their confirmation.
    pub(super) fn detach_for_adoption(
        &mut self,
        context: &mut Context,
        history: &TermHistory,
        donor: Option<&Progress>,
    ) -> bool {
        let own = &self.acceptor;
        let [start_lsn, end_lsn] = [
            own.history
                .find_match_lsn(own.commit_lsn, own.end_lsn, history),
            self.log.get_flush_lsn().min(history.get_base_lsn()),
        ]
        .map(|lsn| self.spec.segment_size.round_down(lsn));
        if start_lsn < end_lsn {
            (self.detachment).take_if(|it| !it.has_moved && !it.precedes_truncation);
            let detachment = self.start_detachment(context, end_lsn);
            if !detachment.has_moved {
                if !std::mem::replace(&mut detachment.precedes_truncation, true) {
                    detachment.remaining_range.start = start_lsn;
                }
                if std::mem::replace(&mut detachment.remaining_range.end, end_lsn) < end_lsn {
                    detachment.redundant_lsn = Lsn(u64::MAX);
                }
                if let Some(donor) = donor.filter(|it| it.commit_lsn >= end_lsn) {
                    detachment.redundant_lsn = detachment.redundant_lsn.min(donor.start_lsn);
                }
            }
            if !self.queue_detachment(context) {
                return false;
            }
        }
        self.detachment.take_if(|it| it.precedes_truncation);
        true
    }

    /// Like [`Self::detach_for_catch_up`] for a replica that has moved away. It includes bytes that
    /// are not known to be committed, because a crash loses `commit_lsn`.
    pub(crate) fn detach_for_move(&mut self, context: &mut Context) -> bool {
        let end_lsn = self.spec.segment_size.round_down(self.log.get_flush_lsn());
        self.detachment.take_if(|it| it.precedes_truncation);
        let detachment = self.start_detachment(context, end_lsn);
        let range = &mut detachment.remaining_range;
        // Later bytes come from the new members.
        range.end = match std::mem::replace(&mut detachment.has_moved, true) {
            true => range.end.min(end_lsn),
            false => end_lsn,
        };
        self.queue_detachment(context)
    }

    pub(crate) fn has_detachable_segment(&self) -> bool {
        self.comparisons.matched_lsn < self.spec.segment_size.round_down(self.log.get_flush_lsn())
    }

    fn start_detachment(&mut self, context: &Context, end_lsn: Lsn) -> &mut Detachment {
        self.detachment.get_or_insert_with(|| {
            Box::new(Detachment {
                remaining_range: Lsn(0)..end_lsn,
                trimmable_lsn: Lsn(0),
                has_moved: false,
                precedes_truncation: false,
                has_copy_failed: false,
                redundant_lsn: Lsn(u64::MAX),
                is_queued: false,
                retry_time: context.now,
            })
        })
    }

    /// Returns whether no segment is left.
    fn queue_detachment(&mut self, context: &mut Context) -> bool {
        let Some(detachment) = &mut self.detachment else {
            return true;
        };
        let range = &mut detachment.remaining_range;
        range.start = range.start.max(self.comparisons.matched_lsn);
        let range = range.start..range.end.min(detachment.redundant_lsn);
        if !range.is_empty()
            && context.now >= detachment.retry_time
            && !std::mem::replace(&mut detachment.is_queued, true)
        {
            let waiting = &mut context.detachments.waiting;
            match detachment.precedes_truncation {
                // Otherwise another replica could take the space for the remaining copies.
                true => waiting.push_front(self.spec.id),
                false => waiting.push_back(self.spec.id),
            }
        }
        range.is_empty()
    }

    /// Starts one copy, for which the node has capacity, if the disk budget has space for it.
    pub(crate) fn admit_detachment(&mut self, context: &mut Context) {
        let (timeline, segment_size) = (self.spec.id, self.spec.segment_size);
        let Some(detachment) = &mut self.detachment else {
            return;
        };
        detachment.is_queued = false;
        let budget_bytes = context.disk_usage.budget_bytes;
        let used_bytes = context.disk_usage.used_bytes
            + context.disk.get_unsynced_bytes()
            + context.detachments.get_active_bytes();
        let Range { start, end } = detachment.remaining_range;
        let end = end.min(detachment.redundant_lsn);
        let precedes_truncation = detachment.precedes_truncation;
        // Offloaded bytes are not copied.
        let disk_lsn = start.max(self.log.get_start_lsn());
        let mut limit_lsn =
            disk_lsn + compute_reconciliation_allowance(used_bytes, budget_bytes, 0);
        // A trim or truncation follows and frees as much, so one segment may use most of the reserve.
        let segment_end_lsn = start + segment_size.to_bytes();
        if (precedes_truncation || segment_end_lsn <= detachment.trimmable_lsn)
            && context.detachments.get_active_bytes() == 0
            && used_bytes + (segment_end_lsn - disk_lsn) <= budget_bytes - budget_bytes / 64
        {
            limit_lsn = limit_lsn.max(segment_end_lsn);
        }
        let max_bytes = (budget_bytes / 64)
            .min(MAX_DETACHMENT_BYTES)
            .max(segment_size.to_bytes());
        let end_lsn = (end.min(start + max_bytes).min(limit_lsn)).min(self.log.get_flush_lsn());
        let range = start..segment_size.round_down(end_lsn);
        if start < self.comparisons.matched_lsn || context.detachments.is_active(&timeline) {
            return;
        }
        if precedes_truncation
            && segment_end_lsn <= end.min(self.log.get_flush_lsn())
            && (std::mem::take(&mut detachment.has_copy_failed) || limit_lsn < end)
        {
            return self.compare_unconfirmed_segment(context, segment_size.get_index(start));
        }
        if range.is_empty() {
            return;
        }
        let tail_parts = self.plan_read(range.clone()).parts.into_iter();
        let tail_parts = tail_parts.filter_map(|part| match part {
            ReadPart::Tail(tail, offsets) => Some((tail, offsets)),
            _ => None,
        });
        let segments = DetachedSegments {
            timeline,
            segment_size,
            range: range.clone(),
            tail_parts: tail_parts.collect(),
            disk_lsn: disk_lsn.min(range.end),
            uploaded_lsn: (self.uploader.get_uploaded_lsn()).min(self.acceptor.commit_lsn),
            compared_lsn: match self.get_withheld_range() {
                _ if precedes_truncation => range.start,
                Some(withheld) => withheld.start,
                None => range.end,
            },
            history: self.acceptor.history.clone(),
            catalog_version: context.catalog_version,
        };
        let byte_count = if precedes_truncation { end } else { range.end } - range.start;
        let log_version = self.log.get_version();
        let active = ActiveDetachment { range, log_version };
        (context.detachments).start_transfer(timeline, byte_count, active);
        (context.actions).push_back(Action::DetachSegments(Box::new(segments)));
    }

    pub(crate) fn finish_detachment(
        &mut self,
        context: &mut Context,
        ActiveDetachment { range, log_version }: ActiveDetachment,
        is_stored: bool,
    ) {
        // The driver's next measurement includes the copy.
        context.disk_usage.used_bytes += u64::from(is_stored) * (range.end - range.start);
        let Some(detachment) = &mut self.detachment else {
            return;
        };
        let remaining_range = &mut detachment.remaining_range;
        detachment.has_copy_failed = !is_stored;
        if !is_stored || log_version != self.log.get_version() {
            detachment.retry_time = context.now + FAILURE_RETRY_DELAY;
        } else if range.contains(&remaining_range.start) {
            remaining_range.start = range.end;
            if range.end <= detachment.trimmable_lsn {
                self.trim_detached_segments(context, range.end);
            }
        }
        self.continue_detachment(context);
    }

    /// Handles the result of [`Self::compare_unconfirmed_segment`] for the bytes of `log_version`.
    /// Another stored content means that a later term has replaced these bytes.
    pub(crate) fn finish_unconfirmed_comparison(
        &mut self,
        context: &mut Context,
        (segment, log_version): (SegmentIndex, u64),
        outcome: UploadOutcome,
    ) {
        self.comparisons.rewind_cursor(segment);
        let Some(detachment) = self.detachment.as_mut().filter(|it| it.precedes_truncation) else {
            return;
        };
        let range = self.spec.segment_size.get_range(segment);
        if outcome == UploadOutcome::Failed || log_version != self.log.get_version() {
            detachment.retry_time = context.now + FAILURE_RETRY_DELAY;
        } else if detachment.remaining_range.start == range.start {
            detachment.remaining_range.start = range.end;
        }
        self.continue_detachment(context);
    }

    fn continue_detachment(&mut self, context: &mut Context) {
        if self.queue_detachment(context) && self.catch_up.is_some() {
            self.request_catch_up(context);
        }
    }

    /// Frees the space of the copied bytes, so that a log of any size can be detached.
    pub(super) fn trim_detached_segments(&mut self, context: &mut Context, lsn: Lsn) {
        if self.has_withheld_bytes(&(Lsn(0)..lsn)) {
            self.log.invalidate_cache(context);
        }
        self.skip_comparisons(lsn);
        self.log.release_extents(context, lsn);
        if lsn > self.log.get_start_lsn() {
            self.trim_prefix(context, lsn);
        }
    }
}
