//! Recoveries that start while no node answers, on a store that may hide a promotion.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use walbroker_core::Lsn;
use walbroker_harness::postgres::{LocalPostgres, read_output};

use super::fixture::*;
use super::operations::*;
use super::promotions::{count_rows, recover_rows};
use crate::support::wait_until;

async fn upload_current_segment(fixture: &Fixture) {
    let switch_lsn = query_lsn(&fixture.primary, "pg_switch_wal()").await;
    let boundary_lsn = Lsn(switch_lsn.0.next_multiple_of(SEGMENT_BYTES));
    wait_until("the segment is uploaded", async || {
        let progress = fixture.get_progress(fixture.spec.first_uploader).await;
        progress.uploaded_lsn >= boundary_lsn
    })
    .await;
}

fn get_store_path(fixture: &Fixture) -> PathBuf {
    fixture.cluster.get_settings().directory.join("store")
}

/// Makes `copy_path` a current copy of the fixture's store, which hides later batches.
async fn create_store_copy(fixture: &Fixture, copy_path: &Path) {
    let store_path = get_store_path(fixture);
    let snapshot_path = copy_path.with_extension(rand::random::<u32>().to_string());
    wait_until("a copy succeeds", async || {
        _ = fs::remove_dir_all(&snapshot_path);
        let mut command = Command::new("cp");
        command.arg("-a").args([&store_path, &snapshot_path]);
        read_output(&mut command).await.is_ok()
    })
    .await;
    replace_link(copy_path, &snapshot_path);
}

fn replace_link(path: &Path, target_path: &Path) {
    let link_path = path.with_extension("link");
    std::os::unix::fs::symlink(target_path, &link_path).unwrap();
    fs::rename(link_path, path).unwrap();
}

/// Starts the recovery of `backup` from `copy_path` while all nodes are down. Once it has chosen its
/// target timeline, the copy becomes current and the nodes start.
async fn start_recovery_without_nodes(
    fixture: &mut Fixture,
    backup: &mut LocalPostgres,
    copy_path: &Path,
) {
    let arguments = format!(
        "%f %p --timeout 90s --offline --store {}",
        copy_path.display()
    );
    let command = fixture.format_shell_command("restore-wal", &arguments);
    let setting = format!("restore_command = {command}");
    backup.append_settings(&setting).unwrap();
    fixture.cluster.stop_nodes().await.unwrap();
    backup.spawn_server().unwrap();
    wait_for_log_message(backup, "redo starts").await;
    // A second copy would lack the batches that the starting nodes may commit.
    replace_link(copy_path, &get_store_path(fixture));
    fixture.cluster.start_nodes().await.unwrap();
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn promotion_that_the_store_hid_while_no_node_answered_ends_no_recovery() {
    let mut fixture = Fixture::start().await;
    let (first_spec, copy_path) = (fixture.spec, fixture.cluster.get_directory().join("copy"));
    let mut backup = fixture.create_backup("recovery.signal").await;
    let standby = fixture.start_standby("standby", "").await;
    fixture.insert_rows(1).await;
    upload_current_segment(&fixture).await;
    create_store_copy(&fixture, &copy_path).await;
    fixture.insert_rows(1).await;
    let timeline = fixture.run_failover(&standby).await;
    fixture.attach_primary(standby, &timeline).await;
    fixture.insert_rows(1).await;

    fixture.spec = first_spec;
    start_recovery_without_nodes(&mut fixture, &mut backup, &copy_path).await;
    let result = backup.wait_for_condition("NOT pg_is_in_recovery()").await;
    assert!(
        result.is_err(),
        "the recovery ends with {} of 3 rows",
        count_rows(&backup).await
    );
    assert!(read_server_log(&backup).contains(&format!("denied timeline {timeline}")));
    assert_eq!(recover_rows(backup, "").await, "3");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn recovery_that_starts_without_nodes_ends_once_they_return() {
    let mut fixture = Fixture::start().await;
    let copy_path = fixture.cluster.get_directory().join("copy");
    let mut backup = fixture.create_backup("recovery.signal").await;
    fixture.insert_rows(1).await;
    upload_current_segment(&fixture).await;
    fixture.insert_rows(1).await;
    create_store_copy(&fixture, &copy_path).await;
    start_recovery_without_nodes(&mut fixture, &mut backup, &copy_path).await;
    let condition = "NOT pg_is_in_recovery()";
    backup.wait_for_condition(condition).await.unwrap();
    assert_eq!(count_rows(&backup).await, "2");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn recovery_to_a_point_in_the_store_needs_no_node() {
    let mut fixture = Fixture::start().await;
    let mut backup = fixture.create_backup("recovery.signal").await;
    fixture.insert_rows(1).await;
    let sql = "SELECT pg_create_restore_point('early')";
    fixture.primary.run_query(sql).await.unwrap();
    // PostgreSQL reads this far ahead of the target.
    fixture.insert_rows(50_000).await;
    upload_current_segment(&fixture).await;
    fixture.cluster.stop_nodes().await.unwrap();
    let settings = "recovery_target_name = 'early'\nrecovery_target_action = promote";
    let format_settings = |flags| {
        let command = fixture.format_shell_command("restore-wal", &format!("%f %p {flags}"));
        format!("{settings}\nrestore_command = {command}")
    };
    // The store could hide a promotion that has abandoned the target.
    (backup.append_settings(&format_settings("--timeout 5s"))).unwrap();
    expect_exit(backup.spawn_server().unwrap(), "exit code 200").await;
    assert!(read_server_log(&backup).contains("add --offline"));
    let settings = format_settings("--timeout 90s --offline");
    assert_eq!(recover_rows(backup, &settings).await, "1");
}
