//! Slows the appends whose consumer cannot apply them as fast as they arrive.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::fair_share::FairShare;
use crate::log_node::SessionId;
use crate::protocol::BACKLOG_SIGNAL_INTERVAL;
use crate::{Instant, NodeId, TenantId};

/// A consumer that stops signalling has caught up or has failed. Neither may slow its writers.
const SIGNAL_VALIDITY: Duration = BACKLOG_SIGNAL_INTERVAL.saturating_mul(3);
/// While a consumer is behind, its timelines get this share of their recent rate. That lowers the
/// recent rate too, so the limit keeps falling until the consumer catches up.
const RATE_SHARE: f64 = 0.6;
/// The time constant of the recent rate.
const RATE_DURATION: Duration = Duration::from_millis(500);
/// A slow consumer may not stop commits. This is several times a node's load in the reference fleet.
const MIN_BYTES_PER_SECOND: f64 = (8 << 20) as f64;
/// The limit on the unspent budget.
const BURST_DURATION: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, Default)]
struct ConsumerLoad {
    /// The appended bytes, decayed with [`RATE_DURATION`] until `decay_time`.
    recent_bytes: f64,
    decay_time: Instant,
    signal_expiry: Instant,
}

impl ConsumerLoad {
    fn decay_bytes(&mut self, now: Instant) -> f64 {
        let elapsed = now - std::mem::replace(&mut self.decay_time, now);
        self.recent_bytes *= (-elapsed.div_duration_f64(RATE_DURATION)).exp();
        self.recent_bytes
    }
}

#[derive(Debug, Default)]
pub(super) struct DeliveryLimit {
    consumers: FxHashMap<NodeId, ConsumerLoad>,
    /// Present while any consumer is behind.
    share: Option<FairShare>,
    round_time: Instant,
}

impl DeliveryLimit {
    pub(super) fn is_active(&self) -> bool {
        self.share.is_some()
    }

    /// Ignores a consumer for whose timelines this node has received nothing.
    pub(super) fn record_signal(&mut self, now: Instant, consumer: NodeId) {
        if let Some(load) = self.consumers.get_mut(&consumer) {
            load.signal_expiry = now + SIGNAL_VALIDITY;
            self.share.get_or_insert_default();
        }
    }

    pub(super) fn start_round(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.round_time, now);
        let Some(share) = &mut self.share else {
            return;
        };
        let recent_bytes = (self.consumers.values_mut())
            .filter(|load| now < load.signal_expiry)
            .map(|load| load.decay_bytes(now))
            .reduce(|sum, byte_count| sum + byte_count);
        let Some(recent_bytes) = recent_bytes else {
            self.share = None;
            return;
        };
        let rate =
            MIN_BYTES_PER_SECOND.max(RATE_SHARE * recent_bytes / RATE_DURATION.as_secs_f64());
        let compute_bytes = |duration: Duration| (rate * duration.as_secs_f64()) as i64;
        let budget = share.get_budget() + compute_bytes(elapsed);
        share.start_round(budget.min(compute_bytes(BURST_DURATION)));
    }

    pub(super) fn request_read(&mut self, session: SessionId) -> bool {
        (self.share.as_mut()).is_none_or(|share| share.request_read(session))
    }

    pub(super) fn charge_session(
        &mut self,
        now: Instant,
        (session, tenant): (SessionId, TenantId),
        consumer: NodeId,
        byte_count: u64,
    ) {
        let load = self.consumers.entry(consumer).or_default();
        load.recent_bytes = load.decay_bytes(now) + byte_count as f64;
        if let Some(share) = self.share.as_mut().filter(|_| now < load.signal_expiry) {
            share.charge_session(session, tenant, byte_count);
        }
    }
}
