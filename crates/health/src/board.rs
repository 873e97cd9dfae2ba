//! A broker's soft state about the health of one cluster. It outlives the nodes' sessions.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use walbroker_core::{Instant, NodeId, TimelineId};

use super::{GroupSummary, NodeReport, Roster};

/// How often a node sends its [`NodeReport`].
pub const REPORT_INTERVAL: Duration = Duration::from_secs(1);
const REPORT_LIFETIME: Duration = Duration::from_secs(4);
/// A longer gap may have made a probe of the node time out.
const MAX_REPORT_GAP: Duration = Duration::from_secs(3);
/// Covers a probe's timeout, and the report that carries its successor.
const PROBE_LIFETIME: Duration = Duration::from_secs(5);
/// How long nodes describe a timeline after the last query about it.
const WATCH_DURATION: Duration = Duration::from_secs(10);
const MAX_WATCHED_COUNT: usize = 64;
/// A node that has more groups sends them less often than once a second.
const GROUPS_PER_REPORT: usize = 256;
/// The default limit on a broker's sessions. The oldest report yields to a further one.
const MAX_REPORT_COUNT: usize = 4096;

/// What a broker asks of a node's next report.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ReportReceipt {
    pub needs_roster: bool,
    /// `None` from a broker of format level 1, which knows no groups.
    pub needs_groups: Option<bool>,
    pub watched_timelines: Vec<TimelineId>,
}

/// The latest roster, and the latest report of each node.
#[derive(Clone, Debug, Default)]
pub struct HealthBoard {
    roster: Option<Roster>,
    reports: BTreeMap<NodeId, (Instant, NodeReport)>,
    /// The last list of each log node, and when it arrived.
    groups: BTreeMap<NodeId, (Instant, Vec<GroupSummary>)>,
    /// When each node last started, or returned from a silence.
    return_times: BTreeMap<NodeId, Instant>,
    watched_timelines: BTreeMap<TimelineId, Instant>,
    answering_nodes: BTreeSet<NodeId>,
}

impl HealthBoard {
    /// Stores `report`.
    pub fn handle_report(&mut self, now: Instant, mut report: NodeReport) -> ReportReceipt {
        let (roster, version) = (report.roster.take(), report.catalog_version);
        let is_continued = self.reports.get(&report.node).is_some_and(|(time, last)| {
            last.process == report.process && now - *time < MAX_REPORT_GAP
        });
        if !is_continued {
            self.return_times.insert(report.node, now);
        }
        if let Some(groups) = report.groups.take() {
            self.groups.insert(report.node, (now, groups));
        }
        let needs_groups = self.groups.get(&report.node).is_none_or(|(time, groups)| {
            let skipped_count = (groups.len() / GROUPS_PER_REPORT) as u32;
            !is_continued || now - *time >= REPORT_INTERVAL * skipped_count
        });
        self.reports.insert(report.node, (now, report));
        if self.reports.len() > MAX_REPORT_COUNT {
            let oldest = self.reports.iter().min_by_key(|(_, (time, _))| *time);
            let node = *oldest.expect("the map is not empty").0;
            self.reports.remove(&node);
            self.return_times.remove(&node);
            self.groups.remove(&node);
        }
        // A recovered store restarts from an older version, which no running node then exceeds.
        let is_outdated = self.roster.as_ref().is_none_or(|held| {
            held.version < version
                || (self.iter_current_reports(now)).all(|it| it.catalog_version < held.version)
        });
        let needs_roster = is_outdated && roster.is_none();
        if is_outdated && roster.is_some() {
            self.roster = roster;
        }
        (self.watched_timelines).retain(|_, time| now - *time < WATCH_DURATION);
        ReportReceipt {
            needs_roster,
            needs_groups: Some(needs_groups),
            watched_timelines: self.watched_timelines.keys().copied().collect(),
        }
    }

    /// Asks the replicas of `timeline` for their details.
    pub fn watch_timeline(&mut self, now: Instant, timeline: TimelineId) {
        let watched = &mut self.watched_timelines;
        watched.insert(timeline, now);
        if watched.len() > MAX_WATCHED_COUNT {
            let oldest_time = watched.values().min().copied();
            watched.retain(|_, time| Some(*time) != oldest_time);
        }
    }

    /// Returns whether a failed probe of `node` cannot date from before its return.
    pub(super) fn has_outlasted_probes(&self, now: Instant, node: NodeId) -> bool {
        let return_time = self.return_times.get(&node);
        self.get_current_report(now, node).is_some()
            && return_time.is_some_and(|&time| now - time >= PROBE_LIFETIME)
    }

    /// Returns the last list of the hibernating replicas of `node`, however old.
    pub(super) fn get_groups(&self, node: NodeId) -> Option<&[GroupSummary]> {
        self.groups.get(&node).map(|(_, groups)| &groups[..])
    }

    /// Returns the nodes that the broker probes itself: all while none reports, and otherwise those that
    /// report although another node's probe of them fails.
    pub fn select_probe_targets(&self, now: Instant) -> Roster {
        let mut roster = self.roster.clone().unwrap_or_default();
        if self.iter_current_reports(now).next().is_some() {
            let probes = self.iter_current_reports(now).flat_map(|it| &it.probes);
            let failed_probes = probes.filter(|probe| probe.error.is_some());
            let mut nodes = BTreeSet::from_iter(failed_probes.map(|probe| probe.node));
            nodes.retain(|&node| self.get_current_report(now, node).is_some());
            roster.nodes.retain(|entry| nodes.contains(&entry.spec.id));
        }
        roster
    }

    /// Records the result of the broker's own probes.
    pub fn set_answering_nodes(&mut self, nodes: BTreeSet<NodeId>) {
        self.answering_nodes = nodes;
    }

    pub(super) fn has_probe_answer(&self, node: NodeId) -> bool {
        self.answering_nodes.contains(&node)
    }

    /// Returns `None` until a node has sent one.
    pub fn get_roster(&self) -> Option<&Roster> {
        self.roster.as_ref()
    }

    /// Returns the number of timelines at the version of `roster`. Only page servers know it, so
    /// without them it is estimated from the log nodes' last reports.
    pub(super) fn count_timelines(&self, roster: &Roster) -> u64 {
        let reports = (roster.nodes.iter()).filter_map(|it| self.get_last_report(it.spec.id));
        let mut current = (reports.clone()).filter(|it| it.catalog_version >= roster.version);
        (roster.timeline_count)
            .or_else(|| current.find_map(|report| report.timeline_count))
            .unwrap_or_else(|| reports.fold(0, |sum, it| it.replica_count.saturating_add(sum)) / 3)
    }

    /// Returns when the last report arrived.
    pub fn get_last_report_time(&self) -> Option<Instant> {
        self.reports.values().map(|(time, _)| *time).max()
    }

    /// Returns the last report of `node`, however old.
    pub fn get_last_report(&self, node: NodeId) -> Option<&NodeReport> {
        self.reports.get(&node).map(|(_, report)| report)
    }

    /// Returns the report of `node`, unless it is too old to describe the present.
    pub fn get_current_report(&self, now: Instant, node: NodeId) -> Option<&NodeReport> {
        let (time, report) = self.reports.get(&node)?;
        (now - *time < REPORT_LIFETIME).then_some(report)
    }

    /// Iterates over each node's [`Self::get_current_report`].
    pub fn iter_current_reports(&self, now: Instant) -> impl Iterator<Item = &NodeReport> {
        (self.reports.keys()).filter_map(move |&node| self.get_current_report(now, node))
    }
}
