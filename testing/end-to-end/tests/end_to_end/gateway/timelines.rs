//! Creating, describing and reading timelines.

use walbroker_core::Lsn;
use walbroker_proto::v1::DescribeTimelineRequest;
use walbroker_proto::v1::create_timeline_request::Consumer;

use super::*;

fn build_read(timeline: &str, start_lsn: Option<u64>, end_lsn: Option<u64>) -> ReadRequest {
    ReadRequest {
        timeline: timeline.to_owned(),
        start_lsn,
        end_lsn,
    }
}

#[tokio::test]
async fn creation_is_idempotent_and_needs_an_administrator() {
    let cluster = start_cluster().await;
    let request = build_creation();
    let result = connect_stub(&cluster, 1, WRITER)
        .create_timeline(request.clone())
        .await;
    expect_reason(result, Reason::PermissionDenied);

    let mut descriptions = Vec::new();
    for gateway_id in [1, 2] {
        let mut stub = connect_stub(&cluster, gateway_id, Identity::Admin);
        descriptions.push(
            stub.create_timeline(request.clone())
                .await
                .unwrap()
                .into_inner(),
        );
    }
    assert_eq!(descriptions[0], descriptions[1]);
    assert_eq!(
        (descriptions[0].tenant, descriptions[0].segment_size),
        (TENANT, 16 << 20)
    );

    let mut stub = connect_stub(&cluster, 1, Identity::Admin);
    let mut expect_failure = async |adjust: fn(&mut CreateTimelineRequest), reason, text| {
        let mut request = request.clone();
        adjust(&mut request);
        let failure = expect_reason(stub.create_timeline(request).await, reason);
        assert!(failure.message.contains(text), "{failure}");
    };
    let invalid = Reason::InvalidArgument;
    expect_failure(
        |request| request.tenant = 8,
        Reason::TimelineExists,
        "other parameters",
    )
    .await;
    expect_failure(
        |request| request.segment_size = 3000,
        invalid,
        "segment_size 3000",
    )
    .await;
    expect_failure(|request| request.start_lsn = 5, invalid, "start_lsn 5").await;
    expect_failure(
        |request| request.timeline = "x".repeat(1 << 20),
        invalid,
        "hexadecimal",
    )
    .await;
    let request_page_server = |request: &mut CreateTimelineRequest| {
        *request = build_creation();
        request.consumer = Some(Consumer::HasPageServer(true));
    };
    expect_failure(
        request_page_server,
        Reason::Refused,
        "no active page server",
    )
    .await;
}

#[tokio::test]
async fn read_returns_committed_ranges_in_bounded_messages() {
    let cluster = start_cluster().await;
    let timeline = create_timeline(&cluster).await;
    let log: Vec<u8> = (0..5_000_000).map(|index| (index % 251) as u8).collect();
    let client = cluster.connect_client().await;
    let writer = client.open_writer(timeline.parse().unwrap()).await.unwrap();
    writer.append(log.clone()).await.unwrap();

    let mut stub = connect_stub(&cluster, 2, WRITER);
    let request = DescribeTimelineRequest {
        timeline: timeline.clone(),
    };
    let description = stub.describe_timeline(request).await.unwrap().into_inner();
    assert_eq!(description.commit_lsn, 5_000_000);
    for (start_lsn, end_lsn) in [
        (None, None),
        (Some(3), Some(1_048_580)),
        (Some(5_000_000), None),
    ] {
        let response = stub.read(build_read(&timeline, start_lsn, end_lsn)).await;
        let (mut chunks, mut lsn) = (response.unwrap().into_inner(), start_lsn.unwrap_or(0));
        while let Some(chunk) = chunks.try_next().await.unwrap() {
            assert_eq!(chunk.lsn, lsn);
            assert!(log[lsn as usize..].starts_with(&chunk.data));
            lsn += chunk.data.len() as u64;
        }
        assert_eq!(lsn, end_lsn.unwrap_or(5_000_000));
    }
    let result = stub.read(build_read(&timeline, None, Some(u64::MAX))).await;
    assert_eq!(
        expect_reason(result, Reason::AfterEnd).lsn,
        Some(Lsn(5_000_000))
    );
    let result = stub.read(build_read(&timeline, Some(2), Some(1))).await;
    expect_reason(result, Reason::InvalidArgument);
}

#[tokio::test]
async fn foreign_timeline_is_indistinguishable_from_a_deleted_or_unknown_one() {
    let cluster = start_cluster().await;
    let (request, client) = (build_creation(), cluster.connect_client().await);
    let timeline = request.timeline.clone();
    let read_as = async |identity| {
        let mut stub = connect_stub(&cluster, 1, identity);
        stub.read(build_read(&timeline, None, None)).await
    };
    let stranger = Identity::Writer(TenantId(8));
    let unknown = expect_reason(read_as(stranger).await, Reason::UnknownTimeline);

    let mut stub = connect_stub(&cluster, 2, Identity::Admin);
    stub.create_timeline(request).await.unwrap();
    read_as(WRITER).await.unwrap();
    assert_eq!(Failure::from(read_as(stranger).await.unwrap_err()), unknown);
    for identity in [
        Identity::Consumer(NodeId(50), TenantId(TENANT)),
        Identity::Broker,
    ] {
        expect_reason(read_as(identity).await, Reason::PermissionDenied);
    }

    let timelines = [timeline.parse().unwrap()];
    client
        .get_catalog_client()
        .delete_timelines(&timelines)
        .await
        .unwrap();
    crate::support::wait_until("the gateway knows of the deletion", async || {
        read_as(WRITER)
            .await
            .is_err_and(|status| Failure::from(status) == unknown)
    })
    .await;
    assert_eq!(Failure::from(read_as(stranger).await.unwrap_err()), unknown);
}
