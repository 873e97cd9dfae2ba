//! The counter by which a node notices that its store has lost writes. It needs no listing and no
//! deletion, whose cost would grow on a versioned bucket.

use object_store::PutOptions;
use walbroker_core::NodeId;
use walbroker_core::store_verification::COUNTER_SLOT_COUNT;

use crate::envelope::Envelope;
use crate::keys::PROBES_PREFIX;
use crate::retry::retry_corrupt_read;
use crate::{ObjectReference, RemoteStore, StoreError};

/// The body is the counter and a random nonce, which tells the write from that of a cloned node.
const ENVELOPE: Envelope = Envelope {
    magic: *b"WBWC",
    version: 1,
};

fn format_counter_key(node: NodeId, counter: u64) -> String {
    let slot = counter % COUNTER_SLOT_COUNT;
    format!("{PROBES_PREFIX}counters/{node}-{slot}")
}

impl RemoteStore {
    /// Returns the value in the slot of `counter`, or `None` if the store reports no object there.
    pub async fn read_counter(
        &self,
        node: NodeId,
        counter: u64,
    ) -> Result<Option<u64>, StoreError> {
        let key = format_counter_key(node, counter);
        retry_corrupt_read(|| async {
            let content = self.read_object(&key).await?;
            content
                .map(|content| ENVELOPE.decode_value(&key, &content))
                .transpose()
        })
        .await
    }

    /// Fails with [`StoreError::LostWrites`] if the slot of `counter` has a lower value, or is
    /// confirmed to have none.
    pub async fn check_counter(&self, node: NodeId, counter: u64) -> Result<(), StoreError> {
        let key = format_counter_key(node, counter);
        loop {
            match self.read_counter(node, counter).await? {
                Some(stored) if stored >= counter => return Ok(()),
                None if !self.confirm_absence(&key).await? => {}
                None if !self.probe_counter_absence(node, &key).await? => {}
                _ => {
                    let store = self.get_location().to_owned();
                    return Err(StoreError::LostWrites { store, node });
                }
            }
        }
    }

    /// Returns whether `key` is still missing once the store has returned a new object beside it.
    /// A restored store does return that object, while false 404s for the prefix deny it too.
    async fn probe_counter_absence(&self, node: NodeId, key: &str) -> Result<bool, StoreError> {
        let probe_key = format!("{PROBES_PREFIX}counters/{node}-probe");
        // A store that refuses writes may be a restored one too.
        if (self
            .send_put(&probe_key, "probe".into(), PutOptions::default())
            .await)
            .is_ok()
            && !self.has_object(&probe_key).await?
        {
            return Err(StoreError::UnconfirmedAbsence {
                key: key.to_owned(),
            });
        }
        Ok(!self.has_object(key).await?)
    }

    /// Overwrites the slot of `counter`.
    pub async fn write_counter(
        &self,
        node: NodeId,
        counter: u64,
    ) -> Result<ObjectReference, StoreError> {
        self.confirm_cluster().await?;
        let data = ENVELOPE.encode_value(&(counter, rand::random::<[u8; 8]>()));
        let object = ObjectReference::from_trailer(format_counter_key(node, counter), &data);
        self.send_put(&object.key, data, PutOptions::default())
            .await?;
        self.sync_directory_entries(&object.key).await?;
        Ok(object)
    }
}
