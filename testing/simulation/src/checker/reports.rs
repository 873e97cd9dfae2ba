//! P4: reports are true when published, and the broker neither invents nor reorders them.

use std::collections::BTreeMap;

use walbroker_core::progress::{Progress, Report};
use walbroker_core::{Generation, NodeId, TimelineId};

use crate::world::World;

impl World {
    pub(crate) fn record_publication(
        &mut self,
        timeline: TimelineId,
        node: NodeId,
        generation: Generation,
        progress: Progress,
    ) {
        self.history
            .publications
            .entry((timeline, node))
            .or_default()
            .push((generation, progress));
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
            page_durable_lsn <= self.get_released_lsn(timeline),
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

/// The disk generation of a publication's process, and then the publication's index in time. A
/// replaced machine can run again, and its successor's earlier reports still supersede its own.
type Rank = (Generation, usize);

/// For one subscriber, the rank of the last publication that it received from each publisher.
#[derive(Default)]
pub(crate) struct ReportOrder(BTreeMap<(TimelineId, NodeId), Rank>);

impl ReportOrder {
    pub(crate) fn remove_timeline(&mut self, timeline: TimelineId) {
        self.0.retain(|key, _| key.0 != timeline);
    }

    pub(crate) fn check_report(&mut self, world: &World, report: &Report) {
        let key = (report.timeline, report.node);
        let rank = self.0.entry(key).or_default();
        let publications = &world.history.publications[&key];
        *rank = find_rank(publications, *rank, &report.progress).unwrap_or_else(|| {
            panic!("P4: a subscriber receives an unpublished or superseded {report:?}")
        });
    }
}

/// Returns the lowest rank from `min_rank` on at which `progress` was published.
fn find_rank(
    publications: &[(Generation, Progress)],
    min_rank: Rank,
    progress: &Progress,
) -> Option<Rank> {
    let ranks = publications
        .iter()
        .enumerate()
        .map(|(index, (generation, published))| ((*generation, index), published));
    let is_match =
        |(rank, published): &(Rank, &Progress)| *rank >= min_rank && *published == progress;
    // Most reports follow the last one closely, so only a change of the disk needs the whole list.
    let mut same_disk = ranks
        .clone()
        .skip(min_rank.1)
        .filter(|(rank, _)| rank.0 == min_rank.0);
    let found = same_disk
        .find(is_match)
        .or_else(|| ranks.filter(is_match).min_by_key(|(rank, _)| *rank));
    found.map(|(rank, _)| rank)
}

#[cfg(test)]
mod tests {
    use walbroker_core::Lsn;

    use super::*;

    #[test]
    fn reports_are_ordered_by_disk_and_then_by_time() {
        let build_progress = |lsn| Progress {
            flush_lsn: Lsn(lsn),
            ..Progress::default()
        };
        // The replaced machine publishes LSN 3 after its successor has published LSN 2.
        let publications = [(1, 0), (1, 1), (2, 2), (1, 3), (2, 4)]
            .map(|(generation, lsn)| (Generation(generation), build_progress(lsn)));
        let is_accepted = |lsns: &[u64]| {
            let receive_report = |rank, &lsn| find_rank(&publications, rank, &build_progress(lsn));
            lsns.iter()
                .try_fold(Rank::default(), receive_report)
                .is_some()
        };
        assert!(is_accepted(&[0, 1, 1, 3, 2, 4]));
        for lsns in [&[1, 0][..], &[2, 3], &[4, 2], &[3, 1], &[5]] {
            assert!(!is_accepted(lsns), "{lsns:?}");
        }
    }
}
