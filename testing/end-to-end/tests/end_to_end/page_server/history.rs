//! Pages of branches and of past LSNs.

use futures::StreamExt;
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use tonic::Code;
use walbroker_catalog::{CatalogError, ConsumerSpec, RetentionPolicy, RetentionScope};
use walbroker_client::{BranchRequest, Client, ClientError, ForkPoint, PageReadError};
use walbroker_core::{Lsn, SegmentIndex, TimelineId};
use walbroker_harness::store_service::{FaultRule, StoreFault};
use walbroker_local_cluster::NodeName;
use walbroker_page_core::{PAGE_SIZE, PageHistory, Record, RecordDecoder};
use walbroker_remote_store::keys::{CHECKPOINTS_PREFIX, format_segment_key, format_segment_prefix};

use super::fixture::{FIRST_SERVER, Fixture, create_checkpoint_fault, encode_record};
use super::hibernation::wait_until_asleep;
use crate::support::{
    TIMEOUT, TestCluster, collect_output, create_timelines, expect_failure, wait_for_status_text,
    wait_until,
};

/// One more than are written.
const READ_PAGE_COUNT: u32 = 5;
pub(super) const SEGMENT_BYTES: u64 = 16 << 10;

/// A timeline with its whole log, the inherited and the expired bytes included.
#[derive(Clone)]
pub(super) struct Log {
    pub(super) id: TimelineId,
    bytes: Vec<u8>,
}

/// Each fills little of its page, so every one shows in the result.
fn generate_updates(seed: u64, count: usize) -> Vec<u8> {
    let mut random = SmallRng::seed_from_u64(seed);
    let generate_update = |_| {
        let mut data = [0; 40];
        random.fill_bytes(&mut data);
        let update = Record::Update {
            page_number: random.random_range(0..READ_PAGE_COUNT - 1),
            offset: random.random_range(0..8000),
            data: &data,
        };
        [update, Record::Filler { data: &[0; 2000] }].map(encode_record)
    };
    (0..count).flat_map(generate_update).flatten().collect()
}

impl Log {
    pub(super) async fn create(client: &Client, segment_bytes: u64) -> Self {
        Self {
            id: create_timelines(client, 1, segment_bytes).await[0].id,
            bytes: Vec::new(),
        }
    }

    pub(super) fn get_end_lsn(&self) -> Lsn {
        Lsn(self.bytes.len() as u64)
    }

    async fn append_bytes(&mut self, client: &Client, bytes: &[u8]) {
        let writer = client.open_writer(self.id).await.unwrap();
        for chunk in bytes.chunks(1 << 20) {
            writer.append(chunk.to_vec()).await.unwrap();
        }
        self.bytes.extend(bytes);
    }

    pub(super) async fn append_updates(&mut self, client: &Client, count: usize) {
        let updates = generate_updates(self.bytes.len() as u64 ^ self.id.low, count);
        self.append_bytes(client, &updates).await;
    }

    /// Appends the rest of the record that the fork from `parent` has split.
    pub(super) async fn complete_record(&mut self, client: &Client, parent: &Self) {
        let (start, unit_bytes) = (self.bytes.len(), generate_updates(0, 1).len());
        let end = start.next_multiple_of(unit_bytes);
        self.append_bytes(client, &parent.bytes[start..end]).await;
    }

    pub(super) async fn verify_bytes(&self, client: &Client, start_lsn: Lsn) {
        let reader = client.get_reader();
        let end_lsn = reader.get_commit_lsn(self.id).await.unwrap();
        let bytes = reader.read_range(self.id, start_lsn..end_lsn).await;
        assert!(bytes.unwrap() == self.bytes[start_lsn.0 as usize..]);
    }

    async fn try_branch(&self, client: &Client, lsn: Lsn) -> Result<Self, ClientError> {
        let id = TimelineId::from(rand::random::<u128>());
        let request = BranchRequest {
            consumer: None,
            ..BranchRequest::new(id, self.id, ForkPoint::Lsn(lsn))
        };
        client.create_branch(request).await?;
        let bytes = self.bytes[..lsn.0 as usize].to_vec();
        Ok(Self { id, bytes })
    }

    pub(super) async fn create_branch(&self, client: &Client, lsn: Lsn) -> Self {
        self.try_branch(client, lsn).await.unwrap()
    }

