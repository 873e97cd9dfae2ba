//! A replica's part in elections and commits.

use crate::protocol::{Candidacy, Elected, Refusal, ReplicaState, TermPromise, Vote};
use crate::{LogPosition, Lsn, Term, TermHistory};

/// The replica has promised a term that excludes the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StaleTerm {
    pub promised_term: Term,
    pub writer_promise: TermPromise,
}

impl From<StaleTerm> for Refusal {
    fn from(
        StaleTerm {
            promised_term,
            writer_promise,
        }: StaleTerm,
    ) -> Self {
        Self::StaleTerm {
            promised_term,
            writer_promise,
        }
    }
}

/// The consensus state of a replica, without the log's bytes.
///
/// Invariants: the bytes below `end_lsn` are a prefix of the log that `history` describes,
/// `commit_lsn <= end_lsn`, and `history.get_term() <= promise.term`. The caller
/// makes every change except that of `commit_lsn` durable before it replies.
///
/// A writer is open once a quorum follows it or all members have voted. Its term is then at most
/// the `opened_term` of some member of every quorum, or the `writer_promise` of every verified member.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Acceptor {
    pub promise: TermPromise,
    pub writer_promise: TermPromise,
    /// The highest opening that this replica or a peer has followed, at most `writer_promise.term`.
    pub opened_term: Term,
    pub history: TermHistory,
    pub commit_lsn: Lsn,
    /// Recovered from the log itself, so that an append writes no metadata.
    pub end_lsn: Lsn,
}

impl Acceptor {
    /// Creates the state of an empty log that begins at `start_lsn`.
    pub fn new(start_lsn: Lsn) -> Self {
        Self {
            promise: TermPromise::default(),
            writer_promise: TermPromise::default(),
            opened_term: Term(0),
            history: TermHistory::default(),
            commit_lsn: start_lsn,
            end_lsn: start_lsn,
        }
    }

    /// Returns the rank of the log.
    pub fn get_position(&self) -> LogPosition {
        self.history.get_position(self.end_lsn)
    }

    /// Promises the term of `vote` to its candidate. Repeating a granted vote succeeds.
    pub fn grant_vote(&mut self, vote: &Vote) -> Result<(), StaleTerm> {
        let promise = TermPromise {
            term: vote.term,
            writer: Some(vote.writer),
        };
        let is_superseded =
            matches!(vote.candidacy, Candidacy::Reopen(term) if term < self.writer_promise.term);
        self.require_term(
            !is_superseded && (vote.term > self.promise.term || promise == self.promise),
        )?;
        self.promise = promise;
        if vote.candidacy == Candidacy::Open {
            self.writer_promise = promise;
        }
        Ok(())
    }

    /// Follows an elected term, whether or not this replica voted for it.
    pub fn accept_election(&mut self, elected: &Elected) -> Result<(), StaleTerm> {
        let (term, writer) = (elected.history.get_term(), Some(elected.writer));
        self.require_term(term >= self.promise.term)?;
        self.adopt_history(&elected.history);
        self.promise = TermPromise { term, writer };
        let open_term = match elected.candidacy {
            Candidacy::Open => term,
            Candidacy::Reopen(open_term) => open_term,
            Candidacy::TailRecovery => return Ok(()),
        };
        self.opened_term = self.opened_term.max(open_term);
        if open_term >= self.writer_promise.term {
            self.writer_promise = TermPromise {
                term: open_term,
                writer,
            };
        }
        Ok(())
    }

    /// Checks that the writer of `term` may append and receive acknowledgements.
    pub fn check_append(&self, term: Term) -> Result<(), Refusal> {
        self.require_term(term >= self.promise.term)?;
        if term == self.history.get_term() && term > Term(0) {
            Ok(())
        } else {
            Err(Refusal::NotElected)
        }
    }

    /// Returns whether a verified replica may switch to the log of `donor`.
    pub fn accepts_donor(&self, donor: &ReplicaState) -> bool {
        donor.progress.is_verified && donor.history.get_term() >= self.history.get_term()
    }

