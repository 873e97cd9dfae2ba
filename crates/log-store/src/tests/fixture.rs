//! A store on a [`MemoryFileSystem`], beside its model.

use std::path::Path;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;
use walbroker_core::storage::WriteOperation;
use walbroker_core::{FormatLevel, Generation, NodeId};

use super::memory_file_system::{Fault, MemoryFileSystem};
use super::model::{Model, generate_bytes};
use crate::policy::{Activity, Limits};
use crate::{
    LogStore, LogStoreSettings, OsFileSystem, Recovery, StoreError, UnverifiedReason, Verification,
};

/// Returns settings for a store on the real file system under `directory`.
pub(super) fn build_settings(directory: &Path) -> LogStoreSettings {
    LogStoreSettings {
        data_directory: directory.join("data"),
        runtime_directory: directory.join("runtime"),
        cluster: 1.into(),
        node: NodeId(1),
        disk_budget_bytes: 32 << 20,
        records_log_end: false,
        file_system: Arc::new(OsFileSystem),
    }
}

pub(super) struct Fixture {
    pub(super) store: Option<LogStore>,
    pub(super) file_system: MemoryFileSystem,
    pub(super) settings: LogStoreSettings,
    pub(super) limits: Limits,
    pub(super) has_background_thread: bool,
    /// Each open raises the store to this level.
    pub(super) format_level: FormatLevel,
    pub(super) random: StdRng,
    /// The state after the last confirmed batch.
    pub(super) model: Model,
    /// The state after the last batch, confirmed or not.
    pub(super) attempted_model: Model,
    /// A batch has failed since the last recovery, and may have left a torn frame.
    pub(super) has_failed_batch: bool,
    generation: Generation,
    _directory: TempDir,
}

