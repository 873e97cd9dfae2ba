//! Records go all the way (committed, applied, checkpointed, uploaded, trimmed) while nodes crash.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;

use futures::StreamExt;
use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use walbroker_catalog::TimelineSpec;
use walbroker_client::{Client, PageReader, TimelineWriter};
use walbroker_core::{Lsn, SegmentIndex};
use walbroker_local_cluster::NodeName;
use walbroker_page_core::{PAGE_SIZE, Record};
use walbroker_remote_store::keys::{SEGMENTS_PREFIX, format_segment_key};

use crate::support::{TIMEOUT, TestCluster, create_timelines, wait_until};

const TIMELINE_COUNT: usize = 1000;
const SEGMENT_BYTES: usize = 16 << 20;
/// In each round, the timeline of rank N writes this many records divided by N.
const FIRST_RANK_RECORD_COUNT: usize = 2500;
const HOT_TIMELINE_COUNT: usize = 4;
const PAGE_COUNT: u32 = 16;

/// A timeline's writer, and the log and pages that its records must produce.
struct TimelineModel {
    spec: TimelineSpec,
    rank: usize,
    writer: TimelineWriter,
    random: SmallRng,
    log: Vec<u8>,
    pages: BTreeMap<u32, Vec<u8>>,
}

impl TimelineModel {
    async fn open(client: &Client, spec: TimelineSpec, rank: usize) -> Self {
        Self {
            spec,
            rank,
            writer: client.open_writer(spec.id).await.unwrap(),
            random: SmallRng::seed_from_u64(rank as u64),
            log: Vec::new(),
            pages: BTreeMap::new(),
        }
    }

    fn generate_record(&mut self) -> Vec<u8> {
        let lengths = if self.rank <= HOT_TIMELINE_COUNT {
            4000..=PAGE_SIZE
        } else {
            1..=300
        };
        let mut data = vec![0; self.random.random_range(lengths)];
        self.random.fill(&mut data[..]);
        let page_number = self.random.random_range(0..PAGE_COUNT);
        let offset = self.random.random_range(0..=PAGE_SIZE - data.len());
        let page = self
            .pages
            .entry(page_number)
            .or_insert_with(|| vec![0; PAGE_SIZE]);
        page[offset..][..data.len()].copy_from_slice(&data);
        let mut record = Vec::new();
        Record::Update {
            page_number,
            offset: offset as u16,
            data: &data,
        }
        .encode_into(&mut record)
        .unwrap();
        self.log.extend_from_slice(&record);
        record
    }

    async fn write_round(&mut self, submitted_count: &Cell<usize>) {
        for _ in 0..FIRST_RANK_RECORD_COUNT / self.rank {
            let record = self.generate_record();
            assert_eq!(
                self.writer.submit_data(record).await.unwrap(),
                self.get_end_lsn()
            );
            submitted_count.update(|count| count + usize::from(self.rank == 1));
        }
        self.writer
            .wait_for_commit(self.get_end_lsn())
            .await
            .unwrap();
    }

    fn get_end_lsn(&self) -> Lsn {
        Lsn(self.log.len() as u64)
    }

    async fn verify_content(&self, client: &Client, page_reader: &PageReader) {
        let (timeline, end_lsn) = (self.spec.id, self.get_end_lsn());
        assert_eq!(
            client.get_reader().get_commit_lsn(timeline).await.unwrap(),
            end_lsn
        );
        let log = client
            .get_reader()
            .read_range(timeline, Lsn(0)..end_lsn)
            .await
            .unwrap();
        assert!(log == self.log, "the log of timeline {timeline} differs");
        for (&page_number, expected) in &self.pages {
            let page = page_reader
                .get_page(timeline, page_number, end_lsn, TIMEOUT)
                .await
                .unwrap();
            assert!(
                page.data == expected,
                "page {page_number} of timeline {timeline} differs"
            );
        }
    }

    async fn wait_until_trimmed(&self, client: &Client) {
        let (timeline, end_lsn) = (self.spec.id, self.get_end_lsn());
        let boundary = Lsn((self.log.len() / SEGMENT_BYTES * SEGMENT_BYTES) as u64);
        for node in self.spec.membership.members {
            let description = format!(
                "node {node} has timeline {timeline} checkpointed to {end_lsn} and trimmed to {boundary}"
            );
            wait_until(&description, async || {
                let state = client.get_reader().get_replica_state(node, timeline).await;
                state.map(|state| state.progress).is_ok_and(|progress| {
                    [progress.commit_lsn, progress.page_durable_lsn] == [end_lsn; 2]
                        && [progress.uploaded_lsn, progress.start_lsn] == [boundary; 2]
                })
            })
            .await;
        }
    }
}

