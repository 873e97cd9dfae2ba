//! Reads trimmed log only from segments whose digests this node has verified, or others confirm.
//!
//! A segment's checksums travel with it, so they also pass in a bucket that a clone has changed.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::seq::SliceRandom;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use walbroker_core::{Backoff, Lsn, SegmentIndex, SegmentSize, TimelineId};
use walbroker_remote_store::keys::format_segment_key;
use walbroker_remote_store::{CatalogClient, DigestFile, ObjectReference, RemoteStore, StoreError};
use walbroker_service::ObjectVerifier;

use crate::segment_scrubber::{SegmentRequest, request_trimmed_segments};

/// Each node multiplies it by the number of nodes, so a fleet learns at most 100 digests a second.
const FLEET_DIGEST_INTERVAL: Duration = Duration::from_millis(10);
/// A new disk learns what its replicas have trimmed only after its start.
const MIN_PASS_INTERVAL: Duration = Duration::from_millis(500);
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(30);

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
            self.confirm_digest(object).await?;
        }
        Ok(data)
    }

    /// Has other nodes confirm the trimmed segments whose digests this one lacks, as after an upgrade,
    /// a move or a new disk, so that their reads need no other node. Returns once the event loop has
    /// ended, or a further digest would evict one.
    pub(crate) async fn learn_digests(
        self: Arc<Self>,
        catalog: CatalogClient,
        requests: mpsc::Sender<SegmentRequest>,
    ) -> Option<()> {
        let mut backoff = Backoff::new(MIN_PASS_INTERVAL, MAX_PASS_INTERVAL);
        while !self.digests.is_full() {
            sleep(backoff.next_delay()).await;
            let mut timelines = request_trimmed_segments(&requests).await?;
            timelines.shuffle(&mut rand::rng());
            let interval =
                FLEET_DIGEST_INTERVAL * catalog.get_catalog().iter_nodes().count() as u32;
            'pass: for (timeline, segments) in timelines {
                let Some(spec) = catalog.get_catalog().get_timeline(timeline).copied() else {
                    continue;
                };
                for index in (segments.start.0..segments.end.0).rev() {
                    let key = format_segment_key(timeline, SegmentIndex(index));
                    if self.digests.is_full() || self.store.get_suspension().is_active() {
                        break 'pass;
                    } else if self.digests.has_key(&key) {
                        continue;
                    }
                    sleep(interval).await;
                    match self.learn_digest(key, spec.segment_size).await {
                        Ok(()) => {}
                        // The earlier segments remain, unless the timeline is deleted.
                        Err(StoreError::NotFound { .. } | StoreError::Corrupt { .. })
                            if catalog.get_catalog().get_timeline(timeline).is_some() => {}
                        Err(StoreError::NotFound { .. } | StoreError::MissingChecksums { .. }) => {
                            break;
                        }
                        Err(_) => break 'pass,
                    }
                }
            }
        }
        Some(())
    }

    async fn learn_digest(&self, key: String, segment_size: SegmentSize) -> Result<(), StoreError> {
        let digest = self
            .store
            .read_declared_digest(&key, segment_size.to_bytes())
            .await?;
        self.confirm_digest(ObjectReference { key, digest }).await
    }

    async fn confirm_digest(&self, object: ObjectReference) -> Result<(), StoreError> {
        if !self.digests.has_segment(&object) {
            self.verifier.confirm_segment(&object).await?;
            self.record_verified_segment(object).await;
        }
        Ok(())
    }
}
