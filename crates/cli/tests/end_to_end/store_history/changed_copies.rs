//! Log nodes that start on a copy of the store in which somebody has deleted their timeline.

use walbroker_core::catalog::{CatalogScope, Change, ConsumerSpec};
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
        fixture.copy = copy_store(&fixture.cluster, &fixture.store, "copy").await;
        let remote = RemoteStore::open(&StoreSettings::from_directory(&fixture.copy)).unwrap();
        let catalog = CatalogClient::open(remote, CatalogScope::All, None).await;
        let deletion = vec![Change::DeleteTimeline(log.timeline)];
        (catalog.unwrap().commit_unconditionally(deletion).await).unwrap();
        fixture
    }

    async fn wait_for_log(&self) {
        wait_until("the first log node has the log", async || {
            let state = (self.client.get_reader()).get_replica_state(NodeId(1), self.timeline);
            (state.await).is_ok_and(|state| state.progress.flush_lsn.0 == self.end_lsn)
        })
        .await;
    }

    /// Starts the first log node alone on the original store, so that no peer can supply the log again.
    async fn expect_intact_disk(mut self) {
        for name in LOG_NODES {
            _ = self.cluster.get_node_mut(name).kill_process();
        }
        set_store(&mut self.cluster, &LOG_NODES, &self.store);
        self.cluster.start_node(LOG_NODES[0]).await.unwrap();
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
        cluster.start_node(LOG_NODES[0]).await.unwrap();
        cluster.stop_node(LOG_NODES[0]).await.unwrap();
        std::fs::rename(&store, &copy).unwrap();
        std::fs::rename(&original, &store).unwrap();
        fixture.expect_intact_disk().await;
    }
}
