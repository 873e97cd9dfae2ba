//! Small files of a data directory that a node can start without.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use anyhow::Context;
use rustix::io::Errno;
use serde::Serialize;
use serde::de::DeserializeOwned;
use walbroker_log_store::is_space_error;

/// Returns `None` if the file is missing or corrupt.
pub(crate) fn read_json_file<T: DeserializeOwned>(path: &Path) -> anyhow::Result<Option<T>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => {
            tracing::warn!(%error, path = %path.display(), "treating the file as corrupt");
            Vec::new()
        }
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    Ok(serde_json::from_slice(&bytes).ok())
}

/// Replaces the file atomically and durably. A full disk leaves it unchanged.
pub(crate) fn write_json_file(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    let (content, temporary_path) = (serde_json::to_vec(value)?, path.with_extension("tmp"));
    let replace_file = || {
        let mut file = File::create(&temporary_path)?;
        file.write_all(&content)?;
        file.sync_all()?;
        fs::rename(&temporary_path, path)?;
        File::open(path.with_file_name("."))?.sync_all()
    };
    match replace_file() {
        // The log store frees its reserve only after a write of its own has failed.
        Err(error) if is_space_error(&error) => Ok(()),
        result => result.with_context(|| format!("cannot write {}", path.display())),
    }
}
