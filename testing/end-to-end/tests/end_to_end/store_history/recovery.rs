//! The recovery of a restored store beside crashed nodes, replaced disks and offloaded bytes.

use std::ops::Range;

use walbroker_catalog::ConsumerSpec;
use walbroker_core::partial_segments::ArchiveMode;

use super::*;
use crate::support::list_partials;

pub(super) const EXTERNAL_CONSUMER: ConsumerSpec = ConsumerSpec::External(NodeId(5000));

pub(super) async fn create_log(client: &Client, consumer: ConsumerSpec, segment_bytes: u64) -> Log {
    let request = TimelineRequest {
        consumer: Some(consumer),
        segment_size: segment_bytes.try_into().unwrap(),
        ..TimelineRequest::new(rand::random::<u128>().into())
    };
    client
        .get_catalog_client()
        .create_timelines(&[request])
        .await
        .unwrap();
    Log {
        timeline: request.id,
        content: Vec::new(),
    }
}

/// Starts three log nodes, of which `small_nodes` have a disk budget of 32 MiB, and no page server.
pub(super) async fn start_log_nodes(small_nodes: &[NodeName]) -> (TestCluster, Client, PathBuf) {
    let mut cluster =
        TestCluster::create(|settings| (settings.store, settings.page_server_count) = (None, 0))
            .await;
    for &name in small_nodes {
        cluster
            .get_node_mut(name)
            .arguments
            .push("--disk-budget=32MiB".into());
    }
    cluster.start_nodes().await.unwrap();
    let client = cluster.connect_client().await;
    let store = cluster.get_store_settings().store.unwrap().into();
    (cluster, client, store)
}

/// Writes an incomplete segment that exceeds a budget of 32 MiB, and waits until all nodes have it.
pub(super) async fn create_offloaded_log(client: &Client) -> Log {
    let mut log = create_log(client, ConsumerSpec::NONE, 64 << 20).await;
    let writer = client.open_writer(log.timeline).await.unwrap();
    for index in 0..34 {
        log.content.extend(vec![index; 1 << 20]);
        writer.append(vec![index; 1 << 20]).await.unwrap();
    }
    wait_for_commit(client, &log, &LOG_NODES).await;
    log
}

pub(super) async fn wait_for_commit(client: &Client, log: &Log, names: &[NodeName]) {
    let lsn = Lsn(log.content.len() as u64);
    wait_for_progress(client, log, names, |it| {
        it.is_verified && it.commit_lsn == lsn
    })
    .await
}

pub(super) async fn wait_for_progress(
    client: &Client,
    log: &Log,
    names: &[NodeName],
    condition: impl Fn(walbroker_core::progress::Progress) -> bool,
) {
    for node in names.iter().filter_map(|name| name.get_node_id()) {
        wait_until("the replica has the expected progress", async || {
            let state = client
                .get_reader()
                .get_replica_state(node, log.timeline)
                .await;
            state.is_ok_and(|state| condition(state.progress))
        })
        .await;
    }
}

/// Returns the ranges of `timeline` in the output of `--recover-store`.
pub(super) fn parse_missing_ranges(report: &str, timeline: TimelineId) -> Vec<Range<u64>> {
    let rows = report
        .lines()
        .filter(|line| line.starts_with(&timeline.to_string()));
    let parse_row = |row: &str| {
        let cells = Vec::from_iter(row.split_whitespace());
        cells[1].parse().unwrap()..cells[2].parse().unwrap()
    };
    rows.map(parse_row).collect()
}

/// Runs both passes of the recovery on `names`, and returns the output of the second.
pub(super) async fn recover_twice(cluster: &TestCluster, names: &[NodeName]) -> Vec<String> {
    let mut reports = Vec::new();
    for &name in names.iter().chain(names) {
        reports.push(recover_store(cluster, name).await);
    }
    reports.split_off(names.len())
}

