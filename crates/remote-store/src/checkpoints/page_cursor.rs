//! Enumerates the pages of a merge's input runs in bounded memory.

use std::iter::Peekable;

use backon::Retryable;
use itertools::Itertools;

use super::block::PageKey;
use super::run::{BlockEntry, Run};
use super::run_writer::{BACKOFF, ShardStore};
use super::view::{PageIterator, ShardView};
use crate::StoreError;

/// About 2 MiB. Decoded, the smallest pages take three times their stored size.
const MAX_REQUEST_BLOCKS: usize = 64;

/// The pages of a view's runs in ascending order, without repetitions.
pub(super) struct PageCursor<'a>(Vec<RunCursor<'a>>);

struct RunCursor<'a> {
    run: &'a Run,
    pages: Peekable<PageIterator<'a>>,
    /// For a run without page lists, the blocks that follow `pages`.
    unread_blocks: &'a [BlockEntry],
}

impl<'a> PageCursor<'a> {
    pub(super) fn new(view: &'a ShardView) -> Self {
        let cursors = view.runs.iter().map(|run| RunCursor {
            run,
            pages: (Box::new(run.iter_listed_pages()) as PageIterator).peekable(),
            unread_blocks: match run.has_page_lists() {
                true => &[],
                false => &run.blocks,
            },
        });
        Self(cursors.collect())
    }

    /// It may read up to [`MAX_REQUEST_BLOCKS`], whose memory the caller reserves.
    pub(super) async fn read_next_page(
        &mut self,
        objects: &ShardStore,
    ) -> Result<Option<PageKey>, StoreError> {
        for cursor in &mut self.0 {
            while cursor.pages.peek().is_none() && !cursor.unread_blocks.is_empty() {
                cursor.read_blocks(objects).await?;
            }
        }
        let cursors = self.0.iter_mut();
        let page = cursors
            .filter_map(|cursor| cursor.pages.peek().copied())
            .min();
        for cursor in &mut self.0 {
            cursor.pages.next_if(|&other| Some(other) == page);
        }
        Ok(page)
    }
}

impl RunCursor<'_> {
    async fn read_blocks(&mut self, objects: &ShardStore) -> Result<(), StoreError> {
        let part = self.unread_blocks[0].part;
        let block_count = self
            .unread_blocks
            .partition_point(|block| block.part == part);
        let entries;
        (entries, self.unread_blocks) =
            (self.unread_blocks).split_at(block_count.min(MAX_REQUEST_BLOCKS));
        let run = self.run.reference.id;
        let blocks = (|| objects.store.read_blocks(objects.shard, run, entries))
            .retry(BACKOFF)
            .when(StoreError::is_transient)
            .notify(|error, _| objects.context.report_retry(error))
            .await?;
        // Page numbers take an eighth of the memory of keys.
        let keys = (blocks.iter().flat_map(|block| &block.entries)).map(|(page, _)| page);
        let timelines = (keys.clone().map(|page| page.timeline))
            .dedup_with_count()
            .collect_vec();
        let numbers = keys.map(|page| page.page_number).collect_vec();
        let pages = (timelines.into_iter())
            .flat_map(|(page_count, timeline)| std::iter::repeat_n(timeline, page_count))
            .zip(numbers)
            .map(|(timeline, page_number)| PageKey {
                timeline,
                page_number,
            });
        self.pages = (Box::new(pages) as PageIterator).peekable();
        Ok(())
    }
}
