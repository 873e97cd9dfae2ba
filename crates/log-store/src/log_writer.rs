//! Writes frames to the log files.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use crate::block::{BLOCK_SIZE, BlockSink, BlockWriter, FileId, FileKey, PAYLOAD_SIZE};
use crate::directory::OutputFile;
use crate::index::LogCursor;
use crate::shared::Shared;
use crate::{OpenMode, StoreError};

/// The size of the largest write: 4 MiB.
const BUFFER_BLOCK_COUNT: usize = 1024;

/// Allocated files with durable names. The first is being written.
struct FileQueue(VecDeque<OutputFile>);

impl BlockSink for FileQueue {
    fn write_blocks(&mut self, blocks: &mut [u8]) -> Result<usize, StoreError> {
        let file = self.0.iter_mut().find(|file| file.get_free_size() > 0);
        file.expect("reserve_space precedes the write")
            .write_blocks(blocks)
    }
}

pub(crate) struct LogWriter {
    shared: Arc<Shared>,
    writer: BlockWriter<FileQueue>,
    salt: u64,
    next_file_number: u64,
}

impl LogWriter {
    /// `cursor` is at the start of a file.
    pub(crate) fn new(shared: Arc<Shared>, cursor: LogCursor) -> Self {
        Self {
            shared,
            writer: BlockWriter::new(FileQueue(VecDeque::new()), BUFFER_BLOCK_COUNT),
            salt: cursor.salt,
            next_file_number: cursor.get_file_number(),
        }
    }

    /// Writes and syncs a frame of `length` bytes. After [`StoreError::DiskFull`], no part of it
    /// has been written.
    pub(crate) fn write_frame<'a>(
        &mut self,
        length: u64,
        mut parts: impl Iterator<Item = &'a [u8]>,
    ) -> Result<(), StoreError> {
        self.reserve_space((length as usize).div_ceil(PAYLOAD_SIZE) * BLOCK_SIZE)?;
        let result = parts
            .try_for_each(|part| self.writer.write_payload(part))
            .and_then(|()| self.writer.flush_blocks());
        if let Err(StoreError::DiskFull { path }) = result {
            // A retry would write some blocks twice, and a crash could then mix the two frames.
            return Err(StoreError::from_fatal(
                "write",
                &path,
                io::ErrorKind::StorageFull.into(),
            ));
        }
        self.writer.sink.0.retain(|file| file.get_free_size() > 0);
        result
    }

    fn reserve_space(&mut self, size: usize) -> Result<(), StoreError> {
        let Shared {
            directory,
            limits,
            spare_files,
            ..
        } = &*self.shared;
        let files = &mut self.writer.sink.0;
        while files.iter().map(OutputFile::get_free_size).sum::<usize>() < size {
            let id = FileId::Log(self.next_file_number);
            let spare_file = spare_files.lock().pop();
            if let Some(spare_file) = spare_file {
                directory.rename_file(spare_file, id)?;
            }
            let file = OutputFile::open(
                directory,
                FileKey {
                    id,
                    salt: self.salt,
                },
                OpenMode::WriteSynchronous,
                limits.file_size,
            )?;
            file.allocate_capacity()?;
            directory.sync_entries()?;
            files.push_back(file);
            self.next_file_number += 1;
        }
        Ok(())
    }
}
