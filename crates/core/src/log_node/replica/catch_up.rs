//! Fetching from peers, for a replica that is behind, unverified or unable to prove its tail committed.

use std::time::Duration;

use super::Replica;
use super::takeover::excuse_absent_member;
use crate::log_node::Event;
use crate::log_node::context::Context;
use crate::protocol::{
    Alarm, Fetch, Fetched, MAX_CHUNK_BYTES, Refused, ReplicaState, RequestBody, RequestTag,
};
use crate::rules::Reconciliation;
use crate::{Instant, Lsn, Membership, NodeId};

const FETCH_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Requested beyond the known lag, because the donor has advanced since.
const FETCH_SLACK_BYTES: u64 = 16 << 10;
/// A timeline with a larger lag is busy, and its gap would fill memory while its fetch waited.
const MAX_DEFERRED_LAG_BYTES: u64 = 64 << 10;
/// A peer's first answers can predate the commit of the missing bytes.
const ALARM_ANSWER_COUNT: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Waiting {
        until: Instant,
    },
    Queued,
    /// Queued behind the fetches that something waits for.
    Deferred,
    Fetching {
        donor: NodeId,
        deadline: Instant,
    },
}

/// Whom the next fetch asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum DonorChoice {
    /// The peer with the fewest pending bytes. A slow peer would otherwise occupy the node's window.
    LeastLoaded,
    /// Once a donor has failed or has no more bytes: each peer in turn, for as long as it helps.
    InTurn,
}

/// One fetch at a time.
#[derive(Debug)]
pub(super) struct CatchUp {
    step: Step,
    donor_choice: DonorChoice,
    donor_cursor: usize,
    donor_end_lsn: Lsn,
    /// Consecutive attempts that brought nothing.
    pub(super) miss_count: u32,
    /// For each peer, the consecutive answers without a better log since the target last changed.
    short_answer_counts: [u8; Membership::MAX_NODE_COUNT],
    pub(super) recovery_deadline: Option<Instant>,
    /// The latest expiry of the grants of the peers that have answered a joining replica. `None` if
    /// one is unknown, or if this replica may have granted at its membership version.
    pub(super) peer_grant_expiry: Option<Instant>,
}

impl Replica {
    pub(super) fn maintain_catch_up(&mut self, context: &mut Context) {
        if !self.needs_catch_up(context) {
            return self.stop_catch_up(context);
        }
        match self.catch_up.as_ref().map(|catch_up| catch_up.step) {
            None => self.request_catch_up(context),
            Some(Step::Waiting { until }) if context.now >= until => self.request_catch_up(context),
            Some(Step::Deferred) if !self.is_deferrable(context) => self.request_catch_up(context),
            Some(Step::Fetching { donor, deadline })
                if context.now >= deadline || !is_reachable(context, donor) =>
            {
                self.finish_attempt(context, false)
            }
            Some(_) => {}
        }
    }

    /// Queues a fetch now, unless one is queued or in flight.
    pub(super) fn request_catch_up(&mut self, context: &mut Context) {
        let catch_up = self.catch_up.get_or_insert_with(|| {
            // The hash spreads the fetches of a rebuilding node over all its peers.
            let donor_cursor = self.spec.id.hash_with_node(context.node) as u16 as usize;
            Box::new(CatchUp {
                step: Step::Waiting { until: context.now },
                donor_choice: DonorChoice::LeastLoaded,
                donor_cursor,
                donor_end_lsn: Lsn(0),
                miss_count: 0,
                short_answer_counts: Default::default(),
                recovery_deadline: None,
                peer_grant_expiry: None,
            })
        });
        if matches!(catch_up.step, Step::Waiting { .. } | Step::Deferred) {
            catch_up.step = Step::Queued;
            context.fetches.push_urgent(self.spec.id);
        }
    }

    pub(super) fn stop_catch_up(&mut self, context: &mut Context) {
        if self.catch_up.take().is_some() {
            context.fetches.finish_fetch(self.spec.id);
            context.writer.close_timeline(self.spec.id);
            self.clear_alarm(Alarm::LogLost);
        }
    }

