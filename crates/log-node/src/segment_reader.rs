//! Reads trimmed log only from segments whose digests this node has verified, or others confirm.
//!
//! A segment's checksums travel with it, so they also pass in a bucket that a clone has changed.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tokio::task::spawn_blocking;
use walbroker_core::{Lsn, SegmentSize, TimelineId};
use walbroker_remote_store::{DigestFile, ObjectReference, RemoteStore, StoreError};
use walbroker_service::ObjectVerifier;

pub(crate) struct SegmentReader {
    store: RemoteStore,
    verifier: Arc<ObjectVerifier>,
    digests: Arc<DigestFile>,
    /// Keeps the writes of `digests` to one blocking thread.
    write_lock: tokio::sync::Mutex<()>,
}

impl SegmentReader {
    pub(crate) fn new(
        store: RemoteStore,
        verifier: Arc<ObjectVerifier>,
        digests: DigestFile,
    ) -> Self {
        let digests = Arc::new(digests);
        verifier.set_digest_file(digests.clone());
        Self {
            store,
            verifier,
            digests,
            write_lock: Default::default(),
        }
    }

    /// Records that `object` is cross-checked, or equals this node's own bytes.
    pub(crate) async fn record_verified_segment(&self, object: ObjectReference) {
        let (_guard, digests) = (self.write_lock.lock().await, self.digests.clone());
        if let Ok(Err(error)) = spawn_blocking(move || digests.add_segment(&object)).await {
            tracing::warn!(%error, "cannot record a segment's digest in data_directory");
        }
    }

    pub(crate) async fn read_range(
        &self,
        timeline: TimelineId,
        segment_size: SegmentSize,
        range: Range<Lsn>,
    ) -> Result<Bytes, StoreError> {
        let read = (self.store).read_segment_range_with_references(timeline, segment_size, range);
        let (data, objects) = read.await?;
        for object in objects {
            if !self.digests.has_segment(&object) {
                self.verifier.confirm_segment(&object).await?;
                self.record_verified_segment(object).await;
            }
        }
        Ok(data)
    }
}
