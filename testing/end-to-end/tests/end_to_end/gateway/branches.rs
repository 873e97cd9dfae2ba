//! Branches, through a gateway and the command line.

use std::time::{Duration, SystemTime};

use futures::StreamExt;
use walbroker_catalog::{ConsumerSpec, TimelineRequest};
use walbroker_client::{BranchRequest, ForkPoint};
use walbroker_core::Lsn;

use super::retention::{create_log, expect_failure_reason, start_consumer, to_lsn};
use super::*;
use crate::support::{expect_failure, expect_success, wait_until};

fn build_request(parent: TimelineId, point: ForkPoint) -> BranchRequest {
    BranchRequest::new(rand::random::<u128>().into(), parent, point)
}

async fn append_text(client: &GatewayClient, timeline: TimelineId, text: &'static str) -> Lsn {
    let writer = client.open_writer(timeline).await.unwrap();
    writer.append(text).await.unwrap()
}

#[tokio::test]
async fn every_interface_reads_the_parent_below_the_fork_and_the_branch_above() {
    let (cluster, consumer_id) = (start_cluster().await, NodeId(5000));
    let (parent, content) = create_log(&cluster, None, 3).await;
    let tenant = create_client(&cluster, WRITER);
    let fork_lsn = Lsn(append_text(&tenant, parent, "shared parent").await.0 - 6);
    let (parent_id, lsn) = (parent.to_string(), fork_lsn.to_string());
    let command = ["timeline", "branch", &parent_id, "--lsn", &lsn];
    let command = [&command[..], &["--external-consumer=5000"]].concat();
    let id = cluster.run_command(&command).await.trim().to_owned();
    let child = id.parse().unwrap();
    append_text(&tenant, child, "child").await;
    append_text(&tenant, parent, " later").await;

    let expected = [&content[..], b"shared child"].concat();
    let mut stub = connect_stub(&cluster, 2, WRITER);
    assert!(read_log(&mut stub, &id).await == expected);
    assert!(
        read_log(&mut stub, &parent_id).await == [&content[..], b"shared parent later"].concat()
    );
    let read = cluster.build_command(&["timeline", "read", &id]);
    assert!(expect_success(read, b"").await == expected);
    let (mut chunks, mut received) = (tenant.follow_timeline(child, Some(Lsn(0))), Vec::new());
    while received.len() < expected.len() {
        received.extend(chunks.next().await.unwrap().unwrap().1);
    }
    assert!(received == expected);
    let (_client, mut consumer) = start_consumer(&cluster, child, consumer_id).await;
    received.clear();
    while received.len() < expected.len() {
        let batch = tokio::time::timeout(TIMEOUT, consumer.next_batch()).await;
        received.extend(batch.unwrap().chunks.iter().flat_map(|chunk| &chunk.data));
    }
    assert!(received == expected);

    let description = tenant.describe_timeline(child).await.unwrap();
    assert_eq!(description.parent, Some(parent_id.clone()));
    let lsns = (description.archive_start_lsn, description.start_lsn);
    assert_eq!((description.tenant, lsns), (TENANT, (0, fork_lsn.0)));
    let status = cluster.run_command(&["timeline", "status", &id]).await;
    let origin = format!("branch of {parent_id} at LSN {fork_lsn}");
    assert!(status.contains(&origin), "{status}");
}