#[tokio::test]
async fn empty_disk_that_has_started_on_the_restored_store_is_unverified_after_the_recovery() {
    let [_, lagging, replaced] = LOG_NODES;
    for recovering_count in [3, 2] {
        let (mut cluster, client, store) = start_log_nodes(&[]).await;
        let backup = create_exact_copy(&cluster, &store, "backup").await;
        let mut log = create_log(&client, EXTERNAL_CONSUMER, SEGMENT_BYTES).await;
        cluster.stop_node(lagging).await.unwrap();
        log.extend_to(&client, 1).await;
        drop(client);
        cluster.stop_nodes().await.unwrap();
        restore_directory(&backup, &store).unwrap();
        cluster.get_node_mut(replaced).wipe_disk().unwrap();
        mock_verifier::start_with_mock_verifier(&mut cluster, replaced).await;
        cluster.stop_node(replaced).await.unwrap();
        recover_twice(&cluster, &LOG_NODES[..recovering_count]).await;

        // The second node verifies the recovered catalog. A reconciliation needs the third too.
        for name in [replaced, lagging] {
            cluster.start_node(name).await.unwrap();
        }
        let (client, node) = (
            cluster.connect_client().await,
            replaced.get_node_id().unwrap(),
        );
        wait_for_progress(&client, &log, &[replaced], |progress| {
            assert!(!progress.is_verified, "{progress:?}");
            true
        })
        .await;
        if recovering_count == 3 {
            // The lost history could have issued generation 2 to another disk.
            let catalog = client.get_catalog_client().get_catalog();
            assert!(catalog.get_node(node).unwrap().generation.0 > 2);
        }
        cluster.start_nodes().await.unwrap();
        wait_for_commit(&client, &log, &LOG_NODES).await;
        log.verify_content(&client, 0).await;
    }
}

#[tokio::test]
async fn lost_partial_segments_are_stored_again_by_the_recovery_of_a_peer() {
    let (mut cluster, client, store) = start_log_nodes(&LOG_NODES[..2]).await;
    let backup = copy_store(&cluster, &store, "backup").await;
    let log = create_offloaded_log(&client).await;
    drop(client);
    cluster.stop_nodes().await.unwrap();
    restore_directory(&backup, &store).unwrap();
    let reports = recover_twice(&cluster, &LOG_NODES).await;
    let is_complete = |report: &String| parse_missing_ranges(report, log.timeline).is_empty();
    assert!(reports.iter().all(is_complete), "{reports:?}");

    cluster.start_nodes().await.unwrap();
    cluster.run_command(&["store", "verify"]).await;
    cluster.stop_node(LOG_NODES[2]).await.unwrap();
    log.verify_content(&cluster.connect_client().await, 0).await;
}

#[tokio::test]
async fn killed_node_uploads_the_segments_that_its_peers_have_trimmed_and_lists_the_later_ones() {
    let (mut cluster, client, store) = start_log_nodes(&[]).await;
    let mut log = create_log(&client, EXTERNAL_CONSUMER, SEGMENT_BYTES).await;
    let backup = copy_store(&cluster, &store, "backup").await;
    let writer = client.open_writer(log.timeline).await.unwrap();
    for is_node_running in [true, false] {
        let data = Vec::from_iter((0..5 * SEGMENT_BYTES / 2).map(|_| rand::random::<u8>()));
        log.content.extend(&data);
        writer.append(data).await.unwrap();
        if is_node_running {
            wait_for_commit(&client, &log, &LOG_NODES).await;
            cluster.get_node_mut(LOG_NODES[2]).kill_process().unwrap();
        }
    }
    let id = log.timeline.to_string();
    cluster
        .run_command(&["timeline", "set-consumer", &id, "--no-consumer"])
        .await;
    wait_for_progress(&client, &log, &LOG_NODES[..2], |it| {
        it.start_lsn.0 == 5 * SEGMENT_BYTES
    })
    .await;
    drop((writer, client));
    cluster.stop_nodes().await.unwrap();
    restore_directory(&backup, &store).unwrap();

    let [first, second, killed] = LOG_NODES;
    for report in recover_twice(&cluster, &[killed, first, second]).await {
        let expected = 2 * SEGMENT_BYTES..5 * SEGMENT_BYTES;
        assert_eq!(
            parse_missing_ranges(&report, log.timeline),
            [expected],
            "{report}"
        );
    }
    cluster.start_nodes().await.unwrap();
    let client = cluster.connect_client().await;
    log.wait_for_segments(&client, true).await;
    let content = client
        .get_reader()
        .read_range(log.timeline, Lsn(0)..Lsn(2 * SEGMENT_BYTES))
        .await;
    assert!(content.unwrap() == log.content[..2 * SEGMENT_BYTES as usize]);
}

