//! Copies the pages of timelines between a checkpoint and a snapshot, so that either replaces the other.

use std::sync::Arc;

use futures::future::BoxFuture;
use walbroker_catalog::Catalog;
use walbroker_core::{ShardId, TimelineId};
use walbroker_page_core::ReplayPosition;

use super::batch::PageBatch;
use super::block::PageKey;
use super::page_content::PageContent;
use super::page_cursor::PageCursor;
use super::run::Run;
use super::run_writer::{RunWriter, ShardStore, TransferBudget, WriteContext};
use super::view::ShardView;
use super::writer::CheckpointError;
use crate::{ObjectReference, RemoteStore, StoreError};

const TRANSFER_BYTES: usize = 32 << 20;

/// The pages of `timeline` in `view`, and the position that they have in the new run.
pub(super) struct TimelineCopy {
    pub(super) view: ShardView,
    pub(super) timeline: TimelineId,
    pub(super) position: ReplayPosition,
}

/// Writes without a claim. The owner that relies on the result has it cross-checked.
struct UnclaimedContext(Arc<Catalog>);

impl WriteContext for UnclaimedContext {
    fn report_retry(&self, error: &StoreError) {
        tracing::warn!(%error, "a request that rebuilds pages failed and will be retried");
    }

    fn get_catalog(&self) -> Arc<Catalog> {
        self.0.clone()
    }

    fn find_cached_page(&self, _: PageKey) -> Option<PageContent> {
        None
    }

    fn verify_object<'a>(
        &'a self,
        object: &'a ObjectReference,
    ) -> BoxFuture<'a, Result<(), StoreError>> {
        let key = object.key.clone();
        Box::pin(std::future::ready(Err(StoreError::Unverified { key })))
    }
}

impl ShardStore {
    /// Returns the access of a process that holds no claim of `shard`.
    pub(super) fn without_claim(
        store: &RemoteStore,
        shard: ShardId,
        catalog: &Catalog,
    ) -> Arc<Self> {
        Arc::new(Self {
            store: store.clone(),
            shard,
            budget: TransferBudget::new(TRANSFER_BYTES),
            context: Box::new(UnclaimedContext(Arc::new(catalog.clone()))),
        })
    }
}

impl RunWriter {
    /// Writes a sparse run with `copies`, whose positions are in id order.
    pub(super) async fn copy_timelines(
        mut self,
        copies: Vec<TimelineCopy>,
    ) -> Result<Run, CheckpointError> {
        for copy in &copies {
            let mut pages = PageCursor::new(&copy.view);
            let mut batch = PageBatch::new(copy.view.clone());
            while let Some(page) = pages.read_next_page(&self.objects).await?
                && page.timeline <= copy.timeline
            {
                if batch.is_full() {
                    let full = std::mem::replace(&mut batch, PageBatch::new(copy.view.clone()));
                    self.copy_batch(full, &copy.position).await?;
                }
                if page.timeline == copy.timeline {
                    batch.add_page(page, PageContent::default());
                }
            }
            if !batch.is_empty() {
                self.copy_batch(batch, &copy.position).await?;
            }
        }
        let last_part = self.start_part(0, 0).await?;
        let positions = copies.into_iter().map(|copy| copy.position).collect();
        self.finish_run(last_part, positions, Some(Vec::new()))
            .await
    }

    async fn copy_batch(
        &mut self,
        batch: PageBatch,
        &ReplayPosition { timeline, lsn, .. }: &ReplayPosition,
    ) -> Result<(), CheckpointError> {
        let part = self.start_part(batch.get_input_bytes(), batch.get_request_bytes());
        let (mut part, objects) = (part.await?, self.objects.clone());
        self.upload_part(async move {
            let batch = objects.fetch_with_retries(batch).await?;
            for (page, _, deltas) in batch.iter_pages() {
                (part.builder).add_page(PageKey { timeline, ..page }, lsn, deltas.into_iter());
            }
            Ok(part)
        });
        Ok(())
    }
}
