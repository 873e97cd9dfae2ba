//! Reclaims space, merges runs and scrubs. All of that reads files, so it has a thread of its own,
//! for which no checkpoint, and thus no batch, waits.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashSet;
use walbroker_core::TimelineId;

use crate::block::{BLOCK_SIZE, FileId, PAYLOAD_SIZE};
use crate::compactor::{Compactor, repeat_step};
use crate::erasure::ErasurePass;
use crate::index::Selector;
use crate::policy::{
    Activity, Limits, MergePlan, is_release_due, is_timeline_fast, plan_merge, plan_reclamation,
};
use crate::run_writer::{RunTarget, write_replacements, write_run};
use crate::scrubber::Scrubber;
use crate::shared::Shared;
use crate::timeline::{Copier, Location};
use crate::{DamagedRange, StoreError};

pub(crate) struct Merger {
    pub(crate) shared: Arc<Shared>,
    pub(crate) compactor: Arc<Mutex<Compactor>>,
    pub(crate) is_paced: bool,
    pub(crate) erasure: ErasurePass,
    /// The merges in progress. A lower tier preempts a higher one.
    merges: Vec<Merge>,
}

struct Merge {
    plan: MergePlan,
    output_run: u64,
    timelines: Vec<TimelineId>,
    /// The inputs have no more bytes of this many `timelines`.
    finished_count: usize,
}

impl Merger {
    pub(crate) fn new(
        shared: Arc<Shared>,
        compactor: Arc<Mutex<Compactor>>,
        is_paced: bool,
    ) -> Self {
        Self {
            shared,
            compactor,
            is_paced,
            erasure: ErasurePass::default(),
            merges: Vec::new(),
        }
    }

    /// Reclaims up to two files, merges parts of the manifest, and writes one file of a merge, which
    /// the next checkpoint adds to the durable index. Returns false if nothing is due.
    pub(crate) fn run_step(&mut self, is_idle: bool) -> Result<bool, StoreError> {
        let result = self.execute_due_work(is_idle);
        self.shared.update_merge_backlog();
        self.shared.finish_step(result)
    }

    /// Moves the live bytes of `files` to a new run, and removes the files with a checkpoint.
    pub(crate) fn reclaim_files(
        &mut self,
        files: &FxHashSet<FileId>,
        is_paced: bool,
    ) -> Result<(), StoreError> {
        self.copy_files(files, is_paced)?;
        self.compactor.lock().write_checkpoint()
    }

    /// Moves the live bytes of `files` to a new run. The next checkpoint removes the files.
    fn copy_files(&mut self, files: &FxHashSet<FileId>, is_paced: bool) -> Result<(), StoreError> {
        let target = RunTarget {
            copier: Copier::Merge,
            run: self.shared.allocate_number(),
            tier: 0,
            is_paced,
        };
        let timelines = self.shared.list_file_timelines(files);
        let result = self.copy_extents(files, &timelines, u64::MAX, target);
        // On a full disk, a checkpoint still frees the files that have no live byte.
        if let Err(StoreError::DiskFull { .. }) = result {
            self.compactor.lock().write_checkpoint()?;
        }
        result.map(drop)
    }

    /// Points the index at a new run with these bytes. The next checkpoint makes that durable. The
    /// caller has begun the relocation.
    pub(crate) fn store_replacements(
        &self,
        replacements: impl Iterator<Item = (DamagedRange, Bytes)>,
    ) -> Result<(), StoreError> {
        let relocation = write_replacements(&self.shared, replacements)?;
        self.shared.apply_relocation(&relocation);
        Ok(())
    }

    fn execute_due_work(&mut self, is_idle: bool) -> Result<bool, StoreError> {
        let shared = &*self.shared;
        let mut state = shared.state.lock();
        state.check_failure()?;
        // No copy is in progress, so this only frees memory.
        state.index.begin_relocation(Copier::Merge);
        if state.is_awaiting_repair() {
            return Ok(false);
        }
        drop(state);
        let limits = shared.get_current_limits();
        let mut files = plan_reclamation(&shared.clone_files(), &limits, is_idle);
        if let Some(files) = &mut files {
            self.remove_merge_inputs(files, &limits);
            if !files.is_empty() {
                self.copy_files(files, self.is_paced)?;
            }
        }
        let activity = if is_idle {
            Activity::Idle
        } else {
            Activity::Busy
        };
        if files.is_some() && is_release_due(&self.shared.clone_files(), &limits, activity) {
            self.compactor.lock().write_checkpoint()?;
        }
        // Both read the manifest's parts.
        let mut has_merged_parts = false;
        if self.shared.state.lock().index.manifest_repair.is_none() {
            self.advance_erasure(Instant::now())?;
            has_merged_parts = self.merge_due_parts()?;
        }
        let has_merged = self.advance_merge()?;
        Ok(has_merged_parts | has_merged | files.is_some())
    }

