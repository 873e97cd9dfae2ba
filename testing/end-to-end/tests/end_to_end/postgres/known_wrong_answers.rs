//! Expected failures with unconfirmed or foreign data: each test passes only while its known issue shows.

use std::fs;

use rustix::process::{Pid, kill_process};
use walbroker_harness::postgres::{LocalPostgres, read_output};
use walbroker_local_cluster::{ChildProcess, Signal};

use super::fixture::*;
use super::host::*;
use super::known_issues::assert_known_issue;
use super::operations::*;
use super::ownership::start_copy;
use super::promotions::count_rows;

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_logical_decoding_on_a_primary_returns_an_unconfirmed_commit() {
    let mut fixture = Fixture::start().await;
    restart_with_settings(&mut fixture.primary, "wal_level = logical").await;
    fixture.insert_rows(1).await;
    let primary = &mut fixture.primary;
    let sql = "SELECT pg_create_logical_replication_slot('changes', 'test_decoding')";
    primary.run_query(sql).await.unwrap();
    fixture.ingest.kill_process().unwrap();
    let mut command = primary.build_command("psql");
    command.arg("--command=INSERT INTO transfers DEFAULT VALUES");
    let log_path = fixture.cluster.get_directory().join("psql.log");
    let _client = ChildProcess::spawn(command, &log_path).unwrap();
    let condition = "count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    primary.wait_for_condition(condition).await.unwrap();

    assert_eq!(count_rows(primary).await, "1");
    let sql = "SELECT data FROM pg_logical_slot_peek_changes('changes', NULL, NULL)";
    let result = primary.run_query(sql).await;
    let has_insertion = result.as_ref().is_ok_and(|rows| rows.contains("INSERT"));
    assert_known_issue(has_insertion, result);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_unmarked_backup_of_another_copy_of_the_template_is_recorded() {
    let mut host = Host::start().await;
    let shop = host.create_database("shop").await;
    let blog = host.create_database("blog").await;
    let backup = host.create_backup(&blog, "backup").await;
    // A server without the module, or with that of version 0.6.0, writes no such file.
    fs::remove_file(backup.data_directory.join("walbroker_timelines")).unwrap();
    // The log of `shop` must extend beyond the backup's end.
    insert_rows(&shop, 100_000).await;

    let directory = backup.data_directory.to_str().unwrap();
    let arguments = ["postgres", "record-backup", "shop", "monday", directory];
    let result = read_output(&mut host.cluster.build_command(&arguments)).await;
    assert_known_issue(result.is_ok(), result);
}

/// Stops the only process of an idle `server` that writes WAL, and returns its id.
async fn pause_background_writer(server: &mut LocalPostgres) -> Pid {
    let source = "FROM pg_stat_activity WHERE wait_event ILIKE 'BgWriter%'";
    let condition = format!("count(*) = 1 {source}");
    server.wait_for_condition(&condition).await.unwrap();
    let sql = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'background writer'";
    let pid = Pid::from_raw(server.run_query(sql).await.unwrap().parse().unwrap()).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    pid
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_failover_promotes_a_diverged_standby_whose_last_segment_is_equal() {
    const WRITE_SEGMENT: &str = "SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal()";
    let mut host = Host::start().await;
    let setting = "wal_keep_size = '64MB'";
    host.template.append_settings(setting).unwrap();
    let mut primary = host.create_database("shop").await;
    primary.run_query(WRITE_SEGMENT).await.unwrap();
    primary.stop_server(Signal::INT).await.unwrap();

    // Both servers write two segments, whose last records have equal LSNs. Only the primary commits a row.
    let mut copy = start_copy(&mut host, &primary, "copy").await;
    drop_slot(&copy, &list_slots(&copy).await).await;
    primary.start_server().await.unwrap();
    insert_rows(&primary, 1).await;
    let mut writer_pids = Vec::new();
    for server in [&mut copy, &mut primary] {
        writer_pids.push(pause_background_writer(server).await);
        let sql = [WRITE_SEGMENT; 2].join(";");
        server.run_query(&sql).await.unwrap();
    }
    kill_process(writer_pids[1], Signal::CONT).unwrap();
    copy.stop_server(Signal::QUIT).await.unwrap();

    // The copy streams the last segment.
    host.start_standby(&mut copy, "shop").await;
    primary.run_query(WRITE_SEGMENT).await.unwrap();
    let condition = "flush_lsn = pg_current_wal_flush_lsn() FROM pg_stat_replication";
    primary.wait_for_condition(condition).await.unwrap();
    primary.stop_server(Signal::QUIT).await.unwrap();
    let arguments = ["failover", "shop", "--timeout=90s"];
    let result = read_output(&mut host.build_server_command(&copy, &arguments)).await;
    assert_known_issue(result.is_ok() && count_rows(&copy).await == "0", result);
}
