//! The catalog changes that follow from a server's probes.
//!
//! Each keeps a shard's most advanced live server among those that readers ask. The caller commits a plan
//! only if [`Catalog::compute_roles_digest`] is unchanged, which orders the plans of servers that share a shard.

use std::collections::{BTreeMap, BTreeSet};

use walbroker_catalog::{Catalog, Change, FollowerChange, NodeState, ShardServers};
use walbroker_core::{NodeId, ShardId};

use super::balance::Balance;
use super::exit::{compute_lag_tolerance, must_peer_exit_first, needs_third_servers};
use super::{PeerMonitor, ProbeReply, STABLE_ROUND_COUNT, ServerState};
use crate::shards::PAUSED_LAG;

/// The lag of a server that has not loaded a shard.
const UNLOADED: u32 = u32::MAX;

struct Planner<'a> {
    monitor: &'a PeerMonitor,
    catalog: &'a Catalog,
    shards: BTreeMap<ShardId, ShardServers>,
}

impl PeerMonitor {
    /// Returns the first of these plans that is not empty: replace failed and draining servers, add the
    /// third servers that this server's exit needs, complete the moves whose new server has caught up, and
    /// start moves until this server has its share.
    pub fn plan_moves(&self, catalog: &Catalog) -> Vec<Change> {
        if self.connected_round_count == 0 {
            return Vec::new();
        }
        let planner = Planner::new(self, catalog);
        // Plans without a deadline would conflict with those that an exit needs.
        let mut replies = self.round.replies.values().chain([&self.round.own_reply]);
        let has_pending_exit = replies.any(|reply| reply.exit_timeout.is_some());
        let deferrable_plans = [Planner::plan_completions, Planner::plan_balance];
        [Planner::plan_failovers, Planner::plan_third_servers]
            .into_iter()
            .chain(deferrable_plans.into_iter().filter(|_| !has_pending_exit))
            .map(|plan_changes| plan_changes(&planner))
            .find(|changes| !changes.is_empty())
            .unwrap_or_default()
    }

    /// Swaps this server's owned shards with their followers, and permits it to exit. The plan is empty
    /// until each of its shards has another server that has caught up, within the tolerance of
    /// `compute_lag_tolerance`, and has no such permission.
    pub fn plan_exit(&self, catalog: &Catalog) -> Vec<Change> {
        let (planner, node) = (Planner::new(self, catalog), self.node);
        let Some(own_timeout) = self.round.own_reply.exit_timeout else {
            return Vec::new();
        };
        let shards = (planner.shards.iter()).filter(|(_, servers)| servers.contains(node));
        let peer_timeouts: Vec<_> = (shards.clone().flat_map(|(_, servers)| servers.iter_nodes()))
            .filter(|&peer| peer != node)
            .filter_map(|peer| planner.get_reply(peer)?.exit_timeout)
            .collect();
        if (peer_timeouts.iter()).any(|&timeout| must_peer_exit_first(own_timeout, timeout)) {
            return Vec::new();
        }
        let tolerance = compute_lag_tolerance(own_timeout, &peer_timeouts);
        let mut changes = Vec::new();
        for (&shard, servers) in shards {
            let is_ready = |&other: &NodeId| {
                let is_catching_up = self.load_ages.is_catching_up(other, shard);
                let max_excess = if is_catching_up { 0 } else { tolerance };
                planner.compute_excess_lag(shard, other, node) <= max_excess
            };
            let Some(substitute) = planner.find_substitute(shard, node).filter(is_ready) else {
                return Vec::new();
            };
            if servers.owner == node {
                changes.extend(planner.build_swap(shard, substitute));
            }
        }
        let generation = self.round.own_reply.generation;
        changes.push(Change::ChangeFollowers(FollowerChange::PermitExit {
            node,
            generation,
        }));
        changes
    }
}

impl<'a> Planner<'a> {
    fn new(monitor: &'a PeerMonitor, catalog: &'a Catalog) -> Self {
        Self {
            monitor,
            catalog,
            shards: catalog.compute_shard_servers(),
        }
    }

