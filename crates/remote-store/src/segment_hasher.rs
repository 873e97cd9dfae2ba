//! The digest of a segment whose bytes arrive in pieces.

use walbroker_core::SegmentSize;
use walbroker_core::store_verification::ObjectDigest;
use xxhash_rust::xxh3::Xxh3Default;

use crate::segments::{build_digest, get_block_bytes};

/// Computes [`crate::compute_segment_digest`] for consecutive segments.
pub struct SegmentHasher {
    segment_size: SegmentSize,
    block: Xxh3Default,
    block_length: u64,
    /// Those of the segment's complete blocks.
    checksums: Vec<u32>,
}

impl SegmentHasher {
    /// The first byte will be that of a segment.
    pub fn new(segment_size: SegmentSize) -> Self {
        Self {
            segment_size,
            block: Xxh3Default::new(),
            block_length: 0,
            checksums: Vec::new(),
        }
    }

    /// Calls `finish_segment` for each segment that `data` completes.
    pub fn add_bytes(&mut self, mut data: &[u8], mut finish_segment: impl FnMut(ObjectDigest)) {
        let (byte_count, block_bytes) = (
            self.segment_size.to_bytes(),
            get_block_bytes(self.segment_size),
        );
        while let Some((end, remainder)) =
            data.split_at_checked((block_bytes - self.block_length) as usize)
        {
            self.block.update(end);
            self.checksums.push(self.block.digest() as u32);
            self.block.reset();
            (self.block_length, data) = (0, remainder);
            if self.checksums.len() as u64 * block_bytes == byte_count {
                finish_segment(build_digest(
                    byte_count,
                    std::mem::take(&mut self.checksums),
                ));
            }
        }
        self.block.update(data);
        self.block_length += data.len() as u64;
    }
}
