//! Decides which page servers own and follow each shard.
//!
//! A wrong move costs time but no data, because the manifest chain fences the previous owner.
//! Liveness is judged by direct probes, so the broker has no influence.

mod balance;
mod exit;
mod neighbours;
mod plans;
mod return_backoff;
#[cfg(test)]
mod simulation;
mod store_probes;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use walbroker_catalog::{Catalog, NodeSpec};
use walbroker_core::peer_table::{PeerState, PeerTable, PeerTimeouts};
use walbroker_core::progress::NodeRole;
use walbroker_core::{Generation, Instant, NodeId, ShardId, TimelineId};

use self::exit::{LoadAges, needs_third_servers};
use self::neighbours::Neighbours;
use self::return_backoff::ReturnBackoff;
pub use self::store_probes::StoreProbe;
use self::store_probes::StoreProbes;
use super::shards::{MAX_TIMELINE_LAG, PAUSED_LAG};
use super::{ShardLags, WriteStatus};

/// The interval between probe rounds, and the timeout of a probe.
pub const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// The consecutive silent rounds after which a peer is down. A restart takes fewer.
const FAILURE_ROUND_COUNT: u32 = 5;

/// Replaces that for a shard whose follower would run out of memory before its first checkpoint.
const URGENT_ROUND_COUNT: u32 = 2;

const PEER_TIMEOUTS: PeerTimeouts = PeerTimeouts {
    suspect: PROBE_INTERVAL.saturating_mul(URGENT_ROUND_COUNT),
    dead: PROBE_INTERVAL.saturating_mul(FAILURE_ROUND_COUNT),
    max_tick_gap: PROBE_INTERVAL,
};

// One round passes before the first failed probe, and 4 s remain to claim and replay a shard.
const _: () = assert!((FAILURE_ROUND_COUNT as u64 + 1) * PROBE_INTERVAL.as_secs() + 4 <= 10);

/// The silent rounds after which other servers load a peer's shards. Until then its return is cheap,
/// and a second failure can leave a shard without a server.
const EVICTION_ROUND_COUNT: u32 = 15;

/// How long a terminated server waits for its permission to exit, before it checkpoints instead.
pub const EXIT_PERMIT_TIMEOUT: Duration = Duration::from_secs(22);

// If a shard's other server does not return, 5 s remain for its replacement to catch up.
const _: () = assert!(
    (EVICTION_ROUND_COUNT as u64 + 2) * PROBE_INTERVAL.as_secs() + 5
        <= EXIT_PERMIT_TIMEOUT.as_secs()
);

/// The log nodes by which a server tests its own connectivity. Each silent one costs sockets.
const LOG_NODE_SAMPLE_SIZE: usize = 5;

/// Replaces both limits on silent rounds after a silent peer has taken this server's shards, and counts
/// from the last change of that peer's probe object. Servers that are cut off only from each other
/// would otherwise take all shards in turn.
const CONTESTED_ROUND_COUNT: u32 = 60;

/// The rounds between the store probes of a connected server that has a silent peer.
const STORE_PROBE_ROUND_COUNT: u32 = 10;

/// The rounds after which a server that reaches no log node gives its shards to peers that do.
/// Servers notice the start or end of an outage of all log nodes within two rounds of each other.
const ISOLATION_ROUND_COUNT: u32 = 4;

/// The rounds after which a server that reaches log nodes replaces a peer that reaches no node.
const PEER_ISOLATION_ROUND_COUNT: u32 = 2 * ISOLATION_ROUND_COUNT;

/// The rounds after which a server takes a shard that it can stream from an owner that cannot.
const UNSOURCED_ROUND_COUNT: u32 = 10;

/// A server takes shards from live peers only after this many connected rounds in a row.
const STABLE_ROUND_COUNT: u32 = 2;

/// How long a peer's slow checkpoint defers transfers. If they resumed with its end, they would delay its next.
const SLOW_PEER_DURATION: Duration = Duration::from_secs(10);

