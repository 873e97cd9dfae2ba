//! Expiry, retention policies and the LSN for a time, through a gateway and the command line.

use std::time::{Duration, SystemTime};

use futures::StreamExt;
use serde_json::json;
use walbroker_catalog::{Change, ConsumerSpec, Expiry, TimelineLink, TimelineRequest};
use walbroker_client::{
    Client, ClientError, ConsumerEvent, LogConsumer, Refusal, RetentionPolicy, RetentionScope,
    TimeLsn,
};
use walbroker_core::{Lsn, Term};
use walbroker_proto::v1::create_timeline_request::Consumer;
use walbroker_proto::v1::{ExpireLogRequest, SetRetentionPolicyRequest};

use super::*;
use crate::support::{expect_failure, wait_until};

const SEGMENT_BYTES: u64 = 16 << 10;
const LOG_NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

pub(super) fn to_lsn(segment_count: u64) -> Lsn {
    Lsn(segment_count * SEGMENT_BYTES)
}

/// Returns a timeline with `segment_count` stored segments and one more byte, and its content.
pub(super) async fn create_log(
    cluster: &TestCluster,
    consumer: Option<Consumer>,
    segment_count: u64,
) -> (TimelineId, Vec<u8>) {
    let creation = CreateTimelineRequest {
        segment_size: SEGMENT_BYTES,
        consumer,
        ..build_creation()
    };
    let description = create_client(cluster, Identity::Admin)
        .create_timeline(creation)
        .await;
    let timeline = description.unwrap().timeline.parse().unwrap();
    let content = Vec::from_iter((0..=to_lsn(segment_count).0).map(|_| rand::random::<u8>()));
    let client = cluster.connect_client().await;
    let writer = client.open_writer(timeline).await.unwrap();
    writer.append(content.clone()).await.unwrap();
    for node in LOG_NODES {
        wait_until("the segments are stored", async || {
            let result = client.get_reader().get_replica_state(node, timeline).await;
            result.is_ok_and(|state| state.progress.uploaded_lsn == to_lsn(segment_count))
        })
        .await;
    }
    (timeline, content)
}

async fn wait_for_archive_start(client: &Client, timeline: TimelineId, start_lsn: Lsn) {
    for node in LOG_NODES {
        wait_until("the replica refuses expired log", async || {
            let result = client
                .get_reader()
                .read_replica(node, timeline, Lsn(0), 1)
                .await;
            result.is_err_and(|error| error == Refusal::BeforeStart { start_lsn }.into())
        })
        .await;
    }
}

/// Returns a consumer that starts at LSN 0, and its client.
pub(super) async fn start_consumer(
    cluster: &TestCluster,
    timeline: TimelineId,
    consumer_id: NodeId,
) -> (Client, LogConsumer) {
    let transport =
        cluster.create_transport_settings(Identity::Consumer(consumer_id, TenantId(TENANT)));
    let settings = walbroker_client::ClientSettings {
        transport: transport.unwrap(),
        ..walbroker_client::ClientSettings::from_nodes(cluster.get_log_node_addresses())
    };
    let client = Client::connect(&settings).await.unwrap();
    let brokers = cluster.get_broker_addresses();
    let mut consumer = client.create_consumer(&brokers, consumer_id, 1).unwrap();
    let spec = client.find_timeline(timeline).await.unwrap();
    consumer.add_timeline(spec, 1, Lsn(0), Term(0));
    (client, consumer)
}

#[track_caller]
pub(super) fn expect_failure_reason<T: std::fmt::Debug>(
    result: Result<T, ClientError>,
    reason: Reason,
) -> Option<Lsn> {
    match result {
        Err(ClientError::Gateway(failure)) if failure.reason == reason => failure.lsn,
        result => panic!("expected {reason:?}, got {result:?}"),
    }
}

