//! Findings that follow only from the reports of several nodes together.

use std::collections::{BTreeMap, BTreeSet};

use walbroker_core::{Instant, NodeId, RackKey, TimelineId};

use super::{Cause, Finding, HealthBoard, NodeHealth, NodeReport, Probe, Roster};

/// Returns the probes of each node, without the failures that are the prober's fault: it reaches no
/// other rack, while the node has a link to a third one. One rack can have most of a node's probers.
pub(super) fn collect_probes<'a>(
    now: Instant,
    board: &'a HealthBoard,
    roster: &Roster,
) -> BTreeMap<NodeId, Vec<&'a Probe>> {
    let specs = roster.nodes.iter().map(|entry| &entry.spec);
    let racks = BTreeMap::from_iter(specs.map(|spec| (spec.id, RackKey::new(&spec.rack))));
    let probes: Vec<_> = (board.iter_current_reports(now))
        .flat_map(|report| report.probes.iter().map(|probe| (report.node, probe)))
        .collect();
    let mut connected_probers = BTreeSet::new();
    let mut linked_racks = BTreeMap::<_, Vec<_>>::new();
    for &(prober, probe) in &probes {
        let (prober_rack, target_rack) = (racks.get(&prober), racks.get(&probe.node));
        if probe.error.is_none() && prober_rack != target_rack {
            connected_probers.insert(prober);
            linked_racks.entry(prober).or_default().push(target_rack);
            linked_racks
                .entry(probe.node)
                .or_default()
                .push(prober_rack);
        }
    }
    let mut counted_probes = BTreeMap::<_, Vec<_>>::new();
    for (prober, probe) in probes {
        let has_third_rack = (linked_racks.get(&probe.node).into_iter().flatten())
            .any(|&rack| rack != racks.get(&prober));
        if probe.error.is_none() || connected_probers.contains(&prober) || !has_third_rack {
            counted_probes.entry(probe.node).or_default().push(probe);
        }
    }
    counted_probes
}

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

/// Returns the timelines that every reporting member, and at least `min_count`, have in the list that
/// `get_list` selects. One replica's word is not enough, because a consumer streams from only some of them.
pub(super) fn find_confirmed_timelines(
    now: Instant,
    board: &HealthBoard,
    min_count: usize,
    get_list: fn(&NodeReport) -> &BTreeMap<TimelineId, [NodeId; 3]>,
) -> Vec<TimelineId> {
    let mut counts = BTreeMap::<_, usize>::new();
    for entry in board.iter_current_reports(now).flat_map(get_list) {
        *counts.entry(entry).or_default() += 1;
    }
    let is_reporting = |node: &&NodeId| board.get_current_report(now, **node).is_some();
    (counts.into_iter())
        .filter(|((_, members), count)| {
            *count >= members.iter().filter(is_reporting).count().max(min_count)
        })
        .map(|((timeline, _), _)| *timeline)
        .collect()
}