#[tokio::test]
async fn listed_segment_that_cannot_be_read_is_reported_as_missing() {
    let (mut cluster, client, store) = start_log_nodes(&[]).await;
    let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    log.extend_to(&client, 2).await;
    log.wait_for_segments(&client, true).await;
    cluster.stop_nodes().await.unwrap();
    std::fs::write(
        store.join(format_segment_key(log.timeline, SegmentIndex(0))),
        "",
    )
    .unwrap();
    let (report, expected) = (
        recover_store(&cluster, LOG_NODES[0]).await,
        0..SEGMENT_BYTES,
    );
    assert_eq!(
        parse_missing_ranges(&report, log.timeline),
        [expected],
        "{report}"
    );
}

#[tokio::test]
async fn trimmed_segment_without_its_checksum_file_is_listed_with_its_remedy() {
    let (mut cluster, client, store) = start_log_nodes(&[]).await;
    let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    log.extend_to(&client, 2).await;
    log.wait_for_segments(&client, true).await;
    cluster.stop_nodes().await.unwrap();
    let segment = store.join(format_segment_key(log.timeline, SegmentIndex(1)));
    std::fs::remove_file(segment.with_extension("checksums-v1")).unwrap();
    for report in recover_twice(&cluster, &LOG_NODES).await {
        let expected = SEGMENT_BYTES..2 * SEGMENT_BYTES;
        assert_eq!(
            parse_missing_ranges(&report, log.timeline),
            [expected],
            "{report}"
        );
        assert!(report.contains("--add-checksums") && report.contains("no committed byte"));
    }
    cluster.start_nodes().await.unwrap();
    cluster
        .run_command(&["store", "verify", "--add-checksums"])
        .await;
    log.verify_content(&client, 0).await;
}

#[tokio::test]
async fn restore_that_keeps_every_write_counter_suspends_a_node_and_prevents_its_start() {
    let (mut cluster, client, store) = start_log_nodes(&[]).await;
    let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    let backup = create_exact_copy(&cluster, &store, "backup").await;
    log.extend_to(&client, 3).await;
    log.wait_for_segments(&client, true).await;
    // A node that has written a counter meanwhile notices the restore by that counter.
    exchange_directories(&backup, &store);
    let mut suspended = None;
    wait_until("a node is suspended", async || {
        suspended = LOG_NODES.into_iter().find(|&name| {
            let output = std::fs::read_to_string(&cluster.get_node(name).log_path).unwrap();
            output.contains("trimming are suspended")
        });
        suspended.is_some()
    })
    .await;
    cluster.stop_nodes().await.unwrap();
    expect_exits(&mut cluster, suspended.as_slice(), RESTORED_STORE_MESSAGE).await;
    recover_twice(&cluster, &LOG_NODES).await;
    cluster.start_nodes().await.unwrap();
    let client = cluster.connect_client().await;
    log.extend_to(&client, 5).await;
    log.wait_for_segments(&client, true).await;
}

#[tokio::test]
async fn gap_that_a_recovery_finds_is_a_finding_until_its_timeline_is_deleted() {
    let (mut cluster, client, store) = start_log_nodes(&[]).await;
    let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    log.extend_to(&client, 3).await;
    log.wait_for_segments(&client, true).await;
    cluster.stop_nodes().await.unwrap();
    std::fs::remove_file(store.join(format_segment_key(log.timeline, SegmentIndex(1)))).unwrap();
    recover_twice(&cluster, &LOG_NODES).await;
    let directory = &cluster.get_node(LOG_NODES[0]).data_directory;
    assert!(walbroker_remote_store::read_incomplete_timelines(directory).contains(&log.timeline));
    cluster.start_nodes().await.unwrap();
    wait_for_status_text(&cluster, "segment is missing", true).await;
    let catalog = client.get_catalog_client();
    catalog.delete_timelines(&[log.timeline]).await.unwrap();
    wait_for_status_text(&cluster, "segment is missing", false).await;
}

