//! The state that all streams of a consumer share.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::time::Duration;

use rustc_hash::FxHashMap;
use walbroker_core::flow::TokenBucket;
use walbroker_core::links::Links;
use walbroker_core::protocol::{RequestBody, Subscribe};
use walbroker_core::{
    CatalogVersion, Instant, Lsn, NodeId, ShardId, StreamEpoch, Term, TimelineId,
};

use super::hedge::{HedgeBudget, HedgeTimers, RecentTimers};
use super::lease::{Arrivals, Lease, Role};
use super::nodes::NodeTable;
use super::{Activity, Chunk, ConsumerEvent, ConsumerSettings};
use crate::congestion::CatchUpMeter;

/// Subscriptions that delivery does not wait for are limited to this rate per second, or to all
/// streams in [`MAX_REPAIR_DURATION`] if that is more. A burst of them would delay live records.
const MIN_SUBSCRIPTION_RATE: f64 = 1000.0;
const MAX_REPAIR_DURATION: Duration = Duration::from_secs(8);
/// Unused subscriptions accumulate for this long.
const SUBSCRIPTION_BURST_DURATION: Duration = Duration::from_millis(100);
/// A move for balance counts as this many subscriptions.
const BALANCE_COST: f64 = 2.0;

/// Limits the subscriptions that can wait.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SubscriptionBudget {
    bucket: TokenBucket,
    pub(super) stream_count: usize,
}

impl SubscriptionBudget {
    pub(super) fn take_for_repair(&mut self, now: Instant) -> bool {
        self.take_tokens(now, 1.0, SUBSCRIPTION_BURST_DURATION)
    }

    /// Leaves half of the bucket, so that repairs come first.
    pub(super) fn take_for_balance(&mut self, now: Instant) -> bool {
        self.take_tokens(now, BALANCE_COST, SUBSCRIPTION_BURST_DURATION / 2)
    }

    fn take_tokens(&mut self, now: Instant, token_count: f64, burst: Duration) -> bool {
        let rate =
            MIN_SUBSCRIPTION_RATE.max(self.stream_count as f64 / MAX_REPAIR_DURATION.as_secs_f64());
        let is_available = self.bucket.refill_tokens(now, rate, burst) >= token_count;
        if is_available {
            self.bucket.take_tokens(token_count);
        }
        is_available
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Context {
    pub(super) settings: ConsumerSettings,
    /// Whether the streams are those of a [`crate::subscriber::Subscriber`].
    pub(super) is_read_only: bool,
    /// Only for the few timelines whose consumer has changed.
    pub(super) consumer_versions: BTreeMap<TimelineId, CatalogVersion>,
    /// The time for which the consumer has been receiving. It excludes the consumer's own pauses.
    pub(super) now: Instant,
    pub(super) links: Links,
    pub(super) watched_shards: BTreeSet<ShardId>,
    /// All log nodes of the cluster.
    pub(super) log_nodes: BTreeSet<NodeId>,
    /// The nodes that have announced each timeline without a stream, since the last step of the clock.
    pub(super) announcing_nodes: FxHashMap<TimelineId, Vec<NodeId>>,
    /// The streams that may end after the batch that is being handled.
    pub(super) hibernating_timelines: Vec<TimelineId>,
    pub(super) nodes: NodeTable,
    /// Those of the batch that is being handled.
    pub(super) arrivals: Arrivals,
    pub(super) subscription_budget: SubscriptionBudget,
    pub(super) hedge_budget: HedgeBudget,
    pub(super) catch_up_meter: CatchUpMeter,
    /// Shared by all timelines, so that a timeline that is added again never reuses an epoch.
    pub(super) epoch_counter: u64,
    /// A superfluous timer has no effect, so none is cancelled.
    pub(super) review_timers: BinaryHeap<Reverse<(Instant, TimelineId)>>,
    pub(super) recent_timers: RecentTimers,
    pub(super) hedge_timers: HedgeTimers,
    /// Whether some stream may have work for the next sweep.
    pub(super) needs_sweep: bool,
    pub(super) chunks: Vec<Chunk>,
    pub(super) events: Vec<ConsumerEvent>,
    pub(super) activities: Vec<Activity>,
}

impl Context {
    pub(super) fn schedule_review(&mut self, timeline: TimelineId, delay: Duration) {
        (self.review_timers).push(Reverse((self.now + delay, timeline)));
    }

    pub(super) fn get_lag_timeout(&self) -> Duration {
        (self.settings.lag_timeout + self.nodes.get_jitter()).min(self.settings.stall_timeout)
    }

    pub(super) fn is_responsive(&self, node: NodeId) -> bool {
        self.nodes.get_node(node).is_responsive()
    }

    pub(super) fn add_member(&mut self, id: NodeId) {
        self.nodes.get_node_mut(id).timeline_count += 1;
        self.connect_node(id);
    }

    pub(super) fn connect_node(&mut self, id: NodeId) {
        if !self.links.is_requested(id) && !self.links.is_open(id) {
            self.nodes.reset_session(id, true);
        }
        self.links.connect_node(id);
    }

    pub(super) fn remove_member(&mut self, node: NodeId) {
        self.nodes.get_node_mut(node).timeline_count -= 1;
    }

    pub(super) fn send_subscription(
        &mut self,
        timeline: TimelineId,
        node: NodeId,
        role: Role,
        max_copy_rate: u32,
        (claim, lsn, term): (u64, Lsn, Term),
    ) -> Lease {
        self.epoch_counter = self.epoch_counter.saturating_add(1);
        let counter = self.epoch_counter;
        let epoch = StreamEpoch { claim, counter };
        let standby_rate = (role == Role::Standby).then_some(max_copy_rate);
        self.send_subscribe_request(timeline, node, epoch, (lsn, term), standby_rate);
        self.nodes.get_node_mut(node).add_streams(1);
        let mut lease = Lease::new(node, role, epoch, lsn);
        lease.is_copying_standby = role == Role::Standby && max_copy_rate > 0;
        lease
    }

    pub(super) fn send_subscribe_request(
        &mut self,
        timeline: TimelineId,
        node: NodeId,
        epoch: StreamEpoch,
        (lsn, term): (Lsn, Term),
        max_copy_rate: Option<u32>,
    ) {
        let request = Subscribe {
            epoch,
            lsn,
            term,
            max_copy_rate,
            is_read_only: self.is_read_only,
            consumer_version: self
                .consumer_versions
                .get(&timeline)
                .map_or(0, |version| version.0),
        };
        (self.links).send_request(node, timeline, RequestBody::Subscribe(request));
    }

    pub(super) fn revoke_lease(&mut self, timeline: TimelineId, lease: &Lease) {
        (self.links).send_request(lease.node, timeline, RequestBody::Unsubscribe(lease.epoch));
        self.nodes.get_node_mut(lease.node).add_streams(-1);
    }
}
