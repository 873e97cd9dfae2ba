//! A replica discards a segment only after it has found its own bytes in its own store.
//!
//! `uploaded_lsn` is a peer's word. That peer may use a copy of the bucket or have other bytes, and
//! the bucket may since have been restored. The results are not stored, so a restart repeats them.
//! Only a replica whose store fails while its disk fills lets other nodes look for its digest.

use std::collections::BTreeSet;
use std::time::Duration;

use walbroker_core::progress::Progress;
use walbroker_core::protocol::Alarm;
use walbroker_core::{Instant, Lsn, SegmentIndex, SegmentSize};

use super::Replica;
use crate::context::Context;
use crate::log::Log;
use crate::{Action, UploadOutcome};

/// The comparisons that a node has in flight, and that a replica runs ahead of an unfinished one.
pub(crate) const MAX_COMPARISON_COUNT: usize = 256;
const FAILURE_RETRY_DELAY: Duration = Duration::from_millis(500);
/// A mismatch lasts until an operator acts, and each attempt transfers the whole segment.
const MISMATCH_RETRY_DELAY: Duration = Duration::from_secs(3);
/// After this time without a commit, a quorum is assumed to need this replica.
const COMMIT_STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a replica that commits need waits for the comparisons of a working store.
const CATCH_UP_WAIT_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(super) struct SegmentComparisons {
    /// Every segment below it has matched, is detached, or was never held.
    pub(super) matched_lsn: Lsn,
    pending: Option<Box<PendingComparisons>>,
}

#[derive(Debug, Default)]
struct PendingComparisons {
    /// Segments that have matched, but follow one that has not.
    matched_segments: BTreeSet<SegmentIndex>,
    /// Every earlier segment has matched or is in flight.
    cursor: SegmentIndex,
    /// The last outcome of the segment at `matched_lsn`, and when that segment alone is retried.
    failure: Option<(UploadOutcome, Instant)>,
    is_queued: bool,
    /// The end of bytes that await a commit, and when this replica learned of them.
    uncommitted_end: Option<(Lsn, Instant)>,
    /// When catch-up began to wait for these comparisons.
    wait_start_time: Option<Instant>,
}

/// A comparison in flight.
#[derive(Debug)]
pub(crate) struct ActiveComparison {
    pub(crate) resumption_count: u64,
    /// The log version of a segment that is not known to be committed.
    pub(crate) unconfirmed_version: Option<u64>,
}

impl SegmentComparisons {
    pub(super) fn new(segment_size: SegmentSize, log: &Log) -> Self {
        // A segment loses its extents only once it has matched.
        let lsn = log.get_retained_lsn().0;
        Self {
            matched_lsn: Lsn(lsn
                .checked_next_multiple_of(segment_size.to_bytes())
                .unwrap_or(lsn)),
            pending: None,
        }
    }

    /// `cursor` may have skipped `segment` while a comparison of it was in flight.
    pub(super) fn rewind_cursor(&mut self, segment: SegmentIndex) {
        if let Some(pending) = &mut self.pending {
            pending.cursor = pending.cursor.min(segment);
        }
    }

    fn get_failure(&self) -> Option<UploadOutcome> {
        Some(self.pending.as_ref()?.failure?.0)
    }
}

impl Replica {
    /// Returns the end of the segments that are cross-checked, and have matched on this replica.
    pub(super) fn get_matched_lsn(&self) -> Lsn {
        self.comparisons
            .matched_lsn
            .min(self.uploader.get_uploaded_lsn())
    }

    pub(super) fn has_unmatched_segment(&self) -> bool {
        let complete_lsn = self.spec.segment_size.round_down(self.acceptor.commit_lsn);
        self.comparisons.matched_lsn < complete_lsn.min(self.uploader.get_uploaded_lsn())
    }

    /// Returns the uploaded segment whose object differs from this replica's bytes.
    pub(super) fn find_mismatched_segment(&self) -> Option<SegmentIndex> {
        (self.comparisons.get_failure() == Some(UploadOutcome::Mismatch)).then(|| {
            self.spec
                .segment_size
                .get_index(self.comparisons.matched_lsn)
        })
    }

