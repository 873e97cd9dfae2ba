use std::time::Duration;

use futures::future::join_all;
use walbroker_core::Lsn;
use walbroker_harness::store_service::StoreFault;
use walbroker_page_core::{PAGE_SIZE, Record};

use super::fixture::{FIRST_SERVER, Fixture, create_checkpoint_fault, encode_record};
use crate::support::{TIMEOUT, create_timelines, wait_until};

#[tokio::test]
async fn backlog_of_many_timelines_is_replayed_within_the_memory_limit() {
    const TIMELINE_COUNT: usize = 96;
    const IMAGE_COUNT: u32 = 100;
    let mut fixture = Fixture::start(|settings| {
        (settings.page_server_arguments).push("--memory-limit=16MiB".to_owned())
    })
    .await;
    let specs = create_timelines(&fixture.client, TIMELINE_COUNT, 16 << 20).await;
    fixture.get_first_server().kill_process().unwrap();
    let log = Vec::from_iter((0..IMAGE_COUNT).flat_map(|page_number| {
        encode_record(Record::Update {
            page_number,
            offset: 0,
            data: &[page_number as u8 + 1; PAGE_SIZE],
        })
    }));
    for spec in &specs {
        let writer = fixture.client.open_writer(spec.id).await.unwrap();
        writer.append(log.clone()).await.unwrap();
    }

    // No checkpoint frees memory, so the metric stays at its peak.
    (fixture.store).add_fault(create_checkpoint_fault(StoreFault::Stall));
    fixture
        .cluster
        .get_node_mut(FIRST_SERVER)
        .start_process()
        .unwrap();
    wait_until("the memory fills", async || {
        let server = fixture.cluster.get_node(FIRST_SERVER);
        let applied_bytes = server.fetch_metric("walbroker_page_server_applied_bytes_total");
        applied_bytes.await.unwrap_or_default() >= f64::from(4 << 20)
    })
    .await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    let memory_bytes = fixture.fetch_metric("delta_memory_bytes").await;
    assert!(memory_bytes < f64::from(32 << 20), "{memory_bytes}");

    fixture.store.clear_faults();
    join_all(specs.iter().map(async |spec| {
        for page_number in [0, IMAGE_COUNT / 2, IMAGE_COUNT - 1] {
            let read =
                (fixture.reader).get_page(spec.id, page_number, Lsn(log.len() as u64), TIMEOUT);
            assert!(read.await.unwrap().data == [page_number as u8 + 1; PAGE_SIZE][..]);
        }
    }))
    .await;
}
