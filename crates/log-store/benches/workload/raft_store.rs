//! The same operations on `raft-engine`: one Raft group per timeline and one entry per append.

use std::ops::Range;
use std::path::Path;

use anyhow::{Result, bail};
use bytes::Bytes;
use protobuf::well_known_types::BytesValue;
use raft_engine::{Command, Config, Engine, LogBatch, MessageExt, ReadableSize};
use walbroker_core::storage::WriteOperation;
use walbroker_core::{Lsn, TimelineId};

use crate::store::Store;

/// An entry's value is its 8-byte index and then the appended bytes.
struct EntryFormat;

impl MessageExt for EntryFormat {
    type Entry = BytesValue;

    fn index(entry: &BytesValue) -> u64 {
        u64::from_le_bytes(*entry.value.first_chunk().unwrap())
    }
}

pub(crate) struct RaftStore {
    engine: Engine,
    append_size: u64,
}

impl RaftStore {
    pub(crate) fn open(directory: &Path, append_size: u64) -> Result<Self> {
        let engine = Engine::open(Config {
            dir: directory.to_string_lossy().into(),
            // The data is incompressible.
            batch_compression_threshold: ReadableSize(0),
            ..Config::default()
        })?;
        Ok(Self {
            engine,
            append_size,
        })
    }

    fn get_entry_index(&self, lsn: Lsn) -> u64 {
        lsn.0 / self.append_size + 1
    }
}

impl Store for RaftStore {
    fn write_batch(&mut self, operations: Vec<WriteOperation>) -> Result<()> {
        let mut batch = LogBatch::with_capacity(operations.len());
        let mut has_trim = false;
        for operation in operations {
            match operation {
                WriteOperation::Reset { .. } => {}
                WriteOperation::Append {
                    timeline,
                    lsn,
                    data,
                } => {
                    let value = [&self.get_entry_index(lsn).to_le_bytes(), &data[..]].concat();
                    batch.add_entries::<EntryFormat>(
                        timeline.low,
                        &[BytesValue {
                            value,
                            ..BytesValue::default()
                        }],
                    )?;
                }
                WriteOperation::Trim { timeline, lsn } => {
                    batch.add_command(
                        timeline.low,
                        Command::Compact {
                            index: self.get_entry_index(lsn),
                        },
                    );
                    has_trim = true;
                }
                operation => bail!("unsupported operation {operation:?}"),
            }
        }
        self.engine.write(&mut batch, true)?;
        if has_trim {
            self.engine.purge_expired_files()?;
        }
        Ok(())
    }

    fn read_range(&self, timeline: TimelineId, range: Range<Lsn>) -> Result<Bytes> {
        let mut entries = Vec::new();
        let (start, end) = (
            self.get_entry_index(range.start),
            self.get_entry_index(range.end),
        );
        self.engine.fetch_entries_to::<EntryFormat>(
            timeline.low,
            start,
            end,
            None,
            &mut entries,
        )?;
        let parts: Vec<_> = entries.iter().map(|entry| &entry.value[8..]).collect();
        Ok(parts.concat().into())
    }
}
