//! Reads a timeline's stored log, whichever of its ancestors owns the objects.

use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join_all;
use walbroker_catalog::Catalog;
use walbroker_core::partial_segments::{PartialStore, list_gaps, plan_reads};
use walbroker_core::{Lsn, SegmentSize, TimelineId};

use crate::keys::format_segment_key;
use crate::{RemoteStore, StoreError};

/// The objects of one timeline, and those that it has inherited.
#[derive(Clone, Copy)]
pub struct StoredLog<'a> {
    store: &'a RemoteStore,
    catalog: &'a Catalog,
    timeline: TimelineId,
    segment_size: SegmentSize,
}

impl RemoteStore {
    /// Returns a handle, and sends no request. For a branch, `catalog` needs its ancestors' entries.
    pub fn get_stored_log<'a>(
        &'a self,
        catalog: &'a Catalog,
        timeline: TimelineId,
        segment_size: SegmentSize,
    ) -> StoredLog<'a> {
        StoredLog {
            store: self,
            catalog,
            timeline,
            segment_size,
        }
    }
}

impl StoredLog<'_> {
    /// Returns `range`, which lies in one complete segment.
    pub async fn read_segment_range(self, range: Range<Lsn>) -> Result<Bytes, StoreError> {
        let size = self.segment_size;
        let index = size.get_index(range.start);
        let owner = self.catalog.find_segment_owner(self.timeline, size, index);
        self.store.read_segment_range(owner, size, range).await
    }

    /// Returns `range`, which lies in one segment that may be incomplete.
    pub async fn read_partial_range(self, range: Range<Lsn>) -> Result<Bytes, StoreError> {
        let reads = self.split_range(range).map(async |(owner, range)| {
            let partials = self.store.get_partials(owner.timeline, self.segment_size);
            match partials.read_range(range.clone()).await {
                Err(StoreError::NotFound { .. }) if self.is_merged_copy(owner, range.start) => {
                    Box::pin(owner.read_partial_range(range)).await
                }
                result => result,
            }
        });
        let mut parts = try_join_all(reads).await?;
        Ok(match parts.len() {
            1 => parts.remove(0),
            _ => parts.concat().into(),
        })
    }

    /// Returns the parts of `range` for which [`Self::read_partial_range`] finds no intact object.
    pub async fn list_gaps(self, range: Range<Lsn>) -> Result<Vec<Range<Lsn>>, StoreError> {
        let mut gaps = Vec::new();
        for (owner, range) in self.split_range(range) {
            let partials = self.store.get_partials(owner.timeline, self.segment_size);
            for gap in list_gaps(&partials, range).await? {
                if self.is_merged_copy(owner, gap.start) {
                    gaps.extend(Box::pin(owner.list_gaps(gap)).await?);
                } else {
                    gaps.push(gap);
                }
            }
        }
        Ok(gaps)
    }

    /// Advances the start of the non-empty `range` over stored bytes, usually with one listing. Returns whether
    /// the store lacks the byte at the new start. Each complete segment of `range` is the timeline's own.
    pub async fn skip_stored_bytes(self, range: &mut Range<Lsn>) -> Result<bool, StoreError> {
        let (store, size) = (self.store, self.segment_size);
        let mut segments = size.get_index(range.start)..size.get_index(range.end);
        if !segments.is_empty() {
            let missing = store.skip_stored_segments(self.timeline, &mut segments);
            let is_missing = missing.await?.is_some();
            range.start = (size.get_range(segments.start).start).clamp(range.start, range.end);
            return Ok(is_missing);
        }
        let segment_key = format_segment_key(self.timeline, segments.start);
        // One wrong listing, or a merge during it, does not make a byte lost.
        let is_missing = !self.has_listed_partials(range.clone()).await?
            && !self.list_gaps(range.clone()).await?.is_empty()
            && !self.list_gaps(range.clone()).await?.is_empty()
            && store.confirm_absence(&segment_key).await?;
        if !is_missing {
            range.start = range.end;
        }
        Ok(is_missing)
    }

    async fn has_listed_partials(self, range: Range<Lsn>) -> Result<bool, StoreError> {
        for (owner, range) in self.split_range(range) {
            let partials = self.store.get_partials(owner.timeline, self.segment_size);
            let reads = plan_reads(&partials.list_partials().await?, range.clone());
            if reads.last().is_none_or(|read| read.range.end < range.end) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn split_range(self, range: Range<Lsn>) -> impl Iterator<Item = (Self, Range<Lsn>)> {
        let parts = self.catalog.list_partial_owners(self.timeline, range);
        let add_log = move |(timeline, range)| (Self { timeline, ..self }, range);
        parts.into_iter().map(add_log)
    }

    /// Returns whether `owner` is an ancestor whose object at `lsn` is a merged copy. A restored store
    /// can lack that, and still have the bytes under the ancestor's sources.
    fn is_merged_copy(self, owner: Self, lsn: Lsn) -> bool {
        let branch = self.catalog.get_branch(owner.timeline);
        owner.timeline != self.timeline
            && branch.is_some_and(|branch| branch.get_merge_range().contains(&lsn))
    }
}
