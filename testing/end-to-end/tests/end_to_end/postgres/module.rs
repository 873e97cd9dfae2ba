//! With the module, no commit succeeds before a quorum has it.

use std::io::{Seek, Write};
use std::process::{Output, Stdio};
use std::time::Duration;

use rustix::process::{Pid, kill_process};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::process::Child;
use walbroker_harness::postgres::{LocalPostgres, read_output};
use walbroker_local_cluster::Signal;
use walbroker_postgres::format_lsn;

use super::fixture::*;
use super::host::Host;
use super::known_issues::assert_known_issue;
use super::operations::*;
use super::promotions::{count_rows, recover_rows};
use crate::support::{TIMEOUT, expect_failure, wait_until};

const INSERT: &str = "INSERT INTO transfers VALUES (0, 0, 0)";

const MANAGER_NAME: &str = "walbroker_must_be_in_shared_preload_libraries";

const CREATE_TABLE: &str = "CREATE TABLE refused ()";

const WAITING_COMMITS: &str = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

/// How long a wait must outlast a signal that would end it.
const OBSERVATION_TIME: Duration = Duration::from_secs(1);

/// Its second commit shows whether it has continued after a cancellation.
const PROCEDURE: &str = "CREATE PROCEDURE insert_twice() LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO transfers VALUES (0, 0, 0); COMMIT;
    INSERT INTO transfers VALUES (0, 0, 0); COMMIT;
END $$";

/// Returns a fixture with [`PROCEDURE`], the prepared transactions `first` and `second`, and no `ingest`,
/// and a backup of its primary.
async fn start_without_ingest() -> (Fixture, LocalPostgres) {
    let mut fixture = Fixture::start().await;
    // Logging a statement checks for a pending cancellation after its commit.
    let settings = "max_prepared_transactions = 4\nlog_min_duration_statement = 0";
    restart_with_settings(&mut fixture.primary, settings).await;
    let backup = fixture.create_backup("recovery.signal").await;
    fixture.primary.run_query(PROCEDURE).await.unwrap();
    for name in ["first", "second"] {
        let sql = format!("BEGIN; {INSERT}; PREPARE TRANSACTION '{name}'");
        fixture.primary.run_query(&sql).await.unwrap();
    }
    fixture.ingest.kill_process().unwrap();
    (fixture, backup)
}

/// Lets later commits of `server` reach PostgreSQL's own wait, which none does before the first stream.
async fn commit_through_temporary_ingest(fixture: &Fixture, server: &LocalPostgres) {
    let mut ingest = spawn_ingest(&fixture.cluster, server, &fixture.spec.id.to_string());
    let sql = "CREATE TABLE marker (); DROP TABLE marker";
    server.run_query(sql).await.unwrap();
    ingest.kill_process().unwrap();
    wait_until("the WAL sender has exited", async || {
        let sql = "SELECT count(*) FROM pg_stat_replication";
        server.run_query(sql).await.unwrap() == "0"
    })
    .await;
}

/// Starts a client that sends each of `statements` as its own query, and stops at the first error.
fn spawn_client(server: &LocalPostgres, statements: &[&str]) -> Child {
    let mut command = tokio::process::Command::from(server.build_command("psql"));
    command.args(["--no-psqlrc", "--set=ON_ERROR_STOP=1"]);
    command.args(statements.iter().flat_map(|sql| ["--command", sql]));
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    command.kill_on_drop(true).spawn().unwrap()
}

async fn wait_for_output(client: Child) -> Output {
    let output = tokio::time::timeout(TIMEOUT, client.wait_with_output());
    output.await.unwrap().unwrap()
}

async fn expect_client_error(client: Child, expected_message: &str) -> Output {
    let output = wait_for_output(client).await;
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && message.contains(expected_message),
        "{output:?}"
    );
    output
}

/// Starts one client for each kind of commit, and waits until all of them wait. Two insert a visible row.
async fn spawn_waiting_clients(server: &mut LocalPostgres) -> Vec<Child> {
    let transactions: [&[&str]; _] = [
        &[INSERT],
        &["BEGIN", INSERT, "PREPARE TRANSACTION 'third'"],
        &["COMMIT PREPARED 'first'"],
        &["ROLLBACK PREPARED 'second'"],
    ];
    let clients = Vec::from(transactions.map(|statements| spawn_client(server, statements)));
    wait_for_waiting_commits(server, clients.len()).await;
    clients
}

