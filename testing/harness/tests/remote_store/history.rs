//! The archive of tombstones, and the recovery of a chain that was restored from a backup.

use std::time::{Duration, Instant};

use walbroker_catalog::chain::{LinkMessage, LinkPeer, StoredBatch};
use walbroker_catalog::{CatalogError, Change, DeletedEnd, MAX_TOMBSTONE_COUNT};
use walbroker_core::{CatalogVersion, NodeId, SegmentIndex, TimelineId};
use walbroker_harness::faults::disk::snapshot_directory;
use walbroker_harness::polling::wait_with_timeout;
use walbroker_harness::store_service::{FaultRule, RequestMethod, StoreFault};
use walbroker_remote_store::keys::{format_batch_key, format_segment_key};
use walbroker_remote_store::{
    CatalogClient, CatalogScope, RemoteStore, StoreError, StoreSettings, decode_batch,
    encode_batch, read_cached_catalog,
};

use crate::fixture::{Fixture, adopt_backup, build_requests, create_cluster, open_client};

/// Creates and deletes `ids` in one commit each.
async fn churn_timelines(administrator: &CatalogClient, ids: std::ops::Range<u128>) {
    administrator
        .create_timelines(&build_requests(ids.clone()))
        .await
        .unwrap();
    let timelines = Vec::from_iter(ids.map(TimelineId::from));
    administrator.delete_timelines(&timelines).await.unwrap();
}

/// Reports the end of each deleted replica, as running log nodes do.
async fn settle_deletions(administrator: &CatalogClient) {
    let catalog = administrator.get_catalog();
    let build_end = |timeline| DeletedEnd {
        timeline,
        ..DeletedEnd::default()
    };
    let reports = catalog.iter_nodes().map(|node| Change::ReportDeletedEnds {
        node: node.id,
        ends: catalog.iter_awaited_ends(node.id).map(build_end).collect(),
    });
    administrator
        .commit_unconditionally(reports.collect())
        .await
        .unwrap();
}

async fn expect_deleted(client: &CatalogClient, id: u128) {
    let result = client.create_timelines(&build_requests(id..id + 1)).await;
    assert!(
        matches!(
            result,
            Err(StoreError::Catalog(CatalogError::DeletedTimeline(_)))
        ),
        "{id}: {result:?}"
    );
}

#[tokio::test]
async fn committer_with_an_intact_copy_of_the_archive_reads_no_block_from_the_store() {
    let fixture = Fixture::new();
    let count = MAX_TOMBSTONE_COUNT as u128 + 10;
    let administrator = create_cluster(&fixture.open_store("test")).await;
    churn_timelines(&administrator, 1..count + 1).await;
    let directory = fixture.directory.path().join("cache");
    let store = fixture.open_store("node");
    let node = CatalogClient::open(store, CatalogScope::All, Some(directory.clone()));
    let (node, path) = (node.await.unwrap(), directory.join("tombstones"));
    tokio::spawn(node.clone().maintain_archive_copy(directory));
    crate::fixture::wait_until("the copy exists", async || path.exists()).await;
    for (is_damaged, new_id) in [(false, count + 1), (true, count + 2)] {
        if is_damaged {
            let mut content = std::fs::read(&path).unwrap();
            let offset = content.len() - 20;
            content[offset] ^= 1;
            std::fs::write(&path, content).unwrap();
        }
        fixture.service.take_records();
        for id in [1, 1024, 1025, count] {
            expect_deleted(&node, id).await;
        }
        let requests = build_requests(new_id..new_id + 1);
        node.create_timelines(&requests).await.unwrap();
        let mut records = fixture.service.take_records().into_iter();
        assert_eq!(
            records.any(|record| record.key.contains("tombstones")),
            is_damaged
        );
    }
}

