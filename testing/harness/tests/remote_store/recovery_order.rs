//! A recovery keeps the later value of each entry, whatever the backup lacks and whenever a disk arrives.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use walbroker_catalog::{
    Catalog, Change, ConsumerSpec, LimitScope, NodeState, RetentionPolicy, RetentionScope,
    TenantLimit, TimelineRequest,
};
use walbroker_core::{CatalogVersion, NodeId, TenantId};
use walbroker_harness::store_service::{FaultRule, RequestMethod, StoreFault};
use walbroker_remote_store::{
    CatalogClient, CatalogScope, RemoteStore, StoreError, StoreSettings, read_cached_ancestors,
};

use crate::fixture::{Fixture, create_cluster, open_client};

/// A directory store, which is restored by deleting its batches.
struct RestoredStore {
    directory: PathBuf,
    client: CatalogClient,
    _fixture: Fixture,
}

impl RestoredStore {
    async fn create() -> Self {
        let fixture = Fixture::new();
        let directory = fixture.directory.path().join("restored");
        let store = RemoteStore::open(&StoreSettings::from_directory(&directory)).unwrap();
        let client = create_cluster(&store).await;
        let request = TimelineRequest {
            consumer: Some(ConsumerSpec::External(NodeId(5000))),
            ..TimelineRequest::new(1.into())
        };
        client.create_timelines(&[request]).await.unwrap();
        Self {
            directory,
            client,
            _fixture: fixture,
        }
    }

    fn open_store(&self) -> RemoteStore {
        RemoteStore::open(&StoreSettings::from_directory(&self.directory)).unwrap()
    }

    /// Commits each of `changes` in its own batch.
    async fn commit_changes(&self, changes: &[Change]) -> Arc<Catalog> {
        for change in changes {
            self.client
                .commit_unconditionally(vec![change.clone()])
                .await
                .unwrap();
        }
        self.client.get_catalog()
    }

    /// Deletes the batches that `last` has beyond `previous`.
    fn delete_batches(&self, previous: &Catalog, last: &Catalog) {
        for version in previous.get_version().0 + 1..=last.get_version().0 {
            fs::remove_file(
                self.directory
                    .join(format!("catalog/batches/{version:020}")),
            )
            .unwrap();
        }
    }

    async fn load_catalog(&self) -> Catalog {
        self.open_store()
            .load_catalog(CatalogScope::All)
            .await
            .unwrap()
    }

    async fn adopt_backup(&self) {
        self.open_store()
            .mark_recovering(&self.load_catalog().await)
            .await
            .unwrap();
    }

    /// Does to the catalog what `--recover-store` does, and returns the disk's new cache.
    async fn recover_disk(&self, known: &Catalog) -> Catalog {
        let store = self.open_store();
        let catalog = store.recover_catalog(known).await.unwrap();
        store.mark_recovering(&catalog).await.unwrap()
    }

    /// Commits `changes` on the restored chain, as the started nodes do.
    async fn commit_as_fleet(&mut self, changes: &[Change]) {
        self.client = open_client(&self.open_store(), CatalogScope::All).await;
        self.commit_changes(changes).await;
    }

    /// Checks that each of `changes` is in force.
    async fn expect_values(&self, changes: &[Change]) {
        let catalog = self.load_catalog().await;
        for change in changes {
            assert!(
                catalog.plan_batch([change.clone()]).unwrap().is_empty(),
                "{change:?} is reverted"
            );
        }
    }
}

fn build_policy(tenant: u32, max_age_seconds: Option<u64>) -> Change {
    Change::SetRetentionPolicy {
        scope: RetentionScope::Tenant(TenantId(tenant)),
        policy: Some(RetentionPolicy { max_age_seconds }),
    }
}

fn build_limit(rate: u64) -> Change {
    Change::SetTenantLimit {
        scope: LimitScope::Default,
        limit: Some(TenantLimit {
            write_bytes_per_second: Some(rate),
        }),
    }
}

fn build_consumer(node: Option<u32>) -> Change {
    let (timeline, node) = (1.into(), node.map(NodeId));
    Change::SetConsumer { timeline, node }
}

