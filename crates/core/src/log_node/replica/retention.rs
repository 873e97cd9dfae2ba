//! Discarding a prefix of the log, by trimming it or by replacing it with an offloaded extent.

use std::ops::Range;

use super::Replica;
use crate::Lsn;
use crate::log_node::Event;
use crate::log_node::context::Context;
use crate::log_node::metadata::TailExtent;
use crate::log_node::tail_table::TailState;
use crate::rules::compute_trim_lsn;

impl Replica {
    /// Returns the checkpointed bytes of the incomplete segment, if no earlier segment is retained.
    pub(in crate::log_node) fn get_offloadable_range(&self) -> Option<Range<Lsn>> {
        let readable_lsn = self.get_readable_lsn();
        let is_incomplete = self.spec.segment_size.round_down(readable_lsn)
            == self.uploader.get_uploaded_lsn()
            && self.log.get_start_lsn() >= self.uploader.get_uploaded_lsn();
        Some(self.log.get_start_lsn()..self.get_released_lsn().min(readable_lsn))
            .filter(|range| is_incomplete && self.alarm.is_none() && !range.is_empty())
    }

    /// Frees the bytes that a tail object now holds, unless they were trimmed in the meantime.
    pub(in crate::log_node) fn add_extent(&mut self, context: &mut Context, extent: TailExtent) {
        let lsn = extent.range.end;
        if extent.range.start == self.log.get_start_lsn()
            && lsn > self.uploader.get_uploaded_lsn()
            && lsn <= self.acceptor.commit_lsn
        {
            self.log.add_extent(context, extent);
        }
    }

    pub(in crate::log_node) fn get_extents(&self) -> &[TailExtent] {
        self.log.get_extents()
    }

    /// Returns whether an extent is in an object that has `state`.
    pub(in crate::log_node) fn has_tail(&self, context: &Context, state: TailState) -> bool {
        let mut extents = self.get_extents().iter();
        extents.any(|extent| context.tails.get_state(context.now, extent.tail) == state)
    }

    pub(in crate::log_node) fn relocate_extent(&mut self, context: &mut Context, copy: TailExtent) {
        self.log.relocate_extent(context, copy);
    }

    /// Returns the LSN below which the replica relies on the uploaded segments.
    pub(super) fn get_trimmed_lsn(&self) -> Lsn {
        self.spec.segment_size.round_down(self.log.get_start_lsn())
    }

    pub(super) fn get_released_lsn(&self) -> Lsn {
        self.spec
            .get_released_lsn(self.page_durable_lsn, self.acceptor.commit_lsn)
    }

    pub(super) fn get_trimmable_lsn(&self) -> Lsn {
        compute_trim_lsn(
            self.spec.segment_size,
            self.get_released_lsn(),
            self.uploader.get_uploaded_lsn(),
            self.acceptor.commit_lsn,
        )
    }

    pub(in crate::log_node) fn trim_log(&mut self, context: &mut Context) {
        let lsn = self.get_trimmable_lsn();
        if lsn > self.log.get_start_lsn() && self.alarm.is_none() && !context.store.is_suspended {
            self.log.discard_prefix(context, lsn);
            self.log.record_when_durable(
                context,
                Event::Trimmed {
                    timeline: self.spec.id,
                    lsn,
                },
            );
        }
    }

    /// Replaces the log by an empty one at `lsn`, below which everything is committed and uploaded.
    pub(super) fn reset_log(&mut self, context: &mut Context, lsn: Lsn) {
        self.log.discard_all(context, lsn);
        (self.acceptor.commit_lsn, self.acceptor.end_lsn) = (lsn, lsn);
    }
}
