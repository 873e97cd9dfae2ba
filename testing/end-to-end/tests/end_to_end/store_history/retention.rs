//! Expired log beside returning replicas, moves, lost disks, and moved or restored stores.

use walbroker_catalog::{ConsumerSpec, RetentionPolicy, RetentionScope};
use walbroker_client::{ClientError, ClientSettings, Refusal};
use walbroker_harness::store_service::RequestMethod;
use walbroker_remote_store::HistoryFile;
use walbroker_remote_store::keys::{CHECKPOINTS_PREFIX, SEGMENTS_PREFIX, parse_segment_key};

use super::recovery::*;
use super::*;
use crate::support::TIMEOUT;

pub(super) fn to_lsn(segment_count: u64) -> Lsn {
    Lsn(segment_count * SEGMENT_BYTES)
}

pub(super) async fn list_segments(store: &RemoteStore, timeline: TimelineId) -> Vec<u64> {
    let objects = store.list_objects(&format_segment_prefix(timeline)).await;
    let keys = objects.unwrap().into_iter().map(|object| object.key);
    Vec::from_iter(keys.filter_map(|key| Some(parse_segment_key(&key)?.1.0)))
}

pub(super) async fn wait_for_sweep(store: &StoreSettings, log: &Log, first_index: u64) {
    let store = RemoteStore::open(store).unwrap();
    let expected = Vec::from_iter(first_index..log.content.len() as u64 / SEGMENT_BYTES);
    wait_until("exactly the expired segments are deleted", async || {
        list_segments(&store, log.timeline).await == expected
    })
    .await;
}

/// Waits until the consumer and the uploads let `log` expire below `first_index`.
pub(super) async fn expire_segments(client: &Client, log: &Log, first_index: u64) {
    wait_until("the segments have expired", async || {
        let result = client.expire_log(log.timeline, to_lsn(first_index)).await;
        result.is_ok_and(|result| result.archive_start_lsn == to_lsn(first_index))
    })
    .await;
}

pub(super) async fn expect_first_segment(client: &Client, log: &Log, first_index: u64) {
    let start_lsn = to_lsn(first_index);
    log.verify_content(client, start_lsn.0).await;
    wait_until("the byte before is refused", async || {
        let range = Lsn(start_lsn.0 - 1)..start_lsn;
        let result = client.get_reader().read_range(log.timeline, range).await;
        matches!(result, Err(ClientError::Refused { refusal, .. }) if refusal == Refusal::BeforeStart { start_lsn })
    })
    .await;
}

pub(super) async fn connect_to_store(store: &Path) -> Client {
    let settings = ClientSettings {
        timeout: TIMEOUT,
        ..ClientSettings::new(StoreSettings::from_directory(store))
    };
    Client::connect(&settings).await.unwrap()
}

pub(super) async fn start_on_service(log_node_count: u32) -> (TestCluster, Client, StoreService) {
    let service = StoreService::start(StoreServiceSettings::new(std::env::temp_dir())).unwrap();
    let cluster = TestCluster::start(|settings| {
        (settings.log_node_count, settings.page_server_count) = (log_node_count, 0);
        settings.store = Some(StoreSettings {
            store_timeout: Some(Duration::from_secs(2)),
            ..service.get_store_settings("cluster")
        });
    })
    .await;
    let client = cluster.connect_client().await;
    (cluster, client, service)
}

pub(super) fn build_segment_fault(fault: StoreFault, methods: Vec<RequestMethod>) -> FaultRule {
    FaultRule {
        key_prefix: SEGMENTS_PREFIX.to_owned(),
        methods,
        ..FaultRule::new(fault)
    }
}

