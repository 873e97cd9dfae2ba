//! Copies uncompared segments out of the log, and keeps them until the store has the same bytes.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, bail};
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::task::spawn_blocking;
use walbroker_catalog::NodeState;
use walbroker_client::LogReader;
use walbroker_core::SegmentIndex;
use walbroker_core::store_verification::ObjectDigest;
use walbroker_health::Cause;
use walbroker_log_node_core::{Completion, DetachedSegmentState, DetachedSegments, WrittenSegment};
use walbroker_remote_store::keys::format_segment_key;
use walbroker_remote_store::{DetachedFile, ObjectReference, StoreError, compute_segment_digest};

use super::Storage;
use crate::health::TaskProblems;
use crate::peer_reader::PeerReader;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PARALLEL_FILE_COUNT: usize = 16;

/// The segments of a file that have not matched, each with the stored digest of its last mismatch.
type UnmatchedSegments = BTreeMap<SegmentIndex, Option<ObjectDigest>>;

/// One attempt to compare every detached segment.
struct ComparisonPass<'a> {
    storage: &'a Storage,
    budget_bytes: u64,
    /// Once set, other nodes are asked first, so that no further segment costs a store timeout.
    prefers_delegation: AtomicBool,
    peers: PeerReader,
    reader: OnceLock<Option<LogReader>>,
}

impl Storage {
    pub(crate) async fn detach_segments(self, segments: DetachedSegments) -> Completion {
        let timeline = segments.timeline;
        let copy = spawn_blocking(move || {
            let data = (self.reader).read_range(timeline, segments.disk_lsn..segments.range.end)?;
            anyhow::Ok(self.detached.add_segments(segments, data)?)
        });
        let is_stored = (copy.await.unwrap_or_else(|error| Err(error.into())))
            .inspect_err(|error| tracing::warn!(%timeline, %error, "cannot detach segments"))
            .is_ok();
        Completion::DetachSegments {
            timeline,
            is_stored,
        }
    }

    /// Never returns. Above 1/16 of `budget_bytes`, and for a drain, other nodes may stand in for a
    /// failing store.
    pub(crate) async fn compare_detached_segments(self, problems: TaskProblems, budget_bytes: u64) {
        let mut unmatched = BTreeMap::<u64, UnmatchedSegments>::new();
        loop {
            tokio::time::sleep(RETRY_INTERVAL).await;
            let pass = &ComparisonPass {
                storage: &self,
                budget_bytes,
                prefers_delegation: AtomicBool::default(),
                peers: self.peers.lock().await.clone(),
                reader: OnceLock::new(),
            };
            let comparisons = Vec::from_iter(self.detached.list_files().into_iter().map(|file| {
                let list_segments = || {
                    file.segments
                        .iter_segments()
                        .map(|index| (index, None))
                        .collect()
                };
                let mut segments = unmatched.remove(&file.number).unwrap_or_else(list_segments);
                async move {
                    if let Err(error) = pass.compare_file(&file, &mut segments).await {
                        let timeline = file.segments.timeline;
                        tracing::warn!(%timeline, %error, "cannot compare detached segments");
                    }
                    (file, segments)
                }
            }));
            let mut results = stream::iter(comparisons).buffer_unordered(MAX_PARALLEL_FILE_COUNT);
            let mut mismatches = BTreeMap::new();
            while let Some((file, segments)) = results.next().await {
                if let Some((segment, _)) = segments.iter().find(|(_, digest)| digest.is_some()) {
                    mismatches.insert(
                        file.segments.timeline,
                        format!("detached segment {segment}"),
                    );
                }
                let files = self.detached.clone();
                if !segments.is_empty() {
                    unmatched.insert(file.number, segments);
                } else if let Ok(Err(error)) =
                    spawn_blocking(move || files.remove_file(&file)).await
                {
                    tracing::warn!(%error, "cannot remove detached segments");
                }
            }
            // Earlier results may describe another store.
            if self.is_store_suspended() {
                unmatched.clear();
            }
            problems.set_problems(Cause::SegmentMismatch, mismatches);
        }
    }
}