    pub(super) fn build_pages(&self, lsn: Lsn) -> Vec<Vec<u8>> {
        let mut pages = vec![vec![0; PAGE_SIZE]; READ_PAGE_COUNT as usize];
        RecordDecoder::default().decode_chunk(&self.bytes[..lsn.0 as usize], |record, _| {
            if let Record::Update {
                page_number,
                offset,
                data,
            } = record
            {
                pages[page_number as usize][offset.into()..][..data.len()].copy_from_slice(data);
            }
        });
        pages
    }

    pub(super) async fn verify_pages(&self, client: &Client) {
        let (reader, lsn) = (client.create_page_reader(), self.get_end_lsn());
        for (expected, number) in self.build_pages(lsn).iter().zip(0..) {
            let page = reader
                .get_page(self.id, number, lsn, TIMEOUT)
                .await
                .unwrap();
            assert!(page.lsn == lsn && page.data == expected, "page {number}");
        }
    }

    pub(super) async fn verify_past_pages(&self, client: &Client, lsn: Lsn) {
        let reader = client.create_page_reader();
        for (expected, number) in self.build_pages(lsn).iter().zip(0..) {
            let page = reader.get_past_page(self.id, number, lsn, TIMEOUT);
            let page = page.await.unwrap();
            assert!(
                page.lsn == lsn && page.data == expected,
                "page {number} at {lsn}"
            );
        }
    }

    async fn expect_refusal(&self, client: &Client, lsn: Lsn, code: Code, text: &str) {
        let reader = client.create_page_reader();
        wait_until("the read is refused", async || {
            let result = reader.get_past_page(self.id, 0, lsn, TIMEOUT).await;
            matches!(result, Err(PageReadError::Refused { status, .. })
                if status.code() == code && status.message().contains(text))
        })
        .await;
    }

    pub(super) async fn expire_log(&self, client: &Client, lsn: Lsn) {
        wait_until("the log has expired", async || {
            let result = client.expire_log(self.id, lsn).await;
            result.is_ok_and(|result| result.archive_start_lsn == lsn)
        })
        .await;
    }

    pub(super) async fn get_history_prefix(&self, client: &Client) -> String {
        let ConsumerSpec::Shard(shard) = client.find_timeline(self.id).await.unwrap().consumer
        else {
            panic!("timeline {} has no page server", self.id);
        };
        format!("{CHECKPOINTS_PREFIX}{shard}/history/{}/", self.id)
    }
}

pub(super) async fn delete_timeline(client: &Client, log: &Log) {
    let catalog = client.get_catalog_client();
    catalog.delete_timelines(&[log.id]).await.unwrap();
}

#[tokio::test]
async fn branches_inherit_pages_at_any_depth_and_outlast_their_ancestors_and_a_crash() {
    let mut fixture = Fixture::start(|_| {}).await;
    let client = &fixture.client.clone();
    let mut logs = vec![Log::create(client, SEGMENT_BYTES).await];
    for depth in 0..12 {
        let parent = logs.last_mut().unwrap();
        parent.append_updates(client, 6).await;
        let lsn = Lsn(parent.get_end_lsn().0 - depth % 3 * 3000);
        let branch = parent.create_branch(client, lsn).await;
        if depth % 2 == 1 {
            parent.append_updates(client, 3).await;
        }
        branch.verify_pages(client).await;
        logs.push(branch);
    }
    for log in &logs {
        log.verify_pages(client).await;
    }
    let last = logs.pop().unwrap();
    for log in &logs {
        delete_timeline(client, log).await;
    }
    fixture.crash_first_server().await;
    last.verify_pages(client).await;
    for lsn in (0..last.get_end_lsn().0).step_by(9973) {
        last.verify_past_pages(client, Lsn(lsn)).await;
    }
}

#[tokio::test]
async fn record_that_a_fork_splits_counts_once_the_branch_completes_it() {
    let mut fixture = Fixture::start(|_| {}).await;
    let client = &fixture.client.clone();
    let mut parent = Log::create(client, SEGMENT_BYTES).await;
    parent.append_updates(client, 8).await;
    let record = encode_record(Record::Update {
        page_number: 0,
        offset: 0,
        data: &[7; PAGE_SIZE],
    });
    let lsn = parent.get_end_lsn() + 10;
    parent.append_bytes(client, &record).await;
    let mut completing = parent.create_branch(client, lsn).await;
    let mut abandoning = parent.create_branch(client, lsn).await;
    for part in record[10..].chunks(5000) {
        completing.verify_pages(client).await;
        completing.append_bytes(client, part).await;
    }
    assert_eq!(completing.build_pages(completing.get_end_lsn())[0][0], 7);
    for branch in [&mut completing, &mut abandoning] {
        branch.verify_pages(client).await;
        branch.append_updates(client, 8).await;
        branch.verify_pages(client).await;
    }
    fixture.crash_first_server().await;
    completing.verify_pages(client).await;
    abandoning.verify_pages(client).await;
}