#[tokio::test]
async fn replica_that_returns_with_expired_segments_leaves_none_and_the_fleet_is_healthy() {
    let (mut cluster, client, service) = start_on_service(3).await;
    let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    service.add_fault(build_segment_fault(
        StoreFault::Refusal,
        vec![RequestMethod::Put],
    ));
    log.extend_to(&client, 4).await;
    wait_for_commit(&client, &log, &LOG_NODES).await;
    cluster.stop_node(LOG_NODES[0]).await.unwrap();
    service.clear_faults();
    log.extend_to(&client, 8).await;
    expire_segments(&client, &log, 6).await;
    wait_for_sweep(&cluster.get_store_settings(), &log, 6).await;

    cluster.start_node(LOG_NODES[0]).await.unwrap();
    log.wait_for_segments(&client, true).await;
    wait_for_sweep(&cluster.get_store_settings(), &log, 6).await;
    // Each start checks the newest segments that the node has uploaded.
    for name in LOG_NODES {
        cluster.get_node_mut(name).kill_process().unwrap();
        cluster.start_node(name).await.unwrap();
    }
    expect_first_segment(&client, &log, 6).await;
    let report = cluster.run_command(&["store", "verify"]).await;
    assert!(report.contains("holds all 2 segments"), "{report}");
    wait_for_status_text(&cluster, "health: ok", true).await;
}

#[tokio::test]
async fn node_whose_newest_upload_has_expired_restarts() {
    let (mut cluster, client, _) = start_log_nodes(&[]).await;
    let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    let uploader = client
        .find_timeline(log.timeline)
        .await
        .unwrap()
        .first_uploader;
    let uploader = NodeName::LogNode(uploader);
    log.extend_to(&client, 1).await;
    log.wait_for_segments(&client, true).await;
    let node = cluster.get_node(uploader);
    wait_until("the disk names the segment", async || {
        let history = HistoryFile::open(&node.data_directory, &node.store).unwrap();
        history.get_expected_segment().is_some()
    })
    .await;
    cluster.get_node_mut(uploader).kill_process().unwrap();
    log.extend_to(&client, 3).await;
    expire_segments(&client, &log, 2).await;
    wait_for_sweep(&cluster.get_store_settings(), &log, 2).await;
    cluster.start_node(uploader).await.unwrap();
    log.wait_for_segments(&client, true).await;
}

#[tokio::test]
async fn dead_node_is_removed_without_a_declared_loss_and_its_successor_serves_the_rest() {
    let (mut cluster, client, _service) = start_on_service(6).await;
    let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    log.extend_to(&client, 5).await;
    expire_segments(&client, &log, 3).await;
    wait_for_sweep(&cluster.get_store_settings(), &log, 3).await;
    let members = client
        .find_timeline(log.timeline)
        .await
        .unwrap()
        .membership
        .members;
    let dead_node = cluster.get_node_mut(NodeName::LogNode(members[0]));
    dead_node.kill_process().unwrap();
    cluster
        .run_command(&["node", "remove", &members[0].to_string()])
        .await;
    let catalog = client.get_catalog_client().refresh_catalog().await.unwrap();
    let membership = catalog.get_timeline(log.timeline).unwrap().membership;
    let successor = membership
        .members
        .into_iter()
        .find(|node| !members.contains(node));
    let read_byte = |lsn| {
        client
            .get_reader()
            .read_replica(successor.unwrap(), log.timeline, lsn, 1)
    };
    let reply = read_byte(to_lsn(3)).await.unwrap();
    assert_eq!(reply.data[0], log.content[to_lsn(3).0 as usize]);
    let refusal = Refusal::BeforeStart {
        start_lsn: to_lsn(3),
    };
    assert_eq!(read_byte(Lsn(0)).await.unwrap_err(), refusal.into());
}

