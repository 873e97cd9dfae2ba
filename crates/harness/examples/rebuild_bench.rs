//! Times the rebuild of a log node with 6,667 replicas from an empty disk, under open-loop load.
//!
//! `cargo run --release -p walbroker-harness --example rebuild_bench -- target/release/walbroker`

use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;
use walbroker_client::{Client, ClientSettings, TimelineWriter};
use walbroker_core::NodeId;
use walbroker_core::catalog::{ConsumerSpec, TimelineRequest};
use walbroker_harness::cluster::{ClusterSettings, LocalCluster, NodeName};

const REPLICA_COUNT: u32 = 6667;
const REPLICA_BYTES: usize = 256 << 10;
const PEER_COUNT_PER_RACK: u32 = 8;
const REBUILT_NODE: NodeName = NodeName::LogNode(NodeId(1));

#[tokio::main(worker_threads = 2)]
async fn main() -> anyhow::Result<()> {
    let binary = std::env::args_os()
        .nth(1)
        .context("usage: rebuild_bench WALBROKER_BINARY")?;
    let directory = tempfile::tempdir()?;
    let mut settings = ClusterSettings::new(binary, directory.path().join("cluster"));
    (settings.log_node_count, settings.rack_count) = (3 * PEER_COUNT_PER_RACK, 3);
    let mut cluster = LocalCluster::start(settings).await?;
    let client = Client::connect(&ClientSettings::new(cluster.get_store_settings())).await?;

    let (shutdown, mut loads) = (CancellationToken::new(), JoinSet::new());
    for writer in fill_timelines(&client).await? {
        loads.spawn(append_periodically(writer, shutdown.clone()));
    }
    // Compaction of the initial data ends before the baseline starts.
    sleep(Duration::from_secs(20)).await;
    let baseline_start = Instant::now();
    sleep(Duration::from_secs(10)).await;
    let baseline = baseline_start..Instant::now();
    cluster.get_node_mut(REBUILT_NODE).kill_process()?;
    cluster.get_node_mut(REBUILT_NODE).wipe_disk()?;
    let rebuild_start = Instant::now();
    cluster.start_node(REBUILT_NODE).await?;
    let node = cluster.get_node(REBUILT_NODE);
    while node
        .fetch_metric("walbroker_log_node_retained_bytes")
        .await?
        == 0.0
        || node
            .fetch_metric("walbroker_log_node_unverified_replicas")
            .await?
            > 0.0
    {
        sleep(Duration::from_millis(50)).await;
    }
    let (rebuild, seconds) = (
        rebuild_start..Instant::now(),
        rebuild_start.elapsed().as_secs_f64(),
    );
    let mebibytes = node
        .fetch_metric("walbroker_log_node_retained_bytes")
        .await?
        / f64::from(1 << 20);
    let usage = node.read_usage().context("the rebuilt node has exited")?;
    println!(
        "rebuilt {mebibytes:.0} MiB in {seconds:.1} s: {:.0} MiB/s, CPU time {:.1?}, peak RSS {} MiB",
        mebibytes / seconds,
        usage.cpu_time,
        usage.peak_rss_bytes >> 20
    );

    shutdown.cancel();
    let samples = loads
        .join_all()
        .await
        .into_iter()
        .collect::<anyhow::Result<Vec<_>>>()?
        .concat();
    for (name, period) in [("baseline", baseline), ("rebuild", rebuild)] {
        let mut latencies: Vec<_> = samples
            .iter()
            .filter(|(due, _)| period.contains(due))
            .map(|(_, latency)| *latency)
            .collect();
        latencies.sort_unstable();
        let [median, tail] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
        println!("{name}: commit latency p50 {median:.1?}, p99 {tail:.1?}");
    }
    Ok(())
}

/// Creates timelines that all have a replica on node 1, and appends [`REPLICA_BYTES`] to each.
async fn fill_timelines(client: &Client) -> anyhow::Result<Vec<TimelineWriter>> {
    let draw_peer =
        |first_id: u32| NodeId(first_id + 3 * rand::random_range(0..PEER_COUNT_PER_RACK));
    let build_request = |_| TimelineRequest {
        members: Some([NodeId(1), draw_peer(2), draw_peer(3)]),
        consumer: Some(ConsumerSpec::External(NodeId(9999))),
        ..TimelineRequest::new(rand::random::<u128>().into())
    };
    let requests: Vec<_> = (0..REPLICA_COUNT).map(build_request).collect();
    client
        .get_catalog_client()
        .create_timelines(&requests)
        .await?;
    let data: Bytes = rand::random_iter().take(REPLICA_BYTES).collect();
    stream::iter(requests)
        .map(async |request| {
            let writer = client.open_writer(request.id).await?;
            writer.append(data.clone()).await?;
            Ok(writer)
        })
        .buffer_unordered(64)
        .try_collect()
        .await
}

/// Appends once a second. Returns when each append was due, and its latency from then.
async fn append_periodically(
    writer: TimelineWriter,
    shutdown: CancellationToken,
) -> anyhow::Result<Vec<(Instant, Duration)>> {
    let mut due = Instant::now() + Duration::from_secs_f64(rand::random());
    let mut samples = Vec::new();
    while !shutdown.is_cancelled() || due < Instant::now() {
        sleep_until(due).await;
        writer.append(vec![1; 200]).await?;
        samples.push((due, due.elapsed()));
        due += Duration::from_secs(1);
    }
    Ok(samples)
}
