//! Failovers to two different standbys that overlap.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use walbroker_harness::postgres::{LocalPostgres, PASSWORD};
use walbroker_local_cluster::ChildProcess;

use super::fixture::*;
use super::operations::*;
use super::promotions::recover_rows;
use crate::support::{expect_failure, wait_until};

/// A failover sends this after its last check of the lineage, and before it commits the link.
const PAUSED_COMMAND: &str = "DROP_REPLICATION_SLOT walbroker_failover";

/// Forwards `client` to `port`. At [`PAUSED_COMMAND`] it sets `is_paused`, and waits for its reset.
async fn forward_with_pause(mut client: TcpStream, port: u16, is_paused: watch::Sender<bool>) {
    let server = TcpStream::connect(("127.0.0.1", port)).await.unwrap();
    let (mut responses, mut to_server) = server.into_split();
    let (mut requests, mut to_client) = client.split();
    let forward_requests = async move {
        let mut buffer = [0; 4096];
        while let Ok(byte_count @ 1..) = requests.read(&mut buffer).await {
            if String::from_utf8_lossy(&buffer[..byte_count]).contains(PAUSED_COMMAND) {
                is_paused.send_replace(true);
                _ = is_paused.subscribe().wait_for(|is_paused| !is_paused).await;
            }
            _ = to_server.write_all(&buffer[..byte_count]).await;
        }
    };
    _ = tokio::join!(
        forward_requests,
        tokio::io::copy(&mut responses, &mut to_client)
    );
}

/// Completes a failover to `winner` while that to `loser` is paused before its link, and asserts that
/// the paused one then fails with `expected_message`.
async fn overlap_failovers(
    fixture: &mut Fixture,
    winner: LocalPostgres,
    loser: &LocalPostgres,
    expected_message: &str,
) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let timeline = fixture.spec.id.to_string();
    let port_flag = format!("--pg-port={}", listener.local_addr().unwrap().port());
    let arguments = [
        "postgres",
        "failover",
        &timeline,
        "--timeout=90s",
        &port_flag,
    ];
    let mut command = fixture.cluster.build_command(&arguments);
    command
        .arg(fixture.format_nodes_flag())
        .env("PGPASSWORD", PASSWORD);
    let is_paused = watch::Sender::new(false);
    let (sender, port) = (is_paused.clone(), loser.port);
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(forward_with_pause(client, port, sender.clone()));
        }
    });
    let log_path = fixture.cluster.get_directory().join("failover.log");
    let mut failover = ChildProcess::spawn(command, &log_path).unwrap();
    wait_until("the failover is paused", async || *is_paused.borrow()).await;

    let timeline = fixture.run_failover(&winner).await;
    is_paused.send_replace(false);
    expect_exit(&mut failover, expected_message).await;
    fixture.attach_primary(winner, &timeline).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_does_not_link_beside_a_timeline_that_was_linked_meanwhile() {
    let mut fixture = Fixture::start().await;
    let backup = fixture.create_backup("recovery.signal").await;
    let winner = fixture.start_standby("winner", "").await;
    let loser = fixture
        .start_standby("loser", "recovery_target_timeline = current")
        .await;
    // With this file, its promotion takes number 3.
    loser
        .write_file("loser/pg_wal/00000002.history", b"")
        .unwrap();
    overlap_failovers(&mut fixture, winner, &loser, "already exists").await;
    fixture.insert_rows(1).await;
    assert_eq!(recover_rows(backup, "").await, "1");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn only_one_of_two_failovers_to_one_timeline_number_succeeds() {
    let mut fixture = Fixture::start().await;
    let winner = fixture.start_standby("winner", "").await;
    let loser = fixture.start_standby("loser", "").await;
    fixture.insert_rows(1).await;
    fixture.destroy_primary().await;
    overlap_failovers(&mut fixture, winner, &loser, "from another promoted server").await;
    assert_eq!(list_slots(&loser).await, "");
    expect_failure(fixture.build_ingest_command(&loser), "no replication slot").await;
    fixture.insert_rows(1).await;
}
