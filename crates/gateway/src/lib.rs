//! The gateway: serves `gateway.proto` with the client library, on behalf of many tenants.

mod access;
mod failures;
mod reads;
mod service;
mod settings;
mod subscriptions;
mod timelines;

use std::time::Duration;

use tokio::runtime::Builder;
use walbroker_client::{Client, ClientSettings};
use walbroker_proto::format_error_chain;
use walbroker_service::ServiceContext;

pub use self::settings::GatewaySettings;

const CONNECT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Runs a gateway on its own threads until `context.shutdown` is cancelled.
pub async fn run_gateway(settings: GatewaySettings, context: ServiceContext) -> anyhow::Result<()> {
    let runtime = Builder::new_multi_thread()
        .worker_threads(settings.get_thread_count())
        .enable_all()
        .build()?;
    let result = runtime.spawn(serve_gateway(settings, context)).await;
    runtime.shutdown_background();
    result?
}

async fn serve_gateway(settings: GatewaySettings, context: ServiceContext) -> anyhow::Result<()> {
    let (transport, shutdown) = (&context.transport, &context.shutdown);
    let listener = transport.bind_listener(settings.node.listen).await?;
    let connecting = connect_client(&settings, &context);
    let Some(client) = shutdown.run_until_cancelled(connecting).await.transpose()? else {
        return Ok(());
    };
    let routes = service::create_routes(client, &context);
    tracing::info!(address = %listener.local_addr()?, "the gateway is listening");
    context.readiness.set_ready(true);
    transport
        .serve_routes(listener, routes, shutdown.cancelled())
        .await?;
    Ok(())
}

/// Waits until a node has sent the catalog's nodes. The client follows only the timelines in use.
async fn connect_client(
    settings: &GatewaySettings,
    context: &ServiceContext,
) -> anyhow::Result<Client> {
    let client_settings = ClientSettings {
        transport: settings.node.transport.clone(),
        timeout: settings.timeout,
        ..ClientSettings::from_nodes(&settings.nodes)
    };
    let wait_reason = "no address in nodes has answered";
    context.readiness.set_wait_reason(Some(wait_reason));
    loop {
        match Client::connect_without_listing(&client_settings).await {
            Err(error) if error.is_transient() => {
                tracing::warn!(cause = format_error_chain(&error), "{wait_reason}");
                tokio::time::sleep(CONNECT_RETRY_DELAY).await;
            }
            result => return Ok(result?),
        }
    }
}
