//! How terminated servers that share a shard divide their shutdown timeouts.
//!
//! Such servers restart one after the other. If both timeouts expired, the shard would have no server.
//! The first therefore accepts a growing lag in its substitutes, and exits while the second can still
//! wait for its return. No division suffices if a restart is slow, so a third server loads a shard whose
//! servers are all still terminated or absent. See `journal/shard-roles.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use walbroker_catalog::ShardServers;
use walbroker_core::{Generation, NodeId, ShardId};

use super::ProbeRound;

/// What a server is allowed for exiting, starting and loading its shards.
const RESTART_DURATION: Duration = Duration::from_secs(7);

/// What a third server is allowed for the commit that names it, and for loading the shard.
const THIRD_SERVER_DURATION: Duration = Duration::from_secs(12);

/// The tolerated lag doubles with each of these, so it grows from 0 to `u32::MAX` in 5 s.
const DOUBLING_INTERVAL: Duration = Duration::from_micros(156_250);

/// A server that has the processor time catches up within this many rounds of loading a shard.
const CATCH_UP_ROUND_COUNT: u32 = 2;

/// For each shard that a peer has loaded, the rounds since it first reported that in its present
/// generation and role. A new successor may have released the shard and reloaded it between two probes.
#[derive(Clone, Debug, Default)]
pub(super) struct LoadAges(BTreeMap<(NodeId, ShardId), ((Generation, bool), u32)>);

impl LoadAges {
    pub(super) fn handle_round(
        &mut self,
        round: &ProbeRound,
        shards: &BTreeMap<ShardId, ShardServers>,
    ) {
        let previous = std::mem::take(&mut self.0);
        for (&peer, reply) in &round.replies {
            for &shard in reply.lags.keys() {
                let is_successor =
                    shards.get(&shard).and_then(|servers| servers.successor) == Some(peer);
                let load = (reply.generation, is_successor);
                let age = (previous.get(&(peer, shard)))
                    .filter(|(previous_load, _)| *previous_load == load)
                    .map_or(0, |(_, age)| age.saturating_add(1));
                self.0.insert((peer, shard), (load, age));
            }
        }
    }

    /// Returns whether a short wait will probably end the lag of `peer`, so that none is tolerated.
    pub(super) fn is_catching_up(&self, peer: NodeId, shard: ShardId) -> bool {
        (self.0.get(&(peer, shard))).is_none_or(|&(_, age)| age < CATCH_UP_ROUND_COUNT)
    }
}

/// Returns by how much a substitute's lag may exceed that of a server whose permit timeout expires in
/// `own_timeout`. `peer_timeouts` are those of the terminated servers with which it shares a shard.
pub(super) fn compute_lag_tolerance(own_timeout: Duration, peer_timeouts: &[Duration]) -> u32 {
    // The peer may have to wait for this server's restart, and then for its other neighbour's.
    let remaining_time = peer_timeouts
        .iter()
        .map(|timeout| timeout.saturating_sub(2 * RESTART_DURATION))
        .fold(own_timeout, Duration::min);
    let halving_count = remaining_time.div_duration_f64(DOUBLING_INTERVAL) as u32;
    u32::MAX.checked_shr(halving_count).unwrap_or(0)
}

/// Returns whether a server with `exit_timeout` can no longer rely on the restart of a peer.
pub(super) fn needs_third_servers(exit_timeout: Option<Duration>) -> bool {
    exit_timeout.is_some_and(|timeout| timeout <= THIRD_SERVER_DURATION)
}

/// Returns whether a terminated peer cannot rely on this server's return, while this server can
/// wait for that peer's return.
pub(super) fn must_peer_exit_first(own_timeout: Duration, peer_timeout: Duration) -> bool {
    needs_third_servers(Some(peer_timeout)) && own_timeout > peer_timeout + RESTART_DURATION
}