    /// Leaves to the merges in progress those of `files` that they read.
    /// A merge empties its inputs gradually, so they look like the best to reclaim, and their bytes
    /// would then be merged again. Far above `pressure_bytes`, the space cannot wait for a merge.
    fn remove_merge_inputs(&self, files: &mut FxHashSet<FileId>, limits: &Limits) {
        if self.shared.directory.file_bytes.load(Relaxed) <= limits.pressure_bytes / 4 * 5 {
            files.retain(|id| !(self.merges.iter()).any(|merge| merge.plan.inputs.contains(id)));
        }
    }

    fn advance_merge(&mut self) -> Result<bool, StoreError> {
        let shared = &*self.shared;
        let index = shared.clone_files();
        let tier_limit = self
            .merges
            .last()
            .map_or(u8::MAX, |merge| merge.plan.output_tier - 1);
        if let Some(plan) = plan_merge(&index, &shared.get_current_limits(), tier_limit) {
            self.merges.push(Merge {
                timelines: shared.list_file_timelines(&plan.inputs),
                output_run: shared.allocate_number() | plan.output_flags,
                plan,
                finished_count: 0,
            });
        }
        let Some(merge) = self.merges.last() else {
            return Ok(false);
        };
        let max_bytes = shared.limits.file_size / BLOCK_SIZE as u64 * PAYLOAD_SIZE as u64;
        let target = RunTarget {
            copier: Copier::Merge,
            run: merge.output_run,
            tier: merge.plan.output_tier,
            is_paced: self.is_paced,
        };
        let timelines = &merge.timelines[merge.finished_count..];
        let finished_count = self.copy_extents(&merge.plan.inputs, timelines, max_bytes, target)?;
        self.merges.pop_if(|merge| {
            merge.finished_count += finished_count;
            merge.finished_count == merge.timelines.len()
        });
        Ok(true)
    }

    /// Copies the first `max_bytes` of the bytes that `timelines` have in `files`. Returns how many
    /// timelines that has finished.
    fn copy_extents(
        &self,
        files: &FxHashSet<FileId>,
        timelines: &[TimelineId],
        max_bytes: u64,
        target: RunTarget,
    ) -> Result<usize, StoreError> {
        let shared = &*self.shared;
        let _pins = shared.state.lock().pin_files(files.iter().copied());
        let is_selected =
            |location: Location| location.to_file().is_some_and(|id| files.contains(&id));
        let (mut selector, mut finished_count) = (Selector::new(is_selected, max_bytes), 0);
        shared.visit_timelines(
            timelines,
            |&id| id,
            |index, &id| {
                index.begin_selection(Copier::Merge, id);
                if let Some(timeline) = index.timelines.find_timeline(id) {
                    // A merge writes one run, so that its tier fills no sooner.
                    let is_fast = target.tier == 0 && is_timeline_fast(timeline, &index.files);
                    selector.select_extents(timeline, is_fast)?;
                }
                finished_count += 1;
                ControlFlow::Continue(())
            },
        );
        let relocation = write_run(shared, &selector.selections, &Default::default(), target)?;
        shared.apply_relocation(&relocation);
        Ok(finished_count)
    }
}

/// The body of the merge thread.
pub(crate) fn run_merges(shared: &Shared, merger: &Mutex<Merger>, mut scrubber: Scrubber) {
    repeat_step(shared, || {
        let mut merger = merger.lock();
        let result = (scrubber.verify_due_file(shared, Instant::now()))
            .inspect_err(|error| shared.record_failure(error))
            .and_then(|()| merger.run_step(shared.is_idle.load(Relaxed)));
        MutexGuard::unlock_fair(merger);
        result
    });
}