/// How a server is judged by the one that probes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ServerState {
    Up,
    /// Its followers own its shards until it returns.
    Down,
    /// It is replaced in all its shards.
    Lost,
}

/// A peer's answer to a probe.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ProbeReply {
    pub generation: Generation,
    pub lags: ShardLags,
    /// False while the server shuts down, reaches no log node or cannot commit checkpoints.
    pub accepts_shards: bool,
    /// See [`PeerMonitor::has_store_failure`].
    pub has_store_failure: bool,
    /// See [`PeerMonitor::has_stalled_probe`].
    pub has_stalled_probe: bool,
    /// See [`crate::is_checkpoint_slow`].
    pub has_slow_checkpoint: bool,
    /// After SIGTERM, what remains of [`EXIT_PERMIT_TIMEOUT`].
    pub exit_timeout: Option<Duration>,
    /// The page servers that answered the peer's last round.
    pub reachable_peers: Vec<NodeId>,
}

impl ProbeReply {
    /// Returns whether the server reaches neither a log node nor a peer. It then cannot tell that its peers
    /// work, so it does not give its shards away. One whose checkpoints stall without an error looks the same.
    fn is_fully_isolated(&self) -> bool {
        self.is_overloaded() && self.reachable_peers.is_empty()
    }

    /// Returns whether the server accepts no shards, although it neither exits nor fails to write. Its
    /// checkpoints are stalled, or it reaches no log node.
    fn is_overloaded(&self) -> bool {
        !self.accepts_shards && !self.has_store_failure && self.exit_timeout.is_none()
    }
}

/// The result of probing [`PeerMonitor::list_peers`] once.
#[derive(Clone, Debug, Default)]
pub struct ProbeRound {
    pub replies: BTreeMap<NodeId, ProbeReply>,
    /// What this server would answer.
    pub own_reply: ProbeReply,
    /// See [`super::Replay::list_urgent_shards`].
    pub urgent_shards: BTreeSet<ShardId>,
    /// How many of [`PeerMonitor::list_log_nodes`] answered.
    pub reachable_log_node_count: usize,
    /// Whether this server has timelines and hears from none of their log nodes.
    pub lacks_sources: bool,
    /// Whether a claim, checkpoint or compaction has had a store error since the previous round.
    pub has_store_error: bool,
    /// See [`super::ShardTable::get_write_status`].
    pub writes: WriteStatus,
    /// The store probe that has ended since the previous round.
    pub store_probe: Option<StoreProbe>,
}

/// One page server's view of its peers, and the shard moves that follow from it.
#[derive(Clone, Debug, Default)]
pub struct PeerMonitor {
    node: NodeId,
    round: ProbeRound,
    connected_round_count: u32,
    /// Set while no log node answers: the rounds in a row in which most peers accepted shards.
    isolated_round_count: Option<u32>,
    /// For each fully isolated peer, the rounds in a row in which most log nodes have answered here.
    isolated_peer_round_counts: BTreeMap<NodeId, u32>,
    /// The clock of `peers`. It advances by [`PROBE_INTERVAL`] per round, however late that is.
    round_time: Instant,
    peers: PeerTable,
    /// The peers that missed the last round.
    silent_peers: BTreeSet<NodeId>,
    contested_peers: BTreeSet<NodeId>,
    slow_peer_expiry: Instant,
    store_probes: StoreProbes,
    return_backoff: ReturnBackoff,
    load_ages: LoadAges,
    owned_shards: BTreeSet<ShardId>,
    /// For each shard that this server streams, the rounds in a row in which its owner has lacked a source.
    unsourced_round_counts: BTreeMap<ShardId, u32>,
    neighbours: Neighbours,
}

impl PeerMonitor {
    /// Creates the monitor of page server `node`.
    pub fn new(node: NodeId) -> Self {
        Self {
            node,
            peers: PeerTable::new(Instant::ZERO, PEER_TIMEOUTS),
            ..Self::default()
        }
    }

