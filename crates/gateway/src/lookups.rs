//! Finds timelines in the catalog, of which the gateway follows only those in use.

use walbroker_catalog::TimelineSpec;
use walbroker_client::internal::{TimelinePin, TimelinePins};
use walbroker_client::{Client, ClientError, StoreError};
use walbroker_core::TimelineId;
use walbroker_core::flow::MemoryOwner;
use walbroker_proto::gateway::{Failure, Reason};

use crate::failures::convert_error;
use crate::permits::TenantPermits;

/// All tenants share one watch, which a flood of unknown ids would otherwise fill.
const MAX_TENANT_LOOKUP_COUNT: usize = 1024;

pub(crate) struct Lookups {
    client: Client,
    pins: TimelinePins,
    permits: TenantPermits,
}

impl Lookups {
    /// `pins` are those of the catalog of `client`.
    pub(crate) fn new(client: Client, pins: TimelinePins) -> Self {
        Self {
            client,
            pins,
            permits: TenantPermits::new(MAX_TENANT_LOOKUP_COUNT),
        }
    }

    /// Returns `timeline`, which the catalog follows until the pin is dropped. It authorizes nothing.
    pub(crate) async fn find_timeline(
        &self,
        owner: MemoryOwner,
        timeline: TimelineId,
    ) -> Result<(TimelineSpec, TimelinePin), Failure> {
        let _permit = self.permits.acquire_permits(owner, 1).await;
        let pin = self.pins.pin_timeline(timeline);
        match Box::pin(self.client.find_timeline(timeline)).await {
            Ok(spec) => Ok((spec, pin)),
            Err(ClientError::Store(error)) if matches!(*error, StoreError::CatalogRefusal(_)) => {
                Err(Failure::new(
                    Reason::Overloaded,
                    format_args!("the gateway cannot follow another timeline: {error}"),
                ))
            }
            Err(error) => Err(convert_error(error)),
        }
    }
}
