//! Measures the catalog service: creations, a client's start, an idle fleet and a fleet's reboot.
//!
//! Run it with `cargo bench --bench catalog`. Load is offered open-loop, and every page is checked.

#[path = "../tests/end_to_end/catalog_service/fixture.rs"]
pub mod fixture;
#[path = "../tests/end_to_end/support.rs"]
pub mod support;

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until};
use walbroker_client::Client;
use walbroker_core::NodeId;
use walbroker_local_cluster::NodeName;
use walbroker_proto::Identity;

use crate::fixture::{Fixture, write_page};
use crate::support::create_timelines;

const STORE_LATENCY: Duration = Duration::from_millis(25);
const LOAD_SECONDS: u32 = 4;

fn format_percentiles(mut durations: Vec<Duration>) -> String {
    durations.sort();
    let get_percentile = |percent: usize| durations[(durations.len() - 1) * percent / 100];
    format!(
        "p50 {:.0?}, p99 {:.0?}",
        get_percentile(50),
        get_percentile(99)
    )
}

async fn measure_creations(client: &Client, rate: u32) {
    let get_version = || client.get_catalog_client().get_catalog().get_version().0;
    let (start_time, start_version) = (Instant::now(), get_version());
    let pages = client.create_page_reader();
    let tasks = (0..rate * LOAD_SECONDS).map(|index| {
        let (client, pages) = (client.clone(), pages.clone());
        let due_time = start_time + Duration::from_secs(1) * index / rate;
        tokio::spawn(async move {
            sleep_until(due_time).await;
            let timeline = create_timelines(&client, 1, 16 << 20).await[0].id;
            let creation = due_time.elapsed();
            write_page(&client, &pages, timeline).await;
            (creation, due_time.elapsed())
        })
    });
    let (creations, reads) = join_all(tasks)
        .await
        .into_iter()
        .map(Result::unwrap)
        .unzip();
    println!(
        "{rate} creations/s in {} commits and {:.1?}: created {}; first record read {}",
        get_version() - start_version,
        start_time.elapsed(),
        format_percentiles(creations),
        format_percentiles(reads),
    );
}

async fn measure_client_start(fixture: &Fixture, timeline_count: usize) {
    let administrator = fixture.cluster.connect_client().await;
    let timeline = create_timelines(&administrator, timeline_count, 16 << 20).await[0].id;
    sleep(Duration::from_secs(3)).await;
    let (addresses, mut durations) = (fixture.cluster.get_log_node_addresses(), Vec::new());
    for _ in 0..100 {
        let start_time = Instant::now();
        let client = fixture.connect_to_nodes(Identity::Admin, &addresses).await;
        client.find_timeline(timeline).await.unwrap();
        durations.push(start_time.elapsed());
    }
    let usage = fixture
        .cluster
        .get_node(NodeName::LogNode(NodeId(9)))
        .read_usage();
    println!(
        "after {timeline_count} more timelines: client start {}; a log node uses {usage:?}",
        format_percentiles(durations)
    );
}

#[tokio::main]
async fn main() {
    let mut fixture = Fixture::start(|settings| {
        (
            settings.log_node_count,
            settings.page_server_count,
            settings.rack_count,
        ) = (24, 6, 6);
    })
    .await;
    for _ in 0..3 {
        fixture.power_off_fleet();
        fixture.set_store_latency(Duration::from_millis(200));
        let start_time = Instant::now();
        fixture.power_on_fleet().await;
        println!(
            "30 rebooted nodes are ready after {:.1?}",
            start_time.elapsed()
        );
    }
    fixture.set_store_latency(STORE_LATENCY);
    let addresses = fixture.cluster.get_log_node_addresses();
    let client = fixture.connect_to_nodes(Identity::Admin, &addresses).await;
    sleep(Duration::from_secs(5)).await;
    fixture.store.take_records();
    sleep(Duration::from_secs(5)).await;
    let records = fixture.store.take_records();
    let polls = records
        .iter()
        .filter(|record| record.key.starts_with("catalog/"));
    println!(
        "the idle fleet sends {} catalog requests/s",
        polls.count() as f64 / 5.0
    );
    // The first run also opens the client's sessions.
    for rate in [20, 20, 500, 500] {
        measure_creations(&client, rate).await;
    }
    for timeline_count in [1, 100_000] {
        measure_client_start(&fixture, timeline_count).await;
    }
}
