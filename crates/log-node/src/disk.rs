//! The thread that writes batches to the log store.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use tokio::sync::mpsc;
use walbroker_core::log_node::DiskUsage;
use walbroker_core::storage::WriteOperation;
use walbroker_log_store::{LogReader, LogRepairer, LogStore, StoreError};

/// A node whose write lasts this long yields its id to a replacement, as a silent one does.
const HANG_TIMEOUT: Duration = Duration::from_secs(10);
const DISK_FULL_RETRY_DELAY: Duration = Duration::from_millis(500);
/// How soon a node without writes learns of corruption that a read or the scrubber has found.
const FAILURE_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Writes one batch at a time.
pub(crate) struct Disk {
    pub(crate) reader: LogReader,
    pub(crate) repairer: LogRepairer,
    /// Set while a write has lasted for [`HANG_TIMEOUT`].
    pub(crate) stall_flag: Arc<AtomicBool>,
    last_write_time: Instant,
    budget_bytes: u64,
    batches: SyncSender<Vec<WriteOperation>>,
    results: mpsc::Receiver<Result<(), StoreError>>,
}

impl Disk {
    pub(crate) fn start(store: LogStore, budget_bytes: u64) -> Self {
        let (reader, repairer) = (store.create_reader(), store.create_repairer());
        let (batches, batch_receiver) = sync_channel(1);
        let (result_sender, results) = mpsc::channel(1);
        let owner = std::thread::current();
        std::thread::spawn(move || {
            // The store is dropped before its error is reported, so that it can be reopened.
            if let Err(error) = write_batches(store, batch_receiver, &result_sender, &owner) {
                result_sender.blocking_send(Err(error)).ok();
            }
        });
        Self {
            reader,
            repairer,
            stall_flag: Arc::default(),
            last_write_time: Instant::now(),
            budget_bytes,
            batches,
            results,
        }
    }

    pub(crate) fn publish_stall(&self, is_writing: bool) {
        let is_stalled = is_writing && self.last_write_time.elapsed() >= HANG_TIMEOUT;
        self.stall_flag.store(is_stalled, Relaxed);
    }

    pub(crate) fn start_write(&mut self, operations: Vec<WriteOperation>) {
        self.last_write_time = Instant::now();
        self.batches
            .try_send(operations)
            .expect("the previous write has succeeded");
    }

    /// Waits until the started write is durable. Cancel-safe.
    pub(crate) async fn wait_for_sync(&mut self) -> Result<(), StoreError> {
        self.results
            .recv()
            .await
            .expect("the disk thread reports its error before it exits")
    }

    /// Blocks the thread that called [`Self::start`] until the started write is durable. Returns
    /// `None` after `timeout`.
    pub(crate) fn block_until_synced(
        &mut self,
        timeout: Duration,
    ) -> Option<Result<(), StoreError>> {
        let start_time = Instant::now();
        loop {
            match self.results.try_recv() {
                Ok(result) => return Some(result),
                Err(_) => std::thread::park_timeout(timeout.checked_sub(start_time.elapsed())?),
            }
        }
    }

    pub(crate) fn get_usage(&self) -> DiskUsage {
        measure_usage(&self.reader, self.budget_bytes)
    }
}

/// Lowers the budget if other programs have left the file system less space than that.
pub(crate) fn measure_usage(reader: &LogReader, budget_bytes: u64) -> DiskUsage {
    let usage = reader.get_usage();
    DiskUsage {
        used_bytes: usage.used_bytes,
        live_bytes: usage.live_bytes,
        budget_bytes: budget_bytes.min(usage.used_bytes.saturating_add(usage.available_bytes)),
    }
}

fn write_batches(
    mut store: LogStore,
    batches: Receiver<Vec<WriteOperation>>,
    results: &mpsc::Sender<Result<(), StoreError>>,
    owner: &std::thread::Thread,
) -> Result<(), StoreError> {
    loop {
        let operations = match batches.recv_timeout(FAILURE_POLL_INTERVAL) {
            Ok(operations) => operations,
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
            Err(RecvTimeoutError::Timeout) => {
                store.check_failure()?;
                continue;
            }
        };
        // While this retries, the node counts as stalled and its roles move to its peers.
        while let Err(error) = store.write_batch(operations.clone()) {
            if !matches!(error, StoreError::DiskFull { .. }) || results.is_closed() {
                return Err(error);
            }
            tracing::error!(%error, "waiting for disk space");
            std::thread::sleep(DISK_FULL_RETRY_DELAY);
        }
        results.blocking_send(Ok(())).ok();
        owner.unpark();
    }
}
