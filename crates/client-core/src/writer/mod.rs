//! The writer side of replication, for any number of timelines.
//!
//! A writer wins a term from a quorum, adopts the best log among the voters, and commits once a
//! quorum has flushed. It buffers only uncommitted bytes: a replica that lacks older bytes fetches
//! them from its peers, or through the writer if it reaches none.

mod backlog;
mod batch_interval;
mod capacity;
mod flow;
mod queue;
mod table;
mod timeline;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use walbroker_catalog::{ConsumerSpec, TimelineSpec};
use walbroker_core::generations::GenerationTable;
use walbroker_core::links::{LinkEvent, Links};
use walbroker_core::protocol::{Candidacy, Refusal, ReplyBody, Response};
use walbroker_core::timeouts::{ADOPTION_TIMEOUT, MAX_WRITER_RETRY_DELAY};
use walbroker_core::{Generation, Instant, Lsn, Membership, NodeId, Term, TimelineId, WriterId};

pub use self::batch_interval::BatchIntervalController;
use self::capacity::BufferUsage;
pub use self::capacity::MAX_BUFFER_BYTES;
use self::flow::FlowControl;
use self::queue::ScanPosition;
use self::table::{TimelineIndex, TimelineTable};
pub use self::timeline::Delegation;
use self::timeline::TimelineWriter;

/// How long the commit of a timeline without a page server waits for an append to carry it. A
/// separate announcement doubles the messages of a writer that waits for each commit.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_millis(2);

/// The timeouts of a [`Writer`].
#[derive(Clone, Copy, Debug)]
pub struct WriterSettings {
    /// The first delay before a refused request is sent again. It doubles with each retry.
    pub min_retry_delay: Duration,
    /// Below the tail recovery timeout, so that a refused writer still counts as active.
    pub max_retry_delay: Duration,
    /// A term whose adopted log is not committed within this time stands again, because the only
    /// replica that holds that log may have failed. It first waits for a quorum to answer.
    pub adoption_timeout: Duration,
    /// How long a retention limit only slows a timeline before new appends are refused.
    pub throttle_timeout: Duration,
}

impl Default for WriterSettings {
    fn default() -> Self {
        Self {
            min_retry_delay: Duration::from_millis(20),
            max_retry_delay: MAX_WRITER_RETRY_DELAY,
            adoption_timeout: ADOPTION_TIMEOUT,
            throttle_timeout: Duration::from_secs(5),
        }
    }
}

/// Why a timeline cannot be written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriterError {
    #[error("the timeline is not open for writing")]
    NotOpen,
    #[error("another writer has opened the timeline at term {term}")]
    Fenced { term: Term },
    #[error("the timeline is sealed")]
    Sealed,
    #[error("the replicas' logs end at LSN {end_lsn}, below the committed LSN {witnessed_lsn}")]
    LogLost { end_lsn: Lsn, witnessed_lsn: Lsn },
    /// Only a [`Delegation`] fails like this. Any other writer stands again.
    #[error("the timeline needs an election above term {term}")]
    Interrupted { term: Term },
    /// The term of a [`Delegation::Resume`] or [`Delegation::OpenAfter`].
    #[error("no writer has opened the timeline at term {term}")]
    UnknownTerm { term: Term },
    /// A gateway has refused its client, for a `reason` of `gateway.proto`.
    #[error("{message}")]
    Gateway {
        reason: &'static str,
        message: String,
    },
    #[error(transparent)]
    Refused(Refusal),
}

/// What happened to a timeline of a [`Writer`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WriterEvent {
    /// The log is committed up to its end, `end_lsn`, and accepts appends. Reported once.
    Opened { term: Term, end_lsn: Lsn },
    /// Every byte below `commit_lsn` is durable on a quorum.
    Committed { term: Term, commit_lsn: Lsn },
    /// A retention limit has prevented commits for [`WriterSettings::throttle_timeout`]. Buffered
    /// appends are still retried, and new ones are refused until the next `Committed`.
    Blocked(Refusal),
    /// The timeline is closed. Appends above the last commit may or may not be in the log.
    Failed(WriterError),
}

/// The state that all timelines of a writer share.
#[derive(Clone, Debug, Default)]
struct Context {
    settings: WriterSettings,
    now: Instant,
    links: Links,
    events: VecDeque<(TimelineId, WriterEvent)>,
    timers: BinaryHeap<Reverse<(Instant, TimelineId)>>,
    /// Timelines whose commit LSN the next [`Writer::links_mut`] announces.
    due_announcements: Vec<TimelineIndex>,
    /// Commits whose announcement becomes due later, in order of time.
    delayed_announcements: VecDeque<(Instant, TimelineIndex, Lsn)>,
    /// The last timeline that appended, and the LSN from which its buffer waits for further appends
    /// to share a request. Like bytes in the network, they may also arrive through a resend.
    unsent: Option<(TimelineIndex, Lsn)>,
    buffer_usage: BufferUsage,
    flow: FlowControl,
}

