//! Checkpoints and merges on a store that is slow, fails some requests, or loses an object.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use walbroker_core::Lsn;
use walbroker_harness::store_service::{FaultRule, RequestMethod, StoreFault};
use walbroker_page_core::{PAGE_SIZE, Record};
use walbroker_remote_store::keys::{CHECKPOINTS_PREFIX, format_segment_prefix};

use super::fixture::{FIRST_SERVER_ID, Fixture, create_checkpoint_fault, encode_record};
use super::shard_moves::{start_owner_and_successor, wait_for_shard_counts};
use crate::support::wait_until;

async fn add_run_fault(fixture: &Fixture, rule: FaultRule) {
    for shard in fixture.fetch_catalog().await.iter_shards() {
        fixture.store.add_fault(FaultRule {
            key_prefix: format!("{CHECKPOINTS_PREFIX}{}/runs/", shard.id),
            ..rule.clone()
        });
    }
}

/// Appends an update of `byte_count` to each of `page_count` pages of the first timeline.
async fn append_pages(fixture: &Fixture, page_count: u32, byte_count: usize) -> Lsn {
    let (offset, data) = (0, &vec![1; byte_count]);
    let records = (0..page_count).map(|page_number| {
        encode_record(Record::Update {
            page_number,
            offset,
            data,
        })
    });
    let log = Vec::from_iter(records).concat();
    fixture.timelines[0].writer.append(log).await.unwrap()
}

#[tokio::test]
async fn checkpoint_completes_on_a_link_that_carries_only_one_part_in_time() {
    let fixture = Fixture::start(|settings| {
        settings.page_server_arguments = [
            "--checkpoint-interval=24h",
            "--checkpoint-size=47MiB",
            "--store-timeout=1s",
        ]
        .map(String::from)
        .into();
    })
    .await;
    let bandwidth = StoreFault::Bandwidth((8 << 20).try_into().unwrap());
    add_run_fault(&fixture, create_checkpoint_fault(bandwidth)).await;
    append_pages(&fixture, 6144, PAGE_SIZE).await;
    wait_until("a checkpoint commits", async || {
        fixture.fetch_metric("checkpoints_total").await > 0.0
    })
    .await;
}

#[tokio::test]
async fn merge_completes_although_some_of_its_reads_always_time_out() {
    let fixture = Fixture::start(|settings| {
        (settings.page_server_arguments)
            .extend(["--cache-size=1MiB", "--store-timeout=1s"].map(String::from));
    })
    .await;
    let create_read_fault = |fault, probability| FaultRule {
        methods: vec![RequestMethod::Get],
        probability,
        ..FaultRule::new(fault)
    };
    add_run_fault(&fixture, create_read_fault(StoreFault::Refusal, 1.0)).await;
    wait_until("the shard has many runs", async || {
        append_pages(&fixture, 400, PAGE_SIZE / 2).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
        fixture.fetch_metric("max_shard_runs").await >= 48.0
    })
    .await;
    fixture.store.clear_faults();
    add_run_fault(&fixture, create_read_fault(StoreFault::Stall, 0.05)).await;
    wait_until("the runs are merged", async || {
        fixture.fetch_metric("max_shard_runs").await <= 8.0
    })
    .await;
}

#[tokio::test]
async fn owner_whose_runs_are_refused_while_its_probes_succeed_is_replaced() {
    let mut fixture = start_owner_and_successor("owner").await;
    let rule = FaultRule {
        callers: vec!["owner".to_owned()],
        ..create_checkpoint_fault(StoreFault::Refusal)
    };
    add_run_fault(&fixture, rule).await;
    fixture.append_updates().await;
    fixture.wait_until_trimmed().await;
    fixture.verify_pages().await;
}

#[tokio::test]
async fn idle_server_evicts_no_peer_while_the_store_refuses_all_runs() {
    let mut fixture = start_owner_and_successor("owner").await;
    let list_owners = async |fixture: &Fixture| {
        let catalog = fixture.fetch_catalog().await;
        Vec::from_iter(catalog.iter_shards().map(|shard| shard.owner))
    };
    let expected_owners = list_owners(&fixture).await;
    add_run_fault(&fixture, create_checkpoint_fault(StoreFault::Refusal)).await;
    fixture.store.take_records();
    fixture.append_updates().await;
    let mut probe_count = 0;
    // A takeover needs ten.
    wait_until("the idle server has written 13 probes", async || {
        let records = fixture.store.take_records().into_iter();
        probe_count += (records
            .filter(|it| it.caller != "owner" && it.method == RequestMethod::Put))
        .filter(|it| it.key.starts_with(&format!("{CHECKPOINTS_PREFIX}probes/")))
        .count();
        assert_eq!(list_owners(&fixture).await, expected_owners);
        probe_count >= 13
    })
    .await;
    fixture.store.clear_faults();
    fixture.wait_until_trimmed().await;
    fixture.verify_pages().await;
}

