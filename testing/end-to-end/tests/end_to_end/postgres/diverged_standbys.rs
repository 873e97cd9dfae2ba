//! A copy of a primary's disk that writes WAL of its own, and then follows the log.

use rustix::process::{Pid, kill_process};
use walbroker_core::Lsn;
use walbroker_harness::postgres::{LocalPostgres, read_output};
use walbroker_local_cluster::Signal;

use super::host::*;
use super::ingestion::hide_cluster_segment;
use super::known_issues::assert_known_issue;
use super::operations::*;
use super::ownership::start_copy;
use super::promotions::count_rows;
use crate::support::expect_failure;

const FAILOVER_ARGUMENTS: [&str; 3] = ["failover", "shop", "--timeout=90s"];

/// The read of a hidden segment lasts for the whole timeout.
const UNREADABLE_FAILOVER_ARGUMENTS: [&str; 3] = ["failover", "shop", "--timeout=25s"];

/// Stops the only process of an idle `server` that writes WAL, and returns its id.
pub(super) async fn pause_background_writer(server: &mut LocalPostgres) -> Pid {
    let source = "FROM pg_stat_activity WHERE wait_event ILIKE 'BgWriter%'";
    let condition = format!("count(*) = 1 {source}");
    server.wait_for_condition(&condition).await.unwrap();
    let sql = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'background writer'";
    let pid = Pid::from_raw(server.run_query(sql).await.unwrap().parse().unwrap()).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    pid
}

/// Returns the primary of `shop`, and a standby that lacks its acknowledged row.
async fn start_diverged_standby(host: &mut Host) -> (LocalPostgres, LocalPostgres) {
    const WRITE_SEGMENT: &str = "SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal()";
    let setting = "wal_keep_size = '64MB'";
    host.template.append_settings(setting).unwrap();
    let mut primary = host.create_database("shop").await;
    primary.run_query(WRITE_SEGMENT).await.unwrap();
    primary.stop_server(Signal::INT).await.unwrap();

    // Both servers write two segments, whose last records have equal LSNs. Only the primary commits a row.
    let mut copy = start_copy(host, &primary, "copy").await;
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
    (primary, copy)
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_refuses_a_diverged_standby_whose_last_segment_is_equal() {
    let mut host = Host::start().await;
    let (mut primary, copy) = start_diverged_standby(&mut host).await;
    primary.stop_server(Signal::QUIT).await.unwrap();
    let command = host.build_server_command(&copy, &FAILOVER_ARGUMENTS);
    expect_failure(command, "has diverged").await;

    // Nothing is sealed.
    primary.start_server().await.unwrap();
    insert_rows(&primary, 1).await;
    assert_eq!(count_rows(&primary).await, "2");
}

/// Returns a diverged standby that has removed its own WAL, after its primary's crash.
async fn start_standby_without_own_wal(host: &mut Host) -> LocalPostgres {
    let (mut primary, mut copy) = start_diverged_standby(host).await;
    reload_settings(&mut copy, "wal_keep_size = 0").await;
    primary.run_query("CHECKPOINT").await.unwrap();
    let lsn = query_lsn(&primary, "pg_current_wal_flush_lsn()").await;
    let condition = format!("pg_last_wal_replay_lsn() - '0/0' >= {}", lsn.0);
    copy.wait_for_condition(&condition).await.unwrap();
    copy.run_query("CHECKPOINT").await.unwrap();
    primary.stop_server(Signal::QUIT).await.unwrap();
    copy
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_refuses_a_diverged_standby_that_has_removed_its_own_wal() {
    let mut host = Host::start().await;
    let copy = start_standby_without_own_wal(&mut host).await;
    let command = host.build_server_command(&copy, &FAILOVER_ARGUMENTS);
    expect_failure(command, "has diverged").await;
}

/// Makes the log unreadable at the start record of `standby`, as in a store outage or after an expiry.
async fn hide_start_record(host: &mut Host, standby: &LocalPostgres) {
    let record = standby.run_query("SHOW walbroker.start_record").await;
    let lsn = Lsn(record.unwrap().split(' ').nth(1).unwrap().parse().unwrap());
    let entry = host.wait_for_state("shop", "absent").await;
    let timeline = entry["timeline"].as_str().unwrap().parse().unwrap();
    let client = host.cluster.connect_client().await;
    let spec = client.find_timeline(timeline).await.unwrap();
    hide_cluster_segment(&mut host.cluster, &client, &spec, lsn).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_refuses_a_diverged_standby_whose_start_record_is_unreadable() {
    let mut host = Host::start().await;
    let copy = start_standby_without_own_wal(&mut host).await;
    hide_start_record(&mut host, &copy).await;
    let command = host.build_server_command(&copy, &UNREADABLE_FAILOVER_ARGUMENTS);
    expect_failure(command, "may have diverged").await;
    host.wait_for_state("shop", "absent").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_accepts_a_confirmed_start_record_that_is_unreadable() {
    let mut host = Host::start().await;
    let mut primary = host.create_database("shop").await;
    crash_and_restart(&mut primary).await;
    insert_rows(&primary, 1).await;
    let mut standby = host.create_backup(&primary, "standby").await;
    host.start_standby(&mut standby, "shop").await;
    insert_rows(&primary, 1).await;
    wait_for_rows(&mut standby, 2).await;
    primary.stop_server(Signal::QUIT).await.unwrap();
    hide_start_record(&mut host, &standby).await;
    let mut command = host.build_server_command(&standby, &UNREADABLE_FAILOVER_ARGUMENTS);
    read_output(&mut command).await.unwrap();
    assert_eq!(count_rows(&standby).await, "2");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn shutdown_of_an_idle_primary_marks_its_start_record() {
    let mut host = Host::start_with(|settings| settings.gateway_count = 1).await;
    let mut primary = host.create_database("shop").await;
    primary.stop_server(Signal::INT).await.unwrap();
    host.wait_for_state("shop", "stopped").await;
    // A connection after the confirmation would mark the file too.
    primary.spawn_server().unwrap();
    host.wait_for_state("shop", "streaming").await;
    primary.stop_server(Signal::INT).await.unwrap();
    let path = primary.data_directory.join("walbroker_start_record");
    let record = std::fs::read_to_string(path).unwrap();
    assert!(record.ends_with(" confirmed\n"), "{record}");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_accepts_the_start_record_of_a_restarted_primary() {
    let mut host = Host::start().await;
    let mut primary = host.create_database("shop").await;
    crash_and_restart(&mut primary).await;
    insert_rows(&primary, 1).await;
    let mut standby = host.create_backup(&primary, "standby").await;
    host.start_standby(&mut standby, "shop").await;
    wait_for_rows(&mut standby, 1).await;
    let sql = "SHOW walbroker.start_record";
    let record = standby.run_query(sql).await.unwrap();
    assert!(!record.is_empty() && record == primary.run_query(sql).await.unwrap());
    primary.stop_server(Signal::QUIT).await.unwrap();
    let mut command = host.build_server_command(&standby, &FAILOVER_ARGUMENTS);
    read_output(&mut command).await.unwrap();
    assert_eq!(count_rows(&standby).await, "1");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_failover_promotes_a_diverged_standby_without_a_start_record() {
    let mut host = Host::start().await;
    let copy = start_standby_without_own_wal(&mut host).await;
    // The module of version 0.6.0 writes no such file.
    std::fs::remove_file(copy.data_directory.join("walbroker_start_record")).unwrap();
    let result = read_output(&mut host.build_server_command(&copy, &FAILOVER_ARGUMENTS)).await;
    assert_known_issue(result.is_ok() && count_rows(&copy).await == "0", result);
}
