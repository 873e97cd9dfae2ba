//! Fetching from peers, for a replica that is behind, unverified or unable to prove its tail committed.

use std::time::Duration;

use walbroker_core::protocol::{
    Alarm, Fetch, Fetched, MAX_CHUNK_BYTES, Refusal, Refused, ReplicaState, RequestTag,
};
use walbroker_core::rules::Reconciliation;
use walbroker_core::{Lsn, NodeId, Term};

use super::catch_up::{CatchUp, Priority};
use super::fetches::{FETCH_SLACK_BYTES, FetchRank};
use super::state_transfer::skip_absent_member;
use crate::context::Context;
use crate::load::admission::slack::FetchRole;
use crate::replica::Replica;
use crate::{Event, SessionId};

/// A commit that the peers have not reached in this time may need this replica.
const COMMIT_TIMEOUT: Duration = Duration::from_millis(500);
/// Slow peers still advance the commit in this time. Otherwise the writer may reach only one of them.
const COMMIT_STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// A replica with at least this lag is busy.
const MIN_BUSY_LAG_BYTES: u64 = 64 << 10;

impl Replica {
    pub(crate) fn maintain_catch_up(&mut self, context: &mut Context) {
        if !self.needs_catch_up(context) {
            return self.stop_catch_up(context);
        }
        self.request_backfill(context);
        self.update_expected_lsns(context);
        match &self.catch_up {
            Some(catch_up) if catch_up.has_fetch_failed(context) => self.fail_attempt(context),
            Some(catch_up)
                if catch_up.has_rank(self.compute_rank(context)) && self.is_deferrable(context) => {
            }
            Some(catch_up) if !catch_up.is_deferred() && !catch_up.is_retry_due(context.now) => {}
            None if !self.needs_log_synchronization(context)
                && self.is_state_transfer_postponed(context) =>
            {
                self.request_maintenance()
            }
            _ => self.request_catch_up(context),
        }
    }

    /// Queues a fetch now, unless one is queued or in flight.
    pub(crate) fn request_catch_up(&mut self, context: &mut Context) {
        let create = || Box::new(CatchUp::new(context, self.spec.id));
        self.catch_up
            .get_or_insert_with(create)
            .queue_fetch(context);
    }

    pub(crate) fn stop_catch_up(&mut self, context: &mut Context) {
        if let Some(catch_up) = self.catch_up.take() {
            catch_up.cancel_all(context);
            self.clear_alarm(Alarm::LogLost);
        }
    }

    /// Starts the fetch that has waited in the queue of `priority`, or moves it to the other queue.
    pub(crate) fn admit_fetch(&mut self, context: &mut Context, priority: Priority) {
        let peers: Vec<_> = self.iter_donors(context).collect();
        let catch_up = self.catch_up.as_mut();
        let Some(donor) =
            catch_up.and_then(|catch_up| catch_up.select_donor(context, priority, &peers))
        else {
            return;
        };
        let (is_deferrable, is_verified) = (self.is_deferrable(context), self.is_verified());
        let must_yield = context.admission.is_overloaded(context.now)
            && is_deferrable
            && self.is_omitted()
            && !self.is_awaited(context);
        let (rank, lag_bytes) = (self.compute_rank(context), self.get_lag_bytes());
        let fetch = self.build_fetch(context, donor);
        let Some(catch_up) = &mut self.catch_up else {
            return;
        };
        match (priority, is_deferrable) {
            _ if must_yield => catch_up.postpone_fetch(context.now),
            (Priority::Urgent, false) => catch_up.start_fetch(context, donor, fetch),
            (Priority::Deferred, false) => catch_up.queue_fetch(context),
            (Priority::Deferred, true) if context.fetches.deferred.current_donor == Some(donor) => {
                catch_up.last_lag_bytes = lag_bytes;
                catch_up.start_fetch(context, donor, fetch)
            }
            _ => catch_up.defer_fetch(context, (donor, &peers), is_verified, rank),
        }
    }

    /// Returns whether the replica is unverified or lacks committed bytes, while two peers serve. A zone that
    /// returns has millions of these.
    fn is_deferrable(&self, context: &Context) -> bool {
        let is_behind = match &self.reconciliation {
            Some(reconciliation) => reconciliation.has_enough_answers(),
            None => self.acceptor.end_lsn < self.get_announced_commit_lsn(),
        };
        let is_stalled = self.catch_up.as_ref().is_some_and(|catch_up| {
            (catch_up.expected_advance).is_overdue(context.now, COMMIT_STALL_TIMEOUT)
        });
        is_behind && !is_stalled && !self.uploader.has_backlog() && self.has_serving_peers(context)
    }

