//! Reads pages of a view with few requests, and only the blocks that they need.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use walbroker_core::Lsn;

use super::block::{Block, PageKey};
use super::page_content::PageContent;
use super::part::PART_BYTES;
use super::view::ShardView;
use crate::{RemoteStore, StoreError};

/// A request also reads up to this many unneeded blocks if that saves another request.
const MAX_GAP_BLOCKS: usize = 4;

const MAX_CONCURRENT_REQUESTS: usize = 32;

/// Pages that are read together. Adding them in ascending order gives the fewest requests.
pub struct PageBatch {
    pub(super) view: ShardView,
    pub(super) pages: Vec<(PageKey, PageContent)>,
    /// The ranges of block indexes to read from each run. Each lies within one part.
    requests: Vec<Vec<Range<usize>>>,
    blocks: BTreeMap<(usize, usize), Block>,
    base_bytes: usize,
    request_bytes: usize,
}

impl PageBatch {
    /// Creates a batch without pages.
    pub fn new(view: ShardView) -> Self {
        Self {
            pages: Vec::new(),
            requests: vec![Vec::new(); view.runs.len()],
            blocks: BTreeMap::new(),
            base_bytes: 0,
            request_bytes: 0,
            view,
        }
    }

    /// Adds a page, of which only the changes after `base` are read.
    pub fn add_page(&mut self, page: PageKey, base: PageContent) {
        for (run_index, block_index) in self.view.find_blocks(page, base.lsn) {
            let (blocks, requests) = (
                &self.view.runs[run_index].blocks,
                &mut self.requests[run_index],
            );
            let added = match requests.last_mut() {
                Some(last) if last.contains(&block_index) => continue,
                Some(last)
                    if (last.end..=last.end + MAX_GAP_BLOCKS).contains(&block_index)
                        && blocks[last.start].part == blocks[block_index].part =>
                {
                    std::mem::replace(&mut last.end, block_index + 1)
                }
                _ => {
                    requests.push(block_index..block_index + 1);
                    block_index
                }
            };
            self.request_bytes +=
                (blocks[block_index].range.end - blocks[added].range.start) as usize;
        }
        self.base_bytes += size_of::<(PageKey, PageContent)>() + base.get_delta().len();
        self.pages.push((page, base));
    }

    /// Returns whether no page was added.
    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    /// Returns whether the batch has reached the size of a part.
    pub fn is_full(&self) -> bool {
        self.get_input_bytes() >= PART_BYTES
    }

    /// Returns the number of requests that [`Self::fetch_blocks`] makes.
    pub fn get_request_count(&self) -> usize {
        self.requests.iter().map(Vec::len).sum()
    }

    /// Returns the bytes that [`Self::fetch_blocks`] transfers.
    pub fn get_request_bytes(&self) -> usize {
        self.request_bytes
    }

    pub(super) fn get_input_bytes(&self) -> usize {
        self.base_bytes + self.request_bytes
    }

    /// [`StoreError::NotFound`] means that a compaction has replaced a run of the view. After an error,
    /// another call reads only the remaining blocks.
    pub async fn fetch_blocks(&mut self, store: &RemoteStore) -> Result<(), StoreError> {
        let mut reads = Vec::new();
        for (run_index, run) in self.view.runs.iter().enumerate() {
            for range in &self.requests[run_index] {
                if range
                    .clone()
                    .all(|index| self.blocks.contains_key(&(run_index, index)))
                {
                    continue;
                }
                let read = store.read_blocks(
                    self.view.shard,
                    run.reference.id,
                    &run.blocks[range.clone()],
                );
                let keys = std::iter::repeat(run_index).zip(range.clone());
                reads.push(async move { read.await.map(|blocks| keys.zip(blocks)) });
            }
        }
        let mut reads = stream::iter(reads).buffer_unordered(MAX_CONCURRENT_REQUESTS);
        while let Some(blocks) = reads.try_next().await? {
            self.blocks.extend(blocks);
        }
        Ok(())
    }

    /// Adds the other pages that the fetched blocks determine.
    pub fn add_fetched_pages(&mut self) {
        // The oldest run is the densest, so its block has the narrowest range.
        let entries = self
            .blocks
            .values()
            .take(1)
            .flat_map(|block| &block.entries);
        let requested_count = self.pages.len();
        for &(page, _) in entries {
            let blocks = self.view.find_blocks(page, Lsn(0));
            if blocks.iter().all(|key| self.blocks.contains_key(key))
                && self.pages[..requested_count]
                    .iter()
                    .all(|(other, _)| *other != page)
            {
                self.pages.push((page, PageContent::default()));
            }
        }
    }

    /// Iterates, in the order of their addition, over the pages with an LSN at which each is exact and
    /// its deltas, oldest first.
    ///
    /// # Panics
    /// Unless [`Self::fetch_blocks`] has succeeded.
    pub fn iter_pages(&self) -> impl Iterator<Item = (PageKey, Lsn, Vec<&[u8]>)> + Send {
        self.pages.iter().map(|(page, base)| {
            let blocks = self.view.find_blocks(*page, base.lsn).into_iter().rev();
            let deltas = blocks.filter_map(|key| self.blocks[&key].find_delta(*page));
            let deltas = [base.get_delta()].into_iter().chain(deltas).collect();
            (*page, self.view.find_page_lsn(*page), deltas)
        })
    }
}
