//! Measures page server processes under an open-loop load, and verifies their pages.
//!
//! Three threads stand in for the log nodes of the timelines, because real ones would need several times
//! the page server's cores and disk. They send no reports through the broker. Three real log nodes
//! serve the catalog and verify the checkpoints.

mod source;
mod workload;

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use hdrhistogram::Histogram;
use serde::Serialize;
use tokio::task::JoinSet;
use tokio_util::sync::{CancellationToken, DropGuard};
use walbroker_catalog::{Catalog, TimelineRequest};
use walbroker_client::{Client, PageReader};
use walbroker_core::{Lsn, NodeId};
use walbroker_local_cluster::{ClusterSettings, LocalCluster, LocalNode, NodeName};
use walbroker_proto::log::{SessionRoutes, SessionServer};
use walbroker_proto::{Identity, Transport};

use self::source::{Phases, Source};
use self::workload::{Mix, Schedule, Workload};
use crate::store_service::{RequestMethod, StoreLatency, StoreService, StoreServiceSettings};

const SOURCES: [NodeId; 3] = [NodeId(4), NodeId(5), NodeId(6)];
const TIMEOUT: Duration = Duration::from_secs(60);
const PROBE_INTERVAL: Duration = Duration::from_millis(4);
const CREATION_BATCH_COUNT: usize = 10_000;
const VERIFIED_PAGE_COUNT: usize = 2000;

/// The load and the processes of [`run_page_bench`].
#[derive(Debug, clap::Args)]
pub struct PageBenchSettings {
    #[arg(long, value_enum, default_value = "slice")]
    mix: Mix,
    /// Log bytes per second, of all timelines together
    #[arg(long, value_name = "SIZE", default_value = "49MB")]
    rate: ByteSize,
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Further timelines, each with one checkpointed record
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    idle_timelines: usize,
    /// With more than one, each timeline also has a follower
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=64))]
    page_servers: u32,
    /// Further flag for every page server; repeatable
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true)]
    page_server_flag: Vec<String>,
    /// The executable of the nodes, to compare two builds [default: this one]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    /// How often each source sends the records that have committed
    #[arg(long, value_name = "DURATION", default_value = "2ms", value_parser = humantime::parse_duration)]
    commit_interval: Duration,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The parent of the temporary files
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
}

/// The result of [`run_page_bench`]. Resources are those of all page servers together.
#[derive(Debug, Serialize)]
pub struct PageBenchReport {
    active_timeline_count: usize,
    /// From the start of the processes until they are ready, with the idle timelines checkpointed.
    start_seconds: f64,
    rss_before_load_mib: u64,
    cores: f64,
    /// The thread that receives and applies the log.
    event_loop_cores: f64,
    /// From a record's commit until a read at its LSN returns.
    delivery_p50_ms: f64,
    delivery_p99_ms: f64,
    delivery_max_ms: f64,
    peak_rss_mib: u64,
    checkpoint_count: f64,
    source_change_count: f64,
    /// The bytes that checkpoints and merges store for each logged one, in the second half of the load.
    write_amplification: f64,
}

