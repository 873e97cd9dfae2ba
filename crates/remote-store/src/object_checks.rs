//! Shows with a few small reads that a segment or a tail object is stored whole.

use walbroker_core::storage::TailId;
use walbroker_core::{Lsn, NodeId, SegmentIndex, SegmentSize, TimelineId};

use crate::keys::{format_segment_key, format_tail_key};
use crate::tails::compute_encoded_bytes;
use crate::{RemoteStore, StoreError};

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
        let byte_count = self.read_object_size(&key).await?;
        if byte_count != expected_bytes {
            let reason = format!("it has {byte_count} bytes, but segment_size is {expected_bytes}");
            return Err(StoreError::from_corruption(&key, reason));
        }
        let end_lsn = segment_size.get_range(index).end;
        let read = self.read_segment_range(timeline, segment_size, Lsn(end_lsn.0 - 1)..end_lsn);
        read.await.map(drop)
    }

    /// Checks that a tail object has at least `payload_bytes`, and the block in which they end.
    pub async fn check_tail(
        &self,
        node: NodeId,
        tail: TailId,
        payload_bytes: u64,
    ) -> Result<(), StoreError> {
        let (key, min_bytes) = (
            format_tail_key(node, tail),
            compute_encoded_bytes(payload_bytes),
        );
        let byte_count = self.read_object_size(&key).await?;
        if byte_count < min_bytes {
            let reason = format!("it has {byte_count} bytes, but its extents need {min_bytes}");
            return Err(StoreError::from_corruption(&key, reason));
        }
        let range = payload_bytes.saturating_sub(1)..payload_bytes;
        self.read_tail_range(node, tail, range).await.map(drop)
    }

    /// Sends a GET, because the reply to a HEAD has no error code.
    pub(crate) async fn read_object_size(&self, key: &str) -> Result<u64, StoreError> {
        let part = match self.read_part(key, Some(0..1)).await {
            // An empty object has no valid range.
            Err(StoreError::Request { .. }) => self.read_part(key, None).await,
            result => result,
        };
        Ok(part?.object_bytes)
    }
}
