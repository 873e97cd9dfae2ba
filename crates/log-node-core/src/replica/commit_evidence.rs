//! Which commits are more than a faulty writer's word.
//!
//! A replica witnesses its writer's announcement at once, and beside a member of version 0.4.0 also
//! commits it. Until a second node shares that belief, a later election can refute it.

use serde::{Deserialize, Serialize};
use walbroker_core::progress::Progress;
use walbroker_core::protocol::{Alarm, Refusal};
use walbroker_core::{Lsn, NodeId, Term, TermHistory};

use super::Replica;
use crate::context::Context;

/// Limits the committed terms that a history keeps for offloaded bytes. Every state carries them.
const MAX_KEPT_TERM_COUNT: usize = 16;

/// The grounds of a replica's witnessed LSN.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CommitEvidence {
    /// Two peers have reported this commit, or a page server has applied it.
    proven_lsn: Lsn,
    /// The highest commit that a peer has reported, with that peer and its term.
    reported_lsn: Lsn,
    reported_term: Term,
    reporter: NodeId,
}

impl CommitEvidence {
    pub(super) fn new(proven_lsn: Lsn) -> Self {
        Self {
            proven_lsn,
            ..Self::default()
        }
    }

    pub(super) fn record_proof(&mut self, lsn: Lsn) {
        self.proven_lsn = self.proven_lsn.max(lsn);
    }

    pub(super) fn discard_above(&mut self, lsn: Lsn) {
        self.proven_lsn = self.proven_lsn.min(lsn);
        self.reported_lsn = self.reported_lsn.min(lsn);
    }

    fn record_report(&mut self, peer: NodeId, term: Term, lsn: Lsn) {
        if peer != self.reporter && term == self.reported_term {
            self.record_proof(lsn.min(self.reported_lsn));
        }
        if lsn > self.reported_lsn || term > self.reported_term {
            (self.reporter, self.reported_term, self.reported_lsn) = (peer, term, lsn);
        }
    }
}

impl Replica {
    pub(super) fn learn_reported_commit(
        &mut self,
        context: &Context,
        peer: NodeId,
        progress: &Progress,
    ) {
        let (term, history) = (progress.term, &self.acceptor.history);
        let commit_lsn = history.limit_commit(term, progress.commit_lsn);
        self.learn_commit(term, commit_lsn);
        if peer == context.node {
            return;
        }
        self.evidence.record_report(peer, term, commit_lsn);
        if term == self.acceptor.history.get_term() {
            let history_lsn = self.find_history_lsn();
            self.acceptor
                .confirm_commit_with_history(commit_lsn, history_lsn);
        }
    }

    /// Returns the LSN from which the history is kept. Without a common term, a peer that holds the
    /// offloaded bytes would have to fetch them again, which needs the store.
    fn find_history_lsn(&self) -> Lsn {
        let start_lsn = self.log.get_start_lsn();
        match start_lsn > self.get_trimmed_lsn() {
            true => (self
                .acceptor
                .history
                .as_slice()
                .iter()
                .nth_back(MAX_KEPT_TERM_COUNT - 1))
            .map_or(start_lsn, |entry| start_lsn.max(entry.lsn + 1)),
            false => Lsn(u64::MAX),
        }
    }

    /// Returns the part of the witnessed LSN that no election may drop. Verified voters hold every
    /// real commit, so they overrule what a single replica calls committed.
    pub(super) fn get_proven_lsn(&self) -> Lsn {
        (self.evidence.proven_lsn)
            .max(self.acceptor.confirmed_lsn)
            .max(self.uploader.get_uploaded_lsn())
            .min(self.witnessed.lsn)
    }

    /// Learns that the log lacks committed bytes up to `lsn`, which a removed node holds.
    pub(crate) fn record_loss(&mut self, context: &mut Context, lsn: Lsn) {
        self.record_missing_commit(context, lsn);
        self.raise_alarm(context, Alarm::LogLost);
    }

    /// Stores that `lsn`, which is beyond this log, is committed.
    pub(super) fn record_missing_commit(&mut self, context: &mut Context, lsn: Lsn) {
        self.witnessed.lsn = self.witnessed.lsn.max(lsn);
        self.overdue.lsn = self.witnessed.lsn;
        self.evidence.record_proof(lsn);
        self.log.save_metadata(context);
    }

    /// Forgets the claims above the log that a newly followed term has adopted.
    pub(super) fn discard_refuted_claims(&mut self, context: &mut Context) {
        let (history, evidence) = (&self.acceptor.history, &mut self.evidence);
        evidence.reported_lsn = history.limit_commit(evidence.reported_term, evidence.reported_lsn);
        let lsn = (evidence.reported_lsn)
            .max(history.get_adopted_lsn())
            .max(self.get_proven_lsn());
        if lsn < self.witnessed.lsn {
            (self.witnessed.lsn, self.overdue.lsn) = (lsn, self.overdue.lsn.min(lsn));
            self.restart_reconciliation(context);
        }
    }

    /// Refuses a log that lacks confirmed bytes, of which this replica may have the last copy.
    pub(super) fn check_confirmed_bytes(
        &mut self,
        context: &mut Context,
        history: &TermHistory,
    ) -> Result<(), Refusal> {
        let confirmed_lsn = self.acceptor.confirmed_lsn;
        if !self
            .acceptor
            .history
            .is_contradicted(confirmed_lsn, history)
            || history.get_term() <= self.acceptor.history.get_term()
        {
            return Ok(());
        }
        self.raise_alarm(context, Alarm::LogLost);
        Err(Refusal::Unavailable(format!(
            "term {} has replaced bytes that were committed up to LSN {confirmed_lsn}",
            history.get_term()
        )))
    }
}
