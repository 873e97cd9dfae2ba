//! What the consumer knows of each log node: its state, its lateness and its load.

use std::time::Duration;

use walbroker_core::peer_table::{PeerState, PeerTable, PeerTimeouts};
use walbroker_core::protocol::Heartbeat;
use walbroker_core::timeouts::MAX_HEARTBEAT_INTERVAL;
use walbroker_core::{Instant, NodeId, TimelineId};

use super::lease::Arrivals;
use super::{ConsumerSettings, MAX_WAKE_DELAY, TICK_INTERVAL};

/// A node with 10% more streams than another is chosen 4.6 times less often. A weight that is
/// merely inverse to the load cannot offset a node that holds twice the replicas.
const LOAD_EXPONENT: f64 = 16.0;

/// A stream moves for balance only between two nodes whose loads differ by more than this factor.
const MAX_LOAD_RATIO: f64 = 1.1;

/// A slow node has no streams left to show its recovery, so it is tried again after this time.
const SLOW_NODE_TIMEOUT: Duration = Duration::from_secs(30);

/// A node that has just returned first catches up, and only then gets streams for balance.
const MIN_STABLE_DURATION: Duration = Duration::from_secs(3);

/// A copy that arrives within this time after the first is as good as the first, even without jitter.
const MIN_TIMELY_DELAY: Duration = Duration::from_millis(20);
/// The jitter is this multiple of the median node's peak delay.
const JITTER_FACTOR: u32 = 3;
/// Keeps the detection of a failed source well within the streaming promise.
const MAX_JITTER: Duration = Duration::from_secs(2);
/// A peak delay loses this fraction at each check of the timeouts, and so halves in about 3 s.
const PEAK_DECAY_DIVISOR: u32 = 90;

/// A link counts as slow for this long after an overdue frame, which outlasts a hedge timer.
const SLOW_LINK_TIMEOUT: Duration = Duration::from_secs(1);

/// While the log nodes slow its writers, an overloaded consumer empties its sockets between two backlogs.
const BACKLOG_TIMEOUT: Duration = Duration::from_millis(500);

/// An unbroken series of late arrivals on any of a node's streams.
#[derive(Clone, Copy, Debug)]
struct LateSeries {
    start_time: Instant,
    last_time: Instant,
    total_delay: Duration,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Node {
    /// The state that the streams have been reviewed for. A session is dead until its first response.
    pub(super) state: PeerState,
    /// The node is in the consumer's own rack.
    pub(super) is_local: bool,
    /// The session is being opened, for at most one heartbeat interval.
    pub(super) is_connecting: bool,
    pub(super) is_draining: bool,
    pub(super) is_recovering: bool,
    pub(super) is_slow: bool,
    /// The hedge timers have found the session silent, and it has sent nothing since.
    pub(super) is_silent: bool,
    /// The node has announced rarer heartbeats, and sent nothing since.
    pub(super) is_idle: bool,
    /// The stream bytes received in this session and not yet returned as credit.
    pub(super) uncredited_bytes: u64,
    /// The consumer's timelines of which the node is a member.
    pub(super) timeline_count: u32,
    /// The consumer's leases and requests for new ones.
    own_stream_count: u32,
    /// The streams of all consumers, from the last heartbeat.
    reported_stream_count: u32,
    /// The streams that this consumer has added since that heartbeat.
    added_stream_count: i32,
    return_time: Instant,
    late_series: Option<LateSeries>,
    /// The longest recent delay of a copy from this node behind the other copy.
    peak_delay: Duration,
    /// When the session first reported its current frame as incomplete.
    frame_start_time: Option<Instant>,
    /// When a frame of this session had last been incomplete for the suspicion timeout.
    pub(super) overdue_frame_time: Option<Instant>,
}

impl Node {
    pub(super) fn is_responsive(&self) -> bool {
        self.state == PeerState::Alive
    }

    pub(super) fn has_slow_link(&self, now: Instant) -> bool {
        (self.overdue_frame_time).is_some_and(|time| now - time < SLOW_LINK_TIMEOUT)
    }

    /// Records input of the session, and returns whether its link has just become slow.
    pub(super) fn record_frame(
        &mut self,
        now: Instant,
        is_complete: bool,
        timeout: Duration,
    ) -> bool {
        let was_slow = self.has_slow_link(now);
        if is_complete {
            self.frame_start_time = None;
        } else if now - *self.frame_start_time.get_or_insert(now) >= timeout {
            self.overdue_frame_time = Some(now);
        }
        !was_slow && self.has_slow_link(now)
    }

    /// Returns whether the node may get streams that work elsewhere.
    pub(super) fn is_stable(&self, now: Instant) -> bool {
        !self.is_recovering && !self.is_slow && now - self.return_time >= MIN_STABLE_DURATION
    }

