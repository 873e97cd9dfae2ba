//! Manifests that no log node can cross-check.

use walbroker_core::catalog::ConsumerSpec;
use walbroker_harness::cluster::NodeName;

use super::fixture::Fixture;
use super::restarts::fetch_lags;
use super::shard_writer::{claim_shard, write_update};
use crate::support::wait_until;

#[tokio::test]
async fn manifest_of_a_clone_is_refused_while_no_log_node_answers() {
    let mut fixture = Fixture::start(|settings| settings.page_server_count = 2).await;
    fixture.append_updates().await;
    fixture.wait_until_trimmed().await;
    let ConsumerSpec::Shard(shard) = fixture.timelines[0].spec.consumer else {
        unreachable!("the timeline belongs to a shard");
    };
    let servers = fixture.fetch_catalog().await.compute_shard_servers()[&shard];
    let follower = servers.follower.unwrap();
    wait_until("the follower has caught up", async || {
        let lags = fetch_lags(&fixture, follower).await;
        lags.is_some_and(|lags| lags.get(&shard.0) == Some(&0))
    })
    .await;
    let follower = NodeName::PageServer(follower);
    for node in fixture.cluster.iter_nodes_mut() {
        if node.name != follower {
            node.kill_process().unwrap();
        }
    }
    write_update(&fixture, &claim_shard(&fixture, shard).await).await;
    let timeline = &fixture.timelines[0];
    wait_until("the follower refuses the manifest", async || {
        fixture.verify_timeline(timeline).await;
        let node = fixture.cluster.get_node(follower);
        let error_count = node.fetch_metric("walbroker_page_server_store_errors_total");
        error_count.await.unwrap() >= 10.0
    })
    .await;
    fixture.verify_timeline(timeline).await;
}
