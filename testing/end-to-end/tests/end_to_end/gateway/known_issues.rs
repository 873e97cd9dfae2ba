//! Expected failures of gateways and their Rust client: each test passes only while its known issue shows.
//!
//! A test that waits for its symptom times out once the issue is fixed.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use walbroker_harness::faults::{LinkConditions, Network};
use walbroker_proto::v1::DescribeTimelineRequest;

use super::proxy::Proxy;
use super::*;
use crate::support::wait_until;

const FIRST_GATEWAY: NodeName = NodeName::Gateway(NodeId(1));
const SECOND_GATEWAY: NodeName = NodeName::Gateway(NodeId(2));
const FIXED_MESSAGE: &str =
    "known issue no longer shows; remove it from docs/known-issues.md and invert this test";
/// At most that of a gateway.
const SHORT_TIMEOUT: Duration = Duration::from_secs(3);

/// Starts a cluster with a timeline, and cuts gateway 1 off from the log nodes `node_ids`.
async fn start_partitioned_cluster(node_ids: &[u32]) -> (Network, TestCluster, TimelineId) {
    let mut cluster = start_cluster().await;
    let timeline = create_timeline(&cluster).await.parse().unwrap();
    let mut network = Network::start(&cluster.get_directory().join("network")).unwrap();
    let nodes = Vec::from_iter(node_ids.iter().map(|&id| {
        let address = cluster.get_node(NodeName::LogNode(NodeId(id))).address;
        network.add_endpoint(&[address]).unwrap()
    }));
    let gateway = network.add_endpoint(&[]).unwrap();
    let node = cluster.get_node_mut(FIRST_GATEWAY);
    node.kill_process().unwrap();
    node.environment.extend(network.get_environment(gateway));
    cluster.start_node(FIRST_GATEWAY).await.unwrap();
    let cut = LinkConditions {
        is_cut: true,
        ..LinkConditions::default()
    };
    network.set_conditions(&[gateway], &nodes, cut).unwrap();
    network.set_conditions(&nodes, &[gateway], cut).unwrap();
    (network, cluster, timeline)
}

#[tokio::test]
async fn known_issue_rust_client_stays_at_a_gateway_without_a_quorum() {
    let (_network, cluster, timeline) = start_partitioned_cluster(&[2, 3]).await;
    let (addresses, transport) = (
        cluster.get_gateway_addresses(),
        cluster.create_transport_settings(WRITER).unwrap(),
    );
    let mut stub = connect_stub(&cluster, 2, WRITER);
    // A late answer to a ping moves a client by chance, so each attempt has a new one.
    wait_until(
        "a call fails at gateway 1 while gateway 2 serves it",
        async || {
            let client = GatewayClient::new(&addresses, &transport, SHORT_TIMEOUT).unwrap();
            let result = client.describe_timeline(timeline).await;
            let timeline = timeline.to_string();
            result.is_err_and(|error| error.to_string().contains(&addresses[0]))
                && stub
                    .describe_timeline(DescribeTimelineRequest { timeline })
                    .await
                    .is_ok()
        },
    )
    .await;
}

#[tokio::test]
async fn known_issue_rust_client_keeps_its_connection_to_an_unready_gateway() {
    let (_network, cluster, timeline) = start_partitioned_cluster(&[1, 2, 3]).await;
    let proxy = Proxy::start(&cluster, Duration::ZERO).await;
    let select_gateway =
        |name| *proxy.target_address.lock().unwrap() = cluster.get_node(name).address;
    wait_until("only a new client reaches the ready gateway", async || {
        let [old_client, new_client] =
            [(); 2].map(|()| proxy.create_client(&cluster, SHORT_TIMEOUT));
        select_gateway(FIRST_GATEWAY);
        _ = old_client.describe_timeline(timeline).await;
        select_gateway(SECOND_GATEWAY);
        let result = old_client.describe_timeline(timeline).await;
        result.is_err_and(|error| error.to_string().contains("reaches no log node"))
            && new_client.describe_timeline(timeline).await.is_ok()
    })
    .await;
}

#[tokio::test]
async fn known_issue_rust_client_takes_a_slow_link_for_a_silent_gateway() {
    let cluster = start_cluster().await;
    let timeline = create_timeline(&cluster).await.parse().unwrap();
    let proxy = Proxy::start(&cluster, Duration::from_millis(60)).await;
    let writer = proxy
        .create_client(&cluster, TIMEOUT)
        .open_writer(timeline)
        .await
        .unwrap();
    let initial_count = proxy.connection_count.load(Relaxed);
    let has_reconnected = async || proxy.connection_count.load(Relaxed) > initial_count;
    tokio::select! {
        result = writer.append(vec![7; 1 << 20]) => panic!("{FIXED_MESSAGE}: {result:?}"),
        () = wait_until("the client abandons its upload", has_reconnected) => {}
    }
}
