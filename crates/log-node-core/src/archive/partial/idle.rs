//! Stores the last committed bytes of each idle timeline within `archive_after`, and frees none.
//!
//! It begins at the format gate, and then also converts the tail objects of earlier releases.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use walbroker_core::coverage::mark_branch;
use walbroker_core::partial_segments::ArchiveMode;
use walbroker_core::{FormatLevel, Instant, Lsn, TimelineId};

use super::{ArchiveView, Archiver, FAILURE_DELAY, MAX_TASK_BYTES, Purpose, RETRY_DELAY, Task};
use crate::context::Context;
use crate::disk_queue::Output;
use crate::lifecycle::catalog::MAX_CHANGES_PER_TICK;
use crate::replica::Replica;
use crate::{Action, LogNode};

/// 240 a second, so that a backlog does not flood the store. A node of the region needs 100.
const MAX_STARTS_PER_TICK: usize = 12;
/// `archive_after` has this many steps. The lease holder starts after [`HOLDER_STEP_COUNT`] of them,
/// and each other member a step later than the one before.
const STEP_COUNT: u32 = 10;
const HOLDER_STEP_COUNT: u32 = 6;
/// The lease holder stores up to this fraction of a segment without a listing. At the default size, a
/// listing costs as much as a month's storage of such a duplicate.
const UNLISTED_DIVISOR: u64 = 64;
/// How often the node looks for replicas that still refer to tail objects.
const CONVERSION_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// The log of `timeline` is due if it still ends at `end_lsn`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    due_time: Instant,
    timeline: TimelineId,
    end_lsn: Lsn,
}

/// Has an entry for each awake or hibernating replica with unarchived bytes, and at most one more for
/// each wake-up.
#[derive(Debug, Default)]
pub(super) struct IdleQueue {
    entries: BinaryHeap<Reverse<Entry>>,
    /// The entries that have waited a whole step. They yield to those that can still be in time.
    overdue_entries: VecDeque<Entry>,
    is_started: bool,
    /// The next hibernating replicas that the start has not scheduled.
    scan_cursor: Option<usize>,
    task_count: usize,
    /// Consecutive failures of the store.
    failure_count: u32,
    resume_time: Instant,
    /// `None` before the start, and once no replica refers to a tail object.
    conversion_check_time: Option<Instant>,
}

impl Archiver {
    pub(crate) fn count_overdue_archivals(&self) -> usize {
        self.idle.overdue_entries.len()
    }
}

impl IdleQueue {
    fn push_entry(&mut self, due_time: Instant, timeline: TimelineId, end_lsn: Lsn) {
        self.entries.push(Reverse(Entry {
            due_time,
            timeline,
            end_lsn,
        }));
    }

    fn pop_due_entry(&mut self, now: Instant) -> Option<Entry> {
        match self.entries.peek() {
            Some(Reverse(entry)) if entry.due_time <= now => Some(self.entries.pop()?.0),
            _ => self.overdue_entries.pop_front(),
        }
    }

    fn demote_overdue_entries(&mut self, now: Instant, step: Duration) {
        while let Some(&Reverse(entry)) = self.entries.peek()
            && now - entry.due_time > step
        {
            self.entries.pop();
            self.overdue_entries.push_back(entry);
        }
    }
}

impl ArchiveView {
    /// Returns how many members start before this node.
    fn get_rank(&self, context: &Context) -> u32 {
        let members = self.spec.membership.iter_nodes();
        members
            .filter(|&node| Some(node) != self.lease_holder)
            .position(|node| node == context.node)
            .map_or(0, |position| position as u32 + 1)
    }

    fn compute_due_time(&self, context: &Context, commit_time: Instant) -> Instant {
        let step_count = HOLDER_STEP_COUNT + self.get_rank(context);
        commit_time + context.settings.archive_after / STEP_COUNT * step_count
    }
}

