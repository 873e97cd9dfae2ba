//! Two processes with one id, restored markers, and what a node checks at start.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Command, Stdio};

use tokio::process::Child;
use walbroker_catalog::NodeSpec;
use walbroker_core::NodeId;
use walbroker_harness::faults::ProcessFaults;
use walbroker_local_cluster::NodeName;

use crate::support::{
    TIMEOUT, TestCluster, build_command, expect_failure, expect_success, wait_until,
};

const LOG_NODE: NodeName = NodeName::LogNode(NodeId(1));
const SPARE_MACHINE: NodeName = NodeName::LogNode(NodeId(9));

/// Returns a command that runs `name` with the addresses and directories of [`SPARE_MACHINE`].
fn build_rival_command(cluster: &mut TestCluster, name: NodeName) -> Command {
    let rack = cluster.get_node(name).rack.clone();
    if cluster.iter_nodes().all(|node| node.name != SPARE_MACHINE) {
        cluster.add_node(SPARE_MACHINE, &rack).unwrap();
    }
    let spare = cluster.get_node_mut(SPARE_MACHINE);
    spare.name = name;
    let command = spare.build_command();
    spare.name = SPARE_MACHINE;
    command
}

fn spawn_process(command: Command) -> Child {
    let mut command = tokio::process::Command::from(command);
    command.stderr(Stdio::piped()).kill_on_drop(true);
    command.spawn().unwrap()
}

async fn expect_id_conflict(process: Child, expected_message: &str) {
    let output = tokio::time::timeout(TIMEOUT, process.wait_with_output());
    let output = output.await.expect("the process keeps running").unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(3), "{message}");
    assert!(message.contains(expected_message), "{message}");
    assert!(message.contains("--replace-generation"), "{message}");
}

async fn get_spec(cluster: &TestCluster, name: NodeName) -> NodeSpec {
    let client = cluster.connect_client().await;
    let catalog = client.get_catalog_client().refresh_catalog().await.unwrap();
    catalog
        .get_node(name.get_node_id().unwrap())
        .unwrap()
        .clone()
}

async fn wait_for_new_generation(cluster: &TestCluster, name: NodeName, old: &NodeSpec) {
    wait_until("the node has a new generation", async || {
        get_spec(cluster, name).await.generation > old.generation
    })
    .await;
}

async fn append_record(cluster: &TestCluster, timeline: &str, record: &str) {
    let command = cluster.build_command(&["timeline", "append", timeline, "--timeout=90s"]);
    expect_success(command, record.as_bytes()).await;
}

async fn create_timeline(cluster: &TestCluster) -> String {
    let arguments = ["timeline", "create", "--external-consumer=5000"];
    cluster.run_command(&arguments).await.trim().to_owned()
}

fn run_tool(program: &str, flags: &[&str], paths: &[&Path]) {
    let status = Command::new(program).args(flags).args(paths).status();
    assert!(status.unwrap().success());
}