/// Writes timelines over one session per log node.
///
/// After each input, the caller drains [`Self::poll_event`] and the commands of
/// [`Self::links_mut`]. It calls [`Self::handle_tick`] every few tens of milliseconds, or at
/// [`Self::get_next_deadline`].
#[derive(Clone, Debug)]
pub struct Writer {
    context: Context,
    generations: GenerationTable,
    timelines: TimelineTable,
}

impl Writer {
    /// Creates a writer with no timelines.
    pub fn new(settings: WriterSettings) -> Self {
        Self {
            context: Context {
                settings,
                ..Context::default()
            },
            generations: GenerationTable::default(),
            timelines: TimelineTable::default(),
        }
    }

    /// Lets a session shed load once it is `cost` beyond its credit. A simulation's appends are too
    /// small to reach the default.
    pub fn set_shedding_threshold(&mut self, cost: u64) {
        self.context.flow.shedding_threshold = Some(cost);
    }

    /// Starts an election, replacing any earlier opening of the timeline in this writer. `writer`
    /// must be unique among all openings. Applications pass [`Candidacy::Open`].
    pub fn open_timeline(
        &mut self,
        now: Instant,
        spec: &TimelineSpec,
        writer: WriterId,
        candidacy: Candidacy,
    ) {
        self.open_timeline_after(now, spec, writer, candidacy, Term(0));
    }

    /// Like [`Self::open_timeline`], on behalf of a gateway's client. `known_term` is a term that the
    /// replicas have reported, or zero.
    pub fn open_delegated(
        &mut self,
        now: Instant,
        spec: &TimelineSpec,
        writer: WriterId,
        delegation: Delegation,
        known_term: Term,
    ) {
        let candidacy = delegation.get_vote_candidacy();
        self.open_timeline_after(now, spec, writer, candidacy, known_term);
        if let Some(timeline) = self.timelines.get_timeline_mut(spec.id) {
            timeline.delegation = Some(delegation);
        }
    }

    /// Ends the timeline permanently. `Opened` reports its end, which covers every acknowledged
    /// byte and is the same for every seal of the timeline. The caller then closes the timeline.
    pub fn seal_timeline(&mut self, now: Instant, spec: &TimelineSpec, writer: WriterId) {
        let known_term = Term(Term::FIRST_SEALED.0 - 1);
        self.open_timeline_after(now, spec, writer, Candidacy::TailRecovery, known_term);
        if let Some(timeline) = self.timelines.get_timeline_mut(spec.id) {
            timeline.is_sealer = true;
        }
    }

    pub fn open_timeline_after(
        &mut self,
        now: Instant,
        spec: &TimelineSpec,
        writer: WriterId,
        candidacy: Candidacy,
        known_term: Term,
    ) {
        self.close_timeline(spec.id);
        self.context.now = now;
        self.context.buffer_usage.add_timeline(spec.tenant);
        let create = |index| TimelineWriter::new(index, spec, writer, candidacy);
        let timeline = self.timelines.insert_timeline(spec.id, create);
        timeline.start_election(&mut self.context, known_term);
    }

    /// Announces the last commit and forgets the timeline. Uncommitted appends may be lost.
    pub fn close_timeline(&mut self, id: TimelineId) {
        self.send_unsent();
        if let Some(mut timeline) = self.timelines.remove_timeline(id) {
            timeline.announce_commit(&mut self.context);
            (self.context.buffer_usage)
                .remove_timeline(timeline.tenant, timeline.get_buffered_bytes());
            self.context.flow.queue.remove_timeline(timeline.tenant, id);
            (self.context.flow.backlog).release_bytes(timeline.get_held_bytes());
        }
    }

    /// Sends `data` to the replicas and returns the LSN at which it ends. After an error, no byte
    /// of `data` is in the log.
    pub fn append_data(
        &mut self,
        now: Instant,
        timeline: TimelineId,
        data: Bytes,
    ) -> Result<Lsn, WriterError> {
        self.context.now = now;
        let index = self
            .timelines
            .find_index(timeline)
            .ok_or(WriterError::NotOpen)?;
        if self.context.unsent.is_some_and(|unsent| unsent.0 != index) {
            self.send_unsent();
        }
        let timeline = self
            .timelines
            .get_at_mut(index)
            .ok_or(WriterError::NotOpen)?;
        timeline.append_data(&mut self.context, data)
    }

    /// Adopts `membership` if it is newer. Replicas also report it when they refuse an older one.
    pub fn update_membership(
        &mut self,
        now: Instant,
        timeline: TimelineId,
        membership: Membership,
    ) {
        self.context.now = now;
        if let Some(timeline) = self.timelines.get_timeline_mut(timeline) {
            timeline.update_membership(&mut self.context, membership);
        }
    }