    pub(in crate::log_node) fn admit_fetch(&mut self, context: &mut Context) {
        let Some(donor) = self.select_donor(context, Step::Queued) else {
            return;
        };
        if self.is_deferrable(context) {
            self.set_step(Step::Deferred);
            context.fetches.push_deferred(donor, self.spec.id);
        } else {
            let max_bytes = self.send_fetch(context, donor);
            context.fetches.start_urgent(donor, self.spec.id, max_bytes);
        }
    }

    pub(in crate::log_node) fn admit_deferred_fetch(&mut self, context: &mut Context) {
        let Some(donor) = self.select_donor(context, Step::Deferred) else {
            return;
        };
        if self.is_deferrable(context) {
            self.send_fetch(context, donor);
            context.fetches.start_deferred(self.spec.id);
        } else {
            self.request_catch_up(context);
        }
    }

    /// While both peers serve, nothing waits for this replica. A returning rack has 100,000 such
    /// replicas, whose fetches would take the processors from commits.
    fn is_deferrable(&self, context: &Context) -> bool {
        self.is_verified()
            && self.backlog.is_none()
            && self.acceptor.end_lsn < self.get_claimed_commit_lsn()
            && self.get_lag_bytes() < MAX_DEFERRED_LAG_BYTES
            && self.iter_reachable_peers(context).count() >= 2
    }

    fn get_lag_bytes(&self) -> u64 {
        let donor_end_lsn = (self.catch_up.as_ref()).map_or(Lsn(0), |state| state.donor_end_lsn);
        let known_lsn = self.witnessed.lsn.max(self.get_announced_lsn());
        known_lsn.max(donor_end_lsn) - self.acceptor.end_lsn
    }

    fn iter_reachable_peers(&self, context: &Context) -> impl Iterator<Item = NodeId> {
        (self.spec.membership.iter_peers(context.node)).filter(|&peer| is_reachable(context, peer))
    }

    fn set_step(&mut self, step: Step) {
        if let Some(catch_up) = &mut self.catch_up {
            catch_up.step = step;
        }
    }

    /// Returns `None` if the replica has left `expected_step`, or must wait for a reachable peer.
    fn select_donor(&mut self, context: &Context, expected_step: Step) -> Option<NodeId> {
        let peers: Vec<_> = self.iter_reachable_peers(context).collect();
        let catch_up = (self.catch_up.as_mut()).filter(|state| state.step == expected_step)?;
        if peers.is_empty() {
            catch_up.step = Step::Waiting { until: context.now };
            return None;
        }
        let get_peer = |cursor: usize| peers[cursor % peers.len()];
        if catch_up.donor_choice == DonorChoice::LeastLoaded {
            catch_up.donor_cursor = (catch_up.donor_cursor..)
                .take(peers.len())
                .min_by_key(|&cursor| context.fetches.get_pending_bytes(get_peer(cursor)))?;
        }
        Some(get_peer(catch_up.donor_cursor))
    }

    /// Returns the limit on the bytes of the reply.
    fn send_fetch(&mut self, context: &mut Context, donor: NodeId) -> u64 {
        let max_bytes = (self.get_lag_bytes().saturating_add(FETCH_SLACK_BYTES))
            .min(MAX_CHUNK_BYTES as u64)
            .min(self.get_available_bytes(context));
        let deadline = context.now + FETCH_TIMEOUT;
        self.set_step(Step::Fetching { donor, deadline });
        let fetch = Fetch {
            history: self.acceptor.history.clone(),
            commit_lsn: self.acceptor.commit_lsn,
            end_lsn: self.acceptor.end_lsn,
            max_bytes: max_bytes as u32,
        };
        context.writer.links_mut().send_request(
            donor,
            self.spec.id,
            RequestBody::Fetch(Box::new(fetch)),
        );
        max_bytes
    }

