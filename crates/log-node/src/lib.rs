//! The log node process: connects [`walbroker_log_node_core`] to sockets, the disk, the object
//! store and timers.

mod block_repair;
mod directories;
mod disk;
mod event_loop;
mod health;
mod json_file;
mod loop_thread;
mod metrics;
mod peer_reader;
mod queries;
mod read_ahead;
mod readmission_file;
mod registration_file;
mod removed_disk;
mod replacement;
mod retention;
mod segment_scrubber;
mod settings;
mod startup;
mod store_recovery;
mod stored_revocations;
mod tasks;
mod usage;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use walbroker_catalog::registration::AdmissionError;
use walbroker_core::Backoff;
use walbroker_core::progress::NodeRole;
use walbroker_health::Cause;
use walbroker_log_store::{LogRepairer, StoreError};
use walbroker_proto::Routes;
use walbroker_proto::log::SessionServer;
use walbroker_remote_store::HistoryFile;
use walbroker_service::{
    HealthMonitor, NodeServer, ServiceContext, StoreGuard, add_catalog_services, check_memory_limit,
};

use crate::event_loop::EventLoop;
use crate::metrics::Metrics;
use crate::peer_reader::PeerReader;
use crate::registration_file::RegistrationFile;
use crate::retention::RetentionHooks;
pub use crate::settings::LogNodeSettings;
pub use crate::store_recovery::{StoreRecovery, recover_store};

/// What a node of the reference fleet may use. Bulk appends need more.
const MIN_MEMORY: ByteSize = ByteSize::mib(256);
/// Each attempt to start on a full, unverified disk commits a generation to the catalog.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(10), Duration::from_secs(10));
/// How long the last incarnation's writer thread may take to release `data_directory`.
const UNLOCK_TIMEOUT: Duration = Duration::from_secs(30);

/// Runs a log node until `context.shutdown` is cancelled and the node has drained.
pub async fn run_log_node(
    settings: LogNodeSettings,
    context: ServiceContext,
) -> anyhow::Result<()> {
    settings.to_core_settings().validate_timeouts()?;
    check_memory_limit(MIN_MEMORY, "a log node")?;
    directories::prepare_directories(&settings)?;
    let metrics = {
        // No scrape sees the gauges before the lock is released.
        let mut registry = context.metrics.lock();
        let metrics = Metrics::new(&mut registry);
        metrics.record_start();
        Arc::new(metrics)
    };
    let gauges = metrics.clone();
    (context.readiness).set_backlog_check(move || gauges.find_backlog());
    let start_incarnation = || run_incarnation(&settings, &context, &metrics);
    repeat_incarnations(&settings, &context, &metrics, start_incarnation).await
}

/// Calls `start_incarnation` again after each error that reopening the disk resolves.
async fn repeat_incarnations<F: Future<Output = anyhow::Result<()>>>(
    settings: &LogNodeSettings,
    context: &ServiceContext,
    metrics: &Metrics,
    mut start_incarnation: impl FnMut() -> F,
) -> anyhow::Result<()> {
    let mut backoff = RETRY_BACKOFF;
    let mut unlock_deadline = Instant::now();
    loop {
        let result = start_incarnation().await;
        metrics.record_start();
        context.readiness.set_ready(false);
        context.liveness.record_exit();
        match result {
            Err(error) if matches!(error.downcast_ref(), Some(StoreError::Corrupt(_))) => {
                metrics.record_corruption();
                tracing::error!(%error, "reopening the disk as unverified");
            }
            Err(error)
                if error
                    .downcast_ref()
                    .is_some_and(StoreError::is_out_of_space) =>
            {
                tracing::error!(%error, "waiting for disk space");
                let delay = tokio::time::sleep(backoff.next_delay());
                if context.shutdown.run_until_cancelled(delay).await.is_none() {
                    return Ok(());
                }
            }
            Err(error) if matches!(error.downcast_ref(), Some(AdmissionError::Displaced(_))) => {
                let file = RegistrationFile::new(&settings.data_directory, settings.fleet.id);
                let mut history = file.load_history()?;
                history.is_duplicate = true;
                file.save_history(&history)?;
                return Err(error);
            }
            Err(error) if error.is::<removed_disk::NodeRemoved>() => {
                tracing::warn!(%error, "reopening the disk to compare it with the current replicas");
                unlock_deadline = Instant::now() + UNLOCK_TIMEOUT;
            }
            Err(error)
                if matches!(error.downcast_ref(), Some(StoreError::Locked { .. }))
                    && Instant::now() < unlock_deadline =>
            {
                tokio::time::sleep(backoff.next_delay()).await;
            }
            result => return result,
        }
    }
}

