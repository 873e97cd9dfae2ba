//! Streams committed bytes of many timelines, and fails over between their replicas.
//!
//! The consumer keeps a session open with every member, and detects failures per session. A
//! failover therefore costs the suspicion timeout and one round trip, and needs no broker.

mod context;
mod detector;
mod failover;
mod lag;
mod load;
mod output;
mod settings;
mod stream;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};

use self::context::Context;
use self::detector::LinkStatus;
pub use self::output::{ChangeReason, Chunk, ConsumerEvent};
pub use self::settings::{ConsumerSettings, ConsumerSettingsError, Detection};
use self::stream::Stream;
use crate::catalog::TimelineSpec;
use crate::links::{LinkEvent, Links};
use crate::prefetch::prefetch_values;
use crate::progress::{NodeRole, Progress, Report};
use crate::protocol::{
    Heartbeat, ReplyBody, RequestBody, RequestTag, Response, STREAM_WINDOW_BYTES,
};
use crate::{Instant, Lsn, Membership, NodeId, Term, TimelineId};

/// The interval at which the driver calls [`Consumer::handle_tick`].
pub const TICK_INTERVAL: Duration = Duration::from_millis(20);

/// The most that one tick adds to any timeout. The rest of a longer gap is the consumer's own
/// pause or backpressure, during which it could not have received a response.
const MAX_TICK_DURATION: Duration = Duration::from_millis(60);

/// Credit is returned in units of this size, so that a live stream needs almost no requests.
const CREDIT_UNIT_BYTES: u64 = STREAM_WINDOW_BYTES / 8;

/// Large enough to batch polls per link, and small enough not to delay live data.
const MAX_POLLED_TIMELINES_PER_TICK: usize = 1024;

/// The stream state of all timelines of one page server or external consumer.
///
/// The caller passes in all pending link events before each tick. After any input it executes the
/// commands of [`Self::links_mut`] and empties the `take_*` queues, which bounds their size.
#[derive(Clone, Debug, Default)]
pub struct Consumer {
    context: Context,
    streams: FxHashMap<TimelineId, Stream>,
    last_tick_time: Option<Instant>,
    /// The stream bytes received on each session and not yet returned as credit.
    uncredited_bytes: FxHashMap<NodeId, u64>,
    checkpoint_requesters: BTreeSet<NodeId>,
    /// The nodes of which the broker delivered a provably recent report in this poll interval.
    reporting_nodes: FxHashSet<NodeId>,
    poll_queue: Vec<TimelineId>,
    last_poll_time: Instant,
    /// The timelines whose applied position is published at the next report interval.
    advanced_timelines: FxHashSet<TimelineId>,
    publishable_timelines: FxHashSet<TimelineId>,
    last_report_time: Instant,
}

impl Consumer {
    /// Creates a consumer without timelines.
    pub fn new(settings: ConsumerSettings) -> Result<Self, ConsumerSettingsError> {
        settings.validate_timeouts()?;
        Ok(Self {
            context: Context {
                settings,
                ..Context::default()
            },
            ..Self::default()
        })
    }

    /// Streams the timeline from `lsn`, replacing any earlier stream of it. `claim` fences the
    /// consumers with lower claims. `term` is that of the last applied chunk, or zero.
    ///
    /// On a shard's timeline, [`crate::StreamEpoch::FOLLOWER_CLAIM`] makes this consumer a follower:
    /// it is never fenced, fences nobody and publishes no progress.
    pub fn add_timeline(&mut self, spec: &TimelineSpec, claim: u64, lsn: Lsn, term: Term) {
        self.remove_timeline(spec.id);
        self.context.connect_nodes(spec.membership.iter_nodes());
        let mut stream = Stream::new(self.context.now, spec, claim, lsn, term);
        stream.review_source(&mut self.context);
        self.streams.insert(spec.id, stream);
    }

    /// Continues the timeline's stream under another claim, as when a follower becomes the owner.
    /// Chunks of the previous claim may still follow.
    pub fn change_claim(&mut self, spec: &TimelineSpec, claim: u64) {
        if let Some(stream) = self.streams.get_mut(&spec.id) {
            stream.revoke_leases(&mut self.context);
            let counted_node = stream.counted_node;
            *stream = Stream::new(self.context.now, spec, claim, stream.lsn, stream.term);
            stream.counted_node = counted_node;
            stream.review_source(&mut self.context);
        }
    }

    /// Returns whether the timeline is streamed as a follower.
    pub fn is_follower(&self, timeline: TimelineId) -> bool {
        self.streams.get(&timeline).is_some_and(|it| it.is_follower)
    }

    /// Ends the timeline's stream and discards its queued chunks.
    pub fn remove_timeline(&mut self, timeline: TimelineId) {
        if let Some(mut stream) = self.streams.remove(&timeline) {
            stream.revoke_leases(&mut self.context);
            self.context
                .loads
                .move_own_stream(&mut stream.counted_node, None);
            self.context
                .chunks
                .retain(|chunk| chunk.timeline != timeline);
        }
    }

