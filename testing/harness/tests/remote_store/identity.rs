//! The identity and the adoption of stores on the local S3 service.

use std::time::Duration;

use futures::future::try_join_all;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{ObjectStoreExt, path::Path};
use walbroker_core::store_verification::MAX_IDENTITY_AGE;
use walbroker_core::{NodeId, SegmentIndex};
use walbroker_harness::store_service::{FaultRule, RequestMethod, StoreFault};
use walbroker_remote_store::{
    AdoptionSource, CatalogScope, RemoteStore, StoreError, StoreSettings,
};

use crate::fixture::{Fixture, TIMELINE, create_cluster, generate_bytes, open_client};

fn build_settings(fixture: &Fixture, prefix: &str) -> StoreSettings {
    let mut settings = fixture.service.get_store_settings(prefix);
    *settings.store.as_mut().unwrap() += &format!("/{prefix}");
    settings
}

fn open_prefix(fixture: &Fixture, prefix: &str) -> RemoteStore {
    RemoteStore::open(&build_settings(fixture, prefix)).unwrap()
}

fn connect_to_bucket(fixture: &Fixture) -> AmazonS3 {
    let settings = fixture.service.get_store_settings("operator");
    let credentials = settings.credentials.unwrap();
    AmazonS3Builder::new()
        .with_url(settings.store.unwrap())
        .with_endpoint(settings.store_endpoint.unwrap())
        .with_allow_http(true)
        .with_disable_bulk_delete(true)
        .with_access_key_id(credentials.access_key_id)
        .with_secret_access_key(credentials.secret_access_key)
        .build()
        .unwrap()
}

/// The service assigns no time or version, so the copy is exact but for its name, as by replication.
async fn copy_prefix(fixture: &Fixture, source: &str, destination: &str) {
    let (store, bucket) = (open_prefix(fixture, source), connect_to_bucket(fixture));
    for object in store.list_objects("").await.unwrap() {
        let data = store.read_object(&object.key).await.unwrap().unwrap();
        let path = Path::from(format!("{destination}/{}", object.key));
        bucket.put(&path, data.into()).await.unwrap();
    }
}

async fn create_copied_cluster() -> Fixture {
    let fixture = Fixture::new();
    let store = open_prefix(&fixture, "old");
    create_cluster(&store).await;
    let upload = store.upload_segment(TIMELINE, SegmentIndex(0), generate_bytes(1, 1024));
    upload.await.unwrap();
    store.write_counter(NodeId(1), 1, None).await.unwrap();
    copy_prefix(&fixture, "old", "new").await;
    fixture
}

async fn is_writable(fixture: &Fixture, prefix: &str) -> bool {
    match open_prefix(fixture, prefix).probe_write(NodeId(1)).await {
        Err(StoreError::WrongIdentity { .. }) => false,
        result => result.is_ok(),
    }
}

async fn adopt_copy(fixture: &Fixture) -> Result<bool, StoreError> {
    let (old, new) = (open_prefix(fixture, "old"), open_prefix(fixture, "new"));
    new.adopt_store(AdoptionSource::Copy(&old)).await
}

#[tokio::test]
async fn process_on_a_retired_store_confirms_no_catalog() {
    let fixture = create_copied_cluster().await;
    let store = open_prefix(&fixture, "old");
    store.check_identity().await.unwrap().unwrap();
    let client = open_client(&store, CatalogScope::All).await;
    client.look_up_timelines(&[77.into()]).await.unwrap();
    adopt_copy(&fixture).await.unwrap();
    for result in [
        client.look_up_timelines(&[77.into()]).await,
        client.refresh_catalog().await,
    ] {
        let error = result.unwrap_err();
        assert!(error.to_string().contains("is retired"), "{error}");
    }
}

