//! What catch-up may take of a node's disk and processors, judged by the delay of its clients' writes.

use std::time::Duration;

use walbroker_core::Instant;
use walbroker_core::flow::SlackLimiter;

/// What a fetch costs beside its bytes.
pub(crate) const FETCH_OVERHEAD_BYTES: u64 = 4 << 10;
const MIN_BYTES_PER_SECOND: f64 = (4 << 20) as f64;
/// A node that leaves clients unread at fewer ticks in a row has only met a burst or a slow write.
const MIN_OVERLOAD_TICK_COUNT: u64 = 4;
/// The time constant of the clients' rate.
const RATE_DURATION: Duration = Duration::from_secs(2);

/// The node's part in a fetch.
#[derive(Clone, Copy, Debug)]
pub(crate) enum FetchRole {
    Donor,
    Receiver,
}

impl FetchRole {
    /// Returns the share of the clients' rate that catch-up gets without slack. The lag grows meanwhile, so
    /// the time to catch up is exponential in its inverse. Two donors end an absence within twice its length.
    /// The receiver's share is larger, because quorums form without it.
    fn get_min_share(self) -> f64 {
        match self {
            Self::Donor => 0.5,
            Self::Receiver => 2.0,
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct NodeSlack {
    limiter: SlackLimiter,
    /// The clients' bytes, each weighted by its age.
    client_bytes: f64,
    /// The time of the clients' last append, if that followed the last write.
    append_time: Option<Instant>,
    tick_time: Instant,
    saturated_tick_count: u64,
}

impl NodeSlack {
    pub(super) fn record_appends(&mut self, now: Instant, byte_count: usize) {
        self.client_bytes += byte_count as f64;
        if byte_count > 0 {
            self.append_time = Some(now);
        }
    }

    /// `delay` includes the time for which the event loop was busy when the write ended.
    pub(super) fn record_write(&mut self, delay: Duration) {
        if let Some(time) = self.append_time.take() {
            self.limiter.record_delay(time, delay);
        }
    }

    pub(super) fn handle_tick(&mut self, now: Instant, is_saturated: bool) {
        let elapsed = now - std::mem::replace(&mut self.tick_time, now);
        self.client_bytes *= (-elapsed.div_duration_f64(RATE_DURATION)).exp();
        self.saturated_tick_count = (self.saturated_tick_count + 1) * u64::from(is_saturated);
        if self.saturated_tick_count >= MIN_OVERLOAD_TICK_COUNT {
            self.limiter.record_overload(now);
        }
    }

    /// Charges an answered fetch, and returns the time for which deferred ones must wait.
    pub(crate) fn charge_fetch(
        &mut self,
        now: Instant,
        role: FetchRole,
        byte_count: usize,
    ) -> Duration {
        let client_rate = self.client_bytes / RATE_DURATION.as_secs_f64();
        let min_rate = MIN_BYTES_PER_SECOND.max(client_rate * role.get_min_share());
        let cost = byte_count as u64 + FETCH_OVERHEAD_BYTES;
        self.limiter.charge_work(now, cost as f64, min_rate)
    }
}
