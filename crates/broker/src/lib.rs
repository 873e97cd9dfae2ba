//! The soft-state progress broker: a gRPC driver of [`walbroker_broker_core::Router`].

mod access;
mod broker;
mod dashboard;
mod fleet_metrics;
mod gateways;
mod health;
mod metrics;
mod pauses;
mod probes;
mod queries;
mod routing;
mod service;
mod settings;
mod streams;

use std::time::Duration;

use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::task::AbortOnDropHandle;
use walbroker_service::ServiceContext;

pub use broker::Broker;
pub use settings::BrokerSettings;
pub use walbroker_broker_core::RouterSettings;

/// A thread that runs out of work pauses for this long before it waits for events, so that one
/// wake-up serves many messages. An idle broker still reacts at once.
const POLL_DELAY: Duration = Duration::from_millis(2);

/// A node without a session after this long is down. A name service can hide a broker's new address for 30 s.
const RECONNECTION_TIMEOUT: Duration = Duration::from_secs(40);

/// Runs a broker on its own threads until `context.shutdown` is cancelled.
pub async fn run_broker(settings: BrokerSettings, context: ServiceContext) -> anyhow::Result<()> {
    let router_settings = settings.get_router_settings()?;
    let listener = context
        .transport
        .bind_listener(settings.node.listen)
        .await?
        .into_std()?;
    let routing_thread = tokio::task::spawn_blocking(move || {
        let routing_runtime = build_runtime(&mut Builder::new_current_thread())?;
        let io_runtime = (settings.io_threads > 0)
            .then(|| {
                build_runtime(
                    Builder::new_multi_thread().worker_threads(settings.io_threads.into()),
                )
            })
            .transpose()?;
        let io_handle = io_runtime.as_ref().unwrap_or(&routing_runtime).handle();
        routing_runtime.block_on(async {
            let listener = TcpListener::from_std(listener)?;
            serve_endpoints(
                listener,
                router_settings,
                context,
                settings.public_live_page,
                io_handle,
            )
            .await
        })
    });
    routing_thread.await?
}

/// Like [`run_broker`], on the current runtime and on a listener that the caller has bound.
pub async fn serve_broker(
    listener: TcpListener,
    settings: RouterSettings,
    context: ServiceContext,
) -> anyhow::Result<()> {
    serve_endpoints(listener, settings, context, false, &Handle::current()).await
}

fn build_runtime(builder: &mut Builder) -> std::io::Result<Runtime> {
    builder.on_thread_park(|| std::thread::sleep(POLL_DELAY));
    builder.enable_all().build()
}

/// Routes on the current task, and serves the connections on `io_handle`.
async fn serve_endpoints(
    listener: TcpListener,
    settings: RouterSettings,
    context: ServiceContext,
    public_live_page: bool,
    io_handle: &Handle,
) -> anyhow::Result<()> {
    let (broker, routing_task) = Broker::new(settings);
    let health = health::HealthService::new(broker.clone(), context.transport.clone());
    let updates =
        fleet_metrics::FleetMetrics::new(&context).run_updates(health.clone(), context.clone());
    let _metrics_task = AbortOnDropHandle::new(io_handle.spawn(updates));
    let _probe_task = AbortOnDropHandle::new(io_handle.spawn(health.clone().run_probes()));
    context.set_http_routes(dashboard::create_routes(health.clone(), public_live_page));
    let (service, start_time) = (health.clone(), tokio::time::Instant::now());
    (context.readiness).set_backlog_check(move || {
        (start_time.elapsed() < RECONNECTION_TIMEOUT).then(|| service.find_backlog())?
    });
    let registry = gateways::create_service(health.clone());
    metrics::register_metrics(&mut context.metrics.lock(), broker);
    let routes = service::create_routes(health, context.transport.clone()).add_service(registry);
    tracing::info!(address = %listener.local_addr()?, "the broker is listening");
    context.readiness.set_ready(true);
    let ServiceContext {
        transport,
        shutdown,
        liveness,
        ..
    } = context;
    let serving = async move {
        transport
            .serve_routes(listener, routes, shutdown.cancelled())
            .await
    };
    tokio::select! {
        result = AbortOnDropHandle::new(io_handle.spawn(serving)) => Ok(result??),
        never = routing_task.route_messages(liveness) => match never {},
    }
}