/// Runs the load, and removes its files. Fails if a page differs from the log.
pub async fn run_page_bench(settings: &PageBenchSettings) -> anyhow::Result<PageBenchReport> {
    ensure!(settings.rate.0 > 0, "rate is 0, expected a positive size");
    let times = [settings.duration, settings.commit_interval];
    ensure!(
        !times.contains(&Duration::ZERO),
        "duration and commit_interval must be positive"
    );
    let directory = tempfile::TempDir::with_prefix_in("walbroker-bench-", &settings.directory)
        .with_context(|| {
            format!(
                "cannot create a directory in {}",
                settings.directory.display()
            )
        })?;
    let store = StoreService::start(StoreServiceSettings {
        latency: StoreLatency {
            p50: Duration::from_millis(25),
            p99: Duration::from_millis(200),
        },
        ..StoreServiceSettings::new(directory.path())
    })?;
    let binary = settings
        .binary
        .clone()
        .map_or_else(std::env::current_exe, Ok)?;
    let mut cluster = LocalCluster::start(ClusterSettings {
        log_node_count: 6,
        page_server_count: settings.page_servers,
        page_server_arguments: settings.page_server_flag.clone(),
        store: Some(store.get_store_settings("cluster")),
        use_tls: true,
        ..ClusterSettings::new(binary, directory.path().join("cluster"))
    })
    .await?;
    let (byte_rate, idle_count) = (settings.rate.0 as f64, settings.idle_timelines);
    let workload = Arc::new(Workload::new(
        settings.mix,
        byte_rate,
        idle_count,
        settings.seed,
    ));
    let phases = Arc::new(Phases {
        hibernation: OnceLock::new(),
        load_start_time: OnceLock::new(),
        load_duration: settings.duration,
        commit_interval: settings.commit_interval,
    });
    stop_page_servers(&mut cluster).await?;
    let client = cluster.connect_administrator(TIMEOUT).await?;
    let _sources = start_sources(&mut cluster, &client, &workload, &phases).await?;
    let reader = client.create_page_reader();
    if idle_count > 0 {
        start_page_servers(&mut cluster).await?;
        wait_for_streams(&cluster, "applied_records_total", idle_count).await?;
        stop_page_servers(&mut cluster).await?;
    }
    _ = phases.hibernation.set(());
    let start_time = Instant::now();
    start_page_servers(&mut cluster).await?;
    let start_seconds = start_time.elapsed().as_secs_f64();
    // Streams are subscribed and balanced at a limited rate, and so are idle timelines looked up in the catalog.
    tokio::time::sleep(Duration::from_secs(10) + Duration::from_micros(25 * idle_count as u64))
        .await;

    let before = read_usage(&cluster).await?;
    let mut schedule = Schedule::new(&workload);
    let (delays, ()) = tokio::join!(
        probe_delivery(&reader, &workload, &mut schedule, &phases),
        async {
            tokio::time::sleep(settings.duration / 2).await;
            store.take_records();
        }
    );
    let (delays, mut records) = (delays?, store.take_records());
    records.retain(|record| record.method == RequestMethod::Put && record.key.contains("/runs/"));
    let written_bytes: u64 = records.iter().map(|record| record.byte_count).sum();
    let after = read_usage(&cluster).await?;
    verify_pages(&reader, &workload, &schedule).await?;
    cluster.check_processes()?;
    let seconds = (after.time - before.time).as_secs_f64();
    let find_millis = |quantile| delays.value_at_quantile(quantile) as f64 / 1000.0;
    Ok(PageBenchReport {
        active_timeline_count: workload.active_count,
        start_seconds,
        rss_before_load_mib: before.rss_bytes >> 20,
        cores: (after.cpu_seconds - before.cpu_seconds) / seconds,
        event_loop_cores: (after.event_loop_seconds - before.event_loop_seconds) / seconds,
        delivery_p50_ms: find_millis(0.5),
        delivery_p99_ms: find_millis(0.99),
        delivery_max_ms: find_millis(1.0),
        peak_rss_mib: after.peak_rss_bytes >> 20,
        checkpoint_count: after.checkpoint_count - before.checkpoint_count,
        source_change_count: after.source_change_count - before.source_change_count,
        write_amplification: written_bytes as f64
            / (byte_rate * settings.duration.as_secs_f64() / 2.0),
    })
}

fn iter_page_servers(cluster: &LocalCluster) -> impl Iterator<Item = &LocalNode> {
    (cluster.iter_nodes()).filter(|node| matches!(node.name, NodeName::PageServer(_)))
}

fn iter_page_servers_mut(cluster: &mut LocalCluster) -> impl Iterator<Item = &mut LocalNode> {
    (cluster.iter_nodes_mut()).filter(|node| matches!(node.name, NodeName::PageServer(_)))
}

/// They checkpoint before they exit.
async fn stop_page_servers(cluster: &mut LocalCluster) -> anyhow::Result<()> {
    iter_page_servers_mut(cluster).try_for_each(LocalNode::interrupt_process)?;
    try_join_all(iter_page_servers_mut(cluster).map(LocalNode::wait_for_exit)).await?;
    Ok(())
}

async fn start_page_servers(cluster: &mut LocalCluster) -> anyhow::Result<()> {
    iter_page_servers_mut(cluster).try_for_each(LocalNode::start_process)?;
    for name in Vec::from_iter(iter_page_servers(cluster).map(|node| node.name)) {
        cluster.wait_until_ready(name).await?;
    }
    Ok(())
}

async fn sum_metric(cluster: &LocalCluster, name: &str) -> anyhow::Result<f64> {
    let name = format!("walbroker_page_server_{name}");
    let values = iter_page_servers(cluster).map(|node| node.fetch_metric(&name));
    Ok(try_join_all(values).await?.iter().sum())
}

