//! The driver of the node's [`TimeRecord`], and the search of its windows.

use std::ops::Range;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Context;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, future, stream};
use tokio::sync::{mpsc, oneshot};
use walbroker_catalog::TimelineSpec;
use walbroker_core::progress::CommitSample;
use walbroker_core::{MembershipVersion, NodeId, TimelineId};
use walbroker_remote_store::{RemoteStore, StoreError};
use walbroker_retention_core::{
    CommitSeries, LsnAtTime, RecentSeries, SegmentSearch, StoreTask, TimeRecord, find_later_window,
    find_lsn,
};

use super::Retention;

const HISTORY_DURATION: Duration = Duration::from_secs(24 * 3600);
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// How long the last window delays the exit.
const STOP_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_PARALLEL_READS: usize = 16;
/// A longer pause between the readings of two clocks could pass for a step.
const MAX_READING_DURATION: Duration = Duration::from_millis(50);

pub(super) enum TimeMessage {
    /// The samples that precede this result of [`read_clocks`].
    Samples((u64, Instant), Vec<CommitSample>),
    /// A timeline was repaired before the last samples.
    Repair,
    Lookup(TimelineId, oneshot::Sender<RecentSeries>),
    Stop,
}

pub(super) fn get_unix_millis() -> u64 {
    let duration = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    duration.as_millis() as u64
}

/// Returns the Unix time in milliseconds, and the monotonic time of the same moment.
pub(super) fn read_clocks() -> (u64, Instant) {
    loop {
        let (instant, unix_millis) = (Instant::now(), get_unix_millis());
        if instant.elapsed() <= MAX_READING_DURATION {
            return (unix_millis, instant);
        }
    }
}

/// Returns after [`TimeMessage::Stop`]. The first samples start the record.
pub(super) async fn record_commit_times(
    store: RemoteStore,
    node: NodeId,
    mut messages: mpsc::UnboundedReceiver<TimeMessage>,
) {
    let Some(TimeMessage::Samples((unix_millis, start_time), _)) = messages.recv().await else {
        return;
    };
    let (mut record, mut tasks) = (TimeRecord::new(unix_millis, 0), FuturesUnordered::new());
    loop {
        if tasks.is_empty() {
            let task = record.iter_tasks().next();
            tasks.extend(task.map(|task| attempt_task(&store, node, task)));
        }
        let message = tokio::select! {
            Some(task) = tasks.next() => {
                task.inspect(|task| record.finish_task(task));
                continue;
            }
            message = messages.recv() => message.unwrap_or(TimeMessage::Stop),
        };
        match message {
            TimeMessage::Samples((unix_millis, time), samples) => {
                let monotonic_millis = (time - start_time).as_millis() as u64;
                record.add_samples(unix_millis, monotonic_millis, &samples);
            }
            TimeMessage::Repair => record.discard_windows(),
            TimeMessage::Lookup(timeline, reply) => {
                _ = reply.send(record.get_recent_series(timeline));
            }
            TimeMessage::Stop => break,
        }
    }
    record.finish_record();
    let tasks = record.iter_tasks().map(|task| run_task(&store, node, task));
    _ = tokio::time::timeout(STOP_TIMEOUT, future::join_all(tasks)).await;
}

async fn run_task(store: &RemoteStore, node: NodeId, task: StoreTask) -> Result<(), StoreError> {
    match task {
        StoreTask::DeleteAllWindows => store.delete_time_windows(node, u64::MAX).await,
        StoreTask::WriteWindow(window) => store.write_time_window(node, window).await,
    }
}

/// Returns `task` if it has succeeded. After a write, it deletes the old windows.
async fn attempt_task(store: &RemoteStore, node: NodeId, task: StoreTask) -> Option<StoreTask> {
    if let Err(error) = run_task(store, node, task.clone()).await {
        tracing::warn!(%error, "cannot store commit times");
        tokio::time::sleep(RETRY_DELAY).await;
        return None;
    }
    if let StoreTask::WriteWindow(window) = &task {
        let oldest_millis = (window.period.end).saturating_sub(HISTORY_DURATION.as_millis() as u64);
        if let Err(error) = store.delete_time_windows(node, oldest_millis).await {
            tracing::warn!(%error, "cannot delete old commit times");
        }
    }
    Some(task)
}

