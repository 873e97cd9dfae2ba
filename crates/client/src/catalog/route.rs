//! How a client without node addresses finds the nodes.

use futures::future::BoxFuture;
use tonic::Status;
use walbroker_catalog::CatalogPosition;
use walbroker_core::ClusterId;
use walbroker_remote_store::StoreError;

use super::calls::Target;

/// A store whose catalog lists the nodes. The feature `store` implements it.
pub(super) trait Route: Send + Sync {
    fn get_cluster_id(&self) -> ClusterId;

    fn get_log_nodes(&self) -> Vec<Target>;

    #[cfg(feature = "store")]
    fn get_store(&self) -> &walbroker_remote_store::RemoteStore;

    /// Reloads the addresses while the client reaches no node, because all may have changed.
    fn reload_addresses<'a>(
        &'a self,
        is_connected: &'a (dyn Fn() -> bool + Sync),
    ) -> BoxFuture<'a, ()>;

    /// Returns the store name that a node must have to accept a change. Any node accepts an empty one.
    fn get_required_name(&self) -> &str;

    /// Returns whether `status` says that a node spells its store differently.
    fn needs_probe(&self, status: &Status) -> bool;

    /// Fails unless the store has `position`, which the nodes have reached by committing an empty
    /// proposal. An exact copy equals its original only until the next batch.
    fn confirm_probe(&self, position: CatalogPosition) -> BoxFuture<'_, Result<(), StoreError>>;
}
