//! Stores the parts of one run concurrently, in bounded memory.

use std::sync::Arc;
use std::time::Duration;

use backon::{ExponentialBuilder, Retryable, RetryableWithContext};
use bytes::Bytes;
use futures::future::BoxFuture;
use itertools::{EitherOrBoth, Itertools};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::{JoinError, JoinSet};
use tokio::time::Instant;
use walbroker_catalog::Catalog;
use walbroker_core::{FormatLevel, ShardId, TimelineId};
use walbroker_page_core::{Checkpoint, CheckpointView, ReplayPosition, WriteOutcome};

use super::batch::PageBatch;
use super::block::PageKey;
use super::list_budget::ListReservation;
use super::page_content::PageContent;
use super::page_list::{PackedLists, PageChunk, PageList};
use super::part::{PART_BYTES, PartBuilder, PartIndex};
use super::part_buffers::PartBuffers;
use super::run::{
    COMPLETE_INDEX_ENVELOPE, PageLists, Run, RunId, RunIndex, RunReference, SPARSE_INDEX_ENVELOPE,
};
use super::time_slice::TimeSlice;
use super::timeline_table::{TimelineEntry, TimelineTable};
use super::transfer_window::{Transfer, TransferWindow};
use super::view::ShardView;
use super::writer::CheckpointError;
use crate::{ObjectReference, RemoteStore, StoreError};

/// The jitter adds up to the delay itself, so a retry waits at most a second.
pub(super) const BACKOFF: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(Duration::from_micros(12_500))
    .with_max_delay(Duration::from_millis(500))
    .with_jitter()
    .without_max_times();

/// A merge drops it once its part is stored.
pub type MergePermit = Box<dyn Send + Sync>;

/// What a [`ShardWriter`](super::ShardWriter) needs of its process.
pub trait WriteContext: Send + Sync {
    /// Receives the error of each failed write, which is retried.
    fn report_retry(&self, error: &StoreError);

    /// Receives the outcome of each attempt to write a part or a commit's manifest. A failed read of the
    /// previous manifest counts as a failed attempt.
    fn report_write(&self, _outcome: WriteOutcome) {}

    /// Receives the time of each manifest's write, with its retries.
    fn report_latency(&self, _duration: Duration) {}

    /// Returns the latest known catalog. Its format level decides whether runs may be sparse and manifests
    /// deleted, and its expired log whether a lost run can be rebuilt.
    fn get_catalog(&self) -> Arc<Catalog>;

    /// Returns `page` at any LSN, so that a compaction need not read the changes below it.
    fn find_cached_page(&self, page: PageKey) -> Option<PageContent>;

    /// Precedes each part of a merge, while the shard has `run_count` runs. An earlier `queue_time` has priority.
    fn wait_for_merge_turn(
        &self,
        _run_count: usize,
        _queue_time: Instant,
    ) -> BoxFuture<'_, MergePermit> {
        Box::pin(async { Box::new(()) as MergePermit })
    }

    /// Succeeds once log nodes have found `object` in their stores.
    fn verify_object<'a>(
        &'a self,
        object: &'a ObjectReference,
    ) -> BoxFuture<'a, Result<(), StoreError>>;
}

/// Limits the memory of the parts and blocks in transfer. Clones share the limit.
#[derive(Clone)]
pub struct TransferBudget {
    /// The narrowest first.
    semaphores: Vec<Arc<Semaphore>>,
    capacity: usize,
    pub(super) window: Arc<TransferWindow>,
    buffers: Arc<PartBuffers>,
}

impl TransferBudget {
    /// Creates a budget of `byte_count`, or of 4 GiB if that is less.
    pub fn new(byte_count: usize) -> Self {
        let buffers = Arc::new(PartBuffers::new(byte_count));
        let capacity = (byte_count - buffers.get_max_bytes()).min(u32::MAX as usize);
        Self {
            buffers,
            semaphores: vec![Arc::new(Semaphore::new(capacity))],
            capacity,
            window: Arc::new(TransferWindow::new(capacity)),
        }
    }

    /// Returns a budget within this one, so that a shard whose writes fail leaves room for others.
    pub(super) fn create_share(&self) -> Self {
        let mut share = self.clone();
        share.capacity -= self.capacity / 4;
        (share.semaphores).insert(0, Arc::new(Semaphore::new(share.capacity)));
        share
    }

