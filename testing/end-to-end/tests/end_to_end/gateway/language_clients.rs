//! The Python package and the Node example. `.ci/run test_language_clients` installs them, and puts
//! their interpreters on `PATH`.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::watch;
use walbroker_core::{Lsn, NodeId};
use walbroker_local_cluster::NodeName;
use walbroker_proto::Identity;

use super::client_faults::{ClientKind, check_faults};
use super::{WRITER, create_timeline, start_cluster};
use crate::support::{TIMEOUT, TestCluster, expect_success};

const LINE_INTERVAL: Duration = Duration::from_millis(2);
/// The example must deliver this much after each fault, before the next one.
const BYTES_PER_FAULT: usize = 2000;

pub(super) fn get_repository_path(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../..")
        .join(path)
}

pub(super) fn get_tls_directory(cluster: &TestCluster, identity: Identity) -> PathBuf {
    let transport = cluster.create_transport_settings(identity).unwrap();
    transport.tls_directory.unwrap()
}

/// Feeds lines to an example while nodes fail, and compares them with its output and with the log.
async fn check_example(interpreter: &str, script: &str) {
    let mut cluster = start_cluster().await;
    let timeline = create_timeline(&cluster).await;
    let mut child = tokio::process::Command::new(interpreter)
        .arg(get_repository_path(script))
        .args([&cluster.get_gateway_addresses().join(","), &timeline])
        .arg(get_tls_directory(&cluster, WRITER))
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let (mut stdin, mut stdout) = (child.stdin.take().unwrap(), child.stdout.take().unwrap());
    let (input_sender, input) = watch::channel(String::new());
    let feeder = tokio::spawn(async move {
        for index in 0.. {
            let line = format!("line {index}\n");
            stdin.write_all(line.as_bytes()).await.unwrap();
            input_sender.send_modify(|input| input.push_str(&line));
            tokio::time::sleep(LINE_INTERVAL).await;
        }
    });
    let mut output = Vec::new();
    let mut receive_output = async |byte_count| {
        while output.len() < byte_count {
            let result = tokio::time::timeout(TIMEOUT, stdout.read_buf(&mut output)).await;
            assert_ne!(result.unwrap().unwrap(), 0, "the example has exited");
        }
    };
    let get_target_length = || input.borrow().len() + BYTES_PER_FAULT;
    let [first, second] = [1, 2].map(|id| NodeName::Gateway(NodeId(id)));

    receive_output(BYTES_PER_FAULT).await;
    for name in [NodeName::LogNode(NodeId(1)), first, second] {
        cluster.get_node_mut(name).kill_process().unwrap();
        receive_output(get_target_length()).await;
        cluster.start_node(name).await.unwrap();
    }
    // The example uses the first gateway again, whose requests arrive late once it resumes.
    cluster.get_node_mut(first).pause_process().unwrap();
    receive_output(get_target_length()).await;
    cluster.get_node_mut(first).resume_process().unwrap();
    receive_output(get_target_length()).await;

    feeder.abort();
    assert!(feeder.await.unwrap_err().is_cancelled());
    let expected = input.borrow().clone();
    receive_output(expected.len()).await;
    let (client, id) = (cluster.connect_client().await, timeline.parse().unwrap());
    let end_lsn = client.seal_timeline(id).await.unwrap();
    let rest = tokio::time::timeout(TIMEOUT, stdout.read_to_end(&mut output));
    rest.await.unwrap().unwrap();
    assert!(child.wait().await.unwrap().success());
    assert_eq!(String::from_utf8(output).unwrap(), expected);
    let log = client.get_reader().read_range(id, Lsn(0)..end_lsn).await;
    assert_eq!(log.unwrap(), expected);
}

#[tokio::test]
#[ignore = "needs the Python package: see .ci/steps/test_language_clients.sh"]
async fn python_example_survives_killed_and_frozen_nodes() {
    check_example("python", "clients/python/example.py").await;
}

#[tokio::test]
#[ignore = "needs Node and the example's packages: see .ci/steps/test_language_clients.sh"]
async fn node_example_survives_killed_and_frozen_nodes() {
    check_example("node", "examples/node/example.js").await;
}

#[tokio::test]
#[ignore = "needs the Python package: see .ci/steps/test_language_clients.sh"]
async fn python_client_passes_the_fault_table() {
    check_faults(ClientKind::Python).await;
}

#[tokio::test]
#[ignore = "needs Node and the example's packages: see .ci/steps/test_language_clients.sh"]
async fn node_client_passes_the_fault_table() {
    check_faults(ClientKind::Node).await;
}

/// Runs a client's own tests against a new cluster.
async fn run_client_tests(interpreter: &str, arguments: &[&str], path: &str) {
    let cluster = start_cluster().await;
    let mut command = std::process::Command::new(interpreter);
    command
        .args(arguments)
        .arg(get_repository_path(path))
        .env(
            "WALBROKER_TEST_GATEWAYS",
            cluster.get_gateway_addresses().join(","),
        )
        .env(
            "WALBROKER_TEST_TLS_DIRECTORY",
            get_tls_directory(&cluster, Identity::Admin),
        );
    expect_success(command, b"").await;
}

#[tokio::test]
#[ignore = "needs the Python package: see .ci/steps/test_language_clients.sh"]
async fn python_package_passes_its_tests() {
    let arguments = ["-B", "-m", "pytest", "-p", "no:cacheprovider"];
    run_client_tests("python", &arguments, "clients/python/tests").await;
}

#[tokio::test]
#[ignore = "needs Node and the example's packages: see .ci/steps/test_language_clients.sh"]
async fn node_client_passes_its_tests() {
    run_client_tests("node", &["--test"], "examples/node/client.test.js").await;
}
