//! When a node that returns from an exclusion may vote and acknowledge again.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Generation, Membership, NodeId};

/// What a returning node knows about who has stored the generation that ends its exclusion.
///
/// Until then a peer may be verified without this node's answer, on the strength of a
/// [`super::PeerStateTransfer`]. The catalog suffices: a peer that starts later reads the new generation
/// there, and this node has read the generation of every peer that started earlier. Without the
/// catalog, every peer must have stored it, because any one of them may lose its disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Readmission {
    /// This node's exclusion epoch in the newest catalog whose generations it has stored.
    pub catalog_epoch: u32,
    pub confirmations: Confirmations,
}

/// The last confirmation of each peer. It names both disks' generations, so an outdated one matches nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Confirmations(BTreeMap<NodeId, Confirmation>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Confirmation {
    peer_disk: Generation,
    stored: Generation,
}

impl Readmission {
    /// Records that the disk of `peer` at `peer_generation` holds `stored` as this node's generation.
    pub fn record_confirmation(
        &mut self,
        peer: NodeId,
        peer_generation: Generation,
        stored: Generation,
    ) {
        let peer_disk = peer_generation.get_disk_generation();
        (self.confirmations.0).insert(peer, Confirmation { peer_disk, stored });
    }

    /// Returns whether the disk of `peer` at `peer_generation` has confirmed that it holds `stored`.
    pub fn has_confirmed(
        &self,
        peer: NodeId,
        peer_generation: Generation,
        stored: Generation,
    ) -> bool {
        let peer_disk = peer_generation.get_disk_generation();
        self.confirmations.0.get(&peer) == Some(&Confirmation { peer_disk, stored })
    }

    /// Returns whether the catalog admits this node's `generation`, and thus all its replicas.
    pub fn is_admitted_by_catalog(&self, generation: Generation) -> bool {
        !generation.is_excluded() && generation.get_exclusion_epoch() <= self.catalog_epoch
    }

    /// Returns whether the replica of `node` in `membership` may vote, acknowledge and grant.
    pub fn is_admitted(
        &self,
        node: NodeId,
        membership: &Membership,
        get_generation: impl Fn(NodeId) -> Generation,
    ) -> bool {
        let stored = get_generation(node);
        let has_confirmed = |peer| self.has_confirmed(peer, get_generation(peer), stored);
        self.is_admitted_by_catalog(stored)
            || (!stored.is_excluded() && membership.iter_peers(node).all(has_confirmed))
    }
}