#[tokio::test]
async fn archived_tombstones_leave_the_catalog_and_still_apply() {
    let fixture = Fixture::new();
    let store = fixture.open_store("test");
    let administrator = create_cluster(&store).await;
    administrator
        .create_timelines(&build_requests(0..2))
        .await
        .unwrap();
    let cache_directory = Some(fixture.directory.path().join("cache"));
    let open_node = || {
        CatalogClient::open(
            fixture.open_store("node"),
            CatalogScope::All,
            cache_directory.clone(),
        )
    };
    let outdated = open_node().await.unwrap().get_catalog();
    administrator.delete_timelines(&[0.into()]).await.unwrap();
    let count = MAX_TOMBSTONE_COUNT as u128;
    for round in 1..=3 {
        churn_timelines(&administrator, 2 * round * count..(2 * round + 1) * count).await;
    }
    assert_eq!(fixture.service.list_objects("catalog/tombstones/").len(), 2);
    settle_deletions(&administrator).await;

    // The second start reads what the first has cached while it caught up.
    for _ in 0..2 {
        let catalog = open_node().await.unwrap().refresh_catalog().await.unwrap();
        assert!(catalog.iter_timelines().map(|spec| spec.id).eq([1.into()]));
        assert!(encode_batch(&catalog.to_snapshot()).len() < 10_000);
    }
    store.recover_catalog(&outdated).await.unwrap();
    let client = open_client(&store, CatalogScope::All).await;
    for id in [
        0,
        2 * count,
        2 * count + 1023,
        2 * count + 1024,
        5 * count - 1,
        7 * count - 1,
    ] {
        expect_deleted(&client, id).await;
    }
    client.delete_timelines(&[0.into()]).await.unwrap();
    client
        .create_timelines(&build_requests(3 * count..3 * count + 1))
        .await
        .unwrap();
    // An upload that lands late is collected, but not one of a timeline that never existed.
    for id in [0, 2] {
        let upload = store.upload_segment(id.into(), SegmentIndex(0), vec![0; 16 << 10].into());
        upload.await.unwrap();
    }
    assert_eq!(client.collect_garbage().await.unwrap(), 1);
}

#[tokio::test]
async fn recovery_joins_a_batch_that_was_committed_beyond_the_restored_end() {
    let fixture = Fixture::new();
    let directory = fixture.directory.path().join("restored");
    let store = RemoteStore::open(&StoreSettings::from_directory(&directory)).unwrap();
    let administrator = create_cluster(&store).await;
    let backup_version = administrator.get_catalog().get_version().0;
    churn_timelines(&administrator, 0..1).await;
    administrator.advance_generation(NodeId(1)).await.unwrap();
    administrator
        .create_timelines(&build_requests(1..2))
        .await
        .unwrap();
    let known = administrator.get_catalog();
    for version in backup_version + 1..known.get_version().0 {
        std::fs::remove_file(directory.join(format!("catalog/batches/{version:020}"))).unwrap();
    }
    store.recover_catalog(&known).await.unwrap();
    let recovered = open_client(&store, CatalogScope::All).await.get_catalog();
    assert!(recovered.get_version() > known.get_version());
    assert!(recovered.compute_batch(&known).is_empty());
}

#[tokio::test]
async fn recovery_does_not_revive_a_timeline_whose_tombstone_was_archived_after_the_backup() {
    let fixture = Fixture::new();
    let [lost, backup, cache] =
        ["lost", "backup", "cache"].map(|name| fixture.directory.path().join(name));
    let open_store = |path| RemoteStore::open(&StoreSettings::from_directory(path)).unwrap();
    let administrator = create_cluster(&open_store(&lost)).await;
    let specs = administrator
        .create_timelines(&build_requests(0..2))
        .await
        .unwrap();
    let member = specs[0].first_uploader;
    let node = CatalogClient::open_for_log_node(open_store(&lost), member, cache.clone());
    let node = node.await.unwrap();
    snapshot_directory(&lost, &backup).unwrap();
    adopt_backup(&backup).await;
    let outdated = node.get_catalog();
    administrator.delete_timelines(&[0.into()]).await.unwrap();
    churn_timelines(&administrator, 2..2 + MAX_TOMBSTONE_COUNT as u128).await;
    assert!(
        !node
            .refresh_for_registration()
            .await
            .unwrap()
            .is_deleted(0.into())
    );

    let known = read_cached_catalog(cache, CatalogScope::All).await.unwrap();
    for catalog in [&known, &outdated] {
        let recovered = open_store(&backup).recover_catalog(catalog).await.unwrap();
        assert!(recovered.iter_timelines().eq(specs[1..].to_vec()));
    }
}

