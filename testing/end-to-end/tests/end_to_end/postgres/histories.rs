//! History files of lineages that start after PostgreSQL timeline 1.

use walbroker_harness::postgres::{PASSWORD, read_output};
use walbroker_local_cluster::Signal;
use walbroker_postgres::format_lsn;

use super::fixture::*;
use super::operations::{query_lsn, restart_with_settings, wait_for_rows};
use super::promotions::count_rows;
use crate::support::expect_failure;

/// Starts a lineage at timeline 2, fails over `failover_count` times among standbys from base backups
/// with `wal_method`, and returns the result of `pg_rewind` on the lineage's first primary.
/// `init_role` is `postgres`, or `replicator`, which is no superuser.
pub(super) async fn rewind_first_primary(
    init_role: &str,
    wal_method: &str,
    failover_count: usize,
    has_module: bool,
) -> anyhow::Result<String> {
    let mut fixture = Fixture::start_without_module().await;
    let mut server = fixture.create_backup("recovery.signal").await;
    server
        .append_settings(
            "wal_log_hints = on\nwal_keep_size = '64MB'\nwal_retrieve_retry_interval = '200ms'",
        )
        .unwrap();
    complete_recovery(&mut server).await;
    let sql = format!("CREATE ROLE replicator LOGIN REPLICATION PASSWORD '{PASSWORD}'");
    server.run_query(&sql).await.unwrap();
    if has_module {
        server.load_module().unwrap();
        restart_with_settings(&mut server, "").await;
    }
    enable_synchronous_ingest(&mut server).await;
    let flags = ["--independent", "--pg-user", init_role];
    let timeline = fixture.run_init(&server, &flags).await;
    fixture.attach_primary(server, &timeline).await;
    let command = fixture.format_shell_command("restore-wal", "%f %p --timeout 90s");
    let mut servers = Vec::new();
    for index in 0..failover_count {
        let name = format!("standby{index}");
        let port = fixture.cluster.allocate_address().unwrap().port();
        let mut standby = fixture
            .primary
            .create_backup(&name, port, wal_method)
            .await
            .unwrap();
        standby
            .append_settings(&format!("restore_command = {command}"))
            .unwrap();
        standby
            .write_file(&format!("{name}/standby.signal"), b"")
            .unwrap();
        standby.start_server().await.unwrap();
        servers.push(standby);
    }
    for server in &mut servers {
        fixture.insert_rows(1).await;
        fixture.run_failover(server).await;
        std::mem::swap(&mut fixture.primary, server);
        fixture.restart_ingest();
    }
    fixture.primary.run_query("CHECKPOINT").await.unwrap();
    servers[0].stop_server(Signal::INT).await.unwrap();
    let source_flag = format!("--source-server=port={}", fixture.primary.port);
    let mut command = servers[0].build_command("pg_rewind");
    command.args(["--no-sync", &source_flag, "--target-pgdata=backup"]);
    read_output(&mut command).await
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn history_keeps_the_timelines_before_the_lineage() {
    rewind_first_primary("postgres", "stream", 2, false)
        .await
        .unwrap();
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn rewind_succeeds_after_a_backup_without_wal() {
    rewind_first_primary("postgres", "none", 2, false)
        .await
        .unwrap();
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn module_saves_the_history_that_init_may_not_write() {
    rewind_first_primary("replicator", "none", 2, true)
        .await
        .unwrap();
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_from_the_highest_timeline_number_seals_nothing() {
    let mut fixture = Fixture::start().await;
    let mut server = start_primary(&mut fixture.cluster, "renumbered", false).await;
    server.stop_server(Signal::INT).await.unwrap();
    let mut command = server.build_command("pg_resetwal");
    command.args(["--next-wal-file=0000FFFF0000000000000100", "primary"]);
    read_output(&mut command).await.unwrap();
    server.start_server().await.unwrap();
    let timeline = fixture.run_init(&server, &[]).await;
    fixture.attach_primary(server, &timeline).await;
    let standby = fixture.start_standby("standby", "").await;
    expect_failure(fixture.build_failover_command(&standby), "above the limit").await;
    fixture
        .primary
        .run_query("CREATE TABLE items ()")
        .await
        .unwrap();
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn init_links_a_recovery_that_has_read_many_switched_segments_ahead() {
    let mut fixture = Fixture::start().await;
    let mut server = fixture.create_backup("recovery.signal").await;
    let mut switch_lsns = Vec::new();
    for _ in 0..20 {
        fixture.insert_rows(1).await;
        switch_lsns.push(query_lsn(&fixture.primary, "pg_switch_wal()").await);
    }
    fixture.fence_timeline().await;
    let target_lsn =
        format_lsn(fixture.spec.segment_size.round_down(switch_lsns[0]) + SEGMENT_BYTES);
    let settings = format!(
        "recovery_target_lsn = '{target_lsn}'\nrecovery_target_inclusive = off\nrecovery_target_action = promote"
    );
    server.append_settings(&settings).unwrap();
    complete_recovery(&mut server).await;
    enable_synchronous_ingest(&mut server).await;
    let timeline = fixture.run_init(&server, &["--branch"]).await;
    fixture.attach_primary(server, &timeline).await;
    fixture.insert_rows(1).await;
    assert_eq!(count_rows(&fixture.primary).await, "2");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn former_primary_rejoins_although_its_shutdown_has_removed_wal() {
    let mut fixture = Fixture::start().await;
    restart_with_settings(&mut fixture.primary, "wal_log_hints = on").await;
    let mut standby = fixture.start_standby("standby", "").await;
    fixture.insert_rows(100_000).await;
    let timeline = fixture.run_failover(&standby).await;
    fixture.primary.stop_server(Signal::INT).await.unwrap();
    std::mem::swap(&mut fixture.primary, &mut standby);
    fixture.ingest = spawn_ingest(&fixture.cluster, &fixture.primary, &timeline);
    fixture.insert_rows(1).await;
    fixture.primary.run_query("CHECKPOINT").await.unwrap();

    let source_flag = format!("--source-server=port={}", fixture.primary.port);
    let run_rewind = async |flags: &[&str]| {
        let mut command = standby.build_command("pg_rewind");
        command.args(["--no-sync", &source_flag, "--target-pgdata=primary"]);
        read_output(command.args(flags)).await
    };
    let error = run_rewind(&[]).await.unwrap_err();
    assert!(
        error
            .to_string()
            .contains("could not find previous WAL record"),
        "{error}"
    );
    let command = fixture.format_shell_command("restore-wal", "%f %p --timeout 90s");
    let setting = format!("restore_command = {command}");
    standby.append_settings(&setting).unwrap();
    run_rewind(&["--restore-target-wal"]).await.unwrap();
    standby.write_file("primary/standby.signal", b"").unwrap();
    standby.start_server().await.unwrap();
    wait_for_rows(&mut standby, 100_001).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn restore_for_a_rewind_prefetches_nothing_into_its_target() {
    let mut fixture = Fixture::start().await;
    let target = fixture.create_backup("standby.signal").await;
    fixture.insert_rows(1).await;
    let sql = "SELECT pg_walfile_name(pg_switch_wal())";
    let name = fixture.primary.run_query(sql).await.unwrap();
    fixture.insert_rows(1).await;

    let output_path = target.data_directory.join("pg_wal").join(&name);
    let timeline = fixture.spec.id.to_string();
    let mut command =
        (fixture.cluster).build_command(&["postgres", "restore-wal", &timeline, &name]);
    command.arg(&output_path).arg("--profile");
    command.arg(fixture.cluster.get_profile_path());
    (read_output(command.current_dir(&target.data_directory)).await).unwrap();
    assert_eq!(output_path.metadata().unwrap().len(), SEGMENT_BYTES);
    assert!(!target.data_directory.join("base/pgsql_tmp").exists());
}
