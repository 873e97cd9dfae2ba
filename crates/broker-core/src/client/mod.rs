//! The client side: handles, republishing, and the merge of several brokers' reports.

mod answers;
mod bases;
mod inbox;
mod link;

use std::time::Duration;

use rustc_hash::FxHashMap;
use slab::Slab;
use walbroker_catalog::ConsumerSpec;
use walbroker_core::prefetch::prefetch_object;
use walbroker_core::progress::{NodeLoad, Progress, Report};
use walbroker_core::{Instant, Lsn, TenantId, TimelineId};

use self::answers::Answers;
use self::inbox::Inbox;
pub use self::inbox::Updates;
use self::link::Link;
use super::rows::Version;
use super::{BrokerMessage, ClientMessage, ProtocolError};

/// Fewer vacant handles, at about 1 KB each, are not worth registering timelines again.
const MIN_FREED_HANDLE_COUNT: usize = 1024;
const COMPACTION_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
struct Timeline {
    id: TimelineId,
    is_publisher: bool,
    tenant: Option<TenantId>,
    has_no_consumer: bool,
    fork_lsn: Lsn,
    latest: Option<Version>,
    /// Set while the registration only answers a query.
    expiry_time: Option<Instant>,
}

/// A node's registrations and latest values, and its sessions with any number of brokers.
///
/// Brokers are numbered from zero. For each one the driver calls [`Self::open_session`] once the
/// broker has accepted the session, then [`Self::poll_message`] until it returns `None` after each
/// input and at [`Self::get_deadline`]. It reconnects when the stream fails, when
/// [`Self::handle_message`] fails, or when [`Self::is_broker_silent`] returns true.
#[derive(Clone, Debug)]
pub struct ClientState {
    handles: FxHashMap<TimelineId, u32>,
    /// Indexed by handle.
    timelines: Slab<Timeline>,
    load: Option<NodeLoad>,
    /// At least every sequence used so far, so that a timeline that is registered again continues
    /// above its earlier values.
    highest_sequence: u64,
    links: Vec<Option<Link>>,
    inbox: Inbox,
    answers: Answers,
    /// When compaction was last considered, and the number of timelines then.
    compaction_check: (Instant, usize),
}

impl ClientState {
    /// Creates a client whose reports have sequences above `initial_sequence`.
    pub fn new(broker_count: usize, initial_sequence: u64) -> Self {
        Self {
            handles: FxHashMap::default(),
            timelines: Slab::new(),
            load: None,
            highest_sequence: initial_sequence,
            links: vec![None; broker_count],
            inbox: Inbox::default(),
            answers: Answers::default(),
            compaction_check: (Instant::ZERO, 0),
        }
    }

    /// Also yields the reports of a consumer whose incarnation is lower than an earlier one. A replica
    /// merges them by maximum, and after a change of the consumer an id may return with any claim.
    pub fn accept_any_consumer_incarnation(&mut self) {
        self.inbox.accepts_any_consumer_incarnation = true;
    }

    /// Subscribes to `timeline` and allows publishing on it. Writers of `tenant` may read the
    /// published reports. The client must have a [`Reporter`](super::Reporter).
    pub fn register_timeline(&mut self, timeline: TimelineId, tenant: Option<TenantId>) {
        self.subscribe_timeline(timeline);
        let handle = self.handles[&timeline];
        let entry = &mut self.timelines[handle as usize];
        // The reports that arrived during an answer were for no replica or stream.
        if entry.expiry_time.take().is_some() {
            self.replay_reports(timeline);
        }
        let entry = &mut self.timelines[handle as usize];
        if !entry.is_publisher || entry.tenant != tenant {
            (entry.is_publisher, entry.tenant) = (true, tenant);
            self.reset_handle(handle);
        }
    }

    /// Like [`Self::register_timeline`], for a log node, which repeats it when the consumer changes.
    pub fn register_replica(
        &mut self,
        timeline: TimelineId,
        tenant: TenantId,
        consumer: ConsumerSpec,
        fork_lsn: Lsn,
    ) {
        self.register_timeline(timeline, Some(tenant));
        let (handle, has_no_consumer) = (self.handles[&timeline], consumer == ConsumerSpec::NONE);
        let entry = &mut self.timelines[handle as usize];
        if (entry.has_no_consumer, entry.fork_lsn) != (has_no_consumer, fork_lsn) {
            (entry.has_no_consumer, entry.fork_lsn) = (has_no_consumer, fork_lsn);
            self.reset_handle(handle);
        }
    }

    /// Subscribes to `timeline` unless it is registered already.
    pub fn subscribe_timeline(&mut self, timeline: TimelineId) {
        if !self.handles.contains_key(&timeline) {
            let handle = self.timelines.insert(Timeline {
                id: timeline,
                is_publisher: false,
                tenant: None,
                has_no_consumer: false,
                fork_lsn: Lsn(0),
                latest: None,
                expiry_time: None,
            }) as u32;
            self.handles.insert(timeline, handle);
            self.inbox.add_timeline(handle, timeline);
            self.reset_handle(handle);
        }
    }

    /// Withdraws the node's report and ends the subscription. No further report of `timeline` is
    /// yielded.
    pub fn unregister_timeline(&mut self, timeline: TimelineId) {
        if let Some(handle) = self.handles.remove(&timeline) {
            self.timelines.remove(handle as usize);
            self.inbox.remove_timeline(handle);
            self.reset_handle(handle);
        }
    }

    /// Replaces the node's report. Does nothing if `progress` is unchanged, or if `timeline` was
    /// not passed to [`Self::register_timeline`].
    pub fn publish_progress(&mut self, timeline: TimelineId, progress: Progress) {
        if let Some(&handle) = self.handles.get(&timeline) {
            self.replace_progress(handle, progress);
        }
    }