    fn plan_failovers(&self) -> Vec<Change> {
        let (mut moves, mut orphans) = (BTreeMap::new(), BTreeSet::new());
        for (&shard, &ShardServers { owner, .. }) in &self.shards {
            let is_draining = !self.is_active(owner) && self.get_reply(owner).is_some();
            if is_draining || self.monitor.must_replace_owner(shard, owner) {
                // Such an owner still answers reads, and its peer may be unable to load the shard.
                let is_serving = self.get_lag(shard, owner) != UNLOADED
                    && self
                        .get_reply(owner)
                        .is_some_and(|reply| reply.has_store_failure);
                match self.find_substitute(shard, owner) {
                    Some(node) if is_serving && self.get_lag(shard, node) == UNLOADED => {}
                    Some(node) => _ = moves.insert(shard, node),
                    None => _ = orphans.insert(shard),
                }
            }
        }
        // A server that is not probed here may have the shard, and then takes it by itself.
        orphans.retain(|shard| {
            self.shards[shard]
                .iter_nodes()
                .all(|node| self.monitor.is_probed(node))
        });
        if !orphans.is_empty() {
            moves.extend(self.compute_balance().spread_shards(&orphans));
        }
        let mut lost_servers: BTreeSet<_> = self
            .shards
            .values()
            .flat_map(|servers| servers.iter_nodes())
            .collect();
        lost_servers.retain(|&node| self.monitor.get_state(node) == ServerState::Lost);
        for (_, servers) in self
            .shards
            .iter()
            .filter(|(shard, _)| !moves.contains_key(shard))
        {
            lost_servers.remove(&servers.owner);
        }
        let evictions = lost_servers.into_iter().map(FollowerChange::Evict);
        let swaps = moves
            .into_iter()
            .flat_map(|(shard, owner)| self.build_swap(shard, owner));
        swaps
            .chain(evictions.map(Change::ChangeFollowers))
            .collect()
    }

    /// Names an available successor for each shard that this server's timeout would leave without a server.
    fn plan_third_servers(&self) -> Vec<Change> {
        let node = self.monitor.node;
        if !needs_third_servers(self.monitor.round.own_reply.exit_timeout) {
            return Vec::new();
        }
        // One that is terminated after it was named waits for this server: see `must_peer_exit_first`.
        let has_third_server = |servers: &ShardServers| {
            let third = servers.successor.and(servers.joining);
            third.is_some_and(|third| self.get_reply(third).is_some())
        };
        // The successor replaces the joining server, so this server must keep the shard loaded meanwhile.
        let shards = self.shards.iter().filter(|&(&shard, servers)| {
            (servers.owner == node || servers.follower == Some(node))
                && self.get_lag(shard, node) != UNLOADED
                && !has_third_server(servers)
                && !servers.iter_nodes().any(|other| self.is_available(other))
        });
        let shards = shards.map(|(&shard, _)| shard).collect();
        let moves = self.compute_balance().spread_shards(&shards).into_iter();
        moves
            .map(|(shard, node)| {
                Change::ChangeFollowers(FollowerChange::SetSuccessor { shard, node })
            })
            .collect()
    }

    fn plan_completions(&self) -> Vec<Change> {
        let node = self.monitor.node;
        let plan_completion = |(&shard, servers): (&ShardId, &ShardServers)| match servers.successor
        {
            Some(successor) => {
                let is_ready = successor == node
                    && !self.monitor.return_backoff.is_active()
                    && self.is_available(node)
                    && self.get_lag(shard, node) != UNLOADED
                    && self.get_reply(servers.owner).is_some()
                    && (self.has_caught_up(shard, node, servers.owner)
                        || self.is_blocked_by_owner(shard, node, servers.owner));
                is_ready.then_some(Change::AssignShard { shard, owner: node })
            }
            None => {
                let joining = servers.joining.filter(|_| servers.owner == node)?;
                let is_ready = self.is_available(joining)
                    && self.has_caught_up(shard, joining, servers.follower?);
                is_ready.then_some(Change::ChangeFollowers(FollowerChange::SetFollower {
                    shard,
                    node: joining,
                }))
            }
        };
        self.shards.iter().filter_map(plan_completion).collect()
    }

