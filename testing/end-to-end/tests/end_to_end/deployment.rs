//! Node settings, and the example files in `deploy/`.

use std::path::{Path, PathBuf};

use walbroker_core::NodeId;
use walbroker_local_cluster::{NodeName, fetch_text};

use crate::support::{
    TestCluster, build_command, collect_output, expect_failure, expect_success, wait_until,
};

const LOG_NODE: NodeName = NodeName::LogNode(NodeId(1));
const PAGE_SERVER: NodeName = NodeName::PageServer(NodeId(1001));

fn get_example_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../../deploy")
        .join(name)
}

#[tokio::test]
async fn example_configs_start_nodes_that_export_every_monitored_metric() {
    let mut cluster =
        TestCluster::create(|settings| (settings.use_tls, settings.gateway_count) = (true, 1))
            .await;
    // The cluster's flags override every address and path of the examples.
    for node in cluster.iter_nodes_mut() {
        let path = get_example_path(&format!("config/{}.toml", node.name.get_subcommand()));
        node.arguments.extend(["--config".into(), path.into()]);
        node.advertised_address = Some(node.address.to_string());
    }
    cluster
        .get_node_mut(LOG_NODE)
        .environment
        .push(("WALBROKER_LOG_FORMAT".into(), "text".into()));
    cluster.start_nodes().await.unwrap();

    // The lag gauges are absent until the broker has scanned a reported timeline.
    cluster.run_command(&["timeline", "create"]).await;
    let broker_address = cluster.get_node(NodeName::Broker(1)).metrics_address;
    wait_until("the broker exports the lag", async || {
        let metrics = fetch_text(broker_address, "/metrics").await.unwrap();
        metrics.contains("walbroker_fleet_lag_bytes{")
    })
    .await;
    let mut metrics = String::new();
    for node in cluster.iter_nodes() {
        assert_eq!(
            fetch_text(node.metrics_address, "/healthz").await.unwrap(),
            "ok\n"
        );
        metrics += &fetch_text(node.metrics_address, "/metrics").await.unwrap();
        let log = std::fs::read_to_string(&node.log_path).unwrap();
        let is_json =
            serde_json::from_str::<serde_json::Value>(log.lines().next().unwrap()).is_ok();
        assert_eq!(is_json, node.name != LOG_NODE, "{log}");
    }
    for file in ["prometheus/alerts.yml", "grafana/walbroker.json"] {
        let text = std::fs::read_to_string(get_example_path(file)).unwrap();
        let words = text.split(|character: char| !character.is_alphanumeric() && character != '_');
        let names: Vec<_> = words
            .filter(|word| word.starts_with("walbroker_"))
            .collect();
        // Every query names a metric of the nodes, or Prometheus' own `up`.
        let is_query = |line: &&str| line.contains("expr: ") || line.contains("\"expr\": ");
        let queries: Vec<_> = text.lines().filter(is_query).collect();
        assert!(queries.len() > 10, "{file}");
        for query in queries {
            let has_name = names.iter().any(|name| query.contains(name));
            assert!(has_name || query.contains("up{job="), "{query}");
        }
        for name in names {
            // A healthy fleet has no series of `walbroker_problem`.
            let forms = match name {
                "walbroker_problem" => vec![format!("# TYPE {name} gauge\n")],
                _ => vec![format!("\n{name} "), format!("\n{name}{{")],
            };
            let is_exported = forms.iter().any(|form| metrics.contains(form));
            assert!(is_exported, "no node exports {name}, which {file} uses");
        }
    }
}

#[tokio::test]
async fn invalid_settings_are_refused_by_name() {
    let cluster = TestCluster::create(|_| {}).await;
    let path = cluster.get_directory().join("node.toml");
    for (name, text, expected_message) in [
        (
            LOG_NODE,
            "disk_budgett = '1GiB'",
            "unknown key \"disk_budgett\"",
        ),
        (LOG_NODE, "disk_budget = 'large'", "--disk-budget"),
        (
            LOG_NODE,
            "upload_stall_timeout = '25s'",
            "upload_stall_timeout (25s)",
        ),
        (
            PAGE_SERVER,
            "source_failure_timeout = '11s'",
            "failure_timeout",
        ),
        (NodeName::Broker(1), "\nflush_interval = 10ms", "line 2"),
    ] {
        std::fs::write(&path, text).unwrap();
        let mut command = cluster.get_node(name).build_command();
        command.env("WALBROKER_CONFIG", &path);
        expect_failure(command, expected_message).await;
    }
}

