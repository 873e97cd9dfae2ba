//! The objects through which stopped log nodes exchange positions during a recovery.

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

impl RemoteStore {
    /// Replaces the summaries of `node`. They hold lower bounds, so an older object is valid too.
    pub async fn write_replica_summaries<T: Serialize>(
        &self,
        node: NodeId,
        summaries: &[T],
    ) -> Result<(), StoreError> {
        let (key, data) = (
            format_summaries_key(node),
            ENVELOPE.encode_value(&summaries),
        );
        self.send_put(&key, data, PutOptions::default()).await?;
        self.sync_directory_entries(&key).await
    }

    /// Returns no summary only if the object of `node` is confirmed to be absent. A corrupt one does not
    /// count as empty, because recoverable segments would be reported as gone.
    pub async fn read_replica_summaries<T: DeserializeOwned>(
        &self,
        node: NodeId,
    ) -> Result<Vec<T>, StoreError> {
        let key = format_summaries_key(node);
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