async fn wait_for_waiting_commits(server: &mut LocalPostgres, commit_count: usize) {
    let condition = format!("count(*) = {commit_count} {WAITING_COMMITS}");
    server.wait_for_condition(&condition).await.unwrap();
}

/// Asserts that `commit_count` commits continue to wait, and that none is visible.
async fn expect_waiting_commits(server: &LocalPostgres, commit_count: usize) {
    tokio::time::sleep(OBSERVATION_TIME).await;
    let sql = format!("SELECT count(*) {WAITING_COMMITS}");
    assert_eq!(
        server.run_query(&sql).await.unwrap(),
        commit_count.to_string()
    );
    assert_eq!(count_rows(server).await, "0");
}

async fn signal_waiting_commits(server: &LocalPostgres, function: &str) {
    let sql = format!("SELECT bool_and({function}(pid)) {WAITING_COMMITS}");
    assert_eq!(server.run_query(&sql).await.unwrap(), "t");
}

/// Asserts that `clients` of [`spawn_waiting_clients`] wait until `ingest` runs, and are then durable.
async fn expect_durable_commits(
    mut fixture: Fixture,
    mut backup: LocalPostgres,
    clients: Vec<Child>,
) {
    expect_waiting_commits(&fixture.primary, clients.len()).await;
    fixture.restart_ingest();
    for client in clients {
        let output = wait_for_output(client).await;
        assert!(
            output.status.success() && output.stderr.is_empty(),
            "{output:?}"
        );
    }
    fixture.destroy_primary().await;
    complete_recovery(&mut backup).await;
    assert_eq!(count_rows(&backup).await, "2");
    let prepared = backup.run_query("SELECT gid FROM pg_prepared_xacts").await;
    assert_eq!(prepared.unwrap(), "third");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn cancelled_commit_succeeds_only_once_a_quorum_has_it() {
    let (mut fixture, backup) = start_without_ingest().await;
    let clients = spawn_waiting_clients(&mut fixture.primary).await;
    signal_waiting_commits(&fixture.primary, "pg_cancel_backend").await;
    expect_durable_commits(fixture, backup, clients).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn refusal_before_the_first_stream_says_whether_the_transaction_remains_prepared() {
    let (mut fixture, _backup) = start_without_ingest().await;
    let primary = &mut fixture.primary;
    restart_with_settings(primary, "walbroker.first_stream_timeout = 1").await;
    let completions = ["COMMIT PREPARED 'first'", "ROLLBACK PREPARED 'second'"];
    for (statements, expected_hint) in [
        (&[INSERT][..], "is rolled back"),
        // Unlike an insertion, this statement is refused only at its commit.
        (&[CREATE_TABLE], "is rolled back"),
        (
            &["BEGIN", CREATE_TABLE, "PREPARE TRANSACTION 'third'"],
            "is rolled back",
        ),
        (&completions[..1], "remains prepared"),
        (&completions[1..], "remains prepared"),
    ] {
        expect_client_error(spawn_client(primary, statements), expected_hint).await;
    }

    reload_settings(primary, "walbroker.first_stream_timeout = '1h'").await;
    fixture.restart_ingest();
    let primary = &fixture.primary;
    let sql = "SELECT gid FROM pg_prepared_xacts ORDER BY gid";
    assert_eq!(primary.run_query(sql).await.unwrap(), "first\nsecond");
    assert_eq!(count_rows(primary).await, "0");
    primary.run_query(CREATE_TABLE).await.unwrap();
    for statement in completions {
        fixture.primary.run_query(statement).await.unwrap();
    }
    assert_eq!(fixture.primary.run_query(sql).await.unwrap(), "");
    assert_eq!(count_rows(&fixture.primary).await, "1");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn first_stream_timeout_pauses_for_a_limited_time_while_walbroker_is_connected() {
    let (mut fixture, _backup) = start_without_ingest().await;
    let primary = &mut fixture.primary;
    restart_with_settings(primary, "walbroker.first_stream_timeout = 1").await;
    // Like ingestion while it compares WAL, this connection confirms nothing.
    let mut command = tokio::process::Command::from(primary.build_command("psql"));
    command.arg("replication=true application_name=walbroker");
    command.env("PGOPTIONS", "-c walbroker.client_version=test");
    command.stdin(Stdio::piped()).kill_on_drop(true);
    let connection = command.spawn().unwrap();
    let condition = "count(*) = 1 FROM pg_stat_replication";
    primary.wait_for_condition(condition).await.unwrap();
    expect_client_error(spawn_client(primary, &[INSERT]), "has not streamed").await;
    primary.wait_for_condition(condition).await.unwrap();

    let start_time = std::time::Instant::now();
    let client = spawn_client(primary, &[INSERT]);
    let condition = format!(
        "count(*) = 1 FROM pg_stat_activity WHERE query = '{INSERT}' AND state = 'active' \
         AND now() - query_start > '1s'"
    );
    primary.wait_for_condition(&condition).await.unwrap();
    drop(connection);
    expect_client_error(client, "has not streamed").await;
    assert!(
        start_time.elapsed().as_secs() < 30,
        "the pause has outlasted the connection"
    );
    reload_settings(primary, "walbroker.first_stream_timeout = '1h'").await;
    fixture.restart_ingest();
    assert_eq!(count_rows(&fixture.primary).await, "0");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn first_stream_timeout_pauses_for_as_long_as_walbroker_receives_earlier_wal() {
    let (mut fixture, _backup) = start_without_ingest().await;
    let primary = &mut fixture.primary;
    let start_lsn = format_lsn(query_lsn(primary, "pg_current_wal_flush_lsn()").await);
    // This exceeds the buffers of a socket.
    query_lsn(
        primary,
        "pg_logical_emit_message(false, '', repeat('x', 64 << 20))",
    )
    .await;
    let rules = "host replication all 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 trust\n";
    (primary.write_file("primary/pg_hba.conf", rules.as_bytes())).unwrap();
    let settings = "walbroker.first_stream_timeout = 1\nwal_sender_timeout = 0";
    restart_with_settings(primary, settings).await;

    // Like a comparison on a slow link, this stream does not reach the end of the WAL.
    let mut socket = TcpStream::connect(("127.0.0.1", primary.port))
        .await
        .unwrap();
    let startup = "\0\x03\0\0user\0postgres\0replication\0true\0application_name\0walbroker\0walbroker.client_version\0test\0";
    for (tag, body) in [
        ("", startup),
        ("Q", "SHOW wal_segment_size"),
        ("Q", &format!("START_REPLICATION {start_lsn}")),
    ] {
        let length = (body.len() as u32 + 5).to_be_bytes();
        let message = [tag.as_bytes(), &length, body.as_bytes(), b"\0"].concat();
        socket.write_all(&message).await.unwrap();
    }
    let condition = "count(*) = 1 FROM pg_stat_replication WHERE state = 'catchup'";
    primary.wait_for_condition(condition).await.unwrap();
    let client = spawn_client(primary, &[INSERT]);
    let condition = format!(
        "count(*) = 1 FROM pg_stat_activity WHERE query = '{INSERT}' AND state = 'active' \
         AND now() - query_start > '33s'"
    );
    primary.wait_for_condition(&condition).await.unwrap();
    drop(socket);
    expect_client_error(client, "has not streamed").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn cleared_standby_name_releases_no_waiting_commit() {
    let (mut fixture, backup) = start_without_ingest().await;
    let clients = spawn_waiting_clients(&mut fixture.primary).await;
    reload_settings(&mut fixture.primary, "synchronous_standby_names = ''").await;
    expect_durable_commits(fixture, backup, clients).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn no_other_standby_confirms_a_commit() {
    let (mut fixture, backup) = start_without_ingest().await;
    restart_with_settings(&mut fixture.primary, "synchronous_standby_names = '*'").await;
    commit_through_temporary_ingest(&fixture, &fixture.primary).await;
    let primary = &mut fixture.primary;
    wait_for_log_message(primary, "replaces the configured synchronous_standby_names").await;
    let build_receiver_command = |name: &str| {
        primary
            .create_directory(&primary.directory.join(name))
            .unwrap();
        let mut command = primary.build_command("pg_receivewal");
        command.args(["--synchronous", "--no-loop", "--directory", name]);
        command.env("PGAPPNAME", name);
        command
    };
    let error = read_output(&mut build_receiver_command("WalBroker")).await;
    assert!(error.unwrap_err().to_string().contains("is reserved"));
    let mut command = tokio::process::Command::from(build_receiver_command("other"));
    let _receiver = command
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let clients = spawn_waiting_clients(primary).await;
    reload_settings(primary, "synchronous_standby_names = 'other'").await;
    let condition = "flush_lsn >= pg_current_wal_flush_lsn() FROM pg_stat_replication";
    primary.wait_for_condition(condition).await.unwrap();
    expect_durable_commits(fixture, backup, clients).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn timeout_or_cancellation_stops_a_procedure_after_its_waiting_commit() {
    let (mut fixture, backup) = start_without_ingest().await;
    let cancelled = spawn_client(&fixture.primary, &["CALL insert_twice()"]);
    wait_for_waiting_commits(&mut fixture.primary, 1).await;
    signal_waiting_commits(&fixture.primary, "pg_cancel_backend").await;
    let statements = ["SET statement_timeout = '3s'", "CALL insert_twice()"];
    let timed_out = spawn_client(&fixture.primary, &statements);
    let condition = format!("count(*) = 2 {WAITING_COMMITS} AND now() - query_start > '3s'");
    fixture
        .primary
        .wait_for_condition(&condition)
        .await
        .unwrap();
    expect_waiting_commits(&fixture.primary, 2).await;

    fixture.restart_ingest();
    expect_client_error(cancelled, "due to user request").await;
    expect_client_error(timed_out, "due to statement timeout").await;
    assert_eq!(count_rows(&fixture.primary).await, "2");
    assert_eq!(recover_rows(backup, "").await, "2");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn terminated_commit_has_no_result_and_blocks_no_shutdown() {
    let (mut fixture, _backup) = start_without_ingest().await;
    let primary = &mut fixture.primary;
    let mut clients = spawn_waiting_clients(primary).await;
    signal_waiting_commits(primary, "pg_terminate_backend").await;
    clients.push(spawn_client(primary, &["CALL insert_twice()"]));
    wait_for_waiting_commits(primary, clients.len()).await;
    primary.stop_server(Signal::INT).await.unwrap();
    for client in clients {
        let output = expect_client_error(client, "connection to server was lost").await;
        // Only the statements before PREPARE TRANSACTION have a result.
        let results = String::from_utf8(output.stdout).unwrap();
        assert!(
            ["", "BEGIN\nINSERT 0 1\n"].contains(&&*results),
            "{results}"
        );
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn asynchronous_commit_fails_at_every_level() {
    let (mut fixture, _backup) = start_without_ingest().await;
    let expect_refusal = async |server: &LocalPostgres, statements: &[&str]| {
        expect_client_error(spawn_client(server, statements), "cannot commit").await;
    };
    let primary = &mut fixture.primary;
    let (local, off) = (
        "SET synchronous_commit = local",
        "SET synchronous_commit = off",
    );
    let transactions: [&[&str]; _] = [
        &[local, INSERT],
        &[off, INSERT],
        &[
            "BEGIN",
            INSERT,
            "SET LOCAL synchronous_commit = off",
            "COMMIT",
        ],
        &[off, "CALL insert_twice()"],
        &[off, "BEGIN", INSERT, "PREPARE TRANSACTION 'third'"],
        &[local, "COMMIT PREPARED 'first'"],
        &[local, "ROLLBACK PREPARED 'second'"],
    ];
    for statements in transactions {
        expect_refusal(primary, statements).await;
    }
    reload_settings(primary, "synchronous_commit = local").await;
    expect_refusal(primary, &[INSERT]).await;
    restart_with_settings(primary, "synchronous_commit = on\nmax_wal_senders = 0").await;
    expect_refusal(primary, &[INSERT]).await;
    restart_with_settings(primary, "max_wal_senders = 10").await;

    fixture.restart_ingest();
    let primary = &fixture.primary;
    for target in ["ROLE", "DATABASE"] {
        let sql = format!("ALTER {target} postgres {off}");
        primary.run_query(&sql).await.unwrap();
        expect_refusal(primary, &[INSERT]).await;
        let sql = format!("SET synchronous_commit = on; ALTER {target} postgres RESET ALL");
        primary.run_query(&sql).await.unwrap();
    }
    assert_eq!(count_rows(primary).await, "0");
    let sql = "SELECT count(*) FROM pg_prepared_xacts";
    assert_eq!(primary.run_query(sql).await.unwrap(), "2");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn statement_is_cancellable_after_any_end_of_a_commit() {
    let fixture = Fixture::start().await;
    let transactions: [&[&str]; _] = [
        &[INSERT],
        &["COMMIT PREPARED 'absent'"],
        &["BEGIN", INSERT, "PREPARE TRANSACTION 'disabled'"],
        &[
            "BEGIN",
            "SAVEPOINT s",
            "COMMIT PREPARED 'absent'",
            "ROLLBACK TO s",
        ],
    ];
    for statements in transactions {
        let sleep = "SET statement_timeout = '100ms'; SELECT pg_sleep(600)";
        let statements = [&[r"\set ON_ERROR_STOP off"], statements, &[sleep]].concat();
        let client = spawn_client(&fixture.primary, &statements);
        expect_client_error(client, "due to statement timeout").await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn reads_and_maintenance_need_no_ingest() {
    let mut fixture = Fixture::start().await;
    // The temporary table is removed at the end of the session, under that session's last setting.
    let statements = [
        "CREATE TEMPORARY TABLE scratch ()",
        "SET synchronous_commit = off",
    ];
    let output = wait_for_output(spawn_client(&fixture.primary, &statements)).await;
    assert!(output.status.success(), "{output:?}");
    let condition = "count(*) = 0 FROM pg_class WHERE relname = 'scratch'";
    fixture.primary.wait_for_condition(condition).await.unwrap();
    fixture.insert_rows(1000).await;
    fixture.ingest.kill_process().unwrap();

    let primary = &mut fixture.primary;
    reload_settings(primary, "autovacuum_naptime = 1\nsynchronous_commit = off").await;
    let condition = "count(*) > 0 FROM pg_stats WHERE tablename = 'transfers'";
    primary.wait_for_condition(condition).await.unwrap();
    assert_eq!(count_rows(primary).await, "1000");
    for sql in ["CHECKPOINT", "BEGIN; DELETE FROM transfers; ROLLBACK"] {
        primary.run_query(sql).await.unwrap();
    }

    insert_in_single_user_mode(primary).await;
    fixture.restart_ingest();
    assert_eq!(count_rows(&fixture.primary).await, "1001");
}

async fn insert_in_single_user_mode(primary: &mut LocalPostgres) {
    primary.stop_server(Signal::INT).await.unwrap();
    let mut input = tempfile::tempfile().unwrap();
    writeln!(input, "{INSERT}").unwrap();
    input.rewind().unwrap();
    let mut command = primary.build_command("postgres");
    read_output(command.args(["--single", "postgres"]).stdin(input))
        .await
        .unwrap();
    primary.start_server().await.unwrap();
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn synchronous_commit_in_single_user_mode_does_not_wait() {
    let mut fixture = Fixture::start().await;
    let settings = "synchronous_standby_names = 'walbroker'\nsynchronous_commit = on";
    fixture.primary.append_settings(settings).unwrap();
    insert_in_single_user_mode(&mut fixture.primary).await;
    fixture.insert_rows(1).await;
    assert_eq!(count_rows(&fixture.primary).await, "2");
}

/// Stops the primary with `signal`, starts it as a standby, and returns its row count.
async fn count_rows_as_standby(fixture: &mut Fixture, signal: Signal) -> anyhow::Result<String> {
    let command = fixture.format_shell_command("restore-wal", "%f %p --timeout 90s");
    let primary = &mut fixture.primary;
    primary.stop_server(signal).await.unwrap();
    primary.write_file("primary/standby.signal", b"").unwrap();
    let settings = format!("restore_command = {command}\nwalbroker.first_stream_timeout = 1");
    primary.append_settings(&settings).unwrap();
    primary.start_server().await.unwrap();
    primary.run_query("SELECT count(*) FROM transfers").await
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn demoted_primary_reads_only_if_walbroker_has_confirmed_its_shutdown() {
    let mut fixture = Fixture::start().await;
    fixture.insert_rows(1).await;
    for _ in 0..2 {
        let result = count_rows_as_standby(&mut fixture, Signal::INT).await;
        assert_eq!(result.unwrap(), "1");
    }

    // Its next shutdown ends the wait of a commit that no quorum has.
    let primary = &mut fixture.primary;
    primary.stop_server(Signal::INT).await.unwrap();
    std::fs::remove_file(primary.data_directory.join("standby.signal")).unwrap();
    (primary.append_settings("walbroker.first_stream_timeout = '1h'")).unwrap();
    primary.start_server().await.unwrap();
    fixture.insert_rows(1).await;
    fixture.ingest.kill_process().unwrap();
    let _client = spawn_client(&fixture.primary, &[INSERT]);
    wait_for_waiting_commits(&mut fixture.primary, 1).await;
    let result = count_rows_as_standby(&mut fixture, Signal::INT).await;
    assert!(result.unwrap_err().to_string().contains("cannot read"));
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_crashed_primary_refuses_reads_as_a_standby_until_a_failover() {
    let mut fixture = Fixture::start().await;
    fixture.insert_rows(1).await;
    let result = count_rows_as_standby(&mut fixture, Signal::QUIT).await;
    let is_refused =
        (result.as_ref()).is_err_and(|error| error.to_string().contains("cannot read"));
    assert_known_issue(is_refused, result);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn promoted_standby_and_fenced_primary_commit_only_through_ingest() {
    let mut fixture = Fixture::start().await;
    let settings = "synchronous_standby_names = ''";
    let mut standby = fixture.start_standby("standby", settings).await;
    let timeline = fixture.run_failover(&standby).await;
    let statements = [
        "SET statement_timeout = '1s'",
        &format!("DO $$ BEGIN {INSERT}; COMMIT; END $$"),
    ];
    expect_client_error(spawn_client(&standby, &statements), "statement timeout").await;
    commit_through_temporary_ingest(&fixture, &standby).await;
    reload_settings(&mut fixture.primary, settings).await;
    let _fenced_client = spawn_client(&fixture.primary, &[INSERT]);
    let client = spawn_client(&standby, &[INSERT]);
    for server in [&mut fixture.primary, &mut standby] {
        wait_for_waiting_commits(server, 1).await;
        signal_waiting_commits(server, "pg_cancel_backend").await;
        expect_waiting_commits(server, 1).await;
    }
    fixture.attach_primary(standby, &timeline).await;
    assert!(wait_for_output(client).await.status.success());
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn subscription_applies_changes_only_with_synchronous_commits() {
    let mut fixture = Fixture::start().await;
    let mut publisher = create_primary(&mut fixture.cluster, "publisher").await;
    publisher.append_settings("wal_level = logical").unwrap();
    publisher.start_server().await.unwrap();
    let sql = "CREATE TABLE transfers (client int, number int, delta int); CREATE PUBLICATION rows FOR ALL TABLES";
    publisher.run_query(sql).await.unwrap();
    let subscriber = &mut fixture.primary;
    let sql = format!(
        "CREATE SUBSCRIPTION rows CONNECTION 'host=127.0.0.1 port={}' PUBLICATION rows WITH (copy_data = false)",
        publisher.port
    );
    subscriber.run_query(&sql).await.unwrap();
    publisher.run_query(INSERT).await.unwrap();
    // By default, it would let the publisher discard a change that a failover can lose.
    wait_for_log_message(subscriber, "cannot commit").await;
    assert_eq!(count_rows(subscriber).await, "0");
    let sql = "ALTER SUBSCRIPTION rows SET (synchronous_commit = on)";
    subscriber.run_query(sql).await.unwrap();
    wait_for_rows(subscriber, 1).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn commits_that_succeed_under_cancellations_survive_a_failover() {
    let mut fixture = Fixture::start().await;
    let standby = fixture.start_standby("standby", "").await;
    let script =
        "\\set number :number + 1\nINSERT INTO transfers VALUES (:client_id, :number, 0);\n";
    let primary = &fixture.primary;
    primary.write_file("script.sql", script.as_bytes()).unwrap();
    let mut command = tokio::process::Command::from(primary.build_command("pgbench"));
    command.args(["--file=script.sql", "--define=number=0", "--client=8"]);
    command.args(["--time=3600", "--log", "--no-vacuum"]);
    command.stdout(Stdio::null()).stderr(Stdio::piped());
    let pgbench = command.kill_on_drop(true).spawn();
    fixture.wait_for_transactions().await;

    // Each client's last commit waits, because the quorum is lost and the timeline is then sealed.
    fixture.kill_nodes(&[1, 2].map(get_log_node));
    wait_for_waiting_commits(&mut fixture.primary, 8).await;
    fixture.ingest.kill_process().unwrap();
    for _ in 0..10 {
        let sql = format!("SELECT pg_cancel_backend(pid) {WAITING_COMMITS}");
        fixture.primary.run_query(&sql).await.unwrap();
    }
    fixture.cluster.start_nodes().await.unwrap();
    fixture.run_failover(&standby).await;
    fixture.primary.stop_server(Signal::QUIT).await.unwrap();
    expect_client_error(pgbench.unwrap(), "aborted").await;
    fixture
        .expect_acknowledged_transactions(&standby, 2000)
        .await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn module_cannot_be_loaded_into_one_session() {
    let mut fixture = Fixture::start_without_module().await;
    let path = fixture.primary.load_module().unwrap();
    let client = spawn_client(&fixture.primary, &[&format!("LOAD '{}'", path.display())]);
    expect_client_error(client, "shared_preload_libraries").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn terminated_commit_stays_invisible_until_a_quorum_has_it() {
    let (mut fixture, backup) = start_without_ingest().await;
    let clients = spawn_waiting_clients(&mut fixture.primary).await;
    signal_waiting_commits(&fixture.primary, "pg_terminate_backend").await;
    for client in clients {
        expect_client_error(client, "connection to server was lost").await;
    }
    expect_waiting_commits(&fixture.primary, 4).await;

    fixture.restart_ingest();
    let condition = "count(*) = 1 FROM pg_stat_activity WHERE backend_type = 'client backend'";
    fixture.primary.wait_for_condition(condition).await.unwrap();
    assert_eq!(count_rows(&fixture.primary).await, "2");
    assert_eq!(recover_rows(backup, "").await, "2");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn restarted_primary_shows_no_transaction_until_a_quorum_has_it() {
    let (mut fixture, backup) = start_without_ingest().await;
    // `None` is the crash of one backend, after which the postmaster restarts all others.
    for signal in [Some(Signal::INT), Some(Signal::QUIT), None] {
        let primary = &mut fixture.primary;
        let client = spawn_client(primary, &[INSERT]);
        wait_for_waiting_commits(primary, 1).await;
        reload_settings(primary, "walbroker.first_stream_timeout = 1").await;
        let sql = format!("SELECT pid {WAITING_COMMITS}");
        let pid = primary.run_query(&sql).await.unwrap().parse().unwrap();
        if let Some(signal) = signal {
            primary.stop_server(signal).await.unwrap();
            primary.start_server().await.unwrap();
        } else {
            kill_process(Pid::from_raw(pid).unwrap(), Signal::KILL).unwrap();
            wait_for_log_message(primary, "reinitializing").await;
        }
        expect_client_error(client, "connection to server was lost").await;
        wait_for_waiting_commits(primary, 0).await;
        for sql in [
            "SELECT count(*) FROM transfers",
            "COPY transfers TO STDOUT",
            "SELECT relname FROM pg_class",
            "TABLE pg_prepared_xacts",
            "SELECT pg_xact_status('3')",
            "SELECT to_regclass('transfers')",
            "CREATE TABLE IF NOT EXISTS transfers ()",
            "DROP TABLE IF EXISTS absent",
            "COMMIT PREPARED 'absent'",
            "SELECT rolname FROM pg_roles",
            "SELECT datname FROM pg_database",
            "SELECT datname FROM pg_stat_database",
            "SELECT d.datname FROM pg_stat_activity, pg_database d",
            "SELECT rolname FROM pg_stat_activity, pg_roles",
        ] {
            expect_client_error(spawn_client(primary, &[sql]), "cannot read").await;
        }
        let sql =
            "SELECT FROM pg_stat_activity, pg_stat_replication, pg_replication_slots, pg_settings";
        primary.run_query(sql).await.unwrap();
        reload_settings(primary, "walbroker.first_stream_timeout = '1h'").await;
        commit_through_temporary_ingest(&fixture, &fixture.primary).await;
    }
    assert_eq!(count_rows(&fixture.primary).await, "3");
    assert_eq!(recover_rows(backup, "").await, "3");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn commit_of_nextval_waits_although_an_earlier_record_covers_its_value() {
    let mut fixture = Fixture::start().await;
    let mut backup = fixture.create_backup("recovery.signal").await;
    let sql = "CREATE SEQUENCE numbers";
    fixture.primary.run_query(sql).await.unwrap();
    fixture.ingest.kill_process().unwrap();
    let (primary, next_value) = (&mut fixture.primary, "SELECT nextval('numbers')");
    let sql = format!("BEGIN; {next_value}; ROLLBACK");
    primary.run_query(&sql).await.unwrap();
    let block = "DO $$ DECLARE value int := nextval('numbers'); BEGIN END $$";
    let clients = [next_value, block].map(|sql| spawn_client(primary, &[sql]));
    wait_for_waiting_commits(primary, clients.len()).await;
    expect_waiting_commits(primary, clients.len()).await;

    fixture.restart_ingest();
    for client in clients {
        assert!(wait_for_output(client).await.status.success());
    }
    fixture.destroy_primary().await;
    complete_recovery(&mut backup).await;
    let sql = "SELECT last_value >= 3 FROM numbers";
    assert_eq!(backup.run_query(sql).await.unwrap(), "t");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn server_does_not_start_without_the_module() {
    let mut fixture = Fixture::start().await;
    let primary = &mut fixture.primary;
    for managers in ["", "heap"] {
        let sql = format!("ALTER SYSTEM SET wal_consistency_checking = '{managers}'");
        primary.run_query(&sql).await.unwrap();
        crash_and_restart(primary).await;
        // This rewrites the file.
        let sql = "ALTER SYSTEM SET work_mem = '8MB'";
        primary.run_query(sql).await.unwrap();
        primary.stop_server(Signal::QUIT).await.unwrap();
        (primary.append_settings("shared_preload_libraries = ''")).unwrap();
        expect_failure(primary.build_command("postgres"), MANAGER_NAME).await;

        primary.load_module().unwrap();
        primary.start_server().await.unwrap();
        let setting = primary.run_query("SHOW wal_consistency_checking").await;
        let expected = format!("{managers},{MANAGER_NAME}");
        assert_eq!(setting.unwrap(), expected.trim_start_matches(','));
    }
    fixture.insert_rows(1).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn reset_all_removes_no_setting_that_the_module_has_saved() {
    const RESET_ALL: &str = "ALTER SYSTEM RESET ALL";
    let mut host = Host::start().await;
    let mut primary = host.create_database("shop").await;
    primary.run_query("RESET ALL").await.unwrap();
    let names = ["synchronous_standby_names", "wal_consistency_checking"];
    for reset_name in names {
        for name in [None, Some(reset_name)] {
            if let Some(name) = name {
                let sql = format!("ALTER SYSTEM RESET {name}");
                primary.run_query(&sql).await.unwrap();
            }
            let error = primary.run_query(RESET_ALL).await.unwrap_err();
            assert!(format!("{error:#}").contains("would remove"), "{error:#}");
        }
        crash_and_restart(&mut primary).await;
    }

    let settings = format!(
        "synchronous_standby_names = 'walbroker'\nwal_consistency_checking = '{MANAGER_NAME}'"
    );
    for name in names {
        let sql = format!("ALTER SYSTEM RESET {name}");
        primary.run_query(&sql).await.unwrap();
    }
    restart_with_settings(&mut primary, &settings).await;
    primary.run_query(RESET_ALL).await.unwrap();
    primary.stop_server(Signal::QUIT).await.unwrap();
    (primary.append_settings("shared_preload_libraries = ''")).unwrap();
    expect_failure(primary.build_command("postgres"), MANAGER_NAME).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn consistency_checking_ends_with_its_removal_from_the_configuration() {
    let mut fixture = Fixture::start().await;
    let primary = &mut fixture.primary;
    let sql = "ALTER SYSTEM RESET wal_consistency_checking";
    primary.run_query(sql).await.unwrap();
    for (managers, expected) in [("all", "all"), ("", MANAGER_NAME)] {
        restart_with_settings(primary, &format!("wal_consistency_checking = '{managers}'")).await;
        let setting = primary.run_query("SHOW wal_consistency_checking").await;
        assert_eq!(setting.unwrap(), expected);
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn commit_waits_after_a_restart_has_dropped_the_module() {
    let mut host = Host::start().await;
    let mut primary = host.create_database("shop").await;
    restart_without_module(&mut primary).await;
    let _client = spawn_client(&primary, &["INSERT INTO transfers DEFAULT VALUES"]);
    wait_for_waiting_commits(&mut primary, 1).await;
    expect_waiting_commits(&primary, 1).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn temporary_table_blocks_no_shutdown_without_ingest() {
    let mut fixture = Fixture::start().await;
    let statements = ["CREATE TEMPORARY TABLE scratch ()", "SELECT pg_sleep(600)"];
    let _client = spawn_client(&fixture.primary, &statements);
    let condition = "count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    fixture.primary.wait_for_condition(condition).await.unwrap();
    fixture.ingest.kill_process().unwrap();
    fixture.primary.stop_server(Signal::INT).await.unwrap();
}
