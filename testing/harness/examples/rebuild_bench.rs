//! Times rebuilds of log node 1, with 6,667 replicas, from an empty disk under open-loop load.
//!
//! `cargo run --release -p walbroker-harness --example rebuild_bench -- local target/release/walbroker`

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use bytesize::ByteSize;
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use walbroker_catalog::{Catalog, ConsumerSpec, TimelineRequest};
use walbroker_client::{Client, ClientSettings, TimelineWriter};
use walbroker_core::progress::NodeRole;
use walbroker_core::{NodeId, TimelineId};
use walbroker_local_cluster::{ClusterSettings, LocalCluster, NodeName};

const REPLICA_COUNT: u32 = 6667;
const LOCAL_NODE_COUNT: u32 = 24;
const REBUILT_NODE: NodeId = NodeId(1);
/// Lets compaction and the previous rebuild's last fetches end.
const SETTLE_DURATION: Duration = Duration::from_secs(5);
const BASELINE_DURATION: Duration = Duration::from_secs(5);
const PROBE_INTERVAL: Duration = Duration::from_millis(50);

/// When each append was due, and its latency from then.
type Samples = Arc<Mutex<Vec<(Instant, Duration)>>>;

#[derive(Parser)]
struct Arguments {
    /// The mean size of a replica. Sizes are uniform from 0 to twice this
    #[arg(long, default_value = "512KiB")]
    replica_size: ByteSize,
    #[arg(long, default_value_t = 3)]
    rebuild_count: u32,
    #[command(subcommand)]
    fleet: Fleet,
}

#[derive(clap::Subcommand)]
enum Fleet {
    /// Start the nodes on this machine, and wipe node 1
    Local { binary: PathBuf },
    /// Use running nodes. At each prompt, kill node 1 and start it on an empty data directory
    External(Box<ClientSettings>),
}

#[tokio::main(worker_threads = 2)]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir()?;
    let (settings, mut cluster) = match arguments.fleet {
        Fleet::External(settings) => (*settings, None),
        Fleet::Local { binary } => {
            let mut settings = ClusterSettings::new(binary, directory.path().join("cluster"));
            settings.log_node_count = LOCAL_NODE_COUNT;
            let cluster = LocalCluster::start(settings).await?;
            let settings = ClientSettings::new(cluster.get_store_settings());
            (settings, Some(cluster))
        }
    };
    let client = Client::connect(&settings).await?;
    let timelines = create_timelines(&client).await?;
    let (samples, mut loads) = (Samples::default(), JoinSet::new());
    for writer in fill_timelines(&client, &timelines, arguments.replica_size).await? {
        loads.spawn(append_periodically(writer, samples.clone()));
    }
    for _ in 0..arguments.rebuild_count {
        sleep(SETTLE_DURATION + BASELINE_DURATION).await;
        let start_time = match &mut cluster {
            Some(cluster) => wipe_local_node(cluster).await?,
            None => wait_for_wipe(&client, timelines[0]).await,
        };
        let mebibytes = wait_for_verification(&client, &timelines).await >> 20;
        let seconds = start_time.elapsed().as_secs_f64();
        let rebuild = start_time..Instant::now();
        // The appends that were due during the rebuild complete first.
        sleep(Duration::from_secs(1)).await;
        loads.try_join_next().transpose()?.transpose()?;
        println!(
            "rebuilt {mebibytes} MiB in {seconds:.1} s: {:.0} MiB/s; commits before: {}; during: {}",
            mebibytes as f64 / seconds,
            format_latency(&samples, start_time - BASELINE_DURATION..start_time),
            format_latency(&samples, rebuild),
        );
    }
    Ok(())
}

async fn wipe_local_node(cluster: &mut LocalCluster) -> anyhow::Result<Instant> {
    let (name, start_time) = (NodeName::LogNode(REBUILT_NODE), Instant::now());
    cluster.get_node_mut(name).kill_process()?;
    cluster.get_node_mut(name).wipe_disk()?;
    cluster.start_node(name).await?;
    Ok(start_time)
}

