//! Executes checkpoints and merges, and removes obsolete files.

use std::cell::Cell;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashSet;

use crate::block::{BLOCK_SIZE, FileId, PAYLOAD_SIZE};
use crate::index::{Relocation, Selection, Selector};
use crate::manifest::{Boot, MANIFEST_NAME, append_manifest, encode_envelope};
use crate::policy::{Activity, MergePlan, is_fragmented, plan_merge, plan_reclamation};
use crate::run_writer::{RunTarget, write_replacements, write_run};
use crate::scrubber::Scrubber;
use crate::shared::Shared;
use crate::timeline::Location;
use crate::{DamagedRange, StoreError};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The time without a batch after which the store is [`Activity::Idle`].
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// The time without a checkpoint after which the activity is [`Activity::Low`].
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(10);
/// Covers the log files that fill between two checkpoints of small appends.
const MAX_SPARE_FILE_COUNT: usize = 2;
/// A checkpoint adds up to two files, and each byte is merged about three times. With this many
/// steps between checkpoints, a writer that outruns merging is slowed and the index stays bounded.
const MERGE_STEP_COUNT_UNDER_OVERLOAD: usize = 16;
/// The count of short extents, about 16 MiB of memory, from which merging has fallen behind.
const OVERLOAD_EXTENT_COUNT: u64 = 500_000;

pub(crate) struct Compactor {
    shared: Arc<Shared>,
    pub(crate) boot: Boot,
    /// True while the background thread is the caller.
    is_paced: bool,
    /// Numbers both run files and runs.
    next_number: Cell<u64>,
    /// The merges in progress and their output runs. A lower tier preempts a higher one.
    merges: Vec<(MergePlan, u64)>,
    checkpoint_time: Instant,
}

impl Compactor {
    pub(crate) fn new(shared: Arc<Shared>, boot: Boot) -> Self {
        let mut files = shared.directory.list_files();
        files.extend(shared.state.lock().index.files.keys());
        let next_number = match files.into_iter().max() {
            Some(FileId::Run(number)) => number + 1,
            _ => 0,
        };
        Self {
            shared,
            boot,
            is_paced: false,
            next_number: Cell::new(next_number),
            merges: Vec::new(),
            checkpoint_time: Instant::now(),
        }
    }

    /// Does a bounded amount of the work that is due. Returns false if there was none.
    pub(crate) fn run_step(&mut self, activity: Activity) -> Result<bool, StoreError> {
        match self.execute_due_work(activity) {
            Err(error) if self.shared.state.lock().defer_corruption(&error) => Ok(true),
            result => result.inspect_err(|error| self.shared.record_failure(error)),
        }
    }

    fn execute_due_work(&mut self, activity: Activity) -> Result<bool, StoreError> {
        self.shared.refresh_available_bytes()?;
        // The file system may have less space than the budget.
        let mut limits = self.shared.limits;
        let file_bytes = self.shared.directory.file_bytes.load(Relaxed);
        let space_bytes = file_bytes.saturating_add(self.shared.available_bytes.load(Relaxed));
        limits.pressure_bytes = limits.pressure_bytes.min(space_bytes / 3);
        let state = self.shared.state.lock();
        state.check_failure()?;
        if state.is_awaiting_repair() {
            // A checkpoint without inputs reads no file.
            let is_due = state.get_backlog_percent(&self.shared.limits) >= 100;
            drop(state);
            return match is_due {
                true => self.write_checkpoint(&FxHashSet::default()).map(|()| true),
                false => Ok(false),
            };
        }
        let index = state.index.clone_files();
        let backlog_percent = state.get_backlog_percent(&self.shared.limits);
        drop(state);
        let reclamation = plan_reclamation(&index, &limits, activity);
        let is_due = reclamation.is_due || backlog_percent >= 100;
        let fragmented_files = index.files.values().filter(|file| is_fragmented(file));
        let extent_count: u64 = fragmented_files.map(|file| file.extent_count).sum();
        if is_due {
            match self.write_checkpoint(&reclamation.inputs) {
                // Without the copies, a checkpoint still frees the files that have no live byte.
                Err(error @ StoreError::DiskFull { .. }) => {
                    self.write_checkpoint(&FxHashSet::default())?;
                    return Err(error);
                }
                result => result?,
            }
        }
        if activity == Activity::Idle {
            // The lock keeps the writer from creating a file of the same name meanwhile.
            (self.shared.prepared_files.lock().drain(..))
                .try_for_each(|file| self.shared.directory.remove_file(file.key.id))?;
            let spare_files = std::mem::take(&mut *self.shared.spare_files.lock());
            spare_files
                .into_iter()
                .try_for_each(|id| self.shared.directory.remove_file(id))?;
        }
        if extent_count > OVERLOAD_EXTENT_COUNT {
            for _ in 1..MERGE_STEP_COUNT_UNDER_OVERLOAD {
                self.advance_merge()?;
            }
        }
        let has_merged = self.advance_merge()?;
        Ok(is_due || has_merged)
    }

