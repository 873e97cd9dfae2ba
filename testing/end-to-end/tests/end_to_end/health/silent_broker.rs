//! A broker that hears nothing is no evidence that the nodes are down.

use walbroker_health::{NodeReport, Roster};
use walbroker_proto::v1::HealthDocument;
use walbroker_proto::v1::fleet_health_client::FleetHealthClient;

use super::*;

const STANDBY: NodeName = NodeName::Broker(2);

async fn fetch_fleet(fixture: &Fixture, broker: NodeName) -> Value {
    let address = fixture.cluster.get_node(broker).metrics_address;
    serde_json::from_str(&fetch_text(address, "/api/fleet").await.unwrap()).unwrap()
}

/// Returns a healthy cluster and the addresses of its brokers. No node reaches the second.
async fn start_with_isolated_standby() -> (Fixture, Vec<String>) {
    let mut fixture = Fixture::start_with_settings(|_| {}).await;
    fixture.wait_until_healthy().await;
    fixture.cluster.add_node(STANDBY, "rack-1").unwrap();
    fixture.cluster.start_node(STANDBY).await.unwrap();
    wait_until("the standby trusts its view", async || {
        fetch_fleet(&fixture, STANDBY).await["is_rebuilding"] == false
    })
    .await;
    let addresses = fixture.cluster.get_broker_addresses();
    (fixture, addresses)
}

#[tokio::test]
async fn status_does_not_believe_an_isolated_broker() {
    let (fixture, addresses) = start_with_isolated_standby().await;
    for (brokers, expected) in [(&addresses.join(","), "ok"), (&addresses[1], "unknown")] {
        for _ in 0..20 {
            wait_until(expected, async || {
                let status = fixture.run_check(&["status", "--broker", brokers]).await;
                let mut nodes = status["nodes"].as_array().unwrap().iter();
                assert!(nodes.any(|node| node["cause"] != "down"), "{status}");
                status["health"] == expected
            })
            .await;
        }
    }
}

/// Sends the standby the last report before the cut, with the roster that `edit_roster` leaves.
async fn send_last_report(fixture: &Fixture, edit_roster: impl FnOnce(&mut Roster)) {
    let addresses = fixture.cluster.get_broker_addresses();
    let client = fixture.cluster.connect_client().await;
    let catalog = client.get_catalog_client().get_catalog();
    let mut roster = Roster::new(&catalog);
    edit_roster(&mut roster);
    let report = HealthDocument::from_value(&NodeReport {
        roster: Some(roster),
        ..NodeReport::new(NodeId(1), &catalog)
    });
    let channel = client
        .get_transport()
        .connect_channel(&addresses[1], Identity::Broker);
    FleetHealthClient::new(channel.await.unwrap())
        .report_health(report)
        .await
        .unwrap();
}

/// Waits until the standby's page has `state`, and every node is unknown. Returns its critical causes.
async fn wait_for_unknown_nodes(fixture: &Fixture, state: &str) -> Vec<Value> {
    let mut health = Value::Null;
    wait_until(state, async || {
        health = fetch_fleet(fixture, STANDBY).await["health"].take();
        let nodes = health["nodes"].as_array().unwrap();
        let is_unknown = |node: &Value| node["findings"][0]["cause"] == "not_reporting";
        health["state"] == state && !nodes.is_empty() && nodes.iter().all(is_unknown)
    })
    .await;
    let findings = health["findings"].as_array().unwrap().iter();
    let critical_findings = findings.filter(|finding| finding["state"] == "critical");
    critical_findings
        .map(|finding| finding["cause"].clone())
        .collect()
}

#[tokio::test]
async fn page_of_a_broker_that_no_node_reaches_is_critical_only_once_none_answers() {
    let (mut fixture, _) = start_with_isolated_standby().await;
    send_last_report(&fixture, |_| ()).await;
    wait_for_unknown_nodes(&fixture, "unknown").await;
    for node in (fixture.cluster.iter_nodes_mut()).filter(|node| node.name != STANDBY) {
        node.kill_process().unwrap();
    }
    assert_eq!(
        wait_for_unknown_nodes(&fixture, "critical").await,
        ["no_contact"]
    );
}

/// The returned listener accepts no connection, so the standby's probes time out as in a partition.
async fn block_standby_probes(fixture: &Fixture) -> std::net::TcpListener {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    send_last_report(fixture, |roster| {
        for entry in &mut roster.nodes {
            entry.spec.address = listener.local_addr().unwrap().to_string();
        }
    })
    .await;
    listener
}

#[tokio::test]
async fn page_of_an_isolated_broker_is_critical_and_shows_no_node_as_down() {
    let (fixture, _) = start_with_isolated_standby().await;
    let _listener = block_standby_probes(&fixture).await;
    assert_eq!(
        wait_for_unknown_nodes(&fixture, "critical").await,
        ["no_contact"]
    );
}

#[tokio::test]
async fn isolated_broker_does_not_know_how_many_timelines_lack_a_quorum() {
    let (fixture, _) = start_with_isolated_standby().await;
    let _listener = block_standby_probes(&fixture).await;
    let standby = fixture.cluster.get_node(STANDBY);
    wait_until("the gauge is NaN", async || {
        let gauge = standby.fetch_metric("walbroker_fleet_timelines_without_quorum");
        gauge.await.is_ok_and(f64::is_nan)
    })
    .await;
    fixture.append_bytes(1).await;
}

#[tokio::test]
async fn resumed_broker_does_not_count_its_pause_as_the_silence_of_nodes() {
    let mut fixture = Fixture::start_with_settings(|_| {}).await;
    fixture.wait_until_healthy().await;
    // The nodes stay paused, so that the query cannot lose a race with their reconnection.
    for node in fixture.cluster.iter_nodes_mut() {
        node.pause_process().unwrap();
    }
    // A query that comes over 5 s after the resumption rightly finds the nodes down.
    wait_until("the resumed broker answers unknown", async || {
        tokio::time::sleep(Duration::from_secs(5)).await;
        fixture
            .cluster
            .get_node_mut(BROKER)
            .resume_process()
            .unwrap();
        let fleet = fetch_fleet(&fixture, BROKER).await;
        fixture
            .cluster
            .get_node_mut(BROKER)
            .pause_process()
            .unwrap();
        let findings = fleet["health"]["findings"].as_array().unwrap();
        fleet["is_rebuilding"] == true && findings.iter().all(|it| it["cause"] != "down")
    })
    .await;
    for node in fixture.cluster.iter_nodes_mut() {
        node.resume_process().unwrap();
    }
    fixture.wait_until_healthy().await;
}
