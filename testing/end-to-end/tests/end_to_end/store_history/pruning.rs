//! The nodes delete the catalog's first epoch by themselves, while other processes are stopped or paused.

use std::fs::File;
use std::io::Write;

use walbroker_catalog::Catalog;
use walbroker_catalog::chain::{EPOCH_VERSION_COUNT, Epoch};
use walbroker_client::ClientSettings;
use walbroker_remote_store::keys::format_batch_key;
use walbroker_remote_store::{decode_batch, encode_batch};

use super::recovery::{recover_twice, wait_for_commit};
use super::*;

const PAUSED_SERVER: NodeName = NodeName::PageServer(NodeId(FIRST_PAGE_SERVER_ID + 1));
/// The snapshot of this version starts the deletion.
const TRIGGER_VERSION: u64 = 9 * EPOCH_VERSION_COUNT;

/// Extends the chain with empty batches up to `version`, beside paused nodes. Commits would sync each
/// batch. No process reads the retained epochs below the last two batches, so their 131,000 files are omitted.
fn extend_chain(store: &Path, mut catalog: Catalog, version: u64) -> Catalog {
    while catalog.get_version().0 < version {
        let mut batch = catalog.plan_batch([]).unwrap();
        batch.id = Some(rand::random::<u128>().into());
        let path = store.join(format_batch_key(batch.version));
        if batch.version.0 < EPOCH_VERSION_COUNT || batch.version.0 + 1 >= version {
            match File::create_new(&path) {
                Ok(mut file) => file.write_all(&encode_batch(&batch)).unwrap(),
                // A node has committed this version.
                Err(_) => batch = decode_batch("batch", &std::fs::read(path).unwrap()).unwrap(),
            }
        }
        catalog.apply_batches(&[batch]).unwrap();
    }
    catalog
}

async fn open_offline_client(store: &Path, cache_directory: Option<PathBuf>) -> CatalogClient {
    let store = RemoteStore::open(&StoreSettings::from_directory(store)).unwrap();
    let client = CatalogClient::open(store, CatalogScope::All, cache_directory);
    client.await.unwrap()
}

fn count_old_batches(store: &Path) -> usize {
    let has_batch =
        |version: &u64| (store.join(format_batch_key(CatalogVersion(*version)))).exists();
    Epoch(0).get_versions().filter(has_batch).count()
}

/// Waits until a client of only `name` lists exactly the timelines of `logs`.
async fn wait_for_listing(cluster: &TestCluster, name: NodeName, logs: &[Log]) {
    let mut expected_ids = Vec::from_iter(logs.iter().map(|log| log.timeline));
    expected_ids.sort();
    let settings = ClientSettings::from_nodes([cluster.get_node(name).address]);
    wait_until("the node lists the current timelines", async || {
        let Ok(client) = Client::connect(&settings).await else {
            return false;
        };
        let catalog = client.get_catalog_client().get_catalog();
        (catalog.iter_timelines().map(|spec| spec.id)).eq(expected_ids.iter().copied())
    })
    .await;
}

async fn extend_logs(client: &Client, logs: &mut [Log], segment_count: u64) {
    for log in logs {
        log.extend_to(client, segment_count).await;
        log.verify_content(client, 0).await;
    }
}

