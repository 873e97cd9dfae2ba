//! Executes checkpoints, and removes obsolete files.
//!
//! A batch waits for a checkpoint once the append buffer is full. A checkpoint therefore reads no
//! file and waits for no read: whatever does belongs to [`crate::merger`].

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::Thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashSet;
use walbroker_core::FormatLevel;

use crate::StoreError;
use crate::block::FileId;
use crate::changes::CapturedTimeline;
use crate::debt::PACED_BACKLOG_PERCENT;
use crate::index::{Index, LogCursor, Selector};
use crate::manifest::{Boot, MANIFEST_COPY_NAME, MANIFEST_NAME, encode_manifest};
use crate::manifest_entry::{Entry, merge_sequences, to_pieces};
use crate::manifest_parts::write_part;
use crate::policy::{Activity, is_release_due};
use crate::run_writer::{RunTarget, write_run};
use crate::shared::Shared;
use crate::timeline::{Copier, Location};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The time without a batch after which the store is [`Activity::Idle`].
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// The time without a checkpoint after which the activity is [`Activity::Low`].
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(10);
/// Appends that need a checkpoint this often would outrun a paced one.
pub(crate) const MIN_PACED_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct Compactor {
    pub(crate) shared: Arc<Shared>,
    /// Whether this process has stored the flag of [`crate::erasure`].
    pub(crate) has_erasure_flag: bool,
    pub(crate) boot: Boot,
    /// The sequence of entries that follows the manifest's parts.
    recent_entries: Bytes,
    /// Empty. A busy store reuses its allocation, which would cause page faults in each checkpoint.
    spare_timelines: Vec<CapturedTimeline>,
    /// The parts that only the manifest on the disk still lists.
    pub(crate) merged_parts: Vec<FileId>,
    /// Whether checkpoints may leave the disk to commits. True once background threads run them.
    pub(crate) is_paced: bool,
    /// When the last checkpoint began.
    checkpoint_time: Instant,
    /// The cursor and the time of this boot's last [`crate::fingerprints`] record.
    pub(crate) last_fingerprints: Option<(LogCursor, Instant)>,
}

impl Compactor {
    pub(crate) fn new(shared: Arc<Shared>, boot: Boot, recent_entries: Bytes) -> Self {
        Self {
            shared,
            has_erasure_flag: false,
            boot,
            recent_entries,
            spare_timelines: Vec::new(),
            merged_parts: Vec::new(),
            is_paced: false,
            checkpoint_time: Instant::now(),
            last_fingerprints: None,
        }
    }

    /// Does a bounded amount of the work that is due. Returns false if there was none.
    pub(crate) fn run_step(&mut self, activity: Activity) -> Result<bool, StoreError> {
        let result = self.execute_due_work(activity);
        self.shared.finish_step(result)
    }

    fn execute_due_work(&mut self, activity: Activity) -> Result<bool, StoreError> {
        self.shared.refresh_available_bytes()?;
        let state = self.shared.state.lock();
        state.check_failure()?;
        let backlog_percent = state.get_backlog_percent(&self.shared.limits);
        let finishes_repair = state.index.can_finish_manifest_repair();
        drop(state);
        let limits = self.shared.get_current_limits();
        self.shared
            .log_files
            .limit_spare_files(limits.spare_bytes)?;
        let is_due = backlog_percent >= 100
            || finishes_repair
            || is_release_due(&self.shared.clone_files(), &limits, activity)
            || (!self.merged_parts.is_empty() && activity != Activity::Busy);
        if is_due {
            self.write_checkpoint()?;
        }
        if activity != Activity::Busy {
            self.spare_timelines = Vec::new();
            (self.shared.state.lock().index.changes).release_spare_memory();
            // They are freed after the lock is released.
            let _chunks = std::mem::take(&mut self.shared.state.lock().index.buffer.spare_chunks);
        }
        if activity == Activity::Idle {
            self.shared.log_files.remove_unused_files()?;
        }
        // Last, so that a full disk does not keep the other work from freeing space.
        self.renew_fingerprints()?;
        Ok(is_due)
    }

