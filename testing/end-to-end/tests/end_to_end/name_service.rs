//! Faults of the name service, in a fleet whose addresses are host names.

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use walbroker_core::NodeId;
use walbroker_harness::store_service::{StoreService, StoreServiceSettings};
use walbroker_local_cluster::{NodeName, set_store_credentials};

use crate::support::{TestCluster, build_command, collect_output, expect_success, wait_until};

const GATEWAY: NodeName = NodeName::Gateway(NodeId(1));
/// Within this time, a gateway notices that it reaches no log node.
const ISOLATION_DELAY: Duration = Duration::from_secs(2);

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

    /// Appends after each log node's crash, since the gateway probes only one node.
    async fn append_beside_each_crash(&mut self, fault: &str) {
        for name in (1..=3).map(|id| NodeName::LogNode(NodeId(id))) {
            wait_until("the fleet is healthy", async || {
                let status = self.cluster.build_command(&["status", "--check"]);
                collect_output(status, b"").await.status.success()
            })
            .await;
            expect_success(self.build_append("90s"), b"").await;
            self.set_fault(fault);
            self.cluster.get_node_mut(name).kill_process().unwrap();
            tokio::time::sleep(ISOLATION_DELAY).await;
            expect_success(self.build_append("90s"), b"").await;
            self.set_fault("");
            self.cluster.start_node(name).await.unwrap();
        }
    }
}

#[tokio::test]
async fn one_crash_isolates_no_gateway_during_a_name_service_outage() {
    let mut fixture = Fixture::start().await;
    fixture.append_beside_each_crash("outage").await;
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
async fn store_is_reachable_while_lookups_take_5_s() {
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
    expect_success(build_creation(), b"").await;
}