#[tokio::test]
async fn joined_batch_reverts_nothing_and_is_not_reverted() {
    for is_adopted in [true, false] {
        let store = RestoredStore::create().await;
        let backup = store
            .commit_changes(&[build_policy(1, Some(2)), build_policy(2, Some(2))])
            .await;
        let lost_changes = [build_policy(1, None), build_limit(7)];
        let known = store.commit_changes(&lost_changes).await;
        let joined_changes = [build_policy(2, None), build_policy(3, None)];
        let joined = store.commit_changes(&joined_changes).await;
        store.delete_batches(&backup, &known);
        if is_adopted {
            store.adopt_backup().await;
            store.expect_values(&joined_changes).await;
        }
        for disk in [&backup, &known, &backup] {
            store.recover_disk(disk).await;
        }
        store
            .expect_values(&[lost_changes, joined_changes].concat())
            .await;
        for (disk, expected) in [(&backup, false), (&known, true), (&joined, true)] {
            let result = store
                .open_store()
                .is_position_joined(disk.get_position())
                .await;
            assert_eq!(result.unwrap(), expected);
        }
    }
}

#[tokio::test]
async fn late_disks_add_their_changes_and_revert_none_of_the_fleet() {
    let build_state = |state| Change::SetNodeState {
        node: NodeId(2),
        state,
    };
    // Unrelated commits make the lost history the shorter one, or the longer one.
    for unrelated_count in [0, 30] {
        let mut store = RestoredStore::create().await;
        let backup = store
            .commit_changes(&[build_policy(1, Some(60)), build_policy(2, Some(60))])
            .await;
        let unrelated = vec![Change::AdvanceGeneration(NodeId(3)); unrelated_count];
        store.commit_changes(&unrelated).await;
        let lost_change = build_policy(2, None);
        let first = store
            .commit_changes(&[lost_change.clone(), build_limit(7), build_consumer(None)])
            .await;
        store.commit_changes(&unrelated).await;
        let states = [NodeState::Draining, NodeState::Active].map(build_state);
        let second = store.commit_changes(&states).await;
        store.delete_batches(&backup, &second);
        store.adopt_backup().await;
        // This disk has lost a version, but none of those changes.
        let mut outdated = Catalog::clone(&backup);
        outdated
            .apply_changes([Change::AdvanceGeneration(NodeId(2))])
            .unwrap();
        store.recover_disk(&outdated).await;

        let later_changes = [
            build_policy(1, None),
            build_limit(8),
            build_consumer(Some(5001)),
            states[0].clone(),
        ];
        store.commit_as_fleet(&later_changes).await;
        for disk in [&backup, &first, &second, &first] {
            let cache = store.recover_disk(disk).await;
            store.recover_disk(&cache).await;
            store.expect_values(&later_changes).await;
        }
        store.expect_values(&[lost_change]).await;
    }
}

#[tokio::test]
async fn changes_on_a_rolled_back_store_and_other_lost_changes_survive_whichever_chain_is_longer() {
    for (lost_count, restored_count, is_adopted) in
        [(0, 0, false), (30, 0, false), (0, 30, false), (30, 0, true)]
    {
        let mut store = RestoredStore::create().await;
        let cache = store.directory.with_file_name("cache");
        let node = CatalogClient::open_for_log_node(store.open_store(), NodeId(1), cache.clone());
        let node = node.await.unwrap();
        let backup =
            (store.commit_changes(&[build_policy(1, Some(60)), build_policy(2, Some(60))])).await;
        let build_unrelated = |count| vec![Change::AdvanceGeneration(NodeId(3)); count];
        let lost_change = build_policy(2, None);
        let overwritten_changes = [
            build_policy(2, Some(1)),
            build_policy(1, Some(1)),
            build_limit(7),
            build_consumer(None),
        ];
        let lost_changes = [&build_unrelated(lost_count), &overwritten_changes[..]].concat();
        let mut disks = Vec::new();
        for changes in [lost_changes, vec![lost_change.clone()]] {
            store.commit_changes(&changes).await;
            let known = node.refresh_for_registration().await.unwrap();
            disks.push((
                read_cached_ancestors(cache.clone(), known.get_position()).await,
                known,
            ));
        }
        drop(node);
        store.delete_batches(&backup, &disks[1].1);
        if is_adopted {
            store.adopt_backup().await;
        }
        // The lost history has changed these entries too, and not the last.
        let later_changes = [
            build_policy(1, None),
            build_limit(8),
            build_consumer(Some(5001)),
            build_policy(3, None),
        ];
        (store.commit_as_fleet(&[&later_changes[..], &build_unrelated(restored_count)].concat()))
            .await;
        let names = store
            .load_catalog()
            .await
            .list_differing_settings(&disks[1].1);
        assert_eq!(
            Vec::from_iter(names.iter().map(ToString::to_string)),
            [1, 2, 3]
                .map(|tenant| format!("the retention policy of tenant {tenant}"))
                .into_iter()
                .chain(["the limit `default`".to_owned()])
                .collect::<Vec<_>>()
        );
        for index in [0, 1, 0] {
            let (ancestors, known) = &disks[index];
            let remote = store.open_store();
            (remote
                .recover_catalog_with_ancestors(known, ancestors)
                .await)
                .unwrap();
            store.expect_values(&later_changes).await;
        }
        // A disk of version 0.6.0 records no ancestors, but this one is older.
        store.recover_disk(&disks[0].1).await;
        store
            .expect_values(&[&later_changes[..], &[lost_change]].concat())
            .await;
    }
}

