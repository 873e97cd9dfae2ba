//! Servers that a failover has promoted but not linked, and the standbys that stream from them.

use walbroker_core::Lsn;
use walbroker_harness::postgres::LocalPostgres;
use walbroker_local_cluster::Signal;
use walbroker_postgres::{PostgresError, format_lsn, read_wal_file};

use super::fixture::*;
use super::operations::*;
use super::promotions::recover_rows;
use crate::support::{TIMEOUT, expect_failure, wait_until};

/// Returns an unlinked primary, and its standby, which has replayed one of its commits.
async fn start_unlinked_servers(fixture: &mut Fixture) -> [LocalPostgres; 2] {
    let mut unlinked = fixture.start_standby("unlinked", PAUSED_PROMOTION).await;
    let settings = format_upstream_setting(&unlinked);
    let mut cascading = fixture.start_standby("cascading", &settings).await;
    fixture.insert_rows(100).await;
    fixture.destroy_primary().await;
    fixture.interrupt_failover(&mut unlinked).await;
    insert_local_rows(&unlinked, 1).await;
    wait_for_rows(&mut cascading, 101).await;
    [unlinked, cascading]
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_to_the_standby_of_an_unlinked_server_fences_that_server() {
    let mut fixture = Fixture::start_without_module().await;
    let backup = fixture.create_backup("recovery.signal").await;
    let [unlinked, cascading] = start_unlinked_servers(&mut fixture).await;
    let timeline = fixture.run_failover(&cascading).await;
    fixture.attach_primary(cascading, &timeline).await;
    fixture.insert_rows(1).await;

    let skipped = fixture.spec.id.with_postgres_timeline(2);
    let error = fixture
        .client
        .open_writer_as(skipped, WAL_WRITER)
        .await
        .err()
        .unwrap();
    assert!(error.to_string().contains("is sealed"), "{error}");
    let arguments = ["ingest", &skipped.to_string()];
    let command = build_primary_command(&fixture.cluster, &unlinked, &arguments);
    expect_failure(command, "was succeeded by").await;
    assert_eq!(recover_rows(backup, "").await, "102");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn standby_does_not_mix_two_servers_with_one_timeline_number() {
    let mut fixture = Fixture::start_without_module().await;
    let second = fixture.start_standby("second", "").await;
    let [mut unlinked, cascading] = start_unlinked_servers(&mut fixture).await;
    unlinked.stop_server(Signal::QUIT).await.unwrap();
    let timeline = fixture.run_failover(&second).await;
    fixture.attach_primary(second, &timeline).await;
    fixture.insert_rows(1).await;
    wait_for_log_message(&cascading, "has diverged from the timeline").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn wal_of_a_predecessor_overwrites_no_record_of_another_server() {
    let mut fixture = Fixture::start().await;
    let mut unlinked = fixture.create_backup("recovery.signal").await;
    let linked = fixture.start_standby("linked", "").await;
    fixture.insert_rows(1).await;
    complete_recovery(&mut unlinked).await;
    let sql = "SELECT pg_walfile_name(pg_current_wal_lsn())";
    let name = unlinked.run_query(sql).await.unwrap();
    unlinked.stop_server(Signal::INT).await.unwrap();
    fixture.insert_rows(1).await;
    fixture.run_failover(&linked).await;

    let directory = &unlinked.data_directory;
    let result = read_wal_file(&fixture.client, fixture.spec.id, &name, directory, TIMEOUT).await;
    let error = result.err();
    assert!(
        matches!(error, Some(PostgresError::Diverged(_))),
        "{error:?}"
    );
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn server_does_not_adopt_a_timeline_that_it_cannot_be_compared_with() {
    let mut fixture = Fixture::start_without_module().await;
    let mut first = fixture.create_backup("recovery.signal").await;
    let second = fixture.start_standby("second", "").await;
    fixture.insert_rows(100).await;
    fixture.fence_timeline().await;
    complete_recovery(&mut first).await;
    let command = fixture.build_failover_command(&first);
    fixture.run_failover(&second).await;
    insert_local_rows(&second, 1000).await;
    // The timeline ends with the second server's first segment, which the first one has removed.
    let sql = "SELECT pg_walfile_name(pg_switch_wal())";
    let name = second.run_query(sql).await.unwrap();
    let segment = std::fs::read(second.data_directory.join("pg_wal").join(name)).unwrap();
    let writer = fixture
        .client
        .open_writer_as(fixture.spec.id, WAL_WRITER)
        .await
        .unwrap();
    writer.append(segment).await.unwrap();
    first
        .run_query("SELECT pg_switch_wal(); CHECKPOINT")
        .await
        .unwrap();

    expect_failure(command, "has removed its WAL").await;
    assert_eq!(list_slots(&first).await, "");

    // As a standby, it is no candidate for the next failover either.
    let settings = "restore_command = 'false'\nsynchronous_standby_names = 'walbroker'";
    first.append_settings(settings).unwrap();
    first.stop_server(Signal::INT).await.unwrap();
    first.write_file("backup/standby.signal", b"").unwrap();
    first.start_server().await.unwrap();
    expect_failure(fixture.build_failover_command(&first), "has diverged").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn standby_that_crashes_during_its_promotion_can_be_promoted_again() {
    repeat_crashed_promotion(false).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn standby_that_crashes_after_writing_its_history_file_can_be_promoted_again() {
    repeat_crashed_promotion(true).await;
}

async fn repeat_crashed_promotion(has_history_file: bool) {
    let mut fixture = Fixture::start_without_module().await;
    let mut standby = fixture.start_standby("standby", "").await;
    fixture.insert_rows(1).await;
    let end_lsn = fixture.write_unconfirmed_record(1).await;
    fixture.crash_primary_at(end_lsn).await;
    fixture.fence_timeline().await;
    let condition = format!("pg_last_wal_replay_lsn() - '0/0' = {}", end_lsn.0);
    standby.wait_for_condition(&condition).await.unwrap();
    // A promotion removes standby.signal before it writes the new timeline's first record.
    let slot = format!("walbroker_failover_{}", fixture.spec.id);
    let sql = format!("SELECT pg_create_physical_replication_slot('{slot}', true)");
    standby.run_query(&sql).await.unwrap();
    std::fs::remove_file(standby.data_directory.join("standby.signal")).unwrap();
    standby.stop_server(Signal::QUIT).await.unwrap();
    // A standby restores its last file repeatedly, and unlinks the old copy before it renames the new one.
    // A promotion has left that loop, so its crash cannot fall in between.
    let wal_directory = standby.data_directory.join("pg_wal");
    let last_path = wal_directory.join(format_file_name((end_lsn.0 - 1) / SEGMENT_BYTES));
    if !last_path.exists() {
        std::fs::rename(wal_directory.join("RECOVERYXLOG"), last_path).unwrap();
    }
    standby.start_server().await.unwrap();
    if has_history_file {
        let content = format!("1\t{}\tno recovery target specified\n", format_lsn(end_lsn));
        let name = "standby/pg_wal/00000002.history";
        standby.write_file(name, content.as_bytes()).unwrap();
    }

    expect_failure(fixture.build_init_command(&standby, &[]), "which is sealed").await;
    let command = fixture.build_failover_command(&standby);
    expect_failure(command, "restart it with standby.signal").await;
    standby.write_file("standby/standby.signal", b"").unwrap();
    crash_and_restart(&mut standby).await;
    let timeline = fixture.run_failover(&standby).await;
    fixture.attach_primary(standby, &timeline).await;
    fixture.insert_rows(1).await;
    wait_for_rows(&mut fixture.primary, 2).await;
}

/// Ends the current segment with a switch record at a fixed offset, unless a background process
/// writes WAL meanwhile. Returns the file's name and that record's end offset, separated by `|`.
async fn switch_wal_at_fixed_offset(server: &LocalPostgres) -> String {
    let format_padding = |offset: u64| {
        format!(
            "SELECT pg_logical_emit_message(false, '', repeat('x', \
             ({offset} - (pg_current_wal_insert_lsn() - '0/0') % {SEGMENT_BYTES})::int));"
        )
    };
    // The first record ends in the target page, so the second one includes no page header.
    let padding = [0, 6000].map(|offset| format_padding(SEGMENT_BYTES / 2 + offset));
    let sql = padding.concat() + "SELECT * FROM pg_walfile_name_offset(pg_switch_wal())";
    let output = server.run_query(&sql).await.unwrap();
    output.lines().last().unwrap().to_owned()
}

/// Returns a standby that has the number of the fixture's timeline but lacks its commit. It has removed
/// the timeline's last segment, whose last record starts at the same LSN as its own.
async fn start_standby_with_equal_record_positions(fixture: &mut Fixture) -> LocalPostgres {
    let mut unlinked = fixture.create_backup("recovery.signal").await;
    let linked = fixture.start_standby("linked", "").await;
    fixture.insert_rows(100).await;
    fixture.fence_timeline().await;
    complete_recovery(&mut unlinked).await;
    fixture.run_failover(&linked).await;
    insert_local_rows(&linked, 1).await;
    let writer = fixture
        .client
        .open_writer_as(fixture.spec.id, WAL_WRITER)
        .await
        .unwrap();
    wait_until("both servers end a segment at one offset", async || {
        let position = switch_wal_at_fixed_offset(&linked).await;
        let (name, _) = position.split_once('|').unwrap();
        let segment = std::fs::read(linked.data_directory.join("pg_wal").join(name)).unwrap();
        writer.append(segment).await.unwrap();
        switch_wal_at_fixed_offset(&unlinked).await == position
    })
    .await;
    unlinked.run_query("CHECKPOINT").await.unwrap();
    unlinked.stop_server(Signal::INT).await.unwrap();
    unlinked
        .append_settings("synchronous_standby_names = 'walbroker'")
        .unwrap();
    unlinked.write_file("backup/standby.signal", b"").unwrap();
    unlinked.start_server().await.unwrap();
    unlinked
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_refuses_a_standby_that_has_removed_the_last_segment() {
    let mut fixture = Fixture::start_without_module().await;
    let standby = start_standby_with_equal_record_positions(&mut fixture).await;
    let arguments = ["failover", &fixture.spec.id.to_string()];
    let command = build_primary_command(&fixture.cluster, &standby, &arguments);
    expect_failure(command, "the standby lacks the WAL file").await;
    fixture
        .cluster
        .connect_client()
        .await
        .open_writer_as(fixture.spec.id, WAL_WRITER)
        .await
        .unwrap();
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn promoted_server_with_equal_record_positions_is_not_linked() {
    let mut fixture = Fixture::start_without_module().await;
    let unlinked = start_standby_with_equal_record_positions(&mut fixture).await;
    unlinked.run_query("SELECT pg_promote()").await.unwrap();
    let expected_message = "nothing shows that it replayed";
    expect_failure(fixture.build_failover_command(&unlinked), expected_message).await;
    fixture.fence_timeline().await;
    expect_failure(fixture.build_init_command(&unlinked, &[]), expected_message).await;
    assert_eq!(list_slots(&unlinked).await, "");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn recovered_server_that_has_removed_the_last_segment_is_linked() {
    let mut fixture = Fixture::start_without_module().await;
    let mut backups = Vec::new();
    for name in ["first", "second", "third"] {
        backups.push(fixture.create_named_backup(name, "recovery.signal").await);
    }
    // After its last complete record, the log has this many segments of an incomplete one.
    for (mut backup, segment_count) in backups.into_iter().zip([12, 0, 0]) {
        fixture.insert_rows(1).await;
        let switch_lsn = query_lsn(&fixture.primary, "pg_switch_wal()").await;
        let boundary_lsn = Lsn(switch_lsn.0.next_multiple_of(SEGMENT_BYTES));
        wait_until("the segment is committed", async || {
            let commit_lsn = fixture.client.get_reader().get_commit_lsn(fixture.spec.id);
            commit_lsn.await.unwrap() >= boundary_lsn
        })
        .await;
        if segment_count > 0 {
            let byte_count = segment_count * SEGMENT_BYTES;
            fixture.write_unconfirmed_record(byte_count).await;
            fixture.crash_primary_at(boundary_lsn + byte_count).await;
        }
        fixture.fence_timeline().await;
        complete_recovery(&mut backup).await;
        enable_synchronous_ingest(&mut backup).await;
        let timeline = fixture.run_init(&backup, &[]).await;
        fixture.attach_primary(backup, &timeline).await;
    }
    wait_for_rows(&mut fixture.primary, 3).await;
}
