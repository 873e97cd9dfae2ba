//! Measures one of three log node processes against its disk, through the client library.

mod aging;
mod content;
mod read_back;
mod settings;
mod writer;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::future::try_join_all;
use hdrhistogram::Histogram;
use serde::Serialize;
use tempfile::TempDir;
use tokio::sync::Barrier;
use walbroker_catalog::{ConsumerSpec, TimelineRequest};
use walbroker_client::Client;
use walbroker_core::{Lsn, NodeId, TimelineId};
use walbroker_local_cluster::{ClusterSettings, LocalCluster, LocalNode, NodeName};

use self::aging::{AgedReport, measure_aged_node};
use self::content::Content;
use self::read_back::{EndLsns, trim_timelines, verify_timelines, wait_for_lsns};
pub use self::settings::LogBenchSettings;
use self::writer::BenchWriter;

const MEASURED_NODE: NodeId = NodeId(1);
const CONSUMER: NodeId = NodeId(2001);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(120);
/// An aged node may leave no space for a second copy of its data.
const MAX_DISK_PASS_BYTES: u64 = 2 << 30;
const MIB: f64 = (1 << 20) as f64;

/// The result of [`run_log_bench`]. All figures but the latencies describe the measured node.
#[derive(Debug, Serialize)]
pub struct LogBenchReport {
    /// The disk's sequential bandwidth before and after the cluster ran.
    disk_mib_per_second: [f64; 2],
    /// The append throughput relative to the higher of those.
    disk_percent: f64,
    #[serde(flatten)]
    appends: AppendReport,
    disk_read_mib_per_second: Option<f64>,
    /// `None` if no segment is complete.
    segment_read_mib_per_second: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    aged: Option<AgedReport>,
}

#[derive(Debug, Serialize)]
struct AppendReport {
    append_count: u64,
    append_mib_per_second: f64,
    appends_per_second: f64,
    appends_per_core_second: f64,
    /// The time to a commit by the two fastest nodes.
    latency_p50_micros: u64,
    latency_p99_micros: u64,
    latency_max_micros: u64,
    sync_count: f64,
    node_cpu_percent: f64,
    node_rss_mib: u64,
    node_peak_rss_mib: u64,
    /// The bytes written to the disk, including compaction, per appended byte.
    write_amplification: f64,
}

/// Appends records, reads them back from the disk and then from uploaded segments, and removes its
/// files. Fails if any byte differs.
pub async fn run_log_bench(settings: &LogBenchSettings) -> anyhow::Result<LogBenchReport> {
    settings.validate_limits()?;
    let create_directory = |parent: &Path| {
        TempDir::with_prefix_in("walbroker-bench-", parent)
            .with_context(|| format!("cannot create a directory in {}", parent.display()))
    };
    let directory = create_directory(&settings.directory)?;
    let peer_directory = settings.peer_directory.as_ref();
    let peer_directory = create_directory(peer_directory.unwrap_or(&settings.directory))?;
    let content = Content::new();
    let measure_disk = || {
        let rate = content.measure_disk(directory.path(), settings.size.0.min(MAX_DISK_PASS_BYTES));
        rate.context("cannot measure the disk").map(convert_to_mib)
    };
    let first_disk_rate = measure_disk()?;

    let mut cluster = LocalCluster::create(ClusterSettings {
        page_server_count: 0,
        use_tls: settings.tls,
        ..ClusterSettings::new(std::env::current_exe()?, peer_directory.path())
    })
    .await?;
    let name = NodeName::LogNode(MEASURED_NODE);
    cluster.get_node_mut(name).data_directory = directory.path().join("data");
    cluster.start_nodes().await?;
    let client = cluster.connect_administrator(PROGRESS_TIMEOUT).await?;
    let mut end_lsns = create_timelines(&client, settings.timelines).await?;
    let node = cluster.get_node(name);
    let appends = measure_appends(settings, &client, &content, node, &mut end_lsns, None).await?;
    let aged = match settings.aged_duration {
        Some(duration) => Some(
            measure_aged_node(
                settings,
                &client,
                &content,
                &mut cluster,
                &mut end_lsns,
                duration,
            )
            .await?,
        ),
        None => None,
    };
    wait_for_lsns(&client, &end_lsns, |state| state.progress.commit_lsn).await?;
    let disk_read_rate = verify_timelines(&client, &content, &end_lsns).await?;
    let trim_lsns = trim_timelines(&client, &cluster.get_broker_addresses(), &end_lsns).await?;
    let segment_read_rate = verify_timelines(&client, &content, &trim_lsns).await?;
    cluster.check_processes()?;
    drop(cluster);

    let last_disk_rate = measure_disk()?;
    let disk_rate = first_disk_rate.max(last_disk_rate);
    Ok(LogBenchReport {
        disk_mib_per_second: [first_disk_rate, last_disk_rate],
        disk_percent: (100.0 * appends.append_mib_per_second / disk_rate).round(),
        appends,
        disk_read_mib_per_second: disk_read_rate.map(convert_to_mib),
        segment_read_mib_per_second: segment_read_rate.map(convert_to_mib),
        aged,
    })
}