    /// Returns whether the peers are late with a commit or an upload.
    fn is_awaited(&self, context: &Context) -> bool {
        self.catch_up.as_ref().is_some_and(|catch_up| {
            (catch_up.expected_commit).is_overdue(context.now, COMMIT_TIMEOUT)
                || (catch_up.expected_upload)
                    .is_overdue(context.now, context.settings.upload_stall_timeout)
        })
    }

    fn compute_rank(&self, context: &Context) -> FetchRank {
        let lag_bytes = self.get_lag_bytes();
        // A timeline that outruns its fetches must not keep the donor's window.
        let is_continuing = self.catch_up.as_ref().is_some_and(|catch_up| {
            catch_up.has_missed_once()
                || (lag_bytes < catch_up.last_lag_bytes.max(MAX_CHUNK_BYTES as u64)
                    && self.has_just_advanced(context))
        });
        match (self.is_awaited(context), lag_bytes >= MIN_BUSY_LAG_BYTES) {
            _ if is_continuing => FetchRank::Continuing,
            (true, true) => FetchRank::AwaitedBusy,
            (true, false) => FetchRank::Awaited,
            (false, true) => FetchRank::Busy,
            (false, false) => FetchRank::Quiet,
        }
    }

    /// Returns whether the unverified replica collects its peers' states before it copies any byte. That
    /// is cheap, and never deferred: afterwards it can do without either peer.
    fn needs_states_first(&self, context: &Context) -> bool {
        (self.reconciliation.as_ref()).is_some_and(|state| !state.has_enough_answers())
            && self.has_serving_peers(context)
    }

    fn has_serving_peers(&self, context: &Context) -> bool {
        let is_serving = |&peer: &NodeId| !context.peers.get_details(peer).is_draining;
        self.iter_donors(context).filter(is_serving).count() >= 2
            && !(self.reconciliation.as_ref()).is_some_and(|state| state.has_unverified_answer())
    }

    /// Returns whether the end of the log is in memory. The peers then probably have the next bytes there too.
    pub(super) fn has_just_advanced(&self, context: &Context) -> bool {
        (self.log).is_cached(context, Lsn(self.acceptor.end_lsn.0.saturating_sub(1)))
    }

    fn update_expected_lsns(&mut self, context: &Context) {
        let (commit_lsn, announced_lsn) =
            (self.get_announced_commit_lsn(), self.get_announced_lsn());
        let complete_lsn = self.spec.segment_size.round_down(commit_lsn);
        if let Some(catch_up) = &mut self.catch_up {
            (catch_up.expected_commit).update_target(context.now, commit_lsn, announced_lsn);
            let next_lsn = announced_lsn.min(commit_lsn + 1);
            (catch_up.expected_advance).update_target(context.now, commit_lsn, next_lsn);
            (catch_up.expected_upload).update_target(
                context.now,
                self.uploader.get_uploaded_lsn(),
                complete_lsn,
            );
        }
    }

    /// Returns whether no writer sends to the lagging replica, so that it can wait out an overload.
    fn is_omitted(&self) -> bool {
        self.is_verified() && self.get_announced_lsn() <= self.acceptor.end_lsn
    }

    fn get_lag_bytes(&self) -> u64 {
        let donor_end_lsn = self
            .catch_up
            .as_ref()
            .map_or(Lsn(0), |state| state.get_donor_end_lsn());
        let known_lsn = self.observed_commit.lsn.max(self.get_announced_lsn());
        known_lsn.max(donor_end_lsn) - self.acceptor.end_lsn
    }

    /// An excluded node reconciles only once it has returned: until then its generation may be lower
    /// than one under which its previous disk returned, and would not supersede that for clients.
    pub(super) fn iter_donors(&self, context: &Context) -> impl Iterator<Item = NodeId> {
        let may_fetch = self.is_verified() || !context.is_excluded();
        let peers = self.spec.membership.iter_peers(context.node);
        peers.filter(move |&peer| may_fetch && context.is_peer_alive(peer))
    }

