//! The pages of one timeline in one run, packed, because a server keeps such lists in memory.

use std::borrow::Borrow;
use std::ops::Range;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use walbroker_core::Lsn;

use super::run::PageVersion;

pub(super) const MAX_CHUNK_PAGE_COUNT: usize = 1024;

/// Consecutive entries of a [`PageList`].
///
/// An entry is `(gap * lsns.len() + lsn_index) * 2 + is_image` in `entry_bytes` little-endian bytes.
/// `gap` counts the absent pages since `first_page`, so adjacent pages of one checkpoint take no space.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct PageChunk {
    first_page: u32,
    page_count: u16,
    entry_bytes: u8,
    lsns: Box<[Lsn]>,
    entries: Box<[u8]>,
}

impl PageChunk {
    /// `versions` has 1 to [`MAX_CHUNK_PAGE_COUNT`] pages in ascending order.
    pub(super) fn new(versions: &[PageVersion]) -> Self {
        let first_page = versions[0].page_number;
        let lsns = versions.iter().map(|version| version.lsn).dedup();
        let lsns: Box<[Lsn]> = lsns.sorted_unstable().dedup().collect();
        let values = Vec::from_iter((0..).zip(versions).map(|(index, version)| {
            let gap = u64::from(version.page_number - first_page) - index;
            let lsn_index = lsns.partition_point(|lsn| *lsn < version.lsn);
            (gap * lsns.len() as u64 + lsn_index as u64) * 2 + u64::from(version.is_image)
        }));
        let used_bits = values.iter().fold(0, |bits, value| bits | value);
        let entry_bytes = (u64::BITS - used_bits.leading_zeros()).div_ceil(8) as usize;
        let mut entries = Vec::with_capacity(values.len() * entry_bytes);
        for value in values {
            entries.extend_from_slice(&value.to_le_bytes()[..entry_bytes]);
        }
        Self {
            first_page,
            page_count: versions.len() as u16,
            entry_bytes: entry_bytes as u8,
            lsns,
            entries: entries.into(),
        }
    }

    /// Returns its size in [`PackedLists`].
    pub(super) fn compute_memory_bytes(&self) -> usize {
        size_of::<ChunkHeader>() + size_of_val(&*self.lsns) + self.entries.len()
    }

    fn is_valid(&self) -> bool {
        let entry_bytes = usize::from(self.entry_bytes);
        entry_bytes < size_of::<u64>()
            && self.entries.len() == usize::from(self.page_count) * entry_bytes
            && !self.lsns.is_empty()
    }
}

/// A [`PageChunk`] in [`PackedLists`].
#[derive(Clone, Copy)]
struct ChunkSlice<'a> {
    first_page: u32,
    page_count: u16,
    entry_bytes: u8,
    lsns: &'a [Lsn],
    entries: &'a [u8],
}

impl ChunkSlice<'_> {
    fn get_version(&self, index: usize) -> PageVersion {
        let (entry_bytes, lsn_count) = (usize::from(self.entry_bytes), self.lsns.len() as u64);
        let bytes = self.entries[index * entry_bytes..][..entry_bytes].iter();
        let value = bytes.rfold(0, |value, byte| value << 8 | u64::from(*byte));
        let gap = value / 2 / lsn_count;
        PageVersion {
            page_number: (u64::from(self.first_page) + index as u64 + gap) as u32,
            lsn: self.lsns[(value / 2 % lsn_count) as usize],
            is_image: value % 2 == 1,
        }
    }

    fn find_version(&self, page_number: u32) -> Option<PageVersion> {
        let mut range = 0..usize::from(self.page_count);
        while !range.is_empty() {
            let index = range.start.midpoint(range.end);
            match self.get_version(index) {
                version if version.page_number < page_number => range.start = index + 1,
                version if version.page_number > page_number => range.end = index,
                version => return Some(version),
            }
        }
        None
    }
}

/// Pages in ascending order.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct PageList(pub(super) Box<[PageChunk]>);

impl PageList {
    /// Returns `None` unless `versions` are in ascending order.
    pub(super) fn from_versions(versions: Vec<PageVersion>) -> Option<Self> {
        let chunks = versions.chunks(MAX_CHUNK_PAGE_COUNT).map(PageChunk::new);
        (versions.is_sorted_by(|left, right| left.page_number < right.page_number))
            .then(|| Self(chunks.collect()))
    }

    /// Returns whether a decoded list can be read.
    pub(super) fn is_valid(&self) -> bool {
        self.0.iter().all(PageChunk::is_valid)
    }
}

/// A chunk's LSNs and entries start where those of the chunk before it end.
#[derive(Clone, Copy, Debug, Default)]
struct ChunkHeader {
    first_page: u32,
    page_count: u16,
    entry_bytes: u8,
    lsn_end: u32,
    entry_end: u32,
}

