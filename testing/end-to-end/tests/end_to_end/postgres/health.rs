//! A primary whose commits wait for an absent `ingest` is a fault, and a stopped one is none.

use std::time::Duration;

use serde_json::Value;
use walbroker_core::NodeId;
use walbroker_core::timeouts::INGESTION_ABSENCE_TIMEOUT;
use walbroker_harness::postgres::read_output;
use walbroker_local_cluster::{NodeName, Signal, fetch_text};

use super::first_commits::restore_default_timeout;
use super::fixture::*;
use super::host::{Host, insert_rows};
use super::operations::reload_settings;
use super::promotions::count_rows;
use crate::support::{TestCluster, wait_until};

/// Returns the detail of the finding in the output of `arguments`, if it has one.
async fn find_absence(cluster: &TestCluster, arguments: &[&str]) -> Option<String> {
    let status = cluster.run_json_command(arguments).await;
    let findings = status["findings"].as_array().unwrap();
    let is_absence = |finding: &&Value| finding["cause"] == "ingest_absent";
    let finding = findings.iter().find(is_absence)?;
    assert_eq!(status["health"], "critical");
    Some(finding["detail"].as_str().unwrap().to_owned())
}

/// Waits until `status` has a finding whose detail contains `expected`.
pub(super) async fn wait_for_absence(cluster: &TestCluster, expected: &str) {
    wait_until(&format!("status names {expected:?}"), async || {
        let detail = find_absence(cluster, &["status"]).await;
        detail.is_some_and(|detail| detail.contains(expected))
    })
    .await;
}

/// Waits until the fleet has `health`, and a finding with `cause` whose detail contains `expected`.
async fn wait_for_finding(cluster: &TestCluster, health: &str, cause: &str, expected: &str) {
    wait_until(&format!("{cause} has {expected:?}"), async || {
        let status = cluster.run_json_command(&["status"]).await;
        let is_expected = |finding: &Value| {
            finding["cause"] == cause && finding["detail"].as_str().unwrap().contains(expected)
        };
        let findings = status["findings"].as_array().unwrap();
        status["health"] == health && findings.iter().any(is_expected)
    })
    .await;
}

async fn wait_for_unknown_ingest(cluster: &TestCluster, expected: &str) {
    wait_for_finding(cluster, "unknown", "ingest_unknown", expected).await;
}

pub(super) async fn wait_for_health(cluster: &TestCluster) {
    wait_until("the fleet is healthy", async || {
        cluster.run_json_command(&["status"]).await["health"] == "ok"
    })
    .await;
}

/// Asserts that no finding appears within more than its timeout.
pub(super) async fn expect_no_absence(cluster: &TestCluster) {
    wait_for_health(cluster).await;
    tokio::time::sleep(INGESTION_ABSENCE_TIMEOUT + Duration::from_secs(3)).await;
    assert_eq!(find_absence(cluster, &["status"]).await, None);
}

