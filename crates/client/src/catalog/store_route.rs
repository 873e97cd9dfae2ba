//! What a client needs whose settings name the store instead of nodes: their addresses, and a proof
//! that they use this store. The catalog of a copy lists the same addresses.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tonic::{Code, Status};
use walbroker_catalog::{Catalog, CatalogPosition, CatalogScope, NodeState};
use walbroker_core::progress::NodeRole;
use walbroker_core::{Backoff, ClusterId};
use walbroker_proto::{Identity, Transport};
use walbroker_remote_store::{
    CatalogClient, CatalogQuery, CatalogVersionSource, RemoteStore, StoreError,
};

use super::calls::{NodeCaller, Target};
use super::route::Route;
use super::versions::request_position;
use super::watch::start_watcher;

const RELOAD_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(10));

/// Bounds the delay of an offline client's answer while all nodes are down.
const MAX_TARGET_COUNT: usize = 5;

/// Connects to the log nodes that the catalog in `store` lists.
pub(crate) async fn connect_through_store(
    transport: &Transport,
    store: RemoteStore,
    first_query: CatalogQuery,
    timeout: Duration,
) -> Result<CatalogClient, StoreError> {
    let (route, catalog) = StoreRoute::open(store).await?;
    // A cluster without nodes has no timeline either.
    let is_new = catalog.iter_nodes().next().is_none();
    let catalog = if is_new { catalog } else { Catalog::default() };
    let (client, answer) = start_watcher(
        transport,
        Vec::new(),
        Some(Box::new(route)),
        catalog,
        first_query,
        None,
        timeout,
    );
    if !is_new {
        answer.await.map_err(|error| match error {
            StoreError::CatalogUnavailable(cause) => StoreError::CatalogUnavailable(format!(
                "{cause}. If all nodes are stopped, pass --offline"
            )),
            error => error,
        })?;
    }
    Ok(client)
}

/// Loads `scope` from `store`. Its listings and negative lookups wait for the version of a node.
pub(crate) async fn open_offline_catalog(
    transport: &Transport,
    store: RemoteStore,
    scope: CatalogScope,
) -> Result<CatalogClient, StoreError> {
    let catalog = CatalogClient::open(store, scope, None).await?;
    let follower = catalog.find_follower().expect("it was opened on a store");
    follower.set_version_source(Box::new(NodeCaller::new(transport.clone())));
    Ok(catalog)
}

impl CatalogVersionSource for NodeCaller {
    fn find_position<'a>(&'a self, catalog: &'a Catalog) -> BoxFuture<'a, Option<CatalogPosition>> {
        let targets = select_targets(catalog);
        let start_call = move |channel| request_position(channel, catalog);
        Box::pin(async move {
            let result = self
                .call_first_node(&targets, Duration::ZERO, start_call)
                .await;
            result.ok().map(|(_, position)| position)
        })
    }
}

fn select_targets(catalog: &Catalog) -> Vec<Target> {
    let nodes = (catalog.iter_nodes()).filter(|spec| spec.state != NodeState::Removed);
    let mut targets = Vec::from_iter(nodes.map(Target::from));
    targets.shuffle(&mut rand::rng());
    // A firewall may admit a writer only to the log nodes.
    targets.sort_by_key(|target| matches!(target.identity, Some(Identity::PageServer(_))));
    targets.truncate(MAX_TARGET_COUNT);
    targets
}

struct StoreRoute {
    store: RemoteStore,
    cluster: ClusterId,
    name: String,
    log_nodes: Mutex<Vec<Target>>,
    /// Set once the store has returned a batch that nodes with another spelling of it have committed.
    is_shared: AtomicBool,
}

impl StoreRoute {
    /// Also returns the store's catalog, without timelines. Fails for a store that is a copy or retired.
    async fn open(store: RemoteStore) -> Result<(Self, Catalog), StoreError> {
        let (catalog, identity) = tokio::join!(
            store.load_catalog(CatalogScope::Fleet),
            store.check_identity()
        );
        let catalog = catalog?;
        identity?;
        let route = Self {
            cluster: catalog.get_cluster_id(),
            name: store.resolve_name().await,
            log_nodes: Mutex::new(list_log_nodes(&catalog)),
            is_shared: AtomicBool::new(false),
            store,
        };
        Ok((route, catalog))
    }
}

impl Route for StoreRoute {
    fn get_cluster_id(&self) -> ClusterId {
        self.cluster
    }

    fn get_log_nodes(&self) -> Vec<Target> {
        self.log_nodes.lock().clone()
    }

    fn get_store(&self) -> &RemoteStore {
        &self.store
    }

    fn reload_addresses<'a>(
        &'a self,
        is_connected: &'a (dyn Fn() -> bool + Sync),
    ) -> BoxFuture<'a, ()> {
        Box::pin(async move {
            let mut backoff = RELOAD_BACKOFF;
            loop {
                tokio::time::sleep(backoff.next_delay()).await;
                if is_connected() {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                    backoff.reset_delay();
                } else if let Ok(catalog) = self.store.load_catalog(CatalogScope::Fleet).await {
                    *self.log_nodes.lock() = list_log_nodes(&catalog);
                }
            }
        })
    }

    fn get_required_name(&self) -> &str {
        if self.is_shared.load(Relaxed) {
            ""
        } else {
            &self.name
        }
    }

    fn needs_probe(&self, status: &Status) -> bool {
        status.code() == Code::NotFound && !self.is_shared.load(Relaxed)
    }

    fn confirm_probe(&self, position: CatalogPosition) -> BoxFuture<'_, Result<(), StoreError>> {
        Box::pin(async move {
            match self.store.check_catalog_position(position).await {
                Err(StoreError::WrongStore { store, version, .. }) => {
                    Err(StoreError::DivergedStore { store, version })
                }
                result => result.map(|()| self.is_shared.store(true, Relaxed)),
            }
        })
    }
}

fn list_log_nodes(catalog: &Catalog) -> Vec<Target> {
    let nodes = catalog.iter_nodes();
    let nodes =
        nodes.filter(|spec| spec.role == NodeRole::LogNode && spec.state != NodeState::Removed);
    nodes.map(Target::from).collect()
}