#[tokio::test]
async fn expiry_stops_at_a_hold_and_every_interface_names_the_first_readable_lsn() {
    let cluster = start_cluster().await;
    let (timeline, content) = create_log(&cluster, None, 6).await;
    let (id, end_lsn) = (timeline.to_string(), content.len().to_string());
    let tenant = create_client(&cluster, WRITER);
    let hold = tenant.create_hold(timeline, "backup", to_lsn(2) + 1).await;
    let expiry = ["timeline", "expire", &id, "--before-lsn", &end_lsn];
    let report = cluster
        .run_command(&[&expiry[..], &["--dry-run"]].concat())
        .await;
    assert!(
        report.contains("would expire 32.0 KiB") && report.contains("hold backup"),
        "{report}"
    );
    assert_eq!(
        read_log(&mut connect_stub(&cluster, 1, WRITER), &id).await,
        content
    );
    let result = cluster.run_json_command(&expiry).await;
    assert_eq!(
        [&result["previous_lsn"], &result["archive_start_lsn"]],
        [0, to_lsn(2).0]
    );
    tenant.release_hold(timeline, &hold.unwrap()).await.unwrap();
    let administrator = create_client(&cluster, Identity::Admin);
    let result = administrator.expire_log(timeline, to_lsn(6)).await.unwrap();
    let start_lsn = to_lsn(5);
    assert_eq!(result.archive_start_lsn, start_lsn);
    assert!(result.limit.unwrap().contains("last stored segment"));

    let client = cluster.connect_client().await;
    wait_for_archive_start(&client, timeline, start_lsn).await;
    let expected = &content[start_lsn.0 as usize..];
    assert_eq!(
        read_log(&mut connect_stub(&cluster, 1, WRITER), &id).await,
        expected
    );
    let read = cluster.build_command(&["timeline", "read", &id]);
    assert_eq!(crate::support::expect_success(read, b"").await, expected);
    let description = tenant.describe_timeline(timeline).await.unwrap();
    assert_eq!(
        (description.start_lsn, description.archive_start_lsn),
        (0, start_lsn.0)
    );
    let expired_lsn = Some(Lsn(start_lsn.0 - 1));
    for mut chunks in [
        tenant.stream_range(timeline, expired_lsn, None),
        tenant.follow_timeline(timeline, expired_lsn),
    ] {
        let result = chunks.next().await.unwrap();
        assert_eq!(
            expect_failure_reason(result, Reason::BeforeStart),
            Some(start_lsn)
        );
    }
    let result = tenant.create_hold(timeline, "late", Lsn(0)).await;
    assert_eq!(
        expect_failure_reason(result, Reason::BeforeStart),
        Some(start_lsn)
    );
    for flags in [&[][..], &["--follow"]] {
        let read =
            cluster.build_command(&[&["timeline", "read", &id, "--start-lsn=0"], flags].concat());
        expect_failure(read, "the first readable LSN is 81920").await;
    }
    let mut chunks = tenant.follow_timeline(timeline, Some(Lsn(content.len() as u64)));
    tenant
        .open_writer(timeline)
        .await
        .unwrap()
        .append("new")
        .await
        .unwrap();
    assert_eq!(chunks.next().await.unwrap().unwrap().1, "new");
}

#[tokio::test]
async fn external_consumer_limits_expiry_and_a_later_one_learns_where_the_log_starts() {
    let (cluster, consumer_id) = (start_cluster().await, NodeId(5000));
    let (timeline, _) =
        create_log(&cluster, Some(Consumer::ExternalConsumer(consumer_id.0)), 4).await;
    let client = cluster.connect_client().await;
    let result = client.expire_log(timeline, to_lsn(4)).await.unwrap();
    assert_eq!(result.archive_start_lsn, Lsn(0));
    assert!(result.limit.unwrap().contains("consumer"));
    let id = timeline.to_string();
    cluster
        .run_command(&["timeline", "set-consumer", &id, "--no-consumer"])
        .await;
    client.expire_log(timeline, to_lsn(2)).await.unwrap();
    cluster
        .run_command(&["timeline", "set-consumer", &id, "--external-consumer=5000"])
        .await;
    wait_for_archive_start(&client, timeline, to_lsn(2)).await;

    let (_client, mut consumer) = start_consumer(&cluster, timeline, consumer_id).await;
    let batch = tokio::time::timeout(TIMEOUT, consumer.next_batch())
        .await
        .unwrap();
    assert!(
        batch.chunks.is_empty()
            && matches!(&batch.events[..], [ConsumerEvent::SourceUnavailable { cause, .. }] if cause.contains("first readable LSN is 32768")),
        "{batch:?}"
    );
}

