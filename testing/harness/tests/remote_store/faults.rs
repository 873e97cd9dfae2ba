//! Uploads and reads under the faults of the local S3 service.

use std::time::Duration;

use walbroker_core::{Lsn, SegmentIndex};
use walbroker_harness::store_service::{FaultRule, RequestMethod, RequestOutcome, StoreFault};
use walbroker_remote_store::keys::{
    CHECKPOINTS_PREFIX, SEGMENTS_PREFIX, format_segment_key, format_segment_prefix,
};
use walbroker_remote_store::{CreateOutcome, RemoteStore, StoreError, StoreSettings};
use xxhash_rust::xxh3::xxh3_64;

use crate::fixture::{Fixture, TIMELINE, generate_bytes, wait_until};

const SEGMENT_BYTES: usize = 256 << 10;

fn build_upload_rule(fault: StoreFault) -> FaultRule {
    FaultRule {
        key_prefix: SEGMENTS_PREFIX.to_owned(),
        methods: vec![RequestMethod::Put],
        ..FaultRule::new(fault)
    }
}

async fn upload_segment(store: &RemoteStore) -> Result<CreateOutcome, StoreError> {
    store
        .upload_segment(TIMELINE, SegmentIndex(0), generate_bytes(1, SEGMENT_BYTES))
        .await
}

async fn read_segment_end(store: &RemoteStore) -> Result<bytes::Bytes, StoreError> {
    let size = SEGMENT_BYTES as u64;
    store
        .read_segment_range(
            TIMELINE,
            size.try_into().unwrap(),
            Lsn(size - 10)..Lsn(size),
        )
        .await
}

#[tokio::test]
async fn upload_that_stored_nothing_fails_until_a_retry_lands() {
    for fault in [
        StoreFault::Conflict,
        StoreFault::Refusal,
        StoreFault::BrokenBody,
    ] {
        let fixture = Fixture::new();
        let store = fixture.open_store("test");
        let id = fixture.service.add_fault(build_upload_rule(fault));
        assert!(
            upload_segment(&store).await.unwrap_err().is_transient(),
            "{fault:?}"
        );
        assert_eq!(fixture.service.list_objects(SEGMENTS_PREFIX), []);
        fixture.service.remove_fault(id);
        assert_eq!(
            upload_segment(&store).await.unwrap(),
            CreateOutcome::Created
        );
    }
}

#[tokio::test]
async fn outage_costs_one_large_body_and_spares_reads() {
    let fixture = Fixture::new();
    let store = fixture.open_store("test");
    upload_segment(&store).await.unwrap();
    fixture.service.take_records();
    let id = fixture.service.add_fault(FaultRule {
        methods: vec![RequestMethod::Put],
        ..FaultRule::new(StoreFault::Refusal)
    });
    let data = generate_bytes(2, 4 << 20);
    let upload = |index| store.upload_segment(TIMELINE, SegmentIndex(index), data.clone());
    for index in 1..=4 {
        assert!(upload(index).await.unwrap_err().is_transient());
    }
    read_segment_end(&store).await.unwrap();
    let records = fixture.service.take_records();
    let segment_puts = records.iter().filter(|record| {
        record.method == RequestMethod::Put && record.key.starts_with(SEGMENTS_PREFIX)
    });
    assert_eq!(segment_puts.count(), 1);
    fixture.service.remove_fault(id);
    assert_eq!(upload(1).await.unwrap(), CreateOutcome::Created);
}

#[tokio::test]
async fn retry_outlasts_a_store_that_is_slower_than_the_timeout() {
    let fixture = Fixture::new();
    let settings = StoreSettings {
        store_timeout: Some(Duration::from_secs(2)),
        ..fixture.service.get_store_settings("test")
    };
    let store = RemoteStore::open(&settings).unwrap();
    let latency = StoreFault::Latency(Duration::from_millis(2300));
    fixture.service.add_fault(build_upload_rule(latency));
    assert!(matches!(
        upload_segment(&store).await,
        Err(StoreError::Timeout { .. })
    ));
    upload_segment(&store).await.unwrap();
}

#[tokio::test]
async fn lost_reply_is_settled_by_content() {
    let fixture = Fixture::new();
    let store = fixture.open_store("test");
    fixture
        .service
        .add_fault(build_upload_rule(StoreFault::LostReply));
    assert_eq!(
        upload_segment(&store).await.unwrap(),
        CreateOutcome::AlreadyStored
    );
    let other = store
        .upload_segment(TIMELINE, SegmentIndex(0), generate_bytes(2, SEGMENT_BYTES))
        .await;
    assert!(matches!(other, Err(StoreError::Mismatch { .. })));
}

#[tokio::test]
async fn existing_object_that_cannot_be_read_is_not_confirmed() {
    let fixture = Fixture::new();
    let store = fixture.open_store("test");
    upload_segment(&store).await.unwrap();
    for fault in [StoreFault::Refusal, StoreFault::BrokenBody] {
        fixture.service.clear_faults();
        fixture.service.add_fault(FaultRule {
            methods: vec![RequestMethod::Get],
            ..FaultRule::new(fault)
        });
        assert!(upload_segment(&store).await.unwrap_err().is_transient());
        assert!(read_segment_end(&store).await.unwrap_err().is_transient());
    }
}

