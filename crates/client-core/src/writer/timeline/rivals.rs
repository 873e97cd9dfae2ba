//! What a writer does when a replica has promised a higher term.

use std::time::Duration;

use walbroker_core::protocol::{Candidacy, Refusal, TermPromise};
use walbroker_core::{Backoff, Term};

use super::{Phase, Replica, TimelineWriter};
use crate::writer::{Context, WriterError, WriterSettings};

/// A rival needs a sync each for its votes, its announcement and its first append.
const SYNCS_PER_OPENING: u32 = 3;
/// Slower votes have probably waited for the end of an outage.
const MAX_VOTE_DURATION: Duration = Duration::from_secs(1);

/// Paces the elections of a candidate that rivals keep outbidding. A vote is answered after a sync
/// and a refusal at once, so without a delay each would supersede the other's votes indefinitely.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Contention {
    defeat_count: u16,
    /// How long the last quorum of votes took.
    vote_millis: u16,
}

impl Contention {
    pub(super) fn record_votes(&mut self, duration: Duration) {
        self.vote_millis = duration.as_millis().try_into().unwrap_or(u16::MAX);
    }

    pub(super) fn get_vote_duration(&self) -> Duration {
        Duration::from_millis(self.vote_millis.into()).min(MAX_VOTE_DURATION)
    }

    /// Returns the delay before the next election, with `hash` as its jitter. The first election, and
    /// each one after a delay, may only have learned the current term, and is repeated at once.
    fn record_defeat(&mut self, settings: &WriterSettings, hash: u64) -> Option<Duration> {
        self.defeat_count = self.defeat_count.wrapping_add(1);
        self.defeat_count.is_multiple_of(2).then(|| {
            let vote_duration = self.get_vote_duration();
            let max_jitter = Backoff::new(settings.min_retry_delay, settings.max_retry_delay)
                .get_delay((self.defeat_count / 2).into())
                .max(vote_duration);
            vote_duration * SYNCS_PER_OPENING + max_jitter.mul_f64(hash as f64 / u64::MAX as f64)
        })
    }
}

impl Replica {
    /// Returns the promised term of a replica that has refused because of another opening or a seal.
    pub(super) fn find_fencing_term(&self) -> Option<Term> {
        match self.refusal.as_deref()? {
            Refusal::StaleTerm { promised_term, .. } => Some(*promised_term),
            _ => None,
        }
    }
}

impl TimelineWriter {
    pub(super) fn handle_stale_term(
        &mut self,
        context: &mut Context,
        index: usize,
        promised_term: Term,
        writer_promise: TermPromise,
    ) -> Result<(), WriterError> {
        // The replica has refused its vote, and accepts the winner's announcement.
        if promised_term <= self.term && matches!(self.phase, Phase::Leading { .. }) {
            return Ok(());
        }
        // The refusal answers a vote from before the waiver.
        if promised_term < self.term && self.is_waived(writer_promise.term) {
            return Ok(());
        }
        let error = match self.candidacy {
            Candidacy::TailRecovery if !self.is_sealer => {
                let term = promised_term;
                return Err(WriterError::Fenced { term });
            }
            Candidacy::Open | Candidacy::Reopen(_) if promised_term.is_sealed() => {
                WriterError::Sealed
            }
            Candidacy::Reopen(open_term) if writer_promise.term > open_term => {
                WriterError::Fenced {
                    term: writer_promise.term,
                }
            }
            _ => return self.repeat_election(context, promised_term),
        };
        // One promise may be left from an opening or a seal that failed. A winner has a quorum's.
        self.replicas[index].is_suspended = true;
        self.replicas[index].refusal = Some(Box::new(Refusal::StaleTerm {
            promised_term,
            writer_promise,
        }));
        if !self.get_quorum_value(|replica| replica.find_fencing_term().is_none())
            && (promised_term.is_sealed() || !self.continue_successor_check(context))
        {
            return Err(error);
        }
        self.set_timer(context, context.settings.max_retry_delay);
        Ok(())
    }

    /// Lets the other replicas decide whether a minority's promise to another opening fences this
    /// writer: they either vote for it, or show such a promise too. Returns whether it asks them.
    pub(super) fn resolve_fence(&mut self, context: &mut Context) -> Result<bool, WriterError> {
        let terms = self.replicas.iter().filter_map(Replica::find_fencing_term);
        let Some(promised_term) = terms.max() else {
            return Ok(false);
        };
        if self.poll_states(context) {
            return Ok(true);
        }
        if matches!(self.phase, Phase::Electing { .. })
            && !self.get_quorum_value(|replica| replica.has_voted)
        {
            self.waive_promises();
            // A higher term for each retry would keep interrupting a successor.
            for node in self.membership.iter_nodes() {
                self.synchronize_replica(context, node);
            }
            self.set_timer(context, context.settings.max_retry_delay);
        } else if promised_term.is_sealed() {
            return Ok(false);
        } else {
            self.restart_election(context, promised_term)?;
        }
        Ok(true)
    }

    fn repeat_election(
        &mut self,
        context: &mut Context,
        promised_term: Term,
    ) -> Result<(), WriterError> {
        self.short_election_count = 0;
        if matches!(self.phase, Phase::Abandoned) {
            self.term = self.term.max(promised_term);
            return Ok(());
        }
        let key = [self.writer.0, self.term.0].map(u64::to_le_bytes);
        let hash = xxhash_rust::xxh3::xxh3_64(key.as_flattened());
        // An open writer has no lasting rival: an opening fences it, and tail recovery gives up.
        let delay =
            (self.contention.record_defeat(&context.settings, hash)).filter(|_| !self.is_open);
        let Some(delay) = delay else {
            return self.restart_election(context, promised_term);
        };
        self.term = self.term.max(promised_term);
        (self.phase, self.timer_deadline) = (Phase::Abandoned, None);
        self.set_timer(context, delay);
        Ok(())
    }
}
