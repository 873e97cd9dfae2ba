//! The store under test.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use walbroker_core::storage::WriteOperation;
use walbroker_core::{Generation, Lsn, NodeId, TimelineId};
use walbroker_log_store::{LogStore, LogStoreSettings, OsFileSystem, Verification};

/// What the workload needs from a store.
pub(crate) trait Store: Send {
    fn write_batch(&mut self, operations: Vec<WriteOperation>) -> Result<()>;
    fn read_range(&self, timeline: TimelineId, range: Range<Lsn>) -> Result<Bytes>;
}

impl Store for LogStore {
    fn write_batch(&mut self, operations: Vec<WriteOperation>) -> Result<()> {
        Ok(self.write_batch(operations)?)
    }

    fn read_range(&self, timeline: TimelineId, range: Range<Lsn>) -> Result<Bytes> {
        Ok(self.create_reader().read_range(timeline, range)?)
    }
}

pub(crate) fn open_log_store(
    directory: &Path,
    node: NodeId,
    disk_budget_bytes: u64,
) -> Result<LogStore> {
    let (mut store, recovery) = LogStore::open(LogStoreSettings {
        data_directory: directory.join(node.to_string()),
        runtime_directory: directory.join("runtime"),
        cluster: 1.into(),
        node,
        disk_budget_bytes,
        file_system: Arc::new(OsFileSystem),
    })?;
    if recovery.verification != Verification::Verified {
        store.begin_generation(Generation(1), Vec::new())?;
    }
    Ok(store)
}
