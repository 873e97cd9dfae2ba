//! Seals, failovers, and recovery across them.

use walbroker_catalog::ConsumerSpec;
use walbroker_harness::postgres::{LocalPostgres, read_output};
use walbroker_local_cluster::Signal;

use super::fixture::*;
use super::operations::{crash_and_restart, wait_for_rows};
use crate::support::expect_failure;

pub(super) async fn count_rows(server: &LocalPostgres) -> String {
    server
        .run_query("SELECT count(*) FROM transfers")
        .await
        .unwrap()
}

/// Recovers `backup` with `settings`, and returns its row count.
pub(super) async fn recover_rows(mut backup: LocalPostgres, settings: &str) -> String {
    backup.append_settings(settings).unwrap();
    complete_recovery(&mut backup).await;
    count_rows(&backup).await
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn one_base_backup_recovers_to_any_point_across_two_failovers() {
    let mut fixture = Fixture::start_without_module().await;
    let first_timeline = fixture.spec.id.to_string();
    let latest = fixture
        .create_named_backup("latest", "recovery.signal")
        .await;
    let point = fixture
        .create_named_backup("point", "recovery.signal")
        .await;
    let original = fixture
        .create_named_backup("original", "recovery.signal")
        .await;
    let mut expired = fixture
        .create_named_backup("expired", "recovery.signal")
        .await;
    // Its long sleep leaves it behind the log, where `pg_promote` would drop commits.
    let second = fixture
        .start_standby("second", "wal_retrieve_retry_interval = '3s'")
        .await;
    // This standby, and the backup that is taken from it, use only the log nodes.
    let arguments = format!("%f %p --timeout 90s {}", fixture.format_nodes_flag());
    let settings = format!(
        "restore_command = {}",
        fixture.format_shell_command("restore-wal", &arguments)
    );
    let mut third = fixture.start_standby("third", &settings).await;

    // The old primary and its ingest keep running.
    fixture.insert_rows(30_000).await;
    let timeline = read_output(&mut fixture.build_failover_command(&second))
        .await
        .unwrap();
    assert_eq!(count_rows(&second).await, "30000");
    let repeated = read_output(&mut fixture.build_failover_command(&second))
        .await
        .unwrap();
    assert_eq!(repeated, timeline);
    let sql = "SET synchronous_commit = local; DELETE FROM transfers";
    fixture.primary.run_query(sql).await.unwrap();
    expect_exit(&mut fixture.ingest, "is sealed").await;
    expect_failure(fixture.build_ingest_command(&fixture.primary), "is sealed").await;
    expect_failure(fixture.build_failover_command(&third), "was succeeded by").await;

    fixture.attach_primary(second, &timeline).await;
    fixture.insert_rows(20_000).await;
    fixture
        .primary
        .run_query("SELECT pg_create_restore_point('middle')")
        .await
        .unwrap();
    fixture.insert_rows(1).await;
    third
        .wait_for_condition("count(*) = 50001 FROM transfers")
        .await
        .unwrap();
    fixture.insert_rows(1).await;
    fixture.destroy_primary().await;
    let timeline = read_output(&mut fixture.build_failover_command(&third))
        .await
        .unwrap();
    fixture.attach_primary(third, &timeline).await;
    // Its restore_command still names the first timeline.
    let recent = fixture
        .primary
        .create_backup(
            "recent",
            fixture.cluster.allocate_address().unwrap().port(),
            "none",
        )
        .await
        .unwrap();
    recent.write_file("recent/recovery.signal", b"").unwrap();
    fixture.insert_rows(1).await;
    fixture.destroy_primary().await;

    assert_eq!(recover_rows(latest, "").await, "50003");
    let settings = "recovery_target_name = 'middle'\nrecovery_target_action = promote";
    assert_eq!(recover_rows(point, settings).await, "50000");
    assert_eq!(
        recover_rows(original, "recovery_target_timeline = 1").await,
        "30000"
    );

    let cluster = &fixture.cluster;
    let deletion = [
        "timeline",
        "delete",
        &first_timeline,
        "--discard-predecessor",
    ];
    expect_failure(
        cluster.build_command(&deletion[..3]),
        "is the predecessor of",
    )
    .await;
    cluster.run_command(&deletion).await;
    expect_exit(expired.spawn_server().unwrap(), "exit code 200").await;
    assert_eq!(recover_rows(recent, "").await, "50003");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn standby_that_is_segments_ahead_of_the_quorum_keeps_its_wal() {
    let mut fixture = Fixture::start_without_module().await;
    let backup = fixture.create_backup("recovery.signal").await;
    let before_ingest = fixture
        .create_named_backup("before_ingest", "recovery.signal")
        .await;
    let settings = format!(
        "primary_conninfo = 'host=127.0.0.1 port={} user=postgres'",
        fixture.primary.port
    );
    let mut standby = fixture.start_standby("standby", &settings).await;
    fixture.insert_rows(10).await;
    standby
        .wait_for_condition("count(*) = 10 FROM transfers")
        .await
        .unwrap();
    fixture.ingest.kill_process().unwrap();
    let sql = "SET synchronous_commit = local; INSERT INTO transfers SELECT 1, generate_series(1, 50000), 0";
    fixture.primary.run_query(sql).await.unwrap();
    standby
        .wait_for_condition("count(*) = 50010 FROM transfers")
        .await
        .unwrap();
    fixture.primary.stop_server(Signal::QUIT).await.unwrap();
    // Replay restarts before the end of the timeline, and restores its incomplete segment again.
    standby.stop_server(Signal::QUIT).await.unwrap();
    standby.start_server().await.unwrap();
    standby
        .wait_for_condition("count(*) = 50010 FROM transfers")
        .await
        .unwrap();

    let timeline = read_output(&mut fixture.build_failover_command(&standby))
        .await
        .unwrap();
    standby.run_query("CHECKPOINT").await.unwrap();
    assert_eq!(recover_rows(before_ingest, "").await, "10");
    fixture.attach_primary(standby, &timeline).await;
    fixture.insert_rows(1).await;
    fixture.destroy_primary().await;
    assert_eq!(recover_rows(backup, "").await, "50011");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn server_without_every_commit_is_linked_only_on_request() {
    let mut fixture = Fixture::start_without_module().await;
    let backup = fixture.create_backup("recovery.signal").await;
    let mut clone = fixture
        .create_named_backup("clone", "recovery.signal")
        .await;
    fixture.insert_rows(10).await;
    complete_recovery(&mut clone).await;
    // A second promotion leaves a PostgreSQL timeline that nothing has ingested.
    clone
        .run_query("INSERT INTO transfers VALUES (1, 1, 0)")
        .await
        .unwrap();
    clone
        .append_settings("restore_command = ''\nwal_keep_size = '64MB'")
        .unwrap();
    clone.stop_server(Signal::INT).await.unwrap();
    clone.write_file("clone/standby.signal", b"").unwrap();
    clone.start_server().await.unwrap();
    expect_failure(
        fixture.build_failover_command(&clone),
        "on PostgreSQL timeline 2",
    )
    .await;
    clone.run_query("SELECT pg_promote()").await.unwrap();
    fixture.insert_rows(100).await;

    enable_synchronous_ingest(&mut clone).await;
    let port = fixture.cluster.allocate_address().unwrap().port();
    let mut copy = clone.create_backup("copy", port, "stream").await.unwrap();
    copy.start_server().await.unwrap();
    let build_init_command = |flags: &[&str]| {
        build_primary_command(
            &fixture.cluster,
            &clone,
            &[
                &["init", "--consumer=5000", &fixture.format_nodes_flag()],
                flags,
            ]
            .concat(),
        )
    };
    expect_failure(build_init_command(&[]), "is not sealed").await;
    expect_failure(
        build_init_command(&["--tenant=7"]),
        "set --predecessor and --tenant",
    )
    .await;
    expect_failure(
        fixture.build_failover_command(&clone),
        "has confirmed WAL up to",
    )
    .await;
    fixture
        .run_init(&copy, &["--independent", "--tenant=7"])
        .await;
    // None of that has sealed the primary's timeline.
    fixture.insert_rows(100).await;

    fixture
        .cluster
        .run_command(&["postgres", "fence", &fixture.spec.id.to_string()])
        .await;
    expect_failure(build_init_command(&[]), "has confirmed WAL up to").await;
    let timeline = read_output(&mut build_init_command(&["--branch"]))
        .await
        .unwrap();
    fixture.attach_primary(clone, &timeline).await;
    fixture.insert_rows(1000).await;
    fixture.destroy_primary().await;
    assert_eq!(recover_rows(backup, "").await, "1011");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn promoted_standby_is_no_longer_the_consumer() {
    let mut fixture = Fixture::start().await;
    let command = fixture.format_shell_command("report-durable", "%r");
    let settings = format!("archive_cleanup_command = {command}");
    let standby = fixture.start_standby("standby", &settings).await;
    let timeline = read_output(&mut fixture.build_failover_command(&standby))
        .await
        .unwrap();
    let spec = fixture
        .client
        .find_timeline(timeline.parse().unwrap())
        .await;
    assert_eq!(spec.unwrap().consumer, ConsumerSpec::NONE);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn recovery_follows_promotions_with_a_prepared_transaction() {
    let mut fixture = Fixture::start().await;
    let primary = &mut fixture.primary;
    primary
        .append_settings("max_prepared_transactions = 2")
        .unwrap();
    crash_and_restart(primary).await;
    let mut backups = Vec::new();
    for name in ["first", "second", "last"] {
        backups.push(fixture.create_named_backup(name, "recovery.signal").await);
    }
    let last = backups.pop().unwrap();
    // Its copy of the segment ends before the prepared transactions.
    let mut standby = fixture.start_standby("standby", "").await;
    fixture.insert_rows(1).await;
    wait_for_rows(&mut standby, 1).await;
    standby.stop_server(Signal::INT).await.unwrap();
    for (index, mut backup) in backups.into_iter().enumerate() {
        let sql =
            format!("BEGIN; INSERT INTO transfers VALUES (0, 0, 0); PREPARE TRANSACTION '{index}'");
        fixture.primary.run_query(&sql).await.unwrap();
        fixture.fence_timeline().await;
        complete_recovery(&mut backup).await;
        enable_synchronous_ingest(&mut backup).await;
        let timeline = fixture.run_init(&backup, &[]).await;
        fixture.attach_primary(backup, &timeline).await;
    }
    for sql in ["COMMIT PREPARED '0'", "COMMIT PREPARED '1'"] {
        fixture.primary.run_query(sql).await.unwrap();
    }
    standby.start_server().await.unwrap();
    wait_for_rows(&mut standby, 3).await;
    // The backup receives the segment of the promotions as a complete one.
    fixture.insert_rows(30_000).await;
    assert_eq!(recover_rows(last, "").await, "30003");
}
