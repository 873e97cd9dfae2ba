//! Standbys with `archive_mode = always`.

use std::fs;

use walbroker_harness::postgres::LocalPostgres;
use walbroker_local_cluster::Signal;

use super::fixture::*;
use super::operations::*;
use super::promotions::count_rows;
use crate::support::wait_until;

/// Starts a standby whose `archive_command` fails for a file that is already archived.
async fn start_archiving_standby(fixture: &mut Fixture) -> LocalPostgres {
    let directory = fixture.primary.directory.join("archive");
    fixture.primary.create_directory(&directory).unwrap();
    let settings = "archive_mode = always\n\
                    archive_command = 'rm -f ../staged && cp %p ../staged && ln ../staged ../archive/%f'";
    fixture.start_standby("archiving", settings).await
}

async fn read_archived_file(server: &LocalPostgres, name: &str) -> Vec<u8> {
    let path = server.directory.join("archive").join(name);
    wait_until("the file is archived", async || path.exists()).await;
    fs::read(path).unwrap()
}

async fn expect_archived_segment(primary: &LocalPostgres, name: &str) {
    let expected = fs::read(primary.data_directory.join("pg_wal").join(name)).unwrap();
    assert!(
        read_archived_file(primary, name).await == expected,
        "{name} differs"
    );
}

async fn switch_segment(primary: &LocalPostgres) -> String {
    let sql = "SELECT pg_walfile_name(pg_switch_wal())";
    primary.run_query(sql).await.unwrap()
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn standby_replays_an_incomplete_segment_and_archives_only_the_complete_one() {
    let mut fixture = Fixture::start_without_module().await;
    let mut standby = start_archiving_standby(&mut fixture).await;
    let settings = format_upstream_setting(&standby)
        + "\nrestore_command = ''\nwal_receiver_status_interval = 1";
    let mut cascading = fixture.start_standby("cascading", &settings).await;
    for row_count in 1..=3 {
        fixture.insert_rows(1).await;
        wait_for_rows(&mut standby, row_count).await;
        wait_for_rows(&mut cascading, row_count).await;
    }
    let name = switch_segment(&fixture.primary).await;
    expect_archived_segment(&fixture.primary, &name).await;

    fixture.insert_rows(1).await;
    let timeline = fixture.run_failover(&standby).await;
    fixture.attach_primary(standby, &timeline).await;
    fixture.insert_rows(1).await;
    assert_eq!(count_rows(&fixture.primary).await, "5");
    let name = switch_segment(&fixture.primary).await;
    expect_archived_segment(&fixture.primary, &name).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn standby_keeps_archiving_after_a_failover_and_a_restart() {
    let mut fixture = Fixture::start().await;
    let promoted = fixture.start_standby("promoted", "").await;
    let mut standby = start_archiving_standby(&mut fixture).await;
    fixture.insert_rows(1).await;
    let timeline = fixture.run_failover(&promoted).await;
    fixture.attach_primary(promoted, &timeline).await;
    fixture.insert_rows(1).await;
    wait_for_rows(&mut standby, 2).await;
    let history = read_archived_file(&standby, "00000002.history").await;
    assert!(history.starts_with(b"1\t"));

    // The restart restores archived segments again.
    let condition = "count(*) = 0 FROM pg_ls_archive_statusdir() WHERE name LIKE '%.ready'";
    standby.wait_for_condition(condition).await.unwrap();
    crash_and_restart(&mut standby).await;
    fixture.insert_rows(1).await;
    let name = switch_segment(&fixture.primary).await;
    expect_archived_segment(&fixture.primary, &name).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn standby_archives_a_segment_whose_switch_padding_is_uncommitted() {
    let mut fixture = Fixture::start().await;
    let mut standby = start_archiving_standby(&mut fixture).await;
    fixture.insert_rows(1).await;
    wait_for_rows(&mut standby, 1).await;
    fixture.ingest.kill_process().unwrap();
    let switch_lsn = query_lsn(&fixture.primary, "pg_switch_wal()").await;
    fixture.crash_primary_at(switch_lsn).await;
    let name = format_file_name(switch_lsn.0 / SEGMENT_BYTES);
    expect_archived_segment(&fixture.primary, &name).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn segment_in_pg_wal_has_another_exit_code_than_the_end_of_the_log() {
    let mut fixture = Fixture::start().await;
    let mut standby = start_archiving_standby(&mut fixture).await;
    fixture.insert_rows(1).await;
    wait_for_rows(&mut standby, 1).await;
    fixture.ingest.kill_process().unwrap();
    standby.stop_server(Signal::INT).await.unwrap();

    let end_lsn = fixture.client.get_reader().get_commit_lsn(fixture.spec.id);
    let name = format_file_name(end_lsn.await.unwrap().0 / SEGMENT_BYTES);
    let (timeline, output_path) = (fixture.spec.id.to_string(), "pg_wal/RECOVERYXLOG");
    let arguments = ["postgres", "restore-wal", &timeline, &name, output_path];
    let mut command = tokio::process::Command::from(fixture.cluster.build_command(&arguments));
    command.arg("--timeout=90s");
    let output = command.current_dir(&standby.data_directory).output().await;
    let output = output.unwrap();
    assert_eq!(output.status.code(), Some(10), "{output:?}");
}
