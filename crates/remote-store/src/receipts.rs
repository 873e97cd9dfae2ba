//! The object in which a log node that reaches no other asks for matches, and answers such requests.

use std::collections::{BTreeMap, BTreeSet};

use object_store::PutOptions;
use serde::{Deserialize, Serialize};
use walbroker_core::NodeId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::envelope::Envelope;
use crate::keys::PROBES_PREFIX;
use crate::{ObjectReference, RemoteStore, StoreError};

const ENVELOPE: Envelope = Envelope {
    magic: *b"WBRC",
    version: 2,
};

/// What one log node exchanges with the others.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptList {
    /// The objects for which the node awaits a match, by their receipt.
    pub requests: BTreeMap<u64, ObjectReference>,
    /// The receipts of other nodes' requests that it has found in its store.
    pub receipts: BTreeSet<u64>,
}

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
    /// Replaces the list of `node`.
    pub async fn write_receipts(&self, node: NodeId, list: &ReceiptList) -> Result<(), StoreError> {
        let (key, data) = (format_receipts_key(node), ENVELOPE.encode_value(list));
        self.send_put(&key, data, PutOptions::default()).await?;
        Ok(())
    }

    /// Returns an empty list if `node` has written none.
    pub async fn read_receipts(&self, node: NodeId) -> Result<ReceiptList, StoreError> {
        let key = format_receipts_key(node);
        match self.read_object(&key).await? {
            Some(content) => ENVELOPE.decode_value(&key, &content),
            None => Ok(ReceiptList::default()),
        }
    }
}
