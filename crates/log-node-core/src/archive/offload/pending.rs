//! The extents whose bytes are still on the disk.
//!
//! An extent waits for its object, for the checkpoint of its bytes, and for the removal of all
//! earlier bytes. On a slow store these waits overlap. See `journal/disk-pressure.md`.

use std::collections::VecDeque;
use std::ops::Range;

use rustc_hash::FxHashMap;
use walbroker_core::{Lsn, TimelineId};

use super::MAX_WRITE_COUNT;
use crate::LogNode;
use crate::archive::tail_table::TailState;
use crate::context::Context;
use crate::lifecycle::metadata::TailExtent;

#[derive(Debug)]
struct PendingExtent {
    extent: TailExtent,
    /// The node's tail table then counts the extent, so that its object is audited and kept.
    is_stored: bool,
}

/// The pending extents of each timeline, in ascending order.
#[derive(Debug, Default)]
pub(super) struct PendingExtents(FxHashMap<TimelineId, VecDeque<PendingExtent>>);

impl PendingExtents {
    /// Returns the part of `range` that a further extent may hold.
    pub(super) fn find_remainder(
        &self,
        timeline: TimelineId,
        mut range: Range<Lsn>,
    ) -> Option<Range<Lsn>> {
        if let Some(queue) = self.0.get(&timeline) {
            let last = queue.back().filter(|_| queue.len() < MAX_WRITE_COUNT)?;
            range.start = range.start.max(last.extent.range.end);
        }
        Some(range).filter(|range| !range.is_empty())
    }

    pub(super) fn push_extent(&mut self, timeline: TimelineId, extent: TailExtent) {
        self.0
            .entry(timeline)
            .or_default()
            .push_back(PendingExtent {
                extent,
                is_stored: false,
            });
    }

    /// Records the result of the object of `extent`. A failure discards the later extents too.
    pub(super) fn finish_write(
        &mut self,
        context: &mut Context,
        timeline: TimelineId,
        extent: &TailExtent,
        is_stored: bool,
    ) {
        if let Some(queue) = self.0.get_mut(&timeline)
            && let Some(index) = queue
                .iter()
                .position(|pending| pending.extent.tail == extent.tail)
        {
            if is_stored {
                queue[index].is_stored = true;
                context.tails.add_extent(extent);
            } else {
                for pending in queue.drain(index..).filter(|pending| pending.is_stored) {
                    context.release_extent(&pending.extent);
                }
            }
        }
    }
}

impl LogNode {
    /// Frees the bytes whose extents need wait no longer, and discards the obsolete extents.
    pub(super) fn apply_pending_extents(&mut self) {
        let mut queues = std::mem::take(&mut self.offloader.pending.0);
        queues.retain(|&timeline, queue| {
            while let Some(PendingExtent {
                extent,
                is_stored: true,
            }) = queue.front_mut()
                && self.apply_extent(timeline, extent)
            {
                queue.pop_front();
            }
            !queue.is_empty()
        });
        self.offloader.pending.0 = queues;
    }

    /// Gives the replica the prefix of `extent` that it can use now. Returns false if the rest waits.
    fn apply_extent(&mut self, timeline: TimelineId, extent: &mut TailExtent) -> bool {
        let context = &self.context;
        let end_lsn = self
            .replicas
            .get_replica(timeline)
            .filter(|_| context.tails.get_state(context.now, extent.tail) == TailState::Stored)
            .and_then(|replica| replica.find_replaceable_lsn(context, &extent.range));
        let Some(end_lsn) = end_lsn else {
            self.context.release_extent(extent);
            return true;
        };
        if end_lsn > extent.range.start {
            let prefix = TailExtent {
                range: extent.range.start..end_lsn,
                ..extent.clone()
            };
            (extent.offset, extent.range.start) =
                (extent.offset + prefix.get_byte_count(), end_lsn);
            self.update_replica(timeline, |replica, context| {
                replica.add_extent(context, prefix.clone())
            });
            self.context.release_extent(&prefix);
        }
        extent.range.is_empty()
    }
}
