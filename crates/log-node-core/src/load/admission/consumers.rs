//! The rate of the appends whose consumer cannot apply them as fast as they arrive.
//!
//! The limit falls while a consumer signals. That of a page server then rises gradually, so that the server
//! can hold it at any rate by how often it signals.

use std::time::Duration;

use rustc_hash::FxHashMap;
use walbroker_catalog::ConsumerSpec;
use walbroker_core::protocol::BACKLOG_SIGNAL_INTERVAL;
use walbroker_core::{Instant, NodeId, TenantId};

use super::MIN_BYTES_PER_SECOND;
use crate::TICK_INTERVAL;

/// A consumer that stops signalling has caught up or has failed. Neither may slow its writers.
const SIGNAL_VALIDITY: Duration = BACKLOG_SIGNAL_INTERVAL.saturating_mul(3);
/// While a consumer is behind, its timelines get this share of their recent rate. That lowers the
/// recent rate too, so the limit keeps falling until the consumer catches up.
const RATE_SHARE: f64 = 0.6;
/// The share once no consumer signals. Without any limit, the writers' whole backlog would arrive at once.
const RECOVERY_RATE_SHARE: f64 = 1.5;
/// The time constant of the recent rate.
const RATE_TICK_COUNT: u32 = 10;
/// The time constant of the rate of checkpoints, which are seconds apart.
const CHECKPOINT_RATE_TICK_COUNT: u32 = 200;
/// Each tick with a page server's lasting signal adds this many to its recovery, up to the maximum.
const RECOVERY_TICKS_PER_SIGNAL: u32 = 2;
const MAX_RECOVERY_TICK_COUNT: u32 = 80;
/// The minimum rate halves with each this many ticks of recovery, so a short signal barely lowers it.
const HALVING_TICK_COUNT: f64 = 16.0;

#[derive(Debug, Default)]
struct SlowConsumer {
    signal_expiry: Instant,
    /// That of the last signal with [`walbroker_core::protocol::LASTING_BACKLOG_TIMELINE`].
    lasting_expiry: Instant,
    tenant: Option<TenantId>,
    /// How timelines name it.
    specs: Vec<ConsumerSpec>,
    /// For how long the limit outlasts the signal. It stays 0 for an external consumer.
    recovery_tick_count: u32,
}

impl SlowConsumer {
    fn is_page_server(&self) -> bool {
        matches!(self.specs.first(), Some(ConsumerSpec::Shard(_)))
    }
}

/// The bytes of each consumer, which decay with a time constant of `TICK_COUNT` ticks.
#[derive(Debug, Default)]
struct RecentBytes<const TICK_COUNT: u32>(FxHashMap<NodeId, u64>);

impl<const TICK_COUNT: u32> RecentBytes<TICK_COUNT> {
    #[inline]
    fn add_bytes(&mut self, node: NodeId, byte_count: u64) {
        let total_bytes = self.0.entry(node).or_default();
        *total_bytes = total_bytes.saturating_add(byte_count);
    }

    fn handle_tick(&mut self) {
        self.0.retain(|_, byte_count| {
            *byte_count -= byte_count.div_ceil(TICK_COUNT.into());
            *byte_count > 0
        });
    }

    fn get_bytes_per_second(&self, node: NodeId) -> f64 {
        *self.0.get(&node).unwrap_or(&0) as f64 / (TICK_INTERVAL * TICK_COUNT).as_secs_f64()
    }
}

#[derive(Debug, Default)]
pub(super) struct ConsumerRates {
    appended: RecentBytes<RATE_TICK_COUNT>,
    checkpointed: RecentBytes<CHECKPOINT_RATE_TICK_COUNT>,
    slow_consumers: FxHashMap<NodeId, SlowConsumer>,
    /// While uploads are behind, the bytes per second for all timelines.
    pub(super) store_rate: Option<f64>,
}

