//! Small writes that test the store itself.

use std::time::Duration;

use bytes::Bytes;
use object_store::PutOptions;
use walbroker_core::NodeId;

use crate::keys::{CHECKPOINTS_PREFIX, SEGMENTS_PREFIX, format_probe_key};
use crate::{RemoteStore, StoreError};

const RETRY_DELAY: Duration = Duration::from_millis(100);
const DELETION_INTERVAL: Duration = Duration::from_secs(30);

fn format_segment_probe_key(node: NodeId) -> String {
    format!("{SEGMENTS_PREFIX}{}", format_probe_key(node))
}

impl RemoteStore {
    /// Writes a random nonce, to learn whether the store accepts writes from this process.
    pub async fn probe_write(&self, node: NodeId) -> Result<(), StoreError> {
        self.validate_store().await?;
        let nonce = Bytes::from_owner(rand::random::<u64>().to_le_bytes());
        self.send_put(&format_probe_key(node), nonce, PutOptions::default())
            .await
    }

    /// Writes an object among the segments, because a store can throttle or deny by prefix.
    pub async fn probe_segments(&self, node: NodeId) -> Result<(), StoreError> {
        self.validate_store().await?;
        let (store, key) = (self.clone(), format_segment_probe_key(node));
        self.send_put(&key, Bytes::from_static(b"probe"), PutOptions::default())
            .await
            .inspect_err(|_| self.get_pending_uploads().record_failed_probe(node))?;
        // The caller measures the latency of one request.
        tokio::spawn(async move { store.delete_segment_probe(node).await });
        Ok(())
    }

    /// Deletes the object of a failed [`Self::probe_segments`], which can appear after the last
    /// successful one. It never completes.
    pub(crate) async fn delete_failed_probes(&self) {
        loop {
            tokio::time::sleep(DELETION_INTERVAL).await;
            if let Some(node) = self.get_pending_uploads().poll_failed_probe() {
                self.delete_segment_probe(node).await;
            }
        }
    }

    async fn delete_segment_probe(&self, node: NodeId) {
        let key = format_segment_probe_key(node);
        if self.send_delete(&key).await.is_err() {
            self.get_pending_uploads().record_failed_probe(node);
        }
    }

    /// Does [`Self::probe_write`], and also writes and reads an object among the checkpoints, because
    /// access can be denied by prefix.
    pub async fn probe_checkpoints(&self, node: NodeId) -> Result<(), StoreError> {
        let key = format!("{CHECKPOINTS_PREFIX}{}", format_probe_key(node));
        loop {
            self.probe_write(node).await?;
            let request = self.send_put(&key, Bytes::from_static(b"probe"), PutOptions::default());
            match request.await {
                // Failures of other keys have kept it from being sent, which says nothing about the prefix.
                Err(StoreError::Suspended { .. }) => tokio::time::sleep(RETRY_DELAY).await,
                result => break result?,
            }
        }
        self.read_object(&key).await.map(drop)
    }

    /// Returns the nonce of the last [`Self::probe_write`] of `node`, if there is one.
    pub async fn read_probe_nonce(&self, node: NodeId) -> Result<Option<u64>, StoreError> {
        let content = self.read_object(&format_probe_key(node)).await?;
        Ok(content.and_then(|content| Some(u64::from_le_bytes(*content.first_chunk()?))))
    }
}
