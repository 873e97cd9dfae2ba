//! `status`, `timeline status`, the live page's queries and the alerted metric agree on each fault.

mod blocked_work;
mod broker_certificates;
mod gateways;
mod idle_timeline;
mod proxied_node;
mod silent_broker;

use std::io::Write;
use std::time::Duration;

use serde_json::Value;
use walbroker_core::{NodeId, SegmentIndex};
use walbroker_harness::faults::ProcessFaults;
use walbroker_harness::store_service::{FaultRule, StoreFault, StoreService, StoreServiceSettings};
use walbroker_health::{Cause, Finding};
use walbroker_local_cluster::{ClusterSettings, NodeName, fetch_text};
use walbroker_proto::{CertificateAuthority, Identity};
use walbroker_remote_store::keys::{SEGMENTS_PREFIX, format_segment_key};

use crate::support::{TestCluster, create_timelines, expect_success, wait_until};

const SEGMENT_BYTES: usize = 64 << 10;
const BROKER: NodeName = NodeName::Broker(1);
const LOG_NODES: [NodeName; 3] = [
    NodeName::LogNode(NodeId(1)),
    NodeName::LogNode(NodeId(2)),
    NodeName::LogNode(NodeId(3)),
];

struct Fixture {
    cluster: TestCluster,
    timeline: String,
}

impl Fixture {
    async fn start(mut cluster: TestCluster) -> Self {
        cluster.start_nodes().await.unwrap();
        let client = cluster.connect_client().await;
        let timeline = create_timelines(&client, 1, SEGMENT_BYTES as u64).await[0].id;
        let timeline = timeline.to_string();
        Self { cluster, timeline }
    }

    async fn start_with_settings(adjust: impl FnOnce(&mut ClusterSettings)) -> Self {
        Self::start(TestCluster::create(adjust).await).await
    }

    async fn append_bytes(&self, byte_count: usize) {
        let command = (self.cluster).build_command(&["timeline", "append", &self.timeline]);
        expect_success(command, &vec![0; byte_count]).await;
    }

    /// Returns the standard error of an append that must fail.
    async fn fail_append(&self, byte_count: usize) -> String {
        let path = self.cluster.get_directory().join("input");
        std::fs::write(&path, vec![0; byte_count]).unwrap();
        let arguments = ["timeline", "append", &self.timeline, "--timeout=5s"];
        let mut command = tokio::process::Command::from(self.cluster.build_command(&arguments));
        let output = command.stdin(std::fs::File::open(path).unwrap()).output();
        let output = output.await.unwrap();
        assert!(!output.status.success());
        String::from_utf8(output.stderr).unwrap()
    }

    /// Runs a status command, and asserts that its exit status follows its health.
    async fn run_check(&self, arguments: &[&str]) -> Value {
        let command = (self.cluster).build_command(&[arguments, &["--json", "--check"]].concat());
        let output = tokio::process::Command::from(command)
            .output()
            .await
            .unwrap();
        let status: Value = serde_json::from_slice(&output.stdout).unwrap();
        let expected_code = if status["health"] == "ok" { 0 } else { 4 };
        assert_eq!(output.status.code(), Some(expected_code), "{status}");
        status
    }

    async fn fetch_broker_text(&self, path: &str) -> String {
        let address = self.cluster.get_node(BROKER).metrics_address;
        fetch_text(address, path).await.unwrap_or_default()
    }

    /// Returns the state and the findings of `status`, the page, `timeline status` and its page.
    async fn collect_views(&self) -> [(Value, Value); 4] {
        let from_command = |status: Value| (status["health"].clone(), status["findings"].clone());
        let query_page = async |path: &str| {
            let text = self.fetch_broker_text(path).await;
            let health = &serde_json::from_str(&text).unwrap_or(Value::Null)["health"];
            (health["state"].clone(), health["findings"].clone())
        };
        [
            from_command(self.run_check(&["status"]).await),
            query_page("/api/fleet").await,
            from_command(
                self.run_check(&["timeline", "status", &self.timeline])
                    .await,
            ),
            query_page(&format!("/api/timeline?timeline={}", self.timeline)).await,
        ]
    }

