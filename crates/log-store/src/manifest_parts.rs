//! The files that hold the manifest's older entries, and the merges that keep them few.

use std::cell::OnceCell;
use std::time::Instant;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::block::{BlockSink, BlockWriter, FileId, FileKey, PAYLOAD_SIZE, get_block_range};
use crate::directory::{Directory, OutputFile, ReadRequest, ReadWindow};
use crate::manifest_entry::{Pieces, merge_sequences};
use crate::merger::Merger;
use crate::parity::Parity;
use crate::run_writer::WRITE_BLOCK_COUNT;
use crate::shared::Shared;
use crate::timeline::Copier;
use crate::{Corruption, OpenMode, StoreError};

const READ_SIZE: usize = WRITE_BLOCK_COUNT * PAYLOAD_SIZE;
/// A checkpoint must have written its part before the next one is due.
const DUE_BACKLOG_PERCENT: u64 = 80;

/// A file whose payload is one sequence of entries of `length` bytes, and then its [parity](crate::parity).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Part {
    pub(crate) key: FileKey,
    pub(crate) length: usize,
}

impl Part {
    pub(crate) fn read_pieces(self, directory: &Directory) -> Pieces<'_> {
        let mut window = ReadWindow::default();
        Box::new((0..self.length).step_by(READ_SIZE).map(move |offset| {
            let request = ReadRequest {
                key: self.key,
                range: offset..self.length.min(offset + READ_SIZE),
                mode: OpenMode::ReadDirect,
                readahead_block_count: 0,
            };
            let mut piece = Vec::with_capacity(request.range.len());
            window.read_payload(directory, &request, &mut piece)?;
            Ok(Bytes::from(piece))
        }))
    }

    /// Like [`Self::read_pieces`], but restores corrupt blocks from the parity, and then sets `corruption`.
    pub(crate) fn restore_pieces<'a>(
        self,
        directory: &'a Directory,
        corruption: &'a OnceCell<Corruption>,
    ) -> Pieces<'a> {
        let pieces = self.read_pieces(directory).zip((0..).step_by(READ_SIZE));
        Box::new(pieces.map(move |(piece, offset)| {
            let Err(StoreError::Corrupt(cause)) = piece else {
                return piece;
            };
            _ = corruption.set(cause);
            let (range, mut piece) = (offset..self.length.min(offset + READ_SIZE), Vec::new());
            for index in get_block_range(&range) {
                piece.extend(self.restore_block(directory, index)?);
            }
            piece.truncate(range.len());
            Ok(piece.into())
        }))
    }
}

pub(crate) struct PartSink<'a> {
    shared: &'a Shared,
    file: OutputFile,
    parity: Parity,
    /// The thread whose pace applies. `None` if there are no pauses.
    copier: Option<Copier>,
    /// When the work since the last pause began.
    work_start: Instant,
}

impl BlockSink for PartSink<'_> {
    fn get_write_block_count(&self) -> usize {
        WRITE_BLOCK_COUNT
    }

    fn write_blocks(&mut self, blocks: &mut [u8]) -> Result<usize, StoreError> {
        let size = self.file.write_blocks(blocks)?;
        self.parity.add_blocks(&blocks[..size]);
        match self.copier {
            Some(Copier::Checkpoint) => self
                .shared
                .pace_checkpoint(self.work_start, DUE_BACKLOG_PERCENT),
            Some(Copier::Merge) => self.shared.pace_merge(self.work_start),
            None => {}
        }
        self.work_start = Instant::now();
        Ok(size)
    }
}

/// Creates a synced part from the bytes that `write_entries` writes and counts. A failure leaves no file.
pub(crate) fn write_part(
    shared: &Shared,
    copier: Option<Copier>,
    write_entries: impl FnOnce(&mut BlockWriter<PartSink>) -> Result<usize, StoreError>,
) -> Result<Part, StoreError> {
    let key = FileKey {
        id: FileId::Manifest(shared.allocate_number()),
        salt: shared.state.lock().index.cursor.salt,
    };
    let mut writer = BlockWriter::new(PartSink {
        shared,
        file: OutputFile::open(&shared.directory, key, OpenMode::WriteDirect, u64::MAX)?,
        parity: Parity::default(),
        copier,
        work_start: Instant::now(),
    });
    let result = write_entries(&mut writer).and_then(|length| {
        writer.flush_blocks()?;
        let parity = std::mem::take(&mut writer.sink.parity);
        writer.write_payload(&parity.payload)?;
        writer.flush_blocks()?;
        writer.sink.file.sync_data()?;
        Ok(Part { key, length })
    });
    if result.is_err()
        && let Err(error) = shared.directory.remove_file(key.id)
    {
        shared.record_failure(&error);
    }
    result
}

/// Returns the index from which `parts` are due for a merge. A part waits until the later ones are
/// as large as itself, so that merging costs in proportion to the changes.
fn find_merge_start(parts: &[Part], max_count: usize) -> Option<usize> {
    let mut later_length: usize = parts.iter().map(|part| part.length).sum();
    let start = parts.iter().position(|part| {
        later_length -= part.length;
        part.length <= later_length
    });
    let is_due = parts.len() >= max_count || (parts.len() > 1 && start == Some(0));
    is_due.then(|| start.unwrap_or(parts.len() - 2))
}

impl Merger {
    /// Returns false if no merge of parts was due.
    pub(crate) fn merge_due_parts(&self) -> Result<bool, StoreError> {
        let parts = self.shared.state.lock().index.manifest_parts.clone();
        let start = find_merge_start(&parts, self.shared.limits.max_part_count);
        start.map_or(Ok(false), |start| self.merge_parts(start).map(|()| true))
    }

    /// Replaces the parts from index `start` by one. The next checkpoint makes that durable.
    pub(crate) fn merge_parts(&self, start: usize) -> Result<(), StoreError> {
        let shared = &*self.shared;
        let inputs = shared.state.lock().index.manifest_parts[start..].to_vec();
        let part = write_part(shared, self.is_paced.then_some(Copier::Merge), |writer| {
            let (mut length, mut encoded) = (0, Vec::new());
            let sequences = inputs
                .iter()
                .map(|part| part.read_pieces(&shared.directory));
            merge_sequences(sequences, |entry, _| {
                encoded.clear();
                if start > 0 || entry.update.is_some() {
                    entry.append_to_sequence(&mut encoded);
                }
                length += encoded.len();
                writer.write_payload(&encoded)
            })?;
            Ok(length)
        })?;
        // Checkpoints have only appended to the list meanwhile.
        let mut compactor = self.compactor.lock();
        let parts = &mut shared.state.lock().index.manifest_parts;
        let inputs = parts.splice(start..start + inputs.len(), [part]);
        compactor
            .merged_parts
            .extend(inputs.map(|part| part.key.id));
        Ok(())
    }
}
