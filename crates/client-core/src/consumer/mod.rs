//! Streams committed bytes of many timelines, each from two of its replicas at once.
//!
//! The first copy of each byte is delivered, so the failure of one source delays nothing and needs no
//! detection. The consumer replaces that source afterwards, with or without a broker.

mod context;
mod disk_pressure;
mod failover;
mod hedge;
mod hibernation;
mod lease;
mod nodes;
mod output;
mod read_only;
mod settings;
mod stream;
mod stream_table;
#[cfg(test)]
mod tests;
mod zones;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use walbroker_catalog::{Catalog, NodeState, TimelineSpec};
use walbroker_core::links::{LinkEvent, Links};
use walbroker_core::prefetch::prefetch_values;
use walbroker_core::progress::{NodeRole, Progress, Report};
use walbroker_core::protocol::{
    Heartbeat, ReplyBody, RequestBody, RequestTag, Response, STREAM_WINDOW_BYTES,
};
use walbroker_core::{CatalogVersion, Instant, Lsn, Membership, NodeId, Term, TimelineId};

use self::context::Context;
use self::disk_pressure::{compute_max_retained_bytes, is_checkpoint_urgent};
use self::lease::Role;
use self::nodes::NodeTable;
pub use self::output::{
    Activity, ChangeReason, Chunk, ConsumerEvent, MissingSources, build_consumer_progress,
};
pub use self::settings::{ConsumerSettings, ConsumerSettingsError};
use self::stream::{Stream, StreamState};
use self::stream_table::StreamTable;

/// The interval between the steps of a sweep, and between the checks of the sessions' timeouts.
pub const TICK_INTERVAL: Duration = Duration::from_millis(50);

/// Any more time past a deadline is the consumer's own pause or backpressure, during which it could
/// not have received a response.
const MAX_WAKE_DELAY: Duration = Duration::from_millis(10);

/// Credit is returned in units of this size, so that a live stream needs almost no requests.
const CREDIT_UNIT_BYTES: u64 = STREAM_WINDOW_BYTES / 8;

/// The stream state of all timelines of one page server or external consumer.
///
/// The caller passes in all pending link events before each tick. After any input it executes the
/// commands of [`Self::links_mut`] and empties the `take_*` queues, which bounds their size.
#[derive(Clone, Debug, Default)]
pub struct Consumer {
    context: Context,
    streams: StreamTable,
    last_step_time: Instant,
    /// The streams below this index have yet to be visited by the current sweep.
    sweep_index: usize,
    sweep_start_time: Instant,
    /// The counts of the current sweep so far, and those of the last complete one.
    partial_missing_sources: MissingSources,
    missing_sources: MissingSources,
    /// Whether a node's status has changed since all streams were reviewed.
    needs_review: bool,
    checkpoint_requesters: BTreeMap<NodeId, u64>,
    publishable_timelines: Vec<TimelineId>,
}

impl Consumer {
    /// Creates a consumer without timelines.
    pub fn new(settings: ConsumerSettings) -> Result<Self, ConsumerSettingsError> {
        settings.validate_timeouts()?;
        Ok(Self {
            context: Context {
                settings,
                nodes: NodeTable::new(&settings),
                ..Context::default()
            },
            ..Self::default()
        })
    }

    /// Sets the log nodes of the cluster, from `catalog`.
    pub fn set_log_nodes(&mut self, catalog: &Catalog) {
        let specs = catalog
            .iter_nodes()
            .filter(|spec| spec.role == NodeRole::LogNode && spec.state != NodeState::Removed);
        self.context.log_nodes = specs.map(|spec| spec.id).collect();
        self.context.connect_watched_nodes();
        self.context.needs_sweep = true;
    }

    /// Streams the timeline from `lsn`, replacing any earlier stream of it. `claim` fences the
    /// consumers with lower claims. `term` is that of the last applied chunk, or zero.
    ///
    /// On a shard's timeline, [`walbroker_core::StreamEpoch::FOLLOWER_CLAIM`] makes this consumer a follower:
    /// it is never fenced, fences nobody and publishes no progress.
    pub fn add_timeline(&mut self, spec: &TimelineSpec, claim: u64, lsn: Lsn, term: Term) {
        let durable_lsn = (self.streams.get_stream(spec.id))
            .filter(|stream| stream.claim == claim)
            .map_or(Lsn(0), |stream| stream.durable_lsn.min(lsn));
        self.remove_timeline(spec.id);
        for node in spec.membership.members {
            self.context.add_member(node);
        }
        let mut stream = Stream::new(spec, claim, lsn, term);
        stream.durable_lsn = durable_lsn;
        stream.review_sources(&mut self.context);
        for node in self
            .context
            .announcing_nodes
            .remove(&spec.id)
            .unwrap_or_default()
        {
            stream.handle_notice(&mut self.context, node);
        }
        self.streams.insert_stream(stream);
        self.context.needs_sweep = true;
    }

