//! Installs the preload library that `build.rs` compiles.

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/libfault_injection.so"));
const LIBRARY_NAME: &str = "libfault_injection.so";

/// Creates `control_directory` with the library in it, and returns the directory's canonical path.
pub(super) fn install_library(control_directory: &Path) -> Result<PathBuf> {
    let directory = create_directory(control_directory)?;
    // The dynamic loader would skip the library, and the faults would have no effect.
    ensure!(
        !directory.to_string_lossy().contains([' ', ':']),
        "LD_PRELOAD cannot name a file in {directory:?}, which contains a space or a colon"
    );
    ensure!(
        !rustix::fs::statvfs(&directory)?
            .f_flag
            .contains(rustix::fs::StatVfsMountFlags::NOEXEC),
        "LD_PRELOAD cannot load a file in {directory:?}, which is mounted noexec"
    );
    replace_file(&directory.join(LIBRARY_NAME), LIBRARY)?;
    Ok(directory)
}

pub(super) fn get_preload_variable(control_directory: &Path) -> (OsString, OsString) {
    (
        "LD_PRELOAD".into(),
        control_directory.join(LIBRARY_NAME).into(),
    )
}

/// Returns the canonical path.
pub(super) fn create_directory(path: &Path) -> Result<PathBuf> {
    fs::create_dir_all(path)
        .and_then(|()| path.canonicalize())
        .with_context(|| format!("cannot create {path:?}"))
}

/// Replaces a file that running processes may be reading.
pub(super) fn replace_file(path: &Path, content: &[u8]) -> Result<()> {
    let temporary_path = path.with_extension("new");
    fs::write(&temporary_path, content)
        .and_then(|()| fs::rename(&temporary_path, path))
        .with_context(|| format!("cannot write {path:?}"))
}
