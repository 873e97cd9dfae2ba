//! Moving checkpointed, incomplete segments to the object store under disk pressure.

use std::cmp::Reverse;
use std::time::Duration;

use super::metadata::TailExtent;
use super::{Action, LogNode};
use crate::storage::TailId;
use crate::{Instant, TimelineId};

const RETRY_DELAY: Duration = Duration::from_millis(250);
/// A failed PUT can still land and a DELETE can fail, so unreferenced objects are listed.
const LISTING_INTERVAL: Duration = Duration::from_secs(30);

/// How long after its start a node looks for a PUT of its previous process.
const STARTUP_LISTING_DURATION: Duration = Duration::from_secs(300);

#[derive(Debug)]
pub(super) struct Offloader {
    start_time: Instant,
    active: Option<(TailId, Vec<(TimelineId, TailExtent)>)>,
    object_count: u64,
    next_offload_time: Instant,
    /// `None` while a listing is in flight, and while the node has never had a tail object.
    next_listing_time: Option<Instant>,
}

impl Offloader {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            start_time: now,
            active: None,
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
        // With little live data, compaction frees the space without the object store.
        let usage = self.context.disk_usage;
        let has_pressure = self.get_statistics().load.needs_checkpoint()
            && usage.live_bytes > usage.budget_bytes / 4;
        if has_pressure
            && self.offloader.active.is_none()
            && now >= self.offloader.next_offload_time
        {
            self.start_offload();
        }
    }

    /// Packs the largest tails into one object, which keeps the number of extents low.
    fn start_offload(&mut self) {
        let mut candidates: Vec<_> = self
            .replicas
            .values()
            .filter_map(|replica| Some((replica, replica.get_offloadable_range()?)))
            .collect();
        if candidates.is_empty() {
            self.offloader.next_offload_time = self.context.now + RETRY_DELAY;
            return;
        }
        candidates.sort_by_key(|(_, range)| Reverse(range.end - range.start));
        self.offloader.object_count += 1;
        let incarnation = self.identity.incarnation;
        let tail = TailId {
            generation: incarnation.generation,
            boot_count: incarnation.boot_count,
            sequence: self.offloader.object_count,
        };
        let max_bytes = self
            .context
            .settings
            .transfer_bytes
            .min(self.context.disk_usage.budget_bytes / 8);
        let (mut offset, mut plans, mut extents) = (0, Vec::new(), Vec::new());
        for (replica, range) in candidates {
            let plan = replica.plan_read(range.clone());
            extents.push((
                plan.timeline,
                TailExtent {
                    tail,
                    offset,
                    range,
                },
            ));
            offset += plan.get_byte_count();
            plans.push(plan);
            if offset >= max_bytes {
                break;
            }
        }
        self.offloader.active = Some((tail, extents));
        self.offloader
            .next_listing_time
            .get_or_insert(self.context.now + LISTING_INTERVAL);
        self.context.tail_references.insert(tail, 1);
        self.context
            .actions
            .push_back(Action::Offload { tail, plans });
    }

    pub(super) fn handle_offload_result(&mut self, is_stored: bool) {
        let Some((tail, extents)) = self.offloader.active.take() else {
            return;
        };
        if is_stored {
            for (timeline, extent) in extents {
                self.update_replica(timeline, |replica, context| {
                    replica.add_extent(context, extent)
                });
            }
        } else {
            self.offloader.next_offload_time = self.context.now + RETRY_DELAY;
        }
        self.context.release_tail(tail);
    }

    pub(super) fn handle_tail_listing(&mut self, tails: Option<Vec<TailId>>) {
        if tails.as_ref().is_none_or(|tails| !tails.is_empty())
            || self.offloader.object_count > 0
            || self.context.now - self.offloader.start_time < STARTUP_LISTING_DURATION
        {
            self.offloader.next_listing_time = Some(self.context.now + LISTING_INTERVAL);
        }
        for tail in tails.into_iter().flatten() {
            // A higher generation belongs to a process that has superseded this one.
            if tail.generation <= self.identity.incarnation.generation
                && !self.context.tail_references.contains_key(&tail)
            {
                self.context.delete_tail(tail);
            }
        }
    }
}
