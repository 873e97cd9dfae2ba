//! Reads blocks of a segment, whichever form its object has. Only the object tells which.

use std::ops::Range;
use std::sync::Arc;

use quick_cache::sync::Cache;
use walbroker_core::{SegmentIndex, SegmentSize, TimelineId};

use crate::blocking::run_blocking;
use crate::keys::format_segment_key;
use crate::segment_frames::{FrameIndex, MAX_INDEX_BYTES, create_size_error, decompress_frames};
use crate::store::ObjectPart;
use crate::{RemoteStore, StoreError};

/// An index takes 1 KiB at most.
const MAX_CACHED_COUNT: usize = 1024;

/// Both caches only save requests: each block is verified by its checksum.
pub(crate) struct FrameIndexCache {
    indexes: Cache<(TimelineId, SegmentIndex), Arc<FrameIndex>>,
    /// The timelines whose last segment read was compressed. Their next one probably is too.
    compressed_timelines: Cache<TimelineId, ()>,
}

impl FrameIndexCache {
    pub(crate) fn new() -> Self {
        Self {
            indexes: Cache::new(MAX_CACHED_COUNT),
            compressed_timelines: Cache::new(MAX_CACHED_COUNT),
        }
    }
}

/// Returns the size of the segment whose object starts with `prefix`, or else that of the object.
fn get_content_bytes(prefix: &ObjectPart, expected_bytes: u64) -> u64 {
    FrameIndex::decode(&prefix.data, prefix.object_bytes)
        .filter(|_| prefix.object_bytes != expected_bytes)
        .map_or(prefix.object_bytes, |index| index.segment_size.to_bytes())
}

impl RemoteStore {
    /// Returns how many log bytes the object `key` holds, and its first bytes.
    pub(crate) async fn read_segment_prefix(
        &self,
        key: &str,
        expected_bytes: u64,
    ) -> Result<(u64, ObjectPart), StoreError> {
        let mut prefix = self.read_object_prefix(key, MAX_INDEX_BYTES).await?;
        // The index may be damaged in the response only.
        if get_content_bytes(&prefix, expected_bytes) != expected_bytes {
            prefix = self.read_object_prefix(key, MAX_INDEX_BYTES).await?;
        }
        Ok((get_content_bytes(&prefix, expected_bytes), prefix))
    }

    /// Returns `blocks`, an aligned range of a segment, without verifying them.
    pub(crate) async fn read_segment_blocks(
        &self,
        segment: (TimelineId, SegmentIndex),
        segment_size: SegmentSize,
        blocks: Range<u64>,
    ) -> Result<ObjectPart, StoreError> {
        let (key, cache) = (
            format_segment_key(segment.0, segment.1),
            self.get_frame_index_cache(),
        );
        let cached_index = cache.indexes.get(&segment);
        if let Some(index) = cached_index.filter(|index| index.segment_size == segment_size) {
            match self.read_frames(&key, &index, blocks.clone(), None).await {
                // A repair may have replaced the object by another form.
                Err(error) if is_layout_error(&error) => cache.indexes.remove(&segment),
                result => return result,
            };
        }
        // A read from the start also returns the index of a compressed segment.
        let mut prefix = None;
        if blocks.start == 0 || !cache.compressed_timelines.contains_key(&segment.0) {
            match self.read_part(&key, Some(blocks.clone())).await {
                Ok(part) if part.object_bytes == segment_size.to_bytes() => {
                    cache.compressed_timelines.remove(&segment.0);
                    return Ok(part);
                }
                Err(error) if !error.is_invalid_range() => return Err(error),
                result => prefix = result.ok().filter(|_| blocks.start == 0),
            }
        }
        let prefix = match prefix {
            Some(prefix) => prefix,
            None => self.read_object_prefix(&key, MAX_INDEX_BYTES).await?,
        };
        if prefix.object_bytes == segment_size.to_bytes() {
            cache.compressed_timelines.remove(&segment.0);
            return self.read_part(&key, Some(blocks)).await;
        }
        let content_bytes = get_content_bytes(&prefix, segment_size.to_bytes());
        let index = FrameIndex::decode(&prefix.data, prefix.object_bytes)
            .filter(|index| index.segment_size == segment_size)
            .map(Arc::new)
            .ok_or_else(|| create_size_error(&key, content_bytes, segment_size))?;
        cache.indexes.insert(segment, index.clone());
        cache.compressed_timelines.insert(segment.0, ());
        self.read_frames(&key, &index, blocks, Some(prefix)).await
    }

    async fn read_frames(
        &self,
        key: &str,
        index: &FrameIndex,
        blocks: Range<u64>,
        prefix: Option<ObjectPart>,
    ) -> Result<ObjectPart, StoreError> {
        let range = index.get_object_range(&blocks);
        let part = match prefix.filter(|prefix| range.end <= prefix.data.len() as u64) {
            Some(prefix) => ObjectPart {
                data: prefix.data.slice(range.start as usize..range.end as usize),
                ..prefix
            },
            None => self.read_part(key, Some(range)).await?,
        };
        if part.object_bytes != index.get_object_bytes() {
            return Err(StoreError::from_corruption(key, "its size has changed"));
        }
        let (key, frames) = (key.to_owned(), part.data.clone());
        let decompress = move || decompress_frames(&key, &frames, blocks.end - blocks.start);
        let data = run_blocking(decompress).await?;
        Ok(ObjectPart { data, ..part })
    }
}

fn is_layout_error(error: &StoreError) -> bool {
    matches!(error, StoreError::Corrupt { .. }) || error.is_invalid_range()
}
