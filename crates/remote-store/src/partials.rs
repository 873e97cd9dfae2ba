//! The requests of [`walbroker_core::partial_segments`]. An object holds its range as [`crate::blocks`],
//! and then a checksum of the whole range, by which other nodes recognize it.

use std::ops::Range;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use object_store::PutOptions;
use walbroker_core::partial_segments::{
    self, ArchiveMode, ArchiveOutcome, PartialRead, PartialStore,
};
use walbroker_core::storage::MAX_PUT_DELAY;
use walbroker_core::store_verification::ObjectDigest;
use walbroker_core::{Lsn, SegmentSize, TimelineId};
use xxhash_rust::xxh3::xxh3_64;

use crate::blocking::run_blocking;
use crate::blocks::{compute_encoded_bytes, encode_blocks};
use crate::digests::TRAILER_BYTES;
use crate::keys::{format_partial_key, format_partial_prefix, parse_partial_key};
use crate::{ObjectReference, RemoteStore, StoreError};

const MAX_PARALLEL_READS: usize = 16;

/// The partial segments of one timeline.
#[derive(Clone, Copy, Debug)]
pub struct PartialSegments<'a> {
    store: &'a RemoteStore,
    timeline: TimelineId,
    segment_size: SegmentSize,
    /// Whether other nodes must confirm each object that is read or created, as for a segment.
    needs_confirmation: bool,
    /// The committed bytes that are being archived, and their start.
    own_bytes: Option<(Lsn, &'a Bytes)>,
}

impl RemoteStore {
    /// Returns a handle, and sends no request.
    pub fn get_partials(
        &self,
        timeline: TimelineId,
        segment_size: SegmentSize,
    ) -> PartialSegments<'_> {
        PartialSegments {
            store: self,
            timeline,
            segment_size,
            needs_confirmation: false,
            own_bytes: None,
        }
    }
}

/// Turns the error for a missing or corrupt object into `None`.
pub(crate) fn ignore_unreadable<T>(result: Result<T, StoreError>) -> Result<Option<T>, StoreError> {
    match result {
        Err(error @ StoreError::Corrupt { .. }) => {
            tracing::warn!(%error, "ignoring a corrupt object");
            Ok(None)
        }
        Err(StoreError::NotFound { .. } | StoreError::MissingChecksums { .. }) => Ok(None),
        result => result.map(Some),
    }
}

