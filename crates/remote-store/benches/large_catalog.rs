//! Measures what a large catalog costs one node: its start from the store and from its cache, its
//! memory, lookups, scans, changes, and the snapshots under churn.
//!
//! Run it with `cargo bench -p walbroker-remote-store --bench large_catalog [-- TIMELINE_COUNT]`.
//! The default of 20 million needs 3 GB of memory and 3 GB in `TMPDIR`.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;

use walbroker_catalog::{Catalog, Change, NodeRegistration, TimelineRequest};
use walbroker_core::progress::NodeRole;
use walbroker_core::{NodeId, ShardId, TenantId, TimelineId};
use walbroker_remote_store::{
    CatalogClient, CatalogScope, RemoteStore, StoreError, StoreSettings, initialize_cluster,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

const LOG_NODE_COUNT: u32 = 90;
const PAGE_SERVER_COUNT: u32 = 45;
const TENANT_COUNT: u64 = 1_000_000;
const CREATION_BATCH_COUNT: u64 = 500_000;
/// Ten versions a second then have 500 creations and 500 deletions.
const CHURN_BATCH_COUNT: u64 = 50;
const CHURN_VERSION_COUNT: u64 = 4096;

/// Returns the id of one of `count` initial timelines. They ascend, which makes their creation faster.
fn generate_initial_id(index: u64, count: u64) -> TimelineId {
    TimelineId {
        high: u64::MAX / count * index,
        low: xxh3_64(&index.to_le_bytes()),
    }
}

/// Returns one of `count` initial timelines at random.
fn draw_initial_id(seed: u64, count: u64) -> TimelineId {
    generate_initial_id(xxh3_64(&seed.to_be_bytes()) % count, count)
}

fn generate_random_id(seed: u64) -> TimelineId {
    xxh3_128(&seed.to_le_bytes()).into()
}

fn build_requests(ids: impl Iterator<Item = TimelineId>) -> Vec<TimelineRequest> {
    let build_request = |id: TimelineId| TimelineRequest {
        tenant: TenantId((id.low % TENANT_COUNT) as u32),
        ..TimelineRequest::new(id)
    };
    ids.map(build_request).collect()
}

fn read_memory_mib(field: &str) -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").expect("Linux has this file");
    let line = status.lines().find(|line| line.starts_with(field));
    let kibibytes = line.and_then(|line| line.split_whitespace().nth(1)?.parse::<u64>().ok());
    kibibytes.expect("the field is a number") >> 10
}

fn open_store(directory: &Path) -> Result<RemoteStore, StoreError> {
    RemoteStore::open(&StoreSettings::from_directory(directory.join("store")))
}

async fn open_catalog(directory: &Path, has_cache: bool) -> Result<CatalogClient, StoreError> {
    let cache_directory = has_cache.then(|| directory.join("cache"));
    CatalogClient::open(open_store(directory)?, CatalogScope::All, cache_directory).await
}

/// Runs in a process of its own, so that the memory is that of the start.
async fn measure_start(name: &str, directory: &Path) -> Result<(), StoreError> {
    let start_time = Instant::now();
    let client = open_catalog(directory, name != "store").await?;
    println!(
        "start ({name}): {} timelines in {:.2?}, {} MiB, peak {} MiB",
        client.get_catalog().get_timeline_count(),
        start_time.elapsed(),
        read_memory_mib("VmRSS"),
        read_memory_mib("VmHWM"),
    );
    Ok(())
}

fn run_start(name: &str, directory: &Path) {
    let mut command = Command::new(std::env::current_exe().expect("the program exists"));
    let status = command.args(["start", name]).arg(directory).status();
    assert!(status.is_ok_and(|status| status.success()));
}

fn measure_operation<T>(name: &str, count: u32, mut operation: impl FnMut(u64) -> T) {
    let start_time = Instant::now();
    for index in 0..count {
        black_box(operation(index.into()));
    }
    println!("{name}: {:.2?}", start_time.elapsed() / count);
}

