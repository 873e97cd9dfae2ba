//! Discarding a prefix of the log, by trimming it or by leaving it to partial segments.

use std::ops::Range;

use walbroker_core::protocol::TermPromise;
use walbroker_core::rules::compute_trim_lsn;
use walbroker_core::{Lsn, TermHistory, TermStart};

use super::holds::compute_kept_lsn;
use crate::Event;
use crate::context::Context;
use crate::replica::Replica;

impl Replica {
    /// Returns the committed bytes of the incomplete segment: all if `is_early`, and otherwise those
    /// that could be freed now.
    pub(crate) fn get_offloadable_range(
        &self,
        context: &Context,
        is_early: bool,
    ) -> Option<Range<Lsn>> {
        let readable_lsn = self.get_readable_lsn();
        let segment_lsn = self.spec.segment_size.round_down(readable_lsn);
        let kept = self.log.get_kept_prefix();
        let end_lsn = kept.map_or(readable_lsn, |kept| kept.range.end.min(readable_lsn));
        let range = self.get_disk_start_lsn().max(segment_lsn)..end_lsn;
        if kept.is_some() && range.is_empty() {
            return None;
        }
        let end_lsn = self.find_replaceable_lsn(context, &range)?;
        Some(if is_early {
            range
        } else {
            range.start..end_lsn
        })
    }

    /// Returns the end of the prefix of `range` that partial segments can replace now: the checkpointed
    /// bytes at the start of the disk's log. Returns `None` if they can never replace any.
    pub(super) fn find_replaceable_lsn(
        &self,
        context: &Context,
        range: &Range<Lsn>,
    ) -> Option<Lsn> {
        let start_lsn = self.get_disk_start_lsn();
        let segment_lsn = self.spec.segment_size.round_down(range.start);
        // The peers have freed a kept prefix, so its consumer has released it.
        let kept = self.log.get_kept_prefix();
        let released_lsn = kept.map_or(self.get_released_lsn(), |kept| kept.range.end);
        let is_needed = range.start == start_lsn.max(segment_lsn)
            && segment_lsn >= self.get_store_compared_lsn()
            && range.end <= self.acceptor.commit_lsn
            && self.alarm.is_none();
        is_needed.then(|| {
            if range.start == start_lsn && !context.store.is_suspended {
                released_lsn.min(range.end).max(range.start)
            } else {
                range.start
            }
        })
    }

    /// Frees the bytes below `lsn`, which [`Self::find_replaceable_lsn`] has allowed.
    pub(super) fn offload_prefix(&mut self, context: &mut Context, lsn: Lsn) {
        let timeline = self.spec.id;
        self.log.offload_prefix(context, lsn);
        self.archive.trim_time = context.now;
        self.log
            .record_when_durable(context, Event::Offloaded { timeline, lsn });
    }

    /// Returns the LSN below which the replica relies on the uploaded segments.
    pub(crate) fn get_trimmed_lsn(&self) -> Lsn {
        self.spec.segment_size.round_down(self.log.get_start_lsn())
    }

    pub(crate) fn get_released_lsn(&self) -> Lsn {
        self.spec
            .get_released_lsn(self.page_durable_lsn, self.acceptor.commit_lsn)
    }

    pub(crate) fn get_trimmable_lsn(&self) -> Lsn {
        compute_trim_lsn(
            self.spec.segment_size,
            self.get_released_lsn().max(self.relayed_trim_lsn),
            self.get_store_compared_lsn(),
            self.acceptor.commit_lsn,
        )
    }

    pub(crate) fn trim_log(&mut self, context: &mut Context) {
        self.trim_kept_prefix(context);
        self.queue_comparison(context);
        self.schedule_sweep(context);
        self.track_unreleased_segment(context);
        let trimmable_lsn = self.get_trimmable_lsn();
        let (usage, retention_bytes) = (
            context.disk_usage,
            context.settings.timeline_retention_bytes,
        );
        let (size, end_lsn) = (self.spec.segment_size, self.acceptor.end_lsn);
        let lsn = context
            .holds
            .limit_trim_lsn(self.spec.id, trimmable_lsn, |held_lsn| {
                compute_kept_lsn(size, held_lsn, end_lsn, usage, retention_bytes)
            });
        if self.may_trim(context, lsn) {
            self.trim_prefix(context, lsn);
        }
        self.is_trim_held = lsn < trimmable_lsn && lsn <= self.log.get_start_lsn();
    }

