//! Expected failures: each test passes only while its known issue shows.

use walbroker_core::Lsn;
use walbroker_harness::postgres::{PASSWORD, read_output};
use walbroker_local_cluster::ChildProcess;

use super::fixture::*;
use super::histories::rewind_first_primary;
use super::host::Host;
use super::ingestion::hide_segment;
use super::operations::{crash_and_restart, list_slots, wait_for_rows};
use super::promotions::recover_rows;
use super::slots::demote_primary;
use crate::support::wait_until;

#[track_caller]
pub(super) fn assert_known_issue(is_shown: bool, actual: impl std::fmt::Debug) {
    assert!(
        is_shown,
        "known issue no longer shows: the result is {actual:?}; remove it from docs/known-issues.md and invert this test"
    );
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_new_ingest_needs_the_store_after_a_crash_of_the_primary() {
    let mut fixture = Fixture::start_with_cluster(&["init"], false, |_| {}).await;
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
async fn known_issue_rewind_lacks_the_history_file_without_the_module() {
    let result = rewind_first_primary("replicator", "none", 1, false).await;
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
async fn known_issue_cancelled_commit_succeeds_and_is_lost_without_the_module() {
    let mut fixture = Fixture::start_without_module().await;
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
    result.unwrap();
    assert_eq!(recover_rows(backup, "").await, "1");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_former_primary_keeps_its_slot_without_the_module() {
    let mut fixture = Fixture::start_without_module().await;
    let slot = format!("walbroker_{}", fixture.spec.id);
    let mut standby = demote_primary(&mut fixture).await;
    wait_for_rows(&mut standby, 1).await;
    assert_eq!(list_slots(&standby).await, slot);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_restarted_primary_accepts_a_login_of_an_unconfirmed_role() {
    let mut fixture = Fixture::start().await;
    fixture.ingest.kill_process().unwrap();
    let primary = &mut fixture.primary;
    let mut command = primary.build_command("psql");
    command.arg(format!(
        "--command=CREATE ROLE unconfirmed LOGIN PASSWORD '{PASSWORD}'"
    ));
    let log_path = fixture.cluster.get_directory().join("psql.log");
    let _client = ChildProcess::spawn(command, &log_path).unwrap();
    let condition = "count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    primary.wait_for_condition(condition).await.unwrap();
    crash_and_restart(primary).await;
    let mut command = primary.build_command("psql");
    command.args(["user=unconfirmed dbname=postgres", "--command=SELECT"]);
    let result = read_output(&mut command).await;
    assert_known_issue(result.is_ok(), result);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_repeated_failover_fails_after_the_deletion_of_its_predecessor() {
    let mut host = Host::start().await;
    let primary = host.start_server("shop").await;
    let predecessor = host.run_init(&primary, "shop").await;
    super::host::create_table(&primary).await;
    let mut standby = host.create_backup(&primary, "standby").await;
    host.start_standby(&mut standby, "shop").await;
    let timeline = host.run_failover(&standby, "shop").await;
    assert_eq!(host.run_failover(&standby, "shop").await, timeline);

    let deletion = ["timeline", "delete", &predecessor, "--discard-predecessor"];
    wait_until("the predecessor is deleted", async || {
        (read_output(&mut host.cluster.build_command(&deletion)).await).is_ok()
    })
    .await;
    let result = read_output(&mut host.build_server_command(&standby, &["failover", "shop"])).await;
    let names_predecessor = |error: &anyhow::Error| error.to_string().contains(&predecessor);
    assert_known_issue(result.as_ref().is_err_and(names_predecessor), &result);
    super::host::insert_rows(&standby, 1).await;
}
