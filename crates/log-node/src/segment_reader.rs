//! Reads trimmed log only from segments that other log nodes do not deny.
//!
//! A segment's checksums travel with it, so they also pass in a bucket that a clone has changed.

use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use walbroker_core::{Lsn, SegmentSize, TimelineId};
use walbroker_remote_store::{ObjectReference, RemoteStore, StoreError};
use walbroker_service::ObjectVerifier;

const CACHE_SLOT_COUNT: usize = 1 << 16;

pub(crate) struct SegmentReader {
    store: RemoteStore,
    verifier: Arc<ObjectVerifier>,
    /// A direct-mapped cache of the hashes of verified keys with their digests.
    verified_hashes: Vec<AtomicU64>,
    hasher: RandomState,
}

impl SegmentReader {
    pub(crate) fn new(store: RemoteStore, verifier: Arc<ObjectVerifier>) -> Self {
        Self {
            store,
            verifier,
            verified_hashes: Vec::from_iter((0..CACHE_SLOT_COUNT).map(|_| AtomicU64::new(0))),
            hasher: RandomState::new(),
        }
    }

    /// Records that `object` is cross-checked, or equals this node's own bytes.
    pub(crate) fn record_verified_segment(&self, object: &ObjectReference) {
        let (slot, hash) = self.find_slot(object);
        slot.store(hash, Relaxed);
    }

    pub(crate) async fn read_range(
        &self,
        timeline: TimelineId,
        segment_size: SegmentSize,
        range: Range<Lsn>,
    ) -> Result<Bytes, StoreError> {
        let read = (self.store).read_segment_range_with_references(timeline, segment_size, range);
        let (data, objects) = read.await?;
        for object in &objects {
            let (slot, hash) = self.find_slot(object);
            if slot.load(Relaxed) != hash && self.verifier.require_no_denial(object).await? {
                self.record_verified_segment(object);
            }
        }
        Ok(data)
    }

    fn find_slot(&self, object: &ObjectReference) -> (&AtomicU64, u64) {
        let hash = self.hasher.hash_one((&object.key, object.digest.checksum));
        (
            &self.verified_hashes[hash as usize % CACHE_SLOT_COUNT],
            hash,
        )
    }
}
