//! Draining, removing, adding and deleting under load.

use std::process::Stdio;
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::watch;
use tokio::task::JoinSet;
use walbroker_catalog::{Catalog, NodeState, TimelineSpec};
use walbroker_client::Client;
use walbroker_core::{Lsn, NodeId};
use walbroker_local_cluster::{FIRST_PAGE_SERVER_ID, NodeName};
use walbroker_page_core::Record;
use walbroker_remote_store::keys::{SEGMENTS_PREFIX, format_segment_prefix};

use crate::support::{TestCluster, create_timelines, expect_failure, wait_until};

const TIMELINE_COUNT: usize = 60;
const SEGMENT_BYTES: u64 = 16 << 10;

/// One writer per timeline. A failed append fails the test.
struct Load {
    client: Client,
    specs: Vec<TimelineSpec>,
    is_stopped: watch::Sender<bool>,
    writers: JoinSet<(TimelineSpec, Vec<u8>)>,
}

impl Load {
    async fn start(cluster: &TestCluster) -> Self {
        let client = cluster.connect_client().await;
        let specs = create_timelines(&client, TIMELINE_COUNT, SEGMENT_BYTES).await;
        let (is_stopped, mut writers) = (watch::Sender::new(false), JoinSet::new());
        let openings = join_all(specs.iter().map(|spec| client.open_writer(spec.id))).await;
        for (&spec, opening) in specs.iter().zip(openings) {
            let (writer, is_stopped) = (opening.unwrap(), is_stopped.subscribe());
            writers.spawn(async move {
                let mut log = Vec::new();
                while !*is_stopped.borrow() || log.len() < 2 * SEGMENT_BYTES as usize {
                    let start = log.len();
                    let data = rand::random::<[u8; 600]>();
                    Record::Filler { data: &data }
                        .encode_into(&mut log)
                        .unwrap();
                    writer.append(log[start..].to_vec()).await.unwrap();
                    tokio::time::sleep(Duration::from_millis(40)).await;
                }
                (spec, log)
            });
        }
        Self {
            client,
            specs,
            is_stopped,
            writers,
        }
    }

    async fn read_catalog(&self) -> std::sync::Arc<Catalog> {
        self.client
            .get_catalog_client()
            .refresh_catalog()
            .await
            .unwrap()
    }

    /// Stops the writers. Each current member must then trim and return every acknowledged byte.
    async fn verify_replicas(&mut self) {
        self.is_stopped.send_replace(true);
        let (catalog, reader) = (self.read_catalog().await, self.client.get_reader());
        for (spec, log) in std::mem::take(&mut self.writers).join_all().await {
            let end_lsn = Lsn(log.len() as u64);
            let membership = catalog.get_timeline(spec.id).unwrap().membership;
            assert_eq!(membership.replacement, None);
            for node in membership.members {
                wait_until(
                    &format!("node {node} trims timeline {}", spec.id),
                    async || {
                        reader
                            .get_replica_state(node, spec.id)
                            .await
                            .is_ok_and(|state| {
                                state.progress.commit_lsn == end_lsn
                                    && state.progress.start_lsn
                                        == spec.segment_size.round_down(end_lsn)
                            })
                    },
                )
                .await;
                let mut offset = 0;
                while offset < log.len() {
                    let data = reader
                        .read_replica(node, spec.id, Lsn(offset as u64), u64::MAX)
                        .await
                        .unwrap()
                        .data;
                    assert!(!data.is_empty() && log[offset..].starts_with(&data));
                    offset += data.len();
                }
            }
        }
    }

    /// Runs a command, and kills it once it has begun a move.
    async fn interrupt_command(&self, cluster: &TestCluster, arguments: &[&str]) {
        let mut command = tokio::process::Command::from(cluster.build_command(arguments));
        let mut child = command
            .args(["--max-moves", "5"])
            .stdout(Stdio::null())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        wait_until("a move begins", async || {
            count_moves(&*self.read_catalog().await) > 0
        })
        .await;
        child.kill().await.unwrap();
    }
}

fn count_moves(catalog: &Catalog) -> usize {
    catalog
        .iter_timelines()
        .filter(|spec| spec.membership.replacement.is_some())
        .count()
}

/// Log nodes 1 and 4 are in `rack-1`.
async fn start_cluster() -> TestCluster {
    TestCluster::start(|settings| {
        (
            settings.log_node_count,
            settings.rack_count,
            settings.page_server_count,
        ) = (6, 3, 2);
        settings.page_server_arguments = vec!["--checkpoint-interval=1s".to_owned()];
    })
    .await
}