    /// Copies the append buffer and the live bytes of `inputs` to a run, replaces the manifest, and
    /// removes the files that the new manifest does not need.
    pub(crate) fn write_checkpoint(
        &mut self,
        inputs: &FxHashSet<FileId>,
    ) -> Result<(), StoreError> {
        let mut snapshot = self.shared.take_snapshot();
        let is_selected = |location| match location {
            Location::File(id) => inputs.contains(&id),
            _ => true,
        };
        let mut selector = Selector::new(is_selected, u64::MAX);
        _ = (snapshot.sort_timelines().into_iter())
            .try_for_each(|(id, timeline)| selector.select_extents(id, timeline));
        let selections = selector.selections;
        let relocation = self.copy_extents(&selections, self.allocate_run(), 0)?;
        snapshot.apply_relocation(&relocation);
        self.shared.apply_relocation(&relocation);
        (self.shared.state.lock().index.buffer).remove_prefix(&snapshot.buffer);
        // No later batch can reference a sealed file, so these are obsolete in the live index too.
        let cursor = snapshot.cursor;
        let obsolete_files: Vec<_> = (snapshot.files)
            .extract_if(|id, file| file.extent_count == 0 && cursor.is_sealed(*id))
            .map(|(id, _)| id)
            .collect();
        let manifest = encode_envelope(self.shared.identity, |content| {
            append_manifest(content, self.boot, &snapshot)
        });
        drop((snapshot, selections));

        // The names of new run files must be durable before a manifest that references them is.
        self.shared.directory.sync_entries()?;
        self.shared
            .directory
            .replace_file(MANIFEST_NAME, &manifest)?;
        self.shared
            .manifest_bytes
            .store(manifest.len() as u64, Relaxed);
        self.shared.state.lock().checkpoint_position = cursor.position;
        self.checkpoint_time = Instant::now();
        self.release_files(obsolete_files)
    }

    /// Points the index at a new run with these bytes. The next checkpoint makes that durable.
    pub(crate) fn store_replacements(
        &self,
        replacements: impl Iterator<Item = (DamagedRange, Bytes)>,
    ) -> Result<(), StoreError> {
        self.shared.visit_timelines(|_, timeline| {
            timeline.begin_relocation();
            ControlFlow::Continue(())
        });
        let run = self.allocate_run();
        let relocation = write_replacements(&self.shared, replacements, run, &self.next_number)?;
        self.shared.apply_relocation(&relocation);
        Ok(())
    }

    fn release_files(&self, files: Vec<FileId>) -> Result<(), StoreError> {
        let Shared {
            directory,
            limits,
            spare_files,
            ..
        } = &*self.shared;
        drop(self.shared.read_barrier.write());
        for id in files {
            self.shared.state.lock().index.files.remove(&id);
            let is_recyclable =
                matches!(id, FileId::Log(_)) && directory.get_file_size(id) == limits.file_size;
            if is_recyclable && spare_files.lock().len() < MAX_SPARE_FILE_COUNT {
                spare_files.lock().push(id);
            } else {
                directory.remove_file(id)?;
            }
        }
        Ok(())
    }

