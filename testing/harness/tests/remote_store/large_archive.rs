//! An archive of tombstones that exceeds what a process may hold in memory.

use std::collections::BTreeSet;

use walbroker_catalog::{Catalog, MAX_TOMBSTONE_COUNT};
use walbroker_core::{NodeId, TimelineId};
use walbroker_remote_store::{CatalogClient, CatalogScope, RemoteStore, read_cached_catalog};

use crate::fixture::{Fixture, create_cluster, open_client, wait_until};

const ARCHIVES_PREFIX: &str = "catalog/tombstones/";
/// The ids of the first archive take 6.4 MB, and its last block is incomplete.
const FIRST_ID_COUNT: u128 = 400_000;
const MAX_BODY_BYTES: u64 = 5 << 20;

fn list_first_ids() -> Vec<TimelineId> {
    Vec::from_iter((0..FIRST_ID_COUNT).map(|index| (1000 + 2 * index).into()))
}

/// They lie below, between and above those of [`list_first_ids`].
fn list_second_ids() -> Vec<TimelineId> {
    Vec::from_iter((0..MAX_TOMBSTONE_COUNT as u128).map(|index| (1 + 14 * index).into()))
}

/// A recovery adds the tombstones without a creation, and the commit after it attempts the archival.
async fn add_tombstones(store: &RemoteStore, timelines: Vec<TimelineId>) -> Catalog {
    let catalog = open_client(store, CatalogScope::All).await.get_catalog();
    let known = catalog.with_archived_tombstones(timelines);
    store.recover_catalog(&known).await.unwrap();
    commit_change(store).await
}

async fn commit_change(store: &RemoteStore) -> Catalog {
    let client = open_client(store, CatalogScope::All).await;
    client.advance_generation(NodeId(1)).await.unwrap();
    Catalog::clone(&client.get_catalog())
}

#[tokio::test]
async fn large_archive_is_merged_copied_and_verified_in_bounded_requests() {
    let fixture = Fixture::new();
    let expected = BTreeSet::from_iter([list_first_ids(), list_second_ids()].concat());
    for (index, store) in fixture.open_all_stores().into_iter().enumerate() {
        create_cluster(&store).await;
        add_tombstones(&store, list_first_ids()).await;
        let catalog = add_tombstones(&store, list_second_ids()).await;
        assert_eq!(catalog.get_next_archive_sequence(), 3);
        assert_eq!(catalog.iter_tombstones().len(), 0);
        store.check_archive(&catalog).await.unwrap();

        let candidates = Vec::from_iter((0..1_000_000).step_by(97).map(TimelineId::from));
        let loaded = store.load_tombstones(&catalog, candidates.clone()).await;
        let deleted = candidates.into_iter().filter(|id| expected.contains(id));
        assert!(loaded.unwrap().iter_tombstones().eq(deleted));

        let directory = fixture.directory.path().join(format!("cache-{index}"));
        let node = CatalogClient::open_for_log_node(store, NodeId(1), directory.clone());
        let node = node.await.unwrap();
        let has_copy = async || directory.join("tombstones").exists();
        tokio::select! {
            () = node.maintain_archive_copy(directory.clone()) => unreachable!(),
            () = wait_until("the archive is copied", has_copy) => {}
        }
        let known = read_cached_catalog(directory, CatalogScope::All).await;
        assert!((known.unwrap().iter_tombstones()).eq(expected.iter().copied()));
    }
    let objects = fixture.service.list_objects(ARCHIVES_PREFIX);
    assert!(objects.iter().all(|it| it.byte_count > MAX_BODY_BYTES));
    let records = fixture.service.take_records().into_iter();
    let body_sizes = (records.filter(|record| record.key.contains(ARCHIVES_PREFIX)))
        .map(|record| record.byte_count);
    assert_eq!(body_sizes.max(), Some(MAX_BODY_BYTES));
}

#[tokio::test]
async fn archival_that_fails_midway_stores_nothing_and_keeps_the_tombstones() {
    let fixture = Fixture::new();
    let directory = fixture.directory.path().join("store");
    let invert_last_bit_of_file = |key: &str| {
        let mut content = std::fs::read(directory.join(key))?;
        *content.last_mut().unwrap() ^= 1;
        std::fs::write(directory.join(key), content)
    };
    let invert_last_bit_of_object = |key: &str| fixture.service.corrupt_object(key);
    let faults: [&dyn Fn(&str) -> _; 2] = [&invert_last_bit_of_file, &invert_last_bit_of_object];
    for (store, invert_last_bit) in fixture.open_all_stores().into_iter().zip(faults) {
        create_cluster(&store).await;
        add_tombstones(&store, list_first_ids()).await;
        let objects = store.list_objects(ARCHIVES_PREFIX).await.unwrap();
        invert_last_bit(&objects[0].key).unwrap();
        // No lookup of these reads the damaged block.
        let second_ids = (0..MAX_TOMBSTONE_COUNT as u128).map(|index| (1 + 2 * index).into());
        let second_ids = Vec::from_iter(second_ids);
        let catalog = add_tombstones(&store, second_ids.clone()).await;
        assert!(catalog.iter_tombstones().eq(second_ids));
        assert!(store.check_archive(&catalog).await.is_err());
        assert_eq!(store.list_objects(ARCHIVES_PREFIX).await.unwrap(), objects);
        assert_eq!(fixture.service.get_upload_count(), 0);

        invert_last_bit(&objects[0].key).unwrap();
        let catalog = commit_change(&store).await;
        assert_eq!(catalog.iter_tombstones().len(), 0);
        store.check_archive(&catalog).await.unwrap();
    }
}
