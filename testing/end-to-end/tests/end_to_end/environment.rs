//! Process limits and environment variables that a node does not control.

use std::net::TcpStream;
use std::time::Duration;

use walbroker_catalog::{ConsumerSpec, TimelineRequest};
use walbroker_core::NodeId;
use walbroker_harness::store_service::{
    FaultRule, RequestMethod, StoreFault, StoreService, StoreServiceSettings,
};
use walbroker_local_cluster::{NodeName, set_store_credentials};
use walbroker_remote_store::keys::{CATALOG_PREFIX, format_segment_prefix};

use crate::support::{TestCluster, build_command, expect_failure, expect_success, wait_until};

#[tokio::test]
async fn idle_connections_leave_descriptors_for_log_files() {
    const DESCRIPTOR_LIMIT: usize = 128;
    let node_id = NodeId(1);
    let name = NodeName::LogNode(node_id);
    let mut cluster = TestCluster::create(|_| {}).await;
    let node = cluster
        .iter_nodes_mut()
        .find(|node| node.name == name)
        .unwrap();
    let script = format!("ulimit -n {DESCRIPTOR_LIMIT} && exec \"$@\"");
    node.launcher
        .splice(..0, ["sh", "-c", &script, "sh"].map(Into::into));
    let addresses = [node.address, node.metrics_address];
    cluster.start_nodes().await.unwrap();
    let client = cluster.connect_client().await;
    let timeline = 1.into();
    let request = TimelineRequest {
        consumer: Some(ConsumerSpec::External(NodeId(5000))),
        ..TimelineRequest::new(timeline)
    };
    let catalog = client.get_catalog_client();
    catalog.create_timelines(&[request]).await.unwrap();
    let get_state = || client.get_reader().get_replica_state(node_id, timeline);
    let writer = client.open_writer(timeline).await.unwrap();
    wait_until("the node follows the writer", async || {
        get_state()
            .await
            .is_ok_and(|state| state.history.get_term().0 > 0)
    })
    .await;

    let connections: Vec<_> = (addresses.repeat(DESCRIPTOR_LIMIT).into_iter())
        .map(|address| TcpStream::connect(address).unwrap())
        .collect();
    // More than one log file.
    for _ in 0..80 {
        writer.append(vec![0; 1 << 20]).await.unwrap();
    }
    wait_until("the node has flushed every append", async || {
        cluster.check_processes().unwrap();
        get_state()
            .await
            .is_ok_and(|state| state.progress.flush_lsn == writer.get_commit_lsn())
    })
    .await;

    drop(connections);
    let client = cluster.connect_client().await;
    wait_until("the node accepts connections again", async || {
        client
            .get_reader()
            .get_replica_state(node_id, timeline)
            .await
            .is_ok()
    })
    .await;
}

/// On 32 cores, a log node of this cluster has about 70 descriptors open without a client.
#[tokio::test]
async fn node_with_the_least_descriptor_limit_accepts_connections_beside_its_own_descriptors() {
    let (mut cluster, name) = (
        TestCluster::create(|_| {}).await,
        NodeName::LogNode(NodeId(1)),
    );
    let wrapper = ["sh", "-c", "ulimit -n 128 && exec \"$@\"", "sh"].map(Into::into);
    cluster.get_node_mut(name).launcher.splice(..0, wrapper);
    cluster.start_nodes().await.unwrap();
    let (node, mut connections) = (cluster.get_node(name), Vec::new());
    let directory = format!("/proc/{}/fd", node.get_pid().unwrap());
    wait_until("the node has 85 descriptors open", async || {
        if connections.len() < 128 {
            connections.push(TcpStream::connect(node.metrics_address).unwrap());
        }
        std::fs::read_dir(&directory).unwrap().count() >= 85
    })
    .await;
}

