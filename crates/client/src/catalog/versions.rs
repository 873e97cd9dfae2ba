//! Asks the nodes for their catalog version, on behalf of a client that has the store.

use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream;
use rand::seq::SliceRandom;
use tonic::Status;
use walbroker_core::CatalogVersion;
use walbroker_core::catalog::{Catalog, NodeState};
use walbroker_proto::v1::WatchCatalogRequest;
use walbroker_proto::v1::catalog_client::CatalogClient as GrpcClient;
use walbroker_proto::{Identity, Transport};
use walbroker_remote_store::{CatalogClient, CatalogVersionSource};

use super::calls::{NodeCaller, Target};

/// Bounds the delay of an answer while all nodes are down.
const MAX_TARGET_COUNT: usize = 5;

/// Makes the listings and negative lookups of `catalog` wait for the version of a node.
pub(crate) fn connect_version_source(catalog: &CatalogClient, transport: &Transport) {
    if let Some(follower) = catalog.find_follower() {
        follower.set_version_source(Box::new(NodeCaller::new(transport.clone())));
    }
}

impl CatalogVersionSource for NodeCaller {
    fn find_version<'a>(&'a self, catalog: &'a Catalog) -> BoxFuture<'a, Option<CatalogVersion>> {
        let nodes = (catalog.iter_nodes()).filter(|spec| spec.state != NodeState::Removed);
        let mut targets = Vec::from_iter(nodes.map(Target::from));
        targets.shuffle(&mut rand::rng());
        // A firewall may admit a writer only to the log nodes.
        targets.sort_by_key(|target| matches!(target.identity, Some(Identity::PageServer(_))));
        targets.truncate(MAX_TARGET_COUNT);
        let start_call = move |channel| async move {
            let request = WatchCatalogRequest {
                sequence: 1,
                use_stored_format: true,
                ..WatchCatalogRequest::default()
            };
            let response = GrpcClient::new(channel)
                .watch_catalog(stream::iter([request]))
                .await?;
            let update = response.into_inner().message().await?;
            update
                .filter(|update| update.cluster == catalog.get_cluster_id().to_string())
                .map(|update| CatalogVersion(update.version))
                .ok_or_else(|| Status::unavailable("the node has no catalog of this cluster"))
        };
        Box::pin(async move {
            let result = self
                .call_first_node(&targets, Duration::ZERO, start_call)
                .await;
            result.ok().map(|(_, version)| version)
        })
    }
}
