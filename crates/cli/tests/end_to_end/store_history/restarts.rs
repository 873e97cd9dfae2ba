//! What a log node's start needs from its store, and what it records first.

use walbroker_core::catalog::ConsumerSpec;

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

#[tokio::test]
async fn known_issue_empty_disk_registers_on_an_outdated_copy_while_no_log_node_answers() {
    let (mut cluster, client, store) = start_log_nodes(&[]).await;
    let copy = copy_store(&cluster, &store, "copy").await;
    create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    cluster.stop_nodes().await.unwrap();
    let count_batches = || {
        std::fs::read_dir(copy.join("catalog/batches"))
            .unwrap()
            .count()
    };
    let batch_count = count_batches();
    set_store(&mut cluster, &LOG_NODES, &copy);
    cluster.get_node_mut(LOG_NODES[0]).wipe_disk().unwrap();
    let has_started = cluster.start_node(LOG_NODES[0]).await.is_ok();
    assert!(
        has_started && count_batches() > batch_count,
        "known issue no longer shows: an empty disk does not fork an outdated copy; remove it from the README and invert this test"
    );
}