/// Runs the consumer `consumer_id` until it has released the first two segments.
async fn release_segments(cluster: &TestCluster, timeline: TimelineId, consumer_id: NodeId) {
    let (_client, mut consumer) = start_consumer(cluster, timeline, consumer_id).await;
    let client = cluster.connect_client().await;
    let consumption = async {
        loop {
            for chunk in consumer.next_batch().await.chunks {
                consumer.report_durable(timeline, chunk.lsn + chunk.data.len() as u64);
            }
        }
    };
    let release = wait_until("the consumer has made the log durable", async || {
        let result = client.preview_expiry(timeline, to_lsn(2)).await;
        result.unwrap().archive_start_lsn == to_lsn(2)
    });
    tokio::select! {
        () = release => {}
        () = consumption => {}
    }
}

#[tokio::test]
async fn new_consumer_keeps_the_log_that_the_previous_one_has_released() {
    let (cluster, consumer_id) = (start_cluster().await, NodeId(5000));
    let (timeline, _) =
        create_log(&cluster, Some(Consumer::ExternalConsumer(consumer_id.0)), 4).await;
    release_segments(&cluster, timeline, consumer_id).await;
    let (client, id) = (cluster.connect_client().await, timeline.to_string());
    cluster
        .run_command(&["timeline", "set-consumer", &id, "--external-consumer=5001"])
        .await;
    let result = client.expire_log(timeline, to_lsn(2)).await.unwrap();
    assert_eq!(result.archive_start_lsn, Lsn(0));
    for node in LOG_NODES {
        wait_until("the replica has the new consumer", async || {
            let result = client.get_reader().get_replica_state(node, timeline).await;
            result.is_ok_and(|state| state.external_consumer == Some(NodeId(5001)))
        })
        .await;
    }
    let result = client.expire_log(timeline, to_lsn(2)).await.unwrap();
    assert_eq!(result.archive_start_lsn, Lsn(0));
    release_segments(&cluster, timeline, NodeId(5001)).await;
    let result = client.expire_log(timeline, to_lsn(2)).await.unwrap();
    assert_eq!(result.archive_start_lsn, to_lsn(2));
}

#[tokio::test]
async fn backup_is_not_recorded_after_an_expiry_in_a_later_timeline() {
    let cluster = start_cluster().await;
    let [first, second] = [1, 2].map(|number| TimelineId::from(7).with_postgres_timeline(number));
    let client = cluster.connect_client().await;
    let catalog = client.get_catalog_client();
    let requests = [first, second].map(|timeline| TimelineRequest {
        consumer: Some(ConsumerSpec::NONE),
        ..TimelineRequest::new(timeline)
    });
    catalog.create_timelines(&requests).await.unwrap();
    let link = Change::LinkTimeline {
        timeline: second,
        link: TimelineLink {
            predecessor: first,
            switch_lsn: Lsn(100),
        },
    };
    catalog.commit_unconditionally(vec![link]).await.unwrap();
    let directory = cluster.get_directory().to_str().unwrap();
    let label = "START WAL LOCATION: 0/28 (file 000000010000000000000000)\n";
    std::fs::write(cluster.get_directory().join("backup_label"), label).unwrap();
    let id = first.to_string();
    std::fs::write(cluster.get_directory().join("walbroker_timelines"), &id).unwrap();
    let recording = ["postgres", "record-backup", &id, "monday", directory];
    cluster.run_command(&recording).await;
    cluster
        .run_command(&["postgres", "release-backup", &id, "monday"])
        .await;

    let expiry = Change::ExpireLog(Expiry {
        timeline: second,
        lsn: Lsn(requests[1].segment_size.to_bytes()),
        consumer: ConsumerSpec::NONE,
        consumer_version: None,
        age_seconds: None,
    });
    catalog.commit_unconditionally(vec![expiry]).await.unwrap();
    let expected = format!("timeline {second} has expired");
    expect_failure(cluster.build_command(&recording), &expected).await;
    let holds = catalog.refresh_catalog().await.unwrap().list_holds(first);
    assert_eq!(holds, []);
}