/// The delta of such a page is larger than an image of it.
#[tokio::test]
async fn scattered_updates_of_a_branch_keep_the_inherited_bytes_between_them() {
    let mut fixture = Fixture::start(|_| {}).await;
    let client = &fixture.client.clone();
    let mut parent = Log::create(client, SEGMENT_BYTES).await;
    let encode_update = |offset, data: &[u8]| {
        encode_record(Record::Update {
            page_number: 0,
            offset,
            data,
        })
    };
    (parent.append_bytes(client, &encode_update(0, &[1; PAGE_SIZE]))).await;
    let mut branch = parent.create_branch(client, parent.get_end_lsn()).await;
    let updates = (0..4096).flat_map(|index| encode_update(2 * index, &[2]));
    branch.append_bytes(client, &Vec::from_iter(updates)).await;
    branch.expire_log(client, Lsn(SEGMENT_BYTES)).await;
    branch.verify_pages(client).await;
    fixture.crash_first_server().await;
    branch.verify_pages(client).await;
}

#[tokio::test]
async fn snapshots_replace_expired_log_and_go_with_their_last_reader() {
    let mut fixture = Fixture::start(|_| {}).await;
    let client = &fixture.client.clone();
    let mut parent = Log::create(client, SEGMENT_BYTES).await;
    parent.append_updates(client, 60).await;
    let first_lsn = Lsn(3 * SEGMENT_BYTES);
    let fault = fixture.store.add_fault(FaultRule {
        key_prefix: parent.get_history_prefix(client).await,
        ..create_checkpoint_fault(StoreFault::Refusal)
    });
    let arguments = ["timeline", "expire", "--timeout=2s", "--before-lsn=16384"];
    let id = parent.id.to_string();
    wait_until("the expiry waits for its snapshot", async || {
        let command = fixture
            .cluster
            .build_command(&[&arguments[..], &[&id]].concat());
        let output = collect_output(command, &[]).await;
        String::from_utf8_lossy(&output.stderr).contains("are not stored")
    })
    .await;
    assert_eq!(
        client.get_archive_start_lsn(parent.id).await.unwrap(),
        Lsn(0)
    );
    fixture.store.remove_fault(fault);
    parent.expire_log(client, Lsn(SEGMENT_BYTES)).await;
    parent.expire_log(client, first_lsn).await;
    let text = format!("the first LSN with readable pages is {first_lsn}");
    (parent.expect_refusal(client, Lsn(first_lsn.0 - 1), Code::OutOfRange, &text)).await;
    let result = parent.try_branch(client, first_lsn).await;
    assert!(matches!(result,
        Err(ClientError::Catalog(CatalogError::ForkBeforeStart { start_lsn, .. })) if start_lsn == first_lsn + 1));

    let mut branch = parent.create_branch(client, first_lsn + 20_000).await;
    let (segment_prefix, history_prefix) = (
        format_segment_prefix(parent.id),
        parent.get_history_prefix(client).await,
    );
    delete_timeline(client, &parent).await;
    fixture.crash_first_server().await;
    let has_keys = |fixture: &Fixture, prefix: &str| !fixture.store.list_objects(prefix).is_empty();
    wait_until("the older snapshot is deleted", async || {
        !has_keys(&fixture, &format!("{history_prefix}all-{SEGMENT_BYTES}"))
    })
    .await;
    branch.verify_pages(client).await;
    for lsn in [first_lsn, first_lsn + 1, first_lsn + 9000] {
        branch.verify_past_pages(client, lsn).await;
    }

    branch.append_updates(client, 40).await;
    let first_lsn = Lsn(6 * SEGMENT_BYTES);
    branch.expire_log(client, first_lsn).await;
    fixture.crash_first_server().await;
    wait_until("the parent has no object", async || {
        !has_keys(&fixture, &segment_prefix) && !has_keys(&fixture, &history_prefix)
    })
    .await;
    branch.verify_pages(client).await;
    branch.verify_past_pages(client, first_lsn + 5000).await;
}

