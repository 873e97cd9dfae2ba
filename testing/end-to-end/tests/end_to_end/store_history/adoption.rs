//! A copy of the store is read-only until `walbroker store adopt`.

use std::collections::BTreeMap;

use walbroker_catalog::ConsumerSpec;
use walbroker_client::ClientSettings;
use walbroker_proto::v1::VerifyObjectRequest;
use walbroker_proto::v1::object_verification_client::ObjectVerificationClient;
use walbroker_remote_store::{AdoptionSource, HistoryFile, StoreId};

use super::changed_copies::delete_timeline;
use super::recovery::*;
use super::*;
use crate::support::TIMEOUT;

const COPY_MESSAGE: &str = "it is a copy or a restored backup";

/// Does what the operator of a clone does, whose network has none of the original's nodes.
pub(super) async fn adopt_for_staging(copy: &Path) {
    let store = RemoteStore::open(&StoreSettings::from_directory(copy)).unwrap();
    store
        .adopt_store(AdoptionSource::Backup(None))
        .await
        .unwrap();
}

fn read_objects(store: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let entries = walkdir::WalkDir::new(store).into_iter().map(Result::unwrap);
    let files = entries.filter(|entry| entry.file_type().is_file());
    files
        .map(|entry| {
            (
                entry.path().to_owned(),
                std::fs::read(entry.path()).unwrap(),
            )
        })
        .collect()
}

async fn connect_to_store(store: &Path) -> Client {
    let settings = ClientSettings {
        timeout: TIMEOUT,
        ..ClientSettings::new(StoreSettings::from_directory(store))
    };
    Client::connect(&settings).await.unwrap()
}

/// Returns a running cluster whose disks have recorded their store, and a log with a trimmed segment.
async fn start_with_log() -> (TestCluster, PathBuf, Log) {
    let (cluster, client, store) = start_log_nodes(&[]).await;
    let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    log.extend_to(&client, 1).await;
    log.wait_for_segments(&client, true).await;
    wait_for_recorded_stores(&cluster).await;
    (cluster, store, log)
}

async fn wait_for_recorded_stores(cluster: &TestCluster) {
    for node in LOG_NODES.map(|name| cluster.get_node(name)) {
        wait_until("the disk has recorded its store", async || {
            let history = HistoryFile::open(&node.data_directory, &node.store).unwrap();
            (history.get_store_id()).is_some_and(|id| id != StoreId::UNASSIGNED)
        })
        .await;
    }
}

async fn expect_working_cluster(cluster: &mut TestCluster, store: &Path, log: &mut Log) {
    set_store(cluster, &LOG_NODES, store);
    cluster.start_nodes().await.unwrap();
    let client = connect_to_store(store).await;
    let segment_count = log.content.len() as u64 / SEGMENT_BYTES + 1;
    log.extend_to(&client, segment_count).await;
    log.wait_for_segments(&client, true).await;
    log.verify_content(&client, 0).await;
    create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
}

#[tokio::test]
async fn no_process_changes_a_copy_whether_or_not_it_has_the_name_of_the_original() {
    let (mut cluster, store, mut log) = start_with_log().await;
    cluster.stop_nodes().await.unwrap();
    let other = copy_store(&cluster, &store, "other").await;
    // A warm restart, a reboot at a new address, an empty disk, a page server and a client.
    std::fs::remove_dir_all(&cluster.get_node(LOG_NODES[1]).runtime_directory).unwrap();
    cluster.get_node_mut(LOG_NODES[1]).address = cluster.allocate_address().unwrap();
    cluster.get_node_mut(LOG_NODES[2]).wipe_disk().unwrap();
    cluster.add_node(PAGE_SERVER, "rack-1").unwrap();
    let names = [&LOG_NODES[..], &[PAGE_SERVER]].concat();
    for copy in [&other, &store] {
        let objects = read_objects(copy);
        set_store(&mut cluster, &names, copy);
        expect_exits(&mut cluster, &names, COPY_MESSAGE).await;
        let mut deletion =
            cluster.build_command(&["timeline", "delete", &log.timeline.to_string()]);
        deletion.args(["--offline", "--store"]).arg(copy);
        expect_failure(deletion, COPY_MESSAGE).await;
        assert!(read_objects(copy) == objects);
        exchange_directories(&other, &store);
    }
    expect_working_cluster(&mut cluster, &store, &mut log).await;
}

