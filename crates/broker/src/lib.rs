//! The soft-state progress broker: a gRPC driver of [`walbroker_core::broker::Router`].

mod access;
mod broker;
mod dashboard;
mod metrics;
mod queries;
mod routing;
mod service;
mod settings;
mod streams;

use tokio::net::TcpListener;
use walbroker_service::ServiceContext;

pub use broker::Broker;
pub use settings::BrokerSettings;
pub use walbroker_core::broker::RouterSettings;

/// Runs a broker until `context.shutdown` is cancelled.
pub async fn run_broker(settings: BrokerSettings, context: ServiceContext) -> anyhow::Result<()> {
    let router_settings = settings.get_router_settings()?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(settings.threads.get().into())
        .on_thread_park(move || std::thread::sleep(*settings.poll_delay))
        .enable_all()
        .build()?;
    let serving = async move {
        let listener = context
            .transport
            .bind_listener(settings.node.listen)
            .await?;
        serve_broker(listener, router_settings, context).await
    };
    tokio::task::spawn_blocking(move || runtime.block_on(serving)).await?
}

/// Like [`run_broker`], on the current runtime and on a listener that the caller has bound.
pub async fn serve_broker(
    listener: TcpListener,
    settings: RouterSettings,
    context: ServiceContext,
) -> anyhow::Result<()> {
    serve_endpoints(listener, settings, context, false).await
}

async fn serve_endpoints(
    listener: TcpListener,
    settings: RouterSettings,
    context: ServiceContext,
    public_live_page: bool,
) -> anyhow::Result<()> {
    let (broker, routing_task) = Broker::new(settings);
    context.set_http_routes(dashboard::create_routes(broker.clone(), public_live_page));
    metrics::register_metrics(&mut context.metrics.lock(), broker.clone());
    let routes = service::create_routes(broker.clone(), context.transport.clone());
    tracing::info!(address = %listener.local_addr()?, "the broker is listening");
    context.readiness.set_ready(true);
    let serving = (context.transport).serve_routes(listener, routes, context.shutdown.cancelled());
    tokio::select! {
        result = serving => Ok(result?),
        never = routing_task.route_messages() => match never {},
    }
}
