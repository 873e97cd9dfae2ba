//! The deletion of objects that no timeline or node needs.

use std::time::Duration;

use tokio::time::sleep;
use walbroker_catalog::NodeState;
use walbroker_core::partial_segments::PartialStore;
use walbroker_core::{Lsn, NodeId, SegmentIndex};
use walbroker_harness::store_service::{FaultRule, StoreFault};
use walbroker_remote_store::keys::{
    SEGMENTS_PREFIX, format_segment_prefix, format_tail_prefix, parse_segment_key,
};
use walbroker_remote_store::{CatalogClient, CatalogScope, RemoteStore, StoreError, StoreSettings};

use crate::fixture::{
    Fixture, PAGE_SERVERS, build_registration, build_requests, create_cluster, generate_bytes,
    wait_until,
};

async fn upload_segments(store: &RemoteStore, timelines: std::ops::Range<u128>) {
    for timeline in timelines {
        store
            .upload_segment(timeline.into(), SegmentIndex(0), generate_bytes(1, 1024))
            .await
            .unwrap();
    }
}

async fn list_timelines(store: &RemoteStore) -> Vec<u128> {
    let objects = store.list_objects(SEGMENTS_PREFIX).await.unwrap();
    objects
        .iter()
        .filter_map(|object| Some(parse_segment_key(&object.key)?.0.into()))
        .collect()
}

#[tokio::test]
async fn full_sweep_deletes_late_uploads_and_nothing_else() {
    let fixture = Fixture::new();
    for (store_index, store) in fixture.open_all_stores().into_iter().enumerate() {
        let client = create_cluster(&store).await;
        client
            .create_timelines(&build_requests(0..3))
            .await
            .unwrap();
        client.delete_timelines(&[1.into()]).await.unwrap();
        client.register_node(build_registration(11)).await.unwrap();
        client
            .set_node_states(&[NodeId(11)], NodeState::Removed)
            .await
            .unwrap();
        client
            .set_node_states(&[NodeId(1)], NodeState::Draining)
            .await
            .unwrap();
        // Timeline 3 and node 111 stand for entries that are newer than the collector's catalog.
        upload_segments(&store, 0..4).await;
        // No release writes a tail object any more, so only the directory gets some.
        let tail_paths = [1, 11, 111].map(|node| {
            let prefix = format_tail_prefix(NodeId(node));
            fixture
                .directory
                .path()
                .join(format!("store/{prefix}1-1-1.v1"))
        });
        let is_directory = store_index == 0;
        for path in tail_paths.iter().filter(|_| is_directory) {
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, "data").unwrap();
        }
        let partials = store.get_partials(1.into(), 1024.try_into().unwrap());
        partials
            .store_range(Lsn(1024), generate_bytes(1, 10))
            .await
            .unwrap();
        let prefix = format_segment_prefix(1.into());
        let object_count = store.list_objects(&prefix).await.unwrap().len();
        assert_eq!(
            client.collect_garbage().await.unwrap(),
            object_count + usize::from(is_directory)
        );
        assert_eq!(store.list_objects(&prefix).await.unwrap(), []);
        assert_eq!(list_timelines(&store).await, [0, 2, 3]);
        assert_eq!(tail_paths.map(|path| path.exists()), [true, false, true]);
    }
}

#[tokio::test]
async fn restarted_collector_sweeps_a_deleted_timeline_but_not_one_that_left_its_scope() {
    let fixture = Fixture::new();
    let store = fixture.open_store("test");
    let client = create_cluster(&store).await;
    client
        .create_timelines(&build_requests(0..4))
        .await
        .unwrap();
    upload_segments(&store, 0..4).await;
    let open_node = || {
        CatalogClient::open(
            store.clone(),
            CatalogScope::Node(PAGE_SERVERS[0]),
            Some(fixture.directory.path().join("cache")),
        )
    };
    let node = open_node().await.unwrap();
    let catalog = node.get_catalog();
    assert_eq!(catalog.get_timeline_count(), 2);
    let deleted = catalog.iter_timelines().last().unwrap().id;
    client.delete_timelines(&[deleted]).await.unwrap();
    let assignments: Vec<_> = catalog
        .iter_shards()
        .map(|shard| (shard.id, PAGE_SERVERS[1]))
        .collect();
    node.assign_shards(&assignments).await.unwrap();
    drop(node);
    let rule = FaultRule {
        key_prefix: SEGMENTS_PREFIX.to_owned(),
        ..FaultRule::new(StoreFault::Refusal)
    };
    fixture.service.add_fault(rule);
    tokio::spawn(open_node().await.unwrap().run_garbage_collector());
    let mut refusal_count = 0;
    wait_until("a sweep has failed with all its retries", async || {
        refusal_count += fixture
            .service
            .take_records()
            .iter()
            .filter(|record| record.fault.is_some())
            .count();
        refusal_count >= 3
    })
    .await;
    fixture.service.clear_faults();
    wait_until("the segment is deleted", async || {
        !list_timelines(&store).await.contains(&deleted.into())
    })
    .await;
    assert_eq!(list_timelines(&store).await.len(), 3);
}