    /// Makes `timeline` wait for the credit of `consumer` instead of that of its previous one.
    pub fn update_consumer(&mut self, timeline: TimelineId, consumer: ConsumerSpec) {
        if let Some(timeline) = self.timelines.get_timeline_mut(timeline) {
            timeline.update_consumer(&mut self.context, consumer);
        }
    }

    /// Fails `timeline`, which the catalog has deleted, if it is open or opening.
    pub fn handle_deletion(&mut self, timeline: TimelineId) {
        if self.timelines.find_index(timeline).is_some() {
            self.fail_timeline(timeline, WriterError::Refused(Refusal::UnknownTimeline));
        }
    }

    /// Handles an event of the session with `node`.
    pub fn handle_link_event(&mut self, now: Instant, node: NodeId, event: LinkEvent) {
        self.route_link_event(now, node, event, |_| {});
    }

    /// Handles `event`, and passes the responses that do not concern a writer to `forward`.
    /// Responses from a superseded disk generation are dropped.
    pub fn route_link_event(
        &mut self,
        now: Instant,
        node: NodeId,
        event: LinkEvent,
        mut forward: impl FnMut(Response),
    ) {
        self.context.now = now;
        let LinkEvent::Responses(responses) = event else {
            return self.set_link_open(node, event == LinkEvent::Opened);
        };
        let ids = responses.iter().map(|response| match response {
            Response::Reply { timeline, body } if body.answers_writer() => Some(*timeline),
            _ => None,
        });
        let indexes = self.timelines.load_timelines(ids);
        let mut is_current = self.generations.is_link_current(node);
        for (response, index) in responses.into_iter().zip(indexes) {
            match response {
                Response::Generations(entries) => {
                    self.generations.identify_link(node, &entries);
                    let entries = self.raise_generations(entries);
                    is_current = self.generations.is_link_current(node);
                    forward(Response::Generations(entries));
                }
                Response::Credit(credit) => self.context.flow.handle_credit(now, node, credit),
                _ if !is_current => {}
                Response::Reply { timeline, body } if body.answers_writer() => {
                    if let Some(state) = index.and_then(|index| self.timelines.get_at_mut(index))
                        && let Err(error) = state.handle_reply(&mut self.context, node, body)
                    {
                        self.fail_timeline(timeline, error);
                    }
                }
                Response::Reply {
                    timeline,
                    body: ReplyBody::Trimmed(lsn),
                } => {
                    if let Some(writer) = self.timelines.get_timeline_mut(timeline) {
                        writer.relay_trim(&mut self.context, node, lsn);
                    }
                }
                Response::Reply {
                    timeline,
                    body: ReplyBody::FetchNeeded(fetch),
                } => {
                    if let Some(writer) = self.timelines.get_timeline_mut(timeline) {
                        writer.relay_fetch(&mut self.context, node, fetch);
                    }
                }
                _ => {
                    if let Response::Reply { timeline, body } = &response {
                        self.observe_reply(*timeline, body);
                    }
                    forward(response)
                }
            }
        }
    }

    /// Runs the timers that are due.
    pub fn handle_tick(&mut self, now: Instant) {
        self.context.now = now;
        self.context.flow.handle_tick(now);
        if self.context.flow.start_shedding_review(now) {
            for timeline in self.timelines.iter_mut() {
                timeline.review_shedding(&mut self.context);
            }
        }
        let delayed = &mut self.context.delayed_announcements;
        while let Some((_, index, commit_lsn)) = delayed.pop_front_if(|entry| entry.0 <= now) {
            // If an append has carried this commit, a later one has a delay of its own.
            let timeline = self.timelines.get_at_mut(index);
            if timeline.is_some_and(|timeline| timeline.announced_lsn < commit_lsn) {
                self.context.due_announcements.push(index);
            }
        }
        while let Some(&Reverse((deadline, timeline))) = self.context.timers.peek()
            && deadline <= now
        {
            self.context.timers.pop();
            if let Some(state) = self.timelines.get_timeline_mut(timeline)
                && let Err(error) = state.handle_timer(&mut self.context, deadline)
            {
                self.fail_timeline(timeline, error);
            }
        }
    }

    /// Returns the earliest time at which [`Self::handle_tick`] may have work.
    pub fn get_next_deadline(&self) -> Option<Instant> {
        let timer = self.context.timers.peek().map(|timer| timer.0.0);
        let announcement = self.context.delayed_announcements.front();
        let wait_deadline = self.context.flow.get_next_deadline();
        [timer, announcement.map(|entry| entry.0), wait_deadline]
            .into_iter()
            .flatten()
            .min()
    }

    /// Returns whether a page server waits for a commit that [`Self::links_mut`] will announce.
    pub fn has_due_announcements(&self) -> bool {
        !self.context.due_announcements.is_empty()
    }