    /// Continues the timeline's stream under another claim, as when a follower becomes the owner.
    /// The leases of the previous claim deliver until they are renewed, which can take seconds.
    pub fn change_claim(&mut self, spec: &TimelineSpec, claim: u64) {
        if let Some(stream) = self.streams.get_stream_mut(spec.id) {
            (stream.claim, stream.durable_lsn) = (claim, Lsn(0));
            if stream.state == StreamState::Fenced {
                stream.state = stream.requested_state;
            }
            stream.review_sources(&mut self.context);
        }
    }

    /// Sets the catalog version that has assigned the timeline to this consumer, for its later
    /// subscriptions. `None` stands for the timeline's creation.
    pub fn set_consumer_version(&mut self, timeline: TimelineId, version: Option<CatalogVersion>) {
        match version {
            Some(version) => self.context.consumer_versions.insert(timeline, version),
            None => self.context.consumer_versions.remove(&timeline),
        };
    }

    /// Returns whether the timeline is streamed as a follower.
    pub fn is_follower(&self, timeline: TimelineId) -> bool {
        self.streams
            .get_stream(timeline)
            .is_some_and(Stream::is_follower)
    }

    /// Ends the timeline's stream and discards its queued chunks.
    pub fn remove_timeline(&mut self, timeline: TimelineId) {
        if self.has_stream(timeline) {
            self.remove_stream(timeline);
        } else if !self
            .context
            .activities
            .contains(&Activity::Hibernated(timeline))
        {
            return;
        }
        let context = &mut self.context;
        context.chunks.retain(|chunk| chunk.timeline != timeline);
        context
            .activities
            .retain(|&activity| activity != Activity::Hibernated(timeline));
    }

    /// Stops or continues delivery of one timeline, as backpressure. Queued chunks stay queued, and
    /// [`Self::report_durable`] keeps working.
    pub fn set_paused(&mut self, timeline: TimelineId, is_paused: bool) {
        if let Some(stream) = self.streams.get_stream_mut(timeline) {
            let state = match is_paused {
                true => StreamState::Paused,
                false => StreamState::Active,
            };
            stream.requested_state = state;
            stream.set_state(&mut self.context, state);
        }
    }

    /// Follows a newer membership of the timeline, and ignores any other.
    pub fn update_membership(&mut self, timeline: TimelineId, membership: &Membership) {
        if let Some(stream) = self.streams.get_stream_mut(timeline) {
            stream.update_membership(&mut self.context, membership);
            self.context.needs_sweep = true;
        }
    }

    /// Fences the stream of a timeline that the catalog has assigned to another consumer. Replicas
    /// fence only their open streams, and a paused or disconnected consumer has none.
    pub fn fence_timeline(&mut self, timeline: TimelineId) {
        if let Some(stream) = self.streams.get_stream_mut(timeline) {
            let claim = stream.claim.saturating_add(1);
            stream.fence_stream(
                &mut self.context,
                walbroker_core::StreamEpoch { claim, counter: 0 },
            );
        }
    }

    /// Publishes that the log below `lsn` is no longer needed, which permits trimming. The value
    /// never decreases, and is limited to the end of the delivered bytes.
    pub fn report_durable(&mut self, timeline: TimelineId, lsn: Lsn) {
        if let Some(stream) = self.streams.get_stream_mut(timeline) {
            stream.durable_lsn = lsn.clamp(stream.durable_lsn, stream.lsn);
            self.publishable_timelines.push(timeline);
        }
    }

    /// Sets the time at which the following inputs arrive.
    pub fn advance_clock(&mut self, now: Instant) {
        self.context.nodes.clock_time = now;
        self.context.now = self.context.nodes.get_running_time();
    }

    /// Notes that the consumer is behind its input, as [`crate::congestion::BacklogDetector`] finds. The
    /// lateness of a source that responds is then the consumer's own, and causes no hedge or move. Unless
    /// the consumer is catching up by itself, it slows its writers, down to their minimum rate.
    pub fn record_backlog(&mut self) {
        self.context.nodes.record_backlog();
        if !self.context.catch_up_meter.is_catching_up() {
            self.send_backlog_signal(TimelineId::default());
        }
    }