    /// Stops or continues delivery of one timeline, as backpressure. Queued chunks stay queued, and
    /// [`Self::report_durable`] keeps working.
    pub fn set_paused(&mut self, timeline: TimelineId, is_paused: bool) {
        if let Some(stream) = self.streams.get_mut(&timeline) {
            stream.set_paused(&mut self.context, is_paused);
        }
    }

    /// Follows a newer membership of the timeline, and ignores any other.
    pub fn update_membership(&mut self, timeline: TimelineId, membership: &Membership) {
        if let Some(stream) = self.streams.get_mut(&timeline) {
            stream.update_membership(&mut self.context, membership);
        }
    }

    /// Publishes that the log below `lsn` is no longer needed, which permits trimming. The value
    /// never decreases, and is limited to the end of the delivered bytes.
    pub fn report_durable(&mut self, timeline: TimelineId, lsn: Lsn) {
        if let Some(stream) = self.streams.get_mut(&timeline) {
            stream.durable_lsn = lsn.clamp(stream.durable_lsn, stream.lsn);
            self.publishable_timelines.insert(timeline);
        }
    }

    /// Handles an event of the session with `node`. It counts as received at the last tick.
    pub fn handle_link_event(&mut self, node: NodeId, event: LinkEvent) {
        match event {
            // The node becomes eligible with its first responses, which carry its load.
            LinkEvent::Opened => self.reset_link(node, LinkStatus::Connecting),
            LinkEvent::Closed => self.reset_link(node, LinkStatus::Closed),
            LinkEvent::Responses(responses) => {
                let mut needs_review = self
                    .context
                    .detector
                    .record_response(self.context.now, node);
                self.prefetch_streams(responses.iter().filter_map(Response::get_timeline));
                for response in responses {
                    match response {
                        Response::Generations(_) | Response::PeerStatus(_) => {}
                        Response::Heartbeat(heartbeat) => {
                            needs_review |= self.handle_heartbeat(node, &heartbeat)
                        }
                        Response::Reply { timeline, body } => {
                            self.handle_reply(node, timeline, body)
                        }
                    }
                }
                if needs_review {
                    self.review_all_streams();
                }
            }
        }
    }

    /// Handles a report from the broker, of any age.
    pub fn handle_report(&mut self, report: &Report) {
        if report.role == NodeRole::LogNode
            && let Some(stream) = self.streams.get_mut(&report.timeline)
        {
            if report.progress.commit_lsn > stream.poll_baseline_lsn {
                self.reporting_nodes.insert(report.node);
            }
            stream.handle_progress(&mut self.context, report.node, &report.progress);
        }
    }

    /// Loads the state of `timelines` into the processor's cache, before a batch of their reports.
    pub fn prefetch_streams(&self, timelines: impl Iterator<Item = TimelineId>) {
        let streams: Vec<_> = timelines
            .filter_map(|timeline| self.streams.get(&timeline))
            .collect();
        prefetch_values(streams.into_iter().map(|stream| {
            stream.lsn.0
                ^ u64::from(stream.replicas[1].node.0 ^ stream.failed_round_count)
                ^ u64::from(stream.source.is_some() ^ stream.lag_probe.is_some())
        }));
    }

    /// Applies the timeouts. It visits all timelines only when a link changes its status, and once
    /// per poll interval.
    pub fn handle_tick(&mut self, now: Instant) {
        let elapsed = now - self.last_tick_time.replace(now).unwrap_or(now);
        let context = &mut self.context;
        context.now = context.now + elapsed.min(MAX_TICK_DURATION);
        context.loads.estimate_consumer_count(self.streams.len());
        if context
            .detector
            .check_timeouts(context.now, &context.settings)
        {
            self.review_all_streams();
        }
        while let Some(&(due_time, timeline)) = self.context.reviews.first()
            && due_time <= self.context.now
        {
            self.context.reviews.pop_first();
            if let Some(stream) = self.streams.get_mut(&timeline) {
                stream.review_source(&mut self.context);
            }
        }
        self.poll_replicas();
        if now - self.last_report_time >= self.context.settings.report_interval {
            self.last_report_time = now;
            self.publishable_timelines
                .extend(self.advanced_timelines.drain());
        }
    }

    /// Returns the queued commands for the transport.
    pub fn links_mut(&mut self) -> &mut Links {
        &mut self.context.links
    }

    /// Removes and returns the delivered chunks, in log order per timeline.
    pub fn take_chunks(&mut self) -> Vec<Chunk> {
        let chunks = std::mem::take(&mut self.context.chunks);
        self.advanced_timelines
            .extend(chunks.iter().map(|chunk| chunk.timeline));
        chunks
    }

