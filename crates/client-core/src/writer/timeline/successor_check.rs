//! Looking for a successor before a quorum's promises to another opening fence the writer.
//!
//! A reconciliation can copy the promise of a failed opening to a second replica. A real successor
//! has had the votes of all members, or a quorum follows its term. One member's vote therefore
//! refutes the first, and the histories of a quorum of voters refute the second.

use walbroker_core::protocol::{Candidacy, Refusal, ReplicaState, RequestBody};
use walbroker_core::{Instant, Term};

use super::{Phase, TimelineWriter};
use crate::writer::{Context, WriterError};

/// In units of `max_retry_delay`: one for the polls, one for the vote, and two for a reconnection.
const TIMEOUT_FACTOR: u32 = 4;

/// A writer checks once. It could otherwise keep outbidding a slow opening that misses one member.
#[derive(Clone, Copy, Debug)]
pub(super) struct SuccessorCheck {
    start_time: Instant,
    waiver: Option<Waiver>,
}

/// In the election of `term`, the writer overrules the promises to openings up to `opening_term`.
#[derive(Clone, Copy, Debug)]
struct Waiver {
    term: Term,
    opening_term: Term,
    is_cancelled: bool,
}

impl TimelineWriter {
    /// Returns whether a member may still show that the promised opening has failed.
    pub(super) fn continue_successor_check(&mut self, context: &mut Context) -> bool {
        let replicas = &self.replicas[..self.membership.iter_nodes().count()];
        if replicas.iter().all(|it| it.find_fencing_term().is_some()) {
            return false;
        }
        let Some(check) = &self.successor_check else {
            let (start_time, waiver) = (context.now, None);
            self.successor_check = Some(Box::new(SuccessorCheck { start_time, waiver }));
            self.set_timer(context, context.settings.min_retry_delay);
            return true;
        };
        check.waiver.is_none()
            && context.now - check.start_time < context.settings.max_retry_delay * TIMEOUT_FACTOR
    }

    /// Returns whether the check only asks for states so far, which interrupts no successor.
    pub(super) fn poll_states(&mut self, context: &mut Context) -> bool {
        let age = (self.successor_check.as_ref()).map(|check| context.now - check.start_time);
        let Some(age) = age.filter(|&age| age < context.settings.max_retry_delay) else {
            return false;
        };
        for node in self.membership.iter_nodes() {
            (context.links).send_request(node, self.id, RequestBody::GetState);
        }
        self.set_timer(context, age.max(context.settings.min_retry_delay));
        true
    }

    /// Fails if the polled `state` or vote follows a later term, which may be the promised opening's.
    pub(in crate::writer) fn check_followed_term(
        &self,
        state: &ReplicaState,
    ) -> Result<(), WriterError> {
        let is_electing = matches!(self.phase, Phase::Electing { .. });
        let waiver = self.find_waiver().filter(|_| is_electing);
        if let Candidacy::Reopen(won_term) = self.candidacy
            && (state.history.get_term() > won_term || waiver.is_some_and(|it| it.is_cancelled))
            && let Some(term) = waiver
                .map(|it| it.opening_term)
                .or(self.find_opening_term())
        {
            return Err(WriterError::Fenced { term });
        }
        Ok(())
    }

    /// Returns the highest promised opening, if the members without such a promise form no quorum.
    fn find_opening_term(&self) -> Option<Term> {
        let terms =
            self.replicas
                .iter()
                .filter_map(|replica| match replica.refusal.as_deref()? {
                    Refusal::StaleTerm { writer_promise, .. } => Some(writer_promise.term),
                    _ => None,
                });
        (terms.max()).filter(|_| !self.get_quorum_value(|it| it.find_fencing_term().is_none()))
    }

    /// Overrules the refusing members' promises in this election, if another member has voted.
    pub(super) fn waive_promises(&mut self) {
        if let Some(opening_term) = self.find_opening_term().filter(|&term| term < self.term)
            && let Some(check) = &mut self.successor_check
            && check.waiver.is_none()
            && self.replicas.iter().any(|it| it.has_voted)
        {
            check.waiver = Some(Waiver {
                term: self.term,
                opening_term,
                is_cancelled: false,
            });
            self.replicas.iter_mut().for_each(|it| it.refusal = None);
        }
    }

    /// Returns whether the current election overrules a promise to the opening of `term`.
    pub(super) fn is_waived(&self, term: Term) -> bool {
        (self.find_waiver()).is_some_and(|waiver| term <= waiver.opening_term)
    }

    pub(super) fn get_vote_candidacy(&self) -> Candidacy {
        (self.find_waiver()).map_or(self.candidacy, |it| Candidacy::Reopen(it.opening_term))
    }

    /// Ends a waiver whose voter may have lost its disk or left the membership.
    pub(super) fn cancel_waiver(&mut self) {
        if let Some(waiver) = self
            .successor_check
            .as_mut()
            .and_then(|it| it.waiver.as_mut())
        {
            waiver.is_cancelled = true;
        }
    }

    fn find_waiver(&self) -> Option<Waiver> {
        (self.successor_check.as_ref()?.waiver).filter(|waiver| waiver.term == self.term)
    }
}
