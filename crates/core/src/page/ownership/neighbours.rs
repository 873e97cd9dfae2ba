//! Chooses the page servers that one server probes. Their number does not grow with the fleet.

use std::collections::BTreeSet;

use super::balance::Balance;
use crate::catalog::{Catalog, NodeState};
use crate::progress::NodeRole;
use crate::{CatalogVersion, NodeId, ShardId};

/// The servers probed on each side in id order, so that several can vouch for each server.
const RING_RADIUS: usize = 3;

/// What one catalog version means for one server.
#[derive(Clone, Debug, Default)]
pub(super) struct Neighbours {
    version: CatalogVersion,
    silent_peers: BTreeSet<NodeId>,
    /// The ring neighbours, the servers that share a shard with this one, and the donors.
    pub(super) peers: BTreeSet<NodeId>,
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
    ) {
        if self.version == catalog.get_version() && self.silent_peers == silent_peers {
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
                + RING_RADIUS * ring.len().saturating_sub(1);
            peers.extend(ring.iter().cycle().skip(start).take(2 * RING_RADIUS + 1));
        }
        let shards = catalog.compute_shard_servers();
        for servers in shards.values() {
            if servers.contains(node) || centres.contains(&servers.owner) {
                peers.extend(servers.iter_nodes());
            }
        }
        for shard in Balance::new(catalog, &shards, |_| true).take_fair_share(node) {
            peers.insert(shards[&shard].successor.unwrap_or(shards[&shard].owner));
        }
        peers.remove(&node);
        *self = Self {
            version: catalog.get_version(),
            silent_peers,
            peers,
            owned_shards: catalog.iter_owned_shards(node).collect(),
        };
    }
}
