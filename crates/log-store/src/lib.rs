//! The on-disk log that all timelines of a log node share. It implements
//! [`walbroker_core::storage`] with a blocking API.
//!
//! A batch costs one synchronous write to the shared *log*. Large appends are then read from the
//! log in place. Small ones are also buffered in memory until a *checkpoint* writes them to a
//! *run*, sorted by timeline and LSN, and adds the changed timelines to the *manifest*. One background thread
//! takes checkpoints, and another reclaims space and merges runs in tiers.
//! `docs/storage-formats.md` describes the files.
//!
//! ```
//! use std::sync::Arc;
//! use walbroker_core::{Generation, Lsn, NodeId, storage::WriteOperation};
//! use walbroker_log_store::{LogStore, LogStoreSettings, OsFileSystem, Verification};
//!
//! let directory = tempfile::tempdir()?;
//! let (mut store, recovery) = LogStore::open(LogStoreSettings {
//!     data_directory: directory.path().join("data"),
//!     runtime_directory: directory.path().join("runtime"),
//!     cluster: 1.into(),
//!     node: NodeId(1),
//!     disk_budget_bytes: 1 << 30,
//!     records_log_end: false,
//!     file_system: Arc::new(OsFileSystem),
//! })?;
//! if recovery.verification != Verification::Verified {
//!     store.begin_generation(Generation(1), Vec::new())?;
//! }
//! let (timeline, lsn) = (7.into(), Lsn(0));
//! store.write_batch(vec![
//!     WriteOperation::Reset { timeline, lsn },
//!     WriteOperation::Append { timeline, lsn, data: "record".into() },
//! ])?;
//! assert_eq!(store.create_reader().read_range(timeline, lsn..lsn + 6)?, "record");
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod append_buffer;
mod batch;
mod block;
mod cached_files;
mod changes;
mod compactor;
mod debt;
mod directory;
mod erasure;
mod error;
mod file_system;
mod fingerprints;
mod frame;
mod index;
mod log_end;
mod log_files;
mod log_writer;
mod manifest;
mod manifest_entry;
mod manifest_parts;
mod manifest_repair;
mod marker;
mod merger;
mod pacer;
mod policy;
mod reader;
mod recovery;
mod repair;
mod reserve;
mod run_writer;
mod scrubber;
mod shared;
mod store;
#[cfg(test)]
mod tests;
mod timeline;
mod timeline_table;
mod traversal;

pub use error::{Corruption, ReadError, StoreError, is_space_error};
pub use file_system::{File, FileFingerprint, FileOrigin, FileSystem, OpenMode, OsFileSystem};
pub use frame::MAX_BATCH_BYTES;
pub use manifest::{Identity, read_identity};
pub use marker::is_memory_file_system;
pub use reader::{LogReader, Usage};
pub use recovery::{Recovery, UnverifiedReason, Verification};
pub use repair::{Damage, DamagedRange, LogRepairer};
pub use store::{LogStore, LogStoreSettings};