impl PartialSegments<'_> {
    /// With `needs_confirmation`, [`Self::archive_range`] fails unless other nodes find each object on which it relies.
    pub fn with_confirmation(self, needs_confirmation: bool) -> Self {
        Self {
            needs_confirmation,
            ..self
        }
    }

    /// Runs [`partial_segments::archive_range`]. What it has found stored survives a power loss.
    pub async fn archive_range(
        &self,
        start_lsn: Lsn,
        data: Bytes,
        mode: ArchiveMode,
    ) -> Result<ArchiveOutcome, StoreError> {
        // A sweep during the reads must expect the PUT that follows them.
        let duration = self.store.get_max_write_duration(data.len() as u64);
        (self.store.get_pending_uploads()).extend_deadline(self.timeline, duration);
        let partials = PartialSegments {
            own_bytes: Some((start_lsn, &data)),
            ..*self
        };
        let outcome =
            partial_segments::archive_range(&partials, start_lsn, data.clone(), mode).await?;
        if mode != ArchiveMode::Create {
            self.sync_directory().await?;
        }
        Ok(outcome)
    }

    /// Like [`Self::archive_range`], but stores all of `data` or fails.
    pub async fn store_range(&self, start_lsn: Lsn, data: Bytes) -> Result<(), StoreError> {
        let key = format_partial_key(self.timeline, &(start_lsn..start_lsn + data.len() as u64));
        match self
            .archive_range(start_lsn, data, ArchiveMode::Complete)
            .await?
        {
            ArchiveOutcome::Stored { .. } => Ok(()),
            ArchiveOutcome::Mismatch => Err(StoreError::Mismatch { key }),
        }
    }

    /// Runs [`partial_segments::read_range`], and returns [`StoreError::NotFound`] if a byte is missing.
    pub async fn read_range(&self, range: Range<Lsn>) -> Result<Bytes, StoreError> {
        let key = format_partial_key(self.timeline, &range);
        partial_segments::read_range(&self.with_confirmation(true), range)
            .await?
            .ok_or(StoreError::NotFound { key })
    }

    /// Another process may not have synced the entry of an object that this one has read.
    async fn sync_directory(&self) -> Result<(), StoreError> {
        let key = format_partial_prefix(self.timeline);
        self.store.sync_directory_entries(&key).await
    }

    /// If the own bytes contain `object`, a later read that finds them needs no peer's confirmation.
    /// That round trip would delay each upload, comparison and fetch of offloaded bytes.
    async fn record_own_content(&self, object: &Range<Lsn>) {
        if let Some((start_lsn, data)) = self.own_bytes
            && start_lsn <= object.start
            && object.end - start_lsn <= data.len() as u64
        {
            let offsets = (object.start - start_lsn) as usize..(object.end - start_lsn) as usize;
            let content = data.slice(offsets);
            let checksum = run_blocking(move || xxh3_64(&content)).await;
            let key = format_partial_key(self.timeline, object);
            let confirmation = self.store.get_segment_confirmation();
            confirmation.record_known_content(key, checksum);
        }
    }

    async fn read_partial(&self, read: PartialRead) -> Result<Bytes, StoreError> {
        let PartialRead { object, range } = read;
        let offsets = range.start - object.start..range.end - object.start;
        let key = format_partial_key(self.timeline, &object);
        let end_offset = compute_encoded_bytes(object.end - object.start);
        let read = self.store.read_payload(&key, offsets, Some(end_offset));
        if !self.needs_confirmation {
            return tokio::join!(read, self.record_own_content(&object)).0;
        }
        let (data, digest) = tokio::try_join!(
            read,
            self.store.read_digest(&key, end_offset + TRAILER_BYTES)
        )?;
        let confirmation = self.store.get_segment_confirmation();
        let object = ObjectReference { key, digest };
        match self.own_bytes {
            // The caller compares the content itself, and needs to know where it is stored.
            Some(_) => confirmation.require_peer_match(object).await?,
            None => confirmation.confirm_segment(object).await?,
        }
        Ok(data)
    }

    async fn put_partial(&self, range: Range<Lsn>, data: Bytes) -> Result<bool, StoreError> {
        let key = format_partial_key(self.timeline, &range);
        let (encoded, checksum) = run_blocking({
            let (key, data) = (key.clone(), data.clone());
            move || {
                let mut encoded = encode_blocks(&key, &data);
                let checksum = xxh3_64(&data);
                encoded.extend(checksum.to_le_bytes());
                (Bytes::from(encoded), checksum)
            }
        })
        .await;
        let digest = ObjectDigest {
            byte_count: encoded.len() as u64,
            checksum,
        };
        let is_stored = match self.store.create_object(&key, encoded.clone()).await {
            Err(StoreError::Mismatch { .. }) => self.replace_partial(range, data, encoded).await?,
            result => result.map(|_| true)?,
        };
        if is_stored && self.needs_confirmation {
            let confirmation = self.store.get_segment_confirmation();
            (confirmation.require_peer_match(ObjectReference { key, digest })).await?;
        }
        Ok(is_stored)
    }

    /// Stores `encoded` over the object of `range`, unless that is intact and differs from `data`.
    async fn replace_partial(
        &self,
        range: Range<Lsn>,
        data: Bytes,
        encoded: Bytes,
    ) -> Result<bool, StoreError> {
        let key = format_partial_key(self.timeline, &range);
        let (object, partials) = (range.clone(), self.with_confirmation(false));
        match partials.read_partial(PartialRead { object, range }).await {
            Ok(stored) if stored == data => {}
            Err(StoreError::Corrupt { .. }) => {}
            result => return result.map(|_| false),
        }
        self.store
            .send_put(&key, encoded, PutOptions::default())
            .await?;
        self.store.sync_directory_entries(&key).await?;
        Ok(true)
    }
}

