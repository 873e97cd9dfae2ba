//! `postgres init` when it is repeated, premature or interrupted.

use std::process::Command;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use walbroker_harness::postgres::{LocalPostgres, PASSWORD, read_output};
use walbroker_local_cluster::Signal;

use super::fixture::*;
use super::operations::*;
use super::promotions::recover_rows;
use crate::support::expect_failure;

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn repeated_init_gives_a_fenced_primary_no_timeline() {
    let mut fixture = Fixture::start().await;
    let standby = fixture.start_standby("standby", "").await;
    let timeline = fixture.spec.id.to_string();
    for flags in [&[][..], &["--consumer=5001"]] {
        let command = fixture.build_init_command(&fixture.primary, flags);
        expect_failure(command, &format!("already has timeline {timeline}")).await;
    }

    let expect_refusal = async |fixture: &Fixture| {
        let command = fixture.build_init_command(&fixture.primary, &[]);
        expect_failure(command, "which is sealed").await;
    };
    fixture.fence_timeline().await;
    expect_refusal(&fixture).await;
    fixture.ingest.kill_process().unwrap();
    crash_and_restart(&mut fixture.primary).await;
    let sql = format!("SELECT pg_drop_replication_slot('walbroker_{timeline}')");
    fixture.primary.run_query(&sql).await.unwrap();
    expect_refusal(&fixture).await;
    fixture.run_failover(&standby).await;
    expect_refusal(&fixture).await;
    let deletion = ["timeline", "delete", &timeline, "--discard-predecessor"];
    fixture.cluster.run_command(&deletion).await;
    expect_refusal(&fixture).await;
    fixture.run_init(&fixture.primary, &["--independent"]).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn init_refuses_a_server_in_recovery() {
    let mut fixture = Fixture::start().await;
    let standby = fixture.start_standby("standby", "").await;
    for flags in [&[][..], &["--independent"]] {
        let command = fixture.build_init_command(&standby, flags);
        expect_failure(command, "still in recovery").await;
    }
    assert_eq!(list_slots(&standby).await, "");
}

/// Forwards one connection to `port`, and closes it at the first request after `last_command`.
async fn forward_until(listener: TcpListener, port: u16, last_command: &str) {
    let (mut client, _) = listener.accept().await.unwrap();
    drop(listener);
    let mut server = TcpStream::connect(("127.0.0.1", port)).await.unwrap();
    let ((mut requests, mut to_client), (mut responses, mut to_server)) =
        (client.split(), server.split());
    let forward_requests = async {
        let (mut buffer, mut forwarded) = ([0; 4096], String::new());
        while let Ok(byte_count @ 1..) = requests.read(&mut buffer).await
            && !forwarded.contains(last_command)
        {
            to_server.write_all(&buffer[..byte_count]).await.unwrap();
            forwarded += &String::from_utf8_lossy(&buffer[..byte_count]);
        }
    };
    tokio::select! {
        () = forward_requests => {}
        _ = tokio::io::copy(&mut responses, &mut to_client) => {}
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn interrupted_init_leaves_no_slot_and_names_its_timeline() {
    let mut fixture = Fixture::start().await;
    let mut backup = fixture.create_backup("recovery.signal").await;
    let port = fixture.cluster.allocate_address().unwrap().port();
    let copy = fixture.primary.create_backup("copy", port, "stream").await;
    let mut copy = copy.unwrap();
    copy.start_server().await.unwrap();
    for (last_command, expected_message) in [
        ("CREATE_REPLICATION_SLOT", "connection to PostgreSQL failed"),
        ("DROP_REPLICATION_SLOT", "walbroker timeline delete"),
    ] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let arguments = ["postgres", "init", "--independent", "--timeout=90s"];
        let mut command = fixture.cluster.build_command(&arguments);
        let port = listener.local_addr().unwrap().port();
        command
            .args([fixture.format_nodes_flag(), format!("--pg-port={port}")])
            .env("PGPASSWORD", PASSWORD);
        tokio::join!(
            expect_failure(command, expected_message),
            forward_until(listener, copy.port, last_command)
        );
        assert_eq!(list_slots(&copy).await, "");
    }

    // The empty timeline is no candidate for a later link.
    fixture.insert_rows(1).await;
    fixture.fence_timeline().await;
    complete_recovery(&mut backup).await;
    let expected = fixture.spec.id.with_postgres_timeline(2).to_string();
    enable_synchronous_ingest(&mut backup).await;
    assert_eq!(fixture.run_init(&backup, &[]).await, expected);
}

/// Stops the primary, and starts a copy of its data directory.
pub(super) async fn start_copy(fixture: &mut Fixture) -> LocalPostgres {
    let mut copy = fixture.create_named_backup("copy", "standby.signal").await;
    fixture.primary.stop_server(Signal::INT).await.unwrap();
    std::fs::remove_dir_all(&copy.data_directory).unwrap();
    let mut command = Command::new("cp");
    command
        .arg("-a")
        .args([&fixture.primary.data_directory, &copy.data_directory]);
    read_output(&mut command).await.unwrap();
    copy.append_settings(&format!("port = {}", copy.port))
        .unwrap();
    copy.start_server().await.unwrap();
    copy
}

/// Asserts that `init` on a copy of the stopped primary's data directory needs `--independent`.
async fn expect_refusal_of_copy(mut fixture: Fixture) {
    let copy = start_copy(&mut fixture).await;
    expect_failure(
        fixture.build_init_command(&copy, &[]),
        "already has timeline",
    )
    .await;
    let command = fixture.build_init_command(&copy, &["--independent"]);
    expect_failure(command, "drop that slot").await;
    drop_slot(&copy, &list_slots(&copy).await).await;
    let timeline = fixture.run_init(&copy, &["--independent"]).await;
    assert_ne!(timeline, fixture.spec.id.to_string());
    fixture.attach_primary(copy, &timeline).await;
    fixture.insert_rows(1).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn init_refuses_a_copy_of_a_primary() {
    expect_refusal_of_copy(Fixture::start().await).await;
}

async fn start_promoted_primary() -> Fixture {
    let mut fixture = Fixture::start().await;
    let standby = fixture.start_standby("standby", "").await;
    let timeline = fixture.run_failover(&standby).await;
    let command = fixture.build_init_command(&standby, &[]);
    expect_failure(command, &format!("already has timeline {timeline}")).await;
    fixture.attach_primary(standby, &timeline).await;
    fixture.insert_rows(1).await;
    fixture
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn init_refuses_a_copy_of_a_promoted_primary() {
    expect_refusal_of_copy(start_promoted_primary().await).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn init_refuses_a_promoted_primary_that_is_fenced() {
    let fixture = start_promoted_primary().await;
    fixture.fence_timeline().await;
    let command = fixture.build_init_command(&fixture.primary, &[]);
    expect_failure(command, "which is sealed").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn init_refuses_a_fenced_primary_while_the_replicas_are_unreachable() {
    let mut fixture = Fixture::start().await;
    fixture.fence_timeline().await;
    fixture.ingest.kill_process().unwrap();
    crash_and_restart(&mut fixture.primary).await;
    let sql = format!(
        "SELECT pg_drop_replication_slot('walbroker_{}')",
        fixture.spec.id
    );
    fixture.primary.run_query(&sql).await.unwrap();
    fixture.kill_nodes(&[1, 2, 3].map(get_log_node));
    let arguments = ["init", "--offline"];
    let command = build_primary_command(&fixture.cluster, &fixture.primary, &arguments);
    expect_failure(command, &fixture.spec.id.to_string()).await;
    assert_eq!(list_slots(&fixture.primary).await, "");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn init_refuses_a_copy_of_a_promoted_server_whose_timeline_is_empty() {
    let mut fixture = Fixture::start().await;
    let standby = fixture.start_standby("standby", "").await;
    fixture.run_failover(&standby).await;
    fixture.primary = standby;
    expect_refusal_of_copy(fixture).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn repeated_failover_to_a_copy_loses_no_commit() {
    let mut fixture = Fixture::start().await;
    let backup = fixture.create_backup("recovery.signal").await;
    let standby = fixture.start_standby("standby", "").await;
    let predecessor = fixture.spec;
    let timeline = fixture.run_failover(&standby).await;
    fixture.attach_primary(standby, &timeline).await;
    fixture.insert_rows(1).await;
    let copy = start_copy(&mut fixture).await;

    fixture.spec = predecessor;
    assert_eq!(fixture.run_failover(&copy).await, timeline);
    let mut original = std::mem::replace(&mut fixture.primary, copy);
    fixture.restart_ingest();
    fixture.insert_rows(1).await;
    original.start_server().await.unwrap();
    expect_failure(fixture.build_ingest_command(&original), "has diverged").await;
    fixture.spec = predecessor;
    let command = fixture.build_failover_command(&original);
    expect_failure(command, "from another promoted server").await;
    fixture.insert_rows(1).await;
    assert_eq!(recover_rows(backup, "").await, "3");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn init_refuses_a_promoted_server_that_commits_asynchronously() {
    let mut fixture = Fixture::start_without_module().await;
    let mut backup = fixture.create_backup("recovery.signal").await;
    fixture.insert_rows(1).await;
    fixture.fence_timeline().await;
    complete_recovery(&mut backup).await;
    let command = fixture.build_init_command(&backup, &[]);
    expect_failure(command, "synchronous_standby_names").await;
    enable_synchronous_ingest(&mut backup).await;
    fixture.run_init(&backup, &[]).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn init_refuses_a_primary_that_has_lost_its_slot() {
    let mut fixture = Fixture::start().await;
    let timeline = fixture.spec.id;
    fixture.ingest.kill_process().unwrap();
    crash_and_restart(&mut fixture.primary).await;
    let sql = format!("SELECT pg_drop_replication_slot('walbroker_{timeline}')");
    fixture.primary.run_query(&sql).await.unwrap();
    let command = fixture.build_init_command(&fixture.primary, &[]);
    expect_failure(command, &format!("already has timeline {timeline}")).await;
    assert_eq!(list_slots(&fixture.primary).await, "");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn independent_branch_of_a_template_blocks_no_other_copy() {
    let mut fixture = Fixture::start().await;
    let mut branch = fixture.create_backup("recovery.signal").await;
    let port = fixture.cluster.allocate_address().unwrap().port();
    let primary = &fixture.primary;
    let mut copy = primary.create_backup("copy", port, "stream").await.unwrap();
    fixture.insert_rows(1).await;
    complete_recovery(&mut branch).await;
    fixture
        .run_init(&branch, &["--independent", "--tenant=7"])
        .await;
    copy.start_server().await.unwrap();
    fixture.run_init(&copy, &["--tenant=7"]).await;
}
