//! Distinguishes a wrong `store` setting, which must end a start, from a store that hides its catalog.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use walbroker_health::{FleetHealth, NodeReport};
use walbroker_proto::v1::GetFleetHealthRequest;
use walbroker_proto::v1::fleet_health_client::FleetHealthClient;
use walbroker_proto::{Identity, Transport};
use walbroker_remote_store::{
    CatalogClient, RemoteStore, StoreError, StoreSettings, retry_transient,
};

use crate::FleetSettings;

const BROKER_TIMEOUT: Duration = Duration::from_secs(5);

/// Opens the catalog of a starting node.
pub struct CatalogOpener {
    transport: Transport,
    brokers: Vec<String>,
    store: StoreSettings,
}

impl CatalogOpener {
    /// Sends no request.
    pub fn new(transport: &Transport, fleet: &FleetSettings, store: &StoreSettings) -> Self {
        Self {
            transport: transport.clone(),
            brokers: fleet.brokers.clone(),
            store: store.clone(),
        }
    }

    /// Repeats `open_catalog` while `store` fails, or denies a catalog that running nodes use.
    pub async fn wait_for_catalog<F: Future<Output = Result<CatalogClient, StoreError>>>(
        &self,
        store: &RemoteStore,
        open_catalog: impl Fn() -> F,
    ) -> Result<CatalogClient, StoreError> {
        match retry_transient(&open_catalog).await {
            Err(error @ StoreError::NotInitialized { .. }) if self.is_store_in_use().await => {
                tracing::warn!(%error, "waiting for the catalog, because running nodes have the same store setting");
                store.confirm_location();
                retry_transient(&open_catalog).await
            }
            result => result,
        }
    }

    async fn is_store_in_use(&self) -> bool {
        let hash = NodeReport::hash_store_name(&self.store.format_name());
        let answers = join_all(self.brokers.iter().map(|it| self.query_broker(it, hash))).await;
        (answers.iter().flatten()).any(|health| health.store_name_hashes.contains(&hash))
    }

    async fn query_broker(&self, address: &str, store_name_hash: u64) -> Option<FleetHealth> {
        let channel = (self.transport).create_lazy_channel(address, Identity::Broker);
        let mut client = FleetHealthClient::new(channel.ok()?);
        let call = client.get_fleet_health(GetFleetHealthRequest {
            store_name_hash: Some(store_name_hash),
            ..GetFleetHealthRequest::default()
        });
        let response = timeout(BROKER_TIMEOUT, call).await.ok()?.ok()?;
        response.get_ref().parse_value().ok()
    }
}
