//! Holds an `Elected` back until the peers' states confirm it.

use std::time::Duration;

use walbroker_core::protocol::{
    Append, Candidacy, Elected, Refusal, ReplicaState, RequestBody, RequestTag, TermPromise, Vote,
};
use walbroker_core::rules::{confirm_election, find_followed_history, is_promised};
use walbroker_core::timeouts::CONFIRMATION_TIMEOUT;
use walbroker_core::{Instant, Membership, NodeId, Term};

use super::Replica;
use super::tail_recovery::estimate_election_writes;
use crate::SessionId;
use crate::context::Context;
use crate::record_cache::ENTRY_OVERHEAD_BYTES;

/// How long a confirmation by a quorum waits for an objection from a silent remaining member.
const LAST_ANSWER_TIMEOUT: Duration = Duration::from_millis(100);
/// The same for a member that responds, and may be holding its vote behind a rival's announcement.
const RESPONSIVE_ANSWER_TIMEOUT: Duration = Duration::from_millis(400);
/// The states that were requested with a vote serve an announcement that arrives within this time.
const EARLY_ANSWER_TIMEOUT: Duration = Duration::from_millis(500);
/// Further votes supersede the announcement at once.
const MAX_RIVAL_VOTE_COUNT: usize = 8;

#[derive(Debug)]
enum Answer {
    /// The peer had not promised the term, and has been asked to.
    AwaitingPromise,
    /// The peer is unverified, or has refused.
    Unusable,
    State(Box<ReplicaState>),
}

/// The peers' answers since this replica's vote. They travel while the writer counts the votes, which
/// saves the confirmation a round trip.
#[derive(Debug)]
pub(super) struct EarlyAnswers {
    term: Term,
    start_time: Instant,
    answers: Vec<(NodeId, Option<Box<ReplicaState>>)>,
}

#[derive(Debug)]
pub(super) struct PendingElection {
    session: SessionId,
    elected: Elected,
    start_time: Instant,
    answers: Vec<(NodeId, Answer)>,
    /// Requests take effect in order, so these wait too. They count towards `Context::gap_bytes`.
    appends: Vec<Append>,
    append_bytes: u64,
    /// Votes for higher terms wait as well. Two opening writers would otherwise keep superseding
    /// each other's announcements.
    rival_votes: Vec<(SessionId, Vote)>,
}

impl PendingElection {
    fn get_term(&self) -> Term {
        self.elected.history.get_term()
    }

    /// Returns whether the wait for the remaining member has ended within the last `tick_gap`.
    pub(super) fn has_last_answer_expired(&self, now: Instant, tick_gap: Duration) -> bool {
        (LAST_ANSWER_TIMEOUT..LAST_ANSWER_TIMEOUT + tick_gap).contains(&(now - self.start_time))
    }

    fn find_answer(&self, peer: NodeId) -> Option<&Answer> {
        (self.answers.iter()).find_map(|(node, answer)| (*node == peer).then_some(answer))
    }

    /// Returns a vote that promises the term and, unlike the client's own, fences no writer.
    fn build_vote(&self) -> Vote {
        Vote {
            membership_version: self.elected.membership_version,
            term: self.get_term(),
            writer: self.elected.writer,
            candidacy: Candidacy::TailRecovery,
        }
    }
}

impl Replica {
    /// Asks the peers for their states after a vote for `term`.
    pub(super) fn request_early_answers(&mut self, context: &mut Context, term: Term) {
        if self.election.is_none() && term > self.acceptor.history.get_term() {
            self.early_answers = Some(Box::new(EarlyAnswers {
                term,
                start_time: context.now,
                answers: Vec::new(),
            }));
            context.request_peer_states(&self.spec);
        }
    }

