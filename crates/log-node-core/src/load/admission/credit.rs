//! The credit of one writer's session: how far it may be ahead of what the node has read.

use std::time::Duration;

use walbroker_core::protocol::AppendCredit;
use walbroker_core::{Instant, TenantId};

use super::scheduler::BURST_COST;

/// The window of a session that the node reads as fast as it arrives.
pub(super) const MAX_WINDOW_COST: u64 = 32 << 20;
/// After a deferral the window is one share, and it grows by another in each such period. So it
/// covers any round trip that does not end in a queue.
const GROWTH_PERIOD: Duration = Duration::from_millis(10);
/// A quorum commits without the slowest replica, which under overload would fall ever further behind.
/// So an overloaded node asks all its writers at once to wait this long, for a third of the time.
pub(super) const WAIT_DURATION: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug)]
pub(super) struct Deferral {
    pub(super) time: Instant,
    /// The session's part of one iteration's budget.
    pub(super) share_cost: u64,
    /// False while the disk is stalled or the node is returning, when waiting for this node would gain nothing.
    pub(super) is_awaited: bool,
}

#[derive(Debug, Default)]
pub(super) struct SessionCredit {
    /// The only tenant whose consumers the session may learn of.
    pub(super) tenant_restriction: Option<TenantId>,
    pub(super) read_cost: u64,
    limit_cost: u64,
    /// The last time that the node left the session unread, until the window is at its maximum again.
    pub(super) deferral: Option<Deferral>,
    /// Whether the session has exceeded its share of the slow consumers' rate.
    pub(super) is_consumer_limited: bool,
    /// The [`AppendCredit::exact_consumer_bytes`] that are yet to be sent.
    pub(super) consumer_grant: Option<u64>,
}

impl SessionCredit {
    /// Returns a new credit once the limit has moved by a quarter of the window.
    pub(super) fn poll_credit(&mut self, now: Instant) -> Option<AppendCredit> {
        let window_cost = self.deferral.map_or(MAX_WINDOW_COST, |deferral| {
            let share_count = 1.0 + (now - deferral.time).div_duration_f64(GROWTH_PERIOD);
            MAX_WINDOW_COST.min((deferral.share_cost as f64 * share_count) as u64)
        });
        self.deferral.take_if(|_| window_cost == MAX_WINDOW_COST);
        let limit_cost = self.read_cost + window_cost;
        if limit_cost.abs_diff(self.limit_cost) < window_cost / 4 && self.consumer_grant.is_none() {
            return None;
        }
        self.limit_cost = limit_cost;
        let wait_millis = WAIT_DURATION.as_millis();
        let cycle_millis = (now - Instant::ZERO).as_millis() % (3 * wait_millis);
        let deferral = self.deferral.filter(|deferral| deferral.is_awaited);
        let exact_consumer_bytes = self.consumer_grant.take().unwrap_or(0);
        Some(AppendCredit {
            limit_cost,
            wait_millis: deferral.map_or(0, |_| wait_millis.saturating_sub(cycle_millis) as u32),
            slow_consumers: Vec::new(),
            // With less, a writer of whole appends would serve its timelines too rarely.
            consumer_bytes: match exact_consumer_bytes {
                0 => 0,
                byte_count => byte_count.max(BURST_COST),
            },
            exact_consumer_bytes,
            is_store_slow: false,
        })
    }
}
