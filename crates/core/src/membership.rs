//! A timeline's replica set and its quorum rule.

use serde::{Deserialize, Serialize};

use crate::{MembershipVersion, NodeId, ShardId};

/// A replica move in progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Replacement {
    /// One of [`Membership::members`].
    pub leaving: NodeId,
    /// Not one of [`Membership::members`].
    pub joining: NodeId,
}

/// The log nodes that hold a timeline.
///
/// A move takes two versions. The first sets `replacement`, which makes every quorum joint. The
/// second clears it, and either keeps `members` (an abort, always safe) or substitutes the joining
/// node (safe once that node reports itself verified at the first version).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Membership {
    pub version: MembershipVersion,
    pub members: [NodeId; 3],
    pub replacement: Option<Replacement>,
}

impl Membership {
    /// The number of nodes during a move.
    pub const MAX_NODE_COUNT: usize = 4;

    /// Creates the first membership of a timeline.
    pub fn new(members: [NodeId; 3]) -> Self {
        Self {
            version: MembershipVersion(1),
            members,
            replacement: None,
        }
    }

    /// Iterates over the members, and then the joining node if there is one.
    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        self.members
            .into_iter()
            .chain(self.replacement.map(|replacement| replacement.joining))
    }

    /// Iterates over [`Self::iter_nodes`] without `node`.
    pub fn iter_peers(&self, node: NodeId) -> impl Iterator<Item = NodeId> + use<> {
        self.iter_nodes().filter(move |&peer| peer != node)
    }

    /// Returns the index of `node` in [`Self::iter_nodes`].
    pub fn find_index(&self, node: NodeId) -> Option<usize> {
        self.iter_nodes().position(|member| member == node)
    }

    /// Returns whether `node` is a member or is joining.
    pub fn contains(&self, node: NodeId) -> bool {
        self.find_index(node).is_some()
    }

    /// Returns the members after the move in progress completes.
    pub fn get_target_members(&self) -> [NodeId; 3] {
        self.members.map(|member| match self.replacement {
            Some(Replacement { leaving, joining }) if leaving == member => joining,
            _ => member,
        })
    }

    /// Returns the highest value that 2 of 3 nodes have reached, in both sets during a move.
    pub fn get_quorum_value<T: Ord + Copy>(&self, get_value: impl Fn(NodeId) -> T) -> T {
        let get_median = |nodes: [NodeId; 3]| {
            let [first, second, third] = nodes.map(&get_value);
            first.min(second).max(first.max(second).min(third))
        };
        let value = get_median(self.members);
        match self.replacement {
            Some(_) => value.min(get_median(self.get_target_members())),
            None => value,
        }
    }

    /// Returns whether the nodes that satisfy `is_included` form a quorum.
    pub fn has_quorum(&self, is_included: impl Fn(NodeId) -> bool) -> bool {
        self.get_quorum_value(is_included)
    }
}

/// Who streams a timeline and reports its `page_durable_lsn`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConsumerSpec {
    /// The page server that owns this shard.
    Shard(ShardId),
    /// A program outside the fleet, such as a PostgreSQL standby, that reports under this id.
    External(NodeId),
}

impl ConsumerSpec {
    /// No consumer: the replicas trim each segment once it is stored. It is a reserved external id,
    /// so that version 0.2.0 can read such a timeline.
    pub const NONE: Self = Self::External(NodeId(u32::MAX));

    /// Parses the id of an external consumer, and refuses the one that [`Self::NONE`] reserves.
    pub fn parse_external_id(text: &str) -> Result<NodeId, String> {
        let id = text.parse().ok();
        id.filter(|&id| Self::External(id) != Self::NONE)
            .ok_or_else(|| format!("expected a consumer id from 0 to {}", u32::MAX - 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn joint_quorum_needs_both_sets() {
        let mut membership = Membership::new([1, 2, 3].map(NodeId));
        let is_quorum = |membership: &Membership, nodes: &[u32]| {
            membership.has_quorum(|node| nodes.contains(&node.0))
        };
        assert!(is_quorum(&membership, &[1, 3]));
        assert!(!is_quorum(&membership, &[1, 4]));
        membership.replacement = Some(Replacement {
            leaving: NodeId(3),
            joining: NodeId(4),
        });
        assert!(is_quorum(&membership, &[1, 2]));
        assert!(is_quorum(&membership, &[1, 3, 4]));
        assert!(!is_quorum(&membership, &[1, 3]));
        assert!(!is_quorum(&membership, &[1, 4]));
    }
}
