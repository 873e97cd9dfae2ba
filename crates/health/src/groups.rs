//! The health of idle timelines, which have no reports. Those with the same members share it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use walbroker_core::{NodeId, TimelineId};

/// A log node's hibernating replicas that have the same members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupSummary {
    /// In ascending order.
    pub members: [NodeId; 3],
    pub count: u64,
    pub is_verified: bool,
    /// One of the timelines.
    pub sample: TimelineId,
}

/// What the members of a group report together.
#[derive(Clone, Debug)]
pub(super) struct IdleGroup {
    /// The timelines on which no running member reports.
    pub(super) count: u64,
    pub(super) sample: TimelineId,
    /// The running member on which further timelines are awake while they hibernate on the others, and their count.
    pub(super) lone_awake_member: Option<(NodeId, u64)>,
    pub(super) unverified_members: Vec<NodeId>,
}

/// Merges the last `lists` of the log nodes.
///
/// A timeline that is awake on a running member has a report, so the lowest count of those members
/// applies. The lists of stopped nodes count only for a group without a running member.
pub(super) fn merge_groups(
    lists: &BTreeMap<NodeId, &[GroupSummary]>,
    is_running: impl Fn(NodeId) -> bool,
) -> BTreeMap<[NodeId; 3], IdleGroup> {
    let mut summaries: BTreeMap<_, BTreeMap<_, _>> = BTreeMap::new();
    for (&node, list) in lists {
        for summary in *list {
            let members = summaries.entry(summary.members).or_default();
            members.insert(node, summary);
        }
    }
    let merge_summaries = |(members, summaries): ([NodeId; 3], BTreeMap<_, &GroupSummary>)| {
        let running_members = members
            .iter()
            .filter(|&&node| is_running(node) && lists.contains_key(&node));
        let get_count = |node| summaries.get(&node).map_or(0, |summary| summary.count);
        let mut counts = Vec::from_iter(running_members.map(|&node| (get_count(node), node)));
        counts.sort();
        let largest = summaries.values().max_by_key(|summary| summary.count)?;
        let lowest = counts.first().and_then(|(_, node)| summaries.get(node));
        let lone_awake_member = match counts[..] {
            [(count, node), (peer_count, _), ..] => Some((node, peer_count - count)),
            _ => None,
        };
        let unverified = summaries.iter().filter(|(_, summary)| !summary.is_verified);
        let group = IdleGroup {
            count: counts.first().map_or(largest.count, |&(count, _)| count),
            sample: lowest.unwrap_or(largest).sample,
            lone_awake_member,
            unverified_members: unverified.map(|(&node, _)| node).collect(),
        };
        Some((members, group))
    };
    summaries.into_iter().filter_map(merge_summaries).collect()
}
