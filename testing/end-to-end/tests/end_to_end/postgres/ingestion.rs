//! Commits that must return although the primary's slot or settings are unusual.

use std::fs;

use rustix::fs::{CWD, Mode, mkfifoat};
use rustix::io::Errno;
use rustix::process::{Pid, kill_process};
use walbroker_catalog::TimelineSpec;
use walbroker_client::Client;
use walbroker_core::{CatalogVersion, Lsn};
use walbroker_harness::postgres::read_output;
use walbroker_local_cluster::{ChildProcess, Signal};
use walbroker_postgres::format_lsn;
use walbroker_remote_store::keys::{format_batch_key, format_segment_key};

use super::fixture::*;
use super::initialization::start_copy;
use super::operations::*;
use super::promotions::recover_rows;
use super::restart_points::end_timeline_with_switch;
use crate::support::{TestCluster, expect_failure, wait_until};

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn commit_with_remote_apply_returns() {
    let fixture = Fixture::start().await;
    let sql = "SET synchronous_commit = remote_apply; INSERT INTO transfers VALUES (0, 0, 0)";
    fixture.primary.run_query(sql).await.unwrap();
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn commits_resume_after_a_crash_without_the_stored_segments() {
    let mut fixture = Fixture::start_with(&["init"], &[]).await;
    hide_trimmed_segment(&mut fixture).await;
    crash_and_restart(&mut fixture.primary).await;
    fixture.insert_rows(1).await;
}

/// Writes a segment after the primary's last checkpoint, and makes it unreadable once the log nodes
/// have trimmed it.
async fn hide_trimmed_segment(fixture: &mut Fixture) {
    fixture.insert_rows(60_000).await;
    let lsn = fixture.spec.start_lsn + 2 * SEGMENT_BYTES;
    hide_segment(fixture, lsn).await;
    fixture.insert_rows(1).await;
}

/// Makes the segment at `lsn` unreadable once the log nodes have trimmed it.
pub(super) async fn hide_segment(fixture: &mut Fixture, lsn: Lsn) {
    hide_cluster_segment(&mut fixture.cluster, &fixture.client, &fixture.spec, lsn).await;
}

pub(super) async fn hide_cluster_segment(
    cluster: &mut TestCluster,
    client: &Client,
    spec: &TimelineSpec,
    lsn: Lsn,
) {
    for node in spec.membership.members {
        wait_until("the segment is trimmed", async || {
            let state = client.get_reader().get_replica_state(node, spec.id).await;
            state.is_ok_and(|state| state.progress.start_lsn > lsn)
        })
        .await;
    }
    let key = format_segment_key(spec.id, spec.segment_size.get_index(lsn));
    let store_directory = cluster.get_settings().directory.join("store");
    // A link to itself fails every read, as an outage does. A starting node takes a missing segment
    // for a restored bucket, and exits.
    let (path, link) = (store_directory.join(key), store_directory.join("link"));
    std::os::unix::fs::symlink(&path, &link).unwrap();
    fs::rename(link, path).unwrap();
    // A log node also serves trimmed bytes from its memory.
    for name in [1, 2, 3].map(get_log_node) {
        cluster.get_node_mut(name).kill_process().unwrap();
    }
    cluster.start_nodes().await.unwrap();
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn new_ingest_resumes_after_a_crash_without_the_stored_segments() {
    let mut fixture = Fixture::start_with(&["init"], &[]).await;
    hide_trimmed_segment(&mut fixture).await;
    fixture.ingest.kill_process().unwrap();
    crash_and_restart(&mut fixture.primary).await;
    fixture.restart_ingest();
    fixture.insert_rows(1).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn new_ingest_refuses_a_diverged_copy_without_the_stored_segments() {
    let mut fixture = Fixture::start_with_cluster(&["init"], false, |_| {}).await;
    let copy = start_copy(&mut fixture).await;
    let divergence_lsn = query_lsn(&copy, "pg_current_wal_flush_lsn()").await;
    fixture.primary.start_server().await.unwrap();
    fixture.insert_rows(60_000).await;
    for row_count in [60_000, 1000] {
        insert_local_rows(&copy, row_count).await;
    }
    let header_lsn = fixture.spec.segment_size.round_down(divergence_lsn);
    hide_segment(&mut fixture, header_lsn).await;
    expect_failure(fixture.build_ingest_command(&copy), "has diverged").await;
    fixture.insert_rows(1).await;
}

/// PostgreSQL 18 can invalidate an idle slot. On every version, `ingest` completes a replacement
/// that was interrupted while the slot was missing.
#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn ingest_replaces_an_invalidated_slot() {
    let mut fixture = Fixture::start().await;
    let (timeline, slot) = (fixture.spec.id, list_slots(&fixture.primary).await);
    fixture.ingest.kill_process().unwrap();
    crash_and_restart(&mut fixture.primary).await;
    let sql = format!(
        "SELECT pg_copy_physical_replication_slot('{slot}', 'walbroker_replacement_{timeline}'), pg_drop_replication_slot('{slot}')"
    );
    fixture.primary.run_query(&sql).await.unwrap();
    fixture.restart_ingest();
    fixture.insert_rows(1).await;
    assert_eq!(list_slots(&fixture.primary).await, slot);

    let sql = "SELECT current_setting('server_version_num')::int >= 180000";
    if fixture.primary.run_query(sql).await.unwrap() == "t" {
        fixture.ingest.kill_process().unwrap();
        let primary = &mut fixture.primary;
        let settings = "wal_keep_size = '64MB'\nidle_replication_slot_timeout = '1s'";
        primary.append_settings(settings).unwrap();
        crash_and_restart(primary).await;
        wait_until("the slot is invalidated", async || {
            let sql = "CHECKPOINT; SELECT invalidation_reason FROM pg_replication_slots";
            primary
                .run_query(sql)
                .await
                .unwrap()
                .contains("idle_timeout")
        })
        .await;
        fixture.restart_ingest();
        fixture.insert_rows(1).await;
        assert_eq!(list_slots(&fixture.primary).await, slot);
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn first_ingest_after_a_failover_commits_while_catalog_reads_hang() {
    let mut fixture = Fixture::start().await;
    let standby = fixture.start_standby("standby", "").await;
    let timeline = fixture.run_failover(&standby).await;
    // Opening a FIFO without a writer blocks. The nodes can commit a batch at any time, so it takes the first free version.
    let catalog = fixture.client.get_catalog_client().refresh_catalog().await;
    let version = catalog.unwrap().get_version();
    let store_directory = fixture.cluster.get_settings().directory.join("store");
    let path = (version.0 + 1..)
        .map(|version| store_directory.join(format_batch_key(CatalogVersion(version))))
        .find(|path| match mkfifoat(CWD, path, Mode::RWXU) {
            Err(Errno::EXIST) => false,
            result => result.map(|()| true).unwrap(),
        })
        .unwrap();
    let _fifo = FifoGuard(path);

    let arguments = [
        "ingest",
        &timeline,
        "--timeout=1day",
        &fixture.format_nodes_flag(),
    ];
    let command = build_primary_command(&fixture.cluster, &standby, &arguments);
    let log_path = fixture.cluster.get_directory().join("ingest.log");
    fixture.ingest = ChildProcess::spawn(command, &log_path).unwrap();
    fixture.primary = standby;
    fixture.insert_rows(1).await;
}

/// Unblocks a FIFO when it is dropped. The test's own catalog client may be opening it, and the runtime
/// waits for that thread at its end.
struct FifoGuard(std::path::PathBuf);

impl Drop for FifoGuard {
    fn drop(&mut self) {
        // The writer stays open, so that no later call blocks either.
        std::mem::forget(
            std::fs::File::options()
                .read(true)
                .write(true)
                .open(&self.0),
        );
        _ = std::fs::remove_file(&self.0);
    }
}

/// The timeline ends at a segment boundary, after a WAL switch or inside a record.
async fn expect_refusal_after_reset(is_inside_record: bool) {
    let mut fixture = Fixture::start_without_module().await;
    let lsn = if is_inside_record {
        Lsn(fixture.write_unconfirmed_record(3 * SEGMENT_BYTES).await.0 - SEGMENT_BYTES)
    } else {
        fixture.ingest.kill_process().unwrap();
        query_lsn(&fixture.primary, "pg_switch_wal()").await
    };
    let end_lsn = Lsn(lsn.0.next_multiple_of(SEGMENT_BYTES));
    fixture.crash_primary_at(end_lsn).await;
    // The new WAL starts after the last file.
    let directory = fixture.primary.data_directory.join("pg_wal");
    let remove_segment = |index| fs::remove_file(directory.join(format_file_name(index)));
    (end_lsn.0 / SEGMENT_BYTES..).find(|&index| remove_segment(index).is_err());
    let mut command = fixture.primary.build_command("pg_resetwal");
    read_output(command.args(["--force", "primary"]))
        .await
        .unwrap();
    fixture.primary.start_server().await.unwrap();
    let message = format!(
        "diverged from the timeline at or before LSN {}",
        format_lsn(end_lsn)
    );
    expect_failure(fixture.build_ingest_command(&fixture.primary), &message).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn ingest_refuses_reset_wal_after_a_switch() {
    expect_refusal_after_reset(false).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn ingest_refuses_reset_wal_inside_a_record() {
    expect_refusal_after_reset(true).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn ingest_continues_at_a_boundary_whose_previous_segment_is_removed() {
    let mut fixture = Fixture::start().await;
    let backup = fixture.create_backup("recovery.signal").await;
    fixture.insert_rows(1).await;
    let name = end_timeline_with_switch(&mut fixture).await;
    fixture.primary.run_query("CHECKPOINT").await.unwrap();
    fs::remove_file(fixture.primary.data_directory.join("pg_wal").join(name)).unwrap();
    fixture.restart_ingest();
    fixture.insert_rows(1).await;
    assert_eq!(recover_rows(backup, "").await, "2");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn new_ingest_replaces_one_that_has_not_closed_its_connection() {
    let mut fixture = Fixture::start().await;
    // With this setting alone, the old WAL sender would hold the slot forever.
    reload_settings(&mut fixture.primary, "wal_sender_timeout = 0").await;
    let successor = fixture.build_ingest_command(&fixture.primary);
    fixture.ingest.send_signal(Signal::STOP).unwrap();
    let log_path = fixture.cluster.get_directory().join("successor.log");
    let _successor = ChildProcess::spawn(successor, &log_path).unwrap();
    fixture.insert_rows(1).await;
    fixture.ingest.send_signal(Signal::CONT).unwrap();
    expect_exit(&mut fixture.ingest, "fenced").await;
    fixture.insert_rows(1).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn ingest_reconnects_to_a_silent_primary() {
    let fixture = Fixture::start().await;
    let sql = "SELECT pid FROM pg_stat_replication";
    let pid = fixture.primary.run_query(sql).await.unwrap();
    let sender = Pid::from_raw(pid.parse().unwrap()).unwrap();
    kill_process(sender, Signal::STOP).unwrap();
    let read_log = || fixture.ingest.read_log_tail().unwrap();
    wait_until("ingest disconnects", async || {
        read_log().contains("sent nothing")
    })
    .await;
    kill_process(sender, Signal::CONT).unwrap();
    assert!(read_log().contains("sent nothing for 4s"));
    fixture.insert_rows(1).await;
}

/// Each status postpones the primary's keepalives, so without a reply the stream would time out.
#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn status_requests_a_reply_while_commits_advance() {
    let mut fixture = Fixture::start().await;
    reload_settings(&mut fixture.primary, "log_min_messages = debug2").await;
    wait_until("a status with a new LSN requests a reply", async || {
        fixture.insert_rows(1).await;
        let log = read_server_log(&fixture.primary);
        let statuses = log.lines().filter_map(|line| {
            let (lsn, remainder) = line.split_once(" flush ")?.1.split_once(" apply ")?;
            Some((lsn, remainder.contains("reply requested")))
        });
        let statuses = Vec::from_iter(statuses);
        (statuses.windows(2)).any(|pair| pair[0].0 != pair[1].0 && pair[1].1)
    })
    .await;
}
