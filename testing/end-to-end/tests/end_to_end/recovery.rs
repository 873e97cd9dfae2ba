//! Log nodes that reboot beside a store that has lost objects, or beside a node that never boots.

use walbroker_catalog::{ConsumerSpec, TimelineRequest};
use walbroker_core::{Lsn, NodeId, TimelineId};
use walbroker_local_cluster::NodeName;

use crate::support::{TestCluster, create_timelines, expect_failure, wait_until};

pub(crate) fn cut_power(cluster: &mut TestCluster, node: NodeId) {
    let node = cluster.get_node_mut(NodeName::LogNode(node));
    node.kill_process().unwrap();
    std::fs::remove_dir_all(&node.runtime_directory).unwrap();
}

#[tokio::test]
async fn deleted_partial_segments_are_replaced_from_a_peer() {
    let mut cluster =
        TestCluster::create(|settings| (settings.store, settings.use_tls) = (None, true)).await;
    let node = NodeId(1);
    let arguments = &mut cluster.get_node_mut(NodeName::LogNode(node)).arguments;
    arguments.push("--disk-budget=32MiB".into());
    cluster.start_nodes().await.unwrap();
    let client = cluster.connect_client().await;
    let content: Vec<u8> = (0..900_000).map(|_| rand::random()).collect();
    let timelines = (1..=22).map(TimelineId::from);
    for timeline in timelines.clone() {
        let request = TimelineRequest {
            consumer: Some(ConsumerSpec::NONE),
            ..TimelineRequest::new(timeline)
        };
        client
            .get_catalog_client()
            .create_timelines(&[request])
            .await
            .unwrap();
        let writer = client.open_writer(timeline).await.unwrap();
        writer.append(content.clone()).await.unwrap();
    }
    let directory = cluster.get_settings().directory.join("store/segments");
    wait_until("the node has offloaded bytes", async || {
        let node = cluster.get_node(NodeName::LogNode(node));
        let retained_bytes = node.fetch_metric("walbroker_log_node_retained_bytes").await;
        directory.exists() && retained_bytes.unwrap() < 18_000_000.0
    })
    .await;
    cut_power(&mut cluster, node);
    std::fs::remove_dir_all(&directory).unwrap();
    cluster.start_node(NodeName::LogNode(node)).await.unwrap();
    for timeline in timelines {
        wait_until("the replica serves every byte", async || {
            let reader = client.get_reader();
            let reply = reader.read_replica(node, timeline, Lsn(0), u64::MAX).await;
            reply.is_ok_and(|reply| reply.data == content)
        })
        .await;
    }
    cluster.run_command(&["store", "verify"]).await;
}

#[tokio::test]
async fn removal_names_the_timelines_at_risk_and_needs_a_declaration() {
    let mut cluster = TestCluster::start(|settings| {
        (settings.log_node_count, settings.rack_count) = (4, 4);
    })
    .await;
    let client = cluster.connect_client().await;
    let spec = create_timelines(&client, 1, 1 << 20).await[0];
    let writer = client.open_writer(spec.id).await.unwrap();
    writer.append("record").await.unwrap();
    let (nodes, dead) = ([1, 2, 3, 4].map(NodeId), spec.membership.members[0]);
    for node in nodes {
        cut_power(&mut cluster, node);
    }
    for node in nodes.into_iter().filter(|&node| node != dead) {
        cluster.start_node(NodeName::LogNode(node)).await.unwrap();
    }
    let (dead, timeline) = (dead.to_string(), spec.id.to_string());
    let command = cluster.build_command(&["node", "remove", &dead, "--stall-timeout=3s"]);
    expect_failure(command, &format!("Timelines at risk (1): {timeline}")).await;
    cluster
        .run_command(&["node", "remove", &dead, "--declare-disk-lost"])
        .await;
    assert_eq!(
        cluster.run_command(&["timeline", "read", &timeline]).await,
        "record"
    );
}
