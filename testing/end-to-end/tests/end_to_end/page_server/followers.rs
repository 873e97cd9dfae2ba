use std::time::{Duration, Instant};

use walbroker_core::{Lsn, NodeId};
use walbroker_harness::faults::{LinkConditions, Network};
use walbroker_harness::store_service::{FaultRule, StoreFault};
use walbroker_local_cluster::{FIRST_PAGE_SERVER_ID, NodeName};
use walbroker_page_core::{PAGE_SIZE, Record};
use walbroker_proto::v1::GetPageRequest;
use walbroker_proto::v1::pages_client::PagesClient;
use walbroker_remote_store::keys::CATALOG_PREFIX;

use super::fixture::{
    FIRST_SERVER_ID, Fixture, ModelTimeline, PAGE_COUNT, create_cluster, encode_record,
};
use super::shard_moves::{call_first_server, read_first_server, wait_for_shard_counts};
use crate::support::{TIMEOUT, wait_until};

fn get_server(index: u32) -> NodeName {
    NodeName::PageServer(NodeId(FIRST_PAGE_SERVER_ID + index))
}

async fn sum_metric(fixture: &Fixture, servers: std::ops::Range<u32>, name: &str) -> f64 {
    let (name, mut sum) = (format!("walbroker_page_server_{name}"), 0.0);
    for node in servers.map(|index| fixture.cluster.get_node(get_server(index))) {
        sum += node.fetch_metric(&name).await.unwrap();
    }
    sum
}

/// Waits until `servers` follow every timeline, and have adopted the last checkpoints.
async fn wait_for_followers(fixture: &Fixture, servers: std::ops::Range<u32>) {
    fixture.wait_until_trimmed().await;
    wait_until("every timeline has a current follower", async || {
        sum_metric(fixture, servers.clone(), "followed_timelines").await
            == fixture.timelines.len() as f64
            && sum_metric(fixture, servers.clone(), "delta_memory_bytes").await == 0.0
    })
    .await;
}

async fn verify_first_server(fixture: &Fixture) {
    for timeline in &fixture.timelines {
        for (expected, page_number) in timeline.pages.iter().zip(0..) {
            let page = read_first_server(fixture, timeline, page_number, 0).await;
            assert!(page.unwrap() == expected);
        }
    }
}

/// With the whole store down, no takeover is possible and no block can be fetched.
#[tokio::test]
async fn followers_serve_from_memory_through_two_failures_in_a_row() {
    let mut fixture = Fixture::start(|settings| settings.page_server_count = 3).await;
    for (index, shard_counts) in [(0, [0, 24, 24]), (1, [0, 0, 48])] {
        wait_for_followers(&fixture, index..3).await;
        fixture.append_updates().await;
        wait_for_followers(&fixture, index..3).await;
        let fault = fixture.store.add_fault(FaultRule::new(StoreFault::Refusal));
        (fixture
            .cluster
            .get_node_mut(get_server(index))
            .pause_process())
        .unwrap();
        fixture.append_updates().await;
        fixture.verify_pages().await;
        fixture.store.remove_fault(fault);
        wait_for_shard_counts(&fixture, &shard_counts).await;
    }
    fixture.wait_until_trimmed().await;
    fixture.verify_pages().await;
}

#[tokio::test]
async fn pages_stay_cached_through_compactions_and_return_after_a_restart() {
    let mut fixture = Fixture::start(|settings| settings.page_server_count = 2).await;
    for _ in 0..12 {
        wait_for_followers(&fixture, 0..2).await;
        fixture.append_updates().await;
        verify_first_server(&fixture).await;
    }
    wait_for_followers(&fixture, 0..2).await;
    assert!(sum_metric(&fixture, 0..2, "compactions_total").await > 0.0);

    fixture.crash_first_server().await;
    wait_until("every page is prefetched, and no other", async || {
        for timeline in &fixture.timelines {
            for page_number in 0..timeline.pages.len() as u32 {
                if !is_cached(&fixture, timeline, page_number).await {
                    return false;
                }
            }
        }
        // The peer's entries also have space for later patches.
        fixture.fetch_metric("cache_bytes").await <= sum_metric(&fixture, 1..2, "cache_bytes").await
    })
    .await;
    assert_eq!(fixture.fetch_metric("cache_misses_total").await, 0.0);
    fixture.store.add_fault(FaultRule::new(StoreFault::Refusal));
    verify_first_server(&fixture).await;
    fixture.get_first_server().pause_process().unwrap();
    fixture.verify_pages().await;
}

async fn is_cached(fixture: &Fixture, timeline: &ModelTimeline, page_number: u32) -> bool {
    let request = GetPageRequest {
        page_number,
        is_cache_only: true,
        ..Default::default()
    };
    let response = call_first_server(fixture, timeline, request).await;
    !response.unwrap().is_uncached
}