#[tokio::test]
async fn two_nodes_apply_no_deletion_from_a_staging_copy_while_the_third_is_down() {
    let (mut cluster, store, mut log) = start_with_log().await;
    cluster.stop_nodes().await.unwrap();
    let copy = copy_store(&cluster, &store, "copy").await;
    adopt_for_staging(&copy).await;
    delete_timeline(&copy, log.timeline).await;
    set_store(&mut cluster, &LOG_NODES, &copy);
    expect_exits(&mut cluster, &LOG_NODES[..2], "no complete copy").await;
    set_store(&mut cluster, &LOG_NODES, &store);
    for &name in &LOG_NODES[..2] {
        cluster.start_node(name).await.unwrap();
    }
    wait_for_commit(&cluster.connect_client().await, &log, &LOG_NODES[..2]).await;
    expect_working_cluster(&mut cluster, &store, &mut log).await;
}

#[tokio::test]
async fn adoption_needs_stopped_nodes_and_a_complete_copy_and_retires_the_original() {
    let (mut cluster, store, mut log) = start_with_log().await;
    let copy = copy_store(&cluster, &store, "copy").await;
    expect_failure(build_adoption(&cluster, &copy, &store), "node 1 still runs").await;
    for &name in &LOG_NODES[..2] {
        cluster.stop_node(name).await.unwrap();
    }
    cluster.get_node_mut(LOG_NODES[2]).pause_process().unwrap();
    expect_failure(build_adoption(&cluster, &copy, &store), "node 3 still runs").await;
    cluster.get_node_mut(LOG_NODES[2]).kill_process().unwrap();
    expect_failure(build_adoption(&cluster, &copy, &store), "missing or differ").await;
    expect_failure(build_adoption(&cluster, &store, &copy), COPY_MESSAGE).await;
    let absent = cluster.get_directory().join("absent");
    expect_failure(
        build_adoption(&cluster, &copy, &absent),
        "pass only --restored",
    )
    .await;
    expect_working_cluster(&mut cluster, &store, &mut log).await;

    cluster.stop_nodes().await.unwrap();
    let moved = move_store(&mut cluster, &store).await;
    let output = expect_success(build_adoption(&cluster, &moved, &store), b"").await;
    assert!(String::from_utf8(output).unwrap().contains("is already"));
    set_store(&mut cluster, &LOG_NODES, &store);
    expect_exits(&mut cluster, &LOG_NODES, "is retired").await;
    expect_working_cluster(&mut cluster, &moved, &mut log).await;

    // The way back is another move.
    cluster.stop_nodes().await.unwrap();
    restore_directory(&moved, &store).unwrap();
    expect_success(build_adoption(&cluster, &store, &moved), b"").await;
    expect_working_cluster(&mut cluster, &store, &mut log).await;
}

#[tokio::test]
async fn backup_in_a_new_location_needs_an_adoption_and_the_recovery_of_each_disk() {
    let (mut cluster, store, _) = start_with_log().await;
    let backup = copy_store(&cluster, &store, "backup").await;
    let client = cluster.connect_client().await;
    // Its consumer never reports, so the disks keep what the backup lacks.
    let mut log = create_log(&client, EXTERNAL_CONSUMER, SEGMENT_BYTES).await;
    log.extend_to(&client, 2).await;
    log.wait_for_segments(&client, false).await;
    cluster.stop_nodes().await.unwrap();
    set_store(&mut cluster, &LOG_NODES, &backup);
    let mut recovery = cluster.get_node(LOG_NODES[0]).build_command();
    recovery.arg("--recover-store");
    let objects = read_objects(&backup);
    expect_failure(recovery, COPY_MESSAGE).await;
    assert!(read_objects(&backup) == objects);

    let build_restore = || {
        let mut adoption = build_adoption(&cluster, &backup, &store);
        adoption.arg("--restored");
        adoption
    };
    let prefix = format_segment_prefix(log.timeline);
    expect_failure(build_restore(), &format!("such as {prefix}")).await;
    std::fs::remove_dir_all(store.join(prefix)).unwrap();
    expect_success(build_restore(), b"").await;
    for report in recover_twice(&cluster, &LOG_NODES).await {
        assert!(report.contains("no committed byte"), "{report}");
    }
    let creation = cluster.build_command(&["timeline", "create", "--no-consumer"]);
    expect_failure(creation, "is retired").await;
    cluster.start_nodes().await.unwrap();
    log.verify_content(&connect_to_store(&backup).await, 0)
        .await;
    let verification = ["store", "verify", "--store", backup.to_str().unwrap()];
    cluster.run_command(&verification).await;
}

