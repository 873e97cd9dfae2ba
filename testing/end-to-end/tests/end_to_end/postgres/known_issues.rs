//! Expected failures: each test passes only while its known issue shows.

use walbroker_core::Lsn;
use walbroker_harness::postgres::{LocalPostgres, read_output};
use walbroker_local_cluster::Signal;

use super::fixture::*;
use super::histories::rewind_first_primary;
use super::ingestion::hide_segment;
use super::operations::*;
use super::promotions::recover_rows;
use super::restart_points::{end_timeline_with_switch, remove_segment};
use super::slots::demote_primary;
use super::standbys::fail_over_behind_standby;
use crate::support::wait_until;

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_standby_ahead_of_the_promoted_one_does_not_follow() {
    let mut fixture = Fixture::start().await;
    let mut standby = fail_over_behind_standby(&mut fixture, true).await;
    let result = standby.start_server().await;
    let shows = result.is_err()
        && read_server_log(&standby).contains("does not contain minimum recovery point");
    assert!(
        shows,
        "known issue no longer shows: a standby with pages from beyond the promotion follows it; remove it from docs/known-issues.md and invert this test"
    );
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_cancelled_commit_succeeds_and_is_lost() {
    let mut fixture = Fixture::start().await;
    let backup = fixture.create_backup("recovery.signal").await;
    fixture.insert_rows(1).await;
    fixture.ingest.kill_process().unwrap();
    let primary = &fixture.primary;
    let (result, ()) = tokio::join!(
        primary.run_query("INSERT INTO transfers VALUES (1, 1, 0)"),
        wait_until("the waiting commit is cancelled", async || {
            let sql =
                "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
            primary.run_query(sql).await.unwrap() == "t"
        })
    );
    let shows = result.is_ok() && recover_rows(backup, "").await == "1";
    assert!(
        shows,
        "known issue no longer shows: a cancelled commit fails or is recovered; remove it from docs/known-issues.md and invert this test"
    );
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_new_ingest_needs_the_store_after_a_crash_of_the_primary() {
    let mut fixture = Fixture::start_with(&["init"], &[]).await;
    // Only the middle of a record follows the unreadable segment.
    let end_lsn = fixture.write_unconfirmed_record(3 * SEGMENT_BYTES).await;
    let header_lsn = fixture
        .spec
        .segment_size
        .round_down(Lsn(end_lsn.0 - SEGMENT_BYTES));
    fixture
        .crash_primary_at(header_lsn + SEGMENT_BYTES / 2)
        .await;
    hide_segment(&mut fixture, Lsn(header_lsn.0 - SEGMENT_BYTES)).await;
    fixture.primary.start_server().await.unwrap();
    std::fs::remove_file(fixture.cluster.get_directory().join("ingest.log")).unwrap();
    fixture.restart_ingest();

    let mut shows = false;
    wait_until("ingest streams or reports the segment", async || {
        let log = fixture.ingest.read_log_tail().unwrap();
        shows = log.contains("segments/");
        shows || log.contains("streaming WAL")
    })
    .await;
    assert!(
        shows,
        "known issue no longer shows: a new ingest streams without reading trimmed WAL; remove it from docs/known-issues.md and invert this test"
    );
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_rewind_fails_after_a_backup_without_the_history_file() {
    let result = rewind_first_primary("replicator", "none", 1).await;
    let shows = result
        .as_ref()
        .is_err_and(|error| error.to_string().contains("could not find common ancestor"));
    assert!(
        shows,
        "known issue no longer shows: pg_rewind returns {result:?}; remove it from docs/known-issues.md and invert this test"
    );
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_former_primary_keeps_its_slot_as_a_standby() {
    let mut fixture = Fixture::start().await;
    let slot = format!("walbroker_{}", fixture.spec.id);
    let mut standby = demote_primary(&mut fixture).await;
    wait_for_rows(&mut standby, 1).await;
    let shows = list_slots(&standby).await == slot;
    assert!(
        shows,
        "known issue no longer shows: a former primary loses its slot; remove it from docs/known-issues.md and invert this test"
    );
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_two_standbys_with_one_name_confirm_commits_after_a_seal() {
    let mut fixture = Fixture::start().await;
    let backup = fixture.create_backup("recovery.signal").await;
    let settings = format_upstream_setting(&fixture.primary)
        .replace("user=", "application_name=reporting user=");
    let _first = fixture.start_standby("first", &settings).await;
    let _second = fixture.start_standby("second", &settings).await;
    fixture.insert_rows(1).await;
    let primary = &mut fixture.primary;
    primary
        .append_settings("synchronous_standby_names = '2 (walbroker, reporting)'")
        .unwrap();
    primary.run_query("SELECT pg_reload_conf()").await.unwrap();
    let condition = "count(*) = 2 FROM pg_stat_replication WHERE sync_priority = 2";
    primary.wait_for_condition(condition).await.unwrap();
    fixture.fence_timeline().await;
    fixture.ingest.kill_process().unwrap();

    let sql = "INSERT INTO transfers VALUES (1, 1, 0)";
    let shows =
        fixture.primary.run_query(sql).await.is_ok() && recover_rows(backup, "").await == "1";
    assert!(
        shows,
        "known issue no longer shows: the sealed primary's commit fails or is recovered; remove it from docs/known-issues.md and invert this test"
    );
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_failover_refuses_a_healthy_standby_after_a_restart_point() {
    let mut fixture = Fixture::start().await;
    let mut standby = fixture.start_streaming_standby("standby").await;
    fixture.insert_rows(1).await;
    end_timeline_with_switch(&mut fixture).await;
    fixture.primary.run_query("CHECKPOINT").await.unwrap();
    insert_local_rows(&fixture.primary, 1).await;
    wait_for_rows(&mut standby, 2).await;
    fixture.primary.stop_server(Signal::QUIT).await.unwrap();
    standby.run_query("CHECKPOINT").await.unwrap();
    expect_known_refusal(&fixture, &standby, "the standby lacks the WAL file").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_failover_refuses_a_healthy_standby_after_a_prepare() {
    let mut fixture = Fixture::start().await;
    let settings = "max_prepared_transactions = 1\nautovacuum = off";
    fixture.primary.append_settings(settings).unwrap();
    crash_and_restart(&mut fixture.primary).await;
    let standby = fixture.start_streaming_standby("standby").await;
    fixture.insert_rows(1).await;
    let sql = "BEGIN; INSERT INTO transfers VALUES (0, 0, 0); PREPARE TRANSACTION 'last'";
    fixture.primary.run_query(sql).await.unwrap();
    let name = end_timeline_with_switch(&mut fixture).await;
    remove_segment(&fixture.primary, &standby, &name).await;
    fixture.primary.stop_server(Signal::QUIT).await.unwrap();
    expect_known_refusal(&fixture, &standby, "the standby lacks the WAL file").await;
}

/// Fails over to a server that stops before its timeline has a record.
async fn fail_over_to_empty_timeline(fixture: &mut Fixture, mut standby: LocalPostgres) {
    fixture.destroy_primary().await;
    fixture.run_failover(&standby).await;
    standby.stop_server(Signal::QUIT).await.unwrap();
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_failover_from_an_empty_timeline_refuses_a_cascading_standby() {
    let mut fixture = Fixture::start().await;
    let first = fixture.start_standby("first", "").await;
    let mut upstream = fixture.start_standby("upstream", "").await;
    let settings = format_upstream_setting(&upstream);
    let mut cascading = fixture.start_standby("cascading", &settings).await;
    fixture.insert_rows(1).await;
    let condition = "count(*) = 1 FROM pg_stat_wal_receiver WHERE status = 'streaming'";
    cascading.wait_for_condition(condition).await.unwrap();
    fail_over_to_empty_timeline(&mut fixture, first).await;
    expect_known_refusal(
        &fixture,
        &cascading,
        "while it streams from primary_conninfo",
    )
    .await;
    upstream.stop_server(Signal::INT).await.unwrap();
    fixture.run_failover(&cascading).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_crashed_promotion_from_an_empty_timeline_cannot_be_repeated() {
    let mut fixture = Fixture::start().await;
    let first = fixture.start_standby("first", "").await;
    let mut second = fixture.start_standby("second", "").await;
    fixture.insert_rows(1).await;
    wait_for_rows(&mut second, 1).await;
    fail_over_to_empty_timeline(&mut fixture, first).await;
    // A promotion removes standby.signal before it writes the new timeline's first record.
    std::fs::remove_file(second.data_directory.join("standby.signal")).unwrap();
    crash_and_restart(&mut second).await;
    expect_known_refusal(&fixture, &second, "was not promoted from").await;
}

async fn expect_known_refusal(fixture: &Fixture, standby: &LocalPostgres, message: &str) {
    let arguments = ["failover", &fixture.spec.id.to_string(), "--timeout=20s"];
    let result = read_output(&mut build_primary_command(
        &fixture.cluster,
        standby,
        &arguments,
    ))
    .await;
    let shows = result
        .as_ref()
        .is_err_and(|error| error.to_string().contains(message));
    assert!(
        shows,
        "known issue no longer shows: failover returns {result:?}; remove it from docs/known-issues.md and invert this test"
    );
}