impl ConsumerRates {
    /// `specs` start with the shards of `node`, if it owns any.
    pub(super) fn record_signal(
        &mut self,
        now: Instant,
        node: NodeId,
        tenant: Option<TenantId>,
        specs: Vec<ConsumerSpec>,
        is_lasting: bool,
    ) {
        let consumer = self.slow_consumers.entry(node).or_default();
        consumer.signal_expiry = now + SIGNAL_VALIDITY;
        if is_lasting {
            consumer.lasting_expiry = consumer.signal_expiry;
        }
        (consumer.tenant, consumer.specs) = (tenant, specs);
    }

    /// Returns whether the timelines of `node` are limited.
    #[inline]
    pub(super) fn record_append(&mut self, node: NodeId, byte_count: u64) -> bool {
        self.appended.add_bytes(node, byte_count);
        self.slow_consumers.contains_key(&node)
    }

    pub(super) fn record_checkpoint(&mut self, node: NodeId, byte_count: u64) {
        self.checkpointed.add_bytes(node, byte_count);
    }

    pub(super) fn handle_tick(&mut self, now: Instant) {
        self.slow_consumers.retain(|_, consumer| {
            let (is_signalling, count) =
                (now < consumer.signal_expiry, consumer.recovery_tick_count);
            consumer.recovery_tick_count =
                match now < consumer.lasting_expiry && consumer.is_page_server() {
                    true => (count + RECOVERY_TICKS_PER_SIGNAL).min(MAX_RECOVERY_TICK_COUNT),
                    false => count.saturating_sub(1),
                };
            is_signalling || consumer.recovery_tick_count > 0
        });
        self.appended.handle_tick();
        self.checkpointed.handle_tick();
    }

    /// Returns the bytes per second that the timelines of all slow consumers share, or all timelines with `store_rate`.
    pub(super) fn compute_limit(&self, now: Instant) -> f64 {
        let is_signalling = |consumer: &SlowConsumer| now < consumer.signal_expiry;
        // What the others gain could go to the timelines of one that signals.
        let recovery_share = match self.slow_consumers.values().any(is_signalling) {
            true => 1.0,
            false => RECOVERY_RATE_SHARE,
        };
        let compute_rate = |&node: &NodeId| {
            self.appended.get_bytes_per_second(node)
                * match self.slow_consumers.get(&node).is_some_and(is_signalling) {
                    true => RATE_SHARE,
                    false => recovery_share,
                }
        };
        let min_rate = self.compute_min_limit();
        match self.store_rate {
            None => min_rate.max(self.slow_consumers.keys().map(compute_rate).sum()),
            Some(rate) if self.slow_consumers.is_empty() => rate,
            Some(rate) => rate.min(min_rate.max(self.appended.0.keys().map(compute_rate).sum())),
        }
    }

    /// A page server that works through old log signals all the time, and leaves its writers half of what it
    /// checkpoints. An external consumer can signal at will, so it never lowers the minimum.
    fn compute_min_limit(&self) -> f64 {
        let (mut tick_count, mut checkpoint_rate) = (0, 0.0);
        for (&node, consumer) in &self.slow_consumers {
            if !consumer.is_page_server() {
                return MIN_BYTES_PER_SECOND;
            }
            tick_count = tick_count.max(consumer.recovery_tick_count);
            checkpoint_rate += self.checkpointed.get_bytes_per_second(node);
        }
        let rate = MIN_BYTES_PER_SECOND / (f64::from(tick_count) / HALVING_TICK_COUNT).exp2();
        (checkpoint_rate / 2.0).clamp(rate, MIN_BYTES_PER_SECOND)
    }

    pub(super) fn has_slow_consumers(&self) -> bool {
        !self.slow_consumers.is_empty() || self.store_rate.is_some()
    }

    /// Omits the consumers of tenants other than `tenant_restriction`.
    pub(super) fn list_slow_consumers(
        &self,
        tenant_restriction: Option<TenantId>,
    ) -> Vec<ConsumerSpec> {
        let is_visible = |consumer: &&SlowConsumer| {
            (consumer.tenant.zip(tenant_restriction)).is_none_or(|(left, right)| left == right)
        };
        let consumers = self.slow_consumers.values().filter(is_visible);
        consumers.flat_map(|it| &it.specs).copied().collect()
    }
}
