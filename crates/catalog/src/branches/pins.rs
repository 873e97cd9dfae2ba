//! Which log of its ancestors a branch keeps in the store.
//!
//! A branch **pins** its source from its own first readable LSN to its fork. A live source does not
//! expire past its lowest pin. A deleted one keeps a [`RetainedLog`] and its own entry, and pins its
//! source in turn. A new pin lies within readable log, so what one catalog version permits to delete,
//! every later one does too.

use std::ops::Range;

use walbroker_core::{Lsn, SegmentIndex, SegmentSize, TimelineId, define_message};

use super::Branch;
use crate::tables::Tables;
use crate::{Catalog, TimelineSpec};

/// The source, the first pinned LSN and the branch. The value is the branch's fork.
pub(crate) type PinKey = (TimelineId, (Lsn, TimelineId));

/// The log of a deleted timeline that its branches still read.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RetainedLog {
    pub segment_size: SegmentSize,
    pub range: Range<Lsn>,
}

define_message!(RetainedLog { segment_size = 1, range = 2 });

impl RetainedLog {
    /// Returns whether the object that holds `range` must stay.
    pub fn needs_object(&self, range: &Range<Lsn>) -> bool {
        range.start < self.range.end && self.range.start < range.end
    }
}

impl Tables {
    /// Iterates over the pins on `source`, the lowest first.
    fn iter_pins(&self, source: TimelineId) -> impl Iterator<Item = (PinKey, Lsn)> {
        let pins = self.pins.range((source, Default::default())..);
        pins.map(|(&key, &fork_lsn)| (key, fork_lsn))
            .take_while(move |(key, _)| key.0 == source)
    }

    /// Copies the entry of a live branch, and the lowest pin on `timeline`, which limits its expiry.
    pub(crate) fn copy_branch(&mut self, source: &Self, timeline: TimelineId) {
        let is_live = !source.retained_logs.contains_key(&timeline);
        let branch = source.branches.get(&timeline).filter(|_| is_live);
        self.branches = self.branches.alter(|_| branch.copied(), timeline);
        let outdated_pin = self.iter_pins(timeline).next();
        if let Some((key, _)) = outdated_pin {
            self.pins.remove(&key);
        }
        let lowest_pin = source.iter_pins(timeline).next();
        self.pins.extend(lowest_pin.filter(|_| is_live));
    }
}

impl Catalog {
    /// Returns what the store must keep of the deleted `timeline`.
    pub fn get_retained_log(&self, timeline: TimelineId) -> Option<&RetainedLog> {
        self.tables.retained_logs.get(&timeline)
    }

    /// Returns the log of `timeline` that the store must keep, whether it is live or deleted. That of a live
    /// one has no end. Whatever recovers, checks or deletes log objects selects them by this.
    pub fn find_needed_log(&self, timeline: TimelineId) -> Option<RetainedLog> {
        let live_log = self.get_timeline(timeline).map(|spec| RetainedLog {
            segment_size: spec.segment_size,
            range: self.get_archive_start_lsn(&spec)..Lsn(u64::MAX),
        });
        live_log.or_else(|| self.get_retained_log(timeline).cloned())
    }

    /// Returns `timeline` if it is live, and otherwise a live branch that reads its retained log.
    pub fn find_live_reader(&self, timeline: TimelineId) -> Option<TimelineSpec> {
        let get_branch = |&timeline: &TimelineId| Some(self.find_lowest_pin(timeline)?.1);
        std::iter::successors(Some(timeline), get_branch).find_map(|id| self.get_timeline(id))
    }

    /// Iterates over the live branches.
    pub fn iter_branches(&self) -> impl Iterator<Item = TimelineSpec> {
        (self.tables.branches.keys()).filter_map(|&timeline| self.get_timeline(timeline))
    }

    /// Iterates over the deleted timelines with the complete segments of which they are the owner.
    pub fn iter_retained_segments(
        &self,
    ) -> impl Iterator<Item = (TimelineId, SegmentSize, Range<SegmentIndex>)> {
        self.tables.retained_logs.iter().map(|(&timeline, log)| {
            let fork_lsn = self.get_branch(timeline).map(|branch| branch.fork_lsn);
            let start_lsn = log.range.start.max(fork_lsn.unwrap_or_default());
            let [start, end] =
                [start_lsn, log.range.end].map(|lsn| log.segment_size.get_index(lsn));
            (timeline, log.segment_size, start..end)
        })
    }

    /// Returns the highest fork among the branches that read the objects of `timeline`.
    pub fn find_highest_fork(&self, timeline: TimelineId) -> Option<Lsn> {
        let pins = self.tables.iter_pins(timeline);
        pins.map(|(_, fork_lsn)| fork_lsn).max()
    }

    /// Returns an LSN below which the catalog itself proves the log of `spec` committed, because a branch
    /// has inherited that log or it has expired.
    pub fn find_witnessed_lsn(&self, spec: &TimelineSpec) -> Lsn {
        let fork_lsn = self.find_highest_fork(spec.id).unwrap_or_default();
        fork_lsn.max(self.get_archive_start_lsn(spec))
    }

    /// Returns the first LSN of `timeline` that a branch needs, and that branch. It may be deleted.
    pub(crate) fn find_lowest_pin(&self, timeline: TimelineId) -> Option<(Lsn, TimelineId)> {
        self.tables.iter_pins(timeline).next().map(|(key, _)| key.1)
    }

    pub(super) fn insert_pin(&mut self, timeline: TimelineId, branch: &Branch, lsn: Lsn) {
        if lsn < branch.fork_lsn {
            let key = (branch.source, (lsn, timeline));
            self.tables.pins.insert(key, branch.fork_lsn);
        }
    }

