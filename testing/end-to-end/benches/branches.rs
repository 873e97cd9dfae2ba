//! Reads the same log through one branch and through a chain of them, and branches parents of several sizes.
//!
//! Run it with `cargo bench --bench branches`. `scenarios/branch-rate.toml` measures creations under load.

#[path = "../tests/end_to_end/support.rs"]
pub mod support;

use std::time::{Duration, Instant};

use bytes::Bytes;
use bytesize::ByteSize;
use clap::Parser;
use futures::TryStreamExt;
use rand::Rng;
use walbroker_catalog::{ConsumerSpec, TimelineRequest};
use walbroker_client::{BranchRequest, Client, ForkPoint};
use walbroker_core::{Lsn, TimelineId};
use walbroker_harness::store_service::{StoreLatency, StoreService, StoreServiceSettings};

use crate::support::TestCluster;

const MIB: usize = 1 << 20;
const STORE_LATENCY: StoreLatency = StoreLatency {
    p50: Duration::from_millis(25),
    p99: Duration::from_millis(200),
};

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 500)]
    depth: usize,
    /// Bytes that each branch of a chain appends. The chains are built side by side
    #[arg(long, value_delimiter = ',', default_value = "1KiB,128KiB")]
    generation_sizes: Vec<ByteSize>,
    /// Sizes of the parents that are branched
    #[arg(long, value_delimiter = ',', default_value = "1MiB,1GiB")]
    parent_sizes: Vec<ByteSize>,
    /// Reads or creations for each result
    #[arg(long, default_value_t = 21)]
    repetitions: usize,
    /// Passed by Cargo
    #[arg(long, hide = true)]
    bench: bool,
}

fn generate_id() -> TimelineId {
    (rand::random::<u128>() >> 2).into()
}

fn generate_bytes(byte_count: usize) -> Bytes {
    let mut data = vec![0; byte_count];
    rand::rng().fill_bytes(&mut data);
    data.into()
}

fn format_durations(mut durations: Vec<Duration>) -> String {
    durations.sort_unstable();
    let [min, median, max] = [0, durations.len() / 2, durations.len() - 1];
    let [min, median, max] = [min, median, max].map(|index| durations[index].as_millis());
    format!("{min} / {median} / {max} ms")
}

async fn append_bytes(client: &Client, timeline: TimelineId, data: Bytes) {
    let writer = client.open_writer(timeline).await.unwrap();
    for offset in (0..data.len()).step_by(MIB) {
        let chunk = data.slice(offset..data.len().min(offset + MIB));
        writer.append(chunk).await.unwrap();
    }
}

async fn create_root(client: &Client, data: Bytes) -> TimelineId {
    let request = TimelineRequest {
        consumer: Some(ConsumerSpec::NONE),
        ..TimelineRequest::new(generate_id())
    };
    let catalog = client.get_catalog_client();
    catalog.create_timelines(&[request]).await.unwrap();
    append_bytes(client, request.id, data).await;
    request.id
}

async fn create_branch(client: &Client, parent: TimelineId) -> TimelineId {
    let request = BranchRequest::new(generate_id(), parent, ForkPoint::End);
    client.create_branch(request).await.unwrap();
    request.timeline
}

/// Returns the log, and a branch of depth 1 and one of `depth` that have inherited all of it.
async fn create_pair(client: &Client, depth: usize, step_bytes: usize) -> (Bytes, [TimelineId; 2]) {
    let root_bytes = 40 * MIB;
    let log = generate_bytes(root_bytes + (depth - 1) * step_bytes);
    let shallow = create_branch(client, create_root(client, log.clone()).await).await;
    let mut deep = create_branch(client, create_root(client, log.slice(..root_bytes)).await).await;
    for offset in (root_bytes..log.len()).step_by(step_bytes) {
        append_bytes(client, deep, log.slice(offset..offset + step_bytes)).await;
        deep = create_branch(client, deep).await;
    }
    (log, [shallow, deep])
}

async fn measure_read(
    client: &Client,
    timeline: TimelineId,
    log: &[u8],
    offset: usize,
) -> Duration {
    let (start_time, range) = (Instant::now(), Lsn(offset as u64)..Lsn(log.len() as u64));
    let chunks = client.get_reader().stream_range(timeline, range);
    let chunks: Vec<_> = chunks.try_collect().await.unwrap();
    let duration = start_time.elapsed();
    assert!(
        chunks.concat() == log[offset..],
        "{timeline} has other bytes"
    );
    duration
}

#[tokio::main]
async fn main() {
    let arguments = Arguments::parse();
    let service = StoreService::start(StoreServiceSettings {
        latency: STORE_LATENCY,
        ..StoreServiceSettings::new(std::env::temp_dir())
    });
    let service = service.unwrap();
    let cluster = TestCluster::start(|settings| {
        settings.page_server_count = 0;
        settings.store = Some(service.get_store_settings("cluster"));
    })
    .await;
    let client = &cluster.connect_client().await;
    let sizes = arguments.generation_sizes.iter();
    let pairs = sizes.map(|size| create_pair(client, arguments.depth, size.0 as usize));
    let pairs = futures::future::join_all(pairs).await;
    println!(
        "Times are the minimum / median / maximum of {}.",
        arguments.repetitions
    );
    for (size, (log, timelines)) in arguments.generation_sizes.iter().zip(pairs) {
        for offset in [0, log.len() - MIB] {
            let mut durations = [Vec::new(), Vec::new()];
            for index in (0..2 * arguments.repetitions).map(|index| index % 2) {
                durations[index].push(measure_read(client, timelines[index], &log, offset).await);
            }
            let [shallow, deep] = durations.map(format_durations);
            let (read_size, depth) = (ByteSize((log.len() - offset) as u64), arguments.depth);
            println!(
                "{size} a generation, last {read_size}: depth 1 {shallow}, depth {depth} {deep}"
            );
        }
    }
    for size in arguments.parent_sizes {
        let parent = create_root(client, generate_bytes(size.0 as usize)).await;
        let mut durations = Vec::new();
        for _ in 0..arguments.repetitions {
            append_bytes(client, parent, generate_bytes(200)).await;
            let start_time = Instant::now();
            create_branch(client, parent).await;
            durations.push(start_time.elapsed());
        }
        println!(
            "a branch of {size}, just written: {}",
            format_durations(durations)
        );
    }
}
