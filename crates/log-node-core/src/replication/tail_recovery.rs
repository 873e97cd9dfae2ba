//! Committing the tail of a silent writer, by an ordinary election.

use std::time::Duration;

use walbroker_client_core::writer::{WriterError, WriterEvent};
use walbroker_core::coverage::mark_branch;
use walbroker_core::protocol::{Alarm, Candidacy, ReplicaState};
use walbroker_core::{Term, WriterId};

use crate::Event;
use crate::context::Context;
use crate::replica::Replica;

/// A writer that still sends other requests announces its own commits, and is probably only slow.
/// Elections on all its timelines would add load when there is least capacity for it.
const BUSY_WRITER_TIMEOUT_FACTOR: u32 = 7;
/// Applies instead while the session's frames are slow to arrive: the timeline's next request may be
/// in or behind them, and fencing would make the writer send them all again.
const SLOW_WRITER_TIMEOUT_FACTOR: u32 = 120;
/// Makes an overloaded node, whose elections are slow, start few of them.
const MAX_ELECTION_COUNT: usize = 256;
/// The vote, the announcement and the copy of the tail each wait for the write in flight and their own.
const WRITES_PER_ELECTION: u32 = 6;

/// Returns for how long an election waits for disks that are as slow as this node's.
pub(super) fn estimate_election_writes(context: &Context) -> Duration {
    // A longer write was a stall, which has ended.
    Some(context.disk.last_write_duration)
        .filter(|&duration| duration <= context.settings.disk_stall_timeout)
        .map_or(Duration::ZERO, |duration| duration * WRITES_PER_ELECTION)
}

impl Replica {
    /// Returns whether the replica has voted for a seal that it has not seen elected. It refuses
    /// writers permanently, and no longer confirms an earlier seal's end, so it completes that seal.
    pub(crate) fn has_incomplete_seal(&self) -> bool {
        let promised_term = self.acceptor.promise.term;
        promised_term.is_sealed() && promised_term > self.acceptor.history.get_term()
    }

    pub(crate) fn handle_recover(&mut self, context: &mut Context, term: Term) {
        // A quorum has promised every elected term. The fetch updates what is known of the peers.
        let term = term.min(self.get_highest_promised_term());
        self.observed_commit.term = self.observed_commit.term.max(term);
        self.catch_up_target = self.observed_commit;
        self.request_catch_up(context);
    }

    /// Restarts the writer's timeout for a vote or an announcement. A client's election does not
    /// postpone the recovery of an existing tail, because a slow client can repeat it indefinitely.
    pub(super) fn record_election_activity(&mut self, context: &Context, candidacy: Candidacy) {
        if candidacy == Candidacy::TailRecovery || !self.acceptor.has_uncommitted_tail() {
            self.last_writer_time = context.now;
        }
    }

    /// Returns for how long the writer's timeout has been over, or `None` if it is active.
    pub(super) fn get_writer_absence(&self, context: &Context) -> Option<Duration> {
        let timeout = context.settings.tail_recovery_timeout;
        let absence =
            (context.now - self.last_writer_time.max(context.resume_time)).checked_sub(timeout)?;
        // A writer that a rival has fenced announces nothing more, however busy its session is.
        let is_fenced = self.acceptor.writer_promise.term > self.acceptor.history.get_term();
        let session = self
            .writer_session
            .filter(|_| !is_fenced)
            .and_then(|session| context.sessions.get_session(session));
        let slow_frame_time = session.and_then(|session| session.slow_frame_time);
        // The result grows from zero when the session falls silent, which keeps the candidates staggered.
        let session_absence = session.map_or(Some(absence), |session| {
            let input_time = session
                .last_request_time
                .max(slow_frame_time.unwrap_or_default());
            (context.now - input_time).checked_sub(timeout)
        });
        let factor = if slow_frame_time.is_some_and(|time| context.now - time < timeout) {
            SLOW_WRITER_TIMEOUT_FACTOR
        } else {
            BUSY_WRITER_TIMEOUT_FACTOR
        };
        let busy_absence = absence.checked_sub(timeout * (factor - 1));
        session_absence.min(Some(absence)).max(busy_absence)
    }

    /// Stands for election if fetching has not synchronized the log. `peer` has just answered, so an
    /// isolated replica never raises its term, and neither does one that alone misses the writer.
    pub(super) fn start_due_tail_recovery(&mut self, context: &mut Context, peer: &ReplicaState) {
        let rank = self
            .spec
            .membership
            .find_index(context.node)
            .unwrap_or_default() as u32;
        let stagger = context.settings.tail_recovery_timeout * rank / 3;
        let absence = self.get_writer_absence(context);
        let disk_delay = estimate_election_writes(context);
        // On slow disks, a peer's recovery outlasts the writer's timeout, and must not be outbid.
        let rival_delay = if self.acceptor.promise.term > self.acceptor.writer_promise.term {
            disk_delay.saturating_sub(context.settings.tail_recovery_timeout)
        } else {
            Duration::ZERO
        };
        let is_abandoned = (!peer.is_writer_active || self.has_incomplete_seal())
            && absence >= Some(stagger + rival_delay);
        if is_abandoned
            && self.is_verified()
            && peer.progress.is_verified
            && context.writer.get_timeline_count() < MAX_ELECTION_COUNT
            && let Some(catch_up) = &mut self.catch_up
            && catch_up.start_tail_recovery(context.now + disk_delay)
        {
            let known_term = self
                .acceptor
                .promise
                .term
                .max(peer.promise.term)
                .max(self.observed_commit.term);
            let idle_duration = context.now - self.last_writer_time.max(context.resume_time);
            let timeline_absence =
                idle_duration.checked_sub(context.settings.tail_recovery_timeout);
            mark_branch(
                "recovery_staggered_from_silence",
                absence < timeline_absence,
            );
            mark_branch("recovery_term_ranked", rank > 0);
            // Replicas that stand at once choose different terms, so they cannot split the vote.
            let known_term = Term(known_term.0.saturating_add(rank.into()));
            let writer = WriterId(context.allocate_id());
            context.writer.open_timeline_after(
                context.now,
                &self.spec,
                writer,
                Candidacy::TailRecovery,
                known_term,
            );
        }
    }

    pub(crate) fn finish_tail_recovery(&mut self, context: &mut Context, event: &WriterEvent) {
        let timeline = self.spec.id;
        context.writer.close_timeline(timeline);
        match *event {
            WriterEvent::Opened { term, end_lsn } => context.record_event(Event::TailRecovered {
                timeline,
                term,
                lsn: end_lsn,
            }),
            WriterEvent::Failed(WriterError::LogLost { .. }) => {
                self.raise_alarm(context, Alarm::LogLost)
            }
            _ => {}
        }
    }
}
