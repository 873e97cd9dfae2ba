//! The fetches of one replica: when the next starts, whom it asks, and when the peers are exhausted.
//!
//! A replica has one fetch at a time. It decides by itself what to do with the answers.

use std::time::Duration;

use walbroker_core::coverage::mark_branch;
use walbroker_core::protocol::{Fetch, RequestBody};
use walbroker_core::timeouts::RECOVERY_ELECTION_TIMEOUT;
use walbroker_core::{Instant, Lsn, Membership, NodeId, Term, TimelineId};

use super::fetches::{FETCH_SLACK_BYTES, FetchRank};
use super::offloaded_prefix::OffloadedPrefixes;
use crate::SessionId;
use crate::context::Context;

const FETCH_TIMEOUT: Duration = Duration::from_secs(3);
/// After a longer fetch the next peer is tried, whose link may be faster.
const SLOW_FETCH_DURATION: Duration = Duration::from_secs(1);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A peer's first answers can predate the commit of the missing bytes.
const ALARM_ANSWER_COUNT: u8 = 3;

/// The queue in which a fetch waits for the node's budget.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Priority {
    Urgent,
    /// Within a donor's slack, while two peers serve.
    Deferred,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Waiting { until: Instant },
    Queued,
    Deferred(FetchRank),
    Fetching { donor: NodeId, deadline: Instant },
}

/// Whom the next fetch asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum DonorChoice {
    /// The peer with slack and the fewest pending bytes. A slow peer would otherwise occupy the node's window.
    LeastLoaded,
    /// Once a donor has brought nothing: each peer in turn, for as long as it helps.
    InTurn,
    Preferred(NodeId),
}

/// An LSN that the peers should reach without this replica, and since when.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ExpectedLsn {
    target: Option<(Lsn, Instant)>,
}

impl ExpectedLsn {
    /// Expects `next_lsn` from now on, if `reached_lsn` covers the previous expectation.
    pub(super) fn update_target(&mut self, now: Instant, reached_lsn: Lsn, next_lsn: Lsn) {
        if self.target.is_none_or(|(lsn, _)| lsn <= reached_lsn) {
            self.target = (reached_lsn < next_lsn).then_some((next_lsn, now));
        }
    }

    pub(super) fn is_overdue(self, now: Instant, timeout: Duration) -> bool {
        self.target.is_some_and(|(_, time)| now - time >= timeout)
    }
}

#[derive(Debug)]
pub(crate) struct CatchUp {
    timeline: TimelineId,
    step: Step,
    donor_choice: DonorChoice,
    donor_cursor: usize,
    donor_end_lsn: Lsn,
    /// Consecutive attempts that brought nothing.
    miss_count: u32,
    /// For each peer, the consecutive answers without a better log since the target last changed.
    short_answer_counts: [u8; Membership::MAX_NODE_COUNT],
    recovery_deadline: Option<Instant>,
    /// The latest expiry of the grants of the peers that have answered a joining replica. `None` if
    /// one is unknown, or if this replica may have granted at its membership version.
    peer_grant_expiry: Option<Instant>,
    /// Present once a fetch has failed, until the log advances.
    pub(super) offloaded_prefixes: Option<OffloadedPrefixes>,
    /// Whether a client waits for the replica.
    is_requested: bool,
    /// The last writer that the unverified replica has refused, which learns when that ends.
    pub(crate) refused_writer: Option<(SessionId, Term)>,
    /// The time of the last request for a backfill, and the end of the log then.
    last_backfill: Option<(Instant, Lsn)>,
    /// The lag when the last fetch started.
    pub(super) last_lag_bytes: u64,
    pub(super) expected_commit: ExpectedLsn,
    /// The first uncommitted byte.
    pub(super) expected_advance: ExpectedLsn,
    pub(super) expected_upload: ExpectedLsn,
}

