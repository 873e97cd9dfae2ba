//! Logical decoding on a primary returns only what a quorum has.

use walbroker_harness::postgres::read_output;
use walbroker_local_cluster::ChildProcess;

use super::fixture::*;
use super::operations::*;
use super::promotions::count_rows;

/// Returns a fixture whose primary has one row and the logical slot `changes`.
async fn create_slot_and_stop_ingest() -> Fixture {
    let mut fixture = Fixture::start().await;
    restart_with_settings(&mut fixture.primary, "wal_level = logical").await;
    fixture.insert_rows(1).await;
    let primary = &mut fixture.primary;
    let sql = "SELECT pg_create_logical_replication_slot('changes', 'test_decoding')";
    primary.run_query(sql).await.unwrap();
    fixture.ingest.kill_process().unwrap();
    fixture
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn logical_decoding_on_a_primary_returns_only_confirmed_commits() {
    let mut fixture = create_slot_and_stop_ingest().await;
    let primary = &mut fixture.primary;
    let mut command = primary.build_command("psql");
    command.arg("--command=INSERT INTO transfers DEFAULT VALUES");
    let log_path = fixture.cluster.get_directory().join("psql.log");
    let _client = ChildProcess::spawn(command, &log_path).unwrap();
    let condition = "count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    primary.wait_for_condition(condition).await.unwrap();

    assert_eq!(count_rows(primary).await, "1");
    reload_settings(primary, "walbroker.first_stream_timeout = 1").await;
    let sql = "SELECT data FROM pg_logical_slot_get_changes('changes', NULL, NULL)";
    let error = primary.run_query(sql).await.unwrap_err();
    assert!(error.to_string().contains("cannot decode"), "{error}");
    let mut command = primary.build_command("pg_recvlogical");
    command.args([
        "--dbname=postgres",
        "--slot=changes",
        "--start",
        "--no-loop",
    ]);
    let end_lsn = primary.run_query("SELECT pg_current_wal_flush_lsn()").await;
    command.args(["--file=-", "--endpos", &end_lsn.unwrap()]);
    let error = read_output(&mut command).await.unwrap_err();
    assert!(error.to_string().contains("cannot decode"), "{error}");

    reload_settings(primary, "walbroker.first_stream_timeout = '1h'").await;
    fixture.restart_ingest();
    wait_for_rows(&mut fixture.primary, 2).await;
    let changes = fixture.primary.run_query(sql).await.unwrap();
    assert_eq!(changes.matches("INSERT").count(), 1, "{changes}");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn logical_decoding_on_a_primary_returns_no_unconfirmed_message() {
    let mut fixture = create_slot_and_stop_ingest().await;
    let primary = &mut fixture.primary;
    reload_settings(primary, "walbroker.first_stream_timeout = 1").await;
    let sql = "SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal()";
    primary.run_query(sql).await.unwrap();

    let sql = "SELECT data FROM pg_logical_slot_peek_changes('changes', NULL, NULL)";
    let error = primary.run_query(sql).await.unwrap_err();
    assert!(error.to_string().contains("cannot decode"), "{error}");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn restarted_primary_decodes_without_walbroker_once_its_slot_is_dropped() {
    let mut fixture = create_slot_and_stop_ingest().await;
    fixture.restart_ingest();
    fixture.insert_rows(1).await;
    fixture.ingest.kill_process().unwrap();
    let primary = &mut fixture.primary;
    restart_with_settings(primary, "walbroker.first_stream_timeout = 1").await;
    let sql = "SELECT data FROM pg_logical_slot_get_changes('changes', NULL, NULL)";
    let error = primary.run_query(sql).await.unwrap_err();
    assert!(error.to_string().contains("cannot "), "{error}");

    drop_slot(primary, &format!("walbroker_{}", fixture.spec.id)).await;
    let changes = primary.run_query(sql).await.unwrap();
    assert_eq!(changes.matches("INSERT").count(), 1, "{changes}");
}
