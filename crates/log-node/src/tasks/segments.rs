//! Uploading complete segments, and comparing stored ones with this node's bytes.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::SemaphorePermit;
use walbroker_catalog::NodeState;
use walbroker_core::store_verification::ObjectDigest;
use walbroker_core::{FormatLevel, SegmentIndex};
use walbroker_log_node_core::{Completion, ReadPart, ReadPlan, UploadOutcome, WrittenSegment};
use walbroker_remote_store::keys::format_segment_key;
use walbroker_remote_store::{
    EncodedSegment, ObjectReference, StoreError, compute_segment_digest, compute_suffix_digest,
};

use super::Storage;
use crate::disk::RunningDigests;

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
        let result = self.confirm_segment_upload(written).await;
        Completion::Upload {
            timeline: written.timeline,
            segment: written.segment,
            outcome: to_outcome(
                result.inspect_err(|error| tracing::warn!(%error, "upload failed")),
            ),
        }
    }

    pub(crate) async fn compare_segment(
        self,
        plan: ReadPlan,
        segment: SegmentIndex,
        digests: Arc<RunningDigests>,
        may_delegate: bool,
    ) -> Completion {
        let timeline = plan.timeline;
        let result = self
            .match_or_store_segment(plan, segment, &digests, may_delegate)
            .await
            .inspect_err(
                |error| tracing::warn!(%timeline, %segment, %error, "segment comparison failed"),
            );
        Completion::CompareSegment {
            timeline,
            segment,
            outcome: result.unwrap_or_else(|error| to_outcome(Err(error))),
        }
    }

    async fn match_or_store_segment(
        &self,
        plan: ReadPlan,
        segment: SegmentIndex,
        digests: &RunningDigests,
        may_delegate: bool,
    ) -> anyhow::Result<UploadOutcome> {
        let (key, byte_count) = (
            format_segment_key(plan.timeline, segment),
            plan.get_byte_count(),
        );
        // The request comes first, so that a slow or failing store costs no memory and no disk read.
        let stored_digest = match self.find_stored_digest(&key, byte_count).await {
            Err(error) if !may_delegate => return Err(error.into()),
            result => result,
        };
        if let Ok(Some(digest)) = stored_digest
            && digests.find_digest(plan.timeline, segment) == Some(digest)
        {
            (self.remote).record_own_segment(ObjectReference { key, digest });
            return Ok(UploadOutcome::Stored);
        }
        let permits = self.reserve_comparison_bytes(byte_count).await?;
        let stored_digest = match stored_digest {
            Err(error) if self.verifier.is_backing_off() => return Err(error.into()),
            result => result,
        };
        let (written, data) = match self.read_segment(plan.clone(), segment).await {
            // The offloaded prefix stays uncompared, which only a drain justifies.
            Err(_) if stored_digest.is_err() && plan.has_offloaded_part() && self.is_draining() => {
                self.confirm_disk_suffix(plan, key).await?;
                return Ok(UploadOutcome::Stored);
            }
            result => result?,
        };
        if !stored_digest
            .as_ref()
            .is_ok_and(|&digest| digest != Some(written.digest))
        {
            drop((data, permits));
            let object = ObjectReference {
                key,
                digest: written.digest,
            };
            if let Err(error) = stored_digest {
                (self.verifier.confirm_segment(&object, 0).await).map_err(|_| error)?;
            }
            self.remote.record_own_segment(object);
            return Ok(UploadOutcome::Stored);
        }
        self.store_segment(written, data).await?;
        drop(permits);
        tracing::warn!(
            key,
            "stored an uploaded segment that this node's store did not return"
        );
        self.confirm_segment_upload(written).await?;
        Ok(UploadOutcome::Stored)
    }

    fn is_draining(&self) -> bool {
        let catalog = self.catalog.get_catalog();
        (catalog.get_node(self.node)).is_some_and(|spec| spec.state == NodeState::Draining)
    }

    /// Succeeds if other nodes find that the segment `key` ends with the bytes on this node's disk.
    async fn confirm_disk_suffix(&self, mut plan: ReadPlan, key: String) -> anyhow::Result<()> {
        let last_remote_index =
            (plan.parts.iter()).rposition(|part| !matches!(part, ReadPart::Disk(_)));
        plan.parts
            .drain(..last_remote_index.map_or(0, |index| index + 1));
        let segment_size = plan.segment_size;
        let suffix = self.execute_plan(plan).await?;
        let (first_block, digest) = compute_suffix_digest(segment_size, &suffix);
        let object = ObjectReference { key, digest };
        Ok(self.verifier.confirm_segment(&object, first_block).await?)
    }

    /// Returns `None` if the segment or its checksums are missing.
    pub(super) async fn find_stored_digest(
        &self,
        key: &str,
        byte_count: u64,
    ) -> Result<Option<ObjectDigest>, StoreError> {
        let read = self.remote.read_digest(key, byte_count);
        match self.remote.run_confirmed(read).await {
            Err(StoreError::NotFound { .. } | StoreError::MissingChecksums { .. }) => Ok(None),
            result => result.map(Some),
        }
    }

    async fn reserve_comparison_bytes(
        &self,
        byte_count: u64,
    ) -> anyhow::Result<SemaphorePermit<'_>> {
        let permit_count = byte_count.min(MAX_COMPARISON_BYTES) as u32;
        Ok(self.comparison_bytes.acquire_many(permit_count).await?)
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

    pub(super) async fn store_segment(
        &self,
        written: WrittenSegment,
        data: Bytes,
    ) -> anyhow::Result<()> {
        let format_level = self.catalog.get_catalog().get_format_level();
        let segment = match self.compresses_segments && format_level >= FormatLevel::TAGGED {
            true => EncodedSegment::compress_log(data).await?,
            false => EncodedSegment::from_log(data)?,
        };
        // The reads can outlast the sweeps that follow a deletion or an expiry.
        let catalog = self.catalog.get_catalog();
        let first_segment = catalog.get_first_segment(&catalog.require_timeline(written.timeline)?);
        anyhow::ensure!(written.segment >= first_segment, "the segment has expired");
        drop(catalog);
        let put = self
            .remote
            .upload_encoded_segment(written.timeline, written.segment, segment);
        let (outcome, counter_check) = tokio::join!(put, self.verifier.check_last_counter());
        Ok(outcome.and(counter_check)?)
    }

    async fn confirm_segment_upload(&self, written: WrittenSegment) -> anyhow::Result<()> {
        let object = ObjectReference {
            key: format_segment_key(written.timeline, written.segment),
            digest: written.digest,
        };
        self.verifier.require_match(&object).await?;
        self.verifier.confirm_upload(&object.key).await?;
        self.remote.record_own_segment(object);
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
