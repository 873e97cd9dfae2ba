//! The state that the writer, the readers and the compactor share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use walbroker_core::FormatLevel;

use crate::block::FileId;
use crate::cached_files::CachedFiles;
use crate::directory::Directory;
use crate::index::Index;
use crate::log_files::LogFiles;
use crate::marker::Marker;
use crate::policy::Limits;
use crate::{Corruption, Identity, StoreError};

pub(crate) struct Shared {
    pub(crate) identity: Identity,
    pub(crate) limits: Limits,
    pub(crate) directory: Arc<Directory>,
    /// Never held during I/O.
    pub(crate) state: Mutex<State>,
    /// Readers hold it shared during their I/O, so that closing the store can wait for them.
    pub(crate) read_barrier: RwLock<()>,
    pub(crate) log_files: LogFiles,
    pub(crate) cached_files: Mutex<CachedFiles>,
    /// Keeps a relocation from overlapping a snapshot or [`Self::clone_files`]. Locked before `state`.
    pub(crate) snapshot_lock: Mutex<()>,
    /// Numbers run files, runs and the manifest's parts.
    next_number: AtomicU64,
    pub(crate) backlog_percent: AtomicU64,
    pub(crate) overdue_extent_count: AtomicU64,
    pub(crate) is_closing: AtomicBool,
    pub(crate) needs_padding: AtomicBool,
    /// Whether the checkpoint thread has found the store [`crate::policy::Activity::Idle`].
    pub(crate) is_idle: AtomicBool,
    /// `None` while an earlier process may have left a reserve.
    pub(crate) has_reserve: Mutex<Option<bool>>,
    pub(crate) live_bytes: AtomicU64,
    pub(crate) appended_bytes: AtomicU64,
    pub(crate) available_bytes: AtomicU64,
    pub(crate) manifest_bytes: AtomicU64,
}

/// Keeps a file that is being read. A checkpoint leaves it to a later one, and waits for no read.
pub(crate) type FilePin = Arc<()>;

pub(crate) struct State {
    pub(crate) index: Index,
    /// That of the next manifest. It never falls.
    pub(crate) format_level: FormatLevel,
    /// The log position from which a restart would replay.
    pub(crate) checkpoint_position: u64,
    /// See [`Limits::compute_buffer_limit`].
    pub(crate) buffer_limit: u64,
    /// `None` once the store is closed.
    pub(crate) marker: Option<Marker>,
    /// The files that await a [`crate::LogRepairer`]. `None` if there is none, so corruption is fatal.
    pub(crate) damaged_files: Option<FxHashMap<FileId, Corruption>>,
    /// A file is pinned while a clone of its entry exists.
    pub(crate) pins: FxHashMap<FileId, FilePin>,
    failure: Option<StoreError>,
}

impl Shared {
    pub(crate) fn new(
        identity: Identity,
        limits: Limits,
        directory: Directory,
        index: Index,
        format_level: FormatLevel,
        marker: Marker,
    ) -> Self {
        let files = directory
            .list_files()
            .into_iter()
            .chain(index.files.keys().copied());
        let numbers = files.filter_map(|id| match id {
            FileId::Run(number) | FileId::Manifest(number) | FileId::ManifestCopy(number) => {
                Some(number + 1)
            }
            FileId::Log(_) => None,
        });
        let next_number = numbers.max().unwrap_or(0);
        let directory = Arc::new(directory);
        Self {
            identity,
            limits,
            log_files: LogFiles::new(directory.clone(), limits),
            directory,
            live_bytes: AtomicU64::new(index.live_bytes),
            state: Mutex::new(State {
                checkpoint_position: index.cursor.position,
                buffer_limit: limits.buffer_bytes,
                index,
                format_level,
                marker: Some(marker),
                damaged_files: None,
                pins: FxHashMap::default(),
                failure: None,
            }),
            cached_files: Mutex::default(),
            read_barrier: RwLock::default(),
            snapshot_lock: Mutex::default(),
            next_number: AtomicU64::new(next_number),
            backlog_percent: AtomicU64::default(),
            overdue_extent_count: AtomicU64::default(),
            is_closing: AtomicBool::default(),
            needs_padding: AtomicBool::default(),
            is_idle: AtomicBool::default(),
            has_reserve: Mutex::default(),
            appended_bytes: AtomicU64::default(),
            available_bytes: AtomicU64::default(),
            manifest_bytes: AtomicU64::default(),
        }
    }