#[tokio::test]
async fn late_disk_without_a_change_of_its_own_needs_no_batch() {
    let mut store = RestoredStore::create().await;
    let backup = store.client.get_catalog();
    let known = store.commit_changes(&[build_limit(7)]).await;
    store.delete_batches(&backup, &known);
    store.recover_disk(&known).await;
    store.commit_as_fleet(&[build_limit(8)]).await;
    let recovered = store.open_store().recover_catalog(&known).await.unwrap();
    assert_eq!(
        recovered.get_position(),
        store.client.get_catalog().get_position()
    );
}

#[tokio::test]
async fn recovery_that_loses_every_version_to_the_fleet_fails_and_can_be_repeated() {
    let fixture = Fixture::new();
    let fleet = create_cluster(&fixture.open_store("fleet")).await;
    let mut known = Catalog::clone(&fleet.get_catalog());
    known
        .apply_changes([build_limit(7), Change::AdvanceGeneration(NodeId(2))])
        .unwrap();
    // Each PUT of the recovery waits until the fleet has committed that version.
    let build_stall = || FaultRule {
        callers: vec!["recovery".to_owned()],
        key_prefix: "catalog/batches/".to_owned(),
        methods: vec![RequestMethod::Put],
        ..FaultRule::new(StoreFault::Stall)
    };
    let mut stall = fixture.service.add_fault(build_stall());
    let commit_continuously = async {
        loop {
            fleet.advance_generation(NodeId(1)).await.unwrap();
            let next_stall = fixture.service.add_fault(build_stall());
            fleet.advance_generation(NodeId(1)).await.unwrap();
            fixture
                .service
                .remove_fault(std::mem::replace(&mut stall, next_stall));
        }
    };
    let store = fixture.open_store("recovery");
    tokio::select! {
        result = store.recover_catalog(&known) => {
            assert!(matches!(result, Err(StoreError::ContendedRecovery(_))), "{result:?}");
        }
        () = commit_continuously => {}
    }
    fixture.service.clear_faults();
    let recovered = store.recover_catalog(&known).await.unwrap();
    assert_eq!(recovered.get_node(NodeId(2)), known.get_node(NodeId(2)));
}

#[tokio::test]
async fn disk_that_has_missed_an_earlier_recovery_does_not_outrank_those_of_the_next() {
    let mut store = RestoredStore::create().await;
    let first_backup = store.client.get_catalog();
    let absent_disk = store.commit_changes(&[build_limit(7)]).await;
    store.delete_batches(&first_backup, &absent_disk);
    store.recover_disk(&absent_disk).await;
    store.commit_as_fleet(&[build_policy(1, Some(60))]).await;
    let second_backup = store.load_catalog().await;
    store.commit_as_fleet(&[build_policy(1, None)]).await;
    let known = store.load_catalog().await;
    store.delete_batches(&second_backup, &known);
    for disk in [&absent_disk, &known] {
        store.recover_disk(disk).await;
    }
    store
        .expect_values(&[build_limit(7), build_policy(1, None)])
        .await;
}

#[tokio::test]
async fn snapshot_beyond_the_batches_of_a_backup_is_not_loaded_after_its_recovery() {
    let store = RestoredStore::create().await;
    let backup = store.client.get_catalog();
    let hint_path = store.directory.join("catalog/latest-snapshot");
    store.open_store().write_snapshot(&backup).await.unwrap();
    let hint = fs::read(&hint_path).unwrap();
    let lost = store
        .commit_changes(&Vec::from_iter((1..9).map(build_limit)))
        .await;
    store.open_store().write_snapshot(&lost).await.unwrap();
    store.delete_batches(&backup, &lost);
    fs::write(&hint_path, hint).unwrap();
    let recovered = store.recover_disk(&backup).await;
    fs::remove_file(hint_path).unwrap();
    assert_eq!(
        store.load_catalog().await.get_position(),
        recovered.get_position()
    );
    let CatalogVersion(version) = recovered.get_version();
    fs::remove_file(
        store
            .directory
            .join(format!("catalog/snapshots-v2/{version:020}")),
    )
    .unwrap();
    assert_eq!(
        store.load_catalog().await.get_position(),
        recovered.get_position()
    );
}
