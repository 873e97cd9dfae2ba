//! Two gateways ingest the named databases of one pool.

use std::fs;

use futures::TryStreamExt;
use tonic::Code;
use walbroker_client::Transport;
use walbroker_core::{NodeId, TenantId};
use walbroker_harness::postgres::{PASSWORD, read_output};
use walbroker_local_cluster::{NodeName, Signal};
use walbroker_proto::Identity;
use walbroker_proto::gateway::Failure;
use walbroker_proto::v1::databases_client::DatabasesClient;
use walbroker_proto::v1::{AddDatabaseRequest, ListDatabasesRequest, RemoveDatabaseRequest};

use super::fixture::get_log_node;
use super::health::{expect_no_absence, wait_for_absence, wait_for_health};
use super::host::*;
use super::operations::{read_server_log, wait_for_rows};
use crate::support::wait_until;

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn other_gateway_takes_over_from_a_dead_or_frozen_one_and_otherwise_stays_away() {
    let mut host = Host::start().await;
    let primary = host.create_database("shop").await;
    let mut standby = host.create_backup(&primary, "standby").await;
    for signal in [Signal::KILL, Signal::STOP, Signal::TERM] {
        let writer = host.find_writer("shop").await;
        let node = host.cluster.get_node_mut(writer);
        match signal {
            Signal::KILL => node.kill_process().unwrap(),
            Signal::STOP => node.pause_process().unwrap(),
            _ => host.cluster.stop_node(writer).await.unwrap(),
        }
        insert_rows(&primary, 10_000).await;
        wait_until("the other gateway is the writer", async || {
            host.find_writer("shop").await != writer
        })
        .await;
        match signal {
            Signal::STOP => host.cluster.get_node_mut(writer).resume_process().unwrap(),
            _ => host.cluster.start_node(writer).await.unwrap(),
        }
        insert_rows(&primary, 1).await;
    }

    wait_for_health(&host.cluster).await;
    let sql = "SELECT pid FROM pg_stat_replication";
    let expected = (
        primary.run_query(sql).await.unwrap(),
        read_server_log(&primary),
    );
    expect_no_absence(&host.cluster).await;
    assert_eq!(
        (
            primary.run_query(sql).await.unwrap(),
            read_server_log(&primary)
        ),
        expected
    );
    assert_eq!(expected.0.lines().count(), 1);

    drop(primary);
    host.start_standby(&mut standby, "shop").await;
    wait_for_rows(&mut standby, 30_003).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn error_of_one_database_is_named_and_affects_no_other() {
    let mut host = Host::start().await;
    let (mut shop, blog) = (
        host.create_database("shop").await,
        host.create_database("blog").await,
    );
    shop.stop_server(Signal::INT).await.unwrap();
    host.wait_for_state("shop", "stopped").await;
    expect_no_absence(&host.cluster).await;

    // The log still ends with the shutdown, but the server runs.
    let password_path = host.gateways.password_directory.join("shop");
    fs::write(&password_path, "wrong").unwrap();
    shop.start_server().await.unwrap();
    wait_for_absence(&host.cluster, "database shop, timeline").await;
    let error = host.wait_for_state("shop", "absent").await["error"].take();
    assert!(
        error
            .as_str()
            .unwrap()
            .contains("password authentication failed"),
        "{error}"
    );
    insert_rows(&blog, 1).await;

    fs::write(&password_path, PASSWORD).unwrap();
    insert_rows(&shop, 1).await;
    wait_for_health(&host.cluster).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn idle_database_hibernates_and_still_commits_or_shows_its_lost_gateways() {
    let mut host = Host::start_with(|settings| {
        settings
            .log_node_arguments
            .push("--hibernation-delay=1s".into())
    })
    .await;
    let primary = host.create_database("shop").await;
    for is_ingested in [true, true, false] {
        for id in [1, 2, 3] {
            let node = host.cluster.get_node(get_log_node(id));
            wait_until("the replica hibernates", async || {
                host.wait_for_state("shop", "streaming").await;
                node.fetch_metric("walbroker_log_node_hibernating_replicas")
                    .await
                    .unwrap()
                    == 1.0
            })
            .await;
        }
        if is_ingested {
            insert_rows(&primary, 1).await;
        }
    }
    for id in [1, 2] {
        host.cluster
            .get_node_mut(NodeName::Gateway(NodeId(id)))
            .pause_process()
            .unwrap();
    }
    wait_for_absence(&host.cluster, "database shop, timeline").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn only_the_gateways_of_its_pool_ingest_a_database() {
    let mut host = Host::start().await;
    let mut primary = host.create_database("shop").await;
    let mut command = host.build_server_command(&primary, &["init", "--name=shop", "--pool=east"]);
    read_output(&mut command).await.unwrap();
    wait_for_absence(&host.cluster, "no process reports on it").await;
    primary
        .wait_for_condition("count(*) = 0 FROM pg_stat_replication")
        .await
        .unwrap();

    let gateway = NodeName::Gateway(NodeId(2));
    host.cluster.stop_node(gateway).await.unwrap();
    host.cluster
        .get_node_mut(gateway)
        .arguments
        .push("--pg-pool=east".into());
    host.cluster.start_node(gateway).await.unwrap();
    insert_rows(&primary, 1).await;
    assert_eq!(host.find_writer("shop").await, gateway);
    host.run_init(&primary, "shop").await;
    let entry = host.wait_for_state("shop", "streaming").await;
    assert_eq!(entry["server"]["pool"], "east");

    host.cluster
        .run_command(&["postgres", "remove", "shop"])
        .await;
    assert!(host.wait_for_state("shop", "absent").await["server"].is_null());
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn administrator_adds_lists_and_removes_a_database_with_grpc() {
    let mut host = Host::start().await;
    let mut primary = host.start_server("shop").await;
    fs::write(host.gateways.password_directory.join("shop"), PASSWORD).unwrap();
    let connect = async |identity| {
        let transport =
            Transport::new(&host.cluster.create_transport_settings(identity).unwrap()).unwrap();
        let address = &host.cluster.get_gateway_addresses()[0];
        DatabasesClient::new(
            transport
                .connect_channel(address, Identity::Gateway(NodeId(1)))
                .await
                .unwrap(),
        )
    };
    let request = AddDatabaseRequest {
        name: "shop".into(),
        tenant: 7,
        host: "127.0.0.1".into(),
        port: primary.port.into(),
        user: "postgres".into(),
        ..AddDatabaseRequest::default()
    };
    let result = connect(Identity::Writer(TenantId(7)))
        .await
        .add_database(request.clone())
        .await;
    assert_eq!(result.unwrap_err().code(), Code::PermissionDenied);

    let mut client = connect(Identity::Admin).await;
    let timeline = client
        .add_database(request.clone())
        .await
        .unwrap()
        .into_inner()
        .timeline;
    create_table(&primary).await;
    assert_eq!(
        client
            .add_database(request.clone())
            .await
            .unwrap()
            .into_inner()
            .timeline,
        timeline
    );
    for (request, expected) in [
        (
            AddDatabaseRequest {
                name: "../shop".into(),
                ..request.clone()
            },
            Code::InvalidArgument,
        ),
        (
            AddDatabaseRequest {
                port: 70_000,
                ..request.clone()
            },
            Code::InvalidArgument,
        ),
        (
            AddDatabaseRequest {
                tenant: 8,
                ..request.clone()
            },
            Code::FailedPrecondition,
        ),
        (
            AddDatabaseRequest {
                port: host.template.port.into(),
                ..request.clone()
            },
            Code::Unavailable,
        ),
    ] {
        assert_eq!(
            client.add_database(request).await.unwrap_err().code(),
            expected
        );
    }
    host.wait_for_state("shop", "streaming").await;
    let stream = client
        .list_databases(ListDatabasesRequest::default())
        .await
        .unwrap()
        .into_inner();
    let [database] = &stream.try_collect::<Vec<_>>().await.unwrap()[..] else {
        panic!("expected one database");
    };
    assert_eq!(
        (
            &*database.name,
            database.tenant,
            &database.timeline,
            &*database.state
        ),
        ("shop", 7, &timeline, "streaming")
    );

    let build_removal = |name: &str| RemoveDatabaseRequest {
        name: name.into(),
        base_version: None,
    };
    let get_conflict_version = |status| Failure::from(status).version.unwrap().0;
    let mut late_removal = RemoveDatabaseRequest {
        base_version: Some(0),
        ..build_removal("shop")
    };
    let result = client.remove_database(late_removal.clone()).await;
    let base_version = Some(get_conflict_version(result.unwrap_err()));
    let addition = AddDatabaseRequest {
        base_version,
        ..request
    };
    client.add_database(addition.clone()).await.unwrap();
    late_removal.base_version = base_version;
    let result = client.remove_database(late_removal).await;
    assert!(Some(get_conflict_version(result.unwrap_err())) > base_version);

    assert_eq!(
        client
            .remove_database(build_removal("blog"))
            .await
            .unwrap_err()
            .code(),
        Code::NotFound
    );
    client.remove_database(build_removal("shop")).await.unwrap();
    let result = client.add_database(addition).await;
    assert_eq!(result.unwrap_err().code(), Code::Aborted);
    primary
        .wait_for_condition("count(*) = 0 FROM pg_stat_replication")
        .await
        .unwrap();
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn status_counts_a_database_only_for_the_gateway_that_ingests_it() {
    let mut host = Host::start().await;
    let _primary = host.create_database("shop").await;
    wait_until("only the writer has a timeline", async || {
        let writer = host.find_writer("shop").await;
        let expected = [1, 2].map(|id| u64::from(writer == NodeName::Gateway(NodeId(id))));
        let status = host.cluster.run_json_command(&["status"]).await;
        [0, 1].map(|index| status["gateways"][index]["timeline_count"].as_u64())
            == expected.map(Some)
    })
    .await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_delayed_removal_detaches_a_database_after_an_unchanged_init() {
    let mut host = Host::start().await;
    let primary = host.create_database("shop").await;
    let client = host.cluster.connect_client().await;
    // A `postgres remove` reads this version, and times out while its change is in transit.
    let catalog = client.get_catalog_client().refresh_catalog().await.unwrap();
    host.run_init(&primary, "shop").await;
    let result =
        walbroker_postgres::detach_database(&client, "shop", Some(catalog.get_version())).await;
    result.expect(
        "known issue no longer shows; remove it from docs/known-issues.md and invert this test",
    );
    host.wait_for_state("shop", "absent").await;
}
