//! Decides from the log nodes' credit which timelines may send. See `docs/overload.md`.
//!
//! A session delivers in order, so whatever it queues delays every timeline and every commit
//! announcement on it. Without credit, appends therefore wait in their timeline, where small records
//! merge and quiet timelines can pass.

use std::time::Duration;

use rustc_hash::FxHashMap;
use walbroker_catalog::ConsumerSpec;
use walbroker_core::protocol::{AppendCredit, compute_cost};
use walbroker_core::{Instant, Membership, NodeId, TenantId, TimelineId};

use super::backlog::Backlog;
use super::queue::{ScanPosition, SendQueue};

/// No timeline waits for a replica that is this far beyond its credit. It is too slow to keep up.
const MAX_AWAITED_EXCESS_COST: u64 = 64 << 20;
/// A timeline that leads its share by less than this needs only a quorum's credit.
const QUIET_LEAD_COST: u64 = 16 << 10;
/// A session this far beyond its credit will not have any soon. Waiting keeps one that is only slightly
/// slower below this.
const MIN_SHEDDING_EXCESS_COST: u64 = 8 << 20;
/// A node that is still slow afterwards delays the timelines that need it once more.
const SHEDDING_DURATION: Duration = Duration::from_secs(60);
/// A session counts as loaded for this long after it last lacked credit.
const LOAD_MEMORY: Duration = Duration::from_secs(2);
/// The longest that a commit waits for an omitted replica is twice this.
const SHEDDING_REVIEW_INTERVAL: Duration = Duration::from_millis(100);

/// What selects the credits that apply to a timeline.
#[derive(Clone, Copy, Debug)]
pub(super) struct Route {
    pub(super) tenant: TenantId,
    pub(super) membership: Membership,
    pub(super) consumer: ConsumerSpec,
}

#[derive(Clone, Debug, Default)]
struct LinkCredit {
    sent_cost: u64,
    /// `None` sets no limit. Version 0.3.0 sends no credit.
    credit: Option<AppendCredit>,
    /// What the timelines of slow consumers may still send.
    consumer_bytes: u64,
    wait_deadline: Instant,
    /// Until then, only the timelines that need the node send to it.
    shedding_end_time: Instant,
    load_end_time: Instant,
}

impl LinkCredit {
    /// Returns how far the session is beyond its credit, if it has reached it.
    fn find_excess_cost(&self) -> Option<u64> {
        self.sent_cost.checked_sub(self.credit.as_ref()?.limit_cost)
    }

    fn has_slow_consumers(&self) -> bool {
        (self.credit.as_ref()).is_some_and(|it| it.is_store_slow || !it.slow_consumers.is_empty())
    }

    fn is_consumer_slow(&self, consumer: ConsumerSpec) -> bool {
        (self.credit.as_ref())
            .is_some_and(|it| it.is_store_slow || it.slow_consumers.contains(&consumer))
    }

    /// Returns whether any timeline must send through the queue.
    fn is_restricted(&self) -> bool {
        self.find_excess_cost().is_some() || self.has_slow_consumers()
    }

    fn has_credit(&self, consumer: ConsumerSpec) -> bool {
        self.find_excess_cost().is_none()
            && (self.consumer_bytes > 0 || !self.is_consumer_slow(consumer))
    }

