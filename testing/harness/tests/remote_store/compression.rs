//! Compressed segments, alone and beside uncompressed ones.

use std::ops::Range;

use bytes::Bytes;
use walbroker_core::{Lsn, SegmentIndex, SegmentSize};
use walbroker_harness::store_service::{FaultRule, StoreFault};
use walbroker_remote_store::keys::format_segment_key;
use walbroker_remote_store::{
    CreateOutcome, EncodedSegment, RemoteStore, StoreError, StoreSettings, compute_segment_digest,
};

use crate::fixture::{Fixture, TIMELINE, generate_bytes};

const SEGMENT_BYTES: usize = 1 << 20;

fn get_size() -> SegmentSize {
    (SEGMENT_BYTES as u64).try_into().unwrap()
}

fn generate_log(seed: u64, segment_count: usize) -> Bytes {
    let data = generate_bytes(seed, segment_count * SEGMENT_BYTES);
    data.iter().map(|byte| byte & 3).collect()
}

fn format_key(index: u64) -> String {
    format_segment_key(TIMELINE, SegmentIndex(index))
}

async fn upload_segment(
    store: &RemoteStore,
    index: u64,
    data: &Bytes,
    is_compressed: bool,
) -> Result<CreateOutcome, StoreError> {
    let segment = match is_compressed {
        true => EncodedSegment::compress_log(data.clone()).await?,
        false => EncodedSegment::from_log(data.clone())?,
    };
    (store.upload_encoded_segment(TIMELINE, SegmentIndex(index), segment)).await
}

async fn read_range(store: &RemoteStore, range: &Range<usize>) -> Result<Bytes, StoreError> {
    let lsns = Lsn(range.start as u64)..Lsn(range.end as u64);
    store.read_segment_range(TIMELINE, get_size(), lsns).await
}

#[tokio::test]
async fn any_range_and_digest_of_mixed_forms_is_that_of_the_log() {
    let (fixture, log) = (Fixture::new(), generate_log(1, 4));
    for store in fixture.open_all_stores() {
        for (index, is_compressed) in [true, false, true, true].into_iter().enumerate() {
            let data = log.slice(index * SEGMENT_BYTES..(index + 1) * SEGMENT_BYTES);
            let (index, key) = (index as u64, format_key(index as u64));
            (upload_segment(&store, index, &data, is_compressed).await).unwrap();
            let object = store.read_object(&key).await.unwrap().unwrap();
            assert_eq!(object.len() < SEGMENT_BYTES / 3, is_compressed);
            let digest = store.read_digest(&key, SEGMENT_BYTES as u64).await;
            assert_eq!(digest.unwrap(), compute_segment_digest(get_size(), &data));
        }
        // A step that is no power of two visits every block, and crosses every kind of boundary.
        for start in (0..log.len()).step_by(50_001).rev() {
            for length in [1, 70_000, SEGMENT_BYTES + 1] {
                let range = start..log.len().min(start + length);
                assert!(read_range(&store, &range).await.unwrap() == log[range]);
            }
        }
        for index in (0..4).map(SegmentIndex) {
            let check = store.check_segment_content(TIMELINE, get_size(), index);
            check.await.unwrap();
        }
    }
}

#[tokio::test]
async fn first_read_at_any_offset_is_no_failure_of_the_store() {
    let (fixture, log) = (Fixture::new(), generate_log(1, 1));
    (upload_segment(&fixture.open_store("test"), 0, &log, true).await).unwrap();
    for start in [0, 1 << 16, SEGMENT_BYTES - 1] {
        let (store, range) = (fixture.open_store("test"), start..start + 1);
        assert!(read_range(&store, &range).await.unwrap() == log[range.clone()]);
        assert!(store.find_failure().is_none());
        fixture.service.take_records();
        read_range(&store, &range).await.unwrap();
        assert_eq!(fixture.service.take_records().len(), 1);
    }
}

