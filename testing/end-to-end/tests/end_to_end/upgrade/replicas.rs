//! A replica of the previous release checks its writer, and must work beside peers that do not.

use std::time::Duration;

use walbroker_client::{Client, ClientError};
use walbroker_core::Lsn;
use walbroker_core::protocol::ReplicaState;

use super::*;

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
/// Never upgraded.
const PREVIOUS_NODE: NodeId = NODES[2];

impl Fixture {
    /// Waits until each of `nodes` serves the last bytes of the log itself.
    async fn wait_for_replicas(&self, client: &Client, nodes: &[NodeId]) {
        let (timeline, offset) = (
            self.timeline.parse().unwrap(),
            self.expected_log.len() - 100,
        );
        for &node in nodes {
            wait_until("the replica serves the end of the log", async || {
                let read =
                    client
                        .get_reader()
                        .read_replica(node, timeline, Lsn(offset as u64), 1000);
                read.await
                    .is_ok_and(|reply| reply.data == self.expected_log[offset..])
            })
            .await;
        }
    }

    async fn fetch_previous_state(&self, client: &Client) -> ReplicaState {
        let state = client
            .get_reader()
            .get_replica_state(PREVIOUS_NODE, self.timeline.parse().unwrap());
        state.await.unwrap()
    }

    fn kill_log_node(&mut self, node: NodeId) {
        self.cluster
            .get_node_mut(NodeName::LogNode(node))
            .kill_process()
            .unwrap();
    }

    async fn start_log_node(&mut self, node: NodeId) {
        self.cluster
            .start_node(NodeName::LogNode(node))
            .await
            .unwrap();
    }

    /// Leaves a tail on [`PREVIOUS_NODE`] alone, which then stands for election beside the first node.
    async fn recover_tail_on_previous_node(&mut self, client: &Client) {
        let writer_client = self.cluster.connect_client().await;
        let writer = writer_client
            .open_writer(self.timeline.parse().unwrap())
            .await
            .unwrap();
        self.expected_log += "open";
        writer.append("open").await.unwrap();
        self.wait_for_replicas(client, &NODES).await;
        let term = self.fetch_previous_state(client).await.progress.term;
        NODES[..2].iter().for_each(|&node| self.kill_log_node(node));
        self.expected_log += "tail";
        let append = tokio::time::timeout(Duration::from_secs(1), writer.append("tail"));
        assert!(append.await.is_err());
        wait_until("the tail is flushed", async || {
            let state = self.fetch_previous_state(client).await;
            state.progress.flush_lsn == Lsn(self.expected_log.len() as u64)
        })
        .await;
        drop((writer, writer_client));
        self.start_log_node(NODES[0]).await;
        self.wait_for_replicas(client, &[PREVIOUS_NODE, NODES[0]])
            .await;
        assert!(self.fetch_previous_state(client).await.progress.term > term);
        self.start_log_node(NODES[1]).await;
    }
}

#[tokio::test]
#[ignore = "needs the previous release"]
async fn previous_replica_elects_commits_and_serves_beside_one_and_two_upgraded_ones() {
    let mut fixture = Fixture::start().await;
    let client = fixture.cluster.connect_client().await;
    for upgraded_node in &NODES[..2] {
        fixture
            .restart_node(NodeName::LogNode(*upgraded_node), BINARY)
            .await;
        // Each pair of replicas opens, commits and serves without the third, which then catches up.
        for absent_node in NODES {
            fixture.kill_log_node(absent_node);
            fixture.append_and_verify("pair").await;
            let pair = Vec::from_iter(NODES.into_iter().filter(|&node| node != absent_node));
            fixture.wait_for_replicas(&client, &pair).await;
            fixture.start_log_node(absent_node).await;
            fixture.wait_for_replicas(&client, &NODES).await;
        }
        fixture.recover_tail_on_previous_node(&client).await;
        for wiped_node in [PREVIOUS_NODE, *upgraded_node] {
            fixture.kill_log_node(wiped_node);
            fixture
                .cluster
                .get_node_mut(NodeName::LogNode(wiped_node))
                .wipe_disk()
                .unwrap();
            fixture.start_log_node(wiped_node).await;
            fixture.append_and_verify("rebuilt").await;
            fixture.wait_for_replicas(&client, &NODES).await;
        }
    }
}

#[tokio::test]
#[ignore = "needs the previous release"]
async fn subscription_beside_two_previous_replicas_ends_at_the_seal() {
    let _permit = acquire_cluster_permit().await;
    let mut fixture = Fixture::start().await;
    fixture.restart_node(LOG_NODE, BINARY).await;
    let client = fixture.cluster.connect_client().await;
    let timeline = fixture.timeline.parse().unwrap();
    let end_lsn = Lsn(fixture.expected_log.len() as u64);
    let subscriber = fixture
        .cluster
        .connect_administrator(Duration::from_secs(5))
        .await
        .unwrap();
    let mut subscription = subscriber
        .get_reader()
        .subscribe(timeline, end_lsn)
        .await
        .unwrap();
    // One source cannot show that the log is idle.
    let error = subscription.next_chunk().await.unwrap_err();
    assert!(matches!(error, ClientError::NoQuorum { .. }), "{error}");

    assert_eq!(client.seal_timeline(timeline).await.unwrap(), end_lsn);
    wait_until("the subscription ends", async || {
        matches!(subscription.next_chunk().await, Ok(None))
    })
    .await;
}
