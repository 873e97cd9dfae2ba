//! Moving checkpointed, incomplete segments to the object store under disk pressure, and rewriting
//! the objects of which little is still needed, or which may be gone.
//!
//! An extent is dropped only once its segment or a copy of it is stored, so a wrong answer of the
//! store costs at most a copy.

mod merge;
mod pending;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashSet;
use walbroker_core::rules::select_usable_tails;
use walbroker_core::storage::{MAX_PUT_DELAY, TailId, TailListing};
use walbroker_core::{Instant, Lsn, TimelineId};

use self::merge::{ExtentMerger, MAX_EXTENT_COUNT};
use self::pending::PendingExtents;
use super::tail_table::TailState;
use super::transfers::TransferQueue;
use crate::lifecycle::metadata::TailExtent;
use crate::{Action, LogNode};

/// The objects in flight. With one, the latency of its reads and PUT limits the append rate.
const MAX_WRITE_COUNT: usize = 4;
/// If objects take longer, bytes are copied while they await their checkpoint or an earlier segment.
/// On a faster store that would only make the objects small.
const EARLY_OFFLOAD_DURATION: Duration = Duration::from_secs(1);
/// A full node slows writers instead of refusing them only if this fraction of its budget can be offloaded.
const PROGRESS_DIVISOR: u64 = 64;
/// Segments that began together tend to complete together, which empties objects without a copy.
const REWRITE_DELAY: Duration = Duration::from_secs(5);
/// Each extent of a rewrite costs one GET.
const MAX_REWRITE_EXTENT_COUNT: usize = 1024;
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// A failed PUT can still land and a DELETE can fail, so unreferenced objects are listed.
const LISTING_INTERVAL: Duration = Duration::from_secs(30);
/// Without a sign of a fault. On a versioned bucket, a listing also scans every deleted key.
const AUDIT_INTERVAL: Duration = Duration::from_mins(10);
const SUSPECT_LISTING_INTERVAL: Duration = Duration::from_secs(2);

/// A tail object that is being written.
#[derive(Debug)]
struct TailWrite {
    source: TailSource,
    start_time: Instant,
    extents: Vec<(TimelineId, TailExtent)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum TailSource {
    /// `is_progress` is false if too little can be offloaded to admit a blocked writer.
    Disk {
        is_progress: bool,
    },
    Objects,
    AdjacentExtents,
}

#[derive(Debug, Default)]
struct Rewriter {
    is_active: bool,
    /// `None` while the stored bytes are within their limit, and no object needs repair.
    due_time: Option<Instant>,
    /// The first input of the last rewrite.
    cursor: Option<TailId>,
    has_failed: bool,
}

#[derive(Debug)]
pub(crate) struct Offloader {
    /// When a PUT last failed, or else when this process replaced one that may have sent some.
    failed_put_time: Instant,
    writes: TransferQueue<TailId, (), TailWrite>,
    pending: PendingExtents,
    /// Of the last object that was stored.
    write_duration: Duration,
    /// The bytes that `writes` are moving off the disk.
    offloading_bytes: u64,
    rewriter: Rewriter,
    merger: ExtentMerger,
    object_count: u64,
    /// The sequence number before that of the first object.
    base_sequence: u64,
    next_offload_time: Instant,
    /// `None` while a listing is in flight, and while the node has never had a tail object.
    next_listing_time: Option<Instant>,
    /// The objects that were in use when the listing in flight began.
    expected_tails: Option<BTreeSet<TailId>>,
}

impl Offloader {
    pub(crate) fn new(now: Instant, transfer_bytes: u64) -> Self {
        Self {
            failed_put_time: now,
            writes: TransferQueue::new(MAX_WRITE_COUNT, transfer_bytes),
            pending: PendingExtents::default(),
            write_duration: Duration::ZERO,
            offloading_bytes: 0,
            rewriter: Rewriter::default(),
            merger: ExtentMerger::default(),
            object_count: 0,
            base_sequence: 0,
            next_offload_time: now,
            next_listing_time: Some(now),
            expected_tails: None,
        }
    }

