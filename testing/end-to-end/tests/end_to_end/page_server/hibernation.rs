//! Timelines that sleep.

use walbroker_core::NodeId;
use walbroker_local_cluster::{FIRST_PAGE_SERVER_ID, NodeName};

use super::fixture::{FIRST_SERVER, Fixture};
use crate::support::{TestCluster, wait_until};

pub(super) const SECOND_SERVER: NodeName = NodeName::PageServer(NodeId(FIRST_PAGE_SERVER_ID + 1));

pub(super) async fn wait_until_asleep(cluster: &TestCluster) {
    for name in [FIRST_SERVER, SECOND_SERVER] {
        let node = cluster.get_node(name);
        wait_until("no timeline is awake", async || {
            let count = node.fetch_metric("walbroker_page_server_awake_timelines");
            count.await.unwrap() == 0.0
        })
        .await;
    }
}

#[tokio::test]
async fn sleeping_timelines_are_read_without_a_stream_and_wake_for_their_next_record() {
    let mut fixture = Fixture::start(|settings| {
        settings.page_server_count = 2;
        settings.log_node_arguments = vec!["--hibernation-delay=1s".to_owned()];
    })
    .await;
    fixture.append_updates().await;
    fixture.wait_until_trimmed().await;
    wait_until_asleep(&fixture.cluster).await;
    fixture.verify_pages().await;

    // The first server misses a whole session of writes, and then serves alone.
    fixture.get_first_server().kill_process().unwrap();
    fixture.append_updates().await;
    fixture.wait_until_trimmed().await;
    fixture.cluster.start_node(FIRST_SERVER).await.unwrap();
    wait_until_asleep(&fixture.cluster).await;
    fixture
        .cluster
        .get_node_mut(SECOND_SERVER)
        .kill_process()
        .unwrap();
    fixture.verify_pages().await;
    assert_eq!(fixture.fetch_metric("applied_bytes_total").await, 0.0);

    fixture.append_updates().await;
    fixture.verify_pages().await;
}