#[tokio::test]
async fn policy_keeps_the_pages_of_every_retained_lsn() {
    let mut fixture = Fixture::start(|_| {}).await;
    let client = &fixture.client.clone();
    let mut log = Log::create(client, SEGMENT_BYTES).await;
    log.append_updates(client, 36).await;
    let policy = Some(RetentionPolicy {
        max_age_seconds: Some(1),
    });
    let scope = RetentionScope::Timeline(log.id);
    client.set_retention_policy(scope, policy).await.unwrap();
    let first_lsn = Lsn(3 * SEGMENT_BYTES);
    wait_until("all but the last segment have expired", async || {
        client.get_catalog_client().refresh_catalog().await.unwrap();
        client.get_archive_start_lsn(log.id).await.unwrap() == first_lsn
    })
    .await;
    fixture.crash_first_server().await;
    log.verify_past_pages(client, first_lsn).await;
    log.verify_past_pages(client, first_lsn + 10_000).await;
}

#[tokio::test]
async fn follower_serves_sleeping_branches_and_past_pages_without_the_owner() {
    let mut fixture = Fixture::start(|settings| {
        settings.page_server_count = 2;
        settings.log_node_arguments = vec!["--hibernation-delay=1s".to_owned()];
    })
    .await;
    let client = &fixture.client.clone();
    let mut parent = Log::create(client, SEGMENT_BYTES).await;
    parent.append_updates(client, 30).await;
    parent.expire_log(client, Lsn(SEGMENT_BYTES)).await;
    let mut branch = parent.create_branch(client, Lsn(40_000)).await;
    branch.append_updates(client, 5).await;
    wait_until_asleep(&fixture.cluster).await;
    let catalog = fixture.fetch_catalog().await;
    let owner = catalog.get_consumer_node(catalog.get_timeline(branch.id).unwrap().consumer);
    let owner = NodeName::PageServer(owner.unwrap());
    fixture.cluster.get_node_mut(owner).kill_process().unwrap();
    branch.verify_pages(client).await;
    parent.verify_past_pages(client, Lsn(30_000)).await;
    branch.verify_past_pages(client, Lsn(45_000)).await;
    branch.append_updates(client, 30).await;
    branch.expire_log(client, Lsn(4 * SEGMENT_BYTES)).await;
    branch.verify_pages(client).await;
}

/// Returns a cluster, a log whose first segment has expired, and the directory of its snapshot.
async fn start_with_snapshot() -> (TestCluster, Log, std::path::PathBuf) {
    let cluster = TestCluster::start(|settings| {
        settings.store = None;
        settings.page_server_arguments = vec!["--checkpoint-interval=200ms".to_owned()];
    })
    .await;
    let client = &cluster.connect_client().await;
    let mut log = Log::create(client, SEGMENT_BYTES).await;
    log.append_updates(client, 30).await;
    log.expire_log(client, Lsn(SEGMENT_BYTES)).await;
    let store = std::path::PathBuf::from(cluster.get_store_settings().store.unwrap());
    let directory = store.join(log.get_history_prefix(client).await);
    (cluster, log, directory)
}

#[tokio::test]
async fn lost_snapshot_that_nothing_reads_is_a_finding_until_it_returns() {
    let (cluster, _, directory) = start_with_snapshot().await;
    let copy = cluster.get_directory().join("snapshot");
    std::fs::rename(&directory, &copy).unwrap();
    wait_for_status_text(&cluster, "the page snapshot of timeline", true).await;
    std::fs::rename(copy, directory).unwrap();
    wait_for_status_text(&cluster, "health: ok", true).await;
}

#[tokio::test]
async fn store_verify_names_each_timeline_that_needs_a_lost_or_damaged_snapshot() {
    let (cluster, parent, directory) = start_with_snapshot().await;
    let client = &cluster.connect_client().await;
    let branch = parent.create_branch(client, Lsn(40_000)).await;
    let expect_problems = async |readers: &[&Log]| {
        let output = collect_output(cluster.build_command(&["store", "verify"]), &[]).await;
        let report = String::from_utf8_lossy(&output.stdout);
        assert_eq!(output.status.success(), readers.is_empty(), "{report}");
        assert_eq!(
            report.contains("1 page snapshot"),
            readers.is_empty(),
            "{report}"
        );
        assert_eq!(
            report.matches("past pages of").count(),
            readers.len(),
            "{report}"
        );
        for reader in readers {
            let expected = format!("past pages of timeline {}: the page snapshot at", reader.id);
            assert!(report.contains(&expected), "{report}");
        }
    };
    expect_problems(&[]).await;

    let name = format!("all-{SEGMENT_BYTES}");
    let part_path = (std::fs::read_dir(&directory).unwrap().map(Result::unwrap))
        .find(|entry| (entry.file_name().to_string_lossy()).starts_with(&format!("{name}-")))
        .unwrap()
        .path();
    let content = std::fs::read(&part_path).unwrap();
    let mut damaged_content = content.clone();
    // It is in the first block of pages, which loading the index does not read.
    damaged_content[40] ^= 1;
    std::fs::write(&part_path, damaged_content).unwrap();
    expect_problems(&[&parent, &branch]).await;
    std::fs::write(&part_path, content).unwrap();

    delete_timeline(client, &parent).await;
    expect_problems(&[]).await;
    std::fs::remove_file(directory.join(name)).unwrap();
    expect_problems(&[&branch]).await;
}

