//! Measures `walbroker usage` and a rolling restart, and what each costs the commits of other timelines.
//!
//! Run it with `cargo bench --bench operations -- usage`, or `rollout`. Latency counts from when an
//! append was due.

#[path = "../tests/end_to_end/support.rs"]
pub mod support;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use clap::Parser;
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep};
use walbroker_catalog::TimelineRequest;
use walbroker_client::{Client, ClientSettings};
use walbroker_core::{TenantId, TimelineId};
use walbroker_local_cluster::{NodeName, fetch_text};
use walbroker_page_core::Record;
use walbroker_proto::Identity;

use crate::support::{BINARY, TIMEOUT, TestCluster, wait_until};

/// Shared by the busy timelines.
const APPENDS_PER_SECOND: u32 = 4000;
const TIMELINES_PER_TENANT: usize = 10;
const PARALLEL_WRITE_COUNT: usize = 2000;
const CALM_DURATION: Duration = Duration::from_secs(5);
/// The time until Kubernetes starts the replacement of a pod.
const POD_START_DELAY: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, clap::ValueEnum)]
enum Operation {
    Usage,
    Rollout,
}

#[derive(Parser)]
struct Arguments {
    #[arg(default_value = "usage")]
    operation: Operation,
    #[arg(long, default_value_t = 1_000_000)]
    timelines: usize,
    /// How many of them get one record, and then sleep
    #[arg(long, default_value_t = 50_000)]
    written_timelines: usize,
    /// How many further ones share 4,000 appends a second
    #[arg(long, default_value_t = 200)]
    busy_timelines: usize,
    #[arg(long, default_value_t = 3)]
    repeats: usize,
    /// What a rollout waits for
    #[arg(long, default_value = "/rolloutz")]
    ready_path: String,
    /// Executable of the nodes
    #[arg(long, default_value = BINARY)]
    binary: PathBuf,
    /// Passed by Cargo
    #[arg(long, hide = true)]
    bench: bool,
}

fn encode_record() -> Vec<u8> {
    let mut record = Vec::new();
    Record::Filler { data: &[1; 200] }
        .encode_into(&mut record)
        .unwrap();
    record
}

async fn probe_timeline(
    client: &Client,
    timeline: TimelineId,
    interval: Duration,
    max_millis: &AtomicU64,
) {
    let writer = client.open_writer(timeline).await.unwrap();
    let start_time = Instant::now() + interval.mul_f64(rand::random());
    let mut ticks = interval_at(start_time, interval);
    // The first append that a delay affects has the worst latency.
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        let due_time = ticks.tick().await;
        writer.append(encode_record()).await.unwrap();
        max_millis.fetch_max(due_time.elapsed().as_millis() as u64, Relaxed);
    }
}

/// Returns the worst commit latency since it was last reset. The probes have their own client and thread.
fn start_probes(cluster: &TestCluster, timelines: Vec<TimelineId>) -> Arc<AtomicU64> {
    let mut settings = ClientSettings::from_nodes(cluster.get_log_node_addresses());
    settings.transport = cluster.create_transport_settings(Identity::Admin).unwrap();
    settings.timeout = TIMEOUT;
    let max_millis = Arc::new(AtomicU64::new(0));
    let result = max_millis.clone();
    let interval = Duration::from_secs(timelines.len() as u64) / APPENDS_PER_SECOND;
    let run_probes = async move {
        let client = Client::connect_without_listing(&settings).await.unwrap();
        join_all(
            timelines
                .iter()
                .map(|&id| probe_timeline(&client, id, interval, &max_millis)),
        )
        .await
    };
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build();
    std::thread::spawn(move || runtime.unwrap().block_on(run_probes));
    result
}

async fn create_tenants(client: &Client, timeline_count: usize) -> Vec<TimelineId> {
    let requests = Vec::from_iter((0..timeline_count).map(|index| TimelineRequest {
        tenant: TenantId((index / TIMELINES_PER_TENANT) as u32),
        ..TimelineRequest::new((rand::random::<u128>() >> 1).into())
    }));
    for chunk in requests.chunks(100_000) {
        client
            .get_catalog_client()
            .create_timelines(chunk)
            .await
            .unwrap();
    }
    requests.iter().map(|request| request.id).collect()
}