    /// Removes and returns the events, oldest first.
    pub fn take_events(&mut self) -> Vec<ConsumerEvent> {
        std::mem::take(&mut self.context.events)
    }

    /// Removes and returns the progress values that are due for the broker.
    pub fn take_progress(&mut self) -> impl Iterator<Item = (TimelineId, Progress)> {
        std::mem::take(&mut self.publishable_timelines)
            .into_iter()
            .filter_map(|timeline| self.streams.get(&timeline))
            .filter(|stream| !stream.is_follower)
            .map(|stream| (stream.timeline, stream.get_progress()))
    }

    /// Returns the log node that streams the timeline.
    pub fn get_source(&self, timeline: TimelineId) -> Option<NodeId> {
        Some(self.streams.get(&timeline)?.source?.node)
    }

    /// Returns whether the consumer has timelines and hears from no log node.
    pub fn is_isolated(&self) -> bool {
        !self.streams.is_empty() && !self.context.detector.has_responsive_link()
    }

    /// Iterates over the added timelines.
    pub fn iter_timelines(&self) -> impl Iterator<Item = TimelineId> {
        self.streams.keys().copied()
    }

    /// Returns the log nodes that ask for a checkpoint because of disk pressure.
    pub fn get_checkpoint_requesters(&self) -> &BTreeSet<NodeId> {
        &self.checkpoint_requesters
    }

    fn reset_link(&mut self, node: NodeId, status: LinkStatus) {
        self.context
            .links
            .set_open(node, status != LinkStatus::Closed);
        self.context
            .detector
            .set_status(self.context.now, node, status);
        self.context.loads.remove_node(node);
        self.uncredited_bytes.remove(&node);
        self.checkpoint_requesters.remove(&node);
        self.review_all_streams();
    }

    fn review_all_streams(&mut self) {
        for stream in self.streams.values_mut() {
            stream.review_source(&mut self.context);
        }
    }

    /// Returns whether the node started or stopped draining.
    fn handle_heartbeat(&mut self, node: NodeId, heartbeat: &Heartbeat) -> bool {
        if heartbeat.load.needs_checkpoint() {
            self.checkpoint_requesters.insert(node);
        } else {
            self.checkpoint_requesters.remove(&node);
        }
        self.context.loads.record_heartbeat(node, heartbeat)
    }

    fn handle_reply(&mut self, node: NodeId, timeline: TimelineId, body: ReplyBody) {
        let context = &mut self.context;
        if let ReplyBody::Data(message) = &body {
            let byte_count = self.uncredited_bytes.entry(node).or_default();
            *byte_count += message.data.len() as u64;
            if *byte_count >= CREDIT_UNIT_BYTES {
                context.links.send_request(
                    node,
                    timeline,
                    RequestBody::Credit(std::mem::take(byte_count)),
                );
            }
        }
        let Some(stream) = self.streams.get_mut(&timeline) else {
            return;
        };
        match body {
            ReplyBody::Data(message) => stream.handle_data(context, node, message),
            ReplyBody::State(state) => stream.handle_progress(context, node, &state.progress),
            ReplyBody::Refused(refused) => {
                if let RequestTag::Stream(epoch) = refused.tag {
                    stream.handle_refusal(context, node, epoch, refused.refusal);
                }
            }
            _ => {}
        }
    }

    /// Asks for the state of the replicas that could reveal a lagging source, except on nodes whose
    /// reports arrive. This covers a dead broker, a stale one and a node that cannot reach it.
    fn poll_replicas(&mut self) {
        let context = &mut self.context;
        if self.poll_queue.is_empty() {
            if context.now - self.last_poll_time < context.settings.poll_interval {
                return;
            }
            self.last_poll_time = context.now;
            self.poll_queue.extend(self.streams.keys());
            // Otherwise shard moves would leave each page server connected to every log node.
            let members: FxHashSet<_> = self
                .streams
                .values()
                .flat_map(|stream| stream.replicas.map(|replica| replica.node))
                .collect();
            context.links.retain_nodes(|node| members.contains(&node));
        }
        let remaining_count = self
            .poll_queue
            .len()
            .saturating_sub(MAX_POLLED_TIMELINES_PER_TICK);
        for timeline in self.poll_queue.drain(remaining_count..) {
            let Some(stream) = self.streams.get_mut(&timeline) else {
                continue;
            };
            stream.poll_baseline_lsn = stream.get_highest_commit_lsn();
            for node in stream.replicas.map(|replica| replica.node) {
                if !stream.is_follower
                    && stream.source.is_some_and(|source| source.node != node)
                    && !self.reporting_nodes.contains(&node)
                    && context.detector.is_responsive(node)
                {
                    context
                        .links
                        .send_request(node, timeline, RequestBody::GetState);
                }
            }
        }
        if self.poll_queue.is_empty() {
            self.reporting_nodes.clear();
        }
    }
}