    /// Makes every commit's announcement due, before the writer is dropped.
    pub fn release_announcements(&mut self) {
        let delayed = self.context.delayed_announcements.drain(..);
        (self.context.due_announcements).extend(delayed.map(|entry| entry.1));
    }

    /// Starts to load the state of `timelines`, so that the cache misses of their appends overlap.
    pub fn prefetch_timelines(&self, timelines: impl Iterator<Item = TimelineId>) {
        self.timelines.load_timelines(timelines.map(Some));
    }

    /// Returns the outgoing requests, after adding the appends for which the sessions now have credit,
    /// and the commit announcements that no append carried.
    pub fn links_mut(&mut self) -> &mut Links {
        self.send_unsent();
        self.release_appends();
        while let Some(index) = self.context.due_announcements.pop() {
            if let Some(timeline) = self.timelines.get_at_mut(index) {
                timeline.announce_commit(&mut self.context);
            }
        }
        &mut self.context.links
    }

    /// Returns the time of the last input. It suffices for an append, which then reads no clock.
    pub fn get_time(&self) -> Instant {
        self.context.now
    }

    /// Returns the state of the sessions.
    pub fn get_links(&self) -> &Links {
        &self.context.links
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<(TimelineId, WriterEvent)> {
        self.context.events.pop_front()
    }

    /// Returns the uncommitted bytes of all timelines. The caller limits them with
    /// [`Self::has_capacity`].
    pub fn get_buffered_bytes(&self) -> u64 {
        self.context.buffer_usage.total_bytes
    }

    /// Returns each replica of `timeline` with its unresolved refusal, to explain a timeout.
    pub fn get_refusals(&self, timeline: TimelineId) -> Vec<(NodeId, Option<Refusal>)> {
        self.timelines
            .get_timeline(timeline)
            .map(|timeline| timeline.get_refusals())
            .unwrap_or_default()
    }

    /// Returns the number of timelines that are open or opening.
    pub fn get_timeline_count(&self) -> usize {
        self.timelines.get_count()
    }

    pub fn get_generations(&self) -> &GenerationTable {
        &self.generations
    }

    /// Returns the `entries` that are new. What their previous disks voted or flushed stops counting.
    pub fn raise_generations(
        &mut self,
        entries: impl IntoIterator<Item = (NodeId, Generation)>,
    ) -> Vec<(NodeId, Generation)> {
        let (mut raised, mut replaced_nodes) = (Vec::new(), Vec::new());
        for (node, generation) in entries {
            let had_generation = self.generations.get_generation(node) > Generation(0);
            if let Some(generation) = self.generations.raise_generation(node, generation) {
                raised.push((node, generation));
                replaced_nodes.extend(had_generation.then_some(node));
            }
        }
        if !replaced_nodes.is_empty() {
            for timeline in self.timelines.iter_mut() {
                timeline.discard_replies(&replaced_nodes);
            }
        }
        raised
    }

    /// Handles a reply that may also answer another user of the session.
    fn observe_reply(&mut self, timeline: TimelineId, body: &ReplyBody) {
        let Some(writer) = self.timelines.get_timeline_mut(timeline) else {
            return;
        };
        match body {
            ReplyBody::Fetched(fetched) => writer.relay_fetched(&mut self.context, fetched),
            ReplyBody::State(state) => {
                if let Err(error) = writer.check_followed_term(state) {
                    self.fail_timeline(timeline, error);
                }
            }
            _ => {}
        }
    }

    fn send_unsent(&mut self) {
        if let Some((index, start_lsn)) = self.context.unsent.take()
            && let Some(timeline) = self.timelines.get_at_mut(index)
        {
            timeline.send_chunks(&mut self.context, start_lsn);
        }
    }

    fn release_appends(&mut self) {
        let context = &mut self.context;
        if !context.flow.is_dirty {
            return;
        }
        let mut scan = ScanPosition::default();
        while let Some(id) = context.flow.start_turn(context.now, &mut scan) {
            let timeline = self.timelines.get_timeline_mut(id);
            timeline
                .expect("a closed timeline has left the queue")
                .release_chunks(context);
        }
        context.flow.finish_scan(context.now);
    }

    fn set_link_open(&mut self, node: NodeId, is_open: bool) {
        self.context.links.set_open(node, is_open);
        self.generations.forget_link(node);
        self.context.flow.reset_link(node, is_open);
        if is_open {
            for timeline in self.timelines.iter_mut() {
                timeline.synchronize_replica(&mut self.context, node);
            }
        }
    }

    fn fail_timeline(&mut self, timeline: TimelineId, error: WriterError) {
        self.close_timeline(timeline);
        self.context
            .events
            .push_back((timeline, WriterEvent::Failed(error)));
    }
}
