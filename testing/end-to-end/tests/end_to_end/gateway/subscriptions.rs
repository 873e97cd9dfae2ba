//! The `Subscribe` call.

use bytes::Bytes;
use tonic::Streaming;
use walbroker_catalog::Change;
use walbroker_core::{Lsn, NodeId, TenantId};
use walbroker_local_cluster::NodeName;
use walbroker_proto::Identity;
use walbroker_proto::gateway::Reason;
use walbroker_proto::v1::create_timeline_request::Consumer;
use walbroker_proto::v1::{CreateTimelineRequest, SubscribeRequest, SubscribeResponse};

use super::{
    Stub, TENANT, WRITER, build_creation, connect_stub, create_timeline, expect_reason,
    start_cluster,
};
use crate::support::{TIMEOUT, TestCluster};

const GATEWAY: NodeName = NodeName::Gateway(NodeId(1));

/// Returns the call and the LSN of its first response.
async fn subscribe(
    stub: &mut Stub,
    timeline: &str,
    start_lsn: Option<u64>,
) -> tonic::Result<(Streaming<SubscribeResponse>, u64)> {
    let timeline = timeline.to_owned();
    let request = SubscribeRequest {
        timeline,
        start_lsn,
        repair_epoch: None,
    };
    let mut responses = stub.subscribe(request).await?.into_inner();
    let first_response = responses.message().await?.unwrap();
    assert!(first_response.data.is_empty());
    Ok((responses, first_response.lsn))
}

/// Asserts that the call delivers exactly `expected` from `lsn` on, and then the seal.
async fn expect_log(mut responses: Streaming<SubscribeResponse>, mut lsn: u64, expected: Bytes) {
    loop {
        let response = tokio::time::timeout(TIMEOUT, responses.message()).await;
        let response = response.unwrap().unwrap().unwrap();
        assert_eq!(response.lsn, lsn);
        if response.is_sealed {
            assert_eq!(lsn, expected.len() as u64);
            return assert_eq!(responses.message().await.unwrap(), None);
        }
        assert!(!response.data.is_empty());
        assert!(expected[lsn as usize..].starts_with(&response.data));
        lsn += response.data.len() as u64;
        assert!((lsn..=expected.len() as u64).contains(&response.commit_lsn));
    }
}

fn generate_data(byte_count: usize) -> Bytes {
    let mut data = vec![0; byte_count];
    rand::fill(&mut data[..]);
    data.into()
}

fn read_peak_bytes(cluster: &TestCluster) -> u64 {
    cluster
        .get_node(GATEWAY)
        .read_usage()
        .unwrap()
        .peak_rss_bytes
}

#[tokio::test]
async fn hundred_subscribers_receive_each_byte_once_through_a_killed_log_node() {
    let mut cluster = start_cluster().await;
    let (timeline, client) = (
        create_timeline(&cluster).await,
        cluster.connect_client().await,
    );
    let mut stub = connect_stub(&cluster, 1, WRITER);
    let (data, id) = (generate_data(100 * 3000), timeline.parse().unwrap());
    let writer = client.open_writer(id).await.unwrap();
    let mut subscribers = Vec::new();
    for (index, record) in (0..).zip(data.chunks(3000)) {
        if index == 50 {
            let node = cluster.get_node_mut(NodeName::LogNode(NodeId(1)));
            node.kill_process().unwrap();
        }
        let start_lsn = (index % 2 == 0).then_some(index * 7);
        let (responses, lsn) = subscribe(&mut stub, &timeline, start_lsn).await.unwrap();
        assert_eq!(lsn, start_lsn.unwrap_or(index * 3000));
        subscribers.push(tokio::spawn(expect_log(responses, lsn, data.clone())));
        writer.append(data.slice_ref(record)).await.unwrap();
    }
    client.seal_timeline(id).await.unwrap();
    for subscriber in subscribers {
        subscriber.await.unwrap();
    }
}

