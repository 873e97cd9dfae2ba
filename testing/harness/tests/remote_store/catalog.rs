//! The catalog chain: concurrent commits, scopes, snapshots and the local cache.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use walbroker_catalog::{AdmissionChange, Catalog, CatalogError, Change};
use walbroker_core::{Generation, NodeId};
use walbroker_harness::store_service::{FaultRule, RequestMethod, StoreFault};
use walbroker_remote_store::{
    CatalogClient, CatalogScope, RemoteStore, StoreError, initialize_cluster,
};

use crate::fixture::{Fixture, build_registration, build_requests, create_cluster, open_client};

const SCOPE: CatalogScope = CatalogScope::All;

fn assert_same_content(actual: &Catalog, complete: &Catalog) {
    assert_eq!(
        actual.to_snapshot(),
        complete.restrict_scope(actual.get_scope()).to_snapshot()
    );
}

async fn open_cached_client(
    fixture: &Fixture,
    store: RemoteStore,
) -> Result<CatalogClient, StoreError> {
    CatalogClient::open(store, SCOPE, Some(fixture.directory.path().join("cache"))).await
}

#[tokio::test]
async fn concurrent_processes_agree_on_the_cluster_and_get_distinct_generations() {
    let fixture = Fixture::new();
    for store in fixture.open_all_stores() {
        let unopened = CatalogClient::open(store.clone(), SCOPE, None).await;
        assert!(matches!(unopened, Err(StoreError::NotInitialized { .. })));
        let (clusters, generations): (BTreeSet<_>, BTreeSet<_>) =
            join_all((0..24).map(async |index| {
                let cluster = initialize_cluster(&store).await.unwrap();
                let client = open_client(&store, CatalogScope::Fleet).await;
                let generation = client
                    .register_generation(build_registration(index % 4))
                    .await;
                (cluster, (index % 4, generation.unwrap()))
            }))
            .await
            .into_iter()
            .unzip();
        assert_eq!((clusters.len(), generations.len()), (1, 24));
    }
}

#[tokio::test]
async fn admission_conflicts_only_with_a_change_of_its_own_generation() {
    let fixture = Fixture::new();
    let client = create_cluster(&fixture.open_store("test")).await;
    let nodes = [1, 2, 3, 4].map(NodeId);
    let exclude_nodes = |catalog: &Catalog| {
        let generations = nodes.map(|node| (node, catalog.get_quorum_generation(node)));
        Ok(Change::build_exclusions(generations.to_vec(), 1))
    };
    let base = client.commit_changes(exclude_nodes).await.unwrap();
    let restarted = nodes[3];
    let registration = build_registration(restarted.0);
    client.register_generation(registration).await.unwrap();
    // Every admission is planned on `base`, as are those of a rack that returns at once.
    for node in nodes {
        let generation = base.get_quorum_generation(node).to_admitted();
        let change = AdmissionChange::Admit { generation };
        let mut plan_count = 0;
        let commit = client.commit_changes_from(base.clone(), |catalog| {
            plan_count += 1;
            Ok(catalog.select_valid_changes(&[Change::ChangeAdmission { node, change }]))
        });
        let generation = commit.await.unwrap().get_quorum_generation(node);
        let expected = match node == restarted {
            true => (2, true),
            false => (1, false),
        };
        assert_eq!((plan_count, generation.is_excluded()), expected, "{node}");
    }
}

#[tokio::test]
async fn generations_stay_distinct_under_store_faults() {
    let fixture = Fixture::new();
    let store = fixture.open_store("test");
    let administrator = create_cluster(&store).await;
    for fault in [
        StoreFault::LostReply,
        StoreFault::Conflict,
        StoreFault::LatePut(Duration::from_millis(30)),
    ] {
        let methods = vec![RequestMethod::Put];
        fixture.service.add_fault(FaultRule {
            probability: 0.2,
            methods,
            ..FaultRule::new(fault)
        });
    }
    let generations = join_all((0..30).map(async |_| {
        open_client(&store, SCOPE)
            .await
            .advance_generation(NodeId(1))
            .await
            .unwrap()
    }))
    .await;
    assert_eq!(
        BTreeSet::from_iter(generations),
        (1..=30).map(Generation).collect()
    );
    let catalog = administrator.refresh_catalog().await.unwrap();
    assert_eq!(
        catalog.get_node(NodeId(1)).unwrap().generation,
        Generation(30)
    );
}