    /// Starts to confirm `elected`, whose term is at least the promised one.
    pub(super) fn start_confirmation(
        &mut self,
        context: &mut Context,
        session: SessionId,
        elected: Elected,
    ) {
        let early = self.early_answers.take().filter(|early| {
            early.term == elected.history.get_term()
                && context.now - early.start_time < EARLY_ANSWER_TIMEOUT
        });
        let mut pending = Box::new(PendingElection {
            session,
            elected,
            start_time: early.as_ref().map_or(context.now, |early| early.start_time),
            answers: Vec::new(),
            appends: Vec::new(),
            append_bytes: 0,
            rival_votes: Vec::new(),
        });
        if let Some(previous) = self.take_election(context) {
            let (tag, is_repeated) = (
                RequestTag::Write(previous.get_term()),
                previous.elected == pending.elected,
            );
            if is_repeated {
                pending.start_time = previous.start_time;
                pending.answers = previous.answers;
                pending.rival_votes = previous.rival_votes;
            } else {
                self.resume_votes(context, previous.rival_votes);
            }
            if !is_repeated || previous.session != session {
                context.send_refusal(previous.session, self.spec.id, tag, Refusal::NotElected);
            } else {
                (context.gap_bytes).add_units(self.spec.tenant, previous.append_bytes);
                (pending.appends, pending.append_bytes) = (previous.appends, previous.append_bytes);
            }
        }
        // If the term is promised to another candidate, the peers can still form a quorum.
        self.update_acceptor(context, |acceptor| {
            acceptor.grant_vote(&pending.build_vote()).ok()
        });
        // A resumed rival vote may have started to collect answers, which now go to `pending`.
        (self.election, self.early_answers) = (Some(pending), None);
        let Some(early) = early else {
            return context.request_peer_states(&self.spec);
        };
        for (peer, state) in early.answers {
            self.record_answer(context, peer, state);
        }
        self.review_election(context);
    }

    /// Queues `append` behind the announcement of its term, or else returns it.
    pub(super) fn queue_behind_election(
        &mut self,
        context: &mut Context,
        session: SessionId,
        append: Append,
    ) -> Result<Option<Append>, Refusal> {
        let Some(pending) = (self.election.as_mut())
            .filter(|pending| pending.session == session && pending.get_term() == append.term)
        else {
            return Ok(Some(append));
        };
        let byte_count = append.data.len() as u64 + ENTRY_OVERHEAD_BYTES;
        let (usage, tenant) = (&mut context.gap_bytes, self.spec.tenant);
        if byte_count > usage.get_available_units(tenant, context.settings.transfer_bytes) {
            return Err(Refusal::Backpressure);
        }
        usage.add_units(tenant, byte_count);
        pending.append_bytes += byte_count;
        pending.appends.push(append);
        Ok(None)
    }

    /// Returns whether `vote` waits for the outcome of a pending election.
    pub(super) fn defer_rival_vote(&mut self, session: SessionId, vote: &Vote) -> bool {
        let pending = self.election.as_mut().filter(|pending| {
            vote.term > pending.get_term() && pending.rival_votes.len() < MAX_RIVAL_VOTE_COUNT
        });
        pending.is_some_and(|pending| {
            pending.rival_votes.push((session, *vote));
            true
        })
    }

    fn resume_votes(&mut self, context: &mut Context, votes: Vec<(SessionId, Vote)>) {
        for (session, vote) in votes {
            if let Err(refusal) = self.handle_vote(context, session, &vote) {
                context.send_refusal(session, self.spec.id, RequestTag::Write(vote.term), refusal);
            }
        }
    }

    pub(super) fn take_election(&mut self, context: &mut Context) -> Option<Box<PendingElection>> {
        self.early_answers = None;
        let pending = self.election.take()?;
        (context.gap_bytes).release_units(self.spec.tenant, pending.append_bytes);
        Some(pending)
    }

    /// Handles a peer's answer to `GetState`, or with `None` its refusal.
    pub(crate) fn handle_peer_state(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        state: Option<Box<ReplicaState>>,
    ) {
        if !self.spec.membership.contains(peer) {
            return;
        }
        if let Some(state) = &state {
            self.peer_promised_term = self.peer_promised_term.max(state.promise.term);
            self.review_writer_promise(context, state);
            self.record_acknowledged_state(context, peer, state);
            self.review_commit(context);
            self.learn_peer_progress(context, peer, &state.progress);
            self.learn_proven_commit(context, peer, state);
        }
        if let Some(early) = &mut self.early_answers {
            early.answers.retain(|(node, _)| *node != peer);
            early.answers.push((peer, state));
        } else {
            self.record_answer(context, peer, state);
            self.review_election(context);
        }
    }

    /// Takes the votes in `elected` as the answers of the peers that have given none.
    pub(super) fn record_forwarded_votes(&mut self, context: &mut Context, elected: &Elected) {
        for vote in elected.signed_votes.iter().take(Membership::MAX_NODE_COUNT) {
            if let Some((peer, state)) = self.verify_vote(context, vote)
                && let Some(pending) = &mut self.election
                && is_promised(state.promise, &pending.elected)
                && pending.find_answer(peer).is_none()
            {
                pending.answers.push((peer, Answer::State(state)));
                self.review_election(context);
            }
        }
    }

