//! A database keeps its name and its timeline, and a recorded backup keeps its WAL.

use std::fs;

use walbroker_harness::postgres::{LocalPostgres, read_output};
use walbroker_local_cluster::{ChildProcess, Signal};

use super::host::*;
use super::operations::{list_slots, wait_for_log_message, wait_for_rows};
use crate::support::{expect_failure, wait_until};

async fn count_timelines(host: &Host) -> usize {
    let listing = host.cluster.run_command(&["timeline", "list"]).await;
    listing.lines().count() - 1
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn init_is_repeatable_and_refuses_another_server_or_name() {
    let mut host = Host::start().await;
    let shop = host.start_server("shop").await;
    let timelines = futures::future::join_all([(); 3].map(|()| host.run_init(&shop, "shop"))).await;
    create_table(&shop).await;
    let timeline = host.run_init(&shop, "shop").await;
    assert!(
        timelines.iter().all(|other| *other == timeline),
        "{timelines:?}"
    );
    assert_eq!(list_slots(&shop).await, format!("walbroker_{timeline}"));

    // It has the same system identifier and timeline number.
    let blog = host.create_database("blog").await;
    insert_rows(&blog, 1000).await;
    for (server, flags, expected) in [
        (&blog, &["--name=shop"][..], "belongs to the database blog"),
        (&shop, &["--name=news"], "belongs to the database shop"),
        (
            &shop,
            &["--name=news", "--independent"],
            "belongs to the database shop",
        ),
        (
            &shop,
            &["--name=shop", "--tenant=1"],
            "of tenant 0: pass --tenant 0",
        ),
        (&shop, &["--name=a/b"], "invalid database name"),
    ] {
        expect_failure(
            host.build_server_command(server, &[&["init"], flags].concat()),
            expected,
        )
        .await;
    }
    assert_eq!(count_timelines(&host).await, 2);
    assert_eq!(list_slots(&blog).await.lines().count(), 1);
    assert_eq!(
        host.wait_for_state("shop", "streaming").await["server"]["port"],
        shop.port
    );
    expect_failure(
        host.cluster.build_command(&["postgres", "fence", "news"]),
        "\"news\" does not exist",
    )
    .await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn database_moves_from_ingest_to_the_gateways_and_regains_a_lost_slot() {
    let mut host = Host::start().await;
    let mut primary = host.start_server("shop").await;
    let timeline = read_output(&mut host.build_server_command(&primary, &["init"]))
        .await
        .unwrap();
    let mut command = host.build_server_command(&primary, &["init", "--name=shop", "--no-gateway"]);
    assert_eq!(read_output(&mut command).await.unwrap(), timeline);
    let command = host.build_server_command(&primary, &["ingest", "shop"]);
    let mut ingest =
        ChildProcess::spawn(command, &host.cluster.get_directory().join("ingest.log")).unwrap();
    create_table(&primary).await;
    let mut standby = host.create_backup(&primary, "standby").await;

    assert_eq!(host.run_init(&primary, "shop").await, timeline);
    insert_rows(&primary, 1).await;
    assert!(host.wait_for_state("shop", "streaming").await["gateway"].is_null());
    ingest.kill_process().unwrap();
    insert_rows(&primary, 1).await;

    primary.stop_server(Signal::INT).await.unwrap();
    fs::remove_dir_all(
        primary
            .data_directory
            .join(format!("pg_replslot/walbroker_{timeline}")),
    )
    .unwrap();
    primary.start_server().await.unwrap();
    assert_eq!(host.run_init(&primary, "shop").await, timeline);
    insert_rows(&primary, 1).await;
    host.start_standby(&mut standby, "shop").await;
    wait_for_rows(&mut standby, 3).await;
}

/// Makes a copy of `backup` the primary of the stopped database, without a promotion.
async fn wake_database(host: &mut Host, backup: &LocalPostgres, name: &str) -> LocalPostgres {
    let end_lsn = host.wait_for_state("shop", "stopped").await["commit_lsn"].take();
    let mut server = backup
        .create_copy(name, host.allocate_port())
        .await
        .unwrap();
    host.start_standby(&mut server, "shop").await;
    let condition = format!("pg_last_wal_replay_lsn() - '0/0' = {end_lsn}");
    server.wait_for_condition(&condition).await.unwrap();
    server.stop_server(Signal::INT).await.unwrap();
    fs::remove_file(server.data_directory.join("standby.signal")).unwrap();
    server.start_server().await.unwrap();
    host.run_init(&server, "shop").await;
    server
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn clean_stop_and_start_on_a_new_disk_add_no_timeline() {
    let mut host = Host::start().await;
    let mut primary = host.create_database("shop").await;
    let backup = host.create_backup(&primary, "backup").await;
    for wake_count in 1..=5 {
        insert_rows(&primary, 3000).await;
        primary.stop_server(Signal::INT).await.unwrap();
        fs::remove_dir_all(&primary.data_directory).unwrap();
        primary = wake_database(&mut host, &backup, &format!("wake-{wake_count}")).await;
        wait_for_rows(&mut primary, wake_count * 3000).await;
    }
    insert_rows(&primary, 1).await;
    assert_eq!(count_timelines(&host).await, 1);

    // A server that has not replayed the last commit would lose it.
    let mut outdated = host.create_backup(&primary, "outdated").await;
    host.start_standby(&mut outdated, "shop").await;
    outdated.stop_server(Signal::INT).await.unwrap();
    insert_rows(&primary, 1).await;
    fs::remove_file(outdated.data_directory.join("standby.signal")).unwrap();
    outdated.start_server().await.unwrap();
    expect_failure(
        host.build_server_command(&outdated, &["init", "--name=shop"]),
        "has diverged",
    )
    .await;
    insert_rows(&primary, 1).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn recorded_backup_keeps_its_wal_until_it_is_released() {
    let mut host = Host::start().await;
    let primary = host.create_database("shop").await;
    let mut old_backup = host.create_backup(&primary, "old").await;
    insert_rows(&primary, 50_000).await;
    let mut backup = host.create_backup(&primary, "new").await;
    let directory = backup.data_directory.to_str().unwrap();
    for _ in 0..2 {
        host.cluster
            .run_command(&["postgres", "record-backup", "shop", "monday", directory])
            .await;
    }
    insert_rows(&primary, 50_000).await;
    let entry = host.wait_for_state("shop", "streaming").await;
    let (timeline, held_lsn) = (
        entry["timeline"].as_str().unwrap(),
        entry["backups"][0]["lsn"].as_u64().unwrap(),
    );
    assert_eq!(entry["backups"][0]["name"], "monday");
    let expire_log = async || {
        let end_lsn = entry["commit_lsn"].to_string();
        host.cluster
            .run_command(&["timeline", "expire", timeline, "--before-lsn", &end_lsn])
            .await;
        host.wait_for_state("shop", "streaming").await["start_lsn"]
            .as_u64()
            .unwrap()
    };
    wait_until("the WAL before the backup expires", async || {
        expire_log().await >= held_lsn
    })
    .await;
    assert_eq!(expire_log().await, held_lsn);
    host.start_standby(&mut backup, "shop").await;
    wait_for_rows(&mut backup, 100_000).await;

    host.gateways
        .configure_standby(&host.cluster, &old_backup, "shop")
        .unwrap();
    old_backup.spawn_server().unwrap();
    wait_for_log_message(&old_backup, "has already been removed").await;

    let arguments = ["postgres", "release-backup", "shop", "monday"];
    host.cluster.run_command(&arguments).await;
    expect_failure(
        host.cluster.build_command(&arguments),
        "have no recorded backup",
    )
    .await;
    wait_until("the backup's WAL expires", async || {
        expire_log().await > held_lsn
    })
    .await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_keeps_the_role_of_the_gateways() {
    let mut host = Host::start().await;
    let primary = host.create_database("shop").await;
    let sql = "CREATE ROLE replicator LOGIN REPLICATION PASSWORD 'another password'";
    primary.run_query(sql).await.unwrap();
    let path = host.gateways.password_directory.join("shop");
    fs::write(&path, "another password").unwrap();
    let arguments = ["init", "--name=shop", "--pg-user=replicator"];
    let mut command = host.build_server_command(&primary, &arguments);
    read_output(command.arg("--pg-password-file").arg(path))
        .await
        .unwrap();
    let mut standby = host.create_backup(&primary, "standby").await;
    host.start_standby(&mut standby, "shop").await;
    host.run_failover(&standby, "shop").await;
    let entry = host.wait_for_state("shop", "streaming").await;
    assert_eq!(entry["server"]["user"], "replicator");
    insert_rows(&standby, 1).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_refuses_a_local_address_in_place_of_a_remote_one() {
    let mut host = Host::start().await;
    let primary = host.create_database("shop").await;
    // The resolver expands this to 127.0.0.1, but it is no literal address, and so counts as remote.
    let arguments = ["init", "--name=shop", "--pg-host=127.1"];
    let mut command = host.build_server_command(&primary, &arguments);
    read_output(&mut command).await.unwrap();
    let mut standby = host.create_backup(&primary, "standby").await;
    host.start_standby(&mut standby, "shop").await;
    let command = host.build_server_command(&standby, &["failover", "shop"]);
    expect_failure(command, "must not be a loopback address").await;
    insert_rows(&primary, 1).await;
}
