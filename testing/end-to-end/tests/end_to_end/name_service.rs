//! Faults of the name service, in a fleet whose addresses are host names.

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use walbroker_core::NodeId;
use walbroker_harness::store_service::{StoreService, StoreServiceSettings};
use walbroker_local_cluster::{NodeName, set_store_credentials};

use crate::support::{
    TestCluster, build_command, collect_output, expect_failure, expect_success, wait_until,
};

const GATEWAY: NodeName = NodeName::Gateway(NodeId(1));
const ISOLATION_MESSAGE: &str = "the gateway reaches no log node";

/// A cluster whose gateway has the library `name_service/preload.rs`.
struct Fixture {
    cluster: TestCluster,
    environment: [(OsString, OsString); 2],
    fault_path: PathBuf,
    timeline: String,
}

impl Fixture {
    async fn start() -> Self {
        let mut cluster = TestCluster::create(|settings| {
            (settings.page_server_count, settings.gateway_count) = (0, 1);
        })
        .await;
        let [library_path, fault_path] =
            ["names.so", "name-fault"].map(|name| cluster.get_directory().join(name));
        let mut command = Command::new("rustc");
        command.args(["--crate-type=cdylib", "--edition=2024", "-o"]);
        command.arg(&library_path).arg(concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/tests/end_to_end/name_service/preload.rs"
        ));
        expect_success(command, b"").await;
        let environment = [
            ("LD_PRELOAD".into(), library_path.into()),
            ("NAME_FAULT_PATH".into(), fault_path.clone().into()),
        ];
        for node in cluster.iter_nodes_mut() {
            if let NodeName::LogNode(_) = node.name {
                node.advertised_address = Some(format!("localhost:{}", node.address.port()));
            }
        }
        let gateway = cluster.get_node_mut(GATEWAY);
        gateway.environment.extend(environment.clone());
        cluster.start_nodes().await.unwrap();
        let creation = ["timeline", "create", "--no-consumer"];
        let timeline = cluster.run_command(&creation).await.trim().to_owned();
        Self {
            cluster,
            environment,
            fault_path,
            timeline,
        }
    }

    fn set_fault(&self, fault: &str) {
        std::fs::write(&self.fault_path, fault).unwrap();
    }

    fn build_append(&self, timeout: &str) -> Command {
        let gateway = format!("--gateway={}", self.cluster.get_gateway_addresses()[0]);
        let arguments = ["timeline", "append", &self.timeline, "x", &gateway];
        let mut command = self.cluster.build_command(&arguments);
        command.args(["--timeout", timeout]);
        command
    }

    async fn is_gateway_isolated(&self) -> bool {
        let output = collect_output(self.build_append("3s"), b"").await;
        String::from_utf8_lossy(&output.stderr).contains(ISOLATION_MESSAGE)
    }
}

#[tokio::test]
async fn known_issue_one_crash_isolates_a_gateway_during_a_name_service_outage() {
    let mut fixture = Fixture::start().await;
    // Only the crash of the node that the gateway probes has that effect.
    let mut names = (1..=3).cycle().map(|id| NodeName::LogNode(NodeId(id)));
    wait_until("one crash isolates the gateway", async || {
        let name = names.next().unwrap();
        expect_success(fixture.build_append("90s"), b"").await;
        fixture.set_fault("outage");
        fixture.cluster.get_node_mut(name).kill_process().unwrap();
        tokio::time::sleep(Duration::from_secs(2)).await;
        let is_isolated = fixture.is_gateway_isolated().await;
        fixture.set_fault("");
        fixture.cluster.start_node(name).await.unwrap();
        is_isolated
    })
    .await;
}

#[tokio::test]
async fn gateway_connects_while_lookups_take_5_s() {
    let mut fixture = Fixture::start().await;
    fixture.set_fault("delay");
    let gateway = fixture.cluster.get_node_mut(GATEWAY);
    gateway.kill_process().unwrap();
    gateway.start_process().unwrap();
    expect_success(fixture.build_append("90s"), b"").await;
}

#[tokio::test]
async fn known_issue_store_is_unreachable_while_lookups_take_5_s() {
    let fixture = Fixture::start().await;
    let service =
        StoreService::start(StoreServiceSettings::new(fixture.cluster.get_directory())).unwrap();
    let store = service.get_store_settings("admin");
    let endpoint = store.store_endpoint.as_ref().unwrap();
    let build_creation = || {
        let mut command = build_command(fixture.cluster.get_directory(), &["cluster", "init"]);
        command.arg("--store").args(&store.store);
        command.args([
            "--store-endpoint",
            &endpoint.replace("127.0.0.1", "localhost"),
        ]);
        command.envs(fixture.environment.clone());
        set_store_credentials(&mut command, &store);
        command
    };
    fixture.set_fault("delay");
    expect_failure(build_creation(), "error: ").await;
    fixture.set_fault("");
    expect_success(build_creation(), b"").await;
}