async fn create_timelines(client: &Client, count: usize) -> anyhow::Result<Vec<(TimelineId, Lsn)>> {
    let create_request = |_| TimelineRequest {
        consumer: Some(ConsumerSpec::External(CONSUMER)),
        ..TimelineRequest::new(rand::random::<u128>().into())
    };
    let requests: Vec<_> = (0..count).map(create_request).collect();
    let catalog = client.get_catalog_client();
    catalog.create_timelines(&requests).await?;
    Ok(requests
        .iter()
        .map(|request| (request.id, Lsn(0)))
        .collect())
}

/// Measures from the first append until `node` has synced the last one, and advances `end_lsns`.
/// With a `rate`, the load is open-loop.
async fn measure_appends(
    settings: &LogBenchSettings,
    client: &Client,
    content: &Content,
    node: &LocalNode,
    end_lsns: &mut EndLsns,
    rate: Option<u64>,
) -> anyhow::Result<AppendReport> {
    let fetch_counts = || {
        let names = [
            "walbroker_log_node_syncs_total",
            "walbroker_log_node_written_bytes_total",
        ];
        try_join_all(names.map(|name| node.fetch_metric(name)))
    };
    let start_counts = fetch_counts().await?;
    let start_barrier = Arc::new(Barrier::new(settings.writers + 1));
    let threads = (0..settings.writers).map(|index| {
        let timelines = end_lsns.iter().skip(index).step_by(settings.writers);
        let writer = BenchWriter {
            settings: settings.clone(),
            client: client.clone(),
            content: content.clone(),
            timelines: timelines.copied().collect(),
            rate,
            start_barrier: start_barrier.clone(),
        };
        async { tokio::task::spawn_blocking(|| writer.run_thread()).await? }
    });
    let read_usage = || node.read_usage().context("the measured node has exited");
    let start = async {
        start_barrier.wait().await;
        Ok((Instant::now(), read_usage()?))
    };
    let (results, (start_time, start_usage)) = tokio::try_join!(try_join_all(threads), start)?;
    let latency_micros: Histogram<u64> = results
        .iter()
        .map(|result| result.latency_micros.clone())
        .sum();
    for (entry, result) in end_lsns
        .iter_mut()
        .zip(results.iter().flat_map(|result| &result.end_lsns))
    {
        *entry = *result;
    }
    wait_for_lsns(client, end_lsns, |state| state.progress.flush_lsn).await?;
    let (seconds, usage) = (start_time.elapsed().as_secs_f64(), read_usage()?);
    let cpu_seconds = (usage.cpu_time - start_usage.cpu_time).as_secs_f64();
    let append_count = latency_micros.len();
    let byte_count = append_count * settings.record_size.0;
    let counts = fetch_counts().await?;
    Ok(AppendReport {
        append_count,
        append_mib_per_second: convert_to_mib(byte_count as f64 / seconds),
        appends_per_second: (append_count as f64 / seconds).round(),
        appends_per_core_second: (append_count as f64 / cpu_seconds).round(),
        latency_p50_micros: latency_micros.value_at_quantile(0.5),
        latency_p99_micros: latency_micros.value_at_quantile(0.99),
        latency_max_micros: latency_micros.max(),
        sync_count: counts[0] - start_counts[0],
        node_cpu_percent: (100.0 * cpu_seconds / seconds).round(),
        node_rss_mib: usage.rss_bytes >> 20,
        node_peak_rss_mib: usage.peak_rss_bytes >> 20,
        write_amplification: (100.0 * (counts[1] - start_counts[1]) / byte_count as f64).round()
            / 100.0,
    })
}

fn convert_to_mib(byte_count: f64) -> f64 {
    (10.0 * byte_count / MIB).round() / 10.0
}
