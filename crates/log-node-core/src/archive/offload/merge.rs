//! Joins a replica's extents. Each costs a GET in every read, and space in every metadata write.

use std::ops::Range;

use walbroker_core::{Instant, Lsn, TimelineId};

use super::{MAX_REWRITE_EXTENT_COUNT, REWRITE_DELAY, TailSource};
use crate::LogNode;
use crate::archive::tail_table::MAX_SETTLED_EXTENT_COUNT;
use crate::lifecycle::metadata::TailExtent;

/// A replica with this many extents offloads nothing until they are merged. It also bounds the
/// inputs of one merge, because a disk of version 0.4.0 can hold a list of any length.
pub(super) const MAX_EXTENT_COUNT: usize = 128;

#[derive(Debug, Default)]
pub(super) struct ExtentMerger {
    is_active: bool,
    /// `None` unless the last merge has failed.
    retry_time: Option<Instant>,
    /// The last timeline of the last merge.
    cursor: Option<TimelineId>,
}

impl ExtentMerger {
    pub(super) fn finish_merge(&mut self, now: Instant, is_complete: bool) {
        self.is_active = false;
        self.retry_time = (!is_complete).then_some(now + REWRITE_DELAY);
    }
}

/// Returns the extents to join. One that outweighs all later ones is spared, so that a byte is
/// copied only a few times.
fn select_merge_inputs(extents: &[TailExtent]) -> Option<&[TailExtent]> {
    if extents.len() <= MAX_SETTLED_EXTENT_COUNT {
        return None;
    }
    let end_lsn = extents.last()?.range.end;
    let spared_count = extents
        .iter()
        .take(MAX_SETTLED_EXTENT_COUNT / 2)
        .take_while(|extent| extent.get_byte_count() > end_lsn - extent.range.end)
        .count();
    Some(&extents[spared_count..extents.len().min(MAX_EXTENT_COUNT)])
}

impl LogNode {
    pub(super) fn maintain_merge(&mut self) {
        let (merger, timelines) = (
            &self.offloader.merger,
            &mut self.context.tails.fragmented_timelines,
        );
        if merger.is_active
            || merger
                .retry_time
                .is_some_and(|time| self.context.now < time)
            || !self.offloader.writes.has_capacity()
        {
            return;
        }
        let mut candidates = Vec::new();
        timelines.retain(|&timeline| {
            let inputs = self
                .replicas
                .get_replica(timeline)
                .and_then(|replica| select_merge_inputs(replica.get_extents()));
            candidates.extend(inputs.map(|inputs| (timeline, inputs)));
            inputs.is_some()
        });
        let first_index =
            candidates.partition_point(|(timeline, _)| Some(*timeline) <= merger.cursor);
        candidates.rotate_left(first_index);
        // After a failure there is one timeline, so that an unreadable extent blocks no other.
        let max_bytes = merger.retry_time.map_or(self.get_object_bytes(), |_| 0);
        let mut ranges = Vec::<(_, Range<Lsn>)>::new();
        let (mut extent_count, mut byte_count) = (0, 0);
        for (timeline, inputs) in candidates {
            let range = inputs[0].range.start..inputs[inputs.len() - 1].range.end;
            extent_count += inputs.len();
            byte_count += range.end - range.start;
            ranges.push((timeline, range));
            if byte_count >= max_bytes || extent_count >= MAX_REWRITE_EXTENT_COUNT {
                break;
            }
        }
        if let Some(&(timeline, _)) = ranges.last() {
            let merger = &mut self.offloader.merger;
            (merger.is_active, merger.cursor) = (true, Some(timeline));
            self.start_tail_write(TailSource::AdjacentExtents, ranges);
        }
    }
}