/// Writes one round to every timeline, and runs `fault` while records are in flight.
async fn write_through_fault(
    models: &mut [TimelineModel],
    fault: impl Future<Output = anyhow::Result<()>>,
) {
    let submitted_count = Cell::new(0);
    let load = join_all(
        models
            .iter_mut()
            .map(|model| model.write_round(&submitted_count)),
    );
    tokio::join!(load, async {
        while submitted_count.get() < FIRST_RANK_RECORD_COUNT / 2 {
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
        fault.await.unwrap();
    });
}

async fn verify_timelines(client: &Client, models: &[TimelineModel]) {
    let page_reader = client.create_page_reader();
    futures::stream::iter(models)
        .for_each_concurrent(32, |model| model.verify_content(client, &page_reader))
        .await;
}

/// Checks that the store holds exactly the complete segments, and returns their number.
async fn verify_segments(client: &Client, models: &[TimelineModel]) -> usize {
    let store = client.get_catalog_client().get_store();
    let mut expected_segments = BTreeMap::new();
    for model in models {
        for (data, index) in model.log.chunks_exact(SEGMENT_BYTES).zip(0..) {
            expected_segments.insert(format_segment_key(model.spec.id, SegmentIndex(index)), data);
        }
    }
    let mut objects = store.list_objects(SEGMENTS_PREFIX).await.unwrap();
    // A directory store has one more file for each segment.
    objects.retain(|object| {
        let segment_key = object.key.strip_suffix(".checksums-v1");
        segment_key.is_none_or(|key| !expected_segments.contains_key(key))
    });
    assert_eq!(objects.len(), expected_segments.len());
    for (key, expected) in &expected_segments {
        assert!(
            store.read_object(key).await.unwrap().unwrap() == *expected,
            "{key} differs"
        );
    }
    expected_segments.len()
}

/// Sums the allocated blocks of the data directories, including deleted files that are still open.
fn measure_disk_bytes(cluster: &TestCluster) -> usize {
    let iter_files = |directory: std::path::PathBuf| {
        let entries = walkdir::WalkDir::new(directory).into_iter().flatten();
        entries.filter_map(|entry| entry.path().metadata().ok())
    };
    let files = cluster.iter_nodes().flat_map(|node| {
        let open_files = iter_files(format!("/proc/{}/fd", node.get_pid().unwrap()).into());
        iter_files(node.data_directory.clone()).chain(open_files.filter(|file| file.nlink() == 0))
    });
    files.map(|file| file.blocks() as usize * 512).sum()
}

#[tokio::test]
async fn records_are_applied_uploaded_and_trimmed_while_nodes_crash() {
    let mut cluster = TestCluster::start(|settings| {
        settings.log_node_count = 6;
        settings.page_server_count = 2;
        settings.page_server_arguments = vec!["--checkpoint-interval=2s".into()];
    })
    .await;
    let client = cluster.connect_client().await;
    let specs = create_timelines(&client, TIMELINE_COUNT, SEGMENT_BYTES as u64).await;
    let mut models = join_all(
        specs
            .iter()
            .zip(1..)
            .map(|(&spec, rank)| TimelineModel::open(&client, spec, rank)),
    )
    .await;

    let catalog = client.get_catalog_client().get_catalog();
    let page_server = NodeName::PageServer(catalog.get_consumer_node(specs[0].consumer).unwrap());
    for name in [
        page_server,
        NodeName::LogNode(specs[0].first_uploader),
        NodeName::Broker(1),
    ] {
        write_through_fault(&mut models, async {
            cluster.get_node_mut(name).kill_process()
        })
        .await;
        write_through_fault(&mut models, cluster.start_node(name)).await;
    }
    verify_timelines(&client, &models).await;

    futures::stream::iter(&models)
        .for_each_concurrent(32, |model| model.wait_until_trimmed(&client))
        .await;
    let segment_count = verify_segments(&client, &models).await;
    assert!(
        segment_count >= 8,
        "the load filled only {segment_count} segments"
    );

    // The data is incompressible, so only reclamation can bring the disks below what was written.
    let replicated_bytes = 3 * models.iter().map(|model| model.log.len()).sum::<usize>();
    let limit_bytes = replicated_bytes - 3 * segment_count * SEGMENT_BYTES / 2;
    wait_until("half of the trimmed bytes are freed", async || {
        measure_disk_bytes(&cluster) < limit_bytes
    })
    .await;
    eprintln!(
        "{} of {replicated_bytes} bytes remain on the disks",
        measure_disk_bytes(&cluster)
    );

    // Now the pages come from checkpoints, and the trimmed bytes from segments.
    cluster.get_node_mut(page_server).kill_process().unwrap();
    cluster.start_node(page_server).await.unwrap();
    verify_timelines(&client, &models).await;
    cluster.stop_nodes().await.unwrap();
}
