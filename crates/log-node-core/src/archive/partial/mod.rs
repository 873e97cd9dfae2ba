//! When a node stores, compares, frees and deletes partial segments.
//!
//! The replicas of a timeline do not coordinate: each asks the store whether it holds its own bytes,
//! and adds what is missing. The holder of the upload lease goes first, so the others only compare.
//! See [`walbroker_core::partial_segments`].

mod audits;
mod forks;
mod gradual_offload;
mod idle;
mod offload;
mod sweeps;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use walbroker_catalog::TimelineSpec;
use walbroker_core::partial_segments::{ArchiveMode, ArchiveOutcome};
use walbroker_core::{Instant, Lsn, NodeId, TimelineId};

use self::audits::Audits;
use self::gradual_offload::GradualOffloader;
use self::idle::IdleQueue;
use self::offload::Offloader;
use self::sweeps::SweepQueue;
use crate::context::Context;
use crate::replica::Replica;
use crate::{Action, LogNode, ReadPart, ReadPlan, TaskId};

/// Bounds the bytes of one task, and so the size of an object.
const MAX_TASK_BYTES: u64 = 16 << 20;
/// After a failure, the next tasks wait this long.
const FAILURE_DELAY: Duration = Duration::from_millis(250);
/// A timeline whose task has failed or found other bytes waits this long.
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// A mismatch that no retry has confirmed for this long has ended.
const MISMATCH_TIMEOUT: Duration = Duration::from_secs(60);

/// The node's work on partial segments.
#[derive(Debug, Default)]
pub(crate) struct Archiver {
    tasks: FxHashMap<TaskId, Task>,
    task_bytes: u64,
    /// When the store last had other bytes than each replica.
    mismatches: BTreeMap<TimelineId, Instant>,
    /// The timelines that have a task with [`Purpose::Fork`].
    forking_timelines: FxHashSet<TimelineId>,
    idle: IdleQueue,
    offloader: Offloader,
    gradual: GradualOffloader,
    pub(crate) sweeps: SweepQueue,
    pub(crate) audits: Audits,
}

#[derive(Debug)]
struct Task {
    spec: TimelineSpec,
    range: Range<Lsn>,
    purpose: Purpose,
    mode: ArchiveMode,
    start_time: Instant,
    resumption_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Purpose {
    /// The timeline is idle, or has bytes in tail objects.
    Archival,
    /// A branch waits for it.
    Fork,
    /// `is_progress` is false if too little can be freed to admit a blocked writer.
    Offload { is_progress: bool },
}

/// A replica's part in it.
#[derive(Debug)]
pub(crate) struct ArchiveState {
    /// The replica has found the bytes of its incomplete segment below this LSN in the store. That only
    /// ends their archival: freeing them takes a new comparison.
    pub(crate) archived_lsn: Lsn,
    /// The last committed LSN, and when it became readable.
    last_commit: (Lsn, Instant),
    /// When the replica last freed bytes of its log, or woke.
    pub(super) trim_time: Instant,
    /// The `due_time` and `end_lsn` of the replica's entry in the [`IdleQueue`].
    queued_entry: Option<(Instant, Lsn)>,
    /// The replica has reason to sweep the segments below this LSN.
    sweep_end_lsn: Lsn,
    /// It has queued the sweep of those below this one.
    swept_lsn: Lsn,
    /// Since it woke, the replica has stored its [`walbroker_catalog::Branch::get_merge_range`].
    has_merged_parts: bool,
    /// How far the tasks of forks have found or stored the incomplete segment, and when they last read it.
    fork_confirmation: Option<(Lsn, Instant)>,
}

impl ArchiveState {
    pub(crate) fn new(now: Instant, archived_lsn: Lsn, compared_lsn: Lsn) -> Self {
        Self {
            archived_lsn,
            last_commit: (Lsn(0), now),
            trim_time: now,
            queued_entry: None,
            sweep_end_lsn: archived_lsn,
            swept_lsn: compared_lsn,
            has_merged_parts: false,
            fork_confirmation: None,
        }
    }
}

/// What the archiver knows of an awake or a hibernating replica.
#[derive(Debug)]
pub(crate) struct ArchiveView {
    pub(crate) spec: TimelineSpec,
    /// The committed bytes on the disk.
    pub(crate) stored_range: Range<Lsn>,
    pub(crate) archived_lsn: Lsn,
    pub(crate) lease_holder: Option<NodeId>,
    /// Whether other replicas may rely on its bytes.
    pub(crate) is_trusted: bool,
}

impl ArchiveView {
    /// Returns whether `node` offloads `range` before its peers. Members with equal disks would
    /// otherwise all store the same bytes at the same time.
    fn is_preferred(&self, node: NodeId, range: &Range<Lsn>) -> bool {
        self.lease_holder == Some(node) || self.archived_lsn >= range.end
    }