async fn restart_cluster(fixture: &mut Fixture) {
    fixture.kill_nodes(&[1, 2, 3].map(get_log_node));
    fixture.kill_nodes(&[NodeName::Broker(1)]);
    fixture.cluster.start_nodes().await.unwrap();
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn frozen_or_dead_ingest_is_named_until_it_returns_or_is_fenced() {
    let mut fixture = Fixture::start_with(&["init"], &[]).await;
    let timeline = fixture.spec.id.to_string();
    fixture.ingest.send_signal(Signal::STOP).unwrap();
    wait_for_absence(&fixture.cluster, &timeline).await;
    let detail = find_absence(&fixture.cluster, &["timeline", "status", &timeline]).await;
    assert!(detail.is_some());
    let address = fixture
        .cluster
        .get_node(NodeName::Broker(1))
        .metrics_address;
    let sample = format!("timeline=\"{timeline}\"");
    let has_metric = async || {
        let metrics = fetch_text(address, "/metrics").await.unwrap();
        let mut lines = metrics.lines();
        lines
            .any(|line| line.starts_with("walbroker_fleet_absent_ingest") && line.contains(&sample))
    };
    wait_until("the metric names the timeline", &has_metric).await;

    fixture.ingest.send_signal(Signal::CONT).unwrap();
    fixture.insert_rows(1).await;
    wait_for_health(&fixture.cluster).await;
    wait_until("the metric is gone", async || !has_metric().await).await;

    // No process remembers that it has run.
    fixture.ingest.kill_process().unwrap();
    restart_cluster(&mut fixture).await;
    wait_for_absence(&fixture.cluster, &timeline).await;
    fixture.fence_timeline().await;
    wait_for_health(&fixture.cluster).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn clean_shutdown_is_no_finding_but_a_crash_is() {
    let mut fixture = Fixture::start_with(&["init"], &[]).await;
    let arguments = ["timeline", "status", &fixture.spec.id.to_string()];
    for is_ingest_stopped in [true, false] {
        fixture.primary.stop_server(Signal::INT).await.unwrap();
        wait_until("the shutdown is recorded", async || {
            fixture.cluster.run_json_command(&arguments).await["ingest"]["is_stopped"] == true
        })
        .await;
        if is_ingest_stopped {
            fixture.ingest.kill_process().unwrap();
            restart_cluster(&mut fixture).await;
            expect_no_absence(&fixture.cluster).await;
            fixture.restart_ingest();
        }
        fixture.primary.start_server().await.unwrap();
        fixture.insert_rows(1).await;
    }
    fixture.primary.stop_server(Signal::QUIT).await.unwrap();
    let message = format!(
        "the connection to PostgreSQL failed: host 127.0.0.1, port {}",
        fixture.primary.port
    );
    wait_for_absence(&fixture.cluster, &message).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn stopped_primary_that_starts_without_gateways_is_unknown() {
    let mut host = Host::start().await;
    let mut primary = host.create_database("shop").await;
    primary.stop_server(Signal::INT).await.unwrap();
    assert!(host.wait_for_state("shop", "stopped").await["error"].is_null());
    // After a shutdown, a gateway is no finding of its own.
    let gateways = [1, 2].map(|id| NodeName::Gateway(NodeId(id)));
    for gateway in gateways {
        host.cluster.stop_node(gateway).await.unwrap();
    }
    primary.start_server().await.unwrap();
    wait_for_unknown_ingest(&host.cluster, "database shop").await;
    host.wait_for_state("shop", "unknown").await;

    host.cluster.start_nodes().await.unwrap();
    insert_rows(&primary, 1).await;
    wait_for_health(&host.cluster).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn stopped_primary_whose_address_does_not_answer_is_unknown_until_it_is_removed() {
    let mut host = Host::start().await;
    let mut primary = host.create_database("shop").await;
    primary.stop_server(Signal::INT).await.unwrap();
    host.wait_for_state("shop", "stopped").await;
    // It accepts nothing, so each login hangs as behind a firewall that drops packets.
    let _listener = tokio::net::TcpListener::bind(("127.0.0.1", primary.port))
        .await
        .unwrap();
    wait_for_unknown_ingest(&host.cluster, "database shop").await;

    host.cluster
        .run_command(&["postgres", "remove", "shop"])
        .await;
    host.wait_for_state("shop", "stopped").await;
    wait_for_health(&host.cluster).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn absence_of_a_hibernating_database_outlasts_a_restart_of_its_log_nodes() {
    let mut host = Host::start_with(|settings| {
        let arguments = &mut settings.log_node_arguments;
        arguments.push("--hibernation-delay=1s".into())
    })
    .await;
    let _primary = host.create_database("shop").await;
    host.cluster
        .run_command(&["postgres", "remove", "shop"])
        .await;
    wait_for_absence(&host.cluster, "database shop").await;
    let log_nodes = [1, 2, 3].map(get_log_node);
    for name in log_nodes {
        let node = host.cluster.get_node(name);
        wait_until("the replica hibernates", async || {
            let count = node.fetch_metric("walbroker_log_node_hibernating_replicas");
            count.await.unwrap() == 1.0
        })
        .await;
    }
    // The broker would still have the earlier reports.
    for name in log_nodes.into_iter().chain([NodeName::Broker(1)]) {
        host.cluster.stop_node(name).await.unwrap();
    }
    host.cluster.start_nodes().await.unwrap();
    wait_for_absence(&host.cluster, "database shop").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_primary_that_starts_at_another_address_refuses_commits_until_it_is_added() {
    let mut host = Host::start().await;
    let mut primary = host.create_database("shop").await;
    primary.stop_server(Signal::INT).await.unwrap();
    host.wait_for_state("shop", "stopped").await;
    let port = host.allocate_port();
    let mut server = primary.create_copy("moved", port).await.unwrap();
    restore_default_timeout(&server);
    server.start_server().await.unwrap();

    // The server's own clock limits the second commit, which a `statement_timeout` covers.
    let insert = "INSERT INTO transfers DEFAULT VALUES";
    let run_block = async |timeout: Duration| {
        let mut command = server.build_command("psql");
        command.args([
            "-c",
            &format!("SET statement_timeout = {}", timeout.as_millis()),
        ]);
        command.args(["-c", &format!("DO $$ BEGIN {insert}; COMMIT; END $$")]);
        read_output(&mut command).await
    };
    let results = tokio::join!(
        server.run_query(insert),
        run_block(INGESTION_ABSENCE_TIMEOUT * 2),
        run_block(Duration::from_millis(500)),
    );
    for (result, expected) in [
        (results.0, "walbroker postgres init --name"),
        (results.1, "walbroker has not streamed"),
        (results.2, "due to statement timeout"),
    ] {
        let message = result.unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    let address = format!("host 127.0.0.1, port {}", primary.port);
    wait_for_finding(&host.cluster, "ok", "primary_stopped", &address).await;

    host.run_init(&server, "shop").await;
    host.wait_for_state("shop", "streaming").await;
    assert_eq!(count_rows(&server).await, "0");
    insert_rows(&server, 1).await;
    wait_until("status has no finding", async || {
        host.cluster.run_json_command(&["status"]).await["findings"] == serde_json::json!([])
    })
    .await;

    // From now on the fleet knows that it runs, so a commit waits through an outage.
    reload_settings(&mut server, "walbroker.first_stream_timeout = 1").await;
    host.cluster
        .run_command(&["postgres", "remove", "shop"])
        .await;
    let condition = "count(*) = 0 FROM pg_stat_replication";
    server.wait_for_condition(condition).await.unwrap();
    tokio::join!(insert_rows(&server, 1), async {
        wait_for_absence(&host.cluster, "database shop").await;
        host.run_init(&server, "shop").await;
    });
}