    /// Waits until the first `view_count` views and the metric show `cause`, in one state.
    async fn wait_for_views(&self, view_count: usize, cause: Cause, node: Option<u32>) {
        let expected = Finding {
            node: node.map(NodeId),
            ..Finding::new(cause, "")
        };
        let labels = format!(
            "state=\"{}\",cause=\"{}\",summary=\"{}\",remedy=\"{}\"}} 1",
            expected.state, expected.cause, expected.summary, expected.remedy
        );
        let is_expected = |finding: Finding| {
            let (node, detail) = (expected.node.and(finding.node), String::new());
            expected
                == Finding {
                    node,
                    detail,
                    ..finding
                }
        };
        wait_until(cause.get_name(), async || {
            let views = self.collect_views().await;
            eprintln!("{views:?}");
            views[..view_count].iter().all(|(state, findings)| {
                let findings: Vec<_> = serde_json::from_value(findings.clone()).unwrap_or_default();
                *state == views[0].0 && findings.into_iter().any(is_expected)
            }) && self.fetch_broker_text("/metrics").await.contains(&labels)
        })
        .await;
    }

    async fn wait_for_finding(&self, cause: Cause, node: Option<u32>) {
        self.wait_for_views(4, cause, node).await;
    }

    async fn wait_for_metric(&self, line: &str) {
        let line = format!("\n{line}\n");
        wait_until(&line, async || {
            self.fetch_broker_text("/metrics").await.contains(&line)
        })
        .await;
    }

    async fn wait_until_healthy(&self) {
        wait_until("every view is ok", async || {
            let views = self.collect_views().await;
            eprintln!("{views:?}");
            views.iter().all(|(state, _)| state == "ok")
        })
        .await;
        self.wait_for_metric("walbroker_fleet_state 0").await;
    }
}

#[tokio::test]
async fn lost_quorum_and_unverified_replica_are_shown_until_they_end() {
    let mut fixture = Fixture::start_with_settings(|_| {}).await;
    fixture.append_bytes(1000).await;
    fixture.wait_until_healthy().await;
    for name in &LOG_NODES[..2] {
        fixture.cluster.get_node_mut(*name).kill_process().unwrap();
    }
    fixture.wait_for_finding(Cause::NoQuorum, None).await;
    fixture.wait_for_finding(Cause::NodeDown, Some(1)).await;
    (fixture.wait_for_metric("walbroker_fleet_timelines_without_quorum 1.0")).await;

    fixture
        .cluster
        .get_node_mut(LOG_NODES[0])
        .wipe_disk()
        .unwrap();
    fixture.cluster.start_node(LOG_NODES[0]).await.unwrap();
    (fixture.wait_for_finding(Cause::AwaitingVerification, None)).await;
    fixture.cluster.start_node(LOG_NODES[1]).await.unwrap();
    fixture.wait_until_healthy().await;
}

#[tokio::test]
async fn dead_nodes_are_remembered_and_removed_ones_forgotten() {
    let mut fixture = Fixture::start_with_settings(|settings| settings.log_node_count = 4).await;
    fixture.append_bytes(1000).await;
    fixture.wait_until_healthy().await;
    let status = fixture
        .run_check(&["timeline", "status", &fixture.timeline])
        .await;
    // The fourth node shares a rack with the first, so it can take that one's replica.
    let members = status["membership"]["members"].as_array().unwrap();
    let id = if members.contains(&1.into()) { 1 } else { 4 };
    let removed = NodeName::LogNode(NodeId(id));
    for name in [BROKER, removed] {
        fixture.cluster.get_node_mut(name).kill_process().unwrap();
    }
    fixture.cluster.start_node(BROKER).await.unwrap();
    fixture.wait_for_finding(Cause::NodeDown, Some(id)).await;
    fixture.wait_for_finding(Cause::Excluded, Some(id)).await;
    (fixture
        .cluster
        .run_command(&["node", "remove", &id.to_string()]))
    .await;
    fixture.wait_until_healthy().await;

    for node in fixture.cluster.iter_nodes_mut() {
        if ![BROKER, removed].contains(&node.name) {
            node.kill_process().unwrap();
        }
    }
    fixture.wait_for_views(2, Cause::NoContact, None).await;
    // This command asks the replicas itself.
    let status = fixture
        .run_check(&["timeline", "status", &fixture.timeline])
        .await;
    assert_eq!(status["findings"][0]["cause"], "no_quorum", "{status}");
    (fixture.wait_for_metric("walbroker_fleet_timelines_without_quorum NaN")).await;
    fixture.cluster.get_node_mut(BROKER).kill_process().unwrap();
    let status = fixture.run_check(&["status"]).await;
    assert_eq!(status["findings"][0]["cause"], "no_broker");
}

