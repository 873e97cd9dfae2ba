//! The file in which a data directory keeps the peers' [`Confirmations`] of the node's last return.
//!
//! It is outside the node's metadata, because release 0.6.0 refuses a new field there.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use walbroker_core::rules::Confirmations;
use walbroker_core::{ClusterId, NodeId};
use walbroker_log_node_core::NodeIdentity;

use crate::json_file::{read_json_file, write_json_file};

const FILE_NAME: &str = "readmission.json";
const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Header {
    version: u32,
    cluster: ClusterId,
    node: NodeId,
}

#[derive(Serialize, Deserialize)]
struct Content {
    #[serde(flatten)]
    header: Header,
    confirmations: Confirmations,
}

pub(crate) struct ReadmissionFile {
    path: PathBuf,
    header: Header,
}

impl ReadmissionFile {
    pub(crate) fn new(data_directory: &Path, identity: NodeIdentity) -> Self {
        let header = Header {
            version: FORMAT_VERSION,
            cluster: identity.cluster,
            node: identity.node,
        };
        let path = data_directory.join(FILE_NAME);
        Self { path, header }
    }

    pub(crate) fn load_confirmations(&self) -> anyhow::Result<Confirmations> {
        let content = read_json_file::<Content>(&self.path)?;
        let content = content.filter(|content| content.header == self.header);
        Ok(content.map(|it| it.confirmations).unwrap_or_default())
    }

    /// Starts a task that stores the latest value of the returned sender, until that is dropped.
    pub(crate) fn start_writer(self) -> watch::Sender<Confirmations> {
        let (sender, mut receiver) = watch::channel(Confirmations::default());
        tokio::spawn(async move {
            while receiver.changed().await.is_ok() {
                let content = Content {
                    header: self.header,
                    confirmations: receiver.borrow_and_update().clone(),
                };
                let path = self.path.clone();
                let write = spawn_blocking(move || write_json_file(&path, &content));
                if let Ok(Err(error)) = write.await {
                    tracing::warn!(%error, "cannot store the peers' confirmations of this node's return");
                }
            }
        });
        sender
    }
}

#[cfg(test)]
mod tests {
    use walbroker_core::Generation;
    use walbroker_core::rules::Readmission;

    use super::*;

    #[test]
    fn file_does_not_make_its_directory_count_as_shared() {
        assert!(crate::directories::is_own_name(FILE_NAME));
    }

    #[tokio::test]
    async fn confirmations_are_restored_only_for_their_node() {
        let directory = tempfile::tempdir().unwrap();
        let open_file = |cluster: u128, node| {
            let identity = NodeIdentity {
                cluster: cluster.into(),
                node: NodeId(node),
                incarnation: Default::default(),
            };
            ReadmissionFile::new(directory.path(), identity)
        };
        let mut readmission = Readmission::default();
        let generation = Generation(3).to_excluded().to_admitted();
        readmission.record_confirmation(NodeId(2), Generation(1), generation);
        let sender = open_file(1, 1).start_writer();
        sender.send_replace(readmission.confirmations.clone());
        while !directory.path().join(FILE_NAME).exists() {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        let load = |cluster, node| open_file(cluster, node).load_confirmations().unwrap();
        assert_eq!(load(1, 1), readmission.confirmations);
        assert_eq!(
            [load(2, 1), load(1, 2)],
            [(); 2].map(|()| Confirmations::default())
        );
    }
}
