//! Checksummed blocks, of which log files, run files and the parts of the manifest consist.

use std::fmt;
use std::ops::{Deref, DerefMut, Range};

use serde::{Deserialize, Serialize};

use crate::StoreError;

/// The unit of I/O. A block is written once, so a torn write cannot damage an earlier batch.
pub(crate) const BLOCK_SIZE: usize = 4096;
/// The bytes of a block that precede its checksum. Offsets in the index count only these.
pub(crate) const PAYLOAD_SIZE: usize = BLOCK_SIZE - 4;

/// Names a file of blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum FileId {
    Log(u64),
    Run(u64),
    /// A part of the manifest. It has no extents, and shares its numbers with runs.
    Manifest(u64),
    /// The same blocks as the part with that number. Version 0.6.0 writes none.
    ManifestCopy(u64),
}

impl FileId {
    pub(crate) fn parse_name(name: &str) -> Option<Self> {
        let id = match name.split_once('.')? {
            (number, "log") => Self::Log(number.parse().ok()?),
            (number, "run") => Self::Run(number.parse().ok()?),
            (number, "manifest") => Self::Manifest(number.parse().ok()?),
            (number, "manifest-copy") => Self::ManifestCopy(number.parse().ok()?),
            _ => return None,
        };
        (id.to_string() == name).then_some(id)
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Log(number) => write!(formatter, "{number:012}.log"),
            Self::Run(number) => write!(formatter, "{number:012}.run"),
            Self::Manifest(number) => write!(formatter, "{number:012}.manifest"),
            Self::ManifestCopy(number) => write!(formatter, "{number:012}.manifest-copy"),
        }
    }
}

/// A file, and the random salt of the boot that wrote it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FileKey {
    pub(crate) id: FileId,
    pub(crate) salt: u64,
}

impl FileKey {
    /// Binds the checksum to the block's address, so that a misdirected write, a file of another
    /// store and the old content of a recycled file are all invalid.
    fn compute_checksum(self, block_index: usize, payload: &[u8]) -> [u8; 4] {
        let file_code = match self.id {
            FileId::Log(number) => number << 1,
            FileId::Run(number) | FileId::Manifest(number) | FileId::ManifestCopy(number) => {
                number << 1 | 1
            }
        };
        let address = u128::from(file_code) << 64 | block_index as u128;
        let mask = xxhash_rust::xxh3::xxh3_64_with_seed(&address.to_le_bytes(), self.salt);
        (crc_fast::crc32_iscsi(payload) ^ mask as u32).to_le_bytes()
    }

    pub(crate) fn is_block_valid(self, block_index: usize, block: &[u8]) -> bool {
        let (payload, checksum) = block.split_at(PAYLOAD_SIZE);
        checksum == self.compute_checksum(block_index, payload)
    }

    pub(crate) fn set_checksums(self, first_block_index: usize, blocks: &mut [u8]) {
        for (block_index, block) in (first_block_index..).zip(blocks.chunks_mut(BLOCK_SIZE)) {
            let (payload, checksum) = block.split_at_mut(PAYLOAD_SIZE);
            checksum.copy_from_slice(&self.compute_checksum(block_index, payload));
        }
    }
}

/// Returns the indexes of the blocks that contain a range of payload offsets.
pub(crate) fn get_block_range(payload_range: &Range<usize>) -> Range<usize> {
    payload_range.start / PAYLOAD_SIZE..payload_range.end.div_ceil(PAYLOAD_SIZE)
}

/// Whole blocks at an address that is aligned for direct I/O.
#[derive(Default)]
pub(crate) struct BlockBuffer {
    allocation: Vec<u8>,
    range: Range<usize>,
}

impl BlockBuffer {
    /// Sets the length. The content is unspecified afterwards.
    pub(crate) fn set_block_count(&mut self, block_count: usize) {
        let size = block_count * BLOCK_SIZE;
        if self.allocation.len() < size + BLOCK_SIZE {
            self.allocation = vec![0; size + BLOCK_SIZE];
        }
        let start = self.allocation.as_ptr().addr().wrapping_neg() % BLOCK_SIZE;
        self.range = start..start + size;
    }
}

impl Deref for BlockBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.allocation[self.range.clone()]
    }
}

impl DerefMut for BlockBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.allocation[self.range.clone()]
    }
}

/// Receives blocks whose checksums are not yet set.
pub(crate) trait BlockSink {
    /// Returns how many blocks the next write should have.
    fn get_write_block_count(&self) -> usize;

    /// Writes a non-empty prefix of `blocks` and returns its size in bytes.
    fn write_blocks(&mut self, blocks: &mut [u8]) -> Result<usize, StoreError>;
}

/// Packs a byte stream into blocks.
pub(crate) struct BlockWriter<Sink> {
    pub(crate) sink: Sink,
    buffer: BlockBuffer,
    length: usize,
}

impl<Sink: BlockSink> BlockWriter<Sink> {
    pub(crate) fn new(sink: Sink) -> Self {
        Self {
            sink,
            buffer: BlockBuffer::default(),
            length: 0,
        }
    }

    pub(crate) fn write_payload(&mut self, mut data: &[u8]) -> Result<(), StoreError> {
        while !data.is_empty() {
            if self.length == 0 {
                (self.buffer).set_block_count(self.sink.get_write_block_count());
            }
            let free_length = PAYLOAD_SIZE - self.length % BLOCK_SIZE;
            let (part, remainder) = data.split_at(data.len().min(free_length));
            self.buffer[self.length..][..part.len()].copy_from_slice(part);
            self.length += part.len();
            if part.len() == free_length {
                self.length += BLOCK_SIZE - PAYLOAD_SIZE;
            }
            if self.length == self.buffer.len() {
                self.flush_blocks()?;
            }
            data = remainder;
        }
        Ok(())
    }

    /// Pads the last block with zeros and passes all buffered blocks to the sink.
    pub(crate) fn flush_blocks(&mut self) -> Result<(), StoreError> {
        let end = self.length.next_multiple_of(BLOCK_SIZE);
        self.buffer[self.length..end].fill(0);
        self.length = 0;
        let mut start = 0;
        while start < end {
            start += self.sink.write_blocks(&mut self.buffer[start..end])?;
        }
        Ok(())
    }
}
