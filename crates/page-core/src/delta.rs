//! Changes to one page.
//!
//! An encoded delta is a sequence of patches, each `offset (2) | length (2) | data`. A later patch
//! overwrites an earlier one, so concatenating deltas composes them. A page image is a delta with
//! one patch over the whole page.

use super::PAGE_SIZE;
use crate::changes::BufferPool;

const PATCH_HEADER_BYTES: usize = 4;

/// A delta of this size is merged instead of grown, which bounds a hot page's memory and read time.
const MERGE_THRESHOLD_BYTES: usize = PAGE_SIZE + PAGE_SIZE / 4;

/// Encoded deltas of one page, oldest first.
pub trait Deltas<'a>: DoubleEndedIterator<Item = &'a [u8]> + Clone {}

impl<'a, T: DoubleEndedIterator<Item = &'a [u8]> + Clone> Deltas<'a> for T {}

/// The updates of one page since a checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PageDelta {
    encoded: Vec<u8>,
}

impl PageDelta {
    /// Overwrites the bytes from `offset` with `data`.
    ///
    /// # Panics
    /// If `data` extends beyond the page.
    pub fn push_patch(&mut self, offset: u16, data: &[u8]) {
        self.push_pooled_patch(&mut BufferPool::new(0), offset, data);
    }

    pub(super) fn push_pooled_patch(&mut self, pool: &mut BufferPool, offset: u16, data: &[u8]) {
        assert!(usize::from(offset) + data.len() <= PAGE_SIZE);
        if data.len() == PAGE_SIZE {
            self.encoded.clear();
        }
        self.reserve_bytes(pool, PATCH_HEADER_BYTES + data.len());
        write_patch(&mut self.encoded, offset.into(), data);
    }

    /// Adds encoded `deltas`, oldest first.
    pub(super) fn append_deltas<'a>(&mut self, pool: &mut BufferPool, deltas: impl Deltas<'a>) {
        let byte_count = deltas.clone().map(<[u8]>::len).sum();
        if byte_count > MERGE_THRESHOLD_BYTES {
            let mut merger = DeltaMerger::default();
            merger.add_delta(&self.encoded);
            deltas.for_each(|delta| merger.add_delta(delta));
            self.encoded.clear();
            return merger.finish_delta(&mut self.encoded);
        }
        self.reserve_bytes(pool, byte_count);
        deltas.for_each(|delta| self.encoded.extend_from_slice(delta));
    }

    fn reserve_bytes(&mut self, pool: &mut BufferPool, byte_count: usize) {
        let required_bytes = self.encoded.len() + byte_count;
        if required_bytes <= self.encoded.capacity() {
            return;
        }
        if required_bytes > MERGE_THRESHOLD_BYTES {
            let mut merger = DeltaMerger::default();
            merger.add_delta(&self.encoded);
            self.encoded.clear();
            merger.finish_delta(&mut self.encoded);
        }
        // Spare capacity counts against `memory_limit`, so it does not double.
        let length = self.encoded.len();
        let grown_bytes = (length + length / 2).min(MERGE_THRESHOLD_BYTES);
        if length + byte_count > self.encoded.capacity() {
            let mut grown = pool.take_buffer(grown_bytes.max(length + byte_count));
            grown.extend_from_slice(&self.encoded);
            pool.return_buffer(std::mem::replace(&mut self.encoded, grown));
        }
    }

    pub(super) fn into_buffer(self) -> Vec<u8> {
        self.encoded
    }

    /// Returns the encoded delta.
    pub fn as_bytes(&self) -> &[u8] {
        &self.encoded
    }

    pub(super) fn get_allocated_bytes(&self) -> usize {
        self.encoded.capacity()
    }
}

/// Combines deltas of one page into a delta without overwritten bytes.
#[derive(Clone, Debug)]
pub struct DeltaMerger {
    page: [u8; PAGE_SIZE],
    /// One bit for each byte of `page` that a patch has written.
    coverage: [u64; PAGE_SIZE / 64],
}

impl Default for DeltaMerger {
    fn default() -> Self {
        Self {
            page: [0; _],
            coverage: [0; _],
        }
    }
}

impl DeltaMerger {
    /// Adds a delta that is newer than those added before.
    pub fn add_delta(&mut self, mut delta: &[u8]) {
        while let Some((start, data)) = take_patch(&mut delta) {
            let Some(last) = data.len().checked_sub(1).map(|index| start + index) else {
                continue;
            };
            self.page[start..=last].copy_from_slice(data);
            let (first_mask, last_mask) = (u64::MAX << (start % 64), u64::MAX >> (63 - last % 64));
            match &mut self.coverage[start / 64..=last / 64] {
                [first_word, words @ .., last_word] => {
                    *first_word |= first_mask;
                    words.fill(u64::MAX);
                    *last_word |= last_mask;
                }
                words => words[0] |= first_mask & last_mask,
            }
        }
    }

