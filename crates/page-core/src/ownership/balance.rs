//! Balances shards over page servers: by timeline count, and empty shards by their number.
//!
//! A shard prefers its first owner, whose neighbourhood holds its replicas. Anywhere else it needs
//! further sessions, which carry few timelines and therefore batch badly.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use walbroker_catalog::{Catalog, ShardServers, ShardSpec};
use walbroker_core::progress::NodeRole;
use walbroker_core::{NodeId, ShardId};

/// A server takes its original shards back up to this multiple of the mean timeline count.
const RETURN_LIMIT: f64 = 1.005;

/// Peers take a server's original shards only above this multiple, so no shard moves back and forth.
const RETENTION_LIMIT: f64 = 1.015;

/// A smaller difference between two timeline counts is not worth a move.
const MIN_TIMELINE_GAP: usize = 4;

/// A shard and its new owner.
type Move = (ShardId, NodeId);

#[derive(Clone, Copy, Default)]
struct Load {
    timeline_count: usize,
    shard_count: usize,
    /// The timelines in shards of which the server is the first owner.
    original_timeline_count: usize,
}

#[derive(Clone, Copy)]
struct Shard {
    /// Its owner is the shard's successor if it has one, so a restart or a move in progress causes no further move.
    spec: ShardSpec,
    timeline_count: usize,
    planned_owner: NodeId,
}

/// The assignment that results once each available server has taken its original shards back.
pub(super) struct Balance {
    /// Largest first.
    shards: Vec<Shard>,
    /// Has exactly the available servers.
    loads: BTreeMap<NodeId, Load>,
    mean_timeline_count: f64,
}

impl Balance {
    pub(super) fn new(
        catalog: &Catalog,
        shard_servers: &BTreeMap<ShardId, ShardServers>,
        is_available: impl Fn(NodeId) -> bool,
    ) -> Self {
        let servers: Vec<_> = catalog
            .iter_active_nodes(NodeRole::PageServer)
            .map(|spec| spec.id)
            .collect();
        let mut shards: Vec<_> = catalog
            .iter_shards()
            .map(|&spec| ShardSpec {
                owner: shard_servers[&spec.id].successor.unwrap_or(spec.owner),
                ..spec
            })
            .map(|spec| Shard {
                spec,
                timeline_count: catalog.get_shard_timeline_count(spec.id),
                planned_owner: spec.owner,
            })
            .collect();
        shards.sort_by_key(|shard| Reverse(shard.timeline_count));
        let timeline_count: usize = shards.iter().map(|shard| shard.timeline_count).sum();
        let mut balance = Self {
            // It includes unavailable servers, so that all servers compute the same limits.
            mean_timeline_count: timeline_count as f64 / servers.len().max(1) as f64,
            loads: servers
                .into_iter()
                .filter(|&node| is_available(node))
                .map(|node| (node, Load::default()))
                .collect(),
            shards,
        };
        for index in 0..balance.shards.len() {
            balance.update_load(index, usize::strict_add);
        }
        for index in 0..balance.shards.len() {
            let Shard {
                spec,
                timeline_count,
                ..
            } = balance.shards[index];
            if let Some(load) = balance.loads.get(&spec.first_owner)
                && (timeline_count == 0
                    || load.original_timeline_count + timeline_count
                        <= balance.scale_mean(RETURN_LIMIT))
            {
                balance.move_shard(index, spec.first_owner);
            }
        }
        balance
    }

    /// Gives each of `orphans` to the least loaded available server.
    pub(super) fn spread_shards(mut self, orphans: &BTreeSet<ShardId>) -> Vec<Move> {
        for index in 0..self.shards.len() {
            let shard = self.shards[index];
            // Among about equal loads, an adjacent id wins, because its neighbourhood overlaps.
            let compute_rank = |(node, load): &(&NodeId, &Load)| {
                let rounded_load = (load.timeline_count + shard.timeline_count / 2)
                    .checked_div(shard.timeline_count);
                (
                    rounded_load,
                    load.shard_count,
                    node.0.abs_diff(shard.spec.first_owner.0),
                )
            };
            if orphans.contains(&shard.spec.id)
                && !self.loads.contains_key(&shard.planned_owner)
                && let Some((&owner, _)) = self.loads.iter().min_by_key(compute_rank)
            {
                self.move_shard(index, owner);
            }
        }
        let moves = self
            .shards
            .iter()
            .map(|shard| (shard.spec.id, shard.planned_owner));
        moves
            .filter(|(shard, owner)| orphans.contains(shard) && self.loads.contains_key(owner))
            .collect()
    }

    /// Returns the shards that `node` takes: its original ones, and those of more loaded servers. Each
    /// of the latter moves reduces the sum of the squared loads, so the servers' moves come to an end.
    pub(super) fn take_fair_share(mut self, node: NodeId) -> Vec<ShardId> {
        while let Some(index) = self.find_surplus_shard(node) {
            self.move_shard(index, node);
        }
        let is_taken = |shard: &&Shard| {
            shard.planned_owner == node
                && shard.spec.owner != node
                && self.loads.contains_key(&shard.spec.owner)
        };
        self.shards
            .iter()
            .filter(is_taken)
            .map(|shard| shard.spec.id)
            .collect()
    }

    fn find_surplus_shard(&self, node: NodeId) -> Option<usize> {
        let own = self.loads.get(&node)?;
        let compute_rank = |(index, shard): (usize, &Shard)| {
            let peer = self.loads.get(&shard.planned_owner)?;
            let is_original = shard.planned_owner == shard.spec.first_owner;
            let is_surplus = match shard.timeline_count {
                0 => !is_original && peer.shard_count > own.shard_count + 1,
                count => {
                    peer.timeline_count
                        >= own.timeline_count + MIN_TIMELINE_GAP.max(count + count / 2 + 1)
                        && (!is_original
                            || peer.original_timeline_count > self.scale_mean(RETENTION_LIMIT))
                }
            };
            let rank = (
                shard.spec.first_owner == node,
                peer.timeline_count,
                !is_original,
            );
            is_surplus.then_some((rank, index))
        };
        let (_, index) = self
            .shards
            .iter()
            .enumerate()
            .filter_map(compute_rank)
            .max()?;
        Some(index)
    }

    fn scale_mean(&self, factor: f64) -> usize {
        (self.mean_timeline_count * factor).ceil() as usize
    }

    fn move_shard(&mut self, index: usize, owner: NodeId) {
        self.update_load(index, usize::strict_sub);
        self.shards[index].planned_owner = owner;
        self.update_load(index, usize::strict_add);
    }

    fn update_load(&mut self, index: usize, operation: fn(usize, usize) -> usize) {
        let shard = self.shards[index];
        if let Some(load) = self.loads.get_mut(&shard.planned_owner) {
            load.shard_count = operation(load.shard_count, 1);
            load.timeline_count = operation(load.timeline_count, shard.timeline_count);
            if shard.planned_owner == shard.spec.first_owner {
                load.original_timeline_count =
                    operation(load.original_timeline_count, shard.timeline_count);
            }
        }
    }
}
