//! "Does not exist" is answered only when it is confirmed, and delays no other timeline.

use std::path::PathBuf;

use tokio::time::timeout;
use walbroker_client::{Client, ClientSettings, WriterOptions};
use walbroker_client_core::writer::{WriterError, WriterEvent};
use walbroker_core::TimelineId;
use walbroker_core::protocol::Refusal;
use walbroker_harness::faults::disk::snapshot_directory;
use walbroker_harness::store_service::{FaultRule, StoreFault};
use walbroker_proto::catalog::MAX_WATCHED_TIMELINES;
use walbroker_proto::{Identity, Transport};
use walbroker_remote_store::{CatalogClient, CatalogScope, RemoteStore, StoreSettings};

use super::fixture::Fixture;
use crate::support::{
    TIMEOUT, TestCluster, build_command, create_timelines, expect_failure, expect_warning,
    wait_until,
};

const ABSENT_TIMELINE: TimelineId = TimelineId { high: 0, low: 1 };

/// Returns a copy of the store that lacks the timeline. It answers like a store that denies the last
/// batch in GETs and listings.
async fn create_timeline_after_copy() -> (TestCluster, PathBuf, TimelineId) {
    let cluster = TestCluster::start(|settings| settings.store = None).await;
    let (store, copy) = (
        cluster.get_store_settings().store.unwrap(),
        cluster.get_directory().join("copy"),
    );
    wait_until("a copy succeeds", async || {
        _ = std::fs::remove_dir_all(&copy);
        snapshot_directory(store.as_ref(), &copy).is_ok()
    })
    .await;
    let timeline = create_timelines(&cluster.connect_client().await, 1, 1 << 20).await[0].id;
    (cluster, copy, timeline)
}

#[tokio::test]
async fn store_client_denies_no_timeline_while_no_node_answers() {
    let (mut cluster, copy, timeline) = create_timeline_after_copy().await;
    cluster.stop_nodes().await.unwrap();
    let settings = ClientSettings::new(StoreSettings::from_directory(&copy)).to_store_reader();
    let client = Client::connect(&settings).await.unwrap();
    let error = client.find_timeline(timeline).await.unwrap_err();
    assert!(error.is_transient(), "{error}");
}

#[tokio::test]
async fn known_issue_offline_listing_omits_a_timeline_that_the_store_hides() {
    let (mut cluster, copy, timeline) = create_timeline_after_copy().await;
    cluster.stop_nodes().await.unwrap();
    let store = copy.to_str().unwrap();
    let arguments = ["timeline", "list", "--offline", "--store", store];
    let command = build_command(cluster.get_directory(), &arguments);
    let listing = expect_warning(command, "no node answers").await;
    assert!(!listing.contains(&timeline.to_string()), "{listing}");
}

#[tokio::test]
async fn store_client_neither_denies_nor_omits_a_timeline_that_only_the_nodes_show() {
    let (cluster, copy, timeline) = create_timeline_after_copy().await;
    // The client asks any one node.
    for spec in cluster
        .connect_client()
        .await
        .get_catalog_client()
        .get_catalog()
        .iter_nodes()
    {
        let settings = ClientSettings {
            timeout: TIMEOUT,
            ..ClientSettings::from_nodes([&spec.address])
        };
        Client::connect_to_timeline(&settings, timeline)
            .await
            .unwrap();
    }

    let settings = ClientSettings::new(StoreSettings::from_directory(&copy)).to_store_reader();
    let client = Client::connect(&settings).await.unwrap();
    let error = client.find_timeline(timeline).await.unwrap_err();
    assert!(error.is_transient(), "{error}");
    let arguments = [
        "timeline",
        "list",
        "--store",
        copy.to_str().unwrap(),
        "--offline",
    ];
    expect_failure(
        build_command(cluster.get_directory(), &arguments),
        "outdated copy",
    )
    .await;
    let status = cluster
        .run_command(&["status", "--store", arguments[3]])
        .await;
    assert!(status.contains("outdated copy"), "{status}");
    let command = cluster.build_command(&["timeline", "top", "--store", arguments[3]]);
    expect_warning(command, "outdated copy").await;
}

#[tokio::test]
async fn batch_writer_with_a_store_and_no_relay_opens_a_new_timeline() {
    let fixture = Fixture::start(|_| ()).await;
    let store = RemoteStore::open(&fixture.store.get_store_settings("tenant")).unwrap();
    let catalog = CatalogClient::open(store, CatalogScope::All, None).await;
    let client = Client::new(Transport::default(), catalog.unwrap(), TIMEOUT);
    let mut writer = client.create_batch_writer(WriterOptions::default());
    fixture.store.add_fault(FaultRule {
        callers: vec!["tenant".to_owned()],
        ..FaultRule::new(StoreFault::Stall)
    });
    let specs = create_timelines(&fixture.cluster.connect_client().await, 1, 1 << 20).await;
    writer.open_timeline(specs[0].id).unwrap();
    fixture.store.clear_faults();
    let events = timeout(TIMEOUT, writer.next_events()).await.unwrap();
    assert!(
        matches!(events[..], [(_, WriterEvent::Opened { .. })]),
        "{events:?}"
    );
}

#[tokio::test]
async fn absent_timeline_delays_no_other_opening_in_a_store_outage() {
    let fixture = Fixture::start(|_| ()).await;
    let specs = create_timelines(&fixture.cluster.connect_client().await, 1, 1 << 20).await;
    let addresses = fixture.cluster.get_log_node_addresses();
    let client = fixture.connect_to_nodes(Identity::Admin, &addresses).await;
    fixture.store.add_fault(FaultRule::new(StoreFault::Refusal));
    let mut writer = client.create_batch_writer(WriterOptions::default());
    for timeline in [ABSENT_TIMELINE, specs[0].id] {
        writer.open_timeline(timeline).unwrap();
    }
    let events = timeout(TIMEOUT, writer.next_events()).await.unwrap();
    assert!(
        matches!(events[..], [(id, WriterEvent::Opened { .. })] if id == specs[0].id),
        "{events:?}"
    );
}

#[tokio::test]
async fn refused_lookup_is_not_reported_as_an_unknown_timeline() {
    let fixture = Fixture::start(|_| ()).await;
    let addresses = fixture.cluster.get_log_node_addresses();
    let client = fixture.connect_to_nodes(Identity::Admin, &addresses).await;
    let mut writer = client.create_batch_writer(WriterOptions::default());
    for id in 0..=MAX_WATCHED_TIMELINES as u128 {
        writer.open_timeline(id.into()).unwrap();
    }
    for (_, event) in timeout(TIMEOUT, writer.next_events()).await.unwrap() {
        let has_cause = matches!(&event, WriterEvent::Failed(WriterError::Refused(Refusal::Unavailable(cause)))
            if cause.contains("at most"));
        assert!(has_cause, "{event:?}");
    }
}