    fn get_unarchived_range(&self) -> Range<Lsn> {
        let end_lsn = self.stored_range.end;
        let segment_lsn = self.spec.segment_size.round_down(end_lsn);
        self.archived_lsn.max(segment_lsn)..end_lsn
    }
}

/// Plans a read of a hibernating replica, whose disk starts in its incomplete segment.
fn plan_single_part(
    spec: &TimelineSpec,
    range: Range<Lsn>,
    build_part: fn(Range<Lsn>) -> ReadPart,
) -> ReadPlan {
    ReadPlan {
        timeline: spec.id,
        segment_size: spec.segment_size,
        segments_end_lsn: spec.segment_size.round_down(range.start),
        parts: vec![build_part(range.clone())],
        range,
    }
}

impl Replica {
    fn build_archive_view(&self) -> ArchiveView {
        // A repair may have replaced the bytes of an old disk, which only the peers' answers show.
        let has_answers = self
            .reconciliation
            .as_ref()
            .is_none_or(|reconciliation| reconciliation.has_enough_answers());
        let stored_range = self.log.get_start_lsn()..self.get_readable_lsn();
        let segment_lsn = self.spec.segment_size.round_down(stored_range.end);
        ArchiveView {
            spec: self.spec,
            is_trusted: has_answers
                && self.alarm.is_none()
                && !self.has_withheld_bytes(&(segment_lsn..stored_range.end)),
            stored_range,
            archived_lsn: self.archive.archived_lsn,
            lease_holder: self.uploader.get_promise().holder,
        }
    }

    fn plan_archival(&mut self, range: Range<Lsn>) -> ReadPlan {
        self.archive.request_sweep(range.end);
        self.plan_read(range)
    }

    fn record_archived(&mut self, context: &mut Context, lsn: Lsn) {
        self.archive.archived_lsn = lsn;
        let segment_lsn = self.spec.segment_size.round_down(lsn);
        self.log.drop_extents(segment_lsn..lsn);
        self.log.save_metadata(context);
    }
}

impl Archiver {
    fn get_max_task_count(context: &Context) -> usize {
        context.settings.max_upload_count.div_ceil(2)
    }

    /// The last task may exceed `transfer_bytes`, so that any size can proceed.
    fn has_capacity(context: &Context) -> bool {
        context.archiver.tasks.len() < Self::get_max_task_count(context)
            && context.archiver.task_bytes <= context.settings.transfer_bytes
            && !context.store.is_suspended
    }

    fn start_task(
        context: &mut Context,
        spec: TimelineSpec,
        plan: ReadPlan,
        purpose: Purpose,
        mode: ArchiveMode,
    ) -> TaskId {
        let task = TaskId(context.allocate_id());
        context.archiver.task_bytes += plan.get_byte_count();
        let state = Task {
            spec,
            range: plan.range.clone(),
            purpose,
            mode,
            start_time: context.now,
            resumption_count: context.store.resumption_count,
        };
        context.archiver.tasks.insert(task, state);
        // An archival frees nothing, except for the tail objects that it converts.
        let needs_confirmation = purpose != Purpose::Archival || plan.has_offloaded_part();
        context.actions.push_back(Action::Archive {
            task,
            plan,
            mode,
            needs_confirmation,
        });
        task
    }

