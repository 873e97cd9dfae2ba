//! Removes each segment that version 0.5.0 has detached, once the store has that segment.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::task::spawn_blocking;
use walbroker_core::{Backoff, SegmentIndex};
use walbroker_health::Cause;
use walbroker_log_node_core::WrittenSegment;
use walbroker_remote_store::keys::format_segment_key;
use walbroker_remote_store::{DetachedFile, StoreError, compute_segment_digest};

use super::Storage;
use crate::health::TaskProblems;

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(10));

impl Storage {
    /// Returns once no file is left.
    pub(crate) async fn drain_detached_segments(self, problems: TaskProblems) {
        let mut backoff = RETRY_BACKOFF;
        while !self.detached.list_files().is_empty() {
            tokio::time::sleep(backoff.next_delay()).await;
            let mut mismatches = BTreeMap::new();
            for file in self.detached.list_files() {
                let (timeline, files) = (file.segments.timeline, self.detached.clone());
                let result = match self.drain_file(&file).await {
                    Ok(true) => {
                        async {
                            anyhow::Ok(spawn_blocking(move || files.remove_file(&file)).await??)
                        }
                        .await
                    }
                    result => result.map(drop),
                };
                let Err(error) = result else { continue };
                tracing::warn!(%timeline, %error, "cannot compare detached segments");
                if let Some(StoreError::Mismatch { key }) = error.downcast_ref() {
                    mismatches.insert(timeline, format!("detached segment {key}"));
                }
            }
            problems.set_problems(Cause::SegmentMismatch, mismatches);
        }
    }

    /// Returns whether the node need not keep `file`.
    async fn drain_file(&self, file: &DetachedFile) -> anyhow::Result<bool> {
        let catalog = self.catalog.get_catalog();
        if catalog.get_version() < file.segments.catalog_version || self.is_store_suspended() {
            return Ok(false);
        }
        if catalog.get_timeline(file.segments.timeline).is_some() {
            for segment in file.segments.iter_segments() {
                if !self.drain_segment(file, segment).await? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Uploads `segment` if it is missing and known to be committed. Any object replaces other bytes,
    /// which until then stay for a recovery.
    async fn drain_segment(
        &self,
        file: &DetachedFile,
        segment: SegmentIndex,
    ) -> anyhow::Result<bool> {
        let (timeline, segment_size) = (file.segments.timeline, file.segments.segment_size);
        let key = format_segment_key(timeline, segment);
        let stored_digest = self
            .find_stored_digest(&key, segment_size.to_bytes())
            .await?;
        if file.segments.get_proven_lsn() < segment_size.get_range(segment).end {
            return Ok(stored_digest.is_some());
        }
        let data = self
            .detached
            .read_segment(&self.remote, self.node, file, segment)
            .await?;
        let digest = compute_segment_digest(segment_size, &data);
        if stored_digest != Some(digest) {
            let written = WrittenSegment {
                timeline,
                segment,
                digest,
            };
            self.store_segment(written, data).await?;
            self.verifier.confirm_upload(&key).await?;
        }
        Ok(true)
    }
}