/// The lists of one run in four allocations, because most timelines have few pages.
#[derive(Debug)]
pub(super) struct PackedLists {
    /// For each list, the end of its range of `headers`.
    list_ends: Vec<u32>,
    headers: Vec<ChunkHeader>,
    lsns: Vec<Lsn>,
    entries: Vec<u8>,
}

impl PackedLists {
    /// Packs `list_count` lists. Returns `None` if one is `None`, or an offset exceeds 32 bits.
    pub(super) fn from_lists(
        list_count: usize,
        lists: impl Iterator<Item = Option<impl Borrow<PageList>>>,
    ) -> Option<Self> {
        let mut packed = Self {
            list_ends: Vec::with_capacity(list_count),
            headers: Vec::with_capacity(list_count),
            lsns: Vec::with_capacity(list_count),
            entries: Vec::new(),
        };
        for list in lists.take(list_count) {
            for chunk in &list?.borrow().0 {
                packed.lsns.extend_from_slice(&chunk.lsns);
                packed.entries.extend_from_slice(&chunk.entries);
                packed.headers.push(ChunkHeader {
                    first_page: chunk.first_page,
                    page_count: chunk.page_count,
                    entry_bytes: chunk.entry_bytes,
                    lsn_end: packed.lsns.len().try_into().ok()?,
                    entry_end: packed.entries.len().try_into().ok()?,
                });
            }
            packed.list_ends.push(packed.headers.len().try_into().ok()?);
        }
        packed.headers.shrink_to_fit();
        packed.lsns.shrink_to_fit();
        packed.entries.shrink_to_fit();
        Some(packed)
    }

    pub(super) fn find_version(&self, list_index: usize, page_number: u32) -> Option<PageVersion> {
        let range = self.get_chunk_range(list_index);
        let count =
            self.headers[range.clone()].partition_point(|header| header.first_page <= page_number);
        self.get_chunk(range.start + count.checked_sub(1)?)
            .find_version(page_number)
    }

    pub(super) fn iter_versions(
        &self,
        list_index: usize,
    ) -> impl Iterator<Item = PageVersion> + Send {
        self.get_chunk_range(list_index).flat_map(|chunk_index| {
            let chunk = self.get_chunk(chunk_index);
            (0..chunk.page_count.into()).map(move |index| chunk.get_version(index))
        })
    }

    /// Returns the memory of the chunks.
    pub(super) fn compute_memory_bytes(&self) -> usize {
        size_of_val(&*self.headers) + size_of_val(&*self.lsns) + self.entries.len()
    }

    fn get_chunk_range(&self, list_index: usize) -> Range<usize> {
        let start = (list_index.checked_sub(1)).map_or(0, |index| self.list_ends[index]);
        start as usize..self.list_ends[list_index] as usize
    }

    fn get_chunk(&self, index: usize) -> ChunkSlice<'_> {
        let previous =
            (index.checked_sub(1)).map_or_else(Default::default, |index| self.headers[index]);
        let header = self.headers[index];
        ChunkSlice {
            first_page: header.first_page,
            page_count: header.page_count,
            entry_bytes: header.entry_bytes,
            lsns: &self.lsns[previous.lsn_end as usize..header.lsn_end as usize],
            entries: &self.entries[previous.entry_end as usize..header.entry_end as usize],
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::btree_map;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn list_returns_exactly_its_versions(
            pages in btree_map(
                prop_oneof![8 => 0..4000_u32, 1 => any::<u32>(), 1 => u32::MAX - 9..],
                (prop_oneof![0..3_u64, any::<u64>()], any::<bool>()),
                0..2500,
            ),
        ) {
            let build_version = |page_number| {
                let &(lsn, is_image) = pages.get(&page_number)?;
                Some(PageVersion { page_number, lsn: Lsn(lsn), is_image })
            };
            let expected = Vec::from_iter(pages.keys().copied().filter_map(build_version));
            let list = PageList::from_versions(expected.clone()).unwrap();
            prop_assert!(list.is_valid());
            let neighbour = PageList::from_versions(expected[expected.len() / 2..].to_vec()).unwrap();
            let lists = PackedLists::from_lists(3, [neighbour, list, PageList::default()].into_iter().map(Some)).unwrap();
            prop_assert!(lists.iter_versions(1).eq(expected));
            for page in pages.keys().flat_map(|page| [page.wrapping_sub(1), *page, page.wrapping_add(1)]) {
                prop_assert_eq!(lists.find_version(1, page), build_version(page));
                prop_assert_eq!(lists.find_version(2, page), None);
            }
        }
    }
}
