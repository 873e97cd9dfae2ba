//! Holds through a gateway and the command line.

use futures::future::join_all;
use serde_json::json;
use walbroker_client::Client;
use walbroker_core::{Lsn, NodeId, TenantId, TimelineId};
use walbroker_local_cluster::NodeName;
use walbroker_proto::Identity;
use walbroker_proto::gateway::Reason;
use walbroker_proto::v1::{CreateTimelineRequest, DescribeTimelineRequest, Hold, HoldRequest};

use super::{
    TENANT, WRITER, build_creation, connect_stub, create_timeline, expect_reason, start_cluster,
};
use crate::support::{TestCluster, expect_failure, expect_success, wait_until};

const SEGMENT_BYTES: u64 = 16 << 10;

fn build_request(timeline: &str, name: &str, id: u64, lsn: u64) -> HoldRequest {
    let name = name.to_owned();
    HoldRequest {
        timeline: timeline.to_owned(),
        hold: Some(Hold { name, id, lsn }),
        base_version: None,
    }
}

/// Waits until each replica knows that `end_lsn` is uploaded, and has trimmed exactly to `start_lsn`.
async fn wait_for_trim(client: &Client, timeline: TimelineId, start_lsn: u64, end_lsn: Lsn) {
    for node in [1, 2, 3].map(NodeId) {
        wait_until("only the hold limits trimming", async || {
            let result = client.get_reader().get_replica_state(node, timeline).await;
            result.is_ok_and(|state| {
                assert!(state.progress.start_lsn <= Lsn(start_lsn), "{state:?}");
                (state.progress.start_lsn, state.progress.uploaded_lsn) == (Lsn(start_lsn), end_lsn)
            })
        })
        .await;
    }
}

#[tokio::test]
async fn trimming_follows_the_lowest_hold_through_a_restart() {
    let mut cluster = TestCluster::start(|settings| {
        settings.use_tls = true;
        (settings.page_server_count, settings.gateway_count) = (0, 2);
        // An idle replica trims its held segments.
        settings.log_node_arguments = vec!["--hibernation-delay=24h".into()];
    })
    .await;
    let client = cluster.connect_client().await;
    let creation = CreateTimelineRequest {
        segment_size: SEGMENT_BYTES,
        ..build_creation()
    };
    let (timeline, id) = (
        creation.timeline.clone(),
        creation.timeline.parse().unwrap(),
    );
    let mut stub = connect_stub(&cluster, 1, Identity::Admin);
    stub.create_timeline(creation).await.unwrap();
    let mut stub = connect_stub(&cluster, 1, WRITER);
    let request = build_request(&timeline, "backup", 0, 2 * SEGMENT_BYTES + 1);
    let hold = stub.create_hold(request).await.unwrap().into_inner();
    let (prefix, audit_lsn) = (["timeline", "hold"], (4 * SEGMENT_BYTES).to_string());
    let arguments = ["create", &timeline, "audit", "--lsn", &audit_lsn];
    let audit = cluster
        .run_json_command(&[&prefix[..], &arguments].concat())
        .await;

    let writer = client.open_writer(id).await.unwrap();
    let end_lsn = writer
        .append(vec![7; 8 * SEGMENT_BYTES as usize])
        .await
        .unwrap();
    wait_for_trim(&client, id, 2 * SEGMENT_BYTES, end_lsn).await;
    let name = NodeName::LogNode(NodeId(1));
    cluster.get_node_mut(name).kill_process().unwrap();
    cluster.start_node(name).await.unwrap();
    let end_lsn = writer
        .append(vec![7; SEGMENT_BYTES as usize])
        .await
        .unwrap();
    wait_for_trim(&client, id, 2 * SEGMENT_BYTES, end_lsn).await;

    let status = cluster
        .run_json_command(&["timeline", "status", &timeline])
        .await;
    let backup = json!({"name": "backup", "id": hold.id, "lsn": hold.lsn});
    assert_eq!(status["holds"], json!([audit, backup]));
    let status = cluster
        .run_command(&["timeline", "status", &timeline])
        .await;
    for expected in ["backup at LSN 32769", "waiting for a hold at LSN 32769"] {
        assert!(status.contains(expected), "{status}");
    }

    let mut stub = connect_stub(&cluster, 2, WRITER);
    let request = build_request(&timeline, "backup", hold.id, 6 * SEGMENT_BYTES);
    let hold = stub
        .advance_hold(request.clone())
        .await
        .unwrap()
        .into_inner();
    assert_eq!(Some(&hold), request.hold.as_ref());
    wait_for_trim(&client, id, 4 * SEGMENT_BYTES, end_lsn).await;
    let audit_lsn = (5 * SEGMENT_BYTES).to_string();
    let arguments = ["advance", &timeline, "audit", "--lsn", &audit_lsn];
    cluster
        .run_command(&[&prefix[..], &arguments].concat())
        .await;
    wait_for_trim(&client, id, 5 * SEGMENT_BYTES, end_lsn).await;
    let release = [&prefix[..], &["release", &timeline, "audit"]].concat();
    cluster.run_command(&release).await;
    expect_failure(cluster.build_command(&release), "has no hold \"audit\"").await;
    wait_for_trim(&client, id, 6 * SEGMENT_BYTES, end_lsn).await;
    let description = stub.describe_timeline(DescribeTimelineRequest { timeline });
    assert_eq!(description.await.unwrap().into_inner().holds, [hold]);
    stub.release_hold(request).await.unwrap();
    wait_for_trim(&client, id, end_lsn.0, end_lsn).await;
}

