//! The compressed form of a segment: an index in a skippable zstd frame, and then one zstd frame for
//! each checksum block. `zstd -d` therefore restores the log's bytes, and a range needs only its frames.

use std::io::Cursor;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use walbroker_core::SegmentSize;
use zstd::bulk::{Compressor, Decompressor};

use crate::StoreError;
use crate::envelope::Envelope;
use crate::segments::get_block_bytes;

/// The index of 128 frames ends within this prefix of an object.
pub(crate) const MAX_INDEX_BYTES: u64 = 1024;
const SKIPPABLE_MAGIC: [u8; 4] = 0x184D_2A50_u32.to_le_bytes();
const ENVELOPE: Envelope = Envelope {
    magic: *b"WBSZ",
    version: 1,
};
/// See `journal/compressed-segments.md`.
const COMPRESSION_LEVEL: i32 = 1;

#[derive(Serialize, Deserialize)]
struct StoredIndex {
    segment_size: SegmentSize,
    frame_sizes: Vec<u32>,
}

/// Where each block of a compressed segment is.
#[derive(Debug)]
pub(crate) struct FrameIndex {
    pub(crate) segment_size: SegmentSize,
    /// The start of each frame, and the end of the object.
    offsets: Vec<u64>,
}

impl FrameIndex {
    /// Returns `None` unless `prefix` starts a compressed segment of exactly `object_bytes`. That is
    /// less than its segment size, so no log's bytes can pass for an index.
    pub(crate) fn decode(prefix: &[u8], object_bytes: u64) -> Option<Self> {
        let (length, body) = prefix.strip_prefix(&SKIPPABLE_MAGIC)?.split_first_chunk()?;
        let (body, frames) = body.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        let StoredIndex {
            segment_size,
            frame_sizes,
        } = ENVELOPE.decode_value("", body).ok()?;
        let mut offsets = vec![(prefix.len() - frames.len()) as u64];
        for (index, size) in frame_sizes.iter().enumerate() {
            offsets.push(offsets[index] + u64::from(*size));
        }
        let segment_bytes = segment_size.to_bytes();
        let is_valid = frame_sizes.len() as u64 * get_block_bytes(segment_size) == segment_bytes
            && offsets.last() == Some(&object_bytes)
            && object_bytes < segment_bytes;
        is_valid.then_some(Self {
            segment_size,
            offsets,
        })
    }

    pub(crate) fn get_object_bytes(&self) -> u64 {
        self.offsets[self.offsets.len() - 1]
    }

    /// Returns the part of the object that holds `blocks`, an aligned range of the segment.
    pub(crate) fn get_object_range(&self, blocks: &Range<u64>) -> Range<u64> {
        let get_offset =
            |offset| self.offsets[(offset / get_block_bytes(self.segment_size)) as usize];
        get_offset(blocks.start)..get_offset(blocks.end)
    }
}

/// Returns the `byte_count` bytes of `frames`. Errors name `key`.
pub(crate) fn decompress_frames(
    key: &str,
    frames: &[u8],
    byte_count: u64,
) -> Result<Bytes, StoreError> {
    let data = zstd::bulk::decompress(frames, byte_count as usize)
        .map_err(|error| StoreError::from_corruption(key, error))?;
    if data.len() as u64 != byte_count {
        let reason = format!("its frames hold {} bytes, not {byte_count}", data.len());
        return Err(StoreError::from_corruption(key, reason));
    }
    Ok(data.into())
}

/// Returns the log's bytes in `object`, which may have either form.
pub(crate) fn decode_segment(
    key: &str,
    segment_size: SegmentSize,
    object: Bytes,
) -> Result<Bytes, StoreError> {
    let (object_bytes, segment_bytes) = (object.len() as u64, segment_size.to_bytes());
    if object_bytes == segment_bytes {
        return Ok(object);
    }
    FrameIndex::decode(&object, object_bytes)
        .filter(|index| index.segment_size == segment_size)
        .ok_or_else(|| create_size_error(key, object_bytes, segment_size))?;
    decompress_frames(key, &object, segment_bytes)
}

pub(crate) fn create_size_error(
    key: &str,
    byte_count: u64,
    segment_size: SegmentSize,
) -> StoreError {
    let expected_bytes = segment_size.to_bytes();
    let reason = format!("it has {byte_count} bytes, but segment_size is {expected_bytes}");
    StoreError::from_corruption(key, reason)
}

