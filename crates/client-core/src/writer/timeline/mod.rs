//! One timeline's writer: its state, appends and commits.

mod backfill;
mod delegation;
mod election;
mod held;
mod merging;
mod refusals;
mod reservations;
mod rivals;
mod shedding;
mod successor_check;
mod unanimity;

use std::cmp::Reverse;
use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;
use walbroker_catalog::{ConsumerSpec, TimelineSpec};
use walbroker_core::protocol::{
    Append, Candidacy, Elected, MAX_CHUNK_BYTES, Refusal, ReplicaState, ReplyBody, RequestBody,
    RequestTag, Vote,
};
use walbroker_core::{
    Instant, Lsn, Membership, MembershipVersion, NodeId, TenantId, Term, TermHistory, TimelineId,
    WriterId,
};

pub use self::delegation::Delegation;
use self::held::HeldChunks;
use self::merging::merge_chunks;
use self::reservations::{LimitedReplica, count_chunks_below};
use self::rivals::Contention;
use self::shedding::Shedding;
use self::successor_check::SuccessorCheck;
use self::unanimity::Unanimity;
use super::table::TimelineIndex;
use super::{ANNOUNCEMENT_DELAY, Context, WriterError, WriterEvent};

#[derive(Clone, Debug)]
enum Phase {
    Electing {
        start_time: Instant,
        best_vote: Option<Box<ReplicaState>>,
        /// The voters' highest `writer_promise`.
        writer_term: Term,
        witnessed_lsn: Lsn,
    },
    /// The best log ended below a witnessed LSN, or a rival has a higher term. The timer starts
    /// another election.
    Abandoned,
    /// The term is won. `adoption_deadline` is cleared once a quorum has flushed the adopted log.
    Leading {
        history: TermHistory,
        adoption_deadline: Option<Instant>,
    },
}

/// What the writer knows of one replica in the current term.
#[derive(Clone, Debug, Default)]
struct Replica {
    has_voted: bool,
    /// A request was refused, so nothing more is sent until the replica is synchronized again.
    is_suspended: bool,
    shedding: Shedding,
    /// A fetch on its behalf is in flight.
    awaits_backfill: bool,
    flush_lsn: Option<Lsn>,
    refusal: Option<Box<Refusal>>,
    /// How many retries [`TimelineWriter::postpone_poll`] may still omit.
    postponement_count: u8,
    /// Present while the replica gets only the bytes that it has reserved.
    limited: Option<Box<LimitedReplica>>,
}

#[derive(Clone, Debug)]
enum Throttle {
    Inactive,
    Slowed { since: Instant },
    Blocked(Box<Refusal>),
}

#[derive(Clone, Debug)]
pub(super) struct TimelineWriter {
    id: TimelineId,
    index: TimelineIndex,
    pub(super) tenant: TenantId,
    writer: WriterId,
    /// `Open` becomes `Reopen` when the first adopted log is committed.
    candidacy: Candidacy,
    pub(super) delegation: Option<Delegation>,
    /// Whether it has reported `Opened`, and accepts appends.
    is_open: bool,
    /// Unlike a replica's tail recovery, a client's seal stands again until it wins.
    pub(super) is_sealer: bool,
    membership: Membership,
    term: Term,
    /// The terms in which it may have written the bytes above `commit_lsn`.
    led_terms: Vec<Term>,
    phase: Phase,
    unanimity: Unanimity,
    replicas: [Replica; Membership::MAX_NODE_COUNT],
    /// The chunks that end above `commit_lsn`, each with its LSN. A quiet timeline's only chunk is
    /// inline, where a prefetch of the timeline covers it.
    buffer: SmallVec<[(Lsn, Bytes); 1]>,
    /// The end of `buffer`.
    end_lsn: Lsn,
    held: Option<Box<HeldChunks>>,
    commit_lsn: Lsn,
    pub(super) announced_lsn: Lsn,
    /// The highest trim point that a member has announced.
    trimmed_lsn: Option<Lsn>,
    /// `end_lsn` at the last [`Self::review_shedding`].
    reviewed_lsn: Lsn,
    consumer: ConsumerSpec,
    timer_deadline: Option<Instant>,
    retry_count: u8,
    short_election_count: u8,
    contention: Contention,
    successor_check: Option<Box<SuccessorCheck>>,
    throttle: Throttle,
}

