//! Log nodes that start on an exact copy of the store in which somebody has deleted their timeline.

use walbroker_catalog::{CatalogScope, Change, ConsumerSpec};
use walbroker_local_cluster::fetch_text;
use walbroker_remote_store::CatalogClient;

use super::recovery::*;
use super::*;

struct ChangedCopy {
    cluster: TestCluster,
    client: Client,
    timeline: TimelineId,
    end_lsn: u64,
    store: PathBuf,
    copy: PathBuf,
}

pub(super) async fn delete_timeline(store: &Path, timeline: TimelineId) {
    let remote = RemoteStore::open(&StoreSettings::from_directory(store)).unwrap();
    let catalog = CatalogClient::open(remote, CatalogScope::All, None).await;
    let deletion = vec![Change::DeleteTimeline(timeline)];
    (catalog.unwrap().commit_unconditionally(deletion).await).unwrap();
}

impl ChangedCopy {
    /// Stops `names`, which include the first log node.
    async fn create(names: &[NodeName]) -> Self {
        let (cluster, client, store) = start_log_nodes(&[]).await;
        let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
        log.extend_to(&client, 0).await;
        let mut fixture = Self {
            cluster,
            client,
            timeline: log.timeline,
            end_lsn: log.content.len() as u64,
            store,
            copy: PathBuf::new(),
        };
        fixture.wait_for_log().await;
        for &name in names {
            fixture.cluster.stop_node(name).await.unwrap();
        }
        fixture.copy = create_exact_copy(&fixture.cluster, &fixture.store, "copy").await;
        delete_timeline(&fixture.copy, log.timeline).await;
        fixture
    }

    async fn wait_for_log(&self) {
        wait_until("the first log node has the log", async || {
            let state = (self.client.get_reader()).get_replica_state(NodeId(1), self.timeline);
            (state.await).is_ok_and(|state| state.progress.flush_lsn.0 == self.end_lsn)
        })
        .await;
    }

    /// Starts the first log node on the original store, where no peer can supply the log again.
    /// It may have been excluded meanwhile, so it gets one peer with an empty disk.
    async fn expect_intact_disk(mut self) {
        for name in LOG_NODES {
            _ = self.cluster.get_node_mut(name).kill_process();
        }
        set_store(&mut self.cluster, &LOG_NODES, &self.store);
        std::fs::remove_dir_all(&self.cluster.get_node(LOG_NODES[1]).data_directory).unwrap();
        for &name in &LOG_NODES[..2] {
            self.cluster.get_node_mut(name).start_process().unwrap();
        }
        self.wait_for_log().await;
    }
}

#[tokio::test]
async fn node_without_its_catalog_cache_applies_no_deletion_from_a_changed_copy() {
    let mut fixture = ChangedCopy::create(&LOG_NODES[..1]).await;
    let ChangedCopy { cluster, copy, .. } = &mut fixture;
    let directory = &cluster.get_node(LOG_NODES[0]).data_directory;
    std::fs::remove_file(directory.join("catalog/all.catalog")).unwrap();
    set_store(cluster, &LOG_NODES[..1], copy);
    // The second start finds the cache that the first has written.
    for _ in 0..2 {
        let start = cluster.get_node(LOG_NODES[0]).build_command();
        expect_failure(start, copy.to_str().unwrap()).await;
    }
    fixture.expect_intact_disk().await;
}

#[tokio::test]
async fn two_of_three_nodes_apply_no_deletion_from_a_copy_with_another_name() {
    let mut fixture = ChangedCopy::create(&LOG_NODES[..2]).await;
    let ChangedCopy { cluster, copy, .. } = &mut fixture;
    set_store(cluster, &LOG_NODES[..2], copy);
    let starts = LOG_NODES[..2].iter().map(|&name| {
        expect_failure(
            cluster.get_node(name).build_command(),
            copy.to_str().unwrap(),
        )
    });
    futures::future::join_all(starts).await;
    fixture.expect_intact_disk().await;
}

/// Starts the first log node, and waits until `/readyz` names its wait for a second one.
pub(super) async fn start_waiting_node(cluster: &mut TestCluster) {
    let node = cluster.get_node_mut(LOG_NODES[0]);
    node.start_process().unwrap();
    wait_until("/readyz names the wait", async || {
        let result = fetch_text(node.metrics_address, "/readyz").await;
        let error = result.expect_err("the node reports ready").to_string();
        error.contains("waiting for another log node")
    })
    .await;
}

#[tokio::test]
async fn rebooted_node_that_missed_a_deletion_is_ready_only_once_it_serves() {
    let mut fixture = ChangedCopy::create(&LOG_NODES).await;
    std::fs::remove_dir_all(&fixture.store).unwrap();
    std::fs::rename(&fixture.copy, &fixture.store).unwrap();
    let cluster = &mut fixture.cluster;
    for name in LOG_NODES {
        std::fs::remove_dir_all(&cluster.get_node(name).runtime_directory).unwrap();
    }
    start_waiting_node(cluster).await;
    cluster.start_node(LOG_NODES[1]).await.unwrap();
    cluster.wait_until_ready(LOG_NODES[0]).await.unwrap();
}

#[tokio::test]
async fn refused_start_keeps_an_unconfirmed_cache_for_the_recovery() {
    let (mut cluster, client, store) = start_log_nodes(&[]).await;
    let backup = create_exact_copy(&cluster, &store, "backup").await;
    let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    log.extend_to(&client, 1).await;
    log.wait_for_segments(&client, true).await;
    cluster.stop_nodes().await.unwrap();
    delete_timeline(&store, log.timeline).await;
    std::fs::remove_dir_all(&cluster.get_node(LOG_NODES[0]).runtime_directory).unwrap();
    start_waiting_node(&mut cluster).await;
    cluster.stop_node(LOG_NODES[0]).await.unwrap();

    set_store(&mut cluster, &LOG_NODES, &backup);
    let node = cluster.get_node(LOG_NODES[0]);
    expect_failure(node.build_command(), RESTORED_STORE_MESSAGE).await;
    let mut recovery = node.build_command();
    recovery.arg("--recover-store");
    let output = tokio::process::Command::from(recovery)
        .output()
        .await
        .unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn lone_node_applies_no_deletion_from_a_copy_with_the_name_of_its_store() {
    for has_lost_cache in [false, true] {
        let mut fixture = ChangedCopy::create(&LOG_NODES).await;
        let ChangedCopy {
            cluster,
            store,
            copy,
            ..
        } = &mut fixture;
        let original = cluster.get_directory().join("original");
        std::fs::rename(&store, &original).unwrap();
        std::fs::rename(&copy, &store).unwrap();
        let node = cluster.get_node(LOG_NODES[0]);
        match has_lost_cache {
            true => std::fs::remove_file(node.data_directory.join("catalog/all.catalog")).unwrap(),
            false => std::fs::remove_dir_all(&node.runtime_directory).unwrap(),
        }
        start_waiting_node(cluster).await;
        cluster.stop_node(LOG_NODES[0]).await.unwrap();
        std::fs::rename(&store, &copy).unwrap();
        std::fs::rename(&original, &store).unwrap();
        fixture.expect_intact_disk().await;
    }
}
