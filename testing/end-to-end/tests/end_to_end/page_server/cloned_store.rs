//! Manifests that no log node can cross-check.

use walbroker_catalog::ConsumerSpec;
use walbroker_harness::store_service::{FaultRule, StoreFault};
use walbroker_local_cluster::NodeName;
use walbroker_page_core::CheckpointView;
use walbroker_remote_store::RemoteStore;
use walbroker_remote_store::checkpoints::ShardView;
use walbroker_remote_store::keys::CHECKPOINTS_PREFIX;

use super::fixture::{FIRST_SERVER_ID, Fixture, create_cluster};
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

#[tokio::test]
async fn shards_move_and_return_while_no_log_node_can_cross_check_a_manifest() {
    let (mut cluster, store) = create_cluster(|settings| settings.page_server_count = 2).await;
    for node in cluster.iter_nodes_mut() {
        if matches!(node.name, NodeName::LogNode(_)) {
            node.store = store.get_store_settings("log");
        }
    }
    let mut fixture = Fixture::start_cluster(cluster, store).await;
    fixture.store.add_fault(FaultRule {
        callers: vec!["log".to_owned()],
        key_prefix: CHECKPOINTS_PREFIX.to_owned(),
        ..FaultRule::new(StoreFault::Refusal)
    });
    let store = RemoteStore::open(&fixture.cluster.get_store_settings()).unwrap();
    for is_paused in [true, false] {
        match is_paused {
            true => fixture.get_first_server().pause_process().unwrap(),
            false => fixture.get_first_server().resume_process().unwrap(),
        }
        wait_until("the shards have moved", async || {
            let catalog = fixture.fetch_catalog().await;
            let mut owners = (fixture.timelines.iter())
                .map(|timeline| catalog.get_consumer_node(timeline.spec.consumer));
            owners.any(|owner| owner == Some(FIRST_SERVER_ID)) != is_paused
        })
        .await;
        fixture.append_updates().await;
        fixture.verify_pages().await;
        for timeline in &fixture.timelines {
            let ConsumerSpec::Shard(shard) = timeline.spec.consumer else {
                unreachable!("the timeline belongs to a shard");
            };
            wait_until("a checkpoint covers the timeline", async || {
                let view = store.load_view(&ShardView::new(shard), 0).await.ok();
                let lsn = view.and_then(|view| Some(view.find_position(timeline.spec.id)?.lsn));
                lsn == Some(timeline.get_commit_lsn())
            })
            .await;
        }
    }
}