#[tokio::test]
async fn reader_starts_from_a_snapshot_that_keeps_tombstones() {
    let fixture = Fixture::new();
    let administrator = create_cluster(&fixture.open_store("test")).await;
    for id in 0..400 {
        administrator
            .create_timelines(&build_requests(2 * id..2 * id + 2))
            .await
            .unwrap();
        administrator
            .delete_timelines(&[(2 * id).into()])
            .await
            .unwrap();
    }
    assert_eq!(
        fixture.service.list_objects("catalog/snapshots-v2/").len(),
        2
    );
    assert_eq!(fixture.service.list_objects("catalog/batches/").len(), 802);

    let reader = open_client(&fixture.open_store("reader"), CatalogScope::All).await;
    let records = fixture.service.take_records();
    assert!(
        records
            .iter()
            .filter(|record| record.caller == "reader")
            .count()
            < 100
    );
    assert_same_content(&reader.get_catalog(), &administrator.get_catalog());
    let recreation = reader.create_timelines(&build_requests(0..1)).await;
    assert!(matches!(
        recreation,
        Err(StoreError::Catalog(CatalogError::DeletedTimeline(_)))
    ));
}

#[tokio::test]
async fn cache_serves_the_last_published_version_while_the_store_is_down() {
    let fixture = Fixture::new();
    let administrator = create_cluster(&fixture.open_store("test")).await;
    let node = open_cached_client(&fixture, fixture.open_store("node"))
        .await
        .unwrap();
    // Enough differences for the cache file to be rewritten.
    for first_id in (0..30_000).step_by(3000) {
        administrator
            .create_timelines(&build_requests(first_id..first_id + 3000))
            .await
            .unwrap();
        administrator
            .delete_timelines(&[first_id.into(), (first_id + 1).into()])
            .await
            .unwrap();
        node.refresh_catalog().await.unwrap();
    }
    drop(node);
    fixture
        .service
        .add_fault(FaultRule::new(StoreFault::Refusal));
    let restarted = open_cached_client(&fixture, fixture.open_store("node"))
        .await
        .unwrap();
    restarted
        .register_node(build_registration(1))
        .await
        .unwrap();
    assert_same_content(&restarted.get_catalog(), &administrator.get_catalog());
    drop(restarted);

    // A damaged last record must not expose the version before it.
    let path = fixture.directory.path().join("cache/all.catalog");
    let content = std::fs::read(&path).unwrap();
    std::fs::write(&path, &content[..content.len() - 1]).unwrap();
    assert!(
        open_cached_client(&fixture, fixture.open_store("node"))
            .await
            .is_err()
    );
    fixture.service.clear_faults();
    let reloaded = open_cached_client(&fixture, fixture.open_store("node"))
        .await
        .unwrap();
    assert_same_content(&reloaded.get_catalog(), &administrator.get_catalog());
}

#[tokio::test]
async fn node_with_a_cache_writes_nothing_to_another_store() {
    let fixture = Fixture::new();
    create_cluster(&fixture.open_store("test")).await;
    open_cached_client(&fixture, fixture.open_store("node"))
        .await
        .unwrap();
    let other = Fixture::new();
    for has_other_cluster in [false, true] {
        if has_other_cluster {
            create_cluster(&other.open_store("test")).await;
        }
        let objects = other.service.list_objects("");
        // The outage hides the wrong setting at the start.
        other.service.add_fault(FaultRule::new(StoreFault::Stall));
        let node = open_cached_client(&fixture, other.open_store("node"))
            .await
            .unwrap();
        other.service.clear_faults();
        assert!(matches!(
            node.advance_generation(NodeId(1)).await,
            Err(StoreError::WrongStore { .. })
        ));
        assert!(matches!(
            node.get_store().probe_write(NodeId(1)).await,
            Err(StoreError::WrongStore { .. })
        ));
        assert_eq!(other.service.list_objects(""), objects);
    }
}