    fn has_recent_mismatch(&self, now: Instant, timeline: TimelineId) -> bool {
        self.mismatches
            .get(&timeline)
            .is_some_and(|&time| now - time < RETRY_DELAY)
    }

    /// Iterates over the timelines of which a partial segment differs from this node's bytes.
    pub(crate) fn iter_mismatches(&self) -> impl Iterator<Item = TimelineId> {
        self.mismatches.keys().copied()
    }
}

impl LogNode {
    pub(crate) fn maintain_partial_segments(&mut self) {
        let now = self.context.now;
        let mismatches = &mut self.context.archiver.mismatches;
        mismatches.retain(|_, time| now - *time < MISMATCH_TIMEOUT);
        self.maintain_offloads();
        self.maintain_gradual_offloads();
        self.maintain_archival();
        self.maintain_sweeps();
        self.maintain_audits();
    }

    fn find_archive_view(&self, timeline: TimelineId) -> Option<ArchiveView> {
        match self.replicas.get_replica(timeline) {
            Some(replica) => Some(replica.build_archive_view()),
            None => self.hibernating.find_archive_view(&self.context, timeline),
        }
    }

    fn start_archive_task(
        &mut self,
        spec: TimelineSpec,
        range: Range<Lsn>,
        purpose: Purpose,
        mode: ArchiveMode,
    ) -> TaskId {
        let plan = self
            .replicas
            .update_replica(spec.id, |replica| replica.plan_archival(range.clone()));
        let plan = plan.unwrap_or_else(|| plan_single_part(&spec, range, ReadPart::Disk));
        Archiver::start_task(&mut self.context, spec, plan, purpose, mode)
    }

    pub(crate) fn handle_archive_result(&mut self, id: TaskId, outcome: Option<ArchiveOutcome>) {
        let (now, archiver) = (self.context.now, &mut self.context.archiver);
        let Some(task) = archiver.tasks.remove(&id) else {
            return;
        };
        archiver.task_bytes -= task.range.end - task.range.start;
        // A result from before a suspension may describe another store.
        let outcome =
            outcome.filter(|_| task.resumption_count == self.context.store.resumption_count);
        let stored_lsn = match outcome {
            Some(ArchiveOutcome::Stored {
                end_lsn,
                is_created,
                needs_sweep,
            }) => {
                archiver.mismatches.remove(&task.spec.id);
                if needs_sweep {
                    archiver.sweeps.schedule_sweep(now, &task.spec);
                } else if is_created {
                    self.schedule_sweep_after_creation(&task);
                }
                self.record_stored_range(&task, end_lsn);
                Some(end_lsn)
            }
            Some(ArchiveOutcome::Mismatch) => {
                archiver.mismatches.insert(task.spec.id, now);
                None
            }
            None => {
                archiver.sweeps.schedule_late_sweeps(now, &task.spec);
                None
            }
        };
        match task.purpose {
            Purpose::Archival => self.finish_archival(&task, stored_lsn, outcome.is_none()),
            Purpose::Fork => self.finish_fork_task(&task, stored_lsn),
            Purpose::Offload { is_progress } => {
                self.finish_offload(id, &task, stored_lsn, is_progress)
            }
        }
    }

    fn record_stored_range(&mut self, task: &Task, end_lsn: Lsn) {
        let (timeline, view) = (task.spec.id, self.find_archive_view(task.spec.id));
        let unarchived = view.as_ref().map(ArchiveView::get_unarchived_range);
        let context = &mut self.context;
        if unarchived.is_some_and(|range| (task.range.start..end_lsn).contains(&range.start)) {
            self.hibernating
                .update_archive(context, timeline, end_lsn, Lsn(0));
            self.update_replica(timeline, |replica, context| {
                replica.record_archived(context, end_lsn)
            });
        }
    }
}