    /// Appends to `output` the combination of `deltas`, oldest first. See [`Self::finish_delta`].
    pub fn merge_deltas<'a>(&mut self, deltas: impl Deltas<'a>, output: &mut Vec<u8>) {
        let deltas = deltas.filter(|delta| !delta.is_empty());
        if let Some(later_count) = deltas.clone().rev().position(is_image) {
            let mut deltas = deltas.clone().skip(deltas.count() - later_count - 1);
            output.extend(deltas.next().expect("the image was found"));
            let page = output
                .last_chunk_mut()
                .expect("the image ends with its page");
            return deltas.for_each(|delta| apply_delta(delta, page));
        }
        // One patch overwrites nothing.
        let mut later = deltas.clone();
        if let (Some(first), None) = (later.next(), later.next())
            && take_patch(&mut { first })
                .is_some_and(|(_, data)| PATCH_HEADER_BYTES + data.len() == first.len())
        {
            return output.extend_from_slice(first);
        }
        deltas.for_each(|delta| self.add_delta(delta));
        self.finish_delta(output);
    }

    /// Appends the combined delta to `output` and resets the merger. It fills no gap with zeros,
    /// because a branch's deltas overwrite inherited pages.
    pub fn finish_delta(&mut self, output: &mut Vec<u8>) {
        let mut start = self.find_byte(0, true);
        while start < PAGE_SIZE {
            let end = self.find_byte(start, false);
            write_patch(output, start, &self.page[start..end]);
            start = self.find_byte(end, true);
        }
        self.coverage.fill(0);
    }

    /// Returns the first offset from `offset` whose coverage is `is_covered`, or the page size.
    fn find_byte(&self, mut offset: usize, is_covered: bool) -> usize {
        while let Some(&word) = self.coverage.get(offset / 64) {
            let matches = (if is_covered { word } else { !word }) >> (offset % 64);
            if matches != 0 {
                return offset + matches.trailing_zeros() as usize;
            }
            offset += 64 - offset % 64;
        }
        PAGE_SIZE
    }
}

/// Writes the patches of an encoded delta into `page`.
pub fn apply_delta(mut delta: &[u8], page: &mut [u8; PAGE_SIZE]) {
    while let Some((offset, data)) = take_patch(&mut delta) {
        page[offset..][..data.len()].copy_from_slice(data);
    }
}

/// Returns whether `delta` has a patch over the whole page, which replaces all older deltas.
pub fn has_page_image(mut delta: &[u8]) -> bool {
    while delta.len() > PAGE_SIZE
        && let Some((_, data)) = take_patch(&mut delta)
    {
        if data.len() == PAGE_SIZE {
            return true;
        }
    }
    false
}

/// Returns the page of a `delta` that is nothing but one patch over the whole page.
pub fn find_page_image_mut(delta: &mut [u8]) -> Option<&mut [u8; PAGE_SIZE]> {
    is_image(delta).then(|| delta.last_chunk_mut())?
}

fn is_image(delta: &[u8]) -> bool {
    delta.len() == PATCH_HEADER_BYTES + PAGE_SIZE && has_page_image(delta)
}

/// Returns whether `delta` consists of whole patches that lie within a page.
pub fn is_valid_delta(mut delta: &[u8]) -> bool {
    while take_patch(&mut delta).is_some() {}
    delta.is_empty()
}

pub(super) fn write_patch(output: &mut Vec<u8>, offset: usize, data: &[u8]) {
    output.reserve(PATCH_HEADER_BYTES + data.len());
    output.extend_from_slice(&(offset as u16).to_le_bytes());
    output.extend_from_slice(&(data.len() as u16).to_le_bytes());
    output.extend_from_slice(data);
}

fn take_patch<'a>(delta: &mut &'a [u8]) -> Option<(usize, &'a [u8])> {
    let (offset, rest) = delta.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let offset = usize::from(u16::from_le_bytes(*offset));
    let (data, rest) = rest.split_at_checked(u16::from_le_bytes(*length).into())?;
    if offset + data.len() > PAGE_SIZE {
        return None;
    }
    *delta = rest;
    Some((offset, data))
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::create_proptest_config;

    proptest! {
        #![proptest_config(create_proptest_config())]

        #[test]
        fn merged_deltas_give_the_same_page(
            patches in vec((0..PAGE_SIZE, prop_oneof![Just(0), Just(PAGE_SIZE), 0..200usize, 0..PAGE_SIZE]), 0..6),
        ) {
            let mut expected = [1; PAGE_SIZE];
            let (mut actual, mut merged, mut deltas) = (expected, vec![7], Vec::new());
            for ((offset, length), value) in patches.into_iter().zip(2..) {
                let (offset, mut delta) = (offset.min(PAGE_SIZE - length), Vec::new());
                expected[offset..][..length].fill(value);
                write_patch(&mut delta, offset, &vec![value; length]);
                deltas.extend([delta, Vec::new()]);
            }
            DeltaMerger::default().merge_deltas(deltas.iter().map(Vec::as_slice), &mut merged);
            apply_delta(&merged[1..], &mut actual);
            prop_assert!(merged[0] == 7 && is_valid_delta(&merged[1..]) && actual == expected);
        }

        #[test]
        fn merging_preserves_the_page(
            patches in vec((0..PAGE_SIZE, 0..PAGE_SIZE, 0..13u32, any::<u8>()), 0..200),
        ) {
            let older_page = [1; PAGE_SIZE];
            let mut expected = older_page;
            let mut delta = PageDelta::default();
            for (offset, length, shift, value) in patches {
                let data = vec![value; (length >> shift).min(PAGE_SIZE - offset)];
                expected[offset..][..data.len()].copy_from_slice(&data);
                delta.push_patch(offset as u16, &data);
                prop_assert!(delta.get_allocated_bytes() <= 8 * PAGE_SIZE);
            }
            let mut merger = DeltaMerger::default();
            merger.add_delta(delta.as_bytes());
            let (mut merged, mut remainder) = (Vec::new(), Vec::new());
            merger.finish_delta(&mut merged);
            merger.finish_delta(&mut remainder);
            for encoded in [delta.as_bytes(), &merged] {
                let mut page = older_page;
                apply_delta(encoded, &mut page);
                prop_assert!(is_valid_delta(encoded) && page == expected);
            }
            prop_assert!(remainder.is_empty());
        }
    }

    #[test]
    fn truncated_or_overlong_patch_is_invalid() {
        assert!(!is_valid_delta(&[0, 0, 2, 0, 9]));
        assert!(!is_valid_delta(&[0xFF, 0x1F, 2, 0, 9, 9]));
    }
}