#[tokio::test]
async fn replaced_log_node_never_takes_its_id_back() {
    let mut cluster = TestCluster::start(|settings| settings.use_tls = true).await;
    let timeline = create_timeline(&cluster).await;
    append_record(&cluster, &timeline, "first").await;
    let old_spec = get_spec(&cluster, LOG_NODE).await;
    cluster.get_node_mut(LOG_NODE).pause_process().unwrap();
    let tls_directory = cluster.get_node(LOG_NODE).tls_directory.clone();
    build_rival_command(&mut cluster, LOG_NODE);
    cluster.get_node_mut(SPARE_MACHINE).tls_directory = tls_directory;
    let mut replacement = spawn_process(build_rival_command(&mut cluster, LOG_NODE));
    wait_for_new_generation(&cluster, LOG_NODE, &old_spec).await;
    let spec = get_spec(&cluster, LOG_NODE).await;
    cluster.get_node_mut(LOG_NODE).kill_process().unwrap();

    // The old machine has rebooted, and the replacement is down for the moment.
    replacement.kill().await.unwrap();
    fs::remove_dir_all(&cluster.get_node(LOG_NODE).runtime_directory).unwrap();
    let start_old =
        |cluster: &TestCluster| spawn_process(cluster.get_node(LOG_NODE).build_command());
    expect_id_conflict(start_old(&cluster), "another machine has registered").await;
    assert_eq!(get_spec(&cluster, LOG_NODE).await, spec);

    let replacement = spawn_process(build_rival_command(&mut cluster, LOG_NODE));
    let client = cluster.connect_client().await;
    wait_until("the replacement is verified", async || {
        let state = (client.get_reader()).get_replica_state(spec.id, timeline.parse().unwrap());
        state.await.is_ok_and(|state| state.progress.is_verified)
    })
    .await;
    expect_id_conflict(start_old(&cluster), "another process serves").await;
    append_record(&cluster, &timeline, " second").await;

    let generation = get_spec(&cluster, LOG_NODE).await.generation;
    let flag = format!("--replace-generation={generation}");
    cluster.get_node_mut(LOG_NODE).arguments.push(flag.into());
    cluster.start_node(LOG_NODE).await.unwrap();
    expect_id_conflict(replacement, "another process has started").await;
    assert_eq!(get_spec(&cluster, LOG_NODE).await.address, old_spec.address);
    let content = cluster.run_command(&["timeline", "read", &timeline]).await;
    assert_eq!(content, "first second");
}

async fn start_with_disk_faults() -> (TestCluster, ProcessFaults) {
    let mut cluster = TestCluster::create(|_| {}).await;
    let control_directory = cluster.get_directory().join("control");
    let node = cluster.get_node_mut(LOG_NODE);
    let faults = ProcessFaults::create(&control_directory, Some(&node.data_directory)).unwrap();
    node.environment.extend(faults.get_environment());
    cluster.start_nodes().await.unwrap();
    (cluster, faults)
}

/// The event loop makes small writes itself, so it relies on its standby thread here.
#[tokio::test]
async fn event_loop_outlives_a_stalled_write() {
    let (mut cluster, faults) = start_with_disk_faults().await;
    let timeline = create_timeline(&cluster).await;
    append_record(&cluster, &timeline, "first").await;
    faults.set_sync_stalled(true);
    append_record(&cluster, &timeline, " second").await;
    let node = cluster.get_node_mut(LOG_NODE);
    node.terminate_process().unwrap();
    let exit = tokio::time::timeout(TIMEOUT, node.wait_for_exit()).await;
    exit.expect("the node exits although its write has not ended")
        .unwrap();

    // A process that has seen a slow write would use its disk thread, so this needs a new one.
    faults.set_sync_stalled(false);
    cluster.start_node(LOG_NODE).await.unwrap();
    faults.set_sync_stalled(true);
    append_record(&cluster, &timeline, " third").await;
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    faults.set_sync_stalled(false);
    // The node is now a member of every quorum.
    let peer = cluster.get_node_mut(NodeName::LogNode(NodeId(2)));
    peer.kill_process().unwrap();
    append_record(&cluster, &timeline, " fourth").await;
    let content = cluster.run_command(&["timeline", "read", &timeline]).await;
    assert_eq!(content, "first second third fourth");
}