#[tokio::test]
async fn policy_frees_the_store_under_store_faults_beside_a_dead_node() {
    let (mut cluster, client, service) = start_on_service(3).await;
    let mut logs = Vec::new();
    for _ in 0..12 {
        logs.push(create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await);
    }
    let hold = client
        .create_hold(logs[0].timeline, "backup", to_lsn(2) + 1)
        .await;
    let [limited, unlimited] =
        [Some(1), None].map(|max_age_seconds| Some(RetentionPolicy { max_age_seconds }));
    let exempt_scope = RetentionScope::Timeline(logs[1].timeline);
    client
        .set_retention_policy(exempt_scope, unlimited)
        .await
        .unwrap();
    client
        .set_retention_policy(RetentionScope::Cluster, limited)
        .await
        .unwrap();
    for fault in [
        StoreFault::Refusal,
        StoreFault::LostReply,
        StoreFault::LatePut(Duration::from_secs(4)),
    ] {
        service.add_fault(FaultRule {
            probability: 0.05,
            ..build_segment_fault(fault, Vec::new())
        });
    }
    for segment_count in [3, 6] {
        for log in &mut logs {
            log.extend_to(&client, segment_count).await;
        }
        if segment_count == 3 {
            cluster.get_node_mut(LOG_NODES[0]).kill_process().unwrap();
        }
    }
    let first_indexes = [2, 0].into_iter().chain(std::iter::repeat(5));
    for (log, first_index) in logs.iter().zip(first_indexes) {
        let list_keys = || service.list_objects(&format_segment_prefix(log.timeline));
        wait_until("only the needed segments remain", async || {
            let objects = list_keys().into_iter();
            let indexes = objects.filter_map(|object| Some(parse_segment_key(&object.key)?.1.0));
            indexes.eq(first_index..6)
        })
        .await;
        log.verify_content(&client, to_lsn(first_index).0).await;
    }
    service.clear_faults();
    client
        .release_hold(logs[0].timeline, &hold.unwrap())
        .await
        .unwrap();
    wait_for_sweep(&cluster.get_store_settings(), &logs[0], 5).await;
}

#[tokio::test]
async fn log_waits_for_its_page_server_whose_pages_outlast_it() {
    let (mut cluster, client, _) = start_cluster().await;
    let mut log = Log::create(&client).await;
    let (page_number, offset, data) = (3, 0, &b"old"[..]);
    let record = Record::Update {
        page_number,
        offset,
        data,
    };
    record.encode_into(&mut log.content).unwrap();
    let writer = client.open_writer(log.timeline).await.unwrap();
    writer.append(log.content.clone()).await.unwrap();
    log.extend_to(&client, 2).await;
    log.wait_for_segments(&client, true).await;
    cluster.get_node_mut(PAGE_SERVER).kill_process().unwrap();
    log.extend_to(&client, 6).await;
    log.wait_for_segments(&client, false).await;
    let result = client.expire_log(log.timeline, to_lsn(6)).await;
    assert!(
        matches!(result, Err(ClientError::NoCheckpoint(_))),
        "{result:?}"
    );

    cluster.start_node(PAGE_SERVER).await.unwrap();
    expire_segments(&client, &log, 5).await;
    wait_for_sweep(&cluster.get_store_settings(), &log, 5).await;
    cluster.get_node_mut(PAGE_SERVER).kill_process().unwrap();
    cluster.start_node(PAGE_SERVER).await.unwrap();
    log.extend_to(&client, 7).await;
    let (reader, end_lsn) = (client.create_page_reader(), Lsn(log.content.len() as u64));
    let page = reader
        .get_page(log.timeline, page_number, end_lsn, TIMEOUT)
        .await;
    assert_eq!(&page.unwrap().data[..3], data);
}

