//! `store verify` and `timeline repair` take no missing answer for a good one.

use std::cell::Cell;
use std::process::Stdio;

use walbroker_catalog::ConsumerSpec;
use walbroker_core::protocol::Alarm;
use walbroker_harness::store_service::{FaultRule, StoreFault, StoreService, StoreServiceSettings};
use walbroker_proto::v1::GetPageRequest;
use walbroker_proto::v1::pages_client::PagesClient;

use super::recovery::*;
use super::*;

/// Expects `store verify` with `flags` to fail, and to list a problem that contains `expected`.
pub(super) async fn expect_problem(cluster: &TestCluster, flags: &[&str], expected: &str) {
    let command = cluster.build_command(&[&["store", "verify"], flags].concat());
    let output = tokio::process::Command::from(command)
        .output()
        .await
        .unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert!(
        String::from_utf8_lossy(&output.stdout).contains(expected),
        "expected {expected:?} in {output:?}"
    );
}

#[tokio::test]
async fn verification_names_the_timeline_of_a_missing_or_truncated_partial_segment() {
    let (cluster, client, store) = start_log_nodes(&LOG_NODES).await;
    let log = create_offloaded_log(&client).await;
    cluster.run_command(&["store", "verify"]).await;
    let copy = copy_store(&cluster, &store, "copy").await;
    let flags = ["--store", copy.to_str().unwrap()];
    let expected = format!(
        "offloaded bytes of timeline {}: no intact object",
        log.timeline
    );
    let directory = copy.join(walbroker_remote_store::keys::format_partial_prefix(
        log.timeline,
    ));
    for entry in std::fs::read_dir(&directory).unwrap() {
        if let Ok(file) = std::fs::File::options()
            .write(true)
            .open(entry.unwrap().path())
        {
            file.set_len(file.metadata().unwrap().len() / 2).unwrap();
        }
    }
    expect_problem(&cluster, &flags, &expected).await;
    std::fs::remove_dir_all(directory).unwrap();
    expect_problem(&cluster, &flags, &expected).await;
    expect_problem(&cluster, &flags, "no gap if a replica still has them").await;
}

#[tokio::test]
async fn verification_needs_the_catalog_version_and_the_answer_of_every_log_node() {
    let (mut cluster, client, store) = start_log_nodes(&[]).await;
    let backup = copy_store(&cluster, &store, "backup").await;
    let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    log.extend_to(&client, 1).await;
    log.wait_for_segments(&client, true).await;
    cluster.run_command(&["store", "verify"]).await;
    expect_problem(
        &cluster,
        &["--store", backup.to_str().unwrap()],
        "the store's catalog ends at version",
    )
    .await;

    cluster.stop_node(LOG_NODES[0]).await.unwrap();
    expect_problem(&cluster, &[], "cannot check what log node 1 relies on").await;
    cluster.stop_node(LOG_NODES[1]).await.unwrap();
    let expected = format!(
        "no quorum of verified replicas reports timeline {}",
        log.timeline
    );
    expect_problem(&cluster, &[], &expected).await;
}

#[tokio::test]
async fn verification_ignores_a_timeline_that_is_deleted_during_it() {
    let directory = tempfile::tempdir().unwrap();
    let store = StoreService::start(StoreServiceSettings::new(directory.path())).unwrap();
    let mut cluster = TestCluster::create(|settings| {
        (settings.store, settings.page_server_count) =
            (Some(store.get_store_settings("client")), 0);
    })
    .await;
    for node in cluster.iter_nodes_mut() {
        node.store = store.get_store_settings(&node.name.to_string());
    }
    cluster.start_nodes().await.unwrap();
    let client = cluster.connect_client().await;
    let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    log.extend_to(&client, 1).await;
    log.wait_for_segments(&client, true).await;
    let key = format_segment_key(log.timeline, SegmentIndex(0));
    let stall = store.add_fault(FaultRule {
        callers: vec!["client".into()],
        key_prefix: key.clone(),
        ..FaultRule::new(StoreFault::Stall)
    });
    // A second timeline's request shows that the check has reached the segments.
    let mut other_log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    other_log.extend_to(&client, 1).await;
    other_log.wait_for_segments(&client, true).await;
    let other_key = format_segment_key(other_log.timeline, SegmentIndex(0));
    store.take_records();
    let mut command = cluster.build_command(&["store", "verify"]);
    let settings = store.get_store_settings("client");
    command.args(["--store", &settings.store.unwrap()]);
    command.args(["--store-endpoint", &settings.store_endpoint.unwrap()]);
    tokio::join!(expect_success(command, b""), async {
        wait_until("the check reads segments", async || {
            (store.take_records().iter()).any(|it| it.caller == "client" && it.key == other_key)
        })
        .await;
        (cluster.run_command(&["timeline", "delete", &log.timeline.to_string()])).await;
        wait_until("the segment is erased", async || {
            store.list_objects(&key).is_empty()
        })
        .await;
        store.remove_fault(stall);
    });
}

#[tokio::test]
async fn verification_follows_replicas_that_move_during_it() {
    let cluster = TestCluster::start(|settings| {
        (settings.log_node_count, settings.page_server_count) = (4, 0);
    })
    .await;
    (cluster.run_command(&["timeline", "create", "--no-consumer", "--count=2000"])).await;
    let is_drained = Cell::new(false);
    let drain = async {
        cluster.run_command(&["node", "drain", "1"]).await;
        is_drained.set(true);
    };
    tokio::join!(drain, async {
        while !is_drained.get() {
            cluster
                .run_command(&["store", "verify", "--timeout=60s"])
                .await;
        }
    });
}

