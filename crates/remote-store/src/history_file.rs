//! What a log node's disk records about its store, beside the catalog position in its log.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use walbroker_core::catalog::CatalogPosition;
use xxhash_rust::xxh3::xxh3_64;

use crate::blocking::run_blocking;
use crate::catalog::replace_file;
use crate::directory::sync_ancestors;
use crate::envelope::Envelope;
use crate::{StoreError, StoreSettings};

const ENVELOPE: Envelope = Envelope {
    magic: *b"WBSH",
    version: 2,
};
/// Has the same layout, but its first field counts objects that are no longer written.
const ENVELOPE_V1: Envelope = Envelope {
    version: 1,
    ..ENVELOPE
};
const FILE_NAME: &str = "store-history";

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Record {
    write_counter: u64,
    /// A hash of the store settings with which the node wrote that counter.
    settings_hash: Option<u64>,
    recovered_position: Option<CatalogPosition>,
}

/// The file `store-history` in a data directory.
#[derive(Debug)]
pub struct HistoryFile {
    path: PathBuf,
    record: Record,
    settings_hash: u64,
}

impl HistoryFile {
    /// Reads the file. A damaged one counts as absent, like any other part of a damaged disk.
    pub fn open(data_directory: &Path, settings: &StoreSettings) -> Result<Self, StoreError> {
        let path = data_directory.join(FILE_NAME);
        let record = match std::fs::read(&path) {
            Ok(content) => match ENVELOPE.decode_value(FILE_NAME, &content) {
                Err(error @ StoreError::Corrupt { .. }) => {
                    tracing::warn!(%error, "ignoring the store's write counter");
                    Record::default()
                }
                Err(StoreError::UnsupportedVersion { version: 1, .. }) => Record {
                    write_counter: 0,
                    ..ENVELOPE_V1.decode_value(FILE_NAME, &content)?
                },
                result => result?,
            },
            Err(cause) if cause.kind() == ErrorKind::NotFound => Record::default(),
            Err(cause) => return Err(StoreError::Io { path, cause }),
        };
        let names = [&settings.store, &settings.store_endpoint]
            .map(|name| name.as_deref().unwrap_or_default());
        Ok(Self {
            path,
            record,
            settings_hash: xxh3_64(names.join("\n").as_bytes()),
        })
    }

    /// Returns whether the node last confirmed its store under another location or endpoint.
    pub fn has_other_settings(&self) -> bool {
        (self.record.settings_hash).is_some_and(|hash| hash != self.settings_hash)
    }

    /// Returns a write counter that the node has stored.
    pub fn get_write_counter(&self) -> Option<u64> {
        Some(self.record.write_counter).filter(|&counter| counter > 0)
    }

    /// Returns the end of the chain after the last recovery of the store from this disk. It
    /// replaces any lower position in the log.
    pub fn get_recovered_position(&self) -> Option<CatalogPosition> {
        self.record.recovered_position
    }

    /// A power loss may leave an earlier value.
    pub async fn save_write_counter(&mut self, write_counter: u64) -> Result<(), StoreError> {
        self.save_record(Record {
            write_counter,
            settings_hash: Some(self.settings_hash),
            ..self.record
        })
        .await
    }

    /// Durably ties the disk to the recovered store, which lacks the node's write counter.
    pub async fn save_recovery(&mut self, position: CatalogPosition) -> Result<(), StoreError> {
        self.save_record(Record {
            write_counter: 0,
            settings_hash: Some(self.settings_hash),
            recovered_position: Some(position),
        })
        .await?;
        let path = self.path.clone();
        run_blocking(move || {
            let result = path.parent().map_or(Ok(()), sync_ancestors);
            result.map_err(|cause| StoreError::Io { path, cause })
        })
        .await
    }

    async fn save_record(&mut self, record: Record) -> Result<(), StoreError> {
        if record != self.record {
            let path = self.path.clone();
            run_blocking(move || {
                replace_file(&path, &ENVELOPE.encode_value(&record))
                    .map_err(|cause| StoreError::Io { path, cause })
            })
            .await?;
            self.record = record;
        }
        Ok(())
    }
}