    /// Returns whether catch-up from `donor` waits instead of detaching segments. After a mismatch,
    /// or for a slow, failing or suspended store, it waits only while the peers commit without it.
    pub(super) fn is_awaiting_comparison(&mut self, context: &Context, donor: &Progress) -> bool {
        if !self.has_unmatched_segment() {
            return false;
        }
        let pending = self.comparisons.pending.get_or_insert_default();
        let wait_duration = context.now - *pending.wait_start_time.get_or_insert(context.now);
        let is_store_usable = !context.store.is_suspended
            && self.comparisons.get_failure().is_none()
            && wait_duration < CATCH_UP_WAIT_TIMEOUT;
        // A writer may reach only one peer. Only its commit of its own bytes disproves that.
        let (end_lsn, commit_lsn) = match self.writer_session {
            Some(_) => (
                self.get_announced_lsn()
                    .max(self.acceptor.history.get_adopted_lsn() + 1)
                    .max(donor.flush_lsn),
                self.gap.as_ref().map_or(Lsn(0), |gap| gap.commit_lsn),
            ),
            None => (donor.flush_lsn, self.witnessed.lsn.max(donor.commit_lsn)),
        };
        let pending = self.comparisons.pending.get_or_insert_default();
        pending.uncommitted_end = (pending.uncommitted_end.into_iter())
            .chain([(end_lsn, context.now)])
            .find(|&(lsn, _)| lsn > commit_lsn);
        let is_commit_stalled = (pending.uncommitted_end)
            .is_some_and(|(_, time)| context.now - time >= COMMIT_STALL_TIMEOUT);
        let mut peers = self.spec.membership.iter_peers(context.node);
        is_store_usable || (!is_commit_stalled && peers.all(|peer| context.is_peer_alive(peer)))
    }

    /// Forgets all results, which may describe another store.
    pub(crate) fn restart_comparisons(&mut self, context: &mut Context) {
        self.comparisons = SegmentComparisons::new(self.spec.segment_size, &self.log);
        self.detachment = None;
        self.clear_resolved_mismatch();
        self.trim_log(context);
    }

    /// Leaves the segments below `lsn`, and any mismatch among them, to the driver.
    pub(super) fn skip_comparisons(&mut self, lsn: Lsn) {
        if lsn <= self.comparisons.matched_lsn {
            return;
        }
        self.comparisons.matched_lsn = lsn;
        if let Some(pending) = &mut self.comparisons.pending {
            pending.matched_segments.clear();
            (pending.cursor, pending.failure) = (SegmentIndex(0), None);
        }
        self.clear_resolved_mismatch();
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
        if let Some(segment) = self.find_due_comparison(context) {
            self.start_comparison(context, segment, None);
            self.queue_comparison(context);
        }
    }

    /// Compares a segment that an adoption truncates, unless that must wait. The adoption retries.
    pub(super) fn compare_unconfirmed_segment(&self, context: &mut Context, segment: SegmentIndex) {
        if may_compare(context)
            && context.comparisons.has_capacity()
            && !context.comparisons.is_active(&(self.spec.id, segment))
        {
            self.start_comparison(context, segment, Some(self.log.get_version()));
        }
    }

    fn start_comparison(
        &self,
        context: &mut Context,
        segment: SegmentIndex,
        unconfirmed_version: Option<u64>,
    ) {
        let plan = self.plan_read(self.spec.segment_size.get_range(segment));
        let active = ActiveComparison {
            resumption_count: context.store.resumption_count,
            unconfirmed_version,
        };
        (context.comparisons).start_transfer((self.spec.id, segment), 0, active);
        let may_delegate = self.is_under_disk_pressure(context);
        (context.actions).push_back(Action::CompareSegment {
            plan,
            segment,
            may_delegate,
        });
    }

    /// Handles the result of a comparison, or this replica's own successful upload.
    pub(crate) fn finish_comparison(
        &mut self,
        context: &mut Context,
        segment: SegmentIndex,
        outcome: UploadOutcome,
    ) {
        let segment_size = self.spec.segment_size;
        let mut next_segment = segment_size.get_index(self.comparisons.matched_lsn);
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
        self.comparisons.matched_lsn = segment_size.get_range(next_segment).start;
        if !self.has_unmatched_segment() {
            (self.comparisons.pending).take_if(|pending| pending.matched_segments.is_empty());
            if self.catch_up.is_some() && self.acceptor.end_lsn < self.uploader.get_uploaded_lsn() {
                self.request_catch_up(context);
            }
        }
        self.log.release_extents(context, self.get_matched_lsn());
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
        let end_lsn = self
            .get_readable_lsn()
            .min(self.uploader.get_uploaded_lsn());
        let [first_segment, end_segment] =
            [self.comparisons.matched_lsn, end_lsn].map(|lsn| segment_size.get_index(lsn));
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
            || (context.comparisons).is_active(&(self.spec.id, pending.cursor))
        {
            pending.cursor = pending.cursor.next();
        }
        Some(pending.cursor)
            .filter(|segment| segment.0 < end_segment.0.min(first_segment.0 + max_count))
    }
}

fn may_compare(context: &Context) -> bool {
    !context.store.is_suspended && !context.is_draining
}
