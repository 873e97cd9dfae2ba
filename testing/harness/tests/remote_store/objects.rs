//! Segments on each kind of store.

use futures::future::join_all;
use walbroker_core::{Lsn, SegmentIndex, SegmentSize};
use walbroker_remote_store::keys::{SEGMENTS_PREFIX, format_segment_key, parse_segment_key};
use walbroker_remote_store::{CreateOutcome, RemoteStore, StoreError, StoreSettings};

use crate::fixture::{Fixture, TIMELINE, generate_bytes};

#[tokio::test]
async fn segments_are_raw_bytes_and_any_range_is_readable() {
    let fixture = Fixture::new();
    let size = SegmentSize::default();
    let bytes = size.to_bytes() as usize;
    let log = generate_bytes(1, 2 * bytes);
    for store in fixture.open_all_stores() {
        for index in 0..2 {
            let data = log.slice(index * bytes..(index + 1) * bytes);
            let index = SegmentIndex(index as u64);
            for expected in [CreateOutcome::Created, CreateOutcome::AlreadyStored] {
                assert_eq!(
                    store
                        .upload_segment(TIMELINE, index, data.clone())
                        .await
                        .unwrap(),
                    expected
                );
            }
            let stored = store
                .read_object(&format_segment_key(TIMELINE, index))
                .await;
            assert!(stored.unwrap() == Some(data));
        }
        for range in [
            0..1,
            5..5,
            131_071..131_073,
            bytes - 3..bytes + 300_000,
            0..2 * bytes,
        ] {
            let lsns = Lsn(range.start as u64)..Lsn(range.end as u64);
            assert!(
                store
                    .read_segment_range(TIMELINE, size, lsns)
                    .await
                    .unwrap()
                    == log[range]
            );
        }
        let missing = store
            .read_segment_range(TIMELINE, size, size.get_range(SegmentIndex(2)))
            .await;
        assert!(matches!(missing, Err(StoreError::NotFound { .. })));
        let wrong_size = store
            .read_segment_range(TIMELINE, 1024.try_into().unwrap(), Lsn(0)..Lsn(1))
            .await;
        assert!(matches!(wrong_size, Err(StoreError::Corrupt { .. })));
    }
}

#[tokio::test]
async fn one_of_many_different_uploads_wins() {
    let fixture = Fixture::new();
    for store in fixture.open_all_stores() {
        for index in (0..10).map(SegmentIndex) {
            let uploads = (0..16)
                .map(|seed| store.upload_segment(TIMELINE, index, generate_bytes(seed, 4096)));
            let results = join_all(uploads).await;
            let mismatch_count = results
                .iter()
                .filter(|result| matches!(result, Err(StoreError::Mismatch { .. })))
                .count();
            assert_eq!(mismatch_count, 15, "{store:?}: {results:?}");
            let winner = results.iter().position(Result::is_ok).unwrap();
            let stored = store
                .read_object(&format_segment_key(TIMELINE, index))
                .await;
            assert_eq!(stored.unwrap(), Some(generate_bytes(winner as u64, 4096)));
        }
    }
}

#[tokio::test]
async fn incomplete_segment_is_refused() {
    let fixture = Fixture::new();
    let store = fixture.open_store("test");
    let result = store
        .upload_segment(TIMELINE, SegmentIndex(0), generate_bytes(1, 4095))
        .await;
    assert!(matches!(result, Err(StoreError::InvalidRequest(_))));
    assert_eq!(fixture.service.list_objects(""), []);
}

#[tokio::test]
async fn listing_spans_pages() {
    let fixture = Fixture::new();
    let store = fixture.open_store("test");
    let expected: Vec<_> = (0..2100)
        .map(|index| (TIMELINE, SegmentIndex(index)))
        .collect();
    for &(timeline, index) in &expected {
        store
            .upload_segment(timeline, index, generate_bytes(1, 1024))
            .await
            .unwrap();
    }
    let objects = store.list_objects(SEGMENTS_PREFIX).await.unwrap();
    let listed: Vec<_> = objects
        .iter()
        .filter_map(|object| parse_segment_key(&object.key))
        .collect();
    assert_eq!(listed, expected);
}

#[tokio::test]
async fn corrupt_segment_in_a_directory_store_is_detected() {
    let directory = tempfile::tempdir().unwrap();
    let store = RemoteStore::open(&StoreSettings::from_directory(&directory)).unwrap();
    let data = generate_bytes(1, 256 << 10);
    let size = SegmentSize::try_from(data.len() as u64).unwrap();
    for (index, expected) in [
        (0, CreateOutcome::Created),
        (1, CreateOutcome::AlreadyStored),
    ] {
        let index = SegmentIndex(index);
        let path = directory.path().join(format_segment_key(TIMELINE, index));
        if expected == CreateOutcome::AlreadyStored {
            // An earlier uploader crashed before it stored the checksums.
            std::fs::write(&path, &data).unwrap();
        }
        let outcome = store.upload_segment(TIMELINE, index, data.clone()).await;
        assert_eq!(outcome.unwrap(), expected);
        let mut damaged = data.to_vec();
        *damaged.last_mut().unwrap() ^= 1;
        std::fs::write(&path, damaged).unwrap();

        let start_lsn = size.get_range(index).start;
        let read_byte = |offset| {
            store.read_segment_range(TIMELINE, size, start_lsn + offset..start_lsn + (offset + 1))
        };
        assert_eq!(read_byte(0).await.unwrap(), data[..1]);
        let result = read_byte(size.to_bytes() - 1).await;
        assert!(
            matches!(result, Err(StoreError::Corrupt { .. })),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn segment_without_checksums_is_not_read_until_an_upload_adds_them() {
    let directory = tempfile::tempdir().unwrap();
    let store = RemoteStore::open(&StoreSettings::from_directory(&directory)).unwrap();
    let (index, data) = (SegmentIndex(0), generate_bytes(1, 4096));
    let size = SegmentSize::try_from(4096).unwrap();
    let upload_segment = || store.upload_segment(TIMELINE, index, data.clone());
    let read_segment = || store.read_segment_range(TIMELINE, size, size.get_range(index));
    upload_segment().await.unwrap();
    let path = directory.path().join(format_segment_key(TIMELINE, index));
    std::fs::remove_file(path.with_extension("checksums-v1")).unwrap();
    std::fs::write(&path, generate_bytes(2, 4096)).unwrap();
    let result = read_segment().await.map(|data| data.len());
    assert!(
        matches!(result, Err(StoreError::MissingChecksums { .. })),
        "{result:?}"
    );
    std::fs::write(&path, &data).unwrap();
    upload_segment().await.unwrap();
    assert_eq!(read_segment().await.unwrap(), data);
}