    /// Applies a reply, which is valid however late it arrives.
    pub(in crate::log_node) fn handle_fetched(
        &mut self,
        context: &mut Context,
        donor: NodeId,
        fetched: Fetched,
    ) {
        if !self.spec.membership.contains(donor) {
            return;
        }
        let Fetched { state, lsn, data } = fetched;
        let before = (self.log_version, self.acceptor.end_lsn);
        context.needs_catalog |= state.membership_version > self.spec.membership.version;
        self.peer_promised_term = self.peer_promised_term.max(state.promise.term);
        self.learn_peer_progress(context, &state.progress);
        self.discard_refuted_answers(context, &state);
        if self.accept_donor(context, donor, &state) {
            self.adopt_donor_log(context, &state);
            if lsn <= self.acceptor.end_lsn {
                // Bytes that the disk budget refuses count as a miss, and are fetched again.
                self.extend_log(context, lsn, data).ok();
            }
            self.close_gap(context);
            self.learn_claimed_commit(
                state.progress.term,
                state.progress.commit_lsn.max(state.history.get_base_lsn()),
            );
        }
        let has_advanced = before != (self.log_version, self.acceptor.end_lsn);
        if has_advanced {
            self.acknowledge_log(context);
        }
        self.complete_reconciliation(context);
        self.advance_takeover(context, donor, &state);
        self.detect_log_loss(context, donor, &state);
        self.serve_committed(context);
        if let Some(catch_up) = self.get_fetch_from(donor) {
            catch_up.donor_end_lsn = state.progress.flush_lsn;
            self.finish_attempt(context, has_advanced);
            if self.is_log_unsettled(context) {
                self.start_due_tail_recovery(context, &state);
            }
        }
    }

    pub(in crate::log_node) fn handle_peer_refusal(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        refused: &Refused,
    ) {
        if refused.tag == RequestTag::GetState {
            self.handle_peer_state(context, peer, None);
        }
        if refused.tag == RequestTag::Fetch && self.get_fetch_from(peer).is_some() {
            self.finish_attempt(context, false);
        }
    }

    fn get_fetch_from(&mut self, peer: NodeId) -> Option<&mut CatchUp> {
        self.catch_up.as_deref_mut().filter(
            |catch_up| matches!(catch_up.step, Step::Fetching { donor, .. } if donor == peer),
        )
    }

    pub(in crate::log_node) fn needs_catch_up(&self, context: &Context) -> bool {
        self.is_log_unsettled(context) || self.find_due_takeover(context).is_some()
    }

    fn is_log_unsettled(&self, context: &Context) -> bool {
        let acceptor = &self.acceptor;
        // The replica's own vote counts as writer activity, which must not cancel its election.
        let recovery_deadline = self
            .catch_up
            .as_ref()
            .and_then(|catch_up| catch_up.recovery_deadline);
        let is_abandoned =
            || Some(context.now) < recovery_deadline || self.get_writer_absence(context).is_some();
        !self.is_verified()
            || acceptor.end_lsn < self.get_announced_lsn()
            || acceptor.commit_lsn < self.overdue.lsn
            || acceptor.history.get_term() < self.overdue.term
            || (acceptor.has_uncommitted_tail() && is_abandoned())
    }

    /// Returns whether the replica follows the log of `donor`. An unverified replica also takes
    /// over the donor's promises.
    fn accept_donor(&mut self, context: &mut Context, donor: NodeId, state: &ReplicaState) -> bool {
        let Some(reconciliation) = &mut self.reconciliation else {
            return self.acceptor.accepts_donor(state);
        };
        let previous = Reconciliation::clone(reconciliation);
        reconciliation.record_answer(
            donor,
            &ReplicaState {
                witnessed_lsn: state.witnessed_lsn.max(self.witnessed.lsn),
                ..state.clone()
            },
        );
        excuse_absent_member(reconciliation, context, self.spec.membership, donor, state);
        if **reconciliation != previous
            && let Some(catch_up) = &mut self.catch_up
        {
            catch_up.short_answer_counts = Default::default();
        }
        if let Some(catch_up) = &mut self.catch_up {
            let expiry = state
                .grant_remaining_millis
                .map(|millis| context.now + Duration::from_millis(millis.into()));
            catch_up.peer_grant_expiry = catch_up
                .peer_grant_expiry
                .zip(expiry)
                .map(|(known, reported)| known.max(reported));
        }
        let is_accepted = reconciliation.accepts_donor(&self.acceptor, state);
        if reconciliation.has_enough_answers() && !previous.has_enough_answers() {
            self.restart_grantor(context);
        }
        self.update_acceptor(context, |acceptor| {
            acceptor.raise_promises(state.promise.term, state.writer_promise)
        });
        is_accepted
    }

