//! Creates, wakes and deletes many timelines at once, and measures what that costs other timelines.
//!
//! Run it with `cargo bench --bench catalog_bursts`. Latency counts from when an append was due.

#[path = "../tests/end_to_end/catalog_service/fixture.rs"]
pub mod fixture;
#[path = "../tests/end_to_end/support.rs"]
pub mod support;

use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use clap::Parser;
use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};
use walbroker_client::{Client, ClientSettings};
use walbroker_core::TimelineId;
use walbroker_harness::store_service::RequestMethod;
use walbroker_local_cluster::NodeName;
use walbroker_page_core::Record;
use walbroker_proto::Identity;

use crate::fixture::Fixture;
use crate::support::{BINARY, TIMEOUT, create_timelines, expect_success};

const STORE_LATENCY: Duration = Duration::from_millis(25);
const APPEND_INTERVAL: Duration = Duration::from_millis(20);
const PROBED_TIMELINE_COUNT: usize = 10;
const WAKE_COUNT: usize = 20_000;
/// Covers the reports and subscriptions that follow a change.
const SETTLING_DURATION: Duration = Duration::from_secs(8);
/// Covers the eviction of a large batch, and the next release of free memory.
const RELEASE_DURATION: Duration = Duration::from_secs(20);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 9)]
    log_nodes: u32,
    #[arg(long, default_value_t = 5)]
    page_servers: u32,
    /// Timelines of the burst. With 0, only the fleet's first creation is measured
    #[arg(long, default_value_t = 200_000)]
    timelines: usize,
    /// How many of them are woken, 20,000 at a time
    #[arg(long, default_value_t = usize::MAX)]
    woken_timelines: usize,
    /// Executable of the nodes
    #[arg(long, default_value = BINARY)]
    binary: PathBuf,
    /// Passed by Cargo
    #[arg(long, hide = true)]
    bench: bool,
}

/// The worst latencies of the probed timelines since the last report.
#[derive(Default)]
struct MaxLatencies {
    commit_millis: AtomicU64,
    read_millis: AtomicU64,
}

fn encode_record(data: &[u8]) -> Vec<u8> {
    let mut record = Vec::new();
    let update = Record::Update {
        page_number: 0,
        offset: 0,
        data,
    };
    update.encode_into(&mut record).unwrap();
    record
}

async fn probe_timeline(client: &Client, timeline: TimelineId, latencies: &Arc<MaxLatencies>) {
    let (writer, pages) = (
        client.open_writer(timeline).await.unwrap(),
        client.create_page_reader(),
    );
    let mut ticks = interval(APPEND_INTERVAL);
    // The first append that a delay affects has the worst latency.
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    for number in 0_u64.. {
        let due_time = ticks.tick().await;
        let lsn = writer
            .append(encode_record(&number.to_be_bytes()))
            .await
            .unwrap();
        latencies
            .commit_millis
            .fetch_max(due_time.elapsed().as_millis() as u64, Relaxed);
        let (commit_time, pages, latencies) = (Instant::now(), pages.clone(), latencies.clone());
        tokio::spawn(async move {
            let page = pages.get_page(timeline, 0, lsn, TIMEOUT).await.unwrap();
            assert!(page.data[..8] >= number.to_be_bytes()[..]);
            latencies
                .read_millis
                .fetch_max(commit_time.elapsed().as_millis() as u64, Relaxed);
        });
    }
}

/// The probes have their own client and thread, like another user's process.
fn start_probes(addresses: Vec<String>, timelines: Vec<TimelineId>, latencies: Arc<MaxLatencies>) {
    let run_probes = async move {
        let settings = ClientSettings::from_nodes(addresses);
        let client = Client::connect_without_listing(&settings).await.unwrap();
        join_all(
            timelines
                .iter()
                .map(|&timeline| probe_timeline(&client, timeline, &latencies)),
        )
        .await
    };
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build();
    std::thread::spawn(move || runtime.unwrap().block_on(run_probes));
}

async fn create_timeline_ids(client: &Client, count: usize) -> Vec<TimelineId> {
    let specs = create_timelines(client, count, 16 << 20).await;
    specs.iter().map(|spec| spec.id).collect()
}

