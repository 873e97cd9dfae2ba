//! Shows that a segment or a tail object is stored whole, with a few small reads or by reading all of it.

use std::ops::Range;

use walbroker_core::storage::TailId;
use walbroker_core::{Lsn, NodeId, SegmentIndex, SegmentSize, TimelineId};

use crate::keys::format_segment_key;
use crate::segment_frames::create_size_error;
use crate::store::ObjectPart;
use crate::{RemoteStore, StoreError};

/// Bounds the memory of one check.
const CHECK_CHUNK_BYTES: u64 = 4 << 20;

fn iter_chunks(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    (range.clone().step_by(CHECK_CHUNK_BYTES as usize))
        .map(move |start| start..range.end.min(start.saturating_add(CHECK_CHUNK_BYTES)))
}

impl RemoteStore {
    /// Checks the size of a segment, and its last block against its checksums.
    /// [`StoreError::MissingChecksums`] implies that the size is correct.
    pub async fn check_segment(
        &self,
        timeline: TimelineId,
        segment_size: SegmentSize,
        index: SegmentIndex,
    ) -> Result<(), StoreError> {
        let (key, expected_bytes) = (format_segment_key(timeline, index), segment_size.to_bytes());
        let (byte_count, _) = self.read_segment_prefix(&key, expected_bytes).await?;
        if byte_count != expected_bytes {
            return Err(create_size_error(&key, byte_count, segment_size));
        }
        let end_lsn = segment_size.get_range(index).end;
        let read = self.read_segment_range(timeline, segment_size, Lsn(end_lsn.0 - 1)..end_lsn);
        read.await.map(drop)
    }

    /// Like [`Self::check_segment`], for every block.
    pub async fn check_segment_content(
        &self,
        timeline: TimelineId,
        segment_size: SegmentSize,
        index: SegmentIndex,
    ) -> Result<(), StoreError> {
        self.check_segment(timeline, segment_size, index).await?;
        let range = segment_size.get_range(index);
        for chunk in iter_chunks(range.start.0..range.end.0) {
            self.read_segment_range(timeline, segment_size, Lsn(chunk.start)..Lsn(chunk.end))
                .await?;
        }
        Ok(())
    }

    /// Reads every block of a tail object's `payload_bytes`.
    pub async fn check_tail_content(
        &self,
        node: NodeId,
        tail: TailId,
        payload_bytes: u64,
    ) -> Result<(), StoreError> {
        for chunk in iter_chunks(0..payload_bytes) {
            self.read_tail_range(node, tail, chunk).await?;
        }
        Ok(())
    }

    /// Sends a GET, because the reply to a HEAD has no error code.
    pub(crate) async fn read_object_size(&self, key: &str) -> Result<u64, StoreError> {
        Ok(self.read_object_prefix(key, 1).await?.object_bytes)
    }

    /// Reads the first `max_bytes` of an object, or all of a shorter one.
    pub(crate) async fn read_object_prefix(
        &self,
        key: &str,
        max_bytes: u64,
    ) -> Result<ObjectPart, StoreError> {
        match self.read_part(key, Some(0..max_bytes)).await {
            // An empty object has no valid range.
            Err(error) if error.is_invalid_range() => self.read_part(key, None).await,
            result => result,
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::StoreSettings;
    use crate::blocks::encode_blocks;
    use crate::keys::format_tail_key;

    #[tokio::test]
    async fn corrupt_byte_in_any_chunk_fails_the_check_of_a_segment_or_tail() {
        let directory = tempfile::tempdir().unwrap();
        let store = RemoteStore::open(&StoreSettings::from_directory(directory.path())).unwrap();
        crate::initialize_cluster(&store).await.unwrap();
        let (timeline, index, node) = (TimelineId::from(1), SegmentIndex(1), NodeId(1));
        let tail = TailId {
            generation: Default::default(),
            boot_count: 1,
            sequence: 1,
        };
        let byte_count = 2 * CHECK_CHUNK_BYTES;
        let data = Bytes::from(vec![7; byte_count as usize]);
        store
            .upload_segment(timeline, index, data.clone())
            .await
            .unwrap();
        let key = format_tail_key(node, tail);
        store
            .create_object(&key, encode_blocks(&key, &data).into())
            .await
            .unwrap();
        let keys = [
            format_segment_key(timeline, index),
            format_tail_key(node, tail),
        ];
        for offset in [0, CHECK_CHUNK_BYTES as usize * 3 / 2] {
            // The second inversion of the bit restores the objects.
            for is_valid in [false, true] {
                for path in keys.iter().map(|key| directory.path().join(key)) {
                    let mut content = std::fs::read(&path).unwrap();
                    content[offset] ^= 1;
                    std::fs::write(path, content).unwrap();
                }
                let results = [
                    store
                        .check_segment_content(timeline, byte_count.try_into().unwrap(), index)
                        .await,
                    store.check_tail_content(node, tail, byte_count).await,
                ];
                assert_eq!(results.map(|result| result.is_ok()), [is_valid; 2]);
            }
        }
    }
}