/// Starts a collector for `timeline_count` timelines.
async fn start_collector(
    fixture: &Fixture,
    store: &RemoteStore,
    timeline_count: u128,
) -> CatalogClient {
    let requests = build_requests(0..timeline_count);
    let client = create_cluster(store).await;
    client.create_timelines(&requests).await.unwrap();
    let cache_directory = Some(fixture.directory.path().join("cache"));
    let collector = CatalogClient::open(store.clone(), CatalogScope::All, cache_directory)
        .await
        .unwrap();
    tokio::spawn(collector.run_garbage_collector());
    collector
}

#[tokio::test(start_paused = true)]
async fn failed_upload_that_lands_minutes_after_the_deletion_is_swept() {
    let fixture = Fixture::new();
    let directory = fixture.directory.path().join("store");
    let store = RemoteStore::open(&StoreSettings::from_directory(&directory)).unwrap();
    let collector = start_collector(&fixture, &store, 1).await;
    // A file in place of the directory fails the PUT.
    std::fs::write(directory.join("segments"), "").unwrap();
    let upload = store.upload_segment(0.into(), SegmentIndex(0), generate_bytes(1, 1024));
    upload.await.unwrap_err();
    std::fs::remove_file(directory.join("segments")).unwrap();
    collector.delete_timelines(&[0.into()]).await.unwrap();
    sleep(Duration::from_secs(600)).await;
    // Another handle stores the object, so that the collector knows only of the failure.
    let other_handle = RemoteStore::open(&StoreSettings::from_directory(&directory)).unwrap();
    upload_segments(&other_handle, 0..1).await;
    sleep(Duration::from_secs(32)).await;
    assert_eq!(list_timelines(&store).await, [0; 0]);
}

#[tokio::test]
async fn failing_sweep_blocks_no_other_timeline() {
    let fixture = Fixture::new();
    let store = fixture.open_store("test");
    let collector = start_collector(&fixture, &store, 120).await;
    upload_segments(&store, 0..120).await;
    fixture.service.add_fault(FaultRule {
        key_prefix: format_segment_prefix(0.into()),
        ..FaultRule::new(StoreFault::Refusal)
    });
    let timelines: Vec<_> = (0..120).map(u128::into).collect();
    collector.delete_timelines(&timelines).await.unwrap();
    wait_until("only the failing timeline remains", async || {
        list_timelines(&store).await == [0]
    })
    .await;
}

#[tokio::test]
async fn node_with_the_store_of_another_cluster_neither_deletes_nor_reads_its_log() {
    let fixture = Fixture::new();
    let (node, data) = (NodeId(1), generate_bytes(1, 10));
    let open_node = |store| {
        let cache_directory = fixture.directory.path().join("cache");
        CatalogClient::open(store, CatalogScope::Node(node), Some(cache_directory))
    };
    let own_settings = StoreSettings::from_directory(fixture.directory.path().join("own"));
    let own_store = RemoteStore::open(&own_settings).unwrap();
    create_cluster(&own_store).await;
    open_node(own_store).await.unwrap();

    let other_store = fixture.open_store("other");
    create_cluster(&other_store).await;
    upload_segments(&other_store, 0..1).await;
    let range = Lsn(1024)..Lsn(1034);
    let other_partials = other_store.get_partials(0.into(), 1024.try_into().unwrap());
    other_partials
        .store_range(range.start, data.clone())
        .await
        .unwrap();

    // The store does not answer the check at startup, so the node starts from its cache.
    fixture
        .service
        .add_fault(FaultRule::new(StoreFault::Refusal));
    let store = fixture.open_store("node");
    let _client = open_node(store.clone()).await.unwrap();
    fixture.service.clear_faults();
    let segment_size = 1024.try_into().unwrap();
    let partials = store.get_partials(0.into(), segment_size);
    for result in [
        store
            .read_segment_range(0.into(), segment_size, Lsn(0)..Lsn(1))
            .await
            .map(drop),
        partials.read_range(range.clone()).await.map(drop),
        partials.delete_partials(vec![range.clone()]).await,
    ] {
        assert!(
            matches!(result, Err(StoreError::WrongStore { .. })),
            "{result:?}"
        );
    }
    assert_eq!(other_partials.read_range(range).await.unwrap(), data);
}

#[tokio::test(start_paused = true)]
async fn failed_partial_segment_that_lands_minutes_after_the_deletion_is_swept() {
    let fixture = Fixture::new();
    let directory = fixture.directory.path().join("store");
    let [store, other_handle] =
        [(); 2].map(|()| RemoteStore::open(&StoreSettings::from_directory(&directory)).unwrap());
    let collector = start_collector(&fixture, &store, 1).await;
    let [partials, other_partials] =
        [&store, &other_handle].map(|store| store.get_partials(0.into(), 1024.try_into().unwrap()));
    let (range, data) = (Lsn(0)..Lsn(10), generate_bytes(1, 10));
    // A file in place of the directory fails the PUT.
    std::fs::write(directory.join("segments"), "").unwrap();
    partials
        .create_partial(range.clone(), data.clone())
        .await
        .unwrap_err();
    std::fs::remove_file(directory.join("segments")).unwrap();
    collector.delete_timelines(&[0.into()]).await.unwrap();
    sleep(Duration::from_secs(600)).await;
    assert!(other_partials.create_partial(range, data).await.unwrap());
    sleep(Duration::from_secs(32)).await;
    assert_eq!(partials.list_partials().await.unwrap(), []);
}