    fn plan_balance(&self) -> Vec<Change> {
        if self.monitor.connected_round_count < STABLE_ROUND_COUNT
            || self.monitor.return_backoff.is_active()
        {
            return Vec::new();
        }
        let node = self.monitor.node;
        // An overloaded server receives no shard, but only giving some away can end its overload.
        let is_balanced =
            |other| self.is_available(other) || other != node && self.is_overloaded(other);
        let balance = Balance::new(self.catalog, &self.shards, is_balanced);
        // The move replaces the shard's third server, on which an owner that exits or fails relies.
        (balance.take_fair_share(node).into_iter())
            .filter(|shard| is_balanced(self.shards[shard].owner))
            .map(|shard| Change::ChangeFollowers(FollowerChange::SetSuccessor { shard, node }))
            .collect()
    }

    /// The previous owner gets the shard back, unless the shard was moving elsewhere.
    fn build_swap(&self, shard: ShardId, owner: NodeId) -> impl Iterator<Item = Change> {
        let previous = self.shards[&shard];
        let succession = FollowerChange::SetSuccessor {
            shard,
            node: previous.owner,
        };
        let may_return = previous.successor.is_none() && self.is_active(previous.owner);
        std::iter::once(Change::AssignShard { shard, owner })
            .chain(may_return.then_some(Change::ChangeFollowers(succession)))
    }

    /// Returns the most advanced server of `shard` beside `replaced` that could own it. One that waits for
    /// its own permission to exit qualifies, or overlapping restarts would wait for each other.
    fn find_substitute(&self, shard: ShardId, replaced: NodeId) -> Option<NodeId> {
        let can_own = |&node: &NodeId| {
            node != replaced
                && self.is_active(node)
                && self.monitor.get_state(node) == ServerState::Up
                && self
                    .get_reply(node)
                    .is_some_and(|reply| !reply.has_store_failure)
        };
        self.shards[&shard]
            .iter_nodes()
            .filter(can_own)
            .min_by_key(|&node| self.get_lag(shard, node))
    }

    fn has_caught_up(&self, shard: ShardId, node: NodeId, replaced: NodeId) -> bool {
        self.compute_excess_lag(shard, node, replaced) == 0
    }

    /// Returns whether `node` cannot catch up before a checkpoint that the overloaded `owner` is late with.
    /// As the owner, it writes one itself, which frees the memory of both.
    fn is_blocked_by_owner(&self, shard: ShardId, node: NodeId, owner: NodeId) -> bool {
        self.is_overloaded(owner)
            && [node, owner]
                .map(|it| self.get_lag(shard, it))
                .contains(&PAUSED_LAG)
    }

    fn compute_excess_lag(&self, shard: ShardId, node: NodeId, replaced: NodeId) -> u32 {
        match self.get_lag(shard, replaced) {
            PAUSED_LAG => self.get_lag(shard, node),
            replaced_lag => self.get_lag(shard, node).saturating_sub(replaced_lag),
        }
    }

    fn get_lag(&self, shard: ShardId, node: NodeId) -> u32 {
        self.get_reply(node)
            .and_then(|reply| reply.lags.get(&shard).copied())
            .unwrap_or(UNLOADED)
    }

    /// Returns the last reply of `node`, unless the catalog shows that its process is gone or may go.
    fn get_reply(&self, node: NodeId) -> Option<&ProbeReply> {
        let round = &self.monitor.round;
        let reply = match node == self.monitor.node {
            true => &round.own_reply,
            false => round.replies.get(&node)?,
        };
        let is_current = reply.generation == self.catalog.get_node(node)?.generation;
        (is_current && !self.catalog.has_exit_permit(node)).then_some(reply)
    }

    fn is_active(&self, node: NodeId) -> bool {
        self.catalog
            .get_node(node)
            .is_some_and(|spec| spec.state == NodeState::Active)
    }

    fn is_available(&self, node: NodeId) -> bool {
        self.get_reply(node)
            .is_some_and(|reply| reply.accepts_shards)
    }

    fn is_overloaded(&self, node: NodeId) -> bool {
        self.get_reply(node).is_some_and(ProbeReply::is_overloaded)
    }

    fn compute_balance(&self) -> Balance {
        Balance::new(self.catalog, &self.shards, |node| self.is_available(node))
    }
}