    /// Returns the limits for the file system's current space, which may be less than the budget.
    pub(crate) fn get_current_limits(&self) -> Limits {
        let file_bytes = self.directory.file_bytes.load(Relaxed);
        (self.limits)
            .restrict_to_space(file_bytes.saturating_add(self.available_bytes.load(Relaxed)))
    }

    pub(crate) fn allocate_number(&self) -> u64 {
        self.next_number.fetch_add(1, Relaxed)
    }

    /// Records the failure of a compaction step, unless a repairer will handle it.
    pub(crate) fn finish_step(&self, result: Result<bool, StoreError>) -> Result<bool, StoreError> {
        match result {
            Err(error) if self.state.lock().defer_corruption(&error) => Ok(true),
            result => result.inspect_err(|error| self.record_failure(error)),
        }
    }

    /// Makes every later write fail, unless `error` left the store usable.
    pub(crate) fn record_failure(&self, error: &StoreError) {
        if let StoreError::DiskFull { .. } = error {
            self.release_reserve();
        }
        let mut state = self.state.lock();
        if state.defer_corruption(error) {
            return;
        }
        if let (StoreError::Corrupt(_), Some(marker)) = (error, &mut state.marker) {
            marker.record_damage();
        }
        if matches!(
            error,
            StoreError::Corrupt(_) | StoreError::MalformedManifest | StoreError::Io { .. }
        ) {
            state.failure.get_or_insert_with(|| error.clone());
        }
    }

    pub(crate) fn refresh_available_bytes(&self) -> Result<(), StoreError> {
        let Directory {
            file_system, path, ..
        } = &*self.directory;
        let byte_count = file_system
            .get_available_bytes(path)
            .map_err(|error| StoreError::from_io("get the free space of", path, error))?;
        self.available_bytes.store(byte_count, Relaxed);
        Ok(())
    }
}

impl State {
    pub(crate) fn check_failure(&self) -> Result<(), StoreError> {
        self.failure.clone().map_or(Ok(()), Err)
    }

    /// Returns whether `error` is the corruption of a file of blocks, which a repairer will now handle.
    pub(crate) fn defer_corruption(&mut self, error: &StoreError) -> bool {
        if let (StoreError::Corrupt(corruption), Some(files)) = (error, &mut self.damaged_files)
            && let Some(name) = corruption.path.file_name()
            && let Some(id) = FileId::parse_name(&name.to_string_lossy())
        {
            match id {
                FileId::Manifest(_) | FileId::ManifestCopy(_) => {
                    self.index.begin_manifest_repair(corruption)
                }
                _ => _ = files.insert(id, corruption.clone()),
            }
            return true;
        }
        false
    }

    pub(crate) fn is_awaiting_repair(&self) -> bool {
        (self.damaged_files.as_ref()).is_some_and(|files| !files.is_empty())
    }

    /// Pins those of `files` that have or may gain live bytes. The caller reads only extents that it
    /// has found without releasing the lock, or finds later.
    pub(crate) fn pin_files(&mut self, files: impl IntoIterator<Item = FileId>) -> Vec<FilePin> {
        let index = &self.index;
        let is_live = |id: &FileId| {
            !index.cursor.is_sealed(*id)
                || index.files.get(id).is_some_and(|file| file.live_bytes > 0)
        };
        (files.into_iter().filter(is_live))
            .map(|id| self.pins.entry(id).or_default().clone())
            .collect()
    }

    pub(crate) fn is_pinned(&self, id: FileId) -> bool {
        (self.pins.get(&id)).is_some_and(|pin| Arc::strong_count(pin) > 1)
    }

    pub(crate) fn get_marker(&mut self) -> &mut Marker {
        self.marker.as_mut().expect("the store is open")
    }

    /// Returns the work that awaits a checkpoint, as a percentage of the amount that triggers one.
    pub(crate) fn get_backlog_percent(&self, limits: &Limits) -> u64 {
        let replay_bytes = self.index.cursor.position - self.checkpoint_position;
        (100 * self.index.buffer.get_size() / self.buffer_limit)
            .max(100 * replay_bytes / limits.replay_bytes)
    }
}
