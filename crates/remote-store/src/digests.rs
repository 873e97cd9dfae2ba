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

    /// Returns the digest of `key`. Its checksum is valid only if the object has `expected_bytes`.
    ///
    /// It sends a ranged GET, because the reply to a HEAD has no error code.
    pub async fn read_digest(
        &self,
        key: &str,
        expected_bytes: u64,
    ) -> Result<ObjectDigest, StoreError> {
        let trailer_range = expected_bytes.saturating_sub(TRAILER_BYTES)..expected_bytes.max(1);
        let part = match self.read_part(key, Some(trailer_range)).await {
            Err(error) if error.is_invalid_range() => {
                let byte_count = self.read_object_size(key).await?;
                let digest = ObjectDigest {
                    byte_count,
                    checksum: 0,
                };
                return (byte_count < expected_bytes).then_some(digest).ok_or(error);
            }
            result => result?,
        };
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

#[cfg(test)]
mod tests {
    use walbroker_core::{SegmentIndex, TimelineId};

    use super::*;
    use crate::StoreSettings;
    use crate::keys::format_segment_key;

    #[tokio::test]
    async fn digest_of_a_truncated_segment_has_its_stored_length() {
        let directory = tempfile::tempdir().unwrap();
        let store = RemoteStore::open(&StoreSettings::from_directory(directory.path())).unwrap();
        crate::initialize_cluster(&store).await.unwrap();
        let (timeline, index) = (TimelineId::from(1), SegmentIndex(0));
        let (key, data) = (format_segment_key(timeline, index), vec![7; 1 << 16]);
        let upload_segment = || store.upload_segment(timeline, index, data.clone().into());
        upload_segment().await.unwrap();
        for byte_count in [data.len() - 1, 1000, 0] {
            std::fs::write(directory.path().join(&key), &data[..byte_count]).unwrap();
            let digest = store.read_digest(&key, data.len() as u64).await.unwrap();
            assert_eq!(digest.byte_count, byte_count as u64);
            let error = upload_segment().await.unwrap_err();
            assert!(matches!(error, StoreError::Mismatch { .. }), "{error}");
        }
    }

    #[tokio::test]
    async fn invalid_range_is_recognized_by_its_s3_error_code() {
        for (response, expected) in [
            ((416, "<Error><Code>InvalidRange</Code></Error>"), true),
            ((400, "<Error><Code>ExpiredToken</Code></Error>"), false),
        ] {
            let (store, _requests) = crate::mock_store::start_mock_store(move |_| response).await;
            let error = store.read_digest("key", 100).await.unwrap_err();
            assert_eq!(error.is_invalid_range(), expected, "{error}");
        }
    }
}
