//! Writes batches to the log store: small ones on the event loop's thread, and the others on a
//! thread of their own, so that the loop receives the next batch meanwhile.

mod running_digests;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::mpsc;
use walbroker_core::storage::WriteOperation;
use walbroker_core::{FormatLevel, TimelineId};
use walbroker_log_node_core::DiskUsage;
use walbroker_log_store::{LogReader, LogRepairer, LogStore, StoreError};
use walbroker_remote_store::DetachedFiles;

pub(crate) use self::running_digests::RunningDigests;

/// A node whose write lasts this long yields its id to a replacement, as a silent one does.
const HANG_TIMEOUT: Duration = Duration::from_secs(10);
const DISK_FULL_RETRY_DELAY: Duration = Duration::from_millis(500);
/// How soon a node without writes terminates its log, and learns of corruption that a read or the
/// scrubber has found.
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Up to this size, two wake-ups take longer than receiving the next batch in parallel would save.
const MAX_INLINE_BYTES: usize = 256 << 10;
/// What an operation counts toward [`MAX_INLINE_BYTES`] besides its log bytes.
const OPERATION_BYTES: usize = 128;
/// On a slower disk, writing on the loop's thread would delay streams and reads. A loop that would
/// pause anyway tolerates the length of its pause.
const MAX_INLINE_DURATION: Duration = Duration::from_millis(3);

/// They take a few milliseconds, and those of 667,000 replicas take 8 s.
const MAX_REWRITES_PER_TICK: usize = 4096;

type WriteResult = Result<(), StoreError>;
/// Shared with [`RunningDigests`], whose thread usually frees it.
type Batch = Arc<Vec<WriteOperation>>;

struct SharedStore {
    /// `None` after a failure: the store is dropped before its error is reported, so that it can
    /// be reopened.
    store: Mutex<Option<LogStore>>,
    /// The cluster's, which the loop sets without waiting for a write.
    format_level: AtomicU32,
    results: mpsc::UnboundedSender<WriteResult>,
}

/// A write that the caller of [`Disk::start_write`] must execute.
pub(crate) struct InlineWrite {
    shared: Arc<SharedStore>,
    operations: Batch,
}

impl InlineWrite {
    /// Returns `None` if the store has failed earlier, which [`Disk::wait_for_sync`] reports.
    pub(crate) fn execute_write(&self) -> Option<WriteResult> {
        self.shared.write_batch(&self.operations, || {})
    }

    /// Passes `result` to [`Disk::wait_for_sync`].
    pub(crate) fn report_result(self, result: Option<WriteResult>) {
        self.shared.report_result(result);
    }
}

/// Writes one batch at a time.
pub(crate) struct Disk {
    pub(crate) reader: LogReader,
    pub(crate) detached: Arc<DetachedFiles>,
    pub(crate) repairer: LogRepairer,
    /// Set while a write has lasted for [`HANG_TIMEOUT`].
    pub(crate) stall_flag: Arc<AtomicBool>,
    last_write_time: Instant,
    is_last_write_small: bool,
    /// Whether the loop has written since it last read its sessions. The end of a write can cause the
    /// next, as in a large catalog change, and a series of inline ones would read none.
    has_written_inline: bool,
    /// The moving average of the duration of small writes.
    write_duration: Duration,
    shared: Arc<SharedStore>,
    budget_bytes: u64,
    reported_peak_bytes: u64,
    batches: SyncSender<Batch>,
    results: mpsc::UnboundedReceiver<WriteResult>,
}