#[tokio::test]
async fn tenant_changes_its_hold_with_the_command_line() {
    let cluster = start_cluster().await;
    let timeline = create_timeline(&cluster).await;
    cluster
        .run_command(&["timeline", "append", &timeline, "123456789"])
        .await;
    let transport = cluster.create_transport_settings(WRITER).unwrap();
    for (arguments, expected) in [
        (&["create", "--lsn=5"][..], "keeps the log from LSN 5"),
        (&["advance", "--lsn=9"], "keeps the log from LSN 9"),
        (&["advance", "--lsn=7"], "keeps the log from LSN 9"),
        (&["release"], "released hold backup"),
        (&["create", "--lsn=1"], "keeps the log from LSN 1"),
    ] {
        let mut command = cluster.build_command(&["timeline", "hold"]);
        command
            .args(arguments)
            .args([&timeline, "backup", "--tls-directory"]);
        command.args(&transport.tls_directory);
        let output = String::from_utf8(expect_success(command, b"").await).unwrap();
        assert!(output.contains(expected), "{output}");
    }
}

#[tokio::test]
async fn invalid_or_foreign_changes_of_holds_name_their_cause() {
    let cluster = start_cluster().await;
    let (timeline, mut stub) = (
        create_timeline(&cluster).await,
        connect_stub(&cluster, 1, WRITER),
    );
    let request = build_request(&timeline, "backup", 0, 10);
    let hold = stub
        .create_hold(request.clone())
        .await
        .unwrap()
        .into_inner();

    let result = stub
        .create_hold(build_request(&timeline, "a b", 0, 0))
        .await;
    expect_reason(result, Reason::InvalidArgument);
    expect_reason(stub.release_hold(request).await, Reason::InvalidArgument);
    let result = stub
        .create_hold(build_request(&timeline, "backup", 0, 9))
        .await;
    assert!(
        expect_reason(result, Reason::Refused)
            .message
            .contains("cannot move back")
    );
    cluster
        .run_command(&["timeline", "append", &timeline, &"a".repeat(20)])
        .await;
    let result = stub
        .advance_hold(build_request(&timeline, "backup", hold.id, 21))
        .await;
    assert_eq!(expect_reason(result, Reason::AfterEnd).lsn, Some(Lsn(20)));
    let result = stub
        .advance_hold(build_request(&timeline, "backup", hold.id + 1, 20))
        .await;
    assert!(
        expect_reason(result, Reason::Refused)
            .message
            .contains("has no hold")
    );
    for (identity, reason) in [
        (
            Identity::Writer(TenantId(TENANT + 1)),
            Reason::UnknownTimeline,
        ),
        (
            Identity::Consumer(NodeId(5000), TenantId(TENANT)),
            Reason::PermissionDenied,
        ),
    ] {
        let request = build_request(&timeline, "backup", hold.id, 0);
        let result = connect_stub(&cluster, 1, identity)
            .release_hold(request)
            .await;
        expect_reason(result, reason);
    }
    let description = stub.describe_timeline(DescribeTimelineRequest { timeline });
    assert_eq!(description.await.unwrap().into_inner().holds, [hold]);
}

