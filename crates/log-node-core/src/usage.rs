//! Sums each tenant's bytes from the positions of the replicas, none of which wakes.
//!
//! **A timeline's count covers every byte that was committed before the census, and no uncommitted
//! one, so it never falls.** A verified quorum includes a replica with the last of those bytes, and
//! so bounds them by its ends. The count is a commit LSN that has reached that bound.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};
use walbroker_catalog::{Catalog, TimelineSpec};
use walbroker_core::protocol::Alarm;
use walbroker_core::{Lsn, Membership, NodeId, TenantId, TimelineId};

use crate::LogNode;

/// The part of a verified replica's progress that a census needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Positions {
    pub flush_lsn: Lsn,
    pub commit_lsn: Lsn,
    /// The end of the log in the store, partial segments included.
    pub uploaded_lsn: Lsn,
    pub start_lsn: Lsn,
}

impl LogNode {
    /// Returns `None` unless the node has a replica with every byte that it has acknowledged.
    pub fn find_positions(&self, timeline: TimelineId) -> Option<Positions> {
        let replica = self.replicas.get_replica(timeline);
        let is_lost = replica.is_some_and(|replica| replica.alarm == Some(Alarm::LogLost));
        let progress = self.find_progress(timeline)?;
        let archived_lsn = match replica {
            Some(replica) => replica.archive.archived_lsn,
            None => {
                (self
                    .hibernating
                    .find_replica(&self.context, timeline)?
                    .metadata)
                    .archived_lsn
            }
        };
        (progress.is_verified && !is_lost).then_some(Positions {
            flush_lsn: progress.flush_lsn,
            commit_lsn: progress.commit_lsn,
            uploaded_lsn: progress.uploaded_lsn.max(archived_lsn),
            start_lsn: progress.start_lsn,
        })
    }
}

/// One tenant's sums. No byte that a branch has inherited counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub timeline_count: u64,
    /// Includes expired log and deleted timelines.
    pub appended_bytes: u64,
    /// Committed, and not trimmed.
    pub retained_bytes: u64,
    /// In segments and partial segments that have not expired, or that branches keep of a deleted timeline.
    pub stored_bytes: u64,
}

/// The question about one timeline, which is repeated until it has an answer.
#[derive(Clone, Debug)]
pub struct Probe {
    pub spec: TimelineSpec,
    /// Into [`Census::appended_bytes`].
    index: usize,
    /// The lowest bound that a quorum has given.
    bound_lsn: Option<Lsn>,
}

impl Probe {
    /// Returns the highest positions among `answers`, if their commit LSN has reached the bound.
    fn resolve_answers(&mut self, answers: &[Option<Positions>]) -> Option<Positions> {
        let membership = &self.spec.membership;
        let has_quorum_up_to = |lsn: &Lsn| {
            membership.has_quorum(|node| {
                let answer = membership.find_index(node).and_then(|index| answers[index]);
                answer.is_some_and(|answer| answer.flush_lsn <= *lsn)
            })
        };
        let end_lsns = answers.iter().flatten().map(|answer| answer.flush_lsn);
        self.bound_lsn = end_lsns
            .filter(has_quorum_up_to)
            .chain(self.bound_lsn)
            .min();
        let highest = answers
            .iter()
            .flatten()
            .copied()
            .reduce(|first, second| Positions {
                flush_lsn: first.flush_lsn.max(second.flush_lsn),
                commit_lsn: first.commit_lsn.max(second.commit_lsn),
                uploaded_lsn: first.uploaded_lsn.max(second.uploaded_lsn),
                start_lsn: first.start_lsn.max(second.start_lsn),
            })?;
        (highest.commit_lsn >= self.bound_lsn?).then_some(highest)
    }
}

/// The result of a [`Census`]. No tenant is in both maps.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct UsageReport {
    pub tenants: BTreeMap<TenantId, Usage>,
    /// For each tenant whose usage is unknown, a timeline without an answer, and its log nodes.
    pub unknown_tenants: BTreeMap<TenantId, (TimelineId, Vec<NodeId>)>,
}

/// One pass over the timelines of a catalog.
#[derive(Debug)]
pub struct Census {
    /// Has every change that was committed before the census.
    catalog: Catalog,
    tenant: Option<TenantId>,
    /// `None` once every timeline has had its probe.
    next_id: Option<TimelineId>,
    /// In id order. They leave the sums again if the timeline's deletion is settled meanwhile.
    appended_bytes: Vec<u64>,
    sums: FxHashMap<TenantId, Usage>,
    /// The deleted timelines of which the census has no count.
    awaited_deletions: Vec<TimelineId>,
}

