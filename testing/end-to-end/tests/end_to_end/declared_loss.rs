//! `node remove --declare-disk-lost` beside a second disk that is old or damaged.

use std::path::Path;

use walbroker_catalog::{ConsumerSpec, TimelineRequest};
use walbroker_client::Client;
use walbroker_core::protocol::Alarm;
use walbroker_core::{NodeId, TimelineId};
use walbroker_local_cluster::NodeName;
use walbroker_remote_store::HistoryFile;

use crate::recovery::cut_power;
use crate::support::{TestCluster, expect_failure, wait_until};

const NODES: [NodeId; 4] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4)];

/// Returns a timeline with its members, all of which have committed "record".
async fn start_with_record() -> (TestCluster, Client, TimelineId, [NodeId; 3]) {
    let cluster = TestCluster::start(|settings| {
        (settings.log_node_count, settings.rack_count) = (4, 4);
        settings.use_tls = true;
    })
    .await;
    let client = cluster.connect_client().await;
    // A page server's position would reveal a loss.
    let request = TimelineRequest {
        consumer: Some(ConsumerSpec::NONE),
        ..TimelineRequest::new(1.into())
    };
    let catalog = client.get_catalog_client();
    let spec = catalog.create_timelines(&[request]).await.unwrap()[0];
    let writer = client.open_writer(spec.id).await.unwrap();
    let end_lsn = writer.append("record").await.unwrap();
    for node in spec.membership.members {
        wait_until("the replica has the commit", async || {
            let state = client.get_reader().get_replica_state(node, spec.id).await;
            state.is_ok_and(|state| state.progress.commit_lsn == end_lsn)
        })
        .await;
    }
    (cluster, client, spec.id, spec.membership.members)
}

async fn start_nodes_except(cluster: &mut TestCluster, dead: NodeId) {
    for node in NODES.into_iter().filter(|&node| node != dead) {
        cluster.start_node(NodeName::LogNode(node)).await.unwrap();
    }
}

fn copy_directory(source: &Path, target: &Path) {
    let mut command = std::process::Command::new("cp");
    assert!(
        command
            .arg("-a")
            .args([source, target])
            .status()
            .unwrap()
            .success()
    );
}

/// What shows that a restored disk is old.
#[derive(Clone, Copy, PartialEq)]
enum Evidence {
    None,
    /// It is a copy of the files, and no snapshot of a block device.
    Fingerprints,
    /// The original disk has written to the store after its next saved counter.
    LaterCounters,
}

/// Leaves a commit only on a stopped member, and starts another on a copy from before that commit.
async fn start_with_restored_disk(
    is_warm_restart: bool,
    evidence: Evidence,
) -> (TestCluster, Client, TimelineId, [NodeId; 2]) {
    let (mut cluster, client, timeline, [restored, removed, lagging]) = start_with_record().await;
    let name = NodeName::LogNode(restored);
    let (directory, store) = (
        cluster.get_node(name).data_directory.clone(),
        cluster.get_store_settings(),
    );
    let read_counter = |directory: &Path| {
        HistoryFile::open(directory, &store)
            .unwrap()
            .get_write_counter()
    };
    wait_until("the node has saved a counter", async || {
        read_counter(&directory).is_some()
    })
    .await;
    for node in cluster.iter_nodes_mut() {
        // A broker would remember the commit that the disks lose.
        if node.name.get_node_id().is_none_or(|id| id == restored) {
            node.kill_process().unwrap();
        }
    }
    let backup = cluster.get_directory().join("backup");
    copy_directory(&directory, &backup);
    cluster.start_node(name).await.unwrap();
    let lagging_node = cluster.get_node_mut(NodeName::LogNode(lagging));
    lagging_node.kill_process().unwrap();
    let writer = client.open_writer(timeline).await.unwrap();
    writer.append(" and a lost one").await.unwrap();
    drop(writer);
    if evidence == Evidence::LaterCounters {
        wait_until("the node has saved another counter", async || {
            read_counter(&directory) > read_counter(&backup)
        })
        .await;
        // The final counter stands in for that of the next minute.
        cluster.stop_node(name).await.unwrap();
        cluster.start_node(name).await.unwrap();
    }
    for node in NODES {
        if is_warm_restart && node == removed {
            cluster
                .get_node_mut(NodeName::LogNode(node))
                .kill_process()
                .unwrap();
        } else {
            cut_power(&mut cluster, node);
        }
    }
    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::rename(&backup, &directory).unwrap();
    if evidence != Evidence::Fingerprints {
        std::fs::remove_file(directory.join("fingerprints")).unwrap();
        let manifest = std::fs::File::open(directory.join("manifest")).unwrap();
        manifest.set_modified(std::time::SystemTime::now()).unwrap();
    }
    start_nodes_except(&mut cluster, removed).await;
    (cluster, client, timeline, [restored, removed])
}

