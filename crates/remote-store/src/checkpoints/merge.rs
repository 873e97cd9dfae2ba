//! Merges consecutive runs into one. Each part is read, merged and stored by a task of its own.

use std::sync::Arc;

use tokio::time::Instant;
use walbroker_page_core::{CheckpointView, PAGE_SIZE, ReplayPosition, has_page_image};

use super::batch::PageBatch;
use super::block::PageKey;
use super::page_cursor::PageCursor;
use super::part::PART_BYTES;
use super::run::Run;
use super::run_writer::RunWriter;
use super::time_slice::TimeSlice;
use super::view::ShardView;
use super::writer::CheckpointError;

/// A merge keeps its priority for this many parts, so that it ends before others start. A longer one then
/// queues again, and starves none.
const QUANTUM_PART_COUNT: usize = 32;

/// In a batch, the smallest pages take this multiple of their stored size.
const MAX_BATCH_EXPANSION: u64 = 3;

/// Cached pages can be larger than the inputs, and must not split a small merge into tiny parts.
const MIN_BATCH_BYTES: usize = 256 << 10;

impl RunWriter {
    /// Merges the runs of `inputs`. `get_latest` returns the last committed view, whose later runs are in
    /// every manifest with the result. The result therefore omits the timelines that this view lacks, and
    /// the pages of which those runs have an image.
    ///
    /// A cached page that the view covers replaces the deltas below its LSN. It may have changes beyond
    /// `inputs`: the later runs repeat them, and repeating a patch is harmless.
    pub(super) async fn merge_runs(
        mut self,
        inputs: &ShardView,
        get_latest: impl Fn() -> ShardView,
    ) -> Result<Run, CheckpointError> {
        let latest = get_latest();
        let mut positions: Vec<ReplayPosition> = inputs.iter_positions().collect();
        positions.retain(|position| latest.find_lsn(position.timeline).is_some());
        // Older runs may still have the deleted timelines.
        let is_complete = self.is_base || inputs.runs.iter().any(|run| run.is_complete());
        let deleted = (!is_complete).then(|| Vec::from_iter(inputs.list_deleted_timelines()));
        let timelines = Vec::from_iter(positions.iter().map(|position| position.timeline));
        let mut pages = PageCursor::new(inputs);
        let stored_bytes: u64 = inputs.runs.iter().map(|run| run.byte_count).sum();
        let batch_bytes =
            ((MAX_BATCH_EXPANSION * stored_bytes) as usize).clamp(MIN_BATCH_BYTES, PART_BYTES);
        let (mut merge_permit, mut queue_time) =
            (self.first_turn.take()).unwrap_or_else(|| (Box::new(()), Instant::now()));
        let (mut next_page, mut part_count) = (None, 0);
        let mut slice = TimeSlice::default();
        loop {
            // A batch holds its cached pages, also after their eviction, so it needs its memory first.
            let reservation = self.reserve_part(batch_bytes, batch_bytes).await;
            if part_count == 0 {
                next_page = pages.read_next_page(&self.objects).await?;
            }
            let (mut batch, latest) = (PageBatch::new(inputs.clone()), get_latest());
            let is_last_input = |run: &Arc<Run>| {
                inputs
                    .runs
                    .last()
                    .is_some_and(|last| Arc::ptr_eq(last, run))
            };
            let later_runs = latest
                .runs
                .splitn(2, is_last_input)
                .nth(1)
                .expect("the inputs stay in the view");
            while let Some(page) = next_page.filter(|_| batch.get_input_bytes() < batch_bytes) {
                slice.yield_if_due().await;
                next_page = pages.read_next_page(&self.objects).await?;
                if timelines.binary_search(&page.timeline).is_err() || has_image(later_runs, page) {
                    continue;
                }
                let cached = self
                    .objects
                    .context
                    .find_cached_page(page)
                    .filter(|content| {
                        // Otherwise the whole page would be larger than the deltas that it replaces.
                        let is_whole = self.is_base
                            || has_page_image(content.get_delta()) && has_image(&inputs.runs, page);
                        is_whole && Some(content.lsn) <= latest.find_lsn(page.timeline)
                    });
                batch.add_page(page, cached.unwrap_or_default());
            }
            let image_bytes = batch.pages.len() * (PAGE_SIZE + 2 * size_of::<PageKey>());
            let input_bytes = batch.get_input_bytes();
            let mut part =
                self.start_reserved_part(reservation, input_bytes.min(image_bytes), input_bytes)?;
            part.merge_permit = Some(merge_permit);
            let objects = self.objects.clone();
            let part = async move {
                let batch = objects.fetch_with_retries(batch).await?;
                let mut slice = TimeSlice::default();
                for (page, lsn, deltas) in batch.iter_pages() {
                    part.builder.add_page(page, lsn, deltas.into_iter());
                    slice.yield_if_due().await;
                }
                Ok(part)
            };
            if next_page.is_none() {
                return self.finish_run(part.await?, positions, deleted).await;
            }
            self.upload_part(part);
            part_count += 1;
            if part_count % QUANTUM_PART_COUNT == 0 {
                queue_time = Instant::now();
            }
            let (context, run_count) = (&self.objects.context, latest.runs.len());
            drop(latest);
            merge_permit = context.wait_for_merge_turn(run_count, queue_time).await;
        }
    }
}

fn has_image(runs: &[Arc<Run>], page: PageKey) -> bool {
    runs.iter()
        .filter_map(|run| run.find_version(page))
        .any(|version| version.is_image)
}