impl Disk {
    pub(crate) fn start(store: LogStore, detached: DetachedFiles, budget_bytes: u64) -> Self {
        let (reader, repairer) = (store.create_reader(), store.create_repairer());
        let (batches, batch_receiver) = sync_channel(1);
        let (result_sender, results) = mpsc::unbounded_channel();
        let shared = Arc::new(SharedStore {
            store: Mutex::new(Some(store)),
            format_level: AtomicU32::new(FormatLevel::default().0),
            results: result_sender,
        });
        let thread_shared = shared.clone();
        let thread = std::thread::Builder::new().name("log-writer".into());
        (thread.spawn(move || thread_shared.write_batches(batch_receiver)))
            .expect("the process can start a thread");
        Self {
            reader,
            detached: Arc::new(detached),
            repairer,
            stall_flag: Arc::default(),
            last_write_time: Instant::now(),
            is_last_write_small: false,
            has_written_inline: false,
            write_duration: Duration::ZERO,
            shared,
            budget_bytes,
            reported_peak_bytes: 0,
            batches,
            results,
        }
    }

    pub(crate) fn raise_format_level(&self, level: FormatLevel) {
        self.shared.format_level.fetch_max(level.0, Relaxed);
    }

    pub(crate) fn publish_stall(&self, is_writing: bool) {
        let is_stalled = is_writing && self.last_write_time.elapsed() >= HANG_TIMEOUT;
        self.stall_flag.store(is_stalled, Relaxed);
    }

    /// Records that the loop reads its sessions, which permits one more inline write.
    pub(crate) fn start_iteration(&mut self) {
        self.has_written_inline = false;
    }

    /// Starts to write, or returns the write if the caller's thread does it at a lower cost.
    /// `pause` is the time between two iterations of the caller's loop, or `None` if it has more work now.
    pub(crate) fn start_write(
        &mut self,
        operations: Vec<WriteOperation>,
        digests: &RunningDigests,
        pause: Option<Duration>,
    ) -> Option<InlineWrite> {
        self.last_write_time = Instant::now();
        let sizes = operations.iter().map(|operation| match operation {
            WriteOperation::Append { data, .. } => OPERATION_BYTES + data.len(),
            _ => OPERATION_BYTES,
        });
        let byte_count = sizes.sum();
        let operations = Batch::new(operations);
        digests.push_batch(operations.clone(), byte_count);
        self.is_last_write_small = byte_count <= MAX_INLINE_BYTES;
        if self.is_last_write_small
            && pause.is_some_and(|pause| self.write_duration <= MAX_INLINE_DURATION.max(pause))
            && !std::mem::replace(&mut self.has_written_inline, true)
        {
            let shared = self.shared.clone();
            return Some(InlineWrite { shared, operations });
        }
        (self.batches.try_send(operations)).expect("the previous write has ended");
        None
    }

    /// Records that the started write is durable.
    pub(crate) fn finish_write(&mut self) {
        if self.is_last_write_small {
            self.write_duration = (self.write_duration * 15 + self.last_write_time.elapsed()) / 16;
        }
    }

    /// Waits until the started write is durable, or the store fails. Cancel-safe.
    pub(crate) async fn wait_for_sync(&mut self) -> WriteResult {
        (self.results.recv().await).expect("`shared` holds a sender")
    }

    /// Returns the timelines whose metadata the caller must write again in this tick.
    pub(crate) fn take_missing_metadata(&self) -> Vec<TimelineId> {
        self.repairer.take_missing_metadata(MAX_REWRITES_PER_TICK)
    }

    pub(crate) fn get_usage(&self) -> DiskUsage {
        measure_usage(&self.reader, &self.detached, self.budget_bytes)
    }

    /// Returns the peak size of the files, if it exceeds the budget and every earlier result.
    pub(crate) fn take_excessive_peak(&mut self) -> Option<u64> {
        let peak_bytes = self.reader.get_usage().peak_bytes;
        let previous_bytes = std::mem::replace(&mut self.reported_peak_bytes, peak_bytes);
        (peak_bytes > previous_bytes.max(self.budget_bytes)).then_some(peak_bytes)
    }
}

/// Lowers the budget if other programs have left the file system less space than that.
pub(crate) fn measure_usage(
    reader: &LogReader,
    detached: &DetachedFiles,
    budget_bytes: u64,
) -> DiskUsage {
    let (usage, detached_bytes) = (reader.get_usage(), detached.get_byte_count());
    let used_bytes = usage.used_bytes + detached_bytes;
    DiskUsage {
        used_bytes,
        live_bytes: usage.live_bytes + detached_bytes,
        budget_bytes: budget_bytes.min(used_bytes.saturating_add(usage.available_bytes)),
        compaction_debt: usage.compaction_debt,
    }
}

