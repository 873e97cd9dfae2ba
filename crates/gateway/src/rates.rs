//! Limits the calls that cost the fleet far more than their sender.

use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use walbroker_client::internal::Clock;
use walbroker_core::TenantId;
use walbroker_core::flow::{MemoryOwner, TokenBucket};
use walbroker_proto::gateway::{Failure, Reason};

use crate::access::Caller;

const BURST_DURATION: Duration = Duration::from_secs(10);

/// Limits one kind of call for each tenant.
pub(crate) struct TenantRates {
    calls_per_second: f64,
    /// The calls, in the plural.
    name: &'static str,
    clock: Clock,
    buckets: Mutex<FxHashMap<TenantId, TokenBucket>>,
}

impl TenantRates {
    pub(crate) fn new(calls_per_second: f64, name: &'static str) -> Self {
        Self {
            calls_per_second,
            name,
            clock: Clock::start(),
            buckets: Mutex::default(),
        }
    }

    pub(crate) fn admit_call(&self, caller: &Caller) -> Result<(), Failure> {
        let MemoryOwner::Tenant(tenant) = caller.get_owner() else {
            return Ok(());
        };
        let (mut buckets, rate, name) = (self.buckets.lock(), self.calls_per_second, self.name);
        let bucket = buckets.entry(tenant).or_default();
        if bucket.refill_tokens(self.clock.now(), rate, BURST_DURATION) < 1.0 {
            return Err(Failure::new(
                Reason::Overloaded,
                format_args!("tenant {tenant} exceeds {rate} {name} a second"),
            ));
        }
        bucket.take_tokens(1.0);
        Ok(())
    }
}