    /// Follows the expiry or deletion of `spec`, whose first readable LSN was `previous_lsn`.
    pub(crate) fn release_pins(&mut self, spec: &TimelineSpec, mut previous_lsn: Lsn) {
        let mut timeline = spec.id;
        loop {
            let branch = self.get_branch(timeline);
            let lsn = match self.get_timeline(timeline) {
                Some(spec) => Some(self.get_archive_start_lsn(&spec)),
                None => self.update_retained_log(timeline, spec.segment_size),
            };
            let Some(branch) = branch.filter(|_| lsn != Some(previous_lsn)) else {
                return;
            };
            let key = (branch.source, (previous_lsn, timeline));
            self.tables.pins.remove(&key);
            if let Some(lsn) = lsn {
                self.insert_pin(timeline, &branch, lsn);
            }
            // A live source decides by itself what it keeps.
            let Some(retained) = self.get_retained_log(branch.source) else {
                return;
            };
            (timeline, previous_lsn) = (branch.source, retained.range.start);
        }
    }

    /// Moves the pins as an expiry of the live branch `timeline` up to `lsn` would, and changes nothing
    /// else. It needs no spec, so a log node can preview the expiry of an ancestor.
    pub fn assume_branch_expiry(&mut self, mut timeline: TimelineId, lsn: Lsn) {
        let Some(branch) = self.get_branch(timeline) else {
            return;
        };
        let previous_lsn = self.tables.archive_starts.get(&timeline).copied();
        let mut previous_lsn = previous_lsn.unwrap_or_default().max(branch.first_lsn);
        let mut lsn = lsn;
        while let Some(branch) = self.get_branch(timeline).filter(|_| lsn > previous_lsn) {
            let find_pinned_lsn = |catalog: &Self| {
                (catalog.find_lowest_pin(branch.source)).map_or(Lsn(u64::MAX), |(lsn, _)| lsn)
            };
            let pinned_lsn = find_pinned_lsn(self);
            let key = (branch.source, (previous_lsn, timeline));
            if self.tables.pins.remove(&key).is_none() {
                return;
            }
            self.insert_pin(timeline, &branch, lsn);
            if self.get_retained_log(branch.source).is_none() {
                return;
            }
            (timeline, previous_lsn, lsn) = (branch.source, pinned_lsn, find_pinned_lsn(self));
        }
    }

    /// Limits the deleted `timeline` to its pins, and returns the lowest.
    fn update_retained_log(
        &mut self,
        timeline: TimelineId,
        segment_size: SegmentSize,
    ) -> Option<Lsn> {
        let Some((start_lsn, _)) = self.find_lowest_pin(timeline) else {
            self.tables.retained_logs.remove(&timeline);
            self.tables.branches.remove(&timeline);
            return None;
        };
        // Most branches of a large family share their fork, and the search then ends at once.
        let previous_end_lsn = self.get_retained_log(timeline).map(|log| log.range.end);
        let end_lsn = previous_end_lsn
            .filter(|&end_lsn| self.tables.iter_pins(timeline).any(|pin| pin.1 == end_lsn))
            .or_else(|| self.find_highest_fork(timeline))?;
        let retained = RetainedLog {
            segment_size,
            range: start_lsn..end_lsn,
        };
        self.tables.retained_logs.insert(timeline, retained);
        Some(start_lsn)
    }

    /// Takes the entries of both `histories`. [`Self::rebuild_pins`] removes those that nothing needs.
    pub(crate) fn merge_branches(&mut self, histories: [&Self; 2]) {
        let [restored, known] = histories.map(|history| history.tables.branches.clone());
        self.tables.branches = restored.union(known);
    }

    /// Derives the pins and retained logs from the live branches. One history may have expired what a
    /// branch of the other reads. That expiry is lowered, because the restored store can have the log.
    pub(crate) fn rebuild_pins(&mut self) {
        let branches = std::mem::take(&mut self.tables.branches);
        self.tables.pins.clear();
        self.tables.retained_logs.clear();
        let specs = branches.keys().filter_map(|&id| self.get_timeline(id));
        let mut specs = Vec::from_iter(specs);
        self.tables.branches = (specs.iter().map(|spec| (spec.id, branches[&spec.id]))).collect();
        // The first visit of an ancestor then has its lowest pin.
        specs.sort_by_cached_key(|spec| self.get_archive_start_lsn(spec));
        let (mut visited, mut deleted) = (rustc_hash::FxHashSet::default(), Vec::new());
        for spec in specs {
            let (mut timeline, lsn) = (spec.id, self.get_archive_start_lsn(&spec));
            while visited.insert(timeline) {
                match self.get_timeline(timeline) {
                    // A chain with a gap can lack the entry of a branch, whose log then seems to begin
                    // at its fork. A new entry would expire what lies below `lsn`.
                    Some(_) => {
                        if let Some(start_lsn) = self.tables.archive_starts.get_mut(&timeline) {
                            *start_lsn = lsn.min(*start_lsn);
                        }
                    }
                    None => deleted.push((timeline, spec.segment_size)),
                }
                let Some(&branch) = branches.get(&timeline) else {
                    break;
                };
                self.tables.branches.insert(timeline, branch);
                self.insert_pin(timeline, &branch, lsn);
                if lsn >= branch.fork_lsn {
                    break;
                }
                timeline = branch.source;
            }
        }
        for (timeline, segment_size) in deleted {
            self.update_retained_log(timeline, segment_size);
        }
    }
}
