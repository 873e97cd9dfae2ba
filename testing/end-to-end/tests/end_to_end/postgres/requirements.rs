//! The commands refuse every set-up in which a commit or a standby can get ahead of the quorum.

use std::process::Command;

use walbroker_harness::postgres::{LocalPostgres, PASSWORD, read_output};

use super::fixture::*;
use super::operations::*;
use super::promotions::count_rows;
use crate::support::{expect_failure, wait_until};

const MISSING_MODULE: &str = "has not loaded the walbroker module";

fn require_module(mut command: Command) -> Command {
    command.env_remove(MISSING_MODULE_VARIABLE);
    command
}

async fn start_default_server(fixture: &mut Fixture) -> LocalPostgres {
    let mut server = create_primary(&mut fixture.cluster, "default").await;
    server.start_server().await.unwrap();
    server
}

async fn wait_for_ingest_message(fixture: &Fixture, message: &str) {
    wait_until(message, async || {
        fixture.ingest.read_log_tail().unwrap().contains(message)
    })
    .await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn server_without_the_module_needs_the_flag() {
    let mut fixture = Fixture::start_without_module().await;
    let server = start_default_server(&mut fixture).await;
    let standby = fixture.start_standby("standby", "").await;
    for command in [
        fixture.build_init_command(&server, &[]),
        fixture.build_ingest_command(&fixture.primary),
        fixture.build_failover_command(&standby),
    ] {
        expect_failure(require_module(command), MISSING_MODULE).await;
    }
    // No command has changed a server, fenced the running `ingest` or sealed its timeline.
    assert_eq!(list_slots(&server).await, "");
    server.run_query("CREATE TABLE items ()").await.unwrap();
    fixture.insert_rows(1).await;
    let command = fixture.build_init_command(&server, &["--pg-allow-missing-module"]);
    read_output(&mut require_module(command)).await.unwrap();
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn ingest_confirms_nothing_while_a_restart_has_removed_the_module() {
    let mut fixture = Fixture::start().await;
    restart_without_module(&mut fixture.primary).await;
    wait_for_ingest_message(&fixture, MISSING_MODULE).await;
    let sql = "SELECT count(flush_lsn) FROM pg_stat_replication";
    assert_eq!(fixture.primary.run_query(sql).await.unwrap(), "0");
    fixture.primary.load_module().unwrap();
    crash_and_restart(&mut fixture.primary).await;
    fixture.insert_rows(1).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn init_and_ingest_refuse_settings_that_bypass_the_quorum() {
    let mut fixture = Fixture::start_without_module().await;
    let expected_slots = list_slots(&fixture.primary).await;
    for (setting, expected_message) in [
        (
            "synchronous_standby_names = '2 (walbroker, other)'",
            "only synchronous standby",
        ),
        (
            "synchronous_standby_names = 'ANY 1 (walbroker, other)'",
            "only synchronous standby",
        ),
        (
            "synchronous_standby_names = '*'",
            "only synchronous standby",
        ),
        ("synchronous_commit = local", "set it to on"),
        ("cluster_name = 'WalBroker'", "could confirm commits"),
    ] {
        let settings =
            format!("synchronous_standby_names = 'walbroker'\nsynchronous_commit = on\n{setting}");
        restart_with_settings(&mut fixture.primary, &settings).await;
        let command = fixture.build_init_command(&fixture.primary, &["--independent"]);
        expect_failure(command, expected_message).await;
        let command = fixture.build_ingest_command(&fixture.primary);
        expect_failure(command, expected_message).await;
    }
    assert_eq!(list_slots(&fixture.primary).await, expected_slots);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn init_sets_an_empty_standby_name_if_its_role_may() {
    let mut fixture = Fixture::start_without_module().await;
    let server = start_default_server(&mut fixture).await;
    let sql = format!("CREATE ROLE replicator LOGIN REPLICATION PASSWORD '{PASSWORD}'");
    server.run_query(&sql).await.unwrap();
    let command = fixture.build_init_command(&server, &["--pg-user=replicator"]);
    expect_failure(command, "set it to 'walbroker'").await;
    assert_eq!(list_slots(&server).await, "");

    let flag = r#"--pg-application-name=zone-a's "log""#;
    fixture.run_init(&server, &[flag]).await;
    let setting = server.run_query("SHOW synchronous_standby_names").await;
    assert_eq!(setting.unwrap(), r#""zone-a's ""log""""#);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn ingest_reports_a_cleared_standby_name() {
    let mut fixture = Fixture::start_without_module().await;
    reload_settings(&mut fixture.primary, "synchronous_standby_names = ''").await;
    let message = "synchronous_standby_names = ''";
    wait_for_ingest_message(&fixture, message).await;
    expect_failure(fixture.build_ingest_command(&fixture.primary), message).await;
}

const STREAMING_REFUSAL: &str = "this standby has primary_conninfo";

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn standby_that_would_stream_is_refused_at_its_start() {
    let mut fixture = Fixture::start().await;
    let mut standby = fixture.create_backup("standby.signal").await;
    let upstream = format_upstream_setting(&fixture.primary);
    standby.append_settings(&upstream).unwrap();
    expect_exit(standby.spawn_server().unwrap(), STREAMING_REFUSAL).await;

    // A recovery without `standby.signal` never streams.
    fixture.insert_rows(1).await;
    let get_path = |name| standby.data_directory.join(name);
    std::fs::rename(get_path("standby.signal"), get_path("recovery.signal")).unwrap();
    complete_recovery(&mut standby).await;
    assert_eq!(count_rows(&standby).await, "1");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn reload_starts_no_stream_on_a_standby_with_the_module() {
    let mut fixture = Fixture::start().await;
    let mut standby = fixture.start_standby("standby", "").await;
    reload_settings(&mut standby, &format_upstream_setting(&fixture.primary)).await;
    assert_eq!(
        standby.run_query("SHOW primary_conninfo").await.unwrap(),
        ""
    );
    fixture.insert_rows(1).await;
    wait_for_rows(&mut standby, 1).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn standby_without_the_module_stops_once_its_configuration_would_stream() {
    let mut fixture = Fixture::start_without_module().await;
    let command = fixture.format_shell_command("restore-wal", "%f %p --timeout 90s");
    let settings = format!("restore_command = {command}");
    let standby = fixture.start_standby("standby", &settings).await;
    // A file that is being edited does not stop it.
    let write_settings = |text: &str| {
        let name = "standby/postgresql.auto.conf";
        standby.write_file(name, text.as_bytes()).unwrap();
    };
    write_settings("primary_conninfo = '");
    wait_for_log_message(&standby, "`postgres -C primary_conninfo` fails").await;
    assert_eq!(count_rows(&standby).await, "0");
    write_settings(&format_upstream_setting(&fixture.primary));
    wait_for_log_message(&standby, STREAMING_REFUSAL).await;
    let lock_path = standby.data_directory.join("postmaster.pid");
    wait_until("the standby has stopped", async || !lock_path.exists()).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn asynchronous_default_stops_no_ingestion_of_a_server_with_the_module() {
    let mut fixture = Fixture::start().await;
    fixture.ingest.kill_process().unwrap();
    reload_settings(&mut fixture.primary, "synchronous_commit = off").await;
    fixture.restart_ingest();
    let sql = "SET synchronous_commit = on; INSERT INTO transfers DEFAULT VALUES";
    fixture.primary.run_query(sql).await.unwrap();
}
