//! When the node sweeps a timeline's partial segments.
//!
//! A sweep is safe at any time, and deletes what any earlier one has missed. So nothing stores which
//! are due: a segment's uploader sweeps, as does each replica that has used a partial segment of it.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashSet;
use walbroker_catalog::TimelineSpec;
use walbroker_core::partial_segments::{ArchiveMode, MAX_UNMERGED_COUNT};
use walbroker_core::storage::MAX_PUT_DELAY;
use walbroker_core::{Instant, Lsn, SegmentSize, TimelineId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{ArchiveState, Purpose, Task};
use crate::context::Context;
use crate::replica::Replica;
use crate::{Action, LogNode};

const MAX_SWEEP_COUNT: usize = 4;
/// The lease holder's delay. All segments that it stores meanwhile share one listing.
const SWEEP_DELAY: Duration = Duration::from_secs(1);
/// Other replicas wait longer, and so rarely read the same objects.
const FOLLOWER_DELAY: Duration = Duration::from_secs(5);
/// Follows a failed request, and the start of the process, whose predecessor may have left a sweep
/// undone or a PUT in flight.
const RETRY_DELAY: Duration = Duration::from_secs(15);

#[derive(Debug, Default)]
pub(crate) struct SweepQueue {
    scheduled: BTreeMap<(Instant, TimelineId), SegmentSize>,
    due: BTreeMap<TimelineId, SegmentSize>,
    /// The timeline of the last sweep, after which `due` continues.
    cursor: TimelineId,
    /// These replicas stay awake until their sweep has succeeded, because a start sweeps no others.
    awake_timelines: FxHashSet<TimelineId>,
    active_count: usize,
    start_time: Option<Instant>,
    has_swept_all: bool,
}

impl SweepQueue {
    /// Waits one to two times `delay`, so that repeated calls share an entry.
    fn schedule_after(&mut self, now: Instant, delay: Duration, key: (TimelineId, SegmentSize)) {
        let period_count = (now - Instant::ZERO).div_duration_f64(delay) as u32 + 2;
        let due_time = Instant::ZERO + delay * period_count;
        self.scheduled.insert((due_time, key.0), key.1);
    }

    pub(super) fn schedule_sweep(&mut self, now: Instant, spec: &TimelineSpec) {
        self.schedule_after(now, SWEEP_DELAY, (spec.id, spec.segment_size));
    }

    /// A PUT that has failed can still land.
    pub(super) fn schedule_late_sweeps(&mut self, now: Instant, spec: &TimelineSpec) {
        for delay in [RETRY_DELAY, MAX_PUT_DELAY * 11 / 10] {
            self.schedule_after(now, delay, (spec.id, spec.segment_size));
        }
    }

    pub(crate) fn finish_sweep(
        &mut self,
        now: Instant,
        key: (TimelineId, SegmentSize),
        has_failed: bool,
    ) {
        self.active_count = self.active_count.saturating_sub(1);
        if has_failed {
            self.schedule_after(now, FOLLOWER_DELAY, key);
        } else {
            self.awake_timelines.remove(&key.0);
        }
    }

    pub(crate) fn keeps_awake(&self, timeline: TimelineId) -> bool {
        self.awake_timelines.contains(&timeline)
    }
}

impl ArchiveState {
    /// Makes the replica sweep after it has matched a segment that starts below `lsn`.
    pub(crate) fn request_sweep(&mut self, lsn: Lsn) {
        self.sweep_end_lsn = self.sweep_end_lsn.max(lsn);
    }
}

impl Replica {
    fn may_have_partials(&self) -> bool {
        let uploaded_lsn = self.uploader.get_uploaded_lsn();
        uploaded_lsn.max(self.archive.sweep_end_lsn) > self.spec.start_lsn
    }

    /// The sweeps after the start of the process would miss a replica that hibernates before them.
    pub(crate) fn schedule_initial_sweep(&self, context: &mut Context) {
        let sweeps = &mut context.archiver.sweeps;
        if !sweeps.has_swept_all && self.may_have_partials() {
            sweeps.schedule_after(
                context.now,
                RETRY_DELAY,
                (self.spec.id, self.spec.segment_size),
            );
        }
    }

    /// The member that has left may have left a sweep undone. One of the others does it.
    pub(crate) fn schedule_sweep_after_move(&self, context: &mut Context) {
        let membership = &self.spec.membership;
        if membership.replacement.is_none()
            && membership.members[0] == context.node
            && self.may_have_partials()
        {
            let key = (self.spec.id, self.spec.segment_size);
            context
                .archiver
                .sweeps
                .schedule_after(context.now, RETRY_DELAY, key);
        }
    }

    pub(crate) fn schedule_sweep(&mut self, context: &mut Context) {
        let compared_lsn = self.get_store_compared_lsn();
        if compared_lsn <= self.archive.swept_lsn {
            return;
        }
        if std::mem::replace(&mut self.archive.swept_lsn, compared_lsn) < self.archive.sweep_end_lsn
        {
            let is_holder = self.uploader.get_promise().holder == Some(context.node);
            let delay = if is_holder {
                SWEEP_DELAY
            } else {
                FOLLOWER_DELAY
            };
            let key = (self.spec.id, self.spec.segment_size);
            let sweeps = &mut context.archiver.sweeps;
            sweeps.schedule_after(context.now, delay, key);
            sweeps.awake_timelines.insert(self.spec.id);
        }
    }
}

impl LogNode {
    /// Follows a task that has added an object, and has seen no reason to sweep.
    pub(super) fn schedule_sweep_after_creation(&mut self, task: &Task) {
        let (spec, is_unlisted) = (&task.spec, task.mode == ArchiveMode::Create);
        // The sweep of a segment that has become complete may have preceded the object.
        let is_leading = self.find_archive_view(spec.id).is_some_and(|view| {
            view.lease_holder == Some(self.context.node)
                && spec.segment_size.round_down(view.stored_range.end) <= task.range.start
        });
        // Nothing counts the objects that were created without a listing, so a hash selects one in 16.
        let hash = xxh3_64_with_seed(&task.range.end.0.to_le_bytes(), spec.id.low);
        let is_selected =
            task.purpose != Purpose::Archival || hash.is_multiple_of(MAX_UNMERGED_COUNT as u64);
        // Another member's object may overlap the holder's.
        if !is_leading || (is_unlisted && is_selected) {
            let sweeps = &mut self.context.archiver.sweeps;
            sweeps.schedule_after(self.context.now, RETRY_DELAY, (spec.id, spec.segment_size));
        }
    }

    pub(crate) fn maintain_sweeps(&mut self) {
        let context = &mut self.context;
        let (now, sweeps) = (context.now, &mut context.archiver.sweeps);
        if !sweeps.has_swept_all && now - *sweeps.start_time.get_or_insert(now) >= RETRY_DELAY {
            sweeps.has_swept_all = true;
            let replicas = self
                .replicas
                .iter_replicas()
                .filter(|replica| replica.may_have_partials());
            let keys = replicas.map(|replica| (replica.spec.id, replica.spec.segment_size));
            sweeps.due.extend(keys);
        }
        while let Some(entry) = sweeps.scheduled.first_entry()
            && entry.key().0 <= now
        {
            let ((_, timeline), segment_size) = entry.remove_entry();
            sweeps.due.insert(timeline, segment_size);
        }
        while sweeps.active_count < MAX_SWEEP_COUNT
            && !context.store.is_suspended
            && let Some((&timeline, &segment_size)) =
                sweeps.due.range(sweeps.cursor..).chain(&sweeps.due).next()
        {
            sweeps.due.remove(&timeline);
            sweeps.cursor = u128::from(timeline).wrapping_add(1).into();
            sweeps.active_count += 1;
            let catalog = &context.holds.catalog;
            let spec = catalog.get_timeline(timeline);
            context.actions.push_back(Action::SweepPartials {
                timeline,
                segment_size,
                archive_start_lsn: spec.map_or(Lsn(0), |spec| catalog.get_archive_start_lsn(&spec)),
            });
        }
    }
}
