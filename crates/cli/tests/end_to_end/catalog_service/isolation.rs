//! Clients of two nodes that relay the catalog only to each other, and have lost the store.

use walbroker_core::catalog::ConsumerSpec;

use super::*;
use crate::support::{TIMEOUT, build_command, collect_output};

/// Neither is a committer.
const ISOLATED_NODES: [NodeName; 2] = [NodeName::LogNode(NodeId(4)), NodeName::LogNode(NodeId(5))];

/// Also returns the settings of a client that knows only an isolated node.
async fn start_isolated_nodes() -> (Fixture, ClientSettings) {
    let mut fixture = Fixture::start(|settings| settings.page_server_count = 0).await;
    for name in ISOLATED_NODES {
        let node = fixture.cluster.add_node(name, "isolated").unwrap();
        node.store = fixture.store.get_store_settings(&name.to_string());
        // Nodes relay batches only between equally spelled store settings.
        let endpoint = node.store.store_endpoint.as_mut().unwrap();
        *endpoint = endpoint.replace("127.0.0.1:", "127.0.0.1:0");
        fixture.cluster.start_node(name).await.unwrap();
    }
    fixture.store.add_fault(FaultRule {
        callers: ISOLATED_NODES.iter().map(ToString::to_string).collect(),
        ..FaultRule::new(StoreFault::Refusal)
    });
    let settings = ClientSettings {
        timeout: TIMEOUT,
        ..ClientSettings::from_nodes([fixture.cluster.get_node(ISOLATED_NODES[0]).address])
    };
    (fixture, settings)
}

async fn create_timeline(fixture: &Fixture) -> TimelineId {
    let timeline = TimelineId::from(1);
    let request = TimelineRequest {
        consumer: Some(ConsumerSpec::NONE),
        ..TimelineRequest::new(timeline)
    };
    let addresses = fixture.cluster.get_log_node_addresses();
    let settings = ClientSettings {
        timeout: TIMEOUT,
        ..ClientSettings::from_nodes(&addresses[..1])
    };
    let client = Client::connect(&settings).await.unwrap();
    client
        .get_catalog_client()
        .create_timelines(&[request])
        .await
        .unwrap();
    timeline
}

fn has_timeline(client: &Client, timeline: TimelineId) -> bool {
    let catalog = client.get_catalog_client().get_catalog();
    catalog.get_timeline(timeline).is_some()
}

#[tokio::test]
async fn client_leaves_a_node_that_misses_a_version() {
    let (fixture, settings) = start_isolated_nodes().await;
    let client = Client::connect(&settings).await.unwrap();
    let timeline = create_timeline(&fixture).await;
    wait_until("the client has the timeline", async || {
        has_timeline(&client, timeline)
    })
    .await;
}

#[tokio::test]
async fn listing_has_the_version_of_other_nodes_even_during_a_store_outage() {
    let (fixture, settings) = start_isolated_nodes().await;
    let timeline = create_timeline(&fixture).await;
    for _ in 0..2 {
        let client = Client::connect(&settings).await.unwrap();
        assert!(has_timeline(&client, timeline));
        fixture.store.add_fault(FaultRule::new(StoreFault::Refusal));
    }
}

#[tokio::test]
async fn known_issue_listing_from_isolated_nodes_is_outdated_without_a_warning() {
    let (mut fixture, _) = start_isolated_nodes().await;
    let timeline = create_timeline(&fixture).await;
    // To the client, these nodes are unreachable as in a partition.
    for name in [1, 2, 3].map(|id| NodeName::LogNode(NodeId(id))) {
        fixture.cluster.get_node_mut(name).kill_process().unwrap();
    }
    let address = (fixture.cluster.get_node(ISOLATED_NODES[0]).address).to_string();
    let arguments = ["timeline", "list", "--nodes", &address];
    let command = build_command(fixture.cluster.get_directory(), &arguments);
    let output = collect_output(command, b"").await;
    let shows = output.status.success()
        && output.stderr.is_empty()
        && !String::from_utf8_lossy(&output.stdout).contains(&timeline.to_string());
    assert!(
        shows,
        "known issue no longer shows: the listing is current, fails or warns ({output:?}); remove it from the README and invert this test"
    );
}