impl TimelineWriter {
    pub(super) fn new(
        index: TimelineIndex,
        spec: &TimelineSpec,
        writer: WriterId,
        candidacy: Candidacy,
    ) -> Self {
        Self {
            id: spec.id,
            index,
            tenant: spec.tenant,
            writer,
            candidacy,
            delegation: None,
            is_open: false,
            is_sealer: false,
            membership: spec.membership,
            term: Term(0),
            led_terms: Vec::new(),
            phase: Phase::Abandoned,
            unanimity: Unanimity::NoVote,
            replicas: Default::default(),
            buffer: SmallVec::new(),
            end_lsn: Lsn(0),
            held: None,
            commit_lsn: Lsn(0),
            announced_lsn: Lsn(0),
            trimmed_lsn: None,
            reviewed_lsn: Lsn(0),
            consumer: spec.consumer,
            timer_deadline: None,
            retry_count: 0,
            short_election_count: 0,
            contention: Contention::default(),
            successor_check: None,
            throttle: Throttle::Inactive,
        }
    }

    pub(super) fn get_buffered_bytes(&self) -> u64 {
        self.end_lsn - self.commit_lsn + self.get_held_bytes()
    }

    pub(super) fn get_refusals(&self) -> Vec<(NodeId, Option<Refusal>)> {
        let refusals = self
            .replicas
            .iter()
            .map(|replica| replica.refusal.as_deref().cloned());
        self.membership.iter_nodes().zip(refusals).collect()
    }

    pub(super) fn update_membership(&mut self, context: &mut Context, membership: Membership) {
        if membership.version > self.membership.version {
            self.membership = membership;
            self.update_route(context);
            self.unanimity = Unanimity::Impossible;
            self.cancel_waiver();
            self.reset_replicas(context);
        }
    }

    pub(super) fn update_consumer(&mut self, context: &mut Context, consumer: ConsumerSpec) {
        self.consumer = consumer;
        self.update_route(context);
    }

    fn update_route(&self, context: &mut Context) {
        if let Some(route) = context.flow.queue.get_route_mut(self.tenant, self.id) {
            (*route, context.flow.is_dirty) = (self.get_route(), true);
        }
    }

    pub(super) fn discard_replies(&mut self, nodes: &[NodeId]) {
        if nodes.iter().any(|&node| self.membership.contains(node)) {
            self.cancel_waiver();
        }
        for (node, replica) in self.membership.iter_nodes().zip(&mut self.replicas) {
            if nodes.contains(&node) {
                (replica.has_voted, replica.flush_lsn) = (false, None);
                self.unanimity = Unanimity::Impossible;
            }
        }
    }

    /// Sends `node` everything that the current phase needs. Every request is idempotent.
    pub(super) fn synchronize_replica(&mut self, context: &mut Context, node: NodeId) {
        let Some(index) = self.membership.find_index(node) else {
            return;
        };
        self.replicas[index].is_suspended = false;
        let (membership_version, writer, candidacy) =
            (self.membership.version, self.writer, self.candidacy);
        let vote_candidacy = self.get_vote_candidacy();
        let mut send = |body| context.links.send_request(node, self.id, body);
        // An isolated node ends its sessions when it is excluded, and so misses a relay.
        if let Some(lsn) = self.trimmed_lsn {
            send(RequestBody::Trimmed(lsn));
        }
        match &self.phase {
            Phase::Abandoned => {}
            Phase::Electing { .. } => {
                send(RequestBody::Vote(Vote {
                    membership_version,
                    term: self.term,
                    writer,
                    candidacy: vote_candidacy,
                }));
            }
            Phase::Leading { history, .. } => {
                let history = history.clone();
                send(RequestBody::Elected(Box::new(Elected {
                    membership_version,
                    writer,
                    candidacy,
                    history,
                })));
                let limited = &mut self.replicas[index].limited;
                let is_limited = limited.is_some() && context.flow.is_credit_enabled(node);
                *limited = is_limited.then(Box::default);
                if (is_limited || self.buffer.is_empty()) && self.commit_lsn > Lsn(0) {
                    self.send_append(context, node, self.commit_lsn, &Bytes::new());
                }
                if is_limited {
                    return self.request_reservation(context, index, node);
                }
                for (lsn, data) in merge_chunks(self.buffer.iter()) {
                    self.send_append(context, node, lsn, &data);
                }
            }
        }
    }

    pub(super) fn append_data(
        &mut self,
        context: &mut Context,
        mut data: Bytes,
    ) -> Result<Lsn, WriterError> {
        if !self.is_open {
            return Err(WriterError::NotOpen);
        }
        if let Throttle::Blocked(refusal) = &self.throttle {
            return Err(WriterError::Refused((**refusal).clone()));
        }
        (context.buffer_usage).add_bytes(self.tenant, data.len() as u64);
        while !data.is_empty() {
            let chunk = data.split_to(data.len().min(MAX_CHUNK_BYTES));
            self.submit_chunk(context, chunk);
        }
        Ok(self.end_lsn + self.get_held_bytes())
    }

    pub(super) fn announce_commit(&mut self, context: &mut Context) {
        if self.announced_lsn < self.commit_lsn {
            self.broadcast_append(context, self.commit_lsn, &Bytes::new());
        }
    }

