//! Concurrent reads of synced bytes.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use walbroker_core::{Lsn, TimelineId};

use crate::append_buffer::AppendBuffer;
use crate::block::{BLOCK_SIZE, FileId, get_block_range};
use crate::directory::{ReadRequest, ReadWindow};
use crate::shared::{FilePin, Shared};
use crate::{OpenMode, ReadError, StoreError};

/// Longer extents are not prefetched, and those of log files are read directly.
const MIN_DIRECT_LENGTH: u32 = 64 << 10;
/// A window as long as the extent would double the memory that a read faults in.
const MAX_BUFFERED_READ_LENGTH: usize = 256 << 10;
/// A buffered read loads the aligned range of this size around it. Catch-up reads a little of
/// every timeline, which then costs fewer device reads than extents. Larger ones delay syncs.
const PREFETCH_SIZE: u64 = 64 << 10;
/// A range of this length, such as a segment, loads only its own blocks.
/// Its neighbors are mostly other nodes' to upload.
const MIN_EXACT_READ_BYTES: u64 = 256 << 10;

/// The extents of one read that load at the same time. A sync may wait behind them.
const MAX_PREFETCH_COUNT: usize = 8;

/// The space and the traffic of a store.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Usage {
    /// The total size of the store's files.
    pub used_bytes: u64,
    /// The highest total size of the log files and run files after any write since the store was opened.
    pub peak_bytes: u64,
    /// The total length of all timelines.
    pub live_bytes: u64,
    /// The free space of the file system, refreshed about once a second.
    pub available_bytes: u64,
    /// The bytes written to files since the store was opened, including compaction.
    pub written_bytes: u64,
    /// The bytes appended to timelines since the store was opened.
    pub appended_bytes: u64,
    /// 0 while compaction keeps up. The caller admits less as it rises, because at 1 every batch is
    /// delayed.
    pub compaction_debt: f32,
}

enum Part {
    /// A range of the append buffer, and the position of its last record.
    Memory(u64, Range<Lsn>),
    File(ReadRequest),
}

/// Reads the batches that a [`LogStore`](crate::LogStore) has synced. Its reads fail with
/// [`ReadError::Io`] once that store is dropped.
#[derive(Clone)]
pub struct LogReader {
    pub(crate) shared: Arc<Shared>,
    pub(crate) is_exact: bool,
}

impl LogReader {
    /// Returns a reader that loads only the blocks of each range, because their neighbors are not read soon.
    pub fn without_read_ahead(mut self) -> Self {
        self.is_exact = true;
        self
    }

    /// Returns exactly the bytes in `range`, after verifying their checksums.
    pub fn read_range(&self, timeline: TimelineId, range: Range<Lsn>) -> Result<Bytes, ReadError> {
        let _barrier = self.shared.read_barrier.read();
        let (parts, buffer, _pins) = self.find_parts(timeline, range.clone())?;
        let mut output = Vec::with_capacity((range.end - range.start) as usize);
        let mut window = ReadWindow::default();
        let is_exact = self.is_exact || range.end - range.start >= MIN_EXACT_READ_BYTES;
        for parts in parts.chunks(MAX_PREFETCH_COUNT) {
            let result = (parts.iter()).try_for_each(|part| self.prefetch_part(part, is_exact));
            result.map_err(|error| self.report_error(error))?;
            for part in parts {
                match part {
                    Part::Memory(position, range) => {
                        buffer.read_range(*position, range.clone(), &mut output)
                    }
                    Part::File(request) => self
                        .read_file_part(request, &mut window, &mut output)
                        .map_err(|error| self.report_error(error))?,
                }
            }
        }
        Ok(output.into())
    }

    /// Returns the current usage, without I/O or locks.
    pub fn get_usage(&self) -> Usage {
        let shared = &self.shared;
        Usage {
            used_bytes: shared.directory.file_bytes.load(Relaxed)
                + shared.manifest_bytes.load(Relaxed),
            peak_bytes: shared.directory.peak_file_bytes.load(Relaxed),
            live_bytes: shared.live_bytes.load(Relaxed),
            available_bytes: shared.available_bytes.load(Relaxed),
            written_bytes: shared.directory.written_bytes.load(Relaxed),
            appended_bytes: shared.appended_bytes.load(Relaxed),
            compaction_debt: shared.get_debt(),
        }
    }

