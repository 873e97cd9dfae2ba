//! Measures a page server process: replay rate, and `get_page` with and without the cache.
//!
//! Run it with `cargo bench --bench page_server`. Every page that it reads is checked.

#[path = "../tests/end_to_end/support.rs"]
pub mod support;

use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use walbroker_client::{Client, PageReader};
use walbroker_core::{Lsn, NodeId, TimelineId};
use walbroker_harness::store_service::{StoreService, StoreServiceSettings};
use walbroker_local_cluster::{FIRST_PAGE_SERVER_ID, NodeName, ResourceUsage};
use walbroker_page_core::{PAGE_SIZE, RECORD_OVERHEAD_BYTES, Record};

use crate::support::{TIMEOUT, TestCluster, create_timelines, wait_until};

const SERVER: NodeName = NodeName::PageServer(NodeId(FIRST_PAGE_SERVER_ID));
const TIMELINE_COUNT: usize = 4000;
const PAGES_PER_TIMELINE: u32 = 16;
const RECORD_BYTES: usize = 200;
const CHECKPOINT_COUNT: u32 = 6;

struct ModelTimeline {
    id: TimelineId,
    lsn: Lsn,
    pages: Vec<[u8; PAGE_SIZE]>,
    random: SmallRng,
}

impl ModelTimeline {
    async fn append_updates(&mut self, client: &Client, record_count: usize, page_count: u32) {
        let mut log = Vec::new();
        let mut data = [0; RECORD_BYTES - RECORD_OVERHEAD_BYTES];
        for _ in 0..record_count {
            let page_number = self.random.random_range(0..page_count);
            let offset = self
                .random
                .random_range(0..=(PAGE_SIZE - data.len()) as u16);
            self.random.fill(&mut data);
            self.pages[page_number as usize][offset.into()..][..data.len()].copy_from_slice(&data);
            Record::Update {
                page_number,
                offset,
                data: &data,
            }
            .encode_into(&mut log)
            .unwrap();
        }
        let writer = client.open_writer(self.id).await.unwrap();
        self.lsn = writer.append(log).await.unwrap();
    }
}

struct Benchmark {
    cluster: TestCluster,
    client: Client,
    reader: PageReader,
    timelines: Vec<ModelTimeline>,
}

impl Benchmark {
    async fn start(store: &StoreService) -> Self {
        let cluster = TestCluster::start(|settings| {
            settings.store = Some(store.get_store_settings("cluster"))
        })
        .await;
        let client = cluster.connect_client().await;
        let specs = create_timelines(&client, TIMELINE_COUNT, 16 << 20).await;
        let timelines = specs.iter().zip(0..).map(|(spec, seed)| ModelTimeline {
            id: spec.id,
            lsn: spec.start_lsn,
            pages: vec![[0; PAGE_SIZE]; PAGES_PER_TIMELINE as usize],
            random: SmallRng::seed_from_u64(seed),
        });
        let reader = client.create_page_reader();
        Self {
            cluster,
            client,
            reader,
            timelines: timelines.collect(),
        }
    }

    fn read_usage(&self) -> ResourceUsage {
        self.cluster.get_node(SERVER).read_usage().unwrap()
    }

    async fn fetch_metric(&self, name: &str) -> f64 {
        let name = format!("walbroker_page_server_{name}_total");
        self.cluster
            .get_node(SERVER)
            .fetch_metric(&name)
            .await
            .unwrap()
    }

    async fn wait_for_compactions(&self) {
        wait_until("no compaction runs", async || {
            let compaction_count = self.fetch_metric("compactions").await;
            tokio::time::sleep(Duration::from_secs(2)).await;
            self.fetch_metric("compactions").await == compaction_count
        })
        .await;
        println!(
            "{} compactions: CPU {:.2?}",
            self.fetch_metric("compactions").await,
            self.read_usage().cpu_time
        );
    }

    /// Appends while the server is stopped, and times its start and replay.
    async fn measure_replay(&mut self, records_per_timeline: usize) {
        self.cluster.stop_node(SERVER).await.unwrap();
        stream::iter(&mut self.timelines)
            .for_each_concurrent(256, |timeline| {
                timeline.append_updates(&self.client, records_per_timeline, PAGES_PER_TIMELINE)
            })
            .await;
        let record_count = (records_per_timeline * TIMELINE_COUNT) as f64;
        let start_time = Instant::now();
        self.cluster.start_node(SERVER).await.unwrap();
        wait_until("the log is applied", async || {
            self.fetch_metric("applied_records").await == record_count
        })
        .await;
        let usage = self.read_usage();
        println!(
            "start and replay of {record_count} records: {:.2?}, {:.0} records per CPU second, peak RSS {} MiB",
            start_time.elapsed(),
            record_count / usage.cpu_time.as_secs_f64(),
            usage.peak_rss_bytes >> 20,
        );
    }

    async fn measure_reads(&self, name: &str, pages: &[(usize, u32)], concurrency: usize) {
        let read_page = async |&(index, page_number): &(usize, u32)| {
            let (timeline, start_time) = (&self.timelines[index], Instant::now());
            let page = self
                .reader
                .get_page(timeline.id, page_number, timeline.lsn, TIMEOUT)
                .await;
            assert!(page.unwrap().data[..] == timeline.pages[page_number as usize]);
            start_time.elapsed()
        };
        let start_miss_count = self.fetch_metric("cache_misses").await;
        let (start_time, start_cpu_time) = (Instant::now(), self.read_usage().cpu_time);
        let mut latencies: Vec<Duration> = stream::iter(pages)
            .map(read_page)
            .buffer_unordered(concurrency)
            .collect()
            .await;
        let rate = pages.len() as f64 / start_time.elapsed().as_secs_f64();
        latencies.sort_unstable();
        println!(
            "{name}, {concurrency} in flight: p50 {:.0?}, p99 {:.0?}, {rate:.0} reads/s, per read {:.1} GETs and {:.0?} of server CPU",
            latencies[pages.len() / 2],
            latencies[pages.len() * 99 / 100],
            (self.fetch_metric("cache_misses").await - start_miss_count) / pages.len() as f64,
            (self.read_usage().cpu_time - start_cpu_time) / pages.len() as u32,
        );
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let store = StoreService::start(StoreServiceSettings::new(std::env::temp_dir())).unwrap();
    let mut benchmark = Benchmark::start(&store).await;
    // Each stop checkpoints. The sizes shrink, so that compaction leaves the runs separate.
    for index in 0..CHECKPOINT_COUNT {
        benchmark.measure_replay(729 / 3usize.pow(index)).await;
    }
    benchmark.measure_replay(0).await;
    benchmark.wait_for_compactions().await;

    let list_pages = |index| (0..PAGES_PER_TIMELINE).map(move |page_number| (index, page_number));
    let mut pages: Vec<_> = (0..TIMELINE_COUNT).flat_map(list_pages).collect();
    pages.shuffle(&mut SmallRng::seed_from_u64(1));
    benchmark
        .measure_reads("empty cache", &pages[..200], 1)
        .await;
    for concurrency in [1, 64] {
        benchmark
            .measure_reads(
                "cached",
                &pages[..200].repeat(50 + 10 * concurrency),
                concurrency,
            )
            .await;
    }
    benchmark.measure_reads("all pages once", &pages, 64).await;
    benchmark.timelines[0]
        .append_updates(&benchmark.client, 40_000, 1)
        .await;
    benchmark
        .measure_reads("page with 40,000 recent updates", &[(0, 0); 10_000], 1)
        .await;
}
