//! Two replicas that reach their clients and the store, but not each other.

use walbroker_catalog::{ConsumerSpec, TimelineRequest};
use walbroker_core::{Lsn, NodeId, TimelineId};
use walbroker_harness::faults::{EndpointId, LinkConditions, Network};
use walbroker_local_cluster::NodeName;

use crate::support::{TestCluster, wait_until};

const SEGMENT_BYTES: u64 = 1 << 20;

fn start_network(cluster: &mut TestCluster, nodes: [NodeId; 2]) -> (Network, [EndpointId; 2]) {
    let mut network = Network::start(&cluster.get_directory().join("network")).unwrap();
    let endpoints = nodes.map(|node| {
        let node = cluster.get_node_mut(NodeName::LogNode(node));
        let endpoint = network.add_endpoint(&[node.address]).unwrap();
        node.environment.extend(network.get_environment(endpoint));
        endpoint
    });
    (network, endpoints)
}

fn set_link_cut(network: &Network, [first, second]: [EndpointId; 2], is_cut: bool) {
    for [from, to] in [[first, second], [second, first]] {
        let conditions = LinkConditions {
            is_cut,
            ..LinkConditions::default()
        };
        network.set_conditions(&[from], &[to], conditions).unwrap();
    }
}

#[tokio::test]
async fn unequal_replicas_without_a_link_elect_a_writer_and_trim() {
    let [first, second, third] = [1, 2, 3].map(NodeId);
    let mut cluster = TestCluster::create(|settings| settings.use_tls = true).await;
    let (network, endpoints) = start_network(&mut cluster, [first, second]);
    cluster.start_nodes().await.unwrap();
    let (client, timeline) = (cluster.connect_client().await, TimelineId::from(1));
    let request = TimelineRequest {
        consumer: Some(ConsumerSpec::NONE),
        segment_size: SEGMENT_BYTES.try_into().unwrap(),
        ..TimelineRequest::new(timeline)
    };
    let catalog = client.get_catalog_client();
    catalog.create_timelines(&[request]).await.unwrap();
    let reader = client.get_reader();
    let get_progress = async |node| {
        let state = reader.get_replica_state(node, timeline).await;
        state.map(|state| state.progress).unwrap_or_default()
    };

    let stop_node = |cluster: &mut TestCluster, node| {
        let node = cluster.get_node_mut(NodeName::LogNode(node));
        node.kill_process().unwrap();
    };
    stop_node(&mut cluster, third);
    let old_client = cluster.connect_client().await;
    let old_writer = old_client.open_writer(timeline).await.unwrap();
    set_link_cut(&network, endpoints, true);
    stop_node(&mut cluster, second);
    let tail: Vec<u8> = (0..3 * SEGMENT_BYTES).map(|_| rand::random()).collect();
    let tail_end_lsn = old_writer.submit_data(tail.clone()).await.unwrap();
    wait_until("the first replica has the tail", async || {
        get_progress(first).await.flush_lsn == tail_end_lsn
    })
    .await;
    drop((old_writer, old_client));

    cluster.start_node(NodeName::LogNode(second)).await.unwrap();
    let writer = client.open_writer(timeline).await.unwrap();
    assert_eq!(writer.append("record").await.unwrap(), tail_end_lsn + 6);
    for node in [first, second] {
        wait_until("the replica has trimmed its segments", async || {
            get_progress(node).await.start_lsn == tail_end_lsn
        })
        .await;
    }
    let reply = reader.read_replica(second, timeline, Lsn(0), 1000).await;
    assert_eq!(reply.unwrap().data, tail[..1000]);
}

/// Only the first node needs to offload, so the second one has no request of its own.
#[tokio::test]
async fn replica_without_a_link_offloads_beyond_its_disk_budget() {
    let [first, second, third] = [1, 2, 3].map(NodeId);
    let mut cluster = TestCluster::create(|settings| settings.use_tls = true).await;
    let (network, endpoints) = start_network(&mut cluster, [first, second]);
    let node = cluster.get_node_mut(NodeName::LogNode(first));
    node.arguments.push("--disk-budget=32MiB".into());
    cluster.start_nodes().await.unwrap();
    let (client, timeline) = (cluster.connect_client().await, TimelineId::from(1));
    let request = TimelineRequest {
        consumer: Some(ConsumerSpec::NONE),
        segment_size: (64 << 20).try_into().unwrap(),
        ..TimelineRequest::new(timeline)
    };
    let catalog = client.get_catalog_client();
    catalog.create_timelines(&[request]).await.unwrap();
    let writer = client.open_writer(timeline).await.unwrap();
    writer.append("record").await.unwrap();
    let node = cluster.get_node_mut(NodeName::LogNode(third));
    node.kill_process().unwrap();
    set_link_cut(&network, endpoints, true);

    let record = Vec::from_iter((0..1 << 20).map(|_| rand::random::<u8>()));
    for count in 1..=40 {
        // Until the first offload, the full disk can block the writer. A refused record is not in the log.
        wait_until("the writer takes the record", async || {
            writer.submit_data(record.clone()).await.is_ok()
        })
        .await;
        let end_lsn = Lsn(6 + (count << 20));
        wait_until("the record commits", async || {
            writer.get_commit_lsn() == end_lsn
        })
        .await;
    }
    let reader = client.get_reader();
    let state = reader.get_replica_state(first, timeline).await.unwrap();
    assert!(state.partial_end_lsn > Lsn(8 << 20), "{state:?}");
    wait_until("the replica reads its offloaded bytes", async || {
        let reply = reader.read_replica(first, timeline, Lsn(6), 1000).await;
        reply.is_ok_and(|reply| reply.data == record[..1000])
    })
    .await;
}
