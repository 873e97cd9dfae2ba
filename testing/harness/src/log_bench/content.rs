//! The benchmark's log bytes, and the disk's rate for writing them without a log node.

use std::io::Write;
use std::path::Path;
use std::time::Instant;

use anyhow::Context;
use bytes::Bytes;
use rustix::fs::{FallocateFlags, OFlags};
use walbroker_core::protocol::MAX_CHUNK_BYTES;
use walbroker_core::{Lsn, TimelineId};

/// A prime, so that bytes that are misplaced by whole blocks, records or segments differ.
const PERIOD_BYTES: u64 = 16_777_259;
/// The kernel splits a direct write of this size into concurrent device requests.
const WRITE_BYTES: usize = 16 << 20;
const ALIGNMENT: usize = 4096;

/// Random bytes that repeat, from a different offset on each timeline.
pub(super) struct Content(Bytes);

/// Copies the bytes, because writer threads would contend for a shared reference count.
impl Clone for Content {
    fn clone(&self) -> Self {
        Self(Bytes::copy_from_slice(&self.0))
    }
}

impl Content {
    pub(super) fn new() -> Self {
        let mut data = vec![0; PERIOD_BYTES as usize];
        rand::fill(&mut data[..]);
        data.extend_from_within(..MAX_CHUNK_BYTES);
        Self(data.into())
    }

    /// Returns the `length` bytes of `timeline` at `lsn`, without a copy.
    pub(super) fn get_data(&self, timeline: TimelineId, lsn: Lsn, length: u64) -> Bytes {
        let offset = (timeline.low % PERIOD_BYTES + lsn.0) % PERIOD_BYTES;
        self.0.slice(offset as usize..(offset + length) as usize)
    }

    /// Returns the bytes per second of direct writes to a preallocated file with one final sync.
    pub(super) fn measure_disk(&self, directory: &Path, byte_count: u64) -> anyhow::Result<f64> {
        let byte_count = byte_count.next_multiple_of(WRITE_BYTES as u64);
        let mut buffer = vec![0; WRITE_BYTES + ALIGNMENT];
        let offset = buffer.as_ptr().align_offset(ALIGNMENT);
        let buffer = &mut buffer[offset..][..WRITE_BYTES];
        buffer.copy_from_slice(&self.0[..WRITE_BYTES]);
        let mut file = tempfile::tempfile_in(directory)?;
        rustix::fs::fcntl_setfl(&file, OFlags::DIRECT).context("cannot enable direct I/O")?;
        rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, byte_count)?;
        let start_time = Instant::now();
        for _ in 0..byte_count / WRITE_BYTES as u64 {
            file.write_all(buffer)?;
        }
        file.sync_data()?;
        Ok(byte_count as f64 / start_time.elapsed().as_secs_f64())
    }
}
