//! With the default `walbroker.first_stream_timeout`, the first commit of a new primary succeeds.

use std::fs;

use rustix::process::kill_process;
use walbroker_harness::postgres::LocalPostgres;
use walbroker_local_cluster::Signal;

use super::diverged_standbys::pause_background_writer;
use super::fixture::get_log_node;
use super::host::{Host, create_table};
use super::operations::wait_for_rows;
use super::promotions::count_rows;
use crate::support::wait_until;

/// Removes the harness's longer timeout from the next start of `server`.
pub(super) fn restore_default_timeout(server: &LocalPostgres) {
    let path = server.data_directory.join("postgresql.conf");
    let settings = fs::read_to_string(&path).unwrap();
    fs::write(path, settings.replace("\nwalbroker.", "\n#walbroker.")).unwrap();
}

async fn expect_first_commit(server: &LocalPostgres) {
    let row_count: u32 = count_rows(server).await.parse().unwrap();
    let insertion = "INSERT INTO transfers DEFAULT VALUES";
    server.run_query(insertion).await.unwrap();
    assert_eq!(count_rows(server).await, (row_count + 1).to_string());
    let sql = "SELECT source FROM pg_settings WHERE name = 'walbroker.first_stream_timeout'";
    assert_eq!(server.run_query(sql).await.unwrap(), "default");
}

async fn wait_for_hibernation(host: &Host) {
    for id in [1, 2, 3] {
        let node = host.cluster.get_node(get_log_node(id));
        wait_until("the replica hibernates", async || {
            let count = node.fetch_metric("walbroker_log_node_hibernating_replicas");
            count.await.unwrap() == 1.0
        })
        .await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn first_commit_succeeds_after_a_shutdown_or_crash_and_a_hibernation() {
    let mut host = Host::start_with(|settings| {
        let arguments = &mut settings.log_node_arguments;
        arguments.push("--hibernation-delay=1s".into())
    })
    .await;
    let mut primary = host.create_database("shop").await;
    restore_default_timeout(&primary);
    for (signal, state) in [(Signal::INT, "stopped"), (Signal::QUIT, "absent")] {
        host.wait_for_state("shop", "streaming").await;
        primary.stop_server(signal).await.unwrap();
        // The gateways' retry delay starts here, so the server's start precedes most of a long one.
        host.wait_for_state("shop", state).await;
        wait_for_hibernation(&host).await;
        primary.start_server().await.unwrap();
        expect_first_commit(&primary).await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn first_commit_succeeds_after_a_promotion() {
    let mut host = Host::start().await;
    let primary = host.create_database("shop").await;
    let mut standby = host.create_backup(&primary, "copy").await;
    restore_default_timeout(&standby);
    host.start_standby(&mut standby, "shop").await;
    drop(primary);
    // A client does not wait for the end of the command, which links the new timeline.
    tokio::join!(host.run_failover(&standby, "shop"), async {
        wait_until("the standby is promoted", async || {
            let sql = "SELECT pg_is_in_recovery()";
            standby.run_query(sql).await.unwrap() == "f"
        })
        .await;
        expect_first_commit(&standby).await
    });
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn database_commits_through_hibernation_takeover_and_failover_with_default_settings() {
    let mut host = Host::start().await;
    restore_default_timeout(&host.template);
    let mut primary = host.start_server("shop").await;
    host.run_init(&primary, "shop").await;
    let writer = host.find_writer("shop").await;
    create_table(&primary).await;
    let mut standby = host.create_backup(&primary, "standby").await;
    // Its next record would postpone the hibernation.
    let writer_pid = pause_background_writer(&mut primary).await;
    wait_for_hibernation(&host).await;
    kill_process(writer_pid, Signal::CONT).unwrap();
    host.cluster.get_node_mut(writer).kill_process().unwrap();
    expect_first_commit(&primary).await;

    host.start_standby(&mut standby, "shop").await;
    wait_for_rows(&mut standby, 1).await;
    drop(primary);
    host.run_failover(&standby, "shop").await;
    host.wait_for_state("shop", "streaming").await;
    expect_first_commit(&standby).await;
    assert_eq!(count_rows(&standby).await, "2");
}
