//! Stores and catalogs for the tests.

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use walbroker_catalog::{Change, NodeRegistration, TimelineRequest};
use walbroker_core::progress::NodeRole;
use walbroker_core::{NodeId, TimelineId};
pub(crate) use walbroker_harness::polling::wait_until;
use walbroker_harness::store_service::{StoreService, StoreServiceSettings};
use walbroker_remote_store::{
    AdoptionSource, CatalogClient, CatalogScope, RemoteStore, StoreCredentials, StoreSettings,
    initialize_cluster,
};

pub(crate) const TIMELINE: TimelineId = TimelineId { high: 1, low: 2 };
pub(crate) const PAGE_SERVERS: [NodeId; 2] = [NodeId(1001), NodeId(1002)];

pub(crate) struct Fixture {
    pub(crate) service: StoreService,
    pub(crate) directory: TempDir,
}

impl Fixture {
    pub(crate) fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let service = StoreService::start(StoreServiceSettings::new(directory.path())).unwrap();
        Self { service, directory }
    }

    pub(crate) fn open_store(&self, caller: &str) -> RemoteStore {
        RemoteStore::open(&self.service.get_store_settings(caller)).unwrap()
    }

    /// Returns an empty store of each kind.
    pub(crate) fn open_all_stores(&self) -> Vec<RemoteStore> {
        let directory = StoreSettings::from_directory(self.directory.path().join("store"));
        [directory, self.service.get_store_settings("test")]
            .into_iter()
            .chain(get_external_settings())
            .map(|settings| RemoteStore::open(&settings).unwrap())
            .collect()
    }
}

pub(crate) async fn adopt_backup(directory: &std::path::Path) {
    let store = RemoteStore::open(&StoreSettings::from_directory(directory)).unwrap();
    assert!(
        store
            .adopt_store(AdoptionSource::Backup(None))
            .await
            .unwrap()
    );
}

fn get_external_settings() -> Option<StoreSettings> {
    let endpoint = std::env::var("WALBROKER_TEST_S3_ENDPOINT").ok()?;
    let require_variable =
        |name| std::env::var(name).expect("an external endpoint needs static credentials");
    Some(StoreSettings {
        store: Some(format!(
            "s3://walbroker-test/{:x}/nested",
            rand::random::<u64>()
        )),
        store_endpoint: Some(endpoint),
        store_timeout: None,
        credentials: Some(StoreCredentials {
            access_key_id: require_variable("AWS_ACCESS_KEY_ID"),
            secret_access_key: require_variable("AWS_SECRET_ACCESS_KEY"),
        }),
    })
}

pub(crate) fn generate_bytes(seed: u64, byte_count: usize) -> Bytes {
    let mut data = vec![0; byte_count];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut data);
    data.into()
}

/// Ids above 1000 are page servers.
pub(crate) fn build_registration(id: u32) -> NodeRegistration {
    NodeRegistration {
        id: NodeId(id),
        role: if id > 1000 {
            NodeRole::PageServer
        } else {
            NodeRole::LogNode
        },
        rack: format!("rack-{}", id % 3),
        address: format!("127.0.0.1:{id}"),
    }
}

pub(crate) fn build_requests(ids: std::ops::Range<u128>) -> Vec<TimelineRequest> {
    ids.map(|id| TimelineRequest::new(id.into())).collect()
}

pub(crate) async fn open_client(store: &RemoteStore, scope: CatalogScope) -> CatalogClient {
    CatalogClient::open(store.clone(), scope, None)
        .await
        .unwrap()
}

/// Creates a catalog with log nodes 1 to 6 and [`PAGE_SERVERS`].
pub(crate) async fn create_cluster(store: &RemoteStore) -> CatalogClient {
    initialize_cluster(store).await.unwrap();
    let client = open_client(store, CatalogScope::All).await;
    let ids = (1..=6).chain(PAGE_SERVERS.map(|node| node.0));
    let changes: Vec<_> = ids
        .map(build_registration)
        .map(Change::RegisterNode)
        .collect();
    client
        .commit_changes(|_| Ok(changes.clone()))
        .await
        .unwrap();
    client
}