    /// Tells the other members that `node` has trimmed below `lsn`. One may reach no peer or broker.
    pub(super) fn relay_trim(&mut self, context: &mut Context, node: NodeId, lsn: Lsn) {
        self.trimmed_lsn = self.trimmed_lsn.max(Some(lsn));
        for peer in self.membership.iter_peers(node) {
            let body = RequestBody::Trimmed(lsn);
            context.links.send_request(peer, self.id, body);
        }
    }

    pub(super) fn handle_reply(
        &mut self,
        context: &mut Context,
        node: NodeId,
        body: ReplyBody,
    ) -> Result<(), WriterError> {
        let Some(index) = self.membership.find_index(node) else {
            return Ok(());
        };
        match body {
            ReplyBody::Voted(state)
                if self.is_current(state.promise.term, state.membership_version)
                    && state.promise.writer == Some(self.writer) =>
            {
                self.check_followed_term(&state)?;
                self.unanimity.record_vote(index, &state);
                self.handle_vote(context, index, state)?;
                self.open_if_unanimous(context);
                Ok(())
            }
            ReplyBody::Flushed(flushed)
                if self.is_current(flushed.term, flushed.membership_version) =>
            {
                self.handle_flush(context, index, flushed.flush_lsn);
                Ok(())
            }
            ReplyBody::Reserved(reserved) if reserved.term == self.term => {
                self.handle_reserved(context, index, node, reserved);
                Ok(())
            }
            ReplyBody::Refused(refused) if refused.tag == RequestTag::Write(self.term) => {
                self.handle_refusal(context, index, refused.refusal)
            }
            _ => Ok(()),
        }
    }

    pub(super) fn handle_timer(
        &mut self,
        context: &mut Context,
        deadline: Instant,
    ) -> Result<(), WriterError> {
        if self
            .timer_deadline
            .take_if(|current| *current == deadline)
            .is_none()
            || self.resolve_fence(context)?
        {
            return Ok(());
        }
        match self.phase {
            Phase::Leading {
                adoption_deadline: Some(deadline),
                ..
            } if context.now < deadline => {
                self.set_timer(context, deadline - context.now);
            }
            // A new election needs the same quorum, and would discard the replies that are on their
            // way. A writer whose round trip exceeds the timeout would then never commit.
            Phase::Leading {
                adoption_deadline: Some(_),
                ..
            } if !self.get_quorum_value(|replica| replica.flush_lsn.is_some()) => {
                self.set_timer(context, context.settings.max_retry_delay);
            }
            // The quorum's best log is too short, and the last vote has not arrived.
            Phase::Electing { .. } if self.get_quorum_value(|replica| replica.has_voted) => {
                return self.restart_election(context, self.term);
            }
            Phase::Abandoned
            | Phase::Leading {
                adoption_deadline: Some(_),
                ..
            } => return self.restart_election(context, self.term),
            _ => {}
        }
        self.retry_count = self.retry_count.saturating_add(1);
        // An idle writer would otherwise ask one sealed replica forever, and keep it awake.
        let mut fencing_terms = self.replicas.iter().filter_map(Replica::find_fencing_term);
        let may_be_sealed = fencing_terms.any(|term| term.is_sealed());
        for (index, node) in self.membership.iter_nodes().enumerate() {
            if may_be_sealed
                || (self.replicas[index].is_suspended && !self.postpone_poll(context, index))
            {
                self.synchronize_replica(context, node);
            }
        }
        Ok(())
    }

    /// A node can leave and rejoin with an empty replica within two membership versions, so a
    /// reply counts only if it is at most one version old.
    fn is_current(&self, term: Term, version: MembershipVersion) -> bool {
        term == self.term && version.next() >= self.membership.version
    }

    fn get_quorum_value<T: Ord + Copy + Default>(&self, get_value: impl Fn(&Replica) -> T) -> T {
        self.membership.get_quorum_value(|node| {
            self.membership
                .find_index(node)
                .map(|index| get_value(&self.replicas[index]))
                .unwrap_or_default()
        })
    }

    fn reset_replicas(&mut self, context: &mut Context) {
        self.replicas = Default::default();
        for node in self.membership.iter_nodes() {
            context.links.connect_node(node);
            self.synchronize_replica(context, node);
        }
    }

    fn set_timer(&mut self, context: &mut Context, delay: Duration) {
        let deadline = context.now + delay;
        if self.timer_deadline.is_none_or(|current| deadline < current) {
            self.timer_deadline = Some(deadline);
            context.timers.push(Reverse((deadline, self.id)));
        }
    }

    fn build_append(&self, lsn: Lsn, data: Bytes) -> RequestBody {
        RequestBody::Append(Append {
            membership_version: self.membership.version,
            term: self.term,
            lsn,
            commit_lsn: self.commit_lsn,
            data,
        })
    }

