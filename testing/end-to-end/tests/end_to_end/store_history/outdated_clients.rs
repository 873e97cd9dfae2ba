//! Commands whose `--store` has another name than that of the nodes.

use std::process::Command;

use super::recovery::*;
use super::restarts::count_batches;
use super::*;
use crate::support::collect_output;

const TIMELINE: &str = "abababababababababababababababab";
const CREATION: [&str; 5] = ["timeline", "create", "--no-consumer", "--id", TIMELINE];

fn build_store_command(cluster: &TestCluster, store: &Path, arguments: &[&str]) -> Command {
    let mut command = cluster.build_command(arguments);
    command.arg("--store").arg(store);
    command
}

async fn start_on_copy(cluster: &mut TestCluster, store: &Path) -> PathBuf {
    cluster.stop_nodes().await.unwrap();
    let copy = copy_store(cluster, store, "copy").await;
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
async fn listing_fails_on_a_longer_fork_of_the_catalog() {
    let (cluster, client, store) = start_log_nodes(&[]).await;
    let copy = copy_store(&cluster, &store, "copy").await;
    let log = create_log(&client, EXTERNAL_CONSUMER, SEGMENT_BYTES).await;
    wait_for_commit(&client, &log, &LOG_NODES).await;
    let remote = RemoteStore::open(&StoreSettings::from_directory(&copy)).unwrap();
    let fork = (CatalogClient::open(remote, CatalogScope::All, None).await).unwrap();
    while count_batches(&copy) <= count_batches(&store) {
        fork.advance_generation(NodeId(1)).await.unwrap();
    }
    let listing = build_store_command(&cluster, &copy, &["timeline", "list"]);
    expect_failure(listing, "they use another copy").await;
}

#[tokio::test]
async fn another_name_of_the_same_store_works_beside_any_number_of_nodes() {
    let (mut cluster, _, store) = start_log_nodes(&[]).await;
    let links = cluster.get_directory().join("links");
    link_prefixes(&links, &store);
    for name in LOG_NODES.map(Some).into_iter().chain([None]) {
        let creation = build_store_command(&cluster, &links, &CREATION[..3]);
        let id = String::from_utf8(expect_success(creation, b"").await).unwrap();
        let listing = cluster.run_command(&["timeline", "list"]).await;
        assert!(listing.contains(id.trim()), "{listing}");
        if let Some(name) = name {
            cluster.stop_node(name).await.unwrap();
        }
    }
}

/// A change of a stopped fleet's catalog has the same inputs.
#[tokio::test]
async fn known_issue_client_changes_the_old_store_while_no_node_answers() {
    let (mut cluster, _, store) = start_log_nodes(&[]).await;
    let copy = start_on_copy(&mut cluster, &store).await;
    cluster.stop_nodes().await.unwrap();
    let creation = collect_output(build_store_command(&cluster, &store, &CREATION), b"").await;
    cluster.start_nodes().await.unwrap();
    let listing = build_store_command(&cluster, &copy, &["timeline", "list"]);
    let listing = String::from_utf8(expect_success(listing, b"").await).unwrap();
    assert!(
        creation.status.success() && !listing.contains(TIMELINE),
        "known issue no longer shows: remove it from docs/known-issues.md and invert this test"
    );
}