#[tokio::test]
async fn another_spelling_is_the_same_store_and_another_prefix_is_not() {
    let fixture = create_copied_cluster().await;
    let mut settings = build_settings(&fixture, "old");
    *settings.store.as_mut().unwrap() += "/";
    settings.store_endpoint =
        (settings.store_endpoint).map(|url| url.replace("127.0.0.1", "127.1"));
    let (old, respelled) = (
        open_prefix(&fixture, "old"),
        RemoteStore::open(&settings).unwrap(),
    );
    assert_ne!(old.resolve_name().await, respelled.resolve_name().await);
    let error = (respelled.adopt_store(AdoptionSource::Copy(&old)).await).unwrap_err();
    assert!(error.to_string().contains("the same store"), "{error}");
    respelled.probe_write(NodeId(1)).await.unwrap();
    assert!(!is_writable(&fixture, "new").await);
}

#[tokio::test]
async fn adoption_refuses_a_copy_that_lacks_a_write_from_just_after_the_retirement() {
    let fixture = create_copied_cluster().await;
    let (old, new) = (open_prefix(&fixture, "old"), open_prefix(&fixture, "new"));
    let key = format!("segments/{TIMELINE}/{:020}", 7);
    let upload_late = async {
        assert!(!is_writable(&fixture, "old").await);
        let path = Path::from(format!("old/{key}"));
        let bucket = connect_to_bucket(&fixture);
        bucket.put(&path, vec![0; 10].into()).await.unwrap();
    };
    let adoption = new.adopt_store_after(AdoptionSource::Copy(&old), upload_late);
    let error = adoption.await.unwrap_err();
    assert!(error.to_string().contains(&key), "{error}");
    assert!(!is_writable(&fixture, "new").await);

    copy_prefix(&fixture, "old", "new").await;
    assert!(adopt_copy(&fixture).await.unwrap());
    assert!(is_writable(&fixture, "new").await);
}

/// `paused` stands for a node that checks its store neither during the adoption nor before its next upload.
#[tokio::test]
async fn upload_of_a_node_that_missed_the_retirement_does_not_count() {
    let fixture = create_copied_cluster().await;
    let paused = open_prefix(&fixture, "old");
    paused.check_identity().await.unwrap().unwrap();
    assert!(adopt_copy(&fixture).await.unwrap());
    let upload = async |store: &RemoteStore| {
        (store.upload_segment(TIMELINE, SegmentIndex(1), generate_bytes(2, 1024))).await
    };
    let error = upload(&open_prefix(&fixture, "old")).await.unwrap_err();
    assert!(error.to_string().contains("is retired"), "{error}");
    let successor = open_prefix(&fixture, "new");
    successor.check_identity().await.unwrap().unwrap();

    // `store adopt` compares the stores again after this time.
    tokio::time::pause();
    tokio::time::advance(MAX_IDENTITY_AGE + Duration::from_secs(1)).await;
    tokio::time::resume();
    upload(&paused).await.unwrap();
    let has_segment = |prefix| {
        let key = format!("{prefix}/segments/{TIMELINE}/{:020}", 1);
        !fixture.service.list_objects(&key).is_empty()
    };
    assert!(has_segment("old") && !has_segment("new"));
    let error = paused.confirm_identity().await.unwrap_err();
    assert!(error.to_string().contains("is retired"), "{error}");
    assert!(paused.get_suspension().take_check_request());
    upload(&successor).await.unwrap();
    successor.confirm_identity().await.unwrap();
    assert!(has_segment("new"));
}