/// Opens each of `timelines` from a client that knows none of them, and commits one record.
async fn wake_timelines(fixture: &Fixture, timelines: &[TimelineId]) -> Duration {
    let addresses = fixture.cluster.get_log_node_addresses();
    let client = fixture.connect_to_nodes(Identity::Admin, &addresses).await;
    let start_time = Instant::now();
    let tasks = timelines.iter().map(|&timeline| {
        let client = client.clone();
        tokio::spawn(async move {
            let writer = client.open_writer(timeline).await.unwrap();
            writer.append(encode_record(b"record")).await.unwrap();
            writer
        })
    });
    let _writers = try_join_all(tasks).await.unwrap();
    let duration = start_time.elapsed();
    client.close().await;
    duration
}

struct Observer<'a> {
    fixture: &'a Fixture,
    administrator: Client,
    /// One for each log node.
    node_clients: Vec<Client>,
    latencies: Arc<MaxLatencies>,
}

impl Observer<'_> {
    async fn measure_phase<T>(&self, name: &str, phase: impl Future<Output = T>) -> T {
        let start_time = Instant::now();
        let result = phase.await;
        let duration = start_time.elapsed();
        let version = self
            .administrator
            .get_catalog_client()
            .get_catalog()
            .get_version();
        join_all(self.node_clients.iter().map(async |client| {
            let catalog = client.get_catalog_client().refresh_catalog().await;
            assert!(catalog.unwrap().get_version() >= version);
        }))
        .await;
        let spread_duration = start_time.elapsed() - duration;
        sleep(SETTLING_DURATION).await;
        let mut reads = self.fixture.store.take_records();
        reads.retain(|record| {
            record.method == RequestMethod::Get && record.key.starts_with("catalog/")
        });
        let nodes = self.fixture.cluster.iter_nodes();
        let log_nodes = nodes.filter(|node| matches!(node.name, NodeName::LogNode(_)));
        let rss_bytes = log_nodes.map(|node| node.read_usage().unwrap().rss_bytes);
        println!(
            "{name}: {duration:.1?}, on all log nodes {spread_duration:.1?} later, {} catalog GETs of {} MB, worst commit {} ms, worst page read {} ms, largest log node {} MiB",
            reads.len(),
            reads.iter().map(|record| record.byte_count).sum::<u64>() / 1_000_000,
            self.latencies.commit_millis.swap(0, Relaxed),
            self.latencies.read_millis.swap(0, Relaxed),
            rss_bytes.max().unwrap() >> 20,
        );
        result
    }
}

#[tokio::main]
async fn main() {
    let arguments = Arguments::parse();
    let fixture = Fixture::start_with_latency(STORE_LATENCY, |settings| {
        settings.binary = arguments.binary.clone();
        settings.log_node_count = arguments.log_nodes;
        settings.page_server_count = arguments.page_servers;
        settings.rack_count = if arguments.log_nodes % 6 == 0 { 6 } else { 3 };
    })
    .await;
    let (addresses, start_time) = (fixture.cluster.get_log_node_addresses(), Instant::now());
    // The command, because the way in which a client proposes a creation differs between releases.
    let mut command = Command::new(&arguments.binary);
    command.args([
        "timeline",
        "create",
        "--nodes",
        &addresses.join(","),
        "--timeout",
        "90s",
    ]);
    expect_success(command, b"").await;
    println!("the fleet's first creation: {:.1?}", start_time.elapsed());
    if arguments.timelines == 0 {
        return;
    }

    let administrator = fixture.connect_to_nodes(Identity::Admin, &addresses).await;
    let probed_timelines = create_timeline_ids(&administrator, PROBED_TIMELINE_COUNT).await;
    let connections = addresses
        .chunks(1)
        .map(|address| fixture.connect_to_nodes(Identity::Admin, address));
    let observer = Observer {
        fixture: &fixture,
        administrator: administrator.clone(),
        node_clients: join_all(connections).await,
        latencies: Arc::default(),
    };
    start_probes(addresses, probed_timelines, observer.latencies.clone());
    observer.measure_phase("start", async {}).await;
    let creation = create_timeline_ids(&administrator, arguments.timelines);
    let timelines = observer.measure_phase("creation", creation).await;
    let wakes = async {
        let mut durations = Vec::new();
        for timelines in
            timelines[..arguments.woken_timelines.min(timelines.len())].chunks(WAKE_COUNT)
        {
            durations.push(wake_timelines(&fixture, timelines).await.as_millis());
        }
        println!("each wake of {WAKE_COUNT} timelines: {durations:?} ms");
    };
    observer.measure_phase("wakes", wakes).await;
    let deletion = administrator
        .get_catalog_client()
        .delete_timelines(&timelines);
    observer.measure_phase("deletion", deletion).await.unwrap();
    observer
        .measure_phase("idle", sleep(RELEASE_DURATION))
        .await;
}