    /// An answer can include a writer's false claim of a commit. It is refuted once verified peers
    /// have elected a later term.
    fn discard_refuted_answers(&mut self, context: &mut Context, state: &ReplicaState) {
        let is_refuted = self.reconciliation.as_ref().is_some_and(|reconciliation| {
            reconciliation.get_witnessed_lsn() > state.progress.flush_lsn.max(self.witnessed.lsn)
                && state.progress.is_verified
                && state.get_position().last_log_term > reconciliation.get_target().last_log_term
        });
        if is_refuted {
            self.restart_reconciliation(context);
        }
    }

    fn adopt_donor_log(&mut self, context: &mut Context, state: &ReplicaState) {
        self.update_acceptor(context, |acceptor| acceptor.adopt_history(&state.history));
        // What the donor has trimmed is committed, uploaded and checkpointed.
        let lsn = state.progress.start_lsn;
        if self.acceptor.end_lsn < lsn {
            self.reset_log(context, lsn);
            self.record_when_durable(
                context,
                Event::Trimmed {
                    timeline: self.spec.id,
                    lsn,
                },
            );
        }
    }

    fn complete_reconciliation(&mut self, context: &mut Context) {
        let Some(reconciliation) = &self.reconciliation else {
            return;
        };
        if reconciliation.is_complete(&self.acceptor) {
            self.reconciliation = None;
            self.request_review();
            self.clear_alarm(Alarm::LogLost);

            self.save_metadata(context);
            self.record_when_durable(
                context,
                Event::Verified {
                    timeline: self.spec.id,
                    lsn: self.acceptor.end_lsn,
                },
            );
            self.publish_progress(context);
        }
    }

    /// Raises the alarm once every peer has shown that it lacks the witnessed bytes too. A peer
    /// that does not answer may still have them.
    fn detect_log_loss(&mut self, context: &mut Context, donor: NodeId, state: &ReplicaState) {
        let membership = self.spec.membership;
        let (Some(reconciliation), Some(catch_up), Some(index)) = (
            &self.reconciliation,
            &mut self.catch_up,
            membership.find_index(donor),
        ) else {
            return;
        };
        // Verified peers hold every commit, so their answers may only repeat a writer's false claim.
        // Their next election refutes it, or raises their own alarm.
        let is_short = (reconciliation.has_unverified_answer()
            || self.witnessed.lsn > self.acceptor.end_lsn)
            && reconciliation.has_reached_target(&self.acceptor)
            && !reconciliation.is_complete(&self.acceptor)
            && state.get_position() <= self.acceptor.get_position();
        let count = &mut catch_up.short_answer_counts[index];
        *count = if is_short { count.saturating_add(1) } else { 0 };
        let mut counts = membership.iter_nodes().zip(catch_up.short_answer_counts);
        if counts.all(|(peer, count)| peer == context.node || count >= ALARM_ANSWER_COUNT) {
            self.raise_alarm(context, Alarm::LogLost);
        }
    }

    fn finish_attempt(&mut self, context: &mut Context, has_advanced: bool) {
        context.fetches.finish_fetch(self.spec.id);
        if !self.needs_catch_up(context) {
            return self.stop_catch_up(context);
        }
        let Some(catch_up) = &mut self.catch_up else {
            return;
        };
        catch_up.miss_count = if has_advanced {
            0
        } else {
            catch_up.miss_count.saturating_add(1)
        };
        if !has_advanced || self.acceptor.end_lsn >= catch_up.donor_end_lsn {
            catch_up.donor_choice = DonorChoice::InTurn;
            catch_up.donor_cursor += 1;
        }
        // The first miss only means that the other peer must be asked.
        let delay = (MIN_RETRY_DELAY * catch_up.miss_count.saturating_sub(1)).min(MAX_RETRY_DELAY);
        catch_up.step = Step::Waiting {
            until: context.now + delay,
        };
        if delay.is_zero() {
            self.request_catch_up(context);
        } else {
            self.report_gap(context);
        }
    }
}

/// A frozen peer keeps its session open for a while, and would occupy the fetch budget.
pub(super) fn is_reachable(context: &Context, peer: NodeId) -> bool {
    context.writer.get_links().is_open(peer)
        && context.now - context.peers.get_state(peer).last_response_time
            < context.settings.lease_duration * 2 / 3
}
