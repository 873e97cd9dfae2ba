//! The positions of a view's timelines.
//!
//! A *sparse* run has only the timelines that have changed since the run before it, and names the deleted
//! ones. A *complete* run has every timeline, and hides the positions in older runs.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::{EitherOrBoth, Itertools};
use walbroker_core::{CatalogVersion, Lsn, TimelineId};
use walbroker_page_core::{Checkpoint, CheckpointView, ReplayPosition};

use super::run::Run;
use super::view::ShardView;

/// A timeline whose LSN differs between two views. `None` stands for a view that lacks it.
#[derive(Clone, Copy, Debug)]
pub(super) struct PositionChange {
    pub(super) timeline: TimelineId,
    pub(super) old_lsn: Option<Lsn>,
    pub(super) new_lsn: Option<Lsn>,
}

impl CheckpointView for ShardView {
    fn get_manifest_number(&self) -> u64 {
        self.manifest_number
    }

    fn get_catalog_version(&self) -> CatalogVersion {
        self.catalog_version
    }

    fn find_position(&self, timeline: TimelineId) -> Option<ReplayPosition> {
        let (run, index) = self.find_row(timeline)?;
        Some(run.timelines.get_position(index))
    }

    fn iter_positions(&self) -> impl Iterator<Item = ReplayPosition> {
        let runs = &self.runs[self.find_complete_run_index()..];
        let rows = runs.iter().enumerate().map(|(run_index, run)| {
            let ids = run.timelines.ids.iter().enumerate();
            let deleted = run.get_deleted_timelines().iter();
            (ids.map(move |(index, &id)| (id, Reverse(run_index), Some(index))))
                .merge(deleted.map(move |&id| (id, Reverse(run_index), None)))
        });
        let newest_rows = rows.kmerge().dedup_by(|left, right| left.0 == right.0);
        newest_rows.filter_map(move |(_, Reverse(run_index), index)| {
            Some(runs[run_index].timelines.get_position(index?))
        })
    }

    fn list_reverted_timelines(&self, previous: &Self) -> Vec<TimelineId> {
        // Only the replaced runs can hold a position that this view lacks.
        let replaced = previous.iter_runs_outside(self);
        let timelines = replaced.map(|run| run.timelines.ids.iter().copied());
        let is_reverted = |&timeline: &_| self.find_lsn(timeline) < previous.find_lsn(timeline);
        timelines.kmerge().dedup().filter(is_reverted).collect()
    }

    fn is_fallback(&self) -> bool {
        self.is_fallback
    }

    fn set_fallback(&mut self, is_fallback: bool) {
        self.is_fallback = is_fallback;
    }
}

impl ShardView {
    /// Returns the LSN of [`CheckpointView::find_position`].
    pub fn find_lsn(&self, timeline: TimelineId) -> Option<Lsn> {
        let (run, index) = self.find_row(timeline)?;
        Some(run.timelines.rows[index].lsn)
    }

    /// Returns whether `other` has the same timelines at the same LSNs, as after a claim or a merge.
    pub fn has_same_positions(&self, other: &Self) -> bool {
        self.iter_position_changes(other).next().is_none()
    }

    /// Returns whether `changes`, which start at `base`, reach every position of this view.
    pub fn is_covered_by(&self, base: &Self, changes: &Checkpoint) -> bool {
        let positions = changes.timelines.iter().map(|entry| &entry.position);
        let pairs = (self.iter_position_changes(base))
            .merge_join_by(positions, |change, it| change.timeline.cmp(&it.timeline));
        pairs
            .map(EitherOrBoth::left_and_right)
            .all(|(change, position)| {
                change.is_none_or(|change| {
                    change.new_lsn.is_none()
                        || (change.old_lsn..=position.map(|it| it.lsn)).contains(&change.new_lsn)
                })
            })
    }

    /// Returns the bytes of log that this view covers beyond `previous`, in the timelines of both.
    pub fn count_log_bytes_since(&self, previous: &Self) -> u64 {
        let changes = self.iter_position_changes(previous);
        (changes.filter_map(|change| change.new_lsn?.0.checked_sub(change.old_lsn?.0))).sum()
    }

    /// Iterates in id order. It visits only the runs that the views do not share, unless one is complete.
    pub(super) fn iter_position_changes<'a>(
        &'a self,
        previous: &'a Self,
    ) -> impl Iterator<Item = PositionChange> + 'a {
        let mut runs: Vec<&Arc<Run>> = (self.iter_runs_outside(previous))
            .chain(previous.iter_runs_outside(self))
            .collect();
        if runs.iter().any(|run| run.is_complete()) {
            runs = self.runs.iter().chain(&previous.runs).collect();
        }
        let columns = runs.into_iter();
        let columns = columns.flat_map(|run| [&run.timelines.ids[..], run.get_deleted_timelines()]);
        let changes = columns.kmerge().dedup().map(|&timeline| PositionChange {
            timeline,
            old_lsn: previous.find_lsn(timeline),
            new_lsn: self.find_lsn(timeline),
        });
        changes.filter(|change| change.old_lsn != change.new_lsn)
    }

    /// Returns the timelines that have no position, although a run names them.
    pub(super) fn list_deleted_timelines(&self) -> BTreeSet<TimelineId> {
        let named = self.runs.iter().flat_map(|run| run.get_deleted_timelines());
        let mut timelines = BTreeSet::from_iter(named.copied());
        let complete_index = self.find_complete_run_index();
        for run in &self.runs[..complete_index] {
            let listed = self.runs[complete_index].timelines.ids.iter();
            let pairs = run.timelines.ids.iter().merge_join_by(listed, Ord::cmp);
            timelines.extend(pairs.filter_map(EitherOrBoth::just_left));
        }
        timelines.retain(|&timeline| self.find_row(timeline).is_none());
        timelines
    }

    /// Returns the index of the newest complete run, or 0.
    fn find_complete_run_index(&self) -> usize {
        (self.runs.iter().rposition(|run| run.is_complete())).unwrap_or(0)
    }

    fn find_row(&self, timeline: TimelineId) -> Option<(&Run, usize)> {
        for run in self.runs.iter().rev() {
            if let Some(index) = run.timelines.find_index(timeline) {
                return Some((run, index));
            }
            if run.is_complete() || run.get_deleted_timelines().binary_search(&timeline).is_ok() {
                break;
            }
        }
        None
    }
}
