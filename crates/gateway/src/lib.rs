//! The gateway: serves `gateway.proto` with the client library, on behalf of many tenants.

mod access;
mod branches;
mod calls;
mod contact;
mod failures;
mod holds;
mod lookups;
mod metrics;
mod permits;
mod postgres;
mod rates;
mod reads;
mod reports;
mod retention;
mod service;
mod sessions;
mod settings;
mod subscriptions;
mod timelines;
mod writer_task;
mod writes;

use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Builder;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use walbroker_client::internal::{TimelinePins, connect_with_pins};
use walbroker_client::{CatalogClient, Client};
use walbroker_postgres::WalSender;
use walbroker_proto::format_error_chain;
use walbroker_proto::v1::GatewayReport;
use walbroker_remote_store::CatalogQuery;
use walbroker_service::ServiceContext;

use self::contact::Contact;
use self::lookups::Lookups;
use self::metrics::Metrics;
pub use self::postgres::PostgresSettings;
pub use self::settings::GatewaySettings;
use self::writer_task::WriterTask;
use self::writes::Writers;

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
    settings.postgres.check_paths()?;
    let listener = transport.bind_listener(settings.node.listen).await?;
    let pins = TimelinePins::new(settings.max_idle_timelines);
    let pool_query = CatalogQuery {
        database_pool: Some(settings.postgres.pg_pool.clone()),
        ..CatalogQuery::default()
    };
    let connecting = futures::future::try_join(
        connect_catalog(&settings, CatalogQuery::default(), Some(&pins), &context),
        connect_catalog(&settings, pool_query, None, &context),
    );
    let Some((catalog, pool_catalog)) =
        shutdown.run_until_cancelled(connecting).await.transpose()?
    else {
        return Ok(());
    };
    let client = Client::new(transport.clone(), catalog, settings.timeout).with_pins(pins.clone());
    let contact = Contact::default();
    if let Some(address) = settings.postgres.pg_listen {
        let (listener, sender) = (
            postgres::ReplicationListener::bind(transport.clone(), address).await?,
            WalSender::new(client.clone(), pins.clone()),
        );
        tokio::spawn(postgres::serve_standbys(
            listener,
            sender,
            contact.clone(),
            context.clone(),
        ));
    }
    let metrics = Metrics::new(&mut context.metrics.lock());
    let ingestion = postgres::ingest_databases(
        settings.clone(),
        pool_catalog,
        metrics.ingested_databases.clone(),
        context.clone(),
    );
    let databases = postgres::create_service(settings.clone(), transport.clone());
    let lookups = Arc::new(Lookups::new(client.clone(), pins));
    let (mut tasks, stop) = (JoinSet::new(), CancellationToken::new());
    let senders = (0..settings.get_writer_count()).map(|_| {
        let (sender, receiver) = mpsc::unbounded_channel();
        let task = WriterTask::new(
            client.clone(),
            lookups.clone(),
            settings.get_sequencer_settings(),
            metrics.clone(),
        );
        tasks.spawn(task.run_requests(receiver, context.liveness.clone(), stop.clone()));
        sender
    });
    let writers = Writers::new(senders.collect());
    let address = listener.local_addr()?;
    let report = GatewayReport {
        cluster: client
            .get_catalog_client()
            .get_catalog()
            .get_cluster_id()
            .to_string(),
        id: settings.id.0,
        address: reports::format_address(address),
        process: rand::random(),
        ..GatewayReport::default()
    };
    let (brokers, catalog) = (
        settings.brokers.clone(),
        client.get_catalog_client().clone(),
    );
    let exchanges = walbroker_service::exchange_revocations(transport.clone(), brokers, catalog);
    let _exchange_task = tokio_util::task::AbortOnDropHandle::new(tokio::spawn(exchanges));
    let send_reports = |broker| {
        reports::send_reports(
            broker,
            report.clone(),
            metrics.clone(),
            contact.clone(),
            context.clone(),
        )
    };
    let reporters = JoinSet::from_iter(settings.brokers.into_iter().map(send_reports));
    let probes = contact
        .clone()
        .probe_nodes(client.clone(), context.readiness.clone());
    tokio::spawn(shutdown.clone().run_until_cancelled_owned(probes));
    let probes = contact.clone().probe_racks(client.clone());
    tokio::spawn(shutdown.clone().run_until_cancelled_owned(probes));
    let routes = service::create_routes(client, contact, lookups, writers, metrics, &context);
    let routes = routes.add_service(databases);
    tracing::info!(%address, "the gateway is listening");
    context.readiness.set_ready(true);
    let serving = async {
        Ok(transport
            .serve_routes(listener, routes, shutdown.cancelled())
            .await?)
    };
    tokio::select! {
        result = futures::future::try_join(serving, ingestion) => result.map(drop)?,
        Some(result) = tasks.join_next() => return Ok(result?),
    }
    stop.cancel();
    tasks.join_all().await;
    reporters.join_all().await;
    Ok(())
}

/// Waits until a node has answered `query`. With `pins`, the catalog follows only the timelines in use.
async fn connect_catalog(
    settings: &GatewaySettings,
    query: CatalogQuery,
    pins: Option<&TimelinePins>,
    context: &ServiceContext,
) -> anyhow::Result<CatalogClient> {
    let (transport, timeout) = (&context.transport, settings.timeout);
    let wait_reason = "no address in nodes has answered";
    context.readiness.set_wait_reason(Some(wait_reason));
    loop {
        let (query, pins) = (query.clone(), pins.cloned());
        match connect_with_pins(transport, &settings.nodes, query, pins, timeout).await {
            Err(error) if error.is_transient() => {
                tracing::warn!(cause = format_error_chain(&error), "{wait_reason}");
                tokio::time::sleep(CONNECT_RETRY_DELAY).await;
            }
            result => return Ok(result?),
        }
    }
}
