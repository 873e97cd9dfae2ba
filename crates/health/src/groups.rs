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
        let running_summaries = running_members.map(|node| summaries.get(node));
        let summary = match running_summaries.min_by_key(|summary| summary.map(|s| s.count)) {
            Some(summary) => summary?,
            None => summaries.values().max_by_key(|summary| summary.count)?,
        };
        let unverified = summaries.iter().filter(|(_, summary)| !summary.is_verified);
        let group = IdleGroup {
            count: summary.count,
            sample: summary.sample,
            unverified_members: unverified.map(|(&node, _)| node).collect(),
        };
        Some((members, group))
    };
    summaries.into_iter().filter_map(merge_summaries).collect()
}
