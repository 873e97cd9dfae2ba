//! The page servers that replay each shard beside its owner, and their permissions to exit.
//!
//! A follower changes only by a commit, which its author plans once the replacement has caught up.
//! No answer and no trim depends on these records: a process that has missed one asks or replays more
//! or less than necessary.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use walbroker_core::progress::NodeRole;
use walbroker_core::{Generation, NodeId, ShardId, define_message};
use xxhash_rust::xxh3::Xxh3Default;

use super::follower_ranking::FollowerRanking;
use super::{Catalog, CatalogError, Change, NodeState, ShardSpec};

/// The page servers that replay one shard. Readers may ask each of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ShardServers {
    pub owner: NodeId,
    pub follower: Option<NodeId>,
    /// A third server, which replaces the follower once it has caught up, or the owner if it is `successor`.
    pub joining: Option<NodeId>,
    /// The one of `follower` and `joining` that becomes the owner once it has caught up.
    pub successor: Option<NodeId>,
}

impl ShardServers {
    /// Iterates over the owner, the follower and the joining server, which are distinct.
    pub fn iter_nodes(self) -> impl Iterator<Item = NodeId> {
        [Some(self.owner), self.follower, self.joining]
            .into_iter()
            .flatten()
    }

    /// Returns whether `node` replays the shard.
    pub fn contains(self, node: NodeId) -> bool {
        self.iter_nodes().any(|other| other == node)
    }
}

/// A change to the [`FollowerTable`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub enum FollowerChange {
    /// Replaces the shard's follower.
    SetFollower { shard: ShardId, node: NodeId },
    /// Names the shard's next owner. The present owner cancels a move.
    SetSuccessor { shard: ShardId, node: NodeId },
    /// Removes a server as follower and successor of all shards.
    Evict(NodeId),
    /// Permits the process with `generation` to exit, so that no later commit relies on it.
    PermitExit {
        node: NodeId,
        generation: Generation,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    /// The entry is void under another owner, as after a move by a process of version 0.3.0.
    owner: NodeId,
    /// `None` selects the server that ranks first.
    follower: Option<NodeId>,
    successor: Option<NodeId>,
}

/// The followers and successors of all shards. A batch that changes the table holds all of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowerTable {
    /// Gives every change an effect, so that an author with an outdated table receives the current one.
    revision: u64,
    entries: BTreeMap<ShardId, Entry>,
    exit_permits: BTreeMap<NodeId, Generation>,
}

define_message!(Entry { owner = 1, follower = 2, successor = 3 });
define_message!(FollowerTable { revision = 1, entries = 2, exit_permits = 3 });

impl FollowerTable {
    fn get_entry(&self, shard: &ShardSpec) -> Entry {
        let entry = self.entries.get(&shard.id).copied();
        entry
            .filter(|entry| entry.owner == shard.owner)
            .unwrap_or(Entry {
                owner: shard.owner,
                follower: None,
                successor: None,
            })
    }
}

impl Catalog {
    /// Returns whether both versions have equal nodes, shards and followers. It skips the memory that
    /// they share.
    pub fn has_same_fleet(&self, other: &Self) -> bool {
        self.nodes == other.nodes
            && self.shards == other.shards
            && self.followers == other.followers
    }

    /// Returns the servers of every shard. It takes time linear in the number of nodes and shards, so
    /// callers keep the result.
    pub fn compute_shard_servers(&self) -> BTreeMap<ShardId, ShardServers> {
        let get_state = |node| self.get_node(node).map(|spec| spec.state);
        // An evicted server is in no entry, which is all that the catalog says about its failure.
        let named_servers: BTreeSet<_> = self
            .iter_shards()
            .map(|shard| self.followers.get_entry(shard))
            .flat_map(|entry| [Some(entry.owner), entry.follower, entry.successor])
            .flatten()
            .collect();
        let ranking = FollowerRanking::new(self, &named_servers);
        let compute_servers = |shard: &ShardSpec| {
            let entry = self.followers.get_entry(shard);
            let successor = entry
                .successor
                .filter(|&node| get_state(node) == Some(NodeState::Active));
            let preferred = ranking.find_follower(shard, entry.follower, successor);
            let follower = entry
                .follower
                .filter(|&node| get_state(node) != Some(NodeState::Removed))
                .or(preferred);
            let joining = successor
                .or(preferred)
                .filter(|&node| Some(node) != follower);
            (
                shard.id,
                ShardServers {
                    owner: shard.owner,
                    follower,
                    joining,
                    successor,
                },
            )
        };
        self.iter_shards().map(compute_servers).collect()
    }

    /// Returns whether the latest process of page server `node` has the permission to exit.
    pub fn has_exit_permit(&self, node: NodeId) -> bool {
        self.get_node(node)
            .is_some_and(|spec| self.followers.exit_permits.get(&node) == Some(&spec.generation))
    }

