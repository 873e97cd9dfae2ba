//! A PostgreSQL primary that the previous release has set up.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use walbroker_harness::postgres::{LocalPostgres, PASSWORD, read_output};
use walbroker_local_cluster::{ChildProcess, Signal};

use super::Fixture;
use crate::support::{BINARY, expect_failure, wait_until};

#[tokio::test]
#[ignore = "needs the previous release and PostgreSQL"]
async fn previous_ingest_commits_until_the_module_and_the_new_one_replace_it() {
    let mut fixture = Fixture::start().await;
    let directory = fixture.cluster.get_directory().to_owned();
    fs::set_permissions(&directory, Permissions::from_mode(0o755)).unwrap();
    let port = fixture.cluster.allocate_address().unwrap().port();
    let data_directory = directory.join("postgres");
    let mut primary = LocalPostgres::create(&data_directory, port, 1)
        .await
        .unwrap();
    let setting = "synchronous_standby_names = 'walbroker'";
    primary.append_settings(setting).unwrap();
    primary.start_server().await.unwrap();
    let add_primary = |mut command: Command| {
        command
            .arg(format!("--pg-port={port}"))
            .env("PGPASSWORD", PASSWORD);
        command
    };
    let nodes = format!(
        "--nodes={}",
        fixture.cluster.get_log_node_addresses().join(",")
    );
    let command = fixture.build_previous_command(&["postgres", "init"], &nodes);
    let timeline = read_output(&mut add_primary(command)).await.unwrap();
    let arguments = ["postgres", "ingest", &timeline];
    let build_previous_ingest =
        |fixture: &Fixture| add_primary(fixture.build_previous_command(&arguments, &nodes));
    let spawn_ingest =
        |command| ChildProcess::spawn(command, &directory.join("ingest.log")).unwrap();
    let insert = "INSERT INTO items SELECT generate_series(1, 20000)";

    let mut ingest = spawn_ingest(build_previous_ingest(&fixture));
    primary
        .run_query("CREATE TABLE items (number int)")
        .await
        .unwrap();
    fixture.restart_nodes(BINARY).await;
    primary.run_query(insert).await.unwrap();
    ingest.kill_process().unwrap();
    ingest = spawn_ingest(build_previous_ingest(&fixture));
    primary.run_query(insert).await.unwrap();

    // The restart gives every node the new format level.
    fixture.cluster.run_command(&["cluster", "upgrade"]).await;
    fixture.restart_nodes(BINARY).await;
    expect_failure(build_previous_ingest(&fixture), "of version 0.6.0 or later").await;
    primary.run_query(insert).await.unwrap();

    primary.stop_server(Signal::INT).await.unwrap();
    primary.load_module().unwrap();
    primary.start_server().await.unwrap();
    wait_until("the module refuses the previous ingest", async || {
        ingest.read_log_tail().unwrap().contains("is reserved")
    })
    .await;
    ingest.kill_process().unwrap();
    let _ingest = spawn_ingest(add_primary(fixture.cluster.build_command(&arguments)));
    primary.run_query(insert).await.unwrap();
}
