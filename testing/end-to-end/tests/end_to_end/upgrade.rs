//! Runs earlier releases beside this one. The tests of `cluster upgrade` start from 0.5.0.

mod last_release;
mod postgres;
mod replicas;
mod tails;

use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;
use walbroker_catalog::TimelineRequest;
use walbroker_core::{FormatLevel, NodeId, TimelineId};
use walbroker_local_cluster::{FIRST_PAGE_SERVER_ID, NodeName};

use crate::support::{
    BINARY, TestCluster, acquire_cluster_permit, build_command, expect_failure, expect_success,
    wait_until,
};

const LOG_NODE: NodeName = NodeName::LogNode(NodeId(3));
const PAGE_SERVER: NodeName = NodeName::PageServer(NodeId(FIRST_PAGE_SERVER_ID));
const VERSION_REFUSAL: &str = "has format version 2, but this release reads version 1";

/// Returns the last release with format level 1.
fn get_previous_binary() -> PathBuf {
    get_release_binary("0.5.0")
}

fn get_release_binary(version: &str) -> PathBuf {
    let path = format!("../releases/{version}/bin/walbroker");
    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(path);
    assert!(
        path.exists(),
        "{path:?} is absent: run `.ci/run test_upgrade`"
    );
    path
}

/// A cluster that the previous release has created, with one timeline.
struct Fixture {
    cluster: TestCluster,
    previous_binary: PathBuf,
    timeline: String,
    expected_log: String,
}

impl Fixture {
    async fn start() -> Self {
        Self::start_from(get_previous_binary(), 0).await
    }

    async fn start_from(previous_binary: PathBuf, gateway_count: u32) -> Self {
        let mut cluster = TestCluster::create(|settings| {
            (settings.store, settings.gateway_count) = (None, gateway_count);
            let mut command = Command::new(&previous_binary);
            command.args(["cluster", "init", "--store"]);
            let output = command.arg(settings.directory.join("store")).output();
            assert!(output.unwrap().status.success());
        })
        .await;
        for node in cluster.iter_nodes_mut() {
            node.launcher = vec![previous_binary.clone().into()];
        }
        cluster.start_nodes().await.unwrap();
        let mut fixture = Self {
            cluster,
            previous_binary,
            timeline: String::new(),
            expected_log: String::new(),
        };
        fixture.timeline = fixture.create_timeline().await;
        fixture.append_and_verify("first").await;
        fixture
    }

    fn build_previous_command(&self, arguments: &[&str], source: &str) -> Command {
        let mut command = Command::new(&self.previous_binary);
        command.env_clear().args(arguments).arg(source);
        command.current_dir(self.cluster.get_directory());
        command
    }

    /// Runs a command of the previous release through log nodes 1 and 2.
    async fn run_previous_client(&self, arguments: &[&str]) -> String {
        let nodes = self.cluster.get_log_node_addresses()[..2].join(",");
        let command = self.build_previous_command(arguments, &format!("--nodes={nodes}"));
        String::from_utf8(expect_success(command, b"").await).unwrap()
    }

    async fn create_timeline(&self) -> String {
        let arguments = ["timeline", "create", "--no-consumer", "--segment-size=1KiB"];
        self.run_previous_client(&arguments).await.trim().to_owned()
    }

    /// Appends more than a segment with the previous release, and reads the whole log with both.
    async fn append_and_verify(&mut self, word: &str) {
        let data = word.repeat(300);
        let append = ["timeline", "append", &self.timeline, &data, "--timeout=60s"];
        self.run_previous_client(&append).await;
        self.expected_log += &data;
        let read = ["timeline", "read", &self.timeline, "--timeout=60s"];
        assert_eq!(self.run_previous_client(&read).await, self.expected_log);
        assert_eq!(self.cluster.run_command(&read).await, self.expected_log);
    }

    async fn restart_node(&mut self, name: NodeName, binary: impl AsRef<Path>) {
        let node = self.cluster.get_node_mut(name);
        node.kill_process().unwrap();
        node.launcher = vec![binary.as_ref().into()];
        self.cluster.start_node(name).await.unwrap();
    }

    async fn restart_nodes(&mut self, binary: impl AsRef<Path>) {
        for name in Vec::from_iter(self.cluster.iter_nodes().map(|node| node.name)) {
            self.restart_node(name, &binary).await;
        }
    }