#[tokio::test]
async fn recovery_joins_a_batch_beyond_the_version_of_every_node() {
    let fixture = Fixture::new();
    let directory = fixture.directory.path().join("restored");
    let store = RemoteStore::open(&StoreSettings::from_directory(&directory)).unwrap();
    let administrator = create_cluster(&store).await;
    let known = administrator.get_catalog();
    for id in 0..3 {
        churn_timelines(&administrator, id..id + 1).await;
    }
    let stray_version = administrator.get_catalog().get_version();
    for version in known.get_version().0 + 1..stray_version.0 {
        std::fs::remove_file(directory.join(format!("catalog/batches/{version:020}"))).unwrap();
    }
    let store = RemoteStore::open(&StoreSettings::from_directory(&directory)).unwrap();
    assert!(store.recover_catalog(&known).await.unwrap().get_version() >= stray_version);
    churn_timelines(&open_client(&store, CatalogScope::All).await, 3..4).await;
}

#[tokio::test]
async fn disk_that_is_newer_than_an_archived_deletion_keeps_it_in_a_recovery() {
    let fixture = Fixture::new();
    let [lost, backup, cache] =
        ["lost", "backup", "cache"].map(|name| fixture.directory.path().join(name));
    let open_store = |path| RemoteStore::open(&StoreSettings::from_directory(path)).unwrap();
    let administrator = create_cluster(&open_store(&lost)).await;
    let specs = administrator
        .create_timelines(&build_requests(0..2))
        .await
        .unwrap();
    snapshot_directory(&lost, &backup).unwrap();
    adopt_backup(&backup).await;
    administrator.delete_timelines(&[0.into()]).await.unwrap();
    churn_timelines(&administrator, 2..2 + MAX_TOMBSTONE_COUNT as u128).await;
    let node = CatalogClient::open_for_log_node(open_store(&lost), NodeId(1), cache.clone())
        .await
        .unwrap();
    assert!(!node.get_catalog().is_deleted(0.into()));
    let has_copy = async || cache.join("tombstones").exists();
    tokio::select! {
        () = node.maintain_archive_copy(cache.clone()) => unreachable!(),
        () = wait_with_timeout(Duration::from_secs(90), "the archive is copied", has_copy) => {}
    }

    let known = read_cached_catalog(cache, CatalogScope::All).await.unwrap();
    let recovered = open_store(&backup).recover_catalog(&known).await.unwrap();
    assert!(recovered.iter_timelines().eq(specs[1..].to_vec()));
    expect_deleted(
        &open_client(&open_store(&backup), CatalogScope::All).await,
        2,
    )
    .await;
}

#[tokio::test]
async fn upload_replaces_the_checksums_of_a_deleted_segment() {
    let fixture = Fixture::new();
    let directory = fixture.directory.path().join("directory");
    let store = RemoteStore::open(&StoreSettings::from_directory(&directory)).unwrap();
    let (timeline, index) = (TimelineId::from(1), SegmentIndex(0));
    let upload_segment = |byte| store.upload_segment(timeline, index, vec![byte; 1024].into());
    let check_segment = || store.check_segment(timeline, 1024.try_into().unwrap(), index);
    upload_segment(1).await.unwrap();
    assert!(matches!(
        upload_segment(2).await,
        Err(StoreError::Mismatch { .. })
    ));
    check_segment().await.unwrap();
    std::fs::remove_file(directory.join(format_segment_key(timeline, index))).unwrap();
    upload_segment(2).await.unwrap();
    check_segment().await.unwrap();
}