#[tokio::test]
async fn tenant_expires_nothing_and_invalid_requests_name_their_cause() {
    let cluster = start_cluster().await;
    let (timeline, content) = create_log(&cluster, None, 2).await;
    let (id, mut stub) = (timeline.to_string(), connect_stub(&cluster, 1, WRITER));
    let request = ExpireLogRequest {
        timeline: id.clone(),
        before_lsn: SEGMENT_BYTES,
        is_dry_run: false,
    };
    expect_reason(stub.expire_log(request).await, Reason::PermissionDenied);
    let (scope, tenant) = (
        RetentionScope::Timeline(timeline),
        create_client(&cluster, WRITER),
    );
    let build_policy = |seconds| {
        Some(RetentionPolicy {
            max_age_seconds: Some(seconds),
        })
    };
    let result = tenant.set_retention_policy(scope, build_policy(1)).await;
    expect_failure_reason(result, Reason::PermissionDenied);
    let result = tenant
        .get_retention_policy(RetentionScope::Tenant(TenantId(8)))
        .await;
    expect_failure_reason(result, Reason::PermissionDenied);
    let stranger = create_client(&cluster, Identity::Writer(TenantId(8)));
    expect_failure_reason(
        stranger.get_retention_policy(scope).await,
        Reason::UnknownTimeline,
    );
    let result = stranger.find_lsn(timeline, SystemTime::now()).await;
    assert!(matches!(result, Err(ClientError::Catalog(_))), "{result:?}");

    let administrator = create_client(&cluster, Identity::Admin);
    let end_lsn = Lsn(content.len() as u64);
    let result = administrator.expire_log(timeline, end_lsn + 1).await;
    assert_eq!(
        expect_failure_reason(result, Reason::AfterEnd),
        Some(end_lsn)
    );
    let result = administrator
        .set_retention_policy(scope, build_policy(0))
        .await;
    expect_failure_reason(result, Reason::InvalidArgument);
    let request = SetRetentionPolicyRequest {
        policy: build_policy(1).map(Into::into),
        ..SetRetentionPolicyRequest::default()
    };
    let result = connect_stub(&cluster, 1, Identity::Admin)
        .set_retention_policy(request)
        .await;
    expect_reason(result, Reason::InvalidArgument);
    let result = tenant.find_lsn(timeline, SystemTime::now() + TIMEOUT).await;
    expect_failure_reason(result, Reason::InvalidArgument);
    for (arguments, expected) in [
        (
            &["retention", "set", "tenant:x", "--max-age=1d"][..],
            "expected `cluster`",
        ),
        (&["retention", "set", "cluster", "--max-age=7"], "unit"),
        (
            &["timeline", "lsn", &id, "--time=2027-01-01T00:00:00"],
            "with an offset",
        ),
    ] {
        expect_failure(cluster.build_command(arguments), expected).await;
    }
    assert_eq!(tenant.get_retention_policy(scope).await.unwrap(), None);
    assert_eq!(read_log(&mut stub, &id).await, content);
}

