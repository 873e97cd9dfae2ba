//! Fetches the bytes that a standby has announced and the primary has not delivered in time.
//!
//! The fetch is a subscription that makes the standby a second primary, so the rules for every stream
//! apply to it. Whichever of the two next delivers first stays the primary.

use std::time::Duration;

use walbroker_core::flow::TokenBucket;

use super::ChangeReason;
use super::context::{Context, Timer};
use super::lease::{Lease, Role};
use super::stream::Stream;

/// The time that a primary has after a standby's notice, plus the time of the bytes at this rate.
const HEDGE_DELAY: Duration = Duration::from_millis(10);
const MIN_BYTES_PER_MICROSECOND: u64 = 100;

/// Beyond the budget, only a primary whose whole session has been silent this long is hedged.
const MIN_UNBUDGETED_SILENCE: Duration = Duration::from_millis(30);

/// The share of the delivered bytes that may arrive twice because of hedges.
const DUPLICATE_SHARE: f64 = 0.04;
const MAX_DUPLICATE_BURST_BYTES: f64 = (1 << 20) as f64;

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

impl Stream {
    /// Starts the timer if a standby is ahead of the delivered bytes.
    pub(super) fn start_hedge_timer(&mut self, context: &mut Context) {
        if self.hedge_lsn.is_none()
            && let Some(standby) = self.find_advanced_standby()
        {
            let micros = (standby.commit_lsn - self.lsn) / MIN_BYTES_PER_MICROSECOND;
            let delay = HEDGE_DELAY + Duration::from_micros(micros);
            self.hedge_lsn = Some(standby.commit_lsn);
            let delay = delay.min(context.settings.suspicion_timeout);
            context.start_timer(Timer::Hedge, self.timeline, delay);
        }
    }

    pub(super) fn handle_hedge_timer(&mut self, context: &mut Context) {
        if self.hedge_lsn.take().is_some_and(|lsn| self.lsn < lsn) {
            let primary = self
                .iter_leases()
                .find(|lease| lease.role == Role::Primary && context.is_responsive(lease.node));
            // A primary that is catching up waits for credit or storage, as the standby would.
            if let Some(primary) = primary.filter(|primary| primary.commit_lsn > self.lsn) {
                if self.has_faster_standby(context, primary) {
                    self.fetch_from_standby(context);
                }
                return;
            }
            let is_affordable = primary.is_none_or(|primary| {
                let silence = context.nodes.get_silence(primary.node);
                !context.hedge_budget.is_exhausted() || silence >= MIN_UNBUDGETED_SILENCE
            });
            if is_affordable {
                return self.fetch_from_standby(context);
            }
        }
        self.start_hedge_timer(context);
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

    fn find_advanced_standby(&self) -> Option<&Lease> {
        (self.iter_leases()).find(|it| it.role == Role::Standby && it.commit_lsn > self.lsn)
    }
}
