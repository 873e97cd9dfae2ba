//! Opens the store and writes batches.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use walbroker_core::progress::Incarnation;
use walbroker_core::storage::DiskVerification;
use walbroker_core::storage::WriteOperation;
use walbroker_core::{ClusterId, FormatLevel, Generation, NodeId};

use crate::batch::group_by_timeline;
use crate::block::FileId;
use crate::compactor::{Compactor, repeat_step, run_checkpoints};
use crate::debt::BACKLOG_PERCENT_RANGE;
use crate::directory::Directory;
use crate::frame::{MAX_BATCH_BYTES, encode_prefix};
use crate::index::LogCursor;
use crate::log_end::LogEndWriter;
use crate::log_writer::LogWriter;
use crate::manifest::{Boot, IDENTITY_NAME, Manifest, encode_envelope};
use crate::manifest_parts::Part;
use crate::marker::Marker;
use crate::merger::{Merger, run_merges};
use crate::policy::{Activity, Limits};
use crate::recovery::recover_index;
use crate::scrubber::Scrubber;
use crate::shared::Shared;
use crate::{
    FileSystem, Identity, LogReader, LogRepairer, Recovery, StoreError, UnverifiedReason, Usage,
    Verification,
};

const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The parameters of [`LogStore::open`].
#[derive(Clone, Debug)]
pub struct LogStoreSettings {
    /// Created if necessary. The store leaves files alone that do not have its own names.
    pub data_directory: PathBuf,
    /// Holds the marker. It belongs on tmpfs, and must never be copied or restored.
    pub runtime_directory: PathBuf,
    pub cluster: ClusterId,
    pub node: NodeId,
    /// Determines the file sizes and how eagerly space is reclaimed. The caller keeps within it by
    /// limiting its appends: the store refuses no batch on account of it.
    pub disk_budget_bytes: u64,
    /// Lets the next start call [`LogStore::resume_generation`], for a second synchronous write in each batch.
    pub records_log_end: bool,
    /// [`OsFileSystem`](crate::OsFileSystem) outside tests.
    pub file_system: Arc<dyn FileSystem>,
}

/// The single writer of a data directory. Dropping it stops compaction and releases the locks.
pub struct LogStore {
    shared: Arc<Shared>,
    pub(crate) compactor: Arc<Mutex<Compactor>>,
    /// Locked before `compactor`.
    pub(crate) merger: Arc<Mutex<Merger>>,
    /// `None` until an unverified store begins a generation.
    log_writer: Option<LogWriter>,
    records_log_end: bool,
    /// Present once a boot with `records_log_end` has begun.
    log_end_writer: Option<LogEndWriter>,
    incarnation: Incarnation,
    /// False in tests that need a deterministic order of I/O calls.
    has_background_thread: bool,
    /// The threads that take checkpoints, merge runs and create log files.
    threads: Option<[JoinHandle<()>; 3]>,
    /// The bytes written or discarded since the compaction thread was last woken.
    changed_bytes: u64,
    /// When the last frame was written, unless it is empty.
    unterminated_time: Option<Instant>,
    _directory_lock: Box<dyn Send + Sync>,
}

impl LogStore {
    /// Locks the directories and recovers the stored state.
    ///
    /// It reads only the manifest and the log after it, also after a reboot. Other blocks are
    /// verified when they are read. Only with evidence of damage does it verify every live block.
    ///
    /// After [`StoreError::DiskFull`], open it again: the failure has released the reserved space.
    pub fn open(settings: LogStoreSettings) -> Result<(Self, Recovery), StoreError> {
        let limits = Limits::new(settings.disk_budget_bytes, settings.node);
        Self::open_with_limits(settings, limits, true)
    }

