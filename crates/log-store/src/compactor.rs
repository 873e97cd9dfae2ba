//! Executes checkpoints, and removes obsolete files.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::Thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashSet;

use crate::block::FileId;
use crate::index::Selector;
use crate::manifest::{Boot, MANIFEST_NAME, append_manifest, encode_envelope};
use crate::policy::{Activity, plan_reclamation};
use crate::run_writer::{RunTarget, write_replacements, write_run};
use crate::scrubber::Scrubber;
use crate::shared::Shared;
use crate::timeline::{Copier, Location};
use crate::{DamagedRange, StoreError};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The time without a batch after which the store is [`Activity::Idle`].
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// The time without a checkpoint after which the activity is [`Activity::Low`].
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(10);
/// Pacing makes a checkpoint four times as long, which appends that need one this often outrun.
const MIN_PACED_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Compactor {
    shared: Arc<Shared>,
    pub(crate) boot: Boot,
    /// True while the background thread is the caller.
    is_paced: bool,
    checkpoint_time: Instant,
}

impl Compactor {
    pub(crate) fn new(shared: Arc<Shared>, boot: Boot) -> Self {
        Self {
            shared,
            boot,
            is_paced: false,
            checkpoint_time: Instant::now(),
        }
    }

    /// Does a bounded amount of the work that is due. Returns false if there was none.
    pub(crate) fn run_step(&mut self, activity: Activity) -> Result<bool, StoreError> {
        let result = self.execute_due_work(activity);
        self.shared.finish_step(result)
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
        let mut index = state.index.clone_files();
        index.files.retain(|id, _| !state.merge_inputs.contains(id));
        let backlog_percent = state.get_backlog_percent(&self.shared.limits);
        drop(state);
        let reclamation = plan_reclamation(&index, &limits, activity);
        let is_due = reclamation.is_due || backlog_percent >= 100;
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
            self.shared.log_files.remove_unused_files()?;
        }
        Ok(is_due)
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
        let target = RunTarget {
            copier: Copier::Checkpoint,
            run: self.shared.allocate_number(),
            tier: 0,
            is_paced: self.is_paced,
        };
        let relocation = write_run(&self.shared, &selections, &snapshot.buffer, target)?;
        snapshot.apply_relocation(&relocation);
        self.shared.apply_relocation(&relocation);
        let mut state = self.shared.state.lock();
        state.index.buffer.remove_prefix(&snapshot.buffer);
        self.shared.update_checkpoint_backlog(&state);
        let merge_inputs = state.merge_inputs.clone();
        drop(state);
        // No later batch can reference a sealed file, so these are obsolete in the live index too.
        let cursor = snapshot.cursor;
        let obsolete_files: Vec<_> = (snapshot.files)
            .extract_if(|id, file| {
                file.extent_count == 0 && cursor.is_sealed(*id) && !merge_inputs.contains(id)
            })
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
        let mut state = self.shared.state.lock();
        state.checkpoint_position = cursor.position;
        self.shared.update_checkpoint_backlog(&state);
        drop(state);
        self.shared.update_merge_backlog();
        self.checkpoint_time = Instant::now();
        self.release_files(obsolete_files)
    }

    /// Points the index at a new run with these bytes. The next checkpoint makes that durable.
    pub(crate) fn store_replacements(
        &self,
        replacements: impl Iterator<Item = (DamagedRange, Bytes)>,
    ) -> Result<(), StoreError> {
        self.shared.visit_timelines(|_, timeline| {
            timeline.begin_relocation(Copier::Checkpoint);
            ControlFlow::Continue(())
        });
        let relocation = write_replacements(&self.shared, replacements)?;
        self.shared.apply_relocation(&relocation);
        Ok(())
    }

    fn release_files(&self, files: Vec<FileId>) -> Result<(), StoreError> {
        drop(self.shared.read_barrier.write());
        for id in files {
            self.shared.state.lock().index.files.remove(&id);
            self.shared.log_files.recycle_file(id)?;
        }
        Ok(())
    }
}

/// The body of the checkpoint thread, which wakes `merge_thread` after each checkpoint.
pub(crate) fn run_checkpoints(
    shared: &Shared,
    compactor: &Mutex<Compactor>,
    mut scrubber: Scrubber,
    merge_thread: &Thread,
) {
    let (mut sequence, mut batch_time) = (0, Instant::now());
    repeat_step(shared, || {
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
        compactor.is_paced = compactor.checkpoint_time.elapsed() >= MIN_PACED_INTERVAL;
        let result = (shared.update_reserve())
            .and_then(|()| scrubber.verify_due_file(shared, Instant::now()))
            .inspect_err(|error| shared.record_failure(error))
            .and_then(|()| compactor.run_step(activity));
        compactor.is_paced = false;
        MutexGuard::unlock_fair(compactor);
        if matches!(result, Ok(true)) {
            merge_thread.unpark();
        }
        result
    });
}

/// Calls `run_step`, which returns whether it had work, until the store closes or fails.
pub(crate) fn repeat_step(shared: &Shared, mut run_step: impl FnMut() -> Result<bool, StoreError>) {
    while !shared.is_closing.load(Relaxed) {
        match run_step() {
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
