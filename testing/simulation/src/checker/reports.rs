//! P4: reports are true when published, and the broker neither invents nor reorders them.

use std::collections::BTreeMap;

use walbroker_core::progress::{Progress, Report};
use walbroker_core::{NodeId, TimelineId};

use crate::world::World;

impl World {
    pub(crate) fn record_publication(
        &mut self,
        timeline: TimelineId,
        node: NodeId,
        progress: Progress,
    ) {
        self.history
            .publications
            .entry((timeline, node))
            .or_default()
            .push(progress);
    }

    /// Checks a log node's report against its disk and the object store.
    pub(crate) fn check_progress(
        &mut self,
        timeline: TimelineId,
        node: NodeId,
        progress: &Progress,
    ) {
        let Some(stored_lsn) = self.find_stored_lsn(timeline) else {
            return;
        };
        let Progress {
            uploaded_lsn,
            page_durable_lsn,
            flush_lsn,
            commit_lsn,
            ..
        } = *progress;
        assert!(
            uploaded_lsn <= stored_lsn || self.history.incomplete_timelines.contains(&timeline),
            "P2: node {node} reports uploaded_lsn {uploaded_lsn} of {timeline}, but the segments end at {stored_lsn}"
        );
        assert!(
            page_durable_lsn <= self.store.manifests[&timeline].lsn,
            "P4: node {node} reports page_durable_lsn {page_durable_lsn} of {timeline} without a checkpoint"
        );
        if let Some(log) = self.disks[&node].logs.get(&timeline).cloned() {
            assert!(
                flush_lsn <= log.get_end_lsn()
                    || Some(&flush_lsn) <= self.disks[&node].truncated_end_lsns.get(&timeline),
                "P4: node {node} reports flush_lsn {flush_lsn} of {timeline} beyond its disk"
            );
            let start_lsn = log.start_lsn;
            let data = log.read_range(start_lsn..commit_lsn).unwrap_or_default();
            self.check_committed("a report", timeline, start_lsn, data);
            // The commit is claimed even if the report's batch has discarded its bytes.
            self.check_committed("a report", timeline, commit_lsn, &[]);
        }
    }
}

/// For one subscriber, the index of the last publication that it received from each publisher.
#[derive(Default)]
pub(crate) struct ReportOrder(BTreeMap<(TimelineId, NodeId), usize>);

impl ReportOrder {
    pub(crate) fn remove_timeline(&mut self, timeline: TimelineId) {
        self.0.retain(|key, _| key.0 != timeline);
    }

    pub(crate) fn check_report(&mut self, world: &World, report: &Report) {
        let key = (report.timeline, report.node);
        let index = self.0.entry(key).or_default();
        let offset = world.history.publications[&key][*index..]
            .iter()
            .position(|progress| *progress == report.progress);
        *index += offset.unwrap_or_else(|| {
            panic!("P4: a subscriber receives an unpublished or superseded {report:?}")
        });
    }
}