    fn build_fetch(&self, context: &Context, donor: NodeId) -> Fetch {
        // A donor that cannot read the bytes refuses, or answers too late. Its state must still count.
        let needs_state_alone = self
            .catch_up
            .as_ref()
            .is_some_and(|catch_up| catch_up.has_missed())
            && self
                .reconciliation
                .as_ref()
                .is_some_and(|state| !state.has_answer(donor));
        let prefixes = self
            .catch_up
            .as_ref()
            .and_then(|catch_up| catch_up.offloaded_prefixes.as_ref());
        let has_failed = prefixes.is_some_and(|prefixes| prefixes.needs_state(donor));
        let available_bytes = if needs_state_alone
            || has_failed
            || self.needs_states_first(context)
            || self.is_copy_paused(context)
        {
            0
        } else {
            self.get_available_bytes(context)
        };
        self.build_fetch_with_limit(available_bytes)
    }

    pub(super) fn build_fetch_with_limit(&self, available_bytes: u64) -> Fetch {
        let max_bytes = self
            .get_lag_bytes()
            .saturating_add(FETCH_SLACK_BYTES)
            .min(available_bytes)
            .min(MAX_CHUNK_BYTES as u64);
        Fetch {
            history: self.acceptor.history.clone(),
            commit_lsn: self.acceptor.commit_lsn,
            end_lsn: self.acceptor.end_lsn,
            max_bytes: max_bytes as u32,
        }
    }

    /// Applies a reply, which is valid however late it arrives.
    pub(crate) fn handle_fetched(
        &mut self,
        context: &mut Context,
        donor: NodeId,
        fetched: Fetched,
    ) {
        if !self.spec.membership.contains(donor) {
            return;
        }
        let Fetched {
            state,
            lsn,
            data,
            pause_micros,
        } = fetched;
        let own_pause =
            (context.admission.slack).charge_fetch(context.now, FetchRole::Receiver, data.len());
        let pause = own_pause.max(Duration::from_micros(pause_micros.into()));
        (context.fetches.deferred).record_answer(context.now, donor, self.spec.id, pause);
        let has_answer = |replica: &Self| {
            (replica.reconciliation.as_ref()).is_some_and(|state| state.has_answer(donor))
        };
        let lacked_answer = self.needs_states_first(context) && !has_answer(self);
        let before = (self.log.get_version(), self.acceptor.end_lsn);
        context.needs_catalog |= state.membership_version > self.spec.membership.version;
        self.peer_promised_term = self.peer_promised_term.max(state.promise.term);
        self.learn_peer_progress(context, &state.progress);
        self.inherit_stream_claim(&state);
        self.discard_refuted_answers(context, &state);
        let is_contradicted = self.check_committed_bytes(&state.history).is_err();
        if is_contradicted {
            self.raise_alarm(context, Alarm::LogLost);
        }
        let is_accepted = !is_contradicted && self.accept_donor(context, donor, &state);
        if is_accepted {
            self.adopt_donor_log(context, &state);
            if lsn <= self.acceptor.end_lsn {
                // Bytes that the disk budget refuses count as a miss, and are fetched again.
                self.extend_log(context, lsn, data).ok();
            }
            self.close_gap(context);
            self.learn_held_commit(
                state.progress.term,
                state.progress.commit_lsn.max(state.history.get_base_lsn()),
            );
        }
        if before.1 == self.acceptor.end_lsn {
            self.skip_offloaded_prefix(context, donor, &state, is_accepted);
        }
        let has_advanced = before != (self.log.get_version(), self.acceptor.end_lsn);
        if has_advanced {
            if let Some(catch_up) = &mut self.catch_up {
                catch_up.offloaded_prefixes = None;
            }
            self.acknowledge_log(context);
        }
        self.complete_reconciliation(context);
        self.advance_state_transfer(context, donor, &state);
        self.detect_log_loss(context, donor, &state);
        self.serve_committed(context);
        let is_useful = has_advanced || (lacked_answer && has_answer(self));
        if let Some(catch_up) = self.get_fetch_from(donor) {
            catch_up.record_donor_end(state.progress.flush_lsn);
            self.finish_attempt(context, is_useful);
            if self.needs_log_synchronization(context) && !is_contradicted {
                self.start_due_tail_recovery(context, &state);
            }
        }
    }

    pub(crate) fn handle_peer_refusal(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        refused: &Refused,
    ) {
        if refused.tag == RequestTag::Fetch && self.get_fetch_from(peer).is_some() {
            self.fail_attempt(context);
        }
    }