#[tokio::test]
async fn stalled_upload_times_out_and_lands_late() {
    let fixture = Fixture::new();
    let settings = StoreSettings {
        store_timeout: Some(Duration::from_secs(2)),
        ..fixture.service.get_store_settings("test")
    };
    let store = RemoteStore::open(&settings).unwrap();
    fixture
        .service
        .add_fault(build_upload_rule(StoreFault::Stall));
    fixture
        .service
        .add_fault(build_upload_rule(StoreFault::LatePut(
            Duration::from_millis(50),
        )));
    assert!(matches!(
        upload_segment(&store).await,
        Err(StoreError::Timeout { .. })
    ));
    assert_eq!(fixture.service.list_objects(SEGMENTS_PREFIX), []);
    fixture.service.clear_faults();
    wait_until("the stalled PUT lands", async || {
        fixture.service.list_objects(SEGMENTS_PREFIX).len() == 1
    })
    .await;
    assert_eq!(
        upload_segment(&store).await.unwrap(),
        CreateOutcome::AlreadyStored
    );
}

#[tokio::test]
async fn store_without_conditional_writes_receives_no_segment() {
    let fixture = Fixture::new();
    fixture
        .service
        .add_fault(FaultRule::new(StoreFault::IgnoredCondition));
    let result = upload_segment(&fixture.open_store("test")).await;
    assert!(matches!(result, Err(StoreError::UnsafeStore { .. })));
    assert_eq!(fixture.service.list_objects(SEGMENTS_PREFIX), []);
}

#[tokio::test]
async fn ranged_read_detects_corruption_inside_the_store() {
    let fixture = Fixture::new();
    let store = fixture.open_store("test");
    upload_segment(&store).await.unwrap();
    read_segment_end(&store).await.unwrap();
    for object in fixture.service.list_objects("segments/") {
        fixture.service.corrupt_object(&object.key).unwrap();
    }
    assert!(matches!(
        read_segment_end(&store).await,
        Err(StoreError::Corrupt { .. })
    ));
}

#[tokio::test]
async fn faults_select_by_caller_and_prefix_and_requests_are_recorded() {
    let fixture = Fixture::new();
    let refusal = FaultRule::new(StoreFault::Refusal);
    fixture.service.add_fault(FaultRule {
        callers: vec!["node-1".to_owned()],
        ..refusal.clone()
    });
    fixture.service.add_fault(FaultRule {
        key_prefix: CHECKPOINTS_PREFIX.to_owned(),
        ..refusal
    });
    assert!(upload_segment(&fixture.open_store("node-1")).await.is_err());
    upload_segment(&fixture.open_store("node-2")).await.unwrap();

    let records = fixture.service.take_records();
    let (first, last) = (&records[0], records.last().unwrap());
    assert_eq!(
        (&*first.caller, first.outcome, first.fault),
        ("node-1", RequestOutcome::Failed, Some(StoreFault::Refusal))
    );
    assert_eq!(
        (&*last.caller, last.outcome, last.byte_count),
        ("node-2", RequestOutcome::Created, SEGMENT_BYTES as u64)
    );
    assert_eq!(
        last.content_hash,
        Some(xxh3_64(&generate_bytes(1, SEGMENT_BYTES)))
    );
}

#[tokio::test]
async fn wrong_secret_is_refused_and_stays_out_of_messages() {
    let fixture = Fixture::new();
    let mut settings = fixture.service.get_store_settings("test");
    settings.credentials.as_mut().unwrap().secret_access_key = "wrong-secret".to_owned();
    let store = RemoteStore::open(&settings).unwrap();
    let error = upload_segment(&store).await.unwrap_err();
    assert!(matches!(error, StoreError::PermissionDenied { .. }));
    assert!(!format!("{settings:?} {store:?} {error:?} {error}").contains("wrong-secret"));
}

#[tokio::test]
async fn permanent_errors_on_one_timeline_fail_no_read_of_another() {
    let fixture = Fixture::new();
    let store = fixture.open_store("test");
    upload_segment(&store).await.unwrap();
    let broken_timeline = 7.into();
    fixture.service.add_fault(FaultRule {
        key_prefix: format_segment_prefix(broken_timeline),
        ..FaultRule::new(StoreFault::Refusal)
    });
    let keys = (0..200).map(|index| format_segment_key(broken_timeline, SegmentIndex(index)));
    let keys = Vec::from_iter(keys);
    // After this transient failure, the next read of the intact segment is a retry too.
    let outage = fixture
        .service
        .add_fault(FaultRule::new(StoreFault::Refusal));
    read_segment_end(&store).await.unwrap_err();
    fixture.service.remove_fault(outage);

    let results = futures::future::join_all(keys.iter().map(|key| store.read_object(key)));
    assert!(results.await.iter().all(Result::is_err));
    read_segment_end(&store).await.unwrap();
}
