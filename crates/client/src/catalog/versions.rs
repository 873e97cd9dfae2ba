//! Asks the nodes for their catalog version, on behalf of a client whose store or node may be outdated.

use std::time::Duration;

use futures::{StreamExt, stream};
use rand::seq::SliceRandom;
use tonic::Status;
use tonic::transport::Channel;
use walbroker_catalog::{Catalog, CatalogPosition};
use walbroker_core::CatalogVersion;
use walbroker_core::progress::NodeRole;
use walbroker_proto::Transport;
use walbroker_proto::v1::WatchCatalogRequest;
use walbroker_proto::v1::catalog_client::CatalogClient as GrpcClient;

use super::calls::{NodeCaller, Target, decode_node_batch};

pub(super) async fn request_position(
    channel: Channel,
    catalog: &Catalog,
) -> Result<CatalogPosition, Status> {
    let request = WatchCatalogRequest {
        sequence: 1,
        use_stored_format: true,
        ..WatchCatalogRequest::default()
    };
    let response = GrpcClient::new(channel)
        .watch_catalog(stream::iter([request]))
        .await?;
    let (mut updates, cluster) = (response.into_inner(), catalog.get_cluster_id());
    let update = (updates.message().await?)
        .filter(|update| update.cluster == cluster.to_string())
        .ok_or_else(|| Status::unavailable("the node has no catalog of this cluster"))?;
    Ok(CatalogPosition {
        cluster,
        version: CatalogVersion(update.version),
        batch_id: decode_node_batch(update.batch).await?.id,
    })
}

/// Asks up to `target_count` log nodes for a version above that of `catalog`, which is from the node at
/// `source_address`. Other racks come first, because a rack is often cut off as a whole.
pub(super) async fn find_later_version(
    transport: &Transport,
    catalog: &Catalog,
    source_address: &str,
    target_count: usize,
) -> Option<(Target, CatalogVersion)> {
    let source = (catalog.iter_nodes()).find(|spec| spec.address == source_address);
    let nodes = catalog.iter_active_nodes(NodeRole::LogNode);
    let mut nodes = Vec::from_iter(nodes.filter(|spec| spec.address != source_address));
    nodes.shuffle(&mut rand::rng());
    nodes.sort_by_key(|spec| source.is_some_and(|source| source.rack == spec.rack));
    let mut targets = Vec::from_iter(nodes.into_iter().take(target_count).map(Target::from));
    let start_call = |channel| async move {
        Some(request_position(channel, catalog).await?.version)
            .filter(|&version| version > catalog.get_version())
            .ok_or_else(|| Status::unavailable("the node has no later catalog version"))
    };
    // A shared caller would remember a node with the same version as failed.
    let caller = NodeCaller::new(transport.clone());
    let result = caller.call_first_node(&targets, Duration::ZERO, start_call);
    let (index, version) = result.await.ok()?;
    Some((targets.swap_remove(index), version))
}

/// Returns the first of `targets` that can read the object store, or has a version above that of `catalog`.
pub(super) async fn find_node_with_store(
    transport: &Transport,
    catalog: &Catalog,
    mut targets: Vec<Target>,
) -> Option<Target> {
    let start_call = |channel| async move {
        let request = WatchCatalogRequest {
            sequence: 1,
            needs_latest: true,
            use_stored_format: true,
            ..WatchCatalogRequest::default()
        };
        let requests = stream::iter([request]).chain(stream::pending());
        let mut updates = GrpcClient::new(channel).watch_catalog(requests).await?;
        while let Some(update) = updates.get_mut().message().await?
            && update.failed_sequence == 0
        {
            if update.answered_sequence > 0 || update.version > catalog.get_version().0 {
                return Ok(());
            }
        }
        Err(Status::unavailable("the node cannot read the object store"))
    };
    let caller = NodeCaller::new(transport.clone());
    let result = caller.call_first_node(&targets, Duration::ZERO, start_call);
    let (index, ()) = result.await.ok()?;
    Some(targets.swap_remove(index))
}