    fn is_awaited(&self, now: Instant) -> bool {
        now < self.wait_deadline
            && self
                .find_excess_cost()
                .is_some_and(|cost| cost < MAX_AWAITED_EXCESS_COST)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct FlowControl {
    /// The timelines with held appends.
    pub(super) queue: SendQueue,
    pub(super) backlog: Backlog,
    /// Whether a timeline of `queue` may have become able to send.
    pub(super) is_dirty: bool,
    /// The open sessions.
    links: FxHashMap<NodeId, LinkCredit>,
    restricted_count: usize,
    /// When the first node stops being awaited.
    wait_deadline: Option<Instant>,
    /// Present from the start of a node's shedding until the review after its end.
    shedding_review_time: Option<Instant>,
    /// Replaces [`MIN_SHEDDING_EXCESS_COST`].
    pub(super) shedding_threshold: Option<u64>,
}

impl FlowControl {
    pub(super) fn reset_link(&mut self, node: NodeId, is_open: bool) {
        self.update_link(node, |link| *link = LinkCredit::default());
        if !is_open {
            self.links.remove(&node);
        }
        self.is_dirty = true;
    }

    /// Returns whether `node` sends credit, and so understands reservations.
    pub(super) fn is_credit_enabled(&self, node: NodeId) -> bool {
        self.links
            .get(&node)
            .is_some_and(|link| link.credit.is_some())
    }

    /// Counts an append on the open session with `node`. Returns whether it is the first.
    pub(super) fn record_append(
        &mut self,
        node: NodeId,
        consumer: ConsumerSpec,
        byte_count: usize,
    ) -> bool {
        let cost = compute_cost(1, byte_count);
        let link = self.update_link(node, |link| {
            link.sent_cost += cost;
            if link.is_consumer_slow(consumer) {
                link.consumer_bytes = link.consumer_bytes.saturating_sub(byte_count as u64);
            }
        });
        link.sent_cost == cost
    }

    pub(super) fn handle_credit(&mut self, now: Instant, node: NodeId, credit: AppendCredit) {
        self.update_link(node, |link| {
            if link.find_excess_cost().is_some() {
                link.load_end_time = now + LOAD_MEMORY;
            }
            link.wait_deadline = now + Duration::from_millis(credit.wait_millis.into());
            link.consumer_bytes = link.consumer_bytes.max(match credit.exact_consumer_bytes {
                0 => credit.consumer_bytes,
                byte_count => byte_count,
            });
            link.credit = Some(credit);
        });
        self.is_dirty = true;
    }

    pub(super) fn get_next_deadline(&self) -> Option<Instant> {
        let wait_deadline = self.wait_deadline.filter(|_| !self.queue.is_empty());
        (wait_deadline.into_iter().chain(self.shedding_review_time)).min()
    }

    /// Starts to shed the load of the overrun sessions of `membership`, if it has no quorum without them.
    /// Where over a third of the sessions lack credit at times, the fleet is overloaded and no node is slow.
    pub(super) fn detect_starvation(&mut self, now: Instant, membership: &Membership) {
        let threshold = self.shedding_threshold.unwrap_or(MIN_SHEDDING_EXCESS_COST);
        let is_overrun = |link: &LinkCredit| link.find_excess_cost() >= Some(threshold);
        let is_usable = |node| self.links.get(&node).is_some_and(|link| !is_overrun(link));
        let is_new = |link: &LinkCredit| is_overrun(link) && now >= link.shedding_end_time;
        let mut members = membership.iter_nodes();
        if membership.has_quorum(is_usable)
            || !members.any(|node| self.links.get(&node).is_some_and(is_new))
        {
            return;
        }
        let is_slow = |link: &&LinkCredit| {
            is_overrun(link) || now < link.shedding_end_time.max(link.load_end_time)
        };
        if 3 * self.links.values().filter(is_slow).count() > self.links.len() {
            return;
        }
        for node in membership.iter_nodes() {
            if let Some(link) = self.links.get_mut(&node).filter(|link| is_new(link)) {
                link.shedding_end_time = now + SHEDDING_DURATION;
            }
        }
        self.shedding_review_time.get_or_insert(now);
    }

    pub(super) fn is_shedding(&self, now: Instant, node: NodeId) -> bool {
        (self.links.get(&node)).is_some_and(|link| now < link.shedding_end_time)
    }

    /// Returns whether all timelines must review their shedding now.
    pub(super) fn start_shedding_review(&mut self, now: Instant) -> bool {
        let is_due = self.shedding_review_time.is_some_and(|time| time <= now);
        if is_due {
            let is_active = self.links.values().any(|it| now < it.shedding_end_time);
            self.shedding_review_time = is_active.then(|| now + SHEDDING_REVIEW_INTERVAL);
        }
        is_due
    }

    pub(super) fn handle_tick(&mut self, now: Instant) {
        self.backlog.handle_tick(now);
        self.is_dirty |= self
            .wait_deadline
            .take_if(|deadline| *deadline <= now)
            .is_some();
    }

    /// Returns whether every open session of `route` has credit for any size, and no waiting timeline could use it.
    #[inline]
    pub(super) fn may_bypass_queue(&self, route: &Route) -> bool {
        (self.queue.is_empty() || !self.is_dirty)
            && (self.restricted_count == 0
                || (self.iter_exhausted(route).next().is_none()
                    && self.find_consumer_bytes(route).is_none()))
    }

    /// Returns the least that a session with credit leaves to the consumer of `route`, if that is slow.
    pub(super) fn find_consumer_bytes(&self, route: &Route) -> Option<u64> {
        if self.restricted_count == 0 {
            return None;
        }
        let links = (route.membership.iter_nodes()).filter_map(|node| self.links.get(&node));
        let links = links.filter(|link| link.is_consumer_slow(route.consumer));
        let byte_counts = links.map(|link| link.consumer_bytes);
        byte_counts.filter(|&byte_count| byte_count > 0).min()
    }

    /// Returns the bytes that the waiting timelines share, as it applies to one with `route`.
    pub(super) fn compute_backlog_limit(&self, route: &Route) -> u64 {
        let mut links = (route.membership.iter_nodes()).filter_map(|node| self.links.get(&node));
        (self.backlog).compute_limit(
            self.backlog.is_slow() && links.any(|link| link.is_consumer_slow(route.consumer)),
        )
    }

    /// Returns the next waiting timeline that may send, which the caller then lets send.
    pub(super) fn start_turn(
        &mut self,
        now: Instant,
        scan: &mut ScanPosition,
    ) -> Option<TimelineId> {
        let may_send = |timeline, route: &Route| self.may_send(now, timeline, route);
        let (tenant, timeline) = self.queue.find_next(scan, may_send)?;
        self.queue.start_turn(tenant, timeline);
        Some(timeline.1)
    }

    /// Notes that [`Self::start_turn`] has found no more.
    pub(super) fn finish_scan(&mut self, now: Instant) {
        self.is_dirty = false;
        let deadlines = self.links.values().map(|link| link.wait_deadline);
        self.wait_deadline = deadlines.filter(|&deadline| deadline > now).min();
        if self.restricted_count == 0 {
            self.queue.reset_leads();
        }
    }

    pub(super) fn may_send(&self, now: Instant, timeline: TimelineId, route: &Route) -> bool {
        let has_credit = |node| {
            self.links
                .get(&node)
                .is_some_and(|link| link.has_credit(route.consumer))
        };
        if !route.membership.has_quorum(has_credit) {
            // Appends that wait for an outage are no backlog.
            return self.iter_exhausted(route).next().is_none();
        }
        !self.iter_exhausted(route).any(|link| link.is_awaited(now))
            || self.queue.get_lead(route.tenant, timeline) < QUIET_LEAD_COST
    }

    fn iter_exhausted(&self, route: &Route) -> impl Iterator<Item = &LinkCredit> {
        let links = route
            .membership
            .iter_nodes()
            .filter_map(|node| self.links.get(&node));
        links.filter(|link| !link.has_credit(route.consumer))
    }

    #[inline]
    fn update_link(&mut self, node: NodeId, update: impl FnOnce(&mut LinkCredit)) -> &LinkCredit {
        let link = self.links.entry(node).or_default();
        self.restricted_count -= usize::from(link.is_restricted());
        update(link);
        self.restricted_count += usize::from(link.is_restricted());
        link
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overrun_nodes_shed_only_while_most_others_have_had_credit() {
        let (now, consumer) = (Instant::ZERO, ConsumerSpec::External(NodeId(100)));
        let build_credit = |limit_cost| AppendCredit {
            limit_cost,
            wait_millis: 0,
            slow_consumers: Vec::new(),
            consumer_bytes: 0,
            exact_consumer_bytes: 0,
            is_store_slow: false,
        };
        for (loaded_count, is_shedding_expected) in [(3, true), (4, false)] {
            let mut flow = FlowControl::default();
            for node in (0..9).map(NodeId) {
                flow.handle_credit(now, node, build_credit(1 << 20));
                if node.0 < loaded_count {
                    flow.record_append(node, consumer, if node.0 < 2 { 16 << 20 } else { 1 << 20 });
                    flow.handle_credit(now, node, build_credit(2 << 20));
                }
            }
            flow.detect_starvation(now, &Membership::new([0, 1, 8].map(NodeId)));
            let is_shedding = [0, 1, 8].map(|node| flow.is_shedding(now, NodeId(node)));
            assert_eq!(
                is_shedding,
                [is_shedding_expected, is_shedding_expected, false]
            );
        }
    }
}
