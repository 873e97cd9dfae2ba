//! Fetches the bytes that a standby has announced and the primary has not delivered in time.
//!
//! The fetch is a subscription that makes the standby a second primary, so the rules for every stream
//! apply to it. Whichever of the two next delivers first stays the primary. Beside a local source, the
//! standby only resends the bytes: see [`super::zones`].
//!
//! While no hedge of a primary is permitted, its timers stay queued. An overload therefore costs one
//! timer for each stream, however long it lasts. Most timers are cancelled long before, and wake nobody.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use walbroker_core::flow::TokenBucket;
use walbroker_core::{Instant, NodeId, TimelineId};

use super::context::Context;
use super::lease::{Lease, Role};
use super::stream::Stream;
use super::{ChangeReason, Consumer};

/// The time that a primary has after a standby's notice, plus the time of the bytes at this rate.
const HEDGE_DELAY: Duration = Duration::from_millis(10);
const MIN_BYTES_PER_MILLISECOND: u64 = 100_000;

/// Beyond the budget and during a backlog, only a primary whose whole session has been silent this long
/// is hedged.
const MIN_UNBUDGETED_SILENCE: Duration = Duration::from_millis(30);

/// The share of the delivered bytes that may arrive twice because of hedges.
const DUPLICATE_SHARE: f64 = 0.04;
const MAX_DUPLICATE_BURST_BYTES: f64 = (1 << 20) as f64;

/// What a resend costs beside its bytes.
const RESEND_OVERHEAD_BYTES: u64 = 128;

/// The cache misses of this many timers overlap. If the budget ends among them, the rest start again.
const TIMER_BATCH_COUNT: usize = 64;

/// Limits the bytes that needless hedges cost. A hedge of a failed primary duplicates nothing.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct HedgeBudget(TokenBucket);

impl HedgeBudget {
    pub(super) fn record_delivery(&mut self, byte_count: u64) {
        self.0.add_tokens(byte_count as f64 * DUPLICATE_SHARE);
    }

    pub(super) fn record_duplicate(&mut self, byte_count: u64) {
        self.0.take_tokens(byte_count as f64);
    }

    fn is_exhausted(self) -> bool {
        self.0.get_deficit() > MAX_DUPLICATE_BURST_BYTES
    }
}

/// The running hedge timers by the primary that they wait for, if the stream has one that responds.
pub(super) type HedgeTimers = BTreeMap<Option<NodeId>, BTreeMap<Instant, Vec<TimelineId>>>;

/// The timers in their first [`HEDGE_DELAY`], in which the primary's bytes usually cancel them.
#[derive(Clone, Debug, Default)]
pub(super) struct RecentTimers {
    /// The start and the stream of each, oldest first. A cancelled one is `None`, and never the first.
    entries: VecDeque<Option<(Instant, TimelineId)>>,
    /// The number of the first entry, which wraps.
    first_number: u32,
}

impl RecentTimers {
    fn push_timer(&mut self, now: Instant, timeline: TimelineId) -> u32 {
        self.entries.push_back(Some((now, timeline)));
        (self.first_number).wrapping_add(self.entries.len() as u32 - 1)
    }

    /// Returns whether timer `number` was still among these.
    pub(super) fn cancel_timer(&mut self, number: u32) -> bool {
        let entry = (self.entries).get_mut(number.wrapping_sub(self.first_number) as usize);
        let is_cancelled = entry.and_then(Option::take).is_some();
        while self.entries.pop_front_if(|entry| entry.is_none()).is_some() {
            self.first_number = self.first_number.wrapping_add(1);
        }
        is_cancelled
    }

    fn get_first_timer(&self) -> Option<(Instant, TimelineId)> {
        *self.entries.front()?
    }
}

impl Context {
    fn get_min_hedge_delay(&self) -> Duration {
        HEDGE_DELAY.min(self.settings.suspicion_timeout)
    }

    /// Returns whether a late `primary` is worth the bytes of a hedge. During a backlog its bytes are
    /// probably in the consumer's own socket, where the shorter notices have overtaken them.
    fn may_hedge(&self, primary: Option<NodeId>) -> bool {
        self.is_silent(primary) || !(self.hedge_budget.is_exhausted() || self.nodes.has_backlog())
    }

