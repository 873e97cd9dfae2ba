//! Commands whose `--store` has another name than that of the nodes.

use std::process::Command;

use super::recovery::*;
use super::restarts::count_batches;
use super::*;

const TIMELINE: &str = "abababababababababababababababab";
const CREATION: [&str; 5] = ["timeline", "create", "--no-consumer", "--id", TIMELINE];

fn build_store_command(cluster: &TestCluster, store: &Path, arguments: &[&str]) -> Command {
    let mut command = cluster.build_command(arguments);
    command.arg("--store").arg(store);
    command
}

async fn start_on_copy(cluster: &mut TestCluster, store: &Path) -> PathBuf {
    cluster.stop_nodes().await.unwrap();
    let copy = create_exact_copy(cluster, store, "copy").await;
    set_store(cluster, &LOG_NODES, &copy);
    cluster.start_nodes().await.unwrap();
    copy
}

#[tokio::test]
async fn client_changes_nothing_in_the_old_store_after_a_move() {
    let (mut cluster, client, store) = start_log_nodes(&[]).await;
    let log = create_log(&client, EXTERNAL_CONSUMER, SEGMENT_BYTES).await;
    start_on_copy(&mut cluster, &store).await;
    let (id, batch_count) = (log.timeline.to_string(), count_batches(&store));
    for arguments in [
        &CREATION[..],
        &["timeline", "set-consumer", &id, "--external-consumer=5001"],
        &["timeline", "delete", &id],
    ] {
        let command = build_store_command(&cluster, &store, arguments);
        expect_failure(command, "copy").await;
    }
    assert_eq!(count_batches(&store), batch_count);
}

#[tokio::test]
async fn no_listing_shows_a_longer_fork_of_the_catalog() {
    let (cluster, client, store) = start_log_nodes(&[]).await;
    let copy = create_exact_copy(&cluster, &store, "copy").await;
    let log = create_log(&client, EXTERNAL_CONSUMER, SEGMENT_BYTES).await;
    wait_for_commit(&client, &log, &LOG_NODES).await;
    let remote = RemoteStore::open(&StoreSettings::from_directory(&copy)).unwrap();
    let fork = (CatalogClient::open(remote, CatalogScope::All, None).await).unwrap();
    while count_batches(&copy) <= count_batches(&store) {
        fork.advance_generation(NodeId(1)).await.unwrap();
    }
    let listing = build_store_command(&cluster, &copy, &["timeline", "list", "--offline"]);
    expect_failure(listing, "they use another copy").await;
    let listing = build_store_command(&cluster, &copy, &["timeline", "list"]);
    let listing = String::from_utf8(expect_success(listing, b"").await).unwrap();
    assert!(listing.contains(&log.timeline.to_string()), "{listing}");
}

#[tokio::test]
async fn another_name_of_the_same_store_works_beside_a_quorum_and_offline() {
    let (mut cluster, _, store) = start_log_nodes(&[]).await;
    let links = cluster.get_directory().join("links");
    link_prefixes(&links, &store);
    let steps = [
        (&[][..], None),
        (&LOG_NODES[..1], None),
        (&LOG_NODES[1..], Some("--offline")),
    ];
    for (names, flag) in steps {
        for &name in names {
            cluster.stop_node(name).await.unwrap();
        }
        let mut creation = build_store_command(&cluster, &links, &CREATION[..3]);
        creation.args(flag);
        let id = String::from_utf8(expect_success(creation, b"").await).unwrap();
        let arguments = Vec::from_iter(["timeline", "list"].into_iter().chain(flag));
        let listing = cluster.run_command(&arguments).await;
        assert!(listing.contains(id.trim()), "{listing}");
    }
}

#[tokio::test]
async fn change_needs_the_offline_flag_exactly_while_no_node_runs() {
    let (mut cluster, _, store) = start_log_nodes(&[]).await;
    let offline_creation = [&CREATION[..], &["--offline"]].concat();
    expect_failure(cluster.build_command(&offline_creation), "omit --offline").await;
    cluster.stop_nodes().await.unwrap();
    let batch_count = count_batches(&store);
    for arguments in [&CREATION[..], &["timeline", "list"]] {
        let mut command = cluster.build_command(arguments);
        command.arg("--timeout=1s");
        expect_failure(command, "pass --offline").await;
    }
    assert_eq!(count_batches(&store), batch_count);
    cluster.run_command(&offline_creation).await;
    cluster.start_nodes().await.unwrap();
    assert!(
        cluster
            .run_command(&["timeline", "list"])
            .await
            .contains(TIMELINE)
    );
}

#[tokio::test]
async fn running_client_follows_the_nodes_to_new_addresses_and_through_a_recovery() {
    let (mut cluster, client, store) = start_log_nodes(&[]).await;
    let backup = copy_store(&cluster, &store, "backup").await;
    let mut log = create_log(&client, EXTERNAL_CONSUMER, SEGMENT_BYTES).await;
    log.extend_to(&client, 0).await;
    wait_for_commit(&client, &log, &LOG_NODES).await;
    cluster.stop_nodes().await.unwrap();
    restore_directory(&backup, &store).unwrap();
    recover_twice(&cluster, &LOG_NODES).await;
    for name in LOG_NODES {
        cluster.get_node_mut(name).address = cluster.allocate_address().unwrap();
    }
    cluster.start_nodes().await.unwrap();
    create_log(&client, EXTERNAL_CONSUMER, SEGMENT_BYTES).await;
    log.extend_to(&client, 1).await;
    log.verify_content(&client, 0).await;
}

#[tokio::test]
async fn running_client_follows_a_recovery_that_ends_below_its_catalog_version() {
    let (mut cluster, client, store) = start_log_nodes(&[]).await;
    let [survivor, lost_nodes @ ..] = LOG_NODES;
    let backup = copy_store(&cluster, &store, "backup").await;
    let mut log = create_log(&client, EXTERNAL_CONSUMER, SEGMENT_BYTES).await;
    log.extend_to(&client, 0).await;
    wait_for_commit(&client, &log, &LOG_NODES).await;
    cluster.stop_node(survivor).await.unwrap();
    for _ in 0..30 {
        create_log(&client, EXTERNAL_CONSUMER, SEGMENT_BYTES).await;
    }
    cluster.stop_nodes().await.unwrap();
    restore_directory(&backup, &store).unwrap();
    for name in lost_nodes {
        cluster.get_node_mut(name).wipe_disk().unwrap();
    }
    recover_twice(&cluster, &[survivor]).await;
    cluster.start_nodes().await.unwrap();
    wait_until("the client has the recovered catalog", async || {
        client
            .get_catalog_client()
            .get_catalog()
            .get_timeline_count()
            == 1
    })
    .await;
    let mut log = create_log(&client, EXTERNAL_CONSUMER, SEGMENT_BYTES).await;
    log.extend_to(&client, 0).await;
    log.verify_content(&client, 0).await;
}

#[tokio::test]
async fn client_changes_nothing_in_a_retired_store_while_no_node_answers() {
    let (mut cluster, _, store) = start_log_nodes(&[]).await;
    cluster.stop_nodes().await.unwrap();
    move_store(&mut cluster, &store).await;
    let batch_count = count_batches(&store);
    for flag in [None, Some("--offline")] {
        let mut creation = build_store_command(&cluster, &store, &CREATION);
        creation.args(flag);
        expect_failure(creation, "is retired").await;
    }
    assert_eq!(count_batches(&store), batch_count);
}
