//! Stores a timeline's last committed bytes at once, because a branch will read them from the store.
//!
//! The requester polls, so the replica keeps no waiter. A timeline has one such task at a time, which
//! stores all that is committed: any number of concurrent branches share one or two objects.
//!
//! A fork makes the store's copy the only one that the branch reads, so bytes that were archived earlier
//! are compared first, and stored again if their object is lost.

use std::ops::Range;
use std::time::Duration;

use walbroker_core::coverage::mark_branch;
use walbroker_core::partial_segments::ArchiveMode;
use walbroker_core::protocol::{Refusal, ReplyBody};
use walbroker_core::{FormatLevel, Lsn};

use super::{ArchiveView, Archiver, MAX_TASK_BYTES, Purpose, Task};
use crate::context::Context;
use crate::lifecycle::hibernating_replica::Activity;
use crate::replica::Replica;
use crate::{LogNode, SessionId};

/// An object starts at a multiple of this, and so contains the earlier ones of its block. A branch of a
/// parent that is branched many times a second then reads one object per block, and not one per fork.
const BLOCK_BYTES: u64 = 64 << 10;

/// A parent that is branched all the time reads its incomplete segment this often.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(60);

impl Replica {
    /// Answers with the LSN below which the store has the log, and starts to raise that to `lsn`.
    pub(crate) fn handle_archive(
        &mut self,
        context: &mut Context,
        session: SessionId,
        lsn: Lsn,
    ) -> Result<(), Refusal> {
        self.require_verified()?;
        let (view, catalog) = (self.build_archive_view(), &context.holds.catalog);
        if let Some(cause) = self.find_fork_obstacle(context, &view) {
            return Err(Refusal::Unavailable(cause.to_owned()));
        }
        let merge_range = catalog
            .get_branch(self.spec.id)
            .map(|branch| branch.get_merge_range())
            .filter(|range| !range.is_empty() && !self.archive.has_merged_parts);
        // The next poll follows the result, which a hibernation in between would partly forget.
        if let Activity::Woken(time) = &mut self.activity {
            *time = context.now;
        }
        let confirmation = &mut self.archive.fork_confirmation;
        confirmation.take_if(|(_, time)| context.now - *time > CONFIRMATION_TIMEOUT);
        let task = match self.plan_confirmation(&view, lsn) {
            Some(range) => Some((range, ArchiveMode::Complete)),
            None => (self.plan_fork_range(&view, merge_range.clone(), lsn))
                .map(|range| (range, ArchiveMode::Create)),
        };
        if let Some((range, mode)) = task.filter(|_| may_start_task(context))
            && context.archiver.forking_timelines.insert(self.spec.id)
        {
            mark_branch("inherited_parts_merged", range.start < self.spec.start_lsn);
            let plan = self.plan_archival(range);
            Archiver::start_task(context, self.spec, plan, Purpose::Fork, mode);
        }
        let stored_lsn = self.get_stored_lsn(merge_range.is_some());
        self.send_state(context, session, |mut state| {
            state.stored_lsn = stored_lsn;
            ReplyBody::State(state)
        });
        Ok(())
    }

    fn find_fork_obstacle(&self, context: &Context, view: &ArchiveView) -> Option<&'static str> {
        let timeline = self.spec.id;
        if context.format_level < FormatLevel::TAGGED {
            Some("its catalog lacks `cluster upgrade`")
        } else if context.store.is_suspended {
            Some("its store is suspended")
        } else if !view.is_trusted || context.archiver.has_recent_mismatch(context.now, timeline) {
            Some("its bytes may differ from those of the store or of its peers")
        } else if context.holds.catalog.get_timeline(timeline).is_none() {
            Some("its catalog is older than its disk")
        } else {
            None
        }
    }

    fn get_stored_lsn(&self, needs_merge: bool) -> Lsn {
        let (size, archived_lsn) = (self.spec.segment_size, self.archive.archived_lsn);
        let segments_lsn = self.get_store_compared_lsn();
        let is_first_segment = segments_lsn == size.round_down(self.spec.start_lsn);
        if size.round_down(archived_lsn) != segments_lsn || (needs_merge && is_first_segment) {
            segments_lsn
        } else {
            self.get_confirmed_lsn().min(archived_lsn)
        }
    }

    /// Returns the first own byte of the last archived segment that no fork's task has confirmed.
    fn get_confirmed_lsn(&self) -> Lsn {
        let segment_lsn = self.spec.segment_size.round_down(self.archive.archived_lsn);
        let lsn = self.archive.fork_confirmation.map(|(lsn, _)| lsn);
        segment_lsn
            .max(self.spec.start_lsn)
            .max(lsn.unwrap_or_default())
    }

    /// Returns the archived bytes to compare with the store before a fork at `lsn`.
    fn plan_confirmation(&self, view: &ArchiveView, lsn: Lsn) -> Option<Range<Lsn>> {
        let start_lsn = self.get_confirmed_lsn();
        let end_lsn = view.archived_lsn.min(view.stored_range.end);
        let is_uploaded = start_lsn < self.get_store_compared_lsn();
        (start_lsn < lsn.min(end_lsn) && !is_uploaded)
            .then(|| start_lsn..end_lsn.min(start_lsn + MAX_TASK_BYTES))
    }

    /// Returns the bytes to store for a fork at `lsn`. A complete segment is left to its upload.
    fn plan_fork_range(
        &self,
        view: &ArchiveView,
        merge_range: Option<Range<Lsn>>,
        lsn: Lsn,
    ) -> Option<Range<Lsn>> {
        let mut range = view.get_unarchived_range();
        let segment_lsn = self.spec.segment_size.round_down(range.end);
        if lsn <= segment_lsn || lsn > range.end {
            return None;
        }
        let is_archived = lsn <= range.start;
        let block_lsn = Lsn(range.start.0 - range.start.0 % BLOCK_BYTES);
        // Unarchived bytes below the disk's start are in tail objects, and must not be skipped.
        range.start = (block_lsn.max(segment_lsn).max(view.stored_range.start)).min(range.start);
        range.end = range.end.min(range.start + MAX_TASK_BYTES);
        match merge_range.filter(|merged| merged.start >= segment_lsn) {
            Some(merged) if merged.end == range.start => Some(merged.start..range.end),
            Some(merged) => Some(merged),
            None => (!is_archived).then_some(range),
        }
    }
}

/// Leaves half of the tasks to offloads and idle timelines.
fn may_start_task(context: &Context) -> bool {
    let max_count = Archiver::get_max_task_count(context).div_ceil(2);
    context.archiver.forking_timelines.len() < max_count && Archiver::has_capacity(context)
}

impl LogNode {
    pub(super) fn finish_fork_task(&mut self, task: &Task, stored_lsn: Option<Lsn>) {
        let timeline = task.spec.id;
        self.context.archiver.forking_timelines.remove(&timeline);
        let Some(stored_lsn) = stored_lsn else {
            return;
        };
        self.update_replica(timeline, |replica, context| {
            replica.archive.has_merged_parts |= task.range.start < task.spec.start_lsn;
            if (task.range.start..stored_lsn).contains(&replica.get_confirmed_lsn()) {
                let confirmation = &mut replica.archive.fork_confirmation;
                let previous = confirmation.filter(|_| task.mode == ArchiveMode::Create);
                *confirmation = Some((stored_lsn, previous.map_or(context.now, |(_, time)| time)));
            }
        });
    }
}