    /// Does [`PageBatch::fetch_blocks`] when the link to `store` has capacity for it.
    pub async fn fetch_blocks(
        &self,
        store: &RemoteStore,
        batch: &mut PageBatch,
    ) -> Result<(), StoreError> {
        let transfer = Transfer::new(batch.get_request_bytes());
        let fetch = Box::pin(batch.fetch_blocks(store));
        self.window.run_transfer(store, &transfer, fetch).await
    }

    /// Waits in arrival order for `byte_count`, or for the whole budget if that is less. A task must
    /// not wait while it holds a reservation.
    pub async fn reserve_bytes(&self, byte_count: usize) -> Vec<OwnedSemaphorePermit> {
        let mut permits = Vec::new();
        for semaphore in &self.semaphores {
            let permit = semaphore
                .clone()
                .acquire_many_owned(byte_count.min(self.capacity) as u32);
            permits.push(permit.await.expect("the semaphore is never closed"));
        }
        permits
    }
}

/// The access of one claim to its shard's objects.
pub(super) struct ShardStore {
    pub(super) store: RemoteStore,
    pub(super) shard: ShardId,
    pub(super) budget: TransferBudget,
    pub(super) context: Box<dyn WriteContext>,
}

impl ShardStore {
    /// A failed create may still take effect, so only repeating it with the same data settles it. Each
    /// failed attempt is reported as `failure`.
    pub(super) async fn create_with_retries(
        &self,
        key: &str,
        data: Bytes,
        failure: WriteOutcome,
    ) -> Result<(), CheckpointError> {
        let transfer = Transfer::new(data.len());
        let create_object = || async {
            let create = Box::pin(self.store.create_object(key, data.clone()));
            let window = &self.budget.window;
            let result = window.run_transfer(&self.store, &transfer, create).await;
            (self.context).report_write(result.as_ref().map_or(failure, |_| WriteOutcome::Success));
            result
        };
        create_object
            .retry(BACKOFF)
            .when(|error| !matches!(error, StoreError::Mismatch { .. }))
            .notify(|error, _| self.context.report_retry(error))
            .await
            .map(drop)
            .map_err(|_| CheckpointError::Fenced)
    }

    /// A large merge makes too many requests to succeed without a failed one.
    pub(super) async fn fetch_with_retries(
        &self,
        batch: PageBatch,
    ) -> Result<PageBatch, StoreError> {
        let transfer = &Transfer::new(batch.get_request_bytes());
        let fetch_blocks = |mut batch: PageBatch| async move {
            let (window, fetch) = (
                &self.budget.window,
                Box::pin(batch.fetch_blocks(&self.store)),
            );
            let result = window.run_transfer(&self.store, transfer, fetch).await;
            (batch, result)
        };
        let (batch, result) = RetryableWithContext::retry(fetch_blocks, BACKOFF)
            .context(batch)
            .when(StoreError::is_transient)
            .notify(|error, _| self.context.report_retry(error))
            .await;
        result.map(|()| batch)
    }
}

/// A part with the reservation of its memory.
pub(super) struct Part {
    pub(super) builder: PartBuilder,
    reservation: Vec<OwnedSemaphorePermit>,
    pub(super) merge_permit: Option<MergePermit>,
}

/// Dropping it cancels the uploads.
pub(super) struct RunWriter {
    pub(super) objects: Arc<ShardStore>,
    id: RunId,
    pub(super) is_base: bool,
    /// The permit of a merge's first part, and the `queue_time` with which it was acquired.
    pub(super) first_turn: Option<(MergePermit, Instant)>,
    part_count: u32,
    uploads: JoinSet<Result<PartIndex, CheckpointError>>,
    stored_parts: Vec<PartIndex>,
    /// `None` once the page lists have exceeded their budget. The chunks of `stored_parts` are then empty.
    list_reservation: Option<ListReservation>,
}

impl RunWriter {
    /// `is_base` states that the shard has no older run.
    pub(super) fn new(objects: Arc<ShardStore>, id: RunId, is_base: bool) -> Self {
        Self {
            list_reservation: Some(objects.store.get_page_list_budget().create_reservation()),
            objects,
            id,
            is_base,
            first_turn: None,
            part_count: 0,
            uploads: JoinSet::new(),
            stored_parts: Vec::new(),
        }
    }

