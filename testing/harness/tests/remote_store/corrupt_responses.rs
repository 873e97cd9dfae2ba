//! Reads of intact objects whose first response is damaged.

use walbroker_core::{Lsn, NodeId, SegmentIndex};
use walbroker_harness::store_service::{FaultRule, StoreFault};
use walbroker_remote_store::{CatalogScope, CreateOutcome};

use crate::fixture::{
    Fixture, TIMELINE, build_requests, create_cluster, generate_bytes, open_client,
};

#[tokio::test]
async fn one_corrupt_response_fails_no_read_and_no_repeated_upload() {
    let fixture = Fixture::new();
    let (store, node, data) = (
        fixture.open_store("test"),
        NodeId(1),
        generate_bytes(1, 1024),
    );
    let client = create_cluster(&store).await;
    client
        .create_timelines(&build_requests(0..3))
        .await
        .unwrap();
    let upload_segment = || store.upload_segment(TIMELINE, SegmentIndex(0), data.clone());
    upload_segment().await.unwrap();
    let partials = store.get_partials(1.into(), 2048.try_into().unwrap());
    partials.store_range(Lsn(0), data.clone()).await.unwrap();
    store.write_counter(node, 7, None).await.unwrap();
    let reset_fault = || {
        fixture.service.clear_faults();
        fixture
            .service
            .add_fault(FaultRule::new(StoreFault::CorruptFirstGet));
    };

    reset_fault();
    let catalog = open_client(&store, CatalogScope::All).await.get_catalog();
    assert_eq!(catalog.get_timeline_count(), 3);
    assert_eq!(store.read_counter(node, 7).await.unwrap(), Some(7));
    assert_eq!(partials.read_range(Lsn(0)..Lsn(1024)).await.unwrap(), data);
    let read = store.read_segment_range(TIMELINE, 1024.try_into().unwrap(), Lsn(0)..Lsn(1024));
    assert_eq!(read.await.unwrap(), data);
    reset_fault();
    assert_eq!(
        upload_segment().await.unwrap(),
        CreateOutcome::AlreadyStored
    );
}
