//! A run: blocks in one or more *part* objects, with the index at the end of the last part.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use walbroker_core::{Lsn, ShardId, TimelineId};
use walbroker_page_core::Layer;

use super::block::PageKey;
use super::layers::format_layer_key;
use super::list_budget::ListReservation;
use super::page_list::{PackedLists, PageList};
use super::timeline_table::{TimelineEntry, TimelineTable};
use crate::envelope::Envelope;
use crate::keys::CHECKPOINTS_PREFIX;
use crate::retry::retry_corrupt_read;
use crate::{RemoteStore, StoreError};

/// Holds a [`RunIndex`] and [`PageLists`]. It is the only kind that releases up to 0.5.0 read.
pub(super) const COMPLETE_INDEX_ENVELOPE: Envelope = Envelope {
    magic: *b"WBPI",
    version: 1,
};

/// Holds the same after the ids of the deleted timelines.
pub(super) const SPARSE_INDEX_ENVELOPE: Envelope = Envelope {
    version: 2,
    ..COMPLETE_INDEX_ENVELOPE
};

/// Unique in a shard, because only one process wins each claim. Later runs have higher ids.
/// A claim starts at a random sequence number, so a copy of the store has no other run with this id.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(super) struct RunId {
    pub(super) claim: u64,
    pub(super) sequence: u64,
    /// Set if the run holds past pages, and is in no manifest.
    #[serde(skip)]
    pub(super) layer: Option<Layer>,
}

impl RunId {
    pub(super) fn format_prefix(shard: ShardId) -> String {
        format!("{CHECKPOINTS_PREFIX}{shard}/runs/")
    }

