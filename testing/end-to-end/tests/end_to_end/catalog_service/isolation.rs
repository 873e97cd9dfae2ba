//! Clients of two nodes that relay the catalog only to each other, and have lost the store.

use walbroker_catalog::ConsumerSpec;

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

/// Returns the standard output and standard error of `timeline list` through `node`.
async fn list_timelines(fixture: &Fixture, node: NodeName) -> [String; 2] {
    let address = fixture.cluster.get_node(node).address.to_string();
    let arguments = ["timeline", "list", "--nodes", &address];
    let command = build_command(fixture.cluster.get_directory(), &arguments);
    let output = collect_output(command, b"").await;
    assert!(output.status.success(), "{output:?}");
    [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap())
}

/// To a client, the nodes with the store are then unreachable as in a partition.
fn kill_connected_nodes(fixture: &mut Fixture) {
    for name in [1, 2, 3].map(|id| NodeName::LogNode(NodeId(id))) {
        fixture.cluster.get_node_mut(name).kill_process().unwrap();
    }
}

#[tokio::test]
async fn listing_warns_only_if_its_node_cannot_read_the_store() {
    let (mut fixture, settings) = start_isolated_nodes().await;
    wait_until("a node with the store causes no warning", async || {
        list_timelines(&fixture, NodeName::LogNode(NodeId(1))).await[1].is_empty()
    })
    .await;
    kill_connected_nodes(&mut fixture);
    let [_, warning] = list_timelines(&fixture, ISOLATED_NODES[0]).await;
    assert!(warning.contains("may be outdated"), "{warning}");
    let client = Client::connect(&settings).await.unwrap();
    assert!(!client.get_catalog_client().is_listing_confirmed());
}

#[tokio::test]
async fn known_issue_listing_from_isolated_nodes_is_outdated() {
    let (mut fixture, _) = start_isolated_nodes().await;
    let timeline = create_timeline(&fixture).await;
    kill_connected_nodes(&mut fixture);
    let [listing, _] = list_timelines(&fixture, ISOLATED_NODES[0]).await;
    assert!(
        !listing.contains(&timeline.to_string()),
        "known issue no longer shows: the listing is current; remove it from docs/known-issues.md and invert this test"
    );
}