    /// Also returns a clone of the append buffer if a part needs it, to copy without the lock.
    fn find_parts(
        &self,
        timeline: TimelineId,
        range: Range<Lsn>,
    ) -> Result<(Vec<Part>, AppendBuffer, Vec<FilePin>), ReadError> {
        if self.shared.is_closing.load(Relaxed) {
            return Err(ReadError::Io(io::Error::other("the log store is closed")));
        }
        let mut state = self.shared.state.lock();
        let index = &state.index;
        let timeline = index
            .timelines
            .find_timeline(timeline)
            .ok_or(ReadError::Absent)?;
        if range.start < timeline.start_lsn {
            return Err(ReadError::Trimmed {
                start_lsn: timeline.start_lsn,
            });
        }
        if range.start > range.end || timeline.count_bytes(range.clone()) < range.end - range.start
        {
            return Err(ReadError::Absent);
        }
        let parts =
            timeline
                .iter_extents(range)
                .map(|extent| match extent.location.resolve_file() {
                    Err(position) => Part::Memory(position, extent.lsn..extent.get_end_lsn()),
                    Ok(id) => {
                        // The page cache is not coherent with concurrent direct writes.
                        let is_buffered = matches!(id, FileId::Run(_))
                            || (extent.length < MIN_DIRECT_LENGTH && index.cursor.is_sealed(id));
                        Part::File(ReadRequest {
                            key: index.get_file_key(id),
                            range: extent.get_offsets(),
                            mode: if is_buffered {
                                OpenMode::ReadBuffered
                            } else {
                                OpenMode::ReadDirect
                            },
                            readahead_block_count: 0,
                        })
                    }
                });
        let parts: Vec<_> = parts.collect();
        let needs_buffer = parts.iter().any(|part| matches!(part, Part::Memory(..)));
        let buffer = needs_buffer.then(|| index.buffer.clone_records());
        let mut files = Vec::from_iter(parts.iter().filter_map(|part| match part {
            Part::File(request) => Some(request.key.id),
            Part::Memory(..) => None,
        }));
        files.dedup();
        Ok((parts, buffer.unwrap_or_default(), state.pin_files(files)))
    }

    fn read_file_part(
        &self,
        request: &ReadRequest,
        window: &mut ReadWindow,
        output: &mut Vec<u8>,
    ) -> Result<(), StoreError> {
        let step = match request.mode {
            OpenMode::ReadBuffered => MAX_BUFFERED_READ_LENGTH,
            _ => request.range.len(),
        };
        request.range.clone().step_by(step).try_for_each(|start| {
            let request = ReadRequest {
                range: start..request.range.end.min(start + step),
                ..*request
            };
            window.read_payload(&self.shared.directory, &request, output)
        })
    }

    fn prefetch_part(&self, part: &Part, is_exact: bool) -> Result<(), StoreError> {
        let Part::File(
            request @ ReadRequest {
                mode: OpenMode::ReadBuffered,
                ..
            },
        ) = part
        else {
            return Ok(());
        };
        if request.range.len() >= MIN_DIRECT_LENGTH as usize {
            return Ok(());
        }
        let (directory, blocks) = (&self.shared.directory, get_block_range(&request.range));
        let offset = (blocks.start * BLOCK_SIZE) as u64;
        let (offset, length) = match is_exact {
            true => (offset, (blocks.len() * BLOCK_SIZE) as u64),
            false => (offset - offset % PREFETCH_SIZE, PREFETCH_SIZE),
        };
        directory
            .get_read_handle(request.key.id, request.mode)?
            .prefetch_range(offset, length)
            .map_err(|error| StoreError::from_read(&directory.get_path(request.key.id), error))
    }

    fn report_error(&self, error: StoreError) -> ReadError {
        let StoreError::Corrupt(corruption) = &error else {
            return ReadError::Io(io::Error::other(error));
        };
        self.shared.record_failure(&error);
        ReadError::Corrupt(corruption.clone())
    }
}
