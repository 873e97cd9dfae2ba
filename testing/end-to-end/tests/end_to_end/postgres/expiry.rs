//! No expiry removes the WAL that verifies a crashed primary, or stops a standby that is up to date.

use walbroker_core::Lsn;
use walbroker_local_cluster::Signal;

use super::fixture::*;
use super::operations::{query_lsn, read_server_log, reload_settings, wait_for_rows};
use crate::support::wait_until;

/// Crashes the primary inside a record of several segments. Returns the segment with the last commit,
/// which follows others since the checkpoint, and the last stored segment.
async fn crash_inside_record(fixture: &mut Fixture) -> (Lsn, Lsn) {
    let segment_size = fixture.spec.segment_size;
    reload_settings(&mut fixture.primary, "autovacuum = off").await;
    fixture.insert_rows(60_000).await;
    // This commit's record lies in one page.
    query_lsn(&fixture.primary, "pg_switch_wal()").await;
    fixture.insert_rows(1).await;
    let commit_lsn = query_lsn(&fixture.primary, "pg_current_wal_flush_lsn()").await;
    let end_lsn = fixture.write_unconfirmed_record(4 * SEGMENT_BYTES).await;
    let header_lsn = segment_size.round_down(Lsn(end_lsn.0 - SEGMENT_BYTES));
    fixture
        .crash_primary_at(header_lsn + SEGMENT_BYTES / 2)
        .await;
    for node in fixture.spec.membership.members {
        wait_until("the complete segments are stored", async || {
            fixture.get_progress(node).await.uploaded_lsn == header_lsn
        })
        .await;
    }
    (
        segment_size.round_down(commit_lsn),
        Lsn(header_lsn.0 - SEGMENT_BYTES),
    )
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn new_ingest_resumes_after_an_expiry_and_a_crash_of_the_primary() {
    let mut fixture = Fixture::start_with_cluster(&["init"], false, |_| {}).await;
    let (expected_lsn, last_lsn) = crash_inside_record(&mut fixture).await;
    let client = fixture.cluster.connect_client().await;
    let result = client.expire_log(fixture.spec.id, last_lsn).await.unwrap();
    assert_eq!(result.archive_start_lsn, expected_lsn);
    assert!(result.limit.unwrap().contains("the end of a transaction"));
    // A log node also serves expired bytes from its memory.
    fixture.kill_nodes(&[1, 2, 3].map(get_log_node));
    fixture.cluster.start_nodes().await.unwrap();
    fixture.primary.start_server().await.unwrap();
    fixture.restart_ingest();
    fixture.insert_rows(1).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn policy_keeps_the_last_transaction_until_a_later_one_is_stored() {
    let mut fixture = Fixture::start_with_cluster(&["init"], false, |_| {}).await;
    let (expected_lsn, last_lsn) = crash_inside_record(&mut fixture).await;
    let arguments = ["retention", "set", "cluster", "--max-age=1s"];
    fixture.cluster.run_command(&arguments).await;
    let (client, spec) = (fixture.cluster.connect_client().await, fixture.spec);
    let fetch_start_lsn = async || {
        let catalog = client.get_catalog_client().refresh_catalog().await;
        catalog.unwrap().get_archive_start_lsn(&spec)
    };
    wait_until("the earlier segments expire", async || {
        fetch_start_lsn().await >= expected_lsn
    })
    .await;
    assert_eq!(fetch_start_lsn().await, expected_lsn);

    fixture.primary.start_server().await.unwrap();
    fixture.restart_ingest();
    fixture.insert_rows(1).await;
    query_lsn(&fixture.primary, "pg_switch_wal()").await;
    fixture.insert_rows(1).await;
    query_lsn(&fixture.primary, "pg_switch_wal()").await;
    fixture.insert_rows(1).await;
    wait_until("the large record expires", async || {
        fetch_start_lsn().await > last_lsn
    })
    .await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn standby_restarts_after_the_expiry_of_its_restart_point() {
    let mut fixture = Fixture::start_with(&["init"], &[]).await;
    let arguments = format!("%f %p --timeout 90s {}", fixture.format_nodes_flag());
    // Without the store, `restore-wal` cannot read a segment between its expiry and its deletion.
    let settings = format!(
        "restore_command = '{}/walbroker postgres restore-wal {} {arguments}'",
        fixture.cluster.get_directory().display(),
        fixture.spec.id
    );
    let mut standby = fixture.start_standby("standby", &settings).await;
    let restart_lsn = query_lsn(&standby, "(pg_control_checkpoint()).redo_lsn").await;
    for _ in 0..3 {
        fixture.insert_rows(1).await;
        query_lsn(&fixture.primary, "pg_switch_wal()").await;
    }
    fixture.insert_rows(1).await;
    wait_for_rows(&mut standby, 4).await;
    standby.stop_server(Signal::QUIT).await.unwrap();
    let expiry_lsn = fixture.spec.segment_size.round_down(restart_lsn) + SEGMENT_BYTES;
    for node in fixture.spec.membership.members {
        wait_until("the later segment is trimmed", async || {
            fixture.get_progress(node).await.start_lsn > expiry_lsn
        })
        .await;
    }
    let result = fixture.client.expire_log(fixture.spec.id, expiry_lsn).await;
    assert_eq!(result.unwrap().archive_start_lsn, expiry_lsn);
    // A log node also serves expired bytes from its memory.
    fixture.kill_nodes(&[1, 2, 3].map(get_log_node));
    fixture.cluster.start_nodes().await.unwrap();

    // Without the next file, nothing shows that the expired one is complete.
    let name = format_file_name(expiry_lsn.0 / SEGMENT_BYTES);
    let path = standby.data_directory.join("pg_wal").join(name);
    std::fs::rename(&path, path.with_extension("hidden")).unwrap();
    standby.start_server().await.unwrap_err();
    assert!(read_server_log(&standby).contains("the LSN has expired"));

    std::fs::rename(path.with_extension("hidden"), path).unwrap();
    standby.start_server().await.unwrap();
    fixture.insert_rows(1).await;
    wait_for_rows(&mut standby, 5).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn standby_restarts_after_the_deletion_of_the_timeline_of_its_restart_point() {
    let mut fixture = Fixture::start_with(&["init"], &[]).await;
    let successor = fixture.start_standby("successor", "").await;
    let mut standby = fixture.start_standby("standby", "").await;
    fixture.insert_rows(1).await;
    query_lsn(&fixture.primary, "pg_switch_wal()").await;
    fixture.insert_rows(1).await;
    let predecessor = fixture.spec.id.to_string();
    fixture.destroy_primary().await;
    let timeline = fixture.run_failover(&successor).await;
    fixture.attach_primary(successor, &timeline).await;
    fixture.insert_rows(1).await;
    wait_for_rows(&mut standby, 3).await;
    standby.stop_server(Signal::QUIT).await.unwrap();
    let arguments = ["timeline", "delete", &predecessor, "--discard-predecessor"];
    fixture.cluster.run_command(&arguments).await;

    standby.start_server().await.unwrap();
    fixture.insert_rows(1).await;
    wait_for_rows(&mut standby, 4).await;
}
