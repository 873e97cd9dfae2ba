//! Partial segments on each kind of store.

use std::ops::Range;

use bytes::Bytes;
use walbroker_core::partial_segments::{
    ArchiveMode, ArchiveOutcome, PartialStore, list_gaps, sweep_partials,
};
use walbroker_core::{Lsn, SegmentIndex, SegmentSize};
use walbroker_harness::store_service::RequestMethod;
use walbroker_remote_store::keys::{format_partial_key, format_segment_key};
use walbroker_remote_store::{PartialSegments, RemoteStore, StoreError, StoreSettings};

use crate::fixture::{Fixture, TIMELINE, generate_bytes};

const SEGMENT_BYTES: usize = 8 << 20;

fn get_partials(store: &RemoteStore) -> PartialSegments<'_> {
    store.get_partials(
        TIMELINE,
        SegmentSize::try_from(SEGMENT_BYTES as u64).unwrap(),
    )
}

fn to_lsns(range: Range<usize>) -> Range<Lsn> {
    Lsn(range.start as u64)..Lsn(range.end as u64)
}

async fn create_objects(partials: PartialSegments<'_>, data: &Bytes, ranges: &[Range<usize>]) {
    for range in ranges {
        let request = partials.archive_range(
            Lsn(range.start as u64),
            data.slice(range.clone()),
            ArchiveMode::Create,
        );
        assert!(matches!(
            request.await.unwrap(),
            ArchiveOutcome::Stored { .. }
        ));
    }
}

#[tokio::test]
async fn any_range_is_readable_before_and_after_each_sweep() {
    let (fixture, data) = (Fixture::new(), generate_bytes(1, SEGMENT_BYTES));
    for store in fixture.open_all_stores() {
        let partials = get_partials(&store);
        let ranges = [
            0..5000,
            100..200,
            4000..5_000_000,
            4096..8192,
            6_000_000..6_000_001,
        ];
        create_objects(partials, &data, &ranges).await;
        let verify_reads = async || {
            for range in [
                0..1,
                4999..5001,
                4096..8192,
                0..5_000_000,
                6_000_000..6_000_001,
            ] {
                assert!(partials.read_range(to_lsns(range.clone())).await.unwrap() == data[range]);
            }
        };
        for object_count in [5, 3] {
            assert_eq!(partials.list_partials().await.unwrap().len(), object_count);
            verify_reads().await;
            let result = partials.read_range(to_lsns(4_999_999..5_000_001)).await;
            assert!(
                matches!(result, Err(StoreError::NotFound { .. })),
                "{result:?}"
            );
            let gaps = list_gaps(&partials, to_lsns(0..7_000_000)).await.unwrap();
            assert_eq!(
                gaps,
                [5_000_000..6_000_000, 6_000_001..7_000_000].map(to_lsns)
            );
            sweep_partials(&partials, Lsn(0)).await.unwrap();
        }
        store
            .upload_segment(TIMELINE, SegmentIndex(0), data.clone())
            .await
            .unwrap();
        sweep_partials(&partials, Lsn(0)).await.unwrap();
        assert_eq!(partials.list_partials().await.unwrap(), []);
        verify_reads().await;
    }
}

#[tokio::test]
async fn second_replica_compares_with_one_get_and_detects_other_bytes() {
    let (fixture, data) = (Fixture::new(), generate_bytes(1, 10_000));
    let store = fixture.open_store("test");
    let partials = get_partials(&store);
    create_objects(partials, &data, std::slice::from_ref(&(0..10_000))).await;
    fixture.service.take_records();
    partials.store_range(Lsn(0), data.clone()).await.unwrap();
    let records = fixture.service.take_records();
    assert_eq!(
        Vec::from_iter(records.iter().map(|record| record.method)),
        [RequestMethod::Get]
    );
    for (byte_count, mode) in [
        (10_000, ArchiveMode::Create),
        (10_000, ArchiveMode::Complete),
        (20_000, ArchiveMode::Prefix),
    ] {
        let outcome = partials
            .archive_range(Lsn(0), generate_bytes(2, byte_count), mode)
            .await;
        assert_eq!(outcome.unwrap(), ArchiveOutcome::Mismatch);
    }
    assert!(partials.read_range(Lsn(0)..Lsn(10_000)).await.unwrap() == data);
}

#[tokio::test]
async fn damaged_cover_supersedes_nothing_and_is_replaced() {
    let (directory, data) = (
        tempfile::tempdir().unwrap(),
        generate_bytes(1, SEGMENT_BYTES),
    );
    let store = RemoteStore::open(&StoreSettings::from_directory(&directory)).unwrap();
    let partials = get_partials(&store);
    create_objects(partials, &data, &[5000..6000, 0..10_000]).await;
    store
        .upload_segment(TIMELINE, SegmentIndex(0), data.clone())
        .await
        .unwrap();
    let keys = [
        format_partial_key(TIMELINE, &to_lsns(0..10_000)),
        format_segment_key(TIMELINE, SegmentIndex(0)),
    ];
    let damages: [fn(&mut Vec<u8>); 3] = [
        |content| content[5500] ^= 1,
        |content| content.truncate(4200),
        Vec::clear,
    ];
    for damage in damages {
        for path in keys.iter().map(|key| directory.path().join(key)) {
            let mut content = std::fs::read(&path).unwrap();
            damage(&mut content);
            std::fs::write(path, content).unwrap();
        }
        sweep_partials(&partials, Lsn(0)).await.unwrap();
        assert_eq!(partials.list_partials().await.unwrap().len(), 2);
        assert!(partials.read_range(to_lsns(5000..6000)).await.unwrap() == data[5000..6000]);
        assert!(partials.read_range(to_lsns(0..10_000)).await.is_err());
        partials
            .store_range(Lsn(0), data.slice(..10_000))
            .await
            .unwrap();
        assert!(partials.read_range(to_lsns(0..10_000)).await.unwrap() == data[..10_000]);
    }
}

#[tokio::test]
async fn expired_objects_are_deleted_without_their_segment() {
    let (fixture, data) = (Fixture::new(), generate_bytes(1, SEGMENT_BYTES + 100));
    let (store, kept) = (
        fixture.open_store("test"),
        SEGMENT_BYTES..SEGMENT_BYTES + 100,
    );
    let partials = get_partials(&store);
    create_objects(partials, &data, &[0..100, kept.clone()]).await;
    sweep_partials(&partials, Lsn(SEGMENT_BYTES as u64))
        .await
        .unwrap();
    assert_eq!(partials.list_partials().await.unwrap(), [to_lsns(kept)]);
}
