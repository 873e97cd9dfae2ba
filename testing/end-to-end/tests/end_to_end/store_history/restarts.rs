//! What a log node's start needs from its store, and what it records first.

use std::collections::BTreeSet;

use walbroker_catalog::ConsumerSpec;

use super::recovery::*;
use super::*;
use crate::support::build_command;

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
    let copy = create_exact_copy(&cluster, &store, "copy").await;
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
async fn recovery_completes_a_bucket_move_whose_copy_one_node_refuses() {
    let mut cluster = TestCluster::start(|settings| {
        (settings.store, settings.page_server_count) = (None, 0);
        settings.log_node_count = 6;
    })
    .await;
    let names = Vec::from_iter((1..=6).map(NodeId).map(NodeName::LogNode));
    let store = PathBuf::from(cluster.get_store_settings().store.unwrap());
    let client = cluster.connect_client().await;
    let request = TimelineRequest {
        consumer: Some(ConsumerSpec::NONE),
        segment_size: SEGMENT_BYTES.try_into().unwrap(),
        members: Some([1, 2, 3].map(NodeId)),
        ..TimelineRequest::new(1.into())
    };
    let catalog = client.get_catalog_client();
    catalog.create_timelines(&[request]).await.unwrap();
    let mut log = Log {
        timeline: request.id,
        content: Vec::new(),
    };
    log.extend_to(&client, 1).await;
    log.wait_for_segments(&client, true).await;
    for &name in &names[..5] {
        cluster.stop_node(name).await.unwrap();
    }
    let copy = create_exact_copy(&cluster, &store, "copy").await;
    cluster.stop_node(names[5]).await.unwrap();
    set_store(&mut cluster, &names, &copy);
    for &name in &names {
        cluster.get_node_mut(name).start_process().unwrap();
    }
    expect_exits(&mut cluster, &names[5..], RESTORED_STORE_MESSAGE).await;
    log.extend_to(&client, 4).await;
    log.wait_for_segments(&client, true).await;

    cluster.stop_nodes().await.unwrap();
    for &name in names.iter().chain(&names) {
        recover_store(&cluster, name).await;
    }
    cluster.start_nodes().await.unwrap();
    log.verify_content(&client, 0).await;
    (cluster.run_command(&["store", "verify", "--store", copy.to_str().unwrap()])).await;
}

#[tokio::test]
async fn page_server_that_waits_in_its_start_is_critical() {
    let (mut cluster, _client, store) = start_cluster().await;
    for name in [PAGE_SERVER].into_iter().chain(LOG_NODES) {
        cluster.stop_node(name).await.unwrap();
    }
    move_store(&mut cluster, &store).await;
    let names = [LOG_NODES[0], LOG_NODES[1], PAGE_SERVER];
    for name in names {
        cluster.get_node_mut(name).start_process().unwrap();
    }
    for name in &names[..2] {
        cluster.wait_until_ready(*name).await.unwrap();
    }
    // The findings of the stop end meanwhile.
    tokio::time::sleep(Duration::from_secs(10)).await;
    wait_for_status_text(&cluster, "every page server is down", true).await;
    cluster.get_node_mut(PAGE_SERVER).check_process().unwrap();
}

#[tokio::test]
async fn empty_disk_counts_as_unverified_while_it_waits_in_its_start() {
    let (mut cluster, _) = prepare_outdated_move().await;
    let node = cluster.get_node_mut(LOG_NODES[0]);
    node.start_process().unwrap();
    let mut count = None;
    wait_until("the node has the metric", async || {
        count = (node
            .fetch_metric("walbroker_log_node_unverified_replicas")
            .await)
            .ok();
        count.is_some()
    })
    .await;
    assert_eq!(count, Some(1.0));
    node.kill_process().unwrap();
}

pub(super) fn count_batches(store: &Path) -> usize {
    std::fs::read_dir(store.join("catalog/batches"))
        .unwrap()
        .count()
}