#[tokio::test]
async fn flood_of_changes_is_refused_for_its_tenant_only() {
    let cluster = start_cluster().await;
    let (timeline, stub) = (
        create_timeline(&cluster).await,
        connect_stub(&cluster, 1, WRITER),
    );
    let request = build_request(&timeline, "backup", 0, 0);
    let calls = (0..2000).map(async |_| stub.clone().create_hold(request.clone()).await);
    let (accepted, refused): (Vec<_>, Vec<_>) =
        join_all(calls).await.into_iter().partition(Result::is_ok);
    assert!(accepted.len() >= 100 && !refused.is_empty());
    for result in refused {
        expect_reason(result, Reason::Overloaded);
    }

    let creation = CreateTimelineRequest {
        tenant: TENANT + 1,
        ..build_creation()
    };
    let request = build_request(&creation.timeline, "backup", 0, 0);
    let mut stub = connect_stub(&cluster, 1, Identity::Admin);
    stub.create_timeline(creation).await.unwrap();
    let stub = connect_stub(&cluster, 1, Identity::Writer(TenantId(TENANT + 1)));
    let calls = (0..100).map(async |_| stub.clone().create_hold(request.clone()).await);
    assert!(join_all(calls).await.iter().all(Result::is_ok));
}

#[tokio::test]
async fn hold_change_beside_a_deletion_succeeds_or_names_the_unknown_timeline() {
    let cluster = start_cluster().await;
    let client = cluster.connect_client().await;
    let mut stub = connect_stub(&cluster, 1, Identity::Admin);
    for _ in 0..10 {
        let timeline = create_timeline(&cluster).await;
        let request = build_request(&timeline, "backup", 0, 0);
        let hold = stub.create_hold(request).await.unwrap().into_inner();
        let advance = build_request(&timeline, "backup", hold.id, 0);
        let [mut creating_stub, mut advancing_stub] = [stub.clone(), stub.clone()];
        let ids = [timeline.parse().unwrap()];
        let (deletion, creation_failure, advance_failure) = tokio::join!(
            client.get_catalog_client().delete_timelines(&ids),
            repeat_until_failure(async || creating_stub
                .create_hold(build_request(&timeline, "audit", 0, 0))
                .await),
            repeat_until_failure(async || advancing_stub.advance_hold(advance.clone()).await),
        );
        deletion.unwrap();
        expect_reason(creation_failure, Reason::UnknownTimeline);
        expect_reason(advance_failure, Reason::UnknownTimeline);
    }
}

/// Returns the first failure of `call` that is not transient.
async fn repeat_until_failure<T>(
    mut call: impl AsyncFnMut() -> tonic::Result<T>,
) -> tonic::Result<()> {
    let repetition = async {
        loop {
            match call().await {
                Err(status) if status.code() != tonic::Code::Unavailable => return Err(status),
                _ => {}
            }
        }
    };
    tokio::time::timeout(crate::support::TIMEOUT, repetition)
        .await
        .unwrap()
}
