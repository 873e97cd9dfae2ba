//! Keeps one ingestion task for each database of the gateway's pool.

use std::collections::BTreeMap;
use std::sync::Arc;

use prometheus_client::metrics::gauge::Gauge;
use tokio::runtime::{Builder, Runtime};
use tokio::task::{AbortHandle, JoinSet};
use walbroker_catalog::Catalog;
use walbroker_client::{CatalogClient, Client};
use walbroker_core::TimelineId;
use walbroker_postgres::{IngestionReporter, ingest_shared_wal};
use walbroker_service::{ServiceContext, add_metric};

use crate::GatewaySettings;

const COUNT_INTERVAL: std::time::Duration = std::time::Duration::from_secs(1);

/// A thread with its own writer, so that no commit waits for a wake-up of another thread.
struct Worker {
    /// `None` only while it is dropped.
    runtime: Option<Runtime>,
    client: Client,
    reporter: IngestionReporter,
}

impl Worker {
    fn start(
        settings: &GatewaySettings,
        catalog: &CatalogClient,
        context: &ServiceContext,
    ) -> std::io::Result<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("postgres")
            .enable_all()
            .build()?;
        let _guard = runtime.enter();
        let client = Client::new(context.transport.clone(), catalog.clone(), settings.timeout);
        Ok(Self {
            reporter: IngestionReporter::start(&client, Some(settings.id)),
            client,
            runtime: Some(runtime),
        })
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// Runs until the shutdown. `catalog` follows the databases of the pool, and evicts no timeline.
pub(crate) async fn ingest_databases(
    settings: GatewaySettings,
    catalog: CatalogClient,
    ingested_count: Gauge,
    context: ServiceContext,
) -> anyhow::Result<()> {
    let database_count: Gauge = add_metric(
        context.metrics.lock().sub_registry_with_prefix("gateway"),
        "databases",
        "PostgreSQL databases in this gateway's pool",
    );
    let (mut updates, mut previous) = (catalog.subscribe(), Arc::<Catalog>::default());
    let (mut workers, mut tasks) = (Vec::new(), JoinSet::new());
    let mut ingestions = BTreeMap::<TimelineId, AbortHandle>::new();
    loop {
        let current = updates.borrow_and_update().clone();
        for (timeline, database) in current.list_database_changes(&previous) {
            ingestions.remove(&timeline).inspect(AbortHandle::abort);
            let database =
                database.filter(|database| database.is_in_pool(&settings.postgres.pg_pool));
            let Some((name, server)) = database.and_then(|entry| Some((entry.name, entry.server?)))
            else {
                continue;
            };
            // A gateway without databases has no such thread.
            while workers.len() < settings.get_thread_count() {
                workers.push(Worker::start(&settings, &catalog, &context)?);
            }
            // The low bits of an id are random, and the same throughout a lineage.
            let worker = &workers[timeline.low as u32 as usize % workers.len()];
            let (client, reporter) = (worker.client.clone(), worker.reporter.clone());
            let primary = settings.postgres.build_primary(&name, server);
            let span = tracing::info_span!("database", name);
            let ingestion = tracing::Instrument::instrument(
                ingest_shared_wal(client, primary, timeline, reporter),
                span,
            );
            let runtime = worker.runtime.as_ref().expect("the worker is not dropped");
            ingestions.insert(timeline, tasks.spawn_on(ingestion, runtime.handle()));
        }
        database_count.set(ingestions.len() as i64);
        let counts = workers.iter().map(|it| it.reporter.get_streaming_count());
        ingested_count.set(counts.sum::<usize>() as i64);
        previous = current;
        tokio::select! {
            () = context.shutdown.cancelled() => break,
            result = updates.changed() => result?,
            () = tokio::time::sleep(COUNT_INTERVAL) => {}
            Some(Err(error)) = tasks.join_next() => anyhow::ensure!(error.is_cancelled(), error),
        }
    }
    tasks.shutdown().await;
    futures::future::join_all(workers.iter().map(|worker| worker.client.clone().close())).await;
    Ok(())
}
