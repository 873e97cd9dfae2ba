//! What the harness and the preloaded library share. Both compile this file.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::UNIX_EPOCH;

/// Names the directory that contains [`CONTROL_FILE`] and the undo files.
pub(crate) const CONTROL_VARIABLE: &str = "FAULT_INJECTION_CONTROL_DIRECTORY";
/// Names the canonical path of the directory to which disk faults apply.
pub(crate) const DATA_VARIABLE: &str = "FAULT_INJECTION_DATA_DIRECTORY";
/// Names a file with lines of the form `SOURCE DESTINATION PROXY`. `SOURCE` may be `*`.
pub(crate) const ROUTES_VARIABLE: &str = "FAULT_INJECTION_ROUTES";
/// Holds the loopback IP address by which the proxy recognizes the process.
pub(crate) const SOURCE_VARIABLE: &str = "FAULT_INJECTION_SOURCE";

/// Contains a [`Control`].
pub(crate) const CONTROL_FILE: &str = "control";

#[repr(C)]
pub(crate) struct Control {
    /// Zero or one.
    pub(crate) is_sync_stalled: AtomicU64,
    pub(crate) clock_offset_ms: AtomicI64,
}

/// Returns the name of a data file's undo file, which is independent of renames.
///
/// An undo file holds the total length of its complete records, and then a record for each write
/// since the last sync: the previous file size, the offset, the count of overwritten bytes, and
/// those bytes. Numbers are 64-bit little-endian.
pub(crate) fn get_undo_file_name(metadata: &Metadata) -> String {
    let creation_time = metadata
        .created()
        .unwrap_or(UNIX_EPOCH)
        .duration_since(UNIX_EPOCH);
    format!(
        "{}-{}.undo",
        metadata.ino(),
        creation_time.unwrap_or_default().as_nanos()
    )
}
