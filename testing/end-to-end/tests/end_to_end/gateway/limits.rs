//! What one tenant can take of a gateway, and what a gateway keeps.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::task::JoinSet;
use tonic::Code;
use walbroker_client::{ClientError, ConsumerSpec, TimelineRequest};
use walbroker_core::Lsn;
use walbroker_local_cluster::LocalNode;
use walbroker_proto::v1::{AppendBatch, DescribeTimelineRequest};

use super::*;
use crate::support::wait_until;

const NEIGHBOUR: Identity = Identity::Writer(TenantId(8));
/// The shares of one tenant sum to about 400 MiB.
const MAX_GATEWAY_MIB: u64 = 640;

async fn start_one_gateway(gateway_flags: &[&str], log_node_flags: &[&str]) -> TestCluster {
    TestCluster::start(|settings| {
        settings.use_tls = true;
        (settings.page_server_count, settings.gateway_count) = (0, 1);
        settings.gateway_arguments = gateway_flags.iter().map(ToString::to_string).collect();
        settings.log_node_arguments = log_node_flags.iter().map(ToString::to_string).collect();
    })
    .await
}

fn get_gateway(cluster: &TestCluster) -> &LocalNode {
    cluster.get_node(NodeName::Gateway(NodeId(1)))
}

async fn create_timelines(cluster: &TestCluster, tenant: u32, count: usize) -> Vec<TimelineId> {
    let build_request = |_| TimelineRequest {
        tenant: TenantId(tenant),
        consumer: Some(ConsumerSpec::NONE),
        ..TimelineRequest::new(rand::random::<u128>().into())
    };
    let (requests, client) = (
        Vec::from_iter((0..count).map(build_request)),
        cluster.connect_client().await,
    );
    client
        .get_catalog_client()
        .create_timelines(&requests)
        .await
        .unwrap();
    requests.iter().map(|request| request.id).collect()
}

/// Another tenant opens a new timeline, appends small and large records, and reads them.
async fn assert_neighbour_is_served(cluster: &TestCluster) {
    let timeline = create_timelines(cluster, 8, 1).await[0].to_string();
    let mut stub = connect_stub(cluster, 1, NEIGHBOUR);
    let (term, mut log) = (open_timeline(&mut stub, &timeline).await, Vec::new());
    for byte_count in [100, 3 << 20].repeat(4) {
        let data = vec![rand::random::<u8>(); byte_count];
        stub.append(build_append(
            &timeline,
            term,
            log.len() as u64,
            data.clone(),
        ))
        .await
        .unwrap();
        log.extend(data);
    }
    let writer = create_client(cluster, NEIGHBOUR)
        .open_writer(timeline.parse().unwrap())
        .await
        .unwrap();
    for _ in 0..20 {
        writer.append("in a session").await.unwrap();
        log.extend(b"in a session");
    }
    assert!(read_log(&mut stub, &timeline).await == log);
    let peak_mib = get_gateway(cluster).read_usage().unwrap().peak_rss_bytes >> 20;
    assert!(peak_mib <= MAX_GATEWAY_MIB, "{peak_mib} MiB");
}

/// Sends `batches` in a session, and reads its results only if `reads_results`.
async fn run_session(
    mut stub: Stub,
    batches: impl Iterator<Item = AppendBatch> + Send + 'static,
    reads_results: bool,
) {
    if let Ok(response) = stub.append_session(stream::iter(batches)).await {
        let mut responses = response.into_inner();
        while reads_results
            && responses
                .message()
                .await
                .is_ok_and(|results| results.is_some())
        {}
        std::future::pending().await
    }
}