/// The method of the figures in `docs/performance.md`.
#[tokio::test]
#[ignore = "a measurement that takes minutes"]
async fn measure_catalog_after_deletions() {
    const LIVE_COUNT: u128 = 200_000;
    let fixture = Fixture::new();
    let store = fixture.open_store("test");
    let administrator = create_cluster(&store).await;
    let build_random_requests = |count| {
        let mut requests = build_requests(0..count);
        requests
            .iter_mut()
            .for_each(|request| request.id = rand::random::<u128>().into());
        requests
    };
    administrator
        .create_timelines(&build_random_requests(LIVE_COUNT))
        .await
        .unwrap();
    for round in 0..=73 {
        if round > 0 {
            let requests = build_random_requests(50_000);
            administrator.create_timelines(&requests).await.unwrap();
            let timelines = Vec::from_iter(requests.iter().map(|request| request.id));
            administrator.delete_timelines(&timelines).await.unwrap();
        }
        if [0, 72, 73].contains(&round) {
            let start_time = Instant::now();
            let catalog = open_client(&store, CatalogScope::All).await.get_catalog();
            println!(
                "{} deletions: snapshot of {} bytes, {} tombstones in memory, loaded in {:?}",
                round * 50_000,
                encode_batch(&catalog.to_snapshot()).len(),
                catalog.iter_tombstones().len(),
                start_time.elapsed()
            );
        }
    }
}

#[tokio::test]
async fn relayed_batch_of_a_fork_is_refused() {
    let fixture = Fixture::new();
    let [original, copy] = ["original", "copy"].map(|name| fixture.directory.path().join(name));
    let open_store = |path| RemoteStore::open(&StoreSettings::from_directory(path)).unwrap();
    let node = create_cluster(&open_store(&original)).await;
    node.create_timelines(&build_requests(0..1)).await.unwrap();
    snapshot_directory(&original, &copy).unwrap();
    adopt_backup(&copy).await;
    let fork = open_client(&open_store(&copy), CatalogScope::All).await;
    for (client, id) in [(&node, 1), (&fork, 2)] {
        (client.create_timelines(&build_requests(id..id + 1)).await).unwrap();
    }
    // The fork's next batch would be valid on the original, but for the predecessor that it names.
    fork.delete_timelines(&[0.into()]).await.unwrap();
    let (follower, version) = (
        node.find_follower().unwrap(),
        fork.get_catalog().get_version(),
    );
    let position = follower.get_head().get_position();
    assert_eq!(position.version.next(), version);
    let encoded = std::fs::read(copy.join(format!("catalog/batches/{:020}", version.0))).unwrap();
    let message = LinkMessage::Batch(StoredBatch {
        batch: decode_batch("fork", &encoded).unwrap().into(),
        encoded: encoded.into(),
    });
    let peer = LinkPeer {
        is_node: true,
        node: Some(NodeId(1)),
        has_same_store_name: true,
    };
    let (sender, mut receiver) = tokio::sync::mpsc::channel(16);
    tokio::select! {
        Err(()) = follower.run_link(peer, futures::stream::iter([Ok(message)]), sender) => unreachable!(),
        () = async { while receiver.recv().await.is_some() {} } => {}
        () = tokio::time::sleep(Duration::from_secs(30)) => panic!("the link stays open"),
    }
    assert_eq!(follower.get_head().get_position(), position);
    node.delete_timelines(&[1.into()]).await.unwrap();
    assert!(node.get_catalog().get_timeline(0.into()).is_some());
}

#[tokio::test]
async fn known_issue_each_archival_rewrites_every_earlier_tombstone() {
    let fixture = Fixture::new();
    let administrator = create_cluster(&fixture.open_store("test")).await;
    let count = MAX_TOMBSTONE_COUNT as u128;
    for round in 1..=4 {
        churn_timelines(&administrator, round * count..(round + 1) * count).await;
        let archive = fixture.service.list_objects("catalog/tombstones/").pop();
        let id_count = archive.unwrap().byte_count as usize / size_of::<TimelineId>();
        assert_eq!(id_count / MAX_TOMBSTONE_COUNT, round as usize);
    }
}

