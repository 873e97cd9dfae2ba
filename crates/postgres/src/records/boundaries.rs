//! Finds the end of the last complete record in a stream of WAL.
//!
//! Each page says how much of an earlier record it continues, so no state crosses a page.

use walbroker_core::{Lsn, SegmentSize};

use super::{
    CONTINUATION_FLAG, FIELD_BYTES, PAGE_ADDRESS_OFFSET, PAGE_FLAGS_OFFSET, PAGE_REMAINDER_OFFSET,
    PageLayout, RECORD_ALIGNMENT, SEGMENT_HEADER_BYTES,
};

/// The page sizes that PostgreSQL can be built with.
const MIN_PAGE_BYTES: u64 = 1 << 10;
const MAX_PAGE_BYTES: u64 = 64 << 10;

pub(crate) struct RecordScanner {
    layout: PageLayout,
    page_lsn: Lsn,
    /// The received prefix of the page at `page_lsn`.
    page: Vec<u8>,
    complete_lsn: Lsn,
}

impl RecordScanner {
    /// Starts at `segment_lsn`, where a header states the page size.
    pub(crate) fn new(segment_lsn: Lsn, segment_size: SegmentSize) -> Self {
        Self {
            layout: PageLayout {
                page_bytes: MIN_PAGE_BYTES,
                segment_size,
            },
            page_lsn: segment_lsn,
            page: Vec::new(),
            complete_lsn: segment_lsn,
        }
    }

    /// Adds the next bytes, and returns the LSN below which no record is incomplete.
    pub(crate) fn scan_data(&mut self, mut data: &[u8]) -> Lsn {
        while !data.is_empty() {
            let free_bytes = self.layout.page_bytes as usize - self.page.len();
            let (part, remainder) = data.split_at(free_bytes.min(data.len()));
            self.page.extend_from_slice(part);
            data = remainder;
            self.update_page_size();
            self.scan_page();
            if self.page.len() as u64 == self.layout.page_bytes {
                self.page_lsn = self.page_lsn + self.layout.page_bytes;
                self.page.clear();
            }
        }
        self.complete_lsn
    }

    fn read_field<const N: usize>(&self, offset: u64) -> Option<[u8; N]> {
        self.page.get(offset as usize..)?.first_chunk().copied()
    }

    fn read_length(&self, offset: u64) -> Option<u64> {
        Some(u32::from_ne_bytes(self.read_field(offset)?).into())
    }

    fn update_page_size(&mut self) {
        let sizes = self.layout.page_bytes..=MAX_PAGE_BYTES;
        if self.layout.segment_size.round_down(self.page_lsn) == self.page_lsn
            && let Some(byte_count) = self.read_length(SEGMENT_HEADER_BYTES - FIELD_BYTES)
            && byte_count.is_power_of_two()
            && sizes.contains(&byte_count)
        {
            self.layout.page_bytes = byte_count;
        }
    }

    fn scan_page(&mut self) -> Option<()> {
        let page_end_lsn = self.page_lsn + self.page.len() as u64;
        let mut lsn = self.layout.skip_header(self.page_lsn);
        // A WAL switch fills its segment with zeros, page headers included.
        if u64::from_ne_bytes(self.read_field(PAGE_ADDRESS_OFFSET)?) != self.page_lsn.0 {
            self.complete_lsn = page_end_lsn;
            return None;
        }
        let flags = u16::from_ne_bytes(self.read_field(PAGE_FLAGS_OFFSET)?);
        let mut byte_count = if flags & CONTINUATION_FLAG == 0 {
            self.read_length(lsn - self.page_lsn)?
        } else {
            self.read_length(PAGE_REMAINDER_OFFSET)?
        };
        while byte_count > 0 {
            if lsn + byte_count > page_end_lsn {
                return None;
            }
            lsn = Lsn((lsn.0 + byte_count).next_multiple_of(RECORD_ALIGNMENT));
            self.complete_lsn = lsn.min(page_end_lsn);
            byte_count = self.read_length(lsn - self.page_lsn)?;
        }
        self.complete_lsn = page_end_lsn;
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEGMENT_BYTES: usize = 1 << 20;
    const PAGE_BYTES: usize = 8192;

    /// WAL from the second segment on, and the offset after each complete record.
    #[derive(Default)]
    struct Log {
        bytes: Vec<u8>,
        ends: Vec<usize>,
    }

    impl Log {
        fn add_page_header(&mut self, remaining_bytes: usize) {
            let offset = self.bytes.len();
            if offset.is_multiple_of(PAGE_BYTES) {
                self.bytes
                    .extend([0x10, 0xD1, u8::from(remaining_bytes > 0), 0, 1, 0, 0, 0]);
                self.bytes
                    .extend(((SEGMENT_BYTES + offset) as u64).to_ne_bytes());
                self.bytes.extend((remaining_bytes as u64).to_ne_bytes());
                if offset.is_multiple_of(SEGMENT_BYTES) {
                    self.bytes.extend([7; 12]);
                    self.bytes.extend((PAGE_BYTES as u32).to_ne_bytes());
                }
            }
        }

        fn add_record(&mut self, byte_count: usize) {
            self.add_page_header(0);
            self.bytes.extend((byte_count as u32).to_ne_bytes());
            for remaining_bytes in (1..=byte_count - 4).rev() {
                self.add_page_header(remaining_bytes);
                self.bytes.push(0xFF);
            }
            self.bytes.resize(self.bytes.len().next_multiple_of(8), 0);
            self.ends.push(self.bytes.len());
        }

        /// Returns the scanner's result after each chunk of `chunk_bytes`, with the bytes so far.
        fn scan_chunks(&self, chunk_bytes: usize) -> Vec<(usize, usize)> {
            let start_lsn = Lsn(SEGMENT_BYTES as u64);
            let mut scanner = RecordScanner::new(start_lsn, start_lsn.0.try_into().unwrap());
            let scan_chunk = |(index, chunk): (usize, &[u8])| {
                let complete_bytes = scanner.scan_data(chunk) - start_lsn;
                (index * chunk_bytes + chunk.len(), complete_bytes as usize)
            };
            self.bytes
                .chunks(chunk_bytes)
                .enumerate()
                .map(scan_chunk)
                .collect()
        }
    }

    #[test]
    fn result_is_the_last_record_end_for_every_chunk_size() {
        let mut log = Log::default();
        // The second record ends with its page, and the last large one spans a segment boundary.
        for byte_count in [112, PAGE_BYTES - 152, 24, 30_001, 57, SEGMENT_BYTES, 100] {
            log.add_record(byte_count);
        }
        // A crash aborts a record at a page boundary.
        log.add_record(20_000);
        log.bytes
            .truncate(log.ends.pop().unwrap() / PAGE_BYTES * PAGE_BYTES);
        log.add_record(42);
        for chunk_bytes in [8, 1000, PAGE_BYTES, 3 * SEGMENT_BYTES] {
            for (received_bytes, actual) in log.scan_chunks(chunk_bytes) {
                let expected = log.ends.iter().rfind(|&&end| end <= received_bytes);
                assert_eq!(
                    actual,
                    *expected.unwrap_or(&0),
                    "after {received_bytes} bytes"
                );
            }
        }
    }

    #[test]
    fn padding_of_a_wal_switch_is_complete() {
        let mut log = Log::default();
        log.add_record(24);
        log.bytes.resize(SEGMENT_BYTES, 0);
        for (received_bytes, actual) in log.scan_chunks(4096) {
            assert_eq!(actual, received_bytes);
        }
    }
}
