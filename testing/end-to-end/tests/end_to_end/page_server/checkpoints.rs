use std::time::Duration;

use walbroker_core::Lsn;
use walbroker_harness::store_service::{FaultRule, StoreFault};
use walbroker_page_core::{PAGE_SIZE, Record};
use walbroker_remote_store::keys::CHECKPOINTS_PREFIX;

use super::fixture::{
    FIRST_SERVER, Fixture, PAGE_COUNT, TIMELINE_COUNT, create_checkpoint_fault, encode_record,
};
use crate::support::{TIMEOUT, create_timelines, wait_until};

fn sum_run_bytes(fixture: &Fixture) -> usize {
    let objects = fixture.store.list_objects(CHECKPOINTS_PREFIX);
    objects
        .iter()
        .filter(|object| object.key.contains("/runs/"))
        .map(|object| object.byte_count as usize)
        .sum()
}

#[tokio::test]
async fn failed_manifest_holds_the_durable_position_and_the_successor_replays_everything() {
    let mut fixture = Fixture::start(|_| ()).await;
    for shard in fixture.fetch_catalog().await.iter_shards() {
        let key_prefix = format!("{CHECKPOINTS_PREFIX}{}/manifests/", shard.id);
        fixture.store.add_fault(FaultRule {
            key_prefix,
            ..create_checkpoint_fault(StoreFault::Refusal)
        });
    }
    fixture.append_updates().await;
    // Records that change no page must not carry the position past the failed checkpoint.
    for error_count in [12.0, 48.0] {
        for timeline in &fixture.timelines {
            timeline
                .writer
                .append(encode_record(Record::Filler { data: b"" }))
                .await
                .unwrap();
        }
        wait_until("checkpoints have failed", async || {
            fixture.fetch_metric("store_errors_total").await >= error_count
        })
        .await;
    }
    fixture.verify_pages().await;
    for timeline in &fixture.timelines {
        for progress in fixture.fetch_progress(timeline).await {
            assert_eq!(
                (progress.page_durable_lsn, progress.start_lsn),
                (Lsn(0), Lsn(0))
            );
        }
    }
    fixture.get_first_server().kill_process().unwrap();
    fixture.store.clear_faults();
    fixture.cluster.start_node(FIRST_SERVER).await.unwrap();
    fixture.verify_pages().await;
    fixture.wait_until_trimmed().await;
}

#[tokio::test]
async fn log_of_records_that_change_no_page_is_trimmed() {
    let fixture = Fixture::start(|_| ()).await;
    let log = encode_record(Record::Filler {
        data: &[1; PAGE_SIZE],
    })
    .repeat(5);
    fixture.timelines[0].writer.append(log).await.unwrap();
    fixture.wait_until_trimmed().await;
    fixture.verify_pages().await;
}

#[tokio::test]
async fn pages_survive_crashes_while_checkpoint_writes_have_unknown_outcomes() {
    let mut fixture = Fixture::start(|_| ()).await;
    for fault in [
        StoreFault::LostReply,
        StoreFault::Conflict,
        StoreFault::LatePut(Duration::from_millis(300)),
    ] {
        fixture.store.add_fault(FaultRule {
            probability: 0.15,
            ..create_checkpoint_fault(fault)
        });
    }
    for round in 1..=20 {
        let checkpoint_count = fixture.fetch_metric("checkpoints_total").await;
        fixture.append_updates().await;
        wait_until("a checkpoint commits", async || {
            fixture.verify_pages().await;
            fixture.fetch_metric("checkpoints_total").await > checkpoint_count
        })
        .await;
        if round % 4 == 0 {
            fixture.crash_first_server().await;
        }
    }
    fixture.wait_until_trimmed().await;
    fixture.verify_pages().await;
}

