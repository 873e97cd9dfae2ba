//! Upgrades a cluster of the last release node by node, while its clients keep working.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;

use walbroker_harness::postgres::{LocalPostgres, PASSWORD, read_output};
use walbroker_local_cluster::ChildProcess;

use super::{Fixture, get_release_binary, run_upgrade_scenario};
use crate::support::{BINARY, expect_success};

fn get_last_binary() -> PathBuf {
    get_release_binary("0.6.0")
}

#[tokio::test]
#[ignore = "needs the previous release"]
async fn loaded_cluster_of_the_last_release_is_upgraded_node_by_node() {
    run_upgrade_scenario(&get_last_binary()).await;
}

#[tokio::test]
#[ignore = "needs the previous release"]
async fn clients_of_both_releases_write_and_change_the_catalog_at_every_step() {
    let mut fixture = Fixture::start_from(get_last_binary(), 1).await;
    let gateway = format!("--gateway={}", fixture.cluster.get_gateway_addresses()[0]);
    let timeline = fixture.timeline.clone();
    let names = Vec::from_iter(fixture.cluster.iter_nodes().map(|node| node.name));
    let (mut hold_count, mut max_age_seconds) = (0, 3600);
    for name in names {
        fixture.restart_node(name, BINARY).await;
        for binary in [get_last_binary(), BINARY.into()] {
            (hold_count, max_age_seconds) = (hold_count + 1, max_age_seconds + 1);
            let (hold, max_age) = (format!("hold-{hold_count}"), format!("{max_age_seconds}s"));
            for arguments in [
                &["timeline", "append", &timeline, &hold, &gateway][..],
                &["timeline", "hold", "create", &timeline, &hold, "--lsn=0"],
                &["retention", "set", &timeline, "--max-age", &max_age],
            ] {
                let mut command = Command::new(&binary);
                command.env_clear().args(arguments).arg("--timeout=90s");
                command.env("WALBROKER_PROFILE", fixture.cluster.get_profile_path());
                expect_success(command, b"").await;
            }
            fixture.expected_log += &hold;
        }
        fixture.append_and_verify("direct").await;
        let client = fixture.cluster.connect_client().await;
        let catalog = client.get_catalog_client().refresh_catalog().await.unwrap();
        let id = timeline.parse().unwrap();
        assert_eq!(catalog.list_holds(id).len(), hold_count);
        assert_eq!(catalog.find_max_age(id).unwrap().as_secs(), max_age_seconds);
    }
}

#[tokio::test]
#[ignore = "needs the previous release and PostgreSQL"]
async fn database_commits_at_every_step_and_with_either_ingest() {
    let mut fixture = Fixture::start_from(get_last_binary(), 0).await;
    let directory = fixture.cluster.get_directory().to_owned();
    fs::set_permissions(&directory, Permissions::from_mode(0o755)).unwrap();
    let port = fixture.cluster.allocate_address().unwrap().port();
    let data_directory = directory.join("postgres");
    let mut primary = (LocalPostgres::create(&data_directory, port, 1).await).unwrap();
    primary.load_module().unwrap();
    primary.start_server().await.unwrap();
    let nodes = fixture.cluster.get_log_node_addresses().join(",");
    let build_command = |binary: PathBuf, arguments: &[&str]| {
        let mut command = Command::new(binary);
        command.env_clear().env("PGPASSWORD", PASSWORD);
        command.arg("postgres").args(arguments);
        command.args([format!("--nodes={nodes}"), format!("--pg-port={port}")]);
        command
    };
    let arguments = ["init", "--name=shop", "--no-gateway"];
    (read_output(&mut build_command(get_last_binary(), &arguments)).await).unwrap();
    let spawn_ingest = |binary| {
        let command = build_command(binary, &["ingest", "shop"]);
        ChildProcess::spawn(command, &directory.join("ingest.log")).unwrap()
    };
    let mut ingest = spawn_ingest(get_last_binary());
    let creation = "CREATE TABLE items (number int)";
    primary.run_query(creation).await.unwrap();
    let insertion = "INSERT INTO items SELECT generate_series(1, 20000)";
    for name in Vec::from_iter(fixture.cluster.iter_nodes().map(|node| node.name)) {
        fixture.restart_node(name, BINARY).await;
        primary.run_query(insertion).await.unwrap();
    }
    ingest.kill_process().unwrap();
    let _ingest = spawn_ingest(BINARY.into());
    primary.run_query(insertion).await.unwrap();
}
