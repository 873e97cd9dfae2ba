//! Whether a command uses gateways, and how `status` shows them.

use anyhow::Context;
use serde::Serialize;
use walbroker_client::{Client, ClientSettings, GatewayClient, Transport};
use walbroker_core::ClusterId;
use walbroker_proto::v1::gateway_registry_client::GatewayRegistryClient;
use walbroker_proto::v1::{GatewayReport, ListGatewaysRequest, ListGatewaysResponse};

use crate::brokers::BrokerAddresses;
use crate::output::format_table;

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct GatewayAddresses {
    /// Address of a gateway, or several in order of preference. It replaces --nodes and --store;
    /// beside one of them, it applies only to a tenant's certificate
    #[arg(
        long = "gateway",
        value_name = "HOST:PORT",
        value_delimiter = ',',
        value_parser = walbroker_service::parse_address
    )]
    gateways: Vec<String>,
}

/// A client that may change the catalog.
pub(crate) enum Route {
    Gateway(GatewayClient),
    Direct(Client),
}

impl GatewayAddresses {
    pub(crate) async fn connect_route(&self, settings: &ClientSettings) -> anyhow::Result<Route> {
        if let Some(client) = self.create_client(settings)? {
            return Ok(Route::Gateway(client));
        }
        Transport::new(&settings.transport)?
            .require_administrator()
            .context("without --gateway, this command needs the certificate of admin")?;
        let client = Client::connect_without_listing(settings).await?;
        Ok(Route::Direct(client))
    }

    /// Returns `None` if the command goes to the log nodes. An administrator with a profile does, so
    /// that it works while no gateway runs.
    pub(crate) fn create_client(
        &self,
        settings: &ClientSettings,
    ) -> anyhow::Result<Option<GatewayClient>> {
        let has_direct_route = !settings.nodes.is_empty() || settings.store.store.is_some();
        if self.gateways.is_empty() || has_direct_route && !has_tenant_certificate(settings)? {
            return Ok(None);
        }
        Ok(Some(GatewayClient::new(
            &self.gateways,
            &settings.transport,
            settings.timeout,
        )?))
    }
}

fn has_tenant_certificate(settings: &ClientSettings) -> anyhow::Result<bool> {
    let identity = Transport::new(&settings.transport)?.get_own_identity();
    Ok(identity.get_tenant_restriction().is_some())
}

/// Returns the last report of each gateway of `cluster`.
pub(crate) async fn query_gateways(
    transport: &Transport,
    brokers: &BrokerAddresses,
    cluster: ClusterId,
) -> anyhow::Result<ListGatewaysResponse> {
    let query = async |channel| {
        let request = ListGatewaysRequest {
            cluster: cluster.to_string(),
        };
        let response = GatewayRegistryClient::new(channel)
            .list_gateways(request)
            .await?;
        Ok(response.into_inner())
    };
    brokers
        .query_channels(transport, query, |listing| listing.is_rebuilding)
        .await
}

/// A gateway in `status`.
#[derive(Serialize)]
pub(crate) struct GatewayStatus {
    id: u32,
    address: String,
    state: &'static str,
    timeline_count: u64,
}

impl GatewayStatus {
    /// Returns the gateways that a broker knows. `status` reports elsewhere if none answers.
    pub(crate) async fn list_gateways(client: &Client, brokers: &BrokerAddresses) -> Vec<Self> {
        let cluster = client.get_catalog_client().get_catalog().get_cluster_id();
        let listing = query_gateways(client.get_transport(), brokers, cluster);
        let reports = listing.await.unwrap_or_default().gateways.into_iter();
        let convert_report = |report: GatewayReport| Self {
            id: report.id,
            address: report.address,
            state: match (report.is_silent, report.is_isolated) {
                (true, _) => "silent",
                (false, true) => "isolated",
                (false, false) => "running",
            },
            timeline_count: report.timeline_count,
        };
        reports.map(convert_report).collect()
    }

    /// Returns a table that starts with an empty line, unless there is no gateway.
    pub(crate) fn format_gateways(gateways: &[Self]) -> Option<String> {
        let rows = gateways.iter().map(|gateway| {
            let Self {
                id,
                address,
                state,
                timeline_count,
            } = gateway;
            format!(
                "{id}\t{}\t{state}\t{timeline_count}",
                address.escape_debug()
            )
        });
        (!gateways.is_empty()).then(|| {
            format!(
                "\n{}",
                format_table("GATEWAY\tADDRESS\tSTATE\tTIMELINES", rows)
            )
        })
    }
}
