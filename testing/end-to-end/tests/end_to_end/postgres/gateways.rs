//! Two gateways ingest the named databases of one pool.

use std::fs;

use futures::TryStreamExt;
use tonic::Code;
use walbroker_client::{ClientError, Transport};
use walbroker_core::{CatalogVersion, Lsn, NodeId, TenantId};
use walbroker_harness::postgres::{LocalPostgres, PASSWORD, read_output};
use walbroker_harness::store_service::{FaultRule, StoreFault, StoreService, StoreServiceSettings};
use walbroker_local_cluster::{NodeName, Signal};
use walbroker_postgres::{PostgresError, detach_database};
use walbroker_proto::Identity;
use walbroker_proto::gateway::Failure;
use walbroker_proto::v1::databases_client::DatabasesClient;
use walbroker_proto::v1::{AddDatabaseRequest, ListDatabasesRequest, RemoveDatabaseRequest};
use walbroker_remote_store::StoreError;

use super::fixture::{SEGMENT_BYTES, get_log_node};
use super::health::{expect_no_absence, wait_for_absence, wait_for_health};
use super::host::*;
use super::ingestion::hide_cluster_segment;
use super::known_issues::assert_known_issue;
use super::operations::{query_lsn, read_server_log, wait_for_rows};
use crate::support::{collect_output, wait_until};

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
async fn gateway_needs_no_store_after_a_clean_restart_of_an_archiving_primary() {
    let mut host = Host::start_with(|settings| settings.gateway_count = 1).await;
    // The shutdown then switches the segment.
    let settings = "archive_mode = on\narchive_command = 'true'";
    host.template.append_settings(settings).unwrap();
    let mut primary = host.create_database("shop").await;
    query_lsn(&primary, "pg_switch_wal()").await;
    insert_rows(&primary, 1000).await;
    primary.stop_server(Signal::INT).await.unwrap();
    let mut entry = host.wait_for_state("shop", "stopped").await;
    let client = host.cluster.connect_client().await;
    let timeline = entry["timeline"].as_str().unwrap().parse().unwrap();
    let spec = client.find_timeline(timeline).await.unwrap();
    let last_lsn = Lsn(entry["commit_lsn"].as_u64().unwrap() - SEGMENT_BYTES);
    hide_cluster_segment(&mut host.cluster, &client, &spec, last_lsn).await;

    primary.start_server().await.unwrap();
    wait_until("the gateway streams or reports the segment", async || {
        let arguments = ["postgres", "list", "shop"];
        entry = host.cluster.run_json_command(&arguments).await[0].take();
        entry["state"] == "streaming" || entry["error"].to_string().contains("segments/")
    })
    .await;
    assert_eq!(entry["state"], "streaming", "{entry}");
    insert_rows(&primary, 1).await;
}

/// Repeats `init --name` for `primary`, and returns whether that has committed the entry.
async fn repeat_init(host: &Host, primary: &LocalPostgres) -> bool {
    let nodes = host.cluster.get_log_node_addresses().join(",");
    let command = host.build_server_command(primary, &["init", "--name=shop", "--nodes", &nodes]);
    let output = collect_output(command, b"").await;
    assert!(output.status.success(), "{output:?}");
    !String::from_utf8_lossy(&output.stderr).contains("can still take effect")
}

/// Returns the version that a `postgres remove` reads, before it times out with its change in transit.
async fn fetch_base_version(host: &Host) -> Option<CatalogVersion> {
    let client = host.cluster.connect_client().await;
    let catalog = client.get_catalog_client().refresh_catalog().await;
    Some(catalog.unwrap().get_version())
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn unchanged_init_stops_a_delayed_removal() {
    let mut host = Host::start().await;
    let primary = host.create_database("shop").await;
    let base_version = fetch_base_version(&host).await;
    wait_until("init commits", async || repeat_init(&host, &primary).await).await;
    let client = host.cluster.connect_client().await;
    let result = detach_database(&client, "shop", base_version).await;
    assert!(
        matches!(&result, Err(PostgresError::Client(ClientError::Store(error)))
            if matches!(**error, StoreError::EntryChanged(_))),
        "{result:?}"
    );
    insert_rows(&primary, 1).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_delayed_removal_detaches_a_database_after_an_init_in_a_store_outage() {
    let store = StoreService::start(StoreServiceSettings::new(std::env::temp_dir())).unwrap();
    let mut host =
        Host::start_with(|settings| settings.store = Some(store.get_store_settings("test"))).await;
    let primary = host.create_database("shop").await;
    let base_version = fetch_base_version(&host).await;
    let fault = store.add_fault(FaultRule::new(StoreFault::Refusal));
    assert!(!repeat_init(&host, &primary).await);
    // A log node may still be retrying the commit of `init`.
    for name in [1, 2, 3].map(get_log_node) {
        host.cluster.get_node_mut(name).kill_process().unwrap();
    }
    store.remove_fault(fault);
    host.cluster.start_nodes().await.unwrap();
    let client = host.cluster.connect_client().await;
    let result = detach_database(&client, "shop", base_version).await;
    assert_known_issue(result.is_ok(), result);
}