#[tokio::test]
async fn lost_layer_is_rebuilt_and_lost_snapshot_is_an_error() {
    let mut cluster = TestCluster::start(|settings| {
        settings.store = None;
        settings.page_server_arguments = vec!["--checkpoint-interval=200ms".to_owned()];
    })
    .await;
    let client = &cluster.connect_client().await;
    let mut log = Log::create(client, 4 << 20).await;
    let filler = encode_record(Record::Filler { data: &[0; 8000] }).repeat(500);
    for _ in 0..10 {
        log.append_bytes(client, &filler).await;
        log.append_updates(client, 12).await;
    }
    let lsn = Lsn(2 * PageHistory::LAYER_BYTES + 5000);
    log.verify_past_pages(client, lsn).await;
    let store = std::path::PathBuf::from(cluster.get_store_settings().store.unwrap());
    let directory = store.join(log.get_history_prefix(client).await);
    let name = format!("0-{}", PageHistory::LAYER_BYTES);
    let remove_parts = async |cluster: &mut TestCluster, name: &str| {
        wait_until("the layer is stored", async || {
            directory.join(name).exists()
        })
        .await;
        cluster.get_node_mut(FIRST_SERVER).kill_process().unwrap();
        for entry in std::fs::read_dir(&directory).unwrap().map(Result::unwrap) {
            if (entry.file_name().to_string_lossy()).starts_with(&format!("{name}-")) {
                std::fs::remove_file(entry.path()).unwrap();
            }
        }
        cluster.start_node(FIRST_SERVER).await.unwrap();
    };
    remove_parts(&mut cluster, &name).await;
    log.verify_past_pages(client, lsn).await;

    let first_lsn = Lsn(20 << 20);
    log.expire_log(client, first_lsn).await;
    log.verify_past_pages(client, lsn + 1).await;
    let name = format!("all-{first_lsn}");
    let backup = (std::fs::read_dir(&directory).unwrap().map(Result::unwrap))
        .filter(|entry| entry.file_name().to_string_lossy().starts_with(&name))
        .map(|entry| (entry.path(), std::fs::read(entry.path()).unwrap()));
    let backup = Vec::from_iter(backup);
    remove_parts(&mut cluster, &name).await;
    (log.expect_refusal(client, lsn, Code::DataLoss, "is missing or corrupt")).await;
    log.verify_pages(client).await;
    let finding = format!("the page snapshot of timeline {}", log.id);
    wait_for_status_text(&cluster, &finding, true).await;

    for (path, content) in backup {
        std::fs::write(path, content).unwrap();
    }
    wait_for_status_text(&cluster, &finding, false).await;
    log.verify_past_pages(client, lsn).await;
}

