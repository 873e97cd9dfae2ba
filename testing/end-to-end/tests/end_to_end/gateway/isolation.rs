//! A call that is slow or fails affects no other call of its client, its timeline or its gateway.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use walbroker_catalog::{Change, ConsumerSpec, DatabaseSpec, TimelineRequest};
use walbroker_client::ClientError;
use walbroker_client::internal::{TimelinePins, connect_with_pins};
use walbroker_core::Lsn;
use walbroker_harness::store_service::{FaultRule, StoreFault, StoreService, StoreServiceSettings};
use walbroker_proto::MAX_STREAM_COUNT;
use walbroker_proto::v1::SubscribeRequest;
use walbroker_remote_store::CatalogQuery;

use super::proxy::Proxy;
use super::*;
use crate::support::wait_until;

const GATEWAY: NodeName = NodeName::Gateway(NodeId(1));

/// Returns a timeline whose log exceeds what a stalled call buffers, and its end.
async fn create_long_timeline(cluster: &TestCluster) -> (TimelineId, Lsn) {
    let timeline = create_timeline(cluster).await.parse().unwrap();
    let client = cluster.connect_client().await;
    let (writer, mut end_lsn) = (client.open_writer(timeline).await.unwrap(), Lsn(0));
    for _ in 0..32 {
        end_lsn = writer.append(vec![7; 1 << 20]).await.unwrap();
    }
    (timeline, end_lsn)
}

async fn wait_for_subscribed_bytes(cluster: &TestCluster, min_bytes: u32) {
    wait_until(
        "the paused subscriptions have filled their windows",
        async || {
            let byte_count = (cluster.get_node(GATEWAY))
                .fetch_metric("walbroker_gateway_subscribed_bytes_total")
                .await;
            byte_count.unwrap() >= f64::from(min_bytes)
        },
    )
    .await;
}

#[tokio::test]
async fn paused_subscriptions_stall_no_other_call_of_their_client() {
    let cluster = start_cluster().await;
    let (timeline, end_lsn) = create_long_timeline(&cluster).await;
    let proxy = Proxy::start(&cluster, Duration::ZERO).await;
    let client = proxy.create_client(&cluster, TIMEOUT);
    let writer = client.open_writer(timeline).await.unwrap();
    let mut chunks = client.follow_timeline(timeline, Some(end_lsn));
    writer.append("a").await.unwrap();
    assert_eq!(chunks.next().await.unwrap().unwrap().1, "a");
    let initial_count = proxy.connection_count.load(Relaxed);
    let mut paused_streams = Vec::new();
    for _ in 0..3 {
        let mut chunks = client.follow_timeline(timeline, Some(Lsn(0)));
        chunks.next().await.unwrap().unwrap();
        paused_streams.push(chunks);
    }
    wait_for_subscribed_bytes(&cluster, 3 * (4 << 20)).await;

    writer.append("b").await.unwrap();
    assert_eq!(chunks.next().await.unwrap().unwrap().1, "b");
    assert_eq!(proxy.connection_count.load(Relaxed), initial_count);
}

#[tokio::test]
async fn client_writes_and_delivers_with_more_subscriptions_than_a_connection_has_streams() {
    let cluster = start_cluster().await;
    let timeline = create_timeline(&cluster).await.parse().unwrap();
    let client = Proxy::start(&cluster, Duration::ZERO)
        .await
        .create_client(&cluster, TIMEOUT);
    let stream_count = MAX_STREAM_COUNT + 100;
    let receive_chunk = async |_| {
        let mut chunks = client.follow_timeline(timeline, Some(Lsn(0)));
        assert_eq!(chunks.next().await.unwrap().unwrap().1, "a");
    };
    let append = async {
        wait_until("every subscription is open", async || {
            let gateway = cluster.get_node(GATEWAY);
            let count = gateway
                .fetch_metric("walbroker_gateway_subscriptions")
                .await;
            count.unwrap() == f64::from(stream_count)
        })
        .await;
        let writer = client.open_writer(timeline).await.unwrap();
        writer.append("a").await.unwrap();
    };
    tokio::join!(join_all((0..stream_count).map(receive_chunk)), append);
}

