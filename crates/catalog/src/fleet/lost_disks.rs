//! Finds the timelines whose removal of a node needs a declaration that its disk is lost.
//!
//! Replicas that rebooted before they could exclude the node wait for its answer. Doing without it
//! loses data if one of their disks is an old copy, so only an operator may decide that, and only
//! when nothing else helps.

use std::collections::BTreeMap;

use walbroker_core::timeouts::LOST_DISK_DELAY;
use walbroker_core::{Instant, NodeId};

use super::{Probe, ProbeAnswer};
use crate::Catalog;

/// Returns whether `answer` is that of an unverified member of a timeline that `node` holds.
pub fn is_waiting_for_node(
    catalog: &Catalog,
    node: NodeId,
    ((member, timeline), answer): (Probe, ProbeAnswer),
) -> bool {
    matches!(answer, ProbeAnswer::State(_, progress) if !progress.is_verified)
        && catalog.get_timeline(timeline).is_some_and(|spec| {
            spec.membership.contains(node) && spec.membership.members.contains(&member)
        })
}

/// Watches the rounds of the [`super::Coordinator`] of one removal.
#[derive(Clone, Debug)]
pub struct LostDiskDetector {
    /// For each node, since when it has blocked a move without answering any probe.
    blocking_times: BTreeMap<NodeId, Option<Instant>>,
}

impl LostDiskDetector {
    /// Creates the detector for the removal of `nodes`.
    pub fn new(nodes: &[NodeId]) -> Self {
        Self {
            blocking_times: nodes.iter().map(|&node| (node, None)).collect(),
        }
    }

    /// Returns the nodes whose silence has blocked the removal for longer than an exclusion takes.
    pub fn find_blocking_nodes(
        &mut self,
        now: Instant,
        catalog: &Catalog,
        answers: impl Iterator<Item = (Probe, ProbeAnswer)> + Clone,
    ) -> Vec<NodeId> {
        let mut nodes = Vec::new();
        for (&node, blocking_time) in &mut self.blocking_times {
            if answers.clone().any(|(probe, _)| probe.0 == node) {
                *blocking_time = None;
            } else if answers
                .clone()
                .any(|answer| is_waiting_for_node(catalog, node, answer))
                && now - *blocking_time.get_or_insert(now) >= LOST_DISK_DELAY
                && !catalog.is_disk_declared_lost(node)
            {
                nodes.push(node);
            }
        }
        nodes
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use walbroker_core::progress::Progress;

    use super::*;
    use crate::testing::build_catalog;

    /// Returns the first second at which node 0 blocks the removal, if it answers every
    /// `answer_interval` seconds.
    fn find_blocking_second(is_verified: bool, answer_interval: u64) -> Option<u64> {
        let (catalog, timeline) = (build_catalog(3, 3, 1, 1), 1.into());
        let mut detector = LostDiskDetector::new(&[NodeId(0)]);
        let progress = Progress {
            is_verified,
            ..Progress::default()
        };
        let answer = ProbeAnswer::State(Default::default(), progress);
        (1..60).find(|second| {
            let nodes = u32::from(second % answer_interval != 0)..3;
            let answers = nodes.map(|node| ((NodeId(node), timeline), answer));
            let now = Instant::ZERO + Duration::from_secs(*second);
            !detector
                .find_blocking_nodes(now, &catalog, answers)
                .is_empty()
        })
    }

    #[test]
    fn node_blocks_its_removal_only_while_it_is_silent_and_a_replica_waits() {
        assert_eq!(find_blocking_second(false, 100), Some(11));
        assert_eq!(find_blocking_second(true, 100), None);
        assert_eq!(find_blocking_second(false, 9), None);
    }
}
