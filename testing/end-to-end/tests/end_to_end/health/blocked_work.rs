//! Faults that stop streams, reads or trimming while every node runs.

use walbroker_catalog::{Change, TimelineRequest};
use walbroker_core::Replacement;
use walbroker_harness::store_service::RequestMethod;

use super::*;

#[tokio::test]
async fn lost_joint_quorum_is_critical_in_every_view() {
    let directory = tempfile::tempdir().unwrap();
    let store = StoreService::start(StoreServiceSettings::new(directory.path())).unwrap();
    let store_settings = Some(store.get_store_settings("cluster"));
    let mut fixture =
        Fixture::start_with_settings(|it| (it.log_node_count, it.store) = (4, store_settings))
            .await;
    fixture.append_bytes(1000).await;
    let (client, timeline) = (
        fixture.cluster.connect_client().await,
        fixture.timeline.parse().unwrap(),
    );
    let membership = client.find_timeline(timeline).await.unwrap().membership;
    // Nodes 1 and 4 share a rack.
    let ids = if membership.contains(NodeId(1)) {
        [1, 4]
    } else {
        [4, 1]
    };
    let [leaving, joining] = ids.map(NodeId);
    let replacement = Replacement { leaving, joining };
    let changes = vec![Change::BeginMove {
        timeline,
        replacement,
    }];
    client
        .get_catalog_client()
        .commit_unconditionally(changes)
        .await
        .unwrap();
    fixture.wait_until_healthy().await;
    // The log nodes would otherwise restore the quorum by aborting the move.
    store.add_fault(FaultRule {
        key_prefix: "catalog/".into(),
        methods: vec![RequestMethod::Put],
        ..FaultRule::new(StoreFault::Refusal)
    });
    for name in [NodeName::LogNode(joining), LOG_NODES[1]] {
        fixture.cluster.get_node_mut(name).kill_process().unwrap();
    }
    fixture.wait_for_finding(Cause::NoQuorum, None).await;
    store.clear_faults();
    wait_until("the move is aborted", async || {
        let status = (fixture.run_check(&["timeline", "status", &fixture.timeline])).await;
        status["membership"]["version"] == 3
    })
    .await;
    fixture.append_bytes(1000).await;
}

/// Returns a cluster whose timeline has no consumer, and has lost its trimmed first segment. Also
/// returns a function that restores the segment.
async fn start_with_lost_segment() -> (Fixture, impl FnOnce()) {
    let mut fixture = Fixture::start_with_settings(|settings| settings.store = None).await;
    let arguments = [
        "timeline",
        "create",
        "--no-consumer",
        "--segment-size=64KiB",
    ];
    fixture.timeline = fixture.cluster.run_command(&arguments).await.trim().into();
    fixture.append_bytes(SEGMENT_BYTES).await;
    wait_until("every replica has trimmed", async || {
        let status = fixture
            .run_check(&["timeline", "status", &fixture.timeline])
            .await;
        (status["replicas"].as_array().unwrap().iter())
            .all(|replica| replica["state"]["progress"]["start_lsn"] == SEGMENT_BYTES)
    })
    .await;
    let key = format_segment_key(fixture.timeline.parse().unwrap(), SegmentIndex(0));
    let directory = &fixture.cluster.get_settings().directory;
    let (path, backup_path) = (directory.join("store").join(key), directory.join("segment"));
    std::fs::rename(&path, &backup_path).unwrap();
    (fixture, || std::fs::rename(backup_path, path).unwrap())
}

#[tokio::test]
async fn failing_reads_are_shown_until_the_segment_returns() {
    let (fixture, restore_segment) = start_with_lost_segment().await;
    let repeat_reads = async {
        loop {
            let command = fixture
                .cluster
                .build_command(&["timeline", "read", &fixture.timeline]);
            tokio::process::Command::from(command)
                .kill_on_drop(true)
                .output()
                .await
                .unwrap();
        }
    };
    tokio::select! {
        () = fixture.wait_for_finding(Cause::ReadsFailing, None) => {}
        () = repeat_reads => {}
    }
    restore_segment();
    fixture.wait_until_healthy().await;
}

#[tokio::test]
async fn lost_segment_that_nobody_reads_is_shown_until_it_returns() {
    let (fixture, restore_segment) = start_with_lost_segment().await;
    fixture.wait_for_finding(Cause::SegmentMissing, None).await;
    restore_segment();
    fixture.wait_until_healthy().await;
}