    pub(crate) fn open_with_limits(
        settings: LogStoreSettings,
        limits: Limits,
        has_background_thread: bool,
    ) -> Result<(Self, Recovery), StoreError> {
        let LogStoreSettings {
            data_directory: path,
            runtime_directory,
            file_system,
            cluster,
            node,
            records_log_end,
            ..
        } = settings;
        if runtime_directory.starts_with(&path) {
            return Err(StoreError::RuntimeDirectoryInsideData {
                path: runtime_directory,
            });
        }
        let directory_lock = file_system
            .create_directory(&path)
            .and_then(|()| file_system.lock_directory(&path))
            .map_err(|error| StoreError::from_io("open", &path, error))?;
        let identity = Identity { cluster, node };
        let directory = Directory::open(file_system, path)?;
        let mut marker = Marker::open(&runtime_directory, identity)?;
        let (manifest, verification) = recover_index(&directory, identity, &marker)?;
        let Manifest {
            level,
            boot,
            mut index,
            metadata,
            recent_entries,
            corruption,
        } = manifest;
        if let Some(corruption) = corruption {
            index.begin_manifest_repair(&corruption);
        }
        index.has_deletion |= directory.has_erasure_flag()?;
        match verification {
            Verification::Verified => {}
            Verification::Unverified(
                UnverifiedReason::EmptyDirectory
                | UnverifiedReason::MissingMarker
                | UnverifiedReason::IncompleteFrame { .. }
                | UnverifiedReason::RecordedTornFrame,
            ) => marker.clear_generation(),
            Verification::Unverified(_) => marker.record_damage(),
        }
        let state = index.build_stored_state(metadata);
        let shared = Arc::new(Shared::new(
            identity, limits, directory, index, level, marker,
        ));
        shared.refresh_available_bytes()?;
        let compactor = Arc::new(Mutex::new(Compactor::new(
            shared.clone(),
            boot,
            recent_entries,
        )));
        let merger = Merger::new(shared.clone(), compactor.clone(), has_background_thread);
        let mut store = Self {
            compactor,
            merger: Arc::new(Mutex::new(merger)),
            shared,
            log_writer: None,
            records_log_end,
            log_end_writer: None,
            incarnation: boot.incarnation,
            has_background_thread,
            threads: None,
            changed_bytes: 0,
            unterminated_time: None,
            _directory_lock: directory_lock,
        };
        let disk_verification = DiskVerification::from(&verification);
        if disk_verification.needs_damage_flag() {
            store.set_damage_flag(disk_verification)?;
        } else if verification == Verification::Verified {
            store
                .begin_boot(boot.incarnation.generation)
                .inspect_err(|error| store.shared.record_failure(error))?;
            store.start_compaction(Scrubber::new(0))?;
        }
        Ok((
            store,
            Recovery {
                state,
                verification,
            },
        ))
    }

    /// Records durably that the disk is old. It precedes the first batch, and a verified store then
    /// needs [`Self::begin_generation`] too.
    pub fn mark_damaged(&mut self) -> Result<(), StoreError> {
        self.set_damage_flag(DiskVerification::Damaged)
    }

    fn set_damage_flag(&mut self, verification: DiskVerification) -> Result<(), StoreError> {
        self.stop_compaction();
        self.shared.is_closing.store(false, Relaxed);
        self.log_writer = None;
        // In this order, a crash cannot leave the disk with neither the marker nor the flag.
        let result = self.shared.directory.set_damage_flag(verification);
        result.inspect_err(|error| self.shared.record_failure(error))?;
        self.shared.state.lock().get_marker().clear_generation();
        Ok(())
    }

    /// Makes an unverified store writable. It records `generation`, makes `operations` durable, and
    /// only then validates the marker, so a crash before that leaves the store unverified.
    ///
    /// # Panics
    ///
    /// If the store is already writable.
    pub fn begin_generation(
        &mut self,
        generation: Generation,
        operations: Vec<WriteOperation>,
    ) -> Result<(), StoreError> {
        assert!(
            self.log_writer.is_none(),
            "begin_generation requires an unverified store"
        );
        if generation <= self.incarnation.generation {
            return Err(StoreError::StaleGeneration {
                requested: generation,
                stored: self.incarnation.generation,
            });
        }
        self.shared.state.lock().check_failure()?;
        let identity = encode_envelope(FormatLevel::POSITIONAL, self.shared.identity, |content| {
            content
        });
        let result = (self.shared.directory.replace_file(IDENTITY_NAME, &identity))
            .and_then(|()| match self.incarnation.boot_count {
                0 => self.shared.directory.begin_erasure_tracking(),
                _ => Ok(()),
            })
            .and_then(|()| self.begin_boot(generation))
            .and_then(|()| self.commit_batch(&operations, || {}))
            // Once the flag is gone, corruption of this batch must not pass for a torn write.
            .and_then(|()| self.terminate_log(Duration::ZERO))
            .and_then(|()| self.shared.directory.clear_damage_flag());
        if let Err(error) = result {
            self.shared.record_failure(&error);
            self.log_writer = None;
            return Err(error);
        }
        self.validate_marker(generation)
    }