impl Replica {
    /// Notes the time of a new commit, and queues the replica unless it is queued.
    #[inline]
    pub(crate) fn schedule_archival(&mut self, context: &mut Context) {
        let lsn = self.get_readable_lsn();
        if lsn != self.archive.last_commit.0 {
            self.archive.last_commit = (lsn, context.now);
        }
        if self.archive.queued_entry.is_none()
            && lsn > self.archive.archived_lsn
            && context.archiver.idle.is_started
        {
            let view = self.build_archive_view();
            if !view.get_unarchived_range().is_empty() {
                let due_time = view.compute_due_time(context, self.archive.last_commit.1);
                self.archive.queued_entry = Some((due_time, lsn));
                let idle = &mut context.archiver.idle;
                idle.push_entry(due_time, self.spec.id, lsn);
            }
        }
    }

    /// Queues the present end of the log, because a hibernating replica cannot renew an earlier entry.
    pub(crate) fn renew_archival(&mut self, context: &mut Context) {
        let (view, (_, commit_time)) = (self.build_archive_view(), self.archive.last_commit);
        let expected = (
            view.compute_due_time(context, commit_time),
            view.stored_range.end,
        );
        self.archive
            .queued_entry
            .take_if(|entry| *entry != expected);
        self.schedule_archival(context);
    }
}

impl LogNode {
    pub(super) fn maintain_archival(&mut self) {
        if self.context.format_level < FormatLevel::TAGGED {
            return;
        }
        self.schedule_existing_replicas();
        self.finish_tail_conversion();
        let (now, step) = (self.context.now, self.context.settings.archive_after);
        let idle = &mut self.context.archiver.idle;
        idle.demote_overdue_entries(now, step / STEP_COUNT);
        let mut start_count = 0;
        for _ in 0..MAX_CHANGES_PER_TICK {
            if start_count == MAX_STARTS_PER_TICK || !self.may_start_archival() {
                break;
            }
            let Some(entry) = self.context.archiver.idle.pop_due_entry(now) else {
                break;
            };
            start_count += usize::from(self.start_archival(entry));
        }
    }

    /// Leaves three quarters of the tasks and half of the memory to offloads.
    fn may_start_archival(&self) -> bool {
        let (context, idle) = (&self.context, &self.context.archiver.idle);
        let max_count = match idle.failure_count {
            0 | 1 => Archiver::get_max_task_count(context).div_ceil(4),
            _ => 1,
        };
        idle.task_count < max_count
            && context.now >= idle.resume_time
            && context.archiver.task_bytes <= context.settings.transfer_bytes / 2
            && Archiver::has_capacity(context)
            && !context.is_draining
    }

    fn schedule_existing_replicas(&mut self) {
        let idle = &mut self.context.archiver.idle;
        if !std::mem::replace(&mut idle.is_started, true) {
            idle.scan_cursor = Some(0);
            idle.conversion_check_time = Some(self.context.now);
            self.schedule_awake_replicas();
        }
        let Some(mut cursor) = self.context.archiver.idle.scan_cursor else {
            return;
        };
        for timeline in self.hibernating.list_retaining(&mut cursor) {
            self.schedule_undated_bytes(timeline);
        }
        let previous_cursor = std::mem::replace(
            &mut self.context.archiver.idle.scan_cursor,
            (cursor != 0).then_some(cursor),
        );
        // A scan of several ticks misses the replicas that wake meanwhile.
        if cursor == 0 && previous_cursor != Some(0) {
            self.schedule_awake_replicas();
        }
    }

    fn schedule_awake_replicas(&mut self) {
        let replicas = self.replicas.iter_replicas();
        for timeline in Vec::from_iter(replicas.map(|replica| replica.spec.id)) {
            self.schedule_undated_bytes(timeline);
        }
    }

    /// Queues the bytes that a start finds. Their commit time is not stored, and they may have been
    /// almost due, so each member waits only half a step longer than the one before.
    fn schedule_undated_bytes(&mut self, timeline: TimelineId) {
        if let Some(view) = self.find_archive_view(timeline)
            && !view.get_unarchived_range().is_empty()
        {
            let half_step = self.context.settings.archive_after / STEP_COUNT / 2;
            let due_time = self.context.now + half_step * (1 + view.get_rank(&self.context));
            self.repeat_archival(timeline, view.stored_range.end, due_time);
        }
    }