/// The page server learns of the loss at a read while it runs, and at the load after a restart.
#[tokio::test]
async fn lost_run_and_snapshot_are_a_finding_and_stop_only_their_shard() {
    let mut cluster = TestCluster::start(|settings| {
        settings.store = None;
        // One checkpoint at the exit leaves no merge, which could replace the lost run.
        let arguments = ["--checkpoint-interval=24h", "--cache-size=0"];
        (settings.page_server_arguments).extend(arguments.map(String::from));
    })
    .await;
    let client = cluster.connect_client().await;
    let store = PathBuf::from(cluster.get_store_settings().store.unwrap());
    let (page_number, data, mut logs) = (3, &b"old"[..], Vec::new());
    let shards = client
        .get_catalog_client()
        .get_catalog()
        .compute_shard_servers();
    let shards = Vec::from_iter(shards.into_keys().take(2));
    for &shard in &shards {
        let mut log = create_log(&client, ConsumerSpec::Shard(shard), SEGMENT_BYTES).await;
        let record = Record::Update {
            page_number,
            offset: 0,
            data,
        };
        record.encode_into(&mut log.content).unwrap();
        let writer = client.open_writer(log.timeline).await.unwrap();
        writer.append(log.content.clone()).await.unwrap();
        log.extend_to(&client, 3).await;
        logs.push(log);
    }
    let reader = client.create_page_reader();
    let read_page = async |log: &Log, timeout| {
        let page = reader.get_page(log.timeline, page_number, to_lsn(3), timeout);
        page.await.map(|page| page.data.slice(..data.len()))
    };
    for log in &logs {
        read_page(log, TIMEOUT).await.unwrap();
    }
    cluster.stop_node(PAGE_SERVER).await.unwrap();
    cluster.start_node(PAGE_SERVER).await.unwrap();
    expire_segments(&client, &logs[0], 2).await;
    let runs = store.join(format!("{CHECKPOINTS_PREFIX}{}/runs", shards[0]));
    let backup = cluster.get_directory().join("runs");
    std::fs::rename(&runs, &backup).unwrap();
    std::fs::remove_dir_all(runs.with_file_name("history")).unwrap();
    let finding = "page checkpoint is lost or corrupt";

    for is_restarted in [false, true] {
        if is_restarted {
            cluster.get_node_mut(PAGE_SERVER).kill_process().unwrap();
            cluster.start_node(PAGE_SERVER).await.unwrap();
        }
        let expected = match is_restarted {
            true => "the expired log of timeline",
            false => "does not exist",
        };
        wait_until("a read names the lost object", async || {
            let error = read_page(&logs[0], Duration::from_secs(1))
                .await
                .unwrap_err();
            error.to_string().contains(expected)
        })
        .await;
        wait_for_status_text(&cluster, finding, true).await;
        assert_eq!(read_page(&logs[1], TIMEOUT).await.unwrap(), data);
    }

    std::fs::create_dir_all(&runs).unwrap();
    for entry in std::fs::read_dir(&backup).unwrap().map(Result::unwrap) {
        std::fs::rename(entry.path(), runs.join(entry.file_name())).unwrap();
    }
    assert_eq!(read_page(&logs[0], TIMEOUT).await.unwrap(), data);
    wait_for_status_text(&cluster, finding, false).await;
}

#[tokio::test]
async fn store_with_expired_log_is_adopted() {
    let (mut cluster, client, store) = start_log_nodes(&[]).await;
    let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    log.extend_to(&client, 4).await;
    expire_segments(&client, &log, 3).await;
    wait_for_sweep(&cluster.get_store_settings(), &log, 3).await;
    cluster.stop_nodes().await.unwrap();
    let copy = move_store(&mut cluster, &store).await;
    cluster.start_nodes().await.unwrap();
    let client = connect_to_store(&copy).await;
    log.extend_to(&client, 6).await;
    expire_segments(&client, &log, 5).await;
    wait_for_sweep(&StoreSettings::from_directory(&copy), &log, 5).await;
    expect_first_segment(&client, &log, 5).await;
}

/// The page server's checkpoint returns to the backup's, which needs the log that has since expired.
#[tokio::test]
async fn recovery_keeps_an_expiry_except_for_a_page_server() {
    let (mut cluster, client, store) = start_cluster().await;
    let mut logs = [
        Log::create(&client).await,
        create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await,
    ];
    cluster.stop_node(PAGE_SERVER).await.unwrap();
    for log in &mut logs {
        log.extend_to(&client, 4).await;
        log.wait_for_segments(&client, false).await;
    }
    let backup = copy_store(&cluster, &store, "backup").await;
    cluster.start_node(PAGE_SERVER).await.unwrap();
    for log in &logs {
        expire_segments(&client, log, 3).await;
        wait_for_sweep(&cluster.get_store_settings(), log, 3).await;
    }
    cluster.stop_nodes().await.unwrap();
    restore_directory(&backup, &store).unwrap();
    for report in recover_twice(&cluster, &LOG_NODES).await {
        for log in &logs {
            assert_eq!(parse_missing_ranges(&report, log.timeline), [], "{report}");
        }
    }
    cluster.start_nodes().await.unwrap();
    let client = cluster.connect_client().await;
    let end_lsn = Lsn(logs[0].content.len() as u64);
    let reader = client.create_page_reader();
    reader
        .get_page(logs[0].timeline, 0, end_lsn, TIMEOUT)
        .await
        .unwrap();
    logs[0].verify_content(&client, 0).await;
    expect_first_segment(&client, &logs[1], 3).await;
    wait_for_sweep(&cluster.get_store_settings(), &logs[1], 3).await;
}

