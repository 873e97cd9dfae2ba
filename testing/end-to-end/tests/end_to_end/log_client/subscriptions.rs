//! Subscriptions of the client library, and `timeline read --follow`.

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::join_all;
use tokio::task::JoinHandle;
use walbroker_catalog::{CatalogError, ConsumerSpec, TimelineRequest};
use walbroker_client::{Client, ClientError, SubscriptionItem};
use walbroker_core::protocol::Refusal;
use walbroker_core::{Lsn, NodeId, TimelineId};
use walbroker_local_cluster::NodeName;

use super::{
    SEGMENT_BYTES, create_short_timeout_client, generate_data, get_log_node, start_cluster,
};
use crate::support::{TIMEOUT, expect_success, wait_until};

async fn create_timeline_without_consumer(client: &Client, start_lsn: Lsn) -> TimelineId {
    let request = TimelineRequest {
        consumer: Some(ConsumerSpec::NONE),
        segment_size: SEGMENT_BYTES.try_into().unwrap(),
        start_lsn,
        ..TimelineRequest::new(rand::random::<u128>().into())
    };
    let catalog = client.get_catalog_client();
    catalog.create_timelines(&[request]).await.unwrap()[0].id
}

/// Collects the log from `lsn` to the seal.
fn spawn_subscriber(client: &Client, timeline: TimelineId, lsn: Lsn) -> JoinHandle<Vec<u8>> {
    let chunks = client.get_reader().follow_timeline(timeline, lsn);
    tokio::spawn(async move {
        let chunks = tokio::time::timeout(TIMEOUT, chunks.try_collect::<Vec<Bytes>>()).await;
        chunks.unwrap().unwrap().concat()
    })
}

#[tokio::test]
async fn subscribers_receive_each_byte_once_through_restarts_and_elections() {
    let (mut cluster, client, _) = start_cluster().await;
    let timeline = create_timeline_without_consumer(&client, Lsn(0)).await;
    let data = generate_data(6 * 600_000);
    // These have streams of their own.
    let other_clients = join_all([(); 3].map(|()| cluster.connect_client())).await;
    let clients = std::iter::repeat_n(&client, 20).chain(&other_clients);
    let start_lsns = (0..).step_by(150_001);
    let subscribers = Vec::from_iter(
        clients
            .zip(start_lsns)
            .map(|(client, lsn)| (lsn, spawn_subscriber(client, timeline, Lsn(lsn as u64)))),
    );
    for (id, part) in (1..=3).cycle().zip(data.chunks(600_000)) {
        let writer = client.open_writer(timeline).await.unwrap();
        for (index, record) in part.chunks(6000).enumerate() {
            if index == 50 {
                get_log_node(&mut cluster, id).kill_process().unwrap();
            }
            writer.append(data.slice_ref(record)).await.unwrap();
        }
        let name = NodeName::LogNode(NodeId(id));
        cluster.start_node(name).await.unwrap();
    }
    client.seal_timeline(timeline).await.unwrap();
    for (lsn, subscriber) in subscribers {
        assert!(subscriber.await.unwrap() == data[lsn..], "from LSN {lsn}");
    }
}

#[tokio::test]
async fn stalled_subscriber_holds_back_neither_trimming_nor_other_subscribers() {
    let (_cluster, client, _) = start_cluster().await;
    let (timeline, reader) = (
        create_timeline_without_consumer(&client, Lsn(0)).await,
        client.get_reader(),
    );
    let mut stalled = reader.subscribe(timeline, Lsn(0)).await.unwrap();
    let subscriber = spawn_subscriber(&client, timeline, Lsn(0));
    // More than the shared buffer and a session's window.
    let data = generate_data(80 * SEGMENT_BYTES as usize);
    let writer = client.open_writer(timeline).await.unwrap();
    for part in data.chunks(SEGMENT_BYTES as usize) {
        writer.append(data.slice_ref(part)).await.unwrap();
    }
    let end_lsn = client.seal_timeline(timeline).await.unwrap();
    assert!(subscriber.await.unwrap() == data);
    for node in [1, 2, 3].map(NodeId) {
        wait_until("the whole log is trimmed", async || {
            let state = reader.get_replica_state(node, timeline).await.unwrap();
            state.progress.start_lsn == end_lsn
        })
        .await;
    }

    let item = stalled.peek_item().await.unwrap();
    assert!(matches!(item, SubscriptionItem::Gap(range) if range.start == Lsn(0)));
    let mut received = Vec::new();
    while let Some(chunk) = stalled.next_chunk().await.unwrap() {
        received.extend_from_slice(&chunk);
    }
    assert!(received == data);
}

#[tokio::test]
async fn subscription_reports_a_deletion_and_an_lsn_before_the_start() {
    let (_cluster, client, _) = start_cluster().await;
    let start_lsn = Lsn(SEGMENT_BYTES);
    let timeline = create_timeline_without_consumer(&client, start_lsn).await;
    let reader = client.get_reader();
    let mut subscription = reader.subscribe(timeline, Lsn(0)).await.unwrap();
    let error = subscription.next_chunk().await.unwrap_err();
    let expected = Refusal::BeforeStart { start_lsn };
    assert!(
        matches!(&error, ClientError::Refused { refusal, .. } if *refusal == expected),
        "{error}"
    );

    let mut subscription = reader.subscribe(timeline, start_lsn).await.unwrap();
    let writer = client.open_writer(timeline).await.unwrap();
    writer.append("record").await.unwrap();
    assert_eq!(subscription.next_chunk().await.unwrap().unwrap(), "record");
    let catalog = client.get_catalog_client();
    catalog.delete_timelines(&[timeline]).await.unwrap();
    let error = subscription.next_chunk().await.unwrap_err();
    assert!(
        matches!(
            error,
            ClientError::Catalog(CatalogError::DeletedTimeline(_))
        ),
        "{error}"
    );
}

#[tokio::test]
async fn subscription_fails_without_a_quorum_and_then_continues() {
    let (mut cluster, client, timeline) = start_cluster().await;
    let short_client = create_short_timeout_client(&client);
    let reader = short_client.get_reader();
    let mut subscription = reader.subscribe(timeline, Lsn(0)).await.unwrap();
    for id in [1, 2] {
        get_log_node(&mut cluster, id).kill_process().unwrap();
    }
    let error = subscription.next_chunk().await.unwrap_err();
    let ClientError::NoQuorum { causes, .. } = &error else {
        panic!("{error}");
    };
    assert!(
        [1, 2]
            .map(NodeId)
            .iter()
            .all(|id| causes.0.contains_key(id))
    );

    let name = NodeName::LogNode(NodeId(1));
    cluster.start_node(name).await.unwrap();
    let writer = client.open_writer(timeline).await.unwrap();
    writer.append("record").await.unwrap();
    wait_until("the subscription continues", async || {
        let result = subscription.next_chunk().await;
        result.is_ok_and(|chunk| chunk.unwrap() == "record")
    })
    .await;
}

#[tokio::test]
async fn follow_command_exits_after_the_last_byte_of_a_sealed_timeline() {
    let (cluster, client, timeline) = start_cluster().await;
    let command = cluster.build_command(&["timeline", "read", &timeline.to_string(), "--follow"]);
    let write_and_seal = async {
        let writer = client.open_writer(timeline).await.unwrap();
        writer.append("first, ").await.unwrap();
        writer.append("second").await.unwrap();
        client.seal_timeline(timeline).await.unwrap();
    };
    let (output, ()) = tokio::join!(expect_success(command, b""), write_and_seal);
    assert_eq!(output, b"first, second");
}
