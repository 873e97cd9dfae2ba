//! Read-only subscriptions: one pair of streams per timeline, shared by any number of cursors.
//!
//! The streams are those of a [`Consumer`], except that they hold no lease and carry only what a
//! replica has in memory. A replica skips the other bytes, and each [`Cursor`] that needs them reads
//! them. No stream therefore waits for a disk, the object store or a slow subscriber.

mod feed;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use walbroker_catalog::{Catalog, TimelineSpec};
use walbroker_core::links::{LinkEvent, Links};
use walbroker_core::protocol::{Refusal, ReplyBody, RequestTag, Response};
use walbroker_core::{Instant, Lsn, NodeId, TimelineId};

pub use self::feed::{Cursor, Feed, FeedUpdate, Step};
use crate::consumer::{Consumer, ConsumerSettings, ConsumerSettingsError};
use crate::reader::{ReadError, ReplicaFailure};

/// The memory of a buffered chunk besides its data.
const CHUNK_OVERHEAD_BYTES: u64 = 128;

/// The checks of the quorums within one timeout. Counting them ignores the subscriber's own pauses.
const CHECKS_PER_TIMEOUT: u32 = 8;

/// The limits of a [`Subscriber`].
#[derive(Clone, Copy, Debug)]
pub struct SubscriberSettings {
    pub consumer: ConsumerSettings,
    /// How long a timeline may lack a quorum before its feed fails.
    pub timeout: Duration,
    /// The feeds of all timelines together keep their newest chunks up to this size and age.
    pub buffer_bytes: u64,
    pub buffer_duration: Duration,
}

impl SubscriberSettings {
    /// Selects the default limits.
    pub fn new(timeout: Duration) -> Self {
        Self {
            consumer: ConsumerSettings::default(),
            timeout,
            buffer_bytes: 64 << 20,
            buffer_duration: Duration::from_secs(1),
        }
    }
}

#[derive(Debug)]
struct TimelineState {
    spec: TimelineSpec,
    /// The highest that a replica has named.
    repair_epoch: Option<u64>,
    /// Each member's last refusal, unless it has sent data since.
    refusals: BTreeMap<NodeId, Refusal>,
    /// The consecutive checks without a quorum or a commit.
    failed_check_count: u32,
    has_seal: bool,
}

#[derive(Debug)]
struct BufferedChunk {
    arrival_time: Instant,
    timeline: TimelineId,
    end_lsn: Lsn,
    byte_count: u64,
}

/// Decides the content of one [`Feed`] per timeline.
///
/// The caller passes in all pending link events before each tick. After any input it executes the
/// commands of [`Self::links_mut`] and applies [`Self::take_updates`] to its feeds.
#[derive(Debug)]
pub struct Subscriber {
    settings: SubscriberSettings,
    consumer: Consumer,
    timelines: BTreeMap<TimelineId, TimelineState>,
    /// Oldest first.
    buffered_chunks: VecDeque<BufferedChunk>,
    buffered_bytes: u64,
    updates: Vec<(TimelineId, FeedUpdate)>,
    last_check_time: Instant,
    needs_catalog: bool,
}

impl Subscriber {
    /// Creates a subscriber without timelines.
    pub fn new(settings: SubscriberSettings) -> Result<Self, ConsumerSettingsError> {
        Ok(Self {
            settings,
            consumer: Consumer::for_subscriber(settings.consumer)?,
            timelines: BTreeMap::new(),
            buffered_chunks: VecDeque::new(),
            buffered_bytes: 0,
            updates: Vec::new(),
            last_check_time: Instant::ZERO,
            needs_catalog: false,
        })
    }

    /// Starts the streams for a new feed, which begins at `spec.start_lsn`.
    pub fn add_timeline(&mut self, spec: &TimelineSpec) {
        self.consumer.add_subscription(spec);
        let state = TimelineState {
            spec: *spec,
            repair_epoch: None,
            refusals: BTreeMap::new(),
            failed_check_count: 0,
            has_seal: false,
        };
        self.timelines.insert(spec.id, state);
    }

    /// Ends the streams of a feed, and discards its queued updates.
    pub fn remove_timeline(&mut self, timeline: TimelineId) {
        self.consumer.remove_timeline(timeline);
        self.timelines.remove(&timeline);
        self.updates.retain(|(id, _)| *id != timeline);
    }

    /// Follows the moves and deletions between two versions of the catalog.
    pub fn handle_catalog(&mut self, catalog: &Catalog, previous: &Catalog) {
        for (timeline, _) in catalog.iter_timeline_changes(previous) {
            let Some(state) = self.timelines.get_mut(&timeline) else {
                continue;
            };
            match catalog.require_timeline(timeline) {
                Ok(spec) => {
                    state.spec = spec;
                    self.consumer.update_membership(timeline, &spec.membership);
                }
                Err(error) => {
                    self.consumer.remove_timeline(timeline);
                    self.timelines.remove(&timeline);
                    let update = FeedUpdate::Failed(ReadError::Catalog(error));
                    self.updates.push((timeline, update));
                }
            }
        }
    }

    /// Handles an event of the session with `node`.
    pub fn handle_link_event(&mut self, now: Instant, node: NodeId, event: LinkEvent) {
        if let LinkEvent::Responses(responses) = &event {
            for response in responses {
                if let Response::Reply { timeline, body } = response {
                    self.record_reply(node, *timeline, body);
                }
            }
        }
        self.consumer.advance_clock(now);
        self.consumer.handle_link_event(node, event);
        for chunk in self.consumer.take_chunks() {
            self.buffer_chunk(now, chunk.timeline, chunk.lsn, &chunk.data);
        }
        self.consumer.take_events();
        self.evict_chunks(now);
    }