    /// Notes that a tail object may be missing or damaged, which the next listing decides.
    pub(crate) fn record_failed_read(&mut self, now: Instant) {
        self.schedule_listing(now + SUSPECT_LISTING_INTERVAL);
    }

    fn schedule_listing(&mut self, due_time: Instant) {
        self.next_listing_time = Some(
            self.next_listing_time
                .map_or(due_time, |time| time.min(due_time)),
        );
    }
}

impl LogNode {
    /// Derives the ids of this process's tail objects from the random `seed`. A clone of the disk can
    /// reach the same generation and boot count, and its bucket must have no object with such an id.
    pub fn set_tail_seed(&mut self, seed: u64) {
        self.offloader.base_sequence = seed >> 16;
    }

    pub(crate) fn maintain_tails(&mut self) {
        let now = self.context.now;
        if self.offloader.expected_tails.is_none()
            && self
                .offloader
                .next_listing_time
                .take_if(|time| *time <= now)
                .is_some()
        {
            self.offloader.expected_tails = Some(self.context.tails.list_objects());
            self.context.actions.push_back(Action::ListTails);
        }
        self.apply_pending_extents();
        self.maintain_rewrite();
        self.maintain_merge();
        while self.has_disk_pressure()
            && self.offloader.writes.has_capacity()
            && now >= self.offloader.next_offload_time
            // Objects that share too little bandwidth would all time out again.
            && (self.offloader.offloading_bytes == 0 || !self.context.offloads.has_failed())
        {
            self.start_offload();
        }
    }

