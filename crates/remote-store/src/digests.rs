//! Recognizes an object by its length and checksum, with one small read.

use walbroker_core::store_verification::ObjectDigest;
use xxhash_rust::xxh3::xxh3_64;

use crate::keys::parse_segment_key;
use crate::{RemoteStore, StoreError};

/// Every kind of object but a segment ends in a checksum of this size.
const TRAILER_BYTES: u64 = size_of::<u64>() as u64;

/// Names an object and its content.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ObjectReference {
    pub key: String,
    pub digest: ObjectDigest,
}

impl ObjectReference {
    /// Refers to `data`, which ends in a checksum.
    pub(crate) fn from_trailer(key: String, data: &[u8]) -> Self {
        let digest = ObjectDigest {
            byte_count: data.len() as u64,
            checksum: parse_trailer(data),
        };
        Self { key, digest }
    }
}

fn parse_trailer(data: &[u8]) -> u64 {
    data.last_chunk().copied().map_or(0, u64::from_le_bytes)
}

impl RemoteStore {
    /// Returns whether the store holds `object`. `false` rests on one instant, and may be wrong.
    pub async fn has_matching_object(&self, object: &ObjectReference) -> Result<bool, StoreError> {
        match self
            .read_digest(&object.key, object.digest.byte_count)
            .await
        {
            Err(StoreError::NotFound { key }) if !self.sample_absence(&object.key).await? => {
                Err(StoreError::UnconfirmedAbsence { key })
            }
            Err(StoreError::NotFound { .. } | StoreError::MissingChecksums { .. }) => Ok(false),
            result => Ok(result? == object.digest),
        }
    }

    /// Returns the digest of `key`. Except for a segment, its checksum is valid only if the object
    /// has `expected_bytes`.
    ///
    /// It sends a ranged GET, because the reply to a HEAD has no error code.
    pub async fn read_digest(
        &self,
        key: &str,
        expected_bytes: u64,
    ) -> Result<ObjectDigest, StoreError> {
        let trailer_range = expected_bytes.saturating_sub(TRAILER_BYTES)..expected_bytes.max(1);
        let part = self.read_part(key, Some(trailer_range)).await?;
        let checksum = match parse_segment_key(key) {
            Some(_) => xxh3_64(&self.read_checksums(key, &part).await?),
            None => parse_trailer(&part.data),
        };
        Ok(ObjectDigest {
            byte_count: part.object_bytes,
            checksum,
        })
    }
}
