//! The standbys of a primary that is replaced.

use std::process::Stdio;

use walbroker_core::TimelineId;
use walbroker_harness::postgres::LocalPostgres;
use walbroker_local_cluster::Signal;

use super::fixture::*;
use super::operations::*;
use super::promotions::count_rows;
use crate::support::{expect_failure, wait_until};

/// A standby logs its wait only after a round that was shorter than `wal_retrieve_retry_interval`.
fn has_exhausted_wal(log: &str) -> bool {
    log.contains("waiting for WAL") || log.matches("could not connect to the primary").count() >= 2
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn streaming_standby_follows_a_promotion_beyond_the_sealed_end() {
    let mut fixture = Fixture::start_without_module().await;
    let mut first = fixture.start_streaming_standby("first").await;
    let mut second = fixture.start_streaming_standby("second").await;
    fixture.insert_rows(100).await;
    second.stop_server(Signal::INT).await.unwrap();
    fixture.ingest.kill_process().unwrap();
    insert_local_rows(&fixture.primary, 1).await;
    wait_for_rows(&mut first, 101).await;
    fixture.primary.stop_server(Signal::QUIT).await.unwrap();
    second.start_server().await.unwrap();

    let timeline = fixture.run_failover(&first).await;
    wait_until("the standby has polled the empty timeline", async || {
        let log = read_server_log(&second);
        let (_, tail) = log
            .split_once("new target timeline is 2")
            .unwrap_or_default();
        has_exhausted_wal(tail) || tail.contains("shut down")
    })
    .await;
    fixture.attach_primary(first, &timeline).await;
    fixture.insert_rows(1).await;
    wait_for_rows(&mut second, 102).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_to_a_standby_whose_restore_command_fails_seals_nothing() {
    let mut fixture = Fixture::start().await;
    let mut standby = fixture.start_standby("standby", "").await;
    standby.stop_server(Signal::INT).await.unwrap();
    standby
        .append_settings("restore_command = 'false'")
        .unwrap();
    standby.start_server().await.unwrap();
    fixture.insert_rows(1).await;
    let arguments = ["failover", &fixture.spec.id.to_string()];
    let command = build_primary_command(&fixture.cluster, &standby, &arguments);
    expect_failure(command, "has sealed nothing").await;
    assert_eq!(list_slots(&standby).await, "");
    fixture.insert_rows(1).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_refuses_a_standby_that_would_commit_asynchronously() {
    let mut fixture = Fixture::start_without_module().await;
    let settings = "synchronous_standby_names = ''";
    let standby = fixture.start_standby("standby", settings).await;
    let command = fixture.build_failover_command(&standby);
    expect_failure(command, "synchronous_standby_names").await;
    fixture.insert_rows(1).await;
}

async fn wait_for_trimming(fixture: &Fixture, timeline: TimelineId) {
    let spec = fixture.client.find_timeline(timeline).await.unwrap();
    let reader = fixture.client.get_reader();
    let end_lsn = reader.get_commit_lsn(timeline).await.unwrap();
    let expected_lsn = spec.segment_size.round_down(end_lsn);
    assert!(expected_lsn > spec.start_lsn);
    for node in spec.membership.members {
        wait_until("the predecessor is trimmed", async || {
            let state = reader.get_replica_state(node, timeline).await;
            state.is_ok_and(|state| state.progress.start_lsn >= expected_lsn)
        })
        .await;
    }
}

fn format_consumer_settings(fixture: &Fixture) -> String {
    let command = fixture.format_shell_command("report-durable", "%r --timeout 90s");
    format!("archive_cleanup_command = {command}")
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn restart_point_on_a_successor_releases_its_predecessor() {
    let mut fixture = Fixture::start().await;
    let (predecessor, settings) = (fixture.spec.id, format_consumer_settings(&fixture));
    let standby = fixture.start_standby("standby", "").await;
    let mut consumer = fixture.start_standby("consumer", &settings).await;
    let timeline = fixture.run_failover(&standby).await;
    fixture.attach_primary(standby, &timeline).await;
    // The second restart point reports an LSN that the predecessor's replicas already have.
    for row_count in [1, 2] {
        fixture.primary.run_query("CHECKPOINT").await.unwrap();
        fixture.insert_rows(1).await;
        wait_for_rows(&mut consumer, row_count).await;
        consumer.run_query("CHECKPOINT").await.unwrap();
        wait_for_trimming(&fixture, predecessor).await;
    }
    let log = read_server_log(&consumer);
    assert!(!log.contains("no quorum of replicas confirmed"), "{log}");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn promotion_of_the_consumer_releases_the_predecessor() {
    let mut fixture = Fixture::start().await;
    let (predecessor, settings) = (fixture.spec.id, format_consumer_settings(&fixture));
    let consumer = fixture.start_standby("consumer", &settings).await;
    fixture.insert_rows(50_000).await;
    fixture.run_failover(&consumer).await;
    wait_for_trimming(&fixture, predecessor).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn second_failover_in_one_segment_needs_no_partial_file() {
    let mut fixture = Fixture::start_without_module().await;
    // A promotion then renames the old timeline's last segment to `.partial`.
    let settings = "archive_mode = on\narchive_command = 'true'\nwal_keep_size = '64MB'";
    fixture.primary.append_settings(settings).unwrap();
    let mut first = fixture.start_streaming_standby("first").await;
    let settings = format_upstream_setting(&first);
    let mut second = fixture.start_standby("second", &settings).await;
    fixture.insert_rows(1).await;
    fixture.ingest.kill_process().unwrap();
    insert_local_rows(&fixture.primary, 20_000).await;
    wait_for_rows(&mut second, 20_001).await;
    fixture.primary.stop_server(Signal::QUIT).await.unwrap();
    fixture.run_failover(&first).await;
    insert_local_rows(&first, 1).await;
    wait_for_rows(&mut second, 20_002).await;
    first.stop_server(Signal::QUIT).await.unwrap();

    let timeline = fixture.run_failover(&second).await;
    fixture.attach_primary(second, &timeline).await;
    fixture.insert_rows(1).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn restarted_standby_does_not_replay_what_it_received_beyond_the_promotion() {
    restart_standby_with_abandoned_wal(None, "SELECT").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn restarted_standby_does_not_replay_an_abandoned_record_that_spans_segments() {
    restart_standby_with_abandoned_wal(Some(2 * SEGMENT_BYTES), "SELECT").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn restarted_standby_stops_at_a_promotion_segments_beyond_the_sealed_end() {
    let sql = "SELECT pg_logical_emit_message(true, '', repeat('x', 3000000))";
    restart_standby_with_abandoned_wal(None, sql).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn restarted_standby_stops_at_a_promotion_at_a_segment_boundary() {
    restart_standby_with_abandoned_wal(None, "SELECT pg_switch_wal()").await;
}

/// The abandoned WAL is a record of `first_record_bytes`, if that is set, and then 50 rows.
/// `last_shared_sql` writes the WAL before it.
async fn restart_standby_with_abandoned_wal(
    first_record_bytes: Option<u64>,
    last_shared_sql: &str,
) {
    let mut fixture = Fixture::start_without_module().await;
    let mut first = fixture.start_streaming_standby("first").await;
    let mut second = fixture.start_streaming_standby("second").await;
    fixture.insert_rows(100).await;
    fixture.ingest.kill_process().unwrap();
    insert_local_rows(&fixture.primary, 1).await;
    wait_for_rows(&mut first, 101).await;
    wait_for_rows(&mut second, 101).await;
    let condition = "pg_get_wal_replay_pause_state() = 'paused' FROM pg_wal_replay_pause()";
    second.wait_for_condition(condition).await.unwrap();
    insert_local_rows(&fixture.primary, 1).await;
    wait_for_rows(&mut first, 102).await;
    let sql = format!("SET synchronous_commit = local; {last_shared_sql}");
    fixture.primary.run_query(&sql).await.unwrap();
    let lsn = query_lsn(&fixture.primary, "pg_current_wal_flush_lsn()").await;
    let condition = format!("pg_last_wal_replay_lsn() - '0/0' >= {}", lsn.0);
    first.wait_for_condition(&condition).await.unwrap();
    first.stop_server(Signal::INT).await.unwrap();
    if let Some(byte_count) = first_record_bytes {
        fixture.write_unconfirmed_record(byte_count).await;
    }
    insert_local_rows(&fixture.primary, 50).await;
    let lsn = query_lsn(&fixture.primary, "pg_current_wal_flush_lsn()").await;
    let condition = format!("pg_last_wal_receive_lsn() - '0/0' >= {}", lsn.0);
    second.wait_for_condition(&condition).await.unwrap();
    second.stop_server(Signal::QUIT).await.unwrap();
    fixture.primary.stop_server(Signal::QUIT).await.unwrap();
    first.start_server().await.unwrap();
    let timeline = fixture.run_failover(&first).await;

    let log_bytes = read_server_log(&second).len();
    second.start_server().await.unwrap();
    wait_until("the standby has replayed its own WAL", async || {
        has_exhausted_wal(&read_server_log(&second)[log_bytes..])
    })
    .await;
    assert_eq!(count_rows(&second).await, "102");
    fixture.attach_primary(first, &timeline).await;
    fixture.insert_rows(1).await;
    wait_for_rows(&mut second, 103).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_refuses_a_server_whose_commits_another_standby_can_confirm() {
    let mut fixture = Fixture::start_without_module().await;
    let settings = "synchronous_standby_names = 'ANY 1 (walbroker, other)'";
    let standby = fixture.start_standby("standby", settings).await;
    expect_failure(fixture.build_failover_command(&standby), settings).await;
    fixture.insert_rows(1).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_refuses_a_promoted_server_that_commits_asynchronously() {
    let mut fixture = Fixture::start_without_module().await;
    let mut backup = fixture.create_backup("recovery.signal").await;
    fixture.primary.stop_server(Signal::INT).await.unwrap();
    complete_recovery(&mut backup).await;
    let command = fixture.build_failover_command(&backup);
    expect_failure(command, "synchronous_standby_names").await;
    fixture.primary.start_server().await.unwrap();
    fixture.insert_rows(1).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_with_one_free_wal_sender_seals_nothing() {
    let mut fixture = Fixture::start().await;
    let mut standby = fixture.start_standby("standby", "").await;
    let sender_count = standby.run_query("SHOW max_wal_senders").await.unwrap();
    let client_count = sender_count.parse::<usize>().unwrap() - 1;
    // Each client holds a WAL sender until its standard input closes.
    let mut command = standby.build_command("psql");
    command.arg("replication=true").stdin(Stdio::piped());
    let clients = Vec::from_iter((0..client_count).map(|_| command.spawn().unwrap()));
    let condition = format!("count(*) = {client_count} FROM pg_stat_replication");
    standby.wait_for_condition(&condition).await.unwrap();
    expect_failure(fixture.build_failover_command(&standby), "two WAL senders").await;
    fixture.insert_rows(1).await;
    for mut client in clients {
        client.wait().unwrap();
    }
}

/// Returns a standby that has replayed one row beyond a failover, and that `restore-wal` has stopped.
/// With `writes_pages`, it has that row on disk.
pub(super) async fn fail_over_behind_standby(
    fixture: &mut Fixture,
    writes_pages: bool,
) -> LocalPostgres {
    let first = fixture.start_standby("first", "").await;
    let settings = format_upstream_setting(&fixture.primary) + "\nbgwriter_lru_maxpages = 0";
    let mut second = fixture.start_standby("second", &settings).await;
    fixture.insert_rows(100).await;
    fixture.ingest.kill_process().unwrap();
    insert_local_rows(&fixture.primary, 1).await;
    wait_for_rows(&mut second, 101).await;
    fixture.primary.stop_server(Signal::QUIT).await.unwrap();
    if writes_pages {
        second.stop_server(Signal::INT).await.unwrap();
        second.start_server().await.unwrap();
    }
    let timeline = fixture.run_failover(&first).await;
    fixture.attach_primary(first, &timeline).await;
    fixture.insert_rows(50).await;
    wait_for_log_message(&second, &format!("WAL that timeline {timeline} abandons")).await;
    let lock_path = second.data_directory.join("postmaster.pid");
    wait_until("the standby has stopped", async || !lock_path.exists()).await;
    second
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_standby_ahead_of_the_promoted_one_stops_and_follows_after_a_restart() {
    let mut fixture = Fixture::start_without_module().await;
    let mut standby = fail_over_behind_standby(&mut fixture, false).await;
    standby.start_server().await.unwrap();
    wait_for_rows(&mut standby, 150).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_refuses_a_second_synchronous_standby() {
    let mut fixture = Fixture::start_without_module().await;
    for name in ["walreceiver", "main", "reporting"] {
        let setting = format!("synchronous_standby_names = '2 (walbroker, {name})'");
        let standby = fixture
            .start_standby(name, &format!("{setting}\ncluster_name = 'main'"))
            .await;
        expect_failure(fixture.build_failover_command(&standby), &setting).await;
    }
    fixture.insert_rows(1).await;
}