impl Fixture {
    /// The limits are so small that a few batches fill a file and trigger a merge.
    pub(super) fn new(seed: u64) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let file_system = MemoryFileSystem::default();
        Self {
            store: None,
            settings: LogStoreSettings {
                file_system: Arc::new(file_system.clone()),
                ..build_settings(directory.path())
            },
            file_system,
            limits: Limits {
                buffer_bytes: 10_000,
                merge_run_count: 3,
                merge_extent_count: 6,
                recent_entry_bytes: 200,
                max_part_count: 3,
                ..Limits::new(0, NodeId(1))
            },
            has_background_thread: false,
            format_level: super::FORMAT_LEVEL,
            random: StdRng::seed_from_u64(seed),
            model: Model::default(),
            attempted_model: Model::default(),
            has_failed_batch: false,
            generation: Generation(0),
            _directory: directory,
        }
    }

    /// Returns an open store after `step_count` random steps.
    pub(super) fn with_steps(seed: u64, step_count: usize) -> Self {
        let mut fixture = Self::new(seed);
        fixture.restart_store().unwrap();
        fixture.run_steps(step_count).unwrap();
        fixture
    }

    pub(super) fn get_store(&mut self) -> &mut LogStore {
        self.store.as_mut().unwrap()
    }

    pub(super) fn open_store(&mut self) -> Result<Recovery, StoreError> {
        self.store = None;
        let (mut store, recovery) = LogStore::open_with_limits(
            self.settings.clone(),
            self.limits,
            self.has_background_thread,
        )?;
        store.raise_format_level(self.format_level);
        self.store = Some(store);
        Ok(recovery)
    }

    pub(super) fn raise_format_level(&mut self, level: FormatLevel) {
        self.format_level = level;
        self.get_store().raise_format_level(level);
    }

    pub(super) fn write_checkpoint(&mut self) {
        self.get_store()
            .compactor
            .lock()
            .write_checkpoint()
            .unwrap();
    }

    pub(super) fn enable_writes(&mut self, verification: &Verification) -> Result<(), StoreError> {
        if *verification == Verification::Verified {
            return Ok(());
        }
        self.generation = self.generation.next();
        self.store
            .as_mut()
            .unwrap()
            .begin_generation(self.generation, Vec::new())
    }

    pub(super) fn restart_store(&mut self) -> Result<(), StoreError> {
        let recovery = self.open_store()?;
        self.enable_writes(&recovery.verification)?;
        self.has_failed_batch = false;
        Ok(())
    }

    /// Clears the fault, reopens the store for writing, and replaces the model with its content.
    pub(super) fn recover_store(&mut self) -> Verification {
        self.store = None;
        self.file_system.lock_disk().fault = Fault::None;
        let recovery = self.open_store().unwrap();
        self.model = Model::read_store(&recovery.state, &self.get_store().create_reader()).unwrap();
        self.attempted_model = self.model.clone();
        self.enable_writes(&recovery.verification).unwrap();
        self.has_failed_batch = false;
        recovery.verification
    }

    /// Asserts that a restart is verified and finds exactly the confirmed batches.
    pub(super) fn assert_verified_restart(&mut self) {
        let expected = self.model.clone();
        assert_eq!(self.recover_store(), Verification::Verified);
        assert!(
            self.model == expected,
            "a verified restart changed the state"
        );
    }

    pub(super) fn lose_power(&mut self) {
        self.store = None;
        self.file_system.lock_disk().lose_power(&mut self.random);
        if self.settings.runtime_directory.exists() {
            std::fs::remove_dir_all(&self.settings.runtime_directory).unwrap();
        }
    }

    /// Asserts that a power loss loses no confirmed batch, and does not pass for damage other than a
    /// torn frame after the last confirmed one.
    pub(super) fn assert_power_loss_recovery(&mut self) {
        let expected = [self.model.clone(), self.attempted_model.clone()];
        let has_failed_batch = self.has_failed_batch;
        self.lose_power();
        let verification = self.recover_store();
        let is_torn = matches!(
            verification,
            Verification::Unverified(UnverifiedReason::IncompleteFrame { .. })
        );
        assert!(
            verification == Verification::Unverified(UnverifiedReason::MissingMarker)
                || (is_torn && has_failed_batch)
                || expected[0] == Model::default(),
            "a power loss left the disk {verification:?}"
        );
        assert!(!verification.has_new_corruption(), "{verification:?}");
        assert_ne!(verification, Verification::Verified);
        assert!(
            expected.contains(&self.model),
            "a power loss changed the state"
        );
    }

    pub(super) fn write_batch(&mut self, operations: Vec<WriteOperation>) {
        for operation in &operations {
            self.model.apply_operation(operation);
            self.attempted_model.apply_operation(operation);
        }
        self.get_store().write_batch(operations).unwrap();
    }

    /// Writes one batch that appends `length` bytes to each of `timelines`, creating it if needed.
    pub(super) fn append_bytes(
        &mut self,
        timelines: impl IntoIterator<Item = u128>,
        length: usize,
    ) {
        let mut operations = Vec::new();
        for timeline in timelines.into_iter().map(Into::into) {
            let state = self.model.timelines.get(&timeline);
            let lsn = state.map(|state| state.get_end_lsn()).unwrap_or_default();
            if state.is_none() {
                operations.push(WriteOperation::Reset { timeline, lsn });
            }
            let data = generate_bytes(&mut self.random, length);
            operations.push(WriteOperation::Append {
                timeline,
                lsn,
                data,
            });
        }
        self.write_batch(operations);
    }

    pub(super) fn write_random_batch(&mut self) -> Result<(), StoreError> {
        self.attempted_model = self.model.clone();
        let operations = self.attempted_model.generate_batch(&mut self.random);
        let result = self.get_store().write_batch(operations);
        result.inspect_err(|_| self.has_failed_batch = true)?;
        self.model = self.attempted_model.clone();
        Ok(())
    }

    pub(super) fn run_compaction_step(&mut self, activity: Activity) -> Result<bool, StoreError> {
        let shared = self.get_store().create_reader().shared;
        if activity != Activity::Idle {
            shared.finish_step(shared.log_files.prepare_file())?;
        }
        let has_checkpoint = self.get_store().compactor.lock().run_step(activity)?;
        let has_merged = (self.get_store().merger.lock()).run_step(activity == Activity::Idle)?;
        Ok(has_checkpoint || has_merged)
    }

    pub(super) fn finish_compaction(&mut self, activity: Activity) {
        let is_finished = (0..10_000).any(|_| !self.run_compaction_step(activity).unwrap());
        assert!(is_finished, "compaction does not terminate");
    }

    /// Each step writes a random batch, and sometimes compacts or restarts.
    pub(super) fn run_steps(&mut self, step_count: usize) -> Result<(), StoreError> {
        for _ in 0..step_count {
            self.write_random_batch()?;
            match self.random.random_range(0..30) {
                0 => self.restart_store()?,
                1 => drop(self.run_compaction_step(Activity::Idle)?),
                2..20 => drop(self.run_compaction_step(Activity::Busy)?),
                _ => {}
            }
        }
        Ok(())
    }

    /// Reads each timeline whole and at a random range.
    pub(super) fn assert_content(&mut self) {
        let reader = self.get_store().create_reader();
        let mut live_bytes = 0;
        for (id, timeline) in &self.model.timelines {
            let length = timeline.data.len();
            live_bytes += length as u64;
            let start = self.random.random_range(0..=length);
            for range in [0..length, start..self.random.random_range(start..=length)] {
                let lsn_range =
                    timeline.start_lsn + range.start as u64..timeline.start_lsn + range.end as u64;
                let data = reader.read_range(*id, lsn_range.clone()).unwrap();
                assert!(
                    data == timeline.data[range],
                    "timeline {id} differs in {lsn_range:?}"
                );
            }
        }
        assert_eq!(reader.get_usage().live_bytes, live_bytes);
    }
}