#[tokio::test]
async fn subscription_waits_for_a_quorum_beside_a_stalled_one() {
    let mut cluster = start_cluster().await;
    let (timeline, end_lsn) = create_long_timeline(&cluster).await;
    let proxy = Proxy::start(&cluster, Duration::ZERO).await;
    let [mut stalled_chunks, mut chunks] = [0, end_lsn.0 - 1].map(|lsn| {
        let client = proxy.create_client(&cluster, Duration::from_secs(9));
        client.follow_timeline(timeline, Some(Lsn(lsn)))
    });
    stalled_chunks.next().await.unwrap().unwrap();
    chunks.next().await.unwrap().unwrap();
    wait_for_subscribed_bytes(&cluster, 4 << 20).await;
    let names = [1, 2].map(|id| NodeName::LogNode(NodeId(id)));
    for name in names {
        cluster.get_node_mut(name).kill_process().unwrap();
    }
    let next_chunk = tokio::spawn(async move { chunks.next().await });

    // Each call starts, and fails at the feed's next check. Together they outlast the client's timeout.
    let (mut stub, mut failure_count) = (connect_stub(&cluster, 1, WRITER), 0);
    wait_until("calls start although their feed has failed", async || {
        let request = SubscribeRequest {
            timeline: timeline.to_string(),
            start_lsn: Some(end_lsn.0),
            repair_epoch: None,
        };
        if let Ok(mut responses) = stub.subscribe(request).await {
            responses.get_mut().message().await.unwrap();
            expect_reason(responses.get_mut().message().await, Reason::Unavailable);
            failure_count += 1;
        }
        failure_count == 10
    })
    .await;
    for name in names {
        cluster.start_node(name).await.unwrap();
    }
    let writer = create_client(&cluster, WRITER).open_writer(timeline).await;
    writer.unwrap().append("a").await.unwrap();
    let chunk = next_chunk.await.unwrap().unwrap().unwrap();
    assert_eq!(chunk, (end_lsn, "a".into()));
}

/// Also returns the directory of the store.
async fn start_with_store_service() -> (tempfile::TempDir, StoreService, TestCluster) {
    let directory = tempfile::tempdir().unwrap();
    let store = StoreService::start(StoreServiceSettings::new(directory.path())).unwrap();
    let cluster = TestCluster::start(|settings| {
        (settings.store, settings.page_server_count) = (Some(store.get_store_settings("fleet")), 0);
    })
    .await;
    (directory, store, cluster)
}

#[tokio::test]
async fn lookups_by_name_succeed_in_any_number_and_beside_an_unknown_one_in_a_store_outage() {
    let (_directory, store, cluster) = start_with_store_service().await;
    let admin = cluster.connect_client().await;
    let databases = Vec::from_iter((1..=200).map(|low| DatabaseSpec {
        name: format!("d{low}"),
        timeline: TimelineId { high: 1 << 62, low }.with_postgres_timeline(1),
        server: None,
    }));
    let requests = Vec::from_iter(databases.iter().map(|database| TimelineRequest {
        consumer: Some(ConsumerSpec::NONE),
        start_lsn: Lsn(16 << 20),
        ..TimelineRequest::new(database.timeline)
    }));
    let changes = databases.iter().cloned().map(Change::PutDatabase).collect();
    let catalog = admin.get_catalog_client();
    catalog.create_timelines(&requests).await.unwrap();
    catalog.commit_unconditionally(changes).await.unwrap();

    let (nodes, pins) = (
        cluster.get_log_node_addresses(),
        Some(TimelinePins::new(1000)),
    );
    let query = CatalogQuery::default();
    let catalog = connect_with_pins(admin.get_transport(), &nodes, query, pins, TIMEOUT)
        .await
        .unwrap();
    let look_up = async |database: &DatabaseSpec| {
        let catalog = catalog.look_up_database(&database.name).await.unwrap();
        assert_eq!(catalog.get_database(&database.name), Some(database));
        assert!(catalog.get_timeline(database.timeline).is_some());
    };
    join_all(databases[2..].iter().map(&look_up)).await;

    store.add_fault(FaultRule::new(StoreFault::Refusal));
    let look_up_unknown = async {
        loop {
            _ = catalog.look_up_database("unknown").await;
        }
    };
    let look_up_known = async {
        for database in &databases[..4] {
            look_up(database).await;
        }
    };
    tokio::select! {
        biased;
        _ = look_up_unknown => {}
        () = look_up_known => {}
    }
}

/// The first update of each watch replaces the catalog, which nothing else changes during the outage.
#[tokio::test]
async fn unknown_id_in_a_store_outage_does_not_restart_the_shared_watch() {
    let (_directory, store, cluster) = start_with_store_service().await;
    let settings = cluster.create_transport_settings(Identity::Admin).unwrap();
    let (transport, nodes) = (
        Transport::new(&settings).unwrap(),
        cluster.get_log_node_addresses(),
    );
    let connect = async |timeout| {
        let (query, pins) = (CatalogQuery::default(), TimelinePins::new(100));
        let catalog = connect_with_pins(&transport, &nodes, query, Some(pins), timeout).await;
        catalog.map(|catalog| walbroker_client::Client::new(transport.clone(), catalog, timeout))
    };
    let client = connect(TIMEOUT).await.unwrap();
    store.add_fault(FaultRule::new(StoreFault::Refusal));
    // A stall of the machine can restart a watch too.
    wait_until("a lookup fails without a restart", async || {
        let Ok(client) = connect(Duration::from_secs(15)).await else {
            return false;
        };
        let mut catalogs = client.get_catalog_client().subscribe();
        catalogs.mark_unchanged();
        let error = client.find_timeline(1.into()).await.unwrap_err();
        error.to_string().contains("503") && !catalogs.has_changed().unwrap()
    })
    .await;

    let end_outage = async {
        tokio::time::sleep(Duration::from_secs(5)).await;
        store.clear_faults();
    };
    let (result, ()) = tokio::join!(client.find_timeline(1.into()), end_outage);
    assert!(matches!(result, Err(ClientError::Catalog(_))), "{result:?}");
}