#[tokio::test]
async fn stalled_subscribers_cost_bounded_memory_and_stop_no_other() {
    const STALLED_COUNT: usize = 20;
    const LOG_BYTES: usize = 96 << 20;
    let cluster = start_cluster().await;
    let (timeline, client) = (
        create_timeline(&cluster).await,
        cluster.connect_client().await,
    );
    let mut calls = Vec::new();
    for _ in 0..=STALLED_COUNT {
        let mut stub = connect_stub(&cluster, 1, WRITER);
        calls.push(subscribe(&mut stub, &timeline, Some(0)).await.unwrap().0);
    }
    let (data, id) = (generate_data(LOG_BYTES), timeline.parse().unwrap());
    let subscriber = tokio::spawn(expect_log(calls.pop().unwrap(), 0, data.clone()));
    let initial_bytes = read_peak_bytes(&cluster);
    let writer = client.open_writer(id).await.unwrap();
    for record in data.chunks(1 << 20) {
        writer.append(data.slice_ref(record)).await.unwrap();
    }
    client.seal_timeline(id).await.unwrap();
    subscriber.await.unwrap();
    // The feed has at most 64 MiB. A queue for each stalled call would have 20 copies of the log.
    let added_bytes = read_peak_bytes(&cluster).saturating_sub(initial_bytes);
    assert!(added_bytes < 2 * LOG_BYTES as u64, "{added_bytes}");
    expect_log(calls.pop().unwrap(), 0, data).await;
}

#[tokio::test]
async fn subscription_names_the_cause_of_its_refusal_or_end() {
    let mut cluster = start_cluster().await;
    let (client, consumer) = (cluster.connect_client().await, NodeId(5000));
    let (start_lsn, mut stub) = (16 << 20, connect_stub(&cluster, 1, WRITER));
    let creation = CreateTimelineRequest {
        start_lsn,
        consumer: Some(Consumer::ExternalConsumer(consumer.0)),
        ..build_creation()
    };
    let (timeline, id) = (
        creation.timeline.clone(),
        creation.timeline.parse().unwrap(),
    );
    let mut admin_stub = connect_stub(&cluster, 1, Identity::Admin);
    admin_stub.create_timeline(creation).await.unwrap();

    let result = subscribe(&mut stub, "no id", None).await;
    expect_reason(result, Reason::InvalidArgument);
    let result = subscribe(&mut stub, &timeline, Some(0)).await;
    let failure = expect_reason(result, Reason::BeforeStart);
    assert_eq!(failure.lsn, Some(Lsn(start_lsn)));
    let mut foreign_stub = connect_stub(&cluster, 1, Identity::Writer(TenantId(TENANT + 1)));
    let result = subscribe(&mut foreign_stub, &timeline, None).await;
    expect_reason(result, Reason::UnknownTimeline);

    let identity = Identity::Consumer(consumer, TenantId(TENANT));
    let mut consumer_stub = connect_stub(&cluster, 1, identity);
    let (mut responses, _) = subscribe(&mut consumer_stub, &timeline, None)
        .await
        .unwrap();
    let (catalog, node) = (client.get_catalog_client(), None);
    let changes = vec![Change::SetConsumer { timeline: id, node }];
    catalog.commit_unconditionally(changes).await.unwrap();
    let writer = client.open_writer(id).await.unwrap();
    let result = tokio::time::timeout(TIMEOUT, async {
        loop {
            writer.append("record").await.unwrap();
            responses.message().await?;
        }
    });
    expect_reason::<()>(result.await.unwrap(), Reason::PermissionDenied);

    let mut other_stub = connect_stub(&cluster, 2, WRITER);
    let (mut responses, _) = subscribe(&mut other_stub, &timeline, None).await.unwrap();
    let other_gateway = NodeName::Gateway(NodeId(2));
    cluster.stop_node(other_gateway).await.unwrap();
    let failure = walbroker_proto::gateway::Failure::from(responses.message().await.unwrap_err());
    assert_eq!(failure.reason, Reason::Unavailable);

    let (mut responses, _) = subscribe(&mut stub, &timeline, None).await.unwrap();
    catalog.delete_timelines(&[id]).await.unwrap();
    expect_reason(responses.message().await, Reason::UnknownTimeline);
}