    /// Returns when [`Self::handle_tick`] is due.
    pub fn get_next_deadline(&self) -> Instant {
        self.consumer.get_next_deadline()
    }

    /// Runs what is due.
    pub fn handle_tick(&mut self, now: Instant) {
        self.consumer.handle_tick(now);
        self.consumer.take_events();
        self.evict_chunks(now);
        if now - self.last_check_time >= self.settings.timeout / CHECKS_PER_TIMEOUT {
            self.last_check_time = now;
            self.check_quorums();
        }
    }

    /// Returns the queued commands for the transport.
    pub fn links_mut(&mut self) -> &mut Links {
        self.consumer.links_mut()
    }

    /// Removes and returns the updates, oldest first. One may name a timeline without a feed.
    pub fn take_updates(&mut self) -> Vec<(TimelineId, FeedUpdate)> {
        std::mem::take(&mut self.updates)
    }

    /// Returns whether a reply since the last call suggests that the catalog is stale.
    pub fn take_catalog_request(&mut self) -> bool {
        std::mem::take(&mut self.needs_catalog)
    }

    fn record_reply(&mut self, node: NodeId, timeline: TimelineId, body: &ReplyBody) {
        let Some(state) = self.timelines.get_mut(&timeline) else {
            return;
        };
        let term = match body {
            ReplyBody::Data(message) => Some(message.term),
            ReplyBody::Refused(refused) => match refused.refusal {
                Refusal::Behind { term, .. } => Some(term),
                _ => None,
            },
            _ => None,
        };
        if let Some(repair_epoch) = term.and_then(|term| term.find_repair_epoch())
            && Some(repair_epoch) > state.repair_epoch
        {
            // The streams may be beyond the end of the repaired log.
            if state.repair_epoch.replace(repair_epoch).is_some() {
                self.consumer.remove_timeline(timeline);
                self.consumer.add_subscription(&state.spec);
            }
            let start_lsn = state.spec.start_lsn;
            let update = FeedUpdate::EpochStarted {
                repair_epoch,
                start_lsn,
            };
            self.updates.push((timeline, update));
        }
        match body {
            ReplyBody::Data(message) => {
                state.refusals.remove(&node);
                if message.term.is_sealed() && !std::mem::replace(&mut state.has_seal, true) {
                    self.updates.push((timeline, FeedUpdate::SealStarted));
                }
            }
            ReplyBody::Refused(refused) if matches!(refused.tag, RequestTag::Stream(_)) => {
                self.needs_catalog |= refused.refusal == Refusal::UnknownTimeline;
                state.refusals.insert(node, refused.refusal.clone());
            }
            _ => {}
        }
    }

    fn buffer_chunk(&mut self, now: Instant, timeline: TimelineId, lsn: Lsn, data: &[u8]) {
        if let Some(state) = self.timelines.get_mut(&timeline)
            && state.reset_checks()
        {
            self.updates.push((timeline, FeedUpdate::Recovered));
        }
        let byte_count = data.len() as u64 + CHUNK_OVERHEAD_BYTES;
        self.buffered_bytes += byte_count;
        self.buffered_chunks.push_back(BufferedChunk {
            arrival_time: now,
            timeline,
            end_lsn: lsn + data.len() as u64,
            byte_count,
        });
        // A slice would keep its whole receive buffer in memory.
        let data = Bytes::copy_from_slice(data);
        self.updates
            .push((timeline, FeedUpdate::Committed { lsn, data }));
    }

    fn evict_chunks(&mut self, now: Instant) {
        while let Some(chunk) = self.buffered_chunks.pop_front_if(|chunk| {
            self.buffered_bytes > self.settings.buffer_bytes
                || now - chunk.arrival_time > self.settings.buffer_duration
        }) {
            self.buffered_bytes -= chunk.byte_count;
            self.updates
                .push((chunk.timeline, FeedUpdate::Evicted(chunk.end_lsn)));
        }
    }

    /// Any commit reaches one of two members. With fewer, silence does not show that the log is idle.
    /// After a seal each cursor asks a quorum for the end, which needs no stream and has its own timeout.
    fn check_quorums(&mut self) {
        for (&timeline, state) in &mut self.timelines {
            let is_usable = |node: &NodeId| self.consumer.is_member_usable(timeline, *node);
            let members = state.spec.membership.members;
            if state.has_seal || members.into_iter().filter(is_usable).count() >= 2 {
                if state.reset_checks() {
                    self.updates.push((timeline, FeedUpdate::Recovered));
                }
                continue;
            }
            state.failed_check_count = state.failed_check_count.saturating_add(1);
            // The replicas may have moved, or the timeline may be deleted.
            self.needs_catalog = true;
            if state.failed_check_count > CHECKS_PER_TIMEOUT {
                let describe_member = |node| {
                    let refusal = state.refusals.get(&node).cloned();
                    let refusal = refusal.filter(|_| self.consumer.is_node_responsive(node));
                    let failure = refusal.map_or(ReplicaFailure::Silent, ReplicaFailure::Refused);
                    (node, failure)
                };
                let members = members.into_iter().filter(|node| !is_usable(node));
                let error = ReadError::Timeout(members.map(describe_member).collect());
                self.updates.push((timeline, FeedUpdate::Failed(error)));
            }
        }
    }
}

impl TimelineState {
    /// Returns whether the feed had failed.
    fn reset_checks(&mut self) -> bool {
        std::mem::take(&mut self.failed_check_count) > CHECKS_PER_TIMEOUT
    }
}
