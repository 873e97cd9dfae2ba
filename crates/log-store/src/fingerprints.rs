//! Recognizes a data directory whose files were copied or restored, and which may thus be old.
//!
//! No copy keeps a file's inode number and birth time. The record of those is replaced whenever the
//! log moves to another file, so a restore that undoes a write must recreate the record or that log
//! file, even if it skips unchanged files. A restore that overwrites files in place puts an old record
//! into the inode of a later one, so the record is also replaced periodically while the log grows.

use std::io;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use walbroker_core::FormatLevel;

use crate::block::FileId;
use crate::compactor::Compactor;
use crate::directory::Directory;
use crate::index::LogCursor;
use crate::manifest::{Boot, MANIFEST_NAME, append_value, encode_envelope, read_envelope};
use crate::{FileFingerprint, FileOrigin, StoreError};

const RECORD_NAME: &str = "fingerprints";
const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
struct Record {
    own_fingerprint: FileFingerprint,
    /// Identifies the boot, whose manifest is durable before this record.
    boot_sequence: u64,
    log_file: FileId,
    log_fingerprint: FileFingerprint,
}

impl Compactor {
    /// Calls [`Self::write_fingerprints`] if the log has advanced far or long enough.
    pub(crate) fn renew_fingerprints(&mut self) -> Result<(), StoreError> {
        let cursor = self.shared.state.lock().index.cursor;
        let is_due = |(previous, time): (LogCursor, Instant)| {
            previous.get_file_number() != cursor.get_file_number()
                || previous.sequence != cursor.sequence && time.elapsed() >= RENEWAL_INTERVAL
        };
        if self.last_fingerprints.is_some_and(is_due) {
            self.write_fingerprints()?;
        }
        Ok(())
    }

    pub(crate) fn write_fingerprints(&mut self) -> Result<(), StoreError> {
        let (directory, cursor) = (
            &self.shared.directory,
            self.shared.state.lock().index.cursor,
        );
        let log_file = FileId::Log(cursor.get_file_number());
        let log_fingerprint = directory.read_origin(&log_file.to_string())?.fingerprint;
        directory.replace_file_with(RECORD_NAME, |staging_name| {
            let record = Record {
                own_fingerprint: directory.read_origin(staging_name)?.fingerprint,
                boot_sequence: self.boot.sequence,
                log_file,
                log_fingerprint,
            };
            let append_record = |content| append_value(content, &record);
            Ok(encode_envelope(
                FormatLevel::POSITIONAL,
                self.shared.identity,
                append_record,
            ))
        })?;
        self.last_fingerprints = Some((cursor, Instant::now()));
        Ok(())
    }
}

impl Directory {
    fn read_origin(&self, name: &str) -> Result<FileOrigin, StoreError> {
        let path = self.path.join(name);
        let to_error = |error: io::Error| StoreError::from_fatal("inspect", &path, error);
        self.file_system.read_origin(&path).map_err(to_error)
    }

    fn read_fingerprints(&self) -> Result<Option<Record>, StoreError> {
        match read_envelope(&*self.file_system, &self.path.join(RECORD_NAME)) {
            Err(StoreError::Corrupt(_)) => Ok(None),
            result => Ok(result?.and_then(|envelope| postcard::from_bytes(&envelope.body).ok())),
        }
    }

    /// Returns whether [`Self::find_copied_file`] can recognize a copy. Inode numbers alone cannot,
    /// because the record returns to an earlier one once the file system reuses it.
    pub(crate) fn has_fingerprints(&self) -> Result<bool, StoreError> {
        let Some(record) = self.read_fingerprints()? else {
            return Ok(false);
        };
        let fingerprint = self.read_origin(RECORD_NAME)?.fingerprint;
        Ok(record.own_fingerprint.birth_time.is_some() && fingerprint.birth_time.is_some())
    }

    /// Returns the name of a file that is provably a copy. `boot` is that of the manifest.
    pub(crate) fn find_copied_file(&self, boot: Boot) -> Result<Option<String>, StoreError> {
        let record = self.read_fingerprints()?;
        // Version 0.5.0 wrote no record, and a boot can be interrupted before its own.
        let is_manifest_copied = match &record {
            Some(record) if record.boot_sequence >= boot.sequence => {
                record.boot_sequence > boot.sequence
            }
            _ => self.read_origin(MANIFEST_NAME)?.is_content_older_than_inode,
        };
        if is_manifest_copied {
            return Ok(Some(MANIFEST_NAME.to_owned()));
        }
        let Some(record) = record else {
            return Ok(None);
        };
        let mut files = vec![(RECORD_NAME.to_owned(), record.own_fingerprint)];
        // A checkpoint may have removed that file since.
        if record.boot_sequence == boot.sequence && self.get_file_size(record.log_file) > 0 {
            files.push((record.log_file.to_string(), record.log_fingerprint));
        }
        for (name, expected) in files {
            if !self.read_origin(&name)?.fingerprint.is_same_file(expected) {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }
}
