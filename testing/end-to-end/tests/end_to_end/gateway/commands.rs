//! The command line and gateways.

use serde_json::json;

use super::*;
use crate::support::{build_command, expect_failure, expect_success, wait_until};

#[tokio::test]
async fn tenant_appends_reads_and_writes_pages_through_a_gateway() {
    let mut cluster =
        TestCluster::start(|settings| (settings.use_tls, settings.gateway_count) = (true, 1)).await;
    let unused_address = cluster.allocate_address().unwrap();
    let directory = cluster
        .create_transport_settings(WRITER)
        .unwrap()
        .tls_directory
        .unwrap();
    let tls_flag = format!("--tls-directory={}", directory.display());
    let gateway_flag = format!(
        "--gateway={unused_address},{}",
        cluster.get_gateway_addresses()[0]
    );
    // One has the cluster's profile, and the other knows only the gateways.
    let with_profile =
        |arguments: &[&str]| cluster.build_command(&[arguments, &[&tls_flag]].concat());
    let with_flag = |arguments: &[&str]| {
        build_command(
            cluster.get_directory(),
            &[arguments, &[&tls_flag, &gateway_flag]].concat(),
        )
    };

    let timeline = &*create_timeline(&cluster).await;
    let input = vec![b'x'; 5 << 20];
    expect_success(with_profile(&["timeline", "append", timeline]), &input).await;
    let output = expect_success(with_flag(&["timeline", "append", timeline, "end"]), b"").await;
    assert!(output.starts_with(b"committed 3 bytes at LSN 5242880..5242883"));
    let expected_log = [&input[..], b"end"].concat();
    assert!(expect_success(with_flag(&["timeline", "read", timeline]), b"").await == expected_log);

    let client = cluster.connect_client().await;
    client
        .seal_timeline(timeline.parse().unwrap())
        .await
        .unwrap();
    let command = with_flag(&["timeline", "read", timeline, "--follow"]);
    assert!(expect_success(command, b"").await == expected_log);
    expect_failure(
        with_flag(&["timeline", "append", timeline, "x"]),
        "is sealed",
    )
    .await;
    let unknown_timeline = "0".repeat(32);
    expect_failure(
        with_flag(&["timeline", "append", &unknown_timeline, "x"]),
        "does not exist",
    )
    .await;

    let timeline = cluster
        .run_command(&["timeline", "create", "--tenant=7"])
        .await;
    expect_success(
        with_flag(&["page", "write", timeline.trim(), "3", "hello"]),
        b"",
    )
    .await;
    let page = expect_success(
        with_profile(&["page", "get", timeline.trim(), "3", "--raw"]),
        b"",
    )
    .await;
    assert!(page.starts_with(b"hello\0"));
}

#[tokio::test]
async fn command_names_the_unreachable_gateway_and_an_administrator_needs_none() {
    let mut cluster = start_cluster().await;
    let timeline = &*create_timeline(&cluster).await;
    for id in [1, 2] {
        cluster
            .stop_node(NodeName::Gateway(NodeId(id)))
            .await
            .unwrap();
    }
    cluster
        .run_command(&["timeline", "append", timeline, "a"])
        .await;
    let address = &cluster.get_gateway_addresses()[0];
    let arguments = [
        "timeline",
        "append",
        timeline,
        "b",
        "--timeout=3s",
        "--gateway",
        address,
    ];
    expect_failure(
        cluster.build_command(&arguments),
        &format!("gateway {address}: "),
    )
    .await;
}

#[tokio::test]
async fn status_lists_running_and_silent_gateways_but_no_stopped_one() {
    let mut cluster = start_cluster().await;
    let timeline = create_timeline(&cluster).await;
    open_timeline(&mut connect_stub(&cluster, 1, WRITER), &timeline).await;
    let addresses = cluster.get_gateway_addresses();
    let build_entry = |id: usize, state, timeline_count| json!({"id": id, "address": addresses[id - 1], "state": state, "timeline_count": timeline_count});
    let wait_for_list = async |cluster: &TestCluster, expected| {
        let is_listed =
            async || cluster.run_json_command(&["status"]).await["gateways"] == expected;
        wait_until("status lists the gateways", is_listed).await;
    };
    wait_for_list(
        &cluster,
        json!([build_entry(1, "running", 1), build_entry(2, "running", 0)]),
    )
    .await;
    assert!(
        cluster
            .run_command(&["status"])
            .await
            .contains(&addresses[1])
    );
    cluster
        .stop_node(NodeName::Gateway(NodeId(1)))
        .await
        .unwrap();
    cluster
        .get_node_mut(NodeName::Gateway(NodeId(2)))
        .kill_process()
        .unwrap();
    wait_for_list(&cluster, json!([build_entry(2, "silent", 0)])).await;
    let status = cluster.run_json_command(&["status"]).await;
    let mut findings = status["findings"].as_array().unwrap().iter();
    let finding = findings.find(|finding| finding["cause"] == "gateway_silent");
    let detail = finding.unwrap()["detail"].as_str().unwrap();
    assert!(
        detail.starts_with("gateway 2 at ") && !detail.contains(','),
        "{detail}"
    );
}