#[tokio::test]
async fn adoption_refuses_each_kind_of_incomplete_or_foreign_copy() {
    let fixture = create_copied_cluster().await;
    let (old, bucket) = (open_prefix(&fixture, "old"), connect_to_bucket(&fixture));
    let segment = format!("segments/{TIMELINE}/{:020}", 0);
    let counter = old
        .read_object("probes/counters/1-1")
        .await
        .unwrap()
        .unwrap();
    for (key, content) in [
        (segment.as_str(), None),
        (segment.as_str(), Some(vec![0; 10])),
        ("probes/counters/1-1", Some(vec![0; counter.len()])),
    ] {
        let path = Path::from(format!("new/{key}"));
        match content {
            Some(content) => drop(bucket.put(&path, content.into()).await.unwrap()),
            None => bucket.delete(&path).await.unwrap(),
        }
        let error = adopt_copy(&fixture).await.unwrap_err();
        assert!(error.to_string().contains(key), "{error}");
        copy_prefix(&fixture, "old", "new").await;
    }
    let foreign = open_prefix(&fixture, "foreign");
    create_cluster(&foreign).await;
    let error = foreign
        .adopt_store(AdoptionSource::Backup(Some(&old)))
        .await;
    assert!(error.unwrap_err().to_string().contains("another cluster"));

    let new = open_prefix(&fixture, "new");
    new.adopt_store(AdoptionSource::Backup(None)).await.unwrap();
    let staging = crate::fixture::open_client(&new, walbroker_catalog::CatalogScope::All).await;
    staging.advance_generation(NodeId(1)).await.unwrap();
    let error = adopt_copy(&fixture).await.unwrap_err();
    assert!(error.to_string().contains("has batches"), "{error}");
    assert!(is_writable(&fixture, "old").await);
}

#[tokio::test]
async fn interrupted_adoption_leaves_at_most_one_writable_store_and_resumes() {
    let fixture = create_copied_cluster().await;
    let disk_store = open_prefix(&fixture, "old").check_identity().await.unwrap();
    // The writes in their order: the retirement, the marker and the record.
    let prefixes = ["old/catalog/identity/", "new/catalog/identity/marker"].map(str::to_owned);
    let records = (0..16).map(|digit| format!("new/catalog/identity/{digit:x}"));
    let steps = prefixes.map(|prefix| vec![prefix]).into_iter();
    for (index, prefixes) in steps.chain([records.collect()]).enumerate() {
        for key_prefix in prefixes {
            fixture.service.add_fault(FaultRule {
                key_prefix,
                methods: vec![RequestMethod::Put],
                ..FaultRule::new(StoreFault::Refusal)
            });
        }
        assert!(adopt_copy(&fixture).await.unwrap_err().is_transient());
        fixture.service.clear_faults();
        assert_eq!(is_writable(&fixture, "old").await, index == 0);
        assert!(!is_writable(&fixture, "new").await);
    }
    assert!(adopt_copy(&fixture).await.unwrap());
    assert!(!adopt_copy(&fixture).await.unwrap());
    let node_store = open_prefix(&fixture, "new");
    node_store.require_identity(disk_store);
    node_store.probe_write(NodeId(1)).await.unwrap();

    // The retired store has one successor.
    copy_prefix(&fixture, "old", "third").await;
    let (old, third) = (open_prefix(&fixture, "old"), open_prefix(&fixture, "third"));
    let error = third.adopt_store(AdoptionSource::Copy(&old)).await;
    assert!(error.unwrap_err().to_string().contains("is retired"));
}

#[tokio::test]
async fn concurrent_first_writers_agree_on_one_identity() {
    let fixture = Fixture::new();
    let stores = [(); 16].map(|()| open_prefix(&fixture, "old"));
    let mut ids = try_join_all(stores.iter().map(RemoteStore::establish_identity))
        .await
        .unwrap();
    ids.dedup();
    assert_eq!(ids.len(), 1);
}

#[tokio::test]
async fn false_404s_make_no_copy_writable() {
    let fixture = create_copied_cluster().await;
    fixture.service.add_fault(FaultRule {
        key_prefix: "new/catalog/identity/".to_owned(),
        probability: 0.7,
        ..FaultRule::new(StoreFault::FalseAbsence)
    });
    for _ in 0..20 {
        assert!(!is_writable(&fixture, "new").await);
    }
}