    /// Returns the page servers to probe in a round with `catalog`.
    pub fn list_peers(&mut self, catalog: &Catalog) -> BTreeSet<NodeId> {
        // A server that is cut off would otherwise extend its probes to the whole fleet.
        let mut silent_peers = self.silent_peers.clone();
        silent_peers.retain(|&peer| self.is_silent_for(peer, 1));
        self.neighbours.update_from_catalog(
            catalog,
            self.node,
            silent_peers,
            needs_third_servers(self.round.own_reply.exit_timeout),
        );
        self.neighbours.peers.clone()
    }

    /// Returns the log nodes to probe in a round with `catalog`. A server with silent peers needs them to
    /// distinguish its own isolation from their failure, and one with isolated peers to rule out an outage.
    pub fn list_log_nodes<'a>(&self, catalog: &'a Catalog) -> Vec<&'a NodeSpec> {
        if self.silent_peers.is_empty()
            && !self.round.lacks_sources
            && !self.is_isolated()
            && self.isolated_peer_round_counts.is_empty()
        {
            return Vec::new();
        }
        let seed = TimelineId::from(u128::from(self.node.0));
        let mut nodes = Vec::from_iter(catalog.iter_active_nodes(NodeRole::LogNode));
        nodes.retain(|spec| !catalog.get_quorum_generation(spec.id).is_excluded());
        nodes.sort_by_key(|spec| seed.hash_with_node(spec.id));
        // The racks take turns, so that a server in a rack that is cut off reaches no majority of the sample.
        let mut rack_counts = BTreeMap::<&str, usize>::new();
        let mut nodes = Vec::from_iter(nodes.into_iter().map(|spec| {
            let count = rack_counts.entry(&spec.rack).or_default();
            *count += 1;
            (*count, spec)
        }));
        nodes.sort_by_key(|(turn, _)| *turn);
        let sample = nodes.into_iter().take(LOG_NODE_SAMPLE_SIZE);
        sample.map(|(_, spec)| spec).collect()
    }

    /// Returns whether no log node answered the last probes, so that this server accepts no shards.
    pub fn is_isolated(&self) -> bool {
        self.isolated_round_count.is_some()
    }

    /// Returns whether this server's store probes or checkpoints keep failing, so that it accepts no shards.
    pub fn has_store_failure(&self) -> bool {
        self.store_probes.has_own_failure()
    }

    /// Returns whether checkpoints wait, and neither they nor a store probe have succeeded for two rounds.
    pub fn has_stalled_probe(&self) -> bool {
        self.store_probes.has_stalled_probe()
    }

    /// Returns whether a peer has recently had a slow checkpoint.
    pub fn has_slow_peer(&self) -> bool {
        self.round_time < self.slow_peer_expiry
    }

    /// If a store probe is due after the last round, returns the peers whose objects it reads.
    pub fn plan_store_probe(&self) -> Option<Vec<NodeId>> {
        let is_periodic_probe_due = !self.silent_peers.is_empty()
            && self.connected_round_count % STORE_PROBE_ROUND_COUNT == STORE_PROBE_ROUND_COUNT - 1;
        (is_periodic_probe_due
            || self.round.has_store_error
            || self.round.writes.needs_run_probe
            || self.store_probes.is_failure_suspected())
        .then(|| self.contested_peers.iter().copied().collect())
    }

    /// Returns the shard in which that probe also writes an object like a run. A server without changes has
    /// no other evidence that its checkpoints would succeed where those of a peer fail. Nor has one whose
    /// only runs fail any evidence that others would, so it tries its shards in turn.
    pub fn plan_run_probe(&self) -> Option<ShardId> {
        if self.round.writes.needs_run_probe {
            let round_count = (self.round_time - Instant::ZERO).div_duration_f64(PROBE_INTERVAL);
            let index = (round_count as usize).checked_rem(self.owned_shards.len())?;
            return self.owned_shards.iter().nth(index).copied();
        }
        let peer = self.store_probes.find_unprobed_peer()?;
        let shards = self.neighbours.shards.iter();
        let (&shard, _) = shards.min_by_key(|(_, servers)| servers.owner != peer)?;
        Some(shard)
    }

    /// Records a round that probed the peers in `catalog`.
    pub fn handle_round(&mut self, catalog: &Catalog, mut round: ProbeRound) {
        let peers = self.list_peers(catalog);
        let mut silent_peers = peers.clone();
        silent_peers.retain(|peer| !round.replies.contains_key(peer));
        let log_node_count = self.list_log_nodes(catalog).len();
        self.update_isolation(&round, log_node_count);
        let get_rack = |node| catalog.get_node(node).map(|spec| &spec.rack);
        let is_remote = |&peer: &NodeId| get_rack(peer) != get_rack(self.node);
        // Most of the probed peers can be in this server's rack, and cut off with it.
        let has_peer_majority = round.replies.len() + 1 > silent_peers.len()
            && (round.replies.keys().any(is_remote) || !silent_peers.iter().any(is_remote));
        let is_connected = has_peer_majority || 2 * round.reachable_log_node_count > log_node_count;
        self.connected_round_count = match is_connected {
            true => self.connected_round_count.saturating_add(1),
            false => 0,
        };
        self.record_replies(&peers, &round.replies);
        if (round.replies.values()).any(|reply| reply.has_slow_checkpoint) {
            self.slow_peer_expiry = self.round_time + SLOW_PEER_DURATION;
        }
        for peer in self.store_probes.handle_round(&round) {
            self.peers.record_response(self.round_time, peer);
        }
        // A peer that answered until it got a shard has failed since, and did not take it for lack of replies.
        let has_taken_silently = |owner| {
            let was_probed =
                self.round.replies.contains_key(&owner) || self.silent_peers.contains(&owner);
            !was_probed
                || self.contested_peers.contains(&owner)
                || self.is_silent_for(owner, URGENT_ROUND_COUNT + 1)
        };
        let is_contested = self
            .owned_shards
            .iter()
            .filter_map(|&shard| catalog.get_shard(shard))
            .any(|shard| silent_peers.contains(&shard.owner) && has_taken_silently(shard.owner));
        if is_contested || !is_connected {
            // The silence so far may be a fault of this server's own links.
            for &peer in &silent_peers {
                self.peers.record_response(self.round_time, peer);
            }
        }
        self.contested_peers = match is_contested {
            true => silent_peers.clone(),
            false => &self.contested_peers & &silent_peers,
        };
        self.silent_peers = silent_peers;
        let has_lost_shard = !self.owned_shards.is_subset(&self.neighbours.owned_shards);
        self.return_backoff.handle_round(
            round.writes.is_failing,
            self.store_probes.has_probe_failure(),
            has_lost_shard,
        );
        self.owned_shards.clone_from(&self.neighbours.owned_shards);
        round.own_reply.has_store_failure = self.has_store_failure();
        round.own_reply.accepts_shards &= !self.is_isolated() && !self.has_store_failure();
        self.load_ages.handle_round(&round, &self.neighbours.shards);
        self.update_unsourced_shards(catalog, &round);
        self.round = round;
    }

    /// Returns whether some peer answers or may still return, so that it could serve this server's shards.
    /// One that was not lost when this server got SIGTERM may be restarting, and gets the whole timeout.
    pub fn has_live_peer(&self) -> bool {
        let wait_time = (self.round.own_reply.exit_timeout).map_or(Duration::ZERO, |timeout| {
            EXIT_PERMIT_TIMEOUT.saturating_sub(timeout)
        });
        let round_count = EVICTION_ROUND_COUNT + wait_time.div_duration_f64(PROBE_INTERVAL) as u32;
        self.neighbours.peers.iter().any(|&peer| {
            self.get_state(peer) != ServerState::Lost
                || self.silent_peers.contains(&peer) && !self.is_silent_for(peer, round_count)
        })
    }

    fn record_replies(&mut self, peers: &BTreeSet<NodeId>, replies: &BTreeMap<NodeId, ProbeReply>) {
        let (start_time, now) = (self.round_time, self.round_time + PROBE_INTERVAL);
        self.peers.retain_peers(|peer| peers.contains(peer));
        for &peer in peers {
            self.peers.track_peer(start_time, peer);
            // Each probe counts as a new connection, so a report lasts for one round.
            self.peers.set_connected(peer, true);
        }
        for (&peer, reply) in replies {
            self.peers.record_response(now, peer);
            let alive_nodes = reply.reachable_peers.clone();
            self.peers
                .record_report(now, peer, alive_nodes, Vec::new(), Vec::new());
        }
        self.peers.handle_tick(now);
        self.round_time = now;
    }

    fn is_silent_for(&self, peer: NodeId, round_count: u32) -> bool {
        self.peers.get_silence(self.round_time, peer) >= PROBE_INTERVAL * round_count
    }

    fn update_isolation(&mut self, round: &ProbeRound, log_node_count: usize) {
        let is_isolated = log_node_count > 0 && round.reachable_log_node_count == 0;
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
        let do_log_nodes_work = 2 * round.reachable_log_node_count > log_node_count;
        self.isolated_peer_round_counts = (round.replies.iter())
            .filter(|(_, reply)| reply.is_fully_isolated())
            .map(
                |(&peer, _)| match self.isolated_peer_round_counts.get(&peer) {
                    Some(count) if do_log_nodes_work => (peer, count.saturating_add(1)),
                    _ => (peer, 0),
                },
            )
            .collect();
    }

    fn update_unsourced_shards(&mut self, catalog: &Catalog, round: &ProbeRound) {
        let count_round = |(&shard, &own_lag): (&ShardId, &u32)| {
            let owner_reply = round.replies.get(&catalog.get_shard(shard)?.owner)?;
            let lacks_source =
                (MAX_TIMELINE_LAG..PAUSED_LAG).contains(owner_reply.lags.get(&shard)?);
            let count = self.unsourced_round_counts.get(&shard).unwrap_or(&0);
            (lacks_source && own_lag < MAX_TIMELINE_LAG / 2)
                .then(|| (shard, count.saturating_add(1)))
        };
        self.unsourced_round_counts = (round.own_reply.lags.iter())
            .filter_map(count_round)
            .collect();
    }

    fn is_probed(&self, node: NodeId) -> bool {
        node == self.node || self.neighbours.peers.contains(&node)
    }

    fn must_replace_owner(&self, shard: ShardId, owner: NodeId) -> bool {
        let down_state = match self.round.urgent_shards.contains(&shard) {
            true => PeerState::Suspect,
            false => PeerState::Dead,
        };
        self.judge_server(owner, down_state) != ServerState::Up
            || self.unsourced_round_counts.get(&shard) >= Some(&UNSOURCED_ROUND_COUNT)
                && owner != self.node
    }

    fn get_state(&self, node: NodeId) -> ServerState {
        self.judge_server(node, PeerState::Dead)
    }

    /// A peer is down from `down_state` on. A server that reaches no log node judges only itself.
    fn judge_server(&self, node: NodeId, down_state: PeerState) -> ServerState {
        let is_down = self.silent_peers.contains(&node)
            && self.peers.get_state(self.round_time, node) >= down_state
            && !self.peers.is_alive_anywhere(self.round_time, node)
            && (!self.contested_peers.contains(&node)
                || self.is_silent_for(node, CONTESTED_ROUND_COUNT));
        let is_isolated_peer =
            self.isolated_peer_round_counts.get(&node) >= Some(&PEER_ISOLATION_ROUND_COUNT);
        match self.isolated_round_count {
            Some(ISOLATION_ROUND_COUNT..) if node == self.node => ServerState::Lost,
            Some(_) => ServerState::Up,
            None if is_isolated_peer || self.store_probes.has_peer_failure(node) => {
                ServerState::Lost
            }
            None if !is_down => ServerState::Up,
            None if self.is_silent_for(node, EVICTION_ROUND_COUNT) => ServerState::Lost,
            None => ServerState::Down,
        }
    }
}