    /// Switches to the log that `history` describes, and lowers `end_lsn` to the prefix that the
    /// two logs share.
    ///
    /// `history` may be below the promised term: the replica then holds a log that was really
    /// elected and acknowledges none of it, which cannot complete a commit.
    pub fn adopt_history(&mut self, history: &TermHistory) {
        if history.get_term() != self.history.get_term() {
            self.end_lsn = self
                .history
                .find_match_lsn(self.commit_lsn, self.end_lsn, history);
            self.history = history.clone();
            self.raise_promises(history.get_term(), TermPromise::default());
        }
    }

    /// Switches to the log of `donor`. This replica may have voted for the loser of that term, and
    /// must not refuse the winner's announcement as another writer's.
    pub fn follow_donor(&mut self, donor: &ReplicaState) {
        let term = donor.history.get_term();
        if term != self.history.get_term()
            && term == self.promise.term
            && self.promise != donor.promise
        {
            self.promise.writer = None;
        }
        self.adopt_history(&donor.history);
    }

    /// Takes over promises that this replica may have made and lost. It cannot know to whom it
    /// promised `term`, so it grants that term to nobody.
    pub fn raise_promises(&mut self, term: Term, writer_promise: TermPromise) {
        if term > self.promise.term {
            self.promise = TermPromise { term, writer: None };
        }
        if writer_promise.term > self.writer_promise.term {
            self.writer_promise = writer_promise;
        }
    }

    /// Takes over the promised term of `peer`, and the last opening that was followed. A mere vote
    /// is not copied: its opening may have failed, and would then fence a later writer.
    pub fn copy_promises(&mut self, peer: &ReplicaState) {
        let term = peer.opened_term;
        let writer = peer
            .writer_promise
            .writer
            .filter(|_| term == peer.writer_promise.term);
        self.raise_promises(peer.promise.term, TermPromise { term, writer });
        self.opened_term = self.opened_term.max(term);
    }

    /// Returns whether `writer_promise` rests on votes alone.
    pub fn has_unannounced_opening(&self) -> bool {
        self.writer_promise.term > self.opened_term
    }

    /// Lowers `writer_promise` if `peer` has not voted for that opening and no longer can. The
    /// opening then needs a quorum that follows it, which restores the promise.
    pub fn withdraw_writer_promise(&mut self, peer: &ReplicaState) {
        let term = self.opened_term.max(peer.writer_promise.term);
        if peer.progress.is_verified
            && (term.next()..=peer.promise.term).contains(&self.writer_promise.term)
            && peer.promise != self.writer_promise
        {
            let writer = peer
                .writer_promise
                .writer
                .filter(|_| term == peer.writer_promise.term);
            self.writer_promise = TermPromise { term, writer };
        }
    }

    /// Learns that `commit_lsn` was committed in `term` or earlier.
    ///
    /// An elected log contains everything committed in earlier terms. If this replica follows a
    /// lower term, its bytes at those LSNs may differ, and it learns nothing.
    pub fn advance_commit(&mut self, term: Term, commit_lsn: Lsn) {
        if term <= self.history.get_term() {
            let commit_lsn = self.history.limit_commit(term, commit_lsn);
            self.commit_lsn = self.commit_lsn.max(commit_lsn.min(self.end_lsn));
        }
    }

    /// Drops the terms of committed bytes, but keeps that of the byte before `history_lsn`. Pruning
    /// may be delayed arbitrarily: more entries only let more logs match.
    pub fn prune_history(&mut self, history_lsn: Lsn) {
        self.history.prune_entries(self.commit_lsn.min(history_lsn));
    }

    /// Returns whether the log, or the log that its term adopted, extends past `commit_lsn`.
    pub fn has_uncommitted_tail(&self) -> bool {
        self.end_lsn.max(self.history.get_adopted_lsn()) > self.commit_lsn
    }

    fn require_term(&self, is_current: bool) -> Result<(), StaleTerm> {
        if is_current {
            Ok(())
        } else {
            Err(StaleTerm {
                promised_term: self.promise.term,
                writer_promise: self.writer_promise,
            })
        }
    }
}
