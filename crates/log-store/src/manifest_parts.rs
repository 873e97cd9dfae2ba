//! The files that hold the manifest's older entries, and the merges that keep them few.

use std::cell::OnceCell;
use std::ops::Range;
use std::time::Instant;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::block::{BlockSink, BlockWriter, FileId, FileKey, PAYLOAD_SIZE, get_block_range};
use crate::directory::{Directory, OutputFile, ReadRequest, ReadWindow};
use crate::manifest_entry::{Pieces, merge_sequences};
use crate::merger::Merger;
use crate::run_writer::WRITE_BLOCK_COUNT;
use crate::shared::Shared;
use crate::timeline::Copier;
use crate::{Corruption, OpenMode, StoreError};

const READ_SIZE: usize = WRITE_BLOCK_COUNT * PAYLOAD_SIZE;
/// A checkpoint must have written its part before the next one is due.
const DUE_BACKLOG_PERCENT: u64 = 80;

/// A file whose payload is one sequence of entries of `length` bytes. It is stored twice, because a
/// start has no other source of those entries.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Part {
    pub(crate) key: FileKey,
    pub(crate) length: usize,
}

impl Part {
    pub(crate) fn to_copy(self) -> Self {
        let id = match self.key.id {
            FileId::Manifest(number) => FileId::ManifestCopy(number),
            id => id,
        };
        let key = FileKey { id, ..self.key };
        Self { key, ..self }
    }

    pub(crate) fn get_files(&self) -> [FileId; 2] {
        [self.key.id, self.to_copy().key.id]
    }

    fn iter_piece_ranges(self) -> impl Iterator<Item = Range<usize>> {
        let offsets = (0..self.length).step_by(READ_SIZE);
        offsets.map(move |offset| offset..self.length.min(offset + READ_SIZE))
    }

    fn read_range(
        self,
        directory: &Directory,
        window: &mut ReadWindow,
        range: Range<usize>,
    ) -> Result<Bytes, StoreError> {
        let mut piece = Vec::with_capacity(range.len());
        let request = ReadRequest {
            key: self.key,
            range,
            mode: OpenMode::ReadDirect,
            readahead_block_count: 0,
        };
        window.read_payload(directory, &request, &mut piece)?;
        Ok(piece.into())
    }

    pub(crate) fn read_pieces(self, directory: &Directory) -> Pieces<'_> {
        let mut window = ReadWindow::default();
        let ranges = self.iter_piece_ranges();
        Box::new(ranges.map(move |range| self.read_range(directory, &mut window, range)))
    }

    /// Like [`Self::read_pieces`], but takes damaged blocks from the copy, and then sets `corruption`.
    pub(crate) fn restore_pieces<'a>(
        self,
        directory: &'a Directory,
        corruption: &'a OnceCell<Corruption>,
    ) -> Pieces<'a> {
        let pieces = self.read_pieces(directory).zip(self.iter_piece_ranges());
        Box::new(pieces.map(move |(piece, range)| {
            let Err(StoreError::Corrupt(cause)) = piece else {
                return piece;
            };
            _ = corruption.set(cause);
            let (mut window, mut piece) = (ReadWindow::default(), Vec::new());
            for index in get_block_range(&range) {
                let block = index * PAYLOAD_SIZE..range.end.min((index + 1) * PAYLOAD_SIZE);
                let payload = match self
                    .to_copy()
                    .read_range(directory, &mut window, block.clone())
                {
                    Err(StoreError::Corrupt(_)) => self.read_range(directory, &mut window, block),
                    result => result,
                };
                piece.extend(payload?);
            }
            Ok(piece.into())
        }))
    }
}

pub(crate) struct PartSink<'a> {
    shared: &'a Shared,
    /// The part and its copy.
    files: [OutputFile; 2],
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
        let [file, copy] = &mut self.files;
        let size = file.write_blocks(blocks)?;
        copy.write_blocks(&mut blocks[..size])?;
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
    let part = Part { key, length: 0 };
    let open_file =
        |part: Part| OutputFile::open(&shared.directory, part.key, OpenMode::WriteDirect, u64::MAX);
    let write_files = || {
        let mut writer = BlockWriter::new(PartSink {
            shared,
            files: [open_file(part)?, open_file(part.to_copy())?],
            copier,
            work_start: Instant::now(),
        });
        let length = write_entries(&mut writer)?;
        writer.flush_blocks()?;
        (writer.sink.files.iter()).try_for_each(OutputFile::sync_data)?;
        Ok(Part { key, length })
    };
    write_files().inspect_err(|_| {
        for id in part.get_files() {
            if let Err(error) = shared.directory.remove_file(id) {
                shared.record_failure(&error);
            }
        }
    })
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
            .extend(inputs.flat_map(|part| part.get_files()));
        Ok(())
    }
}
