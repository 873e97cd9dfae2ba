use std::time::Duration;

use walbroker_catalog::{Change, NodeState};
use walbroker_core::NodeId;
use walbroker_core::progress::NodeRole;
use walbroker_harness::faults::{LinkConditions, Network};
use walbroker_harness::store_service::{FaultRule, RequestOutcome, StoreFault};
use walbroker_local_cluster::NodeName;
use walbroker_proto::v1::pages_client::PagesClient;
use walbroker_proto::{Identity, v1};
use walbroker_remote_store::keys::CATALOG_PREFIX;

use super::fixture::{
    FIRST_SERVER, FIRST_SERVER_ID, Fixture, ModelTimeline, create_checkpoint_fault, create_cluster,
};
use crate::support::wait_until;

/// Longer than a takeover needs.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(8);

pub(super) async fn wait_for_shard_counts(fixture: &Fixture, expected: &[usize]) {
    wait_until(&format!("the shard counts are {expected:?}"), async || {
        let catalog = fixture.fetch_catalog().await;
        let counts = catalog
            .iter_active_nodes(NodeRole::PageServer)
            .map(|node| catalog.iter_owned_shards(node.id).count());
        Vec::from_iter(counts) == expected
    })
    .await;
}

/// Returns the first server's timelines. Its store requests have the caller name `owner_name`.
pub(super) async fn start_owner_and_successor(owner_name: &str) -> Fixture {
    let (mut cluster, store) = create_cluster(|settings| {
        settings.page_server_count = 2;
        // A timeline that hibernates has no stream.
        settings.log_node_arguments = vec!["--hibernation-delay=24h".into()];
    })
    .await;
    cluster.get_node_mut(FIRST_SERVER).store = store.get_store_settings(owner_name);
    let mut fixture = Fixture::start_cluster(cluster, store).await;
    let catalog = fixture.fetch_catalog().await;
    fixture.timelines.retain(|timeline| {
        catalog.get_consumer_node(timeline.spec.consumer) == Some(FIRST_SERVER_ID)
    });
    assert!(!fixture.timelines.is_empty());
    fixture.append_updates().await;
    fixture.wait_until_trimmed().await;
    fixture
}

/// Reads a page from the first server, whoever owns the shard.
pub(super) async fn read_first_server(
    fixture: &Fixture,
    timeline: &ModelTimeline,
    page_number: u32,
    timeout_ms: u32,
) -> Result<bytes::Bytes, tonic::Status> {
    let request = v1::GetPageRequest {
        page_number,
        timeout_ms,
        ..Default::default()
    };
    Ok(call_first_server(fixture, timeline, request).await?.data)
}

/// Sends `request` for the commit LSN of `timeline`.
pub(super) async fn call_first_server(
    fixture: &Fixture,
    timeline: &ModelTimeline,
    request: v1::GetPageRequest,
) -> Result<v1::GetPageResponse, tonic::Status> {
    let address = fixture.cluster.get_node(FIRST_SERVER).address.to_string();
    let channel = fixture
        .client
        .get_transport()
        .create_lazy_channel(&address, Identity::PageServer(FIRST_SERVER_ID));
    let request = v1::GetPageRequest {
        timeline: timeline.spec.id.to_string(),
        min_lsn: timeline.get_commit_lsn().0,
        ..request
    };
    let response = PagesClient::new(channel.unwrap()).get_page(request).await?;
    Ok(response.into_inner())
}

#[tokio::test]
async fn broker_outage_moves_no_shard_and_does_not_prevent_a_takeover() {
    let mut fixture = Fixture::start(|settings| settings.page_server_count = 3).await;
    fixture.append_updates().await;
    fixture.wait_until_trimmed().await;
    let version = fixture.fetch_catalog().await.get_version();
    fixture
        .cluster
        .get_node_mut(NodeName::Broker(1))
        .kill_process()
        .unwrap();
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    assert_eq!(fixture.fetch_catalog().await.get_version(), version);

    fixture.get_first_server().kill_process().unwrap();
    fixture.append_updates().await;
    fixture.verify_pages().await;
    wait_for_shard_counts(&fixture, &[0, 24, 24]).await;
}

