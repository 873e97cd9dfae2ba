//! Uploading complete segments, and comparing stored ones with this node's bytes.

use bytes::Bytes;
use walbroker_core::SegmentIndex;
use walbroker_core::log_node::{Completion, ReadPlan, UploadOutcome, WrittenSegment};
use walbroker_remote_store::keys::format_segment_key;
use walbroker_remote_store::{ObjectReference, StoreError, compute_segment_digest};

use super::Storage;

/// The log bytes that all comparisons hold in memory. A larger segment is compared alone.
pub(super) const MAX_COMPARISON_BYTES: u64 = 16 << 20;

impl Storage {
    pub(crate) async fn upload_segment(self, plan: ReadPlan, segment: SegmentIndex) -> Completion {
        let timeline = plan.timeline;
        let upload = async {
            let (written, data) = self.read_segment(plan, segment).await?;
            self.store_segment(written, data).await.map(|()| written)
        };
        match upload.await {
            Ok(written) => Completion::SegmentWritten(written),
            Err(error) => {
                tracing::warn!(%timeline, %segment, %error, "upload failed");
                let outcome = to_outcome(Err(error));
                Completion::Upload {
                    timeline,
                    segment,
                    outcome,
                }
            }
        }
    }

    pub(crate) async fn verify_segment(self, written: WrittenSegment) -> Completion {
        let result = self.cross_check_segment(written).await;
        Completion::Upload {
            timeline: written.timeline,
            segment: written.segment,
            outcome: to_outcome(
                result.inspect_err(|error| tracing::warn!(%error, "upload failed")),
            ),
        }
    }

    pub(crate) async fn compare_segment(self, plan: ReadPlan, segment: SegmentIndex) -> Completion {
        let timeline = plan.timeline;
        let result = (self.match_or_store_segment(plan, segment).await).inspect_err(
            |error| tracing::warn!(%timeline, %segment, %error, "segment comparison failed"),
        );
        Completion::CompareSegment {
            timeline,
            segment,
            outcome: to_outcome(result),
        }
    }

    async fn match_or_store_segment(
        &self,
        plan: ReadPlan,
        segment: SegmentIndex,
    ) -> anyhow::Result<()> {
        let (key, byte_count) = (
            format_segment_key(plan.timeline, segment),
            plan.get_byte_count(),
        );
        // The request comes first, so that a slow or failing store costs no memory and no disk read.
        let stored_digest = match self.remote.read_digest(&key, byte_count).await {
            Err(StoreError::NotFound { .. } | StoreError::MissingChecksums { .. }) => None,
            result => Some(result?),
        };
        let permit_count = byte_count.min(MAX_COMPARISON_BYTES) as u32;
        let permits = self.comparison_bytes.acquire_many(permit_count).await?;
        let (written, data) = self.read_segment(plan, segment).await?;
        if stored_digest == Some(written.digest) {
            let digest = written.digest;
            self.segment_reader
                .record_verified_segment(&ObjectReference { key, digest });
            return Ok(());
        }
        self.store_segment(written, data).await?;
        drop(permits);
        tracing::warn!(
            key,
            "stored an uploaded segment that this node's store did not return"
        );
        self.cross_check_segment(written).await
    }

    async fn read_segment(
        &self,
        plan: ReadPlan,
        segment: SegmentIndex,
    ) -> anyhow::Result<(WrittenSegment, Bytes)> {
        let (timeline, segment_size) = (plan.timeline, plan.segment_size);
        let data = self.read_or_fetch_range(plan).await?;
        let digest = compute_segment_digest(segment_size, &data);
        Ok((
            WrittenSegment {
                timeline,
                segment,
                digest,
            },
            data,
        ))
    }

    async fn store_segment(&self, written: WrittenSegment, data: Bytes) -> anyhow::Result<()> {
        // The reads can outlast the sweeps that follow a deletion.
        anyhow::ensure!(
            (self.catalog.get_catalog().get_timeline(written.timeline))
                .is_some_and(|spec| spec.membership.contains(self.node)),
            "the catalog does not assign the timeline to this node"
        );
        self.remote
            .upload_segment(written.timeline, written.segment, data)
            .await?;
        Ok(())
    }

    async fn cross_check_segment(&self, written: WrittenSegment) -> anyhow::Result<()> {
        let object = ObjectReference {
            key: format_segment_key(written.timeline, written.segment),
            digest: written.digest,
        };
        self.verifier.wait_for_verification(&object).await?;
        self.segment_reader.record_verified_segment(&object);
        Ok(())
    }
}

fn to_outcome(result: anyhow::Result<()>) -> UploadOutcome {
    match result.as_ref().map_err(anyhow::Error::downcast_ref) {
        Ok(()) => UploadOutcome::Stored,
        Err(Some(StoreError::Mismatch { .. })) => UploadOutcome::Mismatch,
        Err(_) => UploadOutcome::Failed,
    }
}
