//! The file in which a data directory keeps its [`RegistrationHistory`].

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use walbroker_catalog::registration::RegistrationHistory;
use walbroker_core::NodeId;
use walbroker_log_store::is_space_error;

const FILE_NAME: &str = "registration.json";
const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Content {
    version: u32,
    node: NodeId,
    #[serde(flatten)]
    history: RegistrationHistory,
}

pub(crate) struct RegistrationFile {
    path: PathBuf,
    node: NodeId,
}

impl RegistrationFile {
    pub(crate) fn new(data_directory: &Path, node: NodeId) -> Self {
        let path = data_directory.join(FILE_NAME);
        Self { path, node }
    }

    /// The history is empty on a disk of version 0.2.0, after corruption, and once a mistyped id
    /// has been corrected.
    pub(crate) fn load_history(&self) -> anyhow::Result<RegistrationHistory> {
        let bytes = match fs::read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => {
                tracing::warn!(%error, path = %self.path.display(), "treating the file as corrupt");
                Vec::new()
            }
            result => result.with_context(|| format!("cannot read {}", self.path.display()))?,
        };
        let content = serde_json::from_slice::<Content>(&bytes).ok();
        Ok(content
            .filter(|content| content.version == FORMAT_VERSION && content.node == self.node)
            .map(|content| content.history)
            .unwrap_or_default())
    }

    /// It precedes a registration, so it also proves that the directory can be written and synced.
    pub(crate) fn save_history(&self, history: &RegistrationHistory) -> anyhow::Result<()> {
        let content = serde_json::to_vec(&Content {
            version: FORMAT_VERSION,
            node: self.node,
            history: history.clone(),
        })?;
        let temporary_path = self.path.with_extension("tmp");
        let replace_file = || {
            let mut file = File::create(&temporary_path)?;
            file.write_all(&content)?;
            file.sync_all()?;
            fs::rename(&temporary_path, &self.path)?;
            File::open(self.path.with_file_name("."))?.sync_all()
        };
        match replace_file() {
            // The log store frees its reserve only after a write of its own has failed.
            Err(error) if is_space_error(&error) => Ok(()),
            result => result.with_context(|| format!("cannot write {}", self.path.display())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unreadable_file_counts_as_corrupt() {
        // Address 0 is not mapped, so the read fails with EIO.
        let file = RegistrationFile {
            path: "/proc/self/mem".into(),
            node: NodeId(1),
        };
        assert!(file.load_history().unwrap().requests.is_empty());
    }
}