/// The store then equals one that was rolled back to just before the upload.
#[tokio::test]
async fn known_issue_loss_of_the_newest_segment_counts_as_a_restore() {
    let (mut cluster, client, store) = start_log_nodes(&[]).await;
    let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    // A periodic check can clear a node's expected segment just before the node is killed.
    for segment_count in 1..=10 {
        log.extend_to(&client, segment_count).await;
        log.wait_for_segments(&client, true).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        for name in LOG_NODES {
            let node = cluster.get_node_mut(name);
            node.kill_process().unwrap();
            let history =
                walbroker_remote_store::HistoryFile::open(&node.data_directory, &node.store);
            if let Some((timeline, segment)) = history.unwrap().get_expected_segment() {
                std::fs::remove_file(store.join(format_segment_key(timeline, segment))).unwrap();
                let mut command = tokio::process::Command::from(node.build_command());
                let output = tokio::time::timeout(
                    crate::support::TIMEOUT,
                    command.kill_on_drop(true).output(),
                )
                .await;
                let errors = String::from_utf8(output.unwrap().unwrap().stderr).unwrap();
                assert!(errors.contains(RESTORED_STORE_MESSAGE), "{errors}");
                return;
            }
            cluster.start_node(name).await.unwrap();
        }
    }
    panic!("no node has recorded an expected segment");
}

#[tokio::test]
async fn page_server_does_not_register_on_a_copy_that_the_log_nodes_refuse() {
    let (mut cluster, client, store) = start_cluster().await;
    let mut log = Log::create(&client).await;
    let copy = create_exact_copy(&cluster, &store, "copy").await;
    log.extend_to(&client, 1).await;
    log.wait_for_segments(&client, true).await;
    cluster.stop_nodes().await.unwrap();
    let count_batches = || {
        std::fs::read_dir(copy.join("catalog/batches"))
            .unwrap()
            .count()
    };
    let batch_count = count_batches();
    set_store(
        &mut cluster,
        &[&LOG_NODES[..], &[PAGE_SERVER]].concat(),
        &copy,
    );
    let log_path = cluster.get_node(PAGE_SERVER).log_path.clone();
    std::fs::remove_file(&log_path).unwrap();
    cluster.get_node_mut(PAGE_SERVER).start_process().unwrap();
    expect_exits(&mut cluster, &LOG_NODES, RESTORED_STORE_MESSAGE).await;
    wait_until("the page server waits", async || {
        assert_eq!(count_batches(), batch_count);
        std::fs::read_to_string(&log_path)
            .unwrap()
            .contains("waiting for a log node")
    })
    .await;
    cluster.stop_nodes().await.unwrap();
    assert_eq!(count_batches(), batch_count);
}

/// Returns the stopped cluster, its store, a backup of offloaded bytes, and a log whose objects were
/// merged since.
async fn merge_partials_after_backup() -> (TestCluster, [PathBuf; 2], Log) {
    let (mut cluster, client, store) = start_log_nodes(&LOG_NODES).await;
    let log = create_offloaded_log(&client).await;
    cluster.stop_nodes().await.unwrap();
    let backup = copy_store(&cluster, &store, "backup").await;
    // With larger disks, no offload follows the backup.
    for name in LOG_NODES {
        *cluster.get_node_mut(name).arguments.last_mut().unwrap() = "--disk-budget=256MiB".into();
    }
    let remote = RemoteStore::open(&cluster.get_store_settings()).unwrap();
    let partials = remote.get_partials(log.timeline, (64 << 20).try_into().unwrap());
    let merge = partials.archive_range(Lsn(0), log.content.clone().into(), ArchiveMode::Create);
    merge.await.unwrap();
    cluster.start_nodes().await.unwrap();
    wait_until("the superseded objects are deleted", async || {
        list_partials(&cluster, log.timeline).len() == 1
    })
    .await;
    (cluster, [store, backup], log)
}

