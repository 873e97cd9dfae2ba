//! The removal of a page server.

use walbroker_core::NodeId;
use walbroker_local_cluster::{FIRST_PAGE_SERVER_ID, NodeName};

use super::fixture::write_page;
use crate::support::{TIMEOUT, TestCluster, create_timelines, expect_failure};

#[tokio::test]
async fn page_server_is_removed_only_once_another_has_caught_up() {
    let mut cluster = TestCluster::start(|settings| settings.page_server_count = 2).await;
    let client = cluster.connect_client().await;
    let timeline = create_timelines(&client, 1, 1 << 20).await[0].id;
    let pages = client.create_page_reader();
    let lsn = write_page(&client, &pages, timeline).await;
    let leaving = FIRST_PAGE_SERVER_ID.to_string();
    let remaining = NodeName::PageServer(NodeId(FIRST_PAGE_SERVER_ID + 1));
    cluster.run_command(&["node", "drain", &leaving]).await;
    cluster.get_node_mut(remaining).kill_process().unwrap();
    pages.get_page(timeline, 0, lsn, TIMEOUT).await.unwrap();

    let removal = cluster.build_command(&["node", "remove", &leaving, "--stall-timeout=2s"]);
    expect_failure(removal, "no remaining page server has caught up").await;
    pages.get_page(timeline, 0, lsn, TIMEOUT).await.unwrap();

    cluster.start_node(remaining).await.unwrap();
    cluster.run_command(&["node", "remove", &leaving]).await;
    pages.get_page(timeline, 0, lsn, TIMEOUT).await.unwrap();
}
