//! Votes, elections and appends.

use bytes::Bytes;
use walbroker_core::protocol::{
    Append, Candidacy, Elected, Flushed, MAX_CHUNK_BYTES, Refusal, ReplyBody, RequestTag, Vote,
};
use walbroker_core::rules::check_term;
use walbroker_core::{Lsn, MAX_LSN, MembershipVersion, Term};

use super::chunks::ChunkQueue;
use crate::SessionId;
use crate::context::Context;
use crate::replica::Replica;

/// Each term that writes without announcing a commit adds an entry, and every state carries them all.
const MAX_HISTORY_LENGTH: usize = 256;

/// Appends that wait while the bytes before them are fetched from a peer. Without them, a replica
/// could trail a busy timeline indefinitely.
#[derive(Debug, Default)]
pub(crate) struct Gap {
    /// The end of the last append. Older chunks may have been dropped to bound memory.
    pub(crate) end_lsn: Lsn,
    /// The highest `commit_lsn` of these appends, which no replica may hold.
    pub(crate) commit_lsn: Lsn,
    term: Term,
    chunks: ChunkQueue,
}

impl Replica {
    pub(crate) fn handle_vote(
        &mut self,
        context: &mut Context,
        session: SessionId,
        vote: &Vote,
    ) -> Result<(), Refusal> {
        let is_recovery = vote.candidacy == Candidacy::TailRecovery;
        self.admit_writer(context, vote.membership_version, vote.term, is_recovery)?;
        if let Err(stale) = self.update_acceptor(context, |acceptor| acceptor.grant_vote(vote)) {
            // The states may show that the opening has failed, before the writer repeats its request.
            if matches!(vote.candidacy, Candidacy::Reopen(_))
                && self.acceptor.has_unannounced_opening()
            {
                context.request_peer_states(&self.spec);
            }
            return Err(stale.into());
        }
        self.record_election_activity(context, vote.candidacy);
        // The consumer's subscription then overlaps the election.
        context
            .watches
            .send_notices(&mut context.sessions, &self.spec);
        self.send_state(context, session, ReplyBody::Voted);
        Ok(())
    }

    pub(crate) fn handle_elected(
        &mut self,
        context: &mut Context,
        session: SessionId,
        elected: &Elected,
    ) -> Result<(), Refusal> {
        let term = elected.history.get_term();
        let is_recovery = elected.candidacy == Candidacy::TailRecovery;
        self.admit_writer(context, elected.membership_version, term, is_recovery)?;
        if term == Term(0) {
            return Err(Refusal::Malformed("the history is empty".to_owned()));
        }
        let promise = self.acceptor.promise;
        if (promise.term, self.acceptor.history.get_term()) == (term, term)
            && promise
                .writer
                .is_some_and(|writer| writer != elected.writer)
        {
            return Err(Refusal::Malformed(format!(
                "another writer has announced term {term}"
            )));
        }
        if let Candidacy::Reopen(open_term) = elected.candidacy
            && open_term > term
        {
            return Err(Refusal::Malformed(format!(
                "the writer claims to have opened at term {open_term}, above its term {term}"
            )));
        }
        if term >= self.acceptor.promise.term {
            self.check_committed_bytes(&elected.history)?;
        }
        self.update_acceptor(context, |acceptor| acceptor.accept_election(elected))?;
        // Either session may be one that the writer has abandoned. If the displaced one is in use,
        // this makes the writer announce the term on it again.
        if self.writer_session != Some(session) {
            self.refuse_writer(context, term, Refusal::NotElected);
        }
        (self.writer_session, self.elected_session) = (Some(session), Some(session));
        self.record_election_activity(context, elected.candidacy);
        let history = &self.acceptor.history;
        let adopted_lsn = history.get_adopted_lsn();
        self.learn_held_commit(history.get_term(), history.get_base_lsn());
        self.acknowledge_log(context);
        if self.acceptor.end_lsn < adopted_lsn {
            self.request_catch_up(context);
        }
        Ok(())
    }

