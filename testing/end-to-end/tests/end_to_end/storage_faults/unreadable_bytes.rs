//! The only intact copy of acknowledged bytes is on a rebooted node.

use super::*;

const HOLDER: NodeName = NodeName::LogNode(NODES[1]);
const PEERS: [NodeId; 2] = [NODES[0], NODES[2]];
const HELD_BYTES: usize = 10_000;

/// [`HOLDER`] loses power directly after an append, and misses `missed_bytes`. Its peers offload
/// everything, and lose those objects. Returns once a client has read the first append.
async fn read_beside_lost_tails(missed_bytes: usize) -> (TestCluster, Client, TimelineId) {
    let mut cluster = create_cluster().await;
    *cluster.get_node_mut(HOLDER).arguments.last_mut().unwrap() = "--disk-budget=256MiB".into();
    cluster.start_nodes().await.unwrap();
    let client = cluster.connect_client().await;
    let filler = create_log(&client, ABSENT_CONSUMER, 32 << 20, 0).await;
    let timeline = create_log(&client, ConsumerSpec::NONE, 1 << 20, HELD_BYTES).await;
    cluster.get_node_mut(HOLDER).kill_process().unwrap();
    std::fs::remove_dir_all(&cluster.get_node(HOLDER).runtime_directory).unwrap();
    for (timeline, byte_count) in [(timeline, missed_bytes), (filler, FILLER_BYTES)] {
        let writer = client.open_writer(timeline).await.unwrap();
        for data in vec![2; byte_count].chunks(1 << 20) {
            writer.append(data.to_vec()).await.unwrap();
        }
    }
    for node in PEERS {
        wait_until("the tail is offloaded", async || {
            fetch_metric(&cluster, node, "offloads_total").await > 0.0
        })
        .await;
    }
    for node in PEERS {
        cluster.stop_node(NodeName::LogNode(node)).await.unwrap();
    }
    for (path, _) in list_partials(&cluster, timeline) {
        std::fs::write(path, "").unwrap();
    }
    cluster.start_nodes().await.unwrap();
    wait_until("the held bytes are readable", async || {
        let read = client
            .get_reader()
            .read_range(timeline, Lsn(0)..Lsn(HELD_BYTES as u64));
        read.await.is_ok_and(|data| data == vec![1; HELD_BYTES])
    })
    .await;
    (cluster, client, timeline)
}

#[tokio::test]
async fn rebooted_holder_is_verified_although_its_peers_cannot_read_the_log() {
    let (_cluster, client, timeline) = read_beside_lost_tails(0).await;
    for node in NODES {
        read_log(&client, node, timeline, HELD_BYTES).await;
    }
}

#[tokio::test]
async fn peers_serve_the_bytes_of_a_holder_that_has_missed_a_lost_range() {
    let (_cluster, client, timeline) = read_beside_lost_tails(100).await;
    let reader = client.get_reader();
    wait_until("the holder is verified", async || {
        let state = reader.get_replica_state(NODES[1], timeline).await;
        state.is_ok_and(|state| state.progress.is_verified)
    })
    .await;
    for node in NODES {
        let reply = reader
            .read_replica(node, timeline, Lsn(0), HELD_BYTES as u64)
            .await;
        assert!(reply.unwrap().data == vec![1; HELD_BYTES]);
        let lsn = Lsn(HELD_BYTES as u64);
        assert!(reader.read_replica(node, timeline, lsn, 1).await.is_err());
    }
}