#[tokio::test]
async fn bytes_that_a_merge_has_moved_are_recovered_from_the_objects_of_the_backup() {
    let (mut cluster, [store, backup], log) = merge_partials_after_backup().await;
    cluster.stop_nodes().await.unwrap();
    restore_directory(&backup, &store).unwrap();
    expect_complete_recovery(cluster, vec![log]).await;
}

#[tokio::test]
async fn running_nodes_keep_and_serve_the_partial_segments_of_a_store_that_is_rolled_back_in_place()
{
    let (mut cluster, [store, backup], log) = merge_partials_after_backup().await;
    // Another node's deletion of the same objects may still be in flight, and no node reports that.
    // It would remove restored objects, which `late_deletions` shows.
    cluster.stop_nodes().await.unwrap();
    cluster.start_nodes().await.unwrap();
    // The identity and the write counters stay, so no node notices the rollback.
    restore_directory(&backup.join("segments"), &store.join("segments")).unwrap();
    let client = cluster.connect_client().await;
    log.verify_content(&client, 0).await;
    // Each node sweeps 15 s after its start.
    cluster.stop_nodes().await.unwrap();
    cluster.start_nodes().await.unwrap();
    tokio::time::sleep(Duration::from_secs(18)).await;
    cluster.stop_nodes().await.unwrap();
    expect_complete_recovery(cluster, vec![log]).await;
}

#[tokio::test]
async fn uploaded_segment_is_recovered_from_the_disks_and_the_partial_segments_of_the_backup() {
    let (mut cluster, client, store) = start_log_nodes(&LOG_NODES).await;
    let mut log = create_offloaded_log(&client).await;
    // This consumer never reports, so the segment is not trimmed.
    let timeline = log.timeline.to_string();
    let arguments = [
        "timeline",
        "set-consumer",
        &timeline,
        "--external-consumer",
        "5000",
    ];
    crate::support::expect_success(cluster.build_command(&arguments), b"").await;
    cluster.stop_nodes().await.unwrap();
    let backup = copy_store(&cluster, &store, "backup").await;
    for name in LOG_NODES {
        *cluster.get_node_mut(name).arguments.last_mut().unwrap() = "--disk-budget=256MiB".into();
    }
    cluster.start_nodes().await.unwrap();
    let writer = client.open_writer(log.timeline).await.unwrap();
    for index in 34..64 {
        log.content.extend(vec![index; 1 << 20]);
        writer.append(vec![index; 1 << 20]).await.unwrap();
    }
    wait_until("the partial segments are deleted", async || {
        list_partials(&cluster, log.timeline).is_empty()
    })
    .await;
    drop((writer, client));
    cluster.stop_nodes().await.unwrap();
    restore_directory(&backup, &store).unwrap();
    expect_complete_recovery(cluster, vec![log]).await;
}

async fn expect_complete_recovery(mut cluster: TestCluster, logs: Vec<Log>) {
    for report in recover_twice(&cluster, &LOG_NODES).await {
        assert!(report.contains("no committed byte"), "{report}");
    }
    cluster.start_nodes().await.unwrap();
    let client = cluster.connect_client().await;
    for log in logs {
        log.verify_content(&client, 0).await;
    }
}

#[tokio::test]
async fn root_cannot_recover_from_the_data_directory_of_another_user() {
    if !rustix::process::geteuid().is_root() {
        return;
    }
    let (mut cluster, _, _) = start_log_nodes(&[]).await;
    cluster.stop_nodes().await.unwrap();
    let node = cluster.get_node(LOG_NODES[0]);
    let mut chown = std::process::Command::new("chown");
    chown.args(["-R", "65534"]).arg(&node.data_directory);
    expect_success(chown, b"").await;
    let mut command = node.build_command();
    command.arg("--recover-store");
    crate::support::expect_failure(command, "belongs to user 65534").await;
    let mut find = std::process::Command::new("find");
    find.arg(&node.data_directory).args(["-uid", "0"]);
    assert!(expect_success(find, b"").await.is_empty());
}
