//! Decides which page server owns which shard.
//!
//! A wrong move costs time but no data, because the manifest chain fences the previous owner.
//! Liveness is judged by direct probes, so the broker has no influence.

mod balance;
mod damping;
mod neighbours;
mod store_probes;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use self::balance::{Balance, Move};
use self::damping::Damping;
use self::neighbours::Neighbours;
pub use self::store_probes::StoreProbe;
use self::store_probes::StoreProbes;
use crate::catalog::{Catalog, Change, NodeState};
use crate::progress::NodeRole;
use crate::{NodeId, ShardId};

/// The interval between probe rounds, and the timeout of a probe.
pub const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// The consecutive silent rounds after which a peer is down. A restart takes fewer. Counting
/// rounds instead of time keeps the server's own pause from counting against its peers.
const FAILURE_ROUND_COUNT: u32 = 5;

// One round passes before the first failed probe, and 4 s remain to claim and replay a shard.
const _: () = assert!((FAILURE_ROUND_COUNT as u64 + 1) * PROBE_INTERVAL.as_secs() + 4 <= 10);

/// Replaces [`FAILURE_ROUND_COUNT`] after a silent peer has taken this server's shards, and counts
/// from the last change of that peer's probe object. Servers that are cut off only from each other
/// would otherwise take all shards in turn.
const CONTESTED_ROUND_COUNT: u32 = 60;

/// The rounds between the store probes of a connected server that has a silent peer.
const STORE_PROBE_ROUND_COUNT: u32 = 10;

/// The rounds after which a server that reaches no log node gives its shards to peers that do.
/// Servers notice the start or end of an outage of all log nodes within two rounds of each other.
const ISOLATION_ROUND_COUNT: u32 = 4;

/// A server takes shards from live peers only after this many connected rounds in a row.
const STABLE_ROUND_COUNT: u32 = 2;

/// The rounds after a peer becomes unavailable in which no shard moves only to even the load. Its
/// followers already replay its shards, and after a restart it takes them back.
const REBALANCE_DELAY_ROUND_COUNT: u32 = 30;

/// A peer's answer to a probe.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ProbeReply {
    pub accepts_shards: bool,
    /// See [`PeerMonitor::has_store_failure`].
    pub has_store_failure: bool,
    /// The page servers that answered the peer's last round.
    pub reachable_peers: Vec<NodeId>,
}

/// The result of probing [`PeerMonitor::list_peers`] once.
#[derive(Clone, Debug, Default)]
pub struct ProbeRound {
    pub replies: BTreeMap<NodeId, ProbeReply>,
    /// The active log nodes that answered, if [`PeerMonitor::needs_log_node_probes`].
    pub reachable_log_node_count: usize,
    /// False while this server shuts down or cannot commit checkpoints.
    pub accepts_shards: bool,
    /// Whether this server has timelines and hears from none of their log nodes.
    pub lacks_sources: bool,
    /// Whether a claim, checkpoint or compaction has had a store error since the previous round.
    pub has_store_error: bool,
    /// The store probe that has ended since the previous round.
    pub store_probe: Option<StoreProbe>,
}

/// One page server's view of its peers, and the shard moves that follow from it.
#[derive(Clone, Debug, Default)]
pub struct PeerMonitor {
    node: NodeId,
    round: ProbeRound,
    has_peer_majority: bool,
    connected_round_count: u32,
    /// Set while no log node answers: the rounds in a row in which most peers accepted shards.
    isolated_round_count: Option<u32>,
    /// For each peer that missed the last round, the connected rounds that it missed in a row.
    silent_round_counts: BTreeMap<NodeId, u32>,
    contested_peers: BTreeSet<NodeId>,
    damping: Damping,
    store_probes: StoreProbes,
    owned_shards: BTreeSet<ShardId>,
    neighbours: Neighbours,
    unavailable_peers: BTreeSet<NodeId>,
    rebalance_delay_round_count: u32,
}

impl PeerMonitor {
    /// Creates the monitor of page server `node`.
    pub fn new(node: NodeId) -> Self {
        Self {
            node,
            has_peer_majority: true,
            ..Self::default()
        }
    }