#[tokio::test]
async fn client_commands_read_the_store_and_broker_from_the_environment() {
    let mut cluster = TestCluster::create(|settings| settings.store = None).await;
    let store = cluster.get_store_settings().store.unwrap();
    let broker = cluster.get_node_mut(NodeName::Broker(1));
    broker
        .environment
        .push(("WALBROKER_STORE".into(), store.clone().into()));
    cluster.start_nodes().await.unwrap();
    let create_command = |arguments: [&str; 2]| {
        let mut command = build_command(cluster.get_directory(), &arguments);
        command.env("WALBROKER_STORE", &store);
        command.env("WALBROKER_BROKER", &cluster.get_broker_addresses()[0]);
        command
    };
    for arguments in [["cluster", "init"], ["node", "list"], ["timeline", "top"]] {
        expect_success(create_command(arguments), b"").await;
    }
    let mut command = create_command(["cluster", "init"]);
    command.env("WALBROKER_STORE_ENDPOINT", "unused");
    expect_failure(command, "store_endpoint applies only to an s3:// store").await;
}

#[tokio::test]
async fn rebooted_log_node_passes_the_rollout_probe_only_once_it_is_verified() {
    let mut cluster = TestCluster::start(|settings| settings.page_server_count = 0).await;
    (cluster.run_command(&["timeline", "create", "--no-consumer", "--count=100"])).await;
    let (address, peer) = (
        cluster.get_node(LOG_NODE).metrics_address,
        NodeName::LogNode(walbroker_core::NodeId(2)),
    );
    let has_metric = async |line| {
        fetch_text(address, "/metrics")
            .await
            .unwrap()
            .contains(line)
    };
    wait_until("the node has its replicas", async || {
        has_metric("walbroker_log_node_replicas 100").await
    })
    .await;
    cluster.stop_node(LOG_NODE).await.unwrap();
    std::fs::remove_dir_all(&cluster.get_node(LOG_NODE).runtime_directory).unwrap();
    cluster.get_node_mut(peer).kill_process().unwrap();
    cluster.start_node(LOG_NODE).await.unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    let error = fetch_text(address, "/rolloutz").await.unwrap_err();
    assert!(
        format!("{error:#}").contains("unverified_replicas is 100"),
        "{error:#}"
    );
    cluster.start_node(peer).await.unwrap();
    wait_until("the probe passes", async || {
        fetch_text(address, "/rolloutz").await.is_ok()
    })
    .await;
    assert!(has_metric("walbroker_log_node_unverified_replicas 0").await);
}

#[tokio::test]
async fn broker_passes_the_rollout_probe_only_once_the_nodes_reach_it() {
    let mut cluster = TestCluster::create(|settings| settings.page_server_count = 0).await;
    let broker = NodeName::Broker(1);
    let address = cluster.get_node(broker).metrics_address;
    // On a slow machine, the broker's wait for nodes can end before the first request.
    wait_until("a broker without nodes fails the probe", async || {
        _ = cluster.get_node_mut(broker).kill_process();
        cluster.start_node(broker).await.unwrap();
        let result = fetch_text(address, "/rolloutz").await;
        result.is_err_and(|error| format!("{error:#}").contains("no node has reported"))
    })
    .await;
    cluster.stop_node(broker).await.unwrap();
    cluster.start_nodes().await.unwrap();
    wait_until("the probe passes", async || {
        fetch_text(address, "/rolloutz").await.is_ok()
    })
    .await;
}

#[test]
fn known_issue_gateways_of_the_chart_share_one_key() {
    let template = include_str!("../../../../deploy/helm/walbroker/templates/roles.yaml");
    assert!(template.contains(r#""values" .Values.gateway "identity" "gateway-1""#));
}

/// The chart's `ids` give a pod a new id, but its address stays.
#[tokio::test]
async fn new_id_joins_at_the_address_of_a_removed_node() {
    let mut cluster = TestCluster::start(|settings| {
        (settings.log_node_count, settings.page_server_count) = (4, 2)
    })
    .await;
    cluster.run_command(&["node", "remove", "4", "1002"]).await;
    for (name, new_name) in [
        (NodeName::LogNode(NodeId(4)), NodeName::LogNode(NodeId(104))),
        (
            NodeName::PageServer(NodeId(1002)),
            NodeName::PageServer(NodeId(1102)),
        ),
    ] {
        let node = cluster.get_node_mut(name);
        // A removed node may have exited by itself.
        _ = node.kill_process();
        node.wipe_disk().unwrap();
        expect_failure(node.build_command(), "its id cannot be used again").await;
        let (address, rack) = (node.address, node.rack.clone());
        cluster.add_node(new_name, &rack).unwrap().address = address;
        cluster.start_node(new_name).await.unwrap();
    }
    wait_until("the fleet is healthy", async || {
        let status = cluster.build_command(&["status", "--check"]);
        collect_output(status, b"").await.status.success()
    })
    .await;
}
