//! Decides which silent peers this node proposes to exclude.
//!
//! A wrong exclusion is safe, but makes a working node reopen its sessions. So the node needs a
//! second witness and no contradiction, and must not be in the smaller part of a partition.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::protocol::PeerStatus;
use crate::timeouts::{EXCLUSION_STAGGER, EXCLUSION_TIMEOUT, PEER_SILENCE_TIMEOUT};
use crate::{Generation, Instant, NodeId, RackKey};

const MAX_STAGGER_COUNT: usize = 3;
/// The timeout doubles up to this many times for a node that keeps returning through the catalog
/// without reaching this one.
const MAX_DOUBLING_COUNT: u32 = 7;

/// A log node with which this one has requested a session.
#[derive(Clone, Copy, Debug)]
pub(super) struct Peer<'a> {
    pub(super) node: NodeId,
    pub(super) rack: &'a RackKey,
    pub(super) generation: Generation,
    pub(super) is_excludable: bool,
    pub(super) is_connected: bool,
    /// It counts from the first request for a session.
    pub(super) silence: Duration,
}

impl Peer<'_> {
    pub(super) fn is_responsive(&self) -> bool {
        self.is_connected && !self.is_silent()
    }

    pub(super) fn is_silent(&self) -> bool {
        self.silence >= PEER_SILENCE_TIMEOUT
    }
}

#[derive(Clone, Copy, Debug)]
struct GenerationRecord {
    generation: Generation,
    change_time: Instant,
    /// The peer's exclusion epoch when it was last responsive.
    responsive_epoch: u32,
}

#[derive(Debug, Default)]
pub(super) struct AbsenceDetector {
    statuses: BTreeMap<NodeId, (Instant, PeerStatus)>,
    records: BTreeMap<NodeId, GenerationRecord>,
}

impl AbsenceDetector {
    pub(super) fn record_status(&mut self, now: Instant, peer: NodeId, status: PeerStatus) {
        self.statuses.insert(peer, (now, status));
    }

    /// Returns the peers that `node` in `rack` should exclude now, each with its generation.
    pub(super) fn find_absent_peers(
        &mut self,
        now: Instant,
        (node, rack): (NodeId, &RackKey),
        peers: &[Peer<'_>],
    ) -> Vec<(NodeId, Generation)> {
        let mut absent = Vec::new();
        for peer in peers {
            if self.is_past_holdoff(now, peer) && self.is_absent(now, node, peer) {
                absent.push((peer.node, peer.generation));
            }
        }
        if !absent.is_empty() && !has_half_of_racks(rack, peers) {
            absent.clear();
        }
        absent
    }

    /// A new generation shows that the peer runs, even if it has not reached this node.
    fn is_past_holdoff(&mut self, now: Instant, peer: &Peer<'_>) -> bool {
        let epoch = peer.generation.get_exclusion_epoch();
        let record = self.records.entry(peer.node).or_insert(GenerationRecord {
            generation: peer.generation,
            change_time: now,
            responsive_epoch: epoch,
        });
        if record.generation != peer.generation {
            (record.generation, record.change_time) = (peer.generation, now);
        }
        if peer.is_responsive() {
            record.responsive_epoch = epoch;
        }
        let return_count = (epoch - record.responsive_epoch) / 2;
        now - record.change_time >= EXCLUSION_TIMEOUT * (1 << return_count.min(MAX_DOUBLING_COUNT))
    }

    fn is_absent(&self, now: Instant, node: NodeId, peer: &Peer<'_>) -> bool {
        if !peer.is_excludable || peer.generation.is_excluded() || peer.silence < EXCLUSION_TIMEOUT
        {
            return false;
        }
        let mut statuses = (self.statuses.iter())
            .filter(|(_, (time, _))| now - *time < PEER_SILENCE_TIMEOUT)
            .map(|(&sender, (_, status))| (sender, status));
        let witnesses: Vec<_> = (statuses.clone())
            .filter(|(_, status)| status.silent_nodes.contains(&peer.node))
            .collect();
        let rank = witnesses.iter().filter(|witness| witness.0 < node).count();
        !witnesses.is_empty()
            && !statuses.any(|(_, status)| status.responsive_nodes.contains(&peer.node))
            && peer.silence
                >= EXCLUSION_TIMEOUT + EXCLUSION_STAGGER * rank.min(MAX_STAGGER_COUNT) as u32
    }
}

/// Returns whether the node reaches at least half of the racks that have a peer which still counts.
fn has_half_of_racks(own_rack: &RackKey, peers: &[Peer<'_>]) -> bool {
    let count_racks = |is_included: fn(&&Peer<'_>) -> bool| {
        let racks = peers.iter().filter(is_included).map(|peer| peer.rack);
        racks.chain([own_rack]).collect::<BTreeSet<_>>().len()
    };
    2 * count_racks(|peer| peer.is_responsive())
        >= count_racks(|peer| peer.is_responsive() || !peer.generation.is_excluded())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the seconds at which node 0 proposes to exclude node 1, which returns through the
    /// catalog each time. Node 0 hears `responsive_count` of nodes 2 to 5, which all send `status`.
    fn list_proposal_seconds(responsive_count: u32, status: &PeerStatus) -> Vec<u64> {
        let (mut detector, mut generation) = (AbsenceDetector::default(), Generation(1));
        let racks = ["a", "b", "c", "d", "e", "f"].map(RackKey::new);
        let is_proposed = |&second: &u64| {
            let silence = Duration::from_secs(second);
            let now = Instant::ZERO + silence;
            let build_peer = |id: u32| {
                let is_responsive = (2..2 + responsive_count).contains(&id);
                if is_responsive {
                    detector.record_status(now, NodeId(id), status.clone());
                }
                Peer {
                    node: NodeId(id),
                    rack: &racks[id as usize],
                    generation: if id == 1 { generation } else { Generation(1) },
                    is_excludable: true,
                    is_connected: is_responsive,
                    silence: if is_responsive {
                        Duration::ZERO
                    } else {
                        silence
                    },
                }
            };
            let peers: Vec<_> = (1..6).map(build_peer).collect();
            let absent = detector.find_absent_peers(now, (NodeId(0), &racks[0]), &peers);
            let is_proposed = absent.contains(&(NodeId(1), generation));
            if is_proposed {
                generation = generation.to_excluded().to_admitted();
            }
            is_proposed
        };
        (0..40).filter(is_proposed).collect()
    }

    #[test]
    fn exclusion_needs_a_witness_and_half_of_the_racks_and_backs_off() {
        let mut status = PeerStatus::default();
        assert_eq!(list_proposal_seconds(4, &status), [0; 0]);
        status.silent_nodes.push(NodeId(1));
        assert_eq!(list_proposal_seconds(2, &status), [4, 13, 30]);
        assert_eq!(list_proposal_seconds(1, &status), [0; 0]);
        status.responsive_nodes.push(NodeId(1));
        assert_eq!(list_proposal_seconds(4, &status), [0; 0]);
    }
}
