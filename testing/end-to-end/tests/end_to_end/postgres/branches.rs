//! Servers that leave a lineage before its newest timeline, or before that timeline has a record.

use walbroker_catalog::{Catalog, CatalogScope, Change, TimelineLink, TimelineRequest};
use walbroker_client::Client;
use walbroker_core::{NodeId, TimelineId};
use walbroker_harness::postgres::read_output;
use walbroker_local_cluster::Signal;
use walbroker_postgres::{PostgresError, format_lsn, read_wal_file};
use walbroker_remote_store::{CatalogClient, RemoteStore};

use super::fixture::*;
use super::operations::*;
use super::promotions::recover_rows;
use crate::support::{TIMEOUT, expect_failure};

/// Recovers to a point that precedes `row_count` rows and a failover whose timeline stays empty.
async fn branch_before_promotion(row_count: u32) {
    let mut fixture = Fixture::start().await;
    let mut backup = fixture.create_backup("recovery.signal").await;
    let later = fixture
        .create_named_backup("later", "recovery.signal")
        .await;
    let standby = fixture.start_standby("standby", "").await;
    fixture.insert_rows(100).await;
    let sql = "SELECT pg_create_restore_point('early')";
    fixture.primary.run_query(sql).await.unwrap();
    fixture.insert_rows(row_count).await;
    fixture.destroy_primary().await;
    fixture.run_failover(&standby).await;
    fixture.fence_timeline().await;

    let settings = "recovery_target_name = 'early'\nrecovery_target_action = promote";
    backup.append_settings(settings).unwrap();
    complete_recovery(&mut backup).await;
    let command = fixture.build_init_command(&backup, &[]);
    expect_failure(command, "has confirmed WAL up to").await;
    enable_synchronous_ingest(&mut backup).await;
    let timeline = fixture.run_init(&backup, &["--branch"]).await;
    fixture.attach_primary(backup, &timeline).await;
    fixture.insert_rows(5).await;
    assert_eq!(recover_rows(later, "").await, "105");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn empty_timeline_hides_no_commit_of_its_predecessor() {
    branch_before_promotion(50).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn branch_can_start_segments_before_an_earlier_promotion() {
    branch_before_promotion(50_000).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn empty_branch_at_a_segment_boundary_hides_the_abandoned_commits() {
    let mut fixture = Fixture::start().await;
    let mut backup = fixture.create_backup("recovery.signal").await;
    let later = fixture
        .create_named_backup("later", "recovery.signal")
        .await;
    fixture.insert_rows(100).await;
    let lsn = query_lsn(&fixture.primary, "pg_switch_wal()").await;
    fixture.insert_rows(1).await;
    fixture.destroy_primary().await;
    fixture.fence_timeline().await;

    let settings = format!(
        "recovery_target_lsn = '{}'\nrecovery_target_inclusive = off\nrecovery_target_action = promote",
        format_lsn(lsn)
    );
    backup.append_settings(&settings).unwrap();
    complete_recovery(&mut backup).await;
    enable_synchronous_ingest(&mut backup).await;
    fixture.run_init(&backup, &["--branch"]).await;
    assert_eq!(recover_rows(later, "").await, "100");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_from_an_empty_timeline_promotes_a_standby_of_its_predecessor() {
    let mut fixture = Fixture::start_without_module().await;
    let backup = fixture.create_backup("recovery.signal").await;
    let mut first = fixture.start_streaming_standby("first").await;
    let mut second = fixture.start_streaming_standby("second").await;
    let mut third = fixture.start_standby("third", "").await;
    fixture.insert_rows(100).await;
    // The second standby is segments beyond the sealed end, and segments before the first one.
    fixture.ingest.kill_process().unwrap();
    insert_local_rows(&fixture.primary, 40_000).await;
    wait_for_rows(&mut second, 40_100).await;
    second.stop_server(Signal::INT).await.unwrap();
    insert_local_rows(&fixture.primary, 40_000).await;
    wait_for_rows(&mut first, 80_100).await;
    fixture.primary.stop_server(Signal::QUIT).await.unwrap();
    fixture.run_failover(&first).await;
    first.stop_server(Signal::QUIT).await.unwrap();

    second.start_server().await.unwrap();
    wait_for_rows(&mut second, 40_100).await;
    let timeline = fixture.run_failover(&second).await;
    fixture.attach_primary(second, &timeline).await;
    fixture.insert_rows(1).await;
    wait_for_rows(&mut third, 40_101).await;
    assert_eq!(recover_rows(backup, "").await, "40101");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn segment_of_a_deleted_timeline_is_not_the_end_of_the_log() {
    let mut fixture = Fixture::start().await;
    let standby = fixture.start_standby("standby", "").await;
    let predecessor = fixture.spec.id.to_string();
    let timeline = fixture.run_failover(&standby).await;
    let cluster = &fixture.cluster;
    let deletion = ["timeline", "delete", &predecessor, "--discard-predecessor"];
    cluster.run_command(&deletion).await;

    let switch_index = query_lsn(&standby, "pg_last_wal_replay_lsn()").await.0 / SEGMENT_BYTES;
    // Only a server that recovers into the successor asks for this file after a miss on that one.
    for (directory, index, expected_code) in [
        (cluster.get_directory(), switch_index + 1, 200),
        (&standby.data_directory, switch_index, 200),
        (&standby.data_directory, switch_index + 1, 1),
    ] {
        let name = format_file_name(index);
        let arguments = [
            "postgres",
            "restore-wal",
            "--timeout=90s",
            &timeline,
            &name,
            "output",
        ];
        let mut command = tokio::process::Command::from(cluster.build_command(&arguments));
        let output = command.current_dir(directory).output().await.unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "{output:?}");
    }
}

/// Returns a client of a copy of the store's catalog. Like every client but an administrator, it
/// receives no batch from the nodes.
async fn connect_to_catalog_copy(fixture: &Fixture) -> Client {
    let copy_path = fixture.cluster.get_directory().join("copy");
    let catalog_path = fixture
        .cluster
        .get_settings()
        .directory
        .join("store/catalog");
    std::fs::create_dir(&copy_path).unwrap();
    let mut command = std::process::Command::new("cp");
    command.arg("-a").args([&catalog_path, &copy_path]);
    read_output(&mut command).await.unwrap();
    let mut settings = fixture.cluster.get_store_settings();
    settings.store = Some(copy_path.display().to_string());
    let store = RemoteStore::open_existing(&settings).unwrap();
    let catalog = CatalogClient::open(store, CatalogScope::All, None)
        .await
        .unwrap();
    Client::new(fixture.client.get_transport().clone(), catalog, TIMEOUT)
}

async fn expect_outdated_store(fixture: &Fixture, client: &Client, timeline: TimelineId) {
    let end_lsn = client.get_reader().get_commit_lsn(timeline).await.unwrap();
    let directory = fixture.cluster.get_directory();
    for index in [0, 1] {
        let name = format_file_name(end_lsn.0 / SEGMENT_BYTES + index);
        let result = read_wal_file(client, timeline, &name, directory, TIMEOUT).await;
        let error = result.err();
        assert!(
            matches!(error, Some(PostgresError::OutdatedStore(_))),
            "{error:?}"
        );
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn store_from_before_a_failover_does_not_end_the_log() {
    let mut fixture = Fixture::start().await;
    let standby = fixture.start_standby("standby", "").await;
    fixture.insert_rows(1).await;
    let client = connect_to_catalog_copy(&fixture).await;
    let predecessor = fixture.spec.id;
    fixture.run_failover(&standby).await;
    expect_outdated_store(&fixture, &client, predecessor).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn outdated_store_is_detected_without_a_quorum_of_its_newest_timeline() {
    let mut fixture =
        Fixture::start_with_cluster(&["init"], true, |settings| settings.log_node_count = 6).await;
    let first = fixture.spec;
    let switch_lsn = fixture.client.seal_timeline(first.id).await.unwrap();
    let is_unused = |node: &NodeId| !first.membership.members.contains(node);
    let members = Vec::from_iter((1..=6).map(NodeId).filter(is_unused));
    let create_successor = async |number| {
        let timeline = first.id.with_postgres_timeline(number);
        let request = TimelineRequest {
            segment_size: first.segment_size,
            start_lsn: first.segment_size.round_down(switch_lsn),
            consumer: Some(first.consumer),
            members: members.first_chunk().copied(),
            ..TimelineRequest::new(timeline)
        };
        let link = TimelineLink {
            predecessor: first.id.with_postgres_timeline(number - 1),
            switch_lsn,
        };
        let plan_changes = |catalog: &Catalog| {
            Ok(vec![
                Change::CreateTimeline(catalog.place_timelines(std::slice::from_ref(&request))?[0]),
                Change::LinkTimeline { timeline, link },
            ])
        };
        let catalog = fixture.client.get_catalog_client();
        catalog.commit_changes(plan_changes).await.unwrap();
        fixture.client.seal_timeline(timeline).await.unwrap();
    };
    create_successor(2).await;
    let client = connect_to_catalog_copy(&fixture).await;
    create_successor(3).await;
    fixture.kill_nodes(&Vec::from_iter(
        members.iter().map(|node| get_log_node(node.0)),
    ));
    expect_outdated_store(&fixture, &client, first.id).await;
}