#[tokio::test]
async fn known_issue_recovery_writes_a_batch_for_each_version_that_its_backup_lacks() {
    let fixture = Fixture::new();
    let [lost, backup] = ["lost", "backup"].map(|name| fixture.directory.path().join(name));
    let open_store = |path| RemoteStore::open(&StoreSettings::from_directory(path)).unwrap();
    let administrator = create_cluster(&open_store(&lost)).await;
    snapshot_directory(&lost, &backup).unwrap();
    adopt_backup(&backup).await;
    for id in 0..20 {
        churn_timelines(&administrator, id..id + 1).await;
    }
    let count_batches = || {
        std::fs::read_dir(backup.join("catalog/batches"))
            .unwrap()
            .count()
    };
    let previous_count = count_batches();
    let known = administrator.get_catalog();
    open_store(&backup).recover_catalog(&known).await.unwrap();
    assert!(count_batches() >= previous_count + 40);
}

/// Commits to the chain of `administrator` until it has `version`.
async fn extend_chain(administrator: &CatalogClient, version: u64) {
    while administrator.get_catalog().get_version().0 < version {
        administrator.advance_generation(NodeId(1)).await.unwrap();
    }
}

#[tokio::test]
async fn gap_below_any_number_of_late_batches_is_found() {
    let fixture = Fixture::new();
    let store = fixture.open_store("test");
    let administrator = create_cluster(&store).await;
    extend_chain(&administrator, 20).await;
    let position = administrator.get_catalog().get_position();
    fixture.service.add_fault(FaultRule {
        methods: vec![RequestMethod::List],
        ..FaultRule::new(StoreFault::Refusal)
    });
    store.check_chain_continuity(position).await.unwrap();
    fixture.service.clear_faults();
    let store = fixture.open_store("listing");
    store.check_chain_continuity(position).await.unwrap();
    for version in [18, 9, 2].map(CatalogVersion) {
        assert!(fixture.service.remove_object(&format_batch_key(version)));
        let result = store.check_chain_continuity(position).await;
        assert!(
            matches!(result, Err(StoreError::WrongStore { version: found, .. }) if found == version),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn gap_below_a_snapshot_is_accepted_with_or_without_its_hint() {
    let fixture = Fixture::new();
    let store = fixture.open_store("test");
    let administrator = create_cluster(&store).await;
    extend_chain(&administrator, 10).await;
    (store.write_snapshot(&administrator.get_catalog()).await).unwrap();
    extend_chain(&administrator, 20).await;
    let position = administrator.get_catalog().get_position();
    let [covered_key, later_key] = [10, 11].map(|it| format_batch_key(CatalogVersion(it)));
    for key in [&covered_key, "catalog/latest-snapshot"] {
        assert!(fixture.service.remove_object(key));
        store.check_chain_continuity(position).await.unwrap();
    }
    fixture.service.add_fault(FaultRule {
        key_prefix: "catalog/latest-snapshot".to_owned(),
        ..FaultRule::new(StoreFault::Refusal)
    });
    store.check_chain_continuity(position).await.unwrap();
    assert!(fixture.service.remove_object(&later_key));
    let result = store.check_chain_continuity(position).await;
    assert!(result.is_err_and(|error| error.is_wrong_store()));
}

#[tokio::test]
async fn no_snapshot_hides_a_gap_until_a_recovery_has_closed_it() {
    let fixture = Fixture::new();
    let store = fixture.open_store("test");
    let administrator = create_cluster(&store).await;
    extend_chain(&administrator, 20).await;
    assert!((fixture.service).remove_object(&format_batch_key(CatalogVersion(18))));
    extend_chain(&administrator, 260).await;
    let known = administrator.get_catalog();
    let result = store.check_chain_continuity(known.get_position()).await;
    assert!(result.is_err_and(|error| error.is_wrong_store()));
    let recovery_store = fixture.open_store("recovery");
    let recovered = recovery_store.recover_catalog(&known).await.unwrap();
    (store.check_chain_continuity(recovered.get_position()).await).unwrap();
}