    /// Returns whether [`Self::record_backlog`] was called in the last half second.
    pub fn has_backlog(&self) -> bool {
        self.context.nodes.has_backlog()
    }

    /// Makes the log nodes slow this consumer's heaviest writers for the next 150 ms. Repeated calls of a page
    /// server lower their minimum rate.
    pub fn signal_backlog(&mut self) {
        self.send_backlog_signal(walbroker_core::protocol::LASTING_BACKLOG_TIMELINE);
    }

    fn send_backlog_signal(&mut self, timeline: TimelineId) {
        let links = &mut self.context.links;
        for node in Vec::from_iter(links.iter_open_nodes()) {
            links.send_request(node, timeline, RequestBody::Credit(0));
        }
    }

    /// Handles an event of the session with `node`.
    pub fn handle_link_event(&mut self, node: NodeId, event: LinkEvent) {
        match event {
            // The node becomes eligible with its first responses, which carry its load.
            LinkEvent::Opened => self.reset_link(node, true),
            LinkEvent::Closed => self.reset_link(node, false),
            LinkEvent::Responses(responses) => self.handle_responses(node, responses),
        }
    }

    /// Handles a report from the broker, of any age.
    pub fn handle_report(&mut self, report: &Report) {
        if report.role == NodeRole::LogNode
            && let Some(stream) = self.streams.get_stream_mut(report.timeline)
        {
            stream.handle_progress(&mut self.context, report.node, &report.progress);
        }
    }

    /// Loads the state of `timelines` into the processor's cache, before a batch of their reports.
    pub fn prefetch_streams(&self, timelines: impl Iterator<Item = TimelineId>) {
        let streams: Vec<_> = timelines
            .filter_map(|timeline| self.streams.get_stream(timeline))
            .collect();
        prefetch_values(streams.into_iter().map(|stream| {
            stream.lsn.0 ^ stream.members[0].reported_lsn.0 ^ stream.members[2].reported_lsn.0
        }));
    }

    /// Returns when [`Self::handle_tick`] is due, on the clock of the last call that passed a time.
    pub fn get_next_deadline(&self) -> Instant {
        let step_time = match self.needs_review {
            true => self.context.now,
            false => self.last_step_time + TICK_INTERVAL,
        };
        let review_time = self.context.review_timers.peek().map(|timer| timer.0.0);
        let times = [review_time, self.context.find_hedge_deadline()];
        let deadline = times.into_iter().flatten().fold(step_time, Instant::min);
        self.context.nodes.clock_time + (deadline - self.context.now)
    }

    /// Runs what was due at `now`, which precedes the last read of the sockets. It visits all timelines
    /// at once only when a node changes its status.
    pub fn handle_tick(&mut self, now: Instant) {
        self.advance_clock(now);
        let context = &mut self.context;
        if context.now - self.last_step_time >= TICK_INTERVAL {
            self.last_step_time = context.now;
            context.announcing_nodes.clear();
            context.catch_up_meter.decay_counts();
            self.needs_review |= context.nodes.check_timeouts(context.now, &context.settings);
            context.subscription_budget.stream_count = self.streams.as_slice().len();
            self.advance_sweep();
        }
        let context = &mut self.context;
        if std::mem::take(&mut self.needs_review) {
            context.needs_sweep = true;
            for stream in self.streams.as_mut_slice() {
                stream.review_outage(context);
            }
        }
        while let Some(&Reverse((time, timeline))) = context.review_timers.peek()
            && time <= context.now
        {
            context.review_timers.pop();
            if let Some(stream) = self.streams.get_stream_mut(timeline) {
                stream.review_sources(context);
            }
        }
        self.run_hedge_timers();
    }

    /// Returns the queued commands for the transport.
    pub fn links_mut(&mut self) -> &mut Links {
        &mut self.context.links
    }

    /// Removes and returns the delivered chunks, in log order per timeline.
    pub fn take_chunks(&mut self) -> Vec<Chunk> {
        match self.context.chunks.len() {
            0 => Vec::new(),
            // The next batch is of a similar size, and need not copy its chunks as it grows.
            count => std::mem::replace(&mut self.context.chunks, Vec::with_capacity(2 * count)),
        }
    }

    /// Removes and returns the events, oldest first.
    pub fn take_events(&mut self) -> Vec<ConsumerEvent> {
        std::mem::take(&mut self.context.events)
    }

    /// Removes and returns the progress values that are due for the broker.
    pub fn take_progress(&mut self) -> impl Iterator<Item = (TimelineId, Progress)> {
        std::mem::take(&mut self.publishable_timelines)
            .into_iter()
            .filter_map(|timeline| self.streams.get_stream(timeline))
            .filter(|stream| stream.may_release())
            .map(|stream| (stream.timeline, stream.get_progress()))
    }