fn measure_operations(catalog: &Catalog) {
    let count = catalog.get_timeline_count() as u64;
    measure_operation("lookup", 1_000_000, |index| {
        (catalog.get_timeline(draw_initial_id(index, count))).expect("the timeline exists")
    });
    measure_operation("scan for a node", 3, |_| {
        catalog.iter_node_timelines(NodeId(1)).count()
    });
    measure_operation("scan for a shard", 3, |_| {
        catalog.iter_shard_timelines(ShardId(1)).count()
    });
    let specs = catalog.place_timelines(&build_requests((0..500).map(generate_random_id)));
    let changes = specs.into_iter().flatten().map(Change::CreateTimeline);
    let batches = [catalog.plan_batch(changes).expect("the ids are new")];
    let mut next = catalog.clone();
    measure_operation("application of 500 creations", 100, |_| {
        next = catalog.clone();
        next.apply_batches(&batches).expect("the batch follows");
    });
    measure_operation("difference of 500 creations", 100, |_| {
        next.compute_batch(catalog)
    });
}

/// Adds the snapshot objects in `directory` to `sizes`.
fn record_snapshots(directory: &Path, sizes: &mut BTreeMap<PathBuf, u64>) {
    for name in ["snapshots-v2", "snapshot-parts"] {
        let entries = std::fs::read_dir(directory.join("store/catalog").join(name));
        for entry in entries.into_iter().flatten().flatten() {
            sizes.insert(
                entry.path(),
                entry.metadata().map_or(0, |metadata| metadata.len()),
            );
        }
    }
}

async fn run_benchmark(timeline_count: u64, directory: &Path) -> Result<(), StoreError> {
    initialize_cluster(&open_store(directory)?).await?;
    let client = open_catalog(directory, false).await?;
    let register_node = |id| {
        Change::RegisterNode(NodeRegistration {
            id: NodeId(id),
            role: if id <= LOG_NODE_COUNT {
                NodeRole::LogNode
            } else {
                NodeRole::PageServer
            },
            rack: format!("zone-{}", id % 3),
            address: format!("127.0.0.1:{id}"),
        })
    };
    let registrations = (1..=LOG_NODE_COUNT + PAGE_SERVER_COUNT).map(register_node);
    client
        .commit_unconditionally(registrations.collect())
        .await?;
    for first in (0..timeline_count).step_by(CREATION_BATCH_COUNT as usize) {
        let indexes = first..timeline_count.min(first + CREATION_BATCH_COUNT);
        let ids = indexes.map(|index| generate_initial_id(index, timeline_count));
        client.create_timelines(&build_requests(ids)).await?;
    }
    measure_operations(&client.get_catalog());
    for name in ["store", "first", "warm", "warm", "warm"] {
        run_start(name, directory);
    }

    let follower = open_catalog(directory, true).await?;
    let mut sizes = BTreeMap::new();
    record_snapshots(directory, &mut sizes);
    let initial_sizes = sizes.clone();
    for round in 0..CHURN_VERSION_COUNT / 2 {
        let (first, count) = (2 * round * CHURN_BATCH_COUNT, 2 * CHURN_BATCH_COUNT);
        let requests = build_requests((first..first + count).map(generate_random_id));
        client.create_timelines(&requests).await?;
        let catalog = client.get_catalog();
        let ids = (first..first + count).map(|seed| draw_initial_id(seed, timeline_count));
        let deletions = Vec::from_iter(ids.filter(|&id| catalog.get_timeline(id).is_some()));
        client.delete_timelines(&deletions).await?;
        follower.refresh_catalog().await?;
        record_snapshots(directory, &mut sizes);
    }
    sizes.retain(|path, _| !initial_sizes.contains_key(path));
    let (bases, others): (Vec<_>, Vec<_>) = sizes.into_iter().partition(|(path, _)| {
        let text = path.to_string_lossy();
        text.contains("snapshot-parts") && !text.ends_with("pack")
    });
    for (name, objects) in [("new bases", bases), ("other snapshot objects", others)] {
        let kibibytes = objects.iter().map(|(_, size)| size).sum::<u64>() >> 10;
        println!("{name} in {CHURN_VERSION_COUNT} versions of churn: {kibibytes} KiB");
    }
    drop(follower);
    for name in ["store", "warm"] {
        run_start(name, directory);
    }
    Ok(())
}

#[tokio::main]
async fn main() -> Result<(), StoreError> {
    let arguments = Vec::from_iter(std::env::args().skip(1).filter(|text| text != "--bench"));
    if let [_, name, directory] = &arguments[..] {
        return measure_start(name, Path::new(directory)).await;
    }
    let count = arguments
        .first()
        .map(|text| text.parse().expect("TIMELINE_COUNT is a number"));
    let directory = tempfile::tempdir().expect("TMPDIR is writable");
    run_benchmark(count.unwrap_or(20_000_000), directory.path()).await
}