impl CatchUp {
    pub(crate) fn new(context: &Context, timeline: TimelineId) -> Self {
        Self {
            timeline,
            step: Step::Waiting { until: context.now },
            donor_choice: DonorChoice::LeastLoaded,
            // The hash spreads the fetches of a rebuilding node over all its peers.
            donor_cursor: timeline.hash_with_node(context.node) as u16 as usize,
            donor_end_lsn: Lsn(0),
            miss_count: 0,
            short_answer_counts: Default::default(),
            recovery_deadline: None,
            peer_grant_expiry: None,
            offloaded_prefixes: None,
            is_requested: false,
            refused_writer: None,
            last_backfill: None,
            last_lag_bytes: 0,
            expected_commit: ExpectedLsn::default(),
            expected_advance: ExpectedLsn::default(),
            expected_upload: ExpectedLsn::default(),
        }
    }

    /// Releases the fetch and the election in flight.
    pub(super) fn cancel_all(self, context: &mut Context) {
        context.fetches.finish_fetch(self.timeline);
        context.writer.close_timeline(self.timeline);
    }

    /// Returns the end of the log of the last donor.
    pub(super) fn get_donor_end_lsn(&self) -> Lsn {
        self.donor_end_lsn
    }

    /// Returns whether the last attempt has brought nothing.
    pub(super) fn has_missed(&self) -> bool {
        self.miss_count > 0
    }

    /// Returns whether the next fetch only repeats the last one with another peer.
    pub(super) fn has_missed_once(&self) -> bool {
        self.miss_count == 1
    }

    /// Returns whether the last `donor_count` attempts, which ask the donors in turn, have brought nothing.
    pub(super) fn has_missed_each_donor(&self, donor_count: usize) -> bool {
        self.miss_count as usize >= donor_count
    }

    pub(super) fn is_deferred(&self) -> bool {
        matches!(self.step, Step::Deferred(_))
    }

    /// Returns whether the fetch is deferred at `rank` or an earlier one.
    pub(super) fn has_rank(&self, rank: FetchRank) -> bool {
        matches!(self.step, Step::Deferred(current) if current <= rank)
    }

    pub(super) fn is_retry_due(&self, now: Instant) -> bool {
        matches!(self.step, Step::Waiting { until } if now >= until)
    }

    /// Returns whether a fetch is in flight, or continues one.
    pub(super) fn is_active(&self) -> bool {
        matches!(
            self.step,
            Step::Fetching { .. } | Step::Deferred(FetchRank::Continuing)
        )
    }

    pub(super) fn is_fetching_from(&self, peer: NodeId) -> bool {
        matches!(self.step, Step::Fetching { donor, .. } if donor == peer)
    }

    /// Makes the next fetch ask `peer` without a delay, because its session has just opened.
    pub(crate) fn retry_with(&mut self, context: &mut Context, peer: NodeId) {
        if matches!(self.step, Step::Waiting { .. }) {
            self.donor_choice = DonorChoice::Preferred(peer);
            self.queue_fetch(context);
        }
    }

    /// Returns whether the fetch in flight has timed out or lost its donor.
    pub(super) fn has_fetch_failed(&self, context: &Context) -> bool {
        matches!(self.step, Step::Fetching { donor, deadline } if context.now >= deadline || !context.is_peer_alive(donor))
    }

    /// Notes that the fetch in flight was refused or has timed out.
    pub(super) fn record_failed_fetch(&mut self) {
        if let Step::Fetching { donor, .. } = self.step {
            let prefixes = self.offloaded_prefixes.get_or_insert_default();
            prefixes.record_failure(donor);
        }
    }

    fn is_fetch_slow(&self, now: Instant) -> bool {
        matches!(self.step, Step::Fetching { deadline, .. } if now + FETCH_TIMEOUT >= deadline + SLOW_FETCH_DURATION)
    }

    /// Queues an urgent fetch, unless one is queued or in flight.
    pub(super) fn queue_fetch(&mut self, context: &mut Context) {
        if matches!(self.step, Step::Waiting { .. }) || self.is_deferred() {
            self.step = Step::Queued;
            context
                .fetches
                .push_urgent(self.timeline, self.is_requested);
        }
    }

