//! A recorded backup is listed only while it recovers, and no slip deletes what it needs.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};
use walbroker_core::TenantId;
use walbroker_harness::postgres::{LocalPostgres, read_output};
use walbroker_local_cluster::{ChildProcess, Signal};
use walbroker_proto::Identity;

use super::fixture::complete_recovery;
use super::host::*;
use super::operations::wait_for_rows;
use super::ownership::start_copy;
use crate::support::{expect_failure, expect_success, wait_until};

fn build_recording(host: &Host, label: &str, backup: &LocalPostgres) -> Command {
    let directory = backup.data_directory.to_str().unwrap();
    let arguments = ["postgres", "record-backup", "shop", label, directory];
    host.cluster.build_command(&arguments)
}

async fn record_new_backup(host: &mut Host, primary: &LocalPostgres, label: &str) -> LocalPostgres {
    let backup = host.create_backup(primary, label).await;
    expect_success(build_recording(host, label, &backup), b"").await;
    backup
}

/// Returns the labels of the recoverable backups, and those of the abandoned ones.
async fn list_labels(host: &Host) -> Value {
    let entry = host.wait_for_state("shop", "streaming").await;
    json!(["backups", "abandoned_backups"].map(|field| {
        let backups = entry[field].as_array().into_iter().flatten();
        Vec::from_iter(backups.map(|backup| backup["name"].clone()))
    }))
}

async fn get_timeline(host: &Host) -> String {
    let entry = host.wait_for_state("shop", "streaming").await;
    entry["timeline"].as_str().unwrap().to_owned()
}

/// Promotes a new standby of `primary`, which keeps running.
async fn fail_over(host: &mut Host, primary: &LocalPostgres) -> LocalPostgres {
    let mut standby = host.create_backup(primary, "standby").await;
    host.start_standby(&mut standby, "shop").await;
    host.run_failover(&standby, "shop").await;
    standby
}

