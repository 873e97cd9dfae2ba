//! The rate of the appends whose consumer cannot apply them as fast as they arrive.

use std::time::Duration;

use rustc_hash::FxHashMap;
use walbroker_catalog::ConsumerSpec;
use walbroker_core::protocol::BACKLOG_SIGNAL_INTERVAL;
use walbroker_core::{Instant, NodeId, TenantId};

use crate::TICK_INTERVAL;

/// A consumer that stops signalling has caught up or has failed. Neither may slow its writers.
const SIGNAL_VALIDITY: Duration = BACKLOG_SIGNAL_INTERVAL.saturating_mul(3);
/// While a consumer is behind, its timelines get this share of their recent rate. That lowers the
/// recent rate too, so the limit keeps falling until the consumer catches up.
const RATE_SHARE: f64 = 0.6;
/// The time constant of the recent rate.
const RATE_TICK_COUNT: u32 = 10;

#[derive(Debug, Default)]
pub(super) struct ConsumerRates {
    recent_bytes: FxHashMap<NodeId, u64>,
    /// Each consumer that is behind, until when, its tenant, and how timelines name it.
    signals: FxHashMap<NodeId, (Instant, Option<TenantId>, Vec<ConsumerSpec>)>,
}

impl ConsumerRates {
    pub(super) fn record_signal(
        &mut self,
        now: Instant,
        node: NodeId,
        tenant: Option<TenantId>,
        specs: Vec<ConsumerSpec>,
    ) {
        self.signals
            .insert(node, (now + SIGNAL_VALIDITY, tenant, specs));
    }

    /// Returns whether `node` is behind.
    #[inline]
    pub(super) fn record_append(&mut self, node: NodeId, byte_count: u64) -> bool {
        *self.recent_bytes.entry(node).or_default() += byte_count;
        self.signals.contains_key(&node)
    }

    pub(super) fn handle_tick(&mut self, now: Instant) {
        self.signals.retain(|_, (expiry, ..)| now < *expiry);
        self.recent_bytes.retain(|_, byte_count| {
            *byte_count -= byte_count.div_ceil(RATE_TICK_COUNT.into());
            *byte_count > 0
        });
    }

    /// Returns the bytes per second for all consumers that are behind.
    pub(super) fn compute_limit(&self) -> f64 {
        let nodes = self.signals.keys();
        let byte_count: u64 = nodes.filter_map(|node| self.recent_bytes.get(node)).sum();
        RATE_SHARE * byte_count as f64 / (TICK_INTERVAL * RATE_TICK_COUNT).as_secs_f64()
    }

    pub(super) fn has_slow_consumers(&self) -> bool {
        !self.signals.is_empty()
    }

    /// Omits the consumers of tenants other than `tenant_restriction`.
    pub(super) fn list_slow_consumers(
        &self,
        tenant_restriction: Option<TenantId>,
    ) -> Vec<ConsumerSpec> {
        let specs = self
            .signals
            .values()
            .filter(|(_, tenant, _)| {
                tenant
                    .zip(tenant_restriction)
                    .is_none_or(|(left, right)| left == right)
            })
            .flat_map(|(.., specs)| specs);
        specs.copied().collect()
    }
}
