//! What `restore-wal --allow-streaming` costs: such a standby may be refused, but loses no commit.

use walbroker_local_cluster::Signal;

use super::fixture::*;
use super::operations::*;
use super::restart_points::{end_timeline_with_switch, expect_refused_failover, remove_segment};
use super::standbys::fail_over_behind_standby;

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_standby_with_abandoned_pages_does_not_start() {
    let mut fixture = Fixture::start_without_module().await;
    let mut standby = fail_over_behind_standby(&mut fixture, true).await;
    assert!(standby.start_server().await.is_err());
    wait_for_log_message(&standby, "does not contain minimum recovery point").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_failover_refuses_a_standby_whose_restart_point_is_beyond_the_timeline() {
    let mut fixture = Fixture::start_without_module().await;
    let mut standby = fixture.start_streaming_standby("standby").await;
    fixture.insert_rows(1).await;
    end_timeline_with_switch(&mut fixture).await;
    fixture.primary.run_query("CHECKPOINT").await.unwrap();
    insert_local_rows(&fixture.primary, 1).await;
    wait_for_rows(&mut standby, 2).await;
    fixture.primary.stop_server(Signal::QUIT).await.unwrap();
    standby.run_query("CHECKPOINT").await.unwrap();
    expect_refused_failover(&fixture, &standby, "the standby lacks the WAL file").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_failover_refuses_a_standby_that_has_removed_the_segment_of_a_prepare() {
    let mut fixture = Fixture::start_without_module().await;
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
    expect_refused_failover(&fixture, &standby, "the standby lacks the WAL file").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_failover_from_an_empty_timeline_waits_for_the_end_of_a_cascading_stream() {
    let mut fixture = Fixture::start_without_module().await;
    let first = fixture.start_standby("first", "").await;
    let mut upstream = fixture.start_standby("upstream", "").await;
    let settings = format_upstream_setting(&upstream);
    let mut cascading = fixture.start_standby("cascading", &settings).await;
    fixture.insert_rows(1).await;
    let condition = "count(*) = 1 FROM pg_stat_wal_receiver WHERE status = 'streaming'";
    cascading.wait_for_condition(condition).await.unwrap();
    fail_over_to_empty_timeline(&mut fixture, first).await;
    expect_refused_failover(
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
async fn standby_that_does_not_stream_is_promoted_after_the_same_events() {
    let mut fixture = Fixture::start().await;
    let settings = "max_prepared_transactions = 1\nautovacuum = off";
    restart_with_settings(&mut fixture.primary, settings).await;
    let mut first = fixture.start_standby("first", "").await;
    let mut second = fixture.start_standby("second", "").await;
    fixture.insert_rows(1).await;
    let sql =
        "CHECKPOINT; BEGIN; INSERT INTO transfers VALUES (0, 0, 0); PREPARE TRANSACTION 'last'";
    fixture.primary.run_query(sql).await.unwrap();
    end_timeline_with_switch(&mut fixture).await;
    let end_lsn = fixture.client.get_reader().get_commit_lsn(fixture.spec.id);
    let condition = format!(
        "pg_last_wal_replay_lsn() - '0/0' = {}",
        end_lsn.await.unwrap().0
    );
    fixture.primary.run_query("CHECKPOINT").await.unwrap();
    for standby in [&mut first, &mut second] {
        standby.wait_for_condition(&condition).await.unwrap();
        standby.run_query("CHECKPOINT").await.unwrap();
        crash_and_restart(standby).await;
    }
    fail_over_to_empty_timeline(&mut fixture, first).await;
    let timeline = fixture.run_failover(&second).await;
    fixture.attach_primary(second, &timeline).await;
    let sql = "COMMIT PREPARED 'last'";
    fixture.primary.run_query(sql).await.unwrap();
    wait_for_rows(&mut fixture.primary, 2).await;
}
