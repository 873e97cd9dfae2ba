//! A run: blocks in one or more *part* objects, with the index at the end of the last part.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use walbroker_core::{Lsn, ShardId, TimelineId};
use walbroker_page_core::ReplayPosition;

use super::block::PageKey;
use super::list_budget::ListReservation;
use super::page_list::PageList;
use crate::envelope::Envelope;
use crate::keys::CHECKPOINTS_PREFIX;
use crate::retry::retry_corrupt_read;
use crate::{RemoteStore, StoreError};

pub(super) const INDEX_ENVELOPE: Envelope = Envelope {
    magic: *b"WBPI",
    version: 1,
};

/// Unique in a shard, because only one process wins each claim. Later runs have higher ids.
/// A claim starts at a random sequence number, so a copy of the store has no other run with this id.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(super) struct RunId {
    pub(super) claim: u64,
    pub(super) sequence: u64,
}

impl RunId {
    pub(super) fn format_prefix(shard: ShardId) -> String {
        format!("{CHECKPOINTS_PREFIX}{shard}/runs/")
    }

    pub(super) fn format_part_key(self, shard: ShardId, part: u32) -> String {
        format!(
            "{}{}-{}-{part}",
            Self::format_prefix(shard),
            self.claim,
            self.sequence
        )
    }

    pub(super) fn parse_part_key(key: &str) -> Option<Self> {
        let mut numbers = key.rsplit('/').next()?.split('-');
        Some(Self {
            claim: numbers.next()?.parse().ok()?,
            sequence: numbers.next()?.parse().ok()?,
        })
    }
}

/// A manifest's entry for a run: the location of its index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RunReference {
    pub(super) id: RunId,
    pub(super) last_part: u32,
    pub(super) index_range: Range<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct BlockEntry {
    pub(super) first_page: PageKey,
    pub(super) last_page: PageKey,
    /// Unused, and empty in runs of 0.4.0 and later.
    pub(super) bloom_filter: Box<[u64]>,
    pub(super) part: u32,
    pub(super) range: Range<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct TimelineEntry {
    pub(super) position: ReplayPosition,
    /// The size of the timeline's pages in this run.
    pub(super) byte_count: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct RunIndex {
    /// Every timeline that the shard had, in id order, with or without pages in this run.
    pub(super) timelines: Vec<TimelineEntry>,
    pub(super) blocks: Vec<BlockEntry>,
}

impl RunIndex {
    pub(super) fn find_timeline_index(&self, timeline: TimelineId) -> Option<usize> {
        self.timelines
            .binary_search_by_key(&timeline, |entry| entry.position.timeline)
            .ok()
    }

    /// Returns the index of the block whose range includes `page`.
    pub(super) fn find_block(&self, page: PageKey) -> Option<usize> {
        let index = self.blocks.partition_point(|block| block.last_page < page);
        (self.blocks.get(index)?.first_page <= page).then_some(index)
    }
}

/// What a run holds of one page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PageVersion {
    pub(super) page_number: u32,
    /// The page has not changed between this LSN and the run's position of its timeline.
    pub(super) lsn: Lsn,
    pub(super) is_image: bool,
}

/// Follows the [`RunIndex`] in its envelope.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum PageLists {
    /// The run was written by a version up to 0.3.0, or its lists exceed the memory budget.
    Absent,
    /// The pages of each of [`RunIndex::timelines`], in ascending order, as releases 0.4.0 and
    /// 0.5.0 stored them. Never part of a [`Run`].
    Version1(Vec<Vec<PageVersion>>),
    /// The same pages, packed.
    Version2(Vec<PageList>),
}

impl PageLists {
    /// The lists only save requests, so those of a later format can be ignored.
    pub(super) fn from_encoded(encoded: &[u8], timeline_count: usize) -> Self {
        let lists = match postcard::from_bytes(encoded) {
            Ok(Self::Version1(lists)) => lists.into_iter().map(PageList::from_versions).collect(),
            Ok(Self::Version2(lists)) => lists.iter().all(PageList::is_valid).then_some(lists),
            _ => None,
        };
        (lists.filter(|lists| lists.len() == timeline_count)).map_or(Self::Absent, Self::Version2)
    }

    pub(super) fn get_lists(&self) -> &[PageList] {
        match self {
            Self::Absent => &[],
            Self::Version1(_) => unreachable!("decoding packs the lists"),
            Self::Version2(lists) => lists,
        }
    }
}

#[derive(Debug)]
pub(super) struct Run {
    pub(super) reference: RunReference,
    pub(super) index: RunIndex,
    pub(super) page_lists: PageLists,
    pub(super) _list_reservation: Option<ListReservation>,
}

impl Run {
    pub(super) fn has_page_lists(&self) -> bool {
        !matches!(self.page_lists, PageLists::Absent)
    }

    /// Returns `None` if the run has no delta of `page`.
    pub(super) fn find_version(&self, page: PageKey) -> Option<PageVersion> {
        let timeline_index = self.index.find_timeline_index(page.timeline)?;
        let PageLists::Version2(lists) = &self.page_lists else {
            let timeline = &self.index.timelines[timeline_index];
            return (timeline.byte_count > 0).then_some(PageVersion {
                page_number: page.page_number,
                lsn: timeline.position.lsn,
                is_image: false,
            });
        };
        lists[timeline_index].find_version(page.page_number)
    }

    /// Iterates in ascending order over the pages in `page_lists`.
    pub(super) fn iter_listed_pages(&self) -> impl Iterator<Item = PageKey> + Send {
        let lists = self.page_lists.get_lists();
        (0..lists.len()).flat_map(move |index| {
            let (timeline, versions) =
                (self.index.timelines[index].position.timeline, &lists[index]);
            versions.iter_versions().map(move |version| PageKey {
                timeline,
                page_number: version.page_number,
            })
        })
    }
}

impl RemoteStore {
    pub(super) async fn load_run(
        &self,
        shard: ShardId,
        reference: RunReference,
    ) -> Result<Run, StoreError> {
        retry_corrupt_read(|| self.read_run_index(shard, reference.clone())).await
    }

    async fn read_run_index(
        &self,
        shard: ShardId,
        reference: RunReference,
    ) -> Result<Run, StoreError> {
        let key = reference.id.format_part_key(shard, reference.last_part);
        let part = self
            .read_part(&key, Some(reference.index_range.clone()))
            .await?;
        let (index, extension) = INDEX_ENVELOPE.decode_prefix::<RunIndex>(&key, &part.data)?;
        let page_lists = PageLists::from_encoded(extension, index.timelines.len());
        let lists = page_lists.get_lists().iter();
        let reservation = self.get_page_list_budget().create_reservation().add_lists(
            lists.map(PageList::compute_memory_bytes).sum(),
            index.timelines.iter().map(|entry| entry.byte_count).sum(),
        );
        Ok(Run {
            reference,
            index,
            page_lists: (reservation.as_ref()).map_or(PageLists::Absent, |_| page_lists),
            _list_reservation: reservation,
        })
    }
}
