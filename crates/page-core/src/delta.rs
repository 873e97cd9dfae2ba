//! Changes to one page.
//!
//! An encoded delta is a sequence of patches, each `offset (2) | length (2) | data`. A later patch
//! overwrites an earlier one, so concatenating deltas composes them. A page image is a delta with
//! one patch over the whole page.

use std::ops::Range;

use smallvec::SmallVec;

use super::PAGE_SIZE;
use crate::changes::BufferPool;

const PATCH_HEADER_BYTES: usize = 4;

/// A delta of this size is merged instead of grown, which bounds a hot page's memory and read time.
const MERGE_THRESHOLD_BYTES: usize = PAGE_SIZE + PAGE_SIZE / 4;

/// A delta with more patches covers little of its page, so few later ones lie within them.
const MAX_SEARCHED_PATCH_COUNT: usize = 32;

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

/// Adds `deltas` to the delta in the first `delta_bytes` of `buffer`, and returns its new size. A patch within
/// an existing one overwrites that, and others follow it. Returns `None` and changes nothing if those do not fit.
pub fn try_extend_delta<'a>(
    buffer: &mut [u8],
    mut delta_bytes: usize,
    deltas: impl Deltas<'a>,
) -> Option<usize> {
    // The bytes of the page that each patch covers, and the index of its data in `buffer`.
    let mut ranges = SmallVec::<[(Range<usize>, usize); MAX_SEARCHED_PATCH_COUNT]>::new();
    let mut unread = &buffer[..delta_bytes];
    while ranges.len() < MAX_SEARCHED_PATCH_COUNT
        && let Some((offset, data)) = take_patch(&mut unread)
    {
        ranges.push((
            offset..offset + data.len(),
            delta_bytes - unread.len() - data.len(),
        ));
    }
    // An unsearched patch could hide a change of an earlier one.
    if !unread.is_empty() {
        ranges.clear();
    }
    let existing_count = ranges.len();
    let is_covered = |ranges: &[(Range<usize>, usize)], offset, data: &[u8]| {
        (ranges[..existing_count].iter())
            .any(|(range, _)| range.start <= offset && offset + data.len() <= range.end)
    };
    let patches = deltas.flat_map(|mut delta| std::iter::from_fn(move || take_patch(&mut delta)));
    let added_patches =
        (patches.clone()).filter(|&(offset, data)| !is_covered(&ranges, offset, data));
    let added_bytes: usize = added_patches
        .map(|(_, data)| PATCH_HEADER_BYTES + data.len())
        .sum();
    if delta_bytes + added_bytes > buffer.len() {
        return None;
    }
    for (offset, data) in patches {
        if is_covered(&ranges, offset, data) {
            // Any later patch of the same bytes would otherwise restore their old values.
            for (range, index) in &ranges {
                let (start, end) = (range.start.max(offset), range.end.min(offset + data.len()));
                if start < end {
                    buffer[index + start - range.start..][..end - start]
                        .copy_from_slice(&data[start - offset..end - offset]);
                }
            }
        } else {
            let index = delta_bytes + PATCH_HEADER_BYTES;
            buffer[delta_bytes..index].copy_from_slice(encode_header(offset, data).as_flattened());
            buffer[index..][..data.len()].copy_from_slice(data);
            ranges.push((offset..offset + data.len(), index));
            delta_bytes = index + data.len();
        }
    }
    Some(delta_bytes)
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
    output.extend_from_slice(encode_header(offset, data).as_flattened());
    output.extend_from_slice(data);
}

fn encode_header(offset: usize, data: &[u8]) -> [[u8; 2]; 2] {
    [offset, data.len()].map(|value| (value as u16).to_le_bytes())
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
        fn extended_delta_gives_the_same_page_or_is_unchanged(
            groups in vec(vec((0..600usize, 0..200usize), 0..5), 1..40),
            space_bytes in 0..10_000usize,
        ) {
            let (mut buffer, mut delta_bytes, mut expected) = (vec![0; space_bytes], 0, [1; PAGE_SIZE]);
            let mut values = 2..=u8::MAX;
            for patches in groups {
                let (mut delta, previous) = (Vec::new(), buffer.clone());
                for ((offset, length), value) in patches.into_iter().zip(&mut values) {
                    write_patch(&mut delta, offset, &vec![value; length]);
                }
                let Some(byte_count) = try_extend_delta(&mut buffer, delta_bytes, std::iter::once(&delta[..])) else {
                    prop_assert!(buffer == previous && delta_bytes + delta.len() > space_bytes);
                    continue;
                };
                delta_bytes = byte_count;
                let mut actual = [1; PAGE_SIZE];
                apply_delta(&delta, &mut expected);
                apply_delta(&buffer[..delta_bytes], &mut actual);
                prop_assert!(is_valid_delta(&buffer[..delta_bytes]) && actual == expected);
            }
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
    fn patch_within_an_existing_one_needs_no_space() {
        let encode_patch = |offset, data: &[u8]| {
            let mut delta = Vec::new();
            write_patch(&mut delta, offset, data);
            delta
        };
        let mut buffer = encode_patch(10, b"abcd");
        for (offset, expected) in [(9, None), (13, None), (12, Some(8))] {
            let delta = encode_patch(offset, b"xy");
            assert_eq!(
                try_extend_delta(&mut buffer, 8, std::iter::once(&delta[..])),
                expected
            );
        }
        assert_eq!(buffer, encode_patch(10, b"abxy"));
    }

    #[test]
    fn truncated_or_overlong_patch_is_invalid() {
        assert!(!is_valid_delta(&[0, 0, 2, 0, 9]));
        assert!(!is_valid_delta(&[0xFF, 0x1F, 2, 0, 9, 9]));
    }
}
