//! Branches: timelines whose log begins with the bytes of another.
//!
//! A branch's own log starts at its fork, which is its `start_lsn`. Its replicas hold no earlier byte,
//! and read those from the objects of its ancestors. **The store has every inherited byte before the
//! branch exists,** so a branch needs no ancestor's replica, and no repair can replace those bytes.
//! [`pins`] keeps the objects. See `journal/branches.md`.

mod pins;
mod start_recovery;
#[cfg(test)]
mod tests;

use std::ops::Range;

use serde::{Deserialize, Serialize};
use walbroker_core::{FormatLevel, Lsn, SegmentIndex, SegmentSize, TimelineId, define_message};

pub(super) use self::pins::PinKey;
pub use self::pins::RetainedLog;
use super::{Catalog, CatalogError, Change, ConsumerSpec, TimelineRequest, TimelineSpec};

/// A branch whose first segment has this many inherited parts merges the small ones for its own branches.
const MAX_UNMERGED_PART_COUNT: usize = 4;

/// The origin of a branch. It never changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Branch {
    /// The timeline that was branched. It may have been deleted since.
    pub parent: TimelineId,
    /// The end of the inherited bytes.
    pub fork_lsn: Lsn,
    /// See [`Fork::unix_millis`].
    pub unix_millis: u64,
    /// The parent's first readable LSN at the creation.
    pub(super) first_lsn: Lsn,
    /// The nearest ancestor that has written a byte below `fork_lsn`.
    pub source: TimelineId,
    /// The objects of `source` hold the bytes from here to `fork_lsn`. Its own entry locates earlier ones.
    source_lsn: Lsn,
    /// See [`Branch::get_merge_range`].
    merge_lsn: Lsn,
    /// Whether log below `first_lsn` has existed.
    has_expired_log: bool,
}

define_message!(Branch {
    parent = 1,
    fork_lsn = 2,
    first_lsn = 3,
    source = 4,
    source_lsn = 5,
    merge_lsn = 6,
    unix_millis = 7,
    has_expired_log = 8,
});

impl Branch {
    /// Returns the first readable LSN at the creation.
    pub fn get_first_lsn(&self) -> Lsn {
        self.first_lsn
    }

    /// Returns the inherited bytes that this timeline must store as its own before it is branched in
    /// its first segment. That bounds the objects of a read at any depth. It is usually empty.
    pub fn get_merge_range(&self) -> Range<Lsn> {
        self.merge_lsn..self.fork_lsn
    }
}

/// Makes `timeline`, which the same proposal creates, a branch of `parent`.
///
/// Its author has seen a replica of `parent` report the log below `lsn` as stored, unless `parent` has
/// inherited all of that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fork {
    pub timeline: TimelineId,
    pub parent: TimelineId,
    pub lsn: Lsn,
    /// A time by which every byte below `lsn` was committed: the requested one, or that of the request.
    pub unix_millis: u64,
}

impl Catalog {
    /// Returns the origin of `timeline`, if it is a branch.
    pub fn get_branch(&self, timeline: TimelineId) -> Option<Branch> {
        self.tables.branches.get(&timeline).copied()
    }

    /// Returns the creation and the change that one proposal needs for `fork`. It needs only the
    /// parent's entry. Without a `consumer`, the branch is in its parent's shard.
    pub fn plan_branch(
        &self,
        fork: Fork,
        consumer: Option<ConsumerSpec>,
    ) -> Result<(TimelineRequest, Change), CatalogError> {
        self.require_format_level(FormatLevel::TAGGED)?;
        let parent = self.check_fork(fork, consumer)?;
        let request = TimelineRequest {
            tenant: parent.tenant,
            segment_size: parent.segment_size,
            start_lsn: parent.segment_size.round_down(fork.lsn),
            consumer: consumer.or(Some(parent.consumer)),
            ..TimelineRequest::new(fork.timeline)
        };
        Ok((request, Change::ForkTimeline(fork)))
    }

    /// Returns the timeline whose objects include the complete segment `index` of `timeline`.
    pub fn find_segment_owner(
        &self,
        timeline: TimelineId,
        segment_size: SegmentSize,
        index: SegmentIndex,
    ) -> TimelineId {
        let range = segment_size.get_range(index);
        self.get_branch(timeline)
            .filter(|branch| range.end <= branch.fork_lsn)
            .and_then(|_| {
                self.iter_sources(timeline)
                    .find(|it| it.source_lsn <= range.start)
            })
            .map_or(timeline, |branch| branch.source)
    }

    /// Splits `range`, which lies in the incomplete segment of `timeline`, by the timeline whose partial
    /// segments hold each part. That timeline may have replaced them by its complete segment.
    pub fn list_partial_owners(
        &self,
        timeline: TimelineId,
        mut range: Range<Lsn>,
    ) -> Vec<(TimelineId, Range<Lsn>)> {
        let fork_lsn = self.get_branch(timeline).map(|branch| branch.fork_lsn);
        let own_objects = (timeline, fork_lsn.unwrap_or_default());
        let inherited = self.iter_sources(timeline);
        let inherited = inherited.map(|branch| (branch.source, branch.source_lsn));
        let mut parts = Vec::new();
        for (owner, start_lsn) in std::iter::once(own_objects).chain(inherited) {
            let start_lsn = start_lsn.max(range.start);
            if start_lsn < range.end {
                parts.push((owner, start_lsn..range.end));
                range.end = start_lsn;
            }
            if range.is_empty() {
                break;
            }
        }
        // The range has expired, and an ancestor's entry is gone. Its read finds no object.
        parts.extend((!range.is_empty()).then_some((timeline, range)));
        parts.reverse();
        parts
    }

