//! Bytes that a peer has trimmed before this replica compared them with any peer's.
//!
//! A faulty writer may have sent this replica another content. It commits them, so that later bytes
//! need no store, but serves them only once their segments have matched the store. It stores them
//! only in place of a lost object that had the same digest.

use std::ops::Range;

use walbroker_core::Lsn;

use super::Replica;
use crate::context::Context;

impl Replica {
    /// Lets the bytes below `lsn`, which a peer has trimmed, commit without a comparison.
    pub(super) fn accept_trimmed_content(&mut self, context: &mut Context, lsn: Lsn) {
        let matched_lsn = self.quorum.matched_lsn;
        self.accept_content(lsn);
        if matched_lsn < self.quorum.matched_lsn {
            let start_lsn = (self.get_withheld_range()).map_or(matched_lsn, |range| range.start);
            self.withheld_range = Some(Box::new(start_lsn..self.quorum.matched_lsn));
            self.log.change_version(context);
        }
    }

    /// Relies on the store below `lsn`, which a peer has trimmed. The uncompared bytes there may
    /// differ from the log, and no fetch can replace them. The later ones may be acknowledged.
    pub(super) fn discard_diverged_prefix(&mut self, context: &mut Context, lsn: Lsn) {
        let commit_lsn = self.quorum.proven_lsn.max(self.acceptor.commit_lsn);
        if lsn <= self.log.get_flush_lsn().min(commit_lsn) {
            self.log.invalidate_cache(context);
            self.accept_content(lsn);
            self.raise_proven_lsn(lsn);
            self.trim_detached_segments(context, lsn);
            self.restart_comparisons(context);
        }
    }

    pub(super) fn has_withheld_bytes(&self, range: &Range<Lsn>) -> bool {
        (self.get_withheld_range())
            .is_some_and(|it| range.start.max(it.start) < range.end.min(it.end))
    }

    pub(super) fn get_withheld_range(&self) -> Option<Range<Lsn>> {
        let range = self.withheld_range.as_ref()?;
        Some(range.start.max(self.comparisons.matched_lsn)..range.end).filter(|it| !it.is_empty())
    }
}