#[tokio::test]
async fn key_has_one_content_in_either_form() {
    let fixture = Fixture::new();
    let (log, other_log) = (generate_log(1, 1), generate_log(2, 1));
    for store in fixture.open_all_stores() {
        for (index, is_first_compressed) in [(0, false), (1, true)] {
            (upload_segment(&store, index, &log, is_first_compressed).await).unwrap();
            let object = store.read_object(&format_key(index)).await.unwrap();
            for is_compressed in [false, true] {
                let outcome = upload_segment(&store, index, &log, is_compressed).await;
                assert_eq!(outcome.unwrap(), CreateOutcome::AlreadyStored);
                let result = upload_segment(&store, index, &other_log, is_compressed).await;
                assert!(matches!(result, Err(StoreError::Mismatch { .. })));
            }
            assert!(store.read_object(&format_key(index)).await.unwrap() == object);
        }
    }
}

#[tokio::test]
async fn damage_is_detected_and_a_replacement_in_another_form_is_read() {
    let directory = tempfile::tempdir().unwrap();
    let store = RemoteStore::open(&StoreSettings::from_directory(&directory)).unwrap();
    let (log, key) = (generate_log(1, 1), format_key(0));
    upload_segment(&store, 0, &log, true).await.unwrap();
    let path = directory.path().join(&key);
    let object = std::fs::read(&path).unwrap();
    let flip_bit = |offset: usize| {
        let mut damaged = object.clone();
        damaged[offset] ^= 1;
        damaged
    };
    let other = EncodedSegment::compress_log(generate_log(2, 1)).await;
    (store.upload_encoded_segment(TIMELINE, SegmentIndex(1), other.unwrap()))
        .await
        .unwrap();
    let other_object = std::fs::read(directory.path().join(format_key(1))).unwrap();
    let truncations = [0, 20, object.len() - 1].map(|length| object[..length].to_vec());
    let flips = [20, object.len() / 2].map(flip_bit);
    let last_byte = SEGMENT_BYTES - 1..SEGMENT_BYTES;
    for damaged in truncations.into_iter().chain(flips).chain([other_object]) {
        std::fs::write(&path, damaged).unwrap();
        let check = store.check_segment_content(TIMELINE, get_size(), SegmentIndex(0));
        assert!(matches!(check.await, Err(StoreError::Corrupt { .. })));
        let digest = store.read_digest(&key, SEGMENT_BYTES as u64).await.unwrap();
        assert_ne!(digest, compute_segment_digest(get_size(), &log));
        let result = upload_segment(&store, 0, &log, true).await;
        assert!(matches!(result, Err(StoreError::Mismatch { .. })));
        for replacement in [&log[..], &object[..]] {
            std::fs::write(&path, replacement).unwrap();
            assert!(read_range(&store, &last_byte).await.unwrap() == log[last_byte.clone()]);
        }
    }
}

#[tokio::test]
async fn one_corrupt_response_fails_no_read_digest_or_upload() {
    let (fixture, log) = (Fixture::new(), generate_log(1, 1));
    (upload_segment(&fixture.open_store("test"), 0, &log, true).await).unwrap();
    let open_faulty_store = async || {
        fixture.service.clear_faults();
        fixture.service.add_fault(FaultRule {
            key_prefix: format_key(0),
            ..FaultRule::new(StoreFault::CorruptFirstGet)
        });
        fixture.open_store("test")
    };
    for range in [0..SEGMENT_BYTES, SEGMENT_BYTES - 1..SEGMENT_BYTES] {
        let data = read_range(&open_faulty_store().await, &range).await;
        assert!(data.unwrap() == log[range]);
    }
    let store = open_faulty_store().await;
    let digest = (store.read_digest(&format_key(0), SEGMENT_BYTES as u64)).await;
    assert_eq!(digest.unwrap(), compute_segment_digest(get_size(), &log));
    let outcome = upload_segment(&open_faulty_store().await, 0, &log, false).await;
    assert_eq!(outcome.unwrap(), CreateOutcome::AlreadyStored);
}
