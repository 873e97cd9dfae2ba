//! A log node's record of its deleted timelines.
//!
//! The catalog forgets a tombstone once it is archived, and a bucket that is restored from an
//! earlier backup lacks the archive. This record then keeps the recovery from reviving the timeline.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use walbroker_core::TimelineId;
use xxhash_rust::xxh3::xxh3_64;

use crate::StoreError;

/// The current file and its predecessor. The names end in the format version.
const FILE_NAMES: [&str; 2] = ["deletions.v1", "deletions-old.v1"];
/// An id and its checksum.
const RECORD_BYTES: usize = size_of::<u128>() + size_of::<u32>();
const MAX_FILE_BYTES: u64 = 1_000_000 * RECORD_BYTES as u64;

fn encode_record(id: [u8; 16]) -> impl Iterator<Item = u8> {
    id.into_iter().chain((xxh3_64(&id) as u32).to_le_bytes())
}

/// Durably adds `timelines` to the record in `directory`.
pub(super) fn append_deletions(directory: &Path, timelines: &[TimelineId]) -> io::Result<()> {
    let [path, old_path] = FILE_NAMES.map(|name| directory.join(name));
    let mut file = File::options().append(true).create(true).open(&path)?;
    let byte_count = file.metadata()?.len();
    // A torn record must not misalign the later ones.
    file.set_len(byte_count - byte_count % RECORD_BYTES as u64)?;
    let ids = timelines.iter().map(|&id| u128::from(id).to_be_bytes());
    file.write_all(&Vec::from_iter(ids.flat_map(encode_record)))?;
    file.sync_data()?;
    if byte_count >= MAX_FILE_BYTES {
        fs::rename(path, old_path)?;
    }
    if byte_count == 0 {
        File::open(directory)?.sync_all()?;
    }
    Ok(())
}

/// Returns the intact records in `directory`.
pub(super) fn read_deletions(directory: &Path) -> Result<Vec<TimelineId>, StoreError> {
    let mut timelines = Vec::new();
    for path in FILE_NAMES.map(|name| directory.join(name)) {
        let content = match fs::read(&path) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => continue,
            result => result.map_err(|cause| StoreError::Io { path, cause })?,
        };
        timelines.extend(content.chunks(RECORD_BYTES).filter_map(|record| {
            let id = *record.first_chunk()?;
            let is_intact = encode_record(id).eq(record.iter().copied());
            is_intact.then(|| TimelineId::from(u128::from_be_bytes(id)))
        }));
    }
    Ok(timelines)
}
