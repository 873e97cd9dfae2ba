//! Failovers to a standby whose restart point has removed the timeline's last segment.

use std::fs::File;
use std::os::unix::fs::FileExt;

use walbroker_harness::postgres::LocalPostgres;
use walbroker_local_cluster::Signal;

use super::fixture::*;
use super::operations::*;
use super::promotions::recover_rows;
use crate::support::{expect_failure, wait_until};

/// Stops `ingest`, ends the first timeline exactly with a switched segment, and returns that file's name.
pub(super) async fn end_timeline_with_switch(fixture: &mut Fixture) -> String {
    end_timeline_with_edited_wal(fixture, |_| ()).await
}

async fn end_timeline_with_edited_wal(
    fixture: &mut Fixture,
    edit_segment: impl Fn(&mut [u8]),
) -> String {
    fixture.ingest.kill_process().unwrap();
    let switch_lsn = query_lsn(&fixture.primary, "pg_switch_wal()").await;
    let writer = fixture
        .client
        .open_writer_as(fixture.spec.id, WAL_WRITER)
        .await
        .unwrap();
    let mut lsn = writer.append("").await.unwrap();
    while lsn < switch_lsn {
        let path = format!("pg_wal/{}", format_file_name(lsn.0 / SEGMENT_BYTES));
        let mut segment = std::fs::read(fixture.primary.data_directory.join(path)).unwrap();
        edit_segment(&mut segment);
        let offset = (lsn.0 % SEGMENT_BYTES) as usize;
        lsn = writer.append(segment[offset..].to_vec()).await.unwrap();
    }
    format_file_name(lsn.0 / SEGMENT_BYTES - 1)
}

/// Makes restart points on `standby`, which streams from `upstream`, until it has removed the file `name`.
pub(super) async fn remove_segment(upstream: &LocalPostgres, standby: &LocalPostgres, name: &str) {
    upstream.run_query("CHECKPOINT").await.unwrap();
    wait_until("a restart point removes the segment", async || {
        standby.run_query("CHECKPOINT").await.unwrap();
        !standby.data_directory.join("pg_wal").join(name).exists()
    })
    .await;
}