    /// Hashes what a plan of role changes depends on: each shard of a server that it replaces, with the
    /// state of that shard's servers, and the exit permits of the receiving servers. For exclusions, it hashes
    /// the generations of their nodes. Returns `None` if `changes` holds any other kind of change.
    pub fn compute_roles_digest(&self, changes: &[Change]) -> Option<u64> {
        use FollowerChange::{Evict, PermitExit, SetFollower, SetSuccessor};
        if let Some(digest) = self.compute_exclusions_digest(changes) {
            return Some(digest);
        }
        let find_server = |change: &Change| match *change {
            Change::AssignShard { shard, .. }
            | Change::ChangeFollowers(SetFollower { shard, .. } | SetSuccessor { shard, .. }) => {
                Some(self.get_shard(shard)?.owner)
            }
            Change::ChangeFollowers(Evict(node) | PermitExit { node, .. }) => Some(node),
            _ => None,
        };
        let nodes: BTreeSet<_> = changes.iter().map(find_server).collect::<Option<_>>()?;
        let mut hasher = Xxh3Default::new();
        for (shard, servers) in self.compute_shard_servers() {
            if servers.iter_nodes().any(|node| nodes.contains(&node)) {
                // Another build may hash differently, which only causes the conflicts of no digest.
                (shard, servers).hash(&mut hasher);
                for spec in servers.iter_nodes().filter_map(|node| self.get_node(node)) {
                    let is_active = spec.state == NodeState::Active;
                    (spec.generation, is_active, self.has_exit_permit(spec.id)).hash(&mut hasher);
                }
            }
        }
        for change in changes {
            if let Change::AssignShard { owner: node, .. }
            | Change::ChangeFollowers(SetFollower { node, .. } | SetSuccessor { node, .. }) =
                *change
                && self.has_exit_permit(node)
            {
                node.hash(&mut hasher);
            }
        }
        Some(hasher.finish())
    }

    /// The previous owner becomes the follower, so it answers reads until the new one can.
    pub(super) fn assign_shard(
        &mut self,
        shard: ShardId,
        owner: NodeId,
    ) -> Result<(), CatalogError> {
        self.update_entry(shard, owner, |entry| {
            if entry.owner != owner {
                entry.follower = Some(std::mem::replace(&mut entry.owner, owner));
            }
        })?;
        if std::mem::replace(&mut self.shards[&shard].owner, owner) != owner {
            self.tables.shard_versions.insert(shard, self.version);
        }
        Ok(())
    }

    pub(super) fn change_followers(&mut self, change: FollowerChange) -> Result<(), CatalogError> {
        match change {
            FollowerChange::SetFollower { shard, node } => {
                self.update_entry(shard, node, |entry| entry.follower = Some(node))?;
            }
            FollowerChange::SetSuccessor { shard, node } => {
                self.update_entry(shard, node, |entry| entry.successor = Some(node))?;
            }
            FollowerChange::Evict(node) => {
                for entry in self.revise_followers().entries.values_mut() {
                    entry.remove_server(node);
                }
            }
            FollowerChange::PermitExit { node, generation } => {
                self.require_role(node, NodeRole::PageServer)?;
                self.revise_followers()
                    .exit_permits
                    .insert(node, generation);
            }
        }
        Ok(())
    }

    /// Stores the followers that only the ranking names, before a change that can alter the ranking.
    /// A shard without timelines has no state to keep.
    pub(super) fn pin_followers(&mut self) {
        let is_unpinned = |shard: &&ShardSpec| {
            self.get_shard_timeline_count(shard.id) > 0
                && self.followers.get_entry(shard).follower.is_none()
        };
        let shards = Vec::from_iter(self.iter_shards().filter(is_unpinned).copied());
        if shards.is_empty() {
            return;
        }
        let servers = self.compute_shard_servers();
        for shard in shards {
            let entry = Entry {
                follower: servers[&shard.id].follower,
                ..self.followers.get_entry(&shard)
            };
            self.revise_followers().entries.insert(shard.id, entry);
        }
    }

    /// `update` gives `node` a role in the entry of `shard`.
    fn update_entry(
        &mut self,
        shard: ShardId,
        node: NodeId,
        update: impl FnOnce(&mut Entry),
    ) -> Result<(), CatalogError> {
        self.require_active_node(node, NodeRole::PageServer)?;
        let spec = *self
            .get_shard(shard)
            .ok_or(CatalogError::UnknownShard(shard))?;
        self.pin_followers();
        let mut entry = self.followers.get_entry(&spec);
        update(&mut entry);
        entry.remove_server(entry.owner);
        self.revise_followers().entries.insert(shard, entry);
        Ok(())
    }

    fn revise_followers(&mut self) -> &mut FollowerTable {
        let table = Arc::make_mut(&mut self.followers);
        table.revision = table.revision.wrapping_add(1);
        table
    }
}

impl Entry {
    fn remove_server(&mut self, node: NodeId) {
        self.follower.take_if(|follower| *follower == node);
        self.successor.take_if(|successor| *successor == node);
    }
}
