//! Findings that follow only from the reports of several nodes together.

use std::collections::{BTreeMap, BTreeSet};

use super::{Cause, Finding, HealthBoard, NodeHealth};
use crate::{Instant, NodeId, TimelineId};

/// Returns a finding on each working node that does not reach another working node.
pub(super) fn diagnose_links(
    now: Instant,
    board: &HealthBoard,
    nodes: &[NodeHealth],
) -> Vec<Finding> {
    let working_nodes: BTreeSet<_> = (nodes.iter())
        .filter(|node| node.load.is_some() && !node.is_unavailable())
        .map(|node| node.id)
        .filter(|&id| board.has_outlasted_probes(now, id))
        .collect();
    let diagnose_node = |&id: &NodeId| {
        let report = board.get_current_report(now, id)?;
        let failed_probes = report.probes.iter().filter(|probe| probe.error.is_some());
        let peers: BTreeSet<_> = (failed_probes.map(|probe| probe.node))
            .chain(report.silent_peers.iter().copied())
            .collect();
        let names = Vec::from_iter(
            (&peers & &working_nodes)
                .iter()
                .map(|id| format!("node {id}")),
        );
        let detail = format!("no answer from {}", names.join(", "));
        (!names.is_empty()).then(|| Finding::new(Cause::PeerUnreachable, detail).with_node(id))
    };
    working_nodes.iter().filter_map(diagnose_node).collect()
}

/// Returns the timelines that every reporting member lists as unconsumed. One replica's word is not
/// enough, because a consumer streams from only some of them.
pub(super) fn find_unconsumed_timelines(now: Instant, board: &HealthBoard) -> Vec<TimelineId> {
    let mut counts = BTreeMap::<_, usize>::new();
    for report in board.iter_current_reports(now) {
        for entry in &report.unconsumed_timelines {
            *counts.entry(entry).or_default() += 1;
        }
    }
    let is_reporting = |node: &&NodeId| board.get_current_report(now, **node).is_some();
    (counts.into_iter())
        .filter(|((_, members), count)| *count >= members.iter().filter(is_reporting).count())
        .map(|((timeline, _), _)| *timeline)
        .collect()
}