#[tokio::test]
async fn stalled_checkpoints_pause_a_busy_timeline_and_not_the_quiet_ones() {
    let mut fixture = Fixture::start(|settings| {
        settings.page_server_arguments = vec!["--memory-limit=48MiB".to_owned()]
    })
    .await;
    fixture
        .store
        .add_fault(create_checkpoint_fault(StoreFault::Stall));
    let busy = create_timelines(&fixture.client, 1, 16 << 20).await[0].id;
    let writer = fixture.client.open_writer(busy).await.unwrap();
    let encode_image = |page_number: u32| {
        encode_record(Record::Update {
            page_number,
            offset: 0,
            data: &[page_number as u8; PAGE_SIZE],
        })
    };
    for first_page in (0..8192).step_by(128) {
        writer
            .append(Vec::from_iter((first_page..first_page + 128).map(encode_image)).concat())
            .await
            .unwrap();
        // Waiting keeps the bytes in flight, which the limit does not cover, small.
        wait_until("the busy timeline is applied or paused", async || {
            fixture.fetch_metric("paused_timelines").await == 1.0
                || fixture.fetch_metric("applied_bytes_total").await
                    == writer.get_commit_lsn().0 as f64
        })
        .await;
    }
    fixture.append_updates().await;
    fixture.verify_pages().await;
    assert_eq!(fixture.fetch_metric("paused_timelines").await, 1.0);
    assert!(fixture.fetch_metric("delta_memory_bytes").await < f64::from(32 << 20));

    // Together they need three times the memory that the busy timeline has left.
    for first_page in (PAGE_COUNT as u32..).step_by(8).take(48) {
        for timeline in &mut fixture.timelines {
            timeline
                .pages
                .resize(first_page as usize + 8, vec![0; PAGE_SIZE]);
            let log = (first_page..first_page + 8)
                .flat_map(|number| timeline.update_page(number, 0, &[number as u8; PAGE_SIZE]));
            let log = Vec::from_iter(log);
            timeline.writer.append(log).await.unwrap();
        }
        for timeline in &fixture.timelines {
            fixture.read_page(timeline, first_page).await;
        }
    }
    fixture.verify_pages().await;
    assert!(fixture.fetch_metric("delta_memory_bytes").await < f64::from(20 << 20));

    fixture.store.clear_faults();
    fixture.wait_until_trimmed().await;
    fixture.verify_pages().await;
    for page_number in (0..8192).step_by(61) {
        let page = fixture
            .reader
            .get_page(busy, page_number, writer.get_commit_lsn(), TIMEOUT)
            .await;
        assert!(page.unwrap().data[..] == [page_number as u8; PAGE_SIZE]);
    }
}

#[tokio::test]
async fn storage_follows_live_pages_and_deletions() {
    let mut fixture = Fixture::start(|_| ()).await;
    for value in 0..8 {
        for timeline in &mut fixture.timelines {
            let log =
                Vec::from_iter((0..PAGE_COUNT as u32).flat_map(|page_number| {
                    timeline.update_page(page_number, 0, &[value; PAGE_SIZE])
                }));
            timeline.writer.append(log).await.unwrap();
        }
        fixture.wait_until_trimmed().await;
    }
    let live_bytes = TIMELINE_COUNT * PAGE_COUNT * PAGE_SIZE;
    wait_until("superseded runs are deleted", async || {
        sum_run_bytes(&fixture) < live_bytes * 21 / 10
    })
    .await;

    // Some timelines are deleted while their shard has an owner, and some while it has none.
    let deleted: Vec<_> = fixture
        .timelines
        .drain(1..)
        .map(|timeline| timeline.spec.id)
        .collect();
    let catalog = fixture.client.get_catalog_client().clone();
    catalog.delete_timelines(&deleted[..2]).await.unwrap();
    let timeline_bytes = PAGE_COUNT * PAGE_SIZE * 21 / 10;
    wait_until("two timelines are purged", async || {
        sum_run_bytes(&fixture) < (TIMELINE_COUNT - 2) * timeline_bytes
    })
    .await;
    fixture.get_first_server().kill_process().unwrap();
    catalog.delete_timelines(&deleted[2..]).await.unwrap();
    fixture.cluster.start_node(FIRST_SERVER).await.unwrap();
    wait_until("all deleted timelines are purged", async || {
        sum_run_bytes(&fixture) < timeline_bytes
    })
    .await;
    fixture.verify_pages().await;
}
