//! Recognizes an object by its length and checksum.

use walbroker_core::store_verification::ObjectDigest;

use crate::keys::parse_segment_key;
use crate::segments::hash_checksums;
use crate::store::ObjectPart;
use crate::{RemoteStore, StoreError};

/// Every kind of object but a segment ends in a checksum of this size.
pub(crate) const TRAILER_BYTES: u64 = size_of::<u64>() as u64;

/// Names an object and its content.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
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
    /// A segment's digest covers its checksum blocks from `first_block` on.
    pub async fn has_matching_object(
        &self,
        object: &ObjectReference,
        first_block: u32,
    ) -> Result<bool, StoreError> {
        match self
            .read_suffix_digest(&object.key, object.digest.byte_count, first_block)
            .await
        {
            Err(StoreError::NotFound { key }) if !self.sample_absence(&object.key).await? => {
                Err(StoreError::UnconfirmedAbsence { key })
            }
            Err(StoreError::NotFound { .. } | StoreError::MissingChecksums { .. }) => Ok(false),
            result => Ok(result?.0 == object.digest),
        }
    }

    /// Returns the digest of `key`. Its checksum is valid only if the object has `expected_bytes`,
    /// and is 0 for a segment that was damaged on its way to the store.
    pub async fn read_digest(
        &self,
        key: &str,
        expected_bytes: u64,
    ) -> Result<ObjectDigest, StoreError> {
        let (mut digest, part) = self.read_suffix_digest(key, expected_bytes, 0).await?;
        if let Some((segment, part)) = parse_segment_key(key).zip(part)
            && !(self.is_segment_intact(segment, digest.byte_count, &part)).await?
        {
            digest.checksum = 0;
        }
        Ok(digest)
    }

    /// Also returns the reply for a segment that is large enough. It sends a ranged GET, because the
    /// reply to a HEAD has no error code.
    async fn read_suffix_digest(
        &self,
        key: &str,
        expected_bytes: u64,
        first_block: u32,
    ) -> Result<(ObjectDigest, Option<ObjectPart>), StoreError> {
        if parse_segment_key(key).is_some() {
            let (byte_count, part) = self.read_segment_prefix(key, expected_bytes).await?;
            let part = Some(part).filter(|_| byte_count >= expected_bytes);
            let checksum = match &part {
                Some(part) => hash_checksums(&self.read_checksums(key, part).await?, first_block),
                None => 0,
            };
            let digest = ObjectDigest {
                byte_count,
                checksum,
            };
            return Ok((digest, part));
        }
        let trailer_range = expected_bytes.saturating_sub(TRAILER_BYTES)..expected_bytes.max(1);
        let part = match self.read_part(key, Some(trailer_range)).await {
            Err(error) if error.is_invalid_range() => {
                let byte_count = self.read_object_size(key).await?;
                let digest = ObjectDigest {
                    byte_count,
                    checksum: 0,
                };
                return (byte_count < expected_bytes)
                    .then_some((digest, None))
                    .ok_or(error);
            }
            result => result?,
        };
        let digest = ObjectDigest {
            byte_count: part.object_bytes,
            checksum: parse_trailer(&part.data),
        };
        Ok((digest, None))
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
    async fn suffix_matches_only_a_stored_segment_with_its_whole_blocks() {
        let directory = tempfile::tempdir().unwrap();
        let store = RemoteStore::open(&StoreSettings::from_directory(directory.path())).unwrap();
        crate::initialize_cluster(&store).await.unwrap();
        let data = Vec::from_iter((0..4 << 16).map(|_| rand::random::<u8>()));
        store
            .upload_segment(1.into(), SegmentIndex(0), data.clone().into())
            .await
            .unwrap();
        let has_suffix = async |index, suffix: &[u8]| {
            let size = (data.len() as u64).try_into().unwrap();
            let (first_block, digest) = crate::compute_suffix_digest(size, suffix);
            let key = format_segment_key(1.into(), SegmentIndex(index));
            store
                .has_matching_object(&ObjectReference { key, digest }, first_block)
                .await
                .unwrap()
        };
        for offset in [0, 1, 1 << 16, 3 << 16, (3 << 16) + 1] {
            let mut suffix = data[offset..].to_vec();
            assert!(has_suffix(0, &suffix).await && !has_suffix(1, &suffix).await);
            *suffix.last_mut().unwrap() ^= 1;
            assert_eq!(has_suffix(0, &suffix).await, offset > 3 << 16);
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
