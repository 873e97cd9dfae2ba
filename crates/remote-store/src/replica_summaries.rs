//! The objects through which stopped log nodes exchange their positions during a recovery.

use object_store::PutOptions;
use walbroker_core::NodeId;
use walbroker_core::log_node::ReplicaSummary;

use crate::envelope::Envelope;
use crate::keys::PROBES_PREFIX;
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
    pub async fn write_replica_summaries(
        &self,
        node: NodeId,
        summaries: &[ReplicaSummary],
    ) -> Result<(), StoreError> {
        let (key, data) = (
            format_summaries_key(node),
            ENVELOPE.encode_value(&summaries),
        );
        self.send_put(&key, data, PutOptions::default()).await?;
        self.sync_directory_entries(&key).await
    }

    /// Returns no summary only if the object of `node` is confirmed to be absent.
    pub async fn read_replica_summaries(
        &self,
        node: NodeId,
    ) -> Result<Vec<ReplicaSummary>, StoreError> {
        let key = format_summaries_key(node);
        match self.read_object(&key).await? {
            Some(content) => ENVELOPE.decode_value(&key, &content),
            None if self.confirm_absence(&key).await? => Ok(Vec::new()),
            None => Err(StoreError::UnconfirmedAbsence { key }),
        }
    }
}
