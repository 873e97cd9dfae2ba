//! Waits until the page servers that remain after a removal have caught up with those that leave.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use walbroker_catalog::{Catalog, Change, NodeSpec, NodeState};
use walbroker_core::progress::NodeRole;
use walbroker_core::{NodeId, ShardId};
use walbroker_proto::v1::pages_client::PagesClient;
use walbroker_proto::v1::{ProbeServerRequest, ProbeServerResponse};
use walbroker_proto::{Identity, Transport};
use walbroker_remote_store::{CatalogClient, StoreError};

use crate::fleet::FleetError;

/// After this silence, its peers replace a server too.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// Returns once each shard that one of `nodes` serves has been seen as current on a remaining server.
/// A server that does not answer is not waited for.
pub(crate) async fn wait_for_page_handover(
    transport: &Transport,
    client: &CatalogClient,
    nodes: &[NodeId],
    stall_timeout: Duration,
) -> Result<(), FleetError> {
    let find_shards = async || find_lagging_shards(transport, &client.get_catalog(), nodes).await;
    let (mut shards, mut advance_time) = (find_shards().await?, Instant::now());
    while !shards.is_empty() {
        if advance_time.elapsed() >= stall_timeout {
            return Err(FleetError::Stalled {
                timeout: stall_timeout,
                cause: format!(
                    "no remaining page server has caught up with {} shards. To go on regardless, stop the leaving servers",
                    shards.len()
                ),
            });
        }
        sleep(PROBE_INTERVAL).await;
        let remaining = &shards & &find_shards().await?;
        if remaining.len() < shards.len() {
            (shards, advance_time) = (remaining, Instant::now());
        }
    }
    Ok(())
}

/// Returns the shards in which one of `nodes` is ahead of every server that readers ask after the removal.
async fn find_lagging_shards(
    transport: &Transport,
    catalog: &Catalog,
    nodes: &[NodeId],
) -> Result<BTreeSet<ShardId>, StoreError> {
    let leaving = probe_servers(transport, catalog, nodes).await;
    if leaving.is_empty() {
        return Ok(BTreeSet::new());
    }
    let (mut next, state) = (catalog.clone(), NodeState::Removed);
    next.apply_changes(
        nodes
            .iter()
            .map(|&node| Change::SetNodeState { node, state }),
    )?;
    let get_lag =
        |reply: &ProbeServerResponse, shard: ShardId| reply.shard_lags.get(&shard.0).copied();
    let get_leaving_lag = |shard| {
        leaving
            .values()
            .filter_map(|reply| get_lag(reply, shard))
            .min()
    };
    let mut shards = next.compute_shard_servers();
    shards.retain(|&shard, _| {
        next.get_shard_timeline_count(shard) > 0 && get_leaving_lag(shard).is_some()
    });
    let servers = Vec::from_iter(shards.values().flat_map(|servers| servers.iter_nodes()));
    let remaining = probe_servers(transport, catalog, &servers).await;
    shards.retain(|&shard, servers| {
        let mut lags =
            (servers.iter_nodes()).filter_map(|node| get_lag(remaining.get(&node)?, shard));
        lags.all(|lag| Some(lag) > get_leaving_lag(shard))
    });
    Ok(shards.into_keys().collect())
}

/// Returns the answers of the page servers among `nodes`.
async fn probe_servers(
    transport: &Transport,
    catalog: &Catalog,
    nodes: &[NodeId],
) -> BTreeMap<NodeId, ProbeServerResponse> {
    let is_probed = |spec: &&NodeSpec| {
        spec.role == NodeRole::PageServer
            && spec.state != NodeState::Removed
            && nodes.contains(&spec.id)
    };
    let probes = catalog
        .iter_nodes()
        .filter(is_probed)
        .map(|spec| async move {
            let channel =
                transport.create_lazy_channel(&spec.address, Identity::PageServer(spec.id));
            let request = ProbeServerRequest {
                catalog_version: catalog.get_version().0,
                ..ProbeServerRequest::default()
            };
            let mut client = PagesClient::new(channel.ok()?);
            let reply = timeout(PROBE_TIMEOUT, client.probe_server(request)).await;
            Some((spec.id, reply.ok()?.ok()?.into_inner()))
        });
    join_all(probes).await.into_iter().flatten().collect()
}