    /// Continues the disk's generation as after a warm restart, because the caller knows that the
    /// disk is no old copy. If the disk cannot show that it is intact, returns the cause instead.
    ///
    /// The store must be unverified only for [`UnverifiedReason::MissingMarker`].
    pub fn resume_generation(&mut self) -> Result<Option<&'static str>, StoreError> {
        assert!(
            self.log_writer.is_none(),
            "resume_generation requires an unverified store"
        );
        let (directory, cursor) = (
            &self.shared.directory,
            self.shared.state.lock().index.cursor,
        );
        if !directory.has_fingerprints()? {
            return Ok(Some(
                "it has no fingerprints with birth times, so a copy would pass for it",
            ));
        }
        if directory.read_log_end(cursor)?.is_none() {
            return Ok(Some(
                "its last process has left no valid record of the log's end",
            ));
        }
        let generation = self.incarnation.generation;
        self.begin_boot(generation)
            .inspect_err(|error| self.shared.record_failure(error))?;
        self.validate_marker(generation).map(|()| None)
    }

    /// Ends an unverified start.
    fn validate_marker(&mut self, generation: Generation) -> Result<(), StoreError> {
        let mut state = self.shared.state.lock();
        // A reader may have found corruption in the meantime.
        state.check_failure()?;
        state.get_marker().set_generation(generation);
        let scrubber = Scrubber::new(state.index.files.len());
        drop(state);
        self.start_compaction(scrubber)
    }

    /// Returns the disk generation and the boot count, which increases with each verified open and
    /// each new generation.
    pub fn get_incarnation(&self) -> Incarnation {
        self.incarnation
    }

    /// Lets later checkpoints write the formats of `level`, which earlier releases refuse. At level 1,
    /// all metadata stays in memory, and each checkpoint writes it.
    pub fn raise_format_level(&mut self, level: FormatLevel) {
        let mut state = self.shared.state.lock();
        state.format_level = state.format_level.max(level);
    }

    /// Applies `operations` in order and atomically. Returns once they are synced, the marker has
    /// advanced and readers see them. A batch is limited to [`MAX_BATCH_BYTES`].
    pub fn write_batch(
        &mut self,
        operations: impl AsRef<[WriteOperation]>,
    ) -> Result<(), StoreError> {
        self.write_batch_with(operations.as_ref(), || {})
    }

    /// Like [`Self::write_batch`], and calls `confirm` as soon as it is certain to succeed. Reads
    /// that start from then on wait until they can see the batch, so `confirm` must not read.
    pub fn write_batch_with(
        &mut self,
        operations: &[WriteOperation],
        confirm: impl FnOnce(),
    ) -> Result<(), StoreError> {
        self.commit_batch(operations, confirm)
            .inspect_err(|error| self.shared.record_failure(error))
    }

    /// Writes an empty frame if the last one has operations and is at least `min_age` old. Only a
    /// successor lets a start without the marker tell a corrupt frame from a torn write.
    pub fn terminate_log(&mut self, min_age: Duration) -> Result<(), StoreError> {
        match self.unterminated_time {
            Some(time) if time.elapsed() >= min_age => self.write_batch([]),
            _ => Ok(()),
        }
    }

    /// Writes one padding frame if the current log file may hold bytes of a deleted timeline, and
    /// is due to be replaced. The caller repeats the call while it has few batches.
    pub fn pad_log(&mut self) -> Result<(), StoreError> {
        (self.shared.build_padding()).map_or(Ok(()), |operations| self.write_batch(operations))
    }

    /// Returns the error that a reader, compaction or scrubbing has found, if there is one.
    pub fn check_failure(&self) -> Result<(), StoreError> {
        self.shared.state.lock().check_failure()
    }

    /// Returns a reader that other threads can use.
    pub fn create_reader(&self) -> LogReader {
        LogReader {
            shared: self.shared.clone(),
            is_exact: false,
        }
    }

    /// Returns a repairer for a writable store. From now on, corruption waits for it.
    pub fn create_repairer(&self) -> LogRepairer {
        self.shared
            .state
            .lock()
            .damaged_files
            .get_or_insert_default();
        LogRepairer {
            shared: self.shared.clone(),
            merger: self.merger.clone(),
        }
    }

    /// Returns the same as [`LogReader::get_usage`].
    pub fn get_usage(&self) -> Usage {
        self.create_reader().get_usage()
    }

    fn commit_batch(
        &mut self,
        operations: &[WriteOperation],
        confirm: impl FnOnce(),
    ) -> Result<(), StoreError> {
        let log_writer = self
            .log_writer
            .as_mut()
            .ok_or(StoreError::GenerationRequired)?;
        let Shared { limits, state, .. } = &*self.shared;
        while state.lock().get_backlog_percent(limits) >= BACKLOG_PERCENT_RANGE.end {
            // The background thread frees the buffer before it writes the manifest.
            if let Some(mut compactor) = self.compactor.try_lock_for(BACKLOG_POLL_INTERVAL)
                && state.lock().get_backlog_percent(limits) >= BACKLOG_PERCENT_RANGE.end
            {
                let is_paced = std::mem::take(&mut compactor.is_paced);
                let result = compactor.run_step(Activity::Busy);
                compactor.is_paced = is_paced;
                result?;
            }
        }
        if let Some(delay) = self.shared.get_batch_delay(operations.len()) {
            std::thread::sleep(delay);
        }
        let operations = group_by_timeline(operations);
        let (hints, sequence) = {
            let state = state.lock();
            state.check_failure()?;
            let hints = state.index.check_batch(&operations)?;
            (hints, state.index.cursor.sequence + 1)
        };
        let (header, prefix) = encode_prefix(sequence, &operations);
        if header.length > MAX_BATCH_BYTES {
            let cause = format!(
                "its {} bytes exceed the limit of {MAX_BATCH_BYTES}",
                header.length
            );
            return Err(StoreError::InvalidBatch(cause));
        }
        let start_time = Instant::now();
        log_writer.write_frame(header.length, &prefix, &operations)?;
        if let Some(writer) = &mut self.log_end_writer {
            writer.write_sequence(sequence)?;
        }
        self.shared.record_frame(start_time);
        self.unterminated_time = (!operations.is_empty()).then(Instant::now);

        let mut state = state.lock();
        let appended_bytes = header.length - header.data_offset;
        let (position, live_bytes) = (state.index.cursor.position, state.index.live_bytes);
        state.get_marker().set_sequence(sequence);
        confirm();
        (state.index).add_buffer_allowance(self.shared.log_files.take_filled_bytes());
        state.index.apply_batch(header, &operations, &hints);
        self.shared
            .live_bytes
            .store(state.index.live_bytes, Relaxed);
        self.shared
            .appended_bytes
            .fetch_add(appended_bytes, Relaxed);
        let discarded_bytes = live_bytes + appended_bytes - state.index.live_bytes;
        self.changed_bytes += discarded_bytes + state.index.cursor.position - position;
        let has_work = self.shared.update_checkpoint_backlog(&state) >= 100
            || self.changed_bytes >= limits.file_size / 2;
        drop(state);
        if has_work && let Some([handle, ..]) = &self.threads {
            self.changed_bytes = 0;
            handle.thread().unpark();
        }
        Ok(())
    }

    /// Checkpoints the recovered state, and starts a log with a new salt. Blocks that an earlier
    /// boot wrote beyond the recovered state can therefore never become valid.
    fn begin_boot(&mut self, generation: Generation) -> Result<(), StoreError> {
        let Shared {
            directory,
            limits,
            state,
            ..
        } = &*self.shared;
        // The manifest that recovery read must be durable before its predecessor's files go.
        directory.sync_entries()?;
        let (obsolete_files, unused_logs): (Vec<_>, Vec<_>) = {
            let index = &state.lock().index;
            let part_files = Vec::from_iter(index.manifest_parts.iter().flat_map(Part::get_files));
            let files = directory.list_files().into_iter();
            files
                .filter(|id| !index.files.contains_key(id))
                .filter(|id| !part_files.contains(id))
                .partition(|&id| index.cursor.is_sealed(id))
        };
        for id in obsolete_files {
            directory.remove_file(id)?;
        }
        let cursor = {
            let mut state = state.lock();
            let previous = state.index.cursor;
            // Skipping the sequence number of a discarded batch keeps a copy of the disk that
            // contains that batch from ever reaching the marker.
            let mut cursor = LogCursor {
                salt: rand::random(),
                file_size: limits.file_size,
                position: 0,
                sequence: previous.sequence + 2,
            };
            cursor.position = (previous.get_file_number() + 1) * cursor.get_file_payload_size();
            state.index.cursor = cursor;
            state.checkpoint_position = cursor.position;
            cursor
        };
        let incarnation = Incarnation {
            generation,
            boot_count: self.incarnation.boot_count + 1,
        };
        let mut compactor = self.compactor.lock();
        compactor.is_paced = false;
        compactor.boot = Boot {
            incarnation,
            sequence: cursor.sequence,
        };
        // Whichever manifest a crash leaves, the files at its cursor exist.
        let log_writer = LogWriter::create(self.shared.clone(), cursor)?;
        compactor.write_checkpoint()?;
        state.lock().get_marker().set_sequence(cursor.sequence);
        compactor.write_fingerprints()?;
        if self.records_log_end {
            self.log_end_writer = Some(LogEndWriter::create(self.shared.clone(), cursor)?);
        }
        self.incarnation = incarnation;
        self.log_writer = Some(log_writer);
        unused_logs
            .into_iter()
            .filter(|&id| id != FileId::Log(cursor.get_file_number()))
            .try_for_each(|id| directory.remove_file(id))
    }

    fn stop_compaction(&mut self) {
        self.shared.is_closing.store(true, Relaxed);
        for handle in self.threads.take().into_iter().flatten() {
            handle.thread().unpark();
            let has_panicked = handle.join().is_err();
            assert!(
                !has_panicked || std::thread::panicking(),
                "the compaction thread panicked"
            );
        }
    }

    fn start_compaction(&mut self, scrubber: Scrubber) -> Result<(), StoreError> {
        if !self.has_background_thread {
            return Ok(());
        }
        self.compactor.lock().is_paced = true;
        let (shared, merger) = (self.shared.clone(), self.merger.clone());
        let merge_handle =
            self.spawn_thread("log-merge", move || run_merges(&shared, &merger, scrubber))?;
        let (shared, compactor) = (self.shared.clone(), self.compactor.clone());
        let merge_thread = merge_handle.thread().clone();
        let checkpoint_handle = self.spawn_thread("log-checkpoint", move || {
            run_checkpoints(&shared, &compactor, &merge_thread);
        })?;
        let shared = self.shared.clone();
        let file_handle = self.spawn_thread("log-files", move || {
            repeat_step(&shared, || {
                shared.finish_step(shared.log_files.prepare_file())
            });
        })?;
        *self.shared.log_files.thread.lock() = Some(file_handle.thread().clone());
        self.threads = Some([checkpoint_handle, merge_handle, file_handle]);
        Ok(())
    }

    fn spawn_thread(
        &self,
        name: &str,
        body: impl FnOnce() + Send + 'static,
    ) -> Result<JoinHandle<()>, StoreError> {
        let result = std::thread::Builder::new().name(name.into()).spawn(body);
        result.map_err(|error| {
            StoreError::from_fatal("start compaction of", &self.shared.directory.path, error)
        })
    }
}

impl Drop for LogStore {
    fn drop(&mut self) {
        self.stop_compaction();
        // Readers may outlive the store, but must not touch the files or the marker of the next one.
        let _merger = self.merger.lock();
        let _barrier = self.shared.read_barrier.write();
        let mut state = self.shared.state.lock();
        state.marker = None;
        state.index = Default::default();
    }
}
