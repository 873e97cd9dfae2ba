//! What a log node's disk records about its store, beside the catalog position in its log.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use walbroker_catalog::CatalogPosition;
use walbroker_core::{SegmentIndex, TimelineId};
use xxhash_rust::xxh3::xxh3_64;

use crate::blocking::run_blocking;
use crate::catalog::replace_file;
use crate::directory::sync_ancestors;
use crate::envelope::Envelope;
use crate::{SavedCounter, StoreError, StoreId, StoreSettings};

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
    /// Stored after the other fields, where version 0.4.0 ignores it.
    #[serde(skip)]
    expected_segment: Option<(TimelineId, SegmentIndex)>,
    /// See [`SavedCounter`]. It is stored after `expected_segment`.
    #[serde(skip)]
    sequence_id: Option<u64>,
    /// Stored after `sequence_id`, where version 0.5.0 ignores it.
    #[serde(skip)]
    store: Option<StoreId>,
}

fn decode_record(content: &[u8]) -> Result<Record, StoreError> {
    let (record, rest) = ENVELOPE.decode_prefix(FILE_NAME, content)?;
    let (expected_segment, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
    let (sequence_id, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
    Ok(Record {
        expected_segment,
        sequence_id,
        store: postcard::from_bytes(rest).unwrap_or_default(),
        ..record
    })
}

/// The file `store-history` in a data directory.
#[derive(Debug)]
pub struct HistoryFile {
    path: PathBuf,
    record: Record,
    settings_hash: u64,
    has_current_format: bool,
}

impl HistoryFile {
    /// Reads the file. A damaged one counts as absent, like any other part of a damaged disk.
    pub fn open(data_directory: &Path, settings: &StoreSettings) -> Result<Self, StoreError> {
        let path = data_directory.join(FILE_NAME);
        let mut has_current_format = false;
        let record = match std::fs::read(&path) {
            Ok(content) => match decode_record(&content) {
                Err(error @ StoreError::Corrupt { .. }) => {
                    tracing::warn!(%error, "ignoring the store's write counter");
                    Record::default()
                }
                Err(StoreError::UnsupportedVersion { version: 1, .. }) => Record {
                    write_counter: 0,
                    ..ENVELOPE_V1.decode_value(FILE_NAME, &content)?
                },
                result => {
                    has_current_format = true;
                    result?
                }
            },
            Err(cause) if cause.kind() == ErrorKind::NotFound => Record::default(),
            Err(cause) if Errno::from_io_error(&cause) == Some(Errno::IO) => {
                tracing::warn!(%cause, "ignoring the unreadable file {FILE_NAME}");
                Record::default()
            }
            Err(cause) => return Err(StoreError::Io { path, cause }),
        };
        let names = [&settings.store, &settings.store_endpoint]
            .map(|name| name.as_deref().unwrap_or_default());
        Ok(Self {
            path,
            record,
            has_current_format,
            settings_hash: xxh3_64(names.join("\n").as_bytes()),
        })
    }

    /// Returns whether the node last confirmed its store under another location or endpoint.
    pub fn has_other_settings(&self) -> bool {
        (self.record.settings_hash).is_some_and(|hash| hash != self.settings_hash)
    }

    /// Returns the store that the disk relies on, or `None` if it has confirmed none.
    pub fn get_store_id(&self) -> Option<StoreId> {
        let has_used_store = self.record.settings_hash.is_some();
        (self.record.store).or(has_used_store.then_some(StoreId::UNASSIGNED))
    }

    /// Returns a write counter that the node has stored.
    pub fn get_write_counter(&self) -> Option<u64> {
        Some(self.record.write_counter).filter(|&counter| counter > 0)
    }

    /// Returns `None` until this release has saved a write counter.
    pub fn get_saved_counter(&self) -> Option<SavedCounter> {
        Some(SavedCounter {
            sequence_id: self.record.sequence_id?,
            counter: self.get_write_counter()?,
        })
    }

    /// Returns the end of the chain after the last recovery of the store from this disk. It
    /// replaces any lower position in the log.
    pub fn get_recovered_position(&self) -> Option<CatalogPosition> {
        self.record.recovered_position
    }

    /// Returns an uploaded segment that no write counter covers yet.
    pub fn get_expected_segment(&self) -> Option<(TimelineId, SegmentIndex)> {
        self.record.expected_segment
    }

    /// Sets [`Self::get_expected_segment`]. A power loss may leave an earlier value.
    pub async fn save_expected_segment(
        &mut self,
        expected_segment: Option<(TimelineId, SegmentIndex)>,
    ) -> Result<(), StoreError> {
        self.save_record(Record {
            expected_segment,
            ..self.record
        })
        .await
    }

    /// Durably gives the file the current format version, by which version 0.3.0 refuses the disk.
    pub async fn upgrade_format(&mut self) -> Result<(), StoreError> {
        if self.has_current_format {
            return Ok(());
        }
        self.save_record(self.record).await?;
        self.sync_directory().await
    }

    /// Durably sets [`Self::get_saved_counter`] and [`Self::get_store_id`].
    pub async fn save_write_counter(
        &mut self,
        store: StoreId,
        write_counter: u64,
    ) -> Result<(), StoreError> {
        self.save_record(Record {
            store: Some(store),
            write_counter,
            settings_hash: Some(self.settings_hash),
            sequence_id: Some(self.record.sequence_id.unwrap_or_else(rand::random)),
            ..self.record
        })
        .await?;
        self.sync_directory().await
    }

    /// Durably ties the disk to the recovered store, which lacks the node's write counter.
    pub async fn save_recovery(
        &mut self,
        store: StoreId,
        position: CatalogPosition,
    ) -> Result<(), StoreError> {
        self.save_record(Record {
            write_counter: 0,
            settings_hash: Some(self.settings_hash),
            recovered_position: Some(position),
            expected_segment: None,
            sequence_id: None,
            store: Some(store),
        })
        .await?;
        self.sync_directory().await
    }

    async fn sync_directory(&self) -> Result<(), StoreError> {
        let path = self.path.clone();
        run_blocking(move || {
            let result = path.parent().map_or(Ok(()), sync_ancestors);
            result.map_err(|cause| StoreError::Io { path, cause })
        })
        .await
    }

    async fn save_record(&mut self, record: Record) -> Result<(), StoreError> {
        if record != self.record || !self.has_current_format {
            let path = self.path.clone();
            run_blocking(move || {
                replace_file(
                    &path,
                    &ENVELOPE.encode_value(&(
                        record,
                        record.expected_segment,
                        record.sequence_id,
                        record.store,
                    )),
                )
                .map_err(|cause| StoreError::Io { path, cause })
            })
            .await?;
            (self.record, self.has_current_format) = (record, true);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unreadable_history_counts_as_absent() {
        let directory = tempfile::tempdir().unwrap();
        // Address 0 is not mapped, so the read fails with EIO.
        std::os::unix::fs::symlink("/proc/self/mem", directory.path().join(FILE_NAME)).unwrap();
        let file = HistoryFile::open(directory.path(), &StoreSettings::default()).unwrap();
        assert_eq!(file.get_write_counter(), None);
    }
}
