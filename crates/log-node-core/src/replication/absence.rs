//! Decides when a node proposes to exclude a peer, and when it ends its own exclusion.
//!
//! Either is safe at any time. A wrong exclusion makes a working node reopen its sessions, and a
//! premature return voids the state transfers that let its peers reboot.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use walbroker_core::peer_table::{PeerState, PeerTable};
use walbroker_core::timeouts::{EXCLUSION_STAGGER, EXCLUSION_TIMEOUT};
use walbroker_core::{Backoff, Generation, Instant, NodeId, RackKey};

use crate::health::PeerProcess;

const MAX_STAGGER_COUNT: usize = 3;
const MINORITY_RETURN_BACKOFF: Backoff = Backoff::new(EXCLUSION_TIMEOUT, Duration::from_secs(512));
/// How long a node that can form quorums waits for its other peers, which reconnect within 3 s.
const PARTIAL_RETURN_DELAY: Duration = EXCLUSION_TIMEOUT;

/// A log node with which this process shares or has shared a timeline.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Peer<'a> {
    pub(crate) node: NodeId,
    pub(crate) rack: &'a RackKey,
    pub(crate) generation: Generation,
    /// Whether `generation` is an exclusion that the catalog has too.
    pub(crate) is_excluded_in_catalog: bool,
    pub(crate) state: PeerState,
    pub(crate) shares_timeline: bool,
}

/// What `node` in `rack` knows about its peers at `now`.
pub(crate) struct PeerView<'a> {
    pub(crate) now: Instant,
    pub(crate) node: NodeId,
    pub(crate) rack: &'a RackKey,
    pub(crate) peers: &'a [Peer<'a>],
    pub(crate) table: &'a PeerTable<PeerProcess>,
}

impl PeerView<'_> {
    /// Each reporter waits for those with a lower id, so that usually one commits.
    fn is_absent(&self, peer: &Peer<'_>) -> bool {
        let reporters = self.table.confirm_failure(self.now, peer.node);
        let rank = reporters.iter().filter(|&&node| node < self.node).count();
        !reporters.is_empty()
            && self.table.get_silence(self.now, peer.node)
                >= EXCLUSION_TIMEOUT + EXCLUSION_STAGGER * rank.min(MAX_STAGGER_COUNT) as u32
    }

    /// Returns whether the node reaches at least half of the racks that have a peer which still counts.
    /// A silent peer that shares no timeline counts only with `includes_former_peers`.
    fn has_half_of_racks(&self, includes_former_peers: bool) -> bool {
        let count_racks = |is_included: &dyn Fn(&&Peer<'_>) -> bool| {
            let racks = self.peers.iter().filter(is_included).map(|peer| peer.rack);
            racks.chain([self.rack]).collect::<BTreeSet<_>>().len()
        };
        let is_expected = |peer: &Peer<'_>| {
            (peer.shares_timeline || includes_former_peers) && !peer.generation.is_excluded()
        };
        2 * count_racks(&|peer| peer.state == PeerState::Alive)
            >= count_racks(&|peer| peer.state == PeerState::Alive || is_expected(peer))
    }

    fn iter_current_peers(&self) -> impl Iterator<Item = &Peer<'_>> {
        self.peers.iter().filter(|peer| peer.shares_timeline)
    }

    /// Returns whether `peer` has sessions with the node in both directions.
    fn is_connected(&self, peer: &Peer<'_>) -> bool {
        self.table.is_reported_alive(self.now, peer.node, self.node)
    }

    /// Returns whether every peer is connected. One suffices if another is excluded or alive for no
    /// node, because a quorum then needs this one. It also suffices [`PARTIAL_RETURN_DELAY`] after
    /// `connection_time`, because a writer may not reach the other peers either.
    fn is_serving(&self, connection_time: Option<Instant>) -> bool {
        let has_failed = |peer: &Peer<'_>| {
            peer.generation.is_excluded() || self.table.is_suspicion_confirmed(self.now, peer.node)
        };
        self.iter_current_peers()
            .all(|peer| self.is_connected(peer))
            || connection_time.is_some_and(|time| {
                self.now - time >= PARTIAL_RETURN_DELAY || self.iter_current_peers().any(has_failed)
            })
    }
}

#[derive(Debug, Default)]
pub(crate) struct ExclusionPolicy {
    /// Each peer's exclusion epoch, and when this node first saw it.
    epochs: BTreeMap<NodeId, (u32, Instant)>,
    /// This node's consecutive returns in the smaller part of a partition.
    minority_return_count: u32,
    next_minority_return_time: Instant,
    /// Since when the excluded node has had a connected peer without interruption.
    connection_time: Option<Instant>,
}

impl ExclusionPolicy {
    /// Returns the peers to exclude in the catalog now, each with its generation.
    pub(super) fn find_absent_peers(&mut self, view: &PeerView<'_>) -> Vec<(NodeId, Generation)> {
        let mut absent = Vec::new();
        for peer in view.peers {
            if !self.has_recently_returned(view.now, peer)
                && !peer.is_excluded_in_catalog
                && view.is_absent(peer)
                && view.has_half_of_racks(!peer.shares_timeline)
            {
                absent.push((peer.node, peer.generation));
            }
        }
        absent
    }

