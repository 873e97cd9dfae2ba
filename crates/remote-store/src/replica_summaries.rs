//! The objects through which stopped log nodes exchange positions and digests during a recovery.

use object_store::PutOptions;
use serde::Serialize;
use serde::de::DeserializeOwned;
use walbroker_core::NodeId;

use crate::envelope::Envelope;
use crate::keys::PROBES_PREFIX;
use crate::retry::retry_corrupt_read;
use crate::{RemoteStore, StoreError};

const ENVELOPE: Envelope = Envelope {
    magic: *b"WBRS",
    version: 1,
};

fn format_summaries_key(node: NodeId) -> String {
    format!("{PROBES_PREFIX}recovery/{node}")
}

fn format_digests_key(node: NodeId) -> String {
    format!("{}-digests", format_summaries_key(node))
}

impl RemoteStore {
    /// Replaces the summaries of `node`. They hold lower bounds, so an older object is valid too.
    pub async fn write_replica_summaries<T: Serialize>(
        &self,
        node: NodeId,
        summaries: &[T],
    ) -> Result<(), StoreError> {
        (self.write_recovery_list(format_summaries_key(node), summaries)).await
    }

    /// Returns no summary only if the object of `node` is confirmed to be absent.
    pub async fn read_replica_summaries<T: DeserializeOwned>(
        &self,
        node: NodeId,
    ) -> Result<Vec<T>, StoreError> {
        self.read_recovery_list(node, format_summaries_key(node))
            .await
    }

    /// Replaces the published `entries` of the [`crate::DigestFile`] of `node`.
    pub async fn write_recovery_digests(
        &self,
        node: NodeId,
        entries: &[u64],
    ) -> Result<(), StoreError> {
        (self.write_recovery_list(format_digests_key(node), entries)).await
    }

    /// Returns no entry if `node` has run no recovery, or only those of version 0.4.0.
    pub async fn read_recovery_digests(&self, node: NodeId) -> Result<Vec<u64>, StoreError> {
        self.read_recovery_list(node, format_digests_key(node))
            .await
    }

    async fn write_recovery_list<T: Serialize>(
        &self,
        key: String,
        items: &[T],
    ) -> Result<(), StoreError> {
        let data = ENVELOPE.encode_value(&items);
        self.send_put(&key, data, PutOptions::default()).await?;
        self.sync_directory_entries(&key).await
    }

    /// A corrupt list does not count as empty, because recoverable segments would be reported as gone.
    async fn read_recovery_list<T: DeserializeOwned>(
        &self,
        node: NodeId,
        key: String,
    ) -> Result<Vec<T>, StoreError> {
        let read_list = || async {
            match self.read_object(&key).await? {
                Some(content) => ENVELOPE.decode_value(&key, &content),
                None if self.confirm_absence(&key).await? => Ok(Vec::new()),
                None => Err(StoreError::UnconfirmedAbsence { key: key.clone() }),
            }
        };
        match retry_corrupt_read(read_list).await {
            Err(StoreError::Corrupt { key, reason }) => Err(StoreError::from_corruption(
                &key,
                format!(
                    "{reason}. Run --recover-store on node {node}, which replaces the object, or delete it if that disk is gone"
                ),
            )),
            result => result,
        }
    }
}
