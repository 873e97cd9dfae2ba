//! `walbroker postgres` with a real server. These tests need `pg_config` on `PATH`:
//! `cargo test --test postgres -- --ignored`.

mod archiving;
mod backups;
mod branches;
mod certificates;
mod decoding;
mod diverged_standbys;
mod expiry;
mod first_commits;
mod fixture;
mod fleet;
mod gateways;
mod health;
mod hidden_timelines;
mod histories;
mod host;
mod ingestion;
mod initialization;
mod interruptions;
mod known_issues;
mod logins;
mod messages;
mod module;
mod names;
mod operations;
mod overlaps;
mod ownership;
mod patroni;
mod prefetch;
mod promotions;
mod records;
mod recovery_crashes;
mod replication;
mod requirements;
mod restart_points;
mod slots;
mod standbys;
mod streaming;
mod unlinked;
mod writers;

use std::fs;

use walbroker_catalog::TimelineRequest;
use walbroker_core::{Lsn, NodeId, TimelineId};
use walbroker_harness::postgres::{PASSWORD, read_output};
use walbroker_local_cluster::{ChildProcess, NodeName, Signal};

use self::fixture::*;
use crate::support::{TestCluster, expect_failure, wait_until};

/// A transfer that also records the client's transaction number.
const PGBENCH_SCRIPT: &str = r"
\set number :number + 1
\set account random(1, 100000)
\set delta random(-5000, 5000)
BEGIN;
UPDATE pgbench_accounts SET abalance = abalance + :delta WHERE aid = :account;
INSERT INTO transfers VALUES (:client_id, :number, :delta);
END;
";

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn recovery_after_faults_finds_every_acknowledged_transaction() {
    let mut fixture = Fixture::start().await;
    let mut backup = fixture.create_backup("recovery.signal").await;
    read_output(fixture.primary.build_command("pgbench").arg("--initialize"))
        .await
        .unwrap();
    fixture
        .primary
        .write_file("script.sql", PGBENCH_SCRIPT.as_bytes())
        .unwrap();
    let mut command = fixture.primary.build_command("pgbench");
    command.args([
        "--file=script.sql",
        "--define=number=0",
        "--client=4",
        "--time=3600",
        "--log",
        "--no-vacuum",
    ]);
    let mut pgbench = ChildProcess::spawn(
        command,
        &fixture.cluster.get_directory().join("pgbench.log"),
    )
    .unwrap();

    for name in [1, 2, 3].map(get_log_node) {
        fixture.wait_for_transactions().await;
        fixture.kill_nodes(&[name, NodeName::Broker(1)]);
        fixture.wait_for_transactions().await;
        fixture.cluster.start_nodes().await.unwrap();
    }
    fixture.ingest.kill_process().unwrap();
    fixture.ingest = spawn_ingest(
        &fixture.cluster,
        &fixture.primary,
        &fixture.spec.id.to_string(),
    );
    fixture.wait_for_transactions().await;
    // The last transactions are on nodes 2 and 3, and recovery reaches nodes 1 and 3.
    fixture.kill_nodes(&[get_log_node(1)]);
    fixture.wait_for_transactions().await;
    fixture.destroy_primary().await;
    fixture.kill_nodes(&[get_log_node(2)]);
    fixture.cluster.start_node(get_log_node(1)).await.unwrap();
    expect_exit(&mut pgbench, "aborted").await;

    complete_recovery(&mut backup).await;
    fixture
        .expect_acknowledged_transactions(&backup, 15_000)
        .await;
    let sql = "SELECT sum(abalance) = (SELECT sum(delta) FROM transfers) FROM pgbench_accounts";
    assert_eq!(backup.run_query(sql).await.unwrap(), "t");
    fixture.check_uploaded_segments().await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn outage_blocks_commits_and_aborts_recovery() {
    let mut fixture = Fixture::start().await;
    let mut backup = fixture.create_backup("recovery.signal").await;
    fixture.insert_rows(10).await;
    fixture.kill_nodes(&[1, 2].map(get_log_node));

    let mut command = fixture.primary.build_command("psql");
    command.args([
        "--no-psqlrc",
        "--command=INSERT INTO transfers VALUES (1, 1, 0)",
    ]);
    let mut insertion =
        ChildProcess::spawn(command, &fixture.cluster.get_directory().join("psql.log")).unwrap();
    // Ingest disconnects only after several status updates.
    let is_waiting_after_status = "count(*) = 1 AND NOT EXISTS (TABLE pg_stat_replication) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    fixture
        .primary
        .wait_for_condition(is_waiting_after_status)
        .await
        .unwrap();
    fixture.destroy_primary().await;
    expect_exit(&mut insertion, "connection").await;

    let restore_command = fixture.format_shell_command("restore-wal", "%f %p --timeout 1s");
    backup
        .write_file(
            "backup/postgresql.auto.conf",
            format!("restore_command = {restore_command}").as_bytes(),
        )
        .unwrap();
    expect_exit(backup.spawn_server().unwrap(), "exit code 200").await;

    backup
        .write_file("backup/postgresql.auto.conf", b"")
        .unwrap();
    fixture.cluster.start_nodes().await.unwrap();
    complete_recovery(&mut backup).await;
    assert_eq!(
        backup
            .run_query("SELECT count(*) FROM transfers WHERE client = 0")
            .await
            .unwrap(),
        "10"
    );
}

/// Commits more WAL than `timeline_retention`, with no restart point from any standby.
async fn write_beyond_retention(init_arguments: &[&str]) -> Fixture {
    let fixture = Fixture::start_with(init_arguments, &["--timeline-retention=4MiB"]).await;
    fixture.insert_rows(200_000).await;
    wait_until("twice the retention limit is stored", async || {
        fixture.get_progress(NodeId(1)).await.uploaded_lsn - fixture.spec.start_lsn > 8 << 20
    })
    .await;
    fixture
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn missing_restart_point_blocks_trimming_and_no_commit() {
    let fixture = write_beyond_retention(&["init", "--consumer=5000"]).await;
    let start_lsn = fixture.get_progress(NodeId(1)).await.start_lsn;
    assert_eq!(start_lsn, fixture.spec.start_lsn);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn standby_releases_the_log_and_takes_over() {
    let mut fixture = Fixture::start_without_module().await;
    let mut standby = fixture.create_backup("standby.signal").await;
    let cleanup_command = fixture.format_shell_command("report-durable", "%r --timeout 90s");
    standby
        .append_settings(&format!(
            "wal_retrieve_retry_interval = '100ms'\narchive_cleanup_command = {cleanup_command}"
        ))
        .unwrap();
    standby.start_server().await.unwrap();
    fixture.insert_rows(100_000).await;
    fixture.primary.run_query("CHECKPOINT").await.unwrap();
    fixture.insert_rows(100_000).await;
    standby
        .wait_for_condition("count(*) = 200000 FROM transfers")
        .await
        .unwrap();

    let redo_lsn = fixture
        .primary
        .run_query("SELECT redo_lsn - '0/0' FROM pg_control_checkpoint()")
        .await
        .unwrap();
    let expected_lsn = fixture
        .spec
        .segment_size
        .round_down(redo_lsn.parse().unwrap());
    assert!(fixture.get_progress(NodeId(1)).await.start_lsn < expected_lsn);
    standby.run_query("CHECKPOINT").await.unwrap();
    for node in fixture.spec.membership.members {
        wait_until(
            "the replica has trimmed exactly to the restart point",
            async || {
                let progress = fixture.get_progress(node).await;
                progress.uploaded_lsn > expected_lsn && progress.start_lsn == expected_lsn
            },
        )
        .await;
    }

    standby.stop_server(Signal::QUIT).await.unwrap();
    fixture.insert_rows(1).await;
    fixture
        .cluster
        .run_command(&["postgres", "fence", &fixture.spec.id.to_string()])
        .await;
    fixture
        .primary
        .run_query("SET synchronous_commit = local; DELETE FROM transfers")
        .await
        .unwrap();
    expect_exit(&mut fixture.ingest, "fenced").await;
    fs::rename(
        standby.data_directory.join("standby.signal"),
        standby.data_directory.join("recovery.signal"),
    )
    .unwrap();
    complete_recovery(&mut standby).await;
    assert_eq!(
        standby
            .run_query("SELECT count(*) FROM transfers")
            .await
            .unwrap(),
        "200001"
    );
    expect_failure(
        fixture.build_ingest_command(&standby),
        "on PostgreSQL timeline 2",
    )
    .await;

    enable_synchronous_ingest(&mut standby).await;
    let timeline = read_output(&mut build_primary_command(
        &fixture.cluster,
        &standby,
        &["init", "--consumer=5001"],
    ))
    .await
    .unwrap();
    fixture.ingest = spawn_ingest(&fixture.cluster, &standby, &timeline);
    fixture.spec = fixture
        .client
        .find_timeline(timeline.parse().unwrap())
        .await
        .unwrap();
    standby
        .append_settings("synchronous_standby_names = 'walbroker'\narchive_cleanup_command = ''")
        .unwrap();
    standby.stop_server(Signal::INT).await.unwrap();
    let data_directory = standby.directory.join("promoted");
    fs::rename(
        std::mem::replace(&mut standby.data_directory, data_directory.clone()),
        data_directory,
    )
    .unwrap();
    standby.start_server().await.unwrap();
    fixture.primary = standby;
    let mut backup = fixture.create_backup("recovery.signal").await;
    fixture.insert_rows(1).await;
    fixture.destroy_primary().await;
    complete_recovery(&mut backup).await;
    assert_eq!(
        backup
            .run_query("SELECT count(*) FROM transfers")
            .await
            .unwrap(),
        "200002"
    );
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn ingest_follows_restarts_and_refuses_other_primaries() {
    let mut fixture = Fixture::start_without_module().await;
    let port = fixture.cluster.allocate_address().unwrap().port();
    let mut snapshot = fixture
        .primary
        .create_backup("snapshot", port, "stream")
        .await
        .unwrap();
    for signal in [Signal::QUIT, Signal::INT] {
        fixture.primary.stop_server(signal).await.unwrap();
        fixture.primary.start_server().await.unwrap();
        fixture.insert_rows(10).await;
    }

    let mut command = fixture.build_ingest_command(&fixture.primary);
    command.env("PGPASSWORD", "incorrect");
    expect_failure(command, "password authentication failed").await;
    let other = start_primary(&mut fixture.cluster, "other", false).await;
    expect_failure(
        fixture.build_ingest_command(&other),
        "holds the WAL of database system",
    )
    .await;
    fixture.insert_rows(10).await;

    snapshot
        .append_settings("synchronous_standby_names = ''")
        .unwrap();
    snapshot.start_server().await.unwrap();
    snapshot
        .run_query(&format!(
            "SELECT pg_create_physical_replication_slot('walbroker_{}', true)",
            fixture.spec.id
        ))
        .await
        .unwrap();
    snapshot
        .run_query("CREATE TABLE diverged AS SELECT generate_series(1, 100000)")
        .await
        .unwrap();
    enable_synchronous_ingest(&mut snapshot).await;
    expect_failure(fixture.build_ingest_command(&snapshot), "has diverged").await;
    fixture.insert_rows(10).await;
    assert!(!fixture.ingest.read_log_tail().unwrap().contains(PASSWORD));
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn rollback_is_refused_although_both_logs_end_in_the_same_padding() {
    let mut fixture = Fixture::start_without_module().await;
    fixture.primary.stop_server(Signal::INT).await.unwrap();
    let snapshot_directory = fixture.primary.directory.join("snapshot");
    let mut copy = std::process::Command::new("cp");
    read_output(
        copy.arg("-a")
            .args([&fixture.primary.data_directory, &snapshot_directory]),
    )
    .await
    .unwrap();
    fixture.primary.start_server().await.unwrap();
    fixture.insert_rows(10).await;
    fixture
        .primary
        .run_query("SELECT pg_switch_wal()")
        .await
        .unwrap();
    let condition = "flush_lsn = pg_current_wal_flush_lsn() FROM pg_stat_replication";
    fixture.primary.wait_for_condition(condition).await.unwrap();
    fixture.destroy_primary().await;

    fs::rename(snapshot_directory, &fixture.primary.data_directory).unwrap();
    fixture.primary.start_server().await.unwrap();
    for _ in 0..3 {
        let sql = "SET synchronous_commit = local; CHECKPOINT; SELECT pg_switch_wal()";
        fixture.primary.run_query(sql).await.unwrap();
    }
    expect_failure(
        fixture.build_ingest_command(&fixture.primary),
        "has diverged",
    )
    .await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn primary_shuts_down_without_a_quorum_and_resumes_with_one() {
    let mut fixture = Fixture::start().await;
    fixture
        .primary
        .append_settings("wal_sender_timeout = 0")
        .unwrap();
    fixture
        .primary
        .run_query("SELECT pg_reload_conf()")
        .await
        .unwrap();
    fixture.kill_nodes(&[1, 2].map(get_log_node));
    fixture.primary.stop_server(Signal::INT).await.unwrap();
    fixture.primary.start_server().await.unwrap();
    fixture.cluster.start_nodes().await.unwrap();
    fixture.insert_rows(10).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn uploaded_wal_is_trimmed_without_a_consumer() {
    let fixture = write_beyond_retention(&["init"]).await;
    let timeline = fixture.spec.id.to_string();
    for arguments in [
        &["timeline", "append", &timeline, "x"][..],
        &["page", "write", &timeline, "0", "x"],
    ] {
        expect_failure(
            fixture.cluster.build_command(arguments),
            "holds PostgreSQL's WAL",
        )
        .await;
    }
    // The refused commands have not fenced the ingest.
    fixture.insert_rows(1).await;
    for node in fixture.spec.membership.members {
        wait_until(
            "the replica has trimmed every uploaded segment",
            async || {
                let progress = fixture.get_progress(node).await;
                progress.uploaded_lsn > fixture.spec.start_lsn + 4 * SEGMENT_BYTES
                    && progress.start_lsn == progress.uploaded_lsn
            },
        )
        .await;
    }
}

#[tokio::test]
async fn restore_reports_a_missing_file_only_beyond_the_end_of_the_log() {
    let cluster = TestCluster::start(|_| {}).await;
    let client = cluster.connect_client().await;
    let request = TimelineRequest {
        segment_size: SEGMENT_BYTES.try_into().unwrap(),
        start_lsn: Lsn(SEGMENT_BYTES),
        ..TimelineRequest::new(TimelineId {
            high: 77,
            low: 1 << 32,
        })
    };
    let timeline = request.id.to_string();
    let spec = client
        .get_catalog_client()
        .create_timelines(&[request])
        .await
        .unwrap()[0];
    client
        .open_writer_as(spec.id, WAL_WRITER)
        .await
        .unwrap()
        .append("record")
        .await
        .unwrap();
    let run_subcommand = async |name: &str, arguments: &[&str]| {
        let command =
            cluster.build_command(&[&["postgres", name, "--timeout=3s"], arguments].concat());
        tokio::process::Command::from(command)
            .output()
            .await
            .unwrap()
            .status
            .code()
            .unwrap()
    };

    let restore_file = async |arguments: &[&str]| run_subcommand("restore-wal", arguments).await;
    let name = format_file_name(1);
    let arguments = [&timeline, &name, "pg_wal/RECOVERYXLOG"];
    assert_eq!(run_subcommand("restore_wal", &arguments).await, 200);
    for (arguments, expected_code) in [
        ([&timeline, &name, "output"], 0),
        ([&timeline, &format_file_name(2), "output"], 1),
        ([&timeline, "00000002.history", "output"], 1),
        ([&timeline, &format_file_name(0), "output"], 200),
        ([&timeline, "000000020000000000000001", "output"], 200),
        (["--help", &name, "pg_wal/RECOVERYXLOG"], 200),
        ([&timeline, &name, "missing/output"], 200),
        ([&timeline, &name, "--unknown-flag"], 200),
        ([&TimelineId::from(5).to_string(), &name, "output"], 200),
    ] {
        assert_eq!(
            restore_file(&arguments).await,
            expected_code,
            "{arguments:?}"
        );
    }
    let mut expected = b"record".to_vec();
    expected.resize(SEGMENT_BYTES as usize, 0);
    assert!(fs::read(cluster.get_directory().join("output")).unwrap() == expected);

    // A local file is kept only if it continues the committed bytes.
    fs::create_dir(cluster.get_directory().join("pg_wal")).unwrap();
    for (local, expected) in [
        ("record, streamed", "record, streamed"),
        ("recycled", "record"),
    ] {
        fs::write(cluster.get_directory().join("pg_wal").join(&name), local).unwrap();
        assert_eq!(restore_file(&[&timeline, &name, "output"]).await, 0);
        let output = fs::read_to_string(cluster.get_directory().join("output")).unwrap();
        assert_eq!(output.trim_end_matches('\0'), expected);
    }

    fs::create_dir(cluster.get_directory().join("global")).unwrap();
    fs::write(
        cluster.get_directory().join("global/pg_control"),
        78u64.to_ne_bytes(),
    )
    .unwrap();
    assert_eq!(restore_file(&[&timeline, &name, "output"]).await, 200);
}