#[tokio::test]
async fn node_with_a_stalled_disk_is_replaced_on_request_and_then_exits() {
    let (mut cluster, faults) = start_with_disk_faults().await;
    let timeline = create_timeline(&cluster).await;
    append_record(&cluster, &timeline, "first").await;
    let old_spec = get_spec(&cluster, LOG_NODE).await;
    faults.set_sync_stalled(true);
    append_record(&cluster, &timeline, " second").await;

    let rival = spawn_process(build_rival_command(&mut cluster, LOG_NODE));
    expect_id_conflict(rival, "another process serves").await;
    let mut command = build_rival_command(&mut cluster, LOG_NODE);
    command.arg(format!("--replace-generation={}", old_spec.generation));
    let _replacement = spawn_process(command);
    wait_for_new_generation(&cluster, LOG_NODE, &old_spec).await;
    let client = cluster.connect_client().await;
    wait_until("the replacement is verified", async || {
        let state = (client.get_reader()).get_replica_state(old_spec.id, timeline.parse().unwrap());
        state.await.is_ok_and(|state| state.progress.is_verified)
    })
    .await;
    // The replacement is now a member of every quorum.
    let peer = NodeName::LogNode(NodeId(2));
    cluster.get_node_mut(peer).kill_process().unwrap();
    append_record(&cluster, &timeline, " third").await;

    faults.set_sync_stalled(false);
    let mut exit = None;
    wait_until("the old process exits", async || {
        exit = cluster.get_node_mut(LOG_NODE).check_process().err();
        exit.is_some()
    })
    .await;
    assert_eq!(exit.unwrap().status.code(), Some(3));
    let content = cluster.run_command(&["timeline", "read", &timeline]).await;
    assert_eq!(content, "first second third");
}

#[tokio::test]
async fn clone_and_mistyped_id_do_not_displace_a_restarting_node() {
    let mut cluster = TestCluster::start(|_| {}).await;
    let spec = get_spec(&cluster, LOG_NODE).await;
    build_rival_command(&mut cluster, LOG_NODE);
    let [original, spare] =
        [LOG_NODE, SPARE_MACHINE].map(|name| cluster.get_node(name).data_directory.clone());
    for expected in ["another process serves", "another machine has registered"] {
        let rival = spawn_process(build_rival_command(&mut cluster, LOG_NODE));
        expect_id_conflict(rival, expected).await;
        cluster.get_node_mut(LOG_NODE).kill_process().unwrap();
    }
    fs::remove_dir_all(&spare).unwrap();
    run_tool("cp", &["-a"], &[&original, &spare]);
    cluster.start_node(LOG_NODE).await.unwrap();
    for expected in ["another process serves", "another machine has registered"] {
        let rival = spawn_process(build_rival_command(&mut cluster, LOG_NODE));
        expect_id_conflict(rival, expected).await;
        cluster.get_node_mut(LOG_NODE).kill_process().unwrap();
    }
    assert_eq!(get_spec(&cluster, LOG_NODE).await, spec);

    // The node itself moves to another address, and keeps its generation.
    let address = cluster.get_node(SPARE_MACHINE).address;
    cluster.get_node_mut(LOG_NODE).address = address;
    cluster.start_node(LOG_NODE).await.unwrap();
    let address = address.to_string();
    assert_eq!(
        get_spec(&cluster, LOG_NODE).await,
        NodeSpec { address, ..spec }
    );
}

#[tokio::test]
async fn page_server_keeps_its_id_until_it_hangs() {
    let mut cluster = TestCluster::start(|_| {}).await;
    let mut names = cluster.iter_nodes().map(|node| node.name);
    let name = names
        .find(|name| matches!(name, NodeName::PageServer(_)))
        .unwrap();
    drop(names);
    let old_spec = get_spec(&cluster, name).await;
    let rival = spawn_process(build_rival_command(&mut cluster, name));
    expect_id_conflict(rival, "another process serves").await;
    assert_eq!(get_spec(&cluster, name).await, old_spec);

    cluster.get_node_mut(name).pause_process().unwrap();
    let replacement = spawn_process(build_rival_command(&mut cluster, name));
    wait_for_new_generation(&cluster, name, &old_spec).await;
    let spec = get_spec(&cluster, name).await;
    cluster.get_node_mut(name).kill_process().unwrap();
    let old = spawn_process(cluster.get_node(name).build_command());
    expect_id_conflict(old, "another process serves").await;
    assert_eq!(get_spec(&cluster, name).await, spec);

    let flag = format!("--replace-generation={}", spec.generation);
    cluster.get_node_mut(name).arguments.push(flag.into());
    cluster.start_node(name).await.unwrap();
    expect_id_conflict(replacement, "another process has started").await;
}