async fn run_incarnation(
    settings: &LogNodeSettings,
    context: &ServiceContext,
    metrics: &Arc<Metrics>,
) -> anyhow::Result<()> {
    (context.transport).keep_revocations_in(&settings.data_directory);
    let listener = context
        .transport
        .bind_listener(settings.node.listen)
        .await?;
    let registration =
        (settings.fleet).build_registration(NodeRole::LogNode, listener.local_addr()?)?;
    let (sessions, session_routes) = SessionServer::new(context.transport.clone());
    let mut _id_reservation = None;
    let starting = async {
        let mut history = HistoryFile::open(&settings.data_directory, &settings.store)?;
        let inputs = startup::open_inputs(settings, context, &history).await?;
        // A node with a full disk must start, and repeats the write with its next check of the store.
        if let Err(error) = history.upgrade_format().await {
            tracing::warn!(%error, "cannot record the format version of data_directory");
        }
        let (transport, catalog) = (context.transport.clone(), inputs.catalog.clone());
        let catalogs = catalog.clone();
        _id_reservation = Some(transport.reserve_page_server_ids(move |node| {
            (catalogs.get_catalog().get_node(node))
                .is_some_and(|spec| spec.role == NodeRole::PageServer)
        }));
        if inputs.has_empty_disk() {
            stored_revocations::load_revocations(&transport, catalog.get_store()).await?;
        }
        let address = registration.address.clone();
        let mut guard = StoreGuard::new(
            settings.fleet.id,
            transport.clone(),
            catalog.clone(),
            Some(history),
        );
        if inputs.needs_store_confirmation(settings) {
            guard.mark_disk_empty();
        }
        let early_routes = add_catalog_services(
            Routes::new(guard.create_service()).accept_framed(session_routes.framed),
            &catalog,
            &transport,
            &settings.store,
            settings.fleet.id,
        );
        let mut server =
            NodeServer::start(transport, listener, catalog, registration, early_routes);
        match startup::recover_node(
            settings, context, metrics, &server, &address, inputs, &mut guard,
        )
        .await
        {
            Ok(recovered) => Ok((server, guard, recovered)),
            Err(error) => {
                server.abort_serving().await;
                Err(error)
            }
        }
    };
    let Some(started) = context.shutdown.run_until_cancelled(starting).await else {
        return Ok(());
    };
    let (mut server, mut guard, recovered) = started?;
    let (shutdown, health) = (context.shutdown.clone(), context.health.clone());
    let (verifier, loop_end) = (guard.get_verifier(), CancellationToken::new());
    verifier.confirm_segment_reads();
    let _receipt_task = AbortOnDropHandle::new(tokio::spawn({
        let verifier = verifier.clone();
        async move { verifier.run_receipt_exchanges().await }
    }));
    let guard_token = loop_end.clone();
    let guard_task = AbortOnDropHandle::new(tokio::spawn(async move {
        let checks = guard.run_checks(|cause, detail| health.set_condition(cause, detail));
        let Some(Err(error)) = guard_token.run_until_cancelled(checks).await else {
            guard.write_final_counter().await;
            return Ok(());
        };
        health.set_condition(Cause::WrongStore, Some(error.to_string()));
        // Draining saves each commit position, up to which `--recover-store` uploads.
        shutdown.cancel();
        Err(error)
    }));
    let garbage_collector = recovered.catalog.run_garbage_collector();
    let _garbage_task = AbortOnDropHandle::new(tokio::spawn(garbage_collector));
    let _revocation_task =
        AbortOnDropHandle::new(tokio::spawn(stored_revocations::synchronize_revocations(
            context.transport.clone(),
            recovered.catalog.get_store().clone(),
        )));
    let cache_directory = startup::get_cache_directory(settings);
    let archive_copy = recovered
        .catalog
        .clone()
        .maintain_archive_copy(cache_directory);
    let _archive_task = AbortOnDropHandle::new(tokio::spawn(archive_copy));
    let repairer = recovered.disk.repairer.clone();
    let (health_service, inspections, _monitor_tasks) = HealthMonitor::start(
        context,
        &settings.fleet,
        &settings.store,
        recovered.catalog.clone(),
    );
    let (retention, retention_service, time_recorder) = RetentionHooks::start(
        settings.fleet.id,
        recovered.catalog.clone(),
        context.transport.clone(),
        context.shutdown.clone(),
        context.health.clone(),
    );
    let catalog = recovered.catalog.clone();
    let mut event_loop = EventLoop::new(
        settings,
        context,
        metrics,
        recovered,
        verifier,
        sessions,
        inspections,
    )?;
    let peers = event_loop.peer_reader.clone();
    let _repair_tasks = start_repair_tasks(settings, context, metrics, repairer, peers);
    let segment_checks = event_loop.create_segment_checks(settings, retention);
    let _segment_task = AbortOnDropHandle::new(tokio::spawn(
        (context.shutdown.clone()).run_until_cancelled_owned(segment_checks),
    ));
    event_loop.set_stall_flag(server.get_stall_flag());
    let (usage_service, _usage_task) = usage::start_usage(
        settings.fleet.id,
        catalog,
        context,
        event_loop.queries.0.clone(),
    );
    let routes = session_routes
        .grpc
        .add_service(health_service)
        .add_service(usage_service);
    server.set_routes(routes.add_service(retention_service));
    context.readiness.set_ready(true);
    let result = tokio::select! {
        biased;
        result = loop_thread::run_event_loop(event_loop) => result,
        result = server.wait_for_failure() => result,
    };
    // The next incarnation binds the same address.
    server.abort_serving().await;
    // The last write counter follows the last window.
    time_recorder.await?;
    loop_end.cancel();
    guard_task.await??;
    result
}

