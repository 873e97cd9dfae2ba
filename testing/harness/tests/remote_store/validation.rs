//! Stores that damage uploads or let several creates win, and correct ones that only seem to.

use std::time::Duration;

use walbroker_core::SegmentIndex;
use walbroker_harness::store_service::{FaultRule, RequestMethod, StoreFault};
use walbroker_remote_store::keys::{SEGMENTS_PREFIX, format_segment_key};
use walbroker_remote_store::{
    RemoteStore, StoreError, StoreSettings, compute_segment_digest, initialize_cluster,
};

use crate::fixture::{Fixture, TIMELINE, generate_bytes, wait_until};

/// Takes several reads to compare.
const SEGMENT_BYTES: usize = 4 << 20;

fn build_rule(fault: StoreFault, key_prefix: &str) -> FaultRule {
    FaultRule {
        key_prefix: key_prefix.to_owned(),
        ..FaultRule::new(fault)
    }
}

async fn upload_segment(store: &RemoteStore) -> Result<(), StoreError> {
    let upload = store.upload_segment(TIMELINE, SegmentIndex(0), generate_bytes(1, SEGMENT_BYTES));
    upload.await.map(drop)
}

async fn has_uploaded_digest(store: &RemoteStore) -> bool {
    let (key, byte_count) = (
        format_segment_key(TIMELINE, SegmentIndex(0)),
        SEGMENT_BYTES as u64,
    );
    let data = generate_bytes(1, SEGMENT_BYTES);
    store.read_digest(&key, byte_count).await.unwrap()
        == compute_segment_digest(byte_count.try_into().unwrap(), &data)
}

#[tokio::test]
async fn store_that_ignores_the_crc_keeps_no_damaged_object() {
    let fixture = Fixture::new();
    let (service, store) = (&fixture.service, fixture.open_store("test"));
    service.add_fault(FaultRule::new(StoreFault::IgnoredCrc));
    let faults = [SEGMENTS_PREFIX, "catalog/"].map(|prefix| {
        service.add_fault(FaultRule {
            methods: vec![RequestMethod::Put],
            ..build_rule(StoreFault::BrokenBody, prefix)
        })
    });
    assert!(upload_segment(&store).await.unwrap_err().is_transient());
    assert!(initialize_cluster(&store).await.unwrap_err().is_transient());
    assert_eq!(service.list_objects(SEGMENTS_PREFIX), []);
    assert_eq!(service.list_objects("catalog/"), []);
    for fault in faults {
        service.remove_fault(fault);
    }
    upload_segment(&store).await.unwrap();
}

#[tokio::test]
async fn unsafe_store_stays_refused_and_receives_only_probes() {
    let delay = Duration::from_millis(500);
    for (fault, expected) in [
        (StoreFault::IgnoredChecksums, "differs from its checksum"),
        (
            StoreFault::NonAtomicCreate(delay),
            "overlapping conditional writes",
        ),
    ] {
        let fixture = Fixture::new();
        let (service, store) = (&fixture.service, fixture.open_store("test"));
        let id = service.add_fault(FaultRule::new(fault));
        let error = initialize_cluster(&store).await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
        // Retries must not continue until one probe misses the defect.
        service.remove_fault(id);
        let error = upload_segment(&store).await.unwrap_err();
        assert!(matches!(error, StoreError::UnsafeStore { .. }), "{error}");
        let objects = service.list_objects("");
        assert!(
            objects
                .iter()
                .all(|object| object.key.starts_with("probes/"))
        );
    }
}

#[tokio::test]
async fn correct_store_is_accepted_although_its_races_fail() {
    for (fault, probability) in [
        (StoreFault::Conflict, 1.0),
        (StoreFault::Refusal, 1.0),
        (StoreFault::Stall, 1.0),
        (StoreFault::Conflict, 0.5),
        (StoreFault::Refusal, 0.5),
        (StoreFault::LostReply, 0.5),
        (StoreFault::LatePut(Duration::from_millis(10)), 0.5),
    ] {
        let fixture = Fixture::new();
        fixture.service.add_fault(FaultRule {
            probability,
            ..build_rule(fault, "probes/race-")
        });
        let store = fixture.open_store("test");
        initialize_cluster(&store).await.unwrap();
        assert!(store.find_failure().is_none(), "{fault:?}");
    }
}

#[tokio::test]
async fn races_may_outlast_the_timeout_of_the_validation() {
    for is_atomic in [true, false] {
        let fixture = Fixture::new();
        upload_segment(&fixture.open_store("first")).await.unwrap();
        let delay = Duration::from_secs(3);
        let fault = if is_atomic {
            StoreFault::Latency(delay)
        } else {
            StoreFault::NonAtomicCreate(delay)
        };
        fixture.service.add_fault(build_rule(fault, "probes/"));
        match initialize_cluster(&fixture.open_store("second")).await {
            Err(StoreError::UnsafeStore { .. }) => assert!(!is_atomic),
            result => assert!(result.is_ok() && is_atomic, "{result:?}"),
        }
    }
}

#[tokio::test]
async fn other_error_of_the_damaged_upload_is_no_refusal() {
    let fixture = Fixture::new();
    let (service, store) = (&fixture.service, fixture.open_store("test"));
    service.add_fault(FaultRule::new(StoreFault::IgnoredChecksums));
    let id = service.add_fault(build_rule(StoreFault::Refusal, "probes/checksum-"));
    assert!(upload_segment(&store).await.unwrap_err().is_transient());
    service.remove_fault(id);
    let error = upload_segment(&store).await.unwrap_err();
    assert!(matches!(error, StoreError::UnsafeStore { .. }), "{error}");
}

#[tokio::test]
async fn validation_leaves_one_object() {
    let fixture = Fixture::new();
    upload_segment(&fixture.open_store("test")).await.unwrap();
    wait_until("the keys of the races are deleted", async || {
        fixture.service.list_objects("probes/").len() == 1
    })
    .await;
}

#[tokio::test]
async fn unverified_segment_has_its_digest_only_if_its_bytes_are_intact() {
    let fixture = Fixture::new();
    let (service, store) = (&fixture.service, fixture.open_store("test"));
    let key = format_segment_key(TIMELINE, SegmentIndex(0));
    upload_segment(&store).await.unwrap();
    service.take_records();
    assert!(has_uploaded_digest(&store).await);
    let records = service.take_records();
    assert_eq!(records.iter().filter(|record| record.key == key).count(), 1);

    // An upload of 0.5.0.
    assert!(service.remove_metadata(&key, "walbroker-verified").unwrap());
    assert!(has_uploaded_digest(&store).await);
    service.corrupt_object(&key).unwrap();
    assert!(!has_uploaded_digest(&store).await);
}

#[tokio::test]
async fn damaged_segment_in_a_directory_has_another_digest() {
    let directory = tempfile::tempdir().unwrap();
    let store = RemoteStore::open(&StoreSettings::from_directory(directory.path())).unwrap();
    upload_segment(&store).await.unwrap();
    assert!(has_uploaded_digest(&store).await);
    let path = directory
        .path()
        .join(format_segment_key(TIMELINE, SegmentIndex(0)));
    let mut data = std::fs::read(&path).unwrap();
    data[1000] ^= 1;
    std::fs::write(path, data).unwrap();
    assert!(!has_uploaded_digest(&store).await);
}