    /// Writes the run that follows those of `base`.
    pub(super) async fn write_checkpoint(
        mut self,
        base: &ShardView,
        checkpoint: &Checkpoint,
    ) -> Result<Run, CheckpointError> {
        let timelines = &checkpoint.timelines;
        // A change takes about as much space in a run as in memory.
        let mut remaining_bytes: usize = timelines
            .iter()
            .map(|timeline| timeline.pages.get_memory_bytes())
            .sum();
        let (mut part, mut part_bytes) = (
            self.start_part(remaining_bytes.min(PART_BYTES), 0).await?,
            0,
        );
        let mut slice = TimeSlice::default();
        for timeline in checkpoint.iter_timelines() {
            let entries = timeline.pages.list_deltas();
            for page_entries in entries.chunk_by(|left, right| left.0 == right.0) {
                let page = PageKey {
                    timeline: timeline.position.timeline,
                    page_number: page_entries[0].0,
                };
                let deltas = page_entries.iter().map(|(_, delta)| *delta);
                let page_bytes =
                    2 * size_of::<PageKey>() + deltas.clone().map(<[u8]>::len).sum::<usize>();
                if part_bytes + page_bytes > PART_BYTES {
                    self.upload_part(std::future::ready(Ok(part)));
                    remaining_bytes =
                        remaining_bytes.saturating_sub(std::mem::take(&mut part_bytes));
                    part = self.start_part(remaining_bytes.min(PART_BYTES), 0).await?;
                }
                part_bytes += page_bytes;
                part.builder.add_page(page, timeline.position.lsn, deltas);
                // Page reads and probes share the runtime.
                slice.yield_if_due().await;
            }
        }
        let changed = timelines.iter().map(|timeline| timeline.position.clone());
        let mut deleted = checkpoint.deleted_timelines.clone();
        deleted.retain(|&timeline| base.find_lsn(timeline).is_some());
        if self.objects.context.get_catalog().get_format_level() >= FormatLevel::TAGGED {
            return self
                .finish_run(part, changed.collect(), Some(deleted))
                .await;
        }
        let positions = (base.iter_positions())
            .filter(|position| deleted.binary_search(&position.timeline).is_err())
            .merge_join_by(changed, |old, new| old.timeline.cmp(&new.timeline))
            .map(EitherOrBoth::into_right)
            .collect();
        self.finish_run(part, positions, None).await
    }

    /// Waits for the memory of the next part, which takes about `output_bytes` and is built from
    /// `input_bytes`. It fails if an earlier part has failed.
    pub(super) async fn start_part(
        &mut self,
        output_bytes: usize,
        input_bytes: usize,
    ) -> Result<Part, CheckpointError> {
        let reservation = self.reserve_part(output_bytes, input_bytes).await;
        self.start_reserved_part(reservation, output_bytes, input_bytes)
    }

    /// Does the waiting of [`Self::start_part`].
    pub(super) async fn reserve_part(
        &self,
        output_bytes: usize,
        input_bytes: usize,
    ) -> Vec<OwnedSemaphorePermit> {
        let budget = &self.objects.budget;
        let capacity = budget.buffers.compute_capacity(output_bytes);
        budget.reserve_bytes(capacity + input_bytes).await
    }

    /// Does the rest of [`Self::start_part`], and releases the excess of `reservation`.
    pub(super) fn start_reserved_part(
        &mut self,
        mut reservation: Vec<OwnedSemaphorePermit>,
        output_bytes: usize,
        input_bytes: usize,
    ) -> Result<Part, CheckpointError> {
        let buffers = &self.objects.budget.buffers;
        let capacity = buffers.compute_capacity(output_bytes);
        shrink_reservation(&mut reservation, capacity + input_bytes);
        let buffer = buffers.take_buffer(capacity);
        while let Some(result) = self.uploads.try_join_next() {
            self.record_upload(result)?;
        }
        let builder = PartBuilder::new(self.part_count, buffer);
        self.part_count += 1;
        Ok(Part {
            builder,
            reservation,
            merge_permit: None,
        })
    }

    /// Stores a part other than the last in the background.
    pub(super) fn upload_part(
        &mut self,
        part: impl Future<Output = Result<Part, StoreError>> + Send + 'static,
    ) {
        let (objects, id) = (self.objects.clone(), self.id);
        self.uploads.spawn(async move {
            let Part {
                builder,
                mut reservation,
                merge_permit: _merge_permit,
            } = part.await?;
            let (index, data) = builder.finish_part();
            // The fetched blocks are freed, so the next part need not wait for this upload.
            let buffers = &objects.budget.buffers;
            shrink_reservation(&mut reservation, buffers.compute_capacity(data.len()));
            let key = id.format_part_key(objects.shard, index.number);
            objects
                .create_with_retries(&key, buffers.share_buffer(data), WriteOutcome::RunFailure)
                .await?;
            Ok(index)
        });
    }

