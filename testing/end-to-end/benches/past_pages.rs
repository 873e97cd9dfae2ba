//! Reads the pages of a branch and of a past LSN, first cold and then beside those of the parent.
//!
//! Run it with `cargo bench --bench past_pages`.

#[path = "../tests/end_to_end/support.rs"]
pub mod support;

use std::ops::Range;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use clap::Parser;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use walbroker_client::{BranchRequest, ForkPoint, PageReader, TimelineWriter};
use walbroker_core::{Lsn, TimelineId};
use walbroker_harness::store_service::{StoreLatency, StoreService, StoreServiceSettings};
use walbroker_page_core::{PAGE_SIZE, Record};

use crate::support::{TIMEOUT, TestCluster, create_timelines};

const WARM_PAGE_COUNT: u32 = 64;

#[derive(Parser)]
struct Arguments {
    /// Size of the database, whose pages are written once before the fork
    #[arg(long, default_value = "1GiB")]
    size: ByteSize,
    /// Median latency of the store, an eighth of its p99. Without it, the store is a directory
    #[arg(long, value_name = "MILLISECONDS")]
    store_latency: Option<u64>,
    /// Passed by Cargo
    #[arg(long, hide = true)]
    bench: bool,
}

fn generate_page(page_number: u32, version: u64) -> [u8; PAGE_SIZE] {
    let mut page = [0; PAGE_SIZE];
    SmallRng::seed_from_u64(version << 32 | u64::from(page_number)).fill_bytes(&mut page);
    page
}

async fn write_pages(writer: &TimelineWriter, page_numbers: Range<u32>, version: u64) {
    for batch in Vec::from_iter(page_numbers).chunks(512) {
        let mut log = Vec::new();
        for &page_number in batch {
            let record = Record::Update {
                page_number,
                offset: 0,
                data: &generate_page(page_number, version),
            };
            record.encode_into(&mut log).unwrap();
        }
        writer.append(log).await.unwrap();
    }
}

/// Reads a page that must have its first version.
async fn measure_read(
    reader: &PageReader,
    (timeline, past_lsn): (TimelineId, Option<Lsn>),
    page_number: u32,
) -> Duration {
    let start_time = Instant::now();
    let page = match past_lsn {
        Some(lsn) => (reader.get_past_page(timeline, page_number, lsn, TIMEOUT)).await,
        None => (reader.get_page(timeline, page_number, Lsn(0), TIMEOUT)).await,
    };
    let duration = start_time.elapsed();
    assert!(page.unwrap().data == generate_page(page_number, 0)[..]);
    duration
}

#[tokio::main]
async fn main() {
    let arguments = Arguments::parse();
    let service = arguments.store_latency.map(|millis| {
        let [p50, p99] = [millis, 8 * millis].map(Duration::from_millis);
        let service = StoreService::start(StoreServiceSettings {
            latency: StoreLatency { p50, p99 },
            ..StoreServiceSettings::new(std::env::temp_dir())
        });
        service.unwrap()
    });
    let cluster = TestCluster::start(|settings| {
        settings.store = service.as_ref().map(|it| it.get_store_settings("cluster"));
        settings.page_server_arguments = vec!["--checkpoint-interval=1s".to_owned()];
    })
    .await;
    let client = cluster.connect_client().await;
    let parent = create_timelines(&client, 1, 16 << 20).await[0].id;
    let (writer, reader) = (
        client.open_writer(parent).await.unwrap(),
        client.create_page_reader(),
    );
    let page_count = (arguments.size.0 / PAGE_SIZE as u64) as u32;
    write_pages(&writer, 0..page_count, 0).await;
    let (branch, fork_lsn) = (TimelineId::from(1), writer.get_commit_lsn());
    let request = BranchRequest {
        consumer: None,
        ..BranchRequest::new(branch, parent, ForkPoint::End)
    };
    client.create_branch(request).await.unwrap();
    write_pages(&writer, 0..page_count / 100, 1).await;
    let end_lsn = writer.get_commit_lsn();
    reader.get_page(parent, 0, end_lsn, TIMEOUT).await.unwrap();

    for (description, page_number) in [
        ("first page that the parent still has", page_count / 2),
        ("first page that the parent has changed", 0),
        ("second such page", page_count / 200),
        ("third such page", page_count / 300),
        ("fourth such page", page_count / 400),
    ] {
        let duration = measure_read(&reader, (branch, None), page_number).await;
        println!("branch, {description}: {duration:.1?}");
    }
    let duration = measure_read(&reader, (parent, Some(Lsn(fork_lsn.0 / 4 * 3))), 1).await;
    println!("first page at an earlier LSN: {duration:.1?}");

    let targets = [(parent, None), (branch, None), (parent, Some(fork_lsn))];
    let mut durations = targets.map(|_| Vec::new());
    for index in 0..32 * WARM_PAGE_COUNT {
        let page_number = page_count / 4 + index % WARM_PAGE_COUNT;
        for (&target, durations) in targets.iter().zip(&mut durations) {
            let duration = measure_read(&reader, target, page_number).await;
            durations.extend((index >= WARM_PAGE_COUNT).then_some(duration));
        }
    }
    for (name, mut durations) in ["parent", "branch", "past"].into_iter().zip(durations) {
        durations.sort_unstable();
        let [p50, p99] = [50, 99].map(|percent| durations[durations.len() * percent / 100]);
        println!("warm reads, {name}: p50 {p50:.1?}, p99 {p99:.1?}");
    }
}