#[tokio::test]
async fn subscription_and_consumer_read_a_branch_that_was_never_written() {
    let (cluster, consumer_id) = (start_cluster().await, NodeId(5000));
    let (parent, content) = create_log(&cluster, None, 1).await;
    let tenant = create_client(&cluster, WRITER);
    append_text(&tenant, parent, "shared").await;
    let expected = [&content[..], b"shared"].concat();
    let request = BranchRequest {
        consumer: Some(ConsumerSpec::External(consumer_id)),
        ..build_request(parent, ForkPoint::End)
    };
    let client = cluster.connect_client().await;
    client.create_branch(request).await.unwrap();

    let (_client, mut consumer) = start_consumer(&cluster, request.timeline, consumer_id).await;
    let mut received = Vec::new();
    while received.len() < expected.len() {
        let batch = tokio::time::timeout(TIMEOUT, consumer.next_batch()).await;
        received.extend(batch.unwrap().chunks.iter().flat_map(|chunk| &chunk.data));
    }
    assert!(received == expected);
    let mut chunks = tenant.follow_timeline(request.timeline, Some(Lsn(0)));
    received.clear();
    while received.len() < expected.len() {
        let chunk = tokio::time::timeout(TIMEOUT, chunks.next()).await;
        received.extend(chunk.unwrap().unwrap().unwrap().1);
    }
    assert!(received == expected);
}

#[tokio::test]
async fn repeated_call_returns_the_branch_even_after_the_parents_deletion() {
    let cluster = start_cluster().await;
    let (parent, content) = create_log(&cluster, None, 1).await;
    let client = create_client(&cluster, Identity::Provisioner);
    // A late replica makes a time inexact, which a branch refuses.
    let (tenant, time) = (
        create_client(&cluster, WRITER),
        std::cell::Cell::new(SystemTime::now()),
    );
    wait_until("the time has an exact LSN", async || {
        time.set(SystemTime::now());
        (tenant.find_lsn(parent, time.get()).await).is_ok_and(|answer| answer.is_exact)
    })
    .await;
    let time = ForkPoint::Time(time.get());
    let requests =
        [ForkPoint::End, ForkPoint::Lsn(Lsn(7)), time].map(|it| build_request(parent, it));
    let mut fork_lsns = Vec::new();
    for request in requests {
        fork_lsns.push(client.create_branch(request).await.unwrap().fork_lsn);
    }
    assert_eq!(fork_lsns[..2], [Lsn(content.len() as u64), Lsn(7)]);
    append_text(&create_client(&cluster, WRITER), parent, "later").await;
    for is_deleted in [false, true] {
        if is_deleted {
            let deletion = ["timeline", "delete", &parent.to_string()];
            cluster.run_command(&deletion).await;
        }
        for (request, &fork_lsn) in requests.into_iter().zip(&fork_lsns) {
            let branch = client.create_branch(request).await.unwrap();
            assert_eq!(branch.fork_lsn, fork_lsn);
        }
        let point = ForkPoint::Lsn(Lsn(8));
        let result = client.create_branch(BranchRequest {
            point,
            ..requests[1]
        });
        expect_failure_reason(result.await, Reason::TimelineExists);
    }
    let result = client.create_branch(build_request(parent, ForkPoint::End));
    let error = result.await.unwrap_err().to_string();
    assert_eq!(error, format!("timeline {parent} does not exist"));
}