/// Returns a page of the first timeline that the first server, its follower, has no space to cache.
async fn overfill_follower_cache() -> (Fixture, u32) {
    let mut fixture = Fixture::start(|settings| {
        settings.page_server_count = 2;
        settings
            .page_server_arguments
            .push("--cache-size=2MiB".to_owned());
    })
    .await;
    wait_for_followers(&fixture, 0..2).await;
    let catalog = fixture.fetch_catalog().await;
    fixture.timelines.retain(|timeline| {
        catalog.get_consumer_node(timeline.spec.consumer) != Some(FIRST_SERVER_ID)
    });
    let timeline = &mut fixture.timelines[0];
    timeline.pages.resize(1024, vec![0; PAGE_SIZE]);
    for page_numbers in Vec::from_iter(0..1024).chunks(64) {
        let log = page_numbers
            .iter()
            .flat_map(|&number| timeline.update_page(number, 0, &[1; PAGE_SIZE]));
        let log = Vec::from_iter(log);
        timeline.writer.append(log).await.unwrap();
    }
    // Until the follower adopts the checkpoint, its changes hold every page.
    wait_for_followers(&fixture, 0..1).await;
    let mut page_number = 0;
    while is_cached(&fixture, &fixture.timelines[0], page_number).await {
        page_number += 1;
        assert!(page_number < 1024, "every written page is cached");
    }
    (fixture, page_number)
}

#[tokio::test]
async fn page_that_is_repeatedly_read_from_the_owner_enters_the_full_cache_of_the_follower() {
    let (fixture, page_number) = overfill_follower_cache().await;
    wait_until("the read page is cached", async || {
        fixture.read_page(&fixture.timelines[0], page_number).await;
        is_cached(&fixture, &fixture.timelines[0], page_number).await
    })
    .await;
    verify_first_server(&fixture).await;
}

#[tokio::test]
async fn repeatedly_written_page_enters_the_full_cache_of_the_follower() {
    let (mut fixture, page_number) = overfill_follower_cache().await;
    wait_until("the written page is cached", async || {
        let record = fixture.timelines[0].update_page(page_number, 7, &[2]);
        fixture.timelines[0].writer.append(record).await.unwrap();
        fixture.wait_until_trimmed().await;
        is_cached(&fixture, &fixture.timelines[0], page_number).await
    })
    .await;
    verify_first_server(&fixture).await;
}

#[tokio::test]
async fn reader_returns_no_older_page_than_before_from_a_lagging_follower() {
    let (mut cluster, store) = create_cluster(|settings| {
        settings.page_server_count = 2;
        settings.page_server_arguments = vec!["--checkpoint-interval=24h".to_owned()];
    })
    .await;
    let mut network = Network::start(&cluster.get_directory().join("network")).unwrap();
    let (mut log_nodes, mut follower) = (Vec::new(), Vec::new());
    for node in cluster.iter_nodes_mut() {
        let endpoint = network.add_endpoint(&[node.address]).unwrap();
        node.environment.extend(network.get_environment(endpoint));
        log_nodes.extend(matches!(node.name, NodeName::LogNode(_)).then_some(endpoint));
        follower.extend((node.name == get_server(1)).then_some(endpoint));
    }
    let mut fixture = Fixture::start_cluster(cluster, store).await;
    let catalog = fixture.fetch_catalog().await;
    fixture.timelines.retain(|timeline| {
        catalog.get_consumer_node(timeline.spec.consumer) == Some(FIRST_SERVER_ID)
    });
    wait_until("the follower has loaded the timelines", async || {
        sum_metric(&fixture, 1..2, "followed_timelines").await == fixture.timelines.len() as f64
    })
    .await;
    let cut = LinkConditions {
        is_cut: true,
        ..LinkConditions::default()
    };
    network.set_conditions(&log_nodes, &follower, cut).unwrap();
    fixture.append_updates().await;
    fixture.verify_pages().await;

    fixture.get_first_server().pause_process().unwrap();
    let timeline = &fixture.timelines[0];
    let read_page = |timeout| {
        fixture
            .reader
            .get_page(timeline.spec.id, 0, Lsn(0), timeout)
    };
    let stale_lsn = read_page(Duration::from_millis(500))
        .await
        .map(|page| page.lsn);
    assert!(stale_lsn.is_err(), "{stale_lsn:?}");
    network.heal_links();
    assert_eq!(
        read_page(TIMEOUT).await.unwrap().lsn,
        timeline.get_commit_lsn()
    );
}

async fn start_servers_without_cache() -> Fixture {
    let mut fixture = Fixture::start(|settings| {
        settings.page_server_count = 2;
        settings
            .page_server_arguments
            .push("--cache-size=0B".to_owned());
    })
    .await;
    fixture.append_updates().await;
    wait_for_followers(&fixture, 0..2).await;
    fixture
}

