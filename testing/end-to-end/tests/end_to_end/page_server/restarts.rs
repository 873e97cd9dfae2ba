use std::collections::{BTreeSet, HashMap};

use walbroker_catalog::ConsumerSpec;
use walbroker_core::NodeId;
use walbroker_harness::store_service::{FaultRule, StoreFault};
use walbroker_local_cluster::{FIRST_PAGE_SERVER_ID, NodeName};
use walbroker_page_core::PROBE_INTERVAL;
use walbroker_proto::v1::pages_client::PagesClient;
use walbroker_proto::{Identity, v1};
use walbroker_remote_store::keys::CHECKPOINTS_PREFIX;

use super::fixture::{Fixture, create_cluster};
use crate::support::wait_until;

/// Returns the number of lagging timelines in each shard that `node` has loaded, or `None` if it is down.
pub(super) async fn fetch_lags(fixture: &Fixture, node: NodeId) -> Option<HashMap<u32, u32>> {
    let address = fixture
        .cluster
        .get_node(NodeName::PageServer(node))
        .address
        .to_string();
    let channel = fixture
        .client
        .get_transport()
        .create_lazy_channel(&address, Identity::PageServer(node));
    let response = PagesClient::new(channel.unwrap())
        .probe_server(v1::ProbeServerRequest::default())
        .await;
    Some(response.ok()?.into_inner().shard_lags)
}

/// Returns the lowest number, over all timelines, of the servers that readers ask and that have loaded it.
async fn count_min_servers(fixture: &Fixture) -> usize {
    let shards = fixture.fetch_catalog().await.compute_shard_servers();
    let mut min_count = usize::MAX;
    for timeline in &fixture.timelines {
        let ConsumerSpec::Shard(shard) = timeline.spec.consumer else {
            unreachable!("the timeline belongs to a shard");
        };
        let mut count = 0;
        for node in shards[&shard].iter_nodes() {
            count += usize::from(
                fetch_lags(fixture, node)
                    .await
                    .is_some_and(|lags| lags.contains_key(&shard.0)),
            );
        }
        min_count = min_count.min(count);
    }
    min_count
}

/// A restarted server can load nothing until the pages are verified, so only a server that never
/// stopped replaying can answer.
#[tokio::test]
async fn every_shard_keeps_a_current_server_through_overlapping_restarts() {
    let (mut cluster, store) = create_cluster(|settings| {
        (
            settings.page_server_count,
            settings.log_node_count,
            settings.rack_count,
        ) = (4, 4, 4);
    })
    .await;
    let mut terminated: BTreeSet<_> = (0..4)
        .map(|index| NodeId(FIRST_PAGE_SERVER_ID + index))
        .collect();
    for &node in &terminated {
        cluster.get_node_mut(NodeName::PageServer(node)).store =
            store.get_store_settings(&format!("server{node}"));
    }
    let mut fixture = Fixture::start_cluster(cluster, store).await;
    fixture.append_updates().await;
    wait_until("every shard has two servers", async || {
        count_min_servers(&fixture).await == 2
    })
    .await;
    let expected_shards = fixture.fetch_catalog().await.compute_shard_servers();

    for &node in &terminated {
        fixture
            .cluster
            .get_node_mut(NodeName::PageServer(node))
            .terminate_process()
            .unwrap();
    }
    while !terminated.is_empty() {
        let mut exited = Vec::new();
        wait_until("a server exits", async || {
            exited.extend(terminated.extract_if(.., |&node| {
                let node = fixture.cluster.get_node_mut(NodeName::PageServer(node));
                node.check_process().unwrap();
                node.get_pid().is_none()
            }));
            !exited.is_empty()
        })
        .await;
        let fault = fixture.store.add_fault(FaultRule {
            callers: exited.iter().map(|node| format!("server{node}")).collect(),
            key_prefix: CHECKPOINTS_PREFIX.to_owned(),
            ..FaultRule::new(StoreFault::Stall)
        });
        for &node in &exited {
            fixture
                .cluster
                .get_node_mut(NodeName::PageServer(node))
                .start_process()
                .unwrap();
            wait_until("the server answers", async || {
                fetch_lags(&fixture, node).await.is_some()
            })
            .await;
        }
        // The remaining servers probe the restarted ones, and must not rely on them.
        tokio::time::sleep(PROBE_INTERVAL * 3 / 2).await;
        assert!(count_min_servers(&fixture).await > 0);
        fixture.append_updates().await;
        fixture.verify_pages().await;
        fixture.store.remove_fault(fault);
    }
    wait_until(
        "every shard has its previous owner and follower",
        async || fixture.fetch_catalog().await.compute_shard_servers() == expected_shards,
    )
    .await;
    fixture.wait_until_trimmed().await;
}
