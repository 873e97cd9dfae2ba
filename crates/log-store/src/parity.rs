//! The parity blocks that follow the entries of a manifest part.
//!
//! A start has no other copy of a part. Parity block `i` is the XOR of the payloads whose index is `i`
//! modulo [`STRIPE_COUNT`], so any damaged range of that many blocks can be restored.

use crate::block::{BLOCK_SIZE, PAYLOAD_SIZE};
use crate::directory::{Directory, ReadRequest, ReadWindow};
use crate::manifest_parts::Part;
use crate::{OpenMode, StoreError};

const STRIPE_COUNT: usize = 16;

/// The parity of the blocks so far. A shorter part has one stripe for each block.
#[derive(Default)]
pub(crate) struct Parity {
    pub(crate) payload: Vec<u8>,
    block_count: usize,
}

fn xor_payload(target: &mut [u8], payload: &[u8]) {
    (target.iter_mut().zip(payload)).for_each(|(target, byte)| *target ^= byte);
}

impl Parity {
    pub(crate) fn add_blocks(&mut self, blocks: &[u8]) {
        for block in blocks.chunks(BLOCK_SIZE) {
            let offset = self.block_count % STRIPE_COUNT * PAYLOAD_SIZE;
            (self.payload).resize(self.payload.len().max(offset + PAYLOAD_SIZE), 0);
            xor_payload(&mut self.payload[offset..], &block[..PAYLOAD_SIZE]);
            self.block_count += 1;
        }
    }
}

impl Part {
    /// Returns a part that also covers the parity, which one of version 0.6.0 lacks.
    pub(crate) fn include_parity(self, directory: &Directory) -> Self {
        let block_count = directory.get_file_size(self.key.id) as usize / BLOCK_SIZE;
        let length = self.length.max(block_count * PAYLOAD_SIZE);
        Self { length, ..self }
    }

    /// Returns the payload of block `index`, which it restores if that is corrupt.
    pub(crate) fn restore_block(
        self,
        directory: &Directory,
        index: usize,
    ) -> Result<Vec<u8>, StoreError> {
        let read_block = |index: usize| {
            let request = ReadRequest {
                key: self.key,
                range: index * PAYLOAD_SIZE..(index + 1) * PAYLOAD_SIZE,
                mode: OpenMode::ReadDirect,
                readahead_block_count: 0,
            };
            let mut payload = Vec::new();
            (ReadWindow::default().read_payload(directory, &request, &mut payload))
                .map(|()| payload)
        };
        match read_block(index) {
            Err(StoreError::Corrupt(_)) => {}
            result => return result,
        }
        let (block_count, stripe) = (self.length.div_ceil(PAYLOAD_SIZE), index % STRIPE_COUNT);
        let mut payload = read_block(block_count + stripe)?;
        for other_index in (stripe..block_count).step_by(STRIPE_COUNT) {
            if other_index != index {
                xor_payload(&mut payload, &read_block(other_index)?);
            }
        }
        Ok(payload)
    }
}