#[tokio::test]
async fn marker_restored_with_its_disk_vouches_for_nothing() {
    let mut cluster = TestCluster::start(|_| {}).await;
    let timeline = create_timeline(&cluster).await;
    let node = cluster.get_node(LOG_NODE);
    let directories = [
        node.data_directory.join("."),
        node.runtime_directory.join("."),
    ];
    let snapshots = ["data", "runtime"].map(|name| cluster.get_directory().join(name));
    let spec = get_spec(&cluster, LOG_NODE).await;
    cluster.get_node_mut(LOG_NODE).kill_process().unwrap();
    for (directory, snapshot) in directories.iter().zip(&snapshots) {
        run_tool("cp", &["-a"], &[directory, snapshot]);
    }
    cluster.start_node(LOG_NODE).await.unwrap();
    assert_eq!(get_spec(&cluster, LOG_NODE).await, spec);
    append_record(&cluster, &timeline, "record").await;

    cluster.get_node_mut(LOG_NODE).kill_process().unwrap();
    cluster.get_node_mut(LOG_NODE).wipe_disk().unwrap();
    for (directory, snapshot) in directories.iter().zip(&snapshots) {
        fs::create_dir_all(directory.components().as_path()).unwrap();
        run_tool("cp", &["-a"], &[&snapshot.join("."), directory]);
    }
    cluster.start_node(LOG_NODE).await.unwrap();
    let generation = get_spec(&cluster, LOG_NODE).await.generation;
    assert_eq!(generation, spec.generation.next());
}

#[tokio::test]
async fn unusable_settings_are_refused_before_registration() {
    let mut cluster = TestCluster::start(|_| {}).await;
    let spare = cluster.add_node(SPARE_MACHINE, "rack-9").unwrap();
    let unused_address = format!("127.0.0.2:{}", spare.address.port());
    let broker_address = spare.broker_addresses[0].clone();
    let node_address = cluster.get_node(LOG_NODE).address.to_string();
    let build_command = |cluster: &TestCluster| cluster.get_node(SPARE_MACHINE).build_command();
    for (flag, value, expected) in [
        ("--advertise", "localhost", "expected HOST:PORT"),
        ("--advertise", "http://localhost:1", "expected HOST:PORT"),
        ("--advertise", "0.0.0.0:1", "wildcard"),
        ("--advertise", &node_address, "is the address of node 1"),
        ("--advertise", &broker_address, "this node's own address"),
        (
            "--advertise",
            &unused_address,
            "does not reach this process",
        ),
        ("--broker", "localhost:0", "expected HOST:PORT"),
        ("--broker", &broker_address, "twice"),
    ] {
        let mut command = build_command(&cluster);
        command.args([flag, value]);
        expect_failure(command, expected).await;
    }
    let spare = cluster.get_node_mut(SPARE_MACHINE);
    for (limit, expected) in [
        ("-n 64", "RLIMIT_NOFILE"),
        ("-f 100000", "RLIMIT_FSIZE"),
        ("-d 200000", "RLIMIT_DATA"),
    ] {
        let script = format!("ulimit {limit} && exec \"$@\"");
        let wrapper = ["sh", "-c", &script, "sh"].map(Into::into);
        spare.launcher.splice(..0, wrapper);
        expect_failure(spare.build_command(), expected).await;
        spare.launcher.drain(..4);
    }
    let disk_directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    spare.runtime_directory = disk_directory.path().to_owned();
    expect_failure(spare.build_command(), "is not on tmpfs").await;

    let client = cluster.connect_client().await;
    let catalog = client.get_catalog_client().refresh_catalog().await.unwrap();
    assert_eq!(catalog.get_node(NodeId(9)), None);
}