    /// Returns the page servers to probe in a round with `catalog`.
    pub fn list_peers(&mut self, catalog: &Catalog) -> BTreeSet<NodeId> {
        let silent_peers = self.silent_round_counts.keys().copied().collect();
        self.neighbours
            .update_from_catalog(catalog, self.node, silent_peers);
        self.neighbours.peers.clone()
    }

    /// Returns whether the next round must probe the log nodes too. A server that reaches no
    /// majority of its peers needs them to distinguish its own isolation from its peers' failure.
    pub fn needs_log_node_probes(&self) -> bool {
        !self.has_peer_majority || self.round.lacks_sources || self.is_isolated()
    }

    /// Returns whether no log node answered the last probes, so that this server accepts no shards.
    pub fn is_isolated(&self) -> bool {
        self.isolated_round_count.is_some()
    }

    /// Returns whether this server's store probes keep failing, so that it accepts no shards.
    pub fn has_store_failure(&self) -> bool {
        self.store_probes.has_own_failure()
    }

    /// If a store probe is due after the last round, returns the peers whose objects it reads.
    pub fn plan_store_probe(&self) -> Option<Vec<NodeId>> {
        let is_periodic_probe_due = !self.silent_round_counts.is_empty()
            && self.connected_round_count % STORE_PROBE_ROUND_COUNT == STORE_PROBE_ROUND_COUNT - 1;
        (is_periodic_probe_due
            || self.round.has_store_error
            || self.store_probes.is_failure_suspected())
        .then(|| self.contested_peers.iter().copied().collect())
    }

    /// Records a round that probed the peers in `catalog`.
    pub fn handle_round(&mut self, catalog: &Catalog, round: ProbeRound) {
        let mut silent_peers = self.list_peers(catalog);
        silent_peers.retain(|peer| !round.replies.contains_key(peer));
        let log_node_count = catalog.iter_active_nodes(NodeRole::LogNode).count();
        self.update_isolation(&round, log_node_count);
        self.has_peer_majority = round.replies.len() + 1 > silent_peers.len();
        let is_connected =
            self.has_peer_majority || 2 * round.reachable_log_node_count > log_node_count;
        let count_round = |count: u32| {
            if is_connected {
                count.saturating_add(1)
            } else {
                0
            }
        };
        self.connected_round_count = count_round(self.connected_round_count);
        self.silent_round_counts = silent_peers
            .iter()
            .map(|&peer| {
                (
                    peer,
                    count_round(self.silent_round_counts.get(&peer).copied().unwrap_or(0)),
                )
            })
            .collect();

        self.contested_peers
            .retain(|peer| silent_peers.contains(peer));
        for peer in self.store_probes.handle_round(&round) {
            (self.silent_round_counts.entry(peer)).and_modify(|count| *count = 0);
        }
        if (self
            .owned_shards
            .iter()
            .filter_map(|&shard| catalog.get_shard(shard)))
        .any(|shard| silent_peers.contains(&shard.owner))
        {
            self.silent_round_counts
                .values_mut()
                .for_each(|count| *count = 0);
            self.contested_peers = silent_peers;
        }
        self.owned_shards.clone_from(&self.neighbours.owned_shards);
        let suspects = self
            .silent_round_counts
            .iter()
            .filter(|(_, count)| **count >= FAILURE_ROUND_COUNT);
        self.damping
            .handle_round(catalog, suspects.map(|(peer, _)| *peer), &round);
        self.round = round;
        self.update_rebalance_delay();
    }

