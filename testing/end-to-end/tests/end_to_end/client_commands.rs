//! The `timeline`, `page` and `status` commands.

use std::process::Stdio;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use walbroker_core::NodeId;
use walbroker_local_cluster::NodeName;

use crate::support::{TestCluster, build_command, expect_failure, expect_success, wait_until};

async fn create_timeline(cluster: &TestCluster) -> String {
    cluster
        .run_command(&["timeline", "create", "--segment-size=1MiB"])
        .await
        .trim()
        .to_owned()
}

/// Runs a command that never ends, until it prints a JSON line that satisfies `is_expected`.
async fn wait_for_line(
    cluster: &TestCluster,
    arguments: &[&str],
    is_expected: impl Fn(Value) -> bool,
) {
    let mut command = tokio::process::Command::from(cluster.build_command(arguments));
    let mut child = command
        .arg("--json")
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    wait_until("the command prints the expected line", async || {
        is_expected(serde_json::from_str(&lines.next_line().await.unwrap().unwrap()).unwrap())
    })
    .await;
}

#[tokio::test]
async fn timeline_is_created_written_read_and_deleted_over_tls() {
    let cluster = TestCluster::start(|settings| settings.use_tls = true).await;
    let timeline = &create_timeline(&cluster).await;
    assert_eq!(
        cluster.run_command(&["timeline", "read", timeline]).await,
        ""
    );

    let mut data = vec![0_u8; 5_000_000];
    rand::fill(&mut data[..]);
    expect_success(
        cluster.build_command(&["timeline", "append", timeline]),
        &data,
    )
    .await;
    let range = cluster
        .run_json_command(&[
            "timeline",
            "append",
            timeline,
            "end",
            "--timeout=500000000000y",
        ])
        .await;
    assert_eq!(
        [&range["start_lsn"], &range["end_lsn"]],
        [5_000_000, 5_000_003]
    );
    data.extend(b"end");
    assert!(
        expect_success(cluster.build_command(&["timeline", "read", timeline]), b"").await == data
    );
    let chunk = cluster
        .run_json_command(&["timeline", "read", timeline, "--start-lsn=7", "--end-lsn=9"])
        .await;
    assert_eq!(
        chunk,
        json!({"lsn": 7, "data_base64": BASE64_STANDARD.encode(&data[7..9])})
    );

    wait_for_line(
        &cluster,
        &[
            "timeline",
            "read",
            timeline,
            "--follow",
            "--start-lsn=5000000",
        ],
        |chunk| chunk["data_base64"] == BASE64_STANDARD.encode("end"),
    )
    .await;
    wait_for_line(&cluster, &["timeline", "watch", timeline], |report| {
        report["progress"]["uploaded_lsn"] == 4 << 20
    })
    .await;

    assert_eq!(
        cluster
            .run_json_command(&["timeline", "list", "--node=1"])
            .await[0]["id"],
        *timeline
    );
    assert_eq!(
        cluster
            .run_json_command(&["timeline", "list", "--tenant=7"])
            .await,
        json!([])
    );
    cluster.run_command(&["timeline", "delete", timeline]).await;
    assert_eq!(
        cluster.run_json_command(&["timeline", "list"]).await,
        json!([])
    );
    expect_failure(
        cluster.build_command(&["timeline", "read", timeline]),
        "deleted",
    )
    .await;
    expect_failure(
        cluster.build_command(&["timeline", "create", "--id", timeline]),
        "deleted",
    )
    .await;
}

#[tokio::test]
async fn page_reflects_every_committed_write() {
    let cluster = TestCluster::start(|_| {}).await;
    let timeline = &create_timeline(&cluster).await;
    cluster
        .run_command(&["page", "write", timeline, "7", "hello world"])
        .await;
    cluster
        .run_command(&["timeline", "append", timeline, "--", "--not a page record"])
        .await;
    expect_success(
        cluster.build_command(&["page", "write", timeline, "7", "-", "--offset=6"]),
        b"pages",
    )
    .await;
    let page = cluster
        .run_command(&["page", "get", timeline, "7", "--raw"])
        .await;
    assert_eq!(
        (page.len(), page.trim_end_matches('\0')),
        (8192, "hello pages")
    );
    assert!(
        cluster
            .run_command(&["page", "get", timeline, "7"])
            .await
            .ends_with("  hello pages.....\n")
    );
}