#[tokio::test]
async fn server_replays_the_log_after_the_loss_of_its_last_manifests_or_of_its_runs() {
    let mut fixture = Fixture::start(|settings| settings.store = None).await;
    let checkpoints = (fixture.cluster.get_settings().directory).join("store/checkpoints");
    let remove_objects = |name| {
        for shard in std::fs::read_dir(&checkpoints).unwrap() {
            _ = std::fs::remove_dir_all(shard.unwrap().path().join(name));
        }
    };
    fixture.append_updates().await;
    fixture.wait_until_trimmed().await;
    remove_objects("manifests");
    fixture.append_updates().await;
    fixture.wait_until_trimmed().await;
    fixture.crash_first_server().await;
    fixture.verify_pages().await;

    remove_objects("runs");
    fixture.crash_first_server().await;
    fixture.append_updates().await;
    fixture.wait_until_trimmed().await;
    fixture.verify_pages().await;
}

async fn deny_manifest_requests(fixture: &Fixture, caller: &str, method: RequestMethod) {
    for shard in fixture.fetch_catalog().await.iter_shards() {
        fixture.store.add_fault(FaultRule {
            callers: vec![caller.to_owned()],
            key_prefix: format!("{CHECKPOINTS_PREFIX}{}/manifests/", shard.id),
            methods: vec![method],
            ..FaultRule::new(StoreFault::Refusal)
        });
    }
}

#[tokio::test]
async fn owner_that_cannot_read_its_manifests_is_replaced() {
    let mut fixture = start_owner_and_successor("owner").await;
    deny_manifest_requests(&fixture, "owner", RequestMethod::Get).await;
    fixture.append_updates().await;
    fixture.wait_until_trimmed().await;
}

#[tokio::test]
async fn owner_that_cannot_claim_its_shards_is_replaced() {
    let mut fixture = start_owner_and_successor("owner").await;
    deny_manifest_requests(&fixture, "owner", RequestMethod::Put).await;
    fixture.get_first_server().kill_process().unwrap();
    fixture.get_first_server().start_process().unwrap();
    fixture.append_updates().await;
    fixture.wait_until_trimmed().await;
}

#[tokio::test]
async fn server_that_cannot_claim_does_not_take_its_shards_back_at_once() {
    let mut fixture = start_owner_and_successor("owner").await;
    deny_manifest_requests(&fixture, "owner", RequestMethod::Put).await;
    fixture.get_first_server().kill_process().unwrap();
    fixture.get_first_server().start_process().unwrap();
    wait_for_shard_counts(&fixture, &[0, 32]).await;
    let mut updates = fixture.client.get_catalog_client().subscribe();
    let reversal =
        updates.wait_for(|catalog| catalog.iter_owned_shards(FIRST_SERVER_ID).count() > 0);
    let has_returned = (tokio::time::timeout(Duration::from_secs(15), reversal).await).is_ok();
    assert!(!has_returned);
}

#[tokio::test]
async fn reads_that_fail_in_the_store_keep_their_connection() {
    let mut fixture = Fixture::start(|settings| {
        (settings.page_server_arguments).push("--cache-size=2MiB".to_owned());
    })
    .await;
    append_pages(&fixture, 1024, PAGE_SIZE).await;
    fixture.wait_until_trimmed().await;
    add_run_fault(&fixture, FaultRule::new(StoreFault::Refusal)).await;
    // The table also has the connections that were closed in the last minute.
    let port = format!(":{:04X}", fixture.get_first_server().address.port());
    let list_connections = || -> BTreeSet<_> {
        let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
        (table
            .lines()
            .map(|line| Vec::from_iter(line.split_whitespace())))
        .filter(|fields| fields[2].ends_with(&port))
        .map(|fields| fields[1].to_owned())
        .collect()
    };
    let earlier_connections = list_connections();
    let timeline = fixture.timelines[0].spec.id;
    let read_page =
        |page| (fixture.reader).get_page(timeline, page, Lsn(0), Duration::from_secs(10));
    let results = join_all((0..1024).step_by(32).map(read_page)).await;
    assert!(results.iter().any(Result::is_err), "every page is cached");
    let count = list_connections().difference(&earlier_connections).count();
    assert!(count < 10, "the reader opened {count} connections");
}

#[tokio::test]
async fn replay_of_a_past_page_outlives_the_timeouts_of_its_reads() {
    let mut fixture = Fixture::start(|_| {}).await;
    for _ in 0..20 {
        fixture.timelines[0].append_updates().await;
    }
    let timeline = &fixture.timelines[0];
    let (id, lsn) = (timeline.spec.id, timeline.get_commit_lsn());
    let expected = timeline.pages[0].clone();
    let record = fixture.timelines[0].update_page(0, 0, b"later");
    fixture.timelines[0].writer.append(record).await.unwrap();
    fixture.wait_until_trimmed().await;
    // The replay reads over 20 segments, two at a time.
    fixture.store.add_fault(FaultRule {
        key_prefix: format_segment_prefix(id),
        methods: vec![RequestMethod::Get],
        ..FaultRule::new(StoreFault::Latency(Duration::from_millis(300)))
    });
    wait_until("a repeated read returns the page", async || {
        let page = (fixture.reader).get_past_page(id, 0, lsn, Duration::from_secs(1));
        page.await.is_ok_and(|page| page.data == expected)
    })
    .await;
}
