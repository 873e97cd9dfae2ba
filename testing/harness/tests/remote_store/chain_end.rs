//! What a process does when the store's chain seems to end early.

use std::time::Duration;

use walbroker_core::SegmentIndex;
use walbroker_harness::store_service::{FaultRule, RequestMethod, StoreFault};
use walbroker_remote_store::keys::{format_batch_key, format_segment_key};
use walbroker_remote_store::{CatalogScope, RemoteStore, StoreError, StoreSettings};

use crate::fixture::{Fixture, build_requests, create_cluster, generate_bytes, open_client};

#[tokio::test]
async fn listed_batch_that_every_get_denies_fails_a_lookup() {
    let fixture = Fixture::new();
    let author = create_cluster(&fixture.open_store("author")).await;
    let reader = open_client(&fixture.open_store("reader"), CatalogScope::All).await;
    fixture.service.add_fault(FaultRule {
        callers: vec!["reader".to_owned()],
        key_prefix: format_batch_key(author.get_catalog().get_version().next()),
        ..FaultRule::new(StoreFault::FalseAbsence)
    });
    author
        .create_timelines(&build_requests(0..1))
        .await
        .unwrap();
    let error = reader.look_up_timelines(&[0.into()]).await.unwrap_err();
    assert!(error.is_transient(), "{error}");
}

#[tokio::test]
async fn catalog_is_loaded_and_refreshed_while_listings_fail() {
    let fixture = Fixture::new();
    let author = create_cluster(&fixture.open_store("author")).await;
    fixture.service.add_fault(FaultRule {
        methods: vec![RequestMethod::List],
        ..FaultRule::new(StoreFault::Refusal)
    });
    let reader = open_client(&fixture.open_store("reader"), CatalogScope::All).await;
    author
        .create_timelines(&build_requests(0..1))
        .await
        .unwrap();
    assert_eq!(
        reader.refresh_catalog().await.unwrap().get_timeline_count(),
        1
    );
}

#[tokio::test]
async fn refresh_completes_although_a_batch_is_committed_during_each_listing() {
    let fixture = Fixture::new();
    let author = create_cluster(&fixture.open_store("author")).await;
    let reader = open_client(&fixture.open_store("reader"), CatalogScope::All).await;
    fixture.service.add_fault(FaultRule {
        callers: vec!["reader".to_owned()],
        methods: vec![RequestMethod::List],
        ..FaultRule::new(StoreFault::Latency(Duration::from_secs(1)))
    });
    let commits = async {
        for id in 0.. {
            let requests = build_requests(id..id + 1);
            author.create_timelines(&requests).await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let refresh = tokio::time::timeout(Duration::from_secs(60), reader.refresh_catalog());
    tokio::select! {
        () = commits => unreachable!("the commits never end"),
        result = refresh => result.expect("the refresh has timed out").unwrap(),
    };
}

#[tokio::test]
async fn store_that_lacks_the_last_applied_batch_is_neither_extended_nor_swept() {
    let directory = tempfile::tempdir().unwrap();
    let store = RemoteStore::open(&StoreSettings::from_directory(&directory)).unwrap();
    let client = create_cluster(&store).await;
    client
        .create_timelines(&build_requests(0..1))
        .await
        .unwrap();
    let upload = store.upload_segment(0.into(), SegmentIndex(0), generate_bytes(1, 1024));
    upload.await.unwrap();
    client.delete_timelines(&[0.into()]).await.unwrap();
    // The store is now the original of the copy in which the timeline was deleted.
    let version = client.get_catalog().get_version();
    std::fs::remove_file(directory.path().join(format_batch_key(version))).unwrap();

    let results = [
        client.collect_garbage().await.map(drop),
        client.delete_removed_tails().await.map(drop),
        client
            .create_timelines(&build_requests(1..2))
            .await
            .map(drop),
    ];
    for result in results {
        assert!(
            matches!(result, Err(StoreError::WrongStore { .. })),
            "{result:?}"
        );
    }
    let has_object = |key| directory.path().join::<String>(key).exists();
    assert!(has_object(format_segment_key(0.into(), SegmentIndex(0))));
    assert!(!has_object(format_batch_key(version.next())));
}