#[tokio::test]
async fn removal_of_live_and_dead_nodes_resumes_after_the_command_is_killed() {
    let mut cluster = start_cluster().await;
    let mut load = Load::start(&cluster).await;
    load.interrupt_command(&cluster, &["node", "remove", "1"])
        .await;
    assert!(load.read_catalog().await.get_replica_count(NodeId(1)) > 0);
    let status = cluster.run_command(&["status"]).await;
    assert!(status.contains("run `walbroker node drain 1`"), "{status}");
    cluster.run_command(&["node", "remove", "1"]).await;
    let status = cluster.run_command(&["status"]).await;
    assert!(!status.contains("unfinished"), "{status}");

    let page_server = NodeId(FIRST_PAGE_SERVER_ID);
    for name in [
        NodeName::LogNode(NodeId(1)),
        NodeName::LogNode(NodeId(2)),
        NodeName::PageServer(page_server),
    ] {
        cluster.get_node_mut(name).kill_process().unwrap();
    }
    let arguments = ["node", "remove", "2", &page_server.to_string()];
    load.interrupt_command(&cluster, &arguments).await;
    // Two coordinators at once are safe.
    tokio::join!(
        cluster.run_command(&arguments),
        cluster.run_command(&arguments)
    );

    let catalog = load.read_catalog().await;
    for node in [NodeId(1), NodeId(2), page_server] {
        assert_eq!(catalog.get_node(node).unwrap().state, NodeState::Removed);
    }
    expect_failure(
        cluster.build_command(&["node", "drain", "4"]),
        "only 2 racks",
    )
    .await;
    expect_failure(
        cluster.build_command(&["node", "activate", "1"]),
        "was removed",
    )
    .await;
    let activation = ["node", "activate", "--all-in-rack=rack-1"];
    let nodes = cluster.run_json_command(&activation).await;
    assert_eq!(
        [&nodes[0]["state"], &nodes[3]["state"]],
        ["removed", "active"]
    );
    load.verify_replicas().await;
}

#[tokio::test]
async fn rebalance_aborts_moves_to_a_dead_node_and_fills_it_after_its_restart() {
    let mut cluster = start_cluster().await;
    let mut load = Load::start(&cluster).await;
    let added = NodeName::LogNode(NodeId(7));
    cluster.add_node(added, "rack-1").unwrap();
    cluster.start_node(added).await.unwrap();
    load.interrupt_command(&cluster, &["rebalance"]).await;
    cluster.get_node_mut(added).kill_process().unwrap();
    let move_count = count_moves(&*load.read_catalog().await);
    let expected = (move_count > 0).then(|| {
        serde_json::json!({ "active_move_count": move_count, "resume_command": "walbroker rebalance" })
    });
    let status = cluster.run_json_command(&["status"]).await;
    assert_eq!(status["unfinished_change"], expected.unwrap_or_default());
    expect_failure(
        cluster.build_command(&["rebalance", "--stall-timeout=1s"]),
        "log node 7 is unavailable",
    )
    .await;
    assert_eq!(count_moves(&*load.read_catalog().await), 0);

    cluster.start_node(added).await.unwrap();
    let output = cluster.run_command(&["rebalance", "--json"]).await;
    let progress: serde_json::Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
    assert_eq!(progress["status"], "complete");
    let nodes = cluster.run_json_command(&["node", "list"]).await;
    for index in [0, 3, 6] {
        assert_eq!(nodes[index]["timeline_count"], TIMELINE_COUNT / 3);
    }
    load.verify_replicas().await;
}

#[tokio::test]
async fn deletion_frees_segments_and_the_replicas_of_a_node_that_was_down() {
    let mut cluster = start_cluster().await;
    let mut load = Load::start(&cluster).await;
    load.verify_replicas().await;
    let absent = NodeName::LogNode(NodeId(1));
    cluster.get_node_mut(absent).kill_process().unwrap();
    let (kept, deleted) = load.specs.split_first().unwrap();
    let catalog = load.client.get_catalog_client();
    let expected = catalog
        .get_store()
        .list_objects(&format_segment_prefix(kept.id))
        .await
        .unwrap();
    assert!(expected.len() >= 2);
    catalog
        .delete_timelines(&deleted.iter().map(|spec| spec.id).collect::<Vec<_>>())
        .await
        .unwrap();
    cluster.start_node(absent).await.unwrap();

    wait_until("only the kept timeline has segments", async || {
        catalog
            .get_store()
            .list_objects(SEGMENTS_PREFIX)
            .await
            .is_ok_and(|objects| objects == expected)
    })
    .await;
    for node in (1..=6).map(NodeId) {
        wait_until(&format!("node {node} deletes its replicas"), async || {
            let replica_count = cluster
                .get_node(NodeName::LogNode(node))
                .fetch_metric("walbroker_log_node_replicas")
                .await;
            replica_count.unwrap() == f64::from(kept.membership.contains(node))
        })
        .await;
    }
}