#[tokio::test]
async fn failing_uploads_explain_refused_appends() {
    let directory = tempfile::tempdir().unwrap();
    let store = StoreService::start(StoreServiceSettings::new(directory.path())).unwrap();
    let fixture = Fixture::start_with_settings(|settings| {
        settings.store = Some(store.get_store_settings("cluster"));
        settings.log_node_arguments = vec!["--timeline-retention=1MiB".into()];
        settings.page_server_arguments = vec!["--checkpoint-interval=1s".into()];
    })
    .await;
    fixture.wait_until_healthy().await;
    store.add_fault(FaultRule {
        key_prefix: SEGMENTS_PREFIX.to_owned(),
        ..FaultRule::new(StoreFault::Refusal)
    });
    fixture.append_bytes(SEGMENT_BYTES).await;
    fixture.wait_for_finding(Cause::StoreFailing, None).await;
    let upload_lag = format!("walbroker_fleet_lag_bytes{{stage=\"upload\"}} {SEGMENT_BYTES}");
    fixture.wait_for_metric(&upload_lag).await;
    let message = fixture.fail_append(4 << 20).await;
    assert!(
        message.contains("requests to the object store fail"),
        "{message}"
    );
    fixture.wait_for_finding(Cause::AppendsRefused, None).await;
    let node = fixture.cluster.get_node(LOG_NODES[0]);
    for name in ["refused_appends_total", "commit_latency_seconds_count"] {
        let name = format!("walbroker_log_node_{name}");
        wait_until(&name, async || {
            node.fetch_metric(&name).await.unwrap() > 0.0
        })
        .await;
    }
    store.clear_faults();
    fixture.wait_until_healthy().await;
}

#[tokio::test]
async fn skewed_clock_is_named() {
    let directory = tempfile::tempdir().unwrap();
    let store = StoreService::start(StoreServiceSettings::new(directory.path())).unwrap();
    let mut cluster =
        TestCluster::create(|settings| settings.store = Some(store.get_store_settings("cluster")))
            .await;
    let faults = ProcessFaults::create(&cluster.get_directory().join("faults"), None).unwrap();
    (cluster.get_node_mut(LOG_NODES[1]).environment).extend(faults.get_environment());
    let fixture = Fixture::start(cluster).await;
    faults.set_clock_offset_ms(20 * 60_000);
    fixture.wait_for_finding(Cause::ClockSkew, Some(2)).await;
    faults.set_clock_offset_ms(0);
    fixture.wait_until_healthy().await;
}

#[tokio::test]
async fn wrong_catalog_address_is_named() {
    let mut cluster = TestCluster::create(|_| {}).await;
    let unused_address = cluster.allocate_address().unwrap();
    let node = cluster.get_node_mut(LOG_NODES[2]);
    node.advertised_address = Some(unused_address.to_string());
    node.arguments.push("--skip-advertise-check".into());
    let fixture = Fixture::start(cluster).await;
    fixture.wait_for_finding(Cause::Unreachable, Some(3)).await;
}

#[tokio::test]
async fn certificate_is_named_before_and_after_it_expires() {
    let mut cluster = TestCluster::create(|it| (it.use_tls, it.store) = (true, None)).await;
    let authority = CertificateAuthority::open(&cluster.get_settings().directory.join("certs"));
    let validity = Duration::from_secs(86_400);
    (authority
        .unwrap()
        .issue_certificate(Identity::LogNode(NodeId(1)), validity))
    .unwrap();
    let faults = ProcessFaults::create(&cluster.get_directory().join("faults"), None).unwrap();
    for node in cluster.iter_nodes_mut() {
        node.environment.extend(faults.get_environment());
    }
    let fixture = Fixture::start(cluster).await;
    (fixture.wait_for_finding(Cause::CertificateExpiring, Some(1))).await;
    faults.set_clock_offset_ms(2 * validity.as_millis() as i64);
    (fixture.wait_for_finding(Cause::CertificateExpired, Some(1))).await;
    fixture.wait_for_finding(Cause::NodeDown, Some(1)).await;
}

#[tokio::test]
async fn alarm_is_shown_until_its_remedy_is_applied() {
    let fixture = Fixture::start_with_settings(|settings| settings.store = None).await;
    let key = format_segment_key(fixture.timeline.parse().unwrap(), SegmentIndex(0));
    let path = (fixture.cluster.get_settings().directory.join("store")).join(key);
    std::fs::create_dir_all(path.parent().unwrap()).unwrap();
    std::fs::write(&path, "other bytes").unwrap();
    fixture.append_bytes(SEGMENT_BYTES).await;
    fixture.wait_for_finding(Cause::SegmentMismatch, None).await;
    std::fs::remove_file(path).unwrap();
    fixture.wait_until_healthy().await;
}