/// Waits until the metric `name` has counted `count` timelines on their owners and followers.
async fn wait_for_streams(cluster: &LocalCluster, name: &str, count: usize) -> anyhow::Result<()> {
    let expected = count * iter_page_servers(cluster).count().min(2);
    let deadline = Instant::now() + 3 * TIMEOUT;
    while sum_metric(cluster, name).await? < expected as f64 {
        ensure!(Instant::now() < deadline, "{name} stays below {expected}");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    Ok(())
}

/// Creates the timelines on [`SOURCES`], whose processes it replaces until the result is dropped.
async fn start_sources(
    cluster: &mut LocalCluster,
    client: &Client,
    workload: &Arc<Workload>,
    phases: &Arc<Phases>,
) -> anyhow::Result<DropGuard> {
    for node in SOURCES {
        cluster
            .get_node_mut(NodeName::LogNode(node))
            .kill_process()?;
    }
    for timelines in workload.timelines.chunks(CREATION_BATCH_COUNT) {
        let requests = Vec::from_iter(timelines.iter().map(|timeline| TimelineRequest {
            members: Some(SOURCES),
            ..TimelineRequest::new(timeline.id)
        }));
        client
            .get_catalog_client()
            .create_timelines(&requests)
            .await?;
    }
    let catalog: Arc<Catalog> = client.get_catalog_client().refresh_catalog().await?;
    let cancellation = CancellationToken::new();
    for node in SOURCES {
        let transport =
            Transport::new(&cluster.create_transport_settings(Identity::LogNode(node))?)?;
        let address = cluster.get_node(NodeName::LogNode(node)).address;
        let (workload, catalog, phases) = (workload.clone(), catalog.clone(), phases.clone());
        let serving = async move {
            let (server, SessionRoutes { grpc, framed }) = SessionServer::new(transport.clone());
            let listener = transport.bind_listener(address).await?;
            let routes = grpc.accept_framed(framed);
            tokio::select! {
                result = transport.serve_routes(listener, routes, std::future::pending()) => result?,
                () = Source::new(&workload, &catalog, &phases).serve_sessions(server) => {}
            }
            anyhow::Ok(())
        };
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let serving = cancellation.clone().run_until_cancelled_owned(serving);
        std::thread::spawn(move || {
            if let Some(Err(error)) = runtime.block_on(serving) {
                tracing::error!(%node, %error, "a source has failed");
            }
        });
    }
    Ok(cancellation.drop_guard())
}

struct Usage {
    time: Instant,
    cpu_seconds: f64,
    event_loop_seconds: f64,
    rss_bytes: u64,
    peak_rss_bytes: u64,
    checkpoint_count: f64,
    source_change_count: f64,
}

async fn read_usage(cluster: &LocalCluster) -> anyhow::Result<Usage> {
    let mut usage = Usage {
        checkpoint_count: sum_metric(cluster, "checkpoints_total").await?,
        source_change_count: sum_metric(cluster, "source_changes_total").await?,
        time: Instant::now(),
        cpu_seconds: 0.0,
        event_loop_seconds: 0.0,
        rss_bytes: 0,
        peak_rss_bytes: 0,
    };
    for node in iter_page_servers(cluster) {
        let (pid, process) = (node.get_pid().zip(node.read_usage()))
            .with_context(|| format!("{} has exited", node.name))?;
        let stat = procfs::process::Process::new(pid as i32)?
            .task_main_thread()?
            .stat()?;
        usage.cpu_seconds += process.cpu_time.as_secs_f64();
        usage.event_loop_seconds +=
            (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
        usage.rss_bytes += process.rss_bytes;
        usage.peak_rss_bytes += process.peak_rss_bytes;
    }
    Ok(usage)
}

/// Runs the load. Returns the delays of its latest record at each probe, in microseconds.
async fn probe_delivery(
    reader: &PageReader,
    workload: &Workload,
    schedule: &mut Schedule<'_>,
    phases: &Phases,
) -> anyhow::Result<Histogram<u64>> {
    let (mut delays, mut probes) = (Histogram::new(3)?, JoinSet::new());
    let start_time = *phases.load_start_time.get_or_init(Instant::now);
    let mut load_time = Duration::ZERO;
    while load_time < phases.load_duration {
        load_time = phases.load_duration.min(load_time + PROBE_INTERVAL);
        let due_time = start_time + load_time;
        let last_index = std::iter::from_fn(|| schedule.commit_record(load_time)).last();
        tokio::time::sleep_until(due_time.into()).await;
        if let Some(index) = last_index {
            let (timeline, lsn) = (workload.timelines[index].id, schedule.commits[index].lsn);
            let reader = reader.clone();
            // No record changes this page, so the read needs no store.
            probes.spawn(async move {
                let page = reader.get_page(timeline, u32::MAX, lsn, TIMEOUT).await;
                page.map(|_| due_time.elapsed())
            });
        }
    }
    while let Some(delay) = probes.join_next().await {
        delays.record(delay??.as_micros() as u64)?;
    }
    Ok(delays)
}

async fn verify_pages(
    reader: &PageReader,
    workload: &Workload,
    schedule: &Schedule<'_>,
) -> anyhow::Result<()> {
    let verify_page = async |number: usize| {
        // Alternately any timeline, and one of the last active ones, which are the busiest.
        let index = match number % 8 {
            0 => workload.active_count - 1 - number / 8 % workload.active_count,
            _ => number * workload.timelines.len() / VERIFIED_PAGE_COUNT,
        };
        let (timeline, lsn): (_, Lsn) = (workload.timelines[index], schedule.commits[index].lsn);
        let page_number = (number as u32).wrapping_mul(7919) % timeline.page_count;
        let page = reader
            .get_page(timeline.id, page_number, lsn, TIMEOUT)
            .await?;
        ensure!(
            page.data == workload.build_page(index, page_number, lsn),
            "page {page_number} of timeline {} differs at LSN {lsn}",
            timeline.id
        );
        Ok(())
    };
    let numbers = stream::iter(0..VERIFIED_PAGE_COUNT).map(Ok);
    numbers.try_for_each_concurrent(64, verify_page).await
}