    /// Stores `last_part` with the index. `positions` are in id order, and include every page's timeline.
    /// Without `deleted_timelines`, the run is complete.
    pub(super) async fn finish_run(
        mut self,
        last_part: Part,
        positions: Vec<ReplayPosition>,
        deleted_timelines: Option<Vec<TimelineId>>,
    ) -> Result<Run, CheckpointError> {
        while let Some(result) = self.uploads.join_next().await {
            self.record_upload(result)?;
        }
        let (part_index, mut data) = last_part.builder.finish_part();
        let (part_number, index_start) = (part_index.number, data.len() as u64);
        self.record_part(part_index);
        let (index, lists) = build_index(self.stored_parts, positions);
        let packed_lists =
            PackedLists::from_lists(lists.len(), lists.iter().map(Some)).zip(self.list_reservation);
        let lists =
            (packed_lists.as_ref()).map_or(PageLists::Absent, |_| PageLists::Version2(lists));
        match &deleted_timelines {
            Some(deleted) => {
                SPARSE_INDEX_ENVELOPE.append_value(&(deleted, &index, lists), &mut data)
            }
            None => COMPLETE_INDEX_ENVELOPE.append_value(&(&index, lists), &mut data),
        }
        let reference = RunReference {
            id: self.id,
            last_part: part_number,
            index_range: index_start..data.len() as u64,
        };
        let key = self.id.format_part_key(self.objects.shard, part_number);
        let mut timelines = TimelineTable::with_capacity(index.timelines.len());
        index
            .timelines
            .into_iter()
            .for_each(|entry| timelines.push_entry(entry));
        let mut run = Run::new(reference, timelines, deleted_timelines, index.blocks);
        if let Some((lists, reservation)) = packed_lists {
            run.set_page_lists(lists, reservation);
        }
        let data = self.objects.budget.buffers.share_buffer(data);
        self.objects
            .create_with_retries(&key, data, WriteOutcome::RunFailure)
            .await?;
        Ok(run)
    }

    fn record_part(&mut self, part: PartIndex) {
        let chunks = part.pages.iter();
        let list_bytes = (chunks.clone())
            .map(|(_, chunk, _)| chunk.compute_memory_bytes())
            .sum();
        let stored_bytes = chunks.map(|(.., byte_count)| byte_count).sum();
        let previous = self.list_reservation.take();
        let cleared_count = (previous.as_ref()).map_or(self.stored_parts.len(), |_| 0);
        self.list_reservation =
            previous.and_then(|reservation| reservation.add_lists(list_bytes, stored_bytes));
        self.stored_parts.push(part);
        if self.list_reservation.is_none() {
            let parts = self.stored_parts[cleared_count..].iter_mut();
            for (_, chunk, _) in parts.flat_map(|part| &mut part.pages) {
                *chunk = PageChunk::default();
            }
        }
    }

    fn record_upload(
        &mut self,
        result: Result<Result<PartIndex, CheckpointError>, JoinError>,
    ) -> Result<(), CheckpointError> {
        match result {
            Ok(part) => self.record_part(part?),
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down, which ends the claim.
            Err(_) => return Err(CheckpointError::Fenced),
        }
        Ok(())
    }
}

fn shrink_reservation(reservation: &mut [OwnedSemaphorePermit], max_bytes: usize) {
    for permit in reservation {
        drop(permit.split(permit.num_permits().saturating_sub(max_bytes)));
    }
}

pub(super) fn build_index(
    mut parts: Vec<PartIndex>,
    positions: Vec<ReplayPosition>,
) -> (RunIndex, Vec<PageList>) {
    let mut lists = Vec::from_iter(positions.iter().map(|_| Vec::new()));
    let timelines = positions.into_iter().map(|position| TimelineEntry {
        position,
        byte_count: 0,
    });
    let mut index = RunIndex {
        timelines: timelines.collect(),
        blocks: Vec::new(),
    };
    parts.sort_unstable_by_key(|part| part.number);
    for part in parts {
        index.blocks.extend(part.blocks);
        for (timeline, chunk, byte_count) in part.pages {
            let timeline_index = (index.timelines)
                .binary_search_by_key(&timeline, |entry| entry.position.timeline)
                .expect("every page has a position");
            lists[timeline_index].push(chunk);
            index.timelines[timeline_index].byte_count += byte_count;
        }
    }
    let lists = lists.into_iter().map(|chunks| PageList(chunks.into()));
    (index, lists.collect())
}