    pub(crate) fn handle_append(
        &mut self,
        context: &mut Context,
        session: SessionId,
        append: Append,
    ) -> Result<(), Refusal> {
        self.check_append(context, session, &append)?;
        let is_resend = append.lsn < self.acceptor.end_lsn && !append.data.is_empty();
        if is_resend || self.held_appends.is_some() {
            return self.hold_append(context, session, append);
        }
        self.accept_append(context, session, append)
    }

    #[inline]
    pub(super) fn check_append(
        &self,
        context: &mut Context,
        session: SessionId,
        append: &Append,
    ) -> Result<(), Refusal> {
        let &Append {
            membership_version,
            term,
            lsn,
            commit_lsn,
            ref data,
        } = append;
        self.admit_writer(context, membership_version, term, data.is_empty())?;
        self.acceptor.check_append(term)?;
        if self.elected_session != Some(session) {
            return Err(Refusal::NotElected);
        }
        if data.len() > MAX_CHUNK_BYTES {
            return Err(Refusal::TooLarge {
                byte_count: data.len() as u64,
            });
        }
        let data_end_lsn = lsn + data.len() as u64;
        if commit_lsn > data_end_lsn || data_end_lsn > MAX_LSN {
            return Err(Refusal::Malformed(format!(
                "the append ends at LSN {data_end_lsn}: expected from commit_lsn {commit_lsn} to {MAX_LSN}"
            )));
        }
        let history = &self.acceptor.history;
        if history.as_slice().len() > MAX_HISTORY_LENGTH
            && commit_lsn < history.get_adopted_lsn()
            && !data.is_empty()
        {
            return Err(Refusal::Malformed(format!(
                "commit_lsn {commit_lsn} leaves more than {MAX_HISTORY_LENGTH} terms uncommitted"
            )));
        }
        Ok(())
    }

    /// `append` has passed [`Self::check_append`], and its overlap with the log has matched.
    #[inline]
    pub(super) fn accept_append(
        &mut self,
        context: &mut Context,
        session: SessionId,
        append: Append,
    ) -> Result<(), Refusal> {
        let Append {
            term,
            lsn,
            commit_lsn,
            data,
            ..
        } = append;
        let (end_lsn, data_end_lsn) = (self.acceptor.end_lsn, lsn + data.len() as u64);
        // Peers can supply only what is committed, adopted, or was sent to this replica before.
        if lsn > end_lsn && lsn > commit_lsn.max(self.get_announced_lsn()) {
            return Err(Refusal::LsnGap { lsn, end_lsn });
        }
        self.attach_writer(context, session);
        let mut result = Ok(());
        if data_end_lsn > end_lsn
            && let Err(refusal) = self.admit_bytes(context, session, lsn..data_end_lsn, commit_lsn)
        {
            result = Err(refusal);
        } else if lsn > end_lsn {
            self.buffer_append(context, lsn, commit_lsn, data);
        } else if !data.is_empty() {
            result = self.extend_log(context, lsn, data);
            self.close_gap(context);
            self.acknowledge_log(context);
        }
        self.learn_held_commit(term, commit_lsn);
        self.serve_committed(context);
        result
    }

    /// Returns the highest LSN that is observed, or that the current term's writer calls committed.
    pub(crate) fn get_announced_commit_lsn(&self) -> Lsn {
        self.gap.as_ref().map_or(self.observed_commit.lsn, |gap| {
            gap.commit_lsn.max(self.observed_commit.lsn)
        })
    }

    pub(super) fn get_highest_promised_term(&self) -> Term {
        self.acceptor.promise.term.max(self.peer_promised_term)
    }

    /// Returns the LSN that the log of the current history is known to reach.
    pub(crate) fn get_announced_lsn(&self) -> Lsn {
        self.acceptor
            .history
            .get_adopted_lsn()
            .max(self.gap.as_ref().map_or(Lsn(0), |gap| gap.end_lsn))
    }

    /// Acknowledges the whole log to the writer, or tells it of a higher term promised since.
    pub(super) fn acknowledge_log(&mut self, context: &mut Context) {
        let term = self.acceptor.history.get_term();
        if let Err(refusal) = self.acceptor.check_append(term) {
            self.refuse_writer(context, term, refusal);
        } else if let Some(session) = self.writer_session {
            let flushed = Flushed {
                membership_version: self.spec.membership.version,
                term,
                flush_lsn: self.acceptor.end_lsn,
            };
            self.log.acknowledge_when_durable(context, session, flushed);
        }
    }