impl Retention {
    /// Returns the commit LSN of this node's replica at `unix_millis`. It is below `start_lsn` unless
    /// the replica is known to have existed by then.
    pub(super) async fn find_replica_lsn(
        &self,
        spec: TimelineSpec,
        unix_millis: u64,
    ) -> anyhow::Result<LsnAtTime> {
        let state = (self.queries).query_node(move |node| {
            Some((
                node.find_progress(spec.id)?,
                node.find_commit_bounds(spec.id),
            ))
        });
        let (progress, bounds) = state.await.flatten().context("the node has no replica")?;
        let (sender, receiver) = oneshot::channel();
        _ = self.times.send(TimeMessage::Lookup(spec.id, sender));
        let mut recent_series = receiver.await.context("the node is stopping")?;
        let search = async |stored_periods: Vec<Range<u64>>, recent_series: &RecentSeries| {
            let recent_periods = recent_series
                .windows
                .iter()
                .map(|(period, _)| period.clone());
            let periods = Vec::from_iter(stored_periods.iter().cloned().chain(recent_periods));
            let find_series =
                |indexes| self.find_series(spec.id, &stored_periods, recent_series, indexes);
            let first_index = find_later_window(&periods, unix_millis);
            let later = find_series((first_index..periods.len()).collect()).await?;
            let later = later.as_ref().map(|(index, series)| (*index, series));
            let answer = find_lsn(&periods, unix_millis, later, None, bounds);
            if answer.is_exact {
                return Ok::<_, StoreError>(answer);
            }
            let earlier = find_series((0..first_index).rev().collect()).await?;
            let earlier = earlier.as_ref().map(|(index, series)| (*index, series));
            Ok(find_lsn(&periods, unix_millis, later, earlier, bounds))
        };
        // The last minutes need no store, unless the node may have missed a repair in them.
        let store = self.catalog.get_store();
        let mut answer = search(Vec::new(), &recent_series).await?;
        let has_moved = spec.membership.version > MembershipVersion(1);
        if (!answer.is_exact && recent_series.is_store_valid)
            || (has_moved && recent_series.may_have_absence())
        {
            let repair_millis = 1000 * store.find_repair_time(spec.id).await?.unwrap_or(0);
            let mut stored_periods = Vec::new();
            if recent_series.is_store_valid {
                let listed_periods = store.list_time_windows(self.node).await?;
                stored_periods = recent_series.select_stored_periods(&listed_periods);
            }
            stored_periods.retain(|period| period.start >= repair_millis);
            recent_series.discard_windows_before(repair_millis);
            answer = search(stored_periods, &recent_series).await?;
        }
        if !answer.is_exact {
            let catalog = self.catalog.get_catalog();
            let first_segment = catalog.get_first_own_segment(&spec);
            let segments = first_segment..spec.segment_size.get_index(progress.uploaded_lsn);
            // A read-only store refuses the probe, which only segments without an upload time need.
            let lag_seconds = match segments.is_empty() {
                true => None,
                false => (store.read_clocks(self.node).await.ok()).map(|it| it.lag_seconds + 1),
            };
            let mut search = SegmentSearch::new(segments, unix_millis / 1000);
            (store.search_segments(&catalog, &spec, lag_seconds, &mut search)).await?;
            if search.get_old_end() > first_segment {
                let range = spec.segment_size.get_range(search.get_old_end());
                answer.lsn = answer.lsn.max(range.start);
            }
        }
        Ok(answer)
    }

    /// Returns the series in the first of the windows at `indexes` that has `timeline`.
    async fn find_series(
        &self,
        timeline: TimelineId,
        stored_periods: &[Range<u64>],
        recent_series: &RecentSeries,
        indexes: Vec<usize>,
    ) -> Result<Option<(usize, CommitSeries)>, StoreError> {
        let store = self.catalog.get_store();
        let read_series = |index: usize| async move {
            let series = match stored_periods.get(index) {
                Some(period) => {
                    store
                        .read_commit_series(self.node, period, timeline)
                        .await?
                }
                None => recent_series.windows[index - stored_periods.len()]
                    .1
                    .clone(),
            };
            Ok(series.map(|series| (index, series)))
        };
        let reads = stream::iter(indexes)
            .map(read_series)
            .buffered(MAX_PARALLEL_READS);
        std::pin::pin!(reads.try_filter_map(future::ok))
            .try_next()
            .await
    }
}
