//! Replays ranges of a timeline's log.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio_util::sync::CancellationToken;
use walbroker_core::Lsn;
use walbroker_page_core::{PageHistory, RangeReplay, RecordDecoder};
use walbroker_remote_store::StoreError;

use super::{History, HistoryError, Source};
use crate::shared::join_task;

const MAX_CHUNK_BYTES: u64 = 2 << 20;
const MAX_CONCURRENT_CHUNKS: usize = 2;

/// Splits `range` at the multiples of `byte_count`.
fn split_range(range: Range<Lsn>, byte_count: u64) -> impl Iterator<Item = Range<Lsn>> {
    let find_end = move |lsn: Lsn| (lsn + (byte_count - lsn.0 % byte_count)).min(range.end);
    std::iter::successors(Some(range.start), move |&lsn| Some(find_end(lsn)))
        .map(move |lsn| lsn..find_end(lsn))
        .take_while(|part| !part.is_empty())
}

impl History {
    /// Returns the changes in `range`, which is no longer than a layer, from the cache or the log.
    /// A replay that has begun outlives its caller, so that a repeated read finds the result.
    pub(super) async fn get_tail(
        self: &Arc<Self>,
        source: &Source,
        range: Range<Lsn>,
        is_cache_only: bool,
    ) -> Result<Arc<RangeReplay>, HistoryError> {
        let key = (source.get_history()).locate_layer(Some(range.start), range.end);
        let cached = self.tails.get(&key);
        if cached.is_some() || is_cache_only {
            return cached.ok_or(HistoryError::Uncached);
        }
        let (history, source) = (self.clone(), source.clone());
        let cancellation = CancellationToken::new();
        let _guard = cancellation.clone().drop_guard();
        let task = self.runtime.spawn(Box::pin(async move {
            let replay = async {
                let turn = history.replay_queue.wait_for_turn(source.spec.tenant);
                let permit = cancellation.run_until_cancelled(turn).await;
                let _permit = permit.ok_or(HistoryError::Uncached)?;
                (history.replay_range(&source, range, None).await).map(Arc::new)
            };
            history.tails.get_or_insert_async(&key, replay).await
        }));
        join_task(task).await
    }

    /// Returns the encoded changes of one page in `range`, in bounded memory.
    pub(super) async fn scan_range(
        self: &Arc<Self>,
        source: &Source,
        range: Range<Lsn>,
        page_number: u32,
    ) -> Result<Vec<u8>, HistoryError> {
        let scan_part = |part| {
            let (history, source) = (self.clone(), source.clone());
            self.run_task(async move {
                let _permit = history.scan_queue.wait_for_turn(source.spec.tenant).await;
                let replay = history.replay_range(&source, part, Some(page_number));
                Ok(replay.await?.build_delta(page_number))
            })
        };
        let scans = Vec::from_iter(split_range(range, PageHistory::LAYER_BYTES).map(scan_part));
        (futures::future::try_join_all(scans).await).map(|deltas| deltas.concat())
    }

    /// Replays the records that end above the start of `range`, up to its committed end.
    pub(super) async fn replay_range(
        &self,
        source: &Source,
        range: Range<Lsn>,
        only_page: Option<u32>,
    ) -> Result<RangeReplay, HistoryError> {
        let history = source.get_history();
        let lsn = history.find_decoder_start(range.start);
        let decoder = match history.find_snapshot().filter(|it| it.end_lsn == lsn) {
            Some(snapshot) => self.load_snapshot(source, snapshot).await?.get_decoder(),
            None => RecordDecoder::default(),
        };
        let mut replay = RangeReplay::new(decoder, lsn, range.start, only_page);
        let chunk_bytes = MAX_CHUNK_BYTES.min(source.spec.segment_size.to_bytes());
        let parts = split_range(lsn..range.end, chunk_bytes);
        let reads = Vec::from_iter(parts.map(|part| self.read_chunk(source, part)));
        let mut chunks = stream::iter(reads).buffered(MAX_CONCURRENT_CHUNKS);
        while let Some(chunk) = chunks.try_next().await? {
            replay.apply_chunk(&chunk);
            (self.shared.metrics.history_replayed_bytes).inc_by(chunk.len() as u64);
        }
        Ok(replay)
    }

    /// The log nodes supply only what is in no complete segment, so a long replay takes nothing from delivery.
    async fn read_chunk(&self, source: &Source, range: Range<Lsn>) -> Result<Bytes, HistoryError> {
        let (store, spec) = (self.shared.catalog.get_store(), &source.spec);
        let log = store.get_stored_log(&source.catalog, spec.id, spec.segment_size);
        match Box::pin(log.read_segment_range(range.clone())).await {
            // On a directory, an upload stores the checksums after the segment.
            Err(StoreError::NotFound { .. } | StoreError::MissingChecksums { .. }) => {
                // The store has every inherited byte, also while no replica of an ancestor answers.
                let branch = source.catalog.get_branch(spec.id);
                if branch.is_some_and(|branch| range.end <= branch.fork_lsn)
                    && let Ok(bytes) = Box::pin(log.read_partial_range(range.clone())).await
                {
                    return Ok(bytes);
                }
                (self.reader.read_range(spec.id, range).await)
                    .map_err(|error| HistoryError::Log(Arc::new(error)))
            }
            result => Ok(result?),
        }
    }
}