#[tokio::test]
async fn stalled_stream_is_shown_only_on_its_own_timeline() {
    let mut fixture = Fixture::start_with_settings(|settings| {
        settings.log_node_count = 6;
        // A timeline that hibernates has no stream.
        settings.log_node_arguments = vec!["--hibernation-delay=24h".into()];
    })
    .await;
    let client = fixture.cluster.connect_client().await;
    let requests = [[1, 2, 3], [4, 5, 6]].map(|ids| TimelineRequest {
        members: Some(ids.map(NodeId)),
        ..TimelineRequest::new(u128::from(ids[0]).into())
    });
    client
        .get_catalog_client()
        .create_timelines(&requests)
        .await
        .unwrap();
    fixture.timeline = requests[1].id.to_string();
    fixture.append_bytes(1000).await;
    fixture.wait_until_healthy().await;
    let names = [4, 5, 6].map(|id| NodeName::LogNode(NodeId(id)));
    for name in names {
        fixture.cluster.get_node_mut(name).kill_process().unwrap();
    }
    fixture.wait_for_finding(Cause::StreamStalled, None).await;
    // The broker has no replica's report left, and learns the members from the page server.
    fixture.wait_for_finding(Cause::NoQuorum, None).await;
    fixture.wait_for_finding(Cause::NodeDown, Some(6)).await;
    let other_timeline = requests[0].id.to_string();
    wait_until("the other timeline is ok", async || {
        fixture
            .run_check(&["timeline", "status", &other_timeline])
            .await["health"]
            == "ok"
    })
    .await;
    for name in names {
        fixture.cluster.start_node(name).await.unwrap();
    }
    fixture.wait_until_healthy().await;
}

#[tokio::test]
async fn absent_external_consumer_is_shown_until_it_is_retired() {
    let mut fixture = Fixture::start_with_settings(|_| {}).await;
    let arguments = [
        "timeline",
        "create",
        "--external-consumer=5000",
        "--segment-size=64KiB",
    ];
    fixture.timeline = fixture.cluster.run_command(&arguments).await.trim().into();
    fixture.append_bytes(SEGMENT_BYTES).await;
    fixture.wait_for_finding(Cause::ConsumerAbsent, None).await;
    let arguments = [
        "timeline",
        "set-consumer",
        &fixture.timeline,
        "--no-consumer",
    ];
    fixture.cluster.run_command(&arguments).await;
    fixture.wait_until_healthy().await;
}

#[tokio::test]
async fn idle_fleet_probes_the_writes_of_its_store() {
    let directory = tempfile::tempdir().unwrap();
    let store = StoreService::start(StoreServiceSettings::new(directory.path())).unwrap();
    let store_settings = Some(store.get_store_settings("cluster"));
    let fixture = Fixture::start_with_settings(|it| it.store = store_settings).await;
    fixture.wait_until_healthy().await;
    // It spares the write counters, which would reveal a failure only after a minute.
    store.add_fault(FaultRule {
        key_prefix: "probes/node-1".into(),
        methods: vec![RequestMethod::Put],
        ..FaultRule::new(StoreFault::Refusal)
    });
    fixture.wait_for_finding(Cause::StoreFailing, Some(1)).await;
    store.clear_faults();
    fixture.wait_until_healthy().await;
}

#[tokio::test]
async fn refused_registration_is_shown_until_it_ends() {
    // Only an awake replica registers with the broker.
    let mut cluster = TestCluster::create(|settings| {
        settings.log_node_arguments = vec!["--hibernation-delay=1h".into()];
    })
    .await;
    cluster
        .get_node_mut(BROKER)
        .arguments
        .push("--max-session-timelines=1".into());
    let fixture = Fixture::start(cluster).await;
    let client = fixture.cluster.connect_client().await;
    let wake_timeline = async |timeline: &str| {
        let writer = client.open_writer(timeline.trim().parse().unwrap());
        writer.await.unwrap()
    };
    let _first_writer = wake_timeline(&fixture.timeline).await;
    fixture.wait_until_healthy().await;
    let timeline = fixture.cluster.run_command(&["timeline", "create"]).await;
    let _second_writer = wake_timeline(&timeline).await;
    fixture
        .wait_for_finding(Cause::BrokerRefused, Some(1))
        .await;
    fixture
        .cluster
        .run_command(&["timeline", "delete", timeline.trim()])
        .await;
    fixture.wait_until_healthy().await;
}

#[tokio::test]
async fn timeline_without_any_page_server_is_critical_in_every_view() {
    let mut fixture = Fixture::start_with_settings(|_| {}).await;
    fixture.wait_until_healthy().await;
    let page_server = NodeName::PageServer(NodeId(1001));
    fixture
        .cluster
        .get_node_mut(page_server)
        .kill_process()
        .unwrap();
    fixture.wait_for_finding(Cause::NoPageServer, None).await;
}
