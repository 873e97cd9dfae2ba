//! Chooses the page server that should follow each shard.
//!
//! Each shard ranks the page servers by their distance in id order from its successor, or else its owner,
//! because adjacent ids stream from almost the same log nodes. The follower is the first one outside the
//! owner's rack. Followers are therefore as balanced as owners, and a new server affects only its
//! neighbours. A shard that passes to its follower names the previous owner as its successor, so its
//! ranking stays, and it always keeps one server that has replayed it.
//!
//! Processes that compute different followers only replay or ask a server in vain: see [`super::followers`].

use std::collections::BTreeSet;

use walbroker_core::progress::NodeRole;
use walbroker_core::{NodeId, RackKey};

use super::{Catalog, NodeState, ShardSpec};

struct Server {
    id: NodeId,
    rack: RackKey,
    is_eligible: bool,
    /// It is active, but has no role in any shard.
    is_evicted: bool,
}

/// All page servers in id order. Drained ones keep their position, so that a drain changes no other follower.
pub(super) struct FollowerRanking(Vec<Server>);

impl FollowerRanking {
    /// The active servers among `candidates` are eligible.
    pub(super) fn new(catalog: &Catalog, candidates: &BTreeSet<NodeId>) -> Self {
        let nodes = catalog
            .iter_nodes()
            .filter(|node| node.role == NodeRole::PageServer);
        Self(Vec::from_iter(nodes.map(|node| Server {
            id: node.id,
            rack: RackKey::new(&node.rack),
            is_eligible: node.state == NodeState::Active && candidates.contains(&node.id),
            is_evicted: node.state == NodeState::Active && !candidates.contains(&node.id),
        })))
    }

    /// Returns an eligible server, outside the owner's rack if there is one. While the shard's first owner is
    /// evicted, `follower` ranks first: the shard may return, and the survivors have enough to load.
    pub(super) fn find_follower(
        &self,
        shard: &ShardSpec,
        follower: Option<NodeId>,
        successor: Option<NodeId>,
    ) -> Option<NodeId> {
        let owner = self.find_server(shard.owner)?;
        let is_displaced = (self.find_server(shard.first_owner)).is_some_and(|it| it.is_evicted);
        let kept = follower
            .filter(|_| is_displaced)
            .and_then(|node| self.find_server(node));
        let mut candidates = (kept.into_iter())
            .chain(rank_servers(
                &self.0,
                shard,
                successor.unwrap_or(shard.owner),
            ))
            .filter(|server| server.is_eligible && server.id != owner.id);
        let follower = candidates.clone().find(|server| server.rack != owner.rack);
        Some(follower.or_else(|| candidates.next())?.id)
    }

    fn find_server(&self, node: NodeId) -> Option<&Server> {
        let index = self.0.binary_search_by_key(&node, |server| server.id);
        self.0.get(index.ok()?)
    }
}

/// Iterates over every server at least once: `origin`, and then both sides alternately.
fn rank_servers<'a>(
    ring: &'a [Server],
    shard: &ShardSpec,
    origin: NodeId,
) -> impl Iterator<Item = &'a Server> + Clone {
    let count = ring.len() as isize;
    let origin = ring.partition_point(|server| server.id < origin) as isize;
    let get_server = move |offset: isize| &ring[(origin + offset).rem_euclid(count) as usize];
    let count_same_rack = |side: isize| {
        (1..count)
            .take_while(|distance| get_server(side * distance).rack == get_server(0).rack)
            .count() as isize
    };
    // If ids are assigned rack by rack, the two servers next to a rack would follow all of it.
    let min_distance = (1 + count_same_rack(1) + count_same_rack(-1)).min(count);
    let side = if shard.id.0.is_multiple_of(2) { 1 } else { -1 };
    let offsets = (min_distance..min_distance + count)
        .flat_map(move |distance| [side * distance, -side * distance]);
    (0..count.min(1)).chain(offsets).map(get_server)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::{Change, FollowerChange, NodeRegistration, SHARDS_PER_PAGE_SERVER};

    fn register_server(id: u32, rack: u32) -> Change {
        Change::RegisterNode(NodeRegistration {
            id: NodeId(id),
            role: NodeRole::PageServer,
            rack: format!("rack-{rack}"),
            address: format!("node-{id}:7000"),
        })
    }

    fn create_fleet(count: u32, get_rack: fn(u32) -> u32) -> Catalog {
        let mut catalog = Catalog::new(1.into());
        let changes = (1..=count).map(|id| register_server(id, get_rack(id)));
        catalog.apply_changes(changes).unwrap();
        catalog
    }

    fn compute_followers(catalog: &Catalog) -> BTreeMap<walbroker_core::ShardId, NodeId> {
        let shards = catalog.compute_shard_servers().into_iter();
        shards
            .filter_map(|(shard, servers)| Some((shard, servers.follower?)))
            .collect()
    }

    fn assert_other_racks(catalog: &Catalog) {
        let followers = compute_followers(catalog);
        let get_rack = |node| &catalog.get_node(node).unwrap().rack;
        for shard in catalog.iter_shards() {
            assert_ne!(get_rack(shard.owner), get_rack(followers[&shard.id]));
        }
    }

    #[test]
    fn followers_are_balanced_and_in_other_racks() {
        for get_rack in [|id| id % 6, |id| (id - 1) / 8] {
            let catalog = create_fleet(48, get_rack);
            assert_other_racks(&catalog);
            let followers = compute_followers(&catalog);
            for node in catalog.iter_nodes() {
                let count = followers.values().filter(|id| **id == node.id).count();
                assert_eq!(count, SHARDS_PER_PAGE_SERVER);
            }
        }
    }

    #[test]
    fn single_rack_has_followers_and_single_server_has_none() {
        assert_eq!(compute_followers(&create_fleet(2, |_| 0)).len(), 32);
        assert!(compute_followers(&create_fleet(1, |_| 0)).is_empty());
        assert!(compute_followers(&create_fleet(0, |_| 0)).is_empty());
    }

    #[test]
    fn lost_rack_follows_nothing_and_other_followers_stay() {
        let mut catalog = create_fleet(50, |id| id % 6);
        let before = compute_followers(&catalog);
        let is_lost = |node: NodeId| node.0.is_multiple_of(6);
        let takeovers: Vec<_> = (catalog.iter_shards().filter(|shard| is_lost(shard.owner)))
            .map(|shard| Change::AssignShard {
                shard: shard.id,
                owner: before[&shard.id],
            })
            .chain(
                (1..=50)
                    .map(NodeId)
                    .filter(|&node| is_lost(node))
                    .map(|node| Change::ChangeFollowers(FollowerChange::Evict(node))),
            )
            .collect();
        catalog.apply_changes(takeovers).unwrap();
        assert_other_racks(&catalog);
        for (shard, follower) in compute_followers(&catalog) {
            let first_owner = catalog.get_shard(shard).unwrap().first_owner;
            assert!(!is_lost(follower));
            assert!(follower == before[&shard] || is_lost(before[&shard]) || is_lost(first_owner));
        }
    }

    #[test]
    fn new_server_changes_only_the_followers_of_its_neighbours() {
        let mut catalog = create_fleet(50, |id| id % 6);
        let before = compute_followers(&catalog);
        catalog.apply_changes([register_server(51, 3)]).unwrap();
        let after = compute_followers(&catalog);
        let changed = before.iter().filter(|(shard, node)| after[shard] != **node);
        assert_eq!(changed.count(), SHARDS_PER_PAGE_SERVER);
    }
}
