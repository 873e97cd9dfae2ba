//! What a [`CatalogClient`] can do only with the store.

use std::path::PathBuf;
use std::sync::Arc;

use tokio::sync::watch;
use walbroker_catalog::{Catalog, CatalogScope};
use walbroker_core::NodeId;

use super::cache::CatalogCache;
use super::client::{CatalogClient, Source};
use super::follower::CatalogFollower;
use super::sweep_queue::SweepQueue;
use crate::blocking::run_blocking;
use crate::{RemoteStore, StoreError};

impl CatalogClient {
    /// Loads the catalog from `cache_directory` if possible, which works while the store is down,
    /// and otherwise from the store. Fails with [`StoreError::NotInitialized`] if neither has one.
    pub async fn open(
        store: RemoteStore,
        scope: CatalogScope,
        cache_directory: Option<PathBuf>,
    ) -> Result<Self, StoreError> {
        let opened = CatalogFollower::open(store, scope, None, cache_directory).await;
        opened.map(Self::from_follower)
    }

    /// Like [`Self::open`] with every timeline, but sweeps only the deleted timelines of `node`.
    pub async fn open_for_log_node(
        store: RemoteStore,
        node: NodeId,
        cache_directory: PathBuf,
    ) -> Result<Self, StoreError> {
        let (scope, directory) = (CatalogScope::All, Some(cache_directory));
        let opened = CatalogFollower::open(store, scope, Some(node), directory).await;
        opened.map(Self::from_follower)
    }

    /// Removes the catalog that [`Self::open_for_log_node`] has cached in `cache_directory`.
    pub fn remove_cache(cache_directory: PathBuf) -> Result<(), StoreError> {
        CatalogCache::new(cache_directory, CatalogScope::All, None).remove_catalog()
    }

    fn from_follower(opened: (Arc<CatalogFollower>, watch::Receiver<Arc<Catalog>>)) -> Self {
        Self::from_source(Source::Store(opened.0), opened.1)
    }

    /// Returns what a node's catalog service needs, unless the client has only the nodes.
    pub fn find_follower(&self) -> Option<&Arc<CatalogFollower>> {
        match &self.source {
            Source::Store(follower) => Some(follower),
            Source::Nodes(_) => None,
        }
    }

    /// Returns the store that holds the catalog, unless the client has only the nodes.
    pub fn find_store(&self) -> Option<&RemoteStore> {
        match &self.source {
            Source::Store(follower) => Some(&follower.store),
            Source::Nodes(nodes) => nodes.find_store(),
        }
    }

    /// Returns the store that holds the catalog.
    ///
    /// # Panics
    /// If the client has only the nodes.
    pub fn get_store(&self) -> &RemoteStore {
        self.find_store().expect("the client has a store")
    }

    /// Accesses the sweeps of the timelines that were deleted or expired while in scope.
    pub(crate) async fn access_sweeps<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut SweepQueue) -> T + Send + 'static,
    ) -> Option<T> {
        let queue = self.find_follower()?.sweeps.clone()?;
        Some(run_blocking(move || operation(&mut queue.lock())).await)
    }

    /// Like [`Self::refresh_catalog`], for a node that is about to register. It does not wait for
    /// another node to verify this node's last commit.
    pub async fn refresh_for_registration(&self) -> Result<Arc<Catalog>, StoreError> {
        let follower = self.find_follower().expect("a node has the store");
        follower.start_confirmation(true).await?;
        follower.publish_head().await?;
        Ok(self.get_catalog())
    }

    /// Updates a catalog from the store, and fails if a node has a version that the store lacks. Returns
    /// false if no node has answered, so that the catalog rests on the store alone.
    pub async fn compare_with_nodes(&self) -> Result<bool, StoreError> {
        let Some(follower) = self.find_follower() else {
            return Ok(true);
        };
        let is_confirmed = follower.confirm_head_with_nodes().await?;
        follower.publish_head().await?;
        Ok(is_confirmed)
    }
}
