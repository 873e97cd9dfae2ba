//! Snapshots and caches of catalogs that have several parts.

use std::path::Path;

use walbroker_catalog::{Catalog, MAX_PART_TIMELINE_COUNT};
use walbroker_remote_store::{
    CatalogClient, CatalogScope, RemoteStore, StoreSettings, read_cached_catalog,
};

use crate::fixture::{Fixture, build_requests, create_cluster};

const TIMELINE_COUNT: u128 = 2 * MAX_PART_TIMELINE_COUNT as u128 + 1000;

async fn create_large_cluster(store: &RemoteStore) -> CatalogClient {
    let client = create_cluster(store).await;
    let requests = build_requests(0..TIMELINE_COUNT);
    client.create_timelines(&requests).await.unwrap();
    client
}

/// Creates or deletes one timeline in each version, up to that of the next snapshot.
async fn commit_until_snapshot(client: &CatalogClient) {
    loop {
        let version = u128::from(client.get_catalog().get_version().0);
        if version % 2 == 0 {
            client
                .delete_timelines(&[(version * 50).into()])
                .await
                .unwrap();
        } else {
            let id = TIMELINE_COUNT + version;
            client
                .create_timelines(&build_requests(id..id + 1))
                .await
                .unwrap();
        }
        if (version + 1) % 256 == 0 {
            return;
        }
    }
}

fn assert_equal(actual: &Catalog, expected: &Catalog) {
    assert!(actual.to_snapshot() == expected.to_snapshot());
    for node in expected.iter_nodes().map(|spec| spec.id) {
        assert_eq!(
            actual.get_node_timeline_count(node),
            expected.get_node_timeline_count(node)
        );
    }
}

/// Returns the keys without their prefix and nonce.
fn list_parts(store_directory: &Path) -> Vec<(u64, String, u64)> {
    let entries = std::fs::read_dir(store_directory.join("catalog/snapshot-parts")).unwrap();
    let mut parts = Vec::from_iter(entries.map(Result::unwrap).map(|entry| {
        let name = entry.file_name().into_string().unwrap();
        (
            name[..20].parse().unwrap(),
            name,
            entry.metadata().unwrap().len(),
        )
    }));
    parts.sort();
    parts
}

#[tokio::test]
async fn snapshot_stores_only_the_changes_until_a_new_base_is_due() {
    let directory = tempfile::tempdir().unwrap();
    let store = RemoteStore::open(&StoreSettings::from_directory(&directory)).unwrap();
    let client = create_large_cluster(&store).await;
    let (mut base_versions, mut pack_count) = (Vec::new(), 0);
    while base_versions.len() < 3 {
        commit_until_snapshot(&client).await;
        let (expected, parts) = (client.get_catalog(), list_parts(directory.path()));
        let version = expected.get_version().0;
        match Vec::from_iter(parts.iter().filter(|part| part.0 == version))[..] {
            [(_, _, pack_bytes)] => {
                assert!(*pack_bytes < 64 << 10);
                pack_count += 1;
            }
            _ => base_versions.push(version),
        }
        assert_equal(
            &store.load_catalog(CatalogScope::All).await.unwrap(),
            &expected,
        );
    }
    assert!(pack_count >= 2);
    commit_until_snapshot(&client).await;
    assert_eq!(list_parts(directory.path())[0].0, base_versions[1]);
}

#[tokio::test]
async fn fleet_needs_no_part_and_one_timeline_needs_one() {
    let fixture = Fixture::new();
    let client = create_large_cluster(&fixture.open_store("test")).await;
    commit_until_snapshot(&client).await;
    let (expected, timeline) = (client.get_catalog(), (TIMELINE_COUNT - 1).into());
    for (scope, read_count) in [
        (CatalogScope::Fleet, 0),
        (CatalogScope::Timeline(timeline), 2),
    ] {
        let catalog = fixture
            .open_store("reader")
            .load_catalog(scope)
            .await
            .unwrap();
        let records = fixture.service.take_records().into_iter();
        let reads = records
            .filter(|record| record.caller == "reader" && record.key.contains("snapshot-parts"));
        assert_eq!(reads.count(), read_count);
        assert!(catalog.has_same_fleet(&expected));
        assert!(
            catalog
                .iter_timelines()
                .eq(expected.restrict_scope(scope).iter_timelines())
        );
    }
}

#[tokio::test]
async fn reader_skips_a_damaged_base_and_the_next_snapshot_replaces_a_missing_one() {
    let directory = tempfile::tempdir().unwrap();
    let store = RemoteStore::open(&StoreSettings::from_directory(&directory)).unwrap();
    let client = create_large_cluster(&store).await;
    commit_until_snapshot(&client).await;
    let name = &list_parts(directory.path())[1].1;
    let path = directory.path().join("catalog/snapshot-parts").join(name);
    std::fs::write(&path, "damaged").unwrap();
    assert_equal(
        &store.load_catalog(CatalogScope::All).await.unwrap(),
        &client.get_catalog(),
    );
    std::fs::remove_file(path).unwrap();
    assert_equal(
        &store.load_catalog(CatalogScope::All).await.unwrap(),
        &client.get_catalog(),
    );
    commit_until_snapshot(&client).await;
    let (version, name, _) = list_parts(directory.path()).pop().unwrap();
    assert!(version == 512 && name.ends_with("header"));
}

#[tokio::test]
async fn cache_is_appended_after_a_restart_and_rewritten_beside_later_versions() {
    let fixture = Fixture::new();
    let store = fixture.open_store("test");
    let author = create_large_cluster(&store).await;
    let directory = fixture.directory.path().join("cache");
    let path = directory.join("all.catalog");
    let open_client =
        || CatalogClient::open(store.clone(), CatalogScope::All, Some(directory.clone()));
    drop(open_client().await.unwrap());
    let snapshot = std::fs::read(&path).unwrap();

    let client = open_client().await.unwrap();
    let mut first_id = TIMELINE_COUNT;
    let mut is_first = true;
    while std::fs::read(&path).unwrap().starts_with(&snapshot) {
        assert!(
            first_id < 10 * TIMELINE_COUNT,
            "the cache is never rewritten"
        );
        author
            .create_timelines(&build_requests(first_id..first_id + 30_000))
            .await
            .unwrap();
        first_id += 30_000;
        let expected = client.refresh_catalog().await.unwrap();
        let cached = read_cached_catalog(directory.clone(), CatalogScope::All).await;
        assert_equal(&cached.unwrap(), &expected);
        assert!(
            !std::mem::take(&mut is_first) || std::fs::read(&path).unwrap().starts_with(&snapshot)
        );
    }

    // A file that ends after any part is no catalog with fewer timelines.
    let first_part_bytes = 8 + u64::from_le_bytes(*snapshot.first_chunk().unwrap()) as usize;
    std::fs::write(&path, &snapshot[..first_part_bytes]).unwrap();
    assert!(
        read_cached_catalog(directory, CatalogScope::All)
            .await
            .is_none()
    );
}