/// Returns when the node last had a verified replica of `timeline`.
async fn wait_for_wipe(client: &Client, timeline: TimelineId) -> Instant {
    println!("waiting for log node {REBUILT_NODE} to restart on an empty disk");
    let mut verified_time = Instant::now();
    while fetch_verified_bytes(client, timeline).await.is_some() {
        verified_time = Instant::now();
        sleep(PROBE_INTERVAL).await;
    }
    verified_time
}

/// Returns the total size of the replicas.
async fn wait_for_verification(client: &Client, timelines: &[TimelineId]) -> u64 {
    let probes = stream::iter(timelines).map(async |&timeline| {
        loop {
            match fetch_verified_bytes(client, timeline).await {
                Some(byte_count) => return byte_count,
                None => sleep(2 * PROBE_INTERVAL).await,
            }
        }
    });
    let sizes: Vec<_> = probes.buffer_unordered(512).collect().await;
    sizes.into_iter().sum()
}

async fn fetch_verified_bytes(client: &Client, timeline: TimelineId) -> Option<u64> {
    let reader = client.get_reader();
    let state = reader.get_replica_state(REBUILT_NODE, timeline).await;
    let progress = state.ok()?.progress;
    (progress.is_verified).then(|| progress.flush_lsn - progress.start_lsn)
}

fn format_latency(samples: &Samples, period: Range<Instant>) -> String {
    let mut latencies: Vec<_> = (samples.lock().iter())
        .filter(|(due_time, _)| period.contains(due_time))
        .map(|(_, latency)| *latency)
        .collect();
    latencies.sort_unstable();
    let [median, tail] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    format!("p50 {median:.1?}, p99 {tail:.1?}")
}

/// Returns [`REBUILT_NODE`] and random nodes of two other racks.
fn draw_members(catalog: &Catalog) -> Option<[NodeId; 3]> {
    let draw_peer = |racks: &[&String]| {
        (catalog.iter_active_nodes(NodeRole::LogNode))
            .filter(|node| !racks.contains(&&node.rack))
            .choose(&mut rand::rng())
    };
    let first = catalog.get_node(REBUILT_NODE)?;
    let second = draw_peer(&[&first.rack])?;
    let third = draw_peer(&[&first.rack, &second.rack])?;
    Some([first.id, second.id, third.id])
}

async fn create_timelines(client: &Client) -> anyhow::Result<Vec<TimelineId>> {
    let catalog = client.get_catalog_client();
    let build_request = |_| {
        Some(TimelineRequest {
            members: Some(draw_members(&catalog.get_catalog())?),
            consumer: Some(ConsumerSpec::External(NodeId(9999))),
            ..TimelineRequest::new(rand::random::<u128>().into())
        })
    };
    let requests: Option<Vec<_>> = (0..REPLICA_COUNT).map(build_request).collect();
    let requests = requests.context("the fleet needs log node 1 and two other racks")?;
    catalog.create_timelines(&requests).await?;
    Ok(requests.iter().map(|request| request.id).collect())
}

async fn fill_timelines(
    client: &Client,
    timelines: &[TimelineId],
    mean_size: ByteSize,
) -> anyhow::Result<Vec<TimelineWriter>> {
    let max_bytes = 2 * mean_size.as_u64() as usize + 1;
    let data: Bytes = rand::random_iter().take(max_bytes).collect();
    stream::iter(timelines)
        .map(async |&timeline| {
            let writer = client.open_writer(timeline).await?;
            let record = data.slice(..rand::random_range(1..=max_bytes));
            writer.append(record).await?;
            Ok(writer)
        })
        .buffer_unordered(32)
        .try_collect()
        .await
}

/// Appends once a second, until an append fails.
async fn append_periodically(writer: TimelineWriter, samples: Samples) -> anyhow::Result<()> {
    let mut due_time = Instant::now() + Duration::from_secs_f64(rand::random());
    loop {
        sleep_until(due_time).await;
        writer.append(vec![1; 200]).await?;
        samples.lock().push((due_time, due_time.elapsed()));
        due_time += Duration::from_secs(1);
    }
}