    /// Like [`Self::publish_progress`] for each element of `batch`, but overlaps the cache misses.
    pub fn publish_batch(&mut self, batch: &[(TimelineId, Progress)]) {
        let changes: Vec<_> = (batch.iter())
            .filter_map(|(timeline, progress)| Some((*self.handles.get(timeline)?, progress)))
            .collect();
        for &(handle, _) in &changes {
            prefetch_object(&self.timelines[handle as usize]);
            for link in self.links.iter().flatten() {
                link.prefetch_outgoing(handle);
            }
        }
        for (handle, progress) in changes {
            self.replace_progress(handle, *progress);
        }
    }

    fn replace_progress(&mut self, handle: u32, progress: Progress) {
        let entry = &mut self.timelines[handle as usize];
        let sequence = match &entry.latest {
            _ if !entry.is_publisher => return,
            Some(latest) if latest.progress == progress => return,
            Some(latest) => latest.sequence + 1,
            None => self.highest_sequence + 1,
        };
        entry.latest = Some(Version { sequence, progress });
        self.highest_sequence = self.highest_sequence.max(sequence);
        for link in self.links.iter_mut().flatten() {
            link.enqueue_handle(handle);
        }
    }

    /// Replaces the node's load. The client must have a [`Reporter`](super::Reporter).
    pub fn publish_load(&mut self, load: NodeLoad) {
        self.load = Some(load);
    }

    /// Yields the current reports of `timeline` once more, as soon as a broker has sent them.
    pub fn replay_reports(&mut self, timeline: TimelineId) {
        if let Some(&handle) = self.handles.get(&timeline) {
            self.inbox.allow_repetition(handle);
            for link in self.links.iter().flatten() {
                link.replay_reports(handle, &mut self.inbox);
            }
        }
    }

    /// Returns the reports and loads that arrived since the last call.
    pub fn poll_updates(&mut self) -> Option<Updates> {
        self.inbox.take_updates()
    }

    /// Returns up to `max_count` reports, those that have waited longest first.
    pub fn take_reports(&mut self, max_count: usize) -> Vec<Report> {
        self.inbox.take_reports(max_count)
    }

    /// Starts a session with `broker`, on which everything is registered and published again.
    pub fn open_session(&mut self, broker: usize) {
        self.links[broker] = Some(Link::new(&self.timelines));
    }

    /// Ends the session with `broker`.
    pub fn close_session(&mut self, broker: usize) {
        self.links[broker] = None;
    }

    /// Applies a message of the open session with `broker`.
    pub fn handle_message(
        &mut self,
        now: Instant,
        broker: usize,
        message: &BrokerMessage,
    ) -> Result<(), ProtocolError> {
        self.answers.add_queries(now, &message.queries);
        match &mut self.links[broker] {
            Some(link) => link.handle_message(now, message, &mut self.inbox),
            None => Ok(()),
        }
    }

    /// Returns the next message for `broker` if one is due.
    pub fn poll_message(&mut self, now: Instant, broker: usize) -> Option<ClientMessage> {
        if now - self.compaction_check.0 >= COMPACTION_CHECK_INTERVAL {
            self.expire_answers(now);
            self.compact_if_sparse(now);
        }
        let link = self.links[broker].as_mut()?;
        (link.get_deadline(self.load) <= now)
            .then(|| link.build_message(now, &self.timelines, self.load))
    }

    /// Returns when the next message for `broker` is due, or `None` without a session.
    pub fn get_deadline(&self, broker: usize) -> Option<Instant> {
        Some(self.links[broker].as_ref()?.get_deadline(self.load))
    }

    /// Returns whether `broker` has stopped sending or acknowledging. Heartbeats come from the router
    /// and share the stream with reports, so a subscription cannot fail unnoticed.
    pub fn is_broker_silent(&self, now: Instant, broker: usize) -> bool {
        (self.links[broker].as_ref()).is_some_and(|link| link.is_silent(now))
    }

    /// Returns the number of handles that take memory, vacant ones included.
    pub(super) fn get_handle_count(&self) -> usize {
        self.inbox.get_handle_count()
    }

    /// Moves the timelines to the lowest handles and frees the others, once a mass removal has ended.
    fn compact_if_sparse(&mut self, now: Instant) {
        let count = self.timelines.len();
        let (_, previous_count) = std::mem::replace(&mut self.compaction_check, (now, count));
        let vacant_count = self.get_handle_count() - count;
        // A broker's quotas count vacant handles too, so they could refuse every retry.
        let min_vacant_count = match self.links.iter().flatten().any(Link::has_refusal) {
            true => 1,
            false => count.max(MIN_FREED_HANDLE_COUNT),
        };
        if count < previous_count || vacant_count < min_vacant_count {
            return;
        }
        self.timelines.compact(|timeline, handle, new_handle| {
            let (handle, new_handle) = (handle as u32, new_handle as u32);
            self.handles.insert(timeline.id, new_handle);
            self.inbox.move_timeline(handle, new_handle);
            for link in self.links.iter_mut().flatten() {
                link.reset_handle(handle);
                link.reset_handle(new_handle);
            }
            true
        });
        self.handles.shrink_to_fit();
        self.inbox.truncate_handles(count);
        for link in self.links.iter_mut().flatten() {
            link.truncate_handles(count);
        }
    }

    fn reset_handle(&mut self, handle: u32) {
        for link in self.links.iter_mut().flatten() {
            link.reset_handle(handle);
        }
    }
}