    /// Writes one file of a merge. The next checkpoint makes it part of the durable index.
    fn advance_merge(&mut self) -> Result<bool, StoreError> {
        let limits = &self.shared.limits;
        let index = self.shared.state.lock().index.clone_files();
        let tier_limit = self
            .merges
            .last()
            .map_or(u8::MAX, |(plan, _)| plan.output_tier - 1);
        if let Some(plan) = plan_merge(&index, limits, tier_limit) {
            self.merges.push((plan, self.allocate_run()));
        }
        let Some((plan, run)) = self.merges.last() else {
            return Ok(false);
        };
        let is_selected =
            |location| matches!(location, Location::File(id) if plan.inputs.contains(&id));
        let max_bytes = limits.file_size / BLOCK_SIZE as u64 * PAYLOAD_SIZE as u64;
        let mut selector = Selector::new(is_selected, max_bytes);
        self.shared.visit_timelines(|id, timeline| {
            timeline.begin_relocation();
            selector.select_extents(id, timeline)
        });
        let selections = selector.selections;
        if selections.is_empty() {
            self.merges.pop();
        } else {
            let relocation = self.copy_extents(&selections, *run, plan.output_tier)?;
            self.shared.apply_relocation(&relocation);
        }
        Ok(true)
    }

    fn allocate_run(&self) -> u64 {
        self.next_number.replace(self.next_number.get() + 1)
    }

    /// Leaves no output file behind if the disk is full or an input is corrupt.
    fn copy_extents(
        &self,
        selections: &[Selection],
        run: u64,
        tier: u8,
    ) -> Result<Relocation, StoreError> {
        let first_file = FileId::Run(self.next_number.get());
        let target = RunTarget {
            run,
            tier,
            is_paced: self.is_paced,
        };
        let result = write_run(&self.shared, selections, target, &self.next_number);
        if let Err(StoreError::DiskFull { .. } | StoreError::Corrupt(_)) = result {
            let directory = &self.shared.directory;
            let mut outputs = directory
                .list_files()
                .into_iter()
                .filter(|id| *id >= first_file);
            outputs.try_for_each(|id| directory.remove_file(id))?;
        }
        result
    }
}

/// The body of the background thread. It returns when the store closes or fails.
pub(crate) fn run_compaction(
    shared: &Shared,
    compactor: &Mutex<Compactor>,
    mut scrubber: Scrubber,
) {
    let (mut sequence, mut batch_time) = (0, Instant::now());
    while !shared.is_closing.load(Relaxed) {
        let current_sequence = shared.state.lock().index.cursor.sequence;
        if current_sequence != sequence {
            (sequence, batch_time) = (current_sequence, Instant::now());
        }
        let mut compactor = compactor.lock();
        let activity = if batch_time.elapsed() >= IDLE_TIMEOUT {
            Activity::Idle
        } else if compactor.checkpoint_time.elapsed() >= CHECKPOINT_TIMEOUT {
            Activity::Low
        } else {
            Activity::Busy
        };
        compactor.is_paced = true;
        let result = (shared.update_reserve())
            .and_then(|()| scrubber.verify_due_file(shared, Instant::now()))
            .inspect_err(|error| shared.record_failure(error))
            .and_then(|()| compactor.run_step(activity));
        compactor.is_paced = false;
        MutexGuard::unlock_fair(compactor);
        match result {
            Ok(true) => continue,
            Ok(false) => {}
            Err(error @ StoreError::DiskFull { .. }) => {
                tracing::warn!(%error, "compaction will be retried")
            }
            Err(StoreError::Corrupt(_)) if shared.state.lock().check_failure().is_ok() => {}
            Err(error) => return tracing::error!(%error, "compaction stopped"),
        }
        std::thread::park_timeout(POLL_INTERVAL);
    }
}
