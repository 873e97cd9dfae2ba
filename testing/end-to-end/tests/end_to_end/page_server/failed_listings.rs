//! Loads and claims while the store refuses or stalls listings.

use walbroker_catalog::ConsumerSpec;
use walbroker_harness::store_service::{FaultRule, RequestMethod, StoreFault};
use walbroker_page_core::CheckpointView;
use walbroker_remote_store::RemoteStore;
use walbroker_remote_store::checkpoints::{CheckpointError, ShardView};
use walbroker_remote_store::keys::CHECKPOINTS_PREFIX;

use super::fixture::Fixture;
use super::shard_moves::start_owner_and_successor;
use super::shard_writer::{claim_after, claim_shard, write_update};
use crate::support::wait_until;

fn create_listing_fault() -> FaultRule {
    FaultRule {
        methods: vec![RequestMethod::List],
        ..FaultRule::new(StoreFault::Refusal)
    }
}

#[tokio::test]
async fn page_server_loads_and_checkpoints_its_shards_while_listings_fail() {
    let mut fixture = Fixture::start(|_| ()).await;
    fixture.append_updates().await;
    fixture.wait_until_trimmed().await;
    fixture.store.add_fault(create_listing_fault());
    fixture.crash_first_server().await;
    fixture.append_updates().await;
    fixture.verify_pages().await;
    fixture.wait_until_trimmed().await;
}

#[tokio::test]
async fn claim_in_a_gap_of_the_chain_deletes_nothing_and_ends_when_listings_return() {
    let mut fixture = Fixture::start(|_| ()).await;
    fixture.cluster.stop_nodes().await.unwrap();
    let ConsumerSpec::Shard(shard) = fixture.timelines[0].spec.consumer else {
        unreachable!("the timeline belongs to a shard");
    };
    let store = RemoteStore::open(&fixture.cluster.get_store_settings()).unwrap();
    let (predecessor, mut keys) = (claim_shard(&fixture, shard).await, Vec::new());
    for _ in 0..20 {
        let view = write_update(&fixture, &predecessor).await;
        let number = view.get_manifest_number();
        keys.push(format!(
            "{CHECKPOINTS_PREFIX}{shard}/manifests/{number:020}"
        ));
    }
    for key in &keys[10..19] {
        assert!(fixture.store.remove_object(key));
    }

    let fault = fixture.store.add_fault(create_listing_fault());
    let empty = ShardView::new(shard);
    let last = predecessor.subscribe_to_commits().borrow().clone();
    let catalog = Default::default();
    let before_gap = store.load_usable_view(&empty, last.get_manifest_number() - 10, &catalog);
    let claim = claim_after(&fixture, before_gap.await.unwrap());
    let writer = claim.await.unwrap();
    let compaction = writer.compact_runs(false).await.unwrap().unwrap();
    let result = writer.delete_inputs(compaction).await;
    assert!(matches!(result, Err(CheckpointError::Store(_))));
    fixture.store.remove_fault(fault);
    wait_until("the claim ends", async || {
        let result = writer.delete_unused_objects().await;
        matches!(result.unwrap_err(), CheckpointError::Fenced)
    })
    .await;
    store.verify_runs(&last).await.unwrap();
}

#[tokio::test]
async fn follower_replaces_a_dead_owner_while_listings_hang() {
    let mut fixture = start_owner_and_successor("owner").await;
    fixture.store.add_fault(FaultRule {
        fault: StoreFault::Stall,
        ..create_listing_fault()
    });
    fixture.get_first_server().kill_process().unwrap();
    fixture.append_updates().await;
    fixture.wait_until_trimmed().await;
}
