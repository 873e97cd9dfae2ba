//! Saves what unsynced writes replace, so that the harness can undo them after a kill.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Mutex;

use crate::protocol::get_undo_file_name;

const POSIX_FADV_RANDOM: i32 = 1;

unsafe extern "C" {
    safe fn posix_fadvise(descriptor: i32, offset: i64, length: i64, advice: i32) -> i32;
}

pub(crate) fn get_descriptor_path(file: &File) -> String {
    format!("/proc/self/fd/{}", file.as_raw_fd())
}

/// Must precede a write of `length` bytes at `offset`.
pub(crate) fn append_record(
    control_directory: &Path,
    file: &File,
    offset: u64,
    length: usize,
) -> io::Result<()> {
    static APPEND_LOCK: Mutex<()> = Mutex::new(());

    let metadata = file.metadata()?;
    let overwritten_count = metadata.len().saturating_sub(offset).min(length as u64);
    let mut record = [metadata.len(), offset, overwritten_count]
        .map(u64::to_le_bytes)
        .concat();
    let header_size = record.len();
    record.resize(header_size + overwritten_count as usize, 0);
    // `file` may be write-only or direct. Readahead would race with its direct writes.
    let readable_file = File::open(get_descriptor_path(file))?;
    posix_fadvise(readable_file.as_raw_fd(), 0, 0, POSIX_FADV_RANDOM);
    readable_file.read_exact_at(&mut record[header_size..], offset)?;

    let _guard = APPEND_LOCK.lock();
    let path = control_directory.join(get_undo_file_name(&metadata));
    let undo_file = File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .open(path)?;
    let mut total_length = [0; 8];
    undo_file.read_at(&mut total_length, 0)?;
    let total_length = u64::from_le_bytes(total_length);
    undo_file.write_all_at(&record, 8 + total_length)?;
    undo_file.write_all_at(&(total_length + record.len() as u64).to_le_bytes(), 0)
}

/// Must follow a successful sync.
pub(crate) fn remove_records(control_directory: &Path, file: &File) -> io::Result<()> {
    match fs::remove_file(control_directory.join(get_undo_file_name(&file.metadata()?))) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