    /// Returns the log node that sends all of the timeline's bytes, or else its standby.
    pub fn get_source(&self, timeline: TimelineId) -> Option<NodeId> {
        let leases = self.streams.get_stream(timeline)?.iter_leases();
        let lease = leases.min_by_key(|lease| lease.role != Role::Primary)?;
        Some(lease.node)
    }

    /// Iterates over the log nodes that stream the timeline: two, unless some replicas fail.
    pub fn iter_sources(&self, timeline: TimelineId) -> impl Iterator<Item = NodeId> {
        let leases = (self.streams.get_stream(timeline).into_iter()).flat_map(Stream::iter_leases);
        leases.map(|lease| lease.node)
    }

    /// Iterates over the timelines that are behind the highest commit LSN of their sources, with that
    /// LSN, and over those without a working source.
    pub fn iter_backlog(&self) -> impl Iterator<Item = (TimelineId, Option<Lsn>)> {
        let streams = self.streams.as_slice().iter();
        streams.filter_map(|stream| {
            let commit_lsn = stream
                .iter_leases()
                .filter(|lease| self.context.is_responsive(lease.node))
                .map(|lease| lease.commit_lsn)
                .max();
            commit_lsn
                .is_none_or(|lsn| lsn > stream.lsn)
                .then_some((stream.timeline, commit_lsn))
        })
    }

    /// Iterates over the owned timelines of [`Self::iter_backlog`] that are neither paused nor fenced,
    /// with the end of their delivered bytes.
    pub fn iter_waiting_streams(&self) -> impl Iterator<Item = (TimelineId, Lsn)> {
        self.iter_backlog()
            .filter_map(|(timeline, _)| self.streams.get_stream(timeline))
            .filter(|stream| stream.state == StreamState::Active && !stream.is_follower())
            .map(|stream| (stream.timeline, stream.lsn))
    }

    /// Returns how many timelines lack a source, at most two report intervals ago.
    pub fn get_missing_sources(&self) -> MissingSources {
        self.missing_sources
    }

    /// Returns whether the consumer has streams or watches, and hears from no log node.
    pub fn is_isolated(&self) -> bool {
        let context = &self.context;
        let is_watching = !context.watched_shards.is_empty() && !context.log_nodes.is_empty();
        (is_watching || !self.streams.as_slice().is_empty()) && !context.nodes.has_responsive_node()
    }

    /// Iterates over the added timelines.
    pub fn iter_timelines(&self) -> impl Iterator<Item = TimelineId> {
        self.streams.as_slice().iter().map(|stream| stream.timeline)
    }

    /// Returns the log nodes that ask for a checkpoint because of disk pressure, each with the bytes that it
    /// may retain for all consumers before their checkpoints are worth their cost.
    pub fn get_checkpoint_requesters(&self) -> &BTreeMap<NodeId, u64> {
        &self.checkpoint_requesters
    }

    fn remove_stream(&mut self, timeline: TimelineId) {
        if let Some(mut stream) = self.streams.remove_stream(timeline) {
            let context = &mut self.context;
            stream.set_state(context, StreamState::Paused);
            for member in &stream.members {
                context.remove_member(member.node);
            }
            context.needs_sweep = true;
        }
    }

    /// Visits each stream once per report interval, a slice per step, unless all are idle and healthy.
    fn advance_sweep(&mut self) {
        let context = &mut self.context;
        let interval = context.settings.report_interval;
        if self.sweep_index == 0
            && context.now - self.sweep_start_time + TICK_INTERVAL / 2 >= interval
            && std::mem::take(&mut context.needs_sweep)
        {
            (self.sweep_index, self.sweep_start_time) =
                (self.streams.as_slice().len(), context.now);
            // Otherwise shard moves would leave each page server connected to every log node.
            (context.links).retain_nodes(|node| {
                context.nodes.get_node(node).timeline_count > 0
                    || (!context.watched_shards.is_empty() && context.log_nodes.contains(&node))
            });
        }
        let is_sweeping = self.sweep_index > 0 || self.sweep_start_time == context.now;
        // A removal moves the last stream down, so a descending sweep misses none.
        let end_index = self.sweep_index.min(self.streams.as_slice().len());
        let remaining_time = interval.saturating_sub(context.now - self.sweep_start_time);
        let step_count = remaining_time.div_duration_f64(TICK_INTERVAL).max(1.0);
        self.sweep_index = end_index - (end_index as f64 / step_count).ceil() as usize;
        for stream in &mut self.streams.as_mut_slice()[self.sweep_index..end_index] {
            stream.review_sources(context);
            stream.balance_sources(context);
            stream.count_missing_sources(context, &mut self.partial_missing_sources);
            if std::mem::take(&mut stream.has_unpublished_progress) && !stream.is_follower() {
                self.publishable_timelines.push(stream.timeline);
            }
        }
        if self.sweep_index == 0 && is_sweeping {
            self.missing_sources = std::mem::take(&mut self.partial_missing_sources);
            context.needs_sweep |= self.missing_sources != MissingSources::default();
        }
    }