    /// Returns whether `entry` has started a task.
    fn start_archival(&mut self, entry: Entry) -> bool {
        let Entry { timeline, .. } = entry;
        let mut has_extents = false;
        self.update_replica(timeline, |replica, _| {
            let queued_entry = &mut replica.archive.queued_entry;
            queued_entry.take_if(|queued| *queued == (entry.due_time, entry.end_lsn));
            has_extents = !replica.log.get_extents().is_empty();
        });
        let Some(view) = self.find_archive_view(timeline) else {
            return false;
        };
        let range = view.get_unarchived_range();
        if range.is_empty() || (range.end != entry.end_lsn && !has_extents) {
            self.update_replica(timeline, Replica::schedule_archival);
            return false;
        }
        self.hold_entry(timeline, entry.due_time, range.end);
        if !view.is_trusted {
            self.repeat_archival(timeline, range.end, self.context.now + RETRY_DELAY);
            return false;
        }
        mark_branch(
            "hibernating_replica_archived",
            self.replicas.get_replica(timeline).is_none(),
        );
        let range = range.start..range.end.min(range.start + MAX_TASK_BYTES);
        let is_small =
            range.end - range.start <= view.spec.segment_size.to_bytes() / UNLISTED_DIVISOR;
        let mode = if is_small && view.lease_holder == Some(self.context.node) {
            ArchiveMode::Create
        } else {
            ArchiveMode::Complete
        };
        self.context.archiver.idle.task_count += 1;
        self.start_archive_task(view.spec, range, Purpose::Archival, mode);
        true
    }

    /// Keeps an awake replica from queueing another entry.
    fn hold_entry(&mut self, timeline: TimelineId, due_time: Instant, end_lsn: Lsn) {
        self.update_replica(timeline, |replica, _| {
            replica.archive.queued_entry = Some((due_time, end_lsn))
        });
    }

    fn repeat_archival(&mut self, timeline: TimelineId, end_lsn: Lsn, due_time: Instant) {
        self.hold_entry(timeline, due_time, end_lsn);
        let idle = &mut self.context.archiver.idle;
        idle.push_entry(due_time, timeline, end_lsn);
    }

    pub(super) fn finish_archival(
        &mut self,
        task: &Task,
        stored_lsn: Option<Lsn>,
        has_failed: bool,
    ) {
        let (now, idle, timeline) = (
            self.context.now,
            &mut self.context.archiver.idle,
            task.spec.id,
        );
        idle.task_count -= 1;
        idle.failure_count = if has_failed {
            idle.failure_count.saturating_add(1)
        } else {
            0
        };
        if idle.failure_count > 1 {
            idle.resume_time = now + FAILURE_DELAY;
        }
        let Some(view) = self.find_archive_view(timeline) else {
            return;
        };
        let is_shortened = task.range.end - task.range.start == MAX_TASK_BYTES;
        match stored_lsn {
            None => self.repeat_archival(timeline, view.stored_range.end, now + RETRY_DELAY),
            Some(_) if is_shortened => self.repeat_archival(timeline, view.stored_range.end, now),
            Some(_) => self.update_replica(timeline, |replica, context| {
                replica.archive.queued_entry = None;
                replica.schedule_archival(context);
            }),
        }
    }

    /// Has the node's tail objects deleted once no durable metadata refers to them. Until every replica
    /// is verified, an earlier disk that refers to them may still be needed.
    fn finish_tail_conversion(&mut self) {
        let (now, is_verified) = (
            self.context.now,
            self.get_statistics().load.unverified_count == 0,
        );
        let check_time = &mut self.context.archiver.idle.conversion_check_time;
        if check_time.take_if(|time| *time <= now).is_none() {
            return;
        }
        let has_extents = |replica: &Replica| !replica.log.get_extents().is_empty();
        if !is_verified || self.replicas.iter_replicas().any(has_extents) {
            *check_time = Some(now + CONVERSION_CHECK_INTERVAL);
        } else {
            let context = &mut self.context;
            let batches = self.replicas.iter_replicas().map(Replica::get_last_batch);
            let batch = batches.max().unwrap_or_default();
            context.emit_after(batch, Output::Action(Action::DeleteTails));
        }
    }
}
