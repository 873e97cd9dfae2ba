//! Self-synchronizing framing of page records in a timeline's byte stream.
//!
//! ```text
//! header: marker (2) | body length (2) | first link (2)
//! body:   checksum (4) | page number (4) | offset (2) | data | kind (1)
//! ```
//!
//! The marker occurs nowhere else in a frame. The encoder overwrites each occurrence in the body
//! with a link to the next one, so escaping adds no bytes. Lengths, links and the kind use only
//! bytes below 0x80, which cannot be part of a marker.
//!
//! Valid frames therefore never overlap, and whether a frame is valid depends on its own bytes
//! alone. A torn record or foreign bytes can neither hide nor delay the record that follows.

use std::sync::LazyLock;

use memchr::memmem::Finder;
use xxhash_rust::xxh3::xxh3_64;

use super::PAGE_SIZE;

/// Neither byte occurs in UTF-8 text.
const MARKER: [u8; 2] = [0xF5, 0xC1];
const HEADER_BYTES: usize = 6;
const LENGTH_INDEX: usize = 2;
const FIRST_LINK_INDEX: usize = 4;
const CHECKSUM_END: usize = HEADER_BYTES + 4;

// The kind is also the format version. It comes last, so that the first byte of the next marker
// cannot complete a frame that lacks only its last byte.
const KIND_UPDATE: u8 = 1;
const KIND_FILLER: u8 = 2;

/// The encoded size of a record is the length of its data plus this.
pub const RECORD_OVERHEAD_BYTES: usize = CHECKSUM_END + 4 + 2 + 1;

/// The limit on the encoded size of a record.
pub const MAX_RECORD_BYTES: usize = RECORD_OVERHEAD_BYTES + PAGE_SIZE;

static MARKER_FINDER: LazyLock<Finder<'static>> = LazyLock::new(|| Finder::new(&MARKER));

/// A log record that a page server understands.
///
/// ```
/// use walbroker_client_core::pages::{Record, RecordDecoder};
///
/// let record = Record::Update { page_number: 7, offset: 100, data: b"hello" };
/// let mut log = b"bytes that are not a record".to_vec();
/// record.encode_into(&mut log)?;
///
/// let mut record_count = 0;
/// let mut decoder = RecordDecoder::default();
/// for chunk in log.chunks(5) {
///     decoder.decode_chunk(chunk, |decoded, _| {
///         assert_eq!(decoded, record);
///         record_count += 1;
///     });
/// }
/// assert_eq!(record_count, 1);
/// # Ok::<(), walbroker_client_core::pages::RecordError>(())
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Record<'a> {
    /// Overwrites the bytes of a page from `offset` with `data`.
    Update {
        page_number: u32,
        offset: u16,
        data: &'a [u8],
    },
    /// Changes no page. `data` has at most [`PAGE_SIZE`] bytes.
    Filler { data: &'a [u8] },
}

/// The data of a record extends beyond the end of a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a record with {byte_count} bytes at offset {offset} exceeds the page size of {PAGE_SIZE}")]
pub struct RecordError {
    pub offset: u16,
    pub byte_count: usize,
}

impl Record<'_> {
    /// Appends the framed record to `output`, which is unchanged after an error.
    pub fn encode_into(&self, output: &mut Vec<u8>) -> Result<(), RecordError> {
        let (kind, page_number, offset, data) = match *self {
            Self::Update {
                page_number,
                offset,
                data,
            } => (KIND_UPDATE, page_number, offset, data),
            Self::Filler { data } => (KIND_FILLER, 0, 0, data),
        };
        let byte_count = data.len();
        if usize::from(offset) + byte_count > PAGE_SIZE {
            return Err(RecordError { offset, byte_count });
        }
        let start = output.len();
        let frame_bytes = RECORD_OVERHEAD_BYTES + byte_count;
        output.reserve(frame_bytes);
        output.extend_from_slice(&MARKER);
        output.resize(start + CHECKSUM_END, 0);
        output.extend_from_slice(&page_number.to_le_bytes());
        output.extend_from_slice(&offset.to_le_bytes());
        output.extend_from_slice(data);
        output.push(kind);

        let frame = &mut output[start..];
        write_number(frame, LENGTH_INDEX, frame_bytes - HEADER_BYTES);
        let checksum = compute_checksum(&frame[CHECKSUM_END..]);
        frame[HEADER_BYTES..CHECKSUM_END].copy_from_slice(&checksum);
        let mut link_index = FIRST_LINK_INDEX;
        while let Some(index) = find_marker(frame, link_index + 2) {
            write_number(frame, link_index, index);
            link_index = index;
        }
        write_number(frame, link_index, 0);
        Ok(())
    }
}