    /// Returns the end of the checkpointed prefix of a matched segment, if the disk still holds it.
    pub(super) fn find_stored_prefix_lsn(&self, context: &Context) -> Option<Lsn> {
        let lsn = self
            .get_released_lsn()
            .min(self.get_store_compared_lsn())
            .min(self.get_readable_lsn());
        self.may_trim(context, lsn).then_some(lsn)
    }

    /// Frees the bytes below `lsn`, which [`Self::find_stored_prefix_lsn`] has returned.
    pub(super) fn discard_stored_prefix(&mut self, context: &mut Context, lsn: Lsn) {
        let timeline = self.spec.id;
        self.discard_prefix(context, lsn);
        self.log
            .record_when_durable(context, Event::Offloaded { timeline, lsn });
    }

    /// Returns whether the disk has a segment that only a hold keeps from being trimmed.
    pub(crate) fn has_held_segment(&self, context: &Context) -> bool {
        self.is_trim_held && self.may_trim(context, self.get_trimmable_lsn())
    }

    /// Trims the segments for which [`Self::has_held_segment`] is true. The store has them.
    pub(crate) fn trim_past_holds(&mut self, context: &mut Context) {
        self.trim_prefix(context, self.get_trimmable_lsn());
    }

    fn may_trim(&self, context: &Context, lsn: Lsn) -> bool {
        lsn > self.log.get_start_lsn() && self.may_free_bytes(context)
    }

    pub(super) fn may_free_bytes(&self, context: &Context) -> bool {
        self.alarm.is_none() && !context.store.is_suspended
    }

    fn discard_prefix(&mut self, context: &mut Context, lsn: Lsn) {
        self.log.discard_prefix(context, lsn);
        self.archive.trim_time = context.now;
        self.schedule_trim_announcement(context);
    }

    pub(super) fn trim_prefix(&mut self, context: &mut Context, lsn: Lsn) {
        self.discard_prefix(context, lsn);
        self.log.record_when_durable(
            context,
            Event::Trimmed {
                timeline: self.spec.id,
                lsn,
            },
        );
    }

    /// Continues a stopped timeline at `start`, below which the store holds its whole log. The new term
    /// fences the earlier writers, and consumers accept no term below one that they have seen.
    pub(crate) fn resume_from_store(&mut self, context: &mut Context, start: TermStart) {
        let TermStart { term, lsn } = start;
        let end_lsn = self.acceptor.end_lsn;
        let is_empty = end_lsn == lsn && lsn == self.spec.start_lsn;
        if !self.is_verified() && (end_lsn < lsn || is_empty) {
            self.update_acceptor(context, |acceptor| {
                if term > acceptor.promise.term && !term.is_sealed() {
                    acceptor.raise_promises(term, TermPromise { term, writer: None });
                    acceptor.opened_term = term;
                    acceptor.history = TermHistory::default().start_term(term, lsn);
                }
            });
            self.reset_log(context, lsn);
            self.learn_uploaded(context, self.spec.segment_size.round_down(lsn));
        }
        self.reset_observed_commit(context, lsn);
    }

    /// Replaces the log by an empty one at `lsn`, below which everything is committed and in the store.
    pub(crate) fn reset_log(&mut self, context: &mut Context, lsn: Lsn) {
        self.log.discard_all(context, self.spec.segment_size, lsn);
        self.archive.archived_lsn = lsn;
        (self.acceptor.commit_lsn, self.acceptor.end_lsn) = (lsn, lsn);
        self.restart_comparisons(context);
    }
}