async fn fetch_replica_count(cluster: &TestCluster, state: &str) -> usize {
    let (name, mut count) = (format!("walbroker_log_node_{state}_replicas"), 0);
    for node in (cluster.iter_nodes()).filter(|node| matches!(node.name, NodeName::LogNode(_))) {
        count += node.fetch_metric(&name).await.unwrap() as usize;
    }
    count
}

async fn measure_usage(cluster: &TestCluster, arguments: &Arguments) -> String {
    let start_time = Instant::now();
    let output = cluster.run_command(&["usage", "--json"]).await;
    let duration = start_time.elapsed();
    let usage: serde_json::Value = serde_json::from_str(&output).unwrap();
    let rows = usage["tenants"].as_array().unwrap();
    let sum_field = |name: &str| {
        rows.iter()
            .map(|row| row[name].as_u64().unwrap() as usize)
            .sum::<usize>()
    };
    assert_eq!(
        sum_field("timeline_count"),
        arguments.timelines + arguments.busy_timelines
    );
    assert!(sum_field("appended_bytes") > arguments.written_timelines * encode_record().len());
    let awake_count = fetch_replica_count(cluster, "awake").await;
    format!(
        "usage of {} tenants in {duration:.2?}, {awake_count} replicas awake",
        rows.len()
    )
}

/// Replaces each log node and page server as a StatefulSet does.
async fn measure_rollout(
    cluster: &mut TestCluster,
    arguments: &Arguments,
    max_millis: &AtomicU64,
) -> String {
    let names = cluster.iter_nodes().map(|node| node.name);
    let (start_time, mut steps) = (Instant::now(), Vec::new());
    for name in Vec::from_iter(names.filter(|name| name.get_node_id().is_some())) {
        let earlier_millis = max_millis.swap(0, Relaxed);
        cluster.stop_node(name).await.unwrap();
        let node = cluster.get_node_mut(name);
        if matches!(name, NodeName::LogNode(_)) {
            std::fs::remove_dir_all(&node.runtime_directory).unwrap();
        }
        sleep(POD_START_DELAY).await;
        let stop_millis = max_millis.swap(0, Relaxed);
        node.start_process().unwrap();
        wait_until("the node is ready", async || {
            (fetch_text(node.metrics_address, &arguments.ready_path).await).is_ok()
        })
        .await;
        let start_millis = max_millis.fetch_max(stop_millis.max(earlier_millis), Relaxed);
        steps.push(format!("{name} {stop_millis} and {start_millis} ms"));
    }
    format!(
        "rollout in {:.1?} (stop and start of {})",
        start_time.elapsed(),
        steps.join(", ")
    )
}

#[tokio::main]
async fn main() {
    let arguments = Arguments::parse();
    let mut cluster = TestCluster::start(|settings| {
        (settings.use_tls, settings.binary) = (true, arguments.binary.clone());
        settings.page_server_count = 2;
        // They shorten only the wait for the written timelines to sleep.
        settings
            .log_node_arguments
            .push("--hibernation-delay=3s".into());
        settings
            .page_server_arguments
            .push("--checkpoint-interval=3s".into());
    })
    .await;
    let client = cluster.connect_client().await;
    let timelines = create_tenants(&client, arguments.timelines).await;
    let write_record = async |&timeline| {
        let writer = client.open_writer(timeline).await.unwrap();
        writer.append(encode_record()).await.unwrap();
    };
    let written_timelines = stream::iter(timelines.iter().take(arguments.written_timelines));
    written_timelines
        .for_each_concurrent(PARALLEL_WRITE_COUNT, write_record)
        .await;
    wait_until("every replica hibernates", async || {
        fetch_replica_count(&cluster, "hibernating").await == 3 * arguments.timelines
    })
    .await;
    let max_millis = start_probes(
        &cluster,
        create_tenants(&client, arguments.busy_timelines).await,
    );
    sleep(CALM_DURATION).await;
    for _ in 0..arguments.repeats {
        max_millis.store(0, Relaxed);
        sleep(CALM_DURATION).await;
        let calm_millis = max_millis.swap(0, Relaxed);
        let result = match arguments.operation {
            Operation::Usage => measure_usage(&cluster, &arguments).await,
            Operation::Rollout => measure_rollout(&mut cluster, &arguments, &max_millis).await,
        };
        sleep(Duration::from_secs(1)).await;
        println!(
            "{result}; worst commit {} ms, and {calm_millis} ms before",
            max_millis.load(Relaxed)
        );
    }
}