    pub(super) fn format_part_key(self, shard: ShardId, part: u32) -> String {
        if let Some(layer) = self.layer {
            return format!(
                "{}-{}-{part}",
                format_layer_key(shard, layer),
                self.sequence
            );
        }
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
            layer: None,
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

#[derive(Debug, Serialize)]
pub(super) struct RunIndex {
    /// In id order, with or without pages in this run.
    pub(super) timelines: Vec<TimelineEntry>,
    pub(super) blocks: Vec<BlockEntry>,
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
#[derive(Debug, Serialize)]
pub(super) enum PageLists {
    /// The run was written by a version up to 0.3.0, or its lists exceed the memory budget.
    Absent,
    /// The pages of each of [`RunIndex::timelines`], in ascending order, as releases 0.4.0 and
    /// 0.5.0 stored them.
    #[expect(dead_code, reason = "it keeps its tag, and is only decoded")]
    Version1(Vec<Vec<PageVersion>>),
    /// The same pages, packed.
    Version2(Vec<PageList>),
}

impl PageLists {
    /// The lists only save requests, so those of a later format can be ignored.
    pub(super) fn decode_lists(mut encoded: &[u8], timeline_count: usize) -> Option<PackedLists> {
        let (version, list_count): (u32, usize) = take_value(&mut encoded).ok()?;
        let take_list = || match version {
            1 => PageList::from_versions(take_value(&mut encoded).ok()?),
            _ => take_value(&mut encoded).ok().filter(PageList::is_valid),
        };
        (matches!(version, 1 | 2) && list_count == timeline_count)
            .then(|| PackedLists::from_lists(list_count, std::iter::repeat_with(take_list)))?
    }
}

fn take_value<'a, T: Deserialize<'a>>(encoded: &mut &'a [u8]) -> postcard::Result<T> {
    let value;
    (value, *encoded) = postcard::take_from_bytes(encoded)?;
    Ok(value)
}

/// Decodes the start of an index, up to its [`PageLists`]. Like those, it takes one timeline at a time:
/// the heap would keep the memory of all the stored forms, three times that of the result.
pub(super) fn decode_run(
    reference: RunReference,
    is_complete: bool,
    encoded: &mut &[u8],
) -> postcard::Result<Run> {
    let deleted_timelines = (!is_complete).then(|| take_value(encoded)).transpose()?;
    let count: usize = take_value(encoded)?;
    let mut timelines = TimelineTable::with_capacity(count.min(encoded.len()));
    for _ in 0..count {
        timelines.push_entry(take_value(encoded)?);
    }
    Ok(Run::new(
        reference,
        timelines,
        deleted_timelines,
        take_value(encoded)?,
    ))
}

#[derive(Debug)]
pub(super) struct Run {
    pub(super) reference: RunReference,
    pub(super) timelines: TimelineTable,
    /// In id order. `None` if the run is complete: see [`super::positions`].
    deleted_timelines: Option<Box<[TimelineId]>>,
    pub(super) blocks: Vec<BlockEntry>,
    /// The size of all pages.
    pub(super) byte_count: u64,
    /// One list for each of `timelines`.
    pub(super) page_lists: Option<PackedLists>,
    _list_reservation: Option<ListReservation>,
}

impl Run {
    /// Creates a run without page lists.
    pub(super) fn new(
        reference: RunReference,
        timelines: TimelineTable,
        deleted_timelines: Option<Vec<TimelineId>>,
        blocks: Vec<BlockEntry>,
    ) -> Self {
        Self {
            reference,
            byte_count: timelines.rows.iter().map(|row| row.byte_count).sum(),
            timelines,
            deleted_timelines: deleted_timelines.map(Vec::into_boxed_slice),
            blocks,
            page_lists: None,
            _list_reservation: None,
        }
    }

    pub(super) fn set_page_lists(&mut self, lists: PackedLists, reservation: ListReservation) {
        (self.page_lists, self._list_reservation) = (Some(lists), Some(reservation));
    }

    pub(super) fn has_page_lists(&self) -> bool {
        self.page_lists.is_some()
    }

    pub(super) fn is_complete(&self) -> bool {
        self.deleted_timelines.is_none()
    }

    pub(super) fn get_deleted_timelines(&self) -> &[TimelineId] {
        self.deleted_timelines.as_deref().unwrap_or_default()
    }

    /// Returns the index of the block whose range includes `page`.
    pub(super) fn find_block(&self, page: PageKey) -> Option<usize> {
        let index = self.blocks.partition_point(|block| block.last_page < page);
        (self.blocks.get(index)?.first_page <= page).then_some(index)
    }

    /// Returns `None` if the run has no delta of `page`.
    pub(super) fn find_version(&self, page: PageKey) -> Option<PageVersion> {
        let index = self.timelines.find_index(page.timeline)?;
        let Some(lists) = &self.page_lists else {
            let row = &self.timelines.rows[index];
            return (row.byte_count > 0).then_some(PageVersion {
                page_number: page.page_number,
                lsn: row.lsn,
                is_image: false,
            });
        };
        lists.find_version(index, page.page_number)
    }

    /// Iterates in ascending order over the pages in `page_lists`.
    pub(super) fn iter_listed_pages(&self) -> impl Iterator<Item = PageKey> + Send {
        (0..self.timelines.ids.len()).flat_map(|index| self.iter_timeline_pages(index))
    }

    /// Iterates in ascending order over the listed pages of the timeline at `index`.
    pub(super) fn iter_timeline_pages(&self, index: usize) -> impl Iterator<Item = PageKey> + Send {
        let timeline = self.timelines.ids[index];
        let versions = (self.page_lists.iter()).flat_map(move |lists| lists.iter_versions(index));
        versions.map(move |version| PageKey {
            timeline,
            page_number: version.page_number,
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
        let min_version = COMPLETE_INDEX_ENVELOPE.version;
        let (version, mut body) =
            SPARSE_INDEX_ENVELOPE.verify_body(&key, &part.data, min_version)?;
        let mut run = decode_run(reference, version == min_version, &mut body)
            .map_err(|error| StoreError::from_corruption(&key, error))?;
        if let Some(lists) = PageLists::decode_lists(body, run.timelines.ids.len())
            && let Some(reservation) = (self.get_page_list_budget().create_reservation())
                .add_lists(lists.compute_memory_bytes(), run.byte_count)
        {
            run.set_page_lists(lists, reservation);
        }
        Ok(run)
    }
}