    fn record_answer(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        state: Option<Box<ReplicaState>>,
    ) {
        let Some(pending) = &mut self.election else {
            return;
        };
        let answer = match state.filter(|state| state.progress.is_verified) {
            None => Answer::Unusable,
            Some(state) if state.promise.term >= pending.get_term() => Answer::State(state),
            Some(_) if matches!(pending.find_answer(peer), Some(Answer::AwaitingPromise)) => {
                return;
            }
            Some(_) => {
                for body in [
                    RequestBody::Vote(pending.build_vote()),
                    RequestBody::GetState,
                ] {
                    (context.writer.links_mut()).send_request(peer, self.spec.id, body);
                }
                Answer::AwaitingPromise
            }
        };
        pending.answers.retain(|(node, _)| *node != peer);
        pending.answers.push((peer, answer));
    }

    /// Runs the timeouts of a pending election, and repeats its requests.
    pub(crate) fn maintain_election(&mut self, context: &mut Context) {
        (self.early_answers)
            .take_if(|early| context.now - early.start_time >= EARLY_ANSWER_TIMEOUT);
        self.review_election(context);
        if let Some(pending) = &mut self.election {
            (pending.answers).retain(|(_, answer)| !matches!(answer, Answer::AwaitingPromise));
            context.request_peer_states(&self.spec);
        }
    }

    pub(crate) fn has_election(&self) -> bool {
        self.election.is_some()
    }

    pub(super) fn review_election(&mut self, context: &mut Context) {
        let Some(pending) = &self.election else {
            return;
        };
        let (membership, term) = (self.spec.membership, pending.get_term());
        let (claimed, age) = (&pending.elected, context.now - pending.start_time);
        let own_state = self.build_state(context);
        let peer_states = (pending.answers.iter()).filter_map(|(node, answer)| match answer {
            Answer::State(state) => Some((*node, &**state)),
            _ => None,
        });
        let states: Vec<_> = peer_states.chain([(context.node, &own_state)]).collect();
        let is_answer_due = |peer| {
            matches!(
                pending.find_answer(peer),
                None | Some(Answer::AwaitingPromise)
            ) && is_answer_expected(context, peer, pending.start_time)
        };
        let may_confirm = !membership.iter_peers(context.node).any(is_answer_due)
            || find_followed_history(claimed, &states).is_some();
        let history = confirm_election(&membership, claimed, &states).filter(|_| may_confirm);
        let is_superseded =
            self.acceptor.promise.term > term || (may_confirm && self.peer_promised_term > term);
        let timeout = CONFIRMATION_TIMEOUT.max(estimate_election_writes(context));
        if history.is_none() && !is_superseded && age < timeout {
            return;
        }
        let has_quorum = membership.has_quorum(|node| states.iter().any(|entry| entry.0 == node));
        if age >= LAST_ANSWER_TIMEOUT {
            for peer in membership.iter_peers(context.node) {
                context
                    .peers
                    .record_timeout(context.now, peer, pending.start_time);
            }
        }
        let Some(pending) = self.take_election(context) else {
            return;
        };
        let (session, timeline) = (pending.session, self.spec.id);
        let mut rival_votes = pending.rival_votes;
        let result = match history {
            Some(history) => {
                let elected = Elected {
                    history,
                    ..pending.elected
                };
                self.follow_election(context, session, &elected)
            }
            // A correct writer gets here if a voter's log has changed since its vote. It stands
            // again only after a higher promise.
            None if has_quorum || is_superseded => {
                self.resume_votes(context, std::mem::take(&mut rival_votes));
                self.update_acceptor(context, |acceptor| {
                    acceptor.raise_promises(term.next(), TermPromise::default())
                });
                self.acceptor.check_append(term)
            }
            None => Err(Refusal::Unavailable(format!(
                "no quorum of verified replicas has confirmed the election of term {term}"
            ))),
        };
        let refusals: Vec<_> = match result {
            Err(refusal) => vec![refusal],
            Ok(()) => (pending.appends.into_iter())
                .filter_map(|append| self.handle_append(context, session, append).err())
                .collect(),
        };
        for refusal in refusals {
            context.send_refusal(session, timeline, RequestTag::Write(term), refusal);
        }
        self.resume_votes(context, rival_votes);
    }
}

/// Returns whether a confirmation that began at `start_time` still waits for `peer`.
fn is_answer_expected(context: &Context, peer: NodeId, start_time: Instant) -> bool {
    let timeout = match context
        .peers
        .has_responded_since(context.now, peer, start_time)
    {
        true => RESPONSIVE_ANSWER_TIMEOUT,
        false => LAST_ANSWER_TIMEOUT,
    };
    context.now - start_time < timeout && context.is_peer_alive(peer)
}
