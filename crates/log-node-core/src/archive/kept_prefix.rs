//! A replica that must continue beyond its end keeps the bytes that it cannot find in the store.
//!
//! Its disk then has a gap. For replication, the log starts after that gap, as if it had been reset.
//! The prefix before it is freed like any other bytes: complete segments after their comparison, and
//! an incomplete one after its offload. A disk frees bytes in order, so nothing later goes before.
//! See `journal/kept-prefix.md`.

use walbroker_core::coverage::mark_branch;
use walbroker_core::storage::MAX_SKIPPED_BYTES;
use walbroker_core::{FormatLevel, Lsn};

use super::comparison::may_compare;
use crate::context::Context;
use crate::replica::Replica;

impl Replica {
    /// Makes the next [`Self::reset_log`] to `lsn` keep the committed bytes. Returns false if it cannot.
    pub(crate) fn keep_prefix(&mut self, context: &Context, lsn: Lsn) -> bool {
        let may_keep = context.format_level >= FormatLevel::TAGGED
            && self.log.get_kept_prefix().is_none()
            && self.log.get_extents().is_empty()
            && self.alarm.is_none()
            && self.can_reach_lsn(lsn);
        mark_branch("prefix_kept", may_keep);
        if may_keep {
            self.log.keep_prefix(self.acceptor.commit_lsn);
        }
        may_keep
    }

    /// Returns whether [`Self::reset_log`] may continue the log at `lsn`, which its peers have trimmed.
    /// Otherwise the remaining segments are compared, and the caller asks again.
    pub(crate) fn prepare_reset(&mut self, context: &mut Context, lsn: Lsn) -> bool {
        let (size, log) = (self.spec.segment_size, &self.log);
        // Only the gap grows.
        if log.get_kept_prefix().is_some()
            && self.can_reach_lsn(lsn)
            && size.round_down(self.acceptor.commit_lsn) <= log.get_start_lsn()
        {
            return true;
        }
        // A working store answers soon, and the disk then needs no gap.
        let is_store_failing = context.store.has_comparison_failed
            || self.has_comparison_failed()
            || !may_compare(context);
        self.prepare_discard(context) || (is_store_failing && self.keep_prefix(context, lsn))
    }

    /// Returns whether one gap can span all bytes from the start of the disk to `lsn`.
    fn can_reach_lsn(&self, lsn: Lsn) -> bool {
        lsn - self.get_disk_start_lsn() <= MAX_SKIPPED_BYTES
    }

    /// Returns the first byte on the disk.
    pub(super) fn get_disk_start_lsn(&self) -> Lsn {
        let kept = self.log.get_kept_prefix();
        kept.map_or(self.log.get_start_lsn(), |kept| kept.range.start)
    }

    /// Frees the segments of the kept prefix once all have matched.
    pub(super) fn trim_kept_prefix(&mut self, context: &mut Context) {
        let Some(end_lsn) = self.log.get_kept_prefix().map(|kept| kept.range.end) else {
            return;
        };
        let lsn = end_lsn.min(self.get_store_compared_lsn());
        let is_matched = lsn >= self.spec.segment_size.round_down(end_lsn);
        if is_matched && lsn > self.get_disk_start_lsn() && self.may_free_bytes(context) {
            self.log.trim_kept_prefix(context, lsn);
            self.skip_gap_comparisons();
        }
    }

    /// Offloads the kept prefix if only an incomplete segment is left of it.
    pub(crate) fn offload_kept_prefix(&self, context: &mut Context) {
        let size = self.spec.segment_size;
        if (self.log.get_kept_prefix())
            .is_some_and(|kept| kept.range.start >= size.round_down(kept.range.end))
        {
            context.archiver.request_offload(self.spec.id);
        }
    }
}