impl Census {
    /// Starts a census of `tenant`, or of all.
    pub fn new(catalog: Catalog, tenant: Option<TenantId>) -> Self {
        let deletions = catalog.iter_unsettled_deletions();
        let deletions = deletions.filter(|(_, entry)| is_included(tenant, entry.tenant));
        Self {
            sums: sum_retained_logs(&catalog, tenant),
            awaited_deletions: deletions.map(|(timeline, _)| timeline).collect(),
            catalog,
            tenant,
            next_id: Some(TimelineId::default()),
            appended_bytes: Vec::new(),
        }
    }

    /// Scans `count` further timelines of any tenant. Returns `None` after the last.
    pub fn take_probes(&mut self, count: usize) -> Option<Vec<Probe>> {
        let mut specs = self.catalog.iter_timelines_from(self.next_id?);
        let own_specs =
            (specs.by_ref().take(count)).filter(|spec| is_included(self.tenant, spec.tenant));
        let build_probe = |(spec, index)| Probe {
            spec,
            index,
            bound_lsn: None,
        };
        let probes = Vec::from_iter(own_specs.zip(self.appended_bytes.len()..).map(build_probe));
        self.next_id = specs.next().map(|spec| spec.id);
        self.appended_bytes
            .resize(self.appended_bytes.len() + probes.len(), 0);
        Some(probes)
    }

    /// Calls `take_answer` once for each node of each probe, in order. Returns the probes to repeat,
    /// with their members in `current`.
    pub fn handle_answers(
        &mut self,
        mut probes: Vec<Probe>,
        current: &Catalog,
        mut take_answer: impl FnMut(NodeId, TimelineId) -> Option<Positions>,
    ) -> Vec<Probe> {
        probes.retain_mut(|probe| {
            let mut answers = [None; Membership::MAX_NODE_COUNT];
            for (answer, node) in answers.iter_mut().zip(probe.spec.membership.iter_nodes()) {
                *answer = take_answer(node, probe.spec.id);
            }
            if let Some(positions) = probe.resolve_answers(&answers) {
                self.count_timeline(probe, positions);
                return false;
            }
            let spec = current.get_timeline(probe.spec.id);
            match spec {
                Some(spec) => probe.spec = spec,
                None => self.awaited_deletions.push(probe.spec.id),
            }
            spec.is_some()
        });
        probes
    }

    fn count_timeline(&mut self, Probe { spec, index, .. }: &Probe, positions: Positions) {
        let archive_start_lsn = self.catalog.get_archive_start_lsn(spec);
        self.appended_bytes[*index] = positions.commit_lsn - spec.start_lsn;
        let sums = self.sums.entry(spec.tenant).or_default();
        sums.timeline_count += 1;
        sums.appended_bytes += self.appended_bytes[*index];
        sums.retained_bytes += positions.commit_lsn - positions.start_lsn.max(spec.start_lsn);
        sums.stored_bytes += positions.uploaded_lsn - archive_start_lsn.max(spec.start_lsn);
    }

    /// Returns whether `current` has yet to settle a deletion that the census needs.
    pub fn awaits_deletion(&mut self, current: &Catalog) -> bool {
        self.awaited_deletions
            .retain(|&timeline| current.get_unsettled_deletion(timeline).is_some());
        !self.awaited_deletions.is_empty()
    }

    /// Adds the deleted timelines of `current`, which is at least as new as every earlier catalog.
    pub fn finish_report(mut self, current: &Catalog, unanswered: &[Probe]) -> UsageReport {
        let changes = current.iter_timeline_changes(&self.catalog);
        let deleted = changes.filter_map(|(timeline, spec)| spec.is_none().then_some(timeline));
        let settled = FxHashSet::from_iter(
            deleted.filter(|&id| current.get_unsettled_deletion(id).is_none()),
        );
        if !settled.is_empty() {
            let specs = (self.catalog.iter_timelines())
                .filter(|spec| is_included(self.tenant, spec.tenant));
            for (spec, byte_count) in specs.zip(&self.appended_bytes) {
                if settled.contains(&spec.id) {
                    self.sums.entry(spec.tenant).or_default().appended_bytes -= byte_count;
                }
            }
        }
        for (tenant, byte_count) in current.iter_deleted_bytes(self.tenant) {
            self.sums.entry(tenant).or_default().appended_bytes += byte_count;
        }
        self.sums.extend(
            self.tenant
                .filter(|it| !self.sums.contains_key(it))
                .map(|it| (it, Usage::default())),
        );
        let deletions = self.awaited_deletions.iter().filter_map(|&timeline| {
            let entry = current.get_unsettled_deletion(timeline)?;
            Some((entry.tenant, timeline, entry.membership))
        });
        let mut report = UsageReport::default();
        let specs = unanswered.iter().map(|probe| probe.spec);
        for (tenant, timeline, membership) in
            deletions.chain(specs.map(|it| (it.tenant, it.id, it.membership)))
        {
            self.sums.remove(&tenant);
            (report.unknown_tenants.entry(tenant))
                .or_insert_with(|| (timeline, membership.iter_nodes().collect()));
        }
        report.tenants = self.sums.into_iter().collect();
        report
    }
}

