//! Discarding a prefix of the log, by trimming it or by replacing it with an offloaded extent.

use std::ops::Range;

use super::Replica;
use crate::Lsn;
use crate::log_node::Event;
use crate::log_node::context::Context;
use crate::log_node::metadata::TailExtent;
use crate::rules::compute_trim_lsn;
use crate::storage::WriteOperation;

impl Replica {
    /// Returns the checkpointed bytes of the incomplete segment, if no earlier segment is retained.
    pub(in crate::log_node) fn get_offloadable_range(&self) -> Option<Range<Lsn>> {
        let readable_lsn = self.get_readable_lsn();
        let is_incomplete = self.spec.segment_size.round_down(readable_lsn) == self.uploaded_lsn
            && self.start_lsn >= self.uploaded_lsn;
        Some(self.start_lsn..self.get_released_lsn().min(readable_lsn))
            .filter(|range| is_incomplete && self.alarm.is_none() && !range.is_empty())
    }

    /// Frees the bytes that a tail object now holds, unless they were trimmed in the meantime.
    pub(in crate::log_node) fn add_extent(&mut self, context: &mut Context, extent: TailExtent) {
        let (timeline, lsn) = (self.spec.id, extent.range.end);
        if extent.range.start != self.start_lsn
            || lsn <= self.uploaded_lsn
            || lsn > self.acceptor.commit_lsn
        {
            return;
        }
        context.tails.add_extent(&extent);
        self.extents.push(extent);
        self.discard_prefix(context, lsn);
        self.record_when_durable(context, Event::Offloaded { timeline, lsn });
    }

    pub(in crate::log_node) fn get_extents(&self) -> &[TailExtent] {
        &self.extents
    }

    /// Replaces the extent that has the range of `copy`, unless it was released in the meantime.
    pub(in crate::log_node) fn relocate_extent(&mut self, context: &mut Context, copy: TailExtent) {
        let (timeline, lsn) = (self.spec.id, copy.range.end);
        let Some(extent) = self
            .extents
            .iter_mut()
            .find(|extent| extent.range == copy.range)
        else {
            return;
        };
        context.tails.add_extent(&copy);
        let original = std::mem::replace(extent, copy);
        self.save_metadata(context);
        context.release_extent(&original);
        self.record_when_durable(context, Event::ExtentRelocated { timeline, lsn });
    }

    /// Returns the LSN below which the replica relies on the uploaded segments.
    pub(super) fn get_trimmed_lsn(&self) -> Lsn {
        self.spec.segment_size.round_down(self.start_lsn)
    }

    pub(super) fn get_released_lsn(&self) -> Lsn {
        self.spec
            .get_released_lsn(self.page_durable_lsn, self.acceptor.commit_lsn)
    }

    pub(super) fn get_trimmable_lsn(&self) -> Lsn {
        compute_trim_lsn(
            self.spec.segment_size,
            self.get_released_lsn(),
            self.uploaded_lsn,
            self.acceptor.commit_lsn,
        )
    }

    pub(super) fn trim_log(&mut self, context: &mut Context) {
        let lsn = self.get_trimmable_lsn();
        if lsn > self.start_lsn && self.alarm.is_none() {
            self.discard_prefix(context, lsn);
            self.record_when_durable(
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
        self.queue_write(
            context,
            WriteOperation::Reset {
                timeline: self.spec.id,
                lsn,
            },
        );
        self.release_extents(context, Lsn(u64::MAX));
        self.invalidate_suffix(lsn);
        (
            self.start_lsn,
            self.acceptor.commit_lsn,
            self.acceptor.end_lsn,
        ) = (lsn, lsn, lsn);
        self.save_metadata(context);
    }

    /// Drops the extents that end at or below `lsn`.
    pub(super) fn release_extents(&mut self, context: &mut Context, lsn: Lsn) {
        let count = self
            .extents
            .partition_point(|extent| extent.range.end <= lsn);
        if count > 0 {
            self.save_metadata(context);
            self.extents
                .drain(..count)
                .for_each(|extent| context.release_extent(&extent));
            self.extents.shrink_to_fit();
        }
    }

    fn discard_prefix(&mut self, context: &mut Context, lsn: Lsn) {
        self.queue_write(
            context,
            WriteOperation::Trim {
                timeline: self.spec.id,
                lsn,
            },
        );
        self.start_lsn = lsn;
        self.save_metadata(context);
    }
}
