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

/// Returns the standard output and standard error of `timeline list --allow-stale` through `node`.
async fn list_timelines(fixture: &Fixture, node: NodeName) -> [String; 2] {
    let address = fixture.cluster.get_node(node).address.to_string();
    let arguments = ["timeline", "list", "--allow-stale", "--nodes", &address];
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
async fn stale_listing_warns_only_if_its_node_cannot_read_the_store() {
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
async fn listing_through_isolated_nodes_is_current_or_fails() {
    let (mut fixture, mut settings) = start_isolated_nodes().await;
    let timeline = create_timeline(&fixture).await.to_string();
    let (directory, address) = (
        fixture.cluster.get_directory().to_owned(),
        settings.nodes[0].clone(),
    );
    let build_listing = |subject, timeout| {
        build_command(&directory, &[subject, "list", "--nodes", &address, timeout])
    };
    let listing = expect_success(build_listing("timeline", "--timeout=90s"), b"").await;
    assert!(String::from_utf8(listing).unwrap().contains(&timeline));

    kill_connected_nodes(&mut fixture);
    for subject in ["timeline", "node"] {
        expect_failure(
            build_listing(subject, "--timeout=10s"),
            "pass --allow-stale",
        )
        .await;
    }
    let [listing, warning] = list_timelines(&fixture, ISOLATED_NODES[0]).await;
    assert!(!listing.contains(&timeline) && warning.contains("may be outdated"));
    settings.timeout = ClientSettings::DEFAULT_TIMEOUT;
    let client = Client::connect(&settings).await.unwrap();
    let result = client.get_catalog_client().look_up_all_timelines().await;
    assert!(result.is_err_and(|error| error.is_transient()));
}