impl PartialStore for PartialSegments<'_> {
    type Error = StoreError;

    fn get_segment_size(&self) -> SegmentSize {
        self.segment_size
    }

    async fn list_partials(&self) -> Result<Vec<Range<Lsn>>, StoreError> {
        self.store.get_suspension().require_inactive()?;
        let prefix = format_partial_prefix(self.timeline);
        let objects = self.store.list_objects(&prefix).await?;
        let is_in_one_segment = |range: &Range<Lsn>| {
            !range.is_empty()
                && range.end - self.segment_size.round_down(range.start)
                    <= self.segment_size.to_bytes()
        };
        let ranges = objects
            .iter()
            .filter_map(|object| Some(parse_partial_key(&object.key)?.1));
        Ok(ranges.filter(is_in_one_segment).collect())
    }

    async fn read_partials(&self, reads: &[PartialRead]) -> Result<Vec<Option<Bytes>>, StoreError> {
        stream::iter(reads.to_vec())
            .map(|read| self.read_partial(read).map(ignore_unreadable))
            .buffered(MAX_PARALLEL_READS)
            .try_collect()
            .await
    }

    async fn read_segment(&self, range: Range<Lsn>) -> Result<Option<Bytes>, StoreError> {
        let read = self
            .store
            .read_segment_piece(self.timeline, self.segment_size, range);
        match read.await {
            // The object is truncated.
            Err(error) if error.is_invalid_range() => Ok(None),
            result => ignore_unreadable(result),
        }
    }

    async fn create_partial(&self, range: Range<Lsn>, data: Bytes) -> Result<bool, StoreError> {
        let pending_uploads = self.store.get_pending_uploads();
        let duration = self.store.get_max_write_duration(data.len() as u64);
        pending_uploads.extend_deadline(self.timeline, duration);
        let put = self.put_partial(range.clone(), data);
        tokio::join!(put, self.record_own_content(&range))
            .0
            .inspect_err(|_| pending_uploads.extend_deadline(self.timeline, MAX_PUT_DELAY))
    }

    async fn delete_partials(&self, objects: Vec<Range<Lsn>>) -> Result<(), StoreError> {
        self.sync_directory().await?;
        let keys = objects
            .iter()
            .map(|range| format_partial_key(self.timeline, range));
        self.store.delete_objects(keys.collect()).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StoreSettings;

    #[tokio::test]
    async fn only_a_content_that_equals_the_own_bytes_is_read_without_a_confirmation() {
        let directory = tempfile::tempdir().unwrap();
        let settings = StoreSettings::from_directory(directory.path());
        let stores = [(); 3].map(|()| {
            let store = RemoteStore::open(&settings).unwrap();
            store.require_segment_confirmation(Box::new(|object| {
                Box::pin(async { Err(StoreError::Unverified { key: object.key }) })
            }));
            store
        });
        let [creator, equal, different] = stores
            .each_ref()
            .map(|store| store.get_partials(TimelineId::from(1), SegmentSize::default()));
        let (data, range) = (Bytes::from_static(b"abcd"), Lsn(1)..Lsn(3));
        creator.store_range(Lsn(0), data.clone()).await.unwrap();
        assert_eq!(creator.read_range(range.clone()).await.unwrap(), "bc");

        assert!(equal.read_range(range.clone()).await.is_err());
        equal.store_range(Lsn(0), data).await.unwrap();
        assert_eq!(equal.read_range(range.clone()).await.unwrap(), "bc");

        let result = different.store_range(Lsn(0), "abcx".into()).await;
        assert!(matches!(result, Err(StoreError::Mismatch { .. })));
        let result = different.read_range(range).await;
        assert!(matches!(result, Err(StoreError::Unverified { .. })));

        // Equal bytes do not show that the store is the cluster's.
        for (lsn, mode) in [(0, ArchiveMode::Prefix), (4, ArchiveMode::Create)] {
            let partials = creator.with_confirmation(true);
            let result = partials.archive_range(Lsn(lsn), "abcd".into(), mode).await;
            assert!(matches!(result, Err(StoreError::Unverified { .. })));
        }
    }
}
