//! Decides whether a command uses gateways.

use walbroker_client::{ClientSettings, GatewayClient, Transport};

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

impl GatewayAddresses {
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