    /// Appends the buffered chunks that the log has reached.
    pub(super) fn close_gap(&mut self, context: &mut Context) {
        let Some(mut gap) = self.gap.take() else {
            return;
        };
        while let Some((lsn, data)) = gap.chunks.pop_chunk(self.acceptor.end_lsn) {
            context
                .gap_bytes
                .release_units(self.spec.tenant, data.len() as u64);
            // A chunk that the disk budget refuses is fetched later.
            self.extend_log(context, lsn, data).ok();
        }
        self.learn_held_commit(gap.term, gap.commit_lsn);
        self.gap = Some(gap).filter(|gap| gap.end_lsn > self.acceptor.end_lsn);
    }

    /// Forgets the writer, whose term or membership version no longer applies.
    pub(crate) fn detach_writer(&mut self, context: &mut Context) {
        self.report_gap(context);
        self.refuse_held_appends(context, Refusal::NotElected);
        self.writer_session = None;
        let byte_count = self.gap.take().map_or(0, |gap| gap.chunks.get_byte_count());
        context
            .gap_bytes
            .release_units(self.spec.tenant, byte_count);
    }

    /// Refuses the appends behind the gap. The writer resends only after a refusal, and may be the
    /// only one that still has the missing bytes.
    pub(super) fn report_gap(&self, context: &mut Context) {
        if let Some(gap) = &self.gap {
            let (lsn, end_lsn) = (gap.end_lsn, self.acceptor.end_lsn);
            self.refuse_writer(context, gap.term, Refusal::LsnGap { lsn, end_lsn });
        }
    }

    fn refuse_writer(&self, context: &mut Context, term: Term, refusal: Refusal) {
        if let Some(session) = self.writer_session {
            context.send_refusal(session, self.spec.id, RequestTag::Write(term), refusal);
        }
    }

    pub(crate) fn admit_writer(
        &self,
        context: &mut Context,
        version: MembershipVersion,
        term: Term,
        is_recovery: bool,
    ) -> Result<(), Refusal> {
        context.check_membership(&self.spec.membership, version)?;
        self.require_verified()?;
        context.require_admission(&self.spec.membership)?;
        let result = check_term(self.get_highest_promised_term(), term, is_recovery);
        if matches!(result, Err(Refusal::Unavailable(_))) {
            context.request_peer_states(&self.spec);
        }
        result
    }

    fn attach_writer(&mut self, context: &Context, session: SessionId) {
        self.writer_session = Some(session);
        self.last_writer_time = context.now;
    }

    fn buffer_append(&mut self, context: &mut Context, lsn: Lsn, commit_lsn: Lsn, data: Bytes) {
        let is_new = self.gap.is_none();
        // A busy replica closes its gap only with this buffer, so those that wait for a fetch leave it half.
        let is_active = (self.catch_up.as_ref()).is_some_and(|catch_up| catch_up.is_active())
            || self.has_just_advanced(context);
        let limit_bytes = context.settings.transfer_bytes / if is_active { 1 } else { 2 };
        let gap = self.gap.get_or_insert_default();
        gap.term = self.acceptor.history.get_term();
        gap.end_lsn = gap.end_lsn.max(lsn + data.len() as u64);
        gap.commit_lsn = gap.commit_lsn.max(commit_lsn);
        let (usage, tenant) = (&mut context.gap_bytes, self.spec.tenant);
        usage.release_units(tenant, gap.chunks.get_byte_count());
        let max_bytes = usage.get_available_units(tenant, limit_bytes);
        if (1..=max_bytes).contains(&(data.len() as u64)) {
            // A slice would keep its whole receive buffer in memory for as long as the gap lasts.
            gap.chunks.push_chunk(lsn, Bytes::copy_from_slice(&data));
        }
        while gap.chunks.get_byte_count() > max_bytes && gap.chunks.pop_chunk(lsn).is_some() {}
        usage.add_units(tenant, gap.chunks.get_byte_count());
        if is_new {
            self.request_catch_up(context);
        }
    }
}