#[tokio::test]
async fn files_are_private_whatever_the_umask_or_an_earlier_release_allowed() {
    let mut cluster = TestCluster::create(|settings| settings.store = None).await;
    let mut paths = vec![cluster.get_settings().directory.join("store")];
    for node in cluster.iter_nodes_mut() {
        let wrapper = ["sh", "-c", "umask 0 && exec \"$@\"", "sh"].map(Into::into);
        node.launcher.splice(..0, wrapper);
    }
    let event_log_path = cluster.get_directory().join("events");
    let node = cluster.get_node_mut(LOG_NODE);
    node.event_log_path = Some(event_log_path.clone());
    paths.extend([
        event_log_path,
        node.data_directory.clone(),
        node.runtime_directory.clone(),
    ]);
    let paths = Vec::from_iter(paths.iter().map(|path| path.as_path()));
    cluster.start_nodes().await.unwrap();
    let timeline = create_timeline(&cluster).await;
    append_record(&cluster, &timeline, "record").await;
    paths.iter().for_each(|path| assert_private(path));

    cluster.stop_node(LOG_NODE).await.unwrap();
    // Running nodes remove their staging files, which is no failure of this test.
    _ = Command::new("chmod")
        .args(["-R", "go+rX"])
        .args(&paths)
        .status();
    assert!(
        paths
            .iter()
            .all(|path| path.metadata().unwrap().mode() & 0o004 != 0)
    );
    cluster.start_node(LOG_NODE).await.unwrap();
    paths.iter().for_each(|path| assert_private(path));
}

fn assert_private(path: &Path) {
    if let Ok(metadata) = path.metadata() {
        assert_eq!(metadata.mode() & 0o077, 0, "{}", path.display());
    }
    for entry in fs::read_dir(path).into_iter().flatten() {
        assert_private(&entry.unwrap().path());
    }
}

#[tokio::test]
async fn certificate_of_another_authority_is_refused() {
    let cluster = TestCluster::create(|settings| settings.use_tls = true).await;
    let arguments = ["certs", "create", "other", "--log-nodes=1"];
    expect_success(build_command(cluster.get_directory(), &arguments), b"").await;
    let node = cluster.get_node(LOG_NODE);
    let authority = cluster.get_directory().join("other/log-node-1/ca.pem");
    fs::copy(
        authority,
        node.tls_directory.as_ref().unwrap().join("ca.pem"),
    )
    .unwrap();
    expect_failure(node.build_command(), "issued by ca.pem").await;
}

#[tokio::test]
async fn replacement_takes_over_a_shared_address() {
    let mut cluster = TestCluster::create(|_| {}).await;
    // The proxy has the role of a DNS name that the operator points at either machine.
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let name = listener.local_addr().unwrap().to_string();
    let (target, targets) = tokio::sync::watch::channel(cluster.get_node(LOG_NODE).address);
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let address = *targets.borrow();
            tokio::spawn(async move {
                let mut server = tokio::net::TcpStream::connect(address).await?;
                tokio::io::copy_bidirectional(&mut client, &mut server).await
            });
        }
    });
    cluster.get_node_mut(LOG_NODE).advertised_address = Some(name.clone());
    cluster.start_nodes().await.unwrap();
    cluster.get_node_mut(LOG_NODE).kill_process().unwrap();
    let old_spec = get_spec(&cluster, LOG_NODE).await;
    build_rival_command(&mut cluster, LOG_NODE);
    let spare = cluster.get_node_mut(SPARE_MACHINE);
    spare.advertised_address = Some(name);
    target.send_replace(spare.address);
    let mut replacement = spawn_process(build_rival_command(&mut cluster, LOG_NODE));
    wait_for_new_generation(&cluster, LOG_NODE, &old_spec).await;
    let spec = get_spec(&cluster, LOG_NODE).await;

    // The first start may be verified, and then learns of the replacement only while it runs.
    for _ in 0..3 {
        let old = spawn_process(cluster.get_node(LOG_NODE).build_command());
        expect_id_conflict(old, "disable its service").await;
        replacement.kill().await.unwrap();
    }
    assert_eq!(get_spec(&cluster, LOG_NODE).await, spec);
}