    /// Gives the shards of failed and draining servers to their followers. If there are none,
    /// takes shards from live peers until this server has its share. A server that reaches no
    /// majority moves none, and one that reaches no log node hands over its own.
    pub fn plan_moves(&self, catalog: &Catalog) -> Vec<Change> {
        if self.connected_round_count == 0 {
            return Vec::new();
        }
        match self.isolated_round_count {
            Some(ISOLATION_ROUND_COUNT..) => return self.plan_handover(catalog),
            Some(_) => return Vec::new(),
            None => {}
        }
        // A server judges only those that it probes.
        let leaving_servers: BTreeSet<_> =
            (self.neighbours.peers.iter().copied().chain([self.node]))
                .filter(|&node| {
                    self.is_down(node)
                        || self.store_probes.has_peer_failure(node)
                        || (catalog.get_node(node))
                            .is_some_and(|spec| spec.state != NodeState::Active)
                })
                .collect();
        let changes = self.plan_takeover(catalog, &leaving_servers);
        if changes.is_empty()
            && (self.neighbours.has_donors || !self.unavailable_peers.is_empty())
            && self.connected_round_count >= STABLE_ROUND_COUNT
            && !self.damping.is_active()
        {
            let takes_surplus = self.rebalance_delay_round_count == 0;
            return to_changes(
                self.compute_balance(catalog)
                    .take_fair_share(self.node, takes_surplus),
            );
        }
        changes
    }

    /// Gives this server's shards to its live peers, after a round without `accepts_shards`.
    pub fn plan_handover(&self, catalog: &Catalog) -> Vec<Change> {
        self.plan_takeover(catalog, &[self.node].into())
    }

    fn plan_takeover(&self, catalog: &Catalog, leaving_servers: &BTreeSet<NodeId>) -> Vec<Change> {
        let is_leaving = |node| leaving_servers.contains(&node);
        if leaving_servers.is_empty() || !catalog.iter_shards().any(|shard| is_leaving(shard.owner))
        {
            return Vec::new();
        }
        // If a follower that is not probed here has failed too, its own neighbours move the shard on.
        let mut followers = catalog.compute_followers();
        followers.retain(|_, node| {
            self.is_available(*node)
                || !(*node == self.node || self.neighbours.peers.contains(node))
        });
        to_changes(
            self.compute_balance(catalog)
                .spread_shards(is_leaving, &followers),
        )
    }

    fn update_rebalance_delay(&mut self) {
        let peers = self.neighbours.peers.iter().copied();
        let unavailable_peers: BTreeSet<_> =
            peers.filter(|&peer| !self.is_available(peer)).collect();
        self.rebalance_delay_round_count =
            match unavailable_peers.is_subset(&self.unavailable_peers) {
                true => self.rebalance_delay_round_count.saturating_sub(1),
                false => REBALANCE_DELAY_ROUND_COUNT,
            };
        self.unavailable_peers = unavailable_peers;
    }

    fn update_isolation(&mut self, round: &ProbeRound, log_node_count: usize) {
        let is_isolated = self.needs_log_node_probes()
            && log_node_count > 0
            && round.reachable_log_node_count == 0;
        // An outage of the log nodes isolates every server, and must move no shard.
        let accepting_count = round
            .replies
            .values()
            .filter(|reply| reply.accepts_shards)
            .count();
        let do_peers_work = 2 * accepting_count > round.replies.len();
        self.isolated_round_count = is_isolated.then(|| match self.isolated_round_count {
            Some(count) if do_peers_work => count.saturating_add(1),
            _ => 0,
        });
    }

    fn is_down(&self, peer: NodeId) -> bool {
        let limit = if self.contested_peers.contains(&peer) {
            CONTESTED_ROUND_COUNT
        } else {
            FAILURE_ROUND_COUNT * self.damping.get_timeout_factor()
        };
        self.silent_round_counts
            .get(&peer)
            .is_some_and(|&count| count >= limit)
            && !self
                .round
                .replies
                .values()
                .any(|reply| reply.reachable_peers.contains(&peer))
    }

    fn is_available(&self, node: NodeId) -> bool {
        match self.round.replies.get(&node) {
            Some(reply) => reply.accepts_shards,
            None => {
                node == self.node
                    && self.round.accepts_shards
                    && !self.is_isolated()
                    && !self.has_store_failure()
            }
        }
    }

    fn compute_balance(&self, catalog: &Catalog) -> Balance {
        Balance::new(catalog, |node| self.is_available(node))
    }
}

fn to_changes(moves: Vec<Move>) -> Vec<Change> {
    let to_change = |(shard, owner)| Change::AssignShard { shard, owner };
    moves.into_iter().map(to_change).collect()
}
