//! The file in which a data directory keeps its [`RegistrationHistory`].

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use walbroker_catalog::registration::RegistrationHistory;
use walbroker_core::NodeId;

use crate::json_file::{read_json_file, write_json_file};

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
        Ok(read_json_file::<Content>(&self.path)?
            .filter(|content| content.version == FORMAT_VERSION && content.node == self.node)
            .map(|content| content.history)
            .unwrap_or_default())
    }

    /// It precedes a registration, so it also proves that the directory can be written and synced.
    pub(crate) fn save_history(&self, history: &RegistrationHistory) -> anyhow::Result<()> {
        let content = Content {
            version: FORMAT_VERSION,
            node: self.node,
            history: history.clone(),
        };
        write_json_file(&self.path, &content)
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
