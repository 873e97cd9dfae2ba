//! What a log node's start needs from its store, and what it records first.

use walbroker_core::catalog::{CatalogScope, Change, ConsumerSpec};
use walbroker_remote_store::CatalogClient;

use super::recovery::*;
use super::*;

#[tokio::test]
async fn warm_restart_serves_while_the_directory_of_its_store_is_absent() {
    let (mut cluster, client, store) = start_log_nodes(&[]).await;
    let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    log.extend_to(&client, 1).await;
    log.wait_for_segments(&client, true).await;
    cluster.stop_nodes().await.unwrap();
    let [volume, unmounted] =
        ["volume", "unmounted"].map(|name| cluster.get_directory().join(name));
    std::fs::rename(&store, &unmounted).unwrap();
    std::os::unix::fs::symlink(&volume, &store).unwrap();
    cluster.start_nodes().await.unwrap();
    log.extend_to(&client, 2).await;

    std::fs::rename(&unmounted, &volume).unwrap();
    log.wait_for_segments(&client, true).await;
    log.verify_content(&client, 0).await;
}

/// Version 0.3.0 refuses a data directory only by the format version of this file.
#[tokio::test]
async fn log_node_without_a_verifier_records_the_format_version_before_it_serves() {
    let mut cluster = TestCluster::create(|_| {}).await;
    cluster.start_node(LOG_NODES[0]).await.unwrap();
    let node = cluster.get_node_mut(LOG_NODES[0]);
    node.kill_process().unwrap();
    let content = std::fs::read(node.data_directory.join("store-history")).unwrap();
    assert!(content.starts_with(b"WBSH\x02\0\0\0"));
}

#[tokio::test]
async fn node_that_could_not_write_its_final_counter_refuses_a_copy_without_its_last_segment() {
    let (mut cluster, client, store) = start_log_nodes(&[]).await;
    let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    let copy = copy_store(&cluster, &store, "copy").await;
    log.extend_to(&client, 1).await;
    log.wait_for_segments(&client, true).await;
    std::fs::rename(&store, cluster.get_directory().join("unmounted")).unwrap();
    cluster.stop_nodes().await.unwrap();
    set_store(&mut cluster, &LOG_NODES, &copy);
    for name in LOG_NODES {
        cluster.get_node_mut(name).start_process().unwrap();
    }
    wait_until("the uploader or its verifier exits", async || {
        let exits = cluster.poll_unplanned_exits();
        exits
            .iter()
            .any(|exit| exit.log_tail.contains(RESTORED_STORE_MESSAGE))
    })
    .await;
    for name in LOG_NODES {
        _ = cluster.get_node_mut(name).kill_process();
    }
}

fn count_batches(store: &Path) -> usize {
    std::fs::read_dir(store.join("catalog/batches"))
        .unwrap()
        .count()
}

/// Returns a stopped cluster whose first log node has an empty disk, and its outdated store.
async fn prepare_outdated_move() -> (TestCluster, PathBuf) {
    let (mut cluster, client, store) = start_log_nodes(&[]).await;
    let copy = copy_store(&cluster, &store, "copy").await;
    create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    cluster.stop_nodes().await.unwrap();
    set_store(&mut cluster, &LOG_NODES, &copy);
    cluster.get_node_mut(LOG_NODES[0]).wipe_disk().unwrap();
    (cluster, copy)
}

#[tokio::test]
async fn empty_disk_registers_only_once_a_log_node_answers() {
    let (mut cluster, copy) = prepare_outdated_move().await;
    let batch_count = count_batches(&copy);
    let node = cluster.get_node_mut(LOG_NODES[0]);
    node.start_process().unwrap();
    wait_until("the node waits for a verifier", async || {
        assert_eq!(count_batches(&copy), batch_count);
        let log = std::fs::read_to_string(&node.log_path).unwrap();
        log.matches("waiting for a log node to confirm").count() >= 3
    })
    .await;

    // A cold start on empty disks does not deadlock.
    for &name in &LOG_NODES[1..] {
        cluster.get_node_mut(name).wipe_disk().unwrap();
    }
    cluster.start_nodes().await.unwrap();
    cluster.wait_until_ready(LOG_NODES[0]).await.unwrap();
}

#[tokio::test]
async fn known_issue_empty_disks_confirm_an_outdated_copy_to_each_other() {
    let (mut cluster, copy) = prepare_outdated_move().await;
    let batch_count = count_batches(&copy);
    let second_node = cluster.get_node_mut(LOG_NODES[1]);
    second_node.wipe_disk().unwrap();
    second_node.start_process().unwrap();
    let has_started = cluster.start_node(LOG_NODES[0]).await.is_ok();
    let shows = has_started && count_batches(&copy) > batch_count;
    assert!(
        shows,
        "known issue no longer shows: empty disks fork an outdated copy; remove it from the README and invert this test"
    );
}

#[tokio::test]
async fn node_without_its_catalog_cache_applies_no_deletion_from_a_changed_copy() {
    let (mut cluster, client, store) = start_log_nodes(&[]).await;
    let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    log.extend_to(&client, 0).await;
    let has_log = async || {
        let state = client
            .get_reader()
            .get_replica_state(NodeId(1), log.timeline)
            .await;
        state.is_ok_and(|state| state.progress.flush_lsn.0 == log.content.len() as u64)
    };
    wait_until("the replica has the log", has_log).await;
    cluster.stop_node(LOG_NODES[0]).await.unwrap();
    let copy = copy_store(&cluster, &store, "copy").await;
    let remote = RemoteStore::open(&StoreSettings::from_directory(&copy)).unwrap();
    let catalog = CatalogClient::open(remote, CatalogScope::All, None)
        .await
        .unwrap();
    let deletion = vec![Change::DeleteTimeline(log.timeline)];
    catalog.commit_unconditionally(deletion).await.unwrap();
    let directory = &cluster.get_node(LOG_NODES[0]).data_directory;
    std::fs::remove_file(directory.join("catalog/all.catalog")).unwrap();
    set_store(&mut cluster, &LOG_NODES[..1], &copy);
    // The second start finds the cache that the first has written.
    for _ in 0..2 {
        let start = cluster.get_node(LOG_NODES[0]).build_command();
        expect_failure(start, copy.to_str().unwrap()).await;
    }

    // No peer can supply the log again.
    for &name in &LOG_NODES[1..] {
        cluster.get_node_mut(name).kill_process().unwrap();
    }
    set_store(&mut cluster, &LOG_NODES[..1], &store);
    cluster.start_node(LOG_NODES[0]).await.unwrap();
    wait_until("the replica still has the log", has_log).await;
}
