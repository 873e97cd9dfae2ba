//! A clone on a copied store that reaches the original fleet only after it has registered.

use walbroker_client::ClientSettings;
use walbroker_local_cluster::ChildProcess;
use walbroker_remote_store::HistoryFile;

use super::*;
use crate::support::TIMEOUT;

const WAIT_MESSAGE: &str = "confirm the new store location";

/// Returns once the first node has recorded its store settings, which needs a check with a peer.
async fn start_confirmed_cluster() -> (TestCluster, Client, PathBuf, Log) {
    let (mut cluster, client, store) = start_cluster().await;
    let node = cluster.get_node_mut(LOG_NODES[0]);
    // A start runs that check at once.
    node.kill_process().unwrap();
    node.start_process().unwrap();
    node.wait_until_ready().await;
    wait_until("the write counter is recorded", async || {
        let file = HistoryFile::open(&node.data_directory, &node.store);
        file.is_ok_and(|file| file.get_write_counter().is_some())
    })
    .await;
    let mut log = Log::create(&client).await;
    log.extend_to(&client, 1).await;
    log.wait_for_segments(&client, true).await;
    (cluster, client, store, log)
}

/// Until the original answers, the clone's inputs equal those of the first node of a moved fleet.
#[tokio::test]
async fn clone_that_reaches_the_original_late_displaces_no_node() {
    const CLONE: NodeName = NodeName::LogNode(NodeId(9));
    let (mut cluster, client, store, mut log) = start_confirmed_cluster().await;
    let catalog = client.get_catalog_client().refresh_catalog().await.unwrap();
    let spec = catalog.get_node(NodeId(1)).unwrap();
    for node in cluster.iter_nodes_mut() {
        node.pause_process().unwrap();
    }
    let original = cluster.get_node(LOG_NODES[0]);
    let disk = copy_store(&cluster, &original.data_directory, "disk").await;
    let copy = StoreSettings::from_directory(create_exact_copy(&cluster, &store, "copy").await);
    let clone = cluster.add_node(CLONE, &spec.rack).unwrap();
    (clone.store, clone.data_directory, clone.name) = (copy.clone(), disk, LOG_NODES[0]);
    let (commands, log_path) = (
        [(); 2].map(|()| clone.build_command()),
        clone.log_path.clone(),
    );
    clone.name = CLONE;
    let mut clone_process: Option<ChildProcess> = None;
    // At its second start, the copy's catalog already lists the clone's address.
    for (start_count, command) in (1..).zip(commands) {
        if let Some(process) = &mut clone_process {
            process.kill_process().unwrap();
        }
        clone_process = Some(ChildProcess::spawn_walbroker(command, &log_path).unwrap());
        wait_until("the registered clone waits", async || {
            let text = std::fs::read_to_string(&log_path).unwrap();
            assert!(!text.contains("taking a new disk generation"), "{text}");
            text.matches(WAIT_MESSAGE).count() == start_count
        })
        .await;
    }
    for node in cluster.iter_nodes_mut().filter(|node| node.name != CLONE) {
        node.resume_process().unwrap();
    }
    let mut clone_process = clone_process.unwrap();
    let exit = tokio::time::timeout(TIMEOUT, clone_process.wait_for_exit()).await;
    assert!(!exit.unwrap().unwrap().success());
    assert!((clone_process.read_log_tail().unwrap()).contains(SEPARATE_STORE_MESSAGE));
    log.extend_to(&client, 3).await;
    log.wait_for_segments(&client, true).await;
    log.verify_content(&client, 0).await;
}

#[tokio::test]
async fn rebooted_fleet_starts_on_a_moved_store() {
    let (mut cluster, _, store, mut log) = start_confirmed_cluster().await;
    let names = [&[PAGE_SERVER][..], &LOG_NODES].concat();
    for &name in &names {
        cluster.get_node_mut(name).kill_process().unwrap();
    }
    let copy = move_store(&mut cluster, &store).await;
    for name in LOG_NODES {
        let node = cluster.get_node_mut(name);
        std::fs::remove_dir_all(&node.runtime_directory).unwrap();
        node.start_process().unwrap();
        if name == LOG_NODES[0] {
            wait_until("the first node waits", async || {
                let text = std::fs::read_to_string(&node.log_path).unwrap();
                text.contains(WAIT_MESSAGE)
            })
            .await;
        }
    }
    cluster.get_node_mut(PAGE_SERVER).start_process().unwrap();
    let settings = ClientSettings {
        timeout: TIMEOUT,
        ..ClientSettings::new(StoreSettings::from_directory(copy))
    };
    let client = Client::connect(&settings).await.unwrap();
    log.extend_to(&client, 3).await;
    log.wait_for_segments(&client, true).await;
    log.verify_content(&client, 0).await;
}