    pub(crate) fn has_disk_pressure(&self) -> bool {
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

    /// Frees the checkpointed bytes of matched segments, which need no tail object.
    fn trim_stored_prefixes(&mut self) {
        let prefixes = Vec::from_iter(self.replicas.iter_replicas().filter_map(|replica| {
            Some((
                replica.spec.id,
                replica.find_stored_prefix_lsn(&self.context)?,
            ))
        }));
        for (timeline, lsn) in prefixes {
            self.update_replica(timeline, |replica, context| {
                replica.discard_stored_prefix(context, lsn)
            });
        }
    }

    /// Packs the largest tails into one object, which keeps the number of extents low.
    fn start_offload(&mut self) {
        self.trim_stored_prefixes();
        let is_early = self.offloader.write_duration >= EARLY_OFFLOAD_DURATION;
        let mut candidates: Vec<_> = self
            .replicas
            .iter_replicas()
            .filter(|replica| replica.get_extents().len() < MAX_EXTENT_COUNT)
            .filter_map(|replica| {
                let timeline = replica.spec.id;
                let range = replica.get_offloadable_range(&self.context, is_early)?;
                let range = self.offloader.pending.find_remainder(timeline, range)?;
                replica
                    .is_offload_worthwhile(&self.context, range.end - range.start)
                    .then_some((timeline, range))
            })
            .collect();
        if candidates.is_empty() {
            self.offloader.next_offload_time = self.context.now + RETRY_DELAY;
            return;
        }
        candidates.sort_by_key(|(_, range)| Reverse(range.end - range.start));
        let candidate_bytes: u64 = candidates
            .iter()
            .map(|(_, range)| range.end - range.start)
            .sum();
        let is_progress = self.offloader.offloading_bytes + candidate_bytes
            >= self.context.disk_usage.budget_bytes / PROGRESS_DIVISOR;
        if is_progress {
            self.context.offloads.start_offload();
        }
        self.start_tail_write(TailSource::Disk { is_progress }, candidates);
    }

    /// Keeps the stored bytes within twice the live bytes plus one object, and replaces suspects.
    fn maintain_rewrite(&mut self) {
        let has_excess = self.context.tails.get_excess_bytes() > self.get_object_bytes();
        let (now, rewriter) = (self.context.now, &mut self.offloader.rewriter);
        let needs_repair = self.context.tails.needs_repair();
        let due_time = if needs_repair {
            now
        } else {
            now + REWRITE_DELAY
        };
        if !has_excess && !needs_repair {
            rewriter.due_time = None;
        } else if now >= *rewriter.due_time.get_or_insert(due_time)
            && !rewriter.is_active
            && self.offloader.writes.has_capacity()
        {
            self.start_rewrite();
        }
    }

    /// Copies the extents of sparse or suspect objects to a new one.
    fn start_rewrite(&mut self) {
        let object_bytes = self.get_object_bytes();
        let rewriter = &mut self.offloader.rewriter;
        // After a failure there is one input, so that an unreadable object blocks no other.
        let max_bytes = if rewriter.has_failed { 0 } else { object_bytes };
        let (mut inputs, mut input_bytes) = (FxHashSet::default(), 0);
        for (tail, live_bytes) in self.context.tails.iter_rewrite_inputs(rewriter.cursor) {
            if inputs.is_empty() {
                rewriter.cursor = Some(tail);
            }
            inputs.insert(tail);
            input_bytes += live_bytes;
            if input_bytes >= max_bytes {
                break;
            }
        }
        let mut extents: Vec<_> = self
            .replicas
            .iter_replicas()
            .flat_map(|replica| {
                replica
                    .get_extents()
                    .iter()
                    .map(|extent| (replica.spec.id, extent))
            })
            .filter(|(_, extent)| inputs.contains(&extent.tail))
            .collect();
        if extents.is_empty() {
            // Only pending extents refer to the inputs.
            rewriter.due_time = Some(self.context.now + REWRITE_DELAY);
            return;
        }
        rewriter.is_active = true;
        extents.sort_by_key(|(_, extent)| extent.tail);
        let ranges = extents
            .into_iter()
            .take(MAX_REWRITE_EXTENT_COUNT)
            .map(|(timeline, extent)| (timeline, extent.range.clone()))
            .collect();
        self.start_tail_write(TailSource::Objects, ranges);
    }

    /// Stores as many of `ranges` as fill one object, and at least one.
    fn start_tail_write(&mut self, source: TailSource, ranges: Vec<(TimelineId, Range<Lsn>)>) {
        let (max_bytes, offloader) = (self.get_object_bytes(), &mut self.offloader);
        offloader.object_count += 1;
        let incarnation = self.identity.incarnation;
        let tail = TailId {
            generation: incarnation.generation,
            boot_count: incarnation.boot_count,
            sequence: offloader.base_sequence + offloader.object_count,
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
        let extents: Vec<_> = plans
            .iter()
            .zip(offsets)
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
        if matches!(source, TailSource::Disk { .. }) {
            for (timeline, extent) in &extents {
                offloader.pending.push_extent(*timeline, extent.clone());
            }
            offloader.offloading_bytes += object_bytes;
            if object_bytes < max_bytes {
                // Otherwise a burst of small objects would leave the next bytes waiting for all.
                offloader.next_offload_time =
                    self.context.now + offloader.write_duration / MAX_WRITE_COUNT as u32;
            }
        }
        let start_time = self.context.now;
        offloader.writes.start_transfer(
            tail,
            object_bytes,
            TailWrite {
                source,
                start_time,
                extents,
            },
        );
        offloader
            .next_listing_time
            .get_or_insert(self.context.now + LISTING_INTERVAL);
        self.context
            .actions
            .push_back(Action::Offload { tail, plans });
    }

    pub(crate) fn handle_offload_result(
        &mut self,
        tail: TailId,
        is_stored: bool,
        unreadable_indexes: &[usize],
    ) {
        let (now, offloader) = (self.context.now, &mut self.offloader);
        let Some(TailWrite {
            source,
            start_time,
            extents,
        }) = offloader.writes.finish_transfer(&tail)
        else {
            return;
        };
        let is_complete = is_stored && unreadable_indexes.is_empty();
        match source {
            TailSource::Disk { is_progress } => {
                for (timeline, extent) in &extents {
                    offloader
                        .pending
                        .finish_write(&mut self.context, *timeline, extent, is_stored);
                    offloader.offloading_bytes -= extent.get_byte_count();
                }
                self.context
                    .offloads
                    .finish_offload(now, is_stored, is_progress);
                if !is_stored {
                    offloader.next_offload_time = now + RETRY_DELAY;
                }
            }
            TailSource::Objects => {
                offloader.rewriter.is_active = false;
                offloader.rewriter.has_failed = !is_complete;
                if !is_complete {
                    offloader.rewriter.due_time = Some(now + REWRITE_DELAY);
                }
            }
            TailSource::AdjacentExtents => offloader.merger.finish_merge(now, is_complete),
        }
        if is_stored {
            if source != TailSource::AdjacentExtents {
                offloader.write_duration = now - start_time;
            }
            for (index, (timeline, extent)) in extents.into_iter().enumerate() {
                if matches!(source, TailSource::Disk { .. }) || unreadable_indexes.contains(&index)
                {
                    continue;
                }
                self.update_replica(timeline, |replica, context| {
                    replica.relocate_extent(context, extent)
                });
            }
        } else {
            offloader.failed_put_time = now;
            offloader.schedule_listing(now + LISTING_INTERVAL);
        }
        self.context.delete_unreferenced_tail(tail);
        self.apply_pending_extents();
    }

    pub(crate) fn handle_tail_listing(&mut self, listing: Option<TailListing>) {
        let (now, tails) = (self.context.now, &mut self.context.tails);
        let expected_tails = self.offloader.expected_tails.take().unwrap_or_default();
        if let Some(listing) = &listing {
            let mut usable_tails = select_usable_tails(listing);
            usable_tails.retain(|&tail| {
                tails
                    .get_stored_bytes(tail)
                    .is_some_and(|bytes| listing.has_payload(tail, bytes))
            });
            tails.set_suspects(now, &expected_tails - &usable_tails);
        }
        // A failed PUT can land until the listing after `MAX_PUT_DELAY`, which this clock may
        // measure a tenth too fast.
        let may_have_late_put =
            now - self.offloader.failed_put_time < MAX_PUT_DELAY * 11 / 10 + LISTING_INTERVAL;
        let has_objects = listing
            .as_ref()
            .is_none_or(|listing| !listing.tails.is_empty())
            || !expected_tails.is_empty()
            || self.offloader.object_count > 0;
        self.offloader.next_listing_time = if tails.has_suspect(now, TailState::Suspect) {
            Some(now + SUSPECT_LISTING_INTERVAL)
        } else if may_have_late_put || tails.has_suspect(now, TailState::Missing) {
            Some(now + LISTING_INTERVAL)
        } else {
            has_objects.then_some(now + AUDIT_INTERVAL)
        };
        // In a restored bucket, an unreferenced object may hold the bytes of a lost one.
        if tails.has_suspect(now, TailState::Suspect) || tails.has_suspect(now, TailState::Missing)
        {
            return;
        }
        // Until this disk has every byte again, a predecessor's object may hold the only copy.
        let is_recovered = self.get_statistics().load.unverified_count == 0;
        let generation = self.identity.incarnation.generation;
        for tail in listing.unwrap_or_default().tails {
            // A higher generation belongs to a process that has superseded this one.
            if (tail.generation == generation || (tail.generation < generation && is_recovered))
                && !self.offloader.writes.is_active(&tail)
            {
                self.context.delete_unreferenced_tail(tail);
            }
        }
    }

    /// Returns the timelines that have bytes in a [`TailState::Missing`] object.
    pub(crate) fn list_timelines_with_missing_tail(&self) -> Vec<TimelineId> {
        let context = &self.context;
        if !context.tails.has_suspect(context.now, TailState::Missing) {
            return Vec::new();
        }
        self.replicas
            .iter_replicas()
            .filter(|replica| replica.has_tail(context, TailState::Missing))
            .map(|replica| replica.spec.id)
            .collect()
    }
}