/// Loses a commit by a declaration, and expects the alarm once the removed node starts.
async fn lose_commit_and_start_removed_node(is_warm_restart: bool) {
    let (cluster, client, timeline, [restored, removed]) =
        start_with_restored_disk(is_warm_restart, Evidence::None).await;
    let (id, removed_id) = (timeline.to_string(), removed.to_string());
    (cluster.run_command(&["node", "remove", &removed_id, "--declare-disk-lost"])).await;

    let start = cluster.get_node(NodeName::LogNode(removed)).build_command();
    expect_failure(start, &format!("Timelines with lost bytes (1): {id}")).await;
    let state = client
        .get_reader()
        .get_replica_state(restored, timeline)
        .await;
    assert_eq!(state.unwrap().alarm, Some(Alarm::LogLost));
    let append = cluster.build_command(&["timeline", "append", &id, "more"]);
    expect_failure(append, "below the committed LSN 21").await;
}

#[tokio::test]
async fn warm_restart_of_a_removed_node_reports_the_commits_that_only_it_holds() {
    lose_commit_and_start_removed_node(true).await;
}

#[tokio::test]
async fn known_issue_declared_loss_beside_a_block_snapshot_is_silent_until_the_removed_node_starts()
{
    lose_commit_and_start_removed_node(false).await;
}

#[tokio::test]
async fn damaged_peer_does_without_a_lost_disk_only_if_the_operator_accepts_it() {
    let (mut cluster, _client, timeline, [damaged, removed, _]) = start_with_record().await;
    NODES.iter().for_each(|&node| cut_power(&mut cluster, node));
    (cluster.get_node_mut(NodeName::LogNode(damaged)).wipe_disk()).unwrap();
    start_nodes_except(&mut cluster, removed).await;
    let (id, removed_id) = (timeline.to_string(), removed.to_string());
    let build_arguments = |flag| ["node", "remove", &removed_id, "--declare-disk-lost", flag];
    let removal = cluster.build_command(&build_arguments("--stall-timeout=3s"));
    expect_failure(
        removal,
        &format!("--accept-damaged-peers. Timelines at risk (1): {id}"),
    )
    .await;
    (cluster.run_command(&build_arguments("--accept-damaged-peers"))).await;
    assert_eq!(
        cluster.run_command(&["timeline", "read", &id]).await,
        "record"
    );
}

#[tokio::test]
async fn old_disk_that_the_write_counter_reveals_waits_despite_a_declared_loss() {
    expect_wait_despite_declared_loss(Evidence::LaterCounters).await;
}

#[tokio::test]
async fn copied_disk_waits_despite_a_declared_loss() {
    expect_wait_despite_declared_loss(Evidence::Fingerprints).await;
}

async fn expect_wait_despite_declared_loss(evidence: Evidence) {
    let (mut cluster, _client, timeline, [_, removed]) =
        start_with_restored_disk(false, evidence).await;
    let (id, removed_id) = (timeline.to_string(), removed.to_string());
    // The timeout exceeds the 10 s after which the loss is declared.
    let arguments = [
        "node",
        "remove",
        &removed_id,
        "--declare-disk-lost",
        "--stall-timeout=25s",
    ];
    let expected = format!("--accept-damaged-peers. Timelines at risk (1): {id}");
    expect_failure(cluster.build_command(&arguments), &expected).await;
    cluster
        .start_node(NodeName::LogNode(removed))
        .await
        .unwrap();
    assert_eq!(
        cluster.run_command(&["timeline", "read", &id]).await,
        "record and a lost one"
    );
}

#[tokio::test]
async fn restored_disk_no_longer_counts_as_old_after_its_next_counter() {
    let (mut cluster, _client, _, [node, ..]) = start_with_record().await;
    let (name, settings) = (NodeName::LogNode(node), cluster.get_store_settings());
    let directory = cluster.get_node(name).data_directory.clone();
    let read_counter = |path: &Path| {
        HistoryFile::open(path, &settings)
            .unwrap()
            .get_saved_counter()
    };
    let wait_for_counter = async |previous| {
        wait_until("the node has saved a counter", async || {
            read_counter(&directory) != previous
        })
        .await
    };
    wait_for_counter(None).await;
    cut_power(&mut cluster, node);
    let saved = read_counter(&directory).unwrap();
    // The writes of an original disk that has run for ten more minutes.
    let store = walbroker_remote_store::RemoteStore::open(&settings).unwrap();
    for counter in saved.counter..saved.counter + 10 {
        let later = walbroker_remote_store::SavedCounter { counter, ..saved };
        store
            .write_counter(node, counter + 1, Some(later))
            .await
            .unwrap();
    }
    assert!(store.has_later_saved_counter(node, saved).await.unwrap());
    cluster.start_node(name).await.unwrap();
    wait_for_counter(Some(saved)).await;
    let saved = read_counter(&directory).unwrap();
    assert!(!store.has_later_saved_counter(node, saved).await.unwrap());
}