#[tokio::test]
async fn replicas_keep_a_segment_whose_unverified_upload_was_damaged() {
    let mut fixture = Fixture::start_with_settings(|settings| {
        // Without a checkpoint, no replica trims before the damage.
        (settings.store, settings.page_server_count) = (None, 1);
    })
    .await;
    let page_server = (fixture.cluster.iter_nodes_mut())
        .find(|node| matches!(node.name, NodeName::PageServer(_)));
    page_server.unwrap().kill_process().unwrap();
    let key = format_segment_key(fixture.timeline.parse().unwrap(), SegmentIndex(0));
    let path = (fixture.cluster.get_settings().directory.join("store")).join(key);
    fixture.append_bytes(SEGMENT_BYTES).await;
    wait_until("the segment is stored", async || path.exists()).await;
    let mut data = vec![0; SEGMENT_BYTES];
    data[1000] ^= 1;
    std::fs::write(&path, data).unwrap();
    for node in LOG_NODES {
        fixture.cluster.stop_node(node).await.unwrap();
        fixture.cluster.start_node(node).await.unwrap();
    }
    fixture.wait_for_finding(Cause::SegmentMismatch, None).await;
    std::fs::remove_file(&path).unwrap();
    wait_until("the intact segment is stored", async || {
        let data = std::fs::File::open(&path).and_then(zstd::decode_all);
        data.is_ok_and(|data| data == vec![0; SEGMENT_BYTES])
    })
    .await;
}

#[tokio::test]
#[ignore = "needs user namespaces, to mount small file systems"]
async fn other_files_on_the_disk_explain_failed_appends() {
    const SCRIPT: &str = r#"mount -t tmpfs -o size=128m,mode=700 tmpfs "$0" && exec "$@""#;
    let mut cluster = TestCluster::create(|_| {}).await;
    for name in &LOG_NODES[..2] {
        let node = cluster.get_node_mut(*name);
        std::fs::create_dir_all(&node.data_directory).unwrap();
        let wrapper = ["unshare", "-Urm", "sh", "-c", SCRIPT].map(Into::into);
        let wrapper = wrapper.into_iter().chain([(&node.data_directory).into()]);
        node.launcher.splice(..0, wrapper);
        node.environment
            .push(("WALBROKER_ALLOW_VOLATILE_DATA".into(), "true".into()));
    }
    let fixture = Fixture::start(cluster).await;
    fixture.append_bytes(1000).await;
    fixture.wait_until_healthy().await;
    let paths = [0, 1].map(|index| {
        let node = fixture.cluster.get_node(LOG_NODES[index]);
        let (pid, directory) = (node.get_pid().unwrap(), node.data_directory.display());
        let path = format!("/proc/{pid}/root{directory}/other-file");
        let (mut file, block) = (std::fs::File::create(&path).unwrap(), vec![1; 1 << 20]);
        while file.write_all(&block).is_ok() {}
        path
    });
    fixture.wait_for_finding(Cause::DiskFilled, Some(1)).await;
    let message = fixture.fail_append(32 << 20).await;
    eprintln!("{message}");
    assert!(message.contains("other files fill"), "{message}");
    for path in paths {
        std::fs::remove_file(path).unwrap();
    }
    fixture.append_bytes(1000).await;
    fixture.wait_until_healthy().await;
}

#[tokio::test]
async fn refused_large_append_is_reported_while_a_small_one_would_fit() {
    let directory = tempfile::tempdir().unwrap();
    let store = StoreService::start(StoreServiceSettings::new(directory.path())).unwrap();
    let fixture = Fixture::start_with_settings(|settings| {
        settings.store = Some(store.get_store_settings("cluster"));
        settings.log_node_arguments = vec!["--disk-budget=32MiB".into()];
    })
    .await;
    fixture.wait_until_healthy().await;
    store.add_fault(FaultRule {
        key_prefix: SEGMENTS_PREFIX.to_owned(),
        ..FaultRule::new(StoreFault::Refusal)
    });
    fixture.fail_append(32 << 20).await;
    fixture.wait_for_finding(Cause::AppendsRefused, None).await;
    store.clear_faults();
    fixture.wait_until_healthy().await;
}
