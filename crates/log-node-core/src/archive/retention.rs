//! Discarding a prefix of the log, by trimming it or by replacing it with an offloaded extent.

use std::ops::Range;

use walbroker_core::Lsn;
use walbroker_core::rules::compute_trim_lsn;

use super::holds::compute_kept_lsn;
use super::tail_table::TailState;
use crate::Event;
use crate::context::Context;
use crate::lifecycle::metadata::TailExtent;
use crate::replica::Replica;

impl Replica {
    /// Returns the committed bytes of the incomplete segment: all if `is_early`, and otherwise those
    /// that an extent could replace now.
    pub(crate) fn get_offloadable_range(
        &self,
        context: &Context,
        is_early: bool,
    ) -> Option<Range<Lsn>> {
        let readable_lsn = self.get_readable_lsn();
        let segment_lsn = self.spec.segment_size.round_down(readable_lsn);
        let range = self.log.get_start_lsn().max(segment_lsn)..readable_lsn;
        let end_lsn = self.find_replaceable_lsn(context, &range)?;
        Some(if is_early {
            range
        } else {
            range.start..end_lsn
        })
        // A recovery of the bucket copies extents from any node's tail objects.
        .filter(|range| self.alarm.is_none() && !self.has_withheld_bytes(range))
    }

    /// Returns the end of the prefix of `range` that an extent can replace now: the checkpointed
    /// bytes at the start of the disk's log. Returns `None` if it can never replace any.
    pub(super) fn find_replaceable_lsn(
        &self,
        context: &Context,
        range: &Range<Lsn>,
    ) -> Option<Lsn> {
        let start_lsn = self.log.get_start_lsn();
        let segment_lsn = self.spec.segment_size.round_down(range.start);
        let is_needed = range.start == start_lsn.max(segment_lsn)
            && segment_lsn >= self.get_store_compared_lsn()
            && range.end <= self.acceptor.commit_lsn;
        is_needed.then(|| {
            if range.start == start_lsn && !context.store.is_suspended {
                self.get_released_lsn().min(range.end).max(range.start)
            } else {
                range.start
            }
        })
    }

    /// Frees the bytes of `extent`, which [`Self::find_replaceable_lsn`] has allowed.
    pub(crate) fn add_extent(&mut self, context: &mut Context, extent: TailExtent) {
        self.log.add_extent(context, extent);
    }

    pub(crate) fn get_extents(&self) -> &[TailExtent] {
        self.log.get_extents()
    }

    /// Returns whether an extent is in an object that has `state`.
    pub(crate) fn has_tail(&self, context: &Context, state: TailState) -> bool {
        // Reconciliation does not wait for an extent whose segment is uploaded.
        let mut extents = self.get_extents().iter().filter(|extent| {
            state != TailState::Suspect || extent.range.end > self.uploader.get_uploaded_lsn()
        });
        extents.any(|extent| context.tails.get_state(context.now, extent.tail) == state)
    }

    pub(crate) fn relocate_extent(&mut self, context: &mut Context, copy: TailExtent) {
        self.log.relocate_extent(context, copy);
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
            self.get_released_lsn(),
            self.get_store_compared_lsn(),
            self.acceptor.commit_lsn,
        )
    }

    pub(crate) fn trim_log(&mut self, context: &mut Context) {
        self.queue_comparison(context);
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
        self.log.discard_prefix(context, lsn);
        self.log
            .record_when_durable(context, Event::Offloaded { timeline, lsn });
    }

    fn may_trim(&self, context: &Context, lsn: Lsn) -> bool {
        lsn > self.log.get_start_lsn() && self.alarm.is_none() && !context.store.is_suspended
    }

    pub(super) fn trim_prefix(&mut self, context: &mut Context, lsn: Lsn) {
        self.log.discard_prefix(context, lsn);
        self.log.record_when_durable(
            context,
            Event::Trimmed {
                timeline: self.spec.id,
                lsn,
            },
        );
    }

    /// Replaces the log by an empty one at `lsn`, below which everything is committed and uploaded.
    pub(crate) fn reset_log(&mut self, context: &mut Context, lsn: Lsn) {
        self.log.discard_all(context, lsn);
        (self.acceptor.commit_lsn, self.acceptor.end_lsn) = (lsn, lsn);
        self.restart_comparisons(context);
    }
}