/// Extracts records from consecutive chunks of a log, and skips all other bytes.
///
/// The records do not depend on where chunks end. The only state is the partial record at the end
/// of the input, which is shorter than [`MAX_RECORD_BYTES`].
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct RecordDecoder {
    partial_record: Vec<u8>,
}

impl RecordDecoder {
    /// Returns the bytes at the end of the input that later bytes may complete to a record.
    pub fn get_partial_record(&self) -> &[u8] {
        &self.partial_record
    }

    /// Calls `handle_record` with each record that ends in `chunk`, and the offset of that end in
    /// `chunk`. Returns the number of bytes found to belong to no record.
    pub fn decode_chunk(
        &mut self,
        chunk: &[u8],
        mut handle_record: impl FnMut(Record<'_>, usize),
    ) -> usize {
        let mut joined = std::mem::take(&mut self.partial_record);
        let chunk_start = joined.len();
        let input = if joined.is_empty() {
            chunk
        } else {
            joined.extend_from_slice(chunk);
            &joined
        };

        let mut partial_start = input.len() - usize::from(input.last() == Some(&MARKER[0]));
        let mut record_bytes = 0;
        let mut unescaped = Vec::new();
        let mut next_marker = find_marker(input, 0);
        while let Some(start) = next_marker {
            next_marker = find_marker(input, start + MARKER.len());
            let candidate = &input[start..next_marker.unwrap_or(input.len())];
            let Some(frame_bytes) = get_required_bytes(candidate) else {
                continue;
            };
            if let Some(frame) = candidate.get(..frame_bytes) {
                if let Some(record) = unescape_frame(frame, &mut unescaped).and_then(parse_frame) {
                    record_bytes += frame_bytes;
                    handle_record(record, (start + frame_bytes).saturating_sub(chunk_start));
                }
            } else if next_marker.is_none() {
                partial_start = start;
            }
        }
        self.partial_record = input[partial_start..].to_vec();
        partial_start - record_bytes
    }
}

fn find_marker(bytes: &[u8], start: usize) -> Option<usize> {
    Some(start + MARKER_FINDER.find(&bytes[start..])?)
}

fn compute_checksum(bytes: &[u8]) -> [u8; 4] {
    (xxh3_64(bytes) as u32).to_le_bytes()
}

/// Writes a 14-bit number as two bytes of 7 bits.
fn write_number(frame: &mut [u8], index: usize, number: usize) {
    frame[index] = (number & 0x7F) as u8;
    frame[index + 1] = (number >> 7) as u8;
}

fn read_number(frame: &[u8], index: usize) -> Option<usize> {
    let &[low, high] = frame.get(index..)?.first_chunk()?;
    ((low | high) < 0x80).then_some(usize::from(low) | usize::from(high) << 7)
}

/// Returns how many bytes the frame at the start of `candidate` needs at least, or `None` if its
/// length field is invalid.
fn get_required_bytes(candidate: &[u8]) -> Option<usize> {
    if candidate.len() < HEADER_BYTES {
        return Some(RECORD_OVERHEAD_BYTES);
    }
    let frame_bytes = HEADER_BYTES + read_number(candidate, LENGTH_INDEX)?;
    (RECORD_OVERHEAD_BYTES..=MAX_RECORD_BYTES)
        .contains(&frame_bytes)
        .then_some(frame_bytes)
}

/// Restores the markers in the body, in `buffer` if there are any.
fn unescape_frame<'a>(frame: &'a [u8], buffer: &'a mut Vec<u8>) -> Option<&'a [u8]> {
    let mut index = read_number(frame, FIRST_LINK_INDEX)?;
    if index == 0 {
        return Some(frame);
    }
    frame.clone_into(buffer);
    let mut min_index = HEADER_BYTES;
    while index != 0 {
        let next_index = read_number(frame, index).filter(|_| index >= min_index)?;
        min_index = index + MARKER.len();
        buffer[index..min_index].copy_from_slice(&MARKER);
        index = next_index;
    }
    Some(buffer)
}

fn parse_frame(frame: &[u8]) -> Option<Record<'_>> {
    let (checksum, content) = frame[HEADER_BYTES..].split_first_chunk()?;
    let (page_number, rest) = content.split_first_chunk()?;
    let (offset, rest) = rest.split_first_chunk()?;
    let (&kind, data) = rest.split_last()?;
    let offset = u16::from_le_bytes(*offset);
    if *checksum != compute_checksum(content) || usize::from(offset) + data.len() > PAGE_SIZE {
        return None;
    }
    match kind {
        KIND_UPDATE => Some(Record::Update {
            page_number: u32::from_le_bytes(*page_number),
            offset,
            data,
        }),
        KIND_FILLER => Some(Record::Filler { data }),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn encode_record(record: Record<'_>) -> Vec<u8> {
        let mut frame = Vec::new();
        record.encode_into(&mut frame).unwrap();
        frame
    }

    /// Returns each record, encoded again, with its end in `log`, and the skipped byte count.
    fn decode_log(log: &[u8], chunk_bytes: usize) -> (Vec<(Vec<u8>, usize)>, usize) {
        let mut decoder = RecordDecoder::default();
        let mut records = Vec::new();
        let mut skipped_bytes = 0;
        for (index, chunk) in log.chunks(chunk_bytes).enumerate() {
            skipped_bytes += decoder.decode_chunk(chunk, |record, end| {
                records.push((encode_record(record), index * chunk_bytes + end));
            });
            assert!(decoder.get_partial_record().len() < MAX_RECORD_BYTES);
        }
        (records, skipped_bytes + decoder.get_partial_record().len())
    }

    /// Generates bytes with many markers and plausible length fields.
    fn generate_bytes() -> impl Strategy<Value = Vec<u8>> {
        let byte = prop_oneof![Just(MARKER[0]), Just(MARKER[1]), 0..20u8, any::<u8>()];
        vec(byte, 0..300)
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

        #[test]
        fn decodes_exactly_the_complete_records(
            pieces in vec((0..4, generate_bytes(), any::<u32>(), 0..7000u16, any::<Index>()), 0..20),
            chunk_bytes in 1..700usize,
        ) {
            let mut log = Vec::new();
            let mut expected = Vec::new();
            for &(kind, ref data, page_number, offset, cut) in &pieces {
                let frame = encode_record(match kind {
                    0 => Record::Filler { data },
                    _ => Record::Update { page_number, offset, data },
                });
                match kind {
                    0 | 1 => {
                        prop_assert_eq!(frame.len(), data.len() + RECORD_OVERHEAD_BYTES);
                        log.extend_from_slice(&frame);
                        expected.push((frame, log.len()));
                    }
                    2 => log.extend_from_slice(&frame[..cut.index(frame.len())]),
                    // The first byte is not a kind, so it completes no torn record.
                    _ => log.extend([0x7F].iter().chain(data)),
                }
            }
            let record_bytes: usize = expected.iter().map(|(frame, _)| frame.len()).sum();
            prop_assert_eq!(decode_log(&log, chunk_bytes), (expected, log.len() - record_bytes));
        }

        #[test]
        fn rejects_a_flipped_bit(data in generate_bytes(), index: Index, bit in 0..8u8) {
            let mut frame = encode_record(Record::Filler { data: &data });
            *index.get_mut(&mut frame) ^= 1u8 << bit;
            prop_assert_eq!(decode_log(&frame, 64), (Vec::new(), frame.len()));
        }
    }

    #[test]
    fn short_record_after_a_torn_record_is_decoded_at_once() {
        let data = MARKER.repeat(PAGE_SIZE / 2);
        let torn = encode_record(Record::Filler { data: &data });
        assert_eq!(decode_log(&torn, 1000).0, [(torn.clone(), torn.len())]);
        let short = encode_record(Record::Filler { data: b"" });
        for cut in 0..torn.len() {
            let log = [&torn[..cut], &short].concat();
            assert_eq!(decode_log(&log, 4096).0, [(short.clone(), log.len())]);
        }
    }

    #[test]
    fn record_inside_the_data_of_a_torn_record_is_not_decoded() {
        let inner = encode_record(Record::Filler { data: b"inner" });
        let outer = encode_record(Record::Filler { data: &inner });
        assert_eq!(decode_log(&outer[..outer.len() - 1], 7).0, []);
    }

    #[test]
    fn refuses_data_beyond_the_page() {
        let record = Record::Update {
            page_number: 0,
            offset: 8191,
            data: b"ab",
        };
        let mut output = Vec::new();
        assert!(record.encode_into(&mut output).is_err());
        assert!(output.is_empty());
    }
}