/// The tasks end at shutdown, because a new session would tell peers that the node is not draining.
fn start_repair_tasks(
    settings: &LogNodeSettings,
    context: &ServiceContext,
    metrics: &Metrics,
    repairer: LogRepairer,
    peers: PeerReader,
) -> AbortOnDropHandle<Option<()>> {
    let repairs = metrics.repairs.clone();
    let block_repair = block_repair::repair_blocks(repairer, peers.clone(), repairs);
    let replacement = replacement::replace_dead_nodes(
        settings.to_replacement_settings(),
        peers,
        metrics.replacement.clone(),
        context.health.clone(),
    );
    let health = context.health.clone();
    let tasks = async move {
        if let ((), Err(error)) = tokio::join!(block_repair, replacement) {
            let detail = format!("the task has stopped: {error}");
            health.set_condition(Cause::ReplacementBlocked, Some(detail));
        }
    };
    AbortOnDropHandle::new(tokio::spawn(
        context.shutdown.clone().run_until_cancelled_owned(tasks),
    ))
}

#[cfg(test)]
mod tests {
    use clap::{Args, FromArgMatches};
    use walbroker_core::NodeId;
    use walbroker_proto::Transport;

    use super::*;

    /// The incarnations fail with `errors`, in order, and the next one succeeds.
    async fn run_failing_incarnations(errors: Vec<anyhow::Error>) -> anyhow::Result<()> {
        let arguments = "log-node --id=1 --rack=rack-1 --listen=127.0.0.1:0 --broker=127.0.0.1:1 \
                         --store=store --data-directory=data --runtime-directory=runtime";
        let command = LogNodeSettings::augment_args(clap::Command::new("log-node"));
        let matches = command.try_get_matches_from(arguments.split(' ')).unwrap();
        let settings = LogNodeSettings::from_arg_matches(&matches).unwrap();
        let context = ServiceContext::new(Transport::default());
        let metrics = Metrics::new(&mut context.metrics.lock());
        let mut errors = errors.into_iter();
        let start_incarnation = || std::future::ready(errors.next().map_or(Ok(()), Err));
        repeat_incarnations(&settings, &context, &metrics, start_incarnation).await
    }

    #[tokio::test]
    async fn locked_data_directory_is_retried_only_after_a_removal() {
        let create_lock_error = || {
            StoreError::Locked {
                path: "data".into(),
            }
            .into()
        };
        let removal = removed_disk::NodeRemoved(NodeId(1)).into();
        let errors = vec![removal, create_lock_error(), create_lock_error()];
        run_failing_incarnations(errors).await.unwrap();

        let result = run_failing_incarnations(vec![create_lock_error()]).await;
        let error = result.unwrap_err();
        assert!(matches!(
            error.downcast_ref(),
            Some(StoreError::Locked { .. })
        ));
    }
}