    pub(super) fn add_streams(&mut self, count: i32) {
        self.own_stream_count = self.own_stream_count.saturating_add_signed(count);
        self.added_stream_count += count;
    }

    /// Returns whether the node's load has changed.
    pub(super) fn record_heartbeat(&mut self, heartbeat: &Heartbeat) -> bool {
        let stream_count = heartbeat.load.stream_count;
        self.added_stream_count = 0;
        self.is_draining = heartbeat.is_draining;
        self.is_recovering = heartbeat.is_recovering;
        self.is_idle = heartbeat.is_idle;
        std::mem::replace(&mut self.reported_stream_count, stream_count) != stream_count
    }

    /// Applies the rule of [`super::lease::Lease::is_slow`] to all streams together, so that quiet
    /// timelines leave a slow node as early as busy ones. One pause delays many streams at once, so
    /// the series must also span `lag_timeout`.
    pub(super) fn record_arrivals(
        &mut self,
        now: Instant,
        arrivals: Arrivals,
        lag_timeout: Duration,
    ) {
        self.peak_delay = self.peak_delay.max(arrivals.max_delay);
        if arrivals.has_timely_arrival {
            (self.late_series, self.is_slow) = (None, false);
        } else if !arrivals.total_delay.is_zero() {
            let series = self.late_series.get_or_insert(LateSeries {
                start_time: now,
                last_time: now,
                total_delay: Duration::ZERO,
            });
            series.last_time = now;
            series.total_delay += arrivals.total_delay;
            self.is_slow = series.total_delay.min(now - series.start_time) >= lag_timeout;
        }
    }

