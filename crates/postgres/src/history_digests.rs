//! Digests of a server's last segments, as comments in its history files.
//!
//! The checkpoint that ends a recovery at a segment boundary removes all WAL that the server shares
//! with the timeline. Before that, PostgreSQL restores the parent's history file, and copies it into
//! the new one with its comments. Those then show which WAL the server had.

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};

use walbroker_core::{Lsn, SegmentSize};
use xxhash_rust::xxh3::xxh3_128;

use crate::WalFileName;
use crate::records::{SEGMENT_HEADER_BYTES, has_continuation_flag, has_page_address};
use crate::recovery_target::parse_checkpoint;

const COMMENT_PREFIX: &str = "# walbroker segment digest ";

/// Recovery reads ahead of its target, so the newest segment is not always the last one it replays.
const MIN_DIGEST_COUNT: usize = 8;

/// Twice the default `wal_decode_buffer_size`. That many bytes of records can span hundreds of
/// segments that end in a WAL switch.
const MAX_READAHEAD_BYTES: usize = 1 << 20;

/// A file of `pg_wal` that is neither recycled nor zero-filled.
struct LocalSegment {
    start_lsn: Lsn,
    postgres_timeline: u32,
    is_continuation: bool,
    path: PathBuf,
}

fn format_comment(segment: &[u8]) -> String {
    format!("{COMMENT_PREFIX}{:032x}\n", xxh3_128(segment))
}

/// Returns whether the history file `content` has the digest of `segment`.
pub(crate) fn has_segment_digest(content: &str, segment: &[u8]) -> bool {
    content.contains(&format_comment(segment))
}

/// Returns a comment for each of the newest segments in `data_directory` after which replay can end.
/// An unreadable file gets none, which can only cause a refused link.
pub(crate) fn format_segment_digests(data_directory: &Path, segment_size: SegmentSize) -> String {
    let entries = fs::read_dir(data_directory.join("pg_wal"))
        .into_iter()
        .flatten()
        .flatten();
    let mut segments =
        Vec::from_iter(entries.filter_map(|entry| inspect_segment(entry.path(), segment_size)));
    segments.sort_by_key(|segment| (segment.start_lsn, segment.postgres_timeline));
    let ends_inside_record = |segment: &LocalSegment| {
        segments.iter().rev().any(|next| {
            next.is_continuation
                && next.postgres_timeline == segment.postgres_timeline
                && next.start_lsn == segment.start_lsn + segment_size.to_bytes()
        })
    };
    // Replay has passed this LSN, so it cannot end in an earlier segment.
    let control = fs::read(data_directory.join("global/pg_control")).unwrap_or_default();
    let (_, checkpoint_lsn) = parse_checkpoint(&control).unwrap_or_default();
    let (mut comments, mut nonzero_byte_count) = (String::new(), 0);
    let candidates = (segments.iter().rev()).filter(|segment| !ends_inside_record(segment));
    for (index, segment) in candidates.enumerate() {
        if index >= MIN_DIGEST_COUNT
            && (nonzero_byte_count > MAX_READAHEAD_BYTES
                || segment.start_lsn < segment_size.round_down(checkpoint_lsn))
        {
            break;
        }
        if let Ok(content) = fs::read(&segment.path) {
            comments += &format_comment(&content);
            // The read-ahead may have decoded only the first record of the newest segment.
            if index > 0 {
                nonzero_byte_count += content.iter().filter(|&&byte| byte != 0).count();
            }
        }
    }
    comments
}

fn inspect_segment(path: PathBuf, segment_size: SegmentSize) -> Option<LocalSegment> {
    let name = WalFileName::parse(path.file_name()?.to_str()?, segment_size).ok()?;
    let start_lsn = segment_size.get_range(name.segment).start;
    let mut header = [0; SEGMENT_HEADER_BYTES as usize];
    File::open(&path).ok()?.read_exact(&mut header).ok()?;
    has_page_address(&header, start_lsn).then(|| LocalSegment {
        start_lsn,
        postgres_timeline: name.postgres_timeline,
        is_continuation: has_continuation_flag(&header),
        path,
    })
}
