//! A Bloom filter over the pages of one block.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::block::PageKey;

/// With 4 bits set per page, about 1.5% of the absent pages match.
const PAGES_PER_WORD: usize = 6;
const BITS_PER_PAGE: u32 = 4;

/// A small run spans almost all pages but holds few of them, so without a filter a read would fetch
/// a block of every run. The hash is part of the stored format.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct PageFilter {
    words: Box<[u64]>,
}

impl PageFilter {
    pub(super) fn new(pages: impl ExactSizeIterator<Item = PageKey>) -> Self {
        let mut filter = Self {
            words: vec![0; pages.len().div_ceil(PAGES_PER_WORD)].into(),
        };
        for page in pages {
            let (index, mask) = filter.locate_bits(page);
            filter.words[index] |= mask;
        }
        filter
    }

    pub(super) fn may_contain(&self, page: PageKey) -> bool {
        let (index, mask) = self.locate_bits(page);
        self.words.get(index).is_none_or(|word| word & mask == mask)
    }

    fn locate_bits(&self, page: PageKey) -> (usize, u64) {
        let hash = xxh3_64_with_seed(
            &u128::from(page.timeline).to_le_bytes(),
            page.page_number.into(),
        );
        let index = ((hash >> 32) * self.words.len() as u64) >> 32;
        let mask = (0..BITS_PER_PAGE).fold(0, |mask, bit| mask | 1 << ((hash >> (6 * bit)) % 64));
        (index as usize, mask)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_every_present_page_and_few_absent_ones() {
        let create_key = |page_number| PageKey {
            timeline: 7.into(),
            page_number,
        };
        let filter = PageFilter::new((0..150).map(create_key));
        assert!(
            (0..150)
                .map(create_key)
                .all(|page| filter.may_contain(page))
        );
        let match_count = (150..10_150)
            .map(create_key)
            .filter(|&page| filter.may_contain(page))
            .count();
        assert!(match_count < 250, "{match_count} false positives");
    }
}
