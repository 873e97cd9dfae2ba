//! Winning a term, and choosing the log that it adopts.

use walbroker_core::protocol::{Candidacy, ReplicaState};
use walbroker_core::{Lsn, Term};

use super::{Phase, Replica, TimelineWriter, Unanimity};
use crate::writer::{Context, WriterError};

/// A voter can witness the commits of a later term, so one election whose best log is too short
/// does not prove a loss. The next election meets that term.
const MAX_SHORT_ELECTION_COUNT: u8 = 3;

impl TimelineWriter {
    pub(in crate::writer) fn start_election(&mut self, context: &mut Context, known_term: Term) {
        self.term = self.term.max(known_term).next();
        self.phase = Phase::Electing {
            start_time: context.now,
            best_vote: None,
            writer_term: Term(0),
            witnessed_lsn: self.commit_lsn,
        };
        self.unanimity = Unanimity::NoVote;
        self.reset_replicas(context);
    }

    pub(super) fn restart_election(
        &mut self,
        context: &mut Context,
        known_term: Term,
    ) -> Result<(), WriterError> {
        self.check_reelection(known_term)?;
        self.start_election(context, known_term);
        Ok(())
    }

    pub(super) fn open_if_unanimous(&mut self, context: &mut Context) {
        if !self.is_open
            && self.permits_fast_path()
            && matches!(self.phase, Phase::Leading { .. })
            && let Some(position) = self.unanimity.find_position(&self.membership)
        {
            self.finish_opening(context, position.end_lsn);
        }
    }

    pub(super) fn handle_vote(
        &mut self,
        context: &mut Context,
        index: usize,
        vote: Box<ReplicaState>,
    ) -> Result<(), WriterError> {
        self.replicas[index].has_voted = true;
        let has_quorum = self.get_quorum_value(|replica| replica.has_voted);
        let Phase::Electing {
            start_time,
            best_vote,
            writer_term,
            witnessed_lsn,
        } = &mut self.phase
        else {
            return Ok(());
        };
        self.replicas[index].refusal = None;
        *witnessed_lsn = vote.witnessed_lsn.max(*witnessed_lsn);
        *writer_term = vote.writer_promise.term.max(*writer_term);
        let best = match best_vote {
            Some(best) if best.get_position() >= vote.get_position() => best,
            _ => best_vote.insert(vote),
        };
        if !has_quorum {
            return Ok(());
        }
        self.contention.record_votes(context.now - *start_time);
        let (end_lsn, witnessed_lsn) = (best.progress.flush_lsn, *witnessed_lsn);
        if end_lsn < witnessed_lsn {
            // The voters may have witnessed the log of the slowest member.
            let mut members = self.membership.iter_nodes().zip(&self.replicas);
            if members.any(|(node, replica)| {
                context.links.is_open(node) && !replica.has_voted && replica.refusal.is_none()
            }) {
                self.set_timer(context, context.settings.max_retry_delay);
                return Ok(());
            }
            // The missing bytes are those of a successor, which only the refusing replica follows.
            if let Some(term) = self.replicas.iter().find_map(Replica::find_fencing_term) {
                return Err(WriterError::Fenced { term });
            }
            self.short_election_count += 1;
            if self.short_election_count == MAX_SHORT_ELECTION_COUNT {
                return Err(WriterError::LogLost {
                    end_lsn,
                    witnessed_lsn,
                });
            }
            self.phase = Phase::Abandoned;
            self.set_timer(context, context.settings.min_retry_delay);
            return Ok(());
        }
        self.short_election_count = 0;
        // A gateway's client can resume this writer's term, which fences nobody. Continuing after its
        // bytes would acknowledge them in place of the buffered ones.
        if self.is_open && end_lsn > self.commit_lsn {
            let term = best.history.get_position(Lsn(end_lsn.0 - 1)).last_log_term;
            if !self.led_terms.contains(&term) {
                return Err(WriterError::Fenced { term });
            }
        }
        if let Some(delegation) = self.delegation {
            if let Some(term) = delegation.find_term_to_exceed(self.term) {
                return self.restart_election(context, term);
            }
            self.candidacy = delegation.get_elected_candidacy(self.term, *writer_term)?;
        } else if let Candidacy::Reopen(open_term) = &mut self.candidacy {
            // No opening can win a lower term any more, so the promises to such openings are void.
            *open_term = self.term;
        }
        self.led_terms.push(self.term);
        let mut timeout = context.settings.adoption_timeout;
        if self.candidacy == Candidacy::TailRecovery {
            // The announcement and the copy of the tail each take as long as the votes.
            timeout += self.contention.get_vote_duration() * 2;
        }
        let history = best.history.start_term(self.term, end_lsn);
        self.phase = Phase::Leading {
            history,
            adoption_deadline: Some(context.now + timeout),
        };
        self.set_timer(context, timeout);
        self.reset_replicas(context);
        Ok(())
    }
}