    pub(crate) fn is_catching_up_with(&self, peer: NodeId) -> bool {
        self.catch_up.is_some() && self.spec.membership.contains(peer)
    }

    /// A fetch is lost with its session, and would occupy the window until its timeout.
    pub(crate) fn handle_link_change(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        is_open: bool,
    ) {
        if self.get_fetch_from(peer).is_some() {
            self.finish_attempt(context, false);
        }
        if is_open && let Some(catch_up) = &mut self.catch_up {
            catch_up.retry_with(context, peer);
        }
    }

    /// Lets the fetches of a replica that has refused a client go before all others.
    pub(crate) fn prioritize_catch_up(&mut self, context: &mut Context) {
        if let Some(catch_up) = &mut self.catch_up {
            catch_up.prioritize_fetches(context);
        }
    }

    pub(crate) fn record_refused_writer(&mut self, session: SessionId, term: Term) {
        if let Some(catch_up) = &mut self.catch_up {
            catch_up.refused_writer = Some((session, term));
        }
    }

    fn get_fetch_from(&mut self, peer: NodeId) -> Option<&mut CatchUp> {
        self.catch_up
            .as_deref_mut()
            .filter(|catch_up| catch_up.is_fetching_from(peer))
    }

    pub(crate) fn needs_catch_up(&self, context: &Context) -> bool {
        self.needs_log_synchronization(context) || self.find_due_state_transfer(context).is_some()
    }

    fn needs_log_synchronization(&self, context: &Context) -> bool {
        let acceptor = &self.acceptor;
        // The replica's own vote counts as writer activity, which must not cancel its election.
        let is_recovering = self
            .catch_up
            .as_ref()
            .is_some_and(|catch_up| catch_up.is_recovering_tail(context.now));
        let is_abandoned = || is_recovering || self.get_writer_absence(context).is_some();
        !self.is_verified()
            || acceptor.end_lsn < self.get_announced_lsn()
            || acceptor.commit_lsn < self.catch_up_target.lsn
            || acceptor.history.get_term() < self.catch_up_target.term
            || ((acceptor.has_uncommitted_tail() || self.has_incomplete_seal()) && is_abandoned())
    }

    /// Returns whether the replica follows the log of `donor`. An unverified replica also takes
    /// over the donor's promises.
    fn accept_donor(&mut self, context: &mut Context, donor: NodeId, state: &ReplicaState) -> bool {
        let own_state_transfer = self.get_extended_state_transfer(context);
        let Some(reconciliation) = &mut self.reconciliation else {
            return self.acceptor.accepts_donor(state);
        };
        let previous = Reconciliation::clone(reconciliation);
        // The disks that had those bytes may all be lost, and other bytes must never take their LSNs.
        let catalog_lsn = context.holds.catalog.find_witnessed_lsn(&self.spec);
        reconciliation.record_answer(
            donor,
            &ReplicaState {
                witnessed_lsn: state
                    .witnessed_lsn
                    .max(self.observed_commit.lsn)
                    .max(catalog_lsn),
                ..state.clone()
            },
        );
        let membership = self.spec.membership;
        skip_absent_member(
            reconciliation,
            context,
            membership,
            own_state_transfer,
            donor,
            state,
        );
        if let Some(catch_up) = &mut self.catch_up {
            if **reconciliation != previous {
                catch_up.reset_answer_counts();
            }
            catch_up.record_peer_grant(context.now, state.grant_remaining_millis);
        }
        let is_accepted = reconciliation.accepts_donor(&self.acceptor, state);
        if reconciliation.has_enough_answers() && !previous.has_enough_answers() {
            let expiry = self
                .catch_up
                .as_ref()
                .and_then(|state| state.get_peer_grant_expiry());
            self.uploader.restart_grantor(context, expiry);
        }
        self.update_acceptor(context, |acceptor| acceptor.copy_promises(state));
        is_accepted
    }

    /// An answer can include a writer's false claim of a commit. It is refuted once verified peers
    /// have elected a later term.
    fn discard_refuted_answers(&mut self, context: &mut Context, state: &ReplicaState) {
        let is_refuted = self.reconciliation.as_ref().is_some_and(|reconciliation| {
            reconciliation.get_observed_commit_lsn()
                > state.progress.flush_lsn.max(self.observed_commit.lsn)
                && state.progress.is_verified
                && state.get_position().last_log_term > reconciliation.get_target().last_log_term
        });
        if is_refuted {
            self.restart_reconciliation(context);
        }
    }

