//! Lets a standby restart from segments that only its own `pg_wal` still has.
//!
//! PostgreSQL asks `restore_command` before it reads `pg_wal`, also for WAL that it has replayed.

use std::fs;
use std::path::{Path, PathBuf};

use walbroker_core::{Lsn, SegmentSize};

use crate::WalFileName;
use crate::records::has_page_address;

/// Returns the path of the standby's own segment `name`, if it has also begun the next one.
///
/// Each of its files is thus followed by another, up to one that the log has and that is compared with it. A
/// recovery without `standby.signal` gets none, because a damaged record would end it without an error.
pub(crate) fn find_passed_segment(data_directory: &Path, name: &str) -> Option<PathBuf> {
    let directory = data_directory.join("pg_wal");
    let path = directory.join(name);
    let segment_size = SegmentSize::try_from(fs::metadata(&path).ok()?.len()).ok()?;
    let file = WalFileName::parse(name, segment_size).ok()?;
    let range = segment_size.get_range(file.segment);
    let starts_at =
        |path: &Path, lsn: Lsn| fs::read(path).is_ok_and(|content| has_page_address(&content, lsn));
    // A promotion may lie in the next segment.
    let is_next = |entry: fs::DirEntry| {
        WalFileName::parse(&entry.file_name().to_string_lossy(), segment_size).is_ok_and(|next| {
            next.segment == segment_size.get_index(range.end)
                && next.postgres_timeline >= file.postgres_timeline
                && starts_at(&entry.path(), range.end)
        })
    };
    let is_passed = data_directory.join("standby.signal").exists()
        && starts_at(&path, range.start)
        && fs::read_dir(directory).ok()?.flatten().any(is_next);
    is_passed.then_some(path)
}