#[tokio::test]
async fn invalid_request_names_its_cause_and_creates_nothing() {
    let cluster = start_cluster().await;
    let (parent, content) = create_log(&cluster, None, 3).await;
    let (client, end_lsn) = (cluster.connect_client().await, Lsn(content.len() as u64));
    client.expire_log(parent, to_lsn(1)).await.unwrap();
    let postgres = TimelineRequest {
        consumer: Some(ConsumerSpec::External(NodeId(5000))),
        start_lsn: Lsn(16 << 20),
        ..TimelineRequest::new(TimelineId::from(7 << 124).with_postgres_timeline(1))
    };
    let catalog = client.get_catalog_client();
    catalog.create_timelines(&[postgres]).await.unwrap();
    let administrator = create_client(&cluster, Identity::Admin);
    let valid = build_request(parent, ForkPoint::End);
    let with_point = |point| BranchRequest { point, ..valid };
    let future_time = SystemTime::now() + Duration::from_secs(3600);
    for (request, reason, lsn) in [
        (
            with_point(ForkPoint::Lsn(end_lsn + 1)),
            Reason::AfterEnd,
            Some(end_lsn),
        ),
        (
            with_point(ForkPoint::Lsn(Lsn(u64::MAX))),
            Reason::AfterEnd,
            Some(end_lsn),
        ),
        (
            with_point(ForkPoint::Lsn(Lsn(5))),
            Reason::BeforeStart,
            Some(to_lsn(1)),
        ),
        (
            with_point(ForkPoint::Time(future_time)),
            Reason::InvalidArgument,
            None,
        ),
        (
            BranchRequest {
                consumer: None,
                ..valid
            },
            Reason::Refused,
            None,
        ),
        (
            BranchRequest {
                timeline: parent,
                ..valid
            },
            Reason::TimelineExists,
            None,
        ),
        (
            BranchRequest {
                parent: postgres.id,
                ..valid
            },
            Reason::PostgresTimeline,
            None,
        ),
    ] {
        let result = administrator.create_branch(request).await;
        assert_eq!(expect_failure_reason(result, reason), lsn, "{request:?}");
    }
    let command = cluster.build_command(&["timeline", "branch", &postgres.id.to_string()]);
    expect_failure(command, "holds PostgreSQL's WAL, and cannot be branched").await;
    assert_eq!(
        catalog
            .refresh_catalog()
            .await
            .unwrap()
            .get_timeline_count(),
        2
    );
}

#[tokio::test]
async fn branch_gives_nobody_a_byte_that_the_parent_denies() {
    let cluster = start_cluster().await;
    let (parent, _) = create_log(&cluster, None, 1).await;
    let (request, other_tenant) = (build_request(parent, ForkPoint::End), TenantId(TENANT + 1));
    let consumer = Some(ConsumerSpec::External(NodeId(5000)));
    for (identity, request) in [
        (WRITER, request),
        (Identity::Writer(other_tenant), request),
        (
            Identity::Provisioner,
            BranchRequest {
                consumer,
                ..request
            },
        ),
    ] {
        let result = create_client(&cluster, identity)
            .create_branch(request)
            .await;
        expect_failure_reason(result, Reason::PermissionDenied);
    }
    let provisioner = create_client(&cluster, Identity::Provisioner);
    provisioner.create_branch(request).await.unwrap();
    for (identity, reason) in [
        (Identity::Provisioner, Reason::PermissionDenied),
        (Identity::Reader(other_tenant), Reason::UnknownTimeline),
    ] {
        let read = ReadRequest {
            timeline: request.timeline.to_string(),
            ..ReadRequest::default()
        };
        expect_reason(connect_stub(&cluster, 1, identity).read(read).await, reason);
    }
}

#[tokio::test]
async fn time_before_a_branchs_creation_is_looked_up_in_its_parent() {
    let cluster = start_cluster().await;
    let (parent, content) = create_log(&cluster, None, 0).await;
    let client = create_client(&cluster, Identity::Admin);
    // An exact answer covers what was acknowledged a second earlier.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let time = SystemTime::now();
    tokio::time::sleep(Duration::from_millis(2)).await;
    let fork_lsn = append_text(&client, parent, "later").await;
    let child = build_request(parent, ForkPoint::End);
    client.create_branch(child).await.unwrap();
    wait_until("the branch's LSN for the present is its fork", async || {
        let answer = client.find_lsn(child.timeline, SystemTime::now()).await;
        answer.unwrap().lsn == fork_lsn
    })
    .await;
    let grandchild = build_request(child.timeline, ForkPoint::Time(time));
    let expected_lsn = Lsn(content.len() as u64);
    match client.create_branch(grandchild).await {
        Ok(branch) => assert_eq!(branch.fork_lsn, expected_lsn),
        // The replicas were late, so the answer is inexact.
        result => assert!(expect_failure_reason(result, Reason::Refused).unwrap() <= expected_lsn),
    }
}
