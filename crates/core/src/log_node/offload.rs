//! Moving checkpointed, incomplete segments to the object store under disk pressure, and rewriting
//! the objects of which little is still needed.

use std::cmp::Reverse;
use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashSet;

use super::metadata::TailExtent;
use super::transfers::TransferQueue;
use super::{Action, LogNode};
use crate::storage::{MAX_PUT_DELAY, TailId};
use crate::{Instant, Lsn, TimelineId};

/// The objects in flight. With one, the latency of its reads and PUT limits the append rate.
const MAX_WRITE_COUNT: usize = 4;
/// Segments that began together tend to complete together, which empties objects without a copy.
const REWRITE_DELAY: Duration = Duration::from_secs(5);
/// Each extent of a rewrite costs one GET.
const MAX_REWRITE_EXTENT_COUNT: usize = 1024;
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// A failed PUT can still land and a DELETE can fail, so unreferenced objects are listed.
const LISTING_INTERVAL: Duration = Duration::from_secs(30);

/// A tail object that is being written.
#[derive(Debug)]
struct TailWrite {
    source: TailSource,
    extents: Vec<(TimelineId, TailExtent)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum TailSource {
    Disk,
    SparseObjects,
}

#[derive(Debug, Default)]
struct Rewriter {
    is_active: bool,
    /// `None` while the stored bytes are within their limit.
    due_time: Option<Instant>,
    /// The first input of the last rewrite.
    cursor: Option<TailId>,
    has_failed: bool,
}

#[derive(Debug)]
pub(super) struct Offloader {
    start_time: Instant,
    writes: TransferQueue<TailId, (), TailWrite>,
    /// The timelines with an offload in `writes`.
    offloading_timelines: FxHashSet<TimelineId>,
    /// The bytes that `writes` are moving off the disk.
    offloading_bytes: u64,
    rewriter: Rewriter,
    object_count: u64,
    next_offload_time: Instant,
    /// `None` while a listing is in flight, and while the node has never had a tail object.
    next_listing_time: Option<Instant>,
}

impl Offloader {
    pub(super) fn new(now: Instant, transfer_bytes: u64) -> Self {
        Self {
            start_time: now,
            writes: TransferQueue::new(MAX_WRITE_COUNT, transfer_bytes),
            offloading_timelines: FxHashSet::default(),
            offloading_bytes: 0,
            rewriter: Rewriter::default(),
            object_count: 0,
            next_offload_time: now,
            next_listing_time: Some(now),
        }
    }
}

impl LogNode {
    pub(super) fn maintain_tails(&mut self) {
        let now = self.context.now;
        if self
            .offloader
            .next_listing_time
            .take_if(|time| *time <= now)
            .is_some()
        {
            self.context.actions.push_back(Action::ListTails);
        }
        self.maintain_rewrite();
        while self.has_disk_pressure()
            && self.offloader.writes.has_capacity()
            && now >= self.offloader.next_offload_time
            // Objects that share too little bandwidth would all time out again.
            && (self.offloader.offloading_bytes == 0 || !self.context.offloads.has_failed())
        {
            self.start_offload();
        }
    }

    fn has_disk_pressure(&self) -> bool {
        // With little live data, compaction frees the space without the object store.
        let usage = self.context.disk_usage;
        self.get_statistics().load.needs_checkpoint()
            && usage
                .live_bytes
                .saturating_sub(self.offloader.offloading_bytes)
                > usage.budget_bytes / 4
    }

    /// Returns the size at which an object takes no further extent.
    fn get_object_bytes(&self) -> u64 {
        (self.context.settings.transfer_bytes / MAX_WRITE_COUNT as u64)
            .min(self.context.disk_usage.budget_bytes / 8)
    }

    /// Packs the largest tails into one object, which keeps the number of extents low.
    fn start_offload(&mut self) {
        let mut candidates: Vec<_> = (self.replicas.iter_replicas())
            .filter_map(|replica| Some((replica.spec.id, replica.get_offloadable_range()?)))
            .filter(|(timeline, _)| !self.offloader.offloading_timelines.contains(timeline))
            .collect();
        if candidates.is_empty() {
            self.offloader.next_offload_time = self.context.now + RETRY_DELAY;
            return;
        }
        candidates.sort_by_key(|(_, range)| Reverse(range.end - range.start));
        self.context.offloads.start_offload();
        self.start_tail_write(TailSource::Disk, candidates);
    }

    /// Keeps the stored bytes within twice the live bytes plus one object.
    fn maintain_rewrite(&mut self) {
        let has_excess = self.context.tails.get_excess_bytes() > self.get_object_bytes();
        let (now, rewriter) = (self.context.now, &mut self.offloader.rewriter);
        if !has_excess {
            rewriter.due_time = None;
        } else if now >= *rewriter.due_time.get_or_insert(now + REWRITE_DELAY)
            && !rewriter.is_active
            && self.offloader.writes.has_capacity()
        {
            self.start_rewrite();
        }
    }

