//! Power loss, stalled syncs and wall-clock jumps for one process.

use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Context, Result, ensure};
use bytes::Buf;
use memmap2::MmapRaw;

use super::disk::{list_files, remove_directory};
use super::library::{create_directory, get_preload_variable, install_library};
use super::protocol::{CONTROL_FILE, CONTROL_VARIABLE, Control, DATA_VARIABLE, get_undo_file_name};

/// Controls one process across its restarts. The process needs [`Self::get_environment`].
pub struct ProcessFaults {
    control_directory: PathBuf,
    data_directory: Option<PathBuf>,
    mapping: MmapRaw,
}

impl ProcessFaults {
    /// Creates both directories. Disk faults apply only to the files under `data_directory`.
    pub fn create(control_directory: &Path, data_directory: Option<&Path>) -> Result<Self> {
        let control_directory = install_library(control_directory)?;
        let data_directory = data_directory.map(create_directory).transpose()?;
        ensure!(
            !data_directory
                .as_ref()
                .is_some_and(|path| control_directory.starts_with(path)),
            "control_directory {control_directory:?} must be outside data_directory"
        );
        let path = control_directory.join(CONTROL_FILE);
        fs::write(&path, [0; size_of::<Control>()])?;
        let mapping = MmapRaw::map_raw(&File::options().read(true).write(true).open(path)?)?;
        Ok(Self {
            control_directory,
            data_directory,
            mapping,
        })
    }

    /// Returns the variables to add at each start. Those of a [`Network`](super::Network) may be
    /// added too, in either order.
    pub fn get_environment(&self) -> Vec<(OsString, OsString)> {
        let mut environment = vec![
            get_preload_variable(&self.control_directory),
            (
                CONTROL_VARIABLE.into(),
                self.control_directory.clone().into(),
            ),
        ];
        environment.extend(
            self.data_directory
                .iter()
                .map(|path| (DATA_VARIABLE.into(), path.into())),
        );
        environment
    }

    /// While stalled, each `fsync`, `fdatasync` and `O_DSYNC` write in the data directory blocks
    /// and counts as unsynced. A short stall before a power loss leaves writes for it to lose.
    pub fn set_sync_stalled(&self, is_stalled: bool) {
        self.get_control()
            .is_sync_stalled
            .store(is_stalled.into(), SeqCst);
    }

    /// Shifts the process's wall clock. Its monotonic clock is unaffected.
    pub fn set_clock_offset_ms(&self, offset_ms: i64) {
        self.get_control().clock_offset_ms.store(offset_ms, SeqCst);
    }

    /// Undoes each file's writes since its last sync, including those of earlier runs of the
    /// process, and returns their count. The process must have exited. Creations, truncations,
    /// renames and removals are kept, as if they had been synced.
    pub fn discard_unsynced_writes(&self) -> Result<usize> {
        let Some(data_directory) = &self.data_directory else {
            return Ok(0);
        };
        let mut write_count = 0;
        for (path, metadata) in list_files(data_directory)? {
            let undo_path = self.control_directory.join(get_undo_file_name(&metadata));
            if undo_path.try_exists()? {
                write_count += undo_writes(&path, &fs::read(&undo_path)?)
                    .with_context(|| format!("cannot undo the writes to {path:?}"))?;
                fs::remove_file(undo_path)?;
            }
        }
        Ok(write_count)
    }

    /// Removes `runtime_directory`, and then does [`Self::discard_unsynced_writes`].
    pub fn apply_power_loss(&self, runtime_directory: &Path) -> Result<usize> {
        remove_directory(runtime_directory)?;
        self.discard_unsynced_writes()
    }

    fn get_control(&self) -> &Control {
        // SAFETY: the mapping is page-aligned and has the size of `Control`, which is only atomics.
        unsafe { &*self.mapping.as_mut_ptr().cast() }
    }
}

/// Applies the records of an undo file, last first, and returns their count.
fn undo_writes(path: &Path, mut content: &[u8]) -> Result<usize> {
    let total_length = content.try_get_u64_le().unwrap_or(0) as usize;
    let mut content = content.get(..total_length).context("truncated undo file")?;
    let mut records = Vec::new();
    while !content.is_empty() {
        let (file_size, offset) = (content.try_get_u64_le()?, content.try_get_u64_le()?);
        let length = content.try_get_u64_le()? as usize;
        records.push((
            file_size,
            offset,
            content
                .split_off(..length)
                .context("truncated undo record")?,
        ));
    }
    let file = File::options().write(true).open(path)?;
    for &(file_size, offset, data) in records.iter().rev() {
        file.write_all_at(data, offset)?;
        file.set_len(file_size)?;
    }
    Ok(records.len())
}