#[tokio::test]
async fn lost_manifests_of_expired_log_are_a_finding() {
    let mut cluster = TestCluster::start(|settings| {
        settings.store = None;
        settings.page_server_arguments = vec!["--checkpoint-interval=200ms".to_owned()];
    })
    .await;
    let client = &cluster.connect_client().await;
    let mut log = Log::create(client, SEGMENT_BYTES).await;
    let store = std::path::PathBuf::from(cluster.get_store_settings().store.unwrap());
    let prefix = log.get_history_prefix(client).await;
    let directory = store
        .join(prefix.split_once("history/").unwrap().0)
        .join("manifests");
    let list_manifests = || {
        let entries = std::fs::read_dir(&directory).unwrap();
        let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
        paths.sort();
        paths
    };
    // The first manifest is then a claim without a run.
    wait_until("the shard is claimed", async || directory.exists()).await;
    log.append_updates(client, 36).await;
    log.expire_log(client, Lsn(2 * SEGMENT_BYTES)).await;

    cluster.get_node_mut(FIRST_SERVER).kill_process().unwrap();
    let backup = cluster.get_directory().join("manifests");
    std::fs::rename(&directory, &backup).unwrap();
    cluster.start_node(FIRST_SERVER).await.unwrap();
    let finding = format!("the expired log of timeline {}", log.id);
    wait_for_status_text(&cluster, &finding, true).await;
    std::fs::rename(&backup, &directory).unwrap();
    wait_for_status_text(&cluster, &finding, false).await;
    log.verify_pages(client).await;

    cluster.get_node_mut(FIRST_SERVER).kill_process().unwrap();
    for path in &list_manifests()[1..] {
        std::fs::remove_file(path).unwrap();
    }
    // With its snapshot, the remaining checkpoint could continue.
    std::fs::rename(store.join(&prefix), &backup).unwrap();
    cluster.start_node(FIRST_SERVER).await.unwrap();
    let finding = format!("the checkpoint of timeline {} ends at LSN 0", log.id);
    let reader = client.create_page_reader();
    let error = reader
        .get_page(log.id, 0, Lsn(0), TIMEOUT)
        .await
        .unwrap_err();
    assert!(error.to_string().contains(&finding), "{error}");
    wait_for_status_text(&cluster, &finding, true).await;

    cluster.get_node_mut(FIRST_SERVER).kill_process().unwrap();
    std::fs::rename(&backup, store.join(&prefix)).unwrap();
    cluster.start_node(FIRST_SERVER).await.unwrap();
    log.verify_pages(client).await;
}

#[tokio::test]
async fn known_issue_unreadable_segment_stops_the_expiry_of_a_timeline_with_pages() {
    let fixture = Fixture::start(|_| {}).await;
    let (cluster, client) = (&fixture.cluster, &fixture.client);
    let mut log = Log::create(client, SEGMENT_BYTES).await;
    log.append_updates(client, 36).await;
    let (spec, lsn) = (
        client.find_timeline(log.id).await.unwrap(),
        Lsn(2 * SEGMENT_BYTES),
    );
    wait_until("every replica has trimmed the segments", async || {
        let mut states = client.get_reader().get_replica_states([spec]);
        let (_, states) = states.next().await.unwrap();
        (states.into_iter()).all(|(_, state)| state.is_ok_and(|it| it.progress.start_lsn > lsn))
    })
    .await;
    fixture.store.add_fault(FaultRule {
        key_prefix: format_segment_key(log.id, SegmentIndex(0)),
        ..FaultRule::new(StoreFault::Refusal)
    });
    let id = log.id.to_string();
    let arguments = [
        "timeline",
        "expire",
        "--timeout=2s",
        "--before-lsn=32768",
        &id,
    ];
    wait_until("the expiry fails for its snapshot", async || {
        let output = collect_output(cluster.build_command(&arguments), &[]).await;
        client.get_catalog_client().refresh_catalog().await.unwrap();
        assert!(
            client.get_archive_start_lsn(log.id).await.unwrap() == Lsn(0),
            "known issue no longer shows: remove it from docs/known-issues.md and invert this test"
        );
        String::from_utf8_lossy(&output.stderr).contains("are not stored")
    })
    .await;
    log.verify_pages(client).await;
}

#[tokio::test]
async fn command_line_branches_pages_and_reads_a_past_one() {
    let cluster = TestCluster::start(|_| {}).await;
    let id = cluster.run_command(&["timeline", "create"]).await;
    let parent = id.trim();
    (cluster.run_command(&["page", "write", parent, "1", "abcd"])).await;
    let id = (cluster.run_command(&["timeline", "branch", parent, "--pages"])).await;
    let branch = id.trim();
    (cluster.run_command(&["page", "write", branch, "1", "X"])).await;
    for (timeline, option, expected) in [
        (parent, "--min-lsn=21", "abcd"),
        (branch, "--min-lsn=39", "Xbcd"),
        (branch, "--lsn=38", "abcd"),
        (branch, "--lsn=20", "\0\0\0\0"),
    ] {
        let arguments = ["page", "get", timeline, "1", "--raw", option];
        assert_eq!(&cluster.run_command(&arguments).await[..4], expected);
    }
    let id = cluster.run_command(&["timeline", "branch", parent]).await;
    let command = cluster.build_command(&["timeline", "branch", id.trim(), "--pages"]);
    expect_failure(command, "only in the shard of its parent").await;
}