#[tokio::test]
async fn rate_limit_holds_for_a_tenant_whose_backlog_fills_only_its_own_share() {
    let cluster = start_one_gateway(&["--timeout=60s"], &["--tenant-rate-limit=7=256KiB"]).await;
    let (start_time, mut sessions) = (std::time::Instant::now(), JoinSet::new());
    let (timelines, data) = (
        create_timelines(&cluster, TENANT, 32).await,
        Bytes::from(vec![1; 1 << 20]),
    );
    let mut stub = connect_stub(&cluster, 1, WRITER);
    let mut terms = Vec::new();
    for timeline in &timelines {
        terms.push(open_timeline(&mut stub, &timeline.to_string()).await);
    }
    for (timeline, term) in timelines.iter().map(ToString::to_string).zip(terms.clone()) {
        let data = data.clone();
        let batches = (0..).map(move |index| AppendBatch {
            appends: vec![build_append(&timeline, term, index << 20, data.clone())],
        });
        sessions.spawn(run_session(
            connect_stub(&cluster, 1, WRITER),
            batches,
            true,
        ));
    }
    wait_until("the tenant's backlog has filled the writers", async || {
        get_gateway(&cluster)
            .fetch_metric("walbroker_gateway_appended_bytes_total")
            .await
            .unwrap()
            > 5e7
    })
    .await;
    assert_neighbour_is_served(&cluster).await;

    let (client, mut committed_bytes) = (cluster.connect_client().await, 0);
    for &timeline in &timelines {
        let state = client
            .get_reader()
            .get_replica_state(NodeId(1), timeline)
            .await;
        committed_bytes += state.unwrap().progress.commit_lsn.0;
    }
    // A commit needs two of the three nodes, each of which admits a burst and one append more.
    let max_bytes = 3 * ((start_time.elapsed().as_secs() + 2) * (256 << 10) + (1 << 20)) / 2;
    assert!(
        committed_bytes <= max_bytes,
        "{committed_bytes} > {max_bytes}"
    );
}

#[tokio::test]
async fn floods_of_bad_appends_and_unread_results_stop_no_other_tenant() {
    let (cluster, mut sessions) = (start_one_gateway(&[], &[]).await, JoinSet::new());
    let empty_appends = AppendBatch {
        appends: vec![AppendRequest::default(); 500_000],
    };
    let build_unknown_append = |_| {
        build_append(
            &TimelineId::from(rand::random::<u128>()).to_string(),
            1,
            0,
            "x",
        )
    };
    for reads_results in [false, true] {
        let batches = std::iter::repeat_n(empty_appends.clone(), 2);
        sessions.spawn(run_session(
            connect_stub(&cluster, 1, WRITER),
            batches,
            reads_results,
        ));
        let batches = (0..400).map(move |_| AppendBatch {
            appends: (0..1000).map(build_unknown_append).collect(),
        });
        sessions.spawn(run_session(
            connect_stub(&cluster, 1, WRITER),
            batches,
            reads_results,
        ));
    }
    wait_until("the gateway has refused unknown timelines", async || {
        let count = get_gateway(&cluster)
            .fetch_metric("walbroker_gateway_write_failures_total")
            .await;
        count.is_ok_and(|count| count > 20_000.0)
    })
    .await;
    assert_neighbour_is_served(&cluster).await;
}

#[tokio::test]
async fn tenant_with_too_many_calls_is_refused_and_another_is_not() {
    let cluster = start_one_gateway(&[], &[]).await;
    let (mut calls, mut stub) = (Vec::new(), connect_stub(&cluster, 1, WRITER));
    let failure = loop {
        assert!(calls.len() < 30_000);
        if calls.len() % 4000 == 0 {
            stub = connect_stub(&cluster, 1, WRITER);
        }
        let starts = (0..100).map(async |_| stub.clone().append_session(stream::pending()).await);
        calls.extend(futures::future::join_all(starts).await);
        if let Some(index) = calls.iter().rev().take(100).position(Result::is_err) {
            break expect_reason(
                calls.swap_remove(calls.len() - 1 - index),
                Reason::Overloaded,
            );
        }
    };
    assert!(failure.message.contains("writer-7"), "{failure}");
    assert_neighbour_is_served(&cluster).await;
}

#[tokio::test]
async fn request_above_the_limit_is_refused_with_its_size() {
    let cluster = start_one_gateway(&[], &[]).await;
    let (timeline, mut stub) = (
        create_timeline(&cluster).await,
        connect_stub(&cluster, 1, WRITER),
    );
    let append = build_append(
        &timeline,
        open_timeline(&mut stub, &timeline).await,
        0,
        vec![0; 4 << 20],
    );
    let batch = AppendBatch {
        appends: vec![append.clone()],
    };
    let mut responses = stub
        .append_session(stream::iter([batch]))
        .await
        .unwrap()
        .into_inner();
    for status in [
        responses.message().await.unwrap_err(),
        stub.append(append).await.unwrap_err(),
    ] {
        assert_eq!(status.code(), Code::OutOfRange);
        assert!(status.message().contains("4194304"), "{status}");
    }
    assert_eq!(read_log(&mut stub, &timeline).await, b"");
}