#[tokio::test]
async fn backup_does_not_retire_the_only_store_with_a_tail_object_or_a_page_layer() {
    let (mut cluster, store, log) = start_with_log().await;
    cluster.stop_nodes().await.unwrap();
    let backup = copy_store(&cluster, &store, "backup").await;
    let build_restore = || {
        let mut adoption = build_adoption(&cluster, &backup, &store);
        adoption.arg("--restored");
        adoption
    };
    let layer_key = format!("checkpoints/0/history/{}/all-1", log.timeline);
    for key in ["tails/1/1-1-1.v1", &layer_key] {
        let write_object = |path: PathBuf| {
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, "content").unwrap();
        };
        write_object(store.join(key));
        expect_failure(build_restore(), &format!("such as {key}")).await;
        write_object(backup.join(key));
    }
    expect_success(build_restore(), b"").await;
}

/// One trusted miss would make every starting node on the adopted store exit.
#[tokio::test]
async fn running_node_on_a_retired_store_denies_no_object() {
    let (cluster, store, _) = start_with_log().await;
    let client = cluster.connect_client().await;
    let request = VerifyObjectRequest {
        cluster: (client.get_catalog_client().get_catalog().get_cluster_id()).to_string(),
        key: "probes/absent".to_owned(),
        byte_count: 8,
        ..VerifyObjectRequest::default()
    };
    let address = cluster.get_node(LOG_NODES[0]).address.to_string();
    let channel = client.get_transport().create_node_channel(&address);
    let mut verifier = ObjectVerificationClient::new(channel.unwrap());
    let reply = verifier.verify_object(request.clone()).await.unwrap();
    assert!(!reply.get_ref().has_object);

    let copy = copy_store(&cluster, &store, "copy").await;
    let [old, new] =
        [store, copy].map(|path| RemoteStore::open(&StoreSettings::from_directory(&path)).unwrap());
    let source = AdoptionSource::Backup(Some(&old));
    new.adopt_store(source).await.unwrap();
    let status = verifier.verify_object(request).await.unwrap_err();
    assert!(status.message().contains("is retired"), "{status}");
}

#[tokio::test]
async fn renamed_directory_needs_no_adoption_but_a_copy_by_hard_links_does() {
    let (mut cluster, store, mut log) = start_with_log().await;
    cluster.stop_nodes().await.unwrap();
    let [linked, renamed] = ["linked", "renamed"].map(|name| cluster.get_directory().join(name));
    let mut command = std::process::Command::new("cp");
    command.arg("-al").args([&store, &linked]);
    expect_success(command, b"").await;
    set_store(&mut cluster, &LOG_NODES, &linked);
    expect_exits(&mut cluster, &LOG_NODES, COPY_MESSAGE).await;
    std::fs::rename(&store, &renamed).unwrap();
    expect_working_cluster(&mut cluster, &renamed, &mut log).await;
}

#[tokio::test]
async fn store_of_an_earlier_release_gets_an_identity_and_its_older_copies_get_none() {
    let (mut cluster, store, mut log) = start_with_log().await;
    cluster.stop_nodes().await.unwrap();
    std::fs::remove_dir_all(store.join("catalog/identity")).unwrap();
    for name in LOG_NODES {
        std::fs::remove_file(cluster.get_node(name).data_directory.join("store-history")).unwrap();
    }
    expect_working_cluster(&mut cluster, &store, &mut log).await;
    wait_for_recorded_stores(&cluster).await;
    cluster.stop_nodes().await.unwrap();

    // Unlike a real backup from before the upgrade, it has every write counter.
    let backup = copy_store(&cluster, &store, "backup").await;
    std::fs::remove_dir_all(backup.join("catalog/identity")).unwrap();
    set_store(&mut cluster, &LOG_NODES, &backup);
    expect_exits(&mut cluster, &LOG_NODES, "lacks catalog/identity/marker").await;
    assert!(!backup.join("catalog/identity").exists());
}