    fn reset_link(&mut self, node: NodeId, is_open: bool) {
        let context = &mut self.context;
        let was_open = context.links.is_open(node);
        context.links.set_open(node, is_open);
        if was_open {
            for stream in self.streams.as_mut_slice() {
                stream.leave_node(context, node, ChangeReason::Disconnected);
            }
        }
        if is_open {
            context.send_watches(node);
        }
        context.nodes.reset_session(node, is_open);
        self.checkpoint_requesters.remove(&node);
        self.needs_review = true;
    }

    fn handle_responses(&mut self, id: NodeId, responses: Vec<Response>) {
        let now = self.context.now;
        self.needs_review |= self.context.nodes.record_response(now, id);
        let timeout = self.context.settings.suspicion_timeout + self.context.nodes.get_jitter();
        let node = self.context.nodes.get_node_mut(id);
        self.needs_review |= node.record_frame(now, !responses.is_empty(), timeout);
        (self.streams).prefetch_record_fields(responses.iter().filter_map(Response::get_timeline));
        let mut byte_count = 0;
        self.context.arrivals.timely_delay = self.context.nodes.get_timely_delay();
        for response in responses {
            let index =
                (response.get_timeline()).and_then(|timeline| self.streams.find_index(timeline));
            match response {
                Response::Heartbeat(heartbeat) => self.handle_heartbeat(id, &heartbeat),
                Response::Reply {
                    timeline,
                    body: ReplyBody::Active,
                } if index.is_none() => self.handle_wake_up(id, timeline),
                Response::Reply { body, .. } => byte_count += self.handle_reply(id, index, body),
                _ => {}
            }
        }
        self.remove_hibernating_streams();
        let context = &mut self.context;
        let lag_timeout = context.get_lag_timeout();
        let node = context.nodes.get_node_mut(id);
        let arrivals = std::mem::take(&mut context.arrivals);
        node.record_arrivals(now, arrivals, lag_timeout);
        node.uncredited_bytes += byte_count;
        if node.uncredited_bytes >= CREDIT_UNIT_BYTES {
            let credit = RequestBody::Credit(std::mem::take(&mut node.uncredited_bytes));
            (context.links).send_request(id, TimelineId::default(), credit);
        }
    }

    fn handle_heartbeat(&mut self, id: NodeId, heartbeat: &Heartbeat) {
        if is_checkpoint_urgent(&heartbeat.load) {
            (self.checkpoint_requesters).insert(id, compute_max_retained_bytes(&heartbeat.load));
        } else {
            self.checkpoint_requesters.remove(&id);
        }
        let node = self.context.nodes.get_node_mut(id);
        self.needs_review |= node.is_draining != heartbeat.is_draining;
        self.context.needs_sweep |= node.record_heartbeat(heartbeat);
    }

    /// Returns the reply's stream bytes. `index` is that of its stream.
    fn handle_reply(&mut self, node: NodeId, index: Option<usize>, body: ReplyBody) -> u64 {
        let byte_count = match &body {
            ReplyBody::Data(message) => message.data.len() as u64,
            _ => 0,
        };
        match (
            index.map(|index| &mut self.streams.as_mut_slice()[index]),
            body,
        ) {
            (Some(stream), ReplyBody::Data(message)) => {
                stream.handle_data(&mut self.context, node, message)
            }
            (Some(stream), ReplyBody::Active) => stream.handle_notice(&mut self.context, node),
            // The replica reaches no peer, and perhaps no broker.
            (Some(stream), ReplyBody::Trimmed(lsn))
                if stream.may_release() && stream.durable_lsn > lsn =>
            {
                let body = RequestBody::Durable(stream.durable_lsn);
                self.context.links.send_request(node, stream.timeline, body);
            }
            (Some(stream), ReplyBody::Refused(refused)) => {
                if let RequestTag::Stream(epoch) = refused.tag {
                    stream.handle_refusal(&mut self.context, node, epoch, refused.refusal);
                }
            }
            _ => {}
        }
        byte_count
    }
}
