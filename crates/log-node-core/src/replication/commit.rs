//! What a replica knows to be committed.
//!
//! `acceptor.commit_lsn` ends the committed bytes of this log, and never falls. `observed_commit.lsn` is the
//! highest commit known anywhere, so a best log that ends below it has lost data.

use std::time::Duration;

use walbroker_core::protocol::{Alarm, Refusal};
use walbroker_core::{Lsn, Term, TermHistory};

use crate::context::Context;
use crate::replica::Replica;

/// Limits the committed terms that a history keeps. Every state carries them.
const MAX_KEPT_TERM_COUNT: usize = 16;
/// An active replica writes its metadata this often, so that an append writes none.
const COMMIT_SAVE_DELAY: Duration = Duration::from_secs(5);

impl Replica {
    /// Learns that `term` was elected, and that `commit_lsn` was committed in it or earlier.
    pub(super) fn learn_commit(&mut self, term: Term, commit_lsn: Lsn) {
        let commit_lsn = self.acceptor.history.limit_commit(term, commit_lsn);
        self.observed_commit.term = self.observed_commit.term.max(term);
        self.observed_commit.lsn = self.observed_commit.lsn.max(commit_lsn);
        self.acceptor.advance_commit(term, commit_lsn);
        if self.acceptor.history.as_slice().len() > MAX_KEPT_TERM_COUNT {
            self.acceptor.prune_history(self.find_history_lsn());
        }
    }

    /// Learns a request's `commit_lsn` only as far as the log reaches. One invalid value would
    /// otherwise be stored as evidence of a loss, and stop the timeline.
    pub(super) fn learn_held_commit(&mut self, term: Term, commit_lsn: Lsn) {
        self.learn_commit(term, commit_lsn.min(self.acceptor.end_lsn));
    }

    /// Returns the LSN from which the history is kept, whatever this replica has trimmed. A peer that
    /// has missed a commit keeps its bytes only if it finds a common term, and they may be the last copy.
    fn find_history_lsn(&self) -> Lsn {
        let mut entries = self.acceptor.history.as_slice().iter();
        let oldest = entries.nth_back(MAX_KEPT_TERM_COUNT - 1);
        oldest.map_or(Lsn(0), |entry| entry.lsn + 1)
    }

    /// Stores `commit_lsn` at once if it covers another segment, and otherwise within
    /// [`COMMIT_SAVE_DELAY`]. After a crash, only the stored part is safe from truncation by a pruned history.
    pub(crate) fn save_commit(&mut self, context: &mut Context) {
        let commit_lsn = self.acceptor.commit_lsn;
        if commit_lsn <= self.saved_commit_lsn {
            return;
        }
        if self.spec.segment_size.round_down(commit_lsn) > self.saved_commit_lsn {
            self.saved_commit_lsn = commit_lsn;
            self.save_positions(context);
        } else if !std::mem::replace(&mut self.is_save_scheduled, true) {
            context
                .commit_saves
                .push_back((context.now + COMMIT_SAVE_DELAY, self.spec.id));
        }
    }

    pub(crate) fn run_scheduled_save(&mut self, context: &mut Context) {
        (self.saved_commit_lsn, self.is_save_scheduled) = (self.acceptor.commit_lsn, false);
        self.save_positions(context);
    }

    /// Learns that the log lacks committed bytes up to `lsn`, which a removed node holds.
    pub(crate) fn record_loss(&mut self, context: &mut Context, lsn: Lsn) {
        self.observed_commit.lsn = self.observed_commit.lsn.max(lsn);
        self.catch_up_target.lsn = self.observed_commit.lsn;
        self.log.save_metadata(context);
        self.raise_alarm(context, Alarm::LogLost);
    }

    /// Refuses a later log that lacks committed bytes, of which this replica may have the last copy.
    pub(super) fn check_committed_bytes(&self, history: &TermHistory) -> Result<(), Refusal> {
        let (own_history, commit_lsn) = (&self.acceptor.history, self.acceptor.commit_lsn);
        if history.get_term() > own_history.get_term()
            && own_history.is_contradicted(commit_lsn, history)
        {
            return Err(Refusal::Unavailable(format!(
                "term {} has replaced bytes that were committed up to LSN {commit_lsn}",
                history.get_term()
            )));
        }
        Ok(())
    }
}