    /// Succeeds only if the replica of [`LOG_NODE`] takes part in a quorum.
    async fn append_without_first_node(&mut self, word: &str) {
        let name = NodeName::LogNode(NodeId(1));
        self.cluster.get_node_mut(name).kill_process().unwrap();
        self.append_and_verify(word).await;
        self.cluster.start_node(name).await.unwrap();
    }

    async fn expect_blocked_upgrade(&self, name: NodeName, cause: &str) {
        let (id, address) = (
            name.get_node_id().unwrap(),
            self.cluster.get_node(name).address,
        );
        let command = self.cluster.build_command(&["cluster", "upgrade"]);
        expect_failure(command, &format!("node {id} at {address} {cause}")).await;
    }

    async fn get_format_level(&self) -> FormatLevel {
        let client = self.cluster.connect_client().await;
        let catalog = client.get_catalog_client().refresh_catalog().await;
        catalog.unwrap().get_format_level()
    }
}

#[tokio::test]
#[ignore = "needs the previous release"]
async fn loaded_cluster_is_upgraded_node_by_node() {
    run_upgrade_scenario(&get_previous_binary()).await;
}

async fn run_upgrade_scenario(binary: &Path) {
    let _permit = acquire_cluster_permit().await;
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/upgrade.toml");
    let mut command = build_command(Path::new("."), &["scenario", "run", path]);
    for key in ["node_binary", "writer_binary"] {
        command.arg(format!("--set=fleet.{key}={}", binary.display()));
    }
    // The run is longer than the timeout of other commands, and has its own.
    let mut command = tokio::process::Command::from(command);
    let output = command.kill_on_drop(true).output().await.unwrap();
    let [report, log] = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(output.status.success(), "{report}\n{log}");
    let report: Value = serde_json::from_str(&report).unwrap();
    assert_eq!(report["violation_count"], 0);
    assert!(report["records_acked"].as_u64() > Some(0));
    assert!(log.contains("end of upgrade"), "{log}");
}

#[tokio::test]
#[ignore = "needs the previous release"]
async fn every_node_can_return_to_the_previous_release_until_all_are_checked() {
    let mut fixture = Fixture::start().await;
    fixture.restart_nodes(BINARY).await;
    fixture.append_and_verify("upgraded").await;
    let created_timeline = fixture.create_timeline().await;
    for name in [LOG_NODE, PAGE_SERVER] {
        fixture.restart_node(name, get_previous_binary()).await;
        fixture
            .expect_blocked_upgrade(name, "supports only level 1")
            .await;
        fixture.cluster.get_node_mut(name).kill_process().unwrap();
        fixture
            .expect_blocked_upgrade(name, "does not answer")
            .await;
        fixture.restart_node(name, BINARY).await;
    }
    fixture
        .cluster
        .run_command(&["cluster", "upgrade", "--dry-run"])
        .await;
    assert_eq!(fixture.get_format_level().await, FormatLevel::POSITIONAL);

    fixture.restart_nodes(get_previous_binary()).await;
    fixture.append_and_verify("returned").await;
    let listing = fixture.run_previous_client(&["timeline", "list"]).await;
    assert!(listing.contains(&created_timeline), "{listing}");
}

#[tokio::test]
#[ignore = "needs the previous release"]
async fn previous_broker_blocks_the_upgrade_and_is_a_finding_after_it() {
    let (mut fixture, broker) = (Fixture::start().await, NodeName::Broker(1));
    fixture.restart_nodes(BINARY).await;
    fixture.restart_node(broker, get_previous_binary()).await;
    let address = fixture.cluster.get_node(broker).address;
    let expected = format!("the broker at {address} supports only level 1");
    let command = fixture.cluster.build_command(&["cluster", "upgrade"]);
    expect_failure(command, &expected).await;
    assert_eq!(fixture.get_format_level().await, FormatLevel::POSITIONAL);

    fixture.restart_node(broker, BINARY).await;
    fixture.cluster.run_command(&["cluster", "upgrade"]).await;
    for (binary, is_expected) in [(get_previous_binary(), true), (BINARY.into(), false)] {
        fixture.restart_node(broker, binary).await;
        crate::support::wait_until("status follows the broker's release", async || {
            let status = fixture.cluster.run_json_command(&["status"]).await;
            status["findings"].to_string().contains(&expected) == is_expected
                && (status["health"] == "ok") != is_expected
        })
        .await;
    }
}

