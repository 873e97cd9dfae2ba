//! What a client needs whose settings name the store instead of nodes: their addresses, and a proof
//! that they use this store. The catalog of a copy lists the same addresses.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tonic::{Code, Status};
use walbroker_catalog::{Catalog, CatalogPosition, CatalogScope, NodeState};
use walbroker_core::progress::NodeRole;
use walbroker_core::{Backoff, ClusterId};
use walbroker_remote_store::{RemoteStore, StoreError};

use super::calls::Target;

const RELOAD_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(10));

pub(super) struct StoreRoute {
    pub(super) store: RemoteStore,
    pub(super) cluster: ClusterId,
    name: String,
    log_nodes: Mutex<Vec<Target>>,
    /// Set once the store has returned a batch that nodes with another spelling of it have committed.
    is_shared: AtomicBool,
}

impl StoreRoute {
    /// Also returns the store's catalog, without timelines. Fails for a store that is a copy or retired.
    pub(super) async fn open(store: RemoteStore) -> Result<(Self, Catalog), StoreError> {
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

    pub(super) fn get_log_nodes(&self) -> Vec<Target> {
        self.log_nodes.lock().clone()
    }

    /// Reloads the addresses while the client reaches no node, because all may have changed.
    pub(super) async fn reload_addresses(&self, is_connected: impl Fn() -> bool) {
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
    }

    /// Returns the store name that a node must have to accept a change. Any node accepts an empty one.
    pub(super) fn get_required_name(&self) -> &str {
        if self.is_shared.load(Relaxed) {
            ""
        } else {
            &self.name
        }
    }

    /// Returns whether `status` says that a node spells its store differently.
    pub(super) fn needs_probe(&self, status: &Status) -> bool {
        status.code() == Code::NotFound && !self.is_shared.load(Relaxed)
    }

    /// Fails unless the store has `position`, which the nodes have reached by committing an empty
    /// proposal. An exact copy equals its original only until the next batch.
    pub(super) async fn confirm_probe(&self, position: CatalogPosition) -> Result<(), StoreError> {
        match self.store.check_catalog_position(position).await {
            Err(StoreError::WrongStore { store, version, .. }) => {
                Err(StoreError::DivergedStore { store, version })
            }
            result => result.map(|()| self.is_shared.store(true, Relaxed)),
        }
    }
}

fn list_log_nodes(catalog: &Catalog) -> Vec<Target> {
    let nodes = catalog.iter_nodes();
    let nodes =
        nodes.filter(|spec| spec.role == NodeRole::LogNode && spec.state != NodeState::Removed);
    nodes.map(Target::from).collect()
}