/// Returns a copy of the store, and the path of its only segment.
async fn copy_store_with_segment(
    cluster: &TestCluster,
    client: &Client,
    store: &Path,
) -> (String, PathBuf) {
    let mut log = create_log(client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    log.extend_to(client, 1).await;
    log.wait_for_segments(client, true).await;
    let copy = create_exact_copy(cluster, store, "copy").await;
    (
        copy.display().to_string(),
        copy.join(format_segment_key(log.timeline, SegmentIndex(0))),
    )
}

#[tokio::test]
async fn verification_accepts_neither_a_truncated_segment_nor_wrong_checksums() {
    let (cluster, client, store) = start_log_nodes(&[]).await;
    let (copy, segment) = copy_store_with_segment(&cluster, &client, &store).await;
    let (content, checksums) = (
        std::fs::read(&segment).unwrap(),
        segment.with_extension("checksums-v1"),
    );
    let flags = ["--store", &copy, "--add-checksums"];
    std::fs::remove_file(&checksums).unwrap();
    for byte_count in [content.len() / 2, 1000, 0] {
        std::fs::write(&segment, &content[..byte_count]).unwrap();
        expect_problem(&cluster, &flags, &format!("it has {byte_count} bytes")).await;
        assert!(!checksums.exists());
    }
    std::fs::write(&segment, &content).unwrap();
    for text in ["", "00000000"] {
        std::fs::write(&checksums, text).unwrap();
        expect_problem(&cluster, &flags, "checksum mismatch").await;
    }
}

#[tokio::test]
async fn failed_verification_has_exit_code_1_with_a_closed_output() {
    let (cluster, client, store) = start_log_nodes(&[]).await;
    let (copy, segment) = copy_store_with_segment(&cluster, &client, &store).await;
    std::fs::remove_file(segment).unwrap();
    let (_, writer) = std::io::pipe().unwrap();
    let mut command = tokio::process::Command::from(
        cluster.build_command(&["store", "verify", "--store", &copy]),
    );
    let status = command
        .stdout(writer)
        .stderr(Stdio::null())
        .status()
        .await
        .unwrap();
    assert_eq!(status.code(), Some(1));
}

#[tokio::test]
async fn repair_is_refused_beside_a_silent_page_server_or_a_later_segment() {
    let mut cluster = TestCluster::start(|settings| {
        (settings.store, settings.page_server_count) = (None, 2);
        settings
            .page_server_arguments
            .push("--checkpoint-interval=1h".into());
    })
    .await;
    let store = RemoteStore::open(&cluster.get_store_settings()).unwrap();
    let client = cluster.connect_client().await;
    let mut log = Log::create(&client).await;
    cluster.stop_node(LOG_NODES[2]).await.unwrap();
    log.extend_to(&client, 0).await;
    let (pages, lsn) = (client.create_page_reader(), Lsn(log.content.len() as u64));
    pages
        .get_page(log.timeline, 0, lsn, crate::support::TIMEOUT)
        .await
        .unwrap();
    let id = log.timeline.to_string();
    let (catalog, spec) = (
        client.get_catalog_client(),
        client.find_timeline(log.timeline).await.unwrap(),
    );
    wait_until("the shard's owner has applied the record", async || {
        let owner = catalog
            .get_catalog()
            .get_consumer_node(spec.consumer)
            .unwrap();
        let address = cluster
            .get_node(NodeName::PageServer(owner))
            .address
            .to_string();
        let request = GetPageRequest {
            timeline: id.clone(),
            min_lsn: lsn.0,
            ..Default::default()
        };
        let channel = client
            .get_transport()
            .create_node_channel(&address)
            .unwrap();
        PagesClient::new(channel).get_page(request).await.is_ok()
    })
    .await;
    for &name in &LOG_NODES[..2] {
        cluster.get_node_mut(name).kill_process().unwrap();
        cluster.get_node_mut(name).wipe_disk().unwrap();
    }
    cluster.start_nodes().await.unwrap();
    wait_until("a rebuilt replica raises the alarm", async || {
        let state = client
            .get_reader()
            .get_replica_state(NodeId(1), log.timeline)
            .await;
        state.is_ok_and(|state| state.alarm == Some(Alarm::LogLost))
    })
    .await;

    // The servers lose the record, and only one of them starts again.
    let silent_server = NodeName::PageServer(NodeId(FIRST_PAGE_SERVER_ID + 1));
    for name in [PAGE_SERVER, silent_server] {
        cluster.get_node_mut(name).kill_process().unwrap();
    }
    cluster.start_node(PAGE_SERVER).await.unwrap();
    let arguments = ["timeline", "repair", &id, "--end-lsn=0"];
    expect_failure(
        cluster.build_command(&arguments),
        "may have applied later bytes",
    )
    .await;

    cluster.start_node(silent_server).await.unwrap();
    let data = vec![0; SEGMENT_BYTES as usize];
    store
        .upload_segment(log.timeline, SegmentIndex(1), data.into())
        .await
        .unwrap();
    let expected = format!("bytes up to LSN {} were uploaded", 2 * SEGMENT_BYTES);
    wait_until("every page server answers", async || {
        let mut command = tokio::process::Command::from(cluster.build_command(&arguments));
        let output = command.output().await.unwrap();
        assert!(!output.status.success(), "{output:?}");
        String::from_utf8_lossy(&output.stderr).contains(&expected)
    })
    .await;
}