    fn is_silent(&self, primary: Option<NodeId>) -> bool {
        let primary = primary.map(|node| self.nodes.get_node(node));
        primary.is_none_or(|node| node.is_silent || !node.is_responsive())
    }

    fn may_run_hedge_timers(&self, primary: Option<NodeId>) -> bool {
        self.may_hedge(primary)
            || primary.is_some_and(|node| self.nodes.get_node(node).has_slow_link(self.now))
    }

    /// Returns when [`Consumer::run_hedge_timers`] may have work.
    pub(super) fn find_hedge_deadline(&self) -> Option<Instant> {
        let deadlines = self.hedge_timers.iter().filter_map(|(&primary, timers)| {
            let (&time, _) = timers.first_key_value()?;
            let blocking_node = primary.filter(|_| !self.may_run_hedge_timers(primary));
            Some(blocking_node.map_or(time, |node| {
                let silence = self.nodes.get_silence(node);
                time.max(self.now + MIN_UNBUDGETED_SILENCE.saturating_sub(silence))
            }))
        });
        let recent = self.recent_timers.get_first_timer();
        (deadlines.chain(recent.map(|(time, _)| time + self.get_min_hedge_delay()))).min()
    }

    fn pop_hedge_timers(&mut self, primary: Option<NodeId>) -> Option<Vec<TimelineId>> {
        let may_run = self.may_run_hedge_timers(primary);
        let mut entry = self.hedge_timers.get_mut(&primary)?.first_entry()?;
        (may_run && *entry.key() <= self.now).then(|| match entry.get().len() {
            ..=TIMER_BATCH_COUNT => entry.remove(),
            count => entry.get_mut().split_off(count - TIMER_BATCH_COUNT),
        })
    }
}

impl Consumer {
    /// Only here, after a read of all sockets, is a session's silence known not to be unread input.
    pub(super) fn run_hedge_timers(&mut self) {
        let context = &mut self.context;
        while let Some((start_time, timeline)) = context.recent_timers.get_first_timer()
            && start_time + context.get_min_hedge_delay() <= context.now
        {
            let number = context.recent_timers.first_number;
            context.recent_timers.cancel_timer(number);
            if let Some(stream) = self.streams.get_stream_mut(timeline)
                && stream.hedge_timer_number == number
            {
                stream.queue_hedge_timer(context, start_time);
            }
        }
        context.hedge_timers.retain(|_, timers| !timers.is_empty());
        for primary in Vec::from_iter(context.hedge_timers.keys().copied()) {
            if let Some(node) = primary {
                let is_silent = context.nodes.get_silence(node) >= MIN_UNBUDGETED_SILENCE;
                context.nodes.get_node_mut(node).is_silent = is_silent;
            }
            while let Some(timelines) = context.pop_hedge_timers(primary) {
                (self.streams).prefetch_record_fields(timelines.iter().copied());
                for timeline in timelines {
                    if let Some(stream) = self.streams.get_stream_mut(timeline) {
                        stream.handle_hedge_timer(context);
                    }
                }
            }
        }
    }
}

impl Stream {
    /// Starts the timer if a standby is ahead of the delivered bytes.
    pub(super) fn start_hedge_timer(&mut self, context: &mut Context) {
        if self.hedge_lsn.is_none()
            && let Some(standby) = self.find_advanced_standby()
        {
            self.hedge_lsn = Some(standby.commit_lsn);
            self.hedge_timer_number = context.recent_timers.push_timer(context.now, self.timeline);
        }
    }

    /// Cancels a recent timer whose bytes have been delivered.
    pub(super) fn cancel_hedge_timer(&mut self, context: &mut Context) {
        (self.hedge_lsn).take_if(|lsn| {
            *lsn <= self.lsn && context.recent_timers.cancel_timer(self.hedge_timer_number)
        });
    }