    /// [`Self::select_donor`] ignores the entry that remains in the other queue.
    pub(super) fn prioritize_fetches(&mut self, context: &mut Context) {
        let was_requested = std::mem::replace(&mut self.is_requested, true);
        context
            .fetches
            .deferred
            .bulk_timelines
            .remove(&self.timeline);
        if !was_requested && self.step == Step::Queued {
            context.fetches.push_urgent(self.timeline, true);
        }
    }

    /// Takes the fetch from its queue until the next sweep.
    pub(super) fn postpone_fetch(&mut self, now: Instant) {
        self.step = Step::Waiting { until: now };
    }

    /// Queues the fetch for `donor`, and for the other `peers` if any of them will do.
    pub(super) fn defer_fetch(
        &mut self,
        context: &mut Context,
        (donor, peers): (NodeId, &[NodeId]),
        is_verified: bool,
        rank: FetchRank,
    ) {
        self.step = Step::Deferred(rank);
        if !self.has_missed() {
            self.donor_choice = DonorChoice::LeastLoaded;
        }
        let (fetches, is_first_choice) = (
            &mut context.fetches.deferred,
            self.donor_choice == DonorChoice::LeastLoaded,
        );
        for &peer in peers
            .iter()
            .filter(|&&peer| is_first_choice || peer == donor)
        {
            fetches.push_fetch(peer, self.timeline, rank);
        }
        if !is_verified && !self.is_requested {
            fetches.bulk_timelines.insert(self.timeline);
        }
    }

    /// Selects among the reachable `peers`. Returns `None` if the fetch has left the queue of
    /// `priority`, or must wait for a peer.
    pub(crate) fn select_donor(
        &mut self,
        context: &Context,
        priority: Priority,
        peers: &[NodeId],
    ) -> Option<NodeId> {
        let ready_donor = match (self.step, priority) {
            (Step::Queued, Priority::Urgent) => None,
            (Step::Deferred(_), Priority::Deferred) => context.fetches.deferred.current_donor,
            _ => return None,
        };
        if peers.is_empty() {
            self.step = Step::Waiting { until: context.now };
            return None;
        }
        let get_peer = |cursor: usize| peers[cursor % peers.len()];
        let compute_rank = |peer| match self.donor_choice {
            DonorChoice::LeastLoaded => match ready_donor {
                Some(donor) => u64::from(peer != donor),
                None if context.fetches.deferred.lacks_slack(context.now, peer) => u64::MAX,
                None => context.fetches.get_pending_bytes(peer),
            },
            DonorChoice::InTurn => 0,
            DonorChoice::Preferred(preferred) => u64::from(peer != preferred),
        };
        self.donor_cursor = (self.donor_cursor..)
            .take(peers.len())
            .min_by_key(|&cursor| compute_rank(get_peer(cursor)))?;
        Some(get_peer(self.donor_cursor))
    }

    /// Sends the queued fetch.
    pub(crate) fn start_fetch(&mut self, context: &mut Context, donor: NodeId, fetch: Fetch) {
        if self.is_deferred() {
            let lag_bytes = u64::from(fetch.max_bytes).saturating_sub(FETCH_SLACK_BYTES);
            (context.fetches.deferred).start_fetch(context.now, donor, self.timeline, lag_bytes);
        } else {
            context
                .fetches
                .start_urgent(donor, self.timeline, fetch.max_bytes.into());
        }
        let deadline = context.now + FETCH_TIMEOUT;
        self.step = Step::Fetching { donor, deadline };
        let body = RequestBody::Fetch(Box::new(fetch));
        context
            .writer
            .links_mut()
            .send_request(donor, self.timeline, body);
    }

    /// Returns whether a replica whose log ends at `end_lsn` may ask its writer for bytes now.
    pub(super) fn start_backfill(&mut self, now: Instant, end_lsn: Lsn) -> bool {
        let is_due = (self.last_backfill)
            .is_none_or(|(time, lsn)| lsn != end_lsn || now - time >= MAX_RETRY_DELAY);
        if is_due {
            self.last_backfill = Some((now, end_lsn));
        }
        is_due
    }