#[tokio::test]
async fn narrowest_policy_expires_what_its_dry_run_has_counted() {
    let mut cluster = start_cluster().await;
    let mut timelines = Vec::new();
    for _ in 0..4 {
        timelines.push(create_log(&cluster, None, 3).await.0);
    }
    let (exempt_id, tenant_scope) = (timelines[0].to_string(), format!("tenant:{TENANT}"));
    let report = cluster
        .run_command(&["retention", "show", &exempt_id])
        .await;
    assert!(report.contains("keeps all its log, by default"), "{report}");
    cluster
        .run_command(&["retention", "set", "cluster", "--max-age=30d"])
        .await;
    cluster
        .run_command(&["retention", "set", &exempt_id, "--max-age=unlimited"])
        .await;
    let change = ["retention", "set", &tenant_scope, "--max-age=1s"];
    let expected =
        json!({"timeline_count": 3, "byte_count": 3 * to_lsn(2).0, "unchecked_timeline_count": 0});
    let dry_run = [&change[..], &["--dry-run"]].concat();
    wait_until("the segments are old enough", async || {
        cluster.run_json_command(&dry_run).await == expected
    })
    .await;
    let name = NodeName::LogNode(LOG_NODES[0]);
    cluster.get_node_mut(name).kill_process().unwrap();
    assert_eq!(cluster.run_json_command(&dry_run).await, expected);
    cluster.start_node(name).await.unwrap();
    let administrator = create_client(&cluster, Identity::Admin);
    let policy = Some(RetentionPolicy {
        max_age_seconds: Some(3600),
    });
    let preview = administrator.preview_retention_policy(RetentionScope::Cluster, policy);
    assert_eq!(preview.await.unwrap(), Default::default());

    cluster.run_command(&change).await;
    let client = cluster.connect_client().await;
    for &timeline in &timelines[1..] {
        wait_for_archive_start(&client, timeline, to_lsn(2)).await;
    }
    assert_eq!(
        client.get_archive_start_lsn(timelines[0]).await.unwrap(),
        Lsn(0)
    );
    let report = cluster
        .run_command(&["retention", "clear", &exempt_id])
        .await;
    assert!(
        report.contains("for 1s, by the policy of tenant 7"),
        "{report}"
    );
    wait_for_archive_start(&client, timelines[0], to_lsn(2)).await;
}

#[tokio::test]
async fn lsn_for_a_time_is_exact_after_a_crash_and_a_restart_and_a_lower_bound_without_samples() {
    let mut cluster = start_cluster().await;
    let (timeline, content) = create_log(&cluster, None, 2).await;
    let (tenant, administrator) = (
        create_client(&cluster, WRITER),
        create_client(&cluster, Identity::Admin),
    );
    let (writer, mut expected) = (tenant.open_writer(timeline).await.unwrap(), Vec::new());
    for _ in 0..3 {
        let lsn = writer.append("record").await.unwrap();
        // The promise is one second. The rest is for a loaded machine.
        tokio::time::sleep(Duration::from_secs(3)).await;
        expected.push((
            SystemTime::now(),
            TimeLsn {
                lsn,
                is_exact: true,
            },
        ));
    }
    writer.append("last").await.unwrap();
    let check_answers = async || {
        for &(time, answer) in &expected {
            assert_eq!(
                administrator.find_lsn(timeline, time).await.unwrap(),
                answer
            );
        }
    };
    check_answers().await;
    let names = LOG_NODES.map(NodeName::LogNode);
    cluster.get_node_mut(names[0]).kill_process().unwrap();
    check_answers().await;
    for name in &names[1..] {
        cluster.stop_node(*name).await.unwrap();
    }
    cluster.start_nodes().await.unwrap();
    check_answers().await;
    let (time, answer) = expected[1];
    assert_eq!(tenant.find_lsn(timeline, time).await.unwrap(), answer);
    let time_flag = format!("--time={}", humantime::format_rfc3339_millis(time));
    let report = cluster
        .run_command(&["timeline", "lsn", &timeline.to_string(), &time_flag])
        .await;
    assert_eq!(report, format!("{}\n", answer.lsn));

    let store = walbroker_remote_store::RemoteStore::open(&cluster.get_store_settings()).unwrap();
    for node in LOG_NODES {
        store.delete_time_windows(node, u64::MAX).await.unwrap();
    }
    let (lsn, is_exact) = (Lsn(content.len() as u64 - 1), false);
    assert_eq!(
        tenant.find_lsn(timeline, time).await.unwrap(),
        TimeLsn { lsn, is_exact }
    );
}