    /// Returns `timeline`, or the ancestor that has written its byte before the readable `end_lsn`.
    pub fn find_author(&self, timeline: TimelineId, end_lsn: Lsn) -> TimelineId {
        let branches = self.iter_sources(timeline);
        let branch = branches.take_while(|branch| end_lsn <= branch.fork_lsn);
        branch.last().map_or(timeline, |branch| branch.source)
    }

    /// Returns whether `spec`, or an ancestor, has had log below its first readable LSN.
    pub fn has_expired_log(&self, spec: &TimelineSpec) -> bool {
        let lsn = self.get_archive_start_lsn(spec);
        match self.get_branch(spec.id) {
            Some(branch) => branch.has_expired_log || lsn > branch.first_lsn,
            None => lsn > spec.start_lsn,
        }
    }

    /// Iterates over the entries of `timeline` and of the ancestors from which it inherits.
    fn iter_sources(&self, timeline: TimelineId) -> impl Iterator<Item = Branch> {
        let get_next = |branch: &Branch| self.get_branch(branch.source);
        std::iter::successors(self.get_branch(timeline), get_next)
    }

    /// Returns the parent.
    fn check_fork(
        &self,
        fork: Fork,
        consumer: Option<ConsumerSpec>,
    ) -> Result<TimelineSpec, CatalogError> {
        let parent = self.require_timeline(fork.parent)?;
        let is_shard = |consumer| matches!(consumer, ConsumerSpec::Shard(_));
        let has_pages = consumer.is_none_or(is_shard);
        // Only a pin keeps the parent's page snapshot, and a branch that inherits no byte has none.
        let start_lsn = self.get_archive_start_lsn(&parent)
            + u64::from(has_pages && self.has_expired_log(&parent));
        let child = TimelineSpec {
            id: fork.timeline,
            start_lsn: fork.lsn,
            consumer: consumer.unwrap_or(parent.consumer),
            ..parent
        };
        if fork.timeline == fork.parent {
            Err(CatalogError::DuplicateTimeline(fork.timeline))
        } else if parent.is_postgres() {
            Err(CatalogError::PostgresBranch(parent.id))
        } else if child.is_postgres() {
            Err(CatalogError::PostgresBranchId(fork.timeline))
        } else if has_pages && !(is_shard(parent.consumer) && child.consumer == parent.consumer) {
            Err(CatalogError::PageServerBranch(parent.id))
        } else if fork.lsn < start_lsn {
            let lsn = fork.lsn;
            Err(CatalogError::ForkBeforeStart { lsn, start_lsn })
        } else {
            Ok(parent)
        }
    }

    pub(super) fn fork_timeline(&mut self, fork: Fork) -> Result<(), CatalogError> {
        let mut spec = self.require_timeline(fork.timeline)?;
        let parent = self.check_fork(fork, Some(spec.consumer))?;
        let size = parent.segment_size;
        let segment_lsn = size.round_down(fork.lsn);
        if (spec.tenant, spec.segment_size, spec.start_lsn) != (parent.tenant, size, segment_lsn)
            || self.get_branch(spec.id).is_some()
            || self.find_lowest_pin(spec.id).is_some()
        {
            return Err(CatalogError::InvalidFork(spec.id));
        }
        let (source, source_lsn) = self.locate_last_byte(&parent, fork.lsn);
        let mut branch = Branch {
            parent: parent.id,
            fork_lsn: fork.lsn,
            unix_millis: fork.unix_millis,
            first_lsn: self.get_archive_start_lsn(&parent),
            source,
            source_lsn,
            merge_lsn: fork.lsn,
            has_expired_log: self.has_expired_log(&parent),
        };
        self.tables.branches.insert(spec.id, branch);
        let parts = self.list_partial_owners(spec.id, segment_lsn..fork.lsn);
        branch.merge_lsn = find_merge_lsn(&parts, fork.lsn);
        self.tables.branches.insert(spec.id, branch);
        self.insert_pin(spec.id, &branch, branch.first_lsn);
        spec.start_lsn = fork.lsn;
        self.put_timeline(spec);
        Ok(())
    }

    /// Returns the `source` and `source_lsn` of a branch of `parent` at `fork_lsn`.
    fn locate_last_byte(&self, parent: &TimelineSpec, fork_lsn: Lsn) -> (TimelineId, Lsn) {
        let first_segment_lsn = parent.segment_size.round_down(parent.start_lsn);
        if fork_lsn == self.get_archive_start_lsn(parent) {
            return (parent.id, fork_lsn);
        }
        if fork_lsn <= parent.start_lsn {
            // A later ancestor may have a copy of the byte, and would be pinned without need.
            let branch = self.iter_sources(parent.id).find(|branch| {
                let origin = self.get_branch(branch.source);
                origin.is_none_or(|origin| origin.fork_lsn < fork_lsn)
            });
            let branch = branch.expect("an entry locates each readable byte below start_lsn");
            return (branch.source, branch.source_lsn);
        }
        let is_in_first_segment = parent.segment_size.round_down(fork_lsn) == first_segment_lsn;
        let branch = self.get_branch(parent.id).filter(|_| is_in_first_segment);
        let lsn = branch.map_or(first_segment_lsn, |branch| branch.merge_lsn);
        (parent.id, lsn)
    }
}

/// Returns the start of the `parts` to merge. Each part that stays has more than twice the bytes of all
/// later ones, so a chain of branches copies a byte a logarithmic number of times.
fn find_merge_lsn(parts: &[(TimelineId, Range<Lsn>)], fork_lsn: Lsn) -> Lsn {
    let mut ranges = parts.iter().map(|(_, range)| range);
    ranges
        .find(|range| range.end - range.start <= 2 * (fork_lsn - range.end))
        .filter(|_| parts.len() >= MAX_UNMERGED_PART_COUNT)
        .map_or(fork_lsn, |range| range.start)
}