#[tokio::test]
async fn command_without_a_cluster_explains_how_to_select_one() {
    let directory = tempfile::tempdir().unwrap();
    for (arguments, expected_message) in [
        (&["status"][..], "walbroker cluster up"),
        (&["timeline", "create"], "walbroker cluster up"),
        (&["timeline", "create", "--stor=x"], "unexpected argument"),
        (
            &["timeline", "list", "--store=typo"],
            "walbroker cluster init",
        ),
    ] {
        expect_failure(build_command(directory.path(), arguments), expected_message).await;
    }
    assert!(!directory.path().join("typo").exists());
}

#[tokio::test]
async fn invalid_arguments_name_their_cause() {
    let cluster = TestCluster::start(|_| {}).await;
    let (timeline, unknown) = (&create_timeline(&cluster).await, &"f".repeat(32));
    let cases: [(&[&str], &str); 12] = [
        (&["timeline", "list", "--node=99"], "not registered"),
        (&["timeline", "append", unknown, "data"], "does not exist"),
        (&["timeline", "read", unknown], "does not exist"),
        (&["timeline", "status", unknown], "does not exist"),
        (&["timeline", "watch", unknown], "does not exist"),
        (&["timeline", "delete", timeline, unknown], "does not exist"),
        (&["page", "get", unknown, "0"], "does not exist"),
        (&["timeline", "read", "abc"], "32 hexadecimal digits"),
        (
            &["timeline", "read", timeline, "--start-lsn=1"],
            "start_lsn 1 is above end_lsn 0, the end of the committed log",
        ),
        (
            &["timeline", "create", "--segment-size=1MB"],
            "power of two",
        ),
        (&["timeline", "create", "--id", timeline], "already exists"),
        (
            &["page", "write", timeline, "0", "ab", "--offset=8191"],
            "exceeds the page size",
        ),
    ];
    for (arguments, expected_message) in cases {
        expect_failure(cluster.build_command(arguments), expected_message).await;
    }
    assert_eq!(
        cluster.run_command(&["timeline", "read", timeline]).await,
        ""
    );
}

#[tokio::test]
async fn status_commands_mark_what_they_cannot_see() {
    let mut cluster = TestCluster::start(|settings| {
        settings.broker_count = 2;
        settings.page_server_arguments = vec!["--checkpoint-interval=24h".into()];
    })
    .await;
    create_timeline(&cluster).await;
    let timeline = &create_timeline(&cluster).await;
    expect_success(
        cluster.build_command(&["timeline", "append", timeline]),
        &vec![1; 1 << 20],
    )
    .await;
    let wait_for_text = async |cluster: &TestCluster, arguments: &[&str], text: &str| {
        wait_until(text, async || {
            cluster.run_command(arguments).await.contains(text)
        })
        .await;
    };
    wait_for_text(&cluster, &["status"], "2 timelines, 4 of 4 nodes ok").await;
    wait_for_text(
        &cluster,
        &["timeline", "status", timeline],
        "waiting for a checkpoint",
    )
    .await;
    wait_for_text(
        &cluster,
        &["timeline", "top", "--limit=1"],
        &format!("{timeline}  1.0 MiB"),
    )
    .await;

    for name in [NodeName::Broker(1), NodeName::LogNode(NodeId(1))] {
        cluster.get_node_mut(name).kill_process().unwrap();
    }
    wait_for_text(&cluster, &["status"], "3 of 4 nodes ok").await;
    wait_for_text(&cluster, &["timeline", "top"], "warning: the view of").await;

    cluster
        .get_node_mut(NodeName::Broker(2))
        .kill_process()
        .unwrap();
    assert_eq!(
        cluster.run_json_command(&["status"]).await["nodes"][1]["health"],
        "unknown"
    );
    expect_failure(
        cluster.build_command(&["timeline", "top"]),
        "cannot connect to broker",
    )
    .await;
    wait_until("the surviving nodes answer", async || {
        let status = cluster
            .run_json_command(&["timeline", "status", timeline])
            .await;
        assert_eq!(status["is_incomplete"], true);
        status["applied_lsn"] == 1 << 20 && status["blockers"]["streaming"] == "up to date"
    })
    .await;
}

#[tokio::test]
async fn ids_and_lsns_in_another_form_are_trimmed_or_explained() {
    let cluster = TestCluster::start(|settings| settings.page_server_count = 0).await;
    let creation = ["timeline", "create", "--no-consumer"];
    let id = format!("{}\r", cluster.run_command(&creation).await.trim());
    let hint = "postgres list --json";
    for (arguments, expected) in [
        (&["timeline", "status", "shop"][..], hint),
        (&["retention", "show", "shop"], hint),
        (
            &["timeline", "expire", &id, "--before-lsn=1/B00000"],
            "4306501632",
        ),
    ] {
        expect_failure(cluster.build_command(arguments), expected).await;
    }
    cluster.run_command(&["timeline", "delete", &id]).await;
}
