//! Chooses the page servers that one server probes. Their number does not grow with the fleet.

use std::collections::{BTreeMap, BTreeSet};

use walbroker_catalog::{Catalog, NodeState, ShardServers};
use walbroker_core::progress::NodeRole;
use walbroker_core::{CatalogVersion, NodeId, ShardId};

use super::balance::Balance;

/// The servers probed on each side in id order, so that several can vouch for each server.
const RING_RADIUS: usize = 3;

/// Replaces [`RING_RADIUS`] for a server that needs third servers, because its nearest peers restart with it.
const WIDE_RING_RADIUS: usize = 16;

/// What one catalog version means for one server.
#[derive(Clone, Debug, Default)]
pub(super) struct Neighbours {
    version: CatalogVersion,
    silent_peers: BTreeSet<NodeId>,
    radius: usize,
    /// The ring neighbours, the servers that share a shard with this one, and the donors.
    pub(super) peers: BTreeSet<NodeId>,
    pub(super) shards: BTreeMap<ShardId, ShardServers>,
    pub(super) owned_shards: BTreeSet<ShardId>,
}

impl Neighbours {
    /// The neighbours of `silent_peers` are probed too, so that a long run of failed servers is
    /// covered within a few rounds, and no shard is given to one of them.
    pub(super) fn update_from_catalog(
        &mut self,
        catalog: &Catalog,
        node: NodeId,
        silent_peers: BTreeSet<NodeId>,
        needs_third_servers: bool,
    ) {
        let radius = match needs_third_servers {
            true => WIDE_RING_RADIUS,
            false => RING_RADIUS,
        };
        if (self.version, self.radius) == (catalog.get_version(), radius)
            && self.silent_peers == silent_peers
        {
            return;
        }
        let ring: Vec<_> = (catalog.iter_nodes())
            .filter(|spec| spec.role == NodeRole::PageServer && spec.state != NodeState::Removed)
            .map(|spec| spec.id)
            .collect();
        let owners = catalog.iter_shards().map(|shard| shard.owner);
        let centres: BTreeSet<_> = owners
            .filter(|owner| silent_peers.contains(owner))
            .chain([node])
            .collect();
        let mut peers = BTreeSet::new();
        for centre in &centres {
            let start = ring.partition_point(|other| other < centre)
                + radius * ring.len().saturating_sub(1);
            peers.extend(ring.iter().cycle().skip(start).take(2 * radius + 1));
        }
        let shards = catalog.compute_shard_servers();
        for servers in shards.values() {
            if servers.contains(node) || centres.contains(&servers.owner) {
                peers.extend(servers.iter_nodes());
            }
        }
        for shard in Balance::new(catalog, &shards, |_| true).take_fair_share(node) {
            peers.insert(shards[&shard].owner);
            peers.extend(shards[&shard].successor);
        }
        peers.remove(&node);
        *self = Self {
            version: catalog.get_version(),
            silent_peers,
            radius,
            peers,
            shards,
            owned_shards: catalog.iter_owned_shards(node).collect(),
        };
    }
}