#[tokio::test]
async fn gateway_keeps_a_branchs_ancestor_during_a_search_by_time() {
    let mut cluster = start_one_gateway(&["--max-idle-timelines=2", "--timeout=3s"], &[]).await;
    let timelines = create_timelines(&cluster, TENANT, 20).await;
    // A writer at the gateway would pin the parent.
    let (time, client) = (std::time::SystemTime::now(), cluster.connect_client().await);
    let writer = client.open_writer(timelines[0]).await.unwrap();
    writer.append("a").await.unwrap();
    drop(writer);
    let arguments = ["timeline", "branch", &timelines[0].to_string()];
    let branch = cluster.run_command(&arguments).await.trim().to_owned();
    // The search then waits for a quorum, while the other lookups cause evictions.
    for name in [2, 3].map(|id| NodeName::LogNode(NodeId(id))) {
        cluster.get_node_mut(name).kill_process().unwrap();
    }
    let mut stub = connect_stub(&cluster, 1, WRITER);
    let request = walbroker_proto::v1::FindLsnRequest {
        timeline: branch,
        unix_millis: time
            .duration_since(std::time::UNIX_EPOCH)
            .unwrap()
            .as_millis() as u64,
    };
    let mut other_stub = stub.clone();
    let lookups = async {
        for timeline in timelines[1..].iter().map(ToString::to_string) {
            // The cancellation unpins the timeline.
            let lookup = other_stub.describe_timeline(DescribeTimelineRequest { timeline });
            _ = tokio::time::timeout(Duration::from_millis(100), lookup).await;
        }
    };
    let (result, ()) = tokio::join!(stub.find_lsn(request), lookups);
    assert_eq!(result.unwrap_err().code(), Code::Unavailable);
}

#[tokio::test]
async fn gateway_forgets_unused_timelines_but_not_those_of_a_writer_or_a_subscriber() {
    let cluster = start_one_gateway(&["--max-idle-timelines=20"], &[]).await;
    let timelines = create_timelines(&cluster, TENANT, 500).await;
    let get_count = async |name| {
        get_gateway(&cluster)
            .fetch_metric(&format!("walbroker_gateway_{name}_timelines"))
            .await
            .unwrap()
    };
    assert_eq!(get_count("followed").await, 0.0);

    let client = create_client(&cluster, WRITER);
    let writer = client.open_writer(timelines[0]).await.unwrap();
    let mut chunks = client.follow_timeline(timelines[1], Some(Lsn(0)));
    assert!(
        tokio::time::timeout(Duration::from_millis(100), chunks.next())
            .await
            .is_err()
    );
    let mut stub = connect_stub(&cluster, 1, WRITER);
    for (index, timeline) in timelines[2..].iter().map(ToString::to_string).enumerate() {
        if index % 5 == 0 {
            open_timeline(&mut stub, &timeline).await;
            writer.append("a").await.unwrap();
        } else {
            stub.describe_timeline(DescribeTimelineRequest { timeline })
                .await
                .unwrap();
        }
    }
    wait_until("the gateway has forgotten most timelines", async || {
        get_count("open").await <= 20.0 && get_count("followed").await <= 60.0
    })
    .await;

    // Its opening may have been closed, which the client does not notice.
    assert_eq!(writer.append("b").await.unwrap(), Lsn(101));
    client
        .open_writer(timelines[1])
        .await
        .unwrap()
        .append("c")
        .await
        .unwrap();
    assert_eq!(chunks.next().await.unwrap().unwrap(), (Lsn(0), "c".into()));
    let administrator = cluster.connect_client().await;
    administrator
        .get_catalog_client()
        .delete_timelines(&timelines[1..2])
        .await
        .unwrap();
    assert!(matches!(
        chunks.next().await,
        Some(Err(ClientError::Catalog(_)))
    ));
}
