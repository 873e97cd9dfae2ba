//! Another program that uses a fleet's broker under a cluster id of its own.

use walbroker_local_cluster::NodeName;
use walbroker_proto::v1::broker_client::BrokerClient;
use walbroker_proto::v1::fleet_health_client::FleetHealthClient;
use walbroker_proto::v1::{GetFleetHealthRequest, PublishRequest, Reporter, ReporterRole};
use walbroker_proto::{Identity, Transport};

use crate::support::{TestCluster, wait_until};

#[tokio::test]
async fn reports_of_another_cluster_do_not_disturb_the_fleet_health() {
    let mut cluster = TestCluster::create(|_| ()).await;
    cluster.start_nodes().await.unwrap();
    let address = cluster.get_node(NodeName::Broker(1)).address.to_string();
    let channel = (Transport::default().create_lazy_channel(&address, Identity::Broker)).unwrap();
    let request = PublishRequest {
        cluster: "a".repeat(32),
        reporter: Some(Reporter {
            node: 1,
            role: ReporterRole::LogNode.into(),
            ..Reporter::default()
        }),
        ..PublishRequest::default()
    };
    wait_until("the fleet is the default cluster", async || {
        BrokerClient::new(channel.clone())
            .publish(request.clone())
            .await
            .unwrap();
        let mut client = FleetHealthClient::new(channel.clone());
        let response = client
            .get_fleet_health(GetFleetHealthRequest::default())
            .await;
        response.is_ok_and(|response| {
            let health: walbroker_health::FleetHealth = response.get_ref().parse_value().unwrap();
            health.nodes.len() >= 3
        })
    })
    .await;
}