fn maintain_idle_store(store: &mut LogStore) -> WriteResult {
    store.check_failure()?;
    match store
        .terminate_log(IDLE_POLL_INTERVAL)
        .and_then(|()| store.pad_log())
    {
        Err(StoreError::DiskFull { .. }) => Ok(()),
        result => result,
    }
}

impl SharedStore {
    fn write_batches(&self, batches: Receiver<Batch>) {
        loop {
            let result = match batches.recv_timeout(IDLE_POLL_INTERVAL) {
                // The loop acknowledges the batch while this thread indexes it.
                Ok(operations) => {
                    self.write_batch(&operations, || self.report_result(Some(Ok(()))))
                }
                // Closing the store may wait for the disk, which must not delay the loop's exit.
                Err(RecvTimeoutError::Disconnected) => return drop(self.store.lock().take()),
                Err(RecvTimeoutError::Timeout) => self.use_store(maintain_idle_store),
            };
            self.report_result(result.filter(Result::is_err));
        }
    }

    fn write_batch(
        &self,
        operations: &[WriteOperation],
        confirm: impl Fn(),
    ) -> Option<WriteResult> {
        self.use_store(|store| {
            // While this retries, the node counts as stalled and its roles move to its peers.
            while let Err(error) = store.write_batch_with(operations, &confirm) {
                if !matches!(error, StoreError::DiskFull { .. }) || self.results.is_closed() {
                    return Err(error);
                }
                tracing::error!(%error, "waiting for disk space");
                std::thread::sleep(DISK_FULL_RETRY_DELAY);
            }
            Ok(())
        })
    }

    fn use_store(&self, call: impl FnOnce(&mut LogStore) -> WriteResult) -> Option<WriteResult> {
        let mut store = self.store.lock();
        let level = FormatLevel(self.format_level.load(Relaxed));
        store.as_mut()?.raise_format_level(level);
        let result = call(store.as_mut()?);
        store.take_if(|_| result.is_err());
        Some(result)
    }

    fn report_result(&self, result: Option<WriteResult>) {
        if let Some(result) = result {
            _ = self.results.send(result);
        }
    }
}

#[cfg(test)]
mod tests {
    use walbroker_core::{Generation, NodeId};
    use walbroker_log_store::{LogStoreSettings, OsFileSystem};

    use super::*;

    #[tokio::test]
    async fn loop_writes_inline_at_most_once_between_two_reads_of_its_sessions() {
        const BUDGET_BYTES: u64 = 256 << 20;
        let directory = tempfile::tempdir().unwrap();
        let settings = LogStoreSettings {
            data_directory: directory.path().join("data"),
            runtime_directory: directory.path().join("runtime"),
            cluster: 1.into(),
            node: NodeId(1),
            disk_budget_bytes: BUDGET_BYTES,
            records_log_end: false,
            file_system: Arc::new(OsFileSystem),
        };
        let detached = DetachedFiles::open(&settings.data_directory).unwrap();
        let (mut store, _) = LogStore::open(settings).unwrap();
        store.begin_generation(Generation(1), Vec::new()).unwrap();
        let mut disk = Disk::start(store, detached, BUDGET_BYTES);
        let digests = RunningDigests::start(Box::new(|_| None));
        for _ in 0..2 {
            disk.start_iteration();
            for expects_inline in [true, false, false] {
                let metadata = vec![1].into();
                let operations = vec![WriteOperation::SetNodeMetadata { metadata }];
                let write = disk.start_write(operations, &digests, Some(Duration::MAX));
                assert_eq!(write.is_some(), expects_inline);
                match write {
                    Some(write) => write.execute_write().unwrap().unwrap(),
                    None => disk.wait_for_sync().await.unwrap(),
                }
            }
        }
    }
}