/// Counts what branches keep of each deleted timeline, without the bytes that it has inherited itself.
fn sum_retained_logs(catalog: &Catalog, tenant: Option<TenantId>) -> FxHashMap<TenantId, Usage> {
    let mut sums = FxHashMap::<_, Usage>::default();
    for (timeline, ..) in catalog.iter_retained_segments() {
        if let Some(log) = catalog.get_retained_log(timeline)
            && let Some(reader) = catalog.find_live_reader(timeline)
            && is_included(tenant, reader.tenant)
        {
            let fork_lsn = catalog.get_branch(timeline).map(|branch| branch.fork_lsn);
            let start_lsn = log.range.start.max(fork_lsn.unwrap_or_default());
            sums.entry(reader.tenant).or_default().stored_bytes += log.range.end - start_lsn;
        }
    }
    sums
}

fn is_included(selection: Option<TenantId>, tenant: TenantId) -> bool {
    selection.is_none_or(|selected| selected == tenant)
}

#[cfg(test)]
mod tests {
    use walbroker_catalog::testing::build_catalog;
    use walbroker_catalog::{Change, DeletedEnd};
    use walbroker_core::FormatLevel;

    use super::*;

    /// The flushed and the committed LSN of each member, if it answers.
    type Round = [Option<(u64, u64)>; 3];

    fn build_upgraded_catalog() -> (Catalog, TimelineSpec) {
        let mut catalog = build_catalog(3, 3, 1, 1);
        let upgrade = catalog.plan_format_upgrade(FormatLevel::TAGGED);
        catalog.apply_changes([upgrade]).unwrap();
        let spec = catalog.iter_timelines().next().unwrap();
        (catalog, spec)
    }

    fn count_appended_bytes(first: &Catalog, rounds: &[Round], last: &Catalog) -> Option<u64> {
        let mut census = Census::new(first.clone(), None);
        let mut probes = census.take_probes(10).unwrap();
        for round in rounds {
            let mut answers = round.iter();
            probes = census.handle_answers(probes, last, |_, _| {
                answers.next()?.map(|(flush_lsn, commit_lsn)| Positions {
                    flush_lsn: Lsn(flush_lsn),
                    commit_lsn: Lsn(commit_lsn),
                    ..Positions::default()
                })
            });
        }
        let report = census.finish_report(last, &probes);
        assert_eq!(report.tenants.len() + report.unknown_tenants.len(), 1);
        report
            .tenants
            .values()
            .next()
            .map(|usage| usage.appended_bytes)
    }

    #[test]
    fn count_needs_a_commit_that_reaches_the_ends_of_a_quorum() {
        let (catalog, _) = build_upgraded_catalog();
        let count = |rounds: &[Round]| count_appended_bytes(&catalog, rounds, &catalog);
        assert_eq!(count(&[[Some((50, 50)), None, None]]), None);
        assert_eq!(count(&[[Some((50, 50)), Some((40, 40)), None]]), Some(50));
        assert_eq!(
            count(&[[Some((90, 50)), Some((50, 50)), Some((50, 40))]]),
            Some(50)
        );
        // The first replica and the silent one may have committed 90.
        let busy = [Some((90, 50)), Some((50, 50)), None];
        assert_eq!(count(&[busy]), None);
        assert_eq!(
            count(&[busy, [Some((200, 95)), Some((200, 90)), None]]),
            Some(95)
        );
        assert_eq!(
            count(&[busy, [Some((50, 50)), Some((50, 50)), None]]),
            Some(50)
        );
    }

    #[test]
    fn timeline_that_is_deleted_during_the_census_counts_once() {
        let (live, spec) = build_upgraded_catalog();
        let mut unsettled = live.clone();
        unsettled
            .apply_changes([Change::DeleteTimeline(spec.id)])
            .unwrap();
        let mut settled = unsettled.clone();
        let ends = vec![DeletedEnd {
            timeline: spec.id,
            lsn: Lsn(70),
            is_verified: true,
        }];
        let reports = spec
            .membership
            .members
            .map(|node| Change::ReportDeletedEnds {
                node,
                ends: ends.clone(),
            });
        settled.apply_changes(reports).unwrap();
        let (answered, silent) = ([[Some((50, 50)); 3]], [[None; 3]]);
        assert_eq!(count_appended_bytes(&live, &answered, &unsettled), Some(50));
        assert_eq!(count_appended_bytes(&live, &answered, &settled), Some(70));
        assert_eq!(count_appended_bytes(&live, &silent, &unsettled), None);
        assert_eq!(count_appended_bytes(&live, &silent, &settled), Some(70));
        assert_eq!(count_appended_bytes(&unsettled, &[], &unsettled), None);
        assert_eq!(count_appended_bytes(&unsettled, &[], &settled), Some(70));
    }
}
