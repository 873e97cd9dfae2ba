//! Storing, reading and sweeping partial segments, and deleting the tail objects that they replace.

use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use walbroker_core::partial_segments::{ArchiveMode, sweep_partials};
use walbroker_core::storage::MAX_PUT_DELAY;
use walbroker_core::{Backoff, Lsn, SegmentSize, TimelineId};
use walbroker_log_node_core::{Completion, ReadPlan, TaskId};
use walbroker_remote_store::{StoreError, TailExtents};

use super::Storage;
use crate::peer_reader::read_from_peers;

/// Each attempt reads every remaining object.
const TAIL_DELETION_BACKOFF: Backoff =
    Backoff::new(Duration::from_secs(1), Duration::from_mins(30));

fn is_not_found(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(StoreError::NotFound { .. }))
}

impl Storage {
    pub(crate) async fn archive_range(
        mut self,
        task: TaskId,
        plan: ReadPlan,
        mode: ArchiveMode,
        needs_confirmation: bool,
    ) -> Completion {
        self.reader = self.reader.without_read_ahead();
        let (timeline, start_lsn) = (plan.timeline, plan.range.start);
        let partials = self.remote.get_partials(timeline, plan.segment_size);
        let partials = partials.with_confirmation(needs_confirmation);
        let archive = async {
            let data = self.read_or_fetch_range(plan).await?;
            // The reads can outlast the sweeps that follow a deletion.
            self.catalog.get_catalog().require_timeline(timeline)?;
            let request = self
                .remote
                .run_confirmed(partials.archive_range(start_lsn, data, mode));
            let (outcome, counter_check) =
                tokio::join!(request, self.verifier.check_last_counter());
            anyhow::Ok(counter_check.and(outcome)?)
        };
        let result = archive.await;
        let outcome = result
            .inspect_err(
                |error| tracing::warn!(%timeline, %error, "cannot store a partial segment"),
            )
            .ok();
        Completion::Archive { task, outcome }
    }

    pub(crate) async fn sweep_partials(
        self,
        timeline: TimelineId,
        segment_size: SegmentSize,
        archive_start_lsn: Lsn,
    ) -> Completion {
        let catalog = self.catalog.get_catalog();
        let sweep = async {
            // A deleted timeline has its own sweep, which a merge could follow.
            let Some(spec) = catalog.get_timeline(timeline) else {
                return Ok(());
            };
            if archive_start_lsn > spec.start_lsn {
                self.remote
                    .check_catalog_position(catalog.get_position())
                    .await?;
            }
            sweep_partials(
                &self.remote.get_partials(timeline, segment_size),
                archive_start_lsn,
            )
            .await
        };
        let result = sweep.await;
        let has_failed = result
            .inspect_err(|error| tracing::warn!(%timeline, %error, "cannot sweep partial segments"))
            .is_err();
        Completion::SweepPartials {
            timeline,
            segment_size,
            has_failed,
        }
    }

    pub(crate) async fn audit_range(self, plan: ReadPlan) -> Completion {
        let timeline = plan.timeline;
        let is_found = match self.read_or_fetch_range(plan).await {
            Ok(_) => Some(true),
            Err(error) => is_not_found(&error).then_some(false),
        };
        Completion::Audit { timeline, is_found }
    }

    pub(super) async fn read_partial_range(
        &self,
        plan: &ReadPlan,
        range: Range<Lsn>,
    ) -> Result<Bytes, StoreError> {
        let (store, catalog) = (&self.remote, self.catalog.get_catalog());
        let log = store.get_stored_log(&catalog, plan.timeline, plan.segment_size);
        let result = store.run_confirmed(log.read_partial_range(range)).await;
        if let Err(StoreError::NotFound { .. }) = result {
            self.remote.get_suspension().request_check();
        }
        result
    }

    /// Returns `range` from a peer after `error`, and stores it again if the store has denied it.
    pub(super) async fn fetch_offloaded_range(
        &self,
        plan: &ReadPlan,
        range: Range<Lsn>,
        error: anyhow::Error,
    ) -> anyhow::Result<Bytes> {
        let Some(reader) = self.peers.lock().await.get_reader() else {
            return Err(error);
        };
        let (catalog, timeline) = (self.catalog.get_catalog(), plan.timeline);
        let data =
            match read_from_peers(&reader, &catalog, self.node, timeline, range.clone()).await {
                Ok(data) => data,
                Err(peer_error) => {
                    let message = format!("{error}; from peers: {peer_error}");
                    return Err(error.context(message));
                }
            };
        let partials = self.remote.get_partials(timeline, plan.segment_size);
        // A branch's inherited bytes are read from an ancestor's objects only.
        let branch = catalog.get_branch(timeline);
        let lsn = branch.map_or(range.start, |it| it.fork_lsn.clamp(range.start, range.end));
        let own_data = data.slice((lsn - range.start) as usize..);
        if is_not_found(&error)
            && !own_data.is_empty()
            && let Err(error) = partials.store_range(lsn, own_data).await
        {
            tracing::warn!(%timeline, %error, "cannot replace a lost partial segment");
        }
        Ok(data)
    }

    /// Returns once the node has no tail object. `cache_directory` may describe some of them.
    pub(crate) async fn delete_tails(self, cache_directory: PathBuf) {
        let node = self.node;
        let read = move || TailExtents::read_initial(&cache_directory, node);
        let extents = tokio::task::spawn_blocking(read).await.unwrap_or_default();
        // The last PUT of an earlier release can still land.
        for delay in [Duration::ZERO, MAX_PUT_DELAY] {
            tokio::time::sleep(delay).await;
            let mut backoff = TAIL_DELETION_BACKOFF;
            loop {
                let catalog = self.catalog.get_catalog();
                match self
                    .remote
                    .delete_converted_tails(&catalog, node, extents.clone())
                    .await
                {
                    Ok(true) => break,
                    Ok(false) => {
                        tracing::info!("keeping tail objects whose bytes have no other copy yet")
                    }
                    Err(error) => tracing::warn!(%error, "cannot delete the tail objects"),
                }
                drop(catalog);
                tokio::time::sleep(backoff.next_delay()).await;
            }
        }
    }
}