    /// Returns whether it has omitted a replica that needs a reservation.
    fn broadcast_append(&mut self, context: &mut Context, lsn: Lsn, data: &Bytes) -> bool {
        if !matches!(self.phase, Phase::Leading { .. }) {
            return false;
        }
        self.announced_lsn = self.commit_lsn;
        let mut has_limited_replica = false;
        for (node, replica) in self.membership.iter_nodes().zip(&self.replicas) {
            if replica.limited.is_some() && !data.is_empty() {
                has_limited_replica = true;
            } else if !replica.is_suspended {
                self.send_append(context, node, lsn, data);
            }
        }
        has_limited_replica
    }

    fn send_append(&self, context: &mut Context, node: NodeId, lsn: Lsn, data: &Bytes) {
        let links = &mut context.links;
        if !data.is_empty()
            && links.is_open(node)
            && context.flow.record_append(node, self.consumer, data.len())
        {
            links.send_request(node, self.id, RequestBody::Credit(0));
        }
        links.send_request(node, self.id, self.build_append(lsn, data.clone()));
    }

    fn handle_flush(&mut self, context: &mut Context, index: usize, flush_lsn: Lsn) {
        let replica = &mut self.replicas[index];
        let has_advanced = replica
            .flush_lsn
            .is_some_and(|previous| previous < flush_lsn);
        if !replica.is_suspended
            && (has_advanced || flush_lsn >= self.end_lsn)
            && replica.refusal.take().is_some()
        {
            self.retry_count = 0;
        }
        replica.flush_lsn = replica.flush_lsn.max(Some(flush_lsn));
        // A refusing replica that advances has found space.
        if has_advanced
            && replica.is_suspended
            && replica.refusal.as_deref() == Some(&Refusal::Backpressure)
        {
            self.set_timer(context, context.settings.min_retry_delay);
        }
        // The last acknowledgement of each append changes nothing.
        if flush_lsn <= self.commit_lsn && self.is_established() {
            return;
        }
        let quorum_lsn = self.get_quorum_value(|replica| replica.flush_lsn);
        let Phase::Leading {
            history,
            adoption_deadline,
        } = &mut self.phase
        else {
            return;
        };
        // A replica's last log term is this term only from the adopted LSN. Below it, a later
        // election could still prefer another log, however many replicas hold these bytes.
        let Some(commit_lsn) = quorum_lsn.filter(|&lsn| lsn >= history.get_adopted_lsn()) else {
            return;
        };
        let (term, was_adopting) = (self.term, adoption_deadline.take().is_some());
        if was_adopting {
            self.contention = Contention::default();
        }
        if was_adopting && !self.is_open {
            self.finish_opening(context, commit_lsn);
            context.due_announcements.push(self.index);
        } else if self.commit_lsn < commit_lsn && commit_lsn <= self.end_lsn {
            self.release_buffer(context, commit_lsn);
            let event = WriterEvent::Committed { term, commit_lsn };
            context.events.push_back((self.id, event));
            self.schedule_announcement(context);
        }
    }

    /// Returns whether a quorum has flushed the log that the current term adopted.
    fn is_established(&self) -> bool {
        matches!(
            self.phase,
            Phase::Leading {
                adoption_deadline: None,
                ..
            }
        )
    }

    fn finish_opening(&mut self, context: &mut Context, end_lsn: Lsn) {
        let term = self.term;
        if self.candidacy == Candidacy::Open {
            self.candidacy = Candidacy::Reopen(term);
        }
        self.is_open = self.candidacy != Candidacy::TailRecovery;
        (self.commit_lsn, self.end_lsn) = (end_lsn, end_lsn);
        (context.events).push_back((self.id, WriterEvent::Opened { term, end_lsn }));
    }

    fn schedule_announcement(&mut self, context: &mut Context) {
        if matches!(self.consumer, ConsumerSpec::Shard(_)) {
            context.due_announcements.push(self.index);
        } else {
            let time = context.now + ANNOUNCEMENT_DELAY;
            context
                .delayed_announcements
                .push_back((time, self.index, self.commit_lsn));
        }
    }

    fn release_buffer(&mut self, context: &mut Context, commit_lsn: Lsn) {
        (context.buffer_usage).release_bytes(self.tenant, commit_lsn - self.commit_lsn);
        self.commit_lsn = commit_lsn;
        if self.led_terms.len() > 1 {
            self.led_terms = vec![self.term];
        }
        self.throttle = Throttle::Inactive;
        let committed_count = count_chunks_below(&self.buffer, commit_lsn);
        self.buffer.drain(..committed_count);
        if self.buffer.is_empty() {
            self.buffer.shrink_to_fit();
        }
    }
}