    fn decay_delays(&mut self, now: Instant) {
        self.late_series
            .take_if(|series| now - series.last_time >= SLOW_NODE_TIMEOUT);
        self.peak_delay -= self.peak_delay / PEAK_DECAY_DIVISOR;
        self.is_slow &= self.late_series.is_some();
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct NodeTable {
    peers: PeerTable<Node>,
    /// The time of the last input, on the caller's clock.
    pub(super) clock_time: Instant,
    /// The streams of all consumers per stream of this one, on the nodes that it uses.
    consumer_count: f64,
    jitter: Duration,
    /// On the caller's clock.
    backlog_end_time: Instant,
}

impl NodeTable {
    pub(super) fn new(settings: &ConsumerSettings) -> Self {
        let timeouts = PeerTimeouts {
            suspect: settings.suspicion_timeout,
            dead: settings.failure_timeout,
            max_tick_gap: TICK_INTERVAL + MAX_WAKE_DELAY,
        };
        Self {
            peers: PeerTable::new(Instant::ZERO, timeouts),
            ..Self::default()
        }
    }

    pub(super) fn get_running_time(&self) -> Instant {
        self.peers.get_running_time(self.clock_time)
    }

    pub(super) fn get_node(&self, node: NodeId) -> &Node {
        self.peers.get_details(node)
    }

    pub(super) fn get_node_mut(&mut self, node: NodeId) -> &mut Node {
        self.peers.get_details_mut(node)
    }

    pub(super) fn get_silence(&self, node: NodeId) -> Duration {
        self.peers.get_silence(self.clock_time, node)
    }

    pub(super) fn has_responsive_node(&self) -> bool {
        self.peers
            .iter_peers()
            .any(|(_, node)| node.is_responsive())
    }

    pub(super) fn set_local_nodes(&mut self, local_nodes: impl IntoIterator<Item = NodeId>) {
        for id in Vec::from_iter(self.peers.iter_peers().map(|(id, _)| id)) {
            self.get_node_mut(id).is_local = false;
        }
        for id in local_nodes {
            self.get_node_mut(id).is_local = true;
        }
    }

    /// Forgets everything that the last session with `id` said.
    pub(super) fn reset_session(&mut self, id: NodeId, is_connecting: bool) {
        self.peers.set_connected(id, is_connecting);
        self.peers.record_response(self.clock_time, id);
        let node = self.get_node_mut(id);
        *node = Node {
            is_local: node.is_local,
            is_connecting,
            timeline_count: node.timeline_count,
            own_stream_count: node.own_stream_count,
            ..Node::default()
        };
    }

    /// Records a response, and returns whether the node became responsive.
    pub(super) fn record_response(&mut self, now: Instant, id: NodeId) -> bool {
        self.peers.record_response(self.clock_time, id);
        let node = self.get_node_mut(id);
        (node.is_connecting, node.is_idle, node.is_silent) = (false, false, false);
        if node.state == PeerState::Dead {
            node.return_time = now;
        }
        std::mem::replace(&mut node.state, PeerState::Alive) != PeerState::Alive
    }

    pub(super) fn record_backlog(&mut self) {
        self.backlog_end_time = self.clock_time + BACKLOG_TIMEOUT;
    }

    pub(super) fn has_backlog(&self) -> bool {
        self.clock_time < self.backlog_end_time
    }

    /// Returns the delay that any node may show under the present load. A source that is no later
    /// than this is not measurably worse than its replacement, so every timeout is longer by it.
    pub(super) fn get_jitter(&self) -> Duration {
        match self.has_backlog() {
            true => MAX_JITTER,
            false => self.jitter,
        }
    }

    /// Returns the time after the first copy within which the second one is timely.
    pub(super) fn get_timely_delay(&self) -> Duration {
        self.get_jitter().max(MIN_TIMELY_DELAY)
    }

    /// Applies the timeouts, and returns whether any node's state changed.
    pub(super) fn check_timeouts(&mut self, now: Instant, settings: &ConsumerSettings) -> bool {
        self.peers.handle_tick(self.clock_time);
        // The median ignores the delays of a failed rack.
        let nodes = self.peers.iter_peers().map(|(_, node)| node);
        let used_nodes = nodes.filter(|node| node.timeline_count > 0);
        let mut delays: Vec<_> = used_nodes.map(|node| node.peak_delay).collect();
        delays.sort_unstable();
        let median_delay = delays.get(delays.len().saturating_sub(1) / 2);
        self.jitter = median_delay.map_or(Duration::ZERO, |&delay| {
            MAX_JITTER.min(delay * JITTER_FACTOR)
        });
        let (mut has_changed, mut reported_count, mut own_count) = (false, 0.0, 0.0);
        let ids = Vec::from_iter(self.peers.iter_peers().map(|(id, _)| id));
        for id in ids {
            has_changed |= self.update_state(id, settings);
            let node = self.get_node_mut(id);
            node.decay_delays(now);
            reported_count += f64::from(node.reported_stream_count);
            own_count += f64::from(node.own_stream_count);
        }
        self.consumer_count = (reported_count / own_count.max(1.0)).max(1.0);
        has_changed
    }

    /// Returns whether the state has changed. Only a response improves it.
    fn update_state(&mut self, id: NodeId, settings: &ConsumerSettings) -> bool {
        let idle_period = MAX_HEARTBEAT_INTERVAL * u32::from(self.get_node(id).is_idle);
        self.peers.set_grace_period(id, idle_period + self.jitter);
        let state = self.peers.get_state(self.clock_time, id);
        let may_be_connecting = self.get_silence(id) < settings.heartbeat_interval + self.jitter;
        let node = self.get_node_mut(id);
        let previous = (node.state, node.is_connecting);
        node.state = node.state.max(state);
        node.is_connecting &= may_be_connecting;
        previous != (node.state, node.is_connecting)
    }

    /// Returns the cost of `node` as one of a timeline's first sources.
    ///
    /// During a bulk creation heartbeats are far behind, so each consumer spreads its own streams.
    pub(super) fn compute_first_cost(&self, timeline: TimelineId, node: NodeId) -> f64 {
        compute_rendezvous_cost(timeline, node, self.get_node(node).own_stream_count.into())
    }

    /// Returns the cost of `node` as the replacement of a source.
    pub(super) fn compute_failover_cost(&self, timeline: TimelineId, node: NodeId) -> f64 {
        compute_rendezvous_cost(timeline, node, self.estimate_load(node))
    }

    /// Returns whether moving a stream from `source` to `target` improves the balance, even if every
    /// other consumer moves one too.
    pub(super) fn is_unbalanced(&self, source: NodeId, target: NodeId) -> bool {
        self.estimate_load(source)
            > MAX_LOAD_RATIO * self.estimate_load(target) + 2.0 * self.consumer_count.max(1.0)
    }

    /// All consumers see the same stale heartbeats. Each therefore assumes that the others repeat its
    /// choices, so that they do not overload one idle node.
    pub(super) fn estimate_load(&self, node: NodeId) -> f64 {
        let node = self.get_node(node);
        let added_count = f64::from(node.added_stream_count) * self.consumer_count.max(1.0);
        (f64::from(node.reported_stream_count) + added_count).max(0.0)
    }
}

/// Returns the logarithm of an exponential variate whose mean grows with `stream_count`. The replica
/// with the lowest cost wins the weighted rendezvous.
fn compute_rendezvous_cost(timeline: TimelineId, node: NodeId, stream_count: f64) -> f64 {
    let uniform = ((timeline.hash_with_node(node) >> 12) as f64 + 0.5) / (1u64 << 52) as f64;
    LOAD_EXPONENT * stream_count.ln_1p() + (-uniform.ln()).ln()
}