#[tokio::test]
#[ignore = "needs the previous release"]
async fn previous_release_refuses_an_upgraded_cluster_except_as_a_client_of_the_nodes() {
    let mut fixture = Fixture::start().await;
    fixture.restart_nodes(BINARY).await;
    let result = fixture
        .cluster
        .run_json_command(&["cluster", "upgrade"])
        .await;
    assert_eq!(result["previous_format_level"], 1);
    assert_eq!(result["format_level"], FormatLevel::LATEST.0);
    let text = fixture.cluster.run_command(&["cluster", "upgrade"]).await;
    assert!(text.contains("already"), "{text}");

    // Every replica of this timeline has applied the upgrade.
    let created_timeline = fixture.create_timeline().await;
    let listing = fixture.run_previous_client(&["timeline", "list"]).await;
    assert!(listing.contains(&created_timeline), "{listing}");
    fixture.timeline = created_timeline;
    fixture.expected_log.clear();
    fixture.append_without_first_node("upgraded").await;

    let store = fixture.cluster.get_store_settings().store.unwrap();
    for arguments in [["timeline", "list"], ["timeline", "create"]] {
        let command = fixture.build_previous_command(&arguments, &format!("--store={store}"));
        expect_failure(command, VERSION_REFUSAL).await;
    }
    for name in [LOG_NODE, PAGE_SERVER] {
        let node = fixture.cluster.get_node_mut(name);
        node.kill_process().unwrap();
        node.launcher = vec![get_previous_binary().into()];
        expect_failure(node.build_command(), VERSION_REFUSAL).await;
        fixture.restart_node(name, BINARY).await;
    }
    fixture.append_without_first_node("refused").await;
}

#[tokio::test]
#[ignore = "needs the previous release"]
async fn node_that_returns_to_the_previous_release_during_the_upgrade_loses_nothing() {
    let mut fixture = Fixture::start().await;
    fixture.restart_nodes(BINARY).await;
    let client = fixture.cluster.connect_client().await;
    let catalog = client.get_catalog_client();
    let checked = catalog.refresh_catalog().await.unwrap();
    fixture.restart_node(LOG_NODE, get_previous_binary()).await;
    let change = checked.plan_format_upgrade(FormatLevel::LATEST);
    catalog.commit_unconditionally(vec![change]).await.unwrap();

    // The node serves the timeline that it knows, and blocks no catalog change.
    let timeline = TimelineId::from(7);
    let requests = [TimelineRequest::new(timeline)];
    catalog.create_timelines(&requests).await.unwrap();
    fixture.append_without_first_node("stale").await;
    let log_path = fixture.cluster.get_node(LOG_NODE).log_path.clone();
    wait_until("the node logs the cause", async || {
        let log = std::fs::read_to_string(&log_path).unwrap();
        log.contains(VERSION_REFUSAL)
    })
    .await;

    fixture.restart_node(LOG_NODE, BINARY).await;
    fixture.append_without_first_node("current").await;
    wait_until("the node has the new timeline", async || {
        let state = client.get_reader().get_replica_state(NodeId(3), timeline);
        state.await.is_ok()
    })
    .await;
}

#[tokio::test]
#[ignore = "needs the previous release"]
async fn hold_is_refused_until_the_upgrade_and_then_hidden_from_previous_clients() {
    let mut fixture = Fixture::start().await;
    let timeline = fixture.timeline.clone();
    let arguments = ["timeline", "hold", "create", &timeline, "backup", "--lsn=0"];
    for binary in [get_previous_binary(), BINARY.into()] {
        fixture.restart_nodes(binary).await;
        let command = fixture.cluster.build_command(&arguments);
        expect_failure(command, "run `walbroker cluster upgrade`").await;
    }
    fixture.cluster.run_command(&["cluster", "upgrade"]).await;
    fixture.cluster.run_command(&arguments).await;

    // The previous release changes the timeline's entry without knowing its hold.
    let change = [
        "timeline",
        "set-consumer",
        &timeline,
        "--external-consumer=5000",
    ];
    fixture.run_previous_client(&change).await;
    fixture.append_and_verify("held").await;
    fixture.restart_nodes(BINARY).await;
    let status = fixture
        .cluster
        .run_command(&["timeline", "status", &timeline])
        .await;
    assert!(status.contains("backup"), "{status}");
}