/// Returns a stopped cluster whose first log node has an empty disk, and its outdated store.
async fn prepare_outdated_move() -> (TestCluster, PathBuf) {
    let (mut cluster, client, store) = start_log_nodes(&[]).await;
    let copy = create_exact_copy(&cluster, &store, "copy").await;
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

/// Starts `names`, and waits until each has run a check after all have started. None may change `copy`.
async fn expect_unconfirmed_starts(cluster: &mut TestCluster, names: &[NodeName], copy: &Path) {
    let batch_count = count_batches(copy);
    for &name in names {
        cluster.get_node_mut(name).start_process().unwrap();
    }
    for &name in names.iter().chain(names) {
        let count_warnings = || {
            let log = std::fs::read_to_string(&cluster.get_node(name).log_path).unwrap();
            log.matches("waiting for a log node to confirm").count()
        };
        let first_count = count_warnings();
        wait_until("the node waits for a verifier", async || {
            assert_eq!(count_batches(copy), batch_count);
            count_warnings() >= first_count + 2
        })
        .await;
    }
}

#[tokio::test]
async fn empty_disks_do_not_confirm_an_outdated_copy_to_each_other() {
    let (mut cluster, copy) = prepare_outdated_move().await;
    cluster.get_node_mut(LOG_NODES[1]).wipe_disk().unwrap();
    expect_unconfirmed_starts(&mut cluster, &LOG_NODES[..2], &copy).await;
}

#[tokio::test]
async fn empty_disk_with_a_new_address_or_id_waits_until_the_operator_vouches_for_the_store() {
    let (mut cluster, copy) = prepare_outdated_move().await;
    let new_node = NodeName::LogNode(NodeId(9));
    cluster.add_node(new_node, "rack-9").unwrap();
    set_store(&mut cluster, &[new_node], &copy);
    cluster.get_node_mut(LOG_NODES[0]).address = cluster.allocate_address().unwrap();
    expect_unconfirmed_starts(&mut cluster, &[LOG_NODES[0], new_node], &copy).await;

    let node = cluster.get_node_mut(LOG_NODES[1]);
    node.wipe_disk().unwrap();
    node.arguments.push("--replace-generation=1".into());
    cluster.start_node(LOG_NODES[1]).await.unwrap();
    for name in [LOG_NODES[0], new_node] {
        cluster.wait_until_ready(name).await.unwrap();
    }
}

#[tokio::test]
async fn rebooted_disk_that_predates_an_outdated_copy_does_not_register_on_it() {
    let (mut cluster, client, store) = start_log_nodes(&[]).await;
    cluster.stop_node(LOG_NODES[2]).await.unwrap();
    let copy = create_exact_copy(&cluster, &store, "copy").await;
    create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    cluster.stop_nodes().await.unwrap();
    set_store(&mut cluster, &LOG_NODES, &copy);
    let (node, batch_count) = (cluster.get_node_mut(LOG_NODES[2]), count_batches(&copy));
    std::fs::remove_dir_all(&node.runtime_directory).unwrap();
    node.start_process().unwrap();
    wait_until("the node waits for a verifier", async || {
        let log = std::fs::read_to_string(&node.log_path).unwrap();
        log.contains("confirm the new store location")
    })
    .await;
    // Each check of the store writes the node's counter with a new nonce.
    let read_counters = || {
        let entries = std::fs::read_dir(copy.join("probes/counters")).unwrap();
        BTreeSet::from_iter(entries.filter_map(|entry| std::fs::read(entry.ok()?.path()).ok()))
    };
    let mut counters = read_counters();
    let first_count = counters.len();
    wait_until("the node has repeated its check", async || {
        counters.extend(read_counters());
        counters.len() >= first_count + 4
    })
    .await;
    assert_eq!(count_batches(&copy), batch_count);
}

#[tokio::test]
async fn empty_disk_starts_on_a_moved_store_beside_a_dead_node() {
    let (mut cluster, _, store) = start_log_nodes(&[]).await;
    cluster.stop_nodes().await.unwrap();
    move_store(&mut cluster, &store).await;
    cluster.get_node_mut(LOG_NODES[1]).wipe_disk().unwrap();
    for &name in &LOG_NODES[..2] {
        cluster.start_node(name).await.unwrap();
    }
    let address = cluster.get_node(LOG_NODES[0]).address.to_string();
    let arguments = [
        "timeline",
        "create",
        "--no-consumer",
        "--timeout=90s",
        "--nodes",
        &address,
    ];
    expect_success(build_command(cluster.get_directory(), &arguments), b"").await;
}