    /// Returns whether the excluded node returns now. In the smaller part of a partition it would be
    /// excluded again, so it waits twice as long each time.
    pub(super) fn try_return(&mut self, view: &PeerView<'_>) -> bool {
        let is_connected = view
            .iter_current_peers()
            .any(|peer| view.is_connected(peer));
        self.connection_time = is_connected.then(|| self.connection_time.unwrap_or(view.now));
        if !view.is_serving(self.connection_time) {
            return false;
        }
        // Only its former peers show whether a node without timelines is isolated.
        if view.has_half_of_racks(view.iter_current_peers().next().is_none()) {
            self.minority_return_count = 0;
        } else if view.now < self.next_minority_return_time {
            return false;
        } else {
            self.minority_return_count += 1;
        }
        self.next_minority_return_time =
            view.now + MINORITY_RETURN_BACKOFF.get_delay(self.minority_return_count);
        self.connection_time = None;
        true
    }

    /// A return shows that the peer served, although it may not have reached this node yet. A new
    /// disk generation shows only that a process started.
    fn has_recently_returned(&mut self, now: Instant, peer: &Peer<'_>) -> bool {
        let epoch = peer.generation.get_exclusion_epoch();
        let known = self.epochs.entry(peer.node).or_insert((epoch, now));
        if known.0 != epoch {
            *known = (epoch, now);
        }
        now - known.1 < EXCLUSION_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use walbroker_core::timeouts::LOG_NODE_PEER_TIMEOUTS;

    use super::*;

    const NODE: NodeId = NodeId(0);
    const SILENT_PEER: NodeId = NodeId(1);

    /// Returns the seconds at which `decide` is true for [`NODE`]. It may change the generation of
    /// [`SILENT_PEER`]. The first `reporter_count` of nodes 2 to 5 report `alive` and `dead`.
    fn list_seconds(
        reporter_count: u32,
        [alive, dead]: [&[NodeId]; 2],
        mut decide: impl FnMut(&mut ExclusionPolicy, &PeerView<'_>, &mut Generation) -> bool,
    ) -> Vec<u64> {
        let (mut policy, mut generations) = (ExclusionPolicy::default(), [Generation(1); 6]);
        let mut table = PeerTable::new(Instant::ZERO, LOG_NODE_PEER_TIMEOUTS);
        let racks = ["a", "b", "c", "d", "e", "f"].map(RackKey::new);
        let is_decided = |&tick: &u64| {
            let now = Instant::ZERO + Duration::from_millis(500 * tick);
            table.handle_tick(now);
            for reporter in (2..2 + reporter_count).map(NodeId) {
                table.set_connected(reporter, true);
                table.record_response(now, reporter);
                table.record_report(now, reporter, alive.to_vec(), vec![], dead.to_vec());
            }
            let peers = [1, 2, 3, 4, 5].map(|id| Peer {
                node: NodeId(id),
                rack: &racks[id as usize],
                generation: generations[id as usize],
                is_excluded_in_catalog: generations[id as usize].is_excluded(),
                state: table.get_state(now, NodeId(id)),
                shares_timeline: true,
            });
            let view = PeerView {
                now,
                node: NODE,
                rack: &racks[0],
                peers: &peers,
                table: &table,
            };
            tick % 2 == 0 && decide(&mut policy, &view, &mut generations[1])
        };
        (0..80).filter(is_decided).map(|tick| tick / 2).collect()
    }

    #[test]
    fn exclusion_needs_a_reporter_and_half_of_the_racks_and_ignores_failed_starts() {
        let list_proposals = |reporter_count, report| {
            list_seconds(reporter_count, report, |policy, view, generation| {
                let is_proposed = !policy.find_absent_peers(view).is_empty();
                *generation = if is_proposed {
                    generation.to_excluded().to_admitted()
                } else {
                    generation.next()
                };
                is_proposed
            })
        };
        let expected_seconds = [4, 9, 14, 19, 24, 29, 34, 39];
        assert_eq!(list_proposals(2, [&[], &[SILENT_PEER]]), expected_seconds);
        assert_eq!(list_proposals(1, [&[], &[SILENT_PEER]]), [0; 0]);
        assert_eq!(list_proposals(4, [&[], &[]]), [0; 0]);
        assert_eq!(list_proposals(4, [&[SILENT_PEER]; 2]), [0; 0]);
    }

    #[test]
    fn return_waits_4_seconds_for_a_live_peer_and_backs_off_in_a_minority() {
        let list_returns = |reporter_count, report| {
            list_seconds(reporter_count, report, |policy, view, _| {
                policy.try_return(view)
            })
        };
        assert_eq!(list_returns(2, [&[NODE], &[SILENT_PEER]]).len(), 40);
        assert_eq!(list_returns(1, [&[NODE], &[SILENT_PEER]]), [0, 8, 24]);
        assert_eq!(list_returns(4, [&[], &[SILENT_PEER]]), [0; 0]);
        let expected_seconds = [4, 9, 14, 19, 24, 29, 34, 39];
        assert_eq!(
            list_returns(4, [&[NODE, SILENT_PEER], &[]]),
            expected_seconds
        );
    }
}