/// The timeline ends with `idle_segment_count` segments that have only a checkpoint.
async fn fail_over_after_restart_point(idle_segment_count: usize) {
    let mut fixture = Fixture::start_without_module().await;
    // A transaction of autovacuum could end beyond the timeline.
    fixture.primary.append_settings("autovacuum = off").unwrap();
    let sql = "SELECT pg_reload_conf()";
    fixture.primary.run_query(sql).await.unwrap();
    let backup = fixture.create_backup("recovery.signal").await;
    let standby = fixture.start_streaming_standby("standby").await;
    fixture.insert_rows(1).await;
    fixture.insert_rows(1).await;
    for _ in 0..idle_segment_count {
        let sql = "SELECT pg_switch_wal(); CHECKPOINT";
        fixture.primary.run_query(sql).await.unwrap();
    }
    let name = end_timeline_with_switch(&mut fixture).await;
    remove_segment(&fixture.primary, &standby, &name).await;
    fixture.primary.stop_server(Signal::QUIT).await.unwrap();

    let timeline = fixture.run_failover(&standby).await;
    fixture.attach_primary(standby, &timeline).await;
    fixture.insert_rows(1).await;
    assert_eq!(recover_rows(backup, "").await, "3");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_accepts_a_standby_that_has_removed_the_segment_of_the_last_commit() {
    fail_over_after_restart_point(0).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_finds_the_last_commit_before_idle_segments() {
    fail_over_after_restart_point(2).await;
}

pub(super) async fn expect_refused_failover(
    fixture: &Fixture,
    standby: &LocalPostgres,
    message: &str,
) {
    let arguments = ["failover", &fixture.spec.id.to_string(), "--timeout=20s"];
    let command = build_primary_command(&fixture.cluster, standby, &arguments);
    expect_failure(command, message).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_refuses_a_standby_whose_last_commit_is_not_the_last_of_the_timeline() {
    let mut fixture = Fixture::start_without_module().await;
    let mut standby = fixture.start_streaming_standby("standby").await;
    fixture.insert_rows(1).await;
    fixture.ingest.kill_process().unwrap();
    let mut timestamps = Vec::new();
    for row_count in [2, 3] {
        insert_local_rows(&fixture.primary, 1).await;
        wait_for_rows(&mut standby, row_count).await;
        let lsn = query_lsn(&fixture.primary, "pg_current_wal_flush_lsn()").await;
        let condition = format!("pg_last_wal_replay_lsn() - '0/0' >= {}", lsn.0);
        standby.wait_for_condition(&condition).await.unwrap();
        let sql = "SELECT ((extract(epoch FROM pg_last_xact_replay_timestamp()) - 946684800) * 1e6)::int8";
        let timestamp: i64 = standby.run_query(sql).await.unwrap().parse().unwrap();
        timestamps.push(timestamp.to_ne_bytes());
    }
    // The record positions stay equal, and the timeline has a commit after the standby's last timestamp.
    let swap_timestamps = |segment: &mut [u8]| {
        let offsets = [1, 0].map(|index| {
            let mut fields = segment.windows(8);
            fields.position(|field| field == timestamps[index]).unwrap()
        });
        for (offset, timestamp) in offsets.into_iter().zip(&timestamps) {
            segment[offset..][..8].copy_from_slice(timestamp);
        }
    };
    let name = end_timeline_with_edited_wal(&mut fixture, swap_timestamps).await;
    remove_segment(&fixture.primary, &standby, &name).await;
    fixture.primary.stop_server(Signal::QUIT).await.unwrap();
    expect_refused_failover(&fixture, &standby, "the standby lacks the WAL file").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_refuses_a_standby_that_has_removed_the_segment_after_the_timeline() {
    let mut fixture = Fixture::start_without_module().await;
    let standby = fixture.start_streaming_standby("standby").await;
    fixture.insert_rows(1).await;
    end_timeline_with_switch(&mut fixture).await;
    // The successor would start with this segment, which has no transaction.
    fixture.primary.run_query("CHECKPOINT").await.unwrap();
    let sql = "SELECT pg_walfile_name(pg_switch_wal())";
    let name = fixture.primary.run_query(sql).await.unwrap();
    remove_segment(&fixture.primary, &standby, &name).await;
    fixture.primary.stop_server(Signal::QUIT).await.unwrap();
    expect_refused_failover(&fixture, &standby, "the standby lacks the WAL file").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_ignores_only_the_padding_of_a_switched_segment() {
    let mut fixture = Fixture::start_without_module().await;
    let backup = fixture.create_backup("recovery.signal").await;
    let mut standby = fixture.start_streaming_standby("standby").await;
    fixture.insert_rows(1).await;
    let name = end_timeline_with_switch(&mut fixture).await;
    let end_lsn = fixture.client.get_reader().get_commit_lsn(fixture.spec.id);
    let lsn = end_lsn.await.unwrap().0;
    let condition =
        format!("least(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0' >= {lsn}");
    standby.wait_for_condition(&condition).await.unwrap();
    fixture.primary.stop_server(Signal::QUIT).await.unwrap();
    let path = standby.data_directory.join("pg_wal").join(name);
    let invert_byte = |offset| {
        let file = File::options().read(true).write(true).open(&path).unwrap();
        let mut bytes = [0];
        file.read_exact_at(&mut bytes, offset).unwrap();
        file.write_all_at(&[!bytes[0]], offset).unwrap();
    };
    // The first is in the padding, and the second in a record.
    invert_byte(SEGMENT_BYTES - 1);
    invert_byte(48);
    expect_failure(fixture.build_failover_command(&standby), "has diverged").await;
    invert_byte(48);

    let timeline = fixture.run_failover(&standby).await;
    fixture.attach_primary(standby, &timeline).await;
    fixture.insert_rows(1).await;
    assert_eq!(recover_rows(backup, "").await, "2");
}

/// Links a server at a segment boundary. Returns a restarted standby that has removed the segment before
/// that boundary, and has streamed from the linked server or from another with its timeline number.
async fn start_standby_beyond_link(
    fixture: &mut Fixture,
    is_upstream_linked: bool,
) -> LocalPostgres {
    let settings = if is_upstream_linked {
        ""
    } else {
        PAUSED_PROMOTION
    };
    let mut upstream = fixture.start_standby("upstream", settings).await;
    let other = fixture.start_standby("other", "").await;
    let settings = format_upstream_setting(&upstream);
    let mut standby = fixture.start_standby("standby", &settings).await;
    fixture.insert_rows(1).await;
    let name = end_timeline_with_switch(fixture).await;
    fixture.primary.stop_server(Signal::QUIT).await.unwrap();
    match is_upstream_linked {
        true => _ = fixture.run_failover(&upstream).await,
        false => fixture.interrupt_failover(&mut upstream).await,
    }
    remove_segment(&upstream, &standby, &name).await;
    upstream.stop_server(Signal::QUIT).await.unwrap();
    if !is_upstream_linked {
        fixture.run_failover(&other).await;
    }
    // The start restores the linked history file over the upstream's, which has the segment's digest.
    standby.stop_server(Signal::INT).await.unwrap();
    standby.start_server().await.unwrap();
    standby
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_accepts_a_restarted_standby_of_a_server_that_was_linked_at_a_boundary() {
    let mut fixture = Fixture::start_without_module().await;
    let backup = fixture.create_backup("recovery.signal").await;
    let standby = start_standby_beyond_link(&mut fixture, true).await;
    let timeline = fixture.run_failover(&standby).await;
    fixture.attach_primary(standby, &timeline).await;
    fixture.insert_rows(1).await;
    assert_eq!(recover_rows(backup, "").await, "2");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn link_of_another_server_is_no_evidence_for_a_standby() {
    let mut fixture = Fixture::start_without_module().await;
    let standby = start_standby_beyond_link(&mut fixture, false).await;
    expect_refused_failover(&fixture, &standby, "the standby lacks the WAL file").await;
}