    /// Copies the extents of sparse objects to a new one. That frees more bytes than it writes.
    fn start_rewrite(&mut self) {
        let object_bytes = self.get_object_bytes();
        let rewriter = &mut self.offloader.rewriter;
        // After a failure there is one input, so that an unreadable object blocks no other.
        let max_bytes = if rewriter.has_failed { 0 } else { object_bytes };
        let (mut inputs, mut input_bytes) = (FxHashSet::default(), 0);
        for (tail, live_bytes) in self.context.tails.iter_sparse_objects(rewriter.cursor) {
            if inputs.is_empty() {
                rewriter.cursor = Some(tail);
            }
            inputs.insert(tail);
            input_bytes += live_bytes;
            if input_bytes >= max_bytes {
                break;
            }
        }
        rewriter.is_active = true;
        let mut extents: Vec<_> = (self.replicas.iter_replicas())
            .flat_map(|replica| {
                replica
                    .get_extents()
                    .iter()
                    .map(|extent| (replica.spec.id, extent))
            })
            .filter(|(_, extent)| inputs.contains(&extent.tail))
            .collect();
        extents.sort_by_key(|(_, extent)| extent.tail);
        let ranges = (extents.into_iter().take(MAX_REWRITE_EXTENT_COUNT))
            .map(|(timeline, extent)| (timeline, extent.range.clone()))
            .collect();
        self.start_tail_write(TailSource::SparseObjects, ranges);
    }

    /// Stores as many of `ranges` as fill one object, and at least one.
    fn start_tail_write(&mut self, source: TailSource, ranges: Vec<(TimelineId, Range<Lsn>)>) {
        let (max_bytes, offloader) = (self.get_object_bytes(), &mut self.offloader);
        offloader.object_count += 1;
        let incarnation = self.identity.incarnation;
        let tail = TailId {
            generation: incarnation.generation,
            boot_count: incarnation.boot_count,
            sequence: offloader.object_count,
        };
        let (mut object_bytes, mut plans, mut offsets) = (0, Vec::new(), Vec::new());
        for (timeline, range) in ranges {
            offsets.push(object_bytes);
            object_bytes += range.end - range.start;
            let replica = self.replicas.get_replica(timeline);
            plans.push(replica.expect("each range is a replica's").plan_read(range));
            if object_bytes >= max_bytes {
                break;
            }
        }
        if source == TailSource::Disk {
            offloader
                .offloading_timelines
                .extend(plans.iter().map(|plan| plan.timeline));
            offloader.offloading_bytes += object_bytes;
        }
        let extents = (plans.iter().zip(offsets))
            .map(|(plan, offset)| {
                let extent = TailExtent {
                    tail,
                    object_bytes,
                    offset,
                    range: plan.range.clone(),
                };
                (plan.timeline, extent)
            })
            .collect();
        offloader
            .writes
            .start_transfer(tail, object_bytes, TailWrite { source, extents });
        offloader
            .next_listing_time
            .get_or_insert(self.context.now + LISTING_INTERVAL);
        self.context
            .actions
            .push_back(Action::Offload { tail, plans });
    }

    pub(super) fn handle_offload_result(&mut self, tail: TailId, is_stored: bool) {
        let (now, offloader) = (self.context.now, &mut self.offloader);
        let Some(TailWrite { source, extents }) = offloader.writes.finish_transfer(&tail) else {
            return;
        };
        match source {
            TailSource::Disk => {
                for (timeline, extent) in &extents {
                    offloader.offloading_timelines.remove(timeline);
                    offloader.offloading_bytes -= extent.get_byte_count();
                }
                self.context.offloads.finish_offload(now, is_stored);
                if !is_stored {
                    offloader.next_offload_time = now + RETRY_DELAY;
                }
            }
            TailSource::SparseObjects => {
                offloader.rewriter.is_active = false;
                offloader.rewriter.has_failed = !is_stored;
                if !is_stored {
                    offloader.rewriter.due_time = Some(now + REWRITE_DELAY);
                }
            }
        }
        if is_stored {
            for (timeline, extent) in extents {
                self.update_replica(timeline, |replica, context| match source {
                    TailSource::Disk => replica.add_extent(context, extent),
                    TailSource::SparseObjects => replica.relocate_extent(context, extent),
                });
            }
        }
        self.context.delete_unreferenced_tail(tail);
    }

    pub(super) fn handle_tail_listing(&mut self, tails: Option<Vec<TailId>>) {
        // A PUT of the previous process can land until the listing after `MAX_PUT_DELAY`, which
        // this clock may measure a tenth too fast.
        if tails.as_ref().is_none_or(|tails| !tails.is_empty())
            || self.offloader.object_count > 0
            || self.context.now - self.offloader.start_time
                < MAX_PUT_DELAY * 11 / 10 + LISTING_INTERVAL
        {
            self.offloader.next_listing_time = Some(self.context.now + LISTING_INTERVAL);
        }
        for tail in tails.into_iter().flatten() {
            // A higher generation belongs to a process that has superseded this one.
            if tail.generation <= self.identity.incarnation.generation
                && !self.offloader.writes.is_active(&tail)
            {
                self.context.delete_unreferenced_tail(tail);
            }
        }
    }
}