#[tokio::test]
async fn missing_segment_is_a_finding_until_it_expires() {
    let (mut cluster, client, store) = start_log_nodes(&[]).await;
    let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    log.extend_to(&client, 4).await;
    log.wait_for_segments(&client, true).await;
    cluster.stop_nodes().await.unwrap();
    std::fs::remove_file(store.join(format_segment_key(log.timeline, SegmentIndex(1)))).unwrap();
    recover_twice(&cluster, &LOG_NODES).await;
    cluster.start_nodes().await.unwrap();
    wait_for_status_text(&cluster, "segment is missing", true).await;
    expire_segments(&cluster.connect_client().await, &log, 2).await;
    wait_for_status_text(&cluster, "segment is missing", false).await;
}

#[tokio::test]
async fn exact_lsn_after_a_reboot_of_all_replicas_has_every_acknowledged_byte() {
    let (mut cluster, client, _) = start_cluster().await;
    let log = Log::create(&client).await;
    let writer = client.open_writer(log.timeline).await.unwrap();
    writer.append(vec![0; 5]).await.unwrap();
    for name in LOG_NODES {
        cluster.get_node_mut(name).kill_process().unwrap();
        std::fs::remove_dir_all(&cluster.get_node(name).runtime_directory).unwrap();
    }
    drop(writer);
    // An exact answer may lag by a second.
    tokio::time::sleep(Duration::from_millis(1100)).await;
    let mut time = std::time::SystemTime::now();
    for name in LOG_NODES {
        cluster.get_node_mut(name).start_process().unwrap();
    }
    wait_until("the answer for the present is exact", async || {
        let answer = client.find_lsn(log.timeline, std::time::SystemTime::now());
        let answer = answer.await.ok().filter(|answer| answer.is_exact);
        (answer.inspect(|answer| assert_eq!(answer.lsn, Lsn(5)))).is_some()
    })
    .await;
    let end_time = std::time::SystemTime::now();
    while time < end_time {
        let answer = client.find_lsn(log.timeline, time).await;
        let answer = answer.ok().filter(|answer| answer.is_exact);
        assert!(
            answer.is_none_or(|answer| answer.lsn == Lsn(5)),
            "{answer:?}"
        );
        time += Duration::from_millis(100);
    }
}

/// A replica dates a commit when it learns of it. The pause must precede that, so the test repeats it.
#[tokio::test]
async fn exact_lsn_has_a_commit_just_before_a_pause_of_the_replicas() {
    let (mut cluster, client, _) = start_cluster().await;
    for _ in 0..20 {
        let timeline = Log::create(&client).await.timeline;
        let writer = client.open_writer(timeline).await.unwrap();
        writer.append(vec![0; 5]).await.unwrap();
        for name in LOG_NODES {
            cluster.get_node_mut(name).pause_process().unwrap();
        }
        tokio::time::sleep(Duration::from_millis(1100)).await;
        let time = std::time::SystemTime::now();
        for name in LOG_NODES {
            cluster.get_node_mut(name).resume_process().unwrap();
        }
        let answer = client.find_lsn(timeline, time).await.ok();
        let is_wrong = answer.is_some_and(|answer| answer.is_exact && answer.lsn < Lsn(5));
        assert!(!is_wrong, "an exact LSN lacks acknowledged bytes");
    }
}

#[tokio::test]
async fn store_whose_clock_is_behind_dates_no_segment_before_its_commit() {
    let store = StoreService::start(StoreServiceSettings {
        clock_lag: Duration::from_hours(24),
        ..StoreServiceSettings::new(std::env::temp_dir())
    });
    let store_settings = store.as_ref().unwrap().get_store_settings("cluster");
    // No node has commit times from before its start, so the answer comes from the segments.
    let time = std::time::SystemTime::now();
    let cluster = TestCluster::start(|settings| settings.store = Some(store_settings)).await;
    let client = cluster.connect_client().await;
    let mut log = Log::create(&client).await;
    log.extend_to(&client, 2).await;
    log.wait_for_segments(&client, false).await;
    let answer = client.find_lsn(log.timeline, time).await.unwrap();
    assert_eq!(answer.lsn, Lsn(0));
}