    /// Moves a timer that is no longer recent to the queue of the primary.
    fn queue_hedge_timer(&self, context: &mut Context, start_time: Instant) {
        if let Some(hedge_lsn) = self.hedge_lsn {
            // With whole milliseconds, most timers of a batch share one time.
            let millis = (hedge_lsn - self.lsn) / MIN_BYTES_PER_MILLISECOND;
            let delay = HEDGE_DELAY + Duration::from_millis(millis);
            let time = start_time + delay.min(context.settings.suspicion_timeout);
            let primary = self.find_primary_node(context);
            let timers = context.hedge_timers.entry(primary).or_default();
            timers.entry(time).or_default().push(self.timeline);
        }
    }

    fn handle_hedge_timer(&mut self, context: &mut Context) {
        if self.hedge_lsn.take().is_some_and(|lsn| self.lsn < lsn) {
            let primary = self.find_responsive_primary(context);
            // A primary that is catching up waits for credit or storage, as the standby would.
            if let Some(primary) = primary.filter(|primary| primary.commit_lsn > self.lsn) {
                if self.has_faster_standby(context, primary) {
                    self.fetch_from_standby(context);
                }
                return;
            }
            // The standby's answer starts the next timer.
            if context.may_hedge(self.find_primary_node(context)) {
                return self.request_overdue_bytes(context);
            }
        }
        self.start_hedge_timer(context);
    }

    /// Asks for new bytes without a delay while the primary has yet to send those of the last resend.
    pub(super) fn continue_resending(&mut self, context: &mut Context) {
        let is_overdue =
            |lease: &Lease| lease.role == Role::Primary && lease.commit_lsn < self.resend_lsn;
        if self.iter_leases().any(is_overdue) && context.may_hedge(self.find_primary_node(context))
        {
            self.request_overdue_bytes(context);
        }
    }

    fn request_overdue_bytes(&mut self, context: &mut Context) {
        match self.find_resending_standby(context) {
            Some(standby) => self.request_resend(context, standby),
            None => self.fetch_from_standby(context),
        }
    }

    /// Asks `standby` for the bytes that it has announced, unless it is sending them.
    fn request_resend(&mut self, context: &mut Context, standby: Lease) {
        let has_request = self
            .iter_requests()
            .any(|request| request.lease.node == standby.node);
        if has_request || self.resend_lsn > self.lsn {
            return;
        }
        if !context.is_silent(self.find_primary_node(context)) {
            context
                .hedge_budget
                .record_duplicate(standby.commit_lsn - self.lsn + RESEND_OVERHEAD_BYTES);
        }
        self.resend_lsn = standby.commit_lsn;
        let position = (self.lsn, self.term);
        context.send_subscribe_request(
            self.timeline,
            standby.node,
            standby.epoch,
            position,
            Some(0),
        );
    }

    fn find_resending_standby(&self, context: &Context) -> Option<Lease> {
        let standby = self.find_advanced_standby().copied();
        standby.filter(|lease| lease.is_notifying_standby() && self.has_local_source(context))
    }

    fn find_primary_node(&self, context: &Context) -> Option<NodeId> {
        Some(self.find_responsive_primary(context)?.node)
    }

    fn find_responsive_primary(&self, context: &Context) -> Option<&Lease> {
        self.iter_leases()
            .find(|lease| lease.role == Role::Primary && context.is_responsive(lease.node))
    }

    pub(super) fn fetch_from_standby(&mut self, context: &mut Context) {
        if let Some(node) = self.find_advanced_standby().map(|lease| lease.node) {
            self.renew_lease(context, node, Role::Primary, ChangeReason::Role);
        }
    }

    /// If the consumer's own link is slow, so is every session that carries bytes. A standby whose
    /// link was slow earlier therefore needs the budget, or the roles would alternate without end.
    fn has_faster_standby(&self, context: &Context, primary: &Lease) -> bool {
        let is_faster = |standby: &Lease| {
            let node = context.nodes.get_node(standby.node);
            node.overdue_frame_time.is_none()
                || !(node.has_slow_link(context.now) || context.hedge_budget.is_exhausted())
        };
        (context.nodes.get_node(primary.node)).has_slow_link(context.now)
            && self.find_advanced_standby().is_some_and(is_faster)
    }

    pub(super) fn find_advanced_standby(&self) -> Option<&Lease> {
        (self.iter_leases()).find(|it| it.role == Role::Standby && it.commit_lsn > self.lsn)
    }
}