    fn adopt_donor_log(&mut self, context: &mut Context, state: &ReplicaState) {
        self.update_acceptor(context, |acceptor| acceptor.follow_donor(state));
        if !self.is_verified() {
            self.learn_commit(state.history.get_term(), state.history.get_base_lsn());
        }
        self.skip_trimmed_prefix(context, state.progress.term, state.progress.start_lsn);
    }

    /// What a donor in `term` has trimmed, below `lsn`, is committed, uploaded and checkpointed.
    pub(super) fn skip_trimmed_prefix(&mut self, context: &mut Context, term: Term, lsn: Lsn) {
        if self.acceptor.end_lsn < lsn {
            self.learn_commit(term, lsn);
            if !self.prepare_reset(context, lsn) {
                return;
            }
            self.reset_log(context, lsn);
            self.log.record_when_durable(
                context,
                Event::Trimmed {
                    timeline: self.spec.id,
                    lsn,
                },
            );
        }
    }

    /// Returns whether the log ends below the start of its history, which is committed. The answers
    /// from before a repair show no such bytes, because the repair takes them from the store.
    fn lacks_history_base(&self) -> bool {
        // A later repair lowers `observed_commit` if it gives those bytes up.
        let base_lsn = self.acceptor.history.get_base_lsn();
        self.acceptor.end_lsn < base_lsn.min(self.observed_commit.lsn)
    }

    fn complete_reconciliation(&mut self, context: &mut Context) {
        let Some(reconciliation) = &self.reconciliation else {
            return;
        };
        if reconciliation.is_complete(&self.acceptor)
            && !self.is_empty_after_loss()
            && !self.lacks_history_base()
        {
            let promise = reconciliation.find_unanimous_promise();
            if let Some(promise) = promise {
                self.acceptor.raise_promises(promise.term, promise);
            }
            self.reconciliation = None;
            self.request_maintenance();
            self.clear_alarm(Alarm::LogLost);
            let writer = self
                .catch_up
                .as_mut()
                .and_then(|state| state.refused_writer.take());
            if let Some((session, term)) = writer {
                let tag = RequestTag::Write(term);
                context.send_refusal(session, self.spec.id, tag, Refusal::NotElected);
            }
            self.log.save_metadata(context);
            self.log.record_when_durable(
                context,
                Event::Verified {
                    timeline: self.spec.id,
                    lsn: self.acceptor.end_lsn,
                },
            );
            self.publish_progress(context);
        }
    }

    /// Raises the alarm once every peer has shown that it lacks the observed bytes too, or has lost
    /// its disk too. A peer that does not answer may still have them.
    fn detect_log_loss(&mut self, context: &mut Context, donor: NodeId, state: &ReplicaState) {
        let lacks_history_base = self.lacks_history_base();
        let are_both_empty = self.is_empty_after_loss() && state.is_empty_after_loss;
        let (Some(reconciliation), Some(catch_up)) = (&self.reconciliation, &mut self.catch_up)
        else {
            return;
        };
        // Verified peers hold every commit, so their answers may only repeat a writer's false claim.
        // Their next election refutes it, or raises their own alarm.
        let is_short = (reconciliation.has_unverified_answer()
            || self.observed_commit.lsn > self.acceptor.end_lsn)
            && reconciliation.has_reached_target(&self.acceptor)
            && (!reconciliation.is_complete(&self.acceptor) || lacks_history_base)
            && state.get_position() <= self.acceptor.get_position();
        if catch_up.count_answer(
            &self.spec.membership,
            context.node,
            donor,
            is_short || are_both_empty,
        ) {
            self.raise_alarm(context, Alarm::LogLost);
        }
    }

    fn fail_attempt(&mut self, context: &mut Context) {
        if let Some(catch_up) = &mut self.catch_up {
            catch_up.record_failed_fetch();
        }
        self.finish_attempt(context, false);
    }

    fn finish_attempt(&mut self, context: &mut Context, has_advanced: bool) {
        let needs_other_answers = match &self.reconciliation {
            Some(reconciliation) => !reconciliation.has_enough_answers(),
            None => self.find_due_state_transfer(context).is_some(),
        };
        if !self.needs_catch_up(context) {
            self.stop_catch_up(context);
        } else if let Some(catch_up) = &mut self.catch_up
            && !catch_up.schedule_retry(context, has_advanced, needs_other_answers)
        {
            self.report_gap(context);
        }
    }
}
