//! Processes and backups that are older than the chain's retained batches.

use std::path::{Path, PathBuf};

use tempfile::TempDir;
use walbroker_catalog::chain::{EPOCH_VERSION_COUNT, Epoch};
use walbroker_catalog::{Catalog, CatalogPosition, Change};
use walbroker_core::{CatalogVersion, Generation, NodeId};
use walbroker_harness::faults::disk::snapshot_directory;
use walbroker_remote_store::keys::format_batch_key;
use walbroker_remote_store::{
    CatalogClient, CatalogScope, RemoteStore, StoreError, StoreSettings, encode_batch,
};

use crate::fixture::{adopt_backup, build_requests, create_cluster, open_client};

fn open_store(path: &Path) -> RemoteStore {
    RemoteStore::open(&StoreSettings::from_directory(path)).unwrap()
}

/// A store with a complete epoch, and a snapshot after it.
struct LongChain {
    directory: TempDir,
    path: PathBuf,
    /// The version with timelines 0 and 1, which the directory `cache` holds.
    old: Catalog,
    /// It has timelines 1 and 2.
    author: CatalogClient,
}

impl LongChain {
    async fn create() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("store");
        let author = create_cluster(&open_store(&path)).await;
        author
            .create_timelines(&build_requests(0..2))
            .await
            .unwrap();
        let cache_directory = Some(directory.path().join("cache"));
        let client = CatalogClient::open(open_store(&path), CatalogScope::All, cache_directory);
        let old = Catalog::clone(&client.await.unwrap().get_catalog());
        drop(author);

        // Commits would sync each batch.
        let mut catalog = old.clone();
        let mut changes = vec![
            Change::DeleteTimeline(0.into()),
            Change::AdvanceGeneration(NodeId(1)),
        ];
        while catalog.get_version().0 < EPOCH_VERSION_COUNT + 255 {
            let mut batch = catalog.plan_batch(std::mem::take(&mut changes)).unwrap();
            batch.id = Some(rand::random::<u128>().into());
            std::fs::write(
                path.join(format_batch_key(batch.version)),
                encode_batch(&batch),
            )
            .unwrap();
            catalog.apply_batches(&[batch]).unwrap();
        }
        let store = open_store(&path);
        let error = store.prune_chain(Epoch(1)).await.unwrap_err();
        assert!(error.to_string().contains("no snapshot"), "{error}");
        let author = open_client(&store, CatalogScope::All).await;
        author
            .create_timelines(&build_requests(2..3))
            .await
            .unwrap();
        Self {
            directory,
            path,
            old,
            author,
        }
    }
}

fn list_ids(catalog: &Catalog) -> Vec<u128> {
    catalog
        .iter_timelines()
        .map(|spec| spec.id.into())
        .collect()
}

#[tokio::test]
async fn process_that_is_far_behind_continues_from_the_snapshot() {
    let chain = LongChain::create().await;
    let skipped_key = format_batch_key(CatalogVersion(EPOCH_VERSION_COUNT / 2));
    std::fs::write(chain.path.join(skipped_key), "unreadable").unwrap();
    let cache_directory = Some(chain.directory.path().join("cache"));
    let client = CatalogClient::open(open_store(&chain.path), CatalogScope::All, cache_directory);
    let catalog = client.await.unwrap().refresh_catalog().await.unwrap();
    assert_eq!(list_ids(&catalog), [1, 2]);
}

#[tokio::test]
async fn process_and_backup_continue_after_an_epoch_is_deleted() {
    let pruned = LongChain::create().await;
    let (store, position) = (open_store(&pruned.path), pruned.old.get_position());
    store.prune_chain(Epoch(1)).await.unwrap();
    let batches = std::fs::read_dir(pruned.path.join("catalog/batches"));
    assert_eq!(batches.unwrap().count(), 258);
    store.check_catalog_position(position).await.unwrap();
    let forked = CatalogPosition {
        batch_id: Some(1.into()),
        ..position
    };
    let result = store.check_catalog_position(forked).await;
    assert!(matches!(result, Err(StoreError::WrongStore { .. })));
    let result = store
        .has_deletion_after(position.version, 0.into(), Default::default())
        .await;
    assert!(matches!(result, Err(StoreError::ClosedEpoch(_))));
    let version = pruned.author.get_catalog().get_version();
    assert_eq!(
        store
            .read_node_history(NodeId(1), version, Generation(1))
            .await
            .unwrap(),
        []
    );

    // A committer that was paused creates the successor of the cached version again.
    let mut fork = pruned
        .old
        .plan_batch([Change::DeleteTimeline(1.into())])
        .unwrap();
    fork.id = Some(2.into());
    std::fs::write(
        pruned.path.join(format_batch_key(fork.version)),
        encode_batch(&fork),
    )
    .unwrap();
    let cache_directory = Some(pruned.directory.path().join("cache"));
    let client = CatalogClient::open(store.clone(), CatalogScope::All, cache_directory);
    let client = client.await.unwrap();
    assert_eq!(list_ids(&client.refresh_catalog().await.unwrap()), [1, 2]);

    let backup = pruned.directory.path().join("backup");
    snapshot_directory(&pruned.path, &backup).unwrap();
    client
        .create_timelines(&build_requests(3..4))
        .await
        .unwrap();
    let known = pruned.author.refresh_catalog().await.unwrap();
    assert_eq!(list_ids(&known), [1, 2, 3]);
    adopt_backup(&backup).await;
    for catalog in [&pruned.old, &known] {
        open_store(&backup).recover_catalog(catalog).await.unwrap();
    }
    let recovered = open_store(&backup)
        .load_catalog(CatalogScope::All)
        .await
        .unwrap();
    assert_eq!(list_ids(&recovered), [1, 2, 3]);

    store.prune_chain(Epoch(1)).await.unwrap();
    let has_batch = |version| pruned.path.join(format_batch_key(version)).exists();
    assert!(has_batch(CatalogVersion(1)) && !has_batch(fork.version));
}
