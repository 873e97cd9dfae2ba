//! Branches: the store has each inherited byte with its parent's value from the creation on, and keeps
//! of a deleted timeline only what a branch reads.
//!
//! The model is the tree of forks. It shares no code with the catalog's pins.

use std::ops::Range;

use walbroker_catalog::{Catalog, Fork, TimelineSpec};
use walbroker_core::{Lsn, SegmentIndex, TimelineId};

use crate::SEGMENT_BYTES;
use crate::branches::find_segment_key;
use crate::timeline::round_to_segment;
use crate::world::World;

/// The origin of a branch, which may have been deleted since.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ForkRecord {
    parent: TimelineId,
    lsn: Lsn,
    /// The parent's first readable LSN at that time.
    first_lsn: Lsn,
}

impl World {
    /// Gives the new branch its parent's committed bytes. `previous` is the catalog before it.
    pub(crate) fn record_fork(&mut self, previous: &Catalog, fork: Fork) {
        let (timeline, parent, lsn) = (fork.timeline, fork.parent, fork.lsn);
        let committed = self.history.committed_logs[&parent].get(..lsn.0 as usize);
        let inherited = committed
            .unwrap_or_else(|| panic!("branches: {timeline} forks above the commits of {parent}"));
        let inherited = inherited.to_vec();
        self.history.committed_logs.insert(timeline, inherited);
        let parent_spec = previous.get_timeline(parent).expect("the parent is live");
        let first_lsn = previous.get_archive_start_lsn(&parent_spec);
        assert_eq!(
            self.find_archive_start_lsn(timeline),
            Some(first_lsn),
            "branches: {timeline} does not start where {parent} does"
        );
        let record = ForkRecord {
            parent,
            lsn,
            first_lsn,
        };
        self.history.forks.insert(timeline, record);
        self.coverage.count_path(match self.is_branch(parent) {
            true => "fork.of_branch",
            false => "fork.of_root",
        });
        self.check_inherited_bytes("the creation");
    }

    pub(crate) fn is_branch(&self, timeline: TimelineId) -> bool {
        self.history.forks.contains_key(&timeline)
    }

    /// Returns the first LSN of `spec` that has ever been readable.
    pub(crate) fn get_first_lsn(&self, spec: &TimelineSpec) -> Lsn {
        let record = self.history.forks.get(&spec.id);
        record.map_or(spec.start_lsn, |record| record.first_lsn)
    }

    /// Returns the first LSN of `timeline` that is not inherited, or zero if it is no branch.
    pub(crate) fn get_fork_lsn(&self, timeline: TimelineId) -> Lsn {
        let record = self.history.forks.get(&timeline);
        record.map_or(Lsn(0), |record| record.lsn)
    }

    /// Returns the LSN below which no consumer needs the log. A simulated branch has no consumer.
    pub(crate) fn get_released_lsn(&self, timeline: TimelineId) -> Lsn {
        match self.is_branch(timeline) {
            true => self.get_committed_lsn(timeline),
            false => self.store.manifests[&timeline].lsn,
        }
    }

    /// Returns the range that spans the readable log of all live descendants of `ancestor`, up to where
    /// each leaves it. One that leaves it within its own inherited log needs only earlier ancestors.
    pub(crate) fn find_inherited_range(&self, ancestor: TimelineId) -> Option<Range<Lsn>> {
        let forks = &self.history.forks;
        let ranges = forks.keys().filter_map(|&descendant| {
            let start_lsn = self.find_archive_start_lsn(descendant)?;
            let (mut timeline, mut end_lsn) = (descendant, Lsn(u64::MAX));
            while timeline != ancestor {
                let record = forks.get(&timeline)?;
                (timeline, end_lsn) = (record.parent, end_lsn.min(record.lsn));
            }
            let is_needed = end_lsn > start_lsn.max(self.get_fork_lsn(ancestor));
            (descendant != ancestor && is_needed).then_some(start_lsn..end_lsn)
        });
        ranges.reduce(|left, right| left.start.min(right.start)..left.end.max(right.end))
    }

    /// Returns whether the deleted `timeline` may keep an object with `range`.
    pub(crate) fn is_inherited(&self, timeline: TimelineId, range: Range<Lsn>) -> bool {
        self.find_inherited_range(timeline)
            .is_some_and(|inherited| range.start < inherited.end && inherited.start < range.end)
    }

    /// Reads each live branch's inherited bytes from the objects that the catalog names.
    pub(crate) fn check_inherited_bytes(&self, observer: &str) {
        for (&timeline, record) in &self.history.forks {
            let Some(start_lsn) = self.find_archive_start_lsn(timeline) else {
                continue;
            };
            let segment_lsn = round_to_segment(record.lsn);
            let indexes = start_lsn.0 / SEGMENT_BYTES..segment_lsn.0 / SEGMENT_BYTES;
            let segments = indexes.map(|index| {
                let (owner, _) = find_segment_key(&self.catalog, timeline, SegmentIndex(index));
                (
                    owner,
                    Lsn(index * SEGMENT_BYTES)..Lsn((index + 1) * SEGMENT_BYTES),
                )
            });
            let prefix = segment_lsn.max(start_lsn).min(record.lsn)..record.lsn;
            for (owner, range) in segments.chain(self.catalog.list_partial_owners(timeline, prefix))
            {
                let data = self.read_objects(owner, range.clone());
                assert!(
                    data.is_some_and(|data| self.is_committed(timeline, range.start, &data)),
                    "branches: after {observer}, the objects of {owner} lack {range:?} of {timeline}"
                );
            }
        }
    }

    /// Returns `range`, which lies in one segment, from the objects of `owner` and without a fault.
    fn read_objects(&self, owner: TimelineId, range: Range<Lsn>) -> Option<Vec<u8>> {
        let key = (owner, SegmentIndex(range.start.0 / SEGMENT_BYTES));
        let segment = self.store.segments.get(&key);
        let segment = segment.map(|data| (round_to_segment(range.start), data));
        let partials = self.store.partials.iter().filter(|(key, _)| key.0 == owner);
        let objects = partials.map(|(key, data)| (key.1, data)).chain(segment);
        let mut output = Vec::new();
        while range.start + (output.len() as u64) < range.end {
            let lsn = range.start + output.len() as u64;
            let (start_lsn, data) = (objects.clone()).find(|&(start_lsn, data)| {
                (start_lsn..start_lsn + data.len() as u64).contains(&lsn)
            })?;
            output.extend(&data[(lsn - start_lsn) as usize..]);
        }
        output.truncate((range.end - range.start) as usize);
        Some(output)
    }
}