/// The store's latency exceeds the hedge delay of a lookup. A read that outlasts a new reader's hedge
/// delay of a fetch may use both servers, so it is not counted.
#[tokio::test]
async fn only_one_server_fetches_an_uncached_page() {
    let fixture = start_servers_without_cache().await;
    let latency = StoreFault::Latency(Duration::from_millis(25));
    fixture.store.add_fault(FaultRule::new(latency));
    let fetch_miss_counts = async || {
        [
            sum_metric(&fixture, 0..1, "cache_misses_total").await,
            sum_metric(&fixture, 1..2, "cache_misses_total").await,
        ]
    };
    let (mut server_counts, mut timelines) = (Vec::new(), fixture.timelines.iter().cycle());
    wait_until(
        "20 uncached reads have ended within the hedge delay",
        async || {
            let (timeline, reader) = (
                timelines.next().unwrap(),
                fixture.client.create_page_reader(),
            );
            let (previous, start_time) = (fetch_miss_counts().await, Instant::now());
            let page = reader.get_page(timeline.spec.id, 0, timeline.get_commit_lsn(), TIMEOUT);
            assert!(page.await.unwrap().data == timeline.pages[0]);
            let is_fast = start_time.elapsed() < Duration::from_millis(250);
            let counts = fetch_miss_counts().await.into_iter().zip(previous);
            let server_count = counts
                .filter(|(current, previous)| current > previous)
                .count();
            server_counts.extend((is_fast && server_count > 0).then_some(server_count));
            server_counts.len() == 20
        },
    )
    .await;
    // The second request of a slow read can arrive during the next read.
    assert!(
        server_counts.iter().sum::<usize>() < 25,
        "{server_counts:?}"
    );
}

/// `PageReader` relies on it to let only one server fetch a page.
#[tokio::test]
async fn cache_only_request_fetches_no_uncached_page() {
    let fixture = start_servers_without_cache().await;
    let mut uncached_count = 0.0;
    for timeline in &fixture.timelines {
        for page_number in 0..PAGE_COUNT as u32 {
            uncached_count += f64::from(!is_cached(&fixture, timeline, page_number).await);
        }
    }
    assert!(uncached_count > (fixture.timelines.len() * PAGE_COUNT) as f64 / 2.0);
    assert_eq!(sum_metric(&fixture, 0..2, "cache_misses_total").await, 0.0);
    fixture.verify_pages().await;
    assert!(sum_metric(&fixture, 0..2, "cache_misses_total").await >= uncached_count);
}

#[tokio::test]
async fn without_followers_a_standby_serves_before_any_takeover() {
    let mut fixture = Fixture::start(|settings| {
        settings.page_server_count = 2;
        (settings.page_server_arguments).push("--no-followers".to_owned());
    })
    .await;
    fixture.append_updates().await;
    fixture.wait_until_trimmed().await;
    wait_until("no shard is followed", async || {
        sum_metric(&fixture, 0..2, "followed_shards").await == 0.0
    })
    .await;
    let catalog = fixture.fetch_catalog().await;
    let fault = fixture.store.add_fault(FaultRule {
        key_prefix: CATALOG_PREFIX.to_owned(),
        ..FaultRule::new(StoreFault::Refusal)
    });
    fixture.get_first_server().pause_process().unwrap();
    fixture.append_updates().await;
    fixture.verify_pages().await;
    let owned_count = catalog.get_owned_timeline_count(FIRST_SERVER_ID);
    wait_until(
        "the standby follows the paused server's timelines",
        async || sum_metric(&fixture, 1..2, "followed_timelines").await == owned_count as f64,
    )
    .await;
    fixture.store.remove_fault(fault);
    wait_for_shard_counts(&fixture, &[0, 32]).await;
    fixture.wait_until_trimmed().await;
}

#[tokio::test]
async fn owner_and_follower_read_past_pages_of_an_incomplete_segment_with_tls() {
    let mut fixture =
        Fixture::start(|settings| (settings.page_server_count, settings.use_tls) = (2, true)).await;
    fixture.append_updates().await;
    let timeline = &fixture.timelines[0];
    // A later change keeps the current page from serving the read.
    let record = encode_record(Record::Update {
        page_number: 0,
        offset: 0,
        data: b"later",
    });
    let request = GetPageRequest {
        timeline: timeline.spec.id.to_string(),
        min_lsn: timeline.get_commit_lsn().0,
        ..GetPageRequest::default()
    };
    timeline.writer.append(record).await.unwrap();
    wait_for_followers(&fixture, 0..2).await;
    for server in [0, 1].map(get_server) {
        let address = fixture.cluster.get_node(server).address.to_string();
        let transport = fixture.client.get_transport();
        let channel = transport.create_lazy_channel(&address, server.to_identity());
        let mut pages = PagesClient::new(channel.unwrap());
        wait_until("the server returns the past page", async || {
            let response = pages.get_past_page(request.clone()).await;
            response.is_ok_and(|response| response.get_ref().data == timeline.pages[0])
        })
        .await;
    }
}
