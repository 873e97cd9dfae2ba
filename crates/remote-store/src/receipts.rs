//! The object in which a log node lists the segments that it has lately found in its store.

use std::collections::BTreeSet;

use object_store::PutOptions;
use walbroker_core::NodeId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::envelope::Envelope;
use crate::keys::PROBES_PREFIX;
use crate::{ObjectReference, RemoteStore, StoreError};

const ENVELOPE: Envelope = Envelope {
    magic: *b"WBRC",
    version: 1,
};

fn format_receipts_key(node: NodeId) -> String {
    format!("{PROBES_PREFIX}receipts/{node}")
}

impl ObjectReference {
    /// Returns a hash of the key and the content.
    pub fn compute_receipt(&self) -> u64 {
        xxh3_64_with_seed(self.key.as_bytes(), self.digest.checksum)
    }
}

impl RemoteStore {
    /// Replaces the receipts of `node`.
    pub async fn write_receipts(
        &self,
        node: NodeId,
        receipts: &BTreeSet<u64>,
    ) -> Result<(), StoreError> {
        let (key, data) = (format_receipts_key(node), ENVELOPE.encode_value(receipts));
        self.send_put(&key, data, PutOptions::default()).await?;
        Ok(())
    }

    /// Returns no receipt if `node` has written none.
    pub async fn read_receipts(&self, node: NodeId) -> Result<BTreeSet<u64>, StoreError> {
        let key = format_receipts_key(node);
        match self.read_object(&key).await? {
            Some(content) => ENVELOPE.decode_value(&key, &content),
            None => Ok(BTreeSet::new()),
        }
    }
}
