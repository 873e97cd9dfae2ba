//! Errors of the store and its readers.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::io::Errno;
use walbroker_core::{Generation, Lsn};

use crate::Identity;

/// A file is missing, unreadable or fails its checksum.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{path} is corrupt: {cause}")]
pub struct Corruption {
    pub path: PathBuf,
    pub cause: String,
}

/// Why the store could not be opened or written.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    /// The marker is now invalid. Drop the store and open it again.
    #[error(transparent)]
    Corrupt(#[from] Corruption),
    /// No part of the batch was written, and the store remains usable.
    #[error("the file system has no space for {path}")]
    DiskFull { path: PathBuf },
    /// No part of the batch was written, and the store remains usable.
    #[error("invalid batch: {0}")]
    InvalidBatch(String),
    #[error("{path} is locked by another process")]
    Locked { path: PathBuf },
    #[error("data_directory {path} belongs to {found}, not to {expected}")]
    WrongIdentity {
        path: PathBuf,
        found: Identity,
        expected: Identity,
    },
    #[error("{path} has format version {version}, which this release cannot read")]
    UnsupportedVersion { path: PathBuf, version: u32 },
    /// A software defect, which must not discard the data as corruption would.
    #[error("the manifest has valid checksums, but is malformed")]
    MalformedManifest,
    #[error("runtime_directory {path} must be outside data_directory")]
    RuntimeDirectoryInsideData { path: PathBuf },
    #[error("the store is unverified: begin_generation must precede write_batch")]
    GenerationRequired,
    #[error("generation {requested} does not exceed the stored generation {stored}")]
    StaleGeneration {
        requested: Generation,
        stored: Generation,
    },
    /// After a failed write or sync, every later write returns the same error.
    #[error("cannot {action} {path}: {cause}")]
    Io {
        action: &'static str,
        path: PathBuf,
        cause: Arc<io::Error>,
    },
}

impl StoreError {
    /// Returns whether the store can be opened again once the file system has space. On a
    /// copy-on-write file system, even a sync or a write to allocated space can lack it.
    pub fn is_out_of_space(&self) -> bool {
        match self {
            Self::Io { cause, .. } => is_space_error(cause),
            error => matches!(error, Self::DiskFull { .. }),
        }
    }

    pub(crate) fn from_corruption(path: &Path, cause: impl ToString) -> Self {
        Self::Corrupt(Corruption {
            path: path.into(),
            cause: cause.to_string(),
        })
    }

    /// Wraps the error of a call that must not be retried, such as a sync.
    pub(crate) fn from_fatal(action: &'static str, path: &Path, cause: io::Error) -> Self {
        Self::Io {
            action,
            path: path.into(),
            cause: Arc::new(cause),
        }
    }

    /// Wraps the error of a call that may be retried once the file system has space.
    pub(crate) fn from_io(action: &'static str, path: &Path, cause: io::Error) -> Self {
        match cause.kind() {
            _ if is_space_error(&cause) => Self::DiskFull { path: path.into() },
            io::ErrorKind::WouldBlock => Self::Locked { path: path.into() },
            _ => Self::from_fatal(action, path, cause),
        }
    }

    /// Separates lost data from errors such as `EMFILE`, which must not cause data to be discarded.
    pub(crate) fn from_read(path: &Path, cause: io::Error) -> Self {
        let is_missing = matches!(
            cause.kind(),
            io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof
        );
        if is_missing || Errno::from_io_error(&cause) == Some(Errno::IO) {
            Self::from_corruption(path, cause)
        } else {
            Self::from_fatal("read", path, cause)
        }
    }
}

/// Returns whether the file system or the quota is full.
pub fn is_space_error(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
    )
}

/// Why a range could not be read.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("the range starts below the timeline's start_lsn {start_lsn}")]
    Trimmed { start_lsn: Lsn },
    #[error("the timeline does not exist, or does not contain the range")]
    Absent,
    /// The marker is now invalid. Drop the store and open it again.
    #[error(transparent)]
    Corrupt(Corruption),
    #[error(transparent)]
    Io(io::Error),
}

#[cfg(test)]
mod tests {
    use rustix::io::Errno;

    use super::*;

    #[test]
    fn exhausted_quota_counts_as_a_full_file_system() {
        for (errno, expected) in [
            (Errno::DQUOT, true),
            (Errno::NOSPC, true),
            (Errno::IO, false),
        ] {
            for wrap_error in [StoreError::from_io, StoreError::from_fatal] {
                let error = wrap_error("write", Path::new("manifest"), errno.into());
                assert_eq!(error.is_out_of_space(), expected, "{error}");
            }
        }
    }
}