    pub(crate) fn record_donor_end(&mut self, end_lsn: Lsn) {
        self.donor_end_lsn = end_lsn;
    }

    /// Ends the attempt of a replica that still needs a fetch.
    /// Returns whether the next one is queued at once. With `needs_other_answers` it asks the next
    /// peer even after progress, because the end of a busy donor's log is never reached.
    pub(crate) fn schedule_retry(
        &mut self,
        context: &mut Context,
        has_advanced: bool,
        needs_other_answers: bool,
    ) -> bool {
        context.fetches.finish_fetch(self.timeline);
        self.miss_count = if has_advanced {
            0
        } else {
            self.miss_count.saturating_add(1)
        };
        if !has_advanced || needs_other_answers {
            self.donor_choice = DonorChoice::InTurn;
            self.donor_cursor += 1;
        } else if self.is_fetch_slow(context.now) {
            if matches!(self.donor_choice, DonorChoice::Preferred(_)) {
                self.donor_choice = DonorChoice::LeastLoaded;
            }
            self.donor_cursor += 1;
        }
        // The first miss only means that the other peer must be asked.
        let delay = (MIN_RETRY_DELAY * self.miss_count.saturating_sub(1)).min(MAX_RETRY_DELAY);
        self.step = Step::Waiting {
            until: context.now + delay,
        };
        if has_advanced && !needs_other_answers {
            // Behind all others, the next fetch would find a new gap, and no replica would ever catch up.
            self.step = Step::Queued;
            context.fetches.push_continuing(self.timeline);
        } else if delay.is_zero() {
            self.queue_fetch(context);
        }
        delay.is_zero()
    }

    /// Counts an answer of `donor`. Returns whether every peer of `node` has now shown repeatedly
    /// that its log is too short.
    pub(super) fn count_answer(
        &mut self,
        membership: &Membership,
        node: NodeId,
        donor: NodeId,
        is_short: bool,
    ) -> bool {
        let Some(index) = membership.find_index(donor) else {
            return false;
        };
        let count = &mut self.short_answer_counts[index];
        *count = if is_short { count.saturating_add(1) } else { 0 };
        let mut counts = membership.iter_nodes().zip(self.short_answer_counts);
        counts.all(|(peer, count)| peer == node || count >= ALARM_ANSWER_COUNT)
    }

    pub(super) fn reset_answer_counts(&mut self) {
        let has_counts = self.short_answer_counts.iter().any(|&count| count > 0);
        mark_branch("short_answers_discarded", has_counts);
        self.short_answer_counts = Default::default();
    }

    pub(super) fn get_peer_grant_expiry(&self) -> Option<Instant> {
        self.peer_grant_expiry
    }

    /// Starts to collect the peers' grants for a joining replica, or with `None` stops.
    pub(crate) fn reset_peer_grants(&mut self, start_time: Option<Instant>) {
        self.peer_grant_expiry = start_time;
    }

    pub(super) fn record_peer_grant(&mut self, now: Instant, remaining_millis: Option<u32>) {
        self.peer_grant_expiry = self
            .peer_grant_expiry
            .zip(remaining_millis)
            .map(|(known, millis)| known.max(now + Duration::from_millis(millis.into())));
    }

    pub(super) fn is_recovering_tail(&self, now: Instant) -> bool {
        Some(now) < self.recovery_deadline
    }

    /// Returns whether the caller must stand for election, because neither peer has helped. The
    /// election's timeout counts from `start_time`.
    pub(super) fn start_tail_recovery(&mut self, start_time: Instant) -> bool {
        let is_due = self.miss_count >= 2 && self.recovery_deadline.is_none();
        if is_due {
            self.recovery_deadline = Some(start_time + RECOVERY_ELECTION_TIMEOUT);
        }
        is_due
    }

    /// Abandons an election that has not completed in time, so that another can start.
    pub(crate) fn expire_tail_recovery(&mut self, context: &mut Context) {
        let expired = self
            .recovery_deadline
            .take_if(|deadline| context.now >= *deadline);
        if expired.is_some() {
            context.writer.close_timeline(self.timeline);
        }
    }
}