impl ComparisonPass<'_> {
    /// Removes the segments from `unmatched` that the node need not keep.
    async fn compare_file(
        &self,
        file: &DetachedFile,
        unmatched: &mut UnmatchedSegments,
    ) -> anyhow::Result<()> {
        let catalog = self.storage.catalog.get_catalog();
        if catalog.get_version() < file.segments.catalog_version
            || self.storage.is_store_suspended()
        {
            return Ok(());
        }
        if catalog.get_timeline(file.segments.timeline).is_none() {
            unmatched.clear();
        }
        for (segment, last_mismatch) in unmatched.clone() {
            match self.compare_segment(file, segment, last_mismatch).await? {
                None => unmatched.remove(&segment),
                mismatch => unmatched.insert(segment, mismatch),
            };
        }
        Ok(())
    }

    /// Uploads `segment` if it is missing. Returns the stored digest if the object differs.
    async fn compare_segment(
        &self,
        file: &DetachedFile,
        segment: SegmentIndex,
        last_mismatch: Option<ObjectDigest>,
    ) -> anyhow::Result<Option<ObjectDigest>> {
        let (
            storage,
            DetachedSegments {
                timeline,
                segment_size,
                ..
            },
        ) = (self.storage, &file.segments);
        let (timeline, segment_size) = (*timeline, *segment_size);
        let key = format_segment_key(timeline, segment);
        let is_delegated = self.prefers_delegation.load(Relaxed);
        if is_delegated && self.delegate_comparison(file, segment).await.is_ok() {
            return Ok(None);
        }
        let stored_digest = storage
            .find_stored_digest(&key, segment_size.to_bytes())
            .await;
        match stored_digest {
            Ok(Some(digest)) if file.digests.get(&segment) == Some(&digest) => {
                let object = ObjectReference { key, digest };
                storage.segment_reader.record_verified_segment(object).await;
                return Ok(None);
            }
            Err(_) if !is_delegated && self.may_delegate() => {
                self.prefers_delegation.store(true, Relaxed);
                if self.delegate_comparison(file, segment).await.is_ok() {
                    return Ok(None);
                }
            }
            _ => {}
        }
        let state = self.classify_segment(&file.segments, segment).await?;
        let stored_digest = match (state, stored_digest) {
            (DetachedSegmentState::Redundant, _)
            | (DetachedSegmentState::Unprovable, Ok(Some(_))) => return Ok(None),
            (DetachedSegmentState::Unanswered, _) => {
                bail!("no replica proves whether segment {segment} is committed")
            }
            (_, stored_digest) => stored_digest?,
        };
        let is_proven = state == DetachedSegmentState::Trimmed
            && segment_size.get_range(segment).end <= file.segments.compared_lsn;
        if let Some(digest) = last_mismatch.filter(|_| stored_digest == last_mismatch) {
            // A member that has verified the object may have been down.
            let key = format_segment_key(timeline, segment);
            let object = ObjectReference { key, digest };
            if is_proven
                || !storage
                    .verifier
                    .is_verified_by_member(timeline, &object)
                    .await
            {
                return Ok(last_mismatch);
            }
        }
        let byte_count = file.segments.range.end - file.segments.range.start;
        let permits = storage.reserve_comparison_bytes(byte_count).await?;
        let data = storage
            .detached
            .read_segment(&storage.remote, storage.node, file, segment)
            .await?;
        let digest = compute_segment_digest(segment_size, &data);
        if stored_digest == Some(digest) {
            return Ok(None);
        }
        let written = WrittenSegment {
            timeline,
            segment,
            digest,
        };
        let upload = async {
            if !is_proven
                && storage
                    .is_segment_superseded(written, stored_digest)
                    .await?
            {
                return Ok(false);
            }
            // The reads can outlast the sweeps that follow a deletion.
            storage.catalog.get_catalog().require_timeline(timeline)?;
            storage
                .remote
                .upload_segment(timeline, segment, data)
                .await?;
            anyhow::Ok(true)
        };
        let is_uploaded = match upload.await {
            Err(error) if matches!(error.downcast_ref(), Some(StoreError::Mismatch { .. })) => {
                return Ok(Some(stored_digest.unwrap_or_default()));
            }
            result => result?,
        };
        drop(permits);
        if is_uploaded {
            tracing::warn!(%timeline, %segment, "stored a detached segment that this node's store did not return");
            storage.cross_check_segment(written).await?;
        }
        Ok(None)
    }

    /// The answer can change during a pass, which store timeouts make long.
    fn may_delegate(&self) -> bool {
        self.is_draining() || self.storage.detached.get_byte_count() > self.budget_bytes / 16
    }

    fn is_draining(&self) -> bool {
        let catalog = self.storage.catalog.get_catalog();
        (catalog.get_node(self.storage.node)).is_some_and(|spec| spec.state == NodeState::Draining)
    }

    /// Succeeds if other nodes find `segment` with this disk's bytes in their stores.
    async fn delegate_comparison(
        &self,
        file: &DetachedFile,
        segment: SegmentIndex,
    ) -> Result<(), StoreError> {
        let (storage, key) = (
            self.storage,
            format_segment_key(file.segments.timeline, segment),
        );
        let Some(&digest) = file.digests.get(&segment) else {
            // The offloaded prefix stays uncompared, which only a drain justifies.
            if !self.is_draining() {
                return Err(StoreError::Unverified { key });
            }
            let (first_block, digest) = file.suffix_digests[&segment];
            let object = ObjectReference { key, digest };
            return storage
                .verifier
                .confirm_segment_suffix(&object, first_block)
                .await;
        };
        let object = ObjectReference { key, digest };
        storage.verifier.confirm_segment(&object).await?;
        storage.segment_reader.record_verified_segment(object).await;
        Ok(())
    }

    async fn classify_segment(
        &self,
        segments: &DetachedSegments,
        segment: SegmentIndex,
    ) -> anyhow::Result<DetachedSegmentState> {
        if segments.segment_size.get_range(segment).end <= segments.uploaded_lsn {
            return Ok(DetachedSegmentState::Trimmed);
        }
        let reader = self.reader.get_or_init(|| self.peers.clone().get_reader());
        let reader = reader.as_ref().context("the node is excluded")?;
        let spec = *(self.storage.catalog.get_catalog()).require_timeline(segments.timeline)?;
        let get_state = |node| async move { reader.get_replica_state(node, spec.id).await.ok() };
        let states = join_all(spec.membership.members.map(get_state)).await;
        Ok(segments.classify_segment(segment, &states))
    }
}
