//! Starts after a stop of the whole fleet, when no peer can verify the catalog yet.

use walbroker_catalog::ConsumerSpec;
use walbroker_remote_store::HistoryFile;

use super::changed_copies::start_waiting_node;
use super::recovery::*;
use super::*;
use crate::support::{build_command, expect_warning};

fn change_addresses(cluster: &mut TestCluster, names: &[NodeName]) {
    for &name in names {
        cluster.get_node_mut(name).address = cluster.allocate_address().unwrap();
    }
}

async fn open_stored_catalog(cluster: &TestCluster) -> CatalogClient {
    let store = RemoteStore::open(&cluster.get_store_settings()).unwrap();
    (CatalogClient::open(store, CatalogScope::All, None).await).unwrap()
}

#[tokio::test]
async fn waiting_page_server_finds_the_log_nodes_at_their_new_addresses() {
    let (mut cluster, _, _) = start_cluster().await;
    cluster.stop_nodes().await.unwrap();
    change_addresses(&mut cluster, &LOG_NODES);
    change_addresses(&mut cluster, &[PAGE_SERVER]);
    let server = cluster.get_node_mut(PAGE_SERVER);
    let log_offset = std::fs::read(&server.log_path).unwrap().len();
    server.start_process().unwrap();
    wait_until("the page server has loaded the old addresses", async || {
        let log = std::fs::read_to_string(&server.log_path).unwrap();
        log[log_offset..].contains("waiting for a log node")
    })
    .await;
    for name in LOG_NODES {
        cluster.start_node(name).await.unwrap();
    }
    cluster.wait_until_ready(PAGE_SERVER).await.unwrap();
}

#[tokio::test]
async fn node_starts_alone_after_the_deletion_of_its_expected_segment() {
    let (mut cluster, client, store) = start_log_nodes(&[]).await;
    let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    log.extend_to(&client, 1).await;
    log.wait_for_segments(&client, true).await;
    cluster.stop_nodes().await.unwrap();
    // A crash leaves this record, unless a periodic check has just cleared it.
    let node = cluster.get_node(LOG_NODES[0]);
    let mut history = HistoryFile::open(&node.data_directory, &node.store).unwrap();
    let segment = Some((log.timeline, SegmentIndex(0)));
    history.save_expected_segment(segment).await.unwrap();
    let catalog = open_stored_catalog(&cluster).await;
    catalog.delete_timelines(&[log.timeline]).await.unwrap();
    std::fs::remove_file(store.join(format_segment_key(log.timeline, SegmentIndex(0)))).unwrap();
    change_addresses(&mut cluster, &LOG_NODES);
    // This wait follows the store check and the registration. Only the deletion needs a second node.
    start_waiting_node(&mut cluster).await;
    cluster.start_node(LOG_NODES[1]).await.unwrap();
    cluster.wait_until_ready(LOG_NODES[0]).await.unwrap();
}

#[tokio::test]
async fn two_intact_disks_commit_after_a_recovery_of_changes_to_no_replica() {
    let (mut cluster, client, store) = start_cluster().await;
    let mut log = create_log(&client, EXTERNAL_CONSUMER, 4 * SEGMENT_BYTES).await;
    log.extend_to(&client, 1).await;
    wait_for_commit(&client, &log, &LOG_NODES).await;
    drop(client);
    let backup = copy_store(&cluster, &store, "backup").await;
    cluster.get_node_mut(PAGE_SERVER).kill_process().unwrap();
    cluster.start_node(PAGE_SERVER).await.unwrap();
    cluster.get_node_mut(PAGE_SERVER).kill_process().unwrap();
    cluster.stop_nodes().await.unwrap();
    restore_directory(&backup, &store).unwrap();
    recover_twice(&cluster, &LOG_NODES).await;
    for &name in &LOG_NODES[..2] {
        cluster.start_node(name).await.unwrap();
    }
    let client = cluster.connect_client().await;
    log.extend_to(&client, 2).await;
    log.verify_content(&client, 0).await;
}

/// Returns a command that asks a node which runs alone and has missed the second of two timelines.
async fn build_lone_node_command(arguments: &[&str]) -> (TestCluster, std::process::Command) {
    let (mut cluster, client, _) = start_log_nodes(&[]).await;
    let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    log.extend_to(&client, 0).await;
    wait_for_commit(&client, &log, &LOG_NODES).await;
    cluster.stop_node(LOG_NODES[2]).await.unwrap();
    create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    cluster.stop_nodes().await.unwrap();
    cluster.start_node(LOG_NODES[2]).await.unwrap();
    let address = cluster.get_node(LOG_NODES[2]).address.to_string();
    let mut command = build_command(cluster.get_directory(), arguments);
    command.env("WALBROKER_BROKER", cluster.get_broker_addresses().join(","));
    command.args(["--nodes", &address]);
    (cluster, command)
}

#[tokio::test]
async fn status_through_a_lone_node_shows_its_outdated_catalog_with_a_warning() {
    let (_cluster, command) = build_lone_node_command(&["status"]).await;
    let output = String::from_utf8(expect_success(command, b"").await).unwrap();
    assert!(output.contains(": 1 timeline,"), "{output}");
    assert!(output.contains("the catalog may be outdated"), "{output}");
}

#[tokio::test]
async fn lone_node_lists_the_timelines_of_its_store_and_reports_the_unverified_batch() {
    let (mut cluster, command) =
        build_lone_node_command(&["timeline", "list", "--json", "--allow-stale"]).await;
    let listing = expect_warning(command, "the object store of one node").await;
    let timelines: Vec<serde_json::Value> = serde_json::from_str(&listing).unwrap();
    assert_eq!(timelines.len(), 2);
    cluster.start_node(NodeName::Broker(1)).await.unwrap();
    wait_until("status names the batch", async || {
        let status = cluster.run_json_command(&["status"]).await;
        status["findings"]
            .to_string()
            .contains("catalog_unverified")
    })
    .await;
}

#[tokio::test]
async fn client_gets_an_unconfirmed_listing_from_a_lone_node_that_has_missed_a_change() {
    let (mut cluster, _) = build_lone_node_command(&[]).await;
    let settings =
        walbroker_client::ClientSettings::from_nodes([cluster.get_node(LOG_NODES[2]).address]);
    let client = Client::connect(&settings).await.unwrap();
    let catalog = client.get_catalog_client();
    assert!(!catalog.is_listing_confirmed());
    assert_eq!(catalog.get_catalog().get_timeline_count(), 1);
    assert!(catalog.look_up_all_timelines().await.is_err());
    cluster.start_node(LOG_NODES[0]).await.unwrap();
    wait_until("the client has the missed timeline", async || {
        catalog.get_catalog().get_timeline_count() == 2
    })
    .await;
}
