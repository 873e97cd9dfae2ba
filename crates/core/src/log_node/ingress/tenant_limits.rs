//! The operator's limits on the bytes that a tenant appends to one log node per second.

use std::num::NonZeroU64;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::congestion::SMALL_APPEND_BYTES;
use crate::protocol::{MAX_CHUNK_BYTES, Refusal};
use crate::{Instant, TenantId};

/// A tenant that was idle may append this much of its rate at once. It exceeds the writer's longest
/// retry delay, so waiting for a retry costs no throughput.
const BURST_DURATION: Duration = Duration::from_secs(1);
/// Timelines with few uncommitted bytes may exceed the burst by this much, so that a tenant's
/// heaviest timelines are refused first.
const QUIET_BURST_DURATION: Duration = Duration::from_millis(250);

/// The limits in bytes per second. By default there is none.
#[derive(Clone, Debug, Default)]
pub struct TenantLimits {
    /// The limit of each tenant that has none of its own.
    pub default_rate: Option<NonZeroU64>,
    pub tenant_rates: FxHashMap<TenantId, NonZeroU64>,
}

/// What an append adds to a replica.
#[derive(Clone, Copy, Debug)]
pub(in crate::log_node) struct NewBytes {
    /// Includes a gap before the append. Otherwise, what one replica refuses and its peers commit
    /// would cost it nothing, and three limits would admit one and a half times the rate.
    pub(in crate::log_node) byte_count: u64,
    /// The timeline's uncommitted bytes with the append.
    pub(in crate::log_node) uncommitted_bytes: u64,
}

/// A token bucket for each limited tenant.
#[derive(Debug, Default)]
pub(super) struct TenantBuckets {
    limits: TenantLimits,
    /// The start of each tenant's current busy period, and its bytes in that period.
    periods: FxHashMap<TenantId, (Instant, u64)>,
}

impl TenantBuckets {
    pub(super) fn new(limits: TenantLimits) -> Self {
        Self {
            limits,
            periods: FxHashMap::default(),
        }
    }

    /// An append may overdraw the bucket, so that one of any size passes eventually.
    #[inline]
    pub(super) fn admit_append(
        &mut self,
        now: Instant,
        tenant: TenantId,
        append: NewBytes,
    ) -> Result<(), Refusal> {
        if append.byte_count == 0 {
            return Ok(());
        }
        let own_rate = self.limits.tenant_rates.get(&tenant).copied();
        let Some(bytes_per_second) = own_rate.or(self.limits.default_rate).map(NonZeroU64::get)
        else {
            return Ok(());
        };
        let (start_time, period_bytes) = self.periods.entry(tenant).or_default();
        let period = Duration::from_secs_f64(*period_bytes as f64 / bytes_per_second as f64);
        let debt = period.saturating_sub(now - *start_time);
        let is_quiet = append.uncommitted_bytes < SMALL_APPEND_BYTES as u64;
        if debt >= BURST_DURATION + QUIET_BURST_DURATION * u32::from(is_quiet) {
            return Err(Refusal::RateLimited {
                tenant,
                bytes_per_second,
            });
        }
        if debt.is_zero() {
            (*start_time, *period_bytes) = (now, 0);
        }
        // The gap of a restarted replica must not exclude it from commits for long.
        *period_bytes += (append.byte_count).min(bytes_per_second.max(MAX_CHUNK_BYTES as u64));
        Ok(())
    }
}
