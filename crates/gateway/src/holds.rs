//! The calls that create, advance and release holds.

use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use walbroker_catalog::{CatalogError, Hold, TimelineSpec};
use walbroker_client::ClientError;
use walbroker_client::internal::Clock;
use walbroker_core::flow::{MemoryOwner, TokenBucket};
use walbroker_core::{Lsn, TenantId};
use walbroker_proto::gateway::{Failure, Reason};
use walbroker_proto::v1::{self, HoldRequest};

use crate::access::Caller;
use crate::failures::convert_error;
use crate::reads::check_lsn;
use crate::service::Service;

/// Each change is a catalog commit, which reaches every node.
const MAX_CHANGES_PER_SECOND: f64 = 10.0;
const BURST_DURATION: Duration = Duration::from_secs(10);

/// Limits the changes of each tenant.
pub(crate) struct HoldRates {
    clock: Clock,
    buckets: Mutex<FxHashMap<TenantId, TokenBucket>>,
}

impl HoldRates {
    pub(crate) fn new() -> Self {
        Self {
            clock: Clock::start(),
            buckets: Mutex::default(),
        }
    }

    fn admit_change(&self, caller: &Caller) -> Result<(), Failure> {
        let MemoryOwner::Tenant(tenant) = caller.get_owner() else {
            return Ok(());
        };
        let mut buckets = self.buckets.lock();
        let bucket = buckets.entry(tenant).or_default();
        if bucket.refill_tokens(self.clock.now(), MAX_CHANGES_PER_SECOND, BURST_DURATION) < 1.0 {
            return Err(Failure::new(
                Reason::Overloaded,
                format_args!(
                    "tenant {tenant} exceeds {MAX_CHANGES_PER_SECOND} changes of holds a second"
                ),
            ));
        }
        bucket.take_tokens(1.0);
        Ok(())
    }
}

impl Service {
    pub(crate) async fn create_named_hold(
        &self,
        caller: &Caller,
        request: HoldRequest,
    ) -> Result<v1::Hold, Failure> {
        let (spec, hold) = self.admit_hold_change(caller, request).await?;
        check_lsn("hold.lsn", hold.lsn, spec.start_lsn, Lsn(u64::MAX))?;
        let result = self.client.create_hold(spec.id, &hold.name, hold.lsn).await;
        Ok(result.map_err(convert_hold_error)?.into())
    }

    pub(crate) async fn advance_named_hold(
        &self,
        caller: &Caller,
        request: HoldRequest,
    ) -> Result<v1::Hold, Failure> {
        let (spec, hold) = self.admit_hold_change(caller, request).await?;
        let result = self.client.advance_hold(spec.id, &hold, hold.lsn).await;
        Ok(result.map_err(convert_hold_error)?.into())
    }

    pub(crate) async fn release_named_hold(
        &self,
        caller: &Caller,
        request: HoldRequest,
    ) -> Result<(), Failure> {
        let (spec, hold) = self.admit_hold_change(caller, request).await?;
        if hold.id == 0 {
            let message = "hold.id is 0, but must be the id that CreateHold has returned";
            return Err(Failure::new(Reason::InvalidArgument, message));
        }
        let result = self.client.release_hold(spec.id, &hold).await;
        result.map_err(convert_hold_error)
    }

    async fn admit_hold_change(
        &self,
        caller: &Caller,
        request: HoldRequest,
    ) -> Result<(TimelineSpec, Hold), Failure> {
        let spec = self.find_timeline(caller, &request.timeline).await?;
        self.hold_rates.admit_change(caller)?;
        Ok((spec, request.hold.unwrap_or_default().into()))
    }
}

fn convert_hold_error(error: ClientError) -> Failure {
    match error {
        ClientError::Catalog(error @ CatalogError::InvalidHoldName(_)) => {
            Failure::new(Reason::InvalidArgument, error)
        }
        error => convert_error(error),
    }
}