#[tokio::test]
async fn burst_of_uploads_leaves_store_connections_for_other_requests() {
    const SEGMENT_BYTES: usize = 8192;
    const SEGMENT_COUNT: usize = 64;
    let directory = tempfile::tempdir().unwrap();
    let store = StoreService::start(StoreServiceSettings::new(directory.path())).unwrap();
    let mut cluster = TestCluster::create(|settings| {
        (settings.store, settings.page_server_count) =
            (Some(store.get_store_settings("client")), 0);
    })
    .await;
    for node in cluster.iter_nodes_mut() {
        node.store = store.get_store_settings(&node.name.to_string());
        // This limit permits 32 parallel requests.
        let wrapper = ["sh", "-c", "ulimit -n 256 && exec \"$@\"", "sh"].map(Into::into);
        node.launcher.splice(..0, wrapper);
    }
    cluster.start_nodes().await.unwrap();
    let client = cluster.connect_client().await;
    let request = TimelineRequest {
        segment_size: (SEGMENT_BYTES as u64).try_into().unwrap(),
        consumer: Some(ConsumerSpec::NONE),
        ..TimelineRequest::new(1.into())
    };
    let catalog = client.get_catalog_client();
    catalog.create_timelines(&[request]).await.unwrap();
    let key_prefix = format_segment_prefix(request.id);
    store.add_fault(FaultRule {
        key_prefix: key_prefix.clone(),
        methods: vec![RequestMethod::Put],
        ..FaultRule::new(StoreFault::Latency(Duration::from_millis(500)))
    });
    let writer = client.open_writer(request.id).await.unwrap();
    (writer.append(vec![7; SEGMENT_COUNT * SEGMENT_BYTES]).await).unwrap();
    wait_until("every segment is stored", async || {
        store.list_objects(&key_prefix).len() == SEGMENT_COUNT
    })
    .await;

    let mut puts = store.take_records();
    puts.retain(|it| it.method == RequestMethod::Put && it.key.starts_with(&key_prefix));
    let parallel_counts = puts.iter().map(|put| {
        (puts.iter().filter(|other| other.caller == put.caller))
            .filter(|other| {
                (other.received_nanos..=other.completed_nanos).contains(&put.received_nanos)
            })
            .count()
    });
    let max_count = parallel_counts.max().unwrap();
    assert!(max_count <= 16, "a node sent {max_count} uploads at a time");
}

#[tokio::test]
async fn store_endpoint_overrides_the_aws_variables() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [selected, other] = (directories.each_ref())
        .map(|directory| StoreService::start(StoreServiceSettings::new(directory.path())).unwrap());
    let settings = selected.get_store_settings("test");
    let mut command = build_command(directories[0].path(), &["cluster", "init"]);
    set_store_credentials(&mut command, &settings);
    command.args(["--store", &settings.store.unwrap()]);
    command.args(["--store-endpoint", &settings.store_endpoint.unwrap()]);
    let other_endpoint = other.get_store_settings("test").store_endpoint.unwrap();
    for name in ["AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"] {
        command.env(name, &other_endpoint);
    }
    expect_success(command, b"").await;
    assert_eq!(other.list_objects(""), []);
    assert_eq!(
        selected
            .list_objects(&format!("{CATALOG_PREFIX}batches/"))
            .len(),
        1
    );
}

#[tokio::test]
async fn node_refuses_a_limit_on_its_mappings_or_works_within_it() {
    const MIN_LIMIT_KIB: u64 = 2560 << 10;
    let mut cluster = TestCluster::start(|settings| settings.page_server_count = 0).await;
    let build_wrapper = |flag, limit_kib| {
        let script = format!("ulimit {flag} {limit_kib} && exec \"$@\"");
        ["sh", "-c", &script, "sh"].map(Into::into)
    };
    for (id, flag, limit_name) in [(1, "-v", "RLIMIT_AS"), (2, "-d", "RLIMIT_DATA")] {
        let name = NodeName::LogNode(NodeId(id));
        let node = cluster.get_node_mut(name);
        node.kill_process().unwrap();
        (node.launcher).splice(..0, build_wrapper(flag, MIN_LIMIT_KIB - 1024));
        expect_failure(node.build_command(), limit_name).await;
        (node.launcher).splice(..4, build_wrapper(flag, MIN_LIMIT_KIB));
        cluster.start_node(name).await.unwrap();
    }
    let client = cluster.connect_client().await;
    let request = TimelineRequest {
        consumer: Some(ConsumerSpec::NONE),
        ..TimelineRequest::new(1.into())
    };
    let catalog = client.get_catalog_client();
    catalog.create_timelines(&[request]).await.unwrap();
    // Each commit then needs both limited nodes.
    let unlimited_node = cluster.get_node_mut(NodeName::LogNode(NodeId(3)));
    unlimited_node.kill_process().unwrap();
    let writer = client.open_writer(request.id).await.unwrap();
    writer.append(vec![7; 48 << 20]).await.unwrap();

    // The rest of the limit is for threads that a slow disk or store blocks.
    let pid = cluster.get_node(NodeName::LogNode(NodeId(1))).get_pid();
    let status = std::fs::read_to_string(format!("/proc/{}/status", pid.unwrap())).unwrap();
    let mut words = status.split_whitespace().skip_while(|it| *it != "VmPeak:");
    let peak_kib: u64 = words.nth(1).unwrap().parse().unwrap();
    assert!(peak_kib < 1 << 20, "the node maps {peak_kib} KiB");
}