#[tokio::test]
async fn absent_processes_and_a_backup_survive_the_deletion_of_old_batches() {
    let mut cluster = TestCluster::start(|settings| {
        (settings.store, settings.page_server_count) = (None, 2);
        (settings.page_server_arguments).push("--checkpoint-interval=200ms".into());
    })
    .await;
    let store = PathBuf::from(cluster.get_store_settings().store.unwrap());
    let (client, [committer, peer, absent]) = (cluster.connect_client().await, LOG_NODES);
    let mut logs = vec![Log::create(&client).await, Log::create(&client).await];
    extend_logs(&client, &mut logs, 1).await;
    for log in &logs {
        wait_for_commit(&client, log, &LOG_NODES).await;
    }
    let cache_directory = Some(cluster.get_directory().join("cache"));
    let old_catalog = (open_offline_client(&store, cache_directory.clone()).await).get_catalog();
    cluster.get_node_mut(absent).kill_process().unwrap();
    cluster.get_node_mut(PAUSED_SERVER).pause_process().unwrap();

    // Only batches that will be deleted record these changes.
    let deleted = logs.remove(0).timeline;
    let catalog_client = client.get_catalog_client();
    catalog_client.delete_timelines(&[deleted]).await.unwrap();
    logs.push(Log::create(&client).await);
    for name in [committer, peer, PAGE_SERVER] {
        cluster.get_node_mut(name).pause_process().unwrap();
    }
    let (path, catalog) = (store.clone(), Catalog::clone(&old_catalog));
    let extension = move || extend_chain(&path, catalog, TRIGGER_VERSION - 16);
    let catalog = tokio::task::spawn_blocking(extension).await.unwrap();
    let remote = RemoteStore::open(&cluster.get_store_settings()).unwrap();
    remote.write_snapshot(&catalog).await.unwrap();
    for name in [committer, peer, PAGE_SERVER] {
        cluster.get_node_mut(name).resume_process().unwrap();
    }
    wait_until("the client has the extended chain", async || {
        catalog_client.get_catalog().get_version().0 >= TRIGGER_VERSION - 16
    })
    .await;
    assert_eq!(count_old_batches(&store) as u64, EPOCH_VERSION_COUNT - 1);
    while catalog_client.get_catalog().get_version().0 < TRIGGER_VERSION {
        logs.push(Log::create(&client).await);
    }

    // The committer dies once the epoch is closed, and the author of a later snapshot continues.
    wait_until("the first epoch is closed", async || {
        store.join(format!("catalog/epochs/{:020}", 0)).exists()
    })
    .await;
    cluster.get_node_mut(committer).kill_process().unwrap();
    let backup = copy_store(&cluster, &store, "backup").await;
    cluster.start_node(committer).await.unwrap();
    while catalog_client.get_catalog().get_version().0 < TRIGGER_VERSION + 256 {
        let log = Log::create(&client).await;
        (catalog_client.delete_timelines(&[log.timeline]).await).unwrap();
    }
    wait_until("only the first batch of the epoch remains", async || {
        count_old_batches(&store) == 1
    })
    .await;
    logs.push(Log::create(&client).await);

    // A committer that was paused creates a deleted key again, and would delete a live timeline.
    let change = walbroker_catalog::Change::DeleteTimeline(logs[0].timeline);
    let mut fork = old_catalog.plan_batch([change]).unwrap();
    fork.id = Some(rand::random::<u128>().into());
    let fork_path = store.join(format_batch_key(fork.version));
    std::fs::write(fork_path, encode_batch(&fork)).unwrap();

    cluster
        .get_node_mut(PAUSED_SERVER)
        .resume_process()
        .unwrap();
    cluster.start_node(absent).await.unwrap();
    extend_logs(&client, &mut logs, 2).await;
    for name in [absent, PAUSED_SERVER] {
        wait_for_listing(&cluster, name, &logs).await;
    }
    for log in &logs {
        wait_for_commit(&client, log, &LOG_NODES).await;
    }
    wait_until("the returned node has deleted its replica", async || {
        let count = (cluster.get_node(absent)).fetch_metric("walbroker_log_node_replicas");
        count.await.unwrap() == logs.len() as f64
    })
    .await;
    let offline_client = open_offline_client(&store, cache_directory).await;
    let catalog = offline_client.refresh_catalog().await.unwrap();
    assert_eq!(catalog.get_timeline_count(), logs.len());
    assert!(catalog.is_deleted(deleted) && !catalog.is_deleted(logs[0].timeline));

    // The backup has a closed epoch with some of its batches, and lacks the last timeline.
    drop((client, offline_client));
    cluster.stop_nodes().await.unwrap();
    std::fs::rename(&store, cluster.get_directory().join("lost")).unwrap();
    std::fs::rename(&backup, &store).unwrap();
    recover_twice(&cluster, &LOG_NODES).await;
    cluster.start_nodes().await.unwrap();
    let client = cluster.connect_client().await;
    wait_for_listing(&cluster, absent, &logs).await;
    for log in &mut logs {
        log.extend_to(&client, 3).await;
        log.verify_content(&client, 2 * SEGMENT_BYTES).await;
    }
}