#[tokio::test]
async fn terminated_server_hands_its_shards_over_and_gets_its_share_back() {
    let mut fixture = Fixture::start(|settings| {
        settings.page_server_count = 3;
        settings.page_server_arguments = vec!["--checkpoint-interval=24h".to_owned()];
    })
    .await;
    fixture.append_updates().await;
    fixture.cluster.stop_node(FIRST_SERVER).await.unwrap();
    assert_eq!(
        fixture
            .fetch_catalog()
            .await
            .iter_owned_shards(FIRST_SERVER_ID)
            .count(),
        0
    );
    fixture.append_updates().await;
    fixture.verify_pages().await;

    fixture.cluster.start_node(FIRST_SERVER).await.unwrap();
    wait_for_shard_counts(&fixture, &[16, 16, 16]).await;
    fixture.append_updates().await;
    fixture.verify_pages().await;
}

#[tokio::test]
async fn paused_owner_with_a_stale_catalog_neither_checkpoints_nor_trims_nor_serves_a_wrong_page() {
    let mut fixture = start_owner_and_successor("paused").await;

    // The owner is paused with a checkpoint in progress, and never learns of the move.
    let restrict_rule = |caller: &str, rule| FaultRule {
        callers: vec![caller.to_owned()],
        ..rule
    };
    let write_fault = fixture.store.add_fault(restrict_rule(
        "paused",
        create_checkpoint_fault(StoreFault::Refusal),
    ));
    let catalog_rule = FaultRule {
        key_prefix: CATALOG_PREFIX.to_owned(),
        ..FaultRule::new(StoreFault::Refusal)
    };
    fixture
        .store
        .add_fault(restrict_rule("paused", catalog_rule));
    fixture.append_updates().await;
    fixture.verify_pages().await;
    wait_until("a checkpoint is in progress", async || {
        fixture.fetch_metric("store_errors_total").await > 0.0
    })
    .await;
    fixture.get_first_server().pause_process().unwrap();
    wait_for_shard_counts(&fixture, &[0, 32]).await;
    fixture.verify_pages().await;
    fixture.wait_until_trimmed().await;

    // From here on only the old owner's writes reach the store.
    let durable_lsns = Vec::from_iter(
        fixture
            .timelines
            .iter()
            .map(|timeline| timeline.get_commit_lsn()),
    );
    fixture.store.add_fault(restrict_rule(
        "cluster",
        create_checkpoint_fault(StoreFault::Refusal),
    ));
    fixture.store.remove_fault(write_fault);
    fixture.append_updates().await;
    fixture.store.take_records();
    fixture.get_first_server().resume_process().unwrap();

    wait_until("the old owner has released its timelines", async || {
        for timeline in &fixture.timelines {
            if let Ok(data) = read_first_server(&fixture, timeline, 0, 100).await {
                assert!(data == timeline.pages[0]);
            }
        }
        fixture.fetch_metric("timelines").await == 0.0
    })
    .await;

    let mut manifest_requests = fixture.store.take_records();
    manifest_requests
        .retain(|record| record.caller == "paused" && record.key.contains("/manifests/"));
    assert!(
        manifest_requests
            .iter()
            .all(|record| record.outcome != RequestOutcome::Created)
    );
    for (timeline, durable_lsn) in fixture.timelines.iter().zip(durable_lsns) {
        for progress in fixture.fetch_progress(timeline).await {
            assert!(progress.page_durable_lsn == durable_lsn && progress.start_lsn <= durable_lsn);
        }
    }
    fixture.store.clear_faults();
    wait_for_shard_counts(&fixture, &[16, 16]).await;
    fixture.verify_pages().await;
    fixture.wait_until_trimmed().await;
}

/// Cuts the first of two page servers off from the nodes that `is_cut_off` selects.
async fn verify_takeover_and_return(is_cut_off: fn(NodeName) -> bool) {
    let (mut cluster, store) = create_cluster(|settings| settings.page_server_count = 2).await;
    let mut network = Network::start(&cluster.get_directory().join("network")).unwrap();
    let (mut endpoints, mut isolated) = (Vec::new(), Vec::new());
    for node in cluster.iter_nodes_mut() {
        let endpoint = network.add_endpoint(&[node.address]).unwrap();
        node.environment.extend(network.get_environment(endpoint));
        endpoints.extend(is_cut_off(node.name).then_some(endpoint));
        isolated.extend((node.name == FIRST_SERVER).then_some(endpoint));
    }
    let mut fixture = Fixture::start_cluster(cluster, store).await;
    let version = fixture.fetch_catalog().await.get_version();
    let cut = LinkConditions {
        is_cut: true,
        ..LinkConditions::default()
    };
    network.set_conditions(&isolated, &endpoints, cut).unwrap();
    network.set_conditions(&endpoints, &isolated, cut).unwrap();
    fixture.append_updates().await;
    wait_for_shard_counts(&fixture, &[0, 32]).await;
    fixture.verify_pages().await;
    let mut updates = fixture.client.get_catalog_client().subscribe();
    let reversal =
        updates.wait_for(|catalog| catalog.iter_owned_shards(FIRST_SERVER_ID).count() > 0);
    assert!(
        tokio::time::timeout(OBSERVATION_PERIOD, reversal)
            .await
            .is_err()
    );
    // One commit takes the shards over, and a later one may evict the server as a follower.
    let commit_count = fixture.fetch_catalog().await.get_version().0 - version.0;
    assert!(commit_count <= 2, "{commit_count} catalog commits");

    network.heal_links();
    wait_for_shard_counts(&fixture, &[16, 16]).await;
    fixture.append_updates().await;
    fixture.verify_pages().await;
}