/// Returns the compressed form of `data`, unless that saves less than an eighth.
pub(crate) fn compress_segment(segment_size: SegmentSize, data: &[u8]) -> Option<Bytes> {
    let block_bytes = get_block_bytes(segment_size) as usize;
    let max_bytes = data.len() / 8 * 7;
    let (mut compressor, mut decompressor) = (
        Compressor::new(COMPRESSION_LEVEL).ok()?,
        Decompressor::new().ok()?,
    );
    compressor.include_checksum(true).ok()?;
    // The index is written last, into the end of this prefix.
    let start = MAX_INDEX_BYTES as usize;
    let max_frame_bytes = zstd::zstd_safe::compress_bound(block_bytes);
    // Growth would copy it into fresh pages several times. Unused pages are never touched.
    let mut object = Vec::with_capacity(start + max_bytes + max_frame_bytes);
    object.resize(start, 0);
    let mut frame_sizes = Vec::new();
    for block in data.chunks(block_bytes) {
        let position = object.len() as u64;
        let mut output = Cursor::new(&mut object);
        output.set_position(position);
        frame_sizes.push(compressor.compress_to_buffer(block, &mut output).ok()? as u32);
        if object.len() - start > max_bytes {
            return None;
        }
    }
    // Replicas discard their bytes once the store has the checksums of `data`, and the store verifies
    // only the frames. This comparison connects the two.
    let (mut frames, mut restored) = (&object[start..], Vec::with_capacity(block_bytes));
    for (block, size) in data.chunks(block_bytes).zip(&frame_sizes) {
        let frame = frames.split_off(..*size as usize)?;
        decompressor
            .decompress_to_buffer(frame, &mut restored)
            .ok()?;
        (restored == block).then_some(())?;
    }
    let index = ENVELOPE.encode_value(&StoredIndex {
        segment_size,
        frame_sizes,
    });
    let length = (index.len() as u32).to_le_bytes();
    let header = [&SKIPPABLE_MAGIC, &length, &index[..]].concat();
    let offset = start - header.len();
    object[offset..start].copy_from_slice(&header);
    Some(Bytes::from(object).slice(offset..)).filter(|object| object.len() <= max_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn generate_segment(byte_count: usize, mask: u8) -> (SegmentSize, Vec<u8>) {
        let mut data = vec![0; byte_count];
        rand::fill(&mut data[..]);
        data.iter_mut().for_each(|byte| *byte &= mask);
        ((byte_count as u64).try_into().unwrap(), data)
    }

    #[test]
    fn standard_decoder_and_each_frame_restore_the_log() {
        for byte_count in [1 << 10, 1 << 16, 1 << 18, 1 << 24] {
            let (size, data) = generate_segment(byte_count, 0x0f);
            let object = compress_segment(size, &data).unwrap();
            assert!(zstd::decode_all(&object[..]).unwrap() == data);
            let prefix = &object[..object.len().min(MAX_INDEX_BYTES as usize)];
            let index = FrameIndex::decode(prefix, object.len() as u64).unwrap();
            let block_bytes = get_block_bytes(size);
            for (number, block) in (0..).zip(data.chunks(block_bytes as usize)) {
                let range =
                    index.get_object_range(&(number * block_bytes..(number + 1) * block_bytes));
                let frame = &object[range.start as usize..range.end as usize];
                assert!(decompress_frames("key", frame, block_bytes).unwrap() == block);
            }
        }
    }

    #[test]
    fn only_a_segment_that_shrinks_by_an_eighth_is_compressed() {
        let (size, mut data) = generate_segment(1 << 20, 0xff);
        assert!(compress_segment(size, &data).is_none());
        data[15 << 16..].fill(0);
        assert!(compress_segment(size, &data).is_none());
        data[13 << 16..].fill(0);
        assert!(compress_segment(size, &data).is_some());
    }

    #[test]
    fn damaged_object_never_decodes_to_other_bytes() {
        let (size, data) = generate_segment(1 << 10, 0x03);
        let object = compress_segment(size, &data).unwrap();
        for offset in 0..object.len() {
            assert!(decode_segment("key", size, object.slice(..offset)).is_err());
            let mut damaged = object.to_vec();
            damaged[offset] ^= 1;
            // The format has bits that a decoder ignores.
            let result = decode_segment("key", size, damaged.into());
            assert!(result.ok().is_none_or(|decoded| decoded == data));
        }
    }

    #[test]
    fn log_that_starts_with_a_compressed_segment_is_not_decoded() {
        let (size, data) = generate_segment(1 << 16, 0x03);
        let mut log = compress_segment(size, &data).unwrap().to_vec();
        log.resize(data.len(), 0);
        assert!(decode_segment("key", size, log.clone().into()).unwrap() == log);
    }
}
