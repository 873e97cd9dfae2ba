//! What the brokers conclude from a gateway's reports.

use walbroker_harness::faults::{LinkConditions, Network};

use super::*;

const GATEWAY: NodeName = NodeName::Gateway(NodeId(1));

#[tokio::test]
async fn gateway_that_reaches_only_one_rack_is_critical() {
    let mut cluster = TestCluster::create(|settings| settings.gateway_count = 1).await;
    let mut network = Network::start(&cluster.get_directory().join("network")).unwrap();
    let [gateway, nodes @ ..] = [GATEWAY, LOG_NODES[1], LOG_NODES[2]].map(|name| {
        let node = cluster.get_node_mut(name);
        let endpoint = network.add_endpoint(&[node.address]).unwrap();
        node.environment.extend(network.get_environment(endpoint));
        endpoint
    });
    let fixture = Fixture::start(cluster).await;
    fixture.wait_until_healthy().await;
    let cut = LinkConditions {
        is_cut: true,
        ..LinkConditions::default()
    };
    network.set_conditions(&[gateway], &nodes, cut).unwrap();
    fixture.wait_for_views(2, Cause::NoGateway, None).await;
    network.heal_links();
    fixture.wait_until_healthy().await;
}

#[tokio::test]
async fn expiring_certificate_of_a_gateway_is_in_the_alerted_metric() {
    let mut fixture =
        Fixture::start_with_settings(|it| (it.use_tls, it.gateway_count) = (true, 1)).await;
    let directory = fixture.cluster.get_settings().directory.join("certs");
    let (authority, validity) = (
        CertificateAuthority::open(&directory).unwrap(),
        Duration::from_hours(24),
    );
    (authority.issue_certificate(Identity::Gateway(NodeId(1)), validity)).unwrap();
    fixture.cluster.stop_node(GATEWAY).await.unwrap();
    fixture.cluster.start_node(GATEWAY).await.unwrap();
    (fixture.wait_for_views(2, Cause::CertificateExpiring, None)).await;
}