    /// Copies the append buffer to a run, adds the changed timelines to the manifest, and removes the
    /// files that it then does not need.
    pub(crate) fn write_checkpoint(&mut self) -> Result<(), StoreError> {
        let start_time = Instant::now();
        let finishes_repair = self.shared.state.lock().index.can_finish_manifest_repair();
        let spare = std::mem::take(&mut self.spare_timelines);
        let (mut snapshot, mut timelines) = self.shared.take_snapshot(spare);
        let result = self
            .save_erasure_flag()
            .and_then(|()| self.copy_buffer(&mut snapshot, &mut timelines))
            .and_then(|()| self.add_entries(&timelines));
        if result.is_err() {
            self.shared
                .state
                .lock()
                .index
                .changes
                .restore_changes(timelines);
            return result;
        }
        let timeline_count = timelines.len();
        timelines.clear();
        timelines.shrink_to(2 * timeline_count);
        self.spare_timelines = timelines;
        if finishes_repair {
            self.finish_manifest_repair();
        }
        let level = self.shared.state.lock().format_level;
        if level > FormatLevel::POSITIONAL
            && self.recent_entries.len() > self.shared.limits.recent_entry_bytes
        {
            self.store_recent_entries()?;
        }

        let mut state = self.shared.state.lock();
        snapshot.manifest_parts = state.index.manifest_parts.clone();
        state.pins.retain(|_, pin| Arc::strong_count(pin) > 1);
        let pinned_files: FxHashSet<_> = state.pins.keys().copied().collect();
        drop(state);
        // No later batch can reference a sealed file, so these are obsolete in the live index too.
        let cursor = snapshot.cursor;
        let obsolete_files: Vec<_> = snapshot
            .files
            .extract_if(|id, file| {
                file.extent_count == 0 && cursor.is_sealed(*id) && !pinned_files.contains(id)
            })
            .map(|(id, _)| id)
            .collect();
        let identity = self.shared.identity;
        let manifest =
            encode_manifest(level, identity, self.boot, &snapshot, &self.recent_entries)?;
        drop(snapshot);

        // The names of new files must be durable before a manifest that references them is.
        self.shared.directory.sync_entries()?;
        self.shared
            .directory
            .replace_file(MANIFEST_NAME, &manifest)?;
        // Even if the disk is too full for the copy, the checkpoint frees its files.
        let copy_result = (self.shared.directory).replace_file(MANIFEST_COPY_NAME, &manifest);
        self.shared
            .manifest_bytes
            .store(2 * manifest.len() as u64, Relaxed);
        let mut state = self.shared.state.lock();
        state.checkpoint_position = cursor.position;
        state.buffer_limit =
            (self.shared.limits).compute_buffer_limit(state.buffer_limit, timeline_count);
        self.shared.update_checkpoint_backlog(&state);
        drop(state);
        self.shared.update_merge_backlog();
        self.checkpoint_time = start_time;
        for id in obsolete_files
            .into_iter()
            .chain(self.merged_parts.drain(..))
        {
            self.shared.state.lock().index.remove_file(id);
            self.shared.log_files.recycle_file(id)?;
        }
        copy_result
    }

    /// Moves the buffered extents of `timelines` to a new run, there and in the live index.
    fn copy_buffer(
        &self,
        snapshot: &mut Index,
        timelines: &mut [CapturedTimeline],
    ) -> Result<(), StoreError> {
        let mut selector = Selector::new(Location::is_buffered, u64::MAX);
        selector.selections.reserve_exact(timelines.len());
        for timeline in &*timelines {
            if let Some((_, suffix)) = &timeline.content {
                _ = selector.select_extents(suffix, timeline.is_fast);
            }
        }
        let target = RunTarget {
            copier: Copier::Checkpoint,
            run: self.shared.allocate_number(),
            tier: 0,
            is_paced: self.is_paced
                && (self.checkpoint_time.elapsed() >= MIN_PACED_INTERVAL
                    || self.shared.backlog_percent.load(Relaxed) < 100),
        };
        let buffer = std::mem::take(&mut snapshot.buffer);
        let relocation = write_run(&self.shared, &selector.selections, &buffer, target)?;
        self.shared.apply_relocation(&relocation);
        let mut state = self.shared.state.lock();
        state.index.buffer.remove_prefix(&buffer);
        self.shared.update_checkpoint_backlog(&state);
        let max_bytes = (state.buffer_limit / 100).saturating_mul(PACED_BACKLOG_PERCENT);
        drop(state);
        let mut chunks = buffer.into_spare_chunks();
        (self.shared.state.lock().index.buffer).add_spare_chunks(&mut chunks, max_bytes);

        snapshot.files.extend(relocation.files);
        let mut index = 0;
        for (id, copy) in relocation.extents {
            // The copies are in id order, in one sequence for each kind of file.
            if timelines[index].id > id {
                index = 0;
            }
            while timelines[index].id < id {
                index += 1;
            }
            if let Some((_, suffix)) = &mut timelines[index].content {
                suffix.relocate_extent(copy, &mut snapshot.files);
            }
        }
        Ok(())
    }

    fn add_entries(&mut self, timelines: &[CapturedTimeline]) -> Result<(), StoreError> {
        let mut new_entries = Vec::new();
        for timeline in timelines {
            Entry::from_captured(timeline).append_to_sequence(&mut new_entries);
        }
        let has_parts = !self.shared.state.lock().index.manifest_parts.is_empty();
        if has_parts && self.recent_entries.is_empty() {
            self.recent_entries = new_entries.into();
            return Ok(());
        }
        let mut merged = Vec::with_capacity(self.recent_entries.len() + new_entries.len());
        let sequences = [self.recent_entries.clone(), new_entries.into()].map(to_pieces);
        merge_sequences(sequences, |entry, _| {
            if has_parts || entry.update.is_some() {
                entry.append_to_sequence(&mut merged);
            }
            Ok(())
        })?;
        self.recent_entries = merged.into();
        Ok(())
    }

    /// Moves the recent entries to a new part. The next manifest makes that durable.
    pub(crate) fn store_recent_entries(&mut self) -> Result<(), StoreError> {
        let part = write_part(
            &self.shared,
            self.is_paced.then_some(Copier::Checkpoint),
            |writer| {
                writer.write_payload(&self.recent_entries)?;
                Ok(self.recent_entries.len())
            },
        )?;
        self.shared.state.lock().index.manifest_parts.push(part);
        self.recent_entries = Bytes::new();
        Ok(())
    }
}

/// The body of the checkpoint thread, which wakes `merge_thread` after each step.
pub(crate) fn run_checkpoints(
    shared: &Shared,
    compactor: &Mutex<Compactor>,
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
        shared.is_idle.store(activity == Activity::Idle, Relaxed);
        let result = (shared.update_reserve())
            .inspect_err(|error| shared.record_failure(error))
            .and_then(|()| compactor.run_step(activity));
        MutexGuard::unlock_fair(compactor);
        merge_thread.unpark();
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