#[tokio::test]
async fn isolated_server_that_reaches_the_store_takes_no_shard() {
    verify_takeover_and_return(|_| true).await;
}

#[tokio::test]
async fn server_that_answers_probes_and_reaches_no_log_node_hands_over_its_shards() {
    verify_takeover_and_return(|name| matches!(name, NodeName::LogNode(_))).await;
}

#[tokio::test]
async fn drained_owner_changes_sources_while_its_successor_cannot_claim() {
    let mut fixture = start_owner_and_successor("terminated").await;
    let fault = fixture.store.add_fault(FaultRule {
        callers: vec!["cluster".to_owned()],
        ..create_checkpoint_fault(StoreFault::Refusal)
    });
    let drain = Change::SetNodeState {
        node: FIRST_SERVER_ID,
        state: NodeState::Draining,
    };
    fixture
        .client
        .get_catalog_client()
        .commit_unconditionally(vec![drain])
        .await
        .unwrap();
    wait_for_shard_counts(&fixture, &[32]).await;
    // The log nodes poll the catalog about once a second.
    tokio::time::sleep(Duration::from_secs(2)).await;
    for name in (1..=3).map(NodeId).map(NodeName::LogNode) {
        let node = fixture.cluster.get_node_mut(name);
        if node
            .fetch_metric("walbroker_log_node_streams")
            .await
            .unwrap()
            > 0.0
        {
            node.kill_process().unwrap();
            break;
        }
    }
    wait_until("the former owner has replaced a source", async || {
        fixture.fetch_metric("source_changes_total").await > 0.0
    })
    .await;
    fixture.append_updates().await;
    for timeline in &fixture.timelines {
        assert!(read_first_server(&fixture, timeline, 0, 0).await.unwrap() == timeline.pages[0]);
    }
    fixture.store.remove_fault(fault);
    fixture.verify_pages().await;
}

#[tokio::test]
async fn reads_continue_after_the_owner_exits_while_its_successor_cannot_claim() {
    let mut fixture = start_owner_and_successor("terminated").await;
    let fault = fixture.store.add_fault(FaultRule {
        callers: vec!["cluster".to_owned()],
        ..create_checkpoint_fault(StoreFault::Refusal)
    });
    fixture.cluster.stop_node(FIRST_SERVER).await.unwrap();
    let source = fixture.cluster.get_node_mut(NodeName::LogNode(NodeId(1)));
    source.kill_process().unwrap();
    fixture.append_updates().await;
    fixture.verify_pages().await;
    fixture.store.remove_fault(fault);
    wait_for_shard_counts(&fixture, &[0, 32]).await;
    fixture.verify_pages().await;
}

#[tokio::test]
async fn server_that_cannot_write_to_the_store_loses_its_shards_and_trimming_continues() {
    verify_store_failure(FaultRule::new(StoreFault::Refusal)).await;
}

#[tokio::test]
async fn server_that_is_denied_only_checkpoints_loses_its_shards() {
    verify_store_failure(create_checkpoint_fault(StoreFault::Refusal)).await;
}

async fn verify_store_failure(rule: FaultRule) {
    let mut fixture = start_owner_and_successor("unwritable").await;
    let fault = fixture.store.add_fault(FaultRule {
        callers: vec!["unwritable".to_owned()],
        ..rule
    });
    fixture.append_updates().await;
    wait_for_shard_counts(&fixture, &[0, 32]).await;
    fixture.wait_until_trimmed().await;
    fixture.verify_pages().await;

    fixture.store.remove_fault(fault);
    wait_for_shard_counts(&fixture, &[16, 16]).await;
    fixture.append_updates().await;
    fixture.verify_pages().await;
    fixture.wait_until_trimmed().await;
}
