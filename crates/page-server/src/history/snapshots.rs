//! Stores the snapshots up to which log may expire.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared as SharedFuture};
use walbroker_core::Lsn;

use super::{History, HistoryError, Source};

/// A timeline's last requested snapshot, and the task that stores and cross-checks it.
#[derive(Clone)]
pub(super) struct SnapshotState {
    lsn: Lsn,
    task: SharedFuture<BoxFuture<'static, Result<(), HistoryError>>>,
}

impl History {
    /// Returns the LSN of a cross-checked snapshot, which is the committed `lsn` unless `accepts_lower`.
    ///
    /// A timeline has one build at a time, which outlives its caller. With `accepts_lower`, a caller that
    /// returns with a higher `lsn` gets its result, so a large database expires however short each call is.
    pub(crate) async fn store_snapshot(
        self: &Arc<Self>,
        source: &Source,
        lsn: Lsn,
        accepts_lower: bool,
    ) -> Result<Lsn, HistoryError> {
        let first_lsn = source.get_history().get_first_lsn();
        if lsn <= first_lsn {
            return Ok(lsn);
        }
        let is_usable = |state: &SnapshotState| {
            state.lsn == lsn || accepts_lower && (first_lsn + 1..lsn).contains(&state.lsn)
        };
        loop {
            let state = {
                let mut snapshots = self.snapshots.lock();
                let timeline = source.spec.id;
                let is_replaceable = |state: &SnapshotState| {
                    (state.task.clone().now_or_never())
                        .is_some_and(|result| result.is_err() || !is_usable(state))
                };
                if snapshots.get(&timeline).is_none_or(is_replaceable) {
                    snapshots.insert(timeline, self.start_snapshot(source, lsn));
                }
                snapshots[&timeline].clone()
            };
            let result = state.task.clone().await;
            if is_usable(&state) {
                return result.map(|()| state.lsn);
            }
        }
    }

    /// Fails if the snapshot of `source` has records that its log up to `lsn` lacks.
    pub(super) async fn require_exact_snapshot(
        &self,
        source: &Source,
        lsn: Lsn,
    ) -> Result<(), HistoryError> {
        let history = source.get_history();
        if let Some(snapshot) = history.find_snapshot()
            && let Some(exact_lsn) = self.load_snapshot(source, snapshot).await?.get_exact_lsn()
            && (lsn < exact_lsn || !history.shares_log(snapshot, exact_lsn))
        {
            return Err(HistoryError::LostPastPages(snapshot.timeline, exact_lsn));
        }
        Ok(())
    }

    fn start_snapshot(self: &Arc<Self>, source: &Source, lsn: Lsn) -> SnapshotState {
        let (history, source) = (self.clone(), source.clone());
        let task = self.runtime.spawn(async move {
            // Frequent expiries must not accumulate snapshots until the shard's next cleanup.
            let (store, timeline) = (history.shared.catalog.get_store(), Some(source.spec.id));
            let cleanup = store.delete_unused_layers(&source.catalog, source.shard, timeline);
            if let Err(error) = cleanup.await {
                tracing::warn!(%error, "cannot delete unused layers of past pages");
            }
            // The result is as inexact as the last snapshot, which only the same log can correct.
            (history.require_exact_snapshot(&source, Lsn(u64::MAX))).await?;
            let layer = source.get_history().locate_layer(None, lsn);
            let stored = history.start_build(&source, layer).await?;
            Ok((history.create_writer(&source).verify_layer(layer, stored)).await?)
        });
        let task = crate::shared::join_task(task).boxed().shared();
        SnapshotState { lsn, task }
    }

    /// Frees the states of the timelines that have expired up to their snapshot, or are deleted.
    pub(super) fn forget_passed_snapshots(&self) {
        let catalog = self.shared.catalog.get_catalog();
        self.snapshots.lock().retain(|&timeline, state| {
            (catalog.get_timeline(timeline))
                .is_some_and(|spec| catalog.get_archive_start_lsn(&spec) < state.lsn)
        });
    }
}
