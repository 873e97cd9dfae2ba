//! A second record of the last confirmed frame, for a store that is trusted after a reboot.
//!
//! Damage to the last frames can leave a log that equals one in which they were never written. The
//! record is synced after each frame and before its confirmation, so a log that reaches it is complete.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use walbroker_core::FormatLevel;

use crate::block::{BLOCK_SIZE, BlockBuffer};
use crate::directory::Directory;
use crate::index::LogCursor;
use crate::manifest::{append_value, encode_envelope, read_envelope};
use crate::shared::Shared;
use crate::{File, OpenMode, StoreError};

const RECORD_NAME: &str = "log-end";
const CHECKSUM_SIZE: usize = 4;

pub(crate) struct LogEndWriter {
    shared: Arc<Shared>,
    file: Box<dyn File>,
    salt: u64,
    buffer: BlockBuffer,
}

impl LogEndWriter {
    /// Records the start of the boot whose log begins at `cursor`.
    pub(crate) fn create(shared: Arc<Shared>, cursor: LogCursor) -> Result<Self, StoreError> {
        let directory = &shared.directory;
        let path = directory.path.join(RECORD_NAME);
        let content = encode_record(&shared, cursor.salt, cursor.sequence);
        directory.replace_file(RECORD_NAME, &content)?;
        let file = (directory.file_system).open_file(&path, OpenMode::WriteSynchronous);
        let mut buffer = BlockBuffer::default();
        buffer.set_block_count(1);
        Ok(Self {
            file: file.map_err(|error| StoreError::from_io("open", &path, error))?,
            shared,
            salt: cursor.salt,
            buffer,
        })
    }

    /// Records durably that the frame `sequence` is synced. A torn write leaves no valid record.
    pub(crate) fn write_sequence(&mut self, sequence: u64) -> Result<(), StoreError> {
        let directory = &self.shared.directory;
        (self.buffer).copy_from_slice(&encode_record(&self.shared, self.salt, sequence));
        (directory.written_bytes).fetch_add(BLOCK_SIZE as u64, Relaxed);
        // The frame is written, so even a full disk permits no retry of its batch.
        self.file.write_all_at(&self.buffer, 0).map_err(|error| {
            StoreError::from_fatal("write", &directory.path.join(RECORD_NAME), error)
        })
    }
}

/// Returns one block.
fn encode_record(shared: &Shared, salt: u64, sequence: u64) -> Vec<u8> {
    encode_envelope(FormatLevel::POSITIONAL, shared.identity, |content| {
        let mut content = append_value(content, &(salt, sequence));
        content.resize(BLOCK_SIZE - CHECKSUM_SIZE, 0);
        content
    })
}

impl Directory {
    /// Returns the last confirmed sequence number, if the boot of `cursor` has left a valid record.
    pub(crate) fn read_log_end(&self, cursor: LogCursor) -> Result<Option<u64>, StoreError> {
        let envelope = match read_envelope(&*self.file_system, &self.path.join(RECORD_NAME)) {
            Err(StoreError::Corrupt(_)) => None,
            result => result?,
        };
        let record = envelope.and_then(|it| postcard::from_bytes::<(u64, u64)>(&it.body).ok());
        Ok(record.and_then(|(salt, sequence)| (salt == cursor.salt).then_some(sequence)))
    }
}