/// Takes a backup without a manifest, of which only the label and the list of timelines exist, around `statement`.
async fn take_label(primary: &LocalPostgres, name: &str, statement: &str) -> String {
    let mut command = primary.build_command("psql");
    command.args(["--no-psqlrc", "--no-align", "--tuples-only", "--quiet"]);
    for sql in [
        "SELECT FROM pg_backup_start('test', true)",
        statement,
        "SELECT labelfile FROM pg_backup_stop(false)",
    ] {
        command.args(["--command", sql]);
    }
    let directory = primary.directory.join(name);
    fs::create_dir(&directory).unwrap();
    let label = read_output(&mut command).await.unwrap();
    fs::write(directory.join("backup_label"), label).unwrap();
    let name = "walbroker_timelines";
    fs::copy(primary.data_directory.join(name), directory.join(name)).unwrap();
    directory.to_str().unwrap().to_owned()
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn label_of_another_backup_is_refused_also_after_a_failover() {
    let mut host = Host::start().await;
    let primary = host.create_database("shop").await;
    record_new_backup(&mut host, &primary, "monday").await;
    let newer = host.create_backup(&primary, "newer").await;
    let expected = "backup monday already starts";
    expect_failure(build_recording(&host, "monday", &newer), expected).await;
    let successor = fail_over(&mut host, &primary).await;
    let newest = host.create_backup(&successor, "newest").await;
    expect_failure(build_recording(&host, "monday", &newest), expected).await;
    assert_eq!(list_labels(&host).await, json!([["monday"], []]));
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn backup_that_ends_beyond_the_seal_is_refused() {
    let mut host = Host::start().await;
    let primary = host.create_database("shop").await;
    let mut standby = host.create_backup(&primary, "standby").await;
    host.start_standby(&mut standby, "shop").await;
    let insertion = "INSERT INTO transfers SELECT FROM generate_series(1, 50000)";
    let complete = take_label(&primary, "complete", insertion).await;
    // This backup starts before the failover, and ends after it.
    let is_waiting = "count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    let wait_statement =
        "DO $$ BEGIN PERFORM pg_sleep(3600); EXCEPTION WHEN query_canceled THEN END $$";
    let run_failover = async {
        wait_until("the backup has started", async || {
            primary
                .run_query(&format!("SELECT {is_waiting}"))
                .await
                .unwrap()
                == "t"
        })
        .await;
        insert_rows(&primary, 1).await;
        host.run_failover(&standby, "shop").await;
        let sql =
            "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
        primary.run_query(sql).await.unwrap();
    };
    let (interrupted, ()) = tokio::join!(
        take_label(&primary, "interrupted", wait_statement),
        run_failover
    );
    let build_command = |label, directory| {
        let arguments = ["postgres", "record-backup", "shop", label, directory];
        host.cluster.build_command(&arguments)
    };
    expect_success(build_command("complete", &complete), b"").await;
    expect_failure(build_command("late", &interrupted), "cannot be recovered").await;
    let end_lsn = primary.run_query("SELECT pg_current_wal_lsn()").await;
    let manifest = json!({"WAL-Ranges": [{"Timeline": 1, "End-LSN": end_lsn.unwrap()}]});
    fs::write(
        format!("{interrupted}/backup_manifest"),
        manifest.to_string(),
    )
    .unwrap();
    expect_failure(build_command("late", &interrupted), "cannot be recovered").await;
    assert_eq!(list_labels(&host).await, json!([["complete"], []]));
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn point_in_time_recovery_leaves_only_recoverable_backups_listed() {
    let mut host = Host::start().await;
    let mut primary = host.create_database("shop").await;
    let mut replacement = record_new_backup(&mut host, &primary, "monday").await;
    let statement = "SELECT FROM pg_create_restore_point('target')";
    let directory = take_label(&primary, "tuesday", statement).await;
    let recording = ["postgres", "record-backup", "shop", "tuesday", &directory];
    host.cluster.run_command(&recording).await;
    record_new_backup(&mut host, &primary, "wednesday").await;
    (host.cluster.run_command(&["postgres", "fence", "shop"])).await;
    primary.stop_server(Signal::QUIT).await.unwrap();

    (host
        .gateways
        .configure_standby(&host.cluster, &replacement, "shop"))
    .unwrap();
    let settings =
        "recovery_target_name = 'target'\nrecovery_target_action = promote\nwal_keep_size = 64MB";
    replacement.append_settings(settings).unwrap();
    complete_recovery(&mut replacement).await;
    let build_init =
        || host.build_server_command(&replacement, &["init", "--name=shop", "--branch"]);
    expect_failure(build_init(), "backup tuesday was in progress").await;
    let release = ["postgres", "release-backup", "shop", "tuesday"];
    host.cluster.run_command(&release).await;
    expect_success(build_init(), b"").await;
    assert_eq!(list_labels(&host).await, json!([["monday"], ["wednesday"]]));
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn timeline_is_deleted_only_once_no_ingestion_or_backup_needs_it() {
    let mut host = Host::start().await;
    let primary = host.create_database("shop").await;
    let predecessor = get_timeline(&host).await;
    let mut backup = record_new_backup(&mut host, &primary, "monday").await;
    let successor = fail_over(&mut host, &primary).await;
    let current = get_timeline(&host).await;
    let build_deletion = |arguments: &[&str]| {
        (host.cluster).build_command(&[&["timeline", "delete"], arguments].concat())
    };
    let flag = "--discard-predecessor";
    expect_failure(build_deletion(&[&current, flag]), "is no predecessor").await;
    expect_failure(build_deletion(&[&current]), "postgres remove shop").await;
    expect_failure(build_deletion(&[&predecessor, flag]), "backup monday needs").await;
    insert_rows(&successor, 10).await;
    host.start_standby(&mut backup, "shop").await;
    wait_for_rows(&mut backup, 10).await;

    (host.cluster.run_command(&["postgres", "remove", "shop"])).await;
    expect_failure(build_deletion(&[&current]), "backup monday needs").await;
    let release = ["postgres", "release-backup", "shop", "monday"];
    host.cluster.run_command(&release).await;
    let command = host.build_server_command(&successor, &["ingest", "shop"]);
    let log_path = host.cluster.get_directory().join("ingest.log");
    let _ingest = ChildProcess::spawn(command, &log_path).unwrap();
    wait_until("`ingest` streams", async || {
        host.wait_for_state("shop", "streaming").await["gateway"].is_null()
    })
    .await;
    expect_failure(build_deletion(&[&current]), "is receiving WAL").await;
    (host.cluster.run_command(&["postgres", "fence", "shop"])).await;
    expect_success(build_deletion(&[&predecessor, &current]), b"").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn tenant_changes_its_own_holds_and_no_recorded_backup() {
    let mut host = Host::start().await;
    let primary = host.create_database("shop").await;
    record_new_backup(&mut host, &primary, "monday").await;
    let entry = host.wait_for_state("shop", "streaming").await;
    let (timeline, lsn) = (get_timeline(&host).await, entry["commit_lsn"].to_string());
    let identity = Identity::Writer(TenantId::default());
    let settings = host.cluster.create_transport_settings(identity).unwrap();
    let build_change = |arguments: &[&str]| {
        let mut command =
            host.cluster
                .build_command(&["timeline", "hold", arguments[0], &timeline]);
        command.args(&arguments[1..]).arg("--tls-directory");
        command.args(&settings.tls_directory);
        command
    };
    for arguments in [
        &["release", "backup-monday"][..],
        &["advance", "backup-monday", "--lsn", &lsn],
        &["create", "backup-false", "--lsn", &lsn],
    ] {
        expect_failure(build_change(arguments), "may not change the recorded").await;
    }
    expect_success(build_change(&["create", "replica", "--lsn", &lsn]), b"").await;
    let actual = host.wait_for_state("shop", "streaming").await;
    assert_eq!(actual["backups"], entry["backups"]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn listing_has_each_requested_name_once_and_in_order() {
    let mut host = Host::start().await;
    let _primaries = [
        host.create_database("shop").await,
        host.create_database("blog").await,
    ];
    let arguments = ["postgres", "list", "shop", "blog", "shop"];
    let listing = host.cluster.run_json_command(&arguments).await;
    let names = listing.as_array().unwrap().iter().map(|row| &row["name"]);
    assert_eq!(Vec::from_iter(names), ["blog", "shop"]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn timeline_is_deleted_right_after_the_removal_of_its_database() {
    let mut host = Host::start().await;
    let _primary = host.create_database("shop").await;
    let timeline = get_timeline(&host).await;
    (host.cluster.run_command(&["postgres", "remove", "shop"])).await;
    (host.cluster.run_command(&["timeline", "delete", &timeline])).await;
    let listing = host.cluster.run_json_command(&["postgres", "list"]).await;
    assert_eq!(listing, json!([]));
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn unmarked_backup_of_a_standby_is_recorded_after_a_later_checkpoint() {
    let mut host = Host::start().await;
    let primary = host.create_database("shop").await;
    let mut standby = host.create_backup(&primary, "standby").await;
    host.start_standby(&mut standby, "shop").await;
    wait_for_rows(&mut standby, 0).await;
    let backup = host.create_backup(&standby, "backup").await;
    fs::remove_file(backup.data_directory.join("walbroker_timelines")).unwrap();
    // The replay of a checkpoint during the backup raises `checkPointCopy.nextXid` in this way.
    let path = backup.data_directory.join("global/pg_control");
    let mut content = fs::read(&path).unwrap();
    content[64] = content[64].wrapping_add(1);
    fs::write(path, content).unwrap();
    expect_success(build_recording(&host, "monday", &backup), b"").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn backup_of_a_copy_of_the_primary_is_refused() {
    let mut host = Host::start().await;
    let mut primary = host.create_database("shop").await;
    primary.stop_server(Signal::INT).await.unwrap();
    let copy = start_copy(&mut host, &primary, "copy").await;
    let backup = host.create_backup(&copy, "backup").await;
    // The log then reaches beyond the end of that backup.
    primary.start_server().await.unwrap();
    insert_rows(&primary, 100_000).await;
    let command = build_recording(&host, "monday", &backup);
    expect_failure(command, "lacks the backup's checkpoint").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn branch_is_refused_before_the_end_of_a_backup_of_a_standby() {
    let mut host = Host::start().await;
    let mut primary = host.create_database("shop").await;
    let mut standby = host.create_backup(&primary, "standby").await;
    host.start_standby(&mut standby, "shop").await;
    insert_rows(&primary, 1).await;
    wait_for_rows(&mut standby, 1).await;
    let mut replacement = record_new_backup(&mut host, &standby, "monday").await;
    let statement = "SELECT FROM pg_create_restore_point('target')";
    primary.run_query(statement).await.unwrap();
    insert_rows(&primary, 1).await;
    wait_for_rows(&mut standby, 2).await;
    // Both backups start at the standby's only restart point.
    record_new_backup(&mut host, &standby, "tuesday").await;
    let backup = host.create_backup(&standby, "without-manifest").await;
    fs::remove_file(backup.data_directory.join("backup_manifest")).unwrap();
    expect_success(build_recording(&host, "wednesday", &backup), b"").await;
    (host.cluster.run_command(&["postgres", "fence", "shop"])).await;
    primary.stop_server(Signal::QUIT).await.unwrap();

    let settings =
        "recovery_target_name = 'target'\nrecovery_target_action = promote\nwal_keep_size = 64MB";
    replacement.append_settings(settings).unwrap();
    complete_recovery(&mut replacement).await;
    let build_init =
        || host.build_server_command(&replacement, &["init", "--name=shop", "--branch"]);
    let timeline = host.wait_for_state("shop", "sealed").await["timeline"].take();
    for label in ["tuesday", "wednesday"] {
        expect_failure(build_init(), &format!("backup {label} was in progress")).await;
        let release = ["postgres", "release-backup", "shop", label];
        host.cluster.run_command(&release).await;
    }
    expect_success(build_init(), b"").await;
    assert_eq!(list_labels(&host).await, json!([["monday"], []]));
    let client = host.cluster.connect_client().await;
    let catalog = client.get_catalog_client().refresh_catalog().await.unwrap();
    let holds = catalog.list_holds(timeline.as_str().unwrap().parse().unwrap());
    let names = Vec::from_iter(holds.iter().map(|hold| &hold.name));
    assert_eq!(names, ["backup-monday", "end-of-monday"]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn backup_of_a_standby_gets_both_holds_or_none() {
    let mut host = Host::start().await;
    let primary = host.create_database("shop").await;
    let mut standby = host.create_backup(&primary, "standby").await;
    host.start_standby(&mut standby, "shop").await;
    let backup = host.create_backup(&standby, "backup").await;
    let client = host.cluster.connect_client().await;
    let timeline = get_timeline(&host).await.parse().unwrap();
    let lsn = client.find_timeline(timeline).await.unwrap().start_lsn;
    for index in 0..15 {
        let name = format!("other-{index}");
        client.create_hold(timeline, &name, lsn).await.unwrap();
    }
    expect_failure(build_recording(&host, "monday", &backup), "16 holds").await;
    let catalog = client.get_catalog_client().refresh_catalog().await.unwrap();
    assert_eq!(catalog.list_holds(timeline).len(), 15);
}
